//! Writes whose commit comes long after their start, or from a gateway with a slow clock.

use crate::support::*;
use coravel_client::{
    Client, ClientError, FENCE_TOLERANCE, Precondition, Requester, StoredPart, run_for_requester,
};
use coravel_protocol::command::*;
use coravel_protocol::query::{GetPosition, ListParts, LookupObject};
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_types::{Assignment, Identity, LeaseId, UploadId};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

struct CompleteRequest {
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

#[tokio::test(flavor = "multi_thread")]
async fn late_write_that_outlasts_the_position_history_commits() {
    /// The history holds 8,192 entries, and merges those within 5 ms.
    const HISTORY_DURATION: Duration = Duration::from_secs(45);
    let fixture = Fixture::start(1, |_| {}).await;
    fixture.client.sample_position().await;
    let request = Arc::new(CompleteRequest {
        arrived_at: Instant::now(),
    });
    sleep(2 * FENCE_TOLERANCE).await;
    let write = async {
        let writer = fixture.start_object("key", &"content".into()).await?;
        while request.arrived_at.elapsed() < HISTORY_DURATION {
            futures::future::join_all([1, 2, 3].map(async |delay_ms| {
                sleep(Duration::from_millis(delay_ms)).await;
                fixture.client.sample_position().await;
            }))
            .await;
        }
        commit_object(writer).await
    };
    run_for_requester(request.clone(), write).await.unwrap();
    fixture.assert_content("key", b"content").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn overwrite_is_not_dated_before_a_version_from_a_faster_clock() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (name, context) = (build_name("key"), &fixture.context);
    fixture.put_object("key", &"older".into()).await.unwrap();

    // Commits the manifest again, as a gateway whose clock is two minutes ahead would have.
    let catalog = CatalogClient::new(context.endpoint.clone(), context.catalog_addresses.clone());
    let view = ClusterView::start(catalog);
    let catalog = view.get_catalog();
    let lookup = LookupObject {
        name: name.clone(),
        cached_version: None,
        max_segment_count: None,
    };
    let response = catalog.run_query(lookup).await.unwrap();
    let map = view.wait_for_version(response.map_version).await.unwrap();
    let start = catalog.run_query(GetPosition {}).await.unwrap().position;
    let (lease, incarnation) = (LeaseId([1; 16]), start.incarnation);
    catalog
        .run_command(Command::RenewLease { lease, incarnation })
        .await
        .unwrap();
    let mut manifest = response.manifest.unwrap();
    manifest.segments[0].descriptor.id.lease = lease;
    manifest.summary.modified_unix_ms += 120_000;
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
        },
        order: MutationOrder::StartOrConflict,
        tags_index: None,
        signature: None,
        sent_unix_ms: None,
        proposed_unix_ms: None,
    };
    catalog
        .run_command(Command::Mutate(Box::new(mutation)))
        .await
        .unwrap();

    sleep(Duration::from_millis(1100)).await;
    fixture.put_object("key", &"newer".into()).await.unwrap();
    let newer = fixture.client.lookup_object(&name).await.unwrap();
    assert_eq!(
        newer.get_info().modified_unix_ms / 1000,
        older_unix_ms / 1000 + 1
    );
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

/// Commits a conditional write of "key" whenever the mutation checks its requester, as it does
/// between each position and its commit.
struct OvertakenRequest {
    fixture: Arc<Fixture>,
    started_at: Instant,
    remaining_count: Mutex<u32>,
}

impl Requester for OvertakenRequest {
    fn is_connected(&self) -> bool {
        let mut remaining_count = self.remaining_count.lock().unwrap();
        if let Some(count) = remaining_count.checked_sub(1) {
            *remaining_count = count;
            let fixture = self.fixture.clone();
            let write = tokio::spawn(async move {
                let object = fixture.client.lookup_object(&build_name("key")).await?;
                let precondition = Precondition::Version(object.get_info().version);
                let writer = fixture.start_object("key", &"conditional".into()).await?;
                let attributes = Default::default();
                writer.commit(&attributes, &Vec::new(), precondition).await
            });
            let result = block_in_place(|| Handle::current().block_on(write));
            result.unwrap().unwrap();
        }
        true
    }

    /// The deadline never passes, however slow the machine is.
    fn get_arrival_interval(&self) -> Range<Instant> {
        Instant::now() + CONDITION_TIMEOUT..self.started_at
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_conditional_writes_overtake_repeatedly_commits_before_its_deadline() {
    let fixture = Arc::new(Fixture::start(1, |_| {}).await);
    let request = Arc::new(OvertakenRequest {
        fixture: fixture.clone(),
        started_at: Instant::now(),
        remaining_count: Mutex::new(8),
    });
    fixture.put_object("key", &"first".into()).await.unwrap();
    let content = "plain".into();
    let write = fixture.put_object("key", &content);
    run_for_requester(request, write).await.unwrap();
    fixture.assert_content("key", &content).await;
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
                .any(|it| process.identity == Identity::Node(it.owner))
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

/// Deletes "key" whenever the mutation checks its requester, up to `remaining_count` times.
struct RequestBesideDeletions {
    client: Client,
    started_at: Instant,
    remaining_count: Mutex<u32>,
}

impl Requester for RequestBesideDeletions {
    fn is_connected(&self) -> bool {
        let mut remaining_count = self.remaining_count.lock().unwrap();
        if *remaining_count == 0 {
            return true;
        }
        *remaining_count -= 1;
        let client = self.client.clone();
        let deletion = tokio::spawn(async move {
            let keys = vec!["key".to_owned()];
            client
                .delete_objects(BUCKET, keys, Precondition::None)
                .await
        });
        let result = block_in_place(|| Handle::current().block_on(deletion));
        result.unwrap().unwrap();
        true
    }

    fn get_arrival_interval(&self) -> Range<Instant> {
        Instant::now() + CONDITION_TIMEOUT..self.started_at
    }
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
    let request = Arc::new(RequestBesideDeletions {
        client: client.clone(),
        started_at: Instant::now(),
        remaining_count: Mutex::new(u32::MAX),
    });
    let result = run_for_requester(request, complete_upload()).await;
    assert!(
        matches!(result, Err(ClientError::OrderUnknown)),
        "{result:?}"
    );
    complete_upload().await.unwrap();
    fixture.assert_content("key", b"part").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn completion_that_deletions_overtake_repeatedly_commits_before_its_deadline() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (client, name) = (&fixture.client, build_name("key"));
    let (attributes, tags) = (Default::default(), Vec::new());
    let (upload, parts) = upload_part(client, &name).await;
    let request = Arc::new(RequestBesideDeletions {
        client: client.clone(),
        started_at: Instant::now(),
        remaining_count: Mutex::new(7),
    });
    let precondition = Precondition::None;
    let completion =
        client.complete_upload(&name, upload, &parts, &attributes, &tags, precondition);
    let result = run_for_requester(request.clone(), completion).await;
    result.unwrap();
    assert_eq!(*request.remaining_count.lock().unwrap(), 0);
    fixture.assert_content("key", b"part").await;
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
