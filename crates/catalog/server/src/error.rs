//! The errors of requests to a replica.

use coravel_catalog_raft::ReplicaError;
use coravel_protocol::{catalog::CatalogFailure, command::Refusal};
use coravel_transport::TransportError;
use coravel_types::CatalogHostId;

/// The failure of a request to a replica, from another replica or from an administrator.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    #[error("the address of catalog host {host} is unknown")]
    UnknownHost { host: CatalogHostId },
    #[error("the catalog replica did not reply in time")]
    Timeout,
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Failed(#[from] CatalogFailure),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Storage(#[from] ReplicaError),
}

impl From<tokio::time::error::Elapsed> for RequestError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Timeout
    }
}

/// Returns the failure of a request that had no effect.
pub(crate) fn build_unavailable(reason: impl std::fmt::Display) -> CatalogFailure {
    CatalogFailure::Unavailable {
        reason: reason.to_string(),
    }
}
