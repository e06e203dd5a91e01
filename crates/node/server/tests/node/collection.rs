//! Deletion on positive evidence only (I9, I13).

use crate::cluster::*;
use coravel_protocol::node::{NodeFailure, NodeRequest, StoredProjections};
use coravel_protocol::query::{IndexEntry, Verdict};
use coravel_types::{CatalogIncarnation, CommitIndex, Identity};
use std::time::Duration;

#[tokio::test]
async fn dead_entry_deletes_and_absence_from_the_index_does_not() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let (dead, superseded) = (node.store_segment(1).await, node.store_segment(2).await);
    cluster.catalog.update_state(|state| {
        state.supersede_segment(dead.get_id());
        state.supersede_segment(superseded.get_id());
        state.verdicts.insert(dead.get_id(), Verdict::Dead);
        state.log.push(Some(IndexEntry::Dead(dead.get_id())));
    });
    wait_until("the dead file is deleted", || {
        !node.find_stored(&dead).exists()
    })
    .await;
    assert_eq!(node.run_scrub().await.deleted_count, 0);
    node.assert_stored(&superseded).await;
}

#[tokio::test]
async fn blocked_deletions_stop_no_listing_and_survive_a_restart() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let dead = node.store_segment(1).await;
    cluster.catalog.update_state(|state| {
        state.are_verdicts_blocked = true;
        state.supersede_segment(dead.get_id());
        state.verdicts.insert(dead.get_id(), Verdict::Dead);
    });
    // A listing that awaits its deletions takes the catalog client's timeout for each entry.
    let list_entries = async {
        for _ in 0..12 {
            let entry = IndexEntry::Dead(dead.get_id());
            cluster
                .catalog
                .update_state(|state| state.log.push(Some(entry)));
            node.wait_until_complete().await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), list_entries)
        .await
        .unwrap();
    node.stop_process().await;
    assert!(node.find_stored(&dead).exists());
    cluster
        .catalog
        .update_state(|state| state.are_verdicts_blocked = false);
    node.start_process();
    wait_until("the erasure", || !node.find_stored(&dead).exists()).await;
}

#[tokio::test]
async fn dead_entry_that_a_verdict_contradicts_deletes_nothing() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let (live, dead) = (node.store_segment(1).await, node.store_segment(2).await);
    cluster.catalog.update_state(|state| {
        state.supersede_segment(dead.get_id());
        state.verdicts.insert(dead.get_id(), Verdict::Dead);
        state
            .log
            .extend([&live, &dead].map(|projection| Some(IndexEntry::Dead(projection.get_id()))));
    });
    wait_until("the dead file is deleted", || {
        !node.find_stored(&dead).exists()
    })
    .await;
    node.assert_stored(&live).await;
}

#[tokio::test]
async fn sweep_deletes_only_dead_orphans() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| {
            config.sweep_interval = Duration::from_millis(50)
        })
        .await;
    let live = node.store_segment(0).await;
    let [retained, unknown, dead] = [1, 2, 3].map(|counter| Projection::generate(counter, SLOT));
    for (projection, verdict) in [
        (&retained, Verdict::Retained),
        (&unknown, Verdict::Unknown),
        (&dead, Verdict::Dead),
    ] {
        node.put_projection(GATEWAY, projection).await.unwrap();
        cluster
            .catalog
            .update_state(|state| state.verdicts.insert(projection.get_id(), verdict));
    }
    wait_until("the orphan is deleted", || {
        !node.find_stored(&dead).exists()
    })
    .await;
    for projection in [&live, &retained, &unknown] {
        node.assert_stored(projection).await;
    }
}

#[tokio::test]
async fn previous_owner_keeps_its_group_until_the_release() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let (live, unknown) = (node.store_segment(1).await, Projection::generate(2, SLOT));
    node.put_projection(GATEWAY, &unknown).await.unwrap();
    cluster
        .catalog
        .update_state(|state| state.verdicts.insert(unknown.get_id(), Verdict::Unknown));
    node.wait_until_complete().await;
    let successor = cluster.start_node(1, |_| {}).await;
    cluster.assign_group(successor.id, &[node.id]);
    successor.wait_until_complete().await;
    node.run_scrub().await;
    node.assert_stored(&live).await;

    node.stop_process().await;
    cluster.assign_group(successor.id, &[]);
    node.start_process();
    wait_until("the released file is deleted", || {
        !node.find_stored(&live).exists()
    })
    .await;
    node.assert_stored(&unknown).await;

    cluster.assign_group(node.id, &[successor.id]);
    node.wait_until_complete().await;
    node.assert_stored(&live).await;
}

#[tokio::test]
async fn release_keeps_uncommitted_and_superseded_segments() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let (live, superseded) = (node.store_segment(1).await, node.store_segment(2).await);
    let uncommitted = Projection::generate(3, SLOT);
    node.put_projection(GATEWAY, &uncommitted).await.unwrap();
    cluster
        .catalog
        .update_state(|state| state.supersede_segment(superseded.get_id()));
    node.wait_until_complete().await;
    let checkpoint_path = node.config.data_dir.join("checkpoint");
    wait_until("the group is recorded", || checkpoint_path.exists()).await;

    let successor = cluster.start_node(1, |_| {}).await;
    cluster.assign_group(successor.id, &[node.id]);
    successor.wait_until_complete().await;
    cluster.release_previous_owners();
    wait_until("the release", || {
        node.get_metrics_text().contains("reason=\"released\"")
    })
    .await;
    wait_until("the erasure", || !node.find_stored(&live).exists()).await;
    node.assert_stored(&superseded).await;
    node.assert_stored(&uncommitted).await;
}

#[tokio::test]
async fn segment_that_the_new_owner_skipped_is_copied_from_the_released_node() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    node.wait_until_complete().await;
    // One flipped bit in a replica's index. The segment's verdict is still "live".
    cluster.catalog.update_state(|state| {
        *state.log.last_mut().unwrap() = Some(IndexEntry::Dead(projection.get_id()));
    });
    let mut successor = cluster.start_node(1, |_| {}).await;
    cluster.assign_group(successor.id, &[node.id]);
    successor.wait_until_complete().await;
    assert!(!successor.has_projection(&projection).await);

    successor.stop_process().await;
    cluster.release_previous_owners();
    node.run_scrub().await;
    node.assert_stored(&projection).await;

    successor.start_process();
    wait_until("the release", || {
        node.get_metrics_text().contains("reason=\"released\"} 1")
    })
    .await;
    assert!(!node.has_projection(&projection).await);
    successor.assert_stored(&projection).await;
}

#[tokio::test]
async fn only_the_current_owner_confirms_and_only_to_its_own_slot() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let epoch = cluster.catalog.get_state().map.groups[0][SLOT.to_index()].epoch;
    let request_confirmation = async |caller, epoch| {
        let request = NodeRequest::ConfirmProjections {
            group: GROUP,
            epoch,
            headers: vec![projection.header],
            map_version: cluster.get_map_version(),
        };
        let reply = node.call_node::<StoredProjections>(caller, request).await;
        reply.map(|reply| reply.is_stored)
    };
    let is_denied = |reply| matches!(reply, Err(NodeFailure::PermissionDenied { .. }));
    let [same_slot, other_slot] = [get_node_id(1, 1), get_node_id(2, 0)].map(Identity::Node);
    assert_eq!(request_confirmation(same_slot, epoch).await, Ok(vec![true]));
    assert!(is_denied(request_confirmation(other_slot, epoch).await));
    assert!(is_denied(request_confirmation(GATEWAY, epoch).await));
    assert!(is_denied(
        request_confirmation(same_slot, CommitIndex(epoch.0 + 1)).await
    ));
    cluster.assign_group(get_node_id(1, 1), &[node.id]);
    assert!(is_denied(request_confirmation(same_slot, epoch).await));
}

#[tokio::test]
async fn abandoned_upload_frees_a_full_node_without_a_sweep() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| config.capacity_bytes = Some(900_000))
        .await;
    let [abandoned, open, next] = [1, 2, 3].map(|counter| Projection::generate(counter, SLOT));
    for projection in [&abandoned, &open] {
        node.put_projection(GATEWAY, projection).await.unwrap();
    }
    assert_eq!(
        node.put_projection(GATEWAY, &next).await,
        Err(NodeFailure::DiskFull)
    );
    cluster
        .catalog
        .update_state(|state| state.verdicts.insert(abandoned.get_id(), Verdict::Dead));
    wait_until("the deletion", || {
        node.get_metrics_text().contains("reason=\"orphan\"} 1")
    })
    .await;
    node.put_projection(GATEWAY, &next).await.unwrap();
    node.assert_stored(&open).await;
}

#[tokio::test]
async fn undeletable_projection_does_not_stop_the_sweep() {
    let cluster = Cluster::start();
    cluster.catalog.update_state(|state| {
        state.map.groups.push(state.map.groups[0]);
        state.advance_map_version();
    });
    let node = cluster.start_node(0, |_| {}).await;
    let mut segments = Vec::new();
    for counter in 0..5 {
        let mut projection = Projection::generate(counter, SLOT);
        projection.header.segment.group = coravel_types::GroupId(u16::from(counter > 0));
        node.put_projection(GATEWAY, &projection).await.unwrap();
        segments.push(projection.get_id());
    }
    // A deletion writes the group's index, which a checkpoint may have created already.
    let index_path = node.config.data_dir.join("projections/group-0000/index");
    while std::fs::create_dir(&index_path).is_err() {
        std::fs::remove_file(&index_path).unwrap();
    }
    let verdicts = segments.into_iter().map(|segment| (segment, Verdict::Dead));
    cluster
        .catalog
        .update_state(|state| state.verdicts.extend(verdicts));
    node.run_scrub().await;
    assert!(node.get_metrics_text().contains("reason=\"orphan\"} 4"));
}

#[tokio::test]
async fn group_that_cannot_be_listed_does_not_stop_the_sweep() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let mut verdicts = Vec::new();
    for counter in 0..4 {
        let projection = Projection::generate(counter, SLOT);
        node.put_projection(GATEWAY, &projection).await.unwrap();
        verdicts.push((projection.get_id(), Verdict::Dead));
    }
    // The process that received the uploads would delete them without a sweep.
    node.stop_process().await;
    cluster
        .catalog
        .update_state(|state| state.verdicts.extend(verdicts));
    std::fs::write(node.config.data_dir.join("projections/group-0001"), "").unwrap();
    node.start_process();
    node.wait_until_complete().await;
    node.run_scrub().await;
    assert!(node.get_metrics_text().contains("reason=\"orphan\"} 4"));
}

#[tokio::test]
async fn restored_catalog_releases_nothing_that_its_owner_has_not_confirmed() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    node.wait_until_complete().await;
    cluster.catalog.update_state(|state| {
        state.map.version.incarnation = CatalogIncarnation(2);
        state.map.groups[0][SLOT.to_index()].owner = get_node_id(1, 1);
        state.map.groups[0][SLOT.to_index()].epoch = state.advance_map_version();
    });
    node.wait_for_report("the new map", |report| {
        report.map_version == cluster.get_map_version()
    })
    .await;
    node.run_scrub().await;
    node.assert_stored(&projection).await;
}

#[tokio::test]
async fn assignment_that_races_with_a_release_loses_nothing() {
    let cluster = Cluster::start();
    let nodes = [
        cluster.start_node(0, |_| {}).await,
        cluster.start_node(1, |_| {}).await,
    ];
    let mut projections = Vec::new();
    for counter in 0..8 {
        projections.push(nodes[0].store_segment(counter).await);
    }
    for round in 1..=30 {
        let (owner, previous) = (&nodes[round % 2], &nodes[(round + 1) % 2]);
        cluster.assign_group(owner.id, &[previous.id]);
        owner.wait_until_complete().await;
        assert!(
            projections
                .iter()
                .all(|projection| owner.find_stored(projection).exists())
        );
        cluster.release_previous_owners();
        // Varies how far the deletion has progressed at the next assignment.
        tokio::time::sleep(Duration::from_millis(round as u64 % 5)).await;
    }
}

#[tokio::test]
async fn catalog_that_lost_commits_deletes_nothing_in_that_incarnation() {
    let cluster = Cluster::start();
    let mut node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    node.roll_back_catalog(&projection).await;
    node.stop_process().await;
    std::fs::write(node.config.data_dir.join("checkpoint"), "corrupt").unwrap();
    node.start_process();
    node.wait_until_complete().await;
    assert_eq!(node.run_scrub().await.deleted_count, 0);
    node.assert_stored(&projection).await;

    cluster
        .catalog
        .update_state(|state| state.map.version.incarnation = CatalogIncarnation(2));
    assert_eq!(node.run_scrub().await.deleted_count, 1);
}
