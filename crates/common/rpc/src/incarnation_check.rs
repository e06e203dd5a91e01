//! Asks nodes whether a restore has superseded the catalog that this process uses. Old replicas
//! that reach no restored host cannot know that. Only feature level 6 needs this module: from level
//! 7 on, such replicas have no lease.

use crate::NodeClient;
use coravel_protocol::head::has_catalog_lease;
use coravel_protocol::node::NodeRequest;
use coravel_transport::{PermanentRevocations, StreamOptions};
use coravel_types::{
    CatalogIncarnation, ClusterMap, Identity, NodeId, NodeState, OperatorId, Slot,
};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// The result is permanent, so three operators that collude must not cause it.
const MIN_WITNESS_COUNT: usize = 4;
/// With the node that asks, four slots: two operators may be down, and no three confirm each other.
const MIN_PEER_DENIAL_COUNT: usize = 3;
/// While no node of a slot has answered, one more is asked at this interval.
const HEDGE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_NODES_PER_SLOT: usize = 8;
const MAX_PREVIOUS_OWNERS_PER_SLOT: usize = 2;
/// A report cannot be verified, so one operator alone stops deletions only this long (I17).
const SINGLE_VETO_DURATION: Duration = Duration::from_hours(7 * 24);
/// Reconciliation waits for a check. So only one check in this time waits for a slow slot for longer
/// than `SHORT_REPLY_TIMEOUT` after enough others have denied a restore.
const LONG_CHECK_INTERVAL: Duration = Duration::from_secs(120);
const SHORT_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// The reports of other nodes that a node's catalog incarnation is superseded.
#[derive(Default)]
pub struct RestoreReports {
    incarnation: CatalogIncarnation,
    /// For each operator, the last node that has reported, until that node denies it.
    witnesses: BTreeMap<OperatorId, NodeId>,
    first_report_times: BTreeMap<OperatorId, Instant>,
    last_long_check_time: Option<Instant>,
}

impl RestoreReports {
    pub fn list_witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.witnesses.values().copied()
    }

    fn remove_obsolete_reports(&mut self, map: &ClusterMap) {
        let incarnation = map.version.incarnation;
        if self.incarnation != incarnation {
            *self = Self {
                incarnation,
                ..Self::default()
            };
        }
        self.witnesses.retain(|&operator, &mut node| {
            map.membership.slot_operators.contains(&Some(operator))
                && !map.is_revoked(Identity::Node(node))
        });
    }

    fn has_veto(&self) -> bool {
        let is_recent =
            |operator| self.first_report_times[operator].elapsed() < SINGLE_VETO_DURATION;
        self.witnesses.len() > 1 || self.witnesses.keys().any(is_recent)
    }

    /// Takes the result of `NodeClient::query_slots`, and returns whether it confirms the incarnation.
    async fn collect_replies(
        &mut self,
        mut replies: FuturesUnordered<impl Future<Output = Option<(NodeId, bool)>>>,
    ) -> bool {
        let is_short = self
            .last_long_check_time
            .is_some_and(|check_time| check_time.elapsed() < LONG_CHECK_INTERVAL);
        let (mut denial_count, mut deadline) = (0, None);
        while let Some(reply) = match deadline.filter(|_| is_short) {
            Some(deadline) => timeout_at(deadline, replies.next()).await.ok().flatten(),
            None => replies.next().await,
        } {
            match reply {
                Some((node, true)) => {
                    self.witnesses.insert(node.operator, node);
                    self.first_report_times
                        .entry(node.operator)
                        .or_insert_with(Instant::now);
                }
                Some((node, false)) => {
                    self.witnesses.retain(|_, witness| *witness != node);
                    denial_count += 1;
                    if denial_count == MIN_PEER_DENIAL_COUNT {
                        deadline = Some(Instant::now() + SHORT_REPLY_TIMEOUT);
                    }
                }
                None => {}
            }
        }
        if !is_short && deadline.is_some_and(|deadline| deadline < Instant::now()) {
            self.last_long_check_time = Some(Instant::now());
        }
        denial_count >= MIN_PEER_DENIAL_COUNT && !self.has_veto()
    }
}

impl NodeClient {
    /// Gets the answer of one random node of each slot. If enough of them have left the incarnation
    /// of the map, this process never uses it again. Returns false if too few slots answer to
    /// decide that.
    pub async fn check_incarnation(&self, reply_timeout: Duration) -> bool {
        let map = self.get_view().get_map();
        if has_catalog_lease(map.membership.feature_level) || map.groups.is_empty() {
            return true;
        }
        let incarnation = map.version.incarnation;
        let endpoint = self.get_view().get_endpoint();
        let slots = Slot::ALL.map(|slot| (slot, choose_nodes(&map, slot, &mut rand::rng())));
        let mut replies = self.query_slots(slots.into(), incarnation, reply_timeout);
        drop(map);
        let (mut witness_count, mut denial_count) = (0, 0);
        while witness_count < MIN_WITNESS_COUNT {
            match replies.next().await {
                Some(Some((_, true))) => witness_count += 1,
                Some(Some((_, false))) => denial_count += 1,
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
    /// map is superseded, and `reports` has no veto. It asks the same nodes each time, which bounds
    /// the connections.
    pub async fn confirm_incarnation(
        &self,
        node: NodeId,
        reply_timeout: Duration,
        reports: &mut RestoreReports,
    ) -> bool {
        let map = self.get_view().get_map();
        reports.remove_obsolete_reports(&map);
        let get_slot = |node: NodeId| map.get_grant(node.operator).map(|grant| grant.slot);
        let mut rng =
            StdRng::seed_from_u64(u64::from(node.operator.0) << 32 | u64::from(node.index));
        let slots = Slot::ALL
            .into_iter()
            .filter(|&slot| Some(slot) != get_slot(node))
            .map(|slot| {
                let witnesses = reports
                    .list_witnesses()
                    .filter(|&witness| get_slot(witness) == Some(slot));
                (
                    slot,
                    witnesses
                        .chain(choose_nodes(&map, slot, &mut rng))
                        .collect(),
                )
            });
        let replies = self.query_slots(
            Vec::from_iter(slots),
            map.version.incarnation,
            reply_timeout,
        );
        drop(map);
        reports.collect_replies(replies).await
    }

    /// For the nodes of each of `slots`, yields the first answer to whether `incarnation` is superseded.
    fn query_slots(
        &self,
        slots: Vec<(Slot, Vec<NodeId>)>,
        incarnation: CatalogIncarnation,
        reply_timeout: Duration,
    ) -> FuturesUnordered<impl Future<Output = Option<(NodeId, bool)>>> {
        let ask_slot = |(slot, nodes)| {
            let ask_node = move |node| async move {
                let (request, options) = (
                    NodeRequest::IsSuperseded(incarnation),
                    StreamOptions::default(),
                );
                let reply = self.call_node(node, slot, &request, options).await;
                Some((node, reply.ok()?))
            };
            fetch_first_answer(nodes, ask_node, reply_timeout)
        };
        slots.into_iter().map(ask_slot).collect()
    }
}

/// Returns `None` if none of `nodes` answers within `reply_timeout`.
async fn fetch_first_answer<N, T, F: Future<Output = Option<T>>>(
    nodes: Vec<N>,
    ask_node: impl Fn(N) -> F,
    reply_timeout: Duration,
) -> Option<T> {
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
    let nodes = map
        .nodes
        .iter()
        .filter(|(id, record)| Some(id.operator) == operator && record.state == NodeState::In);
    let mut nodes = Vec::from_iter(nodes.map(|(&id, _)| id));
    // They serve reads while the owners are down.
    let previous_owners = map
        .previous_owners
        .iter()
        .filter(|((_, other), _)| *other == slot);
    let mut previous_owners =
        BTreeSet::from_iter(previous_owners.flat_map(|entry| entry.1).copied());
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
    use coravel_types::GroupId;
    use std::cell::Cell;

    const SLOW_REPLY_DELAY: Duration = Duration::from_secs(5);

    /// Three operators deny a restore at once, and two give `answers` after `delay`.
    async fn run_check(
        reports: &mut RestoreReports,
        answers: [Option<bool>; 2],
        delay: Duration,
    ) -> bool {
        let answers = answers.map(|answer| (answer, delay)).into_iter();
        let answers = answers.chain([(Some(false), Duration::ZERO); 3]);
        let replies = (0..).zip(answers).map(async |(number, (answer, delay))| {
            sleep(delay).await;
            let operator = OperatorId(number);
            Some((NodeId { operator, index: 0 }, answer?))
        });
        reports.collect_replies(replies.collect()).await
    }

    #[tokio::test(start_paused = true)]
    async fn two_slow_witnesses_veto_deletions_until_they_deny_the_restore() {
        let reports = &mut RestoreReports::default();
        assert!(!run_check(reports, [Some(true); 2], SLOW_REPLY_DELAY).await);
        sleep(2 * SINGLE_VETO_DURATION).await;
        assert!(!run_check(reports, [None; 2], Duration::ZERO).await);
        assert!(run_check(reports, [Some(false); 2], Duration::ZERO).await);
    }

    #[tokio::test(start_paused = true)]
    async fn one_operator_cannot_renew_its_veto() {
        let reports = &mut RestoreReports::default();
        assert!(!run_check(reports, [Some(true), None], Duration::ZERO).await);
        sleep(SINGLE_VETO_DURATION).await;
        for answer in [true, false, true] {
            assert!(run_check(reports, [Some(answer), None], Duration::ZERO).await);
        }
        let replies = [0, 1, 2].map(|number| {
            let operator = OperatorId(number);
            std::future::ready(Some((NodeId { operator, index: 0 }, number == 0)))
        });
        let is_confirmed = reports.collect_replies(replies.into_iter().collect()).await;
        assert!(!is_confirmed, "an expired veto counts as the third denial");
        assert!(!run_check(reports, [Some(false), Some(true)], Duration::ZERO).await);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_operators_delay_one_check_per_interval() {
        let (reports, start) = (&mut RestoreReports::default(), Instant::now());
        for _ in 0..3 {
            assert!(run_check(reports, [None; 2], SLOW_REPLY_DELAY).await);
        }
        assert_eq!(start.elapsed(), SLOW_REPLY_DELAY + 2 * SHORT_REPLY_TIMEOUT);
    }

    #[test]
    fn previous_owners_of_the_slot_are_asked() {
        let mut map = ClusterMap::default();
        let nodes = [0, 1].map(|operator| NodeId {
            operator: OperatorId(operator),
            index: 0,
        });
        for group in 0..3 {
            for (slot, node) in Slot::ALL.into_iter().zip(nodes) {
                map.previous_owners
                    .insert((GroupId(group), slot), vec![node]);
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
