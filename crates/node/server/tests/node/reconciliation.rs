//! Watermarks, restarts, damage and scrub. A previous owner is the source of every repair.

use crate::cluster::*;
use coravel_node::NodeConfig;
use coravel_protocol::node::{NodeFailure, NodeReply, NodeRequest, ScrubSummary};
use coravel_protocol::query::Verdict;
use coravel_protocol::status::NodeReport;
use coravel_types::{DiskHealth, Identity};
use std::fs;
use std::time::Duration;

/// Returns the previous owner, the owner and the projections that both hold.
async fn start_moved_group(
    cluster: &Cluster,
    configure_owner: impl FnOnce(&mut NodeConfig),
) -> (Node<'_>, Node<'_>, [Projection; 3]) {
    let previous = cluster.start_node(0, |_| {}).await;
    let owner = cluster.start_node(1, configure_owner).await;
    let projections = [
        previous.store_segment(1).await,
        previous.store_segment(2).await,
        previous.store_segment(3).await,
    ];
    cluster.assign_group(owner.id, &[previous.id]);
    owner.wait_until_complete().await;
    (previous, owner, projections)
}

fn has_original_contents(owner: &Node, previous: &Node, projection: &Projection) -> bool {
    let read_contents = |node: &Node| node.find_stored(projection).read_contents();
    read_contents(owner).ok() == Some(read_contents(previous).unwrap())
}

fn create_incompleteness_check(
    cluster: &Cluster,
    projection: &Projection,
) -> impl Fn(&NodeReport) -> bool + use<> {
    let Verdict::Live(live) = cluster.catalog.get_state().verdicts[&projection.get_id()] else {
        panic!("the segment is not live");
    };
    move |report| {
        report.repair.unrecoverable_count == 1
            && report
                .groups
                .first()
                .is_some_and(|group| group.complete_through.0 == live.committed_at.0 - 1)
    }
}

#[tokio::test]
async fn restart_lists_nothing_again_and_registers_only_a_new_disk() {
    let cluster = Cluster::start();
    let (previous, mut owner, projections) = start_moved_group(&cluster, |_| {}).await;
    let has_listed = |report: &NodeReport| {
        let mut groups = report.gaps.iter().flatten();
        groups.any(|gaps| gaps.listed_through >= gaps.epoch)
    };
    previous.wait_for_report("its check", has_listed).await;
    let get_counts = || {
        let state = cluster.catalog.get_state();
        (state.listed_entry_count, state.registration_count)
    };
    let counts = get_counts();
    owner.stop_process().await;
    owner.start_process();
    owner.wait_until_complete().await;
    assert_eq!(get_counts(), counts);

    owner.stop_process().await;
    fs::remove_dir_all(&owner.config.data_dir).unwrap();
    owner.start_process();
    owner.wait_until_complete().await;
    assert_eq!(get_counts().1, counts.1 + 1);
    for projection in &projections {
        owner.assert_stored(projection).await;
    }
}

#[tokio::test]
async fn pages_that_end_inside_a_commit_are_continued() {
    let cluster = Cluster::start();
    cluster
        .catalog
        .update_state(|state| state.splits_commits = true);
    let (_previous, owner, projections) = start_moved_group(&cluster, |_| {}).await;
    for projection in &projections {
        owner.assert_stored(projection).await;
    }
}

#[tokio::test]
async fn copied_checkpoint_does_not_cover_a_file_that_the_copy_lacks() {
    let cluster = Cluster::start();
    let (_previous, mut owner, [lost, ..]) = start_moved_group(&cluster, |_| {}).await;
    owner.stop_process().await;
    let [checkpoint, copy] = ["checkpoint", "copy"].map(|name| owner.config.data_dir.join(name));
    fs::copy(&checkpoint, &copy).unwrap();
    fs::rename(copy, checkpoint).unwrap();
    owner.find_stored(&lost).remove().unwrap();
    owner.start_process();
    owner.wait_until_complete().await;
    owner.assert_stored(&lost).await;
}

#[tokio::test]
async fn irreparable_segment_is_reported_stops_no_other_and_ends_with_its_deletion() {
    let cluster = Cluster::start();
    let irreparable = Projection::generate(9, SLOT);
    cluster.commit_segment(&irreparable);
    let (previous, owner) = (
        cluster.start_node(0, |_| {}).await,
        cluster.start_node(1, |_| {}).await,
    );
    let later = previous.store_segment(1).await;
    cluster.assign_group(owner.id, &[previous.id]);
    owner
        .wait_for_report(
            "the segment is named",
            create_incompleteness_check(&cluster, &irreparable),
        )
        .await;
    wait_until("the later segment is copied", || {
        owner.find_stored(&later).exists()
    })
    .await;

    cluster
        .catalog
        .update_state(|state| state.supersede_segment(irreparable.get_id()));
    owner.wait_until_complete().await;
    owner
        .wait_for_report("the backlog is empty", |report| {
            report.repair.pending_count == 0
        })
        .await;
}

#[tokio::test]
async fn corruption_found_by_a_read_lowers_the_watermark_across_a_restart() {
    let cluster = Cluster::start();
    let (mut previous, mut owner, [_, damaged, _]) = start_moved_group(&cluster, |_| {}).await;
    previous.stop_process().await;
    owner.find_stored(&damaged).flip_bit().unwrap();
    let reply = owner
        .read_ranges(GATEWAY, damaged.header, &[damaged.get_all_stripes()])
        .await;
    assert_eq!(reply.err(), Some(NodeFailure::Corrupt));
    let is_incomplete = create_incompleteness_check(&cluster, &damaged);
    owner
        .wait_for_report("the watermark decreases", &is_incomplete)
        .await;
    owner.stop_process().await;
    owner.start_process();
    owner
        .wait_for_report("the watermark stays low", &is_incomplete)
        .await;

    previous.start_process();
    owner.wait_until_complete().await;
    owner.assert_stored(&damaged).await;
}

#[tokio::test]
async fn intact_copy_with_a_damage_mark_counts_as_stored_again_without_helpers() {
    let cluster = Cluster::start();
    let (mut previous, mut owner, [_, marked, _]) = start_moved_group(&cluster, |_| {}).await;
    previous.stop_process().await;
    owner.find_stored(&marked).flip_bit().unwrap();
    let reply = owner
        .read_ranges(GATEWAY, marked.header, &[marked.get_all_stripes()])
        .await;
    assert_eq!(reply.err(), Some(NodeFailure::Corrupt));
    let is_incomplete = create_incompleteness_check(&cluster, &marked);
    owner
        .wait_for_report("the watermark decreases", is_incomplete)
        .await;
    owner.stop_process().await;
    // The second flip restores the record. The index keeps its damage mark.
    owner.find_stored(&marked).flip_bit().unwrap();
    owner.start_process();
    owner.wait_until_complete().await;
    owner.assert_stored(&marked).await;
}

#[tokio::test]
async fn check_projection_restores_a_corrupt_and_an_absent_file() {
    let cluster = Cluster::start();
    let (previous, owner, [corrupt, absent, _]) = start_moved_group(&cluster, |_| {}).await;
    owner.find_stored(&corrupt).flip_bit().unwrap();
    owner.find_stored(&absent).remove().unwrap();
    for projection in [&corrupt, &absent] {
        let request = NodeRequest::CheckProjection {
            segment: projection.get_id(),
        };
        owner.call_node::<()>(GATEWAY, request).await.unwrap();
        wait_until("the file is restored", || {
            has_original_contents(&owner, &previous, projection)
        })
        .await;
    }
}

#[tokio::test]
async fn requested_scrub_ends_after_its_repairs() {
    let cluster = Cluster::start();
    let (previous, owner, projections) = start_moved_group(&cluster, |_| {}).await;
    owner.find_stored(&projections[0]).flip_bit().unwrap();
    owner.find_stored(&projections[2]).remove().unwrap();
    let summary = owner.run_scrub().await;
    assert_eq!(
        (
            summary.checked_count,
            summary.damaged_count,
            summary.unrepaired_count
        ),
        (3, 2, 0)
    );
    assert!(
        projections
            .iter()
            .all(|projection| has_original_contents(&owner, &previous, projection))
    );
    assert_eq!(owner.run_scrub().await.damaged_count, 0);
}

#[tokio::test]
async fn background_scrub_restores_files_that_nobody_reads() {
    let cluster = Cluster::start();
    let configure = |config: &mut NodeConfig| config.scrub_interval = Duration::from_millis(100);
    let (previous, owner, projections) = start_moved_group(&cluster, configure).await;
    owner.find_stored(&projections[0]).flip_bit().unwrap();
    owner
        .find_stored(&projections[1])
        .change_contents(Vec::clear)
        .unwrap();
    owner.find_stored(&projections[2]).remove().unwrap();
    let is_restored = |projection| has_original_contents(&owner, &previous, projection);
    wait_until("the files are restored", || {
        projections.iter().all(is_restored)
    })
    .await;
}

#[tokio::test]
async fn read_of_an_absent_projection_under_the_watermark_starts_its_repair() {
    let cluster = Cluster::start();
    let (previous, owner, [projection, ..]) = start_moved_group(&cluster, |_| {}).await;
    owner.find_stored(&projection).remove().unwrap();
    let reply = owner.read_ranges(GATEWAY, projection.header, &[]).await;
    assert_eq!(reply, Err(NodeFailure::NotFound));
    wait_until("the repair", || {
        has_original_contents(&owner, &previous, &projection)
    })
    .await;
}

#[tokio::test]
async fn damage_found_without_the_catalog_survives_a_restart() {
    let cluster = Cluster::start();
    let (previous, mut owner, [projection, ..]) = start_moved_group(&cluster, |_| {}).await;
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = true);
    owner.find_stored(&projection).flip_bit().unwrap();
    let stripes = [projection.get_all_stripes()];
    let reply = owner
        .read_ranges(GATEWAY, projection.header, &stripes)
        .await;
    assert_eq!(reply, Err(NodeFailure::Corrupt));
    owner.stop_process().await;
    cluster
        .catalog
        .update_state(|state| state.is_unavailable = false);
    owner.start_process();
    owner.wait_until_complete().await;
    assert!(has_original_contents(&owner, &previous, &projection));
}

#[tokio::test]
async fn zeroed_record_above_a_lowered_watermark_is_repaired() {
    let cluster = Cluster::start();
    let (_previous, owner, _) = start_moved_group(&cluster, |_| {}).await;
    cluster.commit_segment(&Projection::generate(9, SLOT));
    let zeroed = owner.store_segment(10).await;
    let index = cluster.catalog.get_state().get_index();
    let has_missing_count = |count| {
        move |report: &NodeReport| {
            let mut groups = report.gaps.iter().flatten();
            groups.any(|gaps| gaps.listed_through >= index && gaps.missing_count == count)
        }
    };
    owner
        .wait_for_report("one segment is missing", has_missing_count(1))
        .await;
    owner.find_stored(&zeroed).remove().unwrap();
    let reply = owner.read_ranges(GATEWAY, zeroed.header, &[]).await;
    assert_eq!(reply, Err(NodeFailure::NotFound));
    owner
        .wait_for_report("two segments are missing", has_missing_count(2))
        .await;
}

#[tokio::test]
async fn one_wrong_verdict_neither_prevents_nor_cancels_a_repair() {
    let cluster = Cluster::start();
    let (mut previous, owner, [damaged, ..]) = start_moved_group(&cluster, |_| {}).await;
    previous.stop_process().await;
    let catalog = &cluster.catalog;
    let inject_wrong_verdict =
        || catalog.update_state(|state| state.wrong_verdict_segment = Some(damaged.get_id()));
    inject_wrong_verdict();
    owner.find_stored(&damaged).flip_bit().unwrap();
    let stripes = [damaged.get_all_stripes()];
    let reply = owner.read_ranges(GATEWAY, damaged.header, &stripes).await;
    assert_eq!(reply, Err(NodeFailure::Corrupt));
    let is_incomplete = create_incompleteness_check(&cluster, &damaged);
    owner
        .wait_for_report("the watermark decreases", is_incomplete)
        .await;

    inject_wrong_verdict();
    let is_answered = || catalog.get_state().wrong_verdict_segment.is_none();
    wait_until("the node receives the wrong verdict", is_answered).await;
    previous.start_process();
    owner.wait_until_complete().await;
    owner.assert_stored(&damaged).await;
}

#[tokio::test]
async fn one_page_that_omits_a_missing_segment_does_not_raise_the_watermark() {
    let cluster = Cluster::start();
    let owner = cluster.start_node(0, |_| {}).await;
    let missing = Projection::generate(9, SLOT);
    let catalog = &cluster.catalog;
    catalog.update_state(|state| state.omitted_segment = Some(missing.get_id()));
    cluster.commit_segment(&missing);
    let is_incomplete = create_incompleteness_check(&cluster, &missing);
    owner
        .wait_for_report("the segment is missing", is_incomplete)
        .await;
}

#[tokio::test]
async fn registered_node_creates_no_directory_below_an_unused_mount_point() {
    let cluster = Cluster::start();
    let mut node = cluster
        .start_node(0, |config| config.data_dir.push("data"))
        .await;
    node.stop_process().await;
    fs::remove_dir_all(&node.config.data_dir).unwrap();
    node.start_process();
    let message = node.wait_for_exit().await.unwrap_err().to_string();
    assert!(message.contains("mount its disk"), "{message}");
    fs::create_dir(&node.config.data_dir).unwrap();
    node.start_process();
    node.wait_until_complete().await;
}

#[tokio::test]
async fn requested_scrub_of_a_failed_disk_ends_without_a_summary() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    fs::remove_dir_all(node.config.data_dir.join("projections")).unwrap();
    let has_failed = |report: &NodeReport| report.disk_health == DiskHealth::Failed;
    node.wait_for_report("the disk has failed", has_failed)
        .await;
    let mut stream = node
        .send_request(Identity::Admin, &NodeRequest::Scrub)
        .await;
    // The end of the stream can overtake this reply.
    drop(stream.receive_message::<NodeReply<()>>().await);
    stream.receive_message::<ScrubSummary>().await.unwrap_err();
}

#[tokio::test]
async fn node_without_its_checkpoint_deletes_a_released_group() {
    let cluster = Cluster::start();
    let (mut previous, _owner, projections) = start_moved_group(&cluster, |_| {}).await;
    previous.stop_process().await;
    fs::remove_file(previous.config.data_dir.join("checkpoint")).unwrap();
    cluster.release_previous_owners();
    previous.start_process();
    let is_erased = |projection| !previous.find_stored(projection).exists();
    wait_until("the erasure", || projections.iter().all(is_erased)).await;
}

#[tokio::test]
async fn node_without_its_checkpoint_deletes_a_group_that_a_restored_catalog_released() {
    let cluster = Cluster::start();
    let mut previous = cluster.start_node(0, |_| {}).await;
    cluster
        .catalog
        .update_state(|state| state.map.version.incarnation.0 += 1);
    let projection = previous.store_segment(1).await;
    previous.wait_until_complete().await;
    let owner = cluster.start_node(1, |_| {}).await;
    cluster.assign_group(owner.id, &[previous.id]);
    owner.wait_until_complete().await;
    previous.stop_process().await;
    fs::remove_file(previous.config.data_dir.join("checkpoint")).unwrap();
    cluster.release_previous_owners();
    previous.start_process();
    wait_until("the erasure", || {
        !previous.find_stored(&projection).exists()
    })
    .await;
}

#[tokio::test]
async fn node_exits_if_nothing_is_mounted_at_its_registered_mount_point() {
    let cluster = Cluster::start();
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let data_dir = directory.path().join("data");
    let mut node = cluster
        .start_node(0, |config| config.data_dir = data_dir.clone())
        .await;
    node.stop_process().await;
    let original = cluster.catalog.get_state().map.nodes[&node.id].clone();
    assert_eq!(
        original.registration.mount_point.as_deref(),
        Some("/dev/shm")
    );
    fs::remove_dir_all(&data_dir).unwrap();
    fs::write(directory.path().join("stray"), []).unwrap();
    for mount_point in [directory.path(), &data_dir] {
        let mut record = (*original).clone();
        record.registration.mount_point = Some(mount_point.display().to_string());
        let registration_count = cluster.catalog.update_state(|state| {
            state.map.nodes.insert(node.id, record.into());
            state.registration_count
        });
        node.start_process();
        let message = node.wait_for_exit().await.unwrap_err().to_string();
        assert!(message.contains("nothing is mounted"), "{message}");
        assert_eq!(
            cluster.catalog.get_state().registration_count,
            registration_count
        );
    }
    cluster
        .catalog
        .update_state(|state| state.map.nodes.insert(node.id, original));
    node.start_process();
    node.wait_until_complete().await;
}

#[tokio::test]
async fn previous_owner_reports_what_it_holds() {
    let cluster = Cluster::start();
    let (mut previous, owner, projections) = start_moved_group(&cluster, |_| {}).await;
    owner.store_segment(4).await;
    let [first, last] = [&projections[0], &projections[2]].map(|projection| {
        match cluster.catalog.get_state().verdicts[&projection.get_id()] {
            Verdict::Live(live) => live.committed_at,
            verdict => panic!("verdict={verdict:?}"),
        }
    });
    let is_complete = |report: &NodeReport| {
        report.gaps.iter().flatten().any(|gaps| {
            gaps.listed_through >= last && gaps.edits.is_empty() && gaps.last_lost_at.0 == 0
        })
    };
    previous
        .wait_for_report("a complete record", is_complete)
        .await;

    previous.stop_process().await;
    fs::remove_dir_all(&previous.config.data_dir).unwrap();
    previous.start_process();
    let has_loss = |report: &NodeReport| {
        let mut groups = report.gaps.iter().flatten();
        groups.any(|gaps| gaps.missing_count == 3 && gaps.last_lost_at == last)
    };
    previous.wait_for_report("the loss", has_loss).await;
    let ranges = cluster.catalog.get_state().gap_ranges[&(previous.id, GROUP)].clone();
    assert!(matches!(ranges[..], [range] if range.start.index == first && range.end.index > last));
}

#[tokio::test]
async fn repair_of_an_unknown_segment_ends_only_if_the_index_omits_it() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = Projection::generate(1, SLOT);
    let segment = projection.get_id();
    cluster.commit_segment(&projection);
    let committed_at = cluster.catalog.get_state().get_index();
    let has_failed = |report: &NodeReport| report.repair.unrecoverable_count == 1;
    node.wait_for_report("the failed repair", has_failed).await;
    let listed_count = cluster.catalog.update_state(|state| {
        state.verdicts.insert(segment, Verdict::Unknown);
        state.listed_entry_count
    });
    wait_until("two more listings", || {
        let state = cluster.catalog.get_state();
        assert!(state.reports[&node.id].groups[0].complete_through < committed_at);
        state.listed_entry_count >= listed_count + 2
    })
    .await;
    cluster
        .catalog
        .update_state(|state| state.log[committed_at.0 as usize - 1] = None);
    node.wait_until_complete().await;
}
