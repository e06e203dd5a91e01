//! The cache's directory: one sparse file per segment, with each sealed stripe at a fixed offset.
//!
//! Writes are not synced and there is no index file, because a hole or a torn stripe fails
//! authentication. One thread makes all changes, in the order of their requests.

use super::segment_lru::SegmentLru;
use bytes::Bytes;
use coravel_runtime::private_file::{create_directory, open_file};
use coravel_runtime::{run_blocking, run_with_timeout};
use coravel_types::{COLUMN_SIZE, Geometry, SegmentDescriptor, SegmentId};
use parking_lot::Mutex;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

const FILE_SUFFIX: &str = ".stripes";
/// A file counts with its length, rounded up to this.
const BLOCK_SIZE: u64 = 4096;
/// 64 MiB of default stripes.
const QUEUE_SIZE: usize = 256;
/// Bounds the threads that a hung disk can block.
const MAX_READ_COUNT: usize = 32;
/// After a read that takes longer, the disk is not read for `SUSPENSION_DURATION`.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const SUSPENSION_DURATION: Duration = Duration::from_secs(30);

enum Change {
    Write(SegmentDescriptor, usize, Bytes),
    Remove(Vec<SegmentId>, oneshot::Sender<io::Result<()>>),
    Flush(oneshot::Sender<io::Result<()>>),
}

pub(super) struct DiskTier {
    directory: Arc<CacheDirectory>,
    changes: mpsc::Sender<Change>,
    read_permits: Arc<Semaphore>,
    suspended_until: Mutex<Instant>,
}

struct CacheDirectory {
    path: PathBuf,
    /// Holds the lock.
    handle: File,
    index: Mutex<SegmentLru<()>>,
}

/// Returns the offset and the size of a key stripe or a data stripe.
fn locate_stripe(geometry: Geometry, index: usize) -> (u64, usize) {
    let get_size = |index| geometry.get_column_count(index) * COLUMN_SIZE;
    let offset = index
        .checked_sub(1)
        .map_or(0, |count| get_size(0) + count * get_size(1));
    (offset as u64, get_size(index))
}

fn parse_file_name(name: &str) -> Option<SegmentId> {
    let bytes = hex::FromHex::from_hex(name.strip_suffix(FILE_SUFFIX)?);
    bytes.ok().map(SegmentId::from_bytes)
}

impl DiskTier {
    /// The files of an earlier process are indexed in the background, and are misses until then.
    pub fn open(path: PathBuf, capacity: u64) -> io::Result<Self> {
        create_directory(&path)?;
        let handle = File::open(&path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another process has locked it"),
            TryLockError::Error(error) => error,
        })?;
        let directory = Arc::new(CacheDirectory {
            path,
            handle,
            index: Mutex::new(SegmentLru::new(capacity)),
        });
        let (changes, receiver) = mpsc::channel(QUEUE_SIZE);
        let (writer, builder) = (directory.clone(), std::thread::Builder::new());
        builder
            .name("cache-writer".into())
            .spawn(move || writer.apply_changes(receiver))?;
        Ok(Self {
            directory,
            changes,
            read_permits: Arc::new(Semaphore::new(MAX_READ_COUNT)),
            suspended_until: Mutex::new(Instant::now()),
        })
    }

    /// Returns whether `segment` has a file.
    pub fn mark_used(&self, segment: SegmentId) -> bool {
        self.directory.index.lock().get_segment(segment).is_some()
    }

    /// The result is not authenticated.
    pub async fn read_stripe(&self, descriptor: SegmentDescriptor, index: usize) -> Option<Bytes> {
        if !self.mark_used(descriptor.id) || Instant::now() < *self.suspended_until.lock() {
            return None;
        }
        let path = self.directory.get_file_path(descriptor.id);
        let (offset, size) = locate_stripe(descriptor.geometry, index);
        let permits = self.read_permits.clone();
        // A task of its own, so that the timeout does not include a wait for the read's consumer.
        let read = tokio::spawn(run_with_timeout(READ_TIMEOUT, async move {
            let permit = permits.acquire_owned().await;
            let job = move || {
                let (_permit, mut sealed) = (permit, vec![0; size]);
                File::open(path)
                    .ok()?
                    .read_exact_at(&mut sealed, offset)
                    .ok()?;
                Some(Bytes::from(sealed))
            };
            run_blocking(job).await.ok().flatten()
        }));
        read.await.ok()?.unwrap_or_else(|| {
            tracing::warn!(timeout = ?READ_TIMEOUT, "a read from the cache directory timed out");
            *self.suspended_until.lock() = Instant::now() + SUSPENSION_DURATION;
            None
        })
    }

    /// Does nothing if the queue is full.
    pub fn queue_write(&self, descriptor: SegmentDescriptor, index: usize, sealed: Bytes) {
        drop(
            self.changes
                .try_send(Change::Write(descriptor, index, sealed)),
        );
    }

    /// Waits until half of the queue is free.
    pub async fn wait_for_queue(&self) {
        while self.changes.capacity() < QUEUE_SIZE / 2 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn flush_writes(&self) -> io::Result<()> {
        self.run_change(Change::Flush).await
    }

    pub async fn remove_segments(&self, segments: Vec<SegmentId>) -> io::Result<()> {
        self.run_change(|reply| Change::Remove(segments, reply))
            .await
    }

    async fn run_change(
        &self,
        create_change: impl FnOnce(oneshot::Sender<io::Result<()>>) -> Change,
    ) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        // A failed send drops `sender`, which fails `receiver`.
        drop(self.changes.send(create_change(sender)).await);
        receiver
            .await
            .map_err(|_| io::Error::other("the cache's writer thread has ended"))?
    }
}

impl CacheDirectory {
    fn get_file_path(&self, segment: SegmentId) -> PathBuf {
        self.path
            .join(hex::encode(segment.to_bytes()) + FILE_SUFFIX)
    }

    fn apply_changes(&self, mut changes: mpsc::Receiver<Change>) {
        let mut last_error = None;
        self.record_error(self.index_files(), &mut last_error);
        while let Some(change) = changes.blocking_recv() {
            match change {
                Change::Write(descriptor, index, sealed) => {
                    let result = self.write_stripe(descriptor, index, &sealed);
                    self.record_error(result, &mut last_error);
                }
                Change::Remove(segments, reply) => {
                    let result = self.remove_files(&segments);
                    drop(reply.send(result.and_then(|()| self.handle.sync_all())));
                }
                Change::Flush(reply) => drop(reply.send(last_error.take().map_or(Ok(()), Err))),
            }
        }
    }

    fn record_error(&self, result: io::Result<()>, last_error: &mut Option<io::Error>) {
        if let Err(error) = result {
            tracing::warn!(directory = %self.path.display(), %error, "cannot update the cache");
            *last_error = Some(error);
        }
    }

    /// The time of a file's last write stands for its last use. Other files are left alone.
    fn index_files(&self) -> io::Result<()> {
        let describe_file = |entry: fs::DirEntry| {
            let segment = parse_file_name(entry.file_name().to_str()?)?;
            let metadata = entry.metadata().ok()?;
            Some((metadata.modified().ok()?, segment, metadata.len()))
        };
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            files.extend(describe_file(entry?));
        }
        files.sort_unstable();
        let mut result = Ok(());
        for (_, segment, size) in files {
            result = result.and(self.reserve_space(segment, size).map(drop));
        }
        result
    }

    /// Evicts files until that of `segment` can have `size` bytes. Returns whether it can.
    fn reserve_space(&self, segment: SegmentId, size: u64) -> io::Result<bool> {
        let evicted = {
            let mut index = self.index.lock();
            let previous_size = index.remove_segment(segment).map_or(0, |((), size)| size);
            let size = size.next_multiple_of(BLOCK_SIZE).max(previous_size);
            index.insert_segment(segment, (), size)
        };
        self.remove_files(&evicted)?;
        Ok(!evicted.contains(&segment))
    }

    fn write_stripe(
        &self,
        descriptor: SegmentDescriptor,
        index: usize,
        sealed: &[u8],
    ) -> io::Result<()> {
        let (offset, size) = locate_stripe(descriptor.geometry, index);
        if !self.reserve_space(descriptor.id, offset + size as u64)? {
            return Ok(());
        }
        let path = self.get_file_path(descriptor.id);
        open_file(&path, File::options().write(true).create(true))?.write_all_at(sealed, offset)
    }

    /// Tries every file, and returns the last error.
    fn remove_files(&self, segments: &[SegmentId]) -> io::Result<()> {
        let mut result = Ok(());
        for &segment in segments {
            self.index.lock().remove_segment(segment);
            if let Err(error) = fs::remove_file(self.get_file_path(segment))
                && error.kind() != ErrorKind::NotFound
            {
                result = Err(error);
            }
        }
        result
    }
}
