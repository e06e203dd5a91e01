//! One placement group: its extents, its index, and what remains of its format 1 files.
//!
//! Readers use the `View`. Every change goes through the one `GroupWriter`, which follows these
//! rules:
//!
//! 1. A record enters the view only after its extent's name and its own bytes are durable.
//! 2. An extent whose write or sync failed is sealed, and the sync is never repeated.
//! 3. A frame holds every change since the previous frame, so a deletion also covers earlier
//!    appends, and no copy of the deleted segment is left for a scan to adopt.
//! 4. A span is erased only after the index on the disk has stopped calling it live.
//! 5. A scan writes and syncs each record that it adopts, because a killed process and a failed
//!    sync both leave data readable that is not durable. If the write fails, the record is
//!    marked as damaged until `clear_damage_mark` has written it.
//! 6. A read error removes no record from the view, and a quarantine is erased only after all of
//!    it has been read.

mod append;
mod compaction;
mod deletion;
mod erasure;
mod index;
mod migration;
mod quarantine;
mod recovery;
mod scan;
mod source;

pub use append::ExistingCopy;
pub use migration::{format_format1_path, parse_format1_directory};
pub use source::Source;

use crate::StoreError;
use crate::data_directory::PROJECTIONS_DIRECTORY;
use crate::error::is_file_system_corruption;
use crate::index_format::Entry;
use crate::location::{Location, LocationTable, Position, Span};
use crate::record::ExtentName;
use crate::volume::Volume;
use append::{AppendRequest, OpenExtent};
use coravel_disk::DiskFile;
use coravel_types::{GroupId, SegmentId, WorkClass};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{OnceCell, OwnedMutexGuard};
use tokio::time::Instant;

pub const INDEX_NAME: &str = "index";
const DIRECTORY_PREFIX: &str = "group-";
/// The disk has failed if media errors keep a group from loading for this long.
const LOAD_RETRY_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Group {
    pub id: GroupId,
    volume: Arc<Volume>,
    view: RwLock<View>,
    log: Arc<tokio::sync::Mutex<Log>>,
    appends: Mutex<VecDeque<AppendRequest>>,
    recovery: OnceCell<()>,
    first_load_failure_at: OnceLock<Instant>,
    summary: GroupSummary,
    /// Whether the group may have spans to erase or extents to compact.
    needs_reclaim: AtomicBool,
    /// Whether it may have allocated blocks that it would free if space were low.
    has_spare_blocks: AtomicBool,
}

/// What the data directory and the checkpoint show about a group before it is loaded.
#[derive(Clone, Copy, Default)]
pub struct GroupSummary {
    pub has_directory: bool,
    pub has_format1_directory: bool,
    pub used_bytes: u64,
    /// Whether `used_bytes` is known to count records in extents.
    pub has_records: bool,
    /// Whether its files are copies, which nothing may have synced.
    pub is_copy: bool,
}

/// The durable records.
#[derive(Default)]
struct View {
    locations: LocationTable,
    extents: BTreeMap<u32, ExtentName>,
    /// A segment without a location may then have a file of format 1.
    has_format1_files: bool,
    /// An estimate of the projections that `locations` does not count.
    other_bytes: u64,
    damaged_format1_files: BTreeSet<SegmentId>,
    has_quarantine: bool,
    /// Since when a quarantined block is unreadable, or is part of an intact record that cannot be
    /// made durable. A segment without a location may be in it.
    unreadable_since: Option<Instant>,
}

/// The state that only the writer needs.
#[derive(Default)]
struct Log {
    /// Whether the group's directory is known to be durable.
    has_directory: bool,
    /// The end of the last append, successful or not.
    tail: Position,
    /// The extent of `tail`, unless it is sealed.
    open_extent: Option<OpenExtent>,
    /// The offset of the next frame. `None` if the index must be rewritten.
    index_end: Option<u64>,
    /// Whether the recovery rejected an index file that still exists. If a later recovery can read
    /// it, its tail may be beyond `tail`, so it must be replaced before an append.
    has_rejected_index: bool,
    /// The changes that follow the last frame.
    unindexed_entries: Vec<Entry>,
    unindexed_bytes: u64,
    /// Dead spans that the index on the disk may still call live.
    unindexed_dead: BTreeSet<Span>,
    /// Dead spans that may be erased.
    dead: BTreeSet<Span>,
    quarantined: BTreeSet<Span>,
}

/// Exclusive access to a group. Its methods are not cancel-safe: use `Group::run_exclusively`.
struct GroupWriter {
    group: Arc<Group>,
    log: OwnedMutexGuard<Log>,
    class: WorkClass,
}

pub fn format_group_directory(group: GroupId) -> String {
    format!("{PROJECTIONS_DIRECTORY}/{DIRECTORY_PREFIX}{:04x}", group.0)
}

pub fn parse_group_directory(name: &str) -> Option<GroupId> {
    parse_format1_directory(name.strip_prefix(DIRECTORY_PREFIX)?)
}

impl Group {
    pub fn new(id: GroupId, volume: Arc<Volume>, summary: GroupSummary) -> Self {
        let log = Log {
            has_directory: summary.has_directory,
            ..Log::default()
        };
        let is_new =
            !summary.has_directory && !summary.has_format1_directory && summary.used_bytes == 0;
        let group = Self {
            id,
            volume,
            view: RwLock::default(),
            log: Arc::new(log.into()),
            appends: Mutex::default(),
            recovery: OnceCell::new_with(is_new.then_some(())),
            first_load_failure_at: OnceLock::new(),
            summary,
            has_spare_blocks: AtomicBool::new(false),
            needs_reclaim: AtomicBool::new(summary.has_directory),
        };
        group.update_view(|view| {
            view.has_format1_files = summary.has_format1_directory;
            view.other_bytes = summary.used_bytes;
        });
        group
    }

    /// Recovers the group unless that has succeeded before. Methods that use its records need that.
    pub async fn load(self: &Arc<Self>) -> Result<(), StoreError> {
        if self.is_loaded() {
            return Ok(());
        }
        let group = self.clone();
        let load = async move {
            // Reads wait for the recovery, whoever started it.
            let recover = async || {
                let mut writer = group.lock_writer(WorkClass::Read).await;
                writer.recover_group().await?;
                // The group's segments have counted as damaged, so they must be checked again.
                if group.first_load_failure_at.get().is_some() {
                    group.volume.damage.push_group(group.id);
                }
                Ok(())
            };
            let result = group.recovery.get_or_try_init(recover).await;
            result
                .copied()
                .map_err(|error| group.record_load_error(error))
        };
        self.volume.spawn_task(load).await
    }

    /// Reports the group as damaged. No repair can write to it, so a lasting error fails the disk.
    fn record_load_error(&self, error: StoreError) -> StoreError {
        if let StoreError::Io(cause) = &error {
            // Each report restarts the group's listing, which loads the group again.
            let first_failure_at = self.first_load_failure_at.get_or_init(|| {
                self.volume.damage.push_group(self.id);
                Instant::now()
            });
            if is_file_system_corruption(cause)
                || (error.is_media_error() && first_failure_at.elapsed() >= LOAD_RETRY_TIMEOUT)
            {
                let directory = format_group_directory(self.id);
                self.volume
                    .set_failed(format!("cannot load {directory}: {cause}"));
            }
        }
        self.volume.record_error(error)
    }

    /// Until the group is loaded, returns what the checkpoint says.
    pub fn has_records(&self) -> bool {
        if self.is_loaded() {
            self.view.read().locations.get_record_count() > 0
        } else {
            self.summary.has_records
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.recovery.initialized()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.view.read().get_used_bytes()
    }

    pub fn has_format1_files(&self) -> bool {
        self.view.read().has_format1_files
    }

    pub fn get_location(&self, segment: SegmentId) -> Option<Location> {
        self.view.read().locations.get_location(segment)
    }

    fn get_span(&self, segment: SegmentId) -> Option<Span> {
        self.get_location(segment).map(|location| location.span)
    }

    /// Fails with `NotFound` if the extent has been removed.
    pub async fn open_extent(
        &self,
        class: WorkClass,
        sequence: u32,
    ) -> io::Result<(ExtentName, DiskFile)> {
        let find_name = || self.view.read().extents.get(&sequence).copied();
        let name = find_name().ok_or(ErrorKind::NotFound)?;
        let (cache, key) = (&self.volume.extent_files, (self.id, sequence));
        if let Some(file) = cache.get_file(key) {
            return Ok((name, file));
        }
        let file = self
            .volume
            .disk
            .open_file(class, self.format_path(name))
            .await?;
        cache.insert_file(key, file.clone());
        // An open file would hold the space of an extent that was removed meanwhile.
        if find_name().is_none() {
            cache.remove_file(key);
        }
        Ok((name, file))
    }

    /// Makes `open_extent` use the extent's name again unless that still names the open file, which
    /// stays readable after another program has deleted or replaced it.
    pub async fn close_detached_extent(&self, class: WorkClass, sequence: u32) {
        let (cache, key) = (&self.volume.extent_files, (self.id, sequence));
        let name = self.view.read().extents.get(&sequence).copied();
        if let Some((name, file)) = name.zip(cache.get_file(key))
            && file
                .check_name(class, self.format_path(name))
                .await
                .is_err()
        {
            cache.remove_file(key);
        }
    }

    fn format_path(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{name}", format_group_directory(self.id))
    }

    fn update_view<T>(&self, update: impl FnOnce(&mut View) -> T) -> T {
        let mut view = self.view.write();
        let previous_bytes = view.get_used_bytes();
        let result = update(&mut view);
        view.locations.merge_changes();
        let change = view.get_used_bytes() as i64 - previous_bytes as i64;
        self.volume.used_bytes.fetch_add(change, Relaxed);
        result
    }

    fn request_reclaim(&self) {
        self.needs_reclaim.store(true, Relaxed);
        self.volume.reclaim_wakeup.notify_one();
    }

    async fn lock_writer(self: &Arc<Self>, class: WorkClass) -> GroupWriter {
        GroupWriter {
            log: self.log.clone().lock_owned().await,
            group: self.clone(),
            class,
        }
    }

    /// Runs `change` with the group's writer, to its end even if the caller is cancelled.
    async fn run_exclusively<T, F>(
        self: &Arc<Self>,
        class: WorkClass,
        change: impl FnOnce(GroupWriter) -> F + Send + 'static,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send,
    {
        let group = self.clone();
        let task = async move {
            let writer = group.lock_writer(class).await;
            group.volume.check_not_failed()?;
            change(writer)
                .await
                .map_err(|error| group.volume.record_error(error))
        };
        self.volume.spawn_task(task).await
    }
}

impl View {
    fn get_used_bytes(&self) -> u64 {
        self.locations.get_record_bytes() + self.other_bytes
    }
}

impl Log {
    fn apply_entry(&mut self, locations: &mut LocationTable, entry: Entry) {
        let dead_span = match entry {
            Entry::Put(segment, location) => locations
                .set_location(segment, Some(location))
                .map(|previous| previous.span)
                .filter(|span| *span != location.span),
            Entry::Delete(segment) => locations
                .set_location(segment, None)
                .map(|location| location.span),
            Entry::Dead(span) => {
                self.quarantined.remove(&span);
                Some(span)
            }
            Entry::Erased(span) => {
                self.unindexed_dead.remove(&span);
                self.dead.remove(&span);
                None
            }
            Entry::Quarantined(span) => {
                self.quarantined.insert(span);
                None
            }
        };
        self.unindexed_dead.extend(dead_span);
    }

    /// Applies `entry`, and queues it for the next frame.
    fn record_entry(&mut self, locations: &mut LocationTable, entry: Entry) {
        self.apply_entry(locations, entry);
        self.unindexed_entries.push(entry);
    }

    /// Call it when the index on the disk calls no dead span live.
    fn permit_erasure(&mut self) {
        let spans = std::mem::take(&mut self.unindexed_dead);
        self.dead.extend(spans);
    }
}

impl GroupWriter {
    /// Returns the class of the next request: the writer inherits that of a waiting append.
    fn get_class(&self) -> WorkClass {
        let appends = self.group.appends.lock();
        appends
            .iter()
            .map(|request| request.class)
            .fold(self.class, WorkClass::min)
    }

    fn record_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let dead_count = self.log.unindexed_dead.len();
        self.group.update_view(|view| {
            for entry in entries {
                self.log.record_entry(&mut view.locations, entry);
            }
            view.has_quarantine = !self.log.quarantined.is_empty();
        });
        if self.log.unindexed_dead.len() > dead_count {
            self.group.request_reclaim();
        }
    }

    async fn sync_group_directory(&self) -> Result<(), StoreError> {
        let path = format_group_directory(self.group.id);
        self.group
            .volume
            .sync_directory(self.get_class(), &path)
            .await
    }
}
