//! Limits the rate of each log statement, which a peer or a lasting failure may otherwise control.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// A statement may log this many events at once, and then one per `EVENT_INTERVAL`.
const BURST_COUNT: u32 = 50;
const EVENT_INTERVAL: Duration = Duration::from_secs(5);

/// Applies to the levels from `info` to `error`.
#[derive(Clone, Default)]
pub(super) struct RateLimit(Arc<Mutex<BTreeMap<&'static str, Bucket>>>);

struct Bucket {
    /// When a whole burst is available again.
    full_at: Instant,
    suppressed_count: u64,
}

impl RateLimit {
    fn admit_event(&self, statement: &'static str, now: Instant) -> bool {
        let mut buckets = self.0.lock();
        let bucket = buckets.entry(statement).or_insert(Bucket {
            full_at: now,
            suppressed_count: 0,
        });
        let full_at = bucket.full_at.max(now) + EVENT_INTERVAL;
        if full_at > now + EVENT_INTERVAL * BURST_COUNT {
            bucket.suppressed_count += 1;
            return false;
        }
        bucket.full_at = full_at;
        true
    }

    /// Returns each statement that has had events suppressed since the last call, with their number.
    pub fn take_suppressed_counts(&self) -> Vec<(&'static str, u64)> {
        let mut buckets = self.0.lock();
        let counts = buckets
            .iter_mut()
            .map(|(name, bucket)| (*name, std::mem::take(&mut bucket.suppressed_count)));
        counts.filter(|(_, count)| *count > 0).collect()
    }
}

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        // An event's name contains its file and line.
        *metadata.level() > Level::INFO
            || metadata.target() == super::REPORT_TARGET
            || self.admit_event(metadata.name(), Instant::now())
    }
}

#[test]
fn each_statement_gets_a_burst_and_then_a_fixed_rate() {
    let (limit, start) = (RateLimit::default(), Instant::now());
    let count_admitted = |statement, now| {
        (0..100)
            .filter(|_| limit.admit_event(statement, now))
            .count()
    };
    assert_eq!(count_admitted("a", start), 50);
    assert_eq!(count_admitted("a", start + 2 * EVENT_INTERVAL), 2);
    assert!(limit.admit_event("b", start));
    assert_eq!(limit.take_suppressed_counts(), [("a", 148)]);
    assert_eq!(limit.take_suppressed_counts(), []);
    assert_eq!(count_admitted("a", start + 1000 * EVENT_INTERVAL), 50);
}
