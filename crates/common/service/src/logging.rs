//! Logging to standard error.

use crate::ServiceError;
use serde::{Deserialize, Serialize};
use std::io::{self, IsTerminal};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// A `tracing_subscriber::EnvFilter` directive list, such as `info,coravel_chain=debug`.
    pub level: String,
    pub format: LogFormat,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            level: "info,openraft=warn".to_owned(),
            format: LogFormat::Text,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    Json,
}

/// Installs the global subscriber. Call it once per process.
pub fn initialize_logging(config: &LogConfig) -> Result<(), ServiceError> {
    let filter = build_filter(&config.level).map_err(|reason| ServiceError::InvalidLogLevel {
        level: config.level.clone(),
        reason,
    })?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        // The report of a failed write would panic when the log's disk is full.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    match config.format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().init(),
    }
    Ok(())
}

fn build_filter(directives: &str) -> Result<EnvFilter, String> {
    // `EnvFilter` reads a misspelled level as a target, which turns every other log off.
    for level in directives.split(',').filter_map(|it| it.rsplit('=').next()) {
        if level.is_empty() || level.parse::<LevelFilter>().is_err() {
            return Err(format!(
                "expected off, error, warn, info, debug or trace, got {level:?}"
            ));
        }
    }
    // s3s logs object keys at error level, and signatures at debug level.
    EnvFilter::try_new(format!("{directives},s3s=off")).map_err(|error| error.to_string())
}

#[test]
fn misspelled_level_is_refused() {
    assert!(build_filter("info,coravel_chain=debug").is_ok());
    for directives in ["inof", "info,coravel_chain=", "coravel_chain=verbose", ""] {
        assert!(build_filter(directives).is_err(), "{directives}");
    }
}
