//! Checks a command before it is proposed.

use super::{leadership::get_leadership, reads::wait_for_commits};
use crate::clock::CatalogClock;
use crate::internal::Addresses;
use crate::replica::Replica;
use coravel_catalog_state::{InternalCommand, LogCommand, validate_command};
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::{AdminCommand, Command, Refusal};
use coravel_types::{CatalogHostId, Identity};

const MAX_ADDRESS_LENGTH: usize = 260;

pub async fn run_command(
    replica: &Replica,
    caller: Identity,
    command: Command,
) -> Result<CommandOutcome, CatalogFailure> {
    let clock = get_leadership(replica)?.clock;
    let validation = validate_command(&replica.state.get_map(), caller, &command);
    if let Err(refusal) = validation.and_then(|()| verify_signatures(replica, caller, &command)) {
        // The map may be that of a deposed leader, so the refusal counts only on a current one.
        Box::pin(wait_for_commits(replica)).await?;
        let validation = validate_command(&replica.state.get_map(), caller, &command);
        if validation.is_err() || verify_signatures(replica, caller, &command).is_err() {
            return Ok(Err(refusal));
        }
    }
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

/// Commits `commands` in one entry, and returns the first refusal.
pub async fn run_internal_commands(
    replica: &Replica,
    clock: CatalogClock,
    commands: Vec<InternalCommand>,
) -> Result<CommandOutcome, CatalogFailure> {
    let unix_ms = clock.get_unix_ms();
    let commands: Vec<_> = commands
        .into_iter()
        .map(|command| LogCommand::Internal { command, unix_ms })
        .collect();
    Ok(replica
        .proposals
        .propose_commands(&commands)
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
            Ok(())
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
        _ => Ok(()),
    }
}

pub async fn replace_host(
    replica: &Replica,
    old: CatalogHostId,
    new: CatalogHostId,
    address: String,
) -> Result<CommandOutcome, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    let _guard = leadership.address_lock.lock().await;
    wait_for_commits(replica).await?;
    let mut addresses = replica.state.get_map().membership.catalog_addresses.clone();
    if let Err(reason) = replace_address(&mut addresses, old, new, address) {
        return Ok(Err(Refusal::InvalidRequest { reason }));
    }
    run_internal_commands(
        replica,
        leadership.clock,
        vec![InternalCommand::SetCatalogAddresses(addresses)],
    )
    .await
}

/// Succeeds without a change if the replacement has already been made.
fn replace_address(
    addresses: &mut Addresses,
    old: CatalogHostId,
    new: CatalogHostId,
    address: String,
) -> Result<(), String> {
    let has_port = address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    if !has_port || address.len() > MAX_ADDRESS_LENGTH {
        return Err(format!("the address is {address:?}, expected HOST:PORT"));
    }
    match (addresses.contains_key(&old), addresses.get(&new)) {
        (false, Some(existing)) if *existing == address => Ok(()),
        (false, _) => Err(format!("host {old} is not a catalog host")),
        (true, Some(_)) => Err(format!("host {new} is already a catalog host")),
        (true, None) => {
            addresses.remove(&old);
            addresses.insert(new, address);
            Ok(())
        }
    }
}
