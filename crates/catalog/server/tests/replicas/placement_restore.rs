//! Restores of backups from before the placement of the groups.

use crate::backups::{start_with_archive, wait_for_archive};
use crate::cluster::Cluster;
use crate::registrations::{enrol_operator, register_node};
use coravel_catalog::{ReplicaError, RestoreOptions, restore_data_dir};
use coravel_protocol::command::{AdminCommand, Command};
use coravel_types::{CatalogHostId, Identity, NodeId, OperatorId, Slot};
use std::time::Duration;

async fn place_groups(cluster: &Cluster) {
    let admin = cluster.create_client(Identity::Admin);
    for slot in Slot::ALL {
        let operator = OperatorId(slot.to_index() as u32);
        enrol_operator(cluster, operator, Some(slot)).await;
        register_node(cluster, NodeId { operator, index: 0 }).await;
    }
    let placement = Command::Administer(AdminCommand::PlaceGroups {
        group_count: 16,
        allow_shared_hosts: false,
    });
    admin.run_command(placement).await.unwrap();
}

#[tokio::test]
async fn snapshot_before_the_placement_restores_only_with_a_log_that_includes_it() {
    let cluster = start_with_archive(Duration::from_secs(3600)).await;
    cluster.create_bucket("early").await;
    let snapshot_path = wait_for_archive(&cluster, 0).await.snapshot_path;
    let generation = snapshot_path.parent().unwrap();
    let restore_path = |path| {
        let options = RestoreOptions {
            requires_placement: true,
            ..RestoreOptions::from_path(path)
        };
        let directory = tempfile::tempdir().unwrap();
        let host = CatalogHostId(0);
        restore_data_dir(directory.path(), host, &cluster.addresses, &options)
    };
    let assert_refused = |path| {
        let result = restore_path(path);
        let is_refused = matches!(result, Err(ReplicaError::BackupBeforePlacement { .. }));
        assert!(is_refused, "{result:?}");
    };
    assert_refused(generation);

    place_groups(&cluster).await;
    wait_for_archive(&cluster, 0).await;
    assert_refused(&snapshot_path);
    let summary = restore_path(generation).unwrap();
    assert_eq!(summary.snapshot_path, snapshot_path);
}
