//! Lookups, listings, tags and deletion. Every manifest is authenticated against its name (I4).

use crate::lookup_limiter::{LookupPermit, MAX_TRANSFER_WAIT_COUNT, MAX_UNLIMITED_SEGMENT_COUNT};
use crate::{Client, ClientError, ObjectReader, OpenObject, Result};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Operation, Precondition, Refusal};
use coravel_protocol::query::{
    ListObjects, ListPage, ListRange, LookupObject, LookupResponse, ObjectEntry,
};
use coravel_protocol::versions::{VersionLock, VersionName, VersionState};
use coravel_segment::{
    KeyId, Keyring, ManifestContext, ObjectAttributes, SealError, open_manifest, open_summary,
};
use coravel_types::{CommitIndex, Manifest, ManifestSegment, ManifestSummary, UploadId, VersionId};
use quick_cache::Weighter;
use std::ops::Range;
use std::sync::Arc;

const TAGS_LABEL: &str = "tags";
/// An estimate of a cache entry's size without its segments and attributes.
const CACHE_ENTRY_SIZE: usize = 512;
/// An entry must fit in one shard.
const CACHE_SHARD_COUNT: usize = 4;

pub type Tags = Vec<(String, String)>;

/// One version of an object or of a part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    pub version: VersionId,
    pub size: u64,
    pub modified_unix_ms: u64,
    /// `None` for a part, in a listing, and in a bucket that has never had versioning.
    pub name: Option<VersionName>,
    pub attributes: ObjectAttributes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedObject {
    pub key: String,
    pub info: ObjectInfo,
    /// If false, `info` has the catalog's unverified values and default attributes.
    pub is_authentic: bool,
}

/// How well a version's `Last-Modified` identifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateStrength {
    Unique,
    /// An earlier version had the same date, and was replaced within that second.
    Shared,
    /// An earlier version with the same date may have been current after that second.
    Weak,
}

/// A version of an object, as of its lookup.
#[derive(Clone, Debug)]
pub struct StoredObject {
    manifest: Arc<AuthenticManifest>,
    /// The error is their key, which the keyring lacks. It may differ from the manifest's.
    tags: std::result::Result<Tags, KeyId>,
    tags_revision: CommitIndex,
    date_strength: DateStrength,
    lost_until_unix_ms: Option<u64>,
    first_date_unix_ms: Option<u64>,
    lock: VersionLock,
}

#[derive(Clone, Debug)]
pub(crate) struct AuthenticManifest {
    info: ObjectInfo,
    segments: Arc<[ManifestSegment]>,
    sealed_size: usize,
}

pub(crate) type ManifestCache =
    quick_cache::sync::Cache<ObjectName, Arc<AuthenticManifest>, ManifestWeighter>;

#[derive(Clone)]
pub(crate) struct ManifestWeighter;

impl Weighter<ObjectName, Arc<AuthenticManifest>> for ManifestWeighter {
    fn weight(&self, name: &ObjectName, manifest: &Arc<AuthenticManifest>) -> u64 {
        let part_sizes = manifest.info.attributes.part_sizes.as_slice();
        let list_size = size_of_val(&*manifest.segments) + size_of_val(part_sizes);
        (CACHE_ENTRY_SIZE + name.key.len() + manifest.sealed_size + list_size) as u64
    }
}

pub(crate) fn create_manifest_cache(capacity_bytes: usize) -> ManifestCache {
    let entry_count = capacity_bytes / (2 * CACHE_ENTRY_SIZE) + 1;
    let options = quick_cache::OptionsBuilder::new()
        .estimated_items_capacity(entry_count)
        .weight_capacity(capacity_bytes as u64)
        .shards(CACHE_SHARD_COUNT)
        .build()
        .expect("both capacities are set");
    ManifestCache::with_options(
        options,
        ManifestWeighter,
        Default::default(),
        Default::default(),
    )
}

impl ObjectInfo {
    pub(crate) fn from_summary(summary: &ManifestSummary, attributes: ObjectAttributes) -> Self {
        Self {
            version: summary.version,
            size: summary.size,
            modified_unix_ms: summary.get_date_unix_ms(),
            name: None,
            attributes,
        }
    }
}

impl StoredObject {
    pub fn get_info(&self) -> &ObjectInfo {
        &self.manifest.info
    }

    pub fn get_tags(&self) -> Result<&Tags> {
        Ok(self
            .tags
            .as_ref()
            .map_err(|&id| SealError::UnknownKey(id))?)
    }

    pub fn get_date_strength(&self) -> DateStrength {
        self.date_strength
    }

    /// Returns `LookupResponse::lost_until_unix_ms`.
    pub fn get_lost_until_unix_ms(&self) -> Option<u64> {
        self.lost_until_unix_ms
    }

    /// As in `ListedVersion`.
    pub fn get_written_unix_ms(&self) -> u64 {
        (self.first_date_unix_ms).unwrap_or(self.manifest.info.modified_unix_ms)
    }

    pub fn get_lock(&self) -> VersionLock {
        self.lock
    }

    pub fn get_segments(&self) -> &[ManifestSegment] {
        &self.manifest.segments
    }

    /// Returns the condition that neither the key's version nor its tags have changed.
    pub(crate) fn build_precondition(&self) -> Precondition {
        Precondition::Unmodified {
            version: self.manifest.info.version,
            tags_revision: self.tags_revision,
        }
    }
}

impl Client {
    /// Returns the current version, from one linearizable query (I12). The cache only saves
    /// transferring and authenticating a manifest that the catalog has confirmed.
    pub async fn lookup_object(&self, name: &ObjectName) -> Result<StoredObject> {
        self.lookup_version(name, None).await
    }

    /// Like `lookup_object`, for `version` if it is given.
    pub async fn lookup_version(
        &self,
        name: &ObjectName,
        version: Option<VersionName>,
    ) -> Result<StoredObject> {
        self.confirm_manifest(name, version, self.0.manifests.get(name))
            .await
    }

    /// Like `lookup_object`, for a caller that will read. If a manifest is cached, the range that
    /// `predict_range` selects from it is requested from the nodes during the lookup.
    pub async fn open_object(
        &self,
        name: &ObjectName,
        predict_range: impl FnOnce(&ObjectInfo) -> Option<Range<u64>>,
    ) -> Result<OpenObject> {
        self.open_version(name, None, predict_range).await
    }

    /// Like `open_object`, for `version` if it is given.
    pub async fn open_version(
        &self,
        name: &ObjectName,
        version: Option<VersionName>,
        predict_range: impl FnOnce(&ObjectInfo) -> Option<Range<u64>>,
    ) -> Result<OpenObject> {
        let cached = self.0.manifests.get(name);
        let prefetch = cached.as_ref().and_then(|manifest| {
            if version.is_some_and(|version| !version.matches_version(manifest.info.version)) {
                return None;
            }
            let range = predict_range(&manifest.info)?;
            let reader = ObjectReader::new(self.clone(), manifest.segments.clone(), range.clone());
            Some((manifest.info.version, range, reader.ok()?))
        });
        OpenObject::open(
            self.clone(),
            self.confirm_manifest(name, version, cached),
            prefetch,
        )
        .await
    }

    async fn confirm_manifest(
        &self,
        name: &ObjectName,
        version: Option<VersionName>,
        cached: Option<Arc<AuthenticManifest>>,
    ) -> Result<StoredObject> {
        let (response, manifest) = self.lookup_manifest(name, version, cached).await?;
        // A replica of an earlier release ignores `version`, and an untrusted one may do so.
        let names = [version, response.state.map(|state| state.name)];
        if !names
            .into_iter()
            .flatten()
            .all(|name| name.matches_version(manifest.info.version))
        {
            return Err(Refusal::NoSuchVersion.into());
        }
        let tags = response
            .sealed_tags
            .map(|sealed| self.open_tags(name, manifest.info.version, &sealed));
        self.wait_for_map(response.map_version).await;
        Ok(StoredObject {
            manifest,
            tags: match tags.transpose() {
                Err(ClientError::Unauthentic(SealError::UnknownKey(id))) => Err(id),
                tags => Ok(tags?.unwrap_or_default()),
            },
            tags_revision: response.tags_revision,
            lock: response.state.map(|state| state.lock).unwrap_or_default(),
            lost_until_unix_ms: response.lost_until_unix_ms,
            first_date_unix_ms: response.state.and_then(|state| state.first_date_unix_ms),
            date_strength: match (response.is_date_weak, response.is_date_shared) {
                (Some(true), _) => DateStrength::Weak,
                (_, Some(true)) => DateStrength::Shared,
                _ => DateStrength::Unique,
            },
        })
    }

    /// A lookup needs a permit to transfer a large manifest. The others of its key wait for that
    /// transfer, and then confirm the cached version.
    async fn lookup_manifest(
        &self,
        name: &ObjectName,
        version: Option<VersionName>,
        mut cached: Option<Arc<AuthenticManifest>>,
    ) -> Result<(LookupResponse, Arc<AuthenticManifest>)> {
        let (mut permit, mut wait_count) = (None::<LookupPermit>, 0);
        loop {
            cached = self.0.manifests.peek(name).or(cached);
            let may_transfer = wait_count == MAX_TRANSFER_WAIT_COUNT
                || permit.as_ref().is_some_and(LookupPermit::may_transfer);
            let query = LookupObject {
                name: name.clone(),
                cached_version: cached.as_ref().map(|manifest| manifest.info.version),
                max_segment_count: (!may_transfer).then_some(MAX_UNLIMITED_SEGMENT_COUNT),
                version,
            };
            let lookup = self.run_dated_query(query, |response| match &response.manifest {
                Some(manifest) => Some(manifest.summary.get_date_unix_ms()),
                None if response.is_manifest_too_large == Some(true) => None,
                None => {
                    let date_unix_ms = response.state.map(|state| state.date_unix_ms);
                    date_unix_ms.max(Some(cached.as_ref()?.info.modified_unix_ms))
                }
            });
            let mut response = lookup.await?;
            let manifest = match (response.manifest.take(), response.is_manifest_too_large) {
                (Some(manifest), _) => {
                    self.authenticate_manifest(name, manifest, response.state)?
                }
                (None, Some(true)) if !may_transfer => {
                    permit = Some(self.0.lookup_limiter.acquire_permit(name).await);
                    wait_count += 1;
                    continue;
                }
                (None, is_too_large) => {
                    self.0.metrics.manifest_cache_hits.inc();
                    let cached = cached.filter(|_| is_too_large != Some(true));
                    let cached = cached.ok_or_else(|| ClientError::CatalogUnavailable {
                        reason: "a lookup returned no manifest of an uncached version".into(),
                    })?;
                    self.update_cached_state(name, cached, response.state)
                }
            };
            if let Some(permit) = permit {
                permit.release_waiters();
            }
            return Ok((response, manifest));
        }
    }

    fn authenticate_manifest(
        &self,
        name: &ObjectName,
        manifest: Manifest,
        state: Option<VersionState>,
    ) -> Result<Arc<AuthenticManifest>> {
        let context = self.build_context(&name.bucket, &name.key, None);
        let attributes = open_manifest(&self.get_keyring(), context, &manifest)?;
        let manifest = Arc::new(AuthenticManifest {
            info: ObjectInfo {
                name: state.map(|state| state.name),
                ..ObjectInfo::from_summary(&manifest.summary, attributes)
            },
            sealed_size: manifest.summary.sealed_attributes.len(),
            segments: manifest.segments.into(),
        });
        self.0.manifests.insert(name.clone(), manifest.clone());
        Ok(manifest)
    }

    /// A version gets a name when its bucket gets versioning, and a later date whenever it becomes
    /// current again.
    fn update_cached_state(
        &self,
        name: &ObjectName,
        mut cached: Arc<AuthenticManifest>,
        state: Option<VersionState>,
    ) -> Arc<AuthenticManifest> {
        if let Some(state) = state
            && (cached.info.name.is_none() || cached.info.modified_unix_ms < state.date_unix_ms)
        {
            let info = &mut Arc::make_mut(&mut cached).info;
            info.name = Some(state.name);
            info.modified_unix_ms = info.modified_unix_ms.max(state.date_unix_ms);
            self.0.manifests.insert(name.clone(), cached.clone());
        }
        cached
    }

    /// Returns a reader of `range`, which sends nothing until its first read.
    pub fn read_object(&self, object: &StoredObject, range: Range<u64>) -> Result<ObjectReader> {
        ObjectReader::new(self.clone(), object.manifest.segments.clone(), range)
    }

    /// Deletes `keys` atomically. Deleting an absent key succeeds.
    pub async fn delete_objects(
        &self,
        bucket: &str,
        keys: Vec<String>,
        precondition: Precondition,
    ) -> Result<()> {
        self.run_operation(Operation::DeleteObjects {
            bucket: bucket.into(),
            keys,
            precondition,
        })
        .await
    }

    /// An object whose manifest fails authentication is listed too, because it is not absent (I12).
    pub async fn list_objects(
        &self,
        bucket: &str,
        range: ListRange,
    ) -> Result<ListPage<ListedObject>> {
        let query = ListObjects {
            bucket: bucket.into(),
            range,
        };
        let listing = self.run_listing(query, |entry| entry.summary.get_date_unix_ms());
        let page = listing.await?;
        let keyring = self.get_keyring();
        Ok(convert_page(page, |ObjectEntry { key, summary }| {
            self.open_listed_object(&keyring, bucket, key, &summary)
        }))
    }

    pub(crate) fn open_listed_object(
        &self,
        keyring: &Keyring,
        bucket: &str,
        key: String,
        summary: &ManifestSummary,
    ) -> ListedObject {
        let attributes = open_summary(keyring, self.build_context(bucket, &key, None), summary);
        ListedObject {
            key,
            is_authentic: attributes.is_ok(),
            info: ObjectInfo::from_summary(summary, attributes.unwrap_or_default()),
        }
    }

    /// Replaces the tags of `version`, if it is current.
    pub async fn set_tags(&self, name: &ObjectName, version: VersionId, tags: &Tags) -> Result<()> {
        let sealed_tags = self.seal_tags(name, version, tags);
        self.run_operation(Operation::SetTags {
            name: name.clone(),
            version,
            sealed_tags,
        })
        .await
    }

    pub(crate) fn open_tags(
        &self,
        name: &ObjectName,
        version: VersionId,
        sealed: &[u8],
    ) -> Result<Tags> {
        self.open_value(TAGS_LABEL, &(self.0.hospital, name, version), sealed)
    }

    pub(crate) fn seal_tags(
        &self,
        name: &ObjectName,
        version: VersionId,
        tags: &Tags,
    ) -> Option<Bytes> {
        (!tags.is_empty())
            .then(|| self.seal_value(TAGS_LABEL, &(self.0.hospital, name, version), tags))
    }

    pub(crate) fn build_context<'a>(
        &self,
        bucket: &'a str,
        key: &'a str,
        part: Option<(UploadId, u16)>,
    ) -> ManifestContext<'a> {
        ManifestContext {
            hospital: self.0.hospital,
            bucket,
            key,
            part,
        }
    }
}

pub(crate) fn convert_page<T, U>(page: ListPage<T>, convert: impl FnMut(T) -> U) -> ListPage<U> {
    ListPage {
        entries: page.entries.into_iter().map(convert).collect(),
        common_prefixes: page.common_prefixes,
        is_truncated: page.is_truncated,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::MAX_SEGMENTS_PER_OBJECT;

    #[test]
    fn default_cache_holds_the_largest_manifest() {
        let cache = create_manifest_cache(crate::ClientConfig::default().manifest_cache_bytes);
        let name = ObjectName {
            bucket: "bucket".into(),
            key: "key".into(),
        };
        let manifest = AuthenticManifest {
            info: ObjectInfo {
                version: VersionId([0; 16]),
                size: 0,
                modified_unix_ms: 0,
                name: None,
                attributes: ObjectAttributes::default(),
            },
            segments: Arc::new([]),
            sealed_size: MAX_SEGMENTS_PER_OBJECT * size_of::<ManifestSegment>(),
        };
        cache.insert(name.clone(), Arc::new(manifest));
        assert!(cache.get(&name).is_some());
    }
}
