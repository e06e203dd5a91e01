//! DeleteObject and DeleteObjects.

use super::attributes::{create_name, filter_xml_key};
use super::conditions::{convert_commit_result, resolve_precondition};
use super::{Operations, Reply};
use crate::error::IntoS3Result;
use crate::http::RequestState;
use coravel_client::{Precondition, TicketScope};
use coravel_types::{MAX_DELETED_KEY_COUNT, MAX_OBJECT_KEY_SIZE};
use s3s::dto::{
    DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject,
    ObjectIdentifier,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

pub(super) async fn delete_object(
    operations: &Operations,
    request: S3Request<DeleteObjectInput>,
) -> Reply<DeleteObjectOutput> {
    let client = &operations.client;
    let name = create_name(&request.input.bucket, &request.input.key);
    let deletion = async {
        let precondition = resolve_precondition(client, &name, &request.headers).await?;
        let keys = vec![name.key.clone()];
        let result = client
            .delete_objects(&name.bucket, keys, precondition)
            .await;
        convert_commit_result(result, precondition)
    };
    // The ticket of a conditional deletion does not wait for its lookup.
    if request.headers.contains_key("if-match") {
        client
            .run_with_ticket(TicketScope::for_key(&name), deletion)
            .await?;
    } else {
        deletion.await?;
    }
    Ok(S3Response::new(DeleteObjectOutput::default()))
}

fn check_identifier(object: &ObjectIdentifier) -> S3Result {
    let has_condition =
        object.e_tag.is_some() || object.size.is_some() || object.last_modified_time.is_some();
    if has_condition
        || object
            .version_id
            .as_deref()
            .is_some_and(|id| !matches!(id, "" | "null"))
    {
        return Err(s3_error!(
            NotImplemented,
            "DeleteObjects does not support conditions or versions"
        ));
    }
    if !(1..=MAX_OBJECT_KEY_SIZE).contains(&object.key.len()) {
        return Err(s3_error!(
            InvalidArgument,
            "a key must have 1 to {MAX_OBJECT_KEY_SIZE} bytes"
        ));
    }
    Ok(())
}

/// Deletes all of the keys or none.
pub(super) async fn delete_objects(
    operations: &Operations,
    request: S3Request<DeleteObjectsInput>,
) -> Reply<DeleteObjectsOutput> {
    let DeleteObjectsInput { bucket, delete, .. } = request.input;
    if !(1..=MAX_DELETED_KEY_COUNT).contains(&delete.objects.len()) {
        return Err(s3_error!(
            MalformedXML,
            "DeleteObjects takes 1 to {MAX_DELETED_KEY_COUNT} keys"
        ));
    }
    delete.objects.iter().try_for_each(check_identifier)?;
    let keys: Vec<_> = delete
        .objects
        .iter()
        .map(|object| object.key.clone())
        .collect();
    RequestState::from_extensions(&request.extensions)?
        .update_record(|record| record.keys = keys.clone());
    operations
        .client
        .delete_objects(&bucket, keys, Precondition::None)
        .await
        .into_s3()?;
    let deleted = delete.objects.into_iter().map(|object| DeletedObject {
        key: filter_xml_key(object.key),
        ..Default::default()
    });
    Ok(S3Response::new(DeleteObjectsOutput {
        deleted: (delete.quiet != Some(true)).then(|| deleted.collect()),
        ..Default::default()
    }))
}
