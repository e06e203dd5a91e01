//! The time that one read has spent waiting for nodes. It does not advance while the read decodes
//! or waits for its consumer, so neither starts a hedge or makes a node look slow.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until};

#[derive(Default)]
pub(super) struct WaitClock {
    earlier_waits: Duration,
    wait_started_at: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl WaitClock {
    pub fn is_running(&self) -> bool {
        self.wait_started_at.is_some()
    }

    pub fn start_wait(&mut self) {
        self.wait_started_at.get_or_insert_with(Instant::now);
    }

    pub fn end_wait(&mut self) {
        self.earlier_waits = self.get_time();
        self.wait_started_at = None;
    }

    pub fn get_time(&self) -> Duration {
        self.earlier_waits
            + self
                .wait_started_at
                .map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// Starts a wait, and completes when `get_time` reaches `time`. Most waits are short, so an
    /// earlier deadline of the timer is kept.
    pub fn poll_time(&mut self, context: &mut Context<'_>, time: Duration) -> Poll<()> {
        let started_at = *self.wait_started_at.get_or_insert_with(Instant::now);
        let deadline = started_at + time.saturating_sub(self.earlier_waits);
        if deadline <= Instant::now() {
            return Poll::Ready(());
        }
        let timer = self
            .timer
            .get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if timer.is_elapsed() || timer.deadline() > deadline {
            timer.as_mut().reset(deadline);
        }
        timer.as_mut().poll(context)
    }
}
