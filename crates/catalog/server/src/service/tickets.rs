//! Issues tickets, and logs their mutations in ticket order (I11).

use super::commit::check_key_form;
use super::dates::PendingDate;
use super::leadership::{Leadership, get_leadership};
use crate::error::build_unavailable;
use crate::proposal_scheduler::{MAX_ENTRY_ROW_COUNT, count_operation_rows};
use crate::replica::Replica;
use crate::ticket_queue::Resource;
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::{DiscardList, LogCommand, validate_ticket_request};
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::{Command, Mutation, Operation, Refusal};
use coravel_protocol::ticket::{Ticket, TicketGrant, TicketOrder, TicketScope};
use coravel_types::{GatewayId, Identity};
use std::sync::Arc;
use std::time::Instant;

/// The parts of an upload. A command queues the segments beyond fewer than that.
const MAX_DISCARDED_ROW_COUNT: usize = 10_000;
/// So few rows are read on the caller's thread, and do not wait for the blocking threads.
const MAX_INLINE_READ_COUNT: usize = 4;

/// Needs no quorum: the state machine refuses the ticket of a deposed leader.
pub fn issue_ticket(
    replica: &Replica,
    gateway: GatewayId,
    scope: &TicketScope,
    gateway_unix_ms: Option<u64>,
    queue_age_ms: Option<u32>,
) -> Result<Result<TicketGrant, Refusal>, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    let (tickets, map) = (&leadership.tickets, replica.state.get_map());
    if let Err(refusal) = validate_ticket_request(&map, gateway) {
        return Ok(Err(refusal));
    }
    let position = replica.state.get_branch_position();
    if position.and_then(|position| position.branch) != Some(tickets.branch) {
        return Err(build_unavailable("the leader has not started its branch"));
    }
    let date_unix_ms = replica
        .clocks
        .date_ticket(gateway_unix_ms, tickets.created_at.elapsed())?;
    let resources = Resource::list_for_scope(gateway.hospital, scope);
    let catalog_time = leadership.clock.get_ticket_time();
    let time = tickets
        .queue
        .lock()
        .issue_ticket(gateway, resources, catalog_time, Instant::now());
    Ok(Ok(TicketGrant {
        ticket: Ticket {
            branch: tickets.branch,
            time,
        },
        position: replica.state.get_position(),
        map_version: map.version,
        queue_age_ms,
        date_unix_ms,
    }))
}

/// Dates and commits a valid `mutation`, after the mutations of the lower tickets that cover it.
pub async fn commit_in_ticket_order(
    replica: &Replica,
    leadership: &Arc<Leadership>,
    gateway: GatewayId,
    mutation: Box<Mutation>,
    order: TicketOrder,
) -> Result<CommandOutcome, CatalogFailure> {
    let (tickets, ticket) = (&leadership.tickets, order.ticket);
    let row_count = estimate_row_count(replica, gateway, &mutation.operation).await?;
    // Another branch's ticket is logged too, because its request ID may have an outcome.
    if ticket.branch == tickets.branch {
        let resources = Resource::list_for_operation(gateway.hospital, &mutation.operation);
        let wait = tickets.wait_for_predecessors(gateway, ticket.time, &resources);
        match leadership.ended.run_until_cancelled(wait).await {
            None => return Err(build_unavailable("the leader changed")),
            Some(Err(refusal)) => return Ok(Err(refusal)),
            Some(Ok(())) => {}
        }
    }
    if let Err(refusal) = check_key_form(replica, gateway, &mutation)? {
        return Ok(Err(refusal));
    }
    let leadership = leadership.clone();
    let commit = replica.proposals.enqueue_mutation(
        gateway,
        mutation,
        row_count,
        move |replica, mutation| date_mutation(replica, &leadership, gateway, mutation),
    )?;
    if !order.is_kept_on_refusal {
        tickets.suspend_ticket(gateway, ticket);
    }
    let outcome: CommandOutcome = commit.await?.into_iter().collect();
    match outcome {
        Err(Refusal::DatesExhausted { .. }) => tickets.resume_ticket(gateway, ticket),
        Err(_) if order.is_kept_on_refusal => {}
        _ => tickets.release_ticket(gateway, ticket),
    }
    Ok(outcome)
}

/// A deletion or an abort changes a row for each segment that it discards.
async fn estimate_row_count(
    replica: &Replica,
    gateway: GatewayId,
    operation: &Operation,
) -> Result<usize, CatalogFailure> {
    let named_count = count_operation_rows(operation);
    // One that fills an entry anyway is not read twice.
    let list = (named_count < MAX_ENTRY_ROW_COUNT).then(|| DiscardList::for_operation(operation));
    let Some(list) = list.flatten() else {
        return Ok(named_count);
    };
    let state = replica.state.clone();
    let count_segments = move || state.count_discarded_segments(gateway.hospital, &list);
    let result = if named_count <= MAX_INLINE_READ_COUNT {
        count_segments().map_err(Into::into)
    } else {
        run_blocking(count_segments).await
    };
    let segment_count = result.map_err(|error| replica.stop_with_error(error))?;
    Ok(named_count.max(segment_count.min(MAX_DISCARDED_ROW_COUNT)))
}

fn date_mutation(
    replica: &Replica,
    leadership: &Leadership,
    gateway: GatewayId,
    mut mutation: Box<Mutation>,
) -> Result<(LogCommand, PendingDate), CatalogFailure> {
    if leadership.ended.is_cancelled() {
        return Err(build_unavailable("the leader changed"));
    }
    let date = replica.clocks.date_mutation();
    mutation.proposed_unix_ms = Some(date.get_unix_ms());
    let last_ticket_ms = leadership.tickets.queue.lock().get_last_time().to_unix_ms();
    let command = LogCommand::Client {
        caller: Identity::Gateway(gateway),
        command: Command::Mutate(mutation),
        unix_ms: leadership.clock.get_unix_ms().max(last_ticket_ms),
    };
    Ok((command, date))
}
