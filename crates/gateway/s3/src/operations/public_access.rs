//! Block Public Access. Every flag holds whether or not it is set, because the gateway refuses
//! anonymous requests, bucket policies and public ACLs. The flags are stored for the tools that
//! read them back.

use super::{Operations, Reply};
use crate::error::{IntoS3Result, create_custom_error};
use crate::setting::{read_setting, replace_setting};
use coravel_client::SettingName;
use hyper::StatusCode;
use s3s::dto::*;
use s3s::{S3Request, S3Response};
use serde::{Deserialize, Serialize};

pub(super) const SETTING_NAME: &str = "public-access-block";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PublicAccessBlock {
    blocks_acls: bool,
    blocks_policy: bool,
    ignores_acls: bool,
    restricts_bucket: bool,
}

fn get_setting_name(bucket: &str) -> SettingName {
    SettingName {
        bucket: Some(bucket.to_owned()),
        name: SETTING_NAME.to_owned(),
    }
}

pub(super) async fn get_public_access_block(
    operations: &Operations,
    request: S3Request<GetPublicAccessBlockInput>,
) -> Reply<GetPublicAccessBlockOutput> {
    let (client, bucket) = (&operations.client, &request.input.bucket);
    client.get_bucket(bucket).await.into_s3()?;
    let setting = read_setting::<PublicAccessBlock>(client, &get_setting_name(bucket)).await;
    let (_, block) = setting.into_s3()?.ok_or_else(|| {
        let message = "the bucket has no such setting, and is never public";
        create_custom_error(
            "NoSuchPublicAccessBlockConfiguration",
            StatusCode::NOT_FOUND,
            message,
        )
    })?;
    Ok(S3Response::new(GetPublicAccessBlockOutput {
        public_access_block_configuration: Some(PublicAccessBlockConfiguration {
            block_public_acls: Some(block.blocks_acls),
            block_public_policy: Some(block.blocks_policy),
            ignore_public_acls: Some(block.ignores_acls),
            restrict_public_buckets: Some(block.restricts_bucket),
        }),
    }))
}

pub(super) async fn put_public_access_block(
    operations: &Operations,
    request: S3Request<PutPublicAccessBlockInput>,
) -> Reply<PutPublicAccessBlockOutput> {
    let configuration = request.input.public_access_block_configuration;
    let block = PublicAccessBlock {
        blocks_acls: configuration.block_public_acls.unwrap_or(false),
        blocks_policy: configuration.block_public_policy.unwrap_or(false),
        ignores_acls: configuration.ignore_public_acls.unwrap_or(false),
        restricts_bucket: configuration.restrict_public_buckets.unwrap_or(false),
    };
    let name = get_setting_name(&request.input.bucket);
    replace_setting(&operations.client, &name, |_| Ok(Some(block)))
        .await
        .into_s3()?;
    Ok(S3Response::new(PutPublicAccessBlockOutput::default()))
}

pub(super) async fn delete_public_access_block(
    operations: &Operations,
    request: S3Request<DeletePublicAccessBlockInput>,
) -> Reply<DeletePublicAccessBlockOutput> {
    let name = get_setting_name(&request.input.bucket);
    replace_setting::<PublicAccessBlock>(&operations.client, &name, |_| Ok(None))
        .await
        .into_s3()?;
    Ok(S3Response::new(DeletePublicAccessBlockOutput::default()))
}

pub(super) async fn get_bucket_policy_status(
    operations: &Operations,
    request: S3Request<GetBucketPolicyStatusInput>,
) -> Reply<GetBucketPolicyStatusOutput> {
    operations
        .client
        .get_bucket(&request.input.bucket)
        .await
        .into_s3()?;
    let is_public = Some(false);
    Ok(S3Response::new(GetBucketPolicyStatusOutput {
        policy_status: Some(PolicyStatus { is_public }),
    }))
}
