//! What the periodic orphan sweep asks the catalog.

use crate::cluster::*;
use coravel_protocol::erasure::{LostProjections, MAX_SWEEP_AGE};
use coravel_protocol::node::{NodeFailure, NodeRequest};
use coravel_protocol::query::Verdict;
use coravel_types::GroupId;
use futures::{StreamExt, stream};
use std::time::Duration;
use tokio::time::timeout;

/// A sweep checks whole groups until it has filled one query, which one of these groups does.
const GROUP_SIZE: u32 = 512;

/// Returns the number of projections that sweeps have asked about, and the finished sweeps.
fn get_sweep_counts(metrics_text: &str) -> [u32; 2] {
    ["swept_projections", "sweep_passes"].map(|name| {
        let prefix = format!("coravel_node_{name}_total ");
        let mut lines = metrics_text.lines();
        let value = lines.find_map(|line| line.strip_prefix(&prefix));
        value.unwrap().parse().unwrap()
    })
}

#[tokio::test]
async fn sweep_omits_only_the_records_before_the_first_that_was_not_live() {
    let cluster = Cluster::start();
    cluster.catalog.update_state(|state| {
        state.map.groups.push(state.map.groups[0]);
        state.advance_map_version();
    });
    let node = cluster
        .start_node(0, |config| {
            config.sweep_interval = Duration::from_millis(100)
        })
        .await;
    let upload_projection = async |counter: u32| {
        let group = GroupId(counter as u16 % 2);
        let projection = Projection::generate_in_group(group, counter, SLOT, 100);
        node.put_projection(GATEWAY, &projection).await.unwrap();
        projection
    };
    let uncommitted = [upload_projection(0).await, upload_projection(1).await];
    let uploads = stream::iter(2..2 * GROUP_SIZE).map(upload_projection);
    for projection in uploads.buffered(8).collect::<Vec<_>>().await {
        cluster.commit_segment(&projection);
    }

    let [initial_count, initial_pass_count] = get_sweep_counts(&node.get_metrics_text());
    // The two counters are not read at one instant, and a sweep may be running at either end.
    let count_passes_and_omissions = || {
        let [count, pass_count] = get_sweep_counts(&node.get_metrics_text());
        let whole_pass_count = (pass_count - initial_pass_count).saturating_sub(2);
        let expected_count = whole_pass_count * 2 * GROUP_SIZE;
        (
            whole_pass_count,
            expected_count.saturating_sub(count - initial_count),
        )
    };
    wait_until("eight sweeps", || count_passes_and_omissions().0 >= 8).await;
    assert_eq!(count_passes_and_omissions().1, 0);

    for projection in &uncommitted {
        cluster.commit_segment(projection);
    }
    wait_until("sweeps omit records", || count_passes_and_omissions().1 > 0).await;
}

/// Returns once a sweep has started and ended.
async fn wait_for_sweep(node: &Node<'_>) {
    let get_pass_count = || get_sweep_counts(&node.get_metrics_text())[1];
    let expected_count = get_pass_count() + 2;
    wait_until("two sweeps", || get_pass_count() >= expected_count).await;
}

/// Makes `orphan` dead without an index entry. A live segment that the node does not know keeps the
/// number of live segments equal to the node's record count.
fn hide_orphan(cluster: &Cluster, orphan: &Projection) {
    cluster.catalog.update_state(|state| {
        let live_verdict = state.verdicts[&orphan.get_id()];
        let lost = Projection::generate(2, SLOT);
        state.verdicts.insert(lost.get_id(), live_verdict);
        state.supersede_segment(orphan.get_id());
        state.verdicts.insert(orphan.get_id(), Verdict::Dead);
    });
}

#[tokio::test]
async fn rotation_deletes_an_orphan_beside_an_undetected_loss() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| {
            config.sweep_interval = Duration::from_millis(500)
        })
        .await;
    let [live, orphan] = [node.store_segment(0).await, node.store_segment(1).await];
    node.wait_until_complete().await;
    wait_for_sweep(&node).await;
    hide_orphan(&cluster, &orphan);
    // With one group, each sweep is a whole rotation.
    wait_for_sweep(&node).await;
    assert!(!node.has_projection(&orphan).await);
    node.assert_stored(&live).await;
}

#[tokio::test]
async fn receipt_needs_one_recent_sweep_of_all_records() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let [live, orphan] = [node.store_segment(0).await, node.store_segment(1).await];
    node.wait_until_complete().await;
    hide_orphan(&cluster, &orphan);
    let request = NodeRequest::ConfirmSweep { after: None };
    let reply = node.call_node(GATEWAY, request.clone()).await;
    assert_eq!(reply, Ok(LostProjections::default()));
    assert!(!node.find_stored(&orphan).exists());
    node.assert_stored(&live).await;

    node.stop_process().await;
    node.start_process();
    node.wait_until_complete().await;
    cluster
        .catalog
        .update_state(|state| state.are_verdicts_blocked = true);
    let reply = node.call_node(GATEWAY, request).await;
    assert_eq!(reply, Ok(LostProjections::default()));
}

#[tokio::test]
async fn sweep_that_is_old_by_the_catalogs_time_confirms_no_receipt() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let orphan = node.store_segment(1).await;
    node.wait_until_complete().await;
    let wait_for_receipt = async || {
        let request = NodeRequest::ConfirmSweep { after: None };
        while node
            .call_node::<LostProjections>(GATEWAY, request.clone())
            .await
            .is_err()
        {}
    };
    timeout(Duration::from_secs(60), wait_for_receipt())
        .await
        .unwrap();
    hide_orphan(&cluster, &orphan);
    let age_ms = 2 * MAX_SWEEP_AGE.as_millis() as u64;
    cluster
        .catalog
        .update_state(|state| state.unix_ms += age_ms);
    timeout(Duration::from_secs(60), wait_for_receipt())
        .await
        .unwrap();
    assert!(!node.find_stored(&orphan).exists());
}

#[tokio::test]
async fn sweep_that_leaves_a_dead_projection_confirms_no_receipt() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let orphan = node.store_segment(1).await;
    node.roll_back_catalog(&orphan).await;
    let request = NodeRequest::ConfirmSweep { after: None };
    let reply = node.call_node::<LostProjections>(GATEWAY, request).await;
    assert!(
        matches!(reply, Err(NodeFailure::Unavailable { .. })),
        "{reply:?}"
    );
    assert!(node.find_stored(&orphan).exists());
}
