//! Metrics, health endpoints, logging, signals and certificate renewal for every Coravel role.

mod automatic_renewal;
mod context;
mod error;
mod logging;
mod metrics;
mod monitoring;
mod panics;
mod process;
mod process_record;
mod readiness;
mod renewal;

pub use automatic_renewal::renew_automatically;
pub use context::ServiceContext;
pub use error::ServiceError;
pub use logging::{LogConfig, LogFormat, flush_log, initialize_logging};
pub use metrics::MetricsRegistry;
pub use monitoring::serve_monitoring;
pub use panics::{install_panic_hook, isolate_panics};
pub use process::{TerminationSignals, disable_core_dumps, raise_open_file_limit};
pub use process_record::ProcessRecorder;
pub use readiness::{ProblemKind, Readiness};
pub use renewal::{CredentialsReloader, describe_expiry, register_certificate_expiry};
pub use tokio_util::sync::CancellationToken;
