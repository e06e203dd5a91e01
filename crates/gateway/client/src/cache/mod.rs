//! A bounded cache of sealed stripes, in memory and on disk (journal/stripe-cache.md).
//!
//! Segments are immutable and the lookup decides which ones a read needs, so no entry becomes stale.
//! Every hit is authenticated like a decoded stripe, so absence and damage are both a miss.

mod block_pool;
mod directory;
mod disk;
mod segment_lru;
mod sweep;

use crate::{Client, ObjectName, Result};
use block_pool::{BlockPool, StoredStripe, compute_memory_size};
use bytes::Bytes;
use coravel_runtime::PlaintextBuffer;
use coravel_segment::{Keyring, SegmentDecoder};
use coravel_types::{SegmentDescriptor, SegmentId};
use directory::CacheDirectory;
use disk::DiskTier;
use futures::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use segment_lru::SegmentLru;
use std::collections::BTreeMap;
use std::future::ready;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use sweep::{SweepHistory, Sweeper};

/// The stripes that a read loads at once: its smallest window.
const READ_AHEAD_COUNT: usize = 2;
/// This many purged segments are refused, because a running read could insert them again.
const MAX_PURGED_COUNT: u64 = 1 << 18;

pub(crate) struct StripeCache {
    state: Mutex<CacheState>,
    memory_bytes: u64,
    blocks: BlockPool,
    disk: Option<DiskTier>,
    sweeps: SweepHistory,
}

struct CacheState {
    memory: SegmentLru<BTreeMap<usize, Arc<StoredStripe>>>,
    /// Each entry has the size 1.
    purged: SegmentLru<()>,
}

impl CacheState {
    /// Returns false if `segment` has been purged.
    fn insert_stripe(
        &mut self,
        segment: SegmentId,
        index: usize,
        stripe: Option<StoredStripe>,
    ) -> bool {
        if self.purged.contains_segment(segment) {
            return false;
        }
        if let Some(stripe) = stripe {
            let (mut stripes, mut size) = self.memory.remove_segment(segment).unwrap_or_default();
            size += stripe.get_memory_size();
            if let Some(replaced) = stripes.insert(index, Arc::new(stripe)) {
                size -= replaced.get_memory_size();
            }
            self.memory.insert_segment(segment, stripes, size);
        }
        true
    }
}

impl StripeCache {
    fn open(memory_bytes: u64, disk: Option<(PathBuf, u64)>) -> io::Result<Self> {
        let disk = disk.map(|(directory, capacity)| DiskTier::open(directory, capacity));
        Ok(Self {
            state: Mutex::new(CacheState {
                memory: SegmentLru::new(memory_bytes),
                purged: SegmentLru::new(MAX_PURGED_COUNT),
            }),
            memory_bytes,
            blocks: BlockPool::default(),
            disk: disk.transpose()?,
            sweeps: SweepHistory::default(),
        })
    }

    /// Returns `None` if `sealed` alone exceeds the cache's memory.
    fn copy_to_blocks(&self, sealed: &[u8]) -> Option<StoredStripe> {
        (compute_memory_size(sealed.len()) <= self.memory_bytes)
            .then(|| self.blocks.store_stripe(sealed))
    }

    /// Returns whether any stripe of `segment` may be cached.
    pub fn contains_segment(&self, segment: SegmentId) -> bool {
        let is_in_memory = self.state.lock().memory.contains_segment(segment);
        is_in_memory || self.disk.iter().any(|disk| disk.mark_used(segment))
    }

    /// Never waits: the stripe is not written if the disk's queue is full.
    pub fn insert_stripe(&self, descriptor: SegmentDescriptor, index: usize, sealed: Bytes) {
        let stripe = self.copy_to_blocks(&sealed);
        // The lock orders this write before the removal of a later purge.
        let mut state = self.state.lock();
        if state.insert_stripe(descriptor.id, index, stripe)
            && let Some(disk) = &self.disk
        {
            disk.queue_write(descriptor, index, sealed);
        }
    }

    /// Returns the result of `open` for the first copy of the stripe that it accepts.
    async fn open_stripe<T>(
        &self,
        descriptor: SegmentDescriptor,
        index: usize,
        open: impl Fn(PlaintextBuffer) -> Option<T>,
    ) -> Option<T> {
        let sealed = {
            let mut state = self.state.lock();
            let stripes = state.memory.get_segment(descriptor.id);
            stripes.and_then(|stripes| stripes.get(&index).cloned())
        };
        if let Some(result) = sealed.and_then(|sealed| open(sealed.copy_bytes())) {
            return Some(result);
        }
        let sealed = self.disk.as_ref()?.read_stripe(descriptor, index).await?;
        let result = open(PlaintextBuffer::copy_from_bytes(&sealed))?;
        let stripe = self.copy_to_blocks(&sealed);
        self.state
            .lock()
            .insert_stripe(descriptor.id, index, stripe);
        Some(result)
    }

    /// Yields the authenticated plaintext of `stripes`, with any padding, up to the first miss.
    pub fn read_stripes(
        self: Arc<Self>,
        keyring: Arc<Keyring>,
        descriptor: SegmentDescriptor,
        stripes: Range<usize>,
    ) -> impl Stream<Item = Bytes> + Send + 'static {
        let SegmentDescriptor { id, geometry, .. } = descriptor;
        if let Some(disk) = &self.disk {
            disk.mark_used(id);
        }
        let opening = async move {
            let open_key = |sealed: PlaintextBuffer| {
                SegmentDecoder::from_key_stripe(&keyring, id, geometry, &sealed).ok()
            };
            let decoder = self.open_stripe(descriptor, 0, open_key).await?;
            let read_stripe = move |index| {
                self.clone()
                    .read_data_stripe(descriptor, decoder.clone(), index)
            };
            Some(
                stream::iter(stripes)
                    .map(read_stripe)
                    .buffered(READ_AHEAD_COUNT),
            )
        };
        let results = stream::once(opening).filter_map(ready).flatten();
        results
            .take_while(|stripe| ready(stripe.is_some()))
            .filter_map(ready)
    }

    async fn read_data_stripe(
        self: Arc<Self>,
        descriptor: SegmentDescriptor,
        decoder: SegmentDecoder,
        index: usize,
    ) -> Option<Bytes> {
        // A hit in memory waits for nothing, so a fast consumer would never yield.
        tokio::task::coop::consume_budget().await;
        let open_data = |mut grid: PlaintextBuffer| {
            decoder.open_stripe(index, &mut grid).ok()?;
            Some(grid.into_bytes())
        };
        self.open_stripe(descriptor, index, open_data).await
    }

    fn purge_memory(&self, segments: &[SegmentId]) {
        for &segment in segments {
            let mut state = self.state.lock();
            state.purged.insert_segment(segment, (), 1);
            state.memory.remove_segment(segment);
        }
    }

    async fn purge_segments(&self, segments: &[SegmentId]) -> io::Result<()> {
        self.purge_memory(segments);
        match &self.disk {
            Some(disk) => disk.remove_segments(segments.to_vec()).await,
            None => Ok(()),
        }
    }
}

impl Client {
    /// Makes later reads use a cache of `memory_bytes`, and of `disk`: a directory and its capacity
    /// in bytes. Fails if the directory is locked, or is unusable on a working disk, or if the client
    /// has a cache. Blocks.
    pub fn open_cache(&self, memory_bytes: u64, disk: Option<(PathBuf, u64)>) -> io::Result<()> {
        let cache = Arc::new(StripeCache::open(memory_bytes, disk)?);
        let result = self.0.cache.set(cache);
        result.map_err(|_| io::Error::other("the client already has a cache"))?;
        let sweeper = self.create_sweeper().expect("the cache is set");
        self.0.monitor.spawn_task(sweeper.run_sweeps());
        Ok(())
    }

    /// Reads the current version of `name` into the cache, and returns its size and the segments
    /// that hold data. It keeps to the speed of the cache's disk, and returns before the last
    /// writes: see `flush_cache`.
    pub async fn prefetch_object(
        &self,
        name: &ObjectName,
    ) -> Result<(u64, Vec<SegmentDescriptor>)> {
        let object = self.lookup_object(name).await?;
        let size = object.get_info().size;
        let mut reader = self.read_object(&object, 0..size)?;
        let cache = self.0.cache.get();
        let disk = cache.and_then(|cache| cache.disk.as_ref());
        if let (Some(cache), Some(_)) = (cache, disk) {
            // A hit in memory would hide a stripe that the disk lacks.
            let memory = &mut cache.state.lock().memory;
            for segment in object.get_segments() {
                memory.remove_segment(segment.descriptor.id);
            }
        }
        while reader.read_chunk().await?.is_some() {
            if let Some(disk) = disk {
                disk.wait_for_queue().await;
            }
        }
        let segments = object.get_segments().iter();
        let segments = segments.filter(|segment| segment.data_size > 0);
        Ok((size, segments.map(|segment| segment.descriptor).collect()))
    }

    /// Returns those of `segments` of which one tier of the cache has every stripe.
    pub async fn select_cached_segments(
        &self,
        mut segments: Vec<SegmentDescriptor>,
    ) -> io::Result<Vec<SegmentDescriptor>> {
        let Some(cache) = self.0.cache.get() else {
            return Ok(Vec::new());
        };
        let is_in_memory = |segment: &mut SegmentDescriptor| {
            let stripe_count = segment.geometry.get_data_stripes().end;
            let memory = &mut cache.state.lock().memory;
            (memory.get_segment(segment.id)).is_some_and(|stripes| stripes.len() == stripe_count)
        };
        let mut cached = Vec::from_iter(segments.extract_if(.., is_in_memory));
        if let Some(disk) = &cache.disk {
            cached.extend(disk.select_complete_segments(segments).await?);
        }
        Ok(cached)
    }

    /// Waits for the queued writes to the cache's disk. Fails if one has failed since the last call.
    /// Returns the bytes that the directory can hold, which the file system's free space also limits.
    pub async fn flush_cache(&self) -> io::Result<u64> {
        match self.0.cache.get().and_then(|cache| cache.disk.as_ref()) {
            Some(disk) => disk.flush_writes().await,
            None => Ok(0),
        }
    }

    /// Removes every segment that was cached and deleted before this call, from memory and durably
    /// from the directory. It takes 2 s per 1,000 segments. The client also sweeps by itself.
    pub async fn sweep_cache(&self) -> io::Result<()> {
        let Some(sweeper) = self.create_sweeper() else {
            return Ok(());
        };
        let (memory_result, disk_result) =
            tokio::join!(sweeper.sweep_memory(), sweeper.sweep_disk());
        memory_result.and(disk_result)
    }

    /// Like `sweep_cache`, but skips a tier that has been swept since this process started and the
    /// catalog was last restored.
    pub async fn finish_first_cache_sweep(&self) -> io::Result<()> {
        match self.create_sweeper() {
            Some(sweeper) => sweeper.finish_first_sweep().await,
            None => Ok(()),
        }
    }

    fn create_sweeper(&self) -> Option<Sweeper> {
        Some(Sweeper {
            cache: self.0.cache.get()?.clone(),
            view: self.0.monitor.get_view().clone(),
            hospital: self.0.hospital,
        })
    }

    /// Removes `segments` from the cache's memory, and durably from its directory. Running reads
    /// do not insert them again.
    pub async fn purge_cached_segments(&self, segments: &[SegmentId]) -> io::Result<()> {
        match self.0.cache.get() {
            Some(cache) => cache.purge_segments(segments).await,
            None => Ok(()),
        }
    }
}

/// Removes the files of a cache that is no longer configured, if `directory` exists. Blocks.
pub fn clear_cache_directory(directory: PathBuf) -> io::Result<()> {
    if !directory.is_dir() {
        return Ok(());
    }
    let mut directory = CacheDirectory::open(directory, 0)?;
    let segments = directory.list_segments()?;
    directory.remove_files_durably(&segments)
}
