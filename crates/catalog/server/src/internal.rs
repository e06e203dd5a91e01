//! What follows `CatalogRequest::Internal` on a stream, and the connection that sends it.
//!
//! A stream carries any number of requests in turn. Each is answered by one `CatalogReply` of the
//! type that its variant names.

use crate::RequestError;
use coravel_catalog_raft::restart::{Epoch, ProbeReply};
use coravel_catalog_raft::types::{LogId, RaftGroupId, ReplicaId, SnapshotMeta, TypeConfig, Vote};
use coravel_catalog_state::RowRanges;
use coravel_protocol::catalog::{CatalogReply, CatalogRequest};
use coravel_protocol::query::Query;
use coravel_runtime::Priority;
use coravel_transport::{Endpoint, Stream, StreamOptions};
use coravel_types::tagged::{self, Tagged};
use coravel_types::{CatalogHostId, CatalogIncarnation, CommitIndex, Identity, OperatorId};
use minicbor::{Decode, Encode};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteRequest,
};
use parking_lot::RwLock;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub type Addresses = BTreeMap<CatalogHostId, String>;

const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Background threads can wait long for a CPU on a saturated machine.
const BACKGROUND_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
pub const BULK_WINDOW_BYTES: u32 = 8 << 20;

#[derive(Debug, Encode, Decode)]
#[cbor(flat)]
pub enum InternalRequest {
    /// Replicas only. `group` is `None` until the sender has joined one.
    #[n(0)]
    Peer {
        #[n(0)]
        group: Option<RaftGroupId>,
        #[n(1)]
        request: PeerRequest,
    },
    /// Administrators only.
    #[n(1)]
    Admin(#[n(0)] AdminRequest),
}

#[derive(Debug, Encode, Decode)]
#[cbor(flat)]
pub enum PeerRequest {
    /// Refused unless `target` is the receiver's Raft ID.
    #[n(0)]
    Raft {
        #[n(0)]
        target: ReplicaId,
        #[n(1)]
        message: RaftMessage,
    },
    /// Reply: `HostProbe`, after `promise` is durable.
    #[n(1)]
    Probe {
        #[n(0)]
        promise: Epoch,
    },
    /// Leader. Adds `id` as a learner if it is no member, then commits a fresh entry.
    /// Reply: `Named<(RaftGroupId, LogId)>`.
    #[n(2)]
    Join {
        #[n(0)]
        id: ReplicaId,
    },
    /// Leader, while its state hash is confirmed. Reply: `u64`, a log index that covers every earlier commit.
    #[n(3)]
    GetReadIndex,
    /// Reply: `DiskReport`. The number 12 is reserved: release 0.2.0 used it.
    #[n(13)]
    GetDiskReport,
    /// Reply: `u64`, the replica's Unix time in milliseconds.
    #[n(14)]
    GetWallClock,
    /// Leader; from feature level 7. Reply: `Option<u64>`, a date that no mutation precedes unless
    /// it has committed.
    #[n(130)]
    GetReadDate,
    /// To and from the leader, and from a follower that cannot reach it to the other voters. Reply: `()`.
    #[n(30)]
    Ping {
        #[n(0)]
        padding: minicbor::bytes::ByteVec,
    },
    /// Leader. A gateway cannot reach it. Advisory. Reply: `()`.
    #[n(31)]
    RequestHandover,
    /// Reply: `bool`, whether the replica is ready, and has not recently handed over at such a request.
    #[n(32)]
    AcceptsHandover,
    /// Leader. A node of this operator cannot reach it. Advisory. Reply: `()`.
    #[n(33)]
    ReportCutOffOperator(#[n(0)] OperatorId),
    /// From the leader; from feature level 10. Reply: `bool`, whether the receiver cannot reach the
    /// sender, but exchanges pings with a quorum.
    #[n(34)]
    CanReplaceLeader,
    /// Reply: `HostLogReport`.
    #[n(40)]
    GetLogReport,
    /// From a probing replica, whose log ends at `last_log_id`. Reply:
    /// `Named<Option<AppendEntriesRequest>>`.
    #[n(45)]
    GetUnacknowledgedAppend {
        #[n(0)]
        incarnation: CatalogIncarnation,
        #[cbor(n(1), with = "tagged::named")]
        last_log_id: LogId,
    },
    /// Reply: `LeaseTransfer`.
    #[n(140)]
    GetLease,
    /// Leader. `AdminRequest::ReplaceHost` of an administrator that has reached only a follower.
    /// Reply: `CommandOutcome`.
    #[n(141)]
    ReplaceHost {
        #[n(0)]
        old: CatalogHostId,
        #[n(1)]
        new: CatalogHostId,
        #[n(2)]
        address: String,
    },
    /// Reply: `Vec<Identity>`, the issuers that use this replica and lack the level.
    #[n(1520)]
    ListOutdatedIssuers(#[n(0)] coravel_types::FeatureLevel),
    /// Reply: `HashReply`.
    #[n(11)]
    GetStateHash {
        #[n(0)]
        index: CommitIndex,
    },
    /// Leader. Reply: `()`, followed by an encoded `ClusterUpdate::Hints` at every change.
    #[n(4)]
    WatchHints,
    /// Reply: `Option<u64>`, the milliseconds since the replica's archive held every commit.
    #[n(10)]
    GetArchiveAge,
    /// Reply: `u64`, a checksum of the receiver's cluster map.
    #[n(21)]
    GetMapChecksum,
    /// Reply: `RowHashes`, at `min_index` or later unless the receiver lags.
    #[n(22)]
    HashRows {
        #[n(0)]
        ranges: RowRanges,
        #[n(1)]
        min_index: CommitIndex,
    },
    /// Reply: `QueryOutcome`, linearizable and from the receiver's own rows.
    #[n(20)]
    RunQuery {
        #[n(0)]
        caller: Identity,
        #[n(1)]
        query: Query,
    },
}

#[derive(Debug, Encode, Decode)]
#[cbor(flat)]
pub enum RaftMessage {
    /// Reply: `AppendReply`.
    #[n(0)]
    Append(#[cbor(n(0), with = "tagged::named")] AppendEntriesRequest<TypeConfig>),
    /// Reply: `Named<VoteResponse>`.
    #[n(1)]
    Vote(#[cbor(n(0), with = "tagged::named")] VoteRequest<TypeConfig>),
    /// Reply: `Named<VoteResponse>`.
    #[n(2)]
    PreVote(#[cbor(n(0), with = "tagged::named")] VoteRequest<TypeConfig>),
    /// Reply: `Named<TransferLeaderResponse>`.
    #[n(3)]
    TransferLeader(#[cbor(n(0), with = "tagged::named")] TransferLeaderRequest<TypeConfig>),
    /// Reply: `()`, if the receiver has granted no vote after this leader's.
    #[n(4)]
    ConfirmLeader(#[cbor(n(0), with = "tagged::named")] Vote),
    /// Reply: `()`. The sender then transfers the export, and receives a `SnapshotResponse`.
    #[n(5)]
    Snapshot {
        #[cbor(n(0), with = "tagged::named")]
        vote: Vote,
        #[cbor(n(1), with = "tagged::named")]
        meta: SnapshotMeta,
    },
}

/// openraft's `AppendResult`, which has no encoding of its own.
#[derive(Debug, Encode, Decode)]
#[cbor(flat)]
pub enum AppendReply {
    #[n(0)]
    Matched(#[cbor(n(0), with = "tagged::named")] Option<LogId>),
    #[n(1)]
    Conflict(
        #[cbor(n(0), with = "tagged::named")] LogId,
        #[cbor(n(1), with = "tagged::named")] Option<Vec<LogId>>,
    ),
    #[n(2)]
    HigherVote(#[cbor(n(0), with = "tagged::named")] Vote),
}

impl AppendReply {
    pub fn from_result(result: AppendResult<TypeConfig>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }

    pub fn into_result(self) -> AppendResult<TypeConfig> {
        match self {
            Self::Matched(log_id) => Ok(log_id),
            Self::Conflict(log_id, hint) => Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            }),
            Self::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Debug, Encode, Decode)]
#[cbor(flat)]
pub enum AdminRequest {
    /// Reply: `ReplicaDescription`.
    #[n(0)]
    Describe,
    /// A follower forwards it to the leader. Reply: `CommandOutcome`.
    #[n(1)]
    ReplaceHost {
        #[n(0)]
        old: CatalogHostId,
        #[n(1)]
        new: CatalogHostId,
        #[n(2)]
        address: String,
    },
    /// Reply: `CatalogPosition`, followed by an export that includes every earlier commit.
    #[n(2)]
    Backup,
    /// Reply: `CommandOutcome`.
    #[n(3)]
    ConfirmDisk,
    /// Leader. Reply: `()`, once the feature level is at least `FeatureRange::SERVED.min`. The
    /// number changes with that level, so that no older leader confirms it: 190 means level 6.
    #[n(191)]
    RaiseToServedLevel,
}

#[derive(Debug, Encode, Decode)]
pub struct HostProbe {
    #[n(0)]
    pub id: ReplicaId,
    #[n(1)]
    pub group: Option<RaftGroupId>,
    #[n(2)]
    pub reply: ProbeReply,
    /// Voters and learners.
    #[n(3)]
    pub members: BTreeSet<ReplicaId>,
    /// The hosts of the cluster map, which the prober's old disk may lack.
    #[n(4)]
    pub addresses: Addresses,
    /// The entries that the replica has applied. `None` before release 0.4.0.
    #[n(5)]
    pub history: Option<coravel_protocol::history::CommitHistory>,
    /// If `history` has no incarnation yet, the first that the log starts, or else the default.
    /// `None` before release 0.5.0.
    #[n(6)]
    pub logged_incarnation: Option<CatalogIncarnation>,
    /// The restored groups that this one has superseded. `None` once it has a command of its own,
    /// and before release 0.5.0.
    #[n(7)]
    pub ancestors: Option<BTreeSet<RaftGroupId>>,
    /// The host's wall clock. `None` before release 0.5.0.
    #[n(8)]
    pub unix_ms: Option<u64>,
    /// See `Replica::last_commit_unix_ms`.
    #[n(9)]
    pub last_commit_unix_ms: Option<u64>,
    /// A replaced host has left `addresses`, but can lead until its successor has joined. `None`
    /// before release 0.5.0.
    #[n(10)]
    pub voter_addresses: Option<Addresses>,
}

/// The space on the file system of a replica's data directory.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct DiskReport {
    #[n(0)]
    pub free_bytes: u64,
    /// The free space that new data must leave.
    #[n(1)]
    pub reserved_bytes: u64,
    /// The free space that deletions must leave.
    #[n(2)]
    pub deletion_reserved_bytes: u64,
    #[n(3)]
    pub state_bytes: u64,
    /// Of the last append to the log. `None` before release 0.5.0.
    #[n(4)]
    pub append_latency_ms: Option<u32>,
    /// The bytes by which the rows are below their peak. `None` before release 0.5.0.
    #[n(5)]
    pub freed_bytes: Option<u64>,
}

/// What one replica knows about itself. It needs no quorum to answer.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ReplicaDescription {
    #[n(0)]
    pub raft_id: String,
    /// `probing`, `catching up`, `electing` or `active`.
    #[n(1)]
    pub phase: String,
    #[n(2)]
    pub is_ready: bool,
    #[n(3)]
    pub is_voter: bool,
    #[n(4)]
    pub leader: Option<CatalogHostId>,
    #[n(5)]
    pub term: u64,
    #[n(6)]
    pub last_log_index: Option<u64>,
    #[n(7)]
    pub applied_log_index: Option<u64>,
    #[n(10)]
    pub public_key: Option<coravel_types::PublicKey>,
}

/// Opens streams to catalog hosts.
#[derive(Clone)]
pub struct Dialer {
    endpoint: Endpoint,
    configured_addresses: Arc<Addresses>,
    addresses: Arc<RwLock<Addresses>>,
}

impl Dialer {
    pub fn new(endpoint: Endpoint, addresses: Addresses) -> Self {
        Self {
            endpoint,
            configured_addresses: Arc::new(addresses.clone()),
            addresses: Arc::new(RwLock::new(addresses)),
        }
    }

    pub fn list_hosts(&self) -> Vec<CatalogHostId> {
        self.addresses.read().keys().copied().collect()
    }

    pub fn get_address(&self, host: CatalogHostId) -> Option<String> {
        self.addresses.read().get(&host).cloned()
    }

    /// Takes the addresses of the most recent map. A configured address stays, because the route to
    /// a host can differ between sites.
    pub fn update_addresses(&self, addresses: &Addresses) {
        let entries = addresses.iter().chain(&*self.configured_addresses);
        self.addresses
            .write()
            .extend(entries.map(|(host, address)| (*host, address.clone())));
    }

    /// Adds the unknown hosts of a map that may be outdated.
    pub fn add_addresses(&self, addresses: &Addresses) {
        let mut known = self.addresses.write();
        for (host, address) in addresses {
            known.entry(*host).or_insert_with(|| address.clone());
        }
    }

    pub async fn open_stream(
        &self,
        host: CatalogHostId,
        priority: Priority,
    ) -> Result<Stream, RequestError> {
        let address = self
            .get_address(host)
            .ok_or(RequestError::UnknownHost { host })?;
        let options = StreamOptions {
            class: match priority {
                Priority::Background => coravel_types::WorkClass::Maintenance,
                _ => coravel_types::WorkClass::Read,
            },
            receive_window: BULK_WINDOW_BYTES,
            silence_timeout: get_silence_timeout(priority),
            ..StreamOptions::default()
        };
        let mut stream = self
            .endpoint
            .open_stream(Identity::Catalog(host), &address, options)
            .await?;
        stream.send_message(&CatalogRequest::Internal).await?;
        Ok(stream)
    }

    /// Sends `request` on a new stream, and returns the reply and the stream.
    pub async fn call_host<T: Tagged>(
        &self,
        host: CatalogHostId,
        priority: Priority,
        request: &InternalRequest,
    ) -> Result<(T, Stream), RequestError> {
        let mut stream = self.open_stream(host, priority).await?;
        stream.send_message(request).await?;
        Ok((receive_reply(&mut stream).await?, stream))
    }
}

pub fn get_silence_timeout(priority: Priority) -> Duration {
    match priority {
        Priority::Foreground => SILENCE_TIMEOUT,
        Priority::Background => BACKGROUND_SILENCE_TIMEOUT,
    }
}

pub async fn receive_reply<T: Tagged>(stream: &mut Stream) -> Result<T, RequestError> {
    Ok(stream.receive_message::<CatalogReply<T>>().await??)
}

/// Sends requests to one host in turn, on a stream that it keeps between them.
pub struct Connection {
    pub dialer: Dialer,
    pub host: CatalogHostId,
    stream: Option<Stream>,
}

impl Connection {
    pub fn new(dialer: Dialer, host: CatalogHostId) -> Self {
        Self {
            dialer,
            host,
            stream: None,
        }
    }

    /// A failed or cancelled call discards the stream, so no later call can receive its reply.
    pub async fn send_request<T: Tagged>(
        &mut self,
        request: &InternalRequest,
    ) -> Result<T, RequestError> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => {
                self.dialer
                    .open_stream(self.host, Priority::Foreground)
                    .await?
            }
        };
        stream.send_message(request).await?;
        let reply = receive_reply(&mut stream).await?;
        self.stream = Some(stream);
        Ok(reply)
    }
}
