//! A node that is cut off from the catalog, and the revocation lists that gateways relay to it.

use crate::cluster::*;
use coravel_pki::TestCluster;
use coravel_protocol::node::{NodeFailure, NodeReply, NodeRequest};
use coravel_protocol::revocation::*;
use coravel_types::*;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CATALOG: Identity = Identity::Catalog(CatalogHostId(0));
const OTHER_GATEWAY: Identity = Identity::Gateway(GatewayId {
    hospital: HOSPITAL,
    index: 1,
});
const MAX_AGE: Duration = Duration::from_secs(4);

async fn start_listening(node: &mut Node<'_>) {
    node.start_process();
    let address = node.config.listen_address;
    let is_listening = || std::net::TcpStream::connect(address).is_ok();
    wait_until("the node listens", is_listening).await;
}

/// Returns a node that has restarted without the catalog, and its projection.
async fn start_isolated_node(cluster: &Cluster) -> (Node<'_>, Projection) {
    let mut node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    node.wait_for_report("the level is recorded", |report| {
        report.max_feature_level == FeatureRange::SERVED.min
    })
    .await;
    node.stop_process().await;
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = true);
    node.config.max_revocation_age = MAX_AGE;
    start_listening(&mut node).await;
    sleep(MAX_AGE).await;
    (node, projection)
}

async fn is_read_refused(node: &Node<'_>, projection: &Projection) -> bool {
    match node.read_ranges(GATEWAY, projection.header, &[]).await {
        Ok(_) => false,
        Err(NodeFailure::Unavailable { reason }) if reason.contains("max_revocation_age") => true,
        Err(failure) => panic!("{failure}"),
    }
}

async fn relay_list(
    node: &Node<'_>,
    (pki, signer): (&TestCluster, Identity),
    edit_list: impl FnOnce(&mut RevocationList),
) -> NodeReply<()> {
    let mut stream = node
        .send_request(GATEWAY, &NodeRequest::RelayRevocations)
        .await;
    let challenge: NodeReply<RevocationChallenge> = stream.receive_message().await.unwrap();
    let mut list = RevocationList {
        nonce: challenge.unwrap().nonce,
        revocations: [].into(),
        incarnation: CatalogIncarnation(1),
    };
    edit_list(&mut list);
    let (payload, credentials) = (tagged::encode_value(&list), pki.issue_credentials(signer));
    let signature = credentials.sign_statement(REVOCATION_LIST_DOMAIN, &payload);
    let signed = SignedRevocationList {
        payload: payload.into(),
        signer_chain: credentials.get_chain(),
        signature: signature.unwrap(),
    };
    stream.send_message(&signed).await.unwrap();
    stream.receive_message().await.unwrap()
}

#[tokio::test]
async fn isolated_node_serves_gateways_only_after_a_fresh_list_of_the_catalog() {
    let cluster = Cluster::start();
    let (node, projection) = start_isolated_node(&cluster).await;
    assert!(is_read_refused(&node, &projection).await);

    let (pki, superseded) = (&cluster.pki, CatalogIncarnation(9));
    let revoked_host = Identity::Catalog(CatalogHostId(1));
    let revocation = Box::new(pki.sign_revocation(Revocation::Identity(revoked_host)));
    let reply = node.call_node::<()>(Identity::Admin, NodeRequest::Revoke(revocation));
    reply.await.unwrap();
    node.add_superseded_incarnation(superseded);
    for reply in [
        relay_list(&node, (pki, GATEWAY), |_| {}).await,
        relay_list(&node, (pki, revoked_host), |_| {}).await,
        relay_list(&node, (&TestCluster::new(), CATALOG), |_| {}).await,
        relay_list(&node, (pki, CATALOG), |list| list.nonce.0[0] ^= 1).await,
        relay_list(&node, (pki, CATALOG), |list| list.incarnation = superseded).await,
    ] {
        assert!(
            matches!(reply, Err(NodeFailure::PermissionDenied { .. })),
            "{reply:?}"
        );
    }
    assert!(is_read_refused(&node, &projection).await);

    let revocations = [pki.sign_revocation(Revocation::Identity(OTHER_GATEWAY))].into();
    let reply = relay_list(&node, (pki, CATALOG), |list| list.revocations = revocations);
    reply.await.unwrap();
    assert!(!is_read_refused(&node, &projection).await);
    assert!(!node.accepts_caller(OTHER_GATEWAY).await);
    sleep(MAX_AGE).await;
    assert!(is_read_refused(&node, &projection).await);

    cluster
        .catalog
        .update_state(|state| state.is_unavailable = false);
    let reconnection = async {
        while is_read_refused(&node, &projection).await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), reconnection)
        .await
        .unwrap();
}

/// A documented limit: the node cannot tell this from a short outage of the catalog.
#[tokio::test]
async fn isolated_node_serves_a_revoked_gateway_within_max_revocation_age() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    node.stop_process().await;
    let signed = cluster.pki.sign_revocation(Revocation::Identity(GATEWAY));
    cluster.catalog.update_state(|state| {
        state.is_unavailable = true;
        state.map.membership.signed_revocations.insert(signed);
        state.advance_map_version();
    });
    start_listening(&mut node).await;
    node.assert_stored(&projection).await;
}
