use super::*;
use coravel_protocol::head::Statement;
use coravel_types::{CatalogIncarnation, CertificateChain, CommitIndex};
use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::MetadataExt;
use tempfile::TempDir;

fn sign_value<T: Statement>(value: T) -> Signed<T> {
    let sign_payload = |_: &[u8]| Ok::<_, Infallible>(vec![0; 64].into());
    Signed::sign_value(value, CertificateChain::default(), sign_payload).unwrap()
}

fn build_epoch(counter: u64) -> LeaseEpoch {
    LeaseEpoch { counter, nonce: 0 }
}

fn build_head(epoch: u64, index: u64, placement: &[u8]) -> Head {
    Head {
        lock_digests: None,
        epoch: build_epoch(epoch),
        position: BranchPosition {
            incarnation: CatalogIncarnation(1),
            index: CommitIndex(index),
            branch: None,
        },
        placement: PlacementMap::compute_digest(placement),
        lease_ms: 60_000,
    }
}

fn store_head(store: &mut HeadStore, epoch: u64, index: u64, placement: &[u8]) -> io::Result<Head> {
    let head = build_head(epoch, index, placement);
    let update = PlacementUpdate::Whole(placement.to_vec().into());
    store.store_head(sign_value(head), Some(update))?;
    Ok(head)
}

fn create_store() -> (TempDir, HeadStore) {
    let directory = tempfile::tempdir().unwrap();
    let store = HeadStore::open(directory.path()).unwrap();
    (directory, store)
}

fn assert_stored(directory: &TempDir, head: Head, placement: &[u8]) {
    let mut store = HeadStore::open(directory.path()).unwrap();
    assert_eq!(store.get_record().get_head(), Some(head));
    assert_eq!(store.read_placement().as_deref(), Some(placement));
}

fn read_files(directory: &TempDir) -> [Vec<u8>; 4] {
    ["head.0", "head.1", "placement.0", "placement.1"]
        .map(|name| fs::read(directory.path().join(name)).unwrap())
}

#[test]
fn each_head_and_its_placement_survive_a_restart() {
    let (directory, _) = create_store();
    for (index, placement) in (1..).zip([b"a", b"a", b"b", b"c", b"c", b"a"]) {
        let mut store = HeadStore::open(directory.path()).unwrap();
        let head = store_head(&mut store, 1, index, placement).unwrap();
        assert_stored(&directory, head, placement);
    }
}

#[test]
fn head_below_the_promise_or_the_stored_head_changes_nothing() {
    let (directory, mut store) = create_store();
    let head = store_head(&mut store, 2, 10, b"a").unwrap();
    store_head(&mut store, 2, 9, b"b").unwrap();
    store_head(&mut store, 1, 11, b"b").unwrap();
    store.store_promise(sign_value(build_epoch(4))).unwrap();
    store.store_promise(sign_value(build_epoch(3))).unwrap();
    fs::remove_file(directory.path().join("head.0")).unwrap();
    let mut store = HeadStore::open(directory.path()).unwrap();
    store_head(&mut store, 3, 11, b"b").unwrap();
    assert_stored(&directory, head, b"a");
    let head = store_head(&mut store, 4, 1, b"b").unwrap();
    assert_stored(&directory, head, b"b");
}

#[test]
fn head_without_its_placement_is_not_stored() {
    let (directory, mut store) = create_store();
    let head = store_head(&mut store, 1, 1, b"a").unwrap();
    for update in [None, Some(PlacementUpdate::Whole("wrong".into()))] {
        store
            .store_head(sign_value(build_head(1, 2, b"b")), update)
            .unwrap();
        assert_eq!(store.get_record().get_head(), Some(head));
    }
    assert_stored(&directory, head, b"a");
}

#[test]
fn repeated_head_writes_no_file_and_a_later_one_writes_one() {
    let (directory, mut store) = create_store();
    store_head(&mut store, 1, 1, b"a").unwrap();
    for (index, expected_count) in [(1, 0), (2, 1), (3, 1), (3, 0)] {
        let previous_files = read_files(&directory);
        store_head(&mut store, 1, index, b"a").unwrap();
        let files = previous_files.into_iter().zip(read_files(&directory));
        let changed_count = files.filter(|(old, new)| old != new).count();
        assert_eq!(changed_count, expected_count, "index={index}");
    }
}

#[test]
fn failed_write_of_the_head_keeps_the_previous_placement() {
    let (directory, mut store) = create_store();
    let head = store_head(&mut store, 1, 1, b"a").unwrap();
    let paths = ["head.0", "head.1"].map(|name| directory.path().join(name));
    for path in &paths {
        fs::rename(path, path.with_added_extension("saved")).unwrap();
        fs::create_dir(path).unwrap();
    }
    for (index, placement) in [(2, b"b"), (3, b"c")] {
        store_head(&mut store, 1, index, placement).unwrap_err();
        assert_eq!(store.get_record().get_head(), Some(head));
    }
    for path in &paths {
        fs::remove_dir(path).unwrap();
        fs::rename(path.with_added_extension("saved"), path).unwrap();
    }
    assert_stored(&directory, head, b"a");
}

#[test]
fn corrupt_placement_is_reported_as_absent_and_replaced() {
    let (directory, mut store) = create_store();
    let head = store_head(&mut store, 1, 1, b"a").unwrap();
    for name in PLACEMENT_NAMES {
        fs::write(directory.path().join(name), "corrupt").unwrap();
    }
    assert_eq!(store.read_placement(), None);
    assert_eq!(store.get_placement_digest(), None);
    store_head(&mut store, 1, 1, b"a").unwrap();
    assert_stored(&directory, head, b"a");
}

#[test]
fn growing_placement_is_written_to_allocated_blocks() {
    let (directory, mut store) = create_store();
    let get_allocated_size =
        |name| fs::metadata(directory.path().join(name)).unwrap().blocks() * 512;
    let mut size = 40_000;
    for index in 1..6 {
        for name in PLACEMENT_NAMES {
            assert!(get_allocated_size(name) > size + 100, "size={size}");
        }
        store_head(&mut store, 1, index, &vec![1; size as usize]).unwrap();
        size = size * 19 / 10;
    }
}

#[test]
fn settled_position_belongs_to_the_epoch_of_the_stored_head() {
    let (directory, mut store) = create_store();
    let head = store_head(&mut store, 1, 1, b"a").unwrap();
    store.record_settled_head(head);
    store.record_settled_head(build_head(2, 9, b"a"));
    store_head(&mut store, 1, 2, b"a").unwrap();
    let store = HeadStore::open(directory.path()).unwrap();
    assert_eq!(store.get_settled_position(), Some(head.position));
}
