//! Paused, partitioned and throttled peers.

use crate::fixture::*;
use crate::proxy::Proxy;
use coravel_runtime::Priority;
use coravel_transport::{MAX_MESSAGE_SIZE, StreamOptions, TransportError};
use futures::FutureExt;
use std::time::Duration;

fn build_options(timeout_ms: u64) -> StreamOptions {
    StreamOptions {
        silence_timeout: Duration::from_millis(timeout_ms),
        ..StreamOptions::default()
    }
}

async fn start_with_proxy() -> (Fixture, Proxy) {
    let fixture = Fixture::start();
    let proxy = Proxy::start(fixture.address.clone()).await;
    (fixture, proxy)
}

fn assert_silent<T: std::fmt::Debug>(result: Result<T, TransportError>) {
    let is_silent = matches!(result, Err(TransportError::PeerSilent { peer: SERVER, .. }));
    assert!(is_silent, "{result:?}");
}

#[tokio::test]
async fn connecting_to_a_paused_peer_times_out_and_works_after_it_resumes() {
    let (mut fixture, proxy) = start_with_proxy().await;
    proxy.block_connections(usize::MAX);
    let opening = fixture
        .client
        .open_stream(SERVER, &proxy.address, build_options(100));
    assert_silent(run_with_timeout(opening).await);
    proxy.block_connections(0);
    let (mut client, mut server) = fixture
        .open_pair_at(&proxy.address, build_options(30_000))
        .await;
    check_transfer(&mut client, &mut server, 100).await;
    assert_eq!(fixture.client.get_connection_count(), 1);
}

#[tokio::test]
async fn peer_whose_background_thread_does_not_run_is_not_silent() {
    let mut fixture = Fixture::start();
    let options = StreamOptions {
        class: coravel_types::WorkClass::Repair,
        ..build_options(2000)
    };
    let (mut client, mut server) = fixture.open_pair(options).await;
    let block_thread = async move { std::thread::sleep(2 * options.silence_timeout) };
    let executors = fixture.server.get_executors();
    executors
        .spawn(Priority::Background, block_thread)
        .await
        .unwrap();
    check_transfer(&mut server, &mut client, 100).await;
}

#[tokio::test]
async fn pause_fails_only_the_streams_whose_timeout_expires() {
    let (mut fixture, proxy) = start_with_proxy().await;
    let options = build_options(60_000);
    let (mut survivor, mut server) = fixture.open_pair_at(&proxy.address, options).await;
    let (mut receiver, _peer) = fixture.open_pair_at(&proxy.address, options).await;
    let (mut sender, _peer) = fixture.open_pair_at(&proxy.address, options).await;
    proxy.block_connections(usize::MAX);
    receiver.set_silence_timeout(Duration::from_millis(200));
    sender.set_silence_timeout(Duration::from_millis(200));
    assert_silent(run_with_timeout(sender.send_bytes(&vec![0; MAX_MESSAGE_SIZE])).await);
    run_with_timeout(receiver.wait_until_closed()).await;
    assert_silent(receiver.receive_bytes().await);
    assert!(survivor.get_peer_silence() >= Duration::from_millis(200));
    proxy.block_connections(0);
    check_transfer(&mut survivor, &mut server, 1 << 20).await;
}

#[tokio::test]
async fn connection_that_stays_silent_is_replaced() {
    let (mut fixture, proxy) = start_with_proxy().await;
    let (mut partitioned, _peer) = fixture
        .open_pair_at(&proxy.address, build_options(30_000))
        .await;
    proxy.block_connections(1);
    partitioned.set_silence_timeout(Duration::from_secs(1));
    assert_silent(run_with_timeout(partitioned.receive_bytes()).await);
    let (mut client, mut server) = fixture
        .open_pair_at(&proxy.address, build_options(30_000))
        .await;
    check_transfer(&mut client, &mut server, 100).await;
}

#[tokio::test]
async fn throttled_peer_is_not_silent() {
    let (mut fixture, proxy) = start_with_proxy().await;
    let (mut client, mut server) = fixture
        .open_pair_at(&proxy.address, build_options(1500))
        .await;
    // At most 160 KiB/s: one chunk alone takes longer than the timeout.
    proxy.set_read_delay(Duration::from_millis(100));
    check_transfer(&mut client, &mut server, 400 << 10).await;
    check_transfer(&mut server, &mut client, 1).await;
}

#[tokio::test]
async fn small_message_overtakes_a_large_one() {
    let (mut fixture, proxy) = start_with_proxy().await;
    let options = StreamOptions::default();
    let (mut bulk_sender, mut bulk_receiver) = fixture.open_pair_at(&proxy.address, options).await;
    let (mut client, mut server) = fixture.open_pair_at(&proxy.address, options).await;
    proxy.set_read_delay(Duration::from_millis(1));
    let message = vec![0; MAX_MESSAGE_SIZE];
    tokio::select! {
        biased;
        result = bulk_sender.send_bytes(&message) => panic!("the large message went first: {result:?}"),
        () = async {
            for size in [10, 100_000, 10] {
                check_transfer(&mut client, &mut server, size).await;
            }
        } => {}
    }
    assert!(bulk_receiver.receive_bytes().now_or_never().is_none());
}

#[tokio::test]
async fn one_silent_connection_retires_the_idle_ones_of_its_pool() {
    let (mut fixture, proxy) = start_with_proxy().await;
    let options = StreamOptions {
        is_bulk: true,
        ..build_options(30_000)
    };
    let mut pairs = Vec::new();
    run_with_timeout(async {
        while fixture.client.get_connection_count() < 3 {
            let (mut client, mut server) = fixture.open_pair_at(&proxy.address, options).await;
            check_transfer(&mut server, &mut client, 8 << 20).await;
            pairs.push((client, server));
        }
    })
    .await;
    drop(pairs);
    // Lets a dial that is still running end.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (mut partitioned, _peer) = fixture.open_pair_at(&proxy.address, options).await;
    proxy.block_connections(fixture.client.get_connection_count());
    partitioned.set_silence_timeout(Duration::from_secs(1));
    assert_silent(run_with_timeout(partitioned.receive_bytes()).await);
    let (mut client, mut server) = fixture.open_pair_at(&proxy.address, options).await;
    check_transfer(&mut client, &mut server, 100).await;
}
