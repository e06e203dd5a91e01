//! Uploads. Each is collected whole, so that a slow one never holds its group's tail.

use crate::format::{self, compute_checksum};
use crate::group::ExistingCopy;
use crate::record::{SECRET_SIZE, get_record_size};
use crate::record_buffer::{PartialRecord, find_stripes};
use crate::store::acquire_bytes;
use crate::{ProjectionStore, StoreError};
use coravel_disk::{BLOCK_SIZE, DiskFile};
use coravel_runtime::Buffer;
use coravel_types::{ProjectionDigests, ProjectionHeader, SegmentDescriptor, WorkClass};
use std::io;
use std::ops::Range;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

/// An older upload moves to a temporary file while half of the memory is in use.
const MAX_BUFFERED_DURATION: Duration = Duration::from_secs(2);

/// A projection that is not visible yet. Dropping it discards the data.
pub struct ProjectionWriter {
    store: ProjectionStore,
    header: ProjectionHeader,
    stripe_count: usize,
    started_at: Instant,
    /// `None` after an append failed or was cancelled.
    storage: Option<Storage>,
}

enum Storage {
    Memory(PartialRecord, OwnedSemaphorePermit),
    File(SpillFile),
}

/// Holds the blocks of an upload for which there is no memory.
struct SpillFile {
    file: DiskFile,
    /// The start of the first piece, which has the key stripe. The file has zeros instead, because
    /// nothing overwrites its blocks when the projection is erased.
    secret_prefix: Vec<u8>,
    /// The range and the checksum of each write.
    pieces: Vec<(Range<u64>, u64)>,
}

impl ProjectionStore {
    /// Starts an upload. The first one binds the disk to its slot.
    pub async fn create_projection(
        &self,
        header: ProjectionHeader,
    ) -> Result<ProjectionWriter, StoreError> {
        let store = self.with_class(self.class.max(WorkClass::Upload));
        let size = get_record_size(format::get_payload_size(header));
        store.get_volume().check_writable(size)?;
        store.bind_slot(header.slot).await?;
        let storage = match acquire_bytes(&store.shared.upload_budget, size) {
            Some(permit) => Storage::Memory(PartialRecord::new(header), permit),
            None => Storage::File(SpillFile::create(&store).await?),
        };
        Ok(ProjectionWriter {
            store,
            header,
            stripe_count: 0,
            started_at: Instant::now(),
            storage: Some(storage),
        })
    }
}

impl ProjectionWriter {
    /// Returns whether every block has been appended.
    pub fn is_complete(&self) -> bool {
        self.storage.is_some() && self.stripe_count == self.header.geometry.get_stripe_count()
    }

    /// Appends one or more whole blocks. After an error or a cancellation, every call fails.
    pub async fn append_blocks(&mut self, blocks: Buffer) -> Result<(), StoreError> {
        let mut storage = self.take_storage()?;
        self.stripe_count = find_stripes(self.header, self.stripe_count, blocks.len())?.end;
        match &mut storage {
            Storage::File(file) => file.append_piece(&self.store, &blocks).await?,
            Storage::Memory(record, _) => {
                record.append_blocks(&blocks)?;
                if !record.is_complete() && self.must_release_memory() {
                    let mut file = SpillFile::create(&self.store).await?;
                    file.append_piece(&self.store, record.get_blocks()).await?;
                    storage = Storage::File(file);
                }
            }
        }
        self.storage = Some(storage);
        Ok(())
    }

    /// Makes the projection durable, then visible. An upload is unverified, so an existing copy is
    /// kept, and the call succeeds only if that copy is intact and has the same digests.
    pub async fn commit_if_absent(mut self, digests: ProjectionDigests) -> Result<(), StoreError> {
        let storage = self.take_storage()?;
        let Self { store, header, .. } = self;
        let (record, permit) = match storage {
            Storage::Memory(record, permit) => (record, permit),
            Storage::File(file) => file.read_record(&store, header).await?,
        };
        let (segment, record) = (header.segment, record.finish(digests)?);
        store.get_volume().check_writable(record.get_size())?;
        let group = store.load_group(segment.group).await?;
        if group
            .append_records(vec![record], ExistingCopy::Keep, store.class)
            .await?
        {
            return Ok(());
        }
        drop(permit);
        let existing = store.open_projection(segment).await?;
        if (existing.get_header(), existing.get_digests()) != (header, digests) {
            return Err(StoreError::Conflict { segment });
        }
        let descriptor = SegmentDescriptor {
            id: segment,
            geometry: header.geometry,
            digest_root: digests.compute_root(),
        };
        existing.verify_digest(descriptor).await
    }

    fn must_release_memory(&self) -> bool {
        let free_size = self.store.shared.upload_budget.available_permits();
        free_size < self.store.get_volume().limits.upload_buffer_size / 2
            && self.started_at.elapsed() > MAX_BUFFERED_DURATION
    }

    fn take_storage(&mut self) -> Result<Storage, StoreError> {
        self.storage
            .take()
            .ok_or_else(|| StoreError::InvalidArgument {
                reason: "an earlier append to this projection failed or was cancelled".into(),
            })
    }
}

impl SpillFile {
    async fn create(store: &ProjectionStore) -> Result<Self, StoreError> {
        let volume = store.get_volume();
        let file = volume.disk.create_unnamed_file(store.class).await;
        Ok(Self {
            file: file.map_err(|error| volume.record_write_error(error))?,
            secret_prefix: Vec::new(),
            pieces: Vec::new(),
        })
    }

    async fn append_piece(
        &mut self,
        store: &ProjectionStore,
        blocks: &[u8],
    ) -> Result<(), StoreError> {
        let end = self.pieces.last().map_or(0, |(range, _)| range.end);
        let offset = end.next_multiple_of(BLOCK_SIZE);
        let mut buffer =
            Buffer::allocate_page_aligned(blocks.len().next_multiple_of(BLOCK_SIZE as usize));
        let (contents, padding) = buffer.split_at_mut(blocks.len());
        contents.copy_from_slice(blocks);
        padding.fill(0);
        if offset == 0 {
            self.secret_prefix = blocks[..blocks.len().min(SECRET_SIZE as usize)].to_vec();
            contents[..self.secret_prefix.len()].fill(0);
        }
        let parts = vec![buffer.into_bytes()];
        let result = self.file.write_blocks(store.class, offset, parts).await;
        result.map_err(|error| store.get_volume().record_write_error(error))?;
        self.pieces.push((
            offset..offset + blocks.len() as u64,
            compute_checksum(blocks),
        ));
        Ok(())
    }

    /// Waits for memory that no client can hold, so the wait depends only on the disk.
    async fn read_record(
        self,
        store: &ProjectionStore,
        header: ProjectionHeader,
    ) -> Result<(PartialRecord, OwnedSemaphorePermit), StoreError> {
        let permit = store.shared.spill_permits.clone().acquire_owned().await;
        let permit = permit.expect("the semaphore is never closed");
        let end = self.pieces.last().map_or(0, |(range, _)| range.end);
        let mut bytes = self.file.read_range(store.class, 0..end).await?;
        if let Some(prefix) = bytes.get_mut(..self.secret_prefix.len()) {
            prefix.copy_from_slice(&self.secret_prefix);
        }
        let mut record = PartialRecord::new(header);
        for (range, checksum) in self.pieces {
            let blocks = bytes
                .get(range.start as usize..range.end as usize)
                .filter(|blocks| compute_checksum(blocks) == checksum)
                .ok_or_else(|| io::Error::other("the upload's temporary file is corrupt"))?;
            record.append_blocks(blocks)?;
        }
        Ok((record, permit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::open_simulated_store;
    use coravel_disk::SimulatedDisk;

    #[tokio::test]
    async fn spill_file_does_not_hold_the_key_stripe() {
        let store = open_simulated_store(&SimulatedDisk::new(1, Default::default())).await;
        let mut spill = SpillFile::create(&store).await.unwrap();
        let blocks = [1, 2].map(|byte| vec![byte; SECRET_SIZE as usize]).concat();
        spill.append_piece(&store, &blocks).await.unwrap();
        let contents = spill
            .file
            .read_range(store.class, 0..1 << 20)
            .await
            .unwrap();
        assert!(contents.contains(&2) && !contents.contains(&1));
    }
}
