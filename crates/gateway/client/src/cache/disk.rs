//! Asynchronous access to the cache's directory. One thread makes all changes, in the order of
//! their requests.

use super::directory::{CacheDirectory, FileIndex, get_file_path};
use bytes::Bytes;
use coravel_runtime::{run_blocking, run_with_timeout};
use coravel_types::{COLUMN_SIZE, Geometry, SegmentDescriptor, SegmentId};
use parking_lot::Mutex;
use rustix::fs::SeekFrom;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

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
    List(oneshot::Sender<io::Result<Vec<SegmentId>>>),
    Flush(oneshot::Sender<io::Result<u64>>),
}

pub(super) struct DiskTier {
    path: PathBuf,
    index: FileIndex,
    changes: mpsc::Sender<Change>,
    read_permits: Arc<Semaphore>,
    suspended_until: Mutex<Instant>,
}

/// Returns the offset and the size of a key stripe or a data stripe.
fn locate_stripe(geometry: Geometry, index: usize) -> (u64, usize) {
    let get_size = |index| geometry.get_column_count(index) * COLUMN_SIZE;
    let offset = index
        .checked_sub(1)
        .map_or(0, |count| get_size(0) + count * get_size(1));
    (offset as u64, get_size(index))
}

/// A missing data stripe leaves a hole. A missing key stripe, which is smaller than a block, leaves zeros.
fn is_file_complete(directory: &Path, segment: SegmentDescriptor) -> io::Result<bool> {
    let (geometry, file) = (
        segment.geometry,
        File::open(get_file_path(directory, segment.id))?,
    );
    let mut key_stripe = vec![0; locate_stripe(geometry, 0).1];
    file.read_exact_at(&mut key_stripe, 0)?;
    let (offset, size) = locate_stripe(geometry, geometry.get_data_stripes().end - 1);
    let first_hole = rustix::fs::seek(&file, SeekFrom::Hole(0))?;
    Ok(first_hole >= offset + size as u64 && key_stripe.iter().any(|&byte| byte != 0))
}

impl DiskTier {
    /// The files of an earlier process are indexed in the background, and are misses until then.
    pub fn open(path: PathBuf, capacity: u64) -> io::Result<Self> {
        let directory = CacheDirectory::open(path.clone(), capacity)?;
        let index = directory.share_index();
        let (changes, receiver) = mpsc::channel(QUEUE_SIZE);
        std::thread::Builder::new()
            .name("cache-writer".into())
            .spawn(move || apply_changes(directory, receiver))?;
        Ok(Self {
            path,
            index,
            changes,
            read_permits: Arc::new(Semaphore::new(MAX_READ_COUNT)),
            suspended_until: Mutex::new(Instant::now()),
        })
    }

    /// Returns whether `segment` has a file.
    pub fn mark_used(&self, segment: SegmentId) -> bool {
        self.index.lock().get_segment(segment).is_some()
    }

    /// The result is not authenticated.
    pub async fn read_stripe(&self, descriptor: SegmentDescriptor, index: usize) -> Option<Bytes> {
        if !self.mark_used(descriptor.id) || Instant::now() < *self.suspended_until.lock() {
            return None;
        }
        let path = get_file_path(&self.path, descriptor.id);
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

    /// Returns those of `segments` whose file has every stripe.
    pub async fn select_complete_segments(
        &self,
        mut segments: Vec<SegmentDescriptor>,
    ) -> io::Result<Vec<SegmentDescriptor>> {
        let directory = self.path.clone();
        run_blocking(move || {
            segments.retain(|&segment| is_file_complete(&directory, segment).unwrap_or(false));
            segments
        })
        .await
        .map_err(io::Error::other)
    }

    pub async fn list_segments(&self) -> io::Result<Vec<SegmentId>> {
        self.run_change(Change::List).await
    }

    /// Returns the capacity that the file system's free space permits.
    pub async fn flush_writes(&self) -> io::Result<u64> {
        self.run_change(Change::Flush).await
    }

    pub async fn remove_segments(&self, segments: Vec<SegmentId>) -> io::Result<()> {
        self.run_change(|reply| Change::Remove(segments, reply))
            .await
    }

    async fn run_change<T>(
        &self,
        create_change: impl FnOnce(oneshot::Sender<io::Result<T>>) -> Change,
    ) -> io::Result<T> {
        let (sender, receiver) = oneshot::channel();
        // A failed send drops `sender`, which fails `receiver`.
        drop(self.changes.send(create_change(sender)).await);
        receiver
            .await
            .map_err(|_| io::Error::other("the cache's writer thread has ended"))?
    }
}

fn apply_changes(mut directory: CacheDirectory, mut changes: mpsc::Receiver<Change>) {
    let mut last_error = None;
    let mut has_failed = false;
    let mut result = Some(directory.index_files());
    loop {
        if let Some(result) = result.take() {
            let had_failed = std::mem::replace(&mut has_failed, result.is_err());
            if let Err(error) = result {
                if !had_failed {
                    let directory = directory.get_path().display();
                    tracing::warn!(%directory, %error, "cannot update the cache");
                }
                last_error = Some(error);
            }
        }
        match changes.blocking_recv() {
            Some(Change::Write(descriptor, index, sealed)) => {
                let (offset, _) = locate_stripe(descriptor.geometry, index);
                result = Some(directory.write_stripe(descriptor.id, offset, &sealed));
            }
            Some(Change::List(reply)) => drop(reply.send(directory.list_segments())),
            Some(Change::Remove(segments, reply)) => {
                drop(reply.send(directory.remove_files_durably(&segments)));
            }
            Some(Change::Flush(reply)) => {
                let error = last_error.take();
                drop(reply.send(error.map_or_else(|| directory.get_usable_capacity(), Err)));
            }
            None => return,
        }
    }
}
