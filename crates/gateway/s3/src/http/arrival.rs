//! When a request's bytes arrived, or would have arrived if the gateway had not stalled (I11).
//!
//! During a stall, a request waits in the listener's backlog, in its socket and, once that is full,
//! in a proxy. The kernel's timestamps do not cover the proxy, so everything that a connection
//! receives after a stall is dated at the stall's start, until one wait shows that no backlog is left.
//! They do cover the time that the gateway takes to reach a socket after a stall.

use coravel_client::ORDERING_TOLERANCE;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// A longer gap between two reads of one socket, as when nodes accept no data, is a stall.
const MAX_READ_GAP: Duration = Duration::from_millis(500);
/// The backlogs of a stall congest their link, so a shorter wait may be for TCP's retransmissions.
const MIN_DRAINED_WAIT: Duration = Duration::from_secs(1);
/// The congestion and TCP's backoff grow with the stall, so the wait must also be this many times as long.
const DRAINED_WAIT_FACTOR: u32 = 2;

/// Detects the intervals in which the process did not run, or could not accept connections.
pub(crate) struct StallMonitor(Mutex<StallState>);

struct StallState {
    last_heartbeat_at: Instant,
    last_stall: Option<Range<Instant>>,
}

impl StallState {
    fn add_stall(&mut self, stall: Range<Instant>) {
        let start = match &self.last_stall {
            Some(last) if stall.start < last.end + ORDERING_TOLERANCE => {
                last.start.min(stall.start)
            }
            _ => stall.start,
        };
        self.last_stall = Some(start..stall.end);
    }

    /// After a pause, a connection's task may run before the heartbeat's.
    fn detect_pause(&mut self, now: Instant) {
        if now - self.last_heartbeat_at > ORDERING_TOLERANCE {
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

/// The arrival time of the bytes that one connection has read last.
pub(super) struct ArrivalClock {
    monitor: Arc<StallMonitor>,
    /// Set while the request runs on the upload threads, which can stall by themselves.
    upload_monitor: Option<Arc<StallMonitor>>,
    arrived_at: Instant,
    last_read_at: Instant,
    /// Set while the socket is empty.
    waiting_since: Option<Instant>,
    /// The start of the stall that may have delayed the next bytes.
    stalled_at: Option<Instant>,
    /// When the connection was last served after a stall.
    resumed_at: Instant,
    has_read: bool,
}

impl ArrivalClock {
    /// Call when the connection is accepted.
    pub fn new(monitor: Arc<StallMonitor>) -> Self {
        let now = Instant::now();
        // The backlog takes time to drain after a stall.
        let stall = monitor.find_stall(now - ORDERING_TOLERANCE, now);
        Self {
            monitor,
            upload_monitor: None,
            arrived_at: now,
            last_read_at: now,
            waiting_since: None,
            stalled_at: stall.map(|stall| stall.start),
            resumed_at: now,
            has_read: false,
        }
    }

    pub fn get_arrival_interval(&self) -> Range<Instant> {
        self.arrived_at..self.last_read_at
    }

    /// Counts the stalls of `upload_monitor` too, until the response.
    pub fn record_upload_class(&mut self, upload_monitor: Arc<StallMonitor>) {
        self.upload_monitor = Some(upload_monitor);
    }

    pub fn record_empty_socket(&mut self) {
        self.waiting_since.get_or_insert_with(Instant::now);
    }

    /// Returns whether the next bytes may have waited unnoticed: in the listener's backlog, or in a
    /// socket that seemed empty because the runtime polled it late.
    pub fn needs_data_age(&self) -> bool {
        !self.has_read
            || self
                .waiting_since
                .is_some_and(|time| time.elapsed() >= ORDERING_TOLERANCE)
    }

    /// `data_age` is how long the bytes are known to have been in the socket.
    pub fn record_read(&mut self, data_age: Duration) {
        let now = Instant::now();
        let received_at = now - data_age;
        let stall = std::iter::once(&self.monitor)
            .chain(&self.upload_monitor)
            .filter_map(|monitor| monitor.find_stall(self.last_read_at, now))
            .reduce(|first, second| first.start.min(second.start)..first.end.max(second.end));
        let polled_at = self.waiting_since.take().unwrap_or(now);
        let wait_started_at = stall
            .as_ref()
            .map_or(polled_at, |stall| stall.end.max(polled_at));
        self.stalled_at = if received_at - wait_started_at >= self.get_drained_wait() {
            None
        } else {
            let gap_start = Some(self.last_read_at).filter(|&time| polled_at - time > MAX_READ_GAP);
            if gap_start.is_some() || stall.is_some() {
                self.resumed_at = now;
            }
            let starts = [self.stalled_at, gap_start, stall.map(|stall| stall.start)];
            starts.into_iter().flatten().min()
        };
        if data_age > ORDERING_TOLERANCE {
            self.stalled_at = Some(self.stalled_at.unwrap_or(now).min(received_at));
            self.resumed_at = now;
        }
        (self.last_read_at, self.has_read) = (now, true);
        self.arrived_at = self.stalled_at.unwrap_or(now);
    }

    /// Returns the wait on an empty socket after which no stall has delayed the next bytes. A
    /// connection has no backlog unless a stall has delayed its last bytes.
    fn get_drained_wait(&self) -> Duration {
        match self.stalled_at {
            Some(stalled_at) if self.has_read => {
                MIN_DRAINED_WAIT.max((self.resumed_at - stalled_at) * DRAINED_WAIT_FACTOR)
            }
            _ => ORDERING_TOLERANCE,
        }
    }

    /// Records that the socket has not been read since `queued_at`, because of admission.
    pub fn record_queue_delay(&mut self, queued_at: Instant) {
        self.waiting_since = None;
        if queued_at.elapsed() > ORDERING_TOLERANCE / 2 {
            self.stalled_at.get_or_insert(queued_at);
            self.resumed_at = Instant::now();
        }
    }

    /// No earlier stall has delayed a request that follows the response. If the socket
    /// `has_unread_data`, the next request is pipelined and does not follow it.
    pub fn record_response(&mut self, has_unread_data: bool) {
        if has_unread_data {
            return;
        }
        (self.last_read_at, self.stalled_at) = (Instant::now(), None);
        self.upload_monitor = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    const SECOND: Duration = Duration::from_secs(1);

    fn start_clock() -> ArrivalClock {
        let monitor = Arc::new(StallMonitor::new());
        tokio::spawn(monitor.clone().run_heartbeat());
        ArrivalClock::new(monitor)
    }

    /// Waits `duration` on an empty socket, reads, and returns the age of the bytes.
    async fn read_after_wait(clock: &mut ArrivalClock, duration: Duration) -> Duration {
        clock.record_empty_socket();
        sleep(duration).await;
        clock.record_read(Duration::ZERO);
        clock.get_arrival_interval().start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_follow_a_pause_are_dated_at_its_start() {
        let mut clock = start_clock();
        assert_eq!(read_after_wait(&mut clock, SECOND).await, Duration::ZERO);
        clock.record_empty_socket();
        advance(SECOND).await;
        let mut accepted = ArrivalClock::new(clock.monitor.clone());
        for _ in 0..100 {
            for clock in [&mut clock, &mut accepted] {
                assert!(read_after_wait(clock, ORDERING_TOLERANCE / 10).await >= SECOND);
            }
        }
        assert!(read_after_wait(&mut clock, SECOND).await >= 2 * SECOND);
        assert_eq!(
            read_after_wait(&mut clock, 3 * SECOND).await,
            Duration::ZERO
        );
        accepted.record_response(false);
        assert_eq!(
            read_after_wait(&mut accepted, Duration::ZERO).await,
            Duration::ZERO
        );
    }

    #[tokio::test(start_paused = true)]
    async fn short_waits_never_advance_the_date_of_a_pause() {
        let (mut clock, paused_at) = (start_clock(), Instant::now());
        advance(SECOND).await;
        for _ in 0..3000 {
            read_after_wait(&mut clock, HEARTBEAT_INTERVAL).await;
        }
        assert_eq!(clock.get_arrival_interval().start, paused_at);
    }

    #[tokio::test(start_paused = true)]
    async fn retransmission_timeouts_after_a_pause_keep_its_date() {
        for is_accepted_later in [false, true] {
            let (mut clock, paused_at) = (start_clock(), Instant::now());
            advance(20 * SECOND).await;
            if is_accepted_later {
                clock = ArrivalClock::new(clock.monitor.clone());
            }
            read_after_wait(&mut clock, Duration::ZERO).await;
            for backoff_count in 0..8 {
                read_after_wait(&mut clock, (SECOND / 5) * (1 << backoff_count)).await;
                assert_eq!(clock.get_arrival_interval().start, paused_at);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic = "known issue"]
    async fn outage_inside_a_backlog_keeps_the_date_of_the_pause() {
        let mut clock = start_clock();
        advance(SECOND).await;
        read_after_wait(&mut clock, Duration::ZERO).await;
        let age = read_after_wait(&mut clock, 3 * SECOND).await;
        assert!(age >= SECOND, "known issue: age={age:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn pause_does_not_date_a_connection_that_received_nothing_during_it() {
        let mut clock = start_clock();
        read_after_wait(&mut clock, Duration::ZERO).await;
        clock.record_empty_socket();
        advance(20 * SECOND).await;
        let mut accepted = ArrivalClock::new(clock.monitor.clone());
        for clock in [&mut clock, &mut accepted] {
            assert_eq!(
                read_after_wait(clock, ORDERING_TOLERANCE).await,
                Duration::ZERO
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_waited_in_a_socket_are_dated_by_the_kernel() {
        let mut clock = start_clock();
        for _ in ["in the backlog", "on an idle connection"] {
            clock.record_empty_socket();
            sleep(3 * SECOND).await;
            assert!(clock.needs_data_age());
            clock.record_read(2 * SECOND);
            // The rest of the body waited in a proxy.
            assert_eq!(
                read_after_wait(&mut clock, Duration::ZERO).await,
                2 * SECOND
            );
            clock.record_response(false);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_follow_backpressure_are_dated_at_its_start() {
        let mut clock = start_clock();
        sleep(MAX_READ_GAP).await;
        assert_eq!(
            read_after_wait(&mut clock, Duration::ZERO).await,
            Duration::ZERO
        );
        sleep(SECOND).await;
        for _ in 0..2 {
            assert_eq!(read_after_wait(&mut clock, Duration::ZERO).await, SECOND);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_that_follow_a_queue_delay_are_dated_at_its_start() {
        let (mut clock, queued_at) = (start_clock(), Instant::now());
        clock.record_empty_socket();
        sleep(MAX_READ_GAP / 2).await;
        clock.record_queue_delay(queued_at);
        read_after_wait(&mut clock, Duration::ZERO).await;
        assert_eq!(clock.get_arrival_interval().start, queued_at);
        read_after_wait(&mut clock, MIN_DRAINED_WAIT / 2).await;
        assert_eq!(clock.get_arrival_interval().start, queued_at);
        let age = read_after_wait(&mut clock, MIN_DRAINED_WAIT).await;
        assert_eq!(age, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn stall_of_the_upload_threads_delays_only_their_requests() {
        let mut clock = start_clock();
        clock.record_upload_class(Arc::new(StallMonitor::new()));
        assert_eq!(read_after_wait(&mut clock, SECOND).await, SECOND);
        clock.record_response(false);
        assert_eq!(read_after_wait(&mut clock, SECOND).await, Duration::ZERO);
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
        assert_eq!(read_after_wait(&mut clock, Duration::ZERO).await, SECOND);
    }
}
