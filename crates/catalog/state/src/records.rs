//! Table values. A field that is added takes the next number, and a default for older rows.

use crate::keys::Key;
use crate::limits::Limits;
use crate::tables::{OBJECTS, Table, VERSIONS};
use bytes::Bytes;
use coravel_protocol::command::{CatalogPosition, SignatureDate};
use coravel_protocol::erasure::ErasureRequest;
use coravel_protocol::names::{SealedNameKey, SealedNames};
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::versions::{
    BucketVersioning, Retention, VersionHistory, VersionName, VersionOutcome,
};
use coravel_types::tagged;
use coravel_types::{
    CatalogIncarnation, CommitIndex, Digest, ErasureId, GatewayId, Geometry, GroupId, LeaseId,
    ManifestSummary, OperatorId, SLOT_COUNT, SlotSet,
};
use minicbor::{Decode, Encode};
use std::borrow::Cow;

/// The index of the command that opened a lease. It replaces the 16-byte ID in keys and records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct LeaseNumber(#[n(0)] pub u64);

/// The index of the command that created a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct BucketNumber(#[n(0)] pub u64);

/// The compact form of a `SegmentId`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct SegmentKey {
    #[n(0)]
    pub lease: LeaseNumber,
    #[n(1)]
    pub counter: u32,
    #[n(2)]
    pub group: GroupId,
}

/// The scalar state, rewritten by every batch.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Header {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    #[n(1)]
    pub index: CommitIndex,
    /// Leases with a lower number belong to earlier incarnations.
    #[n(2)]
    pub incarnation_started_at: CommitIndex,
    /// No trimmed marker had a greater stamp.
    #[n(3)]
    pub marker_horizon: CommitIndex,
    #[n(4)]
    pub object_count: u64,
    #[n(5)]
    pub segment_count: u64,
    #[n(6)]
    pub allow_shared_hosts: bool,
    /// For each slot, the replacement operator whose rebuild is unfinished.
    #[n(7)]
    pub rebuilding_operators: [Option<OperatorId>; SLOT_COUNT],
    #[cbor(n(10), default)]
    pub limits: Limits,
    /// The wall clock of the restore that started the incarnation. `None` below feature level 5.
    #[n(11)]
    pub restored_unix_ms: Option<u64>,
    /// The last leader's wall clock minus the catalog's time. `None` below feature level 6.
    #[n(12)]
    pub wall_clock_offset_ms: Option<i64>,
    /// The catalog's time when it reached feature level 7. Older rows count as written just before.
    #[n(13)]
    pub first_ticket: Option<TicketTime>,
    /// The leader's date clock at the last mutation with a ticket.
    #[n(14)]
    pub last_date_unix_ms: Option<u64>,
    /// The rows of `VERSIONS` that are not delete markers. `None` until the first one.
    #[n(15)]
    pub noncurrent_version_count: Option<u64>,
    /// `None` below feature level 8.
    #[cbor(n(16), decode_with = "tagged::decode_strictly")]
    pub(crate) usage_scan: Option<UsageScan>,
    /// `wall_clock_offset_ms` when the catalog reached feature level 10.
    #[n(17)]
    pub maintenance_offset_ms: Option<i64>,
    /// Whether no mutation has followed the last restore or report of a rollback. False is stored as
    /// `None`, like every value below feature level 10.
    #[n(18)]
    pub is_loss_undated: Option<bool>,
}

/// The segments that the hospitals' usage counts.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum UsageScan {
    /// Those whose key in `SEGMENTS` is at most this one's.
    #[n(0)]
    Through(#[n(0)] SegmentKey),
    #[n(1)]
    Complete,
}

impl Header {
    pub fn is_restored(&self) -> bool {
        self.incarnation_started_at > CommitIndex(1)
    }

    pub fn get_position(&self) -> CatalogPosition {
        CatalogPosition {
            incarnation: self.incarnation,
            index: self.index,
        }
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct LeaseRecord {
    #[n(0)]
    pub id: LeaseId,
    #[n(1)]
    pub gateway: GatewayId,
}

/// A `LeaseRecord` with the field that only `LEASES` stores.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct LeaseRow {
    #[n(0)]
    pub id: LeaseId,
    #[n(1)]
    pub gateway: GatewayId,
    /// Set from feature level 10 when a dead row of the lease is trimmed. The lease had ended without a
    /// possible loss, so its segments without a row stay dead after a restore or a rollback.
    #[n(2)]
    pub has_trimmed_rows: Option<bool>,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct OpenLease {
    #[n(0)]
    pub lease: LeaseRecord,
    #[n(1)]
    pub renewed_at: CommitIndex,
}

/// The outcome of a mutation that has succeeded. Without a date it has the encoding of `()`.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct MutationRecord {
    /// As in `Acknowledgement`, like `versions`.
    #[n(0)]
    pub date_unix_ms: Option<u64>,
    #[cbor(n(1), decode_with = "tagged::decode_strictly")]
    pub versions: Option<VersionOutcome>,
}

impl MutationRecord {
    /// `name` is that of the version or the delete markers that the mutation added.
    pub fn new(date_unix_ms: u64, name: Option<VersionName>) -> Self {
        Self {
            date_unix_ms: Some(date_unix_ms),
            versions: name.map(|name| VersionOutcome {
                name: Some(name),
                deletions: Vec::new(),
            }),
        }
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct BucketRecord {
    #[n(0)]
    pub number: BucketNumber,
    #[n(1)]
    pub created_unix_ms: u64,
    /// The marker number of the deleted bucket of the same name. `None` below feature level 5.
    #[n(2)]
    pub inherited_marker_number: Option<BucketNumber>,
    /// `None` below feature level 7.
    #[n(3)]
    pub ticket: Option<TicketTime>,
    #[cbor(n(4), decode_with = "tagged::decode_strictly")]
    pub versioning: Option<BucketVersioning>,
    /// The ticket of the last change of `versioning` after the bucket's creation.
    #[n(5)]
    pub versioning_ticket: Option<TicketTime>,
    /// `None` if the bucket's keys are plain.
    #[n(8)]
    pub sealed_names: Option<SealedNames>,
    /// The last date of a deleted bucket of the same name, whose markers match no key of this one.
    /// `None` below feature level 10.
    #[n(9)]
    pub predecessor_unix_ms: Option<u64>,
}

impl BucketRecord {
    /// Returns the number under which the markers of the bucket's keys are stored.
    pub fn get_marker_number(&self) -> BucketNumber {
        self.inherited_marker_number.unwrap_or(self.number)
    }
}

/// The mutation that wrote an object, a part or a delete marker.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct WriteOrder {
    /// Its stamp: the time of its ticket, or below feature level 7 its order index.
    #[n(0)]
    pub start: CommitIndex,
    /// Also set if it was backdated, and never with a ticket. A mutation that it would overtake is
    /// refused.
    #[n(1)]
    pub is_conditional: bool,
    /// The latest date from the last signer that changed the key or its tags. `None` below
    /// feature level 5.
    #[n(2)]
    pub signature: Option<SignatureDate>,
}

/// A version of a key. A delete marker has no segments and no row in the names table.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct ObjectRecord {
    /// First, so that a listing decodes nothing else.
    #[n(0)]
    pub summary: ManifestSummary,
    #[n(1)]
    pub order: WriteOrder,
    /// The key of the object's row in the names table.
    #[n(2)]
    pub named_at: CommitIndex,
    /// Always 0. Replicas compare the bytes of rows, so it is still written.
    #[n(3)]
    pub reserved: u32,
    /// A hash of the upload ID and part list that completed the object.
    #[cbor(n(4), with = "minicbor::bytes")]
    pub completion: Option<[u8; 16]>,
    #[cbor(n(5), with = "tagged::optional_bytes", has_nil)]
    pub sealed_tags: Option<Bytes>,
    /// The stamp of the last `SetTags`, or 0.
    #[n(6)]
    pub tags_start: CommitIndex,
    #[n(7)]
    pub segments: Vec<SegmentKey>,
    /// The leader's wall clock at the commit, at feature levels 5 and 6. The catalog's time at level 4.
    #[n(8)]
    pub committed_unix_ms: Option<u64>,
    /// The catalog's time before which `SetTags` is refused. Only at feature levels 5 and 6.
    #[n(9)]
    pub tags_locked_until_unix_ms: Option<u64>,
    /// `None` below feature level 5.
    #[n(10)]
    pub committed_at: Option<CommitIndex>,
    /// As in `LookupResponse`. False is stored as `None`.
    #[n(11)]
    pub is_date_weak: Option<bool>,
    /// For the last signer of a `SetTags`, a date that none of its writes or deletions of the key
    /// follows. `None` below feature level 5.
    #[n(12)]
    pub date_before_tags: Option<SignatureDate>,
    /// As in `LookupResponse`. False is stored as `None`.
    #[n(13)]
    pub is_date_shared: Option<bool>,
    /// `None` for a current object that was written without `BucketVersioning`.
    #[cbor(n(14), decode_with = "tagged::decode_strictly")]
    pub fields: Option<Box<VersionFields>>,
    /// The gateway's clock when the version last became current or noncurrent, if that was ahead of
    /// the date clock. No lifecycle age starts before it. `None` below feature level 10.
    #[n(15)]
    pub gateway_unix_ms: Option<u64>,
    /// The bytes that a delete marker adds to its hospital's usage. `None` below feature level 10.
    #[n(16)]
    pub marker_charge: Option<u32>,
}

/// What a version needs in a bucket with `BucketVersioning`.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct VersionFields {
    #[n(0)]
    pub name: VersionName,
    /// As in `VersionEntry`, like `is_latest` and `history`.
    #[n(1)]
    pub position: TicketTime,
    #[n(2)]
    pub is_latest: bool,
    #[n(3)]
    pub history: VersionHistory,
    #[cbor(n(4), decode_with = "tagged::decode_strictly")]
    pub retention: Option<RetentionRecord>,
    #[n(5)]
    pub legal_hold: Option<bool>,
    /// The ticket of the last change of its lock, or of its tags while it was noncurrent.
    #[n(6)]
    pub changed_at: Option<TicketTime>,
}

impl VersionFields {
    pub fn new(name: VersionName, position: TicketTime) -> Self {
        Self {
            name,
            position,
            is_latest: true,
            history: VersionHistory::default(),
            retention: None,
            legal_hold: None,
            changed_at: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct RetentionRecord {
    #[n(0)]
    pub retention: Retention,
    /// The end of the retention's duration on the catalog's time.
    #[n(1)]
    pub expires_unix_ms: u64,
}

impl ObjectRecord {
    pub fn new(
        summary: ManifestSummary,
        order: WriteOrder,
        named_at: CommitIndex,
        segments: Vec<SegmentKey>,
    ) -> Self {
        Self {
            summary,
            order,
            named_at,
            reserved: 0,
            completion: None,
            sealed_tags: None,
            tags_start: CommitIndex(0),
            segments,
            committed_unix_ms: None,
            tags_locked_until_unix_ms: None,
            committed_at: None,
            is_date_weak: None,
            date_before_tags: None,
            is_date_shared: None,
            fields: None,
            gateway_unix_ms: None,
            marker_charge: None,
        }
    }

    /// Without stored fields it is the null version, at the position of its write.
    pub fn get_fields(&self) -> Cow<'_, VersionFields> {
        let position = TicketTime(self.order.start.0);
        let build_default = || Cow::Owned(VersionFields::new(VersionName::Null, position));
        self.fields
            .as_deref()
            .map_or_else(build_default, Cow::Borrowed)
    }

    pub fn edit_fields(&mut self) -> &mut VersionFields {
        let position = TicketTime(self.order.start.0);
        self.fields
            .get_or_insert_with(|| VersionFields::new(VersionName::Null, position).into())
    }

    pub fn get_name(&self) -> VersionName {
        self.get_fields().name
    }

    pub fn get_position(&self) -> TicketTime {
        self.get_fields().position
    }

    pub fn is_delete_marker(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn is_current_object(&self) -> bool {
        self.get_fields().is_latest && !self.is_delete_marker()
    }

    /// Returns the table and the key of the row.
    pub fn locate_row(&self, bucket: BucketNumber, key: &str) -> (Table<Self>, Key) {
        if self.is_current_object() {
            (OBJECTS, Key::for_object(bucket, key))
        } else {
            (VERSIONS, Key::for_version(bucket, key, self.get_position()))
        }
    }

    /// Returns the outcome of the mutation that has stored this version.
    pub fn build_outcome(&self) -> MutationRecord {
        let name = self.fields.as_ref().map(|fields| fields.name);
        MutationRecord::new(self.summary.get_date_unix_ms(), name)
    }

    pub fn get_times(&self) -> VersionTimes {
        VersionTimes {
            modified_unix_ms: self.summary.get_date_unix_ms(),
            committed_unix_ms: self.committed_unix_ms.unwrap_or(0),
            committed_at: self.committed_at,
            is_date_weak: self.is_date_weak,
        }
    }
}

/// The `Last-Modified` of a version, and the fields of its `ObjectRecord` that concern its date.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct VersionTimes {
    #[n(0)]
    pub modified_unix_ms: u64,
    #[n(1)]
    pub committed_unix_ms: u64,
    #[n(2)]
    pub committed_at: Option<CommitIndex>,
    #[n(3)]
    pub is_date_weak: Option<bool>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct UploadRecord {
    /// Identifies the upload in the parts and names tables.
    #[n(0)]
    pub created_at: CommitIndex,
    /// The leader's clock, which is the upload's position in the upload queue.
    #[n(1)]
    pub queued_unix_ms: u64,
    #[n(2)]
    pub created_unix_ms: u64,
    #[cbor(n(3), with = "tagged::bytes")]
    pub sealed_attributes: Bytes,
    /// Segments of all parts.
    #[n(4)]
    pub segment_count: u32,
    /// The signed date of its creation. `None` below feature level 6.
    #[n(5)]
    pub signature: Option<SignatureDate>,
    /// `None` below feature level 7.
    #[n(6)]
    pub ticket: Option<TicketTime>,
    /// As in `ObjectRecord`, at its creation.
    #[n(7)]
    pub gateway_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct PartRecord {
    #[n(0)]
    pub summary: ManifestSummary,
    #[n(1)]
    pub start: CommitIndex,
    #[n(2)]
    pub segments: Vec<SegmentKey>,
    /// The latest date from the last signer that wrote the part. `None` below feature level 6.
    #[n(3)]
    pub signature: Option<SignatureDate>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct NameRecord {
    #[n(0)]
    pub bucket: BucketNumber,
    #[n(1)]
    pub key: String,
    /// `None` for an upload, and for a version that has always been current.
    #[cbor(n(2), decode_with = "tagged::decode_strictly")]
    pub version: Option<VersionName>,
}

/// Segments that `key` has lost. Both fields are empty in the row of a deleted bucket.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct RemovalRecord {
    /// Also empty while `KEY_PERIODS` has it, under the key with which this row's key starts.
    #[n(0)]
    pub key: String,
    #[n(1)]
    pub segments: Vec<SegmentKey>,
    /// Only in the row of a deleted sealed bucket, whose removals need it.
    #[n(2)]
    pub name_key: Option<SealedNameKey>,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct ErasureRecord {
    #[n(0)]
    pub request: ErasureRequest,
    #[n(1)]
    pub chunk_count: u32,
    /// The result of `hash_erasure_chunk` for the last chunk.
    #[n(2)]
    pub hash: Option<ErasureId>,
}

/// Live segments of a deleted or overwritten object, or of an aborted upload.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct UnnamedSegments {
    #[n(0)]
    pub segments: Vec<SegmentKey>,
    #[n(1)]
    pub is_upload: bool,
    /// Set if the abort has found that these segments of its upload must be kept for salvage.
    #[cbor(n(2), default)]
    pub is_kept: bool,
    /// Whether `REMOVALS` has the segments. False is stored as `None`.
    #[n(3)]
    pub is_listed: Option<bool>,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum SegmentRecord {
    #[n(0)]
    Live(#[n(0)] LiveRecord),
    /// Superseded, and in the grace queue.
    #[n(1)]
    Retained,
    /// In the dead queue and in its group's index.
    #[n(2)]
    Dead,
    /// `Retained`, with the bytes that it adds to its hospital's usage. From feature level 8.
    #[n(230)]
    Charged(#[n(0)] u64),
    /// A discarded part of an upload whose completion may be lost. From feature level 10. It is in
    /// the grace queue while a gateway's report can still show otherwise.
    #[n(460)]
    Unknown,
}

impl SegmentRecord {
    pub fn is_retained(&self) -> bool {
        matches!(self, Self::Retained | Self::Charged(_) | Self::Unknown)
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct LiveRecord {
    #[n(0)]
    pub geometry: Geometry,
    #[n(1)]
    pub digest_root: Digest,
    #[n(2)]
    pub data_size: u32,
    #[n(3)]
    pub committed_at: CommitIndex,
    /// `committed_at` minus the key of the segment's row in the names table.
    #[n(4)]
    pub name_distance: u64,
    #[n(5)]
    pub acknowledged_slots: SlotSet,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum IndexRecord {
    #[n(0)]
    Live,
    #[n(1)]
    Dead,
}

/// A change in the feed of a sealed bucket. It also decodes as a `MarkerRecord`, and is trimmed as one.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct FeedRecord {
    /// The default, which leaves the marker horizon unchanged.
    #[n(0)]
    pub order: WriteOrder,
    #[n(1)]
    pub recorded_at: CommitIndex,
    #[n(8)]
    pub key: String,
}

/// A fact that matters only to mutations that started before it was recorded. `FeedRecord` has
/// taken field 8.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct MarkerRecord {
    #[n(0)]
    pub order: WriteOrder,
    #[n(1)]
    pub recorded_at: CommitIndex,
    /// The times of a deleted key's last version. `None` below feature level 4. For a deleted bucket,
    /// they have the `predecessor_unix_ms` of its successor.
    #[n(2)]
    pub version_times: Option<VersionTimes>,
    /// The marker number of a deleted bucket. `None` below feature level 5.
    #[n(3)]
    pub marker_number: Option<BucketNumber>,
    /// As in `ObjectRecord`, for the signer of a replaced date. `None` below feature level 6.
    #[n(4)]
    pub date_before_tags: Option<SignatureDate>,
    /// The catalog's time at `recorded_at`, for an expired lease. `None` below feature level 10.
    #[n(5)]
    pub recorded_unix_ms: Option<u64>,
}
