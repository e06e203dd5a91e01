//! Computes the rate at which the node's backlog ends by its deadline, for the repairer.

use crate::context::NodeContext;
use coravel_protocol::query::GetRepairAges;
use coravel_repair::scheduler::MIN_REQUIRED_BYTES_PER_SECOND;
use coravel_types::{CommitIndex, FeatureLevel};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// From the loss of a projection to its repair. The rest of 24 hours is a margin, which also covers
/// the time before a node is marked out.
const REPAIR_DURATION: Duration = Duration::from_hours(21);
/// A backlog that is overdue, or almost, is due in this time.
const MIN_REMAINING_TIME: Duration = Duration::from_mins(10);
const UPDATE_INTERVAL: Duration = Duration::from_secs(2);
const QUERY_INTERVAL: Duration = Duration::from_mins(1);

/// When the node began to lack the projections of each commit index.
type StartTimes = BTreeMap<CommitIndex, StartTime>;

#[derive(Clone, Copy)]
struct StartTime {
    age: Duration,
    measured_at: Instant,
}

/// Returns bytes per second. `backlog` has the bytes of each start index.
fn compute_deadline_rate(
    backlog: &BTreeMap<CommitIndex, u64>,
    start_times: &StartTimes,
    now: Instant,
) -> u64 {
    let rates = backlog.iter().map(|(index, size)| {
        // The start index of a group only increases, so an earlier one gives an upper bound.
        let start = start_times.range(..=index).next_back();
        let age = start.map_or(Duration::ZERO, |(_, start)| {
            start.age + (now - start.measured_at)
        });
        let remaining_time = REPAIR_DURATION.saturating_sub(age).max(MIN_REMAINING_TIME);
        size / remaining_time.as_secs()
    });
    rates.sum()
}

/// Returns `None` if the catalog does not answer, or has no ages at its feature level.
async fn fetch_start_times(context: &NodeContext, indexes: Vec<CommitIndex>) -> Option<StartTimes> {
    if context.view.get_map().membership.feature_level < FeatureLevel::GUARDED_ERASURE {
        return None;
    }
    let query = GetRepairAges {
        indexes: indexes.clone(),
    };
    let ages = context.view.get_catalog().run_query(query).await;
    let ages = ages.inspect_err(|error| tracing::debug!(%error, "cannot get the repairs' ages"));
    let measured_at = Instant::now();
    let start_times = ages
        .ok()?
        .into_iter()
        .map(|age| StartTime { age, measured_at });
    Some(indexes.into_iter().zip(start_times).collect())
}

pub async fn update_deadline_rate(context: &NodeContext) -> Infallible {
    let (mut start_times, mut next_query) = (StartTimes::new(), Instant::now());
    loop {
        sleep(UPDATE_INTERVAL).await;
        let backlog = context.planner.lock().sum_backlog_by_start_index();
        let max_rate = backlog.values().sum::<u64>() / MIN_REMAINING_TIME.as_secs();
        if max_rate <= MIN_REQUIRED_BYTES_PER_SECOND {
            // No deadline would raise the rate.
            start_times.clear();
        } else if start_times.is_empty() || Instant::now() >= next_query {
            next_query = Instant::now() + QUERY_INTERVAL;
            match fetch_start_times(context, backlog.keys().copied().collect()).await {
                Some(fetched) => start_times = fetched,
                None if start_times.is_empty() => {
                    let (age, measured_at) = (Duration::ZERO, Instant::now());
                    start_times.insert(CommitIndex(0), StartTime { age, measured_at });
                }
                None => {}
            }
        }
        let rate = compute_deadline_rate(&backlog, &start_times, Instant::now());
        context.repairer.set_deadline_rate(rate);
    }
}

#[test]
fn rate_rises_as_each_deadline_approaches() {
    let (measured_at, hour) = (Instant::now(), Duration::from_hours(1));
    let start_times = StartTimes::from(
        [(10, 11 * hour), (20, hour)]
            .map(|(index, age)| (CommitIndex(index), StartTime { age, measured_at })),
    );
    for (index, elapsed_hours, expected) in [
        (10, 0, 100_000_000),
        (15, 0, 100_000_000),
        (20, 0, 50_000_000),
        (20, 15, 200_000_000),
        (10, 15, 6_000_000_000),
    ] {
        let backlog = BTreeMap::from([(CommitIndex(index), 3_600_000_000_000)]);
        let now = measured_at + elapsed_hours * hour;
        let actual = compute_deadline_rate(&backlog, &start_times, now);
        assert_eq!(
            actual, expected,
            "index={index} elapsed_hours={elapsed_hours}"
        );
    }
}
