//! Versioning and Object Lock. The catalog keeps the versions and enforces the locks.

use crate::objects::convert_page;
use crate::{Client, ClientError, ListedObject, Result, Tags};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Operation, Precondition};
use coravel_protocol::query::{ListPage, ListRange, ListVersions};
use coravel_protocol::ticket::{TicketScope, TicketTime};
use coravel_protocol::versions::{
    BucketChange, Deletion, DeletionOutcome, VersionChange, VersionEntry, VersionHistory,
    VersionLock, VersionName, VersionOperation, VersionOutcome,
};
use coravel_types::{ClusterMap, CommitIndex, FeatureLevel, VersionId};

/// A version or a delete marker. The latter has no attributes, and counts as authentic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedVersion {
    pub object: ListedObject,
    pub name: VersionName,
    pub is_delete_marker: bool,
    pub is_latest: bool,
    /// As in `VersionEntry`.
    pub position: TicketTime,
    pub history: VersionHistory,
    pub tags_revision: CommitIndex,
    pub lock: VersionLock,
    /// The end of its retention, `u64::MAX` under a legal hold, or 0.
    pub locked_until_unix_ms: u64,
    /// As in `VersionEntry`.
    pub(crate) retention_end_unix_ms: Option<u64>,
    sealed_tags: Option<Bytes>,
}

impl ListedVersion {
    /// Returns the date of its write. `object.info` has the date at which it last became the latest.
    pub fn get_written_unix_ms(&self) -> u64 {
        let first_unix_ms = self.history.get_first_start();
        first_unix_ms.unwrap_or(self.object.info.modified_unix_ms)
    }

    /// Returns the `after_version` with which a listing continues behind this version, even if it
    /// is removed meanwhile. It equals `name`, unless that is null or the version has been promoted.
    pub fn build_cursor(&self) -> VersionName {
        VersionName::Unique {
            ticket: self.position,
            version: self.object.info.version,
        }
    }
}

impl Client {
    pub(crate) async fn require_feature_level(
        &self,
        feature: &'static str,
        required_level: FeatureLevel,
    ) -> Result<()> {
        let check_level = |map: &ClusterMap| match map.membership.feature_level {
            level if level < required_level => Err(ClientError::FeatureUnavailable {
                level,
                feature,
                required_level,
            }),
            _ => Ok(()),
        };
        match check_level(&self.0.monitor.get_view().get_map()) {
            Ok(()) => Ok(()),
            Err(_) => check_level(&*self.refresh_map().await?),
        }
    }

    async fn run_version_operation(&self, operation: VersionOperation) -> Result<VersionOutcome> {
        let scope = operation.build_scope();
        self.run_mutation(scope, |_| Operation::Versions(operation.clone()))
            .await
    }

    pub async fn change_bucket(&self, bucket: &str, change: BucketChange) -> Result<()> {
        let bucket = bucket.into();
        let operation = VersionOperation::ChangeBucket { bucket, change };
        self.run_version_operation(operation).await.map(drop)
    }

    /// Changes the object `version`, or the current one for `None`.
    pub async fn change_version(
        &self,
        name: &ObjectName,
        version: Option<VersionName>,
        change: VersionChange,
    ) -> Result<()> {
        let operation = VersionOperation::ChangeVersion {
            name: name.clone(),
            version,
            change,
        };
        self.run_version_operation(operation).await.map(drop)
    }

    /// Like `set_tags`, for the version `selector`, which need not be current.
    pub async fn set_version_tags(
        &self,
        name: &ObjectName,
        selector: VersionName,
        version: VersionId,
        tags: &Tags,
    ) -> Result<()> {
        let change = VersionChange::SetTags {
            version,
            sealed_tags: self.seal_tags(name, version, tags),
        };
        self.change_version(name, Some(selector), change).await
    }

    /// Performs, in one commit, those of `deletions` that no lock or precondition prevents. The
    /// outcome has one entry for each. Below the feature level of versions, a precondition must be
    /// the same for all, and its failure is a refusal.
    pub async fn delete_versions(
        &self,
        bucket: &str,
        deletions: Vec<Deletion>,
    ) -> Result<VersionOutcome> {
        let precondition = deletions
            .first()
            .map_or(Precondition::None, |first| first.precondition);
        let has_one_precondition = deletions
            .iter()
            .all(|entry| entry.precondition == precondition);
        let is_plain = has_one_precondition
            && precondition == Precondition::None
            && deletions.iter().all(|entry| entry.version.is_none());
        if !is_plain {
            let bucket = bucket.into();
            let expected_count = deletions.len();
            let operation = VersionOperation::DeleteVersions {
                bucket,
                deletions,
                keeps_locked_keys: None,
            };
            return self.run_deletions(operation, expected_count).await;
        }
        let outcomes = vec![DeletionOutcome::Deleted; deletions.len()];
        let keys = deletions.into_iter().map(|entry| entry.key).collect();
        let operation = Operation::DeleteObjects {
            bucket: bucket.into(),
            keys,
            precondition,
        };
        let scope = TicketScope::for_operation(&operation);
        Ok(VersionOutcome {
            name: self.run_mutation(scope, |_| operation.clone()).await?.name,
            deletions: outcomes,
        })
    }

    /// Runs an operation whose outcome has `expected_count` deletions.
    pub(crate) async fn run_deletions(
        &self,
        operation: VersionOperation,
        expected_count: usize,
    ) -> Result<VersionOutcome> {
        let outcome = self.run_version_operation(operation).await?;
        if outcome.deletions.len() != expected_count {
            let reason =
                "the deletions have committed, and the catalog no longer has their outcomes".into();
            return Err(ClientError::OutcomeUnknown { reason });
        }
        Ok(outcome)
    }

    /// Returns the tags that `version` had when it was listed.
    pub fn open_listed_tags(&self, bucket: &str, version: &ListedVersion) -> Result<Tags> {
        let Some(sealed) = &version.sealed_tags else {
            return Ok(Tags::new());
        };
        let name = ObjectName {
            bucket: bucket.into(),
            key: version.object.key.clone(),
        };
        self.open_tags(&name, version.object.info.version, sealed)
    }

    /// Like `list_objects`. `after_version` is a version of the key `range.start_after`.
    pub async fn list_versions(
        &self,
        bucket: &str,
        range: ListRange,
        after_version: Option<VersionName>,
    ) -> Result<ListPage<ListedVersion>> {
        let query = ListVersions {
            bucket: bucket.into(),
            range,
            after_version,
        };
        let listing = self.run_listing(query, |entry| entry.summary.get_date_unix_ms());
        let page = listing.await?;
        let keyring = self.get_keyring();
        Ok(convert_page(page, |entry: VersionEntry| {
            let mut object = self.open_listed_object(&keyring, bucket, entry.key, &entry.summary);
            object.is_authentic &= entry.name.matches_version(entry.summary.version);
            object.is_authentic |= entry.is_delete_marker;
            ListedVersion {
                object,
                name: entry.name,
                is_delete_marker: entry.is_delete_marker,
                is_latest: entry.is_latest,
                position: entry.position,
                history: entry.history,
                tags_revision: entry.tags_revision,
                lock: entry.lock,
                locked_until_unix_ms: match (entry.lock.legal_hold, entry.lock.retention) {
                    (Some(true), _) => u64::MAX,
                    (_, retention) => retention.map_or(0, |retention| retention.until_unix_ms),
                },
                retention_end_unix_ms: entry.retention_end_unix_ms,
                sealed_tags: entry.sealed_tags,
            }
        }))
    }
}
