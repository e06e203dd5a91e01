//! Batches commands into log entries.

use super::dates::PendingDate;
use crate::error::build_unavailable;
use crate::integrity::confirm_outcomes;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::types::{CommandBatch, TypeConfig};
use coravel_catalog_state::LogCommand;
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::MAX_COMMAND_BYTES;
use futures::TryFutureExt;
use openraft::alias::OneshotReceiverOf;
use openraft::errors::ClientWriteError;
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResult;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

const MAX_QUEUED_COUNT: usize = 16_384;
const MAX_PENDING_BYTES: u32 = 128 << 20;
/// An entry takes no more commands once it has this size.
const BATCH_SIZE_BYTES: usize = 512 << 10;
/// While this many entries are uncommitted, commands accumulate for the next one.
const MAX_PENDING_ENTRY_COUNT: usize = 2;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

type ProposalResult = Result<Vec<CommandOutcome>, CatalogFailure>;
type Completion = OneshotReceiverOf<TypeConfig, ClientWriteResult<TypeConfig>>;

pub struct Proposal {
    batch: CommandBatch,
    command_count: usize,
    reply: oneshot::Sender<ProposalResult>,
    date: Option<PendingDate>,
    _memory: OwnedSemaphorePermit,
}

pub struct ProposalQueue {
    sender: mpsc::Sender<Proposal>,
    memory: Arc<Semaphore>,
}

impl ProposalQueue {
    pub fn new() -> (Self, mpsc::Receiver<Proposal>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_COUNT);
        let memory = Arc::new(Semaphore::new(MAX_PENDING_BYTES as usize));
        (Self { sender, memory }, receiver)
    }

    /// Commits `commands` in one entry, and returns their outcomes.
    pub async fn propose_commands(&self, commands: &[LogCommand]) -> ProposalResult {
        self.enqueue_commands(commands, None)?.await
    }

    /// Like `propose_commands`. The log has the commands of all calls in the order of the calls.
    /// `date` is held until the entry has been applied or discarded.
    pub fn enqueue_commands(
        &self,
        commands: &[LogCommand],
        date: Option<PendingDate>,
    ) -> Result<impl Future<Output = ProposalResult> + use<>, CatalogFailure> {
        let batch = CommandBatch::encode_commands(commands);
        let size_bytes = batch.0.len();
        let (reply, receiver) = oneshot::channel();
        if size_bytes > MAX_COMMAND_BYTES {
            let reason =
                format!("the command has {size_bytes} bytes, expected at most {MAX_COMMAND_BYTES}");
            let refusal = coravel_protocol::command::Refusal::InvalidRequest { reason };
            drop(reply.send(Ok(vec![Err(refusal); commands.len()])));
        } else {
            let memory = self
                .memory
                .clone()
                .try_acquire_many_owned(size_bytes as u32);
            let proposal = Proposal {
                batch,
                command_count: commands.len(),
                reply,
                date,
                _memory: memory
                    .map_err(|_| build_unavailable("too many bytes of commands are pending"))?,
            };
            self.sender
                .try_send(proposal)
                .map_err(|_| build_unavailable("too many commands are pending"))?;
        }
        Ok(receiver.unwrap_or_else(|_| Err(build_unknown_outcome("the replica is stopping"))))
    }

    pub async fn wait_until_drained(&self) {
        let _ = self.memory.acquire_many(MAX_PENDING_BYTES).await;
    }
}

fn build_unknown_outcome(reason: impl ToString) -> CatalogFailure {
    CatalogFailure::OutcomeUnknown {
        reason: reason.to_string(),
    }
}

pub async fn run_proposer(
    replica: Arc<Replica>,
    mut queue: mpsc::Receiver<Proposal>,
) -> Result<(), ReplicaError> {
    let mut commits = JoinSet::new();
    while let Some(first) = queue.recv().await {
        while commits.try_join_next().is_some() {}
        if commits.len() >= MAX_PENDING_ENTRY_COUNT {
            commits.join_next().await;
        }
        let mut size_bytes = first.batch.0.len();
        let mut proposals = vec![first];
        while size_bytes < BATCH_SIZE_BYTES
            && let Ok(proposal) = queue.try_recv()
        {
            size_bytes += proposal.batch.0.len();
            proposals.push(proposal);
        }
        proposals.retain(|proposal| !proposal.reply.is_closed());
        if !proposals.is_empty() {
            let deadline = Instant::now() + COMMIT_TIMEOUT;
            let completion = append_entry(&replica, &proposals, deadline).await;
            commits.spawn(reply_after_commit(
                replica.clone(),
                proposals,
                completion,
                deadline,
            ));
        }
    }
    Ok(())
}

/// Hands the entry to Raft. Only `run_proposer` calls this, so entries keep the queue's order.
async fn append_entry(replica: &Replica, proposals: &[Proposal], deadline: Instant) -> Completion {
    let encodings: Vec<&[u8]> = proposals
        .iter()
        .map(|proposal| &proposal.batch.0[..])
        .collect();
    let (responder, completion) = ProgressResponder::complete_only();
    let batch = CommandBatch(encodings.concat().into());
    // A failure drops `responder`, which ends `completion`.
    drop(
        timeout_at(
            deadline,
            replica.raft.client_write_ff(batch, Some(responder)),
        )
        .await,
    );
    completion
}

async fn reply_after_commit(
    replica: Arc<Replica>,
    mut proposals: Vec<Proposal>,
    mut completion: Completion,
    deadline: Instant,
) {
    let mut result = match timeout_at(deadline, &mut completion).await {
        Ok(Ok(Ok(response))) if confirm_outcomes(&replica).await => Ok(response.data.into_iter()),
        Ok(Ok(Ok(_))) => Err(build_unknown_outcome(
            "the leader's first scrub is running, and no majority confirmed its state hash",
        )),
        // The only error that openraft returns before it appends the entry.
        Ok(Ok(Err(ClientWriteError::ForwardToLeader(forward)))) => Err(CatalogFailure::NotLeader {
            leader: forward.leader_id.map(|id| id.host),
        }),
        Ok(Ok(Err(error))) => Err(build_unknown_outcome(error)),
        Ok(Err(_)) => Err(build_unknown_outcome("Raft has dropped the entry's reply")),
        Err(_) => {
            // The entry may still commit, so its dates stay pending.
            let dates = Vec::from_iter(proposals.iter_mut().map(|proposal| proposal.date.take()));
            tokio::spawn(async move { drop((completion.await, dates)) });
            Err(build_unknown_outcome(format!(
                "no commit within {COMMIT_TIMEOUT:?}"
            )))
        }
    };
    for proposal in proposals {
        drop(proposal.date);
        let _ = proposal.reply.send(match &mut result {
            Ok(outcomes) => Ok(outcomes.take(proposal.command_count).collect()),
            Err(failure) => Err(failure.clone()),
        });
    }
}
