//! What the periodic orphan sweep asks the catalog.

use crate::cluster::*;
use coravel_protocol::query::Verdict;
use coravel_types::GroupId;
use futures::{StreamExt, stream};
use std::time::Duration;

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

#[tokio::test]
async fn unchanged_group_costs_no_verdict_until_its_count_differs() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| {
            config.sweep_interval = Duration::from_millis(100)
        })
        .await;
    let [live, orphan] = [node.store_segment(0).await, node.store_segment(1).await];
    let mut last_verdict = get_sweep_counts(&node.get_metrics_text());
    wait_until("eight sweeps without a verdict", || {
        let [count, pass_count] = get_sweep_counts(&node.get_metrics_text());
        if count != last_verdict[0] {
            last_verdict = [count, pass_count];
        }
        pass_count >= last_verdict[1] + 8
    })
    .await;

    // The index never announces this death.
    cluster.catalog.update_state(|state| {
        state.supersede_segment(orphan.get_id());
        state.verdicts.insert(orphan.get_id(), Verdict::Dead);
    });
    wait_until("the orphan is deleted", || {
        !node.find_stored(&orphan).exists()
    })
    .await;
    node.assert_stored(&live).await;
}
