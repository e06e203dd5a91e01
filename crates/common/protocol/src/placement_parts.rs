//! The encoding of a `PlacementMap` from `FeatureLevel::VERSIONS_AND_NODE_MAPS`.
//!
//! Every node stores the whole placement map. The encoding is a list of parts that change
//! independently, so the leader sends a node only those that it lacks, and the node decodes none.

use crate::head::PlacementMap;
use crate::roster::Rosters;
use bytes::Bytes;
use coravel_types::tagged::{self, decode_value, encode_value};
use coravel_types::{
    Assignment, CertificateChain, ClusterMap, GroupId, MapVersion, Membership, NodeId, NodeRecord,
    SLOT_COUNT, Slot,
};
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Encode};
use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

/// Precedes the parts. The earlier encoding starts with the header of a CBOR array.
const MAGIC: &[u8] = b"\x00parts";

/// A truncated hash of one part. After a collision the node finds a wrong digest of the whole
/// encoding, and receives all parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct PartFingerprint(#[n(0)] u64);

#[derive(Clone, Debug, Encode, Decode)]
pub struct PartUpdate {
    #[n(0)]
    fingerprint: PartFingerprint,
    /// `None` if the node's stored placement map has the part.
    #[cbor(n(1), with = "tagged::optional_bytes", has_nil)]
    content: Option<Bytes>,
}

/// `Certificates` follows the `Records` of the same nodes, and `Assignments` are in slot order.
#[derive(Encode, Decode)]
#[cbor(flat)]
enum Part {
    #[n(0)]
    Header(#[n(0)] MapVersion, #[n(1)] bool),
    #[n(1)]
    Membership(#[n(0)] Membership),
    /// One slot of the current roster, or of the next one.
    #[n(2)]
    Roster(#[n(0)] RosterSlot),
    /// The records of one operator, with empty certificate chains.
    #[n(3)]
    Records(#[n(0)] Vec<(NodeId, NodeRecord)>),
    /// Each node's own certificate, and the rest of its chain.
    #[n(4)]
    Certificates(
        #[n(0)] Vec<(NodeId, CertificateChain)>,
        #[n(1)] Column<CertificateChain>,
    ),
    #[n(5)]
    Assignments(#[n(0)] Column<Assignment>),
    #[n(6)]
    PreviousOwners(#[n(0)] Slot, #[n(1)] Column<Vec<NodeId>>),
}

type RosterSlot = std::collections::BTreeMap<NodeId, coravel_types::DiskIncarnation>;

/// One value per row, as an index into the distinct values.
#[derive(Encode, Decode)]
struct Column<T> {
    #[n(0)]
    values: Vec<T>,
    #[n(1)]
    indexes: Vec<u32>,
}

impl<T: Clone + Eq + Hash> Column<T> {
    fn from_rows(rows: impl Iterator<Item = T>) -> Self {
        let (mut values, mut known_indexes) = (Vec::new(), HashMap::new());
        let indexes = rows.map(|row| {
            *known_indexes.entry(row).or_insert_with_key(|row| {
                values.push(row.clone());
                values.len() as u32 - 1
            })
        });
        let indexes = indexes.collect();
        Self { values, indexes }
    }

    fn into_rows(self) -> Option<Vec<T>> {
        let indexes = self.indexes.iter();
        indexes
            .map(|&index| self.values.get(index as usize).cloned())
            .collect()
    }
}

/// The encoded parts of one placement map.
pub struct PlacementParts(Vec<(PartFingerprint, Bytes)>);

impl PlacementParts {
    pub fn new(map: &ClusterMap, rosters: &Rosters, allow_shared_hosts: bool) -> Self {
        let mut parts = vec![
            Part::Header(map.version, allow_shared_hosts),
            Part::Membership(map.membership.clone()),
        ];
        let roster_slots = rosters.list_rosters().flat_map(|roster| roster.0.clone());
        parts.extend(roster_slots.map(Part::Roster));
        let nodes = Vec::from_iter(&map.nodes);
        for nodes in nodes.chunk_by(|left, right| left.0.operator == right.0.operator) {
            let split_record = |&(&id, record): &(&NodeId, &Arc<NodeRecord>)| {
                let mut record = NodeRecord::clone(record);
                let chain = std::mem::take(&mut record.registration.certificate_chain);
                ((id, record), (id, chain))
            };
            let (records, mut chains): (_, Vec<_>) = nodes.iter().map(split_record).unzip();
            let issuers = Column::from_rows(
                chains
                    .iter_mut()
                    .map(|(_, chain)| CertificateChain(chain.0.split_off(chain.0.len().min(1)))),
            );
            parts.extend([Part::Records(records), Part::Certificates(chains, issuers)]);
        }
        for slot in Slot::ALL {
            let assignments = map.groups.iter().map(|group| group[slot.to_index()]);
            parts.push(Part::Assignments(Column::from_rows(assignments)));
            if map.previous_owners.keys().any(|key| key.1 == slot) {
                let rows = map
                    .list_groups()
                    .map(|(group, _)| map.get_previous_owners(group, slot).to_vec());
                parts.push(Part::PreviousOwners(slot, Column::from_rows(rows)));
            }
        }
        let encode_part = |part| {
            let content = encode_value(part);
            let mut prefix = [0; 8];
            let mut hash = blake3::Hasher::new().update(&content).finalize_xof();
            hash.fill(&mut prefix);
            (PartFingerprint(u64::from_be_bytes(prefix)), content.into())
        };
        Self(parts.iter().map(encode_part).collect())
    }

    pub fn to_encoding(&self) -> Vec<u8> {
        let parts = self.0.iter();
        join_parts(parts.map(|(key, part)| (*key, part[..].into())).collect())
    }

    /// Returns the update for a node that stores the parts `known`.
    pub fn build_update(&self, known: &[PartFingerprint]) -> Vec<PartUpdate> {
        let build_part = |(fingerprint, content): &(_, Bytes)| PartUpdate {
            fingerprint: *fingerprint,
            content: (!known.contains(fingerprint)).then(|| content.clone()),
        };
        self.0.iter().map(build_part).collect()
    }
}

type BorrowedParts<'a> = Vec<(PartFingerprint, &'a ByteSlice)>;

fn join_parts(parts: BorrowedParts) -> Vec<u8> {
    let size: usize = parts.iter().map(|(_, part)| part.len() + 16).sum();
    let mut encoding = Vec::with_capacity(size + 16);
    encoding.extend_from_slice(MAGIC);
    tagged::append_value(&parts, &mut encoding);
    encoding
}

fn split_parts(encoding: &[u8]) -> Option<BorrowedParts<'_>> {
    minicbor::decode(encoding.strip_prefix(MAGIC)?).ok()
}

/// Returns nothing for the earlier encoding.
pub fn list_fingerprints(encoding: &[u8]) -> Vec<PartFingerprint> {
    let parts = split_parts(encoding).into_iter().flatten();
    parts.map(|(fingerprint, _)| fingerprint).collect()
}

/// Returns `None` if `stored` lacks a part that `updates` omit.
pub(crate) fn apply_updates(stored: &[u8], updates: &[PartUpdate]) -> Option<Vec<u8>> {
    let stored = split_parts(stored).unwrap_or_default();
    let parts = updates.iter().map(|update| match &update.content {
        Some(content) => Some((update.fingerprint, content[..].into())),
        None => stored
            .iter()
            .copied()
            .find(|part| part.0 == update.fingerprint),
    });
    Some(join_parts(parts.collect::<Option<_>>()?))
}

impl PlacementMap {
    /// Reads either encoding.
    pub fn from_encoding(encoding: &[u8]) -> Option<Self> {
        let Some(parts) = split_parts(encoding) else {
            return decode_value(encoding).ok();
        };
        let mut placement = Self::default();
        let (map, mut roster_slots, mut columns) = (&mut placement.map, Vec::new(), Vec::new());
        for (_, part) in parts {
            match decode_value(part).ok()? {
                Part::Header(version, allow_shared_hosts) => {
                    (map.version, placement.allow_shared_hosts) = (version, allow_shared_hosts);
                }
                Part::Membership(membership) => map.membership = membership,
                Part::Roster(members) => roster_slots.push(members),
                Part::Records(records) => {
                    let records = records.into_iter();
                    map.nodes
                        .extend(records.map(|(id, record)| (id, Arc::new(record))));
                }
                Part::Certificates(chains, issuers) => {
                    for ((id, mut chain), issuers) in chains.into_iter().zip(issuers.into_rows()?) {
                        chain.0.extend(issuers.0);
                        let record = Arc::make_mut(map.nodes.get_mut(&id)?);
                        record.registration.certificate_chain = chain;
                    }
                }
                Part::Assignments(column) => columns.push(column.into_rows()?),
                Part::PreviousOwners(slot, column) => {
                    let keys = (0..=u16::MAX).map(|group| (GroupId(group), slot));
                    let entries = keys.zip(column.into_rows()?);
                    map.previous_owners
                        .extend(entries.filter(|(_, nodes)| !nodes.is_empty()));
                }
            }
        }
        let columns: [_; SLOT_COUNT] = columns.try_into().ok()?;
        let group_count = columns.iter().map(Vec::len).min()?;
        map.groups = (0..group_count)
            .map(|group| columns.each_ref().map(|column| column[group]))
            .collect();
        let (rosters, _) = roster_slots.as_chunks::<SLOT_COUNT>();
        let mut rosters = rosters.iter().cloned().map(crate::roster::Roster);
        placement.rosters = Rosters {
            current: rosters.next()?,
            next: rosters.next(),
        };
        Some(placement)
    }
}
