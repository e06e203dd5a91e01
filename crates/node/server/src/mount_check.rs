//! Keeps a node whose disk is not mounted from refilling the file system below the mount point.

use crate::NodeRunError;
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_runtime::simulator::is_simulated;
use coravel_service::ServiceContext;
use coravel_types::{DiskIncarnation, Identity, MapVersion, NodeRegistration};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The catalog refuses a longer name.
const MAX_MOUNT_POINT_SIZE: usize = 255;

/// The canonical path of `data_dir`, and the root of its file system.
pub struct DataMount {
    data_dir: PathBuf,
    mount_point: PathBuf,
}

impl DataMount {
    /// Returns `None` if the path cannot be examined.
    pub fn from_directory(data_dir: &Path) -> Option<Self> {
        if is_simulated() {
            return None;
        }
        let data_dir = data_dir.canonicalize().ok()?;
        let (device, mut mount_point) = (data_dir.metadata().ok()?.dev(), data_dir.clone());
        while let Some(parent) = mount_point.parent()
            && parent.metadata().ok()?.dev() == device
        {
            mount_point.pop();
        }
        Some(Self {
            data_dir,
            mount_point,
        })
    }

    /// Returns the value for `NodeRegistration::mount_point`.
    pub fn format_mount_point(&self) -> Option<String> {
        let path = self.mount_point.to_str()?;
        (path != "/" && path.len() <= MAX_MOUNT_POINT_SIZE).then(|| path.to_owned())
    }

    /// Fails if `disk` is not the `registered` one, and is on the file system that the registered
    /// mount used to hide.
    pub fn check_registered_mount(
        &self,
        disk: DiskIncarnation,
        registered: &NodeRegistration,
    ) -> Result<(), NodeRunError> {
        match &registered.mount_point {
            Some(path)
                if disk != registered.disk_incarnation
                    && self.data_dir.starts_with(path)
                    && !self.mount_point.starts_with(path) =>
            {
                Err(NodeRunError::UnusedMountPoint(path.clone()))
            }
            _ => Ok(()),
        }
    }
}

/// Fails if the disk of a registered node is not mounted. Only that case waits for the catalog.
pub async fn check_data_directory(
    service: &ServiceContext,
    data_dir: &Path,
) -> Result<(), NodeRunError> {
    let Identity::Node(id) = service.endpoint.get_identity() else {
        return Ok(());
    };
    // The store reports an error of the path.
    if is_simulated()
        || !(is_unmounted(data_dir).unwrap_or(false)
            || lacks_listed_mount(data_dir).unwrap_or(false))
    {
        return Ok(());
    }
    tracing::info!(
        ?data_dir,
        "the disk of data_dir seems unmounted; asking the catalog whether this node is new"
    );
    let catalog = CatalogClient::new(service.endpoint.clone(), service.catalog_addresses.clone());
    let view = ClusterView::start(catalog);
    let mut maps = view.subscribe_map();
    match maps
        .wait_for(|map| map.version != MapVersion::default())
        .await
    {
        Ok(map) if !map.nodes.contains_key(&id) => Ok(()),
        _ => Err(NodeRunError::AbsentDataDirectory(data_dir.to_owned())),
    }
}

/// Returns whether the parent of `data_dir` is absent, or is empty and not the root of a file
/// system. A wiped or a new disk is neither, and refills by itself.
fn is_unmounted(data_dir: &Path) -> io::Result<bool> {
    let data_dir = std::path::absolute(data_dir)?;
    let parent = data_dir.parent().unwrap_or(&data_dir);
    Ok(!parent.try_exists()?
        || (fs::read_dir(parent)?.next().is_none()
            && parent.metadata()?.dev() == parent.join("..").metadata()?.dev()))
}

/// Returns whether `data_dir` is uninitialized, and at or below a mount point of `/etc/fstab` on
/// which nothing is mounted.
fn lacks_listed_mount(data_dir: &Path) -> io::Result<bool> {
    let [listed, mounted] = ["/etc/fstab", "/proc/self/mounts"].map(fs::read_to_string);
    is_below_absent_mount(data_dir, &listed?, &mounted?)
}

fn is_below_absent_mount(data_dir: &Path, fstab: &str, mounts: &str) -> io::Result<bool> {
    let data_dir = std::path::absolute(data_dir)?;
    let Some(existing) = data_dir
        .ancestors()
        .find_map(|ancestor| ancestor.canonicalize().ok())
    else {
        return Ok(false);
    };
    let mounted: Vec<_> = list_mount_points(mounts).collect();
    let is_unused = |path: &PathBuf| path.parent().is_some() && !mounted.contains(path);
    // Resolving a mount point that is in use could block on an unreachable server.
    let is_absent = |path: PathBuf| {
        path.is_absolute()
            && is_unused(&path)
            && path
                .canonicalize()
                .is_ok_and(|resolved| is_unused(&resolved) && existing.starts_with(resolved))
    };
    Ok(!data_dir.join("identity").try_exists()? && list_mount_points(fstab).any(is_absent))
}

fn list_mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let entries = table
        .lines()
        .filter(|line| !line.trim_start().starts_with('#'));
    entries.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_mount_of_fstab_is_found_beside_stray_files_and_at_data_dir() {
        let directory = tempfile::tempdir().unwrap();
        let mount_point = directory.path().canonicalize().unwrap();
        fs::write(mount_point.join("stray"), []).unwrap();
        let entry = format!("/dev/sdb {}/ ext4 defaults 0 2\n", mount_point.display());
        for data_dir in [&mount_point.join("data"), &mount_point] {
            let is_absent = |fstab, mounts| is_below_absent_mount(data_dir, fstab, mounts).unwrap();
            assert!(is_absent(&entry, ""));
            assert!(!is_absent(&entry, &entry));
            assert!(!is_absent("/dev/sda / ext4\n/dev/sdc none swap\n", ""));
        }
        assert!(!is_below_absent_mount(&mount_point, &format!("#{entry}"), "").unwrap());
        fs::write(mount_point.join("identity"), []).unwrap();
        assert!(!is_below_absent_mount(&mount_point, &entry, "").unwrap());
    }

    #[test]
    fn absent_mount_is_found_if_fstab_names_a_symbolic_link() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] =
            ["disk", "link"].map(|name| directory.path().canonicalize().unwrap().join(name));
        fs::create_dir(&target).unwrap();
        std::os::unix::fs::symlink(&target, &link).unwrap();
        let [fstab, mounts] =
            [&link, &target].map(|path| format!("/dev/sdb {} ext4", path.display()));
        for data_dir in [link.join("data"), target.join("data")] {
            assert!(is_below_absent_mount(&data_dir, &fstab, "").unwrap());
            assert!(!is_below_absent_mount(&data_dir, &fstab, &mounts).unwrap());
        }
    }
}
