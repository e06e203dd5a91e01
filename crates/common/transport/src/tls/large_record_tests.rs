//! Large records, from a test that plays the sender and the network to a real connection.

use super::record::MAX_BYTES_PER_KEY;
use super::*;
use crate::connection::{Connection, ConnectionOwner};
use crate::frame::{Chunk, Frame, MAX_CHUNK_SIZE, StreamId};
use crate::socket::{RegisteredSocket, create_socket_pair, register_socket};
use crate::stream::ConnectionClass;
use crate::{BULK_WINDOW, ConnectionError, Stream, StreamOptions, TransportError};
use coravel_gcm::TAG_SIZE;
use coravel_pki::TestCluster;
use coravel_runtime::CpuClass;
use coravel_types::Identity;
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::Instant;

const FIRST_STREAM: StreamId = StreamId(1);
const MIN_LARGE_SIZE: usize = (16 << 10) + 1;

fn create_config(cluster: &TestCluster) -> TlsConfig {
    TlsConfig::new(cluster.issue_credentials(Identity::Admin)).unwrap()
}

/// Returns the configuration of a release that knows only version 2 of the protocol.
pub(super) fn create_version_2_config(cluster: &TestCluster) -> TlsConfig {
    create_limited_config(cluster, 2)
}

fn create_limited_config(cluster: &TestCluster, max_version: u8) -> TlsConfig {
    let mut config = create_config(cluster);
    let is_known = |name: &Vec<u8>| name[b"coravel/".len()] - b'0' <= max_version;
    Arc::make_mut(&mut config.server)
        .alpn_protocols
        .retain(is_known);
    for client in &mut config.clients {
        Arc::make_mut(client).alpn_protocols.retain(is_known);
    }
    config
}

/// Returns the dialer's session and the acceptor's.
async fn connect_sessions(
    dialer: &TlsConfig,
    acceptor: &TlsConfig,
    class: CpuClass,
) -> (Session, Session) {
    let [first, second] = create_socket_pair();
    let connect = connect_session(first, dialer, ConnectionClass::Parallel(class));
    tokio::try_join!(connect, accept_session(second, acceptor)).unwrap()
}

fn generate_content(size: usize) -> Vec<u8> {
    (0..size)
        .map(|index| ((index + size) % 251) as u8)
        .collect()
}

/// The records of one chunk.
struct SealedChunk {
    frame: Vec<u8>,
    large_record: Vec<u8>,
}

impl SealedChunk {
    fn concatenate_records(&self) -> Vec<u8> {
        [&self.frame[..], &self.large_record].concat()
    }
}

struct Fixture {
    sealer: Sealer,
    socket: RegisteredSocket,
    receiver: Stream,
}

impl Fixture {
    async fn start(config: &TlsConfig) -> Self {
        let (dialer, acceptor) = connect_sessions(config, config, CpuClass::Read).await;
        let owner = ConnectionOwner::Pool(Arc::default());
        let (connection, driver) = Connection::new(dialer, owner, Arc::default());
        tokio::spawn(driver);
        let options = StreamOptions {
            receive_window: BULK_WINDOW,
            ..StreamOptions::default()
        };
        Self {
            sealer: acceptor.sealer,
            socket: register_socket(acceptor.socket).unwrap(),
            receiver: connection.open_stream(options, Instant::now()).unwrap(),
        }
    }

    fn seal_frame(&mut self, frame: Frame) -> Vec<u8> {
        let header = frame.encode_header();
        let mut records = vec![0; compute_sealed_size(header.len())];
        let size = self.sealer.seal_data(&header, &mut records).unwrap();
        records.truncate(size);
        records
    }

    fn seal_large_record(&mut self, content: &[u8]) -> Vec<u8> {
        let mut ciphertext = vec![0; content.len()];
        let cipher = self.sealer.start_large_record(content.len());
        let tag = cipher.seal_into(content, &mut ciphertext);
        [
            &LargeRecordHeader::new(content.len()).0[..],
            &ciphertext,
            &tag,
        ]
        .concat()
    }

    fn seal_chunk(&mut self, id: StreamId, content: &[u8]) -> SealedChunk {
        let chunk = Chunk {
            size: content.len(),
            following_size: 0,
        };
        SealedChunk {
            frame: self.seal_frame(Frame::Data(id, chunk)),
            large_record: self.seal_large_record(content),
        }
    }

    /// Writes `input` in pieces and closes the socket. Returns the messages that the receiver
    /// gets, and why its connection ends.
    async fn deliver_input(
        mut self,
        input: &[u8],
        piece_size: usize,
    ) -> (Vec<Vec<u8>>, ConnectionError) {
        for piece in input.chunks(piece_size) {
            // This fails once the receiver has refused a record.
            self.socket.write_all(piece).await.ok();
            tokio::task::yield_now().await;
        }
        drop(self.socket);
        let mut messages = Vec::new();
        loop {
            match self.receiver.receive_bytes().await {
                Ok(Some(message)) => messages.push(message.to_vec()),
                Err(TransportError::ConnectionLost { cause, .. }) => return (messages, cause),
                result => panic!("expected a message or a lost connection, got {result:?}"),
            }
        }
    }

    async fn assert_refusal(self, input: &[u8], expected_message_count: usize) {
        let (messages, cause) = self.deliver_input(input, usize::MAX).await;
        assert_eq!(messages.len(), expected_message_count);
        assert!(matches!(cause, ConnectionError::Tls(_)), "{cause:?}");
    }
}

#[tokio::test]
async fn large_records_and_the_upload_class_need_version_3_at_both_ends() {
    let cluster = TestCluster::new();
    let (current, previous) = (create_config(&cluster), create_version_2_config(&cluster));
    for (dialer, acceptor, is_version_3) in [
        (&current, &current, true),
        (&current, &previous, false),
        (&previous, &current, false),
    ] {
        for class in CpuClass::ALL {
            let (dialed, accepted) = connect_sessions(dialer, acceptor, class).await;
            let accepted_class = match class {
                CpuClass::Upload if !is_version_3 => CpuClass::Read,
                _ => class,
            };
            assert_eq!((dialed.class, accepted.class), (class, accepted_class));
            for Session { sealer, .. } in [dialed, accepted] {
                assert_eq!(sealer.needs_large_record(MIN_LARGE_SIZE), is_version_3);
                assert!(!sealer.needs_large_record(MIN_LARGE_SIZE - 1));
            }
        }
    }
}

#[tokio::test]
async fn receipts_need_version_4_at_both_ends() {
    let cluster = TestCluster::new();
    for versions in [[4, 4], [4, 3], [3, 4]] {
        let [dialer, acceptor] = versions.map(|version| create_limited_config(&cluster, version));
        for class in CpuClass::ALL {
            for session in <[_; 2]>::from(connect_sessions(&dialer, &acceptor, class).await) {
                assert_eq!(
                    (session.class, session.has_receipts),
                    (class, versions == [4, 4])
                );
                assert!(session.sealer.needs_large_record(MIN_LARGE_SIZE));
            }
        }
    }
}

#[tokio::test]
async fn messages_do_not_depend_on_read_boundaries_or_on_discarded_chunks() {
    let config = create_config(&TestCluster::new());
    let expected = [MIN_LARGE_SIZE, MAX_CHUNK_SIZE, 20_000, 70_000].map(generate_content);
    for piece_size in [3, 41, 769, 16_403, 100_000, usize::MAX] {
        let (mut fixture, mut input) = (Fixture::start(&config).await, Vec::new());
        for (index, content) in expected.iter().enumerate() {
            for id in [FIRST_STREAM, StreamId(9)] {
                input.extend(fixture.seal_chunk(id, content).concatenate_records());
            }
            for _ in 0..index * 15 {
                input.extend(fixture.seal_frame(Frame::Pong));
            }
        }
        let (actual, cause) = fixture.deliver_input(&input, piece_size).await;
        assert!(actual == expected, "piece_size={piece_size}: {cause:?}");
    }
}

#[tokio::test]
async fn modified_header_ciphertext_or_tag_closes_the_connection() {
    let (config, content) = (create_config(&TestCluster::new()), generate_content(20_000));
    let tag_start = LargeRecordHeader::SIZE + content.len();
    for index in (0..8)
        .chain([10_000])
        .chain(tag_start - 1..tag_start + TAG_SIZE)
    {
        let mut fixture = Fixture::start(&config).await;
        let mut chunk = fixture.seal_chunk(FIRST_STREAM, &content);
        chunk.large_record[index] ^= 1;
        fixture
            .assert_refusal(&chunk.concatenate_records(), 0)
            .await;
    }
}

#[tokio::test]
async fn reordered_replayed_or_omitted_records_close_the_connection() {
    let (config, content) = (create_config(&TestCluster::new()), generate_content(20_000));
    // An even index is a frame's record, and the next one is its large record.
    for (order, expected_message_count) in [
        (&[0, 3, 2, 1][..], 0),
        (&[2, 3, 0, 1], 0),
        (&[1, 0], 0),
        (&[0, 2, 3], 0),
        (&[0, 1, 2, 1], 1),
        (&[0, 1, 0, 1], 1),
        (&[0, 1, 1], 1),
        (&[0, 1, 3], 1),
    ] {
        let mut fixture = Fixture::start(&config).await;
        let chunks = [(); 2].map(|()| fixture.seal_chunk(FIRST_STREAM, &content));
        let records = chunks
            .map(|chunk| [chunk.frame, chunk.large_record])
            .concat();
        let input: Vec<u8> = order
            .iter()
            .flat_map(|index| records[*index].clone())
            .collect();
        fixture.assert_refusal(&input, expected_message_count).await;
    }
}

#[tokio::test]
async fn record_of_another_connection_closes_the_connection() {
    let (config, content) = (create_config(&TestCluster::new()), generate_content(20_000));
    let (mut fixture, mut other) = (Fixture::start(&config).await, Fixture::start(&config).await);
    let chunk = SealedChunk {
        large_record: other.seal_chunk(FIRST_STREAM, &content).large_record,
        ..fixture.seal_chunk(FIRST_STREAM, &content)
    };
    fixture
        .assert_refusal(&chunk.concatenate_records(), 0)
        .await;
}

#[tokio::test]
async fn truncated_record_delivers_nothing_and_is_no_regular_end() {
    let (config, content) = (create_config(&TestCluster::new()), generate_content(20_000));
    for missing_size in [1, TAG_SIZE, 10_000, 20_016, 20_019] {
        let mut fixture = Fixture::start(&config).await;
        let input = fixture
            .seal_chunk(FIRST_STREAM, &content)
            .concatenate_records();
        let input = &input[..input.len() - missing_size];
        let (messages, cause) = fixture.deliver_input(input, usize::MAX).await;
        assert!(messages.is_empty(), "missing_size={missing_size}");
        assert!(matches!(cause, ConnectionError::ClosedByPeer), "{cause:?}");
    }
}

#[tokio::test]
async fn large_record_must_be_negotiated_and_match_its_frame() {
    let cluster = TestCluster::new();
    let (current, previous) = (create_config(&cluster), create_version_2_config(&cluster));
    for (config, size, content_size) in [
        (&previous, 20_000, 20_000),
        (&current, 20_000, 20_001),
        (&current, 20_000, 19_999),
        (&current, 100, 100),
        (&current, 0, 20_000),
    ] {
        let mut fixture = Fixture::start(config).await;
        let chunk = Chunk {
            size,
            following_size: 0,
        };
        // The payload of an unknown stream is not decrypted, so only the header can be refused.
        let mut input = fixture.seal_frame(Frame::Data(StreamId(9), chunk));
        input.extend(LargeRecordHeader::new(content_size).0);
        fixture.assert_refusal(&input, 0).await;
    }
}

#[tokio::test]
async fn equal_content_never_has_the_same_ciphertext() {
    let config = create_config(&TestCluster::new());
    let (dialer, acceptor) = connect_sessions(&config, &config, CpuClass::Read).await;
    let mut ciphertexts = BTreeSet::from([vec![0; MIN_LARGE_SIZE]]);
    for mut sealer in [dialer.sealer, acceptor.sealer] {
        for sealed_size in [0, 0, MAX_BYTES_PER_KEY, 0, MAX_BYTES_PER_KEY] {
            sealer.sealed_size = sealed_size;
            sealer.seal_data(b"frame", &mut [0; 100]).unwrap();
            let mut content = vec![0; MIN_LARGE_SIZE];
            sealer
                .start_large_record(content.len())
                .seal_in_place(&mut content);
            assert!(ciphertexts.insert(content));
        }
    }
}

#[tokio::test]
async fn key_is_updated_at_the_byte_limit() {
    let mut fixture = Fixture::start(&create_config(&TestCluster::new())).await;
    let (content, mut input) = (generate_content(20_000), Vec::new());
    fixture.sealer.sealed_size = MAX_BYTES_PER_KEY - 30_000;
    for expected_sequence_number in [2, 4, 2, 4] {
        input.extend(
            fixture
                .seal_chunk(FIRST_STREAM, &content)
                .concatenate_records(),
        );
        assert_eq!(
            fixture.sealer.get_sequence_number(),
            expected_sequence_number
        );
    }
    let (messages, _) = fixture.deliver_input(&input, usize::MAX).await;
    assert!(messages == [&content[..]; 4]);
}
