//! A full disk, I/O errors and exhausted file descriptors cause refusals, and lose nothing.

use crate::support::*;
use anyhow::{Context, Result};
use coravel_cluster_tests::disk::list_projections;
use coravel_cluster_tests::{SEGMENT_SIZE, TestCluster, TestOptions, generate_content, wait_until};
use coravel_devcluster::{DevClusterError, Role};
use coravel_types::DiskHealth;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use std::collections::BTreeSet;
use std::fs;

const TWO_NODES: [&str; 2] = ["op0-node0", "op1-node0"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_refuse_writes_serve_reads_and_recover_after_deletions() -> Result<()> {
    let settings = [
        "node.capacity_bytes=2000000",
        "catalog.monitor.grace_period=200ms",
    ];
    let cluster = TestCluster::start(&TestOptions::default().with_settings(&settings)).await?;
    let mut objects = preload_objects(&cluster, "kept", 4).await?;
    let mut key_count = 0;
    let refusal = loop {
        let (key, content) = (
            format!("filler{key_count}"),
            generate_content(key_count, SEGMENT_SIZE),
        );
        match cluster.s3[0].put_object(&key, content.clone()).await {
            Ok(_) => objects.insert(key, content),
            Err(error) => break error,
        };
        key_count += 1;
        assert!(key_count < 100, "the capacity is ignored");
    };
    let message = refusal.to_string();
    check_refusal(Err::<(), _>(refusal))?;
    assert!(
        message.contains("full"),
        "the error does not name the cause: {message}"
    );
    cluster.check_objects(&objects).await?;

    for index in 0..key_count {
        let key = format!("filler{index}");
        cluster.s3[0].delete_object(&key).await?;
        objects.remove(&key);
    }
    objects.extend(cluster.put_objects("later", [SEGMENT_SIZE; 4]).await?);
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_errors_are_bypassed_and_delete_nothing() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 8).await?;
    // Opening a symbolic link to itself fails with ELOOP. After a restart no extent is open.
    cluster.stop_processes(&TWO_NODES)?;
    cluster.start_and_wait(&TWO_NODES).await?;
    cluster.wait_until_repaired().await?;
    let (mut paths, mut projection_count) = (BTreeSet::new(), 0);
    for name in TWO_NODES {
        for projection in list_projections(&cluster.get_process(name)?.data_dir) {
            paths.insert(projection.find_file()?);
            projection_count += 1;
        }
    }
    // The replacement is atomic: a group that loads while its extent is absent is repaired at once.
    let link_path = cluster.get_directory().join("link");
    for path in &paths {
        std::os::unix::fs::symlink(path, &link_path)?;
        fs::rename(&link_path, path)?;
    }
    cluster.check_objects(&objects).await?;
    // The gateway may prefer the four intact nodes. While one is paused, a read must try the others.
    let paused_nodes = ["op2-node0"];
    cluster.pause_processes(&paused_nodes)?;
    let resume_after_error = async {
        wait_until("a read that gets an I/O error", async || {
            let failure_count = cluster.read_metric("gateway0", "client_source_failures");
            Ok(failure_count.await? > 0.0)
        })
        .await?;
        Ok(cluster.resume_processes(&paused_nodes)?)
    };
    tokio::try_join!(cluster.check_objects(&objects), resume_after_error)?;
    let scrub_arguments = ["scrub", "start", "--wait"];
    let message = cluster
        .run_command(&scrub_arguments)
        .await
        .unwrap_err()
        .to_string();
    assert!(
        message.contains(&format!("{projection_count} projections remain damaged")),
        "{message}"
    );
    cluster.check_objects(&objects).await?;
    paths.iter().try_for_each(fs::remove_file)?;
    cluster.run_command(&scrub_arguments).await?;
    for name in cluster.list_names(Role::Node) {
        assert_eq!(
            cluster
                .read_metric(&name, "node_deleted_projections")
                .await?,
            0.0,
            "{name}"
        );
    }
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_disks_are_reported_and_acknowledge_nothing() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = preload_objects(&cluster, "object", 8).await?;
    // A running node can create a head file during the removal, which then fails.
    cluster.pause_processes(&TWO_NODES)?;
    cluster.wait_until_paused(&TWO_NODES).await?;
    for name in TWO_NODES {
        fs::remove_dir_all(&cluster.get_process(name)?.data_dir)?;
    }
    cluster.resume_processes(&TWO_NODES)?;
    check_refusal(cluster.s3[0].put_object("refused", vec![1; 1000]).await)?;
    for name in TWO_NODES {
        wait_for_node(&cluster, name, "a failed disk", |node| {
            node.disk_health == Some(DiskHealth::Failed)
        })
        .await?;
    }
    let status = cluster.wait_for("a status", |_| true).await?;
    assert!(!status.writable && !status.full_redundancy);
    cluster.check_objects(&objects).await?;

    cluster.kill_processes(&TWO_NODES)?;
    for name in TWO_NODES {
        fs::create_dir(&cluster.get_process(name)?.data_dir)?;
    }
    cluster.start_and_wait(&TWO_NODES).await?;
    check_absence(&cluster, "refused").await?;
    finish_with_objects(cluster, &objects).await
}

/// Sets the soft limit of the cluster's own processes. `None` restores the hard limit.
fn limit_descriptors(
    cluster: &TestCluster,
    names: &[impl AsRef<str>],
    limit: Option<u64>,
) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    for name in names {
        let pid = cluster
            .get_process(name.as_ref())?
            .pid
            .and_then(Pid::from_raw);
        let pid = pid.context("the process has not started")?;
        prlimit(
            Some(pid),
            Resource::Nofile,
            Rlimit {
                current: limit.or(maximum),
                maximum,
            },
        )?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_without_descriptors_refuse_writes_and_recover_without_a_restart() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut objects = preload_objects(&cluster, "before", 8).await?;
    // A write to an open extent needs no descriptor, and a restart closes the extents.
    cluster.stop_processes(&TWO_NODES)?;
    cluster.start_and_wait(&TWO_NODES).await?;
    cluster.wait_until_repaired().await?;
    // These open the gateway's connections for probes and for uploads, and the extent of one group.
    cluster.s3[0].delete_object("absent").await?;
    objects.extend(cluster.put_objects("connected", [1000]).await?);
    cluster.wait_until_repaired().await?;
    limit_descriptors(&cluster, &TWO_NODES, Some(3))?;
    for _ in 0..10 {
        // Each segment has its own group.
        let result = cluster.s3[0]
            .put_object("refused", vec![1; 8 * SEGMENT_SIZE])
            .await;
        let message = format!("{result:?}");
        check_refusal(result)?;
        assert!(message.contains("no free file descriptor"), "{message}");
    }
    cluster.check_objects(&objects).await?;
    assert!(
        cluster.read_log(TWO_NODES[0])?.contains("file descriptor"),
        "the log does not name the cause"
    );

    limit_descriptors(&cluster, &TWO_NODES, None)?;
    objects.extend(cluster.put_objects("after", [1000; 4]).await?);
    check_absence(&cluster, "refused").await?;
    finish_with_objects(cluster, &objects).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_and_catalog_survive_exhausted_descriptors() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let mut objects = preload_objects(&cluster, "before", 8).await?;
    let names = [cluster.find_leader().await?, "gateway0".to_owned()];
    limit_descriptors(&cluster, &names, Some(3))?;
    for name in &names {
        let address = cluster.get_process(name)?.listen_address;
        let _socket = tokio::net::TcpStream::connect(address).await?;
        wait_until(&format!("the cause in the log of {name}"), async || {
            Ok(cluster.read_log(name)?.contains("Too many open files"))
        })
        .await?;
    }
    limit_descriptors(&cluster, &names, None)?;
    assert!(cluster.is_any_running(&names[1..])?);
    // A replica stops when it cannot write its log, and may still be stopping.
    match cluster.wait_until_ready(&names).await {
        Err(DevClusterError::ProcessExited { name, .. }) if name == names[0] => {
            cluster.start_and_wait(&names).await?;
        }
        result => result?,
    }
    objects.extend(cluster.put_objects("after", [1000; 4]).await?);
    finish_with_objects(cluster, &objects).await
}
