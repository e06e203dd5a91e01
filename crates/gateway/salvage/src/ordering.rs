//! The order of one key's versions, without the catalog. No I/O.

use coravel_segment::RecoveryRecord;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Sorts final records from newest to oldest, as the catalog would have (I11): the later start
/// wins, and of two equal starts the first commit. Only the gateways' clocks can order versions
/// from different catalog incarnations.
pub(crate) fn sort_newest_first(records: &mut [RecoveryRecord]) {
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
}
