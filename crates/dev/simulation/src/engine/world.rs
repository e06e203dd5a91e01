//! The event queue, the hosts, and the models of their CPUs and file systems.

use super::clock::HostClock;
use super::files::PageCache;
use super::link::{Direction, Link};
use super::network::{Network, PipeId};
use super::overrides::get_elapsed_time;
use bytes::Bytes;
use coravel_runtime::simulator::{BoxFuture, SimulatedSocket};
use rand::{SeedableRng, rngs::SmallRng};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// The CPU time of a wakeup, or of a system call on a socket.
const CPU_TIME_PER_CALL: Duration = Duration::from_micros(5);
/// The CPU time per byte sent or received, which includes all processing of that byte: a restored
/// GB crosses eight socket ends and costs about 5 CPU-s, and a read one crosses two and costs 1.3.
const CPU_SECONDS_PER_BYTE: f64 = 0.63e-9;

thread_local! {
    static WORLD: RefCell<Option<ManuallyDrop<World>>> = const { RefCell::new(None) };
}

pub type HostId = usize;

#[derive(Clone, Copy, Debug)]
pub struct HostModel {
    /// Hosts of one site are a fraction of a millisecond apart.
    pub site: usize,
    /// In each direction.
    pub link_bytes_per_second: u64,
    pub disk_requests_per_second: u32,
    pub disk_bytes_per_second: u64,
    pub disk_seek_time: Duration,
    /// The cores act as one core that is this many times as fast.
    pub core_count: u32,
}

impl Default for HostModel {
    fn default() -> Self {
        Self {
            site: 0,
            link_bytes_per_second: 1_250_000_000,
            disk_requests_per_second: 20_000,
            disk_bytes_per_second: 2_000_000_000,
            disk_seek_time: Duration::ZERO,
            core_count: 4,
        }
    }
}

pub struct Host {
    pub name: String,
    pub model: HostModel,
    pub clock: HostClock,
    pub page_cache: PageCache,
    pub(super) listener: Option<mpsc::UnboundedSender<(Box<dyn SimulatedSocket>, SocketAddr)>>,
    /// Indexed by `Direction`.
    pub(super) links: [Link; 2],
    /// From other processes. They are spawned when this host's process runs next.
    pub(super) pending_tasks: Vec<BoxFuture<()>>,
    pub(super) is_powered_off: bool,
    /// While set, destructors run, and send nothing.
    pub(super) is_crashing: bool,
    pub(super) wakeup_time: Option<Duration>,
    pub(super) cpu_idle_time: Duration,
    pub disk_idle_time: Duration,
}

pub(super) enum Event {
    Wakeup(HostId),
    Completion(HostId, oneshot::Sender<()>),
    /// A burst has passed a link of its sender or receiver. An empty one ends the stream.
    Forwarded(PipeId, Direction, Bytes),
    /// A burst has reached the link of its receiver.
    Arrived(PipeId, Bytes),
    /// The size of a delivered burst.
    Acknowledged(PipeId, usize),
    PacingTimer(PipeId),
    Retransmission(PipeId),
    Reset(PipeId),
}

pub struct World {
    pub hosts: Vec<Host>,
    pub network: Network,
    /// Panics and other failures, each of which fails the run.
    pub errors: Vec<String>,
    pub(super) current_host: HostId,
    pub(super) random: SmallRng,
    trace: blake3::Hasher,
    event_count: u64,
    events: BTreeMap<(Duration, u64), Event>,
}

pub(super) fn initialize_world(seed: u64) {
    WORLD.set(Some(ManuallyDrop::new(World {
        hosts: Vec::new(),
        network: Network::default(),
        errors: Vec::new(),
        current_host: 0,
        random: SmallRng::seed_from_u64(seed),
        trace: blake3::Hasher::new(),
        event_count: 0,
        events: BTreeMap::new(),
    })));
}

/// `access` must not run a task or drop a socket.
pub fn with_world<T>(access: impl FnOnce(&mut World) -> T) -> T {
    try_with_world(access).expect("the world exists and is not borrowed")
}

pub(super) fn try_with_world<T>(access: impl FnOnce(&mut World) -> T) -> Option<T> {
    WORLD.with(|world| Some(access(world.try_borrow_mut().ok()?.as_mut()?)))
}

pub(super) fn compute_transfer_time(size: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(size as f64 / bytes_per_second as f64)
}

impl World {
    /// Covers the time, connection and ciphertext of every delivery, and the time of every
    /// completed disk request.
    pub fn get_trace_hash(&self) -> String {
        self.trace.finalize().to_hex()[..16].to_owned()
    }

    pub(super) fn add_host(&mut self, name: String, model: HostModel) -> HostId {
        self.hosts.push(Host {
            name,
            model,
            clock: HostClock::TRUE_TIME,
            page_cache: PageCache::default(),
            listener: None,
            links: Default::default(),
            pending_tasks: Vec::new(),
            is_powered_off: false,
            is_crashing: false,
            wakeup_time: None,
            cpu_idle_time: Duration::ZERO,
            disk_idle_time: Duration::ZERO,
        });
        self.hosts.len() - 1
    }

    pub(super) fn record_trace(&mut self, values: [u64; 3]) {
        let time_ns = get_elapsed_time().as_nanos() as u64;
        for value in std::iter::once(time_ns).chain(values) {
            self.trace.update(&value.to_le_bytes());
        }
    }

    pub(super) fn schedule_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    pub(super) fn pop_event(&mut self, deadline: Duration) -> Option<(Duration, Event)> {
        let entry = self.events.first_entry()?;
        (entry.key().0 <= deadline).then(|| (entry.key().0, entry.remove()))
    }

    /// Runs the process of `host` at `time`, unless an earlier wakeup is pending.
    pub(super) fn schedule_wakeup(&mut self, host: HostId, time: Duration) {
        let wakeup_time = &mut self.hosts[host].wakeup_time;
        if wakeup_time.is_none_or(|pending_time| time < pending_time) {
            *wakeup_time = Some(time);
            self.schedule_event(time, Event::Wakeup(host));
        }
    }

    /// Runs the process of `host` as soon as its CPU is idle.
    pub(super) fn wake_host(&mut self, host: HostId) {
        let time = self.hosts[host].cpu_idle_time.max(get_elapsed_time());
        self.schedule_wakeup(host, time);
    }

    /// Returns the host whose process must run.
    pub(super) fn handle_event(&mut self, event: Event) -> Option<HostId> {
        match event {
            Event::Wakeup(host) => {
                let wakeup_time = &mut self.hosts[host].wakeup_time;
                wakeup_time.take_if(|time| *time == get_elapsed_time())?;
                return Some(host);
            }
            Event::Completion(host, sender) => {
                self.record_trace([host as u64, 0, 0]);
                sender.send(()).ok()?;
                self.wake_host(host);
            }
            Event::Forwarded(pipe, direction, burst) => {
                self.finish_forwarding(pipe, direction, burst);
            }
            Event::Arrived(pipe, burst) => self.receive_burst(pipe, burst),
            Event::Acknowledged(pipe, size) => self.acknowledge_burst(pipe, size),
            Event::PacingTimer(pipe) => self.resume_pipe(pipe, Direction::Egress),
            Event::Retransmission(pipe) => self.retransmit_bursts(pipe),
            Event::Reset(pipe) => self.end_stream(pipe),
        }
        None
    }

    /// Charges the running process for one call that transfers `size` bytes. It does not run
    /// again until that time has passed.
    pub(super) fn charge_cpu(&mut self, size: usize) {
        let host = &mut self.hosts[self.current_host];
        let cost = CPU_TIME_PER_CALL + Duration::from_secs_f64(size as f64 * CPU_SECONDS_PER_BYTE);
        host.cpu_idle_time =
            host.cpu_idle_time.max(get_elapsed_time()) + cost / host.model.core_count;
    }

    /// Queues a request at the running process's disk, and returns the time of its completion.
    pub(super) fn queue_disk_request(&mut self, size: u64) -> Duration {
        let host = &mut self.hosts[self.current_host];
        let duration = Duration::from_secs(1) / host.model.disk_requests_per_second
            + host.model.disk_seek_time
            + compute_transfer_time(size, host.model.disk_bytes_per_second);
        host.disk_idle_time = host.disk_idle_time.max(get_elapsed_time()) + duration;
        host.disk_idle_time
    }

    /// Returns a future for the running process that completes at `time`.
    pub(super) fn sleep_until(&mut self, time: Duration) -> BoxFuture<()> {
        let (sender, receiver) = oneshot::channel();
        self.schedule_event(time, Event::Completion(self.current_host, sender));
        Box::pin(async { receiver.await.expect("events are never dropped") })
    }
}
