//! Reads the generations from feature level 7, and returns the histories that their records form.

use super::chain_graph::{ChainPath, ChainPosition, Run, list_paths};
use super::generation::{Generation, get_snapshot_path};
use super::history::ArchivedHistory;
use super::selection::ArchivedIncarnation;
use super::sources::{ArchivedEnd, LogRange, OpenedLog, SnapshotSource, Sources, open_logs};
use coravel_catalog_raft::ReplicaError;
use std::cmp::Reverse;

struct ScannedGeneration {
    generation: Generation,
    log: OpenedLog,
    /// An empty run. `None` if the snapshot is known to be damaged.
    snapshot: Option<Run>,
    is_snapshot_verified: bool,
    runs: Vec<Run>,
    /// Whether the log has no damage, and all of its records are linked.
    is_log_intact: bool,
    is_diverged: bool,
}

impl ScannedGeneration {
    fn scan_files(generation: Generation, mut log: OpenedLog) -> Self {
        let start = generation.read_chain_start();
        let position = start
            .as_ref()
            .ok()
            .and_then(|&(next_index, hash)| hash.map(|hash| ChainPosition::new(next_index, hash)));
        let mut runs = Vec::new();
        if let Some(files) = &log.files {
            let result = generation.scan_chain(files, &mut runs);
            if let (Err(error), []) = (result, &log.end.damage[..]) {
                log.end.damage.push(error.to_string());
            }
        }
        let is_log_intact = log.end.damage.is_empty();
        log.end
            .damage
            .extend(start.err().map(|error| error.to_string()));
        Self {
            // An unreadable directory is reported through its snapshot.
            is_diverged: generation.is_diverged().unwrap_or(false),
            generation,
            log,
            snapshot: position.map(Run::from_position),
            is_snapshot_verified: false,
            runs,
            is_log_intact,
        }
    }

    fn verify_snapshot(&mut self) {
        self.is_snapshot_verified = true;
        if let Err(error) = self.generation.verify_snapshot_file() {
            self.log.end.damage.push(error.to_string());
            self.snapshot = None;
        }
    }

    fn get_last_position(&self) -> Option<ChainPosition> {
        let run = self.runs.last().or(self.snapshot.as_ref());
        run.map(Run::get_end)
    }

    /// Returns the positions that a catalog has certainly reached. A damaged log is no evidence: a
    /// block from before a rollback of its disk links correctly.
    fn list_confirmed_positions(&self) -> impl Iterator<Item = ChainPosition> {
        let log_end = self.runs.last().filter(|_| self.is_log_intact);
        self.snapshot.iter().chain(log_end).map(Run::get_end)
    }
}

/// A path that includes a snapshot.
struct Candidate<'a> {
    path: ChainPath<'a>,
    /// The indexes of the generations whose snapshots the path includes, the latest first.
    generation_indexes: Vec<usize>,
    sources: Sources,
    history: ArchivedHistory,
    /// The prefix of `history` that ends at its last confirmed position.
    confirmed: ArchivedHistory,
}

impl Candidate<'_> {
    fn get_rank(&self) -> impl Ord + use<> {
        let end_index = self.history.end.index;
        let is_confirmed = self.confirmed.end.index == end_index;
        (self.history.epoch_counter, is_confirmed, end_index)
    }

    /// Returns whether only damaged logs show that `self` has commits that `other` lacks, and
    /// `other` ranks higher.
    fn is_outranked_by(&self, other: &Self) -> bool {
        self.confirmed.is_prefix_of(&other.history)
            && !other.history.is_prefix_of(&self.history)
            && self.get_rank() < other.get_rank()
    }
}

/// Returns the histories that no other one includes, or none if no snapshot is intact.
/// `generations` must be of one incarnation.
pub fn link_generations(
    generations: &[Generation],
) -> Result<Vec<ArchivedIncarnation>, ReplicaError> {
    let logs = open_logs(generations.to_vec()).into_iter();
    let mut generations = Vec::from_iter(
        logs.map(|(generation, log)| ScannedGeneration::scan_files(generation, log)),
    );
    loop {
        let candidates = list_candidates(&generations)?;
        let selected = select_candidates(&candidates);
        let (restarted, others): (Vec<_>, Vec<_>) = generations
            .iter()
            .partition(|scanned| is_hidden_rollback(scanned, &selected, &candidates, &generations));
        if !restarted.is_empty() {
            let mut histories = Vec::new();
            for part in [others, restarted] {
                let part = Vec::from_iter(part.iter().map(|scanned| scanned.generation.clone()));
                histories.extend(link_generations(&part)?);
            }
            return Ok(histories);
        }
        let mut unverified = Vec::from_iter(
            selected
                .iter()
                .map(|candidate| candidate.generation_indexes[0]),
        );
        unverified.retain(|&index| !generations[index].is_snapshot_verified);
        let histories = Vec::from_iter(
            selected
                .iter()
                .map(|candidate| build_history(candidate, &selected, &candidates, &generations)),
        );
        for &index in &unverified {
            generations[index].verify_snapshot();
        }
        if unverified
            .iter()
            .all(|&index| generations[index].snapshot.is_some())
        {
            return Ok(histories);
        }
    }
}

fn list_candidates(generations: &[ScannedGeneration]) -> Result<Vec<Candidate<'_>>, ReplicaError> {
    let (mut runs, mut logs) = (Vec::new(), Vec::new());
    for scanned in generations {
        runs.extend(scanned.snapshot.iter().chain(&scanned.runs));
        logs.resize(runs.len(), &scanned.log.files);
    }
    let mut candidates = Vec::new();
    for path in list_paths(&runs) {
        let find_snapshot = |(index, scanned): (usize, &ScannedGeneration)| {
            let position = scanned.snapshot.as_ref()?.get_end();
            let source = SnapshotSource {
                path: get_snapshot_path(&scanned.generation.path),
                next_index: position.next_index,
            };
            path.contains_position(position).then_some((index, source))
        };
        let mut snapshots =
            Vec::from_iter(generations.iter().enumerate().filter_map(find_snapshot));
        snapshots.sort_by_key(|(_, snapshot)| Reverse(snapshot.next_index));
        let (generation_indexes, snapshots) = snapshots.into_iter().unzip();
        let ranges = path.list_ranges().filter_map(|(run_index, indexes)| {
            let files = logs[run_index].clone()?;
            Some(LogRange { files, indexes })
        });
        let sources = Sources {
            snapshots,
            logs: ranges.collect(),
            end: ArchivedEnd::default(),
        };
        let confirmed_index = generations
            .iter()
            .flat_map(ScannedGeneration::list_confirmed_positions)
            .filter(|&position| path.contains_position(position))
            .fold(0, |index, position| index.max(position.next_index));
        let Some((mut history, first_index)) = sources.read_snapshot_history() else {
            continue;
        };
        sources.extend_history(&mut history, first_index..confirmed_index)?;
        let confirmed = history.clone();
        sources.extend_history(&mut history, confirmed_index..u64::MAX)?;
        candidates.push(Candidate {
            path,
            generation_indexes,
            sources,
            history,
            confirmed,
        });
    }
    Ok(candidates)
}

/// Omits those that are outranked, and those from before a gap in the archives.
fn select_candidates<'a, 'b>(candidates: &'a [Candidate<'b>]) -> Vec<&'a Candidate<'b>> {
    let is_outranked = |candidate: &Candidate| {
        candidates
            .iter()
            .any(|other| candidate.is_outranked_by(other))
    };
    let mut remaining = Vec::from_iter(
        candidates
            .iter()
            .filter(|candidate| !is_outranked(candidate)),
    );
    remaining.sort_by_key(|candidate| candidate.history.end.index);
    let mut selected = Vec::new();
    while let Some(longest) = remaining.pop() {
        remaining.retain(|candidate| !candidate.history.is_prefix_of(&longest.history));
        selected.push(longest);
    }
    selected
}

/// Returns whether `scanned` started after a rollback, and has no commit yet that the lost history
/// lacks. Only the files `diverged` in its host's earlier generations then show the rollback.
fn is_hidden_rollback(
    scanned: &ScannedGeneration,
    selected: &[&Candidate],
    candidates: &[Candidate],
    generations: &[ScannedGeneration],
) -> bool {
    let generation = &scanned.generation;
    let lost = generations
        .iter()
        .filter(|other| other.is_diverged && other.generation.is_in_archive_of(generation))
        .max_by_key(|other| other.generation.created_unix_ms)
        .filter(|lost| lost.generation.created_unix_ms < generation.created_unix_ms);
    let includes_end = |longer: &Candidate, scanned: &ScannedGeneration| {
        scanned.get_last_position().is_some_and(|position| {
            candidates.iter().any(|candidate| {
                candidate.path.contains_position(position)
                    && candidate.history.is_prefix_of(&longer.history)
            })
        })
    };
    let histories = Vec::from_iter(
        selected
            .iter()
            .filter(|longer| includes_end(longer, scanned)),
    );
    lost.is_some_and(|lost| {
        !histories.is_empty() && histories.iter().all(|longer| includes_end(longer, lost))
    })
}

/// Every generation that belongs to no other history bounds the end of `candidate`, so that unlinked
/// records above it are reported as lost.
fn build_history(
    candidate: &Candidate,
    selected: &[&Candidate],
    candidates: &[Candidate],
    generations: &[ScannedGeneration],
) -> ArchivedIncarnation {
    let other_paths = Vec::from_iter(candidates.iter().filter_map(|other| {
        let is_prefix_of = |longer: &Candidate| other.history.is_prefix_of(&longer.history);
        (!is_prefix_of(candidate) && selected.iter().any(|other| is_prefix_of(other)))
            .then_some(&other.path)
    }));
    let is_foreign = |position| {
        !candidate.path.contains_position(position)
            && other_paths
                .iter()
                .any(|path| path.contains_position(position))
    };
    let mut sources = candidate.sources.clone();
    for scanned in generations {
        if !scanned.get_last_position().is_some_and(is_foreign) {
            sources.end.add_end(&scanned.log.end);
        }
    }
    let times = candidate
        .generation_indexes
        .iter()
        .map(|&index| generations[index].generation.created_unix_ms);
    ArchivedIncarnation {
        sources,
        history: Some(candidate.history.clone()),
        created_unix_ms: times.max().unwrap_or_default(),
        is_chained: true,
        is_diverged: false,
    }
}
