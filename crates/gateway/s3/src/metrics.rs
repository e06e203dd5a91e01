//! Prometheus metrics of the S3 endpoint.

use crate::audit::AuditRecord;
use coravel_client::Keyring;
use coravel_service::MetricsRegistry;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use std::borrow::Cow;
use std::time::Duration;

type Labels<const COUNT: usize> = [(&'static str, Cow<'static, str>); COUNT];

pub(crate) struct GatewayMetrics {
    requests: Family<Labels<2>, Counter>,
    durations: Family<Labels<1>, Histogram, fn() -> Histogram>,
    received_bytes: Counter,
    sent_bytes: Counter,
    pub aborted_responses: Counter,
    pub unaudited_refusals: Counter,
    pub refused_connections: Counter,
    pub connections: Gauge,
    pub active_requests: Gauge,
}

pub(crate) fn register_default<M: prometheus_client::registry::Metric + Default + Clone>(
    registry: &MetricsRegistry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

impl GatewayMetrics {
    pub fn new(registry: &MetricsRegistry) -> Self {
        let create_histogram: fn() -> Histogram =
            || Histogram::new(exponential_buckets(0.000_781_25, 2.0, 17));
        let durations = Family::new_with_constructor(create_histogram);
        registry.register(
            "s3_request_duration_seconds",
            "Time from a request's header to the last byte of its response",
            durations.clone(),
        );
        Self {
            durations,
            requests: register_default(registry, "s3_requests", "Requests by operation and status"),
            received_bytes: register_default(registry, "s3_received_bytes", "Request body bytes"),
            sent_bytes: register_default(registry, "s3_sent_bytes", "Response body bytes"),
            aborted_responses: register_default(
                registry,
                "s3_aborted_responses",
                "Reads that failed after their status line",
            ),
            unaudited_refusals: register_default(
                registry,
                "s3_unaudited_refusals",
                "Requests refused because the audit log could not take their record",
            ),
            refused_connections: register_default(
                registry,
                "s3_refused_connections",
                "Connections closed because of limits.max_connection_count",
            ),
            connections: register_default(registry, "s3_connections", "Open connections"),
            active_requests: register_default(registry, "s3_active_requests", "Requests in flight"),
        }
    }

    pub fn observe_request(&self, record: &AuditRecord, duration: Duration) {
        let operation = (
            "operation",
            record.operation.clone().unwrap_or("none".into()),
        );
        let status = record
            .status
            .map_or("none".into(), |status| status.to_string().into());
        let labels = [operation.clone(), ("status", status)];
        self.requests.get_or_create(&labels).inc();
        let seconds = duration.as_secs_f64();
        self.durations.get_or_create(&[operation]).observe(seconds);
        self.received_bytes.inc_by(record.received_bytes);
        self.sent_bytes.inc_by(record.sent_bytes);
    }
}

/// Shows whether a key has reached every gateway.
#[derive(Default)]
pub(crate) struct KeyringMetrics {
    key_count: Gauge,
    sealing_key_id: Gauge,
}

impl KeyringMetrics {
    pub fn register_metrics(registry: &MetricsRegistry) -> Self {
        let metrics = Self::default();
        let (count, id) = (metrics.key_count.clone(), metrics.sealing_key_id.clone());
        registry.register("keyring_keys", "Loaded keys, pending ones included", count);
        registry.register("keyring_sealing_key_id", "The key that seals new data", id);
        metrics
    }

    pub fn record_keyring(&self, keyring: &Keyring) {
        self.key_count.set(keyring.list_keys().len() as i64);
        self.sealing_key_id
            .set(keyring.get_sealing_key_id().0.into());
    }
}
