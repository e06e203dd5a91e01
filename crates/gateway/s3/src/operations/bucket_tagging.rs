//! Bucket tags, stored as a sealed setting of the bucket.

use super::tagging::{format_tag_set, parse_tag_set};
use super::{Operations, Reply};
use crate::error::IntoS3Result;
use crate::setting::{read_setting, replace_setting};
use coravel_client::{Client, SettingName, Tags};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

const MAX_BUCKET_TAG_COUNT: usize = 50;

fn get_setting_name(bucket: &str) -> SettingName {
    SettingName {
        bucket: Some(bucket.to_owned()),
        name: "tags".to_owned(),
    }
}

async fn replace_tags(client: &Client, bucket: &str, tags: Tags) -> S3Result {
    let tags = (!tags.is_empty()).then_some(tags);
    let name = get_setting_name(bucket);
    replace_setting(client, &name, |_| Ok(tags.clone()))
        .await
        .into_s3()
}

pub(super) async fn get_bucket_tagging(
    operations: &Operations,
    request: S3Request<GetBucketTaggingInput>,
) -> Reply<GetBucketTaggingOutput> {
    let (client, bucket) = (&operations.client, &request.input.bucket);
    client.get_bucket(bucket).await.into_s3()?;
    let setting = read_setting::<Tags>(client, &get_setting_name(bucket))
        .await
        .into_s3()?;
    let (_, tags) = setting.ok_or_else(|| s3_error!(NoSuchTagSet, "the bucket has no tags"))?;
    let tag_set = format_tag_set(&tags);
    Ok(S3Response::new(GetBucketTaggingOutput { tag_set }))
}

pub(super) async fn put_bucket_tagging(
    operations: &Operations,
    request: S3Request<PutBucketTaggingInput>,
) -> Reply<PutBucketTaggingOutput> {
    let tags = parse_tag_set(request.input.tagging.tag_set, MAX_BUCKET_TAG_COUNT)?;
    replace_tags(&operations.client, &request.input.bucket, tags).await?;
    Ok(S3Response::new(PutBucketTaggingOutput::default()))
}

pub(super) async fn delete_bucket_tagging(
    operations: &Operations,
    request: S3Request<DeleteBucketTaggingInput>,
) -> Reply<DeleteBucketTaggingOutput> {
    replace_tags(&operations.client, &request.input.bucket, Tags::new()).await?;
    Ok(S3Response::new(DeleteBucketTaggingOutput::default()))
}
