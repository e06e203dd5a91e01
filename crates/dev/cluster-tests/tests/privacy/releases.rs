//! Chains that mix this release with the real binary of the previous one.

use crate::capture::list_repaired_segments;
use crate::coalitions::check_masks;
use crate::fixture::RelayedCluster;
use anyhow::{Result, ensure};
use coravel_cluster_tests::{ReleaseVersion, STRIPE_SIZE, TestCluster, TestOptions, wait_until};
use coravel_protocol::node::{BatchRequest, NodeRequest, RepairMethod};
use coravel_types::*;
use std::collections::BTreeSet;

async fn wipe_and_repair(cluster: &mut TestCluster, name: &str) -> Result<()> {
    cluster.wipe_processes(&[name])?;
    cluster.start_and_wait(&[name]).await?;
    let metric = "repair_attempts_total{outcome=\"restored\"";
    wait_until(&format!("the repair of {name}"), async || {
        Ok(cluster.read_metric(name, metric).await? >= 1.0)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_release_works_at_each_position_of_a_chain() -> Result<()> {
    let options = TestOptions::default().with_release(ReleaseVersion::Previous);
    let mut fixture = RelayedCluster::start_with_options(&options).await?;
    let objects = fixture
        .cluster
        .put_objects("object", [12 * STRIPE_SIZE + 1])
        .await?;
    fixture.cluster.wait_until_repaired().await?;
    let segment = fixture.fetch_manifest("object0").await?.segments[0].descriptor;
    let owners = fixture.list_owners(segment.id);
    let get_name = |node: &NodeId| Ok(fixture.find_process(Identity::Node(*node))?.name.clone());
    let names = owners.iter().map(get_name).collect::<Result<Vec<_>>>()?;
    // Only slot 0 keeps the previous release.
    fixture
        .cluster
        .install_release(&names[1..], ReleaseVersion::Current)
        .await?;

    let caller = fixture.load_node_credentials(owners[5])?;
    for position in 0..4 {
        let mut parties = [0, 1, 2, 3, 5].map(|index| owners[index]);
        parties.swap(0, position);
        let request = NodeRequest::RepairBatch(Box::new(BatchRequest {
            items: vec![BatchItem::from_segment(segment)],
            method: RepairMethod::Chain {
                parties,
                nonce: [7; 32],
            },
            map_version: fixture.fetch_map_version().await?,
            window_size: 1 << 16,
            mask_cipher: None,
            reports_delays: None,
        }));
        let header = segment.to_header(Slot::ALL[5]);
        fixture
            .check_acceptance(&caller, parties[3], &request, header)
            .await?;
    }

    // Without the spare, a target of this release needs the helper of the previous one.
    fixture.cluster.kill_processes(&names[4..5])?;
    wipe_and_repair(&mut fixture.cluster, &names[5]).await?;
    // The lease's roster may still list the old disk of slot 5, and then needs the spare's.
    fixture.cluster.start_and_wait(&names[4..5]).await?;
    wipe_and_repair(&mut fixture.cluster, &names[0]).await?;

    let segments = list_repaired_segments(&fixture, &fixture.relays.list_exchanges())?;
    check_masks(&segments);
    let attempts = segments[0]
        .attempts
        .iter()
        .filter(|attempt| !attempt.links[2].is_empty());
    let positions = attempts.filter_map(|attempt| {
        attempt
            .plan
            .parties
            .iter()
            .position(|party| *party == owners[0])
    });
    let positions: BTreeSet<_> = positions.collect();
    ensure!(positions.len() == 5, "positions={positions:?}");
    // The four remaining projections include both repaired ones.
    fixture.cluster.kill_processes(&names[3..5])?;
    fixture.cluster.check_objects(&objects).await?;
    fixture.cluster.finish()
}
