//! The open extents, least recently used first out.

use coravel_disk::DiskFile;
use coravel_types::GroupId;
use parking_lot::Mutex;
use std::collections::BTreeMap;

const MAX_FILE_COUNT: usize = 512;

/// A group and the sequence number of an extent.
type Key = (GroupId, u32);

#[derive(Default)]
pub struct FileCache(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each file with the value of `use_count` at its last use.
    files: BTreeMap<Key, (DiskFile, u64)>,
    use_count: u64,
}

impl FileCache {
    pub fn get_file(&self, key: Key) -> Option<DiskFile> {
        let state = &mut *self.0.lock();
        let (file, last_use) = state.files.get_mut(&key)?;
        state.use_count += 1;
        *last_use = state.use_count;
        Some(file.clone())
    }

    pub fn insert_file(&self, key: Key, file: DiskFile) {
        let state = &mut *self.0.lock();
        state.use_count += 1;
        state.files.insert(key, (file, state.use_count));
        if state.files.len() > MAX_FILE_COUNT
            && let Some((&oldest, _)) = state.files.iter().min_by_key(|(_, entry)| entry.1)
        {
            state.files.remove(&oldest);
        }
    }

    pub fn remove_group(&self, group: GroupId) {
        self.0.lock().files.retain(|key, _| key.0 != group);
    }

    pub fn remove_file(&self, key: Key) {
        self.0.lock().files.remove(&key);
    }
}
