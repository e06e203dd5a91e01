//! Keeps the catalog's record of this process current, and ends a process that is too old.

use crate::{ProblemKind, Readiness, ServiceContext};
use coravel_protocol::command::Command;
use coravel_protocol::process::{MAX_PROBLEM_COUNT, MAX_PROBLEM_SIZE, ProcessHealth};
use coravel_protocol::query::GetProcess;
use coravel_rpc::{CatalogClient, CatalogError};
use coravel_types::{SoftwareVersion, UnsupportedLevel};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep, timeout_at};

/// Bounds the time until the process notices a new level, a renewed certificate, or a restore that
/// lost its record.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(500);

pub struct ProcessRecorder {
    catalog: CatalogClient,
    readiness: Readiness,
    is_registered: bool,
}

#[derive(Debug, thiserror::Error)]
enum UpdateError {
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Unsupported(#[from] UnsupportedLevel),
}

impl ProcessRecorder {
    /// The process is not ready until the catalog has its release, so that a finalization which
    /// follows a restart sees it.
    pub fn new(context: &ServiceContext) -> Self {
        let readiness = context.readiness.clone();
        let description = "the catalog has not answered yet".to_owned();
        readiness.set_problem(ProblemKind::Registration, Some(description));
        let addresses = context.catalog_addresses.clone();
        Self {
            catalog: CatalogClient::new(context.endpoint.clone(), addresses),
            readiness,
            is_registered: false,
        }
    }

    /// Returns only if this process does not support the cluster's feature level.
    pub async fn maintain_record(mut self) -> UnsupportedLevel {
        loop {
            let mut problem_changes = self.readiness.subscribe_problems();
            let health = self.build_health();
            let delay = match self.update_record().await {
                Ok(()) => REFRESH_INTERVAL,
                Err(UpdateError::Unsupported(error)) => return error,
                Err(error) if self.is_registered => {
                    tracing::debug!(%error, "cannot update the process's record");
                    REFRESH_INTERVAL
                }
                Err(error) => {
                    let description = format!("cannot register its release: {error}");
                    self.readiness
                        .set_problem(ProblemKind::Registration, Some(description));
                    MIN_UPDATE_INTERVAL
                }
            };
            let deadline = Instant::now() + delay.mul_f32(rand::random_range(0.75..1.0));
            sleep(MIN_UPDATE_INTERVAL).await;
            while Instant::now() < deadline && self.build_health() == health {
                drop(timeout_at(deadline, problem_changes.changed()).await);
            }
        }
    }

    async fn update_record(&mut self) -> Result<(), UpdateError> {
        let software = SoftwareVersion::get_own();
        let response = self
            .catalog
            .run_query(GetProcess::FROM_THIS_RELEASE)
            .await?;
        software
            .feature_levels
            .check_level(response.feature_level)?;
        let record = response.record;
        if record
            .as_ref()
            .is_none_or(|record| record.software != software)
        {
            let command = Command::RegisterSoftware(software);
            self.catalog.run_command(command).await?;
        }
        self.is_registered = true;
        self.readiness.set_problem(ProblemKind::Registration, None);
        let health = self.build_health();
        if record.is_none_or(|record| record.health.as_ref() != Some(&health)) {
            let command = Command::ReportHealth(health);
            self.catalog.run_command(command).await?;
        }
        Ok(())
    }

    fn build_health(&self) -> ProcessHealth {
        let expiry = self.catalog.get_endpoint().get_credentials().get_expiry();
        let mut problems = self.readiness.list_problems();
        problems.truncate(MAX_PROBLEM_COUNT);
        for problem in &mut problems {
            problem.truncate(problem.floor_char_boundary(MAX_PROBLEM_SIZE));
        }
        ProcessHealth {
            certificate_expiry_unix_seconds: expiry
                .duration_since(UNIX_EPOCH)
                .map_or(0, |duration| duration.as_secs()),
            problems,
        }
    }
}
