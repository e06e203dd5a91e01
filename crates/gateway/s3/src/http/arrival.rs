//! When a request's bytes arrived, or would have arrived if the gateway had not stalled (I11).
//!
//! The arrival is the kernel's time of the last byte. After a stall, the rest of a request may have
//! waited in a proxy, which no timestamp shows. The arrival then stays at the stall's start until
//! the response.

use coravel_client::FENCE_TOLERANCE;
use coravel_transport::UnreadData;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// A longer pause may have included the kernel, as in a paused VM, so its timestamps do not count.
const MAX_PROCESS_PAUSE: Duration = Duration::from_secs(1);
/// A shorter gap between two reads, as under the backpressure of busy nodes, is part of the transfer.
const MAX_READ_GAP: Duration = Duration::from_millis(500);
/// A socket that was empty within this duration is not worth the system calls of an inspection.
const ARRIVAL_RESOLUTION: Duration = Duration::from_millis(20);

/// Detects the intervals in which the process did not run, or could not accept connections.
pub(crate) struct StallMonitor(Mutex<StallState>);

struct StallState {
    last_heartbeat_at: Instant,
    last_stall: Option<Range<Instant>>,
}

impl StallState {
    fn add_stall(&mut self, stall: Range<Instant>) {
        let start = match &self.last_stall {
            Some(last) if stall.start < last.end + FENCE_TOLERANCE => last.start.min(stall.start),
            _ => stall.start,
        };
        self.last_stall = Some(start..stall.end);
    }

    /// After a pause, a connection's task may run before the heartbeat's.
    fn detect_pause(&mut self, now: Instant) {
        if now - self.last_heartbeat_at > FENCE_TOLERANCE {
            self.add_stall(self.last_heartbeat_at..now);
            self.last_heartbeat_at = now;
        }
    }
}

impl StallMonitor {
    pub fn new() -> Self {
        Self(Mutex::new(StallState {
            last_heartbeat_at: Instant::now(),
            last_stall: None,
        }))
    }

    /// Must run on the threads whose stalls this monitor is to detect.
    pub async fn run_heartbeat(self: Arc<Self>) {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let (mut state, now) = (self.0.lock(), Instant::now());
            state.detect_pause(now);
            state.last_heartbeat_at = now;
        }
    }

    /// Records a stall from `started_at` until now.
    pub fn record_stall(&self, started_at: Instant) {
        self.0.lock().add_stall(started_at..Instant::now());
    }

    /// Returns the last stall, if it ended after `time`.
    fn find_stall(&self, time: Instant, now: Instant) -> Option<Range<Instant>> {
        let mut state = self.0.lock();
        state.detect_pause(now);
        state.last_stall.clone().filter(|stall| stall.end > time)
    }
}

/// One read that returned bytes.
pub(super) struct SocketRead {
    pub started_at: Instant,
    /// The state of the socket at `started_at`, or the default without an inspection.
    pub unread_data: UnreadData,
    pub has_drained_socket: bool,
}

/// The arrival time of the bytes that one connection has read last.
pub(super) struct ArrivalClock {
    monitor: Arc<StallMonitor>,
    /// Set while the request runs on the upload threads, which can stall by themselves.
    upload_monitor: Option<Arc<StallMonitor>>,
    arrived_at: Instant,
    /// The time of the acceptance, the last read or the last response.
    served_at: Instant,
    /// The start of the last read, if that drained the socket.
    drained_at: Option<Instant>,
    /// The first poll since the last read that found no bytes.
    waiting_since: Option<Instant>,
    /// The start of the earliest stall that may have delayed the current request.
    stalled_at: Option<Instant>,
    has_read: bool,
}

impl ArrivalClock {
    /// Call when the connection is accepted.
    pub fn new(monitor: Arc<StallMonitor>) -> Self {
        let now = Instant::now();
        Self {
            monitor,
            upload_monitor: None,
            arrived_at: now,
            served_at: now,
            drained_at: None,
            waiting_since: None,
            stalled_at: None,
            has_read: false,
        }
    }

    pub fn get_arrival_interval(&self) -> Range<Instant> {
        self.arrived_at..self.served_at
    }

    /// Counts the stalls of `upload_monitor` too, until the response.
    pub fn record_upload_class(&mut self, upload_monitor: Arc<StallMonitor>) {
        self.upload_monitor = Some(upload_monitor);
    }

    pub fn record_empty_socket(&mut self) {
        self.waiting_since.get_or_insert_with(Instant::now);
    }

    /// Returns whether a read that starts at `now` needs `SocketRead::unread_data`.
    pub fn needs_inspection(&self, now: Instant) -> bool {
        self.drained_at
            .is_none_or(|time| now - time >= ARRIVAL_RESOLUTION)
    }

    pub fn record_read(&mut self, read: SocketRead) {
        let (
            now,
            UnreadData {
                age,
                may_block_sender,
            },
        ) = (Instant::now(), read.unread_data);
        let received_at = read.started_at - age;
        let is_old = now - received_at > FENCE_TOLERANCE;
        // A blocked sender's first window probe carries data, and renews the kernel's time after
        // about 250 ms. So the gateway's own record of its stalls dates a full socket.
        let polled_at = self.waiting_since.take().unwrap_or(now);
        let has_read_gap = polled_at - self.served_at > MAX_READ_GAP;
        let pause_starts = self
            .list_pauses(received_at, now)
            .filter(|pause| may_block_sender || pause.end - pause.start > MAX_PROCESS_PAUSE)
            .map(|pause| pause.start);
        self.stalled_at = pause_starts
            .chain(self.stalled_at)
            .chain(is_old.then_some(received_at))
            .chain((may_block_sender && has_read_gap).then_some(self.served_at))
            .min();
        self.arrived_at = self.stalled_at.unwrap_or(received_at);
        self.drained_at = read.has_drained_socket.then_some(read.started_at);
        (self.served_at, self.has_read) = (now, true);
    }

    /// Lists the pauses that may have delayed the unread bytes, of which the kernel received the
    /// newest at `received_at`. A new connection may have waited in the listener's backlog.
    fn list_pauses(
        &self,
        received_at: Instant,
        now: Instant,
    ) -> impl Iterator<Item = Range<Instant>> {
        let mut min_end = received_at - FENCE_TOLERANCE;
        if self.has_read {
            min_end = min_end.max(self.served_at);
        }
        std::iter::once(&self.monitor)
            .chain(&self.upload_monitor)
            .filter_map(move |monitor| monitor.find_stall(min_end, now))
    }

    /// No earlier stall has delayed a request that follows the response. If the socket
    /// `has_unread_data`, the next request is pipelined and does not follow it.
    pub fn record_response(&mut self, has_unread_data: bool) {
        if has_unread_data {
            return;
        }
        (self.served_at, self.stalled_at) = (Instant::now(), None);
        self.upload_monitor = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    const SECOND: Duration = Duration::from_secs(1);
    const SHORT_PAUSE: Duration = Duration::from_millis(300);
    const FULL_SOCKET: UnreadData = UnreadData {
        age: Duration::from_millis(40),
        may_block_sender: true,
    };

    fn start_clock() -> ArrivalClock {
        let monitor = Arc::new(StallMonitor::new());
        tokio::spawn(monitor.clone().run_heartbeat());
        ArrivalClock::new(monitor)
    }

    /// Reads `unread_data`, and returns the age of the request.
    fn read_socket(clock: &mut ArrivalClock, unread_data: UnreadData) -> Duration {
        clock.record_read(SocketRead {
            started_at: Instant::now(),
            unread_data,
            has_drained_socket: true,
        });
        clock.get_arrival_interval().start.elapsed()
    }

    /// Waits `duration` on an empty socket, reads new bytes, and returns the age of the request.
    async fn read_after_wait(clock: &mut ArrivalClock, duration: Duration) -> Duration {
        clock.record_empty_socket();
        sleep(duration).await;
        read_socket(clock, UnreadData::default())
    }

    #[tokio::test(start_paused = true)]
    async fn outage_inside_a_backlog_keeps_the_date_of_the_pause() {
        for is_accepted_later in [false, true] {
            let (mut clock, paused_at) = (start_clock(), Instant::now());
            advance(2 * SECOND).await;
            if is_accepted_later {
                clock = ArrivalClock::new(clock.monitor.clone());
            }
            for wait_ms in [0, 20, 200, 3000, 60_000, 0] {
                read_after_wait(&mut clock, Duration::from_millis(wait_ms)).await;
                assert_eq!(clock.get_arrival_interval().start, paused_at);
            }
            clock.record_response(true);
            read_after_wait(&mut clock, SECOND).await;
            assert_eq!(clock.get_arrival_interval().start, paused_at);
            clock.record_response(false);
            assert!(read_after_wait(&mut clock, Duration::ZERO).await.is_zero());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pause_does_not_date_a_connection_that_received_nothing_during_it() {
        let mut clock = start_clock();
        read_after_wait(&mut clock, Duration::ZERO).await;
        clock.record_empty_socket();
        advance(20 * SECOND).await;
        let mut accepted = ArrivalClock::new(clock.monitor.clone());
        for clock in [&mut clock, &mut accepted] {
            assert!(read_after_wait(clock, SHORT_PAUSE).await.is_zero());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_waited_in_a_socket_are_dated_by_the_kernel() {
        let mut clock = start_clock();
        for (age, expected_age) in [
            (2 * SECOND, 3 * SECOND),
            (FENCE_TOLERANCE, Duration::ZERO),
            (2 * SECOND, 3 * SECOND),
        ] {
            clock.record_empty_socket();
            sleep(3 * SECOND).await;
            assert!(clock.needs_inspection(Instant::now()));
            let unread_data = UnreadData {
                age,
                may_block_sender: false,
            };
            assert_eq!(read_socket(&mut clock, unread_data), age);
            assert_eq!(read_after_wait(&mut clock, SECOND).await, expected_age);
            clock.record_response(false);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn short_stall_dates_only_a_request_whose_sender_it_may_have_blocked() {
        for (is_pause, duration) in [(false, MAX_READ_GAP + SHORT_PAUSE), (true, SHORT_PAUSE)] {
            for (unread_data, expected_age) in [
                (UnreadData::default(), Duration::ZERO),
                (FULL_SOCKET, duration),
            ] {
                let mut clock = start_clock();
                read_after_wait(&mut clock, Duration::ZERO).await;
                if is_pause {
                    clock.record_empty_socket();
                    advance(duration).await;
                } else {
                    sleep(duration).await;
                }
                assert_eq!(read_socket(&mut clock, unread_data), expected_age);
                assert_eq!(
                    read_after_wait(&mut clock, Duration::ZERO).await,
                    expected_age
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn burst_that_fills_an_idle_socket_is_no_stall() {
        let mut clock = start_clock();
        clock.record_empty_socket();
        sleep(3 * SECOND).await;
        assert_eq!(read_socket(&mut clock, FULL_SOCKET), FULL_SOCKET.age);
        assert!(read_after_wait(&mut clock, SECOND).await.is_zero());
    }

    #[tokio::test(start_paused = true)]
    async fn stall_of_the_upload_threads_delays_only_their_requests() {
        let mut clock = start_clock();
        clock.record_upload_class(Arc::new(StallMonitor::new()));
        assert_eq!(read_after_wait(&mut clock, 2 * SECOND).await, 2 * SECOND);
        clock.record_response(false);
        assert!(read_after_wait(&mut clock, 2 * SECOND).await.is_zero());
    }

    #[tokio::test(start_paused = true)]
    async fn consecutive_accept_failures_are_one_stall() {
        let monitor = start_clock().monitor;
        for _ in 0..20 {
            let started_at = Instant::now();
            sleep(SECOND / 20).await;
            monitor.record_stall(started_at);
        }
        let mut clock = ArrivalClock::new(monitor);
        assert_eq!(read_socket(&mut clock, FULL_SOCKET), SECOND);
    }
}
