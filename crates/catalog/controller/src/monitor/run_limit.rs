//! The limit of a gateway's run of small segments in one group (journal/hard-disks.md).

use super::node_state::NodeObservation;
use coravel_types::DiskHealth;

/// A run is at most this fraction of a typical group, so that the groups grow evenly.
const GROUP_SIZE_DIVISOR: u64 = 4;
/// A run is at most this fraction of any writable owner's free space.
const FREE_SPACE_DIVISOR: u64 = 128;

/// Returns bytes of one projection: 0, or a power of two, so that the hints rarely change.
pub(super) fn compute_max_run_size<'a>(nodes: impl Iterator<Item = &'a NodeObservation>) -> u64 {
    let (mut group_sizes, mut min_free_bytes) = (Vec::new(), u64::MAX);
    for node in nodes.filter(|node| !node.groups.is_empty()) {
        let Some(report) = &node.report else { continue };
        group_sizes.push(report.used_bytes / node.groups.len() as u64);
        if report.disk_health == DiskHealth::Healthy {
            min_free_bytes = min_free_bytes.min(report.free_bytes);
        }
    }
    if group_sizes.is_empty() {
        return 0;
    }
    // The median ignores new nodes, and one operator's false reports.
    let median_index = group_sizes.len() / 2;
    let group_size = *group_sizes.select_nth_unstable(median_index).1;
    let max_size = (group_size / GROUP_SIZE_DIVISOR).min(min_free_bytes / FREE_SPACE_DIVISOR);
    max_size.checked_ilog2().map_or(0, |exponent| 1 << exponent)
}
