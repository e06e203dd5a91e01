//! The bytes of one segment that a read takes from the stripe cache.

use super::cursor::StripeCursor;
use crate::Client;
use crate::cache::StripeCache;
use bytes::Bytes;
use coravel_types::SegmentDescriptor;
use futures::stream::{Stream, StreamExt};
use std::ops::Range;
use std::sync::Arc;

/// Yields `bytes` of the segment, at most a stripe at a time, up to the first miss.
pub(super) fn read_cached_range(
    client: &Client,
    cache: Arc<StripeCache>,
    descriptor: SegmentDescriptor,
    bytes: Range<usize>,
) -> impl Stream<Item = Bytes> + Send + use<> {
    let mut cursor = StripeCursor::new(descriptor.geometry, bytes);
    let stripes = cache.read_stripes(client.get_keyring(), descriptor, cursor.get_stripes());
    let counter = client.0.metrics.cached_read_bytes.clone();
    stripes.map(move |stripe| {
        let chunk = cursor.take_chunk(stripe);
        counter.inc_by(chunk.len() as u64);
        chunk
    })
}
