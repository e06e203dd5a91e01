//! Copies applied log entries to the archive, and decides when a generation starts. Its failures
//! never stop the replica.

use super::generation::{Generation, GenerationEnd, list_generations};
use super::snapshot_writer::{create_generation, remove_old_generations};
use crate::error::RequestError;
use crate::replica::Replica;
use crate::service::wait_for_commits;
use coravel_catalog_raft::storage::{
    AppliedState, ChainHash, LogFiles, create_directory, run_blocking,
};
use coravel_catalog_raft::types::{Entry, LogId};
use coravel_catalog_raft::{PathContext, ReplicaError};
use coravel_runtime::{find_backup_defect, read_wall_clock_ms};
use coravel_types::{CatalogIncarnation, FeatureLevel};
use openraft::LogIdOptionExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const RETRY_DELAY: Duration = Duration::from_secs(10);
const READ_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The mean rate at which the current generation is read again.
const SCRUB_BYTES_PER_SECOND: u64 = 4 << 20;
/// The least time between two scrubs, as a multiple of `archive.log_interval`.
const MIN_SCRUB_INTERVAL_MULTIPLE: u32 = 10;

struct OpenGeneration {
    generation: Generation,
    log: LogFiles,
    /// The chain's value after `log`. `None` in a generation from before feature level 7.
    chain_hash: Option<ChainHash>,
    opened_at: Instant,
    /// The generation's age at `opened_at`.
    initial_age: Duration,
    /// Exactly one task, which ends at the first damage that it finds.
    scrub: JoinSet<ReplicaError>,
}

/// Returns the first damage or read error.
async fn scrub_generation(generation: Generation, min_interval: Duration) -> ReplicaError {
    let mut size_bytes = 0;
    loop {
        sleep(min_interval.max(Duration::from_secs(size_bytes / SCRUB_BYTES_PER_SECOND))).await;
        let copy = generation.clone();
        size_bytes = match run_blocking(move || copy.verify_files()).await {
            Ok(size_bytes) => size_bytes,
            Err(error @ ReplicaError::Corrupt { .. }) => return error,
            Err(error) => return ReplicaError::from_corruption(&generation.path, error),
        };
    }
}

impl OpenGeneration {
    async fn open(
        replica: &Replica,
        generation: Generation,
        initial_age: Duration,
    ) -> Result<Self, ReplicaError> {
        let copy = generation.clone();
        let open_log = move || {
            let mut log = copy.open_intact_log()?;
            let chain_hash = copy.verify_chain(&log)?;
            log.sync_entries().map(|()| (log, chain_hash))
        };
        let (mut log, chain_hash) = run_blocking(open_log).await?;
        if replica.state.get_map().membership.feature_level >= FeatureLevel::STRICT_RESTORE {
            // Not random: after a rollback, a file must replace its predecessor in an incremental copy.
            log.set_initial_salt(generation.created_unix_ms ^ generation.named_incarnation.0);
        }
        let interval = replica
            .config
            .archive
            .log_interval
            .saturating_mul(MIN_SCRUB_INTERVAL_MULTIPLE);
        Ok(Self {
            scrub: JoinSet::from_iter([scrub_generation(generation.clone(), interval)]),
            generation,
            log,
            chain_hash,
            opened_at: Instant::now(),
            initial_age,
        })
    }

    fn get_age(&self) -> Duration {
        self.initial_age.saturating_add(self.opened_at.elapsed())
    }

    fn get_next_index(&self) -> u64 {
        self.log.get_indexes().end.max(self.generation.next_index)
    }

    fn append_entries(&mut self, entries: &[Entry]) -> Result<(), ReplicaError> {
        match &mut self.chain_hash {
            Some(hash) => *hash = self.log.append_chained_entries(entries, *hash)?,
            None => self.log.append_entries(entries)?,
        }
        Ok(())
    }

    /// Returns whether the generation and the replica's later entries give the chain of the replica's
    /// state, or `None` if its log lacks those entries. Two histories can end with equal entries.
    async fn leads_to_state(&self, replica: &Replica) -> Result<Option<bool>, ReplicaError> {
        let Some(mut hash) = self.chain_hash else {
            return Ok(Some(true));
        };
        let state = replica.state.clone();
        let metadata = run_blocking(move || state.get_raft_metadata()).await?;
        let applied = AppliedState::decode(metadata.as_deref())?;
        let mut indexes = self.get_next_index()..applied.last_applied.next_index();
        while !indexes.is_empty() {
            let entries = replica.log.read_entries(indexes.clone()).await?;
            if entries.is_empty() {
                return Ok(None);
            }
            indexes.start += entries.len() as u64;
            hash = entries.iter().fold(hash, ChainHash::add_entry);
        }
        Ok(Some(applied.chain_hash == Some(hash)))
    }

    /// Completes the appends, and fails if files are damaged or the file system was unmounted.
    fn confirm_files(&mut self) -> Result<(), ReplicaError> {
        if let Some(result) = self.scrub.try_join_next() {
            return Err(result.unwrap_or_else(ReplicaError::from_cause));
        }
        if !self.generation.has_snapshot() {
            let path = &self.generation.path;
            return Err(ReplicaError::from_corruption(path, "it has no snapshot"));
        }
        self.log
            .check_file_sizes()
            .and_then(|()| self.log.sync_end_marker())
            .map_err(|error| self.log.diagnose_error(error))
    }
}

struct Archiver {
    replica: Arc<Replica>,
    path: PathBuf,
    /// Receives the entries, also while the next generation's snapshot is written.
    current: Option<OpenGeneration>,
    /// Whether `current` must be read from the archive: at the start, and after an error that
    /// leaves it intact.
    needs_resume: bool,
    resume_retry_time: Instant,
    /// At most one call of `create_generation`.
    creation: JoinSet<Result<Generation, RequestError>>,
    /// The replica's log is retained from here while `creation` runs.
    creation_next_index: u64,
    creation_retry_time: Instant,
}

pub async fn run_archiver(replica: Arc<Replica>, directory: PathBuf) -> Result<(), ReplicaError> {
    replica.wait_until_active().await;
    let mut archiver = Archiver {
        path: directory.join(format!("host-{}", replica.id.host)),
        replica: replica.clone(),
        current: None,
        needs_resume: true,
        resume_retry_time: Instant::now(),
        creation: JoinSet::new(),
        creation_next_index: 0,
        creation_retry_time: Instant::now(),
    };
    loop {
        if replica.is_started()
            && let Err(error) = archiver.update_archive().await
        {
            archiver.close_generation(&error);
            if !matches!(error, ReplicaError::Corrupt { .. }) {
                sleep(RETRY_DELAY).await;
            }
        }
        sleep(replica.config.archive.log_interval).await;
    }
}

impl Archiver {
    fn report_error(&self, error: &impl fmt::Display) {
        self.replica.metrics.archive_errors.inc();
        tracing::error!(%error, "cannot write the catalog archive");
    }

    fn close_generation(&mut self, error: &ReplicaError) {
        self.report_error(error);
        self.current = None;
        // A repeated fsync succeeds without writing what the failed one lost.
        self.needs_resume = !matches!(
            error,
            ReplicaError::Corrupt { .. } | ReplicaError::SyncFailed { .. }
        );
    }

    async fn update_archive(&mut self) -> Result<(), ReplicaError> {
        let incarnation = self.replica.state.get_position().incarnation;
        let created = self.take_created_generation();
        self.needs_resume &= created.is_none();
        if self.needs_resume && Instant::now() >= self.resume_retry_time {
            match resume_generation(&self.replica, self.path.clone(), incarnation).await {
                Ok(current) => (self.current, self.needs_resume) = (current, false),
                // The error may be permanent, so a new generation is attempted too.
                Err(error) => {
                    self.close_generation(&error);
                    self.resume_retry_time = Instant::now() + RETRY_DELAY;
                }
            }
        }
        self.extend_current_generation().await?;
        if let Some(generation) = created {
            self.current =
                Some(OpenGeneration::open(&self.replica, generation, Duration::ZERO).await?);
            self.extend_current_generation().await?;
            let (path, count) = (
                self.path.clone(),
                self.replica.config.archive.snapshot_count,
            );
            let removal = run_blocking(move || remove_old_generations(&path, incarnation, count));
            if let Err(error) = removal.await {
                self.report_error(&error);
            }
        }
        let snapshot_interval = self.replica.config.archive.snapshot_interval;
        let level = self.replica.state.get_map().membership.feature_level;
        let is_recent = self.current.as_ref().is_some_and(|open| {
            open.get_age() < snapshot_interval
                && (open.chain_hash.is_some() || level < FeatureLevel::TICKETS_AND_LEASES)
        });
        if !is_recent && self.creation.is_empty() && Instant::now() >= self.creation_retry_time {
            self.creation_next_index = self.replica.applied.borrow().next_index();
            let (replica, path) = (self.replica.clone(), self.path.clone());
            self.creation
                .spawn(create_generation(replica, path, incarnation));
        }
        let needed_indexes = [
            self.current.as_ref().map(OpenGeneration::get_next_index),
            (!self.creation.is_empty()).then_some(self.creation_next_index),
        ];
        if let Some(index) = needed_indexes.into_iter().flatten().min() {
            self.replica.archive.set_next_index(index);
        }
        Ok(())
    }

    fn take_created_generation(&mut self) -> Option<Generation> {
        match self.creation.try_join_next()? {
            Ok(Ok(generation)) => return Some(generation),
            Ok(Err(error)) => self.report_error(&error),
            Err(error) => self.report_error(&error),
        }
        self.creation_retry_time = Instant::now() + RETRY_DELAY;
        None
    }

    async fn extend_current_generation(&mut self) -> Result<(), ReplicaError> {
        let replica = &self.replica;
        let (time, is_current) = (Instant::now(), replica.health.current.is_set());
        let applied = *replica.applied.borrow();
        let (Some(open), Some(applied)) = (self.current.take(), applied) else {
            return Ok(());
        };
        let Some(mut open) = append_applied_entries(replica, open, applied).await? else {
            return Ok(());
        };
        let data_dir = replica.config.data_dir.clone();
        let confirm = move || -> Result<_, ReplicaError> {
            open.confirm_files()?;
            let path = &open.generation.path;
            Ok((find_backup_defect(&data_dir, path).with_path(path)?, open))
        };
        let (defect, open) = run_blocking(confirm).await?;
        self.current = Some(open);
        let defect = defect.filter(|_| !replica.state.allows_shared_hosts());
        replica.archive.set_defect(defect);
        // Otherwise the replica may lack commits.
        if is_current && defect.is_none() {
            replica.archive.set_local_time(time);
        }
        Ok(())
    }
}

/// Returns `None` unless the latest generation of `incarnation` ends with an entry of the replica's
/// log. Any other may be that of a copy of the catalog, or hold commits that the catalog has lost.
async fn resume_generation(
    replica: &Replica,
    path: PathBuf,
    incarnation: CatalogIncarnation,
) -> Result<Option<OpenGeneration>, ReplicaError> {
    let list_own_generations = move || -> Result<_, ReplicaError> {
        create_directory(&path)?;
        let mut generations = list_generations(&path)?;
        generations.retain(|generation| generation.read_incarnation() == Some(incarnation));
        let end = generations.last().map(read_resumable_end).transpose()?;
        Ok((generations, end.flatten()))
    };
    let (generations, end) = run_blocking(list_own_generations).await?;
    let (Some(latest), Some((log_id, archived_entry))) = (generations.last(), end) else {
        return Ok(None);
    };
    // An entry that is not applied may not have arrived yet, or may be replaced.
    while replica.applied.borrow().index() < Some(log_id.index)
        && wait_for_commits(replica).await.is_err()
    {
        sleep(READ_RETRY_DELAY).await;
    }
    let is_applied = replica.applied.borrow().index() >= Some(log_id.index);
    let indexes = log_id.index..log_id.index + 1;
    match replica.log.read_entries(indexes).await?.pop() {
        None if is_applied => return Ok(None),
        Some(entry)
            if entry.log_id == log_id
                && archived_entry.is_none_or(|archived| archived == entry) =>
        {
            // A generation from the future is due at once.
            let age_ms = read_wall_clock_ms().checked_sub(latest.created_unix_ms);
            let age = age_ms.map_or(Duration::MAX, Duration::from_millis);
            let open = OpenGeneration::open(replica, latest.clone(), age).await?;
            // The state cannot confirm an entry that it has not applied.
            match open.leads_to_state(replica).await? {
                Some(true) => return Ok(Some(open)),
                Some(false) if is_applied => {}
                Some(false) | None => return Ok(None),
            }
        }
        _ => {}
    }
    tracing::error!(
        path = ?latest.path,
        "the archive holds commits that the catalog has lost; keeping its generations"
    );
    run_blocking(move || generations.iter().try_for_each(Generation::mark_diverged)).await?;
    Ok(None)
}

fn read_resumable_end(generation: &Generation) -> Result<Option<GenerationEnd>, ReplicaError> {
    if generation.is_version_1 || !generation.has_snapshot() || generation.is_diverged()? {
        return Ok(None);
    }
    generation.read_end()
}

async fn has_log_entry(replica: &Replica, log_id: LogId) -> Result<bool, ReplicaError> {
    let entries = replica
        .log
        .read_entries(log_id.index..log_id.index + 1)
        .await?;
    Ok(entries.last().is_some_and(|entry| entry.log_id == log_id))
}

/// Returns `None` if the replica's log lacks entries that `open` needs.
async fn append_applied_entries(
    replica: &Replica,
    mut open: OpenGeneration,
    applied: LogId,
) -> Result<Option<OpenGeneration>, ReplicaError> {
    if open.get_next_index() > applied.index {
        return Ok(Some(open));
    }
    // After a snapshot is installed, the log may briefly hold entries that never committed.
    if !has_log_entry(replica, applied).await? {
        return Ok(None);
    }
    while open.get_next_index() <= applied.index {
        let entries = replica
            .log
            .read_entries(open.get_next_index()..applied.index + 1)
            .await?;
        if entries.is_empty() {
            return Ok(None);
        }
        open = run_blocking(move || open.append_entries(&entries).map(|()| open)).await?;
    }
    Ok(Some(open))
}
