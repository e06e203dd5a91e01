//! The party that waits for a mutation, such as the gateway's HTTP client (I11).

use crate::{ClientError, Result};
use coravel_protocol::command::{MutationSignature, SignatureDate};
use coravel_runtime::read_wall_clock_ms;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A request is not refused for its date unless it took longer than this to reach the gateway.
const MAX_HEADER_DELAY: Duration = Duration::from_millis(500);
/// An SDK that adopts the `Date` of a response signs within this of the gateway's clock.
const MAX_CURRENT_SKEW_S: u64 = 3;
/// Twice the clock skew that a signature may have.
const MAX_DATE_DIFFERENCE_S: u64 = 1800;

pub trait Requester: Send + Sync {
    /// A proxy or a partition can keep this true after the requester has disconnected.
    fn is_connected(&self) -> bool;

    /// Returns the interval in which the latest byte of the request arrived, or would have arrived
    /// if this process had not delayed it.
    fn get_arrival_interval(&self) -> Range<Instant>;

    /// Records the catalog's date of a commit, a lookup or a listing. The last one is the `Date` of
    /// the response: no version in the result is later, and no version that it lacks is earlier.
    fn record_date(&self, _unix_ms: u64) {}
}

/// The header of a request that was signed just before it was sent, unlike a presigned URL.
#[derive(Clone, Copy)]
pub struct SignedHeader {
    pub date: SignatureDate,
    pub received_at: Instant,
}

tokio::task_local! {
    static REQUESTER: Arc<dyn Requester>;
    static SIGNED_HEADER: Option<SignedHeader>;
}

/// Runs `future`, whose mutations fail instead of undoing one that the signer of `header` signed
/// after the request should have arrived. Has an effect only inside `run_for_requester`.
pub fn run_with_signed_header<F: Future>(
    header: Option<SignedHeader>,
    future: F,
) -> impl Future<Output = F::Output> {
    SIGNED_HEADER.scope(header, future)
}

/// Must be called on the task that started the mutation.
pub(crate) fn get_signed_header() -> Option<SignedHeader> {
    SIGNED_HEADER.try_get().ok()?
}

/// Must be called on the task that started the mutation, after its last byte has been read. The
/// transfer of the body extends the deadline, so that a slow upload still supersedes other writes.
pub(crate) fn build_signature() -> Option<MutationSignature> {
    let SignedHeader { date, received_at } = get_signed_header()?;
    let duration = get_arrival_interval()?.end - received_at + MAX_HEADER_DELAY;
    let deadline_unix_s = date.unix_s + duration.as_millis().div_ceil(1000) as u64;
    let received_unix_ms =
        read_wall_clock_ms().saturating_sub(received_at.elapsed().as_millis() as u64);
    // A request with a current date has waited in a queue only if its signer's clock is fast by as much.
    let max_lead_s = if date.unix_s.abs_diff(received_unix_ms / 1000) <= MAX_CURRENT_SKEW_S {
        2 * MAX_CURRENT_SKEW_S
    } else {
        MAX_DATE_DIFFERENCE_S
    };
    Some(MutationSignature {
        date,
        deadline_unix_s,
        max_unix_s: date.unix_s + received_at.elapsed().as_secs() + max_lead_s,
    })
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

pub(crate) fn record_date(unix_ms: u64) {
    let _ = REQUESTER.try_with(|requester| requester.record_date(unix_ms));
}

/// Must be called on the task that started the mutation. Returns `None` without a requester.
pub(crate) fn get_arrival_interval() -> Option<Range<Instant>> {
    REQUESTER
        .try_with(|requester| requester.get_arrival_interval())
        .ok()
}
