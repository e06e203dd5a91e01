//! The state machine's handle: opening, applying batches and publishing read views.

use crate::apply::ApplyTransaction;
use crate::branches::Branches;
use crate::error::{StateError, StateResult, extract_outcome};
use crate::fault::{FaultLatch, StorageFault};
use crate::format1::database::{open_format1, stream_snapshot};
use crate::keys::Key;
use crate::lineage::Lineage;
use crate::log_command::LogCommand;
use crate::meta_rows::{FORMAT_VERSION, RAFT_METADATA_ROW, STATE_HASH_ROW, VERSION_ROW};
use crate::row_ranges::{RangeChanges, RowHashes, RowRanges};
use crate::snapshot::{Snapshot, import_tables};
use crate::state_file::{StateFile, open_database};
use crate::state_hash::{HashHistory, RunningHashes, Scrub, StateHash};
use crate::tables::{Row, TABLE_NAMES, Table, Tables, WriteTables, get_definition};
use crate::transaction::{Durability, begin_transaction};
use crate::view::{FREED_BYTES_TABLE, View};
use arc_swap::ArcSwap;
use coravel_protocol::catalog::{
    Acknowledgement, CatalogFailure, CatalogReply, CommandOutcome, QueryOutcome,
};
use coravel_protocol::command::{CatalogPosition, Mutation, MutationOrder, RequestId};
use coravel_protocol::history::{BranchId, BranchPosition};
use coravel_protocol::query::Query;
use coravel_types::tagged::encode_value;
use coravel_types::{ClusterMap, CommitIndex, HospitalId, Identity};
use minicbor::Encode;
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, WriteTransaction};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// From this size on, `is_flush_due` asks for a flush of the write buffer.
const FLUSH_THRESHOLD_BYTES: usize = 512 << 10;
/// From this size on, `apply_batch` flushes the write buffer itself.
const MAX_BUFFER_BYTES: usize = 8 << 20;

/// The catalog's state. Methods block on the disk. Queries run concurrently with each other and
/// with `apply_batch`, and see whole batches.
#[derive(Clone)]
pub struct StateMachine(Arc<Shared>);

struct Shared {
    path: PathBuf,
    cache_size_bytes: usize,
    view: ArcSwap<View>,
    /// Held while the database changes. It is taken before `scrub`.
    flush_lock: Mutex<()>,
    /// Also the writer's lock: whoever replaces `view` holds it.
    scrub: Mutex<Scrub>,
    is_scrubbed: AtomicBool,
    hash_history: Mutex<HashHistory>,
    /// Changed only under the writer's lock.
    tracked_ranges: Mutex<Vec<Weak<RangeChanges>>>,
    faults: FaultLatch,
}

impl Shared {
    fn store_buffer(&self, durability: Durability) -> StateResult<()> {
        let _flush_guard = self.flush_lock.lock();
        let stored = self.view.load_full();
        let database = &stored.file.database;
        let transaction = begin_transaction(database, durability)?;
        stored.tables.buffer.store_changes(&transaction)?;
        if durability == Durability::Immediate {
            transaction
                .open_table(FREED_BYTES_TABLE)?
                .insert((), stored.freed_bytes)?;
        }
        transaction.commit()?;
        let mut tables = Tables::open(&database.begin_read()?)?;
        let writer_guard = self.scrub.lock();
        let latest = self.view.load_full();
        tables.buffer = latest
            .tables
            .buffer
            .select_later_changes(&stored.tables.buffer);
        self.view.store(Arc::new(View {
            tables,
            ..View::clone(&latest)
        }));
        // The stored changes are freed without the lock.
        drop(writer_guard);
        Ok(())
    }
}

impl Drop for Shared {
    /// Closing the database makes its transactions durable, so the next start replays no entry.
    fn drop(&mut self) {
        let has_changes = self.view.load().tables.buffer.get_size_bytes() > 0;
        if has_changes && self.faults.check_faults().is_ok() && !std::thread::panicking() {
            // After an error the Raft log still has the batches.
            drop(self.store_buffer(Durability::Deferred));
        }
    }
}

/// Follows the hash of some rows through later commands. Two replicas can so compare them at a
/// common commit index, although each applies its own batches.
pub struct RowTracker {
    machine: StateMachine,
    initial: RowHashes,
    changes: Arc<RangeChanges>,
}

impl RowTracker {
    pub fn get_first_index(&self) -> CommitIndex {
        self.initial.index
    }

    /// Returns what `StateMachine::hash_rows` would have returned after the command at `index`.
    pub fn find_hashes(&self, index: CommitIndex) -> Option<RowHashes> {
        let mut rows_hash = self.changes.sums.lock().find_hash(index)?;
        rows_hash.add_hash(self.initial.rows_hash);
        Some(RowHashes {
            index,
            state_hash: self.machine.find_state_hash(index)?,
            rows_hash,
        })
    }
}

impl StateMachine {
    /// Opens the database file at `path`, or creates an empty one. A file in format version 1 is
    /// upgraded: it stays valid until a complete copy in the current format replaces it.
    pub fn open(path: &Path, cache_size_bytes: usize) -> Result<Self, StateError> {
        let faults = FaultLatch::default();
        let view = open_view(path, cache_size_bytes, &faults);
        let view = view.map_err(|error| faults.resolve_error(error))?;
        Ok(Self(Arc::new(Shared {
            path: path.to_owned(),
            cache_size_bytes,
            flush_lock: Mutex::default(),
            scrub: Mutex::default(),
            is_scrubbed: AtomicBool::new(false),
            hash_history: Mutex::new(HashHistory::new(view.get_state_hash())),
            tracked_ranges: Mutex::default(),
            view: ArcSwap::from_pointee(view),
            faults,
        })))
    }

    /// After a fault is recorded, every method that uses the file fails with it.
    pub fn get_faults(&self) -> &FaultLatch {
        &self.0.faults
    }

    pub(crate) fn run_guarded<T>(
        &self,
        operation: impl FnOnce() -> StateResult<T>,
    ) -> StateResult<T> {
        self.0.faults.check_faults()?;
        operation().map_err(|error| self.0.faults.resolve_error(error))
    }

    /// Applies `commands` and stores `raft_metadata` atomically. Each command, refused or
    /// not, advances the commit index by one. The state does not depend on batch boundaries.
    pub fn apply_batch(
        &self,
        commands: &[LogCommand],
        raft_metadata: &[u8],
        durability: Durability,
    ) -> Result<Vec<CommandOutcome>, StateError> {
        self.run_guarded(|| {
            let result = self.buffer_batch(commands, raft_metadata);
            // Every restart would apply the same command, and fail before any other check runs.
            if let Err(error @ StateError::Corrupt { .. }) = &result {
                let fault = StorageFault::Corrupt(error.to_string());
                self.0.faults.record_fault(fault);
            }
            let outcomes = result?;
            if durability == Durability::Immediate || self.get_buffer_bytes() >= MAX_BUFFER_BYTES {
                self.0.store_buffer(durability)?;
            }
            Ok(outcomes)
        })
    }

    fn get_buffer_bytes(&self) -> usize {
        self.0.view.load().tables.buffer.get_size_bytes()
    }

    /// Returns whether to call `flush_buffer`, so that no later batch has to wait for a flush.
    pub fn is_flush_due(&self) -> bool {
        self.get_buffer_bytes() >= FLUSH_THRESHOLD_BYTES
    }

    /// Moves the applied batches from memory to the database. Batches and queries may run meanwhile.
    pub fn flush_buffer(&self, durability: Durability) -> Result<(), StateError> {
        self.run_guarded(|| self.0.store_buffer(durability))
    }

    fn buffer_batch(
        &self,
        commands: &[LogCommand],
        raft_metadata: &[u8],
    ) -> StateResult<Vec<CommandOutcome>> {
        let mut scrub = self.0.scrub.lock();
        let previous = self.get_view();
        let mut tracked_ranges = self.0.tracked_ranges.lock();
        tracked_ranges.retain(|changes| changes.strong_count() > 0);
        let hashes = RunningHashes {
            state_hash: previous.state_hash,
            scrub: scrub.clone(),
            growth_bytes: 0,
            changes: (!tracked_ranges.is_empty()).then(Vec::new),
        };
        let tables = previous.tables.clone();
        let mut batch =
            ApplyTransaction::new(WriteTables { tables, hashes }, previous.state.clone());
        let (mut outcomes, mut command_hashes, mut command_changes) = (vec![], vec![], vec![]);
        for command in commands {
            outcomes.push(batch.apply_command(command)?);
            command_hashes.push(batch.finish_command()?);
            command_changes.extend(batch.take_changes());
        }
        let (mut tables, state) = batch.finish_batch();
        let (table, key) = RAFT_METADATA_ROW;
        let raft_metadata = raft_metadata.to_vec().into();
        tables.insert(table, &Key::from_integer(key), &raft_metadata)?;
        let ((table, key), state_hash) = (STATE_HASH_ROW, tables.hashes.state_hash);
        tables.insert(table, &Key::from_integer(key), &state_hash)?;
        let WriteTables { tables, hashes } = tables;
        let view = Arc::new(View {
            tables,
            state,
            state_hash,
            freed_bytes: previous
                .freed_bytes
                .saturating_add_signed(-hashes.growth_bytes),
            file: previous.file.clone(),
        });
        *scrub = hashes.scrub;
        let mut history = self.0.hash_history.lock();
        for hash in command_hashes {
            history.append_hash(hash);
        }
        drop(history);
        for ranges in tracked_ranges.iter().filter_map(Weak::upgrade) {
            command_changes
                .iter()
                .for_each(|changes| ranges.append_command(changes));
        }
        self.0.view.store(view);
        Ok(outcomes)
    }

    /// Returns the bytes by which the rows are below their greatest size in this file. The file
    /// seldom shrinks, and reuses their pages.
    pub fn get_freed_bytes(&self) -> u64 {
        self.0.view.load().freed_bytes
    }

    /// Returns the index of the last applied command, and the hash of the state after it.
    pub fn get_state_hash(&self) -> (CommitIndex, StateHash) {
        self.0.view.load().get_state_hash()
    }

    /// Returns the hash of the state after a recent command.
    pub fn find_state_hash(&self, index: CommitIndex) -> Option<StateHash> {
        self.0.hash_history.lock().find_hash(index)
    }

    /// Hashes the stored rows in `ranges`.
    pub fn hash_rows(&self, ranges: &RowRanges) -> Result<RowHashes, StateError> {
        self.run_guarded(|| self.get_view().hash_rows(ranges))
    }

    /// Hashes the stored rows in `ranges`, and follows their changes until the result is dropped.
    pub fn track_rows(&self, ranges: RowRanges) -> Result<RowTracker, StateError> {
        let writer_guard = self.0.scrub.lock();
        let view = self.get_view();
        let sums = HashHistory::new((view.state.header.index, StateHash::default())).into();
        let changes = Arc::new(RangeChanges { ranges, sums });
        self.0.tracked_ranges.lock().push(Arc::downgrade(&changes));
        drop(writer_guard);
        Ok(RowTracker {
            machine: self.clone(),
            initial: self.run_guarded(|| view.hash_rows(&changes.ranges))?,
            changes,
        })
    }

    /// Hashes the next few stored rows. After the last row it fails unless the rows have the state
    /// hash, and otherwise returns `Break` and starts again.
    pub fn scrub_next_rows(&self) -> Result<ControlFlow<()>, StateError> {
        self.run_guarded(|| {
            // A first pass loads the pages, so that no batch waits for the disk behind the second.
            let mut prefetch = self.0.scrub.lock().clone();
            prefetch.add_next_rows(&self.get_view().tables)?;
            let mut scrub = self.0.scrub.lock();
            let (view, mut advanced) = (self.get_view(), std::mem::take(&mut *scrub));
            advanced.add_next_rows(&view.tables)?;
            let Some(rows_hash) = advanced.get_result() else {
                *scrub = advanced;
                return Ok(ControlFlow::Continue(()));
            };
            view.check_rows_hash(rows_hash, &self.0.faults)?;
            self.0.is_scrubbed.store(true, Relaxed);
            Ok(ControlFlow::Break(()))
        })
    }

    /// Returns about how many calls of `scrub_next_rows`, and of `scrub_device`, a scrub takes.
    pub fn estimate_scrub_step_counts(&self) -> Result<[u64; 2], StateError> {
        let view = self.get_view();
        self.run_guarded(|| {
            let row_step_count = Scrub::estimate_step_count(&view.tables)?;
            Ok([row_step_count, view.file.scrubber.count_extents()?])
        })
    }

    /// Returns whether a scrub has shown, since the file was opened, that the rows have the hash.
    pub fn is_scrubbed(&self) -> bool {
        self.0.is_scrubbed.load(Relaxed)
    }

    /// Verifies at most 4 MiB of the file on the device, past all caches. A scrub starts at
    /// `extent_index` 0, and continues at the returned index until the result is `Break`.
    pub fn scrub_device(&self, extent_index: u64) -> Result<ControlFlow<(), u64>, StateError> {
        let file = self.get_view().file.clone();
        self.run_guarded(|| file.scrubber.scrub_extent(extent_index))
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

    /// Returns the leader's date clock at the last mutation with a ticket.
    pub fn get_last_date_unix_ms(&self) -> Option<u64> {
        self.0.view.load().state.header.last_date_unix_ms
    }

    /// Returns the reply to a mutation that has succeeded under an open lease.
    pub fn build_acknowledgement(
        &self,
        id: RequestId,
        order: MutationOrder,
    ) -> Result<CatalogReply<Acknowledgement>, StateError> {
        let record = self.run_guarded(|| self.0.view.load().tables.find_mutation_record(id))?;
        let record = record.unwrap_or_default();
        // Later commands can close the lease and trim its outcomes, which hold the date and version ID.
        if matches!(order, MutationOrder::Ticket(_)) && record.date_unix_ms.is_none() {
            let reason = "the mutation's upload lease closed before its outcome was read".into();
            return Ok(Err(CatalogFailure::OutcomeUnknown { reason }));
        }
        Ok(Ok(Acknowledgement {
            position: self.get_branch_position(),
            date_unix_ms: record.date_unix_ms,
            versions: record.versions,
            ..Acknowledgement::default()
        }))
    }

    /// Refuses `mutation` unless its keys have the form of their bucket in the last applied batch.
    pub fn check_key_form(
        &self,
        hospital: HospitalId,
        mutation: &Mutation,
    ) -> Result<CommandOutcome, StateError> {
        let Some((bucket, _)) = mutation.operation.get_keys() else {
            return Ok(Ok(()));
        };
        self.run_guarded(|| {
            let view = self.0.view.load();
            extract_outcome(view.check_logged_key_form(hospital, bucket, mutation.name_key_id))
        })
    }

    /// Returns whether the placement waives separate hosts, as that of a development cluster does.
    pub fn allows_shared_hosts(&self) -> bool {
        self.0.view.load().state.header.allow_shared_hosts
    }

    pub fn read_lineage(&self) -> Result<Lineage, StateError> {
        let view = self.get_view();
        self.run_guarded(|| view.tables.read_lineage(&view.state.header))
    }

    /// Returns the last commit, or `None` if no leader has started a branch.
    pub fn get_branch_position(&self) -> Option<BranchPosition> {
        let state = &self.0.view.load().state;
        (state.branch != BranchId::default()).then_some(BranchPosition {
            incarnation: state.header.incarnation,
            index: state.header.index,
            branch: Some(state.branch),
        })
    }

    pub fn read_branches(&self) -> Result<Branches, StateError> {
        self.run_guarded(|| self.get_view().tables.read_branches())
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.0.view.load().state.map.clone()
    }

    /// Answers from the last applied batch. The caller provides linearizability.
    pub fn run_query(&self, caller: Identity, query: &Query) -> Result<QueryOutcome, StateError> {
        self.run_guarded(|| extract_outcome(self.get_view().run_query(caller, query)))
    }

    /// Like `run_query`, but returns `None` instead of loading a manifest of over `max_segment_count` segments.
    pub fn run_bounded_query(
        &self,
        caller: Identity,
        query: &Query,
        max_segment_count: usize,
    ) -> Result<Option<QueryOutcome>, StateError> {
        self.run_guarded(|| {
            let result = self
                .get_view()
                .run_bounded_query(caller, query, max_segment_count);
            extract_outcome(result).map(Result::transpose)
        })
    }

    /// Returns the current state. The file cannot reuse its pages until the snapshot is dropped.
    pub fn open_snapshot(&self) -> Result<Snapshot, StateError> {
        self.run_guarded(|| Snapshot::new(self.get_view(), self.0.faults.clone()))
    }

    /// Replaces the state and the Raft metadata with an exported snapshot, atomically and durably.
    /// An invalid snapshot changes nothing. Queries see the old state until this returns.
    pub fn import_snapshot(&self, reader: impl Read) -> Result<(), StateError> {
        let Shared { path, faults, .. } = &*self.0;
        self.run_guarded(|| {
            let _flush_guard = self.0.flush_lock.lock();
            let mut scrub = self.0.scrub.lock();
            let view = replace_database(path, self.0.cache_size_bytes, faults, reader)?;
            *scrub = Scrub::default();
            self.0.tracked_ranges.lock().clear();
            *self.0.hash_history.lock() = HashHistory::new(view.get_state_hash());
            self.0.view.store(Arc::new(view));
            sync_parent_directory(path, faults)
        })
    }

    pub fn get_view(&self) -> Arc<View> {
        self.0.view.load_full()
    }
}

fn open_view(path: &Path, cache_size_bytes: usize, faults: &FaultLatch) -> StateResult<View> {
    let view = if let Some(database) = open_format1(path, cache_size_bytes)? {
        stream_snapshot(&database, |reader| {
            replace_database(path, cache_size_bytes, faults, reader)
        })?
    } else {
        let file = open_database(path, cache_size_bytes, faults)?;
        remove_file_if_present(&get_import_path(path))?;
        initialize_database(&file.database, StateHash::default())?;
        View::load(file)?
    };
    sync_parent_directory(path, faults)?;
    Ok(view)
}

/// Imports a snapshot into a new file and renames it to `path`. The caller syncs the directory.
fn replace_database(
    path: &Path,
    cache_size_bytes: usize,
    faults: &FaultLatch,
    reader: impl Read,
) -> StateResult<View> {
    let import_path = get_import_path(path);
    remove_file_if_present(&import_path)?;
    let view = open_database(&import_path, cache_size_bytes, faults)
        .and_then(|file| build_imported_view(file, reader));
    match view {
        Ok(_) => fs::rename(&import_path, path)?,
        Err(_) => remove_file_if_present(&import_path)?,
    }
    view
}

fn build_imported_view(file: StateFile, reader: impl Read) -> StateResult<View> {
    let rows_hash = import_tables(&file.database, reader)?;
    let state_hash = initialize_database(&file.database, rows_hash)?;
    if state_hash != rows_hash {
        let reason = format!("its rows have the hash {rows_hash:?}, expected {state_hash:?}");
        return Err(StateError::InvalidSnapshot { reason });
    }
    View::load(file)
}

/// Creates the tables, the format version and the state hash if absent, checks the version, syncs
/// the file, and returns the stored state hash.
fn initialize_database(database: &Database, initial_hash: StateHash) -> StateResult<StateHash> {
    let transaction = begin_transaction(database, Durability::Immediate)?;
    for name in TABLE_NAMES {
        transaction.open_table(get_definition(name))?;
    }
    let version = initialize_row(&transaction, VERSION_ROW, FORMAT_VERSION)?;
    if version != FORMAT_VERSION {
        return Err(StateError::FormatVersion(version));
    }
    let state_hash = initialize_row(&transaction, STATE_HASH_ROW, initial_hash)?;
    transaction.commit()?;
    Ok(state_hash)
}

/// Stores `value` unless the row exists, and returns the row's value.
fn initialize_row<V: Row + Encode<()>>(
    transaction: &WriteTransaction,
    (table, key): (Table<V>, u8),
    value: V,
) -> StateResult<V> {
    let mut rows = transaction.open_table(get_definition(TABLE_NAMES[table.get_index()]))?;
    let key = Key::from_integer(key);
    if let Some(row) = rows.get(key.as_bytes())? {
        return table.decode_value(row.value());
    }
    rows.insert(key.as_bytes(), &encode_value(&value)[..])?;
    Ok(value)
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

fn sync_parent_directory(path: &Path, faults: &FaultLatch) -> StateResult<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    if let Err(error) = File::open(directory)?.sync_all() {
        let reason = format!("{}: {error}", directory.display());
        faults.record_fault(StorageFault::SyncFailed(reason));
    }
    faults.check_faults()
}
