//! The encoding of log entries, the replica record and the state machine's Raft metadata.
//!
//! A value states its own format version, so one log can hold entries of several, and an upgrade
//! rewrites no log and no archive.

use super::{AppliedState, LogRecord, ReplicaRecord};
use crate::restart::Epoch;
use crate::types::{CommandBatch, Entry, RaftGroupId, ReplicaId, Vote};
use coravel_catalog_state::{Format1Command, LogCommand};
use coravel_types::tagged::{self, DecodeError, Named};
use minicbor::{Decoder, Encoder};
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
        LogRecord::decode_tagged(bytes).map(|record| record.entry)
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

/// The entry, and then `previous_hash` if there is one.
impl StoredValue for LogRecord {
    fn append_tagged(&self, output: &mut Vec<u8>) {
        self.entry.append_tagged(output);
        if let Some(hash) = &self.previous_hash {
            tagged::append_value(hash, output);
        }
    }

    fn decode_tagged(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        let Named(entry) = decoder.decode()?;
        let previous_hash = match &bytes[decoder.position()..] {
            [] => None,
            remainder => Some(tagged::decode_value(remainder)?),
        };
        Ok(Self {
            entry,
            previous_hash,
        })
    }

    fn decode_format1(bytes: &[u8]) -> postcard::Result<Self> {
        Ok(Self {
            entry: Entry::decode_format1(bytes)?,
            previous_hash: None,
        })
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
            cluster: None,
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
            ..Self::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::CatalogHostId;

    /// Entry 7 of term 130 and leader 1/2, with `Trim { through_unix_ms: 9 }` at time 99.
    const FORMAT1_ENTRY: &[u8] = &[0x82, 1, 1, 2, 7, 1, 4, 1, 4, 9, 99];
    /// The same entry. The names are openraft's, so this fails if an update renames a field.
    const FORMAT2_ENTRY: &[u8] = b"\x82\x00XO\xa2flog_id\xa2ileader_id\xa2dterm\x18\x82\
        gnode_id\xa2dhost\x01ddisk\x02eindex\x07gpayload\xa1fNormalG\x82\x02D\x01\x04\x09c";

    #[test]
    fn entry_has_the_same_commands_in_both_versions() {
        for bytes in [FORMAT1_ENTRY, FORMAT2_ENTRY] {
            let entry: Entry = decode_value(bytes).unwrap();
            assert_eq!(encode_value(&entry), FORMAT2_ENTRY);
            assert_eq!((entry.log_id.leader_id.term, entry.log_id.index), (130, 7));
            let original = Format1Command::decode_batch(&[1, 4, 9, 99])
                .unwrap()
                .remove(0);
            let expected = CommandBatch::encode_commands(&[LogCommand::Format1(original)]);
            assert_eq!(entry.payload, EntryPayload::Normal(expected));
        }
    }

    #[test]
    fn format1_replica_record_keeps_its_vote_and_epoch() {
        let record: ReplicaRecord = decode_value(&[3, 1, 1, 5, 1, 6, 4, 1, 1, 8]).unwrap();
        let get_id = |host| ReplicaId::from_founding_host(CatalogHostId(host));
        assert_eq!((record.id, record.group), (get_id(3), Some(RaftGroupId(5))));
        assert_eq!(record.vote, Some(Vote::new_committed(6, get_id(4))));
        assert_eq!(record.promised_epoch, Epoch(8));
        assert_eq!(
            decode_value::<ReplicaRecord>(&encode_value(&record)).unwrap(),
            record
        );
    }

    #[test]
    fn unknown_version_is_named() {
        let error = decode_value::<Entry>(&[0x83, 0, 0])
            .unwrap_err()
            .to_string();
        assert!(error.contains("must be in 1..=2, got 3"), "error={error}");
    }
}
