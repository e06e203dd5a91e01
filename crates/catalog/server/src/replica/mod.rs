//! The state that a running replica's tasks share.

mod flag;
mod health;
mod reachability;
mod restore_state;

pub use flag::Flag;
pub use health::ReplicaHealth;
pub use reachability::Reachability;
pub use restore_state::RestoreState;

use crate::CatalogConfig;
use crate::backup::ArchiveState;
use crate::consensus::list_hosts;
use crate::error::build_unavailable;
use crate::integrity::{HashComparer, MapConfirmation};
use crate::internal::{Addresses, Dialer, InternalRequest, PeerRequest};
use crate::lease::LeaseDeadline;
use crate::metrics::CatalogMetrics;
use crate::service::{
    ClusterFeed, DiskSpace, Leadership, LevelGate, ProposalQueue, ReadQueue, ReplicaClocks,
};
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::restart::{RestartState, groups::has_host_majority};
use coravel_catalog_raft::storage::{DataDir, LogStore};
use coravel_catalog_raft::types::{LogId, Raft, ReplicaId, StoredMembership, Vote};
use coravel_catalog_state::StateMachine;
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::history::{CommitHistory, LogPosition};
use coravel_runtime::Priority;
use coravel_transport::Endpoint;
use coravel_types::{CatalogHostId, tagged::Tagged};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;

const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// A write to the log, or a commit, that takes longer is stalled.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The parts of openraft's state that change rarely.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RaftView {
    pub vote: Vote,
    pub leader: Option<ReplicaId>,
    pub is_leader: bool,
    pub membership: Arc<StoredMembership>,
}

/// The contents of the file `last-commit-ID`.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct LastCommit {
    /// The last applied entry.
    #[n(0)]
    pub position: LogPosition,
    /// See `RestoreState::get_last_commit_unix_ms`.
    #[n(1)]
    pub unix_ms: Option<u64>,
}

pub struct Replica {
    pub id: ReplicaId,
    pub boot_id: u64,
    pub config: CatalogConfig,
    pub configured_addresses: Addresses,
    pub directory: DataDir,
    pub disk_space: DiskSpace,
    pub endpoint: Endpoint,
    pub dialer: Dialer,
    pub hash_comparer: HashComparer,
    pub map_confirmation: MapConfirmation,
    pub raft: Raft,
    pub log: LogStore,
    pub state: StateMachine,
    pub restart: watch::Sender<RestartState>,
    pub view: watch::Sender<RaftView>,
    /// The last entry that queries can see.
    pub applied: watch::Receiver<Option<LogId>>,
    pub history: watch::Receiver<CommitHistory>,
    /// The highest log index that a read waits for.
    pub awaited_index: watch::Sender<u64>,
    pub health: ReplicaHealth,
    pub reachability: Reachability,
    pub restore: RestoreState,
    pub leadership: watch::Sender<Option<Arc<Leadership>>>,
    pub clocks: ReplicaClocks,
    pub lease: watch::Sender<LeaseDeadline>,
    pub level_gate: LevelGate,
    pub proposals: ProposalQueue,
    pub reads: ReadQueue,
    /// Serializes membership changes.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// One permit: a snapshot or backup transfer that uses this replica's disk.
    pub transfer_permits: Semaphore,
    pub feed: ClusterFeed,
    pub archive: ArchiveState,
    pub metrics: CatalogMetrics,
    pub failures: mpsc::Sender<ReplicaError>,
}

impl Replica {
    pub fn get_view(&self) -> RaftView {
        self.view.borrow().clone()
    }

    pub fn get_last_commit(&self) -> LastCommit {
        let position = self.history.borrow().get_last_position();
        let unix_ms = self.restore.get_last_commit_unix_ms();
        LastCommit { position, unix_ms }
    }

    pub fn is_active(&self) -> bool {
        self.restart.borrow().is_active() && self.restore.get_superseding_host().is_none()
    }

    pub async fn wait_until_active(&self) {
        drop(
            self.restart
                .subscribe()
                .wait_for(|rule| rule.is_active())
                .await,
        );
    }

    pub fn is_voter(&self) -> bool {
        self.view
            .borrow()
            .membership
            .voter_ids()
            .any(|id| id == self.id)
    }

    /// Returns whether the first leader has started the catalog's first incarnation.
    pub fn is_started(&self) -> bool {
        !self.state.get_map().membership.catalog_addresses.is_empty()
    }

    pub fn is_log_stalled(&self) -> bool {
        self.log.get_write_duration() > STALL_TIMEOUT
    }

    /// Concerns only Raft. `/health/ready` also needs the lease.
    pub fn is_ready(&self) -> bool {
        self.health.can_serve_clients()
            && !self.is_log_stalled()
            && self.is_voter()
            && self.is_started()
            && self.check_host_majority().is_ok()
    }

    pub fn check_active(&self) -> Result<(), CatalogFailure> {
        if self.is_active() {
            return Ok(());
        }
        Err(match self.restore.get_superseding_host() {
            Some(host) => build_unavailable(format!(
                "the catalog on host {host} has superseded its incarnation or revoked it"
            )),
            None => build_unavailable("it has not caught up since its restart"),
        })
    }

    /// Fails until a majority of the hosts has joined a restored catalog, which shows that the
    /// restore was not abandoned.
    pub fn check_host_majority(&self) -> Result<(), CatalogFailure> {
        let has_majority = || {
            let stored = self.get_view().membership;
            has_host_majority(
                stored.membership().get_joint_config(),
                list_hosts(self).len(),
            )
        };
        if self.state.has_commands_after_restore() || has_majority() {
            return Ok(());
        }
        Err(build_unavailable(
            "no majority of the hosts has joined its restored catalog",
        ))
    }

    pub fn check_trusted(&self) -> Result<(), CatalogFailure> {
        if self.health.trusted.is_set() {
            return Ok(());
        }
        Err(build_unavailable(
            "no majority of the voters has confirmed its state hash",
        ))
    }

    /// Fails unless openraft considers this replica the leader. That is no proof of leadership.
    pub fn check_leader(&self) -> Result<(), CatalogFailure> {
        self.check_active()?;
        let view = self.view.borrow();
        if view.is_leader {
            return Ok(());
        }
        Err(CatalogFailure::NotLeader {
            leader: view.leader.map(|id| id.host),
        })
    }

    pub fn wrap_request(&self, request: PeerRequest) -> InternalRequest {
        let group = self.log.get_record().group;
        InternalRequest::Peer { group, request }
    }

    pub fn list_voter_hosts(&self) -> BTreeSet<CatalogHostId> {
        self.view
            .borrow()
            .membership
            .voter_ids()
            .map(|id| id.host)
            .collect()
    }

    /// Returns the reply of `host`, or `None` if it fails or is late.
    pub async fn poll_host<T: Tagged>(
        &self,
        host: CatalogHostId,
        request: PeerRequest,
    ) -> Option<T> {
        let request = self.wrap_request(request);
        let call = self.dialer.call_host(host, Priority::Foreground, &request);
        Some(timeout(POLL_TIMEOUT, call).await.ok()?.ok()?.0)
    }

    /// Stops the replica with `error`, and returns the failure for the request that met it.
    pub fn stop_with_error(&self, error: ReplicaError) -> CatalogFailure {
        let failure = build_unavailable(&error);
        let _ = self.failures.try_send(error);
        failure
    }
}
