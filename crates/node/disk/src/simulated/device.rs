//! The time that a simulated device takes, and its counters.

use crate::backend::{Dispatcher, Job, Request};
use crate::scheduler::{DispatchedRequest, Scheduler, SchedulerStatus};
use coravel_runtime::simulator::{BoxFuture, get_simulator};
use coravel_types::WorkClass;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// The device serves one request at a time, in order of arrival.
#[derive(Clone, Copy, Debug)]
pub struct DeviceTiming {
    /// For a transfer that does not start where the previous one ended.
    pub seek_time: Duration,
    pub flush_time: Duration,
    pub bytes_per_second: u64,
    /// Each transfer and flush takes at least the inverse of this rate.
    pub requests_per_second: u64,
}

impl DeviceTiming {
    pub const SPINNING_DISK: Self = Self {
        seek_time: Duration::from_millis(8),
        flush_time: Duration::from_millis(8),
        bytes_per_second: 180_000_000,
        requests_per_second: 10_000,
    };
    pub const SATA_SSD: Self = Self {
        seek_time: Duration::ZERO,
        flush_time: Duration::from_micros(500),
        bytes_per_second: 500_000_000,
        requests_per_second: 50_000,
    };
}

/// Operations on names and allocation are not counted, and take no time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeviceCounters {
    pub read_count: u64,
    pub write_count: u64,
    pub flush_count: u64,
    /// Transfers that did not start where the previous one ended, in the same file.
    pub seek_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl std::iter::Sum for DeviceCounters {
    fn sum<I: Iterator<Item = Self>>(counters: I) -> Self {
        counters.fold(Self::default(), |sum, other| Self {
            read_count: sum.read_count + other.read_count,
            write_count: sum.write_count + other.write_count,
            flush_count: sum.flush_count + other.flush_count,
            seek_count: sum.seek_count + other.seek_count,
            read_bytes: sum.read_bytes + other.read_bytes,
            written_bytes: sum.written_bytes + other.written_bytes,
        })
    }
}

pub(super) struct Device(Mutex<DeviceState>);

#[derive(Default)]
struct DeviceState {
    timing: Option<DeviceTiming>,
    /// Indexed by class.
    counters: [DeviceCounters; WorkClass::ALL.len()],
    /// The inode and the offset at which the last transfer ended.
    head_position: (u64, u64),
    busy_until: Option<Instant>,
}

impl Device {
    pub fn new(timing: Option<DeviceTiming>) -> Self {
        Self(Mutex::new(DeviceState {
            timing,
            ..DeviceState::default()
        }))
    }

    pub fn create_dispatcher(self: &Arc<Self>) -> Arc<dyn Dispatcher> {
        Arc::new(Arc::new(SimulatedDispatcher {
            device: self.clone(),
            scheduler: Mutex::default(),
        }))
    }

    pub fn set_timing(&self, timing: Option<DeviceTiming>) {
        self.0.lock().timing = timing;
    }

    pub fn get_timing(&self) -> Option<DeviceTiming> {
        self.0.lock().timing
    }

    pub fn get_counters(&self, class: WorkClass) -> DeviceCounters {
        self.0.lock().counters[class as usize]
    }
}

impl DeviceState {
    /// Counts `request`, and returns the time of its completion unless it takes none.
    fn enqueue_request(&mut self, class: WorkClass, request: Request) -> Option<Instant> {
        let counters = &mut self.counters[class as usize];
        let transfer = match request {
            Request::Metadata => return None,
            Request::Flush => {
                counters.flush_count += 1;
                return self.reserve_time(self.timing?.flush_time);
            }
            Request::Read(transfer) => {
                counters.read_count += 1;
                counters.read_bytes += transfer.size;
                transfer
            }
            Request::Write(transfer) => {
                counters.write_count += 1;
                counters.written_bytes += transfer.size;
                transfer
            }
        };
        let is_seek = self.head_position != (transfer.inode, transfer.offset);
        self.head_position = (transfer.inode, transfer.offset + transfer.size);
        counters.seek_count += u64::from(is_seek);
        let timing = self.timing?;
        let transfer_time =
            Duration::from_secs_f64(transfer.size as f64 / timing.bytes_per_second as f64);
        self.reserve_time(timing.seek_time * u32::from(is_seek) + transfer_time)
    }

    fn reserve_time(&mut self, duration: Duration) -> Option<Instant> {
        let min_duration = Duration::from_nanos(1_000_000_000 / self.timing?.requests_per_second);
        let start = self.busy_until.max(Some(Instant::now()))?;
        self.busy_until = Some(start + duration.max(min_duration));
        self.busy_until
    }
}

/// The scheduler of one process.
struct SimulatedDispatcher {
    device: Arc<Device>,
    scheduler: Mutex<Scheduler>,
}

impl Dispatcher for Arc<SimulatedDispatcher> {
    fn submit_job(&self, class: WorkClass, job: Job) {
        if self.device.get_timing().is_some() {
            self.scheduler.lock().push_job(class, job);
            return self.start_jobs();
        }
        let mut remainder = Some(job);
        while let Some(job) = remainder {
            self.device.0.lock().enqueue_request(class, job.request);
            remainder = job.run_step();
        }
    }

    fn get_status(&self) -> SchedulerStatus {
        self.scheduler.lock().get_status(Instant::now().into_std())
    }
}

impl SimulatedDispatcher {
    fn start_jobs(self: &Arc<Self>) {
        let mut scheduler = self.scheduler.lock();
        while let Some((ticket, job)) = scheduler.pop_job(Instant::now().into_std()) {
            tokio::spawn(self.clone().run_step(ticket, job));
        }
    }

    async fn run_step(self: Arc<Self>, ticket: DispatchedRequest, job: Job) {
        if let Some(start_time) = ticket.start_time {
            create_sleep(start_time.into()).await;
        }
        let start_time = Instant::now();
        let completion_time = self
            .device
            .0
            .lock()
            .enqueue_request(ticket.class, job.request);
        if let Some(completion_time) = completion_time {
            create_sleep(completion_time).await;
        }
        let (remainder, now) = (job.run_step(), Instant::now());
        self.scheduler
            .lock()
            .complete_request(ticket, now - start_time, remainder, now.into_std());
        self.start_jobs();
    }
}

/// Tokio's timers round up to a millisecond, and the simulator's do not.
fn create_sleep(deadline: Instant) -> BoxFuture<()> {
    match get_simulator() {
        Some(simulator) => simulator.sleep(deadline.saturating_duration_since(Instant::now())),
        None => Box::pin(sleep_until(deadline)),
    }
}
