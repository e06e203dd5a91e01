//! A limit on bytes per second that an operator has configured.

use std::num::NonZeroU64;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// After an idle period, the bytes of this interval pass at once.
const BURST_INTERVAL: Duration = Duration::from_millis(250);

/// A token bucket that serves its callers in order. A cancelled wait consumes nothing.
pub struct RateLimiter {
    bytes_per_second: NonZeroU64,
    /// When the bytes admitted so far are paid for.
    due_at: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(bytes_per_second: NonZeroU64) -> Self {
        Self {
            bytes_per_second,
            due_at: Mutex::new(Instant::now()),
        }
    }

    /// Waits until the earlier bytes fit under the limit, and charges `size` more.
    pub async fn acquire_bytes(&self, size: u64) {
        let mut due_at = self.due_at.lock().await;
        let now = Instant::now();
        if *due_at > now {
            sleep_until(*due_at).await;
        }
        let start = now.checked_sub(BURST_INTERVAL).unwrap_or(now).max(*due_at);
        *due_at = start + Duration::from_secs_f64(size as f64 / self.bytes_per_second.get() as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{sleep, timeout};

    #[tokio::test(start_paused = true)]
    async fn idle_time_and_cancelled_waits_do_not_change_the_rate() {
        let limiter = RateLimiter::new(2000.try_into().unwrap());
        sleep(Duration::from_secs(60)).await;
        let start = Instant::now();
        for _ in 0..=10 {
            limiter.acquire_bytes(1000).await;
            assert!(
                timeout(Duration::ZERO, limiter.acquire_bytes(1000))
                    .await
                    .is_err()
            );
        }
        assert_eq!(start.elapsed(), Duration::from_secs(5) - BURST_INTERVAL);
    }
}
