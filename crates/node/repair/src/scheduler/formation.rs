//! Forms the next batch from the ready segments.

use super::batches::{BatchPool, RepairBatch};
use super::queue::{Demotion, QueuedSegment, ReadyQueue, SegmentState};
use super::{BatchPlan, RepairAction, RepairMethod, Scheduler};
use coravel_chain::{MAX_BATCH_ITEM_COUNT, MAX_BATCH_SIZE, Source};
use coravel_protocol::query::LiveSegment;
use coravel_types::{GroupId, Slot, WorkClass};
use rand::{SeedableRng, rngs::SmallRng};
use std::time::Duration;
use tokio::time::Instant;

/// Batches of urgent segments that run as priority repairs, beside `max_in_flight`. The others are
/// regular, so that the loss of a second operator does not give a whole rebuild that class.
pub(super) const MAX_URGENT_BATCH_COUNT: usize = 4;
/// Holds two projections of full segments. `MAX_BATCH_SIZE` halves the chains in the buffer budget,
/// which leaves helpers idle unless the target's disk is the limit (journal/repair-scheduling.md).
pub(super) const MAX_SCHEDULED_SIZE: u64 = 17 << 19;
/// Batches for a slow disk grow only while this many fit in the buffer budget.
const MIN_LONG_BATCH_COUNT: u64 = 8;

/// The segments and the method of a batch that has not started.
struct BatchContents {
    method: RepairMethod,
    omitted_slot: Option<Slot>,
    segments: Vec<LiveSegment>,
    size: u64,
}

impl Scheduler {
    /// Queues an action unless no segment is ready or no capacity is free.
    pub(super) fn start_next_batch(&mut self, now: Instant) {
        let Some((group, queue, is_reserved)) = self.select_group() else {
            return;
        };
        let is_urgent = queue.is_urgent;
        let Some(first) = self.queue.list_ready(group, queue).next() else {
            unreachable!("group {group} is in the rotation without a ready segment");
        };
        let is_retry = queue.demotion == Some(Demotion::SegmentFailed);
        let may_use_urgent_pool = is_urgent && (is_reserved || !is_retry);
        let Some((pool, max_size)) = self.find_capacity(may_use_urgent_pool) else {
            return;
        };
        let first_id = first.segment.descriptor.id;
        let mut rng = SmallRng::from_rng(&mut self.rng);
        let Some(contents) = self.select_contents(group, queue, max_size, &mut rng, now) else {
            return self.park_unrecoverable_segment(first_id, now);
        };
        let BatchContents {
            method,
            omitted_slot,
            segments,
            size,
        } = contents;
        let source = match method {
            RepairMethod::WholeProjections(source) => Some(source),
            RepairMethod::Stripes(_) | RepairMethod::StripeSearch(_) => None,
        };
        // Copies leave capacity for one chain, which shows whether the previous owner is slow.
        let is_copy = matches!(source, Some(Source::PreviousOwner(_)));
        if is_copy && pool == BatchPool::Regular && !self.has_capacity_for_two(max_size.max(size)) {
            return;
        }
        if source.is_none() {
            let nodes = self.list_group_sources(group, now).list_usable_nodes();
            if let Some(entry) = self.queue.get_segment_mut(first_id) {
                entry.history.stripe_nodes = nodes;
            }
        }
        let is_rate_limited = !is_urgent && self.config.max_bytes_per_second > 0;
        let class = if pool == BatchPool::Urgent || (!is_retry && self.needs_priority_batch()) {
            WorkClass::PriorityRepair
        } else {
            WorkClass::Repair
        };
        self.rate_lag.record_start(now);
        let segment_ids = segments.iter().map(|segment| segment.descriptor.id);
        let id = self.batches.add_batch(RepairBatch {
            group,
            is_reserved,
            is_retry,
            source,
            omitted_slot,
            segments: segment_ids.clone().collect(),
            pool,
            class,
            size,
            is_rate_limited,
            is_throttled: false,
            measures_speed: source.is_some() && !is_rate_limited,
            started_at: now,
            queued_until: now,
            queued_duration: Duration::ZERO,
            last_sample: (now, 0),
            last_progress_at: now,
            max_idle_duration: Duration::ZERO,
        });
        for segment in segment_ids {
            self.queue.set_state(segment, SegmentState::InBatch(id));
        }
        self.last_groups[queue.to_index()] = group;
        if is_reserved {
            self.reservation_orders[usize::from(is_urgent)].reverse();
        }
        self.actions.push_back(RepairAction::StartBatch(BatchPlan {
            id,
            method,
            segments,
            slot: self.cluster.slot,
            class,
            is_rate_limited,
        }));
    }

    /// Returns the group and the queue of the next batch, and whether it is a reserved one.
    /// Demoted segments get one batch per pool, and the capacity that no other segment needs.
    fn select_group(&self) -> Option<(GroupId, ReadyQueue, bool)> {
        let find_group = |is_urgent, demotion, is_reserved| {
            let queue = ReadyQueue {
                is_urgent,
                demotion,
            };
            Some((self.find_least_busy_group(queue)?, queue, is_reserved))
        };
        let find_preferred = |is_urgent| {
            self.reservation_orders[usize::from(is_urgent)]
                .into_iter()
                .filter(|_| self.can_reserve_batch(is_urgent))
                .find_map(|demotion| find_group(is_urgent, Some(demotion), true))
                .or_else(|| find_group(is_urgent, None, false))
        };
        let count_batches = |pool| self.batches.get_usage(pool).batch_count;
        let find_stalled_urgent = || {
            find_group(true, Some(Demotion::GroupStalled), false)
                .filter(|_| count_batches(BatchPool::Urgent) < MAX_URGENT_BATCH_COUNT)
        };
        let find_demoted = |demotion| {
            [true, false]
                .into_iter()
                .find_map(|is_urgent| find_group(is_urgent, Some(demotion), false))
                .filter(|_| {
                    count_batches(BatchPool::Regular) < self.demoted_batch_limit
                        || (demotion == Demotion::GroupStalled && self.needs_priority_batch())
                })
        };
        find_preferred(true)
            .or_else(find_stalled_urgent)
            .or_else(|| find_preferred(false))
            .or_else(|| find_demoted(Demotion::GroupStalled))
            .or_else(|| {
                find_demoted(Demotion::SegmentFailed)
                    .filter(|_| !self.batches.has_unlimited_first_attempt())
            })
    }

    /// Returns the next group in the rotation of `queue` among those with the fewest batches.
    /// Otherwise a group with slow helpers would collect the batches, and set every group's rate.
    fn find_least_busy_group(&self, queue: ReadyQueue) -> Option<GroupId> {
        let list_groups = || {
            self.queue
                .list_rotation(self.last_groups[queue.to_index()], queue)
        };
        let count_batches = |group: &GroupId| self.batches.count_group_batches(*group);
        let idle_group = list_groups().find(|group| count_batches(group) == 0);
        idle_group.or_else(|| list_groups().min_by_key(count_batches))
    }

    pub(super) fn can_reserve_batch(&self, is_urgent: bool) -> bool {
        if is_urgent {
            let usage = self.batches.get_usage(BatchPool::Urgent);
            return usage.reserved_count == 0 && usage.batch_count < MAX_URGENT_BATCH_COUNT;
        }
        // The reserved batch must leave the capacity of two batches, which a copy requires.
        self.batches.get_usage(BatchPool::Regular).reserved_count == 0
            && self.config.max_in_flight.get() > 2
    }

    /// Returns the pool and the size limit of the next batch.
    fn find_capacity(&self, may_use_urgent_pool: bool) -> Option<(BatchPool, u64)> {
        let divisor = 2 * u64::from(self.config.max_in_flight.get());
        // Batches shrink with the remaining work, so that all of them end at about the same time.
        let mut max_size = MAX_SCHEDULED_SIZE.min(self.queue.get_active_bytes() / divisor);
        if may_use_urgent_pool
            && self.batches.get_usage(BatchPool::Urgent).batch_count < MAX_URGENT_BATCH_COUNT
        {
            return Some((BatchPool::Urgent, max_size));
        }
        // Each batch costs a seek at five disks and a flush (journal/hard-disks.md).
        if self.is_disk_slow {
            max_size = MAX_BATCH_SIZE
                .min(self.config.max_buffer_bytes / MIN_LONG_BATCH_COUNT)
                .max(max_size);
        }
        let max_size = max_size.min(self.config.max_buffer_bytes);
        let batch_count = self.batches.get_usage(BatchPool::Regular).batch_count;
        (batch_count < self.config.max_in_flight.get() as usize)
            .then_some((BatchPool::Regular, max_size))
    }

    /// Returns whether two more batches of `size` bytes would get their buffers at once. The first
    /// batch always starts.
    fn has_capacity_for_two(&self, size: u64) -> bool {
        let usage = self.batches.get_usage(BatchPool::Regular);
        usage.batch_count == 0
            || (usage.batch_count + 2 <= self.config.max_in_flight.get() as usize
                && usage.size + 2 * size <= self.config.max_buffer_bytes)
    }

    /// Returns `None` if the group's first ready segment has no source.
    fn select_contents(
        &self,
        group: GroupId,
        queue: ReadyQueue,
        max_size: u64,
        rng: &mut SmallRng,
        now: Instant,
    ) -> Option<BatchContents> {
        let sources = self.list_group_sources(group, now);
        let mut ready = self.queue.list_ready(group, queue);
        let QueuedSegment {
            segment,
            history,
            size,
            ..
        } = ready.next()?;
        let (mut segments, mut size) = (vec![*segment], *size);
        let Some(choice) =
            sources.select_source(segment, history, self.build_preferences(now), rng)
        else {
            let needs_search = history.needs_stripe_search();
            if !needs_search && history.incomplete_nodes.is_empty() {
                return None;
            }
            let sources = sources.list_stripe_sources(rng);
            return Some(BatchContents {
                method: if needs_search {
                    RepairMethod::StripeSearch(sources)
                } else {
                    RepairMethod::Stripes(sources)
                },
                omitted_slot: None,
                segments,
                // The stripes are copied into the record.
                size: 2 * size,
            });
        };
        for entry in ready.take(MAX_BATCH_ITEM_COUNT - 1) {
            if size + entry.size > max_size {
                break;
            }
            let rank = sources.rank_source(choice.source, &entry.segment, &entry.history);
            if rank.is_some_and(|rank| rank <= choice.rank) {
                segments.push(entry.segment);
                size += entry.size;
            }
        }
        Some(BatchContents {
            method: RepairMethod::WholeProjections(choice.source),
            omitted_slot: choice.omitted_slot,
            segments,
            size,
        })
    }
}
