//! Keeps the rate that the deadline requires, by running some batches as priority repairs.
//!
//! Their number is proportional to the bytes by which the target lags behind that rate. So repair
//! yields while spare capacity suffices, and otherwise takes no more than it needs
//! (journal/repair-deadline.md).

use super::formation::MAX_SCHEDULED_SIZE;
use super::{BatchId, Scheduler};
use coravel_protocol::node::MAX_DATA_MESSAGE_SIZE;
use coravel_types::WorkClass;
use std::time::Duration;
use tokio::time::Instant;

/// A small backlog would otherwise stay without full redundancy until its deadline.
pub const MIN_REQUIRED_BYTES_PER_SECOND: u64 = 5_000_000;
/// A target that has been ahead lags only after this long without progress.
const MAX_LEAD: Duration = Duration::from_secs(2);
/// Bounds the priority batches for `MIN_REQUIRED_BYTES_PER_SECOND`, which may be out of reach. Only a
/// lag behind the deadline gives priority to all batches.
const MAX_LAG: Duration = Duration::from_secs(5);
/// A running batch is restarted with priority only if no batch has started for this long.
const PROMOTION_INTERVAL: Duration = Duration::from_secs(1);
/// A batch that will end within this time, and within its own age, is not worth a restart.
const MAX_REMAINING_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RateLag {
    /// Bytes behind the required rate, and behind the deadline's own. Negative while ahead.
    sizes: [f64; 2],
    updated_at: Option<Instant>,
    /// The last start of a batch, or its restart with priority.
    last_start_at: Option<Instant>,
    last_priority_progress_at: Option<Instant>,
    /// Priority batches that share a slow source would otherwise all reach `stall_timeout`.
    max_batch_count: Option<usize>,
}

impl RateLag {
    pub fn record_received_bytes(&mut self, size: u64) {
        self.sizes = self.sizes.map(|lag| lag - size as f64);
    }

    pub fn record_discarded_bytes(&mut self, size: u64) {
        self.sizes = self.sizes.map(|lag| lag + size as f64);
    }

    pub fn record_start(&mut self, now: Instant) {
        self.last_start_at = Some(now);
    }

    /// A priority batch has timed out.
    pub fn record_stall(&mut self) {
        self.max_batch_count = Some(1);
    }

    /// A batch has ended, and has never waited for a third of `stall_timeout`.
    pub fn record_timely_end(&mut self) {
        self.max_batch_count = self.max_batch_count.map(|count| count + 1);
    }

    /// The lag grows while `is_waiting` for shared resources, and shrinks otherwise.
    /// `limits` has the bytes per second and the greatest value of each of `sizes`.
    fn advance_time(&mut self, limits: [(f64, f64); 2], is_waiting: bool, now: Instant) {
        let elapsed = self
            .updated_at
            .replace(now)
            .map_or(MAX_LEAD, |time| now - time);
        let seconds = elapsed.as_secs_f64() * if is_waiting { 1.0 } else { -1.0 };
        let min_size = -MAX_LEAD.as_secs_f64() * limits[0].0;
        for (size, (rate, max_size)) in self.sizes.iter_mut().zip(limits) {
            *size = (*size + seconds * rate).clamp(min_size, max_size);
        }
    }

    pub fn record_priority_progress(&mut self, now: Instant) {
        self.last_priority_progress_at = Some(now);
    }

    /// Returns whether the target lags, and priority helps.
    pub fn is_starving(&self, now: Instant) -> bool {
        let is_recent = |time| now < time + PROMOTION_INTERVAL;
        self.compute_priority_batch_count() > 0
            && self.last_priority_progress_at.is_some_and(is_recent)
    }

    fn compute_priority_batch_count(&self) -> usize {
        // Progress is known only in whole messages.
        let size = self.sizes[0].max(self.sizes[1]) - MAX_DATA_MESSAGE_SIZE as f64;
        let count = (size / MAX_SCHEDULED_SIZE as f64).ceil() as usize;
        count.min(self.max_batch_count.unwrap_or(usize::MAX))
    }
}

impl Scheduler {
    /// Sets the rate at which the whole backlog ends by its deadline.
    pub fn set_deadline_rate(&mut self, bytes_per_second: u64) {
        self.deadline_bytes_per_second = bytes_per_second;
    }

    /// Returns the bytes per second below which batches get priority.
    pub fn get_required_rate(&self) -> u64 {
        let rate = MIN_REQUIRED_BYTES_PER_SECOND.max(self.deadline_bytes_per_second);
        match self.config.max_bytes_per_second {
            0 => rate,
            max_rate => rate.min(max_rate),
        }
    }

    pub(super) fn update_rate_lag(&mut self, now: Instant) {
        let required_rate = self.get_required_rate() as f64;
        let deadline_rate = required_rate.min(self.deadline_bytes_per_second as f64);
        let max_size = u64::from(self.config.max_in_flight.get()) * MAX_SCHEDULED_SIZE;
        let limits = [
            (required_rate, MAX_LAG.as_secs_f64() * required_rate),
            (deadline_rate, max_size as f64),
        ];
        let is_waiting = self.batches.is_running_unthrottled();
        self.rate_lag.advance_time(limits, is_waiting, now);
    }

    pub(super) fn needs_priority_batch(&self) -> bool {
        self.batches.count_priority_batches() < self.rate_lag.compute_priority_batch_count()
    }

    /// Returns whether the batch is to restart with priority. Starved batches may hold all of the
    /// capacity, or all of the remaining segments.
    pub(super) fn needs_priority_restart(&self, id: BatchId, now: Instant) -> bool {
        let is_due = |time| now >= time + PROMOTION_INTERVAL;
        self.needs_priority_batch()
            && self.rate_lag.last_start_at.is_none_or(is_due)
            && self.batches.get_batch(id).is_some_and(|batch| {
                let (age, received_size) = (now - batch.started_at, batch.last_sample.1);
                let remaining_size = batch.size.saturating_sub(received_size);
                let remaining_seconds =
                    age.as_secs_f64() * remaining_size as f64 / received_size as f64;
                batch.class == WorkClass::Repair
                    && batch.source.is_some()
                    && !batch.is_retry
                    && remaining_seconds > age.min(MAX_REMAINING_TIME).as_secs_f64()
            })
    }
}
