//! Loopback relays that record the decrypted messages between the processes of a test cluster.
//!
//! A relay accepts a stream with the callee's credentials and forwards it with the caller's, so
//! the processes run unmodified.

use crate::replies::{ItemOutput, Reply, ReplyParser, split_replies};
use anyhow::{Context, Result};
use coravel_pki::Credentials;
use coravel_protocol::node::{
    BatchRequest, NodeFailure, NodeReply, NodeRequest, RepairMethod, RepairPlan,
};
use coravel_rpc::ClusterView;
use coravel_runtime::Executors;
use coravel_transport::{Endpoint, Stream, StreamOptions};
use coravel_types::{Identity, Slot};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use tokio::task::JoinSet;

/// The messages of one stream, as their senders wrote them.
#[derive(Clone)]
pub struct Exchange {
    pub caller: Identity,
    pub callee: Identity,
    pub requests: Vec<Vec<u8>>,
    pub replies: Vec<Vec<u8>>,
}

impl Exchange {
    pub fn parse_node_request(&self) -> Option<NodeRequest> {
        let is_node = matches!(self.callee, Identity::Node(_));
        coravel_types::tagged::decode_value(self.requests.first().filter(|_| is_node)?).ok()
    }

    /// Returns the request of a repair stream.
    pub fn parse_batch(&self) -> Option<BatchRequest> {
        match self.parse_node_request()? {
            NodeRequest::RepairBatch(request) => Some(*request),
            _ => None,
        }
    }

    /// Returns the plan of each item of a chain's stream, and the callee's position in them.
    pub fn parse_plans(&self) -> Option<(Vec<RepairPlan>, usize)> {
        let BatchRequest {
            items,
            method: RepairMethod::Chain { parties, nonce },
            ..
        } = self.parse_batch()?
        else {
            return None;
        };
        let position = parties
            .iter()
            .position(|party| Identity::Node(*party) == self.callee)?;
        let plans = items.iter().map(|item| RepairPlan {
            segment: item.segment,
            parties,
            nonce,
        });
        Some((plans.collect(), position))
    }

    /// Returns what the callee of a repair stream sent for each item.
    pub fn split_replies(&self, target_slot: Slot) -> Vec<ItemOutput> {
        let items = self.parse_batch().expect("a repair stream").items;
        split_replies(&items, target_slot, &self.replies)
    }
}

/// A change to a helper's output, which makes its relay a mock helper.
pub enum Fault {
    /// XORs these bytes into the partial sum.
    Xor(Vec<u8>),
    /// Ends the stream after this many bytes of the partial sum.
    Truncate(usize),
    /// Replies with this failure.
    Fail(NodeFailure),
}

/// Chooses the fault for the helper at a position of one item's plan.
type FaultSelector = Box<dyn FnMut(&RepairPlan, usize) -> Option<Fault> + Send>;

struct RelayState {
    view: ClusterView,
    endpoints: Mutex<HashMap<Identity, Endpoint>>,
    exchanges: Mutex<Vec<Exchange>>,
    fault_selector: Mutex<Option<FaultSelector>>,
}

/// Dropping it closes the relays.
pub struct Relays {
    state: Arc<RelayState>,
    listeners: JoinSet<std::io::Result<()>>,
}

impl Relays {
    pub fn new(view: ClusterView) -> Self {
        let state = RelayState {
            view,
            endpoints: Mutex::default(),
            exchanges: Mutex::default(),
            fault_selector: Mutex::default(),
        };
        Self {
            state: Arc::new(state),
            listeners: JoinSet::new(),
        }
    }

    /// Lets the relays forward the streams that the owner of `credentials` opens or accepts.
    pub fn add_credentials(&self, credentials: Credentials) -> Result<()> {
        let endpoint = Endpoint::new(credentials, Executors::from_current_runtime())?;
        self.state
            .endpoints
            .lock()
            .insert(endpoint.get_identity(), endpoint);
        Ok(())
    }

    /// Returns the address of a new relay to `callee`, which listens on `target`.
    pub fn add_relay(&mut self, callee: Identity, target: SocketAddr) -> Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        let (endpoint, state) = (self.state.get_endpoint(callee)?, self.state.clone());
        let handle_stream = move |stream| {
            let state = state.clone();
            // After an error the caller sees the stream end, as if the callee were down.
            async move { drop(state.forward_stream(stream, callee, target).await) }
        };
        self.listeners
            .spawn(async move { endpoint.serve_streams(listener, handle_stream).await });
        Ok(address)
    }

    pub fn set_faults(
        &self,
        select_fault: impl FnMut(&RepairPlan, usize) -> Option<Fault> + Send + 'static,
    ) {
        *self.state.fault_selector.lock() = Some(Box::new(select_fault));
    }

    pub fn list_exchanges(&self) -> Vec<Exchange> {
        self.state.exchanges.lock().clone()
    }
}

impl RelayState {
    fn get_endpoint(&self, identity: Identity) -> Result<Endpoint> {
        let endpoint = self.endpoints.lock().get(&identity).cloned();
        endpoint.with_context(|| format!("the relays have no credentials for {identity}"))
    }

    /// Combines the faults of a stream's items. `Xor` applies to its item, the others to the stream.
    fn select_fault(&self, exchange: &Exchange) -> Option<Fault> {
        let (plans, position) = exchange.parse_plans()?;
        let target_slot = self
            .view
            .get_certified_slot(plans[0].parties[4].operator)
            .ok()?;
        let (mut selector, mut error) = (self.fault_selector.lock(), Vec::new());
        for (plan, item) in plans.iter().zip(exchange.parse_batch()?.items) {
            let (geometry, start) = (item.segment.geometry, error.len());
            error.resize(
                start + geometry.get_range_size(target_slot, item.get_stripes()),
                0,
            );
            match selector.as_mut()?(plan, position) {
                Some(Fault::Xor(bytes)) => {
                    let offset = geometry.get_block_offset(target_slot, item.get_stripes().start);
                    xor_bytes(&mut error[start..], bytes.get(offset..).unwrap_or_default());
                }
                Some(fault) => return Some(fault),
                None => {}
            }
        }
        Some(Fault::Xor(error))
    }

    async fn forward_stream(
        &self,
        mut inbound: Stream,
        callee: Identity,
        target: SocketAddr,
    ) -> Result<()> {
        let request = inbound.receive_bytes().await?.context("no request")?;
        let exchange = Exchange {
            caller: inbound.get_peer(),
            callee,
            requests: vec![request.to_vec()],
            replies: Vec::new(),
        };
        let fault = self.select_fault(&exchange);
        let index = {
            let mut exchanges = self.exchanges.lock();
            exchanges.push(exchange);
            exchanges.len() - 1
        };
        if let Some(Fault::Fail(failure)) = fault {
            return Ok(inbound.send_message(&NodeReply::<()>::Err(failure)).await?);
        }
        let options = StreamOptions {
            class: inbound.get_class(),
            ..StreamOptions::default()
        };
        let endpoint = self.get_endpoint(inbound.get_peer())?;
        let mut outbound = endpoint
            .open_stream(callee, &target.to_string(), options)
            .await?;
        outbound.send_bytes(&request).await?;
        self.forward_messages(index, inbound, outbound, fault).await
    }

    /// Forwards and records messages until either end has finished.
    async fn forward_messages(
        &self,
        exchange_index: usize,
        mut inbound: Stream,
        mut outbound: Stream,
        fault: Option<Fault>,
    ) -> Result<()> {
        let (mut parser, mut data_offset) = (ReplyParser::default(), 0);
        loop {
            tokio::select! {
                message = inbound.receive_bytes() => {
                    let message = message?.context("the caller has finished")?;
                    self.exchanges.lock()[exchange_index].requests.push(message.to_vec());
                    // A callee that has finished may have left a reply to forward.
                    drop(outbound.send_bytes(&message).await);
                }
                message = outbound.receive_bytes() => {
                    let mut message = message?.context("the callee has finished")?;
                    self.exchanges.lock()[exchange_index].replies.push(message.to_vec());
                    let offset = (parser.classify_message(&message) == Reply::Data).then_some(data_offset);
                    match (&fault, offset) {
                        (Some(Fault::Xor(bytes)), Some(offset)) => {
                            xor_bytes(&mut message, bytes.get(offset..).unwrap_or_default());
                        }
                        (Some(Fault::Truncate(size)), Some(offset))
                            if offset + message.len() >= *size =>
                        {
                            return Ok(inbound.send_bytes(&message[..size - offset]).await?);
                        }
                        _ => {}
                    }
                    data_offset += offset.map_or(0, |_| message.len());
                    inbound.send_bytes(&message).await?;
                }
            }
        }
    }
}

/// XORs the common prefix of `source` into `destination`.
pub fn xor_bytes(destination: &mut [u8], source: &[u8]) {
    for (byte, source_byte) in destination.iter_mut().zip(source) {
        *byte ^= source_byte;
    }
}
