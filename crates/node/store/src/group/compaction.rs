//! Moves the live records out of extents whose dead records are too small to become holes.

use super::erasure::Holes;
use super::{Group, GroupWriter};
use crate::StoreError;
use crate::data_directory::allow_absence;
use crate::location::{Location, Span};
use crate::record::Record;
use coravel_types::{SegmentId, WorkClass};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// An extent is compacted when this share of its space is unused, which copies 4 bytes for each
/// reclaimed byte.
const UNUSED_DIVISOR: u64 = 5;
const CLASS: WorkClass = WorkClass::Maintenance;

/// The allocated bytes of an extent, without its preallocation.
#[derive(Clone, Copy, Default)]
struct ExtentUsage {
    needed_bytes: u64,
    unused_bytes: u64,
}

impl Group {
    /// Erases dead records and compacts extents. If space is low, it frees every unused block.
    pub async fn reclaim_space(self: &Arc<Self>) -> Result<(), StoreError> {
        let is_space_low = self.volume.is_space_low();
        let is_due = self.needs_reclaim.swap(false, Relaxed)
            || (is_space_low && self.has_spare_blocks.load(Relaxed));
        if !is_due {
            return Ok(());
        }
        self.has_spare_blocks.store(!is_space_low, Relaxed);
        let result = self.reclaim_extents(is_space_low).await;
        result.inspect_err(|_| self.needs_reclaim.store(true, Relaxed))
    }

    async fn reclaim_extents(self: &Arc<Self>, is_space_low: bool) -> Result<(), StoreError> {
        self.erase_writable_spans(CLASS).await?;
        let measure = async move |mut writer: GroupWriter| {
            if is_space_low {
                writer.release_preallocation().await;
            }
            writer.measure_extents().await
        };
        for (sequence, usage) in self.run_exclusively(CLASS, measure).await? {
            let min_unused_bytes = self
                .volume
                .limits
                .min_hole_size
                .max((usage.needed_bytes + usage.unused_bytes) / UNUSED_DIVISOR);
            let mut frees_all = is_space_low;
            if usage.needed_bytes > 0 && usage.unused_bytes >= min_unused_bytes {
                match self.compact_extent(sequence).await {
                    Err(StoreError::DiskFull) => frees_all = true,
                    result => result?,
                }
            }
            if usage.needed_bytes == 0 || (usage.unused_bytes > 0 && frees_all) {
                let free = async move |mut writer: GroupWriter| {
                    writer.free_unused_ranges(sequence, &[], Holes::All).await
                };
                self.run_exclusively(CLASS, free).await?;
            }
        }
        // A failed step leaves dead spans.
        self.erase_dead_spans(CLASS).await
    }

    /// A damaged record stays, and holds the extent until a repair replaces it.
    async fn compact_extent(self: &Arc<Self>, sequence: u32) -> Result<(), StoreError> {
        let is_movable =
            |location: &Location| location.span.get_sequence() == sequence && !location.is_damaged;
        if self
            .view
            .read()
            .locations
            .list_locations(is_movable)
            .is_empty()
        {
            return Ok(());
        }
        let seal = async move |mut writer: GroupWriter| {
            if writer.log.tail.sequence == sequence {
                writer.seal_extent().await;
            }
            Ok(())
        };
        self.run_exclusively(CLASS, seal).await?;
        let mut sources = self.list_records(CLASS).await?;
        sources.retain(|(_, location)| is_movable(location));
        let (mut copies, mut size) = (Vec::new(), 0);
        for (segment, Location { span, .. }) in sources {
            copies.extend(
                self.copy_record(segment, span)
                    .await?
                    .map(|record| (span, record)),
            );
            size += span.get_size();
            if size >= self.volume.limits.step_size {
                self.move_records(std::mem::take(&mut copies)).await?;
                size = 0;
            }
        }
        self.move_records(copies).await
    }

    /// Returns `None` if the record is damaged, or no longer at `span`.
    async fn copy_record(
        self: &Arc<Self>,
        segment: SegmentId,
        span: Span,
    ) -> Result<Option<Record>, StoreError> {
        let read_payload = async {
            let source = self.open_record(CLASS, segment, span).await?;
            let bytes = source.read_range(CLASS, 0..span.get_size()).await?;
            let payload = source.verify_record(&bytes)?;
            Ok::<_, StoreError>(Record::copy_from_payload(segment, payload))
        };
        match read_payload.await {
            Ok(record) => Ok(Some(record)),
            Err(error) if !error.is_damage() && !matches!(error, StoreError::NotFound) => {
                Err(error)
            }
            Err(error) => {
                if self.get_span(segment) == Some(span) {
                    self.mark_damaged(segment, Some(span), error).await;
                }
                Ok(None)
            }
        }
    }

    /// Appends each copy whose source is still the live record, and erases the sources.
    async fn move_records(self: &Arc<Self>, copies: Vec<(Span, Record)>) -> Result<(), StoreError> {
        let append = async move |mut writer: GroupWriter| {
            let is_current = |(span, record): &(Span, Record)| {
                let location = writer.group.get_location(record.prefix.segment);
                location.is_some_and(|location| location.span == *span && !location.is_damaged)
            };
            let records = copies
                .into_iter()
                .filter(is_current)
                .map(|copy| copy.1)
                .collect();
            writer.write_records(records).await
        };
        self.run_exclusively(CLASS, append).await?;
        self.erase_writable_spans(CLASS).await.map(drop)
    }
}

impl GroupWriter {
    async fn measure_extents(&self) -> Result<BTreeMap<u32, ExtentUsage>, StoreError> {
        let (group, log) = (&self.group, &self.log);
        let (extents, live) = {
            let view = group.view.read();
            (view.extents.clone(), view.locations.sum_sizes_by_extent())
        };
        let mut usages = BTreeMap::new();
        for (sequence, name) in extents {
            let metadata = group
                .volume
                .disk
                .get_metadata(self.get_class(), group.format_path(name));
            let Some(metadata) = allow_absence(metadata.await)? else {
                continue;
            };
            let preallocated_bytes = match log.open_extent {
                Some(_) if log.tail.sequence == sequence => {
                    metadata.size.saturating_sub(log.tail.offset)
                }
                _ => 0,
            };
            let quarantined = log.quarantined.range(Span::get_extent_bounds(sequence));
            let needed_bytes = live.get(&sequence).unwrap_or(&0)
                + quarantined.map(|span| span.get_size()).sum::<u64>();
            // Some file systems count their own metadata and parity as allocated.
            let unused_bytes = metadata
                .allocated_size
                .min(metadata.size)
                .saturating_sub(needed_bytes + preallocated_bytes);
            usages.insert(
                sequence,
                ExtentUsage {
                    needed_bytes,
                    unused_bytes,
                },
            );
        }
        Ok(usages)
    }
}
