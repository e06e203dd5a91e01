//! Identifies a catalog's history. After a rollback, indexes, terms and the catalog's time repeat.
//!
//! Commits are lost only at a change of leader, so each leader starts a *branch* with a random ID.

use crate::error::StateResult;
use crate::keys::Key;
use crate::tables::Tables;
use crate::tables::{META, Table};
use coravel_protocol::history::{Branch, BranchId};
use coravel_types::CommitIndex;
use minicbor::{Decode, Encode};
use std::ops::Range;

pub(crate) const BRANCHES_ROW: (Table<Branches>, u8) = (META.with_value_type(), 6);

/// Changing it needs a feature level.
pub(crate) const MAX_BRANCH_COUNT: usize = 1024;

/// The most recent branches of one history, each with its first commit index, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Branches(#[n(0)] Vec<(CommitIndex, Branch)>);

impl Default for Branches {
    /// The commits from before feature level 5 are on the default branch.
    fn default() -> Self {
        Self(vec![Default::default()])
    }
}

impl Branches {
    /// Ignores a repetition of the last branch, which a leader's retry commits.
    pub fn add_branch(&mut self, first_index: CommitIndex, branch: Branch) {
        if branch == self.get_last_branch() {
            return;
        }
        self.0.push((first_index, branch));
        if self.0.len() > MAX_BRANCH_COUNT {
            self.0.remove(0);
        }
    }

    pub fn get_last_branch(&self) -> Branch {
        self.0.last().map(|entry| entry.1).unwrap_or_default()
    }

    /// Returns the last branch that starts before `index`.
    pub fn find_branch_before(&self, index: CommitIndex) -> Option<Branch> {
        let found = self.0.iter().rfind(|(first_index, _)| *first_index < index);
        found.map(|&(_, branch)| branch)
    }

    /// Returns whether a branch starts within `indexes`, so that commits may have been lost there.
    pub fn has_start_within(&self, indexes: Range<CommitIndex>) -> bool {
        self.find_last_start(indexes).is_some()
    }

    pub fn find_last_start(&self, indexes: Range<CommitIndex>) -> Option<CommitIndex> {
        let mut starts = self.0.iter().map(|&(first_index, _)| first_index);
        starts.rfind(|first_index| indexes.contains(first_index))
    }

    /// Returns whether this history has another commit at `index` than that of the branch `id`, or
    /// will have. A commit that precedes every listed branch does not conflict.
    pub fn conflicts_with_commit(&self, id: BranchId, index: CommitIndex) -> bool {
        self.find_branch(index).is_some_and(|found| found != id)
    }

    /// Returns the branch of the commit at `index`, unless that precedes every listed branch.
    pub fn find_branch(&self, index: CommitIndex) -> Option<BranchId> {
        let found = self
            .0
            .iter()
            .rfind(|(first_index, _)| *first_index <= index);
        found.map(|(_, branch)| branch.id)
    }
}

impl Tables {
    pub(crate) fn read_branches(&self) -> StateResult<Branches> {
        let row = self.get(BRANCHES_ROW.0, &Key::from_integer(BRANCHES_ROW.1))?;
        Ok(row.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_branch_evicts_no_earlier_one() {
        let mut branches = Branches::default();
        let branch = Branch {
            id: BranchId(1),
            started_unix_ms: 0,
        };
        for index in 10..=10 + MAX_BRANCH_COUNT as u64 {
            branches.add_branch(CommitIndex(index), branch);
        }
        assert!(branches.conflicts_with_commit(BranchId(2), CommitIndex(9)));
    }

    #[test]
    fn commit_conflicts_outside_its_branch_unless_it_precedes_the_list() {
        let mut branches = Branches::default();
        let add_branch = |branches: &mut Branches, number: u64| {
            let (id, started_unix_ms) = (BranchId(number), 0);
            branches.add_branch(
                CommitIndex(number * 10),
                Branch {
                    id,
                    started_unix_ms,
                },
            );
        };
        let list_conflicts = |branches: &Branches| {
            [(0, 9), (0, 10), (1, 19), (1, 20), (2, 29), (7, 15)]
                .map(|(id, index)| branches.conflicts_with_commit(BranchId(id), CommitIndex(index)))
        };
        (1..=2).for_each(|number| add_branch(&mut branches, number));
        let expected = [false, true, false, true, false, true];
        assert_eq!(list_conflicts(&branches), expected);
        (3..=MAX_BRANCH_COUNT as u64 + 1).for_each(|number| add_branch(&mut branches, number));
        let expected = [false, false, false, true, false, false];
        assert_eq!(list_conflicts(&branches), expected);
    }
}
