//! Prometheus metrics of lifecycle rules.

use crate::metrics::register_default;
use coravel_client::ExpiryTarget;
use coravel_service::MetricsRegistry;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

pub(super) struct LifecycleMetrics {
    expirations: Family<[(&'static str, &'static str); 1], Counter>,
    pub scanned_entries: Counter,
    pub completed_scans: Counter,
    pub failed_scans: Counter,
    pub paused_buckets: Gauge,
}

impl LifecycleMetrics {
    pub fn new(registry: &MetricsRegistry) -> Self {
        Self {
            expirations: register_default(
                registry,
                "lifecycle_expirations",
                "Objects, versions, delete markers and uploads that rules have deleted",
            ),
            scanned_entries: register_default(
                registry,
                "lifecycle_scanned_entries",
                "Versions and uploads that were compared with rules",
            ),
            completed_scans: register_default(
                registry,
                "lifecycle_completed_scans",
                "Scans of a bucket that this gateway has completed",
            ),
            failed_scans: register_default(
                registry,
                "lifecycle_failed_scans",
                "Scans of a bucket that an error has interrupted",
            ),
            paused_buckets: register_default(
                registry,
                "lifecycle_paused_buckets",
                "Buckets whose rules must be stored again before they apply",
            ),
        }
    }

    pub fn count_expiry(&self, target: ExpiryTarget) {
        let kind = match target {
            ExpiryTarget::Current(_) => "current",
            ExpiryTarget::Noncurrent { .. } => "noncurrent",
            ExpiryTarget::OnlyMarker(_) => "delete_marker",
            ExpiryTarget::Upload(_) => "upload",
        };
        self.expirations.get_or_create(&[("kind", kind)]).inc();
    }
}
