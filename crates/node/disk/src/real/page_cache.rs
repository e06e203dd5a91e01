//! A file's pages in the kernel's page cache.
//!
//! `RWF_NOWAIT` alone cannot probe the cache: on a miss it starts a read that the scheduler does
//! not see, and not every file system accepts it (journal/page-cache.md).

use crate::BACKGROUND_REQUEST_SIZE;
use crate::backend::PageCache;
use coravel_runtime::Buffer;
use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{Advice, OFlags, fadvise};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{LazyLock, OnceLock};

/// Linux 6.5 has this number on every architecture except Alpha and MIPS.
const SYS_CACHESTAT: libc::c_long = 451;
/// The size of the largest extent. Without `cachestat`, later bytes count as not cached.
const MAPPING_SIZE: u64 = 1 << 30;

static PAGE_SIZE: LazyLock<u64> = LazyLock::new(|| rustix::param::page_size() as u64);

/// A second, read-only description of a file, without direct I/O.
pub(super) struct BufferedFile {
    file: File,
    supports_nowait: bool,
    /// Set when the kernel or a system call filter has refused `cachestat`. It is never accessed,
    /// and lasts as long as the file, because a change of mappings delays every page fault.
    mincore_mapping: OnceLock<Option<MmapRaw>>,
}

impl BufferedFile {
    /// Fails unless the process owns the file, which the kernel also requires for true answers
    /// about its pages. An update of the access time could wait for the file system's journal.
    pub fn reopen_file(file: &File) -> io::Result<Self> {
        // The kernel assigns the lowest free number, so second descriptors stay within the first
        // quarter of the limit, and leave the rest to files and connections.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        if file.as_raw_fd() as u64 >= descriptor_limit / 4 {
            return Err(Errno::MFILE.into());
        }
        let mut options = File::options();
        options
            .read(true)
            .custom_flags(OFlags::NOATIME.bits() as i32);
        let file = options.open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        // The kernel then reads only what `load_range` requests.
        fadvise(&file, 0, None, Advice::Random)?;
        // No file has this offset, so the probe starts no I/O.
        let (mut byte, offset) = ([0], i64::MAX as u64 - 1);
        let slices = &mut [IoSliceMut::new(&mut byte)];
        Ok(Self {
            supports_nowait: preadv2(&file, slices, offset, ReadWriteFlags::NOWAIT).is_ok(),
            file,
            mincore_mapping: OnceLock::new(),
        })
    }

    #[allow(unsafe_code)]
    fn count_pages_with_cachestat(&self, pages: &Range<u64>) -> io::Result<u64> {
        let range = [pages.start, pages.end - pages.start].map(|count| count * *PAGE_SIZE);
        let mut counts = [0_u64; 5];
        let descriptor = self.file.as_raw_fd();
        // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
        match unsafe { libc::syscall(SYS_CACHESTAT, descriptor, &range, &mut counts, 0) } {
            0 => Ok(counts[0]),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[allow(unsafe_code)]
    fn count_pages_with_mincore(&self, pages: &Range<u64>) -> io::Result<u64> {
        let mapping = self.mincore_mapping.get_or_init(|| {
            let result = MmapOptions::new()
                .len(MAPPING_SIZE as usize)
                .map_raw_read_only(&self.file);
            result.ok()
        });
        let mapping = mapping
            .as_ref()
            .filter(|_| pages.end <= MAPPING_SIZE / *PAGE_SIZE);
        let mapping = mapping.ok_or(io::ErrorKind::Unsupported)?;
        let mut states = vec![0_u8; (pages.end - pages.start) as usize];
        let address = mapping
            .as_mut_ptr()
            .wrapping_add((pages.start * *PAGE_SIZE) as usize);
        let size = states.len() * *PAGE_SIZE as usize;
        // SAFETY: the range is within the mapping, and `states` has one byte for each of its pages.
        match unsafe { libc::mincore(address.cast(), size, states.as_mut_ptr()) } {
            0 => Ok(states.iter().filter(|&state| state & 1 == 1).count() as u64),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn advise_range(&self, range: &Range<u64>, advice: Advice) -> io::Result<()> {
        let size = NonZeroU64::new(range.end - range.start);
        Ok(fadvise(&self.file, range.start, size, advice)?)
    }
}

impl PageCache for BufferedFile {
    fn contains_range(&self, range: Range<u64>) -> bool {
        let pages = range.start / *PAGE_SIZE..range.end.div_ceil(*PAGE_SIZE);
        let is_complete = |page_count| page_count == pages.end - pages.start;
        if self.mincore_mapping.get().is_none()
            && let Ok(page_count) = self.count_pages_with_cachestat(&pages)
        {
            return is_complete(page_count);
        }
        self.count_pages_with_mincore(&pages).is_ok_and(is_complete)
    }

    fn copy_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool {
        if !self.supports_nowait {
            return self.file.read_exact_at(buffer, offset).is_ok();
        }
        // A page may have been evicted since `contains_range`, or may still be loading.
        let (size, slices) = (buffer.len(), &mut [IoSliceMut::new(buffer)]);
        preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT) == Ok(size)
    }

    fn load_range(&self, range: Range<u64>) -> io::Result<()> {
        // Another thread's `copy_bytes` would wait for the pages that are loading.
        if !self.supports_nowait {
            return Err(io::ErrorKind::Unsupported.into());
        }
        // The kernel limits each advice to one request. The device gets them all at once, in order.
        let steps = (range.start..range.end).step_by(BACKGROUND_REQUEST_SIZE as usize);
        let parts = steps.map(|start| start..range.end.min(start + BACKGROUND_REQUEST_SIZE));
        for part in parts.clone() {
            self.advise_range(&part, Advice::WillNeed)?;
        }
        let mut buffer =
            Buffer::allocate(BACKGROUND_REQUEST_SIZE.min(range.end - range.start) as usize);
        for part in parts {
            let size = (part.end - part.start) as usize;
            self.file.read_exact_at(&mut buffer[..size], part.start)?;
        }
        Ok(())
    }

    fn evict_range(&self, range: Range<u64>) -> io::Result<()> {
        let pages = range.start - range.start % *PAGE_SIZE..range.end.next_multiple_of(*PAGE_SIZE);
        self.advise_range(&pages, Advice::DontNeed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mincore_reports_the_loaded_pages_where_cachestat_is_refused() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(8 << 20).unwrap();
        file.write_all_at(&[1; 100_000], 0).unwrap();
        let buffered_file = BufferedFile::reopen_file(&file).unwrap();
        // The first use of `mincore` ends that of `cachestat`.
        for _ in 0..2 {
            assert!(buffered_file.contains_range(5000..100_000));
            for range in [
                5000..8 << 20,
                9 << 20..10 << 20,
                MAPPING_SIZE..MAPPING_SIZE + 1,
            ] {
                assert!(!buffered_file.contains_range(range));
            }
            assert_eq!(buffered_file.count_pages_with_mincore(&(0..1)).unwrap(), 1);
        }
    }
}
