//! Sealed buckets: the form of keys, the copies of the name key, and the feed.

use crate::fixture::*;
use crate::harness::*;
use crate::version_harness::*;
use coravel_catalog_controller::{Monitor, MonitorConfig};
use coravel_catalog_state::{InternalCommand, Limits};
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::names::*;
use coravel_protocol::query::*;
use coravel_protocol::versions::BucketChange;
use coravel_types::{FeatureLevel, NameKeyId};
use std::time::{Duration, Instant};

pub const ID: NameKeyId = NameKeyId([1; 16]);
const OTHER_ID: NameKeyId = NameKeyId([2; 16]);

fn build_name_key(id: NameKeyId, copies: &[u8]) -> SealedNameKey {
    let copies = copies.iter().map(|&byte| vec![byte].into()).collect();
    SealedNameKey { id, copies }
}

impl VersionHarness {
    fn with_sealed_bucket() -> Self {
        Self::create_sealed_catalog(FeatureLevel::LIFECYCLE_AND_ERASURE)
    }

    fn create_sealed_catalog(level: FeatureLevel) -> Self {
        let mut catalog = Self::with_level(level);
        catalog.recreate_sealed_bucket().unwrap();
        catalog.name_key_id = Some(ID);
        catalog
    }

    pub fn recreate_sealed_bucket(&mut self) -> Outcome {
        let bucket = BUCKET.into();
        self.apply_operation(Operation::DeleteBucket { bucket })?;
        let operation = Operation::CreateSealedBucket {
            bucket: BUCKET.into(),
            name_key: build_name_key(ID, &[1]),
            is_locked: false,
        };
        self.apply_operation(operation).map(drop)
    }

    fn start_scan(&self) -> KeyScan {
        let query = ScanSealedKeys {
            bucket: BUCKET.into(),
            name_key_id: ID,
            cursor: None,
            kind: KeyKind::Object,
            start_after: String::new(),
        };
        self.harness.run_query(CALLER, query).unwrap()
    }

    fn read_changes(&self, cursor: FeedCursor) -> Result<Vec<(String, Vec<KeyKind>)>, Refusal> {
        let query = ReadSealedKeys {
            bucket: BUCKET.into(),
            name_key_id: ID,
            cursor,
            max_change_count: 100,
            page: None,
        };
        let changed = self.harness.run_query(CALLER, query)?.changed.into_iter();
        Ok(changed.map(|state| (state.key, state.kinds)).collect())
    }
}

#[test]
fn sealed_bucket_needs_feature_level_9() {
    assert_invalid(VersionHarness::new().recreate_sealed_bucket(), "level 9");
}

#[test]
fn keys_of_another_form_are_refused() {
    let plain = VersionHarness::with_level(FeatureLevel::LIFECYCLE_AND_ERASURE);
    let sealed = VersionHarness::with_sealed_bucket();
    for (mut catalog, bucket_id) in [(plain, None), (sealed, Some(ID))] {
        for id in [None, Some(ID), Some(OTHER_ID)] {
            let expected = (id != bucket_id).then_some(Refusal::WrongKeyForm);
            catalog.name_key_id = id;
            assert_eq!(catalog.put_locked("a", None).err(), expected);
            let lookup = Query::from(build_lookup("a"));
            let query = match id {
                None => lookup,
                Some(name_key_id) => Query::from(SealedQuery {
                    name_key_id,
                    query: Box::new(lookup),
                }),
            };
            let machine = &catalog.harness.machine;
            assert_eq!(machine.run_query(CALLER, &query).unwrap().err(), expected);
            let outcome = machine.run_bounded_query(CALLER, &query, 10).unwrap();
            assert_eq!(outcome.unwrap().err(), expected);
        }
        let query = ListObjects {
            bucket: BUCKET.into(),
            range: ListRange::default(),
        };
        let expected = bucket_id.map(|_| Refusal::WrongKeyForm);
        assert_eq!(catalog.harness.run_query(CALLER, query).err(), expected);
    }
}

#[test]
fn copies_of_a_name_key_are_only_added() {
    let catalog = VersionHarness::with_sealed_bucket();
    let add_copies = |id, copies| {
        let (bucket, name_key) = (BUCKET.into(), build_name_key(id, copies));
        let command = Command::AddNameKeyCopies { bucket, name_key };
        catalog.harness.apply_client(CALLER, command)
    };
    assert_eq!(add_copies(ID, &[2, 3]), Ok(()));
    assert_eq!(add_copies(ID, &[3]), Ok(()));
    assert_eq!(add_copies(OTHER_ID, &[4]), Err(Refusal::WrongKeyForm));
    let bucket = BUCKET.into();
    let stored = catalog.harness.run_query(CALLER, GetNameKey { bucket });
    assert_eq!(stored, Ok(Some(build_name_key(ID, &[1, 2, 3]))));
}

#[test]
fn trimmed_feed_refuses_older_cursors_and_keeps_no_deleted_key() {
    let mut catalog = VersionHarness::with_sealed_bucket();
    let first_cursor = catalog.start_scan().cursor;
    catalog.put_version("kept");
    catalog.put_version("deleted-key");
    let deletion = build_delete("deleted-key", Precondition::None);
    catalog.apply_operation(deletion).unwrap();
    let expected = vec![
        ("deleted-key".into(), vec![]),
        ("kept".into(), vec![KeyKind::Object]),
    ];
    assert_eq!(catalog.read_changes(first_cursor), Ok(expected));
    let scan = catalog.start_scan();
    assert_eq!(scan.keys, ["kept"]);
    let has_deleted_key = |catalog: &VersionHarness| {
        let snapshot = catalog.harness.export_snapshot();
        snapshot.array_windows().any(|text| text == b"deleted-key")
    };
    assert!(has_deleted_key(&catalog));

    catalog.harness.rotate_lease();
    catalog.harness.trim_tables();
    catalog.put_version("later");
    assert_eq!(
        catalog.read_changes(first_cursor),
        Err(Refusal::CursorExpired)
    );
    assert_eq!(catalog.read_changes(scan.cursor).unwrap().len(), 1);
    // The object's removal row keeps the key for the grace period.
    catalog.run_cleanup(4 * DAY_MS);
    assert!(!has_deleted_key(&catalog));
}

/// Returns a function that applies the commands of one poll at `elapsed_s`, and counts them.
fn create_feed_poller(
    catalog: &VersionHarness,
) -> impl FnMut(&VersionHarness, bool, u64) -> usize + use<> {
    let (machine, start) = (&catalog.harness.machine, Instant::now());
    let mut monitor = Monitor::new(MonitorConfig::default(), machine, start).unwrap();
    move |catalog, is_full, elapsed_s| {
        let (harness, now) = (&catalog.harness, start + Duration::from_secs(elapsed_s));
        let commands = monitor.poll_feed_commands(&harness.machine, is_full, now);
        let commands = commands.unwrap();
        for command in &commands {
            harness.apply_internal(command.clone()).unwrap();
        }
        commands.len()
    }
}

#[test]
fn full_catalog_trims_the_feed_and_refuses_only_older_cursors() {
    let mut catalog = VersionHarness::create_sealed_catalog(FeatureLevel::GUARDED_ERASURE);
    let mut poll_feeds = create_feed_poller(&catalog);
    let first_cursor = catalog.start_scan().cursor;
    for index in 0..20 {
        let key = format!("{index:0500}");
        catalog.put_version(&key);
        let deletion = build_delete(&key, Precondition::None);
        catalog.apply_operation(deletion).unwrap();
    }
    for (is_full, elapsed_s) in [(true, 0), (true, 4), (false, 5), (true, 60), (true, 64)] {
        let command_count = poll_feeds(&catalog, is_full, elapsed_s);
        assert_eq!(command_count, 0, "elapsed_s={elapsed_s}");
    }
    assert_eq!(catalog.read_changes(first_cursor).unwrap().len(), 20);
    let recent_cursor = catalog.start_scan().cursor;
    catalog.put_version("recent");

    assert_eq!(poll_feeds(&catalog, true, 65), 1);
    let freed_bytes = catalog.harness.machine.get_freed_bytes();
    assert!(freed_bytes > 40 * 500, "freed_bytes={freed_bytes}");
    assert_eq!(
        catalog.read_changes(first_cursor),
        Err(Refusal::CursorExpired)
    );
    assert_eq!(poll_feeds(&catalog, true, 69), 0);
    let expected = vec![("recent".into(), vec![KeyKind::Object])];
    assert_eq!(catalog.read_changes(recent_cursor), Ok(expected));

    assert_eq!(poll_feeds(&catalog, true, 70), 1);
    assert_eq!(
        catalog.read_changes(recent_cursor),
        Err(Refusal::CursorExpired)
    );
    let scan = catalog.start_scan();
    assert_eq!(scan.keys, ["recent"]);
    // The queue entries of the trimmed changes must not remove a later one.
    catalog.harness.rotate_lease();
    catalog.put_version("later");
    catalog.harness.trim_tables();
    assert_eq!(catalog.read_changes(scan.cursor).unwrap().len(), 1);
}

#[test]
fn feeds_are_trimmed_in_batches_also_after_the_shortage_and_the_bucket() {
    let mut catalog = VersionHarness::create_sealed_catalog(FeatureLevel::GUARDED_ERASURE);
    let mut poll_feeds = create_feed_poller(&catalog);
    for _ in 0..5 {
        catalog.put_version("a");
        let deletion = build_delete("a", Precondition::None);
        catalog.apply_operation(deletion).unwrap();
        catalog.recreate_sealed_bucket().unwrap();
    }
    for _ in 0..20 {
        catalog.put_version("a");
    }
    let command = InternalCommand::SetLimits(Limits {
        cleanup_batch_size: 3,
        ..Limits::CURRENT
    });
    catalog.harness.apply_internal(command).unwrap();
    let command_counts = [(true, 0), (true, 5), (false, 6), (false, 7)]
        .map(|(is_full, elapsed_s)| poll_feeds(&catalog, is_full, elapsed_s));
    assert_eq!(command_counts, [0, 8, 2, 0]);
}

#[test]
fn early_trimming_of_feeds_needs_feature_level_10() {
    let mut catalog = VersionHarness::with_sealed_bucket();
    let mut poll_feeds = create_feed_poller(&catalog);
    catalog.put_version("a");
    let command_counts = [0, 60].map(|elapsed_s| poll_feeds(&catalog, true, elapsed_s));
    assert_eq!(command_counts, [0, 0]);
    let command = InternalCommand::TrimFeeds {
        bucket_numbers: Vec::new(),
        through_index: catalog.harness.machine.get_position().index,
    };
    assert_invalid(catalog.harness.apply_internal(command), "level 10");
}

#[test]
fn cursor_survives_an_election_and_no_loss_of_commits() {
    let mut catalog = VersionHarness::with_sealed_bucket();
    let (backup, old_cursor) = (
        catalog.harness.export_snapshot(),
        catalog.start_scan().cursor,
    );
    catalog.put_version("lost");
    let lost_cursor = catalog.start_scan().cursor;

    // After a rollback, another leader reaches the same index and length of the feed.
    catalog
        .harness
        .machine
        .import_snapshot(&backup[..])
        .unwrap();
    assert_eq!(
        catalog.read_changes(lost_cursor),
        Err(Refusal::CursorExpired)
    );
    let start_branch = |harness: &Harness, id| {
        let branch = Branch {
            id: BranchId(id),
            ..Branch::default()
        };
        harness
            .apply_internal(InternalCommand::StartBranch(branch))
            .unwrap();
    };
    start_branch(&catalog.harness, 2);
    // `VersionHarness` issues the tickets of branch 1.
    start_branch(&catalog.harness, 1);
    catalog.put_version("new");
    start_branch(&catalog.harness, 3);
    assert_eq!(
        catalog.read_changes(lost_cursor),
        Err(Refusal::CursorExpired)
    );
    assert_eq!(catalog.read_changes(old_cursor).unwrap().len(), 1);

    catalog.harness.restore_backup(&backup, 77);
    assert_eq!(
        catalog.read_changes(old_cursor),
        Err(Refusal::CursorExpired)
    );
}

#[test]
fn deletion_that_requires_plain_names_keeps_a_sealed_successor() {
    let mut catalog = VersionHarness::with_level(FeatureLevel::GUARDED_ERASURE);
    catalog.recreate_sealed_bucket().unwrap();
    for (requires_plain_names, expected) in
        [(Some(true), Err(Refusal::BucketConfigured)), (None, Ok(()))]
    {
        let change = BucketChange::DeleteUnconfigured {
            ignored_settings: Vec::new(),
            requires_plain_names,
        };
        assert_eq!(catalog.change_bucket(change), expected);
    }
}

#[test]
fn plain_key_of_an_absent_bucket_is_refused_before_it_is_logged() {
    for (level, expected) in [
        (FeatureLevel::VERSIONS_AND_NODE_MAPS, Ok(())),
        (
            FeatureLevel::LIFECYCLE_AND_ERASURE,
            Err(Refusal::WrongKeyForm),
        ),
    ] {
        let mut catalog = VersionHarness::with_level(level);
        let bucket = BUCKET.into();
        catalog
            .apply_operation(Operation::DeleteBucket { bucket })
            .unwrap();
        let harness = &mut catalog.harness;
        let (start, deletion) = (
            harness.machine.get_position(),
            build_delete("a", Precondition::None),
        );
        let Command::Mutate(mutation) = harness.writer.build_mutation(start, deletion) else {
            unreachable!("build_mutation returns a mutation");
        };
        let outcome = harness.machine.check_key_form(GATEWAY.hospital, &mutation);
        assert_eq!(outcome.unwrap(), expected);
    }
}
