//! Reacts to the progress, the results and the failures of batches.

use super::batches::BatchPool;
use super::formation::MAX_URGENT_BATCH_COUNT;
use super::queue::{Demotion, ReadyQueue, SegmentState};
use super::selection::{GroupSources, MAX_SPEED_GUIDED_ATTEMPT_COUNT, SourceChoice};
use super::{AttemptFailure, BatchId, RepairAction, RepairOutcome, Scheduler};
use coravel_chain::{AttributedFault, Source};
use coravel_peers::TransferSample;
use coravel_protocol::node::HelperFault;
use coravel_runtime::Backoff;
use coravel_types::{GroupId, NodeId, SegmentId, Slot, WorkClass};
use rand::seq::SliceRandom;
use rand::{SeedableRng, rngs::SmallRng};
use std::time::Duration;
use tokio::time::Instant;

/// Covers the five helper subsets and a failure of each helper. Each node that lacks a block adds
/// one attempt, because a slot can have any number of previous owners.
const MAX_ATTEMPT_COUNT: u32 = 16;
const BUSY_AVOIDANCE: Duration = Duration::from_millis(100);
const REFUSAL_AVOIDANCE: Duration = Duration::from_secs(10);
const MISMATCH_AVOIDANCE: Duration = Duration::from_secs(60);
/// A refusal may be a false report, so the choice must in time become random.
const BUSY_REFUSALS_PER_ATTEMPT: u32 = 3;
const BUSY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(160));
/// Also keeps a flapping helper from causing a busy loop.
const MIN_PARKING_DELAY: Duration = Duration::from_millis(200);
const PARKING_BACKOFF: Backoff = Backoff::new(MIN_PARKING_DELAY, Duration::from_secs(10));
/// A batch moves to another source if its remainder would take this many times as long as a restart.
const RESTART_GAIN: f64 = 2.0;
const SLOW_NODE_OMISSION: Duration = Duration::from_secs(30);
const EMPTY_SAMPLE: TransferSample = TransferSample {
    size: 0,
    duration: Duration::ZERO,
};
/// A younger batch may still be opening its connections.
const MIN_RESTART_AGE: Duration = Duration::from_millis(450);
/// Bursts of reads and uploads make a wait this much longer than its report
/// (journal/helper-reports.md).
const QUEUE_DELAY_FACTOR: u32 = 8;
/// After this long a batch counts as slow or stalled, whatever its helpers have reported.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(4);
const STARVATION_TIMEOUT: Duration = Duration::from_secs(2);

impl Scheduler {
    /// Restarts the batch without a node that reports a far longer delay than a replacement. Its
    /// other helpers have then read little.
    pub(super) fn record_admission(
        &mut self,
        id: BatchId,
        delays: &[(NodeId, Duration)],
        now: Instant,
    ) {
        let ends = delays.iter().map(|&(node, delay)| (node, now + delay));
        self.delayed_nodes.extend(ends);
        let longest = delays.iter().max_by_key(|(_, delay)| *delay);
        let Some((batch, &(node, delay))) = self.batches.get_batch_mut(id).zip(longest) else {
            return;
        };
        batch.queued_until = now + (QUEUE_DELAY_FACTOR * delay).min(MAX_QUEUE_DELAY);
        let mut rng = SmallRng::from_rng(&mut self.rng);
        let is_replaceable =
            self.select_replacement(id, &mut rng, now)
                .is_some_and(|(sources, choice)| {
                    let others = choice.source.list_nodes().iter().copied();
                    sources.is_much_later(node, others, self.build_preferences(now))
                });
        if is_replaceable {
            self.restart_batch(id, true, now);
        }
    }

    pub(super) fn record_progress(
        &mut self,
        id: BatchId,
        received_bytes: u64,
        is_throttled: bool,
        now: Instant,
    ) {
        let awaits_buffer = self.batches.buffers.is_waiting(id);
        let Some(batch) = self.batches.get_batch_mut(id) else {
            return;
        };
        batch.is_throttled = is_throttled;
        let (sampled_at, sampled_bytes) =
            std::mem::replace(&mut batch.last_sample, (now, received_bytes));
        let sample = TransferSample {
            size: received_bytes.saturating_sub(sampled_bytes),
            duration: now - sampled_at,
        };
        self.rate_lag.record_received_bytes(sample.size);
        // The rate limit applies from the first block on, and the commit follows the last one.
        let waits_for_target =
            received_bytes >= batch.size || (batch.is_rate_limited && received_bytes > 0);
        let is_queued = awaits_buffer || (received_bytes == 0 && now < batch.queued_until);
        if is_queued {
            batch.queued_duration += sample.duration;
        }
        if sample.size > 0 || waits_for_target || is_queued {
            batch.last_progress_at = now;
        }
        let idle_duration = now - batch.last_progress_at;
        batch.max_idle_duration = batch.max_idle_duration.max(idle_duration);
        if idle_duration >= self.config.stall_timeout / 2 {
            (self.demoted_batch_limit, self.demoted_limit_increment) = (1, 1);
        }
        if batch.class == WorkClass::PriorityRepair && sample.size > 0 {
            self.rate_lag.record_priority_progress(now);
        }
        // Such a batch shows only its class, and nothing about its helpers or its group.
        let is_starved = batch.class == WorkClass::Repair && self.rate_lag.is_starving(now);
        if idle_duration >= STARVATION_TIMEOUT && !is_starved {
            self.is_urgency_stale |= self.stalled_groups.insert(batch.group);
        }
        let is_transfer = !is_queued && !is_starved && sampled_bytes < batch.size;
        let source = batch.source.filter(|_| batch.measures_speed && is_transfer);
        for &node in source.iter().flat_map(Source::list_nodes) {
            let sum = self.new_samples.entry(node).or_insert(EMPTY_SAMPLE);
            sum.size += sample.size;
            sum.duration += sample.duration;
        }
        self.sampled_batches.push(id);
    }

    /// Simultaneous samples of a node count as one. Otherwise the last few of them would displace
    /// the others from its average.
    pub(super) fn apply_samples(&mut self, now: Instant) {
        for (node, sample) in std::mem::take(&mut self.new_samples) {
            self.peers.record_transfer(node, sample, now);
        }
        let batch_count = self.batches.get_usage(BatchPool::Regular).batch_count;
        // No batch waits for a helper, and a throttled batch can take any time to end.
        if !self.sampled_batches.is_empty()
            && batch_count >= self.demoted_batch_limit
            && self.batches.are_all_batches_throttled()
        {
            self.demoted_batch_limit = batch_count + self.demoted_limit_increment;
            self.demoted_limit_increment *= 2;
        }
        // The newest batches are preempted first: they are the last in their helpers' queues.
        for batch in std::mem::take(&mut self.sampled_batches).into_iter().rev() {
            self.restart_if_slow(batch, now);
        }
    }

    fn restart_if_slow(&mut self, id: BatchId, now: Instant) {
        let mut rng = SmallRng::from_rng(&mut self.rng);
        let slow_node = self.find_node_to_replace(id, &mut rng, now);
        self.slow_nodes
            .extend(slow_node.map(|node| (node, now + SLOW_NODE_OMISSION)));
        let is_attempt = slow_node.is_some() || self.needs_promotion(id, now) == Some(true);
        let needs_priority = self.needs_priority_restart(id, now);
        if needs_priority {
            self.rate_lag.record_start(now);
        }
        if is_attempt || needs_priority || self.needs_preemption(id, now) {
            self.restart_batch(id, is_attempt, now);
        }
    }

    fn restart_batch(&mut self, id: BatchId, is_attempt: bool, now: Instant) {
        if let Some(batch) = self.batches.remove_batch(id) {
            self.rate_lag.record_discarded_bytes(batch.last_sample.1);
            let segments = batch.segments;
            let retried_count = segments.len();
            for segment in segments {
                if is_attempt {
                    self.retry_segment(segment, now)
                } else {
                    self.make_ready(segment, now)
                }
            }
            self.actions.push_back(RepairAction::AbortBatch {
                batch: id,
                retried_count,
            });
        }
    }

    /// Returns whether the batch has stalled, and holds capacity that other segments wait for or
    /// exceeds `demoted_batch_limit`. Priority repairs continue, because their helper may only be slow.
    fn needs_preemption(&self, id: BatchId, now: Instant) -> bool {
        let has_ready = |is_urgent| {
            self.queue.has_ready(ReadyQueue {
                is_urgent,
                demotion: None,
            })
        };
        let batch_count = self.batches.get_usage(BatchPool::Regular).batch_count;
        let is_excess =
            has_ready(true) || has_ready(false) || batch_count > self.demoted_batch_limit;
        self.batches.get_batch(id).is_some_and(|batch| {
            !batch.is_reserved
                && now >= batch.last_progress_at + STARVATION_TIMEOUT
                && batch.class == WorkClass::Repair
                && is_excess
        })
    }

    /// Returns the source that a restart would use, if that omits a slow node of the batch.
    fn select_replacement(
        &self,
        id: BatchId,
        rng: &mut SmallRng,
        now: Instant,
    ) -> Option<(GroupSources<'_>, SourceChoice)> {
        let batch = self.batches.get_batch(id)?;
        let first = self.queue.get_segment(*batch.segments.first()?)?;
        let (segment, history) = (&first.segment, &first.history);
        if history.attempt_count + 1 >= MAX_SPEED_GUIDED_ATTEMPT_COUNT {
            return None;
        }
        let sources = self.list_group_sources(batch.group, now);
        let choice = sources.select_source(segment, history, self.build_preferences(now), rng)?;
        let has_slow_node = batch.source?.list_nodes().contains(&choice.slow_node?);
        has_slow_node.then_some((sources, choice))
    }

    /// Returns a slow node of the batch, if a restart without it would end much sooner.
    fn find_node_to_replace(
        &self,
        id: BatchId,
        rng: &mut SmallRng,
        now: Instant,
    ) -> Option<NodeId> {
        let batch = self.batches.get_batch(id)?;
        let elapsed = (now - batch.started_at).saturating_sub(batch.queued_duration);
        if !batch.measures_speed || elapsed < MIN_RESTART_AGE || self.batches.buffers.is_waiting(id)
        {
            return None;
        }
        let (sources, choice) = self.select_replacement(id, rng, now)?;
        let received_bytes = batch.last_sample.1;
        let speed = received_bytes as f64 / elapsed.as_secs_f64();
        let remaining_seconds = batch.size.saturating_sub(received_bytes) as f64 / speed;
        let nodes = choice.source.list_nodes().iter().copied();
        let restart_seconds = sources
            .find_longest_delay(nodes, self.build_preferences(now))
            .as_secs_f64()
            + batch.size as f64 / sources.estimate_replacement_speed(choice.source)?;
        choice
            .slow_node
            .filter(|_| remaining_seconds > RESTART_GAIN * restart_seconds)
    }

    /// Returns `Some(true)` if the batch is urgent and starved, and a restart would use the urgent pool.
    fn needs_promotion(&self, id: BatchId, now: Instant) -> Option<bool> {
        let batch = self
            .batches
            .get_batch(id)
            .filter(|batch| batch.source.is_some())?;
        let first = self.queue.get_segment(*batch.segments.first()?)?;
        let queue = self.select_queue(first, &self.list_group_sources(batch.group, now));
        Some(
            batch.class == WorkClass::Repair
                && now >= batch.started_at + STARVATION_TIMEOUT
                && batch.last_sample.1 < batch.size / 2
                && self.batches.get_usage(BatchPool::Urgent).batch_count < MAX_URGENT_BATCH_COUNT
                && queue.is_urgent
                && !self.queue.has_ready(queue)
                && (queue.demotion.is_none() || self.can_reserve_batch(true)),
        )
    }

    pub(super) fn finish_item(
        &mut self,
        id: BatchId,
        segment: SegmentId,
        result: Result<(), AttemptFailure>,
        now: Instant,
    ) {
        let Some(batch) = self.batches.get_batch_mut(id) else {
            return;
        };
        if !batch.segments.remove(&segment) {
            return;
        }
        let (source, group) = (batch.source, batch.group);
        let Err(failure) = result else {
            if let Some((entry, source)) = self.queue.remove_segment(segment).zip(source) {
                for node in entry.history.list_implicated_nodes(source) {
                    self.peers.avoid_node(node, now + MISMATCH_AVOIDANCE);
                }
            }
            return self
                .actions
                .push_back(RepairAction::ReportOutcome(segment, RepairOutcome::Stored));
        };
        // The bytes of this item will not arrive, which is not slowness.
        batch.measures_speed = false;
        self.record_peer_failure(group, failure, now);
        self.fail_segment(segment, source, failure, now);
    }

    pub(super) fn finish_batch(
        &mut self,
        id: BatchId,
        failure: Option<AttemptFailure>,
        now: Instant,
    ) {
        let Some(batch) = self.batches.get_batch(id) else {
            return;
        };
        let first = batch
            .segments
            .first()
            .and_then(|&id| self.queue.get_segment(id));
        let busy_count = first.map_or(0, |entry| entry.history.busy_count);
        let group = batch.group;
        if failure.is_none() && batch.max_idle_duration < self.config.stall_timeout / 3 {
            self.demoted_batch_limit = self.demoted_batch_limit.saturating_add(1);
            self.rate_lag.record_timely_end();
        }
        if failure.is_none() && batch.max_idle_duration < STARVATION_TIMEOUT {
            self.is_urgency_stale |= self.stalled_groups.remove(&group);
        }
        // A segment without a result has not been stored.
        let failure = failure.unwrap_or(AttemptFailure::Local);
        self.record_peer_failure(group, failure, now);
        if let AttemptFailure::Source(AttributedFault {
            fault: HelperFault::Busy,
            ..
        }) = failure
        {
            let delay = BUSY_BACKOFF.compute_delay(busy_count, &mut self.rng);
            self.delayed_batches.insert((now + delay, id));
        } else if let Some(batch) = self.batches.remove_batch(id) {
            let stalled_node = match failure {
                AttemptFailure::Source(fault)
                    if fault.fault == HelperFault::Refused
                        && now >= batch.started_at + self.config.stall_timeout =>
                {
                    Some(fault.node)
                }
                _ => None,
            };
            if stalled_node.is_some() && batch.class == WorkClass::PriorityRepair {
                self.rate_lag.record_stall();
            }
            for segment in batch.segments {
                if let Some(entry) = self.queue.get_segment_mut(segment) {
                    entry.history.has_timed_out |= stalled_node.is_some();
                }
                self.fail_segment(segment, batch.source, failure, now);
            }
            if let Some(node) = stalled_node {
                self.park_stalled_groups(node, now);
            }
        }
    }

    /// Parks the stalled groups that have no spare for `node`, which has reached `stall_timeout`.
    /// The target's listing limit counts segments until they first fail, so these would fill it if
    /// each waited for its own timeout.
    fn park_stalled_groups(&mut self, node: NodeId, now: Instant) {
        let queue = ReadyQueue {
            is_urgent: true,
            demotion: Some(Demotion::GroupStalled),
        };
        let has_node = |group: &&GroupId| {
            let list_sources = |slot| self.cluster.map.list_sources(**group, slot);
            Slot::ALL
                .into_iter()
                .flat_map(list_sources)
                .any(|source| source == node)
        };
        let segments: Vec<_> = self
            .stalled_groups
            .iter()
            .filter(has_node)
            .flat_map(|&group| self.queue.list_ready(group, queue))
            .filter(|entry| entry.failure_count == 0 && !entry.history.has_source_failure())
            .map(|entry| entry.segment.descriptor.id)
            .collect();
        for segment in segments {
            self.park_segment(segment, RepairOutcome::Failed, now);
        }
    }

    pub(super) fn retry_refused_batch(&mut self, id: BatchId, now: Instant) {
        let segments = self.batches.remove_batch(id).map(|batch| batch.segments);
        for segment in segments.into_iter().flatten() {
            let Some(entry) = self.queue.get_segment_mut(segment) else {
                continue;
            };
            entry.history.busy_count += 1;
            if entry.history.busy_count % BUSY_REFUSALS_PER_ATTEMPT == 0 {
                self.retry_segment(segment, now);
            } else {
                self.make_ready(segment, now);
            }
        }
    }

    /// Records what `failure` suggests for other segments.
    fn record_peer_failure(&mut self, group: GroupId, failure: AttemptFailure, now: Instant) {
        let AttemptFailure::Source(AttributedFault {
            node,
            fault,
            is_reported,
        }) = failure
        else {
            return;
        };
        match fault {
            HelperFault::Unreachable if self.peers.mark_unreachable(node, now) => {
                self.actions.push_back(RepairAction::ProbeNode(node));
                self.unprobed_nodes.insert(node);
                // The fault may be in the link between two healthy helpers.
                if is_reported {
                    self.slot_order.shuffle(&mut self.rng);
                } else {
                    // Only the last helper of a chain needs a link to the target.
                    let map = &self.cluster.map;
                    self.slot_order.sort_by_key(|&slot| {
                        map.list_sources(group, slot).all(|source| source != node)
                    });
                }
            }
            HelperFault::Busy => drop(self.busy_nodes.insert(node, now + BUSY_AVOIDANCE)),
            HelperFault::Refused => self.peers.avoid_node(node, now + REFUSAL_AVOIDANCE),
            HelperFault::Unreachable | HelperFault::NoProjection => {}
        }
    }

    fn fail_segment(
        &mut self,
        id: SegmentId,
        source: Option<Source>,
        failure: AttemptFailure,
        now: Instant,
    ) {
        let Some(entry) = self.queue.get_segment_mut(id) else {
            return;
        };
        match (failure, source) {
            (AttemptFailure::Source(fault), Some(source)) => {
                entry.history.record_fault(source, fault)
            }
            (AttemptFailure::DigestMismatch, Some(source)) => entry.history.record_mismatch(source),
            (AttemptFailure::Local, _) => return self.park_segment(id, RepairOutcome::Failed, now),
            (AttemptFailure::DigestMismatch, None) if !entry.history.needs_stripe_search() => {
                entry.history.has_stripe_mismatch = true;
                return self.make_ready(id, now);
            }
            // A repair by stripes is the last resort, unless a helper has returned during it.
            _ => {
                entry.history.is_undecided = failure == AttemptFailure::Undecided;
                let old_nodes = std::mem::take(&mut entry.history.stripe_nodes);
                let nodes = self.list_group_sources(id.group, now).list_usable_nodes();
                if nodes.is_subset(&old_nodes) {
                    return self.park_unrecoverable_segment(id, now);
                }
            }
        }
        self.retry_segment(id, now);
    }

    fn retry_segment(&mut self, id: SegmentId, now: Instant) {
        let Some(entry) = self.queue.get_segment_mut(id) else {
            return;
        };
        entry.history.attempt_count += 1;
        let max_count = MAX_ATTEMPT_COUNT + entry.history.incomplete_nodes.len() as u32;
        if entry.history.attempt_count < max_count {
            self.make_ready(id, now);
        } else {
            self.park_segment(id, RepairOutcome::Failed, now);
        }
    }

    pub(super) fn park_unrecoverable_segment(&mut self, id: SegmentId, now: Instant) {
        let history = self.queue.get_segment(id).map(|entry| &entry.history);
        let outcome = RepairOutcome::Unrecoverable {
            has_source_failure: history.is_some_and(|history| history.has_source_failure()),
            is_undecided: history.is_some_and(|history| history.is_undecided),
        };
        self.park_segment(id, outcome, now);
    }

    /// The segment holds no capacity until a helper returns, the map changes or a backoff passes.
    pub(super) fn park_segment(&mut self, id: SegmentId, mut outcome: RepairOutcome, now: Instant) {
        let sources = self.list_group_sources(id.group, now);
        let (reachable_slots, usable_nodes) =
            (sources.get_reachable_slots(), sources.list_usable_nodes());
        let Some(entry) = self.queue.get_segment_mut(id) else {
            return;
        };
        let due_at = now + PARKING_BACKOFF.compute_delay(entry.failure_count, &mut self.rng);
        entry.failure_count = entry.failure_count.saturating_add(1);
        let history = std::mem::take(&mut entry.history);
        if history.has_timed_out {
            outcome = RepairOutcome::Failed;
        } else if history.has_source_failure() {
            entry.failed_slots = Some(reachable_slots);
        }
        if matches!(outcome, RepairOutcome::Unrecoverable { .. }) {
            self.unrecoverable_groups
                .entry(id.group)
                .and_modify(|nodes| nodes.retain(|node| usable_nodes.contains(node)))
                .or_insert(usable_nodes);
        }
        let earliest = now + MIN_PARKING_DELAY;
        self.queue
            .set_state(id, SegmentState::Waiting { due_at, earliest });
        self.actions
            .push_back(RepairAction::ReportOutcome(id, outcome));
    }
}
