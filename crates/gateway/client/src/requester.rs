//! The party that waits for a mutation, such as the gateway's HTTP client (I11).

use crate::{ClientError, Result};
use std::ops::Range;
use std::sync::Arc;
use tokio::time::Instant;

pub trait Requester: Send + Sync {
    /// A proxy or a partition can keep this true after the requester has disconnected.
    fn is_connected(&self) -> bool;

    /// Returns the interval in which the latest byte of the request arrived, or would have arrived
    /// if this process had not delayed it.
    fn get_arrival_interval(&self) -> Range<Instant>;

    /// Records that the request has waited in a queue since `queued_at`, with its body unread.
    fn record_queue_delay(&self, _queued_at: Instant) {}
}

tokio::task_local! {
    static REQUESTER: Arc<dyn Requester>;
}

/// Runs `future`, whose mutations fail instead of undoing a write that `requester` may have made
/// after it abandoned them. Outside this function, dropping a mutation's future abandons it.
pub fn run_for_requester<F: Future>(
    requester: Arc<dyn Requester>,
    future: F,
) -> impl Future<Output = F::Output> {
    REQUESTER.scope(requester, future)
}

/// Must be called on the task that started the mutation.
pub(crate) fn check_requester() -> Result<()> {
    match REQUESTER.try_with(|requester| requester.is_connected()) {
        Ok(false) => Err(ClientError::RequesterDisconnected),
        Ok(true) | Err(_) => Ok(()),
    }
}

pub(crate) fn record_queue_delay(queued_at: Instant) {
    let _ = REQUESTER.try_with(|requester| requester.record_queue_delay(queued_at));
}

/// Must be called on the task that started the mutation. Returns `None` without a requester.
pub(crate) fn get_arrival_interval() -> Option<Range<Instant>> {
    REQUESTER
        .try_with(|requester| requester.get_arrival_interval())
        .ok()
}
