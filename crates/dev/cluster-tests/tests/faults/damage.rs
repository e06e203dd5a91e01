//! Damaged and lost projections: scrub, audit, repair, and what the status says meanwhile.

use crate::support::*;
use anyhow::Result;
use coravel_cluster_tests::disk::{Damage, list_projections};
use coravel_cluster_tests::{SEGMENT_SIZE, STRIPE_SIZE, TestCluster, TestOptions, wait_until};
use coravel_devcluster::Role;

const NO_AUDIT: &str = "gateway.client.audit.segment_count=0";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_stay_right_and_scrub_restores_the_bytes_of_damaged_projections() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default().with_settings(&[NO_AUDIT])).await?;
    let objects = preload_objects(&cluster, "object", 20).await?;
    for (names, is_read) in [
        (["op0-node0", "op3-node0"], false),
        (["op1-node0", "op2-node0"], true),
    ] {
        let mut originals = Vec::new();
        for name in names {
            let projections = list_projections(&cluster.get_process(name)?.data_dir);
            for (projection, damage) in projections.into_iter().zip(Damage::ALL.into_iter().cycle())
            {
                let original = projection.read_contents()?;
                damage.apply_to_projection(&projection, 997 * originals.len() as u64)?;
                originals.push((projection, original));
            }
        }
        if is_read {
            cluster.check_objects(&objects).await?;
        }
        cluster.run_command(&["scrub", "start", "--wait"]).await?;
        for (projection, original) in originals {
            assert!(
                projection.read_contents()? == original,
                "{projection:?} differs"
            );
        }
    }
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verification_reads_the_disks_although_reads_use_the_page_cache() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default().with_settings(&[NO_AUDIT])).await?;
    let objects = cluster.put_objects("key", [SEGMENT_SIZE]).await?;
    cluster.wait_until_repaired().await?;
    let sum_metric = async |prefix| {
        let mut sum = 0.0;
        for name in cluster.list_names(Role::Node) {
            sum += cluster.read_metric(&name, prefix).await?;
        }
        anyhow::Ok(sum)
    };
    for _ in 0..4 {
        cluster.check_objects(&objects).await?;
    }
    let cached_bytes = sum_metric("disk_cached_bytes_total").await?;
    assert!(
        cached_bytes >= SEGMENT_SIZE as f64,
        "cached_bytes={cached_bytes}"
    );
    cluster.verify_objects(objects.keys()).await?;
    let metric = r#"disk_bytes_total{class="upload",operation="read"}"#;
    let disk_bytes = sum_metric(metric).await?;
    assert!(
        disk_bytes >= 1.5 * SEGMENT_SIZE as f64,
        "disk_bytes={disk_bytes}"
    );
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_names_an_operator_that_discards_data_while_it_reports_complete() -> Result<()> {
    let options = TestOptions::default().with_settings(&["gateway.client.audit.interval=100ms"]);
    let cluster = TestCluster::start(&options).await?;
    let objects = preload_objects(&cluster, "object", 8).await?;
    let projections = list_projections(&cluster.get_process("op4-node0")?.data_dir);
    projections
        .iter()
        .try_for_each(|projection| projection.remove().map(drop))?;

    let status = cluster
        .wait_for("an audit failure", |status| {
            find_operator(status, "op4").audit_failure_count > 0
        })
        .await?;
    for operator in status
        .operators
        .iter()
        .filter(|operator| operator.name != "op4")
    {
        assert_eq!(operator.audit_failure_count, 0, "{}", operator.name);
    }
    wait_until("the restored projections", async || {
        Ok(projections.iter().all(|projection| projection.exists()))
    })
    .await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_does_not_report_a_projection_that_arrived_while_it_waited() -> Result<()> {
    let options = TestOptions::default().with_settings(&["gateway.client.audit.interval=100ms"]);
    let mut cluster = TestCluster::start(&options).await?;
    let objects = preload_objects(&cluster, "object", 1).await?;
    let projections = cluster.find_projections("op4-node0", "object0").await?;
    cluster.kill_processes(&["gateway0"])?;
    // Each audit waits for the silence timeout of this node.
    cluster.pause_processes(&["op0-node0"])?;
    let removed = projections[0].remove()?;
    cluster.start_and_wait(&["gateway0"]).await?;

    let count_audits = async || cluster.read_metric("gateway0", "client_audited").await;
    wait_until("five answers", async || Ok(count_audits().await? >= 5.0)).await?;
    removed.restore()?;
    cluster.resume_processes(&["op0-node0"])?;
    wait_until("the next audit", async || Ok(count_audits().await? >= 12.0)).await?;
    let failure_count = cluster.read_metric("gateway0", "client_audit_failures");
    assert_eq!(failure_count.await?, 0.0);
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_finding_ends_although_the_reporting_gateway_restarted() -> Result<()> {
    let options = TestOptions::default().with_settings(&["gateway.client.audit.interval=100ms"]);
    let mut cluster = TestCluster::start(&options).await?;
    let objects = preload_objects(&cluster, "object", 1).await?;
    // With three helpers, the projection stays absent until the gateway has been killed.
    let helpers = ["op0-node0", "op1-node0"];
    cluster.kill_processes(&helpers)?;
    list_projections(&cluster.get_process("op4-node0")?.data_dir)[0].remove()?;
    cluster
        .wait_for("an audit failure", |status| {
            find_operator(status, "op4").audit_failure_count > 0
        })
        .await?;

    // A sample is unlikely to contain a given segment of a large cluster.
    cluster.kill_processes(&["gateway0"])?;
    cluster.set_config_value("gateway0", "gateway.client.audit.segment_count", 0)?;
    cluster
        .start_and_wait(&[helpers[0], helpers[1], "gateway0"])
        .await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_is_rebuilt_by_stripes_when_every_helper_has_a_damaged_block() -> Result<()> {
    let mut cluster =
        TestCluster::start(&TestOptions::default().with_settings(&[NO_AUDIT])).await?;
    let objects = cluster.put_objects("object", [SEGMENT_SIZE; 3]).await?;
    cluster.wait_until_repaired().await?;
    for slot_index in 1..=5 {
        let name = format!("op{slot_index}-node0");
        for projection in list_projections(&cluster.get_process(&name)?.data_dir) {
            projection.change_contents(|contents| {
                let offset = contents.len() * slot_index / 6;
                contents[offset] ^= 1;
            })?;
        }
    }
    cluster.wipe_processes(&["op0-node0"])?;
    cluster.replace_operator("op0", "successor").await?;
    wait_until("the repairs", async || {
        Ok(count_projections(&cluster, &["successor-node0"])? == objects.len())
    })
    .await?;
    cluster.run_command(&["scrub", "start", "--wait"]).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_projections_with_pairwise_damaged_stripes_are_restored() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default().with_settings(&[NO_AUDIT])).await?;
    let objects = cluster.put_objects("object", [SEGMENT_SIZE]).await?;
    cluster.wait_until_repaired().await?;
    let mut originals = Vec::new();
    for (slot_index, stripes) in [[3, 7], [7, 11], [3, 11]].into_iter().enumerate() {
        let name = format!("op{slot_index}-node0");
        let projection = cluster.find_projections(&name, "object0").await?.remove(0);
        let original = projection.read_contents()?;
        projection.change_contents(|contents| {
            for stripe in stripes {
                let block_size = contents.len() / (SEGMENT_SIZE / STRIPE_SIZE);
                contents[block_size * stripe + block_size / 2] ^= 1;
            }
        })?;
        originals.push((projection, original));
    }
    cluster.run_command(&["scrub", "start", "--wait"]).await?;
    for (projection, original) in originals {
        assert!(
            projection.read_contents()? == original,
            "{projection:?} differs"
        );
    }
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_bytes_in_different_stripes_of_two_operators_are_restored_beside_an_empty_third()
-> Result<()> {
    /// Adding the generator polynomial of CRC64-NVME leaves a block's checksum unchanged.
    const POLYNOMIAL: u128 = 0x9A6C_9329_AC4B_C9B5 << 1 | 1;
    let mut cluster =
        TestCluster::start(&TestOptions::default().with_settings(&[NO_AUDIT])).await?;
    let objects = cluster.put_objects("object", [SEGMENT_SIZE; 3]).await?;
    cluster.wait_until_repaired().await?;
    cluster.wipe_processes(&["op0-node0"])?;
    let mut originals = Vec::new();
    for (name, stripes) in [("op1-node0", [3, 9]), ("op2-node0", [7, 11])] {
        for projection in list_projections(&cluster.get_process(name)?.data_dir) {
            let original = projection.read_contents()?;
            projection.change_contents(|contents| {
                let block_size = contents.len() / (SEGMENT_SIZE / STRIPE_SIZE);
                for stripe in stripes {
                    let bytes = contents[block_size * stripe + block_size / 2..].iter_mut();
                    bytes
                        .zip(POLYNOMIAL.to_le_bytes())
                        .for_each(|(byte, mask)| *byte ^= mask);
                }
            })?;
            originals.push((projection, original));
        }
    }
    cluster.start_and_wait(&["op0-node0"]).await?;
    wait_until("the repairs", async || {
        let mut originals = originals.iter();
        Ok(
            count_projections(&cluster, &["op0-node0"])? == objects.len()
                && originals.all(|(projection, original)| {
                    projection
                        .read_contents()
                        .is_ok_and(|contents| contents == *original)
                }),
        )
    })
    .await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn irreparable_object_is_named_stops_no_other_and_ends_with_its_deletion() -> Result<()> {
    let options = TestOptions::default().with_settings(&[NO_AUDIT]);
    let mut cluster = TestCluster::start(&options.with_plain_names()).await?;
    let mut objects = preload_objects(&cluster, "object", 40).await?;
    let lost_key = "object4";
    objects.remove(lost_key);
    for name in ["op1-node0", "op2-node0"] {
        cluster
            .find_projections(name, lost_key)
            .await?
            .iter()
            .try_for_each(|projection| projection.remove().map(drop))?;
    }
    cluster.wipe_processes(&["op0-node0"])?;
    cluster.replace_operator("op0", "successor").await?;

    let status = cluster
        .wait_for("the object's name", |status| {
            !status.unrecoverable_objects.is_empty()
        })
        .await?;
    assert!(!status.full_redundancy && find_operator(&status, "successor").rebuilding);
    wait_until("all other repairs", async || {
        Ok(count_projections(&cluster, &["successor-node0"])? as u64 == status.segment_count - 1)
    })
    .await?;
    let status = cluster
        .wait_for("one name", |status| status.unrecoverable_objects.len() == 1)
        .await?;
    assert_eq!(status.unrecoverable_objects[0].key, lost_key);
    assert!(cluster.run_command(&["status"]).await?.contains(lost_key));
    let error = cluster.s3[0].get_object(lost_key).await.unwrap_err();
    assert_ne!(
        error.get_status(),
        Some(404),
        "only the catalog decides that a key is absent"
    );

    cluster.s3[0].delete_object(lost_key).await?;
    assert_eq!(
        cluster.wait_until_repaired().await?.unrecoverable_objects,
        []
    );
    check_absence(&cluster, lost_key).await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_is_not_full_while_a_wiped_or_rolled_back_node_lacks_data() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut objects = preload_objects(&cluster, "old", 20).await?;
    let name = "op5-node0";
    cluster.save_disk(name).await?;
    objects.extend(preload_objects(&cluster, "new", 100).await?);
    for is_wiped in [false, true] {
        if is_wiped {
            cluster.wipe_processes(&[name])?
        } else {
            cluster.roll_back_disk(name)?
        }
        let status = wait_for_node(&cluster, name, "the node to be down", |node| {
            node.disk_health.is_none()
        })
        .await?;
        assert!(!status.full_redundancy);
        // A new leader must not assume anything about a node that has not reported to it.
        let leader = cluster.find_leader().await?;
        cluster.restart_process(&leader)?;
        assert!(!cluster.wait_for_catalog_voters().await?.full_redundancy);
        cluster.start_processes(&[name])?;
        let status = cluster
            .wait_for("full redundancy", |status| status.full_redundancy)
            .await?;
        cluster.pause_processes(&[name])?;
        assert_eq!(
            count_projections(&cluster, &[name])? as u64,
            status.segment_count
        );
        cluster.resume_processes(&[name])?;
    }
    finish_with_objects(cluster, &objects).await
}

/// Large objects are stored first, so that padding from a reused buffer would not be zero.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn boundary_sizes_repair_to_the_same_bytes_and_decode_from_all_subsets() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut objects = preload_objects(&cluster, "large", 8).await?;
    let boundaries = [
        1,
        64,
        256,
        2048,
        STRIPE_SIZE,
        2 * STRIPE_SIZE,
        SEGMENT_SIZE,
        2 * SEGMENT_SIZE,
    ];
    objects.extend(
        cluster
            .put_objects(
                "boundary",
                boundaries.into_iter().flat_map(|size| size - 1..=size + 1),
            )
            .await?,
    );
    cluster.wait_until_repaired().await?;
    let nodes = cluster.list_names(Role::Node);
    for name in &nodes {
        cluster.wipe_processes(&[name])?;
        cluster.start_and_wait(&[name]).await?;
        cluster.wait_until_repaired().await?;
        cluster.verify_objects(objects.keys()).await?;
    }
    for (index, first) in nodes.iter().enumerate() {
        for second in &nodes[..index] {
            cluster.kill_processes(&[first, second])?;
            cluster.check_objects(&objects).await?;
            cluster.start_and_wait(&[first, second]).await?;
        }
    }
    finish_with_objects(cluster, &objects).await
}
