//! The memory of a cluster's nodes, in their processes and in their sockets.

use anyhow::Result;
use coravel_cluster_tests::TestCluster;
use coravel_devcluster::Role;
use std::collections::HashSet;

#[derive(Clone, Copy, Debug)]
pub struct NodeMemory {
    pub resident_bytes: u64,
    /// The send and receive queues at both ends of every connection to a node.
    socket_bytes: u64,
}

impl NodeMemory {
    pub fn select_larger(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |it| it.resident_bytes + it.socket_bytes)
    }

    pub fn print_per_repair(self, idle_bytes: u64, repair_count: usize) {
        let to_kibibytes = |size: u64| size as f64 / 1024.0 / repair_count as f64;
        eprintln!(
            "  peak memory per repair: {:.0} KiB resident and {:.1} KiB in sockets",
            to_kibibytes(self.resident_bytes.saturating_sub(idle_bytes)),
            to_kibibytes(self.socket_bytes)
        );
    }
}

pub fn measure_node_memory(cluster: &TestCluster) -> Result<NodeMemory> {
    let mut nodes = cluster.list_usage();
    nodes.retain(|(process, _)| process.role == Role::Node);
    let addresses: HashSet<_> = nodes.iter().map(|(it, _)| it.listen_address).collect();
    let sockets = procfs::net::tcp()?.into_iter().filter(|socket| {
        addresses.contains(&socket.local_address) || addresses.contains(&socket.remote_address)
    });
    Ok(NodeMemory {
        resident_bytes: nodes.iter().map(|(_, usage)| usage.rss_bytes).sum(),
        socket_bytes: sockets
            .map(|it| u64::from(it.rx_queue) + u64::from(it.tx_queue))
            .sum(),
    })
}
