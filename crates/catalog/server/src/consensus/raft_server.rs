//! Incoming Raft messages. The restart rule is checked before each request and before its reply.

use super::identity::check_leader_commits;
use super::network::Permission;
use super::read_index::check_vote;
use super::transfer::{discard_export, receive_export};
use crate::error::{RequestError, build_unavailable};
use crate::integrity::{free_retired_space, needs_retired_space};
use crate::internal::{AppendReply, RaftMessage};
use crate::replica::Replica;
use crate::service::send_reply;
use coravel_catalog_raft::PathContext;
use coravel_catalog_raft::storage::SnapshotData;
use coravel_catalog_raft::types::{ReplicaId, Snapshot, SnapshotMeta, Vote};
use coravel_transport::Stream;
use coravel_types::{CatalogHostId, tagged::Named};
use minicbor::Encode;
use openraft::LogIdOptionExt;
use std::io::Seek;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::Instant;

pub async fn serve_raft_message(
    replica: &Replica,
    stream: &mut Stream,
    sender: CatalogHostId,
    target: ReplicaId,
    message: RaftMessage,
) -> Result<(), RequestError> {
    let permission = Permission::from_message(&message);
    if target != replica.id || permission.get_sender().host != sender {
        let (claimed, own) = (permission.get_sender(), replica.id);
        let reason = format!(
            "replica {own} received a message from {claimed} to {target} from host {sender}"
        );
        return Err(build_unavailable(reason).into());
    }
    permission.check_rule(&replica.restart.borrow())?;
    check_leader_commits(replica, sender, &message)
        .await
        .map_err(|error| replica.stop_with_error(error))?;
    let mut exchange = Exchange {
        replica,
        stream,
        permission,
    };
    let raft = &replica.raft;
    match message {
        RaftMessage::Append(request) => {
            // No task waits for this change.
            replica.restart.send_if_modified(|rule| {
                rule.handle_commit(request.leader_commit);
                false
            });
            if request.vote >= replica.view.borrow().vote {
                *replica.health.last_contact.lock() = Instant::now();
                let commit_end = request.leader_commit.next_index();
                replica.health.leader_commit_end.store(commit_end, Relaxed);
            }
            exchange
                .send_result(
                    raft.append_entries(request)
                        .await
                        .map(AppendReply::from_result),
                )
                .await
        }
        RaftMessage::Vote(request) => {
            exchange
                .send_result(raft.vote(request).await.map(Named))
                .await
        }
        RaftMessage::PreVote(request) => {
            exchange
                .send_result(raft.pre_vote(request).await.map(Named))
                .await
        }
        RaftMessage::TransferLeader(request) => {
            exchange
                .send_result(raft.handle_transfer_leader(request).await.map(Named))
                .await
        }
        RaftMessage::ConfirmLeader(vote) => exchange.send_result(check_vote(replica, &vote)).await,
        RaftMessage::Snapshot { vote, meta } => exchange.install_snapshot(vote, meta).await,
    }
}

struct Exchange<'a> {
    replica: &'a Replica,
    stream: &'a mut Stream,
    permission: Permission,
}

impl Exchange<'_> {
    async fn send_result(
        &mut self,
        result: Result<impl Encode<()>, impl std::fmt::Display>,
    ) -> Result<(), RequestError> {
        let reply = result.map_err(build_unavailable)?;
        self.permission.check_rule(&self.replica.restart.borrow())?;
        send_reply(self.stream, reply).await
    }

    /// The export goes to a file first, because openraft treats a failed installation as fatal
    /// and a broken connection is not.
    async fn install_snapshot(
        &mut self,
        vote: Vote,
        meta: SnapshotMeta,
    ) -> Result<(), RequestError> {
        let replica = self.replica;
        let permit = replica.transfer_permits.try_acquire();
        let _permit = permit.map_err(|_| build_unavailable("another snapshot is in transit"))?;
        let path = replica.directory.get_path();
        let mut receive_file = async || {
            if needs_retired_space(&replica.directory)? {
                let export = async {
                    send_reply(self.stream, ()).await?;
                    discard_export(self.stream).await
                };
                free_retired_space(replica, vote.leader_id.node_id.host, &meta, export).await?;
                return Err(
                    build_unavailable("it now has space for the snapshot; repeat it").into(),
                );
            }
            let mut file = tempfile::tempfile_in(path).with_path(path)?;
            send_reply(self.stream, ()).await?;
            receive_export(self.stream, &file, path).await?;
            file.rewind().with_path(path)?;
            Ok(file)
        };
        let file = match receive_file().await {
            Err(RequestError::Storage(error)) => return Err(replica.stop_with_error(error).into()),
            result => result?,
        };
        self.permission.check_rule(&replica.restart.borrow())?;
        tracing::info!(last_log_id = ?meta.last_log_id, "installing a snapshot");
        let snapshot = Snapshot {
            meta,
            snapshot: SnapshotData::Received(file),
        };
        let result = replica.raft.install_full_snapshot(vote, snapshot).await;
        replica.metrics.snapshots_installed.inc();
        self.send_result(result.map(Named)).await
    }
}
