//! The one encryption setting of every bucket: the gateway encrypts with the hospital's keyring.

use super::{Operations, Reply};
use crate::error::IntoS3Result;
use s3s::dto::*;
use s3s::{S3Request, S3Response, s3_error};

fn create_encryption_rule() -> ServerSideEncryptionRule {
    ServerSideEncryptionRule {
        apply_server_side_encryption_by_default: Some(ServerSideEncryptionByDefault {
            kms_master_key_id: None,
            sse_algorithm: ServerSideEncryption::from_static(ServerSideEncryption::AES256),
        }),
        bucket_key_enabled: Some(false),
    }
}

pub(super) async fn get_bucket_encryption(
    operations: &Operations,
    request: S3Request<GetBucketEncryptionInput>,
) -> Reply<GetBucketEncryptionOutput> {
    operations
        .client
        .get_bucket(&request.input.bucket)
        .await
        .into_s3()?;
    let rules = vec![create_encryption_rule()];
    Ok(S3Response::new(GetBucketEncryptionOutput {
        server_side_encryption_configuration: Some(ServerSideEncryptionConfiguration { rules }),
    }))
}

/// Accepts only the setting that the bucket has.
pub(super) async fn put_bucket_encryption(
    operations: &Operations,
    request: S3Request<PutBucketEncryptionInput>,
) -> Reply<PutBucketEncryptionOutput> {
    let mut rules = request.input.server_side_encryption_configuration.rules;
    for rule in &mut rules {
        rule.bucket_key_enabled.get_or_insert(false);
    }
    if rules != [create_encryption_rule()] {
        return Err(s3_error!(
            NotImplemented,
            "the only supported rule is SSEAlgorithm AES256, without a KMS key or a bucket key"
        ));
    }
    operations
        .client
        .get_bucket(&request.input.bucket)
        .await
        .into_s3()?;
    Ok(S3Response::new(PutBucketEncryptionOutput::default()))
}

/// As in Amazon S3, the bucket returns to AES256.
pub(super) async fn delete_bucket_encryption(
    operations: &Operations,
    request: S3Request<DeleteBucketEncryptionInput>,
) -> Reply<DeleteBucketEncryptionOutput> {
    operations
        .client
        .get_bucket(&request.input.bucket)
        .await
        .into_s3()?;
    Ok(S3Response::new(DeleteBucketEncryptionOutput::default()))
}
