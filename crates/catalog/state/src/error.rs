//! Errors of the store, which are distinct from the refusals that callers receive.

use crate::FORMAT_VERSION;
use coravel_protocol::command::Refusal;

/// A failure of this replica. After one from `apply_batch`, the replica must stop.
#[derive(Debug, thiserror::Error)]
pub enum StateError {
    #[error("catalog database error: {0}")]
    Database(#[source] Box<redb::Error>),
    #[error(transparent)]
    Fault(#[from] crate::StorageFault),
    #[error("catalog I/O error: {0}")]
    Io(#[from] std::io::Error),
    #[error("catalog format version must be in 1..={FORMAT_VERSION}, got {0}")]
    FormatVersion(u32),
    #[error(transparent)]
    UnsupportedLevel(#[from] coravel_types::UnsupportedLevel),
    #[error("catalog table {table} is corrupt: {reason}")]
    Corrupt { table: &'static str, reason: String },
    #[error("invalid catalog snapshot: {reason}")]
    InvalidSnapshot { reason: String },
}

impl StateError {
    pub fn get_io_error(&self) -> Option<&std::io::Error> {
        match self {
            Self::Io(error) => Some(error),
            Self::Database(error) => match &**error {
                redb::Error::Io(error) => Some(error),
                _ => None,
            },
            _ => None,
        }
    }
}

macro_rules! convert_database_errors {
    ($($error:ident),*) => {$(
        impl From<redb::$error> for StateError {
            fn from(error: redb::$error) -> Self {
                Self::Database(Box::new(error.into()))
            }
        }
    )*};
}

convert_database_errors!(
    CommitError,
    CursorError,
    DatabaseError,
    SetDurabilityError,
    StorageError,
    TableError,
    TransactionError
);

pub type StateResult<T> = Result<T, StateError>;

/// Why a command or query did not succeed.
pub enum Failure {
    Refused(Refusal),
    State(StateError),
}

pub type RequestResult<T> = Result<T, Failure>;

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<StateError> for Failure {
    fn from(error: StateError) -> Self {
        Self::State(error)
    }
}

/// Separates the caller's outcome from a failure of the store.
pub fn extract_outcome<T>(result: RequestResult<T>) -> StateResult<Result<T, Refusal>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Failure::Refused(refusal)) => Ok(Err(refusal)),
        Err(Failure::State(error)) => Err(error),
    }
}

/// Returns `Refusal::InvalidRequest` with the formatted reason unless the condition holds.
#[macro_export]
macro_rules! ensure_valid {
    ($condition:expr, $($reason:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            let reason = format!($($reason)+);
            Err(coravel_protocol::command::Refusal::InvalidRequest { reason })?;
        }
    };
}
pub(crate) use ensure_valid;
