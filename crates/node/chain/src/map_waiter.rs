//! Waits for the map version that a request names, before the request can be authorized.

use coravel_protocol::node::NodeFailure;
use coravel_rpc::ClusterView;
use coravel_transport::FairQuota;
use coravel_types::{ClusterMap, Identity, MapVersion};
use std::sync::Arc;

const MAX_WAITING_COUNT: usize = 2048;

pub struct MapWaiter {
    view: ClusterView,
    waits: FairQuota,
}

impl MapWaiter {
    pub fn new(view: ClusterView) -> Self {
        let waits = FairQuota::new(MAX_WAITING_COUNT);
        Self { view, waits }
    }

    /// Returns a map that includes `version`. Only a caller that has to wait uses its quota.
    pub async fn wait_for_map(
        &self,
        caller: Identity,
        version: MapVersion,
    ) -> Result<Arc<ClusterMap>, NodeFailure> {
        let map = self.view.get_map();
        if map.version.includes_version(version) {
            return Ok(map);
        }
        drop(map);
        let _permit = self.waits.try_acquire(caller, 1).ok_or(NodeFailure::Busy)?;
        self.view
            .wait_for_version(version)
            .await
            .map_err(|error| NodeFailure::Unavailable {
                reason: error.to_string(),
            })
    }
}
