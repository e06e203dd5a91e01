//! Reads through the stripe cache.

use crate::support::*;

const SIZE: usize = 3 * SEGMENT_SIZE + 1;

/// Reads all of `content`, and returns the bytes that came from the cache.
async fn count_cached_bytes(fixture: &Fixture, content: &[u8]) -> usize {
    let initial_size = fixture.get_counter("cached_read_bytes");
    fixture.assert_content("key", content).await;
    (fixture.get_counter("cached_read_bytes") - initial_size) as usize
}

#[tokio::test(flavor = "multi_thread")]
async fn partly_cached_ranges_read_back_and_a_purge_is_final() {
    let (fixture, directory) = (
        Fixture::start(1, |_| {}).await,
        tempfile::tempdir().unwrap(),
    );
    let (client, content) = (&fixture.client, generate_content(SIZE, 1));
    let disk = Some((directory.path().to_owned(), 1 << 30));
    client.open_cache(1 << 30, disk.clone()).unwrap();
    let error = client.open_cache(0, disk).unwrap_err();
    assert!(error.to_string().contains("locked"), "{error}");
    fixture.put_object("key", &content).await.unwrap();
    let offsets = [
        SEGMENT_SIZE + 1,
        SEGMENT_SIZE + STRIPE_SIZE,
        2 * SEGMENT_SIZE - 1,
        STRIPE_SIZE,
        SIZE,
        0,
    ];
    for (index, first) in offsets.into_iter().enumerate() {
        for &second in &offsets[..index] {
            let range = first.min(second)..first.max(second);
            let actual = fixture.read_range("key", range.clone()).await.unwrap();
            assert!(actual == content[range.clone()], "range={range:?}");
        }
    }
    assert_eq!(count_cached_bytes(&fixture, &content).await, SIZE);

    let object = client.lookup_object(&build_name("key")).await.unwrap();
    let purged = [object.get_segments()[1].descriptor.id];
    client.purge_cached_segments(&purged).await.unwrap();
    for _ in 0..2 {
        assert_eq!(
            count_cached_bytes(&fixture, &content).await,
            SIZE - SEGMENT_SIZE
        );
        client.flush_cache().await.unwrap();
        assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sweep_removes_a_replaced_version_from_memory_and_keeps_the_current_one() {
    let fixture = Fixture::start(1, |_| {}).await;
    let (client, content) = (&fixture.client, generate_content(SIZE, 2));
    client.open_cache(1 << 30, None).unwrap();
    fixture.put_object("key", &content).await.unwrap();
    assert_eq!(count_cached_bytes(&fixture, &content).await, 0);
    client.sweep_cache().await.unwrap();
    assert_eq!(count_cached_bytes(&fixture, &content).await, SIZE);

    let replaced = client.lookup_object(&build_name("key")).await.unwrap();
    fixture.put_object("key", &content).await.unwrap();
    client.sweep_cache().await.unwrap();
    let initial_size = fixture.get_counter("cached_read_bytes");
    let mut reader = client.read_object(&replaced, 0..SIZE as u64).unwrap();
    while reader.read_chunk().await.unwrap().is_some() {}
    assert_eq!(fixture.get_counter("cached_read_bytes"), initial_size);
}
