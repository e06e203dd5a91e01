//! The cluster map: operators, nodes and the owners of each placement group.

use crate::{
    CatalogHostId, CatalogIncarnation, CertificateChain, CommitIndex, DiskIncarnation, GroupId,
    Identity, NodeId, OperatorId, Revocation, SLOT_COUNT, Slot, SlotGrant,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Identifies one state of the cluster map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapVersion {
    pub incarnation: CatalogIncarnation,
    /// The command that last changed the map.
    pub index: CommitIndex,
}

impl MapVersion {
    /// Returns whether this version includes every change in `other`.
    pub fn includes_version(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.index >= other.index
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorRecord {
    pub name: String,
    /// `None` until the Trust gives the operator a slot. It never changes afterwards.
    pub grant: Option<SlotGrant>,
    /// The command that gave the operator its slot.
    pub granted_at: CommitIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// The node may own placement groups.
    In,
    /// An administrator has moved the node's groups to other nodes.
    Draining,
    /// The node stayed down or its disk failed, and its groups have moved.
    Out,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskHealth {
    Healthy,
    Full,
    Failed,
}

/// What a node states about itself. Only `certificate_chain` is authenticated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRegistration {
    /// `host:port`.
    pub address: String,
    /// The physical machine. A group's six nodes have six different values.
    pub host: String,
    pub capacity_bytes: u64,
    pub disk_incarnation: DiskIncarnation,
    pub certificate_chain: CertificateChain,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub registration: NodeRegistration,
    pub state: NodeState,
}

/// The current owner of one slot of one placement group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub owner: NodeId,
    /// The command that made this assignment.
    pub epoch: CommitIndex,
}

/// The assignments of one placement group, in slot order.
pub type GroupAssignments = [Assignment; SLOT_COUNT];

/// The part of the map that is small enough to send whole with every change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub operators: BTreeMap<OperatorId, OperatorRecord>,
    /// The operator that currently holds each slot.
    pub slot_operators: [Option<OperatorId>; SLOT_COUNT],
    /// `host:port` of each catalog host.
    pub catalog_addresses: BTreeMap<CatalogHostId, String>,
    pub revocations: BTreeSet<Revocation>,
}

/// The catalog's description of the cluster. Slots and keys in it are claims until their
/// signatures have been verified against the Trust's root key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: MapVersion,
    pub membership: Membership,
    pub nodes: BTreeMap<NodeId, Arc<NodeRecord>>,
    /// Indexed by `GroupId`. Empty until the first placement; the length is fixed afterwards.
    pub groups: Vec<GroupAssignments>,
    /// Earlier owners that have not been released, newest first.
    pub previous_owners: BTreeMap<(GroupId, Slot), Vec<NodeId>>,
}

/// The difference between two versions of the map. In the lists, `None` removes an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapDelta {
    pub base: MapVersion,
    pub version: MapVersion,
    membership: Option<Membership>,
    nodes: Vec<(NodeId, Option<Arc<NodeRecord>>)>,
    /// Changed groups, then appended groups in ascending order.
    groups: Vec<(GroupId, GroupAssignments)>,
    previous_owners: Changes<(GroupId, Slot), Vec<NodeId>>,
}

type Changes<K, V> = Vec<(K, Option<V>)>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a map delta from {base:?} does not apply to the map at {version:?}")]
pub struct DeltaMismatch {
    pub base: MapVersion,
    pub version: MapVersion,
}

impl ClusterMap {
    pub fn is_revoked(&self, identity: Identity) -> bool {
        let mut revocations = self.membership.revocations.iter();
        revocations.any(|revocation| revocation.covers_identity(identity))
    }

    pub fn get_assignment(&self, group: GroupId, slot: Slot) -> Option<Assignment> {
        self.groups
            .get(usize::from(group.0))
            .map(|group| group[slot.to_index()])
    }

    pub fn get_owner(&self, group: GroupId, slot: Slot) -> Option<NodeId> {
        self.get_assignment(group, slot)
            .map(|assignment| assignment.owner)
    }

    pub fn get_previous_owners(&self, group: GroupId, slot: Slot) -> &[NodeId] {
        self.previous_owners
            .get(&(group, slot))
            .map_or(&[], Vec::as_slice)
    }

    /// Yields the nodes that may hold the slot's projections: the owner, then previous owners.
    pub fn list_sources(&self, group: GroupId, slot: Slot) -> impl Iterator<Item = NodeId> {
        let previous_owners = self.get_previous_owners(group, slot).iter().copied();
        self.get_owner(group, slot)
            .into_iter()
            .chain(previous_owners)
    }

    pub fn list_groups(&self) -> impl Iterator<Item = (GroupId, &GroupAssignments)> {
        (0..=u16::MAX).map(GroupId).zip(&self.groups)
    }

    /// Returns the unverified slot grant of `operator`.
    pub fn get_grant(&self, operator: OperatorId) -> Option<&SlotGrant> {
        self.membership.operators.get(&operator)?.grant.as_ref()
    }

    /// Returns the delta that turns this map into `newer`.
    pub fn compute_delta(&self, newer: &Self) -> MapDelta {
        let changed_groups = newer
            .list_groups()
            .filter(|(id, group)| self.groups.get(usize::from(id.0)) != Some(group));
        MapDelta {
            base: self.version,
            version: newer.version,
            membership: (self.membership != newer.membership).then(|| newer.membership.clone()),
            nodes: compute_changes(&self.nodes, &newer.nodes),
            groups: changed_groups.map(|(id, group)| (id, *group)).collect(),
            previous_owners: compute_changes(&self.previous_owners, &newer.previous_owners),
        }
    }

    /// Applies `delta`. On an error the map is unchanged.
    pub fn apply_delta(&mut self, delta: MapDelta) -> Result<(), DeltaMismatch> {
        let group_count = self.groups.len();
        let appended_indexes = (delta.groups.iter().map(|(id, _)| usize::from(id.0)))
            .filter(|&index| index >= group_count);
        let is_contiguous = appended_indexes
            .zip(group_count..)
            .all(|(index, next)| index == next);
        if delta.base != self.version || !is_contiguous {
            return Err(DeltaMismatch {
                base: delta.base,
                version: self.version,
            });
        }
        self.version = delta.version;
        if let Some(membership) = delta.membership {
            self.membership = membership;
        }
        apply_changes(&mut self.nodes, delta.nodes);
        apply_changes(&mut self.previous_owners, delta.previous_owners);
        for (id, group) in delta.groups {
            match self.groups.get_mut(usize::from(id.0)) {
                Some(existing) => *existing = group,
                None => self.groups.push(group),
            }
        }
        Ok(())
    }
}

fn compute_changes<K: Ord + Copy, V: PartialEq + Clone>(
    older: &BTreeMap<K, V>,
    newer: &BTreeMap<K, V>,
) -> Changes<K, V> {
    let removed = older
        .keys()
        .filter(|key| !newer.contains_key(key))
        .map(|key| (*key, None));
    let changed = newer
        .iter()
        .filter(|(key, value)| older.get(key) != Some(value));
    removed
        .chain(changed.map(|(key, value)| (*key, Some(value.clone()))))
        .collect()
}

fn apply_changes<K: Ord, V>(entries: &mut BTreeMap<K, V>, changes: Changes<K, V>) {
    for (key, value) in changes {
        match value {
            Some(value) => entries.insert(key, value),
            None => entries.remove(&key),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_map(index: u64, group_count: u16) -> ClusterMap {
        let owner = NodeId {
            operator: OperatorId(1),
            index: index as u32,
        };
        let epoch = CommitIndex(index);
        ClusterMap {
            version: MapVersion {
                index: epoch,
                ..MapVersion::default()
            },
            groups: vec![[Assignment { owner, epoch }; SLOT_COUNT]; group_count.into()],
            previous_owners: [((GroupId(index as u16), Slot::ALL[0]), vec![owner])].into(),
            ..ClusterMap::default()
        }
    }

    #[test]
    fn delta_applies_only_to_its_base() {
        let mut map = ClusterMap::default();
        for newer in [build_map(1, 0), build_map(2, 4), build_map(3, 4)] {
            let delta = map.compute_delta(&newer);
            map.apply_delta(delta.clone()).unwrap();
            assert_eq!(map, newer);
            assert!(map.apply_delta(delta).is_err());
        }
    }
}
