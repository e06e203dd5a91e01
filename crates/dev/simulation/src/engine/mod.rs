//! Hosts, links and clocks on a single thread. Nothing here knows the product's roles.

mod clock;
mod files;
mod link;
mod logging;
mod network;
mod overrides;
mod processes;
mod remote;
mod socket;
mod world;

pub use clock::HostClock;
pub use overrides::{get_elapsed_time, get_true_unix_ms, run_with_clock};
pub use processes::Processes;
pub use remote::{run_with_host_clock, spawn_remote_task, wake_process};
pub use socket::get_address;
pub use world::{HostId, HostModel, with_world};

/// Takes over the calling thread's clock, randomness and sockets. Must be called once per OS
/// process, before the thread has used any of them.
pub fn start_engine(seed: u64) -> Processes {
    overrides::enable_overrides(seed);
    coravel_runtime::simulator::install_simulator(&socket::WorldSimulator);
    world::initialize_world(seed);
    logging::initialize_logging();
    Processes::default()
}
