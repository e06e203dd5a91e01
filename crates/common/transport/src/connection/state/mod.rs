//! The protocol state of a connection. It has no socket and no clock.

mod lease;
mod receipts;
mod timers;

use super::limits::PeerLimits;
use super::liveness::{Liveness, compute_ping_interval};
use super::message::PartialMessage;
use super::receipts::Receipts;
use super::stream_state::{StreamState, clamp_window, compute_queued_size};
use super::{Connection, write_batch};
use crate::frame::{Chunk, Frame, INITIAL_WINDOW, StreamId, compute_message_cost};
use crate::{AbortReason, ConnectionError, ProtocolViolation, StreamOptions, TransportError};
use coravel_runtime::Buffer;
use coravel_types::Identity;
use std::collections::BTreeMap;
use std::sync::Weak;
use std::task::{Context, Poll, Waker};
use std::{mem, time::Duration};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Counts a stream until the local end drops it, even if the peer has closed it.
const MAX_STREAM_COUNT: usize = 32_768;
/// Above this, a small message waits for the write permit like a large one.
const MAX_STAGED_DATA_SIZE: usize = 64 << 10;
/// Bounds the control frames for a peer that sends and never reads.
const MAX_STAGED_SIZE: usize = 4 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Lets the last frames of a retired connection reach the peer.
const RETIRED_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Lets requests finish on a connection from before a renewal.
const EXPIRY_GRACE_PERIOD: Duration = Duration::from_mins(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Dialer,
    Acceptor,
}

pub(crate) struct State {
    peer: Identity,
    role: Role,
    /// One entry for each `Stream` that exists or that is in `accepted_streams`.
    streams: BTreeMap<StreamId, Box<StreamState>>,
    accepted_streams: Vec<StreamId>,
    last_stream_id: StreamId,
    limits: PeerLimits,
    transferred_size: u64,
    staged_frames: Vec<u8>,
    driver_waker: Option<Waker>,
    /// The owner of this state, which a write batch flushes.
    connection: Weak<Connection>,
    liveness: Liveness,
    /// `None` before version 4 of the protocol.
    pub(super) receipts: Option<Receipts>,
    /// No timer of the connection or of a stream expires earlier.
    next_timer_at: Instant,
    last_used_at: Instant,
    /// When a certificate of the handshake expires. The dialer then uses a new connection.
    expires_at: Instant,
    bulk_stream_count: usize,
    /// Until then the consumer of the only stream reads the socket.
    lease_end: Option<Instant>,
    needs_driver_read: bool,
    /// The time of an unanswered `Ping` that measures the queueing delay.
    probe_sent_at: Option<Instant>,
    probe_round_trip: Option<Duration>,
    is_spare: bool,
    is_in_large_chunk: bool,
    /// When the last chunk of a large message ended.
    large_chunk_end: Option<Instant>,
    is_retired: bool,
    is_closed: bool,
}

impl State {
    pub fn new(peer: Identity, role: Role, now: Instant, lifetime: Duration) -> Self {
        Self {
            peer,
            role,
            streams: BTreeMap::new(),
            accepted_streams: Vec::new(),
            last_stream_id: StreamId::default(),
            limits: PeerLimits::default(),
            transferred_size: 0,
            staged_frames: Vec::new(),
            driver_waker: None,
            connection: Weak::new(),
            liveness: Liveness::new(now),
            receipts: None,
            next_timer_at: now + IDLE_TIMEOUT.min(lifetime + EXPIRY_GRACE_PERIOD),
            last_used_at: now,
            expires_at: now + lifetime,
            bulk_stream_count: 0,
            lease_end: None,
            needs_driver_read: false,
            probe_sent_at: None,
            probe_round_trip: None,
            is_spare: false,
            is_in_large_chunk: false,
            large_chunk_end: None,
            is_retired: false,
            is_closed: false,
        }
    }

    pub(super) fn with_connection(self, connection: Weak<Connection>) -> Self {
        Self { connection, ..self }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.liveness.is_suspect(now)
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now >= self.expires_at
    }

    /// Returns the bytes sent and received since the previous call.
    pub fn take_transferred_size(&mut self) -> u64 {
        mem::take(&mut self.transferred_size)
    }

    /// Call before the first frame.
    pub fn set_limits(&mut self, limits: PeerLimits) {
        self.limits = limits;
    }

    /// Makes the connection close once its streams have ended.
    pub fn retire(&mut self, now: Instant) {
        self.is_retired = true;
        self.schedule_timer(now + RETIRED_IDLE_TIMEOUT);
    }

    pub(super) fn close(&mut self, cause: ConnectionError) {
        let peer = self.peer;
        let error = match cause {
            ConnectionError::Revoked => TransportError::Revoked { peer },
            cause => TransportError::ConnectionLost { peer, cause },
        };
        for stream in self.streams.values_mut() {
            stream.end_with(error.clone());
        }
        self.staged_frames = Vec::new();
        self.receipts.iter_mut().for_each(Receipts::release_chunks);
        self.is_closed = true;
        self.wake_driver();
    }
}

/// Calls from the local end of a stream.
impl State {
    /// Returns `None` if the connection cannot take another stream.
    pub fn open_stream(&mut self, options: StreamOptions, now: Instant) -> Option<StreamId> {
        let has_ended = self.is_closed || self.has_expired(now);
        if has_ended || self.is_suspect(now) || self.streams.len() >= MAX_STREAM_COUNT {
            return None;
        }
        let id = StreamId(self.last_stream_id.0 + 1);
        let window = clamp_window(options.receive_window);
        let options = StreamOptions {
            receive_window: window,
            ..options
        };
        self.insert_stream(id, StreamState::new(INITIAL_WINDOW, options, now));
        self.liveness.record_open(now);
        if let Some(deadline) = self.liveness.compute_open_deadline() {
            self.schedule_timer(deadline);
        }
        self.stage_frame(Frame::Open(id, window));
        Some(id)
    }

    /// Sends a `Ping` whose round trip `take_probe_round_trip` will return.
    pub fn start_probe(&mut self, now: Instant) {
        if self.probe_sent_at.is_none() {
            self.probe_sent_at = Some(now);
            self.stage_frame(Frame::Ping);
        }
    }

    pub fn remove_stream(&mut self, id: StreamId, now: Instant) {
        let stream = self.get_stream(id);
        let reason = stream.is_sending_message.then_some(AbortReason::Truncated);
        self.end_stream(id, reason, TransportError::StreamClosed { peer: self.peer });
        let buffered_size = self.get_stream(id).compute_buffered_size();
        self.limits.buffered_size.subtract_amount(buffered_size);
        if self.role == Role::Acceptor {
            self.limits.stream_count.subtract_amount(1);
        }
        self.bulk_stream_count -= usize::from(self.is_bulk_stream(id));
        self.streams.remove(&id);
        self.stage_receipt();
        self.end_lease();
        self.last_used_at = now;
        if self.is_retired {
            self.retire(now);
        }
    }

    /// Ends the stream if an earlier send was cancelled between two chunks.
    pub fn abort_truncated_stream(&mut self, id: StreamId) {
        if self.get_stream(id).is_sending_message {
            self.abort_stream(id, AbortReason::Truncated);
        }
    }

    pub fn abort_stream(&mut self, id: StreamId, reason: AbortReason) {
        let peer = self.peer;
        self.end_stream(
            id,
            Some(reason),
            TransportError::StreamAborted { peer, reason },
        );
    }

    pub fn poll_credit(
        &mut self,
        id: StreamId,
        context: &Context<'_>,
    ) -> Poll<Result<(), TransportError>> {
        let stream = self.get_stream(id);
        if stream.end.is_none() && stream.send_credit > 0 {
            return Poll::Ready(Ok(()));
        }
        self.end_lease();
        self.poll_end(id, context).map(Err)
    }

    pub fn poll_end(&mut self, id: StreamId, context: &Context<'_>) -> Poll<TransportError> {
        let stream = self.get_stream(id);
        if let Some(end) = &stream.end {
            return Poll::Ready(end.clone());
        }
        stream.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// The consumer of a bulk stream must write the staged frames, which may hold its credit.
    pub fn poll_message(
        &mut self,
        id: StreamId,
        context: &Context<'_>,
    ) -> Poll<Result<Buffer, TransportError>> {
        let Some(buffer) = self.get_stream(id).pop_message() else {
            return self.poll_end(id, context).map(Err);
        };
        self.limits
            .buffered_size
            .subtract_amount(compute_queued_size(&buffer));
        if self.stage_credit(id) && !self.is_bulk_stream(id) {
            self.wake_driver();
        }
        Poll::Ready(Ok(buffer))
    }

    /// Stages a whole message for the driver. Returns `false` if too much is staged already.
    pub fn stage_message(&mut self, id: StreamId, message: &[u8]) -> Result<bool, TransportError> {
        if self.staged_frames.len() > MAX_STAGED_DATA_SIZE {
            return Ok(false);
        }
        let chunk = Chunk {
            size: message.len(),
            following_size: 0,
        };
        self.stage_chunk_header(id, chunk)?;
        self.staged_frames.extend_from_slice(message);
        self.request_write();
        Ok(true)
    }

    /// The caller must add the payload before it releases the lock.
    pub fn stage_chunk_header(&mut self, id: StreamId, chunk: Chunk) -> Result<(), TransportError> {
        let stream = self.get_stream(id);
        if let Some(end) = &stream.end {
            return Err(end.clone());
        }
        if !mem::replace(&mut stream.is_sending_message, chunk.following_size > 0) {
            stream.send_credit -= compute_message_cost(chunk.get_unsent_size());
        }
        self.transferred_size += chunk.size as u64;
        self.staged_frames
            .extend(Frame::Data(id, chunk).encode_header());
        Ok(())
    }

    pub fn set_receive_window(&mut self, id: StreamId, window: u32) {
        self.get_stream(id).set_receive_window(window);
        if self.stage_credit(id) {
            self.wake_driver();
        }
    }

    pub fn set_silence_timeout(&mut self, id: StreamId, timeout: Duration, now: Instant) {
        let stream = self.get_stream(id);
        stream.set_silence_timeout(timeout, now);
        let ping_interval = compute_ping_interval(stream.silence_timeout);
        self.schedule_timer(now + ping_interval);
    }

    pub fn get_silence_start(&self, not_before: Instant) -> Instant {
        self.liveness.get_silence_start(not_before)
    }

    /// Returns whether bytes of a large message have arrived after `time`.
    pub fn has_large_input_since(&self, time: Instant) -> bool {
        self.large_chunk_end > Some(time)
            || (self.is_in_large_chunk && self.get_silence_start(time) > time)
    }

    pub fn get_end_token(&mut self, id: StreamId) -> CancellationToken {
        self.get_stream(id).get_end_token()
    }

    fn get_stream(&mut self, id: StreamId) -> &mut StreamState {
        self.streams
            .get_mut(&id)
            .expect("only dropping a Stream removes its state")
    }

    fn insert_stream(&mut self, id: StreamId, stream: StreamState) {
        let ping_interval = compute_ping_interval(stream.silence_timeout);
        self.schedule_timer(stream.silence_timeout_start + ping_interval);
        self.last_stream_id = id;
        self.bulk_stream_count += usize::from(stream.is_bulk);
        self.end_lease();
        self.streams.insert(id, Box::new(stream));
    }

    /// Ends an open stream locally with `end`, and at the peer with `reason`.
    fn end_stream(&mut self, id: StreamId, reason: Option<AbortReason>, end: TransportError) {
        let stream = self.get_stream(id);
        if stream.end.is_none() {
            stream.end_with(end);
            self.stage_frame(Frame::Close(id, reason));
        }
    }

    /// Returns whether credit was due. Does not wake the driver.
    fn stage_credit(&mut self, id: StreamId) -> bool {
        let increment = self.get_stream(id).take_credit_increment();
        if let Some(increment) = increment {
            self.staged_frames
                .extend(Frame::Credit(id, increment).encode_header());
        }
        increment.is_some()
    }

    fn stage_frame(&mut self, frame: Frame) {
        self.staged_frames.extend(frame.encode_header());
        self.request_write();
    }

    pub(super) fn request_write(&mut self) {
        if !write_batch::add_connection(&self.connection) {
            self.wake_driver();
        }
    }

    fn schedule_timer(&mut self, deadline: Instant) {
        if deadline < self.next_timer_at {
            self.next_timer_at = deadline;
            self.wake_driver();
        }
    }

    pub(super) fn wake_driver(&mut self) {
        if let Some(waker) = self.driver_waker.take() {
            waker.wake();
        }
    }
}

/// Calls from the driver.
impl State {
    /// While the driver runs it has no waker here, so it does not wake itself.
    pub(super) fn set_driver_waker(&mut self, waker: Option<Waker>) {
        self.driver_waker = waker;
    }

    pub(super) fn has_staged_frames(&self) -> bool {
        !self.staged_frames.is_empty()
    }

    pub(super) fn stage_keepalive(&mut self) {
        self.stage_frame(Frame::Pong);
    }

    pub(super) fn take_staged_frames(&mut self, now: Instant) -> Vec<u8> {
        self.liveness.record_output(now);
        self.prepend_receipt();
        mem::take(&mut self.staged_frames)
    }

    pub(super) fn take_accepted_streams(&mut self) -> Vec<StreamId> {
        mem::take(&mut self.accepted_streams)
    }

    pub(super) fn take_probe_round_trip(&mut self) -> Option<Duration> {
        self.probe_round_trip.take()
    }

    pub(super) fn get_next_timer(&self) -> Instant {
        self.next_timer_at
    }

    /// Records `size` bytes from the socket, whether or not they complete a frame.
    pub(super) fn record_input(&mut self, size: usize, now: Instant) {
        self.transferred_size += size as u64;
        if self.liveness.is_awaiting_pong() {
            // The timer is set for an expiry, and the next Ping is due before that.
            self.schedule_timer(now);
        }
        if self.liveness.record_input(size, now) && !self.has_staged_frames() {
            self.stage_frame(Frame::Pong);
        }
    }

    /// For a `Data` frame, returns the message to fill and pass to `finish_chunk`, or `None` if
    /// the payload is to be discarded.
    pub(super) fn handle_frame(
        &mut self,
        frame: Frame,
        now: Instant,
    ) -> Result<Option<PartialMessage>, ConnectionError> {
        if self.is_closed {
            return Err(ConnectionError::ClosedLocally);
        }
        check_limit(
            self.staged_frames.len(),
            MAX_STAGED_SIZE,
            "unsent control bytes",
        )?;
        match frame {
            Frame::Data(id, chunk) => return self.start_chunk(id, chunk),
            Frame::Open(id, window) => self.accept_stream(id, window, now)?,
            Frame::Credit(id, increment) => {
                if let Some(stream) = self.streams.get_mut(&id) {
                    stream.send_credit = stream.send_credit.saturating_add(increment.into());
                    stream.wake_owner();
                }
            }
            Frame::Close(id, reason) => {
                if let Some(stream) = self.streams.get_mut(&id) {
                    let peer = self.peer;
                    let truncation = stream
                        .has_partial_message()
                        .then_some(AbortReason::Truncated);
                    stream.end_with(match reason.or(truncation) {
                        Some(reason) => TransportError::StreamAborted { peer, reason },
                        None => TransportError::StreamClosed { peer },
                    });
                }
            }
            Frame::Receipt(chunk_count) => {
                let violation = ProtocolViolation::UnexpectedReceipt(chunk_count);
                self.receipts
                    .as_mut()
                    .ok_or(violation)?
                    .handle_receipt(chunk_count)?;
            }
            Frame::Ping => self.stage_frame(Frame::Pong),
            Frame::Pong => {
                self.probe_round_trip = self
                    .probe_sent_at
                    .take()
                    .map(|time| now.saturating_duration_since(time))
                    .or(self.probe_round_trip);
            }
        }
        Ok(None)
    }

    fn accept_stream(
        &mut self,
        id: StreamId,
        window: u32,
        now: Instant,
    ) -> Result<(), ProtocolViolation> {
        if self.role == Role::Dialer || id <= self.last_stream_id {
            return Err(ProtocolViolation::UnexpectedOpen(id.0));
        }
        if !self.limits.stream_count.add_amount(1) || self.streams.len() >= MAX_STREAM_COUNT {
            self.limits.stream_count.subtract_amount(1);
            self.last_stream_id = id;
            self.stage_frame(Frame::Close(id, Some(AbortReason::Refused)));
            return Ok(());
        }
        let options = StreamOptions {
            max_message_size: self.limits.max_message_size,
            ..StreamOptions::default()
        };
        self.insert_stream(id, StreamState::new(window, options, now));
        self.accepted_streams.push(id);
        Ok(())
    }

    fn start_chunk(
        &mut self,
        id: StreamId,
        chunk: Chunk,
    ) -> Result<Option<PartialMessage>, ConnectionError> {
        let Some(stream) = self.streams.get_mut(&id) else {
            return Ok(None);
        };
        match stream.end {
            None if chunk.get_unsent_size() > stream.max_message_size => {
                self.abort_stream(id, AbortReason::TooLarge);
                Ok(None)
            }
            None => {
                self.limits
                    .buffered_size
                    .subtract_amount(stream.get_partial_size());
                let message = stream.start_chunk(id, chunk)?;
                self.charge_buffer(message.get_capacity())?;
                self.is_in_large_chunk = message.is_large();
                Ok(Some(message))
            }
            Some(TransportError::StreamClosed { .. }) => {
                Err(ProtocolViolation::DataAfterClose(id.0).into())
            }
            Some(_) => Ok(None),
        }
    }

    pub(super) fn finish_chunk(
        &mut self,
        id: StreamId,
        message: PartialMessage,
    ) -> Result<(), ConnectionError> {
        if std::mem::take(&mut self.is_in_large_chunk) {
            self.large_chunk_end = Some(Instant::now());
        }
        self.limits
            .buffered_size
            .subtract_amount(message.get_capacity());
        if let Some(stream) = self.streams.get_mut(&id)
            && stream.end.is_none()
        {
            let size = stream.finish_chunk(message);
            self.charge_buffer(size)?;
        }
        Ok(())
    }

    fn charge_buffer(&mut self, size: usize) -> Result<(), ConnectionError> {
        let is_within_quota = self.limits.buffered_size.add_amount(size);
        is_within_quota
            .then_some(())
            .ok_or(ConnectionError::BufferQuotaExceeded)
    }
}

fn check_limit(value: usize, limit: usize, resource: &'static str) -> Result<(), ConnectionError> {
    if value > limit {
        return Err(ConnectionError::LimitExceeded { resource, limit });
    }
    Ok(())
}
