//! The scheduler's inputs and outputs.

use coravel_chain::{AttributedFault, Source};
use coravel_protocol::query::LiveSegment;
use coravel_protocol::status::ClusterHints;
use coravel_types::{ClusterMap, GroupId, NodeId, SegmentId, Slot, WorkClass};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId(pub u64);

/// What the target knows of the cluster.
#[derive(Clone, Debug)]
pub struct ClusterState {
    pub map: Arc<ClusterMap>,
    pub hints: Arc<ClusterHints>,
    pub target: NodeId,
    /// The target's certified slot.
    pub slot: Slot,
}

/// An event about a batch or a segment that the scheduler has dropped is ignored.
#[derive(Debug)]
pub enum RepairEvent {
    ClusterChanged(ClusterState),
    /// The repair starts after `delay`, or at `DelayEnded` if that is earlier.
    SegmentAdded {
        segment: LiveSegment,
        delay: Duration,
    },
    DelayEnded(SegmentId),
    /// Resets the segment's backoff, and starts it at once if it is parked.
    RetryRequested(SegmentId),
    SegmentCancelled(SegmentId),
    /// `node`, which the map no longer lists as a source, claims to have projections of `group`.
    SourceOffered {
        group: GroupId,
        node: NodeId,
    },
    /// The source has admitted the batch. Each of `delays` is its own node's report.
    BatchAdmitted {
        batch: BatchId,
        delays: Vec<(NodeId, Duration)>,
    },
    /// The batch has its first message, and waits for `GrantBuffer`.
    BufferRequested(BatchId),
    /// Expected for each running batch every `PROGRESS_INTERVAL`, and before a successful end.
    BatchProgressed {
        batch: BatchId,
        received_bytes: u64,
        /// Whether the batch is waiting for `max_bytes_per_second`, and not for its source.
        is_throttled: bool,
    },
    ItemFinished {
        batch: BatchId,
        segment: SegmentId,
        result: Result<(), AttemptFailure>,
    },
    /// `failure` applies to the segments that had no `ItemFinished`.
    BatchFinished {
        batch: BatchId,
        failure: Option<AttemptFailure>,
    },
    NodeAnswered(NodeId),
    ProbeFailed(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptFailure {
    Source(AttributedFault),
    DigestMismatch,
    /// A search of the stripes reached its limit.
    Undecided,
    /// In a repair by stripes, no source had one of them.
    MissingStripe,
    /// The target's own disk or map is at fault, so another source would fail too.
    Local,
}

#[derive(Debug, PartialEq, Eq)]
pub enum RepairAction {
    StartBatch(BatchPlan),
    /// `retried_count` segments of the batch restart, from a faster source or as priority repairs. Any others were cancelled.
    AbortBatch {
        batch: BatchId,
        retried_count: usize,
    },
    /// Lets the batch hold its projections in memory until it ends.
    GrantBuffer(BatchId),
    /// Exempts a running batch from `max_bytes_per_second`.
    LiftRateLimit(BatchId),
    /// Asks for probes until `NodeAnswered`, and for a `ProbeFailed` after each that fails.
    ProbeNode(NodeId),
    ReportOutcome(SegmentId, RepairOutcome),
    /// The target's groups that have exactly four reachable slots, not counting refilling ones, and have not stalled.
    ReportUrgentGroups(BTreeSet<GroupId>),
    /// The group has a usable or refilled node that it lacked when a segment was `Unrecoverable`.
    ReportReturnedHelper(GroupId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchPlan {
    pub id: BatchId,
    pub method: RepairMethod,
    /// Of one group, in commit order.
    pub segments: Vec<LiveSegment>,
    pub slot: Slot,
    pub class: WorkClass,
    pub is_rate_limited: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RepairMethod {
    WholeProjections(Source),
    /// For one segment: each stripe comes from the first of these sources that has it intact.
    Stripes(Vec<Source>),
    /// For one segment: each stripe comes from all of these sources, and the digest selects the blocks.
    StripeSearch(Vec<Source>),
}

/// After a failure the scheduler retries the segment until it is stored or cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairOutcome {
    Stored,
    /// The segment does not have four usable helpers at present.
    Unrecoverable {
        /// False if helpers were only unreachable, which shows nothing about their projections.
        has_source_failure: bool,
        /// See `GapRange::is_undecided`.
        is_undecided: bool,
    },
    Failed,
}
