//! The leader's tasks: node reports, hints, status and scheduled commands.

use super::commands::run_internal_commands;
use super::lost_writes::{PositionReports, add_loss_problems};
use super::map_changes::MapLocks;
use super::party_status::{StatusQueue, apply_missing_lease};
use super::tickets::Tickets;
use super::{dispatch::send_reply, feed::relay_hints, reads::wait_for_commits};
use crate::clock::CatalogClock;
use crate::consensus::{list_hosts, list_replicas, reconcile_membership, watch_host_replacement};
use crate::error::{RequestError, build_unavailable};
use crate::integrity::confirm_rows;
use crate::lease::{LeaderLease, get_lease_status, is_lease_enforced, maintain_lease, may_serve};
use crate::replica::{RaftView, Replica, STALL_TIMEOUT, wait_for_flag};
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::{
    InternalCommand, Monitor, ReportStreamId, RowRanges, StateError, StateMachine,
};
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::{
    AffectedObjectCursor, AffectedObjectPage, CatalogStatus, ClusterStatus, FaultReport, NodeReport,
};
use coravel_runtime::read_wall_clock_ms;
use coravel_transport::Stream;
use coravel_types::{
    CatalogIncarnation, FeatureRange, GatewayId, Identity, NodeId, OperatorId, SegmentId,
};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// A new leader delays the status for at most this long, until the nodes have found it. They
/// need over 3 s to abandon a report stream to a silent leader.
const FIRST_REPORTS_TIMEOUT: Duration = Duration::from_secs(4);
/// Computing hints takes at most one part in this many of a core.
const HINT_PAUSE_FACTOR: u32 = 10;
/// Each change of the hints wakes every node, so a large cluster publishes watermarks less often.
const MIN_PROGRESS_INTERVAL_PER_NODE: Duration = Duration::from_micros(800);

/// The soft state of one term. It exists once the leader has applied every earlier commit.
pub struct Leadership {
    monitor: Arc<Mutex<Monitor>>,
    /// Signals that a node has come up, gone down or changed its disk health.
    node_change: Notify,
    pub map_locks: MapLocks,
    pub status_queue: StatusQueue,
    pub clock: CatalogClock,
    pub tickets: Tickets,
    started_at: Instant,
    pub position_reports: PositionReports,
    pub lease: LeaderLease,
    pub ended: CancellationToken,
}

impl Leadership {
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
    async fn run_confirmed_read<T: Send + 'static>(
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

pub async fn record_cut_off_operator(
    replica: &Replica,
    operator: OperatorId,
) -> Result<(), CatalogFailure> {
    let leadership = get_leadership(replica)?;
    if (leadership.monitor.lock().await).handle_cut_off_report(operator, Instant::now()) {
        replica.is_handover_requested.store(true, Relaxed);
    }
    Ok(())
}

/// Runs the tasks of a leader or a follower, while its state is trusted, and restarts them at each
/// change of vote and each loss of the quorum.
pub async fn follow_role(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let mut views = replica.view.subscribe();
    loop {
        wait_for_flag(&replica.is_trusted, true).await;
        let view = views.borrow_and_update().clone();
        let get_role = |view: &RaftView| (view.vote, view.leader, view.is_leader);
        tokio::select! {
            () = run_role_tasks(&replica, &view) => {}
            () = wait_for_flag(&replica.is_trusted, false) => {}
            () = wait_for_quorum_loss(&replica) => {}
            () = async { drop(views.wait_for(|newer| get_role(newer) != get_role(&view)).await) } => {}
        }
        if let Some(leadership) = replica.leadership.send_replace(None) {
            leadership.ended.cancel();
        }
    }
}

/// Without a quorum the leader closes the report streams, and that time is not the nodes' silence.
async fn wait_for_quorum_loss(replica: &Replica) {
    drop(
        replica
            .leadership
            .subscribe()
            .wait_for(Option::is_some)
            .await,
    );
    wait_for_flag(&replica.is_connected, false).await;
}

async fn run_role_tasks(replica: &Replica, view: &RaftView) {
    match view.leader {
        Some(_) if view.is_leader => {
            tokio::join!(maintain_membership(replica), run_monitor(replica));
        }
        Some(leader) => loop {
            if let Err(error) = relay_hints(replica, leader.host).await {
                tracing::debug!(%error, "the stream of hints ended");
            }
            sleep(RETRY_DELAY * 5).await;
        },
        None => std::future::pending().await,
    }
}

async fn maintain_membership(replica: &Replica) {
    loop {
        if let Err(error) = reconcile_membership(replica).await {
            tracing::info!(%error, "a membership change failed");
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Applies every earlier commit, starts the first incarnation of a new catalog, and starts `branch`.
async fn prepare_leadership(
    replica: &Replica,
    branch: &LazyLock<Branch>,
) -> Result<(), RequestError> {
    wait_for_commits(replica).await?;
    // Report streams end while this is false, which it briefly is after a long election.
    wait_for_flag(&replica.is_connected, true).await;
    if !replica.is_started() {
        let commands = vec![
            InternalCommand::StartIncarnation(CatalogIncarnation(rand::random_range(1..=u64::MAX))),
            InternalCommand::RaiseFeatureLevel(FeatureRange::SERVED.max),
            InternalCommand::SetCatalogAddresses(replica.configured_addresses.clone()),
        ];
        let clock = CatalogClock::resume_from(&replica.state);
        run_internal_commands(replica, clock, commands).await??;
    }
    // A restored catalog starts with one voter, and must not acknowledge a command on one disk.
    // Its first one waits until a majority of the voters is a majority of the hosts.
    let host_count = list_hosts(replica).len();
    let membership = replica.get_view().membership;
    let voter_sets = membership.membership().get_joint_config();
    // Reads need a lease, and a lease needs commits, so a confirmed restore starts on three hosts.
    let is_confirmed = is_lease_enforced(replica) && replica.is_restore_confirmed.load(Relaxed);
    if !replica.state.has_commands_after_restore()
        && !is_confirmed
        && voter_sets
            .iter()
            .any(|voters| voters.len() / 2 < host_count / 2)
    {
        return Err(build_unavailable("too few catalog hosts have joined").into());
    }
    super::level_gate::wait_for_served_level(replica).await?;
    let clock = replica.clocks.resume_catalog_clock(&replica.state);
    let commands = vec![InternalCommand::StartBranch(**branch)];
    Ok(run_internal_commands(replica, clock, commands).await??)
}

async fn run_monitor(replica: &Replica) {
    // Dated at its first proposal, because the catalog's time stops until the leader has a quorum.
    let branch: LazyLock<Branch> = LazyLock::new(|| Branch {
        id: BranchId(rand::random_range(1..=u64::MAX)),
        started_unix_ms: read_wall_clock_ms(),
    });
    let branch = &branch;
    while let Err(error) = prepare_leadership(replica, branch).await {
        tracing::debug!(%error, "the leader is not ready");
        sleep(RETRY_DELAY).await;
    }
    let (config, state) = (replica.config.monitor.clone(), replica.state.clone());
    let monitor = run_blocking(move || Monitor::new(config, &state, Instant::now())).await;
    let Ok(monitor) = monitor.map_err(|error| replica.stop_with_error(error)) else {
        return;
    };
    let leadership = Arc::new(Leadership {
        monitor: Arc::new(Mutex::new(monitor)),
        node_change: Notify::new(),
        map_locks: MapLocks::default(),
        status_queue: StatusQueue::default(),
        clock: replica.clocks.resume_catalog_clock(&replica.state),
        tickets: Tickets::new(branch.id, &replica.state),
        started_at: Instant::now(),
        position_reports: Default::default(),
        lease: LeaderLease::default(),
        ended: CancellationToken::new(),
    });
    replica.leadership.send_replace(Some(leadership.clone()));
    tokio::join!(
        watch_host_replacement(replica),
        maintain_lease(replica, &leadership),
        publish_hints(replica, &leadership),
        propose_due_commands(replica, &leadership)
    );
}

/// A change of a node's state is published at once, and watermarks at each poll.
async fn publish_hints(replica: &Replica, leadership: &Leadership) {
    loop {
        let computation = leadership.run_on_monitor(replica, |monitor, state| {
            let start = Instant::now();
            Ok((monitor.compute_hints(state, start), start.elapsed()))
        });
        if let Ok((hints, duration)) = computation.await {
            let mut pause = duration * HINT_PAUSE_FACTOR;
            if replica.feed.publish_hints(hints) {
                pause += replica.feed.get_publication_pause();
            }
            sleep(pause.min(POLL_INTERVAL)).await;
        }
        let interval = MIN_PROGRESS_INTERVAL_PER_NODE * replica.state.get_map().nodes.len() as u32;
        let _ = timeout(
            interval.max(POLL_INTERVAL),
            leadership.node_change.notified(),
        )
        .await;
    }
}

async fn propose_due_commands(replica: &Replica, leadership: &Leadership) {
    let (clock, host) = (leadership.clock, replica.id.host);
    loop {
        sleep(POLL_INTERVAL).await;
        if !may_serve(replica) {
            continue;
        }
        let _guard = leadership.map_locks.change.lock().await;
        let poll = leadership.run_on_monitor(replica, move |monitor, state| {
            let now = Instant::now();
            let mut commands = monitor.poll_commands(state, now, clock.get_unix_ms())?;
            commands.extend(monitor.poll_dated_commands(state, host, now, read_wall_clock_ms())?);
            Ok(commands)
        });
        let mut commands = poll.await.unwrap_or_default();
        commands.retain(|command| replica.disk_space.admit_cleanup(command).is_ok());
        if !commands.is_empty() {
            let result = run_internal_commands(replica, clock, commands).await;
            if result != Ok(Ok(())) {
                tracing::debug!(?result, "an internal command failed");
            }
        }
    }
}

pub async fn serve_reports(
    replica: &Replica,
    stream: &mut Stream,
    node: NodeId,
) -> Result<(), RequestError> {
    let leadership = get_leadership(replica)?;
    // A deposed leader that does not know it yet must not keep the node's reports.
    confirm_leadership(replica, &leadership).await?;
    send_reply(stream, ()).await?;
    let stream_id = leadership
        .monitor
        .lock()
        .await
        .handle_stream_opened(node, Instant::now());
    let result = tokio::select! {
        result = receive_reports(replica, &leadership, stream, node, stream_id) => result,
        () = leadership.ended.cancelled() => Ok(()),
        () = wait_for_flag(&replica.is_connected, false) => Ok(()),
    };
    leadership
        .monitor
        .lock()
        .await
        .handle_stream_closed(node, stream_id, Instant::now());
    leadership.node_change.notify_one();
    result
}

async fn receive_reports(
    replica: &Replica,
    leadership: &Leadership,
    stream: &mut Stream,
    node: NodeId,
    stream_id: ReportStreamId,
) -> Result<(), RequestError> {
    let mut disk_health = None;
    loop {
        let report: NodeReport = timeout(
            replica.config.monitor.report_timeout,
            stream.receive_message(),
        )
        .await??;
        if report.gaps.is_none() {
            leadership.lease.record_legacy_node(node);
        }
        let has_changed = disk_health.replace(report.disk_health) != Some(report.disk_health);
        let mut monitor = leadership.monitor.lock().await;
        if !monitor.is_current_stream(node, stream_id) {
            return Ok(());
        }
        monitor.handle_report(&replica.state, node, stream_id, report, Instant::now());
        if has_changed {
            leadership.node_change.notify_one();
        }
    }
}

/// Returns once the finding survives an election.
pub async fn record_fault(
    replica: &Replica,
    gateway: GatewayId,
    report: FaultReport,
) -> Result<(), CatalogFailure> {
    let leadership = get_leadership(replica)?;
    let record = leadership.run_on_monitor(replica, move |monitor, state| {
        if let Err(refusal) = monitor.handle_fault_report(state, gateway, report)? {
            tracing::debug!(%gateway, %refusal, "a fault report was refused");
        }
        monitor.build_findings_update(state)
    });
    if let Some(update) = record.await? {
        // The state machine never refuses this command.
        drop(run_internal_commands(replica, leadership.clock, vec![update]).await?);
    }
    Ok(())
}

pub async fn list_findings(
    replica: &Replica,
    gateway: GatewayId,
) -> Result<Vec<(NodeId, SegmentId)>, CatalogFailure> {
    let list = move |monitor: &mut Monitor, _: &_| Ok(monitor.list_findings(gateway.hospital));
    get_leadership(replica)?.run_on_monitor(replica, list).await
}

/// Returns the leadership once a quorum has confirmed it, and its monitor knows which nodes are up.
async fn get_informed_leadership(replica: &Replica) -> Result<Arc<Leadership>, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    while leadership.started_at.elapsed() < FIRST_REPORTS_TIMEOUT
        && !(leadership.monitor.lock().await).has_all_reports(&replica.state)
    {
        sleep(RETRY_DELAY).await;
    }
    confirm_leadership(replica, &leadership).await?;
    Ok(leadership)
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

pub async fn list_affected_objects(
    replica: &Replica,
    cursor: AffectedObjectCursor,
) -> Result<AffectedObjectPage, CatalogFailure> {
    let leadership = get_informed_leadership(replica).await?;
    let list = leadership.run_confirmed_read(replica, move |monitor, state| {
        monitor.list_affected_objects(state, cursor, Instant::now())
    });
    list.await
}

pub async fn compute_status(
    replica: &Replica,
    scope: StatusScope,
) -> Result<ClusterStatus, CatalogFailure> {
    let leadership = get_informed_leadership(replica).await?;
    let members = list_replicas(replica);
    let mut replicas: Vec<_> = members
        .iter()
        .map(|(id, member)| member.to_status(id.host))
        .collect();
    let member_hosts: BTreeSet<_> = members.keys().map(|id| id.host).collect();
    for &host in replica.state.get_map().membership.catalog_addresses.keys() {
        if !member_hosts.contains(&host) {
            let lag = replica
                .log
                .get_last_log_id()
                .map_or(0, |log_id| log_id.index + 1);
            replicas.push(coravel_protocol::status::ReplicaStatus {
                host,
                is_voter: false,
                is_up: false,
                lag,
            });
        }
    }
    let catalog = CatalogStatus {
        leader: replica.id.host,
        commit_index: replica.state.get_position().index,
        replicas,
        is_full: replica.disk_space.is_quorum_low(),
        backup_age_seconds: replica
            .backup_age
            .get_catalog_age()
            .map(|age| age.as_secs()),
    };
    let computation = leadership.run_confirmed_read(replica, move |monitor, state| {
        monitor.compute_status(state, catalog, scope, Instant::now(), read_wall_clock_ms())
    });
    let mut status = computation.await?;
    status.writable &= !status.catalog.is_full;
    if replica.is_commit_stalled.load(Relaxed) {
        status.writable = false;
        let description = format!(
            "no quorum has stored a log entry within {STALL_TIMEOUT:?}: check the disks of the \
             replicas that are not ready"
        );
        (status.processes).add_problem(Identity::Catalog(replica.id.host), description);
    }
    if let Some(description) = get_lease_status(replica).await?.problem {
        apply_missing_lease(&mut status, &leadership.lease.list_connected_nodes());
        (status.processes).add_problem(Identity::Catalog(replica.id.host), description);
    }
    add_loss_problems(replica, &leadership, &mut status).await?;
    Ok(status)
}
