//! Linearizable listings with plain keys, whether the catalog's keys are sealed or not.

use crate::database::IndexDatabase;
use crate::index::Indexes;
use crate::indexer::Indexer;
use crate::page::{MergedPage, Page, PageRequest};
use crate::translator::{MAX_FORM_ATTEMPT_COUNT, SealedBucket};
use crate::{NameError, Result, Translator};
use coravel_protocol::command::Refusal;
use coravel_protocol::names::{KeyRow, ListingKind};
use coravel_protocol::query::*;
use coravel_protocol::versions::VersionEntry;
use coravel_rpc::CatalogError;
use coravel_types::tagged::Tagged;
use std::path::PathBuf;
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

/// A larger page is truncated at this count, which is below `MAX_READ_KEY_COUNT`.
const MAX_PAGE_COUNT: u16 = 8000;
/// A database is replaced by a new file and then by memory, so further failures would repeat.
const MAX_INDEX_FAILURE_COUNT: usize = 4;
/// After so many reads, a page may end early where keys keep changing.
const FULL_PAGE_READ_COUNT: u32 = 3;
/// An index that is further behind is updated first, by one task for all listings. A listing that
/// follows the update takes as many changes as the catalog sends.
const MAX_FIRST_CHANGE_COUNT: u16 = 256;

/// A page, and the date of `CatalogClient::run_dated_query`.
pub type DatedPage<T> = (ListPage<T>, Option<u64>);

/// An entry of one of the three listings.
pub trait ListedEntry: Tagged + Send + Sized {
    /// Returns `None` if `row` belongs to another listing.
    fn from_row(key: String, row: KeyRow) -> Option<Self>;
}

macro_rules! implement_listed_entry {
    ($($variant:ident: $type:ident),*) => {$(
        impl ListedEntry for $type {
            fn from_row(key: String, row: KeyRow) -> Option<Self> {
                match row {
                    KeyRow::$variant(entry) => Some(Self { key, ..entry }),
                    _ => None,
                }
            }
        }
    )*};
}

implement_listed_entry!(Object: ObjectEntry, Upload: UploadEntry, Version: VersionEntry);

pub struct Lister {
    pub(crate) translator: Arc<Translator>,
    pub(crate) indexer: Arc<Indexer>,
}

impl Lister {
    /// The tasks that update indexes end at `shutdown`.
    pub fn new(translator: Arc<Translator>, shutdown: CancellationToken) -> Self {
        let database = IndexDatabase::new(translator.keyring.clone(), translator.hospital);
        let indexer = Indexer::new(database, translator.get_catalog().clone(), shutdown);
        Self {
            translator,
            indexer: Arc::new(indexer),
        }
    }

    /// Keeps the indexes in the file `path` instead of memory. Call it before the first listing.
    pub fn set_index_file(&self, path: PathBuf) {
        self.indexer.database.set_path(path);
    }

    /// Returns the response to `query`, a listing with plain keys. Only a plain bucket's is sent.
    /// A sealed bucket's waits for the index, without a timeout, and calls `set_waiting` at the
    /// start and the end of each wait.
    pub async fn list_page<T: ListedEntry, Q: TypedQuery<Response = ListPage<T>>>(
        &self,
        query: Q,
        is_dated: bool,
        set_waiting: fn(bool),
    ) -> Result<DatedPage<T>> {
        let query: Query = query.into();
        let (bucket, range, kind) = match &query {
            Query::ListObjects(query) => (&query.bucket, &query.range, ListingKind::Objects),
            Query::ListUploads(query) => (
                &query.bucket,
                &query.range,
                ListingKind::Uploads(query.after_upload),
            ),
            Query::ListVersions(query) => (
                &query.bucket,
                &query.range,
                ListingKind::Versions(query.after_version),
            ),
            _ => unreachable!("no other query returns a page of `ListedEntry`"),
        };
        let mut form = self.translator.get_form(bucket).await?;
        for _ in 0..MAX_FORM_ATTEMPT_COUNT {
            let result = match &form.0 {
                None => {
                    self.translator
                        .send_query::<Q>(query.clone(), is_dated)
                        .await
                }
                Some(sealed) => {
                    Box::pin(self.list_sealed_page(sealed, range, kind, set_waiting)).await
                }
            };
            match result.as_ref().err().and_then(NameError::get_refusal) {
                Some(Refusal::WrongKeyForm) => form = self.translator.fetch_form(bucket).await?,
                _ => return result,
            }
        }
        Err(Refusal::WrongKeyForm.into())
    }

    async fn list_sealed_page<T: ListedEntry>(
        &self,
        bucket: &Arc<SealedBucket>,
        range: &ListRange,
        kind: ListingKind,
        set_waiting: fn(bool),
    ) -> Result<DatedPage<T>> {
        let range = ListRange {
            max_count: range.max_count.min(MAX_PAGE_COUNT),
            ..range.clone()
        };
        let request = Arc::new(PageRequest { range, kind });
        let (page, date_unix_ms) = self.read_full_page(bucket, &request, set_waiting).await?;
        let entries = page
            .entries
            .into_iter()
            .map(|(key, row)| T::from_row(key, row));
        let page = ListPage {
            entries: entries
                .collect::<Option<_>>()
                .ok_or_else(build_response_error)?,
            common_prefixes: page.common_prefixes,
            is_truncated: page.is_truncated,
        };
        Ok((page, date_unix_ms))
    }

    async fn read_full_page(
        &self,
        bucket: &Arc<SealedBucket>,
        request: &Arc<PageRequest>,
        set_waiting: fn(bool),
    ) -> Result<(Page, Option<u64>)> {
        let (mut read_count, mut failure_count, mut is_updated) = (0, 0, false);
        loop {
            let result = match self
                .read_page(bucket, request, read_count, is_updated)
                .await
            {
                Ok(Some((MergedPage { page, is_complete }, date_unix_ms))) => {
                    read_count += 1;
                    let is_empty = page.entries.is_empty() && page.common_prefixes.is_empty();
                    if is_complete || (!is_empty && read_count >= FULL_PAGE_READ_COUNT) {
                        return Ok((page, date_unix_ms));
                    }
                    continue;
                }
                Ok(None) => {
                    set_waiting(true);
                    let result = self.indexer.update_index(bucket).await;
                    set_waiting(false);
                    result
                }
                Err(error @ NameError::IndexFailed { .. }) => Err(error),
                Err(error) => return Err(error),
            };
            match result {
                Ok(()) => is_updated = true,
                Err(NameError::IndexFailed { .. }) if failure_count < MAX_INDEX_FAILURE_COUNT => {
                    failure_count += 1;
                }
                // The update may have started before this request, so the bucket is read again.
                Err(error) if error.get_refusal() == Some(&Refusal::NoSuchBucket) => {
                    return Err(Refusal::WrongKeyForm.into());
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns `None` if the index needs an update first.
    async fn read_page(
        &self,
        bucket: &Arc<SealedBucket>,
        request: &Arc<PageRequest>,
        read_count: u32,
        is_updated: bool,
    ) -> Result<Option<(MergedPage, Option<u64>)>> {
        let database = &self.indexer.database;
        // Opening the file verifies all of it. One update does that, so no listing blocks a thread.
        if !database.is_open() {
            return Ok(None);
        }
        let arguments = (bucket.clone(), request.clone());
        let plan_page = move |indexes: &Indexes| {
            let (bucket, request) = arguments;
            let reader = indexes.open_reader(bucket.name_key.get_id())?;
            let Some(reader) = reader.filter(|reader| reader.state.scan.is_none()) else {
                return Ok(None);
            };
            let plan = request.plan_page(&reader, read_count)?;
            let selection = request.build_selection(&plan, |key| bucket.name_key.seal_key(key));
            Ok(Some((reader.state, plan, selection)))
        };
        let Some((state, plan, selection)) = database.run_job(plan_page).await? else {
            return Ok(None);
        };
        let mut query = bucket.build_read_query(state.cursor);
        query.page = Some(selection);
        if !is_updated {
            query.max_change_count = MAX_FIRST_CHANGE_COUNT;
        }
        let (mut batch, date_unix_ms) =
            match self.translator.get_catalog().run_dated_query(query).await {
                Err(CatalogError::Refused(Refusal::CursorExpired)) => return Ok(None),
                Ok((batch, _)) if batch.has_more_changes => return Ok(None),
                result => result?,
            };
        if batch.selected.len() != plan.keys.len() {
            return Err(build_response_error());
        }
        for (state, key) in batch.selected.iter_mut().zip(&plan.keys) {
            state.key.clone_from(key);
        }
        let (bucket, request) = (bucket.clone(), request.clone());
        let merge_page = move |indexes: &Indexes| {
            bucket.apply_batch(indexes, &state, &mut batch, request.kind.get_key_kinds())?;
            Ok(request.merge_page(&plan, batch))
        };
        Ok(Some((
            database.run_job(merge_page).await?,
            Some(date_unix_ms),
        )))
    }
}

fn build_response_error() -> NameError {
    let reason = "its response does not have the selected keys and rows".into();
    CatalogError::Unavailable { reason }.into()
}
