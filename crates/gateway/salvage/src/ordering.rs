//! The order of one key's versions, without the catalog. No I/O.

use coravel_segment::RecoveryRecord;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Concurrent writes read their positions and their times in different orders. A rollback of the
/// catalog takes longer than this.
const TIME_TOLERANCE_MS: u64 = 1000;

/// Sorts final records from newest to oldest, as the catalog would have (I11): the later position
/// wins. From feature level 7 that is the write's fence, which exceeds every commit index and is
/// never equal for two commits of a key. Only the dates can order versions from different catalog incarnations. Keeps
/// only the newest record of each version.
pub(crate) fn sort_newest_first(records: &mut Vec<RecoveryRecord>) {
    let mut incarnation_times = BTreeMap::new();
    for record in &*records {
        let latest = incarnation_times
            .entry(record.start_incarnation)
            .or_insert(0);
        *latest = record.modified_unix_ms.max(*latest);
    }
    records.sort_by_key(|record| {
        let incarnation = (
            incarnation_times[&record.start_incarnation],
            record.start_incarnation,
        );
        (
            Reverse((incarnation, record.start_index)),
            record.modified_unix_ms,
        )
    });
    let mut versions = BTreeSet::new();
    records.retain(|record| versions.insert(record.version));
}

/// The order of a version among those of its key.
#[derive(Clone, Copy)]
pub(crate) struct Rank {
    /// 1 for the newest.
    pub number: usize,
    /// Whether no record orders this version and another.
    pub is_shared: bool,
}

/// Yields each of the sorted `records` with its rank.
pub(crate) fn rank_records(
    records: &[RecoveryRecord],
) -> impl Iterator<Item = (Rank, &RecoveryRecord)> {
    let mut remainder = records;
    let ties = std::iter::from_fn(move || remainder.split_off(..count_tied_records(remainder)?));
    (1..).zip(ties).flat_map(|(number, tie)| {
        let is_shared = tie.len() > 1;
        tie.iter()
            .map(move |record| (Rank { number, is_shared }, record))
    })
}

/// Returns how many of the sorted `records` share the first rank, or `None` if there is none.
///
/// Of two versions with one position the first commit won, and no record says which that was. A
/// version with a lower index and a later time may follow a rollback, which reuses indexes.
fn count_tied_records(records: &[RecoveryRecord]) -> Option<usize> {
    let first = records.first()?;
    let is_same_incarnation =
        |record: &&RecoveryRecord| record.start_incarnation == first.start_incarnation;
    let (mut count, mut min_unix_ms) = (1, u64::MAX);
    for (index, record) in records.iter().take_while(is_same_incarnation).enumerate() {
        if record.start_index == records[count - 1].start_index
            || record.modified_unix_ms.saturating_sub(min_unix_ms) > TIME_TOLERANCE_MS
        {
            let added_times = records[count - 1..=index]
                .iter()
                .map(|record| record.modified_unix_ms);
            min_unix_ms = added_times.fold(min_unix_ms, u64::min);
            count = index + 1;
        }
    }
    Some(count)
}
