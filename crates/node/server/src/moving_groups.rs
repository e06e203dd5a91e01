//! Finds what the node holds of the groups that are moving from or to it, for the status.
//!
//! A previous owner has no watermark, and a new owner's stays below what it has acknowledged until
//! it has copied everything else. Nothing is repaired or deleted because of this check.

use crate::context::NodeContext;
use crate::error::MaintenanceError;
use crate::reconciler::find_missing;
use coravel_protocol::query::{IndexCursor, IndexEntry, ListGroupChanges, LiveSegment};
use coravel_protocol::status::MovingGroup;
use coravel_types::{CatalogIncarnation, ClusterMap, CommitIndex, GroupId, NodeId, Slot};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves most of the catalog's time to the listings of repairs.
const PAGE_DELAY: Duration = Duration::from_millis(50);
const PAGE_SIZE: u32 = 2048;
/// A sixth projection can arrive after its commit.
const LATE_UPLOAD_DELAY: Duration = Duration::from_millis(500);

struct GroupCheck {
    epoch: CommitIndex,
    is_owner: bool,
    cursor: IndexCursor,
    first_missing_at: Option<CommitIndex>,
    lost_range: Option<IndexRange>,
    /// What the check had found before its restart. It is reported until the check has finished.
    previous_lost_range: Option<IndexRange>,
    /// Whether the restart followed the query in flight, whose result is then outdated.
    is_restarted: bool,
}

/// The first and the last index.
type IndexRange = (CommitIndex, CommitIndex);

fn merge_ranges(ranges: [Option<IndexRange>; 2]) -> Option<IndexRange> {
    (ranges.into_iter().flatten()).reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

impl GroupCheck {
    fn new(epoch: CommitIndex, is_owner: bool) -> Self {
        let cursor = IndexCursor {
            complete_through: if is_owner { epoch } else { CommitIndex(0) },
            partial: None,
        };
        Self {
            epoch,
            is_owner,
            cursor,
            first_missing_at: None,
            lost_range: None,
            previous_lost_range: None,
            is_restarted: false,
        }
    }

    /// An owner's acknowledgements count only through its cursor, so it needs no previous range.
    fn get_lost_range(&self) -> Option<IndexRange> {
        let is_repeating = !self.is_owner && !self.is_finished();
        let previous_range = self.previous_lost_range.filter(|_| is_repeating);
        merge_ranges([self.lost_range, previous_range])
    }

    fn is_finished(&self) -> bool {
        !self.is_owner && self.cursor.complete_through >= self.epoch
    }

    fn covers_segment(&self, segment: &LiveSegment) -> bool {
        self.is_owner == (segment.committed_at > self.epoch)
    }
}

#[derive(Default)]
pub struct MovingGroups {
    incarnation: CatalogIncarnation,
    checks: BTreeMap<GroupId, GroupCheck>,
}

impl MovingGroups {
    pub fn list_groups(&self, incarnation: CatalogIncarnation) -> Vec<MovingGroup> {
        let checks = (self.checks.iter()).filter(|_| incarnation == self.incarnation);
        let groups = checks.map(|(&group, check)| {
            let listed_through = check.cursor.complete_through;
            let limit = (check.first_missing_at).map(|it| CommitIndex(it.0.saturating_sub(1)));
            MovingGroup {
                group,
                epoch: check.epoch,
                listed_through,
                complete_through: limit.map_or(listed_through, |it| it.min(listed_through)),
                lost_range: check.get_lost_range(),
            }
        });
        groups.collect()
    }

    pub fn record_missing_segment(&mut self, slot: Slot, segment: &LiveSegment) {
        let check = self.checks.get_mut(&segment.descriptor.id.group);
        let Some(check) = check.filter(|check| check.covers_segment(segment)) else {
            return;
        };
        let index = segment.committed_at;
        check.first_missing_at = Some(check.first_missing_at.map_or(index, |it| it.min(index)));
        if segment.acknowledged_slots.contains(slot) {
            check.lost_range = merge_ranges([check.lost_range, Some((index, index))]);
        }
    }

    /// For a group that may have lost or regained any projection.
    pub fn restart_check(&mut self, group: GroupId) {
        if let Some(check) = self.checks.get_mut(&group) {
            *check = GroupCheck {
                previous_lost_range: check.get_lost_range(),
                is_restarted: true,
                ..GroupCheck::new(check.epoch, check.is_owner)
            };
        }
    }

    /// Keeps one check for each moving group of which `node` is a source.
    fn apply_map(&mut self, map: &ClusterMap, node: NodeId, slot: Slot) {
        let mut old_checks = std::mem::take(&mut self.checks);
        if self.incarnation != map.version.incarnation {
            self.incarnation = map.version.incarnation;
            old_checks.clear();
        }
        for &(group, _) in map.previous_owners.keys().filter(|key| key.1 == slot) {
            if let Some(current) = map.get_assignment(group, slot)
                && map.list_sources(group, slot).any(|source| source == node)
            {
                let old_check = (old_checks.remove(&group)).filter(|it| it.epoch == current.epoch);
                let create_check = || GroupCheck::new(current.epoch, current.owner == node);
                (self.checks).insert(group, old_check.unwrap_or_else(create_check));
            }
        }
    }
}

pub async fn check_moving_groups(context: &NodeContext) -> Infallible {
    let mut maps = context.view.subscribe_map();
    loop {
        let map = maps.borrow_and_update().clone();
        let slot = context.view.get_certified_slot(context.id.operator).ok();
        if let Some(slot) = slot {
            (context.moving_groups.lock()).apply_map(&map, context.id, slot);
        }
        drop(map);
        let Some(slot) = slot.filter(|_| !context.moving_groups.lock().checks.is_empty()) else {
            // The sender lives as long as `context.view`.
            drop(maps.changed().await);
            continue;
        };
        let is_behind = check_next_page(context, slot)
            .await
            .unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot check the moving groups");
                false
            });
        sleep(PAGE_DELAY).await;
        if !is_behind {
            drop(timeout(POLL_INTERVAL, maps.changed()).await);
        }
    }
}

/// Returns whether the index has further entries to check.
async fn check_next_page(context: &NodeContext, slot: Slot) -> Result<bool, MaintenanceError> {
    let query = {
        let mut groups = context.moving_groups.lock();
        (groups.checks.values_mut()).for_each(|check| check.is_restarted = false);
        let checks = groups.checks.iter().filter(|(_, it)| !it.is_finished());
        ListGroupChanges {
            incarnation: groups.incarnation,
            cursors: checks.map(|(&group, it)| (group, it.cursor)).collect(),
            max_count: PAGE_SIZE,
        }
    };
    if query.cursors.is_empty() {
        return Ok(false);
    }
    let changes = context.view.get_catalog().run_query(query.clone()).await?;
    if changes.position.incarnation != query.incarnation {
        return Err(MaintenanceError::StaleMap);
    }
    let entries = changes.pages.iter().flat_map(|page| &page.entries);
    let live = entries.filter_map(|entry| match entry {
        IndexEntry::Live(segment) => Some(*segment),
        IndexEntry::Dead(_) => None,
    });
    let store = &context.maintenance_store;
    let mut missing = find_missing(store, slot, live.collect()).await?;
    let is_late = |segment: &LiveSegment| {
        let groups = context.moving_groups.lock();
        let check = groups.checks.get(&segment.descriptor.id.group);
        check.is_some_and(|it| it.is_owner) && !segment.acknowledged_slots.contains(slot)
    };
    if missing.iter().any(is_late) {
        sleep(LATE_UPLOAD_DELAY).await;
        missing = find_missing(store, slot, missing).await?;
    }
    let mut groups = context.moving_groups.lock();
    for segment in &missing {
        if (groups.checks.get(&segment.descriptor.id.group)).is_some_and(|it| !it.is_restarted) {
            groups.record_missing_segment(slot, segment);
        }
    }
    let pages: BTreeMap<_, _> = changes.pages.iter().map(|it| (it.group, it)).collect();
    let end = IndexCursor {
        complete_through: changes.position.index,
        partial: None,
    };
    for (group, _) in query.cursors {
        if let Some(check) = (groups.checks.get_mut(&group)).filter(|it| !it.is_restarted) {
            check.cursor = pages.get(&group).map_or(end, |page| page.next_cursor);
        }
    }
    Ok(changes.pages.iter().any(|page| page.is_truncated))
}
