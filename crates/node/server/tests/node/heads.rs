//! The node's part in the catalog's lease, and the actions that wait for a settled commit.

use crate::cluster::*;
use coravel_protocol::head::*;
use coravel_protocol::history::BranchPosition;
use coravel_protocol::node::NodeFailure;
use coravel_protocol::query::{IndexEntry, Verdict};
use coravel_transport::Stream;
use coravel_types::{CatalogIncarnation, CertificateChain, CommitIndex};
use std::convert::Infallible;
use std::time::Duration;

const PLACEMENT: &[u8] = b"placement";

fn set_unsettled(cluster: &Cluster, is_unsettled: bool) {
    cluster
        .catalog
        .update_state(|state| state.is_unsettled = is_unsettled);
}

/// Runs `change`, and returns once a node waits for its settlement.
async fn commit_unsettled(cluster: &Cluster, change: impl FnOnce()) {
    set_unsettled(cluster, true);
    let count_queries = || cluster.catalog.get_state().settled_query_count;
    let previous_count = count_queries();
    change();
    wait_until("a settled query", || count_queries() > previous_count).await;
}

fn sign_value<T: Statement>(value: T) -> Signed<T> {
    let sign_payload = |_: &[u8]| Ok::<_, Infallible>(vec![0; 64].into());
    Signed::sign_value(value, CertificateChain::default(), sign_payload).unwrap()
}

fn build_head(counter: u64, index: CommitIndex) -> Head {
    Head {
        lock_digests: None,
        epoch: LeaseEpoch { counter, nonce: 0 },
        position: BranchPosition {
            incarnation: CatalogIncarnation(1),
            index,
            branch: None,
        },
        placement: PlacementMap::compute_digest(PLACEMENT),
        lease_ms: 60_000,
    }
}

/// The leader's end of a node's stream of heads.
struct Leader {
    stream: Stream,
    report: HeadReport,
    settled: Option<Head>,
    has_lease: bool,
}

impl Leader {
    async fn accept_stream(cluster: &Cluster, node: &Node<'_>) -> Self {
        let has_stream = || {
            cluster
                .catalog
                .get_state()
                .head_streams
                .contains_key(&node.id)
        };
        wait_until("the stream of heads", has_stream).await;
        let stream = cluster
            .catalog
            .update_state(|state| state.head_streams.remove(&node.id));
        let mut stream = stream.unwrap();
        Self {
            report: stream.receive_message().await.unwrap(),
            stream,
            settled: None,
            has_lease: true,
        }
    }

    async fn send_action(&mut self, action: HeadAction) -> bool {
        let request = HeadRequest {
            action,
            settled: self.settled,
            has_lease: self.has_lease,
        };
        self.stream.send_message(&request).await.is_ok()
    }

    /// Returns false if the node has closed the stream.
    async fn run_action(&mut self, action: HeadAction) -> bool {
        self.send_action(action).await
            && self
                .stream
                .receive_message()
                .await
                .map(|report| self.report = report)
                .is_ok()
    }

    /// Returns whether the node acknowledges `head`.
    async fn store_head(&mut self, head: Head) -> bool {
        let update = Some(PlacementUpdate::Whole(PLACEMENT.into()));
        assert!(
            self.run_action(HeadAction::StoreHead(sign_value(head), update))
                .await
        );
        self.report.record.acknowledges_head(&head)
    }
}

#[tokio::test]
async fn promise_head_and_placement_survive_a_restart_and_need_no_map() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let mut leader = Leader::accept_stream(&cluster, &node).await;
    let (head, promise) = (
        build_head(1, CommitIndex(5)),
        build_head(2, CommitIndex(0)).epoch,
    );
    assert!(leader.store_head(head).await);
    assert!(
        leader
            .run_action(HeadAction::StorePromise(sign_value(promise)))
            .await
    );
    node.stop_process().await;
    cluster
        .catalog
        .update_state(|state| state.are_maps_refused = true);
    node.start_process();

    let mut leader = Leader::accept_stream(&cluster, &node).await;
    assert_eq!(leader.report.record.get_head(), Some(head));
    assert_eq!(leader.report.record.get_promise(), Some(promise));
    assert_eq!(leader.report.placement, Some(head.placement));
    assert!(
        !leader.store_head(head).await,
        "the old catalog renews its lease"
    );
    assert!(leader.send_action(HeadAction::SendPlacement).await);
    for expected in [PLACEMENT, b""] {
        let chunk = leader.stream.receive_bytes().await.unwrap().unwrap();
        assert_eq!(&chunk[..], expected);
    }
}

#[tokio::test]
async fn only_an_acknowledged_head_resets_the_idle_time() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let mut leader = Leader::accept_stream(&cluster, &node).await;
    let [lower, head] = [4, 5].map(|index| build_head(1, CommitIndex(index)));
    assert!(leader.store_head(head).await);
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(!leader.store_head(lower).await);
    assert!(leader.report.idle_ms >= 300);
    let start = std::time::Instant::now();
    assert!(leader.store_head(head).await);
    assert!(u128::from(leader.report.idle_ms) <= start.elapsed().as_millis());
}

#[tokio::test]
async fn head_that_the_disk_refuses_is_not_acknowledged() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let mut leader = Leader::accept_stream(&cluster, &node).await;
    let paths = ["head.0", "head.1"].map(|name| node.config.data_dir.join(name));
    for path in &paths {
        std::fs::remove_file(path).unwrap();
        std::fs::create_dir(path).unwrap();
    }
    let head = build_head(1, CommitIndex(5));
    assert!(!leader.store_head(head).await);
    assert!(
        node.list_problems()
            .concat()
            .contains("cannot store the catalog's head")
    );
    paths
        .iter()
        .for_each(|path| std::fs::remove_dir(path).unwrap());
    assert!(leader.store_head(head).await);
    assert_eq!(node.list_problems(), [""; 0]);
}

#[tokio::test]
async fn node_leaves_a_leader_without_a_lease() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let mut leader = Leader::accept_stream(&cluster, &node).await;
    leader.has_lease = false;
    let requests = async {
        while leader.run_action(HeadAction::Report).await {
            tokio::time::sleep(HEAD_INTERVAL / 4).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), requests)
        .await
        .unwrap();
    Leader::accept_stream(&cluster, &node).await;
}

#[tokio::test]
async fn new_epoch_lists_the_indexes_of_unsettled_commits_again() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let mut leader = Leader::accept_stream(&cluster, &node).await;
    node.store_segment(1).await;
    let settled = build_head(1, cluster.catalog.get_state().get_index());
    leader.settled = Some(settled);
    assert!(leader.store_head(settled).await);
    let lost = node.store_segment(2).await;
    node.wait_until_complete().await;
    let previous_count = cluster.catalog.update_state(|state| {
        state.supersede_segment(lost.get_id());
        state.log.pop();
        state.commit_segment(Projection::generate(3, SLOT).get_descriptor());
        state.listed_entry_count
    });
    assert!(
        leader
            .store_head(build_head(2, settled.position.index))
            .await
    );
    node.wait_for_report("the repair", |report| report.repair.pending_count == 1)
        .await;
    // Two replicas list the one entry above the settled head.
    assert_eq!(
        cluster.catalog.get_state().listed_entry_count,
        previous_count + 2
    );
}

#[tokio::test]
async fn dead_projection_stays_until_its_verdict_is_settled() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let segment = projection.get_id();
    let declare_dead = || {
        cluster.catalog.update_state(|state| {
            state.supersede_segment(segment);
            state.verdicts.insert(segment, Verdict::Dead);
            state.log.push(Some(IndexEntry::Dead(segment)));
        });
    };
    commit_unsettled(&cluster, declare_dead).await;
    node.wait_until_complete().await;
    node.assert_stored(&projection).await;
    set_unsettled(&cluster, false);
    wait_until("the erasure", || !node.find_stored(&projection).exists()).await;
}

#[tokio::test]
async fn new_owner_stores_nothing_until_its_assignment_is_settled() {
    let cluster = Cluster::start();
    let previous = cluster.start_node(0, |_| {}).await;
    let copied = previous.store_segment(1).await;
    let mut owner = cluster.start_node(1, |_| {}).await;
    commit_unsettled(&cluster, || cluster.assign_group(owner.id, &[previous.id])).await;
    let uploaded = Projection::generate(2, SLOT);
    let reply = owner.put_projection(GATEWAY, &uploaded).await;
    assert!(
        matches!(&reply, Err(NodeFailure::Unavailable { reason }) if reason.contains("not settled")),
        "{reply:?}"
    );
    assert!(!owner.has_projection(&copied).await);

    set_unsettled(&cluster, false);
    owner.wait_until_complete().await;
    owner.assert_stored(&copied).await;
    // A settled assignment needs no query after a restart.
    owner.stop_process().await;
    set_unsettled(&cluster, true);
    owner.start_process();
    owner.wait_until_complete().await;
    owner.put_projection(GATEWAY, &uploaded).await.unwrap();
}

#[tokio::test]
async fn released_group_stays_until_the_release_is_settled() {
    let cluster = Cluster::start();
    let previous = cluster.start_node(0, |_| {}).await;
    let projection = previous.store_segment(1).await;
    let owner = cluster.start_node(1, |_| {}).await;
    cluster.assign_group(owner.id, &[previous.id]);
    owner.wait_until_complete().await;
    commit_unsettled(&cluster, || cluster.release_previous_owners()).await;
    // A node that ignored the query would delete the projection within milliseconds.
    tokio::time::sleep(HEAD_INTERVAL).await;
    previous.assert_stored(&projection).await;
    set_unsettled(&cluster, false);
    wait_until("the erasure", || {
        !previous.find_stored(&projection).exists()
    })
    .await;
}
