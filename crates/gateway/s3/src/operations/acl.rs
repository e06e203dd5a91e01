//! The one ACL of every bucket and object: its hospital has full control.

use super::attributes::{create_name, create_owner};
use super::versioning::lookup_version;
use super::{Operations, Reply};
use crate::error::IntoS3Result;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

fn create_owner_grant() -> Grant {
    let Owner { display_name, id } = create_owner().unwrap_or_default();
    Grant {
        grantee: Some(Grantee {
            display_name,
            id,
            email_address: None,
            type_: Type::from_static(Type::CANONICAL_USER),
            uri: None,
        }),
        permission: Some(Permission::from_static(Permission::FULL_CONTROL)),
    }
}

pub(super) async fn get_bucket_acl(
    operations: &Operations,
    request: S3Request<GetBucketAclInput>,
) -> Reply<GetBucketAclOutput> {
    operations
        .client
        .get_bucket(&request.input.bucket)
        .await
        .into_s3()?;
    Ok(S3Response::new(GetBucketAclOutput {
        grants: Some(vec![create_owner_grant()]),
        owner: create_owner(),
    }))
}

pub(super) async fn get_object_acl(
    operations: &Operations,
    request: S3Request<GetObjectAclInput>,
) -> Reply<GetObjectAclOutput> {
    let name = create_name(&request.input.bucket, &request.input.key);
    lookup_version(
        &operations.client,
        &name,
        request.input.version_id.as_deref(),
    )
    .await?;
    Ok(S3Response::new(GetObjectAclOutput {
        grants: Some(vec![create_owner_grant()]),
        owner: create_owner(),
        request_charged: None,
    }))
}

fn check_acl(policy: Option<AccessControlPolicy>) -> S3Result {
    let summarize_grant = |grant: Grant| {
        (
            grant.grantee.map(|grantee| (grantee.type_, grantee.id)),
            grant.permission,
        )
    };
    if let Some(policy) = policy {
        let grants = policy.grants.into_iter().flatten().map(summarize_grant);
        if !grants.eq([summarize_grant(create_owner_grant())]) {
            return Err(s3_error!(
                NotImplemented,
                "the only supported grant is FULL_CONTROL for the owner"
            ));
        }
    }
    Ok(())
}

/// Accepts only the ACL that the bucket has.
pub(super) async fn put_bucket_acl(
    operations: &Operations,
    request: S3Request<PutBucketAclInput>,
) -> Reply<PutBucketAclOutput> {
    let input = request.input;
    check_acl(input.access_control_policy)?;
    operations
        .client
        .get_bucket(&input.bucket)
        .await
        .into_s3()?;
    Ok(S3Response::new(PutBucketAclOutput::default()))
}

/// Accepts only the ACL that the object has. Tools send it back after a copy.
pub(super) async fn put_object_acl(
    operations: &Operations,
    request: S3Request<PutObjectAclInput>,
) -> Reply<PutObjectAclOutput> {
    let input = request.input;
    check_acl(input.access_control_policy)?;
    let name = create_name(&input.bucket, &input.key);
    lookup_version(&operations.client, &name, input.version_id.as_deref()).await?;
    Ok(S3Response::new(PutObjectAclOutput::default()))
}
