//! Group commit: the records that are waiting share one write and one sync.

use super::{Group, GroupWriter, format_group_directory};
use crate::StoreError;
use crate::data_directory::{PROJECTIONS_DIRECTORY, allow_absence, create_directory};
use crate::index_format::Entry;
use crate::location::{Location, MAX_SEQUENCE, Position, Span};
use crate::record::{ExtentName, Record, list_zero_parts};
use coravel_disk::{BLOCK_SIZE, DiskFile};
use coravel_types::WorkClass;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::oneshot;

/// A commit takes no further request beyond this size.
const MAX_COMMIT_SIZE: u64 = 32 << 20;
/// Preallocation and padding each run ahead of the tail by at most this share of the group's size.
const GROWTH_DIVISOR: u64 = 8;
const MAX_PREALLOCATION_SIZE: u64 = 32 << 20;
/// A smaller write into unwritten space is followed by zeros. The next writes then overwrite
/// blocks, so their syncs need no commit of the file system's journal.
const MAX_PADDED_WRITE_SIZE: u64 = 256 << 10;
const MAX_PADDING_SIZE: u64 = 1 << 20;
/// On a slow disk a commit costs a seek and a flush, so an upload up to this size is delayed by
/// `COMMIT_DELAY_STEP` for as long as others arrive (journal/hard-disks.md).
const MAX_DELAYED_SIZE: u64 = 512 << 10;
const COMMIT_DELAY_STEP: Duration = Duration::from_millis(5);
const MAX_DELAY_STEP_COUNT: usize = 6;

/// What an append does if the segment is stored, even as damaged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExistingCopy {
    Replace,
    Keep,
}

pub(super) struct AppendRequest {
    records: Vec<Record>,
    existing: ExistingCopy,
    pub class: WorkClass,
    /// Receives whether every record was appended.
    reply: oneshot::Sender<Result<bool, StoreError>>,
}

#[derive(Clone, Copy)]
pub(super) struct OpenExtent {
    /// The file's size, which includes preallocated space.
    pub allocated_end: u64,
    /// The end of the records and the padding.
    pub written_end: u64,
}

impl Group {
    /// Makes `records` durable, then visible. Returns false if an existing copy was kept, or a
    /// segment has been erased.
    pub async fn append_records(
        self: &Arc<Self>,
        records: Vec<Record>,
        existing: ExistingCopy,
        class: WorkClass,
    ) -> Result<bool, StoreError> {
        let is_delayed = class == WorkClass::Upload
            && records.iter().map(Record::get_size).sum::<u64>() <= MAX_DELAYED_SIZE
            && self.volume.disk.is_slow();
        let (reply, result) = oneshot::channel();
        self.appends.lock().push_back(AppendRequest {
            records,
            existing,
            class,
            reply,
        });
        // Each request starts one task, which commits at least one request if any is left.
        let group = self.clone();
        drop(self.volume.spawn_task(async move {
            if is_delayed {
                group.wait_for_more_requests().await;
            }
            group.lock_writer(class).await.commit_requests().await;
            Ok(())
        }));
        result
            .await
            .map_err(|_| io::Error::other("the commit's task was cancelled"))?
    }

    async fn wait_for_more_requests(&self) {
        for _ in 0..MAX_DELAY_STEP_COUNT {
            let request_count = self.appends.lock().len();
            tokio::time::sleep(COMMIT_DELAY_STEP).await;
            if self.appends.lock().len() <= request_count {
                return;
            }
        }
    }

    fn take_requests(&self) -> Vec<AppendRequest> {
        let mut appends = self.appends.lock();
        let (mut requests, mut size) = (Vec::new(), 0);
        while size < MAX_COMMIT_SIZE
            && let Some(request) = appends.pop_front()
        {
            if !request.reply.is_closed() {
                size += request.records.iter().map(Record::get_size).sum::<u64>();
                requests.push(request);
            }
        }
        requests
    }
}

impl GroupWriter {
    async fn commit_requests(&mut self) {
        let mut requests = self.group.take_requests();
        let Some(class) = requests.iter().map(|request| request.class).min() else {
            return;
        };
        self.class = class;
        let result = self.append_requests(&mut requests).await;
        let result = result.map_err(|error| self.group.volume.record_write_error(error));
        for (index, request) in requests.into_iter().enumerate() {
            let reply = result.as_ref().map(|is_appended| is_appended[index]);
            drop(request.reply.send(reply.map_err(StoreError::duplicate)));
        }
        self.write_index_if_due().await;
    }

    /// Returns for each request whether all its records were appended.
    async fn append_requests(
        &mut self,
        requests: &mut [AppendRequest],
    ) -> Result<Vec<bool>, StoreError> {
        self.group.volume.check_not_failed()?;
        let (mut records, mut outcomes) = (Vec::<Record>::new(), Vec::new());
        for request in requests {
            let mut is_appended = true;
            for record in std::mem::take(&mut request.records) {
                let segment = record.prefix.segment;
                if self.group.volume.erased_segments.contains_segment(segment) {
                    // The node repairs it later if a restore of the catalog has made it live again.
                    self.group.volume.absences.try_push_segment(segment);
                    is_appended = false;
                } else if request.existing == ExistingCopy::Keep
                    && (records.iter().any(|other| other.prefix.segment == segment)
                        || self.group.has_copy(self.class, segment).await?)
                {
                    is_appended = false;
                } else {
                    records.push(record);
                }
            }
            outcomes.push(is_appended);
        }
        self.write_records(records).await?;
        Ok(outcomes)
    }

    /// Appends `records` with one write and one sync, and only then adds them to the view.
    pub(super) async fn write_records(&mut self, records: Vec<Record>) -> Result<(), StoreError> {
        let size: u64 = records.iter().map(Record::get_size).sum();
        if size == 0 {
            return Ok(());
        }
        if self.log.has_rejected_index {
            self.replace_rejected_index().await?;
        }
        let (name, file) = self.prepare_extent(size).await?;
        let start = self.log.tail.offset;
        let (mut parts, mut locations, mut end) = (Vec::new(), Vec::new(), start);
        for record in records {
            let span = Span::new(name.sequence, end..end + record.get_size()).ok_or_else(|| {
                StoreError::InvalidArgument {
                    reason: format!("a commit of {size} bytes exceeds the size of an extent"),
                }
            })?;
            let is_damaged = record.prefix.is_damaged;
            locations.push((record.prefix.segment, Location { span, is_damaged }));
            parts.push(record.into_bytes(name, end));
            end += span.get_size();
        }
        parts.extend(list_zero_parts(self.reserve_space(&file, size).await));
        self.log.tail.offset = end;
        self.log.unindexed_bytes += size;
        self.group.volume.unindexed_bytes.fetch_add(size, Relaxed);
        let (class, path) = (self.get_class(), self.group.format_path(name));
        if let Err(error) = file.commit_blocks(class, start, parts, &path).await {
            self.log.open_extent = None;
            self.record_entries(
                locations
                    .iter()
                    .map(|(_, location)| Entry::Dead(location.span)),
            );
            // The records may be readable and not durable, so a recovery should not adopt them.
            self.try_write_index().await;
            return Err(match error.kind() {
                io::ErrorKind::NotFound => StoreError::DetachedExtent { path },
                _ => error.into(),
            });
        }
        let entries = locations.into_iter();
        self.record_entries(entries.map(|(segment, location)| Entry::Put(segment, location)));
        self.group.volume.record_write_success();
        Ok(())
    }

    /// Returns the open extent, which is a new one unless the last has room for `size` bytes.
    async fn prepare_extent(&mut self, size: u64) -> Result<(ExtentName, DiskFile), StoreError> {
        let Position { sequence, offset } = self.log.tail;
        if offset > 0 && offset + size > self.group.volume.limits.max_extent_size {
            self.seal_extent().await;
        }
        if self.log.open_extent.is_some() {
            let result = self.group.open_extent(self.get_class(), sequence).await;
            if result.is_err() {
                self.log.open_extent = None;
            }
            if let Some(extent) = allow_absence(result)? {
                return Ok(extent);
            }
        }
        self.create_extent().await
    }

    async fn create_extent(&mut self) -> Result<(ExtentName, DiskFile), StoreError> {
        let (group, class) = (self.group.clone(), self.get_class());
        let volume = &group.volume;
        // An older release must refuse the directory before it has a record.
        volume.directory.update_identity(None).await?;
        let directory = format_group_directory(group.id);
        // An earlier process may have left the directory empty because the sync of its name failed.
        if self.log.has_directory && self.log.tail.sequence == 0 {
            match volume.disk.remove_directory(class, &directory).await {
                Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
                result => drop(allow_absence(result)?),
            }
            self.log.has_directory = false;
        }
        if !self.log.has_directory {
            create_directory(&volume.disk, class, &directory).await?;
            volume.sync_directory(class, PROJECTIONS_DIRECTORY).await?;
            self.log.has_directory = true;
        }
        let sequence = self.log.tail.sequence + 1;
        if sequence > MAX_SEQUENCE {
            let message = format!("group {} has used all {MAX_SEQUENCE} extents", group.id);
            return Err(io::Error::other(message).into());
        }
        let name = ExtentName {
            sequence,
            salt: rand::random(),
        };
        // A failed creation may have taken effect, so its sequence number is used up.
        self.log.tail = Position {
            sequence,
            offset: 0,
        };
        let result = volume
            .disk
            .create_file(class, group.format_path(name))
            .await;
        let file = result.inspect_err(|_| self.log.has_directory = false)?;
        group.update_view(|view| view.extents.insert(sequence, name));
        volume
            .extent_files
            .insert_file((group.id, sequence), file.clone());
        self.sync_group_directory().await?;
        self.log.open_extent = Some(OpenExtent {
            allocated_end: 0,
            written_end: 0,
        });
        Ok((name, file))
    }

    /// Preallocates for an append of `size` bytes and later ones. Returns the size of its padding.
    async fn reserve_space(&mut self, file: &DiskFile, size: u64) -> u64 {
        let Some(mut extent) = self.log.open_extent else {
            return 0;
        };
        let (volume, end) = (&self.group.volume, self.log.tail.offset + size);
        let growth = self.group.get_used_bytes() / GROWTH_DIVISOR / BLOCK_SIZE * BLOCK_SIZE;
        if end > extent.allocated_end && growth >= size && !volume.is_space_low() {
            let new_end = volume
                .limits
                .max_extent_size
                .min(end + growth.min(MAX_PREALLOCATION_SIZE));
            let range = self.log.tail.offset..new_end.max(end);
            // After a failure the write allocates its own blocks.
            drop(file.preallocate(self.get_class(), range.clone()).await);
            extent.allocated_end = range.end;
            self.group.has_spare_blocks.store(true, Relaxed);
        }
        extent.allocated_end = extent.allocated_end.max(end);
        let mut padding_size = 0;
        if end > extent.written_end && size < MAX_PADDED_WRITE_SIZE {
            padding_size = MAX_PADDING_SIZE.min(extent.allocated_end - end);
        }
        extent.written_end = extent.written_end.max(end + padding_size);
        self.log.open_extent = Some(extent);
        padding_size
    }

    /// Ends the appends to the open extent.
    pub(super) async fn seal_extent(&mut self) {
        self.release_preallocation().await;
        self.log.open_extent = None;
    }

    pub(super) async fn release_preallocation(&mut self) {
        let Position { sequence, offset } = self.log.tail;
        if self
            .log
            .open_extent
            .is_none_or(|extent| extent.allocated_end <= offset)
        {
            return;
        }
        let class = self.get_class();
        if let Ok((_, file)) = self.group.open_extent(class, sequence).await
            && file.set_size(class, offset).await.is_ok()
        {
            self.log.open_extent = Some(OpenExtent {
                allocated_end: offset,
                written_end: offset,
            });
        }
    }
}
