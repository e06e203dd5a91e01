//! GetObjectAttributes.

use super::attributes::{
    convert_checksum_type, convert_etag, convert_time, create_name, find_checksum,
    get_storage_class,
};
use super::list::parse_page_size;
use super::part_checksums::list_part_checksums;
use super::read::enforce_read_conditions;
use super::versioning::{get_version_id, lookup_version};
use super::{Operations, Reply};
use coravel_client::{ChecksumAlgorithm, ObjectAttributes};
use s3s::dto::{
    Checksum, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts,
    ObjectPart,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

const NAMES: [&str; 5] = [
    "Checksum",
    "ETag",
    "ObjectParts",
    "ObjectSize",
    "StorageClass",
];

/// Here a composite checksum has no part count.
fn convert_checksum(attributes: &ObjectAttributes) -> Option<Checksum> {
    let find_value = |algorithm| {
        Some(
            find_checksum(attributes, algorithm)?
                .split('-')
                .next()?
                .to_owned(),
        )
    };
    Some(Checksum {
        checksum_type: Some(convert_checksum_type(attributes)?),
        checksum_crc32: find_value(ChecksumAlgorithm::Crc32),
        checksum_crc32c: find_value(ChecksumAlgorithm::Crc32c),
        checksum_crc64nvme: find_value(ChecksumAlgorithm::Crc64Nvme),
        checksum_sha1: find_value(ChecksumAlgorithm::Sha1),
        checksum_sha256: find_value(ChecksumAlgorithm::Sha256),
    })
}

/// Numbers the parts by their position, as `partNumber` of GetObject does.
fn list_parts(
    attributes: &ObjectAttributes,
    input: &GetObjectAttributesInput,
) -> S3Result<Option<GetObjectAttributesParts>> {
    let Some(part_count) = attributes.etag.part_count.map(i32::from) else {
        return Ok(None);
    };
    let page_size = i32::from(parse_page_size(input.max_parts)?);
    let marker = input.part_number_marker.unwrap_or(0).clamp(0, part_count);
    let last_number = (marker + page_size).min(part_count);
    let checksums = list_part_checksums(attributes);
    let object_algorithm = attributes
        .checksum
        .as_ref()
        .map(|checksum| checksum.algorithm);
    let parts = (marker..last_number).map(|index| {
        let checksum = checksums.get(index as usize);
        let find_value = |algorithm| {
            checksum
                .filter(|_| object_algorithm == Some(algorithm))
                .cloned()
        };
        ObjectPart {
            part_number: Some(index + 1),
            size: attributes
                .part_sizes
                .get(index as usize)
                .map(|&size| size as i64),
            checksum_crc32: find_value(ChecksumAlgorithm::Crc32),
            checksum_crc32c: find_value(ChecksumAlgorithm::Crc32c),
            checksum_crc64nvme: find_value(ChecksumAlgorithm::Crc64Nvme),
            checksum_sha1: find_value(ChecksumAlgorithm::Sha1),
            checksum_sha256: find_value(ChecksumAlgorithm::Sha256),
        }
    });
    Ok(Some(GetObjectAttributesParts {
        is_truncated: Some(page_size > 0 && last_number < part_count),
        max_parts: Some(page_size),
        next_part_number_marker: Some(last_number),
        part_number_marker: Some(marker),
        parts: Some(parts.collect()),
        total_parts_count: Some(part_count),
    }))
}

pub(super) async fn get_object_attributes(
    operations: &Operations,
    request: S3Request<GetObjectAttributesInput>,
) -> Reply<GetObjectAttributesOutput> {
    let input = &request.input;
    let lists = input.object_attributes.iter().map(|list| list.as_str());
    let names: Vec<_> = lists
        .flat_map(|list| list.split(',').map(str::trim))
        .collect();
    if let Some(name) = names.iter().find(|name| !NAMES.contains(name)) {
        return Err(s3_error!(
            InvalidArgument,
            "attribute {name:?} is not one of {NAMES:?}"
        ));
    }
    let name = create_name(&input.bucket, &input.key);
    let object = lookup_version(&operations.client, &name, input.version_id.as_deref()).await?;
    let info = object.get_info();
    enforce_read_conditions(&request, &object, None)?;
    let attributes = &info.attributes;
    let [has_checksum, has_etag, has_parts, has_size, has_class] =
        NAMES.map(|name| names.contains(&name));
    Ok(S3Response::new(GetObjectAttributesOutput {
        checksum: convert_checksum(attributes).filter(|_| has_checksum),
        e_tag: has_etag.then(|| convert_etag(attributes)),
        object_parts: has_parts
            .then(|| list_parts(attributes, input))
            .transpose()?
            .flatten(),
        object_size: has_size.then_some(info.size as i64),
        storage_class: has_class.then(|| get_storage_class(attributes).into()),
        last_modified: Some(convert_time(info.modified_unix_ms)),
        version_id: get_version_id(info),
        ..Default::default()
    }))
}
