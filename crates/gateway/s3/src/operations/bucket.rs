//! Buckets and their configuration.

use super::attributes::{convert_time, create_owner};
use super::sealed_names::{check_names_option, format_location_name, parse_names_option};
use super::{Operations, Reply, public_access};
use crate::access::{Caller, Resource, Right};
use crate::config::DEFAULT_REGION;
use crate::cors::{self, CorsRule};
use crate::error::IntoS3Result;
use crate::setting::{read_setting, replace_setting};
use coravel_client::{BucketChange, Client, ClientError, Refusal, TicketScope};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

const MAX_CORS_RULE_COUNT: usize = 100;
const MAX_CORS_SIZE: usize = 64 * 1024;

/// Succeeds if `bucket`, which a creation has found to exist, has the options of that creation.
/// The error is not `BucketAlreadyOwnedByYou`, which clients treat as a success.
async fn check_existing_bucket(
    client: &Client,
    bucket: &str,
    is_locked: bool,
    names_option: Option<bool>,
) -> S3Result {
    if !is_locked && names_option.is_none() {
        return Ok(());
    }
    let entry = match client.get_bucket(bucket).await {
        // The creation's ticket has ended early, for example at an election.
        Err(ClientError::Refused(Refusal::NoSuchBucket)) => Err(ClientError::OrderUnknown),
        result => result,
    };
    let entry = entry.into_s3()?;
    if is_locked && !entry.versioning.is_some_and(|state| state.is_lock_enabled) {
        return Err(s3_error!(
            InvalidBucketState,
            "the bucket exists, and does not have Object Lock"
        ));
    }
    names_option.map_or(Ok(()), |is_sealed| check_names_option(&entry, is_sealed))
}

pub(super) async fn create_bucket(
    operations: &Operations,
    request: S3Request<CreateBucketInput>,
) -> Reply<CreateBucketOutput> {
    let caller = Caller::from_request(&request)?;
    let input = request.input;
    let configuration = input.create_bucket_configuration.unwrap_or_default();
    if configuration.bucket.unwrap_or_default() != BucketInfo::default()
        || configuration.location.unwrap_or_default() != LocationInfo::default()
    {
        return Err(s3_error!(
            NotImplemented,
            "directory buckets are not supported"
        ));
    }
    let (client, bucket) = (&operations.client, &input.bucket);
    let names_option = parse_names_option(configuration.location_constraint.as_ref())?;
    let seals_by_default = operations.seals_by_default().await?;
    if seals_by_default && names_option == Some(false) {
        caller.check_right(Right::Configure, bucket, Resource::Bucket)?;
    }
    let is_locked = input.object_lock_enabled_for_bucket == Some(true);
    if is_locked {
        super::object_lock::record_bucket_lock(&request.extensions)?;
    }
    let creation = async {
        let result = if names_option.unwrap_or(seals_by_default) {
            client.create_sealed_bucket(bucket, is_locked).await
        } else if is_locked {
            client
                .change_bucket(bucket, BucketChange::CreateLocked)
                .await
        } else {
            client.create_bucket(bucket).await
        };
        match result {
            // As in Amazon's us-east-1, creating one's own bucket again succeeds.
            Err(ClientError::Refused(Refusal::BucketExists)) => {
                check_existing_bucket(client, bucket, is_locked, names_option).await
            }
            result => result.into_s3(),
        }
    };
    // A later deletion waits for the ticket, and so for the check of the existing bucket.
    let scope = TicketScope::Bucket(bucket.clone());
    client.run_with_ticket(scope, Box::pin(creation)).await?;
    if names_option == Some(false) && caller.has_right(Right::Configure, bucket, Resource::Bucket) {
        client.accept_plain_bucket(bucket);
    }
    Ok(S3Response::new(CreateBucketOutput {
        location: Some(format!("/{}", input.bucket)),
    }))
}

pub(super) async fn delete_bucket(
    operations: &Operations,
    request: S3Request<DeleteBucketInput>,
) -> Reply<DeleteBucketOutput> {
    let (client, bucket) = (&operations.client, &request.input.bucket);
    // The deletion removes the configuration, and any append key can create the bucket again.
    let result =
        if Caller::from_request(&request)?.has_right(Right::Configure, bucket, Resource::Bucket) {
            client.delete_bucket(bucket).await
        } else {
            // The write right covers the first, and the second has no effect.
            let ignored_settings = [cors::SETTING_NAME, public_access::SETTING_NAME];
            // The successor of a sealed bucket would have plain names.
            let requires_plain_names = !operations.seals_by_default().await?;
            client
                .delete_unconfigured_bucket(bucket, &ignored_settings, requires_plain_names)
                .await
        };
    if let Err(error @ ClientError::Refused(Refusal::BucketConfigured)) = result {
        return Err(s3_error!(
            AccessDenied,
            "the access key has no configure right on bucket {bucket}, which its deletion needs: {error}"
        ));
    }
    result.into_s3()?;
    operations.lifecycle_rules.remove_bucket(bucket);
    Ok(S3Response::new(DeleteBucketOutput::default()))
}

pub(super) async fn head_bucket(
    operations: &Operations,
    request: S3Request<HeadBucketInput>,
) -> Reply<HeadBucketOutput> {
    let entry = operations.client.get_bucket(&request.input.bucket).await;
    Ok(S3Response::new(HeadBucketOutput {
        bucket_location_name: format_location_name(&entry.into_s3()?),
        bucket_region: Some(operations.region.clone()),
        ..Default::default()
    }))
}

/// Lists the buckets on which the caller has a right.
pub(super) async fn list_buckets(
    operations: &Operations,
    request: S3Request<ListBucketsInput>,
) -> Reply<ListBucketsOutput> {
    let caller = Caller::from_request(&request)?;
    let input = request.input;
    let max_count = match input.max_buckets {
        None => usize::MAX,
        Some(count @ 1..) => count as usize,
        Some(count) => {
            return Err(s3_error!(
                InvalidArgument,
                "max-buckets {count} is not positive"
            ));
        }
    };
    let mut entries = operations.client.list_buckets().await.into_s3()?;
    entries.retain(|entry| {
        caller.0.grants.has_any_right(&entry.bucket)
            && entry
                .bucket
                .starts_with(input.prefix.as_deref().unwrap_or_default())
            && Some(&entry.bucket) > input.continuation_token.as_ref()
            && input
                .bucket_region
                .as_ref()
                .is_none_or(|region| *region == operations.region)
    });
    let continuation_token =
        (entries.len() > max_count).then(|| entries[max_count - 1].bucket.clone());
    let buckets = entries.into_iter().take(max_count).map(|entry| Bucket {
        bucket_region: Some(operations.region.clone()),
        creation_date: Some(convert_time(entry.created_unix_ms)),
        name: Some(entry.bucket),
    });
    Ok(S3Response::new(ListBucketsOutput {
        buckets: Some(buckets.collect()),
        continuation_token,
        owner: create_owner(),
        prefix: input.prefix,
    }))
}

pub(super) async fn get_bucket_location(
    operations: &Operations,
    request: S3Request<GetBucketLocationInput>,
) -> Reply<GetBucketLocationOutput> {
    operations
        .client
        .get_bucket(&request.input.bucket)
        .await
        .into_s3()?;
    let region = Some(operations.region.clone()).filter(|region| region != DEFAULT_REGION);
    Ok(S3Response::new(GetBucketLocationOutput {
        location_constraint: region.map(Into::into),
    }))
}

/// Reports that the bucket has no policy.
pub(super) async fn get_bucket_policy(
    operations: &Operations,
    request: S3Request<GetBucketPolicyInput>,
) -> Reply<GetBucketPolicyOutput> {
    operations
        .client
        .get_bucket(&request.input.bucket)
        .await
        .into_s3()?;
    Err(s3_error!(NoSuchBucketPolicy, "the bucket has no policy"))
}

pub(super) async fn get_bucket_cors(
    operations: &Operations,
    request: S3Request<GetBucketCorsInput>,
) -> Reply<GetBucketCorsOutput> {
    let (client, bucket) = (&operations.client, &request.input.bucket);
    client.get_bucket(bucket).await.into_s3()?;
    let setting = read_setting::<Vec<CorsRule>>(client, &cors::get_setting_name(bucket)).await;
    let (_, rules) = setting
        .into_s3()?
        .ok_or_else(|| s3_error!(NoSuchCORSConfiguration, "the bucket has no CORS rules"))?;
    Ok(S3Response::new(GetBucketCorsOutput {
        cors_rules: Some(rules.into_iter().map(CorsRule::into_dto).collect()),
    }))
}

pub(super) async fn put_bucket_cors(
    operations: &Operations,
    request: S3Request<PutBucketCorsInput>,
) -> Reply<PutBucketCorsOutput> {
    let rules = request.input.cors_configuration.cors_rules.into_iter();
    let rules: Vec<_> = rules.map(CorsRule::from_dto).collect::<S3Result<_>>()?;
    let is_small = serde_json::to_vec(&rules).is_ok_and(|json| json.len() <= MAX_CORS_SIZE);
    if !is_small || !(1..=MAX_CORS_RULE_COUNT).contains(&rules.len()) {
        return Err(s3_error!(
            InvalidRequest,
            "a bucket has 1 to {MAX_CORS_RULE_COUNT} CORS rules, of {MAX_CORS_SIZE} bytes at most"
        ));
    }
    replace_cors_rules(operations, &request.input.bucket, Some(rules)).await?;
    Ok(S3Response::new(PutBucketCorsOutput::default()))
}

pub(super) async fn delete_bucket_cors(
    operations: &Operations,
    request: S3Request<DeleteBucketCorsInput>,
) -> Reply<DeleteBucketCorsOutput> {
    replace_cors_rules(operations, &request.input.bucket, None).await?;
    Ok(S3Response::new(DeleteBucketCorsOutput::default()))
}

async fn replace_cors_rules(
    operations: &Operations,
    bucket: &str,
    rules: Option<Vec<CorsRule>>,
) -> S3Result {
    let name = cors::get_setting_name(bucket);
    replace_setting(&operations.client, &name, |_| Ok(rules.clone()))
        .await
        .into_s3()
}
