//! Timeouts for a client, which a pause of this process cannot exhaust.

use coravel_runtime::{SteppedSleep, run_with_timeout};
use hyper::rt::{Sleep, Timer};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

struct ClientSleep(SteppedSleep);

impl Future for ClientSleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        Pin::new(&mut self.0).poll(context)
    }
}

impl Sleep for ClientSleep {}

/// The timer of hyper's `header_read_timeout`.
pub(super) struct ClientTimer;

impl Timer for ClientTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        Box::pin(ClientSleep(SteppedSleep::new(duration)))
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        self.sleep(deadline.saturating_duration_since(self.now()))
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }
}

/// Fails with `TimedOut` once this process has waited `timeout` for `transfer`.
pub(super) async fn wait_for_client<T>(
    timeout: Duration,
    transfer: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let result = run_with_timeout(timeout, transfer).await;
    result.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into()))
}
