//! The immutable state after one batch, which queries and the controller read.

use crate::epoch_record::EpochRecord;
use crate::error::StateResult;
use crate::fault::{FaultLatch, StorageFault};
use crate::group_summary::GroupSummaries;
use crate::keys::Key;
use crate::lost_locks::LockHistory;
use crate::map_store::load_map;
use crate::meta_rows::{HEADER_ROW, RAFT_METADATA_ROW, STATE_HASH_ROW, TIME_ROW};
use crate::records::Header;
use crate::row_ranges::{RowHashes, RowRanges};
use crate::state_file::StateFile;
use crate::state_hash::StateHash;
use crate::tables::Tables;
use coravel_protocol::history::BranchId;
use coravel_types::{ClusterMap, CommitIndex, FeatureRange, HospitalId};
use redb::{ReadableDatabase, ReadableTable, TableDefinition, TableError};
use std::collections::BTreeMap;
use std::sync::Arc;

/// `View::freed_bytes` at the last checkpoint. It describes one file, so no snapshot has it.
pub(crate) const FREED_BYTES_TABLE: TableDefinition<(), u64> = TableDefinition::new("FREED_BYTES");

/// The part of the state that is also held in memory.
#[derive(Clone)]
pub struct CachedState {
    pub header: Header,
    pub map: Arc<ClusterMap>,
    pub groups: GroupSummaries,
    pub branch: BranchId,
    pub epoch_record: Option<Arc<EpochRecord>>,
    pub(crate) lock_history: Arc<LockHistory>,
    /// The greatest `unix_ms` of any command.
    pub unix_ms: Option<u64>,
    /// The number of buckets of each hospital that has created one since the state was loaded.
    pub bucket_counts: Arc<BTreeMap<HospitalId, usize>>,
}

/// The immutable state after one batch.
#[derive(Clone)]
pub struct View {
    pub(crate) tables: Tables,
    pub state: CachedState,
    pub(crate) state_hash: StateHash,
    pub(crate) freed_bytes: u64,
    /// Last, so that the tables are closed before the database.
    pub(crate) file: Arc<StateFile>,
}

impl View {
    pub(crate) fn load(file: StateFile) -> StateResult<Self> {
        let transaction = file.database.begin_read()?;
        let tables = Tables::open(&transaction)?;
        let freed_bytes = match transaction.open_table(FREED_BYTES_TABLE) {
            Err(TableError::TableDoesNotExist(_)) => 0,
            table => table?.get(())?.map_or(0, |row| row.value()),
        };
        let header = tables.get(HEADER_ROW.0, &Key::from_integer(HEADER_ROW.1))?;
        let state = CachedState {
            header: header.unwrap_or_default(),
            map: Arc::new(load_map(&tables)?),
            groups: GroupSummaries::load(&tables)?,
            branch: tables.read_branches()?.get_last_branch().id,
            unix_ms: tables.get(TIME_ROW.0, &Key::from_integer(TIME_ROW.1))?,
            bucket_counts: Arc::default(),
            epoch_record: tables.read_epoch_record()?.map(Arc::new),
            lock_history: Arc::new(tables.read_lock_history()?),
        };
        FeatureRange::READABLE.check_level(state.map.membership.feature_level)?;
        let (table, key) = STATE_HASH_ROW;
        Ok(Self {
            state_hash: tables.get_required(table, &Key::from_integer(key))?,
            tables,
            state,
            freed_bytes,
            file: Arc::new(file),
        })
    }

    pub fn get_state_hash(&self) -> (CommitIndex, StateHash) {
        (self.state.header.index, self.state_hash)
    }

    pub(crate) fn hash_rows(&self, ranges: &RowRanges) -> StateResult<RowHashes> {
        Ok(RowHashes {
            index: self.state.header.index,
            state_hash: self.state_hash,
            rows_hash: ranges.hash_rows(&self.tables)?,
        })
    }

    /// Records a fault unless `rows_hash`, recomputed from this view's rows, is its state hash.
    pub(crate) fn check_rows_hash(
        &self,
        rows_hash: StateHash,
        faults: &FaultLatch,
    ) -> StateResult<()> {
        let (index, expected) = self.get_state_hash();
        if rows_hash != expected {
            faults.record_fault(StorageFault::Corrupt(format!(
                "the rows at commit index {index} have the hash {rows_hash:?}, expected {expected:?}"
            )));
        }
        faults.check_faults()
    }

    pub fn get_raft_metadata(&self) -> StateResult<Option<Vec<u8>>> {
        let (table, key) = RAFT_METADATA_ROW;
        Ok(self
            .tables
            .get(table, &Key::from_integer(key))?
            .map(Vec::from))
    }
}
