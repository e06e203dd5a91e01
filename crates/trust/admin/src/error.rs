//! The crate's errors.

use coravel_types::Slot;
use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum DeploymentError {
    #[error("cannot access {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("{path}: {reason}")]
    InvalidFile { path: PathBuf, reason: String },
    #[error("{path}: {setting}: {reason}")]
    InvalidSetting {
        path: PathBuf,
        /// The dotted key, and its value if it has one.
        setting: String,
        reason: String,
    },
    #[error("{path} already holds a Trust; initialization never replaces a root key")]
    TrustExists { path: PathBuf },
    #[error("{path} already exists and was not overwritten; choose another path or remove it")]
    OutputExists { path: PathBuf },
    #[error("this command signs with the root key, but the admin configuration has no root_dir")]
    NoRootKey,
    #[error(
        "an issuer takes an operator's or a hospital's key. The root key stays offline: certify \
         catalog hosts with `coravel certificate issue`"
    )]
    RootIssuer,
    #[error(
        "invalid name {name:?}: expected an ASCII letter and up to 62 letters, digits, '-', '_' or '.'"
    )]
    InvalidName { name: String },
    #[error("no {kind} is named {name:?}")]
    UnknownParty { kind: &'static str, name: String },
    #[error(
        "{name:?} is enrolled with another key; use another name, or --new-key if it lost its key"
    )]
    KeyChanged { name: String },
    #[error(
        "root_dir lacks operator {name:?}, and none of its nodes in the catalog has this key; \
         check the request, and pass --new-key if it is that operator's"
    )]
    UnknownKey { name: String },
    #[error("the key is already enrolled as {kind} {name:?}; each party needs a key of its own")]
    KeyInUse { kind: &'static str, name: String },
    #[error("no more than {} hospitals can be enrolled", u16::MAX)]
    TooManyHospitals,
    #[error("operator {name:?} is bound to slot {slot} for life and cannot be given another")]
    SecondSlot { name: String, slot: Slot },
    #[error("slot {slot} belongs to operator {holder:?}; use `coravel operator replace`")]
    SlotTaken { slot: Slot, holder: String },
    #[error("the catalog knows operator {name:?} differently; root_dir may be an outdated copy")]
    OutdatedRecords { name: String },
    #[error("operator {name:?} does not hold a slot")]
    NoSlot { name: String },
    #[error("operator {name:?} has no node that is up")]
    NoUpNodes { name: String },
    #[error("operator {name:?} cannot replace itself")]
    SelfReplacement { name: String },
    #[error(transparent)]
    StaleMap(#[from] coravel_rpc::StaleMap),
    #[error(transparent)]
    Pki(#[from] coravel_pki::PkiError),
    #[error(transparent)]
    Transport(#[from] coravel_transport::TransportError),
    #[error(transparent)]
    Catalog(#[from] coravel_rpc::CatalogError),
}

impl DeploymentError {
    /// Returns a function for `map_err` that attaches `path` to an I/O error.
    pub fn with_path(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::Io {
            path: path.into(),
            error,
        }
    }
}
