//! The regular checks of a running replica's state, and the check before an export.

use super::scrub_schedule::{MAX_DEVICE_DURATION, MAX_ROWS_DURATION, ScrubPacer, compute_pause};
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::{LogStore, run_blocking};
use coravel_catalog_raft::verdict::Verdict;
use coravel_catalog_state::{Snapshot, StateError, StateMachine};
use coravel_protocol::catalog::CatalogFailure;
use openraft::LogIdOptionExt;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while the replica waits for enough voters to confirm its hash.
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(50);
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(4);
/// With 4 MiB in a step, at most 100 MiB/s.
const DEVICE_STEP_INTERVAL: Duration = Duration::from_millis(40);
/// Bounds the delay of the first read: the scrub of a larger state finishes in the background.
const MAX_STARTUP_SCRUB_STEP_COUNT: usize = 128;

/// Scrubs without pauses, until the last row or for `max_step_count` steps.
pub fn scrub_rows(state: &StateMachine, max_step_count: usize) -> Result<(), StateError> {
    for _ in 0..max_step_count {
        if state.scrub_next_rows()?.is_break() {
            break;
        }
    }
    Ok(())
}

/// Returns the current state, once a majority has confirmed its hash. Its export fails unless
/// the rows have that hash.
pub async fn open_confirmed_snapshot(replica: &Replica) -> Result<Snapshot, CatalogFailure> {
    let state = replica.state.clone();
    let snapshot = run_blocking(move || state.open_snapshot()).await;
    let snapshot = snapshot.map_err(|error| replica.stop_with_error(error))?;
    let membership = replica.get_view().membership;
    let comparer = &replica.hash_comparer;
    match comparer
        .compare_hash(snapshot.get_state_hash(), &membership)
        .await
    {
        Verdict::Confirmed => Ok(snapshot),
        verdict => Err(build_unavailable(format!(
            "no majority of the voters confirmed its state hash: {verdict:?}"
        ))),
    }
}

/// Decides whether the replica's state is trusted, and returns a fault that any task recorded.
pub async fn run_comparisons(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let state = replica.state.clone();
    run_blocking(move || scrub_rows(&state, MAX_STARTUP_SCRUB_STEP_COUNT)).await?;
    replica.wait_until_active().await;
    loop {
        let (hash, membership) = (
            replica.state.get_state_hash(),
            replica.get_view().membership,
        );
        let verdict = replica.hash_comparer.compare_hash(hash, &membership).await;
        let is_trusted = verdict.update_trust(replica.health.trusted.is_set());
        replica.health.trusted.set_value(is_trusted);
        let metrics = &replica.metrics;
        metrics
            .state_hash_confirmations
            .inc_by((verdict == Verdict::Confirmed).into());
        metrics
            .is_disputed
            .set((verdict == Verdict::Disputed).into());
        replica.state.get_faults().check_faults()?;
        if verdict == Verdict::Unconfirmed && !is_trusted {
            sleep(CONFIRMATION_RETRY_DELAY).await;
        } else {
            sleep(COMPARISON_INTERVAL).await;
        }
    }
}

/// Recomputes the state hash from the stored rows, then verifies the files on the device. The
/// first scrub starts at once.
pub async fn run_scrubber(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        let started_at = Instant::now();
        let interval_sum = scrub_state(&replica.state).await? + scrub_log(&replica.log).await?;
        let (directory, host) = (replica.directory.clone(), replica.id.host);
        if !run_blocking(move || Ok::<_, ReplicaError>(directory.is_record_intact(host))).await? {
            tracing::error!("the file `replica` is damaged; rewriting it from memory");
            replica.log.update_record(|_| ()).await?;
        }
        replica.metrics.state_scrubs.inc();
        sleep(compute_pause(interval_sum, started_at.elapsed())).await;
    }
}

/// Returns the sum of its step intervals.
async fn scrub_state(state: &StateMachine) -> Result<Duration, ReplicaError> {
    let [row_step_count, device_step_count] = {
        let state = state.clone();
        run_blocking(move || state.estimate_scrub_step_counts()).await?
    };
    let mut row_pacer = ScrubPacer::new(SCRUB_STEP_INTERVAL, row_step_count, MAX_ROWS_DURATION);
    loop {
        let state = state.clone();
        if run_blocking(move || state.scrub_next_rows())
            .await?
            .is_break()
        {
            break;
        }
        row_pacer.wait_for_next_step().await;
    }
    let mut device_pacer =
        ScrubPacer::new(DEVICE_STEP_INTERVAL, device_step_count, MAX_DEVICE_DURATION);
    let mut step = ControlFlow::Continue(0);
    while let ControlFlow::Continue(extent_index) = step {
        let state = state.clone();
        step = run_blocking(move || state.scrub_device(extent_index)).await?;
        device_pacer.wait_for_next_step().await;
    }
    Ok(row_pacer.get_interval_sum() + device_pacer.get_interval_sum())
}

/// Returns the sum of its step intervals.
async fn scrub_log(log: &LogStore) -> Result<Duration, ReplicaError> {
    let mut interval_sum = Duration::ZERO;
    let (mut next_index, end_index) = (Some(0), log.get_last_log_id().next_index());
    while let Some(index) = next_index {
        next_index = log
            .inspect_files(move |files| files.scrub_entries(index..end_index))
            .await??;
        interval_sum += SCRUB_STEP_INTERVAL;
        sleep(SCRUB_STEP_INTERVAL).await;
    }
    Ok(interval_sum)
}
