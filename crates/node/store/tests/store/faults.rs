//! Corrupt media, full disks and lost files, on the simulated disk.

use crate::fixture::{GROUP, Projection, SimulatedStore, read_all_files};
use coravel_disk::{DeviceTiming, Fault};
use coravel_store::{Presence, ProjectionStore, StoreError};
use coravel_types::{DiskHealth, GroupId, WorkClass};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CLASS: WorkClass = WorkClass::Read;
pub const INDEX_PATH: &str = "projections/group-001a/index";

pub async fn upload_projections(store: &ProjectionStore, sizes: &[usize]) -> Vec<Projection> {
    let mut projections = Vec::new();
    for (counter, &size) in (0..).zip(sizes) {
        let projection = Projection::generate(counter, size, counter.into());
        projection.upload_to(store).await.unwrap();
        projections.push(projection);
    }
    projections
}

pub async fn assert_readable<'a>(
    store: &ProjectionStore,
    projections: impl IntoIterator<Item = &'a Projection>,
) {
    for projection in projections {
        assert_eq!(projection.get_presence(store).await, Presence::Stored);
        projection.read_from(store).await.unwrap();
    }
}

/// Deletes the projections for whose index `is_deleted` holds, and returns the others.
async fn delete_some(
    store: &ProjectionStore,
    projections: Vec<Projection>,
    is_deleted: impl Fn(usize) -> bool,
) -> Vec<Projection> {
    let (deleted, kept): (Vec<_>, Vec<_>) = projections
        .into_iter()
        .enumerate()
        .partition(|(index, _)| is_deleted(*index));
    let segments = deleted
        .iter()
        .map(|(_, projection)| projection.get_id())
        .collect();
    let deleted_count = store.delete_projections(segments).await.unwrap();
    assert_eq!(deleted_count, deleted.len() as u64);
    kept.into_iter().map(|(_, projection)| projection).collect()
}

#[tokio::test]
async fn corrupt_block_at_any_offset_costs_one_record_in_a_rebuild_and_a_compaction() {
    let mut original = SimulatedStore::new(1);
    let store = original.reopen_store().await;
    let projections = upload_projections(&store, &[20_000; 12]).await;
    let (path, offset) = original.locate_record(&projections[5]).await;
    // The prefix, the metadata, the key stripe, and the second 4 KiB block.
    for (distance, is_unreadable) in [0, 12, 30, 70, 200, 700, 5000]
        .into_iter()
        .flat_map(|distance| [(distance, false), (distance, true)])
    {
        for has_index in [false, true] {
            store.write_checkpoint(Vec::new()).await.unwrap();
            let mut node = original.fork_store(distance);
            let position = offset + distance;
            if is_unreadable {
                node.device
                    .set_unreadable(&path, position..position + 1)
                    .unwrap();
            } else {
                node.device.corrupt_byte(&path, position).unwrap();
            }
            if !has_index {
                let disk = node.device.open_disk();
                disk.remove_file(CLASS, INDEX_PATH).await.unwrap();
            }
            let store = node.reopen_store().await;
            let mut others = projections.clone();
            let damaged = others.remove(5);
            let kept = delete_some(&store, others, |index| index % 2 == 0).await;
            store.reclaim_space().await.unwrap();
            assert_ne!(node.locate_record(&kept[0]).await.0, path, "no compaction");
            let change_count = node.device.get_change_count();
            store.reclaim_space().await.unwrap();
            assert_eq!(node.device.get_change_count(), change_count);

            assert_readable(&store, &kept).await;
            assert_ne!(damaged.get_presence(&store).await, Presence::Stored);
            assert!(store.list_damaged_groups().contains(&GROUP));
            let disk = node.device.open_disk();
            assert!(disk.get_metadata(CLASS, &path).await.is_ok());

            damaged.restore_to(&store).await.unwrap();
            // An unreadable prefix may belong to any segment, so its record stays.
            if is_unreadable && !has_index && distance < 4096 {
                store.release_quarantine(GROUP).await.unwrap();
                store.reclaim_space().await.unwrap();
                assert!(disk.get_metadata(CLASS, &path).await.is_ok());
                node.device.set_readable(&path).unwrap();
            }
            store.release_quarantine(GROUP).await.unwrap();
            store.reclaim_space().await.unwrap();
            assert!(disk.get_metadata(CLASS, &path).await.is_err());
            assert_readable(&node.reopen_store().await, kept.iter().chain([&damaged])).await;
        }
    }
}

#[tokio::test]
async fn corrupt_index_loses_nothing_before_or_after_the_start() {
    let mut original = SimulatedStore::new(2);
    let store = original.reopen_store().await;
    let mut kept = upload_projections(&store, &[20_000; 8]).await;
    for _ in 0..3 {
        kept = delete_some(&store, kept, |index| index == 1).await;
        store.reclaim_space().await.unwrap();
    }
    store.write_checkpoint(Vec::new()).await.unwrap();
    let expected: Vec<_> = kept.iter().map(Projection::get_id).collect();
    let index_size = read_all_files(&original.device).await[INDEX_PATH].len() as u64;
    let offsets = (0..index_size).step_by(4096);
    for offset in offsets.flat_map(|start| [0, 13, 40, 100].map(|distance| start + distance)) {
        for (is_running, is_unreadable) in [(false, false), (true, false), (false, true)] {
            let mut node = original.fork_store(offset);
            let mut store = node.reopen_store().await;
            assert_readable(&store, &kept).await;
            if is_unreadable {
                node.device
                    .set_unreadable(INDEX_PATH, offset..offset + 1)
                    .unwrap();
            } else {
                node.device.corrupt_byte(INDEX_PATH, offset).unwrap();
            }
            if !is_running {
                store = node.reopen_store().await;
            }
            let mut listed = store.list_segments(GROUP).await.unwrap();
            listed.sort();
            assert_eq!(listed, expected, "offset={offset}");
            store.reclaim_space().await.unwrap();
            assert_readable(&store, &kept).await;
            assert_readable(&node.reopen_store().await, &kept).await;
        }
    }
}

#[tokio::test]
async fn truncated_or_missing_extent_is_damage_at_the_next_start() {
    for is_removed in [false, true] {
        let mut node = SimulatedStore::new(3);
        let store = node.reopen_store().await;
        let projections = upload_projections(&store, &[20_000; 4]).await;
        store.write_checkpoint(Vec::new()).await.unwrap();
        let (path, offset) = node.locate_record(&projections[2]).await;
        let disk = node.device.open_disk();
        let intact_count = if is_removed {
            disk.remove_file(CLASS, &path).await.unwrap();
            0
        } else {
            let file = disk.open_file(CLASS, &path).await.unwrap();
            file.set_size(CLASS, offset + 1000).await.unwrap();
            2
        };
        let store = node.reopen_store().await;
        store.load_groups().await;
        assert_readable(&store, &projections[..intact_count]).await;
        assert!(store.list_damaged_groups().contains(&GROUP));
        for projection in &projections[intact_count..] {
            assert_ne!(projection.get_presence(&store).await, Presence::Stored);
            projection.restore_to(&store).await.unwrap();
        }
        store.reclaim_space().await.unwrap();
        assert_readable(&node.reopen_store().await, &projections).await;
    }
}

#[tokio::test]
async fn store_without_a_free_byte_starts_reads_deletes_and_frees_space() {
    for has_index in [false, true] {
        let mut node = SimulatedStore::new(4);
        let store = node.reopen_store().await;
        let projections = upload_projections(&store, &[20_000; 60]).await;
        if has_index {
            store.write_checkpoint(Vec::new()).await.unwrap();
        }
        node.device.lose_power();
        node.device.set_capacity(node.get_allocated_bytes());

        let store = node.reopen_store().await;
        assert_readable(&store, &projections).await;
        assert_eq!(store.get_status().health, DiskHealth::Full);
        let late = Projection::generate(99, 20_000, 1);
        let result = late.upload_to(&store).await;
        assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
        let kept = delete_some(&store, projections, |index| index % 3 != 0).await;
        store.reclaim_space().await.unwrap();
        late.upload_to(&store).await.unwrap();

        node.device.lose_power();
        let store = node.reopen_store().await;
        assert_readable(&store, kept.iter().chain([&late])).await;
        assert_eq!(store.list_segments(GROUP).await.unwrap().len(), 21);
    }
}

#[tokio::test]
async fn compaction_with_no_space_at_each_write_keeps_every_record_and_frees_space() {
    let mut original = SimulatedStore::new(5);
    let store = original.reopen_store().await;
    let projections = upload_projections(&store, &[20_000; 40]).await;
    let kept = delete_some(&store, projections, |index| index % 2 == 0).await;
    let allocated_bytes = original.get_allocated_bytes();
    for skipped_count in 0.. {
        let mut node = original.fork_store(skipped_count);
        let store = node.reopen_store().await;
        assert_readable(&store, &kept).await;
        node.device.inject_fault(Fault::NoSpace, skipped_count);
        drop(store.reclaim_space().await);
        if node.device.has_pending_fault() {
            assert!(skipped_count > 20, "skipped_count={skipped_count}");
            break;
        }
        assert_readable_after_restart(&mut node, &kept).await;
        assert!(node.get_allocated_bytes() < allocated_bytes * 7 / 10);
    }
}

async fn assert_readable_after_restart(node: &mut SimulatedStore, projections: &[Projection]) {
    node.device.lose_power();
    let store = node.reopen_store().await;
    assert_readable(&store, projections).await;
    store.release_quarantine(GROUP).await.unwrap();
    store.reclaim_space().await.unwrap();
    assert_readable(&store, projections).await;
}

#[tokio::test]
async fn large_writes_succeed_after_the_small_records_of_a_full_disk_are_deleted() {
    const CAPACITY: u64 = 16 << 20;
    // The small records are 15% of each extent, which is too little for a compaction, or 50%.
    for small_count in [2, 10] {
        let mut node = SimulatedStore::new(6);
        node.device.set_capacity(CAPACITY);
        let store = node.reopen_store().await;
        let is_small = |index: usize| !index.is_multiple_of(small_count + 1);
        let mut projections = Vec::new();
        for counter in 0.. {
            let size = [300_000, 20_000][usize::from(is_small(counter as usize))];
            let projection = Projection::generate(counter, size, 1);
            match projection.upload_to(&store).await {
                Err(StoreError::DiskFull) => break,
                result => result.unwrap(),
            }
            projections.push(projection);
        }
        let used_bytes = store.get_status().used_bytes;
        assert!(used_bytes > CAPACITY * 85 / 100, "used_bytes={used_bytes}");
        let mut kept = delete_some(&store, projections, is_small).await;
        store.reclaim_space().await.unwrap();
        for counter in 10_000.. {
            if store.get_status().used_bytes > used_bytes - CAPACITY / 50 {
                break;
            }
            kept.push(Projection::generate(counter, 600_000, 1));
            kept[kept.len() - 1].upload_to(&store).await.unwrap();
        }
        assert_readable_after_restart(&mut node, &kept).await;
    }
}

#[tokio::test]
async fn open_reader_follows_a_compaction_and_reports_no_damage() {
    let mut node = SimulatedStore::new(7);
    let store = node.reopen_store().await;
    let projections = upload_projections(&store, &[50_000; 6]).await;
    let (moved, deleted) = (projections[1].clone(), projections[0].clone());
    let moved_reader = store.open_projection(moved.get_id()).await.unwrap();
    let deleted_reader = store.open_projection(deleted.get_id()).await.unwrap();
    let location = node.locate_record(&moved).await;
    delete_some(&store, projections, |index| index % 2 == 0).await;
    store.reclaim_space().await.unwrap();
    assert_ne!(node.locate_record(&moved).await, location);

    let blocks = moved_reader.read_blocks(moved.get_stripes()).await.unwrap();
    assert!(blocks[..] == moved.get_blocks(moved.get_stripes())[..]);
    let result = deleted_reader.read_blocks(deleted.get_stripes()).await;
    assert!(matches!(result, Err(StoreError::NotFound)), "{result:?}");
    assert_eq!(store.get_status().corruption_count, 0);
    assert_eq!(store.take_damage_reports(), Default::default());
}

/// A hospital chooses every byte of a projection's blocks.
#[tokio::test]
async fn record_of_another_disk_inside_a_projection_is_not_adopted() {
    let mut other = SimulatedStore::new(8);
    let inner = upload_projections(&other.reopen_store().await, &[100; 2]).await;
    let (path, offset) = other.locate_record(&inner[1]).await;
    let extent = &read_all_files(&other.device).await[&path];

    let mut node = SimulatedStore::new(9);
    let store = node.reopen_store().await;
    let mut outer = Projection::generate(7, 100_000, 1);
    outer.place_bytes_in_record(offset as usize, &extent[offset as usize..]);
    outer.upload_to(&store).await.unwrap();
    let (path, _) = node.locate_record(&outer).await;
    let stored = &read_all_files(&node.device).await[&path];
    assert!(stored[offset as usize..].starts_with(&extent[offset as usize..]));
    node.device.corrupt_byte(&path, 0).unwrap();
    let store = node.reopen_store().await;
    assert_eq!(store.list_segments(GROUP).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn deletion_at_each_moment_of_a_compaction_stays_deleted() {
    let mut original = SimulatedStore::new(10);
    let store = original.reopen_store().await;
    let projections = upload_projections(&store, &[20_000; 12]).await;
    let kept = delete_some(&store, projections, |index| index % 2 == 0).await;
    for delay_ms in (0..).step_by(4) {
        let mut node = original.fork_store(delay_ms);
        let store = node.reopen_store().await;
        store.load_groups().await;
        node.device.set_timing(Some(DeviceTiming::SPINNING_DISK));
        let (started_at, delay) = (Instant::now(), Duration::from_millis(delay_ms));
        let compact = async {
            store.reclaim_space().await.unwrap();
            started_at.elapsed()
        };
        let delete = async {
            sleep(delay).await;
            delete_some(&store, kept.clone(), |index| index == 1).await
        };
        let (duration, remaining) = tokio::join!(compact, delete);
        assert_eq!(
            kept[1].get_presence(&store).await,
            Presence::Absent,
            "delay_ms={delay_ms}"
        );
        assert_readable_after_restart(&mut node, &remaining).await;
        if delay > duration {
            break;
        }
    }
}

#[tokio::test]
async fn zeroed_record_is_reported_although_the_queue_of_absences_is_full() {
    let mut node = SimulatedStore::new(11);
    let store = node.reopen_store().await;
    let zeroed = upload_projections(&store, &[100]).await.remove(0);
    let (path, _) = node.locate_record(&zeroed).await;
    let file = node.device.open_disk().open_file(CLASS, path).await;
    file.unwrap().punch_hole(CLASS, 0..4096).await.unwrap();
    for counter in 1..2000 {
        let absent = Projection::generate(counter, 100, 1);
        absent.read_from(&store).await.unwrap_err();
    }
    assert_eq!(store.take_damage_reports(), Default::default());
    zeroed.read_from(&store).await.unwrap_err();
    let mut reported = store.take_absent_segments().await;
    reported.extend(store.take_damage_reports().segments);
    assert!(reported.contains(&zeroed.get_id()));
}

#[tokio::test]
async fn store_at_its_capacity_replaces_a_damaged_record() {
    let mut node = SimulatedStore::new(12);
    let store = node.reopen_store().await;
    let projections = upload_projections(&store, &[20_000; 3]).await;
    node.config.capacity_bytes = Some(store.get_status().used_bytes);
    let (path, offset) = node.locate_record(&projections[1]).await;
    node.device.corrupt_byte(path, offset + 5000).unwrap();
    let store = node.reopen_store().await;
    assert_eq!(projections[1].get_presence(&store).await, Presence::Damaged);
    projections[1].restore_to(&store).await.unwrap();
    assert_readable(&store, &projections).await;
    let result = Projection::generate(9, 20_000, 9).restore_to(&store).await;
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
}

#[tokio::test]
async fn store_at_its_reserve_replaces_a_quarantined_record() {
    let mut node = SimulatedStore::new(12);
    let store = node.reopen_store().await;
    let projections = upload_projections(&store, &[20_000; 100]).await;
    store.write_checkpoint(Vec::new()).await.unwrap();
    let (path, offset) = node.locate_record(&projections[1]).await;
    node.device.corrupt_byte(path, offset).unwrap();
    let disk = node.device.open_disk();
    disk.remove_file(CLASS, INDEX_PATH).await.unwrap();
    node.config.reserve_bytes = 64 << 10;
    let capacity_bytes = node.get_allocated_bytes() + node.config.reserve_bytes;
    node.device.set_capacity(capacity_bytes);
    let store = node.reopen_store().await;
    assert_eq!(projections[1].get_presence(&store).await, Presence::Absent);
    let other = Projection::generate_in(GroupId(1), 9, 100, 9);
    let result = other.restore_to(&store).await;
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
    projections[1].restore_to(&store).await.unwrap();
    assert_readable(&store, &projections).await;
}

#[tokio::test]
async fn unwritable_sector_stops_neither_other_erasures_nor_compaction() {
    let mut node = SimulatedStore::new(13);
    let store = node.reopen_store().await;
    let projections = upload_projections(&store, &[20_000; 20]).await;
    let (path, _) = node.locate_record(&projections[0]).await;
    node.device.set_unwritable(&path, 0..1).unwrap();
    let kept = delete_some(&store, projections, |index| index % 2 == 0).await;
    store.reclaim_space().await.unwrap_err();
    let extent = &read_all_files(&node.device).await[&path];
    let prefixes = extent
        .chunks(4096)
        .filter(|block| block.starts_with(b"CORAVELE"));
    assert_eq!(prefixes.count(), 1);

    node.device.set_unwritable(&path, 0..0).unwrap();
    store.reclaim_space().await.unwrap();
    assert!(!read_all_files(&node.device).await.contains_key(&path));
    assert_readable_after_restart(&mut node, &kept).await;
}

#[tokio::test]
async fn write_without_space_makes_the_disk_full_despite_its_free_blocks() {
    let mut node = SimulatedStore::new(14);
    let store = node.reopen_store().await;
    upload_projections(&store, &[20_000]).await;
    node.device.inject_fault(Fault::NoSpace, 0);
    Projection::generate(9, 20_000, 9)
        .upload_to(&store)
        .await
        .unwrap_err();
    assert_eq!(store.get_status().health, DiskHealth::Full);
    node.device.inject_fault(Fault::NoSpace, 1);
    store.probe_allocation().await;
    assert_eq!(store.get_status().health, DiskHealth::Full);
    store.probe_allocation().await;
    assert_eq!(store.get_status().health, DiskHealth::Healthy);
}

#[tokio::test]
async fn disk_that_refuses_writes_has_no_space_for_repairs_until_a_probe_succeeds() {
    let mut node = SimulatedStore::new(14);
    let store = node.reopen_store().await;
    let stored = upload_projections(&store, &[20_000]).await;
    let projection = Projection::generate(9, 20_000, 9);
    node.device.inject_fault(Fault::NoSpace, 0);
    projection.upload_to(&store).await.unwrap_err();
    let result = store.check_record_space(&[projection.header]);
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
    store.check_record_space(&[stored[0].header]).unwrap();
    store.probe_allocation().await;
    store.check_record_space(&[projection.header]).unwrap();
}

#[tokio::test]
async fn read_only_file_system_opens_as_a_failed_disk_and_serves_reads() {
    let mut node = SimulatedStore::new(15);
    let projections = upload_projections(&node.reopen_store().await, &[20_000]).await;
    // The first change creates a directory that exists, for which Linux reports `EEXIST`.
    for skipped_count in 1..100 {
        node.device.inject_fault(Fault::ReadOnly, skipped_count);
    }
    let store = node.reopen_store().await;
    projections[0].read_from(&store).await.unwrap();
    assert_eq!(store.get_status().health, DiskHealth::Failed);
}
