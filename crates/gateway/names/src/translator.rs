//! Replaces the plain keys of requests with those that the catalog stores.

use crate::{NameError, Result, SealedHistory};
use arc_swap::ArcSwap;
use coravel_protocol::command::{Command, Operation, Refusal};
use coravel_protocol::history::BranchId;
use coravel_protocol::names::{MAX_NAME_KEY_COPY_COUNT, SealedNameKey};
use coravel_protocol::query::{
    BucketEntry, GetBucket, GetNameKey, GetPosition, Query, SealedQuery, TypedQuery,
};
use coravel_rpc::{CatalogClient, CatalogError, ClusterView};
use coravel_segment::{Keyring, NameKey};
use coravel_types::{FeatureLevel, HospitalId, MAX_OBJECT_KEY_SIZE, MapVersion, NameKeyId};
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

/// Bounds the lookups of a bucket that is replaced again and again.
const MAX_FORM_READ_COUNT: usize = 4;

/// A request is repeated each time that its bucket has been replaced by one of another form.
pub(crate) const MAX_FORM_ATTEMPT_COUNT: usize = 4;
/// Above the catalog's limit on a hospital's buckets, so only deleted buckets can exceed it.
const MAX_FORM_COUNT: usize = 1 << 14;

pub struct Translator {
    pub(crate) view: ClusterView,
    pub(crate) hospital: HospitalId,
    pub(crate) keyring: Arc<ArcSwap<Keyring>>,
    /// By bucket. The catalog refuses the keys of an outdated one.
    forms: RwLock<BTreeMap<String, KeyForm>>,
    history: Mutex<SealedHistory>,
    /// The date of the last dated query.
    last_date_unix_ms: Mutex<Option<u64>>,
}

/// How the catalog stores the object keys of one bucket. The default is plain.
#[derive(Clone, Default)]
pub struct KeyForm(pub(crate) Option<Arc<SealedBucket>>);

pub(crate) struct SealedBucket {
    pub bucket: String,
    pub name_key: NameKey,
    /// A branch in which the catalog had a copy of `name_key` under so many hospital keys.
    confirmed_copies: Mutex<Option<(BranchId, usize)>>,
}

/// A `Q` in the form that the catalog expects.
struct StoredQuery<Q>(Query, PhantomData<fn() -> Q>);

impl<Q> From<StoredQuery<Q>> for Query {
    fn from(query: StoredQuery<Q>) -> Self {
        query.0
    }
}

impl<Q: TypedQuery> TypedQuery for StoredQuery<Q> {
    type Response = Q::Response;
}

impl KeyForm {
    pub fn get_name_key_id(&self) -> Option<NameKeyId> {
        self.0.as_ref().map(|sealed| sealed.name_key.get_id())
    }

    /// `keys` is the result of a `get_keys_mut`.
    pub fn seal_keys(&self, keys: Option<(&str, Vec<&mut String>)>) {
        if let (Some(sealed), Some((_, keys))) = (&self.0, keys) {
            for key in keys {
                *key = sealed.name_key.seal_key(key);
            }
        }
    }

    /// Returns the plain form of a key from the catalog.
    pub fn open_key(&self, stored_key: &str) -> Result<String> {
        match &self.0 {
            Some(sealed) => Ok(sealed.name_key.open_key(stored_key)?),
            None => Ok(stored_key.to_owned()),
        }
    }
}

impl Translator {
    pub fn new(view: ClusterView, hospital: HospitalId, keyring: Arc<ArcSwap<Keyring>>) -> Self {
        Self {
            view,
            hospital,
            keyring,
            forms: RwLock::default(),
            history: Mutex::default(),
            last_date_unix_ms: Mutex::default(),
        }
    }

    pub fn get_catalog(&self) -> &CatalogClient {
        self.view.get_catalog()
    }

    /// Returns `None` before the first map.
    pub fn supports_sealed_names(&self) -> Option<bool> {
        let map = self.view.get_map();
        (map.version != MapVersion::default())
            .then(|| map.membership.feature_level >= FeatureLevel::LIFECYCLE_AND_ERASURE)
    }

    /// Queries the catalog only for a bucket that this process has not used yet. The feature level
    /// proves no bucket plain, because the map may be outdated.
    pub async fn get_form(&self, bucket: &str) -> Result<KeyForm> {
        let cached = self.forms.read().get(bucket).cloned();
        match cached {
            Some(form) => Ok(form),
            None => self.fetch_form(bucket).await,
        }
    }

    /// Replaces the cached form of `bucket`, as after `WrongKeyForm`.
    pub fn fetch_form(&self, bucket: &str) -> impl Future<Output = Result<KeyForm>> {
        Box::pin(async move {
            self.remove_form(bucket);
            // Unlike `GetNameKey`, every release answers it.
            let read_entry = || {
                let bucket = bucket.into();
                self.get_catalog().run_query(GetBucket { bucket })
            };
            for _ in 0..MAX_FORM_READ_COUNT {
                let mut entry = read_entry().await?;
                // The response may precede the creation of the sealed bucket.
                if self.record_bucket(&entry).is_err() {
                    entry = read_entry().await?;
                    self.record_bucket(&entry)?;
                }
                if entry.sealed_names.is_none() {
                    return Ok(self.insert_form(bucket, None));
                }
                // Without a name key, a deletion or a restore has replaced `entry` since. Only
                // `record_bucket` can tell whether the plain bucket may get keys.
                if let Some(stored) = self.fetch_name_key(bucket).await? {
                    let name_key = self.open_name_key(bucket, &stored)?;
                    return Ok(self.insert_form(bucket, Some(name_key)));
                }
            }
            let reason = "the bucket was replaced during each lookup of its name key".into();
            Err(coravel_rpc::CatalogError::Unavailable { reason }.into())
        })
    }

    /// Adds `entry` to the `SealedHistory`, and refuses the plain predecessor of a sealed bucket.
    pub fn record_bucket(&self, entry: &BucketEntry) -> Result<(), Refusal> {
        let mut history = self.history.lock();
        history.record_bucket(entry);
        if !history.is_outdated_bucket(entry) {
            return Ok(());
        }
        let reason = "the bucket had sealed names, but the catalog has lost its creation and has its \
                      plain predecessor. To send it plain keys, repeat CreateBucket at this gateway \
                      with the LocationConstraint plain-names and the configure right"
            .into();
        Err(Refusal::InvalidRequest { reason })
    }

    pub fn accept_plain_bucket(&self, bucket: &str) {
        self.history.lock().accept_plain_bucket(bucket);
    }

    /// Adds `other` to the `SealedHistory`, and returns the result.
    pub fn merge_history(&self, other: &SealedHistory) -> SealedHistory {
        let mut history = self.history.lock();
        history.merge_history(other);
        history.clone()
    }

    pub fn open_name_key(&self, bucket: &str, stored: &SealedNameKey) -> Result<NameKey> {
        let (keyring, copies) = (self.keyring.load(), stored.copies.iter());
        let copies = copies.map(|copy| copy.as_slice());
        Ok(NameKey::open_copies(
            &keyring,
            self.hospital,
            bucket,
            stored.id,
            copies,
        )?)
    }

    async fn fetch_name_key(&self, bucket: &str) -> Result<Option<SealedNameKey>> {
        let bucket = bucket.into();
        Ok(self.get_catalog().run_query(GetNameKey { bucket }).await?)
    }

    /// Call after the creation of `bucket`, with its name key if it is sealed.
    pub fn insert_form(&self, bucket: &str, name_key: Option<NameKey>) -> KeyForm {
        let form = KeyForm(name_key.map(|name_key| {
            Arc::new(SealedBucket {
                bucket: bucket.into(),
                name_key,
                confirmed_copies: Mutex::default(),
            })
        }));
        let mut forms = self.forms.write();
        if forms.len() >= MAX_FORM_COUNT {
            forms.clear();
        }
        forms.insert(bucket.into(), form.clone());
        form
    }

    pub fn remove_form(&self, bucket: &str) {
        self.forms.write().remove(bucket);
    }

    /// Removes each cached form that differs from `entries`, which are all of the hospital's buckets.
    pub(crate) fn retain_forms(&self, entries: &[BucketEntry]) {
        let entries = entries
            .iter()
            .filter(|entry| self.record_bucket(entry).is_ok());
        let ids = BTreeMap::from_iter(entries.map(|entry| {
            let id = entry.sealed_names.map(|names| names.name_key_id);
            (&entry.bucket, id)
        }));
        let mut forms = self.forms.write();
        forms.retain(|bucket, form| ids.get(bucket) == Some(&form.get_name_key_id()));
    }

    /// Returns whether this process has used `bucket` and found it sealed.
    pub fn is_known_sealed(&self, bucket: &str) -> bool {
        let forms = self.forms.read();
        forms.get(bucket).is_some_and(|form| form.0.is_some())
    }

    pub(crate) fn has_sealed_form(&self) -> bool {
        self.forms.read().values().any(|form| form.0.is_some())
    }

    pub(crate) fn has_name_key(&self, id: NameKeyId) -> bool {
        let forms = self.forms.read();
        forms
            .values()
            .any(|form| form.get_name_key_id() == Some(id))
    }

    /// Sends `query` in its stored form. Returns the response, its date if `is_dated` as in
    /// `CatalogClient::run_dated_query`, and the form of its keys.
    pub async fn run_query<Q: TypedQuery>(
        &self,
        query: Q,
        is_dated: bool,
    ) -> Result<(Q::Response, Option<u64>, KeyForm)> {
        let query: Query = query.into();
        let Some((bucket, _)) = query.get_keys() else {
            let (response, date_unix_ms) = self.send_query::<Q>(query, is_dated).await?;
            return Ok((response, date_unix_ms, KeyForm::default()));
        };
        let mut form = self.get_form(bucket).await?;
        for _ in 0..MAX_FORM_ATTEMPT_COUNT {
            let mut stored = query.clone();
            if let Some(name_key_id) = form.get_name_key_id() {
                form.seal_keys(stored.get_keys_mut());
                let query = Box::new(stored);
                stored = SealedQuery { name_key_id, query }.into();
            }
            match self.send_query::<Q>(stored, is_dated).await {
                Err(NameError::Catalog(CatalogError::Refused(Refusal::WrongKeyForm))) => {}
                result => return result.map(|(response, date)| (response, date, form)),
            }
            form = self.fetch_form(bucket).await?;
        }
        Err(Refusal::WrongKeyForm.into())
    }

    /// Returns a date of the catalog that is valid for every later read. From feature level 7.
    pub async fn get_past_date(&self) -> Result<u64> {
        if let Some(unix_ms) = *self.last_date_unix_ms.lock() {
            return Ok(unix_ms);
        }
        let query = self.get_catalog().run_dated_query(GetPosition {});
        let (_, unix_ms) = Box::pin(query).await?;
        Ok(*self.last_date_unix_ms.lock().insert(unix_ms))
    }

    pub(crate) async fn send_query<Q: TypedQuery>(
        &self,
        query: Query,
        is_dated: bool,
    ) -> Result<(Q::Response, Option<u64>)> {
        let query = StoredQuery::<Q>(query, PhantomData);
        if is_dated {
            let (response, date_unix_ms) = self.get_catalog().run_dated_query(query).await?;
            *self.last_date_unix_ms.lock() = Some(date_unix_ms);
            Ok((response, Some(date_unix_ms)))
        } else {
            Ok((self.get_catalog().run_query(query).await?, None))
        }
    }

    /// Puts the keys of `operation` in `form`, for a commit in `branch`. The name key first gets a
    /// copy under each new hospital key, so that the key which seals an object suffices to read it.
    pub async fn seal_operation(
        &self,
        form: &KeyForm,
        operation: &mut Operation,
        branch: BranchId,
    ) -> Result<()> {
        let Some(sealed) = &form.0 else {
            return Ok(());
        };
        let (_, keys) = operation.get_keys().unwrap_or_default();
        let sizes = 1..=MAX_OBJECT_KEY_SIZE;
        if let Some(key) = keys.iter().find(|key| !sizes.contains(&key.len())) {
            let reason = format!("key size must be in {sizes:?}, got {}", key.len());
            return Err(Refusal::InvalidRequest { reason }.into());
        }
        let state = Some((branch, self.keyring.load().list_keys().len()));
        let stores_data = matches!(
            operation,
            Operation::PutObject { .. }
                | Operation::CreateUpload { .. }
                | Operation::CompleteUpload { .. }
        );
        if stores_data && *sealed.confirmed_copies.lock() != state {
            Box::pin(self.add_missing_copies(sealed)).await?;
            *sealed.confirmed_copies.lock() = state;
        }
        form.seal_keys(operation.get_keys_mut());
        Ok(())
    }

    /// Returns `name_key` with the copies that a new bucket gets.
    pub fn seal_name_key(&self, bucket: &str, name_key: &NameKey) -> SealedNameKey {
        let copies = name_key.seal_first_copies(&self.keyring.load(), self.hospital, bucket);
        build_sealed_name_key(name_key, copies)
    }

    pub(crate) async fn add_missing_copies(&self, sealed: &SealedBucket) -> Result<()> {
        let stored = self.fetch_name_key(&sealed.bucket).await?;
        let stored = stored.filter(|stored| stored.id == sealed.name_key.get_id());
        let stored = stored.ok_or(Refusal::WrongKeyForm)?;
        let copies = sealed.name_key.seal_missing_copies(
            &self.keyring.load(),
            self.hospital,
            &sealed.bucket,
            &Vec::from_iter(stored.copies.iter().map(|copy| copy.as_slice())),
        );
        let name_key = build_sealed_name_key(&sealed.name_key, copies);
        if name_key.copies.is_empty() {
            return Ok(());
        }
        let bucket = sealed.bucket.clone();
        let command = Command::AddNameKeyCopies { bucket, name_key };
        match self.get_catalog().run_command(command).await {
            // A compromised gateway can fill the list, which must not end the bucket's writes.
            Err(CatalogError::Refused(Refusal::InvalidRequest { reason })) => {
                tracing::warn!(
                    reason,
                    "a name key has no copy under the newest hospital key"
                );
                Ok(())
            }
            result => Ok(result?),
        }
    }
}

/// `copies` are newest first.
fn build_sealed_name_key(name_key: &NameKey, copies: Vec<Vec<u8>>) -> SealedNameKey {
    let copies = copies.into_iter().take(MAX_NAME_KEY_COPY_COUNT);
    SealedNameKey {
        id: name_key.get_id(),
        copies: copies.map(Into::into).collect(),
    }
}
