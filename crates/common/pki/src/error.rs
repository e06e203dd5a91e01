//! The crate's errors.

use crate::Subject;
use coravel_types::{ClusterId, OperatorId, Slot};
use std::{io, path::PathBuf, time::Duration};

#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    #[error("cannot access {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("cannot use {path}: {error}")]
    File { path: PathBuf, error: Box<Self> },
    #[error("malformed {item}: {reason}")]
    Malformed { item: &'static str, reason: String },
    #[error("the certificate chain is not valid in cluster {cluster}: {error}")]
    InvalidChain {
        cluster: ClusterId,
        error: webpki::Error,
    },
    #[error("{issuer} is not allowed to certify {subject}")]
    WrongIssuer { issuer: Subject, subject: Subject },
    #[error("expected a certificate for {expected}, got one for {actual}")]
    WrongSubject { expected: String, actual: Subject },
    #[error("expected cluster {expected}, got cluster {actual}")]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error("the certificate for {0} does not match the private keys")]
    KeyMismatch(Subject),
    #[error("the grant of slot {slot} to operator {operator} is not signed by the root key")]
    InvalidSlotGrant { operator: OperatorId, slot: Slot },
    #[error("the revocation is not signed by the root key")]
    InvalidRevocation,
    #[error("the root key and the administrator's identity cannot be revoked")]
    IrrevocableSubject,
    #[error("the mask public key is a low-order point: the shared secret is all zeros")]
    LowOrderMaskKey,
    #[error("validity must be at most 100 years, got {0:?}")]
    InvalidValidity(Duration),
    #[error("cannot generate a key or signature: {0}")]
    Signing(#[from] rcgen::Error),
}

impl PkiError {
    pub(crate) fn new_malformed(item: &'static str, reason: impl ToString) -> Self {
        Self::Malformed {
            item,
            reason: reason.to_string(),
        }
    }

    pub(crate) fn new_wrong_subject(expected: impl ToString, actual: Subject) -> Self {
        Self::WrongSubject {
            expected: expected.to_string(),
            actual,
        }
    }
}
