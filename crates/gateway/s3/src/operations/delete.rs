//! DeleteObject and DeleteObjects.

use super::attributes::{create_name, filter_xml_key};
use super::conditions::{convert_commit_result, require_version};
use super::delete_conditions::DeleteConditions;
use super::versioning::{convert_version_error, parse_version_id};
use super::{Operations, Reply};
use crate::error::{IntoS3Result, convert_client_error, create_conflict_error};
use crate::http::RequestState;
use coravel_client::{
    ClientError, Deletion, DeletionOutcome, Precondition, Refusal, TicketScope, VersionName,
};
use coravel_types::{MAX_DELETED_KEY_COUNT, MAX_OBJECT_KEY_SIZE};
use futures::{StreamExt, TryStreamExt, stream};
use s3s::dto::{
    DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject,
    Error as KeyError, ObjectIdentifier,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

const CONCURRENT_LOOKUP_COUNT: usize = 32;

/// Returns the entry of a response, without its key. `marker` names the commit's delete markers.
fn describe_deletion(
    version: Option<VersionName>,
    outcome: DeletionOutcome,
    marker: Option<VersionName>,
) -> S3Result<DeletedObject> {
    let marker = match outcome {
        DeletionOutcome::Deleted => marker.filter(|_| version.is_none()),
        DeletionOutcome::MarkerRemoved => version,
        DeletionOutcome::Locked => return Err(convert_client_error(Refusal::VersionLocked.into())),
        // The version that replaced the matching one may have the same ETag.
        DeletionOutcome::PreconditionFailed => return Err(create_conflict_error()),
    };
    Ok(DeletedObject {
        key: None,
        version_id: version.map(|name| name.to_string()),
        delete_marker: marker.map(|_| true),
        delete_marker_version_id: marker.map(|name| name.to_string()),
    })
}

pub(super) async fn delete_object(
    operations: &Operations,
    request: S3Request<DeleteObjectInput>,
) -> Reply<DeleteObjectOutput> {
    let (client, input) = (&operations.client, &request.input);
    let name = create_name(&input.bucket, &input.key);
    let version = parse_version_id(input.version_id.as_deref())?;
    // s3s ignores whatever follows the leading digits.
    if let Some(value) = request.headers.get("x-amz-if-match-size")
        && !value.to_str().is_ok_and(|text| text.parse::<i64>().is_ok())
    {
        return Err(s3_error!(
            InvalidArgument,
            "x-amz-if-match-size must be an integer"
        ));
    }
    let conditions = DeleteConditions {
        etag: None,
        size: input.if_match_size,
        modified_time: input.if_match_last_modified_time.clone(),
    };
    let has_if_match = request.headers.contains_key("if-match");
    let is_conditional = has_if_match || !conditions.is_empty();
    let deletion = async {
        let mut precondition = Precondition::None;
        if has_if_match {
            match client.lookup_version(&name, version).await {
                Ok(object) => {
                    conditions.check_object(&object, version)?;
                    precondition = require_version(&request.headers, object.get_info())?;
                }
                // A repeated request succeeds. Unlike `null`, its ID is never used again.
                Err(ClientError::Refused(Refusal::NoSuchVersion))
                    if version != Some(VersionName::Null) => {}
                Err(error) => return Err(convert_version_error(error, version)),
            }
        } else {
            match conditions
                .resolve_precondition(client, &name, version)
                .await??
            {
                Some(resolved) => precondition = resolved,
                None => return Ok(DeletedObject::default()),
            }
        }
        let deletions = vec![Deletion {
            key: name.key.clone(),
            version,
            precondition,
            bypasses_governance: input.bypass_governance_retention == Some(true),
        }];
        let result = client.delete_versions(&name.bucket, deletions).await;
        let outcome = convert_commit_result(result, precondition)?;
        describe_deletion(version, outcome.deletions[0], outcome.name)
    };
    // The ticket of a conditional deletion does not wait for its lookup.
    let deleted = if is_conditional {
        client
            .run_with_ticket(TicketScope::for_key(&name), deletion)
            .await?
    } else {
        deletion.await?
    };
    Ok(S3Response::new(DeleteObjectOutput {
        delete_marker: deleted.delete_marker,
        version_id: deleted.version_id.or(deleted.delete_marker_version_id),
        request_charged: None,
    }))
}

fn check_identifier(object: &ObjectIdentifier) -> S3Result {
    if !(1..=MAX_OBJECT_KEY_SIZE).contains(&object.key.len()) {
        return Err(s3_error!(
            InvalidArgument,
            "a key must have 1 to {MAX_OBJECT_KEY_SIZE} bytes"
        ));
    }
    Ok(())
}

fn build_conditions(object: &ObjectIdentifier) -> DeleteConditions {
    DeleteConditions {
        etag: object.e_tag.clone(),
        size: object.size,
        modified_time: object.last_modified_time.clone(),
    }
}

pub(super) async fn delete_objects(
    operations: &Operations,
    request: S3Request<DeleteObjectsInput>,
) -> Reply<DeleteObjectsOutput> {
    let objects = &request.input.delete.objects;
    if !(1..=MAX_DELETED_KEY_COUNT).contains(&objects.len()) {
        return Err(s3_error!(
            MalformedXML,
            "DeleteObjects takes 1 to {MAX_DELETED_KEY_COUNT} keys"
        ));
    }
    objects.iter().try_for_each(check_identifier)?;
    if objects
        .iter()
        .all(|object| build_conditions(object).is_empty())
    {
        return delete_entries(operations, request).await;
    }
    let scope = TicketScope::Keys {
        bucket: request.input.bucket.clone(),
        keys: objects.iter().map(|object| object.key.clone()).collect(),
    };
    let deletion = Box::pin(delete_entries(operations, request));
    operations.client.run_with_ticket(scope, deletion).await
}

/// Returns the version and `DeleteConditions::resolve_precondition` of `object`.
async fn resolve_entry(
    operations: &Operations,
    bucket: &str,
    object: &ObjectIdentifier,
) -> S3Result<S3Result<(Option<VersionName>, Option<Precondition>)>> {
    let version = match parse_version_id(object.version_id.as_deref().filter(|id| !id.is_empty())) {
        Ok(version) => version,
        Err(error) => return Ok(Err(error)),
    };
    let (name, conditions) = (create_name(bucket, &object.key), build_conditions(object));
    let result = conditions
        .resolve_precondition(&operations.client, &name, version)
        .await?;
    Ok(result.map(|precondition| (version, precondition)))
}

/// Reports each entry that is locked, has an invalid version ID or fails its conditions, and deletes
/// the others in one commit.
async fn delete_entries(
    operations: &Operations,
    request: S3Request<DeleteObjectsInput>,
) -> Reply<DeleteObjectsOutput> {
    let DeleteObjectsInput {
        bucket,
        delete,
        bypass_governance_retention,
        ..
    } = request.input;
    let lookups = Vec::from_iter(
        delete
            .objects
            .iter()
            .map(|object| resolve_entry(operations, &bucket, object)),
    );
    let results: Vec<_> = stream::iter(lookups)
        .buffered(CONCURRENT_LOOKUP_COUNT)
        .try_collect()
        .await?;
    let (mut deletions, mut deleted, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    let (mut deletion_indexes, mut failed_indexes) = (Vec::new(), Vec::new());
    for (index, (object, result)) in delete.objects.into_iter().zip(results).enumerate() {
        match result {
            Ok((version, Some(precondition))) => {
                deletion_indexes.push(index);
                deletions.push(Deletion {
                    key: object.key,
                    version,
                    precondition,
                    bypasses_governance: bypass_governance_retention == Some(true),
                });
            }
            Ok((version, None)) => deleted.push(DeletedObject {
                key: filter_xml_key(object.key),
                version_id: version.map(|name| name.to_string()),
                ..DeletedObject::default()
            }),
            Err(error) => {
                failures.push((object.key, object.version_id, error));
                failed_indexes.push(index);
            }
        }
    }
    let format_version = |deletion: &Deletion| deletion.version.map(|name| name.to_string());
    let state = RequestState::from_extensions(&request.extensions)?;
    state.update_record(|record| record.locked_indexes.clone_from(&failed_indexes));
    let commit = operations
        .client
        .delete_versions(&bucket, deletions.clone());
    let outcome = commit.await.into_s3()?;
    for (index, deletion) in deletions.into_iter().enumerate() {
        match describe_deletion(deletion.version, outcome.deletions[index], outcome.name) {
            Ok(entry) => deleted.push(DeletedObject {
                key: filter_xml_key(deletion.key),
                ..entry
            }),
            Err(error) => {
                let version_id = format_version(&deletion);
                failures.push((deletion.key, version_id, error));
                failed_indexes.push(deletion_indexes[index]);
            }
        }
    }
    failed_indexes.sort_unstable();
    state.update_record(|record| record.locked_indexes = failed_indexes);
    let errors = failures
        .into_iter()
        .map(|(key, version_id, error)| KeyError {
            key: filter_xml_key(key),
            version_id: version_id.and_then(filter_xml_key),
            code: Some(error.code().as_str().to_owned()),
            message: error.message().map(str::to_owned),
        });
    Ok(S3Response::new(DeleteObjectsOutput {
        deleted: (delete.quiet != Some(true)).then_some(deleted),
        errors: Some(errors.collect()),
        request_charged: None,
    }))
}
