//! The entries of the replicated log. Their postcard encoding is part of the log's format.

use coravel_protocol::command::Command;
use coravel_types::{
    CatalogHostId, CatalogIncarnation, CommitIndex, DiskIncarnation, GroupId, Identity, LeaseId,
    NodeId, OperatorId, SegmentId,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// One input of the state machine. `unix_ms` is the catalog's time, which schedules cleanup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogCommand {
    Client {
        caller: Identity,
        command: Command,
        unix_ms: u64,
    },
    Internal {
        command: InternalCommand,
        unix_ms: u64,
    },
}

/// A decision of the leader. Each is idempotent, does bounded work, and names the state that it
/// was based on, so that a delayed one has no wrong effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InternalCommand {
    /// Follows a restore. Closes every lease and gives every assignment a new epoch.
    StartIncarnation(CatalogIncarnation),
    SetCatalogAddresses(BTreeMap<CatalogHostId, String>),
    /// Closes each lease unless it was renewed after the given index.
    ExpireLeases(Vec<(LeaseId, CommitIndex)>),
    /// Declares dead some of the segments that were superseded at or before the time.
    EndGracePeriods {
        through_unix_ms: u64,
    },
    /// Removes some dead segments and markers from the time or before, and closed leases' outcomes.
    Trim {
        through_unix_ms: u64,
    },
    /// Aborts some of the uploads that were created at or before the time.
    AbortUploads {
        through_unix_ms: u64,
    },
    /// Moves the node's groups to nodes of its operator that are not in `unavailable_nodes`.
    MarkNodeOut {
        node: NodeId,
        unavailable_nodes: BTreeSet<NodeId>,
    },
    /// Undoes `MarkNodeOut`. A draining node is not affected.
    MarkNodeIn(NodeId),
    ReleasePreviousOwners(Vec<Release>),
    /// The operator holds every live segment committed before `granted_at`.
    FinishRebuild {
        operator: OperatorId,
        granted_at: CommitIndex,
    },
    /// Stores changes of the unresolved audit findings, from which the next leader starts.
    UpdateFindings {
        added: Vec<(NodeId, SegmentId)>,
        removed: Vec<(NodeId, SegmentId)>,
    },
}

/// The evidence that releases a group's previous owners in the slot of `owner` (I9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub group: GroupId,
    pub owner: NodeId,
    pub epoch: CommitIndex,
    /// The disk on which `owner` was complete through `epoch`.
    pub disk_incarnation: DiskIncarnation,
}
