//! The first message of every stream to a catalog replica, and its replies.

use crate::command::{CatalogPosition, Command, Refusal};
use crate::history::BranchPosition;
use crate::query::Query;
use crate::revocation::RevocationNonce;
use crate::status::{AffectedObjectCursor, ClusterHints, FaultReport};
use crate::ticket::{Ticket, TicketScope};
use crate::versions::VersionOutcome;
use coravel_types::{
    CatalogHostId, CatalogIncarnation, ClusterMap, GroupSet, MapDelta, MapVersion,
};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

/// The incarnations that the caller knows a restore to have superseded. A replica of one of them
/// refuses the request.
pub type IncarnationFence = Option<BTreeSet<CatalogIncarnation>>;

/// The most positions in `CatalogRequest::ReportPositions`. They fit in one sector of a disk.
pub const MAX_POSITION_COUNT: usize = 16;

/// Each request is answered by one `CatalogReply` of the type that its variant names.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum CatalogRequest {
    /// Any replica; linearizable. Reply: `QueryOutcome`.
    #[n(0)]
    Query(#[n(0)] Query, #[n(1)] IncarnationFence),
    /// Leader. Reply: `Result<Acknowledgement, Refusal>`. The leader first treats a gateway's
    /// positions as a `ReportPositions`, so that no rollback lies between the report and the command.
    #[n(1)]
    Command(
        #[n(0)] Command,
        #[n(1)] IncarnationFence,
        #[n(2)] Option<Vec<BranchPosition>>,
    ),
    /// Any replica. Reply: `()`, followed by a `ClusterUpdate` at every change and at least once
    /// per second. The first update is sent at once.
    #[n(2)]
    WatchCluster {
        /// The version of the caller's whole map.
        #[n(0)]
        known_version: Option<MapVersion>,
        /// Ignored unless the caller is a node.
        #[n(1)]
        node_scope: Option<NodeScope>,
        /// Those that the caller supports. Release 0.9.0 omits them.
        #[n(2)]
        feature_levels: Option<coravel_types::FeatureRange>,
    },
    /// Leader; nodes only. Reply: `()`. The node then sends a `NodeReport` at every change of
    /// completeness and at least once per second. The node is down when the stream ends.
    #[n(3)]
    ReportNode,
    /// Leader; administrators only. Reply: `ClusterStatus`.
    #[n(4)]
    GetStatus,
    /// Leader; gateways only. Reply: `()`.
    #[n(5)]
    ReportFault(#[n(0)] FaultReport),
    /// Replicas and administrators only. The catalog crate defines the rest of the stream.
    #[n(6)]
    Internal,
    /// Leader; gateways only. Reply: `Vec<(NodeId, SegmentId)>`, some of the unresolved findings
    /// about the caller's hospital.
    #[n(7)]
    ListFindings,
    /// Leader; administrators only. Reply: `AffectedObjectPage`.
    #[n(20)]
    ListAffectedObjects(#[n(0)] AffectedObjectCursor),
    /// Any replica; linearizable; from `FeatureLevel::STRICT_ORDERING`. Reply: `CommitHistory`.
    #[n(21)]
    GetCommitHistory(#[n(0)] IncarnationFence),
    /// A follower; gateways and nodes. The caller cannot reach this leader. Advisory. Reply: `()`.
    #[n(22)]
    ReportUnreachableLeader(#[n(0)] CatalogHostId),
    /// Leader; gateways only; from `FeatureLevel::STRICT_ORDERING`. The caller's last acknowledged
    /// mutations. One without a branch is a lower bound, and is sent only once its incarnation is
    /// superseded. From `FeatureLevel::STRICT_RESTORE`, the first flag is true if they include those of
    /// the gateway's record, and the second if that record is new. Reply: `IncludedPositions`.
    #[n(23)]
    ReportPositions(
        #[n(0)] Vec<BranchPosition>,
        #[n(1)] Option<bool>,
        #[n(2)] Option<bool>,
    ),
    /// A follower of this leader, which the caller cannot reach. Reply: `()`. The messages that
    /// follow are the bytes of a connection to the leader. Releases before 0.6.0 refuse it.
    #[n(24)]
    OpenTunnel(#[n(0)] CatalogHostId),
    /// Any replica; gateways only; linearizable; from `FeatureLevel::TICKETS_AND_LEASES`. Reply:
    /// `SignedRevocationList`.
    #[n(180)]
    SignRevocationList(#[n(0)] RevocationNonce),
    /// Leader; gateways only; from feature level 7. Reply: `Result<TicketGrant, Refusal>`.
    /// The last field is the gateway's wall clock in Unix milliseconds. It selects one of the catalog
    /// hosts' clocks if they have not agreed since the leader's start.
    #[n(130)]
    AcquireTicket(
        #[n(0)] TicketScope,
        #[n(1)] IncarnationFence,
        #[n(2)] Option<u64>,
    ),
    /// Leader; gateways only. Restarts the timeout of the caller's ticket if it is open. Reply: `()`.
    #[n(131)]
    RenewTicket(#[n(0)] Ticket),
    /// Leader; gateways only. The caller's ticket delays no further mutation. Reply: `()`.
    #[n(132)]
    ReleaseTicket(#[n(0)] Ticket),
    /// Like `Query`; from feature level 7. Reply: `DatedOutcome`.
    #[n(133)]
    DatedQuery(#[n(0)] Query, #[n(1)] IncarnationFence),
    /// Leader; nodes only; needs no lease. Reply: `()`. The node then sends a `HeadReport`, and
    /// another after each `HeadRequest`.
    #[n(140)]
    ExchangeHeads,
    /// Leader; administrators only; needs no lease. Reply: `LeaseStatus`.
    #[n(141)]
    GetLeaseStatus,
    /// Leader; administrators only; needs no lease. Reply: `CommandOutcome`.
    #[n(142)]
    AcceptLostHead {
        /// The position of `LeaseStatus::lost_head`, whose placement map the catalog adopts.
        #[n(0)]
        position: Option<CatalogPosition>,
        /// Whether to start an epoch without a fence quorum, with the roster of the cluster map.
        #[n(1)]
        is_unfenced: bool,
    },
    /// Leader; from feature level 7. Reply: `()`, followed by a `CatalogReply<QueryOutcome>` once a
    /// settled head includes the state that the query has read.
    #[n(150)]
    SettledQuery {
        #[n(0)]
        query: Query,
        #[n(1)]
        fence: IncarnationFence,
        /// Whether the leader issues a head at once.
        #[n(2)]
        is_urgent: bool,
    },
    /// Any replica; needs no lease. Releases before 0.7.0 refuse it. Reply:
    /// `BTreeMap<CatalogHostId, String>`, the catalog addresses in the replica's cluster map.
    #[n(151)]
    GetCatalogAddresses(#[n(0)] IncarnationFence),
}

/// Asks for the caller's part of the map, as `NodeMapFilter` derives it.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct NodeScope {
    /// The groups that the node stores, and those of its node map.
    #[n(0)]
    pub groups: GroupSet,
    /// The version of its node map.
    #[n(1)]
    pub known_version: Option<MapVersion>,
}

impl CatalogRequest {
    /// Returns `None` if the variant has no fence, or its fence is empty.
    pub fn get_fence(&self) -> Option<&BTreeSet<CatalogIncarnation>> {
        match self {
            Self::Query(_, fence)
            | Self::DatedQuery(_, fence)
            | Self::AcquireTicket(_, fence, _)
            | Self::Command(_, fence, _)
            | Self::SettledQuery { fence, .. }
            | Self::GetCatalogAddresses(fence)
            | Self::GetCommitHistory(fence) => fence.as_ref(),
            _ => None,
        }
    }
}

pub type CatalogReply<T> = Result<T, CatalogFailure>;
/// The encoded `TypedQuery::Response`.
pub type QueryOutcome = Result<ByteVec, Refusal>;
pub type CommandOutcome = Result<(), Refusal>;

/// Without a position it has the encoding of `()`, which releases before 0.5.0 send and expect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Acknowledgement {
    /// A commit at or after a mutation, from `FeatureLevel::STRICT_RECOVERY`.
    #[n(0)]
    pub position: Option<BranchPosition>,
    /// For a mutation with a ticket: the date of the version or part that it stored, or else the
    /// date at which the leader logged it.
    #[n(1)]
    pub date_unix_ms: Option<u64>,
    #[cbor(n(2), decode_with = "coravel_types::tagged::decode_strictly")]
    pub versions: Option<VersionOutcome>,
    /// For a mutation: the age of a standing queue at the leader, to which the caller's hospital
    /// contributes at least its share. The gateway then runs fewer writes.
    #[n(3)]
    pub queue_age_ms: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DatedOutcome {
    #[n(0)]
    pub outcome: QueryOutcome,
    /// No mutation that the query did not see has an earlier date. A version in `outcome` may have
    /// a later one. `None` from a release before 0.10.0 that has no recent date from a leader.
    #[n(1)]
    pub date_unix_ms: Option<u64>,
}

/// The reported positions that the catalog has not lost. `None`, which has the encoding of `()`,
/// if none of the reported ones has a branch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct IncludedPositions(#[n(0)] pub Option<Vec<BranchPosition>>);

/// A replica's reason for not deciding a request.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum CatalogFailure {
    /// The request had no effect.
    #[error("the replica is not the leader")]
    #[n(0)]
    NotLeader {
        #[n(0)]
        leader: Option<CatalogHostId>,
    },
    /// The request had no effect: the replica is rejoining, has no quorum or is overloaded.
    #[error("the replica is unavailable: {reason}")]
    #[n(1)]
    Unavailable {
        #[n(0)]
        reason: String,
    },
    /// The command entered the log and may still commit.
    #[error("the command's outcome is unknown: {reason}")]
    #[n(2)]
    OutcomeUnknown {
        #[n(0)]
        reason: String,
    },
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum ClusterUpdate {
    /// The whole map or a node map, and the incarnations that its own has superseded.
    #[n(0)]
    Map(#[n(0)] Box<ClusterMap>, #[n(1)] IncarnationFence),
    #[n(1)]
    Delta(#[n(0)] Box<MapDelta>),
    #[n(2)]
    Hints(#[n(0)] ClusterHints),
    /// Applies only to a node map, and `Delta` only to a whole map.
    #[n(250)]
    NodeDelta(#[n(0)] Box<MapDelta>),
}

#[test]
fn replies_without_positions_have_the_encoding_of_release_0_4() {
    use coravel_types::tagged::encode_value;
    let expected = encode_value(&());
    assert_eq!(encode_value(&Acknowledgement::default()), expected);
    assert_eq!(encode_value(&IncludedPositions::default()), expected);
}
