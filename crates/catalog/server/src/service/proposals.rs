//! Batches commands into log entries.

use super::dates::PendingDate;
use crate::error::build_unavailable;
use crate::integrity::confirm_outcomes;
use crate::pending_keys::{EntryNumber, PendingKeys};
use crate::proposal_scheduler::{ProposalCost, ProposalScheduler, QueueId, count_command_rows};
use crate::replica::Replica;
use crate::ticket_queue::Resource;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::types::{CommandBatch, TypeConfig};
use coravel_catalog_state::LogCommand;
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::{MAX_COMMAND_BYTES, Mutation};
use coravel_protocol::ticket::TicketScope;
use coravel_types::{GatewayId, tagged::encode_value};
use futures::TryFutureExt;
use openraft::alias::OneshotReceiverOf;
use openraft::errors::ClientWriteError;
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResult;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

const MAX_PENDING_BYTES: u32 = 128 << 20;
/// While this many entries are uncommitted, commands accumulate for the next one.
const MAX_PENDING_ENTRY_COUNT: usize = 2;
/// The quorum's latency for each pending entry is added, because slow disks store them in turn.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

type ProposalResult = Result<Vec<CommandOutcome>, CatalogFailure>;
type Completion = OneshotReceiverOf<TypeConfig, ClientWriteResult<TypeConfig>>;

/// Runs when the commands join an entry, so that their dates ascend in the log. The date is held
/// until the entry has been applied or discarded.
type Encoder =
    Box<dyn FnOnce(&Replica) -> Result<(CommandBatch, Option<PendingDate>), CatalogFailure> + Send>;

struct Proposal {
    command_count: usize,
    reply: oneshot::Sender<ProposalResult>,
    date: Option<PendingDate>,
    /// The scope of a mutation with a ticket.
    resources: Vec<Resource>,
    _memory: OwnedSemaphorePermit,
}

pub struct ProposalQueue {
    scheduler: Mutex<ProposalScheduler<(Proposal, Encoder)>>,
    arrival: Notify,
    memory: Arc<Semaphore>,
    pub(super) pending_keys: Mutex<PendingKeys>,
}

impl Default for ProposalQueue {
    fn default() -> Self {
        Self {
            scheduler: Mutex::default(),
            arrival: Notify::new(),
            pending_keys: Mutex::default(),
            memory: Arc::new(Semaphore::new(MAX_PENDING_BYTES as usize)),
        }
    }
}

impl ProposalQueue {
    /// Commits `commands`, which have one caller, in one entry, and returns their outcomes.
    pub async fn propose_commands(&self, commands: &[LogCommand]) -> ProposalResult {
        let batch = CommandBatch::encode_commands(commands);
        let queue = commands
            .first()
            .map_or(QueueId::TRUST, QueueId::for_command);
        let cost = ProposalCost {
            row_count: commands.iter().map(count_command_rows).sum(),
            size_bytes: batch.0.len(),
            gateway_index: 0,
        };
        let encoder = Box::new(|_: &Replica| Ok((batch, None)));
        self.enqueue_proposal(queue, cost, commands.len(), Vec::new(), encoder)?
            .await
    }

    /// Like `propose_commands`. The log has a hospital's mutations in the order of the calls.
    /// `date_mutation` runs when the mutation's entry is formed. If it fails, nothing is logged.
    pub fn enqueue_mutation<F>(
        &self,
        gateway: GatewayId,
        mutation: Box<Mutation>,
        row_count: usize,
        date_mutation: F,
    ) -> Result<impl Future<Output = ProposalResult> + use<F>, CatalogFailure>
    where
        F: FnOnce(&Replica, Box<Mutation>) -> Result<(LogCommand, PendingDate), CatalogFailure>
            + Send
            + 'static,
    {
        let cost = ProposalCost {
            row_count,
            size_bytes: encode_value(&mutation).len(),
            gateway_index: gateway.index,
        };
        let scope = TicketScope::for_operation(&mutation.operation);
        let resources = Resource::list_for_scope(gateway.hospital, &scope);
        let encoder = Box::new(|replica: &Replica| {
            let (command, date) = date_mutation(replica, mutation)?;
            Ok((CommandBatch::encode_commands(&[command]), Some(date)))
        });
        self.enqueue_proposal(
            QueueId::Mutations(gateway.hospital),
            cost,
            1,
            resources,
            encoder,
        )
    }

    fn enqueue_proposal(
        &self,
        queue: QueueId,
        cost: ProposalCost,
        command_count: usize,
        resources: Vec<Resource>,
        encoder: Encoder,
    ) -> Result<impl Future<Output = ProposalResult> + use<>, CatalogFailure> {
        let size_bytes = cost.size_bytes;
        let (reply, receiver) = oneshot::channel();
        if size_bytes > MAX_COMMAND_BYTES {
            let reason =
                format!("the command has {size_bytes} bytes, expected at most {MAX_COMMAND_BYTES}");
            let refusal = coravel_protocol::command::Refusal::InvalidRequest { reason };
            drop(reply.send(Ok(vec![Err(refusal); command_count])));
        } else {
            let memory = self
                .memory
                .clone()
                .try_acquire_many_owned(size_bytes as u32);
            let proposal = Proposal {
                command_count,
                reply,
                date: None,
                resources,
                _memory: memory
                    .map_err(|_| build_unavailable("too many bytes of commands are pending"))?,
            };
            self.scheduler
                .lock()
                .push_proposal(queue, cost, (proposal, encoder), Instant::now());
            self.arrival.notify_one();
        }
        Ok(receiver.unwrap_or_else(|_| Err(build_unknown_outcome("the replica is stopping"))))
    }

    /// See `ProposalScheduler::find_excess_age`.
    pub fn find_excess_age(&self, gateway: GatewayId, now: Instant) -> Option<Duration> {
        let queue = QueueId::Mutations(gateway.hospital);
        self.scheduler
            .lock()
            .find_excess_age(queue, gateway.index, now)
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

pub async fn run_proposer(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let (queue, mut commits) = (&replica.proposals, JoinSet::new());
    loop {
        while queue.scheduler.lock().is_empty() {
            queue.arrival.notified().await;
        }
        while commits.try_join_next().is_some() {}
        if commits.len() >= MAX_PENDING_ENTRY_COUNT {
            commits.join_next().await;
        }
        let (batch, proposals) = encode_next_entry(&replica);
        if !proposals.is_empty() {
            let disk_time =
                replica.disk_space.get_quorum_latency() * MAX_PENDING_ENTRY_COUNT as u32;
            let deadline = Instant::now() + COMMIT_TIMEOUT + disk_time;
            let resources = proposals.iter().flat_map(|proposal| &proposal.resources);
            let number = queue
                .pending_keys
                .lock()
                .add_entry(resources.copied().collect());
            let completion = append_entry(&replica, batch, deadline).await;
            commits.spawn(reply_after_commit(
                replica.clone(),
                number,
                proposals,
                completion,
                deadline,
            ));
        }
    }
}

fn encode_next_entry(replica: &Replica) -> (CommandBatch, Vec<Proposal>) {
    let mut scheduled = replica.proposals.scheduler.lock().take_entry();
    scheduled.retain(|(proposal, _)| !proposal.reply.is_closed());
    let (mut bytes, mut proposals) = (Vec::new(), Vec::with_capacity(scheduled.len()));
    for (proposal, encoder) in scheduled {
        match encoder(replica) {
            Ok((batch, date)) => {
                bytes.extend_from_slice(&batch.0);
                proposals.push(Proposal { date, ..proposal });
            }
            Err(failure) => drop(proposal.reply.send(Err(failure))),
        }
    }
    (CommandBatch(bytes.into()), proposals)
}

/// Hands the entry to Raft. Only `run_proposer` calls this, so entries keep the scheduler's order.
async fn append_entry(replica: &Replica, batch: CommandBatch, deadline: Instant) -> Completion {
    let (responder, completion) = ProgressResponder::complete_only();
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
    number: EntryNumber,
    mut proposals: Vec<Proposal>,
    mut completion: Completion,
    deadline: Instant,
) {
    let result = timeout_at(deadline, &mut completion).await;
    if let Ok(Ok(Ok(_))) = result {
        replica
            .proposals
            .pending_keys
            .lock()
            .record_applied_entry(number);
    }
    let mut result = match result {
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
                "no commit within {COMMIT_TIMEOUT:?} beyond the disks' latency"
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
