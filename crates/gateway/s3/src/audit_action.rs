//! Audit records of actions that are not S3 requests: commands and background work.

use crate::audit::{AuditLog, AuditRecord, AuditWriterHandle, ResponseFailure};
use crate::{GatewayConfig, GatewayError};
use std::fmt::Display;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Instant;
use time::OffsetDateTime;

const SUCCESS_STATUS: u16 = 200;
const FAILURE_STATUS: u16 = 500;

/// What an action does, and to which keys.
#[derive(Clone, Debug, Default)]
pub struct AuditedAction {
    pub operation: &'static str,
    pub bucket: String,
    pub prefix: Option<String>,
    /// Each with the version that the action concerns, if it names one.
    pub keys: Vec<(String, Option<String>)>,
    /// The user who ran the command. `None` for the gateway's own work.
    pub user_id: Option<u32>,
}

impl AuditedAction {
    fn fill_record(&self, record: &mut AuditRecord) {
        record.operation = Some(self.operation.into());
        record.is_authenticated = true;
        record.user_id = self.user_id;
        record.bucket = Some(self.bucket.clone());
        record.prefix.clone_from(&self.prefix);
        record.set_keys(self.keys.iter().cloned());
    }
}

impl AuditLog {
    /// Runs `run` once a record of `action` without a status is durable, so a crash hides no effect.
    /// A second record with the same ID then has the result, and the keys that `run` has left.
    pub async fn run_action<T, E: Display, F: Future<Output = (AuditedAction, Result<T, E>)>>(
        &self,
        action: AuditedAction,
        run: impl FnOnce(AuditedAction) -> F,
    ) -> Result<Result<T, E>, GatewayError> {
        let started_at = Instant::now();
        let method = action.user_id.map_or("GATEWAY", |_| "COMMAND");
        let mut record = AuditRecord::new(OffsetDateTime::now_utc(), None, method.into());
        action.fill_record(&mut record);
        let permits = self.reserve_record().zip(self.reserve_record());
        let (first_permit, last_permit) = permits.ok_or(GatewayError::AuditUnavailable)?;
        let failure = ResponseFailure {
            status: Some(503),
            error: "ServiceUnavailable",
            sent_bytes: 0,
        };
        if !first_permit.confirm_record(record.clone(), failure).await {
            return Err(GatewayError::AuditUnavailable);
        }
        let (action, result) = run(action).await;
        action.fill_record(&mut record);
        record.error = result.as_ref().err().map(E::to_string);
        record.status = Some(result.as_ref().map_or(FAILURE_STATUS, |_| SUCCESS_STATUS));
        record.duration_us = started_at.elapsed().as_micros() as u64;
        last_permit.write_record(record);
        Ok(result)
    }
}

/// A gateway's audit log, opened by a command that runs beside the gateway.
pub struct CommandAudit {
    log: AuditLog,
    writer: AuditWriterHandle,
    user_id: u32,
}

impl CommandAudit {
    pub fn open(config: &GatewayConfig) -> Result<Self, GatewayError> {
        let path = &config.audit_log_file;
        let user_id = rustix::process::geteuid().as_raw();
        let convert_error = |cause| GatewayError::AuditOpen {
            path: path.clone(),
            cause,
        };
        // The gateway could not open a log that belongs to root.
        let directory = (user_id == 0)
            .then(|| fs::metadata(config.get_data_directory()).or_else(|_| fs::metadata(path)));
        let directory = directory.transpose().map_err(convert_error)?;
        let (log, writer) = AuditLog::open(path, directory.map(|directory| directory.uid()))?;
        Ok(Self {
            log,
            writer,
            user_id,
        })
    }

    /// As `AuditLog::run_action`, with the user of this process.
    pub async fn run_action<T, E: Display, F: Future<Output = (AuditedAction, Result<T, E>)>>(
        &self,
        mut action: AuditedAction,
        run: impl FnOnce(AuditedAction) -> F,
    ) -> Result<Result<T, E>, GatewayError> {
        action.user_id = Some(self.user_id);
        self.log.run_action(action, run).await
    }

    /// Waits until every record is durable.
    pub async fn close_log(self) -> Result<(), GatewayError> {
        drop(self.log);
        self.writer.wait_until_flushed().await
    }
}
