//! Rebuild rates and read latencies on modelled links and disks.

mod disk_usage;
mod load;
mod options;
mod table;

pub use load::DataSet;
pub use options::MeasureOptions;
pub use table::{TableOptions, print_table};

use crate::cluster::Cluster;
use crate::cluster::find_operator;
use crate::engine::{HostId, get_elapsed_time, with_world};
use anyhow::{Result, ensure};
use coravel_disk::DeviceCounters;
use coravel_types::{Slot, WorkClass};
use disk_usage::{DiskTime, OperationCounts, REPAIR_CLASSES, RebuildProgress, sum_counters};
use load::ClientLoad;
use options::{Activity, Impairment, Party};
use rand::{SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const REPLACED_SLOT: Slot = Slot::ALL[0];
const IMPAIRED_SLOT_INDEX: usize = 1;
const SLOWDOWN_FACTOR: u64 = 5;
const WARM_UP_READ_COUNT: usize = 8;
const READ_ROUND_DURATION: Duration = Duration::from_secs(10);
const PAUSE_DELAY: Duration = Duration::from_millis(500);
const OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// Longer than the catalog's `report_timeout`, so that every process knows which nodes are up.
const SETTLING_TIME: Duration = Duration::from_secs(6);
/// Verifying every object would take as long as the measurement.
const VERIFIED_BYTES: usize = 200_000_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// Projection bytes per second and target node, from the replacement to the last segment.
    pub rebuild_mb_per_second: Option<f64>,
    /// The same from 10% to 80% of the bytes, which omits the start and the tail.
    pub steady_mb_per_second: Option<f64>,
    pub helper_operations_per_gb: Option<OperationCounts>,
    pub target_operations_per_gb: Option<OperationCounts>,
    /// In the steady phase of the last rebuild.
    pub helper_time_percent: Option<DiskTime>,
    pub target_time_percent: Option<DiskTime>,
    /// From the last rebuild's start to each target's last write.
    pub target_end_times_ms: Vec<u128>,
    /// The seeks of all disks for gateways' reads, per measured read.
    pub seeks_per_read: Option<u64>,
    pub round_count: usize,
    pub read_count: usize,
    pub failed_read_count: usize,
    /// A failed read counts as `Duration::MAX`.
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    pub read_max_ms: f64,
    pub trace_hash: String,
}

struct Measurement<'a> {
    options: &'a MeasureOptions,
    cluster: Cluster,
    data_set: DataSet,
    random: SmallRng,
    latencies: Vec<Duration>,
    rebuild_time: Duration,
    steady_bytes: u64,
    steady_time: Duration,
    /// Of the targets' repairs, in each round.
    target_counters: Vec<DeviceCounters>,
    read_seek_count: u64,
    /// Of the helpers and of the targets.
    disk_times: Option<(DiskTime, DiskTime)>,
    target_end_times_ms: Vec<u128>,
}

pub fn run_measurement(options: &MeasureOptions) -> Result<Figures> {
    for (name, rate) in [("read", options.read_rate), ("write", options.write_rate)] {
        ensure!(rate >= 0.0, "--{name}-rate is {rate}, expected at least 0");
    }
    ensure!(
        options.study_size <= options.objects,
        "--study-size is {}, expected at most --objects, which is {}",
        options.study_size,
        options.objects
    );
    let mut measurement = Measurement {
        options,
        cluster: Cluster::start(options.build_cluster_options())?,
        data_set: DataSet::generate(options.objects as usize, options.object_size as usize),
        random: SmallRng::seed_from_u64(options.seed),
        latencies: Vec::new(),
        rebuild_time: Duration::ZERO,
        steady_bytes: 0,
        steady_time: Duration::ZERO,
        target_counters: Vec::new(),
        read_seek_count: 0,
        disk_times: None,
        target_end_times_ms: Vec::new(),
    };
    measurement.store_objects()?;
    let mut round_count = 0;
    loop {
        round_count += 1;
        match options.activity {
            Activity::Rebuild => measurement.run_rebuild_round()?,
            Activity::Read => measurement.run_read_round()?,
            Activity::ColdRead | Activity::CachedRead => {
                measurement.run_sequential_reads()?;
                break;
            }
        }
        if options.read_rate == 0.0 || measurement.latencies.len() >= options.min_reads {
            break;
        }
    }
    measurement.verify_objects()?;
    Ok(measurement.compute_figures(round_count))
}

impl Measurement<'_> {
    fn store_objects(&mut self) -> Result<()> {
        let (cluster, data_set) = (&mut self.cluster, self.data_set.clone());
        let last_gateway = *cluster.gateways.last().expect("a gateway exists");
        cluster.run_client(last_gateway, |client| data_set.put_objects(client))?;
        cluster.wait_for_full_redundancy()?;
        cluster.options.node_model = self.options.build_node_model();
        for host in cluster.list_nodes() {
            cluster.set_host_model(host, cluster.options.node_model);
        }
        let warm_up_count = WARM_UP_READ_COUNT.min(self.data_set.object_count / 2);
        for gateway in self.cluster.gateways.clone() {
            self.read_sequentially(gateway, 0..warm_up_count)?;
        }
        if self.options.party != Party::PreviousOwner {
            self.impair_hosts(&self.list_impaired_hosts());
        }
        self.cluster.processes.advance_time(SETTLING_TIME);
        Ok(())
    }

    fn list_impaired_hosts(&self) -> Vec<HostId> {
        let operators = &self.cluster.operators;
        match self.options.party {
            Party::Node => operators[IMPAIRED_SLOT_INDEX].hosts[..1].to_vec(),
            Party::Operator => operators[IMPAIRED_SLOT_INDEX].hosts.clone(),
            Party::PreviousOwner => operators[REPLACED_SLOT.to_index()].hosts.clone(),
        }
    }

    /// Applies an impairment that begins before the round.
    fn impair_hosts(&mut self, hosts: &[HostId]) {
        let mut slow_model = self.cluster.options.node_model;
        slow_model.link_bytes_per_second /= SLOWDOWN_FACTOR;
        for &host in hosts {
            match self.options.impairment {
                Some(Impairment::Slow) => self.cluster.set_host_model(host, slow_model),
                Some(Impairment::Stopped) => self.cluster.kill_process(host),
                _ => {}
            }
        }
    }

    fn set_paused(&mut self, hosts: &[HostId], is_paused: bool) {
        for &host in hosts {
            self.cluster.processes.set_paused(host, is_paused);
        }
    }

    fn start_load(&mut self) -> ClientLoad {
        ClientLoad::start(
            &mut self.cluster,
            &self.data_set,
            self.options,
            &mut self.random,
        )
    }

    fn count_read_seeks(&self) -> u64 {
        sum_counters(
            &self.cluster,
            &self.cluster.list_nodes(),
            &[WorkClass::Read],
        )
        .seek_count
    }

    /// A projection is a quarter of its segment.
    fn get_slot_size(&self) -> f64 {
        (self.data_set.object_count * self.data_set.object_size) as f64 / 4.0
    }

    /// The reads of the outage cannot be served, so they are not measured.
    fn run_outage(&mut self) -> Result<()> {
        if self.options.impairment == Some(Impairment::PausedAfterOutage) {
            let operators = &self.cluster.operators[3..];
            let hosts =
                Vec::from_iter(operators.iter().flat_map(|operator| operator.hosts.clone()));
            let reads = self.start_load();
            self.set_paused(&hosts, true);
            self.cluster.processes.advance_time(OUTAGE_DURATION);
            self.set_paused(&hosts, false);
            reads.finish(&mut self.cluster)?;
        }
        Ok(())
    }

    /// Measures reads while `run_activity` runs, with `impaired_hosts` paused if that is selected.
    fn run_round(
        &mut self,
        impaired_hosts: &[HostId],
        run_activity: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (earlier_seek_count, reads) = (self.count_read_seeks(), self.start_load());
        if let Some(Impairment::Paused | Impairment::PausedAfterOutage) = self.options.impairment {
            self.cluster.processes.advance_time(PAUSE_DELAY);
            self.set_paused(impaired_hosts, true);
        }
        run_activity(self)?;
        self.latencies.extend(reads.finish(&mut self.cluster)?);
        self.read_seek_count += self.count_read_seeks() - earlier_seek_count;
        self.set_paused(impaired_hosts, false);
        Ok(())
    }

    fn run_read_round(&mut self) -> Result<()> {
        self.run_outage()?;
        self.run_round(&self.list_impaired_hosts(), |this| {
            this.cluster.processes.advance_time(READ_ROUND_DURATION);
            Ok(())
        })?;
        self.cluster.processes.advance_time(SETTLING_TIME);
        Ok(())
    }

    fn run_rebuild_round(&mut self) -> Result<()> {
        let operator = self.cluster.add_operator(REPLACED_SLOT)?;
        let (id, impaired_hosts) = (operator.id, self.list_impaired_hosts());
        let targets = operator.hosts.clone();
        let previous_hosts = self.cluster.operators[REPLACED_SLOT.to_index()]
            .hosts
            .clone();
        if self.options.party == Party::PreviousOwner {
            self.impair_hosts(&previous_hosts);
        } else {
            previous_hosts
                .iter()
                .try_for_each(|&host| self.cluster.wipe_process(host))?;
        }
        self.cluster.processes.advance_time(SETTLING_TIME);
        self.run_outage()?;
        self.cluster.replace_operator(REPLACED_SLOT, operator)?;
        let start_time = get_elapsed_time();
        self.run_round(&impaired_hosts, |this| {
            let mut helpers = this.cluster.list_nodes();
            helpers.retain(|host| !targets.contains(host));
            let (hosts, total_bytes) = ([&helpers[..], &targets], this.get_slot_size());
            let mut progress = RebuildProgress::start(&this.cluster, &targets);
            let phase = progress.measure_steady_phase(&mut this.cluster, hosts, total_bytes);
            let phase = phase.unwrap_or_default();
            this.steady_bytes += phase.size;
            this.steady_time += phase.duration;
            this.disk_times = Some((phase.helper_time, phase.target_time));
            let progress = Rc::new(RefCell::new(progress));
            let sampled_progress = progress.clone();
            this.cluster.wait_for_status("the rebuild", move |status| {
                sampled_progress.borrow_mut().record_sample();
                find_operator(status, id)
                    .is_some_and(|operator| operator.slot.is_some() && !operator.rebuilding)
            })?;
            this.target_end_times_ms = progress.borrow().list_end_times_ms();
            let duration = get_elapsed_time() - start_time;
            tracing::info!("the rebuild took {duration:?}");
            this.rebuild_time += duration;
            Ok(())
        })?;
        self.target_counters
            .push(sum_counters(&self.cluster, &targets, &REPAIR_CLASSES));
        previous_hosts
            .iter()
            .try_for_each(|&host| self.cluster.wipe_process(host))
    }

    fn run_sequential_reads(&mut self) -> Result<()> {
        let (gateway, count) = (self.cluster.gateways[0], self.data_set.object_count);
        self.latencies = self.read_sequentially(gateway, count / 2..count)?;
        if self.options.activity == Activity::CachedRead {
            self.latencies = self.read_sequentially(gateway, count / 2..count)?;
        }
        Ok(())
    }

    fn read_sequentially(
        &mut self,
        gateway: HostId,
        indices: std::ops::Range<usize>,
    ) -> Result<Vec<Duration>> {
        let data_set = self.data_set.clone();
        self.cluster.run_client(gateway, async move |client| {
            let mut latencies = Vec::new();
            for index in indices {
                // Lets the hedges and cancellations of the previous read end.
                sleep(Duration::from_millis(200)).await;
                let read = data_set
                    .clone()
                    .read_object(client.clone(), index, Instant::now());
                latencies.push(read.await?);
            }
            Ok(latencies)
        })
    }

    fn verify_objects(&mut self) -> Result<()> {
        for host in self.list_impaired_hosts() {
            self.cluster.start_process(host)?;
        }
        self.cluster.processes.advance_time(SETTLING_TIME);
        self.cluster.wait_for_full_redundancy()?;
        let mut keys = self.data_set.list_keys();
        keys.truncate(VERIFIED_BYTES.div_ceil(self.data_set.object_size));
        self.cluster.verify_objects(keys)
    }

    fn compute_figures(mut self, round_count: usize) -> Figures {
        self.latencies.sort();
        let get_percentile_ms = |percent: usize| {
            let index = (self.latencies.len() * percent)
                .div_ceil(100)
                .saturating_sub(1);
            self.latencies
                .get(index)
                .map_or(0.0, |latency| latency.as_secs_f64() * 1e3)
        };
        let compute_rate = |size: f64, duration: Duration| {
            let node_seconds = duration.as_secs_f64() * f64::from(self.options.nodes_per_operator);
            (node_seconds > 0.0).then(|| size / 1e6 / node_seconds)
        };
        let restored_size = round_count as f64 * self.get_slot_size();
        let helpers = &self.cluster.list_nodes()[self.options.nodes_per_operator as usize..];
        let helper_counters = sum_counters(&self.cluster, helpers, &REPAIR_CLASSES);
        let target_counters = self.target_counters.iter().copied().sum();
        let (helper_time_percent, target_time_percent) = self.disk_times.take().unzip();
        Figures {
            helper_time_percent,
            target_time_percent,
            target_end_times_ms: self.target_end_times_ms.clone(),
            rebuild_mb_per_second: compute_rate(restored_size, self.rebuild_time),
            steady_mb_per_second: compute_rate(self.steady_bytes as f64, self.steady_time),
            helper_operations_per_gb: OperationCounts::from_counters(helper_counters),
            target_operations_per_gb: OperationCounts::from_counters(target_counters),
            seeks_per_read: self
                .read_seek_count
                .checked_div(self.latencies.len() as u64),
            round_count,
            read_count: self.latencies.len(),
            failed_read_count: self
                .latencies
                .iter()
                .filter(|latency| **latency == Duration::MAX)
                .count(),
            read_p50_ms: get_percentile_ms(50),
            read_p99_ms: get_percentile_ms(99),
            read_max_ms: get_percentile_ms(100),
            trace_hash: with_world(|world| world.get_trace_hash()),
        }
    }
}
