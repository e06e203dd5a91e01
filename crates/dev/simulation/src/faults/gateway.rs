//! The S3 semantics that the workload needs, over a gateway's `Client`.
//!
//! The workload runs in a process that never fails, so it sees a gateway crash or pause as an S3
//! client would.

use super::PlantedBug;
use crate::cluster::build_object_name;
use crate::cluster::{BUCKET, SharedClient};
use crate::engine::{HostId, run_with_host_clock, spawn_remote_task, wake_process};
use bytes::Bytes;
use coravel_client::{
    Client, ClientError, ETag, ErrorKind, ListRange, ObjectAttributes, ObjectInfo, ObjectName,
    Precondition, Refusal, Requester, StoredObject, run_for_requester,
};
use coravel_history::{Condition, ObjectClient, OpenObject};
use coravel_s3_client::{ListedObject, ObjectPage, S3Error};
use coravel_types::UploadId;
use futures::StreamExt;
use futures::stream::BoxStream;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

/// Short, so that clients abandon requests that faults have stalled.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const LIST_PAGE_SIZE: u16 = 100;

type Result<T> = std::result::Result<T, S3Error>;

#[derive(Clone)]
pub struct Gateway {
    pub host: HostId,
    pub client: SharedClient,
    /// As behind a proxy, the gateway does not notice that a requester has disconnected (I11).
    pub hides_disconnects: bool,
    pub planted_bug: Option<PlantedBug>,
    /// Only for `PlantedBug::StaleLookups`.
    pub first_etags: Arc<Mutex<BTreeMap<String, String>>>,
}

struct Request {
    /// Is closed when the requester has disconnected. `None` if that is hidden.
    connection: Option<oneshot::Sender<()>>,
    arrival_time: Arc<Mutex<Instant>>,
}

impl Requester for Request {
    fn is_connected(&self) -> bool {
        !self
            .connection
            .as_ref()
            .is_some_and(|connection| connection.is_closed())
    }

    fn get_arrival_interval(&self) -> Range<Instant> {
        let arrival_time = *self.arrival_time.lock();
        arrival_time..arrival_time
    }
}

fn build_error(status: u16, code: &str, message: String) -> S3Error {
    S3Error::Status {
        status,
        code: code.to_owned(),
        message,
    }
}

pub(super) fn convert_error(error: ClientError) -> S3Error {
    let (status, code) = match (&error, error.get_kind()) {
        (ClientError::Refused(Refusal::NoSuchKey), _) => (404, "NoSuchKey"),
        (ClientError::Refused(Refusal::PreconditionFailed), _) => (412, "PreconditionFailed"),
        (ClientError::Refused(Refusal::Conflict), _) => (409, "Conflict"),
        (_, ErrorKind::Unavailable) => (503, "ServiceUnavailable"),
        (_, ErrorKind::OutcomeUnknown) => (500, "InternalError"),
        // The recorder reports this status as a wrong response.
        _ => (400, "Unexpected"),
    };
    build_error(status, code, error.to_string())
}

pub(super) fn build_attributes(
    md5: impl Into<[u8; 16]>,
    part_count: Option<u16>,
) -> ObjectAttributes {
    ObjectAttributes {
        etag: ETag {
            md5: md5.into(),
            part_count,
        },
        ..Default::default()
    }
}

fn format_etag(object: &StoredObject) -> String {
    object.get_info().attributes.etag.to_string()
}

/// Runs `commit` under the precondition that `condition` stands for.
async fn commit_conditionally<T, F: Future<Output = coravel_client::Result<T>>>(
    client: &Client,
    name: &ObjectName,
    condition: Option<Condition>,
    commit: impl FnOnce(Precondition) -> F,
) -> Result<()> {
    let precondition = match condition {
        None => Precondition::None,
        Some(Condition::Absent) => Precondition::Absent,
        Some(Condition::Matches(etag)) => {
            let object = client.lookup_object(name).await.map_err(convert_error)?;
            if format_etag(&object) != etag {
                return Err(convert_error(Refusal::PreconditionFailed.into()));
            }
            Precondition::Version(object.get_info().version)
        }
    };
    match (commit(precondition).await, precondition) {
        // The version that replaced the matching one may have the same ETag.
        (Err(ClientError::Refused(Refusal::PreconditionFailed)), Precondition::Version(_)) => {
            Err(convert_error(Refusal::Conflict.into()))
        }
        (result, _) => result.map(drop).map_err(convert_error),
    }
}

impl Gateway {
    fn read_monotonic_clock(&self) -> Instant {
        run_with_host_clock(self.host, Instant::now)
    }

    pub(super) async fn send_request<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        handle_request: impl FnOnce(Client) -> F,
    ) -> Result<T> {
        let arrival_time = Arc::new(Mutex::new(self.read_monotonic_clock()));
        self.send_request_with_body(arrival_time, handle_request)
            .await
    }

    /// `arrival_time` is that of the body's latest chunk.
    async fn send_request_with_body<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        arrival_time: Arc<Mutex<Instant>>,
        handle_request: impl FnOnce(Client) -> F,
    ) -> Result<T> {
        let reason = || "the gateway is down".to_owned();
        let client = self.client.lock().clone();
        let client = client.ok_or_else(|| S3Error::Connect { reason: reason() })?;
        let (sender, _connection) = oneshot::channel();
        let connection = (!self.hides_disconnects).then_some(sender);
        let request = Arc::new(Request {
            connection,
            arrival_time,
        });
        let response = spawn_remote_task(
            self.host,
            run_for_requester(request, handle_request(client)),
        );
        let response = timeout(REQUEST_TIMEOUT, response).await;
        let response = response.map_err(|_| S3Error::Timeout {
            timeout: REQUEST_TIMEOUT,
        })?;
        response.map_err(|_| S3Error::Transport { reason: reason() })?
    }
}

/// What has reached the requester of a GET.
#[derive(Default)]
struct PartialResponse {
    etag: Option<String>,
    body: Vec<u8>,
}

async fn serve_read(
    client: Client,
    name: ObjectName,
    range: Option<Range<usize>>,
    response: Arc<Mutex<PartialResponse>>,
) -> Result<()> {
    let resolve_range = |info: &ObjectInfo| match &range {
        None => Some(0..info.size),
        Some(range) => Some(range.start as u64..info.size.min(range.end as u64))
            .filter(|range| !range.is_empty()),
    };
    let object = client
        .open_object(&name, resolve_range)
        .await
        .map_err(convert_error)?;
    let range = resolve_range(object.get_object().get_info());
    let range = range.ok_or_else(|| build_error(416, "InvalidRange", String::new()))?;
    response.lock().etag = Some(format_etag(object.get_object()));
    let mut reader = object.into_reader(range).map_err(convert_error)?;
    while let Some(chunk) = reader.read_chunk().await.map_err(convert_error)? {
        response.lock().body.extend_from_slice(&chunk);
    }
    Ok(())
}

impl ObjectClient for Gateway {
    type Upload = UploadId;

    async fn put_object(
        &self,
        key: &str,
        size: u64,
        mut chunks: BoxStream<'static, Bytes>,
        condition: Option<Condition>,
    ) -> Result<()> {
        let name = build_object_name(key);
        let arrival_time = Arc::new(Mutex::new(self.read_monotonic_clock()));
        let (sender, mut body) = mpsc::unbounded_channel::<Bytes>();
        let response = self.send_request_with_body(arrival_time.clone(), |client| async move {
            let writer = client.start_put(&name, size, &Default::default()).await;
            let (mut writer, mut md5) = (writer.map_err(convert_error)?, Md5::new());
            while let Some(chunk) = body.recv().await {
                md5.update(&chunk);
                writer.write_chunk(chunk).await.map_err(convert_error)?;
            }
            let (attributes, tags) = (build_attributes(md5.finalize(), None), Vec::new());
            let commit = |precondition| writer.commit(&attributes, &tags, precondition);
            commit_conditionally(&client, &name, condition, commit).await
        });
        let send_body = async move {
            while let Some(chunk) = chunks.next().await {
                *arrival_time.lock() = self.read_monotonic_clock();
                _ = sender.send(chunk);
                wake_process(self.host);
            }
            drop(sender);
            wake_process(self.host);
            std::future::pending().await
        };
        tokio::select! {
            result = response => result,
            result = send_body => result,
        }
    }

    async fn upload_parts(&self, key: &str, parts: Vec<Bytes>) -> Result<UploadId> {
        let name = build_object_name(key);
        let upload_parts = async move |client: Client| {
            let upload = client
                .create_upload(&name, &Default::default(), &Vec::new())
                .await?;
            for (part_number, part) in (1..).zip(parts) {
                let attributes = build_attributes(Md5::digest(&part), None);
                let mut writer = client
                    .start_part(&name, upload, part_number, part.len() as u64)
                    .await?;
                writer.write_chunk(part).await?;
                writer.commit(&attributes).await?;
            }
            Ok(upload)
        };
        self.send_request(|client| async { upload_parts(client).await.map_err(convert_error) })
            .await
    }

    async fn complete_upload(
        &self,
        key: &str,
        upload: UploadId,
        condition: Option<Condition>,
    ) -> Result<()> {
        let name = build_object_name(key);
        self.send_request(|client| async move {
            let parts = client
                .list_all_parts(&name, upload)
                .await
                .map_err(convert_error)?
                .parts;
            let digests =
                Vec::from_iter(parts.iter().flat_map(|part| part.info.attributes.etag.md5));
            let mut attributes = build_attributes(Md5::digest(digests), Some(parts.len() as u16));
            attributes.part_sizes = parts.iter().map(|part| part.info.size).collect();
            let tags = Vec::new();
            let commit = |precondition| {
                client.complete_upload(&name, upload, &parts, &attributes, &tags, precondition)
            };
            commit_conditionally(&client, &name, condition, commit).await
        })
        .await
    }

    async fn delete_object(&self, key: &str) -> Result<()> {
        let keys = vec![key.to_owned()];
        self.send_request(|client| async move {
            client
                .delete_objects(BUCKET, keys, Precondition::None)
                .await
                .map_err(convert_error)
        })
        .await
    }

    async fn open_object(&self, key: &str, range: Option<Range<usize>>) -> Result<OpenObject> {
        let (name, response) = (build_object_name(key), Arc::<Mutex<_>>::default());
        let result = self
            .send_request(|client| serve_read(client, name, range, response.clone()))
            .await;
        let PartialResponse { etag, body } = std::mem::take(&mut *response.lock());
        match etag {
            Some(etag) => Ok(OpenObject {
                etag,
                body: Box::pin(async { (body, result) }),
            }),
            None => Err(result.expect_err("a successful response has an ETag")),
        }
    }

    async fn head_object(&self, key: &str) -> Result<String> {
        let name = build_object_name(key);
        let lookup = self.send_request(|client| async move {
            client.lookup_object(&name).await.map_err(convert_error)
        });
        let etag = format_etag(&lookup.await?);
        if self.planted_bug == Some(PlantedBug::StaleLookups) {
            return Ok(self
                .first_etags
                .lock()
                .entry(key.to_owned())
                .or_insert(etag)
                .clone());
        }
        Ok(etag)
    }

    async fn list_objects(
        &self,
        prefix: &str,
        continuation_token: Option<&str>,
    ) -> Result<ObjectPage> {
        let range = ListRange {
            prefix: prefix.to_owned(),
            delimiter: None,
            start_after: continuation_token.map(str::to_owned),
            max_count: LIST_PAGE_SIZE,
        };
        let page = self
            .send_request(|client| async move {
                client
                    .list_objects(BUCKET, range)
                    .await
                    .map_err(convert_error)
            })
            .await?;
        let last_entry = page.entries.last().filter(|_| page.is_truncated);
        let continuation_token = last_entry.map(|entry| entry.key.clone());
        let objects = page.entries.into_iter().map(|entry| ListedObject {
            key: entry.key,
            size: entry.info.size,
            etag: entry.info.attributes.etag.to_string(),
        });
        Ok(ObjectPage {
            objects: objects.collect(),
            continuation_token,
        })
    }
}
