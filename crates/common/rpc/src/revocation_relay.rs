//! A gateway's relay of the catalog's revocations to the nodes that are cut off from the catalog.
//! Such a node serves gateways only while it receives them.

use crate::{NodeClient, receive_reply};
use coravel_protocol::node::NodeRequest;
use coravel_protocol::revocation::RevocationChallenge;
use coravel_transport::StreamOptions;
use coravel_types::NodeId;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const HINT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RELAY_TIMEOUT: Duration = Duration::from_secs(15);
/// The node chooses the interval within these bounds.
const MIN_RELAY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RELAY_INTERVAL: Duration = Duration::from_secs(10);
/// The relays within a node's `max_revocation_age`, of which all but one may fail.
const RELAYS_PER_MAX_AGE: u32 = 4;

type RelayError = Box<dyn std::error::Error + Send + Sync>;

impl NodeClient {
    /// Relays to each node that the catalog lists as down. Never returns.
    pub async fn relay_revocations(self) {
        let (mut relays, mut active_nodes) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            let view = self.get_view();
            for &node in &view.get_hints().down_nodes {
                if active_nodes.insert(node) {
                    relays.push(self.relay_and_wait(node));
                }
            }
            tokio::select! {
                Some(node) = relays.next() => {
                    active_nodes.remove(&node);
                }
                () = sleep(HINT_CHECK_INTERVAL) => {}
            }
        }
    }

    /// Returns `node` when its next relay is due.
    async fn relay_and_wait(&self, node: NodeId) -> NodeId {
        let mut interval = MAX_RELAY_INTERVAL;
        let result = timeout(RELAY_TIMEOUT, self.relay_to_node(node, &mut interval)).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::debug!(%node, %error, "cannot relay the revocations");
        }
        sleep(interval).await;
        node
    }

    /// Sets `interval` as soon as the node has answered.
    async fn relay_to_node(&self, node: NodeId, interval: &mut Duration) -> Result<(), RelayError> {
        let view = self.get_view();
        let slot = view.get_certified_slot(node.operator)?;
        let (request, options) = (NodeRequest::RelayRevocations, StreamOptions::default());
        let mut stream = self.send_request(node, slot, &request, options).await?;
        let challenge: RevocationChallenge = receive_reply(&mut stream).await?;
        *interval = (challenge.max_revocation_age / RELAYS_PER_MAX_AGE)
            .clamp(MIN_RELAY_INTERVAL, MAX_RELAY_INTERVAL);
        let catalog = view.get_catalog();
        let list = catalog.fetch_revocation_list(challenge.nonce).await?;
        stream.send_message(&list).await?;
        Ok(receive_reply(&mut stream).await?)
    }
}
