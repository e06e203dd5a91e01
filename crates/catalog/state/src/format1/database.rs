//! Reads a version 1 database file as a version 1 snapshot, which an import upgrades.

use super::VERSION;
use super::rows::TABLE_COUNT;
use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::meta_rows::VERSION_ROW;
use crate::snapshot::export_tables;
use crate::state_file::is_plain_redb_file;
use crate::tables::{TABLE_NAMES, get_definition};
use crate::write_buffer::convert_stored_rows;
use redb::{Database, ReadableDatabase, ReadableTable, TableError};
use std::io::{self, BufReader, Read};
use std::{fs, panic, path::Path, thread};

/// Opens the file at `path` if it has format version 1, and verifies every page. An empty database,
/// which an interrupted creation leaves, is removed.
pub(crate) fn open_format1(path: &Path, cache_size_bytes: usize) -> StateResult<Option<Database>> {
    if !is_plain_redb_file(path)? {
        return Ok(None);
    }
    let database = Database::builder()
        .set_cache_size(cache_size_bytes)
        .set_check_integrity_on_open(true)
        .open(path)?;
    let table = match database
        .begin_read()?
        .open_table(get_definition(TABLE_NAMES[0]))
    {
        Err(TableError::TableDoesNotExist(_)) => {
            fs::remove_file(path)?;
            return Ok(None);
        }
        table => table?,
    };
    let row = table.get(Key::from_integer(VERSION_ROW.1).as_bytes())?;
    match row.and_then(|row| postcard::from_bytes(row.value()).ok()) {
        Some(VERSION) => Ok(Some(database)),
        version => Err(StateError::FormatVersion(version.unwrap_or(0))),
    }
}

/// Calls `import` with a snapshot of `database`, which is produced as it is read.
pub(crate) fn stream_snapshot<T>(
    database: &Database,
    import: impl FnOnce(&mut dyn Read) -> StateResult<T>,
) -> StateResult<T> {
    let transaction = database.begin_read()?;
    let tables = TABLE_NAMES[..TABLE_COUNT]
        .iter()
        .map(|name| transaction.open_table(get_definition(name)))
        .collect::<Result<Vec<_>, _>>()?;
    let tables = tables
        .iter()
        .map(|table| Ok(convert_stored_rows(table.iter()?)));
    let (reader, writer) = io::pipe()?;
    thread::scope(|scope| {
        let exporter = scope.spawn(|| export_tables(tables, VERSION, writer, |_| Ok(())));
        let imported = import(&mut BufReader::new(reader));
        match exporter
            .join()
            .unwrap_or_else(|panic| panic::resume_unwind(panic))
        {
            // The pipe fails only after the import has, and the import's error names the cause.
            Err(StateError::Io(_)) | Ok(()) => imported,
            Err(error) => Err(error),
        }
    })
}
