//! The crate's errors.

use coravel_admin::DeploymentError;
use std::time::Duration;
use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum DevClusterError {
    #[error("{directory} holds no cluster: it has no cluster.json")]
    NoCluster { directory: PathBuf },
    #[error("the path {path:?} is not valid UTF-8")]
    InvalidPath { path: PathBuf },
    #[error("{option} conflicts with the existing cluster, which has {existing}")]
    OptionConflict { option: String, existing: String },
    #[error("the cluster has no process named {name:?}")]
    UnknownProcess { name: String },
    #[error("the cluster has no operator named {name:?}")]
    UnknownOperator { name: String },
    #[error("the cluster already has an operator named {name:?}")]
    OperatorExists { name: String },
    #[error("no free port: {reason}")]
    NoFreePort { reason: String },
    #[error("cannot start {name}: {error}")]
    Spawn { name: String, error: io::Error },
    #[error("cannot signal process {pid}: {error}")]
    Signal { pid: i32, error: io::Error },
    #[error("cannot list processes: {0}")]
    ProcessList(#[from] procfs::ProcError),
    #[error("{name} exited during startup; {log_file} ends with:\n{log_tail}")]
    ProcessExited {
        name: String,
        log_file: PathBuf,
        log_tail: String,
    },
    #[error("timeout of {timeout:?} exceeded waiting for {condition}; last state: {last_state}")]
    Timeout {
        timeout: Duration,
        condition: String,
        last_state: String,
    },
    #[error("cannot create the S3 certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error(transparent)]
    Deployment(#[from] DeploymentError),
    #[error(transparent)]
    Pki(#[from] coravel_pki::PkiError),
    #[error(transparent)]
    Keyring(#[from] coravel_segment::KeyringError),
    #[error(transparent)]
    Catalog(#[from] coravel_catalog::ReplicaError),
    #[error(transparent)]
    Gateway(#[from] coravel_s3::GatewayError),
    #[error(transparent)]
    S3(#[from] coravel_s3_client::S3Error),
}
