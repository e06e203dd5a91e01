//! The rows that a computation has read, and their hash, which a second replica can confirm.

use crate::error::StateResult;
use crate::keys::Key;
use crate::state_hash::{HashHistory, StateHash};
use crate::tables::{
    FINDINGS, GROUP_SUMMARIES, MAP_DELTAS, META, TABLE_NAMES, Tables, build_bounds,
};
use coravel_types::CommitIndex;
use minicbor::{Decode, Encode, bytes::ByteVec};
use parking_lot::Mutex;
use std::cell::RefCell;

thread_local! {
    /// `Some` during `RowRanges::record_reads`.
    static READ_RANGES: RefCell<Option<Vec<RowRange>>> = const { RefCell::new(None) };
}

/// The keys from `start` inclusive to `end` exclusive.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
struct RowRange {
    #[n(0)]
    table_index: usize,
    #[n(1)]
    start: ByteVec,
    #[n(2)]
    end: ByteVec,
}

pub(crate) fn is_recording_reads() -> bool {
    READ_RANGES.with_borrow(Option::is_some)
}

pub(crate) fn record_read(table_index: usize, start: &Key, end: &Key) {
    READ_RANGES.with_borrow_mut(|ranges| {
        if let Some(ranges) = ranges {
            let [start, end] = [start, end].map(|key| key.as_bytes().to_vec().into());
            ranges.push(RowRange {
                table_index,
                start,
                end,
            });
        }
    });
}

/// Sorted and disjoint.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct RowRanges(#[n(0)] Vec<RowRange>);

impl RowRanges {
    /// Returns the result of `compute`, and the ranges that it read on this thread. They include
    /// the tables that the state machine and the monitor hold in memory.
    pub fn record_reads<T>(compute: impl FnOnce() -> T) -> (T, Self) {
        READ_RANGES.set(Some(Vec::new()));
        let start = Key::default();
        for table_index in [
            META.get_index(),
            MAP_DELTAS.get_index(),
            GROUP_SUMMARIES.get_index(),
            FINDINGS.get_index(),
        ] {
            record_read(table_index, &start, &start.to_prefix_end());
        }
        let result = compute();
        let mut ranges = READ_RANGES.take().unwrap_or_default();
        ranges.retain(|range| range.start < range.end);
        ranges.sort_unstable();
        ranges.dedup_by(|next, range| {
            let is_adjacent = next.table_index == range.table_index && next.start <= range.end;
            if is_adjacent && next.end > range.end {
                range.end = next.end.clone();
            }
            is_adjacent
        });
        (result, Self(ranges))
    }

    fn contains_row(&self, table_index: usize, key: &[u8]) -> bool {
        let position = (table_index, key);
        let index = self
            .0
            .partition_point(|range| (range.table_index, &range.end[..]) <= position);
        self.0
            .get(index)
            .is_some_and(|range| (range.table_index, &range.start[..]) <= position)
    }

    pub(crate) fn hash_rows(&self, tables: &Tables) -> StateResult<StateHash> {
        let mut sum = StateHash::default();
        for range in &self.0 {
            if range.table_index >= TABLE_NAMES.len() {
                continue;
            }
            for row in
                tables.scan_raw_rows(range.table_index, build_bounds(&range.start, &range.end))?
            {
                let row = row?;
                let row_hash =
                    StateHash::from_row(range.table_index, row.get_key(), row.get_value());
                sum.add_hash(row_hash);
            }
        }
        Ok(sum)
    }
}

/// A replica's hashes after one command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RowHashes {
    #[n(0)]
    pub index: CommitIndex,
    /// Covers a wrong row that a command has since overwritten.
    #[n(1)]
    pub(crate) state_hash: StateHash,
    /// Computed from the stored rows in the ranges.
    #[n(2)]
    pub(crate) rows_hash: StateHash,
}

/// A table's index, a key, and what a write of that row added to the state hash.
pub(crate) type RowChange = (usize, Key, StateHash);

/// What the commands since one commit index have added to the hash of the rows in `ranges`.
pub(crate) struct RangeChanges {
    pub ranges: RowRanges,
    pub sums: Mutex<HashHistory>,
}

impl RangeChanges {
    pub fn append_command(&self, changes: &[RowChange]) {
        let mut sums = self.sums.lock();
        let mut sum = sums.get_last_hash();
        for (table_index, key, difference) in changes {
            if self.ranges.contains_row(*table_index, key.as_bytes()) {
                sum.add_hash(*difference);
            }
        }
        sums.append_hash(sum);
    }
}
