//! Lets gateways' reads of neighbouring small records share one request to a slow disk.
//!
//! Extents are divided into windows. The first read in a window is an ordinary one, so random reads
//! cost no more. A read of another record there, or in the next window, reads the window whole
//! (journal/hard-disks.md).

use crate::group::Group;
use crate::location::Span;
use bytes::Bytes;
use coravel_types::{GroupId, WorkClass};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// Takes a little longer to read than a seek.
const WINDOW_SIZE: u64 = 2 << 20;
/// A record spans at most two windows.
const MAX_RECORD_SIZE: u64 = WINDOW_SIZE / 4;
/// A spinning disk needs about `LIFETIME` to read this many.
const MAX_WINDOW_COUNT: usize = 48;
/// From a window's first use, which bounds the age of its contents.
const LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
struct WindowId {
    group: GroupId,
    sequence: u32,
    index: u64,
}

/// Holds `None` after a read error.
type WindowContents = Arc<OnceCell<Option<Bytes>>>;

struct Window {
    id: WindowId,
    /// The record whose read created the window. Further reads of it show no locality.
    first_span: Span,
    created_at: Instant,
    contents: WindowContents,
    has_locality: bool,
}

/// The least recently used window is first.
#[derive(Default)]
pub(crate) struct NeighborCache(Mutex<VecDeque<Window>>);

impl NeighborCache {
    /// Returns the bytes at `span`, or `None` if the caller is to read them by themselves. They may
    /// precede the record's write, so the caller verifies them, and reads again if that fails.
    pub async fn read_span(&self, group: &Group, span: Span) -> Option<Bytes> {
        if span.get_size() > MAX_RECORD_SIZE {
            return None;
        }
        let (sequence, range) = (span.get_sequence(), span.get_range());
        let mut parts = Vec::new();
        for index in range.start / WINDOW_SIZE..range.end.div_ceil(WINDOW_SIZE) {
            let id = WindowId {
                group: group.id,
                sequence,
                index,
            };
            let contents = self.use_window(id, span, !parts.is_empty())?;
            let window = index * WINDOW_SIZE..(index + 1) * WINDOW_SIZE;
            let read_window = async || {
                let (_, file) = group.open_extent(WorkClass::Read, sequence).await.ok()?;
                let buffer = file.read_range(WorkClass::Read, window.clone()).await;
                Some(buffer.ok()?.into_bytes())
            };
            let bytes = contents.get_or_init(read_window).await.as_ref()?;
            let start = (range.start.max(window.start) - window.start) as usize;
            let end = (range.end.min(window.end) - window.start) as usize;
            parts.push(bytes.slice_ref(bytes.get(start..end)?));
        }
        // A copy, so that a slow reader does not hold a whole window.
        Some(parts.concat().into())
    }

    /// Records a read of `span`. Returns the window's contents if it is worth reading whole.
    fn use_window(&self, id: WindowId, span: Span, has_locality: bool) -> Option<WindowContents> {
        let (mut windows, now) = (self.0.lock(), Instant::now());
        windows.retain(|window| now < window.created_at + LIFETIME);
        let is_predecessor = |window: &Window| {
            let index = window.id.index + 1;
            window.has_locality && id == WindowId { index, ..window.id }
        };
        let has_locality = has_locality || windows.iter().any(is_predecessor);
        let position = windows.iter().position(|window| window.id == id);
        let mut window = position
            .and_then(|index| windows.remove(index))
            .unwrap_or(Window {
                id,
                first_span: span,
                created_at: now,
                contents: Arc::default(),
                has_locality,
            });
        window.has_locality |= has_locality || window.first_span != span;
        let contents = window.has_locality.then(|| window.contents.clone());
        if windows.len() == MAX_WINDOW_COUNT {
            windows.pop_front();
        }
        windows.push_back(window);
        contents
    }
}
