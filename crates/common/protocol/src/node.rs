//! The first message of every stream to a storage node, and its replies.
//!
//! A *data message* holds one or more whole, consecutive blocks and nothing else.

use coravel_types::{
    DiskIncarnation, MapVersion, NodeId, ProjectionHeader, SegmentDescriptor, SegmentId,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// Each request is answered by one `NodeReply` of the type that its variant names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeRequest {
    /// Every role. Reply: `DiskIncarnation`, or a failure if the node cannot store projections.
    Probe,
    /// The segment's hospital. Followed by data messages for every block, then
    /// `ProjectionDigests`. Reply, once the projection is durable: `DiskIncarnation`.
    PutProjection {
        header: ProjectionHeader,
        map_version: MapVersion,
    },
    /// The segment's hospital, or the group's current owner in this node's slot. Reply:
    /// `ProjectionDigests`, followed by data messages for each range in order. A data message
    /// does not span ranges. A read error ends the stream early.
    ReadProjection {
        header: ProjectionHeader,
        stripes: Vec<Range<u16>>,
        map_version: MapVersion,
    },
    /// The segments' hospital. Reply: `StoredProjections`.
    StatProjections { segments: Vec<SegmentId> },
    /// The segment's hospital, after it read wrong or no data. The node verifies the projection
    /// against its digest and schedules a repair if needed. Reply: `()`.
    CheckProjection { segment: SegmentId },
    /// The next party of the plan. Reply: `ProjectionDigests`, followed by data messages that hold
    /// the masked partial sum. After an error, an empty message and the `NodeFailure` end them.
    ComputeTerm(Box<TermRequest>),
    /// Administrators. Starts a full scrub. Reply: `()`, followed by `ScrubSummary` at its end.
    Scrub,
    /// Nodes, to adapt their repair rate. Reply: `ForegroundLoad`.
    GetForegroundLoad,
}

/// A node's unverified report about its reads for gateways: a scheduling hint only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForegroundLoad {
    /// The node has served no read recently.
    Idle,
    /// `disk_delay` is the recent disk latency of a read, less its latency without repair.
    Reading { disk_delay: Duration },
}

pub type NodeReply<T> = Result<T, NodeFailure>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NodeFailure {
    #[error("permission denied: {reason}")]
    PermissionDenied { reason: String },
    #[error("invalid request: {reason}")]
    InvalidRequest { reason: String },
    #[error("the node does not have the projection")]
    NotFound,
    #[error("the stored projection is corrupt")]
    Corrupt,
    #[error("the node is at its concurrency limit")]
    Busy,
    #[error("the node's disk is full")]
    DiskFull,
    #[error("the node is unavailable: {reason}")]
    Unavailable { reason: String },
    /// A helper's unverified report about an earlier helper of the chain: a scheduling hint only.
    #[error("helper {node} failed: {fault:?}")]
    Upstream { node: NodeId, fault: HelperFault },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HelperFault {
    /// Down, paused or partitioned.
    Unreachable,
    Busy,
    /// The helper's projection is absent or corrupt.
    NoProjection,
    /// The helper refused the plan or violated the protocol.
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredProjections {
    pub disk_incarnation: DiskIncarnation,
    /// One value per requested segment, in order.
    pub is_stored: Vec<bool>,
}

/// One attempt to restore one whole projection. Every field is an input of the mask keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairPlan {
    pub segment: SegmentDescriptor,
    /// The four helpers in chain order, then the target.
    pub parties: [NodeId; 5],
    pub nonce: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermRequest {
    pub plan: RepairPlan,
    /// The target's map, which a helper waits for before it checks the plan.
    pub map_version: MapVersion,
    /// The receive window of every link, in bytes.
    pub window_size: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubSummary {
    pub checked_count: u64,
    pub checked_bytes: u64,
    /// Live projections that were corrupt or absent.
    pub damaged_count: u64,
    /// Damaged projections that were not restored when the scrub ended.
    pub unrepaired_count: u64,
    pub deleted_count: u64,
}
