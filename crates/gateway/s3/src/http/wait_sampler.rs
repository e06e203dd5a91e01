//! Detects whether a client, not the gateway or the cluster, limits the speed of its request.
//!
//! Durations cannot tell: on an overloaded gateway every wait is long, because the task is polled
//! late. The runtime delivers a timer and a socket's readiness together, though. So a transfer that
//! is still pending after a timer has fired really waits for its client, or for the network.
//! While the gateway's own link has a queue, that link is the limit of every fast transfer.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until};

const SAMPLING_INTERVAL: Duration = Duration::from_millis(10);
/// A sample that has not found the transfer pending this long after its time counts as progress.
const SAMPLE_TOLERANCE: Duration = Duration::from_millis(3);
const MAX_SCORE: u8 = 3;
/// A transfer is fast if it moves this many bytes in `SPEED_INTERVAL`.
const MIN_FAST_SIZE: f64 = 1e6;
const SPEED_INTERVAL: Duration = Duration::from_millis(500);

/// Its methods return a new conclusion: whether the client limits the speed.
#[derive(Default)]
pub(super) struct WaitSampler {
    /// Samples that found the transfer pending, less those that did not, within `0..=MAX_SCORE`.
    score: u8,
    next_sample_at: Option<Instant>,
    /// Transferred bytes, decayed exponentially over `SPEED_INTERVAL` at each sample.
    recent_size: f64,
    sampled_at: Option<Instant>,
    state: WaitState,
    timer: Option<Pin<Box<Sleep>>>,
}

#[derive(Default, PartialEq)]
enum WaitState {
    #[default]
    Progressing,
    Pending,
    /// Pending at `MAX_SCORE`, which further samples would not change.
    Confirmed,
}

impl WaitSampler {
    /// Call while the transfer is pending.
    pub fn poll_sample(
        &mut self,
        context: &mut Context<'_>,
        is_link_congested: impl Fn() -> bool,
    ) -> Option<bool> {
        let mut conclusion = None;
        while self.state != WaitState::Confirmed {
            if self.state == WaitState::Progressing {
                conclusion = self.record_progress(0);
                self.state = WaitState::Pending;
                self.reset_timer();
            }
            if self.timer.as_mut()?.as_mut().poll(context).is_pending() {
                break;
            }
            self.start_next_interval(Instant::now());
            self.reset_timer();
            if self.recent_size >= MIN_FAST_SIZE && is_link_congested() {
                conclusion = self.decrement_score();
                continue;
            }
            self.score = (self.score + 1).min(MAX_SCORE);
            if self.score == MAX_SCORE {
                (self.state, conclusion) = (WaitState::Confirmed, Some(true));
            }
        }
        conclusion
    }

    /// The deadline is in the future, so that only a later turn of the runtime fires the timer.
    fn reset_timer(&mut self) {
        let earliest = Instant::now() + Duration::from_micros(1);
        let deadline = self.next_sample_at.map_or(earliest, |at| at.max(earliest));
        match &mut self.timer {
            Some(timer) => timer.as_mut().reset(deadline),
            None => self.timer = Some(Box::pin(sleep_until(deadline))),
        }
    }

    pub fn record_progress(&mut self, byte_count: usize) -> Option<bool> {
        self.recent_size += byte_count as f64;
        let now = Instant::now();
        let next_sample_at = self.next_sample_at.get_or_insert(now + SAMPLING_INTERVAL);
        let state = std::mem::take(&mut self.state);
        if now < *next_sample_at + SAMPLE_TOLERANCE {
            return None;
        }
        self.start_next_interval(now);
        if state == WaitState::Confirmed {
            return None;
        }
        self.decrement_score()
    }

    fn start_next_interval(&mut self, now: Instant) {
        let age = now - self.sampled_at.replace(now).unwrap_or(now);
        self.recent_size *= (-age.div_duration_f64(SPEED_INTERVAL)).exp();
        self.next_sample_at = Some(now + SAMPLING_INTERVAL);
    }

    fn decrement_score(&mut self) -> Option<bool> {
        self.score = self.score.saturating_sub(1);
        (self.score == 0).then_some(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use std::task::Poll;
    use tokio::time::{advance, sleep};

    /// Alternates between waits for the client and for the cluster. Returns the last conclusion.
    async fn run_transfer(
        sampler: &mut WaitSampler,
        client_ms: u64,
        cluster_ms: u64,
        is_link_congested: bool,
    ) -> bool {
        let mut conclusion = None;
        for _ in 0..200 {
            let mut client = Box::pin(sleep(Duration::from_millis(client_ms)));
            poll_fn(|context| {
                let result = client.as_mut().poll(context);
                let sample = match result {
                    Poll::Ready(()) => sampler.record_progress(128 << 10),
                    Poll::Pending => sampler.poll_sample(context, || is_link_congested),
                };
                conclusion = sample.or(conclusion);
                result
            })
            .await;
            advance(Duration::from_millis(cluster_ms)).await;
        }
        conclusion.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn conclusion_follows_the_party_that_takes_most_of_the_time() {
        let mut sampler = WaitSampler::default();
        for (client_ms, cluster_ms) in [(5000, 1), (1, 20), (2, 0), (1, 7), (40, 5)] {
            let is_client_bound = run_transfer(&mut sampler, client_ms, cluster_ms, false).await;
            assert_eq!(is_client_bound, client_ms > cluster_ms, "{client_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_client_is_the_limit_on_a_congested_link() {
        let mut sampler = WaitSampler::default();
        assert!(run_transfer(&mut sampler, 20, 0, false).await);
        assert!(!run_transfer(&mut sampler, 20, 0, true).await);
        assert!(run_transfer(&mut sampler, 200, 0, true).await);
    }

    #[tokio::test(start_paused = true)]
    async fn late_polls_are_not_attributed_to_the_client() {
        let mut sampler = WaitSampler::default();
        for _ in 0..100 {
            let sample =
                poll_fn(|context| Poll::Ready(sampler.poll_sample(context, || false))).await;
            advance(5 * SAMPLING_INTERVAL).await;
            assert_eq!((sample, sampler.record_progress(0)), (None, Some(false)));
        }
    }
}
