//! GetObjectAttributes.

use super::attributes::{
    convert_checksum_type, convert_etag, convert_time, create_name, find_checksum,
    get_storage_class,
};
use super::read::enforce_read_conditions;
use super::{Operations, Reply};
use crate::error::IntoS3Result;
use coravel_client::{ChecksumAlgorithm, ObjectAttributes};
use s3s::dto::{
    Checksum, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts,
};
use s3s::{S3Request, S3Response, s3_error};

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
    let object = operations.client.lookup_object(&name).await.into_s3()?;
    let info = object.get_info();
    enforce_read_conditions(&request, &object, None)?;
    let attributes = &info.attributes;
    let parts = attributes
        .etag
        .part_count
        .map(|count| GetObjectAttributesParts {
            total_parts_count: Some(count.into()),
            ..Default::default()
        });
    let [has_checksum, has_etag, has_parts, has_size, has_class] =
        NAMES.map(|name| names.contains(&name));
    Ok(S3Response::new(GetObjectAttributesOutput {
        checksum: convert_checksum(attributes).filter(|_| has_checksum),
        e_tag: has_etag.then(|| convert_etag(attributes)),
        object_parts: parts.filter(|_| has_parts),
        object_size: has_size.then_some(info.size as i64),
        storage_class: has_class.then(|| get_storage_class(attributes).into()),
        last_modified: Some(convert_time(info.modified_unix_ms)),
        ..Default::default()
    }))
}
