//! The one rule by which groups move: a node receives a group only if the greater of its reported
//! and its estimated usage, plus what it lacks of that group, is within its fill limit.

use super::group_size::StripeSample;
use super::health::ClusterHealth;
use super::{MapEdit, tracks_unassigned_groups};
use crate::placement::{CopyLimits, NodeCopyLimit};
use coravel_catalog_state::{find_held_slot, list_stopping_nodes};
use coravel_protocol::command::Refusal;
use coravel_types::{GroupId, NodeId, OperatorId, Slot};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FillLimit {
    /// For a drain or a replacement, which an administrator has requested.
    Capacity,
    MaxFillPercent,
}

/// The estimated space that one node needs.
#[derive(Default)]
struct NodeUsage {
    owned_bytes: u128,
    /// The part of `owned_bytes` that this edit has added, which no report includes.
    gained_bytes: u128,
    /// What the node stores of each group that it does not own.
    stored_bytes: BTreeMap<usize, u128>,
    /// The part of `stored_bytes` that no release frees.
    unassigned_bytes: u128,
    /// The part of `stored_bytes` that only the node's report names.
    offered_bytes: u128,
}

impl MapEdit<'_> {
    pub fn rebalance_operator(&mut self, operator: OperatorId, health: &ClusterHealth) {
        // Only in a restored catalog does the monitor give a node its share as soon as it is up.
        let unavailable_nodes = if tracks_unassigned_groups(self.view) {
            &health.unavailable_nodes
        } else {
            &BTreeSet::new()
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
        let mut limits = self.build_limits(slot, health, FillLimit::MaxFillPercent, true);
        limits.nodes.retain(|id, _| !unavailable_nodes.contains(id));
        self.get_placement()
            .rebalance_slot(&mut self.map, slot, limits);
    }

    /// Moves all groups of the ineligible owners that satisfy `is_evacuated` to available nodes of
    /// `operator`, or fails.
    pub(super) fn evacuate_slot(
        &mut self,
        operator: OperatorId,
        health: &ClusterHealth,
        fill_limit: FillLimit,
        is_evacuated: impl Fn(NodeId) -> bool,
    ) -> Result<(), Refusal> {
        let Some(slot) = find_held_slot(&self.map, operator) else {
            return Ok(());
        };
        let mut limits = self.build_limits(slot, health, fill_limit, false);
        limits
            .nodes
            .retain(|id, _| !health.unavailable_nodes.contains(id));
        self.get_placement()
            .evacuate_nodes(&mut self.map, slot, limits, is_evacuated)
    }

    /// Returns how much each `In` node of `slot` may copy by a decision of the monitor.
    pub fn compute_copy_limits(&self, slot: Slot, health: &ClusterHealth) -> CopyLimits {
        self.build_limits(slot, health, FillLimit::MaxFillPercent, false)
    }

    fn build_limits(
        &self,
        slot: Slot,
        health: &ClusterHealth,
        fill_limit: FillLimit,
        is_rebalancing: bool,
    ) -> CopyLimits {
        let operator = self.map.membership.slot_operators[slot.to_index()];
        let is_restored = tracks_unassigned_groups(self.view);
        let max_load = self.find_max_load(slot).filter(|_| is_rebalancing);
        let max_fill_percent = u128::from(match fill_limit {
            FillLimit::Capacity => 100,
            FillLimit::MaxFillPercent => health.max_fill_percent.unwrap_or(100),
        });
        let mut usages = self.estimate_usages(slot, health);
        let build_limit = |(id, _)| {
            let usage = usages.remove(&id).unwrap_or_default();
            let capacity_bytes = self.get_capacity(id, health);
            // After a restore below level 7, the data that a node gains may be part of `used_bytes`.
            let used_bytes = self
                .estimate_used_bytes(id, slot, health)
                .filter(|_| !is_restored || fill_limit != FillLimit::Capacity)
                .map_or(0, |used_bytes| used_bytes + usage.gained_bytes);
            let estimated_bytes =
                usage.owned_bytes + usage.stored_bytes.values().sum::<u128>() - usage.offered_bytes;
            // The estimate is too high for small objects, so a rebalancing may give a node the load
            // that one already has, unless its disk lacks the space for the live bytes alone.
            let usable_bytes = capacity_bytes.saturating_sub(usage.unassigned_bytes);
            let exempt_group_count = max_load.map_or(0, |(numerator, denominator)| {
                (numerator * usable_bytes / denominator).div_ceil(2)
            });
            let required_bytes = estimated_bytes.max(used_bytes);
            let limit = NodeCopyLimit {
                capacity_bytes,
                required_bytes,
                free_bytes: (capacity_bytes * max_fill_percent / 100)
                    .saturating_sub(required_bytes),
                exempt_group_count: exempt_group_count.try_into().unwrap_or(usize::MAX),
                max_free_bytes: capacity_bytes.saturating_sub(used_bytes),
                stored_bytes: usage.stored_bytes,
                is_deferred: is_rebalancing && is_restored && !health.stable_nodes.contains(&id),
            };
            (id, limit)
        };
        let nodes = operator.into_iter().flat_map(|id| self.list_nodes_in(id));
        // The admission of a maintenance holds only for the groups that the host owned then.
        let stopping_nodes = list_stopping_nodes(&self.map, &self.maintenance_nodes);
        let nodes = nodes.filter(|(id, _)| !stopping_nodes.contains(id));
        let groups = || self.map.list_groups().map(|(group, _)| group);
        CopyLimits {
            max_fill_percent,
            nodes: nodes.map(build_limit).collect(),
            group_bytes: groups()
                .map(|group| self.estimate_group_bytes(group, slot))
                .collect(),
            min_group_bytes: groups()
                .map(|group| self.view.state.groups.get(group).live_bytes.into())
                .collect(),
        }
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

    fn estimate_group_bytes(&self, group: GroupId, slot: Slot) -> u128 {
        let summary = self.view.state.groups.get(group);
        let sample = (self.stripe_sample).get_or_init(|| StripeSample::read(self.view));
        sample.estimate_stored_bytes(summary.live_count, summary.live_bytes, slot)
    }

    /// Returns what node `id` will store once it has copied the groups that it already owns.
    fn estimate_used_bytes(&self, id: NodeId, slot: Slot, health: &ClusterHealth) -> Option<u128> {
        let groups = health.unreported_groups.get(&id).into_iter().flatten();
        let group_bytes: u128 = groups
            .map(|&group| self.estimate_group_bytes(group, slot))
            .sum();
        Some(u128::from(*health.used_bytes.get(&id)?) + group_bytes)
    }

    fn estimate_usages(&self, slot: Slot, health: &ClusterHealth) -> BTreeMap<NodeId, NodeUsage> {
        let (state, mut usages) = (&self.view.state, BTreeMap::<NodeId, NodeUsage>::new());
        for (group, assignments) in self.map.list_groups() {
            let group_bytes = self.estimate_group_bytes(group, slot);
            let owner = assignments[slot.to_index()].owner;
            let usage = usages.entry(owner).or_default();
            usage.owned_bytes += group_bytes;
            if state.map.list_sources(group, slot).all(|id| id != owner) {
                usage.gained_bytes += group_bytes;
            }
            // Otherwise two full nodes could each wait for the other to copy its unreleased groups.
            for &id in self.map.get_previous_owners(group, slot) {
                let usage = usages.entry(id).or_default();
                usage.stored_bytes.insert(group.0.into(), group_bytes);
            }
        }
        let operator = self.map.membership.slot_operators[slot.to_index()];
        for (id, node) in operator
            .into_iter()
            .flat_map(|id| self.map.list_operator_nodes(id))
        {
            let usage = usages.entry(id).or_default();
            // Returns the size of `part` of `total` of a group of which the node is no source.
            let estimate_part = |group, part: u64, total: u64| {
                self.map.get_owner(group, slot)?;
                let is_source = self.map.list_sources(group, slot).any(|node| node == id);
                let scaled_bytes =
                    self.estimate_group_bytes(group, slot) * u128::from(part.min(total));
                (!is_source).then_some(scaled_bytes / u128::from(total.max(1)))
            };
            for (&group, &count) in node.registration.unassigned_groups.iter().flatten() {
                if let Some(size) =
                    estimate_part(group, count.into(), state.groups.get(group).live_count)
                {
                    usage.stored_bytes.insert(group.0.into(), size);
                    usage.unassigned_bytes += size;
                }
            }
            for &(group, bytes) in health.offered_bytes.get(&id).into_iter().flatten() {
                if let Some(size) = estimate_part(group, bytes, state.groups.get(group).live_bytes)
                {
                    let stored_bytes = usage.stored_bytes.entry(group.0.into()).or_default();
                    usage.offered_bytes += size.saturating_sub(*stored_bytes);
                    *stored_bytes = size.max(*stored_bytes);
                }
            }
        }
        usages
    }
}
