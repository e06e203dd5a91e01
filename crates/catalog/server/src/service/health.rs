//! What the leader knows of the nodes and the voters, for a plan. The caller holds the map's lock.

use super::leadership::Leadership;
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_catalog_controller::ClusterHealth;
use coravel_catalog_raft::types::ReplicaId;
use coravel_pki::list_public_keys;
use coravel_protocol::catalog::CatalogFailure;
use coravel_types::{CertificateChain, ClusterMap, Revocation};
use openraft::Instant as _;
use openraft::async_runtime::watch::WatchReceiver;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a plan needs to know.
#[derive(Clone, Copy, Default)]
pub struct HealthScope {
    pub has_nodes: bool,
    pub has_hosts: bool,
}

pub async fn compute_health(
    replica: &Replica,
    leadership: &Leadership,
    scope: HealthScope,
) -> Result<ClusterHealth, CatalogFailure> {
    let map = replica.state.get_map();
    let observation = leadership.run_on_monitor(replica, move |monitor, state| {
        Ok(if scope.has_nodes {
            monitor.compute_health(state, Instant::now())
        } else {
            Some(monitor.summarize_nodes(state, Instant::now()))
        })
    });
    let mut health = observation
        .await?
        .ok_or_else(|| build_unavailable("the leader awaits the nodes' reports"))?;
    for (&id, node) in map.nodes.iter().filter(|_| scope.has_nodes) {
        if has_revoked_key(&map, &node.registration.certificate_chain) {
            health.unavailable_nodes.insert(id);
        }
    }
    if scope.has_hosts {
        let membership = replica.get_view().membership;
        let voter_sets = membership.membership().get_joint_config().iter();
        health.voter_sets = voter_sets
            .map(|voters| voters.iter().map(|id| id.host).collect())
            .collect();
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        health.unavailable_hosts = map
            .membership
            .catalog_addresses
            .keys()
            .copied()
            .filter(|&host| voters.iter().all(|id| id.host != host))
            .collect();
        let silent_voters = find_silent_voters(replica, &map, voters).await;
        health
            .unavailable_hosts
            .extend(silent_voters.iter().map(|id| id.host));
    }
    health.max_fill_percent = Some(replica.config.monitor.max_fill_percent);
    Ok(health)
}

fn has_revoked_key(map: &ClusterMap, chain: &CertificateChain) -> bool {
    let mut keys = list_public_keys(chain).into_iter().flatten();
    keys.any(|key| map.membership.revocations.contains(&Revocation::Key(key)))
}

/// Returns the `voters` that answer no heartbeat which is sent after the revocations of `map` have
/// closed their connections. An earlier answer may be from a voter whose key is now revoked.
async fn find_silent_voters(
    replica: &Replica,
    map: &ClusterMap,
    mut voters: BTreeSet<ReplicaId>,
) -> BTreeSet<ReplicaId> {
    replica.endpoint.apply_map_revocations(&map.membership);
    let is_leader_revoked = has_revoked_key(map, &replica.endpoint.get_credentials().get_chain());
    voters.remove(&replica.id);
    let start = Instant::now();
    // Polls are counted instead of time, so that a pause of this process is no silence.
    let mut remaining_time = replica.config.replication.election_timeout;
    while !voters.is_empty() && !remaining_time.is_zero() {
        remaining_time = remaining_time.saturating_sub(POLL_INTERVAL);
        sleep(POLL_INTERVAL).await;
        let heartbeats = replica.raft.metrics().borrow_watched().heartbeat.clone();
        for (id, sent_at) in heartbeats.into_iter().flatten() {
            let probe_age = start.elapsed();
            if sent_at.is_some_and(|sent_at| sent_at.elapsed() < probe_age) {
                voters.remove(&id);
            }
        }
    }
    voters.extend(is_leader_revoked.then_some(replica.id));
    voters
}
