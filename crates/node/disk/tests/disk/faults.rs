//! The simulated disk's errors and capacity.

use super::*;
use coravel_disk::Fault;
use std::io::ErrorKind;

#[tokio::test]
async fn injected_error_fails_exactly_the_selected_change() {
    for (fault, expected_code) in [(Fault::IoError, 5), (Fault::NoSpace, 28)] {
        let device = create_device(0);
        let file = create_durable_file(&device.open_disk(), "file").await;
        device.inject_fault(fault, 2);
        let mut codes = Vec::new();
        for _ in 0..4 {
            file.read_range(CLASS, 0..1).await.unwrap();
            let result = file.write_blocks(CLASS, 0, create_blocks(1, 1)).await;
            codes.push(result.err().and_then(|error| error.raw_os_error()));
        }
        assert_eq!(codes, [None, None, Some(expected_code), None]);
        assert_eq!(device.get_change_count(), 6);
    }
}

#[tokio::test]
async fn full_disk_accepts_only_writes_to_allocated_blocks() {
    let device = create_device(0);
    device.set_capacity(8 * BLOCK_SIZE);
    let disk = device.open_disk();
    let get_available = |disk: &Disk| disk.get_space().unwrap().available_bytes / BLOCK_SIZE;
    let file = create_durable_file(&disk, "file").await;
    let error = file
        .preallocate(CLASS, 0..9 * BLOCK_SIZE)
        .await
        .unwrap_err();
    assert_eq!(
        (error.kind(), get_available(&disk)),
        (ErrorKind::StorageFull, 0)
    );
    file.write_blocks(CLASS, 0, create_blocks(1, 8))
        .await
        .unwrap();
    let result = file
        .write_blocks(CLASS, 8 * BLOCK_SIZE, create_blocks(1, 1))
        .await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);
    file.punch_hole(CLASS, 0..3 * BLOCK_SIZE).await.unwrap();
    file.sync_data(CLASS).await.unwrap();
    let fork = device.fork_disk(1);
    fork.lose_power();
    disk.remove_file(CLASS, "file").await.unwrap();
    assert_eq!(get_available(&disk), 3);
    drop(file);
    assert_eq!(
        (get_available(&disk), get_available(&fork.open_disk())),
        (8, 3)
    );
}

#[tokio::test]
async fn media_faults_persist_until_the_block_is_written() {
    let device = create_device(0);
    let file = create_durable_file(&device.open_disk(), "file").await;
    file.write_blocks(CLASS, 0, create_blocks(1, 2))
        .await
        .unwrap();
    device.corrupt_byte("file", 1).unwrap();
    device.set_unreadable("file", 5000..5001).unwrap();
    file.sync_data(CLASS).await.unwrap();
    device.lose_power();
    let file = device.open_disk().open_file(CLASS, "file").await.unwrap();
    assert_eq!(*file.read_range(CLASS, 0..3).await.unwrap(), [1, 0xfe, 1]);
    file.read_range(CLASS, 0..4097).await.unwrap_err();
    file.write_blocks(CLASS, BLOCK_SIZE, create_blocks(2, 1))
        .await
        .unwrap();
    assert_eq!(*file.read_range(CLASS, 4095..4097).await.unwrap(), [1, 2]);
    device.wipe_disk();
    assert_eq!(list_names(&device.open_disk(), "").await, [""; 0]);
}
