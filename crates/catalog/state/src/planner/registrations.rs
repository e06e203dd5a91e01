//! Decides the registrations of several nodes as one change, because each change wakes every node.

use super::{ClusterHealth, Draft};
use crate::error::{StateError, extract_outcome};
use crate::events::describe_action;
use crate::log_command::InternalCommand;
use crate::machine::StateMachine;
use coravel_protocol::command::{Command, Refusal};
use coravel_protocol::events::Action;
use coravel_types::Identity;

pub struct RegistrationPlan {
    /// `None` if the map already is as requested.
    pub command: Option<InternalCommand>,
    /// For a nonempty prefix of the requests, each one's refusal or its action for the event log.
    pub outcomes: Vec<Result<Option<Action>, Refusal>>,
}

impl StateMachine {
    /// Like `plan_command` for each of `requests` in turn. A request that moves groups is decided
    /// alone, because `health` does not describe the nodes that register before it.
    pub fn plan_registrations(
        &self,
        requests: &[(Identity, Command)],
        health: &ClusterHealth,
    ) -> Result<RegistrationPlan, StateError> {
        let view = self.get_view();
        let mut draft = Draft::new(&view, view.tables.read_maintenance_nodes()?);
        let mut outcomes = Vec::new();
        for (caller, command) in requests {
            let mut edited = draft.clone();
            let result = (edited.run_command(*caller, command, health))
                .and_then(|()| Ok(edited.check_stopping_owners()?));
            if let Err(refusal) = extract_outcome(result)? {
                outcomes.push(Err(refusal));
                continue;
            }
            let moves_groups = edited.map.groups != draft.map.groups;
            if !moves_groups || outcomes.is_empty() {
                outcomes.push(Ok(describe_action(&draft.map, *caller, command)));
                draft = edited;
            }
            if moves_groups {
                break;
            }
        }
        let command = draft.into_command();
        Ok(RegistrationPlan { command, outcomes })
    }
}
