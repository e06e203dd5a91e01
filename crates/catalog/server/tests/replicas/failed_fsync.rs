//! Fails the fsync calls of chosen files with `EIO` or blocks them, or records what they make durable.
//!
//! The standard library's calls bind to the functions of this executable, not to the C library's.

#![allow(unsafe_code)]

use libc::{c_int, c_long};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, path::PathBuf, thread, time::Duration};

static FAILING_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
static STALLED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
static STALLED_SINGLE_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
static SYNCED_CONTENTS: Mutex<BTreeMap<PathBuf, Vec<u8>>> = Mutex::new(BTreeMap::new());

/// Until it is dropped, every fsync of a file under its path fails.
pub struct FsyncFault(PathBuf);

impl FsyncFault {
    pub fn new(path: PathBuf) -> Self {
        let path = path.canonicalize().unwrap();
        FAILING_PATHS.lock().insert(path.clone());
        Self(path)
    }
}

impl Drop for FsyncFault {
    fn drop(&mut self) {
        FAILING_PATHS.lock().remove(&self.0);
    }
}

/// Until it is dropped, every fsync of a file under its path blocks.
pub struct FsyncStall(PathBuf);

impl FsyncStall {
    /// Blocks only the fsync of `path` itself.
    pub fn for_single_path(path: PathBuf) -> Self {
        let path = path.canonicalize().unwrap();
        STALLED_SINGLE_PATHS.lock().insert(path.clone());
        Self(path)
    }

    pub fn new(path: PathBuf) -> Self {
        let path = path.canonicalize().unwrap();
        STALLED_PATHS.lock().insert(path.clone());
        Self(path)
    }
}

impl Drop for FsyncStall {
    fn drop(&mut self) {
        STALLED_PATHS.lock().remove(&self.0);
        STALLED_SINGLE_PATHS.lock().remove(&self.0);
    }
}

/// Records a file's content at each of its fsync calls.
pub struct SyncRecorder(PathBuf);

impl SyncRecorder {
    /// The present content counts as synced.
    pub fn new(path: PathBuf) -> Self {
        let path = path.canonicalize().unwrap();
        let content = fs::read(&path).unwrap();
        SYNCED_CONTENTS.lock().insert(path.clone(), content);
        Self(path)
    }

    /// Returns the content that a power loss would leave now.
    pub fn get_synced_content(&self) -> Vec<u8> {
        SYNCED_CONTENTS.lock()[&self.0].clone()
    }
}

fn sync_descriptor(system_call: c_long, descriptor: c_int) -> c_int {
    let file = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let is_selected =
        |paths: &Mutex<BTreeSet<PathBuf>>| paths.lock().iter().any(|path| file.starts_with(path));
    while is_selected(&STALLED_PATHS) || STALLED_SINGLE_PATHS.lock().contains(&file) {
        thread::sleep(Duration::from_millis(10));
    }
    if is_selected(&FAILING_PATHS) {
        // SAFETY: the pointer is to this thread's errno.
        unsafe { *libc::__errno_location() = libc::EIO };
        return -1;
    }
    if let Some(content) = SYNCED_CONTENTS.lock().get_mut(&file) {
        *content = fs::read(&file).unwrap_or_default();
    }
    // SAFETY: both system calls take one descriptor, and access no memory.
    unsafe { libc::syscall(system_call, descriptor) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_descriptor(libc::SYS_fsync, descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync_descriptor(libc::SYS_fdatasync, descriptor)
}
