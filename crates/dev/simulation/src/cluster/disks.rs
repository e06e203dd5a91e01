//! What happens to the disks of hosts.
//!
//! A node's projections are on a `SimulatedDisk`. Every other file is a real one in the host's
//! data directory.

use super::Cluster;
use crate::engine::{HostId, HostModel, with_world};
use anyhow::{Context, Result};
use coravel_disk::{BLOCK_SIZE, DeviceTiming, Disk, Mount, SimulatedDisk, SimulatedDiskConfig};
use coravel_types::{SegmentId, WorkClass};
use rand::{Rng, seq::IndexedRandom};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub const DISK_CAPACITY_BYTES: u64 = 16 << 30;
const FLUSH_TIME: Duration = Duration::from_micros(200);
const RECORD_PREFIX_SIZE: usize = 64;
const SNAPSHOT_EXTENSION: &str = "snapshot";

pub struct MountedDisk {
    disk: SimulatedDisk,
    snapshot: Option<SimulatedDisk>,
    _mount: Mount,
}

impl MountedDisk {
    pub fn create(data_dir: &Path, model: HostModel) -> Self {
        let config = SimulatedDiskConfig {
            capacity_bytes: DISK_CAPACITY_BYTES,
            timing: Some(build_timing(model)),
        };
        Self::mount(SimulatedDisk::new(rand::random(), config), data_dir)
    }

    fn mount(disk: SimulatedDisk, data_dir: &Path) -> Self {
        Self {
            _mount: disk.mount(data_dir),
            snapshot: None,
            disk,
        }
    }
}

fn build_timing(model: HostModel) -> DeviceTiming {
    DeviceTiming {
        seek_time: model.disk_seek_time,
        flush_time: FLUSH_TIME.max(model.disk_seek_time),
        bytes_per_second: model.disk_bytes_per_second,
        requests_per_second: model.disk_requests_per_second.into(),
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &path)?;
        } else {
            fs::copy(entry.path(), path)?;
        }
    }
    Ok(fs::set_permissions(
        destination,
        fs::metadata(source)?.permissions(),
    )?)
}

/// Returns the path and the size of each file in the subdirectories of the root.
async fn list_projection_files(disk: Disk) -> Result<Vec<(PathBuf, u64)>> {
    let (mut files, mut directories) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(directory) = directories.pop() {
        for entry in disk.list_directory(WorkClass::Read, &directory).await? {
            let path = directory.join(entry.name);
            if entry.is_directory {
                directories.push(path);
            } else if directory != Path::new("") {
                let size = disk.get_metadata(WorkClass::Read, &path).await?.size;
                files.extend((size > 0).then_some((path, size)));
            }
        }
    }
    Ok(files)
}

/// Returns whether an extent has the ID of one of `segments`, as the start of each record does.
pub async fn has_projection_bytes(disk: Disk, segments: &[SegmentId]) -> Result<bool> {
    let ids = Vec::from_iter(segments.iter().map(|segment| segment.to_bytes()));
    let mut files = list_projection_files(disk.clone()).await?;
    files.retain(|(path, _)| {
        path.extension()
            .is_some_and(|extension| extension == "extent")
    });
    for (path, _) in files {
        let bytes = disk.read_file(WorkClass::Read, &path).await?;
        let has_id = |id: &[u8]| {
            let mut blocks = bytes.chunks(BLOCK_SIZE as usize);
            blocks.any(|block| {
                block
                    .windows(id.len())
                    .take(RECORD_PREFIX_SIZE)
                    .any(|window| window == id)
            })
        };
        if ids.iter().any(|id| has_id(id)) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Cluster {
    /// Returns `None` unless `host` is a node.
    pub fn get_disk(&self, host: HostId) -> Option<&SimulatedDisk> {
        Some(&self.members[&host].disk.as_ref()?.disk)
    }

    /// Changes the hardware of `host`, which stays at its site.
    pub fn set_host_model(&mut self, host: HostId, model: HostModel) {
        with_world(|world| {
            let site = world.hosts[host].model.site;
            world.hosts[host].model = HostModel { site, ..model };
        });
        self.get_disk(host)
            .inspect(|disk| disk.set_timing(Some(build_timing(model))));
    }

    pub fn ignore_syncs(&mut self, host: HostId) {
        match self.get_disk(host) {
            Some(disk) => disk.set_ignoring_syncs(true),
            None => with_world(|world| world.hosts[host].page_cache.ignores_syncs = true),
        }
    }

    pub fn cut_power(&mut self, host: HostId) {
        self.get_disk(host).inspect(|disk| disk.lose_power());
        self.processes.power_off_host(host);
        self.kill_process(host);
    }

    /// Kills the process and empties its disk.
    pub fn wipe_process(&mut self, host: HostId) -> Result<()> {
        self.kill_process(host);
        self.get_disk(host).inspect(|disk| disk.wipe_disk());
        let data_dir = self.get_data_dir(host);
        fs::remove_dir_all(&data_dir).with_context(|| format!("cannot remove {data_dir:?}"))?;
        Ok(fs::create_dir(data_dir)?)
    }

    /// Takes a snapshot for `roll_back_disk`.
    pub fn save_disk(&mut self, host: HostId) -> Result<()> {
        if let Some(mounted) = &mut self.get_member(host).disk {
            mounted.snapshot = Some(mounted.disk.fork_disk(rand::random()));
        }
        let data_dir = self.get_data_dir(host);
        copy_directory(
            &data_dir,
            &data_dir.with_added_extension(SNAPSHOT_EXTENSION),
        )
    }

    pub fn roll_back_disk(&mut self, host: HostId) -> Result<()> {
        self.wipe_process(host)?;
        let data_dir = self.get_data_dir(host);
        if let Some(mounted) = &mut self.get_member(host).disk {
            let snapshot = mounted
                .snapshot
                .take()
                .context("save_disk was not called")?;
            snapshot.crash_process();
            *mounted = MountedDisk::mount(snapshot, &data_dir);
        }
        Ok(fs::rename(
            data_dir.with_added_extension(SNAPSHOT_EXTENSION),
            data_dir,
        )?)
    }

    /// Inverts `count` random bytes of the files that hold and index the projections of a node.
    pub fn corrupt_disk(
        &mut self,
        host: HostId,
        count: usize,
        random: &mut impl Rng,
    ) -> Result<()> {
        let disk = self
            .get_disk(host)
            .context("the host is not a node")?
            .clone();
        let listing = list_projection_files(disk.fork_disk(0).open_disk());
        let files = self.processes.run_task(self.admin_host, listing)?;
        for _ in 0..count {
            let Some((path, size)) = files.choose(random) else {
                break;
            };
            // A file may be preallocated, so its start is the most likely part to be in use.
            let offset = (*size as f64 * random.random::<f64>().powi(3)) as u64;
            // The node may have deleted the file since it was listed.
            let result = disk.corrupt_byte(path, offset);
            tracing::debug!("corrupt {path:?} at offset {offset}: {result:?}");
        }
        Ok(())
    }
}
