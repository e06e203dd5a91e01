//! Compares packing with sharding by hospital, on the catalog's tables and row types.
//!
//! `INSTANCE_COUNT=3000000 cargo test --release -p coravel-catalog-state --lib packing -- --ignored --nocapture`

use crate::error::StateResult;
use crate::keys::{Key, KeyReader};
use crate::machine::{Durability, begin_transaction};
use crate::records::*;
use crate::state_hash::RunningHashes;
use crate::tables::*;
use bytes::Bytes;
use coravel_types::*;
use redb::{Database, ReadableDatabase};
use std::os::unix::fs::MetadataExt;
use std::time::Instant;

const PACK_LENGTH: u64 = 50;
const BATCH_LENGTH: u64 = 250;
/// An instance is packed after this many later ones, and each multiple of it ends in a checkpoint.
const PACKING_DELAY: u64 = 10_000;
const HOSPITAL_COUNT: u64 = 40;
const BUCKET: BucketNumber = BucketNumber(7);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    Unpacked,
    /// The object's row names the pack and an offset.
    PackedData,
    /// The pack also holds the name and attributes. The row maps a 16-byte hash to a position in it.
    PackedNames,
}

fn build_name(number: u64) -> String {
    blake3::hash(&number.to_be_bytes()).to_hex().to_string()
}

fn build_hashed_key(name: &str) -> Key {
    Key::from_integer(BUCKET.0 + 1).add_bytes(&blake3::hash(name.as_bytes()).as_bytes()[..16])
}

/// Like a placement run, puts `PACK_LENGTH` consecutive instances in one group.
fn build_segment_key(number: u64, is_pack: bool) -> SegmentKey {
    let hash = blake3::hash(&(number / PACK_LENGTH + (u64::from(is_pack) << 60)).to_le_bytes());
    SegmentKey {
        lease: LeaseNumber(100_000 + u64::from(is_pack)),
        counter: number as u32,
        group: GroupId(u16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]]) % 16_384),
    }
}

fn build_object(number: u64, segment: SegmentKey, offset: u32) -> ObjectRecord {
    let summary = ManifestSummary {
        version: VersionId([9; _]),
        size: 300_000,
        modified_unix_ms: 1_800_000_000_000,
        sealed_attributes: Bytes::from_static(&[7; 160]),
        date_offset_ms: Some(20),
    };
    let index = CommitIndex(number);
    ObjectRecord {
        reserved: offset,
        committed_at: Some(index),
        ..ObjectRecord::new(summary, WriteOrder::default(), index, vec![segment])
    }
}

fn build_name_key(number: u64, is_pack: bool) -> Key {
    Key::for_name(HospitalId(is_pack.into()), CommitIndex(number))
}

fn insert_segment(tables: &mut WriteTables, number: u64, is_pack: bool) -> StateResult<()> {
    let (segment, committed_at) = (build_segment_key(number, is_pack), CommitIndex(number));
    let record = LiveRecord {
        geometry: Geometry::from_sizes(256 << 10, 300_000, 300).unwrap(),
        digest_root: Digest([5; _]),
        data_size: 300_000,
        committed_at,
        name_distance: 0,
        acknowledged_slots: Slot::ALL.into_iter().collect(),
    };
    tables.insert(
        SEGMENTS,
        &Key::for_segment(segment),
        &SegmentRecord::Live(record),
    )?;
    tables.insert(
        GROUP_INDEX,
        &Key::for_index_entry(committed_at, segment),
        &IndexRecord::Live,
    )?;
    let name = NameRecord {
        bucket: BUCKET,
        key: build_name(number),
        version: None,
    };
    tables.insert(NAMES, &build_name_key(number, is_pack), &name)
}

fn pack_instances(tables: &mut WriteTables, first: u64, layout: Layout) -> StateResult<()> {
    let pack = build_segment_key(first, true);
    insert_segment(tables, first, true)?;
    for number in first..first + PACK_LENGTH {
        let (segment, name) = (build_segment_key(number, false), build_name(number));
        tables.remove(SEGMENTS, &Key::for_segment(segment))?;
        tables.remove(
            GROUP_INDEX,
            &Key::for_index_entry(CommitIndex(number), segment),
        )?;
        tables.remove(NAMES, &build_name_key(number, false))?;
        let (key, offset) = (
            Key::for_object(BUCKET, &name),
            (number - first) as u32 * 300_000,
        );
        if layout == Layout::PackedData {
            tables.insert(OBJECTS, &key, &build_object(number, pack, offset))?;
        } else {
            tables.remove(OBJECTS, &key)?;
            tables.insert(
                OBJECTS.with_value_type(),
                &build_hashed_key(&name),
                &(pack, offset),
            )?;
        }
    }
    Ok(())
}

fn load_instances(database: &Database, count: u64, layout: Layout) -> StateResult<()> {
    for first in (0..count).step_by(BATCH_LENGTH as usize) {
        let end = first + BATCH_LENGTH;
        let is_checkpoint = end.is_multiple_of(PACKING_DELAY) || end >= count;
        let durability = if is_checkpoint {
            Durability::Immediate
        } else {
            Durability::Deferred
        };
        let transaction = begin_transaction(database, durability)?;
        let mut tables = WriteTables::open_for_writing(&transaction, RunningHashes::default())?;
        for number in first..end {
            insert_segment(&mut tables, number, false)?;
            let object = build_object(number, build_segment_key(number, false), 0);
            tables.insert(
                OBJECTS,
                &Key::for_object(BUCKET, &build_name(number)),
                &object,
            )?;
            if layout != Layout::Unpacked
                && number >= PACKING_DELAY
                && number.is_multiple_of(PACK_LENGTH)
            {
                pack_instances(&mut tables, number - PACKING_DELAY, layout)?;
            }
        }
        drop(tables);
        transaction.commit()?;
    }
    Ok(())
}

/// Reads every index entry and its segment, as the nodes of a replacement do. Returns their number.
fn list_segments(database: &Database) -> StateResult<u64> {
    let tables = ReadTables::open_for_reading(&database.begin_read()?)?;
    let (start, mut count) = (Key::default(), 0);
    for row in tables.scan_range(GROUP_INDEX, &start, &start.to_prefix_end())? {
        let (_, segment) = KeyReader(row?.0.as_bytes()).read_index_entry().unwrap();
        tables.get_required(SEGMENTS, &Key::for_segment(segment))?;
        count += 1;
    }
    Ok(count)
}

/// Hospital sizes follow Zipf's law with the exponent 0.9. Each shard has its own thread.
fn measure_layout(instance_count: u64, layout: Layout, shard_count: u64) {
    let directory = tempfile::tempdir().unwrap();
    let weights = Vec::from_iter((1..=shard_count).map(|rank| (rank as f64).powf(-0.9)));
    let measure_shard = |index: usize| {
        let count = (instance_count as f64 * weights[index] / weights.iter().sum::<f64>()) as u64;
        let path = directory.path().join(index.to_string());
        let database = Database::builder()
            .set_cache_size(1 << 28)
            .create(&path)
            .unwrap();
        let started_at = Instant::now();
        load_instances(&database, count, layout).unwrap();
        let load_seconds = started_at.elapsed().as_secs_f64();
        let segment_count = list_segments(&database).unwrap();
        assert!(segment_count >= count / PACK_LENGTH);
        let listing_seconds = started_at.elapsed().as_secs_f64() - load_seconds;
        let statistics = database.begin_write().unwrap().stats().unwrap();
        let page_bytes = statistics.allocated_pages() * statistics.page_size() as u64;
        let file_bytes = path.metadata().unwrap().blocks() * 512;
        [
            load_seconds,
            listing_seconds,
            segment_count as f64,
            page_bytes as f64,
            file_bytes as f64,
        ]
    };
    let results = std::thread::scope(|scope| {
        let spawn_shard = |index| scope.spawn(move || measure_shard(index));
        let threads = Vec::from_iter((0..weights.len()).map(spawn_shard));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let sum_column = |index: usize| results.iter().map(|row| row[index]).sum::<f64>();
    let count = instance_count as f64;
    println!(
        "{layout:?} in {shard_count} shards: {:.0} instances/s; per instance {:.3} segments, {:.2} us \
         of listing, {:.0} bytes of pages, {:.0} of files, {:.0} of the largest shard's pages",
        count / results[0][0],
        sum_column(2) / count,
        sum_column(1) / count * 1e6,
        sum_column(3) / count,
        sum_column(4) / count,
        results[0][3] / count,
    );
}

#[test]
#[ignore = "a measurement"]
fn measure_packing_and_sharding() {
    let instance_count = std::env::var("INSTANCE_COUNT").map_or(300_000, |it| it.parse().unwrap());
    for layout in [Layout::Unpacked, Layout::PackedData, Layout::PackedNames] {
        measure_layout(instance_count, layout, 1);
    }
    measure_layout(instance_count, Layout::Unpacked, HOSPITAL_COUNT);
}
