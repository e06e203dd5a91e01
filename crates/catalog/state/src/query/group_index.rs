//! Pages of the per-group index that nodes reconcile against.

use super::lookup::LeaseCache;
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::records::IndexRecord;
use crate::tables::GROUP_INDEX;
use crate::validation::{MAX_GROUP_COUNT, check_range};
use crate::view::View;
use coravel_protocol::query::{GroupChanges, GroupPage, IndexCursor, IndexEntry, ListGroupChanges};
use coravel_types::{CommitIndex, GroupId};

/// A larger `max_count` is reduced to this, which bounds a response at about 5 MB.
const MAX_ENTRY_COUNT: usize = 65_536;

impl View {
    pub(super) fn list_group_changes(
        &self,
        query: &ListGroupChanges,
    ) -> RequestResult<GroupChanges> {
        check_range("cursor count", query.cursors.len(), 0..=MAX_GROUP_COUNT)?;
        let position = self.state.header.get_position();
        let mut pages = Vec::new();
        if query.incarnation != position.incarnation {
            return Ok(GroupChanges { position, pages });
        }
        let changed_groups: Vec<_> = query
            .cursors
            .iter()
            .filter(|(group, cursor)| {
                self.state.groups.get(*group).last_entry_at > cursor.complete_through
            })
            .collect();
        let mut remaining_count = MAX_ENTRY_COUNT.min(query.max_count as usize);
        for (index, &&(group, cursor)) in changed_groups.iter().enumerate() {
            let max_count = remaining_count.div_ceil(changed_groups.len() - index);
            let start = self.find_page_start(group, cursor)?;
            let page = self.read_page(group, cursor, &start, max_count)?;
            remaining_count -= page.entries.len();
            pages.push(page);
        }
        Ok(GroupChanges { position, pages })
    }

    pub(super) fn find_page_start(
        &self,
        group: GroupId,
        cursor: IndexCursor,
    ) -> RequestResult<Key> {
        let complete_prefix = Key::from_integer(group.0).add_integer(cursor.complete_through.0);
        let mut start = complete_prefix.to_prefix_end();
        if let Some((index, id)) = cursor.partial {
            let key = self.tables.find_segment_key(id)?;
            let key = key.filter(|key| key.group == group);
            ensure_valid!(
                key.is_some(),
                "the cursor's segment {id} is not of group {group}"
            );
            let partial_start = key.map(|key| Key::for_index_entry(index, key).to_prefix_end());
            start = start.max(partial_start.unwrap_or_default());
        }
        Ok(start)
    }

    pub(super) fn read_page(
        &self,
        group: GroupId,
        cursor: IndexCursor,
        start: &Key,
        max_count: usize,
    ) -> StateResult<GroupPage> {
        let summary = self.state.groups.get(group);
        let mut page = GroupPage {
            group,
            entries: Vec::new(),
            next_cursor: IndexCursor {
                complete_through: self.state.header.index,
                partial: None,
            },
            is_truncated: false,
            live_count: summary.live_count,
            live_bytes: summary.live_bytes,
        };
        let mut last_listed = cursor.partial;
        let mut cache = LeaseCache::default();
        let end = Key::from_integer(group.0).to_prefix_end();
        for row in self.tables.scan_range(GROUP_INDEX, start, &end)? {
            let (key, record) = row?;
            let (index, segment) = GROUP_INDEX.decode_key(&key, |key| key.read_index_entry())?;
            if page.entries.len() == max_count {
                page.is_truncated = true;
                page.next_cursor = IndexCursor {
                    complete_through: CommitIndex(index.0 - 1),
                    partial: last_listed.filter(|&(last_index, _)| last_index == index),
                };
                break;
            }
            let id = self.tables.get_segment_id(segment, &mut cache)?;
            last_listed = Some((index, id));
            page.entries.push(match record {
                IndexRecord::Live => {
                    IndexEntry::Live(self.tables.get_live_record(segment)?.to_live_segment(id))
                }
                IndexRecord::Dead => IndexEntry::Dead(id),
            });
        }
        Ok(page)
    }
}
