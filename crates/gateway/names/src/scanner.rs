//! Reads all sealed keys of a bucket, several ranges at a time.

use crate::Result;
use crate::index::KeyRange;
use crate::translator::SealedBucket;
use coravel_protocol::names::{FeedCursor, KeyKind, KeyScan};
use coravel_protocol::query::ScanSealedKeys;
use coravel_rpc::{CatalogClient, CatalogError};
use futures::future::join_all;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// Sealed keys are base64url text with a uniform first character, so these divide them equally.
const QUARTER_BOUNDS: [&str; 3] = ["F", "V", "k"];
const MAX_QUERY_COUNT: usize = QUARTER_BOUNDS.len() + 1;
/// A kind whose first page has fewer keys is not divided.
const MIN_DIVIDED_KEY_COUNT: usize = 512;
/// A scan ends after so many consecutive rounds in which the catalog was unavailable.
const MAX_FAILED_ROUND_COUNT: usize = 3;
/// The gateway's other queries share the link with a round, and wait behind its replies.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(500);

/// Returns the size of the round after one of `query_count` queries that took `duration`.
fn choose_query_count(query_count: usize, duration: Duration) -> usize {
    let count = query_count as f64 * MAX_ROUND_DURATION.div_duration_f64(duration);
    (count as usize).clamp(1, MAX_QUERY_COUNT)
}

/// Sealed keys of one kind.
pub(crate) type ScanPage = (KeyKind, Vec<String>);

/// What a `Scanner` needs to continue after the pages that it has returned.
pub(crate) struct ScanPosition {
    pub cursor: FeedCursor,
    pub ranges: Vec<KeyRange>,
}

pub(crate) struct Scanner {
    /// Its sequence precedes every page, so the feed has each key that the scan misses. Its
    /// position follows every page, so a catalog that has lost the state of one refuses it.
    cursor: Option<FeedCursor>,
    ranges: VecDeque<KeyRange>,
    query_count: usize,
}

impl Scanner {
    pub fn new() -> Self {
        let ranges = KeyKind::ALL.map(|kind| KeyRange {
            kind,
            start_after: String::new(),
            end: None,
        });
        Self {
            cursor: None,
            ranges: ranges.into(),
            query_count: 1,
        }
    }

    pub fn from_position(position: ScanPosition) -> Self {
        Self {
            cursor: Some(position.cursor),
            ranges: position.ranges.into(),
            query_count: 1,
        }
    }

    /// Call after `read_pages`.
    pub fn get_position(&self) -> ScanPosition {
        ScanPosition {
            cursor: self.cursor.expect("the first round sets it"),
            ranges: self.ranges.clone().into(),
        }
    }

    /// Returns the pages of one round of queries, or none at the end.
    pub async fn read_pages(
        &mut self,
        catalog: &CatalogClient,
        bucket: &SealedBucket,
    ) -> Result<Vec<ScanPage>> {
        let mut failed_round_count = 0;
        loop {
            let started_at = Instant::now();
            let queries = self.ranges.iter().take(self.query_count).map(|range| {
                catalog.run_query(ScanSealedKeys {
                    bucket: bucket.bucket.clone(),
                    name_key_id: bucket.name_key.get_id(),
                    cursor: self.cursor,
                    kind: range.kind,
                    start_after: range.start_after.clone(),
                })
            });
            let results = join_all(queries).await;
            // A failed round does not show how long its replies need.
            let is_complete = results.iter().all(|result| result.is_ok());
            let measured_count = if is_complete { results.len() } else { 0 };
            self.query_count = choose_query_count(measured_count, started_at.elapsed());
            failed_round_count += 1;
            match self.accept_round(results) {
                Err(CatalogError::Unavailable { .. })
                    if failed_round_count < MAX_FAILED_ROUND_COUNT && self.cursor.is_some() => {}
                result => return Ok(result?),
            }
        }
    }

    /// `results` belong to the first ranges. Fails only if all of them are errors. A range whose
    /// page is not accepted is read again.
    fn accept_round(
        &mut self,
        results: Vec<Result<KeyScan, CatalogError>>,
    ) -> Result<Vec<ScanPage>, CatalogError> {
        let (mut pages, mut last_error) = (Vec::new(), None);
        let ranges = Vec::from_iter(self.ranges.drain(..results.len()));
        for (range, result) in ranges.into_iter().zip(results) {
            match result {
                Ok(page) if self.advance_cursor(page.cursor, pages.is_empty()) => {
                    pages.push((range.kind, self.advance_range(range, page.keys)));
                }
                result => {
                    last_error = result.err();
                    self.ranges.push_back(range);
                }
            }
        }
        last_error
            .filter(|_| pages.is_empty())
            .map_or(Ok(pages), Err)
    }

    /// Returns false for a page of another branch than the first one of its round, because only
    /// within a branch does the later commit imply the earlier.
    fn advance_cursor(&mut self, next: FeedCursor, is_first: bool) -> bool {
        let Some(cursor) = self.cursor.as_mut().filter(|_| !is_first) else {
            self.cursor = Some(next);
            return true;
        };
        let is_same_branch = cursor.position.incarnation == next.position.incarnation
            && cursor.position.branch == next.position.branch;
        if is_same_branch {
            cursor.position.index = cursor.position.index.max(next.position.index);
            cursor.sequence = cursor.sequence.min(next.sequence);
        }
        is_same_branch
    }

    /// Queues the rest of `range` after `keys`, and returns those of them that are in it.
    fn advance_range(&mut self, range: KeyRange, mut keys: Vec<String>) -> Vec<String> {
        let KeyRange { kind, end, .. } = range;
        let Some(mut start_after) = keys.last().cloned() else {
            return keys;
        };
        if let Some(end) = end.as_deref().filter(|&end| *start_after > *end) {
            keys.retain(|key| **key <= *end);
            return keys;
        }
        if range.start_after.is_empty() && keys.len() >= MIN_DIVIDED_KEY_COUNT {
            for bound in QUARTER_BOUNDS {
                if *bound > *start_after {
                    self.ranges.push_back(KeyRange {
                        kind,
                        start_after: std::mem::replace(&mut start_after, bound.into()),
                        end: Some(bound.into()),
                    });
                }
            }
        }
        self.ranges.push_back(KeyRange {
            kind,
            start_after,
            end,
        });
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::IndexState;
    use coravel_protocol::history::BranchId;
    use coravel_segment::NameKey;
    use coravel_types::CommitIndex;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    #[test]
    fn round_stays_short_on_a_slow_link() {
        for (page_ms, expected_count) in [(0, 4), (100, 4), (200, 2), (1000, 1), (9000, 1)] {
            for query_count in 1..=MAX_QUERY_COUNT {
                let duration = Duration::from_millis(page_ms * query_count as u64);
                assert_eq!(choose_query_count(query_count, duration), expected_count);
                assert_eq!(choose_query_count(0, duration), 1);
            }
        }
    }

    #[test]
    fn each_key_is_read_once_despite_errors_and_changes_of_branch() {
        let (name_key, mut random) = (NameKey::generate(), StdRng::seed_from_u64(1));
        let expected = [20_000, 0, 700].map(|count| {
            let mut keys =
                Vec::from_iter((0..count).map(|key| name_key.seal_key(&key.to_string())));
            keys.sort();
            keys
        });
        let (mut scanner, mut actual) = (Scanner::new(), [const { Vec::new() }; 3]);
        let mut max_query_count = 0;
        while !scanner.ranges.is_empty() {
            let mut results = Vec::new();
            for range in scanner.ranges.iter().take(MAX_QUERY_COUNT) {
                let keys = expected[range.kind as usize].iter();
                let keys = keys.filter(|key| **key > range.start_after).take(600);
                let mut cursor = IndexState::create_complete(0).cursor;
                cursor.position.branch = Some(BranchId(1 + u64::from(random.random_bool(0.2))));
                cursor.position.index = CommitIndex(random.random_range(0..1000));
                let keys = keys.cloned().collect();
                let reason = String::new();
                let page = random.random_bool(0.8).then_some(KeyScan { cursor, keys });
                results.push(page.ok_or(CatalogError::Unavailable { reason }));
            }
            max_query_count = max_query_count.max(results.len());
            let pages = results.iter().flatten();
            let mut positions = Vec::from_iter(pages.map(|page| page.cursor.position));
            let Ok(pages) = scanner.accept_round(results) else {
                assert!(positions.is_empty());
                continue;
            };
            let position = scanner.cursor.unwrap().position;
            positions.retain(|other| other.branch == position.branch);
            assert_eq!(pages.len(), positions.len());
            assert!(positions.iter().all(|other| other.index <= position.index));
            for (kind, keys) in pages {
                actual[kind as usize].extend(keys);
            }
        }
        actual.iter_mut().for_each(|keys| keys.sort());
        assert!(actual == expected);
        assert_eq!(max_query_count, MAX_QUERY_COUNT);
    }
}
