//! One attempt by the target: receive, unmask, verify, and only then commit (I8).

use crate::batch::{
    AttributedFault, BatchError, ItemOutcome, ReceiveCallback, ReceivedRange, Source,
};
use crate::chain::ChainContext;
use crate::link::{InboundLink, Sender, build_stream_options};
use crate::mask::Masks;
use crate::plan::{CertifiedPlan, HELPER_COUNT, PlanError, TARGET_POSITION};
use coravel_protocol::node::{HelperFault, NodeRequest, RepairPlan, TermRequest};
use coravel_store::StoreError;
use coravel_types::{
    BatchItem, NodeId, ProjectionDigests, ProjectionVerifier, SegmentDescriptor, Slot, WorkClass,
};
use std::sync::Arc;

pub(crate) struct Attempt {
    pub context: Arc<ChainContext>,
    pub source: Source,
    pub class: WorkClass,
    pub on_receive: ReceiveCallback,
}

fn get_own_slot(context: &ChainContext) -> Result<Slot, BatchError> {
    let slot = context
        .nodes
        .get_view()
        .get_certified_slot(context.node.operator);
    slot.map_err(|error| BatchError::Plan(error.into()))
}

fn attribute_refusal(node: NodeId) -> BatchError {
    BatchError::Source(AttributedFault {
        node,
        fault: HelperFault::Refused,
        is_reported: false,
    })
}

impl Attempt {
    pub async fn restore_item(&mut self, item: BatchItem) -> Result<ItemOutcome, BatchError> {
        let segment = item.segment;
        if !item.is_whole_projection() {
            return Err(BatchError::RangesUnsupported);
        }
        let view = self.context.nodes.get_view();
        let mut nodes = self.source.list_nodes().iter();
        if let Some(&node) = nodes.find(|&&node| view.get_certified_node(node).is_err()) {
            return Err(attribute_refusal(node));
        }
        let slot = get_own_slot(&self.context)?;
        let result = match self.source {
            Source::PreviousOwner(node) => self.copy_projection(segment, slot, node).await,
            Source::Chain(helpers) => self.run_chain(segment, slot, helpers).await,
        };
        match result {
            Err(BatchError::Source(fault)) if fault.fault == HelperFault::NoProjection => {
                Ok(ItemOutcome::Failed(fault))
            }
            Err(BatchError::Plan(PlanError::MaskKey { peer, .. })) => Err(attribute_refusal(peer)),
            result => result,
        }
    }

    async fn copy_projection(
        &mut self,
        segment: SegmentDescriptor,
        slot: Slot,
        node: NodeId,
    ) -> Result<ItemOutcome, BatchError> {
        let ChainContext { config, nodes, .. } = &*self.context;
        let header = segment.to_header(slot);
        let stripes = std::iter::once(0..header.geometry.get_stripe_count() as u16).collect();
        let request = NodeRequest::ReadProjection {
            header,
            stripes,
            map_version: nodes.get_view().get_map().version,
        };
        let sender = Sender {
            node,
            slot,
            earlier_helpers: Vec::new(),
            header,
            stall_timeout: config.stall_timeout,
        };
        let options = build_stream_options(config, self.class.into(), config.window_size);
        let link = InboundLink::open_link(nodes, sender, &request, options).await;
        self.store_projection(segment, slot, link.map_err(BatchError::Source)?, None)
            .await
    }

    async fn run_chain(
        &mut self,
        segment: SegmentDescriptor,
        slot: Slot,
        helpers: [NodeId; HELPER_COUNT],
    ) -> Result<ItemOutcome, BatchError> {
        let ChainContext {
            config,
            nodes,
            node,
            ..
        } = &*self.context;
        let parties = std::array::from_fn(|position| *helpers.get(position).unwrap_or(node));
        let map = nodes.get_view().get_map();
        let request = TermRequest {
            plan: RepairPlan {
                segment,
                parties,
                nonce: rand::random(),
            },
            map_version: map.version,
            window_size: config.window_size,
        };
        let certify_node = |id| nodes.get_view().get_certified_node(id);
        let plan = CertifiedPlan::certify_plan(request.plan, &map, certify_node)
            .map_err(BatchError::Plan)?;
        drop(map);
        let masks = self
            .context
            .derive_masks(&plan, TARGET_POSITION)
            .map_err(BatchError::Plan)?;
        let priority = self.class.into();
        let link =
            InboundLink::request_term(nodes, config, &plan, TARGET_POSITION, request, priority);
        let link = link.await.map_err(BatchError::Source)?;
        self.store_projection(segment, slot, link, Some(masks))
            .await
    }

    async fn store_projection(
        &mut self,
        segment: SegmentDescriptor,
        slot: Slot,
        (mut link, digests): (InboundLink, ProjectionDigests),
        mut masks: Option<Masks>,
    ) -> Result<ItemOutcome, BatchError> {
        if !segment.has_digests(&digests) {
            return Ok(ItemOutcome::Failed(
                link.attribute_to_sender(HelperFault::NoProjection),
            ));
        }
        let header = segment.to_header(slot);
        let store = self.context.store.with_priority(self.class.into());
        let mut writer = store.create_projection(header).await?;
        let mut verifier = ProjectionVerifier::new(header);
        while let Some((stripes, mut blocks)) =
            link.receive_blocks().await.map_err(BatchError::Source)?
        {
            for (_, range) in header.geometry.locate_blocks(slot, stripes) {
                if let Some(masks) = &mut masks {
                    masks.apply_masks(&mut blocks[range.clone()]);
                }
                verifier.add_block(&blocks[range]);
            }
            let size = blocks.len() as u64;
            writer.append_blocks(blocks).await?;
            tokio::select! {
                biased;
                () = (self.on_receive)(size) => {}
                fault = link.wait_until_failed() => return Err(BatchError::Source(fault)),
            }
        }
        drop(link);
        if !verifier.matches_descriptor(&segment, &digests) {
            return Ok(ItemOutcome::DigestMismatch);
        }
        writer.commit(digests).await?;
        Ok(ItemOutcome::Stored)
    }
}

pub(crate) async fn commit_ranges(
    context: &ChainContext,
    segment: SegmentDescriptor,
    mut ranges: Vec<ReceivedRange>,
    class: WorkClass,
) -> Result<ItemOutcome, BatchError> {
    let header = segment.to_header(get_own_slot(context)?);
    let Some(digests) = ranges.first().map(|range| *range.digests) else {
        return Ok(ItemOutcome::DigestMismatch);
    };
    ranges.sort_by_key(|range| range.stripes.start);
    let mut record = context.store.create_record(header)?;
    for range in ranges {
        record.append_blocks(&range.blocks, |_, _| {})?;
    }
    let record = match record.verify(&segment, digests) {
        Err(StoreError::Corrupt { .. }) => return Ok(ItemOutcome::DigestMismatch),
        result => result?,
    };
    context
        .store
        .append_batch(segment.id.group, vec![record], class)
        .await?;
    Ok(ItemOutcome::Stored)
}
