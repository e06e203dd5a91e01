//! A summary of the catalog's committed Raft log, which reveals that a later one lacks commits.
//!
//! An index alone does not: a catalog that has lost commits reuses their indexes, in a later term.

use coravel_types::{CatalogIncarnation, CommitIndex};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// Bounds the size of `TermStarts`, which the state machine stores with every batch.
const MAX_TERM_COUNT: usize = 64;

/// The first log index of each of the most recent terms that have a committed entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct TermStarts(#[n(0)] BTreeMap<u64, u64>);

impl TermStarts {
    pub fn add_term(&mut self, term: u64, first_index: u64) {
        self.0.insert(term, first_index);
        if self.0.len() > MAX_TERM_COUNT {
            self.0.pop_first();
        }
    }
}

/// Random, and 0 for the commits from before `FeatureLevel::STRICT_RECOVERY`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct BranchId(#[n(0)] pub u64);

/// The commands that one leader commits. Old disks can reuse its term, and not its ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Branch {
    #[n(0)]
    pub id: BranchId,
    /// The median of the catalog hosts' wall clocks, or without one the leader's.
    #[n(1)]
    pub started_unix_ms: u64,
}

/// One committed command. Without a `branch` it has the encoding of a `CatalogPosition`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BranchPosition {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    #[n(1)]
    pub index: CommitIndex,
    #[n(2)]
    pub branch: Option<BranchId>,
}

/// One committed log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LogPosition {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    #[n(1)]
    pub term: u64,
    #[n(2)]
    pub index: u64,
    /// The first index of `term`, if it is known. Old disks can also reuse a term.
    #[n(3)]
    pub term_start_index: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct CommitHistory {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    #[n(1)]
    pub last_term: u64,
    #[n(2)]
    pub last_index: u64,
    #[n(3)]
    pub term_starts: TermStarts,
    /// The wall clock of the restore that started `incarnation`. `None` below feature level 5.
    #[n(4)]
    pub restored_unix_ms: Option<u64>,
}

impl CommitHistory {
    pub fn get_last_position(&self) -> LogPosition {
        LogPosition {
            incarnation: self.incarnation,
            term: self.last_term,
            index: self.last_index,
            term_start_index: self.term_starts.0.get(&self.last_term).copied(),
        }
    }

    /// Returns whether no log contains both this history and `position`, whichever was read first.
    pub fn conflicts_with_position(&self, position: LogPosition) -> bool {
        let conflicts_with_entry = |term: u64, index: u64| {
            (term > position.term && index <= position.index)
                || (term < position.term
                    && index >= position.term_start_index.unwrap_or(position.index))
        };
        let starts = &self.term_starts.0;
        let has_other_start = match (starts.get(&position.term), position.term_start_index) {
            (Some(&start), known) => known.is_some_and(|known| known != start),
            (None, _) => {
                position.term < self.last_term && starts.range(..position.term).next().is_some()
            }
        };
        self.incarnation == position.incarnation
            && (has_other_start
                || conflicts_with_entry(self.last_term, self.last_index)
                || starts
                    .iter()
                    .any(|(&term, &index)| conflicts_with_entry(term, index)))
    }

    /// Returns whether a later term of this history has replaced the committed entry `position`.
    pub fn has_replaced_position(&self, position: LogPosition) -> bool {
        self.last_term > position.term && self.conflicts_with_position(position)
    }

    /// Returns whether this history, which was read linearizably after `position`, lacks it.
    pub fn has_lost_position(&self, position: LogPosition) -> bool {
        self.conflicts_with_position(position)
            || (self.incarnation == position.incarnation && self.last_index < position.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Entry `i` has the term `terms[i]`. Terms that start before `first_recorded_index` are unknown.
    fn build_history(terms: &[u64], first_recorded_index: usize) -> CommitHistory {
        let mut history = CommitHistory::default();
        for (index, &term) in terms.iter().enumerate() {
            if term != history.last_term && index >= first_recorded_index {
                history.term_starts.add_term(term, index as u64);
            }
            (history.last_term, history.last_index) = (term, index as u64);
        }
        history
    }

    #[test]
    fn prefixes_of_one_log_never_conflict() {
        let terms = [1, 1, 2, 4, 4, 4, 7, 7];
        let list_histories = || {
            let lengths = 1..=terms.len();
            lengths.flat_map(|end| (0..=end).map(move |first| build_history(&terms[..end], first)))
        };
        for history in list_histories() {
            for position in list_histories().map(|other| other.get_last_position()) {
                assert!(!history.conflicts_with_position(position), "{history:?}");
                let is_shorter = history.last_index < position.index;
                assert_eq!(history.has_lost_position(position), is_shorter);
            }
        }
    }

    #[test]
    fn reused_indexes_do_not_hide_lost_commits() {
        let position = build_history(&[1, 1, 3, 3], 0).get_last_position();
        for terms in [
            [1, 1, 3, 4, 4, 4],
            [1, 1, 1, 1, 4, 4],
            [1, 3, 3, 3, 3, 3],
            [1, 2, 2, 2, 2, 2],
        ] {
            let mut history = build_history(&terms, 0);
            assert!(history.has_lost_position(position), "terms={terms:?}");
            history.incarnation = CatalogIncarnation(2);
            assert!(!history.has_lost_position(position), "terms={terms:?}");
        }
    }
}
