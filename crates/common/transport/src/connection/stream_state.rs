//! Flow control and delivery for one stream.

use super::message::PartialMessage;
use crate::frame::{Chunk, StreamId, compute_message_cost};
use crate::{ProtocolViolation, StreamOptions, TransportError};
use coravel_runtime::Buffer;
use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

const MAX_WINDOW: u32 = 1 << 30;
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(5);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

pub(super) fn clamp_window(window: u32) -> u32 {
    window.clamp(1, MAX_WINDOW)
}

pub(super) struct StreamState {
    /// A message may start while this is positive.
    pub send_credit: i64,
    /// Whether some, but not all, chunks of a message have been sent.
    pub is_sending_message: bool,
    /// The peer's `send_credit`, once everything in transit has arrived.
    peer_credit: i64,
    receive_window: u32,
    pub max_message_size: usize,
    pub is_bulk: bool,
    /// The cost of the messages that have started and that the application has not taken.
    unconsumed_cost: i64,
    partial_message: Option<PartialMessage>,
    messages: VecDeque<Buffer>,
    /// `StreamClosed` is the regular end. Queued messages are delivered first in every case.
    pub end: Option<TransportError>,
    pub silence_timeout: Duration,
    /// Silence before this time does not count against `silence_timeout`.
    pub silence_timeout_start: Instant,
    /// The task that owns the stream, while it waits.
    pub waker: Option<Waker>,
    end_token: Option<CancellationToken>,
}

impl StreamState {
    pub fn new(send_credit: u32, options: StreamOptions, now: Instant) -> Self {
        let (receive_window, timeout) = (options.receive_window, options.silence_timeout);
        let mut stream = Self {
            send_credit: send_credit.into(),
            is_sending_message: false,
            peer_credit: receive_window.into(),
            receive_window,
            max_message_size: options.max_message_size,
            is_bulk: options.is_bulk,
            unconsumed_cost: 0,
            partial_message: None,
            messages: VecDeque::new(),
            end: None,
            silence_timeout: timeout,
            silence_timeout_start: now,
            waker: None,
            end_token: None,
        };
        stream.set_silence_timeout(timeout, now);
        stream
    }

    pub fn set_silence_timeout(&mut self, timeout: Duration, now: Instant) {
        self.silence_timeout = timeout.clamp(MIN_SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT);
        self.silence_timeout_start = now;
    }

    pub fn set_receive_window(&mut self, window: u32) {
        self.receive_window = clamp_window(window);
    }

    pub fn wake_owner(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    /// Has no effect on a stream that has ended.
    pub fn end_with(&mut self, end: TransportError) {
        self.end.get_or_insert(end);
        self.end_token.iter().for_each(CancellationToken::cancel);
        self.wake_owner();
    }

    pub fn get_end_token(&mut self) -> CancellationToken {
        let token = self.end_token.get_or_insert_default();
        if self.end.is_some() {
            token.cancel();
        }
        token.clone()
    }

    pub fn has_message(&self) -> bool {
        !self.messages.is_empty()
    }

    pub fn has_partial_message(&self) -> bool {
        self.partial_message.is_some()
    }

    /// Returns the memory that the stream's messages hold.
    pub fn compute_buffered_size(&self) -> usize {
        let message_size: usize = self.messages.iter().map(compute_queued_size).sum();
        message_size + self.get_partial_size()
    }

    pub fn get_partial_size(&self) -> usize {
        self.partial_message
            .as_ref()
            .map_or(0, PartialMessage::get_capacity)
    }

    /// Returns the message that `chunk` belongs to, with capacity for it.
    pub fn start_chunk(
        &mut self,
        StreamId(id): StreamId,
        chunk: Chunk,
    ) -> Result<PartialMessage, ProtocolViolation> {
        match self.partial_message.take() {
            Some(mut message) if message.get_missing_size() == chunk.get_unsent_size() => {
                message.reserve_chunk(chunk.size);
                Ok(message)
            }
            Some(_) => Err(ProtocolViolation::InconsistentChunk(id)),
            None if self.peer_credit <= 0 => Err(ProtocolViolation::CreditExceeded(id)),
            None => {
                let cost = compute_message_cost(chunk.get_unsent_size());
                self.peer_credit -= cost;
                self.unconsumed_cost += cost;
                Ok(PartialMessage::new(chunk.get_unsent_size(), chunk.size))
            }
        }
    }

    /// Returns the increase of `compute_buffered_size`.
    pub fn finish_chunk(&mut self, message: PartialMessage) -> usize {
        if message.get_missing_size() > 0 {
            return self.partial_message.insert(message).get_capacity();
        }
        let buffer = message.into_buffer();
        let size = compute_queued_size(&buffer);
        self.messages.push_back(buffer);
        self.wake_owner();
        size
    }

    pub fn pop_message(&mut self) -> Option<Buffer> {
        let buffer = self.messages.pop_front()?;
        self.unconsumed_cost -= compute_message_cost(buffer.len());
        Some(buffer)
    }

    /// Returns the credit that refills the window, once that is at least half of the window.
    pub fn take_credit_increment(&mut self) -> Option<u32> {
        let window = i64::from(self.receive_window);
        let increment = window - self.unconsumed_cost - self.peer_credit;
        if self.end.is_some() || increment * 2 < window {
            return None;
        }
        // At most MAX_WINDOW plus the cost of one message.
        let increment = u32::try_from(increment).unwrap_or(u32::MAX);
        self.peer_credit += i64::from(increment);
        Some(increment)
    }
}

pub(super) fn compute_queued_size(buffer: &Buffer) -> usize {
    compute_message_cost(buffer.len()) as usize
}
