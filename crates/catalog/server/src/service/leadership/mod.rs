//! The soft state of one leader's term.

mod map_locks;
mod tickets;

pub(super) use map_locks::PendingRegistration;

use super::reads::wait_for_commits;
use crate::clock::CatalogClock;
use crate::error::build_unavailable;
use crate::integrity::confirm_rows;
use crate::lease::LeaderLease;
use crate::replica::Replica;
use coravel_catalog_controller::Monitor;
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::{RowRanges, StateError, StateMachine};
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::history::BranchId;
use coravel_protocol::history::BranchPosition;
use coravel_protocol::scope::StatusScope;
use coravel_types::GatewayId;
use map_locks::MapLocks;
use std::collections::BTreeSet;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;
use tickets::Tickets;
use tokio::sync::{Mutex, Notify};
use tokio_util::sync::CancellationToken;

/// The soft state of one term. It exists once the leader has applied every earlier commit.
pub struct Leadership {
    pub(super) monitor: Arc<Mutex<Monitor>>,
    /// Signals that a node has come up, gone down or changed its disk health.
    pub(super) node_change: Notify,
    pub map_locks: MapLocks,
    pub status_queue: StatusQueue,
    pub clock: CatalogClock,
    pub tickets: Tickets,
    pub(super) started_at: Instant,
    pub position_reports: PositionReports,
    pub lease: LeaderLease,
    pub ended: CancellationToken,
}

/// Operators and hospitals are served one at a time. The Trust does not wait in this queue.
#[derive(Default)]
pub struct StatusQueue {
    /// Taken before `next_start`, so that each party has one position in that queue.
    pub(super) parties: parking_lot::Mutex<HashMap<StatusScope, Arc<Mutex<()>>>>,
    pub(super) next_start: Mutex<Option<tokio::time::Instant>>,
}

#[derive(Default)]
pub struct PositionReports {
    /// The lost positions that each gateway has reported, from its last complete report on.
    pub(super) positions: parking_lot::Mutex<BTreeMap<GatewayId, Vec<BranchPosition>>>,
    /// The gateways for which this leader has committed `InternalCommand::RecordRollback`.
    pub(super) recorded_gateways: parking_lot::Mutex<BTreeSet<GatewayId>>,
}

impl Leadership {
    pub(super) fn new(
        replica: &Replica,
        monitor: Monitor,
        branch: BranchId,
        clock: CatalogClock,
    ) -> Self {
        Self {
            monitor: Arc::new(Mutex::new(monitor)),
            node_change: Notify::new(),
            map_locks: MapLocks::default(),
            status_queue: StatusQueue::default(),
            clock,
            tickets: Tickets::new(branch, &replica.state),
            started_at: Instant::now(),
            position_reports: Default::default(),
            lease: LeaderLease::default(),
            ended: CancellationToken::new(),
        }
    }

    /// Runs an operation that reads the disk or visits every placement group.
    pub(super) async fn run_on_monitor<T: Send + 'static>(
        &self,
        replica: &Replica,
        operation: impl FnOnce(&mut Monitor, &StateMachine) -> Result<T, StateError> + Send + 'static,
    ) -> Result<T, CatalogFailure> {
        let mut monitor = self.monitor.clone().lock_owned().await;
        let state = replica.state.clone();
        let result = run_blocking(move || operation(&mut monitor, &state)).await;
        result.map_err(|error| replica.stop_with_error(error))
    }

    /// Like `run_on_monitor`. Until the first scrub ends, a second replica must have the rows that
    /// `operation` reads.
    pub(super) async fn run_confirmed_read<T: Send + 'static>(
        &self,
        replica: &Replica,
        operation: impl FnOnce(&mut Monitor, &StateMachine) -> Result<T, StateError> + Send + 'static,
    ) -> Result<T, CatalogFailure> {
        if replica.state.is_scrubbed() {
            return self.run_on_monitor(replica, operation).await;
        }
        let recording = self.run_on_monitor(replica, |monitor, state| {
            let (result, ranges) = RowRanges::record_reads(|| operation(monitor, state));
            Ok((result?, ranges))
        });
        let (value, ranges) = recording.await?;
        confirm_rows(replica, ranges).await?;
        Ok(value)
    }
}

pub fn get_leadership(replica: &Replica) -> Result<Arc<Leadership>, CatalogFailure> {
    replica.check_leader()?;
    let leadership = replica.leadership.borrow().clone();
    leadership.ok_or_else(|| build_unavailable("the leader has not confirmed a quorum yet"))
}

/// Waits for every earlier commit, and fails unless `leadership` is still that of the leader.
pub async fn confirm_leadership(
    replica: &Replica,
    leadership: &Leadership,
) -> Result<(), CatalogFailure> {
    wait_for_commits(replica).await?;
    // The read index may have come from a successor.
    if !std::ptr::eq(leadership, &*get_leadership(replica)?) {
        return Err(build_unavailable("the leader changed"));
    }
    Ok(())
}
