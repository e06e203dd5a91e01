//! Finds the records of an extent without the index.

use super::recovery::allow_failed_disk;
use super::{Group, GroupWriter};
use crate::StoreError;
use crate::error::is_media_error;
use crate::location::{Position, Span};
use crate::record::{ExtentName, Prefix, is_zero};
use bytes::Bytes;
use coravel_disk::{BLOCK_SIZE, DiskFile};
use coravel_types::{SegmentId, WorkClass};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;

const READ_SIZE: u64 = 8 << 20;

pub enum Finding {
    Record {
        segment: SegmentId,
        /// Whether every checksum matches, and the record was not written as damaged.
        is_intact: bool,
        is_readable: bool,
    },
    /// Blocks that are unreadable, or are neither zeros nor part of a record.
    Garbage,
}

pub struct ExtentScanner<'a> {
    group: &'a Group,
    file: DiskFile,
    name: ExtentName,
    class: WorkClass,
    chunk: Bytes,
    chunk_offset: u64,
    /// A large read that ended here has failed, so reads before it are exact.
    unreadable_end: u64,
    pub has_bad_sector: bool,
    /// In a recovery a media error of a rewrite fails the disk, and marks no record.
    pub is_recovery: bool,
    /// The records before this position are known to be durable.
    durable_end: Position,
    /// Adjacent intact records that `rewrite_records` has not written yet, and their range.
    unwritten_records: Vec<Bytes>,
    unwritten_range: Range<u64>,
    needs_sync: bool,
    /// Of a write or a sync, after which no record from `durable_end` on counts as durable.
    write_error: Option<io::Error>,
}

impl GroupWriter {
    /// Writes and syncs the record at `span` in place. Fails unless its checksums match.
    pub(super) async fn rewrite_record(&self, span: Span) -> Result<(), StoreError> {
        let (group, class) = (&self.group, self.get_class());
        let (name, file) = group.open_extent(class, span.get_sequence()).await?;
        let mut scanner = ExtentScanner::new(group, file, name, class, Position::default());
        scanner
            .scan_extent(span.get_range(), &BTreeSet::new())
            .await?;
        group.volume.check_not_failed()?;
        if !scanner.needs_sync {
            return Err(io::Error::from(Errno::IO).into());
        }
        scanner
            .write_error
            .map_or(Ok(()), |error| Err(error.into()))
    }
}

impl<'a> ExtentScanner<'a> {
    pub fn new(
        group: &'a Group,
        file: DiskFile,
        name: ExtentName,
        class: WorkClass,
        durable_end: Position,
    ) -> Self {
        Self {
            group,
            file,
            name,
            class,
            chunk: Bytes::new(),
            chunk_offset: 0,
            unreadable_end: 0,
            has_bad_sector: false,
            is_recovery: false,
            durable_end,
            unwritten_records: Vec::new(),
            unwritten_range: 0..0,
            needs_sync: false,
            write_error: None,
        }
    }

    /// Returns what the extent holds from a start in `range`, outside of the spans in `skipped`.
    /// Adjacent blocks of garbage are merged into spans below `min_hole_size`. It makes the intact
    /// records durable if it can: see `is_durable`.
    pub async fn scan_extent(
        &mut self,
        range: Range<u64>,
        skipped: &BTreeSet<Span>,
    ) -> Result<Vec<(Span, Finding)>, StoreError> {
        let (sequence, mut offset) = (self.name.sequence, range.start);
        let max_garbage_size = self.group.volume.limits.min_hole_size;
        let mut skipped = skipped.range(Span::get_extent_bounds(sequence)).peekable();
        let (mut findings, mut data_end) = (Vec::<(Span, Finding)>::new(), 0);
        while offset < range.end {
            if let Some(span) = skipped.next_if(|span| span.get_range().start <= offset) {
                offset = offset.max(span.get_range().end);
            } else if offset >= data_end {
                let Some(data) = self.file.find_data(self.class, offset).await? else {
                    break;
                };
                offset = offset.max(data.start - data.start % BLOCK_SIZE);
                data_end = data.end.min(range.end).max(offset + 1);
            } else if let Some((span, finding)) = self.verify_block(offset, data_end).await? {
                offset = span.get_range().end;
                if let (Finding::Garbage, Some((last, Finding::Garbage))) =
                    (&finding, findings.last_mut())
                    && last.get_range().end == span.get_range().start
                    && let Some(merged) = Span::new(sequence, last.get_range().start..offset)
                    && merged.get_size() < max_garbage_size
                {
                    *last = merged;
                } else {
                    findings.push((span, finding));
                }
            } else {
                offset += BLOCK_SIZE;
            }
        }
        self.rewrite_records().await?;
        if self.needs_sync {
            let result = self.file.sync_data(self.class).await;
            self.check_write(result)?;
        }
        Ok(findings)
    }

    /// Returns whether the intact record that a scan found at `span` is durable, unless the disk has
    /// failed.
    pub fn is_durable(&self, span: Span) -> bool {
        let position = Position {
            sequence: span.get_sequence(),
            offset: span.get_range().start,
        };
        position < self.durable_end || self.write_error.is_none()
    }

    async fn queue_rewrite(&mut self, range: Range<u64>, record: Bytes) -> Result<(), StoreError> {
        let Range { start, end } = self.unwritten_range;
        if end != range.start || end - start >= READ_SIZE {
            self.rewrite_records().await?;
            self.unwritten_range.start = range.start;
        }
        self.unwritten_range.end = range.end;
        // A truncated file can lack a part of the record's padding.
        let padding = vec![0; (range.end - range.start) as usize - record.len()];
        self.unwritten_records.extend([record, padding.into()]);
        Ok(())
    }

    /// Writes the verified bytes of the queued records in place. After a failed sync the page cache
    /// can serve bytes that are not on the device, and that no further sync writes.
    async fn rewrite_records(&mut self) -> Result<(), StoreError> {
        let (volume, parts) = (
            &self.group.volume,
            std::mem::take(&mut self.unwritten_records),
        );
        if parts.is_empty() || volume.check_not_failed().is_err() {
            return Ok(());
        }
        self.needs_sync = true;
        let offset = self.unwritten_range.start;
        match self.file.write_blocks(self.class, offset, parts).await {
            // Only a copy-on-write file system needs space here, and it must stay able to delete.
            Err(error) if error.kind() == ErrorKind::StorageFull && volume.is_space_low() => {
                self.write_error = Some(error);
                Ok(())
            }
            result => self.check_write(result),
        }
    }

    fn check_write(&mut self, result: io::Result<()>) -> Result<(), StoreError> {
        let path = self.group.format_path(self.name);
        match result {
            Err(error) if is_media_error(&error) && !self.is_recovery => {
                tracing::warn!(path, %error, "cannot rewrite records; they count as damaged");
                self.write_error = Some(error);
                Ok(())
            }
            result => allow_failed_disk(self.group.volume.check_unrepeatable_sync(&path, result)),
        }
    }

    /// Returns `None` for a block of zeros.
    async fn verify_block(
        &mut self,
        offset: u64,
        data_end: u64,
    ) -> Result<Option<(Span, Finding)>, StoreError> {
        let range = offset..offset + BLOCK_SIZE;
        let block = self.read_range(range.clone(), data_end).await?;
        let prefix = block
            .as_ref()
            .and_then(|block| Prefix::parse(block, self.name, offset));
        let Some((prefix, span)) = prefix else {
            let is_garbage = block.is_none_or(|block| !is_zero(&block));
            let span = Span::new(self.name.sequence, range).filter(|_| is_garbage);
            return Ok(span.map(|span| (span, Finding::Garbage)));
        };
        let record = self.read_range(span.get_range(), data_end).await?;
        let is_readable = record.is_some();
        let record = record.filter(|record| prefix.verify_payload(record).is_ok());
        let finding = Finding::Record {
            segment: prefix.segment,
            is_intact: record.is_some() && !prefix.is_damaged,
            is_readable,
        };
        let position = Position {
            sequence: self.name.sequence,
            offset,
        };
        if let Some(record) = record.filter(|_| position >= self.durable_end) {
            self.queue_rewrite(span.get_range(), record).await?;
        }
        Ok(Some((span, finding)))
    }

    /// Reads ahead up to `data_end`. Returns `None` if `range` has a bad sector, and fewer
    /// bytes at the end of the file.
    async fn read_range(
        &mut self,
        range: Range<u64>,
        data_end: u64,
    ) -> Result<Option<Bytes>, StoreError> {
        while range.start < self.chunk_offset
            || range.end > self.chunk_offset + self.chunk.len() as u64
        {
            let end = if range.start < self.unreadable_end {
                range.end
            } else {
                range.end.max(data_end.min(range.start + READ_SIZE))
            };
            let read = || self.file.read_range(self.class, range.start..end);
            match self.group.volume.directory.allow_bad_sector(read).await? {
                Some(chunk) => {
                    (self.chunk, self.chunk_offset) = (chunk.into_bytes(), range.start);
                    break;
                }
                None if end == range.end => {
                    self.has_bad_sector = true;
                    return Ok(None);
                }
                None => self.unreadable_end = end,
            }
        }
        let end = self
            .chunk
            .len()
            .min((range.end - self.chunk_offset) as usize);
        Ok(Some(
            self.chunk
                .slice((range.start - self.chunk_offset) as usize..end),
        ))
    }
}
