//! Keeps a damaged data directory out of service across restarts.
//!
//! A marker file names the fault and the Raft ID, so it does not apply to an emptied directory.

use crate::replica::LastCommit;
use coravel_catalog_raft::types::ReplicaId;
use coravel_catalog_raft::{PathContext, ReplicaError};
use coravel_catalog_state::{Durability, StateError, StorageFault};
use coravel_runtime::UnsyncedRecord;
use coravel_types::tagged::{decode_value, encode_value};
use std::path::{Path, PathBuf};
use std::{env, fs};

const CORRUPT_PREFIX: &str = "corrupt";
const SYNC_FAILED_PREFIX: &str = "fsync-failed";
const POSITION_PREFIX: &str = "last-commit";
const BOOT_ID_LABEL: &str = "\nboot_id=";

/// Returns an empty string without procfs.
fn read_boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// Returns the fault of the data directory that `error` reports.
pub fn find_fault(error: &ReplicaError) -> Option<StorageFault> {
    match error {
        ReplicaError::State(StateError::Fault(fault)) => Some(fault.clone()),
        ReplicaError::Corrupt { .. } => Some(StorageFault::Corrupt(error.to_string())),
        ReplicaError::SyncFailed { path, error } => Some(StorageFault::SyncFailed(format!(
            "{}: {error}",
            path.display()
        ))),
        _ => None,
    }
}

pub struct Quarantine {
    /// The data directory, then a directory that does not depend on its disk.
    directories: Vec<PathBuf>,
    id: ReplicaId,
}

impl Quarantine {
    /// systemd sets `RUNTIME_DIRECTORY` to a directory in memory, which lasts as long as the page
    /// cache does.
    pub fn for_replica(data_dir: &Path, id: ReplicaId) -> Self {
        Self::new(
            data_dir,
            env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from),
            id,
        )
    }

    fn new(data_dir: &Path, runtime_directory: Option<PathBuf>, id: ReplicaId) -> Self {
        let directories = [data_dir.to_owned()].into_iter().chain(runtime_directory);
        Self {
            directories: directories.collect(),
            id,
        }
    }

    fn list_marker_paths(&self, prefix: &str) -> impl Iterator<Item = PathBuf> {
        let name = format!("{prefix}-{}-{:x}", self.id.host, self.id.disk);
        self.directories.iter().map(move |path| path.join(&name))
    }

    /// Returns the path and the text of a marker.
    fn find_marker(&self, prefix: &str) -> Option<(PathBuf, String)> {
        let path = self.list_marker_paths(prefix).find(|path| path.exists())?;
        let reason = fs::read_to_string(&path).unwrap_or_default();
        Some((path, reason))
    }

    /// Fails if an fsync of this replica has failed since the host's last boot. A boot discards the
    /// pages that the disk lacks, so an earlier failure becomes a suspicion of corruption.
    pub fn check_sync_marker(&self) -> Result<(), ReplicaError> {
        while let Some((marker_path, text)) = self.find_marker(SYNC_FAILED_PREFIX) {
            let (reason, boot_id) = text.split_once(BOOT_ID_LABEL).unwrap_or((&text, ""));
            let current_boot_id = read_boot_id();
            if boot_id.is_empty() {
                let _ = fs::write(
                    &marker_path,
                    format!("{reason}{BOOT_ID_LABEL}{current_boot_id}"),
                );
            }
            if boot_id.is_empty() || current_boot_id.is_empty() || boot_id == current_boot_id {
                let marker = marker_path.display();
                return Err(self.build_reboot_error(format!("{marker} records: {reason}")));
            }
            self.record_fault(StorageFault::Corrupt(reason.to_owned()));
            fs::remove_file(&marker_path).with_path(&marker_path)?;
        }
        Ok(())
    }

    /// Returns the recorded reason if the directory is corrupt.
    pub fn find_corruption(&self) -> Option<String> {
        self.find_marker(CORRUPT_PREFIX).map(|(_, reason)| reason)
    }

    pub fn remove_corruption_markers(&self) {
        self.remove_markers(CORRUPT_PREFIX);
    }

    pub fn remove_last_commit(&self) {
        self.remove_markers(POSITION_PREFIX);
    }

    fn remove_markers(&self, prefix: &str) {
        for path in self.list_marker_paths(prefix) {
            let _ = fs::remove_file(path);
        }
    }

    /// Records the last applied entry, which the next start may not find in the damaged files.
    pub fn record_last_commit(&self, commit: LastCommit, durability: Durability) {
        for path in self.list_marker_paths(POSITION_PREFIX) {
            let result = UnsyncedRecord::open(&path).and_then(|(record, _)| {
                record.write_payload(&encode_value(&commit))?;
                match durability {
                    Durability::Immediate => record.sync_payload(),
                    Durability::Deferred => Ok(()),
                }
            });
            if let Err(error) = result {
                tracing::warn!(?path, %error, "cannot record the last applied entry");
            }
        }
    }

    /// A failing disk may have missed the last write, so the directories can differ.
    pub fn find_last_commit(&self) -> Option<LastCommit> {
        let paths = self.list_marker_paths(POSITION_PREFIX);
        let commits = paths.flat_map(|path| decode_value(&UnsyncedRecord::read_payload(&path)));
        commits.max_by_key(|commit: &LastCommit| commit.position.index)
    }

    /// Writes every marker that can be written, and returns the error to stop with.
    pub fn record_fault(&self, fault: StorageFault) -> ReplicaError {
        let (prefix, text) = match &fault {
            StorageFault::Corrupt(reason) => (CORRUPT_PREFIX, reason.clone()),
            StorageFault::SyncFailed(_) => (
                SYNC_FAILED_PREFIX,
                format!("{fault}{BOOT_ID_LABEL}{}", read_boot_id()),
            ),
        };
        // No fsync, which could block on the failing disk. After a power loss the page cache is
        // gone too, and the checksums and the restart rule find what the disk lacks.
        for path in self.list_marker_paths(prefix) {
            if let Err(error) = fs::write(&path, &text) {
                tracing::error!(?path, %error, "cannot write a marker file");
            }
        }
        match fault {
            StorageFault::Corrupt(reason) => ReplicaError::Corrupt {
                path: self.directories[0].clone(),
                reason,
            },
            StorageFault::SyncFailed(_) => self.build_reboot_error(fault.to_string()),
        }
    }

    fn build_reboot_error(&self, reason: String) -> ReplicaError {
        ReplicaError::NeedsReboot {
            path: self.directories[0].clone(),
            reason,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::CatalogHostId;

    #[test]
    fn failed_sync_is_remembered_without_the_data_disk_until_the_id_changes() {
        let runtime_directory = tempfile::tempdir().unwrap();
        let unwritable_path = runtime_directory.path().join("absent");
        let build_quarantine =
            |id| Quarantine::new(&unwritable_path, Some(runtime_directory.path().into()), id);
        let [old_id, new_id] = [CatalogHostId(1); 2].map(ReplicaId::generate);
        build_quarantine(old_id).record_fault(StorageFault::SyncFailed("EIO".into()));
        let error = build_quarantine(old_id).check_sync_marker().unwrap_err();
        assert!(error.to_string().contains("fsync failed: EIO"), "{error}");
        build_quarantine(new_id).check_sync_marker().unwrap();
    }
}
