//! What the real and the simulated disk implement: blocking operations, and where they run.

use crate::scheduler::SchedulerStatus;
use bytes::Bytes;
use coravel_types::WorkClass;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DirectoryEntry {
    pub name: String,
    pub is_directory: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    pub size: u64,
    /// Excludes holes, and includes preallocated ranges.
    pub allocated_size: u64,
    pub is_directory: bool,
    /// The permission bits, with the sticky bit.
    pub mode: u32,
    pub device: u64,
    pub inode: u64,
    pub created: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub total_bytes: u64,
    /// 0 if the file system has no free inode.
    pub available_bytes: u64,
}

/// Paths are relative to the root, and have only normal components.
pub(crate) trait FileSystem: Send + Sync {
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>>;
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn FileHandle>>;
    fn create_unnamed_file(&self) -> io::Result<Arc<dyn FileHandle>>;
    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn FileHandle>>;
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    fn get_metadata(&self, path: &Path) -> io::Result<Metadata>;
    fn get_space(&self) -> io::Result<Space>;
}

/// The offsets, addresses and sizes of transfers are multiples of `BLOCK_SIZE`.
pub(crate) trait FileHandle: Send + Sync {
    /// Identifies the file in a `Request`.
    fn get_inode(&self) -> u64;
    /// Returns less than `buffer.len()` only at the end of the file.
    fn read_blocks(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
    fn write_blocks(&self, offset: u64, parts: &[Bytes]) -> io::Result<()>;
    fn preallocate(&self, range: Range<u64>) -> io::Result<()>;
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    fn find_data(&self, offset: u64) -> io::Result<Option<Range<u64>>>;
    fn sync_data(&self) -> io::Result<()>;
    fn get_metadata(&self) -> io::Result<Metadata>;
    fn get_page_cache(&self) -> Option<&(dyn PageCache + 'static)>;
}

/// The cached bytes of one file. Ranges are not empty, and need no alignment.
pub(crate) trait PageCache: Send + Sync {
    /// Does not block.
    fn contains_range(&self, range: Range<u64>) -> bool;
    /// Follows `contains_range`, and returns whether it has filled `buffer`. Does not block.
    fn copy_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool;
    fn load_range(&self, range: Range<u64>) -> io::Result<()>;
    fn evict_range(&self, range: Range<u64>) -> io::Result<()>;
}

/// What an operation asks of the device.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Request {
    Read(Transfer),
    Write(Transfer),
    Flush,
    /// An operation on names or allocation, which the kernel usually completes in memory.
    Metadata,
}

impl Request {
    pub fn get_transfer(self) -> Option<Transfer> {
        match self {
            Self::Read(transfer) | Self::Write(transfer) => Some(transfer),
            Self::Flush | Self::Metadata => None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer {
    pub inode: u64,
    pub offset: u64,
    pub size: u64,
}

/// A sequence of requests, between which the scheduler may serve others.
pub(crate) struct Job {
    pub request: Request,
    /// Alive while the caller waits for the result.
    pub caller: Weak<()>,
    /// Performs `request`, and returns the next one.
    pub step: Box<dyn FnMut(Request) -> Option<Request> + Send>,
}

impl Job {
    pub fn is_cancelled_read(&self) -> bool {
        matches!(self.request, Request::Read(_)) && self.caller.strong_count() == 0
    }

    /// Returns the job if it has another step. Blocks.
    pub fn run_step(mut self) -> Option<Self> {
        self.request = (self.step)(self.request)?;
        Some(self)
    }
}

pub(crate) trait Dispatcher: Send + Sync {
    /// Runs every step of `job`, now or later.
    fn submit_job(&self, class: WorkClass, job: Job);
    fn get_status(&self) -> SchedulerStatus;
}
