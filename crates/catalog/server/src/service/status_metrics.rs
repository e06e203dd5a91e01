//! The cluster's status as Prometheus metrics. Only a leader that a quorum confirms exports them.

use super::status::compute_status;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::{ClusterStatus, OperatorStatus};
use coravel_service::MetricsRegistry;
use coravel_types::SLOT_COUNT;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use std::{fmt, sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// A name, its help text and the function that reads its value.
type GaugeDefinition<T> = (&'static str, &'static str, fn(&T) -> u64);

#[rustfmt::skip]
const CLUSTER_GAUGES: &[GaugeDefinition<ClusterStatus>] = &[
    ("writable", "1 if five operators accept writes", |status| status.writable.into()),
    ("readable", "1 if every live segment has four reachable projections", |status| status.readable.into()),
    ("unreadable_segments", "Live segments that are known not to be readable", |status| status.unreadable_segment_count),
    ("unverified_segments", "Live segments that may or may not be readable", |status| status.unverified_segment_count),
    ("redundancy_lag_seconds", "Age of the oldest commit that is not on all six owners", |status| status.redundancy_lag_seconds.ceil() as u64),
    ("full_redundancy", "1 if every live segment is on all six owners", |status| status.full_redundancy.into()),
    ("feature_level", "The feature level in force", |status| status.processes.feature_level.0.into()),
    ("available_feature_level", "The highest level that every process supports", |status| status.processes.available_feature_level.0.into()),
    ("process_problems", "Problems that processes report, and expired certificates", |status| status.processes.problem_count.into()),
    ("objects", "Current objects", |status| status.object_count),
    ("segments", "Live segments", |status| status.segment_count),
    ("repair_pending_segments", "Projections to restore", |status| status.repair.pending_count),
    ("repair_pending_bytes", "Size of the projections to restore", |status| status.repair.pending_bytes),
    ("repair_bytes_per_second", "The rate of repair", |status| status.repair.bytes_per_second),
    ("repair_unrecoverable_segments", "Segments without four reachable projections", |status| status.repair.unrecoverable_count),
    ("repair_blocking_nodes", "Nodes with a full disk and pending projections", |status| status.repair_blocking_nodes.len() as u64),
    ("unreachable_slots", "Slots whose operator has no node up", count_unreachable_slots),
    ("usable_standbys", "Operators without a slot whose working disks can hold one", count_usable_standbys),
    ("catalog_voters_up", "Voting catalog replicas that answer the leader", count_voters_up),
];

#[rustfmt::skip]
const OPERATOR_GAUGES: &[GaugeDefinition<OperatorStatus>] = &[
    ("operator_nodes", "Registered nodes", |operator| operator.node_count.into()),
    ("operator_nodes_up", "Nodes that report to the leader", |operator| operator.up_node_count.into()),
    ("operator_rebuilding", "1 during the operator's rebuild", |operator| operator.rebuilding.into()),
    ("operator_audit_failures", "Projections that gateways found absent or wrong", |operator| operator.audit_failure_count),
];

pub async fn export_status(
    replica: Arc<Replica>,
    registry: MetricsRegistry,
) -> Result<(), ReplicaError> {
    let (sender, receiver) = watch::channel(None);
    registry.register_collector(StatusCollector(receiver));
    loop {
        let result = timeout(STATUS_TIMEOUT, compute_status(&replica, StatusScope::Trust)).await;
        sender.send_replace(result.ok().and_then(Result::ok));
        sleep(REFRESH_INTERVAL).await;
    }
}

fn list_slot_holders(status: &ClusterStatus) -> impl Iterator<Item = &OperatorStatus> {
    status
        .operators
        .iter()
        .filter(|operator| operator.holds_slot())
}

fn count_unreachable_slots(status: &ClusterStatus) -> u64 {
    let reachable_count = list_slot_holders(status)
        .filter(|operator| operator.reachable)
        .count();
    SLOT_COUNT.saturating_sub(reachable_count) as u64
}

fn count_usable_standbys(status: &ClusterStatus) -> u64 {
    let operators = status.operators.iter();
    operators
        .filter(|operator| operator.is_usable_standby)
        .count() as u64
}

fn count_voters_up(status: &ClusterStatus) -> u64 {
    let replicas = status.catalog.replicas.iter();
    replicas
        .filter(|replica| replica.is_voter && replica.is_up)
        .count() as u64
}

#[derive(Debug)]
struct StatusCollector(watch::Receiver<Option<ClusterStatus>>);

impl Collector for StatusCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(status) = &*self.0.borrow() else {
            return Ok(());
        };
        for (name, help, get_value) in CLUSTER_GAUGES {
            let name = format!("coravel_cluster_{name}");
            let mut gauge = encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?;
            gauge.encode_gauge(&(get_value(status) as f64))?;
        }
        let name = "coravel_cluster_segments_by_reachable_projections";
        let help = "Live segments that are known to have this many reachable projections";
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (projections, &count) in status.segments_by_reachable_projections.iter().enumerate() {
            let labels = [("projections", projections.to_string())];
            family
                .encode_family(&labels)?
                .encode_gauge(&(count as f64))?;
        }
        let name = "coravel_cluster_operator_lost_seconds";
        let help = "Time since the operator's last report, or 0 while it has a node up";
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for operator in list_slot_holders(status) {
            let loss = status
                .list_lost_operators()
                .find(|(lost, _)| lost.id == operator.id);
            let seconds = loss.map_or(0, |(_, seconds)| seconds);
            let standby = operator.suggested_standby.as_deref().unwrap_or_default();
            let labels = [("operator", operator.name.as_str()), ("standby", standby)]
                .map(|(label, name)| (label, name.escape_default().to_string()));
            family
                .encode_family(&labels)?
                .encode_gauge(&(seconds as f64))?;
        }
        for (name, help, get_value) in OPERATOR_GAUGES {
            let name = format!("coravel_cluster_{name}");
            let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?;
            for operator in list_slot_holders(status) {
                // The encoder does not escape label values.
                let labels = [("operator", operator.name.escape_default().to_string())];
                family
                    .encode_family(&labels)?
                    .encode_gauge(&(get_value(operator) as f64))?;
            }
        }
        Ok(())
    }
}
