//! Requests to storage nodes.

use crate::{CertificationError, ClusterView};
use coravel_protocol::node::{NodeFailure, NodeReply, NodeRequest};
use coravel_transport::{Stream, StreamOptions, TransportError};
use coravel_types::tagged::Tagged;
use coravel_types::{Identity, NodeId, Slot};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The node answered with a failure.
    #[error(transparent)]
    Failed(#[from] NodeFailure),
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// Nothing was sent.
    #[error(transparent)]
    Uncertified(#[from] CertificationError),
}

#[derive(Clone)]
pub struct NodeClient {
    view: ClusterView,
}

impl NodeClient {
    pub fn new(view: ClusterView) -> Self {
        Self { view }
    }

    pub fn get_view(&self) -> &ClusterView {
        &self.view
    }

    /// Opens a stream to exactly `node` and sends `request`. The Trust must have granted
    /// `expected_slot` to the node's operator, so a false map cannot give an operator two slots.
    pub async fn send_request(
        &self,
        node: NodeId,
        expected_slot: Slot,
        request: &NodeRequest,
        options: StreamOptions,
    ) -> Result<Stream, NodeError> {
        let actual = self.view.get_certified_slot(node.operator)?;
        if actual != expected_slot {
            Err(CertificationError::WrongSlot {
                node,
                expected: expected_slot,
                actual,
            })?;
        }
        let record = self.view.get_map().nodes.get(&node).cloned();
        let record = record.ok_or(CertificationError::UnknownNode(node))?;
        let address = &record.registration.address;
        let endpoint = self.view.get_endpoint();
        let options = StreamOptions {
            max_message_size: request.get_max_reply_size(),
            ..options
        };
        let mut stream = endpoint
            .open_stream(Identity::Node(node), address, options)
            .await?;
        stream.send_message(request).await?;
        Ok(stream)
    }

    /// Sends `request` and returns its reply. The caller bounds the wait for a node that answers
    /// keepalive frames but not the request.
    pub async fn call_node<T: Tagged>(
        &self,
        node: NodeId,
        expected_slot: Slot,
        request: &NodeRequest,
        options: StreamOptions,
    ) -> Result<T, NodeError> {
        receive_reply(
            &mut self
                .send_request(node, expected_slot, request, options)
                .await?,
        )
        .await
    }
}

/// Receives one `NodeReply<T>`.
pub async fn receive_reply<T: Tagged>(stream: &mut Stream) -> Result<T, NodeError> {
    Ok(stream.receive_message::<NodeReply<T>>().await??)
}
