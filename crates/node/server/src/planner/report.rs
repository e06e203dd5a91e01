//! Tells the catalog what the node lacks above its watermarks.

use super::Planner;
use super::group::GroupState;
use super::record::Schedule;
use coravel_protocol::gaps::{EditBudget, GapRange, GroupGaps, MAX_RANGE_COUNT, apply_edits};
use coravel_protocol::status::{
    IncompleteGroup, MAX_MISSING_SEGMENT_COUNT, MovingGroup, NodeReport,
};
use coravel_types::{GroupId, SegmentId};
use std::collections::BTreeMap;

const MAX_LEGACY_FAILURE_COUNT: usize = 32;

/// The leader's copy of the node's ranges. It lasts as long as one report stream.
#[derive(Default)]
pub struct ReportedRanges(BTreeMap<GroupId, Vec<GapRange>>);

impl<Handle> Planner<Handle> {
    /// Returns the changes since `reported`, and applies them to it. A group whose changes exceed
    /// `budget` is reported as listed only up to the first omitted range.
    pub fn build_group_gaps(
        &self,
        reported: &mut ReportedRanges,
        mut budget: EditBudget,
    ) -> Vec<GroupGaps> {
        let previous_ranges = std::mem::take(&mut reported.0);
        let groups = self
            .groups
            .iter()
            .filter(|(_, state)| state.is_reconciled)
            .filter(|(_, state)| !state.role.is_owner || !state.is_complete());
        let groups = groups.map(|(&group, state)| {
            let previous = previous_ranges.get(&group).map_or(&[][..], Vec::as_slice);
            let ranges = state.record.list_ranges();
            let ranges = ranges.take_while(|range| range.start.index <= state.listed_through);
            let (edits, first_omitted) = budget.compute_edits(previous, ranges);
            let ranges = apply_edits(previous, &edits, MAX_RANGE_COUNT);
            reported
                .0
                .insert(group, ranges.expect("the record's ranges are sorted"));
            GroupGaps {
                group,
                epoch: state.role.epoch,
                listed_through: first_omitted
                    .map_or(state.listed_through, |start| start.get_previous_index()),
                is_behind: state.is_behind || first_omitted.is_some(),
                missing_count: state.record.get_size().count,
                last_lost_at: state.last_lost_at,
                has_omitted_failure: first_omitted.is_some_and(|start| {
                    let mut ranges = state.record.list_ranges();
                    ranges.any(|range| range.has_source_failure && range.end.index >= start.index)
                }),
                edits,
            }
        });
        groups.collect()
    }

    /// Sets the fields that a leader of release 0.6.0 reads. It takes their absence as "nothing
    /// is missing".
    pub fn add_legacy_gaps(&self, report: &mut NodeReport) {
        let mut remaining_count = MAX_MISSING_SEGMENT_COUNT;
        for (&group, state) in &self.groups {
            let last_lost_at = Some(state.last_lost_at).filter(|index| index.0 > 0);
            if !state.role.is_owner {
                let first_gap = state.record.list_gaps().next();
                report.moving_groups.push(MovingGroup {
                    group,
                    epoch: state.role.epoch,
                    listed_through: state.listed_through,
                    complete_through: state.get_watermark(),
                    lost_range: last_lost_at.map(|last| {
                        let first = first_gap.map_or(last, |gap| gap.start.index);
                        (first.min(state.listed_through.min(last)), last)
                    }),
                });
            } else if !state.is_complete() {
                let names = name_missing_segments(state, remaining_count);
                remaining_count -= names.as_ref().map_or(0, Vec::len);
                report.incomplete_groups.push(IncompleteGroup {
                    group,
                    listed_through: names.as_ref().map(|_| state.listed_through),
                    missing_segments: names.unwrap_or_default(),
                    last_lost_at,
                });
            }
        }
        let failures = self
            .list_parked()
            .filter(|(_, state)| state.is_unrecoverable());
        for (segment, state) in failures.take(MAX_LEGACY_FAILURE_COUNT) {
            report.unrecoverable_segments.push(segment);
            report
                .unattempted_segments
                .extend((!state.has_source_failure).then_some(segment));
        }
    }
}

/// Returns `None` unless the IDs of all missing segments are known, and at most `max_count`.
fn name_missing_segments(state: &GroupState, max_count: usize) -> Option<Vec<SegmentId>> {
    if state.is_behind || state.record.get_size().count > max_count as u64 {
        return None;
    }
    let names = state
        .record
        .list_gaps()
        .map(|gap| match gap.state.schedule {
            Schedule::Pending(segment) => Some(segment),
            _ => None,
        });
    names.collect()
}
