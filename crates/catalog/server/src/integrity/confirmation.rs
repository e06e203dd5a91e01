//! Has other replicas confirm what this one answers until its first scrub ends.
//!
//! The state hash is maintained incrementally, so a majority confirms it even if a row on the disk
//! is wrong. Only a complete scrub ties it to the rows.

use super::comparison::wait_for_index;
use crate::error::build_unavailable;
use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::{storage::run_blocking, verdict::Verdict};
use coravel_catalog_state::{RowHashes, RowRanges};
use coravel_protocol::catalog::{CatalogFailure, QueryOutcome};
use coravel_protocol::query::Query;
use coravel_runtime::Priority;
use coravel_types::{CatalogHostId, CommitIndex, Identity, tagged::encode_value};
use crc_fast::CrcAlgorithm;
use futures::{StreamExt, stream, stream::FuturesUnordered};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{future::ready, pin::pin, time::Duration};
use tokio::time::{sleep, timeout};

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Returns the first outcome of `query` that two replicas give. Each is linearizable, so concurrent
/// commands can make all of them differ; the query then runs again.
pub async fn run_confirmed_query<F: Future<Output = Result<QueryOutcome, CatalogFailure>>>(
    replica: &Replica,
    caller: Identity,
    query: &Query,
    run_locally: impl Fn() -> F,
) -> Result<QueryOutcome, CatalogFailure> {
    let query = query.clone();
    let request = &replica.wrap_request(PeerRequest::RunQuery { caller, query });
    let call_host = |host| async move {
        let call = replica
            .dialer
            .call_host(host, Priority::Foreground, request);
        Ok(call.await.ok().map(|(outcome, _)| outcome))
    };
    let attempts = async {
        loop {
            let mut hosts = replica.list_voter_hosts();
            hosts.remove(&replica.id.host);
            let calls: FuturesUnordered<_> = hosts.into_iter().map(call_host).collect();
            let local_call = stream::once(async { run_locally().await.map(Some) });
            let mut replies = pin!(stream::select(local_call, calls));
            let mut outcomes = Vec::new();
            while let Some(reply) = replies.next().await {
                match reply? {
                    Some(outcome) if outcomes.contains(&outcome) => return Ok(Some(outcome)),
                    outcome => outcomes.extend(outcome),
                }
            }
            if outcomes.len() < 2 {
                return Ok(None);
            }
            sleep(RETRY_DELAY).await;
        }
    };
    let result = timeout(CONFIRMATION_TIMEOUT, attempts).await;
    result.unwrap_or(Ok(None))?.ok_or_else(|| {
        build_unavailable("its first scrub is running, and no second replica gave the same answer")
    })
}

/// Returns whether the outcomes of the commands applied so far may be reported.
pub async fn confirm_outcomes(replica: &Replica) -> bool {
    if replica.state.is_scrubbed() {
        return true;
    }
    let membership = replica.get_view().membership;
    let hash = replica.state.get_state_hash();
    replica.hash_comparer.compare_hash(hash, &membership).await == Verdict::Confirmed
}

pub async fn hash_rows(
    replica: &Replica,
    ranges: RowRanges,
    min_index: CommitIndex,
) -> Result<RowHashes, CatalogFailure> {
    let state = replica.state.clone();
    wait_for_index(&state, replica.applied.clone(), min_index).await;
    let result = run_blocking(move || state.hash_rows(&ranges)).await;
    result.map_err(|error| replica.stop_with_error(error))
}

/// Fails unless a second replica has the same rows in `ranges`.
pub async fn confirm_rows(replica: &Replica, ranges: RowRanges) -> Result<(), CatalogFailure> {
    let (state, tracked_ranges) = (replica.state.clone(), ranges.clone());
    let tracker = run_blocking(move || state.track_rows(tracked_ranges)).await;
    let tracker = &tracker.map_err(|error| replica.stop_with_error(error))?;
    let min_index = tracker.get_first_index();
    let request = &replica.wrap_request(PeerRequest::HashRows { ranges, min_index });
    let compare_with_host = |host| async move {
        let call = replica
            .dialer
            .call_host::<RowHashes>(host, Priority::Foreground, request);
        let Ok((hashes, _)) = call.await else {
            return false;
        };
        wait_for_index(&replica.state, replica.applied.clone(), hashes.index).await;
        tracker.find_hashes(hashes.index) == Some(hashes)
    };
    let calls: FuturesUnordered<_> = list_other_members(replica).map(compare_with_host).collect();
    match timeout(CONFIRMATION_TIMEOUT, calls.any(ready)).await {
        Ok(true) => Ok(()),
        _ => Err(build_unavailable(
            "its first scrub is running, and no second replica has the rows of this answer",
        )),
    }
}

/// A restored catalog has no second voter. A learner's snapshot was verified as it was sent.
fn list_other_members(replica: &Replica) -> impl Iterator<Item = CatalogHostId> {
    let membership = replica.get_view().membership;
    let mut hosts = BTreeSet::from_iter(membership.nodes().map(|(id, _)| id.host));
    hosts.remove(&replica.id.host);
    hosts.into_iter()
}

pub fn compute_map_checksum(replica: &Replica) -> u64 {
    let encoding = encode_value(&*replica.state.get_map());
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &encoding)
}

/// Whether a second replica has had the same cluster map. Later maps follow from it in memory.
#[derive(Default)]
pub struct MapConfirmation(AtomicBool);

impl MapConfirmation {
    pub async fn confirm_map(&self, replica: &Replica) -> Result<(), CatalogFailure> {
        if replica.state.is_scrubbed() || self.0.load(Relaxed) {
            return Ok(());
        }
        let expected = Some(compute_map_checksum(replica));
        let calls: FuturesUnordered<_> = list_other_members(replica)
            .map(|host| replica.poll_host(host, PeerRequest::GetMapChecksum))
            .collect();
        if !calls.any(|checksum| ready(checksum == expected)).await {
            return Err(build_unavailable(
                "its first scrub is running, and no second replica has the same cluster map",
            ));
        }
        self.0.store(true, Relaxed);
        Ok(())
    }
}
