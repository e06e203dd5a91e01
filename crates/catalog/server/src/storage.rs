//! Opens a replica's data directory, and refills it if it is corrupt.

use crate::CatalogConfig;
use crate::integrity::{self, Quarantine, find_fault};
use crate::internal::Dialer;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::{DataDir, LogStore, ReplicaRecord, StateStore, run_blocking};
use coravel_catalog_state::{StateMachine, StorageFault};
use coravel_types::CatalogHostId;

pub struct Storage {
    pub directory: DataDir,
    pub state: StateMachine,
    pub state_store: StateStore,
    pub log: LogStore,
    pub was_refilled: bool,
}

impl Storage {
    /// The caller holds the lock of `directory`. A corrupt directory delays the return until the
    /// other replicas have a quorum.
    pub async fn open(
        directory: DataDir,
        config: &CatalogConfig,
        host: CatalogHostId,
        dialer: &Dialer,
    ) -> Result<Self, ReplicaError> {
        let cache_size_bytes = config.storage.cache_size_bytes;
        let mut was_refilled = false;
        loop {
            let owned_directory = directory.clone();
            let record = run_blocking(move || owned_directory.load_record(host)).await?;
            let quarantine = Quarantine::for_replica(directory.get_path(), record.id);
            quarantine.check_sync_marker()?;
            let reason = if let Some(reason) = quarantine.find_corruption() {
                reason
            } else {
                let directory = directory.clone();
                let open = move || Self::open_files(directory, record, cache_size_bytes);
                let error = match run_blocking(open).await {
                    Ok(storage) => {
                        return Ok(Self {
                            was_refilled,
                            ..storage
                        });
                    }
                    Err(error) => error,
                };
                match find_fault(&error) {
                    // No marker yet: the next start finds the same, unless the cause has gone.
                    Some(StorageFault::Corrupt(reason)) if !was_refilled => reason,
                    Some(fault) => return Err(quarantine.record_fault(fault)),
                    None => return Err(error),
                }
            };
            integrity::wait_for_healthy_quorum(dialer, &record, &reason).await;
            integrity::empty_directory(directory.clone(), quarantine, reason).await?;
            was_refilled = true;
        }
    }

    fn open_files(
        directory: DataDir,
        record: ReplicaRecord,
        cache_size_bytes: usize,
    ) -> Result<Self, ReplicaError> {
        let state = directory.open_state(cache_size_bytes)?;
        let state_store = StateStore::new(state.clone())?;
        let applied = *state_store.subscribe_applied().borrow();
        let log = LogStore::open(directory.clone(), record, applied)?;
        Ok(Self {
            directory,
            state,
            state_store,
            log,
            was_refilled: false,
        })
    }
}
