//! Streaming, hedged reads (journal/reads.md).

mod cached_range;
mod cursor;
mod hedging;
mod projection_stream;
mod recent_sources;
mod segment_reader;
mod selection;
mod source;
mod subset_decoder;
mod wait_clock;
mod window;

pub(crate) use hedging::HedgeBudget;
pub(crate) use projection_stream::ProjectionStream;
pub(crate) use recent_sources::RecentSources;

use crate::admission::{Direction, TransferPermit};
use crate::health::SlotNode;
use crate::{Client, ClientError, Result, StoredObject};
use bytes::Bytes;
use coravel_types::{ManifestSegment, VersionId};
use cursor::SegmentCursor;
use futures::Stream;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use tokio_util::task::AbortOnDropHandle;
use window::{ReadWindow, SMALL_WINDOW_SIZE, TRIM_INTERVAL};

/// Yields a byte range of one version of an object. Every byte is authenticated, and a read that
/// cannot finish ends with an error.
pub struct ObjectReader {
    window: Arc<Mutex<ReadWindow>>,
    size: u64,
    has_started: bool,
    /// Moves to `window` when the read starts.
    permit: Option<TransferPermit>,
    /// Releases the window of a consumer that has stopped polling.
    trimmer: Option<AbortOnDropHandle<()>>,
}

impl ObjectReader {
    pub(crate) fn new(
        client: Client,
        segments: Arc<[ManifestSegment]>,
        range: Range<u64>,
    ) -> Result<Self> {
        let size = segments
            .iter()
            .map(|segment| u64::from(segment.data_size))
            .sum();
        if range.start > range.end || range.end > size {
            return Err(ClientError::InvalidRange {
                start: range.start,
                end: range.end,
                size,
            });
        }
        let (size, permit) = (
            range.end - range.start,
            TransferPermit::new(&client, Direction::Read),
        );
        let window = ReadWindow::new(client, SegmentCursor::new(segments, range));
        Ok(Self {
            window: Arc::new(Mutex::new(window)),
            size,
            has_started: false,
            permit: Some(permit),
            trimmer: None,
        })
    }

    /// Reads an uncommitted segment back from the nodes that acknowledged it, within the reservation
    /// of its write.
    pub(crate) fn from_uncommitted_segment(
        client: Client,
        segment: ManifestSegment,
        sources: Vec<SlotNode>,
    ) -> Result<Self> {
        let mut reader = Self::new(client, [segment].into(), 0..segment.data_size.into())?;
        reader.permit = None;
        let mut window = reader.window.lock();
        window.cache = None;
        window
            .former_sources
            .insert(segment.descriptor.id.group, sources);
        drop(window);
        Ok(reader)
    }

    /// Returns the next bytes, at most one stripe, or `None` at the end of the range. Cancel-safe.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        self.wait_for_start().await?;
        poll_fn(|context| self.window.lock().poll_chunk(context)).await
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes>> + Send + 'static {
        futures::stream::try_unfold(self, |mut reader| async {
            Ok(reader.read_chunk().await?.map(|chunk| (chunk, reader)))
        })
    }

    async fn wait_for_start(&mut self) -> Result<()> {
        if self.has_started || self.size == 0 {
            return Ok(());
        }
        if let Some(permit) = &mut self.permit {
            permit.wait_for_start(self.size).await?;
        }
        self.has_started = true;
        self.window.lock().permit = self.permit.take();
        if self.size > SMALL_WINDOW_SIZE as u64 {
            let window = Arc::downgrade(&self.window);
            self.trimmer = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                loop {
                    tokio::time::sleep(TRIM_INTERVAL).await;
                    let Some(window) = window.upgrade() else {
                        return;
                    };
                    window.lock().trim_to_consumer();
                }
            })));
        }
        Ok(())
    }

    /// Requests the first bytes and decodes none. Returns only if the read is refused.
    async fn prefetch_range(&mut self) -> ClientError {
        if let Err(error) = self.wait_for_start().await {
            return error;
        }
        poll_fn(|context| {
            self.window.lock().prefetch_ranges(context);
            Poll::Pending
        })
        .await
    }
}

/// The current version of an object, whose bytes may already be on their way.
pub struct OpenObject {
    client: Client,
    object: StoredObject,
    /// A reader of `object`'s version.
    prefetch: Option<(Range<u64>, ObjectReader)>,
}

impl OpenObject {
    /// Keeps the reader in `prefetch` only if `lookup` confirms its version (I12).
    pub(crate) async fn open(
        client: Client,
        lookup: impl Future<Output = Result<StoredObject>>,
        mut prefetch: Option<(VersionId, Range<u64>, ObjectReader)>,
    ) -> Result<Self> {
        let object = match &mut prefetch {
            None => lookup.await?,
            Some((_, _, reader)) => tokio::select! {
                biased;
                object = lookup => object?,
                error = reader.prefetch_range() => return Err(error),
            },
        };
        let confirmed = prefetch.filter(|(version, ..)| *version == object.get_info().version);
        Ok(Self {
            client,
            object,
            prefetch: confirmed.map(|(_, range, reader)| (range, reader)),
        })
    }

    pub fn get_object(&self) -> &StoredObject {
        &self.object
    }

    pub fn into_reader(self, range: Range<u64>) -> Result<ObjectReader> {
        match self.prefetch.filter(|(prefetched, _)| *prefetched == range) {
            Some((_, reader)) => {
                self.client.0.metrics.overlapped_lookups.inc();
                Ok(reader)
            }
            None => self.client.read_object(&self.object, range),
        }
    }
}
