//! Commands that change the catalog through its Raft log.
//!
//! Buckets and settings belong to the caller's hospital, which comes from its certificate.

use bytes::Bytes;
use coravel_types::{
    CatalogIncarnation, CommitIndex, DiskIncarnation, LeaseId, Manifest, NodeId, NodeRegistration,
    OperatorId, Revocation, SegmentId, SlotGrant, UploadId, VersionId,
};
use serde::{Deserialize, Serialize};

/// Every command can be retried: it is idempotent or carries a request ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Gateways. Opens `lease`, or renews it if it is open. A closed lease never reopens.
    RenewLease {
        lease: LeaseId,
        /// The catalog's incarnation when the gateway chose `lease`. A restored catalog refuses
        /// it with `WrongIncarnation`, so that it cannot adopt a lease whose commits it has lost.
        incarnation: CatalogIncarnation,
    },
    /// Gateways. Segments of `lease` that are not committed become dead.
    CloseLease { lease: LeaseId },
    /// Gateways.
    Mutate(Box<Mutation>),
    /// Nodes. Adds or updates the caller's record.
    RegisterNode(Box<NodeRegistration>),
    /// Administrators.
    Administer(AdminCommand),
}

/// A point in the catalog's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogPosition {
    pub incarnation: CatalogIncarnation,
    pub index: CommitIndex,
}

/// The outcome of a request ID, a refusal included, is recorded until its lease closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId {
    pub lease: LeaseId,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutation {
    pub request_id: RequestId,
    /// Read linearizably after the client's request arrived. A mutation does not displace one
    /// whose start is the same or later: it succeeds without effect, ordered before that one.
    pub start: CatalogPosition,
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectName {
    pub bucket: String,
    pub key: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precondition {
    None,
    Absent,
    Version(VersionId),
}

/// A node's statement that it stored a projection durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub node: NodeId,
    pub disk_incarnation: DiskIncarnation,
}

/// A manifest with the acknowledgements of each of its segments, in the same order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredManifest {
    pub manifest: Manifest,
    pub acknowledgements: Vec<Vec<Acknowledgement>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    CreateBucket {
        bucket: String,
        created_unix_ms: u64,
    },
    /// Refused while the bucket has objects. Aborts its uploads and removes its settings.
    DeleteBucket {
        bucket: String,
    },
    /// Every segment is new and belongs to the request's lease.
    PutObject {
        name: ObjectName,
        object: StoredManifest,
        sealed_tags: Option<Bytes>,
        precondition: Precondition,
    },
    /// Deleting an absent key succeeds.
    DeleteObjects {
        bucket: String,
        keys: Vec<String>,
        precondition: Precondition,
    },
    SetTags {
        name: ObjectName,
        version: VersionId,
        sealed_tags: Option<Bytes>,
    },
    CreateUpload {
        name: ObjectName,
        upload: UploadId,
        created_unix_ms: u64,
        sealed_attributes: Bytes,
    },
    /// Every segment is new and belongs to the request's lease; afterwards, to the upload.
    PutPart {
        name: ObjectName,
        upload: UploadId,
        part_number: u16,
        part: StoredManifest,
    },
    /// The manifest lists the segments of `parts` in order, then any new segments of the request's
    /// lease. Parts that are not listed become dead.
    CompleteUpload {
        name: ObjectName,
        upload: UploadId,
        parts: Vec<(u16, VersionId)>,
        object: StoredManifest,
        sealed_tags: Option<Bytes>,
        precondition: Precondition,
    },
    AbortUpload {
        name: ObjectName,
        upload: UploadId,
    },
    /// Replaces or removes a sealed document, if its revision is `expected_revision`.
    SetSetting {
        name: SettingName,
        expected_revision: Option<CommitIndex>,
        sealed: Option<Bytes>,
    },
}

/// Names a document that a hospital's gateways share, such as access keys or CORS rules.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SettingName {
    /// `None` for a setting of the whole hospital.
    pub bucket: Option<String>,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// Adds an operator, with a grant for a vacant slot or with none.
    EnrolOperator {
        operator: OperatorId,
        name: String,
        grant: Option<SlotGrant>,
    },
    /// Creates the placement groups over the registered nodes of the six slots.
    PlaceGroups {
        group_count: u32,
        allow_shared_hosts: bool,
    },
    /// Moves every group of `old` to the nodes of `grant.operator`.
    ReplaceOperator {
        old: OperatorId,
        grant: SlotGrant,
    },
    DrainNode {
        node: NodeId,
    },
    /// Lets a drained or marked-out node own groups again.
    MarkNodeIn {
        node: NodeId,
    },
    Revoke(Revocation),
}

/// The catalog's decision not to perform a request. The request had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("permission denied: {reason}")]
    PermissionDenied { reason: String },
    #[error("invalid request: {reason}")]
    InvalidRequest { reason: String },
    #[error("the bucket does not exist")]
    NoSuchBucket,
    #[error("the bucket already exists")]
    BucketExists,
    #[error("the bucket is not empty")]
    BucketNotEmpty,
    #[error("the key does not exist")]
    NoSuchKey,
    #[error("the multipart upload does not exist")]
    NoSuchUpload,
    #[error("part {part_number} does not exist or has been replaced")]
    InvalidPart { part_number: u16 },
    #[error("the precondition does not hold")]
    PreconditionFailed,
    #[error("a conditional mutation that started later has committed")]
    Conflict,
    #[error("segment {segment} has {count} acknowledgements from current owners, fewer than 5")]
    TooFewAcknowledgements { segment: SegmentId, count: u8 },
    /// The outcomes of the lease's earlier requests are no longer known.
    #[error("the upload lease is not open")]
    LeaseClosed,
    #[error("the request started in another catalog incarnation")]
    WrongIncarnation,
}
