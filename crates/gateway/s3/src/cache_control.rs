//! The gateway's stripe cache, and the Unix socket on which `coravel cache prefetch` fills it and
//! `coravel object erase` purges it.
//!
//! A connection carries one JSON request, and then one JSON reply per line.

use crate::audit::AuditLog;
use crate::{AuditedAction, GatewayConfig, GatewayError};
use coravel_client::{Client, ListRange, ObjectName, clear_cache_directory};
use coravel_types::{SegmentDescriptor, SegmentId};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;

const SOCKET_NAME: &str = "cache.socket";
/// The objects that one request reads at once.
const CONCURRENT_OBJECT_COUNT: usize = 4;
/// The keys of one listing, and of one audit record.
const PAGE_SIZE: u16 = 1000;
const PURGE_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum CacheRequest<P> {
    Prefetch(P),
    /// The only reply is `PrefetchReply::End`.
    Purge {
        purged_segments: Vec<SegmentId>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct PrefetchRequest {
    pub bucket: String,
    pub selection: KeySelection,
}

#[derive(Serialize, Deserialize)]
pub enum KeySelection {
    Prefix(String),
    Keys(Vec<String>),
}

#[derive(Serialize, Deserialize)]
pub enum PrefetchReply {
    /// The object's size, or why it could not be read.
    Object {
        key: String,
        result: Result<u64, String>,
    },
    /// Precedes `End` if the cache no longer has some of the segments that were read.
    Evicted { segment_count: usize },
    /// The last reply: the capacity of the larger tier in bytes, or why the request has failed.
    End(Result<u64, String>),
}

/// The socket of the gateway of `config`. Its address holds only 107 bytes, so `access` gets a
/// path through a descriptor of the directory.
fn access_socket<T>(
    config: &GatewayConfig,
    access: impl FnOnce(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    let directory = File::open(config.get_data_directory())?;
    access(format!("/proc/self/fd/{}/{SOCKET_NAME}", directory.as_raw_fd()).into())
}

/// Opens the configured cache, if any, and returns the task that serves its socket.
pub(crate) fn start_cache(
    config: &GatewayConfig,
    client: &Client,
    audit_log: &AuditLog,
) -> Result<Option<impl Future<Output = ()> + use<>>, GatewayError> {
    let (cache, data_directory) = (&config.cache, config.get_data_directory());
    let path = cache
        .directory
        .clone()
        .unwrap_or_else(|| data_directory.join("cache"));
    if cache.disk_bytes == 0 {
        let path = path.clone();
        // No sweep would remove the deleted segments of an earlier configuration.
        tokio::task::spawn_blocking(move || {
            if let Err(error) = clear_cache_directory(path.clone()) {
                tracing::warn!(directory = %path.display(), %error, "cannot clear the unused cache directory");
            }
        });
    }
    if !cache.is_enabled() {
        return Ok(None);
    }
    let disk = (cache.disk_bytes > 0).then(|| (path.clone(), cache.disk_bytes));
    let result = client.open_cache(cache.memory_bytes, disk);
    result.map_err(|cause| GatewayError::Cache { path, cause })?;
    let listener = access_socket(config, |path| {
        // If the socket of an earlier process remains, `bind` reports it.
        drop(fs::remove_file(&path));
        let listener = UnixListener::bind(&path)?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        Ok(listener)
    });
    let path = data_directory.join(SOCKET_NAME);
    let listener = listener.map_err(|cause| GatewayError::Cache { path, cause })?;
    let server = PrefetchServer {
        client: client.clone(),
        audit_log: audit_log.clone(),
        memory_bytes: cache.memory_bytes,
    };
    Ok(Some(server.serve_connections(listener)))
}

#[derive(Clone)]
struct PrefetchServer {
    client: Client,
    audit_log: AuditLog,
    memory_bytes: u64,
}

async fn send_reply(socket: &mut UnixStream, reply: PrefetchReply) -> io::Result<()> {
    let line = serde_json::to_string(&reply)? + "\n";
    socket.write_all(line.as_bytes()).await
}

impl PrefetchServer {
    async fn serve_connections(self, listener: UnixListener) {
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            match listener.accept().await {
                Ok((socket, _)) => drop(connections.spawn(self.clone().serve_request(socket))),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    }

    /// A failed reply ends the request, so an interrupted command stops after the current objects.
    async fn serve_request(self, mut socket: UnixStream) -> io::Result<()> {
        let mut request = Vec::new();
        socket.read_to_end(&mut request).await?;
        let result = match serde_json::from_slice(&request)? {
            CacheRequest::Prefetch(request) => self.prefetch_selection(&mut socket, request).await,
            CacheRequest::Purge { purged_segments } => {
                self.purge_segments(&purged_segments).await.map(|()| 0)
            }
        };
        let result = result
            .map(|disk_bytes| disk_bytes.max(self.memory_bytes))
            .map_err(|error| error.to_string());
        send_reply(&mut socket, PrefetchReply::End(result)).await
    }

    async fn purge_segments(&self, segments: &[SegmentId]) -> io::Result<()> {
        self.client.purge_cached_segments(segments).await?;
        // The catalog no longer names what was erased while this gateway was down, or a lost write.
        self.client.finish_first_cache_sweep().await
    }

    /// Returns the capacity of the cache's directory in bytes.
    async fn prefetch_selection(
        &self,
        socket: &mut UnixStream,
        request: PrefetchRequest,
    ) -> io::Result<u64> {
        let (bucket, mut segments) = (&request.bucket, PrefetchedSegments::default());
        match request.selection {
            KeySelection::Keys(keys) => {
                for page in keys.chunks(PAGE_SIZE.into()) {
                    let added = self.prefetch_page(socket, bucket, None, page).await?;
                    segments.add_segments(&self.client, added).await?;
                }
            }
            KeySelection::Prefix(prefix) => {
                let mut range = ListRange {
                    prefix,
                    max_count: PAGE_SIZE,
                    ..ListRange::default()
                };
                loop {
                    let page = self.client.list_objects(bucket, range.clone()).await;
                    let page = page.map_err(io::Error::other)?;
                    let keys = Vec::from_iter(page.entries.into_iter().map(|entry| entry.key));
                    range.start_after = keys.last().cloned();
                    let prefix = Some(range.prefix.clone());
                    let added = self.prefetch_page(socket, bucket, prefix, &keys).await?;
                    segments.add_segments(&self.client, added).await?;
                    if !page.is_truncated {
                        break;
                    }
                }
            }
        }
        let disk_bytes = segments.count_evictions(&self.client).await?;
        if let segment_count @ 1.. = segments.evicted_count {
            send_reply(socket, PrefetchReply::Evicted { segment_count }).await?;
        }
        Ok(disk_bytes)
    }

    /// Reads `keys` under one audit record, and returns their segments.
    async fn prefetch_page(
        &self,
        socket: &mut UnixStream,
        bucket: &str,
        prefix: Option<String>,
        keys: &[String],
    ) -> io::Result<Vec<SegmentDescriptor>> {
        let action = AuditedAction {
            operation: "PrefetchObjects",
            bucket: bucket.into(),
            prefix,
            keys: keys.iter().map(|key| (key.clone(), None)).collect(),
            user_id: Some(socket.peer_cred()?.uid()),
        };
        let keys = keys.to_vec();
        let run = |action| async {
            (
                action,
                prefetch_keys(socket, &self.client, bucket, keys).await,
            )
        };
        let result = self.audit_log.run_action(action, run).await;
        result.map_err(io::Error::other)?
    }
}

async fn prefetch_keys(
    socket: &mut UnixStream,
    client: &Client,
    bucket: &str,
    keys: Vec<String>,
) -> io::Result<Vec<SegmentDescriptor>> {
    let prefetch_key = |key: String| async move {
        let name = ObjectName {
            bucket: bucket.into(),
            key,
        };
        let result = client.prefetch_object(&name).await;
        (name.key, result.map_err(|error| error.to_string()))
    };
    let mut replies = stream::iter(keys)
        .map(prefetch_key)
        .buffer_unordered(CONCURRENT_OBJECT_COUNT);
    let mut all_segments = Vec::new();
    while let Some((key, result)) = replies.next().await {
        let result = result.map(|(size, segments)| {
            all_segments.extend(segments);
            size
        });
        send_reply(socket, PrefetchReply::Object { key, result }).await?;
    }
    Ok(all_segments)
}

/// The segments that one request has read.
#[derive(Default)]
struct PrefetchedSegments {
    /// The first `checked_count` were cached at the last check.
    segments: Vec<SegmentDescriptor>,
    checked_count: usize,
    evicted_count: usize,
}

impl PrefetchedSegments {
    /// Checks the list whenever it has doubled, so that the cache's size bounds it.
    async fn add_segments(
        &mut self,
        client: &Client,
        added: Vec<SegmentDescriptor>,
    ) -> io::Result<()> {
        self.segments.extend(added);
        if self.segments.len() > 2 * self.checked_count {
            self.count_evictions(client).await?;
        }
        Ok(())
    }

    /// Waits for the cache's writes, and returns the capacity of its directory in bytes.
    async fn count_evictions(&mut self, client: &Client) -> io::Result<u64> {
        let describe_error =
            |error| io::Error::other(format!("cannot update the cache directory: {error}"));
        let disk_bytes = client.flush_cache().await.map_err(describe_error)?;
        let read_count = self.segments.len();
        let selection = client.select_cached_segments(std::mem::take(&mut self.segments));
        self.segments = selection.await?;
        self.evicted_count += read_count - self.segments.len();
        self.checked_count = self.segments.len();
        Ok(disk_bytes)
    }
}

/// A request to a running gateway.
pub struct PrefetchCall(Lines<BufReader<UnixStream>>);

impl PrefetchCall {
    pub async fn start(config: &GatewayConfig, request: &PrefetchRequest) -> io::Result<Self> {
        Self::send_request(config, &CacheRequest::Prefetch(request)).await
    }

    async fn send_request(
        config: &GatewayConfig,
        request: &CacheRequest<&PrefetchRequest>,
    ) -> io::Result<Self> {
        let socket = access_socket(config, std::os::unix::net::UnixStream::connect)?;
        socket.set_nonblocking(true)?;
        let mut socket = UnixStream::from_std(socket)?;
        socket.write_all(&serde_json::to_vec(request)?).await?;
        socket.shutdown().await?;
        Ok(Self(BufReader::new(socket).lines()))
    }

    pub async fn receive_reply(&mut self) -> io::Result<PrefetchReply> {
        let line = self.0.next_line().await?;
        let line = line.ok_or_else(|| io::Error::other("the gateway closed the connection"))?;
        Ok(serde_json::from_str(&line)?)
    }
}

/// Makes the running gateway of `config` remove `segments` from its cache durably, if it has one.
pub async fn purge_cache(config: &GatewayConfig, segments: Vec<SegmentId>) -> io::Result<()> {
    if !config.cache.is_enabled() {
        return Ok(());
    }
    let request = CacheRequest::Purge {
        purged_segments: segments,
    };
    let call = async {
        PrefetchCall::send_request(config, &request)
            .await?
            .receive_reply()
            .await
    };
    let reply = tokio::time::timeout(PURGE_TIMEOUT, call).await;
    let message = "the gateway is still sweeping its cache, or the cache's disk is slow";
    match reply.map_err(|_| io::Error::other(message))?? {
        PrefetchReply::End(result) => result.map(drop).map_err(io::Error::other),
        PrefetchReply::Object { .. } | PrefetchReply::Evicted { .. } => {
            Err(io::Error::other("the gateway sent a prefetch's reply"))
        }
    }
}
