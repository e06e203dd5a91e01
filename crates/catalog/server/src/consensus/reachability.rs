//! Replaces a leader that no quorum can connect to. Its heartbeats use connections that it opens
//! itself, so it would keep its quorum.

use super::election::{transfer_leadership, transfer_leadership_among};
use super::read_index::is_quorum;
use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_types::{CatalogHostId, FeatureLevel, tagged::Tagged};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// Exceeds a jumbo frame, so that a path that drops full packets drops the ping.
const PING_SIZE_BYTES: usize = 10_000;
/// Intervals are counted instead of time, so that a pause of this process is no silence.
const MAX_SILENT_INTERVAL_COUNT: u32 = 6;

/// Exchanges pings between the leader and its followers. A replica that receives none is not ready.
/// A leader then hands over, as it does when gateways or nodes ask. A follower whose pings fail is not ready
/// either, because it obtains no read index.
pub async fn check_leader_reachability(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let election_timeout = replica.config.replication.election_timeout;
    let (mut silent_count, mut failed_ping_count) = (0, 0);
    let (mut lacks_pings, mut is_cut_off) = (false, false);
    let mut silent_counts = BTreeMap::new();
    loop {
        let interval_start = Instant::now();
        sleep(PING_INTERVAL).await;
        let view = replica.get_view();
        let followed_host = view.leader.filter(|_| !view.is_leader).map(|id| id.host);
        let ping_senders = replica.reachability.take_ping_senders();
        let has_ping = followed_host.map_or(!ping_senders.is_empty(), |leader| {
            ping_senders.contains(&leader)
        });
        let mut other_hosts = replica.list_voter_hosts();
        other_hosts.remove(&replica.id.host);
        let is_silent = !has_ping
            && !other_hosts.is_empty()
            && replica.is_voter()
            && replica.health.connected.is_set();
        // A dead leader sends no ping, so only an interval with a heartbeat counts.
        let has_contact = view.is_leader || *replica.health.last_contact.lock() > interval_start;
        silent_count = if is_silent {
            silent_count + u32::from(has_contact)
        } else {
            0
        };
        let is_unreachable = silent_count >= MAX_SILENT_INTERVAL_COUNT;
        if has_ping || other_hosts.is_empty() {
            lacks_pings = false;
        } else if is_unreachable && !replace(&mut lacks_pings, true) {
            tracing::error!("no ping of another replica arrives; check the port and the path MTU");
        }
        replica
            .health
            .unreachable
            .set_value(lacks_pings || is_cut_off);
        let unheard_hosts = other_hosts
            .difference(&ping_senders)
            .filter(|_| view.is_leader);
        silent_counts = unheard_hosts
            .map(|&host| (host, silent_counts.get(&host).map_or(1, |count| count + 1)))
            .collect();
        let is_requested = replica.reachability.take_handover_request();
        if view.is_leader && is_unreachable {
            warn_of_handover("the other replicas");
            let _ = timeout(election_timeout, transfer_leadership(&replica)).await;
            silent_count = 0;
        } else if view.is_leader && is_requested {
            grant_handover(&replica, &other_hosts).await;
        } else if view.is_leader {
            hand_over_to_silent_quorum(&replica, &silent_counts).await;
        }
        let mut targets = BTreeSet::from_iter(followed_host);
        if view.is_leader || failed_ping_count > 0 {
            targets.extend(other_hosts);
        }
        let responders = send_pings(&replica, &targets).await;
        let has_failed = followed_host.is_some_and(|leader| !responders.contains(&leader));
        // With pings in both directions, the successor has no silent quorum, and stays the leader.
        let mut connected_hosts = &responders & &ping_senders;
        connected_hosts.insert(replica.id.host);
        let can_replace =
            has_failed && can_lead(&replica) && contains_quorum(&replica, &connected_hosts);
        replica
            .reachability
            .set_replaceable_leader(followed_host.filter(|_| can_replace));
        failed_ping_count = if has_failed {
            failed_ping_count + u32::from(has_contact)
        } else {
            0
        };
        let was_cut_off = replace(
            &mut is_cut_off,
            failed_ping_count >= MAX_SILENT_INTERVAL_COUNT,
        );
        if is_cut_off && !was_cut_off {
            tracing::error!(leader = ?view.leader, "the leader answers no ping; check the route to its port");
        }
    }
}

/// Returns the hosts that have answered.
async fn send_pings(replica: &Replica, hosts: &BTreeSet<CatalogHostId>) -> BTreeSet<CatalogHostId> {
    let build_ping = || PeerRequest::Ping {
        padding: vec![0; PING_SIZE_BYTES].into(),
    };
    select_hosts(replica, hosts, build_ping, ()).await
}

/// Returns the hosts that answer a request with `expected`.
async fn select_hosts<T: Tagged + PartialEq>(
    replica: &Replica,
    hosts: &BTreeSet<CatalogHostId>,
    build_request: impl Fn() -> PeerRequest,
    expected: T,
) -> BTreeSet<CatalogHostId> {
    let polls = hosts
        .iter()
        .map(|&host| replica.poll_host::<T>(host, build_request()));
    let replies = join_all(polls).await;
    let selected = hosts
        .iter()
        .zip(replies)
        .filter(|(_, reply)| reply.as_ref() == Some(&expected));
    selected.map(|(&host, _)| host).collect()
}

fn contains_quorum(replica: &Replica, hosts: &BTreeSet<CatalogHostId>) -> bool {
    let stored = replica.get_view().membership;
    is_quorum(stored.membership().get_joint_config(), |id| {
        hosts.contains(&id.host)
    })
}

/// Unlike `Replica::is_ready`, this needs no route to the leader.
fn can_lead(replica: &Replica) -> bool {
    replica.is_active() && replica.health.eligible.is_set() && !replica.is_log_stalled()
}

/// Hands over if the voters whose pings do not arrive are a quorum, and reach each other.
/// `silent_counts` has the consecutive intervals without a ping of each host. The pings of an
/// overloaded leader's followers time out, but still arrive.
async fn hand_over_to_silent_quorum(
    replica: &Replica,
    silent_counts: &BTreeMap<CatalogHostId, u32>,
) {
    let silent_hosts = silent_counts
        .iter()
        .filter(|&(_, &count)| count >= MAX_SILENT_INTERVAL_COUNT);
    let silent_hosts = silent_hosts.map(|(&host, _)| host).collect();
    if replica.state.get_map().membership.feature_level < FeatureLevel::GUARDED_ERASURE
        || !contains_quorum(replica, &silent_hosts)
    {
        return;
    }
    let hosts = select_hosts(
        replica,
        &silent_hosts,
        || PeerRequest::CanReplaceLeader,
        true,
    )
    .await;
    if !hosts.is_empty() {
        warn_of_handover("a quorum of the replicas");
        let transfer = transfer_leadership_among(replica, |host| hosts.contains(&host));
        let _ = timeout(replica.config.replication.election_timeout, transfer).await;
    }
}

fn warn_of_handover(callers: &str) {
    tracing::warn!(
        callers,
        "this replica is unreachable; transferring leadership"
    );
}

pub fn accepts_handover(replica: &Replica) -> bool {
    replica.is_ready() && !replica.reachability.has_recent_handover()
}

/// Hands over to a voter without a recent handover. Only this replica's first handover of the
/// interval may go to another, so requests cause at most two for each replica.
async fn grant_handover(replica: &Replica, other_hosts: &BTreeSet<CatalogHostId>) {
    let hosts = select_hosts(replica, other_hosts, || PeerRequest::AcceptsHandover, true).await;
    if !replica.reachability.has_recent_handover() {
        replica.reachability.record_handover();
    } else if hosts.is_empty() {
        return;
    }
    warn_of_handover("gateways or nodes");
    let is_candidate = |host| hosts.is_empty() || hosts.contains(&host);
    let election_timeout = replica.config.replication.election_timeout;
    let _ = timeout(
        election_timeout,
        transfer_leadership_among(replica, is_candidate),
    )
    .await;
}
