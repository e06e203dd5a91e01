//! Assembles a projection in the memory from which it is written.

use crate::format::{self, Metadata};
use crate::record::Record;
use crate::{Corruption, StoreError};
use coravel_runtime::copy_bypassing_cache;
use coravel_types::{ProjectionDigests, ProjectionHeader, ProjectionVerifier, SegmentDescriptor};
use std::ops::Range;

/// A larger record has left the CPU's cache by the time it is written (journal/upload-cost.md).
const MAX_CACHED_RECORD_SIZE: u64 = 1 << 20;

/// A record whose blocks arrive in stripe order.
pub(crate) struct PartialRecord {
    pub header: ProjectionHeader,
    record: Record,
    /// One per appended block.
    block_checksums: Vec<u64>,
}

/// The memory of one projection that is being restored. The caller bounds the total size.
pub struct RecordBuffer {
    partial: PartialRecord,
    verifier: ProjectionVerifier,
}

/// A whole projection that matches the catalog's digest (I8).
pub struct VerifiedRecord {
    header: ProjectionHeader,
    pub(crate) record: Record,
}

/// Returns the stripes from `first_stripe` on whose blocks have `size` bytes.
pub(crate) fn find_stripes(
    header: ProjectionHeader,
    first_stripe: usize,
    size: usize,
) -> Result<Range<usize>, StoreError> {
    let stripes = header
        .geometry
        .find_stripes(header.slot, first_stripe, size);
    stripes.ok_or_else(|| StoreError::InvalidArgument {
        reason: format!("{size} bytes from stripe {first_stripe} are not whole blocks"),
    })
}

impl PartialRecord {
    pub fn new(header: ProjectionHeader) -> Self {
        Self {
            header,
            record: Record::allocate(header.segment, format::get_payload_size(header) as usize),
            block_checksums: Vec::with_capacity(header.geometry.get_stripe_count()),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.block_checksums.len() == self.header.geometry.get_stripe_count()
    }

    /// Returns the blocks that have been appended.
    pub fn get_blocks(&mut self) -> &[u8] {
        let range = format::locate_stripes(self.header, &(0..self.block_checksums.len()));
        &self.record.get_payload_mut()[range.start as usize..range.end as usize]
    }

    /// Copies each block and computes its checksum, while the block is in the CPU's cache.
    pub fn append_blocks(&mut self, blocks: &[u8]) -> Result<(), StoreError> {
        let (header, first_stripe) = (self.header, self.block_checksums.len());
        let stripes = find_stripes(header, first_stripe, blocks.len())?;
        let copy_block = if self.record.get_size() > MAX_CACHED_RECORD_SIZE {
            copy_bypassing_cache
        } else {
            <[u8]>::copy_from_slice
        };
        for (index, range) in header.geometry.locate_blocks(header.slot, stripes) {
            let block = &blocks[range];
            copy_block(&mut self.get_unwritten_bytes()[..block.len()], block);
            self.block_checksums
                .push(format::compute_block_checksum(header, index, block));
        }
        Ok(())
    }

    fn get_unwritten_bytes(&mut self) -> &mut [u8] {
        let offset = format::get_payload_offset(self.header, self.block_checksums.len());
        &mut self.record.get_payload_mut()[offset as usize..]
    }

    pub fn finish(mut self, digests: ProjectionDigests) -> Result<Record, StoreError> {
        let (actual, expected) = (
            self.block_checksums.len(),
            self.header.geometry.get_stripe_count(),
        );
        if actual != expected {
            return Err(StoreError::InvalidArgument {
                reason: format!("the projection has {actual} blocks, expected {expected}"),
            });
        }
        let metadata = Metadata {
            header: self.header,
            digests,
            block_checksums: self.block_checksums,
        };
        let bytes = metadata.to_bytes();
        self.record.get_payload_mut()[..bytes.len()].copy_from_slice(&bytes);
        Ok(self.record)
    }
}

impl RecordBuffer {
    pub(crate) fn new(header: ProjectionHeader) -> Self {
        Self {
            partial: PartialRecord::new(header),
            verifier: ProjectionVerifier::new(header),
        }
    }

    /// Returns whether every block has been appended.
    pub fn is_complete(&self) -> bool {
        self.partial.is_complete()
    }

    /// Copies one or more whole blocks.
    pub fn append_blocks(&mut self, blocks: &[u8]) -> Result<(), StoreError> {
        let (header, first_stripe) = (self.partial.header, self.partial.block_checksums.len());
        let stripes = find_stripes(header, first_stripe, blocks.len())?;
        for (_, range) in header.geometry.locate_blocks(header.slot, stripes) {
            self.partial.append_blocks(&blocks[range.clone()])?;
            self.verifier.add_block(&blocks[range]);
        }
        Ok(())
    }

    /// Fails with `Corruption::Digest` unless the blocks are the whole projection of `descriptor`.
    pub fn verify(
        self,
        descriptor: &SegmentDescriptor,
        digests: ProjectionDigests,
    ) -> Result<VerifiedRecord, StoreError> {
        let header = self.partial.header;
        if !self.is_complete() || !self.verifier.matches_descriptor(descriptor, &digests) {
            return Err(StoreError::Corrupt {
                segment: header.segment,
                cause: Corruption::Digest,
            });
        }
        let record = self.partial.finish(digests)?;
        Ok(VerifiedRecord { header, record })
    }
}

impl VerifiedRecord {
    pub fn get_header(&self) -> ProjectionHeader {
        self.header
    }
}
