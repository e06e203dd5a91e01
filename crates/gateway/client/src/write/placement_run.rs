//! Keeps consecutive small segments in one group. No I/O.
//!
//! The instances of a study then lie together on their disks, which read them with few seeks. A run
//! is no larger than one full segment, so it loads its owners no more than a large upload does. The
//! leader's hint shortens it while the groups are small or a disk has little free space
//! (journal/hard-disks.md).

use coravel_types::GroupId;
use std::time::Duration;
use tokio::time::Instant;

/// A node reads a larger projection without its neighbours.
const MAX_SMALL_SEGMENT_SIZE: usize = 512 << 10;
const MAX_RUN_SIZE: u64 = 4 << 20;
const MAX_RUN_COUNT: usize = 64;
/// While the groups are small, a run has at most this share of the small segments so far, so that
/// a few uploads spread too.
const HISTORY_DIVISOR: usize = 32;
/// All groups count as busy for this long after nodes have refused a segment twice.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// Even then, a segment with this many refusals gets another group.
const MAX_BUSY_ATTEMPT_COUNT: u32 = 3;

/// One client's current run. All sizes are of one projection.
#[derive(Default)]
pub(crate) struct PlacementRun {
    /// `None` between runs.
    group: Option<GroupId>,
    size: usize,
    segment_count: usize,
    /// The small segments of all runs.
    total_count: usize,
    /// The leader's limit. No run continues while it is 0.
    max_size: usize,
    /// When busy nodes last refused a segment again.
    overloaded_at: Option<Instant>,
}

impl PlacementRun {
    /// Applies `ClusterHints::max_run_size`.
    pub fn set_max_size(&mut self, max_size: u64) {
        self.max_size = max_size.min(MAX_RUN_SIZE) as usize;
    }

    /// Returns the group that a segment of `size` bytes should have, if it continues the run.
    pub fn get_preferred_group(&self, size: usize) -> Option<GroupId> {
        let max_count = if self.max_size as u64 == MAX_RUN_SIZE {
            MAX_RUN_COUNT
        } else {
            MAX_RUN_COUNT.min(self.total_count / HISTORY_DIVISOR)
        };
        self.group.filter(|_| {
            size <= MAX_SMALL_SEGMENT_SIZE
                && self.size + size <= self.max_size
                && self.segment_count < max_count
        })
    }

    /// A small segment that does not continue the run starts the next.
    pub fn record_segment(&mut self, group: GroupId, size: usize) {
        if size > MAX_SMALL_SEGMENT_SIZE {
            return;
        }
        if self.get_preferred_group(size) != Some(group) {
            (self.group, self.size, self.segment_count) = (Some(group), 0, 0);
        }
        self.size += size;
        self.segment_count += 1;
        self.total_count = self.total_count.saturating_add(1);
    }

    /// After a failed attempt, which must not be repeated on the same owners.
    pub fn end_run(&mut self) {
        self.group = None;
    }

    /// After busy nodes have refused a segment's attempt number `attempt_count`. While all groups are busy
    /// the run continues, because each further one would cost them another sync (journal/overload.md).
    pub fn record_busy_nodes(&mut self, attempt_count: u32, now: Instant) {
        let is_overloaded = (self.overloaded_at).is_some_and(|time| now - time < OVERLOAD_DURATION);
        if !is_overloaded || attempt_count >= MAX_BUSY_ATTEMPT_COUNT {
            self.end_run();
        }
        if attempt_count > 1 {
            self.overloaded_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the length of each run of `count` more segments. No group has two runs.
    fn list_run_lengths(run: &mut PlacementRun, size: usize, count: u16) -> Vec<usize> {
        run.end_run();
        let place_segment = |index| {
            let group = run.get_preferred_group(size).unwrap_or(GroupId(index));
            run.record_segment(group, size);
            group
        };
        let groups = Vec::from_iter((0..count).map(place_segment));
        groups.chunk_by(GroupId::eq).map(<[_]>::len).collect()
    }

    #[test]
    fn runs_in_small_groups_grow_with_the_history() {
        let mut run = PlacementRun::default();
        run.set_max_size(MAX_RUN_SIZE / 2);
        assert_eq!(list_run_lengths(&mut run, 76_000, 64), [1; 64]);
        list_run_lengths(&mut run, 76_000, 2000);
        assert_eq!(list_run_lengths(&mut run, 76_000, 60), [27, 27, 6]);
    }

    #[test]
    fn runs_in_large_groups_have_the_size_of_a_segment_from_the_start() {
        let mut run = PlacementRun::default();
        run.set_max_size(u64::MAX);
        assert_eq!(list_run_lengths(&mut run, 76_000, 200), [55, 55, 55, 35]);
        assert_eq!(list_run_lengths(&mut run, 0, 130), [64, 64, 2]);
        assert_eq!(list_run_lengths(&mut run, 600_000, 4), [1; 4]);
    }

    #[test]
    fn hinted_size_bounds_a_run() {
        let mut run = PlacementRun::default();
        assert_eq!(list_run_lengths(&mut run, 76_000, 2000), [1; 2000]);
        run.set_max_size(256 << 10);
        assert_eq!(list_run_lengths(&mut run, 76_000, 7), [3, 3, 1]);
    }

    #[test]
    fn busy_nodes_end_a_run_unless_all_groups_are_busy() {
        let (mut run, start) = (PlacementRun::default(), Instant::now());
        run.set_max_size(u64::MAX);
        for (second, attempt_count, ends_run) in [
            (0, 1, true),
            (0, 2, true),
            (1, 1, false),
            (2, 2, false),
            (3, 3, true),
            (7, 1, false),
            (8, 1, true),
        ] {
            run.record_segment(GroupId(0), 1000);
            run.record_busy_nodes(attempt_count, start + Duration::from_secs(second));
            assert_eq!(
                run.get_preferred_group(1000).is_none(),
                ends_run,
                "second={second}"
            );
        }
    }

    #[test]
    fn large_segment_leaves_the_run_and_a_failure_ends_it() {
        let mut run = PlacementRun::default();
        run.set_max_size(u64::MAX);
        list_run_lengths(&mut run, 1000, 2000);
        run.record_segment(GroupId(5000), 1000);
        run.record_segment(GroupId(5001), 4 << 20);
        assert_eq!(run.get_preferred_group(1000), Some(GroupId(5000)));
        run.end_run();
        assert_eq!(run.get_preferred_group(1000), None);
    }
}
