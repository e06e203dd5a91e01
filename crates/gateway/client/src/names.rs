//! The boundary of sealed names. Every key above it is plain, and every key below it is stored.
//!
//! Queries cross it in `run_query` and `run_dated_query`, listings in `run_listing`, and mutations
//! in `tickets.rs`.

use crate::admission::set_waiting_for_index;
use crate::requester::record_date;
use crate::{Client, Result};
use coravel_names::{KeyForm, ListedEntry, SealedHistory};
use coravel_protocol::command::Operation;
use coravel_protocol::erasure::RemovalPage;
use coravel_protocol::query::{GetPosition, ListPage, TypedQuery};
use coravel_rpc::CatalogError;
use coravel_segment::{NameKey, SealError};
use coravel_types::{ClusterMap, FeatureLevel};
use std::path::PathBuf;

impl Client {
    /// Creates a bucket whose object keys the catalog cannot read. `is_locked` adds Object Lock.
    pub async fn create_sealed_bucket(&self, bucket: &str, is_locked: bool) -> Result<()> {
        let translator = &self.0.translator;
        let name_key = NameKey::generate();
        self.run_operation(Operation::CreateSealedBucket {
            bucket: bucket.into(),
            name_key: translator.seal_name_key(bucket, &name_key),
            is_locked,
        })
        .await?;
        translator.insert_form(bucket, Some(name_key));
        // After a failure, `maintain_sealed_buckets` records the bucket.
        if let Ok(entry) = self.get_bucket(bucket).await {
            drop(translator.record_bucket(&entry));
        }
        Ok(())
    }

    /// Returns whether the cluster has the feature level from which new buckets are sealed by default.
    /// Fails instead of answering `false` from an outdated map.
    pub async fn has_sealed_default(&self) -> Result<bool> {
        let has_level =
            |map: &ClusterMap| map.membership.feature_level >= FeatureLevel::GUARDED_ERASURE;
        let view = self.0.monitor.get_view();
        if has_level(&view.get_map()) {
            return Ok(true);
        }
        let version = self.run_query(GetPosition {}).await?.map_version;
        let map = view.wait_for_version(version).await.map_err(|error| {
            let reason = error.to_string();
            CatalogError::Unavailable { reason }
        })?;
        Ok(has_level(&map))
    }

    /// Permits plain keys in `bucket`, although this client has known a later, sealed one of its name.
    pub fn accept_plain_bucket(&self, bucket: &str) {
        self.0.translator.accept_plain_bucket(bucket);
    }

    /// Adds `history` to this client's, and returns the result.
    pub fn merge_sealed_history(&self, history: &SealedHistory) -> SealedHistory {
        self.0.translator.merge_history(history)
    }

    /// Returns whether this client has used `bucket` and found it sealed. A listing of such a
    /// bucket waits for its index, without a timeout.
    pub fn is_known_sealed(&self, bucket: &str) -> bool {
        self.0.translator.is_known_sealed(bucket)
    }

    /// Returns the plain form of a sealed key of `bucket`, as in the Trust's reports.
    pub async fn open_sealed_key(&self, bucket: &str, sealed_key: &str) -> Result<String> {
        let form = self.0.translator.get_form(bucket).await?;
        form.get_name_key_id().ok_or(SealError::Authentication)?;
        Ok(form.open_key(sealed_key)?)
    }

    /// Makes the keys of `page` plain. They may belong to deleted buckets of the name `bucket`.
    pub(crate) fn open_removal_keys(&self, bucket: &str, page: &mut RemovalPage) -> Result<()> {
        let name_keys = page.name_keys.iter();
        let name_keys = name_keys.map(|stored| self.0.translator.open_name_key(bucket, stored));
        let name_keys = name_keys.collect::<Result<Vec<_>, _>>()?;
        for removal in &mut page.removals {
            if let Some(id) = removal.name_key_id.take() {
                let name_key = name_keys.iter().find(|name_key| name_key.get_id() == id);
                removal.key = name_key
                    .ok_or(SealError::UnknownNameKey)?
                    .open_key(&removal.key)?;
            }
        }
        Ok(())
    }

    /// Keeps the indexes of sealed buckets in the file `path` instead of memory. Call it before the
    /// first listing.
    pub fn set_name_index_file(&self, path: PathBuf) {
        self.0.lister.set_index_file(path);
    }

    /// Indexes sealed buckets before they are listed, and copies their name keys after a rotation.
    /// Never returns.
    pub async fn maintain_sealed_buckets(&self) {
        self.0.lister.maintain_buckets().await;
    }

    pub(crate) async fn run_query<Q: TypedQuery>(&self, query: Q) -> Result<Q::Response> {
        Ok(self.0.translator.run_query(query, false).await?.0)
    }

    /// Like `run_query`, for a response that has keys. The returned form opens them.
    pub(crate) async fn run_key_query<Q: TypedQuery>(
        &self,
        query: Q,
    ) -> Result<(Q::Response, KeyForm)> {
        let (response, _, form) = self.0.translator.run_query(query, false).await?;
        Ok((response, form))
    }

    /// Like `run_query`, and gives the requester the response's date. `find_latest_date` returns the
    /// latest date in the response.
    pub(crate) async fn run_dated_query<Q: TypedQuery>(
        &self,
        query: Q,
        find_latest_date: impl FnOnce(&Q::Response) -> Option<u64>,
    ) -> Result<Q::Response> {
        let (response, date_unix_ms, _) = self.0.translator.run_query(query, true).await?;
        record_response_date(date_unix_ms, find_latest_date(&response));
        Ok(response)
    }

    /// Like `run_dated_query`, for a listing of keys. `get_date` returns the date of an entry.
    pub(crate) async fn run_listing<T: ListedEntry>(
        &self,
        query: impl TypedQuery<Response = ListPage<T>>,
        get_date: impl Fn(&T) -> u64,
    ) -> Result<ListPage<T>> {
        // The response starts before the page if that waits for the index of a sealed bucket.
        record_date(self.0.translator.get_past_date().await?);
        let (page, date_unix_ms) = self
            .0
            .lister
            .list_page(query, true, set_waiting_for_index)
            .await?;
        record_response_date(date_unix_ms, page.entries.iter().map(get_date).max());
        Ok(page)
    }
}

fn record_response_date(catalog_unix_ms: Option<u64>, latest_unix_ms: Option<u64>) {
    if let Some(date_unix_ms) = catalog_unix_ms {
        record_date(date_unix_ms.max(latest_unix_ms.unwrap_or(0)));
    }
}
