//! The commands of the log, and their outcomes.

use super::cluster_map::{Identity, NodeRegistration, Revocation, SlotGrant};
use bytes::Bytes;
use coravel_protocol::command as live;
use coravel_types::{
    CatalogHostId, CatalogIncarnation, CommitIndex, Digest, DiskIncarnation, Geometry, GroupId,
    LeaseId, NodeId, OperatorId, SegmentId, UploadId, VersionId,
};
use std::collections::{BTreeMap, BTreeSet};

define_frozen! {
    enum LogCommand => crate::LogCommand {
        Client { caller: Identity, command: Command, unix_ms: u64 },
        Internal { command: InternalCommand, unix_ms: u64 },
    }

    struct OwnerRelease => crate::OwnerRelease {
        group: GroupId,
        owner: NodeId,
        epoch: CommitIndex,
        disk_incarnation: DiskIncarnation,
    }

    enum Command => live::Command {
        RenewLease { lease: LeaseId, incarnation: CatalogIncarnation },
        CloseLease { lease: LeaseId },
        Mutate(mutation: Box<Mutation>),
        RegisterNode(registration: Box<NodeRegistration>),
        Administer(command: AdminCommand),
    }

    enum AdminCommand => live::AdminCommand {
        EnrolOperator { operator: OperatorId, name: String, grant: Option<SlotGrant> },
        PlaceGroups { group_count: u32, allow_shared_hosts: bool },
        ReplaceOperator { old: OperatorId, grant: SlotGrant },
        DrainNode { node: NodeId },
        MarkNodeIn { node: NodeId },
        Revoke(revocation: Revocation),
    }

    struct Mutation => live::Mutation {
        request_id: RequestId,
        start: CatalogPosition,
        operation: Operation,
    } with {
        order: live::MutationOrder::Start,
        tags_index: None,
        signature: None,
        sent_unix_ms: None,
        name_key_id: None,
        proposed_unix_ms: None
    }

    struct RequestId => live::RequestId {
        lease: LeaseId,
        sequence: u64,
    }

    struct CatalogPosition => live::CatalogPosition {
        incarnation: CatalogIncarnation,
        index: CommitIndex,
    }

    enum Operation => live::Operation {
        CreateBucket { bucket: String, created_unix_ms: u64 },
        DeleteBucket { bucket: String },
        PutObject {
            name: ObjectName,
            object: StoredManifest,
            sealed_tags: Option<Bytes>,
            precondition: Precondition,
        } with { lock: None },
        DeleteObjects { bucket: String, keys: Vec<String>, precondition: Precondition },
        SetTags { name: ObjectName, version: VersionId, sealed_tags: Option<Bytes> },
        CreateUpload {
            name: ObjectName,
            upload: UploadId,
            created_unix_ms: u64,
            sealed_attributes: Bytes,
        },
        PutPart { name: ObjectName, upload: UploadId, part_number: u16, part: StoredManifest },
        CompleteUpload {
            name: ObjectName,
            upload: UploadId,
            parts: Vec<(u16, VersionId)>,
            object: StoredManifest,
            sealed_tags: Option<Bytes>,
            precondition: Precondition,
        } with { lock: None },
        AbortUpload { name: ObjectName, upload: UploadId },
        SetSetting {
            name: SettingName,
            expected_revision: Option<CommitIndex>,
            sealed: Option<Bytes>,
        },
    }

    struct ObjectName => live::ObjectName {
        bucket: String,
        key: String,
    }

    struct SettingName => live::SettingName {
        bucket: Option<String>,
        name: String,
    }

    enum Precondition => live::Precondition { None, Absent, Version(version: VersionId) }

    struct StoredManifest => live::StoredManifest {
        manifest: Manifest,
        acknowledgements: Vec<Vec<Acknowledgement>>,
    }

    struct Acknowledgement => live::Acknowledgement {
        node: NodeId,
        disk_incarnation: DiskIncarnation,
    }

    struct Manifest => coravel_types::Manifest {
        summary: ManifestSummary,
        segments: Vec<ManifestSegment>,
    }

    struct ManifestSummary => coravel_types::ManifestSummary {
        version: VersionId,
        size: u64,
        modified_unix_ms: u64,
        sealed_attributes: Bytes,
    } with { date_offset_ms: None }

    struct ManifestSegment => coravel_types::ManifestSegment {
        descriptor: SegmentDescriptor,
        data_size: u32,
    }

    struct SegmentDescriptor => coravel_types::SegmentDescriptor {
        id: SegmentId,
        geometry: Geometry,
        digest_root: Digest,
    }

    enum Refusal => live::Refusal {
        PermissionDenied { reason: String },
        InvalidRequest { reason: String },
        NoSuchBucket,
        BucketExists,
        BucketNotEmpty,
        NoSuchKey,
        NoSuchUpload,
        InvalidPart { part_number: u16 },
        PreconditionFailed,
        Conflict,
        TooFewAcknowledgements { segment: SegmentId, count: u8 },
        LeaseClosed,
        WrongIncarnation,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum InternalCommand {
    StartIncarnation(CatalogIncarnation),
    SetCatalogAddresses(BTreeMap<CatalogHostId, String>),
    ExpireLeases(Vec<(LeaseId, CommitIndex)>),
    EndGracePeriods {
        through_unix_ms: u64,
    },
    Trim {
        through_unix_ms: u64,
    },
    AbortUploads {
        through_unix_ms: u64,
    },
    MarkNodeOut {
        node: NodeId,
        unavailable_nodes: BTreeSet<NodeId>,
    },
    MarkNodeIn(NodeId),
    ReleasePreviousOwners(Vec<OwnerRelease>),
    FinishRebuild {
        operator: OperatorId,
        granted_at: CommitIndex,
    },
    UpdateFindings {
        added: Vec<(NodeId, SegmentId)>,
        removed: Vec<(NodeId, SegmentId)>,
    },
}

impl super::Upgrade for InternalCommand {
    type Current = crate::InternalCommand;

    fn upgrade(self) -> Self::Current {
        use crate::InternalCommand as Live;
        match self {
            Self::StartIncarnation(incarnation) => Live::StartIncarnation(incarnation),
            Self::SetCatalogAddresses(addresses) => Live::SetCatalogAddresses(addresses),
            Self::ExpireLeases(leases) => Live::ExpireLeases(leases),
            Self::EndGracePeriods { through_unix_ms } => Live::EndGracePeriods { through_unix_ms },
            Self::Trim { through_unix_ms } => Live::Trim { through_unix_ms },
            Self::AbortUploads { through_unix_ms } => Live::AbortUploads { through_unix_ms },
            Self::ReleasePreviousOwners(releases) => {
                Live::ReleasePreviousOwners(releases.upgrade())
            }
            Self::FinishRebuild {
                operator,
                granted_at,
            } => Live::FinishRebuild {
                operator,
                granted_at,
            },
            Self::UpdateFindings { added, removed } => Live::UpdateFindings { added, removed },
            Self::MarkNodeOut { .. } | Self::MarkNodeIn(_) => {
                unreachable!("format1::cluster replays {self:?}")
            }
        }
    }
}
