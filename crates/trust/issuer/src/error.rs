//! The crate's errors.

use coravel_issuance::IssuerFailure;
use coravel_pki::{PkiError, Subject};
use coravel_types::Identity;
use std::{io, net::SocketAddr};

#[derive(Debug, thiserror::Error)]
pub enum IssuerError {
    #[error(transparent)]
    UnsupportedLevel(#[from] coravel_types::UnsupportedLevel),
    #[error("the token is unknown or has expired; create another with `coravel issuer token`")]
    InvalidToken,
    #[error("the token has been used by {host:?}; create another with `coravel issuer token`")]
    UsedToken { host: String },
    #[error("expected 1 to {max_count} processes with different keys, got {actual_count}")]
    ProcessCount {
        max_count: usize,
        actual_count: usize,
    },
    #[error("expected a host name of at most 255 printable ASCII characters")]
    InvalidHost,
    #[error("a token of {authority} needs --index")]
    MissingIndex { authority: Subject },
    #[error("expected an index below {}", u32::MAX)]
    InvalidIndex,
    #[error(
        "index {index} is in use; create a token with another --index, or add --reuse-index to certify that process or its replacement again"
    )]
    IndexInUse { index: u32 },
    #[error("{identity} did not join with a token, so a new disk of its machine needs one")]
    UnknownMachine { identity: Identity },
    #[error("the key is already certified for index {index}; each process needs a key of its own")]
    KeyInUse { index: u32 },
    #[error("{identity} or its key is revoked")]
    Revoked { identity: Identity },
    #[error("the caller's certificate is not valid, so it needs a new token: {0}")]
    InvalidCaller(PkiError),
    #[error("this issuer does not serve that request for {identity}, or for its key")]
    WrongCaller { identity: Identity },
    #[error("{0}")]
    InvalidSigningRequest(PkiError),
    #[error("cannot read the revocations from the catalog: {reason}")]
    NoRevocations { reason: String },
    #[error("cannot ask the catalog whether {identity} is in use: {reason}")]
    NoProcessRecord { identity: Identity, reason: String },
    #[error("issuer.listen_address = \"{address}\": {error}")]
    Listen {
        address: SocketAddr,
        error: io::Error,
    },
    #[error(transparent)]
    Pki(#[from] PkiError),
    #[error(transparent)]
    Deployment(#[from] coravel_admin::DeploymentError),
    #[error(transparent)]
    Transport(#[from] coravel_transport::TransportError),
}

impl From<IssuerError> for IssuerFailure {
    fn from(error: IssuerError) -> Self {
        match error {
            IssuerError::NoRevocations { .. }
            | IssuerError::NoProcessRecord { .. }
            | IssuerError::Pki(_)
            | IssuerError::Deployment(_) => Self::Unavailable(error.to_string()),
            _ => Self::Refused(error.to_string()),
        }
    }
}
