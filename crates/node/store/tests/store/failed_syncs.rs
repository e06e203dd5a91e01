//! Restarts without a reboot after a failed sync, whose changes stay readable and are not durable.

use crate::fixture::{Projection, SimulatedStore};
use coravel_disk::Fault;
use coravel_store::{Presence, StoreError};

#[tokio::test]
async fn record_that_counts_as_stored_after_a_failed_sync_survives_a_power_loss() {
    let projections = [0, 1, 2].map(|counter| Projection::generate(counter, 50_000, 1));
    // Consecutive errors also fail the index write that follows a failed commit.
    for (seed, skipped_count) in (0..20).flat_map(|seed| (0..20).map(move |count| (seed, count))) {
        let mut node = SimulatedStore::new(seed);
        let store = node.reopen_store().await;
        store.bind_slot(projections[0].header.slot).await.unwrap();
        for distance in 0..4 {
            node.device
                .inject_fault(Fault::IoError, skipped_count + distance);
        }
        for projection in &projections[..2] {
            drop(projection.upload_to(&store).await);
        }
        store.close().await;
        node.device.clear_faults();

        let store = node.reopen_store().await;
        projections[2].upload_to(&store).await.unwrap();
        let mut stored = Vec::new();
        for projection in &projections {
            if projection.get_presence(&store).await == Presence::Stored {
                stored.push(projection);
            }
        }
        node.device.lose_power();
        let store = node.reopen_store().await;
        for projection in stored {
            let result = projection.read_from(&store).await;
            assert!(
                result.is_ok(),
                "seed={seed}, skipped_count={skipped_count}: {result:?}"
            );
        }
    }
}

#[tokio::test]
async fn full_copy_on_write_disk_counts_no_record_as_stored_until_it_is_rewritten() {
    let [kept, deleted] = [0, 1].map(|counter| Projection::generate(counter, 50_000, 1));
    let mut node = SimulatedStore::new(1);
    let store = node.reopen_store().await;
    for projection in [&kept, &deleted] {
        projection.upload_to(&store).await.unwrap();
    }
    node.device.set_copy_on_write(true);
    node.device.set_capacity(node.get_allocated_bytes());
    let store = node.reopen_store().await;
    kept.read_from(&store).await.unwrap();
    let reader = store.open_projection(kept.get_id()).await.unwrap();
    let result = reader.verify_digest(kept.get_descriptor()).await;
    assert_eq!(kept.get_presence(&store).await, Presence::Damaged);
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
    let deleted_count = store.delete_projections(vec![deleted.get_id()]).await;
    assert_eq!(deleted_count.unwrap(), 1);

    node.device.set_capacity(1 << 40);
    reader.verify_digest(kept.get_descriptor()).await.unwrap();
    assert_eq!(kept.get_presence(&store).await, Presence::Stored);
}
