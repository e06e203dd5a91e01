//! Serves each `NodeRequest`.

mod admission;
mod authorization;
mod erasure;
mod presence;
mod revocation_age;
mod transfer;

use crate::context::NodeContext;
use crate::error::MaintenanceError;
use crate::metrics::get_failure_label;
use crate::scrub;
use admission::{TransferPermit, TransferQueue};
use authorization::authorize_request;
use coravel_chain::convert_store_error;
use coravel_protocol::node::{NodeFailure, NodeReply, NodeRequest};
use coravel_runtime::Priority;
use coravel_store::StoreError;
use coravel_transport::{
    FairQuota, MIN_BULK_SIZE, PermanentRevocations, QuotaPermit, Stream, TransportError,
};
use coravel_types::{DiskHealth, FeatureLevel, Identity, SignedRevocation};
use minicbor::Encode;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{error::Elapsed, timeout};
use tokio_util::task::TaskTracker;

/// Bounds the wait for a caller that answers keepalive frames but transfers no message.
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_CHECKS: usize = 32;
const MAX_CONCURRENT_ERASURES: usize = 16;
const MAX_CONCURRENT_SCRUBS: usize = 2;
const MAX_CONCURRENT_RELAYS: usize = 32;
/// Covers a projection of the default segment size, so that an upload does not wait for credit.
const LARGE_UPLOAD_WINDOW: u32 = 5 << 20;
/// Further concurrent uploads keep the transport's initial window, which bounds their memory.
/// A lone hospital gets 16.
const MAX_LARGE_WINDOW_UPLOADS: usize = 21;

/// Why a request did not end with its reply and data.
#[derive(Debug, thiserror::Error)]
enum RequestError {
    /// The caller receives the failure as the reply.
    #[error(transparent)]
    Refused(#[from] NodeFailure),
    /// The reply has been sent, so the stream only ends early.
    #[error(transparent)]
    Interrupted(NodeFailure),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the caller was idle for too long")]
    Idle(#[from] Elapsed),
}

impl From<StoreError> for RequestError {
    fn from(error: StoreError) -> Self {
        Self::Refused(convert_store_error(error))
    }
}

impl From<MaintenanceError> for RequestError {
    fn from(error: MaintenanceError) -> Self {
        Self::Refused(error.into())
    }
}

pub struct RequestServer {
    context: Arc<NodeContext>,
    foreground_reads: TransferQueue,
    background_reads: TransferQueue,
    uploads: TransferQueue,
    large_windows: FairQuota,
    checks: FairQuota,
    erasures: FairQuota,
    scrubs: FairQuota,
    relays: FairQuota,
    /// Tracks the transfers that a shutdown waits for, and is closed by it.
    transfers: TaskTracker,
}

impl RequestServer {
    pub fn new(context: Arc<NodeContext>) -> Self {
        let memory_bytes = context.config.transfer_memory_bytes;
        Self {
            foreground_reads: TransferQueue::new(memory_bytes),
            background_reads: TransferQueue::new(memory_bytes),
            uploads: TransferQueue::new(memory_bytes),
            large_windows: FairQuota::new(MAX_LARGE_WINDOW_UPLOADS),
            checks: FairQuota::new(MAX_CONCURRENT_CHECKS),
            erasures: FairQuota::new(MAX_CONCURRENT_ERASURES),
            scrubs: FairQuota::new(MAX_CONCURRENT_SCRUBS),
            relays: FairQuota::new(MAX_CONCURRENT_RELAYS),
            transfers: TaskTracker::new(),
            context,
        }
    }

    /// Refuses new requests, and waits for the uploads and reads in progress.
    pub async fn drain_requests(&self) {
        self.transfers.close();
        self.transfers.wait().await;
    }

    pub async fn serve_stream(self: Arc<Self>, mut stream: Stream) {
        let metrics = &self.context.metrics;
        let request = match timeout(REQUEST_TIMEOUT, stream.receive_message()).await {
            Ok(Ok(NodeRequest::RepairBatch(request))) => {
                metrics.count_request("repair_batch", "delegated");
                return Box::pin(self.context.chain.serve_batch_request(stream, *request)).await;
            }
            Ok(Ok(request)) => request,
            Ok(Err(TransportError::Decode { error, .. })) => {
                metrics.count_request("unknown", "invalid");
                let reason = coravel_types::SoftwareVersion::describe_unknown_request(error);
                let reply = NodeReply::<()>::Err(NodeFailure::InvalidRequest { reason });
                return drop(send_message(&mut stream, &reply).await);
            }
            Ok(Err(_)) | Err(_) => return metrics.count_request("unknown", "aborted"),
        };
        let kind = get_kind_label(&request);
        let Err(error) = self.serve_request(&mut stream, request).await else {
            return metrics.count_request(kind, "ok");
        };
        tracing::debug!(kind, caller = %stream.get_peer(), %error, "a request failed");
        let outcome = match &error {
            RequestError::Refused(failure) | RequestError::Interrupted(failure) => {
                get_failure_label(failure)
            }
            RequestError::Transport(_) | RequestError::Idle(_) => "aborted",
        };
        metrics.count_request(kind, outcome);
        if let RequestError::Refused(failure) = error {
            // The caller may have closed the stream.
            drop(send_message(&mut stream, &NodeReply::<()>::Err(failure)).await);
        }
    }

    async fn serve_request(
        &self,
        stream: &mut Stream,
        request: NodeRequest,
    ) -> Result<(), RequestError> {
        let context = &self.context;
        if self.transfers.is_closed() {
            return Err(report_unavailable("the node is shutting down").into());
        }
        let caller = stream.get_peer();
        authorize_request(context, caller, &request).await?;
        match request {
            NodeRequest::Probe => match context.get_disk_status().health {
                DiskHealth::Healthy if reports_stalled_disk(context) => {
                    Err(NodeFailure::Busy.into())
                }
                DiskHealth::Healthy => {
                    send_reply(stream, context.store.get_disk_incarnation()).await
                }
                DiskHealth::Full => Err(NodeFailure::DiskFull.into()),
                DiskHealth::Failed => Err(report_unavailable("the disk has failed").into()),
            },
            NodeRequest::PutProjection {
                header,
                open_upload_count,
                ..
            } => {
                let _token = self.transfers.token();
                let open_count = open_upload_count.unwrap_or(0);
                let closure = async { stream.wait_until_closed().await };
                let admission =
                    self.uploads
                        .admit_upload(caller, header.segment, open_count, closure);
                let permit = admission.await?;
                let permit = permit.ok_or(TransportError::StreamClosed { peer: caller })?;
                // A new window costs a frame and a wakeup of the gateway.
                let is_bulk = header.geometry.get_projection_size(header.slot) >= MIN_BULK_SIZE;
                let large_window = is_bulk
                    .then(|| self.large_windows.try_acquire(caller, 1))
                    .flatten();
                if large_window.is_some() {
                    stream.set_receive_window(LARGE_UPLOAD_WINDOW);
                }
                transfer::receive_projection(context, stream, header, permit).await
            }
            NodeRequest::ReadProjection {
                header, stripes, ..
            } => {
                let _token = self.transfers.token();
                let permit = self.admit_read(caller, stream.get_priority()).await?;
                transfer::send_projection(context, stream, header, &stripes, permit).await
            }
            NodeRequest::StatProjections { segments }
            | NodeRequest::FindProjections { segments } => {
                let _token = self.transfers.token();
                let permit = self.admit_read(caller, stream.get_priority()).await?;
                let reply = presence::stat_projections(context, &segments).await?;
                drop(permit);
                send_reply(stream, reply).await
            }
            NodeRequest::ConfirmProjections { group, headers, .. } => {
                let Identity::Node(node) = caller else {
                    unreachable!("only a node is authorized");
                };
                let _permit = acquire_permit(&self.checks, caller)?;
                let reply = Box::pin(presence::confirm_projections(
                    context, node, group, &headers,
                ));
                send_reply(stream, reply.await?).await
            }
            NodeRequest::CheckProjection { segment } => {
                let _permit = acquire_permit(&self.checks, caller)?;
                Box::pin(scrub::check_projection(context, segment)).await?;
                send_reply(stream, ()).await
            }
            NodeRequest::VerifyProjection { segment } => {
                let _permit = acquire_permit(&self.checks, caller)?;
                Box::pin(scrub::check_stored_projection(context, segment)).await?;
                send_reply(stream, ()).await
            }
            NodeRequest::EraseProjections { segments } => {
                let _permit = acquire_permit(&self.erasures, caller)?;
                Box::pin(erasure::erase_projections(context, segments)).await?;
                send_reply(stream, ()).await
            }
            NodeRequest::ConfirmSweep { after } => {
                let Identity::Gateway(gateway) = caller else {
                    unreachable!("only a gateway is authorized");
                };
                let _permit = acquire_permit(&self.erasures, caller)?;
                let page =
                    Box::pin(erasure::confirm_sweep(context, gateway.hospital, after)).await?;
                send_reply(stream, page).await
            }
            NodeRequest::Scrub => self.serve_scrub(stream).await,
            NodeRequest::Revoke(signed) => {
                Box::pin(apply_revocations(context, [*signed].into())).await?;
                send_reply(stream, ()).await
            }
            NodeRequest::RelayRevocations => {
                let _permit = acquire_permit(&self.relays, caller)?;
                Box::pin(revocation_age::receive_revocation_list(context, stream)).await
            }
            NodeRequest::FindSlotGrant(operator) => {
                send_reply(
                    stream,
                    context.view.get_endpoint().find_slot_grant(operator),
                )
                .await
            }
            NodeRequest::RepairBatch(_) => {
                unreachable!("serve_stream delegates repair requests")
            }
        }
    }

    async fn admit_read(
        &self,
        caller: Identity,
        priority: Priority,
    ) -> Result<TransferPermit, NodeFailure> {
        let queue = match priority {
            Priority::Foreground => &self.foreground_reads,
            Priority::Background => &self.background_reads,
        };
        queue.admit_read(caller).await
    }

    /// The scrub continues if the caller goes away.
    async fn serve_scrub(&self, stream: &mut Stream) -> Result<(), RequestError> {
        let _permit = acquire_permit(&self.scrubs, stream.get_peer())?;
        let scrub = scrub::run_full_scrub(self.context.clone());
        let task = self.context.spawn_task(Priority::Background, scrub);
        let reply_result = send_reply(stream, ()).await;
        let summary = match task.await {
            Ok(result) => result.map_err(NodeFailure::from),
            Err(error) => Err(report_unavailable(error)),
        };
        let summary = summary.inspect_err(|error| tracing::warn!(%error, "the scrub failed"));
        reply_result?;
        send_message(stream, &summary.map_err(RequestError::Interrupted)?).await
    }
}

/// Gateways then prefer groups without this node. Those of release 0.9.0 would refuse writes instead.
fn reports_stalled_disk(context: &NodeContext) -> bool {
    const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
    context.store.get_stall_duration() >= MIN_STALL_DURATION
        && context.view.get_map().membership.feature_level >= FeatureLevel::GUARDED_ERASURE
}

fn get_kind_label(request: &NodeRequest) -> &'static str {
    match request {
        NodeRequest::Probe => "probe",
        NodeRequest::PutProjection { .. } => "put_projection",
        NodeRequest::ReadProjection { .. } => "read_projection",
        NodeRequest::StatProjections { .. } => "stat_projections",
        NodeRequest::CheckProjection { .. } => "check_projection",
        NodeRequest::VerifyProjection { .. } => "verify_projection",
        NodeRequest::RepairBatch(_) => "repair_batch",
        NodeRequest::ConfirmProjections { .. } => "confirm_projections",
        NodeRequest::FindProjections { .. } => "find_projections",
        NodeRequest::EraseProjections { .. } => "erase_projections",
        NodeRequest::ConfirmSweep { .. } => "confirm_sweep",
        NodeRequest::Scrub => "scrub",
        NodeRequest::Revoke(_) => "revoke",
        NodeRequest::RelayRevocations => "relay_revocations",
        NodeRequest::FindSlotGrant(_) => "find_slot_grant",
    }
}

async fn apply_revocations(
    context: &NodeContext,
    signed: BTreeSet<SignedRevocation>,
) -> Result<(), NodeFailure> {
    let endpoint = context.view.get_endpoint();
    let credentials = endpoint.get_credentials();
    for revocation in signed.difference(&endpoint.get_permanent_revocations().signed) {
        let result = credentials.get_trust_anchor().verify_revocation(revocation);
        result.map_err(authorization::deny_request)?;
    }
    let revocations = PermanentRevocations {
        signed,
        ..PermanentRevocations::default()
    };
    endpoint.add_permanent_revocations(&revocations);
    context.safety_record.add_revocations(&revocations);
    context.safety_record.write_changes().await;
    Ok(())
}

fn acquire_permit(quota: &FairQuota, caller: Identity) -> Result<QuotaPermit, NodeFailure> {
    quota.try_acquire(caller, 1).ok_or(NodeFailure::Busy)
}

fn report_unavailable(reason: impl ToString) -> NodeFailure {
    NodeFailure::Unavailable {
        reason: reason.to_string(),
    }
}

async fn send_reply(
    stream: &mut Stream,
    value: impl Encode<()> + Send + Sync,
) -> Result<(), RequestError> {
    send_message(stream, &NodeReply::Ok(value)).await
}

async fn send_message(
    stream: &mut Stream,
    message: &(impl Encode<()> + Sync),
) -> Result<(), RequestError> {
    Ok(timeout(IDLE_TIMEOUT, stream.send_message(message)).await??)
}
