//! The state that the node's tasks share. It imports none of them.

mod releases;
mod uncommitted;

use crate::NodeConfig;
use crate::checkpoint::Checkpointer;
use crate::erasure_sweeps::ErasureSweeps;
use crate::error::MaintenanceError;
use crate::metrics::NodeMetrics;
use crate::pending_repair::PendingRepair;
use crate::planner::Planner;
use crate::safety_record::SafetyRecord;
use crate::uploads::ActiveUploads;
use coravel_chain::{Chain, MapWaiter};
use coravel_protocol::query::{GetPosition, GetVerdicts, Verdict};
use coravel_repair::Repairer;
use coravel_rpc::ClusterView;
use coravel_runtime::Priority;
use coravel_store::{DiskStatus, ProjectionStore};
use coravel_types::{DiskHealth, MapVersion, NodeId, SegmentId};
use parking_lot::Mutex;
use releases::{GroupOffers, ReleaseFence};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use uncommitted::UncommittedSegments;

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
    /// Dead index entries that watermarks have passed. Each stays until its deletion has ended.
    pub pending_deletions: Mutex<VecDeque<SegmentId>>,
    pub revocation_relay_time: RevocationRelayTime,
    pub release_fence: ReleaseFence,
    pub offers: Mutex<GroupOffers>,
    /// Change it only through `update_planner`.
    pub planner: Mutex<Planner<PendingRepair>>,
    pub wakeups: Wakeups,
    /// Whether a write probe is overdue.
    pub is_disk_stalled: AtomicBool,
}

/// When the node created the newest nonce that a relayed list has contained.
#[derive(Default)]
pub struct RevocationRelayTime(pub Mutex<Option<Instant>>);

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
    /// Writes the safety record and then the checkpoint, if they have changed.
    pub async fn write_checkpoint(&self) {
        self.safety_record.write_changes().await;
        let has_pending_deletions = || !self.pending_deletions.lock().is_empty();
        self.checkpointer
            .write_state(&self.store, has_pending_deletions)
            .await;
    }

    /// Applies `update`, and wakes the tasks that the change concerns.
    pub fn update_planner<T>(&self, update: impl FnOnce(&mut Planner<PendingRepair>) -> T) -> T {
        let mut planner = self.planner.lock();
        let result = update(&mut planner);
        let actions = planner.take_pending_actions();
        drop(planner);
        for (is_set, wakeup) in [
            (actions.needs_listing, &self.wakeups.listing),
            (actions.needs_verdicts, &self.wakeups.verdicts),
            (actions.needs_verification, &self.wakeups.verification),
            (actions.has_deferred, &self.wakeups.deferral),
            (actions.needs_report, &self.wakeups.report),
            (actions.needs_checkpoint, &self.wakeups.checkpoint),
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
}
