//! Writes whose commit comes long after their start, or beside other mutations of their key.

use crate::commits::{list_replicas, start_ordered_write};
use crate::support::*;
use coravel_client::{
    Client, ClientError, DateStrength, Direction, FENCE_TOLERANCE, Precondition, Requester,
    StoredPart, run_for_requester,
};
use coravel_protocol::command::*;
use coravel_protocol::query::{GetPosition, ListParts, ListRange, LookupObject};
use coravel_protocol::ticket::{TICKET_TIMEOUT, TicketScope};
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_types::{Assignment, Identity, LeaseId, UploadId};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

pub struct CompleteRequest {
    arrived_at: Instant,
}

impl Requester for CompleteRequest {
    fn is_connected(&self) -> bool {
        true
    }

    fn get_arrival_interval(&self) -> Range<Instant> {
        self.arrived_at..self.arrived_at
    }
}

/// Returns a request that has arrived, and whose gateway has then stalled.
pub async fn start_stalled_request() -> Arc<CompleteRequest> {
    let arrived_at = Instant::now();
    sleep(2 * FENCE_TOLERANCE).await;
    Arc::new(CompleteRequest { arrived_at })
}

#[tokio::test(flavor = "multi_thread")]
async fn late_write_commits_unless_its_key_has_changed_since_its_arrival() {
    let fixture = Fixture::start(1, |_| {}).await;
    let [older, late, newer] = ["older", "late", "newer"].map(Into::into);
    fixture.put_object("unchanged", &older).await.unwrap();
    let request = start_stalled_request().await;
    fixture.put_object("changed", &newer).await.unwrap();
    let put_late = |key| run_for_requester(request.clone(), fixture.put_object(key, &late));
    put_late("unchanged").await.unwrap();
    let result = put_late("changed").await;
    assert!(
        matches!(result, Err(ClientError::OrderUnknown)),
        "{result:?}"
    );
    fixture.assert_content("unchanged", &late).await;
    fixture.assert_content("changed", &newer).await;
}

#[derive(Default)]
struct DateRecorder(Mutex<Vec<u64>>);

impl Requester for DateRecorder {
    fn is_connected(&self) -> bool {
        true
    }

    fn get_arrival_interval(&self) -> Range<Instant> {
        Instant::now()..Instant::now()
    }

    fn record_date(&self, unix_ms: u64) {
        self.0.lock().unwrap().push(unix_ms);
    }
}

/// The response to a waiting listing starts without the page.
#[tokio::test(flavor = "multi_thread")]
async fn listing_has_a_date_from_the_catalog_before_its_page() {
    let fixture = Fixture::start(1, |_| {}).await;
    let recorder = Arc::new(DateRecorder::default());
    let range = ListRange {
        max_count: 1,
        ..ListRange::default()
    };
    let listing = fixture.client.list_objects(BUCKET, range);
    run_for_requester(recorder.clone(), listing).await.unwrap();
    fixture.put_object("key", &"later".into()).await.unwrap();
    let name = build_name("key");
    let later = fixture.client.lookup_object(&name).await.unwrap();
    let dates = recorder.0.lock().unwrap();
    assert_eq!(dates.len(), 2);
    assert!(dates[0] <= later.get_info().modified_unix_ms);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_write_keeps_its_order_beyond_the_ticket_timeout() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (content, name) = ("older".into(), build_name("key"));
    let writer = start_ordered_write(&fixture, &content).await;
    let commit_slowly = async {
        sleep(TICKET_TIMEOUT + Duration::from_secs(1)).await;
        writer
            .commit(&Default::default(), &Vec::new(), Precondition::Absent)
            .await
    };
    let content = "newer".into();
    let (older, newer) = tokio::join!(commit_slowly, fixture.put_object("key", &content));
    newer.unwrap();
    fixture.assert_content("key", &content).await;
    let current = fixture.client.lookup_object(&name).await.unwrap();
    assert!(older.unwrap().modified_unix_ms <= current.get_info().modified_unix_ms);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_behind_a_running_one_is_refused_if_it_delays_its_access_key() {
    let fixture = Fixture::start(1, |_| {}).await;
    let [older, blocked] = ["older", "blocked"].map(Into::into);
    let writer = start_ordered_write(&fixture, &older).await;
    let admit_write = || fixture.client.admit_request("modality", Direction::Write);
    let permit = admit_write().await.unwrap();
    let fill_queue = async {
        let mut permits = Vec::new();
        loop {
            permits.push(admit_write().await);
        }
    };
    let result = tokio::select! {
        result = permit.run_in_scope(fixture.put_object("key", &blocked)) => result,
        never = fill_queue => never,
    };
    assert!(
        matches!(result, Err(ClientError::Overloaded(_))),
        "{result:?}"
    );
    commit_object(writer).await.unwrap();
    fixture.assert_content("key", &older).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_spans_an_election_commits_with_another_ticket() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(2 * SEGMENT_SIZE, 1);
    fixture.put_object("key", &"older".into()).await.unwrap();
    let writer = start_ordered_write(&fixture, &content).await;
    let request = start_stalled_request().await;
    let replicas = list_replicas(&fixture);
    fixture.cluster.kill_processes(&replicas).unwrap();
    fixture.cluster.start_processes(&replicas).unwrap();
    wait_until("a write", async || {
        fixture.put_object("other", &"newer".into()).await.is_ok()
    })
    .await;
    let retry_count = fixture.get_counter("segment_retries");
    commit_object(writer).await.unwrap();
    assert!(fixture.get_counter("segment_retries") > retry_count);
    fixture.assert_content("key", &content).await;

    let result = run_for_requester(request, fixture.put_object("other", &content)).await;
    assert!(
        matches!(result, Err(ClientError::OrderUnknown)),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn overwrite_is_not_dated_before_a_version_with_a_later_date() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (name, context) = (build_name("key"), &fixture.context);
    fixture.put_object("key", &"older".into()).await.unwrap();

    // Commits the manifest again, with a sealed date that is two minutes ahead.
    let catalog = CatalogClient::new(context.endpoint.clone(), context.catalog_addresses.clone());
    let view = ClusterView::start(catalog);
    let catalog = view.get_catalog();
    let lookup = LookupObject {
        name: name.clone(),
        cached_version: None,
        max_segment_count: None,
        version: None,
    };
    let response = catalog.run_query(lookup).await.unwrap();
    let map = view.wait_for_version(response.map_version).await.unwrap();
    let ticket = catalog
        .acquire_ticket(TicketScope::for_key(&name))
        .await
        .unwrap();
    let start = ticket.get_grant().position;
    let (lease, incarnation) = (LeaseId([1; 16]), start.incarnation);
    catalog
        .run_command(Command::RenewLease { lease, incarnation })
        .await
        .unwrap();
    let mut manifest = response.manifest.unwrap();
    manifest.segments[0].descriptor.id.lease = lease;
    manifest.summary.modified_unix_ms += 120_000;
    manifest.summary.date_offset_ms = None;
    let older_unix_ms = manifest.summary.modified_unix_ms;
    let build_acknowledgement = |Assignment { owner, .. }| Acknowledgement {
        node: owner,
        disk_incarnation: map.nodes[&owner].registration.disk_incarnation,
    };
    let assignments = map.groups[usize::from(manifest.segments[0].descriptor.id.group.0)];
    let acknowledgements = vec![assignments.map(build_acknowledgement).to_vec()];
    let mutation = Mutation {
        request_id: RequestId { lease, sequence: 0 },
        start,
        operation: Operation::PutObject {
            name: name.clone(),
            object: StoredManifest {
                manifest,
                acknowledgements,
            },
            sealed_tags: None,
            precondition: Precondition::None,
            lock: None,
        },
        order: MutationOrder::Ticket(ticket.build_order(None)),
        tags_index: None,
        signature: None,
        sent_unix_ms: None,
        name_key_id: None,
        proposed_unix_ms: None,
    };
    ticket.commit_mutation(&mutation).await.unwrap();

    fixture.put_object("key", &"newer".into()).await.unwrap();
    let newer = fixture.client.lookup_object(&name).await.unwrap();
    assert_eq!(newer.get_info().modified_unix_ms, older_unix_ms);
    assert_eq!(newer.get_date_strength(), DateStrength::Weak);
    fixture.assert_content("key", b"newer").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn overwrites_succeed_while_the_tags_change_continually() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (client, name, content) = (
        &fixture.client,
        build_name("key"),
        generate_content(SEGMENT_SIZE, 1),
    );
    fixture.put_object("key", &content).await.unwrap();
    let change_tags = async {
        loop {
            let version = client
                .lookup_object(&name)
                .await
                .unwrap()
                .get_info()
                .version;
            // The version may have been replaced.
            drop(client.set_tags(&name, version, &Vec::new()).await);
        }
    };
    let overwrite_object = async {
        for _ in 0..30 {
            fixture.put_object("key", &content).await.unwrap();
        }
    };
    tokio::select! {
        () = change_tags => {}
        () = overwrite_object => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_lookup_under_one_ticket_is_current_beside_continual_overwrites() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (client, name, content) = (&fixture.client, build_name("key"), "content".into());
    fixture.put_object("key", &content).await.unwrap();
    let overwrite_object = async || {
        loop {
            fixture.put_object("key", &content).await.unwrap();
        }
    };
    let set_tags = async || {
        let version = client.lookup_object(&name).await?.get_info().version;
        client.set_tags(&name, version, &Vec::new()).await
    };
    let change_tags = async {
        for _ in 0..30 {
            let attempts = async {
                match set_tags().await {
                    Err(ClientError::Refused(Refusal::PreconditionFailed)) => set_tags().await,
                    result => result,
                }
            };
            client
                .run_with_ticket(TicketScope::for_key(&name), attempts)
                .await
                .unwrap();
        }
    };
    tokio::select! {
        () = change_tags => {}
        _ = futures::future::join(overwrite_object(), overwrite_object()) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_commits_before_a_later_conditional_write() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (attributes, tags) = (Default::default(), Vec::new());
    let plain = start_ordered_write(&fixture, &"plain".into()).await;
    let conditional = fixture
        .start_object("key", &"conditional".into())
        .await
        .unwrap();
    let commit_late = async {
        sleep(FENCE_TOLERANCE).await;
        commit_object(plain).await
    };
    let (conditional, plain) = tokio::join!(
        conditional.commit(&attributes, &tags, Precondition::Absent),
        commit_late
    );
    plain.unwrap();
    assert!(
        matches!(
            conditional,
            Err(ClientError::Refused(Refusal::PreconditionFailed))
        ),
        "{conditional:?}"
    );
    fixture.assert_content("key", b"plain").await;
}

/// Runs `action` at the first check of the requester, which follows a completion's confirmation of
/// its parts and precedes the storage of its own segment.
struct InterruptedRequest<F> {
    action: Mutex<Option<F>>,
}

impl<F: FnOnce() + Send> Requester for InterruptedRequest<F> {
    fn is_connected(&self) -> bool {
        if let Some(action) = self.action.lock().unwrap().take() {
            block_in_place(action);
        }
        true
    }

    fn get_arrival_interval(&self) -> Range<Instant> {
        Instant::now() + CONDITION_TIMEOUT..Instant::now()
    }
}

async fn upload_part(client: &Client, name: &ObjectName) -> (UploadId, Vec<StoredPart>) {
    let (attributes, tags) = (Default::default(), Vec::new());
    let upload = client
        .create_upload(name, &attributes, &tags)
        .await
        .unwrap();
    let mut writer = client.start_part(name, upload, 1, 4).await.unwrap();
    writer.write_chunk("part".into()).await.unwrap();
    writer.commit(&attributes).await.unwrap();
    let parts = client.list_all_parts(name, upload).await.unwrap().parts;
    (upload, parts)
}

#[tokio::test(flavor = "multi_thread")]
async fn completion_is_refused_if_its_part_loses_two_projections_before_the_commit() {
    let fixture = Fixture::start(2, |_| {}).await;
    let (client, name) = (fixture.client.clone(), build_name("key"));
    let (attributes, tags) = (Default::default(), Vec::new());
    let (upload, parts) = upload_part(&client, &name).await;

    let context = &fixture.context;
    let catalog = CatalogClient::new(context.endpoint.clone(), context.catalog_addresses.clone());
    let query = ListParts {
        name: name.clone(),
        upload,
        after_part_number: 0,
        max_count: 1,
    };
    let page = catalog.run_query(query).await.unwrap();
    let group = page.parts[0].1.segments[0].descriptor.id.group;
    let version = catalog.run_query(GetPosition {}).await.unwrap().map_version;
    let map = ClusterView::start(catalog)
        .wait_for_version(version)
        .await
        .unwrap();
    let owners = &map.groups[usize::from(group.0)][..2];
    let processes = fixture.cluster.get_description().processes.iter();
    let lost_nodes: Vec<_> = processes
        .filter(|process| {
            owners
                .iter()
                .any(|assignment| process.identity == Identity::Node(assignment.owner))
        })
        .map(|process| process.name.clone())
        .collect();
    assert_eq!(lost_nodes.len(), 2);

    let fixture = Arc::new(Mutex::new(fixture));
    let shared_fixture = fixture.clone();
    let wipe_nodes = move || {
        let cluster = &mut shared_fixture.lock().unwrap().cluster;
        cluster.wipe_processes(&lost_nodes).unwrap();
    };
    let request = Arc::new(InterruptedRequest {
        action: Mutex::new(Some(wipe_nodes)),
    });
    let completion = client.complete_upload(
        &name,
        upload,
        &parts,
        &attributes,
        &tags,
        Precondition::None,
    );
    let error = run_for_requester(request, completion).await.unwrap_err();
    let expected = "4 owners confirmed this segment of a part";
    assert!(error.to_string().contains(expected), "{error}");
}

async fn delete_key(client: &Client) {
    let deletion = client.delete_objects(BUCKET, vec!["key".to_owned()], Precondition::None);
    deletion.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn overtaken_completion_is_refused_and_keeps_its_upload() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (client, name) = (&fixture.client, build_name("key"));
    let (attributes, tags) = (Default::default(), Vec::new());
    let (upload, parts) = upload_part(client, &name).await;
    let complete_upload = || {
        client.complete_upload(
            &name,
            upload,
            &parts,
            &attributes,
            &tags,
            Precondition::None,
        )
    };
    let request = start_stalled_request().await;
    delete_key(client).await;
    let result = run_for_requester(request, complete_upload()).await;
    assert!(
        matches!(result, Err(ClientError::OrderUnknown)),
        "{result:?}"
    );
    complete_upload().await.unwrap();
    fixture.assert_content("key", b"part").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn completion_commits_beside_continual_deletions() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (client, name) = (&fixture.client, build_name("key"));
    let (attributes, tags) = (Default::default(), Vec::new());
    let complete_uploads = async {
        for _ in 0..8 {
            let (upload, parts) = upload_part(client, &name).await;
            let precondition = Precondition::None;
            let completion =
                client.complete_upload(&name, upload, &parts, &attributes, &tags, precondition);
            completion.await.unwrap();
        }
    };
    let delete_continually = async {
        loop {
            delete_key(client).await;
        }
    };
    tokio::select! {
        () = complete_uploads => {}
        () = delete_continually => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn version_is_dated_after_its_nodes_have_stored_it() {
    let fixture = Fixture::start(1, |_| {}).await;
    let content = "content".into();
    let writer = fixture.start_object("key", &content).await.unwrap();
    let nodes = fixture.list_nodes(&[0, 1]);
    fixture.cluster.pause_processes(&nodes).unwrap();
    let resume_nodes = async {
        sleep(Duration::from_millis(500)).await;
        let unix_ms = coravel_runtime::read_wall_clock_ms();
        fixture.cluster.resume_processes(&nodes).unwrap();
        unix_ms
    };
    let (result, resumed_unix_ms) = tokio::join!(commit_object(writer), resume_nodes);
    result.unwrap();
    let object = fixture
        .client
        .lookup_object(&build_name("key"))
        .await
        .unwrap();
    assert!(object.get_info().modified_unix_ms >= resumed_unix_ms);
}
