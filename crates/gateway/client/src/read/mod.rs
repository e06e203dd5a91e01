//! Streaming, hedged reads.

mod hedge;
mod projection_stream;
mod segment_reader;
mod selection;
mod source;
mod subset_decoder;

pub(crate) use hedge::HedgePolicy;
pub(crate) use projection_stream::ProjectionStream;

use crate::admission::{Direction, TransferPermit};
use crate::{Client, ClientConfig, ClientError, Result};
use bytes::Bytes;
use coravel_types::{ManifestSegment, ROW_COUNT};
use futures::Stream;
use segment_reader::SegmentReader;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

/// The rate, in bytes per second, that a source's window must sustain over one round trip.
const SOURCE_RATE: f64 = 250e6;
/// The next segment is requested when this many windows' worth of object bytes precede it.
const LOOKAHEAD_WINDOW_COUNT: usize = 2 * ROW_COUNT;
const MAX_OPEN_SEGMENT_COUNT: usize = 6;
/// Windows reserved per read: the lookahead, one more segment, and two hedges.
const RESERVED_WINDOW_COUNT: usize = LOOKAHEAD_WINDOW_COUNT + ROW_COUNT + 2;

/// Yields a byte range of one version of an object. Every byte is authenticated, and a read that
/// cannot finish ends with an error.
pub struct ObjectReader {
    client: Client,
    segments: Arc<[ManifestSegment]>,
    /// The part of the range whose segments have not been requested.
    cursor: SegmentCursor,
    open_segments: VecDeque<OpenSegment>,
    window_size: usize,
    permit: Option<TransferPermit>,
    has_failed: bool,
}

struct OpenSegment {
    reader: SegmentReader,
    stripe_data_size: usize,
    /// The bytes of the segment that have not been returned.
    bytes: Range<usize>,
}

/// A byte range, relative to the start of the segment at `index`.
struct SegmentCursor {
    index: usize,
    bytes: Range<u64>,
}

impl SegmentCursor {
    /// Returns the next segment that overlaps the range, and the overlap within that segment.
    fn take_next(
        &mut self,
        segments: &[ManifestSegment],
    ) -> Option<(ManifestSegment, Range<usize>)> {
        while !self.bytes.is_empty() {
            let segment = *segments.get(self.index)?;
            let (Range { start, end }, size) = (self.bytes.clone(), u64::from(segment.data_size));
            self.index += 1;
            self.bytes = start.saturating_sub(size)..end.saturating_sub(size);
            if start < size {
                return Some((segment, start as usize..end.min(size) as usize));
            }
        }
        None
    }
}

/// A long round trip needs a large window. journal/reads.md compares sizes on loopback.
fn compute_window_size(config: &ClientConfig, round_trip: Duration) -> usize {
    ((round_trip.as_secs_f64() * SOURCE_RATE) as usize)
        .clamp(config.min_read_window_bytes, config.max_read_window_bytes)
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
        let round_trip = client.0.monitor.get_table().lock().estimate_round_trip();
        Ok(Self {
            window_size: compute_window_size(&client.0.config, round_trip),
            permit: Some(TransferPermit::new(&client, Direction::Read)),
            client,
            segments,
            cursor: SegmentCursor {
                index: 0,
                bytes: range,
            },
            open_segments: VecDeque::new(),
            has_failed: false,
        })
    }

    /// For a write that reads its own segment back, within the write's reservation.
    pub(crate) fn without_reservation(mut self) -> Self {
        self.permit = None;
        self
    }

    /// Returns the next bytes, at most one stripe, or `None` at the end of the range. Cancel-safe.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        if self.has_failed {
            return Err(ClientError::AlreadyFailed);
        }
        let result = self.read_next_stripe().await;
        self.has_failed = result.is_err();
        if self.has_failed || (self.open_segments.is_empty() && self.cursor.bytes.is_empty()) {
            self.open_segments.clear();
            self.permit = None;
        }
        result
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes>> + Send + 'static {
        futures::stream::try_unfold(self, |mut reader| async {
            Ok(reader.read_chunk().await?.map(|chunk| (chunk, reader)))
        })
    }

    async fn read_next_stripe(&mut self) -> Result<Option<Bytes>> {
        if let Some(permit) = &mut self.permit
            && self.open_segments.is_empty()
        {
            let range_size = self.cursor.bytes.end - self.cursor.bytes.start;
            permit.wait_for_start(range_size).await?;
            let size = (range_size as usize).min(RESERVED_WINDOW_COUNT * self.window_size);
            let granted_size = permit.resize_window(size);
            if granted_size < size {
                self.window_size = granted_size.div_ceil(RESERVED_WINDOW_COUNT);
            }
        }
        self.prefetch_segments().await;
        let Some(segment) = self.open_segments.front_mut() else {
            return Ok(None);
        };
        let plaintext = segment.reader.read_stripe().await?;
        let offset = segment.bytes.start % segment.stripe_data_size;
        let size = (segment.stripe_data_size - offset).min(segment.bytes.len());
        segment.bytes.start += size;
        if segment.bytes.is_empty() {
            self.open_segments.pop_front();
        }
        if let Some(permit) = &mut self.permit {
            permit.record_progress(size);
        }
        self.client.0.metrics.read_bytes.inc_by(size as u64);
        Ok(Some(plaintext.slice(offset..offset + size)))
    }

    /// Requests the segments within the lookahead, and advances their requests without waiting.
    async fn prefetch_segments(&mut self) {
        let mut open_size: usize = self
            .open_segments
            .iter()
            .map(|segment| segment.bytes.len())
            .sum();
        while open_size <= LOOKAHEAD_WINDOW_COUNT * self.window_size
            && self.open_segments.len() < MAX_OPEN_SEGMENT_COUNT
            && let Some((segment, bytes)) = self.cursor.take_next(&self.segments)
        {
            let descriptor = segment.descriptor;
            let stripe_data_size = descriptor.geometry.get_stripe_data_size();
            let stripes =
                1 + bytes.start / stripe_data_size..1 + bytes.end.div_ceil(stripe_data_size);
            let reader =
                SegmentReader::new(self.client.clone(), descriptor, stripes, self.window_size);
            open_size += bytes.len();
            self.open_segments.push_back(OpenSegment {
                reader,
                stripe_data_size,
                bytes,
            });
        }
        poll_fn(|context| {
            for segment in &mut self.open_segments {
                segment.reader.poll_sources(context);
            }
            Poll::Ready(())
        })
        .await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{Digest, Geometry, SegmentDescriptor, SegmentId};

    #[test]
    fn cursor_maps_every_range_to_its_bytes_and_skips_empty_segments() {
        let sizes = [3, 0, 4, 1, 0];
        let segments = [0, 1, 2, 3, 4].map(|counter| ManifestSegment {
            descriptor: SegmentDescriptor {
                id: SegmentId {
                    counter,
                    ..SegmentId::from_bytes([0; SegmentId::SIZE])
                },
                geometry: Geometry::from_sizes(4096, 0, 0).unwrap(),
                digest_root: Digest([0; 32]),
            },
            data_size: sizes[counter as usize],
        });
        for (start, end) in (0..=8).flat_map(|start| (start..=8).map(move |end| (start, end))) {
            let mut cursor = SegmentCursor {
                index: 0,
                bytes: start..end,
            };
            let mut offsets = Vec::new();
            while let Some((segment, bytes)) = cursor.take_next(&segments) {
                assert!(!bytes.is_empty());
                let base: u32 = sizes[..segment.descriptor.id.counter as usize].iter().sum();
                offsets.extend(bytes.map(|offset| u64::from(base) + offset as u64));
            }
            assert_eq!(offsets, (start..end).collect::<Vec<_>>());
        }
    }

    #[test]
    fn window_follows_the_round_trip_within_its_limits() {
        let config = ClientConfig::default();
        let compute_size = |micros| compute_window_size(&config, Duration::from_micros(micros));
        assert_eq!(compute_size(100), config.min_read_window_bytes);
        assert_eq!(compute_size(8000), 2_000_000);
        assert_eq!(compute_size(100_000), config.max_read_window_bytes);
    }
}
