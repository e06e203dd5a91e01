//! Fails the fsync calls of chosen files with `EIO` or blocks them, and leaves their reads and writes alone.
//!
//! The standard library's calls bind to the functions of this executable, not to the C library's.

#![allow(unsafe_code)]

use libc::{c_int, c_long};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::{fs, path::PathBuf, thread, time::Duration};

static FAILING_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
static STALLED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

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
    pub fn new(path: PathBuf) -> Self {
        let path = path.canonicalize().unwrap();
        STALLED_PATHS.lock().insert(path.clone());
        Self(path)
    }
}

impl Drop for FsyncStall {
    fn drop(&mut self) {
        STALLED_PATHS.lock().remove(&self.0);
    }
}

fn sync_descriptor(system_call: c_long, descriptor: c_int) -> c_int {
    let file = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let is_selected =
        |paths: &Mutex<BTreeSet<PathBuf>>| paths.lock().iter().any(|path| file.starts_with(path));
    while is_selected(&STALLED_PATHS) {
        thread::sleep(Duration::from_millis(10));
    }
    if is_selected(&FAILING_PATHS) {
        // SAFETY: the pointer is to this thread's errno.
        unsafe { *libc::__errno_location() = libc::EIO };
        return -1;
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
