//! The leader's membership changes: one voter for each catalog host of the cluster map.

use super::identity::check_restore_is_intended;
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_catalog_raft::types::{LogId, ReplicaId};
use coravel_protocol::{catalog::CatalogFailure, status::ReplicaStatus};
use coravel_types::{CatalogHostId, Identity};
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{ChangeMembers, EmptyNode, Instant, LogIdOptionExt, LogIndexOptionExt};
use std::collections::{BTreeMap, BTreeSet};

/// A learner becomes a voter when it lacks at most this many entries.
const MAX_PROMOTION_LAG: u64 = 256;

pub struct MemberProgress {
    pub is_voter: bool,
    pub is_up: bool,
    /// The first log index that the member is not known to have.
    pub next_index: u64,
    pub lag: u64,
}

impl MemberProgress {
    pub fn to_status(&self, host: CatalogHostId) -> ReplicaStatus {
        ReplicaStatus {
            host,
            is_voter: self.is_voter,
            is_up: self.is_up,
            lag: self.lag,
        }
    }
}

/// Returns the leader's knowledge of every member, and nothing on another replica.
pub fn list_replicas(replica: &Replica) -> BTreeMap<ReplicaId, MemberProgress> {
    let metrics = replica.raft.metrics().borrow_watched().clone();
    let (Some(replication), Some(heartbeats)) = (&metrics.replication, &metrics.heartbeat) else {
        return BTreeMap::new();
    };
    let voters: BTreeSet<_> = metrics.membership_config.voter_ids().collect();
    let silence_timeout = replica.config.replication.election_timeout;
    let describe_member = |(id, matched): (&ReplicaId, &Option<LogId>)| {
        let last_reply_time = heartbeats.get(id).copied().flatten();
        let progress = MemberProgress {
            is_voter: voters.contains(id),
            is_up: *id == replica.id
                || last_reply_time.is_some_and(|time| time.elapsed() < silence_timeout),
            next_index: matched.next_index(),
            lag: metrics
                .last_log_index
                .next_index()
                .saturating_sub(matched.next_index()),
        };
        (*id, progress)
    };
    replication.iter().map(describe_member).collect()
}

/// Returns the hosts of the cluster map that are not revoked.
pub fn list_hosts(replica: &Replica) -> BTreeSet<CatalogHostId> {
    let map = replica.state.get_map();
    let hosts = map.membership.catalog_addresses.keys().copied();
    hosts
        .filter(|&host| !map.is_revoked(Identity::Catalog(host)))
        .collect()
}

/// Makes `id` its host's only learner unless it is a voter, then commits a fresh entry.
pub async fn admit_replica(replica: &Replica, id: ReplicaId) -> Result<LogId, CatalogFailure> {
    replica.check_leader()?;
    // A replaced host votes until its successor does.
    let is_voter = replica
        .get_view()
        .membership
        .voter_ids()
        .any(|voter| voter == id)
        && !replica
            .state
            .get_map()
            .is_revoked(Identity::Catalog(id.host));
    if !is_voter && !list_hosts(replica).contains(&id.host) {
        return Err(build_unavailable(format!(
            "host {} is not a catalog host of the cluster map",
            id.host
        )));
    }
    if !is_voter {
        check_restore_is_intended(replica).await?;
    }
    let list_changes = || {
        let membership = replica.get_view().membership;
        let learners = membership.membership().non_write_voter_ids();
        let abandoned: BTreeSet<_> = learners
            .filter(|other| other.host == id.host && *other != id)
            .collect();
        let removal = (!abandoned.is_empty()).then_some(ChangeMembers::RemoveNodes(abandoned));
        let is_member = membership.membership().get_node(&id).is_some();
        let addition = (!is_member).then(|| ChangeMembers::AddNodes([(id, EmptyNode {})].into()));
        removal.into_iter().chain(addition).collect::<Vec<_>>()
    };
    if !list_changes().is_empty() {
        let _guard = replica.membership_lock.lock().await;
        for change in list_changes() {
            change_membership(replica, change).await?;
        }
    }
    let fresh_entry = replica
        .raft
        .write_blank()
        .await
        .map_err(build_unavailable)?
        .log_id;
    let _ = replica.raft.trigger().reset_backoff([id]).await;
    Ok(fresh_entry)
}

async fn change_membership(
    replica: &Replica,
    change: ChangeMembers<ReplicaId, EmptyNode>,
) -> Result<(), CatalogFailure> {
    tracing::info!(%change, "changing the catalog's membership");
    replica
        .raft
        .change_membership(change, false)
        .await
        .map_err(build_unavailable)?;
    Ok(())
}

/// Returns the voters that the catalog should have. A learner that has caught up replaces its
/// host's voter. Each new host replaces one that has left the map, and first one that is down,
/// then one whose entry in `successors` votes.
fn choose_voters(
    hosts: &BTreeSet<CatalogHostId>,
    voters: &BTreeSet<ReplicaId>,
    current_learners: impl Iterator<Item = ReplicaId>,
    is_up: impl Fn(&ReplicaId) -> bool,
    successors: &BTreeMap<CatalogHostId, CatalogHostId>,
) -> BTreeSet<ReplicaId> {
    let promoted = current_learners.filter(|id| hosts.contains(&id.host));
    let chosen: BTreeMap<_, _> = voters
        .iter()
        .copied()
        .chain(promoted)
        .map(|id| (id.host, id))
        .collect();
    // Two voters need both to admit a third, so a restored catalog goes from one to three.
    if voters.len() == 1 && chosen.len() == 2 && hosts.len() > 3 {
        return voters.clone();
    }
    let has_voting_successor = |id: &ReplicaId| {
        successors
            .get(&id.host)
            .is_some_and(|host| chosen.contains_key(host))
    };
    let mut ids = Vec::from_iter(chosen.values().copied());
    ids.sort_by_key(|id| {
        (
            !hosts.contains(&id.host),
            !is_up(id),
            has_voting_successor(id),
        )
    });
    ids.into_iter().take(hosts.len()).collect()
}

/// Makes at most one change, and completes one that an earlier leader left unfinished.
pub async fn reconcile_membership(replica: &Replica) -> Result<(), CatalogFailure> {
    let _guard = replica.membership_lock.lock().await;
    let hosts = list_hosts(replica);
    let stored = replica.get_view().membership;
    let voter_sets = stored.membership().get_joint_config();
    let Some(voters) = voter_sets.last().filter(|_| !hosts.is_empty()) else {
        return Ok(());
    };
    let is_current = |progress: &MemberProgress| {
        progress.is_up
            && progress.next_index >= stored.log_id().next_index()
            && progress.lag <= MAX_PROMOTION_LAG
    };
    let members = list_replicas(replica);
    let learners = members.iter().filter(|(_, progress)| !progress.is_voter);
    let current_learners = learners
        .clone()
        .filter(|(_, progress)| is_current(progress))
        .map(|(id, _)| *id);
    // A revoked voter could never answer, and so would count as a failed one at every restart.
    let map = replica.state.get_map();
    let mut unrevoked_voters = voters.clone();
    unrevoked_voters.retain(|id| !map.is_revoked(Identity::Catalog(id.host)));
    let is_up = |id: &ReplicaId| members.get(id).is_some_and(|progress| progress.is_up);
    let successors = map
        .membership
        .catalog_successors
        .clone()
        .unwrap_or_default();
    let chosen = match voter_sets.len() {
        1 => choose_voters(
            &hosts,
            &unrevoked_voters,
            current_learners,
            is_up,
            &successors,
        ),
        _ => voters.clone(),
    };
    if voter_sets.len() > 1 || chosen != *voters {
        replica.map_confirmation.confirm_map(replica).await?;
        return change_membership(replica, ChangeMembers::ReplaceAllVoters(chosen)).await;
    }
    let unlisted: BTreeSet<_> = learners
        .map(|(id, _)| *id)
        .filter(|id| !hosts.contains(&id.host))
        .collect();
    if !unlisted.is_empty() {
        return change_membership(replica, ChangeMembers::RemoveNodes(unlisted)).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOWN_HOST: u32 = 3;

    fn choose_ids(
        hosts: &[u32],
        voters: &[(u32, u64)],
        learners: &[(u32, u64)],
    ) -> Vec<(u32, u64)> {
        let build_id = |&(host, disk): &(u32, u64)| ReplicaId {
            host: CatalogHostId(host),
            disk,
        };
        let hosts = hosts.iter().copied().map(CatalogHostId).collect();
        let chosen = choose_voters(
            &hosts,
            &voters.iter().map(build_id).collect(),
            learners.iter().map(build_id),
            |id| id.host.0 != DOWN_HOST,
            &BTreeMap::new(),
        );
        chosen.iter().map(|id| (id.host.0, id.disk)).collect()
    }

    #[test]
    fn first_of_two_new_hosts_replaces_the_voter_that_is_down() {
        assert_eq!(
            choose_ids(&[0, 5, 6], &[(0, 1), (DOWN_HOST, 1), (4, 1)], &[(5, 7)]),
            [(0, 1), (4, 1), (5, 7)]
        );
    }

    #[test]
    fn restored_catalog_never_has_two_of_five_voters() {
        let hosts = [0, 1, 2, 3, 4];
        assert_eq!(choose_ids(&hosts, &[(0, 9)], &[(1, 7)]), [(0, 9)]);
        assert_eq!(choose_ids(&hosts, &[(0, 9)], &[(1, 7), (2, 7)]).len(), 3);
    }

    #[test]
    fn learner_replaces_the_voter_of_its_host() {
        assert_eq!(
            choose_ids(&[0, 1], &[(0, 1), (1, 9)], &[(1, 7), (5, 3)]),
            [(0, 1), (1, 7)]
        );
    }

    #[test]
    fn replaced_host_votes_until_its_successor_has_caught_up() {
        assert_eq!(
            choose_ids(&[0, 2], &[(0, 1), (1, 1)], &[]),
            [(0, 1), (1, 1)]
        );
        assert_eq!(
            choose_ids(&[0, 2], &[(0, 1), (1, 1)], &[(2, 7)]),
            [(0, 1), (2, 7)]
        );
    }
}
