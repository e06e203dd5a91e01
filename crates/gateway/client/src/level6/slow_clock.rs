//! Refuses a write that a slow wall clock would date before reads of the key's previous version.
//!
//! Both the request's signer and a majority of the replicas must be ahead of the wall clock. The
//! replicas alone would stop a whole hospital whose clients and gateways share a slow clock,
//! although its dates are consistent. Every time of another host is a lower bound, so no delay can
//! cause a refusal.

use crate::requester::get_signed_header;
use crate::{ClientError, Result};
use coravel_protocol::query::GetPosition;
use coravel_rpc::ClusterView;
use coravel_runtime::read_wall_clock_ms;
use coravel_types::CatalogHostId;
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

const MAX_CLOCK_LAG_MS: u64 = 3000;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// Covers an election, during which no replica answers.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Another host's clock had reached `unix_ms` by `received_at`.
#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    pub unix_ms: u64,
    pub received_at: Instant,
}

/// Must be called on the task that started the mutation.
pub(super) fn get_signer_clock() -> Option<ClockSample> {
    let header = get_signed_header()?;
    Some(ClockSample {
        unix_ms: header.date.unix_s.saturating_mul(1000),
        received_at: header.received_at,
    })
}

impl ClockSample {
    fn is_ahead(&self, read_clock_ms: impl Fn() -> u64) -> bool {
        // The wall clock is read last, so that a stall between the two reads reduces the lag.
        let elapsed_ms = self.received_at.elapsed().as_millis() as u64;
        self.unix_ms.saturating_add(elapsed_ms) > read_clock_ms() + MAX_CLOCK_LAG_MS
    }
}

#[derive(Default)]
struct ReplicaSamples {
    samples: Vec<ClockSample>,
    majority_count: usize,
    expires_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct SlowClockCheck(Mutex<ReplicaSamples>);

impl SlowClockCheck {
    /// Fails with `SlowClock` if `signer` and most replicas are ahead of the wall clock.
    pub async fn check_wall_clock(&self, view: &ClusterView, signer: ClockSample) -> Result<()> {
        let start_queries = || {
            let map = view.get_map();
            let hosts = map.membership.catalog_addresses.keys();
            hosts.map(|&host| query_wall_clock(view, host)).collect()
        };
        self.compare_clocks(signer, start_queries, read_wall_clock_ms)
            .await
    }

    /// `start_queries` returns one query per replica. Concurrent calls share their results.
    async fn compare_clocks<F: Future<Output = u64>>(
        &self,
        signer: ClockSample,
        start_queries: impl FnOnce() -> FuturesUnordered<F>,
        read_clock_ms: impl Fn() -> u64 + Copy,
    ) -> Result<()> {
        if !signer.is_ahead(read_clock_ms) {
            return Ok(());
        }
        let count_ahead = |samples: &[ClockSample]| {
            samples
                .iter()
                .filter(|sample| sample.is_ahead(read_clock_ms))
                .count()
        };
        let mut replicas = self.0.lock().await;
        if replicas.expires_at <= Some(Instant::now()) {
            let (mut queries, mut samples) = (start_queries(), Vec::new());
            let (majority_count, deadline) =
                (queries.len() / 2 + 1, Instant::now() + QUERY_TIMEOUT);
            // Waits only while the pending queries can change the result.
            while (1..=queries.len())
                .contains(&majority_count.saturating_sub(count_ahead(&samples)))
                && let Ok(Some(unix_ms)) = timeout_at(deadline, queries.next()).await
            {
                let received_at = Instant::now();
                samples.push(ClockSample {
                    unix_ms,
                    received_at,
                });
            }
            *replicas = ReplicaSamples {
                samples,
                majority_count,
                expires_at: Some(Instant::now() + MAX_SAMPLE_AGE),
            };
        }
        if count_ahead(&replicas.samples) >= replicas.majority_count {
            return Err(ClientError::SlowClock {
                max_lag_ms: MAX_CLOCK_LAG_MS,
            });
        }
        Ok(())
    }
}

/// Retries until `host` answers. Returns 0 for a release that does not state its wall clock.
async fn query_wall_clock(view: &ClusterView, host: CatalogHostId) -> u64 {
    loop {
        match view
            .get_catalog()
            .run_query_on_host(host, GetPosition {})
            .await
        {
            Ok(response) => return response.wall_clock_ms.unwrap_or(0),
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    const UNIX_MS: u64 = 1_800_000_000_000;
    const NO_REPLY_DELAY_MS: u64 = 86_400_000;

    /// Hosts whose wall clocks follow the simulated time, each with an offset in milliseconds.
    struct Fixture {
        check: SlowClockCheck,
        started_at: Instant,
        gateway_offset: i64,
        signer_offset: i64,
        replica_offsets: [i64; 5],
        /// The delay of each replica's query, and again of its reply.
        delays_ms: [u64; 5],
        round_count: Cell<usize>,
    }

    impl Fixture {
        fn new(gateway_offset: i64, signer_offset: i64, replica_offsets: [i64; 5]) -> Self {
            Self {
                check: SlowClockCheck::default(),
                started_at: Instant::now(),
                gateway_offset,
                signer_offset,
                replica_offsets,
                delays_ms: [0; 5],
                round_count: Cell::new(0),
            }
        }

        fn read_clock_ms(&self, offset: i64) -> u64 {
            UNIX_MS.saturating_add_signed(offset) + self.started_at.elapsed().as_millis() as u64
        }

        async fn is_write_refused(&self) -> bool {
            let signer = ClockSample {
                unix_ms: self.read_clock_ms(self.signer_offset),
                received_at: Instant::now(),
            };
            let query_replica = async |index: usize| {
                let delay = Duration::from_millis(self.delays_ms[index]);
                sleep(delay).await;
                let unix_ms = self.read_clock_ms(self.replica_offsets[index]);
                sleep(delay).await;
                unix_ms
            };
            let start_queries = || {
                self.round_count.set(self.round_count.get() + 1);
                (0..5).map(&query_replica).collect()
            };
            let read_clock_ms = || self.read_clock_ms(self.gateway_offset);
            let result = self
                .check
                .compare_clocks(signer, start_queries, read_clock_ms);
            result.await.is_err()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn write_is_refused_only_if_its_signer_and_most_replicas_are_ahead() {
        for (gateway, signer, replicas, expected) in [
            (-3001, 0, [0; 5], true),
            (-3000, 0, [0; 5], false),
            (-600_000, 0, [-600_000, -600_000, 0, 0, 0], true),
            (-600_000, -600_000, [0; 5], false),
            (0, 600_000, [600_000, i64::MAX, 0, 0, 0], false),
            (0, 0, [600_000; 5], false),
            (600_000, 0, [0; 5], false),
        ] {
            let is_refused = Fixture::new(gateway, signer, replicas)
                .is_write_refused()
                .await;
            assert_eq!(is_refused, expected, "{gateway} {signer} {replicas:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn delay_of_the_replicas_causes_no_refusal() {
        for delay_ms in [1, 2000, 4000, NO_REPLY_DELAY_MS] {
            let mut fixture = Fixture::new(-3000, 600_000, [600_000, 600_000, 0, 0, 0]);
            fixture.delays_ms[2..].fill(delay_ms);
            assert!(!fixture.is_write_refused().await);
            assert!(fixture.started_at.elapsed() <= QUERY_TIMEOUT);
            sleep(MAX_SAMPLE_AGE / 2).await;
            assert!(!fixture.is_write_refused().await);
            assert_eq!(fixture.round_count.get(), 1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_writes_share_a_round_that_awaits_no_silent_minority() {
        for (gateway_offset, expected) in [(0, false), (-600_000, true)] {
            let mut fixture = Fixture::new(gateway_offset, 60_000, [0; 5]);
            fixture.delays_ms = [NO_REPLY_DELAY_MS, NO_REPLY_DELAY_MS, 5, 5, 5];
            let results = tokio::join!(fixture.is_write_refused(), fixture.is_write_refused());
            assert_eq!(results, (expected, expected));
            assert_eq!(fixture.started_at.elapsed(), Duration::from_millis(10));
            assert_eq!(fixture.round_count.get(), 1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn correction_of_the_wrong_clocks_ends_the_refusals() {
        let mut fixture = Fixture::new(-600_000, 60_000, [0; 5]);
        assert!(fixture.is_write_refused().await);
        fixture.gateway_offset = 0;
        assert!(!fixture.is_write_refused().await);

        let mut fixture = Fixture::new(0, 60_000, [60_000; 5]);
        assert!(fixture.is_write_refused().await);
        fixture.replica_offsets = [0; 5];
        sleep(MAX_SAMPLE_AGE).await;
        assert!(!fixture.is_write_refused().await);
    }
}
