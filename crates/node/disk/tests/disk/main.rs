//! Tests of the disk interface and of the simulated disk's failures.

mod conformance;
mod durability;
mod faults;
mod saturation;
mod timing;

use bytes::Bytes;
use coravel_disk::{BLOCK_SIZE, Disk, DiskFile, SimulatedDisk, SimulatedDiskConfig};
use coravel_types::WorkClass;

const CLASS: WorkClass = WorkClass::Upload;

fn create_device(seed: u64) -> SimulatedDisk {
    SimulatedDisk::new(seed, SimulatedDiskConfig::default())
}

fn create_blocks(value: u8, block_count: u64) -> Vec<Bytes> {
    vec![vec![value; (block_count * BLOCK_SIZE) as usize].into()]
}

async fn create_durable_file(disk: &Disk, name: &str) -> DiskFile {
    let file = disk.create_file(CLASS, name).await.unwrap();
    disk.sync_directory(CLASS, "").await.unwrap();
    file
}

async fn read_contents(disk: &Disk, path: &str) -> Vec<u8> {
    disk.read_file(CLASS, path).await.unwrap().to_vec()
}

async fn list_names(disk: &Disk, path: &str) -> Vec<String> {
    let entries = disk.list_directory(CLASS, path).await.unwrap();
    entries.into_iter().map(|entry| entry.name).collect()
}
