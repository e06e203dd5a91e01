//! A bucket's lifecycle configuration, and the `x-amz-expiration` header.

use super::attributes::format_http_date;
use super::lifecycle_xml::{format_rule, parse_rules};
use super::{Operations, Reply};
use crate::error::IntoS3Result;
use crate::http::ESCAPED_PATH_BYTES;
use crate::lifecycle::RuleDocument;
use crate::setting::{read_setting, replace_setting};
use coravel_client::{ObjectInfo, ObjectName, Tags, build_rules_setting_name};
use percent_encoding::utf8_percent_encode;
use s3s::dto::{
    DeleteBucketLifecycleInput, DeleteBucketLifecycleOutput, GetBucketLifecycleConfigurationInput,
    GetBucketLifecycleConfigurationOutput, PutBucketLifecycleConfigurationInput,
    PutBucketLifecycleConfigurationOutput, TransitionDefaultMinimumObjectSize as MinimumSizeMode,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

pub(super) async fn get_bucket_lifecycle_configuration(
    operations: &Operations,
    request: S3Request<GetBucketLifecycleConfigurationInput>,
) -> Reply<GetBucketLifecycleConfigurationOutput> {
    let name = build_rules_setting_name(&request.input.bucket);
    let setting = read_setting::<RuleDocument>(&operations.client, &name)
        .await
        .into_s3()?;
    let (_, document) = setting.ok_or_else(|| {
        s3_error!(
            NoSuchLifecycleConfiguration,
            "the bucket has no lifecycle rules"
        )
    })?;
    Ok(S3Response::new(GetBucketLifecycleConfigurationOutput {
        rules: Some(document.rules.into_iter().map(format_rule).collect()),
        transition_default_minimum_object_size: Some(document.minimum_size_mode.into()),
    }))
}

pub(super) async fn put_bucket_lifecycle_configuration(
    operations: &Operations,
    request: S3Request<PutBucketLifecycleConfigurationInput>,
) -> Reply<PutBucketLifecycleConfigurationOutput> {
    let input = request.input;
    let mode = input.transition_default_minimum_object_size;
    let mode = mode.unwrap_or(MinimumSizeMode::from_static(
        MinimumSizeMode::ALL_STORAGE_CLASSES_128K,
    ));
    let known_modes = [
        MinimumSizeMode::ALL_STORAGE_CLASSES_128K,
        MinimumSizeMode::VARIES_BY_STORAGE_CLASS,
    ];
    if !known_modes.contains(&mode.as_str()) {
        return Err(s3_error!(
            InvalidArgument,
            "x-amz-transition-default-minimum-object-size must be {}",
            known_modes.join(" or ")
        ));
    }
    let document = RuleDocument {
        rules: parse_rules(
            input
                .lifecycle_configuration
                .map(|input| input.rules)
                .unwrap_or_default(),
        )?,
        minimum_size_mode: mode.as_str().to_owned(),
    };
    replace_rules(operations, &input.bucket, Some(document)).await?;
    Ok(S3Response::new(PutBucketLifecycleConfigurationOutput {
        transition_default_minimum_object_size: Some(mode),
    }))
}

pub(super) async fn delete_bucket_lifecycle(
    operations: &Operations,
    request: S3Request<DeleteBucketLifecycleInput>,
) -> Reply<DeleteBucketLifecycleOutput> {
    replace_rules(operations, &request.input.bucket, None).await?;
    Ok(S3Response::new(DeleteBucketLifecycleOutput::default()))
}

/// Equal rules get a new revision too, which ends their pause.
async fn replace_rules(
    operations: &Operations,
    bucket: &str,
    document: Option<RuleDocument>,
) -> S3Result {
    let (client, name) = (&operations.client, build_rules_setting_name(bucket));
    replace_setting(client, &name, |_| Ok(document.clone()))
        .await
        .into_s3()?;
    // After a failure, the next periodic refresh updates `x-amz-expiration`.
    drop(
        operations
            .lifecycle_rules
            .refresh_bucket(client, bucket)
            .await,
    );
    Ok(())
}

/// Returns the value of `x-amz-expiration` for a current version.
pub(super) fn describe_expiration(
    operations: &Operations,
    name: &ObjectName,
    info: &ObjectInfo,
    tags: &Tags,
) -> Option<String> {
    let (unix_ms, id) = operations
        .lifecycle_rules
        .predict_expiry(name, info, tags)?;
    let (date, id) = (
        format_http_date(unix_ms),
        utf8_percent_encode(&id, ESCAPED_PATH_BYTES),
    );
    Some(format!("expiry-date=\"{date}\", rule-id=\"{id}\""))
}
