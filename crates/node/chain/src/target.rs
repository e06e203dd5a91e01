//! One attempt by the target: receive, unmask, verify, and only then commit (I8).

use crate::link::{Blame, InboundLink, Sender, build_stream_options};
use crate::mask::Masks;
use crate::plan::{CertifiedPlan, HELPER_COUNT, PlanError, TARGET_POSITION};
use crate::progress::AttemptProgress;
use crate::repairer::RepairContext;
use crate::selection::Source;
use coravel_protocol::node::{HelperFault, NodeRequest, RepairPlan, TermRequest};
use coravel_runtime::Priority;
use coravel_store::StoreError;
use coravel_types::{NodeId, ProjectionDigests, ProjectionVerifier, SegmentDescriptor, Slot};
use std::sync::Arc;

#[derive(Debug)]
pub(crate) enum AttemptError {
    Helper(Blame),
    /// Every block arrived, and the digest is not the writer's.
    DigestMismatch,
    Plan(PlanError),
    Store(StoreError),
}

pub(crate) struct Attempt {
    pub context: Arc<RepairContext>,
    pub segment: SegmentDescriptor,
    pub slot: Slot,
    pub priority: Priority,
    pub progress: AttemptProgress,
}

impl Attempt {
    pub async fn restore_from(mut self, source: Source) -> Result<(), AttemptError> {
        match source {
            Source::PreviousOwner(node) => self.copy_projection(node).await,
            Source::Chain(helpers) => self.run_chain(helpers).await,
        }
    }

    async fn copy_projection(&mut self, node: NodeId) -> Result<(), AttemptError> {
        let RepairContext { config, nodes, .. } = &*self.context;
        let header = self.segment.to_header(self.slot);
        let stripes = std::iter::once(0..header.geometry.get_stripe_count() as u16).collect();
        let request = NodeRequest::ReadProjection {
            header,
            stripes,
            map_version: nodes.get_view().get_map().version,
        };
        let sender = Sender {
            node,
            slot: self.slot,
            earlier_helpers: Vec::new(),
            header,
            stall_timeout: config.stall_timeout,
        };
        let options = build_stream_options(config, self.priority, config.get_window_size());
        let link = InboundLink::open_link(nodes, sender, &request, options).await;
        self.store_projection(link.map_err(AttemptError::Helper)?, None)
            .await
    }

    async fn run_chain(&mut self, helpers: [NodeId; HELPER_COUNT]) -> Result<(), AttemptError> {
        let RepairContext {
            config,
            nodes,
            node,
            ..
        } = &*self.context;
        let parties = std::array::from_fn(|position| *helpers.get(position).unwrap_or(node));
        let map = nodes.get_view().get_map();
        let request = TermRequest {
            plan: RepairPlan {
                segment: self.segment,
                parties,
                nonce: rand::random(),
            },
            map_version: map.version,
            window_size: config.get_window_size(),
        };
        let certify_node = |id| nodes.get_view().get_certified_node(id);
        let plan = CertifiedPlan::certify_plan(request.plan, &map, certify_node)
            .map_err(AttemptError::Plan)?;
        drop(map);
        let masks = self
            .context
            .derive_masks(&plan, TARGET_POSITION)
            .map_err(AttemptError::Plan)?;
        let link = InboundLink::request_term(
            nodes,
            config,
            &plan,
            TARGET_POSITION,
            request,
            self.priority,
        );
        self.store_projection(link.await.map_err(AttemptError::Helper)?, Some(masks))
            .await
    }

    async fn store_projection(
        &mut self,
        (mut link, digests): (InboundLink, ProjectionDigests),
        mut masks: Option<Masks>,
    ) -> Result<(), AttemptError> {
        if !self.segment.has_digests(&digests) {
            return Err(AttemptError::Helper(
                link.blame_sender(HelperFault::NoProjection),
            ));
        }
        let store = &self.context.store;
        let header = self.segment.to_header(self.slot);
        let mut writer = store
            .with_priority(self.priority)
            .create_projection(header)
            .await
            .map_err(AttemptError::Store)?;
        let mut verifier = ProjectionVerifier::new(header);
        while let Some((stripes, mut blocks)) =
            link.receive_blocks().await.map_err(AttemptError::Helper)?
        {
            for (_, range) in header.geometry.locate_blocks(self.slot, stripes) {
                if let Some(masks) = &mut masks {
                    masks.apply_masks(&mut blocks[range.clone()]);
                }
                verifier.add_block(&blocks[range]);
            }
            let size = blocks.len() as u64;
            writer
                .append_blocks(blocks)
                .await
                .map_err(AttemptError::Store)?;
            self.progress
                .record_blocks(size, link.wait_until_failed())
                .await
                .map_err(AttemptError::Helper)?;
        }
        drop(link);
        if !verifier.matches_descriptor(&self.segment, &digests) {
            return Err(AttemptError::DigestMismatch);
        }
        writer.commit(digests).await.map_err(AttemptError::Store)?;
        Ok(())
    }
}
