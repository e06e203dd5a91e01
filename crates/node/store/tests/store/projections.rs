//! Writing, reading, damage and deletion.

use crate::fixture::{Fixture, GROUP, Projection};
use coravel_runtime::{Buffer, Priority};
use coravel_store::{Presence, StoreError};
use coravel_types::{DiskHealth, Slot};
use std::collections::BTreeSet;
use std::fs;

#[tokio::test]
async fn ranges_equal_the_written_blocks_with_a_warm_and_a_cold_cache() {
    for fixture in Fixture::create_on_disk_and_tmpfs() {
        for (counter, data_size) in (0..).zip([0, 1, 16_384, 16_385, 400_000, 3_000_000]) {
            let projection = Projection::generate(counter, data_size, 1);
            projection.upload_to(&fixture.store).await.unwrap();
            for priority in [Priority::Foreground, Priority::Background] {
                let store = fixture.store.with_priority(priority);
                let reader = store.open_projection(projection.get_id()).await.unwrap();
                let end = projection.get_stripes().end;
                for stripes in [0..1, 1..2, end - 2..end, end / 2..end, 0..end] {
                    let expected = projection.get_blocks(stripes.clone());
                    assert!(reader.read_blocks(stripes).await.unwrap()[..] == expected[..]);
                    reader.evict_from_cache().await;
                }
                let result = reader.read_blocks(0..end + 1).await;
                assert!(matches!(result, Err(StoreError::InvalidArgument { .. })));
                reader
                    .verify_digest(projection.get_descriptor())
                    .await
                    .unwrap();
            }
        }
    }
}

#[tokio::test]
async fn uncommitted_or_incomplete_projection_leaves_no_file() {
    let Fixture {
        store,
        directory: _directory,
        config,
    } = Fixture::new();
    let projection = Projection::generate(1, 1_000_000, 1);
    let writer = projection.append_to(&store).await.unwrap();
    assert!(matches!(
        projection.read_from(&store).await,
        Err(StoreError::NotFound)
    ));
    drop(writer);

    let mut writer = store.create_projection(projection.header).await.unwrap();
    writer
        .append_blocks(projection.get_blocks(0..40))
        .await
        .unwrap();
    writer.commit(projection.digests).await.unwrap_err();

    let mut writer = store.create_projection(projection.header).await.unwrap();
    writer
        .append_blocks(Buffer::allocate(100))
        .await
        .unwrap_err();
    let blocks = projection.get_blocks(projection.get_stripes());
    writer.append_blocks(blocks).await.unwrap_err();
    assert_eq!(
        fs::read_dir(config.data_dir.join("projections/001a"))
            .unwrap()
            .count(),
        0
    );
}

#[tokio::test]
async fn concurrent_writers_of_one_segment_all_succeed() {
    let fixture = Fixture::new();
    let projection = Projection::generate(1, 500_000, 1);
    let mut writers = tokio::task::JoinSet::new();
    for index in 0..16 {
        let (projection, store) = (projection.clone(), fixture.store.clone());
        writers.spawn(async move {
            match index % 2 {
                0 => projection.upload_to(&store).await,
                _ => projection.restore_to(&store).await,
            }
        });
    }
    writers
        .join_all()
        .await
        .into_iter()
        .for_each(Result::unwrap);
    projection.read_from(&fixture.store).await.unwrap();
    let file_size = fs::metadata(fixture.get_path(projection.get_id()))
        .unwrap()
        .len();
    assert_eq!(fixture.store.get_status().used_bytes, file_size);
}

#[tokio::test]
async fn upload_cannot_change_a_stored_projection_or_the_slot() {
    let fixture = Fixture::new();
    let original = Projection::generate(1, 50_000, 1);
    original.upload_to(&fixture.store).await.unwrap();
    let result = Projection::generate(1, 50_000, 2)
        .upload_to(&fixture.store)
        .await;
    assert!(matches!(result, Err(StoreError::Conflict { .. })));
    original.read_from(&fixture.store).await.unwrap();

    let fixture = fixture.reopen_store();
    let mut header = Projection::generate(2, 0, 1).header;
    header.slot = Slot::ALL[0];
    let result = fixture.store.create_projection(header).await;
    assert!(matches!(result, Err(StoreError::WrongSlot { .. })));
}

#[tokio::test]
async fn damaged_file_is_corrupt_reported_remembered_and_replaceable() {
    let faults: [fn(&mut Vec<u8>); 7] = [
        |bytes| bytes.clear(),
        |bytes| bytes.truncate(100),
        |bytes| bytes.truncate(bytes.len() - 1),
        |bytes| bytes.push(0),
        |bytes| bytes.fill(0),
        |bytes| bytes[60] ^= 1,
        |bytes| bytes[5000] ^= 1,
    ];
    let projection = Projection::generate(1, 100_000, 1);
    for mut fixture in Fixture::create_on_disk_and_tmpfs() {
        projection.upload_to(&fixture.store).await.unwrap();
        for apply_fault in faults {
            let path = fixture.get_path(projection.get_id());
            let mut bytes = fs::read(&path).unwrap();
            apply_fault(&mut bytes);
            fs::write(&path, bytes).unwrap();
            let result = projection.read_from(&fixture.store).await;
            assert!(
                matches!(result, Err(StoreError::Corrupt { .. })),
                "{result:?}"
            );
            fixture.store.wait_for_damage().await;
            assert_eq!(
                fixture.store.take_damage_reports().segments,
                [projection.get_id()].into()
            );
            projection.upload_to(&fixture.store).await.unwrap_err();

            fixture = fixture.reopen_store();
            let stat = || fixture.store.stat_projections(vec![projection.header]);
            assert_eq!(stat().await.unwrap(), [Presence::Damaged]);
            projection.restore_to(&fixture.store).await.unwrap();
            assert_eq!(stat().await.unwrap(), [Presence::Stored]);
            projection.read_from(&fixture.store).await.unwrap();
        }
    }
}

#[tokio::test]
async fn valid_checksums_do_not_hide_another_segment_or_wrong_bytes() {
    let fixture = Fixture::new();
    let [first, second] = [1, 2].map(|counter| Projection::generate(counter, 50_000, 1));
    first.upload_to(&fixture.store).await.unwrap();
    fs::copy(
        fixture.get_path(first.get_id()),
        fixture.get_path(second.get_id()),
    )
    .unwrap();
    assert!(matches!(
        second.read_from(&fixture.store).await,
        Err(StoreError::Corrupt { .. })
    ));

    let mut forgery = Projection::generate(1, 50_000, 2);
    for digests in [forgery.digests, first.digests] {
        forgery.digests = digests;
        forgery.restore_to(&fixture.store).await.unwrap();
        let reader = fixture.store.open_projection(first.get_id()).await.unwrap();
        let result = reader.verify_digest(first.get_descriptor()).await;
        assert!(matches!(result, Err(StoreError::Corrupt { .. })));
    }
}

#[tokio::test]
async fn full_store_refuses_writes_until_a_deletion() {
    let mut fixture = Fixture::new();
    fixture.config.capacity_bytes = Some(70_000);
    let fixture = fixture.reopen_store();
    let [first, second, third] = [1, 2, 3].map(|counter| Projection::generate(counter, 100_000, 1));
    first.upload_to(&fixture.store).await.unwrap();
    second.upload_to(&fixture.store).await.unwrap();
    fixture.store.write_checkpoint(Vec::new()).await.unwrap();

    let mut fixture = fixture.reopen_store();
    assert!(matches!(
        third.upload_to(&fixture.store).await,
        Err(StoreError::DiskFull)
    ));
    let deletion = fixture
        .store
        .delete_projections(vec![first.get_id(), third.get_id()]);
    assert_eq!(deletion.await.unwrap(), 1);
    third.upload_to(&fixture.store).await.unwrap();
    assert_eq!(fixture.store.get_status().health, DiskHealth::Healthy);

    fixture.config.capacity_bytes = Some(1000);
    let fixture = fixture.reopen_store();
    assert_eq!(fixture.store.get_status().health, DiskHealth::Full);
    second.read_from(&fixture.store).await.unwrap();
}

#[tokio::test]
async fn listing_returns_every_segment_and_corrects_the_usage() {
    let fixture = Fixture::new();
    let mut expected = BTreeSet::new();
    for projection in (0..25).map(|counter| Projection::generate(counter, 10, 1)) {
        projection.upload_to(&fixture.store).await.unwrap();
        expected.insert(projection.get_id());
    }
    let used_bytes = fixture.store.get_status().used_bytes;
    fs::write(
        fixture.config.data_dir.join("projections/001a/notes"),
        "text",
    )
    .unwrap();

    let abandoned_path = fixture
        .config
        .data_dir
        .join("projections/001a/temporary-0-0");
    fs::write(&abandoned_path, "text").unwrap();

    let fixture = fixture.reopen_store();
    assert_eq!(fixture.store.get_status().used_bytes, 0);
    assert_eq!(fixture.store.list_groups().await.unwrap(), [GROUP].into());
    let mut listing = fixture.store.list_segments(GROUP).await.unwrap();
    let mut listed = BTreeSet::new();
    while let Some(batch) = listing.read_batch(10).await.unwrap() {
        assert!(batch.len() <= 10);
        listed.extend(batch);
    }
    assert_eq!(listed, expected);
    assert!(!abandoned_path.exists());
    assert!(abandoned_path.with_file_name("notes").exists());
    assert_eq!(fixture.store.get_status().used_bytes, used_bytes);
}
