//! Tells a silent peer from a slow one, without a clock or socket of its own.
//!
//! The end that has a timeout asks: after a fifth of the timeout in silence it sends `Ping`. A
//! stream expires only when that `Ping` has gone unanswered for the remaining four fifths, so a
//! process that was itself paused does not blame its peer.

use std::time::Duration;
use tokio::time::Instant;

const MAX_PING_INTERVAL: Duration = Duration::from_secs(2);
/// A `Ping` can be queued behind bulk data on a slow link. The receiver of that data therefore
/// sends `Pong` unasked at this interval.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(100);
const MIN_ACKNOWLEDGED_SIZE: usize = 512;
/// A connection whose `Ping` is unanswered for this long takes no new streams.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(800);
/// A timer that is later than this means that the local process was not running.
pub(crate) const MAX_TIMER_DELAY: Duration = Duration::from_millis(250);

pub(super) struct Liveness {
    last_received_at: Instant,
    last_sent_at: Instant,
    /// The time of the `Ping` after which nothing has been received.
    ping_sent_at: Option<Instant>,
    /// The time of the first `Open` after which nothing has been received. It leads to a `Ping`
    /// even if every stream is dropped early, as hedged reads are.
    open_sent_at: Option<Instant>,
}

pub(super) fn compute_ping_interval(silence_timeout: Duration) -> Duration {
    (silence_timeout / 5).min(MAX_PING_INTERVAL)
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            last_received_at: now,
            last_sent_at: now,
            ping_sent_at: None,
            open_sent_at: None,
        }
    }

    /// Returns whether the peer is due an unasked `Pong`.
    pub fn record_input(&mut self, size: usize, now: Instant) -> bool {
        self.last_received_at = now;
        self.ping_sent_at = None;
        self.open_sent_at = None;
        size >= MIN_ACKNOWLEDGED_SIZE && now >= self.last_sent_at + ACKNOWLEDGEMENT_INTERVAL
    }

    pub fn record_output(&mut self, now: Instant) {
        self.last_sent_at = now;
    }

    pub fn record_open(&mut self, now: Instant) {
        self.open_sent_at.get_or_insert(now);
    }

    pub fn record_ping(&mut self, now: Instant) {
        self.ping_sent_at = Some(now);
    }

    pub fn is_awaiting_pong(&self) -> bool {
        self.ping_sent_at.is_some()
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.ping_sent_at
            .is_some_and(|sent_at| now >= sent_at + SUSPICION_TIMEOUT)
    }

    pub fn get_silence_start(&self, not_before: Instant) -> Instant {
        self.last_received_at.max(not_before)
    }

    /// Returns when a stream expires if a `Ping` is unanswered, and otherwise when it needs one.
    pub fn compute_stream_deadline(&self, timeout: Duration, timeout_start: Instant) -> Instant {
        let silence_start = self.get_silence_start(timeout_start);
        let ping_interval = compute_ping_interval(timeout);
        match self.ping_sent_at {
            Some(sent_at) => (silence_start + timeout).max(sent_at + (timeout - ping_interval)),
            None => silence_start + ping_interval,
        }
    }

    /// Returns when an unanswered `Open` needs a `Ping`.
    pub fn compute_open_deadline(&self) -> Option<Instant> {
        let sent_at = self.open_sent_at.filter(|_| !self.is_awaiting_pong());
        sent_at.map(|sent_at| sent_at + SUSPICION_TIMEOUT / 2)
    }
}
