//! The nodes that grant the catalog's lease, and their quorums.
//!
//! A lease quorum and a fence quorum of one roster share two slots, and a node in each. So they
//! share an honest node even if one operator lies.

use coravel_types::{ClusterMap, DiskIncarnation, Identity, NodeId, NodeState, SLOT_COUNT};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// The slots in a quorum of either kind.
pub const QUORUM_SLOT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuorumKind {
    /// At least half of the nodes in each of four slots.
    Lease,
    /// More than half of the nodes in each of four slots.
    Fence,
}

/// The `In` nodes of each slot. A node with another disk has lost its promises, and is no member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Roster(#[n(0)] pub [BTreeMap<NodeId, DiskIncarnation>; SLOT_COUNT]);

impl Roster {
    pub fn from_map(map: &ClusterMap) -> Self {
        Self(map.membership.slot_operators.map(|operator| {
            let nodes = operator.into_iter();
            nodes
                .flat_map(|operator| map.list_operator_nodes(operator))
                .filter(|(id, node)| {
                    node.state == NodeState::In && !map.is_revoked(Identity::Node(*id))
                })
                .map(|(id, node)| (id, node.registration.disk_incarnation))
                .collect()
        }))
    }

    /// Returns the value that a quorum of `kind` reaches: the greatest `v` such that the members with
    /// `get_value` of at least `v` are a quorum. `None` if those that have a value are no quorum.
    pub fn find_quorum_value<T: Ord + Copy>(
        &self,
        kind: QuorumKind,
        get_value: impl Fn(NodeId, DiskIncarnation) -> Option<T>,
    ) -> Option<T> {
        let slot_values = self.0.iter().filter_map(|members| {
            let min_count = match kind {
                QuorumKind::Lease => members.len().div_ceil(2).max(1),
                QuorumKind::Fence => members.len() / 2 + 1,
            };
            let values = members
                .iter()
                .filter_map(|(&node, &disk)| get_value(node, disk));
            select_nth_greatest(values.collect(), min_count)
        });
        select_nth_greatest(slot_values.collect(), QUORUM_SLOT_COUNT)
    }
}

/// `rank` is 1 for the maximum.
fn select_nth_greatest<T: Ord + Copy>(mut values: Vec<T>, rank: usize) -> Option<T> {
    let index = values.len().checked_sub(rank)?;
    Some(*values.select_nth_unstable(index).1)
}

/// The roster in force. During a change, a quorum must be one of both rosters, as in Raft.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Rosters {
    #[n(0)]
    pub current: Roster,
    #[n(1)]
    pub next: Option<Roster>,
}

impl Rosters {
    pub fn list_rosters(&self) -> impl Iterator<Item = &Roster> {
        std::iter::once(&self.current).chain(&self.next)
    }

    /// `Roster::find_quorum_value` for a joint quorum.
    pub fn find_quorum_value<T: Ord + Copy>(
        &self,
        kind: QuorumKind,
        get_value: impl Fn(NodeId, DiskIncarnation) -> Option<T>,
    ) -> Option<T> {
        let rosters = self.list_rosters();
        let values = rosters.map(|roster| roster.find_quorum_value(kind, &get_value));
        values.min().flatten()
    }
}
