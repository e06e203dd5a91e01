//! What a node lacks, as ranges of each group's index, and the edits that copy them to the leader.

use crate::query::LiveSegment;
use coravel_types::{CommitIndex, GroupId, LeaseId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The most ranges that the leader keeps for one node.
pub const MAX_RANGE_COUNT: usize = 65_536;
/// The most `GapEdit::Add` and `GapEdit::Remove` in one report.
pub const MAX_EDIT_COUNT: usize = 4096;

/// Orders the segments of one group. Within one commit, the order may differ from the index's.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
pub struct IndexPosition {
    #[n(0)]
    pub index: CommitIndex,
    #[n(1)]
    lease: LeaseId,
    #[n(2)]
    counter: u64,
}

impl IndexPosition {
    pub const MIN: Self = Self::from_commit(CommitIndex(0));

    /// Returns the lowest position of the commit at `index`.
    pub const fn from_commit(index: CommitIndex) -> Self {
        Self {
            index,
            lease: LeaseId([0; _]),
            counter: 0,
        }
    }

    /// Returns the lowest position that follows the commit at `index`.
    pub fn from_commit_end(index: CommitIndex) -> Self {
        Self::from_commit(CommitIndex(index.0.saturating_add(1)))
    }

    pub fn from_segment(segment: &LiveSegment) -> Self {
        Self {
            index: segment.committed_at,
            lease: segment.descriptor.id.lease,
            counter: segment.descriptor.id.counter.into(),
        }
    }

    pub fn get_successor(self) -> Self {
        Self {
            counter: self.counter.saturating_add(1),
            ..self
        }
    }

    /// Returns the highest commit index of which no segment is at or after this position.
    pub fn get_previous_index(self) -> CommitIndex {
        CommitIndex(self.index.0.saturating_sub(1))
    }
}

/// The state of a projection that is not stored durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum CopyState {
    #[n(0)]
    Absent,
    /// The copy has a damage mark, and has not been verified since.
    #[n(1)]
    Suspect,
    /// The copy has failed a verification. Some of its stripes may be intact.
    #[n(2)]
    Damaged,
    /// The copy has the correct digest, but the disk refuses the write that makes it durable.
    #[n(3)]
    Undurable,
}

/// Describes every live segment in `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GapRange {
    #[n(0)]
    pub start: IndexPosition,
    #[n(1)]
    pub end: IndexPosition,
    #[n(2)]
    pub copy: CopyState,
    /// The repair lacked helpers after one of them failed to serve the segment. That helper may
    /// store wrong bytes without reporting them.
    #[n(3)]
    pub has_source_failure: bool,
    /// `Some(true)` if that repair's search of the stripes reached its limit. A gateway, which
    /// authenticates each stripe, may still read the segment.
    #[n(4)]
    pub is_undecided: Option<bool>,
}

/// One step from the ranges of the stream's previous report to the current ones. The previous
/// ranges that remain after the last step are removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum GapEdit {
    #[n(0)]
    Keep(#[n(0)] u32),
    #[n(1)]
    Remove(#[n(0)] u32),
    #[n(2)]
    Add(#[n(0)] GapRange),
}

/// A group that the node owns and in which it is not complete, or of which it is a previous owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GroupGaps {
    #[n(0)]
    pub group: GroupId,
    /// Of the current owner's assignment.
    #[n(1)]
    pub epoch: CommitIndex,
    /// The node stores every live segment through this index that is in none of its ranges.
    #[n(2)]
    pub listed_through: CommitIndex,
    /// Whether the index is known or presumed to have had entries after `listed_through`.
    #[n(3)]
    pub is_behind: bool,
    /// At least the number of live segments in the ranges.
    #[n(4)]
    pub missing_count: u64,
    /// The node may lack segments through this index that its slot has acknowledged.
    #[n(5)]
    pub last_lost_at: CommitIndex,
    /// Whether a range with a source failure did not fit in the report.
    #[n(6)]
    pub has_omitted_failure: bool,
    #[n(7)]
    pub edits: Vec<GapEdit>,
}

/// Returns the ranges that `edits` produce from `previous`, or `None` if they are not sorted and
/// disjoint, or more than `max_count`.
pub fn apply_edits(
    mut previous: &[GapRange],
    edits: &[GapEdit],
    max_count: usize,
) -> Option<Vec<GapRange>> {
    let mut ranges: Vec<GapRange> = Vec::new();
    for edit in edits {
        let added = match edit {
            GapEdit::Keep(count) => previous.split_off(..*count as usize)?,
            GapEdit::Remove(count) => previous.split_off(..*count as usize).map(|_| &[][..])?,
            GapEdit::Add(range) if range.start < range.end => std::slice::from_ref(range),
            GapEdit::Add(_) => return None,
        };
        let is_sorted = ranges
            .last()
            .zip(added.first())
            .is_none_or(|(last, next)| last.end <= next.start);
        if !is_sorted || ranges.len() + added.len() > max_count {
            return None;
        }
        ranges.extend(added);
    }
    Some(ranges)
}

/// What the remaining groups of one report may use.
#[derive(Clone, Copy, Debug)]
pub struct EditBudget {
    pub range_count: usize,
    pub edit_count: usize,
}

impl EditBudget {
    pub const PER_REPORT: Self = Self {
        range_count: MAX_RANGE_COUNT,
        edit_count: MAX_EDIT_COUNT,
    };

    /// Returns the edits from `previous` to `current`, and the start of the first range that they
    /// omit because the budget is exhausted.
    pub fn compute_edits(
        &mut self,
        mut previous: &[GapRange],
        current: impl Iterator<Item = GapRange>,
    ) -> (Vec<GapEdit>, Option<IndexPosition>) {
        let mut edits = Vec::new();
        for range in current {
            let removed_count = if previous.first() == Some(&range) {
                0
            } else {
                previous.partition_point(|old| old.start < range.start)
            };
            let is_kept = previous.get(removed_count) == Some(&range);
            let edit_count = usize::from(!is_kept || removed_count > 0);
            if self.range_count == 0 || self.edit_count < edit_count {
                return (edits, Some(range.start));
            }
            self.range_count -= 1;
            self.edit_count -= edit_count;
            if !is_kept {
                edits.push(GapEdit::Add(range));
                continue;
            }
            previous = &previous[removed_count + 1..];
            edits.extend((removed_count > 0).then_some(GapEdit::Remove(removed_count as u32)));
            match edits.last_mut() {
                Some(GapEdit::Keep(count)) => *count += 1,
                _ => edits.push(GapEdit::Keep(1)),
            }
        }
        (edits, None)
    }
}
