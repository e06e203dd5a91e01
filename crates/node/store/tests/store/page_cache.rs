//! Reads from the page cache, and the reads that must not use it.

use crate::fixture::{Fixture, Projection, SimulatedStore};
use coravel_store::{Blocks, Presence, ProjectionStore, StoreError, StoreLimits};
use coravel_types::{BatchItem, WorkClass};

const BLOCK_OFFSET: u64 = 30_000;

async fn store_projection() -> (SimulatedStore, ProjectionStore, Projection) {
    let mut node = SimulatedStore::new(1);
    node.config.limits = StoreLimits::default();
    node.device.enable_page_cache();
    let (store, projection) = (
        node.reopen_store().await,
        Projection::generate(1, 300_000, 1),
    );
    projection.upload_to(&store).await.unwrap();
    (node, store, projection)
}

async fn store_cached_projection() -> (SimulatedStore, ProjectionStore, Projection) {
    let (node, store, projection) = store_projection().await;
    for is_expected_in_cache in [false, true] {
        assert_eq!(
            read_stripes(&store, &projection).await.unwrap(),
            is_expected_in_cache
        );
    }
    (node, store, projection)
}

/// Checks the bytes, and returns whether they came from the page cache.
async fn read_stripes(
    store: &ProjectionStore,
    projection: &Projection,
) -> Result<bool, StoreError> {
    let stripes = projection.get_stripes();
    let reader = store.open_stripes(projection.header, [stripes.clone()]);
    let blocks = reader.await?.read_blocks(stripes.clone()).await?;
    assert!(blocks[..] == projection.get_blocks(stripes)[..]);
    Ok(matches!(blocks, Blocks::Owned(_)))
}

/// Reads as a helper does. Returns whether the blocks came from the page cache.
async fn read_batch(store: &ProjectionStore, projection: &Projection, class: WorkClass) -> bool {
    let stripes = projection.get_stripes();
    let items = [BatchItem {
        segment: projection.get_descriptor(),
        stripes: 0..stripes.end as u16,
    }];
    let mut batch = store.read_batch(&items, class, 1 << 20);
    let reader = batch.open_next().await.unwrap().unwrap();
    reader
        .load_unverified_blocks(stripes.clone())
        .await
        .unwrap();
    let blocks = reader.read_blocks(stripes.clone()).await.unwrap();
    assert!(blocks[..] == projection.get_blocks(stripes)[..]);
    matches!(blocks, Blocks::Owned(_))
}

#[tokio::test]
async fn second_read_loads_the_cache_with_one_request_and_later_ones_need_none() {
    let (node, store, projection) = store_projection().await;
    let first_count = node.device.get_counters().read_count;
    for expected_count in [1, 2, 2, 2] {
        read_stripes(&store, &projection).await.unwrap();
        assert_eq!(
            node.device.get_counters().read_count - first_count,
            expected_count
        );
    }
    assert!(read_batch(&store, &projection, WorkClass::Repair).await);
    assert_eq!(node.device.get_counters().read_count - first_count, 2);
}

#[tokio::test]
async fn background_reads_do_not_fill_the_cache() {
    let (_node, store, projection) = store_projection().await;
    for class in [WorkClass::Repair, WorkClass::Maintenance].repeat(3) {
        assert!(!read_batch(&store, &projection, class).await);
        assert!(
            !read_stripes(&store.with_class(class), &projection)
                .await
                .unwrap()
        );
    }
    assert!(!read_stripes(&store, &projection).await.unwrap());
}

#[tokio::test]
async fn scrub_and_audit_find_damage_below_the_cache() {
    let (node, store, projection) = store_cached_projection().await;
    assert!(!read_batch(&store, &projection, WorkClass::Maintenance).await);
    let (path, offset) = node.locate_record(&projection).await;
    node.device
        .corrupt_byte(path, offset + BLOCK_OFFSET)
        .unwrap();
    assert!(read_stripes(&store, &projection).await.unwrap());

    // An audit arrives on a background connection, whose class is that of repairs.
    let audit = read_stripes(&store.with_class(WorkClass::Repair), &projection).await;
    assert!(matches!(audit, Err(StoreError::Corrupt { .. })));
    let reader = store.open_projection(projection.get_id()).await.unwrap();
    let verification = reader.verify_digest(projection.get_descriptor()).await;
    assert!(matches!(verification, Err(StoreError::Corrupt { .. })));
    assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
}

#[tokio::test]
async fn wrong_cached_bytes_are_evicted_and_are_no_damage() {
    // The record's prefix, the metadata and a block.
    for record_offset in [20, 100, BLOCK_OFFSET] {
        let (node, store, projection) = store_cached_projection().await;
        let (path, offset) = node.locate_record(&projection).await;
        node.device
            .corrupt_cached_byte(path, offset + record_offset)
            .unwrap();
        assert!(!read_stripes(&store, &projection).await.unwrap());
        assert!(read_stripes(&store, &projection).await.unwrap());
        assert_eq!(store.get_status().corruption_count, 0);
        assert_eq!(projection.get_presence(&store).await, Presence::Stored);
    }
}

#[tokio::test]
async fn read_error_during_a_load_is_damage() {
    let (node, store, projection) = store_projection().await;
    read_stripes(&store, &projection).await.unwrap();
    let (path, offset) = node.locate_record(&projection).await;
    let range = offset + BLOCK_OFFSET..offset + BLOCK_OFFSET + 1;
    node.device.set_unreadable(path, range).unwrap();
    read_stripes(&store, &projection).await.unwrap_err();
    assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
}

#[tokio::test]
async fn reader_continues_from_the_disk_after_an_eviction() {
    let (node, store, projection) = store_cached_projection().await;
    let (path, _) = node.locate_record(&projection).await;
    let reader = store.open_stripes(projection.header, [projection.get_stripes()]);
    let reader = reader.await.unwrap();
    let (disk, class) = (node.device.open_disk(), WorkClass::Read);
    let file = disk.open_file(class, path).await.unwrap();
    file.evict_from_cache(class, 0..1 << 20).await.unwrap();
    let first_count = node.device.get_counters().read_count;
    for stripe in projection.get_stripes() {
        let blocks = reader.read_blocks(stripe..stripe + 1).await.unwrap();
        assert!(blocks[..] == projection.get_blocks(stripe..stripe + 1)[..]);
    }
    assert_eq!(node.device.get_counters().read_count - first_count, 1);
}

#[tokio::test]
async fn cache_of_a_real_disk_hides_neither_a_repair_nor_a_deletion() {
    for Fixture {
        store,
        directory: _directory,
        ..
    } in Fixture::create_on_disk_and_tmpfs().await
    {
        for seed in [1, 2] {
            let projection = Projection::generate(1, 3_000_000, seed);
            projection.restore_to(&store).await.unwrap();
            read_stripes(&store, &projection).await.unwrap();
            assert!(read_stripes(&store, &projection).await.unwrap());
            assert!(read_batch(&store, &projection, WorkClass::Repair).await);
        }
        let projection = Projection::generate(1, 3_000_000, 2);
        store
            .delete_projections(vec![projection.get_id()])
            .await
            .unwrap();
        let result = read_stripes(&store, &projection).await;
        assert!(matches!(result, Err(StoreError::NotFound)));
    }
}
