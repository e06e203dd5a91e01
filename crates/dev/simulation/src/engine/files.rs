//! Power loss for the real files of simulated processes, such as a replica's log and state.
//!
//! The overrides of the C library's writes keep the synced contents of each changed sector.
//! Changes to directories and truncations count as durable at once.

#![allow(unsafe_code)]

use super::world::{HostId, try_with_world};
use libc::{c_int, c_void, off64_t};
use rand::{Rng, rngs::SmallRng};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};

const SECTOR_SIZE: u64 = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writer {
    /// Its writes are durable at once.
    Untracked,
    Process(HostId),
    /// The destructors of a process that is being killed. Their writes fail.
    KilledProcess,
}

thread_local! {
    static WRITER: Cell<Writer> = const { Cell::new(Writer::Untracked) };
}

/// The unsynced writes of one host.
#[derive(Default)]
pub struct PageCache {
    /// Without it, power loss keeps every write, and writes cost less real time.
    pub is_enabled: bool,
    pub ignores_syncs: bool,
    files: Vec<DirtyFile>,
}

struct DirtyFile {
    inode: u64,
    file: File,
    synced_size: u64,
    /// By offset.
    synced_sectors: BTreeMap<u64, [u8; SECTOR_SIZE as usize]>,
}

pub fn run_as_writer<T>(writer: Writer, run: impl FnOnce() -> T) -> T {
    WRITER.set(writer);
    let result = run();
    WRITER.set(Writer::Untracked);
    result
}

impl PageCache {
    fn record_write(
        &mut self,
        descriptor: c_int,
        metadata: &std::fs::Metadata,
        offset: u64,
        size: u64,
    ) -> io::Result<()> {
        let index = self
            .files
            .iter()
            .position(|file| file.inode == metadata.ino());
        let dirty_file = match index {
            Some(index) => &mut self.files[index],
            None => self.files.push_mut(DirtyFile {
                inode: metadata.ino(),
                file: File::options()
                    .read(true)
                    .write(true)
                    .open(format!("/proc/self/fd/{descriptor}"))?,
                synced_size: metadata.len(),
                synced_sectors: BTreeMap::new(),
            }),
        };
        for offset in (offset - offset % SECTOR_SIZE..offset + size).step_by(SECTOR_SIZE as usize) {
            if !dirty_file.synced_sectors.contains_key(&offset) {
                let mut sector = [0; _];
                if offset < metadata.len() {
                    dirty_file.file.read_at(&mut sector, offset)?;
                }
                dirty_file.synced_sectors.insert(offset, sector);
            }
        }
        Ok(())
    }

    /// Reverts a random subset of the unsynced sectors and file sizes.
    pub fn lose_power(&mut self, random: &mut SmallRng) -> io::Result<()> {
        for DirtyFile {
            file,
            synced_size,
            synced_sectors,
            ..
        } in self.files.drain(..)
        {
            let mut size = file.metadata()?.len();
            if random.random() {
                size = size.min(synced_size);
            }
            let loss_probability = [0.1, 0.5, 1.0][random.random_range(0..3)];
            for (offset, sector) in synced_sectors {
                if random.random_bool(loss_probability) {
                    file.write_all_at(&sector, offset)?;
                }
            }
            file.set_len(size)?;
        }
        Ok(())
    }
}

/// Calls `record` if `descriptor` is a regular file of a simulated process. Returns false, with
/// `errno` set, if the call must fail.
fn intercept_call(
    descriptor: c_int,
    record: impl FnOnce(&mut PageCache, &std::fs::Metadata),
) -> bool {
    let writer = WRITER.get();
    if writer == Writer::Untracked || descriptor <= libc::STDERR_FILENO {
        return true;
    }
    // SAFETY: the caller keeps the descriptor open during the call, and it is not closed here.
    let file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
    let get_metadata = || file.metadata().ok().filter(|file| file.is_file());
    if let Writer::Process(host) = writer {
        // The world is borrowed only during a waker's write to an eventfd.
        try_with_world(|world| {
            let cache = &mut world.hosts[host].page_cache;
            if let Some(metadata) = cache.is_enabled.then(get_metadata).flatten() {
                record(cache, &metadata);
            }
        });
    } else if get_metadata().is_some() {
        // SAFETY: the address of the calling thread's `errno` is valid.
        unsafe { *libc::__errno_location() = libc::EIO };
        return false;
    }
    true
}

/// `offset` is `None` for the descriptor's own position.
fn intercept_write(descriptor: c_int, offset: Option<off64_t>, size: usize) -> bool {
    intercept_call(descriptor, |cache, metadata| {
        // SAFETY: neither call accesses memory or changes the descriptor.
        let (flags, position) = unsafe {
            (
                libc::fcntl(descriptor, libc::F_GETFL),
                libc::lseek64(descriptor, 0, libc::SEEK_CUR),
            )
        };
        let offset = if flags & libc::O_APPEND == 0 {
            offset.unwrap_or(position) as u64
        } else {
            metadata.len()
        };
        let result = cache.record_write(descriptor, metadata, offset, size as u64);
        result.expect("a file that is being written can be read");
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, buffer: *const c_void, size: usize) -> isize {
    if !intercept_write(descriptor, None, size) {
        return -1;
    }
    // SAFETY: the system call has the contract of the replaced function.
    unsafe { libc::syscall(libc::SYS_write, descriptor, buffer, size) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    buffer: *const c_void,
    size: usize,
    offset: off64_t,
) -> isize {
    if !intercept_write(descriptor, Some(offset), size) {
        return -1;
    }
    // SAFETY: the system call has the contract of the replaced function.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, buffer, size, offset) as isize }
}

/// The real file system is not synced, and the disk model charges for the time.
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let is_synced = intercept_call(descriptor, |cache, metadata| {
        if !cache.ignores_syncs {
            cache.files.retain(|file| file.inode != metadata.ino());
        }
    });
    if is_synced { 0 } else { -1 }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
