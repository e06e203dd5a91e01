//! Linearizability of one key's events, against a register with conditional writes.

use super::{Action, Condition, Event, Outcome, Version};
use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};
use std::collections::HashSet;
use std::time::Duration;

pub(crate) const SEARCH_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
struct Register;

impl Model for Register {
    type State = Version;
    type Op = Action;
    type Metadata = ();

    fn init() -> Version {
        None
    }

    fn step(state: &Version, action: &Action) -> (bool, Version) {
        match action {
            Action::Read { version } => (version == state, state.clone()),
            Action::Write {
                version,
                condition,
                outcome,
            } => {
                let is_satisfied = match condition {
                    None => true,
                    Some(Condition::Absent) => state.is_none(),
                    Some(Condition::Matches(etag)) => state.as_ref() == Some(etag),
                };
                let is_legal = match outcome {
                    Outcome::Acknowledged => is_satisfied,
                    Outcome::ConditionFailed => !is_satisfied,
                    Outcome::Refused | Outcome::Unknown => true,
                };
                let has_effect = is_satisfied && *outcome != Outcome::Refused;
                (is_legal, if has_effect { version } else { state }.clone())
            }
            _ => (true, state.clone()),
        }
    }
}

/// Each write with an unknown outcome doubles the search. Any of them may have had no effect, so
/// a linearization without those that no read saw proves the history correct, and is tried first.
pub fn check_register(events: &[&Event]) -> CheckResult {
    let read_versions: HashSet<&Version> = events
        .iter()
        .filter_map(|event| match &event.action {
            Action::Read { version } => Some(version),
            _ => None,
        })
        .collect();
    let was_read = |version: &Version| read_versions.contains(version);
    match search_linearization(events, was_read) {
        CheckResult::Ok => CheckResult::Ok,
        _ => search_linearization(events, |_| true),
    }
}

fn search_linearization(
    events: &[&Event],
    includes_unknown: impl Fn(&Version) -> bool,
) -> CheckResult {
    let convert_event = |event: &&Event| {
        let return_time = match &event.action {
            Action::Write {
                outcome: Outcome::Refused,
                ..
            } => return None,
            // Never returning lets the write be last, which is the same as having no effect.
            Action::Write {
                outcome: Outcome::Unknown,
                version,
                ..
            } => includes_unknown(version).then_some(i64::MAX)?,
            _ => event.end_us,
        };
        Some(Operation::<Register> {
            client_id: None,
            call_time: event.start_us,
            return_time,
            op: event.action.clone(),
            metadata: None,
        })
    };
    let operations: Vec<_> = events.iter().filter_map(convert_event).collect();
    if operations.is_empty() {
        CheckResult::Ok
    } else {
        check_operations_timeout(&operations, SEARCH_TIMEOUT)
    }
}
