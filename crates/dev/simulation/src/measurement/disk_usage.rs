//! What a rebuild asks of the disks, and its rate between its start and its tail.

use crate::cluster::Cluster;
use crate::engine::{HostId, get_elapsed_time};
use coravel_disk::{DeviceCounters, SimulatedDisk};
use coravel_types::WorkClass;
use serde::{Deserialize, Serialize};
use std::iter::zip;
use std::time::Duration;

/// The steady phase lies between these shares of a rebuild's bytes.
const STEADY_SHARES: [f64; 2] = [0.1, 0.8];
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

pub const REPAIR_CLASSES: [WorkClass; 2] = [WorkClass::PriorityRepair, WorkClass::Repair];

/// The operations of `REPAIR_CLASSES`, per GB that they transferred.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OperationCounts {
    pub requests: u64,
    pub seeks: u64,
    pub flushes: u64,
}

pub fn sum_counters(cluster: &Cluster, hosts: &[HostId], classes: &[WorkClass]) -> DeviceCounters {
    let disks = hosts.iter().filter_map(|&host| cluster.get_disk(host));
    disks
        .flat_map(|disk| classes.iter().map(|&class| disk.get_class_counters(class)))
        .sum()
}

impl OperationCounts {
    pub fn from_counters(counters: DeviceCounters) -> Option<Self> {
        let size = counters.read_bytes + counters.written_bytes;
        let scale = |count: u64| (count * 1_000_000_000).checked_div(size);
        Some(Self {
            requests: scale(counters.read_count + counters.write_count)?,
            seeks: scale(counters.seek_count)?,
            flushes: scale(counters.flush_count)?,
        })
    }
}

/// The shares of some disks' time, in percent, that one class of requests took.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ClassTime {
    pub seek: f64,
    pub transfer: f64,
    pub flush: f64,
}

/// Where the time of some disks went. The limit on requests per second counts as idle time.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DiskTime {
    pub read: ClassTime,
    pub upload: ClassTime,
    pub repair: ClassTime,
    pub idle: f64,
    /// Of the busiest disk.
    pub min_idle: f64,
}

/// The seconds of seeks, transfers and flushes of one disk, by class.
type BusySeconds = [[f64; 3]; WorkClass::ALL.len()];

fn read_busy_seconds(disk: &SimulatedDisk) -> BusySeconds {
    let timing = disk.get_timing().expect("every node's disk has a timing");
    WorkClass::ALL.map(|class| {
        let counters = disk.get_class_counters(class);
        [
            counters.seek_count as f64 * timing.seek_time.as_secs_f64(),
            (counters.read_bytes + counters.written_bytes) as f64 / timing.bytes_per_second as f64,
            counters.flush_count as f64 * timing.flush_time.as_secs_f64(),
        ]
    })
}

/// Measures the time of some disks from its creation.
struct DiskTimer {
    disks: Vec<(SimulatedDisk, BusySeconds)>,
    start_time: Duration,
}

impl DiskTimer {
    fn start(cluster: &Cluster, hosts: &[HostId]) -> Self {
        let disks = hosts.iter().filter_map(|&host| cluster.get_disk(host));
        Self {
            disks: Vec::from_iter(disks.map(|disk| (disk.clone(), read_busy_seconds(disk)))),
            start_time: get_elapsed_time(),
        }
    }

    fn finish(self) -> DiskTime {
        let seconds = (get_elapsed_time() - self.start_time).as_secs_f64();
        let (mut sums, mut max_busy_seconds) = (BusySeconds::default(), 0.0_f64);
        for (disk, start) in &self.disks {
            let end = read_busy_seconds(disk);
            let changes = zip(end.as_flattened(), start.as_flattened());
            let changes = changes.map(|(end, start)| end - start);
            max_busy_seconds = max_busy_seconds.max(changes.clone().sum());
            zip(sums.as_flattened_mut(), changes).for_each(|(sum, change)| *sum += change);
        }
        let to_percent = |part: f64| (1000.0 * part / seconds.max(f64::EPSILON)).round() / 10.0;
        let disk_count = self.disks.len() as f64;
        let to_class_time = |classes: &[WorkClass]| {
            let [seek, transfer, flush] = std::array::from_fn(|index| {
                let parts = classes.iter().map(|&class| sums[class as usize][index]);
                parts.sum::<f64>() / disk_count
            });
            ClassTime {
                seek: to_percent(seek),
                transfer: to_percent(transfer),
                flush: to_percent(flush),
            }
        };
        DiskTime {
            read: to_class_time(&[WorkClass::Read]),
            upload: to_class_time(&[WorkClass::Upload]),
            repair: to_class_time(&REPAIR_CLASSES),
            idle: to_percent(seconds - sums.as_flattened().iter().sum::<f64>() / disk_count),
            min_idle: to_percent(seconds - max_busy_seconds),
        }
    }
}

/// The part of a rebuild between `STEADY_SHARES` of its bytes.
#[derive(Default)]
pub struct SteadyPhase {
    pub size: u64,
    pub duration: Duration,
    pub helper_time: DiskTime,
    pub target_time: DiskTime,
}

/// Follows the bytes that the targets of a rebuild write.
pub struct RebuildProgress {
    /// Each target's disk, with its written bytes and the time at which they last grew.
    targets: Vec<(SimulatedDisk, u64, Duration)>,
    start_time: Duration,
}

impl RebuildProgress {
    pub fn start(cluster: &Cluster, targets: &[HostId]) -> Self {
        let disks = targets.iter().filter_map(|&host| cluster.get_disk(host));
        let start_time = get_elapsed_time();
        Self {
            targets: Vec::from_iter(disks.map(|disk| (disk.clone(), 0, start_time))),
            start_time,
        }
    }

    /// Returns the bytes that all targets have written, and when the last of them were.
    pub fn record_sample(&mut self) -> (u64, Duration) {
        let (mut total_size, mut last_time) = (0, self.start_time);
        for (disk, size, grown_at) in &mut self.targets {
            let count_bytes = |class| disk.get_class_counters(class).written_bytes;
            let new_size = REPAIR_CLASSES.map(count_bytes).iter().sum();
            if new_size > *size {
                (*size, *grown_at) = (new_size, get_elapsed_time());
            }
            (total_size, last_time) = (total_size + *size, last_time.max(*grown_at));
        }
        (total_size, last_time)
    }

    /// Returns the time from the start to each target's last write so far, in ascending order.
    pub fn list_end_times_ms(&self) -> Vec<u128> {
        let times = self.targets.iter().map(|target| target.2 - self.start_time);
        let mut times = Vec::from_iter(times.map(|time| time.as_millis()));
        times.sort_unstable();
        times
    }

    /// Advances the time to the end of the steady phase of a rebuild of `total_bytes`. Returns
    /// `None` if the targets restore nothing for `IDLE_TIMEOUT`.
    pub fn measure_steady_phase(
        &mut self,
        cluster: &mut Cluster,
        [helpers, targets]: [&[HostId]; 2],
        total_bytes: f64,
    ) -> Option<SteadyPhase> {
        let start_size = self.wait_for_size(cluster, STEADY_SHARES[0] * total_bytes)?;
        let start_time = get_elapsed_time();
        let timers = [helpers, targets].map(|hosts| DiskTimer::start(cluster, hosts));
        let end_size = self.wait_for_size(cluster, STEADY_SHARES[1] * total_bytes)?;
        let [helper_time, target_time] = timers.map(DiskTimer::finish);
        Some(SteadyPhase {
            size: end_size - start_size,
            duration: get_elapsed_time() - start_time,
            helper_time,
            target_time,
        })
    }

    fn wait_for_size(&mut self, cluster: &mut Cluster, min_size: f64) -> Option<u64> {
        loop {
            cluster.processes.advance_time(SAMPLE_INTERVAL);
            let (size, grown_at) = self.record_sample();
            if size as f64 >= min_size {
                return Some(size);
            } else if get_elapsed_time() > grown_at + IDLE_TIMEOUT {
                return None;
            }
        }
    }
}
