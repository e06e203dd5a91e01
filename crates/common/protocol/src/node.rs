//! The first message of every stream to a storage node, and its replies.
//!
//! A *data message* holds one or more whole, consecutive blocks and nothing else.

use coravel_types::{
    BatchItem, CommitIndex, DiskIncarnation, GroupId, Identity, MapVersion, NodeId, OperatorId,
    ProjectionDigests, ProjectionHeader, SegmentDescriptor, SegmentId, SignedRevocation,
};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Holds four blocks of the default stripe size, with a key stripe or a record stripe. No single
/// block is larger.
pub const MAX_DATA_MESSAGE_SIZE: usize = 272 << 10;
/// Covers a reply of fixed size, and a failure with its reason.
const MAX_SMALL_REPLY_SIZE: usize = 4 << 10;

/// Returns the size limit on each message that `caller` sends to a node.
pub fn get_max_request_size(caller: Identity) -> usize {
    match caller {
        Identity::Gateway(_) => 1 << 20,
        Identity::Node(_) | Identity::Admin | Identity::Catalog(_) => 32 << 10,
    }
}

/// Each request is answered by one `NodeReply` of the type that its variant names.
///
/// The numbers 5, 7 and 30 are reserved: earlier releases used them.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum NodeRequest {
    /// Every role. Reply: `DiskIncarnation`, or a failure if the node cannot store projections.
    #[n(0)]
    Probe,
    /// The segment's hospital. Followed by data messages for every block, then
    /// `ProjectionDigests`. Reply, once the projection is durable: `DiskIncarnation`.
    #[n(1)]
    PutProjection {
        #[n(0)]
        header: ProjectionHeader,
        #[n(1)]
        map_version: MapVersion,
        /// The other uploads that the same access key has open from this gateway to this node.
        #[n(2)]
        open_upload_count: Option<u32>,
    },
    /// The segment's hospital, or the group's current owner in this node's slot. Reply:
    /// `ProjectionDigests`, followed by data messages for each range in order. A data message
    /// does not span ranges. A read error ends the stream early.
    #[n(2)]
    ReadProjection {
        #[n(0)]
        header: ProjectionHeader,
        #[n(1)]
        stripes: Vec<Range<u16>>,
        #[n(2)]
        map_version: MapVersion,
    },
    /// The segments' hospital. Reply: `StoredProjections`.
    #[n(3)]
    StatProjections {
        #[n(0)]
        segments: Vec<SegmentId>,
    },
    /// The segment's hospital, after it read wrong or no data. The node verifies the projection
    /// against its digest and schedules a repair if needed. Reply: `()`.
    #[n(4)]
    CheckProjection {
        #[n(0)]
        segment: SegmentId,
    },
    /// Administrators. Starts a full scrub. Reply: `()`, followed by `ScrubSummary` at its end.
    #[n(6)]
    Scrub,
    /// A node of this node's slot, before it deletes its own projections of a released group. This
    /// node must own `group` since `epoch`. It restores those that it lacks, from the caller if
    /// necessary. Reply: `StoredProjections`.
    #[n(8)]
    ConfirmProjections {
        #[n(0)]
        group: GroupId,
        #[n(1)]
        epoch: CommitIndex,
        #[n(2)]
        headers: Vec<ProjectionHeader>,
        #[n(3)]
        map_version: MapVersion,
    },
    /// The next party of the chain, or, for a copy, the group's
    /// current owner in this node's slot. Reply: `Vec<DelayReport>`, the callee's last. An empty one
    /// is encoded like `()`. Data messages follow, which hold the items' blocks in order and may
    /// span items. An empty message announces a `BatchNotice`.
    #[n(9)]
    RepairBatch(#[n(0)] Box<BatchRequest>),
    /// Administrators, because the node may be cut off from the catalog.
    /// Reply, once the node applies the revocation: `()`.
    #[n(20)]
    Revoke(#[n(0)] Box<SignedRevocation>),
    /// Gateways; from `FeatureLevel::TICKETS_AND_LEASES`. Reply: `RevocationChallenge`. The gateway
    /// then sends a `SignedRevocationList`. Second reply, once the node applies it: `()`.
    #[n(180)]
    RelayRevocations,
    /// Administrators. Reply: `Option<SlotGrant>`, the first
    /// grant to the operator that any of the node's maps has had.
    #[n(31)]
    FindSlotGrant(#[n(0)] OperatorId),
    /// Administrators of release 0.6.0, for the list of unrecoverable objects. Reply: `StoredProjections`.
    #[n(32)]
    FindProjections {
        #[n(0)]
        segments: Vec<SegmentId>,
    },
    /// An owner of the segment's group, after a repair from this node had the wrong digest. Like
    /// `CheckProjection`, but it ignores an absent projection.
    /// Reply: `()`.
    #[n(40)]
    VerifyProjection {
        #[n(0)]
        segment: SegmentId,
    },
    /// The segments' hospital; from feature level 9. The node deletes only on the catalog's verdict
    /// "dead". Reply, once its disk has none of them and no write in progress can add one: `()`.
    #[n(320)]
    EraseProjections {
        #[n(0)]
        segments: Vec<SegmentId>,
    },
    /// Gateways; from feature level 9. Fails unless the node has swept the dead segments that no
    /// removal lists. Reply: `LostProjections`, of the segments that follow `after`.
    #[n(321)]
    ConfirmSweep {
        #[n(0)]
        after: Option<SegmentId>,
    },
}

impl NodeRequest {
    /// Returns the size limit on each message that the node sends in return.
    pub fn get_max_reply_size(&self) -> usize {
        match self {
            Self::ReadProjection { .. } | Self::RepairBatch(_) | Self::ConfirmSweep { .. } => {
                MAX_DATA_MESSAGE_SIZE
            }
            Self::StatProjections { segments } | Self::FindProjections { segments } => {
                MAX_SMALL_REPLY_SIZE + segments.len()
            }
            Self::ConfirmProjections { headers, .. } => MAX_SMALL_REPLY_SIZE + headers.len(),
            _ => MAX_SMALL_REPLY_SIZE,
        }
    }
}

pub type NodeReply<T> = Result<T, NodeFailure>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum NodeFailure {
    #[error("permission denied: {reason}")]
    #[n(0)]
    PermissionDenied {
        #[n(0)]
        reason: String,
    },
    #[error("invalid request: {reason}")]
    #[n(1)]
    InvalidRequest {
        #[n(0)]
        reason: String,
    },
    #[error("the node does not have the projection")]
    #[n(2)]
    NotFound,
    #[error("the stored projection is corrupt")]
    #[n(3)]
    Corrupt,
    #[error("the node is at its concurrency limit")]
    #[n(4)]
    Busy,
    #[error("the node's disk is full")]
    #[n(5)]
    DiskFull,
    #[error("the node is unavailable: {reason}")]
    #[n(6)]
    Unavailable {
        #[n(0)]
        reason: String,
    },
    /// A helper's unverified report about an earlier helper of the chain: a scheduling hint only.
    #[error("helper {node} failed: {fault:?}")]
    #[n(7)]
    Upstream {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        fault: HelperFault,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum HelperFault {
    /// Down, paused or partitioned.
    #[n(0)]
    Unreachable,
    #[n(1)]
    Busy,
    /// The helper's projection is absent or corrupt.
    #[n(2)]
    NoProjection,
    /// The helper refused the plan or violated the protocol.
    #[n(3)]
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct StoredProjections {
    #[n(0)]
    pub disk_incarnation: DiskIncarnation,
    /// One value per requested segment, in order.
    #[n(1)]
    pub is_stored: Vec<bool>,
}

/// One attempt to restore one whole projection. Every field is an input of the mask keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct RepairPlan {
    #[n(0)]
    pub segment: SegmentDescriptor,
    /// The four helpers in chain order, then the target.
    #[n(1)]
    pub parties: [NodeId; 5],
    #[cbor(n(2), with = "minicbor::bytes")]
    pub nonce: [u8; 32],
}

/// One attempt to restore ranges of the projections of one placement group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct BatchRequest {
    #[n(0)]
    pub items: Vec<BatchItem>,
    #[n(1)]
    pub method: RepairMethod,
    /// The target's map, which a helper waits for before it checks the request.
    #[n(2)]
    pub map_version: MapVersion,
    /// The largest useful receive window of every link, in bytes.
    #[n(3)]
    pub window_size: u32,
    // Index 4 is reserved: release 0.9 sends a boolean there.
    /// `None` means `Aes128Ctr`, the only one below feature level 9.
    #[n(5)]
    pub mask_cipher: Option<MaskCipher>,
    /// Asks for `DelayReport`s in the reply, which is then sent at the batch's admission. A helper
    /// of release 0.9 drops this field, so neither it nor its predecessors report.
    #[n(6)]
    pub reports_delays: Option<bool>,
}

/// How long one helper expects a batch to wait for its own disk, or to take under its own cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DelayReport {
    #[n(0)]
    pub delay_ms: u32,
    /// Authenticates a relayed report to the target. Zero in a copy.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub tag: [u8; 32],
}

/// The keystream of a chain's masks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum MaskCipher {
    #[default]
    #[n(0)]
    Aes128Ctr,
    #[n(1)]
    Aegis128X2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum RepairMethod {
    /// Raw blocks, within one slot.
    #[n(0)]
    Copy,
    /// Masked partial sums. An item's bytes are a substring of those of the `RepairPlan` with its
    /// segment and these fields, whatever its range and the other items.
    #[n(1)]
    Chain {
        #[n(0)]
        parties: [NodeId; 5],
        #[cbor(n(1), with = "minicbor::bytes")]
        nonce: [u8; 32],
    },
}

/// What the callee of `RepairBatch` sends between data messages.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum BatchNotice {
    /// One value for each item that starts in the next data message. Only the target receives it.
    #[n(0)]
    Digests(#[n(0)] Vec<ProjectionDigests>),
    /// The first incomplete item has failed, and the data continues with the next item.
    #[n(1)]
    ItemFailed(#[n(0)] NodeFailure),
    /// No data follows.
    #[n(2)]
    BatchFailed(#[n(0)] NodeFailure),
    /// From feature level 10. The callee waits for its predecessor, which has not timed out.
    #[n(3)]
    Waiting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ScrubSummary {
    #[n(0)]
    pub checked_count: u64,
    #[n(1)]
    pub checked_bytes: u64,
    /// Live projections that were corrupt or absent.
    #[n(2)]
    pub damaged_count: u64,
    /// Damaged projections that were not restored when the scrub ended.
    #[n(3)]
    pub unrepaired_count: u64,
    #[n(4)]
    pub deleted_count: u64,
}
