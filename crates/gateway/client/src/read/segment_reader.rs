//! Reads consecutive stripes of one segment from four sources, and replaces those that fail, lag
//! or send wrong data.

use super::hedge::Lag;
use super::selection::{Tier, rank_candidates};
use super::source::Source;
use super::subset_decoder::SubsetDecoder;
use crate::audit::Suspicion;
use crate::health::{Observation, Reachability, SlotNode, TransferError};
use crate::{Client, ClientError, Result};
use bytes::Bytes;
use coravel_protocol::node::NodeFailure;
use coravel_transport::StreamOptions;
use coravel_types::{NodeId, ROW_COUNT, SegmentDescriptor, SlotSet};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::Range;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Failures of one node at one stripe.
const MAX_FAILURE_COUNT: u32 = 4;
const RETRY_DELAY_STEP: Duration = Duration::from_millis(50);
/// Bounds the search over subsets when slots have previous owners.
const MAX_SOURCE_COUNT: usize = 10;

pub(super) struct SegmentReader {
    client: Client,
    descriptor: SegmentDescriptor,
    /// The stripes that have not been returned.
    stripes: Range<usize>,
    options: StreamOptions,
    sources: Vec<Source>,
    decoder: SubsetDecoder,
    failure_counts: BTreeMap<NodeId, u32>,
    /// Nodes that answered with a failure at the current stripe, since `retry_failed_nodes`.
    retry_targets: BTreeSet<SlotNode>,
    last_failure: String,
    /// Whether a block of the current stripe has arrived since the last attempt to decode it.
    has_new_block: bool,
}

/// The timing of the wait for one stripe.
struct StripeWait {
    deadline: Instant,
    /// When to try any other node.
    long_hedge_at: Instant,
    /// When to replace the missing sources with responsive nodes. Each wait does so once.
    lag_hedge_at: Option<Instant>,
    has_hedged_for_lag: bool,
    long_delay: Duration,
}

impl SegmentReader {
    pub fn new(
        client: Client,
        descriptor: SegmentDescriptor,
        stripes: Range<usize>,
        window_size: usize,
    ) -> Self {
        client.0.metrics.segment_reads.inc();
        client.0.hedge_policy.record_segment_read();
        let receive_window = window_size as u32;
        Self {
            options: StreamOptions {
                receive_window,
                is_bulk: true,
                ..client.0.monitor.get_options()
            },
            decoder: SubsetDecoder::new(client.get_keyring(), descriptor.id, descriptor.geometry),
            client,
            descriptor,
            stripes,
            sources: Vec::with_capacity(ROW_COUNT + 1),
            failure_counts: BTreeMap::new(),
            retry_targets: BTreeSet::new(),
            last_failure: String::new(),
            has_new_block: false,
        }
    }

    /// Sends requests and receives the current stripe's blocks as far as is possible without
    /// waiting. Returns whether any source delivered its block or failed.
    pub fn poll_sources(&mut self, context: &mut Context<'_>) -> bool {
        let mut has_changed = false;
        let mut index = 0;
        loop {
            if index == self.sources.len() && !self.add_missing_source() {
                return has_changed;
            }
            let source = &mut self.sources[index];
            if source.has_block(self.stripes.start) {
                index += 1;
                continue;
            }
            match source.poll_block(context, self.stripes.start) {
                Poll::Pending => index += 1,
                Poll::Ready(Ok(())) => (self.has_new_block, has_changed) = (true, true),
                Poll::Ready(Err(error)) => {
                    let target = self.sources.remove(index).target;
                    self.record_failure(target, &error);
                    has_changed = true;
                }
            }
        }
    }

    /// Returns the next stripe's authenticated plaintext, including any padding. The caller must
    /// not read beyond the stripes that it requested. Cancel-safe.
    pub async fn read_stripe(&mut self) -> Result<Bytes> {
        let mut wait = None;
        loop {
            poll_fn(|context| Poll::Ready(self.poll_sources(context))).await;
            if let Some(plaintext) = self.decode_stripe() {
                self.advance_stripe();
                return Ok(plaintext);
            }
            // With no source missing, every subset has failed authentication.
            let can_continue = self.count_slots(|_| true) >= ROW_COUNT
                && (self.list_missing().next().is_some() || self.add_extra_source());
            if !can_continue {
                return Err(self.build_error(self.last_failure.clone()));
            }
            let wait = wait.get_or_insert_with(|| self.start_wait());
            self.wait_for_change(wait).await?;
        }
    }

    fn start_wait(&self) -> StripeWait {
        let state = &self.client.0;
        let round_trip = state.monitor.get_table().lock().estimate_round_trip();
        let (now, long_delay) = (
            Instant::now(),
            state.hedge_policy.get_long_delay(round_trip),
        );
        StripeWait {
            deadline: now + state.config.stall_timeout,
            long_hedge_at: now + long_delay,
            lag_hedge_at: None,
            has_hedged_for_lag: false,
            long_delay,
        }
    }

    /// Starts the hedges that are due, then waits for a source or for the next hedge.
    async fn wait_for_change(&mut self, wait: &mut StripeWait) -> Result<()> {
        let now = Instant::now();
        if now >= wait.deadline {
            let timeout = self.client.0.config.stall_timeout;
            return Err(self.build_error(TransferError::Stalled(timeout).to_string()));
        }
        if !wait.has_hedged_for_lag && wait.lag_hedge_at.is_none() {
            wait.lag_hedge_at = self.get_lag_limit().map(|limit| now + limit);
        }
        if wait.lag_hedge_at.take_if(|due_at| now >= *due_at).is_some() {
            wait.has_hedged_for_lag = true;
            self.hedge_missing_sources(Tier::Incomplete);
        } else if now >= wait.long_hedge_at {
            wait.long_hedge_at = now + wait.long_delay;
            self.hedge_missing_sources(Tier::Unresponsive);
            self.retry_failed_nodes();
        }
        let sole_missing = self.find_sole_missing();
        let timer_at = wait
            .lag_hedge_at
            .unwrap_or(wait.deadline)
            .min(wait.long_hedge_at);
        let change = poll_fn(|context| match self.poll_sources(context) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        });
        // The next call handles an expired timer.
        let _ = timeout_at(timer_at, change).await;
        if let Some(source) = self
            .sources
            .iter_mut()
            .find(|source| Some(source.target) == sole_missing)
        {
            source.sole_lag += now.elapsed();
        }
        Ok(())
    }

    /// Returns `None` if every missing source already has a hedge.
    fn get_lag_limit(&self) -> Option<Duration> {
        let ready_count = self.count_slots(|source| source.has_block(self.stripes.start));
        let total_lag: Duration = self.sources.iter().map(|source| source.sole_lag).sum();
        let (state, now) = (&self.client.0, Instant::now());
        let table = state.monitor.get_table().lock();
        let get_limit = |source: &Source| {
            let reachability = table.get_condition(source.target.node, now).reachability;
            state.hedge_policy.get_lag_limit(Lag {
                ready_count,
                is_suspect: reachability >= Reachability::Suspect,
                own_total: source.sole_lag,
                other_total: total_lag - source.sole_lag,
            })
        };
        let unhedged = self.list_missing().filter(|source| !source.is_hedged);
        unhedged.map(get_limit).max().flatten()
    }

    fn list_missing(&self) -> impl Iterator<Item = &Source> {
        self.sources
            .iter()
            .filter(|source| !source.has_block(self.stripes.start))
    }

    fn find_sole_missing(&self) -> Option<SlotNode> {
        let mut missing = self.list_missing();
        missing
            .next()
            .filter(|_| missing.next().is_none())
            .map(|source| source.target)
    }

    fn collect_slots(&self, predicate: impl Fn(&Source) -> bool) -> SlotSet {
        let sources = self.sources.iter().filter(|source| predicate(source));
        sources.map(|source| source.target.slot).collect()
    }

    fn count_slots(&self, predicate: impl Fn(&Source) -> bool) -> usize {
        self.collect_slots(predicate).count_slots()
    }

    fn hedge_missing_sources(&mut self, worst_tier: Tier) {
        let missing = self.list_missing().filter(|source| !source.is_hedged);
        for target in missing.map(|source| source.target).collect::<Vec<_>>() {
            let covered = self.collect_slots(|source| !source.is_hedged && source.target != target);
            if self.add_source(covered, worst_tier) {
                self.client.0.metrics.hedges.inc();
                self.client.0.hedge_policy.record_hedge();
                let hedged = self
                    .sources
                    .iter_mut()
                    .filter(|source| source.target == target);
                hedged.for_each(|source| source.is_hedged = true);
            }
        }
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
        let covered = self.collect_slots(|source| !source.is_hedged);
        if covered.count_slots() >= ROW_COUNT {
            return false;
        }
        if self.count_slots(|_| true) < ROW_COUNT {
            return self.add_source(self.collect_slots(|_| true), Tier::Unresponsive);
        }
        self.add_source(covered, Tier::Incomplete) || {
            // The hedge has failed and has no successor, so the original source stays.
            self.sources
                .iter_mut()
                .for_each(|source| source.is_hedged = false);
            false
        }
    }

    fn add_extra_source(&mut self) -> bool {
        self.add_source(self.collect_slots(|_| true), Tier::Unresponsive)
            || self.add_source(SlotSet::default(), Tier::Unresponsive)
    }

    /// Adds the best node outside `excluded_slots`, and returns whether there was one.
    fn add_source(&mut self, excluded_slots: SlotSet, worst_tier: Tier) -> bool {
        let monitor = &self.client.0.monitor;
        let (map, hints) = (monitor.get_view().get_map(), monitor.get_view().get_hints());
        let (segment, now) = (self.descriptor.id, Instant::now());
        let candidates = rank_candidates(segment, &map, &hints, &monitor.get_table().lock(), now);
        let best = (candidates.into_iter())
            .filter(|candidate| candidate.tier <= worst_tier)
            .map(|candidate| candidate.target)
            .filter(|target| !excluded_slots.contains(target.slot))
            .filter(|target| self.sources.iter().all(|source| source.target != *target))
            .map(|target| {
                (
                    target,
                    self.failure_counts.get(&target.node).copied().unwrap_or(0),
                )
            })
            .min_by_key(|(_, failure_count)| *failure_count);
        let Some((target, failure_count)) = best else {
            return false;
        };
        let delay = RETRY_DELAY_STEP * failure_count.saturating_sub(1);
        failure_count < MAX_FAILURE_COUNT && self.start_source(target, delay)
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
            self.options,
            delay,
        );
        self.sources.push(source);
        true
    }

    fn record_failure(&mut self, target: SlotNode, error: &TransferError) {
        let state = &self.client.0;
        state.metrics.source_failures.inc();
        self.last_failure = format!("node {}: {error}", target.node);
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
            self.report_suspicion(target, false);
        }
    }

    fn report_suspicion(&self, target: SlotNode, is_proven_corrupt: bool) {
        let suspicion = Suspicion {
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
        let (targets, blocks): (Vec<_>, Vec<_>) = (self.sources.iter())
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
            self.report_suspicion(target, true);
        }
        Some(decoded.plaintext)
    }

    /// Drops the sources that the decoded stripe has shown to be unnecessary.
    fn advance_stripe(&mut self) {
        let stripe_index = self.stripes.start;
        let is_kept = |source: &Source| !source.is_hedged && source.has_block(stripe_index);
        if self.sources.len() > ROW_COUNT && self.count_slots(is_kept) >= ROW_COUNT {
            for source in self.list_missing().filter(|source| source.is_hedged) {
                self.client.0.metrics.hedge_wins.inc();
                self.client
                    .0
                    .monitor
                    .record_observation(source.target, Observation::Lagged);
            }
            self.sources.retain(is_kept);
        }
        // A node that failed at one stripe may be needed for a later one.
        self.failure_counts
            .values_mut()
            .for_each(|count| *count = 1);
        self.retry_targets.clear();
        self.stripes.start += 1;
    }

    fn build_error(&self, reason: String) -> ClientError {
        self.client.0.metrics.unreadable_segments.inc();
        ClientError::Unreadable {
            segment: self.descriptor.id,
            reason,
        }
    }
}
