//! What the groups of one disk share: its space, its health and the reports of damage.

use crate::damage::DamageQueue;
use crate::data_directory::{DataDirectory, PROJECTIONS_DIRECTORY};
use crate::erased_segments::ErasedSegments;
use crate::file_cache::FileCache;
use crate::{StoreConfig, StoreError, StoreLimits};
use coravel_disk::{BLOCK_SIZE, Disk};
use coravel_runtime::{Buffer, find_read_class_runtime};
use coravel_types::{DiskHealth, WorkClass};
use std::io::{self, ErrorKind};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, Ordering::Relaxed};
use tokio::runtime::Handle;
use tokio::sync::{Notify, RwLock, Semaphore};
use tokio_util::task::TaskTracker;

/// The disk has failed after this many write errors without a successful commit between them.
const MAX_CONSECUTIVE_WRITE_ERROR_COUNT: u32 = 8;
/// A disk with less space, or with less than 1% of a smaller capacity, is reported as full.
const FULL_THRESHOLD_BYTES: u64 = 16 << 20;
/// Space is low when less than this share of the file system is free beyond the reserve.
const LOW_SPACE_DIVISOR: u64 = 20;
/// Overlaps the reading of one index with the replay of another.
pub const MAX_REPLAY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskStatus {
    pub health: DiskHealth,
    pub capacity_bytes: u64,
    /// The total size of the live records. An estimate until every group is loaded and migrated.
    pub used_bytes: u64,
    /// What the capacity and the reserve leave for new projections.
    pub free_bytes: u64,
    /// Since the store was opened.
    pub io_error_count: u64,
    /// Since the store was opened.
    pub corruption_count: u64,
}

pub struct Volume {
    pub disk: Disk,
    pub directory: DataDirectory,
    pub limits: StoreLimits,
    pub extent_files: FileCache,
    pub damage: DamageQueue,
    /// Segments that a reader did not find, which is normal unless a watermark covers them.
    pub absences: DamageQueue,
    pub erased_segments: ErasedSegments,
    /// Notified when a record becomes dead.
    pub reclaim_wakeup: Notify,
    pub used_bytes: AtomicI64,
    /// The size of the records that a recovery would have to scan.
    pub unindexed_bytes: AtomicU64,
    /// A replay needs ten times the memory of its result.
    pub replay_permits: Semaphore,
    pub tasks: TaskTracker,
    /// Each running sync of `PROJECTIONS_DIRECTORY` holds a read guard.
    shared_syncs: RwLock<()>,
    /// The runtime that opened the store.
    runtime: Handle,
    capacity_bytes: u64,
    reserve_bytes: u64,
    failure: OnceLock<String>,
    /// Whether a write got `ENOSPC` or `EDQUOT` after the last successful `probe_allocation`. A thin
    /// volume or a quota gives those while the file system counts free blocks.
    has_allocation_error: AtomicBool,
    consecutive_write_error_count: AtomicU32,
    io_error_count: AtomicU64,
    corruption_count: AtomicU64,
}

impl Volume {
    pub async fn open(disk: Disk, config: &StoreConfig) -> io::Result<Self> {
        let total_bytes = disk.get_space()?.total_bytes;
        let reserve_bytes = config.reserve_bytes.min(total_bytes / 10);
        Ok(Self {
            directory: DataDirectory::open(disk.clone(), config.cluster, config.node).await?,
            disk,
            limits: config.limits,
            extent_files: FileCache::default(),
            damage: DamageQueue::default(),
            absences: DamageQueue::default(),
            erased_segments: ErasedSegments::default(),
            reclaim_wakeup: Notify::new(),
            used_bytes: AtomicI64::new(0),
            unindexed_bytes: AtomicU64::new(0),
            replay_permits: Semaphore::new(MAX_REPLAY_COUNT),
            tasks: TaskTracker::new(),
            shared_syncs: RwLock::default(),
            runtime: Handle::current(),
            capacity_bytes: config.capacity_bytes.unwrap_or(total_bytes - reserve_bytes),
            reserve_bytes,
            failure: OnceLock::new(),
            has_allocation_error: AtomicBool::new(false),
            consecutive_write_error_count: AtomicU32::new(0),
            io_error_count: AtomicU64::new(0),
            corruption_count: AtomicU64::new(0),
        })
    }

    /// Starts `task`, which runs to its end even if the result is dropped. Unless the caller is in
    /// the read class, it runs on the runtime that opened the store, so that no thread with a low
    /// CPU priority holds a group's lock.
    pub fn spawn_task<T, F>(
        &self,
        task: F,
    ) -> impl Future<Output = Result<T, StoreError>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let runtime = find_read_class_runtime();
        let handle = self
            .tasks
            .spawn_on(task, runtime.as_ref().unwrap_or(&self.runtime));
        async move {
            match handle.await.map_err(|error| error.try_into_panic()) {
                Ok(result) => result,
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                Err(Err(cancellation)) => Err(StoreError::Io(cancellation.into())),
            }
        }
    }

    fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed).max(0) as u64
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.get_free_bytes_beyond(self.reserve_bytes)
    }

    fn get_free_bytes_beyond(&self, reserve_bytes: u64) -> io::Result<u64> {
        let available_bytes = self.disk.get_space()?.available_bytes;
        let unused_capacity = self.capacity_bytes.saturating_sub(self.get_used_bytes());
        Ok(unused_capacity.min(available_bytes.saturating_sub(reserve_bytes)))
    }

    /// Returns whether free space matters more than the layout of the files.
    pub fn is_space_low(&self) -> bool {
        self.disk.get_space().is_ok_and(|space| {
            space.available_bytes < self.reserve_bytes + space.total_bytes / LOW_SPACE_DIVISOR
        })
    }

    /// Fails unless the disk is usable and has `size` bytes of space beyond the reserve.
    pub fn check_writable(&self, size: u64) -> Result<(), StoreError> {
        self.check_space(size, self.reserve_bytes)
    }

    /// Like `check_writable`, for a repair. In a group with a quarantine it may use half of the
    /// reserve: the record that it replaces may be there, and is erased only after the repair.
    pub fn check_repairable(&self, size: u64, has_quarantine: bool) -> Result<(), StoreError> {
        if has_quarantine {
            self.check_space(size, self.reserve_bytes / 2)
        } else if size > 0 && self.has_allocation_error.load(Relaxed) {
            // The helpers would send what the disk then refuses. `probe_allocation` ends this.
            Err(StoreError::DiskFull)
        } else {
            self.check_writable(size)
        }
    }

    fn check_space(&self, size: u64, reserve_bytes: u64) -> Result<(), StoreError> {
        self.check_not_failed()?;
        if self.get_free_bytes_beyond(reserve_bytes)? < size {
            return Err(StoreError::DiskFull);
        }
        Ok(())
    }

    fn get_full_threshold(&self) -> u64 {
        FULL_THRESHOLD_BYTES.min(self.capacity_bytes / 100)
    }

    /// Clears `has_allocation_error` if a new file of the full threshold's size can be written.
    pub async fn probe_allocation(&self) -> io::Result<()> {
        let (class, size) = (WorkClass::Upload, self.get_full_threshold());
        if self.has_allocation_error.load(Relaxed) && self.get_free_bytes()? > size {
            let file = self.disk.create_unnamed_file(class).await?;
            // Zeros need no space on a device that compresses or deduplicates.
            let mut buffer =
                Buffer::allocate_page_aligned(size.next_multiple_of(BLOCK_SIZE) as usize);
            rand::fill(&mut buffer[..]);
            file.write_blocks(class, 0, vec![buffer.into_bytes()])
                .await?;
            file.sync_data(class).await?;
            self.has_allocation_error.store(false, Relaxed);
        }
        Ok(())
    }

    pub fn get_status(&self) -> DiskStatus {
        let free_bytes = if self.has_allocation_error.load(Relaxed) {
            0
        } else {
            self.get_free_bytes().unwrap_or(0)
        };
        let full_threshold = self.get_full_threshold();
        DiskStatus {
            health: match self.failure.get() {
                Some(_) => DiskHealth::Failed,
                None if free_bytes <= full_threshold => DiskHealth::Full,
                None => DiskHealth::Healthy,
            },
            capacity_bytes: self.capacity_bytes,
            used_bytes: self.get_used_bytes(),
            free_bytes,
            io_error_count: self.io_error_count.load(Relaxed),
            corruption_count: self.corruption_count.load(Relaxed),
        }
    }

    pub fn check_not_failed(&self) -> Result<(), StoreError> {
        match self.failure.get().cloned() {
            Some(reason) => Err(StoreError::DiskFailed { reason }),
            None => Ok(()),
        }
    }

    pub fn set_failed(&self, reason: String) -> StoreError {
        if self.failure.set(reason.clone()).is_ok() {
            tracing::error!(reason, "the disk has failed");
        }
        StoreError::DiskFailed { reason }
    }

    /// Fails the disk if the data directory no longer exists.
    pub async fn check_attached(&self) -> Result<(), StoreError> {
        self.directory
            .check_attached()
            .await
            .map_err(|error| match error.kind() {
                ErrorKind::NotFound => {
                    self.set_failed("the data directory was deleted or replaced".into())
                }
                _ => self.record_write_error(error),
            })
    }

    pub async fn sync_directory(&self, class: WorkClass, path: &str) -> Result<(), StoreError> {
        self.check_not_failed()?;
        let guard = match path {
            PROJECTIONS_DIRECTORY => Some(self.shared_syncs.read().await),
            _ => None,
        };
        let result = self.disk.sync_directory(class, path).await;
        self.check_unrepeatable_sync(path, result)?;
        // Groups sync that directory concurrently, and a sync that fails can lose a name for which
        // another succeeds. So each waits for the results of those that it overlapped.
        if let Some(guard) = guard {
            drop(guard);
            drop(self.shared_syncs.write().await);
            self.check_not_failed()?;
        }
        Ok(())
    }

    /// For a sync of changes that the store cannot make again. After a failure another sync could
    /// succeed without writing them, so the first failure is permanent.
    pub fn check_unrepeatable_sync(
        &self,
        path: &str,
        result: io::Result<()>,
    ) -> Result<(), StoreError> {
        result.map_err(|error| match StoreError::from(error) {
            // The sync has not started.
            error @ StoreError::TooManyOpenFiles => error,
            StoreError::Io(error) if error.kind() == ErrorKind::NotFound => StoreError::Io(error),
            error => self.set_failed(format!("fsync of {path} failed: {error}")),
        })
    }

    pub fn record_write_success(&self) {
        self.consecutive_write_error_count.store(0, Relaxed);
    }

    pub fn record_write_error(&self, error: impl Into<StoreError>) -> StoreError {
        let error = self.record_error(error.into());
        if matches!(error, StoreError::DiskFull) {
            self.has_allocation_error.store(true, Relaxed);
        } else if matches!(error, StoreError::Io(_)) {
            let error_count = self.consecutive_write_error_count.fetch_add(1, Relaxed) + 1;
            if error_count >= MAX_CONSECUTIVE_WRITE_ERROR_COUNT {
                self.set_failed(format!(
                    "{error_count} writes failed, the last with: {error}"
                ));
            }
        }
        error
    }

    pub fn record_error(&self, error: StoreError) -> StoreError {
        match error {
            StoreError::Corrupt { .. } => self.corruption_count.fetch_add(1, Relaxed),
            StoreError::Io(_)
            | StoreError::TooManyOpenFiles
            | StoreError::DetachedExtent { .. } => self.io_error_count.fetch_add(1, Relaxed),
            _ => return error,
        };
        tracing::warn!(%error, "a disk operation failed");
        error
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_disk::{DeviceTiming, SimulatedDisk};
    use coravel_types::{ClusterId, NodeId, OperatorId};
    use rustix::io::Errno;
    use std::time::Duration;

    async fn open_volume(device: &SimulatedDisk) -> Volume {
        let node = NodeId {
            operator: OperatorId(0),
            index: 0,
        };
        let config = StoreConfig::new("", ClusterId([0; _]), node);
        Volume::open(device.open_disk(), &config).await.unwrap()
    }

    #[tokio::test]
    async fn failed_directory_sync_is_not_retried_into_success() {
        let device = SimulatedDisk::new(1, Default::default());
        let volume = open_volume(&device).await;
        let sync = || volume.sync_directory(WorkClass::Upload, "");
        sync().await.unwrap();
        device.inject_sync_failure();
        sync().await.unwrap_err();
        sync().await.unwrap_err();
        volume.check_writable(1).unwrap_err();
        assert_eq!(volume.get_status().health, DiskHealth::Failed);
    }

    #[tokio::test(start_paused = true)]
    async fn directory_sync_fails_with_a_failed_sync_that_it_overlapped() {
        let device = SimulatedDisk::new(1, Default::default());
        let volume = open_volume(&device).await;
        device.set_timing(Some(DeviceTiming::SATA_SSD));
        device.inject_sync_failure();
        let sync = || Box::pin(volume.sync_directory(WorkClass::Upload, "projections"));
        let (mut failing, mut overlapping) = (sync(), sync());
        assert!(futures::poll!(&mut failing).is_pending());
        // The device completes both, but the first one's task has not seen its error yet.
        let early_result = tokio::time::timeout(Duration::from_secs(1), &mut overlapping).await;
        assert!(early_result.is_err(), "{early_result:?}");
        failing.await.unwrap_err();
        overlapping.await.unwrap_err();
    }

    #[tokio::test]
    async fn only_consecutive_io_errors_fail_the_disk() {
        let volume = open_volume(&SimulatedDisk::new(1, Default::default())).await;
        let record_errno = |errno| volume.record_write_error(io::Error::from(errno));
        for _ in 0..2 * MAX_CONSECUTIVE_WRITE_ERROR_COUNT {
            record_errno(Errno::IO);
            volume.record_write_success();
        }
        for _ in 0..MAX_CONSECUTIVE_WRITE_ERROR_COUNT {
            record_errno(Errno::NOSPC);
            record_errno(Errno::MFILE);
            volume.check_not_failed().unwrap();
            record_errno(Errno::IO);
        }
        assert_eq!(volume.get_status().health, DiskHealth::Failed);
    }
}
