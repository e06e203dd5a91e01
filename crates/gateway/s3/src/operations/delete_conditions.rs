//! The conditions of a deletion on an object's ETag, size and date.

use super::attributes::{convert_etag, convert_exact_time, convert_time, get_listed_date};
use super::versioning::convert_version_error;
use crate::error::convert_client_error;
use coravel_client::{
    Client, ClientError, DateStrength, ObjectName, Precondition, Refusal, StoredObject, VersionName,
};
use s3s::dto::{ETag, Timestamp};
use s3s::{S3Result, s3_error};

#[derive(Default)]
pub(super) struct DeleteConditions {
    pub etag: Option<ETag>,
    pub size: Option<i64>,
    pub modified_time: Option<Timestamp>,
}

impl DeleteConditions {
    pub fn is_empty(&self) -> bool {
        self.etag.is_none() && self.size.is_none() && self.modified_time.is_none()
    }

    /// `version` has selected `object`.
    pub fn check_object(&self, object: &StoredObject, version: Option<VersionName>) -> S3Result {
        let info = object.get_info();
        let current_etag = convert_etag(&info.attributes);
        let has_id = matches!(version, Some(VersionName::Unique { .. }));
        // A date that the key's previous version had too does not identify this one.
        let is_identified = has_id || object.get_date_strength() == DateStrength::Unique;
        // ListObjectVersions shows the date of the write, beside a version ID.
        let dates = [
            Some(info.modified_unix_ms),
            version.map(|_| object.get_written_unix_ms()),
        ];
        let has_date = |time: &Timestamp| {
            let mut dates = dates.into_iter().flatten();
            dates.any(|unix_ms| {
                *time == convert_time(unix_ms)
                    || *time == convert_exact_time(get_listed_date(unix_ms))
            })
        };
        let reason = match self {
            Self {
                etag: Some(etag), ..
            } if etag.as_strong() != Some("*") && !etag.strong_cmp(&current_etag) => {
                "the ETag is not the object's"
            }
            Self {
                size: Some(size), ..
            } if u64::try_from(*size) != Ok(info.size) => "the size is not the object's",
            Self {
                modified_time: Some(time),
                ..
            } if !has_date(time) => "the time is not the object's Last-Modified",
            Self {
                modified_time: Some(_),
                ..
            } if !is_identified => {
                "the key's previous version had the same Last-Modified: use the ETag instead"
            }
            _ => return Ok(()),
        };
        Err(s3_error!(PreconditionFailed, "{reason}"))
    }

    /// Returns the precondition of the commit, or `None` if nothing is left to delete. The outer
    /// error is a failure of the lookup, and the inner one concerns only this key.
    pub async fn resolve_precondition(
        &self,
        client: &Client,
        name: &ObjectName,
        version: Option<VersionName>,
    ) -> S3Result<S3Result<Option<Precondition>>> {
        if self.is_empty() {
            return Ok(Ok(Some(Precondition::None)));
        }
        Ok(match client.lookup_version(name, version).await {
            Ok(object) => {
                let precondition = Precondition::Version(object.get_info().version);
                self.check_object(&object, version)
                    .map(|()| Some(precondition))
            }
            Err(ClientError::Refused(Refusal::DeleteMarker { .. })) => Err(s3_error!(
                PreconditionFailed,
                "the version is a delete marker"
            )),
            Err(error @ ClientError::Refused(Refusal::NoSuchKey | Refusal::NoSuchVersion)) => {
                // A repeated request for a unique version succeeds, as with `If-Match`.
                if self.etag.is_none() || matches!(version, Some(VersionName::Unique { .. })) {
                    Ok(None)
                } else {
                    Err(convert_version_error(error, version))
                }
            }
            Err(error) => return Err(convert_client_error(error)),
        })
    }
}
