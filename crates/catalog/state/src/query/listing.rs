//! Listings of objects, uploads and parts.

use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{BucketNumber, UploadRecord};
use crate::tables::{FirstField, OBJECTS, PARTS, Row, Table, UPLOADS};
use crate::view::View;
use coravel_protocol::command::Refusal;
use coravel_protocol::query::*;
use coravel_types::{HospitalId, ManifestSegment, ManifestSummary, UploadId};

/// A page is truncated once its entries reach about this size, whatever its `max_count`.
pub(super) const MAX_PAGE_SIZE: usize = 8 << 20;

/// A row of a table that is ordered by bucket and key.
pub(super) trait ListedRecord: Row {
    type Entry;

    fn get_sealed_size(&self) -> usize;

    /// `suffix` is the rest of the row's key. Returns `None` if it is malformed.
    fn into_entry(self, key: String, suffix: &[u8]) -> Option<Self::Entry>;
}

impl ListedRecord for FirstField<ManifestSummary> {
    type Entry = ObjectEntry;

    fn get_sealed_size(&self) -> usize {
        self.0.sealed_attributes.len()
    }

    fn into_entry(self, key: String, _suffix: &[u8]) -> Option<ObjectEntry> {
        Some(ObjectEntry {
            key,
            summary: self.0,
        })
    }
}

impl ListedRecord for UploadRecord {
    type Entry = UploadEntry;

    fn get_sealed_size(&self) -> usize {
        self.sealed_attributes.len()
    }

    fn into_entry(self, key: String, suffix: &[u8]) -> Option<UploadEntry> {
        Some(build_upload_entry(
            key,
            UploadId(suffix.try_into().ok()?),
            self,
        ))
    }
}

impl View {
    pub(super) fn list_objects(
        &self,
        hospital: HospitalId,
        query: &ListObjects,
    ) -> RequestResult<ListPage<ObjectEntry>> {
        let bucket = self.tables.require_bucket(hospital, &query.bucket)?.number;
        let table = OBJECTS.with_value_type::<FirstField<ManifestSummary>>();
        let scan_rows = |start: &Key, end: &Key| self.tables.scan_range(table, start, end);
        Ok(self.list_keys(table, scan_rows, bucket, &query.range, None)?)
    }

    pub(super) fn list_uploads(
        &self,
        hospital: HospitalId,
        query: &ListUploads,
    ) -> RequestResult<ListPage<UploadEntry>> {
        let bucket = self.tables.require_bucket(hospital, &query.bucket)?.number;
        let start = query.range.start_after.as_ref().zip(query.after_upload);
        let start = start.map(|(key, upload)| Key::for_upload(bucket, key, upload).add_bytes(&[0]));
        let scan_rows = |start: &Key, end: &Key| self.tables.scan_range(UPLOADS, start, end);
        Ok(self.list_keys(UPLOADS, scan_rows, bucket, &query.range, start)?)
    }

    /// Costs one seek per common prefix, however many keys the prefix covers. `start` is a bound
    /// among the rows of the key `range.start_after`, which are otherwise all skipped.
    pub(super) fn list_keys<V: ListedRecord, I: Iterator<Item = StateResult<(Key, V)>>>(
        &self,
        table: Table<V>,
        scan_rows: impl Fn(&Key, &Key) -> StateResult<I>,
        bucket: BucketNumber,
        range: &ListRange,
        start: Option<Key>,
    ) -> StateResult<ListPage<V::Entry>> {
        let encode_prefix = |prefix: &str| Key::from_integer(bucket.0).add_text_prefix(prefix);
        let prefix = encode_prefix(&range.prefix);
        let end = prefix.to_prefix_end();
        let start = start
            .or_else(|| Some(encode_prefix(range.start_after.as_ref()?).add_bytes(&[1])))
            .unwrap_or_default();
        let mut rows = scan_rows(&start.max(prefix), &end)?;
        let mut page = ListPage {
            entries: Vec::new(),
            common_prefixes: Vec::new(),
            is_truncated: false,
        };
        let mut page_size = 0;
        while let Some((row_key, record)) = rows.next().transpose()? {
            let (key, suffix) =
                table.decode_key(&row_key, |key| Some((key.read_name()?, key.0.to_vec())))?;
            let common_prefix = range.find_common_prefix(&key).map(str::to_owned);
            if let Some(common_prefix) = &common_prefix {
                let next_start = encode_prefix(common_prefix).to_prefix_end();
                rows = scan_rows(&next_start, &end)?;
                if Some(common_prefix) <= range.start_after.as_ref() {
                    continue;
                }
            }
            let count = page.entries.len() + page.common_prefixes.len();
            if count >= range.max_count.into() || page_size >= MAX_PAGE_SIZE {
                // As in S3, a page that may hold nothing is not truncated.
                page.is_truncated = count > 0;
                break;
            }
            page_size += key.len() + record.get_sealed_size();
            match common_prefix {
                Some(common_prefix) => page.common_prefixes.push(common_prefix),
                None => page.entries.push(
                    record
                        .into_entry(key, &suffix)
                        .ok_or_else(|| table.build_corruption_error("a key suffix is malformed"))?,
                ),
            }
        }
        Ok(page)
    }

    pub(super) fn list_parts(
        &self,
        hospital: HospitalId,
        query: &ListParts,
    ) -> RequestResult<PartPage> {
        let bucket = self.tables.require_bucket(hospital, &query.name.bucket)?;
        let upload_key = Key::for_upload(bucket.number, &query.name.key, query.upload);
        let upload = self
            .tables
            .get(UPLOADS, &upload_key)?
            .ok_or(Refusal::NoSuchUpload)?;
        let start = Key::for_part(upload.created_at, query.after_part_number).to_prefix_end();
        let end = Key::from_integer(upload.created_at.0).to_prefix_end();
        let mut page = PartPage {
            upload: build_upload_entry(query.name.key.clone(), query.upload, upload),
            parts: Vec::new(),
            is_truncated: false,
        };
        let mut page_size = 0;
        for row in self.tables.scan_range(PARTS, &start, &end)? {
            if page.parts.len() >= query.max_count.into() || page_size >= MAX_PAGE_SIZE {
                page.is_truncated = true;
                break;
            }
            let (key, part) = row?;
            let part_number = PARTS.decode_key(&key, |key| {
                key.read_integer::<u64>().and_then(|_| key.read_integer())
            })?;
            page_size += part.summary.sealed_attributes.len();
            page_size += part.segments.len() * size_of::<ManifestSegment>();
            let manifest = self.tables.load_manifest(part.summary, &part.segments)?;
            page.parts.push((part_number, manifest));
        }
        Ok(page)
    }
}

fn build_upload_entry(key: String, upload: UploadId, record: UploadRecord) -> UploadEntry {
    UploadEntry {
        key,
        upload,
        created_unix_ms: record.created_unix_ms,
        sealed_attributes: record.sealed_attributes,
    }
}
