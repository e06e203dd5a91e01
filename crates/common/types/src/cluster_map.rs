//! The cluster map: operators, nodes and the owners of each placement group.

use crate::{
    CatalogHostId, CatalogIncarnation, CertificateChain, CommitIndex, DiskIncarnation,
    FeatureLevel, GroupId, Identity, NodeId, OperatorId, Revocation, SLOT_COUNT, SignedRevocation,
    Slot, SlotGrant,
};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Identifies one state of the cluster map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MapVersion {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    /// The command that last changed the map.
    #[n(1)]
    pub index: CommitIndex,
}

impl MapVersion {
    /// Returns whether this version includes every change in `other`.
    pub fn includes_version(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.index >= other.index
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct OperatorRecord {
    #[n(0)]
    pub name: String,
    /// `None` until the Trust gives the operator a slot. It never changes afterwards.
    #[n(1)]
    pub grant: Option<SlotGrant>,
    /// The command that gave the operator its slot.
    #[n(2)]
    pub granted_at: CommitIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum NodeState {
    /// The node may own placement groups.
    #[n(0)]
    In,
    /// An administrator has moved the node's groups to other nodes.
    #[n(1)]
    Draining,
    /// The node stayed down or its disk failed, and its groups have moved.
    #[n(2)]
    Out,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum DiskHealth {
    #[n(0)]
    Healthy,
    #[n(1)]
    Full,
    #[n(2)]
    Failed,
}

/// What a node states about itself. Only `certificate_chain` is authenticated.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NodeRegistration {
    /// `host:port`.
    #[n(0)]
    pub address: String,
    /// The physical machine. A group's six nodes have six different values.
    #[n(1)]
    pub host: String,
    #[n(2)]
    pub capacity_bytes: u64,
    #[n(3)]
    pub disk_incarnation: DiskIncarnation,
    #[n(4)]
    pub certificate_chain: CertificateChain,
    /// Where the file system of `data_dir` is mounted, unless that is `/`. From
    /// `FeatureLevel::STRICT_RECOVERY`.
    #[n(5)]
    pub mount_point: Option<String>,
    /// The segment count of each group that the node stores from before a catalog restore, without
    /// being its source. The map has it from feature level 5.
    #[n(6)]
    pub unassigned_groups: Option<BTreeMap<GroupId, u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NodeRecord {
    #[n(0)]
    pub registration: NodeRegistration,
    #[n(1)]
    pub state: NodeState,
    /// The greatest capacity that counts in placement, which the node cannot change (I17). `None`
    /// until its operator receives groups, and in records of format version 1.
    #[n(2)]
    pub approved_bytes: Option<u64>,
}

impl NodeRecord {
    pub fn get_approved_bytes(&self) -> u64 {
        self.approved_bytes
            .unwrap_or(self.registration.capacity_bytes)
    }

    /// Returns the value to which the node's share of its slot is proportional.
    pub fn get_weight(&self) -> u64 {
        self.get_approved_bytes()
            .min(self.registration.capacity_bytes)
    }
}

/// The current owner of one slot of one placement group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Assignment {
    #[n(0)]
    pub owner: NodeId,
    /// The command that made this assignment.
    #[n(1)]
    pub epoch: CommitIndex,
}

/// The assignments of one placement group, in slot order.
pub type GroupAssignments = [Assignment; SLOT_COUNT];

/// The part of the map that is small enough to send whole with every change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Membership {
    #[n(0)]
    pub operators: BTreeMap<OperatorId, OperatorRecord>,
    /// The operator that currently holds each slot.
    #[n(1)]
    pub slot_operators: [Option<OperatorId>; SLOT_COUNT],
    /// `host:port` of each catalog host.
    #[n(2)]
    pub catalog_addresses: BTreeMap<CatalogHostId, String>,
    #[n(3)]
    pub revocations: BTreeSet<Revocation>,
    /// Hosts that have been replaced.
    #[cbor(n(10), default)]
    pub former_catalog_hosts: BTreeSet<CatalogHostId>,
    /// Those of `revocations` that the root key signed: all but the ones from format version 1.
    #[cbor(n(11), default)]
    pub signed_revocations: BTreeSet<SignedRevocation>,
    #[cbor(n(12), default)]
    pub feature_level: FeatureLevel,
    /// The host that has replaced each former one. `None`, which is not encoded, until the first
    /// replacement at `FeatureLevel::STRICT_RECOVERY`.
    #[n(13)]
    pub catalog_successors: Option<BTreeMap<CatalogHostId, CatalogHostId>>,
}

/// The catalog's description of the cluster. Slots and keys in it are claims until their
/// signatures have been verified against the Trust's root key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ClusterMap {
    #[n(0)]
    pub version: MapVersion,
    #[n(1)]
    pub membership: Membership,
    #[cbor(n(2), with = "shared_records")]
    pub nodes: BTreeMap<NodeId, Arc<NodeRecord>>,
    /// Indexed by `GroupId`. Empty until the first placement; the length is fixed afterwards.
    #[n(3)]
    pub groups: Vec<GroupAssignments>,
    /// Earlier owners that have not been released, newest first.
    #[n(4)]
    pub previous_owners: BTreeMap<(GroupId, Slot), Vec<NodeId>>,
    /// In a node's map (see [`crate::NodeMapFilter`]), this replaces `groups`, which is empty.
    #[n(5)]
    pub node_groups: Option<BTreeMap<GroupId, GroupAssignments>>,
}

/// The difference between two versions of the map. In the lists, `None` removes an entry.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MapDelta {
    #[n(0)]
    pub base: MapVersion,
    #[n(1)]
    pub version: MapVersion,
    #[cbor(n(2), decode_with = "crate::tagged::decode_strictly")]
    pub membership: Option<Membership>,
    #[n(3)]
    pub nodes: Changes<NodeId, NodeRecord>,
    /// Changed groups, then appended groups in ascending order.
    #[n(4)]
    pub groups: Vec<(GroupId, GroupAssignments)>,
    #[n(5)]
    pub previous_owners: Changes<(GroupId, Slot), Vec<NodeId>>,
}

type Changes<K, V> = Vec<(K, Option<V>)>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a map delta from {base:?} does not apply to the map at {version:?}")]
pub struct DeltaMismatch {
    pub base: MapVersion,
    pub version: MapVersion,
}

impl MapDelta {
    /// Returns `None` if the delta leaves the membership unchanged.
    pub fn get_feature_level(&self) -> Option<FeatureLevel> {
        self.membership
            .as_ref()
            .map(|membership| membership.feature_level)
    }
}

impl ClusterMap {
    pub fn is_revoked(&self, identity: Identity) -> bool {
        let mut revocations = self.membership.revocations.iter();
        revocations.any(|revocation| revocation.covers_identity(identity))
    }

    pub fn is_node_map(&self) -> bool {
        self.node_groups.is_some()
    }

    pub fn get_assignments(&self, group: GroupId) -> Option<&GroupAssignments> {
        match &self.node_groups {
            Some(groups) => groups.get(&group),
            None => self.groups.get(usize::from(group.0)),
        }
    }

    pub fn get_assignment(&self, group: GroupId, slot: Slot) -> Option<Assignment> {
        Some(self.get_assignments(group)?[slot.to_index()])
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

    /// Returns a node on `host` that is a source of `group` in a slot other than `slot`.
    pub fn find_other_slot_on_host(
        &self,
        group: GroupId,
        slot: Slot,
        host: &str,
    ) -> Option<NodeId> {
        let other_slots = Slot::ALL.into_iter().filter(|&other| other != slot);
        other_slots
            .flat_map(|other| self.list_sources(group, other))
            .find(|id| {
                self.nodes
                    .get(id)
                    .is_some_and(|node| node.registration.host == host)
            })
    }

    pub fn list_operator_nodes(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        let [first, last] = [0, u32::MAX].map(|index| NodeId { operator, index });
        let nodes = self.nodes.range(first..=last);
        nodes.map(|(&id, node)| (id, &**node))
    }

    /// Yields groups in ascending order. In a node's map, an ID is not a position.
    pub fn list_groups(&self) -> impl Iterator<Item = (GroupId, &GroupAssignments)> {
        let node_groups = self.node_groups.iter().flatten();
        let node_groups = node_groups.map(|(&group, assignments)| (group, assignments));
        (0..=u16::MAX)
            .map(GroupId)
            .zip(&self.groups)
            .chain(node_groups)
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
            nodes: compute_changes(&self.nodes, &newer.nodes)
                .into_iter()
                .map(|(id, record)| (id, record.map(Arc::unwrap_or_clone)))
                .collect(),
            groups: changed_groups.map(|(id, group)| (id, *group)).collect(),
            previous_owners: compute_changes(&self.previous_owners, &newer.previous_owners),
        }
    }

    /// Applies `delta`. On an error the map is unchanged.
    pub fn apply_delta(&mut self, delta: MapDelta) -> Result<(), DeltaMismatch> {
        let group_count = self.groups.len();
        let appended_indexes = delta
            .groups
            .iter()
            .map(|(id, _)| usize::from(id.0))
            .filter(|&index| index >= group_count);
        let is_contiguous = appended_indexes
            .zip(group_count..)
            .all(|(index, next)| index == next);
        if delta.base != self.version || !(is_contiguous || self.is_node_map()) {
            return Err(DeltaMismatch {
                base: delta.base,
                version: self.version,
            });
        }
        self.version = delta.version;
        if let Some(membership) = delta.membership {
            self.membership = membership;
        }
        let nodes = delta
            .nodes
            .into_iter()
            .map(|(id, record)| (id, record.map(Arc::new)));
        apply_changes(&mut self.nodes, nodes);
        apply_changes(&mut self.previous_owners, delta.previous_owners);
        if let Some(groups) = &mut self.node_groups {
            groups.extend(delta.groups);
            return Ok(());
        }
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

fn apply_changes<K: Ord, V>(
    entries: &mut BTreeMap<K, V>,
    changes: impl IntoIterator<Item = (K, Option<V>)>,
) {
    for (key, value) in changes {
        match value {
            Some(value) => entries.insert(key, value),
            None => entries.remove(&key),
        };
    }
}

/// Encodes `ClusterMap::nodes` as a map of plain records.
mod shared_records {
    use super::*;
    use crate::tagged::DecodeError;
    use minicbor::encode::{Error as EncodeError, Write};
    use minicbor::{Decoder, Encoder};

    pub fn encode<C, W: Write>(
        nodes: &BTreeMap<NodeId, Arc<NodeRecord>>,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        encoder.map(nodes.len() as u64)?;
        nodes
            .iter()
            .try_for_each(|(id, record)| encoder.encode(id)?.encode(&**record)?.ok())
    }

    pub fn decode<C>(
        decoder: &mut Decoder<'_>,
        _: &mut C,
    ) -> Result<BTreeMap<NodeId, Arc<NodeRecord>>, DecodeError> {
        decoder
            .map_iter()?
            .map(|entry| entry.map(|(id, record)| (id, Arc::new(record))))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tagged;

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

    #[test]
    fn delta_with_an_unknown_kind_of_revocation_is_refused() {
        let mut newer = build_map(1, 0);
        let revocation = Revocation::Operator(OperatorId(0x7777_7777));
        newer.membership.revocations.insert(revocation);
        let mut bytes = tagged::encode_value(&ClusterMap::default().compute_delta(&newer));
        let known = tagged::encode_value(&revocation);
        let offset = bytes
            .windows(known.len())
            .position(|window| window == known);
        bytes[offset.unwrap() + 1] = 23;
        let error = tagged::decode_value::<MapDelta>(&bytes).unwrap_err();
        assert!(
            error.to_string().contains("unknown enum variant 23"),
            "{error}"
        );
    }
}
