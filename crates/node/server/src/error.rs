//! The node's errors.

use coravel_protocol::node::NodeFailure;
use coravel_rpc::{CatalogError, NodeError};
use coravel_store::StoreError;
use coravel_types::Identity;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// The reason why a node cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum NodeRunError {
    #[error("a node needs a node's credentials, got those of {0}")]
    WrongIdentity(Identity),
    #[error("advertised_address is required, because listen_address={0} is a wildcard")]
    NoAdvertisedAddress(SocketAddr),
    #[error("cannot listen on {address}: {error}")]
    Listen {
        address: SocketAddr,
        error: io::Error,
    },
    #[error(
        "data_dir={0:?} is absent or not mounted, but this node has run before: mount its disk, \
         or create the directory on its new disk and correct /etc/fstab"
    )]
    AbsentDataDirectory(std::path::PathBuf),
    #[error(
        "nothing is mounted at {0:?}, where this node had its disk: mount its disk or a new one \
         there, or set data_dir to a path outside of it"
    )]
    UnusedMountPoint(String),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot use the safety record, which holds the revocations: {0}")]
    SafetyRecord(io::Error),
    #[error("cannot use the record of the catalog's head: {0}")]
    HeadRecord(io::Error),
    #[error("a task of the node ended unexpectedly: {0}")]
    Task(#[from] tokio::task::JoinError),
}

/// The reason why one step of reconciliation, collection or scrub failed. The step is retried.
#[derive(Debug, thiserror::Error)]
pub(crate) enum MaintenanceError {
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("the new owner has not confirmed {count} live projections")]
    Unconfirmed { count: usize },
    #[error("the new owner did not answer within {0:?}")]
    ConfirmationTimeout(Duration),
    #[error("the node's cluster map is not current")]
    StaleMap,
    #[error("the disk has failed")]
    FailedDisk,
    #[error("the catalog has lost commits that this node had listed")]
    CatalogRolledBack,
    #[error("the catalog returned {actual} verdicts that do not match the {expected} segments")]
    VerdictMismatch { expected: usize, actual: usize },
}

impl From<MaintenanceError> for NodeFailure {
    fn from(error: MaintenanceError) -> Self {
        match error {
            MaintenanceError::Store(error) => coravel_chain::convert_store_error(error),
            error => Self::Unavailable {
                reason: error.to_string(),
            },
        }
    }
}
