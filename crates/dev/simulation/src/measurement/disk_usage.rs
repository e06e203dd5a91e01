//! What a rebuild asks of the disks, and its rate between its start and its tail.

use crate::cluster::Cluster;
use crate::engine::{HostId, get_elapsed_time};
use coravel_disk::DeviceCounters;
use coravel_types::WorkClass;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The steady phase lies between these shares of a rebuild's bytes.
const STEADY_SHARES: [f64; 2] = [0.1, 0.8];
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// The operations of class `Repair`, per GB that they transferred.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OperationCounts {
    pub requests: u64,
    pub seeks: u64,
    pub flushes: u64,
}

pub fn sum_counters(cluster: &Cluster, hosts: &[HostId], class: WorkClass) -> DeviceCounters {
    let disks = hosts.iter().filter_map(|&host| cluster.get_disk(host));
    disks.map(|disk| disk.get_class_counters(class)).sum()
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

/// Records when the targets' written bytes pass `STEADY_SHARES` of the rebuild.
pub struct SteadyPhase {
    targets: Vec<HostId>,
    total_bytes: f64,
}

impl SteadyPhase {
    pub fn new(targets: Vec<HostId>, total_bytes: f64) -> Self {
        Self {
            targets,
            total_bytes,
        }
    }

    /// Advances the time to the end of the phase. Returns its bytes and its duration, or `None`
    /// if the targets restore nothing for `IDLE_TIMEOUT`.
    pub fn wait_for_end(&self, cluster: &mut Cluster) -> Option<(u64, Duration)> {
        let (start_bytes, start_time) = self.wait_for_share(cluster, STEADY_SHARES[0])?;
        let (end_bytes, end_time) = self.wait_for_share(cluster, STEADY_SHARES[1])?;
        Some((end_bytes - start_bytes, end_time - start_time))
    }

    fn wait_for_share(&self, cluster: &mut Cluster, share: f64) -> Option<(u64, Duration)> {
        let (mut size, mut grown_at) = (0, get_elapsed_time());
        while (size as f64) < share * self.total_bytes {
            cluster.processes.advance_time(SAMPLE_INTERVAL);
            let count = |class| sum_counters(cluster, &self.targets, class).written_bytes;
            // Urgent repairs run as reads.
            let new_size = count(WorkClass::Repair) + count(WorkClass::Read);
            if new_size > size {
                (size, grown_at) = (new_size, get_elapsed_time());
            } else if get_elapsed_time() > grown_at + IDLE_TIMEOUT {
                return None;
            }
        }
        Some((size, get_elapsed_time()))
    }
}
