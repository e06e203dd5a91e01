//! Errors of process setup.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum ServiceError {
    #[error("cannot start the log's thread: {0}")]
    LogThread(io::Error),
    #[error("log.level = {level:?} is not a valid filter: {reason}")]
    InvalidLogLevel { level: String, reason: String },
    #[error("cannot install a signal handler: {0}")]
    SignalHandler(io::Error),
    #[error("cannot raise the limit on open files: {0}")]
    OpenFileLimit(io::Error),
    #[error("cannot disable core dumps: {0}")]
    CoreDumps(io::Error),
    #[error(transparent)]
    Credentials(#[from] coravel_pki::PkiError),
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
    #[error(transparent)]
    Issuance(#[from] coravel_issuance::IssuanceError),
    #[error(transparent)]
    Transport(#[from] coravel_transport::TransportError),
}
