//! Timeouts that a pause of this process cannot exhaust.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until};

/// A timeout passes in this many steps, and a pause of any length consumes only one.
const STEP_COUNT: u32 = 16;
/// A timer that is later than this means that this process was not running.
pub const MAX_TIMER_DELAY: Duration = Duration::from_millis(250);

/// Completes once this process has run for a duration.
pub struct SteppedSleep {
    /// Created by the first poll, because most timeouts are never polled.
    timer: Option<Pin<Box<Sleep>>>,
    step_end: Instant,
    step: Duration,
    remaining_step_count: u32,
}

impl SteppedSleep {
    pub fn new(duration: Duration) -> Self {
        let step = duration / STEP_COUNT;
        Self {
            timer: None,
            step_end: Instant::now() + step,
            step,
            remaining_step_count: STEP_COUNT - 1,
        }
    }
}

impl Future for SteppedSleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let this = self.get_mut();
        let timer = this
            .timer
            .get_or_insert_with(|| Box::pin(sleep_until(this.step_end)));
        loop {
            ready!(timer.as_mut().poll(context));
            let now = Instant::now();
            if now > this.step_end + MAX_TIMER_DELAY {
                this.step_end = now;
            }
            if this.remaining_step_count == 0 {
                return Poll::Ready(());
            }
            this.remaining_step_count -= 1;
            this.step_end += this.step;
            timer.as_mut().reset(this.step_end);
        }
    }
}

/// Returns `None` once this process has run for `timeout` without the output of `future`.
pub async fn run_with_timeout<F: Future>(timeout: Duration, future: F) -> Option<F::Output> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = SteppedSleep::new(timeout) => None,
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_process_consumes_one_step_of_a_timeout() {
    let timeout = STEP_COUNT * Duration::from_secs(1);
    for (pause, expected_seconds) in [(Duration::ZERO, 16), (2 * timeout, 15)] {
        let sleep = SteppedSleep::new(timeout);
        tokio::time::advance(pause).await;
        let resumed_at = Instant::now();
        sleep.await;
        assert_eq!(resumed_at.elapsed().as_secs(), expected_seconds);
    }
}
