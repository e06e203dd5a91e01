//! Lets gateways' reads of small records that were uploaded together share one request to a slow disk.
//!
//! A gateway numbers its segments consecutively, so the index shows which records arrived together.
//! A lone read is an ordinary one, so random reads cost no more. After the read of a segment with a
//! near number, a read also covers its adjacent records with near numbers (journal/hard-disks.md).

use crate::group::Group;
use crate::location::Span;
use crate::reader::{MAX_GAP_SIZE, MAX_READ_SIZE};
use bytes::Bytes;
use coravel_types::{GroupId, SegmentId, WorkClass};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::time::Instant;

const MAX_RECORD_SIZE: u64 = 512 << 10;
/// Reads of one lease show locality if their counters differ by at most this.
const MAX_LOCALITY_DISTANCE: u32 = 16;
/// A run covers records whose counters differ from its first segment's by at most this.
const MAX_RUN_DISTANCE: u32 = 128;
/// A spinning disk needs about `LIFETIME` for this many separate reads, or for this many bytes.
const MAX_ENTRY_COUNT: usize = 128;
const MAX_TOTAL_SIZE: u64 = 96 << 20;
/// From a run's first use, which bounds the age of its contents.
const LIFETIME: Duration = Duration::from_secs(1);

/// One request to the disk.
#[derive(Clone)]
struct Run {
    /// The segment of its latest read.
    segment: SegmentId,
    sequence: u32,
    range: Range<u64>,
    created_at: Instant,
    /// `None` for a lone read. The cell holds `None` after a read error.
    contents: Option<Arc<OnceCell<Option<Bytes>>>>,
}

impl Run {
    fn contains_span(&self, group: GroupId, span: Span) -> bool {
        let range = span.get_range();
        (self.segment.group, self.sequence) == (group, span.get_sequence())
            && self.range.start <= range.start
            && range.end <= self.range.end
    }

    fn get_memory_size(&self) -> u64 {
        (self.contents.as_ref()).map_or(0, |_| self.range.end - self.range.start)
    }
}

/// The oldest run is first.
#[derive(Default)]
pub(crate) struct NeighborCache(Mutex<VecDeque<Run>>);

impl NeighborCache {
    /// Returns the bytes at `span`, or `None` if the caller is to read them by themselves. They may
    /// be `LIFETIME` old, so the caller verifies them, and reads again if that fails.
    pub async fn read_span(&self, group: &Group, segment: SegmentId, span: Span) -> Option<Bytes> {
        if span.get_size() > MAX_RECORD_SIZE {
            return None;
        }
        let run = self.select_run(group, segment, span);
        let read_run = async || {
            let extent = group.open_extent(WorkClass::Read, run.sequence).await;
            let (_, file) = extent.ok()?;
            let buffer = file.read_range(WorkClass::Read, run.range.clone()).await;
            Some(buffer.ok()?.into_bytes())
        };
        let bytes = run
            .contents
            .as_ref()?
            .get_or_init(read_run)
            .await
            .as_ref()?;
        let start = (span.get_range().start - run.range.start) as usize;
        // A copy, so that a slow reader does not hold a whole run.
        let record = bytes.get(start..start + span.get_size() as usize)?;
        Some(Bytes::copy_from_slice(record))
    }

    /// Returns a run that contains `span`, which is a new one unless a cached one does.
    fn select_run(&self, group: &Group, segment: SegmentId, span: Span) -> Run {
        let (mut runs, now) = (self.0.lock(), Instant::now());
        runs.retain(|run| now < run.created_at + LIFETIME);
        let is_hit = |run: &&mut Run| run.contents.is_some() && run.contains_span(group.id, span);
        if let Some(run) = runs.iter_mut().find(is_hit) {
            run.segment = segment;
            return run.clone();
        }
        let mut run = Run {
            segment,
            sequence: span.get_sequence(),
            range: span.get_range(),
            created_at: now,
            contents: None,
        };
        if runs.iter().any(|run| have_locality(run.segment, segment)) {
            let mut spans = list_neighbor_spans(group, segment);
            spans.retain(|span| !runs.iter().any(|run| run.contains_span(group.id, *span)));
            run.range = extend_range(span, spans);
            run.contents = Some(Arc::default());
        }
        runs.push_back(run.clone());
        while runs.len() > MAX_ENTRY_COUNT
            || runs.iter().map(Run::get_memory_size).sum::<u64>() > MAX_TOTAL_SIZE
        {
            runs.pop_front();
        }
        run
    }
}

fn have_locality(first: SegmentId, second: SegmentId) -> bool {
    let distance = first.counter.abs_diff(second.counter);
    first.lease == second.lease && (1..=MAX_LOCALITY_DISTANCE).contains(&distance)
}

/// Returns the small records of `segment`'s group and lease within `MAX_RUN_DISTANCE`.
fn list_neighbor_spans(group: &Group, segment: SegmentId) -> Vec<Span> {
    let first_counter = segment.counter.saturating_sub(MAX_RUN_DISTANCE);
    let counters = first_counter..=segment.counter.saturating_add(MAX_RUN_DISTANCE);
    let locations =
        counters.filter_map(|counter| group.get_location(SegmentId { counter, ..segment }));
    let spans = locations.map(|location| location.span);
    spans
        .filter(|span| span.get_size() <= MAX_RECORD_SIZE)
        .collect()
}

/// Returns the range of one read of `span` and of those of `others` that follow or else precede it.
fn extend_range(span: Span, mut others: Vec<Span>) -> Range<u64> {
    others.retain(|other| other.get_sequence() == span.get_sequence());
    others.sort_unstable();
    let (earlier, later) = others.split_at(others.partition_point(|other| *other < span));
    let mut range = span.get_range();
    for other in later.iter().chain(earlier.iter().rev()) {
        let other = other.get_range();
        let (start, end) = (range.start.min(other.start), range.end.max(other.end));
        let is_adjacent =
            other.start <= range.end + MAX_GAP_SIZE && range.start <= other.end + MAX_GAP_SIZE;
        if is_adjacent && end - start <= MAX_READ_SIZE {
            range = start..end;
        }
    }
    range
}
