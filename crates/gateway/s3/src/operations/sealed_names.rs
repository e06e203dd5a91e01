//! Selects and reports whether a bucket's object keys are sealed.
//!
//! S3 clients cannot send a header of their own, but all take a location for a new bucket. As in
//! Ceph, a colon may separate the option from a region.

use super::Operations;
use crate::error::IntoS3Result;
use coravel_client::BucketEntry;
use s3s::dto::BucketLocationConstraint;
use s3s::{S3Result, s3_error};

const SEALED_OPTION: &str = "sealed-names";
const PLAIN_OPTION: &str = "plain-names";

impl Operations {
    /// Returns whether a creation that selects no form gives sealed names.
    pub(super) async fn seals_by_default(&self) -> S3Result<bool> {
        match self.seal_new_buckets {
            Some(is_sealed) => Ok(is_sealed),
            None => self.client.has_sealed_default().await.into_s3(),
        }
    }
}

/// Returns whether `location` requires sealed or plain keys. Other locations are ignored, except
/// a misspelled option, which could silently create a bucket of the other form.
pub(super) fn parse_names_option(
    location: Option<&BucketLocationConstraint>,
) -> S3Result<Option<bool>> {
    let location = location.map_or("", BucketLocationConstraint::as_str);
    let text = location.to_ascii_lowercase();
    match location.rsplit(':').next() {
        Some(SEALED_OPTION) => Ok(Some(true)),
        Some(PLAIN_OPTION) => Ok(Some(false)),
        _ if text.contains("seal") || text.contains("name") => Err(s3_error!(
            InvalidLocationConstraint,
            "the option in LocationConstraint must be {SEALED_OPTION} or {PLAIN_OPTION}"
        )),
        _ => Ok(None),
    }
}

/// Refuses to report an existing bucket of the other form as created.
pub(super) fn check_names_option(entry: &BucketEntry, is_sealed: bool) -> S3Result {
    if entry.sealed_names.is_some() == is_sealed {
        return Ok(());
    }
    let option = if is_sealed {
        SEALED_OPTION
    } else {
        PLAIN_OPTION
    };
    Err(s3_error!(
        InvalidBucketState,
        "the bucket exists, and does not have {option}"
    ))
}

/// Returns the `x-amz-bucket-location-name` of HeadBucket.
pub(super) fn format_location_name(entry: &BucketEntry) -> Option<String> {
    entry.sealed_names.map(|_| SEALED_OPTION.to_owned())
}
