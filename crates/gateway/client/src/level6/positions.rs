//! The catalog positions that this client has known, and since when.

use coravel_protocol::command::CatalogPosition;
use coravel_protocol::query::{GetPosition, PositionResponse};
use coravel_rpc::{CatalogClient, CatalogError};
use coravel_runtime::read_wall_clock_ms;
use coravel_types::CommitIndex;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Entries within this duration are merged, so the history covers at least 20 s.
const RESOLUTION: Duration = Duration::from_millis(5);
const MAX_ENTRY_COUNT: usize = 8192;
pub(super) const SAMPLING_INTERVAL: Duration = Duration::from_millis(25);
/// The wall clock dates versions unless it is further ahead of the replicas' clocks.
const MAX_CLOCK_LEAD_MS: u64 = 500;
const CLOCK_QUERY_INTERVAL: Duration = Duration::from_secs(10);
const CLOCK_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// The duration of a query bounds the error of its result, so a write tries short timeouts first.
const CLOCK_TIMEOUT_FACTORS: [u32; 4] = [1, 2, 4, 8];

#[derive(Clone, Copy)]
pub(super) struct KnownPosition {
    pub position: CatalogPosition,
    pub known_at: Instant,
    /// The position follows every commit that was acknowledged before this time.
    pub queried_at: Option<Instant>,
}

/// The comparison of a wall clock that is ahead of one replica's with those of two replicas.
#[derive(Clone, Copy)]
struct ClockCheck {
    started_at: Instant,
    /// The later time of the last two replicas that answered, and the start of their query.
    replica_time: Option<(u64, Instant)>,
}

#[derive(Default)]
pub(super) struct PositionHistory {
    /// Ascending in time and in index, and of one incarnation.
    entries: Mutex<VecDeque<KnownPosition>>,
    last_query_at: Mutex<Option<Instant>>,
    /// `None` while the wall clock is not ahead of the replica that answered last.
    clock_check: Mutex<Option<ClockCheck>>,
    /// The wall clock of the replica that answered last, and when its response arrived.
    last_replica_clock: Mutex<Option<(u64, Instant)>>,
}

impl PositionHistory {
    /// Reads the current position linearizably, and records it.
    pub async fn query_position(
        &self,
        catalog: &CatalogClient,
    ) -> Result<PositionResponse, CatalogError> {
        let queried_at = Some(Instant::now());
        *self.last_query_at.lock() = queried_at;
        let min_unix_ms = read_wall_clock_ms().saturating_sub(MAX_CLOCK_LEAD_MS);
        let response = catalog.run_query(GetPosition {}).await?;
        self.record_position(response.position, queried_at);
        *self.last_replica_clock.lock() = response.wall_clock_ms.zip(Some(Instant::now()));
        if response
            .unix_ms
            .is_none_or(|unix_ms| unix_ms >= min_unix_ms)
        {
            *self.clock_check.lock() = None;
        } else if self.start_clock_check() {
            let query = query_replica_time(catalog);
            Box::pin(self.refresh_replica_time(query, CLOCK_QUERY_TIMEOUT)).await;
        }
        Ok(response)
    }

    /// Returns whether two replicas are due to be asked, because the clock of one may be slow.
    fn start_clock_check(&self) -> bool {
        let (mut check, now) = (self.clock_check.lock(), Instant::now());
        let last_start = check.map(|check| check.started_at);
        let recent_start = last_start.filter(|&time| now < time + CLOCK_QUERY_INTERVAL);
        *check = Some(ClockCheck {
            started_at: recent_start.unwrap_or(now),
            replica_time: check.and_then(|check| check.replica_time),
        });
        recent_start.is_none()
    }

    /// Keeps the previous time if `query` has no result within `query_timeout`.
    async fn refresh_replica_time(
        &self,
        query: impl Future<Output = Option<u64>>,
        query_timeout: Duration,
    ) {
        let queried_at = Instant::now();
        if let Ok(Some(unix_ms)) = timeout(query_timeout, query).await
            && let Some(check) = &mut *self.clock_check.lock()
        {
            check.replica_time = Some((unix_ms, queried_at));
        }
    }

    /// Fails if the wall clock is ahead of one replica's and no second replica answers, because
    /// either clock could then be the wrong one.
    pub async fn require_clock_check(&self, catalog: &CatalogClient) -> Result<(), CatalogError> {
        self.complete_clock_check(|| query_replica_time(catalog))
            .await
    }

    async fn complete_clock_check<F: Future<Output = Option<u64>>>(
        &self,
        start_query: impl Fn() -> F,
    ) -> Result<(), CatalogError> {
        let mut factors = CLOCK_TIMEOUT_FACTORS.into_iter();
        let is_undecided = |check: ClockCheck| check.replica_time.is_none();
        while self.clock_check.lock().is_some_and(is_undecided) {
            let factor = factors.next().ok_or_else(|| CatalogError::Unavailable {
                reason: format!(
                    "the gateway's clock is over {MAX_CLOCK_LEAD_MS} ms ahead of one replica's, \
                     and no second replica answers"
                ),
            })?;
            Box::pin(self.refresh_replica_time(start_query(), CLOCK_QUERY_TIMEOUT * factor)).await;
        }
        Ok(())
    }

    /// Returns the wall clock, unless it is ahead of two replicas'. A version that is dated in the
    /// future would pass its date on to the key's later versions.
    pub fn read_modified_unix_ms(&self) -> u64 {
        let replica_time = self.clock_check.lock().and_then(|check| check.replica_time);
        let max_unix_ms = replica_time.map_or(u64::MAX, |(unix_ms, queried_at)| {
            // Both clocks and the duration are rounded down.
            unix_ms.saturating_add(queried_at.elapsed().as_millis() as u64 + 2)
        });
        read_wall_clock_ms().min(max_unix_ms)
    }

    /// Returns a lower bound of the wall clock of the replica that answered last.
    pub fn estimate_replica_clock_ms(&self) -> Option<u64> {
        let (unix_ms, received_at) = (*self.last_replica_clock.lock())?;
        Some(unix_ms.saturating_add(received_at.elapsed().as_millis() as u64))
    }

    /// Keeps the history current until it is dropped. Concurrent calls share their queries.
    pub async fn sample_positions(&self, catalog: &CatalogClient, interval: Duration) {
        loop {
            tokio::time::sleep(interval).await;
            let last_query_at = *self.last_query_at.lock();
            if last_query_at.is_none_or(|time| time.elapsed() >= interval) {
                // A gap in the history can only cause a refusal.
                let _ = self.query_position(catalog).await;
            }
        }
    }

    /// Records that the catalog has reached `position`. `queried_at` is the start of the query
    /// that returned it, if one did.
    pub fn record_position(&self, position: CatalogPosition, queried_at: Option<Instant>) {
        let mut entries = self.entries.lock();
        let known_at = Instant::now();
        let mut entry = KnownPosition {
            position,
            known_at,
            queried_at,
        };
        match entries.back() {
            Some(last) if last.position.incarnation == position.incarnation => {
                entry.position.index = position.index.max(last.position.index);
                entry.queried_at = queried_at.max(last.queried_at);
            }
            _ => entries.clear(),
        }
        if entries.len() >= 2 && known_at - entries[entries.len() - 2].known_at < RESOLUTION {
            entries.pop_back();
        } else if entries.len() == MAX_ENTRY_COUNT {
            entries.pop_front();
        }
        entries.push_back(entry);
    }

    /// Returns whether the catalog is known to have reached `index` only after `time`.
    pub fn is_reached_after(&self, index: CommitIndex, time: Instant) -> bool {
        let entries = self.entries.lock();
        let earlier_count = entries.partition_point(|entry| entry.position.index < index);
        earlier_count
            .checked_sub(1)
            .is_some_and(|last| entries[last].queried_at >= Some(time))
    }

    /// Returns the latest position that the catalog is known to have reached by `time`.
    pub fn find_position(&self, time: Instant) -> Option<KnownPosition> {
        let entries = self.entries.lock();
        let known_count = entries.partition_point(|entry| entry.known_at <= time);
        Some(entries[known_count.checked_sub(1)?])
    }
}

/// Returns the later time of two replicas. A replica of an old release states none.
async fn query_replica_time(catalog: &CatalogClient) -> Option<u64> {
    let [first, second] = catalog.run_query_twice(GetPosition {}).await.ok()?;
    Some(first.unix_ms.max(second.unix_ms).unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{CatalogIncarnation, CommitIndex};
    use std::future::{pending, ready};

    #[tokio::test(start_paused = true)]
    async fn history_is_bounded_and_returns_no_position_before_it_was_known() {
        let (history, started_at) = (PositionHistory::default(), Instant::now());
        let build_position = |incarnation, index| CatalogPosition {
            incarnation: CatalogIncarnation(incarnation),
            index: CommitIndex(index),
        };
        for index in 0..60_000 {
            history.record_position(build_position(1, index), None);
            history.record_position(build_position(1, index / 2), None);
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert!(history.entries.lock().len() <= MAX_ENTRY_COUNT);
        let find_position = |time_ms| {
            history
                .find_position(started_at + Duration::from_millis(time_ms))
                .map(|cached| cached.position)
        };
        assert_eq!(find_position(0), None);
        for time_ms in 40_000..60_000 {
            let index = find_position(time_ms).unwrap().index.0;
            assert!(
                (time_ms - 5..=time_ms).contains(&index),
                "{index} at {time_ms} ms"
            );
        }
        history.record_position(build_position(2, 7), None);
        assert_eq!(find_position(59_999), None);
        assert_eq!(find_position(60_000), Some(build_position(2, 7)));
    }

    async fn set_replica_time(history: &PositionHistory, unix_ms: u64) {
        history.start_clock_check();
        history
            .refresh_replica_time(ready(Some(unix_ms)), CLOCK_QUERY_TIMEOUT)
            .await;
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_of_the_clock_query_does_not_confirm_a_fast_clock() {
        let (history, unix_ms) = (PositionHistory::default(), read_wall_clock_ms());
        assert_eq!(history.complete_clock_check(pending).await, Ok(()));
        assert!(history.start_clock_check());
        assert!(history.complete_clock_check(pending).await.is_err());

        let start_slow_query = async || {
            tokio::time::sleep(3 * CLOCK_QUERY_TIMEOUT).await;
            Some(unix_ms - 600_000)
        };
        assert_eq!(history.complete_clock_check(start_slow_query).await, Ok(()));
        assert!(history.start_clock_check());
        history
            .refresh_replica_time(pending(), CLOCK_QUERY_TIMEOUT)
            .await;
        assert_eq!(history.complete_clock_check(pending).await, Ok(()));
        assert_eq!(history.read_modified_unix_ms(), unix_ms - 595_998);
    }

    #[tokio::test(start_paused = true)]
    async fn modification_time_is_the_earlier_of_the_two_clocks() {
        let (history, unix_ms) = (PositionHistory::default(), read_wall_clock_ms());
        set_replica_time(&history, unix_ms - 600_000).await;
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(history.read_modified_unix_ms(), unix_ms - 598_998);
        set_replica_time(&history, unix_ms + 600_000).await;
        assert!((unix_ms..unix_ms + 600_000).contains(&history.read_modified_unix_ms()));
    }

    #[tokio::test(start_paused = true)]
    async fn two_fast_replicas_date_no_version_after_the_wall_clock() {
        let history = PositionHistory::default();
        set_replica_time(&history, read_wall_clock_ms() + 600_000).await;
        assert!(history.read_modified_unix_ms() <= read_wall_clock_ms());
    }

    #[tokio::test(start_paused = true)]
    async fn index_is_recent_only_if_a_later_query_returned_a_smaller_one() {
        let (history, started_at) = (PositionHistory::default(), Instant::now());
        for index in [5, 5, 6, 6] {
            let position = CatalogPosition {
                incarnation: CatalogIncarnation(1),
                index: CommitIndex(index),
            };
            history.record_position(position, Some(Instant::now()));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let is_reached_after = |index, seconds| {
            history.is_reached_after(
                CommitIndex(index),
                started_at + Duration::from_secs(seconds),
            )
        };
        assert!(!is_reached_after(5, 0));
        assert!(is_reached_after(6, 1));
        assert!(!is_reached_after(6, 2));
    }
}
