//! The lock, the identity file and the checkpoint.

use crate::faults::assert_readable;
use crate::fixture::{Fixture, Projection, SimulatedStore, read_all_files};
use coravel_store::{Presence, ProjectionStore, StoreConfig};
use coravel_types::{DiskHealth, WorkClass};
use std::fs;

async fn assert_refused(config: &StoreConfig, expected_cause: &str) {
    let message = ProjectionStore::open(config)
        .await
        .err()
        .unwrap()
        .to_string();
    assert!(message.contains(expected_cause), "{message}");
}

#[tokio::test]
async fn locked_foreign_or_unidentified_directory_is_refused() {
    let Fixture {
        config,
        store,
        directory: _directory,
    } = Fixture::new().await;
    Projection::generate(1, 0, 1)
        .upload_to(&store)
        .await
        .unwrap();
    assert_refused(&config, "another process has locked it").await;
    store.close().await;
    drop(store);

    let (mut other_node, mut other_cluster) = (config.clone(), config.clone());
    other_node.node.index += 1;
    other_cluster.cluster.0[0] += 1;
    assert_refused(&other_node, "belongs to node 4.1").await;
    assert_refused(&other_cluster, "belongs to node 4.1").await;
    fs::write(config.data_dir.join("identity"), [0; 40]).unwrap();
    assert_refused(&config, "corrupt").await;
    fs::remove_file(config.data_dir.join("identity")).unwrap();
    assert_refused(&config, "no file identity").await;
}

#[tokio::test]
async fn deleted_directory_fails_the_disk_and_gets_a_new_incarnation() {
    let fixture = Fixture::new().await;
    let incarnation = fixture.store.get_disk_incarnation();
    let fixture = fixture.reopen_store().await;
    assert_eq!(fixture.store.get_disk_incarnation(), incarnation);
    fixture.store.probe_write().await.unwrap();
    // The next upload finds the extent open.
    Projection::generate(2, 0, 1)
        .upload_to(&fixture.store)
        .await
        .unwrap();

    fs::remove_dir_all(&fixture.config.data_dir).unwrap();
    Projection::generate(1, 0, 1)
        .upload_to(&fixture.store)
        .await
        .unwrap_err();
    fixture.store.check_data_directory().await.unwrap_err();
    assert_eq!(fixture.store.get_status().health, DiskHealth::Failed);
    assert_ne!(
        fixture.reopen_store().await.store.get_disk_incarnation(),
        incarnation
    );
}

#[tokio::test]
async fn checkpoint_survives_a_restart_and_shows_a_copy() {
    let fixture = Fixture::new().await;
    assert_eq!(fixture.store.read_checkpoint().await.unwrap(), None);
    fixture.store.write_checkpoint(vec![1, 2]).await.unwrap();
    let fixture = fixture.reopen_store().await;
    let checkpoint = fixture.store.read_checkpoint().await.unwrap().unwrap();
    assert_eq!(
        (checkpoint.payload, checkpoint.is_copy),
        (vec![1, 2], false)
    );

    let path = fixture.config.data_dir.join("checkpoint");
    let copy_path = fixture.directory.path().join("copy");
    fs::copy(&path, &copy_path).unwrap();
    fs::rename(&copy_path, &path).unwrap();
    assert!(
        fixture
            .store
            .read_checkpoint()
            .await
            .unwrap()
            .unwrap()
            .is_copy
    );
    fs::write(&path, []).unwrap();
    assert_eq!(fixture.store.read_checkpoint().await.unwrap(), None);
}

#[tokio::test]
async fn copy_is_still_checked_after_a_checkpoint_and_a_restart() {
    let fixture = Fixture::new().await;
    let projection = Projection::generate(1, 50_000, 1);
    projection.upload_to(&fixture.store).await.unwrap();
    fixture.store.write_checkpoint(Vec::new()).await.unwrap();
    let [path, copy_path] = ["checkpoint", "copy"].map(|name| fixture.config.data_dir.join(name));
    fs::copy(&path, &copy_path).unwrap();
    fs::rename(&copy_path, &path).unwrap();
    fixture.find_stored(&projection).remove().unwrap();

    let fixture = fixture.reopen_store().await;
    fixture.store.write_checkpoint(Vec::new()).await.unwrap();
    let fixture = fixture.reopen_store().await;
    let store = &fixture.store;
    assert_ne!(projection.get_presence(store).await, Presence::Stored);
    store.finish_copy_check();
    store.write_checkpoint(Vec::new()).await.unwrap();
    assert!(!store.read_checkpoint().await.unwrap().unwrap().is_copy);
}

#[tokio::test]
async fn unsynced_copy_is_durable_once_its_projections_count_as_stored() {
    let projections = [0, 1].map(|counter| Projection::generate(counter, 200_000, 1));
    let later = [2, 3, 4, 5, 6, 7].map(|counter| Projection::generate(counter, 200_000, 1));
    let mut original = SimulatedStore::with_format1(1, &projections).await;
    let store = original.reopen_store().await;
    for projection in &later {
        projection.upload_to(&store).await.unwrap();
    }
    store.write_checkpoint(Vec::new()).await.unwrap();
    for seed in 2..12 {
        let mut copy = SimulatedStore::new(seed);
        let (disk, class) = (copy.device.open_disk(), WorkClass::Read);
        for path in ["projections", "projections/001a", "projections/group-001a"] {
            disk.create_directory(class, path).await.unwrap();
        }
        for (path, bytes) in read_all_files(&original.device).await {
            let file = disk.create_file(class, path).await.unwrap();
            file.write_contents(class, &bytes).await.unwrap();
        }
        for _ in 0..2 {
            assert_readable(&copy.reopen_store().await, projections.iter().chain(&later)).await;
            copy.device.lose_power();
        }
    }
}
