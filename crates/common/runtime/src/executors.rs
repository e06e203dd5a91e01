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

/// How the threads of one priority share their tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ThreadModel {
    /// One runtime, whose idle threads take tasks from busy ones.
    #[default]
    WorkStealing,
    /// One runtime per thread: a stream's socket, decryption and handler stay on one thread.
    ///
    /// A link costs 10 to 25% less CPU time. It is off by default because a busy thread gets no
    /// help, which raised p99 by up to three times in the relay benchmark. Turn it on for a process
    /// that is short of CPU and has many more transfers than threads. See "Thread model" in
    /// journal/transport.md.
    Sharded,
}

/// Runs tasks by priority. The threads stop when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Executors(Arc<[Executor; 2]>);

#[derive(Debug)]
struct Executor {
    /// Empty if the runtime is the caller's.
    runtimes: Vec<Runtime>,
    /// One entry per thread. With work stealing, all refer to the same runtime.
    shards: Vec<Handle>,
    task_count: AtomicUsize,
    connection_count: AtomicUsize,
}

impl Executors {
    pub fn new(foreground_thread_count: usize, background_thread_count: usize) -> io::Result<Self> {
        let model = ThreadModel::default();
        Self::with_thread_model(foreground_thread_count, background_thread_count, model)
    }

    pub fn with_thread_model(
        foreground_thread_count: usize,
        background_thread_count: usize,
        model: ThreadModel,
    ) -> io::Result<Self> {
        Ok(Self(Arc::new([
            Executor::start(Priority::Foreground, foreground_thread_count, model)?,
            Executor::start(Priority::Background, background_thread_count, model)?,
        ])))
    }

    /// Runs both priorities on the caller's runtime. Panics outside a runtime.
    pub fn from_current_runtime() -> Self {
        Self(Arc::new(
            [(); 2].map(|()| Executor::new(vec![Handle::current()])),
        ))
    }

    pub fn spawn<F>(&self, priority: Priority, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let shard_index = self.0[priority as usize].select_idle_shard();
        self.get_shard(priority, shard_index).spawn(future)
    }

    /// Returns false if both priorities run on the caller's runtime.
    pub fn has_own_threads(&self) -> bool {
        !self.0[Priority::Background as usize].runtimes.is_empty()
    }

    pub fn get_shard(&self, priority: Priority, shard_index: usize) -> &Handle {
        &self.0[priority as usize].shards[shard_index]
    }

    pub fn is_sharded(&self, priority: Priority) -> bool {
        self.0[priority as usize].is_sharded()
    }

    /// Returns each shard in turn, so that accepted connections are spread evenly.
    pub fn select_connection_shard(&self, priority: Priority) -> &Handle {
        let executor = &self.0[priority as usize];
        &executor.shards[executor.take_turn(&executor.connection_count)]
    }

    /// Returns the shard that the caller is confined to, or else the next one in turn.
    pub fn select_stream_shard(&self, priority: Priority) -> usize {
        let executor = &self.0[priority as usize];
        (executor.find_current_shard()).unwrap_or_else(|| executor.take_turn(&executor.task_count))
    }
}

impl Executor {
    fn new(shards: Vec<Handle>) -> Self {
        Self {
            runtimes: Vec::new(),
            shards,
            task_count: AtomicUsize::new(0),
            connection_count: AtomicUsize::new(0),
        }
    }

    fn start(priority: Priority, thread_count: usize, model: ThreadModel) -> io::Result<Self> {
        if thread_count == 0 {
            let message = format!("the {priority:?} thread count must be at least 1, got 0");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let worker_count = match model {
            ThreadModel::WorkStealing => thread_count,
            ThreadModel::Sharded => 1,
        };
        let mut executor = Self::new(Vec::new());
        while executor.shards.len() < thread_count {
            let runtime = build_runtime(priority, worker_count)?;
            (executor.shards).extend(vec![runtime.handle().clone(); worker_count]);
            executor.runtimes.push(runtime);
        }
        Ok(executor)
    }

    fn is_sharded(&self) -> bool {
        self.runtimes.len() > 1
    }

    fn take_turn(&self, counter: &AtomicUsize) -> usize {
        counter.fetch_add(1, Ordering::Relaxed) % self.shards.len()
    }

    fn find_current_shard(&self) -> Option<usize> {
        if !self.is_sharded() {
            return None;
        }
        let current_id = Handle::try_current().ok()?.id();
        (self.shards.iter()).position(|shard| shard.id() == current_id)
    }

    /// Returns the next shard in turn whose thread is parked, or else the next shard in turn.
    fn select_idle_shard(&self) -> usize {
        if !self.is_sharded() {
            return 0;
        }
        let is_parked = |shard: &Handle| shard.metrics().worker_park_unpark_count(0) % 2 == 1;
        (0..self.shards.len())
            .map(|_| self.take_turn(&self.task_count))
            .find(|index| is_parked(&self.shards[*index]))
            .unwrap_or_else(|| self.take_turn(&self.task_count))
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
