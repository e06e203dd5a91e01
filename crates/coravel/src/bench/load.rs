//! Verified S3 requests, in closed and open loops.

use super::content::ContentGenerator;
use crate::terminal::print_diagnostic;
use anyhow::{Context, Result, ensure};
use coravel_s3_client::S3Client;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp1, Zipf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

const ZIPF_EXPONENT: f64 = 0.9;
const CLOSED_LOOP_CONCURRENCY: usize = 16;
/// A request that arrives while this many are in flight counts as failed.
const MAX_IN_FLIGHT_COUNT: usize = 1024;
const MAX_PRINTED_ERROR_COUNT: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug)]
pub struct RequestSample {
    pub kind: RequestKind,
    pub object_index: u64,
    pub scheduled_at: Instant,
    /// From `scheduled_at` to the last byte. Infinite if the request failed.
    pub latency_ms: f64,
    /// From `scheduled_at` to the last byte or the failure.
    pub duration: Duration,
}

pub struct Workload {
    clients: Vec<S3Client>,
    content: ContentGenerator,
    /// Reads choose among the objects below this index, and writes create those after them.
    preloaded_count: u64,
    next_object_index: AtomicU64,
    request_count: AtomicU64,
    error_count: AtomicU64,
}

impl Workload {
    pub fn new(
        clients: Vec<S3Client>,
        content: ContentGenerator,
        preloaded_count: u64,
    ) -> Arc<Self> {
        Arc::new(Self {
            clients,
            content,
            preloaded_count,
            next_object_index: preloaded_count.into(),
            request_count: 0.into(),
            error_count: 0.into(),
        })
    }

    pub fn get_error_count(&self) -> u64 {
        self.error_count.load(Ordering::Relaxed)
    }

    /// Sends one request per object, with a fixed number in flight.
    pub async fn run_closed_loop(
        self: &Arc<Self>,
        kind: RequestKind,
        object_indexes: impl Iterator<Item = u64>,
    ) -> Result<()> {
        let tasks = stream::iter(object_indexes).map(|object_index| {
            let request = self
                .clone()
                .measure_request(kind, object_index, Instant::now());
            AbortOnDropHandle::new(tokio::spawn(request))
        });
        Ok(tasks
            .buffer_unordered(CLOSED_LOOP_CONCURRENCY)
            .map_ok(drop)
            .try_collect()
            .await?)
    }

    /// Sends requests with Poisson arrivals until `stop`, then waits for those in flight. Arrivals
    /// are memoryless, so one is aligned with `anchor`, which gives even a short rebuild a sample.
    pub async fn run_open_loop(
        self: Arc<Self>,
        kind: RequestKind,
        rate_per_second: f64,
        seed: u64,
        anchor: Instant,
        stop: CancellationToken,
    ) -> Result<Vec<RequestSample>> {
        let (mut samples, mut requests) = (Vec::new(), JoinSet::new());
        let mut random = SmallRng::seed_from_u64(seed);
        let popularity = Zipf::new(self.preloaded_count as f64, ZIPF_EXPONENT)?;
        let mut scheduled_at = Instant::now();
        while let Ok(gap) =
            Duration::try_from_secs_f64(random.sample::<f64, _>(Exp1) / rate_per_second)
        {
            scheduled_at = match scheduled_at + gap {
                next if scheduled_at < anchor => next.min(anchor),
                next => next,
            };
            if stop
                .run_until_cancelled(sleep_until(scheduled_at))
                .await
                .is_none()
            {
                break;
            }
            while let Some(sample) = requests.try_join_next() {
                samples.push(sample?);
            }
            let object_index = match kind {
                RequestKind::Read => random.sample(popularity) as u64 - 1,
                RequestKind::Write => self.next_object_index.fetch_add(1, Ordering::Relaxed),
            };
            if requests.len() < MAX_IN_FLIGHT_COUNT {
                requests.spawn(
                    self.clone()
                        .measure_request(kind, object_index, scheduled_at),
                );
            } else {
                let error = anyhow::anyhow!("{MAX_IN_FLIGHT_COUNT} requests are in flight");
                samples.push(self.record_result(kind, object_index, scheduled_at, Err(error)));
            }
        }
        samples.extend(requests.join_all().await);
        Ok(samples)
    }

    pub async fn measure_request(
        self: Arc<Self>,
        kind: RequestKind,
        object_index: u64,
        scheduled_at: Instant,
    ) -> RequestSample {
        let request_index = self.request_count.fetch_add(1, Ordering::Relaxed) as usize;
        let client = &self.clients[request_index % self.clients.len()];
        let result = self.send_request(client, kind, object_index).await;
        self.record_result(kind, object_index, scheduled_at, result)
    }

    async fn send_request(
        &self,
        client: &S3Client,
        kind: RequestKind,
        object_index: u64,
    ) -> Result<()> {
        let key = format!("object-{object_index:08}");
        if kind == RequestKind::Write {
            client
                .put_object(&key, self.content.create_body(object_index))
                .await?;
            return Ok(());
        }
        let mut verifier = self.content.create_verifier(object_index);
        let mut response = client.open_object(&key).await?;
        while let Some(chunk) = response.read_chunk().await? {
            ensure!(verifier.match_bytes(&chunk), "the body has a wrong byte");
        }
        verifier
            .match_end()
            .then_some(())
            .context("the body is too short")
    }

    fn record_result(
        &self,
        kind: RequestKind,
        object_index: u64,
        scheduled_at: Instant,
        result: Result<()>,
    ) -> RequestSample {
        let duration = scheduled_at.elapsed();
        let latency_ms = match result {
            Ok(()) => duration.as_secs_f64() * 1e3,
            Err(error) => {
                if self.error_count.fetch_add(1, Ordering::Relaxed) < MAX_PRINTED_ERROR_COUNT {
                    print_diagnostic(format_args!("{kind:?} of object {object_index}: {error:#}"));
                }
                f64::INFINITY
            }
        };
        RequestSample {
            kind,
            object_index,
            scheduled_at,
            latency_ms,
            duration,
        }
    }
}
