//! The node's part of an erasure receipt.

use crate::cluster::*;
use coravel_protocol::erasure::{LostProjections, SweepCause};
use coravel_protocol::node::{NodeFailure, NodeRequest};
use coravel_protocol::query::Verdict;
use coravel_types::{CommitIndex, GatewayId, HospitalId, Identity};
use std::time::Duration;
use tokio::time::{sleep, timeout};

#[tokio::test]
async fn request_erases_only_what_the_catalog_declares_dead() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let segment = projection.get_id();
    let request = NodeRequest::EraseProjections {
        segments: vec![segment],
    };
    let stranger = Identity::Gateway(GatewayId {
        hospital: HospitalId(HOSPITAL.0 + 1),
        index: 0,
    });
    cluster
        .catalog
        .update_state(|state| state.supersede_segment(segment));
    for (caller, verdict) in [
        (GATEWAY, Verdict::Retained),
        (GATEWAY, Verdict::Unknown),
        (stranger, Verdict::Dead),
    ] {
        cluster
            .catalog
            .update_state(|state| state.verdicts.insert(segment, verdict));
        let reply = node.call_node::<()>(caller, request.clone()).await;
        assert!(
            matches!(reply, Err(NodeFailure::PermissionDenied { .. })),
            "{reply:?}"
        );
        assert!(node.find_stored(&projection).exists());
    }
    node.call_node::<()>(GATEWAY, request.clone())
        .await
        .unwrap();
    assert!(!node.find_stored(&projection).exists());
    node.put_projection(GATEWAY, &projection).await.unwrap_err();
}

#[tokio::test]
async fn erasure_is_not_confirmed_after_a_rollback() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let segment = projection.get_id();
    node.roll_back_catalog(&projection).await;
    let request = NodeRequest::EraseProjections {
        segments: vec![segment],
    };
    let reply = node.call_node::<()>(GATEWAY, request.clone()).await;
    assert!(
        matches!(reply, Err(NodeFailure::Unavailable { .. })),
        "{reply:?}"
    );
    assert!(node.find_stored(&projection).exists());
}

#[tokio::test]
async fn each_sweep_cause_needs_a_sweep_that_lists_unknown_segments() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let request_page =
        || node.call_node::<LostProjections>(GATEWAY, NodeRequest::ConfirmSweep { after: None });
    assert_eq!(request_page().await, Ok(LostProjections::default()));
    for index in 1..=2 {
        let (lost, dead) = (
            node.store_segment(index).await,
            node.store_segment(index + 10).await,
        );
        node.wait_until_complete().await;
        cluster.catalog.update_state(|state| {
            for (projection, verdict) in [(&lost, Verdict::Unknown), (&dead, Verdict::Dead)] {
                state.supersede_segment(projection.get_id());
                state.verdicts.insert(projection.get_id(), verdict);
            }
            state.sweep_cause = Some(SweepCause {
                rollback_index: Some(CommitIndex(index.into())),
                ..SweepCause::default()
            });
        });
        request_page().await.unwrap_err();
        let wait_for_page = async {
            loop {
                match request_page().await {
                    Ok(page) => return page,
                    Err(_) => sleep(Duration::from_millis(20)).await,
                }
            }
        };
        let page = timeout(Duration::from_secs(60), wait_for_page)
            .await
            .unwrap();
        assert_eq!(
            page.projections,
            [(lost.get_id(), Some(lost.header.geometry))]
        );
        assert!(node.find_stored(&lost).exists() && !node.find_stored(&dead).exists());

        cluster
            .catalog
            .update_state(|state| state.verdicts.insert(lost.get_id(), Verdict::Dead));
        assert_eq!(request_page().await, Ok(LostProjections::default()));
        assert!(!node.find_stored(&lost).exists());
    }

    // A write that began before the loss stores another segment after the sweep.
    let late = Projection::generate(30, SLOT);
    cluster
        .catalog
        .update_state(|state| state.verdicts.insert(late.get_id(), Verdict::Unknown));
    node.put_projection(GATEWAY, &late).await.unwrap();
    let expected = [(late.get_id(), Some(late.header.geometry))];
    assert_eq!(request_page().await.unwrap().projections, expected);
}
