//! Performs the steps of the restart rule, and answers the probes of other replicas.

use super::identity::{
    check_own_commits, find_logged_incarnation, is_same_catalog, list_ancestors,
    retain_selected_group,
};
use super::log_reports::collect_log_reports;
use super::unacknowledged_appends::{copy_required_entries, fetch_unacknowledged_append};
use crate::error::{RequestError, build_unavailable};
use crate::internal::{HostProbe, PeerRequest};
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::restart::{
    Epoch, ProbeReply, ProbeRound, Step, find_leader, get_latest_voter_sets, has_active_quorum,
};
use coravel_catalog_raft::types::{LogId, RaftGroupId, ReplicaId};
use coravel_protocol::catalog::CatalogFailure;
use coravel_runtime::{Priority, read_wall_clock_ms};
use coravel_types::{CatalogIncarnation, tagged::Named};
use futures::{StreamExt, stream::FuturesUnordered};
use openraft::{LogIdOptionExt, Vote, raft::VoteRequest};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub async fn handle_probe(replica: &Replica, promise: Epoch) -> Result<HostProbe, CatalogFailure> {
    // It can acknowledge no fresh entry, so it must not count towards an active quorum.
    if replica.is_log_stalled() {
        return Err(build_unavailable("a write to its log is stalled"));
    }
    if promise > replica.log.get_record().promised_epoch {
        replica
            .restart
            .send_modify(|rule| rule.promise_epoch(promise));
        let update = replica.log.update_record(move |record| {
            record.promised_epoch = record.promised_epoch.max(promise)
        });
        update.await.map_err(build_unavailable)?;
    }
    // In this order, the log includes whatever was acknowledged before the reported promise.
    let is_active = replica.is_active();
    let record = replica.log.get_record();
    let state = replica.raft.with_raft_state(|state| {
        (
            state.server_state.is_leader(),
            state.log_ids.last().copied(),
            state.membership_state.effective().clone(),
        )
    });
    let (is_leader, last_log_id, membership) = state.await.map_err(build_unavailable)?;
    let vote_epoch = Epoch::from_term(record.vote.map_or(0, |vote| vote.leader_id.term));
    let history = replica.history.borrow().clone();
    let logged_incarnation = if history.incarnation == CatalogIncarnation::default() {
        let search = find_logged_incarnation(replica, history.last_index + 1);
        Some(search.await.map_err(build_unavailable)?.unwrap_or_default())
    } else {
        None
    };
    let voter_addresses = membership
        .voter_ids()
        .filter_map(|id| Some((id.host, replica.dialer.get_address(id.host)?)));
    Ok(HostProbe {
        id: replica.id,
        group: record.group,
        reply: ProbeReply {
            boot_id: replica.boot_id,
            is_active,
            is_leader,
            vote_epoch,
            promised_epoch: record.promised_epoch.max(vote_epoch),
            last_log_id,
            voter_sets: membership.membership().get_joint_config().clone(),
        },
        members: membership.nodes().map(|(id, _)| *id).collect(),
        addresses: replica.state.get_map().membership.catalog_addresses.clone(),
        history: Some(history),
        logged_incarnation,
        ancestors: list_ancestors(replica).map_err(|error| replica.stop_with_error(error))?,
        unix_ms: Some(read_wall_clock_ms()),
        last_commit_unix_ms: replica.restore.get_last_commit_unix_ms(),
        voter_addresses: Some(voter_addresses.collect()),
    })
}

pub async fn run_rejoin(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        wait_until_unsettled(&replica).await;
        probe_until_settled(&replica).await?;
    }
}

/// Tells the rule of applied entries until the replica is active.
pub async fn run_activation(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let mut applied = replica.applied.clone();
    let mut rule = replica.restart.subscribe();
    while !rule.borrow_and_update().is_active() {
        let last_applied = *applied.borrow_and_update();
        if let Some(log_id) = last_applied {
            replica.restart.send_if_modified(|rule| {
                rule.handle_applied_entry(log_id);
                rule.is_active()
            });
        }
        tokio::select! {
            Ok(()) = applied.changed() => {}
            _ = rule.changed() => {}
        }
    }
    tracing::info!("the replica has caught up");
    std::future::pending().await
}

/// A replica without leader heartbeats probes too: its Raft ID may have left the membership.
fn is_settled(replica: &Replica) -> bool {
    let term = replica.view.borrow().vote.leader_id.term;
    let needs_probes = replica.restart.borrow().needs_probes(term);
    !needs_probes && replica.health.connected.is_set()
}

async fn wait_until_unsettled(replica: &Replica) {
    let mut rule = replica.restart.subscribe();
    let mut is_connected = replica.health.connected.subscribe_changes();
    while is_settled(replica) {
        tokio::select! {
            _ = rule.changed() => {}
            _ = is_connected.changed() => {}
        }
    }
}

async fn probe_until_settled(replica: &Replica) -> Result<(), ReplicaError> {
    let start = Instant::now();
    let mut warning_time = start + WARNING_INTERVAL;
    let mut previous = ProbeRound::new();
    let mut promise = Epoch::default();
    while !is_settled(replica) {
        let probe_round = probe_hosts(replica, std::mem::take(&mut promise));
        let (probes, reporters) = collect_log_reports(replica, probe_round).await;
        check_own_commits(replica, &probes)?;
        let current = build_round(&probes);
        let mut step = Step::Wait;
        replica
            .restart
            .send_modify(|rule| step = rule.handle_probe_rounds(&previous, &current));
        let mut join_error = None;
        match step {
            Step::RequestPromises(epoch) => promise = epoch,
            Step::EnterEpoch(epoch) => enter_epoch(replica, epoch).await,
            Step::RequestFreshEntry(leader) => {
                join_error = join_group(replica, leader).await?.err();
                if join_error.is_some() {
                    fetch_unacknowledged_append(replica, leader.host).await;
                }
            }
            Step::Wait => {
                copy_required_entries(replica, &current, &reporters).await;
                let leader = find_leader(&current, Epoch::default());
                if let Some(leader) =
                    leader.filter(|leader| !probes[leader].members.contains(&replica.id))
                {
                    join_error = join_group(replica, leader).await?.err();
                }
            }
        }
        if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            let phase = replica.restart.borrow().get_phase();
            let hosts: Vec<_> = current.keys().map(|id| id.host.0).collect();
            let error = join_error.map(|error| error.to_string());
            let non_voter_hosts = list_non_voter_hosts(&current);
            let required_index = replica.restart.borrow().get_required_log_id().index();
            tracing::warn!(?phase, required_index, answering_hosts = ?hosts, ?non_voter_hosts, error, "the replica is not serving yet");
        }
        if !previous.is_empty() && !matches!(step, Step::RequestPromises(_)) {
            sleep((start.elapsed() / 20).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL)).await;
        }
        previous = current;
    }
    Ok(())
}

/// Returns the hosts that answer but do not count: with an empty disk, or an image from before a refill.
fn list_non_voter_hosts(round: &ProbeRound) -> Vec<u32> {
    let voter_sets = get_latest_voter_sets(round.values());
    let is_voter = |id: &ReplicaId| voter_sets.iter().any(|voters| voters.contains(id));
    let non_voters = round.keys().filter(|id| !is_voter(id));
    non_voters.map(|id| id.host.0).collect()
}

pub fn build_round(probes: &BTreeMap<ReplicaId, HostProbe>) -> ProbeRound {
    probes
        .iter()
        .map(|(id, probe)| (*id, probe.reply.clone()))
        .collect()
}

/// Returns early if the replies show a leader with a quorum, which is all that a rejoin needs. An
/// empty replica awaits every reply, because the first ones may be from another Raft group.
async fn probe_hosts(replica: &Replica, promise: Epoch) -> BTreeMap<ReplicaId, HostProbe> {
    let (mut probes, start_unix_ms) = (BTreeMap::new(), read_wall_clock_ms());
    let Ok(own_probe) = handle_probe(replica, promise).await else {
        sleep(MAX_PROBE_INTERVAL).await;
        return probes;
    };
    let (group, promised_epoch) = (own_probe.group, own_probe.reply.promised_epoch);
    probes.insert(replica.id, own_probe);
    let request = &replica.wrap_request(PeerRequest::Probe { promise });
    let hosts = replica
        .dialer
        .list_hosts()
        .into_iter()
        .filter(|&host| host != replica.id.host);
    let mut calls: FuturesUnordered<_> = hosts
        .map(|host| async move {
            (
                host,
                replica
                    .dialer
                    .call_host::<HostProbe>(host, Priority::Foreground, request)
                    .await,
            )
        })
        .collect();
    let deadline = Instant::now()
        + replica
            .config
            .replication
            .election_timeout
            .max(MIN_PROBE_TIMEOUT);
    while let Ok(Some((host, result))) = timeout_at(deadline, calls.next()).await {
        match result {
            Ok((probe, _))
                if probe.id.host == host
                    && (group.is_none() || is_same_catalog(&probes[&replica.id], &probe)) =>
            {
                let last_index = probe.history.as_ref().map(|history| history.last_index);
                if group.is_some() && last_index > Some(replica.history.borrow().last_index) {
                    replica.dialer.update_addresses(&probe.addresses);
                } else {
                    replica.dialer.add_addresses(&probe.addresses);
                }
                // The map's addresses come first, because an address that is known is kept.
                if let Some(addresses) = &probe.voter_addresses {
                    replica.dialer.add_addresses(addresses);
                }
                probes.insert(probe.id, probe);
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(%host, %error, "a probe failed"),
        }
        let round = build_round(&probes);
        if group.is_some()
            && has_active_quorum(&round, promised_epoch)
            && find_leader(&round, promised_epoch).is_some()
        {
            break;
        }
    }
    if group.is_none() {
        retain_selected_group(replica.id, &mut probes, start_unix_ms);
    }
    probes
}

/// The outer error is a failure of local storage.
async fn join_group(
    replica: &Replica,
    leader: ReplicaId,
) -> Result<Result<(), RequestError>, ReplicaError> {
    let request = replica.wrap_request(PeerRequest::Join { id: replica.id });
    let call = replica.dialer.call_host::<Named<(RaftGroupId, LogId)>>(
        leader.host,
        Priority::Foreground,
        &request,
    );
    let (group, fresh_entry) = match timeout(JOIN_TIMEOUT, call)
        .await
        .unwrap_or(Err(RequestError::Timeout))
    {
        Ok((Named(reply), _)) => reply,
        Err(error) => return Ok(Err(error)),
    };
    if replica.log.get_record().group.is_none() {
        replica
            .log
            .update_record(move |record| record.group = Some(group))
            .await?;
    }
    tracing::info!(%leader, index = fresh_entry.index, "the leader committed a fresh entry");
    replica
        .restart
        .send_modify(|rule| rule.handle_fresh_entry(fresh_entry));
    Ok(Ok(()))
}

/// Raises the vote by granting it to a candidate that does not exist. The next round retries
/// after a failure.
async fn enter_epoch(replica: &Replica, epoch: Epoch) {
    let Ok(current_vote) = replica
        .raft
        .with_raft_state(|state| *state.vote_ref())
        .await
    else {
        return;
    };
    if Epoch::from_term(current_vote.leader_id.term) >= epoch {
        return;
    }
    tracing::info!(epoch = epoch.0, "entering a new epoch");
    let first = epoch.get_first_leader_id();
    let request = VoteRequest {
        vote: Vote::new(first.term, first.node_id),
        last_log_id: replica.log.get_last_log_id(),
        // Overrides the previous leader's lease, which no read relies on.
        leadership_transfer_from: Some(current_vote),
    };
    let _ = replica.raft.vote(request).await;
}
