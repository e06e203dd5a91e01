//! The threads of each priority.

use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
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

/// Runs tasks by priority. The threads stop when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Executors(Arc<[Executor; 2]>);

#[derive(Debug)]
struct Executor {
    /// Empty if the runtime is the caller's.
    runtimes: Vec<Runtime>,
    shards: Vec<Handle>,
    next_shard: AtomicUsize,
    connection_count: AtomicUsize,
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
            runtimes: Vec::new(),
            shards: vec![Handle::current()],
            next_shard: AtomicUsize::new(0),
            connection_count: AtomicUsize::new(0),
        })))
    }

    pub fn spawn<F>(&self, priority: Priority, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let shard_index = self.0[priority as usize].find_least_loaded_shard();
        self.get_shard(priority, shard_index).spawn(future)
    }

    /// Returns each shard in turn, so that accepted connections are spread evenly.
    pub(crate) fn select_connection_shard(&self, priority: Priority) -> &Handle {
        let executor = &self.0[priority as usize];
        let connection_index = executor.connection_count.fetch_add(1, Ordering::Relaxed);
        &executor.shards[connection_index % executor.shards.len()]
    }

    pub(crate) fn get_shard(&self, priority: Priority, shard_index: usize) -> &Handle {
        &self.0[priority as usize].shards[shard_index]
    }

    /// Returns the caller's shard if it has this priority, and otherwise the next one in turn.
    pub(crate) fn select_shard(&self, priority: Priority) -> usize {
        let executor = &self.0[priority as usize];
        let current_id = Handle::try_current().ok().map(|handle| handle.id());
        let find_current =
            || (executor.shards.iter()).position(|shard| Some(shard.id()) == current_id);
        if executor.runtimes.len() == 1 && executor.shards.len() > 1 {
            return executor.take_next_shard();
        }
        find_current().unwrap_or_else(|| executor.take_next_shard())
    }
}

impl Executor {
    fn start(priority: Priority, thread_count: usize) -> io::Result<Self> {
        if thread_count == 0 {
            let message = format!("the {priority:?} thread count must be at least 1, got 0");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut executor = Self {
            runtimes: Vec::new(),
            shards: Vec::new(),
            next_shard: AtomicUsize::new(0),
            connection_count: AtomicUsize::new(0),
        };
        // Under comparison: one runtime per thread against one work-stealing runtime.
        let is_sharded = std::env::var_os("CORAVEL_SHARDED_EXECUTORS").is_some();
        for index in 0..thread_count {
            if is_sharded || index == 0 {
                let worker_count = if is_sharded { 1 } else { thread_count };
                executor
                    .runtimes
                    .push(build_runtime(priority, worker_count)?);
            }
            let runtime = &executor.runtimes[executor.runtimes.len() - 1];
            executor.shards.push(runtime.handle().clone());
        }
        Ok(executor)
    }

    fn take_next_shard(&self) -> usize {
        self.next_shard.fetch_add(1, Ordering::Relaxed) % self.shards.len()
    }

    /// Returns the next shard in turn whose thread is parked, or else the next shard in turn.
    fn find_least_loaded_shard(&self) -> usize {
        let first_index = self.take_next_shard();
        if self.runtimes.len() < 2 {
            return first_index;
        }
        let is_parked =
            |index: &usize| self.shards[*index].metrics().worker_park_unpark_count(0) % 2 == 1;
        let mut candidates = std::iter::once(first_index)
            .chain((1..self.shards.len()).map(|_| self.take_next_shard()));
        candidates.find(is_parked).unwrap_or(first_index)
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which panics if the last clone is dropped inside a task.
        self.runtimes
            .drain(..)
            .for_each(Runtime::shutdown_background);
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

/// Gives the calling thread the lowest nice value's share of the CPU.
fn lower_thread_priority() {
    const BACKGROUND_NICE: i32 = 19;
    let thread_id = rustix::thread::gettid();
    if let Err(error) = rustix::process::setpriority_process(Some(thread_id), BACKGROUND_NICE) {
        tracing::warn!(%error, "cannot set a background thread's nice value to {BACKGROUND_NICE}");
    }
}
