//! Table values. Their postcard encoding is positional, so the field order is part of the format.

use bytes::Bytes;
use coravel_protocol::command::CatalogPosition;
use coravel_types::{
    CatalogIncarnation, CommitIndex, Digest, GatewayId, Geometry, GroupId, LeaseId,
    ManifestSummary, OperatorId, SLOT_COUNT, SlotSet,
};
use serde::{Deserialize, Serialize};

/// The index of the command that opened a lease. It replaces the 16-byte ID in keys and records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LeaseNumber(pub u64);

/// The index of the command that created a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BucketNumber(pub u64);

/// The compact form of a `SegmentId`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentKey {
    pub lease: LeaseNumber,
    pub counter: u32,
    pub group: GroupId,
}

/// The scalar state, rewritten by every batch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    pub incarnation: CatalogIncarnation,
    pub index: CommitIndex,
    /// Leases with a lower number belong to earlier incarnations.
    pub incarnation_started_at: CommitIndex,
    /// No trimmed marker had a greater value.
    pub marker_horizon: CommitIndex,
    pub object_count: u64,
    pub segment_count: u64,
    pub allow_shared_hosts: bool,
    /// For each slot, the replacement operator whose rebuild is unfinished.
    pub rebuilding_operators: [Option<OperatorId>; SLOT_COUNT],
}

impl Header {
    pub fn get_position(&self) -> CatalogPosition {
        CatalogPosition {
            incarnation: self.incarnation,
            index: self.index,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseRecord {
    pub id: LeaseId,
    pub gateway: GatewayId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenLease {
    pub lease: LeaseRecord,
    pub renewed_at: CommitIndex,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BucketRecord {
    pub number: BucketNumber,
    pub created_unix_ms: u64,
}

/// The mutation that wrote an object, a part or a delete marker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WriteOrder {
    pub start: CommitIndex,
    pub is_conditional: bool,
}

/// The current version of a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ObjectRecord {
    /// First, so that a listing decodes nothing else.
    pub summary: ManifestSummary,
    pub order: WriteOrder,
    /// The key of the object's row in the names table.
    pub named_at: CommitIndex,
    /// Reserved for retained versions; always 0.
    pub noncurrent_version_count: u32,
    /// A hash of the upload ID and part list that completed the object.
    pub completion: Option<[u8; 16]>,
    pub sealed_tags: Option<Bytes>,
    /// The start of the last `SetTags`, or 0.
    pub tags_start: CommitIndex,
    pub segments: Vec<SegmentKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UploadRecord {
    /// Identifies the upload in the parts and names tables.
    pub created_at: CommitIndex,
    /// The leader's clock, which is the upload's position in the upload queue.
    pub queued_unix_ms: u64,
    pub created_unix_ms: u64,
    pub sealed_attributes: Bytes,
    /// Segments of all parts.
    pub segment_count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartRecord {
    pub summary: ManifestSummary,
    pub start: CommitIndex,
    pub segments: Vec<SegmentKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NameRecord {
    pub bucket: BucketNumber,
    pub key: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum SegmentRecord {
    Live(LiveRecord),
    /// Superseded, and in the grace queue.
    Retained,
    /// In the dead queue and in its group's index.
    Dead,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LiveRecord {
    pub geometry: Geometry,
    pub digest_root: Digest,
    pub data_size: u32,
    pub committed_at: CommitIndex,
    /// `committed_at` minus the key of the segment's row in the names table.
    pub name_distance: u64,
    pub acknowledged_slots: SlotSet,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum IndexRecord {
    Live,
    Dead,
}

/// A fact that matters only to mutations that started before it was recorded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MarkerRecord {
    pub order: WriteOrder,
    pub recorded_at: CommitIndex,
}
