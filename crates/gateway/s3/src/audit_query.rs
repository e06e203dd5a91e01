//! Selects records of audit logs.

use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::Value;
use std::collections::HashMap;
use std::io::{self, BufRead};
use std::time::SystemTime;
use time::OffsetDateTime;

/// One key of a bucket, or the keys with a prefix.
pub struct ObjectSelector {
    pub bucket: String,
    pub key: String,
    pub is_prefix: bool,
}

/// A record must meet every condition that is set.
#[derive(Default)]
pub struct AuditFilter {
    pub object: Option<ObjectSelector>,
    pub access_key: Option<String>,
    pub since: Option<SystemTime>,
    /// Exclusive.
    pub until: Option<SystemTime>,
    /// Only the requests that may have disclosed an object's content or metadata.
    pub is_limited_to_reads: bool,
}

/// The fields of an `AuditRecord` that a filter examines.
#[derive(Deserialize)]
struct RecordFields {
    #[serde(with = "time::serde::rfc3339")]
    time: OffsetDateTime,
    request_id: String,
    access_key: Option<String>,
    is_authenticated: bool,
    method: String,
    bucket: Option<String>,
    key: Option<String>,
    prefix: Option<String>,
    #[serde(default)]
    keys: Vec<String>,
    copy_source: Option<String>,
    status: Option<u16>,
}

impl RecordFields {
    /// Decodes `x-amz-copy-source` as the copy operations do.
    fn parse_copy_source(&self) -> Option<(String, String)> {
        let source = self.copy_source.as_ref()?.replace('+', "%20");
        let (path, _) = source.split_once("?versionId=").unwrap_or((&source, ""));
        let path = percent_decode_str(path).decode_utf8_lossy();
        let (bucket, key) = path.strip_prefix('/').unwrap_or(&path).split_once('/')?;
        Some((bucket.to_owned(), key.to_owned()))
    }

    fn may_have_succeeded(&self) -> bool {
        // A copy that got 500 may have been committed.
        let is_refused = |status| status >= 400 && (status != 500 || self.copy_source.is_none());
        self.is_authenticated && !self.status.is_some_and(is_refused)
    }
}

impl AuditFilter {
    fn matches_object(&self, bucket: &str, key: &str) -> bool {
        self.object.as_ref().is_none_or(|object| {
            object.bucket == bucket
                && (key == object.key || (object.is_prefix && key.starts_with(&object.key)))
        })
    }

    /// Whether a command's `prefix` and this filter can select a common key.
    fn matches_prefix(&self, bucket: &str, prefix: &str) -> bool {
        let is_within =
            |object: &ObjectSelector| object.bucket == bucket && object.key.starts_with(prefix);
        self.matches_object(bucket, prefix) || self.object.as_ref().is_some_and(is_within)
    }

    fn matches_record(&self, record: &RecordFields) -> bool {
        let time = SystemTime::from(record.time);
        let bucket = record.bucket.as_deref().unwrap_or_default();
        let mut keys = record.key.iter().chain(&record.keys);
        let is_target = keys.any(|key| self.matches_object(bucket, key));
        let source = record.parse_copy_source();
        let is_source = source.is_some_and(|(bucket, key)| self.matches_object(&bucket, &key));
        let matches_access = if self.is_limited_to_reads {
            let is_read = matches!(record.method.as_str(), "GET" | "HEAD");
            ((is_target && is_read) || is_source) && record.may_have_succeeded()
        } else {
            // A record with keys concerns only those, although it repeats its command's prefix.
            let prefix = record.prefix.as_ref().filter(|_| record.keys.is_empty());
            is_target
                || is_source
                || self.matches_object(bucket, "")
                || prefix.is_some_and(|prefix| self.matches_prefix(bucket, prefix))
        };
        matches_access
            && self.since.is_none_or(|since| since <= time)
            && self.until.is_none_or(|until| time < until)
            && (self.access_key.is_none() || self.access_key == record.access_key)
    }
}

/// The matching records of the logs that have been added.
pub struct AuditQuery {
    filter: AuditFilter,
    records: HashMap<(OffsetDateTime, String), Value>,
}

impl AuditQuery {
    pub fn new(filter: AuditFilter) -> Self {
        let records = HashMap::new();
        Self { filter, records }
    }

    /// Returns the numbers of the lines that are not records. A later record of a request replaces
    /// an earlier one, which it corrects.
    pub fn add_log(&mut self, log: impl BufRead) -> io::Result<Vec<usize>> {
        let mut invalid_line_numbers = Vec::new();
        for (line_number, line) in (1..).zip(log.split(b'\n')) {
            let line = line?;
            match serde_json::from_slice::<RecordFields>(&line) {
                Ok(record) if self.filter.matches_record(&record) => {
                    let id = (record.time, record.request_id);
                    self.records.insert(id, serde_json::from_slice(&line)?);
                }
                Ok(record) => drop(self.records.remove(&(record.time, record.request_id))),
                Err(_) if line.is_empty() => {}
                Err(_) => invalid_line_numbers.push(line_number),
            }
        }
        Ok(invalid_line_numbers)
    }

    /// Returns the records, oldest first.
    pub fn into_records(self) -> Vec<Value> {
        let mut entries = Vec::from_iter(self.records);
        entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        entries.into_iter().map(|(_, record)| record).collect()
    }
}

#[test]
fn corrected_record_is_replaced_and_damaged_line_is_reported() {
    use crate::audit::AuditRecord;
    let [kept, corrected] = [0, 1].map(|_| {
        let mut record = AuditRecord::new(OffsetDateTime::UNIX_EPOCH, None, "GET".into());
        (record.bucket, record.key) = (Some("scans".into()), Some("k".into()));
        (record.is_authenticated, record.status) = (true, Some(200));
        serde_json::to_value(record).unwrap()
    });
    let mut correction = corrected.clone();
    correction["status"] = 503.into();
    let mut query = AuditQuery::new(AuditFilter {
        is_limited_to_reads: true,
        ..AuditFilter::default()
    });
    let log = format!("{corrected}\n{{\"time\n{kept}\n{correction}\n");
    assert_eq!(query.add_log(log.as_bytes()).unwrap(), [2]);
    assert_eq!(query.into_records(), [kept]);
}

#[test]
fn erasure_of_a_prefix_matches_each_query_that_overlaps_it() {
    use crate::audit::AuditRecord;
    let mut record = AuditRecord::new(OffsetDateTime::UNIX_EPOCH, None, "COMMAND".into());
    (record.bucket, record.prefix) = (Some("scans".into()), Some("ct/1/".into()));
    let log = serde_json::to_vec(&record).unwrap();
    for (bucket, key, is_prefix, expected_count) in [
        ("scans", "ct/1/", true, 1),
        ("scans", "ct/", true, 1),
        ("scans", "ct/1/a", true, 1),
        ("scans", "ct/1/a", false, 1),
        ("scans", "ct/", false, 0),
        ("scans", "ct/2/", true, 0),
        ("other", "ct/1/a", false, 0),
    ] {
        let (bucket, key) = (bucket.to_owned(), key.to_owned());
        let mut query = AuditQuery::new(AuditFilter {
            object: Some(ObjectSelector {
                bucket,
                key: key.clone(),
                is_prefix,
            }),
            ..AuditFilter::default()
        });
        query.add_log(&log[..]).unwrap();
        assert_eq!(query.into_records().len(), expected_count, "{key}");
    }
}
