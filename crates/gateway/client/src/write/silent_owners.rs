//! Decides when a write stores a segment in another group instead of waiting for silent owners.
//!
//! That matters only where the other owners are no quorum, as during an operator's outage. A wrong
//! decision costs one more transfer of the segment (journal/writes.md).

use super::placement::run_placement;
use crate::health::{NodeMonitor, SlotNode};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::sleep;

const FIRST_CHECK_DELAY: Duration = Duration::from_millis(200);

/// Completes once more than `tolerated_count` of `owners` are silent, and a group has a quorum of
/// healthy owners. An owner that is only slow answers its probes, and its disk completes requests.
pub(super) async fn wait_for_silent_owners(
    monitor: &NodeMonitor,
    owners: &[SlotNode],
    tolerated_count: usize,
) {
    let mut delay = FIRST_CHECK_DELAY;
    loop {
        sleep(delay).await;
        let checks = join_all(owners.iter().map(|&owner| monitor.check_silence(owner)));
        let silent_count = checks
            .await
            .into_iter()
            .filter(|&is_silent| is_silent)
            .count();
        if silent_count > tolerated_count
            && run_placement(monitor, |input| input.has_healthy_group())
        {
            return;
        }
        delay = delay.saturating_mul(2);
    }
}
