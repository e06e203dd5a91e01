//! The age of the oldest commit that is not known to be on all six owners.

use super::Monitor;
use super::coverage::GroupBounds;
use coravel_catalog_state::{StateResult, View};
use coravel_protocol::query::{IndexCursor, LiveSegment};
use coravel_types::{CommitIndex, GroupId};
use std::time::{Duration, Instant};

const MAX_SAMPLE_COUNT: usize = 4096;
/// Bounds the table reads of one status request. Among more groups with equal watermarks, as when
/// an operator is down, the oldest commit of these stands for the oldest of all.
const MAX_EXAMINED_GROUP_COUNT: usize = 128;
const MAX_SKIPPED_TOMBSTONE_COUNT: usize = 64;
/// The lag is 0 only with full redundancy.
const MIN_LAG: Duration = Duration::from_millis(1);

/// When this leader first saw each commit index. Older samples are sparser.
#[derive(Default)]
pub(super) struct CommitTimes(Vec<(CommitIndex, Instant)>);

impl CommitTimes {
    pub fn record_index(&mut self, index: CommitIndex, now: Instant) {
        if self.0.last().is_some_and(|&(last, _)| last >= index) {
            return;
        }
        if self.0.len() == MAX_SAMPLE_COUNT {
            // A sample stays if the next one that stays is at least 1% younger.
            let (first, mut kept_age) = (self.0[0], Duration::ZERO);
            self.0.reverse();
            self.0.retain(|&sample| {
                let age = now.saturating_duration_since(sample.1);
                let is_kept = age > kept_age.mul_f32(1.01) || sample == first;
                kept_age = if is_kept { age } else { kept_age };
                is_kept
            });
            self.0.reverse();
        }
        self.0.push((index, now));
    }

    fn get_age(&self, index: CommitIndex, now: Instant) -> Duration {
        let position = self.0.partition_point(|&(sample, _)| sample < index);
        self.0.get(position).map_or(Duration::ZERO, |sample| {
            now.saturating_duration_since(sample.1)
        })
    }

    fn is_from_earlier_term(&self, index: CommitIndex) -> bool {
        self.0.first().is_some_and(|&(first, _)| index <= first)
    }
}

impl Monitor {
    /// Call it only without full redundancy.
    pub(super) fn compute_redundancy_lag(
        &self,
        view: &View,
        groups: &[GroupBounds],
        now: Instant,
        wall_clock_ms: u64,
    ) -> StateResult<Duration> {
        let mut incomplete_groups: Vec<_> = ((0..=u16::MAX).map(GroupId).zip(groups))
            .filter(|(group, progress)| {
                progress.watermark < view.state.groups.get(*group).last_live_at
            })
            .map(|(group, bounds)| (bounds.watermark, group))
            .collect();
        if incomplete_groups.len() > MAX_EXAMINED_GROUP_COUNT {
            incomplete_groups.select_nth_unstable(MAX_EXAMINED_GROUP_COUNT);
            incomplete_groups.truncate(MAX_EXAMINED_GROUP_COUNT);
        }
        let mut commits = Vec::new();
        for (watermark, group) in incomplete_groups {
            commits.extend(find_first_commit(view, group, watermark)?);
        }
        for (_, id) in self.list_all_findings().take(MAX_EXAMINED_GROUP_COUNT) {
            commits.extend(
                view.find_live_segment(id)?
                    .map(|segment| (segment.committed_at, Some(segment))),
            );
        }
        let Some((index, segment)) = commits.into_iter().min_by_key(|&(index, _)| index) else {
            return Ok(MIN_LAG);
        };
        let mut lag = self.commit_times.get_age(index, now);
        if let Some(segment) = segment
            && self.commit_times.is_from_earlier_term(index)
            && let Some(unix_ms) = view.find_modification_time(segment.descriptor.id)?
        {
            lag = lag.max(Duration::from_millis(wall_clock_ms.saturating_sub(unix_ms)));
        }
        Ok(lag.max(MIN_LAG))
    }
}

/// Returns the first live segment after `watermark`, or a lower bound of its index.
fn find_first_commit(
    view: &View,
    group: GroupId,
    watermark: CommitIndex,
) -> StateResult<Option<(CommitIndex, Option<LiveSegment>)>> {
    let mut cursor = IndexCursor {
        complete_through: watermark,
        partial: None,
    };
    for max_count in [1, MAX_SKIPPED_TOMBSTONE_COUNT] {
        let scan = view.scan_live_segments(group, cursor, max_count)?;
        match (scan.segments.first(), scan.next_cursor) {
            (Some(&segment), _) => return Ok(Some((segment.committed_at, Some(segment)))),
            (None, Some(next_cursor)) => cursor = next_cursor,
            (None, None) => return Ok(None),
        }
    }
    Ok(Some((CommitIndex(cursor.complete_through.0 + 1), None)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ages_stay_accurate_in_bounded_memory() {
        let (mut times, start) = (CommitTimes::default(), Instant::now());
        let get_time = |index| start + Duration::from_millis(20 * index);
        let last_index = 1_000_000;
        for index in 0..=last_index {
            times.record_index(CommitIndex(index), get_time(index));
            assert!(times.0.len() <= MAX_SAMPLE_COUNT);
        }
        for index in [0, 1, 1000, 500_000, 990_000, 999_990] {
            let age = times.get_age(CommitIndex(index), get_time(last_index));
            let ratio = age.div_duration_f64(get_time(last_index) - get_time(index));
            assert!((0.95..=1.0).contains(&ratio), "index={index} ratio={ratio}");
        }
    }
}
