//! The checksum blocks. Each stays in memory after its first use: 0.1% of the file in all.

use super::{BLOCK_SIZE, BackendResult, get_extent_offset};
use parking_lot::Mutex;
use redb::StorageBackend;
use std::collections::{BTreeMap, BTreeSet};

/// A little-endian CRC-32C.
pub type Checksum = [u8; 4];

pub const PAGES_PER_EXTENT: u64 = (BLOCK_SIZE / size_of::<Checksum>()) as u64;

pub fn compute_checksum(position: u64, bytes: &[u8]) -> Checksum {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    digest.update(&position.to_le_bytes());
    digest.update(bytes);
    (digest.finalize() as u32).to_le_bytes()
}

#[derive(Debug, Default)]
pub struct ChecksumTable(Mutex<Blocks>);

#[derive(Debug, Default)]
struct Blocks {
    by_extent: BTreeMap<u64, Vec<Checksum>>,
    changed_extents: BTreeSet<u64>,
    /// By extent, one bit for each page that this process has read or written.
    used_pages: BTreeMap<u64, [u8; PAGES_PER_EXTENT as usize / 8]>,
}

/// Returns the index of the page's byte in its extent's bitmap, and its bit.
fn locate_bit(page_index: u64) -> (usize, u8) {
    (
        (page_index % PAGES_PER_EXTENT / 8) as usize,
        1 << (page_index % 8),
    )
}

impl ChecksumTable {
    pub fn get_checksum(
        &self,
        file: &impl StorageBackend,
        page_index: u64,
    ) -> BackendResult<Checksum> {
        self.access_checksum(file, page_index, |checksum, _| *checksum)
    }

    /// The change reaches `file` at the next `write_changed_blocks`.
    pub fn set_checksum(
        &self,
        file: &impl StorageBackend,
        page_index: u64,
        new_checksum: Checksum,
    ) -> BackendResult<()> {
        self.access_checksum(file, page_index, |checksum, changed_extents| {
            *checksum = new_checksum;
            changed_extents.insert(page_index / PAGES_PER_EXTENT);
        })
    }

    fn access_checksum<T>(
        &self,
        file: &impl StorageBackend,
        page_index: u64,
        access: impl FnOnce(&mut Checksum, &mut BTreeSet<u64>) -> T,
    ) -> BackendResult<T> {
        let extent_index = page_index / PAGES_PER_EXTENT;
        let mut guard = self.0.lock();
        let mut stored_block = Vec::new();
        if !guard.by_extent.contains_key(&extent_index) {
            // Other pages must not wait for this read.
            drop(guard);
            stored_block.resize(PAGES_PER_EXTENT as usize, Checksum::default());
            file.read(
                get_extent_offset(extent_index),
                stored_block.as_flattened_mut(),
            )?;
            guard = self.0.lock();
        }
        let blocks = &mut *guard;
        let (byte_index, bit) = locate_bit(page_index);
        blocks.used_pages.entry(extent_index).or_insert([0; _])[byte_index] |= bit;
        let block = blocks.by_extent.entry(extent_index).or_insert(stored_block);
        let checksum = &mut block[(page_index % PAGES_PER_EXTENT) as usize];
        Ok(access(checksum, &mut blocks.changed_extents))
    }

    /// Returns the first extent from `min_index` on of which this process has used a page.
    pub fn find_loaded_extent(&self, min_index: u64) -> Option<u64> {
        let blocks = self.0.lock();
        blocks
            .by_extent
            .range(min_index..)
            .next()
            .map(|(&index, _)| index)
    }

    /// If this process has used the page, returns its checksum and whether the file has that.
    pub fn find_used_checksum(&self, page_index: u64) -> Option<(Checksum, bool)> {
        let (blocks, extent_index) = (self.0.lock(), page_index / PAGES_PER_EXTENT);
        let (byte_index, bit) = locate_bit(page_index);
        let is_used = blocks.used_pages.get(&extent_index)?[byte_index] & bit != 0;
        let checksum = blocks.by_extent[&extent_index][(page_index % PAGES_PER_EXTENT) as usize];
        is_used.then(|| (checksum, !blocks.changed_extents.contains(&extent_index)))
    }

    /// A torn write of a block is harmless: the checksums of durable pages are the same in the old
    /// and the new block.
    pub fn write_changed_blocks(&self, file: &impl StorageBackend) -> BackendResult<()> {
        let changed_extents = std::mem::take(&mut self.0.lock().changed_extents);
        for extent_index in changed_extents {
            let block = self.0.lock().by_extent[&extent_index].clone();
            file.write(get_extent_offset(extent_index), block.as_flattened())?;
        }
        Ok(())
    }

    pub fn discard_extents_beyond(&self, page_count: u64) {
        let extent_count = page_count.div_ceil(PAGES_PER_EXTENT);
        let mut blocks = self.0.lock();
        blocks.by_extent.split_off(&extent_count);
        blocks.changed_extents.split_off(&extent_count);
        blocks.used_pages.split_off(&extent_count);
        if let Some(bitmap) = blocks.used_pages.get_mut(&(page_count / PAGES_PER_EXTENT)) {
            for (byte_index, bit) in (page_count..extent_count * PAGES_PER_EXTENT).map(locate_bit) {
                bitmap[byte_index] &= !bit;
            }
        }
    }
}
