//! Lists everything that the catalog has of the selected keys.

use super::ErasureReceipt;
use crate::{Client, ClientError, ListedVersion, Result};
use coravel_protocol::command::Refusal;
use coravel_protocol::erasure::RemovalCoverage;
use coravel_protocol::query::{GetRemovalCoverage, ListRange, ListRemovals};
use coravel_protocol::versions::{RetentionMode, VersionName};
use coravel_runtime::read_wall_clock_ms;
use coravel_types::{MAX_OBJECT_KEY_SIZE, SegmentId, UploadId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

const PREFIX_PAGE_SIZE: u16 = 1000;
/// The listing of one key also returns the keys that continue it.
const KEY_PAGE_SIZE: u16 = 32;
const MAX_CONCURRENT_QUERIES: usize = 16;

#[derive(Clone, Debug, Serialize)]
pub struct ErasureSelection {
    pub bucket: String,
    #[serde(flatten)]
    pub filter: KeyFilter,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyFilter {
    Prefix(String),
    Keys(BTreeSet<String>),
}

#[derive(Clone, Debug)]
pub struct Inventory {
    /// Only keys that have something.
    pub keys: BTreeMap<String, KeyContents>,
    pub has_bucket: bool,
    /// The bucket has or had Object Lock, or its settings are unknown. No recovery record has a lock.
    pub(super) may_have_lost_locks: bool,
    pub(super) coverage: RemovalCoverage,
}

#[derive(Clone, Debug, Default)]
pub struct KeyContents {
    /// Versions and delete markers, oldest first.
    pub versions: Vec<VersionName>,
    pub size_bytes: u64,
    pub uploads: Vec<UploadId>,
    pub locks: Vec<LockedVersion>,
    /// Of the versions and parts that have been deleted, overwritten or aborted.
    pub removed_segments: Vec<SegmentId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LockedVersion {
    pub version_id: String,
    pub has_legal_hold: bool,
    /// `COMPLIANCE` or `GOVERNANCE`, with the end in Unix milliseconds, while a retention is in force.
    pub retention: Option<(&'static str, u64)>,
}

impl LockedVersion {
    /// Returns `None` unless a lock is in force by the wall clock. A retention whose date has passed
    /// holds until its duration has elapsed too. The catalog checks both again.
    fn from_listing(version: &ListedVersion) -> Option<Self> {
        let now_unix_ms = read_wall_clock_ms();
        let retention = version.lock.retention.map(|mut retention| {
            if retention.until_unix_ms <= now_unix_ms {
                retention.until_unix_ms = version.retention_end_unix_ms.unwrap_or(0);
            }
            retention
        });
        let retention = retention.filter(|retention| retention.until_unix_ms > now_unix_ms);
        let has_legal_hold = version.lock.legal_hold == Some(true);
        (has_legal_hold || retention.is_some()).then(|| Self {
            version_id: version.name.to_string(),
            has_legal_hold,
            retention: retention.map(|retention| match retention.mode {
                RetentionMode::Compliance => ("COMPLIANCE", retention.until_unix_ms),
                RetentionMode::Governance => ("GOVERNANCE", retention.until_unix_ms),
            }),
        })
    }
}

type KeyMap = BTreeMap<String, KeyContents>;

impl Inventory {
    /// Returns whether a restore has lost locks of the hospital, so that any version may have one.
    pub fn has_unconfirmed_locks(&self) -> bool {
        self.coverage.locks_lost_at.is_some()
    }

    /// Returns the removed segments of all keys in ascending order, and so by group.
    pub fn list_removed_segments(&self) -> Vec<SegmentId> {
        let removed = self
            .keys
            .values()
            .flat_map(|contents| &contents.removed_segments);
        let mut segments = Vec::from_iter(removed.copied());
        segments.sort_unstable();
        segments
    }
}

/// Returns whether `key` is under one of `names`, which may end with '/'.
fn is_child_key(key: &str, names: &BTreeSet<String>) -> bool {
    key.match_indices('/')
        .any(|(index, _)| names.contains(&key[..index]) || names.contains(&key[..=index]))
}

impl KeyFilter {
    /// Returns whether `key` is under a selected key.
    pub(super) fn has_parent_of(&self, key: &str) -> bool {
        matches!(self, Self::Keys(keys) if is_child_key(key, keys))
    }

    pub fn matches_key(&self, key: &str) -> bool {
        match self {
            Self::Prefix(prefix) => key.starts_with(prefix),
            Self::Keys(keys) => keys.contains(key),
        }
    }
}

impl Client {
    /// Lists uploads, versions and removals in the order
    /// in which data passes through them, so it misses nothing that existed at its start.
    pub async fn list_inventory(&self, selection: &ErasureSelection) -> Result<Inventory> {
        let coverage = self.run_query(GetRemovalCoverage {}).await?;
        let bucket = &selection.bucket;
        let entry = match self.get_bucket(bucket).await {
            Err(ClientError::Refused(Refusal::NoSuchBucket)) => None,
            result => Some(result?),
        };
        let mut keys = match (&entry, &selection.filter) {
            (None, _) => KeyMap::new(),
            (Some(_), KeyFilter::Prefix(prefix)) => {
                self.list_contents(bucket, prefix, false).await?
            }
            (Some(_), KeyFilter::Keys(keys)) => {
                let listings = stream::iter(keys).map(|key| self.list_contents(bucket, key, true));
                listings
                    .buffer_unordered(MAX_CONCURRENT_QUERIES)
                    .try_concat()
                    .await?
            }
        };
        let is_selected = |key: &str| selection.filter.matches_key(key);
        let had_object_lock = self.add_removals(bucket, is_selected, &mut keys).await?;
        Ok(Inventory {
            keys,
            has_bucket: entry.is_some(),
            may_have_lost_locks: had_object_lock
                || entry.is_none_or(|entry| {
                    entry.versioning.is_some_and(|state| state.is_lock_enabled)
                }),
            coverage,
        })
    }

    /// Returns a key outside of `selection` that is under one of `names`, and has a version, an
    /// upload, a removal, or a lost write in `receipt`.
    pub async fn find_unselected_child(
        &self,
        selection: &ErasureSelection,
        names: &BTreeSet<String>,
        receipt: &ErasureReceipt,
    ) -> Result<Option<String>> {
        if names.is_empty() {
            return Ok(None);
        }
        let is_child = |key: &str| !selection.filter.matches_key(key) && is_child_key(key, names);
        if let Some(key) = receipt.lost_child_keys.iter().find(|key| is_child(key)) {
            return Ok(Some(key.clone()));
        }
        let (bucket, mut removed) = (&selection.bucket, KeyMap::new());
        self.add_removals(bucket, is_child, &mut removed).await?;
        if let Some(key) = removed.into_keys().next() {
            return Ok(Some(key));
        }
        let names = names.iter().filter(|name| name.len() < MAX_OBJECT_KEY_SIZE);
        let prefixes = names.map(|name| format!("{}/", name.strip_suffix('/').unwrap_or(name)));
        let mut listings = stream::iter(BTreeSet::from_iter(prefixes))
            .map(|prefix| async move { self.list_contents(bucket, &prefix, false).await })
            .buffered(MAX_CONCURRENT_QUERIES);
        while let Some(listing) = listings.next().await {
            let keys = match listing {
                Err(ClientError::Refused(Refusal::NoSuchBucket)) => break,
                result => result?,
            };
            if let Some(key) = keys.into_keys().find(|key| is_child(key)) {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// Lists the uploads and versions under `prefix`, or of exactly that key if `is_exact`.
    async fn list_contents(&self, bucket: &str, prefix: &str, is_exact: bool) -> Result<KeyMap> {
        let is_selected = |key: &str| !is_exact || key == prefix;
        let build_range = |start_after| ListRange {
            prefix: prefix.to_owned(),
            delimiter: None,
            start_after,
            max_count: if is_exact {
                KEY_PAGE_SIZE
            } else {
                PREFIX_PAGE_SIZE
            },
        };
        let mut keys = KeyMap::new();
        let mut cursor = None;
        loop {
            let (key, upload) = cursor.unzip();
            let page = self.list_uploads(bucket, build_range(key), upload).await?;
            let last = page.entries.last().filter(|entry| is_selected(&entry.key));
            cursor = last.map(|entry| (entry.key.clone(), entry.upload));
            for entry in page
                .entries
                .into_iter()
                .filter(|entry| is_selected(&entry.key))
            {
                keys.entry(entry.key)
                    .or_default()
                    .uploads
                    .push(entry.upload);
            }
            if !page.is_truncated || cursor.is_none() {
                break;
            }
        }
        let mut cursor = None;
        loop {
            let (key, version) = cursor.unzip();
            let page = self
                .list_versions(bucket, build_range(key), version)
                .await?;
            let last = page
                .entries
                .last()
                .filter(|entry| is_selected(&entry.object.key));
            cursor = last.map(|entry| (entry.object.key.clone(), entry.build_cursor()));
            for entry in page
                .entries
                .into_iter()
                .filter(|entry| is_selected(&entry.object.key))
            {
                let lock = LockedVersion::from_listing(&entry);
                let contents = keys.entry(entry.object.key).or_default();
                contents.locks.extend(lock);
                contents.versions.push(entry.name);
                contents.size_bytes += entry.object.info.size;
            }
            if !page.is_truncated || cursor.is_none() {
                break;
            }
        }
        keys.values_mut()
            .for_each(|contents| contents.versions.reverse());
        Ok(keys)
    }

    /// Returns `RemovalPage::had_object_lock`.
    async fn add_removals(
        &self,
        bucket: &str,
        is_selected: impl Fn(&str) -> bool,
        keys: &mut KeyMap,
    ) -> Result<bool> {
        let mut query = ListRemovals {
            bucket: bucket.to_owned(),
            cursor: None,
        };
        loop {
            let mut page = self.run_query(query.clone()).await?;
            self.open_removal_keys(bucket, &mut page)?;
            for removal in page.removals {
                if is_selected(&removal.key) {
                    keys.entry(removal.key)
                        .or_default()
                        .removed_segments
                        .extend(removal.segments);
                }
            }
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return Ok(page.had_object_lock == Some(true));
            }
        }
    }
}
