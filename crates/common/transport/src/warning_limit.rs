//! Limits warnings whose rate a peer controls.

use parking_lot::Mutex;
use std::mem;
use std::time::Duration;
use tokio::time::Instant;

const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// Admits one warning per `MIN_WARNING_INTERVAL`, and counts the others.
pub(crate) struct WarningLimit(Mutex<LimitState>);

struct LimitState {
    last_warning_at: Option<Instant>,
    suppressed_count: u64,
}

impl WarningLimit {
    pub const fn new() -> Self {
        Self(Mutex::new(LimitState {
            last_warning_at: None,
            suppressed_count: 0,
        }))
    }

    /// Returns the number of warnings suppressed since the last one, or `None` to suppress this one.
    pub fn admit_warning(&self, now: Instant) -> Option<u64> {
        let mut state = self.0.lock();
        if (state.last_warning_at).is_some_and(|last| now < last + MIN_WARNING_INTERVAL) {
            state.suppressed_count += 1;
            return None;
        }
        state.last_warning_at = Some(now);
        Some(mem::take(&mut state.suppressed_count))
    }
}

#[test]
fn one_warning_per_interval_reports_the_suppressed_count() {
    let (limit, start) = (WarningLimit::new(), Instant::now());
    let results = [0, 1, 999, 1000, 5000]
        .map(|elapsed_ms| limit.admit_warning(start + Duration::from_millis(elapsed_ms)));
    assert_eq!(results, [Some(0), None, None, Some(2), Some(0)]);
}
