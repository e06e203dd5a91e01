//! The errors of a replica and of its data directory.

use crate::storage::EntryRange;
use coravel_catalog_state::StateError;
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
    #[error("{path}: fsync failed: {error}")]
    SyncFailed { path: PathBuf, error: io::Error },
    #[error(
        "{path} may differ from its cached pages: {reason}. Check its disk, keep its files and reboot the host; the replica then verifies or refills them"
    )]
    NeedsReboot { path: PathBuf, reason: String },
    #[error("{path} is in use by another process")]
    Locked { path: PathBuf },
    #[error("{path} is corrupt: {reason}")]
    Corrupt { path: PathBuf, reason: String },
    #[error(
        "{path} has an unknown format, and is left unchanged: {reason}. Start the release that wrote it"
    )]
    UnknownFormat { path: PathBuf, reason: String },
    #[error("{path} is not empty: a new catalog needs an empty data directory")]
    NotEmpty { path: PathBuf },
    #[error("{path} belongs to catalog host {actual}, expected host {expected}")]
    WrongHost {
        path: PathBuf,
        actual: CatalogHostId,
        expected: CatalogHostId,
    },
    #[error(
        "{path} belongs to another cluster than that of the credentials, and is left unchanged: {reason}"
    )]
    ForeignDirectory { path: PathBuf, reason: String },
    #[error(
        "{path} has committed log entry {index}, which the catalog on host {host} has lost. Move the directory away and keep it, then start the replica"
    )]
    LostCommits {
        path: PathBuf,
        index: u64,
        host: CatalogHostId,
    },
    #[error("{path} is a file: a backup file must be the only --from path")]
    BackupFileAmongPaths { path: PathBuf },
    #[error("{path} contains no catalog backup")]
    NoBackup { path: PathBuf },
    #[error("no snapshot is intact:{}", format_lines(damage))]
    NoIntactSnapshot { damage: Vec<String> },
    #[error("a restore would lose {lost_entries}:{}", format_lines(damage))]
    IncompleteBackup {
        lost_entries: EntryRange,
        damage: Vec<String>,
    },
    #[error(
        "a restore of {selection} would omit commits of:{}",
        format_lines(omissions)
    )]
    OmittedCommits {
        selection: String,
        omissions: Vec<String>,
    },
    #[error("{path} is a backup of another cluster than that of the credentials: {reason}")]
    ForeignBackup { path: PathBuf, reason: String },
    #[error(
        "the backup {path} ends at commit {last_index}, before the placement of the groups, so it has no object and cannot detect later commits{}",
        format_lines(damage)
    )]
    BackupBeforePlacement {
        path: PathBuf,
        last_index: u64,
        damage: Vec<String>,
    },
    #[error("catalog state machine: {0}")]
    State(#[from] StateError),
    #[error("the catalog replica stopped: {reason}")]
    Stopped { reason: String },
}

fn format_lines(lines: &[String]) -> String {
    lines.iter().map(|line| format!("\n  {line}")).collect()
}

impl ReplicaError {
    pub fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Stopped {
            reason: cause.to_string(),
        }
    }

    pub fn from_unknown_format(path: &Path, reason: impl std::fmt::Display) -> Self {
        Self::UnknownFormat {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }

    pub fn from_corruption(path: &Path, reason: impl std::fmt::Display) -> Self {
        Self::Corrupt {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}

/// Adds the path to an I/O error.
pub trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T, ReplicaError>;

    /// For the result of an fsync, after whose failure the written data must not be trusted.
    fn with_sync_path(self, path: &Path) -> Result<T, ReplicaError>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, ReplicaError> {
        self.map_err(|error| ReplicaError::Io {
            path: path.to_owned(),
            error,
        })
    }

    fn with_sync_path(self, path: &Path) -> Result<T, ReplicaError> {
        self.map_err(|error| ReplicaError::SyncFailed {
            path: path.to_owned(),
            error,
        })
    }
}
