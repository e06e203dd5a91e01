//! A disk in memory that takes time, fails and loses unsynced changes, as its seed decides.

mod contents;
mod device;
mod file_system;
mod namespace;

pub use device::{DeviceCounters, DeviceTiming};

use crate::{BLOCK_SIZE, Disk};
use contents::convert_to_blocks;
use coravel_types::WorkClass;
use device::Device;
use file_system::{SimulatedFileSystem, State};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

thread_local! {
    static MOUNTED_DISKS: RefCell<BTreeMap<PathBuf, SimulatedDisk>> = RefCell::default();
}

#[derive(Clone, Copy, Debug)]
pub struct SimulatedDiskConfig {
    /// Only written blocks that are not all zeros use memory.
    pub capacity_bytes: u64,
    /// With `None`, a request completes when its future is first polled.
    pub timing: Option<DeviceTiming>,
}

impl Default for SimulatedDiskConfig {
    fn default() -> Self {
        Self {
            capacity_bytes: 1 << 40,
            timing: None,
        }
    }
}

/// How a change or a sync fails. A write that fails is applied in part. A sync that fails makes
/// some changes durable, and no later sync makes the others durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process crashes during the operation, as with `crash_process`.
    Crash,
    /// `EIO`.
    IoError,
    /// `ENOSPC`.
    NoSpace,
    /// `EROFS`.
    ReadOnly,
}

/// The test's or the simulation's handle of a disk. It outlives the processes that open the disk.
#[derive(Clone)]
pub struct SimulatedDisk {
    state: Arc<Mutex<State>>,
    device: Arc<Device>,
}

impl SimulatedDisk {
    pub fn new(seed: u64, config: SimulatedDiskConfig) -> Self {
        Self {
            state: Arc::new(Mutex::new(State::new(seed, config.capacity_bytes))),
            device: Arc::new(Device::new(config.timing)),
        }
    }

    /// Returns an independent disk with the same contents and unsynced changes, whose failures
    /// follow `seed`. Its counters start at zero.
    pub fn fork_disk(&self, seed: u64) -> Self {
        let mut state = self.state.lock().clone();
        state.random = StdRng::seed_from_u64(seed);
        Self {
            state: Arc::new(Mutex::new(state)),
            device: Arc::new(Device::new(self.device.get_timing())),
        }
    }

    /// Returns a disk that works until the next crash or power loss. It takes no lock.
    pub fn open_disk(&self) -> Disk {
        let file_system = SimulatedFileSystem::new(self.state.clone());
        Disk::new(Arc::new(file_system), self.device.create_dispatcher())
    }

    /// Makes `Disk::open(root)` on the calling thread open this disk, until the result is dropped.
    #[must_use]
    pub fn mount(&self, root: &Path) -> Mount {
        MOUNTED_DISKS.with_borrow_mut(|disks| disks.insert(root.to_owned(), self.clone()));
        Mount {
            root: root.to_owned(),
            disk: self.clone(),
            thread_bound: PhantomData,
        }
    }

    /// Makes every open `Disk` and `DiskFile` fail. Unsynced changes stay readable and unsynced.
    pub fn crash_process(&self) {
        self.state.lock().crash_process();
    }

    /// Crashes the process, and keeps a random subset of the unsynced changes and of their sectors.
    pub fn lose_power(&self) {
        self.state.lock().lose_power();
    }

    /// Crashes the process, and replaces the disk with an empty one.
    pub fn wipe_disk(&self) {
        self.state.lock().wipe_disk();
    }

    /// Makes syncs succeed without effect, to show that a test detects a missing sync.
    pub fn set_ignoring_syncs(&self, ignores_syncs: bool) {
        self.state.lock().ignores_syncs = ignores_syncs;
    }

    /// Lets `skipped_count` changes and syncs succeed, and fails the next with `fault`.
    pub fn inject_fault(&self, fault: Fault, skipped_count: u64) {
        let mut state = self.state.lock();
        let index = state.change_count + skipped_count;
        state.faults.insert(index, fault);
    }

    /// Fails the next sync of a file or a directory with `EIO`.
    pub fn inject_sync_failure(&self) {
        self.state.lock().fails_next_sync = true;
    }

    /// Whether an injected fault has not occurred yet.
    pub fn has_pending_fault(&self) -> bool {
        let state = self.state.lock();
        !state.faults.is_empty() || state.fails_next_sync
    }

    pub fn clear_faults(&self) {
        let mut state = self.state.lock();
        state.faults.clear();
        state.fails_next_sync = false;
    }

    /// Returns the number of changes and syncs so far, which is the unit of `inject_fault`.
    pub fn get_change_count(&self) -> u64 {
        self.state.lock().change_count
    }

    /// Inverts one byte of a file, durably.
    pub fn corrupt_byte(&self, path: impl AsRef<Path>, offset: u64) -> io::Result<()> {
        let file = self.state.lock().namespace.find_file(path.as_ref())?;
        file.corrupt_byte(offset)
    }

    /// Inverts one byte in the page cache, and not on the medium. Fails unless it is cached.
    pub fn corrupt_cached_byte(&self, path: impl AsRef<Path>, offset: u64) -> io::Result<()> {
        let file = self.state.lock().namespace.find_file(path.as_ref())?;
        let mut cached_blocks = file.cached_blocks.lock();
        let block = cached_blocks.get_mut(&(offset / BLOCK_SIZE));
        block.ok_or(io::ErrorKind::NotFound)?[(offset % BLOCK_SIZE) as usize] ^= 0xff;
        Ok(())
    }

    /// Gives the disk a page cache of unlimited size. It has none by default, because a
    /// simulation's few data would all fit, unlike those of a real disk.
    pub fn enable_page_cache(&self) {
        self.state.lock().has_page_cache = true;
    }

    /// Sets `Metadata::mode` of a file, durably.
    pub fn set_mode(&self, path: impl AsRef<Path>, mode: u32) -> io::Result<()> {
        let file = self.state.lock().namespace.find_file(path.as_ref())?;
        file.stored.lock().mode = Some(mode);
        Ok(())
    }

    /// Makes reads that overlap `range` fail with `EIO`, until those blocks are written or freed.
    pub fn set_unreadable(&self, path: impl AsRef<Path>, range: Range<u64>) -> io::Result<()> {
        let file = self.state.lock().namespace.find_file(path.as_ref())?;
        file.set_unreadable(range);
        Ok(())
    }

    /// Undoes every `set_unreadable` of a file.
    pub fn set_readable(&self, path: impl AsRef<Path>) -> io::Result<()> {
        let file = self.state.lock().namespace.find_file(path.as_ref())?;
        file.set_readable();
        Ok(())
    }

    /// Makes writes that overlap `range` fail with `EIO`, without an effect.
    pub fn set_unwritable(&self, path: impl AsRef<Path>, range: Range<u64>) -> io::Result<()> {
        let file = self.state.lock().namespace.find_file(path.as_ref())?;
        file.stored.lock().unwritable_blocks = convert_to_blocks(range).collect();
        Ok(())
    }

    /// A capacity below the used space leaves the disk full.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes a full disk refuse overwrites too.
    pub fn set_copy_on_write(&self, is_copy_on_write: bool) {
        self.state.lock().is_copy_on_write = is_copy_on_write;
    }

    pub fn set_timing(&self, timing: Option<DeviceTiming>) {
        self.device.set_timing(timing);
    }

    pub fn get_timing(&self) -> Option<DeviceTiming> {
        self.device.get_timing()
    }

    pub fn get_counters(&self) -> DeviceCounters {
        let classes = WorkClass::ALL.into_iter();
        classes.map(|class| self.get_class_counters(class)).sum()
    }

    pub fn get_class_counters(&self, class: WorkClass) -> DeviceCounters {
        self.device.get_counters(class)
    }
}

/// Unmounts a simulated disk when dropped, unless another has been mounted in its place.
pub struct Mount {
    root: PathBuf,
    disk: SimulatedDisk,
    thread_bound: PhantomData<*const ()>,
}

impl Drop for Mount {
    fn drop(&mut self) {
        // The table may have been destroyed already if the thread is exiting.
        let _ = MOUNTED_DISKS.try_with(|disks| {
            let mut disks = disks.borrow_mut();
            if disks
                .get(&self.root)
                .is_some_and(|disk| Arc::ptr_eq(&disk.state, &self.disk.state))
            {
                disks.remove(&self.root);
            }
        });
    }
}

pub(crate) fn find_mounted_disk(root: &Path) -> Option<SimulatedDisk> {
    MOUNTED_DISKS.with_borrow(|disks| disks.get(root).cloned())
}
