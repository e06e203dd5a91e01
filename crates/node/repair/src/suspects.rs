//! The target's expiring observations of other nodes.

use crate::selection::Rank;
use coravel_protocol::node::NodeRequest;
use coravel_rpc::{NodeClient, NodeError};
use coravel_runtime::Priority;
use coravel_transport::StreamOptions;
use coravel_types::{DiskIncarnation, NodeId};
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// After this long an unreachable node is forgotten, and the next attempt that needs it finds out.
const MAX_PROBE_DURATION: Duration = Duration::from_secs(60);

pub(crate) struct Suspects {
    nodes: NodeClient,
    probe_options: StreamOptions,
    state: Mutex<SuspectState>,
    /// When an unreachable node last answered.
    last_recovery: watch::Sender<Option<Instant>>,
    /// Notified when a node becomes unusable.
    exclusions: watch::Sender<()>,
}

#[derive(Default)]
struct SuspectState {
    /// Each has one probing task.
    unreachable: HashSet<NodeId>,
    avoided_until: HashMap<NodeId, Instant>,
}

impl Suspects {
    pub fn new(nodes: NodeClient, silence_timeout: Duration) -> Self {
        Self {
            nodes,
            probe_options: StreamOptions {
                silence_timeout,
                ..StreamOptions::default()
            },
            state: Mutex::default(),
            last_recovery: watch::Sender::new(None),
            exclusions: watch::Sender::new(()),
        }
    }

    pub fn rank_node(&self, node: NodeId) -> Rank {
        let state = self.state.lock();
        if state.unreachable.contains(&node) {
            Rank::Unusable
        } else if state
            .avoided_until
            .get(&node)
            .is_some_and(|until| *until > Instant::now())
        {
            Rank::Avoided
        } else {
            Rank::Healthy
        }
    }

    pub fn subscribe_recoveries(&self) -> watch::Receiver<Option<Instant>> {
        self.last_recovery.subscribe()
    }

    pub fn subscribe_exclusions(&self) -> watch::Receiver<()> {
        self.exclusions.subscribe()
    }

    /// Makes `node` a last resort for `duration`.
    pub fn avoid_node(&self, node: NodeId, duration: Duration) {
        let until = Instant::now() + duration;
        let mut state = self.state.lock();
        let entry = state.avoided_until.entry(node).or_insert(until);
        *entry = until.max(*entry);
    }

    /// Excludes `node` until it answers a probe.
    pub fn mark_unreachable(self: &Arc<Self>, node: NodeId) {
        if !self.state.lock().unreachable.insert(node) {
            return;
        }
        tracing::info!(%node, "repair helper is unreachable");
        self.exclusions.send_replace(());
        let suspects = self.clone();
        let executors = self.nodes.get_view().get_endpoint().get_executors();
        executors.spawn(Priority::Foreground, async move {
            let has_answered = timeout(MAX_PROBE_DURATION, suspects.probe_node(node))
                .await
                .is_ok();
            suspects.state.lock().unreachable.remove(&node);
            if has_answered {
                suspects.last_recovery.send_replace(Some(Instant::now()));
            }
        });
    }

    /// Returns when `node` answers. A node with a full disk answers with a failure and can help.
    async fn probe_node(&self, node: NodeId) {
        loop {
            let Ok(slot) = self.nodes.get_view().get_certified_slot(node.operator) else {
                return;
            };
            let probe = self
                .nodes
                .call_node(node, slot, &NodeRequest::Probe, self.probe_options);
            if let Ok(DiskIncarnation(_)) | Err(NodeError::Failed(_)) = probe.await {
                return;
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}
