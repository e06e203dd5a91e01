//! Decides which request the device gets next. It performs no I/O and reads no clock.
//!
//! A device serves its own queue in any order, so requests of a lower class wait here instead. The
//! numbers behind each rule are in journal/disk-scheduler.md.

mod pacer;
mod priority_share;
mod speed_estimator;
#[cfg(test)]
mod tests;
mod upload_window;

use crate::backend::{Job, Request};
use coravel_types::WorkClass;
use pacer::Pacer;
use priority_share::PriorityShare;
use speed_estimator::SpeedEstimator;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use upload_window::UploadWindow;

/// A request costs one unit for each started multiple of this size, and at least one.
const COST_UNIT_SIZE: u64 = crate::BACKGROUND_REQUEST_SIZE;
/// A repair's flush waits until its class is idle, or has started transfers of this cost.
const MAX_FLUSH_DELAY_COST: u64 = 32;
/// After a faster flush, the next is not worth delaying.
const MIN_SLOW_FLUSH_TIME: Duration = Duration::from_micros(100);
/// The device time of the background requests that a read may find ahead of it.
const BACKGROUND_TIME_BUDGET: Duration = Duration::from_millis(6);
/// Cancelled reads leave a queue, with their buffers, whenever its length is a multiple of this.
const CANCELLATION_CHECK_INTERVAL: usize = 64;
const MAX_DEPTH: usize = 8;
/// By class: the most requests at the device.
const MAX_RUNNING_COUNTS: [usize; WorkClass::ALL.len()] = [32, 8, 2 * MAX_DEPTH, 2 * MAX_DEPTH, 2];
/// By class: a waiting request starts once higher classes have started this many times its cost.
const SHARE_DIVISORS: [Option<u64>; WorkClass::ALL.len()] =
    [None, Some(4), None, Some(32), Some(32)];
/// The pacer and the upload window protect reads, so they apply only this long after one.
const READ_INTERVAL: Duration = Duration::from_secs(10);
/// A request has stalled if it took this much longer than twice the work that the device had.
const STALL_MARGIN: Duration = Duration::from_millis(30);

/// Returns the largest size of the requests into which a transfer of `class` is split.
pub(crate) fn get_max_request_size(class: WorkClass) -> u64 {
    match class {
        WorkClass::Read => u64::MAX,
        WorkClass::Upload => 8 * COST_UNIT_SIZE,
        WorkClass::PriorityRepair | WorkClass::Repair | WorkClass::Maintenance => COST_UNIT_SIZE,
    }
}

/// A request that has left the queue. It must be passed to `complete_request`.
pub(crate) struct DispatchedRequest {
    pub class: WorkClass,
    /// The request must not reach the device earlier.
    pub start_time: Option<Instant>,
    request: Request,
    /// `Scheduler::completed_cost` when it left the queue.
    completed_cost: u64,
    /// For a transfer of an upload: the bytes of those that ran when it started, with its own.
    concurrent_upload_size: Option<u64>,
    dequeued_at: Instant,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SchedulerStatus {
    pub queued_counts: [usize; WorkClass::ALL.len()],
    pub depth: usize,
    /// See `Disk::is_slow`.
    pub is_slow: bool,
    pub paced_requests_per_second: Option<f64>,
    /// See `Disk::get_stall_duration`.
    pub stall_duration: Duration,
}

#[derive(Default)]
struct ClassQueue {
    jobs: VecDeque<Job>,
    running_count: usize,
    running_flush_count: usize,
    /// The cost that higher classes have started while this one was waiting.
    overtaken_cost: u64,
    delayed_flushes: Vec<Job>,
    /// The cost of the transfers that have started since the first of `delayed_flushes` arrived.
    flush_delay_cost: u64,
}

impl ClassQueue {
    fn insert_before_transfers(&mut self, job: Job) {
        let is_not_transfer = |job: &&Job| job.request.get_transfer().is_none();
        let index = self.jobs.iter().take_while(is_not_transfer).count();
        self.jobs.insert(index, job);
    }

    fn release_due_flushes(&mut self) {
        let is_idle = self.running_count == 0 && self.jobs.is_empty();
        if is_idle || self.flush_delay_cost >= MAX_FLUSH_DELAY_COST {
            self.flush_delay_cost = 0;
            for job in std::mem::take(&mut self.delayed_flushes) {
                self.insert_before_transfers(job);
            }
        }
    }

    fn get_queued_count(&self) -> usize {
        self.jobs.len() + self.delayed_flushes.len()
    }

    fn is_active(&self) -> bool {
        self.running_count + self.get_queued_count() > 0
    }
}

pub(crate) struct Scheduler {
    queues: [ClassQueue; WorkClass::ALL.len()],
    started_cost: u64,
    completed_cost: u64,
    /// An estimate of the median device time of one unit of cost.
    unit_time: Duration,
    speed_estimator: SpeedEstimator,
    was_last_flush_slow: bool,
    pacer: Pacer,
    upload_window: UploadWindow,
    priority_share: PriorityShare,
    last_read_at: Option<Instant>,
    /// When each running request that is not a read left the queue, oldest first.
    change_start_times: Vec<Instant>,
    /// While a request runs: the last completion, or the end of the last idle period.
    last_progress_at: Option<Instant>,
}

impl Default for Scheduler {
    fn default() -> Self {
        Self {
            queues: Default::default(),
            started_cost: 0,
            completed_cost: 0,
            unit_time: BACKGROUND_TIME_BUDGET,
            speed_estimator: SpeedEstimator::default(),
            was_last_flush_slow: false,
            pacer: Pacer::default(),
            upload_window: UploadWindow::default(),
            priority_share: PriorityShare::default(),
            last_read_at: None,
            change_start_times: Vec::new(),
            last_progress_at: None,
        }
    }
}

impl Scheduler {
    /// Flushes and metadata operations precede the transfers of their class, because they finish
    /// commits that other requests wait for. Slow flushes of repairs instead wait for each other
    /// and start together, so that they share one commit of the file system's journal.
    pub fn push_job(&mut self, class: WorkClass, job: Job) {
        let is_delayed = self.is_delayed_flush(class, job.request);
        let queue = &mut self.queues[class as usize];
        if queue.jobs.len().is_multiple_of(CANCELLATION_CHECK_INTERVAL) {
            queue.jobs.retain(|job| !job.is_cancelled_read());
        }
        match job.request {
            _ if is_delayed => queue.delayed_flushes.push(job),
            Request::Read(_) | Request::Write(_) => queue.jobs.push_back(job),
            Request::Flush | Request::Metadata => queue.insert_before_transfers(job),
        }
    }

    /// Returns the next job that may run one step. Call it after every other method until it
    /// returns `None`.
    pub fn pop_job(&mut self, now: Instant) -> Option<(DispatchedRequest, Job)> {
        // On a saturated disk, each cancelled read would use one turn of its class's share.
        for queue in &mut self.queues {
            while queue.jobs.front().is_some_and(Job::is_cancelled_read) {
                queue.jobs.pop_front();
            }
        }
        self.queues
            .iter_mut()
            .for_each(ClassQueue::release_due_flushes);
        let (class, max_size) = self.select_class(now)?;
        let queue = &mut self.queues[class as usize];
        let mut job = queue.jobs.pop_front()?;
        let mut concurrent_upload_size = None;
        if let Request::Read(transfer) | Request::Write(transfer) = &mut job.request {
            transfer.size = transfer.size.min(max_size);
            concurrent_upload_size = (class == WorkClass::Upload)
                .then(|| self.upload_window.start_transfer(transfer.size));
        }
        queue.running_count += 1;
        queue.running_flush_count += usize::from(matches!(job.request, Request::Flush));
        queue.overtaken_cost = 0;
        let cost = get_cost(job.request);
        if !queue.delayed_flushes.is_empty() && job.request.get_transfer().is_some() {
            queue.flush_delay_cost += cost;
        }
        self.started_cost += cost;
        for lower_queue in &mut self.queues[class as usize + 1..] {
            if !lower_queue.jobs.is_empty() {
                lower_queue.overtaken_cost += cost;
            }
        }
        if class == WorkClass::PriorityRepair {
            self.priority_share.record_start(now);
        }
        let start_time = match (class, job.request) {
            (_, Request::Metadata | Request::Flush)
            | (WorkClass::Upload | WorkClass::PriorityRepair, _) => None,
            (WorkClass::Read, _) => {
                self.last_read_at = Some(now);
                None
            }
            (WorkClass::Repair | WorkClass::Maintenance, _) => {
                self.pacer.record_request(now);
                let has_recent_read = self.has_recent_read(now);
                has_recent_read
                    .then(|| self.pacer.reserve_start_time(now))
                    .flatten()
            }
        };
        self.last_progress_at.get_or_insert(now);
        if !matches!(job.request, Request::Read(_)) {
            self.change_start_times.push(now);
        }
        let ticket = DispatchedRequest {
            class,
            start_time,
            request: job.request,
            completed_cost: self.completed_cost,
            concurrent_upload_size,
            dequeued_at: now,
        };
        Some((ticket, job))
    }

    /// `device_time` is how long the request waited for the device. `remainder` is the job if it has
    /// more steps; it stays first in its class, so that one transfer ends before the next starts.
    pub fn complete_request(
        &mut self,
        ticket: DispatchedRequest,
        device_time: Duration,
        remainder: Option<Job>,
        now: Instant,
    ) {
        self.update_priority_share(ticket.class, now);
        let queue = &mut self.queues[ticket.class as usize];
        queue.running_count -= 1;
        if matches!(ticket.request, Request::Flush) {
            queue.running_flush_count -= 1;
            self.was_last_flush_slow = device_time >= MIN_SLOW_FLUSH_TIME;
        }
        match remainder {
            Some(job) if self.is_delayed_flush(ticket.class, job.request) => {
                self.push_job(ticket.class, job)
            }
            Some(job) => self.queues[ticket.class as usize].jobs.push_front(job),
            None => {}
        }
        let cost = get_cost(ticket.request);
        self.completed_cost += cost;
        let is_running = self.queues.iter().any(|queue| queue.running_count > 0);
        self.last_progress_at = is_running.then_some(now);
        let mut start_times = self.change_start_times.iter();
        if !matches!(ticket.request, Request::Read(_))
            && let Some(index) = start_times.position(|time| *time == ticket.dequeued_at)
        {
            self.change_start_times.remove(index);
        }
        let Some(transfer) = ticket.request.get_transfer() else {
            return;
        };
        self.speed_estimator.record_transfer(transfer, device_time);
        if let Some(concurrent_size) = ticket.concurrent_upload_size {
            self.upload_window
                .complete_transfer(transfer.size, concurrent_size, device_time);
        }
        let concurrent_cost = self.started_cost - ticket.completed_cost;
        let max_time = self.unit_time.mul_f64(2.0 * concurrent_cost as f64) + STALL_MARGIN;
        // A limited volume is fast between its stalls. On a device that is slow throughout, a read
        // waits for only one background request, so pacing would gain it nothing.
        if device_time > max_time && self.get_depth() > 1 {
            self.pacer.record_stall(ticket.class, device_time, now);
        }
        // Equal steps up and down settle where half of the samples are on each side.
        let is_slower = device_time.div_f64(cost as f64) > self.unit_time;
        let unit_time = self
            .unit_time
            .mul_f64(if is_slower { 9.0 / 8.0 } else { 8.0 / 9.0 });
        self.unit_time = unit_time.max(Duration::from_micros(100));
    }

    pub fn is_queue_empty(&self) -> bool {
        self.queues
            .iter()
            .all(|queue| queue.get_queued_count() == 0)
    }

    pub fn get_status(&self, now: Instant) -> SchedulerStatus {
        let waits = self.change_start_times.first().into_iter();
        let waiting_since = waits.chain(&self.last_progress_at).min();
        SchedulerStatus {
            stall_duration: waiting_since.map_or(Duration::ZERO, |time| now - *time),
            queued_counts: self.queues.each_ref().map(ClassQueue::get_queued_count),
            depth: self.get_depth(),
            is_slow: self.speed_estimator.is_slow(),
            paced_requests_per_second: self
                .pacer
                .get_rate_limit(now)
                .filter(|_| self.has_recent_read(now)),
        }
    }

    /// Returns the number of running requests at which a lower class waits: 1 on a spinning disk,
    /// where a second request only adds seeks.
    fn get_depth(&self) -> usize {
        (BACKGROUND_TIME_BUDGET.div_duration_f64(self.unit_time) as usize).clamp(1, MAX_DEPTH)
    }

    fn has_recent_read(&self, now: Instant) -> bool {
        self.last_read_at
            .is_some_and(|time| now - time < READ_INTERVAL)
    }

    /// Returns the class whose first job starts next, and the most bytes that it may transfer.
    fn select_class(&self, now: Instant) -> Option<(WorkClass, u64)> {
        let priority_queue = &self.queues[WorkClass::PriorityRepair as usize];
        if self.priority_share.has_turn()
            && !priority_queue.jobs.is_empty()
            && priority_queue.running_count < self.get_depth()
        {
            return Some((WorkClass::PriorityRepair, u64::MAX));
        }
        if self.priority_share.is_exclusive(now) && priority_queue.running_count > 0 {
            let can_join_flush =
                !priority_queue.jobs.is_empty() && self.can_join_flush(WorkClass::PriorityRepair);
            return can_join_flush.then_some((WorkClass::PriorityRepair, u64::MAX));
        }
        let waiting_classes = WorkClass::ALL.into_iter().filter(|class| {
            let queue = &self.queues[*class as usize];
            !queue.jobs.is_empty() && queue.running_count < MAX_RUNNING_COUNTS[*class as usize]
        });
        let find_class = |is_eligible: fn(&Self, WorkClass) -> bool| {
            let class = waiting_classes
                .clone()
                .find(|class| is_eligible(self, *class))?;
            Some((class, u64::MAX))
        };
        find_class(Self::is_share_due)
            .or_else(|| {
                let mut classes = waiting_classes.clone();
                classes.find_map(|class| Some((class, self.get_free_size(class, now)?)))
            })
            .or_else(|| find_class(Self::can_join_flush))
    }

    /// Returns how many bytes of the first job of `class` the device has room for, if it may start.
    fn get_free_size(&self, class: WorkClass, now: Instant) -> Option<u64> {
        if !self.has_free_depth(class) {
            return None;
        }
        match self.queues[class as usize].jobs[0].request.get_transfer() {
            Some(transfer) if class == WorkClass::Upload && self.has_recent_read(now) => {
                self.upload_window.get_permitted_size(transfer.size)
            }
            _ => Some(u64::MAX),
        }
    }

    /// Charges the time since the last completion to `class`, whose request completes `now`.
    fn update_priority_share(&mut self, class: WorkClass, now: Instant) {
        let time = self
            .last_progress_at
            .map_or(Duration::ZERO, |time| now - time);
        let is_active = |class: WorkClass| self.queues[class as usize].is_active();
        let is_contended = is_active(WorkClass::PriorityRepair)
            && (is_active(WorkClass::Read) || is_active(WorkClass::Upload));
        match class {
            WorkClass::Read | WorkClass::Upload if is_contended => {
                let is_device_queue_long = self.get_depth() == 1;
                self.priority_share
                    .record_foreground_time(time, is_device_queue_long)
            }
            WorkClass::PriorityRepair if is_contended => {
                self.priority_share.record_repair_time(time)
            }
            WorkClass::PriorityRepair => self.priority_share.clear_credit(),
            _ => {}
        }
    }

    fn is_share_due(&self, class: WorkClass) -> bool {
        let queue = &self.queues[class as usize];
        SHARE_DIVISORS[class as usize].is_some_and(|divisor| {
            queue.overtaken_cost >= divisor * get_cost(queue.jobs[0].request)
        })
    }

    fn is_delayed_flush(&self, class: WorkClass, request: Request) -> bool {
        class.is_repair() && matches!(request, Request::Flush) && self.was_last_flush_slow
    }

    fn can_join_flush(&self, class: WorkClass) -> bool {
        let queue = &self.queues[class as usize];
        class.is_repair()
            && queue.running_flush_count > 0
            && matches!(queue.jobs[0].request, Request::Flush)
    }

    fn has_free_depth(&self, class: WorkClass) -> bool {
        let competing_queues = match class {
            WorkClass::Read | WorkClass::Upload => &self.queues[..class as usize],
            WorkClass::PriorityRepair | WorkClass::Repair | WorkClass::Maintenance => {
                &self.queues[..]
            }
        };
        competing_queues
            .iter()
            .map(|queue| queue.running_count)
            .sum::<usize>()
            < self.get_depth()
    }
}

fn get_cost(request: Request) -> u64 {
    request
        .get_transfer()
        .map_or(1, |transfer| transfer.size.div_ceil(COST_UNIT_SIZE))
}
