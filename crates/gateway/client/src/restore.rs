//! Returns the keys under a prefix to a point in time. Nothing is copied or removed, so a restore
//! to another time corrects it (journal/versions.md).

use crate::{Client, ClientError, ListedVersion, Result};
use coravel_protocol::command::{ObjectName, Precondition, Refusal};
use coravel_protocol::query::ListRange;
use coravel_protocol::versions::{VersionChange, VersionName};
use futures::{StreamExt, stream};

const CONCURRENCY: usize = 32;
const PAGE_SIZE: u16 = 1000;

#[derive(Clone, Debug)]
pub struct RestoreRequest {
    pub bucket: String,
    pub prefix: String,
    /// On the catalog's date clock, like `Last-Modified`.
    pub time_unix_ms: u64,
    /// Leaves the keys that were absent at that time unchanged.
    pub keeps_new_keys: bool,
    pub is_dry_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreOutcome {
    Unchanged,
    /// This version is current again.
    Restored(VersionName),
    /// The key was absent at that time, and now has a delete marker.
    Deleted,
    /// No remaining version is known to have been the latest at that time. The key is unchanged.
    VersionMissing,
    /// The version of that time fails authentication. The key is unchanged.
    Unauthentic,
    /// The key was changed during the restore, and keeps that change.
    ChangedConcurrently,
}

/// The versions of one key that decide its restore.
struct KeyHistory {
    latest: ListedVersion,
    /// The latest version at the requested time.
    target: Option<ListedVersion>,
}

fn was_latest_at(version: &ListedVersion, time_unix_ms: u64) -> bool {
    let mut periods = version.history.ended_periods.iter();
    (version.is_latest && version.object.info.modified_unix_ms <= time_unix_ms)
        || periods.any(|&(start, end)| (start..end).contains(&time_unix_ms))
}

impl KeyHistory {
    fn plan_outcome(&self, request: &RestoreRequest) -> RestoreOutcome {
        let existed = self.latest.history.key_created_unix_ms <= request.time_unix_ms;
        match &self.target {
            None if existed => RestoreOutcome::VersionMissing,
            Some(target) if !target.is_delete_marker && target.is_latest => {
                RestoreOutcome::Unchanged
            }
            Some(target) if !target.object.is_authentic => RestoreOutcome::Unauthentic,
            Some(target) if !target.is_delete_marker => RestoreOutcome::Restored(target.name),
            _ if self.latest.is_delete_marker || request.keeps_new_keys => {
                RestoreOutcome::Unchanged
            }
            _ => RestoreOutcome::Deleted,
        }
    }
}

impl Client {
    /// Calls `report_outcome` for each key under the prefix, in order. An error ends the restore.
    pub async fn restore_prefix(
        &self,
        request: &RestoreRequest,
        mut report_outcome: impl FnMut(&str, RestoreOutcome),
    ) -> Result<()> {
        self.require_versions().await?;
        let versioning = self.get_bucket(&request.bucket).await?.versioning;
        if !versioning.is_some_and(|versioning| versioning.is_enabled) {
            let reason = "a restore needs the bucket's versioning to be enabled".into();
            return Err(Refusal::InvalidRequest { reason }.into());
        }
        let (mut cursor, mut histories) = (None::<(String, VersionName)>, Vec::<KeyHistory>::new());
        loop {
            let (start_after, after_version) = cursor.unzip();
            let range = ListRange {
                prefix: request.prefix.clone(),
                delimiter: None,
                start_after,
                max_count: PAGE_SIZE,
            };
            let page = self
                .list_versions(&request.bucket, range, after_version)
                .await?;
            let last = page.entries.last().filter(|_| page.is_truncated);
            cursor = last.map(|last| (last.object.key.clone(), last.build_cursor()));
            for version in page.entries {
                let target = was_latest_at(&version, request.time_unix_ms).then(|| version.clone());
                match histories.last_mut() {
                    Some(history) if history.latest.object.key == version.object.key => {
                        history.target = history.target.take().or(target);
                    }
                    _ => histories.push(KeyHistory {
                        latest: version,
                        target,
                    }),
                }
            }
            // The last key may continue on the next page.
            let complete_count = histories.len() - usize::from(cursor.is_some());
            let mut results = stream::iter(histories.drain(..complete_count))
                .map(|history| async move { (self.restore_key(request, &history).await, history) })
                .buffered(CONCURRENCY);
            while let Some((result, history)) = results.next().await {
                report_outcome(&history.latest.object.key, result?);
            }
            if cursor.is_none() {
                return Ok(());
            }
        }
    }

    async fn restore_key(
        &self,
        request: &RestoreRequest,
        history: &KeyHistory,
    ) -> Result<RestoreOutcome> {
        let (outcome, latest) = (history.plan_outcome(request), &history.latest);
        let name = ObjectName {
            bucket: request.bucket.clone(),
            key: latest.object.key.clone(),
        };
        let result = match outcome {
            _ if request.is_dry_run => Ok(()),
            RestoreOutcome::Deleted => {
                let precondition = Precondition::Version(latest.object.info.version);
                self.delete_objects(&name.bucket, vec![name.key], precondition)
                    .await
            }
            RestoreOutcome::Restored(version) => {
                let change = VersionChange::Promote {
                    expected_position: latest.position,
                };
                self.change_version(&name, Some(version), change).await
            }
            _ => Ok(()),
        };
        match result {
            Err(
                ClientError::OrderUnknown
                | ClientError::Refused(Refusal::PreconditionFailed | Refusal::NoSuchVersion),
            ) => Ok(RestoreOutcome::ChangedConcurrently),
            result => result.map(|()| outcome),
        }
    }
}
