//! The time that one read has spent waiting for nodes. It does not advance while the read decodes
//! or waits for its consumer, so neither starts a hedge or makes a node look slow.

use coravel_runtime::MAX_TIMER_DELAY;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until};

#[derive(Default)]
pub(super) struct WaitClock {
    earlier_waits: Duration,
    wait_started_at: Option<Instant>,
    /// How much of the current wait counts.
    max_wait: Duration,
    timer: Option<Pin<Box<Sleep>>>,
}

impl WaitClock {
    pub fn is_running(&self) -> bool {
        self.wait_started_at.is_some()
    }

    pub fn start_wait(&mut self) {
        self.restart_wait(Duration::ZERO);
    }

    /// Returns the instant at which `get_time` reaches `time`, or `None` if it has.
    fn restart_wait(&mut self, time: Duration) -> Option<Instant> {
        self.end_wait();
        let (now, remaining) = (Instant::now(), time.saturating_sub(self.earlier_waits));
        (self.wait_started_at, self.max_wait) = (Some(now), remaining + MAX_TIMER_DELAY);
        (!remaining.is_zero()).then_some(now + remaining)
    }

    pub fn end_wait(&mut self) {
        self.earlier_waits = self.get_time();
        self.wait_started_at = None;
    }

    pub fn get_time(&self) -> Duration {
        self.earlier_waits
            + self.wait_started_at.map_or(Duration::ZERO, |start_time| {
                start_time.elapsed().min(self.max_wait)
            })
    }

    /// Starts a wait, and completes when `get_time` reaches `time`. Most waits are short, so an
    /// earlier deadline of the timer is kept.
    pub fn poll_time(&mut self, context: &mut Context<'_>, time: Duration) -> Poll<()> {
        let Some(deadline) = self.restart_wait(time) else {
            return Poll::Ready(());
        };
        let timer = self
            .timer
            .get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if timer.is_elapsed() || timer.deadline() > deadline {
            timer.as_mut().reset(deadline);
        }
        timer.as_mut().poll(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::Waker;

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_process_does_not_count_as_waiting() {
        let (mut clock, second) = (WaitClock::default(), Duration::from_secs(1));
        assert!(
            clock
                .poll_time(&mut Context::from_waker(Waker::noop()), second)
                .is_pending()
        );
        tokio::time::advance(30 * second).await;
        assert_eq!(clock.get_time().as_secs(), 1);
        std::future::poll_fn(|context| clock.poll_time(context, 20 * second)).await;
        assert_eq!(clock.get_time().as_secs(), 20);
    }
}
