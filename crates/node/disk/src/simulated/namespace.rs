//! The names of a simulated disk: for readers, and after a power loss.

use super::contents::{LiveFile, StoredFile};
use crate::{DirectoryEntry, Metadata};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The inode of a directory, and a name in it.
type Name = (u64, String);

#[derive(Clone)]
enum LiveEntry {
    Directory(u64),
    File(Arc<LiveFile>),
}

#[derive(Clone)]
enum StoredEntry {
    Directory(u64),
    File(u64, Arc<Mutex<StoredFile>>),
}

/// Sets or removes names atomically: two for a rename, otherwise one.
type NameChange = Vec<(Name, Option<StoredEntry>)>;

pub(super) struct Namespace {
    root_inode: u64,
    last_inode: u64,
    live: BTreeMap<Name, LiveEntry>,
    durable: BTreeMap<Name, StoredEntry>,
    unsynced: Vec<NameChange>,
    used_block_count: Arc<AtomicU64>,
}

impl Namespace {
    pub fn new(root_inode: u64) -> Self {
        Self {
            root_inode,
            last_inode: root_inode,
            live: BTreeMap::new(),
            durable: BTreeMap::new(),
            unsynced: Vec::new(),
            used_block_count: Arc::default(),
        }
    }

    pub fn get_used_block_count(&self) -> u64 {
        self.used_block_count.load(Relaxed)
    }

    fn find_entry(&self, path: &Path) -> io::Result<LiveEntry> {
        if path.file_name().is_none() {
            return Ok(LiveEntry::Directory(self.root_inode));
        }
        let entry = self.live.get(&self.resolve_name(path)?);
        Ok(entry.ok_or(Errno::NOENT)?.clone())
    }

    fn resolve_name(&self, path: &Path) -> io::Result<Name> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::BUSY)?;
        Ok((
            self.find_directory(parent)?,
            name.to_string_lossy().into_owned(),
        ))
    }

    fn resolve_new_name(&self, path: &Path) -> io::Result<Name> {
        match self.find_entry(path) {
            Ok(_) => Err(Errno::EXIST.into()),
            Err(_) => self.resolve_name(path),
        }
    }

    pub fn find_directory(&self, path: &Path) -> io::Result<u64> {
        match self.find_entry(path)? {
            LiveEntry::Directory(inode) => Ok(inode),
            LiveEntry::File(_) => Err(Errno::NOTDIR.into()),
        }
    }

    pub fn find_file(&self, path: &Path) -> io::Result<Arc<LiveFile>> {
        match self.find_entry(path)? {
            LiveEntry::Directory(_) => Err(Errno::ISDIR.into()),
            LiveEntry::File(file) => Ok(file),
        }
    }

    pub fn get_metadata(&self, path: &Path) -> io::Result<Metadata> {
        Ok(match self.find_entry(path)? {
            LiveEntry::File(file) => file.get_metadata(),
            LiveEntry::Directory(inode) => Metadata {
                size: 0,
                allocated_size: 0,
                is_directory: true,
                mode: 0o700,
                device: 0,
                inode,
                created: None,
            },
        })
    }

    pub fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        let entries = self.live.range(get_name_range(self.find_directory(path)?));
        let entries = entries.map(|((_, name), entry)| DirectoryEntry {
            name: name.clone(),
            is_directory: matches!(entry, LiveEntry::Directory(_)),
        });
        Ok(entries.collect())
    }

    pub fn create_directory(&mut self, path: &Path) -> io::Result<()> {
        let name = self.resolve_new_name(path)?;
        self.last_inode += 1;
        self.change_names([(name, Some(LiveEntry::Directory(self.last_inode)))]);
        Ok(())
    }

    pub fn create_unnamed_file(&mut self) -> Arc<LiveFile> {
        self.last_inode += 1;
        LiveFile::load(
            self.last_inode,
            Arc::default(),
            self.used_block_count.clone(),
        )
    }

    pub fn create_file(&mut self, path: &Path) -> io::Result<Arc<LiveFile>> {
        let name = self.resolve_new_name(path)?;
        let file = self.create_unnamed_file();
        self.change_names([(name, Some(LiveEntry::File(file.clone())))]);
        Ok(file)
    }

    pub fn remove_directory(&mut self, path: &Path) -> io::Result<()> {
        self.check_empty(path)?;
        self.change_names([(self.resolve_name(path)?, None)]);
        Ok(())
    }

    fn check_empty(&self, path: &Path) -> io::Result<()> {
        match self
            .live
            .range(get_name_range(self.find_directory(path)?))
            .next()
        {
            Some(_) => Err(Errno::NOTEMPTY.into()),
            None => Ok(()),
        }
    }

    pub fn remove_file(&mut self, path: &Path) -> io::Result<()> {
        self.find_file(path)?;
        self.change_names([(self.resolve_name(path)?, None)]);
        Ok(())
    }

    pub fn rename(&mut self, source: &Path, destination: &Path) -> io::Result<()> {
        let (source_name, destination_name) =
            (self.resolve_name(source)?, self.resolve_name(destination)?);
        let entry = self.find_entry(source)?;
        if source == destination {
            return Ok(());
        }
        if destination.starts_with(source) {
            return Err(Errno::INVAL.into());
        }
        if source.starts_with(destination) {
            return Err(Errno::NOTEMPTY.into());
        }
        if self.live.contains_key(&destination_name) {
            match entry {
                LiveEntry::Directory(_) => self.check_empty(destination)?,
                LiveEntry::File(_) => drop(self.find_file(destination)?),
            }
        }
        self.change_names([(source_name, None), (destination_name, Some(entry))]);
        Ok(())
    }

    fn change_names<const N: usize>(&mut self, updates: [(Name, Option<LiveEntry>); N]) {
        let mut change = NameChange::new();
        for (name, entry) in updates {
            let stored = entry.as_ref().map(|entry| match entry {
                LiveEntry::Directory(inode) => StoredEntry::Directory(*inode),
                LiveEntry::File(file) => StoredEntry::File(file.inode, file.stored.clone()),
            });
            change.push((name.clone(), stored));
            set_entry(&mut self.live, name, entry);
        }
        self.unsynced.push(change);
    }

    /// Makes each unsynced change of `directory` durable with `survival_probability`, and forgets
    /// the others. A rename includes the earlier changes of its name in another directory.
    pub fn sync_directory(
        &mut self,
        directory: u64,
        survival_probability: f64,
        random: &mut StdRng,
    ) {
        let mut included_names = BTreeSet::new();
        self.unsynced.reverse();
        let is_included = |change: &mut NameChange| {
            let mut names = change.iter().map(|(name, _)| name);
            let is_included =
                names.any(|name| name.0 == directory || included_names.contains(name));
            if is_included {
                included_names.extend(change.iter().map(|(name, _)| name.clone()));
            }
            is_included
        };
        let mut changes: Vec<_> = self.unsynced.extract_if(.., is_included).collect();
        self.unsynced.reverse();
        changes.reverse();
        self.persist_changes(changes, survival_probability, random);
    }

    /// Changes of different names survive independently, and those of one name in order.
    fn persist_changes(
        &mut self,
        changes: Vec<NameChange>,
        survival_probability: f64,
        random: &mut StdRng,
    ) {
        let mut lost_names = BTreeSet::new();
        for change in changes {
            let follows_lost_change = change.iter().any(|(name, _)| lost_names.contains(name));
            if follows_lost_change || !random.random_bool(survival_probability) {
                lost_names.extend(change.into_iter().map(|(name, _)| name));
                continue;
            }
            for (name, entry) in change {
                set_entry(&mut self.durable, name, entry);
            }
        }
    }

    pub fn lose_power(
        &mut self,
        [name_probability, data_probability]: [f64; 2],
        random: &mut StdRng,
    ) {
        let changes = std::mem::take(&mut self.unsynced);
        self.persist_changes(changes, name_probability, random);
        self.live.clear();
        // Files that the crashed process still holds keep the old counter.
        self.used_block_count = Arc::default();
        let mut directories = vec![self.root_inode];
        let mut visited_inodes = BTreeSet::new();
        while let Some(directory) = directories.pop() {
            for (name, entry) in self.durable.range(get_name_range(directory)) {
                // A rename that a failed sync lost can leave an inode with a second name.
                let (StoredEntry::Directory(inode) | StoredEntry::File(inode, _)) = *entry;
                if !visited_inodes.insert(inode) {
                    continue;
                }
                let entry = match entry {
                    StoredEntry::Directory(_) => {
                        directories.push(inode);
                        LiveEntry::Directory(inode)
                    }
                    StoredEntry::File(_, stored) => {
                        stored.lock().persist_unsynced(data_probability, random);
                        LiveEntry::File(LiveFile::load(
                            inode,
                            stored.clone(),
                            self.used_block_count.clone(),
                        ))
                    }
                };
                self.live.insert(name.clone(), entry);
            }
        }
        self.durable.retain(|name, _| self.live.contains_key(name));
    }
}

/// A deep copy, without the files that are open but have no name.
impl Clone for Namespace {
    fn clone(&self) -> Self {
        let mut copy = Self {
            live: self.live.clone(),
            durable: self.durable.clone(),
            unsynced: self.unsynced.clone(),
            used_block_count: Arc::default(),
            ..*self
        };
        let mut copied_files = BTreeMap::new();
        let mut copy_stored = |inode: u64, stored: &Mutex<StoredFile>| {
            let create_copy = || Arc::new(Mutex::new(stored.lock().clone()));
            copied_files
                .entry(inode)
                .or_insert_with(create_copy)
                .clone()
        };
        let unsynced = copy
            .unsynced
            .iter_mut()
            .flatten()
            .filter_map(|(_, entry)| entry.as_mut());
        for entry in copy.durable.values_mut().chain(unsynced) {
            if let StoredEntry::File(inode, stored) = entry {
                *stored = copy_stored(*inode, stored);
            }
        }
        for entry in copy.live.values_mut() {
            if let LiveEntry::File(file) = entry {
                *file = file.copy_file(
                    copy_stored(file.inode, &file.stored),
                    copy.used_block_count.clone(),
                );
            }
        }
        copy
    }
}

fn get_name_range(directory: u64) -> Range<Name> {
    (directory, String::new())..(directory + 1, String::new())
}

fn set_entry<T>(entries: &mut BTreeMap<Name, T>, name: Name, entry: Option<T>) {
    match entry {
        Some(entry) => entries.insert(name, entry),
        None => entries.remove(&name),
    };
}
