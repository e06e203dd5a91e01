//! Timeouts for a client, which a pause of this process cannot exhaust.

use hyper::rt::{Sleep, Timer};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

/// A timeout passes in this many steps, and a pause of any length consumes only one.
const STEP_COUNT: u32 = 16;

struct SteppedSleep {
    timer: Pin<Box<tokio::time::Sleep>>,
    step: Duration,
    remaining_step_count: u32,
}

impl SteppedSleep {
    fn new(duration: Duration) -> Self {
        let step = duration / STEP_COUNT;
        Self {
            timer: Box::pin(tokio::time::sleep(step)),
            step,
            remaining_step_count: STEP_COUNT - 1,
        }
    }
}

impl Future for SteppedSleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.timer.as_mut().poll(context));
            if self.remaining_step_count == 0 {
                return Poll::Ready(());
            }
            self.remaining_step_count -= 1;
            let step = self.step;
            self.timer.set(tokio::time::sleep(step));
        }
    }
}

impl Sleep for SteppedSleep {}

/// The timer of hyper's `header_read_timeout`.
pub(super) struct ClientTimer;

impl Timer for ClientTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        Box::pin(SteppedSleep::new(duration))
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        self.sleep(deadline.saturating_duration_since(self.now()))
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }
}

/// Fails with `TimedOut` once this process has waited `timeout` for `transfer`.
pub(super) async fn wait_for_client<T>(
    timeout: Duration,
    transfer: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        result = transfer => result,
        () = SteppedSleep::new(timeout) => Err(io::ErrorKind::TimedOut.into()),
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_process_consumes_one_step_of_a_timeout() {
    let timeout = STEP_COUNT * Duration::from_secs(1);
    for (pause, expected_seconds) in [(Duration::ZERO, 16), (2 * timeout, 15)] {
        let sleep = ClientTimer.sleep_until(ClientTimer.now() + timeout);
        tokio::time::advance(pause).await;
        let resumed_at = tokio::time::Instant::now();
        sleep.await;
        assert_eq!(resumed_at.elapsed().as_secs(), expected_seconds);
    }
}
