//! The postcard payload of release 0.1. These types are frozen, and use no live type.

use crate::safety_record::SafetyState;
use coravel_protocol::query::IndexCursor;
use coravel_transport::PermanentRevocations;
use coravel_types as live;
use coravel_types::{CatalogIncarnation, CommitIndex, GroupId, HospitalId, OperatorId};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::time::SystemTime;

#[derive(Deserialize)]
enum Payload {
    WithoutFacts(NodeState),
    WithFacts(NodeState, CatalogFacts),
}

#[derive(Deserialize)]
struct NodeState {
    groups: BTreeMap<u16, GroupRecord>,
    last_sweep_end: SystemTime,
    last_scrub_end: SystemTime,
    scrub_position: Option<ScrubPosition>,
}

#[derive(Deserialize)]
struct GroupRecord {
    incarnation: u64,
    epoch: u64,
    watermark: u64,
}

#[derive(Deserialize)]
struct ScrubPosition {
    incarnation: u64,
    group: u16,
    complete_through: u64,
    /// A commit index and a segment ID. It is dropped, so the scrub repeats that commit.
    _partial: Option<(u64, SegmentId)>,
}

type SegmentId = (u16, u8, u16, [u8; 16], u32);

#[derive(Default, Deserialize)]
struct CatalogFacts {
    revocations: Vec<Revocation>,
    rolled_back_incarnation: Option<u64>,
}

#[derive(Deserialize)]
enum Revocation {
    Identity(Identity),
    Operator(u32),
    Hospital(u16),
}

#[derive(Deserialize)]
enum Identity {
    Admin,
    Catalog(u32),
    Gateway { hospital: u16, index: u32 },
    Node { operator: u32, index: u32 },
}

pub fn decode_payload(bytes: &[u8]) -> postcard::Result<(super::NodeState, SafetyState)> {
    let (state, facts) = match postcard::from_bytes(bytes)? {
        Payload::WithoutFacts(state) => (state, CatalogFacts::default()),
        Payload::WithFacts(state, facts) => (state, facts),
    };
    let facts = SafetyState {
        revocations: PermanentRevocations {
            unsigned: facts
                .revocations
                .into_iter()
                .map(convert_revocation)
                .collect(),
            ..PermanentRevocations::default()
        },
        rolled_back_incarnation: facts.rolled_back_incarnation.map(CatalogIncarnation),
        ..SafetyState::default()
    };
    Ok((convert_state(state), facts))
}

fn convert_state(state: NodeState) -> super::NodeState {
    let groups = state.groups.into_iter().map(|(group, record)| {
        let record = super::GroupRecord {
            incarnation: CatalogIncarnation(record.incarnation),
            epoch: CommitIndex(record.epoch),
            watermark: CommitIndex(record.watermark),
        };
        (GroupId(group), record)
    });
    super::NodeState {
        seen_indexes: Vec::new(),
        sweep_progress: None,
        groups: groups.collect(),
        last_sweep_end: state.last_sweep_end,
        last_scrub_end: state.last_scrub_end,
        scrub_position: state.scrub_position.map(|position| super::ScrubPosition {
            incarnation: CatalogIncarnation(position.incarnation),
            group: GroupId(position.group),
            cursor: IndexCursor {
                complete_through: CommitIndex(position.complete_through),
                partial: None,
            },
        }),
    }
}

fn convert_revocation(revocation: Revocation) -> live::Revocation {
    match revocation {
        Revocation::Identity(identity) => live::Revocation::Identity(convert_identity(identity)),
        Revocation::Operator(operator) => live::Revocation::Operator(OperatorId(operator)),
        Revocation::Hospital(hospital) => live::Revocation::Hospital(HospitalId(hospital)),
    }
}

fn convert_identity(identity: Identity) -> live::Identity {
    match identity {
        Identity::Admin => live::Identity::Admin,
        Identity::Catalog(host) => live::Identity::Catalog(live::CatalogHostId(host)),
        Identity::Gateway { hospital, index } => live::Identity::Gateway(live::GatewayId {
            hospital: HospitalId(hospital),
            index,
        }),
        Identity::Node { operator, index } => live::Identity::Node(live::NodeId {
            operator: OperatorId(operator),
            index,
        }),
    }
}
