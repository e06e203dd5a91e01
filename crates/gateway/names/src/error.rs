//! The errors of translations and listings.

use coravel_protocol::command::Refusal;
use coravel_rpc::CatalogError;
use coravel_segment::SealError;

pub type Result<T, E = NameError> = std::result::Result<T, E>;

/// No message contains a bucket name or an object key.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NameError {
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Unauthentic(#[from] SealError),
    #[error("the name index is not updated, because this process is shutting down")]
    ShuttingDown,
    #[error("the name index has failed, and is being replaced: {reason}")]
    IndexFailed { reason: String },
}

impl NameError {
    pub fn get_refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Catalog(CatalogError::Refused(refusal)) => Some(refusal),
            _ => None,
        }
    }
}

impl From<Refusal> for NameError {
    fn from(refusal: Refusal) -> Self {
        Self::Catalog(refusal.into())
    }
}

impl From<NameError> for CatalogError {
    /// For a failure before a mutation is sent, which has therefore had no effect.
    fn from(error: NameError) -> Self {
        match error {
            NameError::Catalog(CatalogError::Refused(refusal)) => refusal.into(),
            NameError::Catalog(
                CatalogError::Unavailable { reason } | CatalogError::OutcomeUnknown { reason },
            ) => Self::Unavailable { reason },
            error => Self::Unavailable {
                reason: error.to_string(),
            },
        }
    }
}
