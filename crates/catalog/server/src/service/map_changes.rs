//! Plans each change of the cluster map on the leader, and logs the decision.

use super::commit::run_internal_commands;
use super::events::Caller;
use super::health::{HealthScope, compute_health};
use super::leadership::{Leadership, confirm_leadership, get_leadership};
use super::party_status::compute_party_pause;
use super::registrations::register_node;
use crate::error::build_unavailable;
use crate::integrity::confirm_rows;
use crate::lease::{is_gate_closed, may_serve};
use crate::replica::Replica;
use coravel_catalog_controller::{
    ClusterHealth, PlanOutcome, plan_adoption, plan_command, plan_host_replacement,
    plan_maintenance,
};
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::{
    InternalCommand, RowRanges, StateError, StateMachine, describe_action,
};
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::{AdminCommand, Command, Refusal};
use coravel_protocol::events::{Action, Event};
use coravel_protocol::head::PlacementMap;
use coravel_protocol::scope::StatusScope;
use coravel_types::{CatalogHostId, Identity, Revocation};
use futures::FutureExt;
use tokio::time::{Instant, sleep};

pub async fn run_planned_command(
    replica: &Replica,
    caller: Caller,
    command: Command,
) -> Result<CommandOutcome, CatalogFailure> {
    let (leadership, identity) = (get_leadership(replica)?, caller.identity);
    if let (Command::RegisterNode(_), Identity::Node(node)) = (&command, identity) {
        return register_node(replica, &leadership, node.operator, caller, command).await;
    }
    if let Err(refusal) = check_hospital_revocation(replica, &command) {
        return Ok(Err(refusal));
    }
    let _operator_guard = leadership.map_locks.lock_operator(identity).await;
    let scope = select_health_scope(&command);
    let action = describe_action(&replica.state.get_map(), identity, &command);
    let event = action.and_then(|action| caller.build_event(replica, action));
    let plan =
        move |state: &StateMachine, health: &_| plan_command(state, identity, &command, health);
    change_map(replica, &leadership, scope, event, plan).await
}

/// A revocation is checked without a lease too, but only a lease shows that no object is missing.
fn check_hospital_revocation(replica: &Replica, command: &Command) -> CommandOutcome {
    let Command::Administer(AdminCommand::CheckRevocation { revocations, .. }) = command else {
        return Ok(());
    };
    let is_hospital = |revocation: &Revocation| matches!(revocation, Revocation::Hospital(_));
    if revocations.iter().any(is_hospital) && (!may_serve(replica) || is_gate_closed(replica)) {
        let reason = "the catalog has no lease from the nodes, so it may lack objects of that \
            hospital; `coravel status` has the cause";
        return Err(Refusal::InvalidRequest {
            reason: reason.into(),
        });
    }
    Ok(())
}

/// Takes the map's lock too, so that each check sees the hosts that earlier ones have let stop.
pub async fn set_maintenance(
    replica: &Replica,
    caller: Caller,
    host: String,
    duration_seconds: u32,
) -> Result<CommandOutcome, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    let operator_guard = leadership.map_locks.lock_operator(caller.identity).await;
    let start = Instant::now();
    let scope = HealthScope {
        has_nodes: duration_seconds > 0,
        has_hosts: false,
    };
    let party = StatusScope::from_identity(caller.identity);
    let action = Action::SetMaintenance {
        host: host.clone(),
        duration_seconds,
        operators: party.list_host_operators(&replica.state.get_map(), &host),
    };
    let event = caller.build_event(replica, action);
    let clock = leadership.clock;
    let plan = move |state: &StateMachine, health: &_| {
        plan_maintenance(
            state,
            caller.identity,
            &host,
            duration_seconds,
            clock.get_unix_ms(),
            health,
        )
    };
    let result = change_map(replica, &leadership, scope, event, plan).await;
    // The check visits every placement group, so an operator must not repeat it at once (I17).
    if let Some(guard) = operator_guard {
        tokio::spawn(sleep(compute_party_pause(start.elapsed())).map(|()| drop(guard)));
    }
    result
}

fn select_health_scope(command: &Command) -> HealthScope {
    let is_host =
        |revocation: &Revocation| matches!(revocation, Revocation::Identity(Identity::Catalog(_)));
    match command {
        Command::Administer(
            AdminCommand::DrainNode { .. }
            | AdminCommand::DrainHost { .. }
            | AdminCommand::ReplaceOperator { .. }
            | AdminCommand::CheckReplacement { .. },
        ) => HealthScope {
            has_nodes: true,
            has_hosts: false,
        },
        Command::Administer(AdminCommand::CheckRevocation { revocations, .. }) => HealthScope {
            has_nodes: true,
            has_hosts: revocations.iter().any(is_host),
        },
        _ => HealthScope::default(),
    }
}

pub async fn replace_host(
    replica: &Replica,
    caller: Caller,
    old: CatalogHostId,
    new: CatalogHostId,
    address: String,
) -> Result<CommandOutcome, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    let scope = HealthScope {
        has_nodes: false,
        has_hosts: true,
    };
    let plan = move |state: &StateMachine, health: &_| {
        plan_host_replacement(state, old, new, address, health)
    };
    let event = caller.build_event(replica, Action::ReplaceCatalogHost { old, new });
    change_map(replica, &leadership, scope, event, plan).await
}

/// Commits the placement map of a lost head. It is idempotent, and needs no lease.
pub async fn adopt_placement(
    replica: &Replica,
    leadership: &Leadership,
    placement: &PlacementMap,
) -> Result<CommandOutcome, CatalogFailure> {
    let placement = placement.clone();
    let plan = move |state: &StateMachine, _: &_| plan_adoption(state, &placement);
    change_map(replica, leadership, HealthScope::default(), None, plan).await
}

/// `event` is logged in the same command, if the plan changes anything.
async fn change_map(
    replica: &Replica,
    leadership: &Leadership,
    scope: HealthScope,
    event: Option<Event>,
    plan: impl FnOnce(&StateMachine, &ClusterHealth) -> Result<PlanOutcome, StateError> + Send + 'static,
) -> Result<CommandOutcome, CatalogFailure> {
    let _guard = leadership.map_locks.change.lock().await;
    match plan_change(replica, leadership, scope, plan).await? {
        Ok(command) => commit_change(replica, leadership, command, Vec::from_iter(event)).await,
        Err(refusal) => Ok(Err(refusal)),
    }
}

/// The caller holds `MapLocks::change` until it has committed the result.
pub(super) async fn plan_change<T: Send + 'static>(
    replica: &Replica,
    leadership: &Leadership,
    scope: HealthScope,
    plan: impl FnOnce(&StateMachine, &ClusterHealth) -> Result<T, StateError> + Send + 'static,
) -> Result<T, CatalogFailure> {
    // A refusal or an empty plan is not logged, so it must come from the current map and monitor.
    confirm_leadership(replica, leadership).await?;
    let health = compute_health(replica, leadership, scope).await?;
    if scope.has_hosts {
        // A leader that is deposed during that wait takes every voter for silent.
        confirm_leadership(replica, leadership).await?;
    }
    let state = replica.state.clone();
    let result = run_blocking(move || {
        let (outcome, ranges) = RowRanges::record_reads(|| plan(&state, &health));
        outcome.map(|outcome| (outcome, ranges))
    });
    let (outcome, ranges) = result
        .await
        .map_err(|error| replica.stop_with_error(error))?;
    // These plans decide whether the data and the catalog survive the loss of a process.
    if (scope.has_nodes || scope.has_hosts) && !replica.state.is_scrubbed() {
        confirm_rows(replica, ranges).await?;
    }
    Ok(outcome)
}

/// Logs `events` in the same command as the change, if there is one.
pub(super) async fn commit_change(
    replica: &Replica,
    leadership: &Leadership,
    command: Option<InternalCommand>,
    events: Vec<Event>,
) -> Result<CommandOutcome, CatalogFailure> {
    let Some(command) = command else {
        return Ok(Ok(()));
    };
    let add_event = |command, event| InternalCommand::ApplyWithEvent {
        command: Box::new(command),
        event: Box::new(event),
    };
    let command = events.into_iter().fold(command, add_event);
    match run_internal_commands(replica, leadership.clock, vec![command]).await? {
        Err(Refusal::Conflict) => Err(build_unavailable("the cluster map changed during the plan")),
        outcome => Ok(outcome),
    }
}
