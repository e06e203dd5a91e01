//! Bounds the work in progress, and refuses a tenant's requests if its queue is old and slow.

use crate::adaptive_limit::AdaptiveLimit;
use crate::{Overloaded, Tenant};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;
use tokio::time::Instant;

/// A tenant within this fraction of the capacity does not wait for others' requests to finish,
/// until the total reaches twice the capacity. No tenant counts for more than the capacity there.
const LIGHT_TENANT_DIVISOR: usize = 8;
/// A tenant is not refused while its waiting transfers need at most this long at its measured rate.
/// The shortest default timeout of a common SDK is 30 s.
const MAX_EXPECTED_WAIT: Duration = Duration::from_secs(25);
/// From this many waiters, which exceed the threads of any common client, the limit is lower.
const LONG_QUEUE_LENGTH: usize = 2048;
const MAX_LONG_QUEUE_WAIT: Duration = Duration::from_secs(5);
/// A request of the highest priority is refused at this multiple of the queue's limits.
const MAX_PRIORITY_FACTOR: f64 = 3.0;
/// A tenant that is refused while this many of its requests wait has more than a burst, or than one
/// client's threads. So has one that is refused after a signal of an overload. From then on a long
/// queue only delays it, so the queue is kept short.
const MIN_OVERFLOW_WAITING_COUNT: usize = 256;
/// Transfers can take so long that a full queue has fewer. They also overflow at this many refusals.
const MIN_OVERFLOW_REFUSAL_COUNT: usize = 256;
/// Such an overflow ends after this long without a refusal.
const OVERFLOW_DURATION: Duration = Duration::from_secs(2);
/// Meanwhile a request is refused if the oldest has waited this long, and half of the tenant's running
/// weight waits. That much replaces the requests that end together. Under a congested limit the oldest
/// is refused instead, and the newest starts first: a write that has waited fails if its key has changed.
const MAX_OVERFLOW_AGE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct QueueLimits {
    /// The total weight of the requests that run at once.
    pub capacity: usize,
    /// A request is refused if its tenant's oldest waiting request is older than this, unless the
    /// tenant's transfers progress fast enough for `MAX_EXPECTED_WAIT`.
    pub max_age: Duration,
    /// A tenant with fewer waiting requests is never refused. A client with a fixed number of
    /// threads has a queue that is old but does not grow.
    pub min_waiting_count: usize,
}

/// Starts the oldest request of the tenant with the least running weight, but see `MAX_OVERFLOW_AGE`.
/// Clones share the queue.
#[derive(Clone)]
pub struct FairQueue(Arc<Mutex<QueueState>>);

struct QueueState {
    limits: QueueLimits,
    /// `None` if the capacity is fixed.
    adaptive_limit: Option<AdaptiveLimit>,
    running_weight: usize,
    next_id: u64,
    /// The refused waiters whose permits still exist, each with the time that it waited.
    expired_waiters: BTreeMap<u64, Duration>,
    /// Only the tenants that have running weight or waiters.
    tenants: BTreeMap<Tenant, TenantState>,
}

#[derive(Default)]
struct TenantState {
    running_weight: usize,
    waiters: BTreeMap<u64, Waiter>,
    /// The sum of the waiters' sizes.
    waiting_size: u128,
    /// The sum of their weights.
    waiting_weight: usize,
    /// The last refusal of an overflow. See `MIN_OVERFLOW_WAITING_COUNT`.
    overflowed_at: Option<Instant>,
    /// Whether the last arrival met an overflow under a congested limit.
    starts_newest: bool,
    /// The last refusal, and the number of refusals since a pause of `OVERFLOW_DURATION`.
    refusals: Option<(Instant, usize)>,
    /// The bytes of all calls of `record_progress`.
    transferred_size: u64,
}

impl TenantState {
    /// Returns whether enough requests wait to replace the running ones that end together.
    fn has_enough_waiters(&self) -> bool {
        2 * self.waiting_weight >= self.running_weight
    }

    /// Refuses the waiters that are older than `MAX_OVERFLOW_AGE`, until an arrival may wait.
    fn expire_waiters(&mut self, expired_waiters: &mut BTreeMap<u64, Duration>, now: Instant) {
        while self.has_enough_waiters()
            && let Some((&id, oldest)) = self.waiters.first_key_value()
            && now - oldest.queued_at > MAX_OVERFLOW_AGE
        {
            expired_waiters.insert(id, now - oldest.queued_at);
            self.overflowed_at = Some(now);
            self.wake_waiter(id);
        }
    }

    fn wake_waiter(&mut self, id: u64) {
        if let Some(waker) = self.remove_waiter(id).and_then(|waiter| waiter.waker) {
            waker.wake();
        }
    }

    fn remove_waiter(&mut self, id: u64) -> Option<Waiter> {
        let waiter = self.waiters.remove(&id)?;
        self.waiting_size -= u128::from(waiter.size);
        self.waiting_weight -= waiter.weight;
        Some(waiter)
    }
}

struct Waiter {
    weight: usize,
    size: u64,
    /// The tenant's `transferred_size` at `queued_at`.
    initial_transferred_size: u64,
    queued_at: Instant,
    waker: Option<Waker>,
}

/// A request that waits or runs. Dropping it removes the request from the queue.
pub struct QueuePermit {
    queue: FairQueue,
    tenant: Tenant,
    id: u64,
    weight: usize,
    is_suspended: bool,
}

impl QueueState {
    fn check_age(&mut self, tenant: &Tenant, priority: u8, now: Instant) -> Result<(), Overloaded> {
        let Some(tenant) = self.tenants.get_mut(tenant) else {
            return Ok(());
        };
        let is_overflowing =
            (tenant.overflowed_at).is_some_and(|time| now - time < OVERFLOW_DURATION);
        let is_congested = (self.adaptive_limit.as_ref()).is_some_and(AdaptiveLimit::is_congested);
        tenant.starts_newest = is_overflowing && is_congested;
        if tenant.starts_newest {
            tenant.expire_waiters(&mut self.expired_waiters, now);
        }
        let Some((_, oldest)) = tenant.waiters.first_key_value() else {
            return Ok(());
        };
        let (age, waiting_count) = (now - oldest.queued_at, tenant.waiters.len());
        let exceeds_short_queue = is_overflowing
            && (age > MAX_OVERFLOW_AGE || tenant.starts_newest)
            && tenant.has_enough_waiters();

        let factor = 1.0 + (MAX_PRIORITY_FACTOR - 1.0) * f64::from(priority) / f64::from(u8::MAX);
        // Slow start must not refuse what the whole capacity would have admitted.
        let unproven_count =
            (self.adaptive_limit.as_ref()).map_or(0, AdaptiveLimit::get_unproven_weight);
        let min_waiting_count = self.limits.min_waiting_count + unproven_count;
        let transferred_size = tenant.transferred_size - oldest.initial_transferred_size;
        let max_wait = if waiting_count < LONG_QUEUE_LENGTH {
            MAX_EXPECTED_WAIT
        } else {
            MAX_LONG_QUEUE_WAIT
        };
        let exceeds_long_queue = waiting_count as f64 >= min_waiting_count as f64 * factor
            && age > self.limits.max_age.mul_f64(factor)
            && tenant.waiting_size as f64
                >= transferred_size as f64 * max_wait.div_duration_f64(age);
        if !exceeds_short_queue && !exceeds_long_queue {
            return Ok(());
        }
        let refusals = tenant
            .refusals
            .filter(|&(time, _)| now - time < OVERFLOW_DURATION);
        let refusal_count = refusals.map_or(1, |(_, count)| count + 1);
        tenant.refusals = Some((now, refusal_count));
        let has_transfer_overflow =
            transferred_size > 0 && refusal_count >= MIN_OVERFLOW_REFUSAL_COUNT;
        let has_write_overflow =
            self.adaptive_limit.is_some() && waiting_count >= MIN_OVERFLOW_WAITING_COUNT;
        if is_overflowing || is_congested || has_transfer_overflow || has_write_overflow {
            tenant.overflowed_at = Some(now);
        }
        Err(Overloaded::QueueAge { age })
    }

    fn get_capacity(&self) -> usize {
        (self.adaptive_limit.as_ref()).map_or(self.limits.capacity, AdaptiveLimit::get_limit)
    }

    fn record_demand(&mut self, now: Instant) {
        if let Some(limit) = &mut self.adaptive_limit {
            let waiting_weight: usize = self.tenants.values().map(|it| it.waiting_weight).sum();
            limit.record_demand(self.running_weight + waiting_weight, now);
        }
    }

    fn start_waiters(&mut self) {
        let capacity = self.get_capacity();
        loop {
            // Resumed requests can take one tenant beyond the capacity.
            let weights = self.tenants.values().map(|tenant| tenant.running_weight);
            let excess_weight: usize = weights.map(|weight| weight.saturating_sub(capacity)).sum();
            let candidates = self.tenants.values_mut().filter_map(|tenant| {
                let (&id, waiter) = if tenant.starts_newest {
                    tenant.waiters.last_key_value()?
                } else {
                    tenant.waiters.first_key_value()?
                };
                Some((id, waiter.weight, tenant))
            });
            let next = candidates.min_by_key(|(id, _, tenant)| (tenant.running_weight, *id));
            let Some((id, weight, tenant)) = next else {
                return;
            };
            let is_light = tenant.running_weight + weight <= capacity / LIGHT_TENANT_DIVISOR;
            let limit = if is_light {
                2 * capacity + excess_weight
            } else {
                capacity
            };
            // A lowered capacity can be less than one request's weight, and is exceeded by one request.
            let is_lowered = capacity < self.limits.capacity;
            if self.running_weight + if is_lowered { 1 } else { weight } > limit {
                return;
            }
            self.running_weight += weight;
            tenant.running_weight += weight;
            tenant.wake_waiter(id);
        }
    }
}

impl FairQueue {
    pub fn new(limits: QueueLimits) -> Self {
        Self(Arc::new(Mutex::new(QueueState {
            limits,
            adaptive_limit: None,
            running_weight: 0,
            next_id: 0,
            expired_waiters: BTreeMap::new(),
            tenants: BTreeMap::new(),
        })))
    }

    /// Creates a queue for work that can overload another process. Its capacity starts at
    /// `initial_capacity`, and grows with each reply. A tenant's queue is kept short once it has overflowed.
    pub fn new_adaptive(limits: QueueLimits, initial_capacity: usize) -> Self {
        let queue = Self::new(limits);
        queue.0.lock().adaptive_limit = Some(AdaptiveLimit::new(initial_capacity, limits.capacity));
        queue
    }

    /// Returns the error that `try_admit` would return.
    pub fn check_age(&self, tenant: &Tenant, now: Instant) -> Result<(), Overloaded> {
        self.0.lock().check_age(tenant, 0, now)
    }

    /// Lowers an adaptive capacity, not below `min_capacity`, because the running requests overloaded
    /// another process at `time`. That makes requests wait, and by itself refuses none.
    pub fn record_overload(&self, min_capacity: usize, time: Instant) {
        let state = &mut *self.0.lock();
        if let Some(limit) = &mut state.adaptive_limit {
            limit.record_overload(min_capacity, state.running_weight, time);
        }
    }

    /// Raises an adaptive capacity as the end of a request of weight 1 does, because the other process
    /// has answered one that still runs.
    pub fn record_reply(&self) {
        let state = &mut *self.0.lock();
        if let Some(limit) = &mut state.adaptive_limit {
            limit.record_reply(1, state.running_weight);
        }
        state.start_waiters();
    }

    pub fn get_capacity(&self) -> usize {
        self.0.lock().get_capacity()
    }

    /// Like `try_admit` with the weight 1. A higher `priority` is refused only by an older and longer
    /// queue, so queues with a similar load refuse the same requests.
    pub fn try_admit_with_priority(
        &self,
        tenant: &Tenant,
        priority: u8,
        now: Instant,
    ) -> Result<QueuePermit, Overloaded> {
        self.enqueue_request(tenant, priority, 1, 0, now)
    }

    /// Queues a request, which may run once `QueuePermit::wait_for_start` returns. `weight` is
    /// clamped to `1..=capacity`. `Tenant::Internal` is never refused.
    pub fn try_admit(
        &self,
        tenant: &Tenant,
        weight: usize,
        now: Instant,
    ) -> Result<QueuePermit, Overloaded> {
        self.try_admit_transfer(tenant, weight, 0, now)
    }

    /// Like `try_admit`, for a request that will pass `size` bytes to `record_progress`.
    pub fn try_admit_transfer(
        &self,
        tenant: &Tenant,
        weight: usize,
        size: u64,
        now: Instant,
    ) -> Result<QueuePermit, Overloaded> {
        self.enqueue_request(tenant, 0, weight, size, now)
    }

    fn enqueue_request(
        &self,
        tenant: &Tenant,
        priority: u8,
        weight: usize,
        size: u64,
        now: Instant,
    ) -> Result<QueuePermit, Overloaded> {
        let mut state = self.0.lock();
        if *tenant != Tenant::Internal {
            state.check_age(tenant, priority, now)?;
        }
        let (id, weight) = (state.next_id, weight.clamp(1, state.limits.capacity));
        state.next_id += 1;
        let tenant_state = state.tenants.entry(tenant.clone()).or_default();
        let waiter = Waiter {
            weight,
            size,
            initial_transferred_size: tenant_state.transferred_size,
            queued_at: now,
            waker: None,
        };
        tenant_state.waiting_size += u128::from(size);
        tenant_state.waiting_weight += weight;
        tenant_state.waiters.insert(id, waiter);
        state.record_demand(now);
        state.start_waiters();
        Ok(QueuePermit {
            queue: self.clone(),
            tenant: tenant.clone(),
            id,
            weight,
            is_suspended: false,
        })
    }
}

impl QueuePermit {
    pub fn has_started(&self) -> bool {
        self.poll_start(None) == Poll::Ready(Ok(()))
    }

    /// Returns whether requests of this permit's tenant are waiting to start.
    pub fn has_tenant_waiters(&self) -> bool {
        let state = self.queue.0.lock();
        state
            .tenants
            .get(&self.tenant)
            .is_some_and(|tenant| !tenant.waiters.is_empty())
    }

    /// Adds to the tenant's measured rate, unless the request is suspended.
    pub fn record_progress(&self, byte_count: usize) {
        if !self.is_suspended
            && let Some(tenant) = self.queue.0.lock().tenants.get_mut(&self.tenant)
        {
            tenant.transferred_size += byte_count as u64;
        }
    }

    /// Cancel-safe. The caller must set a timeout. Fails only in an adaptive queue.
    pub async fn wait_for_start(&self) -> Result<(), Overloaded> {
        poll_fn(|context| self.poll_start(Some(context.waker()))).await
    }

    fn poll_start(&self, waker: Option<&Waker>) -> Poll<Result<(), Overloaded>> {
        let mut state = self.queue.0.lock();
        if let Some(&age) = state.expired_waiters.get(&self.id) {
            return Poll::Ready(Err(Overloaded::QueueAge { age }));
        }
        let tenant = state.tenants.get_mut(&self.tenant);
        let Some(waiter) = tenant.and_then(|tenant| tenant.waiters.get_mut(&self.id)) else {
            return Poll::Ready(Ok(()));
        };
        if let Some(waker) = waker {
            waiter.waker = Some(waker.clone());
        }
        Poll::Pending
    }

    /// A suspended request, such as one that waits for its client, has no weight. Resuming never
    /// waits: it delays the requests that have not started. Call only after the start.
    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.update_weight(is_suspended, false);
    }

    fn update_weight(&mut self, is_suspended: bool, has_ended: bool) {
        if std::mem::replace(&mut self.is_suspended, is_suspended) == is_suspended {
            return;
        }
        let state = &mut *self.queue.0.lock();
        if state.expired_waiters.remove(&self.id).is_some() {
            return;
        }
        let tenant = state.tenants.entry(self.tenant.clone()).or_default();
        if !is_suspended {
            tenant.running_weight += self.weight;
            state.running_weight += self.weight;
            return;
        }
        if tenant.remove_waiter(self.id).is_none() {
            tenant.running_weight -= self.weight;
            state.running_weight -= self.weight;
            if let Some(limit) = state.adaptive_limit.as_mut().filter(|_| has_ended) {
                limit.record_reply(self.weight, state.running_weight);
            }
        }
        if tenant.running_weight == 0 && tenant.waiters.is_empty() {
            state.tenants.remove(&self.tenant);
        }
        state.start_waiters();
    }
}

impl Drop for QueuePermit {
    fn drop(&mut self) {
        self.update_weight(true, true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::build_tenant;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::collections::VecDeque;

    const LIMITS: QueueLimits = QueueLimits {
        capacity: 16,
        max_age: Duration::from_millis(250),
        min_waiting_count: 4,
    };

    fn admit_requests(
        queue: &FairQueue,
        tenant_index: usize,
        count: usize,
        now: Instant,
    ) -> Vec<QueuePermit> {
        let admit_request = |_| {
            queue
                .try_admit(&build_tenant(tenant_index), 1, now)
                .unwrap()
        };
        (0..count).map(admit_request).collect()
    }

    fn count_started(permits: &[QueuePermit]) -> usize {
        permits.iter().filter(|permit| permit.has_started()).count()
    }

    #[test]
    fn only_the_tenant_with_an_old_and_long_queue_is_refused() {
        let (queue, start) = (FairQueue::new(LIMITS), Instant::now());
        let (tenant, later) = (build_tenant(0), start + 2 * LIMITS.max_age);
        let mut permits = admit_requests(&queue, 0, 19, start);
        assert_eq!(count_started(&permits), 16);
        permits.extend(admit_requests(&queue, 0, 1, later));
        assert_eq!(queue.check_age(&tenant, start + LIMITS.max_age), Ok(()));
        let age = later - start;
        let refusal = queue.try_admit(&tenant, 1, later).err();
        assert_eq!(refusal, Some(Overloaded::QueueAge { age }));
        assert_eq!(count_started(&admit_requests(&queue, 1, 3, later)), 2);
        permits.remove(0);
        assert_eq!(queue.check_age(&tenant, later), Ok(()));
    }

    #[test]
    fn old_queue_admits_the_transfers_that_its_rate_can_start_within_the_expected_wait() {
        const SIZE: u64 = 1000;
        for (progress_size, is_suspended, expected_count) in [
            (0, false, LIMITS.min_waiting_count),
            (2000, false, 50),
            (20_000, false, 500),
            (20_000, true, LIMITS.min_waiting_count),
        ] {
            let (queue, tenant, start) = (FairQueue::new(LIMITS), build_tenant(0), Instant::now());
            let admit_transfer = |now| queue.try_admit_transfer(&tenant, 1, SIZE, now).ok();
            let mut permits = admit_requests(&queue, 0, LIMITS.capacity, start);
            // Progress before the oldest waiter's arrival does not count.
            permits[1].record_progress(1 << 30);
            permits.extend([start; 2].map(admit_transfer).into_iter().flatten());
            permits[0].set_suspended(is_suspended);
            permits[0].record_progress(progress_size);
            let later = start + Duration::from_secs(1);
            permits.extend(std::iter::from_fn(|| admit_transfer(later)).take(1000));
            assert_eq!(permits.len() - count_started(&permits), expected_count);
            permits.pop();
            assert_eq!(queue.check_age(&tenant, later), Ok(()));
        }
    }

    /// Offers `count_arrivals(unfinished_count)` transfers in each tick of 100 ms for a minute, of
    /// which `service_count` end in a tick. Returns the refusals and the final number of waiters.
    fn run_transfers(
        service_count: usize,
        count_arrivals: impl Fn(usize) -> usize,
    ) -> (usize, usize) {
        const SIZE: usize = 1 << 20;
        let limits = QueueLimits {
            capacity: 64,
            ..LIMITS
        };
        let (queue, tenant, start) = (FairQueue::new(limits), build_tenant(0), Instant::now());
        let (mut permits, mut refusal_count) = (VecDeque::new(), 0);
        for tick in 0..600 {
            let now = start + Duration::from_millis(100) * tick;
            for _ in 0..count_arrivals(permits.len()) {
                match queue.try_admit_transfer(&tenant, 1, SIZE as u64, now) {
                    Ok(permit) => permits.push_back(permit),
                    Err(_) => refusal_count += 1,
                }
            }
            for permit in permits.drain(..service_count) {
                permit.record_progress(SIZE);
            }
        }
        (refusal_count, permits.len().saturating_sub(limits.capacity))
    }

    #[test]
    fn lasting_overload_of_transfers_has_a_short_queue_and_fixed_threads_have_no_refusal() {
        for (service_count, thread_count) in [(1, 256), (6, 1280), (50, 1280)] {
            let (_, waiting_count) = run_transfers(service_count, |_| 5 * service_count);
            assert!(
                waiting_count <= 32 + 10 * service_count,
                "waiting_count={waiting_count}"
            );
            let (refusal_count, _) = run_transfers(service_count, |count| thread_count - count);
            assert_eq!(refusal_count, 0, "thread_count={thread_count}");
        }
        // 25 s of these transfers are more than a gateway has connections.
        let count_arrivals = |count| 250.min(6000 - count);
        assert!(run_transfers(50, count_arrivals).1 <= 500);
    }

    #[test]
    fn free_capacity_goes_to_the_tenant_that_runs_least() {
        let (queue, now) = (FairQueue::new(LIMITS), Instant::now());
        let mut first = admit_requests(&queue, 0, 100, now);
        let second = admit_requests(&queue, 1, 100, now);
        first.drain(..40);
        assert_eq!((count_started(&first), count_started(&second)), (8, 8));
        assert_eq!(count_started(&first[..8]), 8);
    }

    #[test]
    fn suspended_requests_leave_their_capacity_to_others() {
        let (queue, now) = (FairQueue::new(LIMITS), Instant::now());
        let mut permits = admit_requests(&queue, 0, 20, now);
        for is_suspended in [true, false] {
            for permit in &mut permits[..2] {
                permit.set_suspended(is_suspended);
            }
            assert_eq!(count_started(&permits), 18);
        }
        permits.drain(..2);
        assert_eq!(count_started(&permits), 16);
    }

    #[test]
    fn resumed_requests_of_one_tenant_do_not_block_a_light_tenant() {
        let (queue, now) = (FairQueue::new(LIMITS), Instant::now());
        let mut permits = admit_requests(&queue, 0, 100, now);
        for is_suspended in [true, false] {
            for permit in &mut permits {
                permit.set_suspended(is_suspended);
            }
        }
        assert_eq!(count_started(&admit_requests(&queue, 1, 3, now)), 2);
        assert_eq!(count_started(&admit_requests(&queue, 0, 1, now)), 0);
    }

    #[test]
    fn overload_lowers_the_capacity_until_requests_end_and_refuses_no_short_queue() {
        let (queue, now) = (FairQueue::new_adaptive(LIMITS, usize::MAX), Instant::now());
        let mut permits = admit_requests(&queue, 0, 10, now);
        queue.record_overload(2, now);
        permits.extend(admit_requests(&queue, 0, 100, now));
        permits.drain(..4);
        assert_eq!((queue.get_capacity(), count_started(&permits)), (8, 8));
        permits.drain(..80);
        assert_eq!(count_started(&permits), LIMITS.capacity);
        queue.record_overload(2, now);
        assert_eq!(queue.get_capacity(), LIMITS.capacity);
    }

    const WRITE_LIMITS: QueueLimits = QueueLimits {
        capacity: 512,
        max_age: Duration::from_millis(50),
        min_waiting_count: 256,
    };

    #[test]
    fn slow_start_admits_as_many_requests_in_a_stall_as_the_whole_capacity() {
        let (queue, start) = (FairQueue::new_adaptive(WRITE_LIMITS, 32), Instant::now());
        let admit_request = |index| {
            let now = start + Duration::from_millis(10) * index;
            queue.try_admit(&build_tenant(0), 1, now).ok()
        };
        let permits = Vec::from_iter((0..1000).map_while(admit_request));
        assert_eq!((permits.len(), count_started(&permits)), (512 + 256, 32));
        (0..100).for_each(|_| queue.record_reply());
        assert_eq!(count_started(&permits), 132);
    }

    #[test]
    fn heavy_requests_of_one_tenant_leave_another_its_share_of_a_lowered_capacity() {
        let (queue, now) = (FairQueue::new_adaptive(WRITE_LIMITS, 512), Instant::now());
        let admit_heavy = |_| queue.try_admit(&build_tenant(0), 64, now).unwrap();
        let mut heavy = Vec::from_iter((0..20).map(admit_heavy));
        assert_eq!(count_started(&heavy), 8);
        queue.record_overload(8, now);
        assert_eq!(count_started(&admit_requests(&queue, 1, 100, now)), 54);
        heavy.drain(..8);
        queue.record_overload(8, now + Duration::from_secs(1));
        heavy.drain(..11);
        assert_eq!(count_started(&heavy), 1);
    }

    /// Offers `arrival_count` requests per step of 10 ms to a server that ends one per step, and keeps
    /// the limit at 100. Returns the longest waits in steps after the first 5 s: for a start, and for a refusal.
    fn run_open_loop(arrival_count: usize) -> [u32; 2] {
        const LIMIT: usize = 100;
        let (queue, start) = (FairQueue::new_adaptive(WRITE_LIMITS, LIMIT), Instant::now());
        let mut running = VecDeque::from(admit_requests(&queue, 0, LIMIT, start));
        let (mut waiting, mut max_waits) = (Vec::new(), [0; 2]);
        for step in 0..2000 {
            let now = start + Duration::from_millis(10) * step;
            queue.record_overload(LIMIT, now);
            let arrivals =
                (0..arrival_count).flat_map(|_| queue.try_admit(&build_tenant(0), 1, now));
            waiting.extend(arrivals.map(|permit| (step, permit)));
            running.pop_front();
            for (arrival_step, permit) in std::mem::take(&mut waiting) {
                let Poll::Ready(result) = permit.poll_start(None) else {
                    waiting.push((arrival_step, permit));
                    continue;
                };
                if step >= 500 {
                    let max_wait = &mut max_waits[usize::from(result.is_err())];
                    *max_wait = (step - arrival_step).max(*max_wait);
                }
                running.extend(result.ok().map(|()| permit));
            }
            assert!(running.len() >= LIMIT, "step={step}");
        }
        drop((running, waiting));
        let state = queue.0.lock();
        assert!(state.tenants.is_empty() && state.expired_waiters.is_empty());
        max_waits
    }

    /// A write that waits for over 200 ms is refused after its upload if its key has changed.
    #[test]
    fn congested_queue_that_has_overflowed_starts_no_old_request_and_keeps_the_server_busy() {
        for arrival_count in [2, 5, 20] {
            let [start_wait, refusal_wait] = run_open_loop(arrival_count);
            assert!(start_wait <= 10, "start_wait={start_wait}");
            assert!(refusal_wait <= 60, "refusal_wait={refusal_wait}");
        }
    }

    #[test]
    fn overflow_without_congestion_refuses_no_waiter_and_keeps_their_order() {
        let (queue, start) = (FairQueue::new_adaptive(WRITE_LIMITS, 32), Instant::now());
        let mut permits = VecDeque::from(admit_requests(&queue, 0, 768, start));
        for second in 1..4 {
            let now = start + Duration::from_secs(second);
            assert!(queue.check_age(&build_tenant(0), now).is_err());
        }
        while let Some(permit) = permits.pop_front() {
            assert!(permit.has_started());
        }
    }

    #[test]
    fn client_with_256_threads_is_never_refused_and_an_overflow_ends() {
        let (queue, start) = (FairQueue::new_adaptive(WRITE_LIMITS, 8), Instant::now());
        let (tenant, step) = (build_tenant(0), Duration::from_millis(100));
        queue.record_overload(8, start);
        let mut permits = VecDeque::from(admit_requests(&queue, 0, 300, start));
        assert!(queue.check_age(&tenant, start + step).is_err());
        permits.truncate(256);
        queue.check_age(&tenant, start + 2 * step).unwrap();
        permits.retain(|permit| !matches!(permit.poll_start(None), Poll::Ready(Err(_))));
        assert_eq!(permits.len(), 8 + 3);
        for index in 0..1000 {
            let now = start + OVERFLOW_DURATION + step * (2 + index);
            queue.record_overload(8, now);
            assert!(permits.pop_front().unwrap().has_started());
            permits.extend(admit_requests(&queue, 0, 256 - permits.len(), now));
        }
    }

    /// Five times the capacity arrives at six queues, each of which finishes a request at random.
    #[test]
    fn overloaded_queues_admit_the_same_requests() {
        const STEP_COUNT: u32 = 50_000;
        let limits = QueueLimits {
            capacity: 256,
            min_waiting_count: 256,
            ..LIMITS
        };
        let mut queues = [(); 6].map(|()| (FairQueue::new(limits), VecDeque::new()));
        let (mut random, tenant, start) =
            (StdRng::seed_from_u64(1), build_tenant(0), Instant::now());
        let mut quorum_count = 0;
        for step in 0..STEP_COUNT {
            let (now, priority) = (start + Duration::from_millis(step.into()), random.random());
            let mut admitted_count = 0;
            for (queue, permits) in &mut queues {
                if random.random_bool(0.2) {
                    permits.pop_front();
                }
                if let Ok(permit) = queue.try_admit_with_priority(&tenant, priority, now) {
                    permits.push_back(permit);
                    admitted_count += 1;
                }
            }
            quorum_count += u32::from(admitted_count >= 5);
        }
        assert!(
            quorum_count > STEP_COUNT / 5 * 9 / 10,
            "quorum_count={quorum_count}"
        );
    }

    #[tokio::test]
    async fn release_wakes_the_next_waiter() {
        let (queue, now) = (FairQueue::new(LIMITS), Instant::now());
        let running = queue.try_admit(&Tenant::Internal, usize::MAX, now).unwrap();
        let waiting = queue.try_admit(&Tenant::Internal, 1, now).unwrap();
        let task = tokio::spawn(async move { waiting.wait_for_start().await });
        tokio::task::yield_now().await;
        assert!(!task.is_finished());
        drop(running);
        task.await.unwrap().unwrap();
    }

    #[test]
    fn random_arrivals_and_cancellations_keep_the_bound_and_leak_nothing() {
        let (queue, now) = (FairQueue::new(LIMITS), Instant::now());
        let (mut random, mut permits) = (StdRng::seed_from_u64(1), Vec::new());
        for _ in 0..20_000 {
            if permits.len() < random.random_range(1..80) {
                let tenant = build_tenant(random.random_range(0..20));
                permits.extend(queue.try_admit(&tenant, random.random_range(1..4), now));
            } else {
                permits.swap_remove(random.random_range(0..permits.len()));
            }
            let started = permits.iter().filter(|permit| permit.has_started());
            let weight: usize = started.map(|permit| permit.weight).sum();
            assert!(weight <= 2 * LIMITS.capacity);
            assert!(weight + 3 > LIMITS.capacity || count_started(&permits) == permits.len());
        }
        permits.clear();
        let state = queue.0.lock();
        assert_eq!((state.running_weight, state.tenants.len()), (0, 0));
    }
}
