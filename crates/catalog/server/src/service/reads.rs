//! Linearizable reads on any replica.
//!
//! One round at a time obtains a read index for every reader that was waiting before the round
//! started. On the leader a round is a confirmation by a quorum; elsewhere, a request to the leader.

use super::admission::QueryPermits;
use crate::consensus::{ReadIndex, ReadIndexSource};
use crate::error::build_unavailable;
use crate::integrity::run_confirmed_query;
use crate::lease::wait_for_lease;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::run_blocking;
use coravel_protocol::catalog::{CatalogFailure, QueryOutcome};
use coravel_protocol::query::{GetPosition, Query, TypedQuery};
use coravel_protocol::ticket::uses_tickets;
use coravel_runtime::{CpuClass, Executors, read_wall_clock_ms};
use coravel_types::Identity;
use minicbor::bytes::ByteVec;
use openraft::LogIdOptionExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

const MAX_WAITING_COUNT: usize = 65_536;
/// Covers an election, so that a read resumes as soon as there is a leader.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the first comparison of the state hash after the replica has caught up.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// Point queries run on the caller's thread while they are this fast, which shows that they do
/// not wait for the disk. Moving one to another thread costs more than answering it.
const MAX_INLINE_TIME_US: u64 = 200;
/// The average cannot predict a large manifest, which would block heartbeats on the same thread.
const MAX_INLINE_SEGMENT_COUNT: usize = 256;
const AVERAGE_WINDOW: u64 = 16;

type Waiter = oneshot::Sender<ReadIndex>;

pub struct ReadQueue {
    waiters: mpsc::Sender<Waiter>,
    query_permits: QueryPermits,
    /// A moving average of the time that a point query occupies its thread.
    blocking_time_us: AtomicU64,
}

impl ReadQueue {
    pub fn new(executors: &Executors) -> (Self, mpsc::Receiver<Waiter>) {
        let (sender, receiver) = mpsc::channel(MAX_WAITING_COUNT);
        let queue = Self {
            waiters: sender,
            query_permits: QueryPermits::new(executors.get_thread_count(CpuClass::Read)),
            blocking_time_us: AtomicU64::new(0),
        };
        (queue, receiver)
    }

    /// Returns a log index that covers every entry committed before the call.
    pub async fn get_read_index(&self) -> Result<ReadIndex, CatalogFailure> {
        let (sender, receiver) = oneshot::channel();
        self.waiters
            .try_send(sender)
            .map_err(|_| build_unavailable("too many reads are waiting"))?;
        let index = timeout(READ_TIMEOUT, receiver)
            .await
            .ok()
            .and_then(Result::ok);
        index.ok_or_else(|| {
            build_unavailable(format!(
                "no leader confirmed a quorum within {READ_TIMEOUT:?}"
            ))
        })
    }
}

pub async fn run_read_rounds(
    replica: Arc<Replica>,
    mut queue: mpsc::Receiver<Waiter>,
) -> Result<(), ReplicaError> {
    let mut views = replica.view.subscribe();
    let mut source = ReadIndexSource::default();
    let mut waiters = Vec::new();
    loop {
        if waiters.is_empty() {
            queue.recv_many(&mut waiters, MAX_WAITING_COUNT).await;
        }
        while waiters.len() < MAX_WAITING_COUNT
            && let Ok(waiter) = queue.try_recv()
        {
            waiters.push(waiter);
        }
        let view = views.borrow_and_update().clone();
        let round = async {
            let result = timeout(READ_TIMEOUT, source.fetch_read_index(&replica, &view)).await;
            let index = result.ok().and_then(Result::ok);
            if index.is_none() {
                sleep(RETRY_DELAY).await;
            }
            index
        };
        let index = tokio::select! {
            index = round => index,
            _ = views.changed() => None,
        };
        match index {
            Some(index) => waiters
                .drain(..)
                .for_each(|waiter| waiter.send(index).unwrap_or_default()),
            None => waiters.retain(|waiter| !waiter.is_closed()),
        }
    }
}

/// Returns once the state machine includes every command that committed before the call.
pub async fn wait_for_commits(replica: &Replica) -> Result<(), CatalogFailure> {
    wait_for_relevant_commits(replica, false).await
}

/// Returns whether `query` is a lookup that no entry of this replica's has yet to change.
fn is_independent_lookup(replica: &Replica, caller: Identity, query: &Query) -> bool {
    let (Query::LookupObject(lookup), Identity::Gateway(gateway)) =
        (query.split_name_key().0, caller)
    else {
        return false;
    };
    // `PendingKeys` has only the mutations with tickets.
    uses_tickets(replica.state.get_map().membership.feature_level)
        && !replica
            .proposals
            .pending_keys
            .lock()
            .may_change_object(gateway.hospital, &lookup.name)
}

/// Like `wait_for_commits`. If `may_skip_own_entries`, a leader does not wait for those of its term.
async fn wait_for_relevant_commits(
    replica: &Replica,
    may_skip_own_entries: bool,
) -> Result<(), CatalogFailure> {
    replica.check_active()?;
    replica.check_host_majority()?;
    if replica.check_trusted().is_err() {
        let _ = timeout(
            CONFIRMATION_TIMEOUT,
            replica.health.trusted.wait_for_value(true),
        )
        .await;
        replica.check_trusted()?;
    }
    let ReadIndex { index, own_entry } = replica.reads.get_read_index().await?;
    let last_applied = *replica.applied.borrow();
    let lacks_only_own_entries = (own_entry.zip(last_applied))
        .is_some_and(|(entry, applied)| entry.leader_id == applied.leader_id);
    if last_applied.index() >= Some(index) || (may_skip_own_entries && lacks_only_own_entries) {
        return Ok(());
    }
    replica
        .awaited_index
        .send_modify(|awaited| *awaited = index.max(*awaited));
    let mut applied = replica.applied.clone();
    let wait = timeout(
        READ_TIMEOUT,
        applied.wait_for(|applied| applied.index() >= Some(index)),
    );
    match wait.await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(build_unavailable(format!(
            "log entry {index} was not applied within {READ_TIMEOUT:?}"
        ))),
    }
}

/// Like `wait_for_commits`, and fails while the catalog has no incarnation or no lease.
pub async fn prepare_read(replica: &Replica) -> Result<(), CatalogFailure> {
    prepare_query(replica, false).await
}

async fn prepare_query(replica: &Replica, is_independent: bool) -> Result<(), CatalogFailure> {
    wait_for_relevant_commits(replica, is_independent).await?;
    wait_for_lease(replica).await?;
    check_started(replica)
}

pub fn check_started(replica: &Replica) -> Result<(), CatalogFailure> {
    if replica.is_started() {
        return Ok(());
    }
    Err(build_unavailable("the catalog is being created"))
}

pub async fn run_query(
    replica: &Replica,
    caller: Identity,
    query: Query,
) -> Result<QueryOutcome, CatalogFailure> {
    // The comparison of the state hash covers the position, which is held in memory.
    if matches!(query, Query::GetPosition(_)) {
        let outcome = run_local_query(replica, caller, query).await?;
        return Ok(outcome.map(|bytes| add_wall_clock(&bytes)));
    }
    if replica.state.is_scrubbed() {
        return run_local_query(replica, caller, query).await;
    }
    let run_locally = || run_local_query(replica, caller, query.clone());
    Box::pin(run_confirmed_query(replica, caller, &query, run_locally)).await
}

/// The state machine reads no clock, so its response has only the time of its last command.
fn add_wall_clock(bytes: &[u8]) -> ByteVec {
    let mut response = GetPosition::decode_response(bytes).expect("this process encoded it");
    response.wall_clock_ms = Some(read_wall_clock_ms());
    response.unix_ms = response.unix_ms.max(response.wall_clock_ms);
    GetPosition::encode_response(&response)
}

pub async fn run_local_query(
    replica: &Replica,
    caller: Identity,
    query: Query,
) -> Result<QueryOutcome, CatalogFailure> {
    prepare_query(replica, is_independent_lookup(replica, caller, &query)).await?;
    let is_point_query = matches!(
        query.split_name_key().0,
        Query::GetPosition(_)
            | Query::GetNameKey(_)
            | Query::GetBucket(_)
            | Query::GetUsage(_)
            | Query::LookupObject(_)
            | Query::GetSetting(_)
            | Query::GetSettingDigest(_)
    );
    let blocking_time_us = &replica.reads.blocking_time_us;
    let is_inline = is_point_query && blocking_time_us.load(Relaxed) < MAX_INLINE_TIME_US;
    let start = Instant::now();
    let inline_result = is_inline
        .then(|| {
            replica
                .state
                .run_bounded_query(caller, &query, MAX_INLINE_SEGMENT_COUNT)
        })
        .and_then(Result::transpose);
    let result = if let Some(result) = inline_result {
        result
            .map(|outcome| (outcome, start.elapsed()))
            .map_err(ReplicaError::from)
    } else {
        let state = replica.state.clone();
        let run = move || {
            let start = Instant::now();
            state
                .run_query(caller, &query)
                .map(|outcome| (outcome, start.elapsed()))
        };
        let permit = timeout(
            READ_TIMEOUT,
            replica
                .reads
                .query_permits
                .acquire_permit(caller, is_point_query),
        )
        .await;
        let _permit = permit.map_err(|_| build_unavailable("too many queries are running"))?;
        run_blocking(run).await
    };
    let (outcome, duration) = result.map_err(|error| replica.stop_with_error(error))?;
    if is_point_query {
        let sum_us =
            blocking_time_us.load(Relaxed) * (AVERAGE_WINDOW - 1) + duration.as_micros() as u64;
        blocking_time_us.store(sum_us / AVERAGE_WINDOW, Relaxed);
    }
    Ok(outcome)
}
