//! Reads from the page cache, on the caller's thread.
//!
//! Writes bypass the cache, so it holds only what `load_into_cache` has read from the medium. A
//! load that overlaps a write can still leave old bytes there, so callers verify what they get, and
//! take only `read_range` as evidence about the medium.

use crate::DiskFile;
use crate::backend::{PageCache, Request, Transfer};
use coravel_runtime::Buffer;
use coravel_types::WorkClass;
use std::io::{self, ErrorKind};
use std::ops::Range;

impl DiskFile {
    /// Returns whether the file has a page cache.
    pub fn is_cacheable(&self) -> bool {
        self.handle.get_page_cache().is_some()
    }

    /// Returns whether `range` is not empty and its pages are in memory. Starts no I/O.
    pub fn is_cached(&self, range: Range<u64>) -> bool {
        let cache = self.handle.get_page_cache();
        !range.is_empty() && cache.is_some_and(|cache| cache.contains_range(range))
    }

    /// Copies all of `range` if it is cached and precedes the end of the file. Does not wait for
    /// the device.
    pub fn read_cached(&self, class: WorkClass, range: Range<u64>) -> Option<Buffer> {
        if !self.is_cached(range.clone()) {
            return None;
        }
        let size = range.end - range.start;
        let mut buffer = Buffer::allocate(size as usize);
        if !self
            .handle
            .get_page_cache()?
            .copy_bytes(range.start, &mut buffer)
        {
            return None;
        }
        self.disk.counters.record_cached_read(class, size);
        Some(buffer)
    }

    /// Reads `range` into the cache with one request of `WorkClass::Read`. No other class may
    /// displace cached data.
    pub async fn load_into_cache(&self, range: Range<u64>) -> io::Result<()> {
        let request = Request::Read(Transfer {
            inode: self.handle.get_inode(),
            offset: range.start,
            size: range.end.saturating_sub(range.start),
        });
        self.run_on_cache(WorkClass::Read, request, range, PageCache::load_range)
            .await
    }

    /// Drops the cached copy of `range`, as far as the kernel can.
    pub async fn evict_from_cache(&self, class: WorkClass, range: Range<u64>) -> io::Result<()> {
        self.run_on_cache(class, Request::Metadata, range, PageCache::evict_range)
            .await
    }

    async fn run_on_cache(
        &self,
        class: WorkClass,
        request: Request,
        range: Range<u64>,
        operation: fn(&(dyn PageCache + 'static), Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        self.run_on_handle(class, request, move |handle| {
            operation(
                handle.get_page_cache().ok_or(ErrorKind::Unsupported)?,
                range,
            )
        })
        .await
    }
}
