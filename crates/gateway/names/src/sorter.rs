//! Fills a new index by an external merge sort.
//!
//! A scan yields keys in random order, so inserting them would rewrite the whole index once for each
//! buffer. Instead each buffer is stored as a sorted run, and the merged runs are appended.
//! Each run is stored with the scan's position, from which a restart or an error continues.

use crate::index::{
    IndexState, Indexes, RowKey, ScanCheckpoint, define_key_table, define_run_table,
    name_key_table, name_run_table,
};
use crate::scanner::ScanPosition;
use coravel_types::NameKeyId;
use redb::{Error, ReadableTable, Table};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Bound;
use std::time::{Duration, Instant};

const MAX_BUFFER_SIZE: usize = if cfg!(test) { 1 << 19 } else { 64 << 20 };
/// A slow scan stores its buffer after this, which bounds the work that an interruption loses.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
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
    /// When the buffer was last empty.
    stored_at: Instant,
    /// The stored runs, and in the merge of a scan without any, the buffer.
    runs: Vec<Run>,
    /// The least unmerged key of each run, with the run's index. `None` before the merge.
    heap: Option<BinaryHeap<Reverse<(RowKey, usize)>>>,
    last_key: RowKey,
}

#[derive(Default)]
struct Run {
    keys: std::vec::IntoIter<RowKey>,
    /// That of `keys`. The chunk stays stored until all of them are merged.
    chunk_index: Option<u32>,
}

impl Run {
    /// The previous key must be merged in the transaction of `table`, or an earlier one.
    fn take_key(
        &mut self,
        index: usize,
        table: &mut Table<(u32, u32), Vec<&'static [u8]>>,
    ) -> Result<Option<Reverse<(RowKey, usize)>>, Error> {
        let run_index = index as u32;
        if self.keys.len() == 0 {
            if let Some(chunk_index) = self.chunk_index.take() {
                table.remove((run_index, chunk_index))?;
            }
            if let Some(row) = table.range((run_index, 0)..(run_index + 1, 0))?.next() {
                let (indexes, chunk) = row?;
                self.keys = Vec::from_iter(chunk.value().into_iter().map(RowKey::from)).into_iter();
                self.chunk_index = Some(indexes.value().1);
            }
        }
        Ok(self.keys.next().map(|key| Reverse((key, index))))
    }
}

impl Sorter {
    /// Continues after the checkpoint of `state`, if it has one.
    pub fn new(id: NameKeyId, state: IndexState) -> Self {
        let run_count = state.checkpoint.as_ref().map_or(0, |it| it.run_count);
        Self {
            id,
            state,
            buffer: Vec::new(),
            buffer_size: 0,
            stored_at: Instant::now(),
            runs: Vec::from_iter((0..run_count).map(|_| Run::default())),
            heap: None,
            last_key: RowKey::new(),
        }
    }

    pub fn get_state(&self) -> &IndexState {
        &self.state
    }

    /// `position` follows `keys`.
    pub fn add_keys(
        &mut self,
        indexes: &Indexes,
        keys: Vec<RowKey>,
        position: ScanPosition,
    ) -> Result<bool, Error> {
        let sizes = keys.iter().map(|key| key.capacity() + BUFFER_ENTRY_SIZE);
        self.buffer_size += sizes.sum::<usize>();
        self.buffer.extend(keys);
        // A merge that starts after a checkpoint must not be followed by more of the scan.
        let is_last_run = position.ranges.is_empty() && !self.runs.is_empty();
        if !is_last_run
            && self.buffer_size < MAX_BUFFER_SIZE
            && self.stored_at.elapsed() < CHECKPOINT_INTERVAL
        {
            return Ok(true);
        }
        self.buffer.sort_unstable();
        let run_index = self.runs.len() as u32;
        let checkpoint = ScanCheckpoint {
            ranges: position.ranges,
            run_count: run_index + 1,
        };
        let state = IndexState::create_unfinished(position.cursor, Some(checkpoint));
        let is_stored = indexes.write_index(self.id, Some(&self.state), &state, |writer| {
            let mut table = writer.open_table(define_run_table(&name_run_table(self.id)))?;
            let chunk_size = self.buffer.len().div_ceil(RUN_CHUNK_COUNT).max(1);
            for (chunk_index, keys) in (0..).zip(self.buffer.chunks(chunk_size)) {
                let keys = Vec::from_iter(keys.iter().map(Vec::as_slice));
                table.insert((run_index, chunk_index), keys)?;
            }
            Ok(())
        })?;
        indexes.flush_updates()?;
        let (name_key_id, key_count) = (self.id, self.buffer.len());
        tracing::info!(%name_key_id, run_index, key_count, "the scan has stored a checkpoint");
        self.runs.push(Run::default());
        self.buffer.clear();
        (self.state, self.buffer_size, self.stored_at) = (state, 0, Instant::now());
        Ok(is_stored)
    }

    /// Appends one transaction of keys to the index. Also returns false if none remains.
    pub fn merge_keys(&mut self, indexes: &Indexes) -> Result<bool, Error> {
        if self.runs.is_empty() {
            self.buffer.sort_unstable();
            self.runs.push(Run {
                keys: std::mem::take(&mut self.buffer).into_iter(),
                chunk_index: None,
            });
        }
        assert!(self.buffer.is_empty(), "the scan has not ended");
        let (is_first, heap) = (self.heap.is_none(), self.heap.get_or_insert_default());
        let is_stored = indexes.write_index(self.id, Some(&self.state), &self.state, |writer| {
            let mut run_table = writer.open_table(define_run_table(&name_run_table(self.id)))?;
            let mut key_table = writer.open_table(define_key_table(&name_key_table(self.id)))?;
            if is_first {
                for (index, run) in self.runs.iter_mut().enumerate() {
                    heap.extend(run.take_key(index, &mut run_table)?);
                }
                if let Some((key, _)) = key_table.last()? {
                    self.last_key = key.value().into();
                }
            }
            let mut cursor = key_table.upper_bound_mut(Bound::<&[u8]>::Unbounded)?;
            for _ in 0..TRANSACTION_KEY_COUNT {
                let Some(Reverse((key, index))) = heap.pop() else {
                    break;
                };
                heap.extend(self.runs[index].take_key(index, &mut run_table)?);
                if key > self.last_key {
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
    use crate::index::{KeyRange, build_row_key};
    use coravel_protocol::names::KeyKind;
    use redb::backends::InMemoryBackend;

    const ID: NameKeyId = NameKeyId([1; 16]);
    const KEY_COUNT: usize = 40_009;
    const PAGE_KEY_COUNT: usize = 1000;

    fn create_index() -> (Indexes, IndexState, Vec<RowKey>) {
        let state = IndexState::create_unfinished(IndexState::create_complete(0).cursor, None);
        let indexes = Indexes::open(InMemoryBackend::new()).unwrap();
        indexes.update_index(ID, None, &state, []).unwrap();
        let numbers = (0..KEY_COUNT + 100).map(|index| index * 7919 % KEY_COUNT);
        let keys =
            numbers.map(|key| build_row_key(KeyKind::Upload, format!("{key:05}").as_bytes()));
        (indexes, state, keys.collect())
    }

    /// Adds `keys[start..end]`. The position's `start_after` is the index of the next key.
    fn add_page(
        sorter: &mut Sorter,
        indexes: &Indexes,
        keys: &[RowKey],
        (start, end): (usize, usize),
    ) -> bool {
        let range = (end < keys.len()).then(|| KeyRange {
            kind: KeyKind::Upload,
            start_after: end.to_string(),
            end: None,
        });
        let position = ScanPosition {
            cursor: sorter.state.cursor,
            ranges: Vec::from_iter(range),
        };
        let page = keys[start..end.min(keys.len())].into();
        sorter.add_keys(indexes, page, position).unwrap()
    }

    fn check_keys(indexes: &Indexes) {
        let (reader, mut start) = (indexes.open_reader(ID).unwrap().unwrap(), String::new());
        for expected in (0..KEY_COUNT).map(|key| format!("{key:05}")) {
            let key = reader
                .find_next_key(start.as_bytes(), &KeyKind::ALL)
                .unwrap();
            assert_eq!(key.as_ref(), Some(&expected));
            start = expected + "\0";
        }
    }

    #[test]
    fn merged_runs_have_each_key_once_until_the_index_is_removed() {
        let (indexes, state, keys) = create_index();
        let mut sorter = Sorter::new(ID, state.clone());
        for start in (0..keys.len()).step_by(PAGE_KEY_COUNT) {
            let bounds = (start, start + PAGE_KEY_COUNT);
            assert!(add_page(&mut sorter, &indexes, &keys, bounds));
        }
        assert!(sorter.runs.len() >= 3);
        while sorter.merge_keys(&indexes).unwrap() {}
        check_keys(&indexes);

        indexes.remove_index(ID).unwrap();
        let mut sorter = Sorter::new(ID, state);
        assert!(!add_page(&mut sorter, &indexes, &keys, (0, keys.len())));
        assert!(!sorter.merge_keys(&indexes).unwrap());
        assert!(indexes.open_reader(ID).unwrap().is_none());
    }

    #[test]
    fn sort_ends_although_each_sorter_does_only_a_part() {
        const MAX_PAGE_COUNT: usize = 15;
        let (indexes, _, keys) = create_index();
        let is_complete = (0..10).any(|_| {
            let state = indexes.open_reader(ID).unwrap().unwrap().state;
            let start = state.checkpoint.as_ref().map_or(0, |checkpoint| {
                let range = checkpoint.ranges.first();
                range.map_or(keys.len(), |range| range.start_after.parse().unwrap())
            });
            let mut sorter = Sorter::new(ID, state);
            let starts = (start..keys.len()).step_by(PAGE_KEY_COUNT);
            for start in starts.take(MAX_PAGE_COUNT) {
                let bounds = (start, start + PAGE_KEY_COUNT);
                assert!(add_page(&mut sorter, &indexes, &keys, bounds));
            }
            start == keys.len() && !sorter.merge_keys(&indexes).unwrap()
        });
        assert!(is_complete);
        check_keys(&indexes);
    }
}
