//! Endpoints on loopback ports of their own.

use coravel_pki::TestCluster;
use coravel_runtime::Executors;
use coravel_transport::{Endpoint, Stream, StreamOptions};
use coravel_types::{GatewayId, HospitalId, Identity, NodeId, OperatorId};
use rand::{RngCore, SeedableRng, rngs::StdRng};
use std::{net::TcpListener, time::Duration};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

pub const SERVER: Identity = Identity::Node(NodeId {
    operator: OperatorId(1),
    index: 2,
});
pub const CLIENT: Identity = Identity::Gateway(GatewayId {
    hospital: HospitalId(3),
    index: 4,
});
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub cluster: TestCluster,
    pub client: Endpoint,
    pub server: Endpoint,
    pub address: String,
    pub listener_task: AbortOnDropHandle<std::io::Result<()>>,
    accepted_streams: mpsc::UnboundedReceiver<Stream>,
}

pub fn create_endpoint(cluster: &TestCluster, identity: Identity) -> Endpoint {
    let executors = Executors::new(2, 1).unwrap();
    Endpoint::new(cluster.issue_credentials(identity), executors).unwrap()
}

impl Fixture {
    pub fn start() -> Self {
        let cluster = TestCluster::new();
        let server = create_endpoint(&cluster, SERVER);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (sender, accepted_streams) = mpsc::unbounded_channel();
        let forward_stream = move |stream| {
            sender.send(stream).ok();
            async {}
        };
        let endpoint = server.clone();
        let task = async move { endpoint.serve_streams(listener, forward_stream).await };
        Self {
            client: create_endpoint(&cluster, CLIENT),
            cluster,
            server,
            address,
            listener_task: AbortOnDropHandle::new(tokio::spawn(task)),
            accepted_streams,
        }
    }

    pub async fn accept_stream(&mut self) -> Stream {
        run_with_timeout(self.accepted_streams.recv())
            .await
            .unwrap()
    }

    /// Returns the client's end and the server's end of a new stream.
    pub async fn open_pair(&mut self, options: StreamOptions) -> (Stream, Stream) {
        self.open_pair_at(&self.address.clone(), options).await
    }

    pub async fn open_pair_at(
        &mut self,
        address: &str,
        options: StreamOptions,
    ) -> (Stream, Stream) {
        let stream = self.client.open_stream(SERVER, address, options).await;
        (stream.unwrap(), self.accept_stream().await)
    }
}

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(TEST_TIMEOUT, future).await;
    result.expect("the operation did not finish")
}

pub fn generate_bytes(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    StdRng::seed_from_u64(size as u64).fill_bytes(&mut bytes);
    bytes
}

/// Sends a message of `size` bytes and checks that it arrives intact and aligned.
pub async fn check_transfer(sender: &mut Stream, receiver: &mut Stream, size: usize) {
    let expected = generate_bytes(size);
    let transfer =
        async { tokio::try_join!(sender.send_bytes(&expected), receiver.receive_bytes()) };
    let actual = run_with_timeout(transfer).await.unwrap().1.unwrap();
    assert!(actual[..] == expected[..], "size={size}");
    assert_eq!(actual.as_ptr().addr() % 64, 0);
}
