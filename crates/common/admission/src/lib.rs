//! Decides which requests start, wait or are refused, so that no tenant can exhaust what the
//! others need (I17). This crate has no I/O and no clock: callers pass the time.
//!
//! A [`FairQueue`] bounds the work in progress. A [`MemoryPool`] bounds buffers, and a
//! [`BufferWindow`] sizes one transfer's buffers by its speed. `journal/admission.md` has the design.

mod adaptive_limit;
mod memory;
mod queue;
mod window;

pub use memory::{MemoryPool, Reservation};
pub use queue::{FairQueue, QueueLimits, QueuePermit};
pub use window::{BufferWindow, TransferMemory};

use coravel_types::{HospitalId, Identity, OperatorId};
use std::sync::Arc;
use std::time::Duration;

/// The unit of fairness.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tenant {
    /// The process itself, or the Trust.
    Internal,
    AccessKey(Arc<str>),
    Hospital(HospitalId),
    Operator(OperatorId),
}

impl From<Identity> for Tenant {
    /// An issuer can certify any number of identities, so they share one tenant.
    fn from(identity: Identity) -> Self {
        match identity {
            Identity::Admin | Identity::Catalog(_) => Self::Internal,
            Identity::Gateway(gateway) => Self::Hospital(gateway.hospital),
            Identity::Node(node) => Self::Operator(node.operator),
        }
    }
}

/// Why a request was refused. It had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Overloaded {
    #[error("the caller's oldest queued request has waited {age:.0?}")]
    QueueAge { age: Duration },
    #[error("the request did not start within {timeout:?}")]
    QueueTimeout { timeout: Duration },
    #[error("the write waits for an earlier one, and delays the caller's queued requests")]
    BlockedWrite,
    #[error("storage nodes are at their concurrency limit")]
    BusyNodes,
    #[error("{size} more bytes exceed the caller's share of the memory")]
    MemoryShare { size: usize },
}

#[cfg(test)]
fn build_tenant(index: usize) -> Tenant {
    Tenant::AccessKey(index.to_string().into())
}
