//! The life cycle that the three server roles share.

use anyhow::{Context, Result, bail};
use coravel_admin::{ConfigFile, Role};
use coravel_runtime::{Executors, Priority};
use coravel_service::{CredentialsReloader, ProcessRecorder, ServiceContext, TerminationSignals};
use coravel_service::{MetricsRegistry, Readiness};
use coravel_service::{initialize_logging, renew_automatically, serve_monitoring};
use serde::de::DeserializeOwned;
use std::error::Error;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;
use tokio::net::TcpListener;

/// Longer than any role's own limit on draining its requests.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(80);

/// Runs `run_role` until it fails, or until it has shut down after SIGTERM or SIGINT.
pub async fn run_server<C, F, E>(
    config_path: &Path,
    role: Role,
    run_role: impl FnOnce(ServiceContext, C) -> F,
) -> Result<()>
where
    C: DeserializeOwned,
    F: Future<Output = Result<(), E>> + Send + 'static,
    E: Error + Send + Sync + 'static,
{
    let mut signals = TerminationSignals::install()?;
    let hangup = CredentialsReloader::install_signal_handler()?;
    let (service, config) = ConfigFile::read(config_path)?.parse_process::<C>(role)?;
    let describe_file = || config_path.display().to_string();
    initialize_logging(&service.log).with_context(describe_file)?;
    let executors = Executors::new(
        service.runtime.foreground_thread_count.get(),
        service.runtime.background_thread_count.get(),
    );
    let executors = executors.context("cannot start threads")?;
    let context = service
        .create_context(role, executors.clone())
        .with_context(|| {
            format!(
                "{}: credentials_dir = {:?}",
                describe_file(),
                service.credentials_dir
            )
        })?;

    let (metrics, readiness) = (context.metrics.clone(), context.readiness.clone());
    let endpoint = context.endpoint.clone();
    let directory = service.credentials_dir.clone();
    tokio::spawn(renew_automatically(
        endpoint.clone(),
        directory,
        readiness.clone(),
    ));
    let reloader = CredentialsReloader::new(endpoint, service.credentials_dir, &metrics, hangup);
    tokio::spawn(reloader.watch_credentials(readiness.clone()));
    start_monitoring(config_path, service.metrics_address, &metrics, &readiness).await?;

    let (identity, shutdown) = (context.endpoint.get_identity(), context.shutdown.clone());
    tracing::info!(%identity, version = env!("CARGO_PKG_VERSION"), "starting");
    let recorder = ProcessRecorder::new(&context);
    let mut task = executors.spawn(Priority::Foreground, run_role(context, config));
    tokio::select! {
            result = &mut task => return result?.with_context(describe_file),
            error = recorder.maintain_record() => {
     return Err(error).context("this process cannot serve the cluster");
    }
            () = signals.wait_for_signal() => tracing::info!("shutting down"),
        }
    readiness.set_ready(false);
    shutdown.cancel();
    tokio::select! {
        result = task => Ok(result??),
        () = signals.wait_for_signal() => bail!("a second signal interrupted the shutdown"),
        () = tokio::time::sleep(SHUTDOWN_TIMEOUT) => {
            bail!("the shutdown did not finish within {SHUTDOWN_TIMEOUT:?}")
        }
    }
}

/// Serves metrics and health checks at `address`, if the file at `config_path` has one.
pub async fn start_monitoring(
    config_path: &Path,
    address: Option<SocketAddr>,
    metrics: &MetricsRegistry,
    readiness: &Readiness,
) -> Result<()> {
    if let Some(address) = address {
        let listener = TcpListener::bind(address).await.with_context(|| {
            format!("{}: metrics_address = \"{address}\"", config_path.display())
        })?;
        tokio::spawn(serve_monitoring(
            listener,
            metrics.clone(),
            readiness.clone(),
        ));
    }
    Ok(())
}

/// Runs `task`, or drops it on SIGTERM or SIGINT so that its destructors clean up.
pub async fn run_until_interrupted<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let mut signals = TerminationSignals::install()?;
    tokio::select! {
        result = task => result,
        () = signals.wait_for_signal() => bail!("interrupted by a signal"),
    }
}
