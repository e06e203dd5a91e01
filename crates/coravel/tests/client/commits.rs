//! Unknown commit outcomes, lease rotation and a new catalog incarnation (I11, I13).

use crate::support::*;
use coravel_admin::Role;
use coravel_client::{ErrorKind, ObjectWriter};
use coravel_devcluster::ClusterOptions;
use coravel_protocol::query::{GetVerdicts, Verdict};
use coravel_rpc::CatalogClient;
use coravel_types::{SegmentId, Slot};
use futures::StreamExt;
use std::process::Command;

/// The client replaces a lease after this many requests.
const MAX_LEASE_REQUEST_COUNT: usize = 20_000;

pub fn list_replicas(fixture: &Fixture) -> Vec<String> {
    let processes = fixture.cluster.get_description().processes.iter();
    let replicas = processes.filter(|process| process.role == Role::Catalog);
    replicas.map(|process| process.name.clone()).collect()
}

/// Writes an object of one byte, and returns its segment.
async fn put_marker(fixture: &Fixture) -> SegmentId {
    fixture.put_object("marker", &"m".into()).await.unwrap();
    let name = build_name("marker");
    let object = fixture.client.lookup_object(&name).await.unwrap();
    object.get_segments()[0].descriptor.id
}

/// Returns an uncommitted write of "key", and the segment of a later write.
async fn start_write(fixture: &Fixture, content: &bytes::Bytes) -> (ObjectWriter, SegmentId) {
    let writer = fixture.start_object("key", content).await.unwrap();
    (writer, put_marker(fixture).await)
}

/// Returns an uncommitted write of "key" that has its ticket.
pub async fn start_ordered_write(fixture: &Fixture, content: &bytes::Bytes) -> ObjectWriter {
    let mut writer = fixture.start_object("key", content).await.unwrap();
    writer.request_ticket();
    // This write takes several round trips over the same connection.
    put_marker(fixture).await;
    writer
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_without_an_answer_is_unknown_and_never_undoes_a_later_write() {
    let fixture = Fixture::start(1, |_| {}).await;
    let [older, newer] = [1, 2].map(|seed| generate_content(2 * SEGMENT_SIZE, seed));
    let writer = start_ordered_write(&fixture, &older).await;
    let replicas = list_replicas(&fixture);
    fixture.cluster.pause_processes(&replicas).unwrap();
    let error = commit_object(writer).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::OutcomeUnknown, "{error}");
    assert_eq!(fixture.get_counter("unknown_outcomes"), 1);

    fixture.cluster.resume_processes(&replicas).unwrap();
    wait_until("a write", async || {
        fixture.put_object("key", &newer).await.is_ok()
    })
    .await;
    fixture.wait_until_intact("key").await;
    fixture.assert_content("key", &newer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rotated_lease_stays_open_until_its_last_write_has_committed() {
    let fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(3 * SEGMENT_SIZE, 3);
    let (writer, marker) = start_write(&fixture, &content).await;
    let create_existing_bucket = async |_| drop(fixture.client.create_bucket(BUCKET).await);
    let requests = futures::stream::iter(0..MAX_LEASE_REQUEST_COUNT);
    requests
        .for_each_concurrent(512, create_existing_bucket)
        .await;
    wait_until("a new lease", async || {
        put_marker(&fixture).await.lease != marker.lease
    })
    .await;

    let context = &fixture.context;
    let catalog = CatalogClient::new(context.endpoint.clone(), context.catalog_addresses.clone());
    let uncommitted = SegmentId {
        counter: u32::MAX,
        ..marker
    };
    let get_verdict = async || {
        let segments = vec![uncommitted];
        catalog.run_query(GetVerdicts { segments }).await.unwrap()[0]
    };
    assert_eq!(get_verdict().await, Verdict::Retained);
    commit_object(writer).await.unwrap();
    wait_until("the old lease to close", async || {
        get_verdict().await == Verdict::Dead
    })
    .await;
    fixture.assert_content("key", &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_spans_a_restore_is_refused_and_the_client_continues() {
    let mut options = ClusterOptions::new(BINARY);
    options.overrides = vec!["catalog.replication.lease_duration=6s".parse().unwrap()];
    let mut fixture = Fixture::start_with_options(&options, |_| {}).await;
    let content = generate_content(2 * SEGMENT_SIZE, 4);
    let (writer, marker) = start_write(&fixture, &content).await;
    let (replicas, directory) = (
        list_replicas(&fixture),
        fixture.cluster.get_directory().to_owned(),
    );
    let run_catalog_command = |arguments: [&str; 3], config_file: &std::path::Path| {
        let mut command = Command::new(BINARY);
        command
            .current_dir(&directory)
            .arg("catalog")
            .args(arguments);
        let output = command.arg("--config").arg(config_file).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run_catalog_command(
        ["backup", "--output", "backup"],
        &directory.join("admin.toml"),
    );
    fixture.cluster.wipe_processes(&replicas).unwrap();
    let replica = fixture.cluster.get_description().get_process(&replicas[0]);
    run_catalog_command(
        ["restore", "--from", "backup"],
        &replica.unwrap().config_file,
    );
    fixture.cluster.start_processes(&replicas).unwrap();
    fixture.cluster.accept_lost_heads().await.unwrap();

    wait_until("a write", async || {
        fixture.put_object("other", &content).await.is_ok()
    })
    .await;
    assert_ne!(put_marker(&fixture).await.lease, marker.lease);
    // The outcome is unknown if an attempt was sent on a connection that the restore closed.
    let error = commit_object(writer).await.unwrap_err();
    assert_ne!(error.get_kind(), ErrorKind::Refused, "{error}");
    assert_absent(&fixture, "key").await;
    fixture.assert_content("other", &content).await;
}

async fn get_verdict(fixture: &Fixture, segment: SegmentId) -> Verdict {
    let context = &fixture.context;
    let catalog = CatalogClient::new(context.endpoint.clone(), context.catalog_addresses.clone());
    let segments = vec![segment];
    catalog.run_query(GetVerdicts { segments }).await.unwrap()[0]
}

#[tokio::test(flavor = "multi_thread")]
async fn old_acknowledgement_of_an_unreachable_node_does_not_count() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let [first, second] = [0, 1].map(|index| fixture.list_nodes(&[index]));
    fixture.cluster.kill_processes(&first).unwrap();
    let content = generate_content(4 * SEGMENT_SIZE, 5);
    let writer = fixture.start_object("key", &content).await.unwrap();
    fixture.cluster.start_processes(&first).unwrap();
    fixture.cluster.wait_until_ready(&first).await.unwrap();
    fixture.cluster.kill_processes(&second).unwrap();
    commit_object(writer).await.unwrap();

    let object = fixture.client.lookup_object(&build_name("key")).await;
    for segment in object.unwrap().get_segments() {
        let verdict = get_verdict(&fixture, segment.descriptor.id).await;
        assert!(
            matches!(verdict, Verdict::Live(live) if !live.acknowledged_slots.contains(Slot::ALL[1])),
            "{verdict:?}"
        );
    }
    fixture.assert_content("key", &content).await;
}
