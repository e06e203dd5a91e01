//! Combines logs without a hash chain, by comparing the entries that they share.

use crate::backup::generation::{Generation, get_snapshot_path};
use crate::backup::sources::{LogRange, REPLAY_BATCH_BYTES, SnapshotSource, Sources, open_logs};
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::LogFiles;
use openraft::EntryPayload;
use std::cmp::Reverse;
use std::sync::Arc;

/// `generations` must be of one history.
pub fn build_sources(generations: Vec<Generation>) -> Sources {
    let (mut sources, mut snapshots) = (Sources::default(), Vec::new());
    for (generation, log) in open_logs(generations) {
        snapshots.push(SnapshotSource {
            path: get_snapshot_path(&generation.path),
            next_index: generation.next_index,
        });
        sources.end.add_end(&log.end);
        sources.logs.extend(log.files.map(LogRange::from_files));
    }
    snapshots.sort_by_cached_key(|snapshot| {
        let end_index = sources.find_readable_end(snapshot.next_index);
        Reverse((end_index, snapshot.next_index))
    });
    Sources {
        snapshots,
        ..sources
    }
}

/// Refuses logs that differ in any entry that they share.
pub fn check_logs_agree(sources: &Sources) -> Result<(), ReplicaError> {
    let logs = Vec::from_iter(sources.logs.iter().map(|log| log.files.clone()));
    for (log_index, log) in logs.iter().enumerate() {
        let others = &logs[..log_index];
        if let Some(index) = compare_logs(log, others)?.last_different_index
            && let Some(other) = find_log(others, index)
        {
            let other_path = other.get_directory().display();
            let reason = format!("its entry {index} differs from that of {other_path}");
            return Err(ReplicaError::from_corruption(log.get_directory(), reason));
        }
    }
    Ok(())
}

#[derive(Default)]
struct LogComparison {
    last_different_index: Option<u64>,
    /// Counts only entries with commands. Two histories can repeat any other entry.
    last_equal_index: Option<u64>,
}

fn find_log(logs: &[Arc<LogFiles>], index: u64) -> Option<&LogFiles> {
    logs.iter()
        .map(Arc::as_ref)
        .find(|log| log.find_file_end(index).is_some())
}

/// Compares each entry of `log` with that of the first of `others` that has its index.
fn compare_logs(log: &LogFiles, others: &[Arc<LogFiles>]) -> Result<LogComparison, ReplicaError> {
    let (mut comparison, mut indexes) = (LogComparison::default(), log.get_indexes());
    while let Some(first_index) = indexes.next() {
        let Some(other) = log
            .find_file_end(first_index)
            .and(find_log(others, first_index))
        else {
            continue;
        };
        let read_batch = |log: &LogFiles| {
            let extent = log.locate_entries(first_index..u64::MAX, REPLAY_BATCH_BYTES)?;
            extent.map_or(Ok(Vec::new()), |extent| extent.read_entries())
        };
        for (entry, other_entry) in read_batch(log)?.into_iter().zip(read_batch(other)?) {
            let index = entry.log_id.index;
            if entry != other_entry {
                comparison.last_different_index = Some(index);
            } else if let EntryPayload::Normal(_) = entry.payload {
                comparison.last_equal_index = Some(index);
            }
            indexes.start = index + 1;
        }
    }
    Ok(comparison)
}

/// Sets `Generation::last_foreign_index`. A damaged log that has the same commands as an intact one
/// at some index is of that history, so its earlier entries that differ belong to another log.
pub fn exclude_foreign_entries(generations: &mut [Generation]) {
    let (mut intact_logs, mut damaged_logs) = (Vec::new(), Vec::new());
    for generation in generations {
        match generation.open_marked_log() {
            Ok((log, damage)) if damage.is_empty() => intact_logs.push(Arc::new(log)),
            Ok((log, _)) => damaged_logs.push((generation, log)),
            // `Sources` reports the errors.
            Err(_) => {}
        }
    }
    for (generation, log) in damaged_logs {
        generation.last_foreign_index = intact_logs
            .chunks(1)
            .filter_map(|intact_log| compare_logs(&log, intact_log).ok())
            .filter(|comparison| comparison.last_equal_index > comparison.last_different_index)
            .filter_map(|comparison| comparison.last_different_index)
            .max();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_catalog_raft::types::{Entry, LeaderId, LogId};
    use std::fs;

    /// Compares two logs whose entries have `terms`, after the middle of the first is zeroed.
    fn assert_divergence(terms: [&[u64]; 2]) {
        let mut sources = Sources::default();
        let directories = terms.map(|terms| {
            let directory = tempfile::tempdir().unwrap();
            let entries = Vec::from_iter((0..).zip(terms).map(|(index, &term)| {
                let node_id = Default::default();
                let log_id = LogId::new(LeaderId { term, node_id }, index);
                let payload = EntryPayload::Blank;
                Entry { log_id, payload }
            }));
            let mut log = LogFiles::open(directory.path()).unwrap();
            log.append_entries(&entries).unwrap();
            directory
        });
        let path = directories[0].path().join(format!("{:020}.log", 0));
        let mut bytes = fs::read(&path).unwrap();
        let size = bytes.len();
        bytes[size / 3..size * 2 / 3].fill(0);
        fs::write(path, bytes).unwrap();
        for directory in &directories {
            let (log, _) = LogFiles::open_damaged(directory.path(), true, |_| true).unwrap();
            sources.logs.push(LogRange::from_files(Arc::new(log)));
        }
        let error = check_logs_agree(&sources).unwrap_err().to_string();
        assert!(error.contains("differs from"), "{error}");
    }

    #[test]
    fn divergence_is_found_if_a_log_ends_inside_the_damage_of_another() {
        assert_divergence([&[1; 10], &[2; 6]]);
    }

    #[test]
    fn divergence_is_found_if_only_an_entry_before_the_damage_differs() {
        assert_divergence([&[1, 2, 2, 2, 2, 2, 2, 2, 2, 2], &[2; 10]]);
    }
}
