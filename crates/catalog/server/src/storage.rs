//! Opens a replica's data directory, and refills it if it is corrupt.

use crate::CatalogConfig;
use crate::integrity::{self, Quarantine, find_fault};
use crate::internal::Dialer;
use crate::replica::LastCommit;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::{DataDir, LogStore, ReplicaRecord, StateStore, run_blocking};
use coravel_catalog_state::{Durability, StateMachine, StorageFault};
use coravel_pki::{PkiError, TrustAnchor};
use coravel_protocol::history::LogPosition;
use coravel_types::{CatalogHostId, CatalogIncarnation};
use std::time::Duration;
use tokio::time::timeout;

/// Covers the election that follows the exit of a corrupt leader.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Storage {
    pub directory: DataDir,
    pub state: StateMachine,
    pub state_store: StateStore,
    pub log: LogStore,
    pub was_refilled: bool,
}

/// Fails if another root key than that of `anchor` has signed a slot grant of `state`.
pub fn verify_slot_grants(state: &StateMachine, anchor: &TrustAnchor) -> Result<(), PkiError> {
    state
        .get_map()
        .membership
        .operators
        .values()
        .filter_map(|operator| operator.grant.as_ref())
        .try_for_each(|grant| anchor.verify_slot_grant(grant))
}

fn build_foreign_error(directory: &DataDir, error: PkiError) -> ReplicaError {
    ReplicaError::ForeignDirectory {
        path: directory.get_path().to_owned(),
        reason: error.to_string(),
    }
}

/// For a directory with a damaged record, returns the last entry of its state if that is readable.
/// Fails if the state belongs to another root key, because a refill would delete it (I18).
fn identify_catalog(
    directory: &DataDir,
    anchor: &TrustAnchor,
) -> Result<Option<LogPosition>, ReplicaError> {
    // Without a log, the directory's creation or its retirement was interrupted.
    if directory.get_state_size() == 0 || !directory.get_log_path().exists() {
        return Ok(None);
    }
    let state = match directory.detect_bad_sector(|| directory.open_offline_state()) {
        Err(error) if matches!(find_fault(&error), Some(StorageFault::Corrupt(_))) => {
            return Ok(None);
        }
        result => result?,
    };
    verify_slot_grants(&state, anchor).map_err(|error| build_foreign_error(directory, error))?;
    Ok(read_position(&state))
}

/// Returns `None` if `state` has no incarnation yet, or its Raft metadata is unreadable.
fn read_position(state: &StateMachine) -> Option<LogPosition> {
    let history = StateStore::new(state.clone()).ok()?.subscribe_history();
    let position = history.borrow().get_last_position();
    (position.incarnation != CatalogIncarnation::default()).then_some(position)
}

impl Storage {
    /// The caller holds the lock of `directory`. A corrupt directory delays the return until the
    /// other replicas have a quorum.
    pub async fn open(
        directory: DataDir,
        config: &CatalogConfig,
        host: CatalogHostId,
        dialer: &Dialer,
        anchor: &TrustAnchor,
    ) -> Result<Self, ReplicaError> {
        let cache_size_bytes = config.storage.cache_size_bytes;
        let mut was_refilled = false;
        let owned_directory = directory.clone();
        run_blocking(move || owned_directory.remove_staging_directory()).await?;
        loop {
            let owned_directory = directory.clone();
            let loading = run_blocking(move || {
                owned_directory.check_formats()?;
                owned_directory.detect_bad_sector(|| owned_directory.load_record(host))
            });
            let record = match loading.await {
                Err(error @ ReplicaError::Corrupt { .. }) if !was_refilled => {
                    let (owned_directory, anchor) = (directory.clone(), anchor.clone());
                    let position =
                        run_blocking(move || identify_catalog(&owned_directory, &anchor)).await?;
                    let (record, reason) = (ReplicaRecord::generate(host), error.to_string());
                    wait_until_refillable(&directory, dialer, &record, position, &reason).await?;
                    retire_files(&directory, record).await?;
                    was_refilled = true;
                    continue;
                }
                result => result?,
            };
            if let Some(cluster) = record.cluster {
                anchor
                    .check_cluster_id(cluster)
                    .map_err(|error| build_foreign_error(&directory, error))?;
            }
            let quarantine = Quarantine::for_replica(directory.get_path(), record.id);
            quarantine.check_sync_marker()?;
            if !directory.is_retirement_interrupted(record.id) {
                let marker = quarantine.find_corruption();
                let is_refillable = async |reason| {
                    let quorum = integrity::wait_for_healthy_quorum(dialer, &record, None, reason);
                    timeout(QUORUM_TIMEOUT, quorum).await.is_ok()
                };
                let reason = match &marker {
                    Some(reason) if is_refillable(reason).await => reason.clone(),
                    // Without a quorum these files may be needed, so a marker is verified again.
                    _ => {
                        let (directory, needs_scrub) = (directory.clone(), marker.is_some());
                        let anchor = anchor.clone();
                        let open = move || {
                            Self::open_files(
                                directory,
                                record,
                                &anchor,
                                cache_size_bytes,
                                needs_scrub,
                            )
                        };
                        let error = match run_blocking(open).await {
                            Ok(storage) => {
                                quarantine.remove_corruption_markers();
                                return Ok(Self {
                                    was_refilled,
                                    ..storage
                                });
                            }
                            Err(error) => error,
                        };
                        match find_fault(&error) {
                            Some(StorageFault::Corrupt(reason)) if !was_refilled => reason,
                            Some(fault) => return Err(quarantine.record_fault(fault)),
                            None => return Err(error),
                        }
                    }
                };
                let position = quarantine.find_last_commit().map(|commit| commit.position);
                wait_until_refillable(&directory, dialer, &record, position, &reason).await?;
            }
            retire_files(&directory, record).await?;
            quarantine.remove_corruption_markers();
            quarantine.remove_last_commit();
            was_refilled = true;
        }
    }

    fn open_files(
        directory: DataDir,
        mut record: ReplicaRecord,
        anchor: &TrustAnchor,
        cache_size_bytes: usize,
        needs_scrub: bool,
    ) -> Result<Self, ReplicaError> {
        directory.check_state_exists(&record)?;
        // redb refuses every request after an I/O error, so each attempt opens the file again.
        let (state, state_store) = directory.detect_bad_sector(|| {
            let state = directory.open_state(cache_size_bytes)?;
            if needs_scrub {
                integrity::scrub_rows(&state, usize::MAX)?;
            }
            Ok((state.clone(), StateStore::new(state)?))
        })?;
        if record.cluster.is_none() {
            verify_slot_grants(&state, anchor)
                .map_err(|error| build_foreign_error(&directory, error))?;
            record.cluster = Some(anchor.get_cluster_id());
            directory.save_record(&record)?;
        }
        let applied = *state_store.subscribe_applied().borrow();
        let record_position = |error: &ReplicaError| {
            let quarantine = Quarantine::for_replica(directory.get_path(), record.id);
            let recorded_index = quarantine
                .find_last_commit()
                .map(|commit| commit.position.index);
            if find_fault(error).is_some()
                && let Some(position) = read_position(&state)
                && Some(position.index) > recorded_index
            {
                let unix_ms = None;
                let commit = LastCommit { position, unix_ms };
                quarantine.record_last_commit(commit, Durability::Deferred);
            }
        };
        let open_log = || LogStore::open(directory.clone(), record, applied);
        let log = directory
            .detect_bad_sector(open_log)
            .inspect_err(record_position)?;
        Ok(Self {
            directory,
            state,
            state_store,
            log,
            was_refilled: false,
        })
    }
}

/// Fails if the catalog has lost `position`, the last entry that `directory` has applied (I18).
async fn wait_until_refillable(
    directory: &DataDir,
    dialer: &Dialer,
    record: &ReplicaRecord,
    position: Option<LogPosition>,
    reason: &str,
) -> Result<(), ReplicaError> {
    let incarnation = position
        .filter(|_| record.group.is_none())
        .map(|position| position.incarnation);
    let leader = integrity::wait_for_healthy_quorum(dialer, record, incarnation, reason).await;
    if let Some((history, position)) = leader.history.zip(position)
        && history.has_replaced_position(position)
    {
        return Err(ReplicaError::LostCommits {
            path: directory.get_path().to_owned(),
            index: position.index,
            host: leader.id.host,
        });
    }
    tracing::error!(
        reason,
        "the data directory is corrupt; retiring its files for a refill"
    );
    Ok(())
}

/// The replica then joins as a learner under a new Raft ID (I14).
async fn retire_files(directory: &DataDir, record: ReplicaRecord) -> Result<(), ReplicaError> {
    let directory = directory.clone();
    run_blocking(move || directory.retire_files(record.id)).await
}
