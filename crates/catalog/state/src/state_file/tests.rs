//! The state file on a simulated disk that corrupts data and loses power.

use super::*;
use crate::tables::get_definition;
use crate::transaction::{Durability, begin_transaction};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use redb::{ReadableDatabase, ReadableTable};
use std::collections::BTreeMap;
use std::sync::Arc;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Debug, Default)]
struct DiskState {
    bytes: Vec<u8>,
    synced_bytes: Vec<u8>,
    /// The synced and the written contents before each sync.
    sync_history: Option<Vec<(Vec<u8>, Vec<u8>)>>,
    fails_sync: bool,
    fails_reads: bool,
}

#[derive(Clone, Debug, Default)]
struct Disk(Arc<Mutex<DiskState>>);

impl StorageBackend for Disk {
    fn len(&self) -> BackendResult<u64> {
        Ok(self.0.lock().bytes.len() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> BackendResult<()> {
        let state = self.0.lock();
        if state.fails_reads {
            return Err(io::Error::from(Errno::IO).into());
        }
        let mut bytes = state.bytes.get(offset as usize..).unwrap_or_default();
        Ok(bytes.read_exact(output)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> BackendResult<()> {
        self.0.lock().bytes[offset as usize..][..data.len()].copy_from_slice(data);
        Ok(())
    }

    fn set_len(&self, size: u64) -> BackendResult<()> {
        self.0.lock().bytes.resize(size as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> BackendResult<()> {
        let state = &mut *self.0.lock();
        if state.fails_sync {
            return Err(io::Error::other("injected").into());
        }
        if let Some(history) = &mut state.sync_history {
            let synced_bytes = std::mem::replace(&mut state.synced_bytes, state.bytes.clone());
            history.push((synced_bytes, state.bytes.clone()));
        }
        Ok(())
    }
}

impl Disk {
    fn open_database(&self, faults: &FaultLatch) -> StateResult<Database> {
        let backend = VerifiedBackend::new(self.clone(), faults.clone());
        let mut builder = Database::builder();
        Ok(builder.set_cache_size(0).create_with_backend(backend)?)
    }

    fn get_bytes(&self) -> Vec<u8> {
        self.0.lock().bytes.clone()
    }
}

/// Inserts and removes random rows, some of several pages.
fn change_rows(
    database: &Database,
    rows: &mut Rows,
    random: &mut StdRng,
    durability: Durability,
) -> StateResult<()> {
    let transaction = begin_transaction(database, durability)?;
    let mut table = transaction.open_table(get_definition("rows"))?;
    for _ in 0..40 {
        let key = vec![random.random::<u8>()];
        if random.random_bool(0.2) {
            table.remove(&key[..])?;
            rows.remove(&key);
        } else {
            let value = vec![random.random(); 1 << random.random_range(4..14)];
            table.insert(&key[..], &value[..])?;
            rows.insert(key, value);
        }
    }
    drop(table);
    Ok(transaction.commit()?)
}

fn read_rows(bytes: Vec<u8>) -> Result<Rows, Option<StorageFault>> {
    let (disk, faults) = (Disk::default(), FaultLatch::default());
    disk.0.lock().bytes = bytes;
    let read_table = || -> StateResult<Rows> {
        let database = disk.open_database(&faults)?;
        let table = database.begin_read()?.open_table(get_definition("rows"))?;
        let rows = table.iter()?.map(|row| {
            let (key, value) = row?;
            Ok((key.value().to_vec(), value.value().to_vec()))
        });
        rows.collect()
    };
    read_table().map_err(|_| faults.get_fault())
}

#[test]
fn power_loss_at_any_sync_keeps_a_durable_commit() {
    let (disk, mut random) = (Disk::default(), StdRng::seed_from_u64(1));
    disk.0.lock().sync_history = Some(Vec::new());
    let mut database = disk.open_database(&FaultLatch::default()).unwrap();
    let mut rows = Rows::new();
    change_rows(&database, &mut rows, &mut random, Durability::Immediate).unwrap();
    disk.0.lock().sync_history = Some(Vec::new());
    for round in 0..12 {
        let previous_rows = rows.clone();
        for durability in [Durability::Deferred, Durability::Immediate] {
            change_rows(&database, &mut rows, &mut random, durability).unwrap();
        }
        if round % 3 == 0 {
            drop(database);
            database = disk.open_database(&FaultLatch::default()).unwrap();
        }
        let history = disk.0.lock().sync_history.replace(Vec::new()).unwrap();
        for (synced_bytes, written_bytes) in history {
            for loss_probability in [0.0, 0.1, 0.5, 0.9] {
                let mut bytes = written_bytes.clone();
                for (sector, old_sector) in bytes.chunks_mut(512).zip(synced_bytes.chunks(512)) {
                    if random.random_bool(loss_probability) {
                        sector.copy_from_slice(old_sector);
                    }
                }
                let recovered = read_rows(bytes).unwrap();
                assert!(recovered == previous_rows || recovered == rows, "{round}");
            }
        }
    }
}

#[test]
fn flipped_lost_misdirected_or_zeroed_block_changes_no_row() {
    let (disk, mut random) = (Disk::default(), StdRng::seed_from_u64(2));
    let database = disk.open_database(&FaultLatch::default()).unwrap();
    let (mut rows, mut old_bytes) = (Rows::new(), Vec::new());
    for round in 0..8 {
        change_rows(&database, &mut rows, &mut random, Durability::Immediate).unwrap();
        if round == 4 {
            old_bytes = disk.get_bytes();
        }
    }
    let intact_bytes = disk.get_bytes();
    old_bytes.resize(intact_bytes.len(), 0);
    let mut detection_counts = [0; 4];
    let mut previous_block = vec![1; BLOCK_SIZE];
    for (index, block) in intact_bytes.chunks(BLOCK_SIZE).enumerate() {
        if block == [0; BLOCK_SIZE] {
            continue;
        }
        let range = index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE;
        let mut flipped_block = block.to_vec();
        flipped_block[random.random_range(0..300)] ^= 1;
        let damaged_blocks = [
            &flipped_block[..],
            &old_bytes[range.clone()],
            &previous_block,
            &[0; BLOCK_SIZE],
        ];
        for (kind, damaged_block) in damaged_blocks.into_iter().enumerate() {
            let mut bytes = intact_bytes.clone();
            bytes[range.clone()].copy_from_slice(damaged_block);
            match read_rows(bytes) {
                Ok(actual) => assert!(actual == rows, "block {index}, kind {kind}"),
                Err(Some(StorageFault::Corrupt(_))) if index >= HEADER_BLOCK_COUNT as usize => {
                    detection_counts[kind] += 1
                }
                Err(fault) => panic!("block {index}, kind {kind}: {fault:?}"),
            }
        }
        previous_block = block.to_vec();
    }
    assert!(detection_counts.iter().all(|&count| count > 10));
}

#[test]
fn pages_span_extents_and_survive_truncation() {
    let disk = Disk::default();
    let backend = VerifiedBackend::new(disk.clone(), FaultLatch::default());
    let get_size = |page_count: u64| page_count * BLOCK_SIZE as u64;
    let (data, offset) = ([7; 2 * BLOCK_SIZE], get_size(PAGES_PER_EXTENT - 1));
    backend.set_len(get_size(3 * PAGES_PER_EXTENT)).unwrap();
    backend.write(offset, &data).unwrap();
    backend.write(2 * offset + get_size(2), &data).unwrap();
    for page_count in [2 * PAGES_PER_EXTENT, PAGES_PER_EXTENT + 1] {
        backend.set_len(get_size(page_count)).unwrap();
        backend.sync_data().unwrap();
        assert_eq!(backend.len().unwrap(), get_size(page_count));
    }
    let mut output = [0; 2 * BLOCK_SIZE];
    let reopened = VerifiedBackend::new(disk, FaultLatch::default());
    reopened.read(offset, &mut output).unwrap();
    assert_eq!(output, data);
}

#[test]
fn failed_sync_is_recorded() {
    let (disk, faults) = (Disk::default(), FaultLatch::default());
    let database = disk.open_database(&faults).unwrap();
    disk.0.lock().fails_sync = true;
    let mut random = StdRng::seed_from_u64(3);
    change_rows(
        &database,
        &mut Rows::new(),
        &mut random,
        Durability::Immediate,
    )
    .unwrap_err();
    assert!(matches!(
        faults.get_fault(),
        Some(StorageFault::SyncFailed(_))
    ));
}

#[test]
fn later_version_needs_a_valid_checksum_or_both_copies() {
    let disk = Disk::default();
    drop(disk.open_database(&FaultLatch::default()).unwrap());
    let mut blocks = disk.get_bytes()[..2 * BLOCK_SIZE].to_vec();
    assert_eq!(find_later_version(&blocks), None);
    blocks[14] = b'3';
    assert_eq!(find_later_version(&blocks), None);
    let mut both_copies = blocks.clone();
    both_copies[BLOCK_SIZE + 14] = b'3';
    assert_eq!(find_later_version(&both_copies), Some(3));
    let checksum = compute_checksum(0, &blocks[..508]);
    blocks[508..512].copy_from_slice(&checksum);
    assert_eq!(find_later_version(&blocks), Some(3));
}

fn scrub_file(file: &StateFile) -> StateResult<()> {
    let mut extent_index = 0;
    while let Some(next_index) = file.scrubber.scrub_extent(extent_index)?.continue_value() {
        extent_index = next_index;
    }
    Ok(())
}

#[test]
fn device_scrub_passes_during_writes_and_finds_every_damaged_block_in_the_cache() {
    use std::os::unix::fs::FileExt;
    // Beside the test binary, because `TMPDIR` may be a tmpfs, which has no device.
    let directory =
        tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let path = directory.path().join("state.redb");
    let file = open_database(&path, 64 << 20, &FaultLatch::default()).unwrap();
    let (mut rows, mut random) = (Rows::new(), StdRng::seed_from_u64(4));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for durability in [Durability::Deferred, Durability::Immediate].repeat(10) {
                change_rows(&file.database, &mut rows, &mut random, durability).unwrap();
            }
        });
        while !writer.is_finished() {
            scrub_file(&file).unwrap();
        }
    });
    let bytes = std::fs::read(&path).unwrap();
    let output = File::options().write(true).open(&path).unwrap();
    let row = rows.values().find(|value| value.len() >= 64).unwrap();
    let row_offset = bytes
        .windows(row.len())
        .rposition(|window| window == row)
        .unwrap();
    let page_index = (row_offset - get_page_offset(0) as usize) / BLOCK_SIZE;
    let checksum_offset = get_extent_offset(0) as usize + 4 * page_index;
    for offsets in [
        &[row_offset][..],
        &[checksum_offset],
        &[100, BLOCK_SIZE + 100],
    ] {
        let write_bytes = |mask: u8| {
            for &offset in offsets {
                output
                    .write_all_at(&[bytes[offset] ^ mask], offset as u64)
                    .unwrap();
            }
        };
        write_bytes(1);
        let error = scrub_file(&file).unwrap_err();
        assert!(
            matches!(error, StateError::Fault(StorageFault::Corrupt(_))),
            "{error}"
        );
        write_bytes(0);
        scrub_file(&file).unwrap();
    }
}

#[test]
fn interrupted_creation_is_corruption() {
    let (disk, faults) = (Disk::default(), FaultLatch::default());
    let backend = VerifiedBackend::new(disk.clone(), FaultLatch::default());
    backend.set_len(16 * BLOCK_SIZE as u64).unwrap();
    backend.write(0, &[0; 320]).unwrap();
    backend.sync_data().unwrap();
    assert!(disk.open_database(&faults).is_err());
    assert!(matches!(faults.get_fault(), Some(StorageFault::Corrupt(_))));
}

#[test]
fn no_sync_covers_both_header_copies() {
    let (disk, mut random) = (Disk::default(), StdRng::seed_from_u64(5));
    let database = disk.open_database(&FaultLatch::default()).unwrap();
    disk.0.lock().sync_history = Some(Vec::new());
    change_rows(
        &database,
        &mut Rows::new(),
        &mut random,
        Durability::Immediate,
    )
    .unwrap();
    let history = disk.0.lock().sync_history.take().unwrap();
    let changed_counts = history.iter().map(|(old_bytes, new_bytes)| {
        let blocks = old_bytes
            .chunks(BLOCK_SIZE)
            .zip(new_bytes.chunks(BLOCK_SIZE));
        blocks.take(2).filter(|(old, new)| old != new).count()
    });
    assert_eq!(changed_counts.max(), Some(1));
}

#[test]
fn unreadable_page_is_a_media_fault() {
    let (disk, faults) = (Disk::default(), FaultLatch::default());
    let database = disk.open_database(&faults).unwrap();
    let (mut rows, mut random) = (Rows::new(), StdRng::seed_from_u64(1));
    change_rows(&database, &mut rows, &mut random, Durability::Immediate).unwrap();
    assert_eq!(faults.get_media_fault(), None);
    disk.0.lock().fails_reads = true;
    change_rows(&database, &mut rows, &mut random, Durability::Immediate).unwrap_err();
    assert!(matches!(
        faults.get_media_fault(),
        Some(StorageFault::Corrupt(_))
    ));
    assert_eq!(faults.get_fault(), None);
}
