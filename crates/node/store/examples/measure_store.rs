//! Measures the store in a new directory, which it deletes afterwards.
//!
//! `measure_store DIRECTORY load PROJECTION_COUNT` times the start with 100 groups of sparse extents.
//! `measure_store DIRECTORY transfer SEGMENT_SIZE TOTAL_BYTES` reports CPU seconds per GB.

use coravel_runtime::Buffer;
use coravel_store::{ProjectionStore, StoreConfig, testing};
use coravel_types::*;
use futures::{StreamExt, stream};
use std::error::Error;
use std::time::{Duration, Instant};

const SLOT: Slot = Slot::ALL[2];
const MESSAGE_SIZE: usize = 256 << 10;
const BATCH_SIZE: usize = 16 << 20;
const CONCURRENCY: usize = 4;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;
type Segments = [(SegmentDescriptor, ProjectionDigests)];

#[tokio::main(worker_threads = 4)]
async fn main() -> Result {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let directory = tempfile::tempdir_in(arguments.first().ok_or("DIRECTORY is missing")?)?;
    let node = NodeId {
        operator: OperatorId(0),
        index: 0,
    };
    let config = StoreConfig::new(directory.path(), ClusterId([0; _]), node);
    match Vec::from_iter(arguments[1..].iter().map(String::as_str))[..] {
        ["load", count] => measure_load(&config, count.parse()?).await,
        ["transfer", size, total] => {
            measure_transfers(&config, size.parse()?, total.parse()?).await
        }
        _ => Err("expected `load PROJECTION_COUNT` or `transfer SEGMENT_SIZE TOTAL_BYTES`".into()),
    }
}

fn build_id(group: u16, counter: u32) -> SegmentId {
    SegmentId {
        group: GroupId(group),
        counter,
        ..SegmentId::from_bytes([0; _])
    }
}

async fn measure_load(config: &StoreConfig, projection_count: u32) -> Result {
    const GROUP_COUNT: u16 = 100;
    drop(ProjectionStore::open(config).await?);
    for group in 0..GROUP_COUNT {
        let segments =
            (0..projection_count / u32::from(GROUP_COUNT)).map(|index| build_id(group, index));
        testing::create_sparse_group(&config.data_dir, GroupId(group), segments, 80 << 10)?;
    }
    let started_at = Instant::now();
    let store = ProjectionStore::open(config).await?;
    let presences = store
        .stat_segments(vec![build_id(GROUP_COUNT - 1, 0)])
        .await?;
    println!("first answer, {presences:?}: {:.2?}", started_at.elapsed());
    store.load_groups().await;
    println!("every group loaded: {:.2?}", started_at.elapsed());
    println!("used_bytes: {}", store.get_status().used_bytes);
    // The buffer pool releases its memory within this time.
    tokio::time::sleep(Duration::from_secs(11)).await;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let is_memory_size = |line: &&str| line.starts_with("VmRSS") || line.starts_with("VmHWM");
    status
        .lines()
        .filter(is_memory_size)
        .for_each(|line| println!("{line}"));
    Ok(())
}

fn read_cpu_seconds() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = status
        .split_whitespace()
        .skip(13)
        .take(2)
        .flat_map(str::parse::<f64>);
    Ok(ticks.sum::<f64>() / 100.0)
}

/// Runs `transfer` on each of `chunks`, which have `size` bytes together.
async fn measure_phase<'a, F: Future<Output = Result>>(
    name: &str,
    chunks: impl Iterator<Item = &'a Segments>,
    size: usize,
    transfer: impl Fn(&'a Segments) -> F,
) -> Result {
    let (started_at, cpu_seconds) = (Instant::now(), read_cpu_seconds()?);
    let results: Vec<_> = stream::iter(chunks.map(transfer))
        .buffer_unordered(CONCURRENCY)
        .collect()
        .await;
    results.into_iter().collect::<Result>()?;
    let gigabytes = size as f64 / 1e9;
    let cost = (read_cpu_seconds()? - cpu_seconds) / gigabytes;
    let rate = gigabytes / started_at.elapsed().as_secs_f64();
    println!("{name}: {cost:.2} CPU-s per GB, {rate:.2} GB/s");
    Ok(())
}

async fn measure_transfers(config: &StoreConfig, segment_size: usize, total_size: usize) -> Result {
    let store = &ProjectionStore::open(config).await?;
    let geometry = Geometry::from_sizes(256 << 10, segment_size, 200)?;
    let (stripes, size) = (
        &(0..geometry.get_stripe_count()),
        geometry.get_projection_size(SLOT),
    );
    let messages =
        &Vec::from_iter(geometry.split_into_batches(SLOT, stripes.clone(), MESSAGE_SIZE));
    let (batch_length, blocks) = ((BATCH_SIZE / size).max(1), &vec![1; MESSAGE_SIZE]);
    let describe_segment = |index: usize| {
        let id = build_id((index / batch_length % 8) as u16, index as u32);
        let mut hasher = ProjectionHasher::new(ProjectionHeader {
            segment: id,
            slot: SLOT,
            geometry,
        });
        for stripe in stripes.clone() {
            hasher.add_block(&blocks[..geometry.get_block_size(SLOT, stripe)]);
        }
        let digests = ProjectionDigests([hasher.compute_digest(); _]);
        (
            SegmentDescriptor {
                id,
                geometry,
                digest_root: digests.compute_root(),
            },
            digests,
        )
    };
    let segments: Vec<_> = (0..total_size / size).map(describe_segment).collect();
    let total_size = segments.len() * size;
    let get_message = |stripes| &blocks[..geometry.get_range_size(SLOT, stripes)];

    measure_phase(
        "upload",
        segments.chunks(1),
        total_size,
        |chunk| async move {
            let mut writer = store.create_projection(chunk[0].0.to_header(SLOT)).await?;
            for stripes in messages {
                let size = get_message(stripes.clone()).len();
                writer.append_blocks(Buffer::allocate(size)).await?;
            }
            Ok(writer.commit_if_absent(chunk[0].1).await?)
        },
    )
    .await?;
    store
        .erase_projections(segments.iter().map(|segment| segment.0.id).collect())
        .await?;
    measure_phase(
        "restore, with BLAKE3",
        segments.chunks(batch_length),
        total_size,
        |chunk| async move {
            let mut records = Vec::new();
            for (descriptor, digests) in chunk {
                let mut record = store.create_record(descriptor.to_header(SLOT))?;
                for stripes in messages {
                    record.append_blocks(get_message(stripes.clone()))?;
                }
                records.push(record.verify(descriptor, *digests)?);
            }
            Ok(store
                .append_batch(chunk[0].0.id.group, records, WorkClass::Repair)
                .await?)
        },
    )
    .await?;
    for name in ["first read", "read"] {
        measure_phase(name, segments.chunks(1), total_size, |chunk| async move {
            let reader = store
                .open_stripes(chunk[0].0.to_header(SLOT), [stripes.clone()])
                .await?;
            for stripes in messages {
                reader.read_blocks(stripes.clone()).await?;
            }
            Ok(())
        })
        .await?;
    }
    measure_phase(
        "helper's read",
        segments.chunks(batch_length),
        total_size,
        |chunk| async move {
            let items: Vec<_> = chunk
                .iter()
                .map(|segment| BatchItem::from_segment(segment.0))
                .collect();
            let mut batch = store.read_batch(&items, WorkClass::Repair, BATCH_SIZE);
            while let Some(reader) = batch.open_next().await {
                let reader = reader?;
                for stripes in messages {
                    reader.read_blocks(stripes.clone()).await?;
                }
            }
            Ok(())
        },
    )
    .await
}
