//! The interface between the chain and the scheduler that calls it.

use crate::plan::{HELPER_COUNT, PlanError};
use coravel_protocol::node::{HelperFault, NodeFailure};
use coravel_runtime::Buffer;
use coravel_store::StoreError;
use coravel_types::{NodeId, ProjectionDigests};
use futures::future::BoxFuture;
use std::ops::Range;
use std::time::Duration;

/// The request for a batch must fit in one message.
pub const MAX_BATCH_ITEM_COUNT: usize = 256;
/// Limit on the target's bytes in a batch of more than one item.
pub const MAX_BATCH_SIZE: u64 = 16 << 20;

/// Where the bytes of a batch come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A raw copy within the target's own slot.
    PreviousOwner(NodeId),
    /// The last helper sends to the target.
    Chain([NodeId; HELPER_COUNT]),
}

impl Source {
    pub fn list_nodes(&self) -> &[NodeId] {
        match self {
            Self::PreviousOwner(node) => std::slice::from_ref(node),
            Self::Chain(helpers) => helpers,
        }
    }
}

/// Called once the source has admitted the batch, with the delay that each of its nodes expects.
/// A node speaks only for itself. One without an authentic report is omitted.
pub type AdmissionCallback = Box<dyn FnOnce(Vec<(NodeId, Duration)>) + Send>;

/// Called with the size of each received message. The batch holds only that message, and no memory
/// for its projections, until the first result completes. A failure of the link ends the wait.
pub type ReceiveCallback = Box<dyn FnMut(u64) -> BoxFuture<'static, ()> + Send>;

/// Each item gets at most one event, in any order. Unless the last event is `Aborted`, each gets one.
#[derive(Debug)]
pub enum BatchEvent {
    /// The item at `index` has ended. Its failure does not affect the other items.
    ItemFinished { index: usize, outcome: ItemOutcome },
    /// The items without an event have failed for this common cause.
    Aborted(BatchError),
}

#[derive(Debug)]
pub enum ItemOutcome {
    /// A whole projection has the writer's digest, and is durable.
    Stored,
    /// The blocks of an item that is not a whole projection, for `Chain::commit_ranges`.
    Received(ReceivedRange),
    /// Every block of a whole projection arrived, and the digest is not the writer's.
    DigestMismatch,
    /// No combination of the sources' blocks had the writer's digest, but too many were left to test.
    Undecided,
    /// A node of the source lacks a block of this item, or refuses it.
    Failed(AttributedFault),
}

#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    #[error("node {} failed: {:?}", .0.node, .0.fault)]
    Source(AttributedFault),
    /// The target is at fault, so another source would fail too.
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The node that a failure is attributed to. A scheduling hint, never proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttributedFault {
    pub node: NodeId,
    pub fault: HelperFault,
    /// True if a later helper named `node`, and false if this party observed the failure.
    pub is_reported: bool,
}

impl From<AttributedFault> for NodeFailure {
    fn from(AttributedFault { node, fault, .. }: AttributedFault) -> Self {
        Self::Upstream { node, fault }
    }
}

/// Unmasked blocks of the target's projection. They are not verified before their commit.
pub struct ReceivedRange {
    pub(crate) stripes: Range<u16>,
    pub(crate) blocks: Buffer,
    /// They match the segment's `digest_root`.
    pub(crate) digests: Box<ProjectionDigests>,
}

impl ReceivedRange {
    pub fn get_blocks(&self) -> &[u8] {
        &self.blocks
    }

    pub fn get_digests(&self) -> &ProjectionDigests {
        &self.digests
    }
}

impl std::fmt::Debug for ReceivedRange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ReceivedRange({:?})", self.stripes)
    }
}
