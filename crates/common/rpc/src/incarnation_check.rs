//! Asks nodes whether a restore has superseded the catalog that this process uses. Old replicas
//! that reach no restored host cannot know that.

use crate::NodeClient;
use coravel_protocol::node::NodeRequest;
use coravel_transport::{PermanentRevocations, StreamOptions};
use coravel_types::{CatalogIncarnation, ClusterMap, FeatureLevel, NodeId, NodeState, Slot};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The result is permanent, so three operators that collude must not cause it.
const MIN_WITNESS_COUNT: usize = 4;
/// With the node that asks, four slots: two operators may be down, and no three confirm each other.
const MIN_PEER_DENIAL_COUNT: usize = 3;
/// While no node of a slot has answered, one more is asked at this interval.
const HEDGE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_NODES_PER_SLOT: usize = 8;
const MAX_PREVIOUS_OWNERS_PER_SLOT: usize = 2;

impl NodeClient {
    /// Gets the answer of one random node of each slot. If enough of them have left the incarnation
    /// of the map, this process never uses it again. Returns false if too few slots answer to
    /// decide that.
    pub async fn check_incarnation(&self, reply_timeout: Duration) -> bool {
        let map = self.get_view().get_map();
        if map.membership.feature_level < FeatureLevel::STRICT_RECOVERY || map.groups.is_empty() {
            return true;
        }
        let incarnation = map.version.incarnation;
        let endpoint = self.get_view().get_endpoint();
        let slots = Slot::ALL.map(|slot| (slot, choose_nodes(&map, slot, &mut rand::rng())));
        let mut replies = self.ask_slots(slots.into(), incarnation, reply_timeout);
        drop(map);
        let (mut witness_count, mut denial_count) = (0, 0);
        while witness_count < MIN_WITNESS_COUNT {
            match replies.next().await {
                Some(Some(true)) => witness_count += 1,
                Some(Some(false)) => denial_count += 1,
                Some(None) => {}
                None => return false,
            }
            if Slot::ALL.len() - denial_count < MIN_WITNESS_COUNT {
                return true;
            }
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
        true
    }

    /// Returns whether nodes of three slots other than that of `node` deny that the incarnation of the
    /// map is superseded. It asks the same nodes each time, which bounds the connections.
    pub async fn confirm_incarnation(&self, node: NodeId, reply_timeout: Duration) -> bool {
        let map = self.get_view().get_map();
        if map.membership.feature_level < FeatureLevel::STRICT_RECOVERY {
            return true;
        }
        let own_slot = map.get_grant(node.operator).map(|grant| grant.slot);
        let mut rng =
            StdRng::seed_from_u64(u64::from(node.operator.0) << 32 | u64::from(node.index));
        let slots = (Slot::ALL.into_iter().filter(|&slot| Some(slot) != own_slot))
            .map(|slot| (slot, choose_nodes(&map, slot, &mut rng)));
        let replies = self.ask_slots(
            Vec::from_iter(slots),
            map.version.incarnation,
            reply_timeout,
        );
        drop(map);
        let denials = replies.filter(|&reply| std::future::ready(reply == Some(false)));
        denials.take(MIN_PEER_DENIAL_COUNT).count().await == MIN_PEER_DENIAL_COUNT
    }

    /// For the nodes of each of `slots`, yields the first answer to whether `incarnation` is superseded.
    fn ask_slots(
        &self,
        slots: Vec<(Slot, Vec<NodeId>)>,
        incarnation: CatalogIncarnation,
        reply_timeout: Duration,
    ) -> FuturesUnordered<impl Future<Output = Option<bool>>> {
        let ask_slot = |(slot, nodes)| {
            let ask_node = move |node| async move {
                let (request, options) = (
                    NodeRequest::IsSuperseded(incarnation),
                    StreamOptions::default(),
                );
                self.call_node(node, slot, &request, options).await.ok()
            };
            fetch_first_answer(nodes, ask_node, reply_timeout)
        };
        slots.into_iter().map(ask_slot).collect()
    }
}

/// Returns `None` if none of `nodes` answers within `reply_timeout`.
async fn fetch_first_answer<N, F: Future<Output = Option<bool>>>(
    nodes: Vec<N>,
    ask_node: impl Fn(N) -> F,
    reply_timeout: Duration,
) -> Option<bool> {
    let calls = FuturesUnordered::new();
    for (index, node) in (0..).zip(nodes) {
        let call = ask_node(node);
        calls.push(async move {
            sleep(HEDGE_INTERVAL * index).await;
            call.await
        });
    }
    let mut answers = calls.filter_map(std::future::ready);
    timeout(reply_timeout, answers.next()).await.ok()?
}

fn choose_nodes(map: &ClusterMap, slot: Slot, rng: &mut impl Rng) -> Vec<NodeId> {
    let operator = map.membership.slot_operators[slot.to_index()];
    let nodes = (map.nodes.iter())
        .filter(|(id, record)| Some(id.operator) == operator && record.state == NodeState::In);
    let mut nodes = Vec::from_iter(nodes.map(|(&id, _)| id));
    // They serve reads while the owners are down.
    let previous_owners = (map.previous_owners.iter()).filter(|((_, other), _)| *other == slot);
    let mut previous_owners = BTreeSet::from_iter(previous_owners.flat_map(|it| it.1).copied());
    previous_owners.retain(|id| !nodes.contains(id));
    let mut previous_owners = Vec::from_iter(previous_owners);
    previous_owners.shuffle(rng);
    previous_owners.truncate(MAX_PREVIOUS_OWNERS_PER_SLOT);
    nodes.shuffle(rng);
    nodes.truncate(MAX_NODES_PER_SLOT - previous_owners.len());
    nodes.extend(previous_owners);
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{GroupId, OperatorId};
    use std::cell::Cell;

    #[test]
    fn previous_owners_of_the_slot_are_asked() {
        let mut map = ClusterMap::default();
        let nodes = [0, 1].map(|operator| NodeId {
            operator: OperatorId(operator),
            index: 0,
        });
        for group in 0..3 {
            for (slot, node) in Slot::ALL.into_iter().zip(nodes) {
                (map.previous_owners).insert((GroupId(group), slot), vec![node]);
            }
        }
        assert_eq!(
            choose_nodes(&map, Slot::ALL[1], &mut rand::rng()),
            [nodes[1]]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn next_node_is_asked_only_while_no_node_has_answered() {
        let (call_count, reply_timeout) = (&Cell::new(0), Duration::from_secs(1));
        let ask_node = |node| async move {
            call_count.set(call_count.get() + 1);
            match node {
                "unreachable" => std::future::pending().await,
                "failing" => None,
                _ => Some(true),
            }
        };
        let nodes = vec!["unreachable", "failing", "running", "running"];
        assert_eq!(
            fetch_first_answer(nodes, ask_node, reply_timeout).await,
            Some(true)
        );
        assert_eq!(call_count.get(), 3);
        let nodes = vec!["unreachable", "failing"];
        assert_eq!(
            fetch_first_answer(nodes, ask_node, reply_timeout).await,
            None
        );
    }
}
