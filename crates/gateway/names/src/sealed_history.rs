//! The sealed buckets that a gateway has seen. A catalog that loses commits can bring back the plain
//! bucket that one of them replaced, and would then get its keys as plain text.

use coravel_protocol::query::BucketEntry;
use coravel_types::CommitIndex;
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// Only a backup from before a bucket's creation lacks it, so the newest buckets are kept.
const MAX_BUCKET_COUNT: usize = 1024;

/// The greater of two is the later knowledge of one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
struct SealedCreation {
    #[n(0)]
    created_unix_ms: u64,
    #[n(1)]
    created_at: Option<CommitIndex>,
    /// Whether the hospital has since chosen a plain bucket for the name.
    #[n(2)]
    is_replaced: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct SealedHistory(#[n(0)] BTreeMap<String, SealedCreation>);

impl SealedCreation {
    /// Clocks can step back, and indexes repeat after a loss, so either proves that `entry` is later.
    fn precedes_bucket(&self, entry: &BucketEntry) -> bool {
        let indexes = self.created_at.zip(entry.created_at);
        self.created_unix_ms < entry.created_unix_ms
            || indexes.is_some_and(|(own_index, entry_index)| own_index < entry_index)
    }
}

impl SealedHistory {
    pub(crate) fn record_bucket(&mut self, entry: &BucketEntry) {
        if entry.sealed_names.is_some() {
            let creation = SealedCreation {
                created_unix_ms: entry.created_unix_ms,
                created_at: entry.created_at,
                is_replaced: false,
            };
            self.add_creation(&entry.bucket, creation);
        } else if let Some(creation) = self.0.get_mut(&entry.bucket) {
            creation.is_replaced |= creation.precedes_bucket(entry);
        }
    }

    /// Returns whether `entry`, which `record_bucket` has seen, is the plain predecessor of a sealed bucket.
    pub(crate) fn is_outdated_bucket(&self, entry: &BucketEntry) -> bool {
        let creation = self.0.get(&entry.bucket);
        entry.sealed_names.is_none() && creation.is_some_and(|creation| !creation.is_replaced)
    }

    pub(crate) fn accept_plain_bucket(&mut self, bucket: &str) {
        if let Some(creation) = self.0.get_mut(bucket) {
            creation.is_replaced = true;
        }
    }

    pub fn merge_history(&mut self, other: &Self) {
        for (bucket, &creation) in &other.0 {
            self.add_creation(bucket, creation);
        }
    }

    fn add_creation(&mut self, bucket: &str, creation: SealedCreation) {
        if let Some(known) = self.0.get_mut(bucket) {
            *known = creation.max(*known);
            return;
        }
        self.0.insert(bucket.into(), creation);
        if self.0.len() > MAX_BUCKET_COUNT {
            let oldest = self.0.iter().min_by_key(|&(_, creation)| creation);
            let bucket = oldest.expect("the history is not empty").0.clone();
            self.0.remove(&bucket);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_protocol::names::SealedNames;
    use coravel_types::NameKeyId;

    fn build_entry(is_sealed: bool, created_unix_ms: u64, index: u64) -> BucketEntry {
        BucketEntry {
            bucket: "scans".into(),
            created_unix_ms,
            created_at: Some(CommitIndex(index)),
            versioning: None,
            sealed_names: is_sealed.then_some(SealedNames {
                name_key_id: NameKeyId([1; 16]),
                change_count: 0,
            }),
        }
    }

    #[test]
    fn plain_bucket_is_outdated_only_if_its_date_and_index_are_earlier() {
        for (unix_ms, index, expected) in [(9, 9, true), (11, 9, false), (9, 11, false)] {
            let (mut history, plain) =
                (SealedHistory::default(), build_entry(false, unix_ms, index));
            history.record_bucket(&build_entry(true, 10, 10));
            history.record_bucket(&plain);
            assert_eq!(history.is_outdated_bucket(&plain), expected, "{plain:?}");
        }
    }

    #[test]
    fn acceptance_outlasts_a_merge_but_not_the_next_sealed_bucket() {
        let (mut stored, plain) = (SealedHistory::default(), build_entry(false, 1, 1));
        stored.record_bucket(&build_entry(true, 10, 10));
        let mut history = stored.clone();
        history.accept_plain_bucket(&plain.bucket);
        history.merge_history(&stored);
        assert!(!history.is_outdated_bucket(&plain));
        history.record_bucket(&build_entry(true, 20, 5));
        assert!(history.is_outdated_bucket(&plain));
    }

    #[test]
    fn full_history_drops_its_oldest_bucket() {
        let mut history = SealedHistory::default();
        for index in 0..=MAX_BUCKET_COUNT as u64 {
            history.record_bucket(&BucketEntry {
                bucket: index.to_string(),
                ..build_entry(true, index, index)
            });
        }
        assert_eq!(history.0.len(), MAX_BUCKET_COUNT);
        assert!(!history.0.contains_key("0"));
    }
}
