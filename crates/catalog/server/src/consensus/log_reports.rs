//! Exchanges the restart rule's `LogReport`s. Unlike a probe, a report waits for no disk.

use crate::internal::{HostProbe, PeerRequest};
use crate::replica::Replica;
use coravel_catalog_raft::restart::{LogReport, find_committable_entry, has_active_quorum};
use coravel_catalog_raft::types::{LogId, ReplicaId};
use coravel_types::{CatalogHostId, CatalogIncarnation};
use futures::future::{Either, join_all, select};
use minicbor::{Decode, Encode};
use openraft::async_runtime::watch::WatchReceiver;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

#[derive(Debug, Encode, Decode)]
pub struct HostLogReport {
    #[n(0)]
    incarnation: CatalogIncarnation,
    #[n(1)]
    report: LogReport,
}

pub fn build_log_report(replica: &Replica) -> HostLogReport {
    let incarnation = replica.history.borrow().incarnation;
    let applied = *replica.applied.borrow();
    let undecided = find_undecided_entry(replica).filter(|_| replica.is_voter());
    let report = replica
        .restart
        .borrow()
        .build_log_report(applied, undecided);
    HostLogReport {
        incarnation,
        report,
    }
}

fn find_undecided_entry(replica: &Replica) -> Option<LogId> {
    let replication = replica.raft.metrics().borrow_watched().replication.clone();
    let Some(matched) = replication else {
        return replica.log.get_last_synced_log_id();
    };
    let find_entry = |voters: &BTreeSet<ReplicaId>| {
        let followers = voters.iter().filter(|&&id| id != replica.id);
        find_committable_entry(followers.map(|id| *matched.get(id)?).collect())
    };
    let membership = replica.get_view().membership;
    let voter_sets = membership.membership().get_joint_config().iter();
    voter_sets.map(find_entry).min().flatten()
}

/// Gives the rule the reports that it collects during `probe_round`. Returns the result of that
/// round, and the hosts that have reported.
pub async fn collect_log_reports(
    replica: &Replica,
    probe_round: impl Future<Output = BTreeMap<ReplicaId, HostProbe>>,
) -> (BTreeMap<ReplicaId, HostProbe>, Vec<CatalogHostId>) {
    if replica.restart.borrow().is_active() {
        return (probe_round.await, Vec::new());
    }
    let hosts = replica.dialer.list_hosts().into_iter();
    let calls = hosts
        .filter(|&host| host != replica.id.host)
        .map(|host| async move {
            Some((
                host,
                replica
                    .poll_host::<HostLogReport>(host, PeerRequest::GetLogReport)
                    .await?,
            ))
        });
    let has_quorum = |probes: &BTreeMap<ReplicaId, HostProbe>| {
        let round = super::rejoin::build_round(probes);
        round
            .get(&replica.id)
            .is_some_and(|own| has_active_quorum(&round, own.promised_epoch))
    };
    let (probes, replies) = match select(pin!(probe_round), join_all(calls)).await {
        // No epoch starts beside an active quorum, so a silent host need not delay the rejoin.
        Either::Left((probes, _)) if has_quorum(&probes) => (probes, Vec::new()),
        Either::Left((probes, replies)) => (probes, replies.await),
        Either::Right((replies, probes)) => (probes.await, replies),
    };
    // The probes are from this catalog, whose incarnation the replica's own disk may predate.
    let is_same_catalog = |(_, reply): &(CatalogHostId, HostLogReport)| {
        let mut histories = probes.values().filter_map(|probe| probe.history.as_ref());
        histories.any(|history| history.incarnation == reply.incarnation)
    };
    let replies = replies.into_iter().flatten().filter(is_same_catalog);
    let (hosts, reports): (Vec<_>, Vec<_>) =
        replies.map(|(host, reply)| (host, reply.report)).unzip();
    replica
        .restart
        .send_modify(|rule| rule.handle_log_reports(reports));
    (probes, hosts)
}
