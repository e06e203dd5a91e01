//! Serves a batch, as a helper of a chain or as the previous owner of a copy.

use crate::batch::AttributedFault;
use crate::chain::ChainContext;
use crate::failure::refuse_plan;
use crate::inbound::{DataMessage, InboundLink, Input, LinkOptions, Sender};
use crate::layout::{BatchCursor, BatchSizes, compute_message_size};
use crate::load::BatchLoad;
use crate::metrics::GaugeGuard;
use crate::outbound::OutboundLink;
use crate::own_blocks::{OwnBlocks, Role};
use crate::plan::{CertifiedPlan, HELPER_COUNT, PlanError, authorize_copy, check_items};
use coravel_protocol::node::{
    BatchRequest, DelayReport, HelperFault, NodeFailure, RepairMethod, RepairPlan,
};
use coravel_runtime::Buffer;
use coravel_transport::{Stream, TransportError};
use coravel_types::{ClusterMap, FeatureLevel, Identity, ProjectionDigests};
use std::mem::take;
use std::time::Duration;
use tokio::time::timeout;

/// Bounds the wait for a caller that is alive but grants no credit.
const SEND_TIMEOUT: Duration = Duration::from_secs(300);

/// Why a batch ended before its last item.
enum ServeError {
    Failed(NodeFailure),
    CallerGone,
}

impl From<NodeFailure> for ServeError {
    fn from(failure: NodeFailure) -> Self {
        Self::Failed(failure)
    }
}

impl From<AttributedFault> for ServeError {
    fn from(fault: AttributedFault) -> Self {
        Self::Failed(fault.into())
    }
}

/// Serves one request, and drops the attempt as soon as its caller closes the stream.
pub(crate) async fn serve_request(
    context: &ChainContext,
    mut stream: Stream,
    request: BatchRequest,
) {
    stream.set_silence_timeout(context.config.silence_timeout);
    let (caller, caller_gone) = (stream.get_peer(), stream.wait_until_closed());
    let options = LinkOptions {
        class: stream.get_class(),
        window_size: request.window_size,
    };
    let mut output = OutboundLink::new(stream);
    let serve = async {
        if let Err(ServeError::Failed(failure)) =
            send_batch(context, caller, &request, options, &mut output).await
        {
            report_failure(&mut output, request.method, failure).await;
        }
    };
    tokio::select! {
        biased;
        () = caller_gone => {}
        () = serve => {}
    }
}

async fn report_failure(output: &mut OutboundLink, method: RepairMethod, failure: NodeFailure) {
    if let NodeFailure::Upstream {
        node,
        fault: HelperFault::Unreachable,
    } = failure
        && output.has_replied()
        && let RepairMethod::Chain { parties, .. } = method
        && let Some(position) = parties.iter().position(|party| *party == node)
    {
        return output.report_unreachable_helper(position);
    }
    // The caller may have closed the stream.
    drop(timeout(SEND_TIMEOUT, output.fail_batch(failure)).await);
}

/// Checks the items, the parties and the caller (I5, I7).
fn authorize_request(
    context: &ChainContext,
    map: &ClusterMap,
    caller: Identity,
    request: &BatchRequest,
) -> Result<Role, PlanError> {
    let group = check_items(&request.items)?;
    let view = context.nodes.get_view();
    let certify_node = |id| view.get_certified_node(id);
    match request.method {
        RepairMethod::Copy => {
            let slot = context.get_own_slot()?;
            authorize_copy(map, group, slot, caller, certify_node)?;
            Ok(Role::PreviousOwner { slot })
        }
        RepairMethod::Chain { parties, nonce } => {
            let plan = RepairPlan {
                segment: request.items[0].segment,
                parties,
                nonce,
            };
            let plan = CertifiedPlan::certify_plan(plan, map, certify_node)?;
            let plan = Box::new(plan.with_mask_cipher(request.mask_cipher.unwrap_or_default()));
            let position = plan.authorize_caller(context.node, caller)?;
            // An unusable public key concerns every item.
            context.derive_masks(&plan, position)?;
            Ok(Role::Helper { plan, position })
        }
    }
}

fn build_report(context: &ChainContext, role: &Role) -> Result<DelayReport, PlanError> {
    let delay = context.helper_load.estimate_delay(
        context.store.is_disk_slow(),
        context.config.max_helper_bytes_per_second,
    );
    let delay_ms = u32::try_from(delay.as_millis()).unwrap_or(u32::MAX);
    match role {
        Role::Helper { plan, position } => context.sign_report(plan, *position, delay_ms),
        Role::PreviousOwner { .. } => Ok(DelayReport {
            delay_ms,
            tag: [0; _],
        }),
    }
}

async fn send_batch(
    context: &ChainContext,
    caller: Identity,
    request: &BatchRequest,
    options: LinkOptions,
    output: &mut OutboundLink,
) -> Result<(), ServeError> {
    let map = context
        .map_waiter
        .wait_for_map(caller, request.map_version)
        .await?;
    let role = authorize_request(context, &map, caller, request).map_err(refuse_plan)?;
    drop(map);
    let (items, target_slot) = (&request.items, role.get_target_slot());
    let (omitted_slot, is_last) = match &role {
        Role::Helper { plan, position } => {
            (Some(plan.get_omitted_slot()), position + 1 == HELPER_COUNT)
        }
        Role::PreviousOwner { .. } => (None, true),
    };
    let sizes = BatchSizes::new(request, target_slot);
    // Only an authorized request takes a permit (I17). It never waits for one: chains that wait
    // for each other's helpers would deadlock.
    let permit = context.helper_permits.try_acquire(
        caller,
        options.class.into(),
        omitted_slot,
        sizes,
        options.window_size,
    );
    let permit = permit.ok_or(NodeFailure::Busy)?;
    let _in_flight = GaugeGuard::new(&context.metrics.streams, 1);
    let load = context.helper_load.add_batch(sizes.total_size);
    let report = request.reports_delays.map(|_| build_report(context, &role));
    let report = report.transpose().map_err(refuse_plan)?;
    // The disk reads while the request travels to the first helper and its blocks come back.
    let reader = context
        .store
        .read_batch(items, options.class, permit.read_ahead_size);
    let mut source = match role {
        Role::Helper { ref plan, position } if position > 0 => {
            let options = LinkOptions {
                window_size: permit.window_size,
                ..options
            };
            let link = InboundLink::open_link(
                context,
                Sender::from_plan(plan, position),
                request,
                options,
            );
            InputSource::Predecessor(link.await?)
        }
        _ => InputSource::Local {
            cursor: BatchCursor::new(items, target_slot),
            message_size: compute_message_size(request.window_size),
        },
    };
    if let Some(report) = report {
        let mut reports = source.receive_reports().await?;
        reports.push(report);
        source.run_send(output.accept_batch(reports)).await?;
    }
    let mut pipeline = Pipeline {
        context,
        source,
        own_blocks: OwnBlocks::new(context, &role, items, reader),
        output,
        load,
        sends_digests: is_last,
        finished_count: 0,
    };
    pipeline.send_items(items.len()).await
}

enum InputSource<'a> {
    /// The first helper and a previous owner form the messages, and overwrite their bytes.
    Local {
        cursor: BatchCursor<'a>,
        message_size: usize,
    },
    Predecessor(InboundLink<'a>),
}

impl InputSource<'_> {
    async fn receive_reports(&mut self) -> Result<Vec<DelayReport>, AttributedFault> {
        match self {
            Self::Predecessor(link) => link.receive_reports().await,
            Self::Local { .. } => Ok(Vec::new()),
        }
    }

    /// The input of the items before `first_item_index` is of no use any more.
    async fn receive_input(&mut self, first_item_index: usize) -> Result<Input, AttributedFault> {
        match self {
            Self::Predecessor(link) => link.receive_input().await,
            Self::Local {
                cursor,
                message_size,
            } => {
                cursor.skip_to_item(first_item_index);
                let fragments = cursor.take_fragments(*message_size);
                let blocks = Buffer::allocate(fragments.last().map_or(0, |last| last.bytes.end));
                Ok(Input::Blocks(DataMessage {
                    blocks,
                    fragments,
                    digests: Vec::new(),
                }))
            }
        }
    }

    /// Runs `send` unless the predecessor fails first. That failure may interrupt a notice, so it
    /// is always one that aborts the stream.
    async fn run_send(
        &self,
        send: impl Future<Output = Result<(), TransportError>>,
    ) -> Result<(), ServeError> {
        let wait_for_fault = async {
            match self {
                Self::Local { .. } => std::future::pending().await,
                Self::Predecessor(link) => link.wait_until_failed().await,
            }
        };
        tokio::select! {
            biased;
            result = timeout(SEND_TIMEOUT, send) => match result {
                Ok(Ok(())) => Ok(()),
                Ok(Err(_)) | Err(_) => Err(ServeError::CallerGone),
            },
            fault = wait_for_fault => Err(AttributedFault { fault: HelperFault::Unreachable, ..fault }.into()),
        }
    }
}

/// Updates each input message in place and sends it on.
struct Pipeline<'a> {
    context: &'a ChainContext,
    source: InputSource<'a>,
    own_blocks: OwnBlocks<'a>,
    output: &'a mut OutboundLink,
    load: BatchLoad,
    sends_digests: bool,
    /// The items that are complete or have failed in the output.
    finished_count: usize,
}

impl Pipeline<'_> {
    async fn send_items(&mut self, item_count: usize) -> Result<(), ServeError> {
        let failure = self.own_blocks.open_item(0).await.err();
        self.load.record_first_read();
        if let Some(failure) = failure {
            self.fail_item(failure).await?;
        }
        while self.finished_count < item_count {
            // A blocked chain then holds one message per link, and none within a helper.
            self.source.run_send(self.output.wait_for_credit()).await?;
            match self.source.receive_input(self.finished_count).await? {
                Input::Blocks(message) => self.process_message(message).await?,
                Input::ItemFailed { item_index, .. } if item_index < self.finished_count => {}
                Input::ItemFailed { fault, .. } => self.fail_item(fault.into()).await?,
                Input::Waiting => self.report_waiting().await?,
            }
        }
        Ok(())
    }

    /// Sends only the fragments that `own_blocks` has processed. Any other would disclose the
    /// predecessor's output to the successor.
    async fn process_message(&mut self, message: DataMessage) -> Result<(), ServeError> {
        let DataMessage {
            mut blocks,
            fragments,
            ..
        } = message;
        let (mut processed, mut digests) = (0..0, Vec::new());
        for fragment in fragments {
            let result = if fragment.item_index < self.finished_count {
                None
            } else {
                Some(
                    self.own_blocks
                        .process_fragment(&fragment, &mut blocks)
                        .await,
                )
            };
            if let Some(Ok(item_digests)) = result {
                processed.end = fragment.bytes.end;
                digests
                    .extend((fragment.starts_item && self.sends_digests).then_some(item_digests));
                self.finished_count += usize::from(fragment.ends_item);
                continue;
            }
            self.send_blocks(
                Buffer::copy_from_bytes(&blocks[processed]),
                take(&mut digests),
            )
            .await?;
            processed = fragment.bytes.end..fragment.bytes.end;
            if let Some(Err(failure)) = result {
                self.fail_item(failure).await?;
            }
        }
        blocks.truncate(processed.end);
        blocks.remove_prefix(processed.start);
        self.send_blocks(blocks, digests).await
    }

    async fn send_blocks(
        &mut self,
        blocks: Buffer,
        digests: Vec<ProjectionDigests>,
    ) -> Result<(), ServeError> {
        if blocks.is_empty() {
            return Ok(());
        }
        let size = blocks.len() as u64;
        let send = async {
            self.context.acquire_helper_bytes(size).await;
            self.output.send_blocks(blocks, digests).await
        };
        self.source.run_send(send).await?;
        self.context.metrics.sent_bytes.inc_by(size);
        self.load.record_sent_bytes(size);
        Ok(())
    }

    /// A caller of release 0.9 cannot decode the notice.
    async fn report_waiting(&mut self) -> Result<(), ServeError> {
        let level = self
            .context
            .nodes
            .get_view()
            .get_map()
            .membership
            .feature_level;
        if level < FeatureLevel::GUARDED_ERASURE {
            return Ok(());
        }
        self.source.run_send(self.output.report_waiting()).await
    }

    async fn fail_item(&mut self, failure: NodeFailure) -> Result<(), ServeError> {
        self.finished_count += 1;
        self.source.run_send(self.output.fail_item(failure)).await
    }
}
