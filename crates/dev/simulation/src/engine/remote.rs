//! Calls from one simulated process into another, which take no time and cross no link.

use super::overrides::run_with_clock;
use super::world::{HostId, with_world};
use tokio::sync::oneshot;

/// Must follow every use of a channel whose other end is in the process of `host`.
pub fn wake_process(host: HostId) {
    with_world(|world| world.wake_host(host));
}

/// Runs `action` as if it read the clocks of `host`. An `Instant` is valid only on its own host.
pub fn run_with_host_clock<T>(host: HostId, action: impl FnOnce() -> T) -> T {
    run_with_clock(with_world(|world| world.hosts[host].clock), action)
}

struct WakeOnDrop(HostId);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        wake_process(self.0);
    }
}

/// Starts `task` in the process of `host`. The receiver fails if that process ends before
/// `task` does.
pub fn spawn_remote_task<T: Send + 'static>(
    host: HostId,
    task: impl Future<Output = T> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    let caller = WakeOnDrop(with_world(|world| world.current_host));
    let task = Box::pin(async move {
        let _caller = caller;
        _ = sender.send(task.await);
    });
    with_world(|world| world.hosts[host].pending_tasks.push(task));
    wake_process(host);
    receiver
}
