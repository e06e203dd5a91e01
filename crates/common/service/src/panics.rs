//! What a panic ends: the process, or one client's connection.

use futures::FutureExt;
use std::panic::{self, AssertUnwindSafe};

tokio::task_local! {
    static ISOLATION_MARKER: ();
}

/// Makes a panic outside `isolate_panics` abort the process, so that no role keeps running without
/// one of its tasks.
pub fn install_panic_hook() {
    let print_message = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        print_message(information);
        if ISOLATION_MARKER.try_get().is_err() {
            std::process::abort();
        }
    }));
}

/// Returns `None` if `future` panics. It must be safe to cancel at any point, like a connection.
pub async fn isolate_panics<F: Future>(future: F) -> Option<F::Output> {
    let future = ISOLATION_MARKER.scope((), future);
    AssertUnwindSafe(future).catch_unwind().await.ok()
}
