//! The process-wide pools of large buffers.
//!
//! Regions are anonymous mappings, so untouched pages use no memory and a released region returns
//! to the kernel. A thread takes the most recently freed region of its CPU's shard, which is the
//! one most likely to be in that CPU's cache. If there is none, it takes one of another shard, so the
//! pool grows with the buffers in use, and not with the CPUs that a task has run on.

use crate::buffer::{CACHE_LINE_SIZE, PAGE_SIZE};
use crate::page_range::{PageAllocator, PageRange};
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{thread, time::Duration};

/// Smaller buffers come from the allocator.
const MIN_POOLED_SIZE: usize = 16 << 10;
/// Except for `DATA_CAPACITY`, these are 1.25 times a power of two, since typical sizes just exceed
/// a power of two.
const CAPACITIES: [usize; 13] = [
    40 << 10,
    80 << 10,
    160 << 10,
    DATA_CAPACITY,
    320 << 10,
    640 << 10,
    1280 << 10,
    2560 << 10,
    5 << 20,
    10 << 20,
    20 << 20,
    40 << 20,
    80 << 20,
];
const CLASS_COUNT: usize = CAPACITIES.len();
const SHARD_COUNT: usize = 64;
/// All CPUs share one shard from this size on. Such a region exceeds a core's cache, and a stock
/// for each CPU would multiply the page faults (journal/performance.md).
const MIN_SHARED_SIZE: usize = 1 << 20;
const MAX_FREE_BYTES: usize = 1 << 30;
/// A region that stays free for a whole interval is released.
const TRIM_INTERVAL: Duration = Duration::from_secs(20);
/// Start offsets vary within this range, so that equal indexes of several buffers do not compete
/// for one cache set.
const OFFSET_RANGE: usize = 4096;
const OFFSET_STEP: usize = 11 * CACHE_LINE_SIZE;
const HUGE_PAGE_SIZE: usize = 2 << 20;
/// The capacity for a data message or a stripe of the default geometry. Such regions take nearly all
/// passes over the data and are nearly full, so they may share huge pages. In others, those would
/// make untouched parts resident.
const DATA_CAPACITY: usize = 260 << 10;

static POOLS: [[Shard; SHARD_COUNT]; 4] = [const { [const { Shard::new() }; SHARD_COUNT] }; 4];
static PAGE_ALLOCATOR: PageAllocator = PageAllocator::new(Advice::NoHugePage);
static HUGE_PAGE_ALLOCATOR: PageAllocator = PageAllocator::new(Advice::HugePage);
static FREE_BYTES: AtomicUsize = AtomicUsize::new(0);
static USES_HUGE_DATA_PAGES: AtomicBool = AtomicBool::new(false);
static IS_TRIMMER_RUNNING: AtomicBool = AtomicBool::new(false);
static MAPPING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Puts the later buffers of data messages and stripes on huge pages. That saves a gateway a tenth of
/// its CPU time per byte read. A node gains nothing, and would keep 2 MiB more resident
/// (journal/large-records.md).
pub fn enable_huge_data_pages() {
    USES_HUGE_DATA_PAGES.store(true, Ordering::Relaxed);
}

/// A region never moves from one pool to another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pool {
    Message,
    Plaintext,
    Disk,
    Ciphertext,
}

impl Pool {
    pub fn get_alignment(self) -> usize {
        match self {
            Self::Message | Self::Plaintext => CACHE_LINE_SIZE,
            Self::Disk | Self::Ciphertext => PAGE_SIZE,
        }
    }
}

#[repr(align(128))]
struct Shard([Mutex<FreeList>; CLASS_COUNT]);

impl Shard {
    const fn new() -> Self {
        Self([const { Mutex::new(FreeList::new()) }; CLASS_COUNT])
    }
}

struct Mapping {
    memory: PageRange,
    offset: usize,
}

impl Mapping {
    fn create(pool: Pool, capacity: usize) -> Option<Self> {
        match pool {
            Pool::Message | Pool::Plaintext => Self::create_staggered(capacity),
            Pool::Disk if capacity >= HUGE_PAGE_SIZE => Self::create_huge(capacity),
            Pool::Disk | Pool::Ciphertext => {
                // `vmsplice` takes one reference for a huge page, and 64 for a chunk of small ones.
                let allocator = match pool {
                    Pool::Ciphertext => &HUGE_PAGE_ALLOCATOR,
                    _ => &PAGE_ALLOCATOR,
                };
                let memory = allocator.allocate_pages(capacity)?;
                Some(Self { memory, offset: 0 })
            }
        }
    }

    /// The kernel splits a direct transfer that has too many physically discontiguous pages, and
    /// a device with an IOPS limit charges for each part.
    fn create_huge(capacity: usize) -> Option<Self> {
        let size = capacity.next_multiple_of(HUGE_PAGE_SIZE) + HUGE_PAGE_SIZE - PAGE_SIZE;
        let memory = MmapMut::map_anon(size).ok()?;
        // Without transparent huge pages this fails, and the region uses 4 KiB pages.
        let _ = memory.advise(Advice::HugePage);
        let offset = memory.as_ptr().addr().wrapping_neg() % HUGE_PAGE_SIZE;
        // A projection of a full segment just exceeds 4 MiB, and would otherwise occupy 6 MiB.
        let tail_offset = offset + capacity - capacity % HUGE_PAGE_SIZE;
        let _ = memory.advise_range(Advice::NoHugePage, tail_offset, size - tail_offset);
        let memory = PageRange::from_mapping(memory);
        Some(Self { memory, offset })
    }

    fn create_staggered(capacity: usize) -> Option<Self> {
        let allocator = match capacity {
            DATA_CAPACITY if USES_HUGE_DATA_PAGES.load(Ordering::Relaxed) => &HUGE_PAGE_ALLOCATOR,
            _ => &PAGE_ALLOCATOR,
        };
        let memory = allocator.allocate_pages(capacity + OFFSET_RANGE)?;
        let index = MAPPING_COUNT.fetch_add(1, Ordering::Relaxed);
        let offset = index.wrapping_mul(OFFSET_STEP) % OFFSET_RANGE;
        Some(Self { memory, offset })
    }
}

/// A stack of free mappings of one capacity.
struct FreeList {
    mappings: Vec<Mapping>,
    /// The number of mappings at the bottom that have not been taken since the last trim.
    unused_count: usize,
}

impl FreeList {
    const fn new() -> Self {
        Self {
            mappings: Vec::new(),
            unused_count: 0,
        }
    }

    fn pop_mapping(&mut self) -> Option<Mapping> {
        let mapping = self.mappings.pop()?;
        self.unused_count = self.unused_count.min(self.mappings.len());
        Some(mapping)
    }

    fn remove_unused(&mut self) -> Vec<Mapping> {
        let unused = self.mappings.drain(..self.unused_count).collect();
        self.unused_count = self.mappings.len();
        unused
    }
}

/// A mapping in use. It returns to the shard of the CPU that took it, so a CPU that only allocates
/// is refilled by those that only free.
pub(crate) struct Region {
    /// `None` only during `drop`.
    mapping: Option<Mapping>,
    free_list: &'static Mutex<FreeList>,
    /// If false, `drop` unmaps the region.
    pub is_reusable: bool,
}

impl Region {
    /// Returns `None` if `size` is outside the pooled range or the kernel refuses a mapping.
    pub fn take(pool: Pool, size: usize) -> Option<Self> {
        if size < MIN_POOLED_SIZE {
            return None;
        }
        let class = CAPACITIES.iter().position(|&capacity| size <= capacity)?;
        let shard_index = if size < MIN_SHARED_SIZE {
            rustix::thread::sched_getcpu() % SHARD_COUNT
        } else {
            0
        };
        let shards = &POOLS[pool as usize];
        let free_list = &shards[shard_index].0[class];
        let reused = shards[shard_index..]
            .iter()
            .chain(&shards[..shard_index])
            .find_map(|shard| shard.0[class].lock().pop_mapping());
        let mapping = match reused {
            Some(mapping) => {
                FREE_BYTES.fetch_sub(mapping.memory.len(), Ordering::SeqCst);
                mapping
            }
            None => Mapping::create(pool, CAPACITIES[class])?,
        };
        Some(Self {
            mapping: Some(mapping),
            free_list,
            is_reusable: true,
        })
    }

    pub fn get_bytes(&self) -> &[u8] {
        self.mapping
            .as_ref()
            .map_or(&[], |mapping| &mapping.memory[mapping.offset..])
    }

    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        self.mapping
            .as_mut()
            .map_or(&mut [], |mapping| &mut mapping.memory[mapping.offset..])
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        let Some(mapping) = self.mapping.take().filter(|_| self.is_reusable) else {
            return;
        };
        let size = mapping.memory.len();
        if FREE_BYTES.fetch_add(size, Ordering::SeqCst) + size > MAX_FREE_BYTES {
            FREE_BYTES.fetch_sub(size, Ordering::SeqCst);
            return;
        }
        self.free_list.lock().mappings.push(mapping);
        start_trimmer();
    }
}

/// Starts the trimming thread unless it runs. It exits when the pool is empty.
fn start_trimmer() {
    if IS_TRIMMER_RUNNING.load(Ordering::SeqCst) || IS_TRIMMER_RUNNING.swap(true, Ordering::SeqCst)
    {
        return;
    }
    let builder = thread::Builder::new().name("buffer-trimmer".into());
    if builder.spawn(run_trimmer).is_err() {
        IS_TRIMMER_RUNNING.store(false, Ordering::SeqCst);
    }
}

fn run_trimmer() {
    while FREE_BYTES.load(Ordering::SeqCst) > 0 {
        thread::sleep(TRIM_INTERVAL);
        for free_list in POOLS.iter().flatten().flat_map(|shard| &shard.0) {
            let unused = free_list.lock().remove_unused();
            for mapping in unused {
                FREE_BYTES.fetch_sub(mapping.memory.len(), Ordering::SeqCst);
            }
        }
    }
    IS_TRIMMER_RUNNING.store(false, Ordering::SeqCst);
    // A region that was freed just before the store above did not start a thread.
    if FREE_BYTES.load(Ordering::SeqCst) > 0 {
        start_trimmer();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Buffer, PlaintextBuffer};

    #[test]
    fn buffers_are_aligned_and_have_the_requested_size() {
        for boundary in CAPACITIES.into_iter().chain([1, MIN_POOLED_SIZE]) {
            for size in boundary - 1..=boundary + 1 {
                let buffer = Buffer::allocate(size);
                assert_eq!((buffer.len(), buffer.as_ptr().addr() % 64), (size, 0));
                let buffer = Buffer::allocate_page_aligned(size);
                assert_eq!((buffer.len(), buffer.as_ptr().addr() % 4096), (size, 0));
            }
        }
    }

    /// Returns whether the mapping that contains `buffer` has the advice `HugePage`.
    fn has_huge_page_advice(buffer: &[u8]) -> bool {
        let contains_buffer = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            let [start, end] = [start, end].map(|text| usize::from_str_radix(text, 16).ok());
            Some((start?..end?).contains(&buffer.as_ptr().addr()))
        };
        let text = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = text
            .lines()
            .skip_while(|line| contains_buffer(line) != Some(true));
        let flags = lines.find(|line| line.starts_with("VmFlags:")).unwrap();
        flags.split(' ').any(|flag| flag == "hg")
    }

    #[test]
    fn only_messages_and_stripes_share_huge_pages() {
        let is_supported = std::fs::exists("/sys/kernel/mm/transparent_hugepage").unwrap();
        enable_huge_data_pages();
        for (capacity, expected) in [(160 << 10, false), (260 << 10, true), (320 << 10, false)] {
            let mapping = Mapping::create(Pool::Message, capacity).unwrap();
            let actual = has_huge_page_advice(&mapping.memory);
            assert_eq!(actual, expected && is_supported, "capacity={capacity}");
        }
    }

    #[test]
    fn region_of_a_stripe_or_a_data_message_is_nearly_full() {
        for size in [256 << 10, 259 << 10] {
            for pool in [Pool::Message, Pool::Plaintext, Pool::Ciphertext] {
                let region = Region::take(pool, size).unwrap();
                let mapped_size = region.mapping.as_ref().unwrap().memory.len();
                assert!(mapped_size <= size + size / 32, "mapped_size={mapped_size}");
            }
        }
    }

    #[test]
    fn freed_plaintext_is_reused_only_for_plaintext() {
        const SIZE: usize = 3 << 20;
        const MARKER: u8 = 0xa7;
        let mut plaintext = PlaintextBuffer::allocate(SIZE);
        plaintext.fill(MARKER);
        drop(plaintext.into_bytes());
        assert!(!Buffer::allocate(SIZE).contains(&MARKER));
        assert!(!Buffer::allocate_page_aligned(SIZE).contains(&MARKER));
        assert!(PlaintextBuffer::allocate(SIZE).contains(&MARKER));
    }

    #[test]
    fn large_region_is_reused_by_another_thread() {
        const SIZE: usize = 7 << 20;
        const MARKER: u8 = 0x5c;
        PlaintextBuffer::allocate(SIZE).fill(MARKER);
        let other_thread = thread::spawn(|| PlaintextBuffer::allocate(SIZE)[0]);
        assert_eq!(other_thread.join().unwrap(), MARKER);
    }

    #[test]
    fn small_regions_are_reused_by_another_thread() {
        const SIZE: usize = 256 << 10;
        const MARKER: u8 = 0x3d;
        let allocate_buffers = || [SIZE; 64].map(PlaintextBuffer::allocate);
        for mut buffer in allocate_buffers() {
            buffer[0] = MARKER;
        }
        let buffers = thread::spawn(allocate_buffers).join().unwrap();
        assert!(buffers.iter().all(|buffer| buffer[0] == MARKER));
    }

    #[test]
    fn trimming_removes_only_mappings_unused_for_a_whole_interval() {
        let mut list = FreeList::new();
        list.mappings
            .extend((0..3).map(|_| Mapping::create(Pool::Message, CAPACITIES[0]).unwrap()));
        assert_eq!(list.remove_unused().len(), 0);
        let mapping = list.pop_mapping().unwrap();
        list.mappings.push(mapping);
        assert_eq!(list.remove_unused().len(), 2);
        assert_eq!(list.remove_unused().len(), 1);
    }
}
