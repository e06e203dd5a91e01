//! Bounded waits for a condition.

use anyhow::{Result, anyhow, ensure};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The limit on every wait for a condition. It detects a hang, not a slow machine.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Repeats `attempt` until it succeeds. After `WAIT_TIMEOUT`, returns its last error.
pub async fn retry_until_ok<T>(
    condition: &str,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let mut last_error = anyhow!("the first attempt has not finished");
    let polling = async {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => last_error = error,
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(WAIT_TIMEOUT, polling).await;
    result.map_err(|_| last_error.context(format!("waited {WAIT_TIMEOUT:?} for {condition}")))
}

/// Polls `is_satisfied` until it returns true. An error counts as false.
pub async fn wait_until(
    condition: &str,
    mut is_satisfied: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    retry_until_ok(condition, async || {
        ensure!(is_satisfied().await?, "the condition is false");
        Ok(())
    })
    .await
}
