//! The ranges that one read has requested and not returned, oldest first.
//!
//! The consumer's task receives, decodes and authenticates. While the first range has data it
//! reads nothing else, so blocks are decoded while they are in the CPU's cache. While it waits, it
//! periodically receives what has arrived, and only then compares the sources.

use super::cached_range::read_cached_range;
use super::cursor::{SegmentCursor, StripeCursor};
use super::segment_reader::SegmentReader;
use super::selection::{FormerSources, list_group_sources};
use super::wait_clock::WaitClock;
use crate::admission::TransferPermit;
use crate::cache::StripeCache;
use crate::health::TransferError;
use crate::{Client, ClientError, Result};
use bytes::Bytes;
use coravel_types::SegmentId;
use futures::stream::{BoxStream, StreamExt};
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::task::coop::has_budget_remaining;

/// A range of this size arrives as one message per source, and then holds no connection.
pub(super) const SMALL_WINDOW_SIZE: usize = 1 << 20;
pub(super) const TRIM_INTERVAL: Duration = Duration::from_secs(1);
/// A window is cancelled if its consumer needs more trim intervals than this for it.
const MAX_BUFFERED_INTERVAL_COUNT: usize = 8;
const MAX_WINDOW_SIZE: usize = 64 << 20;
const MAX_RANGE_COUNT: usize = 8;
/// The window of a read without a permit.
const UNCHARGED_WINDOW_SIZE: usize = 4 << 20;
/// The next range is requested when this many bytes precede it, plus `LOOKAHEAD_RATE` bytes per
/// second that a fetch is expected to take or that the read has waited.
const MIN_LOOKAHEAD_SIZE: usize = 2 << 20;
const LOOKAHEAD_RATE: f64 = 3e9;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(5);
const MAX_NEAR_TRANSFER_COUNT: u32 = 16;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const MIN_STALL_TIME: Duration = Duration::from_millis(20);
/// The least wait for one stripe after which every other node is tried.
const MIN_LONG_WAIT: Duration = Duration::from_millis(200);
const MAX_LONG_WAIT: Duration = Duration::from_secs(3);
const LONG_WAIT_TIMEOUT_COUNT: u32 = 4;
/// The wait for one stripe after which later ranges are cancelled, because they share its link.
const MAX_WAIT_WITH_LOOKAHEAD: Duration = Duration::from_secs(1);
/// Bounds the wait for a stripe that is queued behind other reads, in units of `stall_timeout`.
const MAX_QUEUED_TIMEOUT_COUNT: u32 = 10;

struct OpenRange {
    reader: SegmentReader,
    cursor: StripeCursor,
}

pub(super) struct ReadWindow {
    pub permit: Option<TransferPermit>,
    pub former_sources: FormerSources,
    pub cache: Option<Arc<StripeCache>>,
    /// The source of the next bytes. While it is present, `ranges` is empty.
    cached_chunks: Option<BoxStream<'static, Bytes>>,
    /// The last segment that was opened. Any further range of it comes from nodes.
    opened_segment: Option<SegmentId>,
    client: Client,
    /// The first byte that has not been returned.
    return_cursor: SegmentCursor,
    /// The first byte that has not been requested.
    request_cursor: SegmentCursor,
    ranges: VecDeque<OpenRange>,
    /// Small after a trim, and grows by each returned byte.
    max_size: usize,
    /// The remaining size and the wait time at the last call of `trim_to_consumer`.
    last_trim: (u64, Duration),
    clock: WaitClock,
    /// Readings of `clock`.
    next_check_at: Duration,
    stripe_started_at: Duration,
    last_long_hedge_at: Duration,
    has_failed: bool,
}

impl ReadWindow {
    pub fn new(client: Client, cursor: SegmentCursor) -> Self {
        let map = client.0.monitor.get_view().get_map();
        let (mut former_sources, mut remaining) = (FormerSources::new(), cursor.clone());
        while let Some((segment, bytes)) = remaining.peek_range() {
            let group = segment.descriptor.id.group;
            former_sources
                .entry(group)
                .or_insert_with(|| list_group_sources(&map, group));
            remaining.advance(bytes.len());
        }
        Self {
            permit: None,
            former_sources,
            cache: client.0.cache.get().cloned(),
            cached_chunks: None,
            opened_segment: None,
            client,
            last_trim: (cursor.get_remaining_size(), Duration::ZERO),
            return_cursor: cursor.clone(),
            request_cursor: cursor,
            ranges: VecDeque::new(),
            max_size: MAX_WINDOW_SIZE,
            clock: WaitClock::default(),
            next_check_at: MIN_CHECK_INTERVAL,
            stripe_started_at: Duration::ZERO,
            last_long_hedge_at: Duration::ZERO,
            has_failed: false,
        }
    }

    fn get_open_size(&self) -> usize {
        (self.return_cursor.get_remaining_size() - self.request_cursor.get_remaining_size())
            as usize
    }

    /// Returns how much of `expected_size` may be open.
    fn resize_window(&mut self, expected_size: usize) -> usize {
        let expected_size = expected_size.min(self.max_size.max(self.get_open_size()));
        match &mut self.permit {
            Some(permit) => permit.resize_window(expected_size),
            None => expected_size.min(UNCHARGED_WINDOW_SIZE),
        }
    }

    /// Cancels the open ranges if the consumer limits the read and is too slow for their size.
    /// Call every `TRIM_INTERVAL`.
    pub fn trim_to_consumer(&mut self) {
        let (remaining_size, wait_time) = (
            self.return_cursor.get_remaining_size(),
            self.clock.get_time(),
        );
        let last = std::mem::replace(&mut self.last_trim, (remaining_size, wait_time));
        let is_consumer_bound = !self.clock.is_running() && wait_time - last.1 < TRIM_INTERVAL / 2;
        let justified_size = (last.0 - remaining_size) as usize * MAX_BUFFERED_INTERVAL_COUNT;
        let open_size = self.get_open_size();
        if is_consumer_bound && open_size > SMALL_WINDOW_SIZE.max(justified_size) {
            let metrics = &self.client.0.metrics;
            metrics.discarded_read_bytes.inc_by(open_size as u64);
            self.ranges.clear();
            self.request_cursor = self.return_cursor.clone();
            self.max_size = 0;
            self.resize_window(0);
        }
    }

    /// Returns whether to open a range beyond `MIN_LOOKAHEAD_SIZE`. That hides the nodes' latency,
    /// but only delays older requests if this process's link or CPU is the limit.
    fn should_widen(&self, wait_time: Duration) -> bool {
        let Some(OpenRange { reader, .. }) = self.ranges.back() else {
            return true;
        };
        let lookahead_size = reader.get_fetch_time().max(wait_time).as_secs_f64() * LOOKAHEAD_RATE;
        let count_transfers = || {
            self.client
                .0
                .monitor
                .get_table()
                .lock()
                .count_all_open_transfers()
        };
        self.get_open_size() as f64 <= MIN_LOOKAHEAD_SIZE as f64 + lookahead_size
            && (reader.is_distant || count_transfers() < MAX_NEAR_TRANSFER_COUNT)
            && self.client.get_endpoint().get_queueing_delay() < MAX_QUEUEING_DELAY
    }

    /// Opens the ranges that the lookahead needs and the permit allows, up to a cached segment.
    fn open_ranges(&mut self, wait_time: Duration) {
        while self.ranges.len() < MAX_RANGE_COUNT
            && self.cached_chunks.is_none()
            && let Some((segment, mut bytes)) = self.request_cursor.peek_range()
        {
            let open_size = self.get_open_size();
            if open_size > MIN_LOOKAHEAD_SIZE && !self.should_widen(wait_time) {
                return;
            }
            let (descriptor, id) = (segment.descriptor, segment.descriptor.id);
            if let Some(cache) = &self.cache
                && self.opened_segment != Some(id)
                && cache.contains_segment(id)
            {
                if self.ranges.is_empty() {
                    let chunks = read_cached_range(&self.client, cache.clone(), descriptor, bytes);
                    (self.cached_chunks, self.opened_segment) = (Some(chunks.boxed()), Some(id));
                }
                return;
            }
            self.opened_segment = Some(id);
            let granted_size = self.resize_window(open_size + bytes.len());
            let free_size = granted_size.saturating_sub(open_size);
            let stripe_data_size = descriptor.geometry.get_stripe_data_size();
            if free_size < bytes.len() {
                if open_size > 0 && free_size < SMALL_WINDOW_SIZE.max(granted_size / 2) {
                    return;
                }
                let end_index = ((bytes.start + free_size) / stripe_data_size)
                    .max(bytes.start / stripe_data_size + 1);
                bytes.end = bytes.end.min(end_index * stripe_data_size);
            }
            self.request_cursor.advance(bytes.len());
            let cursor = StripeCursor::new(descriptor.geometry, bytes);
            let (client, stripes) = (self.client.clone(), cursor.get_stripes());
            let sources = self.former_sources[&id.group].clone();
            let reader = SegmentReader::new(client, descriptor, sources, stripes, wait_time);
            self.ranges.push_back(OpenRange { reader, cursor });
        }
    }

    /// Sends the first requests for a version that may have been deleted.
    pub fn prefetch_ranges(&mut self, context: &mut Context<'_>) {
        self.clock.start_wait();
        let wait_time = self.clock.get_time();
        self.open_ranges(wait_time);
        for range in &mut self.ranges {
            range.reader.send_requests(context, wait_time);
        }
    }

    pub fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>>> {
        if self.has_failed {
            return Poll::Ready(Err(ClientError::AlreadyFailed));
        }
        if self.return_cursor.get_remaining_size() == 0 {
            return Poll::Ready(Ok(None));
        }
        let result =
            ready!(self.poll_next_chunk(context)).inspect(|chunk| self.record_chunk(chunk.len()));
        self.clock.end_wait();
        self.stripe_started_at = self.clock.get_time();
        self.last_long_hedge_at = self.stripe_started_at;
        self.next_check_at = self
            .next_check_at
            .min(self.clock.get_time() + MIN_CHECK_INTERVAL);
        self.has_failed = result.is_err();
        if self.has_failed || self.return_cursor.get_remaining_size() == 0 {
            self.ranges.clear();
            self.permit = None;
        }
        Poll::Ready(result.map(Some))
    }

    fn take_chunk(&mut self, stripe: Bytes) -> Bytes {
        let range = &mut self.ranges[0];
        if let Some(cache) = &self.cache {
            range.reader.cache_stripe(cache, &stripe);
        }
        let chunk = range.cursor.take_chunk(stripe);
        if range.cursor.get_remaining_size() == 0 {
            self.ranges.pop_front();
        }
        chunk
    }

    fn record_chunk(&mut self, size: usize) {
        self.return_cursor.advance(size);
        self.max_size = MAX_WINDOW_SIZE.min(self.max_size + size);
        if let Some(permit) = &mut self.permit {
            permit.record_progress(size);
        }
        self.client.0.metrics.read_bytes.inc_by(size as u64);
    }

    fn poll_next_chunk(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        loop {
            let wait_time = self.clock.get_time();
            self.open_ranges(wait_time);
            if let Some(chunks) = &mut self.cached_chunks {
                self.clock.end_wait();
                if let Some(chunk) = ready!(chunks.poll_next_unpin(context)) {
                    self.request_cursor.advance(chunk.len());
                    return Poll::Ready(Ok(chunk));
                }
                self.cached_chunks = None;
                continue;
            }
            for range in &mut self.ranges {
                if range.reader.send_requests(context, wait_time) {
                    range.reader.receive_ahead(context, wait_time);
                }
            }
            if let Poll::Ready(result) = self.ranges[0].reader.poll_stripe(context, wait_time) {
                return Poll::Ready(result.map(|stripe| self.take_chunk(stripe)));
            }
            ready!(poll_budget(context));
            ready!(self.clock.poll_time(context, self.next_check_at));
            let ranges = self.list_checked_ranges(wait_time);
            if !ranges.fold(false, |has_changed, range| {
                range.reader.receive_ahead(context, wait_time) | has_changed
            }) {
                ready!(poll_budget(context));
                self.check_sources(wait_time)?;
            }
        }
    }

    /// Later ranges from near sources stay in the sockets unless the first range has stalled.
    fn list_checked_ranges(&mut self, wait_time: Duration) -> impl Iterator<Item = &mut OpenRange> {
        let has_stalled = wait_time - self.stripe_started_at >= MIN_STALL_TIME;
        let ranges = self.ranges.iter_mut().enumerate();
        ranges
            .filter(move |(index, range)| *index == 0 || has_stalled || range.reader.is_distant)
            .map(|(_, range)| range)
    }

    /// Keeps only the first range. The window then grows again by each returned byte.
    fn cancel_later_ranges(&mut self) {
        let kept_size = self.ranges[0].cursor.get_remaining_size();
        let discarded_size = self.get_open_size() - kept_size;
        self.client
            .0
            .metrics
            .discarded_read_bytes
            .inc_by(discarded_size as u64);
        self.ranges.truncate(1);
        self.request_cursor = self.return_cursor.clone();
        self.request_cursor.advance(kept_size);
        self.max_size = 0;
    }

    /// Starts the hedges that are due.
    fn check_sources(&mut self, wait_time: Duration) -> Result<()> {
        let stripe_wait = wait_time - self.stripe_started_at;
        let limit = self.client.0.config.stall_timeout;
        self.next_check_at = wait_time + MIN_CHECK_INTERVAL.max(stripe_wait / 8);
        if stripe_wait >= MAX_WAIT_WITH_LOOKAHEAD {
            self.cancel_later_ranges();
        }
        for range in self.list_checked_ranges(wait_time) {
            range.reader.hedge_lagging_sources();
        }
        let reader = &mut self.ranges[0].reader;
        let is_queued = stripe_wait >= MAX_WAIT_WITH_LOOKAHEAD && reader.check_queues(limit);
        if stripe_wait
            >= limit
                * if is_queued {
                    MAX_QUEUED_TIMEOUT_COUNT
                } else {
                    1
                }
        {
            return Err(reader.build_error(TransferError::Stalled(limit).to_string()));
        }
        let long_wait = wait_time - self.last_long_hedge_at;
        if long_wait >= MIN_LONG_WAIT
            && long_wait
                >= MAX_LONG_WAIT.min(LONG_WAIT_TIMEOUT_COUNT * reader.get_longest_timeout())
        {
            self.last_long_hedge_at = wait_time;
            reader.hedge_missing_sources();
        }
        Ok(())
    }
}

/// Without cooperative budget every source is pending, although its data may have arrived.
fn poll_budget(context: &Context<'_>) -> Poll<()> {
    if has_budget_remaining() {
        return Poll::Ready(());
    }
    context.waker().wake_by_ref();
    Poll::Pending
}
