//! The leader's soft state, as far as plans depend on it.

use crate::monitor::GroupCoverage;
use coravel_types::{CatalogHostId, GroupId, NodeId, SlotSet};
use std::collections::{BTreeMap, BTreeSet};

/// The default describes a cluster without a fault.
#[derive(Clone, Debug, Default)]
pub struct ClusterHealth {
    /// Nodes that are down or whose disk has failed.
    pub unavailable_nodes: BTreeSet<NodeId>,
    /// Used plus free bytes, for each node that reports them.
    pub disk_bytes: BTreeMap<NodeId, u64>,
    /// What each node stores, plus what it has reported that it still has to copy.
    pub used_bytes: BTreeMap<NodeId, u64>,
    /// The groups that each node has gained since it came up, and that its report does not name yet.
    pub unreported_groups: BTreeMap<NodeId, Vec<GroupId>>,
    /// Each node's `NodeReport::offered_bytes`.
    pub offered_bytes: BTreeMap<NodeId, Vec<(GroupId, u64)>>,
    /// Nodes that have been healthy for `mark_in_delay`, in which they and the other nodes of their
    /// hosts could list their `unassigned_groups`.
    pub stable_nodes: BTreeSet<NodeId>,
    /// Limits the moves of a rebalancing, as it does those of a mark-out. `None` stands for 100.
    pub max_fill_percent: Option<u8>,
    /// The owners of a group without an entry hold all of its segments.
    pub group_coverages: BTreeMap<GroupId, GroupCoverage>,
    /// The slots that may have projections which `group_coverages` does not show.
    pub unreported_slots: SlotSet,
    /// The hosts of Raft's voters; two sets during a change. A replaced host may still be one.
    pub voter_sets: Vec<BTreeSet<CatalogHostId>>,
    /// Hosts of the map or of `voter_sets` that are down or do not vote.
    pub unavailable_hosts: BTreeSet<CatalogHostId>,
}
