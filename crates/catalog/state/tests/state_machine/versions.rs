//! The order, dates and listing of versions.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use bytes::Bytes;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::{Operation, Precondition, Refusal};
use coravel_protocol::query::{ListKeyPeriods, ListRange, ListVersions, SampleSegments};
use coravel_protocol::versions::*;
use coravel_types::{FeatureLevel, UploadId};

#[test]
fn versions_are_refused_below_their_feature_level() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::TICKETS_AND_LEASES);
    assert_invalid(catalog.set_versioning(true), "upgrade finalize");
    let result = catalog.put_locked("a", Some(VersionLock::default()));
    assert_invalid(result.map(drop), "upgrade finalize");
}

#[test]
fn version_that_becomes_current_again_gets_a_later_or_weak_date() {
    type Revival = fn(&mut VersionHarness, [VersionName; 2]);
    let revivals: [Revival; 3] = [
        |catalog, [old, _]| catalog.promote_version("a", old).unwrap(),
        |catalog, [_, new]| _ = catalog.remove_version(new, false).unwrap(),
        |catalog, [_, new]| {
            let marker = catalog.apply_operation(build_delete("a", Precondition::None));
            catalog.remove_version(new, false).unwrap();
            catalog
                .remove_version(marker.unwrap().name.unwrap(), false)
                .unwrap();
        },
    ];
    for (revive_version, delay_ms) in revivals
        .into_iter()
        .flat_map(|revival| [(revival, 0), (revival, 5000)])
    {
        let mut catalog = VersionHarness::with_versioning();
        let old = catalog.put_version("a");
        catalog.advance_clocks(10_000);
        let new = catalog.put_version("a");
        catalog.advance_clocks(delay_ms);
        revive_version(&mut catalog, [old, new]);
        let response = catalog.lookup_version("a", None).unwrap();
        let state = response.state.unwrap();
        assert_eq!(
            (state.name, state.date_unix_ms),
            (old, catalog.date_unix_ms)
        );
        assert_eq!(response.is_date_weak, (delay_ms == 0).then_some(true));
    }
}

#[test]
fn history_records_the_periods_of_a_version_and_outlasts_older_ones() {
    let mut catalog = VersionHarness::with_versioning();
    let first = catalog.put_version("a");
    let created_unix_ms = catalog.date_unix_ms;
    let second = catalog.put_version("a");
    for name in [first, second].repeat(20) {
        catalog.promote_version("a", name).unwrap();
    }
    let periods = catalog
        .list_all_versions(10)
        .remove(1)
        .history
        .ended_periods;
    assert_eq!(periods.len(), 16);
    assert_eq!(periods[0], (created_unix_ms, created_unix_ms + 1));
    assert_eq!(
        periods[15],
        (catalog.date_unix_ms - 1, catalog.date_unix_ms)
    );
    catalog.remove_version(first, false).unwrap();
    let history = catalog.list_all_versions(10).remove(0).history;
    assert_eq!(history.key_created_unix_ms, created_unix_ms);
}

#[test]
fn listing_continues_behind_removed_versions() {
    let mut catalog = VersionHarness::new();
    let mut names = vec![catalog.put_version("a")];
    catalog.set_versioning(true).unwrap();
    names.extend([(); 3].map(|()| catalog.put_version("a")));
    names.reverse();
    let list_names = |catalog: &VersionHarness, after| {
        let entries = catalog.list_page(Some(("a", after)), 10).entries;
        Vec::from_iter(entries.iter().map(|entry| entry.name))
    };
    catalog.remove_version(names[1], false).unwrap();
    assert_eq!(list_names(&catalog, names[1]), names[2..]);
    catalog.remove_version(names[0], false).unwrap();
    assert_eq!(list_names(&catalog, names[1]), names[2..]);
}

#[test]
fn common_prefix_covers_keys_that_have_only_old_versions() {
    let mut catalog = VersionHarness::with_versioning();
    for key in ["a/1", "a/2", "b", "c/1"] {
        catalog.put_version(key);
    }
    catalog
        .apply_operation(build_delete("c/1", Precondition::None))
        .unwrap();
    let query = ListVersions {
        bucket: BUCKET.into(),
        range: ListRange {
            delimiter: Some("/".into()),
            max_count: 10,
            ..ListRange::default()
        },
        after_version: None,
    };
    let page = catalog.harness.run_query(CALLER, query).unwrap();
    assert_eq!(page.common_prefixes, ["a/", "c/"]);
    assert_eq!(page.entries.len(), 1);
}

#[test]
fn old_version_is_audited_and_keeps_its_bucket() {
    let mut catalog = VersionHarness::with_versioning();
    let (name, object) = catalog.put_locked("a", None).unwrap();
    let marker = catalog.apply_operation(build_delete("a", Precondition::None));
    let query = SampleSegments {
        seed: 0,
        max_count: 4,
    };
    let samples = catalog.harness.run_query(CALLER, query).unwrap();
    assert_eq!(samples[0].descriptor.id, get_first_segment(&object));
    let deletion = Operation::DeleteBucket {
        bucket: BUCKET.into(),
    };
    for name in [name, marker.unwrap().name.unwrap()] {
        assert_eq!(
            catalog.apply_operation(deletion.clone()),
            Err(Refusal::BucketNotEmpty)
        );
        catalog.remove_version(name, false).unwrap();
    }
    catalog.apply_operation(deletion).unwrap();
}

#[test]
fn completion_adds_one_version_however_often_it_is_repeated() {
    let (mut catalog, upload) = (VersionHarness::with_versioning(), UploadId([1; 16]));
    catalog.put_version("a");
    let part = (1, catalog.harness.build_object(&[0]));
    catalog
        .apply_operation(build_create_upload("a", upload))
        .unwrap();
    catalog
        .apply_operation(build_put_part("a", upload, &part))
        .unwrap();
    let completion = build_complete("a", upload, &[part], &catalog.harness.build_object(&[1]));
    let outcome = catalog.apply_operation(completion.clone()).unwrap();
    assert_eq!(catalog.apply_operation(completion), Ok(outcome.clone()));
    let entries = catalog.list_all_versions(10);
    assert_eq!((entries.len(), Some(entries[0].name)), (2, outcome.name));
}

#[test]
fn tags_stay_with_their_version() {
    let mut catalog = VersionHarness::with_versioning();
    let (old, object) = catalog.put_locked("a", None).unwrap();
    let new = catalog.put_version("a");
    let sealed_tags = Some(Bytes::from_static(b"tags"));
    let change = VersionChange::SetTags {
        version: object.manifest.summary.version,
        sealed_tags: sealed_tags.clone(),
    };
    let result = catalog.change_version("a", Some(new), change.clone());
    assert_eq!(result, Err(Refusal::PreconditionFailed));
    catalog.change_version("a", Some(old), change).unwrap();
    assert_eq!(catalog.lookup_version("a", None).unwrap().sealed_tags, None);
    catalog.remove_version(new, false).unwrap();
    assert_eq!(
        catalog.lookup_version("a", None).unwrap().sealed_tags,
        sealed_tags
    );
}

#[test]
fn write_that_requires_absence_keeps_a_null_version_behind_a_marker() {
    let mut catalog = VersionHarness::new();
    catalog.put_version("a");
    catalog.set_versioning(true).unwrap();
    catalog
        .apply_operation(build_delete("a", Precondition::None))
        .unwrap();
    let put = build_put(
        "a",
        &catalog.harness.build_object(&[0]),
        Precondition::Absent,
    );
    catalog.set_versioning(false).unwrap();
    assert_eq!(
        catalog.apply_operation(put.clone()),
        Err(Refusal::PreconditionFailed)
    );
    catalog.set_versioning(true).unwrap();
    catalog.apply_operation(put).unwrap();
}

#[test]
fn delayed_write_does_not_recreate_a_removed_null_version() {
    let mut catalog = VersionHarness::with_versioning();
    catalog.put_version("a");
    catalog.set_versioning(false).unwrap();
    let fence = catalog.read_fence();
    catalog.remove_version(VersionName::Null, false).unwrap();
    catalog.next_fence = Some(fence);
    assert_eq!(catalog.put_locked("a", None), Err(Refusal::Conflict));
}

#[test]
fn removal_of_an_old_version_does_not_refuse_a_slow_write() {
    let mut catalog = VersionHarness::with_versioning();
    let [old, _] = [(); 2].map(|()| catalog.put_version("a"));
    let fence = catalog.read_fence();
    catalog.remove_version(old, false).unwrap();
    catalog.next_fence = Some(fence);
    catalog.put_locked("a", None).unwrap();
}

#[test]
fn removed_key_is_named_until_its_period_is_trimmed() {
    let mut catalog = VersionHarness::with_versioning();
    let unrecorded = catalog.put_version("a");
    catalog.remove_version(unrecorded, false).unwrap();
    let upgrade_unix_ms = catalog.date_unix_ms;
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::LIFECYCLE_AND_ERASURE);
    catalog.harness.apply_internal(command).unwrap();
    let keys = Vec::from_iter((0..2500).map(|index| format!("{index:04}")));
    let deletions = keys
        .iter()
        .map(|key| build_deletion(key, Some(catalog.put_version(key))));
    let deletions = Vec::from_iter(deletions);
    let date_unix_ms = catalog.date_unix_ms;
    for chunk in deletions.chunks(1000) {
        catalog.delete_versions(chunk.to_vec()).unwrap();
    }
    let list_periods = |catalog: &VersionHarness, date_unix_ms| {
        let (mut keys, mut cursor) = (Vec::new(), None);
        loop {
            let query = ListKeyPeriods {
                bucket: BUCKET.into(),
                date_unix_ms,
                cursor,
            };
            let page = catalog.harness.run_query(CALLER, query).unwrap();
            keys.extend(page.periods.into_iter().map(|period| period.key));
            cursor = page.cursor;
            if cursor.is_none() {
                keys.sort();
                return (keys, page.history_start_unix_ms);
            }
        }
    };
    assert_eq!(
        list_periods(&catalog, date_unix_ms),
        (keys, upgrade_unix_ms)
    );
    assert!(list_periods(&catalog, catalog.date_unix_ms).0.is_empty());
    let through_unix_ms = catalog.harness.unix_ms;
    for _ in &deletions {
        let command = InternalCommand::TrimKeyPeriods { through_unix_ms };
        catalog.harness.apply_internal(command).unwrap();
    }
    assert_eq!(
        list_periods(&catalog, date_unix_ms),
        (vec![], catalog.date_unix_ms)
    );
}

#[test]
fn delete_marker_of_a_restore_needs_enabled_versioning_at_its_commit() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::LIFECYCLE_AND_ERASURE);
    catalog.set_versioning(false).unwrap();
    let name = catalog.put_version("a");
    let expected_position = catalog.list_all_versions(10)[0].position;
    let add_marker = |catalog: &mut VersionHarness| {
        let change = VersionChange::AddDeleteMarker { expected_position };
        catalog.change_version("a", Some(name), change)
    };
    assert_invalid(add_marker(&mut catalog), "upgrade finalize");
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::GUARDED_ERASURE);
    catalog.harness.apply_internal(command).unwrap();
    assert_invalid(add_marker(&mut catalog), "versioning is not enabled");
    catalog.set_versioning(true).unwrap();
    add_marker(&mut catalog).unwrap();
    assert_eq!(add_marker(&mut catalog), Err(Refusal::PreconditionFailed));
    let entries = catalog.list_all_versions(10);
    let marker_flags = Vec::from_iter(entries.iter().map(|entry| entry.is_delete_marker));
    assert_eq!(marker_flags, [true, false]);
}

#[test]
fn listing_continues_behind_a_removed_promoted_version() {
    for is_overwritten in [false, true] {
        let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
        catalog.set_versioning(true).unwrap();
        let [promoted, second, third] = [(); 3].map(|()| catalog.put_version("a"));
        catalog.promote_version("a", promoted).unwrap();
        if is_overwritten {
            catalog.put_version("a");
        }
        catalog.remove_version(promoted, false).unwrap();
        let list_names = |catalog: &VersionHarness| {
            let entries = catalog.list_page(Some(("a", promoted)), 10).entries;
            Vec::from_iter(entries.iter().map(|entry| entry.name))
        };
        assert_eq!(list_names(&catalog), [third, second]);
    }
}

#[test]
fn key_without_versions_leaves_no_position_of_a_promoted_one() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.set_versioning(true).unwrap();
    let names = [(); 2].map(|()| catalog.put_version("patient"));
    catalog.promote_version("patient", names[0]).unwrap();
    for name in names {
        let deletion = build_deletion("patient", Some(name));
        catalog.delete_versions(vec![deletion]).unwrap();
    }
    let through_unix_ms = catalog.harness.unix_ms;
    catalog.harness.end_grace_periods(through_unix_ms);
    for command in [
        InternalCommand::TrimKeyPeriods { through_unix_ms },
        InternalCommand::TrimRemovals { through_unix_ms },
    ] {
        catalog.harness.apply_internal(command).unwrap();
    }
    let snapshot = catalog.harness.export_snapshot();
    assert!(!snapshot.windows(7).any(|bytes| bytes == b"patient"));
}

#[test]
fn versions_of_one_millisecond_get_distinct_dates_within_their_second() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.set_versioning(true).unwrap();
    let second_unix_ms = catalog.date_unix_ms.next_multiple_of(1000);
    let mut change_key = |index: u32, date_ms: u64| {
        catalog.date_unix_ms = second_unix_ms + date_ms - 1;
        if index.is_multiple_of(2) {
            catalog.put_locked("a", None).map(drop)
        } else {
            let deletion = build_delete("a", Precondition::None);
            catalog.apply_operation(deletion).map(drop)
        }
    };
    (0..4).for_each(|index| change_key(index, 992).unwrap());
    for index in 0..2 {
        let refusal = Refusal::DatesExhausted { delay_ms: 8 };
        assert_eq!(change_key(index, 992), Err(refusal));
    }
    // The date clock has stepped back, so a wait for the key's second could last a day.
    change_key(0, 1999).unwrap();
    change_key(1, 500).unwrap();
    let entries = catalog.list_all_versions(10).into_iter();
    let dates = entries.map(|entry| entry.summary.get_date_unix_ms() - second_unix_ms);
    assert_eq!(Vec::from_iter(dates), [2001, 1999, 998, 996, 994, 992]);
}

#[test]
fn successor_of_a_version_at_a_whole_second_is_spaced_from_its_listed_date() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.set_versioning(true).unwrap();
    let second_unix_ms = catalog.date_unix_ms.next_multiple_of(1000) + 1000;
    for _ in 0..2 {
        catalog.date_unix_ms = second_unix_ms - 1;
        catalog.put_version("a");
    }
    let entries = catalog.list_all_versions(10).into_iter();
    let dates = entries.map(|entry| entry.summary.get_date_unix_ms() - second_unix_ms);
    assert_eq!(Vec::from_iter(dates), [3, 0]);
}

#[test]
fn write_that_was_signed_before_a_deletion_stays_out_of_the_next_bucket() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.signed_unix_s = Some(110);
    let (bucket, created_unix_ms) = (String::from(BUCKET), catalog.date_unix_ms);
    let deletion = Operation::DeleteBucket {
        bucket: bucket.clone(),
    };
    let creation = Operation::CreateBucket {
        bucket,
        created_unix_ms,
    };
    for operation in [deletion, creation] {
        catalog.apply_operation(operation).unwrap();
    }
    catalog.signed_unix_s = Some(100);
    assert_eq!(catalog.put_locked("a", None), Err(Refusal::SignedTooEarly));
    catalog.signed_unix_s = Some(110);
    catalog.put_locked("a", None).unwrap();
}
