//! The party that waits for a mutation, such as the gateway's HTTP client (I11).

use crate::{ClientError, Result};

tokio::task_local! {
    static IS_REQUESTER_CONNECTED: Box<dyn Fn() -> bool + Send>;
}

/// Runs `future`, whose mutations fail with `RequesterDisconnected` instead of committing once
/// `is_connected` returns false. It is called after each read of the catalog's position, so a
/// commit is ordered before everything that the requester sends after it has given up.
pub fn run_for_requester<F: Future>(
    is_connected: impl Fn() -> bool + Send + 'static,
    future: F,
) -> impl Future<Output = F::Output> {
    IS_REQUESTER_CONNECTED.scope(Box::new(is_connected), future)
}

/// Must be called on the task that started the mutation.
pub(crate) fn check_requester() -> Result<()> {
    match IS_REQUESTER_CONNECTED.try_with(|is_connected| is_connected()) {
        Ok(false) => Err(ClientError::RequesterDisconnected),
        Ok(true) | Err(_) => Ok(()),
    }
}
