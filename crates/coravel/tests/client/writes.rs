//! The write quorum, retries and leases.

use crate::support::*;
use coravel_client::{ErrorKind, Precondition};
use coravel_protocol::command::Command;
use coravel_rpc::CatalogClient;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn every_object_mutation_is_refused_at_four_operators_and_accepted_at_five() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let (client, content) = (
        fixture.client.clone(),
        generate_content(2 * SEGMENT_SIZE, 1),
    );
    let (name, attributes, tags) = (build_name("multipart"), Default::default(), Vec::new());
    fixture
        .cluster
        .kill_processes(&fixture.list_nodes(&[1]))
        .unwrap();
    fixture.put_object("kept", &content).await.unwrap();
    let upload = client
        .create_upload(&name, &attributes, &tags)
        .await
        .unwrap();
    let mut writer = client
        .start_part(&name, upload, 1, content.len() as u64)
        .await
        .unwrap();
    writer.write_chunk(content.clone()).await.unwrap();
    writer.commit(&attributes).await.unwrap();
    let parts = client.list_all_parts(&name, upload).await.unwrap().parts;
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

    let fifth = fixture.list_nodes(&[3]);
    fixture.cluster.kill_processes(&fifth).unwrap();
    for result in [
        fixture.put_object("refused", &content).await,
        fixture.put_object("refused", &content.slice(..0)).await,
        client
            .delete_objects(BUCKET, vec!["kept".into()], Precondition::None)
            .await,
        client.abort_upload(&name, upload).await,
        complete_upload().await.map(drop),
    ] {
        assert_eq!(result.unwrap_err().get_kind(), ErrorKind::Unavailable);
    }

    fixture.cluster.start_processes(&fifth).unwrap();
    fixture.cluster.wait_until_ready(&fifth).await.unwrap();
    assert_absent(&fixture, "refused").await;
    assert_absent(&fixture, "multipart").await;
    complete_upload().await.unwrap();
    fixture.assert_content("multipart", &content).await;
    fixture.assert_content("kept", &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_short_and_long_bodies_commit_nothing() {
    let fixture = Fixture::start(1, |config| config.memory_bytes = 16 << 20).await;
    let (name, content) = (build_name("key"), generate_content(2 * SEGMENT_SIZE, 2));
    // The iterations exhaust the memory unless each kind of failure returns its reservation.
    for _ in 0..20 {
        drop(fixture.start_object("key", &content).await.unwrap());
        for declared_size in [content.len() - 1, content.len() + 1] {
            let mut writer = fixture
                .client
                .start_put(&name, declared_size as u64, &Default::default())
                .await
                .unwrap();
            let is_accepted = writer.write_chunk(content.clone()).await.is_ok();
            assert_eq!(is_accepted, declared_size > content.len());
            assert!(commit_object(writer).await.is_err());
        }
        let metadata = Default::default();
        let start = fixture.client.start_put(&name, 1 << 30, &metadata);
        drop(start.await.unwrap());
    }
    assert_absent(&fixture, "key").await;
    let writes = (0..4).map(|_| fixture.put_object("key", &content));
    futures::future::try_join_all(writes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn shared_stripes_are_the_content_and_their_limit_follows_the_memory() {
    let content = generate_content((24 << 20) + 7, 3);
    for (memory_bytes, expected_sizes) in [(1 << 30, 8 << 20..=8 << 20), (16 << 20, 0..=1 << 20)] {
        let fixture = Fixture::start(1, |config| {
            (config.memory_bytes, config.segment_size) = (memory_bytes, 64 << 20);
        })
        .await;
        let (name, metadata) = (build_name("key"), Default::default());
        let start = fixture
            .client
            .start_put(&name, content.len() as u64, &metadata);
        let (mut writer, mut stripes, mut shared_size) = (start.await.unwrap(), Vec::new(), 0);
        for chunk in content.chunks(100_001) {
            let write = writer.write_shared_chunk(chunk, |stripe| stripes.push(stripe.clone()));
            shared_size = write.await.unwrap();
        }
        assert!(stripes.concat() == content);
        assert!(
            expected_sizes.contains(&shared_size),
            "shared_size={shared_size}"
        );
        commit_object(writer).await.unwrap();
        fixture.assert_content("key", &content).await;
    }
}

/// No timeout ends the paused transfer, so the write finishes only if it never waits for it.
#[tokio::test(flavor = "multi_thread")]
async fn paused_sixth_operator_does_not_block_a_write_and_catches_up() {
    let fixture = Fixture::start(1, |config| {
        config.silence_timeout = Duration::from_secs(600)
    })
    .await;
    let (content, paused) = (
        generate_content(40 * SEGMENT_SIZE, 3),
        fixture.list_nodes(&[5]),
    );
    fixture
        .put_object("key", &content.slice(..1))
        .await
        .unwrap();
    fixture.cluster.pause_processes(&paused).unwrap();
    fixture.put_object("key", &content).await.unwrap();
    fixture.cluster.resume_processes(&paused).unwrap();
    fixture.wait_until_intact("key").await;
    fixture.assert_content("key", &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn segment_that_loses_two_owners_is_written_again_in_another_group() {
    let fixture = Fixture::start(2, |_| {}).await;
    let content = generate_content(SEGMENT_SIZE, 4);
    let mut writers = Vec::new();
    for index in 0..32 {
        writers.push(
            fixture
                .start_object(&index.to_string(), &content)
                .await
                .unwrap(),
        );
    }
    let first_nodes = [0, 1, 2].map(|operator| fixture.list_nodes(&[operator]).remove(0));
    fixture.cluster.kill_processes(&first_nodes).unwrap();
    for (index, writer) in writers.into_iter().enumerate() {
        commit_object(writer).await.unwrap();
        fixture.assert_content(&index.to_string(), &content).await;
    }
    assert!(fixture.get_counter("segment_retries") > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_survives_the_replacement_of_one_of_its_five_operators() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    fixture.cluster.add_operator("spare", None).await.unwrap();
    fixture
        .cluster
        .kill_processes(&fixture.list_nodes(&[0]))
        .unwrap();
    let content = generate_content(4 * SEGMENT_SIZE, 5);
    let writer = fixture.start_object("key", &content).await.unwrap();
    fixture
        .cluster
        .get_administrator()
        .replace_operator("op1", "spare")
        .await
        .unwrap();
    commit_object(writer).await.unwrap();
    assert!(fixture.get_counter("segment_retries") > 0);
    fixture
        .cluster
        .kill_processes(&fixture.list_nodes(&[1]))
        .unwrap();
    fixture.assert_content("key", &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn closed_lease_is_replaced() {
    let fixture = Fixture::start(1, |_| {}).await;
    let catalog = CatalogClient::new(
        fixture.context.endpoint.clone(),
        fixture.context.catalog_addresses.clone(),
    );
    let close_lease = async || {
        let object = fixture
            .client
            .lookup_object(&build_name("key"))
            .await
            .unwrap();
        let lease = object.get_segments()[0].descriptor.id.lease;
        catalog
            .run_command(Command::CloseLease { lease })
            .await
            .unwrap();
    };
    let contents = [6, 7].map(|seed| generate_content(2 * SEGMENT_SIZE, seed));
    fixture.put_object("key", &contents[0]).await.unwrap();
    close_lease().await;
    fixture.put_object("key", &contents[1]).await.unwrap();
    fixture.assert_content("key", &contents[1]).await;
    close_lease().await;
    fixture
        .client
        .delete_objects(BUCKET, vec!["key".into()], Precondition::None)
        .await
        .unwrap();
    assert_absent(&fixture, "key").await;
}
