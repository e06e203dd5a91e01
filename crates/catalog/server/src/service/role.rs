//! Runs the tasks of a leader or a follower: hints, membership and scheduled commands.

use super::commit::run_internal_commands;
use super::feed::relay_hints;
use super::leadership::Leadership;
use super::reads::wait_for_commits;
use crate::clock::CatalogClock;
use crate::consensus::{list_hosts, reconcile_membership, watch_host_replacement};
use crate::error::{RequestError, build_unavailable};
use crate::lease::{is_gate_closed, is_lease_enforced, maintain_lease, may_serve};
use crate::replica::{RaftView, Replica};
use coravel_catalog_controller::Monitor;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::history::{Branch, BranchId};
use coravel_runtime::read_wall_clock_ms;
use coravel_types::{CatalogIncarnation, FeatureRange};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Computing hints takes at most one part in this many of a core.
const HINT_PAUSE_FACTOR: u32 = 10;
/// Each change of the hints wakes every node, so a large cluster publishes watermarks less often.
const MIN_PROGRESS_INTERVAL_PER_NODE: Duration = Duration::from_micros(800);

/// Runs the tasks of a leader or a follower, while its state is trusted, and restarts them at each
/// change of vote and each loss of the quorum.
pub async fn follow_role(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let mut views = replica.view.subscribe();
    loop {
        replica.health.trusted.wait_for_value(true).await;
        let view = views.borrow_and_update().clone();
        let get_role = |view: &RaftView| (view.vote, view.leader, view.is_leader);
        tokio::select! {
            () = run_role_tasks(&replica, &view) => {}
            () = replica.health.trusted.wait_for_value(false) => {}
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
    replica.health.connected.wait_for_value(false).await;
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

/// Applies every earlier commit, starts the first incarnation of a new catalog, and starts a branch.
async fn prepare_leadership(
    replica: &Replica,
    start: &LazyLock<(Branch, CatalogClock), impl FnOnce() -> (Branch, CatalogClock)>,
) -> Result<(), RequestError> {
    wait_for_commits(replica).await?;
    // Report streams end while this is false, which it briefly is after a long election.
    replica.health.connected.wait_for_value(true).await;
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
    let is_confirmed = is_lease_enforced(replica) && replica.restore.is_confirmed();
    if !replica.state.has_commands_after_restore()
        && !is_confirmed
        && voter_sets
            .iter()
            .any(|voters| voters.len() / 2 < host_count / 2)
    {
        return Err(build_unavailable("too few catalog hosts have joined").into());
    }
    super::level_gate::wait_for_served_level(replica).await?;
    let (branch, clock) = **start;
    let commands = vec![InternalCommand::StartBranch(branch)];
    Ok(run_internal_commands(replica, clock, commands).await??)
}

async fn run_monitor(replica: &Replica) {
    // Both start at the first proposal, because the catalog's time stops until the leader has a
    // quorum. `TimeEstimate` needs one clock for all commands of the branch.
    let start = LazyLock::new(|| {
        let branch = Branch {
            id: BranchId(rand::random_range(1..=u64::MAX)),
            started_unix_ms: replica.clocks.estimate_real_time(),
        };
        (branch, replica.clocks.resume_catalog_clock(&replica.state))
    });
    while let Err(error) = prepare_leadership(replica, &start).await {
        tracing::debug!(%error, "the leader is not ready");
        sleep(RETRY_DELAY).await;
    }
    let (config, state) = (replica.config.monitor.clone(), replica.state.clone());
    let monitor = run_blocking(move || Monitor::new(config, &state, Instant::now())).await;
    let Ok(monitor) = monitor.map_err(|error| replica.stop_with_error(error)) else {
        return;
    };
    let (branch, clock) = *start;
    let leadership = Arc::new(Leadership::new(replica, monitor, branch.id, clock));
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

/// Without a lease it only logs the losses, which change no object and no map.
async fn propose_due_commands(replica: &Replica, leadership: &Leadership) {
    let (clock, host) = (leadership.clock, replica.id.host);
    loop {
        sleep(POLL_INTERVAL).await;
        let _guard = leadership.map_locks.change.lock().await;
        let has_lease = may_serve(replica);
        let missing_lease = (!has_lease || is_gate_closed(replica))
            .then(|| leadership.lease.build_missing_lease(replica));
        let is_full = replica.disk_space.is_quorum_low();
        let poll = leadership.run_on_monitor(replica, move |monitor, state| {
            let now = Instant::now();
            monitor.observe_lease(missing_lease, now);
            let mut commands = Vec::new();
            if has_lease {
                commands = monitor.poll_commands(state, now, clock.get_unix_ms())?;
                commands.extend(monitor.poll_feed_commands(state, is_full, now)?);
            }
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
