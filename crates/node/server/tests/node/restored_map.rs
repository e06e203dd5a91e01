//! Groups that moved after the backup from which the catalog is restored.

use crate::cluster::*;
use coravel_types::CatalogIncarnation;

#[tokio::test]
async fn owner_in_a_restored_map_copies_the_group_from_every_node_that_stores_it() {
    let cluster = Cluster::start();
    let mut holders = Vec::new();
    for index in 0..2 {
        let node = cluster.start_node(index, |_| {}).await;
        let previous_owners = Vec::from_iter((0..index).map(|index| get_node_id(1, index)));
        cluster.assign_group(node.id, &previous_owners);
        let projection = Projection::generate(index, SLOT);
        node.put_projection(GATEWAY, &projection).await.unwrap();
        holders.push((node, projection));
    }
    let mut owner = cluster.start_node(2, |_| {}).await;
    owner.stop_process().await;
    for (node, _) in &mut holders {
        node.stop_process().await;
    }
    for (_, projection) in &holders {
        cluster.commit_segment(projection);
    }
    cluster
        .catalog
        .update_state(|state| state.map.version.incarnation = CatalogIncarnation(2));
    cluster.assign_group(owner.id, &[]);
    for (node, projection) in &mut holders {
        node.start_process();
        let expected = [(GROUP, projection.blocks.len() as u64)];
        node.wait_for_report("the offer", |report| {
            report.offered_group_count == 1 && report.offered_bytes == expected
        })
        .await;
    }
    owner.start_process();
    owner.wait_until_complete().await;
    for (node, projection) in &holders {
        owner.assert_stored(projection).await;
        node.wait_for_report("the confirmation", |report| {
            report.offered_group_count == 0 && report.offered_bytes.is_empty()
        })
        .await;
        wait_until("the erasure", || !node.find_stored(projection).exists()).await;
    }
}

#[tokio::test]
async fn report_includes_a_released_group_until_its_owner_confirms_it() {
    let cluster = Cluster::start();
    let mut holder = cluster.start_node(0, |_| {}).await;
    let projection = holder.store_segment(1).await;
    let mut owner = cluster.start_node(1, |_| {}).await;
    cluster.assign_group(owner.id, &[holder.id]);
    owner.wait_until_complete().await;
    owner.stop_process().await;
    holder.stop_process().await;
    cluster.release_previous_owners();
    holder.start_process();
    let expected = [(GROUP, projection.blocks.len() as u64)];
    holder
        .wait_for_report("the released group", |report| {
            report.offered_group_count == 0 && report.offered_bytes == expected
        })
        .await;
    owner.start_process();
    holder
        .wait_for_report("the confirmation", |report| report.offered_bytes.is_empty())
        .await;
}

/// Returns the owner in a restored map, and a node that stores its confirmed projection.
async fn restore_moved_group(
    cluster: &Cluster,
    keeps_checkpoint: bool,
) -> ([Node<'_>; 2], Projection) {
    let mut holder = cluster.start_node(0, |_| {}).await;
    let projection = holder.store_segment(1).await;
    let owner = cluster.start_node(1, |_| {}).await;
    cluster.assign_group(owner.id, &[holder.id]);
    owner.wait_until_complete().await;
    holder.stop_process().await;
    if !keeps_checkpoint {
        std::fs::remove_file(holder.config.data_dir.join("checkpoint")).unwrap();
    }
    cluster
        .catalog
        .update_state(|state| state.map.version.incarnation.0 += 1);
    cluster.release_previous_owners();
    holder.start_process();
    holder.wait_for_report("the first report", |_| true).await;
    ([owner, holder], projection)
}

#[tokio::test]
async fn node_deletes_a_confirmed_group_from_before_a_restore() {
    for keeps_checkpoint in [true, false] {
        let cluster = Cluster::start();
        let ([owner, holder], projection) = restore_moved_group(&cluster, keeps_checkpoint).await;
        wait_until("the erasure", || !holder.find_stored(&projection).exists()).await;
        owner.assert_stored(&projection).await;
    }
}
