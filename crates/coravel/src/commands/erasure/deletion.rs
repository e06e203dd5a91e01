//! Deletes what an inventory lists, with an audit record before each command.

use anyhow::Result;
use coravel_client::{
    Client, ClientError, Deletion, DeletionOutcome, Inventory, KeyContents, ObjectName,
    Precondition, Refusal,
};
use coravel_s3::{AuditedAction, CommandAudit};
use coravel_types::MAX_DELETED_KEY_COUNT;
use serde::Serialize;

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

    /// Removes each key's versions oldest first, so an interruption makes no older one current.
    async fn delete_versions(&self, inventory: &Inventory) -> Result<u64> {
        let mut deletions = list_unlocked_keys(inventory).flat_map(|(key, contents)| {
            contents.versions.iter().map(|&version| Deletion {
                key: key.clone(),
                version: Some(version),
                precondition: Precondition::None,
                bypasses_governance: false,
            })
        });
        let mut deleted_count = 0;
        loop {
            let batch = Vec::from_iter(deletions.by_ref().take(MAX_DELETED_KEY_COUNT));
            if batch.is_empty() {
                return Ok(deleted_count);
            }
            deleted_count += self.delete_batch(batch).await?;
        }
    }

    /// Returns the number of versions that no lock has protected meanwhile.
    async fn delete_batch(&self, batch: Vec<Deletion>) -> Result<u64> {
        let format_deletion = |entry: &Deletion| {
            (
                entry.key.clone(),
                entry.version.map(|name| name.to_string()),
            )
        };
        let action =
            self.build_action("EraseVersions", batch.iter().map(format_deletion).collect());
        let delete = |mut action: AuditedAction| async move {
            let result = self.client.delete_versions(self.bucket, batch).await;
            if let Ok(outcome) = &result {
                let mut outcomes = outcome.deletions.iter();
                action
                    .keys
                    .retain(|_| outcomes.next() != Some(&DeletionOutcome::Locked));
            }
            let deleted_count = action.keys.len() as u64;
            (action, result.map(|_| deleted_count))
        };
        Ok(self.audit.run_action(action, delete).await??)
    }
}
