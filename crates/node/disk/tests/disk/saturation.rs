//! What each class gets of a simulated device that others saturate.

use super::*;
use WorkClass::{PriorityRepair, Read, Upload};
use coravel_disk::{DeviceCounters, DeviceTiming};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const PROJECTION_SIZE: u64 = 4 << 20;
const BATCH_SIZE: u64 = 16 << 20;
const RUN_TIME: Duration = Duration::from_secs(10);
/// 150 requests a second at any size.
const IOPS_LIMITED_VOLUME: DeviceTiming = DeviceTiming {
    seek_time: Duration::ZERO,
    flush_time: Duration::ZERO,
    bytes_per_second: 1_000_000_000,
    requests_per_second: 150,
};

/// Closed loops of requests, each on its own file.
struct Load {
    device: SimulatedDisk,
    disks: Vec<Disk>,
    tasks: JoinSet<()>,
}

impl Load {
    /// Each of `node_count` nodes has its own scheduler.
    fn new(timing: DeviceTiming, node_count: usize) -> Self {
        let device = create_device(0);
        device.set_timing(Some(timing));
        Self {
            disks: (0..node_count).map(|_| device.open_disk()).collect(),
            device,
            tasks: JoinSet::new(),
        }
    }

    fn start_readers(&mut self, class: WorkClass, count_per_node: usize, size: u64) {
        for disk in self.repeat_disks(count_per_node) {
            let name = format!("{}", self.tasks.len());
            self.tasks.spawn(async move {
                let file = create_sparse_file(&disk, &name, size).await;
                loop {
                    file.read_range(class, 0..size).await.unwrap();
                }
            });
        }
    }

    fn start_writers(&mut self, class: WorkClass, count_per_node: usize, size: u64) {
        let parts = create_blocks(0, size / BLOCK_SIZE);
        for disk in self.repeat_disks(count_per_node) {
            let (name, parts) = (format!("{}", self.tasks.len()), parts.clone());
            self.tasks.spawn(async move {
                let file = create_sparse_file(&disk, &name, size).await;
                loop {
                    let commit = file.commit_blocks(class, 0, parts.clone(), &name);
                    commit.await.unwrap();
                }
            });
        }
    }

    fn repeat_disks(&self, count_per_node: usize) -> Vec<Disk> {
        let disks = self.disks.iter().cycle().cloned();
        disks.take(count_per_node * self.disks.len()).collect()
    }

    /// Reads one block at a time from every node for `RUN_TIME`. Returns the longest latency after
    /// the first `warmup_time`.
    async fn measure_read_latency(&self, warmup_time: Duration) -> Duration {
        let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
        for (index, disk) in self.disks.iter().enumerate() {
            let file = create_sparse_file(disk, &format!("probe{index}"), BLOCK_SIZE).await;
            tasks.spawn(async move {
                let mut random = StdRng::seed_from_u64(index as u64);
                let mut max_latency = Duration::ZERO;
                while start_time.elapsed() < RUN_TIME {
                    let read_time = Instant::now();
                    file.read_range(Read, 0..BLOCK_SIZE).await.unwrap();
                    if read_time >= start_time + warmup_time {
                        max_latency = max_latency.max(read_time.elapsed());
                    }
                    // A constant interval would always meet the same phase of the load.
                    sleep(Duration::from_millis(random.random_range(50..450))).await;
                }
                max_latency
            });
        }
        tasks.join_all().await.into_iter().max().unwrap()
    }

    fn get_megabytes_per_second(&self, class: WorkClass) -> f64 {
        let DeviceCounters {
            read_bytes,
            written_bytes,
            ..
        } = self.device.get_class_counters(class);
        (read_bytes + written_bytes) as f64 / 1e6 / RUN_TIME.as_secs_f64()
    }
}

async fn create_sparse_file(disk: &Disk, name: &str, size: u64) -> DiskFile {
    let file = disk.create_file(CLASS, name).await.unwrap();
    file.set_size(CLASS, size).await.unwrap();
    file
}

#[tokio::test(start_paused = true)]
async fn read_waits_for_few_of_the_uploads_that_saturate_a_device() {
    let mut failures = Vec::new();
    for (timing, node_count, max_latency_ms, min_upload_rate) in [
        (DeviceTiming::SPINNING_DISK, 1, 100, 98.0),
        (DeviceTiming::SATA_SSD, 1, 40, 450.0),
        (IOPS_LIMITED_VOLUME, 1, 60, 290.0),
        (IOPS_LIMITED_VOLUME, 2, 80, 210.0),
        (IOPS_LIMITED_VOLUME, 4, 80, 120.0),
    ] {
        let mut load = Load::new(timing, node_count);
        load.start_writers(Upload, 8, PROJECTION_SIZE);
        let latency = load.measure_read_latency(Duration::from_secs(1)).await;
        let upload_rate = load.get_megabytes_per_second(Upload);
        println!("{timing:?}: latency={latency:?} upload_rate={upload_rate:.0}");
        if latency.as_millis() > max_latency_ms || upload_rate < min_upload_rate {
            failures.push((timing, node_count));
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
}

#[tokio::test(start_paused = true)]
async fn uploads_yield_to_reads_when_a_shared_device_slows_down() {
    let fast_timing = DeviceTiming {
        bytes_per_second: 2_400_000_000,
        ..DeviceTiming::SATA_SSD
    };
    let mut load = Load::new(fast_timing, 12);
    load.start_writers(Upload, 1, PROJECTION_SIZE);
    let slow_down = async {
        sleep(Duration::from_secs(1)).await;
        load.device.set_timing(Some(DeviceTiming::SATA_SSD));
    };
    let measure = load.measure_read_latency(Duration::from_secs(3));
    let ((), latency) = tokio::join!(slow_down, measure);
    let upload_rate = load.get_megabytes_per_second(Upload);
    println!("latency={latency:?} upload_rate={upload_rate:.0}");
    assert!(latency < Duration::from_millis(60) && upload_rate > 600.0);
}

#[tokio::test(start_paused = true)]
async fn priority_repair_gets_a_third_of_a_device_that_reads_and_uploads_saturate() {
    let mut failures = Vec::new();
    // The last number is the rate of batches on the idle device, in MB/s.
    for (timing, is_target, idle_rate) in [
        (DeviceTiming::SPINNING_DISK, true, 154.0),
        (DeviceTiming::SPINNING_DISK, false, 166.0),
        (DeviceTiming::SATA_SSD, true, 492.0),
        (IOPS_LIMITED_VOLUME, false, 194.0),
    ] {
        for (reader_count, size) in [(2, PROJECTION_SIZE), (32, PROJECTION_SIZE), (32, 64 << 10)] {
            let mut load = Load::new(timing, 1);
            load.start_readers(Read, reader_count, size);
            load.start_writers(Upload, 4, size);
            if is_target {
                load.start_writers(PriorityRepair, 2, BATCH_SIZE);
            } else {
                load.start_readers(PriorityRepair, 2, BATCH_SIZE);
            }
            sleep(RUN_TIME).await;
            let [read_rate, upload_rate, repair_rate] =
                [Read, Upload, PriorityRepair].map(|class| load.get_megabytes_per_second(class));
            println!(
                "{timing:?} {is_target} {reader_count} {size}: read_rate={read_rate:.1} \
                 upload_rate={upload_rate:.1} repair_rate={repair_rate:.1}"
            );
            if !(0.27..0.36).contains(&(repair_rate / idle_rate)) {
                failures.push((timing, is_target, reader_count, size));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
}
