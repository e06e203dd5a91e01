//! One seeded run: a cluster, the workload, a schedule of faults, and every check.
//!
//! The seed fixes the schedule and each client's choices, but not the interleaving of processes.

mod archive;
mod corruption;
mod injection;
mod plan;
mod quorum;

use crate::history::{Action, Recorder, Summary, Workload, WorkloadOptions};
use crate::history::{check_history, write_history};
use crate::{TestCluster, TestOptions};
use anyhow::{Context, Result, ensure};
use coravel_devcluster::Role;
use coravel_protocol::status::NodeStatus;
use coravel_types::{NodeState, SLOT_COUNT, Slot};
use plan::{Round, generate_plan, insert_corruption_rounds};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::Arc;
use std::time::{Duration, Instant};

const ROUND_COUNT: usize = 4;
const CORRUPTION_ROUND_COUNT: usize = 2;
/// Short, so that clients abandon requests that faults have stalled.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Short periods make mark-out, release, garbage collection, audits and snapshots happen in a run.
const SETTINGS: &[&str] = &[
    "catalog.archive.directory=../archive",
    "catalog.archive.log_interval=100ms",
    "catalog.archive.snapshot_interval=5s",
    "catalog.archive.snapshot_count=4",
    "catalog.monitor.report_timeout=2500ms",
    "catalog.monitor.mark_out_timeout=1s",
    "catalog.monitor.mark_in_delay=500ms",
    "catalog.monitor.grace_period=1s",
    "catalog.monitor.tombstone_retention=2s",
    "catalog.monitor.lease_timeout=15s",
    "catalog.storage.checkpoint_interval=300ms",
    "node.sweep_interval=2s",
    "gateway.client.audit.interval=1s",
    "gateway.client.silence_timeout=1s",
];

struct Nemesis<'a> {
    cluster: &'a mut TestCluster,
    recorder: &'a Recorder,
    workload: &'a Workload,
    random: SmallRng,
    /// The name of each slot's current operator.
    operators: [String; SLOT_COUNT],
    has_damaged_archive: bool,
}

/// Returns an error if a promise is broken. The cluster's directory then remains, with its logs and
/// `history.jsonl`.
pub async fn run_seed(seed: u64) -> Result<Summary> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut options = TestOptions::default()
        .with_proxies()
        .with_gateways(2)
        .with_nodes_per_operator(random.random_range(1..=2))
        .with_settings(SETTINGS);
    if random.random() {
        options = options.with_settings(&["catalog.storage.retained_log_bytes=0"]);
    }
    if random.random_bool(0.3) {
        // Shorter than the renewal interval, so leases expire under writes in flight.
        options = options.with_settings(&["catalog.monitor.lease_timeout=1500ms"]);
    }
    if !seed.is_multiple_of(4) {
        // Without a cache, every query reads the state file.
        options = options.with_settings(&["catalog.storage.cache_size_bytes=0"]);
    }
    let mut cluster = TestCluster::start(&options).await?;
    let directory = cluster.get_directory().to_owned();
    let clients = cluster
        .s3
        .iter()
        .map(|client| client.with_timeout(REQUEST_TIMEOUT));
    let recorder = Arc::new(Recorder::new(clients.collect()));
    let result = run_rounds(&mut cluster, &recorder, random).await;

    let events = recorder.list_events();
    write_history(&directory.join("history.jsonl"), &events)?;
    let violations = Vec::from_iter(check_history(&events).iter().map(ToString::to_string));
    let conclude_run = || {
        ensure!(
            violations.is_empty(),
            "{}\nrun: {result:?}",
            violations.join("\n")
        );
        result?;
        cluster.finish()
    };
    conclude_run().with_context(|| format!("seed {seed} failed; logs are in {directory:?}"))?;
    Ok(Summary::from_events(&events))
}

async fn run_rounds(
    cluster: &mut TestCluster,
    recorder: &Arc<Recorder>,
    mut random: SmallRng,
) -> Result<()> {
    let mut plan = generate_plan(&mut random, ROUND_COUNT);
    let workload = Workload::start(recorder.clone(), &WorkloadOptions::new(random.random()));
    insert_corruption_rounds(&mut plan, &mut random, CORRUPTION_ROUND_COUNT);
    let mut nemesis = Nemesis {
        cluster,
        recorder,
        workload: &workload,
        random,
        operators: Slot::ALL.map(|slot| format!("op{slot}")),
        has_damaged_archive: false,
    };
    let result = nemesis.run_plan(&plan).await;
    // A write that is in flight must be in the history, also after an error.
    workload.stop_clients().await;
    let stop_time = Instant::now();
    result?;

    // No read precedes this, so whatever was degraded has been restored without being read.
    nemesis.cluster.wait_until_repaired().await?;
    let keys = workload.read_all_keys().await?;
    nemesis.cluster.wait_until_repaired().await?;
    nemesis.cluster.verify_objects(&keys).await?;
    if nemesis.has_damaged_archive {
        nemesis.restore_catalog(stop_time).await?;
    }
    Ok(())
}

impl Nemesis<'_> {
    async fn run_plan(&mut self, plan: &[Round]) -> Result<()> {
        for round in plan {
            match round {
                Round::Faults(faults) => self.run_faults(faults).await?,
                Round::QuorumSequence(steps) => self.run_quorum_sequence(*steps).await?,
            }
        }
        self.wait_for_all_nodes().await?;
        self.log_step("final checks".to_owned());
        Ok(())
    }

    fn log_step(&self, description: String) {
        let time_us = self.recorder.get_time_us();
        let wall_time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        eprintln!("{wall_time} {time_us:>9} {description}");
        self.recorder
            .record_event(time_us, "", Action::Fault, description);
    }

    fn list_slot_nodes(&self, slot: Slot) -> Result<Vec<String>> {
        Ok(self
            .cluster
            .list_node_names(&self.operators[slot.to_index()])?)
    }

    /// Returns the processes that run between rounds.
    fn list_expected_processes(&self) -> Result<Vec<String>> {
        let nodes = self.cluster.list_operator_nodes(&self.operators)?;
        let [replicas, gateways] =
            [Role::Catalog, Role::Gateway].map(|role| self.cluster.list_names(role));
        Ok([replicas, nodes, gateways].concat())
    }

    /// Waits until every node of the current operators is up and marked in.
    async fn wait_for_all_nodes(&self) -> Result<()> {
        let names = self.cluster.list_operator_nodes(&self.operators)?;
        let identities = names
            .iter()
            .map(|name| Ok(self.cluster.get_process(name)?.identity));
        let identities = identities.collect::<Result<Vec<_>>>()?;
        let is_usable =
            |node: &NodeStatus| node.state == NodeState::In && node.disk_health.is_some();
        let waiting = self
            .cluster
            .wait_for("every node to be up and in", |status| {
                let mut nodes = status.nodes.iter();
                nodes.all(|node| {
                    is_usable(node) || !identities.contains(&coravel_types::Identity::Node(node.id))
                })
            });
        waiting.await.map(drop)
    }

    /// Marking a node in moves groups, so full redundancy lasts only once all nodes are in.
    async fn wait_for_stable_placement(&self) -> Result<()> {
        self.wait_for_all_nodes().await?;
        self.cluster.wait_until_repaired().await.map(drop)
    }
}
