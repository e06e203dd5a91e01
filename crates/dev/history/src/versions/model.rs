//! Linearizability of one key's events, against a list of versions with locks.

use super::{Change, ListedVersion, Lock, Request, Response, RetentionMode, VersionEvent};
use crate::content::{compute_etag, generate_content};
use crate::register::SEARCH_TIMEOUT;
use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    /// Unless the write's response had it, the first read or listing assigns it.
    id: Option<String>,
    /// `None` for a delete marker.
    etag: Option<String>,
    lock: Lock,
    /// The latest start of a change of the version.
    changed_us: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct VersionList {
    /// Newest first.
    entries: Vec<Entry>,
    /// The latest start of a mutation that has replaced the latest version.
    replaced_us: i64,
}

impl Entry {
    fn match_id(&mut self, id: &str) -> bool {
        self.id.get_or_insert_with(|| id.to_owned()) == id
    }
}

impl Lock {
    fn prevents_change(self, change: Change, bypasses_governance: bool) -> bool {
        let is_bypassed = |mode: &_| bypasses_governance && *mode == RetentionMode::Governance;
        let binding_mode = self.retention.filter(|mode| !is_bypassed(mode));
        match change {
            Change::Remove => binding_mode.is_some() || self.has_legal_hold,
            Change::SetRetention(mode) => binding_mode.is_some() && binding_mode != mode,
            Change::SetLegalHold(_) | Change::Promote => false,
        }
    }
}

impl VersionList {
    fn find_index(&self, id: &str) -> Option<usize> {
        self.entries
            .iter()
            .position(|entry| entry.id.as_deref() == Some(id))
    }

    fn add_entry(&mut self, event: &VersionEvent, etag: Option<String>, lock: Lock) -> bool {
        let id = match &event.response {
            Response::Created(id) if self.find_index(id).is_none() => Some(id.clone()),
            Response::Unknown if event.end_us < self.replaced_us => return true,
            Response::Unknown => None,
            _ => return false,
        };
        self.replaced_us = self.replaced_us.max(event.start_us);
        self.entries.insert(
            0,
            Entry {
                id,
                etag,
                lock,
                changed_us: 0,
            },
        );
        true
    }

    /// Returns the response that the change must have.
    fn apply_change(
        &mut self,
        event: &VersionEvent,
        id: &str,
        change: Change,
        bypasses_governance: bool,
    ) -> Response {
        let Some(index) = self.find_index(id) else {
            return if change == Change::Remove {
                Response::Changed
            } else {
                Response::Absent
            };
        };
        let entry = &mut self.entries[index];
        if entry.lock.prevents_change(change, bypasses_governance) {
            return Response::Locked;
        }
        // Only an abandoned change can follow one that started after its end.
        let last_start_us = if change == Change::Promote {
            self.replaced_us
        } else {
            entry.changed_us
        };
        if event.end_us < last_start_us {
            return Response::Unknown;
        }
        match change {
            Change::Remove => {
                self.entries.remove(index);
                return Response::Changed;
            }
            Change::Promote => {
                if index > 0 {
                    self.entries[..=index].rotate_right(1);
                    self.replaced_us = self.replaced_us.max(event.start_us);
                }
                return Response::Changed;
            }
            Change::SetRetention(mode) => entry.lock.retention = mode,
            Change::SetLegalHold(is_on) => entry.lock.has_legal_hold = is_on,
        }
        entry.changed_us = entry.changed_us.max(event.start_us);
        Response::Changed
    }

    fn match_read(&mut self, selector: Option<&str>, response: &Response) -> bool {
        let index = selector.map_or(Some(0), |id| self.find_index(id));
        let entry = index.and_then(|index| self.entries.get_mut(index));
        match (entry.filter(|entry| entry.etag.is_some()), response) {
            (None, Response::Absent) => true,
            (Some(entry), Response::Object { id, etag, lock }) => {
                entry.match_id(id) && entry.etag.as_ref() == Some(etag) && entry.lock == *lock
            }
            _ => false,
        }
    }

    fn match_listing(&mut self, versions: &[ListedVersion]) -> bool {
        versions.len() == self.entries.len()
            && versions.iter().zip(&mut self.entries).enumerate().all(
                |(index, (version, entry))| {
                    entry.match_id(&version.id)
                        && entry.etag == version.etag
                        && version.is_latest == (index == 0)
                },
            )
    }
}

impl Model for VersionList {
    type State = Self;
    /// An event, and the ETag of the body that it sent.
    type Op = (VersionEvent, Option<String>);
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, (event, etag): &Self::Op) -> (bool, Self) {
        let mut state = state.clone();
        let is_legal = match (&event.request, &event.response) {
            (Request::Put { lock, .. }, _) => state.add_entry(event, etag.clone(), *lock),
            (Request::Delete, _) => state.add_entry(event, None, Lock::default()),
            (
                Request::Change {
                    id,
                    change,
                    bypasses_governance,
                },
                response,
            ) => {
                let expected = state.apply_change(event, id, *change, *bypasses_governance);
                *response == expected || *response == Response::Unknown
            }
            (Request::Read(selector), response) => state.match_read(selector.as_deref(), response),
            (Request::List, Response::Listing(versions)) => state.match_listing(versions),
            (Request::List, _) => false,
        };
        (is_legal, state)
    }
}

/// Returns the keys whose events are not linearizable, or whose search timed out. Each key has no
/// version before the first event.
pub fn find_illegal_keys(events: &[VersionEvent]) -> Vec<&str> {
    let mut keys = BTreeMap::<&str, Vec<Operation<VersionList>>>::new();
    for event in events {
        let etag = match event.request {
            Request::Put { seed, size, .. } => Some(compute_etag(&generate_content(seed, size))),
            _ => None,
        };
        // Never returning lets a mutation be last, which is the same as having no effect.
        let is_unknown = event.response == Response::Unknown;
        keys.entry(&event.key).or_default().push(Operation {
            client_id: None,
            call_time: event.start_us,
            return_time: if is_unknown { i64::MAX } else { event.end_us },
            op: (event.clone(), etag),
            metadata: None,
        });
    }
    keys.retain(|_, operations| {
        check_operations_timeout(operations, SEARCH_TIMEOUT) != CheckResult::Ok
    });
    keys.into_keys().collect()
}
