//! Batched reads and verified records.

use crate::fixture::{Fixture, GROUP, Projection, SimulatedStore};
use coravel_disk::DeviceTiming;
use coravel_store::{Corruption, StoreError, StoreLimits};
use coravel_types::{BatchItem, GroupId, WorkClass};

#[tokio::test]
async fn batch_yields_items_in_order_with_an_error_per_item() {
    let fixture = Fixture::new().await;
    let projections = [3, 1, 4, 2].map(|counter| Projection::generate(counter, 100_000, 1));
    let absent = projections[2].get_id();
    let stored = projections
        .iter()
        .rev()
        .filter(|projection| projection.get_id() != absent);
    let records = stored.map(|projection| projection.build_record(&fixture.store).unwrap());
    let append = fixture
        .store
        .append_batch(GROUP, records.collect(), WorkClass::Repair);
    append.await.unwrap();

    let items = projections.each_ref().map(|projection| BatchItem {
        segment: projection.get_descriptor(),
        stripes: 2..5,
    });
    let mut batch = fixture.store.read_batch(&items, WorkClass::Repair, 1 << 20);
    for projection in &projections {
        match batch.open_next().await.unwrap() {
            Ok(reader) => {
                let blocks = reader.read_blocks(2..5).await.unwrap();
                assert_eq!(reader.get_header(), projection.header);
                assert!(blocks[..] == projection.get_blocks(2..5)[..]);
            }
            Err(StoreError::NotFound) => assert_eq!(projection.get_id(), absent),
            Err(error) => panic!("{error}"),
        }
    }
    assert!(batch.open_next().await.is_none());
}

#[tokio::test]
async fn only_a_whole_record_with_the_catalogs_digest_is_verified() {
    let fixture = Fixture::new().await;
    let [projection, forgery] = [1, 2].map(|seed| Projection::generate(1, 50_000, seed));
    let all = projection.get_stripes();
    for (source, stripes, digests, mask) in [
        (&forgery, all.clone(), forgery.digests, 0),
        (&forgery, all.clone(), projection.digests, 0),
        (&projection, 0..all.end - 1, projection.digests, 0),
        (&projection, all.clone(), projection.digests, 1),
    ] {
        let mut record = fixture.store.create_record(projection.header).unwrap();
        let mut blocks = source.get_blocks(stripes);
        blocks[0] ^= mask;
        record.append_blocks(&blocks).unwrap();
        let error = record.verify(&projection.get_descriptor(), digests).err();
        assert!(
            matches!(
                error,
                Some(StoreError::Corrupt {
                    cause: Corruption::Digest,
                    ..
                })
            ),
            "{error:?}"
        );
    }

    let records = vec![projection.build_record(&fixture.store).unwrap()];
    let append = fixture
        .store
        .append_batch(GroupId(0), records, WorkClass::Repair);
    assert!(matches!(
        append.await,
        Err(StoreError::InvalidArgument { .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn batch_takes_one_seek_one_sync_and_one_read_in_any_order() {
    let mut node = SimulatedStore::new(1);
    node.config.limits = StoreLimits::default();
    let store = node.reopen_store().await;
    let generate = |counter| Projection::generate(counter, 300_000, counter.into());
    generate(99).upload_to(&store).await.unwrap();
    let mut projections: Vec<_> = (0..40).map(generate).collect();
    let records = projections
        .iter()
        .map(|projection| projection.build_record(&store).unwrap());
    let earlier = node.device.get_counters();
    store
        .append_batch(GROUP, records.collect(), WorkClass::Repair)
        .await
        .unwrap();
    let counters = node.device.get_counters();
    assert!(counters.seek_count <= earlier.seek_count + 1);
    assert_eq!(counters.flush_count, earlier.flush_count + 1);

    projections.reverse();
    let items: Vec<_> = projections
        .iter()
        .map(|projection| BatchItem::from_segment(projection.get_descriptor()))
        .collect();
    for (read_ahead_size, expected_count) in [(16 << 20, 1), (1 << 20, 4), (0, 80)] {
        let earlier_count = node.device.get_counters().read_count;
        let mut batch = store.read_batch(&items, WorkClass::Read, read_ahead_size);
        for projection in &projections {
            let reader = batch.open_next().await.unwrap().unwrap();
            let blocks = reader.read_blocks(projection.get_stripes()).await.unwrap();
            assert!(blocks[..] == projection.get_blocks(projection.get_stripes())[..]);
        }
        let read_count = node.device.get_counters().read_count - earlier_count;
        assert_eq!(
            read_count, expected_count,
            "read_ahead_size={read_ahead_size}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_uploads_share_a_sync() {
    let mut node = SimulatedStore::new(1);
    node.config.limits = StoreLimits::default();
    let store = node.reopen_store().await;
    let projections: Vec<_> = (0..50)
        .map(|index| Projection::generate(index, 1000, 1))
        .collect();
    projections[0].upload_to(&store).await.unwrap();
    node.device.set_timing(Some(DeviceTiming::SPINNING_DISK));
    let earlier_count = node.device.get_counters().flush_count;
    let uploads = projections[1..]
        .iter()
        .map(|projection| projection.upload_to(&store));
    futures::future::try_join_all(uploads).await.unwrap();
    assert!(node.device.get_counters().flush_count <= earlier_count + 2);
}

#[tokio::test]
async fn unreadable_block_fails_only_its_own_stripes_of_a_batch() {
    let mut node = SimulatedStore::new(1);
    let store = node.reopen_store().await;
    let projections = [1, 2, 3].map(|counter| Projection::generate(counter, 200_000, 1));
    for projection in &projections {
        projection.upload_to(&store).await.unwrap();
    }
    let (path, offset) = node.locate_record(&projections[1]).await;
    node.device
        .set_unreadable(path, offset + 40_000..offset + 40_001)
        .unwrap();
    let items = projections
        .each_ref()
        .map(|projection| BatchItem::from_segment(projection.get_descriptor()));
    let mut batch = store.read_batch(&items, WorkClass::Repair, 1 << 20);
    for (index, projection) in projections.iter().enumerate() {
        let reader = batch.open_next().await.unwrap().unwrap();
        let result = reader.read_blocks(projection.get_stripes()).await;
        assert_eq!(result.is_err(), index == 1);
        assert!(reader.read_blocks(0..4).await.unwrap()[..] == projection.get_blocks(0..4)[..]);
    }
    assert_eq!(
        store.take_damage_reports().segments,
        [projections[1].get_id()].into()
    );
}

/// Reads two batches in turns, as a helper of two chains does. Returns the number of seeks.
async fn count_interleaved_seeks(timing: DeviceTiming, long_run_buffer_size: usize) -> u64 {
    let mut node = SimulatedStore::new(1);
    node.config.limits = StoreLimits {
        long_run_buffer_size,
        ..StoreLimits::default()
    };
    node.device.set_timing(Some(timing));
    let store = node.reopen_store().await;
    let generate = |counter| Projection::generate(counter, 4_000_000, counter.into());
    let projections: Vec<_> = (0..16).map(generate).collect();
    for projection in &projections {
        projection.upload_to(&store).await.unwrap();
    }
    let earlier_count = node.device.get_counters().seek_count;
    let read_batch = async |projections: &[Projection]| {
        let to_item =
            |projection: &Projection| BatchItem::from_segment(projection.get_descriptor());
        let items: Vec<_> = projections.iter().map(to_item).collect();
        let mut batch = store.read_batch(&items, WorkClass::Repair, 1 << 20);
        for projection in projections {
            let reader = batch.open_next().await.unwrap().unwrap();
            let blocks = reader.read_blocks(projection.get_stripes()).await.unwrap();
            assert!(blocks[..] == projection.get_blocks(projection.get_stripes())[..]);
        }
    };
    tokio::join!(read_batch(&projections[8..]), read_batch(&projections[..8]));
    node.device.get_counters().seek_count - earlier_count
}

#[tokio::test(start_paused = true)]
async fn only_a_slow_disk_with_free_memory_reads_a_batch_as_one_run() {
    let fast_disk = DeviceTiming {
        bytes_per_second: 2_000_000_000,
        ..DeviceTiming::SATA_SSD
    };
    let spinning_disk = DeviceTiming::SPINNING_DISK;
    assert_eq!(count_interleaved_seeks(spinning_disk, 32 << 20).await, 2);
    assert!(count_interleaved_seeks(spinning_disk, 0).await >= 16);
    assert!(count_interleaved_seeks(fast_disk, 32 << 20).await >= 16);
}
