//! CompleteMultipartUpload.

use super::attributes::{
    convert_checksum_type, create_name, create_with_checksums, filter_xml_key, find_checksum,
};
use super::conditions::{convert_commit_result, resolve_precondition};
use super::lifecycle::describe_expiration;
use super::multipart::parse_upload_id;
use super::object_lock::take_stored_lock;
use super::part_checksums::create_checksum_entry;
use super::versioning::get_new_version_id;
use super::{Operations, Reply};
use crate::checksum::{combine_checksums, find_checksum_header, get_header_name};
use crate::error::IntoS3Result;
use coravel_client::{
    Client, ClientError, CommitOptions, ObjectAttributes, ObjectInfo, ObjectName, Refusal,
    StoredPart, Tags, TicketScope,
};
use coravel_segment::{ChecksumAlgorithm, ETag};
use coravel_types::UploadId;
use hyper::HeaderMap;
use s3s::dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

const MIN_PART_SIZE: u64 = 5 << 20;
const MAX_ATTEMPT_COUNT: usize = 4;

/// An entry of the object's stored headers that identifies its upload. Reads do not return it.
fn create_upload_marker(upload: UploadId) -> (String, String) {
    (
        "upload".to_owned(),
        base64_simd::STANDARD_NO_PAD.encode_to_string(upload.0),
    )
}

/// Like `create_upload_marker`, with a hash of the part numbers. Objects from before release 0.5.0
/// lack it.
fn create_parts_marker(parts: &[CompletedPart]) -> (String, String) {
    let numbers = parts.iter().map(|part| part.part_number.unwrap_or(0));
    let hash = md5_many::md5(&Vec::from_iter(numbers.flat_map(i32::to_be_bytes)));
    (
        "parts".to_owned(),
        base64_simd::STANDARD_NO_PAD.encode_to_string(&hash[..6]),
    )
}

pub(super) async fn complete_multipart_upload(
    operations: &Operations,
    mut request: S3Request<CompleteMultipartUploadInput>,
) -> Reply<CompleteMultipartUploadOutput> {
    let requested = request
        .input
        .multipart_upload
        .take()
        .and_then(|upload| upload.parts);
    let requested = requested.filter(|parts| !parts.is_empty());
    let requested =
        requested.ok_or_else(|| s3_error!(MalformedXML, "the request lists no part"))?;
    let (client, input) = (&operations.client, &request.input);
    let name = create_name(&input.bucket, &input.key);
    let upload = parse_upload_id(&input.upload_id)?;
    let scope = TicketScope::Completion(name.clone(), upload);
    let completion = Box::pin(commit_upload(client, &name, upload, &requested, &request));
    let (info, tags) = match client.run_with_ticket(scope, completion).await {
        Err(error)
            if matches!(
                error.code(),
                S3ErrorCode::NoSuchUpload | S3ErrorCode::PreconditionFailed
            ) =>
        {
            let (info, tags) = find_completed_object(client, &name, upload, &requested)
                .await?
                .ok_or(error)?;
            check_declared_values(&info.attributes, input, &request.headers)?;
            (info, tags)
        }
        result => result?,
    };
    let output = create_with_checksums!(
        &info.attributes,
        CompleteMultipartUploadOutput {
            location: Some(request.uri.path().to_owned()),
            version_id: get_new_version_id(&info),
            expiration: describe_expiration(operations, &name, &info, &tags),
            bucket: Some(name.bucket),
            key: filter_xml_key(name.key),
            checksum_type: convert_checksum_type(&info.attributes),
            ..Default::default()
        }
    );
    Ok(S3Response::new(output))
}

async fn commit_upload(
    client: &Client,
    name: &ObjectName,
    upload: UploadId,
    requested: &[CompletedPart],
    request: &S3Request<CompleteMultipartUploadInput>,
) -> S3Result<(ObjectInfo, Tags)> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let listing = client.list_all_parts(name, upload).await.into_s3()?;
        let parts = select_parts(&listing.parts, requested)?;
        let mut attributes = combine_attributes(listing.upload.attributes, &parts)?;
        let lock = take_stored_lock(&mut attributes.metadata.headers)?;
        attributes
            .metadata
            .headers
            .extend([create_upload_marker(upload), create_parts_marker(requested)]);
        check_declared_values(&attributes, &request.input, &request.headers)?;
        let precondition = resolve_precondition(client, name, &request.headers).await?;
        let tags = &listing.upload.tags;
        let result = client
            .complete_upload(
                name,
                upload,
                &parts,
                &attributes,
                tags,
                CommitOptions { precondition, lock },
            )
            .await;
        // A part that was replaced after the listing may still have the requested ETag.
        if !matches!(
            result,
            Err(ClientError::Refused(Refusal::InvalidPart { .. }))
        ) {
            return Ok((
                convert_commit_result(result, precondition)?,
                listing.upload.tags,
            ));
        }
    }
    Err(s3_error!(
        ServiceUnavailable,
        "parts of the upload were replaced during each of {MAX_ATTEMPT_COUNT} attempts"
    ))
}

/// Returns the current object if an equal request created it, so that a retry succeeds too.
async fn find_completed_object(
    client: &Client,
    name: &ObjectName,
    upload: UploadId,
    requested: &[CompletedPart],
) -> S3Result<Option<(ObjectInfo, Tags)>> {
    let object = match client.lookup_object(name).await.into_s3() {
        Err(error) if *error.code() == S3ErrorCode::NoSuchKey => return Ok(None),
        result => result?,
    };
    let info = object.get_info();
    let digests: Option<Vec<_>> = requested.iter().map(parse_part_md5).collect();
    let (headers, parts_marker) = (
        &info.attributes.metadata.headers,
        create_parts_marker(requested),
    );
    let is_match = headers.contains(&create_upload_marker(upload))
        && headers
            .iter()
            .all(|entry| entry.0 != parts_marker.0 || *entry == parts_marker)
        && digests.is_some_and(|digests| compute_etag(&digests) == info.attributes.etag);
    Ok(is_match.then(|| (info.clone(), object.get_tags().cloned().unwrap_or_default())))
}

fn parse_part_md5(part: &CompletedPart) -> Option<[u8; 16]> {
    hex::FromHex::from_hex(part.e_tag.as_ref()?.value()).ok()
}

fn compute_etag(part_digests: &[[u8; 16]]) -> ETag {
    ETag {
        md5: md5_many::md5(part_digests.as_flattened()),
        part_count: Some(part_digests.len() as u16),
    }
}

fn match_part(stored: &ObjectAttributes, requested: &CompletedPart) -> bool {
    let checksums = [
        (ChecksumAlgorithm::Crc32, &requested.checksum_crc32),
        (ChecksumAlgorithm::Crc32c, &requested.checksum_crc32c),
        (ChecksumAlgorithm::Crc64Nvme, &requested.checksum_crc64nvme),
        (ChecksumAlgorithm::Sha1, &requested.checksum_sha1),
        (ChecksumAlgorithm::Sha256, &requested.checksum_sha256),
    ];
    parse_part_md5(requested) == Some(stored.etag.md5)
        && checksums.into_iter().all(|(algorithm, value)| {
            value.as_ref().is_none_or(String::is_empty)
                || *value == find_checksum(stored, algorithm)
        })
}

/// `stored` is ordered by part number.
fn select_parts(stored: &[StoredPart], requested: &[CompletedPart]) -> S3Result<Vec<StoredPart>> {
    if !requested.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(
            InvalidPartOrder,
            "part numbers must be ascending"
        ));
    }
    let find_part = |part: &CompletedPart| {
        let number = part.part_number.unwrap_or(0);
        let index = stored
            .binary_search_by_key(&number, |part| part.part_number.into())
            .ok();
        let found = index.map(|index| &stored[index]);
        found
            .filter(|found| match_part(&found.info.attributes, part))
            .cloned()
            .ok_or_else(|| {
                s3_error!(
                    InvalidPart,
                    "part {number} does not exist, or has another ETag or checksum"
                )
            })
    };
    let parts: Vec<_> = requested.iter().map(find_part).collect::<S3Result<_>>()?;
    if let Some(part) = parts
        .iter()
        .rev()
        .skip(1)
        .find(|part| part.info.size < MIN_PART_SIZE)
    {
        return Err(s3_error!(
            EntityTooSmall,
            "part {} has {} bytes; every part but the last needs {MIN_PART_SIZE}",
            part.part_number,
            part.info.size
        ));
    }
    Ok(parts)
}

fn combine_attributes(
    mut attributes: ObjectAttributes,
    parts: &[StoredPart],
) -> S3Result<ObjectAttributes> {
    let digests: Vec<_> = parts
        .iter()
        .map(|part| part.info.attributes.etag.md5)
        .collect();
    attributes.etag = compute_etag(&digests);
    attributes.part_sizes = parts.iter().map(|part| part.info.size).collect();
    if let Some(checksum) = &mut attributes.checksum {
        let values = parts
            .iter()
            .map(|part| match &part.info.attributes.checksum {
                Some(stored) if stored.algorithm == checksum.algorithm => {
                    Ok((&stored.value[..], part.info.size))
                }
                _ => Err(s3_error!(
                    InvalidPart,
                    "part {} lacks the upload's checksum",
                    part.part_number
                )),
            });
        let values: Vec<_> = values.collect::<S3Result<_>>()?;
        *checksum = combine_checksums(checksum, &values);
        attributes
            .metadata
            .headers
            .extend(create_checksum_entry(&values));
    }
    Ok(attributes)
}

/// Checks what the request says about the whole object.
fn check_declared_values(
    attributes: &ObjectAttributes,
    input: &CompleteMultipartUploadInput,
    headers: &HeaderMap,
) -> S3Result {
    let size: u64 = attributes.part_sizes.iter().sum();
    if let Some(declared) = input
        .mpu_object_size
        .filter(|&declared| declared != size as i64)
    {
        return Err(s3_error!(
            InvalidRequest,
            "x-amz-mp-object-size is {declared}, but the parts have {size} bytes"
        ));
    }
    if input.checksum_type.is_some() && input.checksum_type != convert_checksum_type(attributes) {
        return Err(s3_error!(
            BadDigest,
            "x-amz-checksum-type differs from the upload's"
        ));
    }
    let Some((algorithm, declared)) = find_checksum_header(headers)? else {
        return Ok(());
    };
    let name = get_header_name(algorithm);
    let actual = find_checksum(attributes, algorithm).ok_or_else(|| {
        s3_error!(
            InvalidRequest,
            "the upload was not created with the algorithm of {name}"
        )
    })?;
    // The part count of a composite checksum is optional.
    let actual_value = actual.split('-').next().unwrap_or_default();
    if declared != actual.as_bytes() && declared != actual_value.as_bytes() {
        return Err(s3_error!(BadDigest, "{name} does not match the parts"));
    }
    Ok(())
}
