//! Positions in the segments of an object, and in the stripes of a segment.

use bytes::Bytes;
use coravel_types::{Geometry, ManifestSegment};
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct SegmentCursor {
    segments: Arc<[ManifestSegment]>,
    index: usize,
    /// The remaining bytes, relative to the start of the segment at `index`.
    bytes: Range<u64>,
}

impl SegmentCursor {
    pub fn new(segments: Arc<[ManifestSegment]>, bytes: Range<u64>) -> Self {
        let mut cursor = Self {
            segments,
            index: 0,
            bytes,
        };
        cursor.advance(0);
        cursor
    }

    pub fn get_remaining_size(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    /// Returns the segment of the next byte, and its remaining bytes.
    pub fn peek_range(&self) -> Option<(ManifestSegment, Range<usize>)> {
        let segment = *self.segments.get(self.index)?;
        let end = self.bytes.end.min(segment.data_size.into());
        (!self.bytes.is_empty()).then_some((segment, self.bytes.start as usize..end as usize))
    }

    pub fn advance(&mut self, size: usize) {
        self.bytes.start += size as u64;
        while let Some(segment) = self.segments.get(self.index)
            && let Some(start) = self.bytes.start.checked_sub(segment.data_size.into())
        {
            self.bytes = start..start + self.get_remaining_size();
            self.index += 1;
        }
    }
}

pub(super) struct StripeCursor {
    stripe_data_size: usize,
    /// The bytes of the segment that have not been returned.
    bytes: Range<usize>,
}

impl StripeCursor {
    pub fn new(geometry: Geometry, bytes: Range<usize>) -> Self {
        let stripe_data_size = geometry.get_stripe_data_size();
        Self {
            stripe_data_size,
            bytes,
        }
    }

    pub fn get_remaining_size(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the stripes that hold the remaining bytes.
    pub fn get_stripes(&self) -> Range<usize> {
        let (Range { start, end }, size) = (&self.bytes, self.stripe_data_size);
        1 + start / size..1 + end.div_ceil(size)
    }

    /// Returns the remaining bytes in `stripe`, the plaintext of the first of `get_stripes`.
    pub fn take_chunk(&mut self, stripe: Bytes) -> Bytes {
        let offset = self.bytes.start % self.stripe_data_size;
        let size = (self.stripe_data_size - offset).min(self.bytes.len());
        self.bytes.start += size;
        stripe.slice(offset..offset + size)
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
            let mut cursor = SegmentCursor::new(segments.into(), start..end);
            let mut offsets = Vec::new();
            while let Some((segment, bytes)) = cursor.peek_range() {
                cursor.advance(bytes.len());
                assert!(!bytes.is_empty());
                let base: u32 = sizes[..segment.descriptor.id.counter as usize].iter().sum();
                offsets.extend(bytes.map(|offset| u64::from(base) + offset as u64));
            }
            assert_eq!(offsets, (start..end).collect::<Vec<_>>());
        }
    }
}
