//! Ranges, and reads while operators are lost.

use crate::support::*;
use coravel_client::{ClientError, ErrorKind, ObjectInfo, Precondition, Refusal};
use futures::TryStreamExt;
use std::ops::Range;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn sizes_and_ranges_around_every_boundary_read_back() {
    let fixture = Fixture::start(1, |_| {}).await;
    let boundaries = [
        0,
        STRIPE_SIZE,
        2 * STRIPE_SIZE,
        SEGMENT_SIZE,
        2 * SEGMENT_SIZE,
        3 * SEGMENT_SIZE,
    ];
    let offsets = boundaries
        .map(|offset| [offset.saturating_sub(1), offset, offset + 1])
        .concat();
    let content = generate_content(3 * SEGMENT_SIZE + 1, 1);
    for &size in &offsets {
        fixture
            .put_object("key", &content.slice(..size))
            .await
            .unwrap();
        fixture.assert_content("key", &content[..size]).await;
        fixture.wait_until_intact("key").await;
    }
    for (index, &start) in offsets.iter().enumerate() {
        for &end in &offsets[index..] {
            let actual = fixture.read_range("key", start..end).await.unwrap();
            assert!(actual == content[start..end], "range={start}..{end}");
        }
    }
    let result = fixture.read_range("key", 0..content.len() + 1).await;
    assert!(matches!(result, Err(ClientError::InvalidRange { .. })));
}

/// The silence timeout is longer than the stall timeout, so only hedging can finish these reads.
#[tokio::test(flavor = "multi_thread")]
async fn hedges_replace_any_two_operators_that_pause_during_a_read() {
    let fixture = Fixture::start(1, |config| {
        config.silence_timeout = Duration::from_secs(600);
    })
    .await;
    // More segments than a window holds, so that a pause precedes some of the requests.
    let content = generate_content(12 * SEGMENT_SIZE, 2);
    let mut hedge_win_count = 0;
    fixture.put_object("key", &content).await.unwrap();
    fixture.wait_until_intact("key").await;
    let object = fixture
        .client
        .lookup_object(&build_name("key"))
        .await
        .unwrap();
    for pair in (0..6).flat_map(|first| (0..first).map(move |second| [first, second])) {
        let mut reader = fixture
            .client
            .read_object(&object, 0..content.len() as u64)
            .unwrap();
        let mut actual = reader.read_chunk().await.unwrap().unwrap().to_vec();
        fixture
            .cluster
            .pause_processes(&fixture.list_nodes(&pair))
            .unwrap();
        let earlier_count = fixture.get_counter("hedge_wins");
        while let Some(chunk) = reader.read_chunk().await.unwrap() {
            actual.extend_from_slice(&chunk);
        }
        assert!(actual == content, "paused={pair:?}");
        hedge_win_count += fixture.get_counter("hedge_wins") - earlier_count;
        fixture.assert_content("key", &content).await;
        fixture
            .cluster
            .resume_processes(&fixture.list_nodes(&pair))
            .unwrap();
    }
    assert!(hedge_win_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_ends_with_an_error_at_three_operators_and_recovers_with_the_fourth() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(12 * SEGMENT_SIZE, 3);
    fixture.put_object("key", &content).await.unwrap();
    fixture.wait_until_intact("key").await;
    fixture
        .cluster
        .kill_processes(&fixture.list_nodes(&[0, 4]))
        .unwrap();
    fixture.assert_content("key", &content).await;

    let object = fixture
        .client
        .lookup_object(&build_name("key"))
        .await
        .unwrap();
    let mut reader = fixture
        .client
        .read_object(&object, 0..content.len() as u64)
        .unwrap();
    reader.read_chunk().await.unwrap();
    let third = fixture.list_nodes(&[2]);
    fixture.cluster.kill_processes(&third).unwrap();
    let error = loop {
        match reader.read_chunk().await {
            Ok(chunk) => assert!(chunk.is_some(), "the read ended without an error"),
            Err(error) => break error,
        }
    };
    assert_eq!(error.get_kind(), ErrorKind::Unavailable);
    assert!(reader.read_chunk().await.is_err());

    fixture.cluster.start_processes(&third).unwrap();
    fixture.cluster.wait_until_ready(&third).await.unwrap();
    fixture.assert_content("key", &content).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_is_used_only_if_the_lookup_confirms_its_version_and_range() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (name, size) = (build_name("key"), 2 * SEGMENT_SIZE);
    let read_range = async |range: Range<u64>| {
        let predict_range = |info: &ObjectInfo| Some(0..info.size);
        let object = fixture.client.open_object(&name, predict_range).await?;
        let chunks: Vec<_> = object
            .into_reader(range)?
            .into_stream()
            .try_collect()
            .await?;
        Ok::<_, ClientError>(chunks.concat())
    };
    for seed in 0..3 {
        // From the second iteration on, the cached manifest is that of the overwritten version.
        let content = generate_content(size, seed);
        fixture.put_object("key", &content).await.unwrap();
        assert!(read_range(0..size as u64).await.unwrap() == content);
        assert!(read_range(1..100).await.unwrap() == content[1..100]);
        assert_eq!(fixture.get_counter("overlapped_lookups"), seed);
        assert!(read_range(0..size as u64).await.unwrap() == content);
        assert_eq!(fixture.get_counter("overlapped_lookups"), seed + 1);
    }
    let deletion = fixture
        .client
        .delete_objects(BUCKET, vec!["key".into()], Precondition::None);
    deletion.await.unwrap();
    let result = read_range(0..size as u64).await;
    assert!(matches!(
        result,
        Err(ClientError::Refused(Refusal::NoSuchKey))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_consumer_loses_its_window_and_resumes_at_the_same_byte() {
    let fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(8 * SEGMENT_SIZE, 4);
    fixture.put_object("key", &content).await.unwrap();
    let object = fixture
        .client
        .lookup_object(&build_name("key"))
        .await
        .unwrap();
    let range = 1000..content.len() as u64;
    let mut reader = fixture.client.read_object(&object, range).unwrap();
    let mut actual = reader.read_chunk().await.unwrap().unwrap().to_vec();
    let is_trimmed = async || fixture.get_counter("discarded_read_bytes") > 0;
    wait_until("the cancellation of the open ranges", is_trimmed).await;
    while let Some(chunk) = reader.read_chunk().await.unwrap() {
        actual.extend_from_slice(&chunk);
    }
    assert!(actual == content[1000..]);
}
