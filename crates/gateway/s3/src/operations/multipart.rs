//! Multipart uploads, up to their completion.

use super::attributes::{
    convert_algorithm, convert_checksum_type, convert_time, create_name, create_owner,
    create_with_checksums, filter_xml_key, get_storage_class, parse_metadata,
};
use super::list::parse_page_size;
use super::object_lock::{format_lock, resolve_lock};
use super::tagging::parse_tag_header;
use super::write::Content;
use super::{Operations, Reply};
use crate::checksum::select_upload_checksum;
use crate::error::IntoS3Result;
use coravel_client::{ObjectAttributes, ObjectInfo, ObjectName};
use coravel_types::{MAX_PART_COUNT, UploadId};
use s3s::dto::{
    AbortMultipartUploadInput, AbortMultipartUploadOutput, ChecksumType,
    CreateMultipartUploadInput, CreateMultipartUploadOutput, ListPartsInput, ListPartsOutput, Part,
    UploadPartInput, UploadPartOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

pub(super) fn parse_upload_id(text: &str) -> S3Result<UploadId> {
    text.parse()
        .map_err(|_| s3_error!(NoSuchUpload, "the multipart upload does not exist"))
}

pub(super) fn parse_part_number(number: i32) -> S3Result<u16> {
    let valid = u16::try_from(number).ok();
    valid
        .filter(|&number| (1..=MAX_PART_COUNT).contains(&number.into()))
        .ok_or_else(|| {
            s3_error!(
                InvalidArgument,
                "part number {number} is not between 1 and {MAX_PART_COUNT}"
            )
        })
}

pub(super) async fn create_multipart_upload(
    operations: &Operations,
    request: S3Request<CreateMultipartUploadInput>,
) -> Reply<CreateMultipartUploadOutput> {
    let lock = resolve_lock(&operations.client, &request, &request.input.bucket).await?;
    let input = request.input;
    let type_name = input.checksum_type.as_ref().map(ChecksumType::as_str);
    let checksum = match (&input.checksum_algorithm, type_name) {
        (Some(algorithm), _) => Some(select_upload_checksum(algorithm.as_str(), type_name)?),
        (None, None) => None,
        (None, Some(_)) => {
            return Err(s3_error!(
                InvalidRequest,
                "x-amz-checksum-type needs x-amz-checksum-algorithm"
            ));
        }
    };
    let mut attributes = ObjectAttributes {
        metadata: parse_metadata(&request.headers, input.metadata)?,
        checksum,
        ..Default::default()
    };
    let lock_headers = format_lock(lock.unwrap_or_default()).into_iter();
    let stored_headers = &mut attributes.metadata.headers;
    stored_headers.extend(lock_headers.map(|(name, value)| (name.to_owned(), value)));
    let tags = parse_tag_header(input.tagging.as_deref())?;
    let name = create_name(&input.bucket, &input.key);
    let upload = operations
        .client
        .create_upload(&name, &attributes, &tags)
        .await
        .into_s3()?;
    Ok(S3Response::new(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: filter_xml_key(input.key),
        upload_id: Some(upload.to_string()),
        checksum_algorithm: convert_algorithm(&attributes),
        checksum_type: convert_checksum_type(&attributes),
        ..Default::default()
    }))
}

pub(super) async fn store_part(
    operations: &Operations,
    name: &ObjectName,
    upload_id: &str,
    part_number: i32,
    mut content: Content,
) -> S3Result<ObjectInfo> {
    let client = &operations.client;
    let (part_number, upload) = (parse_part_number(part_number)?, parse_upload_id(upload_id)?);
    // No part follows the highest part number, so this reads only the upload's record.
    let listing = client.list_parts(name, upload, MAX_PART_COUNT as u16, 1);
    let quota = client.check_quota(content.size);
    let (listing, quota) = tokio::join!(listing, quota);
    let listing = listing.into_s3()?;
    quota.into_s3()?;
    if let Some(checksum) = listing.upload.attributes.checksum {
        content.verifier.require_algorithm(checksum.algorithm)?;
    }
    let mut writer = client
        .start_part(name, upload, part_number, content.size)
        .await
        .into_s3()?;
    let attributes = content.transfer_chunks(operations, &mut writer).await?;
    writer.commit(&attributes).await.into_s3()
}

pub(super) async fn upload_part(
    operations: &Operations,
    mut request: S3Request<UploadPartInput>,
) -> Reply<UploadPartOutput> {
    let content = Content::from_request(request.input.body.take(), &request)?;
    let input = request.input;
    let name = create_name(&input.bucket, &input.key);
    let info = store_part(
        operations,
        &name,
        &input.upload_id,
        input.part_number,
        content,
    )
    .await?;
    let output = create_with_checksums!(
        &info.attributes,
        UploadPartOutput {
            ..Default::default()
        }
    );
    Ok(S3Response::new(output))
}

pub(super) async fn list_parts(
    operations: &Operations,
    request: S3Request<ListPartsInput>,
) -> Reply<ListPartsOutput> {
    let input = request.input;
    let name = create_name(&input.bucket, &input.key);
    let (upload, page_size) = (
        parse_upload_id(&input.upload_id)?,
        parse_page_size(input.max_parts)?,
    );
    let marker = input
        .part_number_marker
        .unwrap_or(0)
        .clamp(0, MAX_PART_COUNT as i32);
    let listing = operations
        .client
        .list_parts(&name, upload, marker as u16, page_size)
        .await
        .into_s3()?;
    let parts = listing.parts.iter().map(|part| {
        create_with_checksums!(
            &part.info.attributes,
            Part {
                part_number: Some(part.part_number.into()),
                size: Some(part.info.size as i64),
                last_modified: Some(convert_time(part.info.modified_unix_ms)),
            }
        )
    });
    Ok(S3Response::new(ListPartsOutput {
        bucket: Some(input.bucket),
        key: filter_xml_key(input.key),
        upload_id: Some(input.upload_id),
        checksum_algorithm: convert_algorithm(&listing.upload.attributes),
        checksum_type: convert_checksum_type(&listing.upload.attributes),
        max_parts: Some(page_size.into()),
        part_number_marker: Some(marker),
        next_part_number_marker: listing.parts.last().map(|part| part.part_number.into()),
        is_truncated: Some(listing.is_truncated && !listing.parts.is_empty()),
        parts: Some(parts.collect()),
        owner: create_owner(),
        storage_class: Some(get_storage_class(&listing.upload.attributes).into()),
        ..Default::default()
    }))
}

pub(super) async fn abort_multipart_upload(
    operations: &Operations,
    request: S3Request<AbortMultipartUploadInput>,
) -> Reply<AbortMultipartUploadOutput> {
    let input = request.input;
    let name = create_name(&input.bucket, &input.key);
    operations
        .client
        .abort_upload(&name, parse_upload_id(&input.upload_id)?)
        .await
        .into_s3()?;
    Ok(S3Response::new(AbortMultipartUploadOutput::default()))
}
