//! I8: a Byzantine helper delays a repair, and never changes what is stored.

use crate::capture::{compute_terms, rebuild_stripes};
use crate::fixture::RelayedCluster;
use crate::relay::{Fault, xor_bytes};
use anyhow::{Result, ensure};
use coravel_cluster_tests::disk::list_projections;
use coravel_cluster_tests::{STRIPE_SIZE, generate_content, wait_until};
use coravel_protocol::node::{HelperFault, NodeFailure, RepairPlan};
use coravel_types::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const OBJECT_SIZE: usize = 3 * STRIPE_SIZE;

/// A cluster with one object, whose slot 0 projection is repaired with a Byzantine helper.
struct Scenario {
    fixture: RelayedCluster,
    segment: SegmentDescriptor,
    /// In slot order.
    owners: [NodeId; SLOT_COUNT],
}

impl Scenario {
    async fn new(fixture: RelayedCluster) -> Result<Self> {
        let segment = fixture.put_segment(OBJECT_SIZE).await?.segments[0].descriptor;
        Ok(Self {
            owners: fixture.list_owners(segment.id),
            fixture,
            segment,
        })
    }

    fn get_name(&self, slot_index: usize) -> Result<String> {
        let identity = Identity::Node(self.owners[slot_index]);
        Ok(self.fixture.find_process(identity)?.name.clone())
    }

    /// Repairs with wrong terms from slot 1: first with the spare helper down, then with all
    /// helpers.
    async fn run_repair(
        &mut self,
        build_error: impl Fn([Slot; 5], usize) -> Vec<u8> + Send + 'static,
    ) -> Result<()> {
        let (target, spare, owners) = (self.get_name(0)?, self.get_name(5)?, self.owners);
        self.fixture.relays.set_faults(move |plan, position| {
            let get_slot = |party| {
                Slot::ALL[owners
                    .iter()
                    .position(|owner| *owner == party)
                    .expect("an owner")]
            };
            (plan.parties[position] == owners[1])
                .then(|| Fault::Xor(build_error(plan.parties.map(get_slot), position)))
        });
        let cluster = &mut self.fixture.cluster;
        cluster.kill_processes(&[&spare])?;
        cluster.wipe_processes(&[&target])?;
        cluster.start_and_wait(&[&target]).await?;
        let data_dir = cluster.get_process(&target)?.data_dir.clone();
        let metric = "repair_attempts_total{outcome=\"digest_mismatch\"";
        wait_until("two digest mismatches", async || {
            let stored = list_projections(&data_dir);
            assert!(stored.is_empty(), "the target stored {stored:?}");
            Ok(cluster.read_metric(&target, metric).await? >= 2.0)
        })
        .await?;
        cluster.start_and_wait(&[&spare]).await?;
        self.check_completion().await
    }

    async fn check_completion(&self) -> Result<()> {
        let cluster = &self.fixture.cluster;
        let data_dir = &cluster.get_process(&self.get_name(0)?)?.data_dir;
        wait_until("the repair", async || {
            Ok(!list_projections(data_dir).is_empty())
        })
        .await?;
        cluster.wait_until_repaired().await?;
        cluster.verify_objects([&"object0".to_owned()]).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn term_of_another_version_and_garbage_are_never_stored() -> Result<()> {
    let fixture = RelayedCluster::start().await?;
    let old_segment = fixture.put_segment(OBJECT_SIZE).await?.segments[0].descriptor;
    let mut scenario = Scenario::new(fixture).await?;
    let new_segment = scenario.segment;
    ensure!(old_segment.id != new_segment.id && old_segment.geometry == new_segment.geometry);
    let exchanges = scenario.fixture.relays.list_exchanges();
    let old_stripes = rebuild_stripes(&exchanges, old_segment)?;
    let new_stripes = rebuild_stripes(&exchanges, new_segment)?;
    let swap_terms = move |slots, position| {
        let mut difference = compute_terms(slots, position..=position, &old_stripes);
        xor_bytes(
            &mut difference,
            &compute_terms(slots, position..=position, &new_stripes),
        );
        difference
    };
    scenario.run_repair(swap_terms).await?;
    scenario
        .run_repair(|_, _| generate_content(1, OBJECT_SIZE).into())
        .await?;
    scenario.fixture.cluster.finish()
}

#[tokio::test(flavor = "multi_thread")]
async fn helper_that_blames_other_helpers_cannot_block_a_repair() -> Result<()> {
    let mut scenario = Scenario::new(RelayedCluster::start().await?).await?;
    let target = scenario.get_name(0)?;
    for fault in [
        HelperFault::NoProjection,
        HelperFault::Refused,
        HelperFault::Unreachable,
        HelperFault::Busy,
    ] {
        let fault_count = Arc::new(AtomicUsize::new(0));
        let (counter, mut faulty_helper) = (fault_count.clone(), None);
        // The last helper of the first attempt fails every attempt that it takes part in.
        scenario
            .fixture
            .relays
            .set_faults(move |plan: &RepairPlan, position| {
                (plan.parties[position] == *faulty_helper.get_or_insert(plan.parties[3])).then(
                    || {
                        counter.fetch_add(1, Ordering::Relaxed);
                        match position {
                            0 => Fault::Xor(vec![1]),
                            _ => Fault::Fail(NodeFailure::Upstream {
                                node: plan.parties[position - 1],
                                fault,
                            }),
                        }
                    },
                )
            });
        scenario.fixture.cluster.wipe_processes(&[&target])?;
        scenario.fixture.cluster.start_and_wait(&[&target]).await?;
        let result = scenario.check_completion().await;
        let fault_count = fault_count.load(Ordering::Relaxed);
        eprintln!("fault={fault:?}: fault_count={fault_count}");
        result?;
        ensure!(fault_count > 0, "no fault was injected");
    }
    scenario.fixture.cluster.finish()
}
