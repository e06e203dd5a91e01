//! Directories of disk format 1.

use crate::fixture::{GROUP, Projection, SimulatedStore, get_format1_path, read_all_files};
use coravel_store::{Presence, StoreError};
use coravel_types::WorkClass;

const CLASS: WorkClass = WorkClass::Read;

fn generate_projections(count: u32) -> Vec<Projection> {
    (0..count)
        .map(|index| Projection::generate(index, 50_000, index.into()))
        .collect()
}

async fn read_identity_version(node: &SimulatedStore) -> u8 {
    read_all_files(&node.device).await["identity"][9]
}

#[tokio::test]
async fn migration_keeps_the_incarnation_and_stores_records_in_the_given_order() {
    let projections = generate_projections(6);
    let mut node = SimulatedStore::with_format1(1, &projections).await;
    let disk = node.device.open_disk();
    for name in ["temporary-0-0", "notes"] {
        disk.create_file(CLASS, format!("projections/001a/{name}"))
            .await
            .unwrap();
    }
    assert_eq!(read_identity_version(&node).await, 1);
    let store = node.reopen_store().await;
    assert_eq!(read_identity_version(&node).await, 2);
    let incarnation = store.get_disk_incarnation();
    let reader = store
        .open_projection(projections[4].get_id())
        .await
        .unwrap();

    let order = [4, 1, 3].map(|index| &projections[index]);
    let segments = order.map(Projection::get_id).to_vec();
    store.migrate_projections(GROUP, segments).await.unwrap();
    let mut locations = Vec::new();
    for projection in order {
        locations.push(node.locate_record(projection).await);
    }
    assert!(locations.is_sorted());
    reader.read_blocks(1..3).await.unwrap();
    assert_eq!(store.list_unmigrated_groups(), [GROUP]);
    assert_eq!(store.list_segments(GROUP).await.unwrap().len(), 6);

    store.finish_migration(GROUP).await.unwrap();
    assert_eq!(store.list_unmigrated_groups(), []);
    let files = read_all_files(&node.device).await.into_keys();
    let remaining: Vec<_> = files
        .filter(|path| path.starts_with("projections/001a/"))
        .collect();
    assert_eq!(remaining, ["projections/001a/notes"]);
    let store = node.reopen_store().await;
    assert_eq!(store.get_disk_incarnation(), incarnation);
    for projection in &projections {
        projection.read_from(&store).await.unwrap();
    }
}

#[tokio::test]
async fn damaged_file_stays_damaged_and_readable_and_an_unreadable_one_awaits_its_repair() {
    let projections = generate_projections(5);
    let [marked, corrupt, empty, unreadable, intact] = &projections[..] else {
        unreachable!()
    };
    let mut node = SimulatedStore::with_format1(2, &projections).await;
    let device = node.device.clone();
    device.set_mode(get_format1_path(marked), 0o1600).unwrap();
    device
        .corrupt_byte(get_format1_path(corrupt), 9000)
        .unwrap();
    device
        .set_unreadable(get_format1_path(unreadable), 0..1)
        .unwrap();
    let file = device
        .open_disk()
        .open_file(CLASS, get_format1_path(empty))
        .await;
    file.unwrap().set_size(CLASS, 0).await.unwrap();

    let store = node.reopen_store().await;
    store.finish_migration(GROUP).await.unwrap();
    assert_eq!(store.take_damage_reports().segments.len(), 4);
    assert_eq!(store.list_unmigrated_groups(), [GROUP]);
    assert_eq!(unreadable.get_presence(&store).await, Presence::Damaged);
    unreadable.restore_to(&store).await.unwrap();
    store.finish_migration(GROUP).await.unwrap();
    assert_eq!(store.list_unmigrated_groups(), []);

    // No index has been written, so the marks come from the records.
    device.lose_power();
    let store = node.reopen_store().await;
    for projection in [marked, corrupt, empty] {
        assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
    }
    for projection in [marked, unreadable, intact] {
        projection.read_from(&store).await.unwrap();
    }
    let reader = store.open_projection(corrupt.get_id()).await.unwrap();
    assert!(reader.read_blocks(0..2).await.unwrap()[..] == corrupt.get_blocks(0..2)[..]);
}

#[tokio::test]
async fn full_disk_serves_format_1_unchanged_and_migrates_within_its_reserve() {
    let projections = generate_projections(100);
    let mut node = SimulatedStore::with_format1(3, &projections).await;
    let full_size = node.get_allocated_bytes();
    node.device.set_capacity(full_size);
    let store = node.reopen_store().await;
    let result = store.finish_migration(GROUP).await;
    assert!(matches!(result, Err(StoreError::DiskFull)), "{result:?}");
    assert_eq!(read_identity_version(&node).await, 1);
    for projection in &projections {
        projection.read_from(&store).await.unwrap();
    }

    node.device.set_capacity(full_size * 21 / 20);
    store.finish_migration(GROUP).await.unwrap();
    assert_eq!(read_identity_version(&node).await, 2);
    assert_eq!(store.list_unmigrated_groups(), []);
    for projection in &projections {
        projection.read_from(&store).await.unwrap();
    }
}

#[tokio::test]
async fn extents_that_are_lost_during_a_migration_are_reported() {
    let projections = generate_projections(4);
    let mut node = SimulatedStore::with_format1(1, &projections).await;
    let store = node.reopen_store().await;
    let segments = vec![projections[0].get_id()];
    store.migrate_projections(GROUP, segments).await.unwrap();
    store.write_checkpoint(Vec::new()).await.unwrap();
    // This checkpoint precedes the load of the group.
    let store = node.reopen_store().await;
    store.write_checkpoint(Vec::new()).await.unwrap();
    store.load_groups().await;
    assert_eq!(store.list_damaged_groups(), [].into());

    let disk = node.device.open_disk();
    for path in read_all_files(&node.device).await.into_keys() {
        if path.starts_with("projections/group-") {
            disk.remove_file(CLASS, path).await.unwrap();
        }
    }
    let store = node.reopen_store().await;
    store.load_groups().await;
    assert_eq!(store.list_damaged_groups(), [GROUP].into());
}
