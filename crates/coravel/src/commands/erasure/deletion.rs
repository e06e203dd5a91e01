//! Deletes what an inventory lists, with an audit record before each command.

use anyhow::Result;
use coravel_client::{
    Client, ClientError, Deletion, DeletionOutcome, Inventory, KeyContents, ObjectName,
    Precondition, Refusal,
};
use coravel_s3::{AuditedAction, CommandAudit};
use coravel_types::MAX_DELETED_KEY_COUNT;
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Default, Serialize)]
pub struct DeletionCounts {
    /// Includes delete markers.
    pub version_count: u64,
    pub upload_count: u64,
}

/// A key with a lock stays whole: without its newer versions, an older one would become current.
fn list_unlocked_keys(inventory: &Inventory) -> impl Iterator<Item = (&String, &KeyContents)> {
    inventory
        .keys
        .iter()
        .filter(|(_, contents)| contents.locks.is_empty())
}

pub fn count_deletions(inventory: &Inventory) -> DeletionCounts {
    let mut counts = DeletionCounts::default();
    for (_, contents) in list_unlocked_keys(inventory) {
        counts.version_count += contents.versions.len() as u64;
        counts.upload_count += contents.uploads.len() as u64;
    }
    counts
}

struct BatchResult {
    /// The keys that a lock has protected since the inventory.
    locked_keys: BTreeSet<String>,
    deleted_count: u64,
}

pub struct Deleter<'a> {
    pub client: &'a Client,
    pub audit: &'a CommandAudit,
    pub bucket: &'a str,
}

impl Deleter<'_> {
    /// Uploads come first, so that none is completed after the versions of its key are removed.
    pub async fn delete_inventory(&self, inventory: &Inventory) -> Result<DeletionCounts> {
        let planned = count_deletions(inventory);
        if planned.version_count + planned.upload_count > 0 {
            self.client
                .announce_erasure(planned.version_count, planned.upload_count)
                .await?;
        }
        Ok(DeletionCounts {
            upload_count: self.abort_uploads(inventory).await?,
            version_count: self.delete_versions(inventory).await?,
        })
    }

    fn build_action(
        &self,
        operation: &'static str,
        keys: Vec<(String, Option<String>)>,
    ) -> AuditedAction {
        AuditedAction {
            operation,
            bucket: self.bucket.into(),
            keys,
            ..AuditedAction::default()
        }
    }

    async fn abort_uploads(&self, inventory: &Inventory) -> Result<u64> {
        let mut aborted_count = 0;
        for (key, contents) in list_unlocked_keys(inventory) {
            let name = &ObjectName {
                bucket: self.bucket.into(),
                key: key.clone(),
            };
            for &upload in &contents.uploads {
                let action = self.build_action("EraseUpload", vec![(key.clone(), None)]);
                let abort =
                    |action| async move { (action, self.client.abort_upload(name, upload).await) };
                match self.audit.run_action(action, abort).await? {
                    Ok(()) => aborted_count += 1,
                    Err(ClientError::Refused(Refusal::NoSuchUpload)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(aborted_count)
    }

    /// Removes each key's versions oldest first, so an interruption makes no older one current. They
    /// share a batch if they fit, so that a lock which is set meanwhile keeps all of them.
    async fn delete_versions(&self, inventory: &Inventory) -> Result<u64> {
        let (mut batch, mut deleted_count) = (Vec::new(), 0);
        for (key, contents) in list_unlocked_keys(inventory) {
            for versions in contents.versions.chunks(MAX_DELETED_KEY_COUNT) {
                if batch.len() + versions.len() > MAX_DELETED_KEY_COUNT {
                    let result = self.delete_batch(std::mem::take(&mut batch)).await?;
                    deleted_count += result.deleted_count;
                    if result.locked_keys.contains(key) {
                        break;
                    }
                }
                batch.extend(versions.iter().map(|&version| Deletion {
                    key: key.clone(),
                    version: Some(version),
                    precondition: Precondition::None,
                    bypasses_governance: false,
                }));
            }
        }
        if !batch.is_empty() {
            deleted_count += self.delete_batch(batch).await?.deleted_count;
        }
        Ok(deleted_count)
    }

    async fn delete_batch(&self, batch: Vec<Deletion>) -> Result<BatchResult> {
        let format_deletion = |entry: &Deletion| {
            (
                entry.key.clone(),
                entry.version.map(|name| name.to_string()),
            )
        };
        let action =
            self.build_action("EraseVersions", batch.iter().map(format_deletion).collect());
        let delete = |mut action: AuditedAction| async move {
            let result = self.client.erase_versions(self.bucket, batch).await;
            let result = result.map(|outcome| {
                let mut outcomes = outcome.deletions.into_iter();
                let skipped = action.keys.extract_if(.., |_| {
                    matches!(
                        outcomes.next(),
                        Some(DeletionOutcome::Locked | DeletionOutcome::PreconditionFailed)
                    )
                });
                BatchResult {
                    locked_keys: skipped.map(|(key, _)| key).collect(),
                    deleted_count: action.keys.len() as u64,
                }
            });
            (action, result)
        };
        Ok(self.audit.run_action(action, delete).await??)
    }
}
