//! The encoding of log entries, the replica record and the state machine's Raft metadata.
//!
//! A value states its own format version, so one log can hold entries of several, and an upgrade
//! rewrites no log and no archive.

use super::{AppliedState, ReplicaRecord};
use crate::restart::Epoch;
use crate::types::{CommandBatch, Entry, RaftGroupId, ReplicaId, Vote};
use coravel_catalog_state::{Format1Command, LogCommand};
use coravel_types::tagged::{self, DecodeError, Named};
use minicbor::Encoder;
use openraft::EntryPayload;

/// The format version as a varint with a redundant zero byte. A version 1 value has no prefix: it
/// starts with a postcard varint, which never ends in such a byte.
const VERSION_PREFIX: [u8; 2] = [VARINT_CONTINUATION | FORMAT_VERSION, 0];
const VARINT_CONTINUATION: u8 = 0x80;
const FORMAT_VERSION: u8 = 2;

pub trait StoredValue: Sized {
    fn append_tagged(&self, output: &mut Vec<u8>);
    fn decode_tagged(bytes: &[u8]) -> Result<Self, DecodeError>;
    fn decode_format1(bytes: &[u8]) -> postcard::Result<Self>;
}

pub fn encode_value(value: &impl StoredValue) -> Vec<u8> {
    let mut bytes = VERSION_PREFIX.to_vec();
    value.append_tagged(&mut bytes);
    bytes
}

pub fn decode_value<T: StoredValue>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first_chunk() {
        Some((&VERSION_PREFIX, body)) => T::decode_tagged(body),
        Some((&[first @ VARINT_CONTINUATION..=u8::MAX, 0], _)) => {
            Err(DecodeError::message(format!(
                "record format version must be in 1..={FORMAT_VERSION}, got {}",
                first - VARINT_CONTINUATION
            )))
        }
        _ => T::decode_format1(bytes).map_err(DecodeError::message),
    }
}

impl StoredValue for Entry {
    fn append_tagged(&self, output: &mut Vec<u8>) {
        tagged::named::encode(self, &mut Encoder::new(output), &mut ())
            .expect("an entry can be written to a vector");
    }

    fn decode_tagged(bytes: &[u8]) -> Result<Self, DecodeError> {
        tagged::decode_value(bytes).map(|Named(entry)| entry)
    }

    fn decode_format1(bytes: &[u8]) -> postcard::Result<Self> {
        let mut entry: Self = postcard::from_bytes(bytes)?;
        if let EntryPayload::Normal(batch) = &mut entry.payload {
            let commands = Format1Command::decode_batch(&batch.0)?;
            let commands: Vec<_> = commands.into_iter().map(LogCommand::Format1).collect();
            *batch = CommandBatch::encode_commands(&commands);
        }
        Ok(entry)
    }
}

impl StoredValue for ReplicaRecord {
    fn append_tagged(&self, output: &mut Vec<u8>) {
        tagged::append_value(self, output);
    }

    fn decode_tagged(bytes: &[u8]) -> Result<Self, DecodeError> {
        tagged::decode_value(bytes)
    }

    fn decode_format1(bytes: &[u8]) -> postcard::Result<Self> {
        let (id, group, vote, promised_epoch): (ReplicaId, Option<u64>, Option<Vote>, u32) =
            postcard::from_bytes(bytes)?;
        Ok(Self {
            id,
            group: group.map(RaftGroupId),
            vote,
            promised_epoch: Epoch(promised_epoch),
        })
    }
}

impl StoredValue for AppliedState {
    fn append_tagged(&self, output: &mut Vec<u8>) {
        tagged::append_value(self, output);
    }

    fn decode_tagged(bytes: &[u8]) -> Result<Self, DecodeError> {
        tagged::decode_value(bytes)
    }

    fn decode_format1(bytes: &[u8]) -> postcard::Result<Self> {
        let (last_applied, membership) = postcard::from_bytes(bytes)?;
        Ok(Self {
            last_applied,
            membership,
        })
    }
}
