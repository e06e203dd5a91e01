//! Gateways' uploads and reads of neighbouring small records.

use crate::fixture::{Projection, SimulatedStore};
use coravel_disk::DeviceTiming;
use coravel_store::{ProjectionStore, StoreError, StoreLimits};
use futures::{StreamExt, stream};
use std::time::Duration;

async fn store_study(count: u32) -> (SimulatedStore, ProjectionStore, Vec<Projection>) {
    let mut node = SimulatedStore::new(1);
    node.config.limits = StoreLimits::default();
    node.device.set_timing(Some(DeviceTiming::SPINNING_DISK));
    let store = node.reopen_store().await;
    let generate = |counter| Projection::generate(counter, 300_000, counter.into());
    let projections: Vec<_> = (0..count).map(generate).collect();
    for projection in &projections {
        projection.upload_to(&store).await.unwrap();
    }
    (node, store, projections)
}

async fn check_read(store: &ProjectionStore, projection: &Projection) {
    let stripes = projection.get_stripes();
    let reader = store.open_stripes(projection.header, [stripes.clone()]);
    let blocks = reader.await.unwrap().read_blocks(stripes.clone()).await;
    assert!(blocks.unwrap()[..] == projection.get_blocks(stripes)[..]);
}

#[tokio::test(start_paused = true)]
async fn uploads_that_arrive_in_succession_share_one_flush_of_a_slow_disk() {
    let (node, store, projections) = store_study(20).await;
    // Sequential appends do not show that the disk seeks.
    for projection in projections.iter().rev() {
        tokio::time::sleep(Duration::from_secs(2)).await;
        check_read(&store, projection).await;
    }
    assert!(store.is_disk_slow());
    let earlier_count = node.device.get_counters().flush_count;
    let upload = async |index: u32| {
        let projection = Projection::generate(100 + index, 300_000, index.into());
        tokio::time::sleep(Duration::from_millis(index.into())).await;
        projection.upload_to(&store).await.unwrap();
    };
    futures::future::join_all((0..20).map(upload)).await;
    assert_eq!(node.device.get_counters().flush_count - earlier_count, 1);
}

#[tokio::test(start_paused = true)]
async fn neighbors_share_requests_and_a_lone_record_is_read_by_itself() {
    let (node, store, projections) = store_study(100).await;
    for _ in 0..3 {
        check_read(&store, &projections[60]).await;
    }
    let earlier = node.device.get_counters();
    assert!(earlier.read_bytes < 400_000, "{earlier:?}");

    tokio::time::sleep(Duration::from_secs(2)).await;
    let reads = stream::iter(&projections).map(|projection| check_read(&store, projection));
    reads.buffer_unordered(32).count().await;
    let read_count = node.device.get_counters().read_count - earlier.read_count;
    assert!(read_count <= 6, "read_count={read_count}");
}

#[tokio::test(start_paused = true)]
async fn placement_run_is_read_in_any_order_without_the_records_around_it() {
    let (node, store, mut projections) = store_study(20).await;
    for counter in (1000..1050).chain(2000..2020) {
        let projection = Projection::generate(counter, 300_000, counter.into());
        projection.upload_to(&store).await.unwrap();
        projections.push(projection);
    }
    // Sequential appends do not show that the disk seeks.
    for projection in projections[..20].iter().rev() {
        tokio::time::sleep(Duration::from_secs(2)).await;
        check_read(&store, projection).await;
    }
    let run_size = store.get_status().used_bytes / 90 * 50;
    for (first_index, stride) in [(0, 1), (49, 49), (20, 7)] {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let earlier = node.device.get_counters();
        for index in 0..50 {
            check_read(
                &store,
                &projections[20 + (first_index + index * stride) % 50],
            )
            .await;
        }
        let counters = node.device.get_counters();
        assert_eq!(counters.read_count - earlier.read_count, 2);
        let read_bytes = counters.read_bytes - earlier.read_bytes;
        assert!(read_bytes <= run_size * 51 / 50, "read_bytes={read_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn shared_read_hides_neither_a_later_append_nor_a_deletion() {
    let (_node, store, projections) = store_study(20).await;
    for projection in &projections {
        check_read(&store, projection).await;
    }
    let appended = Projection::generate(99, 300_000, 99);
    appended.upload_to(&store).await.unwrap();
    check_read(&store, &appended).await;
    assert_eq!(store.get_status().corruption_count, 0);

    let deleted = &projections[3];
    store
        .delete_projections(vec![deleted.get_id()])
        .await
        .unwrap();
    let reader = store.open_stripes(deleted.header, [deleted.get_stripes()]);
    assert!(matches!(reader.await, Err(StoreError::NotFound)));
}

#[tokio::test(start_paused = true)]
async fn shared_read_hides_neither_a_repair_nor_a_compaction() {
    let (node, store, mut projections) = store_study(20).await;
    for projection in &projections {
        check_read(&store, projection).await;
    }
    // The segment ID is that of the stored copy, and the bytes are not.
    projections[4] = Projection::generate(4, 300_000, 1004);
    projections[4].restore_to(&store).await.unwrap();
    check_read(&store, &projections[4]).await;

    let (original_path, _) = node.locate_record(&projections[0]).await;
    // The gaps are below `min_hole_size`, so only a compaction reclaims them.
    let deleted = projections.chunks(4).flat_map(|chunk| &chunk[1..]);
    let deleted_ids = deleted.map(Projection::get_id).collect();
    store.delete_projections(deleted_ids).await.unwrap();
    store.reclaim_space().await.unwrap();
    for projection in projections.iter().step_by(4) {
        check_read(&store, projection).await;
    }
    assert_ne!(node.locate_record(&projections[0]).await.0, original_path);
    assert_eq!(store.get_status().corruption_count, 0);
}
