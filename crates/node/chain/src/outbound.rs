//! The sending end of one link.

use coravel_protocol::node::{BatchNotice, DelayReport, NodeFailure, NodeReply};
use coravel_runtime::Buffer;
use coravel_transport::{Stream, TransportError};
use coravel_types::ProjectionDigests;

/// A reply without reports is sent with the first output, so that it costs the caller no separate
/// wakeup.
pub(crate) struct OutboundLink {
    stream: Stream,
    has_replied: bool,
}

impl OutboundLink {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            has_replied: false,
        }
    }

    pub fn has_replied(&self) -> bool {
        self.has_replied
    }

    pub async fn wait_for_credit(&self) -> Result<(), TransportError> {
        self.stream.wait_for_credit().await
    }

    /// `digests` belong to the items that start in `blocks`, and may be empty.
    pub async fn send_blocks(
        &mut self,
        blocks: Buffer,
        digests: Vec<ProjectionDigests>,
    ) -> Result<(), TransportError> {
        if digests.is_empty() {
            self.accept_batch(Vec::new()).await?;
        } else {
            self.send_notice(BatchNotice::Digests(digests)).await?;
        }
        self.stream.send_buffer(blocks).await
    }

    /// Omits the remaining blocks of the first incomplete item.
    pub async fn fail_item(&mut self, failure: NodeFailure) -> Result<(), TransportError> {
        self.send_notice(BatchNotice::ItemFailed(failure)).await
    }

    /// Keeps the caller from timing out.
    pub async fn report_waiting(&mut self) -> Result<(), TransportError> {
        self.send_notice(BatchNotice::Waiting).await
    }

    pub async fn fail_batch(&mut self, failure: NodeFailure) -> Result<(), TransportError> {
        if !std::mem::replace(&mut self.has_replied, true) {
            return self
                .stream
                .send_message(&NodeReply::<()>::Err(failure))
                .await;
        }
        self.send_notice(BatchNotice::BatchFailed(failure)).await
    }

    /// Reports the helper at `position` by aborting the stream. A message would wait for credit,
    /// and then behind blocks that are of no use any more.
    pub fn report_unreachable_helper(&mut self, position: usize) {
        self.stream.abort_stream(position as u32);
    }

    /// Sends the reply, unless it has been sent.
    pub async fn accept_batch(&mut self, reports: Vec<DelayReport>) -> Result<(), TransportError> {
        if !std::mem::replace(&mut self.has_replied, true) {
            self.stream.send_message(&NodeReply::Ok(reports)).await?;
        }
        Ok(())
    }

    async fn send_notice(&mut self, notice: BatchNotice) -> Result<(), TransportError> {
        self.accept_batch(Vec::new()).await?;
        self.stream.send_bytes(&[]).await?;
        self.stream.send_message(&notice).await
    }
}
