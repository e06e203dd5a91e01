//! Counts live segments by their reachable projections and their readability.

use super::Monitor;
use super::coverage::{Evidence, GroupBounds, Interval, Readability, scan_intervals};
use coravel_catalog_state::{StateResult, View};
use coravel_protocol::query::IndexCursor;
use coravel_types::{CommitIndex, GroupId, SLOT_COUNT};

/// The index rows that one status request reads to decide whether segments are readable. The next
/// request continues, and the remaining segments count as unverified until then.
const VERIFICATION_ROW_LIMIT: usize = 16_384;
/// The rows that it reads only to count projections. Other groups count at their lower bound.
const ROUTINE_ROW_LIMIT: usize = 1024;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SegmentCounts {
    /// Element `n` is the number of live segments that are known to have `n` reachable projections.
    pub by_projections: [u64; SLOT_COUNT + 1],
    pub unverified_count: u64,
    pub unrecoverable_count: u64,
}

impl SegmentCounts {
    fn add_segments(&mut self, count: u64, projection_count: usize, readability: Readability) {
        self.by_projections[projection_count] += count;
        match readability {
            Readability::Readable => {}
            Readability::Unverified => self.unverified_count += count,
            Readability::Unrecoverable => self.unrecoverable_count += count,
        }
    }

    fn add_counts(&mut self, other: Self) {
        for (sum, addend) in self.by_projections.iter_mut().zip(other.by_projections) {
            *sum += addend;
        }
        self.unverified_count += other.unverified_count;
        self.unrecoverable_count += other.unrecoverable_count;
    }
}

/// A count of the segments in some intervals of one group, which can span status requests.
pub(super) struct IntervalCount {
    intervals: Vec<Interval>,
    /// The group's live count and last live commit. Any change of its live segments changes one.
    contents: (u64, CommitIndex),
    /// `None` once `counts` is complete.
    cursor: Option<IndexCursor>,
    counts: SegmentCounts,
}

impl IntervalCount {
    fn new(view: &View, group: GroupId, intervals: Vec<Interval>) -> Self {
        let summary = view.state.groups.get(group);
        Self {
            cursor: intervals.first().map(|_| IndexCursor::default()),
            intervals,
            contents: (summary.live_count, summary.last_live_at),
            counts: SegmentCounts::default(),
        }
    }

    /// Returns whether the count is complete.
    fn count_rows(&mut self, view: &View, group: GroupId, budget: &mut usize) -> StateResult<bool> {
        while let Some(cursor) = self.cursor.filter(|_| *budget > 0) {
            let page = scan_intervals(view, group, &self.intervals, cursor)?;
            *budget = budget.saturating_sub(page.row_count);
            for (_, evidence) in page.segments {
                let projection_count = evidence.count_reachable_projections();
                self.counts
                    .add_segments(1, projection_count, evidence.get_readability());
            }
            self.cursor = page.next_cursor;
        }
        Ok(self.cursor.is_none())
    }
}

struct RowBudgets {
    verification: usize,
    routine: usize,
}

impl Monitor {
    /// Never counts a segment at more projections than the nodes' records show.
    pub(super) fn count_segments(
        &mut self,
        view: &View,
        groups: &[GroupBounds],
    ) -> StateResult<SegmentCounts> {
        let mut counts = SegmentCounts::default();
        let mut budgets = RowBudgets {
            verification: VERIFICATION_ROW_LIMIT,
            routine: ROUTINE_ROW_LIMIT,
        };
        for (group, &bounds) in (0..=u16::MAX).map(GroupId).zip(groups) {
            let previous = self.verifications.remove(&group);
            let summary = view.state.groups.get(group);
            let min_count = bounds.get_min_reachable_count(summary.last_live_at);
            let is_bound_used = bounds.proves_readability(summary.last_live_at)
                && (min_count == usize::from(bounds.current_count) || budgets.routine == 0);
            if is_bound_used || summary.live_count == 0 {
                counts.add_segments(summary.live_count, min_count, Readability::Readable);
            } else {
                counts.add_counts(self.count_group(view, group, previous, &mut budgets)?);
            }
        }
        Ok(counts)
    }

    /// The segments with the group's most common evidence are counted by subtraction, so that the
    /// loss of whole nodes needs no scan.
    fn count_group(
        &mut self,
        view: &View,
        group: GroupId,
        previous: Option<IntervalCount>,
        budgets: &mut RowBudgets,
    ) -> StateResult<SegmentCounts> {
        let intervals = self
            .build_group_coverage(view, group)
            .list_intervals(view)?;
        let get_min_count = |intervals: &[Interval]| {
            let counts = intervals
                .iter()
                .map(|interval| interval.evidence.count_reachable_projections());
            counts.min().unwrap_or(SLOT_COUNT)
        };
        let lowest_count = get_min_count(&intervals);
        let find_verdict = |evidence: Evidence| {
            Some(evidence.get_readability())
                .filter(|&verdict| evidence.is_exact() || verdict != Readability::Unverified)
        };
        let verdicts = intervals
            .iter()
            .filter_map(|interval| find_verdict(interval.evidence));
        let base_verdict = verdicts.min().unwrap_or(Readability::Unverified);
        let (mut base, others): (Vec<_>, Vec<_>) = intervals
            .into_iter()
            .partition(|interval| find_verdict(interval.evidence) == Some(base_verdict));

        let fresh = IntervalCount::new(view, group, others);
        let is_current = |old: &IntervalCount| {
            (old.contents, &old.intervals) == (fresh.contents, &fresh.intervals)
        };
        let mut verification = previous.filter(is_current).unwrap_or(fresh);
        let is_verified = verification.count_rows(view, group, &mut budgets.verification)?;
        let (mut counts, live_count) = (verification.counts, verification.contents.0);
        if !verification.intervals.is_empty() {
            self.verifications.insert(group, verification);
        }

        let mut remainder = (lowest_count, Readability::Unverified);
        if is_verified {
            remainder = (get_min_count(&base), base_verdict);
            let exact = base
                .iter()
                .map(|interval| interval.evidence)
                .filter(|evidence| evidence.is_exact());
            let max_count = exact.map(Evidence::count_reachable_projections).max();
            base.retain(|Interval { evidence, .. }| {
                !evidence.is_exact() || Some(evidence.count_reachable_projections()) != max_count
            });
            budgets.routine = budgets.routine.saturating_sub(1);
            let mut details = IntervalCount::new(view, group, base);
            if details.count_rows(view, group, &mut budgets.routine)? {
                counts.add_counts(details.counts);
                remainder.0 = max_count.unwrap_or(remainder.0);
            }
        }
        let remaining_count = live_count.saturating_sub(counts.by_projections.iter().sum());
        counts.add_segments(remaining_count, remainder.0, remainder.1);
        Ok(counts)
    }
}
