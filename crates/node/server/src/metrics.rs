//! The node's Prometheus metrics.

use coravel_protocol::node::NodeFailure;
use coravel_protocol::status::RepairProgress;
use coravel_service::MetricsRegistry;
use coravel_store::DiskStatus;
use coravel_types::DiskHealth;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

type Labels<const COUNT: usize> = [(&'static str, &'static str); COUNT];

#[derive(Default)]
pub struct NodeMetrics {
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
    pub scrubbed_bytes: Counter,
    pub scrub_passes: Counter,
    pub swept_projections: Counter,
    pub sweep_passes: Counter,
    pub listed_segments: Counter,
    pub catalog_rolled_back: Gauge,
    requests: Family<Labels<2>, Counter>,
    deleted_projections: Family<Labels<1>, Counter>,
    io_errors: Counter,
    corruptions: Counter,
    used_bytes: Gauge,
    free_bytes: Gauge,
    disk_full: Gauge,
    disk_failed: Gauge,
    pending_count: Gauge,
    pending_bytes: Gauge,
    unrecoverable_count: Gauge,
}

impl NodeMetrics {
    #[rustfmt::skip]
    pub fn register_metrics(registry: &MetricsRegistry) -> Self {
        let metrics = Self::default();
        for (name, help, counter) in [
            ("node_received_bytes", "Projection bytes received in uploads", &metrics.received_bytes),
            ("node_sent_bytes", "Projection bytes sent to readers", &metrics.sent_bytes),
            ("node_scrubbed_bytes", "Projection bytes verified by scrubs", &metrics.scrubbed_bytes),
            ("node_scrub_passes", "Finished scrubs", &metrics.scrub_passes),
            ("node_swept_projections", "Projections that orphan sweeps asked the catalog about", &metrics.swept_projections),
            ("node_sweep_passes", "Finished orphan sweeps", &metrics.sweep_passes),
            ("node_listed_segments", "Live index entries compared with the disk", &metrics.listed_segments),
            ("node_io_errors", "Failed disk operations", &metrics.io_errors),
            ("node_corruptions", "Reads that found a corrupt projection", &metrics.corruptions),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("node_disk_used_bytes", "Size of the stored projections", &metrics.used_bytes),
            ("node_disk_free_bytes", "Space for new projections", &metrics.free_bytes),
            ("node_disk_full", "1 if the disk is full", &metrics.disk_full),
            ("node_disk_failed", "1 if the disk has failed", &metrics.disk_failed),
            ("node_catalog_rolled_back", "1 if the catalog has lost commits", &metrics.catalog_rolled_back),
            ("repair_pending_segments", "Projections to restore", &metrics.pending_count),
            ("repair_pending_bytes", "Size of the projections to restore", &metrics.pending_bytes),
            ("repair_unrecoverable_segments", "Segments without four helpers", &metrics.unrecoverable_count),
        ] {
            registry.register(name, help, gauge.clone());
        }
        registry.register("node_requests", "Requests by kind and outcome", metrics.requests.clone());
        registry.register("node_deleted_projections", "Deletions by reason", metrics.deleted_projections.clone());
        metrics
    }

    pub fn count_request(&self, kind: &'static str, outcome: &'static str) {
        let labels = [("kind", kind), ("outcome", outcome)];
        self.requests.get_or_create(&labels).inc();
    }

    pub fn count_deletions(&self, reason: &'static str, count: u64) {
        let labels = [("reason", reason)];
        self.deleted_projections
            .get_or_create(&labels)
            .inc_by(count);
    }

    /// For one caller at a time.
    pub fn set_disk_status(&self, status: DiskStatus) {
        self.used_bytes.set(status.used_bytes as i64);
        self.free_bytes.set(status.free_bytes as i64);
        self.disk_full
            .set((status.health == DiskHealth::Full).into());
        self.disk_failed
            .set((status.health == DiskHealth::Failed).into());
        self.io_errors
            .inc_by(status.io_error_count - self.io_errors.get());
        self.corruptions
            .inc_by(status.corruption_count - self.corruptions.get());
    }

    pub fn set_repair_progress(&self, progress: RepairProgress) {
        self.pending_count.set(progress.pending_count as i64);
        self.pending_bytes.set(progress.pending_bytes as i64);
        self.unrecoverable_count
            .set(progress.unrecoverable_count as i64);
    }
}

/// Returns the `outcome` label of a failed request.
pub fn get_failure_label(failure: &NodeFailure) -> &'static str {
    match failure {
        NodeFailure::PermissionDenied { .. } => "permission_denied",
        NodeFailure::InvalidRequest { .. } => "invalid_request",
        NodeFailure::NotFound => "not_found",
        NodeFailure::Corrupt => "corrupt",
        NodeFailure::Busy => "busy",
        NodeFailure::DiskFull => "disk_full",
        NodeFailure::Unavailable { .. } | NodeFailure::Upstream { .. } => "unavailable",
    }
}
