//! The access key of a request.

use super::{AccessKey, Resource, Right};
use s3s::{S3Request, S3Result, s3_error};
use std::sync::Arc;
use std::time::Duration;

/// The authenticated key, as a request extension.
#[derive(Clone)]
pub(crate) struct Caller(pub Arc<AccessKey>);

impl Caller {
    pub fn from_request<T>(request: &S3Request<T>) -> S3Result<Self> {
        let caller = request.extensions.get().cloned();
        caller.ok_or_else(|| s3_error!(AccessDenied, "the request is not authenticated"))
    }

    pub fn has_right(&self, right: Right, bucket: &str, resource: Resource<'_>) -> bool {
        self.0.grants.has_right(right, bucket, resource)
    }

    pub fn check_right(&self, right: Right, bucket: &str, resource: Resource<'_>) -> S3Result {
        if self.has_right(right, bucket, resource) {
            return Ok(());
        }
        let subject = match resource {
            _ if !self.has_right(right, bucket, Resource::Any) => "",
            Resource::Key(_) => "this key or prefix of ",
            Resource::Bucket | Resource::Any => "the whole ",
        };
        let name = right.get_name();
        Err(s3_error!(
            AccessDenied,
            "the access key has no {name} right on {subject}bucket {bucket}"
        ))
    }

    /// Nobody can delete a retained version, and it occupies capacity that all hospitals share.
    pub fn check_retention(&self, duration: Duration) -> S3Result {
        // Rounded up, so that a limit of 0 refuses every retention: it would replace the default.
        let seconds = duration.as_millis().div_ceil(1000);
        let max_seconds = u128::from(self.0.grants.max_retention_seconds);
        if seconds <= max_seconds {
            return Ok(());
        }
        Err(s3_error!(
            AccessDenied,
            "a retention of {seconds} s exceeds the access key's limit of {max_seconds} s; \
             create a key with a longer --max-retention"
        ))
    }
}
