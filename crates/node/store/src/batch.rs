//! Reads and writes of several projections of one placement group.

use crate::format;
use crate::group::{ExistingCopy, Group};
use crate::location::Span;
use crate::reader::{MAX_GAP_SIZE, MAX_READ_SIZE, Preload, ReadPlan};
use crate::record::{Record, get_record_size};
use crate::store::acquire_bytes;
use crate::{ProjectionReader, ProjectionStore, RecordBuffer, StoreError, VerifiedRecord};
use bytes::Bytes;
use coravel_runtime::Buffer;
use coravel_types::{BatchItem, GroupId, ProjectionHeader, SegmentId, WorkClass};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio_util::task::AbortOnDropHandle;

/// A larger batch takes several commits.
const MAX_APPEND_SIZE: u64 = 64 << 20;
/// What a slow disk reads of a background batch at once: the records of 16 MiB of projections.
/// A seek is then under a tenth of the time (journal/hard-disks.md).
const MAX_LONG_RUN_SIZE: u64 = 18 << 20;

/// Opens the items of a batch in order.
pub struct BatchReader {
    store: ProjectionStore,
    read_ahead_size: u64,
    /// The items that are being read ahead.
    window: VecDeque<(PlannedItem, oneshot::Receiver<Preload>)>,
    later_items: VecDeque<PlannedItem>,
    prefetch_task: Option<AbortOnDropHandle<()>>,
}

struct PlannedItem {
    segment: SegmentId,
    plan: ReadPlan,
}

/// The first `size` bytes of a record.
struct Prefetch {
    segment: SegmentId,
    size: u64,
    sender: oneshot::Sender<Preload>,
}

/// Holds its window's share of the budget for long runs until the last slice is dropped.
struct RunBuffer {
    buffer: Buffer,
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl AsRef<[u8]> for RunBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl PlannedItem {
    /// Returns the size of the record's start that one read covers.
    fn get_prefetch_size(&self, is_long_run: bool) -> u64 {
        get_record_size(if is_long_run {
            self.plan.find_end_within(0..0, MAX_READ_SIZE)
        } else {
            self.plan.find_read_end(0..0)
        })
    }
}

impl ProjectionStore {
    /// Starts to read the stripes of `items`, `read_ahead_size` bytes at a time in the order of the
    /// disk. The caller accounts for that memory. Gaps between the records can double it. On a slow
    /// disk a background batch reads further, while the store has memory for that.
    pub fn read_batch(
        &self,
        items: &[BatchItem],
        class: WorkClass,
        read_ahead_size: usize,
    ) -> BatchReader {
        let plan_item = |item: &BatchItem| {
            let stripes = usize::from(item.stripes.start)..usize::from(item.stripes.end);
            let header = self.get_slot().map(|slot| item.segment.to_header(slot));
            let mut plan = header
                .map(|header| ReadPlan::new(header, [stripes]))
                .unwrap_or_default();
            plan.reserved_size = Some(read_ahead_size as u64);
            plan.allows_cache = allows_cache(class);
            PlannedItem {
                segment: item.segment.id,
                plan,
            }
        };
        let mut reader = BatchReader {
            store: self.with_class(class),
            read_ahead_size: read_ahead_size as u64,
            window: VecDeque::new(),
            later_items: items.iter().map(plan_item).collect(),
            prefetch_task: None,
        };
        reader.start_window();
        reader
    }

    /// Allocates the memory of a projection. Fails if the disk cannot store it.
    pub fn create_record(&self, header: ProjectionHeader) -> Result<RecordBuffer, StoreError> {
        self.check_record_space(&[header])?;
        Ok(RecordBuffer::new(header))
    }

    /// Fails if `append_batch` would lack the space for `headers`, which are of one group.
    pub fn check_record_space(&self, headers: &[ProjectionHeader]) -> Result<(), StoreError> {
        let Some(first) = headers.first() else {
            return Ok(());
        };
        let get_size = |&header| get_record_size(format::get_payload_size(header));
        let records = headers
            .iter()
            .map(|header| (header.segment, get_size(header)));
        self.check_repair_space(first.segment.group, records)
    }

    /// Makes `records` durable, then visible, in place of any stored copies. They are adjacent on
    /// the disk and share one sync. After an error, any subset of them is stored. Only their growth
    /// counts against the capacity and the reserve.
    pub async fn append_batch(
        &self,
        group: GroupId,
        records: Vec<VerifiedRecord>,
        class: WorkClass,
    ) -> Result<(), StoreError> {
        for header in records.iter().map(VerifiedRecord::get_header) {
            if header.segment.group != group {
                return Err(StoreError::InvalidArgument {
                    reason: format!("segment {} is not in group {group}", header.segment),
                });
            }
            self.bind_slot(header.slot).await?;
        }
        let group = self.load_group(group).await?;
        let mut records = records
            .into_iter()
            .map(|incoming| incoming.record)
            .peekable();
        while records.peek().is_some() {
            let (mut commit, mut size) = (Vec::<Record>::new(), 0);
            while let Some(record) = records.next_if(|_| size < MAX_APPEND_SIZE) {
                size += record.get_size();
                commit.push(record);
            }
            let sizes = commit
                .iter()
                .map(|record| (record.prefix.segment, record.get_size()));
            self.check_repair_space(group.id, sizes)?;
            group
                .append_records(commit, ExistingCopy::Replace, class)
                .await?;
        }
        Ok(())
    }
}

impl BatchReader {
    /// Returns the next item's projection, or `None` after the last. An error concerns that item
    /// only. The caller compares the stored header with the item's (I5).
    pub async fn open_next(&mut self) -> Option<Result<ProjectionReader, StoreError>> {
        if self.window.is_empty() {
            self.start_window();
        }
        let (item, preload) = self.window.pop_front()?;
        // An item that was not read ahead, for any reason, is read now and gets its own error.
        let preload = preload.await.ok();
        Some(
            self.store
                .open_reader(item.segment, item.plan, preload)
                .await,
        )
    }

    /// Returns the memory of the next window, if it is to exceed `read_ahead_size`.
    fn reserve_long_run(&self) -> Option<OwnedSemaphorePermit> {
        if self.store.class < WorkClass::PriorityRepair || !self.store.is_disk_slow() {
            return None;
        }
        let sizes = self
            .later_items
            .iter()
            .map(|item| item.get_prefetch_size(true));
        let budget = &self.store.shared.long_run_budget;
        let size =
            (sizes.sum::<u64>().min(MAX_LONG_RUN_SIZE)).min(budget.available_permits() as u64);
        let first_size = self.later_items.front()?.get_prefetch_size(true);
        (size > self.read_ahead_size && size >= first_size).then(|| acquire_bytes(budget, size))?
    }

    fn start_window(&mut self) {
        let permit = self.reserve_long_run();
        let max_size = permit
            .as_ref()
            .map_or(self.read_ahead_size, |permit| permit.num_permits() as u64);
        let (mut prefetches, mut window_size) = (Vec::new(), 0);
        while let Some(item) = self.later_items.front() {
            let (segment, size) = (item.segment, item.get_prefetch_size(permit.is_some()));
            window_size += size;
            if window_size > max_size && !self.window.is_empty() {
                break;
            }
            let (sender, receiver) = oneshot::channel();
            prefetches.push(Prefetch {
                segment,
                size,
                sender,
            });
            self.window
                .extend(self.later_items.pop_front().map(|item| (item, receiver)));
        }
        let Some(group) = prefetches.first().map(|prefetch| prefetch.segment.group) else {
            return;
        };
        let store = self.store.clone();
        let task = tokio::spawn(async move {
            if let Ok(group) = store.load_group(group).await {
                prefetch_records(&group, store.class, prefetches, permit.map(Arc::new)).await;
            }
        });
        self.prefetch_task = Some(AbortOnDropHandle::new(task));
    }
}

/// A scrub exists to read the medium.
fn allows_cache(class: WorkClass) -> bool {
    class != WorkClass::Maintenance
}

/// Reads in the order of the disk, with one transfer for each run of neighbouring records. It
/// omits the runs that their readers find in the page cache.
async fn prefetch_records(
    group: &Group,
    class: WorkClass,
    prefetches: Vec<Prefetch>,
    long_run_permit: Option<Arc<OwnedSemaphorePermit>>,
) {
    let max_run_size = long_run_permit.as_ref().map_or(MAX_READ_SIZE, |_| u64::MAX);
    let locate = |prefetch: Prefetch| {
        let span = group.get_location(prefetch.segment)?.span;
        let start = span.get_range().start;
        let range = start..start + prefetch.size.min(span.get_size());
        Some((span, range, prefetch.sender))
    };
    let mut located: Vec<(Span, Range<u64>, _)> =
        prefetches.into_iter().filter_map(locate).collect();
    located.sort_by_key(|(span, ..)| *span);
    let mut located = located.into_iter().peekable();
    while let Some(first) = located.next() {
        let (sequence, mut run) = (first.0.get_sequence(), first.1.clone());
        let mut members = vec![first];
        // Gaps stay below the size of the records, because the caller counts only those.
        let mut gap_allowance = run.end - run.start;
        while let Some(next) = located.next_if(|(span, range, _)| {
            span.get_sequence() == sequence
                && range.start
                    <= run.end + MAX_GAP_SIZE.min(gap_allowance + range.end - range.start)
                && range.end - run.start <= max_run_size
        }) {
            gap_allowance += next.1.end - next.1.start;
            gap_allowance -= next.1.start.saturating_sub(run.end);
            run.end = run.end.max(next.1.end);
            members.push(next);
        }
        let Ok((_, file)) = group.open_extent(class, sequence).await else {
            continue;
        };
        let mut ranges = members.iter().map(|(_, range, _)| range.clone());
        if allows_cache(class) && ranges.all(|range| file.is_cached(range)) {
            continue;
        }
        let Ok(buffer) = file.read_range(class, run.clone()).await else {
            continue;
        };
        let _permit = long_run_permit.clone();
        let bytes = Bytes::from_owner(RunBuffer { buffer, _permit });
        for (span, range, sender) in members {
            let range = (range.start - run.start) as usize..(range.end - run.start) as usize;
            if range.end <= bytes.len() {
                let bytes = bytes.slice(range);
                drop(sender.send(Preload { span, bytes }));
            }
        }
    }
}
