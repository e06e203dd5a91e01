//! Reads a version 1 database file as a version 1 snapshot, which an import upgrades.

use super::VERSION;
use super::rows::TABLE_COUNT;
use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::machine::VERSION_ROW;
use crate::snapshot::export_tables;
use crate::tables::{TABLE_NAMES, get_definition};
use redb::{Database, ReadableDatabase, ReadableTable, TableError};
use std::io::{self, BufReader, Read};
use std::{panic, thread};

pub(crate) fn is_format1(database: &Database) -> StateResult<bool> {
    let transaction = database.begin_read()?;
    let table = match transaction.open_table(get_definition(TABLE_NAMES[0])) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(false),
        table => table?,
    };
    let version = table.get(Key::from_integer(VERSION_ROW.1).as_bytes())?;
    Ok(version.is_some_and(|version| postcard::from_bytes(version.value()) == Ok(VERSION)))
}

/// Calls `import` with a snapshot of `database`, which is produced as it is read.
pub(crate) fn stream_snapshot<T>(
    database: &Database,
    import: impl FnOnce(&mut dyn Read) -> StateResult<T>,
) -> StateResult<T> {
    let transaction = database.begin_read()?;
    let tables = (TABLE_NAMES[..TABLE_COUNT].iter())
        .map(|name| transaction.open_table(get_definition(name)))
        .collect::<Result<Vec<_>, _>>()?;
    let (reader, writer) = io::pipe()?;
    thread::scope(|scope| {
        let exporter = scope.spawn(|| export_tables(&tables, VERSION, writer));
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
