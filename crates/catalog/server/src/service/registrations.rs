//! Commits the registrations of one operator's nodes in batches (journal/node-storms.md).

use super::events::Caller;
use super::health::HealthScope;
use super::leadership::{Leadership, PendingRegistration};
use super::map_changes::{commit_change, plan_change};
use crate::replica::Replica;
use coravel_catalog_controller::{RegistrationPlan, plan_registrations};
use coravel_catalog_state::StateMachine;
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::Command;
use coravel_types::OperatorId;
use futures::FutureExt;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::sleep;

/// Each registration's event nests the logged command one level deeper.
const MAX_BATCH_SIZE: usize = 32;
/// After a change, the operator's next batch waits this long per node of the cluster, which is about
/// the CPU time that one node spends on the change.
const PAUSE_PER_NODE: Duration = Duration::from_micros(200);

type Reply = Result<CommandOutcome, CatalogFailure>;

/// Handles `command`, which is a `Command::RegisterNode` from a node of `operator`.
pub async fn register_node(
    replica: &Replica,
    leadership: &Leadership,
    operator: OperatorId,
    caller: Caller,
    command: Command,
) -> Reply {
    let locks = &leadership.map_locks;
    let (reply, mut receiver) = oneshot::channel();
    let pending = PendingRegistration {
        caller,
        command,
        reply,
    };
    locks
        .registrations
        .update_queue(operator, |queue| queue.push_back(pending));
    loop {
        let guard = tokio::select! {
            biased;
            reply = &mut receiver => {
                let reason = "the replica is stopping".into();
                return reply.unwrap_or(Err(CatalogFailure::OutcomeUnknown { reason }));
            }
            guard = locks.lock_operator(caller.identity) => guard,
        };
        if commit_batch(replica, leadership, operator).await {
            let pause = PAUSE_PER_NODE * replica.state.get_map().nodes.len() as u32;
            tokio::spawn(sleep(pause).map(|()| drop(guard)));
        }
    }
}

/// Answers the first registrations of `operator`. Returns whether it has proposed a change.
async fn commit_batch(replica: &Replica, leadership: &Leadership, operator: OperatorId) -> bool {
    let _guard = leadership.map_locks.change.lock().await;
    let queues = &leadership.map_locks.registrations;
    let requests: Vec<_> = queues.update_queue(operator, |queue| {
        let batch = queue.iter().take(MAX_BATCH_SIZE);
        batch
            .map(|pending| (pending.caller.identity, pending.command.clone()))
            .collect()
    });
    let request_count = requests.len();
    let take_batch =
        |count| queues.update_queue(operator, |queue| Vec::from_iter(queue.drain(..count)));
    let plan = move |state: &StateMachine, health: &_| plan_registrations(state, &requests, health);
    let RegistrationPlan { command, outcomes } =
        match plan_change(replica, leadership, HealthScope::default(), plan).await {
            Ok(plan) => plan,
            Err(failure) => {
                for pending in take_batch(request_count) {
                    drop(pending.reply.send(Err(failure.clone())));
                }
                return false;
            }
        };
    let batch = take_batch(outcomes.len());
    let events = batch
        .iter()
        .zip(&outcomes)
        .filter_map(|(pending, outcome)| {
            pending.caller.build_event(replica, outcome.clone().ok()??)
        });
    let (events, has_change) = (events.collect(), command.is_some());
    let result = commit_change(replica, leadership, command, events).await;
    for (pending, outcome) in batch.into_iter().zip(outcomes) {
        // A refusal can depend on an earlier registration of the batch.
        let reply = result
            .clone()
            .map(|committed| committed.and(outcome.map(drop)));
        drop(pending.reply.send(reply));
    }
    has_change
}
