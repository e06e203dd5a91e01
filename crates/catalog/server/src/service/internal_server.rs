//! Serves the requests of other replicas and the administrator's requests about replicas.

use super::events::Caller;
use super::reply::{build_role_failure, send_reply};
use super::{dates, feed, map_changes, reads, reports};
use crate::consensus::{
    accepts_handover, admit_replica, build_log_report, build_unacknowledged_append, handle_probe,
    send_export, serve_raft_message,
};
use crate::error::{RequestError, build_unavailable};
use crate::integrity::{
    answer_hash_request, compute_map_checksum, hash_rows, open_confirmed_snapshot,
};
use crate::internal::{
    AdminRequest, BULK_WINDOW_BYTES, InternalRequest, PeerRequest, ReplicaDescription,
    get_silence_timeout,
};
use crate::replica::Replica;
use coravel_catalog_raft::restart::Phase;
use coravel_catalog_raft::types::RaftGroupId;
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::Refusal;
use coravel_runtime::{Priority, read_wall_clock_ms};
use coravel_transport::Stream;
use coravel_types::tagged::Named;
use coravel_types::{CatalogHostId, Identity};
use openraft::LogIdOptionExt;
use std::time::Duration;
use tokio::time::timeout;

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn serve_internal_stream(
    replica: &Replica,
    stream: &mut Stream,
) -> Result<(), RequestError> {
    stream.set_receive_window(BULK_WINDOW_BYTES);
    stream.set_silence_timeout(get_silence_timeout(stream.get_priority()));
    loop {
        match (stream.receive_message().await?, stream.get_peer()) {
            (InternalRequest::Peer { group, request }, Identity::Catalog(host)) => {
                check_group(replica, group, &request)?;
                let is_last = matches!(request, PeerRequest::WatchHints);
                serve_peer_request(replica, stream, host, request).await?;
                if is_last {
                    return Ok(());
                }
            }
            (InternalRequest::Admin(request), Identity::Admin) => {
                serve_admin_request(replica, stream, request).await?
            }
            (_, caller) => return Err(build_role_failure(caller)),
        }
    }
}

/// A replica with an empty directory belongs to no group, and may only find a leader and join.
fn check_group(
    replica: &Replica,
    group: Option<RaftGroupId>,
    request: &PeerRequest,
) -> Result<(), RequestError> {
    let own_group = replica.log.get_record().group;
    let is_accepted = match (group, request) {
        (Some(_), _) => group == own_group,
        (None, PeerRequest::Probe { promise }) => *promise == Default::default(),
        (None, PeerRequest::Join { .. }) => true,
        (None, _) => false,
    };
    if is_accepted {
        return Ok(());
    }
    Err(build_unavailable(format!(
        "the request is for Raft group {group:?}, expected {own_group:?}"
    ))
    .into())
}

async fn serve_peer_request(
    replica: &Replica,
    stream: &mut Stream,
    host: CatalogHostId,
    request: PeerRequest,
) -> Result<(), RequestError> {
    match request {
        PeerRequest::Raft { target, message } => {
            serve_raft_message(replica, stream, host, target, message).await
        }
        PeerRequest::Probe { promise } => {
            send_reply(stream, handle_probe(replica, promise).await?).await
        }
        PeerRequest::GetLogReport => send_reply(stream, build_log_report(replica)).await,
        PeerRequest::GetUnacknowledgedAppend {
            incarnation,
            last_log_id,
        } => {
            let append = build_unacknowledged_append(replica, incarnation, last_log_id);
            send_reply(stream, Named(append)).await
        }
        PeerRequest::Join { id } if id.host == host => {
            let group = replica
                .log
                .get_record()
                .group
                .ok_or_else(|| build_unavailable("it has joined no group"))?;
            let fresh_entry = timeout(ADMISSION_TIMEOUT, admit_replica(replica, id)).await??;
            send_reply(stream, Named((group, fresh_entry))).await
        }
        PeerRequest::Join { .. } => Err(build_role_failure(Identity::Catalog(host))),
        PeerRequest::GetDiskReport => {
            send_reply(stream, replica.disk_space.get_local_report()).await
        }
        PeerRequest::Ping { .. } => {
            replica.reachability.record_ping(host);
            send_reply(stream, ()).await
        }
        PeerRequest::RequestHandover => {
            replica.reachability.request_handover();
            send_reply(stream, ()).await
        }
        PeerRequest::AcceptsHandover => send_reply(stream, accepts_handover(replica)).await,
        PeerRequest::CanReplaceLeader => {
            send_reply(stream, replica.reachability.can_replace_leader(host)).await
        }
        PeerRequest::ReportCutOffOperator(operator) => {
            reports::record_cut_off_operator(replica, operator).await?;
            send_reply(stream, ()).await
        }
        PeerRequest::ReplaceHost { old, new, address } => {
            let caller = Caller::FORWARDED_ADMIN;
            let outcome = map_changes::replace_host(replica, caller, old, new, address).await?;
            send_reply(stream, outcome).await
        }
        PeerRequest::GetLease => send_reply(stream, crate::lease::build_transfer(replica)).await,
        PeerRequest::ListOutdatedIssuers(level) => {
            send_reply(
                stream,
                replica.feed.issuer_streams.list_outdated_issuers(level),
            )
            .await
        }
        PeerRequest::GetWallClock => send_reply(stream, read_wall_clock_ms()).await,
        PeerRequest::GetReadDate => send_reply(stream, dates::find_leader_date(replica)).await,
        PeerRequest::GetStateHash { index } => {
            let reply = answer_hash_request(&replica.state, replica.applied.clone(), index).await;
            send_reply(stream, reply).await
        }
        PeerRequest::GetReadIndex => {
            replica.check_leader()?;
            replica.check_trusted()?;
            send_reply(stream, replica.reads.get_read_index().await?.index).await
        }
        PeerRequest::GetMapChecksum => send_reply(stream, compute_map_checksum(replica)).await,
        PeerRequest::HashRows { ranges, min_index } => {
            send_reply(stream, hash_rows(replica, ranges, min_index).await?).await
        }
        PeerRequest::RunQuery { caller, query } => {
            let outcome = reads::run_local_query(replica, caller, query).await?;
            send_reply(stream, outcome).await
        }
        PeerRequest::WatchHints => feed::serve_hints(replica, stream).await,
        PeerRequest::GetArchiveAge => {
            let age = replica.archive.get_local_age();
            send_reply(stream, age.map(|age| age.as_millis() as u64)).await
        }
    }
}

async fn serve_admin_request(
    replica: &Replica,
    stream: &mut Stream,
    request: AdminRequest,
) -> Result<(), RequestError> {
    match request {
        AdminRequest::Describe => send_reply(stream, describe_replica(replica)).await,
        AdminRequest::ReplaceHost { old, new, address } => {
            let outcome = match replica.check_leader() {
                Err(CatalogFailure::NotLeader {
                    leader: Some(leader),
                }) => {
                    let request =
                        replica.wrap_request(PeerRequest::ReplaceHost { old, new, address });
                    let call = replica
                        .dialer
                        .call_host(leader, Priority::Foreground, &request);
                    call.await?.0
                }
                _ => {
                    let caller = Caller::from_stream(stream);
                    map_changes::replace_host(replica, caller, old, new, address).await?
                }
            };
            send_reply(stream, outcome).await
        }
        AdminRequest::Backup => {
            let permit = replica.transfer_permits.try_acquire();
            let _permit =
                permit.map_err(|_| build_unavailable("another snapshot is in transit"))?;
            reads::wait_for_commits(replica).await?;
            let snapshot = open_confirmed_snapshot(replica).await?;
            send_reply(stream, snapshot.get_position()).await?;
            send_export(stream, snapshot).await
        }
        AdminRequest::RaiseToServedLevel => {
            super::level_gate::confirm_raise(replica).await?;
            send_reply(stream, ()).await
        }
        AdminRequest::ConfirmDisk => send_reply(stream, confirm_disk(replica)).await,
    }
}

fn confirm_disk(replica: &Replica) -> CommandOutcome {
    if replica.log.get_last_log_id().is_none() {
        let reason = format!("catalog host {} has no data", replica.id.host);
        return Err(Refusal::InvalidRequest { reason });
    }
    tracing::warn!("an administrator confirmed that the disk has not been rolled back");
    replica.restart.send_modify(|rule| rule.confirm_disk());
    replica.hash_comparer.confirm_disk();
    replica.restore.set_confirmed(true);
    Ok(())
}

fn describe_replica(replica: &Replica) -> ReplicaDescription {
    let view = replica.get_view();
    let phase = match replica.restart.borrow().get_phase() {
        Phase::Probing => "probing",
        Phase::CatchingUp { .. } => "catching up",
        Phase::Electing { .. } => "electing",
        Phase::Active => "active",
    };
    let is_connected = replica.health.connected.is_set();
    let keys = coravel_pki::list_public_keys(&replica.endpoint.get_credentials().get_chain());
    ReplicaDescription {
        public_key: keys.ok().and_then(|keys| keys.first().copied()),
        raft_id: replica.id.to_string(),
        phase: phase.into(),
        is_ready: replica.is_ready(),
        is_voter: replica.is_voter(),
        leader: view.leader.filter(|_| is_connected).map(|id| id.host),
        term: view.vote.leader_id.term,
        last_log_index: replica.log.get_last_log_id().index(),
        applied_log_index: replica.applied.borrow().index(),
    }
}
