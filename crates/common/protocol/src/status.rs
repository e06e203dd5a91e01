//! Soft state: reports and summaries that never enter the Raft log.

use coravel_types::{
    CatalogHostId, CommitIndex, DiskHealth, DiskIncarnation, GroupId, HospitalId, MapVersion,
    NodeId, NodeState, SLOT_COUNT, SegmentId, Slot,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub map_version: MapVersion,
    pub disk_incarnation: DiskIncarnation,
    pub disk_health: DiskHealth,
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// The owned groups that the node has reconciled since it started.
    pub groups: Vec<GroupProgress>,
    pub repair: RepairProgress,
    /// Some of the segments counted in `repair.unrecoverable_count`.
    pub unrecoverable_segments: Vec<SegmentId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupProgress {
    pub group: GroupId,
    pub epoch: CommitIndex,
    /// The watermark: the node holds every live segment of the group committed at or before this
    /// index. It decreases when the node finds a damaged projection.
    pub complete_through: CommitIndex,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairProgress {
    /// Includes repairs in flight, and an estimate for index entries not yet listed.
    pub pending_count: u64,
    /// Bytes that have yet to be received, and at least one per pending segment.
    pub pending_bytes: u64,
    pub in_flight_count: u64,
    /// Since the process started.
    pub restored_bytes: u64,
    /// Received bytes, committed or not.
    pub bytes_per_second: u64,
    /// Pending segments that do not have four usable helpers at present.
    pub unrecoverable_count: u64,
}

/// The leader's recent observations. They guide scheduling and prove nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterHints {
    /// Nodes that are known to be down. A new leader lists none until reports are overdue.
    pub down_nodes: BTreeSet<NodeId>,
    /// Nodes whose disk is full or has failed.
    pub unwritable_nodes: BTreeSet<NodeId>,
    /// The lowest watermark of each slot's groups whose owners are up.
    pub slot_watermarks: [CommitIndex; SLOT_COUNT],
}

/// A gateway's finding about one stored projection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultReport {
    pub node: NodeId,
    pub segment: SegmentId,
    pub finding: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// Counts as a fault only if the node's watermark covers the segment.
    Absent,
    DigestMismatch,
    /// Clears an earlier finding.
    Verified,
    /// The node refused or ignored several audits of the projection. Counts like `Absent`, so
    /// not against a node that is down.
    Unreadable,
}

/// The document that `coravel status --json` prints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub writable: bool,
    /// True only if every live segment is known to be on all six current owners.
    pub full_redundancy: bool,
    pub operators: Vec<OperatorStatus>,
    pub nodes: Vec<NodeStatus>,
    pub repair: RepairProgress,
    /// Some of the objects that have an unrecoverable segment.
    pub unrecoverable_objects: Vec<AffectedObject>,
    pub catalog: CatalogStatus,
    pub object_count: u64,
    pub segment_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorStatus {
    pub name: String,
    pub slot: Option<Slot>,
    /// Whether another operator now holds `slot`.
    pub replaced: bool,
    pub reachable: bool,
    /// Whether the operator lacks a live segment committed before it received its slot.
    pub rebuilding: bool,
    pub node_count: u32,
    pub up_node_count: u32,
    /// Projections that a gateway found absent or wrong, since the leader was elected.
    pub audit_failure_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub state: NodeState,
    /// `None` while the node is down.
    pub disk_health: Option<DiskHealth>,
    pub group_count: u32,
    /// Groups that the node no longer owns and has not been released from.
    pub unreleased_group_count: u32,
    pub used_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AffectedObject {
    pub hospital: HospitalId,
    pub bucket: String,
    pub key: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogStatus {
    pub leader: CatalogHostId,
    pub commit_index: CommitIndex,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub host: CatalogHostId,
    pub is_voter: bool,
    pub is_up: bool,
    /// Log entries that the replica lacks.
    pub lag: u64,
}
