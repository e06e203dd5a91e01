//! The threads of each priority.

use coravel_types::WorkClass;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

/// Each priority has its own connections and threads.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Priority {
    #[default]
    Foreground,
    /// Runs on threads that get little CPU time while foreground threads are runnable.
    Background,
}

impl From<WorkClass> for Priority {
    fn from(class: WorkClass) -> Self {
        match class {
            WorkClass::Read | WorkClass::Upload => Self::Foreground,
            WorkClass::Repair | WorkClass::Maintenance => Self::Background,
        }
    }
}

/// Runs tasks by priority. The threads stop when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Executors(Arc<[Executor; 2]>);

#[derive(Debug)]
struct Executor {
    /// `None` if the runtime is the caller's.
    runtime: Option<Runtime>,
    handle: Handle,
    thread_count: usize,
}

impl Executors {
    pub fn new(foreground_thread_count: usize, background_thread_count: usize) -> io::Result<Self> {
        Ok(Self(Arc::new([
            Executor::start(Priority::Foreground, foreground_thread_count)?,
            Executor::start(Priority::Background, background_thread_count)?,
        ])))
    }

    /// Runs both priorities on the caller's runtime. Panics outside a runtime.
    pub fn from_current_runtime() -> Self {
        Self(Arc::new([(); 2].map(|()| Executor {
            runtime: None,
            handle: Handle::current(),
            thread_count: 1,
        })))
    }

    pub fn spawn<F>(&self, priority: Priority, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.get_handle(priority).spawn(future)
    }

    pub fn get_handle(&self, priority: Priority) -> &Handle {
        &self.0[priority as usize].handle
    }

    /// Returns 1 if the runtime is the caller's.
    pub fn get_thread_count(&self, priority: Priority) -> usize {
        self.0[priority as usize].thread_count
    }

    /// Returns false if both priorities run on the caller's runtime.
    pub fn has_own_threads(&self) -> bool {
        self.0[Priority::Background as usize].runtime.is_some()
    }
}

impl Executor {
    fn start(priority: Priority, thread_count: usize) -> io::Result<Self> {
        if thread_count == 0 {
            let message = format!("the {priority:?} thread count must be at least 1, got 0");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let runtime = build_runtime(priority, thread_count)?;
        Ok(Self {
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
            thread_count,
        })
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which panics if the last clone is dropped inside a task.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn build_runtime(priority: Priority, worker_count: usize) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(worker_count).enable_all();
    match priority {
        Priority::Foreground => builder.thread_name("foreground"),
        Priority::Background => builder
            .thread_name("background")
            .on_thread_start(lower_thread_priority),
    };
    builder.build()
}

/// Gives the calling thread the `SCHED_IDLE` policy. Unlike a thread with a high nice value, it is
/// preempted at once by a thread that wakes, and its core counts as idle (journal/performance.md).
/// The scheduler applies this only among the threads of one cgroup or autogroup.
#[allow(unsafe_code)]
fn lower_thread_priority() {
    const CALLING_THREAD: libc::pid_t = 0;
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `parameters`, which outlives it.
    if unsafe { libc::sched_setscheduler(CALLING_THREAD, libc::SCHED_IDLE, &parameters) } != 0 {
        let error = io::Error::last_os_error();
        tracing::warn!(%error, "cannot set a background thread's policy to SCHED_IDLE");
    }
}
