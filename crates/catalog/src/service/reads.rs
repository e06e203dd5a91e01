//! Linearizable reads on any replica.
//!
//! One round at a time obtains a read index for every reader that was waiting before the round
//! started. On the leader a round is a quorum of heartbeats; elsewhere, a request to the leader.

use crate::error::{ReplicaError, RequestError, build_unavailable};
use crate::internal::{Connection, PeerRequest};
use crate::replica::{RaftView, Replica};
use crate::storage::run_blocking;
use coravel_protocol::catalog::{CatalogFailure, QueryOutcome};
use coravel_protocol::query::Query;
use coravel_types::Identity;
use openraft::{LogIdOptionExt, ReadPolicy};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

const MAX_WAITING_COUNT: usize = 65_536;
/// Covers an election, so that a read resumes as soon as there is a leader.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(10);

type Waiter = oneshot::Sender<u64>;

pub struct ReadQueue(mpsc::Sender<Waiter>);

impl ReadQueue {
    pub fn new() -> (Self, mpsc::Receiver<Waiter>) {
        let (sender, receiver) = mpsc::channel(MAX_WAITING_COUNT);
        (Self(sender), receiver)
    }

    /// Returns a log index that covers every entry committed before the call.
    pub async fn get_read_index(&self) -> Result<u64, CatalogFailure> {
        let (sender, receiver) = oneshot::channel();
        self.0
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
    let mut connection = None;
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
            let result = timeout(
                READ_TIMEOUT,
                fetch_read_index(&replica, &view, &mut connection),
            )
            .await;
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

async fn fetch_read_index(
    replica: &Replica,
    view: &RaftView,
    connection: &mut Option<Connection>,
) -> Result<u64, RequestError> {
    if view.is_leader {
        let linearizer = replica
            .raft
            .get_read_linearizer(ReadPolicy::ReadIndex)
            .await;
        return Ok(linearizer.map_err(build_unavailable)?.read_log_id().index());
    }
    let leader = view
        .leader
        .ok_or(CatalogFailure::NotLeader { leader: None })?;
    connection.take_if(|connection| connection.host != leader.host);
    let connection =
        connection.get_or_insert_with(|| Connection::new(replica.dialer.clone(), leader.host));
    connection
        .send_request(&replica.wrap_request(PeerRequest::GetReadIndex))
        .await
}

/// Returns once the state machine includes every command that committed before the call.
pub async fn wait_for_commits(replica: &Replica) -> Result<(), CatalogFailure> {
    replica.check_active()?;
    let index = replica.reads.get_read_index().await?;
    if replica.applied.borrow().index() >= Some(index) {
        return Ok(());
    }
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

/// Like `wait_for_commits`, and fails while the catalog has no incarnation.
pub async fn prepare_read(replica: &Replica) -> Result<(), CatalogFailure> {
    wait_for_commits(replica).await?;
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
    prepare_read(replica).await?;
    let result = if let Query::GetPosition(_) = query {
        // Its only record is in the root pages, which every commit has just written.
        replica
            .state
            .run_query(caller, &query)
            .map_err(ReplicaError::from)
    } else {
        let permit = timeout(READ_TIMEOUT, replica.query_permits.acquire()).await;
        let _permit = permit.map_err(|_| build_unavailable("too many queries are running"))?;
        let state = replica.state.clone();
        run_blocking(move || state.run_query(caller, &query)).await
    };
    result.map_err(|error| replica.stop_with_error(error))
}
