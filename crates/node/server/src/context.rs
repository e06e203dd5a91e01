//! The state that the node's tasks share.

use crate::NodeConfig;
use crate::checkpoint::Checkpointer;
use crate::erasure_sweeps::ErasureSweeps;
use crate::error::MaintenanceError;
use crate::metrics::NodeMetrics;
use crate::planner::Planner;
use crate::reconciler::PendingRepair;
use crate::release::ReleaseFence;
use crate::requests::RevocationRelayTime;
use crate::restore_checks::{RestoreChecks, check_commit_history};
use crate::safety_record::SafetyRecord;
use crate::uncommitted::UncommittedSegments;
use crate::uploads::ActiveUploads;
use coravel_chain::{Chain, MapWaiter};
use coravel_protocol::head::has_catalog_lease;
use coravel_protocol::query::{GetPosition, GetVerdicts, Verdict};
use coravel_repair::Repairer;
use coravel_rpc::ClusterView;
use coravel_runtime::Priority;
use coravel_store::{DiskStatus, ProjectionStore};
use coravel_types::{DiskHealth, GroupId, MapVersion, NodeId, SegmentId};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

/// Limit on the entries of one catalog query.
pub const QUERY_BATCH_SIZE: usize = 512;

pub struct NodeContext {
    pub id: NodeId,
    pub config: NodeConfig,
    /// `config.host`, or the host name at the start.
    pub host: String,
    pub store: ProjectionStore,
    pub maintenance_store: ProjectionStore,
    pub view: ClusterView,
    pub map_waiter: MapWaiter,
    pub chain: Chain,
    pub repairer: Repairer,
    pub metrics: NodeMetrics,
    pub uploads: ActiveUploads,
    pub uncommitted: UncommittedSegments,
    pub erasure_sweeps: Mutex<ErasureSweeps>,
    pub checkpointer: Checkpointer,
    pub safety_record: SafetyRecord,
    pub restore_checks: RestoreChecks,
    /// Dead index entries that watermarks have passed. Each stays until its deletion has ended.
    pub pending_deletions: Mutex<VecDeque<SegmentId>>,
    pub revocation_relay_time: RevocationRelayTime,
    pub release_fence: ReleaseFence,
    pub offered_group_count: AtomicU32,
    pub offered_bytes: Mutex<Vec<(GroupId, u64)>>,
    /// Change it only through `update_planner`.
    pub planner: Mutex<Planner<PendingRepair>>,
    pub wakeups: Wakeups,
    /// Whether a write probe is overdue.
    pub is_disk_stalled: AtomicBool,
}

/// Each wakes one task.
#[derive(Default)]
pub struct Wakeups {
    pub listing: Notify,
    pub verdicts: Notify,
    pub deferral: Notify,
    pub verification: Notify,
    pub report: Notify,
    pub checkpoint: Notify,
    pub sweep: Notify,
    pub deletion: Notify,
}

impl NodeContext {
    /// Applies `update`, and wakes the tasks that the change concerns.
    pub fn update_planner<T>(&self, update: impl FnOnce(&mut Planner<PendingRepair>) -> T) -> T {
        let mut planner = self.planner.lock();
        let result = update(&mut planner);
        let signals = planner.take_signals();
        drop(planner);
        for (is_set, wakeup) in [
            (signals.needs_listing, &self.wakeups.listing),
            (signals.needs_verdicts, &self.wakeups.verdicts),
            (signals.needs_verification, &self.wakeups.verification),
            (signals.has_deferred, &self.wakeups.deferral),
            (signals.needs_report, &self.wakeups.report),
            (signals.needs_checkpoint, &self.wakeups.checkpoint),
        ] {
            if is_set {
                wakeup.notify_one();
            }
        }
        result
    }

    /// Waits for a map that includes every change before this call.
    pub async fn wait_for_current_map(&self) -> Result<(), MaintenanceError> {
        let current = self.view.get_catalog().run_query(GetPosition {}).await?;
        let map = self.view.wait_for_version(current.map_version).await;
        map.map(drop).map_err(|_| MaintenanceError::StaleMap)
    }

    pub fn get_disk_status(&self) -> DiskStatus {
        let mut status = self.store.get_status();
        if self.is_disk_stalled.load(Ordering::Relaxed) {
            status.health = DiskHealth::Failed;
        }
        status
    }

    /// Starts a task that ends when its handle is dropped.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        priority: Priority,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(
            self.view
                .get_endpoint()
                .get_executors()
                .spawn(priority, task),
        )
    }

    /// Returns each of `segments` with the catalog's linearizable verdict.
    pub async fn fetch_verdicts(
        &self,
        segments: &[SegmentId],
    ) -> Result<Vec<(SegmentId, Verdict)>, MaintenanceError> {
        let mut verdicts = Vec::with_capacity(segments.len());
        for batch in segments.chunks(QUERY_BATCH_SIZE) {
            let query = GetVerdicts {
                segments: batch.to_vec(),
            };
            let response = self.view.get_catalog().run_query(query).await?;
            let is_aligned = batch.iter().zip(&response).all(|pair| match pair {
                (segment, Verdict::Live(live)) => live.descriptor.id == *segment,
                _ => true,
            });
            if response.len() != batch.len() || !is_aligned {
                return Err(MaintenanceError::VerdictMismatch {
                    expected: batch.len(),
                    actual: response.len(),
                });
            }
            verdicts.extend(batch.iter().copied().zip(response));
        }
        Ok(verdicts)
    }

    /// Returns whether the catalog's current incarnation is known to have lost commits.
    pub fn is_catalog_rolled_back(&self) -> bool {
        let current = self.view.get_map().version;
        let rolled_back = self.safety_record.get_rolled_back_incarnation();
        rolled_back.is_some_and(|incarnation| {
            incarnation == current.incarnation || current == MapVersion::default()
        })
    }

    /// Returns whether the catalog has a lease, so that its commits can be settled.
    pub async fn has_catalog_lease(&self) -> Result<bool, MaintenanceError> {
        if self.view.get_map().version == MapVersion::default() {
            self.wait_for_current_map().await?;
        }
        Ok(has_catalog_lease(
            self.view.get_map().membership.feature_level,
        ))
    }

    /// Deletes projections, for a `reason` that I13 permits and that the caller has settled. Returns
    /// the number that existed.
    /// A group whose deletion fails is logged and skipped.
    pub async fn delete_projections(
        &self,
        mut segments: Vec<SegmentId>,
        reason: &'static str,
    ) -> Result<u64, MaintenanceError> {
        if segments.is_empty() {
            return Ok(0);
        }
        check_commit_history(self).await?;
        if self.is_catalog_rolled_back() {
            return Ok(0);
        }
        segments.sort_unstable();
        let mut total_count = 0;
        for batch in segments.chunk_by(|first, second| first.group == second.group) {
            match self
                .maintenance_store
                .delete_projections(batch.to_vec())
                .await
            {
                Ok(count) => {
                    self.metrics.count_deletions(reason, count);
                    total_count += count;
                }
                Err(error) => {
                    tracing::error!(group = %batch[0].group, %error, "cannot delete projections");
                    self.checkpointer.clear_sweep_mark(batch[0].group);
                }
            }
        }
        Ok(total_count)
    }
}
