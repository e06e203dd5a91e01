//! The database that holds the indexes. The catalog has their content, so a failed one is replaced.

use crate::encrypted_file::EncryptedFile;
use crate::file_operations::FileOperations;
use crate::index::Indexes;
use crate::{NameError, Result};
use arc_swap::ArcSwap;
use coravel_runtime::run_blocking;
use coravel_segment::Keyring;
use coravel_types::HospitalId;
use parking_lot::Mutex;
use redb::backends::InMemoryBackend;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::time::sleep;

/// A file that fails this soon after it has replaced another, as on a full disk, is abandoned.
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(3600);
/// The file is abandoned once one system call lasts this long. A saturated disk stays below it.
const FILE_OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the threads that a hung disk takes from the process's blocking pool.
const MAX_JOB_COUNT: usize = 64;

pub(crate) struct IndexDatabase {
    keyring: Arc<ArcSwap<Keyring>>,
    hospital: HospitalId,
    storage: ArcSwap<Storage>,
    operation_timeout: Duration,
}

/// What a job on a hung disk can hold without end. It is then replaced as a whole.
struct Storage {
    state: Mutex<DatabaseState>,
    /// Whether `state` has indexes. `state` is locked for as long as a file is being opened.
    is_open: AtomicBool,
    operations: Arc<FileOperations>,
    job_permits: Arc<Semaphore>,
}

impl Storage {
    /// It keeps the indexes in memory until it gets a path.
    fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            is_open: AtomicBool::default(),
            operations: Arc::default(),
            job_permits: Arc::new(Semaphore::new(MAX_JOB_COUNT)),
        })
    }
}

#[derive(Default)]
struct DatabaseState {
    /// `None` keeps the indexes in memory.
    path: Option<PathBuf>,
    /// Opened by the first job.
    indexes: Option<Arc<Indexes>>,
    replaced_at: Option<Instant>,
}

impl DatabaseState {
    fn discard_file(&mut self, error: &redb::Error, operations: &FileOperations) {
        self.indexes = None;
        let Some(path) = self.path.take() else {
            return;
        };
        let is_in_use =
            matches!(error, redb::Error::Io(error) if error.kind() == ErrorKind::WouldBlock);
        let is_removed =
            !is_in_use && operations.run_operation(|| std::fs::remove_file(&path).is_ok());
        let previous_time = self.replaced_at.replace(Instant::now());
        if is_removed && previous_time.is_none_or(|time| time.elapsed() > MIN_REPLACEMENT_INTERVAL)
        {
            tracing::warn!(%error, path = %path.display(), "the name index is built again");
            self.path = Some(path);
        } else {
            tracing::warn!(%error, path = %path.display(), "the name index is kept in memory until a restart");
        }
    }
}

impl IndexDatabase {
    pub fn new(keyring: Arc<ArcSwap<Keyring>>, hospital: HospitalId) -> Self {
        Self {
            keyring,
            hospital,
            storage: ArcSwap::new(Storage::new()),
            operation_timeout: FILE_OPERATION_TIMEOUT,
        }
    }

    /// Call before the first job.
    pub fn set_path(&self, path: PathBuf) {
        self.storage.load().state.lock().path = Some(path);
    }

    /// Returns whether an earlier process may have left indexes.
    pub fn has_file(&self) -> bool {
        let path = self.storage.load().state.lock().path.clone();
        path.is_some_and(|path| path.exists())
    }

    pub fn is_open(&self) -> bool {
        self.storage.load().is_open.load(Relaxed)
    }

    /// Runs `job` on a thread that may block.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Indexes) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T> {
        let current_storage = self.storage.load_full();
        let (database, storage) = (self.clone(), current_storage.clone());
        let execution = async move {
            let permit = storage.job_permits.clone().acquire_owned().await;
            run_blocking(move || {
                let _permit = permit;
                let indexes = database.open_indexes(&storage)?;
                job(&indexes).inspect_err(|error| {
                    let mut state = storage.state.lock();
                    if state
                        .indexes
                        .as_ref()
                        .is_some_and(|current| Arc::ptr_eq(current, &indexes))
                    {
                        storage.is_open.store(false, Relaxed);
                        state.discard_file(error, &storage.operations);
                    }
                })
            })
            .await
        };
        let reason = tokio::select! {
            biased;
            result = execution => match result {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(error)) => error.to_string(),
                Err(error) => error.to_string(),
            },
            () = self.replace_stalled_storage(&current_storage) => "its disk does not respond".into(),
        };
        Err(NameError::IndexFailed { reason })
    }

    /// Waits until an operation on the file of `storage` has timed out, and replaces it by memory.
    async fn replace_stalled_storage(&self, storage: &Arc<Storage>) {
        let timeout = self.operation_timeout;
        while Arc::ptr_eq(&self.storage.load(), storage) {
            sleep(STALL_CHECK_INTERVAL).await;
            if storage.operations.is_stalled(timeout) {
                let previous = self.storage.compare_and_swap(storage, Storage::new());
                if Arc::ptr_eq(&previous, storage) {
                    tracing::warn!(
                        ?timeout,
                        "the disk does not respond, so the name index is kept in memory until a restart"
                    );
                }
            }
        }
    }

    fn open_indexes(&self, storage: &Storage) -> Result<Arc<Indexes>, redb::Error> {
        let mut state = storage.state.lock();
        loop {
            let indexes = match (&state.indexes, &state.path) {
                (Some(indexes), _) => return Ok(indexes.clone()),
                (None, Some(path)) => self.open_file(path, &storage.operations),
                (None, None) => Ok(Indexes::open(InMemoryBackend::new())?),
            };
            match indexes {
                Ok(indexes) => {
                    state.indexes = Some(Arc::new(indexes));
                    storage.is_open.store(true, Relaxed);
                }
                Err(error) => state.discard_file(&error, &storage.operations),
            }
        }
    }

    fn open_file(
        &self,
        path: &Path,
        operations: &Arc<FileOperations>,
    ) -> Result<Indexes, redb::Error> {
        let keyring = self.keyring.load_full();
        let file = operations.run_operation(|| {
            EncryptedFile::open(path, &keyring, self.hospital, operations.clone())
        });
        Indexes::open(file.map_err(redb::Error::Io)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encrypted_file::{BLOCK_SIZE, HEADER_SIZE};
    use crate::index::IndexState;
    use coravel_protocol::names::KeyKind;
    use coravel_types::NameKeyId;
    use std::collections::BTreeSet;
    use std::os::unix::fs::FileExt;

    const ID: NameKeyId = NameKeyId([1; 16]);
    const KEY: &str = "patient-4711/scan";

    fn open_database(path: &Path, keyring: &Keyring) -> Arc<IndexDatabase> {
        let keyring = Arc::new(ArcSwap::from_pointee(keyring.clone()));
        let database = IndexDatabase::new(keyring, HospitalId(1));
        database.set_path(path.into());
        Arc::new(database)
    }

    /// Returns whether the database had the index already.
    async fn create_index(database: &Arc<IndexDatabase>) -> bool {
        let job = |indexes: &Indexes| {
            let state = IndexState::create_complete(0);
            let keys = [(KEY, KeyKind::Object, true)];
            let is_new = indexes.update_index(ID, None, &state, keys)?;
            indexes.flush_updates()?;
            let reader = indexes.open_reader(ID)?.unwrap();
            let first_key = reader.find_next_key(b"", &[KeyKind::Object])?;
            assert_eq!(first_key.as_deref(), Some(KEY));
            Ok(!is_new)
        };
        loop {
            if let Ok(had_index) = database.run_job(job).await {
                return had_index;
            }
        }
    }

    #[tokio::test]
    async fn file_survives_a_restart_and_has_no_plain_key() {
        let (directory, keyring) = (tempfile::tempdir().unwrap(), Keyring::generate());
        let path = directory.path().join("index");
        let first = open_database(&path, &keyring);
        assert!(!create_index(&first).await);
        // A second process leaves the locked file unchanged.
        assert!(!create_index(&open_database(&path, &keyring)).await);
        // The copy is what a crash leaves.
        let (bytes, copy_path) = (std::fs::read(&path).unwrap(), path.with_extension("copy"));
        assert!(!bytes.windows(KEY.len()).any(|text| text == KEY.as_bytes()));
        std::fs::write(&copy_path, bytes).unwrap();
        drop(first);
        for path in [path, copy_path] {
            assert!(create_index(&open_database(&path, &keyring)).await);
        }
    }

    #[tokio::test]
    async fn unusable_file_is_replaced() {
        let (directory, keyring) = (tempfile::tempdir().unwrap(), Keyring::generate());
        let path = directory.path().join("index");
        create_index(&open_database(&path, &Keyring::generate())).await;
        assert!(!create_index(&open_database(&path, &keyring)).await);
        let damages: [fn(&mut Vec<u8>); 4] = [
            |bytes| bytes.truncate(100),
            |bytes| bytes.truncate(5000),
            |bytes| bytes[5000..].fill(0),
            |bytes| {
                bytes[5000..]
                    .iter_mut()
                    .step_by(4000)
                    .for_each(|byte| *byte ^= 1)
            },
        ];
        for damage in damages {
            let mut bytes = std::fs::read(&path).unwrap();
            damage(&mut bytes);
            std::fs::write(&path, bytes).unwrap();
            assert!(!create_index(&open_database(&path, &keyring)).await);
            assert!(create_index(&open_database(&path, &keyring)).await);
        }
        let database = open_database(&directory.path().join("absent/index"), &keyring);
        assert!(!create_index(&database).await);
        assert!(create_index(&database).await);
    }

    #[tokio::test]
    async fn hung_file_is_replaced_by_memory() {
        let directory = tempfile::tempdir().unwrap();
        let mut database = open_database(&directory.path().join("index"), &Keyring::generate());
        assert!(!create_index(&database).await);
        Arc::get_mut(&mut database).unwrap().operation_timeout = Duration::ZERO;
        // The jobs block until `guard` is dropped.
        let disk = Arc::new(tokio::sync::Mutex::new(()));
        let (operations, guard) = (
            database.storage.load().operations.clone(),
            disk.lock().await,
        );
        let jobs = (0..2 * MAX_JOB_COUNT).map(|_| {
            let (operations, disk) = (operations.clone(), disk.clone());
            database.run_job(move |_| {
                operations.run_operation(|| drop(disk.blocking_lock()));
                Ok(())
            })
        });
        let results = futures::future::join_all(jobs);
        let results = tokio::time::timeout(Duration::from_secs(60), results)
            .await
            .unwrap();
        assert!(
            results
                .iter()
                .all(|result| matches!(result, Err(NameError::IndexFailed { .. })))
        );
        assert!(!create_index(&database).await);
        assert!(create_index(&database).await);
        drop(guard);
    }

    /// A backup of a running gateway can mix pages of different times, which all pass authentication.
    #[tokio::test]
    async fn file_with_an_outdated_page_is_replaced_or_complete() {
        check_outdated_pages(false).await;
    }

    /// A disk that loses a write returns the page's previous content.
    #[tokio::test]
    async fn page_that_reverts_in_an_open_file_hides_no_key() {
        check_outdated_pages(true).await;
    }

    async fn check_outdated_pages(is_open: bool) {
        const BATCH_KEY_COUNT: u64 = 200;
        const BATCH_COUNT: u64 = 4;
        let (directory, keyring) = (tempfile::tempdir().unwrap(), Keyring::generate());
        let path = directory.path().join("index");
        let build_keys = |batch_count| {
            let numbers = (0..batch_count * BATCH_KEY_COUNT).map(|index| index * 7919 % 10_007);
            BTreeSet::from_iter(numbers.map(|number| format!("{number:05}/{KEY}")))
        };
        let mut copies = Vec::new();
        for sequence in 1..=BATCH_COUNT {
            let add_keys = move |indexes: &Indexes| {
                let previous = indexes.open_reader(ID)?.map(|reader| reader.state);
                let (state, keys) = (IndexState::create_complete(sequence), build_keys(sequence));
                let rows = keys.iter().map(|key| (&**key, KeyKind::Object, true));
                indexes.update_index(ID, previous.as_ref(), &state, rows)?;
                indexes.flush_updates()
            };
            let database = open_database(&path, &keyring);
            database.run_job(add_keys).await.unwrap();
            copies.push(std::fs::read(&path).unwrap());
        }
        // Returns whether the file still has the index, and requires every key of its cursor.
        let check_index = move |indexes: &Indexes| {
            let Some(reader) = indexes.open_reader(ID)? else {
                return Ok(false);
            };
            let mut start = String::new();
            for expected in build_keys(reader.state.cursor.sequence) {
                let key = reader.find_next_key(start.as_bytes(), &[KeyKind::Object])?;
                assert_eq!(key.as_ref(), Some(&expected));
                start = expected + "\0";
            }
            Ok(true)
        };
        let (latest, mut replacement_count) = (copies.pop().unwrap(), 0);
        let check_file = async |start: usize, block: &[u8]| {
            std::fs::write(&path, &latest).unwrap();
            let database = open_database(&path, &keyring);
            if is_open {
                database.run_job(|_| Ok(())).await.unwrap();
            }
            let file = std::fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(block, start as u64).unwrap();
            match database.run_job(check_index).await {
                Err(error) if is_open && error.to_string().contains("has changed on disk") => {
                    database.run_job(check_index).await.unwrap()
                }
                result => result.unwrap(),
            }
        };
        assert!(check_file(0, &[]).await);
        for copy in copies {
            for start in (HEADER_SIZE..copy.len().min(latest.len())).step_by(BLOCK_SIZE) {
                let range = start..start + BLOCK_SIZE;
                let old_block = &copy[range.clone()];
                if old_block != [0; BLOCK_SIZE] && old_block != &latest[range] {
                    replacement_count += usize::from(!check_file(start, old_block).await);
                }
            }
        }
        assert!(replacement_count > 0);
    }
}
