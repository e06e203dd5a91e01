//! Keeps concurrent lookups of one key from each transferring its manifest, which can have 10 MB.

use coravel_protocol::command::ObjectName;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A manifest of up to this many segments needs no permit, and so no second query.
pub(crate) const MAX_UNLIMITED_SEGMENT_COUNT: u32 = 256;
/// Bounds the queries of one lookup if the key keeps changing, or its manifest is not cached.
pub(crate) const MAX_TRANSFER_WAIT_COUNT: u32 = 4;
/// The lookups of one key that may start before any of them has a response.
const MAX_PENDING_COUNT: usize = 4;
/// Bounds the time that waiting adds to a lookup while the catalog is unavailable.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LookupLimiter(Mutex<HashMap<ObjectName, Arc<Semaphore>>>);

pub(crate) struct LookupPermit<'a> {
    limiter: &'a LookupLimiter,
    name: &'a ObjectName,
    permit: Option<OwnedSemaphorePermit>,
    is_released: bool,
}

impl LookupLimiter {
    /// Waits for the next response for `name` if `MAX_PENDING_COUNT` lookups are pending.
    pub async fn acquire_permit<'a>(&'a self, name: &'a ObjectName) -> LookupPermit<'a> {
        // Created first, so that a cancelled wait also removes the entry.
        let mut lookup = LookupPermit {
            limiter: self,
            name,
            permit: None,
            is_released: false,
        };
        let semaphore = self
            .0
            .lock()
            .entry(name.clone())
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_PENDING_COUNT)))
            .clone();
        let result = timeout(WAIT_TIMEOUT, semaphore.acquire_owned()).await;
        lookup.is_released = matches!(result, Ok(Err(_)));
        lookup.permit = result.ok().and_then(Result::ok);
        lookup
    }
}

impl LookupPermit<'_> {
    /// Returns false if the wait ended because another lookup has cached a manifest.
    pub fn may_transfer(&self) -> bool {
        !self.is_released
    }

    /// Starts all waiting lookups. Call after the response's manifest, if any, has been cached.
    pub fn release_waiters(self) {
        let semaphore = self.limiter.0.lock().remove(self.name);
        if let Some(semaphore) = semaphore {
            semaphore.close();
        }
    }
}

impl Drop for LookupPermit<'_> {
    fn drop(&mut self) {
        self.permit = None;
        let mut semaphores = self.limiter.0.lock();
        if semaphores.get(self.name).map(Arc::strong_count) == Some(1) {
            semaphores.remove(self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};
    use tokio::time::Instant;

    fn build_name(key: &str) -> ObjectName {
        ObjectName {
            bucket: "bucket".into(),
            key: key.into(),
        }
    }

    async fn collect_ready<F: Future>(futures: &mut FuturesUnordered<F>) -> Vec<F::Output> {
        futures
            .take_until(tokio::time::sleep(Duration::from_millis(1)))
            .collect()
            .await
    }

    #[tokio::test(start_paused = true)]
    async fn excess_lookups_of_a_key_wait_for_its_first_response() {
        let (limiter, [name, other_name]) = (LookupLimiter::default(), ["a", "b"].map(build_name));
        let mut lookups =
            FuturesUnordered::from_iter((0..256).map(|_| limiter.acquire_permit(&name)));
        let mut permits = collect_ready(&mut lookups).await;
        assert_eq!(permits.len(), 4);
        assert!(limiter.acquire_permit(&other_name).now_or_never().is_some());
        permits.pop();
        permits.extend(collect_ready(&mut lookups).await);
        assert_eq!(permits.len(), 4);
        permits.pop().unwrap().release_waiters();
        let released = collect_ready(&mut lookups).await;
        assert_eq!(released.len(), 251);
        assert!(permits.iter().all(LookupPermit::may_transfer));
        assert!(!released.iter().any(LookupPermit::may_transfer));
        assert!(limiter.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn wait_is_bounded_and_a_cancelled_one_leaves_no_entry() {
        let (limiter, name, start) = (LookupLimiter::default(), build_name("a"), Instant::now());
        let lookups = FuturesUnordered::from_iter((0..256).map(|_| limiter.acquire_permit(&name)));
        let permits: Vec<_> = lookups.collect().await;
        assert_eq!(start.elapsed(), WAIT_TIMEOUT);
        let mut waiter = Box::pin(limiter.acquire_permit(&name));
        assert!((&mut waiter).now_or_never().is_none());
        drop(permits);
        drop(waiter);
        assert!(limiter.0.lock().is_empty());
    }
}
