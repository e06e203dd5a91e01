//! The audit log: one JSON line per request.
//!
//! A request reserves its queue entry before it is served, and its response ends only once its
//! record is durable. So a log that cannot be written stops the service, and a power failure loses
//! no record of an answered request.

use crate::GatewayError;
use crate::audit_writer::AuditWriter;
use coravel_types::{MAX_DELETED_KEY_COUNT, MAX_OBJECT_KEY_SIZE};
use s3s::dto::ObjectIdentifier;
use serde::Serialize;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;
use time::OffsetDateTime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

const FORMAT_VERSION: u32 = 1;
/// Bounds the record of an unauthenticated request.
pub(crate) const MAX_CLAIM_SIZE: usize = 128;
const QUEUE_CAPACITY: usize = 32_768;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A stall is counted in polls, so that a pause of the whole process is none.
const MAX_STALLED_POLL_COUNT: u32 = 10;
/// A response fails if the stall lasts longer. Clients commonly time out after 60 s.
const MAX_WAITING_POLL_COUNT: u32 = 20;

/// Resolves to whether the record is durable.
pub(crate) type Confirmation = Pin<Box<dyn Future<Output = bool> + Send + Sync>>;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct AuditRecord {
    format_version: u32,
    #[serde(with = "time::serde::rfc3339")]
    time: OffsetDateTime,
    pub request_id: String,
    /// `None` for an `AuditedAction`.
    client_address: Option<SocketAddr>,
    /// The user who ran a command.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub user_id: Option<u32>,
    /// As claimed by the request; see `is_authenticated`.
    pub access_key: Option<String>,
    pub is_authenticated: bool,
    /// Of an authenticated key. The catalog has it only until the key is revoked.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub access_key_description: String,
    method: String,
    /// Absent if the request was refused before routing.
    pub operation: Option<Cow<'static, str>>,
    pub bucket: Option<String>,
    pub key: Option<String>,
    /// The keys that a command has selected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
    /// The keys of DeleteObjects or of an `AuditedAction`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<String>,
    /// One for each of `keys`, if any of them names a version.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub version_ids: Vec<Option<String>>,
    /// The indexes of those of `keys` whose deletion has failed, such as for a lock.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub locked_indexes: Vec<usize>,
    /// The version that the request has read, written or named.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version_id: Option<String>,
    /// The lock that the request sets, which a hospital needs if a restore of the catalog loses it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub lock: BTreeMap<&'static str, String>,
    /// The listed keys whose metadata failed authentication.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unauthentic_keys: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copy_source: Option<String>,
    /// Absent if the connection ended before the response.
    pub status: Option<u16>,
    pub error: Option<String>,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub duration_us: u64,
}

impl AuditRecord {
    pub fn new(time: OffsetDateTime, client_address: Option<SocketAddr>, method: String) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            time,
            request_id: format!("{:016X}", rand::random::<u64>()),
            client_address,
            user_id: None,
            access_key: None,
            is_authenticated: false,
            access_key_description: String::new(),
            method,
            operation: None,
            bucket: None,
            key: None,
            prefix: None,
            keys: Vec::new(),
            version_ids: Vec::new(),
            locked_indexes: Vec::new(),
            version_id: None,
            lock: BTreeMap::new(),
            unauthentic_keys: Vec::new(),
            copy_source: None,
            status: None,
            error: None,
            received_bytes: 0,
            sent_bytes: 0,
            duration_us: 0,
        }
    }

    pub fn set_access_key(&mut self, id: &str) {
        self.access_key = Some(truncate_text(id, MAX_CLAIM_SIZE));
    }

    /// Records the entries of a DeleteObjects, before any of them is checked.
    pub fn set_deletions(&mut self, objects: &[ObjectIdentifier]) {
        let entries = objects.iter().take(MAX_DELETED_KEY_COUNT).map(|object| {
            let version_id = object.version_id.as_deref().filter(|id| !id.is_empty());
            let version_id = version_id.map(|id| truncate_text(id, MAX_CLAIM_SIZE));
            (truncate_text(&object.key, MAX_OBJECT_KEY_SIZE), version_id)
        });
        self.set_keys(entries);
    }

    /// Each key comes with the version that it names.
    pub fn set_keys(&mut self, entries: impl Iterator<Item = (String, Option<String>)>) {
        (self.keys, self.version_ids) = entries.unzip();
        if self.version_ids.iter().all(Option::is_none) {
            self.version_ids.clear();
        }
    }

    /// Records that the client gets `failure` instead of the response.
    pub fn record_failure(&mut self, failure: ResponseFailure) {
        self.status = failure.status;
        self.error = Some(failure.error.to_owned());
        self.sent_bytes = failure.sent_bytes;
    }
}

pub(crate) fn truncate_text(text: &str, max_size: usize) -> String {
    text[..text.floor_char_boundary(max_size)].to_owned()
}

/// The fields of a record whose response is withheld because the log cannot be written.
#[derive(Clone, Copy)]
pub(crate) struct ResponseFailure {
    pub status: Option<u16>,
    pub error: &'static str,
    pub sent_bytes: u64,
}

struct WaitingResponse {
    sender: oneshot::Sender<()>,
    failure: ResponseFailure,
    /// Set by the writer's release or by the response's timeout, whichever is first.
    is_decided: Arc<AtomicBool>,
}

impl WaitingResponse {
    fn new(failure: ResponseFailure, health: Arc<WriterHealth>) -> (Self, Confirmation) {
        let (sender, mut receiver) = oneshot::channel();
        let is_decided = Arc::new(AtomicBool::new(false));
        let response = Self {
            sender,
            failure,
            is_decided: is_decided.clone(),
        };
        let confirmation = async move {
            loop {
                if let Ok(result) = timeout(STALL_POLL_INTERVAL, &mut receiver).await {
                    return result.is_ok();
                }
                if health.stalled_poll_count.load(Ordering::Relaxed) > MAX_WAITING_POLL_COUNT
                    && !is_decided.swap(true, Ordering::Relaxed)
                {
                    return false;
                }
            }
        };
        (response, Box::pin(confirmation))
    }
}

/// A record on its way to the writer.
pub(crate) struct AuditEntry {
    pub record: AuditRecord,
    waiting_response: Option<WaitingResponse>,
    _capacity: OwnedSemaphorePermit,
}

impl AuditEntry {
    /// Returns an entry whose response becomes a 503 on failure, and its confirmation.
    #[cfg(test)]
    pub fn create_waiting_entry(health: &Arc<WriterHealth>) -> (Self, Confirmation) {
        let failure = ResponseFailure {
            status: Some(503),
            error: "ServiceUnavailable",
            sent_bytes: 0,
        };
        let (response, confirmation) = WaitingResponse::new(failure, health.clone());
        let entry = Self {
            record: AuditRecord::new(OffsetDateTime::UNIX_EPOCH, None, "GET".to_owned()),
            waiting_response: Some(response),
            _capacity: Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap(),
        };
        (entry, confirmation)
    }

    /// Call before the record is written. Puts a timeout of the response into the record.
    pub fn record_timeout(&mut self) {
        let has_timed_out =
            |response: &mut WaitingResponse| response.is_decided.load(Ordering::Relaxed);
        if let Some(response) = self.waiting_response.take_if(has_timed_out) {
            self.record.record_failure(response.failure);
        }
    }

    /// Returns a corrected record instead if the response timed out while its record was written.
    pub fn release_response(self) -> Option<AuditRecord> {
        let is_decided = &self.waiting_response.as_ref()?.is_decided;
        if is_decided.swap(true, Ordering::Relaxed) {
            return Some(self.fail_response());
        }
        let _ = self.waiting_response?.sender.send(());
        None
    }

    /// Returns the record to write once the log has recovered.
    pub fn fail_response(mut self) -> AuditRecord {
        if let Some(response) = self.waiting_response {
            self.record.record_failure(response.failure);
        }
        self.record
    }
}

/// A reserved queue entry.
pub(crate) struct AuditPermit {
    sender: mpsc::Sender<AuditEntry>,
    capacity: OwnedSemaphorePermit,
    health: Arc<WriterHealth>,
}

impl AuditPermit {
    /// Writes the record of a response that does not wait for it.
    pub fn write_record(self, record: AuditRecord) {
        self.send_entry(record, None);
    }

    /// If the result resolves to false, the log will say `failure`, and the caller must answer
    /// accordingly.
    pub fn confirm_record(self, record: AuditRecord, failure: ResponseFailure) -> Confirmation {
        let (response, confirmation) = WaitingResponse::new(failure, self.health.clone());
        self.send_entry(record, Some(response));
        confirmation
    }

    fn send_entry(self, record: AuditRecord, waiting_response: Option<WaitingResponse>) {
        let _ = self.sender.send(AuditEntry {
            record,
            waiting_response,
            _capacity: self.capacity,
        });
    }
}

#[derive(Default)]
pub(crate) struct WriterHealth {
    /// From a failed write or sync until every pending record is durable.
    pub is_failing: AtomicBool,
    /// The writer resets it whenever it waits for neither a write nor a sync.
    pub stalled_poll_count: AtomicU32,
}

#[derive(Clone)]
pub(crate) struct AuditLog {
    sender: mpsc::Sender<AuditEntry>,
    capacity: Arc<Semaphore>,
    health: Arc<WriterHealth>,
}

/// The writer thread, which ends when every `AuditLog` and `AuditPermit` is dropped.
pub(crate) struct AuditWriterHandle {
    path: PathBuf,
    completion: oneshot::Receiver<()>,
}

impl AuditLog {
    /// `owner` is set if root writes another user's log. It gets each file that this process creates.
    pub fn open(
        path: &Path,
        owner: Option<u32>,
    ) -> Result<(Self, AuditWriterHandle), GatewayError> {
        let (path, health) = (path.to_owned(), Arc::<WriterHealth>::default());
        let writer = AuditWriter::open(&path, owner, health.clone()).map_err(|cause| {
            GatewayError::AuditOpen {
                path: path.clone(),
                cause,
            }
        })?;
        let (sender, receiver) = mpsc::channel();
        let (completion_sender, completion) = oneshot::channel();
        let thread = thread::Builder::new().name("audit".to_owned());
        thread
            .spawn(move || {
                writer.write_entries(&receiver);
                let _ = completion_sender.send(());
            })
            .map_err(GatewayError::Thread)?;
        let capacity = Arc::new(Semaphore::new(QUEUE_CAPACITY));
        let handle = AuditWriterHandle { path, completion };
        Ok((
            Self {
                sender,
                capacity,
                health,
            },
            handle,
        ))
    }

    /// Returns `None` if the queue is full, or the file cannot be written or hangs.
    pub fn reserve_record(&self) -> Option<AuditPermit> {
        if self.health.is_failing.load(Ordering::Relaxed)
            || self.health.stalled_poll_count.load(Ordering::Relaxed) > MAX_STALLED_POLL_COUNT
        {
            return None;
        }
        Some(AuditPermit {
            sender: self.sender.clone(),
            capacity: self.capacity.clone().try_acquire_owned().ok()?,
            health: self.health.clone(),
        })
    }

    /// Lets `reserve_record` notice a write or a sync that does not return. Never returns.
    pub async fn detect_stalls(self) {
        loop {
            tokio::time::sleep(STALL_POLL_INTERVAL).await;
            let poll_count = self
                .health
                .stalled_poll_count
                .fetch_add(1, Ordering::Relaxed);
            if poll_count == MAX_STALLED_POLL_COUNT {
                tracing::error!("the audit log's disk does not respond; refusing requests");
            }
        }
    }
}

impl AuditWriterHandle {
    pub async fn wait_until_flushed(self) -> Result<(), GatewayError> {
        match timeout(FLUSH_TIMEOUT, self.completion).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(GatewayError::AuditIncomplete { path: self.path }),
        }
    }
}
