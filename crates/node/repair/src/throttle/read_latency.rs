//! The helper's measurement of what repair adds to its foreground disk reads. No I/O or clock.

use coravel_protocol::node::ForegroundLoad;
use std::time::Duration;
use tokio::time::Instant;

/// A node that has served no read for this long has no foreground latency to protect.
const READ_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const RECENT_WEIGHT: f64 = 1.0 / 8.0;
const BASELINE_WEIGHT: f64 = 1.0 / 64.0;

/// Moving averages of the time to open a projection and read its first blocks.
#[derive(Default)]
pub(crate) struct ReadLatency {
    recent_seconds: f64,
    /// Covers only reads that no repair competed with. The first read stands in until there is one.
    baseline_seconds: Option<f64>,
    last_read_at: Option<Instant>,
}

impl ReadLatency {
    pub fn record_read(&mut self, latency: Duration, is_repair_running: bool, now: Instant) {
        let seconds = latency.as_secs_f64();
        self.recent_seconds += (seconds - self.recent_seconds) * RECENT_WEIGHT;
        let baseline_seconds = self.baseline_seconds.get_or_insert(seconds);
        if !is_repair_running {
            *baseline_seconds += (seconds - *baseline_seconds) * BASELINE_WEIGHT;
        }
        self.last_read_at = Some(now);
    }

    pub fn compute_load(&self, now: Instant) -> ForegroundLoad {
        match (self.last_read_at, self.baseline_seconds) {
            (Some(read_at), Some(baseline_seconds)) if now - read_at < READ_IDLE_TIMEOUT => {
                let excess_seconds = (self.recent_seconds - baseline_seconds).max(0.0);
                ForegroundLoad::Reading {
                    disk_delay: Duration::from_secs_f64(excess_seconds),
                }
            }
            _ => ForegroundLoad::Idle,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_delay_ms(phases: &[(u64, bool)]) -> u64 {
        let (mut latency, now) = (ReadLatency::default(), Instant::now());
        for &(latency_ms, is_repair_running) in phases {
            for _ in 0..1000 {
                latency.record_read(Duration::from_millis(latency_ms), is_repair_running, now);
            }
        }
        let ForegroundLoad::Reading { disk_delay } = latency.compute_load(now) else {
            panic!("a node that has just served a read reported `Idle`");
        };
        (disk_delay.as_secs_f64() * 1000.0).round() as u64
    }

    #[test]
    fn delay_is_the_latency_that_repair_adds() {
        assert_eq!(compute_delay_ms(&[(12, false), (12, true)]), 0);
        assert_eq!(compute_delay_ms(&[(12, false), (40, true)]), 28);
        assert_eq!(compute_delay_ms(&[(1, false), (40, false)]), 0);
    }

    #[test]
    fn node_without_recent_reads_is_idle() {
        let (mut latency, now) = (ReadLatency::default(), Instant::now());
        assert_eq!(latency.compute_load(now), ForegroundLoad::Idle);
        latency.record_read(Duration::from_secs(1), true, now);
        assert_eq!(
            latency.compute_load(now + READ_IDLE_TIMEOUT),
            ForegroundLoad::Idle
        );
    }
}
