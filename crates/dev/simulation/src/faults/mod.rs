//! One seeded run: a cluster, the recorded workload, rounds of faults, and every check.

mod clocks;
mod erasure;
mod gateway;
mod injection;
mod plan;
mod settings;
mod versions;

pub use settings::choose_cluster_options;

use crate::cluster::{Cluster, REPLICA_COUNT, get_host_name};
use crate::engine::{HostId, get_elapsed_time, wake_process, with_world};
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use coravel_history::versions::VersionWorkload;
use coravel_history::{
    Action, Recorder, Summary, Workload, WorkloadOptions, check_history, write_history,
};
use coravel_protocol::status::ClusterStatus;
use coravel_types::{DiskHealth, NodeState};
use gateway::Gateway;
use plan::{Fault, FaultKind, generate_round};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::Serialize;
use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

const CLIENT_COUNT: usize = 6;
const MAX_CLIENT_DELAY: Duration = Duration::from_millis(300);
/// The workload runs for this long before each round.
const CALM_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug, Args)]
pub struct SeedOptions {
    pub seed: u64,
    #[arg(long, default_value_t = 4)]
    rounds: usize,
    #[command(flatten)]
    features: Features,
    /// Lets the seed choose among `--versions`, `--erasure`, `--sealed-names` and `--clocks`.
    #[arg(long, conflicts_with = "Features")]
    random_features: bool,
    /// Adds a bug that the checks must detect.
    #[arg(long)]
    plant: Option<PlantedBug>,
    /// Writes the history to this file, also if the run fails.
    #[arg(long)]
    history_file: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Args, Serialize)]
struct Features {
    /// Also runs a workload on versions and locks, which doubles the load.
    #[arg(long)]
    versions: bool,
    /// Also collects erasure receipts, and searches the disk of each node that confirms.
    #[arg(long)]
    erasure: bool,
    /// Gives the buckets of the workloads sealed names.
    #[arg(long)]
    sealed_names: bool,
    /// Adds rounds of clock faults, and compares dates, retentions and expiries with the true time.
    #[arg(long)]
    clocks: bool,
}

impl SeedOptions {
    fn choose_features(&self) -> Features {
        if !self.random_features {
            return self.features;
        }
        // A generator of its own, so that the same features as flags replay the run.
        let [versions, erasure, sealed_names, clocks] =
            SmallRng::seed_from_u64(!self.seed).random();
        Features {
            versions,
            erasure,
            sealed_names,
            clocks,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum PlantedBug {
    /// A gateway answers HEAD with the first version of a key that it has seen.
    StaleLookups,
    /// The disks of the initial nodes ignore syncs.
    NoNodeSyncs,
    /// The disks of the catalog replicas ignore syncs.
    NoCatalogSyncs,
    /// A gateway bypasses governance retention in every request. Needs `--versions`.
    BypassedLocks,
    /// The gateways repeat each step of most catalog hosts' clocks. Needs `--clocks`.
    SharedClockSteps,
}

#[derive(Debug, Serialize)]
pub struct SeedReport {
    seed: u64,
    features: Features,
    trace_hash: String,
    simulated_seconds: u64,
    verified_object_count: usize,
    verified_version_count: usize,
    verified_confirmation_count: usize,
    #[serde(flatten)]
    clock_summary: Option<clocks::ClockSummary>,
    #[serde(flatten)]
    summary: Summary,
}

struct Run {
    cluster: Cluster,
    recorder: Arc<Recorder<Gateway>>,
    workload: Arc<Workload<Gateway>>,
    version_workload: Option<Arc<VersionWorkload<Gateway>>>,
    erasure_record: Option<Rc<RefCell<erasure::ErasureRecord>>>,
    clock_run: Option<clocks::ClockRun>,
    random: SmallRng,
    /// Nodes that need a scrub.
    corrupt_hosts: Vec<HostId>,
}

/// Returns an error if a promise is broken, a process fails, or the cluster does not recover.
pub fn run_seed(options: &SeedOptions) -> Result<SeedReport> {
    let mut run = Run::start(options)?;
    let result = run.run_rounds(options.rounds);
    let verified_confirmation_count = run.verify_erasures()?;
    // A write that is in flight must be in the history, also after an error.
    let (workload, version_workload) = (run.workload.clone(), run.version_workload.clone());
    let clock_workload = run.get_clock_workload();
    let stop_result = run.run_user_task(async move {
        workload.stop_clients().await;
        if let Some(workload) = version_workload {
            *workload.stop_flag.write().await = true;
        }
        if let Some(workload) = clock_workload {
            *workload.stop_flag.write().await = true;
        }
        Ok(())
    });
    let result = result
        .and(stop_result)
        .and_then(|()| run.verify_all_objects());
    let events = run.recorder.list_events();
    if let Some(path) = &options.history_file {
        write_history(path, &events)?;
    }
    // The checker's search uses threads and a timeout, so it needs the real clock.
    let violations = std::thread::scope(|scope| scope.spawn(|| check_history(&events)).join());
    let violations = violations.expect("the checker does not panic");
    let violations = Vec::from_iter(violations.iter().map(ToString::to_string));
    ensure!(
        violations.is_empty(),
        "{}\nrun: {result:?}",
        violations.join("\n")
    );
    let verified_object_count = result?;
    let verified_version_count = run.verify_all_versions()?;
    run.verify_clock_promises()?;
    Ok(SeedReport {
        seed: options.seed,
        features: options.choose_features(),
        verified_object_count,
        verified_version_count,
        clock_summary: run.clock_run.take().map(|clock_run| clock_run.summary),
        verified_confirmation_count,
        trace_hash: with_world(|world| world.get_trace_hash()),
        simulated_seconds: get_elapsed_time().as_secs(),
        summary: Summary::from_events(&events),
    })
}

impl Run {
    fn start(options: &SeedOptions) -> Result<Self> {
        let mut random = SmallRng::seed_from_u64(options.seed);
        let mut cluster_options = choose_cluster_options(&mut random);
        let features = options.choose_features();
        cluster_options.seals_names = features.sealed_names;
        if features.clocks {
            cluster_options.certificate_age = clocks::CERTIFICATE_AGE;
        }
        let mut cluster = Cluster::start(cluster_options)?;
        let unsynced_hosts = match options.plant {
            Some(PlantedBug::NoNodeSyncs) => cluster.list_nodes(),
            Some(PlantedBug::NoCatalogSyncs) => (0..REPLICA_COUNT).collect(),
            _ => Vec::new(),
        };
        unsynced_hosts
            .into_iter()
            .for_each(|host| cluster.ignore_syncs(host));
        let gateways = cluster.gateways.iter().map(|&host| Gateway {
            host,
            client: cluster.get_client(host),
            hides_disconnects: random.random(),
            planted_bug: options.plant,
            first_etags: Arc::default(),
        });
        let gateways = Vec::from_iter(gateways);
        let recorder = Arc::new(Recorder::new(gateways.clone()));
        let workload_options = WorkloadOptions {
            client_count: CLIENT_COUNT,
            max_delay: MAX_CLIENT_DELAY,
            ..WorkloadOptions::new(random.random())
        };
        let task_recorder = recorder.clone();
        let workload = cluster.processes.run_task(cluster.admin_host, async move {
            Ok(Arc::new(Workload::start(task_recorder, &workload_options)))
        })?;
        let mut run = Self {
            cluster,
            recorder,
            workload,
            version_workload: None,
            erasure_record: None,
            clock_run: None,
            random,
            corrupt_hosts: Vec::new(),
        };
        if features.versions {
            run.start_version_workload(gateways.clone(), options.seed)?;
        }
        if features.erasure {
            run.enable_erasures()?;
        }
        if features.clocks {
            run.start_clock_workload(gateways, options.plant)?;
        }
        Ok(run)
    }

    fn run_user_task<T: 'static>(
        &mut self,
        task: impl Future<Output = Result<T>> + 'static,
    ) -> Result<T> {
        self.cluster
            .processes
            .run_task(self.cluster.admin_host, task)
    }

    fn log_step(&self, description: String) {
        tracing::info!("{description}");
        self.recorder
            .record_event(self.recorder.get_time_us(), "", Action::Fault, description);
    }

    fn run_rounds(&mut self, round_count: usize) -> Result<()> {
        for _ in 0..round_count {
            self.cluster.processes.advance_time(CALM_DURATION);
            self.run_clock_round()?;
            let leader = self.wait_for_catalog_voters()?;
            let faults = generate_round(&self.cluster, leader, &mut self.random);
            self.run_erasures_and_faults(&faults)?;
            if !faults.iter().any(Fault::is_storage_loss) {
                continue;
            }
            // The rebuild has just begun, so these faults strike it.
            let leader = self.wait_for_catalog_voters()?;
            let mut faults = generate_round(&self.cluster, leader, &mut self.random);
            faults.retain(|fault| !fault.kind.destroys_data() && fault.kind != FaultKind::Drain);
            if self.random.random() {
                self.run_erasures_and_faults(&faults)?;
            }
            self.restore_redundancy()?;
        }
        Ok(())
    }

    fn run_erasures_and_faults(&mut self, faults: &[Fault]) -> Result<()> {
        let erasures = self.start_erasures();
        let result = self.run_faults(faults);
        if let Some(task) = erasures {
            task.abort();
            wake_process(self.cluster.gateways[0]);
        }
        result
    }

    /// Returns the leader.
    fn wait_for_catalog_voters(&mut self) -> Result<HostId> {
        let status = self.cluster.wait_for_status("five voters", |status| {
            let replicas = status.catalog.replicas.iter();
            replicas
                .filter(|replica| replica.is_voter && replica.is_up && replica.lag == 0)
                .count()
                == REPLICA_COUNT
        })?;
        Ok(status.catalog.leader.0 as HostId)
    }

    /// Marking a node in moves groups, so full redundancy lasts only once all nodes are in.
    fn wait_for_stable_placement(&mut self) -> Result<()> {
        self.log_step("wait for full redundancy".to_owned());
        let nodes = self.cluster.list_nodes().into_iter();
        let nodes = Vec::from_iter(nodes.map(|host| self.cluster.get_node_id(host)));
        let is_stable = move |status: &ClusterStatus| {
            let usable_nodes = status.nodes.iter().filter(|node| {
                nodes.contains(&node.id)
                    && node.state == NodeState::In
                    && node.disk_health == Some(DiskHealth::Healthy)
            });
            status.full_redundancy && usable_nodes.count() == nodes.len()
        };
        let result = self
            .cluster
            .wait_for_status("full redundancy with every node in", is_stable);
        self.cluster.check_processes()?;
        result.map(drop)
    }

    /// Waits for full redundancy, then checks that the status was accurate.
    fn restore_redundancy(&mut self) -> Result<()> {
        // Under a stream of writes, some sixth projection is always in transit.
        self.run_without_workloads(Self::verify_write_once_objects)
    }

    /// Runs `action` once the operations in flight have ended, and starts no other meanwhile.
    fn run_without_workloads(
        &mut self,
        action: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (workload, (sender, receiver)) =
            (self.workload.clone(), tokio::sync::oneshot::channel());
        let version_workload = self.version_workload.clone();
        let clock_workload = self.get_clock_workload();
        let suspension = self
            .cluster
            .processes
            .spawn_task(self.cluster.admin_host, async move {
                let _guard = workload.suspend_clients().await;
                let _version_guard = match &version_workload {
                    Some(workload) => Some(workload.stop_flag.write().await),
                    None => None,
                };
                let _clock_guard = match &clock_workload {
                    Some(workload) => Some(workload.stop_flag.write().await),
                    None => None,
                };
                _ = sender.send(());
                std::future::pending::<()>().await;
            });
        self.run_user_task(async { Ok(receiver.await?) })?;
        let result = action(self);
        suspension.abort();
        wake_process(self.cluster.admin_host);
        result
    }

    fn verify_write_once_objects(&mut self) -> Result<()> {
        self.wait_for_stable_placement()?;
        for host in std::mem::take(&mut self.corrupt_hosts) {
            let summary = self.cluster.scrub_node(host)?;
            self.log_step(format!("scrub of {}: {summary:?}", get_host_name(host)));
            self.wait_for_stable_placement()?;
        }
        let keys = Vec::from_iter(self.workload.list_write_once_keys());
        self.cluster.verify_objects(keys)
    }

    /// A status covers only the versions that precede it, and an abandoned write can commit later.
    /// So a key that fails, and whose version has changed, is verified again after another status.
    /// The lookups are in the history, which must explain each change or absence by a write.
    fn verify_current_versions(&mut self, mut keys: Vec<String>) -> Result<()> {
        let recorder = self.recorder.clone();
        let lookup_versions =
            |cluster: &mut Cluster, keys| cluster.lookup_versions(keys, recorder.clone());
        while !keys.is_empty() {
            let versions = lookup_versions(&mut self.cluster, keys.clone())?;
            self.wait_for_stable_placement()?;
            for (key, version) in std::mem::take(&mut keys).into_iter().zip(versions) {
                if version.is_some()
                    && let Err(error) = self.cluster.verify_objects(vec![key.clone()])
                {
                    if lookup_versions(&mut self.cluster, vec![key.clone()])? == [version] {
                        return Err(error);
                    }
                    self.log_step(format!("{key} was overwritten after the status"));
                    keys.push(key);
                }
            }
        }
        Ok(())
    }

    /// Returns the number of objects.
    fn verify_all_objects(&mut self) -> Result<usize> {
        // No read precedes this, so whatever was degraded has been restored without being read.
        self.wait_for_stable_placement()?;
        let workload = self.workload.clone();
        let keys = self.run_user_task(async move { workload.read_all_keys().await })?;
        let object_count = keys.len();
        self.verify_current_versions(keys)
            .context("the final verification failed")?;
        self.wait_for_catalog_voters()?;
        self.cluster.check_processes()?;
        Ok(object_count)
    }
}
