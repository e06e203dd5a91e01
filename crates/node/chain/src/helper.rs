//! A helper's part of the chain.

use crate::batch::AttributedFault;
use crate::chain::ChainContext;
use crate::failure::convert_store_error;
use crate::link::{InboundLink, compute_message_size};
use crate::mask::Masks;
use crate::metrics::GaugeGuard;
use crate::plan::{CertifiedPlan, PlanError, TARGET_POSITION};
use coravel_protocol::node::{HelperFault, NodeFailure, NodeReply, TermRequest};
use coravel_reprojection::TermFilter;
use coravel_runtime::Buffer;
use coravel_store::ProjectionReader;
use coravel_transport::{QuotaPermit, Stream, TransportError};
use coravel_types::{NodeId, ProjectionDigests, ProjectionHeader};
use std::ops::Range;
use std::time::Duration;
use tokio::time::timeout;

/// Bounds the wait for a caller that is alive but grants no credit.
const SEND_TIMEOUT: Duration = Duration::from_secs(300);

/// Serves one request, and drops the attempt as soon as its caller closes the stream.
pub(crate) async fn serve_request(
    context: &ChainContext,
    mut stream: Stream,
    request: TermRequest,
) {
    stream.set_silence_timeout(context.config.silence_timeout);
    let caller_gone = stream.wait_until_closed();
    tokio::select! {
        biased;
        () = caller_gone => {}
        result = send_partial_sum(context, &mut stream, request) => {
            if let Err(error) = result {
                tracing::debug!(%error, "the caller of a repair went away");
            }
        }
    }
}

async fn send_partial_sum(
    context: &ChainContext,
    stream: &mut Stream,
    request: TermRequest,
) -> Result<(), TransportError> {
    let parties = request.plan.parties;
    let (plan, position, _permit) = match admit_request(context, stream, &request).await {
        Ok(admission) => admission,
        Err(failure) => return stream.send_message(&NodeReply::<()>::Err(failure)).await,
    };
    let _in_flight = GaugeGuard::new(&context.metrics.streams, 1);
    let mut sum = match PartialSum::start(context, stream, request, plan, position).await {
        Ok(sum) => sum,
        Err(failure) => return stream.send_message(&NodeReply::<()>::Err(failure)).await,
    };
    stream
        .send_message(&NodeReply::<ProjectionDigests>::Ok(
            sum.reader.get_digests(),
        ))
        .await?;
    let failure = loop {
        let blocks = match sum.compute_next_blocks().await {
            Ok(Some(blocks)) => blocks,
            Ok(None) => return Ok(()),
            Err(failure) => break failure,
        };
        let send = async {
            context.acquire_helper_bytes(blocks.len() as u64).await;
            stream.send_bytes(&blocks).await
        };
        tokio::select! {
            biased;
            result = timeout(SEND_TIMEOUT, send) => match result {
                Ok(result) => result?,
                Err(_) => return Ok(()),
            },
            fault = sum.input.wait_until_failed() => break fault.into(),
        }
        context.metrics.sent_bytes.inc_by(blocks.len() as u64);
    };
    report_failure(stream, &parties, failure).await
}

fn refuse_plan(error: PlanError) -> NodeFailure {
    NodeFailure::PermissionDenied {
        reason: error.to_string(),
    }
}

/// Checks the plan and the caller (I5), and only then takes a permit (I17). Returns this helper's
/// position.
async fn admit_request(
    context: &ChainContext,
    stream: &Stream,
    request: &TermRequest,
) -> Result<(CertifiedPlan, usize, QuotaPermit), NodeFailure> {
    let (view, caller) = (context.nodes.get_view(), stream.get_peer());
    let map = context
        .map_waiter
        .wait_for_map(caller, request.map_version)
        .await?;
    let plan = CertifiedPlan::certify_plan(request.plan, &map, |id| view.get_certified_node(id))
        .map_err(refuse_plan)?;
    let position = plan
        .authorize_caller(context.node, caller)
        .map_err(refuse_plan)?;
    // Never waits for a permit: chains that wait for each other's helpers would deadlock.
    let permit = context.helper_permits[stream.get_priority() as usize].try_acquire(caller, &plan);
    Ok((plan, position, permit.ok_or(NodeFailure::Busy)?))
}

/// An unreachable helper is reported by aborting the stream with its position in the plan. A
/// message would wait for credit, and then behind blocks that are of no use any more.
async fn report_failure(
    stream: &mut Stream,
    parties: &[NodeId],
    failure: NodeFailure,
) -> Result<(), TransportError> {
    if let NodeFailure::Upstream {
        node,
        fault: HelperFault::Unreachable,
    } = failure
        && let Some(position) = parties.iter().position(|party| *party == node)
    {
        stream.abort_stream(position as u32);
        return Ok(());
    }
    stream.send_bytes(&[]).await?;
    stream.send_message(&failure).await
}

/// Where a helper's input comes from.
enum Input {
    /// The first helper starts from zeros, in batches of these stripes.
    Zeros(Box<dyn Iterator<Item = Range<usize>> + Send>),
    Predecessor(Box<InboundLink>),
}

impl Input {
    fn wait_until_failed(&self) -> impl Future<Output = AttributedFault> + Send {
        let link = match self {
            Self::Zeros(_) => None,
            Self::Predecessor(link) => Some(link),
        };
        async move {
            match link {
                Some(link) => link.wait_until_failed().await,
                None => std::future::pending().await,
            }
        }
    }
}

struct PartialSum {
    reader: ProjectionReader,
    filter: TermFilter,
    masks: Masks,
    target_header: ProjectionHeader,
    input: Input,
}

impl PartialSum {
    /// Applies the remaining checks of I5 before anything is asked of the predecessor.
    async fn start(
        context: &ChainContext,
        stream: &mut Stream,
        request: TermRequest,
        plan: CertifiedPlan,
        position: usize,
    ) -> Result<Self, NodeFailure> {
        let store = context.store.with_priority(stream.get_priority());
        let reader = store
            .open_projection(request.plan.segment.id)
            .await
            .map_err(convert_store_error)?;
        let filter = plan
            .derive_filter(position, reader.get_header())
            .map_err(refuse_plan)?;
        let masks = context.derive_masks(&plan, position).map_err(refuse_plan)?;
        let target_header = plan.get_header(TARGET_POSITION);
        let input = if position == 0 {
            let ProjectionHeader { geometry, slot, .. } = target_header;
            let message_size = compute_message_size(request.window_size);
            let stripes = 0..geometry.get_stripe_count();
            Input::Zeros(Box::new(geometry.split_into_batches(
                slot,
                stripes,
                message_size,
            )))
        } else {
            let (nodes, config, priority) =
                (&context.nodes, &context.config, stream.get_priority());
            let link = InboundLink::request_term(nodes, config, &plan, position, request, priority);
            Input::Predecessor(Box::new(link.await?.0))
        };
        Ok(Self {
            reader,
            filter,
            masks,
            target_header,
            input,
        })
    }

    /// Returns the input's next blocks plus this helper's term and masks.
    async fn compute_next_blocks(&mut self) -> Result<Option<Buffer>, NodeFailure> {
        let ProjectionHeader {
            geometry,
            slot: target_slot,
            ..
        } = self.target_header;
        let batch = match &mut self.input {
            Input::Predecessor(link) => link.receive_blocks().await?,
            Input::Zeros(batches) => batches.next().map(|stripes| {
                let mut sum =
                    Buffer::allocate(geometry.get_range_size(target_slot, stripes.clone()));
                sum.fill(0);
                (stripes, sum)
            }),
        };
        let Some((stripes, mut sum)) = batch else {
            return Ok(None);
        };
        let own_blocks = self
            .reader
            .read_blocks(stripes.clone())
            .await
            .map_err(convert_store_error)?;
        let own_ranges = geometry.locate_blocks(self.reader.get_header().slot, stripes.clone());
        for ((stripe, own), (_, output)) in
            own_ranges.zip(geometry.locate_blocks(target_slot, stripes))
        {
            let output = &mut sum[output];
            self.filter
                .add_term(geometry.get_column_count(stripe), &own_blocks[own], output);
            self.masks.apply_masks(output);
        }
        Ok(Some(sum))
    }
}
