//! A bucket's versioning state, version IDs, and ListObjectVersions.

use super::attributes::{convert_exact_time, create_owner, get_listed_date};
use super::list::{NameEncoder, create_range, get_next_marker, report_unauthentic_keys};
use super::{Operations, Reply};
use crate::error::{IntoS3Result, convert_client_error, create_delete_marker_error};
use coravel_client::{
    BucketChange, Client, ClientError, ListedVersion, ObjectInfo, ObjectName, Refusal,
    StoredObject, VersionName,
};
use s3s::dto::*;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

pub(super) fn parse_version_id(text: Option<&str>) -> S3Result<Option<VersionName>> {
    let name = text.map(str::parse).transpose();
    name.map_err(|error| s3_error!(InvalidArgument, "{error}"))
}

/// Returns `None` in a bucket that has never had versioning.
pub(super) fn get_version_id(info: &ObjectInfo) -> Option<String> {
    info.name.map(|name| name.to_string())
}

/// As in S3, a write does not report that it has created a null version.
pub(super) fn get_new_version_id(info: &ObjectInfo) -> Option<String> {
    get_version_id(info).filter(|_| info.name != Some(VersionName::Null))
}

/// Converts the error of an operation on the version `selector`.
pub(super) fn convert_version_error(error: ClientError, selector: Option<VersionName>) -> S3Error {
    match error {
        ClientError::Refused(Refusal::DeleteMarker {
            version_id,
            date_unix_ms,
        }) if selector.is_some() => {
            create_delete_marker_error(S3ErrorCode::MethodNotAllowed, &version_id, date_unix_ms)
        }
        error => convert_client_error(error),
    }
}

pub(super) async fn lookup_version(
    client: &Client,
    name: &ObjectName,
    version_id: Option<&str>,
) -> S3Result<StoredObject> {
    let selector = parse_version_id(version_id)?;
    let result = client.lookup_version(name, selector).await;
    result.map_err(|error| convert_version_error(error, selector))
}

pub(super) async fn get_bucket_versioning(
    operations: &Operations,
    request: S3Request<GetBucketVersioningInput>,
) -> Reply<GetBucketVersioningOutput> {
    let bucket = operations.client.get_bucket(&request.input.bucket).await;
    let status = bucket.into_s3()?.versioning.map(|versioning| {
        if versioning.is_enabled {
            BucketVersioningStatus::ENABLED
        } else {
            BucketVersioningStatus::SUSPENDED
        }
    });
    Ok(S3Response::new(GetBucketVersioningOutput {
        status: status.map(BucketVersioningStatus::from_static),
        mfa_delete: None,
    }))
}

pub(super) async fn put_bucket_versioning(
    operations: &Operations,
    request: S3Request<PutBucketVersioningInput>,
) -> Reply<PutBucketVersioningOutput> {
    let VersioningConfiguration { mfa_delete, status } = request.input.versioning_configuration;
    match mfa_delete.as_ref().map(MFADelete::as_str) {
        None | Some(MFADelete::DISABLED) => {}
        Some(MFADelete::ENABLED) => {
            return Err(s3_error!(NotImplemented, "MfaDelete is not supported"));
        }
        Some(_) => {
            return Err(s3_error!(
                MalformedXML,
                "MfaDelete must be Enabled or Disabled"
            ));
        }
    }
    let is_enabled = match status.as_ref().map(BucketVersioningStatus::as_str) {
        Some(BucketVersioningStatus::ENABLED) => true,
        Some(BucketVersioningStatus::SUSPENDED) => false,
        _ => {
            return Err(s3_error!(
                MalformedXML,
                "Status must be Enabled or Suspended"
            ));
        }
    };
    let (client, change) = (
        &operations.client,
        BucketChange::SetVersioning { is_enabled },
    );
    client
        .change_bucket(&request.input.bucket, change)
        .await
        .into_s3()?;
    Ok(S3Response::new(PutBucketVersioningOutput::default()))
}

/// Returns the `LastModified` of each of `versions`: the date of its write, by which clients select
/// the version of a point in time (journal/version-dates.md).
///
/// rclone orders delete markers and versions by these dates. So a marker that a restore has undone
/// precedes the restored version, which it would otherwise hide at every later time.
fn compute_listed_dates(versions: &[ListedVersion]) -> Vec<u64> {
    let histories = versions.chunk_by(|left, right| left.object.key == right.object.key);
    let dates = histories.flat_map(|history| {
        let writes = history.iter();
        compute_key_dates(
            writes.map(|version| (version.get_written_unix_ms(), version.is_delete_marker)),
        )
    });
    dates.collect()
}

/// `writes` has the date of each version of one key, the latest first, and whether it is a delete marker.
fn compute_key_dates(writes: impl Iterator<Item = (u64, bool)>) -> impl Iterator<Item = u64> {
    writes.scan(
        u64::MAX,
        |min_unix_ms, (written_unix_ms, is_delete_marker)| {
            let unix_ms = get_listed_date(written_unix_ms);
            if !is_delete_marker {
                *min_unix_ms = unix_ms.min(*min_unix_ms);
            } else if unix_ms > *min_unix_ms {
                return Some(min_unix_ms.saturating_sub(1));
            }
            Some(unix_ms)
        },
    )
}

/// A delete marker becomes a version without a size, which `rename_delete_markers` corrects.
fn convert_version(version: ListedVersion, unix_ms: u64, encoder: NameEncoder) -> ObjectVersion {
    let shared_fields = ObjectVersion {
        version_id: Some(version.name.to_string()),
        is_latest: Some(version.is_latest),
        last_modified: Some(convert_exact_time(unix_ms)),
        owner: create_owner(),
        ..Default::default()
    };
    let object = encoder.convert_object(version.object);
    if version.is_delete_marker {
        return ObjectVersion {
            key: object.key,
            ..shared_fields
        };
    }
    ObjectVersion {
        key: object.key,
        size: object.size,
        e_tag: object.e_tag,
        checksum_algorithm: object.checksum_algorithm,
        checksum_type: object.checksum_type,
        storage_class: object
            .storage_class
            .map(|class| class.as_str().to_owned().into()),
        ..shared_fields
    }
}

pub(super) async fn list_object_versions(
    operations: &Operations,
    request: S3Request<ListObjectVersionsInput>,
) -> Reply<ListObjectVersionsOutput> {
    let (client, input) = (&operations.client, request.input);
    let encoder = NameEncoder::new(&input.encoding_type)?;
    let range = create_range(
        &input.prefix,
        &input.delimiter,
        &input.key_marker,
        input.max_keys,
    )?;
    let marker = input
        .version_id_marker
        .as_deref()
        .filter(|id| !id.is_empty());
    let after_version = parse_version_id(marker)?;
    if after_version.is_some() && range.start_after.is_none() {
        return Err(s3_error!(
            InvalidArgument,
            "version-id-marker needs key-marker"
        ));
    }
    let listing = client.list_versions(&input.bucket, range.clone(), after_version);
    let page = listing.await.into_s3()?;
    let objects = page.entries.iter().map(|version| &version.object);
    report_unauthentic_keys(
        &request.extensions,
        objects.map(|object| (&object.key, object.is_authentic)),
    )?;
    let next_marker = get_next_marker(&page, |version| &version.object.key);
    let last_version = page.entries.last();
    let next_version_id_marker = last_version
        .filter(|version| Some(&version.object.key) == next_marker.as_ref())
        .map(|version| version.build_cursor().to_string());
    let dates = compute_listed_dates(&page.entries);
    let versions = std::iter::zip(page.entries, dates)
        .map(|(version, unix_ms)| convert_version(version, unix_ms, encoder));
    Ok(S3Response::new(ListObjectVersionsOutput {
        name: Some(input.bucket),
        prefix: encoder.encode_name(range.prefix),
        delimiter: encoder.encode_name(range.delimiter),
        key_marker: encoder.encode_name(input.key_marker.unwrap_or_default()),
        version_id_marker: Some(input.version_id_marker.unwrap_or_default()),
        max_keys: Some(range.max_count.into()),
        is_truncated: Some(next_marker.is_some()),
        // A client that keeps the previous page's value would skip versions.
        next_version_id_marker: next_marker
            .as_ref()
            .map(|_| next_version_id_marker.unwrap_or_default()),
        next_key_marker: encoder.encode_name(next_marker),
        versions: Some(versions.collect()),
        delete_markers: None,
        common_prefixes: encoder.convert_prefixes(page.common_prefixes),
        encoding_type: input.encoding_type,
        request_charged: None,
    }))
}

#[test]
fn undone_marker_is_listed_before_the_restored_version_at_every_millisecond() {
    for written_unix_ms in 1998..2004 {
        let writes = [(written_unix_ms, false), (5000, true)];
        let dates = Vec::from_iter(compute_key_dates(writes.into_iter()));
        let listed_unix_ms = get_listed_date(written_unix_ms);
        assert_eq!(dates, [listed_unix_ms, listed_unix_ms - 1]);
    }
}
