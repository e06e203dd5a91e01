//! Assigns placement groups to the nodes of one slot at a time.
//!
//! Groups are apportioned to nodes in proportion to weight by the Sainte-Laguë method, and
//! visited in a pseudorandom order that differs between slots and epochs.

mod slot_planner;

use coravel_catalog_state::{GroupSummaries, ensure_valid};
use coravel_protocol::command::Refusal;
use coravel_types::{
    Assignment, ClusterMap, CommitIndex, GroupId, Identity, NodeId, NodeState, SLOT_COUNT, Slot,
};
use slot_planner::SlotPlanner;
use std::collections::{BTreeMap, BTreeSet};

/// The parameters of one command's placement changes.
#[derive(Clone, Copy)]
pub(crate) struct Placement<'a> {
    pub epoch: CommitIndex,
    pub allow_shared_hosts: bool,
    pub summaries: &'a GroupSummaries,
}

/// Bounds the data that a plan copies to each node.
pub(crate) struct CopyLimits {
    pub max_fill_percent: u128,
    /// The estimated size of one slot of each group.
    pub group_bytes: Vec<u128>,
    /// A lower bound of that size.
    pub min_group_bytes: Vec<u128>,
    /// A node without an entry receives no group.
    pub nodes: BTreeMap<NodeId, NodeCopyLimit>,
}

pub(crate) struct NodeCopyLimit {
    pub capacity_bytes: u128,
    /// What the node stores once it has copied its groups.
    pub required_bytes: u128,
    /// What it may copy in addition.
    pub free_bytes: u128,
    /// The node may own this many groups regardless of `free_bytes`, as far as their
    /// `min_group_bytes` fit in `max_free_bytes`.
    pub exempt_group_count: usize,
    /// An upper bound of the space that is left on the node's disk.
    pub max_free_bytes: u128,
    /// The part of each group of another owner that is already deducted from `free_bytes`.
    pub stored_bytes: BTreeMap<usize, u128>,
    /// Whether the node copies data only to take it off a host that has another slot of it.
    pub is_deferred: bool,
}

/// The owners of one group in slot order; `None` during the first placement.
type GroupOwners = [Option<NodeId>; SLOT_COUNT];

impl Placement<'_> {
    pub fn create_groups(self, map: &mut ClusterMap, group_count: usize) -> Result<(), Refusal> {
        let mut slots = Vec::new();
        for slot in Slot::ALL {
            let nodes = list_eligible_nodes(map, slot);
            ensure_valid!(!nodes.is_empty(), "slot {slot} has no registered node");
            let hosts = nodes.iter().map(|node| &map.nodes[node].registration.host);
            slots.push((hosts.collect::<BTreeSet<_>>().len(), slot, nodes));
        }
        // The slot with the fewest hosts has the fewest ways to avoid a shared host.
        slots.sort();
        let mut owners = vec![[None; SLOT_COUNT]; group_count];
        for (_, slot, nodes) in slots {
            let mut planner = SlotPlanner::new(self, map, &owners, slot, &nodes);
            planner.assign_pending_groups()?;
            planner.balance_nodes();
            for (group, node) in planner.list_owners() {
                owners[group][slot.to_index()] = Some(node);
            }
        }
        let build_assignment = |owner: Option<NodeId>| Assignment {
            owner: owner.expect("assign_pending_groups assigns every group"),
            epoch: self.epoch,
        };
        map.groups = owners
            .iter()
            .map(|group| group.map(build_assignment))
            .collect();
        Ok(())
    }

    /// Moves the groups of `slot` whose owners are not eligible and satisfy `is_evacuated`, and no
    /// others. Fails unless all of them fit within `limits`.
    pub fn evacuate_nodes(
        self,
        map: &mut ClusterMap,
        slot: Slot,
        limits: CopyLimits,
        is_evacuated: impl Fn(NodeId) -> bool,
    ) -> Result<(), Refusal> {
        let mut planner = self.build_planner(map, slot, limits);
        planner.pending_groups.retain(|&group| {
            let owner = map.groups[group][slot.to_index()].owner;
            !is_eligible(map, slot, owner) && is_evacuated(owner)
        });
        planner.assign_pending_groups()?;
        self.store_owners(map, slot, &planner);
        Ok(())
    }

    /// Balances `slot` as far as `limits` allow. Before that, nodes get the groups that they store
    /// from before a restore, and groups leave the hosts that store another of their slots.
    pub fn rebalance_slot(self, map: &mut ClusterMap, slot: Slot, limits: CopyLimits) {
        let mut planner = self.build_planner(map, slot, limits);
        planner.assign_pending_groups_to_holders();
        planner.move_owned_groups(|planner, _, group| planner.find_holder(group));
        planner.move_owned_groups(SlotPlanner::find_recipient_on_unused_host);
        planner.assign_placeable_groups();
        planner.balance_nodes();
        self.store_owners(map, slot, &planner);
    }

    fn build_planner(self, map: &ClusterMap, slot: Slot, limits: CopyLimits) -> SlotPlanner {
        let owners: Vec<GroupOwners> = map
            .groups
            .iter()
            .map(|group| group.map(|assignment| Some(assignment.owner)))
            .collect();
        let mut planner =
            SlotPlanner::new(self, map, &owners, slot, &list_eligible_nodes(map, slot));
        planner.apply_limits(limits);
        planner
    }

    fn store_owners(self, map: &mut ClusterMap, slot: Slot, planner: &SlotPlanner) {
        for (group, owner) in planner.list_owners() {
            self.move_group(map, GroupId(group as u16), slot, owner);
        }
    }

    /// A node that loses a group becomes its newest previous owner (I9), unless it is revoked.
    pub fn move_group(self, map: &mut ClusterMap, group: GroupId, slot: Slot, owner: NodeId) {
        let assignment = &mut map.groups[usize::from(group.0)][slot.to_index()];
        if assignment.owner == owner {
            return;
        }
        let epoch = self.epoch;
        let old_owner = std::mem::replace(assignment, Assignment { owner, epoch }).owner;
        let mut previous_owners = map
            .previous_owners
            .remove(&(group, slot))
            .unwrap_or_default();
        previous_owners.insert(0, old_owner);
        previous_owners.retain(|&node| node != owner && !map.is_revoked(Identity::Node(node)));
        if !previous_owners.is_empty() {
            map.previous_owners.insert((group, slot), previous_owners);
        }
    }
}

fn is_eligible(map: &ClusterMap, slot: Slot, node: NodeId) -> bool {
    map.membership.slot_operators[slot.to_index()] == Some(node.operator)
        && map.nodes[&node].state == NodeState::In
        && !map.is_revoked(Identity::Node(node))
}

fn list_eligible_nodes(map: &ClusterMap, slot: Slot) -> Vec<NodeId> {
    map.nodes
        .keys()
        .copied()
        .filter(|node| is_eligible(map, slot, *node))
        .collect()
}
