//! The write quorum (I10), ordering and retries (I11), buckets, tags and settings.

use crate::fixture::*;
use crate::harness::*;
use bytes::Bytes;
use coravel_catalog_state::{InternalCommand, OwnerRelease};
use coravel_protocol::command::*;
use coravel_protocol::query::*;
use coravel_types::*;

#[test]
fn only_current_owners_with_current_disks_count_toward_the_quorum() {
    type Change = fn(&Harness, &mut Vec<Acknowledgement>);
    let changes: [Change; 5] = [
        |_, list| list.truncate(4),
        |_, list| list[0] = list[1],
        |harness, list| {
            let mut registration = build_registration(list[0].node);
            registration.disk_incarnation = DiskIncarnation(2);
            harness.register_node(list[0].node, registration);
        },
        |harness, list| {
            harness
                .apply_admin(AdminCommand::DrainNode { node: list[0].node })
                .unwrap()
        },
        |harness, _| {
            let revocation = Revocation::Operator(OperatorId(0));
            harness
                .apply_admin(AdminCommand::Revoke(revocation))
                .unwrap();
        },
    ];
    for change in changes {
        let mut harness = Harness::new();
        let mut objects = [harness.build_object(&[0]), harness.build_object(&[0])];
        for object in &mut objects {
            object.acknowledgements[0].truncate(5);
        }
        harness
            .mutate_now(build_put("a", &objects[0], Precondition::None))
            .unwrap();
        change(&harness, &mut objects[1].acknowledgements[0]);
        let segment = get_first_segment(&objects[1]);
        assert_eq!(
            harness.mutate_now(build_put("a", &objects[1], Precondition::None)),
            Err(Refusal::TooFewAcknowledgements { segment, count: 4 })
        );
        assert_eq!(harness.lookup_object("a").unwrap(), objects[0].manifest);
    }
}

#[test]
fn acknowledgement_from_before_a_release_does_not_count() {
    let mut harness = Harness::with_size(1, 1);
    harness.add_operator(6, None, 1);
    let start = harness.machine.get_position();
    let mut object = harness.build_object(&[0]);
    object.acknowledgements[0].truncate(5);
    harness.replace_operator(0, 6, 0).unwrap();
    let release = OwnerRelease {
        group: GroupId(0),
        owner: build_node_id(6, 0),
        epoch: harness.machine.get_position().index,
        disk_incarnation: DiskIncarnation(1),
    };
    harness
        .apply_internal(InternalCommand::ReleasePreviousOwners(vec![release]))
        .unwrap();
    harness.replace_operator(6, 0, 0).unwrap();
    let outcome = harness.mutate_from(start, build_put("a", &object, Precondition::None));
    assert!(matches!(
        outcome,
        Err(Refusal::TooFewAcknowledgements { count: 4, .. })
    ));
}

#[test]
fn segment_id_is_never_committed_twice() {
    let mut harness = Harness::new();
    let object = harness.put_object("a");
    harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    harness.end_grace_periods(u64::MAX);
    harness.trim_tables();
    let put = build_put("b", &object, Precondition::None);
    assert_invalid(harness.mutate_now(put), "already been committed");
}

#[test]
fn retry_returns_the_recorded_outcome_until_the_lease_closes() {
    let mut harness = Harness::new();
    harness.put_object("a");
    let (start, object) = (harness.machine.get_position(), harness.build_object(&[0]));
    let refused = harness
        .writer
        .build_mutation(start, build_put("a", &object, Precondition::Absent));
    assert_eq!(
        harness.apply_client(CALLER, refused.clone()),
        Err(Refusal::PreconditionFailed)
    );
    harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    harness.trim_tables();
    assert_eq!(
        harness.apply_client(CALLER, refused.clone()),
        Err(Refusal::PreconditionFailed)
    );
    let renewal = harness.writer.build_renewal();
    harness.rotate_lease();
    for command in [refused, renewal] {
        assert_eq!(
            harness.apply_client(CALLER, command),
            Err(Refusal::LeaseClosed)
        );
    }
    assert_eq!(harness.lookup_object("a"), Err(Refusal::NoSuchKey));
}

#[test]
fn stalled_put_does_not_undo_a_later_delete() {
    let mut harness = Harness::new();
    let start = harness.machine.get_position();
    let object = harness.build_object(&[0]);
    let mut other = harness.catalog.open_lease(GatewayId {
        index: 1,
        ..GATEWAY
    });
    harness
        .apply_operation(&mut other, build_delete("a", Precondition::None))
        .unwrap();
    harness.close_lease(&other);
    harness.trim_tables();
    harness
        .mutate_from(start, build_put("a", &object, Precondition::None))
        .unwrap();
    assert_eq!(
        harness.get_verdict(get_first_segment(&object)),
        Verdict::Retained
    );

    // Once the marker is trimmed, the same start under a newer lease cannot be ordered.
    harness.rotate_lease();
    harness.trim_tables();
    let put = build_put("a", &harness.build_object(&[0]), Precondition::None);
    assert_eq!(
        harness.mutate_from(start, put.clone()),
        Err(Refusal::Conflict)
    );
    assert_eq!(harness.lookup_object("a"), Err(Refusal::NoSuchKey));
    harness.mutate_now(put).unwrap();
    assert!(harness.lookup_object("a").is_ok());
}

#[test]
fn stalled_requests_do_not_reach_a_recreated_bucket() {
    let mut harness = Harness::new();
    let create = Operation::CreateBucket {
        bucket: BUCKET.into(),
        created_unix_ms: 0,
    };
    let delete = Operation::DeleteBucket {
        bucket: BUCKET.into(),
    };
    let start = harness.machine.get_position();
    assert_eq!(
        harness.mutate_now(create.clone()),
        Err(Refusal::BucketExists)
    );
    harness.put_object("a");
    assert_eq!(
        harness.mutate_now(delete.clone()),
        Err(Refusal::BucketNotEmpty)
    );
    harness
        .mutate_now(build_delete("a", Precondition::None))
        .unwrap();
    harness.mutate_now(delete.clone()).unwrap();
    assert_eq!(
        harness.mutate_from(start, create.clone()),
        Err(Refusal::Conflict)
    );
    assert_eq!(harness.run_query(CALLER, ListBuckets {}), Ok(Vec::new()));
    harness.mutate_now(create).unwrap();
    for operation in [
        build_put("a", &harness.build_object(&[0]), Precondition::None),
        delete,
    ] {
        assert_eq!(
            harness.mutate_from(start, operation),
            Err(Refusal::NoSuchBucket)
        );
    }
    assert_eq!(
        harness.run_query(CALLER, ListBuckets {}).unwrap()[0].bucket,
        BUCKET
    );
}

#[test]
fn tags_follow_the_later_start_and_a_cached_version_omits_the_manifest() {
    let mut harness = Harness::new();
    let version = harness.put_object("a").manifest.summary.version;
    let build_set_tags = |version, tags: &'static str| Operation::SetTags {
        name: build_name("a"),
        version,
        sealed_tags: Some(tags.into()),
    };
    let start = harness.machine.get_position();
    let outcome = harness.mutate_now(build_set_tags(VersionId([0; 16]), "wrong"));
    assert_eq!(outcome, Err(Refusal::PreconditionFailed));
    harness
        .mutate_now(build_set_tags(version, "later"))
        .unwrap();
    harness
        .mutate_from(start, build_set_tags(version, "earlier"))
        .unwrap();
    let query = LookupObject {
        cached_version: Some(version),
        ..build_lookup("a")
    };
    let response = harness.run_query(CALLER, query).unwrap();
    assert_eq!(
        (response.manifest, response.sealed_tags),
        (None, Some("later".into()))
    );
}

#[test]
fn settings_compare_revisions_and_end_with_their_bucket() {
    let mut harness = Harness::new();
    let names = [None, Some(BUCKET.to_owned())].map(|bucket| SettingName {
        bucket,
        name: "cors".into(),
    });
    let get_setting = |harness: &Harness, name: &SettingName| {
        let setting = harness.run_query(CALLER, GetSetting { name: name.clone() });
        let digest = harness.run_query(CALLER, GetSettingDigest { name: name.clone() });
        let setting = setting.unwrap();
        assert_eq!(digest, Ok(setting.as_ref().map(Setting::compute_digest)));
        setting
    };
    for name in &names {
        let build_set = |expected_revision| Operation::SetSetting {
            name: name.clone(),
            expected_revision,
            sealed: Some(Bytes::from("rules")),
        };
        harness.mutate_now(build_set(None)).unwrap();
        assert_eq!(
            harness.mutate_now(build_set(None)),
            Err(Refusal::PreconditionFailed)
        );
        let revision = get_setting(&harness, name).unwrap().revision;
        harness.mutate_now(build_set(Some(revision))).unwrap();
    }
    harness
        .mutate_now(Operation::DeleteBucket {
            bucket: BUCKET.into(),
        })
        .unwrap();
    harness
        .mutate_now(Operation::CreateBucket {
            bucket: BUCKET.into(),
            created_unix_ms: 0,
        })
        .unwrap();
    assert_eq!(
        names.map(|name| get_setting(&harness, &name).is_some()),
        [true, false]
    );
}

#[test]
fn samples_reach_every_segment() {
    let mut harness = Harness::new();
    let mut unsampled = std::collections::BTreeSet::new();
    for key in 0..40 {
        let object = harness.build_object(&[0, 1]);
        harness
            .mutate_now(build_put(&key.to_string(), &object, Precondition::None))
            .unwrap();
        unsampled.extend(list_segments(&object.manifest));
    }
    for seed in 0..200 {
        let samples = harness
            .run_query(CALLER, SampleSegments { seed, max_count: 8 })
            .unwrap();
        assert_eq!(samples.len(), 8);
        unsampled.retain(|&id| samples.iter().all(|sample| sample.descriptor.id != id));
    }
    assert!(unsampled.is_empty(), "unsampled={unsampled:?}");
}

#[test]
fn bucket_limit_follows_creations_deletions_and_an_imported_snapshot() {
    use coravel_catalog_state::{InternalCommand, Limits};
    let mut harness = Harness::new();
    let limits = Limits {
        max_buckets_per_hospital: 2,
        ..Limits::CURRENT
    };
    harness
        .apply_internal(InternalCommand::SetLimits(limits))
        .unwrap();
    let snapshot = harness.export_snapshot();
    let create_last_bucket = |harness: &mut Harness| {
        let [accepted, refused] = ["second", "third"].map(|name| {
            harness.mutate_now(Operation::CreateBucket {
                bucket: name.into(),
                created_unix_ms: 0,
            })
        });
        assert_eq!(accepted, Ok(()));
        assert_invalid(refused, "already has 2 buckets");
    };
    create_last_bucket(&mut harness);
    let bucket = "second".into();
    harness
        .mutate_now(Operation::DeleteBucket { bucket })
        .unwrap();
    create_last_bucket(&mut harness);
    harness
        .machine
        .import_snapshot(snapshot.as_slice())
        .unwrap();
    create_last_bucket(&mut harness);
}
