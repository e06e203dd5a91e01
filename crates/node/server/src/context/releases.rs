//! What other tasks need to know of the groups that the node is releasing.

use coravel_types::GroupId;
use std::collections::BTreeSet;
use tokio::sync::watch;

/// Orders the deletion of a released group before a new assignment of that group.
///
/// The release sets the fence, then checks the map, deletes and clears the fence. A task that
/// has seen the group assigned waits for the fence before it relies on a stored projection. So either
/// the release sees the assignment, or the task sees the deletion.
#[derive(Default)]
pub struct ReleaseFence(pub watch::Sender<BTreeSet<GroupId>>);

impl ReleaseFence {
    pub async fn wait_for_deletion(&self, group: GroupId) {
        if self.0.borrow().contains(&group) {
            drop(
                self.0
                    .subscribe()
                    .wait_for(|fenced| !fenced.contains(&group))
                    .await,
            );
        }
    }
}

/// The groups that the node still has to hand over to their owners.
#[derive(Clone, Default)]
pub struct GroupOffers {
    /// Counts only the groups that the node stores from before a restore.
    pub group_count: u32,
    pub live_bytes: Vec<(GroupId, u64)>,
}
