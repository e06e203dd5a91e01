//! A lower bound on the rate at which a client sends or receives.

use super::arrival::{ArrivalClock, SocketRead};
use super::client_socket::ClientSocket;
use super::driver_handoff::DriverHandoff;
use super::wait_sampler::WaitSampler;
use crate::LimitsConfig;
use coravel_client::{RequestPermit, Reservation};
use coravel_transport::{grow_receive_buffer, inspect_unread_data, read_peer_window};
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

/// The default receive buffer fills within a short stall even at 1 Mbit/s, and the upload then
/// counts as having arrived at that stall. The kernel grows the buffer only for fast senders.
const UPLOAD_BUFFER_SIZE: u32 = 1 << 20;
/// Only a connection that has delivered this many bytes gets `UPLOAD_BUFFER_SIZE`.
const MIN_UPLOAD_SIZE: u64 = 128 << 10;
/// Bounds the waiting time that a client gains by advertising a large window.
const MAX_CREDITED_WINDOW_SIZE: u32 = 32 << 20;
/// Linux reopens a full window when a 16th of the buffer is free, and advertises about half of it.
const WINDOW_CREDIT_DIVISOR: u32 = 4;
/// A smaller write is not worth the system call that reads the window.
const MIN_WINDOW_SAMPLE_SIZE: usize = 16 << 10;
/// A proxy's send buffer takes up to several MiB, and accepts more only once a third of it is free.
/// So half of the bytes written within this range count as credit, whatever the proxy's own window.
const CREDITED_WRITE_RANGE: Range<u64> = 512 << 10..4608 << 10;
/// A wait is charged in steps of at most this, so that a pause of this process costs only one.
const MAX_WAIT_STEP: Duration = Duration::from_millis(500);

/// The permit of a connection's latest admitted request, and its part of `ConnectionShares`. Both
/// last until the connection is idle.
pub(super) type CurrentPermit = Arc<Mutex<Option<(RequestPermit, Reservation)>>>;

/// A budget of waiting time that each transferred byte replenishes. Only waits for the client
/// consume it, so a slow cluster never counts against the client. Also tells admission whether the
/// client limits the request's speed.
pub(super) struct RateGuard {
    budget: Duration,
    max_budget: Duration,
    /// Extends `max_budget` by the time for which a reader at the minimum rate may seem stopped.
    window_credit: Duration,
    min_bytes_per_second: f64,
    written_size: u64,
    /// The start of the current step of a wait.
    waiting_since: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
    sampler: WaitSampler,
    permit: CurrentPermit,
}

impl RateGuard {
    pub fn new(limits: &LimitsConfig, permit: CurrentPermit) -> Self {
        Self {
            budget: limits.body_timeout,
            max_budget: limits.body_timeout,
            window_credit: Duration::ZERO,
            min_bytes_per_second: limits.min_bytes_per_second.get() as f64,
            written_size: 0,
            waiting_since: None,
            timer: None,
            sampler: WaitSampler::default(),
            permit,
        }
    }

    fn report_conclusion(&self, is_client_bound: Option<bool>) {
        if let Some(is_bound) = is_client_bound
            && let Some((permit, _)) = &*self.permit.lock()
        {
            permit.set_requester_bound(is_bound);
        }
    }

    /// Call while the transfer is pending. Ready when the budget is exhausted.
    pub fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let conclusion = self.sampler.poll_sample(context, || {
            self.permit
                .lock()
                .as_ref()
                .is_some_and(|(permit, _)| permit.is_link_congested())
        });
        self.report_conclusion(conclusion);
        loop {
            let step = self.budget.min(MAX_WAIT_STEP);
            let timer = self
                .timer
                .get_or_insert_with(|| Box::pin(tokio::time::sleep(step)));
            if self.waiting_since.is_none() {
                let now = *self.waiting_since.insert(Instant::now());
                timer.as_mut().reset(now + step);
            }
            ready!(timer.as_mut().poll(context));
            self.charge_wait();
            if self.budget.is_zero() {
                return Poll::Ready(());
            }
        }
    }

    fn charge_wait(&mut self) {
        if let Some(time) = self.waiting_since.take() {
            self.budget = self
                .budget
                .saturating_sub(time.elapsed().min(MAX_WAIT_STEP));
        }
    }

    pub fn record_progress(&mut self, byte_count: usize) {
        let conclusion = self.sampler.record_progress(byte_count);
        self.report_conclusion(conclusion);
        self.charge_wait();
        let credit = Duration::from_secs_f64(byte_count as f64 / self.min_bytes_per_second);
        self.budget =
            (self.budget + credit).min(self.max_budget.saturating_add(self.window_credit));
    }

    fn record_peer_window(&mut self, window_size: u32) {
        self.raise_credit(
            (window_size.min(MAX_CREDITED_WINDOW_SIZE) / WINDOW_CREDIT_DIVISOR).into(),
        );
    }

    fn record_write(&mut self, byte_count: usize) {
        self.written_size = (self.written_size + byte_count as u64).min(CREDITED_WRITE_RANGE.end);
        self.raise_credit(self.written_size.saturating_sub(CREDITED_WRITE_RANGE.start) / 2);
        self.record_progress(byte_count);
    }

    fn raise_credit(&mut self, size: u64) {
        let credit = Duration::from_secs_f64(size as f64 / self.min_bytes_per_second);
        self.window_credit = self.window_credit.max(credit);
    }
}

/// A socket whose writes fail when the client reads too slowly, and whose reads are timed.
pub(super) struct GuardedSocket<'a> {
    pub socket: &'a mut ClientSocket,
    pub guard: RateGuard,
    pub arrival: &'a Mutex<ArrivalClock>,
    pub is_write_blocked: &'a AtomicBool,
    pub handoff: &'a DriverHandoff,
    pub read_size: u64,
}

impl AsyncRead for GuardedSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (free_size, started_at) = (buffer.remaining(), Instant::now());
        let needs_inspection = self.arrival.lock().needs_inspection(started_at);
        let unread_data = needs_inspection.then(|| inspect_unread_data((&*self.socket).into()));
        let result = Pin::new(&mut *self.socket).poll_read(context, buffer);
        let size = (free_size - buffer.remaining()) as u64;
        if result.is_pending() {
            self.arrival.lock().record_empty_socket();
        } else if size > 0 {
            self.arrival.lock().record_read(SocketRead {
                started_at,
                unread_data: unread_data.flatten().unwrap_or_default(),
                has_drained_socket: buffer.remaining() > 0,
            });
            if (self.read_size..self.read_size + size).contains(&MIN_UPLOAD_SIZE) {
                // A smaller buffer can only cause a refusal after a stall.
                grow_receive_buffer(&(&*self.socket).into(), UPLOAD_BUFFER_SIZE).ok();
            }
            self.read_size += size;
        }
        result
    }
}

impl AsyncWrite for GuardedSocket<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let progress = Pin::new(&mut *self.socket).poll_write_vectored(context, buffers)?;
        self.is_write_blocked
            .store(progress.is_pending(), Ordering::Relaxed);
        match progress {
            Poll::Ready(byte_count) => {
                if byte_count >= MIN_WINDOW_SAMPLE_SIZE
                    && let Some(window_size) = read_peer_window((&*self.socket).into())
                {
                    self.guard.record_peer_window(window_size);
                }
                self.guard.record_write(byte_count);
                self.handoff.record_write(byte_count);
                Poll::Ready(Ok(byte_count))
            }
            Poll::Pending => {
                let expiry = self.guard.poll_expiry(context);
                expiry.map(|()| Err(io::ErrorKind::TimedOut.into()))
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use std::task::Waker;

    /// Returns the time until `guard` expires.
    async fn wait_for_expiry(guard: &mut RateGuard) -> Duration {
        let started_at = Instant::now();
        poll_fn(|context| guard.poll_expiry(context)).await;
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_process_does_not_count_against_the_client() {
        let limits = LimitsConfig::default();
        let mut guard = RateGuard::new(&limits, CurrentPermit::default());
        let result = guard.poll_expiry(&mut Context::from_waker(Waker::noop()));
        assert!(result.is_pending());
        tokio::time::advance(2 * limits.body_timeout).await;
        let expected = limits.body_timeout - MAX_WAIT_STEP;
        assert_eq!(
            wait_for_expiry(&mut guard).await.as_secs(),
            expected.as_secs()
        );
    }

    #[tokio::test(start_paused = true)]
    async fn client_has_time_to_drain_a_third_of_what_a_proxy_may_have_buffered() {
        for size in (0..64).map(|index| index << 16) {
            let mut guard = RateGuard::new(&LimitsConfig::default(), CurrentPermit::default());
            guard.record_write(size);
            let drain_seconds = size as f64 / 3.0 / guard.min_bytes_per_second;
            let elapsed = wait_for_expiry(&mut guard).await;
            assert!(elapsed.as_secs_f64() > drain_seconds, "size={size}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn credit_for_a_proxy_starts_at_512_kib_and_is_bounded() {
        for (written_kib, expected_seconds) in [
            (512, 60),
            (1024, 60 + 64),
            (5 << 10, 60 + 512),
            (100 << 10, 60 + 512),
        ] {
            let mut guard = RateGuard::new(&LimitsConfig::default(), CurrentPermit::default());
            (0..written_kib).for_each(|_| guard.record_write(1 << 10));
            assert_eq!(
                wait_for_expiry(&mut guard).await.as_secs(),
                expected_seconds
            );
        }
    }

    /// A documented limit: Linux can hide 13 minutes of reading at the minimum rate behind 32 MiB.
    #[tokio::test(start_paused = true)]
    async fn stopped_reader_with_any_window_expires_within_36_minutes() {
        for window_size in [32 << 20, u32::MAX] {
            let mut guard = RateGuard::new(&LimitsConfig::default(), CurrentPermit::default());
            guard.record_peer_window(window_size);
            guard.record_write(1 << 30);
            assert_eq!(wait_for_expiry(&mut guard).await.as_secs() / 60, 35);
        }
    }
}
