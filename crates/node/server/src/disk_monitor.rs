//! Detects a failed disk on an idle node, and refreshes the gauges.

use crate::context::NodeContext;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// After a failed write probe, every check writes.
const WRITE_PROBE_INTERVAL: Duration = Duration::from_secs(15);
/// The disk counts as failed while a check takes longer, once the device has stalled as long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn monitor_disk(context: &NodeContext) -> Infallible {
    // Nodes that share a machine and start together do not sync together.
    let mut next_write = Instant::now() + WRITE_PROBE_INTERVAL.mul_f32(rand::random());
    let mut last_health = context.get_disk_status().health;
    loop {
        let check_disk = async {
            context.store.probe_allocation().await;
            if context.store.check_data_directory().await.is_ok()
                && Instant::now() >= next_write
                && context.store.probe_write().await.is_ok()
            {
                next_write = Instant::now() + WRITE_PROBE_INTERVAL;
            }
        };
        detect_stall(context, check_disk).await;
        let status = context.get_disk_status();
        if std::mem::replace(&mut last_health, status.health) != status.health {
            tracing::warn!(health = ?status.health, status.free_bytes, "the disk's health changed");
            context.wakeups.report.notify_one();
        }
        context.metrics.set_disk_status(status);
        let is_rolled_back = context.is_catalog_rolled_back();
        context
            .metrics
            .catalog_rolled_back
            .set(is_rolled_back.into());
        let backlog = context.planner.lock().summarize_backlog();
        context.metrics.set_repair_progress(backlog);
        sleep(CHECK_INTERVAL).await;
    }
}

async fn detect_stall(context: &NodeContext, check: impl Future<Output = ()>) {
    let mut check = pin!(check);
    if !run_until_stall(&mut check, || context.store.get_stall_duration()).await {
        tracing::error!(timeout = ?STALL_TIMEOUT, "the disk does not respond");
        context.is_disk_stalled.store(true, Relaxed);
        context.metrics.set_disk_status(context.get_disk_status());
        check.await;
        context.is_disk_stalled.store(false, Relaxed);
    }
}

/// Returns whether `check` has ended. On a saturated disk it can take minutes without a stall.
async fn run_until_stall(
    check: impl Future<Output = ()>,
    get_stall_duration: impl Fn() -> Duration,
) -> bool {
    let (mut check, mut delay) = (pin!(check), STALL_TIMEOUT);
    while timeout(delay, &mut check).await.is_err() {
        if get_stall_duration() >= STALL_TIMEOUT {
            return false;
        }
        delay = CHECK_INTERVAL;
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_check_is_a_stall_only_if_the_device_has_stalled() {
        assert!(run_until_stall(sleep(5 * STALL_TIMEOUT), || STALL_TIMEOUT / 2).await);
        let started_at = Instant::now();
        assert!(!run_until_stall(sleep(5 * STALL_TIMEOUT), || started_at.elapsed()).await);
        assert_eq!(started_at.elapsed(), STALL_TIMEOUT);
    }
}
