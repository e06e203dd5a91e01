//! Reads and writes of several projections of one placement group.

use crate::{Corruption, ProjectionReader, ProjectionStore, StoreError, format};
use coravel_runtime::{Buffer, Priority};
use coravel_types::{
    BatchItem, GroupId, ProjectionDigests, ProjectionHeader, ProjectionVerifier, SegmentDescriptor,
    SegmentId, WorkClass,
};
use std::collections::VecDeque;

/// Opens the items of a batch in order.
pub struct BatchReader {
    store: ProjectionStore,
    segments: VecDeque<SegmentId>,
}

/// The memory of one projection that is being restored. The caller bounds the total size.
pub struct RecordBuffer {
    header: ProjectionHeader,
    blocks: Buffer,
    filled_stripe_count: usize,
    verifier: ProjectionVerifier,
}

/// A whole projection that matches the catalog's digest (I8).
pub struct VerifiedRecord {
    header: ProjectionHeader,
    digests: ProjectionDigests,
    blocks: Buffer,
}

impl ProjectionStore {
    /// Starts to read the stripes of `items`, at most `_read_ahead_size` bytes before their use.
    pub fn read_batch(
        &self,
        items: &[BatchItem],
        class: WorkClass,
        _read_ahead_size: usize,
    ) -> BatchReader {
        BatchReader {
            store: self.with_class(class),
            segments: items.iter().map(|item| item.segment.id).collect(),
        }
    }

    /// Allocates the memory of a projection. Fails if the disk cannot store it.
    pub fn create_record(&self, header: ProjectionHeader) -> Result<RecordBuffer, StoreError> {
        self.get_disk()
            .check_writable(format::get_file_size(header))?;
        Ok(RecordBuffer {
            header,
            blocks: Buffer::allocate(header.geometry.get_projection_size(header.slot)),
            filled_stripe_count: 0,
            verifier: ProjectionVerifier::new(header),
        })
    }

    /// Makes `records` durable, then visible, in place of any stored copies. After an error, any
    /// subset of them is stored.
    pub async fn append_batch(
        &self,
        group: GroupId,
        records: Vec<VerifiedRecord>,
        class: WorkClass,
    ) -> Result<(), StoreError> {
        let mut segments = records.iter().map(|record| record.header.segment);
        if let Some(segment) = segments.find(|segment| segment.group != group) {
            return Err(StoreError::InvalidArgument {
                reason: format!("segment {segment} is not in group {group}"),
            });
        }
        let store = self.with_class(class);
        for record in records {
            let mut writer = store.create_projection(record.header).await?;
            writer.append_blocks(record.blocks).await?;
            writer.commit(record.digests).await?;
        }
        Ok(())
    }

    fn with_class(&self, class: WorkClass) -> Self {
        self.with_priority(match class {
            WorkClass::Read | WorkClass::Upload => Priority::Foreground,
            WorkClass::Repair | WorkClass::Maintenance => Priority::Background,
        })
    }
}

impl BatchReader {
    /// Returns the next item's projection, or `None` after the last. An error concerns that item
    /// only. The caller compares the stored header with the item's (I5).
    pub async fn open_next(&mut self) -> Option<Result<ProjectionReader, StoreError>> {
        let segment = self.segments.pop_front()?;
        Some(self.store.open_projection(segment).await)
    }
}

impl RecordBuffer {
    /// Returns whether every block has been appended.
    pub fn is_complete(&self) -> bool {
        self.filled_stripe_count == self.header.geometry.get_stripe_count()
    }

    /// Copies one or more whole blocks, and calls `transform` on the copy of each with its stripe
    /// index.
    pub fn append_blocks(
        &mut self,
        blocks: &[u8],
        transform: impl FnMut(usize, &mut [u8]),
    ) -> Result<(), StoreError> {
        if let Some(unfilled) = self.get_unfilled_bytes().get_mut(..blocks.len()) {
            unfilled.copy_from_slice(blocks);
        }
        self.accept_blocks(blocks.len(), transform)
    }

    /// Returns the memory of the remaining blocks, for a caller that receives directly into it.
    pub fn get_unfilled_bytes(&mut self) -> &mut [u8] {
        let ProjectionHeader { slot, geometry, .. } = self.header;
        &mut self.blocks[geometry.get_block_offset(slot, self.filled_stripe_count)..]
    }

    /// Like `append_blocks`, for the first `size` bytes of `get_unfilled_bytes`.
    pub fn accept_blocks(
        &mut self,
        size: usize,
        mut transform: impl FnMut(usize, &mut [u8]),
    ) -> Result<(), StoreError> {
        let ProjectionHeader { slot, geometry, .. } = self.header;
        let first_stripe = self.filled_stripe_count;
        let stripes = (geometry.find_stripes(slot, first_stripe, size)).ok_or_else(|| {
            StoreError::InvalidArgument {
                reason: format!("{size} bytes from stripe {first_stripe} are not whole blocks"),
            }
        })?;
        let blocks = &mut self.blocks[geometry.get_block_offset(slot, first_stripe)..];
        self.filled_stripe_count = stripes.end;
        for (stripe_index, range) in geometry.locate_blocks(slot, stripes) {
            transform(stripe_index, &mut blocks[range.clone()]);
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
        if !self.is_complete() || !self.verifier.matches_descriptor(descriptor, &digests) {
            return Err(StoreError::Corrupt {
                segment: self.header.segment,
                cause: Corruption::Digest,
            });
        }
        Ok(VerifiedRecord {
            header: self.header,
            digests,
            blocks: self.blocks,
        })
    }
}

impl VerifiedRecord {
    pub fn get_header(&self) -> ProjectionHeader {
        self.header
    }
}
