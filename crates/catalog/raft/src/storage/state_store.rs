//! The persistent state machine, as openraft sees it.
//!
//! What openraft calls building a snapshot is only a checkpoint here: it makes the applied state
//! durable and copies nothing. A snapshot for another replica is a read transaction.

use super::consuming_reader::ConsumingReader;
use super::{ChainHash, WriterThreads, run_blocking};
use crate::ReplicaError;
use crate::restart::Epoch;
use crate::types::{
    Entry, LogId, ReplicaId, Snapshot, SnapshotMeta, StoredMembership, TypeConfig,
    build_membership, decode_value, encode_value,
};
use coravel_catalog_state::{Durability, LogCommand, StateMachine};
use coravel_protocol::catalog::CommandOutcome;
use coravel_protocol::history::{CommitHistory, TermStarts};
use coravel_types::{FeatureLevel, tagged};
use futures::{Stream, TryStreamExt};
use minicbor::{Decode, Encode};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;

/// A transaction has a fixed cost, and on a follower no writer waits for it.
const FOLLOWER_APPLY_INTERVAL: Duration = Duration::from_millis(10);

/// The Raft metadata that the state machine stores with every batch.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct AppliedState {
    #[cbor(n(0), with = "tagged::named")]
    pub last_applied: Option<LogId>,
    #[cbor(n(1), with = "tagged::named")]
    pub membership: StoredMembership,
    /// Releases before 0.4.0 drop it, so it is always a suffix of the terms.
    #[cbor(n(2), default)]
    pub term_starts: TermStarts,
    /// The chain's value after `last_applied`. `None` below feature level 7.
    #[n(3)]
    pub chain_hash: Option<ChainHash>,
}

impl AppliedState {
    /// Returns the state after a group's first entry, which names `voters`.
    pub fn from_voters(voters: BTreeSet<ReplicaId>) -> Self {
        let log_id = Some(LogId::new(Epoch::default().get_first_leader_id(), 0));
        Self {
            last_applied: log_id,
            membership: StoredMembership::new(log_id, build_membership(voters)),
            ..Self::default()
        }
    }

    /// Starts the chain if `state`, which ends at `last_applied`, has reached its feature level.
    /// Returns whether that has changed `self`.
    pub fn start_chain(&mut self, state: &StateMachine) -> bool {
        let is_due = self.chain_hash.is_none()
            && state.get_map().membership.feature_level >= FeatureLevel::TICKETS_AND_LEASES;
        if is_due {
            self.chain_hash = Some(ChainHash::from_state_hash(state.get_state_hash().1));
        }
        is_due
    }

    pub fn decode(metadata: Option<&[u8]>) -> Result<Self, ReplicaError> {
        metadata
            .map_or(Ok(Self::default()), decode_value)
            .map_err(|error| {
                ReplicaError::from_cause(format!(
                    "cannot decode the state machine's Raft metadata: {error}"
                ))
            })
    }

    fn build_history(&self, state: &StateMachine) -> CommitHistory {
        CommitHistory {
            incarnation: state.get_position().incarnation,
            last_term: self.last_applied.map_or(0, |log_id| log_id.leader_id.term),
            last_index: self.last_applied.map_or(0, |log_id| log_id.index),
            term_starts: self.term_starts.clone(),
            restored_unix_ms: state.get_restored_unix_ms(),
        }
    }

    fn to_snapshot_meta(&self) -> SnapshotMeta {
        SnapshotMeta {
            last_log_id: self.last_applied,
            last_membership: self.membership.clone(),
        }
    }
}

/// Applies `entries`, and returns the outcomes of each entry's commands.
pub fn apply_entries(
    state: &StateMachine,
    applied: &mut AppliedState,
    entries: &[Entry],
) -> Result<Vec<Vec<CommandOutcome>>, ReplicaError> {
    // The state may be that of a snapshot from between the two transactions below.
    applied.start_chain(state);
    let mut outcomes = Vec::with_capacity(entries.len());
    while outcomes.len() < entries.len() {
        outcomes.extend(apply_transaction(
            state,
            applied,
            &entries[outcomes.len()..],
        )?);
        if applied.start_chain(state) {
            state.apply_batch(&[], &encode_value(applied), Durability::Deferred)?;
        }
    }
    Ok(outcomes)
}

/// Applies `entries` in one transaction. It ends early after an entry that may start the chain, so
/// that every replica starts it from the same state.
fn apply_transaction(
    state: &StateMachine,
    applied: &mut AppliedState,
    entries: &[Entry],
) -> Result<Vec<Vec<CommandOutcome>>, ReplicaError> {
    let mut commands = Vec::new();
    let mut command_counts = Vec::with_capacity(entries.len());
    for entry in entries {
        let (log_id, first_command) = (entry.log_id, commands.len());
        let previous = applied.last_applied.replace(log_id);
        if previous.is_none_or(|previous| previous.leader_id.term != log_id.leader_id.term) {
            applied
                .term_starts
                .add_term(log_id.leader_id.term, log_id.index);
        }
        command_counts.push(match &entry.payload {
            EntryPayload::Blank => 0,
            EntryPayload::Normal(batch) => {
                batch.decode_commands(&mut commands).map_err(|error| {
                    ReplicaError::from_cause(format!("cannot decode log entry {log_id}: {error}"))
                })?
            }
            EntryPayload::Membership(membership) => {
                applied.membership = StoredMembership::new(Some(log_id), membership.clone());
                0
            }
        });
        if let Some(hash) = &mut applied.chain_hash {
            *hash = hash.add_entry(entry);
        } else if commands[first_command..]
            .iter()
            .any(LogCommand::can_raise_feature_level)
        {
            break;
        }
    }
    let outcomes = state.apply_batch(&commands, &encode_value(applied), Durability::Deferred)?;
    let mut outcomes = outcomes.into_iter();
    Ok(command_counts
        .into_iter()
        .map(|count| outcomes.by_ref().take(count).collect())
        .collect())
}

pub enum SnapshotData {
    /// The result of a checkpoint. openraft uses only its metadata.
    Checkpoint,
    /// A read transaction on the local state machine.
    Local(Box<coravel_catalog_state::Snapshot>),
    /// An unlinked file that holds the leader's export.
    Received(File),
}

pub struct StateStore {
    state: StateMachine,
    applied: AppliedState,
    /// The last entry that queries can see.
    applied_sender: watch::Sender<Option<LogId>>,
    history_sender: watch::Sender<CommitHistory>,
    /// The highest log index that a read waits for.
    awaited_index: watch::Sender<u64>,
    /// At most one flush of the state machine's write buffer.
    flushes: JoinSet<Result<(), ReplicaError>>,
    writer_threads: WriterThreads,
}

impl StateStore {
    pub fn new(state: StateMachine) -> Result<Self, ReplicaError> {
        let applied = AppliedState::decode(state.get_raft_metadata()?.as_deref())?;
        let applied_sender = watch::Sender::new(applied.last_applied);
        Ok(Self {
            history_sender: watch::Sender::new(applied.build_history(&state)),
            state,
            applied,
            applied_sender,
            awaited_index: watch::Sender::new(0),
            flushes: JoinSet::new(),
            writer_threads: WriterThreads::default(),
        })
    }

    pub fn subscribe_applied(&self) -> watch::Receiver<Option<LogId>> {
        self.applied_sender.subscribe()
    }

    /// The history includes every entry that `subscribe_applied` has published.
    pub fn subscribe_history(&self) -> watch::Receiver<CommitHistory> {
        self.history_sender.subscribe()
    }

    pub fn get_awaited_index(&self) -> watch::Sender<u64> {
        self.awaited_index.clone()
    }

    pub fn get_writer_threads(&self) -> WriterThreads {
        self.writer_threads.clone()
    }

    /// Lets entries accumulate for the next transaction, unless a read needs them.
    async fn pause_applying(&self) {
        let applied_index = self.applied.last_applied.map(|log_id| log_id.index);
        let mut awaited_index = self.awaited_index.subscribe();
        let is_awaited = awaited_index.wait_for(|&index| Some(index) > applied_index);
        let _ = tokio::time::timeout(FOLLOWER_APPLY_INTERVAL, is_awaited).await;
    }

    /// Fails if the previous flush has failed.
    fn start_due_flush(&mut self) -> Result<(), ReplicaError> {
        if let Some(result) = self.flushes.try_join_next() {
            result.map_err(ReplicaError::from_cause)??;
        }
        if self.flushes.is_empty() && self.state.is_flush_due() {
            let (state, threads) = (self.state.clone(), self.get_writer_threads());
            self.flushes.spawn(run_blocking(move || {
                threads.run_as_writer(|| state.flush_buffer(Durability::Deferred))
            }));
        }
        Ok(())
    }

    fn publish_applied(&mut self, applied: AppliedState) {
        self.history_sender
            .send_replace(applied.build_history(&self.state));
        self.applied_sender.send_replace(applied.last_applied);
        self.applied = applied;
    }
}

impl RaftStateMachine<TypeConfig> for StateStore {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Checkpoint;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.last_applied, self.applied.membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let (entries, responders): (Vec<_>, Vec<_>) = entries.try_collect().await?;
        let (state, mut applied) = (self.state.clone(), self.applied.clone());
        let threads = self.get_writer_threads();
        let apply = move || {
            let result = threads.run_as_writer(|| apply_entries(&state, &mut applied, &entries));
            result.map(|outcomes| (applied, outcomes))
        };
        let (applied, outcomes) = run_blocking(apply).await.map_err(io::Error::other)?;
        self.publish_applied(applied);
        if responders.iter().all(Option::is_none) {
            self.pause_applying().await;
        }
        for (responder, outcomes) in responders.into_iter().zip(outcomes) {
            if let Some(responder) = responder {
                responder.send(outcomes);
            }
        }
        self.start_due_flush().map_err(io::Error::other)
    }

    async fn get_snapshot_builder(&mut self) -> Checkpoint {
        Checkpoint {
            state: self.state.clone(),
            meta: self.applied.to_snapshot_meta(),
            writer_threads: self.get_writer_threads(),
        }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        let SnapshotData::Received(file) = snapshot else {
            return Err(io::Error::other(
                "only a received snapshot can be installed",
            ));
        };
        let state = self.state.clone();
        let import = move || {
            state.import_snapshot(BufReader::new(ConsumingReader::new(file)))?;
            AppliedState::decode(state.get_raft_metadata()?.as_deref())
        };
        let applied = run_blocking(import).await.map_err(io::Error::other)?;
        if applied.last_applied != meta.last_log_id {
            let (actual, expected) = (applied.last_applied, meta.last_log_id);
            return Err(io::Error::other(format!(
                "the snapshot ends at {actual:?}, expected {expected:?}"
            )));
        }
        self.publish_applied(applied);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        if self.applied.last_applied.is_none() {
            return Ok(None);
        }
        let state = self.state.clone();
        let snapshot = run_blocking(move || state.open_snapshot())
            .await
            .map_err(io::Error::other)?;
        Ok(Some(Snapshot {
            meta: self.applied.to_snapshot_meta(),
            snapshot: SnapshotData::Local(Box::new(snapshot)),
        }))
    }
}

/// Makes the entries of `meta` durable, with any that follow them. Entries are applied meanwhile.
pub struct Checkpoint {
    state: StateMachine,
    meta: SnapshotMeta,
    writer_threads: WriterThreads,
}

impl RaftSnapshotBuilder<TypeConfig> for Checkpoint {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (state, threads) = (self.state.clone(), self.writer_threads.clone());
        let flush = run_blocking(move || {
            threads.run_as_writer(|| state.flush_buffer(Durability::Immediate))
        });
        flush.await.map_err(io::Error::other)?;
        Ok(Snapshot {
            meta: self.meta.clone(),
            snapshot: SnapshotData::Checkpoint,
        })
    }
}
