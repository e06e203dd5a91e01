//! Tells the catalog what the node lacks above its watermarks.

use super::Planner;
use coravel_protocol::status::{GapSummary, IncompleteGroup, MAX_MISSING_SEGMENT_COUNT};

impl<Handle> Planner<Handle> {
    /// Names a group's missing segments if all of them are known and fit in the report. If they
    /// are known and do not fit, it summarizes them.
    pub fn list_incomplete_groups(&self) -> Vec<IncompleteGroup> {
        let mut remaining_count = MAX_MISSING_SEGMENT_COUNT;
        let groups = self.groups.iter().filter(|(_, state)| !state.is_complete());
        let groups = groups.map(|(&group, state)| {
            let is_known = !state.is_behind
                && state.deferred_floor.is_none()
                && state.pending.len() <= remaining_count;
            let segments = state.pending.iter().filter(|_| is_known);
            let missing_segments: Vec<_> = segments.map(|&(_, segment)| segment).collect();
            remaining_count -= missing_segments.len();
            let is_counted = !state.is_behind && !state.has_uncounted_damage;
            let gap_summary = (!is_known && is_counted).then(|| GapSummary {
                listed_through: state.cursor.complete_through,
                missing: (state.pending.iter())
                    .fold(state.deferred_digest, |sum, &(_, id)| sum.add_segment(id)),
            });
            IncompleteGroup {
                group,
                listed_through: is_known.then_some(state.cursor.complete_through),
                missing_segments,
                gap_summary,
                last_lost_at: state.last_lost_at,
            }
        });
        groups.collect()
    }
}
