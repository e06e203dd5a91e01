//! The client's errors.

use coravel_names::NameError;
use coravel_protocol::command::Refusal;
use coravel_rpc::CatalogError;
use coravel_segment::{SealError, SegmentError};
use coravel_types::{FeatureLevel, InvalidGeometry, SegmentId, WRITE_QUORUM};

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

/// What a caller may conclude from an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The catalog decided against the request, which had no effect.
    Refused,
    /// The arguments are invalid. The request had no effect.
    InvalidInput,
    /// The request had no effect and never will. A retry may succeed.
    Unavailable,
    /// The mutation may have committed, or may commit later.
    OutcomeUnknown,
    /// Stored data failed authentication, or its key is not in the keyring.
    Internal,
}

/// No message contains a bucket name or an object key.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Refused(Refusal),
    #[error("invalid client configuration: {key} must be {expected}, got {value}")]
    InvalidConfig {
        key: &'static str,
        expected: String,
        value: String,
    },
    #[error(
        "{feature} need feature level {required_level}, and the cluster is at level \
         {level} until `coravel upgrade finalize`"
    )]
    FeatureUnavailable {
        /// A plural noun.
        feature: &'static str,
        level: FeatureLevel,
        required_level: FeatureLevel,
    },
    #[error(transparent)]
    NameIndexUnavailable(NameError),
    #[error("the body has {actual} bytes, but its declared size is {expected}")]
    WrongBodySize { expected: u64, actual: u64 },
    #[error("the range {start}..{end} is outside the object's {size} bytes")]
    InvalidRange { start: u64, end: u64, size: u64 },
    #[error("the object needs {count} segments, and the limit is {max_count}")]
    TooManySegments { count: u64, max_count: usize },
    #[error("the object's name and metadata do not fit in a recovery record: {0}")]
    RecordTooLarge(#[from] InvalidGeometry),
    #[error("cannot encode the object: {0}")]
    Unencodable(#[from] SegmentError),
    #[error(
        "{count} operators are reachable and writable, and a write needs {WRITE_QUORUM}: {reason}"
    )]
    TooFewOperators { count: usize, reason: String },
    #[error("segment {segment} has fewer than {WRITE_QUORUM} confirmed projections: {reason}")]
    NoWriteQuorum { segment: SegmentId, reason: String },
    #[error("segment {segment} does not have 4 readable projections: {reason}")]
    Unreadable { segment: SegmentId, reason: String },
    #[error("the catalog is unavailable: {reason}")]
    CatalogUnavailable { reason: String },
    #[error("the gateway is overloaded: {0}")]
    Overloaded(#[from] coravel_admission::Overloaded),
    #[error("the transfer has already failed")]
    AlreadyFailed,
    #[error(
        "this gateway seals with key {id}, which is declared lost: download the objects that only it \
         can still read, and restart it"
    )]
    SealingKeyLost { id: coravel_segment::KeyId },
    #[error("the requester disconnected before the commit")]
    RequesterDisconnected,
    #[error("the request was delayed, and another write may have followed it")]
    OrderUnknown,
    #[error("the outcome of the commit is unknown: {reason}")]
    OutcomeUnknown { reason: String },
    #[error("cannot authenticate stored data: {0}")]
    Unauthentic(#[from] SealError),
}

impl ClientError {
    pub fn get_kind(&self) -> ErrorKind {
        match self {
            Self::Refused(_) => ErrorKind::Refused,
            Self::InvalidConfig { .. }
            | Self::FeatureUnavailable { .. }
            | Self::WrongBodySize { .. }
            | Self::InvalidRange { .. }
            | Self::TooManySegments { .. }
            | Self::RecordTooLarge(_)
            | Self::Unencodable(_) => ErrorKind::InvalidInput,
            Self::TooFewOperators { .. }
            | Self::NoWriteQuorum { .. }
            | Self::Unreadable { .. }
            | Self::CatalogUnavailable { .. }
            | Self::Overloaded(_)
            | Self::NameIndexUnavailable(_)
            | Self::RequesterDisconnected
            | Self::OrderUnknown
            | Self::SealingKeyLost { .. }
            | Self::AlreadyFailed => ErrorKind::Unavailable,
            Self::OutcomeUnknown { .. } => ErrorKind::OutcomeUnknown,
            Self::Unauthentic(_) => ErrorKind::Internal,
        }
    }
}

impl From<CatalogError> for ClientError {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::Refused(refusal) => refusal.into(),
            CatalogError::Unavailable { reason } => Self::CatalogUnavailable { reason },
            CatalogError::OutcomeUnknown { reason } => Self::OutcomeUnknown { reason },
        }
    }
}

impl From<NameError> for ClientError {
    fn from(error: NameError) -> Self {
        match error {
            NameError::Catalog(error) => error.into(),
            NameError::Unauthentic(error) => error.into(),
            error => Self::NameIndexUnavailable(error),
        }
    }
}

impl From<Refusal> for ClientError {
    /// Refusals that concern the cluster's state, not the request, become retryable errors.
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::TooFewAcknowledgements { segment, count } => Self::NoWriteQuorum {
                segment,
                reason: format!("{count} acknowledgements are from current owners"),
            },
            Refusal::LeaseClosed | Refusal::WrongIncarnation | Refusal::WrongKeyForm => {
                Self::CatalogUnavailable {
                    reason: refusal.to_string(),
                }
            }
            Refusal::ModifiedTimeTooEarly { .. }
            | Refusal::TagsConflict
            | Refusal::TagsLocked
            | Refusal::SignedTooEarly => Self::OrderUnknown,
            refusal => Self::Refused(refusal),
        }
    }
}
