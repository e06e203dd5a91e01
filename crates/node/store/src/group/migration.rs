//! Disk format 1, which has a file per projection, and its migration into extents.
//!
//! A record hides a file of the same segment. No file of format 1 is ever written.

use super::{Group, GroupWriter};
use crate::StoreError;
use crate::data_directory::{PROJECTIONS_DIRECTORY, allow_absence};
use crate::format::verify_payload;
use crate::location::MAX_RECORD_SIZE;
use crate::record::{PREFIX_SIZE, Record};
use coravel_types::{GroupId, SegmentId, WorkClass};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

/// Format 1 marks a damaged file with the sticky bit.
const DAMAGE_MODE: u32 = 0o1000;
/// Starts the name of a file whose commit a crash interrupted.
const TEMPORARY_PREFIX: &str = "temporary-";
const CLASS: WorkClass = WorkClass::Maintenance;

pub(super) struct Format1File {
    pub size: u64,
    pub is_damaged: bool,
}

pub(super) fn format_format1_directory(group: GroupId) -> String {
    format!("{PROJECTIONS_DIRECTORY}/{:04x}", group.0)
}

pub fn format_format1_path(segment: SegmentId) -> String {
    format!("{}/{segment}", format_format1_directory(segment.group))
}

pub fn parse_format1_directory(name: &str) -> Option<GroupId> {
    let group = u16::from_str_radix(name, 16).ok()?;
    (format!("{group:04x}") == name).then_some(GroupId(group))
}

impl Group {
    pub(super) async fn stat_format1_file(
        &self,
        class: WorkClass,
        segment: SegmentId,
    ) -> Result<Option<Format1File>, StoreError> {
        if !self.has_format1_files() {
            return Ok(None);
        }
        let lookup = self
            .volume
            .disk
            .get_metadata(class, format_format1_path(segment));
        let metadata = allow_absence(lookup.await)?.filter(|metadata| !metadata.is_directory);
        Ok(metadata.map(|metadata| Format1File {
            size: metadata.size,
            is_damaged: metadata.mode & DAMAGE_MODE != 0
                || self.view.read().damaged_format1_files.contains(&segment),
        }))
    }

    pub async fn sync_format1_file(
        &self,
        class: WorkClass,
        segment: SegmentId,
    ) -> Result<(), StoreError> {
        let path = format_format1_path(segment);
        if self.has_format1_files()
            && let Some(file) = allow_absence(self.volume.disk.open_file(class, &path).await)?
        {
            let result = file.sync_data(class).await;
            self.volume.check_unrepeatable_sync(&path, result)?;
        }
        Ok(())
    }

    pub async fn list_format1_files(&self, class: WorkClass) -> Result<Vec<SegmentId>, StoreError> {
        let names = self.list_format1_names(class).await?;
        let parse_name = |name: String| {
            let segment: SegmentId = name.parse().ok()?;
            (segment.group == self.id && segment.to_string() == name).then_some(segment)
        };
        Ok(names.into_iter().filter_map(parse_name).collect())
    }

    async fn list_format1_names(&self, class: WorkClass) -> Result<Vec<String>, StoreError> {
        if !self.has_format1_files() {
            return Ok(Vec::new());
        }
        let listing = self
            .volume
            .disk
            .list_directory(class, format_format1_directory(self.id));
        let entries = allow_absence(listing.await)?.into_iter().flatten();
        Ok(entries
            .filter(|entry| !entry.is_directory)
            .map(|entry| entry.name)
            .collect())
    }

    /// Moves the files of `segments` into extents, in that order. An unreadable file stays.
    pub async fn migrate_files(self: &Arc<Self>, segments: &[SegmentId]) -> Result<(), StoreError> {
        let (mut records, mut size) = (Vec::new(), 0);
        for &segment in segments {
            match self.copy_format1_file(segment).await {
                Ok(None) => {}
                Ok(Some(record)) => {
                    size += record.get_size();
                    records.push(record);
                }
                Err(StoreError::Io(_)) if self.has_intact_record(segment) => {
                    // An empty, damaged copy improves on no record, so only the file is removed.
                    let mut record = Record::copy_from_payload(segment, &[]);
                    record.prefix.is_damaged = true;
                    records.push(record);
                }
                Err(error) if error.is_media_error() => {
                    self.mark_damaged(segment, None, error).await;
                }
                // One file with wrong permissions must not stop the others.
                Err(error @ StoreError::Io(_)) => drop(self.volume.record_error(error)),
                Err(error) => return Err(error),
            }
            if size >= self.volume.limits.step_size {
                self.replace_files(std::mem::take(&mut records)).await?;
                size = 0;
            }
        }
        self.replace_files(records).await
    }

    /// Migrates every remaining file, and removes the directory of format 1.
    pub async fn finish_migration(self: &Arc<Self>) -> Result<(), StoreError> {
        if !self.has_format1_files() {
            return Ok(());
        }
        self.migrate_files(&self.list_format1_files(CLASS).await?)
            .await?;
        let remove = async |writer: GroupWriter| writer.remove_format1_directory().await;
        self.run_exclusively(CLASS, remove).await
    }

    fn has_intact_record(&self, segment: SegmentId) -> bool {
        self.get_location(segment)
            .is_some_and(|location| !location.is_damaged)
    }

    /// A damaged file is copied as it is, up to the size of the largest record.
    async fn copy_format1_file(&self, segment: SegmentId) -> Result<Option<Record>, StoreError> {
        let opening = self
            .volume
            .disk
            .open_file(CLASS, format_format1_path(segment));
        let Some(file) = allow_absence(opening.await)? else {
            return Ok(None);
        };
        let size = file.get_metadata(CLASS).await?.size;
        let range = 0..size.min(MAX_RECORD_SIZE - PREFIX_SIZE as u64);
        let payload = file.read_range(CLASS, range).await?;
        let mut record = Record::copy_from_payload(segment, &payload);
        record.prefix.is_damaged = verify_payload(&payload, segment).is_err();
        Ok(Some(record))
    }

    async fn replace_files(self: &Arc<Self>, copies: Vec<Record>) -> Result<(), StoreError> {
        if copies.is_empty() {
            return Ok(());
        }
        let replace = async move |mut writer: GroupWriter| writer.replace_files(copies).await;
        self.run_exclusively(CLASS, replace).await
    }
}

impl GroupWriter {
    /// Appends each copy whose file still exists and that improves on the segment's record. Removes
    /// the files only when that is durable.
    async fn replace_files(&mut self, copies: Vec<Record>) -> Result<(), StoreError> {
        let group = self.group.clone();
        let (mut records, mut segments, mut damaged) = (Vec::new(), Vec::new(), Vec::new());
        for mut record in copies {
            let segment = record.prefix.segment;
            let Some(file) = group.stat_format1_file(self.get_class(), segment).await? else {
                continue;
            };
            record.prefix.is_damaged |= file.is_damaged;
            let existing = group.get_location(segment);
            // Two damaged copies may have different intact blocks, so both await the repair.
            if record.prefix.is_damaged && existing.is_some_and(|location| location.is_damaged) {
                continue;
            }
            segments.push(segment);
            if existing.is_none_or(|location| location.is_damaged) {
                damaged.extend(record.prefix.is_damaged.then_some(segment));
                records.push(record);
            }
        }
        self.write_records(records).await?;
        for segment in damaged {
            group.volume.damage.push_segment(segment);
        }
        self.remove_format1_files(&segments).await?;
        self.write_index_if_due().await;
        Ok(())
    }

    /// Removes the files of `segments` durably, and returns those that existed.
    pub(super) async fn remove_format1_files(
        &self,
        segments: &[SegmentId],
    ) -> Result<BTreeSet<SegmentId>, StoreError> {
        let (group, mut removed) = (&self.group, BTreeSet::new());
        if !group.has_format1_files() {
            return Ok(removed);
        }
        for &segment in segments {
            let (class, path) = (self.get_class(), format_format1_path(segment));
            // The size only corrects an estimate, so an unreadable inode is no obstacle.
            let size = match group.stat_format1_file(class, segment).await {
                Ok(None) => continue,
                Ok(Some(file)) => file.size,
                Err(_) => 0,
            };
            group.volume.disk.remove_file(class, path).await?;
            group.update_view(|view| {
                view.other_bytes = view.other_bytes.saturating_sub(size);
                view.damaged_format1_files.remove(&segment);
            });
            removed.insert(segment);
        }
        // This also covers a removal whose sync did not start.
        let directory = format_format1_directory(group.id);
        group
            .volume
            .sync_directory(self.get_class(), &directory)
            .await?;
        Ok(removed)
    }

    async fn remove_format1_directory(&self) -> Result<(), StoreError> {
        let (group, class) = (&self.group, self.get_class());
        let (disk, directory) = (&group.volume.disk, format_format1_directory(group.id));
        if !group.has_format1_files() || !group.list_format1_files(class).await?.is_empty() {
            return Ok(());
        }
        for name in group.list_format1_names(class).await? {
            if name.starts_with(TEMPORARY_PREFIX) {
                disk.remove_file(class, format!("{directory}/{name}"))
                    .await?;
            }
        }
        self.remove_format1_files(&[]).await?;
        group.update_view(|view| (view.has_format1_files, view.other_bytes) = (false, 0));
        // If the directory remains or returns, it has no projection.
        match disk.remove_directory(class, &directory).await {
            Err(error) if error.kind() != ErrorKind::DirectoryNotEmpty => Err(error.into()),
            _ => Ok(()),
        }
    }
}
