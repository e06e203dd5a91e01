//! Verifies the state file as the device has it, past redb's cache and the kernel's.
//!
//! A free page can have a wrong checksum after a crash, so only the pages that this process has
//! read or written are verified. After a scrub of the rows, those include every page in use.

use super::checksums::{Checksum, PAGES_PER_EXTENT, compute_checksum};
use super::header::HEADER_BLOCK_COUNT;
use super::{BLOCK_SIZE, BLOCKS_PER_EXTENT, Integrity, get_extent_offset, get_page_offset};
use crate::error::StateResult;
use crate::fault::StorageFault;
use rustix::fs::OFlags;
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::ops::ControlFlow;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

pub struct DeviceScrubber {
    file: File,
    integrity: Arc<Integrity>,
}

impl DeviceScrubber {
    pub(super) fn open(path: &Path, integrity: Arc<Integrity>) -> io::Result<Self> {
        let flags = OFlags::DIRECT.bits() as i32;
        let file = match File::options().read(true).custom_flags(flags).open(path) {
            // Such as tmpfs before Linux 6.6, which has no device behind its cache.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => File::open(path)?,
            result => result?,
        };
        Ok(Self { file, integrity })
    }

    pub fn count_extents(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len() / (BLOCKS_PER_EXTENT * BLOCK_SIZE as u64))
    }

    /// Verifies the first extent in use from `extent_index` on, and returns the index after it.
    /// After the last extent it verifies the headers, and returns `Break`.
    pub fn scrub_extent(&self, extent_index: u64) -> StateResult<ControlFlow<(), u64>> {
        let Some(extent_index) = self.integrity.checksums.find_loaded_extent(extent_index) else {
            self.check_headers()?;
            return Ok(ControlFlow::Break(()));
        };
        let offset = get_extent_offset(extent_index);
        let extent = self.read_blocks(offset, BLOCKS_PER_EXTENT)?;
        let (checksum_block, pages) = extent.get_bytes().split_at(BLOCK_SIZE);
        let first_index = extent_index * PAGES_PER_EXTENT;
        for (page_index, page) in (first_index..).zip(pages.chunks(BLOCK_SIZE)) {
            if !self.is_page_intact(page_index, page, checksum_block) {
                self.check_page_exclusively(page_index)?;
            }
        }
        Ok(ControlFlow::Continue(extent_index + 1))
    }

    fn is_page_intact(&self, page_index: u64, page: &[u8], checksum_block: &[u8]) -> bool {
        let Some((expected, is_stored)) = self.integrity.checksums.find_used_checksum(page_index)
        else {
            return true;
        };
        let (stored, _): (&[Checksum], _) = checksum_block.as_chunks();
        compute_checksum(page_index, page) == expected
            && (!is_stored || stored[(page_index % PAGES_PER_EXTENT) as usize] == expected)
    }

    /// Tells corruption from a concurrent write.
    fn check_page_exclusively(&self, page_index: u64) -> StateResult<()> {
        let _guard = self.integrity.write_lock.write();
        let offset = get_page_offset(page_index);
        let page = self.read_blocks(offset, 1)?;
        let checksum_block =
            self.read_blocks(get_extent_offset(page_index / PAGES_PER_EXTENT), 1)?;
        if self.is_page_intact(page_index, page.get_bytes(), checksum_block.get_bytes()) {
            return Ok(());
        }
        self.report_corruption(format!(
            "the page at offset {offset} of the state file fails its checksum on the device"
        ))
    }

    fn check_headers(&self) -> StateResult<()> {
        let _guard = self.integrity.write_lock.write();
        let blocks = self.read_blocks(0, HEADER_BLOCK_COUNT)?;
        if self.integrity.header.has_current_copy(blocks.get_bytes()) {
            return Ok(());
        }
        self.report_corruption("the device has no current header of the state file".into())
    }

    fn report_corruption(&self, reason: String) -> StateResult<()> {
        Err(self
            .integrity
            .faults
            .record_fault(StorageFault::Corrupt(reason))
            .into())
    }

    /// Blocks beyond the end of the file are zeros.
    fn read_blocks(&self, offset: u64, block_count: u64) -> StateResult<AlignedBuffer> {
        let mut buffer = AlignedBuffer::new(block_count as usize * BLOCK_SIZE);
        let mut read_size = 0;
        while read_size < buffer.get_bytes().len() {
            let output = &mut buffer.bytes[buffer.start + read_size..];
            match self.file.read_at(output, offset + read_size as u64) {
                Ok(0) => break,
                Ok(size) => read_size += size,
                Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => self
                    .report_corruption(format!(
                        "the device cannot read the state file at offset {offset}: {error}"
                    ))?,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(buffer)
    }
}

/// `O_DIRECT` needs an address that is a multiple of the device's block size.
struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    fn new(size: usize) -> Self {
        let mut bytes = vec![0; size + BLOCK_SIZE];
        let start = bytes.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
        bytes.truncate(start + size);
        Self { bytes, start }
    }

    fn get_bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}
