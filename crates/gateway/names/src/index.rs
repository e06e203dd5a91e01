//! The sorted plain keys of each sealed bucket.
//!
//! A complete index has every key that has a row and has not changed since the index's cursor. It
//! may have more, such as the key of an upload that the catalog has aborted.

use coravel_protocol::names::{FeedCursor, KeyKind};
use coravel_types::{NameKeyId, tagged};
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use redb::{
    Database, Durability, Error, ReadOnlyTable, ReadableDatabase, ReadableTable, StorageBackend,
    TableDefinition, WriteTransaction,
};
use std::time::{Duration, Instant};

type RawBytes = &'static [u8];
/// The kind in one byte, then the key.
pub(crate) type RowKey = Vec<u8>;

/// Tests have no cache, so that each of their reads reaches the file.
const CACHE_SIZE: usize = if cfg!(test) { 0 } else { 64 << 20 };
/// redb reuses freed pages only after a durable commit.
const MAX_FLUSH_DELAY: Duration = Duration::from_secs(10);
/// Name key ID to `IndexState`.
const STATES: TableDefinition<[u8; 16], RawBytes> = TableDefinition::new("states");

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct IndexState {
    #[n(0)]
    pub cursor: FeedCursor,
    /// `None` once the index is complete. Only release 0.9 continues a scan after this kind and key.
    #[n(1)]
    pub scan: Option<(KeyKind, String)>,
    /// Release 0.9 removes it when it continues the scan.
    #[n(2)]
    pub checkpoint: Option<ScanCheckpoint>,
}

/// The stored runs have every key that the scan has read outside of `ranges`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct ScanCheckpoint {
    #[n(0)]
    pub ranges: Vec<KeyRange>,
    #[n(1)]
    pub run_count: u32,
}

/// Sealed keys of one kind.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct KeyRange {
    #[n(0)]
    pub kind: KeyKind,
    #[n(1)]
    pub start_after: String,
    /// Inclusive.
    #[n(2)]
    pub end: Option<String>,
}

impl IndexState {
    pub fn create_unfinished(cursor: FeedCursor, checkpoint: Option<ScanCheckpoint>) -> Self {
        Self {
            cursor,
            scan: Some((KeyKind::ALL[0], String::new())),
            checkpoint,
        }
    }
}

pub(crate) struct Indexes {
    database: Database,
    /// The time of the first update that is not durable.
    dirty_since: Mutex<Option<Instant>>,
}

/// One index at one time.
pub(crate) struct IndexReader {
    pub state: IndexState,
    keys: ReadOnlyTable<RawBytes, ()>,
}

pub(crate) fn name_key_table(id: NameKeyId) -> String {
    id.to_string()
}

pub(crate) fn name_run_table(id: NameKeyId) -> String {
    format!("{id} runs")
}

pub(crate) fn define_key_table(name: &str) -> TableDefinition<'_, RawBytes, ()> {
    TableDefinition::new(name)
}

/// The indexes of a run and of one of its chunks, to the chunk's keys. Empty in a complete index.
pub(crate) fn define_run_table(name: &str) -> TableDefinition<'_, (u32, u32), Vec<RawBytes>> {
    TableDefinition::new(name)
}

pub(crate) fn build_row_key(kind: KeyKind, key: &[u8]) -> RowKey {
    [&[kind as u8], key].concat()
}

fn read_state(
    table: &impl ReadableTable<[u8; 16], RawBytes>,
    id: NameKeyId,
) -> Result<Option<IndexState>, Error> {
    let state = table
        .get(id.0)?
        .map(|row| tagged::decode_value(row.value()));
    state.transpose().map_err(build_corruption_error)
}

fn decode_key(bytes: Option<Vec<u8>>) -> Result<Option<String>, Error> {
    let key = bytes.map(String::from_utf8);
    key.transpose().map_err(build_corruption_error)
}

fn build_corruption_error(reason: impl ToString) -> Error {
    Error::Corrupted(reason.to_string())
}

impl Indexes {
    /// Verifies redb's checksums, which reads do not. A page of another time passes authentication,
    /// and would hide keys or cause a panic.
    pub fn open(backend: impl StorageBackend) -> Result<Self, Error> {
        let mut builder = Database::builder();
        let database = builder
            .set_cache_size(CACHE_SIZE)
            .set_check_integrity_on_open(true)
            .create_with_backend(backend)?;
        let indexes = Self {
            database,
            dirty_since: Mutex::default(),
        };
        let transaction = indexes.database.begin_write()?;
        transaction.open_table(STATES)?;
        indexes.commit_transaction(transaction, true)?;
        Ok(indexes)
    }

    pub fn list_states(&self) -> Result<Vec<(NameKeyId, IndexState)>, Error> {
        let table = self.database.begin_read()?.open_table(STATES)?;
        let mut states = Vec::new();
        for row in table.iter()? {
            let id = NameKeyId(row?.0.value());
            states.extend(read_state(&table, id)?.map(|state| (id, state)));
        }
        Ok(states)
    }

    pub fn open_reader(&self, id: NameKeyId) -> Result<Option<IndexReader>, Error> {
        let transaction = self.database.begin_read()?;
        let Some(state) = read_state(&transaction.open_table(STATES)?, id)? else {
            return Ok(None);
        };
        let keys = transaction.open_table(define_key_table(&name_key_table(id)))?;
        Ok(Some(IndexReader { state, keys }))
    }

    /// Calls `write_tables` and sets `state`, in one transaction. Returns false and changes nothing
    /// unless the index has `expected_state`, so no update replaces a later one.
    pub fn write_index(
        &self,
        id: NameKeyId,
        expected_state: Option<&IndexState>,
        state: &IndexState,
        write_tables: impl FnOnce(&WriteTransaction) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let transaction = self.database.begin_write()?;
        {
            let mut states = transaction.open_table(STATES)?;
            if read_state(&states, id)?.as_ref() != expected_state {
                return Ok(false);
            }
            states.insert(id.0, &*tagged::encode_value(state))?;
        }
        write_tables(&transaction)?;
        self.commit_transaction(transaction, false)?;
        Ok(true)
    }

    /// Sets whether each of `keys` has a row of a kind, as `write_index` does.
    pub fn update_index<'a>(
        &self,
        id: NameKeyId,
        expected_state: Option<&IndexState>,
        state: &IndexState,
        keys: impl IntoIterator<Item = (&'a str, KeyKind, bool)>,
    ) -> Result<bool, Error> {
        self.write_index(id, expected_state, state, |transaction| {
            let mut table = transaction.open_table(define_key_table(&name_key_table(id)))?;
            for (key, kind, is_present) in keys {
                let row_key = build_row_key(kind, key.as_bytes());
                if is_present {
                    table.insert(&*row_key, ())?;
                } else {
                    table.remove(&*row_key)?;
                }
            }
            Ok(())
        })
    }

    pub fn remove_index(&self, id: NameKeyId) -> Result<(), Error> {
        let transaction = self.database.begin_write()?;
        transaction.open_table(STATES)?.remove(id.0)?;
        transaction.delete_table(define_key_table(&name_key_table(id)))?;
        transaction.delete_table(define_run_table(&name_run_table(id)))?;
        self.commit_transaction(transaction, true)
    }

    /// Makes every update durable. After a crash, the feed supplies the others again.
    pub fn flush_updates(&self) -> Result<(), Error> {
        if self.dirty_since.lock().is_none() {
            return Ok(());
        }
        self.commit_transaction(self.database.begin_write()?, true)
    }

    fn commit_transaction(
        &self,
        mut transaction: WriteTransaction,
        needs_flush: bool,
    ) -> Result<(), Error> {
        let dirty_since = *self.dirty_since.lock().get_or_insert_with(Instant::now);
        if needs_flush || dirty_since.elapsed() > MAX_FLUSH_DELAY {
            // Otherwise a crash could leave a commit that refers to unwritten pages.
            transaction.set_two_phase_commit(true);
            *self.dirty_since.lock() = None;
        } else {
            transaction.set_durability(Durability::None)?;
        }
        Ok(transaction.commit()?)
    }
}

impl IndexReader {
    /// Returns the least key from `start` that has one of `kinds`.
    pub fn find_next_key(&self, start: &[u8], kinds: &[KeyKind]) -> Result<Option<String>, Error> {
        let mut least_key = None::<Vec<u8>>;
        for &kind in kinds {
            let (start, end) = (build_row_key(kind, start), [kind as u8 + 1]);
            if let Some(row) = self.keys.range(&start[..]..&end[..])?.next() {
                let key = row?.0.value()[1..].to_vec();
                least_key = least_key.into_iter().chain([key]).min();
            }
        }
        decode_key(least_key)
    }

    /// Returns the greatest key below `end` that has one of `kinds`.
    pub fn find_previous_key(
        &self,
        end: &[u8],
        kinds: &[KeyKind],
    ) -> Result<Option<String>, Error> {
        let mut greatest_key = None::<Vec<u8>>;
        for &kind in kinds {
            let (start, end) = ([kind as u8], build_row_key(kind, end));
            if let Some(row) = self.keys.range(&start[..]..&end[..])?.next_back() {
                greatest_key = greatest_key.max(Some(row?.0.value()[1..].to_vec()));
            }
        }
        decode_key(greatest_key)
    }
}

#[cfg(test)]
impl IndexState {
    pub fn create_complete(sequence: u64) -> Self {
        let position = coravel_protocol::history::BranchPosition {
            incarnation: Default::default(),
            index: Default::default(),
            branch: None,
        };
        Self {
            cursor: FeedCursor { position, sequence },
            scan: None,
            checkpoint: None,
        }
    }
}
