//! Repair beside unreadable sectors.

use crate::cluster::*;
use coravel_disk::{SimulatedDisk, SimulatedDiskConfig};
use coravel_protocol::gaps::CopyState;
use coravel_protocol::query::{IndexEntry, LiveSegment, Verdict};
use coravel_protocol::status::NodeReport;
use coravel_types::{CommitIndex, GroupId, WorkClass};
use std::time::Duration;
use tokio::time::sleep;

const GROUP_DIRECTORY: &str = "projections/group-0000";

async fn find_extent_path(disk: &SimulatedDisk) -> String {
    let entries = disk
        .open_disk()
        .list_directory(WorkClass::Read, GROUP_DIRECTORY)
        .await
        .unwrap();
    let extent = entries
        .iter()
        .find(|entry| entry.name.ends_with(".extent"))
        .unwrap();
    format!("{GROUP_DIRECTORY}/{}", extent.name)
}

#[tokio::test]
async fn projection_is_restored_from_two_sources_with_different_unreadable_sectors() {
    let cluster = Cluster::start();
    let projection = Projection::generate(1, SLOT);
    let mut sources: Vec<Node> = Vec::new();
    for (index, offset) in [(0, 100_000), (1, 300_000)] {
        let disk = SimulatedDisk::new(0, SimulatedDiskConfig::default());
        let mut node = cluster.start_node(index, |_| {}).await;
        node.stop_process().await;
        cluster.assign_group(
            node.id,
            &Vec::from_iter(sources.iter().map(|source| source.id)),
        );
        node.simulated_disk = Some(disk.clone());
        node.start_process();
        node.wait_until_complete().await;
        node.put_projection(GATEWAY, &projection).await.unwrap();
        let path = find_extent_path(&disk).await;
        disk.set_unreadable(path, offset..offset + 512).unwrap();
        sources.push(node);
    }
    let owner = cluster.start_node(2, |_| {}).await;
    cluster.assign_group(owner.id, &[sources[0].id, sources[1].id]);
    cluster.commit_segment(&projection);
    owner.wait_until_complete().await;
    owner.assert_stored(&projection).await;
}

#[tokio::test]
async fn scrub_restores_an_absent_projection_beside_an_unreadable_quarantine() {
    let cluster = Cluster::start();
    let previous = cluster.start_node(0, |_| {}).await;
    let [absent, quarantined] = [2, 3].map(|counter| Projection::generate(counter, SLOT));
    previous.put_projection(GATEWAY, &absent).await.unwrap();
    let disk = SimulatedDisk::new(0, SimulatedDiskConfig::default());
    let mut owner = cluster.start_node(1, |_| {}).await;
    owner.stop_process().await;
    owner.simulated_disk = Some(disk.clone());
    cluster.assign_group(owner.id, &[previous.id]);
    owner.start_process();
    owner.wait_until_complete().await;
    owner.put_projection(GATEWAY, &quarantined).await.unwrap();
    // The shutdown writes the group's index only with a changed watermark.
    cluster.catalog.update_state(|state| state.log.push(None));
    owner.wait_until_complete().await;
    owner.stop_process().await;
    for path in [
        find_extent_path(&disk).await,
        format!("{GROUP_DIRECTORY}/index"),
    ] {
        disk.set_unreadable(path, 0..512).unwrap();
    }
    owner.start_process();
    owner.wait_until_complete().await;
    // An entry below the watermark, as after a roll-back of the group's directory.
    cluster.catalog.update_state(|state| {
        let live = LiveSegment {
            descriptor: absent.get_descriptor(),
            committed_at: CommitIndex(1),
            acknowledged_slots: Default::default(),
        };
        state.log[0] = Some(IndexEntry::Live(live));
        state.verdicts.insert(absent.get_id(), Verdict::Live(live));
    });
    let summary = owner.run_scrub().await;
    assert_eq!((summary.damaged_count, summary.unrepaired_count), (1, 0));
    owner.assert_stored(&absent).await;
}

#[tokio::test]
async fn unloadable_group_neither_blocks_the_checks_of_moving_groups_nor_stays_lost() {
    let cluster = Cluster::start();
    let mut previous = cluster.start_node(0, |_| {}).await;
    previous.store_segment(1).await;
    previous.stop_process().await;
    // Two extents with one sequence number fail the load.
    let directory = previous.config.data_dir.join(GROUP_DIRECTORY);
    let duplicate_path = directory.join("00000001-000000000000000000000000.extent");
    std::fs::write(&duplicate_path, []).unwrap();
    let other_group = GroupId(1);
    cluster.assign_group(get_node_id(1, 1), &[previous.id]);
    cluster.catalog.update_state(|state| {
        state.map.groups.push(state.map.groups[0]);
        state
            .map
            .previous_owners
            .insert((other_group, SLOT), vec![previous.id]);
    });
    previous.start_process();
    let is_complete = |report: &NodeReport, group| {
        report.gaps.iter().flatten().any(|gaps| {
            gaps.group == group && gaps.listed_through >= gaps.epoch && gaps.missing_count == 0
        })
    };
    let has_loss =
        |report: &NodeReport| (report.gaps.iter().flatten()).any(|gaps| gaps.last_lost_at.0 > 0);
    let is_checked = |report: &NodeReport| is_complete(report, other_group) && has_loss(report);
    previous.wait_for_report("both checks", is_checked).await;

    std::fs::remove_file(duplicate_path).unwrap();
    let is_intact = |report: &NodeReport| is_complete(report, GROUP) && !has_loss(report);
    previous.wait_for_report("another check", is_intact).await;
}

/// Returns the only source of a committed projection.
async fn store_on_simulated_disk(cluster: &Cluster) -> (Node<'_>, SimulatedDisk, Projection) {
    let disk = SimulatedDisk::new(0, SimulatedDiskConfig::default());
    let mut node = cluster.start_node(0, |_| {}).await;
    node.stop_process().await;
    node.simulated_disk = Some(disk.clone());
    node.start_process();
    node.wait_until_complete().await;
    let projection = node.store_segment(1).await;
    node.wait_until_complete().await;
    (node, disk, projection)
}

async fn wait_until_unrecoverable(node: &Node<'_>) {
    let is_reported = |report: &NodeReport| report.repair.unrecoverable_count > 0;
    node.wait_for_report("the failed repair", is_reported).await;
}

#[tokio::test]
async fn copy_counts_as_stored_again_after_read_errors_that_outlast_a_verification() {
    let cluster = Cluster::start();
    let (node, disk, projection) = store_on_simulated_disk(&cluster).await;
    let path = find_extent_path(&disk).await;
    disk.set_unreadable(&path, 0..512).unwrap();
    let stripes = [projection.get_all_stripes()];
    node.read_ranges(GATEWAY, projection.header, &stripes)
        .await
        .unwrap_err();
    wait_until_unrecoverable(&node).await;
    // The node verifies such copies every 5 s.
    sleep(Duration::from_secs(6)).await;
    disk.set_readable(&path).unwrap();
    node.wait_until_complete().await;
}

#[tokio::test]
async fn readable_copy_on_a_full_copy_on_write_disk_is_not_unrecoverable() {
    let cluster = Cluster::start();
    let (mut node, disk, projection) = store_on_simulated_disk(&cluster).await;
    node.stop_process().await;
    let (files, path) = (disk.open_disk(), format!("{GROUP_DIRECTORY}/index"));
    files.remove_file(WorkClass::Read, path).await.unwrap();
    disk.set_copy_on_write(true);
    let space = files.get_space().unwrap();
    disk.set_capacity(space.total_bytes - space.available_bytes);
    node.start_process();
    node.wait_for_report("the first report", |_| true).await;
    node.assert_stored(&projection).await;
    let is_undurable = |report: &NodeReport| {
        assert_eq!(report.repair.unrecoverable_count, 0);
        let state = cluster.catalog.get_state();
        let ranges = state.gap_ranges.get(&(node.id, GROUP));
        ranges.is_some_and(|ranges| {
            ranges
                .iter()
                .any(|range| range.copy == CopyState::Undurable)
        }) && report.groups[0].complete_through < state.get_index()
    };
    node.wait_for_report("the readable copy", is_undurable)
        .await;
    disk.set_capacity(space.total_bytes);
    node.wait_until_complete().await;
}

#[tokio::test]
async fn readable_copy_on_an_unwritable_sector_is_not_unrecoverable() {
    let cluster = Cluster::start();
    let (node, disk, projection) = store_on_simulated_disk(&cluster).await;
    let path = find_extent_path(&disk).await;
    disk.set_unwritable(&path, 0..512).unwrap();
    disk.set_unreadable(&path, 0..512).unwrap();
    let stripes = [projection.get_all_stripes()];
    node.read_ranges(GATEWAY, projection.header, &stripes)
        .await
        .unwrap_err();
    wait_until_unrecoverable(&node).await;
    disk.set_readable(&path).unwrap();
    node.wait_until_complete().await;
    node.assert_stored(&projection).await;
}
