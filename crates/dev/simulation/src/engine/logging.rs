//! Log lines with the simulated time and host, and the record of panics.

use super::overrides::{get_elapsed_time, is_simulation_thread};
use super::world::try_with_world;
use std::fmt;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

struct TimeAndHost;

impl FormatTime for TimeAndHost {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        writer.write_str(&describe_position())
    }
}

fn describe_position() -> String {
    if !is_simulation_thread() {
        return "another thread".to_owned();
    }
    let name = try_with_world(|world| {
        Some(
            world
                .hosts
                .get(world.current_host)
                .filter(|_| tokio::runtime::Handle::try_current().is_ok())?
                .name
                .clone(),
        )
    });
    let seconds = get_elapsed_time().as_secs_f64();
    format!("{seconds:10.6} {:9}", name.flatten().unwrap_or_default())
}

/// `RUST_LOG` selects the lines, which go to stderr. By default only this crate's errors do.
pub fn initialize_logging() {
    let filter = std::env::var("RUST_LOG").unwrap_or_else(|_| "coravel_simulation=error".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(TimeAndHost)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let print_panic = std::panic::take_hook();
    // A runtime catches the panics of its tasks, which must fail the run nevertheless.
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        let error = format!("{}: {panic}", describe_position());
        try_with_world(|world| world.errors.push(error));
    }));
}
