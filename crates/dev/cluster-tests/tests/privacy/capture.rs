//! Interprets recorded exchanges as projections and as the links of repair attempts.

use crate::fixture::RelayedCluster;
use crate::masks::{PAIRS, derive_mask};
use crate::relay::Exchange;
use anyhow::{Context, Result};
use coravel_mojette::{decode_grid, encode_grid};
use coravel_protocol::node::{BatchRequest, NodeRequest, RepairPlan};
use coravel_reprojection::TermFilter;
use coravel_types::*;
use std::collections::BTreeMap;

/// One stripe's blocks, in slot order.
pub type Blocks = [Vec<u8>; SLOT_COUNT];

pub fn encode_blocks(grid: &[u8]) -> Blocks {
    let mut blocks = Slot::ALL.map(|slot| vec![0; slot.get_block_size(grid.len() / COLUMN_SIZE)]);
    encode_grid(grid, blocks.each_mut().map(Vec::as_mut_slice));
    blocks
}

/// Returns the blocks of each stripe of `segment`, from the gateway's first four whole uploads.
pub fn rebuild_stripes(exchanges: &[Exchange], segment: SegmentDescriptor) -> Result<Vec<Blocks>> {
    let SegmentDescriptor { id, geometry, .. } = segment;
    let uploads = exchanges.iter().filter_map(|exchange| {
        let NodeRequest::PutProjection { header, .. } = exchange.parse_node_request()? else {
            return None;
        };
        let data = (header.segment == id).then(|| exchange.requests[1..].concat())?;
        (data.len() > geometry.get_projection_size(header.slot)).then_some((header.slot, data))
    });
    let uploads: Vec<_> = uploads.collect();
    let uploads: &[_; ROW_COUNT] = uploads.first_chunk().context("fewer than 4 uploads")?;
    let rebuild_stripe = |stripe| {
        let blocks = uploads.each_ref().map(|(slot, data)| {
            let offsets = [stripe, stripe + 1].map(|index| geometry.get_block_offset(*slot, index));
            (*slot, &data[offsets[0]..offsets[1]])
        });
        let mut grid = vec![0; geometry.get_column_count(stripe) * COLUMN_SIZE];
        decode_grid(blocks, &mut grid)?;
        Ok(encode_blocks(&grid))
    };
    (0..geometry.get_stripe_count())
        .map(rebuild_stripe)
        .collect()
}

/// Returns the sum of the terms of the helpers at `positions`, for each of `stripes`.
pub fn compute_terms(
    slots: [Slot; 5],
    positions: std::ops::RangeInclusive<usize>,
    stripes: &[Blocks],
) -> Vec<u8> {
    let compute_block = |blocks: &Blocks| {
        let column_count = blocks[2].len() / SYMBOL_SIZE;
        let mut sum = vec![0; slots[4].get_block_size(column_count)];
        for position in positions.clone() {
            let other_helpers = [1, 2, 3].map(|step| slots[(position + step) % 4]);
            TermFilter::new(slots[position], other_helpers, slots[4])
                .expect("the slots are distinct")
                .add_term(column_count, &blocks[slots[position].to_index()], &mut sum);
        }
        sum
    };
    stripes.iter().flat_map(compute_block).collect()
}

#[derive(Clone)]
pub struct Attempt {
    pub plan: RepairPlan,
    pub slots: [Slot; 5],
    /// The whole request, and the index of this attempt's item.
    batch: (BatchRequest, usize),
    /// The offset of `links` in the target's projection.
    pub offset: usize,
    /// The bytes that each helper sent to its successor. Short if the attempt was aborted.
    pub links: [Vec<u8>; 4],
    /// For the whole projection, in the order of `PAIRS`.
    pub masks: Vec<Vec<u8>>,
}

impl Attempt {
    fn new(
        fixture: &RelayedCluster,
        plan: RepairPlan,
        batch: (BatchRequest, usize),
    ) -> Result<Self> {
        let (mut slots, mut credentials) = ([Slot::ALL[0]; 5], Vec::new());
        for (slot, party) in slots.iter_mut().zip(plan.parties) {
            *slot = fixture.view.get_certified_slot(party.operator)?;
            credentials.push(fixture.load_node_credentials(party)?);
        }
        let masks = PAIRS.map(|pair| {
            derive_mask(
                &plan,
                batch.0.mask_cipher,
                slots,
                pair,
                pair.map(|at| &credentials[at]),
            )
        });
        Ok(Self {
            plan,
            slots,
            offset: plan
                .segment
                .geometry
                .get_block_offset(slots[4], batch.0.items[batch.1].get_stripes().start),
            batch,
            links: Default::default(),
            masks: masks.into_iter().collect::<Result<_>>()?,
        })
    }
}

/// A repaired segment: what the gateway wrote, and every attempt to repair it.
#[derive(Clone)]
pub struct CapturedSegment {
    pub descriptor: SegmentDescriptor,
    pub stripes: Vec<Blocks>,
    pub attempts: Vec<Attempt>,
}

pub fn list_repaired_segments(
    fixture: &RelayedCluster,
    exchanges: &[Exchange],
) -> Result<Vec<CapturedSegment>> {
    let mut attempts_by_segment = BTreeMap::<SegmentId, Vec<Attempt>>::new();
    for exchange in exchanges {
        let Some(((plans, position), request)) = exchange.parse_plans().zip(exchange.parse_batch())
        else {
            continue;
        };
        let target_slot = fixture
            .view
            .get_certified_slot(plans[0].parties[4].operator)?;
        let outputs = exchange.split_replies(target_slot);
        for (item_index, (plan, output)) in plans.into_iter().zip(outputs).enumerate() {
            let batch = (request.clone(), item_index);
            let attempts = attempts_by_segment.entry(plan.segment.id).or_default();
            let index = attempts
                .iter()
                .position(|attempt| attempt.plan == plan && attempt.batch == batch);
            let index = index.unwrap_or(attempts.len());
            if index == attempts.len() {
                attempts.push(Attempt::new(fixture, plan, batch)?);
            }
            attempts[index].links[position] = output.blocks;
        }
    }
    let build_segment = |attempts: Vec<Attempt>| {
        let descriptor = attempts[0].plan.segment;
        Ok(CapturedSegment {
            descriptor,
            stripes: rebuild_stripes(exchanges, descriptor)?,
            attempts,
        })
    };
    attempts_by_segment
        .into_values()
        .map(build_segment)
        .collect()
}
