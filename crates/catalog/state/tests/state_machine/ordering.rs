//! The two attempts by which a gateway orders a mutation after those that it overlapped (I11).

use crate::fixture::*;
use crate::harness::*;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::*;
use coravel_types::*;

const UPLOAD: UploadId = UploadId([1; 16]);

fn mutate_in_order(
    harness: &mut Harness,
    start: CatalogPosition,
    order: MutationOrder,
    operation: Operation,
) -> Outcome {
    let Command::Mutate(mut mutation) = harness.writer.build_mutation(start, operation) else {
        unreachable!("build_mutation returns a mutation");
    };
    mutation.order = order;
    harness.apply_client(CALLER, Command::Mutate(mutation))
}

/// Applies `stalled` and then `retry`, which have the same start.
fn apply_after_stalled_commit(harness: &mut Harness, stalled: Operation, retry: Operation) {
    let start = harness.machine.get_position();
    let mut attempt = |order, operation| mutate_in_order(harness, start, order, operation);
    attempt(MutationOrder::StartOrConflict, stalled).unwrap();
    assert_eq!(
        attempt(MutationOrder::StartOrConflict, retry.clone()),
        Err(Refusal::Conflict)
    );
    assert_invalid(
        attempt(MutationOrder::Index(CommitIndex(u64::MAX)), retry.clone()),
        "must be below",
    );
    attempt(MutationOrder::Index(CommitIndex(start.index.0 + 2)), retry).unwrap();
}

fn build_set_tags(object: &StoredManifest, tags: &'static str) -> Operation {
    Operation::SetTags {
        name: build_name("a"),
        version: object.manifest.summary.version,
        sealed_tags: Some(tags.into()),
    }
}

#[test]
fn overtaken_mutation_is_refused_and_its_second_attempt_takes_effect() {
    let mut harness = Harness::new();
    let objects = [(); 6].map(|()| harness.build_object(&[0]));
    let [first_put, second_put, third_put] =
        [0, 1, 2].map(|index| build_put("a", &objects[index], Precondition::None));
    apply_after_stalled_commit(&mut harness, first_put, second_put);
    assert_eq!(harness.lookup_object("a").unwrap(), objects[1].manifest);

    let [stalled, retry] = ["stalled", "retry"].map(|tags| build_set_tags(&objects[1], tags));
    apply_after_stalled_commit(&mut harness, stalled, retry);
    let response = harness.run_query(CALLER, build_lookup("a")).unwrap();
    assert_eq!(response.sealed_tags, Some("retry".into()));

    let delete = build_delete("a", Precondition::None);
    apply_after_stalled_commit(&mut harness, third_put, delete.clone());
    assert_eq!(harness.lookup_object("a"), Err(Refusal::NoSuchKey));

    harness
        .mutate_now(build_create_upload("a", UPLOAD))
        .unwrap();
    let parts = [3, 4].map(|index| (1, objects[index].clone()));
    let [stalled, retry] = parts
        .each_ref()
        .map(|part| build_put_part("a", UPLOAD, part));
    apply_after_stalled_commit(&mut harness, stalled, retry);
    let completion = build_complete("a", UPLOAD, &parts[1..], &objects[5]);
    apply_after_stalled_commit(&mut harness, delete, completion);
    assert_eq!(
        harness.lookup_object("a").unwrap().segments[0],
        objects[4].manifest.segments[0]
    );
}

#[test]
fn backdated_mutation_is_checked_at_its_index_and_ordered_at_its_start() {
    let mut harness = Harness::new();
    let objects = [(); 3].map(|()| harness.build_object(&[0]));
    let [newer, stalled, refused] =
        [0, 1, 2].map(|index| build_put("a", &objects[index], Precondition::None));
    let order = MutationOrder::Backdated(harness.machine.get_position().index);
    harness.put_object("b");
    let stalled_start = harness.machine.get_position();
    let outcome = mutate_in_order(&mut harness, stalled_start, order, newer.clone());
    assert_invalid(outcome, "needs feature level 3");
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::BATCHED_REPAIR);
    harness.apply_internal(command).unwrap();
    assert_eq!(
        mutate_in_order(&mut harness, stalled_start, order, newer),
        Ok(())
    );
    let first_attempt = MutationOrder::StartOrConflict;
    assert_eq!(
        mutate_in_order(&mut harness, stalled_start, first_attempt, stalled),
        Err(Refusal::Conflict)
    );
    // A second attempt may be newer than the backdated mutation, so it is not acknowledged either.
    let second_attempt = MutationOrder::Index(stalled_start.index);
    let delete = build_delete("a", Precondition::None);
    assert_eq!(
        mutate_in_order(&mut harness, stalled_start, second_attempt, delete.clone()),
        Err(Refusal::Conflict)
    );
    let start = harness.machine.get_position();
    for operation in [refused, delete, build_set_tags(&objects[0], "stalled")] {
        let outcome = mutate_in_order(&mut harness, start, order, operation);
        assert_eq!(outcome, Err(Refusal::Conflict));
    }
    assert_eq!(harness.lookup_object("a").unwrap(), objects[0].manifest);
}

#[test]
fn change_of_tags_fails_the_precondition_unmodified() {
    let mut harness = Harness::new();
    let original = harness.put_object("a");
    let build_replacement = |harness: &mut Harness| {
        let precondition = Precondition::Unmodified {
            version: original.manifest.summary.version,
            tags_revision: harness
                .run_query(CALLER, build_lookup("a"))
                .unwrap()
                .tags_revision,
        };
        build_put("a", &harness.build_object(&[0]), precondition)
    };
    let outdated = build_replacement(&mut harness);
    harness
        .mutate_now(build_set_tags(&original, "new"))
        .unwrap();
    assert_eq!(
        harness.mutate_now(outdated),
        Err(Refusal::PreconditionFailed)
    );
    let replacement = build_replacement(&mut harness);
    assert_eq!(harness.mutate_now(replacement), Ok(()));
}

const LEVELS: [FeatureLevel; 2] = [FeatureLevel::BATCHED_REPAIR, FeatureLevel::STRICT_ORDERING];

/// `prepare` returns a stalled operation, and a newer one that it would undo. Level 3 must keep
/// the outcome that release 0.3 gives it.
fn check_conflict_from_level_4(prepare: impl Fn(&mut Harness) -> (Operation, Operation)) {
    for level in LEVELS {
        let mut harness = Harness::with_level(level);
        let (stalled, newer) = prepare(&mut harness);
        let start = harness.machine.get_position();
        let expected = match newer {
            Operation::SetTags { .. } => Err(Refusal::TagsConflict),
            _ => Err(Refusal::Conflict),
        };
        let outcome = harness.mutate_now(newer);
        assert!(matches!(outcome, Ok(()) | Err(Refusal::BucketExists)));
        let late_start = harness.machine.get_position();
        let mut attempt =
            |start, order| mutate_in_order(&mut harness, start, order, stalled.clone());
        let outcome = attempt(start, MutationOrder::StartOrConflict);
        if level < FeatureLevel::STRICT_ORDERING {
            assert_eq!(outcome, Ok(()));
            continue;
        }
        assert_eq!(outcome, expected);
        let outcome = attempt(late_start, MutationOrder::Backdated(start.index));
        assert_eq!(outcome, expected);
        assert_eq!(
            attempt(start, MutationOrder::Backdated(late_start.index)),
            Ok(())
        );
    }
}

fn build_set_setting(sealed: Option<&'static str>) -> Operation {
    Operation::SetSetting {
        name: SettingName {
            bucket: Some(BUCKET.into()),
            name: "cors".into(),
        },
        expected_revision: None,
        sealed: sealed.map(Into::into),
    }
}

#[test]
fn stalled_write_or_deletion_discards_no_newer_tags() {
    for is_deletion in [false, true] {
        check_conflict_from_level_4(|harness| {
            let newer = build_set_tags(&harness.put_object("a"), "newer");
            if is_deletion {
                return (build_delete("a", Precondition::None), newer);
            }
            (
                build_put("a", &harness.build_object(&[0]), Precondition::None),
                newer,
            )
        });
    }
}

#[test]
fn stalled_abort_completion_or_bucket_deletion_discards_no_newer_part() {
    for case_index in 0..3 {
        check_conflict_from_level_4(|harness| {
            harness
                .mutate_now(build_create_upload("a", UPLOAD))
                .unwrap();
            let parts = [1, 2].map(|number| (number, harness.build_object(&[0])));
            harness
                .mutate_now(build_put_part("a", UPLOAD, &parts[0]))
                .unwrap();
            let operations = [
                Operation::AbortUpload {
                    name: build_name("a"),
                    upload: UPLOAD,
                },
                build_complete("a", UPLOAD, &parts[..1], &harness.build_object(&[0])),
                Operation::DeleteBucket {
                    bucket: BUCKET.into(),
                },
            ];
            (
                operations[case_index].clone(),
                build_put_part("a", UPLOAD, &parts[1]),
            )
        });
    }
}

#[test]
fn stalled_bucket_deletion_undoes_no_newer_creation_upload_or_setting() {
    let creation = Operation::CreateBucket {
        bucket: BUCKET.into(),
        created_unix_ms: 0,
    };
    let deletion = Operation::DeleteBucket {
        bucket: BUCKET.into(),
    };
    for newer in [
        creation,
        build_create_upload("a", UPLOAD),
        build_set_setting(Some("rules")),
    ] {
        check_conflict_from_level_4(|_| (deletion.clone(), newer.clone()));
    }
}

#[test]
fn stalled_setting_undoes_no_newer_removal() {
    check_conflict_from_level_4(|_| (build_set_setting(Some("rules")), build_set_setting(None)));
}

#[test]
fn backdated_setting_ignores_unrelated_commits() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_ORDERING);
    let order = MutationOrder::Backdated(harness.machine.get_position().index);
    harness.put_object("a");
    let (start, operation) = (
        harness.machine.get_position(),
        build_set_setting(Some("rules")),
    );
    assert_eq!(
        mutate_in_order(&mut harness, start, order, operation),
        Ok(())
    );
}

#[test]
fn modification_time_of_a_key_advances_whatever_the_gateways_clocks() {
    let mut harness = Harness::with_level(FeatureLevel::BATCHED_REPAIR);
    let put_object = |harness: &mut Harness, delay_ms: u64, modified_unix_ms| {
        harness.catalog.unix_ms += delay_ms;
        let mut object = harness.build_object(&[0]);
        object.manifest.summary.modified_unix_ms = modified_unix_ms;
        harness.mutate_now(build_put("a", &object, Precondition::None))
    };
    let build_refusal = |min_unix_ms| Err(Refusal::ModifiedTimeTooEarly { min_unix_ms });
    for modified_unix_ms in [900_000, 500_200] {
        assert_eq!(put_object(&mut harness, 0, modified_unix_ms), Ok(()));
    }
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_ORDERING);
    harness.apply_internal(command).unwrap();
    // The time of a busy key advances as fast as the catalog's.
    for (delay_ms, expected) in [
        (3000, 501_200),
        (10, 501_210),
        (500, 501_710),
        (500, 502_210),
    ] {
        assert_eq!(
            put_object(&mut harness, delay_ms, 383_200),
            build_refusal(expected)
        );
        assert_eq!(put_object(&mut harness, 0, expected), Ok(()));
    }
    for _ in 0..2 {
        harness
            .mutate_now(build_delete("a", Precondition::None))
            .unwrap();
    }
    assert_eq!(
        put_object(&mut harness, 3000, 502_500),
        build_refusal(503_210)
    );
    for modified_unix_ms in [503_000, 900_000_000, 504_000] {
        assert_eq!(put_object(&mut harness, 3000, modified_unix_ms), Ok(()));
    }
}

#[test]
fn tags_keep_their_order_in_a_replacement_and_yield_to_a_later_tags_index() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_ORDERING);
    let original = harness.put_object("a");
    let copy_start = harness.machine.get_position();
    harness.put_object("b");
    let start = harness.machine.get_position();
    harness
        .mutate_now(build_set_tags(&original, "newer"))
        .unwrap();
    let precondition = Precondition::Unmodified {
        version: original.manifest.summary.version,
        tags_revision: start.index,
    };
    let replacement = build_put("a", &harness.build_object(&[0]), precondition);
    harness.mutate_from(copy_start, replacement).unwrap();
    let later_index = harness.machine.get_position().index;
    for (index, expected) in [
        (start.index, Err(Refusal::TagsConflict)),
        (later_index, Ok(())),
    ] {
        let deletion = build_delete("a", Precondition::None);
        let Command::Mutate(mut mutation) = harness.writer.build_mutation(start, deletion) else {
            unreachable!("build_mutation returns a mutation");
        };
        mutation.tags_index = Some(index);
        assert_eq!(
            harness.apply_client(CALLER, Command::Mutate(mutation)),
            expected
        );
    }
}

#[test]
fn backdated_write_enters_a_newer_bucket_unless_that_name_was_deleted_meanwhile() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_ORDERING);
    let deletion = Operation::DeleteBucket {
        bucket: BUCKET.into(),
    };
    let creation = Operation::CreateBucket {
        bucket: BUCKET.into(),
        created_unix_ms: 0,
    };
    let [before_deletion, before_creation] = [deletion.clone(), creation].map(|operation| {
        let order = MutationOrder::Backdated(harness.machine.get_position().index);
        harness.mutate_now(operation).unwrap();
        order
    });
    let put = build_put("a", &harness.build_object(&[0]), Precondition::None);
    let start = harness.machine.get_position();
    let mut attempt = |order, operation| mutate_in_order(&mut harness, start, order, operation);
    assert_eq!(attempt(before_creation, deletion), Err(Refusal::Conflict));
    assert_eq!(
        attempt(before_deletion, put.clone()),
        Err(Refusal::Conflict)
    );
    assert_eq!(attempt(before_creation, put), Ok(()));
}

#[test]
fn previous_owners_confirm_parts_but_no_new_segment() {
    for level in LEVELS {
        let mut harness = Harness::with_level(level);
        harness
            .mutate_now(build_create_upload("a", UPLOAD))
            .unwrap();
        let parts = [(1, harness.build_object(&[0]))];
        harness
            .mutate_now(build_put_part("a", UPLOAD, &parts[0]))
            .unwrap();
        let outdated_tail = harness.build_object(&[0]);
        for node in [0, 1].map(|slot| harness.get_owner(0, slot)) {
            harness
                .apply_admin(AdminCommand::DrainNode { node })
                .unwrap();
        }
        let build_refusal = |object| {
            let segment = get_first_segment(object);
            Err(Refusal::TooFewAcknowledgements { segment, count: 4 })
        };
        let outcome = harness.mutate_now(build_complete("a", UPLOAD, &parts, &outdated_tail));
        let tail = harness.build_object(&[0]);
        if level < FeatureLevel::STRICT_ORDERING {
            assert_eq!(outcome, build_refusal(&parts[0].1));
        } else {
            assert_eq!(outcome, build_refusal(&outdated_tail));
            assert_eq!(
                harness.mutate_now(build_complete("a", UPLOAD, &parts, &tail)),
                Ok(())
            );
        }
    }
}

const RECENT_LEVELS: [FeatureLevel; 2] =
    [FeatureLevel::STRICT_ORDERING, FeatureLevel::STRICT_RECOVERY];

fn mutate_signed(harness: &mut Harness, signer: u32, unix_s: u64, operation: Operation) -> Outcome {
    let start = harness.machine.get_position();
    let Command::Mutate(mut mutation) = harness.writer.build_mutation(start, operation) else {
        unreachable!("build_mutation returns a mutation");
    };
    mutation.signature = Some(MutationSignature {
        date: SignatureDate { signer, unix_s },
        deadline_unix_s: unix_s + 1,
        max_unix_s: unix_s + 1801,
    });
    harness.apply_client(CALLER, Command::Mutate(mutation))
}

#[test]
fn mutation_undoes_none_that_its_signer_signed_after_its_deadline() {
    for level in RECENT_LEVELS {
        let mut harness = Harness::with_level(level);
        let expected = match level {
            FeatureLevel::STRICT_RECOVERY => Err(Refusal::SignedTooEarly),
            _ => Ok(()),
        };
        let put_object = |harness: &mut Harness, signer, unix_s| {
            let put = build_put("a", &harness.build_object(&[0]), Precondition::None);
            mutate_signed(harness, signer, unix_s, put)
        };
        for unix_s in [100, 99] {
            assert_eq!(put_object(&mut harness, 1, unix_s), Ok(()));
        }
        // A mutation without a signature keeps the date.
        let object = harness.put_object("a");
        let [tags, deletion] = [
            build_set_tags(&object, "tags"),
            build_delete("a", Precondition::None),
        ];
        assert_eq!(mutate_signed(&mut harness, 1, 98, tags.clone()), expected);
        assert_eq!(mutate_signed(&mut harness, 1, 200, tags), Ok(()));
        assert_eq!(put_object(&mut harness, 1, 198), expected);
        assert_eq!(
            mutate_signed(&mut harness, 1, 198, deletion.clone()),
            expected
        );
        assert_eq!(mutate_signed(&mut harness, 1, 300, deletion), Ok(()));
        assert_eq!(put_object(&mut harness, 1, 298), expected);
        assert_eq!(put_object(&mut harness, 2, 0), Ok(()));
    }
}

#[test]
fn tags_that_refuse_a_write_are_locked_until_its_retry_or_a_timeout() {
    for level in RECENT_LEVELS {
        let mut harness = Harness::with_level(level);
        let expected = match level {
            FeatureLevel::STRICT_RECOVERY => Err(Refusal::TagsLocked),
            _ => Ok(()),
        };
        let tags = build_set_tags(&harness.put_object("a"), "tags");
        let mut object = harness.build_object(&[0]);
        object.manifest.summary.modified_unix_ms += 4000;
        let put = build_put("a", &object, Precondition::None);
        for _ in 0..2 {
            let start = harness.machine.get_position();
            assert_eq!(harness.mutate_now(tags.clone()), Ok(()));
            // The second refusal does not extend the lock.
            for _ in 0..2 {
                let outcome = harness.mutate_from(start, put.clone());
                assert_eq!(outcome, Err(Refusal::TagsConflict));
                assert_eq!(harness.mutate_now(tags.clone()), expected);
                harness.catalog.unix_ms += 1000;
            }
        }
        let start = harness.machine.get_position();
        harness.mutate_now(tags).unwrap();
        harness.mutate_from(start, put.clone()).unwrap_err();
        assert_eq!(harness.mutate_now(put), Ok(()));
        assert_eq!(harness.mutate_now(build_set_tags(&object, "tags")), Ok(()));
    }
}

#[test]
fn date_from_a_corrected_clock_refuses_no_mutation() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    let refusal = Err(Refusal::SignedTooEarly);
    for (unix_s, expected) in [
        (5000, Ok(())),
        (3199, refusal.clone()),
        (3198, Ok(())),
        (3100, refusal),
        (3200, Ok(())),
    ] {
        let put = build_put("a", &harness.build_object(&[0]), Precondition::None);
        assert_eq!(
            mutate_signed(&mut harness, 1, unix_s, put),
            expected,
            "unix_s={unix_s}"
        );
    }
}

#[test]
fn tags_of_another_signer_keep_the_date_of_the_version() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    let object = harness.build_object(&[0]);
    let (put, tags) = (
        build_put("a", &object, Precondition::None),
        build_set_tags(&object, "tags"),
    );
    mutate_signed(&mut harness, 1, 100, put).unwrap();
    mutate_signed(&mut harness, 2, 500, tags.clone()).unwrap();
    for (signer, unix_s) in [(1, 98), (2, 498)] {
        for operation in [build_delete("a", Precondition::None), tags.clone()] {
            let outcome = mutate_signed(&mut harness, signer, unix_s, operation);
            assert_eq!(outcome, Err(Refusal::SignedTooEarly), "signer={signer}");
        }
    }
}

#[test]
fn date_of_each_signer_outlasts_the_changes_of_other_signers() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    let [first, second, third] = [(); 3].map(|()| harness.build_object(&[0]));
    let deletion = build_delete("a", Precondition::None);
    let operations = [
        build_put("a", &first, Precondition::None),
        build_set_tags(&first, "tags"),
        build_set_tags(&first, "other tags"),
        build_put("a", &second, Precondition::None),
        deletion.clone(),
        build_put("a", &third, Precondition::None),
    ];
    for (last_signer, operation) in (0..).zip(operations) {
        mutate_signed(&mut harness, last_signer, 100, operation).unwrap();
        for signer in 0..=last_signer {
            assert_eq!(
                mutate_signed(&mut harness, signer, 98, deletion.clone()),
                Err(Refusal::SignedTooEarly),
                "signer={signer} last_signer={last_signer}"
            );
        }
    }
    assert_eq!(mutate_signed(&mut harness, 0, 99, deletion), Ok(()));
}

#[test]
fn dates_outlast_the_deletion_of_their_bucket() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
    let put_object = |harness: &mut Harness, signer, unix_s| {
        let put = build_put("a", &harness.build_object(&[0]), Precondition::None);
        mutate_signed(harness, signer, unix_s, put)
    };
    put_object(&mut harness, 1, 100).unwrap();
    mutate_signed(&mut harness, 2, 100, build_delete("a", Precondition::None)).unwrap();
    for _ in 0..2 {
        let bucket = build_lookup("a").name.bucket;
        let deletion = Operation::DeleteBucket {
            bucket: bucket.clone(),
        };
        harness.mutate_now(deletion).unwrap();
        let creation = Operation::CreateBucket {
            bucket,
            created_unix_ms: 0,
        };
        harness.mutate_now(creation).unwrap();
        for signer in [1, 2] {
            let outcome = put_object(&mut harness, signer, 98);
            assert_eq!(outcome, Err(Refusal::SignedTooEarly), "signer={signer}");
        }
    }
    assert_eq!(put_object(&mut harness, 1, 100), Ok(()));
}

#[test]
fn date_of_tags_does_not_refuse_a_replacement_that_keeps_them() {
    for (keeps_tags, unix_s, expected) in [
        (true, 110, Ok(())),
        (true, 90, Err(Refusal::SignedTooEarly)),
        (false, 110, Err(Refusal::SignedTooEarly)),
    ] {
        let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
        let original = harness.build_object(&[0]);
        mutate_signed(
            &mut harness,
            1,
            100,
            build_put("a", &original, Precondition::None),
        )
        .unwrap();
        for tags_unix_s in [120, 130] {
            mutate_signed(
                &mut harness,
                1,
                tags_unix_s,
                build_set_tags(&original, "newer"),
            )
            .unwrap();
        }
        let version = original.manifest.summary.version;
        let tags_revision = harness
            .run_query(CALLER, build_lookup("a"))
            .unwrap()
            .tags_revision;
        let precondition = if keeps_tags {
            Precondition::Unmodified {
                version,
                tags_revision,
            }
        } else {
            Precondition::Version(version)
        };
        let copy = build_put("a", &harness.build_object(&[0]), precondition);
        assert_eq!(mutate_signed(&mut harness, 1, unix_s, copy), expected);
        let deletion = build_delete("a", Precondition::None);
        assert_eq!(
            mutate_signed(&mut harness, 1, 125, deletion),
            Err(Refusal::SignedTooEarly)
        );
    }
}

#[test]
fn tags_of_two_signers_do_not_refuse_a_replacement() {
    for (level, unix_s, expected) in [
        (FeatureLevel::STRICT_RESTORE, 110, Ok(())),
        (
            FeatureLevel::STRICT_RESTORE,
            90,
            Err(Refusal::SignedTooEarly),
        ),
        (
            FeatureLevel::STRICT_RECOVERY,
            110,
            Err(Refusal::SignedTooEarly),
        ),
    ] {
        for change_count in 2..=4 {
            let mut harness = Harness::with_level(level);
            let original = harness.build_object(&[0]);
            let put = build_put("a", &original, Precondition::None);
            mutate_signed(&mut harness, 1, 100, put).unwrap();
            for &signer in &[1, 2, 1, 2][..change_count] {
                let operation = build_set_tags(&original, "newer");
                mutate_signed(&mut harness, signer, 120, operation).unwrap();
            }
            let response = harness.run_query(CALLER, build_lookup("a")).unwrap();
            let precondition = Precondition::Unmodified {
                version: original.manifest.summary.version,
                tags_revision: response.tags_revision,
            };
            let copy = build_put("a", &harness.build_object(&[0]), precondition);
            assert_eq!(mutate_signed(&mut harness, 1, unix_s, copy), expected);
            let deletion = build_delete("a", Precondition::None);
            let outcome = mutate_signed(&mut harness, 1, 115, deletion);
            assert_eq!(outcome, Err(Refusal::SignedTooEarly));
        }
    }
}

/// `prepare` returns a queued operation, and a newer one that it would undo. Level 5 must keep the
/// outcome that release 0.5 gives it.
fn check_signed_date_from_level_6(prepare: impl Fn(&mut Harness) -> (Operation, Operation)) {
    for (level, signer, unix_s, is_refused) in [
        (FeatureLevel::STRICT_RECOVERY, 1, 4998, false),
        (FeatureLevel::STRICT_RESTORE, 1, 4998, true),
        (FeatureLevel::STRICT_RESTORE, 1, 4999, false),
        (FeatureLevel::STRICT_RESTORE, 2, 4998, false),
        // The stored date exceeds `max_unix_s`.
        (FeatureLevel::STRICT_RESTORE, 1, 100, false),
    ] {
        let mut harness = Harness::with_level(level);
        let (queued, newer) = prepare(&mut harness);
        let outcome = mutate_signed(&mut harness, 1, 5000, newer);
        assert!(matches!(outcome, Ok(()) | Err(Refusal::BucketExists)));
        let mut outcome = mutate_signed(&mut harness, signer, unix_s, queued.clone());
        if is_refused {
            assert_eq!(outcome, Err(Refusal::SignedTooEarly), "{queued:?}");
            outcome = mutate_signed(&mut harness, signer, 5000, queued);
        }
        assert_eq!(outcome, Ok(()));
    }
}

#[test]
fn queued_mutation_discards_no_part_that_its_signer_signed_later() {
    for case_index in 0..4 {
        check_signed_date_from_level_6(|harness| {
            harness
                .mutate_now(build_create_upload("a", UPLOAD))
                .unwrap();
            let parts = [1, 2, 2].map(|number| (number, harness.build_object(&[0])));
            harness
                .mutate_now(build_put_part("a", UPLOAD, &parts[0]))
                .unwrap();
            let operations = [
                build_put_part("a", UPLOAD, &parts[1]),
                Operation::AbortUpload {
                    name: build_name("a"),
                    upload: UPLOAD,
                },
                build_complete("a", UPLOAD, &parts[..1], &harness.build_object(&[0])),
                Operation::DeleteBucket {
                    bucket: BUCKET.into(),
                },
            ];
            let newer = build_put_part("a", UPLOAD, &parts[2]);
            (operations[case_index].clone(), newer)
        });
    }
}

#[test]
fn date_of_a_part_outlasts_another_signer_and_refuses_no_completion_that_keeps_it() {
    let mut harness = Harness::with_level(FeatureLevel::STRICT_RESTORE);
    harness
        .mutate_now(build_create_upload("a", UPLOAD))
        .unwrap();
    let parts = [1; 3].map(|number| (number, harness.build_object(&[0])));
    let outcomes = [(0, 1, 100), (1, 2, 100), (2, 1, 90)].map(|(index, signer, unix_s)| {
        let operation = build_put_part("a", UPLOAD, &parts[index]);
        mutate_signed(&mut harness, signer, unix_s, operation)
    });
    assert_eq!(outcomes, [Ok(()), Ok(()), Err(Refusal::SignedTooEarly)]);
    let completion = build_complete("a", UPLOAD, &parts[1..2], &harness.build_object(&[0]));
    assert_eq!(mutate_signed(&mut harness, 2, 90, completion), Ok(()));
}

#[test]
fn queued_bucket_operation_undoes_none_that_its_signer_signed_later() {
    let creation = Operation::CreateBucket {
        bucket: BUCKET.into(),
        created_unix_ms: 0,
    };
    let deletion = Operation::DeleteBucket {
        bucket: BUCKET.into(),
    };
    for operations in [
        (deletion.clone(), creation.clone()),
        (deletion.clone(), build_create_upload("a", UPLOAD)),
        (deletion.clone(), build_set_setting(Some("rules"))),
        (creation.clone(), deletion.clone()),
        (build_set_setting(Some("rules")), build_set_setting(None)),
    ] {
        check_signed_date_from_level_6(|_| operations.clone());
    }
    check_signed_date_from_level_6(|harness| {
        harness.mutate_now(deletion.clone()).unwrap();
        (deletion.clone(), creation.clone())
    });
    check_signed_date_from_level_6(|harness| {
        harness.mutate_now(deletion.clone()).unwrap();
        (build_set_setting(Some("rules")), creation.clone())
    });
}

#[test]
fn replaced_date_takes_no_space_for_its_key() {
    let key = "k".repeat(1000);
    let [same_signer_size, other_signer_size] = [1, 2].map(|signer| {
        let mut harness = Harness::with_level(FeatureLevel::STRICT_RECOVERY);
        let put = build_put(&key, &harness.build_object(&[0]), Precondition::None);
        mutate_signed(&mut harness, 1, 100, put).unwrap();
        let deletion = build_delete(&key, Precondition::None);
        mutate_signed(&mut harness, signer, 100, deletion).unwrap();
        harness.export_snapshot().len()
    });
    let added_size = other_signer_size - same_signer_size;
    assert!(added_size < 200, "added_size={added_size}");
}
