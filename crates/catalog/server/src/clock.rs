//! The catalog's time, which measures grace periods and never advances faster than real time (I15).

use coravel_catalog_state::StateMachine;
use coravel_runtime::read_wall_clock_ms;
use std::time::Instant;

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

    pub fn get_unix_ms(self) -> u64 {
        self.start_unix_ms + self.started_at.elapsed().as_millis() as u64
    }

    /// Returns the wall clock without its steps since `resume_from`.
    pub fn get_monotonic_wall_clock_ms(self) -> u64 {
        self.get_unix_ms() - self.start_unix_ms + self.start_wall_clock_ms
    }
}
