//! What a node checks before it confirms an erasure.

use crate::fixture::{Projection, SimulatedStore, read_all_files};
use coravel_store::{ErasureObstacle, Presence};

async fn has_key_stripe(simulated: &SimulatedStore, projection: &Projection) -> bool {
    let blocks = projection.get_blocks(0..1);
    let files = read_all_files(&simulated.device).await;
    files.values().any(|bytes| {
        bytes
            .windows(blocks.len())
            .any(|window| window == &blocks[..])
    })
}

#[tokio::test]
async fn confirmation_deletes_nothing_and_overwrites_what_is_deleted() {
    let mut simulated = SimulatedStore::new(1);
    let store = simulated.reopen_store().await;
    let [erased, kept] =
        [1, 2].map(|counter| Projection::generate(counter, 20_000, counter.into()));
    for projection in [&erased, &kept] {
        projection.upload_to(&store).await.unwrap();
    }
    let segments = [erased.get_id()];
    let obstacle = store.confirm_erasure(&segments).await.unwrap();
    assert_eq!(obstacle, Some(ErasureObstacle::Stored(erased.get_id())));
    store.delete_projections(segments.to_vec()).await.unwrap();
    assert!(has_key_stripe(&simulated, &erased).await);
    assert_eq!(store.confirm_erasure(&segments).await.unwrap(), None);
    assert!(!has_key_stripe(&simulated, &erased).await);
    kept.read_from(&store).await.unwrap();
}

#[tokio::test]
async fn write_in_progress_stores_no_refused_segment() {
    let mut simulated = SimulatedStore::new(1);
    let store = simulated.reopen_store().await;
    let [erased, kept] =
        [1, 2].map(|counter| Projection::generate(counter, 20_000, counter.into()));
    let writer = erased.append_to(&store).await.unwrap();
    let records =
        Vec::from([&erased, &kept].map(|projection| projection.build_record(&store).unwrap()));
    store.refuse_segments(&[erased.get_id()]);
    writer.commit_if_absent(erased.digests).await.unwrap_err();
    let class = coravel_types::WorkClass::Repair;
    store
        .append_batch(kept.get_id().group, records, class)
        .await
        .unwrap();
    assert_eq!(erased.get_presence(&store).await, Presence::Absent);
    assert!(!has_key_stripe(&simulated, &erased).await);
    kept.read_from(&store).await.unwrap();
    assert!(
        store
            .take_absent_segments()
            .await
            .contains(&erased.get_id())
    );
}
