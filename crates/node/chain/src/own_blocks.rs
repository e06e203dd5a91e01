//! What a node contributes to a batch from its own disk: its masked term, or a raw copy.

use crate::chain::ChainContext;
use crate::failure::{convert_read_error, refuse_plan};
use crate::layout::Fragment;
use crate::mask::Masks;
use crate::plan::{CertifiedPlan, PlanError, check_header};
use coravel_protocol::node::NodeFailure;
use coravel_reprojection::TermFilter;
use coravel_store::{BatchReader, ProjectionReader};
use coravel_types::{BatchItem, ProjectionDigests, ProjectionHeader, SegmentDescriptor, Slot};

/// An authorized part in a batch.
pub(crate) enum Role {
    Helper {
        plan: Box<CertifiedPlan>,
        position: usize,
    },
    /// The caller has this node's `slot`.
    PreviousOwner { slot: Slot },
}

impl Role {
    pub fn get_target_slot(&self) -> Slot {
        match self {
            Self::Helper { plan, .. } => plan.get_target_slot(),
            Self::PreviousOwner { slot } => *slot,
        }
    }

    /// Checks the `stored` header against `segment` (I5, I7).
    fn derive_operation(
        &self,
        context: &ChainContext,
        segment: SegmentDescriptor,
        stored: ProjectionHeader,
    ) -> Result<Operation, PlanError> {
        match *self {
            Self::Helper { ref plan, position } => {
                let plan = plan.with_segment(segment)?;
                Ok(Operation::AddTerm {
                    filter: plan.derive_filter(position, stored)?,
                    masks: context.derive_masks(&plan, position)?,
                    target_slot: plan.get_target_slot(),
                    has_input: position > 0,
                })
            }
            Self::PreviousOwner { slot } => {
                check_header(segment.to_header(slot), stored).map(|()| Operation::Copy)
            }
        }
    }
}

enum Operation {
    AddTerm {
        filter: TermFilter,
        masks: Masks,
        target_slot: Slot,
        has_input: bool,
    },
    Copy,
}

/// A stored projection whose header is the one that its item describes.
pub(crate) struct OpenItem {
    index: usize,
    projection: ProjectionReader,
    operation: Operation,
}

pub(crate) struct OwnBlocks<'a> {
    context: &'a ChainContext,
    role: &'a Role,
    items: &'a [BatchItem],
    reader: BatchReader,
    opened_count: usize,
    current: Option<OpenItem>,
}

impl<'a> OwnBlocks<'a> {
    /// `reader` reads `items`.
    pub fn new(
        context: &'a ChainContext,
        role: &'a Role,
        items: &'a [BatchItem],
        reader: BatchReader,
    ) -> Self {
        Self {
            context,
            role,
            items,
            reader,
            opened_count: 0,
            current: None,
        }
    }

    /// `index` must not decrease between calls, and must increase after an error.
    pub async fn open_item(&mut self, index: usize) -> Result<&OpenItem, NodeFailure> {
        if let Some(item) = self.current.take().filter(|item| item.index == index) {
            return Ok(self.current.insert(item));
        }
        let mut result = None;
        while self.opened_count <= index {
            result = self.reader.open_next().await;
            self.opened_count += 1;
        }
        let projection = result
            .expect("each item is opened once")
            .map_err(convert_read_error)?;
        let (segment, stored) = (self.items[index].segment, projection.get_header());
        let operation = self
            .role
            .derive_operation(self.context, segment, stored)
            .map_err(refuse_plan)?;
        Ok(self.current.insert(OpenItem {
            index,
            projection,
            operation,
        }))
    }

    /// Updates the bytes of `fragment` in `message`, and returns the stored digests. After an error
    /// those bytes must not be sent.
    pub async fn process_fragment(
        &mut self,
        fragment: &Fragment,
        message: &mut [u8],
    ) -> Result<ProjectionDigests, NodeFailure> {
        let item = self.open_item(fragment.item_index).await?;
        let (stripes, output) = (&fragment.stripes, &mut message[fragment.bytes.clone()]);
        let ProjectionHeader { geometry, slot, .. } = item.projection.get_header();
        let projection = &item.projection;
        let read_blocks = async |stripes| {
            projection
                .read_blocks(stripes)
                .await
                .map_err(convert_read_error)
        };
        match item.operation {
            Operation::Copy => output.copy_from_slice(&read_blocks(stripes.clone()).await?),
            Operation::AddTerm {
                filter,
                ref masks,
                target_slot,
                has_input,
            } => {
                let unverified = projection.load_unverified_blocks(stripes.clone()).await;
                let unverified = unverified.map_err(convert_read_error)?;
                let own_ranges = geometry.locate_blocks(slot, stripes.clone());
                let sum_ranges = geometry.locate_blocks(target_slot, stripes.clone());
                for ((stripe, own_range), (_, sum_range)) in own_ranges.zip(sum_ranges) {
                    let sum = &mut output[sum_range];
                    if !has_input {
                        sum.fill(0);
                    }
                    // The masks go first, so that the checksum and the term find the block in cache.
                    let prefetched = unverified.get(own_range).unwrap_or_default();
                    masks.apply_masks(
                        geometry.get_block_offset(target_slot, stripe),
                        sum,
                        prefetched,
                    );
                    let block = read_blocks(stripe..stripe + 1).await?;
                    filter.add_term(geometry.get_column_count(stripe), &block, sum);
                }
            }
        }
        Ok(item.projection.get_digests())
    }
}
