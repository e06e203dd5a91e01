//! Measures commits, startup and open latency of a store with many small projections.
//!
//! `cargo run --release -p coravel-projection-store --example measure_store -- ACTION DIRECTORY
//! FIRST_INDEX COUNT OBJECT_SIZE CONCURRENCY`, where `ACTION` is `write` or `read`.

use coravel_runtime::Buffer;
use coravel_store::{ProjectionStore, StoreConfig, StoreError};
use coravel_types::*;
use std::error::Error;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

/// A node's share of 16,384 groups at full scale.
const GROUP_COUNT: u32 = 100;

fn create_header(index: u32, geometry: Geometry) -> ProjectionHeader {
    let segment = SegmentId {
        group: GroupId((index % GROUP_COUNT) as u16),
        counter: index,
        ..SegmentId::from_bytes([0; _])
    };
    ProjectionHeader {
        segment,
        slot: Slot::ALL[2],
        geometry,
    }
}

async fn write_projection(
    store: &ProjectionStore,
    header: ProjectionHeader,
) -> Result<(), StoreError> {
    let mut blocks = Buffer::allocate(header.geometry.get_projection_size(header.slot));
    blocks.fill(header.segment.counter as u8);
    let mut writer = store.create_projection(header).await?;
    writer.append_blocks(blocks).await?;
    writer
        .commit_if_absent(ProjectionDigests([Digest([0; _]); _]))
        .await
}

async fn read_projection(
    store: &ProjectionStore,
    header: ProjectionHeader,
) -> Result<(), StoreError> {
    let reader = store.open_projection(header.segment).await?;
    let blocks = reader
        .read_blocks(0..header.geometry.get_stripe_count())
        .await?;
    assert_eq!(blocks.last(), Some(&(header.segment.counter as u8)));
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [
        action,
        directory,
        first_index,
        count,
        object_size,
        concurrency,
    ] = &arguments[..]
    else {
        return Err("usage: write|read DIRECTORY FIRST_INDEX COUNT OBJECT_SIZE CONCURRENCY".into());
    };
    let is_write = match action.as_str() {
        "write" => true,
        "read" => false,
        action => return Err(format!("ACTION must be write or read, got {action}").into()),
    };
    let (first_index, count): (u32, u32) = (first_index.parse()?, count.parse()?);
    let concurrency: u32 = concurrency.parse()?;
    let geometry = Geometry::from_sizes(256 << 10, object_size.parse()?, 200)?;
    let node = NodeId {
        operator: OperatorId(0),
        index: 0,
    };
    let start = Instant::now();
    let store = ProjectionStore::open(&StoreConfig::new(directory, ClusterId([0; _]), node))?;
    let open_time = start.elapsed();

    let mut workers = JoinSet::new();
    for worker_index in 0..concurrency {
        let store = store.clone();
        workers.spawn(async move {
            let mut latencies = Vec::new();
            for offset in (worker_index..count).step_by(concurrency as usize) {
                let (header, start) = (
                    create_header(first_index + offset, geometry),
                    Instant::now(),
                );
                match is_write {
                    true => write_projection(&store, header).await?,
                    false => read_projection(&store, header).await?,
                }
                latencies.push(start.elapsed());
            }
            Ok::<_, StoreError>(latencies)
        });
    }
    let results: Result<Vec<_>, _> = workers.join_all().await.into_iter().collect();
    let rate = f64::from(count) / (start.elapsed() - open_time).as_secs_f64();
    let mut latencies: Vec<Duration> = results?.concat();
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("startup {open_time:.1?}, {rate:.0} per second, p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(store.write_checkpoint(Vec::new()).await?)
}
