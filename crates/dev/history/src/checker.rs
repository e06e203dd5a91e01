//! Checks a history against the promises.

use super::register::check_register;
use super::{Action, Event, Outcome};
use porcupine_rs::CheckResult;
use serde::Serialize;
use std::collections::{BTreeMap, HashSet};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("wrong response: {0:?}")]
    WrongResponse(Event),
    #[error("a read returned a version whose write was refused or never sent: {0:?}")]
    UnwrittenVersion(Event),
    #[error("a write was acknowledged with fewer than five reachable operators: {0:?}")]
    WriteDuringOutage(Event),
    #[error("a write that its client had given up undid a later acknowledged write: {0:?}")]
    AbandonedVersion(Event),
    #[error("the events of key {key} are not linearizable")]
    NotLinearizable { key: String },
    #[error("the search for a linearization of key {key} timed out")]
    Undecided { key: String },
}

/// Counts of a history's events, which show how much a passing check covered.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub read_count: u64,
    pub acknowledged_count: u64,
    pub condition_failed_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    pub failure_count: u64,
}

impl Summary {
    pub fn from_events(events: &[Event]) -> Self {
        let mut summary = Self::default();
        for event in events {
            *match &event.action {
                Action::Read { .. } => &mut summary.read_count,
                Action::Failure => &mut summary.failure_count,
                Action::Write { outcome, .. } => match outcome {
                    Outcome::Acknowledged => &mut summary.acknowledged_count,
                    Outcome::ConditionFailed => &mut summary.condition_failed_count,
                    Outcome::Refused => &mut summary.refused_count,
                    Outcome::Unknown => &mut summary.unknown_count,
                },
                Action::WrongResponse | Action::Outage | Action::Fault => continue,
            } += 1;
        }
        summary
    }
}

/// Returns every violation. Each key is absent before the first event. A lost write is a violation
/// of linearizability, provided that the history ends with a read of its key.
pub fn check_history(events: &[Event]) -> Vec<Violation> {
    let outages: Vec<&Event> = events
        .iter()
        .filter(|event| event.action == Action::Outage)
        .collect();
    let is_within_outage = |event: &Event| {
        outages
            .iter()
            .any(|outage| outage.start_us <= event.start_us && event.end_us <= outage.end_us)
    };
    let mut violations = Vec::new();
    let mut events_by_key: BTreeMap<&str, Vec<&Event>> = BTreeMap::new();
    for event in events {
        match &event.action {
            Action::WrongResponse => violations.push(Violation::WrongResponse(event.clone())),
            Action::Write {
                outcome: Outcome::Acknowledged,
                ..
            } if is_within_outage(event) => {
                violations.push(Violation::WriteDuringOutage(event.clone()));
            }
            _ => {}
        }
        if let Action::Read { .. } | Action::Write { .. } = event.action {
            events_by_key.entry(&event.key).or_default().push(event);
        }
    }
    violations.extend(
        events_by_key
            .into_iter()
            .filter_map(|(key, events)| check_key(key, &events)),
    );
    violations
}

fn check_key(key: &str, events: &[&Event]) -> Option<Violation> {
    let written_etags: HashSet<&String> = events
        .iter()
        .filter_map(|event| match &event.action {
            Action::Write {
                version,
                outcome: Outcome::Acknowledged | Outcome::Unknown,
                ..
            } => version.as_ref(),
            _ => None,
        })
        .collect();
    let unwritten_read = events.iter().find(|event| {
        matches!(&event.action, Action::Read { version: Some(etag) } if !written_etags.contains(etag))
    });
    if let Some(&event) = unwritten_read {
        return Some(Violation::UnwrittenVersion(event.clone()));
    }
    if let Some(read) = events
        .iter()
        .find(|event| reads_abandoned_version(event, events))
    {
        return Some(Violation::AbandonedVersion((*read).clone()));
    }
    let key = key.to_owned();
    match check_register(events) {
        CheckResult::Ok => None,
        CheckResult::Illegal => Some(Violation::NotLinearizable { key }),
        CheckResult::Unknown => Some(Violation::Undecided { key }),
    }
}

/// Whether `read` returned a version although all of its writes had ended without an answer, and
/// then another write had started and been acknowledged. The register model permits that.
fn reads_abandoned_version(read: &Event, events: &[&Event]) -> bool {
    let Action::Read {
        version: read_version @ Some(_),
    } = &read.action
    else {
        return false;
    };
    let mut abandoned_us = 0;
    for event in events {
        match &event.action {
            Action::Write {
                version, outcome, ..
            } if version == read_version => match outcome {
                Outcome::Acknowledged => return false,
                Outcome::Unknown => abandoned_us = abandoned_us.max(event.end_us),
                Outcome::ConditionFailed | Outcome::Refused => {}
            },
            _ => {}
        }
    }
    events.iter().any(|event| {
        matches!(
            event.action,
            Action::Write {
                outcome: Outcome::Acknowledged,
                ..
            }
        ) && abandoned_us < event.start_us
            && event.end_us < read.start_us
    })
}
