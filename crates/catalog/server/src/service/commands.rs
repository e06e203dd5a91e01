//! Checks a command before it is proposed.

use super::commit::check_key_form;
use super::disk_space::admit_command;
use super::events::Caller;
use super::map_changes::{run_planned_command, set_maintenance};
use super::tickets::commit_in_ticket_order;
use super::{leadership::get_leadership, reads::wait_for_commits};
use crate::clock::CatalogClock;
use crate::lease::{is_lease_enforced, wait_until_settled};
use crate::replica::Replica;
use coravel_catalog_controller::is_planned_command;
use coravel_catalog_state::{LogCommand, describe_action, validate_command};
use coravel_pki::{find_operator_keys, list_public_keys};
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::{AdminCommand, Command, MutationOrder, Refusal};
use coravel_protocol::erasure::ErasureCommand;
use coravel_protocol::events::Action;
use coravel_types::{CertificateChain, Identity, OperatorId};

pub async fn run_command(
    replica: &Replica,
    sender: Caller,
    command: Command,
) -> Result<CommandOutcome, CatalogFailure> {
    let caller = sender.identity;
    let leadership = get_leadership(replica)?;
    let clock = leadership.clock;
    let validation = validate_command(&replica.state.get_map(), caller, &command);
    if let Err(refusal) = validation.and_then(|()| verify_signatures(replica, caller, &command)) {
        // The map may be that of a deposed leader, so the refusal counts only on a current one.
        Box::pin(wait_for_commits(replica)).await?;
        let validation = validate_command(&replica.state.get_map(), caller, &command);
        if validation.is_err() || verify_signatures(replica, caller, &command).is_err() {
            return Ok(Err(refusal));
        }
    }
    if let Err(refusal) = admit_command(replica, caller, &command).await? {
        return Ok(Err(refusal));
    }
    if matches!(command, Command::FinalizeUpgrade { .. })
        && let Err(refusal) = Box::pin(super::issuers::check_issuers(replica)).await
    {
        return Ok(Err(refusal));
    }
    if is_planned_command(&command) {
        return Box::pin(run_planned_command(replica, sender, command)).await;
    }
    if matches!(
        command,
        Command::FinalizeUpgrade { .. }
            | Command::AcceptLoss(_)
            | Command::SetQuota { .. }
            | Command::Erasure(ErasureCommand::Approve { .. })
    ) {
        return Box::pin(commit_logged_command(replica, clock, sender, command)).await;
    }
    let command = match (command, caller) {
        (Command::Mutate(mut mutation), Identity::Gateway(gateway)) => {
            if let MutationOrder::Ticket(order) = mutation.order {
                let needs_settlement = replica
                    .state
                    .needs_settlement(gateway.hospital, &mutation.operation)
                    .map_err(|error| replica.stop_with_error(error.into()))?;
                let outcome =
                    commit_in_ticket_order(replica, &leadership, gateway, mutation, order).await?;
                // A retry's refusal tells the client that its first attempt has taken effect.
                let is_in_effect = matches!(
                    outcome,
                    Ok(()) | Err(Refusal::BucketExists | Refusal::NoSuchBucket)
                );
                if needs_settlement && is_in_effect && is_lease_enforced(replica) {
                    let settlement = Box::pin(wait_until_settled(replica, &leadership, true)).await;
                    settlement.map_err(|failure| CatalogFailure::OutcomeUnknown {
                        reason: failure.to_string(),
                    })?;
                }
                return Ok(outcome);
            }
            if let Err(refusal) = check_key_form(replica, gateway, &mutation)? {
                return Ok(Err(refusal));
            }
            mutation.proposed_unix_ms = Some(clock.get_monotonic_wall_clock_ms());
            Command::Mutate(mutation)
        }
        (
            Command::SetMaintenance {
                host,
                duration_seconds,
            },
            _,
        ) => {
            return Box::pin(set_maintenance(replica, sender, host, duration_seconds)).await;
        }
        (command, _) => command,
    };
    commit_command(replica, clock, caller, command).await
}

/// Commits an administrator's `command`, and then its event. A finalization can be what turns the
/// event log on.
async fn commit_logged_command(
    replica: &Replica,
    clock: CatalogClock,
    caller: Caller,
    command: Command,
) -> Result<CommandOutcome, CatalogFailure> {
    let previous_map = replica.state.get_map();
    let action = describe_action(&previous_map, caller.identity, &command);
    let outcome = commit_command(replica, clock, caller.identity, command).await?;
    let feature_level = replica.state.get_map().membership.feature_level;
    let finalization = (feature_level > previous_map.membership.feature_level)
        .then_some(Action::FinalizeUpgrade { feature_level });
    if let Some(action) = action.or(finalization).filter(|_| outcome.is_ok()) {
        caller.record_action(replica, clock, action).await;
    }
    Ok(outcome)
}

async fn commit_command(
    replica: &Replica,
    clock: CatalogClock,
    caller: Identity,
    command: Command,
) -> Result<CommandOutcome, CatalogFailure> {
    let command = LogCommand::Client {
        caller,
        command,
        unix_ms: clock.get_unix_ms(),
    };
    Ok(replica
        .proposals
        .propose_commands(&[command])
        .await?
        .into_iter()
        .collect())
}

/// Certificates expire, so they cannot be verified in the deterministic state machine.
fn verify_signatures(replica: &Replica, caller: Identity, command: &Command) -> CommandOutcome {
    let deny = |reason: String| Refusal::PermissionDenied { reason };
    let get_credentials = || replica.endpoint.get_credentials();
    match command {
        Command::RegisterNode(registration) => {
            let subject = get_credentials()
                .get_trust_anchor()
                .verify_node_chain(&registration.certificate_chain);
            let (node, _) = subject
                .map_err(|error| deny(format!("the certificate chain is invalid: {error}")))?;
            if Identity::Node(node) != caller {
                return Err(deny(format!(
                    "the certificate chain is that of node {node}, expected {caller}"
                )));
            }
            check_operator_key(replica, node.operator, &registration.certificate_chain)
        }
        Command::Administer(
            AdminCommand::EnrolOperator {
                grant: Some(grant), ..
            }
            | AdminCommand::ReplaceOperator { grant, .. },
        ) => {
            let result = get_credentials()
                .get_trust_anchor()
                .verify_slot_grant(grant);
            result.map_err(|error| deny(format!("the slot grant is invalid: {error}")))
        }
        Command::Administer(AdminCommand::Revoke(_)) => {
            Err(deny("a revocation needs the root key's signature".into()))
        }
        Command::Revoke(signed)
        | Command::Administer(AdminCommand::CheckRevocation {
            signed: Some(signed),
            ..
        }) => get_credentials()
            .get_trust_anchor()
            .verify_revocation(signed)
            .map_err(|error| deny(error.to_string())),
        _ => Ok(()),
    }
}

/// Refuses the first node that an operator certifies with another operator's key. The Trust's
/// records prevent such an enrolment unless they are an outdated copy.
fn check_operator_key(
    replica: &Replica,
    operator: OperatorId,
    chain: &CertificateChain,
) -> CommandOutcome {
    let key = list_public_keys(chain)
        .ok()
        .and_then(|keys| keys.get(1).copied());
    let mut users = find_operator_keys(&replica.state.get_map());
    users.retain(|&(used_key, _)| Some(used_key) == key);
    match users.first() {
        Some(&(key, other)) if !users.contains(&(key, operator)) => {
            let reason = format!("operators {operator} and {other} have the same key {key}");
            Err(Refusal::PermissionDenied { reason })
        }
        _ => Ok(()),
    }
}
