//! The receiving end of one link: blocks from a helper, or from a previous owner.

use crate::batch::AttributedFault;
use crate::chain::ChainContext;
use crate::layout::{BatchCursor, BatchSizes, Fragment};
use crate::plan::CertifiedPlan;
use crate::stall_timer::{StallTimer, StepResult};
use coravel_protocol::node::{
    BatchNotice, BatchRequest, DelayReport, HelperFault, NodeFailure, NodeRequest,
};
use coravel_rpc::{NodeError, receive_reply};
use coravel_runtime::Buffer;
use coravel_transport::{AbortReason, Endpoint, Stream, StreamOptions, TransportError};
use coravel_types::{Identity, NodeId, ProjectionDigests, Slot, WorkClass};
use std::time::Duration;

const STALL_REASON: &str = "the sender has stalled";
const MIN_WINDOW_SIZE: u32 = 8 << 10;
/// A smaller batch shares a connection.
const MIN_BULK_SIZE: usize = 256 << 10;

/// The other end of a link.
pub(crate) struct Sender<'a> {
    node: NodeId,
    slot: Slot,
    target_slot: Slot,
    /// The helpers before `node`, the only ones that it may report.
    earlier_helpers: &'a [NodeId],
}

impl<'a> Sender<'a> {
    /// Returns the predecessor of the party at `position`.
    pub fn from_plan(plan: &'a CertifiedPlan, position: usize) -> Self {
        let predecessor = plan.get_party(position - 1);
        Self {
            node: predecessor.id,
            slot: predecessor.slot,
            target_slot: plan.get_target_slot(),
            earlier_helpers: &plan.get_plan().parties[..position - 1],
        }
    }

    pub fn from_previous_owner(node: NodeId, slot: Slot) -> Self {
        Self {
            node,
            slot,
            target_slot: slot,
            earlier_helpers: &[],
        }
    }

    fn attribute_to_sender(&self, fault: HelperFault) -> AttributedFault {
        AttributedFault {
            node: self.node,
            fault,
            is_reported: false,
        }
    }

    fn attribute_error(&self, error: NodeError) -> AttributedFault {
        tracing::debug!(node = %self.node, %error, "a repair link reported an error");
        let accept_report = |node, fault| AttributedFault {
            node,
            fault,
            is_reported: true,
        };
        self.attribute_to_sender(match error {
            NodeError::Failed(NodeFailure::Upstream { node, fault })
                if self.earlier_helpers.contains(&node) =>
            {
                return accept_report(node, fault);
            }
            NodeError::Transport(TransportError::StreamAborted {
                reason: AbortReason::Application(position),
                ..
            }) => match self.earlier_helpers.get(position as usize) {
                Some(&node) => return accept_report(node, HelperFault::Unreachable),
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
}

/// The next part of a batch.
pub(crate) enum Input {
    Blocks(DataMessage),
    /// No further block of this item follows.
    ItemFailed {
        item_index: usize,
        fault: AttributedFault,
    },
    /// The next message is late, and the link has not timed out.
    Waiting,
}

pub(crate) struct DataMessage {
    pub blocks: Buffer,
    pub fragments: Vec<Fragment>,
    /// What the sender claims for the items that start in this message.
    pub digests: Vec<ProjectionDigests>,
}

#[derive(Clone, Copy)]
pub(crate) struct LinkOptions {
    pub class: WorkClass,
    pub window_size: u32,
}

/// Fails a step of the request or the reply that takes longer than `timeout`.
async fn run_with_timeout<T>(
    timeout: Duration,
    step: impl Future<Output = Result<T, NodeError>>,
) -> Result<T, NodeError> {
    let result = tokio::time::timeout(timeout, step).await;
    result.unwrap_or_else(|_| Err(report_violation(STALL_REASON)))
}

fn report_violation(reason: &str) -> NodeError {
    NodeError::Failed(NodeFailure::Unavailable {
        reason: reason.to_owned(),
    })
}

pub(crate) struct InboundLink<'a> {
    endpoint: &'a Endpoint,
    timeout: Duration,
    timer: StallTimer,
    receiver: Receiver<'a>,
}

struct Receiver<'a> {
    sender: Sender<'a>,
    stream: Stream,
    has_reply: bool,
    /// Whether an empty message has announced a notice that has not been received.
    expects_notice: bool,
    /// For the next data message.
    digests: Vec<ProjectionDigests>,
    max_message_size: usize,
    cursor: BatchCursor<'a>,
}

impl<'a> InboundLink<'a> {
    /// Sends `request`, and does not wait for the reply.
    pub async fn open_link(
        context: &'a ChainContext,
        sender: Sender<'a>,
        request: &'a BatchRequest,
        options: LinkOptions,
    ) -> Result<Self, AttributedFault> {
        // The party next to a stalled helper times out first, so the others learn its name.
        let factor = 1.0 + sender.earlier_helpers.len() as f32 / 8.0;
        let timeout = context.config.stall_timeout.mul_f32(factor);
        let message = NodeRequest::RepairBatch(Box::new(request.clone()));
        let sizes = BatchSizes::new(request, sender.target_slot);
        let stream_options = StreamOptions {
            class: options.class,
            is_bulk: sizes.total_size >= MIN_BULK_SIZE,
            receive_window: options.window_size.max(MIN_WINDOW_SIZE),
            silence_timeout: context.config.silence_timeout,
            ..StreamOptions::default()
        };
        let send = context
            .nodes
            .send_request(sender.node, sender.slot, &message, stream_options);
        let stream = run_with_timeout(timeout, send).await;
        let receiver = Receiver {
            stream: stream.map_err(|error| sender.attribute_error(error))?,
            has_reply: false,
            expects_notice: false,
            digests: Vec::new(),
            max_message_size: sizes.max_message_size,
            cursor: BatchCursor::new(&request.items, sender.target_slot),
            sender,
        };
        Ok(Self {
            endpoint: context.nodes.get_view().get_endpoint(),
            timeout,
            timer: StallTimer::new(timeout),
            receiver,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.receiver.cursor.is_complete()
    }

    pub fn attribute_to_sender(&self, fault: HelperFault) -> AttributedFault {
        self.receiver.sender.attribute_to_sender(fault)
    }

    /// Completes if a helper goes silent or disconnects, even while blocks wait to be received.
    pub async fn wait_until_failed(&self) -> AttributedFault {
        let Receiver { sender, stream, .. } = &self.receiver;
        sender.attribute_error(stream.wait_until_failed().await.into())
    }

    /// Waits for the reply. Returns the unverified reports of the last helpers up to the sender.
    pub async fn receive_reports(&mut self) -> Result<Vec<DelayReport>, AttributedFault> {
        let receiver = &mut self.receiver;
        let result = run_with_timeout(self.timeout, receiver.receive_reply()).await;
        result.map_err(|error| receiver.sender.attribute_error(error))
    }

    /// Requires an incomplete batch. A stream that ends early, or a message that is not whole
    /// blocks, is an error.
    pub async fn receive_input(&mut self) -> Result<Input, AttributedFault> {
        let receiver = &mut self.receiver;
        let peer = Identity::Node(receiver.sender.node);
        let find_progress = |time| self.endpoint.has_large_input_since(peer, time);
        let result = loop {
            match self
                .timer
                .run_step(receiver.receive_input(), find_progress)
                .await
            {
                // Only a sender with a predecessor can wait for one.
                StepResult::Done(Ok(Input::Waiting))
                    if !receiver.sender.earlier_helpers.is_empty() =>
                {
                    self.timer.record_progress()
                }
                StepResult::Done(Ok(Input::Waiting)) => {}
                StepResult::Done(result) => break result,
                StepResult::Waiting => return Ok(Input::Waiting),
                StepResult::Stalled => break Err(report_violation(STALL_REASON)),
            }
        };
        self.timer.end_wait();
        result.map_err(|error| receiver.sender.attribute_error(error))
    }
}

impl Receiver<'_> {
    async fn receive_reply(&mut self) -> Result<Vec<DelayReport>, NodeError> {
        let reports: Vec<_> = receive_reply(&mut self.stream).await?;
        self.has_reply = true;
        if reports.len() > self.sender.earlier_helpers.len() + 1 {
            return Err(report_violation("the reply has more reports than helpers"));
        }
        Ok(reports)
    }

    /// Cancel-safe. `Input::Waiting` is the sender's notice.
    async fn receive_input(&mut self) -> Result<Input, NodeError> {
        if !self.has_reply {
            self.receive_reply().await?;
        }
        loop {
            if self.expects_notice {
                let notice = self.stream.receive_message().await?;
                self.expects_notice = false;
                match notice {
                    BatchNotice::Digests(values) => self.digests = values,
                    BatchNotice::ItemFailed(failure) => {
                        return Ok(self.fail_item(self.sender.attribute_error(failure.into())));
                    }
                    BatchNotice::BatchFailed(failure) => return Err(failure.into()),
                    BatchNotice::Waiting => return Ok(Input::Waiting),
                }
            }
            let blocks = self.stream.receive_bytes().await?;
            let blocks = blocks.ok_or_else(|| report_violation("the stream ended early"))?;
            if blocks.len() > self.max_message_size {
                return Err(report_violation(
                    "a data message exceeds the request's size",
                ));
            }
            if !blocks.is_empty() {
                let fragments = self
                    .cursor
                    .parse_message(blocks.len())
                    .ok_or_else(|| report_violation("a data message is not whole blocks"))?;
                return Ok(Input::Blocks(DataMessage {
                    blocks,
                    fragments,
                    digests: std::mem::take(&mut self.digests),
                }));
            }
            self.expects_notice = true;
        }
    }

    fn fail_item(&mut self, fault: AttributedFault) -> Input {
        let item_index = self.cursor.get_item_index();
        self.digests.clear();
        self.cursor.skip_to_item(item_index + 1);
        Input::ItemFailed { item_index, fault }
    }
}
