//! What a simulated file holds: for readers, and after a power loss.

use crate::{BLOCK_SIZE, Metadata};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const SECTOR_SIZE: usize = 512;
const BLOCK_LENGTH: usize = BLOCK_SIZE as usize;
static ZEROS: [u8; BLOCK_LENGTH] = [0; BLOCK_LENGTH];

/// `start` and the ranges are block indexes, and `size` is in bytes.
#[derive(Clone)]
pub(super) enum Change {
    Write { start: u64, blocks: Vec<Bytes> },
    Preallocate(Range<u64>),
    PunchHole(Range<u64>),
    SetSize { size: u64 },
}

impl Change {
    /// Copies `parts`, so that the file holds no buffer of the caller's pool.
    pub fn copy_write(offset: u64, parts: &[Bytes]) -> Self {
        let blocks = parts.iter().flat_map(|part| part.chunks(BLOCK_LENGTH));
        Self::Write {
            start: offset / BLOCK_SIZE,
            blocks: blocks.map(copy_block).collect(),
        }
    }
}

fn copy_block(bytes: &[u8]) -> Bytes {
    if bytes == ZEROS {
        Bytes::from_static(&ZEROS)
    } else {
        Bytes::copy_from_slice(bytes)
    }
}

pub(super) fn convert_to_blocks(range: Range<u64>) -> Range<u64> {
    range.start / BLOCK_SIZE..range.end.div_ceil(BLOCK_SIZE)
}

/// Returns the probability with which each unsynced change survives one failure. The extremes make
/// the outcomes "none" and "all" likely however many changes there are.
pub(super) fn sample_survival_probability(random: &mut StdRng) -> f64 {
    [0.0, 0.5, 0.5, 0.9, 1.0][random.random_range(0..5)]
}

#[derive(Clone, Default)]
struct Contents {
    size: u64,
    /// `None` is a preallocated block. Bytes past `size` are zeros.
    blocks: BTreeMap<u64, Option<Bytes>>,
}

impl Contents {
    fn get_block(&self, index: u64) -> &[u8] {
        self.blocks
            .get(&index)
            .and_then(Option::as_deref)
            .unwrap_or(&ZEROS)
    }

    fn modify_block(&mut self, index: u64, modify: impl FnOnce(&mut [u8])) {
        let mut block = self.get_block(index).to_vec();
        modify(&mut block);
        self.blocks.insert(index, Some(copy_block(&block)));
    }

    fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Write { start, blocks } => {
                self.blocks
                    .extend((*start..).zip(blocks.iter().cloned().map(Some)));
                self.size = self.size.max((start + blocks.len() as u64) * BLOCK_SIZE);
            }
            Change::Preallocate(range) => {
                for index in range.clone() {
                    self.blocks.entry(index).or_default();
                }
                self.size = self.size.max(range.end * BLOCK_SIZE);
            }
            Change::PunchHole(range) => self
                .blocks
                .extract_if(range.clone(), |_, _| true)
                .for_each(drop),
            &Change::SetSize { size } => {
                self.size = size;
                self.blocks.split_off(&size.div_ceil(BLOCK_SIZE));
                if let Some(Some(_)) = self.blocks.get(&(size / BLOCK_SIZE)) {
                    self.modify_block(size / BLOCK_SIZE, |block| {
                        block[(size % BLOCK_SIZE) as usize..].fill(0)
                    });
                }
            }
        }
    }

    /// Returns a change that has a random part of the effect of `change`.
    fn tear_change(&self, change: Change, random: &mut StdRng) -> Option<Change> {
        match change {
            Change::Write { start, blocks } => Some(self.tear_write(start, blocks, random)),
            Change::PunchHole(range) => {
                let split_index = random.random_range(range.start..=range.end);
                let parts = [range.start..split_index, split_index..range.end];
                Some(Change::PunchHole(parts[random.random_range(0..2)].clone()))
            }
            Change::Preallocate(_) | Change::SetSize { .. } => None,
        }
    }

    /// Keeps a prefix of the sectors, a suffix, all but one, or a random half.
    fn tear_write(&self, start: u64, mut blocks: Vec<Bytes>, random: &mut StdRng) -> Change {
        let sectors_per_block = BLOCK_LENGTH / SECTOR_SIZE;
        let split_index = random.random_range(0..blocks.len() * sectors_per_block);
        let pattern = random.random_range(0..4);
        for (block_index, block) in blocks.iter_mut().enumerate() {
            let mut merged = self.get_block(start + block_index as u64).to_vec();
            let sectors = merged
                .chunks_mut(SECTOR_SIZE)
                .zip(block.chunks(SECTOR_SIZE));
            for (sector_index, (old, new)) in (block_index * sectors_per_block..).zip(sectors) {
                let is_written = match pattern {
                    0 => sector_index < split_index,
                    1 => sector_index > split_index,
                    2 => sector_index != split_index,
                    _ => random.random(),
                };
                if is_written {
                    old.copy_from_slice(new);
                }
            }
            *block = copy_block(&merged);
        }
        // The file's size may cover only the part that was written.
        if pattern == 0 && random.random() {
            blocks.truncate(split_index / sectors_per_block + 1);
        }
        Change::Write { start, blocks }
    }
}

/// What the medium holds of a file. It lives while a durable name may refer to it.
#[derive(Clone, Default)]
pub(super) struct StoredFile {
    pub mode: Option<u32>,
    pub unwritable_blocks: BTreeSet<u64>,
    durable: Contents,
    unsynced: Vec<Change>,
    unreadable_blocks: BTreeSet<u64>,
}

impl StoredFile {
    /// Makes each unsynced change durable with `survival_probability`, and tears or forgets the
    /// others. Every sector ends up with its durable value or that of any unsynced write, so this
    /// also covers each order in which the device could have written them.
    pub fn persist_unsynced(&mut self, survival_probability: f64, random: &mut StdRng) {
        for change in std::mem::take(&mut self.unsynced) {
            let survivor = if random.random_bool(survival_probability) {
                Some(change)
            } else if survival_probability > 0.0 && random.random() {
                self.durable.tear_change(change, random)
            } else {
                None
            };
            if let Some(change) = survivor {
                self.durable.apply_change(&change);
            }
        }
    }
}

/// A file as readers see it. It holds its space while it has a name or is open.
pub(super) struct LiveFile {
    pub inode: u64,
    pub stored: Arc<Mutex<StoredFile>>,
    contents: Mutex<Contents>,
    /// The page cache, by block index. A fault of the medium does not change it.
    pub cached_blocks: Mutex<BTreeMap<u64, Vec<u8>>>,
    /// Of the whole disk.
    used_block_count: Arc<AtomicU64>,
}

impl LiveFile {
    pub fn load(
        inode: u64,
        stored: Arc<Mutex<StoredFile>>,
        used_block_count: Arc<AtomicU64>,
    ) -> Arc<Self> {
        let contents = stored.lock().durable.clone();
        Self::new(inode, stored, contents, used_block_count)
    }

    fn new(
        inode: u64,
        stored: Arc<Mutex<StoredFile>>,
        contents: Contents,
        used_block_count: Arc<AtomicU64>,
    ) -> Arc<Self> {
        used_block_count.fetch_add(contents.blocks.len() as u64, Relaxed);
        Arc::new(Self {
            inode,
            stored,
            contents: Mutex::new(contents),
            cached_blocks: Mutex::default(),
            used_block_count,
        })
    }

    /// `stored` is a copy of this file's, on the disk that `used_block_count` belongs to.
    pub fn copy_file(
        &self,
        stored: Arc<Mutex<StoredFile>>,
        used_block_count: Arc<AtomicU64>,
    ) -> Arc<Self> {
        let contents = self.contents.lock().clone();
        Self::new(self.inode, stored, contents, used_block_count)
    }

    /// Returns the number of blocks that `change` would allocate.
    pub fn count_new_blocks(&self, change: &Change) -> u64 {
        let range = match change {
            Change::Write { start, blocks } => *start..start + blocks.len() as u64,
            Change::Preallocate(range) => range.clone(),
            Change::PunchHole(_) | Change::SetSize { .. } => return 0,
        };
        range.end - range.start - self.contents.lock().blocks.range(range).count() as u64
    }

    pub fn apply_change(&self, change: Change) {
        let (mut contents, mut stored) = (self.contents.lock(), self.stored.lock());
        self.used_block_count
            .fetch_sub(contents.blocks.len() as u64, Relaxed);
        contents.apply_change(&change);
        self.used_block_count
            .fetch_add(contents.blocks.len() as u64, Relaxed);
        let replaced = match &change {
            Change::Write { start, blocks } => *start..start + blocks.len() as u64,
            Change::Preallocate(_) => 0..0,
            Change::PunchHole(range) => range.clone(),
            Change::SetSize { size } => size.div_ceil(BLOCK_SIZE)..u64::MAX,
        };
        stored
            .unreadable_blocks
            .retain(|index| !replaced.contains(index));
        stored.unsynced.push(change);
        self.evict_blocks(replaced);
    }

    pub fn evict_blocks(&self, indexes: Range<u64>) {
        let mut cached_blocks = self.cached_blocks.lock();
        cached_blocks
            .extract_if(indexes, |_, _| true)
            .for_each(drop);
    }

    pub fn apply_torn_change(&self, change: Change, random: &mut StdRng) {
        let part = self.contents.lock().tear_change(change, random);
        if let Some(part) = part {
            self.apply_change(part);
        }
    }

    pub fn read_blocks(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let contents = self.contents.lock();
        let size = contents
            .size
            .saturating_sub(offset)
            .min(buffer.len() as u64);
        let indexes = convert_to_blocks(offset..offset + size);
        if self
            .stored
            .lock()
            .unreadable_blocks
            .range(indexes.clone())
            .next()
            .is_some()
        {
            return Err(Errno::IO.into());
        }
        for (index, block) in indexes.zip(buffer.chunks_mut(BLOCK_LENGTH)) {
            block.copy_from_slice(contents.get_block(index));
        }
        Ok(size as usize)
    }

    pub fn find_data(&self, offset: u64) -> Option<Range<u64>> {
        let contents = self.contents.lock();
        let blocks = contents.blocks.range(offset / BLOCK_SIZE..);
        let mut written = blocks
            .filter(|(_, block)| block.is_some())
            .map(|(index, _)| *index);
        let start = written.next()?;
        let run_length = written
            .zip(start + 1..)
            .take_while(|(index, expected)| index == expected)
            .count() as u64
            + 1;
        let range =
            offset.max(start * BLOCK_SIZE)..contents.size.min((start + run_length) * BLOCK_SIZE);
        (!range.is_empty()).then_some(range)
    }

    pub fn get_metadata(&self) -> Metadata {
        let contents = self.contents.lock();
        Metadata {
            size: contents.size,
            allocated_size: contents.blocks.len() as u64 * BLOCK_SIZE,
            is_directory: false,
            mode: self.stored.lock().mode.unwrap_or(0o600),
            device: 0,
            inode: self.inode,
            created: None,
        }
    }

    pub fn corrupt_byte(&self, offset: u64) -> io::Result<()> {
        let (mut contents, mut stored) = (self.contents.lock(), self.stored.lock());
        if offset >= contents.size {
            let message = format!(
                "offset {offset} is past the file's size of {}",
                contents.size
            );
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        let (index, byte_index) = (offset / BLOCK_SIZE, (offset % BLOCK_SIZE) as usize);
        let is_hole = !contents.blocks.contains_key(&index);
        self.used_block_count.fetch_add(is_hole.into(), Relaxed);
        contents.modify_block(index, |block| block[byte_index] ^= 0xff);
        let value = contents.get_block(index)[byte_index];
        if offset < stored.durable.size {
            stored
                .durable
                .modify_block(index, |block| block[byte_index] = value);
        }
        for change in &mut stored.unsynced {
            if let Change::Write { start, blocks } = change
                && let Some(block) = index
                    .checked_sub(*start)
                    .and_then(|index| blocks.get_mut(index as usize))
            {
                let mut bytes = block.to_vec();
                bytes[byte_index] = value;
                *block = bytes.into();
            }
        }
        Ok(())
    }

    pub fn set_readable(&self) {
        self.stored.lock().unreadable_blocks.clear();
    }

    pub fn set_unreadable(&self, range: Range<u64>) {
        self.stored
            .lock()
            .unreadable_blocks
            .extend(convert_to_blocks(range));
    }
}

impl Drop for LiveFile {
    fn drop(&mut self) {
        let block_count = self.contents.get_mut().blocks.len() as u64;
        self.used_block_count.fetch_sub(block_count, Relaxed);
    }
}
