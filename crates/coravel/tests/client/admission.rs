//! The queue of large transfers.

use crate::support::*;
use coravel_client::{ClientError, Direction};
use futures::FutureExt;
use std::time::Duration;

const RUNNING_COUNT: usize = 32;
const MIN_WAITING_COUNT: usize = 16;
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
