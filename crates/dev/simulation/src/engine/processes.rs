//! One process per host. Each is an ordinary current-thread runtime on the calling thread.

use super::files::{Writer, run_as_writer};
use super::overrides::{get_elapsed_time, run_until_idle, set_elapsed_time};
use super::remote::run_with_host_clock;
use super::world::{HostId, HostModel, with_world};
use anyhow::{Context, Result, bail};
use coravel_runtime::simulator::BoxFuture;
use futures::FutureExt;
use std::time::Duration;
use tokio::runtime::{Builder, LocalRuntime};
use tokio::task::JoinHandle;

/// In simulated time. It detects a hang.
const TASK_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Default)]
struct Process {
    runtime: Option<LocalRuntime>,
    is_paused: bool,
}

/// Its methods must be called outside every runtime.
#[derive(Default)]
pub struct Processes(Vec<Process>);

fn take_pending_tasks(host: HostId) -> Vec<BoxFuture<()>> {
    with_world(|world| std::mem::take(&mut world.hosts[host].pending_tasks))
}

impl Processes {
    pub fn add_host(&mut self, name: String, model: HostModel) -> HostId {
        self.0.push(Process::default());
        with_world(|world| world.add_host(name, model))
    }

    /// Powers `host` on and starts its process, unless that is running.
    pub fn spawn_task<T: 'static>(
        &mut self,
        host: HostId,
        task: impl Future<Output = T> + 'static,
    ) -> JoinHandle<T> {
        let runtime = self.0[host].runtime.get_or_insert_with(|| {
            let runtime = run_with_host_clock(host, || {
                Builder::new_current_thread()
                    .enable_all()
                    .build_local(Default::default())
            });
            runtime.expect("descriptors are available for a runtime")
        });
        with_world(|world| {
            world.hosts[host].is_powered_off = false;
            world.wake_host(host);
        });
        runtime.spawn_local(task)
    }

    /// Returns an error if a task has panicked.
    pub fn check_errors(&self) -> Result<()> {
        match with_world(|world| world.errors.first().cloned()) {
            Some(error) => bail!(error),
            None => Ok(()),
        }
    }

    pub fn wait_for_task<T>(&mut self, task: JoinHandle<T>) -> Result<T> {
        self.run_until(TASK_TIMEOUT, || task.is_finished());
        self.check_errors()?;
        let result = task.now_or_never();
        Ok(result.with_context(|| format!("a task exceeded {TASK_TIMEOUT:?}"))??)
    }

    pub fn run_task<T: 'static>(
        &mut self,
        host: HostId,
        task: impl Future<Output = Result<T>> + 'static,
    ) -> Result<T> {
        let task = self.spawn_task(host, task);
        self.wait_for_task(task)?
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.run_until(duration, || false);
    }

    /// As SIGKILL: peers see their connections end.
    pub fn kill_process(&mut self, host: HostId) {
        with_world(|world| (world.current_host, world.hosts[host].is_crashing) = (host, true));
        let drop_process = || self.0[host] = Process::default();
        run_as_writer(Writer::KilledProcess, || {
            run_with_host_clock(host, drop_process)
        });
        drop(take_pending_tasks(host));
        with_world(|world| world.hosts[host].is_crashing = false);
    }

    /// Peers see silence, and a reset once the host runs again. Unsynced writes may be lost.
    pub fn power_off_host(&mut self, host: HostId) {
        with_world(|world| {
            world.hosts[host].is_powered_off = true;
            world.lose_connections(host);
        });
        self.kill_process(host);
        let result = with_world(|world| world.hosts[host].page_cache.lose_power(&mut world.random));
        result.expect("a file that was written can be rewritten");
    }

    /// As SIGSTOP and SIGCONT: the host still accepts connections and buffers their input.
    pub fn set_paused(&mut self, host: HostId, is_paused: bool) {
        self.0[host].is_paused = is_paused;
        with_world(|world| world.wake_host(host));
    }

    /// Handles events until `is_done` returns true or `timeout` has passed.
    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn() -> bool) {
        let deadline = get_elapsed_time() + timeout;
        while !is_done() {
            let Some((time, event)) = with_world(|world| world.pop_event(deadline)) else {
                return set_elapsed_time(deadline);
            };
            set_elapsed_time(time);
            if let Some(host) = with_world(|world| world.handle_event(event)) {
                self.run_process(host);
            }
        }
    }

    fn run_process(&mut self, host: HostId) {
        let Process {
            runtime: Some(runtime),
            is_paused: false,
        } = &self.0[host]
        else {
            return;
        };
        with_world(|world| {
            world.current_host = host;
            world.charge_cpu(0);
        });
        for task in take_pending_tasks(host) {
            runtime.spawn_local(task);
        }
        let run_tasks = || run_with_host_clock(host, || run_until_idle(runtime));
        if let Some(timeout) = run_as_writer(Writer::Process(host), run_tasks) {
            with_world(|world| {
                let timeout = world.hosts[host].clock.convert_to_true_duration(timeout);
                let time = (get_elapsed_time() + timeout).max(world.hosts[host].cpu_idle_time);
                world.schedule_wakeup(host, time);
            });
        }
    }
}
