//! The layout of a data directory, and the creation of a catalog.

use super::bad_sector::is_media_error;
use super::log_end::has_current_marker;
use super::log_scan::check_log_version;
use super::record::{
    RecordPosition, append_record, check_magic_version, create_directory, decode_record,
    evict_cached_pages, replace_file, strip_magic, sync_directory,
};
use super::state_store::AppliedState;
use crate::error::{PathContext, ReplicaError};
use crate::restart::Epoch;
use crate::types::{RaftGroupId, ReplicaId, Vote, encode_value};
use coravel_catalog_state::{Durability, StateError, StateMachine, check_file_version};
use coravel_types::tagged;
use coravel_types::{CatalogHostId, ClusterId};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const RECORD_MAGIC: &[u8] = b"CVREPL01";
const RECORD_NAME: &str = "replica";
const STATE_NAME: &str = "state.redb";
const LOG_NAME: &str = "log";
const RETIRED_NAME: &str = "retired";
const STAGING_NAME: &str = "restore.partial";
/// The reserve of a smaller file system cannot hold the pages that deletions copy.
pub const MIN_FILE_SYSTEM_BYTES: u64 = 200 << 20;
const OFFLINE_CACHE_SIZE_BYTES: usize = 256 << 20;

/// The contents of the file `replica`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ReplicaRecord {
    #[n(0)]
    pub id: ReplicaId,
    /// `None` until a leader admits a replica that started with an empty directory.
    #[n(1)]
    pub group: Option<RaftGroupId>,
    #[cbor(n(2), with = "tagged::named")]
    pub vote: Option<Vote>,
    #[n(3)]
    pub promised_epoch: Epoch,
    /// `None` until the replica first starts, and after a release before 0.4.0 has run on it.
    #[n(4)]
    pub cluster: Option<ClusterId>,
}

impl ReplicaRecord {
    /// Returns the record of a replica that belongs to no group yet.
    pub fn generate(host: CatalogHostId) -> Self {
        Self::new(ReplicaId::generate(host), None)
    }

    fn new(id: ReplicaId, group: Option<RaftGroupId>) -> Self {
        Self {
            id,
            group,
            vote: None,
            promised_epoch: Epoch::default(),
            cluster: None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FileSystemSpace {
    pub free_bytes: u64,
    pub size_bytes: u64,
}

struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing is not enough while a child process, between fork and exec, shares the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

#[derive(Clone, Debug)]
pub struct DataDir(PathBuf);

impl DataDir {
    pub fn open(path: &Path) -> Result<Self, ReplicaError> {
        create_directory(path)?;
        Ok(Self(path.to_owned()))
    }

    /// Opens a directory for a new catalog.
    pub fn open_empty(path: &Path) -> Result<Self, ReplicaError> {
        let directory = Self::open(path)?;
        if directory.contains_any(&[RECORD_NAME, STATE_NAME, LOG_NAME])? {
            return Err(ReplicaError::NotEmpty { path: directory.0 });
        }
        Ok(directory)
    }

    /// Excludes other replicas from the directory until the result is dropped.
    pub fn acquire_lock(&self) -> Result<impl Send + use<>, ReplicaError> {
        let path = self.0.clone();
        let file = File::open(&path).with_path(&path)?;
        match file.try_lock() {
            Ok(()) => Ok(DirectoryLock(file)),
            Err(TryLockError::WouldBlock) => Err(ReplicaError::Locked { path }),
            Err(TryLockError::Error(error)) => Err(ReplicaError::Io { path, error }),
        }
    }

    fn get_retired_path(&self, id: ReplicaId) -> PathBuf {
        let name = format!("{}-{:x}", id.host, id.disk);
        self.0.join(RETIRED_NAME).join(name)
    }

    /// Moves the files of replica `id` to `retired/ID`, the record with the Raft ID last.
    pub fn retire_files(&self, id: ReplicaId) -> Result<(), ReplicaError> {
        let destination = self.get_retired_path(id);
        create_directory(&destination)?;
        for name in [LOG_NAME, STATE_NAME, RECORD_NAME] {
            if self.contains_any(&[name])? {
                let path = self.0.join(name);
                fs::rename(&path, destination.join(name)).with_path(&path)?;
                sync_directory(&destination)?;
                sync_directory(&self.0)?;
            }
        }
        Ok(())
    }

    /// Returns whether `retire_files` has moved the log or the state of `id`, but not its record.
    pub fn is_retirement_interrupted(&self, id: ReplicaId) -> bool {
        let has_moved = |name| self.get_retired_path(id).join(name).exists();
        (has_moved(LOG_NAME) || has_moved(STATE_NAME)) && !has_moved(RECORD_NAME)
    }

    /// Returns the size of the largest retired state file, or 0 if there is none.
    pub fn get_retired_state_size(&self) -> u64 {
        let entries = fs::read_dir(self.0.join(RETIRED_NAME))
            .into_iter()
            .flatten()
            .flatten();
        let sizes = entries.map(|entry| Self(entry.path()).get_state_size());
        sizes.max().unwrap_or(0)
    }

    pub fn remove_retired_files(&self) -> Result<(), ReplicaError> {
        self.remove_subdirectory(RETIRED_NAME)
    }

    fn remove_subdirectory(&self, name: &str) -> Result<(), ReplicaError> {
        if self.contains_any(&[name])? {
            let path = self.0.join(name);
            fs::remove_dir_all(&path).with_path(&path)?;
        }
        Ok(())
    }

    /// Returns the allocated bytes of the state file, or 0 if it is absent.
    pub fn get_state_size(&self) -> u64 {
        let Ok(metadata) = fs::metadata(self.0.join(STATE_NAME)) else {
            return 0;
        };
        // The block count changes with the kernel's writeback, which a simulation cannot replay.
        if coravel_runtime::simulator::is_simulated() {
            return metadata.len();
        }
        metadata.blocks() * 512
    }

    /// Local file systems answer `statvfs` from memory, so this does not block.
    pub fn measure_space(&self) -> Result<FileSystemSpace, ReplicaError> {
        let statistics = rustix::fs::statvfs(&self.0).map_err(std::io::Error::from);
        let statistics = statistics.with_path(&self.0)?;
        // A tmpfs without a size limit reports no blocks. A simulation must not depend on them.
        if statistics.f_blocks == 0 || coravel_runtime::simulator::is_simulated() {
            let (free_bytes, size_bytes) = (i64::MAX as u64, i64::MAX as u64);
            return Ok(FileSystemSpace {
                free_bytes,
                size_bytes,
            });
        }
        Ok(FileSystemSpace {
            free_bytes: statistics.f_bavail * statistics.f_frsize,
            size_bytes: statistics.f_blocks * statistics.f_frsize,
        })
    }

    /// Applies to a new replica only, so that an existing one on a smaller file system still starts.
    fn check_file_system_size(&self) -> Result<(), ReplicaError> {
        let size_bytes = self.measure_space()?.size_bytes;
        if size_bytes >= MIN_FILE_SYSTEM_BYTES {
            return Ok(());
        }
        Err(ReplicaError::InvalidConfig {
            reason: format!(
                "data_dir={:?} is on a file system of {} MiB, and a new replica needs {} MiB",
                self.0,
                size_bytes >> 20,
                MIN_FILE_SYSTEM_BYTES >> 20
            ),
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.0.join(LOG_NAME)
    }

    fn contains_any(&self, names: &[&str]) -> Result<bool, ReplicaError> {
        for name in names {
            let path = self.0.join(name);
            // A command would create the target of a dangling link, and may run as root.
            if path.is_symlink() || path.try_exists().with_path(&path)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if a later release has written one of the files, which must not be taken for corrupt.
    pub fn check_formats(&self) -> Result<(), ReplicaError> {
        if !has_current_marker(&self.get_log_path()) {
            check_magic_version(&self.0.join(RECORD_NAME), RECORD_MAGIC)?;
            check_log_version(&self.get_log_path())?;
        }
        let path = self.0.join(STATE_NAME);
        let result = check_file_version(&path).map_err(|error| match error {
            StateError::Io(error) => ReplicaError::Io { path, error },
            error => ReplicaError::from_unknown_format(&path, error),
        });
        // `open_state` repeats the check, and its caller decides about an unreadable header.
        result.or_else(|error| {
            if is_media_error(&error) {
                Ok(())
            } else {
                Err(error)
            }
        })
    }

    /// Opens the state machine, whose file lock excludes other processes from the directory.
    pub fn open_state(&self, cache_size_bytes: usize) -> Result<StateMachine, ReplicaError> {
        Ok(StateMachine::open(
            &self.0.join(STATE_NAME),
            cache_size_bytes,
        )?)
    }

    /// Fails if the state file is absent or empty although `record` belongs to a group.
    pub fn check_state_exists(&self, record: &ReplicaRecord) -> Result<(), ReplicaError> {
        let path = self.0.join(STATE_NAME);
        let is_empty =
            !self.contains_any(&[STATE_NAME])? || fs::metadata(&path).with_path(&path)?.len() == 0;
        if is_empty && record.group.is_some() {
            return Err(ReplicaError::from_corruption(
                &path,
                "it is missing or empty",
            ));
        }
        Ok(())
    }

    pub fn open_offline_state(&self) -> Result<StateMachine, ReplicaError> {
        self.open_state(OFFLINE_CACHE_SIZE_BYTES)
    }

    /// Returns an empty subdirectory in which a restore builds its state, so that an interrupted one
    /// leaves no file of a replica. The caller holds the lock.
    pub fn create_staging_directory(&self) -> Result<Self, ReplicaError> {
        self.remove_staging_directory()?;
        Self::open(&self.0.join(STAGING_NAME))
    }

    /// Moves the state file out of the staging directory. It may be open.
    pub fn install_staged_state(&self) -> Result<(), ReplicaError> {
        let path = self.0.join(STAGING_NAME).join(STATE_NAME);
        fs::rename(&path, self.0.join(STATE_NAME)).with_path(&path)?;
        sync_directory(&self.0)
    }

    pub fn remove_staging_directory(&self) -> Result<(), ReplicaError> {
        self.remove_subdirectory(STAGING_NAME)
    }

    /// Empties a directory whose creation failed, so that it can be tried again.
    pub fn discard_state(&self) {
        if let Ok(false) = self.contains_any(&[RECORD_NAME]) {
            let _ = fs::remove_file(self.0.join(STATE_NAME));
        }
    }

    /// Reads the record. An empty directory gets a new Raft ID that belongs to no group.
    pub fn load_record(&self, host: CatalogHostId) -> Result<ReplicaRecord, ReplicaError> {
        if !self.contains_any(&[RECORD_NAME, STATE_NAME, LOG_NAME])? {
            if !self.contains_any(&[RETIRED_NAME])? {
                self.check_file_system_size()?;
            }
            self.save_record(&ReplicaRecord::generate(host))?;
        }
        let path = self.0.join(RECORD_NAME);
        if !self.contains_any(&[RECORD_NAME])? && self.contains_any(&[STATE_NAME])? {
            return Err(ReplicaError::from_corruption(&path, "it is missing"));
        }
        let bytes = fs::read(&path).with_path(&path)?;
        let bytes = strip_magic(&bytes, RECORD_MAGIC, &path)?;
        let (record, _) = decode_record::<ReplicaRecord>(bytes, RecordPosition::default(), &path)?;
        if record.id.host != host {
            return Err(ReplicaError::WrongHost {
                path: self.0.clone(),
                actual: record.id.host,
                expected: host,
            });
        }
        Ok(record)
    }

    /// Returns whether the device has a valid record.
    pub fn is_record_intact(&self, host: CatalogHostId) -> bool {
        evict_cached_pages(&self.0.join(RECORD_NAME)).is_ok() && self.load_record(host).is_ok()
    }

    pub fn save_record(&self, record: &ReplicaRecord) -> Result<(), ReplicaError> {
        let path = self.0.join(RECORD_NAME);
        let mut bytes = RECORD_MAGIC.to_vec();
        append_record(&mut bytes, RecordPosition::default(), record);
        replace_file(&path, &bytes)
    }

    /// Makes the contents of `state` the first entry of `group`. The record is written last, so a
    /// replica treats a directory whose creation was interrupted as corrupt.
    pub fn create_group(
        &self,
        state: &StateMachine,
        group: RaftGroupId,
        id: ReplicaId,
        voters: BTreeSet<ReplicaId>,
    ) -> Result<(), ReplicaError> {
        let mut applied = AppliedState::from_voters(voters);
        applied.start_chain(state);
        state.apply_batch(&[], &encode_value(&applied), Durability::Immediate)?;
        self.save_record(&ReplicaRecord::new(id, Some(group)))
    }
}

/// Prepares the empty `data_dir` of `host` as an initial member of a new catalog.
///
/// Call it once on every host of `catalog_addresses`, when the cluster is created. A replica that
/// has lost its data needs no initialization: it rejoins with an empty directory.
pub fn initialize_data_dir(
    data_dir: &Path,
    host: CatalogHostId,
    catalog_addresses: &BTreeMap<CatalogHostId, String>,
) -> Result<(), ReplicaError> {
    check_host_is_listed(host, catalog_addresses)?;
    let directory = DataDir::open_empty(data_dir)?;
    directory.check_file_system_size()?;
    let get_id = |&host| ReplicaId::from_founding_host(host);
    let voters = catalog_addresses.keys().map(get_id).collect();
    let state = directory.open_offline_state()?;
    directory.create_group(&state, RaftGroupId::FOUNDING, get_id(&host), voters)
}

pub fn check_host_is_listed(
    host: CatalogHostId,
    catalog_addresses: &BTreeMap<CatalogHostId, String>,
) -> Result<(), ReplicaError> {
    if catalog_addresses.contains_key(&host) {
        return Ok(());
    }
    Err(ReplicaError::InvalidConfig {
        reason: format!("the catalog addresses do not list this host, {host}"),
    })
}
