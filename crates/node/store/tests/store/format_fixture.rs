//! A frozen directory of disk format 2. Every later release must read it.

use crate::fixture::{GROUP, Projection, SimulatedStore, read_all_files};
use coravel_store::Presence::{Absent, Damaged, Stored};
use coravel_types::{SegmentDescriptor, WorkClass};
use std::fs;
use std::path::Path;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-2");
const GROUP_DIRECTORY: &str = "projections/group-001a";

fn generate_projections() -> [Projection; 5] {
    [0, 1, 2, 3, 4].map(|counter| Projection::generate(counter, 100, counter.into()))
}

#[tokio::test]
async fn frozen_directory_is_read() {
    let mut node = SimulatedStore::new(1);
    let (disk, class) = (node.device.open_disk(), WorkClass::Read);
    for path in ["projections", GROUP_DIRECTORY] {
        disk.create_directory(class, path).await.unwrap();
    }
    let entries = fs::read_dir(Path::new(DIRECTORY).join(GROUP_DIRECTORY)).unwrap();
    let paths = entries.map(|entry| Path::new(GROUP_DIRECTORY).join(entry.unwrap().file_name()));
    for path in paths.chain(["identity".into()]) {
        let bytes = fs::read(Path::new(DIRECTORY).join(&path)).unwrap();
        disk.replace_file(class, path, &bytes).await.unwrap();
    }
    let store = node.reopen_store().await;
    let headers = generate_projections().map(|projection| projection.header);
    let presences = store.stat_projections(headers.to_vec()).await.unwrap();
    assert_eq!(presences, [Stored, Absent, Absent, Damaged, Stored]);
    assert_eq!(store.list_segments(GROUP).await.unwrap().len(), 3);
    let reports = store.take_damage_reports();
    assert_eq!(reports.segments, [headers[3].segment].into());
    assert_eq!(reports.groups, [].into());
    for header in [headers[0], headers[4]] {
        let reader = store.open_projection(header.segment).await.unwrap();
        let descriptor = SegmentDescriptor {
            id: header.segment,
            geometry: header.geometry,
            digest_root: reader.get_digests().compute_root(),
        };
        reader.verify_digest(descriptor).await.unwrap();
    }
}

/// It has an indexed, an erased, a deleted, a damaged and an unindexed record.
#[tokio::test]
#[ignore = "wrote the fixture, which never changes"]
async fn write_fixture() {
    assert!(!Path::new(DIRECTORY).exists(), "{DIRECTORY} exists");
    let mut node = SimulatedStore::new(1);
    let store = node.reopen_store().await;
    let [indexed, erased, deleted, damaged, unindexed] = generate_projections();
    for projection in [&indexed, &erased, &deleted, &damaged] {
        projection.upload_to(&store).await.unwrap();
    }
    store
        .erase_projections(vec![erased.get_id()])
        .await
        .unwrap();
    store
        .delete_projections(vec![deleted.get_id()])
        .await
        .unwrap();
    let (path, offset) = node.locate_record(&damaged).await;
    node.device.corrupt_byte(path, offset + 1000).unwrap();
    damaged.read_from(&store).await.unwrap_err();
    unindexed.upload_to(&store).await.unwrap();
    fs::create_dir_all(Path::new(DIRECTORY).join(GROUP_DIRECTORY)).unwrap();
    for (path, bytes) in read_all_files(&node.device).await {
        fs::write(Path::new(DIRECTORY).join(path), bytes).unwrap();
    }
}
