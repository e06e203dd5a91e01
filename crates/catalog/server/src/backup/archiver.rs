//! Copies snapshots and applied log entries to the archive. Its failures never stop the replica.

use super::generation::{
    Generation, find_latest_generation, get_log_path, get_snapshot_path, list_generations,
};
use crate::replica::Replica;
use coravel_catalog_raft::storage::{
    AppliedState, LogFiles, PendingFile, create_directory, run_blocking,
};
use coravel_catalog_raft::types::{LogId, RaftGroupId};
use coravel_catalog_raft::{PathContext, ReplicaError};
use coravel_catalog_state::StateMachine;
use coravel_runtime::read_wall_clock_ms;
use openraft::LogIdOptionExt;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, atomic::Ordering};
use std::{fs, time::Duration};
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_secs(10);

struct OpenGeneration {
    generation: Generation,
    log: LogFiles,
}

impl OpenGeneration {
    fn open(generation: Generation) -> Result<Self, ReplicaError> {
        let log = LogFiles::open(&get_log_path(&generation.path))?;
        Ok(Self { generation, log })
    }

    fn get_next_index(&self) -> u64 {
        self.log.get_indexes().end.max(self.generation.next_index)
    }
}

pub async fn run_archiver(replica: Arc<Replica>, directory: PathBuf) -> Result<(), ReplicaError> {
    let path = directory.join(format!("host-{}", replica.id.host));
    replica.wait_until_active().await;
    let mut current = None;
    loop {
        match update_archive(&replica, &path, current.take()).await {
            Ok(generation) => current = generation,
            Err(error) => {
                replica.metrics.archive_errors.inc();
                tracing::error!(%error, "cannot write the catalog archive");
                sleep(RETRY_DELAY).await;
            }
        }
        let next_index = replica.applied.borrow().next_index();
        let lag = next_index.saturating_sub(replica.archive_next_index.load(Ordering::Relaxed));
        replica.metrics.archive_lag_entries.set(lag as i64);
        sleep(replica.config.archive.log_interval).await;
    }
}

async fn update_archive(
    replica: &Replica,
    path: &Path,
    current: Option<OpenGeneration>,
) -> Result<Option<OpenGeneration>, ReplicaError> {
    let applied = *replica.applied.borrow();
    let (Some(group), Some(applied), true) = (
        replica.log.get_record().group,
        applied,
        replica.is_started(),
    ) else {
        return Ok(None);
    };
    let mut current = match current {
        Some(current) => Some(current),
        None => {
            let path = path.to_owned();
            run_blocking(move || resume_generation(&path, group)).await?
        }
    };
    if let Some(open) = current {
        current = append_applied_entries(replica, open, applied).await?;
    }
    let config = &replica.config.archive;
    let is_recent = |open: &OpenGeneration| {
        Duration::from_millis(read_wall_clock_ms().saturating_sub(open.generation.created_unix_ms))
            < config.snapshot_interval
    };
    let current = match current.filter(is_recent) {
        Some(current) => current,
        None => {
            let (state, path, count) = (
                replica.state.clone(),
                path.to_owned(),
                config.snapshot_count,
            );
            run_blocking(move || start_generation(&state, &path, group, count)).await?
        }
    };
    replica
        .archive_next_index
        .store(current.get_next_index(), Ordering::Relaxed);
    Ok(Some(current))
}

/// Returns `None` if the latest generation cannot be continued.
fn resume_generation(
    path: &Path,
    group: RaftGroupId,
) -> Result<Option<OpenGeneration>, ReplicaError> {
    create_directory(path)?;
    let latest = find_latest_generation(path)?.filter(|generation| generation.group == group);
    match latest.map(OpenGeneration::open).transpose() {
        Err(error @ ReplicaError::Corrupt { .. }) => {
            tracing::warn!(%error, "starting a new generation of the catalog archive");
            Ok(None)
        }
        result => result,
    }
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
    let last_entry = replica
        .log
        .read_entries(applied.index..applied.index + 1)
        .await?
        .pop();
    if last_entry.map(|entry| entry.log_id) != Some(applied) {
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
        open = run_blocking(move || open.log.append_entries(&entries).map(|()| open)).await?;
    }
    Ok(Some(open))
}

fn start_generation(
    state: &StateMachine,
    path: &Path,
    group: RaftGroupId,
    kept_count: usize,
) -> Result<OpenGeneration, ReplicaError> {
    let (mut older, incomplete): (Vec<_>, Vec<_>) = list_generations(path)?
        .into_iter()
        .partition(Generation::is_complete);
    remove_generations(&incomplete)?;
    let snapshot = state.open_snapshot()?;
    let next_index = AppliedState::decode(snapshot.get_raft_metadata())?
        .last_applied
        .next_index();
    // Names stay in order if the clock moves back.
    let min_unix_ms = older
        .last()
        .map_or(0, |generation| generation.created_unix_ms + 1);
    let generation = Generation::new(
        path,
        read_wall_clock_ms().max(min_unix_ms),
        group,
        next_index,
    );
    create_directory(&generation.path)?;
    let snapshot_path = get_snapshot_path(&generation.path);
    let file = PendingFile::create(&snapshot_path)?;
    let mut writer = BufWriter::new(file.get_file());
    snapshot.export_to_writer(&mut writer)?;
    writer.flush().with_path(&snapshot_path)?;
    drop(writer);
    file.commit()?;
    tracing::info!(path = ?generation.path, "archived a catalog snapshot");
    // A restore from a wrong backup must not cost the archive that it should have used.
    older.retain(|generation| generation.group == group);
    remove_generations(&older[..(older.len() + 1).saturating_sub(kept_count)])?;
    OpenGeneration::open(generation)
}

fn remove_generations(generations: &[Generation]) -> Result<(), ReplicaError> {
    generations
        .iter()
        .try_for_each(|generation| fs::remove_dir_all(&generation.path).with_path(&generation.path))
}
