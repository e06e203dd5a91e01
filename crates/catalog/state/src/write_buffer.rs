//! The rows that have changed since the database's last transaction.
//!
//! A transaction copies and checksums every page on the paths to its rows, which costs many times
//! more than a batch of a few commands. So batches change only this buffer, and one transaction
//! stores many of them (journal/catalog-write-buffer.md).

use crate::error::StateResult;
use crate::tables::{RawBytes, TABLE_NAMES, get_definition};
use itertools::{EitherOrBoth, Itertools};
use redb::{AccessGuard, WriteTransaction};
use rpds::RedBlackTreeMapSync;
use std::cmp::Ordering;
use std::ops::Bound;

/// About the memory of a change beyond its key and value.
const CHANGE_OVERHEAD_BYTES: usize = 128;

pub(crate) type KeyBounds<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

#[derive(Clone)]
struct Change {
    /// `None` for a removed row.
    value: Option<Box<[u8]>>,
    /// `WriteBuffer::written_bytes` after this change, which orders the changes.
    position: usize,
}

/// A clone shares its memory with the original, and does not see its later changes.
#[derive(Clone)]
pub(crate) struct WriteBuffer {
    tables: Vec<RedBlackTreeMapSync<Box<[u8]>, Change>>,
    /// The total size of all changes so far, including those that were replaced or stored.
    written_bytes: usize,
    /// The part of `written_bytes` that the database has.
    stored_bytes: usize,
}

/// A row of the database or of the buffer.
pub(crate) enum RawRow<'a> {
    Stored(AccessGuard<'a, RawBytes>, AccessGuard<'a, RawBytes>),
    Buffered(&'a [u8], &'a [u8]),
}

impl RawRow<'_> {
    pub fn get_key(&self) -> &[u8] {
        match self {
            Self::Stored(key, _) => key.value(),
            Self::Buffered(key, _) => key,
        }
    }

    pub fn get_value(&self) -> &[u8] {
        match self {
            Self::Stored(_, value) => value.value(),
            Self::Buffered(_, value) => value,
        }
    }
}

pub(crate) fn convert_stored_rows<'a>(
    rows: redb::Range<'a, RawBytes, RawBytes>,
) -> impl Iterator<Item = StateResult<RawRow<'a>>> {
    rows.map(|row| Ok(row.map(|(key, value)| RawRow::Stored(key, value))?))
}

impl Default for WriteBuffer {
    fn default() -> Self {
        Self {
            tables: vec![RedBlackTreeMapSync::new_sync(); TABLE_NAMES.len()],
            written_bytes: 0,
            stored_bytes: 0,
        }
    }
}

impl WriteBuffer {
    /// Returns an upper bound of the buffer's memory.
    pub fn get_size_bytes(&self) -> usize {
        self.written_bytes - self.stored_bytes
    }

    /// Returns `None` if the row is unchanged, and `Some(None)` if it is removed.
    pub fn find_change(&self, table_index: usize, key: &[u8]) -> Option<Option<&[u8]>> {
        let change = self.tables[table_index].get(key)?;
        Some(change.value.as_deref())
    }

    pub fn add_change(&mut self, table_index: usize, key: &[u8], value: Option<Box<[u8]>>) {
        let value_size = value.as_deref().map_or(0, <[u8]>::len);
        self.written_bytes += CHANGE_OVERHEAD_BYTES + key.len() + value_size;
        let position = self.written_bytes;
        self.tables[table_index].insert_mut(key.into(), Change { value, position });
    }

    /// Applies the changes within `bounds` to `stored_rows`, which are the database's within them.
    pub fn merge_rows<'a, I: Iterator<Item = StateResult<RawRow<'a>>>>(
        &'a self,
        table_index: usize,
        (start, end): KeyBounds,
        stored_rows: I,
    ) -> impl Iterator<Item = StateResult<RawRow<'a>>> + use<'a, I> {
        let bounds = (start.map(Box::<[u8]>::from), end.map(Box::<[u8]>::from));
        let changes = self.tables[table_index].range(bounds);
        let pairs = stored_rows.merge_join_by(changes, |row, (key, _)| match row {
            Ok(row) => row.get_key().cmp(key),
            Err(_) => Ordering::Less,
        });
        pairs.filter_map(|pair| match pair {
            EitherOrBoth::Left(row) => Some(row),
            EitherOrBoth::Right((key, change)) | EitherOrBoth::Both(_, (key, change)) => {
                Some(Ok(RawRow::Buffered(key, change.value.as_deref()?)))
            }
        })
    }

    pub fn store_changes(&self, transaction: &WriteTransaction) -> StateResult<()> {
        for (name, changes) in TABLE_NAMES.iter().zip(&self.tables) {
            if changes.is_empty() {
                continue;
            }
            let mut table = transaction.open_table(get_definition(name))?;
            for (key, change) in changes {
                match &change.value {
                    Some(value) => table.insert(&key[..], &value[..])?,
                    None => table.remove(&key[..])?,
                };
            }
        }
        Ok(())
    }

    /// Returns the changes that followed `stored`, which is an earlier clone of this buffer.
    pub fn select_later_changes(&self, stored: &Self) -> Self {
        let select_changes = |changes: &RedBlackTreeMapSync<Box<[u8]>, Change>| {
            let later_changes =
                (changes.iter()).filter(|(_, change)| change.position > stored.written_bytes);
            later_changes
                .map(|(key, change)| (key.clone(), change.clone()))
                .collect()
        };
        Self {
            tables: self.tables.iter().map(select_changes).collect(),
            written_bytes: self.written_bytes,
            stored_bytes: stored.written_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::keys::Key;
    use crate::state_hash::RunningHashes;
    use crate::tables::{META, TABLE_NAMES, Table, Tables, WriteTables, get_definition};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use redb::{Database, ReadableDatabase, backends::InMemoryBackend};
    use std::collections::BTreeMap;

    const TABLE: Table<u32> = META.with_value_type();

    fn store_buffer(database: &Database, tables: Option<&Tables>) -> Tables {
        let transaction = database.begin_write().unwrap();
        for name in TABLE_NAMES {
            transaction.open_table(get_definition(name)).unwrap();
        }
        if let Some(tables) = tables {
            tables.buffer.store_changes(&transaction).unwrap();
        }
        transaction.commit().unwrap();
        Tables::open(&database.begin_read().unwrap()).unwrap()
    }

    #[test]
    fn rows_equal_a_model_while_earlier_clones_are_stored() {
        let mut random = StdRng::seed_from_u64(1);
        let database = Database::builder()
            .create_with_backend(InMemoryBackend::new())
            .unwrap();
        let mut writer = WriteTables {
            tables: store_buffer(&database, None),
            hashes: RunningHashes::default(),
        };
        let mut model = BTreeMap::new();
        let mut earlier = (writer.tables.clone(), model.clone());
        for _ in 0..5000 {
            let prefixes = [(); 3].map(|()| Key::from_integer(random.random_range(0..6_u8)));
            let keys = prefixes
                .clone()
                .map(|key| key.add_integer(random.random_range(0..6_u8)));
            let [key, start, end] = &keys;
            match random.random_range(0..20) {
                0..10 => {
                    let value = random.random_range(0..3);
                    writer.insert(TABLE, key, &value).unwrap();
                    model.insert(key.clone(), value);
                }
                10..17 => {
                    writer.remove(TABLE, key).unwrap();
                    model.remove(key);
                }
                17 => {
                    writer.remove_rows(TABLE, &prefixes[0]).unwrap();
                    model.retain(|key, _| !key.as_bytes().starts_with(prefixes[0].as_bytes()));
                }
                _ => {
                    assert_eq!(
                        earlier.0.list_all_rows(TABLE).unwrap(),
                        Vec::from_iter(earlier.1)
                    );
                    let mut tables = store_buffer(&database, Some(&earlier.0));
                    tables.buffer = writer.buffer.select_later_changes(&earlier.0.buffer);
                    earlier = (tables.clone(), model.clone());
                    writer.tables = tables;
                }
            }
            assert_eq!(writer.get(TABLE, start).unwrap(), model.get(start).copied());
            let actual = writer
                .scan_range(TABLE, start, end)
                .unwrap()
                .map(Result::unwrap);
            let expected = model
                .range(start.min(end)..end)
                .map(|(key, value)| (key.clone(), *value));
            assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
        }
    }
}
