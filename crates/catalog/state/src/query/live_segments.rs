//! The monitor's reads of live segments and of the objects that they belong to.

use super::lookup::LeaseCache;
use crate::error::{StateResult, extract_outcome};
use crate::keys::Key;
use crate::records::ObjectRecord;
use crate::tables::{PARTS, SUPERSEDE_QUEUE};
use crate::view::View;
use coravel_protocol::query::{IndexCursor, IndexEntry, LiveSegment};
use coravel_types::{CommitIndex, GroupId, SegmentId};

pub struct SegmentScan {
    pub segments: Vec<LiveSegment>,
    /// Includes tombstones.
    pub row_count: usize,
    /// `None` at the end of the group's index.
    pub next_cursor: Option<IndexCursor>,
}

impl View {
    pub fn find_live_segment(&self, id: SegmentId) -> StateResult<Option<LiveSegment>> {
        Ok(self
            .find_live_record(id)?
            .map(|record| record.to_live_segment(id)))
    }

    /// Reads up to `max_row_count` rows of the group's index. A cursor whose segment is unknown
    /// continues at the start of that segment's commit.
    pub fn scan_live_segments(
        &self,
        group: GroupId,
        mut cursor: IndexCursor,
        max_row_count: usize,
    ) -> StateResult<SegmentScan> {
        let Ok(start) = extract_outcome(self.find_page_start(group, cursor))? else {
            cursor.partial = None;
            return self.scan_live_segments(group, cursor, max_row_count);
        };
        let page = self.read_page(group, cursor, &start, max_row_count)?;
        let segments = page.entries.iter().filter_map(|entry| match entry {
            IndexEntry::Live(segment) => Some(*segment),
            IndexEntry::Dead(_) => None,
        });
        Ok(SegmentScan {
            segments: segments.collect(),
            row_count: page.entries.len(),
            next_cursor: page.is_truncated.then_some(page.next_cursor),
        })
    }

    /// Yields, in order, all segments of the object or upload that a live segment belongs to.
    pub fn list_sibling_segments(
        &self,
        id: SegmentId,
    ) -> StateResult<impl Iterator<Item = StateResult<LiveSegment>>> {
        let keys = match self.find_parent(id)? {
            None => Vec::new(),
            Some(Parent::Object(object)) => object.segments,
            Some(Parent::Upload(created_at)) => {
                let prefix = Key::from_integer(created_at.0);
                let parts = self.tables.list_rows(PARTS, &prefix, usize::MAX)?;
                parts
                    .into_iter()
                    .flat_map(|(_, part)| part.segments)
                    .collect()
            }
        };
        let mut cache = LeaseCache::default();
        Ok(keys.into_iter().map(move |key| {
            let id = self.tables.get_segment_id(key, &mut cache)?;
            Ok(self.tables.get_live_record(key)?.to_live_segment(id))
        }))
    }

    /// Returns the date of the object of a live segment, and `None` for an upload.
    pub fn find_modification_time(&self, id: SegmentId) -> StateResult<Option<u64>> {
        Ok(match self.find_parent(id)? {
            Some(Parent::Object(object)) => Some(object.summary.get_date_unix_ms()),
            _ => None,
        })
    }

    fn find_parent(&self, id: SegmentId) -> StateResult<Option<Parent>> {
        let Some(record) = self.find_live_record(id)? else {
            return Ok(None);
        };
        let named_at = CommitIndex(record.committed_at.0 - record.name_distance);
        let Some(name) = self.find_name(id.hospital, named_at)? else {
            return Ok(None);
        };
        let object = self.tables.find_named_version(&name)?;
        let object = object.filter(|object| object.named_at == named_at);
        // The queued segment of a part that the completion omitted has the object's name.
        if let Some(object) = &object
            && !(self.tables)
                .list_rows(SUPERSEDE_QUEUE, &Key::for_name(id.hospital, named_at), 1)?
                .is_empty()
            && !(self.tables.find_segment_key(id)?)
                .is_some_and(|key| object.segments.contains(&key))
        {
            return Ok(None);
        }
        Ok(Some(
            object
                .map(Box::new)
                .map_or(Parent::Upload(named_at), Parent::Object),
        ))
    }
}

enum Parent {
    Object(Box<ObjectRecord>),
    /// The index that created it.
    Upload(CommitIndex),
}
