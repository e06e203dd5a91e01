//! Soft state: reports and summaries that never enter the Raft log.

use crate::events::{Loss, LossStatus};
use crate::gaps::GroupGaps;
use crate::process::ProcessSummary;
use crate::query::IndexCursor;
use coravel_types::{
    CatalogHostId, CatalogIncarnation, CommitIndex, DiskHealth, DiskIncarnation, FeatureLevel,
    GroupId, HospitalId, MapVersion, NodeId, NodeState, OperatorId, SLOT_COUNT, SegmentId, Slot,
    SlotSet,
};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The most `IncompleteGroup::missing_segments` in one report.
pub const MAX_MISSING_SEGMENT_COUNT: usize = 128;
/// The most `NodeReport::seen_indexes`.
pub const MAX_SEEN_INCARNATION_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NodeReport {
    #[n(0)]
    pub map_version: MapVersion,
    #[n(1)]
    pub disk_incarnation: DiskIncarnation,
    #[n(2)]
    pub disk_health: DiskHealth,
    #[n(3)]
    pub used_bytes: u64,
    #[n(4)]
    pub free_bytes: u64,
    /// The owned groups that the node has reconciled since it started.
    #[n(5)]
    pub groups: Vec<GroupProgress>,
    #[n(6)]
    pub repair: RepairProgress,
    /// Some of the segments counted in `repair.unrecoverable_count`.
    #[n(7)]
    pub unrecoverable_segments: Vec<SegmentId>,
    #[n(8)]
    pub incomplete_groups: Vec<IncompleteGroup>,
    /// Random for each start of the process. It reveals two processes with one identity.
    #[n(9)]
    pub boot_id: u64,
    /// The highest commit index that the node has seen in each of the last catalog incarnations.
    #[cbor(n(10), default)]
    pub seen_indexes: Vec<(CatalogIncarnation, CommitIndex)>,
    /// Groups that the node stores without being their source, as after a catalog restore, and that
    /// their owners have not confirmed yet.
    #[cbor(n(11), default)]
    pub offered_group_count: u32,
    #[cbor(n(12), default)]
    pub moving_groups: Vec<MovingGroup>,
    /// Those of `unrecoverable_segments` for which the node could not reach four helpers, and no
    /// helper has failed otherwise.
    #[cbor(n(13), default)]
    pub unattempted_segments: Vec<SegmentId>,
    /// The size of the live projections that the node stores of each group that it offers, or that
    /// it is released from, until the owner confirms them. Release 0.5.0 omits the latter.
    #[cbor(n(14), default)]
    pub offered_bytes: Vec<(GroupId, u64)>,
    /// The highest feature level that the node has seen in a map.
    #[cbor(n(15), default)]
    pub max_feature_level: FeatureLevel,
    /// In every other group of `groups`, the node has listed nothing above its watermark. Release
    /// 0.6.0 neither sends nor reads this field. It uses `unrecoverable_segments`,
    /// `incomplete_groups`, `moving_groups` and `unattempted_segments`, which are empty from
    /// `FeatureLevel::TICKETS_AND_LEASES`.
    #[cbor(n(16), decode_with = "coravel_types::tagged::decode_strictly")]
    pub gaps: Option<Vec<GroupGaps>>,
}

/// For release 0.6.0. What a source of a moving slot holds of the live segments that it may have
/// acknowledged: those through `epoch` for a previous owner, and the later ones for the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MovingGroup {
    #[n(0)]
    pub group: GroupId,
    /// Of the current owner's assignment.
    #[n(1)]
    pub epoch: CommitIndex,
    /// The node has looked for those segments through this index.
    #[n(2)]
    pub listed_through: CommitIndex,
    /// It holds all of them through this index.
    #[n(3)]
    pub complete_through: CommitIndex,
    /// The first and the last commit of those that its slot acknowledged, and that it lacks.
    #[n(4)]
    pub lost_range: Option<(CommitIndex, CommitIndex)>,
}

/// For release 0.6.0. A group in which the node lacks, or may lack, a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct IncompleteGroup {
    #[n(0)]
    pub group: GroupId,
    /// The node holds every live segment through this index, except `missing_segments`. `None` if
    /// it cannot name all that it lacks.
    #[n(1)]
    pub listed_through: Option<CommitIndex>,
    #[n(2)]
    pub missing_segments: Vec<SegmentId>,
    // Field 3 is reserved.
    /// The highest commit index of a segment that the node's slot has acknowledged, and that the node
    /// has found missing since the group was last complete.
    #[n(4)]
    #[serde(default)]
    pub last_lost_at: Option<CommitIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GroupProgress {
    #[n(0)]
    pub group: GroupId,
    #[n(1)]
    pub epoch: CommitIndex,
    /// The watermark: the node holds every live segment of the group committed at or before this
    /// index. It decreases when the node finds a damaged projection.
    #[n(2)]
    pub complete_through: CommitIndex,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RepairProgress {
    /// Includes repairs in flight, and an estimate for index entries not yet listed.
    #[n(0)]
    pub pending_count: u64,
    /// Bytes that have yet to be received, and at least one per pending segment.
    #[n(1)]
    pub pending_bytes: u64,
    #[n(2)]
    pub in_flight_count: u64,
    /// Since the process started.
    #[n(3)]
    pub restored_bytes: u64,
    /// Received bytes, committed or not.
    #[n(4)]
    pub bytes_per_second: u64,
    /// In a node's report, pending segments that do not have four usable helpers at present. In the
    /// status, at least `unreadable_segment_count`, but 0 while `lacks_lease` is set.
    #[n(5)]
    pub unrecoverable_count: u64,
}

/// The leader's recent observations. They guide scheduling and prove nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ClusterHints {
    /// Nodes that are known to be down. A new leader lists none until reports are overdue.
    #[n(0)]
    pub down_nodes: BTreeSet<NodeId>,
    /// Nodes whose disk is full or has failed.
    #[n(1)]
    pub unwritable_nodes: BTreeSet<NodeId>,
    /// The lowest watermark of each slot's groups whose owners are up.
    #[n(2)]
    pub slot_watermarks: [CommitIndex; SLOT_COUNT],
    #[cbor(n(3), default)]
    pub slot_progress: Box<[SlotProgress; SLOT_COUNT]>,
    /// Those of `unwritable_nodes` whose disk has failed or stalled.
    #[cbor(n(4), default)]
    pub failed_nodes: BTreeSet<NodeId>,
    /// Nodes that are behind, and may lack what they acknowledged through this index.
    #[cbor(n(5), default)]
    pub refilling_nodes: BTreeMap<NodeId, CommitIndex>,
    /// The most bytes per projection of consecutive small segments that may share a group.
    #[cbor(n(6), default)]
    pub max_run_size: u64,
}

impl ClusterHints {
    /// Returns a lower bound of the watermark of `group` in `slot`, if its owner is up.
    pub fn get_watermark(&self, group: GroupId, slot: Slot) -> CommitIndex {
        let lowest = self.slot_watermarks[slot.to_index()];
        let progress = &self.slot_progress[slot.to_index()];
        if progress.lagging_groups.contains(&group) {
            lowest
        } else {
            lowest.max(progress.watermark)
        }
    }
}

/// Separates the groups that hold a slot's lowest watermark back from the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SlotProgress {
    /// The lowest watermark of the groups whose owners are up, other than `lagging_groups`.
    #[n(0)]
    pub watermark: CommitIndex,
    #[n(1)]
    pub lagging_groups: BTreeSet<GroupId>,
}

/// A gateway's finding about one stored projection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct FaultReport {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub segment: SegmentId,
    #[n(2)]
    pub finding: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum Finding {
    /// Counts as a fault only if the node's watermark covers the segment.
    #[n(0)]
    Absent,
    #[n(1)]
    DigestMismatch,
    /// Clears an earlier finding.
    #[n(2)]
    Verified,
    /// The node refused or ignored several audits of the projection. Counts like `Absent`, so
    /// not against a node that is down.
    #[n(3)]
    Unreadable,
}

/// The document that `coravel status --json` prints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct ClusterStatus {
    #[n(0)]
    pub writable: bool,
    /// True only if every live segment is known to be on all six current owners.
    #[n(1)]
    pub full_redundancy: bool,
    #[n(2)]
    pub operators: Vec<OperatorStatus>,
    #[n(3)]
    pub nodes: Vec<NodeStatus>,
    #[n(4)]
    pub repair: RepairProgress,
    /// Some of the objects that have an unrecoverable segment.
    #[n(5)]
    pub unrecoverable_objects: Vec<AffectedObject>,
    #[n(6)]
    pub catalog: CatalogStatus,
    #[n(7)]
    pub object_count: u64,
    #[n(8)]
    pub segment_count: u64,
    /// True only if no live segment is unreadable or unverified.
    #[n(9)]
    pub readable: bool,
    /// Element `n` counts the live segments that are known to have `n` reachable projections.
    #[n(10)]
    pub segments_by_reachable_projections: [u64; SLOT_COUNT + 1],
    /// The age of the oldest commit that is not known to be on all six current owners, or 0.
    #[n(11)]
    pub redundancy_lag_seconds: f64,
    /// Nodes that cannot restore their pending projections, because their disks are full.
    #[n(12)]
    pub repair_blocking_nodes: Vec<NodeId>,
    #[n(13)]
    #[serde(flatten)]
    pub processes: ProcessSummary,
    /// Live segments that are known not to be readable from the nodes that are up.
    #[cbor(n(14), default)]
    #[serde(default)]
    pub unreadable_segment_count: u64,
    /// Live segments that are neither known to be readable nor known not to be.
    #[cbor(n(15), default)]
    #[serde(default)]
    pub unverified_segment_count: u64,
    /// Nodes that report repairs which failed because of a helper's reply. Such a segment does not
    /// count as readable, whatever the other nodes report.
    #[cbor(n(16), default)]
    #[serde(default)]
    pub repair_failing_nodes: Vec<NodeId>,
    /// Versions that are neither current nor delete markers. `object_count` omits them.
    #[cbor(n(30), default)]
    #[serde(default)]
    pub noncurrent_version_count: u64,
    #[cbor(n(50), default)]
    #[serde(default)]
    pub losses: Vec<LossStatus>,
    /// The catalog has no lease from the nodes, so it refuses requests.
    #[cbor(n(51), default)]
    #[serde(default)]
    pub lacks_lease: bool,
    /// Of each hospital that has stored data or has a quota. Empty below feature level 8.
    #[cbor(n(40), default)]
    #[serde(default)]
    pub usage: Vec<crate::usage::HospitalUsage>,
    /// The catalog is still counting what was stored before feature level 8, so `usage` is too low.
    #[cbor(n(41), default)]
    #[serde(default)]
    pub is_counting_usage: bool,
}

impl ClusterStatus {
    /// Yields each lost operator that still holds its slot, with the seconds since its loss.
    pub fn list_lost_operators(&self) -> impl Iterator<Item = (&OperatorStatus, u64)> {
        self.losses.iter().filter_map(|status| {
            let Loss::Operator { operator: id } = status.loss else {
                return None;
            };
            let operator = self.operators.iter().find(|other| other.id == Some(id))?;
            (operator.holds_slot() && !operator.reachable)
                .then_some((operator, status.elapsed_seconds))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct OperatorStatus {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub slot: Option<Slot>,
    /// Whether another operator now holds `slot`.
    #[n(2)]
    pub replaced: bool,
    #[n(3)]
    pub reachable: bool,
    /// Whether the operator lacks a live segment committed before it received its slot.
    #[n(4)]
    pub rebuilding: bool,
    #[n(5)]
    pub node_count: u32,
    #[n(6)]
    pub up_node_count: u32,
    /// Projections that a gateway found absent or wrong, since the leader was elected.
    #[n(7)]
    pub audit_failure_count: u64,
    #[n(8)]
    pub full_disk_count: u32,
    #[n(9)]
    pub failed_disk_count: u32,
    /// `None` from a leader before release 0.8.0.
    #[n(10)]
    pub id: Option<OperatorId>,
    /// The operator has never had a slot, and its working disks can hold one.
    #[cbor(n(11), default)]
    #[serde(default)]
    pub is_usable_standby: bool,
    /// If the operator is lost and still holds its slot, the name of a usable standby.
    #[n(12)]
    pub suggested_standby: Option<String>,
}

impl OperatorStatus {
    pub fn holds_slot(&self) -> bool {
        self.slot.is_some() && !self.replaced
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NodeStatus {
    #[n(0)]
    pub id: NodeId,
    #[n(1)]
    pub state: NodeState,
    /// `None` while the node is down.
    #[cbor(n(2), decode_with = "coravel_types::tagged::decode_strictly")]
    pub disk_health: Option<DiskHealth>,
    #[n(3)]
    pub group_count: u32,
    /// Groups that the node no longer owns and has not been released from.
    #[n(4)]
    pub unreleased_group_count: u32,
    #[n(5)]
    pub used_bytes: u64,
    #[n(6)]
    pub free_bytes: u64,
    /// Empty from a leader before release 0.8.0.
    #[cbor(n(7), default)]
    #[serde(default)]
    pub host: String,
    /// `None` for a `data_dir` on the root file system.
    #[n(8)]
    pub mount_point: Option<String>,
    /// The end of the host's maintenance, by the leader's wall clock.
    #[n(9)]
    pub maintenance_end_unix_ms: Option<u64>,
    /// The node is connected, and cannot report before the catalog has a lease.
    #[cbor(n(10), default)]
    #[serde(default)]
    pub is_awaiting_lease: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct AffectedObject {
    #[n(0)]
    pub hospital: HospitalId,
    #[n(1)]
    pub bucket: String,
    #[n(2)]
    pub key: String,
    /// Set for a version that is or has been noncurrent.
    #[n(3)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version_id: Option<String>,
    /// Whether only the hospital can read `key`, with `coravel object open-names`.
    #[cbor(n(4), default)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_key_sealed: bool,
    /// Whether it is an unfinished multipart upload. The object of `key`, if any, is another one.
    #[cbor(n(5), default)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_upload: bool,
}

/// A position in the list of affected objects. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct AffectedObjectCursor {
    #[n(0)]
    pub group: GroupId,
    #[n(1)]
    pub index: IndexCursor,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct AffectedObjectPage {
    #[n(0)]
    pub objects: Vec<AffectedObject>,
    /// `None` on the last page.
    #[n(1)]
    pub next_cursor: Option<AffectedObjectCursor>,
    /// For each of `objects`, an unverified segment, or none if the object is known to be
    /// unrecoverable.
    #[cbor(n(2), default)]
    pub unverified_segments: Vec<Vec<UnverifiedSegment>>,
    /// The nodes whose `offered_group_count` is not 0. They may store what the owners lack.
    #[cbor(n(3), default)]
    pub offering_nodes: Vec<NodeId>,
    /// Only from release 0.6.0: nodes with failed repairs whose objects the pages may omit.
    #[cbor(n(4), default)]
    pub nodes_with_unnamed_failures: Vec<NodeId>,
}

/// A segment that may be readable. Its private fields make the command of release 0.6.0 list its
/// object with a warning.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct UnverifiedSegment {
    #[n(0)]
    pub id: SegmentId,
    #[n(1)]
    reachable_slots: SlotSet,
    #[n(2)]
    sources: Vec<(NodeId, Slot)>,
    #[cbor(n(3), default)]
    has_source_failure: bool,
}

impl UnverifiedSegment {
    pub fn new(id: SegmentId) -> Self {
        Self {
            id,
            reachable_slots: Slot::ALL.into_iter().collect(),
            sources: Vec::new(),
            has_source_failure: true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct CatalogStatus {
    #[n(0)]
    pub leader: CatalogHostId,
    #[n(1)]
    pub commit_index: CommitIndex,
    #[n(2)]
    pub replicas: Vec<ReplicaStatus>,
    /// The time since an archive held every commit. `None` if no replica has a working archive.
    #[n(10)]
    pub backup_age_seconds: Option<u64>,
    /// No quorum of replicas has free space, so the catalog refuses new data.
    #[n(11)]
    pub is_full: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ReplicaStatus {
    #[n(0)]
    pub host: CatalogHostId,
    #[n(1)]
    pub is_voter: bool,
    #[n(2)]
    pub is_up: bool,
    /// Log entries that the replica lacks.
    #[n(3)]
    pub lag: u64,
}
