//! Writes the index file, and reads the segment IDs from it, which are not in memory.

use super::{Group, GroupWriter, INDEX_NAME, Log};
use crate::data_directory::allow_absence;
use crate::index_format::{Entry, IndexContents, encode_frame, get_frame_size, parse_index};
use crate::location::{Location, Position, Span};
use crate::record::{PREFIX_SIZE, Prefix};
use crate::{SegmentListing, StoreError};
use coravel_types::{SegmentId, WorkClass};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const TEMPORARY_INDEX_NAME: &str = "index.new";
/// An index is rewritten when it exceeds twice its necessary size by this much.
const MAX_INDEX_SLACK: u64 = 64 << 10;
/// These bound what a recovery scans.
const MAX_UNINDEXED_GROUP_BYTES: u64 = 64 << 20;
const MAX_UNINDEXED_DISK_BYTES: u64 = 512 << 20;

impl Group {
    /// Makes the index on the disk describe every record.
    pub async fn write_index(self: &Arc<Self>, class: WorkClass) -> Result<(), StoreError> {
        if self.log.try_lock().is_ok_and(|log| log.is_indexed()) {
            return Ok(());
        }
        self.run_exclusively(class, async |mut writer| writer.write_index().await)
            .await
    }

    /// Returns the segments of the live records, in the order of the disk.
    pub async fn list_records(
        self: &Arc<Self>,
        class: WorkClass,
    ) -> Result<Vec<(SegmentId, Location)>, StoreError> {
        self.run_exclusively(class, async |mut writer| writer.list_records().await)
            .await
    }

    /// Returns the live records from `start` on, in the order of the disk. It needs no I/O if
    /// `start` is the tail. A `start` beyond the tail is from an earlier log, and omits nothing.
    pub async fn list_records_from(
        self: &Arc<Self>,
        class: WorkClass,
        start: Position,
    ) -> Result<SegmentListing, StoreError> {
        let list = async move |mut writer: GroupWriter| {
            let (end, mut segments) = (writer.log.tail, Vec::new());
            if start != end {
                let records = writer.list_records().await?.into_iter();
                segments.extend(
                    records
                        .map(|(segment, location)| (segment, location.span.get_start()))
                        .filter(|(_, position)| *position >= start || start > end),
                );
            }
            Ok(SegmentListing { segments, end })
        };
        self.run_exclusively(class, list).await
    }
}

impl Log {
    fn is_indexed(&self) -> bool {
        let has_no_index = self.tail.sequence == 0;
        self.unindexed_entries.is_empty() && (self.index_end.is_some() || has_no_index)
    }
}

impl GroupWriter {
    pub(super) async fn write_index_if_due(&mut self) {
        if self.log.unindexed_bytes >= MAX_UNINDEXED_GROUP_BYTES
            || self.group.volume.unindexed_bytes.load(Relaxed) >= MAX_UNINDEXED_DISK_BYTES
        {
            self.try_write_index().await;
        }
    }

    /// For a caller that is correct without the frame.
    pub(super) async fn try_write_index(&mut self) {
        if let Err(error) = self.write_index().await {
            tracing::debug!(group = %self.group.id, %error, "cannot write the index");
        }
    }

    /// Makes every change durable in the index.
    pub(super) async fn write_index(&mut self) -> Result<(), StoreError> {
        if self.log.is_indexed() {
            return Ok(());
        }
        self.group.volume.check_not_failed()?;
        let entry_count = self.group.view.read().locations.get_record_count()
            + self.log.dead.len()
            + self.log.quarantined.len();
        let max_end = 2 * get_frame_size(entry_count) + MAX_INDEX_SLACK;
        // After an error the file may end in a torn frame, so it is never appended to again.
        let end = match self.log.index_end.take() {
            Some(end) if end <= max_end => self.append_frame(end).await?,
            _ => self.rewrite_index().await?,
        };
        let log = &mut *self.log;
        (log.index_end, log.has_rejected_index) = (Some(end), false);
        log.unindexed_entries = Vec::new();
        let indexed_bytes = std::mem::take(&mut log.unindexed_bytes);
        self.group
            .volume
            .unindexed_bytes
            .fetch_sub(indexed_bytes, Relaxed);
        log.permit_erasure();
        Ok(())
    }

    pub(super) async fn replace_rejected_index(&mut self) -> Result<(), StoreError> {
        // A group without an extent writes no index.
        if self.log.is_indexed() {
            self.remove_index().await
        } else {
            self.write_index().await
        }
    }

    /// Returns the end of the frame.
    async fn append_frame(&self, offset: u64) -> Result<u64, StoreError> {
        let (group, log) = (&self.group, &self.log);
        let frame = encode_frame(group.id, offset, &log.unindexed_entries, log.tail);
        let (end, path) = (offset + frame.len() as u64, group.format_path(INDEX_NAME));
        let file = group.volume.disk.open_file(self.get_class(), path).await?;
        file.write_blocks(self.get_class(), offset, vec![frame])
            .await?;
        file.sync_data(self.get_class()).await?;
        Ok(end)
    }

    /// Replaces the index with one frame, so that no truncation can leave a valid part of it.
    /// Returns its size.
    async fn rewrite_index(&mut self) -> Result<u64, StoreError> {
        let records = self.list_records().await?.into_iter();
        let (group, log, class) = (&self.group, &self.log, self.get_class());
        let entries: Vec<_> = records
            .map(|(segment, location)| Entry::Put(segment, location))
            .chain(
                log.dead
                    .union(&log.unindexed_dead)
                    .copied()
                    .map(Entry::Dead),
            )
            .chain(log.quarantined.iter().copied().map(Entry::Quarantined))
            .collect();
        let frame = encode_frame(group.id, 0, &entries, log.tail);
        let (disk, size) = (&group.volume.disk, frame.len() as u64);
        let temporary_path = group.format_path(TEMPORARY_INDEX_NAME);
        allow_absence(disk.remove_file(class, &temporary_path).await)?;
        let replace_index = async {
            let file = disk.create_file(class, &temporary_path).await?;
            file.write_blocks(self.get_class(), 0, vec![frame]).await?;
            file.sync_data(self.get_class()).await?;
            disk.rename(class, &temporary_path, group.format_path(INDEX_NAME))
                .await
        };
        if let Err(error) = replace_index.await {
            // The next rewrite tries again.
            drop(disk.remove_file(class, &temporary_path).await);
            return Err(error.into());
        }
        self.sync_group_directory().await?;
        Ok(size)
    }

    /// Deletes the index durably, which needs no space. Until the next rewrite, a recovery scans
    /// the whole group and adopts every intact record, dead or not.
    pub(super) async fn remove_index(&mut self) -> Result<(), StoreError> {
        let records = self.list_records().await?.into_iter();
        // The rewrite needs only the IDs of the live records.
        self.log.unindexed_entries = records
            .map(|(id, location)| Entry::Put(id, location))
            .collect();
        self.log.index_end = None;
        let (disk, path) = (&self.group.volume.disk, self.group.format_path(INDEX_NAME));
        allow_absence(disk.remove_file(self.get_class(), path).await)?;
        self.sync_group_directory().await?;
        self.log.has_rejected_index = false;
        self.log.permit_erasure();
        Ok(())
    }

    /// A file that is absent or has a bad sector has no entries.
    pub(super) async fn read_index(&self) -> Result<IndexContents, StoreError> {
        let (volume, path) = (&self.group.volume, self.group.format_path(INDEX_NAME));
        let read = || volume.disk.read_file(self.get_class(), &path);
        let file = allow_absence(volume.directory.allow_bad_sector(read).await)?.flatten();
        Ok(file.map_or_else(IndexContents::default, |bytes| {
            parse_index(self.group.id, &bytes)
        }))
    }

    /// The view decides what is live. The index only supplies the IDs.
    async fn list_records(&mut self) -> Result<Vec<(SegmentId, Location)>, StoreError> {
        let contents = self.read_index().await?;
        if contents.end != self.log.index_end {
            self.log.index_end = None;
        }
        let (mut records, record_count) = {
            let locations = &self.group.view.read().locations;
            let entries = contents.entries.iter().chain(&self.log.unindexed_entries);
            let select_live = |entry: &Entry| match *entry {
                Entry::Put(segment, Location { span, .. }) => {
                    let current = locations.get_location(segment)?;
                    (current.span == span).then_some((segment, current))
                }
                _ => None,
            };
            let records: Vec<_> = entries.filter_map(select_live).collect();
            (records, locations.get_record_count())
        };
        records.sort_unstable_by_key(|(_, location)| *location);
        records.dedup_by_key(|(_, location)| *location);
        if records.len() < record_count {
            self.recover_segment_ids(&mut records).await?;
            records.sort_unstable_by_key(|(_, location)| *location);
        }
        Ok(records)
    }

    /// Adds the live records that the index has lost since it was loaded, from their prefixes.
    async fn recover_segment_ids(
        &mut self,
        records: &mut Vec<(SegmentId, Location)>,
    ) -> Result<(), StoreError> {
        let group = self.group.clone();
        tracing::warn!(group = %group.id, "the index is damaged; reading the records' prefixes");
        self.log.index_end = None;
        let is_unlisted = |location: &Location| {
            records
                .binary_search_by_key(location, |record| record.1)
                .is_err()
        };
        let unlisted = group.view.read().locations.list_locations(is_unlisted);
        let mut nameless = BTreeSet::new();
        for location in unlisted {
            match self.read_segment_id(location.span).await? {
                Some(segment) if group.get_location(segment) == Some(location) => {
                    records.push((segment, location));
                    self.log
                        .unindexed_entries
                        .push(Entry::Put(segment, location));
                }
                _ => drop(nameless.insert(location.span)),
            }
        }
        if !nameless.is_empty() {
            let is_nameless = |location: &Location| nameless.contains(&location.span);
            group.update_view(|view| view.locations.replace_locations(is_nameless, |_| None));
            self.record_entries(nameless.into_iter().map(Entry::Quarantined));
            group.volume.damage.push_group(group.id);
        }
        Ok(())
    }

    /// A read error is returned, because it may end. If it does not, `mark_damaged` supplies the ID.
    async fn read_segment_id(&self, span: Span) -> Result<Option<SegmentId>, StoreError> {
        let (class, offset) = (self.get_class(), span.get_range().start);
        let read_prefix = async {
            let (name, file) = self.group.open_extent(class, span.get_sequence()).await?;
            let bytes = file
                .read_range(class, offset..offset + PREFIX_SIZE as u64)
                .await?;
            Ok::<_, StoreError>(Prefix::parse(&bytes, name, offset))
        };
        match read_prefix.await {
            Ok(prefix) => Ok(prefix.map(|(prefix, _)| prefix.segment)),
            Err(StoreError::Io(error)) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }
}
