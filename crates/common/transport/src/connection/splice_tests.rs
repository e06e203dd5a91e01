//! Spliced chunks and their receipts, over TCP.

use super::{Connection, ConnectionOwner};
use crate::socket::Socket;
use crate::stream::ConnectionClass;
use crate::tls::{TlsConfig, accept_session, connect_session};
use crate::{Stream, StreamOptions};
use coravel_pki::TestCluster;
use coravel_runtime::CpuClass;
use coravel_types::Identity;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

const CHUNK_SIZE: usize = (256 << 10) + 7;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A dialer that sends, and an acceptor that reads nothing until `receive_messages`.
struct Fixture {
    connection: Arc<Connection>,
    stream: Stream,
    acceptor: crate::tls::Session,
}

fn generate_content(marker: usize) -> Vec<u8> {
    Vec::from_iter((0..CHUNK_SIZE).map(|index| ((index + marker) % 251) as u8))
}

fn count_spliced_chunks(connection: &Connection) -> usize {
    let state = connection.state.lock();
    state
        .receipts
        .as_ref()
        .map_or(0, |receipts| receipts.get_chunk_count())
}

impl Fixture {
    async fn start(has_receipts: bool, receive_buffer_size: u32) -> Self {
        let config = TlsConfig::new(TestCluster::new().issue_credentials(Identity::Admin)).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialed = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let [dialed, accepted] = [dialed, listener.accept().unwrap().0].map(|socket| {
            socket.set_nonblocking(true).unwrap();
            crate::configure_socket((&socket).into()).unwrap();
            Socket::Tcp(socket)
        });
        accepted.grow_receive_buffer(receive_buffer_size);
        let connect = connect_session(dialed, &config, ConnectionClass::Parallel(CpuClass::Read));
        let (mut dialer, mut acceptor) =
            tokio::try_join!(connect, accept_session(accepted, &config)).unwrap();
        dialer.has_receipts &= has_receipts;
        acceptor.has_receipts &= has_receipts;
        let owner = ConnectionOwner::Pool(Arc::default());
        let (connection, driver) = Connection::new(dialer, owner, Arc::default());
        tokio::spawn(driver);
        let stream = connection.open_stream(StreamOptions::default(), Instant::now());
        Self {
            connection,
            stream: stream.unwrap(),
            acceptor,
        }
    }
}

/// Checks that the first stream has the contents of `markers`, and then drops it.
fn receive_messages(
    acceptor: crate::tls::Session,
    markers: std::ops::Range<usize>,
) -> JoinHandle<()> {
    let (sender, mut streams) = tokio::sync::mpsc::unbounded_channel();
    let owner = ConnectionOwner::Listener(Arc::new(move |stream| drop(sender.send(stream))));
    tokio::spawn(Connection::new(acceptor, owner, Arc::default()).1);
    tokio::spawn(async move {
        let mut stream: Stream = streams.recv().await.unwrap();
        for marker in markers {
            let message = timeout(TEST_TIMEOUT, stream.receive_bytes()).await.unwrap();
            assert!(
                message.unwrap().unwrap()[..] == generate_content(marker),
                "marker={marker}"
            );
        }
    })
}

#[tokio::test]
async fn unread_chunks_survive_the_reuse_of_buffers_and_the_end_of_their_connection() {
    for is_closed in [false, true] {
        let mut unread = Fixture::start(true, 2 << 20).await;
        for marker in 0..3 {
            unread
                .stream
                .send_bytes(&generate_content(marker))
                .await
                .unwrap();
        }
        assert_eq!(count_spliced_chunks(&unread.connection), 3);
        // The permit returns once the kernel has the last chunk.
        drop(unread.connection.write_permit.acquire().await);
        if is_closed {
            unread
                .connection
                .close(crate::ConnectionError::ClosedLocally);
            assert_eq!(count_spliced_chunks(&unread.connection), 0);
        }
        let mut other = Fixture::start(true, 2 << 20).await;
        let receiver = receive_messages(other.acceptor, 100..140);
        for marker in 100..140 {
            other
                .stream
                .send_bytes(&generate_content(marker))
                .await
                .unwrap();
        }
        receiver.await.unwrap();
        receive_messages(unread.acceptor, 0..3).await.unwrap();
    }
}

#[tokio::test]
async fn chunks_beyond_the_splice_budget_are_copied() {
    let mut fixture = Fixture::start(true, 2 << 20).await;
    let budget = &fixture.connection.link.splice_budget;
    assert_eq!(budget.limit_size(700 << 10), 640 << 10);
    for marker in 0..3 {
        let content = generate_content(marker);
        fixture.stream.send_bytes(&content).await.unwrap();
    }
    assert_eq!(count_spliced_chunks(&fixture.connection), 2);
    receive_messages(fixture.acceptor, 0..3).await.unwrap();
}

#[tokio::test]
async fn full_socket_loses_no_byte_and_receipts_release_every_chunk() {
    for has_receipts in [true, false] {
        let mut fixture = Fixture::start(has_receipts, 1).await;
        fixture
            .stream
            .send_bytes(&generate_content(0))
            .await
            .unwrap();
        assert_eq!(
            count_spliced_chunks(&fixture.connection),
            usize::from(has_receipts)
        );
        let receiver = receive_messages(fixture.acceptor, 0..100);
        for marker in 1..100 {
            fixture
                .stream
                .send_bytes(&generate_content(marker))
                .await
                .unwrap();
        }
        receiver.await.unwrap();
        let release = async {
            while count_spliced_chunks(&fixture.connection) > 0 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(TEST_TIMEOUT, release).await.unwrap();
        assert!(!fixture.connection.state.lock().is_closed());
    }
}
