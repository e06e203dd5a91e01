//! Tells a few busy nodes, which a write can avoid, from an overload of the cluster. No I/O.

use coravel_types::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// A node counts as busy for this long after it has refused an upload.
const BUSY_DURATION: Duration = Duration::from_secs(1);
/// Other groups are no remedy once one node in this many is busy.
const BUSY_NODE_DIVISOR: usize = 4;

/// The time of each node's last refusal.
#[derive(Default)]
pub(crate) struct BusyNodes(BTreeMap<NodeId, Instant>);

impl BusyNodes {
    /// Records that `nodes` have refused a segment. Returns whether a cluster of `node_count` nodes
    /// is overloaded.
    pub fn record_refusal(&mut self, nodes: &[NodeId], node_count: usize, now: Instant) -> bool {
        self.0.retain(|_, time| now - *time < BUSY_DURATION);
        self.0.extend(nodes.iter().map(|&node| (node, now)));
        self.0.len() * BUSY_NODE_DIVISOR >= node_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::build_node;

    #[test]
    fn few_busy_nodes_are_an_overload_only_of_a_small_cluster() {
        let (mut busy_nodes, start) = (BusyNodes::default(), Instant::now());
        let mut record_pair = |index, node_count, now| {
            let nodes = [build_node(0, index), build_node(1, index)];
            busy_nodes.record_refusal(&nodes, node_count, now)
        };
        assert!(record_pair(0, 6, start));
        let results = [0, 0, 0, 1, 2].map(|index| record_pair(index, 24, start));
        assert_eq!(results, [false, false, false, false, true]);
        assert!(!record_pair(2, 24, start + BUSY_DURATION));
    }
}
