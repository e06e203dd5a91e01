//! Finds the stored copy of a projection in either disk format, and marks it as damaged.

use super::{Group, GroupWriter, format_format1_path};
use crate::data_directory::allow_absence;
use crate::index_format::Entry;
use crate::location::{Location, Span};
use crate::record::{ExtentName, PREFIX_SIZE, Prefix, Record, get_record_size, is_zero};
use crate::{Corruption, Presence, StoreError};
use coravel_disk::{BLOCK_SIZE, DiskFile};
use coravel_runtime::Buffer;
use coravel_types::{SegmentId, WorkClass};
use std::ops::Range;
use std::sync::Arc;

/// An open record, or an open file of format 1. Offsets are relative to its start.
#[derive(Clone)]
pub struct Source {
    segment: SegmentId,
    file: DiskFile,
    /// `None` in format 1.
    record: Option<(ExtentName, Span)>,
    size: u64,
}

impl Source {
    pub fn get_span(&self) -> Option<Span> {
        self.record.map(|(_, span)| span)
    }

    pub fn get_payload_offset(&self) -> u64 {
        self.record.map_or(0, |_| PREFIX_SIZE as u64)
    }

    /// Returns the bytes of `range` that precede the end of the record and of the file.
    pub async fn read_range(
        &self,
        class: WorkClass,
        range: Range<u64>,
    ) -> Result<Buffer, StoreError> {
        Ok(self
            .file
            .read_range(class, self.locate_range(range))
            .await?)
    }

    pub fn is_cacheable(&self) -> bool {
        self.file.is_cacheable()
    }

    pub fn is_cached(&self, range: Range<u64>) -> bool {
        self.file.is_cached(self.locate_range(range))
    }

    /// Like `read_range`, if the page cache has those bytes. They are no evidence of damage.
    pub fn read_cached(&self, class: WorkClass, range: Range<u64>) -> Option<Buffer> {
        self.file.read_cached(class, self.locate_range(range))
    }

    /// Returns whether `range` has been loaded. Any failure is left to `read_range`.
    pub async fn load_into_cache(&self, range: Range<u64>) -> bool {
        let result = self.file.load_into_cache(self.locate_range(range)).await;
        result.is_ok()
    }

    /// After a failure, each reader again finds the cached bytes wrong, and reads the medium.
    pub async fn evict_from_cache(&self, class: WorkClass) {
        let range = self.locate_range(0..self.size);
        drop(self.file.evict_from_cache(class, range).await);
    }

    /// Returns the file's offsets of the part of `range` that precedes the end of the record.
    fn locate_range(&self, range: Range<u64>) -> Range<u64> {
        let offset = self.get_span().map_or(0, |span| span.get_range().start);
        offset + range.start.min(self.size)..offset + range.end.min(self.size)
    }

    /// Verifies the prefix in `first_bytes`, and returns the size of the payload.
    pub fn get_payload_size(&self, first_bytes: &[u8]) -> Result<u64, StoreError> {
        match self.record {
            Some(_) => Ok(self.parse_prefix(first_bytes)?.payload_size.into()),
            None => Ok(self.size),
        }
    }

    /// Returns the payload of the whole `record`, with its checksums verified.
    pub fn verify_record<'a>(&self, record: &'a [u8]) -> Result<&'a [u8], StoreError> {
        let payload = self.parse_prefix(record)?.verify_payload(record);
        payload.map_err(|cause| self.describe_corruption(cause))
    }

    pub fn describe_corruption(&self, cause: Corruption) -> StoreError {
        let segment = self.segment;
        StoreError::Corrupt { segment, cause }
    }

    /// A record whose first block is zeros has been erased, whatever the index says.
    fn parse_prefix(&self, bytes: &[u8]) -> Result<Prefix, StoreError> {
        if bytes.len() > PREFIX_SIZE && is_zero(&bytes[..bytes.len().min(BLOCK_SIZE as usize)]) {
            return Err(StoreError::NotFound);
        }
        let prefix = self.record.and_then(|(name, span)| {
            let (prefix, stored_span) = Prefix::parse(bytes, name, span.get_range().start)?;
            (stored_span == span && prefix.segment == self.segment).then_some(prefix)
        });
        prefix.ok_or_else(|| self.describe_corruption(Corruption::RecordPrefix))
    }
}

impl GroupWriter {
    /// Replaces the record at `span` with a durable copy. Fails unless its checksums match.
    async fn append_copy(&mut self, segment: SegmentId, span: Span) -> Result<(), StoreError> {
        let class = self.get_class();
        self.group.volume.check_writable(span.get_size())?;
        let source = self.group.open_record(class, segment, span).await?;
        let bytes = source.read_range(class, 0..span.get_size()).await?;
        let record = Record::copy_from_payload(segment, source.verify_record(&bytes)?);
        self.write_records(vec![record]).await
    }
}

impl Group {
    /// Returns the segment's span, or `None` if it has no record and may have a file of format 1.
    pub fn locate_copy(&self, segment: SegmentId) -> Result<Option<Span>, StoreError> {
        let view = self.view.read();
        match view.locations.get_location(segment) {
            Some(location) => Ok(Some(location.span)),
            None if view.has_format1_files => Ok(None),
            None if view.unreadable_since.is_some() => {
                let message = format!("segment {segment} may be in an unreadable block");
                Err(StoreError::Io(std::io::Error::other(message)))
            }
            None => Err(StoreError::NotFound),
        }
    }

    /// Opens the result of `locate_copy`. After any error, the copy may have moved.
    pub async fn open_copy(
        &self,
        class: WorkClass,
        segment: SegmentId,
        span: Option<Span>,
    ) -> Result<Source, StoreError> {
        if let Some(span) = span {
            return self.open_record(class, segment, span).await;
        }
        let opening = self
            .volume
            .disk
            .open_file(class, format_format1_path(segment));
        let file = allow_absence(opening.await)?.ok_or(StoreError::NotFound)?;
        Ok(Source {
            segment,
            size: file.get_metadata(class).await?.size,
            file,
            record: None,
        })
    }

    pub(super) async fn open_record(
        &self,
        class: WorkClass,
        segment: SegmentId,
        span: Span,
    ) -> Result<Source, StoreError> {
        let extent = allow_absence(self.open_extent(class, span.get_sequence()).await)?;
        let cause = Corruption::Truncated;
        let (name, file) = extent.ok_or(StoreError::Corrupt { segment, cause })?;
        Ok(Source {
            segment,
            file,
            record: Some((name, span)),
            size: span.get_size(),
        })
    }

    /// Reads no record. A copy with another size than `payload_size` is damaged.
    pub async fn get_presence(
        &self,
        class: WorkClass,
        segment: SegmentId,
        payload_size: Option<u64>,
    ) -> Result<Presence, StoreError> {
        let mut is_file_damaged = None;
        if self.get_location(segment).is_none() {
            is_file_damaged = self.stat_format1_file(class, segment).await?.map(|file| {
                file.is_damaged || payload_size.map_or(file.size == 0, |size| size != file.size)
            });
        }
        // The migration adds the record before it removes the file, so the record is checked last.
        let is_record_damaged = self.get_location(segment).map(|location| {
            let is_other_size = |size| get_record_size(size) != location.span.get_size();
            location.is_damaged || payload_size.is_some_and(is_other_size)
        });
        Ok(match is_record_damaged.or(is_file_damaged) {
            None => Presence::Absent,
            Some(true) => Presence::Damaged,
            Some(false) => Presence::Stored,
        })
    }

    pub(super) async fn has_copy(
        &self,
        class: WorkClass,
        segment: SegmentId,
    ) -> Result<bool, StoreError> {
        Ok(self.get_presence(class, segment, None).await? != Presence::Absent)
    }

    pub fn is_marked_damaged(&self, segment: SegmentId, span: Option<Span>) -> bool {
        let view = self.view.read();
        match view.locations.get_location(segment) {
            Some(location) => location.is_damaged && Some(location.span) == span,
            None => span.is_none() && view.damaged_format1_files.contains(&segment),
        }
    }

    /// Undoes `mark_damaged` for the copy at `span`, whose digest has since been verified. It first
    /// writes the record in place, because the mark may be that of a refused rewrite. After a media
    /// error it appends a copy instead.
    pub async fn clear_damage_mark(
        self: &Arc<Self>,
        segment: SegmentId,
        span: Option<Span>,
    ) -> Result<(), StoreError> {
        let clear = async move |mut writer: GroupWriter| {
            match span {
                _ if !writer.group.is_marked_damaged(segment, span) => {}
                Some(span) => {
                    match writer.rewrite_record(span).await {
                        Ok(()) => {
                            let is_damaged = false;
                            let location = Location { span, is_damaged };
                            writer.record_entries([Entry::Put(segment, location)]);
                        }
                        Err(error) if error.is_media_error() => {
                            writer.append_copy(segment, span).await?
                        }
                        Err(error) => return Err(error),
                    }
                    writer.try_write_index().await;
                }
                None => drop(
                    writer
                        .group
                        .update_view(|view| view.damaged_format1_files.remove(&segment)),
                ),
            }
            Ok(())
        };
        self.run_exclusively(WorkClass::Upload, clear).await
    }

    /// Marks the copy at `span` unless it has been replaced, reports it, and returns `error`. The
    /// copy stays, because its other blocks are useful.
    pub async fn mark_damaged(
        self: &Arc<Self>,
        segment: SegmentId,
        span: Option<Span>,
        error: StoreError,
    ) -> StoreError {
        let is_erased = matches!(error, StoreError::NotFound);
        let mark = async move |mut writer: GroupWriter| {
            match (writer.group.get_location(segment), span) {
                (Some(location), Some(span)) if location.span == span && !location.is_damaged => {
                    let is_damaged = true;
                    writer.record_entries([Entry::Put(segment, Location { span, is_damaged })]);
                    writer.try_write_index().await;
                }
                // The migration makes this mark durable.
                (None, None) => drop(
                    writer
                        .group
                        .update_view(|view| view.damaged_format1_files.insert(segment)),
                ),
                _ => {}
            }
            // A report starts a repair only if the mark precedes it.
            let volume = &writer.group.volume;
            // Absences that exceed their queue are dropped, and damage is not.
            if !(is_erased && volume.absences.try_push_segment(segment)) {
                volume.damage.push_segment(segment);
            }
            Ok(())
        };
        // Only a failed disk refuses, which reports no projection as stored.
        drop(self.run_exclusively(WorkClass::Upload, mark).await);
        self.volume.record_error(error)
    }
}
