//! The checks and commits that several handlers share.

use crate::clock::CatalogClock;
use crate::replica::Replica;
use coravel_catalog_state::{InternalCommand, LogCommand};
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::Mutation;
use coravel_types::GatewayId;

/// The state machine checks the same, but the log and the archive would then have a plain key.
pub(super) fn check_key_form(
    replica: &Replica,
    gateway: GatewayId,
    mutation: &Mutation,
) -> Result<CommandOutcome, CatalogFailure> {
    let result = replica.state.check_key_form(gateway.hospital, mutation);
    result.map_err(|error| replica.stop_with_error(error.into()))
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
