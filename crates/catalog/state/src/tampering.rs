//! Corruption that no page checksum can find, as faulty memory or a bug would cause. For tests.

use crate::error::StateResult;
use crate::keys::Key;
use crate::map_store::store_map;
use crate::meta_rows::STATE_HASH_ROW;
use crate::state_file::open_database;
use crate::state_hash::RunningHashes;
use crate::tables::{OBJECTS, TABLE_NAMES, Table, Tables, WriteTables};
use crate::transaction::{Durability, begin_transaction};
use crate::{FaultLatch, StateError, StateMachine};
use coravel_types::ClusterMap;
use redb::ReadableDatabase;
use std::path::Path;

const CACHE_SIZE_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredHash {
    /// The rows no longer have the stored hash.
    Stale,
    /// The file is consistent, and only other replicas can tell that it is wrong.
    Updated,
}

/// Removes every row of `table_name` from the closed state file at `path`.
pub fn remove_all_rows(
    path: &Path,
    table_name: &str,
    stored_hash: StoredHash,
) -> Result<(), StateError> {
    let index = TABLE_NAMES.iter().position(|name| *name == table_name);
    let table = Table::<()>::new(index.expect("table_name is in TABLE_NAMES"));
    edit_tables(path, |tables| {
        tables.remove_rows(table, &Key::default())?;
        if stored_hash == StoredHash::Updated {
            add_to_stored_hash(tables)?;
        }
        Ok(())
    })
}

/// Adds rows that only a scrub reads to the closed state file at `path`, and not to its hash.
pub fn add_filler_rows(path: &Path, row_count: u64) -> Result<(), StateError> {
    let table = OBJECTS.with_value_type::<u8>();
    edit_tables(path, |tables| {
        (u64::MAX - row_count..u64::MAX)
            .try_for_each(|number| tables.insert(table, &Key::from_integer(number), &0))
    })
}

/// Changes the cluster map in the closed state file at `path`, and neither its version nor the hash.
pub fn edit_map(path: &Path, edit: impl FnOnce(&mut ClusterMap)) -> Result<(), StateError> {
    let older = StateMachine::open(path, CACHE_SIZE_BYTES)?.get_map();
    let mut newer = ClusterMap::clone(&older);
    edit(&mut newer);
    edit_tables(path, |tables| store_map(tables, &older, &newer, usize::MAX))
}

fn edit_tables(
    path: &Path,
    edit: impl FnOnce(&mut WriteTables) -> StateResult<()>,
) -> StateResult<()> {
    let database = open_database(path, CACHE_SIZE_BYTES, &FaultLatch::default())?.database;
    let mut tables = WriteTables {
        tables: Tables::open(&database.begin_read()?)?,
        hashes: RunningHashes::default(),
    };
    edit(&mut tables)?;
    let transaction = begin_transaction(&database, Durability::Immediate)?;
    tables.buffer.store_changes(&transaction)?;
    Ok(transaction.commit()?)
}

fn add_to_stored_hash(tables: &mut WriteTables) -> StateResult<()> {
    let (table, key) = (STATE_HASH_ROW.0, Key::from_integer(STATE_HASH_ROW.1));
    let mut hash = tables.get_required(table, &key)?;
    hash.add_hash(tables.hashes.state_hash);
    tables.insert(table, &key, &hash)
}
