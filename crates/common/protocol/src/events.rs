//! The event log: administrative actions and losses. No event has a bucket name or an object key.

use coravel_types::{
    CatalogHostId, CatalogIncarnation, CommitIndex, ErasureId, FeatureLevel, HospitalId, Identity,
    NodeId, OperatorId, PublicKey, Revocation, Slot,
};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The level from which the catalog logs events.
pub const EVENT_LOG_LEVEL: FeatureLevel = FeatureLevel::VERSIONS_AND_NODE_MAPS;
/// The level from which the catalog stores `LossTimers`.
pub const LOSS_TIMER_LEVEL: FeatureLevel = FeatureLevel::GUARDED_ERASURE;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Event {
    /// The leader's wall clock. The catalog's time would omit every outage of the catalog.
    #[n(0)]
    pub unix_ms: u64,
    /// The caller of an action, or the leader that observed a loss.
    #[n(1)]
    pub actor: Identity,
    /// The key of the caller's certificate, which distinguishes administrators.
    #[n(2)]
    pub actor_key: Option<PublicKey>,
    #[n(3)]
    pub kind: EventKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(flat)]
pub enum EventKind {
    #[n(0)]
    Action(#[n(0)] Action),
    /// The event's time is that of the start, which precedes its entry in the log.
    #[n(1)]
    LossStarted(#[n(0)] Loss),
    #[n(2)]
    LossEnded(#[n(0)] Loss),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Encode, Decode)]
#[serde(tag = "type", rename_all = "snake_case")]
#[cbor(flat)]
#[rustfmt::skip]
pub enum Action {
    #[n(0)] EnrolOperator { #[n(0)] operator: OperatorId, #[n(1)] slot: Option<Slot> },
    #[n(1)] PlaceGroups { #[n(0)] group_count: u32 },
    #[n(2)] ReplaceOperator { #[n(0)] old: OperatorId, #[n(1)] new: OperatorId },
    #[n(3)] AddNode { #[n(0)] node: NodeId },
    /// The node registered an empty disk, so it has lost its projections.
    #[n(4)] ReplaceDisk { #[n(0)] node: NodeId },
    #[n(5)] DrainNode { #[n(0)] node: NodeId },
    #[n(6)] MarkNodeIn { #[n(0)] node: NodeId },
    #[n(7)] ApproveCapacity { #[n(0)] node: NodeId, #[n(1)] capacity_bytes: u64 },
    /// `operators` is from `StatusScope::list_host_operators`.
    #[n(8)] DrainHost { #[n(0)] host: String, #[n(1)] #[serde(skip)] operators: Option<BTreeSet<OperatorId>> },
    /// A duration of 0 ends the maintenance.
    #[n(9)] SetMaintenance {
        #[n(0)] host: String,
        #[n(1)] duration_seconds: u32,
        #[n(2)] #[serde(skip)] operators: Option<BTreeSet<OperatorId>>,
    },
    #[n(10)] Revoke { #[n(0)] revocation: Revocation },
    #[n(11)] FinalizeUpgrade { #[n(0)] feature_level: FeatureLevel },
    #[n(12)] ReplaceCatalogHost { #[n(0)] old: CatalogHostId, #[n(1)] new: CatalogHostId },
    /// The restored catalog has the commits of `incarnation` through `last_index`.
    #[n(13)] RestoreCatalog { #[n(0)] incarnation: CatalogIncarnation, #[n(1)] last_index: CommitIndex },
    #[n(14)] AcceptLoss { #[n(0)] incarnation: CatalogIncarnation },
    /// The catalog serves although too few nodes have answered.
    #[n(15)] ServeUnfenced,
    #[n(230)] SetQuota { #[n(0)] hospital: HospitalId, #[n(1)] quota_bytes: Option<u64> },
    /// The counts are the gateway's claim.
    #[n(320)] StartErasure { #[n(0)] hospital: HospitalId, #[n(1)] version_count: u64, #[n(2)] upload_count: u64 },
    #[n(321)] RequestErasure {
        #[n(0)] hospital: HospitalId,
        #[n(1)] #[serde(serialize_with = "serialize_as_text")] erasure: ErasureId,
        #[n(2)] segment_count: u64,
        #[n(3)] size_bytes: u64,
    },
    #[n(322)] ApproveErasure {
        #[n(0)] hospital: HospitalId,
        #[n(1)] #[serde(serialize_with = "serialize_as_text")] erasure: ErasureId,
    },
}

fn serialize_as_text<S: serde::Serializer>(
    id: &ErasureId,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(id)
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[serde(tag = "type", rename_all = "snake_case")]
#[cbor(flat)]
#[rustfmt::skip]
pub enum Loss {
    /// The holder of a slot has no node up, or has been replaced and is not yet rebuilt.
    #[n(0)] Operator { #[n(0)] operator: OperatorId },
    /// A node is down, and a placement group still depends on it.
    #[n(1)] Node { #[n(0)] node: NodeId },
    /// A node's disk has failed, and a placement group still depends on it.
    #[n(2)] Disk { #[n(0)] node: NodeId },
    #[n(3)] CatalogHost { #[n(0)] host: CatalogHostId },
    /// Some live segment is known to have fewer than four reachable projections.
    #[n(4)] UnreadableSegments,
}

/// A loss that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct LossStatus {
    #[n(0)]
    #[serde(flatten)]
    pub loss: Loss,
    #[n(1)]
    pub elapsed_seconds: u64,
}

/// How long a loss has lasted while the catalog had a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LossTimer {
    #[n(0)]
    pub elapsed: Duration,
    /// The part of `elapsed` in which the catalog had no lease.
    #[n(1)]
    pub without_lease: Duration,
}

/// Has a `Loss::Node` for every node that is down, from which the operators' losses follow.
pub type LossTimers = BTreeMap<Loss, LossTimer>;

/// Events in no particular order. A page can be empty without being the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct EventPage {
    /// Each with the index of the command that logged it.
    #[n(0)]
    pub events: Vec<(CommitIndex, Event)>,
    /// `None` on the last page.
    #[n(1)]
    pub next_cursor: Option<ByteVec>,
    /// The events that the log's bounds have removed. Only the Trust receives it.
    #[n(2)]
    pub removed_count: u64,
}
