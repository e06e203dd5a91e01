//! The simulated time that requests take.

use super::*;
use coravel_disk::{DeviceCounters, DeviceTiming};
use std::time::Duration;
use tokio::time::Instant;

const TIMING: DeviceTiming = DeviceTiming {
    seek_time: Duration::from_millis(8),
    flush_time: Duration::from_millis(5),
    bytes_per_second: 1000 * BLOCK_SIZE,
    requests_per_second: 250,
};

#[tokio::test(start_paused = true)]
async fn requests_cost_seeks_transfer_time_and_iops() {
    let device = create_device(0);
    let file = device.open_disk().create_file(CLASS, "file").await.unwrap();
    device.set_timing(Some(TIMING));
    let start = Instant::now();
    let get_elapsed_ms = || start.elapsed().as_millis();
    file.write_blocks(CLASS, 0, create_blocks(1, 10))
        .await
        .unwrap();
    assert_eq!(get_elapsed_ms(), 8 + 10);
    file.write_blocks(CLASS, 10 * BLOCK_SIZE, create_blocks(1, 1))
        .await
        .unwrap();
    assert_eq!(get_elapsed_ms(), 18 + 4);
    file.sync_data(CLASS).await.unwrap();
    assert_eq!(get_elapsed_ms(), 22 + 5);
    tokio::try_join!(file.read_range(CLASS, 0..1), file.read_range(CLASS, 0..1)).unwrap();
    assert_eq!(get_elapsed_ms(), 27 + 9 + 9);
    let expected = DeviceCounters {
        read_count: 2,
        write_count: 2,
        flush_count: 1,
        seek_count: 3,
        read_bytes: 2 * BLOCK_SIZE,
        written_bytes: 11 * BLOCK_SIZE,
    };
    assert_eq!(device.get_counters(), expected);
}

#[tokio::test(start_paused = true)]
async fn background_transfers_run_one_after_another_and_yield_to_a_read_after_one_request() {
    const SIZE: u64 = 16 << 20;
    let device = create_device(0);
    let disk = device.open_disk();
    let file = disk.create_file(CLASS, "file").await.unwrap();
    file.set_size(CLASS, 4 * SIZE).await.unwrap();
    device.set_timing(Some(DeviceTiming::SPINNING_DISK));
    let batches =
        [0, 2, 1].map(|index| file.read_range(WorkClass::Repair, index * SIZE..(index + 1) * SIZE));
    let read = async {
        tokio::time::sleep(Duration::from_millis(30)).await;
        let start = Instant::now();
        file.read_range(WorkClass::Read, 3 * SIZE..3 * SIZE + 1)
            .await
            .unwrap();
        start.elapsed()
    };
    let (results, latency) = tokio::join!(futures::future::try_join_all(batches), read);
    assert!(
        results
            .unwrap()
            .iter()
            .all(|batch| batch.len() as u64 == SIZE)
    );
    assert!(latency <= Duration::from_millis(6 + 9), "{latency:?}");
    let counters = device.get_counters();
    assert_eq!((counters.read_count, counters.seek_count), (40, 5));

    let mut registry = prometheus_client::registry::Registry::default();
    registry.register_collector(Box::new(disk.get_metrics()));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    for expected in [
        r#"coravel_disk_requests_total{class="repair",operation="read"} 39"#,
        r#"coravel_disk_requests_total{class="upload",operation="metadata"} 2"#,
        r#"coravel_disk_bytes_total{class="read",operation="read"} 4096"#,
        "coravel_disk_background_depth 1.0",
    ] {
        assert!(
            text.lines().any(|line| line == expected),
            "{expected} is not in {text}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_read_stops_after_its_current_request() {
    let device = create_device(0);
    let file = device.open_disk().create_file(CLASS, "file").await.unwrap();
    file.set_size(CLASS, 16 << 20).await.unwrap();
    device.set_timing(Some(DeviceTiming::SPINNING_DISK));
    let read = file.read_range(WorkClass::Repair, 0..16 << 20);
    tokio::time::timeout(Duration::from_millis(1), read)
        .await
        .unwrap_err();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(device.get_counters().read_count, 1);
}
