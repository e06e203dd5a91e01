//! Anonymous memory that is mapped in batches and unmapped in parts.
//!
//! `mmap` takes the process's address space lock exclusively, and page faults then queue for it too.
//! Each thread of a lower CPU class in that queue delays the read threads until it is scheduled, so
//! one call per buffer stalls reads for seconds (journal/bugs/bug-109-rebuild-latency.md).

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

const BATCH_SIZE: usize = 64 << 20;

/// Owns whole pages of an anonymous mapping, and unmaps them when dropped.
pub(crate) struct PageRange(NonNull<[u8]>);

// SAFETY: like a `Box<[u8]>`, the value is the only owner of its bytes.
#[allow(unsafe_code)]
unsafe impl Send for PageRange {}
// SAFETY: a shared reference allows only reads.
#[allow(unsafe_code)]
unsafe impl Sync for PageRange {}

impl PageRange {
    /// `mapping` must come from `MmapMut::map_anon`.
    pub fn from_mapping(mapping: MmapMut) -> Self {
        Self(NonNull::from(&mut ManuallyDrop::new(mapping)[..]))
    }

    /// Removes the first `size` bytes, rounded up to whole pages. Returns `None` if there are fewer.
    fn split_prefix(&mut self, size: usize) -> Option<Self> {
        let (prefix, suffix) = self.split_at_mut_checked(size.next_multiple_of(get_page_size()))?;
        let (prefix, suffix) = (NonNull::from(prefix), NonNull::from(suffix));
        self.0 = suffix;
        Some(Self(prefix))
    }
}

#[allow(unsafe_code)]
fn get_page_size() -> usize {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

#[allow(unsafe_code)]
impl Deref for PageRange {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the pages are mapped and initialized, and no other range overlaps them.
        unsafe { self.0.as_ref() }
    }
}

#[allow(unsafe_code)]
impl DerefMut for PageRange {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { self.0.as_mut() }
    }
}

#[allow(unsafe_code)]
impl Drop for PageRange {
    fn drop(&mut self) {
        if !self.0.is_empty() {
            // SAFETY: the range starts at a page boundary and shares no page with another one.
            unsafe { libc::munmap(self.0.as_ptr().cast(), self.0.len()) };
        }
    }
}

pub(crate) struct PageAllocator {
    /// The rest of the latest batch. It occupies no physical memory, except part of one huge page.
    unused: Mutex<Option<PageRange>>,
    /// `HugePage` or `NoHugePage`.
    advice: Advice,
}

impl PageAllocator {
    pub const fn new(advice: Advice) -> Self {
        Self {
            unused: Mutex::new(None),
            advice,
        }
    }

    /// Returns at least `size` zeroed bytes, or `None` if the kernel refuses a mapping.
    pub fn allocate_pages(&self, size: usize) -> Option<PageRange> {
        let mut unused = self.unused.lock();
        if let Some(pages) = unused.as_mut().and_then(|range| range.split_prefix(size)) {
            return Some(pages);
        }
        let batch = MmapMut::map_anon(size.next_multiple_of(BATCH_SIZE)).ok()?;
        // A kernel without transparent huge pages fails, and uses 4 KiB pages.
        let _ = batch.advise(self.advice);
        unused
            .insert(PageRange::from_mapping(batch))
            .split_prefix(size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_disjoint_and_outlive_the_rest_of_their_batch() {
        let allocator = PageAllocator::new(Advice::NoHugePage);
        let sizes = [1, 5000, 4096, BATCH_SIZE / 2, BATCH_SIZE, BATCH_SIZE + 1, 1];
        let mut ranges = Vec::from_iter((1u8..).zip(sizes).map(|(marker, size)| {
            let mut pages = allocator.allocate_pages(size).unwrap();
            assert!((size..size + get_page_size()).contains(&pages.len()));
            assert_eq!((pages[0], pages[size - 1]), (0, 0));
            pages.fill(marker);
            (marker, pages)
        }));
        drop(allocator);
        ranges.sort_by_key(|(marker, _)| marker % 2);
        for (marker, pages) in ranges {
            assert!(pages.iter().all(|byte| *byte == marker), "marker={marker}");
        }
    }
}
