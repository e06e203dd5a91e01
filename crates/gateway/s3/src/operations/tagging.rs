//! Object tags.

use super::attributes::create_name;
use super::versioning::{convert_version_error, get_version_id, lookup_version, parse_version_id};
use super::{Operations, Reply};
use crate::error::IntoS3Result;
use coravel_client::{Client, ClientError, ObjectName, Refusal, Tags, TicketScope};
use s3s::dto::{
    DeleteObjectTaggingInput, DeleteObjectTaggingOutput, GetObjectTaggingInput,
    GetObjectTaggingOutput, PutObjectTaggingInput, PutObjectTaggingOutput, Tag,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

pub(super) const MAX_TAG_COUNT: usize = 10;
const MAX_KEY_LENGTH: usize = 128;
const MAX_VALUE_LENGTH: usize = 256;
const MAX_ATTEMPT_COUNT: usize = 4;

/// Parses `x-amz-tagging`.
pub(super) fn parse_tag_header(header: Option<&str>) -> S3Result<Tags> {
    let pairs = form_urlencoded::parse(header.unwrap_or_default().as_bytes());
    validate_tags(pairs.into_owned().collect(), MAX_TAG_COUNT)
}

pub(super) fn parse_tag_set(tag_set: Vec<Tag>, max_count: usize) -> S3Result<Tags> {
    let tags = tag_set.into_iter();
    let tags = tags.map(|tag| (tag.key.unwrap_or_default(), tag.value.unwrap_or_default()));
    validate_tags(tags.collect(), max_count)
}

pub(super) fn format_tag_set(tags: &Tags) -> Vec<Tag> {
    let tags = tags.iter().cloned().map(|(key, value)| Tag {
        key: Some(key),
        value: Some(value),
    });
    tags.collect()
}

fn validate_tags(mut tags: Tags, max_count: usize) -> S3Result<Tags> {
    tags.sort();
    if tags.len() > max_count || tags.windows(2).any(|pair| pair[0].0 == pair[1].0) {
        return Err(s3_error!(
            InvalidTag,
            "at most {max_count} tags are allowed, with distinct keys"
        ));
    }
    let is_valid = |text: &str, max_length| {
        text.chars().count() <= max_length && !text.contains(char::is_control)
    };
    for (key, value) in &tags {
        if key.is_empty() || !is_valid(key, MAX_KEY_LENGTH) || !is_valid(value, MAX_VALUE_LENGTH) {
            return Err(s3_error!(
                InvalidTag,
                "a tag's key has 1 to {MAX_KEY_LENGTH} characters and its value at most \
                 {MAX_VALUE_LENGTH}, none of them control characters"
            ));
        }
    }
    Ok(tags)
}

/// Returns the ID of the changed version.
async fn replace_tags(
    client: &Client,
    name: &ObjectName,
    version_id: Option<&str>,
    tags: &Tags,
) -> S3Result<Option<String>> {
    let selector = parse_version_id(version_id)?;
    let attempts = async {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let object = client.lookup_version(name, selector).await?;
            let info = object.get_info();
            let result = match selector.and(info.name) {
                Some(selector) => {
                    client
                        .set_version_tags(name, selector, info.version, tags)
                        .await
                }
                None => client.set_tags(name, info.version, tags).await,
            };
            match result {
                Err(ClientError::Refused(Refusal::PreconditionFailed | Refusal::Conflict)) => {}
                result => return result.map(|()| get_version_id(info)),
            }
        }
        Err(Refusal::Conflict.into())
    };
    client
        .run_with_ticket(TicketScope::for_key(name), attempts)
        .await
        .map_err(|error| convert_version_error(error, selector))
}

pub(super) async fn get_object_tagging(
    operations: &Operations,
    request: S3Request<GetObjectTaggingInput>,
) -> Reply<GetObjectTaggingOutput> {
    let name = create_name(&request.input.bucket, &request.input.key);
    let version_id = request.input.version_id.as_deref();
    let object = lookup_version(&operations.client, &name, version_id).await?;
    Ok(S3Response::new(GetObjectTaggingOutput {
        tag_set: format_tag_set(object.get_tags().into_s3()?),
        version_id: get_version_id(object.get_info()),
    }))
}

pub(super) async fn put_object_tagging(
    operations: &Operations,
    request: S3Request<PutObjectTaggingInput>,
) -> Reply<PutObjectTaggingOutput> {
    let name = create_name(&request.input.bucket, &request.input.key);
    let tags = parse_tag_set(request.input.tagging.tag_set, MAX_TAG_COUNT)?;
    let version_id = request.input.version_id.as_deref();
    let version_id = replace_tags(&operations.client, &name, version_id, &tags).await?;
    Ok(S3Response::new(PutObjectTaggingOutput { version_id }))
}

pub(super) async fn delete_object_tagging(
    operations: &Operations,
    request: S3Request<DeleteObjectTaggingInput>,
) -> Reply<DeleteObjectTaggingOutput> {
    let name = create_name(&request.input.bucket, &request.input.key);
    let version_id = request.input.version_id.as_deref();
    let version_id = replace_tags(&operations.client, &name, version_id, &Tags::new()).await?;
    Ok(S3Response::new(DeleteObjectTaggingOutput { version_id }))
}
