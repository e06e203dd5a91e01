//! Decides when the leader tells a hospital's gateways to run fewer writes (journal/overload.md).
//!
//! Work waits for the log in the proposal queue, and for the CPU in the runtime's queue. Either must
//! be long as well as old, so that a stall under a moderate load is no overload.

use super::proposals::ProposalQueue;
use coravel_types::{GatewayId, HospitalId};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A younger queue is a burst.
const MIN_QUEUE_AGE: Duration = Duration::from_millis(100);
/// The writes that one gateway runs at once.
const MAX_WAITING_STREAM_COUNT: usize = 512;

/// The gateways' streams whose handlers have not started.
#[derive(Clone, Default)]
pub struct StreamBacklog(Arc<Mutex<BacklogState>>);

#[derive(Default)]
struct BacklogState {
    /// No entry is zero.
    counts: BTreeMap<HospitalId, usize>,
    total_count: usize,
    /// Since when `total_count` has exceeded `MAX_WAITING_STREAM_COUNT`.
    excess_start: Option<Instant>,
}

/// Counts one stream until it is dropped.
pub struct WaitingStream {
    backlog: StreamBacklog,
    hospital: HospitalId,
}

impl StreamBacklog {
    pub fn add_stream(&self, hospital: HospitalId) -> WaitingStream {
        let mut state = self.0.lock();
        *state.counts.entry(hospital).or_default() += 1;
        state.total_count += 1;
        if state.total_count > MAX_WAITING_STREAM_COUNT {
            state.excess_start.get_or_insert_with(Instant::now);
        }
        let backlog = self.clone();
        WaitingStream { backlog, hospital }
    }

    /// Returns `None` for a hospital with less than the average of the waiting streams.
    fn find_excess_age(&self, hospital: HospitalId, now: Instant) -> Option<Duration> {
        let state = self.0.lock();
        let age = now - state.excess_start?;
        (state.counts.get(&hospital)? * state.counts.len() >= state.total_count).then_some(age)
    }

    /// Returns `Acknowledgement::queue_age_ms`.
    pub fn find_queue_age_ms(&self, proposals: &ProposalQueue, gateway: GatewayId) -> Option<u32> {
        let now = Instant::now();
        let age = self
            .find_excess_age(gateway.hospital, now)
            .max(proposals.find_excess_age(gateway, now))?;
        (age >= MIN_QUEUE_AGE).then_some(age.as_millis() as u32)
    }
}

impl Drop for WaitingStream {
    fn drop(&mut self) {
        let mut state = self.backlog.0.lock();
        if let Some(count @ 2..) = state.counts.remove(&self.hospital) {
            state.counts.insert(self.hospital, count - 1);
        }
        state.total_count -= 1;
        if state.total_count <= MAX_WAITING_STREAM_COUNT {
            state.excess_start = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    #[tokio::test(start_paused = true)]
    async fn only_the_hospital_with_a_long_and_old_backlog_is_signalled() {
        let (backlog, proposals) = (StreamBacklog::default(), ProposalQueue::default());
        let hospitals @ [busy, light] = [1, 2].map(HospitalId);
        let add_streams =
            |hospital, count| Vec::from_iter((0..count).map(|_| backlog.add_stream(hospital)));
        let list_ages = || {
            hospitals.map(|hospital| {
                backlog.find_queue_age_ms(&proposals, GatewayId { hospital, index: 0 })
            })
        };
        let _streams = [add_streams(busy, 450), add_streams(light, 50)];
        advance(Duration::from_secs(10)).await;
        assert_eq!(list_ages(), [None, None]);
        let burst = add_streams(busy, 1000);
        assert_eq!(list_ages(), [None, None]);
        advance(Duration::from_millis(300)).await;
        assert_eq!(list_ages(), [Some(300), None]);
        drop(burst);
        assert_eq!(list_ages(), [None, None]);
    }
}
