//! The threads of each CPU class.

use crate::CpuClass;
use crate::simulator::BoxFuture;
use coravel_types::WorkClass;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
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
            WorkClass::Read | WorkClass::Upload | WorkClass::PriorityRepair => Self::Foreground,
            WorkClass::Repair | WorkClass::Maintenance => Self::Background,
        }
    }
}

/// Where a movable task runs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TaskPlacement {
    Shared(CpuClass),
    /// On a thread of the read class without another movable task, if one is available.
    Dedicated,
}

thread_local! {
    /// Set on the threads of every executor.
    static THREAD_CLASS: Cell<Option<CpuClass>> = const { Cell::new(None) };
    /// While a movable task is polled: its placement, and the one that it asks for.
    static MOVABLE_TASK_PLACEMENTS: Cell<Option<(TaskPlacement, TaskPlacement)>> =
        const { Cell::new(None) };
}

/// Runs tasks by CPU class. The threads stop when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Executors(Arc<ExecutorSet>);

#[derive(Debug)]
struct ExecutorSet {
    /// By `CpuClass`.
    classes: [Executor; 3],
    /// Started by its first use. `None` if that failed.
    serial: OnceLock<Option<Executor>>,
    /// Like `serial`.
    isolated: OnceLock<Option<Executor>>,
    /// Started on demand, up to the thread count of the read class.
    dedicated: Mutex<Vec<DedicatedThread>>,
}

#[derive(Debug)]
struct DedicatedThread {
    executor: Executor,
    /// The thread is in use while a clone exists.
    reservation: Arc<()>,
}

#[derive(Debug)]
struct Executor {
    /// `None` if the runtime is the caller's.
    runtime: Option<Runtime>,
    handle: Handle,
    thread_count: usize,
}

impl Executors {
    /// Reads and uploads each get `foreground_thread_count` threads.
    pub fn new(foreground_thread_count: usize, background_thread_count: usize) -> io::Result<Self> {
        Ok(Self::from_classes([
            Executor::start(CpuClass::Read, foreground_thread_count)?,
            Executor::start(CpuClass::Upload, foreground_thread_count)?,
            Executor::start(CpuClass::Background, background_thread_count)?,
        ]))
    }

    fn from_classes(classes: [Executor; 3]) -> Self {
        let (serial, isolated, dedicated) = Default::default();
        Self(Arc::new(ExecutorSet {
            classes,
            serial,
            isolated,
            dedicated,
        }))
    }

    /// Runs every class on the caller's runtime. Panics outside a runtime.
    pub fn from_current_runtime() -> Self {
        Self::from_classes(CpuClass::ALL.map(|_| Executor {
            runtime: None,
            handle: Handle::current(),
            thread_count: 1,
        }))
    }

    pub fn spawn<F>(&self, class: impl Into<CpuClass>, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.get_handle(class).spawn(future)
    }

    /// Starts a task that may call [`switch_cpu_class`] and [`switch_to_dedicated_thread`].
    pub fn spawn_movable(
        &self,
        class: impl Into<CpuClass>,
        future: impl Future<Output = ()> + Send + 'static,
    ) {
        if self.has_own_threads() {
            self.continue_movable_task(TaskPlacement::Shared(class.into()), Box::pin(future));
        } else {
            self.spawn(class, future);
        }
    }

    fn continue_movable_task(&self, placement: TaskPlacement, mut future: BoxFuture<()>) {
        let (handle, reservation) = match placement {
            TaskPlacement::Shared(class) => (self.get_handle(class).clone(), None),
            TaskPlacement::Dedicated => match self.reserve_dedicated_thread() {
                Some((handle, reservation)) => (handle, Some(reservation)),
                None => (self.get_handle(CpuClass::Read).clone(), None),
            },
        };
        let executors = Arc::downgrade(&self.0);
        handle.spawn(async move {
            let next_placement =
                poll_fn(|context| poll_movable_task(&mut future, placement, context)).await;
            drop(reservation);
            if let Some(next_placement) = next_placement
                && let Some(executors) = executors.upgrade()
            {
                Self(executors).continue_movable_task(next_placement, future);
            }
        });
    }

    /// Call from a thread of the read class.
    fn reserve_dedicated_thread(&self) -> Option<(Handle, Arc<()>)> {
        let mut threads = self.0.dedicated.lock();
        let is_free = |thread: &DedicatedThread| Arc::strong_count(&thread.reservation) == 1;
        let index = threads.iter().position(is_free).unwrap_or(threads.len());
        if index == threads.len() && index < self.get_thread_count(CpuClass::Read) {
            let executor = Executor::start_with_name(CpuClass::Read, 1, "dedicated")
                .inspect_err(|error| tracing::debug!(%error, "cannot start a dedicated thread"))
                .ok()?;
            threads.push(DedicatedThread {
                executor,
                reservation: Arc::default(),
            });
        }
        let thread = threads.get(index)?;
        Some((thread.executor.handle.clone(), thread.reservation.clone()))
    }

    pub fn get_handle(&self, class: impl Into<CpuClass>) -> &Handle {
        &self.0.classes[class.into() as usize].handle
    }

    /// Returns a runtime of the read class that has one thread. A runtime with several wakes an
    /// idle thread at most events, which costs more than a short task
    /// (journal/where-an-upload-spends-its-time.md). Call it from a thread of the read class.
    pub fn get_serial_handle(&self) -> &Handle {
        self.get_additional_handle(&self.0.serial, 1)
    }

    /// Returns a second runtime of the read class. However many of its tasks are runnable, a task
    /// of the first waits only for the kernel. Call it from a thread of the read class.
    pub fn get_isolated_handle(&self) -> &Handle {
        self.get_additional_handle(&self.0.isolated, self.get_thread_count(CpuClass::Read))
    }

    fn get_additional_handle<'a>(
        &'a self,
        executor: &'a OnceLock<Option<Executor>>,
        thread_count: usize,
    ) -> &'a Handle {
        let start_executor = || {
            Executor::start(CpuClass::Read, thread_count)
                .inspect_err(|error| tracing::warn!(%error, thread_count, "cannot start threads"))
                .ok()
        };
        let executor = self
            .has_own_threads()
            .then(|| executor.get_or_init(start_executor));
        match executor {
            Some(Some(executor)) => &executor.handle,
            _ => self.get_handle(CpuClass::Read),
        }
    }

    /// Returns 1 if the runtime is the caller's.
    pub fn get_thread_count(&self, class: impl Into<CpuClass>) -> usize {
        self.0.classes[class.into() as usize].thread_count
    }

    /// Returns false if every class runs on the caller's runtime.
    pub fn has_own_threads(&self) -> bool {
        self.0.classes[CpuClass::Background as usize]
            .runtime
            .is_some()
    }
}

/// Returns the caller's runtime if it is that of an executor of the read class.
pub fn find_read_class_runtime() -> Option<Handle> {
    Handle::try_current()
        .ok()
        .filter(|_| THREAD_CLASS.get() == Some(CpuClass::Read))
}

/// Moves the whole calling task to the threads of `class`, where its new tasks then start too.
/// Does nothing unless `Executors::spawn_movable` started the task.
pub async fn switch_cpu_class(class: CpuClass) {
    switch_placement(TaskPlacement::Shared(class)).await;
}

/// Like `switch_cpu_class(CpuClass::Read)`, but the task gets a thread for itself if one is free.
/// A task that computes for milliseconds between its yields then delays no other task, and its yields
/// neither wake another worker nor move it to that worker's CPU (journal/idle-cores.md).
pub async fn switch_to_dedicated_thread() -> DedicatedThreadGuard {
    // A new thread inherits the class of the one that starts it.
    switch_cpu_class(CpuClass::Read).await;
    let guard = DedicatedThreadGuard(());
    switch_placement(TaskPlacement::Dedicated).await;
    guard
}

/// A task that drops this returns to the shared threads of the read class after its current poll,
/// unless it has already asked for another class.
#[must_use]
pub struct DedicatedThreadGuard(());

impl Drop for DedicatedThreadGuard {
    fn drop(&mut self) {
        if let Some((placement, TaskPlacement::Dedicated)) = MOVABLE_TASK_PLACEMENTS.get() {
            MOVABLE_TASK_PLACEMENTS.set(Some((placement, TaskPlacement::Shared(CpuClass::Read))));
        }
    }
}

async fn switch_placement(placement: TaskPlacement) {
    poll_fn(|context| match MOVABLE_TASK_PLACEMENTS.get() {
        Some((current_placement, _)) if current_placement != placement => {
            MOVABLE_TASK_PLACEMENTS.set(Some((current_placement, placement)));
            // A combinator with a waker per child polls this future again only after a wakeup.
            context.waker().wake_by_ref();
            Poll::Pending
        }
        _ => Poll::Ready(()),
    })
    .await;
}

/// Is ready with the placement that `future` asks for, or with `None` when it has ended.
fn poll_movable_task(
    future: &mut BoxFuture<()>,
    placement: TaskPlacement,
    context: &mut Context,
) -> Poll<Option<TaskPlacement>> {
    /// Also clears the thread's state if the task panics.
    struct PollGuard;
    impl Drop for PollGuard {
        fn drop(&mut self) {
            MOVABLE_TASK_PLACEMENTS.set(None);
        }
    }
    let _guard = PollGuard;
    MOVABLE_TASK_PLACEMENTS.set(Some((placement, placement)));
    match (future.as_mut().poll(context), MOVABLE_TASK_PLACEMENTS.get()) {
        (Poll::Ready(()), _) => Poll::Ready(None),
        (_, Some((_, requested))) if requested != placement => Poll::Ready(Some(requested)),
        _ => Poll::Pending,
    }
}

impl Executor {
    fn start(class: CpuClass, thread_count: usize) -> io::Result<Self> {
        let name = match class {
            CpuClass::Read => "foreground",
            CpuClass::Upload => "upload",
            CpuClass::Background => "background",
        };
        Self::start_with_name(class, thread_count, name)
    }

    fn start_with_name(class: CpuClass, thread_count: usize, name: &str) -> io::Result<Self> {
        if thread_count == 0 {
            let message = format!("the {name} thread count must be at least 1, got 0");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name(name)
            .on_thread_start(move || {
                class.lower_current_thread();
                THREAD_CLASS.set(Some(class));
            })
            .enable_all()
            .build()?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{runtime, sync::oneshot};

    /// Returns the calling thread's scheduling policy and nice value.
    fn read_scheduling() -> (i32, i32) {
        let text = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let fields: Vec<_> = text.rsplit_once(") ").unwrap().1.split(' ').collect();
        (fields[38].parse().unwrap(), fields[16].parse().unwrap())
    }

    #[tokio::test]
    async fn movable_task_and_its_children_run_in_the_class_that_it_selects() {
        let executors = Executors::new(1, 1).unwrap();
        let (policy, nice) = read_scheduling();
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        executors.spawn_movable(CpuClass::Read, async move {
            for class in [CpuClass::Upload, CpuClass::Background, CpuClass::Read] {
                switch_cpu_class(class).await;
                let child = tokio::spawn(async {
                    switch_cpu_class(CpuClass::Background).await;
                    read_scheduling()
                });
                sender
                    .send([read_scheduling(), child.await.unwrap()])
                    .unwrap();
            }
        });
        let upload = (libc::SCHED_BATCH, (nice + 10).min(19));
        let background = (libc::SCHED_BATCH, (nice + 15).min(19));
        for expected in [upload, background, (policy, nice)] {
            assert_eq!(receiver.recv().await, Some([expected; 2]));
        }
    }

    /// Runs `prepare` in a movable task, which then waits until the returned sender is dropped.
    async fn start_movable_task(
        executors: &Executors,
        prepare: impl Future<Output: Send> + Send + 'static,
    ) -> ((runtime::Id, (i32, i32)), oneshot::Sender<()>) {
        let ((sender, receiver), (end_sender, end)) = (oneshot::channel(), oneshot::channel());
        executors.spawn_movable(CpuClass::Upload, async move {
            let _output = prepare.await;
            let report = (Handle::current().id(), read_scheduling());
            sender.send(report).unwrap();
            end.await.ok();
        });
        (receiver.await.unwrap(), end_sender)
    }

    #[tokio::test]
    async fn dedicated_threads_are_exclusive_bounded_and_of_the_read_class() {
        let executors = Executors::new(2, 1).unwrap();
        let shared_runtime = executors.get_handle(CpuClass::Read).id();
        let (mut runtimes, mut tasks) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            let ((runtime, scheduling), task) =
                start_movable_task(&executors, switch_to_dedicated_thread()).await;
            assert_eq!(scheduling, read_scheduling());
            assert!(!runtimes.contains(&runtime));
            runtimes.push(runtime);
            tasks.push(task);
        }
        assert_eq!(runtimes[2], shared_runtime);
    }

    #[tokio::test]
    async fn released_thread_serves_the_next_task() {
        let executors = Executors::new(1, 1).unwrap();
        let shared_runtime = executors.get_handle(CpuClass::Read).id();
        let prepare = async {
            drop(switch_to_dedicated_thread().await);
            tokio::task::yield_now().await;
        };
        let ((runtime, _), _task) = start_movable_task(&executors, prepare).await;
        assert_eq!(runtime, shared_runtime);
        let ((runtime, _), _) = start_movable_task(&executors, switch_to_dedicated_thread()).await;
        assert_ne!(runtime, shared_runtime);
    }
}
