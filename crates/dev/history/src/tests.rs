//! Each check fails on a history that is known to be wrong, and passes on its corrected form.

use super::recorder::check_body;
use super::*;
use crate::generate_content;
use Outcome::*;

fn build_event(start_us: i64, end_us: i64, action: Action) -> Event {
    Event {
        start_us,
        end_us,
        key: "k".to_owned(),
        action,
        detail: String::new(),
    }
}

/// An empty `etag` is an absent key.
fn parse_version(etag: &str) -> Version {
    Some(etag.to_owned()).filter(|etag| !etag.is_empty())
}

fn build_write(etag: &str, outcome: Outcome) -> Action {
    Action::Write {
        version: parse_version(etag),
        condition: None,
        outcome,
    }
}

fn build_swap(old_etag: &str, etag: &str, outcome: Outcome) -> Action {
    let condition = Some(parse_version(old_etag).map_or(Condition::Absent, Condition::Matches));
    Action::Write {
        version: parse_version(etag),
        condition,
        outcome,
    }
}

fn build_read(etag: &str) -> Action {
    Action::Read {
        version: parse_version(etag),
    }
}

/// Checks `actions`, each of which ends before the next one starts.
fn check_sequence(actions: &[Action]) -> Vec<Violation> {
    let events = (0..)
        .zip(actions)
        .map(|(index, action)| build_event(2 * index, 2 * index + 1, action.clone()));
    check_history(&events.collect::<Vec<_>>())
}

#[test]
fn wrong_sequences_are_not_linearizable() {
    let [put_a, put_b, delete] = ["a", "b", ""].map(|etag| build_write(etag, Acknowledged));
    let [read_a, read_b, read_absent] = ["a", "b", ""].map(build_read);
    let cases = [
        ("lost write", vec![put_a.clone(), read_absent.clone()]),
        (
            "stale read",
            vec![put_a.clone(), put_b.clone(), read_a.clone()],
        ),
        ("undone delete", vec![put_a.clone(), delete, read_a.clone()]),
        (
            "refused delete",
            vec![put_a.clone(), build_write("", Refused), read_absent],
        ),
        ("read from the future", vec![read_a.clone(), put_a.clone()]),
        (
            "unknown write reverts",
            vec![put_a.clone(), build_write("b", Unknown), read_b, read_a],
        ),
        (
            "two winners",
            vec![
                build_swap("", "a", Acknowledged),
                build_swap("", "b", Acknowledged),
            ],
        ),
        (
            "stale If-Match",
            vec![put_a.clone(), put_b, build_swap("a", "c", Acknowledged)],
        ),
        (
            "false 412",
            vec![put_a, build_swap("a", "b", ConditionFailed)],
        ),
    ];
    for (name, actions) in cases {
        let expected = [Violation::NotLinearizable {
            key: "k".to_owned(),
        }];
        assert_eq!(check_sequence(&actions), expected, "{name}");
    }
}

#[test]
fn unknown_write_may_apply_late_or_never() {
    let prefix = [
        build_write("a", Acknowledged),
        build_write("b", Unknown),
        build_read("a"),
    ];
    for last in [
        build_read("a"),
        build_read("b"),
        build_swap("a", "c", ConditionFailed),
    ] {
        assert_eq!(check_sequence(&[&prefix[..], &[last]].concat()), []);
    }
}

#[test]
fn abandoned_write_must_not_undo_a_later_write() {
    let check_retry = |retry_start_us| {
        check_history(&[
            build_event(0, 3, build_write("a", Unknown)),
            build_event(retry_start_us, 5, build_write("b", Acknowledged)),
            build_event(6, 7, build_read("a")),
        ])
    };
    assert!(matches!(
        check_retry(4)[..],
        [Violation::AbandonedVersion(_)]
    ));
    assert_eq!(check_retry(2), []);
}

#[test]
fn concurrent_writes_apply_in_either_order() {
    for etag in ["a", "b"] {
        let events = [
            build_event(0, 3, build_write("a", Acknowledged)),
            build_event(1, 4, build_write("b", Acknowledged)),
            build_event(5, 6, build_read(etag)),
        ];
        assert_eq!(check_history(&events), []);
    }
}

#[test]
fn refused_write_must_not_appear() {
    for write in [
        build_write("a", Refused),
        build_swap("b", "a", ConditionFailed),
    ] {
        let violations = check_sequence(&[write, build_read("a")]);
        assert!(matches!(violations[..], [Violation::UnwrittenVersion(_)]));
    }
}

#[test]
fn write_within_an_outage_must_not_be_acknowledged() {
    let check_write = |start_us, outcome| {
        let write = build_event(start_us, 5, build_write("a", outcome));
        check_history(&[build_event(1, 9, Action::Outage), write])
    };
    assert!(matches!(
        check_write(2, Acknowledged)[..],
        [Violation::WriteDuringOutage(_)]
    ));
    assert_eq!(check_write(2, Refused), []);
    assert_eq!(check_write(0, Acknowledged), []);
}

#[test]
fn mixed_shifted_or_short_body_is_a_wrong_response() {
    let upload = Upload {
        seed: 1,
        size: 100,
        is_multipart: false,
    };
    let [own, other] = [1, 2].map(|seed| generate_content(seed, 100));
    assert_eq!(check_body(upload, None, &own, true), Ok(()));
    assert_eq!(check_body(upload, None, &own[..50], false), Ok(()));
    assert_eq!(check_body(upload, Some(11..23), &own[11..23], true), Ok(()));
    assert_eq!(check_body(upload, Some(11..500), &own[11..], true), Ok(()));

    assert!(check_body(upload, None, &[&own[..50], &other[50..]].concat(), true).is_err());
    assert!(check_body(upload, None, &[&own[..50], &other[50..60]].concat(), false).is_err());
    assert!(check_body(upload, Some(11..23), &own[10..22], true).is_err());
    assert!(check_body(upload, None, &own[..50], true).is_err());
    assert!(matches!(
        check_sequence(&[Action::WrongResponse])[..],
        [Violation::WrongResponse(_)]
    ));
}

#[test]
fn history_file_round_trips() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let actions = [
        build_swap("", "a", Unknown),
        build_write("", Refused),
        build_read(""),
        Action::Outage,
    ];
    let events = actions.map(|action| build_event(1, 2, action));
    write_history(file.path(), &events).unwrap();
    assert_eq!(read_history(file.path()).unwrap(), events);
}

#[test]
fn only_rare_refusals_during_a_stall_are_no_failure() {
    const ORDER_UNKNOWN: &str = "another write may have followed it";
    const SLOW_PUT: &str = "slow PUT: another write may have followed it";
    let build_write = |outcome, start_us, end_us, detail: &str| Event {
        start_us,
        end_us,
        key: "key".into(),
        action: Action::Write {
            version: None,
            condition: None,
            outcome,
        },
        detail: detail.into(),
    };
    let build_refusal = |start_us, end_us, detail| build_write(Refused, start_us, end_us, detail);
    let acknowledged = vec![build_write(Acknowledged, 0, 100_000, ""); 150];
    for (refusals, is_failure) in [
        (vec![build_refusal(0, 1, ORDER_UNKNOWN)], false),
        (vec![build_refusal(200_000, 300_000, ORDER_UNKNOWN)], false),
        (vec![build_refusal(200_000, 200_001, ORDER_UNKNOWN)], true),
        (vec![build_refusal(0, 1, ORDER_UNKNOWN); 2], true),
        (vec![build_refusal(0, 1, "HTTP 503")], true),
    ] {
        let events = [&acknowledged[..], &refusals].concat();
        let failure = find_failure(&events, &RefusalCauses::default());
        assert_eq!(failure.is_some(), is_failure, "{refusals:?}");
    }

    let mut causes = RefusalCauses::default();
    causes.machine_stalls.push(1_000_000..1_200_000);
    for (start_us, detail, is_failure) in [
        (990_000, ORDER_UNKNOWN, true),
        (1_000_000, ORDER_UNKNOWN, false),
        (1_000_000, "HTTP 503", true),
        (1_380_000, ORDER_UNKNOWN, false),
        (1_390_000, ORDER_UNKNOWN, true),
        (1_780_000, SLOW_PUT, false),
        (1_790_000, SLOW_PUT, true),
    ] {
        let events = [
            acknowledged[0].clone(),
            build_refusal(start_us, start_us + 1, detail),
        ];
        assert!(find_failure(&events[1..], &causes).is_some());
        assert_eq!(
            find_failure(&events, &causes).is_some(),
            is_failure,
            "{events:?}"
        );
    }

    let overlapping = vec![build_write(Acknowledged, 200_000, 200_001, ""); 2];
    let refusals = [build_refusal(200_000, 200_001, ORDER_UNKNOWN)];
    let events = [&acknowledged[..], &overlapping, &refusals].concat();
    assert!(find_failure(&events, &causes).is_some());
}
