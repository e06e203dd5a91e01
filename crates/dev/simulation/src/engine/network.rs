//! Connections between hosts: delays, windows, partitions and resets.

use super::link::Direction::{self, Egress, Ingress};
use super::overrides::get_elapsed_time;
use super::world::{Event, HostId, World, compute_transfer_time};
use bytes::Bytes;
use coravel_runtime::simulator::RoundTrips;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::task::Waker;
use std::time::Duration;

/// A burst takes at most a millisecond of its sender's link, as with TSO autosizing.
const BURST_SIZES: RangeInclusive<usize> = (3 << 10)..=(64 << 10);
/// As `TCP_NOTSENT_LOWAT` in the transport.
const MAX_UNSENT_SIZE: usize = 128 << 10;
/// Bounds the bytes that are unacknowledged or unread, as Linux's default `tcp_rmem` does.
const WINDOW_SIZE: usize = 6 << 20;
const LOCAL_ROUND_TRIP: Duration = Duration::from_micros(200);
const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_millis(400);
/// The greatest extra delay of a burst is the path's delay divided by this.
const JITTER_DIVISOR: u32 = 50;

/// One direction of a connection. `id ^ 1` is the other.
pub type PipeId = usize;

#[derive(Default)]
pub struct Pipe {
    pub sender: HostId,
    pub receiver: HostId,
    /// Bytes that wait for the link of the sender and of the receiver, indexed by `Direction`.
    backlogs: [Backlog; 2],
    unacknowledged_size: usize,
    /// When each unacknowledged burst left the sender's link.
    send_times: VecDeque<Duration>,
    pub round_trips: RoundTrips,
    pub max_pacing_rate: Option<u64>,
    /// Pacing holds the next burst until this time.
    next_send_time: Duration,
    last_arrival_time: Duration,
    pub unread: VecDeque<Bytes>,
    pub unread_size: usize,
    /// The sender has shut its socket down.
    pub is_closed: bool,
    /// The sender's host lost power, so it answers this connection with a reset.
    is_lost: bool,
    pub has_delivered_end: bool,
    pub read_waker: Option<Waker>,
    pub write_waker: Option<Waker>,
}

#[derive(Default)]
struct Backlog {
    chunks: VecDeque<Bytes>,
    size: usize,
    is_in_link_queue: bool,
}

#[derive(Default)]
pub struct Network {
    /// The range from which the round trip of each pair of sites is drawn.
    pub site_round_trips: [Duration; 2],
    pub(super) pipes: Vec<Pipe>,
    round_trips: BTreeMap<(usize, usize), Duration>,
    /// The senders and receivers of the paths that each host's partition blocks.
    blocked_paths: BTreeMap<HostId, BTreeSet<(HostId, HostId)>>,
}

impl Pipe {
    /// As in Linux, a writer is woken at half of the limit.
    pub fn is_writable(&self) -> bool {
        self.backlogs[Egress as usize].size < MAX_UNSENT_SIZE / 2
    }

    /// Returns how many bytes a write accepts. Its last packet may exceed the limit.
    pub fn get_free_size(&self) -> usize {
        let free_size = MAX_UNSENT_SIZE.saturating_sub(self.backlogs[Egress as usize].size);
        free_size.next_multiple_of(*BURST_SIZES.end())
    }

    pub fn is_waiting_for_link(&self) -> bool {
        self.backlogs[Egress as usize].is_in_link_queue
    }

    fn get_host(&self, direction: Direction) -> HostId {
        match direction {
            Egress => self.sender,
            Ingress => self.receiver,
        }
    }
}

impl World {
    /// Drops what is sent on `paths`, which are senders and receivers, until `unblock_paths(host)`.
    pub fn block_paths(&mut self, host: HostId, paths: &[(HostId, HostId)]) {
        self.network
            .blocked_paths
            .entry(host)
            .or_default()
            .extend(paths);
    }

    pub fn unblock_paths(&mut self, host: HostId) {
        self.network.blocked_paths.remove(&host);
    }

    pub(super) fn is_path_open(&self, sender: HostId, receiver: HostId) -> bool {
        let mut partitions = self.network.blocked_paths.values();
        !self.hosts[receiver].is_powered_off
            && !partitions.any(|paths| paths.contains(&(sender, receiver)))
    }

    pub(super) fn get_round_trip(&mut self, first: HostId, second: HostId) -> Duration {
        let [first, second] = [first, second].map(|host| self.hosts[host].model.site);
        if first == second {
            return LOCAL_ROUND_TRIP;
        }
        let sites = (first.min(second), first.max(second));
        *self.network.round_trips.entry(sites).or_insert_with(|| {
            // Independent of the order of events, so that runs under two conditions compare.
            let hash = blake3::hash(format!("{sites:?}").as_bytes());
            let [min, max] = self.network.site_round_trips;
            min + (max - min) * u32::from(hash.as_bytes()[0]) / 255
        })
    }

    fn get_delay(&mut self, id: PipeId) -> Duration {
        let pipe = &self.network.pipes[id];
        self.get_round_trip(pipe.sender, pipe.receiver) / 2
    }

    /// Returns the pipe from `client` to `server`.
    pub(super) fn open_connection(&mut self, client: HostId, server: HostId) -> PipeId {
        let min = self.get_round_trip(client, server);
        for (sender, receiver) in [(client, server), (server, client)] {
            self.network.pipes.push(Pipe {
                sender,
                receiver,
                round_trips: RoundTrips {
                    max_segment_size: 0,
                    min,
                    smoothed: min,
                    deviation: min / 2,
                },
                ..Pipe::default()
            });
        }
        self.network.pipes.len() - 2
    }

    /// Ends the connections of `host` without notice to their peers.
    pub(super) fn lose_connections(&mut self, host: HostId) {
        for pipe in self
            .network
            .pipes
            .iter_mut()
            .filter(|pipe| pipe.sender == host)
        {
            (pipe.is_lost, pipe.is_closed) = (true, true);
            let backlog = &mut pipe.backlogs[Egress as usize];
            (backlog.chunks, backlog.size) = Default::default();
        }
    }

    /// An empty `chunk` ends the stream.
    pub(super) fn send_chunk(&mut self, id: PipeId, chunk: Bytes) {
        self.append_backlog(id, Egress, chunk);
    }

    pub(super) fn receive_burst(&mut self, id: PipeId, burst: Bytes) {
        let pipe = &self.network.pipes[id];
        let is_first_drop = pipe.backlogs[Ingress as usize].chunks.is_empty()
            && !self.is_path_open(pipe.sender, pipe.receiver);
        self.append_backlog(id, Ingress, burst);
        if is_first_drop {
            self.schedule_retransmission(id);
        }
    }

    fn schedule_retransmission(&mut self, id: PipeId) {
        let delay = MAX_RETRANSMISSION_DELAY.mul_f64(self.random.random_range(0.5..1.0));
        self.schedule_event(get_elapsed_time() + delay, Event::Retransmission(id));
    }

    pub(super) fn retransmit_bursts(&mut self, id: PipeId) {
        let pipe = &mut self.network.pipes[id];
        let (sender, receiver) = (pipe.sender, pipe.receiver);
        if pipe.is_lost {
            let backlog = &mut pipe.backlogs[Ingress as usize];
            (backlog.chunks, backlog.size) = Default::default();
        } else if self.is_path_open(sender, receiver) {
            self.resume_pipe(id, Ingress);
        } else {
            self.schedule_retransmission(id);
        }
    }

    fn append_backlog(&mut self, id: PipeId, direction: Direction, chunk: Bytes) {
        let backlog = &mut self.network.pipes[id].backlogs[direction as usize];
        backlog.size += chunk.len();
        backlog.chunks.push_back(chunk);
        self.resume_pipe(id, direction);
    }

    /// Lets the backlog of `direction` proceed, if it can.
    pub(super) fn resume_pipe(&mut self, id: PipeId, direction: Direction) {
        self.enqueue_pipe(id, direction);
        let host = self.network.pipes[id].get_host(direction);
        let now = get_elapsed_time();
        while let Some(id) = self.hosts[host].links[direction as usize].dequeue_pipe(direction, now)
        {
            self.forward_burst(id, direction);
            self.enqueue_pipe(id, direction);
        }
    }

    fn enqueue_pipe(&mut self, id: PipeId, direction: Direction) {
        let pipe = &self.network.pipes[id];
        let may_proceed = match direction {
            Egress => {
                pipe.unacknowledged_size + pipe.unread_size < WINDOW_SIZE
                    && pipe.next_send_time <= get_elapsed_time()
            }
            Ingress => self.is_path_open(pipe.sender, pipe.receiver),
        };
        let link = &mut self.hosts[pipe.get_host(direction)].links[direction as usize];
        let backlog = &mut self.network.pipes[id].backlogs[direction as usize];
        if may_proceed && !backlog.is_in_link_queue && !backlog.chunks.is_empty() {
            backlog.is_in_link_queue = true;
            link.enqueue_pipe(id, backlog.size);
        }
    }

    fn forward_burst(&mut self, id: PipeId, direction: Direction) {
        let pipe = &mut self.network.pipes[id];
        let host_id = pipe.get_host(direction);
        let host = &mut self.hosts[host_id];
        let rate = host.model.link_bytes_per_second;
        let backlog = &mut pipe.backlogs[direction as usize];
        backlog.is_in_link_queue = false;
        let Some(chunk) = backlog.chunks.front_mut() else {
            return;
        };
        let max_size = match direction {
            Egress => (rate as usize / 1000).clamp(*BURST_SIZES.start(), *BURST_SIZES.end()),
            Ingress => usize::MAX,
        };
        let burst = chunk.split_to(chunk.len().min(max_size));
        backlog.chunks.pop_front_if(|chunk| chunk.is_empty());
        backlog.size -= burst.len();
        let link = &mut host.links[direction as usize];
        let end_time = link.transmit_burst(burst.len(), rate, get_elapsed_time());
        let (sender, receiver) = (pipe.sender, pipe.receiver);
        match direction {
            Egress => {
                pipe.unacknowledged_size += burst.len();
                pipe.send_times.push_back(end_time);
                if let Some(rate) = pipe.max_pacing_rate {
                    let time = get_elapsed_time() + compute_transfer_time(burst.len() as u64, rate);
                    pipe.next_send_time = time;
                    self.schedule_event(time, Event::PacingTimer(id));
                }
                let pipe = &mut self.network.pipes[id];
                if pipe.is_writable()
                    && let Some(waker) = pipe.write_waker.take()
                {
                    waker.wake();
                    self.wake_host(sender);
                }
            }
            // The path was blocked while the pipe was in the link's queue.
            Ingress if !self.is_path_open(sender, receiver) => self.schedule_retransmission(id),
            Ingress => {}
        }
        self.schedule_event(end_time, Event::Forwarded(id, direction, burst));
    }

    pub(super) fn finish_forwarding(&mut self, id: PipeId, direction: Direction, burst: Bytes) {
        let (now, delay) = (get_elapsed_time(), self.get_delay(id));
        match direction {
            Egress => {
                let jitter = (delay / JITTER_DIVISOR).mul_f64(self.random.random());
                let pipe = &mut self.network.pipes[id];
                let arrival_time = pipe.last_arrival_time.max(now + delay + jitter);
                pipe.last_arrival_time = arrival_time;
                self.schedule_event(arrival_time, Event::Arrived(id, burst));
            }
            Ingress => {
                self.schedule_event(now + delay, Event::Acknowledged(id, burst.len()));
                if self.network.pipes[id ^ 1].is_lost {
                    self.schedule_event(now + delay, Event::Reset(id ^ 1));
                }
                self.deliver_burst(id, burst);
            }
        }
        self.resume_pipe(id, direction);
    }

    fn deliver_burst(&mut self, id: PipeId, burst: Bytes) {
        let checksum = crc_fast::crc32_iscsi(&burst);
        self.record_trace([id as u64, burst.len() as u64, checksum.into()]);
        if burst.is_empty() {
            self.end_stream(id);
        } else if !self.network.pipes[id ^ 1].is_closed {
            let pipe = &mut self.network.pipes[id];
            pipe.unread_size += burst.len();
            pipe.unread.push_back(burst);
            self.wake_reader(id);
        }
    }

    pub(super) fn end_stream(&mut self, id: PipeId) {
        self.network.pipes[id].has_delivered_end = true;
        self.wake_reader(id);
    }

    pub(super) fn wake_reader(&mut self, id: PipeId) {
        let pipe = &mut self.network.pipes[id];
        let receiver = pipe.receiver;
        if let Some(waker) = pipe.read_waker.take() {
            waker.wake();
            self.wake_host(receiver);
        }
    }

    pub(super) fn acknowledge_burst(&mut self, id: PipeId, size: usize) {
        let pipe = &mut self.network.pipes[id];
        pipe.unacknowledged_size -= size;
        if let Some(send_time) = pipe.send_times.pop_front() {
            let (sample, times) = (get_elapsed_time() - send_time, &mut pipe.round_trips);
            times.deviation = (times.deviation * 3 + sample.abs_diff(times.smoothed)) / 4;
            times.smoothed = (times.smoothed * 7 + sample) / 8;
        }
        self.resume_pipe(id, Egress);
    }
}
