//! Bulk streams, whose consumers read the socket.

use crate::fixture::{Fixture, check_transfer, generate_bytes, run_with_timeout};
use coravel_transport::{BULK_WINDOW, StreamOptions, TransportError};
use coravel_types::WorkClass;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::Duration;

const MESSAGE_SIZE: usize = 256 << 10;

fn build_options(receive_window: u32) -> StreamOptions {
    StreamOptions {
        is_bulk: true,
        receive_window,
        ..StreamOptions::default()
    }
}

#[tokio::test]
async fn busy_pool_grows_to_one_connection_per_bulk_stream_and_reuses_them() {
    let mut fixture = Fixture::start();
    let mut rounds_at_full_size = 0;
    run_with_timeout(async {
        while rounds_at_full_size < 5 {
            let mut pairs = Vec::new();
            for _ in 0..3 {
                let (mut client, mut server) = fixture.open_pair(build_options(BULK_WINDOW)).await;
                check_transfer(&mut server, &mut client, 8 << 20).await;
                pairs.push((client, server));
            }
            rounds_at_full_size += usize::from(fixture.client.get_connection_count() >= 3);
        }
    })
    .await;
    // A dial can still be running when the last stream of a round opens.
    assert!(fixture.client.get_connection_count() <= 4);
}

#[tokio::test]
async fn bulk_streams_that_transfer_little_share_one_connection() {
    let mut fixture = Fixture::start();
    let mut pairs = Vec::new();
    for _ in 0..200 {
        let (mut client, mut server) = fixture.open_pair(build_options(BULK_WINDOW)).await;
        check_transfer(&mut server, &mut client, 1000).await;
        pairs.push((client, server));
    }
    assert_eq!(fixture.client.get_connection_count(), 1);
}

#[tokio::test]
async fn priority_repairs_that_transfer_little_get_more_connections() {
    let (mut fixture, mut pairs) = (Fixture::start(), Vec::new());
    let options = StreamOptions {
        class: WorkClass::PriorityRepair,
        ..build_options(BULK_WINDOW)
    };
    while fixture.client.get_connection_count() < 3 {
        assert!(pairs.len() < 200, "the pool does not grow");
        pairs.push(fixture.open_pair(options).await);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn stalled_consumer_answers_pings_and_sees_the_end_of_its_stream() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(build_options(BULK_WINDOW)).await;
    for _ in 0..3 {
        check_transfer(&mut server, &mut client, MESSAGE_SIZE).await;
    }
    let expected = generate_bytes(MESSAGE_SIZE);
    server.set_silence_timeout(Duration::from_secs(1));
    server.send_bytes(&expected).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    server.send_bytes(&expected).await.unwrap();
    drop(server);
    run_with_timeout(client.wait_until_closed()).await;
    for _ in 0..2 {
        assert!(client.receive_bytes().await.unwrap().unwrap()[..] == expected);
    }
    assert!(client.receive_bytes().await.unwrap().is_none());
}

#[tokio::test]
async fn consumer_sees_the_loss_of_its_connection() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(build_options(BULK_WINDOW)).await;
    for _ in 0..3 {
        check_transfer(&mut server, &mut client, MESSAGE_SIZE).await;
    }
    fixture.listener_task.abort();
    let result = run_with_timeout(client.receive_bytes()).await;
    assert!(
        matches!(result, Err(TransportError::ConnectionLost { .. })),
        "{result:?}"
    );
}

/// Streams start and end at random, so the socket passes between the driver and consumers.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn overlapping_and_cancelled_streams_deliver_every_message() {
    let mut fixture = Fixture::start();
    let mut random = StdRng::seed_from_u64(1);
    let mut tasks = tokio::task::JoinSet::new();
    let content = bytes::Bytes::from(generate_bytes(2 * MESSAGE_SIZE));
    for _ in 0..400 {
        let options = StreamOptions {
            class: WorkClass::ALL[random.random_range(0..3)],
            is_bulk: random.random_bool(0.8),
            ..build_options(random.random_range(1..BULK_WINDOW) >> random.random_range(0..8))
        };
        let (mut client, mut server) = fixture.open_pair(options).await;
        let messages =
            Vec::from_iter((0..6).map(|_| content.slice(random.random_range(0..content.len())..)));
        let expected = messages[..random.random_range(3..=6)].to_vec();
        tokio::spawn(async move {
            for message in messages {
                server.send_bytes(&message).await?;
            }
            Ok::<_, TransportError>(())
        });
        tasks.spawn(async move {
            for expected in expected {
                assert!(client.receive_bytes().await.unwrap().unwrap()[..] == expected);
            }
        });
        while tasks.len() > random.random_range(0..3) {
            run_with_timeout(tasks.join_next()).await.unwrap().unwrap();
        }
    }
    run_with_timeout(tasks.join_all()).await;
}
