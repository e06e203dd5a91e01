//! The queries with which a gateway indexes and lists a sealed bucket.

use super::listing::{ListedRecord, MAX_PAGE_SIZE};
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::records::{BucketNumber, BucketRecord};
use crate::tables::{
    BUCKETS, FEED, FirstField, IgnoredValue, NAME_KEYS, OBJECTS, Table, Tables, UPLOADS, VERSIONS,
};
use crate::view::View;
use coravel_protocol::command::Refusal;
use coravel_protocol::history::BranchPosition;
use coravel_protocol::names::*;
use coravel_protocol::query::{Query, ReadSealedKeys, ScanSealedKeys};
use coravel_types::{FeatureLevel, HospitalId, Identity, ManifestSummary, NameKeyId};
use std::collections::BTreeSet;

/// Only the gateway knows whether a changed key belongs to the page, so each gets a few rows.
const MAX_CHANGED_ROW_COUNT: usize = 4;
/// A scan ends once its keys reach this size.
const MAX_SCAN_SIZE: usize = 1 << 20;

/// What a response may still contain.
struct RowBudget {
    row_count: usize,
    size: usize,
}

fn get_table(kind: KeyKind) -> Table<IgnoredValue> {
    match kind {
        KeyKind::Object => OBJECTS.with_value_type(),
        KeyKind::Upload => UPLOADS.with_value_type(),
        KeyKind::History => VERSIONS.with_value_type(),
    }
}

/// Returns the least bound above every row of `key`.
fn build_key_end(bucket: BucketNumber, key: &str) -> Key {
    Key::from_integer(bucket.0)
        .add_text_prefix(key)
        .add_bytes(&[1])
}

impl Tables {
    /// Returns the bucket's record. Passes an absent bucket, which the request itself reports.
    pub fn check_key_form(
        &self,
        hospital: HospitalId,
        bucket: &str,
        name_key_id: Option<NameKeyId>,
    ) -> RequestResult<Option<BucketRecord>> {
        let record = self.get(BUCKETS, &Key::for_bucket(hospital, bucket))?;
        record.map_or(Ok(()), |record| record.check_key_form(name_key_id))?;
        Ok(record)
    }

    /// Returns `None` for a plain bucket.
    pub fn find_name_key(&self, bucket: &BucketRecord) -> StateResult<Option<SealedNameKey>> {
        let Some(names) = bucket.sealed_names else {
            return Ok(None);
        };
        Ok(Some(SealedNameKey {
            id: names.name_key_id,
            copies: self.get_required(NAME_KEYS, &Key::from_integer(bucket.number.0))?,
        }))
    }
}

impl View {
    /// Checks keys before they are logged. An absent bucket takes no plain ones, because the log may
    /// already have its creation as a sealed one.
    pub(crate) fn check_logged_key_form(
        &self,
        hospital: HospitalId,
        bucket: &str,
        name_key_id: Option<NameKeyId>,
    ) -> RequestResult<()> {
        let record = self.tables.check_key_form(hospital, bucket, name_key_id)?;
        let level = self.state.map.membership.feature_level;
        if record.is_none() && name_key_id.is_none() && level >= FeatureLevel::LIFECYCLE_AND_ERASURE
        {
            return Err(Refusal::WrongKeyForm.into());
        }
        Ok(())
    }

    pub(super) fn check_query_key_form(
        &self,
        caller: Identity,
        query: &Query,
        name_key_id: Option<NameKeyId>,
    ) -> RequestResult<()> {
        let form = match query.get_keys() {
            Some((bucket, _)) => Some((bucket, name_key_id)),
            None => query.get_listed_bucket().map(|bucket| (bucket, None)),
        };
        if let (Some((bucket, name_key_id)), Identity::Gateway(gateway)) = (form, caller) {
            self.tables
                .check_key_form(gateway.hospital, bucket, name_key_id)?;
        }
        Ok(())
    }

    /// Returns the bucket and the length of its feed, if this history contains `cursor`.
    fn open_feed(
        &self,
        hospital: HospitalId,
        bucket: &str,
        name_key_id: NameKeyId,
        cursor: Option<FeedCursor>,
    ) -> RequestResult<(BucketRecord, u64)> {
        let record = self.tables.require_bucket(hospital, bucket)?;
        record.check_key_form(Some(name_key_id))?;
        let change_count = record.sealed_names.map_or(0, |names| names.change_count);
        if let Some(FeedCursor { position, sequence }) = cursor {
            let header = &self.state.header;
            let has_commit = position.incarnation == header.incarnation
                && position.index <= header.index
                && (position.branch == Some(self.state.branch)
                    || position.branch == self.tables.read_branches()?.find_branch(position.index));
            if !has_commit || sequence > change_count {
                return Err(Refusal::CursorExpired.into());
            }
        }
        Ok((record, change_count))
    }

    fn build_cursor(&self, sequence: u64) -> FeedCursor {
        let position = BranchPosition {
            incarnation: self.state.header.incarnation,
            index: self.state.header.index,
            branch: Some(self.state.branch),
        };
        FeedCursor { position, sequence }
    }

    pub(super) fn scan_sealed_keys(
        &self,
        hospital: HospitalId,
        query: &ScanSealedKeys,
    ) -> RequestResult<KeyScan> {
        let (bucket, change_count) =
            self.open_feed(hospital, &query.bucket, query.name_key_id, query.cursor)?;
        let table = get_table(query.kind);
        let end = Key::from_integer(bucket.number.0).to_prefix_end();
        let start = build_key_end(bucket.number, &query.start_after);
        let (mut keys, mut size) = (Vec::<String>::new(), 0);
        let rows = self.tables.scan_range(table, &start, &end)?;
        for row in rows.take(MAX_READ_KEY_COUNT.into()) {
            let key = table.decode_key(&row?.0, |key| key.read_name())?;
            if keys.last() != Some(&key) {
                size += key.len();
                keys.push(key);
            }
            if size >= MAX_SCAN_SIZE {
                break;
            }
        }
        let sequence = query.cursor.map_or(change_count, |cursor| cursor.sequence);
        Ok(KeyScan {
            cursor: self.build_cursor(sequence),
            keys,
        })
    }

    pub(super) fn read_sealed_keys(
        &self,
        hospital: HospitalId,
        query: &ReadSealedKeys,
    ) -> RequestResult<KeyBatch> {
        let cursor = Some(query.cursor);
        let (bucket, change_count) =
            self.open_feed(hospital, &query.bucket, query.name_key_id, cursor)?;
        let start = query.cursor.sequence;
        let max_count = query.max_change_count.min(MAX_READ_KEY_COUNT);
        let (changed_keys, end) = self.list_changed_keys(
            bucket.number,
            start..change_count.min(start + u64::from(max_count)),
        )?;
        let mut batch = KeyBatch {
            cursor: self.build_cursor(end),
            has_more_changes: end < change_count,
            changed: Vec::new(),
            selected: Vec::new(),
        };
        let page = query.page.as_ref().filter(|_| !batch.has_more_changes);
        let mut budget = RowBudget {
            row_count: 0,
            size: MAX_PAGE_SIZE / 2,
        };
        for key in changed_keys {
            let mut state = self.find_key_kinds(bucket.number, key, &KeyKind::ALL)?;
            if let Some(page) = page {
                budget.row_count = MAX_CHANGED_ROW_COUNT;
                self.add_rows(bucket.number, page, &mut state, &mut budget)?;
            }
            batch.changed.push(state);
        }
        if let Some(page) = page {
            batch.selected = self.read_selected_keys(bucket.number, page)?;
        }
        Ok(batch)
    }

    /// Returns the keys of the changes from `sequences.start`, and the sequence that follows them.
    fn list_changed_keys(
        &self,
        bucket: BucketNumber,
        sequences: std::ops::Range<u64>,
    ) -> RequestResult<(BTreeSet<String>, u64)> {
        let bounds = [sequences.start, sequences.end];
        let [start, end] = bounds.map(|sequence| Key::for_feed_entry(bucket, sequence));
        let mut rows = self.tables.scan_range(FEED, &start, &end)?;
        let (mut keys, mut size) = (BTreeSet::new(), 0);
        for sequence in sequences.clone() {
            if size >= 2 * MAX_SCAN_SIZE {
                return Ok((keys, sequence));
            }
            let row = rows.next().transpose()?;
            let row = row.filter(|(key, _)| *key == Key::for_feed_entry(bucket, sequence));
            let (_, record) = row.ok_or(Refusal::CursorExpired)?;
            size += record.key.len();
            keys.insert(record.key);
        }
        Ok((keys, sequences.end))
    }

    fn read_selected_keys(
        &self,
        bucket: BucketNumber,
        page: &PageSelection,
    ) -> RequestResult<Vec<KeyState>> {
        ensure_valid!(
            page.keys.len() <= MAX_READ_KEY_COUNT.into(),
            "the key count must be at most {MAX_READ_KEY_COUNT}, got {}",
            page.keys.len()
        );
        let mut budget = RowBudget {
            row_count: page.max_row_count.into(),
            size: MAX_PAGE_SIZE,
        };
        let states = page.keys.iter().map(|(key, needs_rows)| {
            let mut state = self.find_key_kinds(bucket, key.clone(), page.kind.get_key_kinds())?;
            if *needs_rows {
                self.add_rows(bucket, page, &mut state, &mut budget)?;
            }
            Ok(state)
        });
        states.collect()
    }

    fn find_key_kinds(
        &self,
        bucket: BucketNumber,
        key: String,
        candidates: &[KeyKind],
    ) -> StateResult<KeyState> {
        let (start, end) = (Key::for_object(bucket, &key), build_key_end(bucket, &key));
        let mut kinds = Vec::new();
        for &kind in candidates {
            let mut rows = self.tables.scan_range(get_table(kind), &start, &end)?;
            kinds.extend(rows.next().transpose()?.map(|_| kind));
        }
        Ok(KeyState {
            key,
            kinds,
            ..KeyState::default()
        })
    }

    fn add_rows(
        &self,
        bucket: BucketNumber,
        page: &PageSelection,
        state: &mut KeyState,
        budget: &mut RowBudget,
    ) -> StateResult<()> {
        let key = &state.key;
        let is_start = page.start_key.as_ref() == Some(key);
        let start = match page.kind {
            ListingKind::Uploads(Some(upload)) if is_start => {
                Key::for_upload(bucket, key, upload).add_bytes(&[0])
            }
            ListingKind::Versions(Some(name)) if is_start => {
                self.find_listing_start(bucket, key, name)?
            }
            _ => Key::for_object(bucket, key),
        };
        let end = build_key_end(bucket, key);
        match page.kind {
            ListingKind::Objects => {
                let table = OBJECTS.with_value_type::<FirstField<ManifestSummary>>();
                let rows = self.tables.scan_range(table, &start, &end)?;
                take_rows(table, rows, KeyRow::Object, state, budget)
            }
            ListingKind::Uploads(_) => {
                let rows = self.tables.scan_range(UPLOADS, &start, &end)?;
                take_rows(UPLOADS, rows, KeyRow::Upload, state, budget)
            }
            ListingKind::Versions(_) => {
                let rows = self.scan_versions(&start, &end)?;
                take_rows(VERSIONS, rows, KeyRow::Version, state, budget)
            }
        }
    }
}

fn take_rows<V: ListedRecord>(
    table: Table<V>,
    rows: impl Iterator<Item = StateResult<(Key, V)>>,
    build_row: fn(V::Entry) -> KeyRow,
    state: &mut KeyState,
    budget: &mut RowBudget,
) -> StateResult<()> {
    for row in rows {
        let (row_key, record) = row?;
        if budget.row_count == 0 || budget.size == 0 {
            state.is_truncated = true;
            break;
        }
        budget.row_count -= 1;
        budget.size = budget.size.saturating_sub(record.get_sealed_size());
        let entry = table.decode_key(&row_key, |key| {
            key.read_name()?;
            record.into_entry(String::new(), key.0)
        })?;
        state.rows.push(build_row(entry));
    }
    Ok(())
}
