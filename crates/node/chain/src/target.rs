//! One attempt by the target: receive, unmask, verify, and only then commit (I8).

use crate::batch::{
    AdmissionCallback, AttributedFault, BatchError, BatchEvent, ItemOutcome, ReceiveCallback,
    ReceivedRange, Source,
};
use crate::chain::ChainContext;
use crate::inbound::{DataMessage, InboundLink, Input, LinkOptions, Sender};
use crate::layout::Fragment;
use crate::mask::Masks;
use crate::plan::{CertifiedPlan, PlanError, TARGET_POSITION, check_items};
use coravel_protocol::node::{
    BatchRequest, DelayReport, HelperFault, MaskCipher, RepairMethod, RepairPlan,
};
use coravel_runtime::{Buffer, CpuClass};
use coravel_store::{RecordBuffer, StoreError, VerifiedRecord};
use coravel_types::{
    BatchItem, GroupId, NodeId, ProjectionDigests, SegmentDescriptor, Slot, WorkClass,
};
use std::sync::Arc;
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;

pub(crate) struct Attempt {
    pub context: Arc<ChainContext>,
    pub source: Source,
    pub class: WorkClass,
    pub on_admission: Option<AdmissionCallback>,
    pub on_receive: ReceiveCallback,
}

/// The items that have ended.
#[derive(Default)]
struct BatchResults {
    events: Vec<BatchEvent>,
    /// With the index of each record's item. They have no event before their commit.
    records: Vec<(usize, VerifiedRecord)>,
}

impl BatchResults {
    fn add_outcome(&mut self, index: usize, outcome: ItemOutcome) {
        self.events
            .push(BatchEvent::ItemFinished { index, outcome });
    }
}

fn attribute_refusal(node: NodeId) -> BatchError {
    BatchError::Source(AttributedFault {
        node,
        fault: HelperFault::Refused,
        is_reported: false,
    })
}

impl Attempt {
    /// Commits the verified projections together, also if the link fails before the last item.
    pub async fn restore_items(mut self, items: Vec<BatchItem>) -> Vec<BatchEvent> {
        let (mut results, item_count) = (BatchResults::default(), items.len());
        let mut error = self.receive_items(items, &mut results).await.err();
        let (indexes, records): (Vec<_>, Vec<_>) = results.records.drain(..).unzip();
        if let Some(group) = records
            .first()
            .map(|record| record.get_header().segment.group)
        {
            match append_records(&self.context, group, records, self.class).await {
                Ok(()) => indexes
                    .into_iter()
                    .for_each(|index| results.add_outcome(index, ItemOutcome::Stored)),
                Err(store_error) => error = Some(store_error.into()),
            }
        }
        let mut events = results.events;
        if events.len() < item_count {
            events.extend(error.map(|error| {
                BatchEvent::Aborted(match error {
                    BatchError::Plan(PlanError::MaskKey { peer, .. }) => attribute_refusal(peer),
                    error => error,
                })
            }));
        }
        events
    }

    /// Returns the request and, for a chain, the plan of its first item.
    fn build_request(
        &self,
        items: Vec<BatchItem>,
    ) -> Result<(BatchRequest, Option<CertifiedPlan>), BatchError> {
        check_items(&items)?;
        let view = self.context.nodes.get_view();
        let map = view.get_map();
        let certify_node = |id| view.get_certified_node(id);
        let mut nodes = self.source.list_nodes().iter();
        if let Some(&node) = nodes.find(|&&node| certify_node(node).is_err()) {
            return Err(attribute_refusal(node));
        }
        let mask_cipher = MaskCipher::Aegis128X2;
        let (method, plan) = match self.source {
            Source::PreviousOwner(_) => (RepairMethod::Copy, None),
            Source::Chain([first, second, third, fourth]) => {
                let (parties, nonce) = (
                    [first, second, third, fourth, self.context.node],
                    rand::random(),
                );
                let plan = RepairPlan {
                    segment: items[0].segment,
                    parties,
                    nonce,
                };
                let plan = CertifiedPlan::certify_plan(plan, &map, certify_node)?;
                let plan = plan.with_mask_cipher(mask_cipher);
                // An unusable public key concerns every item.
                self.context.derive_masks(&plan, TARGET_POSITION)?;
                (RepairMethod::Chain { parties, nonce }, Some(plan))
            }
        };
        let request = BatchRequest {
            items,
            method,
            map_version: map.version,
            window_size: self.context.config.window_size,
            mask_cipher: Some(mask_cipher),
            reports_delays: self.on_admission.is_some().then_some(true),
        };
        Ok((request, plan))
    }

    async fn receive_items(
        &mut self,
        items: Vec<BatchItem>,
        results: &mut BatchResults,
    ) -> Result<(), BatchError> {
        let (request, plan) = self.build_request(items)?;
        let (context, plan) = (&*self.context, plan.as_ref());
        let slot = context.get_own_slot()?;
        let sender = match plan {
            Some(plan) => Sender::from_plan(plan, TARGET_POSITION),
            None => Sender::from_previous_owner(self.source.list_nodes()[0], slot),
        };
        let options = LinkOptions {
            class: self.class,
            window_size: request.window_size,
        };
        let mut link = InboundLink::open_link(context, sender, &request, options)
            .await
            .map_err(BatchError::Source)?;
        if let Some(on_admission) = self.on_admission.take() {
            let reports = link.receive_reports().await.map_err(BatchError::Source)?;
            let reports = match plan {
                Some(plan) => context.verify_reports(plan, &reports),
                None => Vec::from_iter(self.source.list_nodes().iter().copied().zip(reports)),
            };
            let to_delay = |report: DelayReport| Duration::from_millis(report.delay_ms.into());
            on_admission(Vec::from_iter(
                reports
                    .into_iter()
                    .map(|(node, report)| (node, to_delay(report))),
            ));
        }
        // `None` within an item that has failed.
        let mut current = None;
        while !link.is_complete() {
            let DataMessage {
                mut blocks,
                fragments,
                digests,
            } = match link.receive_input().await.map_err(BatchError::Source)? {
                Input::Blocks(message) => message,
                Input::Waiting => continue,
                Input::ItemFailed { item_index, fault } => {
                    current = None;
                    if item_index == results.events.len() + results.records.len() {
                        results.add_outcome(item_index, ItemOutcome::Failed(fault));
                    }
                    continue;
                }
            };
            tokio::select! {
                biased;
                () = (self.on_receive)(blocks.len() as u64) => {}
                fault = link.wait_until_failed() => return Err(BatchError::Source(fault)),
            }
            let mut digests = digests.into_iter();
            for fragment in &fragments {
                let (index, item) = (fragment.item_index, &request.items[fragment.item_index]);
                if fragment.starts_item {
                    let digests = digests
                        .next()
                        .filter(|digests| item.segment.has_digests(digests));
                    current = digests
                        .map(|digests| IncomingItem::new(context, plan, item, slot, digests))
                        .transpose()?;
                    if current.is_none() {
                        let fault = link.attribute_to_sender(HelperFault::NoProjection);
                        results.add_outcome(index, ItemOutcome::Failed(fault));
                    }
                }
                if let Some(incoming) = &mut current {
                    incoming.add_fragment(fragment, &mut blocks)?;
                }
                if let Some(incoming) = current.take_if(|_| fragment.ends_item) {
                    incoming.finish_item(index, results)?;
                }
            }
        }
        Ok(())
    }
}

/// A commit holds the group's lock, which uploads wait for, so it never runs in the background class.
async fn append_records(
    context: &ChainContext,
    group: GroupId,
    records: Vec<VerifiedRecord>,
    class: WorkClass,
) -> Result<(), StoreError> {
    let (store, cpu_class) = (context.store.clone(), CpuClass::Upload.min(class.into()));
    let append = async move { store.append_batch(group, records, class).await };
    let task = AbortOnDropHandle::new(context.get_executors().spawn(cpu_class, append));
    task.await.map_err(std::io::Error::other)?
}

enum Destination {
    Record(Box<RecordBuffer>),
    Range(Buffer),
}

/// An item whose blocks are arriving.
struct IncomingItem<'a> {
    item: &'a BatchItem,
    slot: Slot,
    /// They match the segment's `digest_root`.
    digests: ProjectionDigests,
    /// A copy has none.
    masks: Option<Masks>,
    destination: Destination,
}

impl<'a> IncomingItem<'a> {
    fn new(
        context: &ChainContext,
        plan: Option<&CertifiedPlan>,
        item: &'a BatchItem,
        slot: Slot,
        digests: ProjectionDigests,
    ) -> Result<Self, BatchError> {
        let derive_masks = |plan: &CertifiedPlan| {
            context.derive_masks(&plan.with_segment(item.segment)?, TARGET_POSITION)
        };
        let header = item.segment.to_header(slot);
        let destination = if item.is_whole_projection() {
            Destination::Record(Box::new(context.store.create_record(header)?))
        } else {
            Destination::Range(Buffer::allocate(
                header.geometry.get_range_size(slot, item.get_stripes()),
            ))
        };
        Ok(Self {
            item,
            slot,
            digests,
            masks: plan.map(derive_masks).transpose()?,
            destination,
        })
    }

    /// Removes the masks in `message`, and copies each block while it is in the CPU's cache.
    fn add_fragment(&mut self, fragment: &Fragment, message: &mut [u8]) -> Result<(), StoreError> {
        let (geometry, blocks) = (
            self.item.segment.geometry,
            &mut message[fragment.bytes.clone()],
        );
        let item_offset = geometry.get_block_offset(self.slot, self.item.get_stripes().start);
        for (stripe, range) in geometry.locate_blocks(self.slot, fragment.stripes.clone()) {
            let (block, offset) = (
                &mut blocks[range],
                geometry.get_block_offset(self.slot, stripe),
            );
            if let Some(masks) = &self.masks {
                masks.apply_masks(offset, block, &[]);
            }
            match &mut self.destination {
                Destination::Record(record) => record.append_blocks(block)?,
                Destination::Range(range) => {
                    range[offset - item_offset..][..block.len()].copy_from_slice(block);
                }
            }
        }
        Ok(())
    }

    fn finish_item(self, index: usize, results: &mut BatchResults) -> Result<(), StoreError> {
        match self.destination {
            Destination::Record(record) => {
                match verify_record(*record, &self.item.segment, self.digests)? {
                    Some(record) => results.records.push((index, record)),
                    None => results.add_outcome(index, ItemOutcome::DigestMismatch),
                }
            }
            Destination::Range(blocks) => {
                let range = ReceivedRange {
                    stripes: self.item.stripes.clone(),
                    blocks,
                    digests: Box::new(self.digests),
                };
                results.add_outcome(index, ItemOutcome::Received(range));
            }
        }
        Ok(())
    }
}

/// Returns `None` unless `record` has the writer's digest.
fn verify_record(
    record: RecordBuffer,
    segment: &SegmentDescriptor,
    digests: ProjectionDigests,
) -> Result<Option<VerifiedRecord>, StoreError> {
    match record.verify(segment, digests) {
        Err(StoreError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) async fn read_stored_stripe(
    context: &ChainContext,
    segment: SegmentDescriptor,
    stripe: u16,
    class: WorkClass,
) -> Result<Option<ReceivedRange>, BatchError> {
    let header = segment.to_header(context.get_own_slot()?);
    let item = BatchItem {
        segment,
        stripes: stripe..stripe + 1,
    };
    let store = context.store.with_class(class);
    let reader = store.open_stripes(header, [item.get_stripes()]).await?;
    let digests = Box::new(reader.get_digests());
    if reader.get_header() != header || !segment.has_digests(&digests) {
        return Ok(None);
    }
    let stored = reader.read_blocks(item.get_stripes()).await?;
    let mut blocks = Buffer::allocate(stored.len());
    blocks.copy_from_slice(&stored);
    Ok(Some(ReceivedRange {
        stripes: item.stripes,
        blocks,
        digests,
    }))
}

pub(crate) async fn commit_ranges(
    context: &ChainContext,
    segment: SegmentDescriptor,
    mut ranges: Vec<ReceivedRange>,
    class: WorkClass,
) -> Result<ItemOutcome, BatchError> {
    let header = segment.to_header(context.get_own_slot()?);
    let Some(digests) = ranges.first().map(|range| *range.digests) else {
        return Ok(ItemOutcome::DigestMismatch);
    };
    ranges.sort_by_key(|range| range.stripes.start);
    let mut record = context.store.create_record(header)?;
    for range in ranges {
        record.append_blocks(&range.blocks)?;
    }
    let Some(record) = verify_record(record, &segment, digests)? else {
        return Ok(ItemOutcome::DigestMismatch);
    };
    append_records(context, segment.id.group, vec![record], class).await?;
    Ok(ItemOutcome::Stored)
}
