//! The loss of writes that only their gateway has seen, which has restarted since.

use crate::backups::{destroy_catalog, restore_host};
use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use crate::failed_fsync::SyncRecorder;
use coravel_protocol::catalog::{CatalogRequest, CommandOutcome};
use coravel_protocol::command::Command;
use coravel_protocol::history::{BranchId, BranchPosition};
use coravel_protocol::query::{GetPosition, GetRemovalCoverage, GetVerdicts, Verdict};
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_types::{
    GatewayId, GroupId, HospitalId, Identity, LeaseId, SegmentId, SoftwareVersion,
};

/// Runs `operation` in a gateway process that keeps its acknowledgements in a file, and ends it.
async fn run_gateway<T>(cluster: &Cluster, operation: impl AsyncFnOnce(CatalogClient) -> T) -> T {
    let client = cluster.create_client(GATEWAY);
    let path = cluster.get_path("acknowledged");
    let writer = client.get_acknowledgements().open_record(path).await;
    tokio::select! {
        result = operation(client) => result,
        () = writer.unwrap() => unreachable!("the writer never ends"),
    }
}

async fn create_bucket(cluster: &Cluster, name: &str) {
    let create = async |client| Writer::open(client).await.create_bucket(name).await;
    run_gateway(cluster, create).await.unwrap();
}

async fn find_problem(cluster: &Cluster) -> Option<String> {
    let status = cluster.create_client(Identity::Admin).get_status().await;
    let mut problems = status.ok()?.processes.problems.into_iter();
    Some(
        problems
            .find(|problem| problem.process == GATEWAY.to_string())?
            .description,
    )
}

/// Opens a lease, and returns the ID of a segment of it that has no record.
async fn open_lease(cluster: &Cluster) -> SegmentId {
    let (client, lease) = (cluster.create_client(GATEWAY), LeaseId(rand::random()));
    let response = client.run_query(GetPosition {}).await.unwrap();
    let incarnation = response.position.incarnation;
    let command = Command::RenewLease { lease, incarnation };
    client.run_command(command).await.unwrap();
    let Identity::Gateway(gateway) = GATEWAY else {
        unreachable!("GATEWAY is a gateway");
    };
    SegmentId {
        hospital: gateway.hospital,
        group: GroupId(0),
        lease,
        counter: 0,
        shard: 0,
    }
}

/// Closes the lease of `segment`, and returns the segment's verdict.
async fn close_lease(cluster: &Cluster, segment: SegmentId) -> Verdict {
    let close = async |client: CatalogClient| {
        let lease = segment.lease;
        client
            .run_command(Command::CloseLease { lease })
            .await
            .unwrap();
        let segments = vec![segment];
        client.run_query(GetVerdicts { segments }).await.unwrap()
    };
    run_gateway(cluster, close).await.remove(0)
}

#[tokio::test]
async fn rollback_of_the_last_write_is_reported_and_keeps_the_segments_of_its_lease() {
    let mut cluster = Cluster::start().await;
    let segments = [open_lease(&cluster).await, open_lease(&cluster).await];
    create_bucket(&cluster, "kept").await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    assert_eq!(close_lease(&cluster, segments[0]).await, Verdict::Dead);
    assert_eq!(find_problem(&cluster).await, None);

    create_bucket(&cluster, "lost").await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    for index in 0..4 {
        create_bucket(&cluster, &format!("later{index}")).await;
    }
    assert_eq!(close_lease(&cluster, segments[1]).await, Verdict::Unknown);
    let problem = wait_for_problem(&cluster).await;
    assert!(problem.contains("lost in a rollback"), "{problem}");

    // The next leader receives no report.
    cluster.crash_hosts(&HOSTS).await;
    cluster.start_hosts(&HOSTS).await;
    let find = || find_problem(&cluster);
    assert_eq!(wait_until("the status has a problem", find).await, problem);
}

/// The gateway's separate report has reached an earlier leader, which still had the commit.
#[tokio::test]
async fn closure_with_a_lost_position_keeps_the_segments_of_its_lease() {
    let cluster = Cluster::start().await;
    let segment = open_lease(&cluster).await;
    let client = cluster.create_client(GATEWAY);
    let position = client.run_query(GetPosition {}).await.unwrap().position;
    let lost_position = BranchPosition {
        incarnation: position.incarnation,
        index: position.index,
        branch: Some(BranchId(1)),
    };
    let lease = segment.lease;
    let command = Command::CloseLease { lease };
    let request = CatalogRequest::Command(command, None, Some(vec![lost_position]));
    let send_to_leader = async || {
        let leader = cluster.find_leader().await;
        let call = cluster.call_host::<CommandOutcome>(client.get_endpoint(), leader, &request);
        call.await.0.ok()
    };
    let outcome = wait_until("a leader decides the closure", send_to_leader).await;
    assert_eq!(outcome, Ok(()));
    let segments = vec![segment];
    let verdicts = client.run_query(GetVerdicts { segments }).await.unwrap();
    assert_eq!(verdicts, [Verdict::Unknown]);
}

async fn wait_for_problem(cluster: &Cluster) -> String {
    let wait = async |client| {
        let _view = ClusterView::start(client);
        wait_until("the status has a problem", || find_problem(cluster)).await
    };
    run_gateway(cluster, wait).await
}

#[tokio::test]
async fn restore_that_lacks_the_last_write_is_reported_after_a_restart_of_its_gateway() {
    let mut cluster = Cluster::start().await;
    let backup = cluster.get_path("backup");
    let write_around_backup = async |client| {
        let writer = Writer::open(client).await;
        cluster.create_admin().write_backup(&backup).await.unwrap();
        writer.create_bucket("lost").await.unwrap();
    };
    run_gateway(&cluster, write_around_backup).await;
    destroy_catalog(&mut cluster).await;
    let summary = restore_host(&cluster, 0, &backup).unwrap();
    cluster.start_hosts(&HOSTS).await;
    let problem = wait_for_problem(&cluster).await;
    let expected = format!("accept-loss {}", summary.restored_position.incarnation);
    assert!(problem.contains(&expected), "{problem}");
}

#[tokio::test]
async fn restore_reports_the_lost_writes_of_every_gateway() {
    let mut cluster = Cluster::start().await;
    let backup = cluster.get_path("backup");
    cluster.create_admin().write_backup(&backup).await.unwrap();
    let mut views = Vec::new();
    for hospital in [1, 2].map(HospitalId) {
        let client = cluster.create_client(Identity::Gateway(GatewayId { hospital, index: 0 }));
        Writer::open(client.clone())
            .await
            .create_bucket("lost")
            .await
            .unwrap();
        views.push(ClusterView::start(client));
    }
    destroy_catalog(&mut cluster).await;
    restore_host(&cluster, 0, &backup).unwrap();
    cluster.start_hosts(&HOSTS).await;
    let admin = cluster.create_client(Identity::Admin);
    let find_reports = async || {
        let problems = admin.get_status().await.ok()?.processes.problems;
        let reports = problems
            .iter()
            .filter(|problem| problem.description.contains("salvage"));
        (reports.count() == views.len()).then_some(())
    };
    wait_until("the status names both gateways", find_reports).await;
}

#[tokio::test]
async fn complete_report_confirms_the_leases_of_an_earlier_run() {
    let mut cluster = Cluster::start().await;
    let client = cluster.create_client(GATEWAY);
    let registration = Command::RegisterSoftware(SoftwareVersion::get_own());
    client.run_command(registration).await.unwrap();
    let segment = open_lease(&cluster).await;
    cluster.crash_hosts(&HOSTS).await;
    cluster.start_hosts(&HOSTS).await;
    let is_unconfirmed = async || {
        let coverage = client.run_query(GetRemovalCoverage {}).await.ok()?;
        let segments = vec![segment];
        let verdicts = client.run_query(GetVerdicts { segments }).await.ok()?;
        Some(coverage.has_rollback_leases || verdicts == [Verdict::Unknown])
    };
    let wait_for_state = |expected| async move {
        let has_state = async || (is_unconfirmed().await? == expected).then_some(());
        wait_until("the lease has the expected state", has_state).await
    };
    wait_for_state(true).await;
    let report = async |client| {
        let _view = ClusterView::start(client);
        wait_for_state(false).await
    };
    run_gateway(&cluster, report).await;
}

#[tokio::test]
async fn lost_write_is_reported_after_a_power_loss_of_its_gateway() {
    let mut cluster = Cluster::start().await;
    let segment = open_lease(&cluster).await;
    create_bucket(&cluster, "kept").await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    let record_path = cluster.get_path("acknowledged");
    let recorder = SyncRecorder::new(record_path.clone());
    let write_until_power_loss = async |client| {
        let writer = Writer::open(client).await;
        writer.create_bucket("lost").await.unwrap();
        recorder.get_synced_content()
    };
    let synced_content = run_gateway(&cluster, write_until_power_loss).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    std::fs::write(&record_path, synced_content).unwrap();
    assert_eq!(close_lease(&cluster, segment).await, Verdict::Unknown);
}
