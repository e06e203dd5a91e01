//! The operations of one simulated process, with crashes, injected faults and the capacity.

use super::Fault;
use super::contents::{Change, LiveFile, convert_to_blocks, sample_survival_probability};
use super::namespace::Namespace;
use crate::backend::{FileHandle, FileSystem, PageCache};
use crate::{BLOCK_SIZE, DirectoryEntry, Metadata, Space};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct State {
    pub namespace: Namespace,
    pub capacity_bytes: u64,
    pub change_count: u64,
    /// By the value of `change_count` at which each occurs.
    pub faults: BTreeMap<u64, Fault>,
    pub fails_next_sync: bool,
    pub ignores_syncs: bool,
    pub is_copy_on_write: bool,
    pub has_page_cache: bool,
    pub random: StdRng,
    crash_count: u64,
}

impl State {
    pub fn new(seed: u64, capacity_bytes: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            namespace: create_namespace(&mut random),
            capacity_bytes,
            change_count: 0,
            faults: BTreeMap::new(),
            fails_next_sync: false,
            ignores_syncs: false,
            is_copy_on_write: false,
            has_page_cache: false,
            crash_count: 0,
            random,
        }
    }

    pub fn crash_process(&mut self) {
        self.crash_count += 1;
    }

    pub fn wipe_disk(&mut self) {
        self.crash_process();
        self.namespace = create_namespace(&mut self.random);
    }

    pub fn lose_power(&mut self) {
        self.crash_process();
        let probabilities = [(); 2].map(|()| sample_survival_probability(&mut self.random));
        self.namespace.lose_power(probabilities, &mut self.random);
    }

    fn get_available_block_count(&self) -> u64 {
        (self.capacity_bytes / BLOCK_SIZE).saturating_sub(self.namespace.get_used_block_count())
    }

    /// Counts a change or a sync, and returns the fault that it suffers.
    fn start_change(&mut self) -> Result<(), Fault> {
        let fault = self.faults.remove(&self.change_count);
        self.change_count += 1;
        if fault == Some(Fault::Crash) {
            self.crash_process();
        }
        fault.map_or(Ok(()), Err)
    }

    /// Calls `persist` with the probability that each unsynced change becomes durable. A crash
    /// precedes the call, so the changes stay unsynced.
    fn run_sync(&mut self, persist: impl FnOnce(&mut Self, f64)) -> io::Result<()> {
        let mut result = self.start_change();
        if result.is_ok() && std::mem::take(&mut self.fails_next_sync) {
            result = Err(Fault::IoError);
        }
        match result {
            Ok(()) if self.ignores_syncs => {}
            Ok(()) => persist(self, 1.0),
            Err(Fault::Crash) => {}
            Err(Fault::IoError | Fault::NoSpace | Fault::ReadOnly) => {
                let probability = sample_survival_probability(&mut self.random);
                persist(self, probability);
            }
        }
        Ok(result?)
    }
}

/// The first inode is random, because a disk's incarnation is derived from an inode.
fn create_namespace(random: &mut StdRng) -> Namespace {
    Namespace::new(u64::from(random.random::<u32>()) + 1)
}

impl From<Fault> for io::Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Crash => Self::other("the simulated process has crashed"),
            Fault::IoError => Errno::IO.into(),
            Fault::NoSpace => Errno::NOSPC.into(),
            Fault::ReadOnly => Errno::ROFS.into(),
        }
    }
}

#[derive(Clone)]
pub(super) struct SimulatedFileSystem {
    state: Arc<Mutex<State>>,
    /// When the process opened the disk.
    crash_count: u64,
}

impl SimulatedFileSystem {
    pub fn new(state: Arc<Mutex<State>>) -> Self {
        let crash_count = state.lock().crash_count;
        Self { state, crash_count }
    }

    fn lock_state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        if state.crash_count != self.crash_count {
            return Err(Fault::Crash.into());
        }
        Ok(state)
    }

    fn change_names<T>(
        &self,
        change: impl FnOnce(&mut Namespace) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.lock_state()?;
        state.start_change()?;
        change(&mut state.namespace)
    }

    fn create_handle(&self, file: Arc<LiveFile>) -> Arc<dyn FileHandle> {
        Arc::new(SimulatedFile {
            file_system: self.clone(),
            file,
        })
    }
}

impl FileSystem for SimulatedFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.change_names(|namespace| namespace.create_directory(path))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.change_names(|namespace| namespace.remove_directory(path))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state()?;
        let directory = state.namespace.find_directory(path)?;
        state.run_sync(|state, probability| {
            state
                .namespace
                .sync_directory(directory, probability, &mut state.random)
        })
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        self.lock_state()?.namespace.list_directory(path)
    }

    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn FileHandle>> {
        let file = self.change_names(|namespace| namespace.create_file(path))?;
        Ok(self.create_handle(file))
    }

    fn create_unnamed_file(&self) -> io::Result<Arc<dyn FileHandle>> {
        let file = self.change_names(|namespace| Ok(namespace.create_unnamed_file()))?;
        Ok(self.create_handle(file))
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn FileHandle>> {
        let file = self.lock_state()?.namespace.find_file(path)?;
        Ok(self.create_handle(file))
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.change_names(|namespace| namespace.rename(source, destination))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.change_names(|namespace| namespace.remove_file(path))
    }

    fn get_metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.lock_state()?.namespace.get_metadata(path)
    }

    fn get_space(&self) -> io::Result<Space> {
        let state = self.lock_state()?;
        Ok(Space {
            total_bytes: state.capacity_bytes,
            available_bytes: state.get_available_block_count() * BLOCK_SIZE,
        })
    }
}

struct SimulatedFile {
    file_system: SimulatedFileSystem,
    file: Arc<LiveFile>,
}

impl SimulatedFile {
    fn apply_change(&self, mut change: Change) -> io::Result<()> {
        let mut state = self.file_system.lock_state()?;
        let mut result = state.start_change();
        let available_count = state.get_available_block_count();
        let required_count = match &change {
            Change::Write { blocks, .. } if state.is_copy_on_write => blocks.len() as u64,
            _ => self.file.count_new_blocks(&change),
        };
        if required_count > available_count {
            result = result.and(Err(Fault::NoSpace));
            // As on ext4, a write or a preallocation uses the remaining space before it fails.
            match &mut change {
                _ if available_count == 0 => {}
                Change::Write { blocks, .. } => {
                    blocks.truncate(available_count as usize);
                    self.file.apply_change(change);
                }
                Change::Preallocate(range) => {
                    range.end = range.start + available_count;
                    self.file.apply_change(change);
                }
                Change::PunchHole(_) | Change::SetSize { .. } => {}
            }
        } else if result.is_ok() {
            self.file.apply_change(change);
        } else if state.random.random_bool(0.75) {
            self.file.apply_torn_change(change, &mut state.random);
        }
        Ok(result?)
    }
}

impl FileHandle for SimulatedFile {
    fn get_inode(&self) -> u64 {
        self.file.inode
    }

    fn read_blocks(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let _state = self.file_system.lock_state()?;
        self.file.read_blocks(offset, buffer)
    }

    fn write_blocks(&self, offset: u64, parts: &[Bytes]) -> io::Result<()> {
        let size: usize = parts.iter().map(Bytes::len).sum();
        let blocks = convert_to_blocks(offset..offset + size as u64);
        if self
            .file
            .stored
            .lock()
            .unwritable_blocks
            .range(blocks)
            .next()
            .is_some()
        {
            return Err(Errno::IO.into());
        }
        self.apply_change(Change::copy_write(offset, parts))
    }

    fn preallocate(&self, range: Range<u64>) -> io::Result<()> {
        self.apply_change(Change::Preallocate(convert_to_blocks(range)))
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.apply_change(Change::PunchHole(convert_to_blocks(range)))
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.apply_change(Change::SetSize { size })
    }

    fn find_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        let _state = self.file_system.lock_state()?;
        Ok(self.file.find_data(offset))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file_system
            .lock_state()?
            .run_sync(|state, probability| {
                self.file
                    .stored
                    .lock()
                    .persist_unsynced(probability, &mut state.random);
            })
    }

    fn get_metadata(&self) -> io::Result<Metadata> {
        let _state = self.file_system.lock_state()?;
        Ok(self.file.get_metadata())
    }

    fn get_page_cache(&self) -> Option<&(dyn PageCache + 'static)> {
        let state = self.file_system.lock_state().ok()?;
        state.has_page_cache.then_some(self)
    }
}

impl PageCache for SimulatedFile {
    fn contains_range(&self, range: Range<u64>) -> bool {
        let cached_blocks = self.file.cached_blocks.lock();
        convert_to_blocks(range).all(|index| cached_blocks.contains_key(&index))
    }

    fn copy_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let range = offset..offset + buffer.len() as u64;
        let (cached_blocks, mut bytes) = (self.file.cached_blocks.lock(), Vec::new());
        for (_, block) in cached_blocks.range(convert_to_blocks(range.clone())) {
            bytes.extend_from_slice(block);
        }
        let cached = bytes.get((offset % BLOCK_SIZE) as usize..);
        let cached = cached.and_then(|cached| cached.get(..buffer.len()));
        range.end <= self.file.get_metadata().size
            && cached
                .map(|cached| buffer.copy_from_slice(cached))
                .is_some()
    }

    fn load_range(&self, range: Range<u64>) -> io::Result<()> {
        for index in convert_to_blocks(range) {
            let mut block = vec![0; BLOCK_SIZE as usize];
            if self.read_blocks(index * BLOCK_SIZE, &mut block)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.file.cached_blocks.lock().entry(index).or_insert(block);
        }
        Ok(())
    }

    fn evict_range(&self, range: Range<u64>) -> io::Result<()> {
        self.file.evict_blocks(convert_to_blocks(range));
        Ok(())
    }
}
