//! The protocol state, the deframer and the reader, in virtual time.

use super::deframer::Deframer;
use super::{Connection, ConnectionOwner, PeerLimits, Role, State};
use crate::frame::{Chunk, Frame, HEADER_SIZE, MAX_CHUNK_SIZE, StreamId};
use crate::socket::create_socket_pair;
use crate::stream::ConnectionClass;
use crate::tls::{TlsConfig, accept_session, compute_sealed_size, connect_session};
use crate::{
    AbortReason, ConnectionError, FairQuota, MAX_MESSAGE_SIZE, ProtocolViolation, StreamOptions,
    TransportError,
};
use coravel_pki::TestCluster;
use coravel_runtime::CpuClass;
use coravel_types::{Identity, NodeId, OperatorId};
use parking_lot::Mutex;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::io::IoSlice;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tokio::time::Instant;

const FIRST: StreamId = StreamId(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const LIFETIME: Duration = Duration::from_hours(24);

/// One end of a connection, whose peer is the test.
struct End {
    state: Mutex<State>,
    deframer: Deframer,
    now: Instant,
}

impl End {
    fn new(role: Role) -> Self {
        let now = Instant::now();
        Self {
            state: Mutex::new(State::new(Identity::Admin, role, now, LIFETIME)),
            deframer: Deframer::default(),
            now,
        }
    }

    /// Returns an acceptor whose peer is a node of `operator`.
    fn with_quotas(operator: u32, streams: &FairQuota, buffers: &FairQuota) -> Self {
        let (end, operator) = (Self::new(Role::Acceptor), OperatorId(operator));
        let peer = Identity::Node(NodeId { operator, index: 0 });
        end.state.lock().set_limits(PeerLimits {
            buffered_size: buffers.create_empty_permit(peer),
            stream_count: streams.create_empty_permit(peer),
            max_message_size: 1000,
        });
        end
    }

    fn with_stream(timeout_ms: u32) -> Self {
        let mut end = Self::new(Role::Dialer);
        assert_eq!(end.open_stream(timeout_ms), Some(FIRST));
        end.take_output();
        end
    }

    fn open_stream(&mut self, timeout_ms: u32) -> Option<StreamId> {
        let options = StreamOptions {
            silence_timeout: timeout_ms * MILLISECOND,
            ..StreamOptions::default()
        };
        self.state.lock().open_stream(options, self.now)
    }

    /// Handles `bytes` as one TLS record, by the same two paths as the driver.
    fn receive_record(&mut self, bytes: &[u8]) -> Result<(), ConnectionError> {
        self.state.lock().record_input(bytes.len(), self.now);
        match self.deframer.get_payload_destination(bytes.len() + 1) {
            Some(destination) => {
                destination.copy_from_slice(&[bytes, &[23]].concat());
                self.deframer.advance_payload(bytes.len(), &self.state)
            }
            None => self.deframer.handle_bytes(bytes, &self.state, self.now),
        }
    }

    fn receive_frames(&mut self, frames: &[Frame]) -> Result<(), ConnectionError> {
        self.receive_record(&encode_frames(frames))
    }

    /// Advances the clock, and runs each timer on time.
    fn advance_clock(&mut self, duration_ms: u32) {
        let deadline = self.now + duration_ms * MILLISECOND;
        let mut state = self.state.lock();
        while state.get_next_timer() <= deadline {
            self.now = self.now.max(state.get_next_timer());
            state.handle_timers(self.now).unwrap();
        }
        self.now = deadline;
    }

    fn take_output(&mut self) -> Vec<Frame> {
        let bytes = self.state.lock().take_staged_frames(self.now);
        let headers = bytes.as_chunks().0.iter();
        headers
            .map(|header| Frame::decode_header(*header).unwrap())
            .collect()
    }

    fn poll_message(&mut self, id: StreamId) -> Poll<Result<Vec<u8>, TransportError>> {
        let context = Context::from_waker(Waker::noop());
        let result = self.state.lock().poll_message(id, &context);
        result.map_ok(|buffer| buffer.to_vec())
    }

    fn has_timed_out(&mut self, id: StreamId) -> bool {
        matches!(
            self.poll_message(id),
            Poll::Ready(Err(TransportError::PeerSilent { .. }))
        )
    }
}

fn encode_frames(frames: &[Frame]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for frame in frames {
        bytes.extend(frame.encode_header());
        if let Frame::Data(_, chunk) = frame {
            bytes.resize(bytes.len() + chunk.size, 7);
        }
    }
    bytes
}

fn build_data(id: StreamId, size: usize, following_size: usize) -> Frame {
    Frame::Data(
        id,
        Chunk {
            size,
            following_size,
        },
    )
}

#[test]
fn acceptor_closes_a_connection_in_use_five_minutes_after_its_expiry() {
    let mut end = End::new(Role::Acceptor);
    end.receive_frames(&[Frame::Open(FIRST, 1)]).unwrap();
    let mut state = end.state.lock();
    let deadline = end.now + LIFETIME + Duration::from_mins(5);
    state.handle_timers(deadline - MILLISECOND).unwrap();
    assert_eq!(state.get_next_timer(), deadline);
    let result = state.handle_timers(deadline);
    assert!(matches!(result, Err(ConnectionError::Expired)));
}

#[test]
fn each_stream_expires_at_its_own_timeout() {
    let mut end = End::with_stream(1000);
    let second = end.open_stream(3000).unwrap();
    end.take_output();
    end.advance_clock(999);
    assert_eq!(end.take_output(), [Frame::Ping]);
    assert!(!end.has_timed_out(FIRST));
    end.advance_clock(1);
    assert!(end.has_timed_out(FIRST) && !end.has_timed_out(second));
    assert_eq!(
        end.take_output(),
        [Frame::Close(FIRST, Some(AbortReason::TimedOut))]
    );
    end.advance_clock(2000);
    assert!(end.has_timed_out(second));
}

#[test]
fn answered_pings_keep_a_stream_open() {
    let mut end = End::with_stream(1000);
    for _ in 0..50 {
        end.advance_clock(200);
        assert_eq!(end.take_output(), [Frame::Ping]);
        end.receive_frames(&[Frame::Pong]).unwrap();
    }
    assert!(end.poll_message(FIRST).is_pending());
}

#[test]
fn local_pause_is_not_blamed_on_the_peer() {
    for time_before_pause_ms in [0, 300] {
        let mut end = End::with_stream(1000);
        end.advance_clock(time_before_pause_ms);
        end.now += 30_000 * MILLISECOND;
        end.advance_clock(799);
        assert!(!end.has_timed_out(FIRST));
        end.advance_clock(1);
        assert!(end.has_timed_out(FIRST));
    }
}

#[test]
fn shorter_timeout_starts_when_it_is_set() {
    let mut end = End::with_stream(10_000);
    end.advance_clock(1900);
    end.state
        .lock()
        .set_silence_timeout(FIRST, 100 * MILLISECOND, end.now);
    end.advance_clock(99);
    assert!(!end.has_timed_out(FIRST));
    end.advance_clock(1);
    assert!(end.has_timed_out(FIRST));
}

#[test]
fn silent_connection_takes_no_streams_until_the_peer_resumes() {
    let mut end = End::with_stream(60_000);
    end.state.lock().remove_stream(FIRST, end.now);
    end.advance_clock(1200);
    assert_eq!(end.open_stream(1000), None);
    end.receive_frames(&[Frame::Pong]).unwrap();
    assert!(end.open_stream(1000).is_some());
}

#[test]
fn idle_connection_has_no_timer_until_it_closes() {
    let mut end = End::with_stream(1000);
    end.receive_frames(&[Frame::Close(FIRST, None)]).unwrap();
    end.state.lock().remove_stream(FIRST, end.now);
    let idle_deadline = end.now + Duration::from_secs(3600);
    end.advance_clock(200);
    assert_eq!(end.take_output(), []);
    assert_eq!(end.state.lock().get_next_timer(), idle_deadline);
    assert!(end.state.lock().handle_timers(idle_deadline).is_err());
    assert_eq!(end.open_stream(1000), None);
}

#[test]
fn receiver_of_slow_bulk_data_acknowledges_it() {
    let mut end = End::with_stream(60_000);
    for packet in encode_frames(&[build_data(FIRST, 10_000, 0)])
        .chunks(1000)
        .take(5)
    {
        end.advance_clock(100);
        end.receive_record(packet).unwrap();
        assert_eq!(end.take_output(), [Frame::Pong]);
    }
}

#[test]
fn each_protocol_violation_is_named() {
    use ProtocolViolation::*;
    let beyond_credit = vec![build_data(FIRST, 0, 0); 8193];
    for (frames, expected) in [
        (vec![Frame::Open(FIRST, 1)], UnexpectedOpen(1)),
        (beyond_credit, CreditExceeded(1)),
        (
            vec![build_data(FIRST, 1, 5), build_data(FIRST, 1, 5)],
            InconsistentChunk(1),
        ),
        (
            vec![Frame::Close(FIRST, None), build_data(FIRST, 1, 0)],
            DataAfterClose(1),
        ),
    ] {
        let mut end = End::new(Role::Acceptor);
        let (last, valid) = frames.split_last().unwrap();
        end.receive_frames(&[&[Frame::Open(FIRST, 1)], valid].concat())
            .unwrap();
        let result = end.receive_frames(&[*last]);
        assert!(matches!(result, Err(ConnectionError::Protocol(actual)) if actual == expected));
    }
    assert!(
        End::new(Role::Dialer)
            .receive_frames(&[Frame::Open(FIRST, 1)])
            .is_err()
    );
    for (size, following_size) in [(MAX_CHUNK_SIZE + 1, 0), (1, MAX_MESSAGE_SIZE), (0, 1)] {
        assert!(
            Frame::decode_header(build_data(FIRST, size, following_size).encode_header()).is_err()
        );
    }
}

#[test]
fn streams_beyond_the_limit_are_refused_even_if_the_peer_closed_the_others() {
    let mut end = End::new(Role::Acceptor);
    for id in (1..=32_769).map(StreamId) {
        end.receive_frames(&[Frame::Open(id, 1), Frame::Close(id, None)])
            .unwrap();
    }
    assert_eq!(end.state.lock().take_accepted_streams().len(), 32_768);
    let refusal = Frame::Close(StreamId(32_769), Some(AbortReason::Refused));
    assert_eq!(end.take_output(), [refusal]);
}

#[test]
fn connections_of_one_party_share_its_stream_quota() {
    let (streams, buffers) = (FairQuota::new(64), FairQuota::new(0));
    let mut ends = [1, 1, 2].map(|operator| End::with_quotas(operator, &streams, &buffers));
    let opens: Vec<_> = (1..=40).map(|id| Frame::Open(StreamId(id), 1)).collect();
    let accepted_counts = ends.each_mut().map(|end| {
        end.receive_frames(&opens).unwrap();
        end.state.lock().take_accepted_streams().len()
    });
    assert_eq!(accepted_counts, [40, 8, 9]);
    ends[0].state.lock().remove_stream(FIRST, Instant::now());
    assert_eq!(streams.get_total_usage(), 56);
}

#[test]
fn unfinished_chunks_count_against_the_buffer_quota() {
    let (streams, buffers) = (FairQuota::new(64), FairQuota::new(3000));
    let mut ends = [1, 1, 1, 2].map(|operator| End::with_quotas(operator, &streams, &buffers));
    let frames = encode_frames(&[Frame::Open(FIRST, 1), build_data(FIRST, 800, 0)]);
    let results = ends.each_mut().map(|end| {
        let result = end.receive_record(&frames[..frames.len() - 1]);
        if result.is_err() {
            *end = End::new(Role::Acceptor);
        }
        result.is_ok()
    });
    assert_eq!(results, [true, true, false, true]);
    drop(ends);
    assert_eq!(buffers.get_total_usage(), 0);
}

#[test]
fn oversized_message_aborts_only_its_stream_and_is_not_buffered() {
    let (streams, buffers) = (FairQuota::new(64), FairQuota::new(3000));
    let (mut end, second) = (End::with_quotas(1, &streams, &buffers), StreamId(2));
    end.receive_frames(&[Frame::Open(FIRST, 1), Frame::Open(second, 1)])
        .unwrap();
    end.receive_frames(&[build_data(FIRST, 1, 1000), build_data(FIRST, 1000, 0)])
        .unwrap();
    assert_eq!(buffers.get_total_usage(), 0);
    let abort = Frame::Close(FIRST, Some(AbortReason::TooLarge));
    assert_eq!(end.take_output(), [abort]);
    end.receive_frames(&[build_data(second, 1000, 0)]).unwrap();
    assert!(matches!(end.poll_message(second), Poll::Ready(Ok(_))));
}

#[test]
fn peer_that_never_reads_cannot_grow_the_output() {
    let result = End::new(Role::Acceptor).receive_frames(&vec![Frame::Ping; 300_000]);
    assert!(matches!(result, Err(ConnectionError::LimitExceeded { .. })));
}

#[test]
fn announced_size_reserves_no_memory() {
    let end = End::with_stream(1000);
    let frame = build_data(FIRST, 10, MAX_MESSAGE_SIZE - 10);
    let message = end.state.lock().handle_frame(frame, end.now).unwrap();
    assert!(message.unwrap().get_capacity() < 100);
}

/// A consumer can take the read lease between the driver's failed read and its `close`.
#[tokio::test]
async fn reader_delivers_no_message_after_a_record_that_fails_authentication() {
    let config = TlsConfig::new(TestCluster::new().issue_credentials(Identity::Admin)).unwrap();
    let [first, second] = create_socket_pair();
    let connect = connect_session(first, &config, ConnectionClass::Parallel(CpuClass::Read));
    let (dialer, mut peer) = tokio::try_join!(connect, accept_session(second, &config)).unwrap();
    let owner = ConnectionOwner::Pool(Arc::default());
    let (connection, _driver) = Connection::new(dialer, owner, Arc::default());
    let now = Instant::now();
    let _stream = connection.open_stream(StreamOptions::default(), now);
    let chunk = Chunk {
        size: 1,
        following_size: 0,
    };
    let content = [&Frame::Data(FIRST, chunk).encode_header()[..], b"x"].concat();
    let results = [1, 0].map(|tag_mask| {
        let mut record = vec![0; compute_sealed_size(content.len())];
        let size = peer.sealer.seal_data(&content, &mut record).unwrap();
        record[size - 1] ^= tag_mask;
        let slices = [IoSlice::new(&record[..size])];
        assert_eq!(peer.socket.write_slices(&slices).unwrap(), size);
        connection.reader.lock().read_socket(&connection, now)
    });
    let context = &mut Context::from_waker(Waker::noop());
    let message = connection.state.lock().poll_message(FIRST, context);
    assert!(message.is_pending(), "the second message was delivered");
    for result in results {
        assert!(matches!(result, Err(ConnectionError::Tls(_))), "{result:?}");
    }
}

/// Small field values, so that many frames are valid and refer to the same streams.
fn generate_header() -> impl Strategy<Value = Vec<u8>> {
    let field = || prop_oneof![6 => Just(0u32), 5 => 0..40u32, 1 => any::<u32>()];
    (1..7u8, 0..4u64, field(), field()).prop_map(|(kind, id, first, second)| {
        [
            &[kind][..],
            &id.to_be_bytes(),
            &first.to_be_bytes(),
            &second.to_be_bytes(),
        ]
        .concat()
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 1000, ..ProptestConfig::default() })]

    #[test]
    fn accepted_headers_are_canonical(header in generate_header()) {
        let header: [u8; HEADER_SIZE] = header.try_into().unwrap();
        if let Ok(frame) = Frame::decode_header(header) {
            prop_assert_eq!(frame.encode_header(), header);
        }
    }

    #[test]
    fn messages_do_not_depend_on_chunk_or_record_boundaries(
        messages in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..300), 1..8),
        chunk_size in 1..200usize,
        record_sizes in prop::collection::vec(1..100usize, 1..10),
    ) {
        let mut input = Vec::new();
        for message in &messages {
            for start in (0..message.len().max(1)).step_by(chunk_size) {
                let end = message.len().min(start + chunk_size);
                input.extend(build_data(FIRST, end - start, message.len() - end).encode_header());
                input.extend(&message[start..end]);
                input.extend(encode_frames(&[build_data(StreamId(9), 3, 0), Frame::Pong]));
            }
        }
        let (mut end, mut input) = (End::with_stream(1000), &input[..]);
        for size in record_sizes.iter().cycle() {
            let Some(record) = input.split_off(..input.len().min(*size).max(1)) else { break };
            end.receive_record(record).unwrap();
        }
        for expected in messages {
            let actual = end.poll_message(FIRST).map(Result::ok);
            prop_assert_eq!(actual, Poll::Ready(Some(expected)));
        }
        prop_assert!(end.poll_message(FIRST).is_pending());
    }

    /// Overflow checks turn any error in the buffer or credit accounting into a panic.
    #[test]
    fn arbitrary_input_is_handled_or_refused(
        headers in prop::collection::vec(generate_header(), 0..200),
        noise in prop::collection::vec(any::<u8>(), 0..40),
    ) {
        let mut end = End::new(Role::Acceptor);
        end.receive_frames(&[Frame::Open(FIRST, 100), Frame::Open(StreamId(2), 0)]).unwrap();
        let frames = headers.into_iter().filter_map(|header| Frame::decode_header(header.try_into().ok()?).ok());
        let result = frames.map(|frame| encode_frames(&[frame])).chain([noise]).try_for_each(|bytes| {
            let _ = end.poll_message(FIRST);
            end.receive_record(&bytes)
        });
        prop_assert!(matches!(result, Ok(()) | Err(ConnectionError::Protocol(_))));
        let mut state = end.state.lock();
        for id in state.take_accepted_streams() {
            state.remove_stream(id, end.now);
        }
    }
}
