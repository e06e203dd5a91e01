//! Which of several Raft groups is the catalog. A restore leaves the disks of earlier groups behind.

use super::{Epoch, ProbeRound, find_leader, get_latest_voter_sets, has_active_quorum};
use crate::types::{RaftGroupId, ReplicaId};
use coravel_types::CatalogHostId;
use std::collections::{BTreeMap, BTreeSet};

/// The replies of one group's replicas to a probe of every host.
#[derive(Default)]
pub struct GroupRound {
    pub round: ProbeRound,
    /// The hosts of the cluster map of the replica with the most up-to-date log.
    pub hosts: BTreeSet<CatalogHostId>,
    /// The restored groups that this one has superseded, if that replica reports them.
    pub ancestors: Option<BTreeSet<RaftGroupId>>,
    /// The time of the restore that created the group, if that replica reports it. Both times are
    /// on the prober's wall clock.
    pub restored_unix_ms: Option<u64>,
    /// The time of the last commit, if a replica reports it.
    pub last_commit_unix_ms: Option<u64>,
}

/// Returns a host of `group` whose replica belongs to a catalog that a majority has joined, and that
/// has run since the restore of `group`. That was then abandoned, unless it is established too.
pub fn find_later_restore(
    group: &GroupRound,
    groups: &BTreeMap<RaftGroupId, GroupRound>,
) -> Option<CatalogHostId> {
    let (ancestors, restored_unix_ms) = group.ancestors.as_ref().zip(group.restored_unix_ms)?;
    let later_groups = groups.iter().filter(|(id, other)| {
        let other_restored_unix_ms = other.restored_unix_ms.filter(|_| !ancestors.contains(id));
        other.last_commit_unix_ms.or(other_restored_unix_ms) > Some(restored_unix_ms)
            && has_host_majority(
                get_latest_voter_sets(other.round.values()),
                other.hosts.len(),
            )
    });
    let ids = later_groups.flat_map(|(_, other)| other.round.keys());
    ids.map(|id| id.host)
        .find(|host| group.hosts.contains(host))
}

/// Returns whether more than half of `host_count` hosts vote. A restored group starts with one
/// voter, which is its own quorum even if the restore was abandoned.
pub fn has_host_majority(voter_sets: &[BTreeSet<ReplicaId>], host_count: usize) -> bool {
    voter_sets
        .iter()
        .any(|voters| voters.len() > host_count / 2)
}

/// Returns the group that the empty replica of `own_host` joins. `empty_hosts` are those whose
/// replicas belong to no group, and include `own_host`.
pub fn select_group(
    own_host: CatalogHostId,
    groups: &BTreeMap<RaftGroupId, GroupRound>,
    empty_hosts: &BTreeSet<CatalogHostId>,
) -> Option<RaftGroupId> {
    let is_joinable = |group: &GroupRound| {
        let GroupRound { round, hosts, .. } = group;
        let is_available = |host: &&CatalogHostId| {
            empty_hosts.contains(host) || round.keys().any(|id| id.host == **host)
        };
        // Commands need all hosts but one. If two have another group's data, that may be current.
        let other_ids = groups.values().flat_map(|group| group.round.keys());
        let other_ids = other_ids.filter(|id| hosts.contains(&id.host) && !round.contains_key(id));
        hosts.contains(&own_host)
            && has_active_quorum(round, Epoch::default())
            && find_leader(round, Epoch::default()).is_some()
            && (has_host_majority(get_latest_voter_sets(round.values()), hosts.len())
                || (hosts.iter().filter(is_available).count() > hosts.len() / 2
                    && other_ids.count() < 2
                    && find_later_restore(group, groups).is_none()))
    };
    let mut joinable = groups.iter().filter(|(_, group)| is_joinable(group));
    match (joinable.next(), joinable.next()) {
        (Some((&id, _)), None) => Some(id),
        _ => None,
    }
}
