//! Loads renewed certificates into a running process, and warns before they expire.

use crate::process::install_handler;
use crate::{MetricsRegistry, ProblemKind, Readiness, ServiceError};
use coravel_pki::Credentials;
use coravel_transport::Endpoint;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::signal::unix::{Signal, SignalKind};
use tokio::time::{Instant, MissedTickBehavior, interval, interval_at};

const RELOAD_INTERVAL: Duration = Duration::from_secs(60);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const SECONDS_PER_DAY: u64 = 24 * 3600;
const WARNING_THRESHOLD_DAYS: u64 = 30;

/// Returns the reason why no peer accepts `endpoint`, if its certificate has expired.
pub fn describe_expiry(endpoint: &Endpoint) -> Option<String> {
    let is_expired = endpoint.get_credentials().get_expiry() < SystemTime::now();
    is_expired.then(|| format!("the certificate of {} has expired", endpoint.get_identity()))
}

pub fn register_certificate_expiry(
    metrics: &MetricsRegistry,
    get_expiry: impl Fn() -> SystemTime + Send + Sync + 'static,
) {
    metrics.register_gauge_function(
        "certificate_expiry_timestamp_seconds",
        "Unix time at which the certificate chain in use expires",
        move || {
            let since_epoch = get_expiry().duration_since(UNIX_EPOCH);
            since_epoch.unwrap_or_default().as_secs_f64()
        },
    );
}

pub struct CredentialsReloader {
    endpoint: Endpoint,
    directory: PathBuf,
    hangup: Signal,
}

impl CredentialsReloader {
    /// Returns the `hangup` of `new`. Until this call, SIGHUP ends the process.
    pub fn install_signal_handler() -> Result<Signal, ServiceError> {
        install_handler(SignalKind::hangup())
    }

    /// Registers the expiry metric.
    pub fn new(
        endpoint: Endpoint,
        directory: PathBuf,
        metrics: &MetricsRegistry,
        hangup: Signal,
    ) -> Self {
        let gauge_endpoint = endpoint.clone();
        register_certificate_expiry(metrics, move || {
            gauge_endpoint.get_credentials().get_expiry()
        });
        Self {
            endpoint,
            directory,
            hangup,
        }
    }

    /// Reloads on SIGHUP and every `RELOAD_INTERVAL`, until the future is dropped. Credentials
    /// that fail to load leave the current ones in use.
    pub async fn watch_credentials(mut self, readiness: Readiness) {
        let mut reloads = interval_at(Instant::now() + RELOAD_INTERVAL, RELOAD_INTERVAL);
        reloads.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut warnings = interval(WARNING_INTERVAL);
        let mut expiry_checks = interval(EXPIRY_CHECK_INTERVAL);
        loop {
            tokio::select! {
                _ = expiry_checks.tick() => {
                    let problem = describe_expiry(&self.endpoint);
                    readiness.set_problem(ProblemKind::Certificate, problem);
                    continue;
                }
                _ = self.hangup.recv() => {}
                _ = reloads.tick() => {}
                _ = warnings.tick() => {
                    self.warn_about_expiry();
                    continue;
                }
            }
            if let Err(error) = self.reload_credentials() {
                tracing::error!(%error, "keeping the current credentials");
            }
        }
    }

    fn reload_credentials(&self) -> Result<(), ServiceError> {
        let current = self.endpoint.get_credentials();
        let loaded = Credentials::load(&self.directory)?;
        if loaded.get_chain() == current.get_chain() {
            return Ok(());
        }
        self.endpoint.replace_credentials(loaded)?;
        tracing::info!("loaded renewed credentials");
        Ok(())
    }

    fn warn_about_expiry(&self) {
        let expiry = self.endpoint.get_credentials().get_expiry();
        let remaining = expiry.duration_since(SystemTime::now()).unwrap_or_default();
        let remaining_days = remaining.as_secs() / SECONDS_PER_DAY;
        if remaining_days < WARNING_THRESHOLD_DAYS {
            let directory = &self.directory;
            tracing::warn!(remaining_days, ?directory, "the certificate needs renewal");
        }
    }
}
