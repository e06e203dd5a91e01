//! Authentication, revocation and renewal.

use crate::fixture::*;
use coravel_pki::{Credentials, DEFAULT_LEAF_VALIDITY, Subject, TestCluster};
use coravel_transport::{
    ConnectionError, Endpoint, MAX_MESSAGE_SIZE, StreamOptions, TransportError,
};
use coravel_types::{HospitalId, Identity, NodeId, OperatorId, Revocation};
use std::time::{Duration, SystemTime};
use tokio::{task::JoinSet, time::sleep};

/// Returns the error of opening a stream, or else of its first receive.
async fn get_open_error(endpoint: &Endpoint, peer: Identity, address: &str) -> TransportError {
    match endpoint
        .open_stream(peer, address, StreamOptions::default())
        .await
    {
        Ok(mut stream) => run_with_timeout(stream.receive_bytes()).await.unwrap_err(),
        Err(error) => error,
    }
}

#[tokio::test]
async fn dialer_refuses_another_identity_at_the_address() {
    let mut fixture = Fixture::start();
    let _pooled = fixture.open_pair(StreamOptions::default()).await;
    let error = get_open_error(&fixture.client, Identity::Admin, &fixture.address).await;
    let TransportError::Connect {
        cause: ConnectionError::WrongPeer { actual },
        ..
    } = error
    else {
        panic!("expected WrongPeer, got {error:?}");
    };
    assert_eq!(actual, SERVER);
}

#[tokio::test]
async fn endpoints_of_different_clusters_do_not_connect() {
    let fixture = Fixture::start();
    let foreign_client = create_endpoint(&TestCluster::new(), CLIENT);
    let error = get_open_error(&foreign_client, SERVER, &fixture.address).await;
    assert!(error.to_string().contains("InvalidChain"), "{error}");
    assert_eq!(fixture.server.get_connection_count(), 0);
}

#[tokio::test]
async fn revoking_a_caller_closes_its_connections_and_refuses_new_ones() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    fixture
        .server
        .set_revocations([Revocation::Hospital(HospitalId(3))].into());
    let result = server.receive_bytes().await;
    assert!(matches!(
        result,
        Err(TransportError::Revoked { peer: CLIENT })
    ));
    let errors = [
        client.receive_bytes().await.unwrap_err(),
        get_open_error(&fixture.client, SERVER, &fixture.address).await,
    ];
    for error in errors {
        assert!(error.to_string().contains("CertificateRevoked"), "{error}");
    }
}

#[tokio::test]
async fn revoked_caller_stops_dialing() {
    let fixture = Fixture::start();
    fixture
        .server
        .set_revocations([Revocation::Hospital(HospitalId(3))].into());
    // A caller that dials completes its handshake, and fails later with `ConnectionLost`.
    let error = run_with_timeout(async {
        loop {
            let error = get_open_error(&fixture.client, SERVER, &fixture.address).await;
            if matches!(error, TransportError::Connect { .. }) {
                return error;
            }
        }
    });
    let error = error.await;
    assert!(error.to_string().contains("CertificateRevoked"), "{error}");
}

#[tokio::test]
async fn revoking_a_callee_closes_its_connections_and_refuses_new_ones() {
    let mut fixture = Fixture::start();
    let (mut client, _server) = fixture.open_pair(StreamOptions::default()).await;
    fixture
        .client
        .set_revocations([Revocation::Operator(OperatorId(1))].into());
    let errors = [
        client.send_bytes(b"data").await.unwrap_err(),
        get_open_error(&fixture.client, SERVER, &fixture.address).await,
    ];
    for error in errors {
        assert!(matches!(error, TransportError::Revoked { peer: SERVER }));
    }
}

#[tokio::test]
async fn renewal_keeps_streams_and_requires_the_same_keys() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    let keys = fixture.server.get_credentials().get_private_keys().clone();
    let request = keys.create_signing_request().unwrap();
    let operator = fixture
        .cluster
        .get_authority(Subject::Operator(OperatorId(1)));
    let bundle = operator.issue_certificate(&request, SERVER.into(), DEFAULT_LEAF_VALIDITY);
    let renewed = Credentials::new(keys, bundle.unwrap()).unwrap();
    fixture.server.replace_credentials(renewed.clone()).unwrap();
    check_transfer(&mut client, &mut server, 100).await;
    fixture.client = create_endpoint(&fixture.cluster, CLIENT);
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    check_transfer(&mut client, &mut server, 100).await;
    for identity in [SERVER, CLIENT] {
        let other = fixture.cluster.issue_credentials(identity);
        assert!(fixture.server.replace_credentials(other).is_err());
    }
    assert_eq!(
        fixture.server.get_credentials().get_chain(),
        renewed.get_chain()
    );
}

#[tokio::test]
async fn pooled_connection_takes_no_stream_after_the_certificate_of_either_end_expires() {
    for identity in [CLIENT, SERVER] {
        let mut fixture = Fixture::start();
        let endpoint = match identity {
            CLIENT => fixture.client.clone(),
            _ => fixture.server.clone(),
        };
        let original = Credentials::clone(&endpoint.get_credentials());
        let keys = original.get_private_keys().clone();
        let request = keys.create_signing_request().unwrap();
        let issuer = fixture
            .cluster
            .get_authority(Subject::Leaf(identity).get_issuer());
        let bundle = issuer.issue_certificate(&request, identity.into(), Duration::from_secs(3));
        let expiring = Credentials::new(keys, bundle.unwrap()).unwrap();
        endpoint.replace_credentials(expiring.clone()).unwrap();
        let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
        // The second of notAfter is still valid.
        let validity_end = expiring.get_expiry() + Duration::from_millis(1100);
        sleep(
            validity_end
                .duration_since(SystemTime::now())
                .unwrap_or_default(),
        )
        .await;

        let error = get_open_error(&fixture.client, SERVER, &fixture.address).await;
        assert!(
            !matches!(error, TransportError::PeerSilent { .. }),
            "{error}"
        );
        check_transfer(&mut client, &mut server, 100).await;
        endpoint.replace_credentials(original).unwrap();
        let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
        check_transfer(&mut client, &mut server, 100).await;
    }
}

#[tokio::test]
async fn callers_of_one_issuer_share_a_limit_on_unread_messages() {
    const MESSAGE_COUNT: usize = (2 << 30) / MAX_MESSAGE_SIZE;
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    let (message, mut unread) = (vec![0; MAX_MESSAGE_SIZE], Vec::new());
    for index in 0..MESSAGE_COUNT as u32 {
        let operator = OperatorId(2);
        let credentials = fixture
            .cluster
            .issue_credentials(Identity::Node(NodeId { operator, index }));
        let caller = Endpoint::new(credentials, fixture.client.get_executors().clone()).unwrap();
        let stream = caller.open_stream(SERVER, &fixture.address, StreamOptions::default());
        let mut stream = stream.await.unwrap();
        // The last send may already see the closed connection.
        stream.send_bytes(&message).await.ok();
        unread.push((fixture.accept_stream().await, stream, caller));
    }
    let closures = unread.iter().map(|(stream, ..)| stream.wait_until_closed());
    run_with_timeout(JoinSet::from_iter(closures).join_next()).await;
    check_transfer(&mut client, &mut server, 100).await;
}

#[tokio::test]
async fn dropping_the_listener_closes_its_connections() {
    let mut fixture = Fixture::start();
    let (mut client, _server) = fixture.open_pair(StreamOptions::default()).await;
    fixture.listener_task.abort();
    assert!(fixture.listener_task.await.is_err());
    let result = run_with_timeout(client.receive_bytes()).await;
    assert!(matches!(result, Err(TransportError::ConnectionLost { .. })));
    let error = get_open_error(&fixture.client, SERVER, &fixture.address).await;
    assert!(matches!(error, TransportError::Connect { .. }), "{error}");
}

#[tokio::test]
async fn stream_opened_after_a_renewal_outlasts_the_revocation_of_the_old_authority() {
    let mut fixture = Fixture::start();
    let (mut old_client, mut old_server) = fixture.open_pair(StreamOptions::default()).await;
    let original = fixture.client.get_credentials();
    let root = fixture.cluster.get_authority(Subject::Root);
    let authority = root
        .issue_authority(Subject::Leaf(CLIENT).get_issuer())
        .unwrap();
    let keys = original.get_private_keys().clone();
    let request = keys.create_signing_request().unwrap();
    let bundle = authority.issue_certificate(&request, CLIENT.into(), DEFAULT_LEAF_VALIDITY);
    let renewed = Credentials::new(keys, bundle.unwrap()).unwrap();
    fixture.client.replace_credentials(renewed).unwrap();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    check_transfer(&mut old_client, &mut old_server, 100).await;

    let old_authority_key = coravel_pki::list_public_keys(&original.get_chain()).unwrap()[1];
    fixture
        .server
        .set_revocations([Revocation::Key(old_authority_key)].into());
    old_client.receive_bytes().await.unwrap_err();
    check_transfer(&mut client, &mut server, 100).await;
}
