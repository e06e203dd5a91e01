//! Gives priority repairs a third of the time of a device that reads and uploads saturate.
//!
//! They get it in turns, so that a spinning disk seeks once for several requests. The share is
//! counted in time, because the sizes of requests differ by a factor of 1,000.

use std::time::{Duration, Instant};

/// The device time that priority repairs earn with each second of reads and uploads.
const CREDIT_RATIO: f64 = 0.5;
/// A turn starts with this credit. A spinning disk then seeks for a fifth of it at most.
const MIN_TURN_SECONDS: f64 = 0.04;
const MAX_CREDIT_SECONDS: f64 = 1.0;
/// A longer request is a stall, which earns and costs no more than this.
const MAX_REQUEST_TIME: Duration = Duration::from_millis(100);
/// A repair's request that has run this long excludes no other. It exceeds the time in which a
/// spinning disk serves a full queue of reads.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct PriorityShare {
    /// Negative after a turn whose last request exceeded it.
    credit_seconds: f64,
    turn: Option<Turn>,
    last_start_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Concurrent,
    /// A device with a long queue would serve all of it between two requests of a repair.
    Exclusive,
}

impl PriorityShare {
    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    /// Returns whether other classes wait for the priority repair that is running.
    pub fn is_exclusive(&self, now: Instant) -> bool {
        self.turn == Some(Turn::Exclusive)
            && self
                .last_start_at
                .is_some_and(|time| now - time < EXCLUSION_TIMEOUT)
    }

    pub fn record_start(&mut self, now: Instant) {
        self.last_start_at = Some(now);
    }

    /// Counts `time` of a read or an upload, during which a priority repair has waited.
    pub fn record_foreground_time(&mut self, time: Duration, is_device_queue_long: bool) {
        let credit = CREDIT_RATIO * time.min(MAX_REQUEST_TIME).as_secs_f64();
        self.credit_seconds = MAX_CREDIT_SECONDS.min(self.credit_seconds + credit);
        if self.has_turn() || self.credit_seconds >= MIN_TURN_SECONDS {
            let turn = if is_device_queue_long {
                Turn::Exclusive
            } else {
                Turn::Concurrent
            };
            self.turn = self.turn.max(Some(turn));
        }
    }

    /// Counts `time` of a priority repair, during which a read or an upload has waited.
    pub fn record_repair_time(&mut self, time: Duration) {
        let credit = self.credit_seconds - time.min(MAX_REQUEST_TIME).as_secs_f64();
        self.credit_seconds = credit.max(-MIN_TURN_SECONDS);
        self.turn = self.turn.filter(|_| credit > 0.0);
    }

    /// Call it when the device has time to spare, so that no later read waits for an old credit.
    pub fn clear_credit(&mut self) {
        (self.credit_seconds, self.turn) = (0.0, None);
    }
}
