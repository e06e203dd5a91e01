//! The queues of large transfers and of writes.

use crate::support::*;
use coravel_client::{ClientError, Direction};
use coravel_devcluster::ClusterOptions;
use futures::FutureExt;
use std::time::Duration;

const RUNNING_COUNT: usize = 32;
const MIN_WAITING_COUNT: usize = 16;
const INITIAL_WRITE_COUNT: usize = 32;
const MIB: u64 = 1 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn old_queue_refuses_a_read_only_while_its_transfers_make_no_progress() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (client, content) = (&fixture.client, generate_content(16 << 20, 1));
    fixture.put_object("key", &content).await.unwrap();
    let object = client.lookup_object(&build_name("key")).await.unwrap();
    let create_reader = async |size| {
        let permit = client.admit_request("key", Direction::Read).await.unwrap();
        let reader = permit.run_in_scope(async { client.read_object(&object, 0..size) });
        reader.await.unwrap()
    };
    let queue_read = async || {
        let mut reader = create_reader(MIB).await;
        let mut read = async move { reader.read_chunk().await }.boxed();
        (&mut read).now_or_never().map_or(Ok(read), Err)
    };
    let (mut running, mut waiting) = (Vec::new(), Vec::new());
    for _ in 0..RUNNING_COUNT {
        let mut reader = create_reader(16 * MIB).await;
        reader.read_chunk().await.unwrap();
        running.push(reader);
    }
    for _ in 0..MIN_WAITING_COUNT {
        waiting.push(queue_read().await.unwrap());
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let result = queue_read().await.err();
    assert!(matches!(result, Some(Err(ClientError::Overloaded(_)))));

    // 60 MiB of progress admit 17 MiB of waiters for longer than the queue's timeout.
    for reader in &mut running[..4] {
        for _ in 0..15 * MIB as usize / STRIPE_SIZE {
            reader.read_chunk().await.unwrap();
        }
    }
    waiting.push(queue_read().await.unwrap());
    drop(running);
    for read in waiting {
        assert_eq!(read.await.unwrap(), Some(content.slice(..STRIPE_SIZE)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_gateway_starts_more_writes_once_one_has_its_ticket_and_is_stored() {
    let fixture = Fixture::start(1, |_| {}).await;
    let admit_write = || {
        fixture
            .client
            .admit_request("key", Direction::Write)
            .boxed()
    };
    let running = Vec::from_iter(std::iter::from_fn(|| admit_write().now_or_never()));
    assert_eq!(running.len(), INITIAL_WRITE_COUNT);
    let (name, metadata) = (build_name("key"), Default::default());
    let mut writer = fixture.client.start_put(&name, 0, &metadata).await.unwrap();
    // They arrive before the write, because an arrival after an idle second recomputes the limit.
    let mut waiting = [admit_write(), admit_write()];
    let results = waiting.each_mut().map(FutureExt::now_or_never);
    assert!(matches!(results, [None, None]));
    // A ticket says nothing about the nodes, so only the stored write counts.
    writer.request_ticket();
    fixture
        .put_object("other", &"content".into())
        .await
        .unwrap();
    let results = waiting.each_mut().map(FutureExt::now_or_never);
    assert!(matches!(results, [Some(Ok(_)), None]));
}

#[tokio::test(flavor = "multi_thread")]
async fn large_deletion_counts_as_many_writes() {
    let fixture = Fixture::start(1, |_| {}).await;
    let admit_deletion = || {
        let admission = (fixture.client).admit_weighted_request("key", Direction::Write, 50_000);
        admission.now_or_never()
    };
    let running = Vec::from_iter(std::iter::from_fn(admit_deletion));
    assert!((1..=4).contains(&running.len()), "{}", running.len());
    let other = fixture.client.admit_request("other", Direction::Write);
    other.now_or_never().unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn large_write_counts_in_the_request_queue_again_after_its_transfer() {
    let fixture = Fixture::start(1, |_| {}).await;
    let admit_write = || {
        fixture
            .client
            .admit_request("key", Direction::Write)
            .boxed()
    };
    let count_free_slots =
        || Vec::from_iter(std::iter::from_fn(|| admit_write().now_or_never())).len();
    let permit = admit_write().await.unwrap();
    let (name, metadata) = (build_name("key"), Default::default());
    let writer = permit.run_in_scope(fixture.client.start_put(&name, MIB, &metadata));
    let writer = writer.await.unwrap();
    // The permits are kept, because their end would raise the limit.
    let mut running = Vec::from_iter(std::iter::from_fn(|| admit_write().now_or_never()));
    assert_eq!(running.len(), INITIAL_WRITE_COUNT);
    drop(writer);
    running.pop();
    assert_eq!(count_free_slots(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn busy_nodes_lower_the_limits_of_requests_and_of_transfers() {
    let mut options = ClusterOptions::new(BINARY);
    // One transfer would take all of it, so each is refused.
    options.overrides = vec!["node.transfer_memory_bytes=524288".parse().unwrap()];
    let fixture = Fixture::start_with_options(&options, |_| {}).await;
    let (client, name, metadata) = (&fixture.client, build_name("key"), Default::default());
    let start_large_write = || client.start_put(&name, 16 * MIB, &metadata);
    let admit_write = || client.admit_request("key", Direction::Write);
    let _writer = start_large_write().await.unwrap();
    assert!(start_large_write().now_or_never().is_some());
    // A stall of this test would let the limits expire, so each check has its own signal.
    wait_until("lower limits", async || {
        let result = fixture.put_object("other", &"content".into()).await;
        assert!(
            matches!(result, Err(ClientError::Overloaded(_))),
            "{result:?}"
        );
        let running = Vec::from_iter(std::iter::from_fn(|| admit_write().now_or_never()));
        running.len() < INITIAL_WRITE_COUNT / 2 && start_large_write().now_or_never().is_none()
    })
    .await;
}
