//! Errors of the gateway process, and the S3 form of the client's errors.

use crate::operations::format_http_date;
use coravel_client::{ClientError, ErrorKind, Refusal, has_met_overload};
use coravel_segment::KeyId;
use hyper::StatusCode;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Error, S3ErrorCode};
use std::net::SocketAddr;
use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("cannot open {path} for the cache: {cause}")]
    Cache { path: PathBuf, cause: io::Error },
    #[error(
        "listen_address {listen_address} is not a loopback address: \
         configure tls, or set allow_plain_http = true"
    )]
    PlainHttp { listen_address: SocketAddr },
    #[error(
        "lifecycle.test_day_duration expires objects early, so it needs a cluster of `coravel dev up`, \
         but the root certificate is not that of a development cluster: remove the setting"
    )]
    TestDayDuration,
    #[error("cannot listen on {listen_address}: {cause}")]
    Listen {
        listen_address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot load {key} {}: {reason}", path.display())]
    InvalidFile {
        key: &'static str,
        path: PathBuf,
        reason: String,
    },
    #[error("cannot open audit_log_file {}: {cause}", path.display())]
    AuditOpen { path: PathBuf, cause: io::Error },
    #[error("audit_log_file cannot be written, so the action was not started")]
    AuditUnavailable,
    #[error("the last records could not be written to audit_log_file {}", path.display())]
    AuditIncomplete { path: PathBuf },
    #[error("cannot update {}, the record of revocations in gateway.data_dir: {cause}", path.display())]
    SafetyRecord { path: PathBuf, cause: io::Error },
    #[error("cannot seal the access keys: {0}")]
    Sealing(#[from] coravel_pki::PkiError),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error("setting {name} cannot be decoded: {reason}")]
    InvalidSetting { name: String, reason: String },
    #[error("access key {id:?} does not exist")]
    NoSuchAccessKey { id: String },
    #[error("the keyring opens the access keys, so they were not reset")]
    AccessKeysReadable,
    #[error("key {id} was not declared lost: {reason}")]
    KeyNotLost { id: KeyId, reason: &'static str },
    #[error("invalid access key: {reason}")]
    InvalidAccessKey { reason: String },
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Converts a failure to the S3 error with the same meaning: 503 if the request had no effect
/// and may be retried, 500 if its outcome is unknown.
pub(crate) trait IntoS3Result<T> {
    fn into_s3(self) -> Result<T, S3Error>;
}

impl<T> IntoS3Result<T> for Result<T, ClientError> {
    fn into_s3(self) -> Result<T, S3Error> {
        self.map_err(convert_client_error)
    }
}

impl<T> IntoS3Result<T> for Result<T, GatewayError> {
    fn into_s3(self) -> Result<T, S3Error> {
        self.map_err(|error| match error {
            GatewayError::Client(error) => convert_client_error(error),
            _ => S3Error::with_message(S3ErrorCode::InternalError, error.to_string()),
        })
    }
}

pub(crate) fn convert_client_error(error: ClientError) -> S3Error {
    let code = match (&error, error.get_kind()) {
        (ClientError::OrderUnknown | ClientError::Refused(Refusal::Conflict), _)
            if has_met_overload() =>
        {
            S3ErrorCode::SlowDown
        }
        (
            ClientError::Refused(Refusal::DeleteMarker {
                version_id,
                date_unix_ms,
            }),
            _,
        ) => {
            return create_delete_marker_error(S3ErrorCode::NoSuchKey, version_id, *date_unix_ms);
        }
        (ClientError::FeatureUnavailable { .. }, _) => S3ErrorCode::NotImplemented,
        (ClientError::Refused(refusal), _) => get_refusal_code(refusal),
        (ClientError::Overloaded(_), _) => S3ErrorCode::SlowDown,
        (_, ErrorKind::Refused | ErrorKind::InvalidInput) => S3ErrorCode::InvalidRequest,
        (_, ErrorKind::Unavailable) => S3ErrorCode::ServiceUnavailable,
        (_, ErrorKind::OutcomeUnknown | ErrorKind::Internal) => {
            tracing::warn!(%error, "a request failed");
            S3ErrorCode::InternalError
        }
    };
    S3Error::with_message(code, error.to_string())
}

fn get_refusal_code(refusal: &Refusal) -> S3ErrorCode {
    match refusal {
        Refusal::PermissionDenied { .. } | Refusal::VersionLocked => S3ErrorCode::AccessDenied,
        Refusal::InvalidRequest { .. } | Refusal::LockNotEnabled => S3ErrorCode::InvalidRequest,
        Refusal::QuotaExceeded { .. } => S3ErrorCode::AccessDenied,
        Refusal::NoSuchBucket => S3ErrorCode::NoSuchBucket,
        Refusal::BucketExists => S3ErrorCode::BucketAlreadyOwnedByYou,
        Refusal::BucketNotEmpty => S3ErrorCode::BucketNotEmpty,
        Refusal::NoSuchKey => S3ErrorCode::NoSuchKey,
        Refusal::NoSuchVersion => S3ErrorCode::NoSuchVersion,
        Refusal::InvalidBucketState => S3ErrorCode::InvalidBucketState,
        Refusal::NoSuchUpload => S3ErrorCode::NoSuchUpload,
        Refusal::InvalidPart { .. } => S3ErrorCode::InvalidPart,
        Refusal::PreconditionFailed => S3ErrorCode::PreconditionFailed,
        _ => S3ErrorCode::ServiceUnavailable,
    }
}

/// `code` is `MethodNotAllowed` if the request has named the marker.
pub(crate) fn create_delete_marker_error(
    code: S3ErrorCode,
    version_id: &str,
    date_unix_ms: u64,
) -> S3Error {
    let mut headers = vec![
        ("content-type", "application/xml".to_owned()),
        ("x-amz-delete-marker", "true".to_owned()),
        ("x-amz-version-id", version_id.to_owned()),
    ];
    if code == S3ErrorCode::MethodNotAllowed {
        headers.push(("last-modified", format_http_date(date_unix_ms)));
        headers.push(("allow", "DELETE".to_owned()));
    }
    let headers = headers.into_iter().filter_map(|(name, value)| {
        Some((
            HeaderName::from_static(name),
            HeaderValue::try_from(value).ok()?,
        ))
    });
    let mut error = S3Error::with_message(code, "the version is a delete marker");
    error.set_headers(headers.collect());
    error
}

pub(crate) fn create_conflict_error() -> S3Error {
    create_custom_error(
        "ConditionalRequestConflict",
        StatusCode::CONFLICT,
        "another request changed the resource concurrently; retry",
    )
}

/// Creates an error whose code s3s does not define.
pub(crate) fn create_custom_error(
    code: &'static str,
    status: StatusCode,
    message: &'static str,
) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}
