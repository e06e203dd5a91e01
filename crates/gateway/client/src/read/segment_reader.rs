//! Reads consecutive stripes of one segment from four sources, and replaces those that fail, lag
//! or send wrong data.

use super::hedging::compute_timeout;
use super::selection::{Candidate, Tier, rank_candidates};
use super::source::Source;
use super::subset_decoder::SubsetDecoder;
use crate::audit::{DecodeFailure, SuspectProjection};
use crate::cache::StripeCache;
use crate::health::{Observation, SlotNode, TransferError};
use crate::{Client, ClientError};
use bytes::Bytes;
use coravel_admission::Overloaded;
use coravel_protocol::node::NodeFailure;
use coravel_runtime::Backoff;
use coravel_types::{NodeId, ROW_COUNT, SegmentDescriptor, Slot, SlotSet};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::Instant;

/// Failures of one node at one stripe.
const MAX_FAILURE_COUNT: u32 = 4;
const RETRY_DELAY_STEP: Duration = Duration::from_millis(50);
/// A busy node has the projection, so a read keeps its other sources and asks again until `stall_timeout`.
const BUSY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_millis(500));
/// Bounds the search over subsets when slots have previous owners.
const MAX_SOURCE_COUNT: usize = 10;
/// A source lags if it is this many of its own bytes behind others.
const LAG_SIZE: usize = 1 << 20;
/// Up to two operators may be paused, so two sources show that the link and this process work.
const MIN_LEADING_COUNT: usize = ROW_COUNT - 2;
/// The blocks that one call of `receive_ahead` takes from a source: one data message.
const RECEIVE_BATCH_COUNT: usize = 4;
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(2);

pub(super) struct SegmentReader {
    client: Client,
    descriptor: SegmentDescriptor,
    former_sources: Vec<SlotNode>,
    /// The stripes that have not been returned.
    stripes: Range<usize>,
    /// The latest reading of the read's `WaitClock`.
    wait_time: Duration,
    /// The time that the slowest of the first sources was expected to need.
    fetch_time: Duration,
    /// Whether a source would be idle for a long round trip once its socket's buffer is full.
    pub is_distant: bool,
    /// The part of the hedge budget that this reader holds.
    charged_size: usize,
    sources: Vec<Source>,
    decoder: SubsetDecoder,
    failure_counts: BTreeMap<NodeId, u32>,
    /// Refusals at the current stripe, which are no failures.
    busy_counts: BTreeMap<NodeId, u32>,
    /// Nodes that answered with a failure at the current stripe, since `retry_failed_nodes`.
    retry_targets: BTreeSet<SlotNode>,
    last_failure: String,
    /// Whether a block of the current stripe has arrived since the last attempt to decode it.
    has_new_block: bool,
    /// Whether the key stripe has been inserted into the cache.
    has_cached_key: bool,
}

impl SegmentReader {
    /// Selects the sources. Their requests are sent by the first poll.
    pub fn new(
        client: Client,
        descriptor: SegmentDescriptor,
        former_sources: Vec<SlotNode>,
        stripes: Range<usize>,
        wait_time: Duration,
    ) -> Self {
        client.0.metrics.segment_reads.inc();
        let mut reader = Self {
            decoder: SubsetDecoder::new(client.get_keyring(), descriptor.id, descriptor.geometry),
            client,
            descriptor,
            former_sources,
            stripes,
            wait_time,
            fetch_time: Duration::ZERO,
            is_distant: false,
            charged_size: 0,
            sources: Vec::with_capacity(ROW_COUNT + 1),
            failure_counts: BTreeMap::new(),
            busy_counts: BTreeMap::new(),
            retry_targets: BTreeSet::new(),
            last_failure: String::new(),
            has_new_block: false,
            has_cached_key: false,
        };
        reader.start_first_sources();
        reader
    }

    fn start_first_sources(&mut self) {
        let mut spares = Vec::new();
        for Candidate {
            target,
            tier,
            fetch_time,
        } in self.rank_candidates()
        {
            let slots = self.collect_slots(|_| true);
            if slots.count_slots() < ROW_COUNT && !slots.contains(target.slot) {
                self.fetch_time = self.fetch_time.max(fetch_time);
                self.start_source(target, Duration::ZERO);
            } else if tier == Tier::Healthy {
                spares.push(target);
            }
        }
        let (state, size) = (&self.client.0, self.get_request_size());
        let (group, slots) = (self.descriptor.id.group, self.collect_slots(|_| true));
        state
            .recent_sources
            .lock()
            .record_slots(group, size, slots, Instant::now());
        let table = state.monitor.get_table().lock();
        self.is_distant = self.sources.iter().any(|source| {
            table.get_min_round_trip(source.target.node.operator) >= Some(MIN_DISTANT_ROUND_TRIP)
        });
        let spare = spares
            .into_iter()
            .min_by_key(|target| table.get_sample_time(target.node));
        drop(table);
        let mut budget = state.hedge_budget.lock();
        budget.record_read(ROW_COUNT * size);
        if let Some(spare) = spare
            && budget.start_exploration(size, Instant::now())
        {
            drop(budget);
            state.metrics.explorations.inc();
            self.start_source(spare, Duration::ZERO);
            self.sources[ROW_COUNT].is_exploration = true;
        }
    }

    pub fn get_fetch_time(&self) -> Duration {
        self.fetch_time
    }

    /// Sends the requests. A failure is neither recorded nor reported, because the segment may
    /// belong to a deleted version. Returns whether there is one.
    pub fn send_requests(&mut self, context: &mut Context<'_>, wait_time: Duration) -> bool {
        let sources = self.sources.iter_mut();
        sources.fold(false, |has_failure, source| {
            source.poll_reply(context, wait_time) | has_failure
        })
    }

    /// Receives blocks beyond the current stripe, and returns whether anything changed. From near
    /// sources it takes only enough to compare them, since blocks that wait leave the CPU's cache.
    pub fn receive_ahead(&mut self, context: &mut Context<'_>, wait_time: Duration) -> bool {
        let max_end = if self.is_distant {
            self.stripes.end
        } else {
            self.stripes.start + self.get_lag_stripe_count()
        };
        self.receive_blocks(context, wait_time, |missing| {
            max_end.min(missing.start + RECEIVE_BATCH_COUNT)
        })
    }

    /// Receives each source's blocks before the stripe that `get_end` returns for its missing
    /// ones, and replaces the sources that fail. Returns whether anything changed.
    fn receive_blocks(
        &mut self,
        context: &mut Context<'_>,
        wait_time: Duration,
        get_end: impl Fn(Range<usize>) -> usize,
    ) -> bool {
        self.wait_time = wait_time;
        let (mut index, mut has_changed) = (0, false);
        while index < self.sources.len() || self.add_missing_source() {
            let source = &mut self.sources[index];
            let end = get_end(source.get_missing_stripes()).min(self.stripes.end);
            let (had_block, mut result) = (source.has_block(self.stripes.start), Ok(()));
            while result.is_ok()
                && !source.has_block(end - 1)
                && let Poll::Ready(next_result) = source.poll_block(context, wait_time)
            {
                (result, has_changed) = (next_result, true);
                source.discard_blocks(self.stripes.start);
            }
            self.has_new_block |= !had_block && source.has_block(self.stripes.start);
            match result {
                Ok(()) => index += 1,
                Err(error) => {
                    let target = self.sources.remove(index).target;
                    self.record_failure(target, &error);
                }
            }
        }
        has_changed
    }

    /// Returns the next stripe's authenticated plaintext, including any padding. The caller must
    /// not read beyond the stripes that it requested.
    pub fn poll_stripe(
        &mut self,
        context: &mut Context<'_>,
        wait_time: Duration,
    ) -> Poll<Result<Bytes, ClientError>> {
        // Taking the last message whole closes the streams.
        let end = match self.stripes.len() {
            ..=RECEIVE_BATCH_COUNT => self.stripes.end,
            _ => self.stripes.start + 1,
        };
        loop {
            self.receive_blocks(context, wait_time, |_| end);
            if let Some(plaintext) = self.decode_stripe() {
                self.advance_stripe();
                return Poll::Ready(Ok(plaintext));
            }
            let has_slots = self.count_slots(|_| true) >= ROW_COUNT;
            if has_slots && self.list_missing().next().is_some() {
                return Poll::Pending;
            }
            // With no source missing, every subset has failed authentication.
            if !(has_slots && self.add_extra_source()) {
                return Poll::Ready(Err(self.build_error(self.last_failure.clone())));
            }
        }
    }

    /// Inserts the stripe for which `poll_stripe` has just returned `plaintext`.
    pub fn cache_stripe(&mut self, cache: &StripeCache, plaintext: &[u8]) {
        let stripe_index = self.stripes.start - 1;
        if let Some(decoder) = self.decoder.get_decoder()
            && let Some(sealed) = decoder.reseal_stripe(stripe_index, plaintext)
        {
            if !std::mem::replace(&mut self.has_cached_key, true) {
                let key_stripe = Bytes::copy_from_slice(decoder.get_key_stripe());
                cache.insert_stripe(self.descriptor, 0, key_stripe);
            }
            cache.insert_stripe(self.descriptor, stripe_index, sealed.into());
        }
    }

    /// Returns whether four slots have sent the current stripe, or have waited only for their turn
    /// on a slow link within `timeout`. Call periodically during a long wait.
    pub fn check_queues(&mut self, timeout: Duration) -> bool {
        let (stripe_index, wait_time) = (self.stripes.start, self.wait_time);
        for source in &mut self.sources {
            source.check_queue(wait_time);
        }
        let is_queued = |source: &Source| {
            !source.has_block(stripe_index)
                && source
                    .queued_at
                    .is_some_and(|time| wait_time < time + timeout)
        };
        self.sources.iter().any(is_queued)
            && self.count_slots(|source| source.has_block(stripe_index) || is_queued(source))
                >= ROW_COUNT
    }

    /// Returns the longest silence that is usual for a source of the current stripe.
    pub fn get_longest_timeout(&self) -> Duration {
        let timeouts = self.list_missing().map(|source| self.get_timeout(source));
        timeouts.max().unwrap_or_default()
    }

    fn get_timeout(&self, source: &Source) -> Duration {
        let table = self.client.0.monitor.get_table().lock();
        compute_timeout(table.get_operator_latency(source.target.node.operator, Instant::now()))
    }

    /// Returns the bytes that a new source would send.
    fn get_request_size(&self) -> usize {
        self.descriptor
            .geometry
            .get_range_size(Slot::ALL[0], self.stripes.clone())
    }

    fn get_lag_stripe_count(&self) -> usize {
        (ROW_COUNT * LAG_SIZE).div_ceil(self.descriptor.geometry.get_stripe_data_size())
    }

    /// Hedges the sources that are behind two others, and silent or slow. Everything that has
    /// arrived must have been received.
    pub fn hedge_lagging_sources(&mut self) {
        for index in 0..self.sources.len() {
            let source = &self.sources[index];
            let missing = source.get_missing_stripes();
            let lead_end = (missing.start + self.get_lag_stripe_count()).min(missing.end);
            if missing.is_empty()
                || source.hedged_at.is_some()
                || self.count_slots(|other| other.has_block(lead_end - 1)) < MIN_LEADING_COUNT
            {
                continue;
            }
            let lag = source.get_lag(self.get_timeout(source), self.wait_time);
            let spare = self.find_spare(self.collect_other_slots(index), Tier::Incomplete);
            let spare_time = spare.map_or(Duration::ZERO, |(spare, _)| spare.fetch_time);
            let size = self.get_request_size();
            if lag.needs_hedge(
                spare_time,
                self.client.0.hedge_budget.lock().has_bytes(size),
            ) {
                self.hedge_source(index, Tier::Incomplete);
            }
        }
    }

    /// Tries every other node for the current stripe, whatever is known of it.
    pub fn hedge_missing_sources(&mut self) {
        // If four slots have sent their blocks, every subset of them has failed authentication.
        if self.count_slots(|source| source.has_block(self.stripes.start)) >= ROW_COUNT {
            self.add_extra_source();
        }
        for index in 0..self.sources.len() {
            let source = &self.sources[index];
            if source.hedged_at.is_none() && !source.has_block(self.stripes.start) {
                self.hedge_source(index, Tier::Unresponsive);
            }
        }
        self.retry_failed_nodes();
    }

    fn hedge_source(&mut self, index: usize, worst_tier: Tier) {
        let covered = self.collect_other_slots(index);
        if covered.count_slots() < ROW_COUNT {
            if !self.add_source(covered, worst_tier) {
                return;
            }
            let (state, size) = (&self.client.0, self.get_request_size());
            state.metrics.hedges.inc();
            self.charged_size += state.hedge_budget.lock().charge_bytes(size);
        }
        self.sources[index].hedged_at = Some(self.wait_time);
    }

    /// Returns the slots that stay covered if the source at `index` is replaced.
    fn collect_other_slots(&self, index: usize) -> SlotSet {
        let target = self.sources[index].target;
        self.collect_slots(|source| source.hedged_at.is_none() && source.target != target)
    }

    fn list_missing(&self) -> impl Iterator<Item = &Source> {
        self.sources
            .iter()
            .filter(|source| !source.has_block(self.stripes.start))
    }

    fn collect_slots(&self, predicate: impl Fn(&Source) -> bool) -> SlotSet {
        let sources = self.sources.iter().filter(|source| predicate(source));
        sources.map(|source| source.target.slot).collect()
    }

    fn count_slots(&self, predicate: impl Fn(&Source) -> bool) -> usize {
        self.collect_slots(predicate).count_slots()
    }

    /// Ignores `MAX_FAILURE_COUNT`: while the read waits for silent nodes, a node that lacked the
    /// projection may have restored it.
    fn retry_failed_nodes(&mut self) {
        for target in std::mem::take(&mut self.retry_targets) {
            if self.sources.iter().all(|source| source.target != target) {
                self.start_source(target, Duration::ZERO);
            }
        }
    }

    /// Adds a source if fewer than four slots have one that is not being replaced.
    fn add_missing_source(&mut self) -> bool {
        let covered = self.collect_slots(|source| source.hedged_at.is_none());
        if covered.count_slots() >= ROW_COUNT {
            return false;
        }
        if self.count_slots(|_| true) < ROW_COUNT {
            return self.add_source(self.collect_slots(|_| true), Tier::Unresponsive);
        }
        self.add_source(covered, Tier::Incomplete) || {
            // The hedge has failed and has no successor, so the original source stays.
            self.cancel_hedges();
            false
        }
    }

    fn cancel_hedges(&mut self) {
        for source in &mut self.sources {
            source.hedged_at = None;
        }
    }

    fn add_extra_source(&mut self) -> bool {
        self.add_source(self.collect_slots(|_| true), Tier::Unresponsive)
            || self.add_source(SlotSet::default(), Tier::Unresponsive)
    }

    fn rank_candidates(&self) -> Vec<Candidate> {
        let monitor = &self.client.0.monitor;
        let (map, hints) = (monitor.get_view().get_map(), monitor.get_view().get_hints());
        let (segment, size, now) = (self.descriptor.id, self.get_request_size(), Instant::now());
        let recent_slots = self
            .client
            .0
            .recent_sources
            .lock()
            .get_slots(segment.group, size, now);
        let request = (segment, size, recent_slots);
        let mut candidates =
            rank_candidates(request, &map, &hints, &monitor.get_table().lock(), now);
        for &target in &self.former_sources {
            if candidates
                .iter()
                .all(|candidate| candidate.target != target)
            {
                candidates.push(Candidate {
                    target,
                    tier: Tier::Unresponsive,
                    fetch_time: Duration::ZERO,
                });
            }
        }
        candidates
    }

    /// Returns the best unused node outside `excluded_slots`, and its count of failures.
    fn find_spare(&self, excluded_slots: SlotSet, worst_tier: Tier) -> Option<(Candidate, u32)> {
        let count_failures = |node| self.failure_counts.get(&node).copied().unwrap_or(0);
        self.rank_candidates()
            .into_iter()
            .filter(|candidate| {
                candidate.tier <= worst_tier && !excluded_slots.contains(candidate.target.slot)
            })
            .filter(|candidate| {
                self.sources
                    .iter()
                    .all(|source| source.target != candidate.target)
            })
            .map(|candidate| (candidate, count_failures(candidate.target.node)))
            .filter(|(_, failure_count)| *failure_count < MAX_FAILURE_COUNT)
            .min_by_key(|(candidate, failure_count)| {
                failure_count + self.count_refusals(candidate.target)
            })
    }

    fn count_refusals(&self, target: SlotNode) -> u32 {
        self.busy_counts.get(&target.node).copied().unwrap_or(0)
    }

    /// Returns whether there was a spare.
    fn add_source(&mut self, excluded_slots: SlotSet, worst_tier: Tier) -> bool {
        self.find_spare(excluded_slots, worst_tier)
            .is_some_and(|(spare, failure_count)| {
                let delay = match self.count_refusals(spare.target) {
                    0 => RETRY_DELAY_STEP * failure_count.saturating_sub(1),
                    count => BUSY_BACKOFF.compute_delay(count - 1, &mut rand::rng()),
                };
                self.start_source(spare.target, delay)
            })
    }

    /// Returns false if there are `MAX_SOURCE_COUNT` sources already.
    fn start_source(&mut self, target: SlotNode, delay: Duration) -> bool {
        if self.sources.len() >= MAX_SOURCE_COUNT {
            return false;
        }
        let stripes = self.stripes.clone();
        let source = Source::new(
            self.client.0.monitor.clone(),
            target,
            self.descriptor,
            stripes,
            self.failure_counts.contains_key(&target.node),
            delay,
            self.wait_time,
        );
        self.sources.push(source);
        true
    }

    fn record_failure(&mut self, target: SlotNode, error: &TransferError) {
        let state = &self.client.0;
        state.metrics.source_failures.inc();
        self.last_failure = format!("node {}: {error}", target.node);
        if error.is_busy() {
            let count = self.busy_counts.entry(target.node).or_default();
            *count += 1;
            state
                .monitor
                .record_observation(target, Observation::LackedData);
            return;
        }
        let lacks_data = matches!(
            error,
            TransferError::Truncated { .. } | TransferError::WrongSize { .. }
        ) || matches!(
            error.get_failure(),
            Some(NodeFailure::NotFound | NodeFailure::Corrupt)
        );
        *self.failure_counts.entry(target.node).or_default() += if lacks_data { 2 } else { 1 };
        let observation = if error.is_unreachable() {
            Observation::Unreachable
        } else {
            self.retry_targets.insert(target);
            Observation::LackedData
        };
        state.monitor.record_observation(target, observation);
        if lacks_data {
            self.report_suspect_projection(target, false);
        }
    }

    fn report_suspect_projection(&self, target: SlotNode, is_proven_corrupt: bool) {
        let suspicion = SuspectProjection {
            target,
            descriptor: self.descriptor,
            is_proven_corrupt,
        };
        // A full queue drops the report. The next read, the audit or the node's scrub repeats it.
        let _ = self.client.0.suspicions.try_send(suspicion);
    }

    /// Returns `None` if no four of the received blocks authenticate.
    fn decode_stripe(&mut self) -> Option<Bytes> {
        let stripe_index = self.stripes.start;
        if self.count_slots(|source| source.has_block(stripe_index)) < ROW_COUNT
            || !std::mem::take(&mut self.has_new_block)
        {
            return None;
        }
        let (targets, blocks): (Vec<_>, Vec<_>) = self
            .sources
            .iter()
            .filter_map(|source| Some((source.target, source.get_blocks(stripe_index)?)))
            .unzip();
        let decoded = match self.decoder.decode_stripe(stripe_index, &blocks) {
            Ok(decoded) => decoded,
            Err(error) => {
                self.last_failure = error.to_string();
                return None;
            }
        };
        for target in decoded.corrupt_indexes.iter().map(|&index| targets[index]) {
            self.client.0.metrics.corrupt_blocks.inc();
            self.client
                .0
                .monitor
                .record_observation(target, Observation::LackedData);
            self.failure_counts.insert(target.node, 1);
            self.sources.retain(|source| source.target != target);
            self.report_suspect_projection(target, true);
        }
        Some(decoded.plaintext)
    }

    fn advance_stripe(&mut self) {
        self.stripes.start += 1;
        if self.sources.len() > ROW_COUNT {
            self.drop_overtaken_sources();
        }
        for source in &mut self.sources {
            source.discard_blocks(self.stripes.start);
        }
        // A node that failed at one stripe may be needed for a later one.
        self.failure_counts
            .values_mut()
            .for_each(|count| *count = 1);
        self.retry_targets.clear();
        self.busy_counts.clear();
        self.has_new_block = true;
    }

    /// A source and its hedge both continue until one lags, so a slow spare costs no time.
    fn drop_overtaken_sources(&mut self) {
        let (stripes, lag_count) = (self.stripes.clone(), self.get_lag_stripe_count());
        let is_overtaken = |source: &mut Source| {
            let missing = source.get_missing_stripes();
            let is_behind = !source.is_exploration && missing.start + lag_count <= stripes.start;
            !missing.is_empty() && (is_behind || stripes.is_empty())
        };
        let (state, mut has_dropped) = (&self.client.0, false);
        for mut source in self.sources.extract_if(.., is_overtaken) {
            has_dropped = true;
            if source.hedged_at.is_some() {
                state.metrics.hedge_wins.inc();
                let unsent_size = source.get_missing_size().min(self.charged_size);
                self.charged_size -= unsent_size;
                state.hedge_budget.lock().refund_bytes(unsent_size);
            }
            if source.is_silent() {
                state
                    .monitor
                    .record_observation(source.target, Observation::Silent);
            } else {
                source.end_transfer(self.wait_time);
            }
        }
        if has_dropped && self.count_slots(|source| source.hedged_at.is_none()) < ROW_COUNT {
            self.cancel_hedges();
        }
    }

    /// Requests an audit of the sources if four slots have sent the current stripe.
    fn report_decode_failure(&self) {
        let has_block = |source: &Source| source.has_block(self.stripes.start);
        if self.count_slots(has_block) >= ROW_COUNT {
            let sources = self.sources.iter().filter(|source| has_block(source));
            // A full queue drops the report, and the next read repeats it.
            let _ = self.client.0.decode_failures.try_send(DecodeFailure {
                sources: sources.map(|source| source.target).collect(),
                descriptor: self.descriptor,
            });
        }
    }

    pub fn build_error(&self, reason: String) -> ClientError {
        let is_available = |source: &Source| {
            source.has_block(self.stripes.start) || self.count_refusals(source.target) > 0
        };
        if self.count_slots(is_available) >= ROW_COUNT
            && self.count_slots(|source| source.has_block(self.stripes.start)) < ROW_COUNT
        {
            return Overloaded::BusyNodes.into();
        }
        self.client.0.metrics.unreadable_segments.inc();
        self.report_decode_failure();
        ClientError::Unreadable {
            segment: self.descriptor.id,
            reason,
        }
    }
}
