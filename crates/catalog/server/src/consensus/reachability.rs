//! Replaces a leader that nobody can connect to. Its heartbeats use connections that it opens
//! itself, so it would keep its quorum.

use super::election::{transfer_leadership, transfer_leadership_among};
use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_types::CatalogHostId;
use futures::future::join_all;
use std::collections::BTreeSet;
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
    loop {
        let interval_start = Instant::now();
        sleep(PING_INTERVAL).await;
        let view = replica.get_view();
        let has_ping = replica.reachability.take_ping();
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
        let is_requested = replica.reachability.take_handover_request();
        if view.is_leader && is_unreachable {
            warn_of_handover("the other replicas");
            let _ = timeout(election_timeout, transfer_leadership(&replica)).await;
            silent_count = 0;
        } else if view.is_leader && is_requested {
            grant_handover(&replica, &other_hosts).await;
        }
        if view.is_leader {
            join_all(other_hosts.iter().map(|&host| send_ping(&replica, host))).await;
        }
        let has_failed = match view.leader {
            Some(leader) if !view.is_leader => !send_ping(&replica, leader.host).await,
            _ => false,
        };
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

/// Returns whether `host` has answered.
async fn send_ping(replica: &Replica, host: CatalogHostId) -> bool {
    let padding = vec![0; PING_SIZE_BYTES].into();
    let reply = replica.poll_host::<()>(host, PeerRequest::Ping { padding });
    reply.await.is_some()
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
    let select_host = async |&host| {
        let reply = replica.poll_host(host, PeerRequest::AcceptsHandover).await;
        (reply == Some(true)).then_some(host)
    };
    let replies = join_all(other_hosts.iter().map(select_host)).await;
    let hosts = BTreeSet::from_iter(replies.into_iter().flatten());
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
