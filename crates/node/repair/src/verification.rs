//! Asks the sources of a repair with the wrong digest to verify their own projections.
//!
//! The target cannot tell which of them is wrong. A source that finds its own damage reports the
//! projection as missing, and restores it if it can.

use coravel_protocol::node::NodeRequest;
use coravel_rpc::{NodeClient, NodeError};
use coravel_transport::StreamOptions;
use coravel_types::{NodeId, SegmentId, WorkClass};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// Further requests are dropped. The segment's next attempt repeats them.
const MAX_SEGMENT_COUNT_PER_NODE: usize = 4096;
/// The mismatches of a segment's helper subsets within this time share one request per node.
const BATCH_DELAY: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct VerificationQueue {
    segments: Mutex<BTreeMap<NodeId, BTreeSet<SegmentId>>>,
    wakeup: Notify,
}

impl VerificationQueue {
    pub fn add_request(&self, node: NodeId, segment: SegmentId) {
        let mut segments = self.segments.lock();
        let segments = segments.entry(node).or_default();
        if segments.len() < MAX_SEGMENT_COUNT_PER_NODE {
            segments.insert(segment);
        }
        self.wakeup.notify_one();
    }

    /// Never returns.
    pub async fn send_requests(&self, client: &NodeClient) {
        loop {
            self.wakeup.notified().await;
            sleep(BATCH_DELAY).await;
            let batches = std::mem::take(&mut *self.segments.lock()).into_iter();
            join_all(batches.map(|(node, segments)| send_batch(client, node, segments))).await;
        }
    }
}

/// Stops at the first request that `node` does not answer.
async fn send_batch(client: &NodeClient, node: NodeId, segments: BTreeSet<SegmentId>) {
    let Ok(slot) = client.get_view().get_certified_slot(node.operator) else {
        return;
    };
    let options = StreamOptions {
        class: WorkClass::Maintenance,
        ..StreamOptions::default()
    };
    for segment in segments {
        let request = NodeRequest::VerifyProjection { segment };
        match timeout(
            REQUEST_TIMEOUT,
            client.call_node(node, slot, &request, options),
        )
        .await
        {
            Ok(Ok(()) | Err(NodeError::Failed(_))) => {}
            Ok(Err(_)) | Err(_) => return,
        }
    }
}
