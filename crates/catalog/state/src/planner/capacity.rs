//! Approved capacities, which bound each node's share of its slot (I17), and whether data fits.

use super::health::ClusterHealth;
use super::membership::get_node_mut;
use super::{Draft, tracks_unassigned_groups};
use crate::error::ensure_valid;
use crate::map_store::find_held_slot;
use crate::placement::{CopyLimits, NodeCopyLimit};
use coravel_protocol::command::Refusal;
use coravel_types::{GroupId, NodeId, NodeRecord, NodeState, OperatorId, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Without an administrator, a node is approved for at most this multiple of its operator's median.
const MAX_MEDIAN_MULTIPLE: u64 = 2;
/// An estimate of one projection's header and block rounding.
const PROJECTION_OVERHEAD_BYTES: u128 = 4096;
/// `live_bytes` is that of the shortest slot. The longest has about 1% more.
const LONGEST_SLOT_PERCENT: u128 = 102;

/// The estimated space that one node needs.
#[derive(Default)]
struct NodeUsage {
    owned_bytes: u128,
    /// The size of each unreleased or unassigned group.
    stored_bytes: BTreeMap<usize, u128>,
    /// The part of `stored_bytes` that no release frees.
    unassigned_bytes: u128,
}

impl NodeUsage {
    fn sum_bytes(&self) -> u128 {
        self.owned_bytes + self.stored_bytes.values().sum::<u128>()
    }
}

impl Draft<'_> {
    pub(super) fn list_nodes_in(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        (self.map.list_operator_nodes(operator)).filter(|(_, node)| node.state == NodeState::In)
    }

    /// Uses the lower median, which one node of two cannot raise.
    pub(super) fn compute_approval_limit(&self, operator: OperatorId) -> u64 {
        let mut nodes: Vec<_> = self.list_nodes_in(operator).collect();
        if nodes.is_empty() {
            nodes.extend(self.map.list_operator_nodes(operator));
        }
        let mut capacities: Vec<_> = (nodes.iter())
            .map(|(_, node)| node.get_approved_bytes())
            .collect();
        capacities.sort_unstable();
        let median = capacities.get(capacities.len().saturating_sub(1) / 2);
        median.map_or(u64::MAX, |bytes| bytes.saturating_mul(MAX_MEDIAN_MULTIPLE))
    }

    /// Fixes the capacities of an operator that is about to receive its slot's groups.
    pub(super) fn approve_initial_capacities(&mut self, operator: OperatorId) {
        let limit = self.compute_approval_limit(operator);
        for (id, node) in &mut self.map.nodes {
            if id.operator == operator && node.approved_bytes.is_none() {
                let capacity_bytes = node.registration.capacity_bytes;
                Arc::make_mut(node).approved_bytes = Some(capacity_bytes.min(limit));
            }
        }
    }

    pub(super) fn approve_capacity(
        &mut self,
        id: NodeId,
        bytes: u64,
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        ensure_valid!(bytes > 0, "capacity_bytes must be positive");
        get_node_mut(&mut self.map, id)?.approved_bytes = Some(bytes);
        self.rebalance_operator(id.operator, health);
        Ok(())
    }

    pub fn rebalance_operator(&mut self, operator: OperatorId, health: &ClusterHealth) {
        // Only in a restored catalog does the monitor give a node its share as soon as it is up.
        let unavailable_nodes = match tracks_unassigned_groups(self.view) {
            true => &health.unavailable_nodes,
            false => &BTreeSet::new(),
        };
        self.rebalance_available_nodes(operator, health, unavailable_nodes);
    }

    /// Moves groups only as far as they fit, and none to `unavailable_nodes`.
    pub(super) fn rebalance_available_nodes(
        &mut self,
        operator: OperatorId,
        health: &ClusterHealth,
        unavailable_nodes: &BTreeSet<NodeId>,
    ) {
        let Some(slot) = find_held_slot(&self.map, operator) else {
            return;
        };
        let mut usages = self.estimate_usages(operator, slot);
        let max_load = self.find_max_load(slot);
        let max_fill_percent = u128::from(health.max_fill_percent.unwrap_or(100));
        let build_limit = |id| {
            let usage = usages.remove(&id).unwrap_or_default();
            let capacity_bytes = self.get_capacity(id, health);
            let used_bytes = self.estimate_used_bytes(id, health).unwrap_or(0);
            // The estimate is too high for small objects, so a node may always reach the load that
            // one already has, unless its disk lacks the space for the live bytes alone.
            let usable_bytes = capacity_bytes.saturating_sub(usage.unassigned_bytes);
            let exempt_group_count = max_load.map_or(0, |(numerator, denominator)| {
                (numerator * usable_bytes / denominator).div_ceil(2)
            });
            let limit = NodeCopyLimit {
                free_bytes: (capacity_bytes * max_fill_percent / 100)
                    .saturating_sub(usage.sum_bytes().max(used_bytes)),
                exempt_group_count: exempt_group_count.try_into().unwrap_or(usize::MAX),
                max_free_bytes: (capacity_bytes + self.estimate_released_bytes(id, slot, health))
                    .saturating_sub(used_bytes),
                stored_bytes: usage.stored_bytes,
                is_deferred: tracks_unassigned_groups(self.view)
                    && !health.stable_nodes.contains(&id),
            };
            (id, limit)
        };
        let nodes = (self.list_nodes_in(operator).map(|(id, _)| id))
            .filter(|id| !unavailable_nodes.contains(id));
        let limits = CopyLimits {
            nodes: nodes.map(build_limit).collect(),
            group_bytes: (self.map.list_groups())
                .map(|(group, _)| self.estimate_group_bytes(group))
                .collect(),
            min_group_bytes: (self.map.list_groups())
                .map(|(group, _)| self.view.state.groups.get(group).live_bytes.into())
                .collect(),
        };
        (self.get_placement()).rebalance_slot(&mut self.map, slot, limits);
    }

    /// Returns the greatest `(2 * group_count - 1) / capacity_bytes` of the slot's owners before this
    /// change, as a numerator and a denominator. Ignores owners whose `live_bytes` exceed their capacity.
    fn find_max_load(&self, slot: Slot) -> Option<(u128, u128)> {
        let state = &self.view.state;
        let mut totals = BTreeMap::<NodeId, (u128, u128)>::new();
        for (group, assignments) in state.map.list_groups() {
            let owner = assignments[slot.to_index()].owner;
            let (group_count, live_bytes) = totals.entry(owner).or_default();
            *group_count += 1;
            *live_bytes += u128::from(state.groups.get(group).live_bytes);
        }
        let loads = totals
            .iter()
            .filter_map(|(id, &(group_count, live_bytes))| {
                let capacity_bytes = u128::from(state.map.nodes[id].registration.capacity_bytes);
                (live_bytes <= capacity_bytes).then_some((2 * group_count - 1, capacity_bytes))
            });
        loads.max_by(|left, right| (left.0 * right.1).cmp(&(right.0 * left.1)))
    }

    fn get_capacity(&self, id: NodeId, health: &ClusterHealth) -> u128 {
        let disk_bytes = health.disk_bytes.get(&id).copied().unwrap_or(u64::MAX);
        u128::from(disk_bytes.min(self.map.nodes[&id].registration.capacity_bytes))
    }

    fn estimate_group_bytes(&self, group: GroupId) -> u128 {
        let summary = self.view.state.groups.get(group);
        u128::from(summary.live_bytes) * LONGEST_SLOT_PERCENT / 100
            + u128::from(summary.live_count) * PROJECTION_OVERHEAD_BYTES
    }

    /// Returns what node `id` will store once it has copied the groups that it already owns.
    fn estimate_used_bytes(&self, id: NodeId, health: &ClusterHealth) -> Option<u128> {
        let groups = health.unreported_groups.get(&id).into_iter().flatten();
        let group_bytes: u128 = groups.map(|&group| self.estimate_group_bytes(group)).sum();
        Some(u128::from(*health.used_bytes.get(&id)?) + group_bytes)
    }

    fn estimate_usages(&self, operator: OperatorId, slot: Slot) -> BTreeMap<NodeId, NodeUsage> {
        let mut usages = BTreeMap::<NodeId, NodeUsage>::new();
        for (group, assignments) in self.map.list_groups() {
            let group_bytes = self.estimate_group_bytes(group);
            let owner = assignments[slot.to_index()].owner;
            usages.entry(owner).or_default().owned_bytes += group_bytes;
            // Otherwise two full nodes could each wait for the other to copy its unreleased groups.
            for &id in self.map.get_previous_owners(group, slot) {
                let usage = usages.entry(id).or_default();
                usage.stored_bytes.insert(group.0.into(), group_bytes);
            }
        }
        for (id, node) in self.map.list_operator_nodes(operator) {
            for (&group, &segment_count) in node.registration.unassigned_groups.iter().flatten() {
                if self.map.list_sources(group, slot).all(|node| node != id) {
                    let live_count = u128::from(self.view.state.groups.get(group).live_count);
                    let stored_bytes = self.estimate_group_bytes(group)
                        * live_count.min(segment_count.into())
                        / live_count.max(1);
                    let usage = usages.entry(id).or_default();
                    usage.stored_bytes.insert(group.0.into(), stored_bytes);
                    usage.unassigned_bytes += stored_bytes;
                }
            }
        }
        usages
    }

    /// Returns the size of the live projections that node `id` keeps until their owner confirms them.
    /// It either gains their groups, or deletes them as the new owner copies them.
    fn estimate_released_bytes(&self, id: NodeId, slot: Slot, health: &ClusterHealth) -> u128 {
        let state = &self.view.state;
        (health.offered_bytes.get(&id).into_iter().flatten())
            .filter(|(group, _)| state.map.list_sources(*group, slot).all(|node| node != id))
            .map(|&(group, size_bytes)| {
                let live_bytes = state.groups.get(group).live_bytes;
                self.estimate_group_bytes(group) * u128::from(size_bytes.min(live_bytes))
                    / u128::from(live_bytes.max(1))
            })
            .sum()
    }

    /// Fails if a node of `operator` that gains a group cannot hold all its groups, unreleased ones
    /// included, or its `used_bytes` and the data that it gains, in `max_fill_percent` of its capacity.
    pub(super) fn check_data_fits(
        &self,
        operator: OperatorId,
        health: &ClusterHealth,
        max_fill_percent: u8,
    ) -> Result<(), Refusal> {
        let Some(slot) = find_held_slot(&self.map, operator) else {
            return Ok(());
        };
        let usages = self.estimate_usages(operator, slot);
        let old_usages = Draft::new(self.view).estimate_usages(operator, slot);
        // The data that a node gains may then be part of `used_bytes`, or exist nowhere.
        let is_restored = tracks_unassigned_groups(self.view);
        let compute_required_bytes = |id: NodeId| {
            let estimated_bytes = usages[&id].sum_bytes();
            let old_bytes = old_usages.get(&id).map_or(0, NodeUsage::sum_bytes);
            match self.estimate_used_bytes(id, health) {
                Some(used_bytes) if estimated_bytes > old_bytes && !is_restored => {
                    let live_bytes = old_bytes + self.estimate_released_bytes(id, slot, health);
                    estimated_bytes + used_bytes.saturating_sub(live_bytes)
                }
                _ => estimated_bytes,
            }
        };
        let mut loads = BTreeMap::<NodeId, (u128, bool)>::new();
        for (group, assignments) in self.map.list_groups() {
            let owner = assignments[slot.to_index()].owner;
            let (_, gains_group) =
                (loads.entry(owner)).or_insert_with(|| (compute_required_bytes(owner), false));
            *gains_group |= self.view.state.map.get_owner(group, slot) != Some(owner);
        }
        let get_capacity = |id: &NodeId| self.get_capacity(*id, health);
        for (id, &(required_bytes, gains_group)) in &loads {
            ensure_valid!(
                !gains_group
                    || required_bytes * 100 <= get_capacity(id) * u128::from(max_fill_percent),
                "the data does not fit: node {id} would need {required_bytes} bytes, unreleased \
                 groups included, and has a capacity of {}, of which it may fill \
                 {max_fill_percent}%; slot {slot} needs {} bytes, and its {} owners would have {}",
                get_capacity(id),
                loads.values().map(|(bytes, _)| bytes).sum::<u128>(),
                loads.len(),
                loads.keys().map(get_capacity).sum::<u128>()
            );
        }
        Ok(())
    }
}
