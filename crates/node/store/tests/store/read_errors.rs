//! Read errors that end, and groups that cannot be loaded.

use crate::faults::{INDEX_PATH, assert_readable, upload_projections};
use crate::fixture::{GROUP, Projection, SimulatedStore};
use coravel_store::{Presence, ProjectionStore, StoreError};
use coravel_types::{DiskHealth, GroupId};
use std::time::Duration;
use tokio::time::timeout;

/// Returns a group with an index, and the path of its only extent.
async fn create_indexed_group() -> (SimulatedStore, ProjectionStore, Vec<Projection>, String) {
    let mut node = SimulatedStore::new(1);
    let store = node.reopen_store().await;
    let projections = upload_projections(&store, &[20_000, 100, 200_000, 50_000, 20_000]).await;
    store.write_checkpoint(Vec::new()).await.unwrap();
    let (extent, _) = node.locate_record(&projections[0]).await;
    (node, store, projections, extent)
}

fn start_read_errors(node: &SimulatedStore, paths: &[&str]) {
    for path in paths {
        node.device.set_unreadable(path, 0..1 << 20).unwrap();
    }
}

fn end_read_errors(node: &SimulatedStore, paths: &[&str]) {
    for path in paths {
        node.device.set_readable(path).unwrap();
    }
}

async fn run_maintenance_for(store: &ProjectionStore, duration_s: u64) {
    drop(timeout(Duration::from_secs(duration_s), store.run_maintenance()).await);
}

/// Returns a store whose index quarantines every record of the unreadable `extent`.
async fn quarantine_extent(node: &mut SimulatedStore, extent: &str) -> ProjectionStore {
    start_read_errors(node, &[INDEX_PATH, extent]);
    let store = node.reopen_store().await;
    store.load_groups().await;
    store.write_checkpoint(Vec::new()).await.unwrap();
    end_read_errors(node, &[INDEX_PATH]);
    store
}

#[tokio::test]
async fn read_errors_during_a_listing_remove_no_record() {
    let (mut node, store, projections, extent) = create_indexed_group().await;
    start_read_errors(&node, &[INDEX_PATH, &extent]);
    store.list_segments(GROUP).await.unwrap_err();
    store.write_checkpoint(Vec::new()).await.unwrap();
    end_read_errors(&node, &[INDEX_PATH, &extent]);
    assert_readable(&store, &projections).await;
    assert_readable(&node.reopen_store().await, &projections).await;
}

#[tokio::test]
async fn device_outage_fails_a_load_and_the_next_request_repeats_it() {
    let (mut node, _, projections, extent) = create_indexed_group().await;
    let store = node.reopen_store().await;
    let paths = ["identity", INDEX_PATH, &extent];
    start_read_errors(&node, &paths);
    let result = projections[0].read_from(&store).await;
    assert!(matches!(result, Err(StoreError::Io(_))), "{result:?}");
    end_read_errors(&node, &paths);
    assert_readable(&store, &projections).await;
}

#[tokio::test(start_paused = true)]
async fn records_that_were_unreadable_in_a_recovery_are_adopted_later() {
    for restarts in [false, true] {
        let (mut node, _, projections, extent) = create_indexed_group().await;
        let mut store = quarantine_extent(&mut node, &extent).await;
        if restarts {
            store = node.reopen_store().await;
        }
        run_maintenance_for(&store, 300).await;
        let result = projections[0].read_from(&store).await;
        assert!(matches!(result, Err(StoreError::Io(_))), "{result:?}");
        end_read_errors(&node, &[&extent]);
        run_maintenance_for(&store, 70).await;
        assert_readable(&store, &projections).await;
        let result = Projection::generate(99, 100, 1).read_from(&store).await;
        assert!(matches!(result, Err(StoreError::NotFound)), "{result:?}");

        store.write_checkpoint(Vec::new()).await.unwrap();
        let store = node.reopen_store().await;
        store.release_quarantine(GROUP).await.unwrap();
        store.reclaim_space().await.unwrap();
        assert_readable(&store, &projections).await;
    }
}

#[tokio::test]
async fn end_of_a_quarantine_erases_no_intact_record() {
    let (mut node, _, mut projections, extent) = create_indexed_group().await;
    let (_, offset) = node.locate_record(&projections.remove(3)).await;
    node.device.corrupt_byte(&extent, offset).unwrap();
    let store = quarantine_extent(&mut node, &extent).await;
    for _ in 0..2 {
        store.release_quarantine(GROUP).await.unwrap();
        store.reclaim_space().await.unwrap();
        end_read_errors(&node, &[&extent]);
    }
    assert_readable(&store, &projections).await;
    node.device.lose_power();
    assert_readable(&node.reopen_store().await, &projections).await;
}

#[tokio::test]
async fn index_that_becomes_readable_again_hides_no_later_record() {
    let mut node = SimulatedStore::new(1);
    let store = node.reopen_store().await;
    let mut projections = upload_projections(&store, &[20_000; 3]).await;
    let last_segment = projections[2].get_id();
    store.erase_projections(vec![last_segment]).await.unwrap();
    start_read_errors(&node, &[INDEX_PATH]);
    let store = node.reopen_store().await;
    store.load_groups().await;
    end_read_errors(&node, &[INDEX_PATH]);
    projections[2] = Projection::generate(9, 20_000, 9);
    projections[2].upload_to(&store).await.unwrap();
    node.device.lose_power();
    assert_readable(&node.reopen_store().await, &projections).await;
}

#[tokio::test(start_paused = true)]
async fn read_error_in_a_recovery_does_not_erase_the_repaired_copy() {
    let (mut node, store, projections, extent) = create_indexed_group().await;
    node.device.corrupt_byte(&extent, 5000).unwrap();
    projections[0].read_from(&store).await.unwrap_err();
    projections[0].restore_to(&store).await.unwrap();
    let (path, offset) = node.locate_record(&projections[0]).await;
    let second_block = offset + 4096..offset + 8192;
    node.device.set_unreadable(&path, second_block).unwrap();
    let store = node.reopen_store().await;
    store.reclaim_space().await.unwrap();
    end_read_errors(&node, &[&path]);
    run_maintenance_for(&store, 70).await;
    assert_readable(&store, &projections).await;
}

#[tokio::test]
async fn verified_digest_clears_the_mark_of_a_read_error() {
    let (mut node, store, projections, extent) = create_indexed_group().await;
    let projection = &projections[0];
    start_read_errors(&node, &[&extent]);
    projection.read_from(&store).await.unwrap_err();
    end_read_errors(&node, &[&extent]);
    assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
    let reader = store.open_projection(projection.get_id()).await.unwrap();
    let descriptor = projection.get_descriptor();
    reader.verify_digest(descriptor).await.unwrap();
    assert_readable(&store, &projections).await;
    assert_readable(&node.reopen_store().await, &projections).await;
}

#[tokio::test]
async fn damage_mark_is_reported_again_after_a_restart() {
    let (mut node, store, projections, extent) = create_indexed_group().await;
    node.device.corrupt_byte(&extent, 5000).unwrap();
    projections[0].read_from(&store).await.unwrap_err();
    let store = node.reopen_store().await;
    store.load_groups().await;
    assert_eq!(store.list_damaged_groups(), [GROUP].into());
}

#[tokio::test(start_paused = true)]
async fn unloadable_group_is_reported_once_and_fails_the_disk_after_a_minute() {
    let (mut node, _, projections, _) = create_indexed_group().await;
    let store = node.reopen_store().await;
    start_read_errors(&node, &["identity", INDEX_PATH]);
    store.load_groups().await;
    assert_eq!(store.take_damage_reports().groups, [GROUP].into());

    let other = Projection::generate_in(GroupId(1), 1, 100, 1);
    other.upload_to(&store).await.unwrap();
    let headers = vec![projections[0].header, other.header];
    let presences = store.stat_projections(headers).await.unwrap();
    assert_eq!(presences, [Presence::Damaged, Presence::Stored]);
    run_maintenance_for(&store, 50).await;
    assert_eq!(store.get_status().health, DiskHealth::Healthy);
    assert_eq!(store.take_damage_reports(), Default::default());
    run_maintenance_for(&store, 70).await;
    assert_eq!(store.get_status().health, DiskHealth::Failed);
}

#[tokio::test]
async fn unreadable_checkpoint_is_discarded() {
    let (mut node, _, projections, _) = create_indexed_group().await;
    start_read_errors(&node, &["checkpoint"]);
    let store = node.reopen_store().await;
    assert_eq!(store.read_checkpoint().await.unwrap(), None);
    assert_readable(&store, &projections).await;
}

#[tokio::test]
async fn unreadable_record_is_not_absent_before_the_first_rescan() {
    let (mut node, _, projections, extent) = create_indexed_group().await;
    quarantine_extent(&mut node, &extent).await;
    let result = projections[0].read_from(&node.reopen_store().await).await;
    assert!(matches!(result, Err(StoreError::Io(_))), "{result:?}");
    end_read_errors(&node, &[&extent]);
    assert_readable(&node.reopen_store().await, &projections).await;
}

#[tokio::test(start_paused = true)]
async fn record_that_is_unreadable_for_days_is_not_erased() {
    let (mut node, _, projections, extent) = create_indexed_group().await;
    let store = quarantine_extent(&mut node, &extent).await;
    for _ in 0..3 {
        store.release_quarantine(GROUP).await.unwrap();
        store.reclaim_space().await.unwrap();
        tokio::time::sleep(Duration::from_hours(48)).await;
    }
    end_read_errors(&node, &[&extent]);
    store.release_quarantine(GROUP).await.unwrap();
    assert_readable(&store, &projections).await;
}

#[tokio::test]
async fn bad_sector_in_the_middle_of_the_index_hides_no_record() {
    for restarts in [false, true] {
        let (mut node, mut store, mut projections, _) = create_indexed_group().await;
        for counter in 10..13 {
            let projection = Projection::generate(counter, 20_000, counter.into());
            projection.upload_to(&store).await.unwrap();
            store.write_checkpoint(Vec::new()).await.unwrap();
            projections.push(projection);
        }
        node.device.set_unreadable(INDEX_PATH, 4096..4608).unwrap();
        if restarts {
            store = node.reopen_store().await;
        }
        let segments = store.list_segments(GROUP).await.unwrap();
        assert_eq!(segments.len(), projections.len());
        store.write_checkpoint(Vec::new()).await.unwrap();
        node.device.lose_power();
        assert_readable(&node.reopen_store().await, &projections).await;
    }
}

#[tokio::test]
async fn write_error_in_a_rewrite_moves_the_record_and_does_not_fail_the_disk() {
    for is_sync in [false, true] {
        let (mut node, store, projections, extent) = create_indexed_group().await;
        let projection = &projections[0];
        start_read_errors(&node, &[&extent]);
        projection.read_from(&store).await.unwrap_err();
        end_read_errors(&node, &[&extent]);
        if is_sync {
            node.device.inject_sync_failure()
        } else {
            node.device.set_unwritable(&extent, 0..512).unwrap()
        }
        let reader = store.open_projection(projection.get_id()).await.unwrap();
        let result = reader.verify_digest(projection.get_descriptor()).await;
        assert_eq!(store.get_status().health, DiskHealth::Healthy);
        result.unwrap();
        assert_eq!(projection.get_presence(&store).await, Presence::Stored);
        node.device.lose_power();
        assert_readable(&node.reopen_store().await, &projections).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failed_rewrite_and_failed_copy_keep_a_damage_mark_until_a_repair() {
    for is_sync in [false, true] {
        let (mut node, store, projections, extent) = create_indexed_group().await;
        let projection = &projections[0];
        start_read_errors(&node, &[&extent]);
        projection.read_from(&store).await.unwrap_err();
        end_read_errors(&node, &[&extent]);
        if is_sync {
            node.device.inject_sync_failure()
        } else {
            node.device.set_unwritable(&extent, 0..512).unwrap()
        }
        // The copy needs a new extent, which the full disk refuses.
        store.close_extents(GROUP);
        node.device.set_capacity(0);
        let reader = store.open_projection(projection.get_id()).await.unwrap();
        let result = reader.verify_digest(projection.get_descriptor()).await;
        assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
        assert!(!node.device.has_pending_fault());
        assert_ne!(store.get_status().health, DiskHealth::Failed);
        assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
        node.device.set_capacity(1 << 40);
        tokio::time::sleep(Duration::from_mins(1)).await;
        assert_eq!(store.get_status().health, DiskHealth::Healthy);
        assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
        projection.restore_to(&store).await.unwrap();
        assert_eq!(projection.get_presence(&store).await, Presence::Stored);
        node.device.lose_power();
        assert_readable(&node.reopen_store().await, &projections).await;
    }
}

#[tokio::test]
async fn write_error_in_the_scan_of_a_quarantine_does_not_fail_the_disk() {
    let (mut node, _, projections, extent) = create_indexed_group().await;
    quarantine_extent(&mut node, &extent).await;
    end_read_errors(&node, &[&extent]);
    node.device.set_unwritable(&extent, 0..512).unwrap();
    let store = node.reopen_store().await;
    projections[0].read_from(&store).await.unwrap();
    assert_eq!(store.get_status().health, DiskHealth::Healthy);
    assert_eq!(projections[0].get_presence(&store).await, Presence::Damaged);
    projections[0].restore_to(&store).await.unwrap();
    node.device.lose_power();
    assert_readable(&node.reopen_store().await, &projections[..1]).await;
}

#[tokio::test]
async fn read_error_before_the_rewrite_keeps_a_damage_mark() {
    let (node, store, projections, extent) = create_indexed_group().await;
    let projection = &projections[1];
    // The reader's first chunk holds the whole of this small record.
    let reader = store.open_projection(projection.get_id()).await.unwrap();
    start_read_errors(&node, &[&extent]);
    projection.read_from(&store).await.unwrap_err();
    let descriptor = projection.get_descriptor();
    reader.verify_digest(descriptor).await.unwrap_err();
    assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
    end_read_errors(&node, &[&extent]);
    reader.verify_digest(descriptor).await.unwrap();
    assert_readable(&store, &projections).await;
}
