//! The errors of this crate.

use coravel_catalog_state::StateError;
use coravel_protocol::{catalog::CatalogFailure, command::Refusal};
use coravel_transport::TransportError;
use coravel_types::{CatalogHostId, Identity};
use std::path::{Path, PathBuf};
use std::{io, net::SocketAddr};

/// A condition that stops a replica, or an operation on its data directory.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("invalid catalog configuration: {reason}")]
    InvalidConfig { reason: String },
    #[error("the credentials are those of {identity}, expected those of a catalog host")]
    WrongRole { identity: Identity },
    #[error("cannot listen on {address}: {error}")]
    Listen {
        address: SocketAddr,
        error: io::Error,
    },
    #[error("{path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("{path} is corrupt: {reason}")]
    Corrupt { path: PathBuf, reason: String },
    #[error("{path} is not empty: a new catalog needs an empty data directory")]
    NotEmpty { path: PathBuf },
    #[error("{path} belongs to catalog host {actual}, expected host {expected}")]
    WrongHost {
        path: PathBuf,
        actual: CatalogHostId,
        expected: CatalogHostId,
    },
    #[error("{path} contains no catalog backup")]
    NoBackup { path: PathBuf },
    #[error("catalog state machine: {0}")]
    State(#[from] StateError),
    #[error("the catalog replica stopped: {reason}")]
    Stopped { reason: String },
}

impl ReplicaError {
    pub(crate) fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Stopped {
            reason: cause.to_string(),
        }
    }

    pub(crate) fn from_corruption(path: &Path, reason: impl std::fmt::Display) -> Self {
        Self::Corrupt {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}

/// Adds the path to an I/O error.
pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T, ReplicaError>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, ReplicaError> {
        self.map_err(|error| ReplicaError::Io {
            path: path.to_owned(),
            error,
        })
    }
}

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
