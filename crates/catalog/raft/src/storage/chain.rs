//! The hash chain over the log entries, from feature level 7.
//!
//! It covers the logged bytes of the commands, which no release encodes again. The input of
//! `ChainHash::add_entry` is part of the archive's format.

use crate::types::Entry;
use coravel_catalog_state::StateHash;
use minicbor::{Decode, Encode};
use openraft::EntryPayload;
use std::fmt;

const SEED_CONTEXT: &str = "coravel catalog log chain 1";

/// Identifies a state and all log entries that were applied to it.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct ChainHash(#[cbor(n(0), with = "minicbor::bytes")] [u8; blake3::OUT_LEN]);

impl ChainHash {
    pub fn from_state_hash(hash: StateHash) -> Self {
        Self(blake3::derive_key(SEED_CONTEXT, &hash.0.to_le_bytes()))
    }

    /// Returns the value after `entry`. Of a membership it covers only the log ID, because openraft
    /// defines its encoding and a restore discards it.
    #[must_use]
    pub fn add_entry(self, entry: &Entry) -> Self {
        let (kind, commands): (u64, &[u8]) = match &entry.payload {
            EntryPayload::Blank => (0, &[]),
            EntryPayload::Normal(batch) => (1, &batch.0),
            EntryPayload::Membership(_) => (2, &[]),
        };
        let (leader, index) = (entry.log_id.leader_id, entry.log_id.index);
        let (host, disk) = (leader.node_id.host.0.into(), leader.node_id.disk);
        let fields = [leader.term, host, disk, index, kind].map(u64::to_le_bytes);
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(fields.as_flattened()).update(commands);
        Self(hasher.finalize().into())
    }

    /// Returns the first 64 bits, for indexes that hold a value for each entry.
    pub fn get_prefix(self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl fmt::Debug for ChainHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", blake3::Hash::from_bytes(self.0))
    }
}

/// A record of a log file.
#[derive(Clone, Debug)]
pub struct LogRecord {
    pub entry: Entry,
    /// The chain's value before `entry`. Only an archive from feature level 7 stores it.
    pub previous_hash: Option<ChainHash>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::{AppliedState, apply_entries};
    use crate::types::{CommandBatch, LeaderId, LogId, ReplicaId};
    use coravel_catalog_state::{InternalCommand, LogCommand, StateMachine};
    use coravel_protocol::command::Command;
    use coravel_types::{CatalogHostId, CatalogIncarnation, FeatureLevel, Identity};

    fn build_entry(index: u64, batch: CommandBatch) -> Entry {
        let node_id = ReplicaId::from_founding_host(CatalogHostId(3));
        Entry {
            log_id: LogId::new(LeaderId { term: 2, node_id }, index),
            payload: EntryPayload::Normal(batch),
        }
    }

    #[test]
    fn chain_has_its_released_value() {
        let entry = build_entry(5, CommandBatch("commands".into()));
        let hash = ChainHash::from_state_hash(StateHash(7)).add_entry(&entry);
        assert_eq!(
            format!("{hash:?}"),
            "13b537fc0045d9f02c30e674f0473dc93bcf012d78591f0ac6a433bf48729aa8"
        );
    }

    #[test]
    fn chain_starts_at_the_finalization_whatever_the_batches_are() {
        let unix_ms = 1;
        let build_internal = |command| LogCommand::Internal { command, unix_ms };
        let build_finalization = |min_level| LogCommand::Client {
            caller: Identity::Admin,
            command: Command::FinalizeUpgrade { min_level },
            unix_ms,
        };
        let trim = build_internal(InternalCommand::Trim { through_unix_ms: 0 });
        let level = FeatureLevel::TICKETS_AND_LEASES;
        let raise = build_internal(InternalCommand::RaiseFeatureLevel(level));
        for finalization in [build_finalization(level), raise] {
            let commands = [
                build_internal(InternalCommand::StartIncarnation(CatalogIncarnation(1))),
                build_finalization(FeatureLevel::STRICT_RESTORE),
                trim.clone(),
                finalization,
                trim.clone(),
                build_finalization(level),
            ];
            let entries = Vec::from_iter((1..).zip(commands).map(|(index, command)| {
                build_entry(index, CommandBatch::encode_commands(&[command]))
            }));
            let apply_in_batches = |entries: &[Entry], batch_size| {
                let directory = tempfile::tempdir().unwrap();
                let state = StateMachine::open(&directory.path().join("state"), 1 << 20).unwrap();
                let decode = || AppliedState::decode(state.get_raft_metadata()?.as_deref());
                for batch in entries.chunks(batch_size) {
                    let outcomes = apply_entries(&state, &mut decode().unwrap(), batch).unwrap();
                    assert_eq!(outcomes, vec![[Ok(())]; batch.len()]);
                }
                decode().unwrap().chain_hash
            };
            assert_eq!(apply_in_batches(&entries[..3], 3), None);
            let seed = apply_in_batches(&entries[..4], 4).unwrap();
            let expected = entries[4..].iter().fold(seed, ChainHash::add_entry);
            for batch_size in 1..=entries.len() {
                assert_eq!(apply_in_batches(&entries, batch_size), Some(expected));
            }
        }
    }
}
