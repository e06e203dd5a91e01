//! Links archived records by their hash chain. It performs no I/O.

use coravel_catalog_raft::storage::ChainHash;
use std::collections::BTreeSet;
use std::ops::Range;

/// A point between two entries of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChainPosition {
    pub next_index: u64,
    /// A replay compares the whole hashes.
    hash_prefix: u64,
}

impl ChainPosition {
    pub fn new(next_index: u64, hash: ChainHash) -> Self {
        Self {
            next_index,
            hash_prefix: hash.get_prefix(),
        }
    }
}

/// Records of one log, each of which links to its predecessor. That of a snapshot is empty.
pub struct Run {
    first_index: u64,
    /// The chain's value before each record, then that after the last.
    hash_prefixes: Vec<u64>,
}

impl Run {
    pub fn from_position(position: ChainPosition) -> Self {
        Self {
            first_index: position.next_index,
            hash_prefixes: vec![position.hash_prefix],
        }
    }

    /// `hash` is the chain's value after the record.
    pub fn add_record(&mut self, hash: ChainHash) {
        self.hash_prefixes.push(hash.get_prefix());
    }

    fn get_position(&self, offset: usize) -> ChainPosition {
        ChainPosition {
            next_index: self.first_index + offset as u64,
            hash_prefix: self.hash_prefixes[offset],
        }
    }

    pub fn get_start(&self) -> ChainPosition {
        self.get_position(0)
    }

    pub fn get_end(&self) -> ChainPosition {
        self.get_position(self.hash_prefixes.len() - 1)
    }

    fn contains_position(&self, position: ChainPosition) -> bool {
        let offset = position.next_index.checked_sub(self.first_index);
        offset.and_then(|offset| self.hash_prefixes.get(offset as usize))
            == Some(&position.hash_prefix)
    }
}

/// The linked records that lead to an end that no record continues.
pub struct ChainPath<'a> {
    /// In index order: the index of a run in the input, the run, and the index after the last entry
    /// that it supplies.
    parts: Vec<(usize, &'a Run, u64)>,
}

impl ChainPath<'_> {
    pub fn contains_position(&self, position: ChainPosition) -> bool {
        self.parts.iter().any(|&(_, run, end_index)| {
            position.next_index <= end_index && run.contains_position(position)
        })
    }

    /// Returns the index of each run, and the entries that it supplies.
    pub fn list_ranges(&self) -> impl Iterator<Item = (usize, Range<u64>)> {
        self.parts
            .iter()
            .map(|&(run_index, run, end_index)| (run_index, run.first_index..end_index))
    }
}

/// Returns one path for each end. A hash covers all earlier entries, so any run that contains a
/// position can supply the entries before it.
pub fn list_paths<'a>(runs: &[&'a Run]) -> Vec<ChainPath<'a>> {
    let is_continued = |end: ChainPosition| {
        runs.iter()
            .any(|run| run.contains_position(end) && run.get_end() != end)
    };
    let ends = BTreeSet::from_iter(runs.iter().map(|run| run.get_end()));
    let build_path = |mut position: ChainPosition| {
        let mut parts = Vec::new();
        while let Some((run_index, &run)) = runs
            .iter()
            .enumerate()
            .filter(|(_, run)| run.contains_position(position))
            .min_by_key(|(_, run)| run.first_index)
            .filter(|(_, run)| parts.is_empty() || run.first_index < position.next_index)
        {
            parts.push((run_index, run, position.next_index));
            position = run.get_start();
        }
        parts.reverse();
        ChainPath { parts }
    };
    let last_ends = ends.into_iter().filter(|&end| !is_continued(end));
    last_ends.map(build_path).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    const ENTRY_COUNT: u64 = 30;

    /// History 1 forks from history 0 at the entry `fork_index`.
    fn get_position(history: u64, fork_index: u64, next_index: u64) -> ChainPosition {
        let history = if next_index > fork_index { history } else { 0 };
        ChainPosition {
            next_index,
            hash_prefix: history * 1000 + next_index,
        }
    }

    #[test]
    fn paths_have_all_linked_records_and_none_of_another_history() {
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let fork_index = random.random_range(0..ENTRY_COUNT);
            let runs = Vec::from_iter((0..random.random_range(1..8)).map(|_| {
                let (history, first_index) = (
                    random.random_range(0..2),
                    random.random_range(0..ENTRY_COUNT),
                );
                let indexes = first_index..=random.random_range(first_index..=ENTRY_COUNT);
                let positions = indexes.map(|index| get_position(history, fork_index, index));
                Run {
                    first_index,
                    hash_prefixes: positions.map(|position| position.hash_prefix).collect(),
                }
            }));
            let runs = Vec::from_iter(&runs);
            let paths = list_paths(&runs);
            for run in &runs {
                let is_covered = paths
                    .iter()
                    .any(|path| path.contains_position(run.get_end()));
                assert!(is_covered, "seed {seed}");
            }
            for path in &paths {
                let &(_, last_run, end_index) = path.parts.last().unwrap();
                let history = last_run.get_end().hash_prefix / 1000;
                let get_expected = |index| get_position(history, fork_index, index);
                let has_record = |run: &Run, index| {
                    (index..=index + 1).all(|index| run.contains_position(get_expected(index)))
                };
                let is_available = |&index: &u64| runs.iter().any(|run| has_record(run, index));
                let mut expected = Vec::from_iter((0..end_index).rev().take_while(is_available));
                expected.reverse();
                let mut actual = Vec::new();
                for (run_index, indexes) in path.list_ranges() {
                    let is_own = indexes
                        .clone()
                        .all(|index| has_record(runs[run_index], index));
                    assert!(is_own, "seed {seed}");
                    actual.extend(indexes);
                }
                assert_eq!(actual, expected, "seed {seed}");
                let foreign = get_position(1 - history, fork_index, fork_index + 1);
                assert!(!path.contains_position(foreign), "seed {seed}");
            }
        }
    }
}
