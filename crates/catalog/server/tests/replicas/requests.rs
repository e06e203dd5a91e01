//! The requests of gateways, nodes and administrators.

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use coravel_catalog::CatalogAdmin;
use coravel_pki::{Authority, Subject};
use coravel_protocol::catalog::{CatalogFailure, CatalogRequest, ClusterUpdate, CommandOutcome};
use coravel_protocol::command::{AdminCommand, Command, Refusal};
use coravel_protocol::query::ListBuckets;
use coravel_protocol::status::NodeReport;
use coravel_rpc::{CatalogClient, CatalogError, ClusterView};
use coravel_transport::Stream;
use coravel_types::{
    CatalogHostId, DiskHealth, DiskIncarnation, Identity, NodeId, NodeRegistration, OperatorId,
    Revocation, Slot,
};
use futures::future::join_all;
use std::time::{Duration, Instant};

const NODE: NodeId = NodeId {
    operator: OperatorId(1),
    index: 0,
};

fn build_enrolment(operator: u32) -> Command {
    Command::Administer(AdminCommand::EnrolOperator {
        operator: OperatorId(operator),
        name: format!("op{operator}"),
        grant: None,
    })
}

fn build_registration(cluster: &Cluster, subject: NodeId) -> Command {
    Command::RegisterNode(Box::new(NodeRegistration {
        address: "127.0.0.1:1".into(),
        host: "host".into(),
        capacity_bytes: 1 << 30,
        disk_incarnation: DiskIncarnation(1),
        mount_point: None,
        unassigned_groups: None,
        certificate_chain: cluster
            .pki
            .issue_credentials(Identity::Node(subject))
            .get_chain(),
    }))
}

async fn register_node(cluster: &Cluster) -> CatalogClient {
    cluster
        .create_client(Identity::Admin)
        .run_command(build_enrolment(1))
        .await
        .unwrap();
    let client = cluster.create_client(Identity::Node(NODE));
    client
        .run_command(build_registration(cluster, NODE))
        .await
        .unwrap();
    client
}

async fn receive_map_update(stream: &mut Stream) -> ClusterUpdate {
    loop {
        match stream.receive_message().await.unwrap() {
            ClusterUpdate::Hints(_) => {}
            update => return update,
        }
    }
}

fn assert_denied(result: Result<(), CatalogError>, expected: &str) {
    let is_expected = matches!(&result, Err(CatalogError::Refused(Refusal::PermissionDenied { reason })) if reason.contains(expected));
    assert!(is_expected, "{result:?}");
}

#[tokio::test]
async fn every_replica_reads_each_acknowledged_command() {
    let cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    for index in 0..30 {
        writer
            .create_bucket(&format!("bucket{index}"))
            .await
            .unwrap();
        for buckets in join_all(HOSTS.map(|host| cluster.list_buckets_on_host(host))).await {
            assert_eq!(buckets.unwrap().len(), index + 1);
        }
    }
}

#[tokio::test]
async fn batched_commands_receive_their_own_outcomes() {
    let cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    let names: Vec<_> = (0..200).map(|index| format!("bucket{index}")).collect();
    join_all(
        names
            .iter()
            .step_by(3)
            .map(|name| writer.create_bucket(name)),
    )
    .await;
    let results = join_all(names.iter().map(|name| writer.create_bucket(name))).await;
    for (index, result) in results.into_iter().enumerate() {
        let expected = if index % 3 == 0 {
            Err(Refusal::BucketExists.into())
        } else {
            Ok(())
        };
        assert_eq!(result, expected, "bucket{index}");
    }
}

#[tokio::test]
async fn paused_leader_is_replaced_and_gives_no_stale_answer() {
    let cluster = Cluster::start().await;
    let leader = cluster.find_leader().await;
    let resume = cluster.pause_host(leader).await;
    cluster.create_bucket("first").await;
    // The request is already in the socket when the old leader resumes.
    let resume_leader = async move {
        tokio::task::yield_now().await;
        drop(resume);
    };
    let (reply, ()) = tokio::join!(cluster.list_buckets_on_host(leader), resume_leader);
    assert!(
        reply.iter().all(|buckets| buckets.contains("first")),
        "{reply:?}"
    );
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn leader_without_a_quorum_answers_nothing() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.find_leader().await;
    let followers: Vec<_> = HOSTS.into_iter().filter(|&host| host != leader).collect();
    cluster.crash_hosts(&followers[..3]).await;
    let admin = cluster.create_endpoint(Identity::Admin);
    let (buckets, (status, _)) = tokio::join!(
        cluster.list_buckets_on_host(leader),
        cluster.call_host::<()>(&admin, leader, &CatalogRequest::GetStatus),
    );
    assert!(
        matches!(buckets, Err(CatalogFailure::Unavailable { .. })),
        "{buckets:?}"
    );
    assert!(status.is_err());
    // The leader's lease has expired by now, so it refuses the command for certain.
    let request = CatalogRequest::Command(build_enrolment(1), None, None);
    let (reply, _) = cluster
        .call_host::<CommandOutcome>(&admin, leader, &request)
        .await;
    assert!(
        matches!(
            reply,
            Err(CatalogFailure::NotLeader { .. } | CatalogFailure::Unavailable { .. })
        ),
        "{reply:?}"
    );
    cluster.start_hosts(&followers[..3]).await;
    assert_eq!(
        cluster
            .create_client(Identity::Admin)
            .get_status()
            .await
            .unwrap()
            .operators,
        []
    );
}

#[tokio::test]
async fn rolling_restart_under_load_loses_no_command() {
    let mut cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    let is_finished = std::cell::Cell::new(false);
    let write_buckets = async {
        let mut count = 0;
        while !is_finished.get() && count < 900 {
            writer
                .create_bucket(&format!("bucket{count}"))
                .await
                .unwrap();
            count += 1;
        }
        count
    };
    let restart_hosts = async {
        for _ in 0..3 {
            let leader = cluster.find_leader().await;
            cluster.stop_host(leader).await;
            cluster.start_hosts(&[leader]).await;
        }
        is_finished.set(true);
    };
    let (count, ()) = tokio::join!(write_buckets, restart_hosts);
    assert_eq!(
        writer.client.run_query(ListBuckets {}).await.unwrap().len(),
        count
    );
}

#[tokio::test]
async fn requests_of_another_role_are_refused() {
    let cluster = Cluster::start().await;
    let leader = cluster.find_leader().await;
    let gateway = cluster.create_endpoint(GATEWAY);
    for request in [
        CatalogRequest::ListAffectedObjects(Default::default()),
        CatalogRequest::ReportNode,
        CatalogRequest::Internal,
    ] {
        let (reply, _) = cluster.call_host::<()>(&gateway, leader, &request).await;
        assert!(
            reply.unwrap_err().to_string().contains("permission denied"),
            "{request:?}"
        );
    }
    for identity in [GATEWAY, Identity::Catalog(CatalogHostId(9))] {
        let admin = CatalogAdmin::new(cluster.create_endpoint(identity), cluster.addresses.clone());
        assert!(
            admin.describe_replicas().await.values().all(Result::is_err),
            "{identity}"
        );
    }
    assert_denied(
        cluster
            .create_client(GATEWAY)
            .run_command(build_enrolment(1))
            .await,
        "",
    );
}

#[tokio::test]
async fn signatures_are_verified_before_a_command_is_proposed() {
    let cluster = Cluster::start().await;
    let node = register_node(&cluster).await;
    let registration = build_registration(&cluster, NodeId { index: 1, ..NODE });
    assert_denied(node.run_command(registration).await, "is that of node 1.1");
    let operator = OperatorId(2);
    let mut grant = cluster.pki.sign_slot_grant(operator, Slot::ALL[0]);
    grant.slot = Slot::ALL[1];
    let enrolment = AdminCommand::EnrolOperator {
        operator,
        name: "op2".into(),
        grant: Some(grant),
    };
    let result = cluster
        .create_client(Identity::Admin)
        .run_command(Command::Administer(enrolment))
        .await;
    assert_denied(result, "the slot grant is invalid");
}

#[tokio::test]
async fn revoked_identity_is_refused_by_every_replica() {
    let cluster = Cluster::start().await;
    let (revocation, admin) = (
        Revocation::Identity(GATEWAY),
        cluster.create_client(Identity::Admin),
    );
    let unsigned = Command::Administer(AdminCommand::Revoke(revocation));
    assert_denied(admin.run_command(unsigned).await, "root key's signature");
    let foreign = Command::Revoke(coravel_pki::TestCluster::new().sign_revocation(revocation));
    assert_denied(
        admin.run_command(foreign).await,
        "not signed by the root key",
    );
    let signed = Command::Revoke(cluster.pki.sign_revocation(revocation));
    admin.run_command(signed).await.unwrap();
    let endpoint = cluster.create_endpoint(GATEWAY);
    for (&host, address) in &cluster.addresses {
        let open_watch = async || {
            let mut stream = endpoint
                .open_stream(Identity::Catalog(host), address, Default::default())
                .await?;
            stream
                .send_message(&CatalogRequest::WatchCluster {
                    feature_levels: None,
                    known_version: None,
                    node_scope: None,
                })
                .await?;
            stream.receive_bytes().await
        };
        wait_until("the connection is refused", async || {
            open_watch().await.err()
        })
        .await;
    }
}

#[tokio::test]
async fn watcher_receives_the_map_and_then_deltas() {
    let cluster = Cluster::start().await;
    let host = (cluster.find_leader().await + 1) % 5;
    let endpoint = cluster.create_endpoint(GATEWAY);
    let open_watch = async |known_version| {
        let (reply, stream) = cluster
            .call_host::<()>(
                &endpoint,
                host,
                &CatalogRequest::WatchCluster {
                    feature_levels: None,
                    known_version,
                    node_scope: None,
                },
            )
            .await;
        reply.unwrap();
        stream
    };
    let mut first_stream = open_watch(None).await;
    let ClusterUpdate::Map(map, _) = receive_map_update(&mut first_stream).await else {
        panic!("expected the whole map");
    };
    assert_eq!(map.membership.catalog_addresses, cluster.addresses);
    cluster
        .create_client(Identity::Admin)
        .run_command(build_enrolment(1))
        .await
        .unwrap();
    for mut stream in [first_stream, open_watch(Some(map.version)).await] {
        let ClusterUpdate::Delta(delta) = receive_map_update(&mut stream).await else {
            panic!("expected a delta");
        };
        let mut map = map.clone();
        map.apply_delta(*delta).unwrap();
        assert_eq!(map.membership.operators[&OperatorId(1)].name, "op1");
    }
}

#[tokio::test]
async fn closed_report_stream_marks_the_node_down_through_a_follower() {
    let cluster = Cluster::start().await;
    let node = register_node(&cluster).await;
    let follower = CatalogHostId((cluster.find_leader().await + 1) % 5);
    let addresses = [(follower, cluster.addresses[&follower].clone())].into();
    let view = ClusterView::start(CatalogClient::new(
        cluster.create_endpoint(GATEWAY),
        addresses,
    ));
    let mut stream = node.open_report_stream().await.unwrap();
    let report = NodeReport {
        map_version: view.get_map().version,
        disk_incarnation: DiskIncarnation(1),
        disk_health: DiskHealth::Full,
        used_bytes: 1,
        free_bytes: 0,
        groups: Vec::new(),
        repair: Default::default(),
        unrecoverable_segments: Vec::new(),
        unattempted_segments: Vec::new(),
        incomplete_groups: Vec::new(),
        boot_id: 0,
        offered_group_count: 0,
        offered_bytes: Vec::new(),
        moving_groups: Vec::new(),
        gaps: Some(Vec::new()),
        max_feature_level: Default::default(),
        seen_indexes: Vec::new(),
    };
    wait_until("the node is up and unwritable", async || {
        stream.send_message(&report).await.unwrap();
        let hints = view.get_hints();
        (hints.unwritable_nodes.contains(&NODE) && hints.down_nodes.is_empty()).then_some(())
    })
    .await;
    drop(stream);
    wait_until("the node is down", async || {
        view.get_hints().down_nodes.contains(&NODE).then_some(())
    })
    .await;
}

/// A node needs 3 s to detect that its report stream leads to a silent leader.
#[tokio::test]
async fn new_leader_awaits_a_node_that_has_not_detected_the_election() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.find_leader().await;
    register_node(&cluster).await;
    let (admin, start) = (cluster.create_client(Identity::Admin), Instant::now());
    cluster.crash_hosts(&[leader]).await;
    let list = wait_until("the list of affected objects", async || {
        let page = admin.list_affected_objects(Default::default()).await;
        page.ok().map(|_| start.elapsed())
    });
    let status = wait_until("the status", async || {
        admin.get_status().await.ok().map(|_| start.elapsed())
    });
    let (list_delay, status_delay) = tokio::join!(list, status);
    assert!(
        list_delay.min(status_delay) >= Duration::from_secs(4),
        "list_delay={list_delay:?} status_delay={status_delay:?}"
    );
}

#[tokio::test]
async fn repeated_query_is_answered_by_two_replicas() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(GATEWAY);
    let query = coravel_protocol::query::ListBuckets {};
    assert_eq!(client.run_query_twice(query).await, Ok([vec![], vec![]]));
    let has_answered = |&host: &u32| cluster.get_metric(host, "query_duration_seconds_count") > 0.0;
    assert!((0..5).filter(has_answered).count() >= 2);
}

#[tokio::test]
async fn node_certified_with_another_operators_key_is_refused() {
    let cluster = Cluster::start().await;
    let directory = cluster.get_path("authority");
    let request = coravel_pki::directory::create_signing_request(&directory).unwrap();
    let root = cluster.pki.get_authority(Subject::Root);
    let mut outcomes = Vec::new();
    for operator in [OperatorId(1), OperatorId(2)] {
        let validity = coravel_pki::DEFAULT_INTERMEDIATE_VALIDITY;
        let bundle = root.issue_certificate(&request, Subject::Operator(operator), validity);
        // A directory refuses the certificate of a second party, so its old one is removed.
        let _ = std::fs::remove_file(directory.join("certificates.pem"));
        coravel_pki::directory::install_certificates(&directory, &bundle.unwrap()).unwrap();
        let node = NodeId { operator, index: 0 };
        let credentials = Authority::load(&directory)
            .unwrap()
            .issue_credentials(Identity::Node(node));
        let Command::RegisterNode(mut registration) = build_registration(&cluster, node) else {
            unreachable!();
        };
        registration.certificate_chain = credentials.unwrap().get_chain();
        let client = cluster.create_client(Identity::Node(node));
        outcomes.push(
            client
                .run_command(Command::RegisterNode(registration))
                .await,
        );
    }
    outcomes.remove(0).unwrap();
    let error = outcomes.remove(0).unwrap_err().to_string();
    assert!(
        error.contains("operators 2 and 1 have the same key"),
        "{error}"
    );
}
