//! Disks that are almost full or stall.

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use coravel_protocol::catalog::CatalogRequest;
use coravel_protocol::command::{Operation, Precondition, Refusal};
use coravel_protocol::lifecycle::{Expiry, ExpiryTarget};
use coravel_protocol::versions::{BucketChange, Deletion, VersionName, VersionOperation};
use coravel_rpc::CatalogError;
use coravel_types::{CommitIndex, Identity, UploadId};
use std::collections::BTreeSet;

async fn restart_with_reserve(cluster: &mut Cluster, host: u32, reserved_bytes: u64) {
    cluster.adjust_config =
        Box::new(move |config| config.storage.reserved_bytes = Some(reserved_bytes));
    cluster.stop_host(host).await;
    cluster.start_hosts(&[host]).await;
}

async fn wait_for_fullness(cluster: &Cluster, expected: bool) {
    wait_until("every replica has polled the others", async || {
        let has_polled = |host| cluster.get_metric(host, "is_full") == f64::from(expected);
        HOSTS.into_iter().all(has_polled).then_some(())
    })
    .await
}

#[tokio::test]
async fn full_majority_refuses_new_data_and_serves_reads_and_deletions() {
    let mut cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("first").await.unwrap();
    for host in [0, 1, 2] {
        restart_with_reserve(&mut cluster, host, u64::MAX).await;
    }
    wait_for_fullness(&cluster, true).await;
    let result = writer.create_bucket("second").await;
    assert_eq!(result, Err(CatalogError::Refused(Refusal::CatalogFull)));
    let status = cluster.create_client(Identity::Admin).get_status().await;
    assert!(status.unwrap().catalog.is_full);
    cluster.assert_buckets(&["first"]).await;
    let bucket = "first".into();
    writer
        .run_operation(Operation::DeleteBucket { bucket })
        .await
        .unwrap();

    restart_with_reserve(&mut cluster, 2, 0).await;
    wait_for_fullness(&cluster, false).await;
    writer.create_bucket("third").await.unwrap();
    cluster.assert_buckets(&["third"]).await;
}

#[tokio::test]
async fn full_majority_refuses_new_delete_markers_and_decides_expiries() {
    let mut cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    let set_versioning = |is_enabled| {
        writer.run_operation(Operation::Versions(VersionOperation::ChangeBucket {
            bucket: "versioned".into(),
            change: BucketChange::SetVersioning { is_enabled },
        }))
    };
    let delete_key = |bucket: &str, key: &str, version| {
        writer.run_operation(Operation::Versions(VersionOperation::DeleteVersions {
            bucket: bucket.into(),
            deletions: vec![Deletion {
                key: key.into(),
                version,
                precondition: Precondition::None,
                bypasses_governance: false,
            }],
            keeps_locked_keys: None,
        }))
    };
    for bucket in ["plain", "versioned"] {
        writer.create_bucket(bucket).await.unwrap();
    }
    set_versioning(false).await.unwrap();
    delete_key("versioned", "null", None).await.unwrap();
    for host in [0, 1, 2] {
        restart_with_reserve(&mut cluster, host, u64::MAX).await;
    }
    wait_for_fullness(&cluster, true).await;

    let refusal = Err(CatalogError::Refused(Refusal::CatalogFull));
    assert_eq!(delete_key("plain", "absent", None).await, Ok(()));
    assert_eq!(delete_key("versioned", "absent", None).await, refusal);
    assert_eq!(delete_key("versioned", "null", None).await, Ok(()));
    set_versioning(true).await.unwrap();
    assert_eq!(delete_key("versioned", "null", None).await, refusal);
    let removal = delete_key("versioned", "null", Some(VersionName::Null));
    assert_eq!(removal.await, Ok(()));
    let expiry = writer.run_operation(Operation::Versions(VersionOperation::Expire {
        bucket: "plain".into(),
        rules_revision: CommitIndex(1),
        expiries: vec![Expiry {
            key: "upload".into(),
            target: ExpiryTarget::Upload(UploadId([1; 16])),
            start_unix_ms: 0,
            due_unix_ms: 0,
            retained_versions: None,
            late_write_age_ms: None,
        }],
    }));
    // The state machine's refusal, because the bucket has no rules.
    assert_eq!(expiry.await, Err(Refusal::PreconditionFailed.into()));
}

#[tokio::test]
async fn leader_hands_over_again_when_its_disk_stalls_a_second_time() {
    let cluster = Cluster::start().await;
    let mut stalled_hosts = BTreeSet::new();
    loop {
        let leader = cluster.find_leader().await;
        let stall = cluster.stall_state_machine(leader).await;
        cluster
            .create_bucket(&format!("bucket{}", stalled_hosts.len()))
            .await;
        assert_ne!(cluster.find_leader().await, leader);
        drop(stall);
        if !stalled_hosts.insert(leader) {
            return;
        }
    }
}

#[tokio::test]
async fn follower_that_cannot_apply_commits_is_not_ready_and_ends_its_watch_streams() {
    let cluster = Cluster::start().await;
    let follower = (cluster.find_leader().await + 1) % 5;
    let request = CatalogRequest::WatchCluster {
        feature_levels: None,
        known_version: None,
        node_scope: None,
    };
    let endpoint = cluster.create_endpoint(GATEWAY);
    let (reply, mut stream) = cluster.call_host::<()>(&endpoint, follower, &request).await;
    reply.unwrap();
    let stall = cluster.stall_state_machine(follower).await;
    cluster.create_bucket("first").await;
    wait_until("the watch stream ends", async || {
        (!matches!(stream.receive_bytes().await, Ok(Some(_)))).then_some(())
    })
    .await;
    assert!(!cluster.is_host_ready(follower));
    drop(stall);
    wait_until("the follower is ready", async || {
        cluster.is_host_ready(follower).then_some(())
    })
    .await;
}
