//! The receiving end of one link: blocks from a helper, or from a previous owner.

use crate::batch::AttributedFault;
use crate::chain::ChainContext;
use crate::layout::{BatchCursor, BatchSizes, Fragment};
use crate::plan::CertifiedPlan;
use coravel_protocol::node::{
    BatchNotice, BatchRequest, DelayReport, HelperFault, NodeFailure, NodeRequest,
};
use coravel_rpc::{NodeError, receive_reply};
use coravel_runtime::Buffer;
use coravel_transport::{AbortReason, Stream, StreamOptions, TransportError};
use coravel_types::{NodeId, ProjectionDigests, Slot, WorkClass};
use std::pin::Pin;
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep};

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

/// Fails a step that takes too long. Moving one timer costs less than registering one per step.
struct StallTimer {
    timeout: Duration,
    sleep: Pin<Box<Sleep>>,
}

impl StallTimer {
    async fn run_step<T>(
        &mut self,
        step: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        self.sleep.as_mut().reset(Instant::now() + self.timeout);
        tokio::select! {
            biased;
            result = step => result,
            () = &mut self.sleep => Err(report_violation("the sender has stalled")),
        }
    }
}

fn report_violation(reason: &str) -> NodeError {
    NodeError::Failed(NodeFailure::Unavailable {
        reason: reason.to_owned(),
    })
}

pub(crate) struct InboundLink<'a> {
    timer: StallTimer,
    receiver: Receiver<'a>,
}

struct Receiver<'a> {
    sender: Sender<'a>,
    stream: Stream,
    has_reply: bool,
    max_message_size: usize,
    cursor: BatchCursor<'a>,
}

impl<'a> InboundLink<'a> {
    /// Sends `request`, and does not wait for the reply.
    pub async fn open_link(
        context: &ChainContext,
        sender: Sender<'a>,
        request: &'a BatchRequest,
        options: LinkOptions,
    ) -> Result<Self, AttributedFault> {
        // The party next to a stalled helper times out first, so the others learn its name.
        let factor = 1.0 + sender.earlier_helpers.len() as f32 / 8.0;
        let timeout = context.config.stall_timeout.mul_f32(factor);
        let mut timer = StallTimer {
            timeout,
            sleep: Box::pin(sleep(timeout)),
        };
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
        let stream = timer.run_step(send).await;
        let receiver = Receiver {
            stream: stream.map_err(|error| sender.attribute_error(error))?,
            has_reply: false,
            max_message_size: sizes.max_message_size,
            cursor: BatchCursor::new(&request.items, sender.target_slot),
            sender,
        };
        Ok(Self { timer, receiver })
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
        let result = self.timer.run_step(receiver.receive_reply()).await;
        result.map_err(|error| receiver.sender.attribute_error(error))
    }

    /// Requires an incomplete batch. A stream that ends early, or a message that is not whole
    /// blocks, is an error.
    pub async fn receive_input(&mut self) -> Result<Input, AttributedFault> {
        let receiver = &mut self.receiver;
        let result = self.timer.run_step(receiver.receive_input()).await;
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

    async fn receive_input(&mut self) -> Result<Input, NodeError> {
        let mut digests = Vec::new();
        if !self.has_reply {
            self.receive_reply().await?;
        }
        loop {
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
                    digests,
                }));
            }
            match self.stream.receive_message().await? {
                BatchNotice::Digests(values) => digests = values,
                BatchNotice::ItemFailed(failure) => {
                    return Ok(self.fail_item(self.sender.attribute_error(failure.into())));
                }
                BatchNotice::BatchFailed(failure) => return Err(failure.into()),
            }
        }
    }

    fn fail_item(&mut self, fault: AttributedFault) -> Input {
        let item_index = self.cursor.get_item_index();
        self.cursor.skip_to_item(item_index + 1);
        Input::ItemFailed { item_index, fault }
    }
}
