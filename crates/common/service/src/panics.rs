//! What a panic ends: the process, or one client's connection.

use crate::logging::{flush_log, push_unfiltered_text};
use futures::FutureExt;
use std::backtrace::{Backtrace, BacktraceStatus};
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};

tokio::task_local! {
    static ISOLATION_MARKER: ();
}

/// Makes a panic outside `isolate_panics` abort the process, so that no role keeps running without
/// one of its tasks.
pub fn install_panic_hook() {
    let print_message = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        if !push_unfiltered_text(|| describe_panic(information)) {
            print_message(information);
        }
        if ISOLATION_MARKER.try_get().is_err() {
            flush_log();
            std::process::abort();
        }
    }));
}

fn describe_panic(information: &PanicHookInfo) -> String {
    let thread = std::thread::current();
    let mut text = format!(
        "thread '{}' {information}\n",
        thread.name().unwrap_or("<unnamed>")
    );
    let backtrace = Backtrace::capture();
    if backtrace.status() == BacktraceStatus::Captured {
        text += &backtrace.to_string();
    }
    text
}

/// Returns `None` if `future` panics. It must be safe to cancel at any point, like a connection.
pub async fn isolate_panics<F: Future>(future: F) -> Option<F::Output> {
    let future = ISOLATION_MARKER.scope((), future);
    AssertUnwindSafe(future).catch_unwind().await.ok()
}
