//! Decides the registrations of several nodes as one change, because each change wakes every node.

use super::{ClusterHealth, MapEdit};
use coravel_catalog_state::{
    InternalCommand, StateError, StateMachine, describe_action, extract_outcome,
};
use coravel_protocol::command::{Command, Refusal};
use coravel_protocol::events::Action;
use coravel_types::Identity;

pub struct RegistrationPlan {
    /// `None` if the map already is as requested.
    pub command: Option<InternalCommand>,
    /// For a nonempty prefix of the requests, each one's refusal or its action for the event log.
    pub outcomes: Vec<Result<Option<Action>, Refusal>>,
}

/// Like `plan_command` for each of `requests` in turn. A request that moves groups is decided
/// alone, because `health` does not describe the nodes that register before it.
pub fn plan_registrations(
    machine: &StateMachine,
    requests: &[(Identity, Command)],
    health: &ClusterHealth,
) -> Result<RegistrationPlan, StateError> {
    let view = machine.get_view();
    let mut map_edit = MapEdit::new(&view, view.read_maintenance_nodes()?);
    let mut outcomes = Vec::new();
    for (caller, command) in requests {
        let mut edited = map_edit.clone();
        let result = edited
            .run_command(*caller, command, health)
            .and_then(|()| Ok(edited.check_stopping_owners()?));
        if let Err(refusal) = extract_outcome(result)? {
            outcomes.push(Err(refusal));
            continue;
        }
        let moves_groups = edited.map.groups != map_edit.map.groups;
        if !moves_groups || outcomes.is_empty() {
            outcomes.push(Ok(describe_action(&map_edit.map, *caller, command)));
            map_edit = edited;
        }
        if moves_groups {
            break;
        }
    }
    let command = map_edit.into_command();
    Ok(RegistrationPlan { command, outcomes })
}
