//! The regular checks of a running replica's state, and the check before an export.

use super::Verdict;
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::Snapshot;
use coravel_protocol::catalog::CatalogFailure;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(4);
/// The pause after a scrub is this multiple of its duration, because it displaces cached pages.
const SCRUB_PAUSE_FACTOR: u32 = 30;
const MIN_SCRUB_PAUSE: Duration = Duration::from_secs(10);
/// Bounds the delay of the first read: the scrub of a larger state finishes in the background.
const MAX_STARTUP_SCRUB_STEP_COUNT: usize = 128;

/// Checks the state that the replica found on its disk, once, before it answers its first read.
/// A failed check records a fault, so that no query succeeds.
pub async fn verify_initial_state(replica: &Replica) -> Result<(), CatalogFailure> {
    let verify = async || {
        let state = replica.state.clone();
        let scrub = run_blocking(move || {
            for _ in 0..MAX_STARTUP_SCRUB_STEP_COUNT {
                if state.scrub_next_rows()?.is_break() {
                    break;
                }
            }
            Ok::<_, ReplicaError>(())
        });
        scrub.await?;
        let (hash, membership) = (
            replica.state.get_state_hash(),
            replica.get_view().membership,
        );
        replica.hash_comparer.compare_hash(hash, &membership).await;
        Ok::<_, ReplicaError>(replica.state.get_faults().check_faults()?)
    };
    let result = replica.initial_verification.get_or_try_init(verify).await;
    result
        .copied()
        .map_err(|error| replica.stop_with_error(error))
}

/// Returns the current state, once other voters have confirmed its hash. Its export fails unless
/// the rows have that hash.
pub async fn open_confirmed_snapshot(replica: &Replica) -> Result<Snapshot, CatalogFailure> {
    let state = replica.state.clone();
    let snapshot = run_blocking(move || state.open_snapshot()).await;
    let snapshot = snapshot.map_err(|error| replica.stop_with_error(error))?;
    let membership = replica.get_view().membership;
    let comparer = &replica.hash_comparer;
    match (comparer.compare_hash(snapshot.get_state_hash(), &membership)).await {
        Verdict::Confirmed => Ok(snapshot),
        verdict => Err(build_unavailable(format!(
            "the other voters did not confirm its state hash: {verdict:?}"
        ))),
    }
}

/// Compares the state hash with the other voters', and returns a fault that any task recorded.
pub async fn run_comparisons(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        if replica.is_started() {
            let (index, hash) = replica.state.get_state_hash();
            let membership = replica.get_view().membership;
            let comparison = replica
                .hash_comparer
                .compare_hash((index, hash), &membership);
            if comparison.await == Verdict::Confirmed {
                replica.metrics.state_hash_confirmations.inc();
            }
        }
        replica.state.get_faults().check_faults()?;
        sleep(COMPARISON_INTERVAL).await;
    }
}

/// Recomputes the state hash from the stored rows, starting at once.
pub async fn run_scrubber(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        let start = Instant::now();
        loop {
            let state = replica.state.clone();
            if run_blocking(move || state.scrub_next_rows())
                .await?
                .is_break()
            {
                break;
            }
            sleep(SCRUB_STEP_INTERVAL).await;
        }
        replica.metrics.state_scrubs.inc();
        sleep(MIN_SCRUB_PAUSE.max(start.elapsed() * SCRUB_PAUSE_FACTOR)).await;
    }
}
