//! The state machine's handle: opening, applying batches and publishing read views.

use crate::apply::Batch;
use crate::error::{StateError, StateResult, extract_outcome};
use crate::format1::database::{is_format1, stream_snapshot};
use crate::group_summary::GroupSummaries;
use crate::keys::Key;
use crate::log_command::LogCommand;
use crate::map_store::load_map;
use crate::records::Header;
use crate::snapshot::{Snapshot, import_tables};
use crate::tables::{META, ReadTables, Table, WriteTables};
use arc_swap::ArcSwap;
use coravel_protocol::catalog::{CommandOutcome, QueryOutcome};
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::query::Query;
use coravel_types::{ClusterMap, Identity};
use minicbor::bytes::ByteVec;
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, WriteTransaction};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Version of the database and snapshot formats.
pub const FORMAT_VERSION: u32 = 2;

/// Opening verifies every page of a file up to this size. For a larger one it would take too long.
const MAX_VERIFIED_FILE_SIZE: u64 = 1 << 30;

pub(crate) const VERSION_ROW: (Table<u32>, u8) = (META.with_value_type(), 0);
pub(crate) const HEADER_ROW: (Table<Header>, u8) = (META.with_value_type(), 1);
pub(crate) const RAFT_METADATA_ROW: (Table<ByteVec>, u8) = (META.with_value_type(), 2);
pub(crate) const TIME_ROW: (Table<u64>, u8) = (META.with_value_type(), 3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A crash rolls the state back to the last `Immediate` batch. Until the next one, the
    /// database cannot reuse the pages of that state.
    Deferred,
    /// This batch and all earlier ones are on disk when `apply_batch` returns.
    Immediate,
}

/// The part of the state that is also held in memory.
#[derive(Clone)]
pub(crate) struct CachedState {
    pub header: Header,
    pub map: Arc<ClusterMap>,
    pub groups: GroupSummaries,
    /// The greatest `unix_ms` of any command.
    pub unix_ms: Option<u64>,
}

/// The immutable state after one batch.
pub(crate) struct View {
    pub tables: ReadTables,
    pub state: CachedState,
    /// Last, so that the tables are closed before the database.
    database: Arc<Database>,
}

impl View {
    fn load(database: Database) -> StateResult<Self> {
        let tables = ReadTables::open_for_reading(&database.begin_read()?)?;
        let header = tables.get(HEADER_ROW.0, &Key::from_integer(HEADER_ROW.1))?;
        let state = CachedState {
            header: header.unwrap_or_default(),
            map: Arc::new(load_map(&tables)?),
            groups: GroupSummaries::load(&tables)?,
            unix_ms: tables.get(TIME_ROW.0, &Key::from_integer(TIME_ROW.1))?,
        };
        Ok(Self {
            tables,
            state,
            database: Arc::new(database),
        })
    }

    pub fn get_raft_metadata(&self) -> StateResult<Option<Vec<u8>>> {
        let (table, key) = RAFT_METADATA_ROW;
        Ok(self
            .tables
            .get(table, &Key::from_integer(key))?
            .map(Vec::from))
    }
}

/// The catalog's state. Methods block on the disk. Queries run concurrently with each other and
/// with `apply_batch`, and see whole batches.
#[derive(Clone)]
pub struct StateMachine(Arc<Shared>);

struct Shared {
    path: PathBuf,
    cache_size_bytes: usize,
    view: ArcSwap<View>,
    /// Held by `apply_batch` and `import_snapshot`, which replace `view`.
    writer_lock: Mutex<()>,
}

impl StateMachine {
    /// Opens the database file at `path`, or creates an empty one. A file in format version 1 is
    /// upgraded: it stays valid until a complete copy in the current format replaces it.
    pub fn open(path: &Path, cache_size_bytes: usize) -> Result<Self, StateError> {
        let is_small = fs::metadata(path).is_ok_and(|file| file.len() <= MAX_VERIFIED_FILE_SIZE);
        let database = Database::builder()
            .set_cache_size(cache_size_bytes)
            .set_check_integrity_on_open(is_small)
            .create(path)?;
        remove_file_if_present(&get_import_path(path))?;
        let view = if is_format1(&database)? {
            stream_snapshot(&database, |reader| {
                replace_database(path, cache_size_bytes, reader)
            })?
        } else {
            initialize_database(&database)?;
            View::load(database)?
        };
        sync_parent_directory(path)?;
        Ok(Self(Arc::new(Shared {
            path: path.to_owned(),
            cache_size_bytes,
            view: ArcSwap::from_pointee(view),
            writer_lock: Mutex::new(()),
        })))
    }

    /// Applies `commands` and stores `raft_metadata` in one transaction. Each command, refused or
    /// not, advances the commit index by one. The state does not depend on batch boundaries.
    pub fn apply_batch(
        &self,
        commands: &[LogCommand],
        raft_metadata: &[u8],
        durability: Durability,
    ) -> Result<Vec<CommandOutcome>, StateError> {
        let _writer_guard = self.0.writer_lock.lock();
        let (database, state) = {
            let view = self.get_view();
            (view.database.clone(), view.state.clone())
        };
        let transaction = begin_transaction(&database, durability)?;
        let mut batch = Batch::new(WriteTables::open_for_writing(&transaction)?, state);
        let outcomes = (commands.iter().map(|command| batch.apply_command(command)))
            .collect::<StateResult<_>>()?;
        let (mut tables, state) = batch.finish_batch()?;
        let (table, key) = HEADER_ROW;
        tables.insert(table, &Key::from_integer(key), &state.header)?;
        if let Some(unix_ms) = state.unix_ms {
            tables.insert(TIME_ROW.0, &Key::from_integer(TIME_ROW.1), &unix_ms)?;
        }
        let (table, key) = RAFT_METADATA_ROW;
        tables.insert(
            table,
            &Key::from_integer(key),
            &raft_metadata.to_vec().into(),
        )?;
        drop(tables);
        transaction.commit()?;
        self.0.view.store(Arc::new(View {
            tables: ReadTables::open_for_reading(&database.begin_read()?)?,
            state,
            database,
        }));
        Ok(outcomes)
    }

    /// Returns the metadata of the last batch, or `None` before the first.
    pub fn get_raft_metadata(&self) -> Result<Option<Vec<u8>>, StateError> {
        self.get_view().get_raft_metadata()
    }

    pub fn get_position(&self) -> CatalogPosition {
        self.0.view.load().state.header.get_position()
    }

    /// Returns the greatest time of any applied command, from which a new leader continues.
    pub fn get_unix_ms(&self) -> Option<u64> {
        self.0.view.load().state.unix_ms
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.0.view.load().state.map.clone()
    }

    /// Answers from the last applied batch. The caller provides linearizability.
    pub fn run_query(&self, caller: Identity, query: &Query) -> Result<QueryOutcome, StateError> {
        extract_outcome(self.get_view().run_query(caller, query))
    }

    /// Returns the current state. The file cannot reuse its pages until the snapshot is dropped.
    pub fn open_snapshot(&self) -> Result<Snapshot, StateError> {
        Snapshot::new(self.get_view())
    }

    /// Replaces the state and the Raft metadata with an exported snapshot, atomically and durably.
    /// An invalid snapshot changes nothing. Queries see the old state until this returns.
    pub fn import_snapshot(&self, reader: impl Read) -> Result<(), StateError> {
        let _writer_guard = self.0.writer_lock.lock();
        let view = replace_database(&self.0.path, self.0.cache_size_bytes, reader)?;
        self.0.view.store(Arc::new(view));
        sync_parent_directory(&self.0.path)
    }

    pub(crate) fn get_view(&self) -> Arc<View> {
        self.0.view.load_full()
    }
}

/// Imports a snapshot into a new file and renames it to `path`. The caller syncs the directory.
fn replace_database(path: &Path, cache_size_bytes: usize, reader: impl Read) -> StateResult<View> {
    let import_path = get_import_path(path);
    remove_file_if_present(&import_path)?;
    let view = build_imported_view(&import_path, cache_size_bytes, reader);
    match view {
        Ok(_) => fs::rename(&import_path, path)?,
        Err(_) => remove_file_if_present(&import_path)?,
    }
    view
}

fn build_imported_view(
    path: &Path,
    cache_size_bytes: usize,
    reader: impl Read,
) -> StateResult<View> {
    let database = Database::builder()
        .set_cache_size(cache_size_bytes)
        .create(path)?;
    import_tables(&database, reader)?;
    initialize_database(&database)?;
    View::load(database)
}

pub(crate) fn begin_transaction(
    database: &Database,
    durability: Durability,
) -> StateResult<WriteTransaction> {
    let mut transaction = database.begin_write()?;
    match durability {
        Durability::Deferred => transaction.set_durability(redb::Durability::None)?,
        // Stores the allocator state. Without it, opening after a crash reads the whole file.
        Durability::Immediate => transaction.set_quick_repair(true),
    }
    Ok(transaction)
}

/// Creates the tables and the format version if absent, checks the version, and syncs the file.
fn initialize_database(database: &Database) -> StateResult<()> {
    let transaction = begin_transaction(database, Durability::Immediate)?;
    let mut tables = WriteTables::open_for_writing(&transaction)?;
    let (table, key) = (VERSION_ROW.0, Key::from_integer(VERSION_ROW.1));
    match tables.get(table, &key)? {
        None => tables.insert(table, &key, &FORMAT_VERSION)?,
        Some(FORMAT_VERSION) => {}
        Some(version) => return Err(StateError::FormatVersion(version)),
    }
    drop(tables);
    Ok(transaction.commit()?)
}

fn get_import_path(path: &Path) -> PathBuf {
    path.with_added_extension("import")
}

fn remove_file_if_present(path: &Path) -> StateResult<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

fn sync_parent_directory(path: &Path) -> StateResult<()> {
    let path = std::path::absolute(path)?;
    Ok(File::open(path.parent().unwrap_or(&path))?.sync_all()?)
}
