//! The files of a node's promise, head and placement map. Each is overwritten in place, so a write
//! needs no free space.

use crate::safety_record::allow_unwritable_disk;
use coravel_protocol::head::{Head, HeadRecord, LeaseEpoch, PlacementMap, PlacementUpdate, Signed};
use coravel_protocol::history::BranchPosition;
use coravel_protocol::placement_parts::{PartFingerprint, list_fingerprints};
use coravel_runtime::{DurableRecord, PaddedFile};
use coravel_types::Digest;
use coravel_types::tagged::{decode_value, encode_value};
use minicbor::{Decode, Encode};
use std::io;
use std::path::{Path, PathBuf};

const RECORD_NAME: &str = "head";
const PLACEMENT_NAMES: [&str; 2] = ["placement.0", "placement.1"];

#[derive(Clone, Default, Encode, Decode)]
struct StoredRecord {
    #[n(0)]
    record: HeadRecord,
    /// A settled position in the epoch of the stored head, or an earlier one.
    #[n(1)]
    settled: Option<BranchPosition>,
}

/// All methods that take `&mut self` block.
pub struct HeadStore {
    record_path: PathBuf,
    /// `None` while a full or read-only disk prevents its creation.
    file: Option<DurableRecord>,
    stored: StoredRecord,
    /// The first has the placement map of the stored head, and the second receives the next one.
    placement_files: [PaddedFile; 2],
    /// `None` if the first file lacks that placement map.
    placement_parts: Option<Vec<PartFingerprint>>,
}

fn read_placement(file: &PaddedFile, expected: Digest) -> Option<Vec<u8>> {
    let encoding = file.read_payload().ok()?;
    (PlacementMap::compute_digest(&encoding) == expected).then_some(encoding)
}

impl HeadStore {
    /// Opens the files in the locked `data_dir`. It creates them at every feature level, because
    /// the disk may be full by the first head. Blocks.
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        let record_path = data_dir.join(RECORD_NAME);
        let file = allow_unwritable_disk(DurableRecord::open(&record_path))?;
        let stored: StoredRecord = match file.as_ref().map(DurableRecord::get_payload) {
            None | Some([]) => StoredRecord::default(),
            Some(payload) => decode_value(payload).map_err(io::Error::other)?,
        };
        let mut placement_files = PLACEMENT_NAMES.map(|name| PaddedFile::new(data_dir.join(name)));
        let current = stored.record.get_head().and_then(|head| {
            placement_files
                .iter()
                .enumerate()
                .find_map(|(index, file)| Some((index, read_placement(file, head.placement)?)))
        });
        placement_files.swap(0, current.as_ref().map_or(0, |(index, _)| *index));
        for file in &placement_files {
            file.reserve_space(0);
        }
        Ok(Self {
            record_path,
            file,
            stored,
            placement_files,
            placement_parts: current.map(|(_, encoding)| list_fingerprints(&encoding)),
        })
    }

    pub fn get_record(&self) -> &HeadRecord {
        &self.stored.record
    }

    pub fn get_settled_position(&self) -> Option<BranchPosition> {
        self.stored.settled
    }

    /// Returns `None` if the placement map of the stored head is absent or corrupt.
    pub fn get_placement_digest(&self) -> Option<Digest> {
        let head = self.stored.record.get_head()?;
        self.placement_parts.as_ref().map(|_| head.placement)
    }

    pub fn get_placement_parts(&self) -> &[PartFingerprint] {
        self.placement_parts.as_deref().unwrap_or_default()
    }

    /// Returns the encoded placement map of the stored head, and verifies it.
    pub fn read_placement(&mut self) -> Option<Vec<u8>> {
        let encoding = read_placement(&self.placement_files[0], self.get_placement_digest()?);
        self.placement_parts = encoding.as_deref().map(list_fingerprints);
        encoding
    }

    /// Ignores a head of another epoch than the stored one. The next write makes it durable.
    pub fn record_settled_head(&mut self, settled: Head) {
        if self
            .stored
            .record
            .get_head()
            .is_some_and(|head| head.epoch == settled.epoch)
        {
            self.stored.settled = Some(settled.position);
        }
    }

    /// Returns whether `store_head` would write nothing, as on every renewal of an idle catalog.
    pub fn is_head_ignored(&self, head: &Head) -> bool {
        let record = &self.stored.record;
        !record.accepts_head(head)
            || (record.acknowledges_head(head) && self.placement_parts.is_some())
    }

    pub fn store_promise(&mut self, promise: Signed<LeaseEpoch>) -> io::Result<()> {
        let mut stored = self.stored.clone();
        if stored.record.store_promise(promise) {
            self.write_record(stored, DurableRecord::write_payload)?;
        }
        Ok(())
    }

    /// Syncs the placement map of `head` and then `head`, unless that is below the promise or the
    /// stored head. Without a usable `update` it stores no head that names another placement map.
    pub fn store_head(
        &mut self,
        head: Signed<Head>,
        update: Option<PlacementUpdate>,
    ) -> io::Result<()> {
        let value = *head.get_value();
        if self.is_head_ignored(&value) {
            return Ok(());
        }
        let mut stored = self.stored.clone();
        let previous = stored.record.get_head();
        stored.record.store_head(head);
        if self.get_placement_digest() == Some(value.placement) {
            // Damage to the only copy of such a head loses one second of positions, and no fence.
            if previous.is_some_and(|previous| previous.epoch == value.epoch) {
                return self.write_record(stored, DurableRecord::write_single_copy);
            }
            return self.write_record(stored, DurableRecord::write_payload);
        }
        let base = match update {
            Some(PlacementUpdate::Delta { .. }) => self.read_placement().unwrap_or_default(),
            // The digest of the result covers the stored parts.
            Some(PlacementUpdate::Parts(_)) => self.placement_files[0]
                .read_unverified_payload()
                .unwrap_or_default(),
            _ => Vec::new(),
        };
        let Some(encoding) =
            update.and_then(|update| update.build_encoding(&base, value.placement))
        else {
            return Ok(());
        };
        self.placement_files[1].write_payload(&encoding)?;
        self.write_record(stored, DurableRecord::write_payload)?;
        self.placement_files.reverse();
        self.placement_parts = Some(list_fingerprints(&encoding));
        self.placement_files[1].reserve_space(encoding.len());
        Ok(())
    }

    fn write_record(
        &mut self,
        stored: StoredRecord,
        write_payload: fn(&mut DurableRecord, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(DurableRecord::open(&self.record_path)?),
        };
        write_payload(file, &encode_value(&stored))?;
        self.stored = stored;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
