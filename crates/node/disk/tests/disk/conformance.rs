//! What the real and the simulated disk must both do.

use super::*;
use coravel_runtime::Buffer;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use std::io::{self, ErrorKind};

/// Runs each test on the simulated disk, in `$TMPDIR`, and on the build's file system.
macro_rules! define_tests {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use super::*;

            #[tokio::test]
            async fn simulated() {
                let device = create_device(0);
                device.enable_page_cache();
                $name(device.open_disk()).await;
            }

            #[tokio::test]
            async fn real() {
                for parent in [std::env::temp_dir(), env!("CARGO_TARGET_TMPDIR").into()] {
                    let directory = tempfile::tempdir_in(parent).unwrap();
                    $name(Disk::open(directory.path()).unwrap()).await;
                }
            }
        }
    )*};
}

define_tests!(
    contents_match_a_byte_vector,
    sparse_file_works_past_32_gib,
    write_accepts_more_parts_than_one_system_call,
    large_transfers_of_every_class_complete_concurrently,
    removed_file_stays_readable_while_open,
    replace_file_overwrites_a_stale_temporary_file,
    invalid_arguments_are_refused,
    cache_returns_loaded_bytes_and_follows_later_changes,
);

async fn cache_returns_loaded_bytes_and_follows_later_changes(disk: Disk) {
    let (file, size) = (
        disk.create_file(CLASS, "file").await.unwrap(),
        1024 * BLOCK_SIZE,
    );
    for value in [1, 2] {
        file.write_blocks(CLASS, 0, create_blocks(value, 1024))
            .await
            .unwrap();
        let is_current = |bytes: Buffer| bytes.iter().all(|&byte| byte == value);
        assert!(
            file.read_cached(CLASS, 100..size - 1)
                .is_none_or(is_current)
        );
        file.load_into_cache(100..size - 1).await.unwrap();
        let bytes = file.read_cached(CLASS, 100..size - 1).unwrap();
        assert!(bytes.len() as u64 == size - 101 && is_current(bytes));
    }
    assert!(file.read_cached(CLASS, size - 1..size + 1).is_none());
    file.set_size(CLASS, size - 10).await.unwrap();
    assert!(file.read_cached(CLASS, size - 20..size).is_none());
    file.punch_hole(CLASS, 0..BLOCK_SIZE).await.unwrap();
    let bytes = file.read_cached(CLASS, 0..100);
    assert!(bytes.is_none_or(|bytes| bytes[..] == [0; 100]));
}

/// The build's file system is on a device, so nothing is cached unless it has been loaded.
#[tokio::test]
async fn real_cache_holds_only_the_loaded_range() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = Disk::open(directory.path()).unwrap();
    let file = disk.create_file(CLASS, "file").await.unwrap();
    file.write_blocks(CLASS, 0, create_blocks(1, 2048))
        .await
        .unwrap();
    let list_cached_blocks = || {
        let is_cached = |index: &u64| file.is_cached(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE);
        Vec::from_iter((0..2048).filter(is_cached))
    };
    file.read_range(CLASS, 0..8 << 20).await.unwrap();
    assert!(file.read_cached(CLASS, 0..1 << 20).is_none());
    file.load_into_cache(300 * BLOCK_SIZE..1400 * BLOCK_SIZE)
        .await
        .unwrap();
    assert_eq!(list_cached_blocks(), Vec::from_iter(300..1400));
    file.evict_from_cache(CLASS, 0..8 << 20).await.unwrap();
    assert_eq!(list_cached_blocks(), []);
}

async fn contents_match_a_byte_vector(disk: Disk) {
    let mut random = StdRng::seed_from_u64(1);
    let file = disk.create_file(CLASS, "file").await.unwrap();
    let mut expected = Vec::new();
    for step in 0..400 {
        let start = random.random_range(0..24) * BLOCK_SIZE as usize;
        let end = start + random.random_range(1..12) * BLOCK_SIZE as usize;
        let range = start as u64..end as u64;
        match random.random_range(0..6) {
            0 => {
                file.preallocate(CLASS, range).await.unwrap();
                expected.resize(expected.len().max(end), 0);
            }
            1 => {
                file.punch_hole(CLASS, range).await.unwrap();
                expected
                    .iter_mut()
                    .take(end)
                    .skip(start)
                    .for_each(|byte| *byte = 0);
            }
            2 => {
                expected.resize(random.random_range(0..end), 0);
                file.set_size(CLASS, expected.len() as u64).await.unwrap();
            }
            _ => {
                let mut buffer = Buffer::allocate_page_aligned(end - start);
                random.fill_bytes(&mut buffer);
                expected.resize(expected.len().max(end), 0);
                expected[start..end].copy_from_slice(&buffer);
                let mut tail = buffer.into_bytes();
                let head = tail.split_to([0, 100, 4096][random.random_range(0..3)]);
                file.write_blocks(CLASS, range.start, vec![head, tail])
                    .await
                    .unwrap();
            }
        }
        assert!(
            read_contents(&disk, "file").await == expected,
            "step={step}"
        );
        let start = random.random_range(0..expected.len() + 5000);
        let end = start + random.random_range(0..20_000);
        let actual = file
            .read_range(CLASS, start as u64..end as u64)
            .await
            .unwrap();
        assert!(
            actual.iter().eq(expected.iter().take(end).skip(start)),
            "step={step}"
        );
    }
}

async fn sparse_file_works_past_32_gib(disk: Disk) {
    const OFFSET: u64 = 40 << 30;
    const SIZE: u64 = 4 << 20;
    let file = disk.create_file(CLASS, "file").await.unwrap();
    file.write_blocks(CLASS, OFFSET, create_blocks(7, SIZE / BLOCK_SIZE))
        .await
        .unwrap();
    file.sync_data(CLASS).await.unwrap();
    let metadata = file.get_metadata(CLASS).await.unwrap();
    assert_eq!((metadata.size, metadata.mode), (OFFSET + SIZE, 0o600));
    assert!(
        (SIZE..2 * SIZE).contains(&metadata.allocated_size),
        "{metadata:?}"
    );
    assert_eq!(
        *file
            .read_range(CLASS, OFFSET - 1..OFFSET + 1)
            .await
            .unwrap(),
        [0, 7]
    );
    assert_eq!(
        file.find_data(CLASS, 0).await.unwrap(),
        Some(OFFSET..OFFSET + SIZE)
    );
    assert_eq!(
        file.find_data(CLASS, OFFSET + 1).await.unwrap(),
        Some(OFFSET + 1..OFFSET + SIZE)
    );
    file.punch_hole(CLASS, OFFSET..OFFSET + SIZE).await.unwrap();
    assert_eq!(file.find_data(CLASS, 0).await.unwrap(), None);
    let metadata = file.get_metadata(CLASS).await.unwrap();
    assert!(
        metadata.size == OFFSET + SIZE && metadata.allocated_size < SIZE,
        "{metadata:?}"
    );
}

async fn write_accepts_more_parts_than_one_system_call(disk: Disk) {
    let parts: Vec<_> = (0..1500u32)
        .map(|index| {
            let mut buffer = Buffer::allocate_page_aligned(BLOCK_SIZE as usize);
            buffer.fill((index % 251) as u8);
            buffer.into_bytes()
        })
        .collect();
    let file = disk.create_file(CLASS, "file").await.unwrap();
    file.write_blocks(WorkClass::Read, 0, parts.clone())
        .await
        .unwrap();
    assert!(read_contents(&disk, "file").await == parts.concat());
}

async fn large_transfers_of_every_class_complete_concurrently(disk: Disk) {
    let disk = &disk;
    let transfers = WorkClass::ALL
        .into_iter()
        .cycle()
        .zip(0..12)
        .map(|(class, seed)| async move {
            let mut expected = vec![0; (3 << 20) + 4096 * seed];
            StdRng::seed_from_u64(seed as u64).fill_bytes(&mut expected);
            let file = disk.create_file(class, seed.to_string()).await.unwrap();
            let parts = expected.chunks(700 << 10).map(|chunk| {
                let mut buffer = Buffer::allocate_page_aligned(chunk.len());
                buffer.copy_from_slice(chunk);
                buffer.into_bytes()
            });
            file.write_blocks(class, 0, parts.collect()).await.unwrap();
            file.sync_data(class).await.unwrap();
            let actual = file.read_range(class, 5..6 << 20).await.unwrap();
            assert!(*actual == expected[5..], "class={class:?}");
        });
    futures::future::join_all(transfers).await;
}

async fn removed_file_stays_readable_while_open(disk: Disk) {
    let named = disk.create_file(CLASS, "file").await.unwrap();
    disk.remove_file(CLASS, "file").await.unwrap();
    for file in [named, disk.create_unnamed_file(CLASS).await.unwrap()] {
        file.write_contents(CLASS, b"contents").await.unwrap();
        assert_eq!(*file.read_range(CLASS, 0..100).await.unwrap(), *b"contents");
        assert_eq!(list_names(&disk, "").await, [""; 0]);
    }
}

async fn replace_file_overwrites_a_stale_temporary_file(disk: Disk) {
    disk.create_directory(CLASS, "directory").await.unwrap();
    disk.create_file(CLASS, "directory/file.new").await.unwrap();
    for contents in [&b"first version"[..], b"second", b""] {
        disk.replace_file(CLASS, "directory/file", contents)
            .await
            .unwrap();
        assert_eq!(read_contents(&disk, "directory/file").await, contents);
        assert_eq!(list_names(&disk, "directory").await, ["file"]);
    }
}

async fn invalid_arguments_are_refused(disk: Disk) {
    let file = disk.create_file(CLASS, "file").await.unwrap();
    let results = [
        disk.create_directory(CLASS, "../outside").await,
        disk.rename(CLASS, "file", "a/../../outside").await,
        file.write_blocks(CLASS, 512, create_blocks(1, 1)).await,
        file.write_blocks(CLASS, 0, vec![vec![1; 512].into()]).await,
        file.write_blocks(CLASS, u64::MAX - 4095, create_blocks(1, 2))
            .await,
        file.preallocate(CLASS, 0..100).await,
        file.punch_hole(CLASS, 100..4096).await,
        file.read_range(CLASS, 0..u64::MAX).await.map(drop),
    ];
    for (index, result) in results.into_iter().enumerate() {
        assert_eq!(
            result.unwrap_err().kind(),
            ErrorKind::InvalidInput,
            "index={index}"
        );
    }
    assert_eq!(read_contents(&disk, "file").await, []);
}

async fn run_name_operation(
    disk: &Disk,
    operation: u8,
    path: &str,
    other_path: &str,
) -> io::Result<String> {
    match operation {
        0 => disk.create_directory(CLASS, path).await?,
        1 => disk.remove_directory(CLASS, path).await?,
        2 => {
            disk.create_file(CLASS, path)
                .await?
                .write_contents(CLASS, other_path.as_bytes())
                .await?
        }
        3 => disk.remove_file(CLASS, path).await?,
        4 => disk.rename(CLASS, path, other_path).await?,
        5 => return Ok(format!("{:?}", disk.list_directory(CLASS, path).await?)),
        6 => {
            return Ok(disk
                .get_metadata(CLASS, path)
                .await?
                .is_directory
                .to_string());
        }
        _ => return Ok(format!("{:?}", disk.read_file(CLASS, path).await?.to_vec())),
    }
    Ok(String::new())
}

#[tokio::test]
async fn random_name_operations_have_the_same_results_on_both_disks() {
    const PATHS: [&str; 7] = ["a", "b", "c", "a/a", "a/b", "b/a", "a/a/a"];
    let directory = tempfile::tempdir().unwrap();
    let (real, simulated) = (
        Disk::open(directory.path()).unwrap(),
        create_device(0).open_disk(),
    );
    let mut random = StdRng::seed_from_u64(2);
    for step in 0..5000 {
        let operation = random.random_range(0..8);
        let [path, other_path] = [(); 2].map(|()| PATHS[random.random_range(0..PATHS.len())]);
        let expected = run_name_operation(&real, operation, path, other_path).await;
        let actual = run_name_operation(&simulated, operation, path, other_path).await;
        assert_eq!(
            actual.map_err(|error| error.kind()),
            expected.map_err(|error| error.kind()),
            "step={step} operation={operation} path={path} other_path={other_path}"
        );
    }
}

#[tokio::test]
async fn real_disk_is_locked_while_any_file_is_open() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("missing/root");
    let file = Disk::open(&root)
        .unwrap()
        .create_file(CLASS, "file")
        .await
        .unwrap();
    assert_eq!(
        Disk::open(&root).err().unwrap().kind(),
        ErrorKind::WouldBlock
    );
    file.write_contents(CLASS, b"contents").await.unwrap();
    let read_only = Disk::open_read_only(&root).unwrap();
    assert_eq!(read_contents(&read_only, "file").await, b"contents");
    read_only.remove_file(CLASS, "file").await.unwrap_err();
    let read_only_file = read_only.open_file(CLASS, "file").await.unwrap();
    read_only_file
        .write_contents(CLASS, b"other")
        .await
        .unwrap_err();
    drop(file);
    Disk::open(&root).unwrap();
}

#[tokio::test]
async fn open_finds_a_mounted_simulated_disk() {
    let directory = tempfile::tempdir().unwrap();
    let device = create_device(0);
    let mount = device.mount(directory.path());
    create_durable_file(&Disk::open(directory.path()).unwrap(), "file").await;
    drop(mount);
    assert_eq!(list_names(&device.open_disk(), "").await, ["file"]);
    assert_eq!(
        list_names(&Disk::open(directory.path()).unwrap(), "").await,
        [""; 0]
    );
}
