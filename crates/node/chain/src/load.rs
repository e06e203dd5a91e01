//! How long a helper expects a batch to wait for its own disk, link and cap.
//!
//! Other helpers of a chain delay a batch too, so the target cannot derive this from its speed.

use crate::metrics::GaugeGuard;
use prometheus_client::metrics::gauge::Gauge;
use std::num::NonZeroU64;
use std::time::Duration;

/// Below what a hard disk reads for repair beside the design's reads and uploads, so that only a
/// disk that is slower than usual exceeds its report (journal/helper-reports.md).
const SLOW_DISK_BYTES_PER_SECOND: f64 = 80e6;

/// The bytes of the batches that a helper has admitted.
pub(crate) struct HelperLoad {
    /// Returns the rate of the node's link while that has a queue.
    get_link_rate: Box<dyn Fn() -> Option<NonZeroU64> + Send + Sync>,
    unread_bytes: Gauge,
    unsent_bytes: Gauge,
}

/// One batch's part of a `HelperLoad`.
pub(crate) struct BatchLoad {
    /// `None` once the disk has begun to deliver the batch.
    unread: Option<GaugeGuard>,
    unsent: GaugeGuard,
}

impl HelperLoad {
    pub fn new(get_link_rate: impl Fn() -> Option<NonZeroU64> + Send + Sync + 'static) -> Self {
        Self {
            get_link_rate: Box::new(get_link_rate),
            unread_bytes: Gauge::default(),
            unsent_bytes: Gauge::default(),
        }
    }

    pub fn add_batch(&self, size: usize) -> BatchLoad {
        BatchLoad {
            unread: Some(GaugeGuard::new(&self.unread_bytes, size as i64)),
            unsent: GaugeGuard::new(&self.unsent_bytes, size as i64),
        }
    }

    /// Returns the time that the admitted batches need at a slow disk, a full link or the cap.
    pub fn estimate_delay(
        &self,
        is_disk_slow: bool,
        max_bytes_per_second: Option<NonZeroU64>,
    ) -> Duration {
        let disk_seconds =
            is_disk_slow.then(|| self.unread_bytes.get() as f64 / SLOW_DISK_BYTES_PER_SECOND);
        let rates = max_bytes_per_second
            .into_iter()
            .chain((self.get_link_rate)());
        let send_seconds = rates.map(|rate| self.unsent_bytes.get() as f64 / rate.get() as f64);
        let seconds = disk_seconds.into_iter().chain(send_seconds);
        Duration::from_secs_f64(seconds.fold(0.0, f64::max))
    }
}

impl BatchLoad {
    pub fn record_first_read(&mut self) {
        self.unread = None;
    }

    pub fn record_sent_bytes(&mut self, size: u64) {
        self.unsent.add_amount(-(size as i64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_covers_the_unread_bytes_of_a_slow_disk_and_the_unsent_bytes_under_a_cap() {
        let (load, cap) = (HelperLoad::new(|| None), NonZeroU64::new(8_000_000));
        let list_delays_ms = || {
            [(false, None), (true, None), (true, cap)]
                .map(|(is_disk_slow, cap)| load.estimate_delay(is_disk_slow, cap).as_millis())
        };
        let (mut first, second) = (load.add_batch(10_000_000), load.add_batch(10_000_000));
        assert_eq!(list_delays_ms(), [0, 250, 2500]);
        first.record_first_read();
        first.record_sent_bytes(4_000_000);
        assert_eq!(list_delays_ms(), [0, 125, 2000]);
        drop((first, second));
        assert_eq!(list_delays_ms(), [0, 0, 0]);
    }

    #[test]
    fn delay_covers_the_unsent_bytes_on_a_full_link() {
        let load = HelperLoad::new(|| NonZeroU64::new(20_000_000));
        let _batch = load.add_batch(50_000_000);
        for (cap, expected_ms) in [(0, 2500), (50_000_000, 2500), (10_000_000, 5000)] {
            let delay = load.estimate_delay(false, NonZeroU64::new(cap));
            assert_eq!(delay.as_millis(), expected_ms, "cap={cap}");
        }
    }
}
