//! A crash, a power loss, an I/O error or a full disk at each step of each operation.

use crate::fixture::{Projection, SimulatedStore};
use crate::model::Operation::*;
use crate::model::{self, GROUPS, Model, Operation, Violation};
use coravel_disk::{DeviceTiming, Fault};
use coravel_store::ProjectionStore;
use coravel_types::DiskHealth;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

const FAULTS: [Fault; 3] = [Fault::Crash, Fault::IoError, Fault::NoSpace];
const PROJECTION_COUNT: usize = 20;

struct History<'a> {
    seed: u64,
    projections: &'a [Projection],
    /// This many projections start as files of format 1.
    format1_count: usize,
    operations: &'a [Operation],
    /// Each fault with the number of disk changes that precede it.
    faults: Vec<(Fault, u64)>,
    ignores_syncs: bool,
}

fn has_stopped(node: &SimulatedStore, store: &ProjectionStore) -> bool {
    node.has_crashed() || store.get_status().health == DiskHealth::Failed
}

impl History<'_> {
    /// Returns the number of disk changes that the operations made.
    async fn run(&self) -> Result<u64, Violation> {
        let mut random = StdRng::seed_from_u64(self.seed);
        let format1_projections = &self.projections[..self.format1_count];
        let mut node = SimulatedStore::with_format1(self.seed, format1_projections).await;
        let mut model = Model::new(self.projections, self.format1_count);
        // With a delay, concurrent operations interleave at every disk request.
        node.device.set_timing(Some(DeviceTiming::SATA_SSD));
        let first_change = node.device.get_change_count();
        for &(fault, skipped_count) in &self.faults {
            node.device.inject_fault(fault, skipped_count);
        }
        let (mut store, mut boot_change) = (None, 0);
        for (index, operation) in self.operations.iter().enumerate() {
            let describe = |violation| format!("at step {index}, {operation:?}: {violation}");
            while store.as_ref().is_none_or(|store| has_stopped(&node, store)) {
                // After a failed sync the simulated disk serves bytes that will never be durable,
                // which direct I/O does not. So the process then restarts only with the machine.
                let changes = boot_change..node.device.get_change_count() - first_change;
                let has_failed_sync = self
                    .faults
                    .iter()
                    .any(|(fault, change)| *fault != Fault::Crash && changes.contains(change));
                if has_failed_sync || random.random_bool(0.6) {
                    node.device.lose_power();
                    boot_change = changes.end;
                }
                let earlier_count = node.device.get_change_count() - first_change;
                let result = node.try_reopen_store().await;
                let changes = earlier_count..node.device.get_change_count() - first_change;
                let has_fault = self
                    .faults
                    .iter()
                    .any(|(_, change_index)| changes.contains(change_index));
                if let (Err(error), false) = (&result, has_fault) {
                    return Err(describe(format!("the store does not open: {error}")));
                }
                store = result.ok();
                if let Some(store) = &store {
                    let mut checked = model.clone();
                    let result = checked.check_store(store).await;
                    // A fault during the recovery may have stopped the store again.
                    if !has_stopped(&node, store) {
                        result.map_err(describe)?;
                        model = checked;
                    }
                }
            }
            let store = store.as_ref().expect("the loop above opened it");
            node.device
                .set_ignoring_syncs(self.ignores_syncs && index > 0);
            let is_ok = model.run_operation(store, operation).await;
            if !is_ok && self.faults.is_empty() {
                return Err(describe("it failed without a fault".into()));
            }
        }
        if let Some(store) = store {
            store.close().await;
        }
        let change_count = node.device.get_change_count() - first_change;
        node.device.clear_faults();
        model.check_final_state(&mut node).await?;
        Ok(change_count)
    }
}

/// Runs `operations` once for each fault at each of their disk changes.
async fn inject_each_fault_at_each_step(format1_count: usize, operations: &[Operation]) {
    let projections = model::generate_projections(PROJECTION_COUNT);
    let mut history = History {
        seed: 0,
        projections: &projections,
        format1_count,
        operations,
        faults: Vec::new(),
        ignores_syncs: false,
    };
    let change_count = history.run().await.unwrap();
    assert!(change_count > 30, "change_count={change_count}");
    for skipped_count in 0..change_count {
        // What a power loss keeps is random, so a crash is tried with more seeds.
        for fault in FAULTS.into_iter().chain([Fault::Crash; 3]) {
            history.seed += 1;
            history.faults = vec![(fault, skipped_count)];
            if let Err(violation) = history.run().await {
                panic!("seed={}, {:?}: {violation}", history.seed, history.faults);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fault_at_each_step_of_appends_and_deletions_loses_nothing() {
    let operations = [
        Upload(0),
        Repair(vec![2, 4, 8]),
        Concurrently(vec![Upload(6), Upload(10), Upload(1), Repair(vec![12, 14])]),
        Checkpoint,
        Repair(vec![2, 18]),
        Delete(vec![2, 8]),
        Upload(16),
        Erase(vec![4, 18]),
        Upload(8),
        Delete(vec![1]),
        Reclaim,
        Upload(3),
    ];
    inject_each_fault_at_each_step(0, &operations).await;
}

#[tokio::test(start_paused = true)]
async fn fault_at_each_step_of_a_compaction_loses_nothing() {
    let operations = [
        Repair((0..20).step_by(2).collect()),
        Delete(vec![2, 6, 12, 16]),
        Reclaim,
        Delete(vec![0, 10, 8]),
        Repair(vec![2, 6, 12]),
        Delete(vec![2, 12]),
        Concurrently(vec![Reclaim, Delete(vec![4]), Repair(vec![14]), Upload(16)]),
        Reclaim,
    ];
    inject_each_fault_at_each_step(0, &operations).await;
}

#[tokio::test(start_paused = true)]
async fn fault_at_each_step_of_a_migration_loses_nothing() {
    let operations = [
        Delete(vec![0]),
        Upload(2),
        Repair(vec![4]),
        Concurrently(vec![
            Migrate(vec![6, 8, 4, 14]),
            Delete(vec![8]),
            Upload(16),
        ]),
        Delete(vec![6]),
        Migrate(vec![3, 1]),
        FinishMigration(GROUPS[0]),
        Delete(vec![10]),
        FinishMigration(GROUPS[1]),
    ];
    inject_each_fault_at_each_step(14, &operations).await;
}

async fn run_random_history(
    seed: u64,
    projections: &[Projection],
    ignores_syncs: bool,
) -> Result<u64, Violation> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut skipped_count = 0;
    let generate_fault = |_| {
        skipped_count += random.random_range(1..50);
        (*FAULTS.choose(&mut random).unwrap(), skipped_count)
    };
    let history = History {
        seed,
        projections,
        format1_count: [0, 12][seed as usize % 2],
        operations: &model::generate_operations(seed, projections.len(), 50),
        faults: (0..20).map(generate_fault).collect(),
        ignores_syncs,
    };
    history.run().await
}

/// `CORAVEL_STORE_SEEDS=FIRST..END` runs other seeds.
#[tokio::test(start_paused = true)]
async fn random_histories_with_faults_lose_nothing() {
    let seeds = std::env::var("CORAVEL_STORE_SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").expect("seeds are FIRST..END");
    let projections = model::generate_projections(PROJECTION_COUNT);
    // In seed 8880 an erasure is repeated after ENOSPC and a failed sync.
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain([8880]) {
        if let Err(violation) = run_random_history(seed, &projections, false).await {
            panic!("seed={seed}: {violation}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn model_detects_a_disk_that_ignores_syncs() {
    let projections = model::generate_projections(PROJECTION_COUNT);
    let mut violation_count = 0;
    for seed in (0..20).step_by(2) {
        let result = run_random_history(seed, &projections, true).await;
        violation_count += u32::from(result.is_err());
    }
    assert!(violation_count >= 5, "violation_count={violation_count}");
}
