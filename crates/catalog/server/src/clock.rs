//! The catalog's time, which measures grace periods and never advances faster than real time (I15).

use coravel_catalog_state::StateMachine;
use coravel_protocol::history::BranchId;
use coravel_protocol::ticket::TicketTime;
use coravel_runtime::read_wall_clock_ms;
use std::time::{Duration, Instant};

/// Covers an election. A longer outage does not count, so that it ends no grace period.
const MAX_COUNTED_OUTAGE_MS: u64 = 30_000;
/// Two monotonic clocks differ in speed by at most one part in this many, if NTP slews each by 10%
/// in opposite directions.
const DRIFT_DIVISOR: u32 = 4;

/// Continues from the last applied command on the monotonic clock. Only a new catalog starts at the
/// wall clock, so neither a clock jump nor a leader with a wrong clock ends a grace period early.
#[derive(Clone, Copy, Debug)]
pub struct CatalogClock {
    start_unix_ms: u64,
    start_wall_clock_ms: u64,
    started_at: Instant,
}

impl CatalogClock {
    pub fn resume_from(state: &StateMachine) -> Self {
        let start_wall_clock_ms = read_wall_clock_ms();
        Self {
            start_unix_ms: state.get_unix_ms().unwrap_or(start_wall_clock_ms),
            start_wall_clock_ms,
            started_at: Instant::now(),
        }
    }

    /// Adds time that has passed since the last command.
    pub fn add_elapsed_ms(mut self, elapsed_ms: u64) -> Self {
        self.start_unix_ms += elapsed_ms;
        self
    }

    pub fn get_ticket_time(self) -> TicketTime {
        let elapsed_us = self.started_at.elapsed().as_micros() as u64;
        TicketTime(TicketTime::from_unix_ms(self.start_unix_ms).0 + elapsed_us)
    }

    pub fn get_unix_ms(self) -> u64 {
        self.start_unix_ms + self.started_at.elapsed().as_millis() as u64
    }

    /// Returns the wall clock without its steps since `resume_from`.
    pub fn get_monotonic_wall_clock_ms(self) -> u64 {
        self.get_unix_ms() - self.start_unix_ms + self.start_wall_clock_ms
    }
}

/// Measures on a replica how long ago the leader logged the last command. A successor adds that to
/// the command's time, so no difference between the speeds of their clocks accumulates.
#[derive(Clone, Copy, Debug)]
pub struct TimeEstimate {
    branch: Option<BranchId>,
    /// The time of the last command.
    last_unix_ms: u64,
    /// The leader's clock had reached `last_unix_ms` by this instant.
    logged_by: Instant,
}

impl TimeEstimate {
    pub fn new(now: Instant) -> Self {
        Self {
            branch: None,
            last_unix_ms: 0,
            logged_by: now,
        }
    }

    /// Only the next leader may commit a command, long after it was logged. Its distance from the
    /// previous one then bounds that instant, because one clock dates all commands of a branch.
    pub fn observe_command(&mut self, branch: Option<BranchId>, unix_ms: u64, now: Instant) {
        let distance_ms = unix_ms.checked_sub(self.last_unix_ms);
        self.logged_by = match distance_ms.filter(|_| branch == self.branch) {
            None => now,
            Some(0) => self.logged_by,
            Some(distance_ms) => {
                // Both times are rounded down.
                let distance = Duration::from_millis(distance_ms + 1);
                let elapsed = now.saturating_duration_since(self.logged_by);
                self.logged_by + elapsed.min(distance + distance / DRIFT_DIVISOR)
            }
        };
        (self.branch, self.last_unix_ms) = (branch, unix_ms);
    }

    /// Returns the time since the last command, up to `MAX_COUNTED_OUTAGE_MS`.
    pub fn get_elapsed_ms(self, now: Instant) -> u64 {
        let elapsed = now.saturating_duration_since(self.logged_by);
        (elapsed.as_millis() as u64).min(MAX_COUNTED_OUTAGE_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_counts_an_election_but_neither_a_long_outage_nor_another_branch() {
        let start = Instant::now();
        let at_ms = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        let (mut estimate, branch) = (TimeEstimate::new(start), Some(BranchId(1)));
        estimate.observe_command(branch, 10_000, at_ms(0));
        // Only the next leader commits this command, 2 s after it was logged.
        estimate.observe_command(branch, 10_100, at_ms(2100));
        assert_eq!(estimate.get_elapsed_ms(at_ms(2100)), 1973);
        assert_eq!(
            estimate.get_elapsed_ms(at_ms(600_000)),
            MAX_COUNTED_OUTAGE_MS
        );
        estimate.observe_command(Some(BranchId(2)), 10_200, at_ms(5000));
        assert_eq!(estimate.get_elapsed_ms(at_ms(5500)), 500);
    }

    #[test]
    fn slow_leader_gives_its_successor_no_lead() {
        let start = Instant::now();
        let mut estimate = TimeEstimate::new(start);
        for second in 0..60 {
            let now = start + Duration::from_secs(second);
            estimate.observe_command(Some(BranchId(1)), 920 * second, now);
            assert_eq!(estimate.get_elapsed_ms(now), 0);
        }
    }
}
