//! Loads a group: replays its index, and scans what the index does not describe.
//!
//! Recovery changes no byte, so it needs no free space, and it can be repeated after an error.

use super::append::OpenExtent;
use super::migration::format_format1_directory;
use super::scan::{ExtentScanner, Finding};
use super::{GroupWriter, INDEX_NAME, Log, format_group_directory};
use crate::StoreError;
use crate::data_directory::allow_absence;
use crate::index_format::{Entry, IndexContents};
use crate::location::{Location, LocationTable, MAX_RECORD_OFFSET, Position, Span};
use crate::record::ExtentName;
use coravel_disk::{BLOCK_SIZE, DiskFile};
use coravel_types::SegmentId;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;

/// The state that replaces the group's when the recovery succeeds.
#[derive(Default)]
struct Recovery {
    log: Log,
    locations: LocationTable,
    /// Each extent with its size.
    extents: BTreeMap<u32, (ExtentName, u64)>,
    /// In a rebuild, the spans that the valid frames call damaged.
    damaged_spans: BTreeSet<Span>,
    /// The segments that any valid frame calls damaged.
    marked_segments: Vec<SegmentId>,
    /// Whether the group may lack projections that its watermark covers.
    may_lack_records: bool,
    /// The tail of the last valid frame.
    indexed_tail: Position,
}

impl GroupWriter {
    pub(super) async fn recover_group(&mut self) -> Result<(), StoreError> {
        let group = self.group.clone();
        let (expected_bytes, has_format1_files) =
            (group.get_used_bytes(), group.has_format1_files());
        if has_format1_files {
            self.sync_directory_for_recovery(&format_format1_directory(group.id))
                .await?;
        }
        let mut recovery = Recovery::default();
        if self.log.has_directory {
            self.recover_extents(&mut recovery).await?;
        }
        let Recovery { log, locations, .. } = &recovery;
        // A checkpoint follows a write of the index, so a group that it counts has one.
        let had_records = group.summary.has_records || (expected_bytes > 0 && !has_format1_files);
        let has_lost_index = log.index_end.is_none() && had_records;
        if recovery.may_lack_records || has_lost_index {
            tracing::warn!(group = %group.id, "the group may have lost records; reconciling it");
            group.volume.damage.push_group(group.id);
        }
        let format1_bytes = expected_bytes.saturating_sub(locations.get_record_bytes());
        group
            .volume
            .unindexed_bytes
            .fetch_add(log.unindexed_bytes, Relaxed);
        let has_quarantine = !log.quarantined.is_empty();
        recovery.locations.merge_changes();
        group.update_view(|view| {
            view.has_quarantine = has_quarantine;
            view.locations = recovery.locations;
            view.extents = recovery
                .extents
                .into_iter()
                .map(|(key, extent)| (key, extent.0))
                .collect();
            view.other_bytes = if has_format1_files { format1_bytes } else { 0 };
        });
        *self.log = recovery.log;
        self.check_quarantine().await;
        // The last process may have ended between a mark and the checkpoint of the lower watermark.
        for segment in recovery.marked_segments {
            if group
                .get_location(segment)
                .is_some_and(|location| location.is_damaged)
            {
                group.volume.damage.push_segment(segment);
            }
        }
        Ok(())
    }

    async fn recover_extents(&self, recovery: &mut Recovery) -> Result<(), StoreError> {
        let (group, disk, class) = (&self.group, &self.group.volume.disk, self.class);
        let directory = format_group_directory(group.id);
        self.sync_directory_for_recovery(&directory).await?;
        for entry in disk.list_directory(class, &directory).await? {
            let Some(name) = ExtentName::parse(&entry.name) else {
                continue;
            };
            let size = disk
                .get_metadata(class, group.format_path(name))
                .await?
                .size;
            if group.summary.is_copy {
                let path = group.format_path(name);
                let file = disk.open_file(class, &path).await?;
                self.sync_file_for_recovery(&path, &file).await?;
            }
            if let Some((other, _)) = recovery.extents.insert(name.sequence, (name, size)) {
                let message = format!("{directory} has both {other} and {name}; remove one");
                return Err(io::Error::other(message).into());
            }
        }
        let index_path = group.format_path(INDEX_NAME);
        let index_file = allow_absence(disk.open_file(class, &index_path).await)?;
        if let Some(file) = &index_file {
            self.sync_file_for_recovery(&index_path, file).await?;
        }
        let permit = group.volume.replay_permits.acquire().await;
        let scan_start = recovery.replay_index(self.read_index().await?);
        drop(permit);
        recovery.log.has_rejected_index = index_file.is_some() && recovery.log.index_end.is_none();
        let extents = recovery.extents.range(scan_start.sequence..);
        for (name, size) in Vec::from_iter(extents.map(|(_, extent)| *extent)) {
            let is_first = name.sequence == scan_start.sequence;
            let offset = if is_first { scan_start.offset } else { 0 };
            self.recover_extent(recovery, name, offset, size).await?;
        }
        recovery.mark_truncated_records();
        recovery.log.has_directory = true;
        Ok(())
    }

    /// Adopts the records of one extent from `offset` on. A later record replaces an earlier one.
    async fn recover_extent(
        &self,
        recovery: &mut Recovery,
        name: ExtentName,
        offset: u64,
        size: u64,
    ) -> Result<(), StoreError> {
        let (group, volume, sequence) = (&self.group, &self.group.volume, name.sequence);
        let path = group.format_path(name);
        let file = volume.disk.open_file(self.class, &path).await?;
        self.sync_file_for_recovery(&path, &file).await?;
        let mut scanner = ExtentScanner::new(group, file, name, self.class, recovery.indexed_tail);
        scanner.is_recovery = true;
        let scan = scanner.scan_extent(offset..MAX_RECORD_OFFSET, &recovery.log.dead);
        let (mut end, mut is_regular) = (offset, true);
        let findings = scan.await?;
        for (span, finding) in findings {
            let entry = match finding {
                Finding::Record {
                    segment,
                    is_intact,
                    is_readable,
                } if segment.group == group.id => {
                    is_regular &= is_intact;
                    let needs_rewrite = is_intact && !scanner.is_durable(span);
                    let is_damaged =
                        !is_intact || needs_rewrite || recovery.damaged_spans.contains(&span);
                    if is_damaged
                        && (recovery.locations.get_location(segment).is_some()
                            || group
                                .stat_format1_file(self.class, segment)
                                .await?
                                .is_some())
                    {
                        // A torn copy never replaces another. An unreadable one may be intact.
                        if is_readable && !needs_rewrite {
                            Entry::Dead(span)
                        } else {
                            Entry::Quarantined(span)
                        }
                    } else {
                        recovery.may_lack_records |= is_damaged;
                        Entry::Put(segment, Location { span, is_damaged })
                    }
                }
                _ => {
                    (is_regular, recovery.may_lack_records) = (false, true);
                    Entry::Quarantined(span)
                }
            };
            recovery.log.record_entry(&mut recovery.locations, entry);
            recovery.log.unindexed_bytes += span.get_size();
            end = span.get_range().end;
        }
        let log = &mut recovery.log;
        log.tail = log.tail.max(Position {
            sequence,
            offset: end,
        });
        // The sync of an empty extent's name may have failed.
        let is_open =
            is_regular && log.tail.sequence == sequence && (1..=size).contains(&log.tail.offset);
        log.open_extent = is_open.then_some(OpenExtent {
            allocated_end: size - size % BLOCK_SIZE,
            written_end: log.tail.offset,
        });
        Ok(())
    }

    async fn sync_directory_for_recovery(&self, path: &str) -> Result<(), StoreError> {
        allow_failed_disk(self.group.volume.sync_directory(self.class, path).await)
    }

    async fn sync_file_for_recovery(&self, path: &str, file: &DiskFile) -> Result<(), StoreError> {
        let result = file.sync_data(self.class).await;
        allow_failed_disk(self.group.volume.check_unrepeatable_sync(path, result))
    }
}

/// A failed disk changes nothing and reports nothing as durable, but it serves reads.
pub(super) fn allow_failed_disk(result: Result<(), StoreError>) -> Result<(), StoreError> {
    match result {
        Err(StoreError::DiskFailed { .. }) => Ok(()),
        result => result,
    }
}

impl Recovery {
    /// Returns the position from which the extents must be scanned.
    fn replay_index(&mut self, contents: IndexContents) -> Position {
        for entry in contents.entries {
            if let Entry::Put(segment, location) = entry
                && location.is_damaged
            {
                self.marked_segments.push(segment);
            }
            self.log.apply_entry(&mut self.locations, entry);
        }
        self.locations.merge_changes();
        self.log.permit_erasure();
        (self.log.tail, self.log.index_end) = (contents.tail, contents.end);
        self.indexed_tail = contents.tail;
        if contents.end.is_some() {
            return contents.tail;
        }
        // The invalid frame may be an acknowledged deletion with a flipped bit, whose record has
        // been erased. So only what stays true is kept: which spans are dead or damaged.
        let damaged = self
            .locations
            .list_locations(|location| location.is_damaged);
        self.damaged_spans = damaged.into_iter().map(|location| location.span).collect();
        self.may_lack_records = self.locations.get_record_count() > 0;
        self.locations = LocationTable::default();
        self.log.quarantined.clear();
        Position::default()
    }

    /// Marks the records whose extent is absent or too short.
    fn mark_truncated_records(&mut self) {
        let is_truncated = |location: &Location| {
            let extent = self.extents.get(&location.span.get_sequence());
            !location.is_damaged
                && extent.is_none_or(|extent| extent.1 < location.span.get_range().end)
        };
        let mark_damaged = |location| {
            Some(Location {
                is_damaged: true,
                ..location
            })
        };
        if self.locations.replace_locations(is_truncated, mark_damaged) > 0 {
            // No entry records these marks.
            self.log.index_end = None;
            self.may_lack_records = true;
        }
    }
}
