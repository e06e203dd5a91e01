//! Lets the next append carry the commit index.
//!
//! After each commit openraft sends every follower an append without entries. It costs as much as
//! one with entries, and the next entries wait for its reply (journal/small-objects.md).

use coravel_catalog_raft::types::TypeConfig;
use futures::{Stream, StreamExt, stream};
use openraft::raft::AppendEntriesRequest;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The most that this adds to a follower's read of the latest commit.
const MAX_NOTICE_DELAY: Duration = Duration::from_millis(2);

type Request = AppendEntriesRequest<TypeConfig>;

/// Replaces an append without entries by its successor, if that follows within `MAX_NOTICE_DELAY`.
/// The successor has the same `prev_log_id` and no lower commit index. The first request is a
/// probe or a heartbeat, and is never delayed.
pub fn merge_commit_notices(
    requests: impl Stream<Item = Request> + Unpin,
) -> impl Stream<Item = Request> {
    stream::unfold(
        (requests.fuse(), true),
        |(mut requests, is_first)| async move {
            let mut request = requests.next().await?;
            let deadline = Instant::now() + MAX_NOTICE_DELAY;
            while !is_first
                && request.entries.is_empty()
                && Instant::now() < deadline
                && let Ok(Some(successor)) = timeout_at(deadline, requests.next()).await
            {
                request = successor;
            }
            Some((request, (requests, false)))
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_catalog_raft::restart::Epoch;
    use coravel_catalog_raft::types::{Entry, LogId, Vote};
    use openraft::EntryPayload;

    fn build_request(commit_index: u64, entry_count: u64) -> Request {
        let leader_id = Epoch::default().get_first_leader_id();
        let build_entry = |index| Entry {
            log_id: LogId::new(leader_id, index),
            payload: EntryPayload::Blank,
        };
        Request {
            vote: Vote::new_committed(leader_id.term, leader_id.node_id),
            prev_log_id: None,
            entries: (0..entry_count).map(build_entry).collect(),
            leader_commit: Some(LogId::new(leader_id, commit_index)),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_notice_with_a_successor_is_dropped() {
        let entry_counts = [0, 0, 0, 1, 1, 0];
        let requests = (0..).zip(entry_counts);
        let requests = stream::iter(requests).map(|(index, count)| build_request(index, count));
        let start = Instant::now();
        let indexes: Vec<_> = merge_commit_notices(requests.chain(stream::pending()))
            .map(|request| request.leader_commit.unwrap().index)
            .take(4)
            .collect()
            .await;
        assert_eq!(indexes, [0, 3, 4, 5]);
        assert_eq!(start.elapsed(), MAX_NOTICE_DELAY);
    }
}
