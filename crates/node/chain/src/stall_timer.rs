//! Fails the wait for a link's next message, unless that message makes progress.
//!
//! Each helper forwards only whole messages, so behind full links the first one can take longer
//! than `stall_timeout` to cross the chain (journal/bugs/bug-1401-repair-behind-full-links.md).

use std::pin::Pin;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};

/// Checks for progress per timeout.
const CHECK_COUNT: u32 = 4;
/// A sender can feign progress, so no message may take more than this many timeouts.
const MAX_TIMEOUT_COUNT: u32 = 8;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum StepResult<T> {
    Done(T),
    /// The step was cancelled for a check, and the wait continues with the next one.
    Waiting,
    Stalled,
}

#[derive(Clone, Copy)]
struct Wait {
    started_at: Instant,
    progressed_at: Instant,
}

/// Moving one timer costs less than registering one per step.
pub(crate) struct StallTimer {
    timeout: Duration,
    sleep: Pin<Box<Sleep>>,
    wait: Option<Wait>,
}

impl StallTimer {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            sleep: Box::pin(sleep(timeout)),
            wait: None,
        }
    }

    /// Runs the cancel-safe `step` until the next check. `find_progress` returns whether the
    /// message has advanced since the given time. The wait lasts until `end_wait`.
    pub async fn run_step<T>(
        &mut self,
        step: impl Future<Output = T>,
        find_progress: impl FnOnce(Instant) -> bool,
    ) -> StepResult<T> {
        let interval = self.timeout / CHECK_COUNT;
        let wait = self.wait.get_or_insert_with(|| {
            let now = Instant::now();
            self.sleep.as_mut().reset(now + interval);
            Wait {
                started_at: now,
                progressed_at: now,
            }
        });
        tokio::select! {
            biased;
            result = step => return StepResult::Done(result),
            () = &mut self.sleep => {}
        }
        let now = Instant::now();
        if find_progress(wait.progressed_at) {
            wait.progressed_at = now;
        }
        let deadline = (wait.progressed_at + self.timeout)
            .min(wait.started_at + self.timeout * MAX_TIMEOUT_COUNT);
        if now >= deadline {
            return StepResult::Stalled;
        }
        self.sleep.as_mut().reset(deadline.min(now + interval));
        StepResult::Waiting
    }

    /// The sender has reported that it waits for its own predecessor.
    pub fn record_progress(&mut self) {
        if let Some(wait) = &mut self.wait {
            wait.progressed_at = Instant::now();
        }
    }

    pub fn end_wait(&mut self) {
        self.wait = None;
    }
}

#[tokio::test(start_paused = true)]
async fn wait_ends_one_timeout_after_the_last_progress_and_after_eight_at_most() {
    let mut timer = StallTimer::new(Duration::from_secs(20));
    for (progress_seconds, expected_seconds) in [(0, 20), (45, 65), (1000, 160)] {
        let start = Instant::now();
        let find_progress = |time| time < start + Duration::from_secs(progress_seconds);
        let step = std::future::pending::<()>;
        while timer.run_step(step(), find_progress).await == StepResult::Waiting {}
        assert_eq!(start.elapsed().as_secs(), expected_seconds);
        timer.end_wait();
    }
}
