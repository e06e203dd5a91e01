//! CopyObject and UploadPartCopy. A copy is read and written again, under new segment IDs (I3).

use super::attributes::{
    STORED_HEADERS, convert_checksum_type, convert_time, create_name, create_with_checksums,
    parse_metadata, parse_storage_class,
};
use super::conditions::{
    check_read_conditions, convert_commit_result, require_version, resolve_precondition,
};
use super::lifecycle::describe_expiration;
use super::multipart::{parse_part_number, parse_upload_id, store_part};
use super::object_lock::resolve_lock;
use super::tagging::parse_tag_header;
use super::versioning::{get_new_version_id, get_version_id, parse_version_id};
use super::write::{Content, transfer_object};
use super::{Operations, Reply};
use crate::access::{Caller, Resource, Right};
use crate::checksum::parse_algorithm;
use crate::error::{IntoS3Result, convert_client_error};
use coravel_client::{
    Client, ClientError, CommitOptions, ObjectName, Refusal, StoredObject, TicketScope,
};
use futures::{StreamExt, TryStreamExt, stream};
use s3s::dto::{
    CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopyPartResult, CopySource,
    Range as RangeHeader, UploadPartCopyInput, UploadPartCopyOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use std::ops::Range;

/// Checks the caller's right to read the source, and the request's conditions on it. Also returns
/// its name, unless the request selects a version of a bucket with versioning.
async fn open_source<T>(
    client: &Client,
    request: &S3Request<T>,
    source: &CopySource,
) -> S3Result<(Option<ObjectName>, StoredObject)> {
    let CopySource::Bucket {
        bucket,
        key,
        version_id,
    } = source
    else {
        return Err(s3_error!(
            NotImplemented,
            "the copy source must be BUCKET/KEY"
        ));
    };
    Caller::from_request(request)?.check_right(Right::Read, bucket, Resource::Key(key))?;
    let (name, version) = (
        create_name(bucket, key),
        parse_version_id(version_id.as_deref())?,
    );
    let object = match client.lookup_version(&name, version).await {
        Err(ClientError::Refused(Refusal::DeleteMarker { .. })) if version.is_some() => {
            return Err(s3_error!(
                InvalidRequest,
                "the copy source is a delete marker"
            ));
        }
        result => result.into_s3()?,
    };
    if check_read_conditions(
        &request.headers,
        "x-amz-copy-source-",
        object.get_info(),
        Some(&object),
        None,
    )? {
        return Err(s3_error!(
            PreconditionFailed,
            "the copy source has not changed"
        ));
    }
    let is_current = version.and(object.get_info().name).is_none();
    Ok((is_current.then_some(name), object))
}

fn read_source(client: &Client, object: &StoredObject, range: Range<u64>) -> S3Result<Content> {
    let size = range.end - range.start;
    let (client, object) = (client.clone(), object.clone());
    // The read starts at the first poll, so it holds no memory while the writer waits for its own.
    let reader = stream::once(async move { client.read_object(&object, range) });
    let chunks = reader.map_ok(|reader| reader.into_stream()).try_flatten();
    Content::new(size, chunks.map_err(convert_client_error).boxed())
}

/// Returns whether a directive is `REPLACE`.
fn parse_directive(directive: Option<&str>) -> S3Result<bool> {
    match directive {
        None | Some("COPY") => Ok(false),
        Some("REPLACE") => Ok(true),
        Some(other) => Err(s3_error!(
            InvalidArgument,
            "directive {other:?} is not COPY or REPLACE"
        )),
    }
}

/// A copy is ordered by its header, which is its last byte.
pub(super) async fn copy_object(
    operations: &Operations,
    request: S3Request<CopyObjectInput>,
) -> Reply<CopyObjectOutput> {
    let scope = TicketScope::for_key(&create_name(&request.input.bucket, &request.input.key));
    let copy = Box::pin(store_object_copy(operations, request));
    operations.client.run_with_ticket(scope, copy).await
}

async fn store_object_copy(
    operations: &Operations,
    request: S3Request<CopyObjectInput>,
) -> Reply<CopyObjectOutput> {
    let client = &operations.client;
    let (source_name, source) = open_source(client, &request, &request.input.copy_source).await?;
    let lock = resolve_lock(client, &request, &request.input.bucket).await?;
    let S3Request { input, headers, .. } = request;
    let name = create_name(&input.bucket, &input.key);
    let is_replacement = source_name.as_ref() == Some(&name);
    let source_info = source.get_info();
    let replaces_metadata =
        parse_directive(input.metadata_directive.as_ref().map(|name| name.as_str()))?;
    if is_replacement
        && !replaces_metadata
        && lock.is_none()
        && input.storage_class.is_none()
        && input.checksum_algorithm.is_none()
        && input.server_side_encryption.is_none()
    {
        return Err(s3_error!(
            InvalidRequest,
            "a copy of an object onto itself must change something"
        ));
    }
    let metadata = if replaces_metadata {
        parse_metadata(&headers, input.metadata)?
    } else {
        let mut metadata = source_info.attributes.metadata.clone();
        metadata
            .headers
            .retain(|(name, _)| STORED_HEADERS.contains(&name.as_str()));
        metadata.headers.extend(parse_storage_class(&headers)?);
        metadata
    };
    let replaces_tags =
        parse_directive(input.tagging_directive.as_ref().map(|name| name.as_str()))?;
    let new_tags = replaces_tags
        .then(|| parse_tag_header(input.tagging.as_deref()))
        .transpose()?;
    let tags = new_tags
        .as_ref()
        .map_or_else(|| source.get_tags(), Ok)
        .into_s3()?;
    let mut content = read_source(client, &source, 0..source_info.size)?;
    if let Some(name) = &input.checksum_algorithm {
        content
            .verifier
            .require_algorithm(parse_algorithm(name.as_str())?)?;
    } else if let Some(checksum) = &source_info.attributes.checksum {
        content.verifier.require_algorithm(checksum.algorithm)?;
    }
    let precondition = if is_replacement {
        require_version(&headers, source_info)?
    } else {
        resolve_precondition(client, &name, &headers).await?
    };
    let (writer, attributes) = transfer_object(operations, &name, content, metadata).await?;
    let result = if is_replacement {
        // An update of the metadata must not undo a change that was acknowledged during the copy.
        writer
            .commit_replacement(&attributes, &source, new_tags.as_ref(), lock)
            .await
    } else {
        writer
            .commit(&attributes, tags, CommitOptions { precondition, lock })
            .await
    };
    let info = convert_commit_result(result, precondition)?;
    let result = create_with_checksums!(
        &info.attributes,
        CopyObjectResult {
            checksum_type: convert_checksum_type(&info.attributes),
            last_modified: Some(convert_time(info.modified_unix_ms)),
        }
    );
    Ok(S3Response::new(CopyObjectOutput {
        copy_object_result: Some(result),
        copy_source_version_id: get_version_id(source_info),
        version_id: get_new_version_id(&info),
        expiration: describe_expiration(operations, &name, &info, tags),
        ..Default::default()
    }))
}

pub(super) async fn upload_part_copy(
    operations: &Operations,
    request: S3Request<UploadPartCopyInput>,
) -> Reply<UploadPartCopyOutput> {
    let scope = TicketScope::Part {
        part_number: parse_part_number(request.input.part_number)?,
        upload: parse_upload_id(&request.input.upload_id)?,
    };
    let copy = Box::pin(store_part_copy(operations, request));
    operations.client.run_with_ticket(scope, copy).await
}

async fn store_part_copy(
    operations: &Operations,
    request: S3Request<UploadPartCopyInput>,
) -> Reply<UploadPartCopyOutput> {
    let input = &request.input;
    let (_, source) = open_source(&operations.client, &request, &input.copy_source).await?;
    let size = source.get_info().size;
    let range = match input.copy_source_range.as_deref().map(RangeHeader::parse) {
        None => 0..size,
        Some(Ok(RangeHeader::Int {
            first,
            last: Some(last),
        })) if last < size => first..last + 1,
        Some(_) => {
            return Err(s3_error!(
                InvalidArgument,
                "x-amz-copy-source-range must be bytes=FIRST-LAST within the source's {size} bytes"
            ));
        }
    };
    let content = read_source(&operations.client, &source, range)?;
    let name = create_name(&input.bucket, &input.key);
    let info = store_part(
        operations,
        &name,
        &input.upload_id,
        input.part_number,
        content,
    )
    .await?;
    let result = create_with_checksums!(
        &info.attributes,
        CopyPartResult {
            last_modified: Some(convert_time(info.modified_unix_ms)),
        }
    );
    Ok(S3Response::new(UploadPartCopyOutput {
        copy_part_result: Some(result),
        copy_source_version_id: get_version_id(source.get_info()),
        ..Default::default()
    }))
}
