//! Passes the reports of nodes and gateways to the leader's monitor.

use super::commit::run_internal_commands;
use super::leadership::{Leadership, confirm_leadership, get_leadership};
use super::reply::send_reply;
use crate::error::RequestError;
use crate::replica::Replica;
use coravel_catalog_controller::{Monitor, ReportStreamId};
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::status::{FaultReport, NodeReport};
use coravel_transport::Stream;
use coravel_types::{GatewayId, NodeId, OperatorId, SegmentId};
use std::time::Instant;
use tokio::time::timeout;

pub async fn serve_reports(
    replica: &Replica,
    stream: &mut Stream,
    node: NodeId,
) -> Result<(), RequestError> {
    let leadership = get_leadership(replica)?;
    // A deposed leader that does not know it yet must not keep the node's reports.
    confirm_leadership(replica, &leadership).await?;
    send_reply(stream, ()).await?;
    let stream_id = leadership
        .monitor
        .lock()
        .await
        .handle_stream_opened(node, Instant::now());
    let result = tokio::select! {
        result = receive_reports(replica, &leadership, stream, node, stream_id) => result,
        () = leadership.ended.cancelled() => Ok(()),
        () = replica.health.connected.wait_for_value(false) => Ok(()),
    };
    leadership
        .monitor
        .lock()
        .await
        .handle_stream_closed(node, stream_id, Instant::now());
    leadership.node_change.notify_one();
    result
}

async fn receive_reports(
    replica: &Replica,
    leadership: &Leadership,
    stream: &mut Stream,
    node: NodeId,
    stream_id: ReportStreamId,
) -> Result<(), RequestError> {
    let mut disk_health = None;
    loop {
        let report: NodeReport = timeout(
            replica.config.monitor.report_timeout,
            stream.receive_message(),
        )
        .await??;
        let has_changed = disk_health.replace(report.disk_health) != Some(report.disk_health);
        let mut monitor = leadership.monitor.lock().await;
        if !monitor.is_current_stream(node, stream_id) {
            return Ok(());
        }
        monitor.handle_report(&replica.state, node, stream_id, report, Instant::now());
        if has_changed {
            leadership.node_change.notify_one();
        }
    }
}

pub async fn record_cut_off_operator(
    replica: &Replica,
    operator: OperatorId,
) -> Result<(), CatalogFailure> {
    let leadership = get_leadership(replica)?;
    if leadership
        .monitor
        .lock()
        .await
        .handle_cut_off_report(operator, Instant::now())
    {
        replica.reachability.request_handover();
    }
    Ok(())
}

/// Returns once the finding survives an election.
pub async fn record_fault(
    replica: &Replica,
    gateway: GatewayId,
    report: FaultReport,
) -> Result<(), CatalogFailure> {
    let leadership = get_leadership(replica)?;
    let record = leadership.run_on_monitor(replica, move |monitor, state| {
        if let Err(refusal) = monitor.handle_fault_report(state, gateway, report)? {
            tracing::debug!(%gateway, %refusal, "a fault report was refused");
        }
        monitor.build_findings_update(state)
    });
    if let Some(update) = record.await? {
        // The state machine never refuses this command.
        drop(run_internal_commands(replica, leadership.clock, vec![update]).await?);
    }
    Ok(())
}

pub async fn list_findings(
    replica: &Replica,
    gateway: GatewayId,
) -> Result<Vec<(NodeId, SegmentId)>, CatalogFailure> {
    let list = move |monitor: &mut Monitor, _: &_| Ok(monitor.list_findings(gateway.hospital));
    get_leadership(replica)?.run_on_monitor(replica, list).await
}
