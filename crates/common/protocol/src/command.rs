//! Commands that change the catalog through its Raft log.
//!
//! Buckets and settings belong to the caller's hospital, which comes from its certificate.

use crate::erasure::{ERASURE_LEVEL, ErasureCommand};
use crate::lock_digests::LOCK_DIGEST_LEVEL;
use crate::names::SealedNameKey;
use crate::process::ProcessHealth;
use crate::ticket::TicketOrder;
use crate::versions::{BucketChange, VersionChange, VersionLock, VersionOperation};
use bytes::Bytes;
use coravel_types::tagged;
use coravel_types::{
    CatalogIncarnation, CommitIndex, DiskIncarnation, FeatureLevel, GroupId, HospitalId, LeaseId,
    Manifest, NameKeyId, NodeId, NodeRegistration, OperatorId, Revocation, SegmentId,
    SignedRevocation, SlotGrant, SoftwareVersion, UploadId, VersionId,
};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

/// The most segments in one `Command::AbandonSegments`.
pub const MAX_ABANDONED_SEGMENT_COUNT: usize = 1000;
/// The longest `Command::SetMaintenance`. It is also the time in which a lost operator is rebuilt.
pub const MAX_MAINTENANCE_SECONDS: u32 = 24 * 3600;
/// With the leader's batch size, this keeps every log entry below the transport's message limit.
pub const MAX_COMMAND_BYTES: usize = 24 << 20;

/// Every command can be retried: it is idempotent or carries a request ID.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Command {
    /// Gateways. Opens `lease`, or renews it if it is open. A closed lease never reopens.
    #[n(0)]
    RenewLease {
        #[n(0)]
        lease: LeaseId,
        /// The catalog's incarnation when the gateway chose `lease`. A restored catalog refuses
        /// it with `WrongIncarnation`, so that it cannot adopt a lease whose commits it has lost.
        #[n(1)]
        incarnation: CatalogIncarnation,
    },
    /// Gateways. Segments of `lease` that are not committed become dead.
    #[n(1)]
    CloseLease {
        #[n(0)]
        lease: LeaseId,
    },
    /// Gateways.
    #[n(2)]
    Mutate(#[n(0)] Box<Mutation>),
    /// Nodes. Adds or updates the caller's record.
    #[n(3)]
    RegisterNode(#[n(0)] Box<NodeRegistration>),
    /// Administrators.
    #[n(4)]
    Administer(#[n(0)] AdminCommand),
    /// Any caller, so that every process can return a revocation to a restored catalog.
    #[n(10)]
    Revoke(#[n(0)] SignedRevocation),
    /// Replicas, nodes and gateways. Refused unless it supports the cluster's feature level.
    #[n(20)]
    RegisterSoftware(#[n(0)] SoftwareVersion),
    /// Administrators. Raises the feature level to the highest that a replica supports, or to
    /// `min_level` if that is higher.
    #[n(21)]
    FinalizeUpgrade {
        #[n(0)]
        min_level: FeatureLevel,
    },
    /// Replicas, nodes and gateways.
    #[n(22)]
    ReportHealth(#[n(0)] ProcessHealth),
    /// Administrators. Commits of this earlier incarnation that a restore omitted are no longer a
    /// problem in the status, or an error in a later restore.
    #[n(40)]
    AcceptLoss(#[n(0)] CatalogIncarnation),
    /// Gateways. Those of `segments` that are not committed become dead, and can never commit. If
    /// `lease` has expired, the retention of its other segments starts again.
    #[n(60)]
    AbandonSegments {
        #[n(0)]
        lease: LeaseId,
        /// The group and the counter of each.
        #[n(1)]
        segments: Vec<(GroupId, u32)>,
    },
    /// Administrators, and operators for their own nodes. Announces that the nodes on `host` stop.
    /// Refused if the cluster cannot serve reads without them. A duration of 0 ends the maintenance.
    #[n(265)]
    SetMaintenance {
        #[n(0)]
        host: String,
        #[n(1)]
        duration_seconds: u32,
    },
    /// Administrators. `None` removes the quota. Nothing that is stored is affected.
    #[n(230)]
    SetQuota {
        #[n(0)]
        hospital: HospitalId,
        #[n(1)]
        quota_bytes: Option<u64>,
    },
    #[n(320)]
    Erasure(#[n(0)] ErasureCommand),
    /// Gateways. Adds those copies of the bucket's name key that the catalog lacks.
    #[n(340)]
    AddNameKeyCopies {
        #[n(0)]
        bucket: String,
        #[n(1)]
        name_key: SealedNameKey,
    },
    /// Gateways. States that the hospital has set the locks again that a restore has lost. It has no
    /// effect unless `lost_at` is `RemovalCoverage::locks_lost_at`.
    #[n(450)]
    ConfirmLocks {
        #[n(0)]
        lost_at: CommitIndex,
    },
    /// Gateways. `RenewLease`, but refused with `LeaseClosed` if the catalog has lost the opening of
    /// `lease`. Opened again, it would follow the report of that rollback, and not keep its lost writes.
    #[n(460)]
    RenewOpenLease {
        #[n(0)]
        lease: LeaseId,
    },
}

impl Command {
    /// Returns the lowest level at which the command may be sent and logged.
    pub fn get_feature_level(&self) -> FeatureLevel {
        match self {
            Self::Mutate(mutation)
                if let Operation::Versions(operation) = &mutation.operation
                    && operation.get_feature_level() >= FeatureLevel::LIFECYCLE_AND_ERASURE =>
            {
                operation.get_feature_level()
            }
            Self::Mutate(mutation) if mutation.needs_sealed_names() => {
                FeatureLevel::LIFECYCLE_AND_ERASURE
            }
            Self::AddNameKeyCopies { .. } => FeatureLevel::LIFECYCLE_AND_ERASURE,
            Self::Mutate(mutation) if mutation.operation.needs_versions() => {
                FeatureLevel::VERSIONS_AND_NODE_MAPS
            }
            Self::Mutate(mutation) if matches!(mutation.order, MutationOrder::Ticket(_)) => {
                FeatureLevel::TICKETS_AND_LEASES
            }
            Self::Mutate(mutation) if matches!(mutation.order, MutationOrder::Backdated(_)) => {
                FeatureLevel::BATCHED_REPAIR
            }
            Self::SetMaintenance { .. } | Self::Administer(AdminCommand::DrainHost { .. }) => {
                FeatureLevel::VERSIONS_AND_NODE_MAPS
            }
            Self::RenewLease { .. }
            | Self::CloseLease { .. }
            | Self::Mutate(_)
            | Self::RegisterNode(_)
            | Self::Administer(_)
            | Self::Revoke(_)
            | Self::RegisterSoftware(_)
            | Self::FinalizeUpgrade { .. } => FeatureLevel::INITIAL,
            Self::ReportHealth(_) => FeatureLevel::HEALTH_REPORTS,
            Self::AbandonSegments { .. } => FeatureLevel::STRICT_RECOVERY,
            Self::SetQuota { .. } => FeatureLevel::VERSIONS_AND_NODE_MAPS,
            Self::Erasure(_) => ERASURE_LEVEL,
            Self::ConfirmLocks { .. } => LOCK_DIGEST_LEVEL,
            Self::RenewOpenLease { .. } => FeatureLevel::GUARDED_ERASURE,
            Self::AcceptLoss(_) => FeatureLevel::BATCHED_REPAIR,
        }
    }
}

/// A point in the catalog's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CatalogPosition {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    #[n(1)]
    pub index: CommitIndex,
}

/// The outcome of a request ID, a refusal included, is recorded until its lease closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct RequestId {
    #[n(0)]
    pub lease: LeaseId,
    #[n(1)]
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Mutation {
    #[n(0)]
    pub request_id: RequestId,
    /// The position that came with the ticket. Without a ticket, one that was read linearizably
    /// after the client's request arrived.
    #[n(1)]
    pub start: CatalogPosition,
    #[n(2)]
    pub operation: Operation,
    #[n(3)]
    pub order: MutationOrder,
    /// After `TagsConflict`, a later commit index that the catalog had reached by the request's
    /// deadline. The mutation discards tags with a lower order index, and keeps its own.
    #[n(4)]
    pub tags_index: Option<CommitIndex>,
    /// `None` unless the request was signed just before it was sent. Ignored below feature level 5.
    #[n(5)]
    pub signature: Option<MutationSignature>,
    /// The leader sets it in the log: to its date clock if the mutation has a ticket, and otherwise
    /// to its wall clock from feature level 5.
    #[n(6)]
    pub proposed_unix_ms: Option<u64>,
    /// When the gateway dated the version, by a replica's wall clock. `None` accepts any delay
    /// until `proposed_unix_ms`. Ignored below feature level 6.
    ///
    /// With a ticket it is the gateway's own wall clock, which can only delay the end of a retention
    /// or of a lifecycle age. That is ignored below feature level 10.
    #[n(7)]
    pub sent_unix_ms: Option<u64>,
    /// The name key that seals the keys of `operation`. `None` if they are plain.
    #[n(8)]
    pub name_key_id: Option<NameKeyId>,
}

impl Mutation {
    /// Returns a mutation without a signature date.
    pub fn new(
        request_id: RequestId,
        start: CatalogPosition,
        operation: Operation,
        order: MutationOrder,
    ) -> Self {
        Self {
            request_id,
            start,
            operation,
            order,
            tags_index: None,
            signature: None,
            proposed_unix_ms: None,
            sent_unix_ms: None,
            name_key_id: None,
        }
    }

    fn needs_sealed_names(&self) -> bool {
        self.name_key_id.is_some() || matches!(self.operation, Operation::CreateSealedBucket { .. })
    }
}

/// Who signed a request, and when by its own clock. The dates of one signer reveal a request that
/// waited where no gateway could observe it, as in a proxy's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SignatureDate {
    /// A hash of the access key, address and software of the client.
    #[n(0)]
    pub signer: u32,
    #[n(1)]
    pub unix_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MutationSignature {
    #[n(0)]
    pub date: SignatureDate,
    /// The signer may have abandoned the request before it signed one with a later date than this.
    #[n(1)]
    pub deadline_unix_s: u64,
    /// A stored date after this one is from a clock that the signer has since corrected.
    #[n(2)]
    pub max_unix_s: u64,
}

/// Orders a mutation (I11). Below feature level 7 it has an order index, and is overtaken if one
/// with the same or a greater order index has changed its key or part. It then succeeds without
/// effect, or is refused with `Conflict` if either of the two has a precondition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum MutationOrder {
    /// The index of the start. Every mutation of format version 1 has this order.
    #[n(0)]
    Start,
    /// The index of the start, and an overtaken mutation is always refused.
    #[n(1)]
    StartOrConflict,
    /// A commit index that was read after the request's last byte had arrived.
    #[n(2)]
    Index(#[n(0)] CommitIndex),
    /// A commit index that the catalog had reached when the request's last byte arrived. The
    /// mutation is refused if it would be overtaken at this index. Otherwise its order index is
    /// the greater of this and the start, so that it still overtakes every earlier request.
    #[n(3)]
    Backdated(#[n(0)] CommitIndex),
    /// The only order from feature level 7. `tags_index` is ignored.
    #[n(130)]
    Ticket(#[n(0)] TicketOrder),
}

/// Its serde encoding is associated data of sealed documents, so it takes no further field.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, Encode, Decode)]
pub struct ObjectName {
    #[n(0)]
    pub bucket: String,
    #[n(1)]
    pub key: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Precondition {
    #[n(0)]
    None,
    #[n(1)]
    Absent,
    #[n(2)]
    Version(#[n(0)] VersionId),
    /// `version` is current, and its tags have not changed since a lookup gave `tags_revision`.
    #[n(3)]
    Unmodified {
        #[n(0)]
        version: VersionId,
        #[n(1)]
        tags_revision: CommitIndex,
    },
}

/// A node's statement that it stored a projection durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Acknowledgement {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub disk_incarnation: DiskIncarnation,
}

/// A manifest with the acknowledgements of each of its segments, in the same order.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct StoredManifest {
    #[n(0)]
    pub manifest: Manifest,
    #[n(1)]
    pub acknowledgements: Vec<Vec<Acknowledgement>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Operation {
    #[n(0)]
    CreateBucket {
        #[n(0)]
        bucket: String,
        #[n(1)]
        created_unix_ms: u64,
    },
    /// Refused while the bucket has a version or a delete marker. Aborts its uploads and removes its settings.
    #[n(1)]
    DeleteBucket {
        #[n(0)]
        bucket: String,
    },
    /// Every segment is new and belongs to the request's lease.
    #[n(2)]
    PutObject {
        #[n(0)]
        name: ObjectName,
        #[n(1)]
        object: StoredManifest,
        #[cbor(n(2), with = "tagged::optional_bytes", has_nil)]
        sealed_tags: Option<Bytes>,
        #[n(3)]
        precondition: Precondition,
        /// Refused with `LockNotEnabled` in a bucket without Object Lock.
        #[cbor(n(4), decode_with = "tagged::decode_strictly")]
        lock: Option<VersionLock>,
    },
    /// Deleting an absent key succeeds. With `BucketVersioning`, each key gets a delete marker.
    #[n(3)]
    DeleteObjects {
        #[n(0)]
        bucket: String,
        #[n(1)]
        keys: Vec<String>,
        #[n(2)]
        precondition: Precondition,
    },
    #[n(4)]
    SetTags {
        #[n(0)]
        name: ObjectName,
        #[n(1)]
        version: VersionId,
        #[cbor(n(2), with = "tagged::optional_bytes", has_nil)]
        sealed_tags: Option<Bytes>,
    },
    #[n(5)]
    CreateUpload {
        #[n(0)]
        name: ObjectName,
        #[n(1)]
        upload: UploadId,
        #[n(2)]
        created_unix_ms: u64,
        #[cbor(n(3), with = "tagged::bytes")]
        sealed_attributes: Bytes,
    },
    /// Every segment is new and belongs to the request's lease; afterwards, to the upload.
    #[n(6)]
    PutPart {
        #[n(0)]
        name: ObjectName,
        #[n(1)]
        upload: UploadId,
        #[n(2)]
        part_number: u16,
        #[n(3)]
        part: StoredManifest,
    },
    /// The manifest lists the segments of `parts` in order, then any new segments of the request's
    /// lease. Parts that are not listed become dead.
    #[n(7)]
    CompleteUpload {
        #[n(0)]
        name: ObjectName,
        #[n(1)]
        upload: UploadId,
        #[n(2)]
        parts: Vec<(u16, VersionId)>,
        #[n(3)]
        object: StoredManifest,
        #[cbor(n(4), with = "tagged::optional_bytes", has_nil)]
        sealed_tags: Option<Bytes>,
        #[n(5)]
        precondition: Precondition,
        /// As in `PutObject`.
        #[cbor(n(6), decode_with = "tagged::decode_strictly")]
        lock: Option<VersionLock>,
    },
    #[n(8)]
    AbortUpload {
        #[n(0)]
        name: ObjectName,
        #[n(1)]
        upload: UploadId,
    },
    /// Replaces or removes a sealed document, if its revision is `expected_revision`.
    #[n(9)]
    SetSetting {
        #[n(0)]
        name: SettingName,
        #[n(1)]
        expected_revision: Option<CommitIndex>,
        #[cbor(n(2), with = "tagged::optional_bytes", has_nil)]
        sealed: Option<Bytes>,
    },
    #[n(200)]
    Versions(#[n(0)] VersionOperation),
    /// Creates a bucket that takes only keys which `name_key` seals.
    #[n(340)]
    CreateSealedBucket {
        #[n(0)]
        bucket: String,
        #[n(1)]
        name_key: SealedNameKey,
        /// As `BucketChange::CreateLocked`.
        #[n(2)]
        is_locked: bool,
    },
}

impl Operation {
    pub fn is_unconfigured_bucket_deletion(&self) -> bool {
        matches!(
            self,
            Self::Versions(VersionOperation::ChangeBucket {
                change: BucketChange::DeleteUnconfigured { .. },
                ..
            })
        )
    }

    /// Returns whether it can lock an existing version, or enables Object Lock. The lock of a new
    /// version does not count: that is lost only with the version, in a bucket that has Object Lock.
    pub fn may_add_lock(&self) -> bool {
        matches!(
            self,
            Self::CreateSealedBucket {
                is_locked: true,
                ..
            } | Self::Versions(
                VersionOperation::ChangeBucket {
                    change: BucketChange::CreateLocked | BucketChange::SetObjectLock(_),
                    ..
                } | VersionOperation::ChangeVersion {
                    change: VersionChange::SetLegalHold { is_on: true }
                        | VersionChange::SetRetention {
                            retention: Some(_),
                            ..
                        },
                    ..
                }
            )
        )
    }

    pub fn needs_versions(&self) -> bool {
        matches!(
            self,
            Self::Versions(_)
                | Self::PutObject { lock: Some(_), .. }
                | Self::CompleteUpload { lock: Some(_), .. }
        )
    }
}

/// Names a document that a hospital's gateways share, such as access keys or CORS rules.
/// Its serde encoding is associated data of sealed documents, so it takes no further field.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, Encode, Decode)]
pub struct SettingName {
    /// `None` for a setting of the whole hospital.
    #[n(0)]
    pub bucket: Option<String>,
    #[n(1)]
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum AdminCommand {
    /// Adds an operator, with a grant for a vacant slot or with none.
    #[n(0)]
    EnrolOperator {
        #[n(0)]
        operator: OperatorId,
        #[n(1)]
        name: String,
        #[n(2)]
        grant: Option<SlotGrant>,
    },
    /// Creates the placement groups over the registered nodes of the six slots.
    #[n(1)]
    PlaceGroups {
        #[n(0)]
        group_count: u32,
        #[n(1)]
        allow_shared_hosts: bool,
    },
    /// Moves every group of `old` to the nodes of `grant.operator`.
    #[n(2)]
    ReplaceOperator {
        #[n(0)]
        old: OperatorId,
        #[n(1)]
        grant: SlotGrant,
    },
    #[n(3)]
    DrainNode {
        #[n(0)]
        node: NodeId,
    },
    /// Lets a drained or marked-out node own groups again.
    #[n(4)]
    MarkNodeIn {
        #[n(0)]
        node: NodeId,
    },
    /// Only in a log of format version 1. A leader accepts `Command::Revoke` in its place.
    #[n(5)]
    Revoke(#[n(0)] Revocation),
    /// Sets the greatest capacity with which the node counts in placement.
    #[n(10)]
    ApproveCapacity {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        capacity_bytes: u64,
    },
    /// Changes nothing. Refused if `ReplaceOperator` would be, so that no grant is signed in vain.
    #[n(11)]
    CheckReplacement {
        #[n(0)]
        old: OperatorId,
        #[n(1)]
        new: OperatorId,
    },
    /// Refused if a party is unknown, or if service would end without them all.
    #[n(12)]
    CheckRevocation {
        #[n(0)]
        revocations: BTreeSet<Revocation>,
        /// Takes effect in the same decision, unless that is a refusal. A leader of release 0.2.0
        /// skips this field, so the caller follows a success with `Command::Revoke`.
        #[n(1)]
        signed: Option<SignedRevocation>,
    },
    /// Drains every node on `host`. Refused if the cluster cannot serve reads without them.
    #[n(265)]
    DrainHost {
        #[n(0)]
        host: String,
    },
}

/// The catalog's decision not to perform a request. The request had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
// openraft requires serde of a command's outcome.
#[derive(serde::Serialize, serde::Deserialize)]
#[cbor(flat)]
pub enum Refusal {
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
    #[error("the bucket does not exist")]
    #[n(2)]
    NoSuchBucket,
    #[error("the bucket already exists")]
    #[n(3)]
    BucketExists,
    #[error("the bucket is not empty")]
    #[n(4)]
    BucketNotEmpty,
    #[error("the key does not exist")]
    #[n(5)]
    NoSuchKey,
    #[error("the multipart upload does not exist")]
    #[n(6)]
    NoSuchUpload,
    #[error("part {part_number} does not exist or has been replaced")]
    #[n(7)]
    InvalidPart {
        #[n(0)]
        part_number: u16,
    },
    #[error("the precondition does not hold")]
    #[n(8)]
    PreconditionFailed,
    #[error("a mutation that is ordered later has committed")]
    #[n(9)]
    Conflict,
    #[error("segment {segment} has {count} acknowledgements from current owners, fewer than 5")]
    #[n(10)]
    TooFewAcknowledgements {
        #[n(0)]
        segment: SegmentId,
        #[n(1)]
        count: u8,
    },
    /// The outcomes of the lease's earlier requests are no longer known.
    #[error("the upload lease is not open")]
    #[n(11)]
    LeaseClosed,
    /// The leader did not look for the outcome of an earlier attempt.
    #[error("the catalog's disks are almost full, so it accepts no new data")]
    #[n(30)]
    CatalogFull,
    #[error("the request started in another catalog incarnation")]
    #[n(12)]
    WrongIncarnation,
    #[error("these processes do not support feature level {level}:\n  {}", processes.join("\n  "))]
    #[n(20)]
    OutdatedProcesses {
        #[n(0)]
        level: FeatureLevel,
        /// One line for each release.
        #[n(1)]
        processes: Vec<String>,
    },
    /// From feature level 4. The gateway's clock is behind the one that dated the key's last version,
    /// or from level 6 the commit was delayed.
    #[error("modified_unix_ms must be at least {min_unix_ms}")]
    #[n(45)]
    ModifiedTimeTooEarly {
        #[n(0)]
        min_unix_ms: u64,
    },
    /// From feature level 4.
    #[error("the key's tags were set by a mutation that is ordered later")]
    #[n(46)]
    TagsConflict,
    /// From feature level 5.
    #[error("the key was changed by a request that its client signed later")]
    #[n(60)]
    SignedTooEarly,
    /// From feature level 5.
    #[error("the key's tags are locked for the retry of a write")]
    #[n(61)]
    TagsLocked,
    /// From feature level 7. No attempt under the request ID had an effect, or will have one.
    #[error("the mutation has no ticket from the current leader")]
    #[n(130)]
    StaleTicket,
    /// From feature level 7. The leader has not logged the mutation, and has renewed its ticket.
    #[error("a mutation with a lower ticket is still in progress")]
    #[n(131)]
    QueueTimeout,
    /// From feature level 8, like the following variants. A lookup with a `version` gets it earlier.
    #[error("the version does not exist")]
    #[n(200)]
    NoSuchVersion,
    #[error("the version is a delete marker")]
    #[n(201)]
    DeleteMarker {
        /// The text of its `VersionName`.
        #[n(0)]
        version_id: String,
        #[n(1)]
        date_unix_ms: u64,
    },
    #[error("a retention or a legal hold protects the version")]
    #[n(202)]
    VersionLocked,
    #[error("the bucket does not have Object Lock")]
    #[n(203)]
    LockNotEnabled,
    #[error("Object Lock needs the bucket's versioning to be enabled, and to stay so")]
    #[n(204)]
    InvalidBucketState,
    #[error(
        "the write would exceed the hospital's quota of {quota_bytes} bytes: {stored_bytes} are \
         stored, and {grace_period_bytes} are deleted but count until their grace period ends"
    )]
    #[n(230)]
    QuotaExceeded {
        #[n(0)]
        quota_bytes: u64,
        #[n(1)]
        stored_bytes: u64,
        #[n(2)]
        grace_period_bytes: u64,
    },
    /// From feature level 9. The leader does not log such a mutation, whose keys may be plain.
    #[error("the request's keys are not in the form of the bucket, which has been replaced")]
    #[n(340)]
    WrongKeyForm,
    /// From feature level 9.
    #[error("the bucket's feed does not continue from the cursor")]
    #[n(341)]
    CursorExpired,
    /// From feature level 9.
    #[error("the bucket has versioning, Object Lock or another configuration")]
    #[n(320)]
    BucketConfigured,
    /// From feature level 10. The mutation can be sent again after `delay_ms`.
    #[error("the key's latest version has the last date of the current second")]
    #[n(540)]
    DatesExhausted {
        #[n(0)]
        delay_ms: u64,
    },
}

impl Refusal {
    /// Whether a mutation's refusal comes from the record of its request ID's outcome. Any other
    /// refusal proves nothing about an earlier attempt under that ID.
    pub fn is_outcome_recorded(&self) -> bool {
        !matches!(
            self,
            Self::LeaseClosed
                | Self::WrongIncarnation
                | Self::CatalogFull
                | Self::QueueTimeout
                | Self::WrongKeyForm
                | Self::PermissionDenied { .. }
        )
    }
}
