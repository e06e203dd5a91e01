//! The entries of the replicated log.

use crate::epoch_record::EpochRecord;
use crate::format1::Format1Command;
use crate::limits::Limits;
use crate::maintenance::MaintenanceTurns;
use coravel_protocol::command::Command;
use coravel_protocol::events::{Event, LossTimers};
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::lock_digests::LockDigests;
use coravel_types::{
    CatalogHostId, CatalogIncarnation, CommitIndex, DiskIncarnation, FeatureLevel, GatewayId,
    GroupId, HospitalId, Identity, LeaseId, MapDelta, NodeId, OperatorId, SegmentId,
};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// One input of the state machine. `unix_ms` is the catalog's time, which schedules cleanup.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum LogCommand {
    #[n(0)]
    Client {
        #[n(0)]
        caller: Identity,
        #[n(1)]
        command: Command,
        #[n(2)]
        unix_ms: u64,
    },
    #[n(1)]
    Internal {
        #[n(0)]
        command: InternalCommand,
        #[n(1)]
        unix_ms: u64,
    },
    #[n(2)]
    Format1(#[n(0)] Format1Command),
}

impl LogCommand {
    pub fn can_raise_feature_level(&self) -> bool {
        match self {
            Self::Client { command, .. } => matches!(command, Command::FinalizeUpgrade { .. }),
            Self::Internal { command, .. } => {
                matches!(command, InternalCommand::RaiseFeatureLevel(_))
            }
            Self::Format1(_) => false,
        }
    }
}

/// A decision of the leader. Each is idempotent, does bounded work, and names the state that it
/// was based on, so that a delayed one has no wrong effect.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum InternalCommand {
    /// Closes every lease and gives every assignment a new epoch.
    #[n(0)]
    StartIncarnation(#[n(0)] CatalogIncarnation),
    #[n(1)]
    SetCatalogAddresses(#[n(0)] BTreeMap<CatalogHostId, String>),
    /// Closes each lease unless it was renewed after the given index.
    #[n(2)]
    ExpireLeases(#[n(0)] Vec<(LeaseId, CommitIndex)>),
    /// Declares dead some of the segments that were superseded at or before the time.
    #[n(3)]
    EndGracePeriods {
        #[n(0)]
        through_unix_ms: u64,
    },
    /// Removes some dead segments and markers from the time or before, and closed leases' outcomes.
    #[n(4)]
    Trim {
        #[n(0)]
        through_unix_ms: u64,
    },
    /// Aborts some of the uploads that were created at or before the time.
    #[n(5)]
    AbortUploads {
        #[n(0)]
        through_unix_ms: u64,
    },
    /// Refused with `Conflict` unless the map is still the one that the change was planned on.
    #[n(6)]
    ChangeMap(#[n(0)] Box<MapChange>),
    #[n(7)]
    SetLimits(#[n(0)] Limits),
    #[n(8)]
    ReleasePreviousOwners(#[n(0)] Vec<OwnerRelease>),
    /// The operator holds every live segment committed before `granted_at`.
    #[n(9)]
    FinishRebuild {
        #[n(0)]
        operator: OperatorId,
        #[n(1)]
        granted_at: CommitIndex,
    },
    /// Stores changes of the unresolved audit findings, from which the next leader starts.
    #[n(10)]
    UpdateFindings {
        #[n(0)]
        added: Vec<(NodeId, SegmentId)>,
        #[n(1)]
        removed: Vec<(NodeId, SegmentId)>,
    },
    /// Starts a new catalog at the highest level of its first leader.
    #[n(20)]
    RaiseFeatureLevel(#[n(0)] FeatureLevel),
    /// `StartIncarnation` for a restore. It is applied offline and reaches the other replicas in a
    /// snapshot, so it is never logged and needs no feature level.
    #[n(40)]
    StartRestoredIncarnation {
        #[n(0)]
        incarnation: CatalogIncarnation,
        /// The wall clock of the restoring host.
        #[n(1)]
        restored_unix_ms: u64,
    },
    /// From `FeatureLevel::STRICT_RECOVERY`. Precedes the commands that a leader accepts.
    #[n(41)]
    StartBranch(#[n(0)] Branch),
    /// From `FeatureLevel::STRICT_RECOVERY`. The gateway has reported an acknowledged mutation that
    /// the catalog lacks, so no segment of its hospital's existing leases is dead merely because it
    /// has no record.
    #[n(42)]
    RecordRollback(#[n(0)] GatewayId),
    /// From `FeatureLevel::STRICT_RESTORE`. `EndGracePeriods`, while a gateway of each of
    /// `unconfirmed_hospitals` may yet report that the last election has lost commits.
    #[n(43)]
    EndConfirmedGracePeriods {
        #[n(0)]
        through_unix_ms: u64,
        #[n(1)]
        unconfirmed_hospitals: Vec<HospitalId>,
    },
    /// From `FeatureLevel::STRICT_RECOVERY`. Supersedes some of the segments that deletions,
    /// overwrites and aborts have queued.
    #[n(50)]
    SupersedeQueuedSegments,
    /// From `FeatureLevel::VERSIONS_AND_NODE_MAPS`. Adds some older segments to the hospitals' usage.
    #[n(230)]
    CountUsage,
    /// From `FeatureLevel::TICKETS_AND_LEASES`. Starts a lease epoch, changes its rosters or accepts
    /// a lost head. Refused with `Conflict` unless the revision follows the current one.
    #[n(140)]
    SetEpochRecord(#[n(0)] Box<EpochRecord>),
    /// From `FeatureLevel::TICKETS_AND_LEASES`. `ChangeMap` to the placement map of a lost head. It
    /// may remove sources, which the lost commits have released.
    #[n(160)]
    AdoptMap(#[n(0)] Box<MapChange>),
    /// From `EVENT_LOG_LEVEL`.
    #[n(265)]
    RecordEvents(#[n(0)] Vec<Event>),
    /// From `EVENT_LOG_LEVEL`. Logs `event` if and only if `command` succeeds.
    #[n(266)]
    ApplyWithEvent {
        #[n(0)]
        command: Box<InternalCommand>,
        #[n(1)]
        event: Box<Event>,
    },
    /// From `FeatureLevel::LIFECYCLE_AND_ERASURE`.
    #[n(300)]
    TrimKeyPeriods {
        #[n(0)]
        through_unix_ms: u64,
    },
    /// From `FeatureLevel::VERSIONS_AND_NODE_MAPS`.
    #[n(267)]
    SetMaintenance {
        #[n(0)]
        nodes: Vec<NodeId>,
        /// As from `View::convert_to_maintenance_time`. `None` ends the maintenance.
        #[n(1)]
        end_unix_ms: Option<u64>,
        /// Replaces the stored turns. From `FeatureLevel::LIFECYCLE_AND_ERASURE`.
        #[n(2)]
        turns: Option<MaintenanceTurns>,
    },
    /// From `ERASURE_LEVEL`. Removes some of the removals that were recorded by this time.
    #[n(320)]
    TrimRemovals {
        #[n(0)]
        through_unix_ms: u64,
    },
    /// From `ERASURE_LEVEL`. One step of an approved request, or of the removal of one that was
    /// created by this time.
    #[n(321)]
    ContinueErasures {
        #[n(0)]
        through_unix_ms: u64,
    },
    /// From `LOCK_DIGEST_LEVEL`. Those of a lost head. Each hospital whose digest differs has lost locks.
    #[n(450)]
    AdoptLockDigests(#[n(0)] Box<LockDigests>),
    /// From `LOCK_DIGEST_LEVEL`. The last head is unknown, so every hospital may have lost locks.
    #[n(451)]
    AssumeLostLocks,
    /// From `FeatureLevel::GUARDED_ERASURE`. The gateway has made a complete report, so the catalog has
    /// its acknowledged mutations or its `RecordRollback`. Ignored after another election.
    #[n(460)]
    ConfirmHistory {
        #[n(0)]
        gateway: GatewayId,
        #[n(1)]
        branch: BranchId,
        /// The gateway's record is new, so it confirms no lease that was open at an earlier restart.
        #[n(2)]
        has_new_record: Option<bool>,
    },
    /// From `LOSS_TIMER_LEVEL`. Replaces the timers from which the next leader starts.
    #[n(480)]
    SetLossTimers(#[n(0)] LossTimers),
    /// From `FeatureLevel::GUARDED_ERASURE`. Removes some of the changes that were recorded by
    /// `through_index` from the feeds of these buckets.
    #[n(490)]
    TrimFeeds {
        #[n(0)]
        bucket_numbers: Vec<u64>,
        #[n(1)]
        through_index: CommitIndex,
    },
}

/// Apply gives the new version, and each changed assignment and slot holder, the command's index.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MapChange {
    #[n(0)]
    pub delta: MapDelta,
    #[n(1)]
    pub allow_shared_hosts: bool,
}

/// The evidence that releases a group's previous owners in the slot of `owner` (I9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct OwnerRelease {
    #[n(0)]
    pub group: GroupId,
    #[n(1)]
    pub owner: NodeId,
    #[n(2)]
    pub epoch: CommitIndex,
    /// The disk on which `owner` was complete through `epoch`.
    #[n(3)]
    pub disk_incarnation: DiskIncarnation,
}
