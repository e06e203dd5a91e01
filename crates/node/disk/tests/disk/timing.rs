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
