//! A disk under a low limit on file descriptors. The limit is per process, so this test has its own.

use coravel_disk::Disk;
use coravel_types::WorkClass;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The store's limit on open extents.
const FILE_COUNT: usize = 512;

#[tokio::test]
async fn page_cache_leaves_descriptors_for_files_and_connections() {
    let limit = Rlimit {
        current: Some(1024),
        ..getrlimit(Resource::Nofile)
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let disk = Disk::open(directory.path()).unwrap();
    let mut files = Vec::new();
    for index in 0..FILE_COUNT {
        let result = disk.create_file(WorkClass::Upload, index.to_string()).await;
        files.push(result.unwrap());
    }
    assert!(files[0].is_cacheable());
    let free_descriptors = Vec::from_iter(std::iter::from_fn(|| {
        std::fs::File::open(directory.path()).ok()
    }));
    let free_count = free_descriptors.len();
    assert!(free_count >= 256, "free_count={free_count}");
}
