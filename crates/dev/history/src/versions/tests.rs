//! Sequential histories that the checker must accept or reject.

use super::*;
use crate::content::{compute_etag, generate_content};

type Step = (Request, Response);

fn is_legal(steps: &[&Step]) -> bool {
    let events = (0..)
        .zip(steps)
        .map(|(index, (request, response))| VersionEvent {
            start_us: 2 * index + 1,
            end_us: 2 * index + 2,
            key: "key".into(),
            request: request.clone(),
            response: response.clone(),
        });
    find_illegal_keys(&Vec::from_iter(events)).is_empty()
}

fn build_put(seed: u64) -> Step {
    let request = Request::Put {
        seed,
        size: 16,
        lock: Lock::default(),
    };
    (request, Response::Created(seed.to_string()))
}

fn build_change(change: Change, response: Response) -> Step {
    let request = Request::Change {
        id: "1".into(),
        change,
        bypasses_governance: true,
    };
    (request, response)
}

fn build_read(selector: Option<&str>, seed: u64) -> Step {
    let response = Response::Object {
        id: seed.to_string(),
        etag: compute_etag(&generate_content(seed, 16)),
        lock: Lock::default(),
    };
    (Request::Read(selector.map(String::from)), response)
}

#[test]
fn old_version_stays_until_it_is_removed() {
    let (first, second) = (build_put(1), build_put(2));
    let absence = (Request::Read(Some("1".into())), Response::Absent);
    let removal = build_change(Change::Remove, Response::Changed);
    assert!(is_legal(&[
        &first,
        &second,
        &build_read(Some("1"), 1),
        &removal,
        &absence
    ]));
    assert!(!is_legal(&[&first, &second, &absence]));
    assert!(!is_legal(&[&first, &second, &build_read(None, 1)]));
    let promotion = build_change(Change::Promote, Response::Changed);
    assert!(is_legal(&[
        &first,
        &second,
        &promotion,
        &build_read(None, 1)
    ]));
}

#[test]
fn abandoned_release_does_not_lift_a_later_legal_hold() {
    let (put, removal) = (
        build_put(1),
        build_change(Change::Remove, Response::Changed),
    );
    let hold = build_change(Change::SetLegalHold(true), Response::Changed);
    let release = build_change(Change::SetLegalHold(false), Response::Unknown);
    assert!(!is_legal(&[&put, &hold, &removal]));
    assert!(is_legal(&[&put, &hold, &release, &removal]));
    assert!(!is_legal(&[&put, &release, &hold, &removal]));
}
