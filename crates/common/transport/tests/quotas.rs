//! One party cannot use up a listener. The descriptor limit, which scales the listener's limits,
//! is per process, so this test has its own.

use coravel_pki::TestCluster;
use coravel_runtime::Executors;
use coravel_transport::{Endpoint, Stream, StreamOptions, TransportError};
use coravel_types::{CatalogHostId, GatewayId, HospitalId, Identity, NodeId, OperatorId};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

const SERVER: Identity = Identity::Catalog(CatalogHostId(0));
const GATEWAY: Identity = Identity::Gateway(GatewayId {
    hospital: HospitalId(1),
    index: 0,
});

fn get_node(index: u32) -> Identity {
    Identity::Node(NodeId {
        operator: OperatorId(1),
        index,
    })
}

#[tokio::test]
async fn one_party_leaves_handshakes_and_connections_to_the_others() {
    let cluster = TestCluster::new();
    let create_endpoint = |identity| {
        let credentials = cluster.issue_credentials(identity);
        Endpoint::new(credentials, Executors::from_current_runtime()).unwrap()
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = create_endpoint(SERVER);
    let mut serving = Box::pin(async move {
        let send_reply = async |mut stream: Stream| drop(stream.send_message(&()).await);
        server.serve_streams(listener, send_reply).await
    });
    // The listener starts with limits of 8 handshakes and 48 connections.
    let original_limit = getrlimit(Resource::Nofile);
    let limit = Rlimit {
        current: Some(64),
        ..original_limit
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    assert!(futures::poll!(&mut serving).is_pending());
    setrlimit(Resource::Nofile, original_limit).unwrap();
    tokio::spawn(serving);

    let connect = async |identity| {
        let endpoint = create_endpoint(identity);
        // Shorter than the timeout of a stalled handshake.
        let options = StreamOptions {
            silence_timeout: Duration::from_secs(8),
            ..StreamOptions::default()
        };
        let mut stream = endpoint.open_stream(SERVER, &address, options).await?;
        stream.receive_message::<()>().await?;
        Ok::<_, TransportError>(endpoint)
    };
    let _stalled: Vec<_> = (0..8)
        .map(|_| TcpStream::connect(&address).unwrap())
        .collect();
    let mut endpoints = Vec::new();
    for index in 0..48 {
        endpoints.extend(connect(get_node(index)).await);
    }
    assert_eq!(endpoints.len(), 36);
    connect(GATEWAY).await.unwrap();
    connect(Identity::Admin).await.unwrap();
}
