//! Creates a new catalog incarnation from a backup.

use super::selection::{ArchivedIncarnation, BackupFiles, Recency, list_incarnations};
use super::sources::Sources;
use super::unchained::check_logs_agree;
use crate::clock::CatalogClock;
use crate::internal::Addresses;
use crate::storage::verify_slot_grants;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::{
    AppliedState, DataDir, EntryRange, apply_entries, check_host_is_listed,
};
use coravel_catalog_raft::types::{RaftGroupId, ReplicaId, encode_value};
use coravel_catalog_state::{Durability, InternalCommand, LogCommand, StateMachine};
use coravel_pki::TrustAnchor;
use coravel_protocol::command::CatalogPosition;
use coravel_runtime::read_wall_clock_ms;
use coravel_types::{CatalogHostId, CatalogIncarnation, ClusterMap};
use openraft::LogIdOptionExt;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug)]
pub struct RestoreOptions {
    /// One backup file, or any number of generations, hosts' archives and directories of those.
    pub paths: Vec<PathBuf>,
    /// Whether to restore the longest readable prefix if archived entries are lost, and the most
    /// recent incarnation if it lacks commits of another.
    pub accepts_loss: bool,
    /// If set, a backup whose slot grants another root key has signed is refused.
    pub trust_anchor: Option<TrustAnchor>,
    /// Whether a state without placement groups is refused. It has no roster, so its catalog could
    /// not ask the nodes for later commits before it answers gateways.
    pub requires_placement: bool,
}

impl RestoreOptions {
    pub fn from_path(path: &Path) -> Self {
        Self {
            paths: vec![path.to_owned()],
            accepts_loss: false,
            trust_anchor: None,
            requires_placement: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoreSummary {
    pub snapshot_path: PathBuf,
    pub replayed_entry_count: u64,
    /// The last command of the old incarnation that the restored catalog includes.
    pub restored_position: CatalogPosition,
    /// The catalog's time at that command. It does not advance while the catalog has no leader.
    pub last_commit_unix_ms: Option<u64>,
    pub new_incarnation: CatalogIncarnation,
    /// `None` unless `accepts_loss` was set.
    pub lost_entries: Option<EntryRange>,
    /// One description for each other incarnation with commits that the restored catalog lacks.
    /// Empty unless `accepts_loss` was set.
    pub omissions: Vec<String>,
    /// One description for each damaged file that the restore met.
    pub damage: Vec<String>,
}

/// Fills the empty `data_dir` of `host` with every commit that `options.paths` have held, or fails.
/// Where a file is damaged, it uses another generation or another host's archive among them.
///
/// Restore on one host only. The other hosts of `catalog_addresses` start with empty directories
/// and copy from it. The catalog accepts commands once four of five have joined.
pub fn restore_data_dir(
    data_dir: &Path,
    host: CatalogHostId,
    catalog_addresses: &Addresses,
    options: &RestoreOptions,
) -> Result<RestoreSummary, ReplicaError> {
    check_host_is_listed(host, catalog_addresses)?;
    let (sources, selection, recency, others, backup_files) = open_sources(&options.paths)?;
    let directory = DataDir::open_empty(data_dir)?;
    let _lock = directory.acquire_lock()?;
    let restore = || {
        let staging_directory = directory.create_staging_directory()?;
        let mut damage = sources.end.damage.clone();
        let (state, snapshot_path) = import_snapshot(&staging_directory, &sources, &mut damage)?;
        damage.extend(backup_files.damage.iter().cloned());
        let mut applied = AppliedState::decode(state.get_raft_metadata()?.as_deref())?;
        let first_index = applied.last_applied.next_index();
        let end_index = sources.find_readable_end(first_index);
        let lost_entries = sources.end.find_lost_entries(end_index);
        if let (Some(lost_entries), false) = (lost_entries, options.accepts_loss) {
            return Err(ReplicaError::IncompleteBackup {
                lost_entries,
                damage,
            });
        }
        replay_logs(&state, &mut applied, &sources)?;
        let next_index = applied.last_applied.next_index();
        if next_index != end_index {
            let reason =
                format!("its logs end before entry {next_index}, expected entry {end_index}");
            return Err(ReplicaError::from_corruption(&snapshot_path, reason));
        }
        check_cluster(&state, options, &snapshot_path)?;
        check_addresses(&state.get_map(), catalog_addresses)?;
        let restored_position = state.get_position();
        let (lineage, branches) = (state.read_lineage()?, state.read_branches()?);
        let omitted = others
            .iter()
            .filter(|other| !other.is_included_in(&lineage, &branches, recency));
        let mut omissions = Vec::from_iter(omitted.map(ArchivedIncarnation::describe_commits));
        omissions.extend(backup_files.list_omissions(
            restored_position,
            &lineage,
            &branches,
            recency,
        ));
        if !omissions.is_empty() && !options.accepts_loss {
            return Err(ReplicaError::OmittedCommits {
                selection,
                omissions,
            });
        }
        if options.requires_placement && state.get_map().groups.is_empty() {
            return Err(ReplicaError::BackupBeforePlacement {
                path: snapshot_path,
                last_index: restored_position.index.0,
                damage,
            });
        }
        let last_commit_unix_ms = state.get_last_commit_unix_ms();
        let new_incarnation = start_incarnation(&state, catalog_addresses)?;
        let id = ReplicaId::generate(host);
        // The long flush precedes the rename.
        let metadata = encode_value(&AppliedState::default());
        state.apply_batch(&[], &metadata, Durability::Immediate)?;
        directory.install_staged_state()?;
        directory.create_group(&state, RaftGroupId(new_incarnation.0), id, [id].into())?;
        Ok(RestoreSummary {
            snapshot_path,
            replayed_entry_count: end_index - first_index,
            restored_position,
            new_incarnation,
            last_commit_unix_ms,
            lost_entries,
            omissions,
            damage,
        })
    };
    let result = restore().inspect_err(|_| directory.discard_state());
    // The next restore or start removes what remains.
    let _ = directory.remove_staging_directory();
    result
}

fn replay_logs(
    state: &StateMachine,
    applied: &mut AppliedState,
    sources: &Sources,
) -> Result<(), ReplicaError> {
    while let Some(extent) = sources.locate_entries(applied.last_applied.next_index()..u64::MAX)? {
        let (mut entries, mut chain_hash) = (Vec::new(), applied.chain_hash);
        for record in extent.read_records()? {
            if let Some((actual, expected)) = record.previous_hash.zip(chain_hash)
                && actual != expected
            {
                let index = record.entry.log_id.index;
                let reason = format!("entry {index} follows {actual:?}, expected {expected:?}");
                return Err(ReplicaError::from_corruption(extent.get_path(), reason));
            }
            chain_hash = chain_hash.map(|hash| hash.add_entry(&record.entry));
            entries.push(record.entry);
        }
        apply_entries(state, applied, &entries)?;
        state.apply_batch(&[], &encode_value(applied), Durability::Immediate)?;
    }
    Ok(())
}

/// Returns the sources to restore, their description and recency, and the other incarnations
/// and the backup files under `paths`.
fn open_sources(
    paths: &[PathBuf],
) -> Result<
    (
        Sources,
        String,
        Recency,
        Vec<ArchivedIncarnation>,
        BackupFiles,
    ),
    ReplicaError,
> {
    if let [path] = paths
        && !path.is_dir()
    {
        return Ok((
            Sources::from_backup_file(path)?,
            path.display().to_string(),
            Recency::default(),
            Vec::new(),
            BackupFiles::default(),
        ));
    }
    if let Some(path) = paths.iter().find(|path| path.is_file()) {
        return Err(ReplicaError::BackupFileAmongPaths { path: path.clone() });
    }
    let (mut incarnations, backup_files) = list_incarnations(paths)?;
    let selected = incarnations.pop().ok_or(ReplicaError::NoBackup {
        path: PathBuf::new(),
    })?;
    if !selected.is_chained {
        check_logs_agree(&selected.sources)?;
    }
    let (description, recency) = (selected.describe_commits(), selected.get_recency());
    Ok((
        selected.sources,
        description,
        recency,
        incarnations,
        backup_files,
    ))
}

fn check_cluster(
    state: &StateMachine,
    options: &RestoreOptions,
    path: &Path,
) -> Result<(), ReplicaError> {
    let Some(anchor) = &options.trust_anchor else {
        return Ok(());
    };
    verify_slot_grants(state, anchor).map_err(|error| ReplicaError::ForeignBackup {
        path: path.to_owned(),
        reason: error.to_string(),
    })
}

/// Refuses `addresses` from before a replacement that `map` has, which would leave the new host out
/// of the catalog. A new host has a greater number than the one that it replaces.
fn check_addresses(map: &ClusterMap, addresses: &Addresses) -> Result<(), ReplicaError> {
    let restored_addresses = &map.membership.catalog_addresses;
    let added = addresses
        .keys()
        .find(|host| !restored_addresses.contains_key(host));
    let omitted = restored_addresses
        .iter()
        .rfind(|(host, _)| !addresses.contains_key(host));
    match added.zip(omitted) {
        Some((old, (new, address))) if old < new => Err(ReplicaError::InvalidConfig {
            reason: format!(
                "catalog_addresses lists host {old} and omits host {new} at {address}, which the \
                 backup has instead. List host {new}, or a new host with a greater number, in \
                 place of host {old}"
            ),
        }),
        _ => Ok(()),
    }
}

/// Imports the first intact snapshot of `sources`, and adds the others' errors to `damage`.
fn import_snapshot(
    directory: &DataDir,
    sources: &Sources,
    damage: &mut Vec<String>,
) -> Result<(StateMachine, PathBuf), ReplicaError> {
    let state = directory.open_offline_state()?;
    for snapshot in &sources.snapshots {
        let path = &snapshot.path;
        let result = File::open(path)
            .map_err(Into::into)
            .and_then(|file| state.import_snapshot(BufReader::new(file)));
        match result {
            Ok(()) => return Ok((state, path.clone())),
            Err(error) => damage.push(format!("{}: {error}", path.display())),
        }
    }
    Err(ReplicaError::NoIntactSnapshot {
        damage: std::mem::take(damage),
    })
}

fn start_incarnation(
    state: &StateMachine,
    addresses: &Addresses,
) -> Result<CatalogIncarnation, ReplicaError> {
    let incarnation = CatalogIncarnation(rand::random_range(1..=u64::MAX));
    let commands = [
        InternalCommand::StartRestoredIncarnation {
            incarnation,
            restored_unix_ms: read_wall_clock_ms(),
        },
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_beside_another_path_is_refused_with_the_cause() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("backup");
        File::create(&file).unwrap();
        let result = open_sources(&[file.clone(), directory.path().into()]);
        assert!(matches!(result, Err(ReplicaError::BackupFileAmongPaths { path }) if path == file));
    }
}
