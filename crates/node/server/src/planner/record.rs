//! The live segments of one group that the node lacks, as ranges of the group's index.

use coravel_protocol::gaps::{CopyState, GapRange, IndexPosition};
use coravel_types::SegmentId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairFailure {
    /// The segment does not have four usable helpers at present.
    Unrecoverable,
    Other,
}

/// When the repair of a gap runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Schedule {
    /// As soon as the window has capacity.
    Due,
    /// Like `Due`, but at a limited rate, because it has failed with the present helpers.
    RetryDue,
    /// The gap is this one segment, and the scheduler has it.
    Pending(SegmentId),
    /// In the group's next pass.
    Deferred,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GapState {
    pub copy: CopyState,
    pub schedule: Schedule,
    /// Of the last repair, unless a helper has returned since.
    pub failure: Option<RepairFailure>,
    /// Whether any repair has lacked helpers after one of them failed to serve the segment.
    pub has_source_failure: bool,
    /// Of the last such repair.
    pub is_undecided: bool,
}

impl GapState {
    pub fn new(copy: CopyState) -> Self {
        Self {
            copy,
            schedule: Schedule::Due,
            failure: None,
            has_source_failure: false,
            is_undecided: false,
        }
    }

    /// A copy that is or may be intact needs no helpers.
    pub fn is_unrecoverable(self) -> bool {
        self.failure == Some(RepairFailure::Unrecoverable)
            && matches!(self.copy, CopyState::Absent | CopyState::Damaged)
    }
}

/// A number of projections and their total size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub count: u64,
    pub bytes: u64,
}

/// Consecutive live segments with one state.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    pub start: IndexPosition,
    /// Exclusive. It reaches the next live segment if that is known, so that neighbours merge.
    pub end: IndexPosition,
    /// Includes segments that were deleted after they were last listed.
    pub size: Backlog,
    pub state: GapState,
}

impl Gap {
    fn merge_neighbour(&mut self, other: Self) {
        (self.start, self.end) = (self.start.min(other.start), self.end.max(other.end));
        self.size.count += other.size.count;
        self.size.bytes += other.size.bytes;
    }
}

#[derive(Default)]
pub struct GapRecord {
    /// By start. Gaps are disjoint, and adjacent ones differ in their states.
    gaps: BTreeMap<IndexPosition, Gap>,
    /// The starts of the gaps that are not pending.
    waiting: BTreeSet<(Schedule, IndexPosition)>,
    size: Backlog,
    unrecoverable_count: u64,
}

impl GapRecord {
    pub fn get_size(&self) -> Backlog {
        self.size
    }

    pub fn get_unrecoverable_count(&self) -> u64 {
        self.unrecoverable_count
    }

    pub fn list_gaps(&self) -> impl DoubleEndedIterator<Item = &Gap> {
        self.gaps.values()
    }

    pub fn find_gap(&self, position: IndexPosition) -> Option<Gap> {
        let (_, gap) = self.gaps.range(..=position).next_back()?;
        (position < gap.end).then_some(*gap)
    }

    /// Returns the start of the first gap with `schedule`, which must not be `Pending`.
    pub fn find_first(&self, schedule: Schedule) -> Option<IndexPosition> {
        let first = self.waiting.range((schedule, IndexPosition::MIN)..).next();
        first
            .filter(|first| first.0 == schedule)
            .map(|first| first.1)
    }

    /// `gap` must overlap no other.
    pub fn insert_gap(&mut self, mut gap: Gap) {
        if !matches!(gap.state.schedule, Schedule::Pending(_)) {
            let previous = self.gaps.range(..gap.start).next_back();
            let previous = previous.filter(|(_, previous)| previous.end == gap.start);
            let starts = [previous, self.gaps.get_key_value(&gap.end)].map(|neighbour| {
                let (&start, _) = neighbour.filter(|(_, other)| other.state == gap.state)?;
                Some(start)
            });
            for start in starts.into_iter().flatten() {
                gap.merge_neighbour(self.remove_gap(start));
            }
            self.waiting.insert((gap.state.schedule, gap.start));
        }
        self.size.count += gap.size.count;
        self.size.bytes += gap.size.bytes;
        self.unrecoverable_count += u64::from(gap.state.is_unrecoverable()) * gap.size.count;
        self.gaps.insert(gap.start, gap);
    }

    pub fn remove_gap(&mut self, start: IndexPosition) -> Gap {
        let gap = self.gaps.remove(&start).expect("a gap has this start");
        self.size.count -= gap.size.count;
        self.size.bytes -= gap.size.bytes;
        self.unrecoverable_count -= u64::from(gap.state.is_unrecoverable()) * gap.size.count;
        self.waiting.remove(&(gap.state.schedule, start));
        gap
    }

    pub fn update_gap(&mut self, start: IndexPosition, update: impl FnOnce(&mut GapState)) {
        let mut gap = self.remove_gap(start);
        update(&mut gap.state);
        self.insert_gap(gap);
    }

    pub fn update_all_gaps(&mut self, mut update: impl FnMut(&mut GapState)) {
        for mut gap in std::mem::take(self).gaps.into_values() {
            update(&mut gap.state);
            self.insert_gap(gap);
        }
    }

    /// Removes everything from `end` on.
    pub fn truncate_gaps(&mut self, end: IndexPosition) {
        for mut gap in std::mem::take(self).gaps.into_values() {
            gap.end = gap.end.min(end);
            if gap.start < gap.end {
                self.insert_gap(gap);
            }
        }
    }

    /// Replaces the gaps in `span`, which consists of whole commits, and returns the old ones.
    /// `live` has the position and the size of each live segment in `span`, in order. `get_state`
    /// receives an index of `live` and that segment's old state, and returns `None` if it is stored.
    /// Unless `is_listed_beyond`, a gap that continues after `span` ends there.
    pub fn replace_span(
        &mut self,
        span: Range<IndexPosition>,
        is_listed_beyond: bool,
        live: &[(IndexPosition, u64)],
        mut get_state: impl FnMut(usize, Option<GapState>) -> Option<GapState>,
    ) -> Vec<Gap> {
        let first_start = self
            .find_gap(span.start)
            .map_or(span.start, |gap| gap.start);
        let starts = Vec::from_iter(
            self.gaps
                .range(first_start..span.end)
                .map(|(&start, _)| start),
        );
        let old_gaps = Vec::from_iter(starts.into_iter().map(|start| self.remove_gap(start)));
        for gap in &old_gaps {
            let end = if is_listed_beyond {
                gap.end
            } else {
                gap.end.min(span.end)
            };
            self.insert_remainders(Gap { end, ..*gap }, &span, live);
        }
        if let Some((_, previous)) = self.gaps.range(..span.start).next_back()
            && previous.end == span.start
        {
            let end = live.first().map_or(span.end, |first| first.0);
            let previous = self.remove_gap(previous.start);
            self.insert_gap(Gap { end, ..previous });
        }
        let mut new_gaps: Vec<Gap> = Vec::new();
        for (index, &(start, bytes)) in live.iter().enumerate() {
            let old_gap = old_gaps.get(old_gaps.partition_point(|gap| gap.end <= start));
            let old_state = old_gap
                .filter(|gap| gap.start <= start)
                .map(|gap| gap.state);
            let Some(state) = get_state(index, old_state) else {
                continue;
            };
            let gap = Gap {
                start,
                end: live.get(index + 1).map_or(span.end, |next| next.0),
                size: Backlog { count: 1, bytes },
                state,
            };
            match new_gaps
                .last_mut()
                .filter(|last| (last.end, last.state) == (start, state))
            {
                Some(last) => last.merge_neighbour(gap),
                None => new_gaps.push(gap),
            }
        }
        new_gaps.into_iter().for_each(|gap| self.insert_gap(gap));
        old_gaps
    }

    /// Inserts the parts of `gap` that are outside `span`.
    fn insert_remainders(
        &mut self,
        mut gap: Gap,
        span: &Range<IndexPosition>,
        live: &[(IndexPosition, u64)],
    ) {
        // The one segment of a pending gap is at its start.
        let is_pending = matches!(gap.state.schedule, Schedule::Pending(_));
        if !is_pending {
            let [first, end] =
                [gap.start, gap.end].map(|bound| live.partition_point(|entry| entry.0 < bound));
            let listed_bytes = live[first..end].iter().map(|&(_, bytes)| bytes).sum();
            gap.size.count = gap.size.count.saturating_sub((end - first) as u64);
            gap.size.bytes = gap.size.bytes.saturating_sub(listed_bytes);
        }
        // If there are two remainders, the distribution of the segments is unknown, and each
        // remainder counts all of them.
        if gap.start < span.start && gap.size.count > 0 {
            self.insert_gap(Gap {
                end: span.start,
                ..gap
            });
        }
        if span.end < gap.end && gap.size.count > 0 && !is_pending {
            self.insert_gap(Gap {
                start: span.end,
                ..gap
            });
        }
    }

    /// Yields the gaps as the leader sees them, without their schedules.
    pub fn list_ranges(&self) -> impl Iterator<Item = GapRange> {
        let ranges = self.gaps.values().map(|gap| GapRange {
            start: gap.start,
            end: gap.end,
            copy: gap.state.copy,
            has_source_failure: gap.state.has_source_failure
                && gap.state.failure == Some(RepairFailure::Unrecoverable),
            is_undecided: gap.state.is_undecided.then_some(true),
        });
        let mut ranges = ranges.peekable();
        std::iter::from_fn(move || {
            let mut range = ranges.next()?;
            while let Some(next) = ranges.next_if(|next| {
                *next
                    == GapRange {
                        start: range.end,
                        end: next.end,
                        ..range
                    }
            }) {
                range.end = next.end;
            }
            Some(range)
        })
    }
}
