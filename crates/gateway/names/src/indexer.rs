//! Builds the index of a sealed bucket by a scan, and keeps it current from the bucket's feed.

use crate::database::IndexDatabase;
use crate::index::{IndexState, Indexes, RowKey, build_row_key};
use crate::scanner::{ScanPage, ScanPosition, Scanner};
use crate::sorter::Sorter;
use crate::translator::SealedBucket;
use crate::{NameError, Result};
use coravel_protocol::command::Refusal;
use coravel_protocol::names::{FeedCursor, KeyBatch, KeyKind, MAX_READ_KEY_COUNT};
use coravel_protocol::query::ReadSealedKeys;
use coravel_rpc::CatalogClient;
use coravel_types::NameKeyId;
use futures::FutureExt;
use futures::future::{Shared, try_join_all};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

pub(crate) struct Indexer {
    pub database: Arc<IndexDatabase>,
    catalog: CatalogClient,
    /// The results of the running updates.
    updates: Mutex<BTreeMap<NameKeyId, Shared<oneshot::Receiver<Result<()>>>>>,
    shutdown: CancellationToken,
}

impl SealedBucket {
    /// Returns `None` for a key that no gateway of the hospital has sealed, which names no object.
    fn open_key(&self, sealed_key: &str) -> Option<String> {
        let result = self.name_key.open_key(sealed_key);
        let name_key_id = self.name_key.get_id();
        result
            .inspect_err(|error| tracing::warn!(%error, %name_key_id, "a sealed key is not listed"))
            .ok()
    }

    fn open_page(&self, (kind, sealed_keys): ScanPage) -> Vec<RowKey> {
        let keys = sealed_keys.iter().filter_map(|key| self.open_key(key));
        Vec::from_iter(keys.map(|key| build_row_key(kind, key.as_bytes())))
    }

    /// Makes the keys of `batch` plain, and applies it to the index if that is still in `state`.
    /// `listed_kinds` are those that its selected keys should have.
    pub fn apply_batch(
        &self,
        indexes: &Indexes,
        state: &IndexState,
        batch: &mut KeyBatch,
        listed_kinds: &[KeyKind],
    ) -> Result<(), redb::Error> {
        batch.changed.retain_mut(|state| {
            self.open_key(&state.key)
                .map(|key| state.key = key)
                .is_some()
        });
        batch
            .changed
            .sort_unstable_by(|left, right| left.key.cmp(&right.key));
        let changed = batch.changed.iter().map(|key| (key, &KeyKind::ALL[..]));
        let absent = batch.selected.iter().filter(|key| key.kinds.is_empty());
        let keys = changed.chain(absent.map(|key| (key, listed_kinds)));
        let rows = Vec::from_iter(keys.flat_map(|(key, kinds)| {
            kinds
                .iter()
                .map(|kind| (&*key.key, *kind, key.kinds.contains(kind)))
        }));
        let (old, new) = (state.cursor, batch.cursor);
        if !rows.is_empty()
            || old.sequence != new.sequence
            || old.position.branch != new.position.branch
        {
            let next_state = IndexState {
                cursor: new,
                ..state.clone()
            };
            indexes.update_index(self.name_key.get_id(), Some(state), &next_state, rows)?;
        }
        Ok(())
    }

    pub fn build_read_query(&self, cursor: FeedCursor) -> ReadSealedKeys {
        ReadSealedKeys {
            bucket: self.bucket.clone(),
            name_key_id: self.name_key.get_id(),
            cursor,
            max_change_count: MAX_READ_KEY_COUNT,
            page: None,
        }
    }
}

impl Indexer {
    pub fn new(
        database: IndexDatabase,
        catalog: CatalogClient,
        shutdown: CancellationToken,
    ) -> Self {
        Self {
            database: Arc::new(database),
            catalog,
            updates: Mutex::default(),
            shutdown,
        }
    }

    /// Returns once the index of `bucket` is complete and has reached the end of the feed. Callers
    /// share one task, which continues without them. Its result may precede the call.
    pub async fn update_index(self: &Arc<Self>, bucket: &Arc<SealedBucket>) -> Result<()> {
        let id = bucket.name_key.get_id();
        let start_update = || {
            let (sender, receiver) = oneshot::channel();
            let (indexer, bucket) = (self.clone(), bucket.clone());
            let task = async move {
                let result = indexer.run_update(&bucket).await;
                indexer.updates.lock().remove(&id);
                drop(sender.send(result));
            };
            tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(task));
            receiver.shared()
        };
        let result = self
            .updates
            .lock()
            .entry(id)
            .or_insert_with(start_update)
            .clone();
        result.await.unwrap_or(Err(NameError::ShuttingDown))
    }

    async fn run_update(&self, bucket: &Arc<SealedBucket>) -> Result<()> {
        let id = bucket.name_key.get_id();
        loop {
            match self.advance_index(bucket).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) if error.get_refusal() == Some(&Refusal::CursorExpired) => {
                    tracing::info!(name_key_id = %id, "the feed has a gap, so the bucket is scanned again");
                    self.database
                        .run_job(move |indexes| indexes.remove_index(id))
                        .await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns whether the index is complete and current.
    async fn advance_index(&self, bucket: &Arc<SealedBucket>) -> Result<bool> {
        let id = bucket.name_key.get_id();
        let read_state =
            move |indexes: &Indexes| Ok(indexes.open_reader(id)?.map(|reader| reader.state));
        let state = self.database.run_job(read_state).await?;
        let state = match state {
            Some(state) if state.scan.is_none() => state,
            state => return self.build_index(bucket, state).await.map(|()| false),
        };
        let query = bucket.build_read_query(state.cursor);
        let mut batch = self.catalog.run_query(query).await?;
        let (is_current, bucket) = (!batch.has_more_changes, bucket.clone());
        let apply_batch =
            move |indexes: &Indexes| bucket.apply_batch(indexes, &state, &mut batch, &[]);
        self.database.run_job(apply_batch).await?;
        Ok(is_current)
    }

    /// Continues the scan from the checkpoint of `state`, or replaces the index by the result of a
    /// new one. Leaves none if the database is replaced meanwhile.
    async fn build_index(
        &self,
        bucket: &Arc<SealedBucket>,
        state: Option<IndexState>,
    ) -> Result<()> {
        let id = bucket.name_key.get_id();
        let state = state.filter(|state| state.checkpoint.is_some());
        let position = state.clone().and_then(|state| {
            Some(ScanPosition {
                cursor: state.cursor,
                ranges: state.checkpoint?.ranges,
            })
        });
        if position.is_some() {
            tracing::info!(name_key_id = %id, "the scan continues from its checkpoint");
        }
        let mut scanner = position.map_or_else(Scanner::new, Scanner::from_position);
        let mut pages = scanner.read_pages(&self.catalog, bucket).await?;
        let state = match state {
            Some(state) => state,
            None => self.create_index(id, scanner.get_position().cursor).await?,
        };
        let mut sorter = Sorter::new(id, state);
        while !pages.is_empty() {
            // After `try_join!`, a job of this build could add a run to the next one.
            let addition = self.add_pages(bucket, sorter, pages, scanner.get_position());
            let (result, next_pages) =
                tokio::join!(addition, scanner.read_pages(&self.catalog, bucket));
            let Some(next_sorter) = result? else {
                return Ok(());
            };
            (sorter, pages) = (next_sorter, next_pages?);
        }
        let unfinished_state = sorter.get_state().clone();
        let mut sorter = Some(sorter);
        while let Some(mut owned) = sorter {
            let merge_keys =
                move |indexes: &Indexes| Ok(owned.merge_keys(indexes)?.then_some(owned));
            sorter = self.database.run_job(merge_keys).await?;
        }
        let state = IndexState {
            cursor: scanner.get_position().cursor,
            scan: None,
            checkpoint: None,
        };
        let complete_index = move |indexes: &Indexes| {
            indexes.update_index(id, Some(&unfinished_state), &state, [])?;
            indexes.flush_updates()
        };
        self.database.run_job(complete_index).await
    }

    /// Replaces the index `id` by an empty one whose scan starts at `cursor`, and returns its state.
    async fn create_index(&self, id: NameKeyId, cursor: FeedCursor) -> Result<IndexState> {
        let create_index = move |indexes: &Indexes| {
            if indexes.open_reader(id)?.is_some() {
                indexes.remove_index(id)?;
            }
            let state = IndexState::create_unfinished(cursor, None);
            indexes.update_index(id, None, &state, [])?;
            Ok(state)
        };
        self.database.run_job(create_index).await
    }

    /// Returns `None` if the index has been removed.
    async fn add_pages(
        &self,
        bucket: &Arc<SealedBucket>,
        mut sorter: Sorter,
        pages: Vec<ScanPage>,
        position: ScanPosition,
    ) -> Result<Option<Sorter>> {
        let jobs = pages.into_iter().map(|page| {
            let bucket = bucket.clone();
            self.database.run_job(move |_| Ok(bucket.open_page(page)))
        });
        let keys = Vec::from_iter(try_join_all(jobs).await?.into_iter().flatten());
        let add_keys = move |indexes: &Indexes| {
            Ok(sorter.add_keys(indexes, keys, position)?.then_some(sorter))
        };
        self.database.run_job(add_keys).await
    }
}
