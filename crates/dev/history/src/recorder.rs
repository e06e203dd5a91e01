//! Sends single S3 operations, checks each response's bytes, and records it as events.

use crate::content::{compute_etag, compute_multipart_etag};
use crate::{
    Action, Condition, Event, ObjectClient, OpenObject, Outcome, Version, generate_content,
};
use bytes::Bytes;
use coravel_s3_client::{S3Client, S3Error};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

/// The least size that S3 allows for every part but the last.
const MIN_PART_SIZE: usize = 5 << 20;

/// The arguments of `generate_content`, and how the body is sent.
#[derive(Clone, Copy, Debug)]
pub struct Upload {
    pub seed: u64,
    pub size: usize,
    pub is_multipart: bool,
}

pub struct Recorder<C = S3Client> {
    clients: Vec<C>,
    start_time: Instant,
    events: Mutex<Vec<Event>>,
    /// By ETag. An upload is added before its first request.
    uploads: Mutex<HashMap<String, Upload>>,
}

/// An operation that has started.
struct Call<'a, C> {
    recorder: &'a Recorder<C>,
    start_us: i64,
    description: String,
}

impl<C: ObjectClient> Call<'_, C> {
    fn record_event(&self, key: &str, action: Action, note: &str) {
        let detail = format!("{} {note}", self.description);
        self.recorder
            .record_event(self.start_us, key, action, detail);
    }

    fn record_failure(&self, key: &str, error: &S3Error) {
        let action = if is_expected_error(error) {
            Action::Failure
        } else {
            Action::WrongResponse
        };
        self.record_event(key, action, &error.to_string());
    }

    fn record_write(
        &self,
        key: &str,
        version: Version,
        condition: Option<Condition>,
        result: Result<(), S3Error>,
    ) -> Outcome {
        let outcome = match &result {
            Ok(()) => Outcome::Acknowledged,
            Err(
                S3Error::Connect { .. }
                | S3Error::Status {
                    status: 409 | 503, ..
                },
            ) => Outcome::Refused,
            Err(S3Error::Status { status: 412, .. }) => Outcome::ConditionFailed,
            Err(error) if is_absent_error(error) && condition.is_some() => Outcome::ConditionFailed,
            Err(error) => {
                if !is_expected_error(error) {
                    self.record_failure(key, error);
                }
                Outcome::Unknown
            }
        };
        let note = result
            .err()
            .map(|error| error.to_string())
            .unwrap_or_default();
        self.record_event(
            key,
            Action::Write {
                version,
                condition,
                outcome,
            },
            &note,
        );
        outcome
    }
}

impl<C: ObjectClient> Recorder<C> {
    /// `clients` address one bucket, each through another gateway.
    pub fn new(clients: Vec<C>) -> Self {
        Self {
            clients,
            start_time: Instant::now(),
            events: Mutex::default(),
            uploads: Mutex::default(),
        }
    }

    pub fn get_gateway_count(&self) -> usize {
        self.clients.len()
    }

    pub fn get_time_us(&self) -> i64 {
        self.start_time.elapsed().as_micros() as i64
    }

    /// Records an event that ends now.
    pub fn record_event(&self, start_us: i64, key: &str, action: Action, detail: String) {
        let (end_us, key) = (self.get_time_us(), key.to_owned());
        self.events.lock().push(Event {
            start_us,
            end_us,
            key,
            action,
            detail,
        });
    }

    pub fn list_events(&self) -> Vec<Event> {
        self.events.lock().clone()
    }

    /// Returns the keys of the writes whose outcome `is_selected` accepts.
    pub fn list_written_keys(&self, is_selected: impl Fn(Outcome) -> bool) -> BTreeSet<String> {
        let events = self.events.lock();
        let writes = events.iter().filter(
            |event| matches!(event.action, Action::Write { outcome, .. } if is_selected(outcome)),
        );
        writes.map(|event| event.key.clone()).collect()
    }

    pub async fn put_object(
        &self,
        gateway: usize,
        key: &str,
        upload: Upload,
        condition: Option<Condition>,
    ) -> Outcome {
        let content = generate_content(upload.seed, upload.size);
        let client = &self.clients[gateway];
        let parts: Vec<Bytes> = content
            .chunks(MIN_PART_SIZE)
            .map(|chunk| content.slice_ref(chunk))
            .collect();
        let etag = if upload.is_multipart {
            compute_multipart_etag(&parts)
        } else {
            compute_etag(&content)
        };
        self.uploads.lock().insert(etag.clone(), upload);
        let call = self.start_call(gateway, &format!("PUT {upload:?}"));
        if !upload.is_multipart {
            let (size, chunks) = (upload.size as u64, stream::iter([content]).boxed());
            let result = client
                .put_object(key, size, chunks, condition.clone())
                .await;
            return call.record_write(key, Some(etag), condition, result);
        }
        match client.upload_parts(key, parts).await {
            Ok(parts) => {
                let call = self.start_call(gateway, &format!("complete {upload:?}"));
                let result = client.complete_upload(key, parts, condition.clone()).await;
                call.record_write(key, Some(etag), condition, result)
            }
            Err(error) => {
                call.record_failure(key, &error);
                Outcome::Refused
            }
        }
    }

    /// Sends a PUT whose last byte follows the others after `delay`. Its event starts with that
    /// byte, because it must supersede every write that was acknowledged by then (I11).
    pub async fn put_object_slowly(
        &self,
        gateway: usize,
        key: &str,
        upload: Upload,
        delay: Duration,
    ) -> Outcome {
        let mut head = generate_content(upload.seed, upload.size);
        let etag = compute_etag(&head);
        self.uploads.lock().insert(etag.clone(), upload);
        let last_byte = head.split_off(upload.size - 1);
        let mut call = self.start_call(gateway, &format!("slow PUT {upload:?}"));
        let start_us = Arc::new(AtomicI64::new(call.start_us));
        let (last_byte_us, start_time) = (start_us.clone(), self.start_time);
        let chunks = stream::iter([head]).chain(stream::once(async move {
            tokio::time::sleep(delay).await;
            last_byte_us.store(start_time.elapsed().as_micros() as i64, Ordering::Relaxed);
            last_byte
        }));
        let put = self.clients[gateway].put_object(key, upload.size as u64, chunks.boxed(), None);
        let result = put.await;
        call.start_us = start_us.load(Ordering::Relaxed);
        call.record_write(key, Some(etag), None, result)
    }

    pub async fn delete_object(&self, gateway: usize, key: &str) -> Outcome {
        let call = self.start_call(gateway, "DELETE");
        let result = self.clients[gateway].delete_object(key).await;
        call.record_write(key, None, None, result)
    }

    /// Returns the version if the whole response arrived. The bytes of a response that ends early
    /// are checked too.
    pub async fn get_object(
        &self,
        gateway: usize,
        key: &str,
        range: Option<Range<usize>>,
    ) -> Option<Version> {
        let client = &self.clients[gateway];
        let call = self.start_call(gateway, &format!("GET {range:?}"));
        let OpenObject { etag, body } = match client.open_object(key, range.clone()).await {
            Ok(response) => response,
            Err(error) if is_absent_error(&error) => {
                call.record_event(key, Action::Read { version: None }, "");
                return Some(None);
            }
            Err(error) if range.is_some() && error.get_status() == Some(416) => return None,
            Err(error) => {
                call.record_failure(key, &error);
                return None;
            }
        };
        call.record_event(
            key,
            Action::Read {
                version: Some(etag.clone()),
            },
            "",
        );
        // The checker reports an ETag that no write has.
        let upload = *self.uploads.lock().get(&etag)?;
        let (body, result) = body.await;
        if let Err(reason) = check_body(upload, range, &body, result.is_ok()) {
            call.record_event(
                key,
                Action::WrongResponse,
                &format!("ETag {etag}: {reason}"),
            );
        }
        result
            .map_err(|error| call.record_failure(key, &error))
            .ok()?;
        Some(Some(etag))
    }

    pub async fn head_object(&self, gateway: usize, key: &str) {
        let call = self.start_call(gateway, "HEAD");
        let version = match self.clients[gateway].head_object(key).await {
            Ok(etag) => Some(etag),
            Err(error) if error.get_status() == Some(404) => None,
            Err(error) => return call.record_failure(key, &error),
        };
        call.record_event(key, Action::Read { version }, "");
    }

    /// Records a read of each listed key, and of each of `keys` as absent unless it is listed.
    /// Returns the listed keys.
    pub async fn list_objects(
        &self,
        gateway: usize,
        prefix: &str,
        keys: &[String],
    ) -> Option<Vec<String>> {
        let call = self.start_call(gateway, "LIST");
        let mut versions: BTreeMap<String, Version> =
            keys.iter().map(|key| (key.clone(), None)).collect();
        let (mut listed_keys, mut token) = (Vec::new(), None);
        loop {
            let page = self.clients[gateway]
                .list_objects(prefix, token.as_deref())
                .await;
            let page = page.map_err(|error| call.record_failure("", &error)).ok()?;
            for object in page.objects {
                let etag = object.etag.trim_matches('"').to_owned();
                let has_other_size = self
                    .uploads
                    .lock()
                    .get(&etag)
                    .is_some_and(|upload| upload.size as u64 != object.size);
                if has_other_size || listed_keys.last() >= Some(&object.key) {
                    let note = format!("wrong size or order: {object:?}");
                    call.record_event(&object.key, Action::WrongResponse, &note);
                }
                versions.insert(object.key.clone(), Some(etag));
                listed_keys.push(object.key);
            }
            token = page.continuation_token;
            if token.is_none() {
                break;
            }
        }
        for (key, version) in versions {
            call.record_event(&key, Action::Read { version }, "");
        }
        Some(listed_keys)
    }

    fn start_call(&self, gateway: usize, method: &str) -> Call<'_, C> {
        Call {
            recorder: self,
            start_us: self.get_time_us(),
            description: format!("gateway{gateway} {method}"),
        }
    }
}

/// Compares `body`, which is a prefix unless `is_complete`, with `range` of the upload.
pub(super) fn check_body(
    upload: Upload,
    range: Option<Range<usize>>,
    body: &[u8],
    is_complete: bool,
) -> Result<(), String> {
    let range = range.unwrap_or(0..upload.size);
    let content = generate_content(upload.seed, upload.size.min(range.end));
    let expected = content.get(range.start..).unwrap_or_default();
    if !expected.starts_with(body) {
        let offset = expected
            .iter()
            .zip(body)
            .take_while(|(a, b)| a == b)
            .count();
        return Err(format!(
            "the body differs from {upload:?} at offset {offset}"
        ));
    }
    if is_complete && body.len() != expected.len() {
        return Err(format!(
            "the body has {} of {} bytes",
            body.len(),
            expected.len()
        ));
    }
    Ok(())
}

fn is_absent_error(error: &S3Error) -> bool {
    matches!(error, S3Error::Status { status: 404, code, .. } if code == "NoSuchKey")
}

/// A fault may cost availability. It must not turn a valid request into an invalid one.
pub(crate) fn is_expected_error(error: &S3Error) -> bool {
    match error {
        S3Error::Connect { .. } | S3Error::Transport { .. } | S3Error::Timeout { .. } => true,
        S3Error::Status { status, .. } => matches!(status, 409 | 500 | 503),
        S3Error::InvalidConfig { .. } | S3Error::InvalidResponse { .. } => false,
    }
}
