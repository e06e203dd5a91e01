//! Operators that alter or discard data, and the commands that examine or salvage objects.

use crate::delayed_commits::start_stalled_request;
use crate::support::*;
use coravel_client::{ClientError, ProjectionState, run_for_requester};
use coravel_store::testing::StoredProjection;
use coravel_store::{ProjectionStore, StoreConfig};
use coravel_types::{Identity, SegmentDescriptor, SegmentId};
use serde_json::Value;
use std::ffi::OsStr;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::Duration;

async fn store_object(fixture: &Fixture, content: &bytes::Bytes) -> SegmentDescriptor {
    fixture.put_object("key", content).await.unwrap();
    fixture.wait_until_intact("key").await;
    fixture
        .cluster
        .wait_for_redundancy(CONDITION_TIMEOUT)
        .await
        .unwrap();
    fixture
        .client
        .lookup_object(&build_name("key"))
        .await
        .unwrap()
        .get_segments()[0]
        .descriptor
}

fn get_data_dir(fixture: &Fixture, operator_index: usize) -> PathBuf {
    let name = &fixture.list_nodes(&[operator_index])[0];
    fixture
        .cluster
        .get_description()
        .get_process(name)
        .unwrap()
        .data_dir
        .clone()
}

/// Inverts one block of each segment and stores it with valid checksums, so that the node serves it.
async fn falsify_block(
    fixture: &Fixture,
    operator_index: usize,
    segments: impl IntoIterator<Item = SegmentId>,
    stripe_index: usize,
) {
    let name = &fixture.list_nodes(&[operator_index])[0];
    let process = fixture.cluster.get_description().get_process(name).unwrap();
    let Identity::Node(node) = process.identity else {
        panic!("{name} is not a node")
    };
    let cluster = fixture
        .context
        .endpoint
        .get_credentials()
        .get_trust_anchor()
        .get_cluster_id();
    let store = ProjectionStore::open(&StoreConfig::new(&process.data_dir, cluster, node))
        .await
        .unwrap();
    for segment in segments {
        let reader = store.open_projection(segment).await.unwrap();
        let header = reader.get_header();
        let mut writer = store.create_projection(header).await.unwrap();
        for index in 0..header.geometry.get_stripe_count() {
            let block = reader.read_blocks(index..index + 1).await.unwrap();
            let mut block = coravel_runtime::Buffer::copy_from_bytes(&block);
            if index == stripe_index {
                block.iter_mut().for_each(|byte| *byte = !*byte);
            }
            writer.append_blocks(block).await.unwrap();
        }
        store.erase_projections(vec![segment]).await.unwrap();
        writer.commit_if_absent(reader.get_digests()).await.unwrap();
    }
    store.close().await;
}

fn run_coravel(arguments: &[&dyn AsRef<OsStr>]) -> Output {
    Command::new(BINARY).args(arguments).output().unwrap()
}

/// Stops the cluster, and salvages the disks of `operators` into the returned directory.
fn salvage_cluster(fixture: &mut Fixture, operators: &[usize]) -> (tempfile::TempDir, Output) {
    fixture.cluster.stop_cluster().unwrap();
    let output = tempfile::tempdir().unwrap();
    let data_dirs = Vec::from_iter(operators.iter().map(|&index| get_data_dir(fixture, index)));
    let keyring = &fixture.gateway.keyring_file;
    let mut command = Command::new(BINARY);
    command.args(["salvage", "--keyring"]).arg(keyring);
    command.arg("--output").arg(output.path()).args(data_dirs);
    (output, command.output().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_key_and_data_blocks_are_bypassed_and_reported() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(SEGMENT_SIZE, 1);
    let segment = store_object(&fixture, &content).await.id;
    // Any four sources include one of these three.
    let (wrong_stripes, names) = ([0, 1, 9], fixture.list_nodes(&[0, 1, 2]));
    fixture.cluster.stop_processes(&names).unwrap();
    for (operator_index, stripe_index) in wrong_stripes.into_iter().enumerate() {
        falsify_block(&fixture, operator_index, [segment], stripe_index).await;
    }
    fixture.cluster.start_processes(&names).unwrap();
    fixture.cluster.wait_until_ready(&names).await.unwrap();

    let report = fixture
        .client
        .verify_object(&build_name("key"))
        .await
        .unwrap();
    let states: Vec<_> = report.segments[0]
        .projections
        .iter()
        .map(|projection| projection.state.clone())
        .collect();
    assert_eq!(
        states[..3],
        wrong_stripes.map(|index| ProjectionState::Different(format!("stripe {index}")))
    );
    assert!(
        states[3..]
            .iter()
            .all(|state| *state == ProjectionState::Equal)
            && !report.is_intact()
    );
    fixture.assert_content("key", &content).await;
    assert!(fixture.get_counter("corrupt_blocks") > 0);
    let status = fixture
        .cluster
        .wait_for_status("a fault report", CONDITION_TIMEOUT, |status| {
            status
                .operators
                .iter()
                .any(|operator| operator.audit_failure_count > 0)
        });
    let status = status.await.unwrap();
    assert!(
        status.operators[3..]
            .iter()
            .all(|operator| operator.audit_failure_count == 0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_finds_a_discarded_projection_and_the_node_restores_it() {
    let fixture = Fixture::start(1, |config| {
        config.audit.interval = Duration::from_millis(100)
    })
    .await;
    let segment = store_object(&fixture, &generate_content(STRIPE_SIZE, 2))
        .await
        .id;
    let projection = StoredProjection::new(&get_data_dir(&fixture, 4), segment);
    let expected = projection.read_contents().unwrap();
    projection.remove().unwrap();
    wait_until("the restored file", async || {
        projection
            .read_contents()
            .is_ok_and(|actual| actual == expected)
    })
    .await;
    let status = fixture
        .cluster
        .wait_for_redundancy(CONDITION_TIMEOUT)
        .await
        .unwrap();
    assert!(status.operators[4].audit_failure_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_refuses_every_audit_ends_full_redundancy() {
    let fixture = Fixture::start(1, |config| config.audit.segment_count = 0).await;
    let segment = store_object(&fixture, &generate_content(STRIPE_SIZE, 4))
        .await
        .id;
    // The node answers "unavailable" for a directory at an extent's path, and keeps its watermark.
    let projection = StoredProjection::new(&get_data_dir(&fixture, 4), segment);
    let path = projection.find_file().unwrap();
    let moved_path = path.with_file_name("moved");
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();
    // A scrub closes the extent. A restart would too, but its load of the group could fail.
    let config = &fixture.cluster.get_description().admin_config;
    wait_until("a scrub that cannot open the extent", async || {
        let output = run_coravel(&[&"scrub", &"start", &"--wait", &"--config", config]);
        String::from_utf8_lossy(&output.stdout).contains(" 1 damaged, 1 unrepaired")
    })
    .await;
    let redundancy = fixture.cluster.wait_for_redundancy(CONDITION_TIMEOUT);
    redundancy.await.unwrap();
    let mut gateway = fixture.gateway.clone();
    gateway.client.audit = Default::default();
    gateway.client.audit.interval = Duration::from_millis(100);
    let _auditor = coravel_s3::start_client(&fixture.context, &gateway)
        .await
        .unwrap();
    wait_until("the finding", async || {
        let status = fixture.cluster.get_administrator().get_status().await;
        status.is_ok_and(|status| {
            !status.full_redundancy && status.operators[4].audit_failure_count > 0
        })
    })
    .await;
    fs::remove_dir_all(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    let redundancy = fixture.cluster.wait_for_redundancy(CONDITION_TIMEOUT);
    redundancy.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_waits_for_a_node_beyond_the_silence_timeout() {
    const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
    let fixture = Fixture::start(1, |config| config.silence_timeout = SILENCE_TIMEOUT).await;
    store_object(&fixture, &generate_content(SEGMENT_SIZE, 4)).await;
    let (name, nodes) = (build_name("key"), fixture.list_nodes(&[3]));
    fixture.cluster.pause_processes(&nodes).unwrap();
    let resume_later = async {
        tokio::time::sleep(2 * SILENCE_TIMEOUT).await;
        fixture.cluster.resume_processes(&nodes).unwrap();
    };
    let (report, ()) = tokio::join!(fixture.client.verify_object(&name), resume_later);
    assert!(report.unwrap().is_intact());
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_inspect_verify_and_salvage_an_object() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(2 * SEGMENT_SIZE + 1, 3);
    // Salvage must agree that the write which ends last is the newest, although it started first.
    let writer = fixture.start_object("key", &content).await.unwrap();
    for seed in [4, 5] {
        store_object(&fixture, &generate_content(10, seed)).await;
    }
    commit_object(writer).await.unwrap();
    fixture.wait_until_intact("key").await;
    let config = fixture
        .cluster
        .get_description()
        .get_process("gateway0")
        .unwrap()
        .config_file
        .clone();
    let run_object_command = |verb: &str| {
        run_coravel(&[
            &"object",
            &verb,
            &"s3://scans/key",
            &"--json",
            &"--config",
            &config,
        ])
    };
    assert!(run_object_command("verify").status.success());
    fixture
        .cluster
        .kill_processes(&fixture.list_nodes(&[3]))
        .unwrap();
    assert_eq!(run_object_command("verify").status.code(), Some(1));
    let report: Value = serde_json::from_slice(&run_object_command("inspect").stdout).unwrap();
    let projections = &report["segments"][2]["projections"];
    assert_eq!(
        (&projections[2]["state"], &projections[3]["state"]),
        (&"present".into(), &"unavailable".into())
    );
    assert_eq!(projections[3]["digest"].as_str().unwrap().len(), 64);

    let (output, result) = salvage_cluster(&mut fixture, &[0, 2, 3, 5]);
    let summary: Value = serde_json::from_slice(&result.stdout).unwrap();
    assert_eq!(summary["ambiguous_key_count"], 1);
    assert_eq!(summary["incomplete_count"], 0);
    assert_eq!(result.status.code(), Some(1));
    let newest_path = output.path().join("candidates/1/objects/scans/key");
    assert!(fs::read(newest_path).unwrap() == content);
}

/// The refused write has the later ticket, so only the fence in its recovery record can rank it.
#[tokio::test(flavor = "multi_thread")]
async fn salvage_ranks_no_stalled_write_before_the_write_that_refused_it() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let [stalled, newer] = ["stalled", "newer"].map(Into::into);
    let request = start_stalled_request().await;
    fixture.put_object("key", &newer).await.unwrap();
    let result = run_for_requester(request, fixture.put_object("key", &stalled)).await;
    assert!(
        matches!(result, Err(ClientError::OrderUnknown)),
        "{result:?}"
    );

    let (output, _) = salvage_cluster(&mut fixture, &[0, 1, 2, 3, 4, 5]);
    let report = fs::read_to_string(output.path().join("report.jsonl")).unwrap();
    let get_rank = |content: &[u8]| {
        let mut lines = report
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).unwrap());
        let line = lines.find(|line| line["size"] == content.len());
        line.and_then(|line| line["rank"].as_u64())
    };
    assert_eq!(get_rank(&newer), Some(1), "{report}");
    // Versions share a rank if the one with the lower fence is dated over 1 s later.
    assert!(matches!(get_rank(&stalled), Some(1 | 2)), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn unauthentic_manifest_is_listed_and_named_and_fails_only_its_own_read() {
    let fixture = Fixture::start(1, |_| {}).await;
    let s3 = fixture.cluster.create_s3_clients(BUCKET).unwrap().remove(0);
    let etag = s3.put_object("good", "content").await.unwrap();
    fixture
        .client
        .replace_keyring(coravel_client::Keyring::generate());
    fixture.put_object("bad", &"content".into()).await.unwrap();

    let objects = s3.list_objects("", None).await.unwrap().objects;
    let entries = objects.into_iter().map(|object| (object.key, object.etag));
    assert_eq!(
        Vec::from_iter(entries),
        [("bad".into(), String::new()), ("good".into(), etag)]
    );
    assert_eq!(
        s3.get_object("bad").await.unwrap_err().get_status(),
        Some(500)
    );
    wait_until("the audit record", async || {
        let log = fs::read_to_string(&fixture.gateway.audit_log_file).unwrap();
        log.contains(r#""unauthentic_keys":["bad"]"#)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_block_is_bypassed_although_the_fifth_source_is_silent() {
    let mut fixture = Fixture::start(1, |config| {
        (config.silence_timeout, config.audit.segment_count) = (CONDITION_TIMEOUT, 0);
        config.segment_size = STRIPE_SIZE;
    })
    .await;
    let content = generate_content(40 * STRIPE_SIZE, 5);
    store_object(&fixture, &content).await;
    let object = fixture
        .client
        .lookup_object(&build_name("key"))
        .await
        .unwrap();
    let names = fixture.list_nodes(&[0]);
    fixture.cluster.stop_processes(&names).unwrap();
    let segments = object
        .get_segments()
        .iter()
        .map(|segment| segment.descriptor.id);
    falsify_block(&fixture, 0, segments, 1).await;
    fixture.cluster.start_processes(&names).unwrap();
    fixture.cluster.wait_until_ready(&names).await.unwrap();
    fixture
        .cluster
        .pause_processes(&fixture.list_nodes(&[1]))
        .unwrap();
    // A new client ranks the nodes by the segment's hash, so the paused one is fifth for some.
    let read_segment = async |index: usize| {
        let client = coravel_s3::start_client(&fixture.context, &fixture.gateway)
            .await
            .unwrap();
        let object = client.lookup_object(&build_name("key")).await.unwrap();
        let offset = index * STRIPE_SIZE;
        let mut reader = client
            .read_object(&object, offset as u64..offset as u64 + 100)
            .unwrap();
        assert_eq!(
            reader.read_chunk().await.unwrap(),
            Some(content.slice(offset..offset + 100))
        );
    };
    futures::future::join_all((0..object.get_segments().len()).map(read_segment)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_block_does_not_fail_the_other_blocks_of_its_message() {
    let fixture = Fixture::start(1, |config| config.audit.segment_count = 0).await;
    let content = generate_content(SEGMENT_SIZE, 6);
    let segment = store_object(&fixture, &content).await.id;
    let object = fixture
        .client
        .lookup_object(&build_name("key"))
        .await
        .unwrap();
    // Without the catalog, no node repairs the damage during the read.
    let replicas = crate::commits::list_replicas(&fixture);
    fixture.cluster.pause_processes(&replicas).unwrap();
    for index in 0..3 {
        let projection = StoredProjection::new(&get_data_dir(&fixture, index), segment);
        let result = projection.change_contents(|contents| {
            let offset = contents.len() / 2 + index * STRIPE_SIZE / 2;
            contents[offset] ^= 1;
        });
        result.unwrap();
    }
    let mut reader = fixture
        .client
        .read_object(&object, 0..SEGMENT_SIZE as u64)
        .unwrap();
    for expected in content.chunks(STRIPE_SIZE) {
        assert!(reader.read_chunk().await.unwrap().unwrap() == expected);
    }
}
