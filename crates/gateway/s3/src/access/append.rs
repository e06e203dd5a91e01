//! Enforces the append right with `If-None-Match: *`, which the catalog checks at the commit.

use hyper::header::{HeaderValue, IF_NONE_MATCH};
use s3s::{S3Error, S3ErrorCode, S3Request, s3_error};

/// The extension of a request that creates an object, if its caller may not replace one.
#[derive(Clone, Copy)]
pub(super) struct AppendOnly;

/// The condition that the gateway has added to a request.
pub(crate) struct AppendCondition {
    /// Whether 412 may be the answer to a condition that the client sent.
    has_client_condition: bool,
}

impl AppendCondition {
    /// Returns `None` if the request needs no condition, or has its own `If-None-Match`, of which a
    /// write accepts only `*`.
    pub fn add_to_request<T>(request: &mut S3Request<T>) -> Option<Self> {
        request.extensions.get::<AppendOnly>()?;
        let headers = &mut request.headers;
        if headers.contains_key(IF_NONE_MATCH) {
            return None;
        }
        headers.insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        let mut names = headers.keys().map(|name| name.as_str());
        Some(Self {
            has_client_condition: names.any(|name| name.starts_with("x-amz-copy-source-if-")),
        })
    }

    /// Replaces the errors that only a client with a condition of its own expects.
    pub fn convert_error(&self, error: S3Error) -> S3Error {
        match error.code() {
            S3ErrorCode::PreconditionFailed if !self.has_client_condition => s3_error!(
                AccessDenied,
                "the object exists, and the access key's append right cannot replace it"
            ),
            code if code.as_str() == "ConditionalRequestConflict" => s3_error!(
                ServiceUnavailable,
                "another request changed the key concurrently; retry"
            ),
            _ => error,
        }
    }
}
