//! Writing and committing one projection.

use crate::disk::Disk;
use crate::format::{self, Metadata};
use crate::group::ExistingFile;
use crate::{ProjectionStore, StoreError};
use coravel_runtime::Buffer;
use coravel_types::{ProjectionDigests, ProjectionHeader, SegmentDescriptor};
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};

/// Blocks stay in memory until they reach this size, so a small projection takes one write.
const MIN_WRITE_SIZE: usize = 96 << 10;

/// A projection that is not visible yet. Dropping it discards the data.
pub struct ProjectionWriter {
    store: ProjectionStore,
    /// `None` after a write failed or was cancelled.
    draft: Option<Draft>,
}

struct Draft {
    header: ProjectionHeader,
    /// One per appended block.
    block_checksums: Vec<u64>,
    /// Created by the first write.
    file: Option<File>,
    /// The blocks from `written_stripe_count` on.
    unwritten_blocks: Vec<Buffer>,
    written_stripe_count: usize,
}

impl ProjectionStore {
    /// Starts a projection. The first one binds the disk to its slot.
    pub async fn create_projection(
        &self,
        header: ProjectionHeader,
    ) -> Result<ProjectionWriter, StoreError> {
        self.get_disk()
            .check_writable(format::get_file_size(header))?;
        self.bind_slot(header.slot).await?;
        Ok(ProjectionWriter {
            store: self.clone(),
            draft: Some(Draft {
                header,
                block_checksums: Vec::with_capacity(header.geometry.get_stripe_count()),
                file: None,
                unwritten_blocks: Vec::new(),
                written_stripe_count: 0,
            }),
        })
    }
}

impl ProjectionWriter {
    /// Returns whether every block has been appended.
    pub fn is_complete(&self) -> bool {
        self.draft.as_ref().is_some_and(Draft::is_complete)
    }

    /// Appends one or more whole blocks. After an error or a cancellation, every call fails.
    pub async fn append_blocks(&mut self, blocks: Buffer) -> Result<(), StoreError> {
        let mut draft = self.take_draft()?;
        draft.add_blocks(blocks)?;
        if draft.is_write_due() {
            let write = move |disk: &Disk| match draft.write_blocks(disk, &[]) {
                Ok(file) => Ok(Draft {
                    file: Some(file),
                    ..draft
                }),
                Err(error) => Err(disk.record_write_error(error)),
            };
            draft = self.store.run_blocking(write).await?;
        }
        self.draft = Some(draft);
        Ok(())
    }

    /// Makes the projection durable, then visible. It atomically replaces an existing file, so
    /// the caller must have verified the blocks and `digests` against the catalog (I8).
    pub async fn commit(mut self, digests: ProjectionDigests) -> Result<(), StoreError> {
        self.commit_draft(digests, ExistingFile::Replace).await?;
        Ok(())
    }

    /// Like `commit`, for an upload, which is unverified. An existing file is kept, and the
    /// call succeeds only if that file is intact and has the same digests.
    pub async fn commit_if_absent(mut self, digests: ProjectionDigests) -> Result<(), StoreError> {
        let Some(header) = self.commit_draft(digests, ExistingFile::Keep).await? else {
            return Ok(());
        };
        let segment = header.segment;
        let existing = self.store.open_projection(segment).await?;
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

    /// Returns the draft's header if an existing file was kept in its place.
    async fn commit_draft(
        &mut self,
        digests: ProjectionDigests,
        existing: ExistingFile,
    ) -> Result<Option<ProjectionHeader>, StoreError> {
        let draft = self.take_draft()?;
        let header = draft.header;
        if !draft.is_complete() {
            let (actual, expected) = (
                draft.block_checksums.len(),
                header.geometry.get_stripe_count(),
            );
            return Err(StoreError::InvalidArgument {
                reason: format!("the projection has {actual} blocks, expected {expected}"),
            });
        }
        let commit = move |disk: &Disk| {
            (draft.commit(disk, digests, existing))
                .inspect(|_| disk.record_write_success())
                .map_err(|error| disk.record_write_error(error))
        };
        let is_linked = (self
            .store
            .run_transfer(format::get_file_size(header), commit))
        .await?;
        Ok((!is_linked).then_some(header))
    }

    fn take_draft(&mut self) -> Result<Draft, StoreError> {
        self.draft
            .take()
            .ok_or_else(|| StoreError::InvalidArgument {
                reason: "an earlier append to this projection failed or was cancelled".into(),
            })
    }
}

impl Draft {
    fn is_complete(&self) -> bool {
        self.block_checksums.len() == self.header.geometry.get_stripe_count()
    }

    /// The last blocks are left to the commit.
    fn is_write_due(&self) -> bool {
        let unwritten_size: usize = self
            .unwritten_blocks
            .iter()
            .map(|blocks| blocks.len())
            .sum();
        unwritten_size >= MIN_WRITE_SIZE && !self.is_complete()
    }

    fn add_blocks(&mut self, blocks: Buffer) -> Result<(), StoreError> {
        let ProjectionHeader { slot, geometry, .. } = self.header;
        let (first_stripe, size) = (self.block_checksums.len(), blocks.len());
        let stripes = geometry
            .find_stripes(slot, first_stripe, size)
            .ok_or_else(|| StoreError::InvalidArgument {
                reason: format!("{size} bytes from stripe {first_stripe} are not whole blocks"),
            })?;
        let checksums = (geometry.locate_blocks(slot, stripes)).map(|(index, range)| {
            format::compute_block_checksum(self.header, index, &blocks[range])
        });
        self.block_checksums.extend(checksums);
        self.unwritten_blocks.push(blocks);
        Ok(())
    }

    /// Writes `prefix` and the unwritten blocks with one system call, and returns the file.
    fn write_blocks(&mut self, disk: &Disk, prefix: &[u8]) -> io::Result<File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => (disk.get_group(self.header.segment.group))
                .create_unnamed_file(disk.get_projections())?,
        };
        let offset = format::get_file_offset(self.header, self.written_stripe_count);
        let parts = self.unwritten_blocks.iter().map(|blocks| &blocks[..]);
        write_parts(
            &file,
            offset - prefix.len() as u64,
            [prefix].into_iter().chain(parts),
        )?;
        self.unwritten_blocks.clear();
        self.written_stripe_count = self.block_checksums.len();
        Ok(file)
    }

    /// Returns whether this file received the segment's name.
    fn commit(
        mut self,
        disk: &Disk,
        digests: ProjectionDigests,
        existing: ExistingFile,
    ) -> Result<bool, StoreError> {
        let segment = self.header.segment;
        let metadata = Metadata {
            header: self.header,
            digests,
            block_checksums: std::mem::take(&mut self.block_checksums),
        };
        let file = match self.written_stripe_count {
            0 => self.write_blocks(disk, &metadata.to_bytes())?,
            _ => {
                let file = self.write_blocks(disk, &[])?;
                write_parts(&file, 0, [&metadata.to_bytes()[..]].into_iter())?;
                file
            }
        };
        let group = disk.get_group(segment.group);
        group.track_commit(|| {
            let replaced_size =
                group.publish_file(disk.get_projections(), &file, segment, existing)?;
            if let Some(replaced_size) = replaced_size {
                let size = format::get_file_size(self.header) as i64;
                disk.add_used_bytes(&group, size - replaced_size);
            }
            disk.sync_group(&group)?;
            Ok(replaced_size.is_some())
        })
    }
}

fn write_parts<'a>(
    file: &File,
    mut offset: u64,
    parts: impl Iterator<Item = &'a [u8]>,
) -> io::Result<()> {
    let nonempty_parts = parts.filter(|part| !part.is_empty());
    let mut slices: Vec<_> = nonempty_parts.map(IoSlice::new).collect();
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        let size = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, remaining, offset))?;
        if size == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        offset += size as u64;
        IoSlice::advance_slices(&mut remaining, size);
    }
    Ok(())
}
