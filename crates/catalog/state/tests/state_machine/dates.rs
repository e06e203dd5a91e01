//! Versions of one key whose modification times are in the same second, below feature level 7.

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_types::FeatureLevel;

fn build_version(
    harness: &mut Harness,
    start: CatalogPosition,
    modified_unix_ms: u64,
    proposed_unix_ms: u64,
) -> Box<Mutation> {
    let mut object = harness.build_object(&[0]);
    object.manifest.summary.modified_unix_ms = modified_unix_ms;
    let operation = build_put("a", &object, Precondition::None);
    let Command::Mutate(mut mutation) = harness.writer.build_mutation(start, operation) else {
        unreachable!("build_mutation returns a mutation");
    };
    mutation.proposed_unix_ms = Some(proposed_unix_ms);
    mutation
}

fn put_version_from(
    harness: &mut Harness,
    start: CatalogPosition,
    modified_unix_ms: u64,
    proposed_unix_ms: u64,
) -> Outcome {
    let mutation = build_version(harness, start, modified_unix_ms, proposed_unix_ms);
    harness.apply_client(CALLER, Command::Mutate(mutation))
}

fn put_delayed_version(harness: &mut Harness, sent_unix_ms: u64, delay_ms: u64) -> Outcome {
    let start = harness.machine.get_position();
    let mut mutation = build_version(harness, start, sent_unix_ms, sent_unix_ms + delay_ms);
    mutation.sent_unix_ms = Some(sent_unix_ms);
    harness.apply_client(CALLER, Command::Mutate(mutation))
}

fn put_version(harness: &mut Harness, modified_unix_ms: u64, proposed_unix_ms: u64) -> Outcome {
    let start = harness.machine.get_position();
    put_version_from(harness, start, modified_unix_ms, proposed_unix_ms)
}

fn has_weak_date(harness: &Harness) -> bool {
    let response = harness.run_query(CALLER, build_lookup("a")).unwrap();
    response.is_date_weak == Some(true)
}

fn elect_leader(harness: &Harness) {
    let branch = Branch {
        id: BranchId(1),
        ..Branch::default()
    };
    harness
        .apply_internal(InternalCommand::StartBranch(branch))
        .unwrap();
}

#[test]
fn delayed_overwrite_must_be_dated_again() {
    let refusal = Refusal::ModifiedTimeTooEarly {
        min_unix_ms: 520_000,
    };
    for (level, expected) in [
        (FeatureLevel::STRICT_RECOVERY, Ok(())),
        (FeatureLevel::STRICT_RESTORE, Err(refusal)),
    ] {
        let mut harness = Harness::with_level(level);
        put_delayed_version(&mut harness, 500_000, 3000).unwrap();
        put_delayed_version(&mut harness, 510_000, 500).unwrap();
        assert_eq!(put_delayed_version(&mut harness, 520_000, 501), expected);
        put_version(&mut harness, 530_000, 533_000).unwrap();
    }
}

#[test]
fn slow_leader_refuses_a_delayed_overwrite() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RESTORE);
    put_version(&mut harness, 500_000, 470_000).unwrap();
    let start = harness.machine.get_position();
    let mut mutation = build_version(&mut harness, start, 510_000, 483_000);
    mutation.sent_unix_ms = Some(510_000);
    let outcome = harness.apply_client(CALLER, Command::Mutate(mutation));
    let min_unix_ms = 510_000;
    assert_eq!(outcome, Err(Refusal::ModifiedTimeTooEarly { min_unix_ms }));
}

#[test]
fn time_without_a_leader_ends_the_second_of_a_version() {
    let refusal = Refusal::ModifiedTimeTooEarly {
        min_unix_ms: 501_200,
    };
    for (level, expected) in [
        (FeatureLevel::STRICT_ORDERING, Ok(())),
        (FeatureLevel::STRICT_RECOVERY, Err(refusal)),
    ] {
        let mut harness = Harness::with_level(level);
        put_version(&mut harness, 500_200, 500_210).unwrap();
        if level == FeatureLevel::STRICT_RECOVERY {
            elect_leader(&harness);
        }
        assert_eq!(put_version(&mut harness, 500_200, 503_000), expected);
        assert!(!has_weak_date(&harness));
    }
}

#[test]
fn date_is_weak_if_a_new_leaders_slow_clock_hides_the_election() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    put_version(&mut harness, 500_200, 500_210).unwrap();
    elect_leader(&harness);
    harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    put_version(&mut harness, 500_300, 500_310).unwrap();
    assert!(has_weak_date(&harness));
}

#[test]
fn constant_clock_offset_makes_no_date_weak() {
    for proposed_unix_ms in [498_200, 502_200] {
        let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
        put_version(&mut harness, 500_200, proposed_unix_ms).unwrap();
        put_version(&mut harness, 500_300, proposed_unix_ms + 100).unwrap();
        assert!(!has_weak_date(&harness));
    }
}

#[test]
fn date_of_overlapping_commits_is_weak_for_all_versions_of_their_second() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    let first_start = harness.machine.get_position();
    harness.put_object("b");
    for start in [first_start, harness.machine.get_position()] {
        put_version_from(&mut harness, start, 500_200, 500_210).unwrap();
    }
    assert!(has_weak_date(&harness));
    harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    put_version(&mut harness, 500_300, 500_310).unwrap();
    assert!(has_weak_date(&harness));
    put_version(&mut harness, 501_000, 501_010).unwrap();
    assert!(!has_weak_date(&harness));
}

#[test]
fn sequential_versions_of_one_second_have_a_shared_date_from_level_6() {
    for (level, expected) in [
        (FeatureLevel::STRICT_RECOVERY, None),
        (FeatureLevel::STRICT_RESTORE, Some(true)),
    ] {
        let mut harness = Harness::with_level(level);
        let flags = [500_200, 500_300, 501_000, 501_100].map(|unix_ms| {
            if unix_ms > 501_000 {
                harness
                    .mutate_now(build_delete("a", Precondition::None))
                    .unwrap();
            }
            put_version(&mut harness, unix_ms, unix_ms + 10).unwrap();
            let response = harness.run_query(CALLER, build_lookup("a")).unwrap();
            response.is_date_shared
        });
        assert_eq!(flags, [None, expected, None, expected]);
    }
}
