//! The state that a running replica's tasks share.

use crate::CatalogConfig;
use crate::backup::BackupAge;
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
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, timeout};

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
    /// See `Replica::last_commit_unix_ms`.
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
    /// This host's wall clock when it last applied an entry that a quorum had just committed.
    pub last_commit_unix_ms: Mutex<Option<u64>>,
    /// The host of a voter that has joined a restored catalog or revoked this replica, which then
    /// answers nothing.
    pub superseding_host: Mutex<Option<CatalogHostId>>,
    /// Whether an administrator has confirmed to this process that its restore is intended.
    pub is_restore_confirmed: AtomicBool,
    /// The highest log index that a read waits for.
    pub awaited_index: watch::Sender<u64>,
    /// The time of the last message from a leader or, on the leader, from a quorum.
    pub last_contact: Mutex<Instant>,
    /// The first log index that the leader's last message did not declare committed.
    pub leader_commit_end: AtomicU64,
    /// Whether the replica is active and in recent contact with a leader.
    pub is_connected: watch::Sender<bool>,
    /// Whether a majority has confirmed the state hash, and no voter has disputed it since.
    pub is_trusted: watch::Sender<bool>,
    /// Whether the replica is connected, is trusted and applies the leader's commits, so that it may
    /// push its state to clients.
    pub is_current: watch::Sender<bool>,
    /// False while its certificate or its clock keeps clients from connecting.
    pub is_eligible: watch::Sender<bool>,
    /// The pings of other replicas since the last check of reachability.
    pub ping_count: AtomicU64,
    /// Whether a gateway or two operators have failed to reach this replica since that check.
    pub is_handover_requested: AtomicBool,
    /// When this replica last handed over at such a request, outside the interval of an earlier one.
    pub requested_handover_time: Mutex<Option<Instant>>,
    /// Whether the replica has a leader or a quorum, but receives no ping.
    pub is_unreachable: AtomicBool,
    /// Whether an entry of the log has been uncommitted for `STALL_TIMEOUT`.
    pub is_commit_stalled: AtomicBool,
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
    /// The first log index that the archive lacks; `u64::MAX` without an archive.
    pub archive_next_index: AtomicU64,
    pub backup_age: BackupAge,
    pub metrics: CatalogMetrics,
    pub failures: mpsc::Sender<ReplicaError>,
}

/// Stores `value`, and wakes the receivers only if it has changed.
pub fn publish_flag(flag: &watch::Sender<bool>, value: bool) {
    flag.send_if_modified(|current| std::mem::replace(current, value) != value);
}

pub async fn wait_for_flag(flag: &watch::Sender<bool>, expected: bool) {
    drop(flag.subscribe().wait_for(|&value| value == expected).await);
}

impl Replica {
    pub fn get_view(&self) -> RaftView {
        self.view.borrow().clone()
    }

    pub fn get_last_commit(&self) -> LastCommit {
        let position = self.history.borrow().get_last_position();
        let unix_ms = *self.last_commit_unix_ms.lock();
        LastCommit { position, unix_ms }
    }

    pub fn is_active(&self) -> bool {
        self.restart.borrow().is_active() && self.superseding_host.lock().is_none()
    }

    pub async fn wait_until_active(&self) {
        drop((self.restart.subscribe().wait_for(|rule| rule.is_active())).await);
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
        *self.is_current.borrow()
            && *self.is_eligible.borrow()
            && !self.is_log_stalled()
            && !self.is_unreachable.load(Relaxed)
            && self.is_voter()
            && self.is_started()
            && self.check_host_majority().is_ok()
    }

    pub fn check_active(&self) -> Result<(), CatalogFailure> {
        if self.is_active() {
            return Ok(());
        }
        Err(match *self.superseding_host.lock() {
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
        if *self.is_trusted.borrow() {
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
