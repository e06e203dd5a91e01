//! Overwrites dead records, and returns their space to the file system.

use super::{Group, GroupWriter};
use crate::data_directory::allow_absence;
use crate::error::is_media_error;
use crate::index_format::Entry;
use crate::location::Span;
use crate::record::{SECRET_SIZE, list_zero_parts};
use crate::{ErasureObstacle, StoreError};
use coravel_disk::{BLOCK_SIZE, DiskFile};
use coravel_types::{SegmentId, WorkClass};
use std::io::{self, ErrorKind};
use std::ops::Bound::{self, Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

/// What a seek costs in the size of a step.
const MIN_WRITE_COST: u64 = 256 << 10;

/// Which of an extent's unused ranges become holes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holes {
    /// Those of at least `min_hole_size`.
    Large,
    All,
}

/// The result of `erase_next_spans`.
struct ErasureStep {
    last_span: Span,
    /// Of a span that could not be overwritten, and stays dead.
    media_error: Option<StoreError>,
}

impl Group {
    /// Holds the writer, so that it follows every commit that has started.
    pub async fn find_erasure_obstacle(
        self: &Arc<Self>,
        class: WorkClass,
        segments: Vec<SegmentId>,
    ) -> Result<Option<ErasureObstacle>, StoreError> {
        let find_obstacle = async move |writer: GroupWriter| {
            for segment in segments {
                if writer.group.has_copy(class, segment).await? {
                    return Ok(Some(ErasureObstacle::Stored(segment)));
                }
            }
            let has_quarantine = !writer.log.quarantined.is_empty();
            Ok(has_quarantine.then_some(ErasureObstacle::Quarantine(writer.group.id)))
        };
        self.run_exclusively(class, find_obstacle).await
    }

    /// Erases every dead span durably. Appends can run between the steps.
    pub async fn erase_dead_spans(self: &Arc<Self>, class: WorkClass) -> Result<(), StoreError> {
        let media_error = self.erase_writable_spans(class).await?;
        media_error.map_or(Ok(()), |error| Err(self.volume.record_error(error)))
    }

    /// Like `erase_dead_spans`, but succeeds with the error of a span that it could not overwrite.
    pub(super) async fn erase_writable_spans(
        self: &Arc<Self>,
        class: WorkClass,
    ) -> Result<Option<StoreError>, StoreError> {
        let persist = async |mut writer: GroupWriter| {
            if !writer.log.unindexed_dead.is_empty() {
                writer.persist_dead_spans().await?;
            }
            Ok(())
        };
        self.run_exclusively(class, persist).await?;
        let (mut start, mut media_error) = (Unbounded, None);
        loop {
            let erase = async move |mut writer: GroupWriter| {
                writer.erase_next_spans(start, Holes::Large).await
            };
            let Some(step) = self.run_exclusively(class, erase).await? else {
                return Ok(media_error);
            };
            start = Excluded(step.last_span);
            media_error = media_error.or(step.media_error);
        }
    }
}

impl GroupWriter {
    /// For a full disk.
    pub(super) async fn erase_all_dead_spans(&mut self) -> Result<(), StoreError> {
        let (mut start, mut media_error) = (Unbounded, None);
        while let Some(step) = self.erase_next_spans(start, Holes::All).await? {
            start = Excluded(step.last_span);
            media_error = media_error.or(step.media_error);
        }
        media_error.map_or(Ok(()), Err)
    }

    /// Erases the first dead spans from `start` on that share an extent. `None` if there is none.
    ///
    /// A hole leaves the old bytes on the device, so zeros are synced first. They cover the whole
    /// of a small span. Of a large record they cover the key stripe, without which the rest cannot
    /// be decrypted.
    async fn erase_next_spans(
        &mut self,
        start: Bound<Span>,
        holes: Holes,
    ) -> Result<Option<ErasureStep>, StoreError> {
        let Some(&first_span) = self.log.dead.range((start, Unbounded)).next() else {
            return Ok(None);
        };
        let (sequence, limits) = (first_span.get_sequence(), self.group.volume.limits);
        let get_overwritten_range = |span: Span| {
            let mut range = span.get_range();
            if span.get_size() >= limits.min_hole_size {
                range.end = range.end.min(range.start + SECRET_SIZE);
            }
            range
        };
        let (mut spans, mut ranges, mut cost) = (Vec::new(), Vec::<Range<u64>>::new(), 0);
        for &span in self
            .log
            .dead
            .range(first_span..Span::get_extent_bounds(sequence).end)
        {
            let range = get_overwritten_range(span);
            cost += range.end - range.start;
            match ranges.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => {
                    cost += MIN_WRITE_COST;
                    ranges.push(range);
                }
            }
            spans.push(span);
            if cost >= limits.step_size {
                break;
            }
        }
        let class = self.get_class();
        self.group.close_detached_extent(class, sequence).await;
        let extent = allow_absence(self.group.open_extent(class, sequence).await)?;
        let mut step = ErasureStep {
            last_span: spans[spans.len() - 1],
            media_error: None,
        };
        if let Some((_, file)) = extent {
            match self.overwrite_spans(&file, &ranges, &spans).await {
                Err(error) if is_media_error(&error) => {
                    for span in std::mem::take(&mut spans) {
                        let range = get_overwritten_range(span);
                        match self
                            .overwrite_spans(&file, std::slice::from_ref(&range), &[span])
                            .await
                        {
                            Ok(()) => spans.push(span),
                            Err(error) => step.media_error = Some(error.into()),
                        }
                    }
                }
                result => result?,
            }
            if !spans.is_empty() {
                self.free_unused_ranges(sequence, &spans, holes).await?;
            }
        }
        self.record_entries(spans.into_iter().map(Entry::Erased));
        Ok(Some(step))
    }

    async fn overwrite_spans(
        &mut self,
        file: &DiskFile,
        ranges: &[Range<u64>],
        spans: &[Span],
    ) -> io::Result<()> {
        match self.write_zeros(file, ranges).await {
            // On a full copy-on-write file system, zeros would not replace the old bytes anyway.
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                for span in spans {
                    file.punch_hole(self.get_class(), span.get_range()).await?;
                }
                Ok(())
            }
            result => result,
        }?;
        file.sync_data(self.get_class()).await
    }

    /// Zeros in a hole would need space. It is punched again instead, because it may come from an
    /// attempt whose sync failed.
    async fn write_zeros(&self, file: &DiskFile, ranges: &[Range<u64>]) -> io::Result<()> {
        for range in ranges {
            let mut offset = range.start;
            while offset < range.end {
                let data = file.find_data(self.get_class(), offset).await?;
                let data = data.unwrap_or(range.end..range.end);
                let start = range.end.min(data.start - data.start % BLOCK_SIZE);
                file.punch_hole(self.get_class(), offset..start).await?;
                offset = range.end.min(data.end.next_multiple_of(BLOCK_SIZE));
                let zeros = list_zero_parts(offset - start).collect();
                file.write_blocks(self.get_class(), start, zeros).await?;
            }
        }
        Ok(())
    }

    /// Removes the extent if nothing in it is needed, and otherwise punches holes: around the
    /// sorted spans `erased`, or everywhere if that is empty.
    pub(super) async fn free_unused_ranges(
        &mut self,
        sequence: u32,
        erased: &[Span],
        holes: Holes,
    ) -> Result<(), StoreError> {
        let needed = self.list_needed_spans(sequence, erased);
        if needed.is_empty() {
            return self.remove_extent(sequence).await;
        }
        let (_, file) = self.group.open_extent(self.get_class(), sequence).await?;
        let end = if self.log.open_extent.is_some() && self.log.tail.sequence == sequence {
            self.log.tail.offset
        } else {
            // A record of which only a part was written ends beyond the file.
            let erased_end = erased.last().map_or(0, |span| span.get_range().end);
            let size = file.get_metadata(self.get_class()).await?.size;
            size.next_multiple_of(BLOCK_SIZE).max(erased_end)
        };
        let min_size = match holes {
            Holes::Large => self.group.volume.limits.min_hole_size,
            Holes::All => BLOCK_SIZE,
        };
        let (mut start, mut has_changed) = (0, false);
        for used in needed
            .iter()
            .map(|span| span.get_range())
            .chain(std::iter::once(end..end))
        {
            let gap = start..used.start.min(end);
            start = start.max(used.end);
            let next_index = erased.partition_point(|span| span.get_range().start < gap.start);
            let is_selected = erased.is_empty()
                || erased
                    .get(next_index)
                    .is_some_and(|span| span.get_range().start < gap.end);
            if is_selected && gap.end.saturating_sub(gap.start) >= min_size {
                file.punch_hole(self.get_class(), gap).await?;
                has_changed = true;
            }
        }
        if has_changed {
            file.sync_data(self.get_class()).await?;
        }
        Ok(())
    }

    /// Returns the sorted spans of one extent that are live, quarantined or not yet overwritten.
    fn list_needed_spans(&self, sequence: u32, erased: &[Span]) -> Vec<Span> {
        let (log, bounds) = (&self.log, Span::get_extent_bounds(sequence));
        let view = self.group.view.read();
        let live = view
            .locations
            .list_locations(|location| bounds.contains(&location.span));
        let mut spans: Vec<_> = [&log.dead, &log.unindexed_dead, &log.quarantined]
            .into_iter()
            .flat_map(|spans| spans.range(bounds.clone()).copied())
            .filter(|span| erased.binary_search(span).is_err())
            .chain(live.into_iter().map(|location| location.span))
            .collect();
        spans.sort_unstable();
        spans
    }

    async fn remove_extent(&mut self, sequence: u32) -> Result<(), StoreError> {
        let group = self.group.clone();
        if self.log.tail.sequence == sequence {
            self.log.open_extent = None;
        }
        let Some(name) = group.view.read().extents.get(&sequence).copied() else {
            return Ok(());
        };
        let path = group.format_path(name);
        allow_absence(group.volume.disk.remove_file(self.get_class(), path).await)?;
        self.sync_group_directory().await?;
        group.update_view(|view| view.extents.remove(&sequence));
        group.volume.extent_files.remove_file((group.id, sequence));
        Ok(())
    }
}
