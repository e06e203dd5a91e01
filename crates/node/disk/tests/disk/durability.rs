//! What survives a crash or a power loss of the simulated disk.

use super::*;
use std::collections::BTreeSet;

const SEED_COUNT: u64 = 300;

/// Returns the value of each 512-byte sector of `path`, which must be uniform.
async fn read_sectors(disk: &Disk, path: &str) -> Vec<u8> {
    let contents = read_contents(disk, path).await;
    let sectors = contents.chunks(512).map(|sector| {
        assert!(sector.iter().all(|byte| *byte == sector[0]));
        sector[0]
    });
    sectors.collect()
}

async fn restart_after_power_loss(device: &SimulatedDisk) -> Disk {
    device.lose_power();
    device.open_disk()
}

#[tokio::test]
async fn power_loss_keeps_synced_writes_and_drops_reorders_and_tears_the_others() {
    let device = create_device(0);
    let file = create_durable_file(&device.open_disk(), "file").await;
    file.write_blocks(CLASS, 0, create_blocks(1, 3))
        .await
        .unwrap();
    file.sync_data(CLASS).await.unwrap();
    for index in 1..3 {
        file.write_blocks(CLASS, index * BLOCK_SIZE, create_blocks(2, 1))
            .await
            .unwrap();
    }
    let mut outcomes = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let fork = device.fork_disk(seed);
        let sectors = read_sectors(&restart_after_power_loss(&fork).await, "file").await;
        assert_eq!(sectors[..8], [1; 8]);
        assert!(sectors.len() == 24 && sectors.iter().all(|value| [1, 2].contains(value)));
        for disk in [&fork, &device.fork_disk(seed)] {
            assert_eq!(
                read_sectors(&restart_after_power_loss(disk).await, "file").await,
                sectors
            );
        }
        let count_new = |block: &[u8]| block.iter().filter(|value| **value == 2).count();
        outcomes.insert((count_new(&sectors[8..16]), count_new(&sectors[16..])));
    }
    for expected in [(0, 0), (8, 0), (0, 8), (8, 8), (7, 8)] {
        assert!(
            outcomes.contains(&expected),
            "{expected:?} is not in {outcomes:?}"
        );
    }
}

#[tokio::test]
async fn process_crash_keeps_changes_readable_but_unsynced() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let device = create_device(seed);
        let file = create_durable_file(&device.open_disk(), "file").await;
        file.write_blocks(CLASS, 0, create_blocks(1, 1))
            .await
            .unwrap();
        device.crash_process();
        file.sync_data(CLASS).await.unwrap_err();
        assert_eq!(read_sectors(&device.open_disk(), "file").await, [1; 8]);
        outcomes.insert(read_sectors(&restart_after_power_loss(&device).await, "file").await);
    }
    assert!(outcomes.contains(&vec![]) && outcomes.contains(&vec![1; 8]));
}

#[tokio::test]
async fn unsynced_names_survive_independently_and_a_rename_is_atomic() {
    let device = create_device(0);
    let disk = device.open_disk();
    create_durable_file(&disk, "old").await;
    disk.create_file(CLASS, "a")
        .await
        .unwrap()
        .sync_data(CLASS)
        .await
        .unwrap();
    disk.rename(CLASS, "a", "b").await.unwrap();
    disk.remove_file(CLASS, "old").await.unwrap();
    let mut outcomes = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let disk = restart_after_power_loss(&device.fork_disk(seed)).await;
        outcomes.insert(list_names(&disk, "").await.join(" "));
    }
    assert_eq!(
        Vec::from_iter(outcomes),
        ["", "a", "a old", "b", "b old", "old"]
    );
}

#[tokio::test]
async fn directory_sync_covers_neither_its_own_name_nor_file_contents() {
    let device = create_device(0);
    let disk = device.open_disk();
    disk.create_directory(CLASS, "directory").await.unwrap();
    let file = disk.create_file(CLASS, "directory/file").await.unwrap();
    file.write_blocks(CLASS, 0, create_blocks(1, 1))
        .await
        .unwrap();
    disk.sync_directory(CLASS, "directory").await.unwrap();
    let mut sizes = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let disk = restart_after_power_loss(&device.fork_disk(seed)).await;
        if list_names(&disk, "").await.is_empty() {
            sizes.insert(None);
        } else {
            sizes.insert(Some(read_contents(&disk, "directory/file").await.len()));
        }
    }
    assert_eq!(Vec::from_iter(sizes), [None, Some(0), Some(4096)]);
}

#[tokio::test]
async fn synced_rename_between_directories_leaves_one_name() {
    for seed in 0..SEED_COUNT {
        let device = create_device(seed);
        let disk = device.open_disk();
        disk.create_directory(CLASS, "directory").await.unwrap();
        disk.sync_directory(CLASS, "").await.unwrap();
        disk.create_file(CLASS, "file").await.unwrap();
        disk.rename(CLASS, "file", "directory/file").await.unwrap();
        disk.sync_directory(CLASS, "directory").await.unwrap();
        let disk = restart_after_power_loss(&device).await;
        assert_eq!(list_names(&disk, "").await, ["directory"]);
        assert_eq!(list_names(&disk, "directory").await, ["file"]);
    }
}

#[tokio::test]
async fn second_sync_does_not_save_what_a_failed_sync_lost() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let device = create_device(seed);
        let file = create_durable_file(&device.open_disk(), "file").await;
        device.inject_sync_failure();
        file.write_blocks(CLASS, 0, create_blocks(1, 1))
            .await
            .unwrap();
        file.sync_data(CLASS).await.unwrap_err();
        file.sync_data(CLASS).await.unwrap();
        assert_eq!(read_sectors(&device.open_disk(), "file").await, [1; 8]);
        outcomes.insert(read_sectors(&restart_after_power_loss(&device).await, "file").await);
    }
    assert!(outcomes.contains(&vec![]) && outcomes.contains(&vec![1; 8]));
}

/// Crashes `replace_file` at each of its steps, and returns whether the file always held the new
/// contents, or the old ones after an error.
async fn is_replacement_atomic(ignores_syncs: bool) -> bool {
    let original = create_device(0);
    original
        .open_disk()
        .replace_file(CLASS, "file", b"old")
        .await
        .unwrap();
    original.set_ignoring_syncs(ignores_syncs);
    for seed in 0..SEED_COUNT {
        let device = original.fork_disk(seed);
        device.inject_fault(coravel_disk::Fault::Crash, seed % 8);
        let result = device.open_disk().replace_file(CLASS, "file", b"new").await;
        assert_eq!(result.is_ok(), device.has_pending_fault());
        let contents = read_contents(&restart_after_power_loss(&device).await, "file").await;
        if contents != b"new" && (contents != b"old" || result.is_ok()) {
            return false;
        }
    }
    true
}

#[tokio::test]
async fn replace_file_is_atomic_only_if_syncs_work() {
    assert!(is_replacement_atomic(false).await);
    assert!(!is_replacement_atomic(true).await);
}
