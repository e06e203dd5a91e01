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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_is_frozen() {
        use InternalCommand::*;
        let (operator, through_unix_ms) = (OperatorId(1), 9);
        let node = NodeId { operator, index: 2 };
        let release = Release {
            group: GroupId(3),
            owner: node,
            epoch: CommitIndex(4),
            disk_incarnation: DiskIncarnation(5),
        };
        let finding = (node, SegmentId::from_bytes([0; _]));
        let cases: [(InternalCommand, &[u8]); _] = [
            (StartIncarnation(CatalogIncarnation(6)), &[0, 6]),
            (
                SetCatalogAddresses([(CatalogHostId(7), "a".into())].into()),
                &[1, 1, 7, 1, b'a'],
            ),
            (ExpireLeases(Vec::new()), &[2, 0]),
            (EndGracePeriods { through_unix_ms }, &[3, 9]),
            (Trim { through_unix_ms }, &[4, 9]),
            (AbortUploads { through_unix_ms }, &[5, 9]),
            (
                MarkNodeOut {
                    node,
                    unavailable_nodes: [node].into(),
                },
                &[6, 1, 2, 1, 1, 2],
            ),
            (MarkNodeIn(node), &[7, 1, 2]),
            (ReleasePreviousOwners(vec![release]), &[8, 1, 3, 1, 2, 4, 5]),
            (
                FinishRebuild {
                    operator,
                    granted_at: CommitIndex(8),
                },
                &[9, 1, 8],
            ),
            (
                UpdateFindings {
                    added: vec![finding],
                    removed: Vec::new(),
                },
                &[&[10, 1, 1, 2][..], &[0; 21]].concat(),
            ),
        ];
        for (command, expected) in cases {
            let bytes = postcard::to_stdvec(&LogCommand::Internal {
                command,
                unix_ms: 99,
            });
            assert_eq!(bytes.unwrap(), [&[1], expected, &[99]].concat());
        }
    }
}
