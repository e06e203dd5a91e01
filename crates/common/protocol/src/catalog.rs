//! The first message of every stream to a catalog replica, and its replies.

use crate::command::{Command, Refusal};
use crate::query::Query;
use crate::status::{ClusterHints, FaultReport};
use bytes::Bytes;
use coravel_types::{CatalogHostId, ClusterMap, MapDelta, MapVersion};
use serde::{Deserialize, Serialize};

/// Each request is answered by one `CatalogReply` of the type that its variant names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogRequest {
    /// Any replica; linearizable. Reply: `QueryOutcome`.
    Query(Query),
    /// Leader. Reply: `CommandOutcome`.
    Command(Command),
    /// Any replica. Reply: `()`, followed by a `ClusterUpdate` at every change and at least once
    /// per second. The first update is sent at once.
    WatchCluster { known_version: Option<MapVersion> },
    /// Leader; nodes only. Reply: `()`. The node then sends a `NodeReport` at every change of
    /// completeness and at least once per second. The node is down when the stream ends.
    ReportNode,
    /// Leader; administrators only. Reply: `ClusterStatus`.
    GetStatus,
    /// Leader; gateways only. Reply: `()`.
    ReportFault(FaultReport),
    /// Replicas and administrators only. The catalog crate defines the rest of the stream.
    Internal,
    /// Leader; gateways only. Reply: `Vec<(NodeId, SegmentId)>`, some of the unresolved findings
    /// about the caller's hospital.
    ListFindings,
}

pub type CatalogReply<T> = Result<T, CatalogFailure>;
/// The encoded `TypedQuery::Response`.
pub type QueryOutcome = Result<Bytes, Refusal>;
pub type CommandOutcome = Result<(), Refusal>;

/// A replica's reason for not deciding a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogFailure {
    /// The request had no effect.
    #[error("the replica is not the leader")]
    NotLeader { leader: Option<CatalogHostId> },
    /// The request had no effect: the replica is rejoining, has no quorum or is overloaded.
    #[error("the replica is unavailable: {reason}")]
    Unavailable { reason: String },
    /// The command entered the log and may still commit.
    #[error("the command's outcome is unknown: {reason}")]
    OutcomeUnknown { reason: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClusterUpdate {
    Map(Box<ClusterMap>),
    Delta(Box<MapDelta>),
    Hints(ClusterHints),
}
