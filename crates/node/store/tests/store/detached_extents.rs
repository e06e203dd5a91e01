//! Extents that another program deletes or replaces while the store has them open.

use crate::faults::{assert_readable, upload_projections};
use crate::fixture::{Fixture, Projection};
use coravel_store::{Presence, ProjectionStore, StoreError};
use coravel_types::{DiskHealth, GroupId, WorkClass};
use std::fs;
use std::path::{Path, PathBuf};

async fn create_open_extent() -> (Fixture, Vec<Projection>, PathBuf) {
    let fixture = Fixture::new().await;
    let projections = upload_projections(&fixture.store, &[20_000; 2]).await;
    fixture.store.write_checkpoint(Vec::new()).await.unwrap();
    assert_readable(&fixture.store, &projections).await;
    let path = fixture.find_stored(&projections[0]).find_file().unwrap();
    (fixture, projections, path)
}

fn replace_file(path: &Path, contents: &[u8]) {
    fs::remove_file(path).unwrap();
    fs::write(path, contents).unwrap();
}

async fn read_stripes(store: &ProjectionStore, projection: &Projection) -> Result<(), StoreError> {
    let stripes = projection.get_stripes();
    let reader = store.open_stripes(projection.header, [stripes.clone()]);
    reader.await?.read_blocks(stripes).await.map(drop)
}

#[tokio::test]
async fn verification_and_audit_notice_a_deleted_or_replaced_extent() {
    // The classes of `object verify`, of a gateway's audit and of a node's own check.
    for class in [WorkClass::Upload, WorkClass::Repair, WorkClass::Maintenance] {
        for is_replaced in [false, true] {
            let (fixture, projections, path) = create_open_extent().await;
            match is_replaced {
                true => replace_file(&path, &[1; 4096]),
                false => fs::remove_file(&path).unwrap(),
            }
            let store = fixture.store.with_class(class);
            for projection in &projections {
                let result = match class {
                    WorkClass::Maintenance => projection.read_from(&store).await,
                    _ => read_stripes(&store, projection).await,
                };
                let is_corrupt = matches!(result, Err(StoreError::Corrupt { .. }));
                assert!(is_corrupt, "class={class:?} result={result:?}");
                assert_eq!(projection.get_presence(&store).await, Presence::Damaged);
                assert!((store.take_damage_reports().segments).contains(&projection.get_id()));
            }
        }
    }
}

#[tokio::test]
async fn upload_is_not_acknowledged_in_a_replaced_extent() {
    let (fixture, mut projections, path) = create_open_extent().await;
    replace_file(&path, &fs::read(&path).unwrap());
    let projection = Projection::generate(9, 20_000, 9);
    projection.upload_to(&fixture.store).await.unwrap_err();
    projection.upload_to(&fixture.store).await.unwrap();
    projections.push(projection);
    assert_readable(&fixture.reopen_store().await.store, &projections).await;
}

#[tokio::test]
async fn erasure_overwrites_the_record_in_a_replaced_extent() {
    let (fixture, projections, path) = create_open_extent().await;
    replace_file(&path, &fs::read(&path).unwrap());
    let (segment, key_block) = (projections[0].get_id(), projections[0].get_blocks(0..1));
    let has_key_block = || {
        let contents = fs::read(&path).unwrap();
        (contents.windows(key_block.len())).any(|window| window == &key_block[..])
    };
    assert!(has_key_block());
    fixture
        .store
        .erase_projections(vec![segment])
        .await
        .unwrap();
    assert!(!has_key_block());
}

#[tokio::test]
async fn deleted_extents_of_many_groups_do_not_fail_the_disk() {
    let fixture = Fixture::new().await;
    let generate_projections = |counter| {
        (0..20).map(move |group| Projection::generate_in(GroupId(group), counter, 1000, 1))
    };
    for projection in generate_projections(0) {
        projection.upload_to(&fixture.store).await.unwrap();
        fs::remove_file(fixture.find_stored(&projection).find_file().unwrap()).unwrap();
    }
    for projection in generate_projections(1) {
        projection.upload_to(&fixture.store).await.unwrap_err();
    }
    assert_eq!(fixture.store.get_status().health, DiskHealth::Healthy);
    for projection in generate_projections(1) {
        projection.upload_to(&fixture.store).await.unwrap();
    }
}
