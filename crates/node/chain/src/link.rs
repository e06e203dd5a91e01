//! The receiving end of one link: blocks from a helper, or from a previous owner.

use crate::batch::AttributedFault;
use crate::config::ChainConfig;
use crate::plan::{CertifiedPlan, TARGET_POSITION};
use coravel_protocol::node::{
    HelperFault, MAX_DATA_MESSAGE_SIZE, NodeFailure, NodeRequest, TermRequest,
};
use coravel_rpc::{NodeClient, NodeError, receive_reply};
use coravel_runtime::{Buffer, Priority};
use coravel_transport::{AbortReason, Stream, StreamOptions, TransportError};
use coravel_types::{NodeId, ProjectionDigests, ProjectionHeader, Slot};
use std::ops::Range;
use std::time::Duration;
use tokio::time::timeout;

const MIN_WINDOW_SIZE: u32 = 8 << 10;
const MAX_WINDOW_SIZE: u32 = 1 << 20;

/// Returns the size of the data messages that the first helper sends.
pub(crate) fn compute_message_size(window_size: u32) -> usize {
    (window_size as usize * 17 / 32).min(MAX_DATA_MESSAGE_SIZE)
}

pub(crate) fn build_stream_options(
    config: &ChainConfig,
    priority: Priority,
    window_size: u32,
) -> StreamOptions {
    let receive_window = window_size.clamp(MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
    StreamOptions {
        class: match priority {
            Priority::Background => coravel_types::WorkClass::Repair,
            _ => coravel_types::WorkClass::Read,
        },
        is_bulk: true,
        receive_window,
        silence_timeout: config.silence_timeout,
        ..StreamOptions::default()
    }
}

/// The other end of a link, and what it is expected to send.
pub(crate) struct Sender {
    pub node: NodeId,
    pub slot: Slot,
    /// The helpers before `node`, the only ones that it may report.
    pub earlier_helpers: Vec<NodeId>,
    /// Gives the size of each block.
    pub header: ProjectionHeader,
    pub stall_timeout: Duration,
}

impl Sender {
    fn attribute_to_sender(&self, fault: HelperFault) -> AttributedFault {
        AttributedFault {
            node: self.node,
            fault,
            is_reported: false,
        }
    }

    fn attribute_error(&self, error: NodeError) -> AttributedFault {
        tracing::debug!(node = %self.node, segment = %self.header.segment, %error, "link failed");
        self.attribute_to_sender(match error {
            NodeError::Failed(NodeFailure::Upstream { node, fault })
                if self.earlier_helpers.contains(&node) =>
            {
                return AttributedFault {
                    node,
                    fault,
                    is_reported: true,
                };
            }
            NodeError::Transport(TransportError::StreamAborted {
                reason: AbortReason::Application(position),
                ..
            }) => match self.earlier_helpers.get(position as usize) {
                Some(&node) => {
                    let fault = HelperFault::Unreachable;
                    return AttributedFault {
                        node,
                        fault,
                        is_reported: true,
                    };
                }
                None => HelperFault::Refused,
            },
            NodeError::Failed(NodeFailure::NotFound | NodeFailure::Corrupt) => {
                HelperFault::NoProjection
            }
            NodeError::Failed(NodeFailure::Busy) => HelperFault::Busy,
            NodeError::Transport(_) => HelperFault::Unreachable,
            NodeError::Failed(_) | NodeError::Uncertified(_) => HelperFault::Refused,
        })
    }

    async fn run_step<T>(
        &self,
        step: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, AttributedFault> {
        match timeout(self.stall_timeout, step).await {
            Ok(result) => result.map_err(|error| self.attribute_error(error)),
            Err(_) => Err(self.attribute_to_sender(HelperFault::Refused)),
        }
    }
}

pub(crate) struct InboundLink {
    sender: Sender,
    stream: Stream,
    next_stripe: usize,
}

impl InboundLink {
    /// Asks the predecessor of the party at `position` for its partial sum.
    pub async fn request_term(
        nodes: &NodeClient,
        config: &ChainConfig,
        plan: &CertifiedPlan,
        position: usize,
        request: TermRequest,
        priority: Priority,
    ) -> Result<(Self, ProjectionDigests), AttributedFault> {
        let predecessor = plan.get_party(position - 1);
        let sender = Sender {
            node: predecessor.id,
            slot: predecessor.slot,
            earlier_helpers: plan.get_plan().parties[..position - 1].to_vec(),
            header: plan.get_header(TARGET_POSITION),
            // The party next to a stalled helper times out first, so the others learn its name.
            stall_timeout: config
                .stall_timeout
                .mul_f32(1.0 + (position - 1) as f32 / 8.0),
        };
        let options = build_stream_options(config, priority, request.window_size);
        Self::open_link(
            nodes,
            sender,
            &NodeRequest::ComputeTerm(Box::new(request)),
            options,
        )
        .await
    }

    /// Returns the link and the six digests, which match the catalog's `digest_root` only if the
    /// caller checks them.
    pub async fn open_link(
        nodes: &NodeClient,
        sender: Sender,
        request: &NodeRequest,
        options: StreamOptions,
    ) -> Result<(Self, ProjectionDigests), AttributedFault> {
        let exchange = async {
            let mut stream = nodes
                .send_request(sender.node, sender.slot, request, options)
                .await?;
            let digests = receive_reply(&mut stream).await?;
            Ok((stream, digests))
        };
        let (stream, digests) = sender.run_step(exchange).await?;
        Ok((
            Self {
                sender,
                stream,
                next_stripe: 0,
            },
            digests,
        ))
    }

    pub fn attribute_to_sender(&self, fault: HelperFault) -> AttributedFault {
        self.sender.attribute_to_sender(fault)
    }

    /// Completes if a helper goes silent or disconnects, even while blocks wait to be received.
    pub async fn wait_until_failed(&self) -> AttributedFault {
        (self.sender).attribute_error(self.stream.wait_until_failed().await.into())
    }

    /// Returns the next whole blocks and their stripes, or `None` after the last block. A stream
    /// that ends early, or a message that is not whole blocks, is an error.
    pub async fn receive_blocks(
        &mut self,
    ) -> Result<Option<(Range<usize>, Buffer)>, AttributedFault> {
        let ProjectionHeader { geometry, slot, .. } = self.sender.header;
        if self.next_stripe == geometry.get_stripe_count() {
            return Ok(None);
        }
        let stream = &mut self.stream;
        let receive_data = async {
            match stream.receive_bytes().await? {
                Some(blocks) if blocks.is_empty() => {
                    Err(NodeError::Failed(stream.receive_message().await?))
                }
                blocks => Ok(blocks),
            }
        };
        let blocks = self.sender.run_step(receive_data).await?;
        let batch = blocks.and_then(|blocks| {
            let stripes = geometry.find_stripes(slot, self.next_stripe, blocks.len())?;
            (stripes.len() == 1 || blocks.len() <= MAX_WINDOW_SIZE as usize)
                .then_some((stripes, blocks))
        });
        let (stripes, blocks) = batch.ok_or(self.attribute_to_sender(HelperFault::Refused))?;
        self.next_stripe = stripes.end;
        Ok(Some((stripes, blocks)))
    }
}
