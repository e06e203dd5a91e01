//! Runs operations on a store whose disk fails, and checks what the store has promised.

use crate::fixture::{Projection, SimulatedStore, read_all_files};
use coravel_store::{Presence, ProjectionStore, StoreError};
use coravel_types::{GroupId, SegmentId, WorkClass};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};

pub const GROUPS: [GroupId; 2] = [GroupId(0x1a), GroupId(0x1b)];

/// The numbers are indexes of the model's projections.
#[derive(Clone, Debug)]
pub enum Operation {
    Upload(usize),
    /// The projections belong to one group.
    Repair(Vec<usize>),
    Delete(Vec<usize>),
    Erase(Vec<usize>),
    Reclaim,
    Checkpoint,
    Migrate(Vec<usize>),
    FinishMigration(GroupId),
    /// No two of them write or delete the same projection.
    Concurrently(Vec<Operation>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Expectation {
    Stored,
    Absent,
    /// An operation failed, so the projection may be stored, absent or damaged.
    Any,
}

#[derive(Clone)]
pub struct Model {
    pub projections: Vec<Projection>,
    expectations: Vec<Expectation>,
}

pub type Violation = String;

/// Mixes records below and above the fixture's `min_hole_size`.
pub fn generate_projections(count: usize) -> Vec<Projection> {
    let generate = |index: usize| {
        let data_size = [100, 20_000, 50_000, 300_000, 9_000][index % 5];
        Projection::generate_in(GROUPS[index % 2], index as u32, data_size, index as u64)
    };
    (0..count).map(generate).collect()
}

pub fn generate_operations(seed: u64, projection_count: usize, count: usize) -> Vec<Operation> {
    let mut random = StdRng::seed_from_u64(seed);
    let generate_step = |_| {
        let mut unused: Vec<_> = (0..projection_count).collect();
        unused.shuffle(&mut random);
        let operation_count = *[1, 1, 2, 4].choose(&mut random).unwrap();
        let operations = (0..operation_count).map(|_| generate_operation(&mut random, &mut unused));
        Operation::Concurrently(operations.collect())
    };
    (0..count).map(generate_step).collect()
}

fn generate_operation(random: &mut StdRng, unused: &mut Vec<usize>) -> Operation {
    let (group_index, count) = (random.random_range(0..2), random.random_range(1..=3));
    let in_group = unused.extract_if(.., |index| *index % 2 == group_index);
    let indexes: Vec<_> = in_group.take(count).collect();
    match random.random_range(0..20) {
        0..5 if !indexes.is_empty() => Operation::Upload(indexes[0]),
        5..10 => Operation::Repair(indexes),
        10..13 => Operation::Delete(indexes),
        13 => Operation::Erase(indexes),
        14 => Operation::Checkpoint,
        15 | 16 => Operation::Migrate(indexes),
        17 if random.random_bool(0.3) => Operation::FinishMigration(GROUPS[group_index]),
        _ => Operation::Reclaim,
    }
}

impl Model {
    /// The first `stored_count` projections are on the disk.
    pub fn new(projections: &[Projection], stored_count: usize) -> Self {
        let mut expectations = vec![Expectation::Absent; projections.len()];
        expectations[..stored_count].fill(Expectation::Stored);
        Self {
            projections: projections.to_vec(),
            expectations,
        }
    }

    /// Returns whether `operation` succeeded.
    pub async fn run_operation(&mut self, store: &ProjectionStore, operation: &Operation) -> bool {
        let operations = match operation {
            Operation::Concurrently(operations) => operations,
            single => std::slice::from_ref(single),
        };
        let calls = operations
            .iter()
            .map(|operation| self.call_store(store, operation));
        let results = futures::future::join_all(calls).await;
        for (operation, result) in operations.iter().zip(&results) {
            let (indexes, outcome) = match operation {
                Operation::Upload(index) => (std::slice::from_ref(index), Expectation::Stored),
                Operation::Repair(indexes) => (&indexes[..], Expectation::Stored),
                Operation::Delete(indexes) | Operation::Erase(indexes) => {
                    (&indexes[..], Expectation::Absent)
                }
                _ => continue,
            };
            for &index in indexes {
                // A failed write must not harm a copy that was stored before.
                if result.is_ok() {
                    self.expectations[index] = outcome;
                } else if self.expectations[index] != outcome {
                    self.expectations[index] = Expectation::Any;
                }
            }
        }
        results.iter().all(Result::is_ok)
    }

    async fn call_store(
        &self,
        store: &ProjectionStore,
        operation: &Operation,
    ) -> Result<(), StoreError> {
        let list_ids = |indexes: &[usize]| -> Vec<SegmentId> {
            indexes
                .iter()
                .map(|&index| self.projections[index].get_id())
                .collect()
        };
        let get_group = |indexes: &[usize]| GROUPS[indexes.first().unwrap_or(&0) % 2];
        match operation {
            Operation::Upload(index) => self.projections[*index].upload_to(store).await,
            Operation::Repair(indexes) => {
                let records = indexes
                    .iter()
                    .map(|&index| self.projections[index].build_record(store))
                    .collect::<Result<_, _>>()?;
                store
                    .append_batch(get_group(indexes), records, WorkClass::Repair)
                    .await
            }
            Operation::Delete(indexes) => {
                store.delete_projections(list_ids(indexes)).await.map(drop)
            }
            Operation::Erase(indexes) => store.erase_projections(list_ids(indexes)).await.map(drop),
            Operation::Reclaim => store.reclaim_space().await,
            Operation::Checkpoint => store.write_checkpoint(Vec::new()).await,
            Operation::Migrate(indexes) => {
                store
                    .migrate_projections(get_group(indexes), list_ids(indexes))
                    .await
            }
            Operation::FinishMigration(group) => store.finish_migration(*group).await,
            Operation::Concurrently(_) => unreachable!("run_operation flattens it"),
        }
    }

    /// Checks every projection. One that the store reports as stored must remain so, because the
    /// node's watermark then covers it.
    pub async fn check_store(&mut self, store: &ProjectionStore) -> Result<(), Violation> {
        let headers = self
            .projections
            .iter()
            .map(|projection| projection.header)
            .collect();
        let presences = store
            .stat_projections(headers)
            .await
            .map_err(|error| format!("stat_projections failed: {error}"))?;
        let mut listed = BTreeSet::new();
        for group in GROUPS {
            let segments = store.list_segments(group).await;
            listed.extend(segments.map_err(|error| format!("list_segments failed: {error}"))?);
        }
        for (index, (projection, presence)) in self.projections.iter().zip(presences).enumerate() {
            let expectation = &mut self.expectations[index];
            let read_result = projection.read_from(store).await;
            let is_consistent = match presence {
                Presence::Stored => *expectation != Expectation::Absent && read_result.is_ok(),
                Presence::Absent => {
                    *expectation != Expectation::Stored
                        && matches!(read_result, Err(StoreError::NotFound))
                }
                Presence::Damaged => *expectation == Expectation::Any,
            };
            let is_listed = listed.remove(&projection.get_id());
            if !is_consistent || is_listed == (presence == Presence::Absent) {
                return Err(format!(
                    "projection {index}: {expectation:?} is expected, but presence={presence:?}, \
                     is_listed={is_listed}, read_result={read_result:?}"
                ));
            }
            if presence == Presence::Stored {
                *expectation = Expectation::Stored;
            }
        }
        match listed.first() {
            Some(segment) => Err(format!("segment {segment} was never written")),
            None => Ok(()),
        }
    }

    /// Ends the migration, cuts the power, and checks that deleted bytes are erased, that a second
    /// compaction loses nothing, and that the extents alone restore the index.
    pub async fn check_final_state(&mut self, node: &mut SimulatedStore) -> Result<(), Violation> {
        node.device.lose_power();
        let store = node
            .try_reopen_store()
            .await
            .map_err(|error| error.to_string())?;
        self.check_store(&store).await?;
        let undecided = (0..self.projections.len())
            .filter(|&index| self.expectations[index] == Expectation::Any);
        let mut operations = vec![Operation::Delete(undecided.collect())];
        operations.extend(GROUPS.map(Operation::FinishMigration));
        operations.push(Operation::Reclaim);
        for group in GROUPS {
            store
                .release_quarantine(group)
                .await
                .map_err(|error| error.to_string())?;
        }
        for operation in operations {
            if !self.run_operation(&store, &operation).await {
                return Err(format!("{operation:?} failed without a fault"));
            }
        }
        node.device.lose_power();
        let files = read_all_files(&node.device).await;
        self.check_erasure(&files)?;
        self.check_store(&node.reopen_store().await).await?;
        for path in files.keys().filter(|path| path.ends_with("/index")) {
            let disk = node.device.open_disk();
            disk.remove_file(WorkClass::Read, path).await.unwrap();
        }
        self.check_store(&node.reopen_store().await)
            .await
            .map_err(|violation| format!("without the index: {violation}"))
    }

    fn check_erasure(&self, files: &BTreeMap<String, Vec<u8>>) -> Result<(), Violation> {
        const MARKER_SIZE: usize = 64;
        let markers: BTreeSet<_> = self
            .projections
            .iter()
            .zip(&self.expectations)
            .filter(|(_, expectation)| **expectation == Expectation::Absent)
            .map(|(projection, _)| projection.get_blocks(0..1)[..MARKER_SIZE].to_vec())
            .collect();
        for (path, bytes) in files {
            if bytes
                .chunks(MARKER_SIZE)
                .any(|chunk| markers.contains(chunk))
            {
                return Err(format!("{path} has the key stripe of a deleted projection"));
            }
        }
        Ok(())
    }
}
