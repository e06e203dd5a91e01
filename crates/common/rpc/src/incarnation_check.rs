//! Asks nodes whether a restore has superseded the catalog that this process uses. Old replicas
//! that reach no restored host cannot know that.

use crate::NodeClient;
use coravel_protocol::node::NodeRequest;
use coravel_transport::{PermanentRevocations, StreamOptions};
use coravel_types::{ClusterMap, FeatureLevel, NodeId, NodeState, Slot};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use std::time::Duration;
use tokio::time::timeout;

/// The result is permanent, so three operators that collude must not cause it.
const MIN_WITNESS_COUNT: usize = 4;
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

impl NodeClient {
    /// Asks one random node of each slot. If enough of them have left the incarnation of the map,
    /// this process never uses it again.
    pub async fn check_incarnation(&self) {
        let map = self.get_view().get_map();
        if map.membership.feature_level < FeatureLevel::STRICT_RECOVERY {
            return;
        }
        let incarnation = map.version.incarnation;
        let endpoint = self.get_view().get_endpoint();
        let request = &NodeRequest::IsSuperseded(incarnation);
        let ask_node = async |node, slot| {
            let call = self.call_node(node, slot, request, StreamOptions::default());
            matches!(timeout(REPLY_TIMEOUT, call).await, Ok(Ok(true)))
        };
        let mut replies: FuturesUnordered<_> = (Slot::ALL.into_iter())
            .filter_map(|slot| Some(ask_node(choose_node(&map, slot)?, slot)))
            .collect();
        drop(map);
        let mut witness_count = 0;
        while witness_count < MIN_WITNESS_COUNT {
            if witness_count + replies.len() < MIN_WITNESS_COUNT {
                return;
            }
            witness_count += usize::from(replies.next().await == Some(true));
        }
        if !(endpoint.get_superseded_incarnations()).contains(&incarnation) {
            tracing::error!(
                %incarnation,
                "nodes report that a restore has superseded the catalog's incarnation; check \
                 catalog_addresses and the route to the restored catalog"
            );
            endpoint.add_permanent_revocations(&PermanentRevocations {
                superseded_incarnations: [incarnation].into(),
                ..PermanentRevocations::default()
            });
        }
    }
}

fn choose_node(map: &ClusterMap, slot: Slot) -> Option<NodeId> {
    let operator = map.membership.slot_operators[slot.to_index()]?;
    let nodes = (map.nodes.iter())
        .filter(|(id, record)| id.operator == operator && record.state == NodeState::In);
    nodes.map(|(&id, _)| id).choose(&mut rand::rng())
}
