//! Writing, reading, damage and deletion.

use crate::fixture::{Fixture, GROUP, Projection, SimulatedStore};
use coravel_runtime::Buffer;
use coravel_store::{Presence, StoreError};
use coravel_types::{DiskHealth, Slot, WorkClass};
use std::fs;

#[tokio::test]
async fn ranges_equal_the_written_blocks_with_and_without_reading_ahead() {
    for fixture in Fixture::create_on_disk_and_tmpfs().await {
        for (counter, data_size) in
            (0..).zip([0, 1, 16_384, 16_385, 400_000, 3_000_000, 16_700_000])
        {
            let projection = Projection::generate(counter, data_size, 1);
            projection.upload_to(&fixture.store).await.unwrap();
            let (store, end) = (&fixture.store, projection.get_stripes().end);
            for reader in [
                store.open_projection(projection.get_id()).await.unwrap(),
                store.open_stripes(projection.header, []).await.unwrap(),
                store
                    .open_stripes(projection.header, [end - 1..end, 0..1])
                    .await
                    .unwrap(),
            ] {
                for stripes in [0..1, 1..2, end - 2..end, end / 2..end, 0..end] {
                    let expected = projection.get_blocks(stripes.clone());
                    assert!(reader.read_blocks(stripes).await.unwrap()[..] == expected[..]);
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
    } = Fixture::new().await;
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
    writer
        .commit_if_absent(projection.digests)
        .await
        .unwrap_err();

    let mut writer = store.create_projection(projection.header).await.unwrap();
    writer
        .append_blocks(Buffer::allocate(100))
        .await
        .unwrap_err();
    let blocks = projection.get_blocks(projection.get_stripes());
    writer.append_blocks(blocks).await.unwrap_err();
    assert_eq!(
        fs::read_dir(config.data_dir.join("projections"))
            .unwrap()
            .count(),
        0
    );
}

#[tokio::test]
async fn concurrent_writers_of_one_segment_all_succeed() {
    let fixture = Fixture::new().await;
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
    let size = fixture
        .find_stored(&projection)
        .read_contents()
        .unwrap()
        .len() as u64;
    assert_eq!(
        fixture.store.get_status().used_bytes,
        (64 + size).next_multiple_of(4096)
    );
}

#[tokio::test]
async fn upload_cannot_change_a_stored_projection_or_the_slot() {
    let fixture = Fixture::new().await;
    let original = Projection::generate(1, 50_000, 1);
    original.upload_to(&fixture.store).await.unwrap();
    let result = Projection::generate(1, 50_000, 2)
        .upload_to(&fixture.store)
        .await;
    assert!(matches!(result, Err(StoreError::Conflict { .. })));
    original.read_from(&fixture.store).await.unwrap();

    let fixture = fixture.reopen_store().await;
    let mut header = Projection::generate(2, 0, 1).header;
    header.slot = Slot::ALL[0];
    let result = fixture.store.create_projection(header).await;
    assert!(matches!(result, Err(StoreError::WrongSlot { .. })));
}

#[tokio::test]
async fn damaged_record_is_corrupt_reported_remembered_and_replaceable() {
    let faults: [fn(&mut Vec<u8>); 6] = [
        |bytes| bytes.clear(),
        |bytes| bytes.truncate(100),
        |bytes| bytes.truncate(bytes.len() - 1),
        |bytes| bytes.fill(0),
        |bytes| bytes[60] ^= 1,
        |bytes| bytes[5000] ^= 1,
    ];
    let projection = Projection::generate(1, 100_000, 1);
    for mut fixture in Fixture::create_on_disk_and_tmpfs().await {
        projection.upload_to(&fixture.store).await.unwrap();
        for apply_fault in faults {
            fixture
                .find_stored(&projection)
                .change_contents(apply_fault)
                .unwrap();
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

            fixture = fixture.reopen_store().await;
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
    let fixture = Fixture::new().await;
    let [first, second] = [1, 2].map(|counter| Projection::generate(counter, 50_000, 1));
    first.upload_to(&fixture.store).await.unwrap();
    second.upload_to(&fixture.store).await.unwrap();
    let contents = fixture.find_stored(&first).read_contents().unwrap();
    fixture
        .find_stored(&second)
        .change_contents(|stored| *stored = contents)
        .unwrap();
    assert!(matches!(
        second.read_from(&fixture.store).await,
        Err(StoreError::Corrupt { .. })
    ));

    let mut forgery = Projection::generate(1, 50_000, 2);
    for digests in [forgery.digests, first.digests] {
        forgery.digests = digests;
        fixture
            .store
            .delete_projections(vec![first.get_id()])
            .await
            .unwrap();
        forgery.upload_to(&fixture.store).await.unwrap();
        let reader = fixture.store.open_projection(first.get_id()).await.unwrap();
        let result = reader.verify_digest(first.get_descriptor()).await;
        assert!(matches!(result, Err(StoreError::Corrupt { .. })));
        assert_eq!(first.get_presence(&fixture.store).await, Presence::Damaged);
    }
}

#[tokio::test]
async fn full_store_refuses_writes_until_a_deletion() {
    let mut fixture = Fixture::new().await;
    fixture.config.capacity_bytes = Some(70_000);
    let fixture = fixture.reopen_store().await;
    let [first, second, third] = [1, 2, 3].map(|counter| Projection::generate(counter, 100_000, 1));
    first.upload_to(&fixture.store).await.unwrap();
    second.upload_to(&fixture.store).await.unwrap();
    fixture.store.write_checkpoint(Vec::new()).await.unwrap();

    let mut fixture = fixture.reopen_store().await;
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
    let fixture = fixture.reopen_store().await;
    assert_eq!(fixture.store.get_status().health, DiskHealth::Full);
    second.read_from(&fixture.store).await.unwrap();
}

#[tokio::test]
async fn listing_and_usage_are_exact_after_a_restart_without_a_checkpoint() {
    let fixture = Fixture::new().await;
    let mut expected = Vec::new();
    for projection in (0..25).map(|counter| Projection::generate(counter, 10, 1)) {
        projection.upload_to(&fixture.store).await.unwrap();
        expected.push(projection.get_id());
    }
    let used_bytes = fixture.store.get_status().used_bytes;
    let fixture = fixture.reopen_store().await;
    assert_eq!(fixture.store.list_groups(), [GROUP].into());
    assert_eq!(fixture.store.list_segments(GROUP).await.unwrap(), expected);
    assert_eq!(fixture.store.get_status().used_bytes, used_bytes);
}

#[tokio::test(start_paused = true)]
async fn slow_upload_gives_its_memory_to_later_ones() {
    let mut node = SimulatedStore::new(1);
    let store = node.reopen_store().await;
    let [slow, fast] = [1, 2].map(|counter| Projection::generate(counter, 150_000, 1));
    let mut writer = store.create_projection(slow.header).await.unwrap();
    let count_writes = async |projection: &Projection| {
        let earlier_count = node.device.get_counters().write_count;
        drop(projection.append_to(&store).await.unwrap());
        node.device.get_counters().write_count - earlier_count
    };
    writer.append_blocks(slow.get_blocks(0..2)).await.unwrap();
    assert!(count_writes(&fast).await > 0, "there is no memory");
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    writer.append_blocks(slow.get_blocks(2..3)).await.unwrap();
    assert_eq!(count_writes(&fast).await, 0);

    let remainder = slow.get_blocks(3..slow.get_stripes().end);
    writer.append_blocks(remainder).await.unwrap();
    writer.commit_if_absent(slow.digests).await.unwrap();
    slow.read_from(&store).await.unwrap();
}

#[tokio::test]
async fn failed_deletion_in_one_group_does_not_stop_the_others() {
    let mut node = SimulatedStore::new(1);
    let store = node.reopen_store().await;
    let groups = [0x1a, 0x1b].map(coravel_types::GroupId);
    let projections = groups.map(|group| Projection::generate_in(group, 1, 100, 1));
    for projection in &projections {
        projection.upload_to(&store).await.unwrap();
    }
    let (disk, path) = (node.device.open_disk(), "projections/group-001a/index");
    disk.create_directory(WorkClass::Read, path).await.unwrap();
    let segments = projections.iter().map(Projection::get_id).collect();
    store.delete_projections(segments).await.unwrap_err();
    let store = node.reopen_store().await;
    assert_eq!(projections[0].get_presence(&store).await, Presence::Damaged);
    assert_eq!(projections[1].get_presence(&store).await, Presence::Absent);
}
