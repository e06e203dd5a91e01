//! Keeps a replica out of another catalog's Raft group, and its own out of service once superseded.

use super::list_hosts;
use crate::error::{RequestError, build_unavailable};
use crate::internal::{HostProbe, InternalRequest, PeerRequest, RaftMessage};
use crate::lease::is_lease_enforced;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::restart::Epoch;
use coravel_catalog_raft::restart::groups::{
    GroupRound, find_later_restore, has_host_majority, select_group,
};
use coravel_catalog_raft::types::{LogId, RaftGroupId, ReplicaId};
use coravel_catalog_state::{InternalCommand, LogCommand};
use coravel_pki::Credentials;
use coravel_protocol::catalog::CatalogFailure;
use coravel_runtime::{Priority, read_wall_clock_ms};
use coravel_types::{CatalogHostId, CatalogIncarnation};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use openraft::{EntryPayload, LogIdOptionExt};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Once};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(2);

pub type HostProbes = BTreeMap<ReplicaId, HostProbe>;

/// Ends the replica's service once the host of one of its voters serves a restored catalog. Replicas
/// that were unreachable during the restore can still be a quorum, and a client that was too would
/// accept their answers.
pub async fn detect_superseding_restore(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        let next_round_time = Instant::now() + PROBE_INTERVAL;
        let credentials = replica.endpoint.get_credentials();
        let mut hosts = replica.list_voter_hosts();
        hosts.remove(&replica.id.host);
        let probe_host = async |host| (host, is_superseded_by_host(&replica, host).await);
        let mut calls: FuturesUnordered<_> = hosts.into_iter().map(probe_host).collect();
        while let Some((host, is_superseded)) = calls.next().await {
            if is_superseded? {
                tracing::error!(
                    %host,
                    "another host's catalog has superseded or revoked this replica, so it answers \
                     nothing; issue a new key if only its key is revoked, and otherwise stop it \
                     and move data_dir away"
                );
                replica.restore.set_superseding_host(Some(host));
                wait_for_accepted_renewal(&replica, host, &credentials).await;
                replica.restore.set_superseding_host(None);
                break;
            }
        }
        if replica.is_started()
            && replica.check_host_majority().is_err()
            && let Some(host) = find_other_quorum(&replica).await
        {
            tracing::error!(
                %host,
                "most hosts serve another catalog, so this restore is abandoned; stop the replica \
                 and move data_dir away, or start every other host with an empty one"
            );
            replica.restore.set_superseding_host(Some(host));
            replica.restore.set_confirmed(false);
            while !has_empty_majority(&replica).await {
                sleep(PROBE_INTERVAL).await;
            }
            replica.restore.set_superseding_host(None);
        }
        sleep_until(next_round_time).await;
    }
}

/// Returns once `host` answers from this replica's own group, to other than `refused_credentials`.
async fn wait_for_accepted_renewal(
    replica: &Replica,
    host: CatalogHostId,
    refused_credentials: &Arc<Credentials>,
) {
    let is_same_group = |probe: HostProbe| probe.group == replica.log.get_record().group;
    while Arc::ptr_eq(refused_credentials, &replica.endpoint.get_credentials())
        || !fetch_probe(replica, host).await.is_ok_and(is_same_group)
    {
        sleep(PROBE_INTERVAL).await;
    }
}

async fn probe_other_hosts(replica: &Replica) -> Vec<Result<HostProbe, RequestError>> {
    let others = list_hosts(replica)
        .into_iter()
        .filter(|&host| host != replica.id.host);
    join_all(others.map(|host| fetch_probe(replica, host))).await
}

/// Returns whether a majority of the map's hosts, not counting this one, answers without another
/// Raft group's data. The other group can then have no quorum on these hosts.
async fn has_empty_majority(replica: &Replica) -> bool {
    count_joinable_hosts(replica).await > list_hosts(replica).len() / 2
}

/// Counts the other hosts of the map that answer without another Raft group's data.
async fn count_joinable_hosts(replica: &Replica) -> usize {
    let own_group = replica.log.get_record().group;
    let probes = probe_other_hosts(replica).await.into_iter().flatten();
    let probes = probes.filter(|probe| probe.group.is_none() || probe.group == own_group);
    probes.count()
}

/// Fails for a new restore while two hosts may have another catalog's disks. Only an administrator
/// knows whether that catalog has run since the restore.
pub async fn check_restore_is_intended(replica: &Replica) -> Result<(), CatalogFailure> {
    if replica.check_host_majority().is_ok()
        || replica.restore.is_confirmed()
        || count_joinable_hosts(replica).await + 2 >= list_hosts(replica).len()
    {
        return Ok(());
    }
    let host = replica.id.host;
    Err(build_unavailable(format!(
        "the restore on host {host} may be abandoned, because at least two hosts are down or have \
         other data; if it is intended, start them with an empty data_dir, or run \
         `coravel catalog confirm-disk {host}`"
    )))
}

/// If a majority of the map's hosts is active in other Raft groups, returns one of those hosts.
async fn find_other_quorum(replica: &Replica) -> Option<CatalogHostId> {
    let (hosts, own_group) = (list_hosts(replica), replica.log.get_record().group);
    let probes = probe_other_hosts(replica).await.into_iter().flatten();
    let mut probes = probes.filter(|probe| probe.reply.is_active && probe.group != own_group);
    probes.nth(hosts.len() / 2).map(|probe| probe.id.host)
}

/// Returns whether `host` may answer clients in a restored group that is neither this replica's nor
/// an ancestor. A host that has revoked this replica answers no probe, so its refusal counts too.
async fn is_superseded_by_host(
    replica: &Replica,
    host: CatalogHostId,
) -> Result<bool, ReplicaError> {
    let probe = match fetch_probe(replica, host).await {
        Ok(probe) => probe,
        Err(RequestError::Transport(error)) => return Ok(error.is_own_revocation()),
        Err(_) => return Ok(false),
    };
    let Some(group) = probe.group else {
        return Ok(false);
    };
    Ok(group != RaftGroupId::FOUNDING
        && Some(group) != replica.log.get_record().group
        && probe.reply.is_active
        && has_host_majority(&probe.reply.voter_sets, probe.addresses.len())
        && !(replica.state.read_lineage()?.list_incarnations())
            .contains(&CatalogIncarnation(group.0)))
}

async fn fetch_probe(replica: &Replica, host: CatalogHostId) -> Result<HostProbe, RequestError> {
    let promise = Epoch::default();
    let request = InternalRequest::Peer {
        group: None,
        request: PeerRequest::Probe { promise },
    };
    let call = replica
        .dialer
        .call_host(host, Priority::Foreground, &request);
    Ok(timeout(PROBE_TIMEOUT, call).await??.0)
}

/// Returns whether `other` is from the catalog of `own`, which has a group. All founding groups have
/// one ID, so only the incarnation distinguishes catalogs that were initialized separately.
pub fn is_same_catalog(own: &HostProbe, other: &HostProbe) -> bool {
    let get_incarnation = |probe: &HostProbe| {
        let incarnation = probe.history.as_ref()?.incarnation;
        (incarnation != CatalogIncarnation::default()).then_some(incarnation)
    };
    let incarnations = get_incarnation(own).zip(get_incarnation(other));
    // The state of `unstarted` has no incarnation. In one catalog, a log that is more up to date than
    // that of `started` contains the commits of `started`.
    let lacks_start = |unstarted: &HostProbe, started: &HostProbe| {
        let incarnations = unstarted.logged_incarnation.zip(get_incarnation(started));
        incarnations.is_some_and(|(logged, applied)| logged != applied)
            && unstarted.reply.last_log_id > started.reply.last_log_id
    };
    own.group == other.group
        && incarnations.is_none_or(|(own, other)| own == other)
        && !lacks_start(own, other)
        && !lacks_start(other, own)
}

/// Returns the first incarnation that the log starts at `start_index` or later.
pub async fn find_logged_incarnation(
    replica: &Replica,
    mut start_index: u64,
) -> Result<Option<CatalogIncarnation>, ReplicaError> {
    let end_index = replica.log.get_last_log_id().next_index();
    while start_index < end_index {
        let entries = replica.log.read_entries(start_index..end_index).await?;
        if entries.is_empty() {
            break;
        }
        start_index += entries.len() as u64;
        for entry in entries {
            let mut commands = Vec::new();
            if let EntryPayload::Normal(batch) = entry.payload {
                batch
                    .decode_commands(&mut commands)
                    .map_err(ReplicaError::from_cause)?;
            }
            for command in commands {
                if let LogCommand::Internal { command, .. } = command
                    && let InternalCommand::StartIncarnation(incarnation) = command
                {
                    return Ok(Some(incarnation));
                }
            }
        }
    }
    Ok(None)
}

/// Returns `HostProbe::ancestors`. Without them, no host compares the restore's time with that of
/// another catalog's commits. Under a lease the nodes' heads reveal those commits.
pub fn list_ancestors(replica: &Replica) -> Result<Option<BTreeSet<RaftGroupId>>, ReplicaError> {
    if replica.state.has_commands_after_restore() || is_lease_enforced(replica) {
        return Ok(None);
    }
    let incarnations = replica.state.read_lineage()?.list_incarnations();
    Ok(Some(
        incarnations
            .iter()
            .map(|incarnation| RaftGroupId(incarnation.0))
            .collect(),
    ))
}

/// Maintains `Replica::last_commit_unix_ms`.
pub async fn track_commit_time(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let mut applied = replica.applied.clone();
    loop {
        let start = Instant::now();
        let result = timeout(PROBE_INTERVAL, applied.changed()).await;
        if start.elapsed() > MIN_PAUSE_DURATION || matches!(result, Ok(Err(_))) {
            // After a pause, the process receives the entries that were committed before or in it.
            sleep(MIN_PAUSE_DURATION).await;
            applied.mark_unchanged();
        } else if result.is_ok() && replica.is_active() {
            replica.restore.record_commit(read_wall_clock_ms());
        }
    }
}

/// Converts `unix_ms` from the clock of a host that read `reply_unix_ms` while this host's clock was
/// within `round_unix_ms`. It applies the least offset that explains the reply.
fn convert_to_own_clock(
    unix_ms: u64,
    reply_unix_ms: Option<u64>,
    round_unix_ms: &RangeInclusive<u64>,
) -> u64 {
    reply_unix_ms.map_or(unix_ms, |reply_unix_ms| {
        let own_unix_ms = reply_unix_ms
            .max(*round_unix_ms.start())
            .min(*round_unix_ms.end());
        unix_ms
            .saturating_add(own_unix_ms)
            .saturating_sub(reply_unix_ms)
    })
}

/// Returns the group that the empty replica `own_id` joins. `convert_time` gives each time of a
/// probe on a common clock.
fn select_probed_group(
    own_id: ReplicaId,
    probes: &HostProbes,
    convert_time: impl Fn(&HostProbe, u64) -> u64,
) -> Option<RaftGroupId> {
    let mut sorted_probes = Vec::from_iter(probes.values());
    sorted_probes.sort_by_key(|probe| (probe.reply.last_log_id, probe.reply.is_leader));
    let (mut groups, mut empty_hosts) = (BTreeMap::<_, GroupRound>::new(), BTreeSet::new());
    for probe in sorted_probes {
        if let Some(group) = probe.group {
            let group = groups.entry(group).or_default();
            group.round.insert(probe.id, probe.reply.clone());
            group.hosts = probe.addresses.keys().copied().collect();
            group.ancestors.clone_from(&probe.ancestors);
            let convert_time = |unix_ms| convert_time(probe, unix_ms);
            let restored_unix_ms = probe
                .history
                .as_ref()
                .and_then(|history| history.restored_unix_ms);
            group.restored_unix_ms = restored_unix_ms.map(convert_time);
            let last_commit_unix_ms = probe.last_commit_unix_ms.map(convert_time);
            group.last_commit_unix_ms = group.last_commit_unix_ms.max(last_commit_unix_ms);
        } else {
            empty_hosts.insert(probe.id.host);
        }
    }
    let selected = select_group(own_id.host, &groups, &empty_hosts);
    if selected.is_none()
        && let Some(host) = groups
            .values()
            .find_map(|group| find_later_restore(group, &groups))
    {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!(
                %host,
                "not joining a restored catalog, because this host's catalog has run since that \
                 restore; if the restore is intended, stop this host's replica and move its \
                 data_dir away"
            );
        });
    }
    selected
}

/// Keeps the probes of the empty replica `own_id` and of the group that it joins, if there is one.
/// The probes were sent at `start_unix_ms`.
pub fn retain_selected_group(own_id: ReplicaId, probes: &mut HostProbes, start_unix_ms: u64) {
    let round_unix_ms = start_unix_ms..=read_wall_clock_ms();
    // A host's present offset applies to its earlier times only if its clock has not been stepped.
    let selected = select_probed_group(own_id, probes, |_, unix_ms| unix_ms).filter(|&group| {
        let convert_time = |probe: &HostProbe, unix_ms| {
            convert_to_own_clock(unix_ms, probe.unix_ms, &round_unix_ms)
        };
        select_probed_group(own_id, probes, convert_time) == Some(group)
    });
    probes.retain(|&id, probe| id == own_id || (selected.is_some() && probe.group == selected));
}

/// Fails if this replica has applied an entry that a later term has replaced. Joining
/// would end in a refill, which deletes the only copy of the lost commits (I18).
pub fn check_own_commits(replica: &Replica, probes: &HostProbes) -> Result<(), ReplicaError> {
    let position = replica.history.borrow().get_last_position();
    let has_lost_commits = |probe: &&HostProbe| {
        probe
            .history
            .as_ref()
            .is_some_and(|history| history.has_replaced_position(position))
    };
    let probe = probes.values().find(has_lost_commits);
    probe.map_or(Ok(()), |probe| {
        Err(build_loss_error(replica, probe.id.host))
    })
}

/// Like `check_own_commits`, for an active replica, which receives `message` before it probes.
pub async fn check_leader_commits(
    replica: &Replica,
    leader: CatalogHostId,
    message: &RaftMessage,
) -> Result<(), ReplicaError> {
    let position = replica.history.borrow().get_last_position();
    let replaces_commit =
        |log_id: &LogId| log_id.leader_id.term > position.term && log_id.index <= position.index;
    match message {
        RaftMessage::Append(request) => {
            let log_ids = request.entries.iter().map(|entry| &entry.log_id);
            if log_ids.chain(&request.prev_log_id).any(replaces_commit) {
                return Err(build_loss_error(replica, leader));
            }
        }
        RaftMessage::Snapshot { .. } => {
            if let Ok(probe) = Box::pin(fetch_probe(replica, leader)).await {
                check_own_commits(replica, &[(probe.id, probe)].into())?;
            }
        }
        _ => {}
    }
    Ok(())
}

/// Runs `check_own_commits` on the probes of the other voters that answer.
pub async fn probe_for_lost_commits(replica: &Replica) -> Result<(), ReplicaError> {
    let mut hosts = replica.list_voter_hosts();
    hosts.remove(&replica.id.host);
    let results = join_all(hosts.into_iter().map(|host| fetch_probe(replica, host))).await;
    let probes = results.into_iter().flatten().map(|probe| (probe.id, probe));
    check_own_commits(replica, &probes.collect())
}

fn build_loss_error(replica: &Replica, host: CatalogHostId) -> ReplicaError {
    ReplicaError::LostCommits {
        path: replica.directory.get_path().to_owned(),
        index: replica.history.borrow().last_index,
        host,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_catalog_raft::restart::ProbeReply;
    use coravel_protocol::history::CommitHistory;

    /// Returns whether hosts 1 and 2 join a restore on host 0, beside an old replica on host 4. Each
    /// argument has the offsets in minutes from the real time of that host's clock and of the time
    /// that it has recorded, for the restore and for the last commit.
    fn joins_restore(restore_offsets: [i64; 2], commit_offsets: [i64; 2]) -> bool {
        joins_probed_restore(restore_offsets, commit_offsets, false)
    }

    fn joins_probed_restore(
        restore_offsets: [i64; 2],
        commit_offsets: [i64; 2],
        has_lease: bool,
    ) -> bool {
        let start_unix_ms = read_wall_clock_ms();
        let to_time = |minutes: i64| start_unix_ms.checked_add_signed(minutes * 60_000);
        let ids = [0, 1, 2, 3, 4].map(|host| ReplicaId::from_founding_host(CatalogHostId(host)));
        let build_probe = |host: usize, group, voters: &[ReplicaId], [now, event]: [i64; 2]| {
            let probe = HostProbe {
                id: ids[host],
                group,
                reply: ProbeReply {
                    boot_id: 0,
                    is_active: group.is_some(),
                    is_leader: host == 0,
                    vote_epoch: Epoch(1),
                    promised_epoch: Epoch(1),
                    last_log_id: None,
                    voter_sets: vec![voters.iter().copied().collect()],
                },
                members: BTreeSet::new(),
                addresses: ids.map(|id| (id.host, String::new())).into(),
                history: Some(CommitHistory {
                    restored_unix_ms: to_time(event).filter(|_| host == 0),
                    ..CommitHistory::default()
                }),
                logged_incarnation: None,
                ancestors: (host == 0 && !has_lease).then(BTreeSet::new),
                unix_ms: to_time(now),
                last_commit_unix_ms: to_time(event),
                voter_addresses: None,
            };
            (probe.id, probe)
        };
        let mut probes = HostProbes::from([
            build_probe(0, Some(RaftGroupId(7)), &ids[..1], restore_offsets),
            build_probe(1, None, &[], [0, 0]),
            build_probe(2, None, &[], [0, 0]),
            build_probe(4, Some(RaftGroupId::FOUNDING), &ids, commit_offsets),
        ]);
        retain_selected_group(ids[1], &mut probes, start_unix_ms);
        probes.contains_key(&ids[0])
    }

    #[test]
    fn abandoned_restore_gains_no_replica_under_a_skewed_or_stepped_clock() {
        assert!(joins_restore([0, -1], [0, -2]));
        assert!(!joins_restore([0, -2], [0, -1]));
        for offset in [-5, 5] {
            assert!(!joins_restore([offset, offset - 2], [0, -1]), "{offset}");
            assert!(!joins_restore([0, -2], [offset, offset - 1]), "{offset}");
            assert!(!joins_restore([offset, -2], [0, -1]), "{offset}");
            assert!(!joins_restore([0, -2], [offset, -1]), "{offset}");
        }
    }

    #[test]
    fn intended_restore_gains_replicas_beside_a_fast_clock() {
        assert!(joins_probed_restore([0, -1], [5, 3], true));
        assert!(
            !joins_restore([0, -1], [5, 3]),
            "without a lease it must wait"
        );
    }
}
