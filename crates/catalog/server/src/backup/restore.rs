//! Creates a new catalog incarnation from a backup.

use super::generation::{find_latest_generation, get_log_path, get_snapshot_path};
use crate::clock::CatalogClock;
use crate::internal::Addresses;
use coravel_catalog_raft::storage::{
    AppliedState, DataDir, LogFiles, apply_entries, check_host_is_listed,
};
use coravel_catalog_raft::types::{RaftGroupId, ReplicaId, encode_value};
use coravel_catalog_raft::{PathContext, ReplicaError};
use coravel_catalog_state::{Durability, InternalCommand, LogCommand, StateMachine};
use coravel_protocol::command::CatalogPosition;
use coravel_types::{CatalogHostId, CatalogIncarnation};
use openraft::LogIdOptionExt;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

const REPLAY_BATCH_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoreSummary {
    pub snapshot_path: PathBuf,
    pub replayed_entry_count: u64,
    /// The last command of the old incarnation that the restored catalog includes.
    pub restored_position: CatalogPosition,
    pub new_incarnation: CatalogIncarnation,
}

/// Fills the empty `data_dir` of `host` from `source`: a backup file, one generation of an archive,
/// or a host's archive directory, of which it uses the latest generation.
///
/// Restore on one host only. The other hosts of `catalog_addresses` start with empty directories
/// and copy from it. The catalog accepts commands once four of five have joined.
pub fn restore_data_dir(
    data_dir: &Path,
    host: CatalogHostId,
    catalog_addresses: &Addresses,
    source: &Path,
) -> Result<RestoreSummary, ReplicaError> {
    check_host_is_listed(host, catalog_addresses)?;
    let (snapshot_path, log) = open_source(source)?;
    let snapshot = File::open(&snapshot_path).with_path(&snapshot_path)?;
    let directory = DataDir::open_empty(data_dir)?;
    let restore = || {
        let state = directory.open_offline_state()?;
        state.import_snapshot(BufReader::new(snapshot))?;
        let replayed_entry_count = log.map_or(Ok(0), |log| replay_log(&state, &log, source))?;
        let restored_position = state.get_position();
        let new_incarnation = start_incarnation(&state, catalog_addresses)?;
        let id = ReplicaId::generate(host);
        directory.create_group(&state, RaftGroupId(new_incarnation.0), id, [id].into())?;
        Ok(RestoreSummary {
            snapshot_path,
            replayed_entry_count,
            restored_position,
            new_incarnation,
        })
    };
    restore().inspect_err(|_| directory.discard_state())
}

fn open_source(source: &Path) -> Result<(PathBuf, Option<LogFiles>), ReplicaError> {
    if !source.is_dir() {
        return Ok((source.to_owned(), None));
    }
    let generation_path = match find_latest_generation(source)? {
        Some(generation) => generation.path,
        None if get_snapshot_path(source).is_file() => source.to_owned(),
        None => {
            return Err(ReplicaError::NoBackup {
                path: source.to_owned(),
            });
        }
    };
    let log = LogFiles::open(&get_log_path(&generation_path))?;
    Ok((get_snapshot_path(&generation_path), Some(log)))
}

fn replay_log(state: &StateMachine, log: &LogFiles, source: &Path) -> Result<u64, ReplicaError> {
    let mut applied = AppliedState::decode(state.get_raft_metadata()?.as_deref())?;
    let (first_index, indexes) = (applied.last_applied.next_index(), log.get_indexes());
    if indexes.start > first_index {
        let reason = format!(
            "the log starts at entry {}, expected entry {first_index}",
            indexes.start
        );
        return Err(ReplicaError::from_corruption(source, reason));
    }
    while let Some(extent) = log.locate_entries(
        applied.last_applied.next_index()..indexes.end,
        REPLAY_BATCH_BYTES,
    )? {
        apply_entries(state, &mut applied, &extent.read_entries()?)?;
        state.apply_batch(&[], &encode_value(&applied), Durability::Immediate)?;
    }
    Ok(applied.last_applied.next_index() - first_index)
}

fn start_incarnation(
    state: &StateMachine,
    addresses: &Addresses,
) -> Result<CatalogIncarnation, ReplicaError> {
    let incarnation = CatalogIncarnation(rand::random_range(1..=u64::MAX));
    let commands = [
        InternalCommand::StartIncarnation(incarnation),
        InternalCommand::SetCatalogAddresses(addresses.clone()),
    ];
    let commands = commands.map(|command| LogCommand::Internal {
        command,
        unix_ms: CatalogClock::resume_from(state).get_unix_ms(),
    });
    let outcomes = state.apply_batch(
        &commands,
        &encode_value(&AppliedState::default()),
        Durability::Deferred,
    )?;
    outcomes
        .into_iter()
        .collect::<Result<(), _>>()
        .map_err(ReplicaError::from_cause)?;
    Ok(incarnation)
}
