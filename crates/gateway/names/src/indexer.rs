//! Builds the index of a sealed bucket by a scan, and keeps it current from the bucket's feed.

use crate::database::IndexDatabase;
use crate::index::{IndexState, Indexes};
use crate::translator::SealedBucket;
use crate::{NameError, Result};
use coravel_protocol::command::Refusal;
use coravel_protocol::names::{FeedCursor, KeyBatch, KeyKind, KeyScan, MAX_READ_KEY_COUNT};
use coravel_protocol::query::{ReadSealedKeys, ScanSealedKeys};
use coravel_rpc::CatalogClient;
use coravel_types::NameKeyId;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

/// A scan yields keys in random order. So many bytes of them are sorted and inserted together,
/// because each insertion of a few would rewrite as many pages as keys.
const SCAN_BUFFER_SIZE: usize = 64 << 20;
/// What a buffered key occupies besides its text.
const BUFFER_ENTRY_SIZE: usize = 40;
/// Bounds the time for which a scan delays the updates of other buckets.
const TRANSACTION_KEY_COUNT: usize = 16_384;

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
        result.await.unwrap_or(Err(NameError::IndexLoading))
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
        let Some(state) = self.database.run_job(read_state).await? else {
            return self.continue_scan(bucket, None).await.map(|()| false);
        };
        let query = bucket.build_read_query(state.cursor);
        let mut batch = self.catalog.run_query(query).await?;
        let (is_current, is_complete) = (!batch.has_more_changes, state.scan.is_none());
        let owned_bucket = bucket.clone();
        let apply_batch = move |indexes: &Indexes| {
            owned_bucket.apply_batch(indexes, &state, &mut batch, &[])?;
            read_state(indexes)
        };
        let state = self.database.run_job(apply_batch).await?;
        if is_current && !is_complete {
            self.continue_scan(bucket, state).await?;
        }
        Ok(is_current && is_complete)
    }

    /// Adds one buffer of keys of one kind. The cursor precedes the scan, so the feed has every key
    /// that it misses.
    async fn continue_scan(
        &self,
        bucket: &Arc<SealedBucket>,
        state: Option<IndexState>,
    ) -> Result<()> {
        let id = bucket.name_key.get_id();
        let scan = state.as_ref().and_then(|state| state.scan.clone());
        let (kind, mut start_after) = scan.unwrap_or((KeyKind::ALL[0], String::new()));
        let scan_keys = |cursor, start_after| {
            self.catalog.run_query(ScanSealedKeys {
                bucket: bucket.bucket.clone(),
                name_key_id: id,
                cursor,
                kind,
                start_after,
            })
        };
        let first_cursor = state.as_ref().map(|state| state.cursor);
        let mut page = scan_keys(first_cursor, start_after.clone()).await?;
        let first_state = state.clone().unwrap_or_else(|| IndexState {
            cursor: page.cursor,
            scan: Some((kind, String::new())),
        });
        let (mut buffer, mut buffer_size) = (Vec::new(), 0);
        let last_state = loop {
            let KeyScan { cursor, keys } = page;
            let Some(last_key) = keys.last() else {
                let next_kind = KeyKind::ALL.get(kind as usize + 1);
                let scan = next_kind.map(|&kind| (kind, String::new()));
                break IndexState { cursor, scan };
            };
            start_after.clone_from(last_key);
            let bucket = bucket.clone();
            let open_keys = move |_: &Indexes| {
                Ok(Vec::from_iter(
                    keys.iter().filter_map(|key| bucket.open_key(key)),
                ))
            };
            let (keys, next_page) = tokio::join!(
                self.database.run_job(open_keys),
                scan_keys(Some(cursor), start_after.clone())
            );
            let keys = keys?;
            buffer_size += keys
                .iter()
                .map(|key| key.capacity() + BUFFER_ENTRY_SIZE)
                .sum::<usize>();
            buffer.extend(keys);
            match next_page {
                Ok(next_page) if buffer_size < SCAN_BUFFER_SIZE => page = next_page,
                // The progress is kept. The next query meets any error again.
                _ => {
                    let scan = Some((kind, start_after));
                    break IndexState { cursor, scan };
                }
            }
        };
        let insert_keys = move |indexes: &Indexes| {
            buffer.sort_unstable();
            indexes.update_index(id, state.as_ref(), &first_state, [])?;
            for keys in buffer.chunks(TRANSACTION_KEY_COUNT) {
                let rows = keys.iter().map(|key| (&**key, kind, true));
                indexes.update_index(id, Some(&first_state), &first_state, rows)?;
            }
            indexes.update_index(id, Some(&first_state), &last_state, [])?;
            indexes.flush_updates()
        };
        self.database.run_job(insert_keys).await
    }
}
