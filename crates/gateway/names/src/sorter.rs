//! Fills a new index by an external merge sort.
//!
//! A scan yields keys in random order, so inserting them would rewrite the whole index once for each
//! buffer. Instead each buffer is stored as a sorted run, and the merged runs are appended.

use crate::index::{
    IndexState, Indexes, RowKey, define_key_table, define_run_table, name_key_table, name_run_table,
};
use coravel_types::NameKeyId;
use redb::{Error, Table};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Bound;

const MAX_BUFFER_SIZE: usize = if cfg!(test) { 1 << 19 } else { 64 << 20 };
/// What a buffered key occupies besides its text.
const BUFFER_ENTRY_SIZE: usize = 40;
/// The merge holds one chunk of each run in memory.
const RUN_CHUNK_COUNT: usize = 2048;
/// Bounds the time for which a merge delays the updates of other buckets.
const TRANSACTION_KEY_COUNT: usize = 16_384;

/// Its methods return false, and store nothing, once the index has been removed.
pub(crate) struct Sorter {
    id: NameKeyId,
    /// Of the unfinished index.
    state: IndexState,
    buffer: Vec<RowKey>,
    buffer_size: usize,
    runs: Vec<Run>,
    /// The least unmerged key of each run, with the run's index. `None` before the merge.
    heap: Option<BinaryHeap<Reverse<(RowKey, usize)>>>,
    last_key: RowKey,
}

#[derive(Default)]
struct Run {
    keys: std::vec::IntoIter<RowKey>,
    next_chunk_index: u32,
}

impl Run {
    fn take_key(
        &mut self,
        index: usize,
        table: &mut Table<(u32, u32), Vec<&'static [u8]>>,
    ) -> Result<Option<Reverse<(RowKey, usize)>>, Error> {
        if self.keys.len() == 0
            && let Some(chunk) = table.remove((index as u32, self.next_chunk_index))?
        {
            self.keys = Vec::from_iter(chunk.value().into_iter().map(RowKey::from)).into_iter();
            self.next_chunk_index += 1;
        }
        Ok(self.keys.next().map(|key| Reverse((key, index))))
    }
}

impl Sorter {
    pub fn new(id: NameKeyId, state: IndexState) -> Self {
        Self {
            id,
            state,
            buffer: Vec::new(),
            buffer_size: 0,
            runs: Vec::new(),
            heap: None,
            last_key: RowKey::new(),
        }
    }

    pub fn add_keys(&mut self, indexes: &Indexes, keys: Vec<RowKey>) -> Result<bool, Error> {
        let sizes = keys.iter().map(|key| key.capacity() + BUFFER_ENTRY_SIZE);
        self.buffer_size += sizes.sum::<usize>();
        self.buffer.extend(keys);
        if self.buffer_size < MAX_BUFFER_SIZE {
            return Ok(true);
        }
        self.buffer.sort_unstable();
        let is_stored = indexes.write_index(self.id, Some(&self.state), &self.state, |writer| {
            let mut table = writer.open_table(define_run_table(&name_run_table(self.id)))?;
            let chunks = self
                .buffer
                .chunks(self.buffer.len().div_ceil(RUN_CHUNK_COUNT));
            for (chunk_index, keys) in (0..).zip(chunks) {
                let keys = Vec::from_iter(keys.iter().map(Vec::as_slice));
                table.insert((self.runs.len() as u32, chunk_index), keys)?;
            }
            Ok(())
        });
        self.runs.push(Run::default());
        self.buffer.clear();
        self.buffer_size = 0;
        is_stored
    }

    /// Appends one transaction of keys to the index. Also returns false if none remains.
    pub fn merge_keys(&mut self, indexes: &Indexes) -> Result<bool, Error> {
        if self.heap.is_none() {
            self.buffer.sort_unstable();
            self.runs.push(Run {
                keys: std::mem::take(&mut self.buffer).into_iter(),
                next_chunk_index: 0,
            });
        }
        let (is_first, heap) = (self.heap.is_none(), self.heap.get_or_insert_default());
        let is_stored = indexes.write_index(self.id, Some(&self.state), &self.state, |writer| {
            let mut run_table = writer.open_table(define_run_table(&name_run_table(self.id)))?;
            for (index, run) in self.runs.iter_mut().enumerate().filter(|_| is_first) {
                heap.extend(run.take_key(index, &mut run_table)?);
            }
            let mut key_table = writer.open_table(define_key_table(&name_key_table(self.id)))?;
            let mut cursor = key_table.upper_bound_mut(Bound::<&[u8]>::Unbounded)?;
            for _ in 0..TRANSACTION_KEY_COUNT {
                let Some(Reverse((key, index))) = heap.pop() else {
                    break;
                };
                heap.extend(self.runs[index].take_key(index, &mut run_table)?);
                if key != self.last_key {
                    cursor.insert_before(&*key, ())?;
                    self.last_key = key;
                }
            }
            Ok(cursor.close()?)
        })?;
        Ok(is_stored && !heap.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::build_row_key;
    use coravel_protocol::names::KeyKind;
    use redb::backends::InMemoryBackend;

    #[test]
    fn merged_runs_have_each_key_once_until_the_index_is_removed() {
        const KEY_COUNT: usize = 40_009;
        let (id, state) = (NameKeyId([1; 16]), IndexState::create_complete(0));
        let indexes = Indexes::open(InMemoryBackend::new()).unwrap();
        indexes.update_index(id, None, &state, []).unwrap();
        let numbers = (0..KEY_COUNT + 100).map(|index| index * 7919 % KEY_COUNT);
        let keys =
            numbers.map(|key| build_row_key(KeyKind::Upload, format!("{key:05}").as_bytes()));
        let keys = Vec::from_iter(keys);
        let mut sorter = Sorter::new(id, state.clone());
        for keys in keys.chunks(1000) {
            assert!(sorter.add_keys(&indexes, keys.into()).unwrap());
        }
        assert!(sorter.runs.len() >= 3 && !sorter.buffer.is_empty());
        while sorter.merge_keys(&indexes).unwrap() {}
        let (reader, mut start) = (indexes.open_reader(id).unwrap().unwrap(), String::new());
        for expected in (0..KEY_COUNT).map(|key| format!("{key:05}")) {
            let key = reader
                .find_next_key(start.as_bytes(), &KeyKind::ALL)
                .unwrap();
            assert_eq!(key.as_ref(), Some(&expected));
            start = expected + "\0";
        }

        indexes.remove_index(id).unwrap();
        let mut sorter = Sorter::new(id, state);
        assert!(!sorter.add_keys(&indexes, keys).unwrap());
        assert!(!sorter.merge_keys(&indexes).unwrap());
        assert!(indexes.open_reader(id).unwrap().is_none());
    }
}
