//! Reads and writes during which nodes are drained, restarted or paused.

use crate::support::*;
use coravel_admin::{ConfigFile, Role};
use coravel_protocol::command::{AdminCommand, Command};
use coravel_protocol::node::NodeReply;
use coravel_rpc::ClusterView;
use coravel_runtime::Executors;
use coravel_types::{DiskIncarnation, Identity};
use std::time::Duration;
use tokio::time::timeout;

#[tokio::test(flavor = "multi_thread")]
async fn upload_and_overwritten_download_survive_the_release_of_three_owners() {
    let fixture = Fixture::start(2, |_| {}).await;
    let content = generate_content(64 * SEGMENT_SIZE, 1);
    fixture.put_object("read", &content).await.unwrap();
    let object = fixture
        .client
        .lookup_object(&build_name("read"))
        .await
        .unwrap();
    let mut reader = fixture
        .client
        .read_object(&object, 0..content.len() as u64)
        .unwrap();
    fixture.put_object("read", &"newer".into()).await.unwrap();
    let writer = fixture.start_object("written", &content).await.unwrap();

    let view = ClusterView::start(fixture.cluster.get_administrator().get_catalog().clone());
    let mut drained_nodes = Vec::new();
    for operator_index in 0..3 {
        let name = &fixture.list_nodes(&[operator_index])[0];
        let process = fixture.cluster.get_description().get_process(name).unwrap();
        let Identity::Node(node) = process.identity else {
            panic!("{name} is not a node")
        };
        let command = Command::Administer(AdminCommand::DrainNode { node });
        view.get_catalog().run_command(command).await.unwrap();
        drained_nodes.push(node);
    }
    wait_until("the release of the drained nodes", async || {
        let map = view.get_map();
        let mut owners = map
            .groups
            .iter()
            .flatten()
            .map(|assignment| assignment.owner);
        !map.groups.is_empty()
            && map.previous_owners.is_empty()
            && owners.all(|owner| !drained_nodes.contains(&owner))
    })
    .await;

    commit_object(writer).await.unwrap();
    fixture.assert_content("written", &content).await;
    let mut actual = Vec::new();
    while let Some(chunk) = reader.read_chunk().await.unwrap() {
        actual.extend_from_slice(&chunk);
    }
    assert!(actual == content);
}

#[tokio::test(flavor = "multi_thread")]
async fn segment_survives_a_restart_of_each_operator_in_turn() {
    const CHUNK_SIZE: usize = 2 * SEGMENT_SIZE;
    let mut fixture = Fixture::start(1, |config| config.segment_size = 8 * CHUNK_SIZE).await;
    let (name, content) = (build_name("key"), generate_content(7 * CHUNK_SIZE, 2));
    let (size, metadata) = (content.len() as u64, Default::default());
    let mut writer = fixture
        .client
        .start_put(&name, size, &metadata)
        .await
        .unwrap();
    for (index, chunk) in content.chunks(CHUNK_SIZE).enumerate() {
        let names = fixture.list_nodes(&[index % 6]);
        fixture.cluster.kill_processes(&names).unwrap();
        writer.write_chunk(content.slice_ref(chunk)).await.unwrap();
        fixture.cluster.start_processes(&names).unwrap();
        fixture.cluster.wait_until_ready(&names).await.unwrap();
    }
    commit_object(writer).await.unwrap();
    fixture.assert_content("key", &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_that_waits_long_for_a_stripe_cancels_its_later_ranges() {
    let fixture = Fixture::start(1, |config| {
        (config.silence_timeout, config.stall_timeout) = (CONDITION_TIMEOUT, CONDITION_TIMEOUT);
    })
    .await;
    let content = generate_content(8 * SEGMENT_SIZE, 3);
    fixture.put_object("key", &content).await.unwrap();
    let names = fixture.list_nodes(&[0, 1, 2]);
    fixture.cluster.pause_processes(&names).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let resume_after_cancellation = async {
        let is_cancelled = async || fixture.get_counter("discarded_read_bytes") > 0;
        let cancellation = wait_until("the cancellation", is_cancelled);
        timeout(CONDITION_TIMEOUT / 2, cancellation).await.unwrap();
        fixture.cluster.resume_processes(&names).unwrap();
    };
    tokio::join!(
        fixture.assert_content("key", &content),
        resume_after_cancellation
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_whose_backlog_exceeds_the_memory_of_its_write_is_cancelled() {
    let fixture = Fixture::start(1, |config| {
        (config.memory_bytes, config.segment_size) = (16 << 20, 64 << 20);
        config.silence_timeout = CONDITION_TIMEOUT;
    })
    .await;
    let (names, content) = (fixture.list_nodes(&[0]), generate_content(64 << 20, 4));
    fixture.cluster.pause_processes(&names).unwrap();
    let writer = fixture.start_object("key", &content).await.unwrap();
    assert_eq!(fixture.get_counter("cancelled_transfers"), 1);
    fixture.cluster.resume_processes(&names).unwrap();
    commit_object(writer).await.unwrap();
    fixture.wait_until_intact("key").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_whose_probe_is_slow_on_a_live_connection_counts_as_reachable() {
    let fixture = Fixture::start(1, |_| {}).await;
    let names = fixture.list_nodes(&[0, 1]);
    fixture.cluster.stop_processes(&names).unwrap();
    // Stands in for a node whose replies wait behind bulk data.
    let process = fixture
        .cluster
        .get_description()
        .get_process(&names[0])
        .unwrap();
    let file = ConfigFile::read(&process.config_file).unwrap();
    let (service, _) = file
        .parse_process::<coravel_node::NodeConfig>(Role::Node)
        .unwrap();
    let context = service
        .create_context(Role::Node, Executors::from_current_runtime())
        .unwrap();
    let listener = std::net::TcpListener::bind(process.listen_address).unwrap();
    let serving = context
        .endpoint
        .serve_streams(listener, async |mut stream| {
            tokio::time::sleep(Duration::from_secs(3)).await;
            // The prober of an unreachable node may have left.
            drop(
                stream
                    .send_message(&NodeReply::Ok(DiskIncarnation(1)))
                    .await,
            );
        });
    let (keys, precondition) = (vec!["key".into()], coravel_client::Precondition::None);
    tokio::select! {
        result = serving => panic!("the listener ended: {result:?}"),
        result = fixture.client.delete_objects(BUCKET, keys, precondition) => result.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_without_spare_memory_survives_a_node_failure_after_another_nodes_pause() {
    let fixture = Fixture::start(1, |config| {
        (config.memory_bytes, config.segment_size) = (16 << 20, 64 << 20);
        config.silence_timeout = CONDITION_TIMEOUT;
    })
    .await;
    let (names, content) = (fixture.list_nodes(&[0]), generate_content(64 << 20, 5));
    fixture.cluster.pause_processes(&names).unwrap();
    let writer = fixture.start_object("key", &content).await.unwrap();
    fixture.cluster.resume_processes(&names).unwrap();
    let failed_names = fixture.list_nodes(&[1]);
    fixture.cluster.kill_processes(&failed_names).unwrap();
    commit_object(writer).await.unwrap();
    assert!(fixture.get_counter("segment_retries") > 0);
    // Only a segment with five projections is readable without a second operator.
    let failed_names = fixture.list_nodes(&[2]);
    fixture.cluster.kill_processes(&failed_names).unwrap();
    fixture.assert_content("key", &content).await;
}
