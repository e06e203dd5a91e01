//! The memory of a cluster's nodes, in their processes and in the kernel's socket buffers.

use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::TestCluster;
use coravel_devcluster::Role;

/// Over all five parties.
const MAX_KIBIBYTES_PER_REPAIR: f64 = 1024.0;
/// Includes what an idle node takes.
const MAX_NODE_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug)]
pub struct NodeMemory {
    pub resident_bytes: u64,
    largest_node_bytes: u64,
    /// The pages charged to TCP on the whole machine, so an upper bound for the cluster.
    socket_bytes: u64,
}

impl NodeMemory {
    pub fn select_larger(self, other: Self) -> Self {
        Self {
            largest_node_bytes: self.largest_node_bytes.max(other.largest_node_bytes),
            ..std::cmp::max_by_key(self, other, |usage| {
                usage.resident_bytes + usage.socket_bytes
            })
        }
    }

    pub fn check_size_per_node(self) -> Result<()> {
        let node_mebibytes = self.largest_node_bytes >> 20;
        eprintln!("  peak memory of a node: {node_mebibytes} MiB resident");
        ensure!(
            self.largest_node_bytes <= MAX_NODE_BYTES,
            "a node takes {node_mebibytes} MiB, expected at most {}",
            MAX_NODE_BYTES >> 20
        );
        Ok(())
    }

    pub fn check_size_per_repair(self, idle_bytes: u64, repair_count: usize) -> Result<()> {
        let [resident, sockets] = [
            self.resident_bytes.saturating_sub(idle_bytes),
            self.socket_bytes,
        ]
        .map(|size| size as f64 / 1024.0 / repair_count as f64);
        eprintln!(
            "  peak memory per repair: {resident:.0} KiB resident and {sockets:.1} KiB in sockets"
        );
        // `sockets` also counts other tests that run at the same time.
        ensure!(
            resident < MAX_KIBIBYTES_PER_REPAIR,
            "a repair takes {resident:.0} KiB, expected less than {MAX_KIBIBYTES_PER_REPAIR}"
        );
        Ok(())
    }
}

pub fn measure_node_memory(cluster: &TestCluster) -> Result<NodeMemory> {
    let mut nodes = cluster.list_usage();
    nodes.retain(|(process, _)| process.role == Role::Node);
    let statistics = std::fs::read_to_string("/proc/net/sockstat")?;
    let page_count: u64 = statistics
        .lines()
        .find(|line| line.starts_with("TCP:"))
        .and_then(|line| line.split_once(" mem ")?.1.parse().ok())
        .context("/proc/net/sockstat has no TCP page count")?;
    Ok(NodeMemory {
        resident_bytes: nodes.iter().map(|(_, usage)| usage.rss_bytes).sum(),
        largest_node_bytes: nodes
            .iter()
            .map(|(_, usage)| usage.rss_bytes)
            .max()
            .unwrap_or(0),
        socket_bytes: page_count * procfs::page_size(),
    })
}
