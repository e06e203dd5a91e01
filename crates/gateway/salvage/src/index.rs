//! An ordered index in a temporary file, which keeps memory independent of the number of objects.

use crate::SalvageError;
use redb::backends::FileBackend;
use redb::{Database, ReadableDatabase, TableDefinition};
use serde::{Serialize, de::DeserializeOwned};
use std::marker::PhantomData;
use std::path::Path;

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("entries");
const CACHE_SIZE: usize = 64 << 20;
const MAX_PENDING_SIZE: usize = 16 << 20;

/// Collects the entries of an `Index`. A later entry replaces an earlier one with the same key.
pub(crate) struct IndexBuilder<T> {
    index: Index<T>,
    pending: Vec<(Vec<u8>, Vec<u8>)>,
    pending_size: usize,
}

pub(crate) struct Index<T> {
    database: Database,
    value_type: PhantomData<T>,
}

impl<T: Serialize> IndexBuilder<T> {
    /// The file is created in `directory` without a name, so it disappears with the process.
    pub fn create(directory: &Path) -> Result<Self, SalvageError> {
        let file = tempfile::tempfile_in(directory).map_err(SalvageError::with_path(directory))?;
        let backend = FileBackend::new(file);
        let database = Database::builder()
            .set_cache_size(CACHE_SIZE)
            .create_with_backend(backend);
        let index = Index {
            database: database.map_err(SalvageError::from_index)?,
            value_type: PhantomData,
        };
        Ok(Self {
            index,
            pending: Vec::new(),
            pending_size: 0,
        })
    }

    pub fn insert_entry(&mut self, key_fields: &[&[u8]], value: &T) -> Result<(), SalvageError> {
        let (key, value) = (key_fields.concat(), postcard::to_stdvec(value)?);
        self.pending_size += key.len() + value.len();
        self.pending.push((key, value));
        if self.pending_size >= MAX_PENDING_SIZE {
            self.write_pending().map_err(SalvageError::from_index)?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Index<T>, SalvageError> {
        self.write_pending().map_err(SalvageError::from_index)?;
        Ok(self.index)
    }

    fn write_pending(&mut self) -> Result<(), redb::Error> {
        let transaction = self.index.database.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in self.pending.drain(..) {
            table.insert(key.as_slice(), value.as_slice())?;
        }
        drop(table);
        self.pending_size = 0;
        Ok(transaction.commit()?)
    }
}

impl<T: DeserializeOwned> Index<T> {
    /// Yields the values whose keys start with `prefix`, in key order.
    pub fn scan_prefix(
        &self,
        prefix: &[u8],
    ) -> Result<impl Iterator<Item = Result<T, SalvageError>> + use<T>, SalvageError> {
        let open_range = || -> Result<_, redb::Error> {
            Ok(self
                .database
                .begin_read()?
                .open_table(TABLE)?
                .range_owned(prefix..)?)
        };
        let prefix = prefix.to_vec();
        Ok(open_range()
            .map_err(SalvageError::from_index)?
            .map_while(move |entry| match entry {
                Ok((key, value)) => key
                    .value()
                    .starts_with(&prefix)
                    .then(|| Ok(postcard::from_bytes(value.value())?)),
                Err(error) => Some(Err(SalvageError::from_index(error))),
            }))
    }

    /// Calls `visit_group` with each run of consecutive values for which `is_same_group` holds.
    pub fn visit_groups(
        &self,
        is_same_group: impl Fn(&T, &T) -> bool,
        mut visit_group: impl FnMut(Vec<T>) -> Result<(), SalvageError>,
    ) -> Result<(), SalvageError> {
        let mut group: Vec<T> = Vec::new();
        for value in self.scan_prefix(&[])? {
            let value = value?;
            if group
                .first()
                .is_some_and(|first| !is_same_group(first, &value))
            {
                visit_group(std::mem::take(&mut group))?;
            }
            group.push(value);
        }
        if group.is_empty() {
            Ok(())
        } else {
            visit_group(group)
        }
    }
}
