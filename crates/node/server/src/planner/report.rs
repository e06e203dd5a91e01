//! Tells the catalog what the node lacks above its watermarks.

use super::Planner;
use coravel_protocol::gaps::{EditBudget, GapRange, GroupGaps, MAX_RANGE_COUNT, apply_edits};
use coravel_types::GroupId;
use std::collections::BTreeMap;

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
}
