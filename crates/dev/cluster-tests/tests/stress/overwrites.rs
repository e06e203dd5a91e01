//! Objects are overwritten with content of equal length, or deleted, during their repairs (P4).

use crate::support::*;
use anyhow::{Result, ensure};
use coravel_cluster_tests::{TestCluster, generate_content, wait_until};
use coravel_types::SegmentId;
use std::collections::BTreeMap;
use std::ops::Range;

const OBJECT_COUNT: usize = 3000;
const OBJECT_SIZE: usize = 64 << 10;
/// Change while the ceiling holds their repairs.
const HELD_INDEXES: Range<usize> = 0..1200;
/// Change while their repairs complete.
const RACING_INDEXES: Range<usize> = 1200..2400;

/// Returns the seed of the object's final content, or `None` if it is deleted.
fn get_final_seed(index: usize) -> Option<u64> {
    if index < RACING_INDEXES.end {
        (!index.is_multiple_of(3)).then_some((OBJECT_COUNT + index) as u64)
    } else {
        Some(index as u64)
    }
}

fn list_live_keys() -> Vec<String> {
    let indexes = (0..OBJECT_COUNT).filter(|&index| get_final_seed(index).is_some());
    indexes.map(format_key).collect()
}

async fn change_objects(cluster: &TestCluster, indexes: Range<usize>) -> Result<()> {
    run_requests(indexes, async |index| {
        let (s3, key) = (&cluster.s3[0], format_key(index));
        match get_final_seed(index) {
            Some(seed) => drop(
                s3.put_object(&key, generate_content(seed, OBJECT_SIZE))
                    .await?,
            ),
            None => s3.delete_object(&key).await?,
        }
        Ok(())
    })
    .await
}

async fn check_final_objects(cluster: &TestCluster) -> Result<()> {
    for index in 0..OBJECT_COUNT {
        let key = format_key(index);
        let actual = match cluster.s3[0].get_object(&key).await {
            Err(error) if error.get_status() == Some(404) => None,
            result => Some(result?),
        };
        let expected = get_final_seed(index).map(|seed| generate_content(seed, OBJECT_SIZE));
        ensure!(actual == expected, "{key} is not at its last version");
    }
    Ok(())
}

/// Returns the repaired cluster, and the files that the gateway wrote to the replaced operator.
async fn change_objects_during_repairs(
    settings: &[&str],
) -> Result<(TestCluster, BTreeMap<SegmentId, Vec<u8>>)> {
    let options = build_holding_options(OBJECT_COUNT, OBJECT_SIZE).with_settings(settings);
    let mut cluster = TestCluster::start(&options).await?;
    preload_objects(&cluster, OBJECT_COUNT, OBJECT_SIZE).await?;
    let mut original_contents = BTreeMap::new();
    for (segment, projection) in list_segments(&cluster, &cluster.list_node_names(OLD_OPERATOR)?)? {
        original_contents.insert(segment, projection.read_contents()?);
    }
    let targets = replace_with_ceiling(&mut cluster, HOLDING_CEILING).await?;
    let is_held = |count| count >= OBJECT_COUNT * 9 / 10;
    let held_count = wait_for_metric(&cluster, &targets, "repair_receiving", is_held).await?;

    change_objects(&cluster, HELD_INDEXES).await?;
    let is_cancelled = |count| count <= OBJECT_COUNT - HELD_INDEXES.len();
    let racing_count = wait_for_metric(
        &cluster,
        &targets,
        "repair_attempts_in_flight",
        is_cancelled,
    )
    .await?;
    ensure!(
        racing_count > RACING_INDEXES.len(),
        "only {racing_count} repairs are still held"
    );
    eprintln!("{held_count} repairs in flight before the changes, {racing_count} at the release");

    // With four reachable projections, every segment is exempt from the ceiling.
    let middle = RACING_INDEXES.start.midpoint(RACING_INDEXES.end);
    change_objects(&cluster, RACING_INDEXES.start..middle).await?;
    cluster.kill_processes(&["op0-node0"])?;
    change_objects(&cluster, middle..RACING_INDEXES.end).await?;
    wait_until_drained(&cluster, &targets).await?;

    cluster.start_and_wait(&["op0-node0"]).await?;
    cluster.wait_until_repaired().await?;
    wait_until_drained(&cluster, &list_current_nodes(&cluster)?).await?;
    cluster.verify_objects(&list_live_keys()).await?;
    Ok((cluster, original_contents))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn superseded_and_current_projections_equal_their_own_version() -> Result<()> {
    let (cluster, original_contents) = change_objects_during_repairs(&[]).await?;
    let mut repaired_count = 0;
    for (segment, projection) in list_segments(&cluster, &cluster.list_node_names(NEW_OPERATOR)?)? {
        if let Some(expected) = original_contents.get(&segment) {
            ensure!(
                projection.read_contents()? == *expected,
                "{projection:?} differs from the gateway's encode"
            );
            repaired_count += 1;
        }
    }
    let unchanged_count = OBJECT_COUNT - RACING_INDEXES.end;
    ensure!(
        repaired_count >= unchanged_count,
        "{repaired_count} projections were repaired"
    );
    eprintln!(
        "{} repairs committed an old version",
        repaired_count - unchanged_count
    );
    // Every read now needs the new operator's projection.
    cluster.kill_processes(&["op1-node0", "op2-node0"])?;
    check_final_objects(&cluster).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repairs_do_not_bring_back_collected_segments() -> Result<()> {
    let settings = [
        "catalog.monitor.grace_period=200ms",
        "node.sweep_interval=2s",
    ];
    let (mut cluster, _) = change_objects_during_repairs(&settings).await?;
    // The segments of a PUT that got 503 are kept until its lease closes, which a shutdown does.
    cluster.stop_processes(&["gateway0"])?;
    cluster.start_and_wait(&["gateway0"]).await?;
    // Each live projection has been verified, so an equal count excludes any other file.
    let live_count = list_live_keys().len();
    for name in list_current_nodes(&cluster)? {
        wait_until(&format!("{live_count} projections on {name}"), async || {
            Ok(list_segments(&cluster, std::slice::from_ref(&name))?.len() == live_count)
        })
        .await?;
    }
    check_final_objects(&cluster).await?;
    cluster.finish()
}
