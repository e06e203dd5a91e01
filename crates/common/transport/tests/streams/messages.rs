//! Delivery, flow control and cancellation.

use crate::fixture::*;
use coravel_runtime::{Buffer, Executors, Priority};
use coravel_transport::{
    AbortReason, Endpoint, MAX_MESSAGE_SIZE, Stream, StreamOptions, TransportError,
};
use coravel_types::{CatalogHostId, Identity, WorkClass};
use futures::FutureExt;
use procfs::{FromRead, process::Stat};

fn build_options(receive_window: u32) -> StreamOptions {
    StreamOptions {
        receive_window,
        ..StreamOptions::default()
    }
}

#[tokio::test]
async fn messages_of_every_boundary_size_arrive_in_both_directions() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(build_options(1)).await;
    assert_eq!((client.get_peer(), server.get_peer()), (SERVER, CLIENT));
    for boundary in [
        1,
        8 << 10,
        16 << 10,
        256 << 10,
        312 << 10,
        568 << 10,
        2 << 20,
    ] {
        for size in boundary - 1..=boundary + 1 {
            check_transfer(&mut client, &mut server, size).await;
            check_transfer(&mut server, &mut client, size).await;
        }
    }
    check_transfer(&mut client, &mut server, MAX_MESSAGE_SIZE).await;
    let result = client.send_bytes(&vec![0; MAX_MESSAGE_SIZE + 1]).await;
    assert!(matches!(
        result,
        Err(TransportError::MessageTooLarge { .. })
    ));
    check_transfer(&mut client, &mut server, 5).await;
}

#[tokio::test]
async fn dropped_stream_delivers_its_messages_and_keeps_the_connection() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    client.send_message("last").await.unwrap();
    drop(client);
    run_with_timeout(server.wait_until_closed()).await;
    let result = server.send_bytes(b"reply").await;
    assert!(matches!(result, Err(TransportError::StreamClosed { .. })));
    assert_eq!(server.receive_message::<String>().await.unwrap(), "last");
    assert!(server.receive_bytes().await.unwrap().is_none());
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    check_transfer(&mut client, &mut server, 10).await;
    assert_eq!(fixture.server.get_connection_count(), 1);
}

#[tokio::test]
async fn stalled_consumer_blocks_only_its_own_stream() {
    let mut fixture = Fixture::start();
    let (mut consumer, mut producer) = fixture.open_pair(build_options(100_000)).await;
    let block = generate_bytes(60_000);
    producer.send_bytes(&block).await.unwrap();
    producer.send_bytes(&block).await.unwrap();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    check_transfer(&mut server, &mut client, 8 << 20).await;
    tokio::task::yield_now().await;
    assert!(producer.send_bytes(&block).now_or_never().is_none());
    for _ in 0..2 {
        assert_eq!(consumer.receive_bytes().await.unwrap().unwrap()[..], block);
    }
    check_transfer(&mut producer, &mut consumer, 60_000).await;
}

#[tokio::test]
async fn cancelled_send_never_looks_like_a_regular_end() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    assert!(
        client
            .send_bytes(&vec![1; 4 << 20])
            .now_or_never()
            .is_none()
    );
    let results = [
        client.send_bytes(b"next").await,
        server.receive_bytes().await.map(drop),
    ];
    for result in results {
        let Err(TransportError::StreamAborted { reason, .. }) = result else {
            panic!("expected StreamAborted, got {result:?}");
        };
        assert_eq!(reason, AbortReason::Truncated);
    }
}

#[tokio::test]
async fn reply_above_the_limit_of_its_stream_is_not_delivered() {
    let mut fixture = Fixture::start();
    let options = StreamOptions {
        max_message_size: 1000,
        ..StreamOptions::default()
    };
    let (mut client, mut server) = fixture.open_pair(options).await;
    check_transfer(&mut server, &mut client, 1000).await;
    server.send_bytes(&[0; 1001]).await.unwrap();
    assert!(matches!(
        client.receive_bytes().await,
        Err(TransportError::StreamAborted {
            reason: AbortReason::TooLarge,
            ..
        })
    ));
}

#[tokio::test]
async fn message_of_another_type_is_a_decode_error() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    client.send_message(&(1u8, 2u8)).await.unwrap();
    let result = server.receive_message::<u8>().await;
    assert!(matches!(
        result,
        Err(TransportError::Decode { size: 3, .. })
    ));
}

async fn echo_messages(mut stream: Stream) {
    while let Some(message) = stream.receive_bytes().await.unwrap() {
        stream.send_bytes(&message).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn ten_thousand_concurrent_streams_keep_their_messages_apart() {
    const STREAM_COUNT: usize = 10_000;
    let mut fixture = Fixture::start();
    let mut tasks = tokio::task::JoinSet::new();
    let barrier = std::sync::Arc::new(tokio::sync::Barrier::new(STREAM_COUNT));
    for index in 0..STREAM_COUNT {
        let (endpoint, address) = (fixture.client.clone(), fixture.address.clone());
        let barrier = barrier.clone();
        tasks.spawn(async move {
            let options = build_options(4096);
            let mut stream = endpoint
                .open_stream(SERVER, &address, options)
                .await
                .unwrap();
            barrier.wait().await;
            for size in [index, 2 * index] {
                let expected = generate_bytes(size);
                stream.send_bytes(&expected).await.unwrap();
                assert!(stream.receive_bytes().await.unwrap().unwrap()[..] == expected);
            }
        });
    }
    for _ in 0..STREAM_COUNT {
        tasks.spawn(echo_messages(fixture.accept_stream().await));
    }
    run_with_timeout(tasks.join_all()).await;
    assert!(fixture.server.get_connection_count() <= 2);
}

#[tokio::test]
async fn concurrent_opens_share_one_dial() {
    let fixture = Fixture::start();
    let open_stream = |_| {
        fixture
            .client
            .open_stream(SERVER, &fixture.address, StreamOptions::default())
    };
    futures::future::try_join_all((0..100).map(open_stream))
        .await
        .unwrap();
    assert_eq!(fixture.client.get_connection_count(), 1);
}

#[tokio::test]
async fn small_streams_share_one_connection() {
    let mut fixture = Fixture::start();
    let credentials = fixture.cluster.issue_credentials(CLIENT);
    fixture.client = Endpoint::new(credentials, Executors::new(3, 1).unwrap()).unwrap();
    for _ in 0..400 {
        let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
        check_transfer(&mut server, &mut client, 77_000).await;
    }
    assert_eq!(fixture.client.get_connection_count(), 1);
}

#[tokio::test]
async fn background_streams_have_their_own_connection_and_low_priority_threads() {
    let mut fixture = Fixture::start();
    for priority in [Priority::Foreground, Priority::Background] {
        let options = StreamOptions {
            class: match priority {
                Priority::Background => WorkClass::Repair,
                _ => WorkClass::Read,
            },
            ..StreamOptions::default()
        };
        assert_eq!(fixture.open_pair(options).await.1.get_priority(), priority);
    }
    assert_eq!(fixture.server.get_connection_count(), 2);
    for (priority, expected) in [
        (Priority::Foreground, libc::SCHED_OTHER),
        (Priority::Background, libc::SCHED_BATCH),
    ] {
        let get_policy = async { Stat::from_file("/proc/thread-self/stat").unwrap().policy };
        let task = fixture.server.get_executors().spawn(priority, get_policy);
        assert_eq!(task.await.unwrap(), Some(expected as u32));
    }
}

#[tokio::test]
async fn one_thread_of_the_read_class_serves_the_serial_uploads_of_all_peers() {
    let fixture = Fixture::start();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let describe_thread = |mut stream: Stream| async move {
        let thread = Stat::from_file("/proc/thread-self/stat").unwrap();
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
        let reply = (thread.pid, thread.policy, worker_count);
        stream.send_message(&reply).await.unwrap();
    };
    let server = fixture.server.clone();
    let serving = async move { server.serve_streams(listener, describe_thread).await };
    let _task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(serving));
    let call_server = async |prefers_serial_thread| {
        let options = StreamOptions {
            class: WorkClass::Upload,
            prefers_serial_thread,
            ..StreamOptions::default()
        };
        let client = create_endpoint(&fixture.cluster, CLIENT);
        let mut stream = client.open_stream(SERVER, &address, options).await.unwrap();
        stream
            .receive_message::<(i32, Option<u32>, usize)>()
            .await
            .unwrap()
    };
    let (thread_id, policy, worker_count) = call_server(true).await;
    assert_eq!((policy, worker_count), (Some(libc::SCHED_OTHER as u32), 1));
    assert_eq!(call_server(true).await.0, thread_id);
    assert_eq!(call_server(false).await.2, 2);
}

#[tokio::test]
async fn replica_answers_its_peers_while_gateways_occupy_all_their_threads() {
    let cluster = coravel_pki::TestCluster::new();
    let [replica, peer] = [0, 1].map(|host| Identity::Catalog(CatalogHostId(host)));
    let credentials = cluster.issue_credentials(replica);
    let server = Endpoint::new(credentials, Executors::new(1, 1).unwrap()).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let report_caller = move |stream: Stream| {
        let sender = sender.clone();
        async move {
            let (resumption, resumed) = std::sync::mpsc::channel::<()>();
            sender.send((stream.get_peer(), resumption)).unwrap();
            resumed.recv().unwrap_err();
        }
    };
    let serving = async move { server.serve_streams(listener, report_caller).await };
    let _task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(serving));
    // Each handler blocks its thread while its sender is here.
    let mut streams = Vec::new();
    for caller in [CLIENT, peer] {
        let endpoint = create_endpoint(&cluster, caller);
        let opening = endpoint.open_stream(replica, &address, StreamOptions::default());
        let mut stream = opening.await.unwrap();
        stream.send_message(&()).await.unwrap();
        let (served_caller, resumption) = run_with_timeout(receiver.recv()).await.unwrap();
        assert_eq!(served_caller, caller);
        streams.push((endpoint, stream, resumption));
    }
}

#[tokio::test]
async fn only_bulk_uploads_have_their_own_connection() {
    let mut fixture = Fixture::start();
    fixture.open_pair(StreamOptions::default()).await;
    for (is_bulk, expected) in [
        (false, (WorkClass::Read, 1)),
        (true, (WorkClass::Upload, 2)),
    ] {
        let options = StreamOptions {
            class: WorkClass::Upload,
            is_bulk,
            ..StreamOptions::default()
        };
        let class = fixture.open_pair(options).await.1.get_class();
        assert_eq!((class, fixture.server.get_connection_count()), expected);
    }
}

#[tokio::test]
async fn owned_messages_of_every_size_arrive_intact() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(StreamOptions::default()).await;
    for size in [0, 9000, 16_384, 16_385, 100_000, 312 << 10, (312 << 10) + 1] {
        let expected = generate_bytes(size);
        let send = client.send_buffer(Buffer::copy_from_bytes(&expected));
        let transfer = async { tokio::try_join!(send, server.receive_bytes()) };
        let actual = run_with_timeout(transfer).await.unwrap().1.unwrap();
        assert!(actual[..] == expected[..], "size={size}");
    }
}

#[tokio::test]
async fn abort_needs_no_credit_and_overtakes_unread_messages() {
    let mut fixture = Fixture::start();
    let (mut client, mut server) = fixture.open_pair(build_options(1)).await;
    server.send_bytes(b"first").await.unwrap();
    assert!(server.send_bytes(b"second").now_or_never().is_none());
    server.abort_stream(7);
    let TransportError::StreamAborted { reason, .. } = client.wait_until_failed().await else {
        panic!("the stream did not end with `StreamAborted`");
    };
    assert_eq!(reason, AbortReason::Application(7));
    assert_eq!(
        &client.receive_bytes().await.unwrap().unwrap()[..],
        b"first"
    );
    assert!(client.receive_bytes().await.is_err());
}
