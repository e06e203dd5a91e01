//! Moves the projections of disk format 1 into extents.
//!
//! The groups take turns, each in its commit order. A repair batch then finds its projections
//! adjacent, and the files that are removed together were mostly allocated together.

use crate::context::NodeContext;
use crate::error::MaintenanceError;
use coravel_protocol::query::{IndexCursor, IndexEntry, ListGroupChanges};
use coravel_types::GroupId;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::sleep;

/// A group's turn: 10 MB of the projections of 0.3 MB objects.
const PAGE_SIZE: u32 = 128;
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A group with an unreadable file is tried again after this time.
const PASS_INTERVAL: Duration = Duration::from_mins(10);

pub async fn migrate_groups(context: &NodeContext) -> Infallible {
    let store = &context.maintenance_store;
    loop {
        let groups = store.list_unmigrated_groups();
        if groups.is_empty() {
            return std::future::pending().await;
        }
        tracing::info!(group_count = groups.len(), "migrating from disk format 1");
        let mut turns: VecDeque<_> = groups
            .into_iter()
            .map(|group| (group, IndexCursor::default()))
            .collect();
        while let Some((group, cursor)) = turns.pop_front() {
            match migrate_page(context, group, cursor).await {
                Ok(next_cursor) => turns.extend(next_cursor.map(|cursor| (group, cursor))),
                Err(error) => {
                    tracing::warn!(%group, %error, "a step of the migration failed; retrying");
                    turns.push_back((group, cursor));
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        let remaining_count = store.list_unmigrated_groups().len();
        tracing::info!(remaining_count, "a pass of the migration ended");
        sleep(PASS_INTERVAL).await;
    }
}

/// Migrates one page of the group's index, and after the last page the files that it did not list.
/// Returns the next cursor.
async fn migrate_page(
    context: &NodeContext,
    group: GroupId,
    cursor: IndexCursor,
) -> Result<Option<IndexCursor>, MaintenanceError> {
    let store = &context.maintenance_store;
    if cursor == IndexCursor::default() {
        context.wait_for_current_map().await?;
    }
    let map = context.view.get_map();
    let assignment = store
        .get_slot()
        .and_then(|slot| map.get_assignment(group, slot));
    let query = ListGroupChanges {
        incarnation: map.version.incarnation,
        cursors: vec![(group, cursor)],
        max_count: PAGE_SIZE,
    };
    drop(map);
    if assignment.is_some_and(|assignment| assignment.owner == context.id)
        && let Some(page) = context
            .view
            .get_catalog()
            .run_query(query)
            .await?
            .pages
            .pop()
    {
        let segments = page.entries.iter().filter_map(|entry| match entry {
            IndexEntry::Live(segment) => Some(segment.descriptor.id),
            IndexEntry::Dead(_) => None,
        });
        store.migrate_projections(group, segments.collect()).await?;
        if page.is_truncated {
            return Ok(Some(page.next_cursor));
        }
    }
    store.finish_migration(group).await?;
    Ok(None)
}
