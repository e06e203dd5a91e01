//! Logging to standard error.

mod queue;
mod rate_limit;

use crate::ServiceError;
use queue::LogQueue;
use rate_limit::RateLimit;
use serde::{Deserialize, Serialize};
use std::io::{self, IsTerminal};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// The target of the events that count omitted lines. The rate limit does not apply to it.
const REPORT_TARGET: &str = module_path!();
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static LOG: OnceLock<Log> = OnceLock::new();

#[derive(Clone)]
struct Log {
    queue: Arc<LogQueue>,
    rate_limit: RateLimit,
}

impl Log {
    fn report_omitted_lines(&self) {
        for (statement, suppressed_count) in self.rate_limit.take_suppressed_counts() {
            tracing::warn!(
                statement,
                suppressed_count,
                "a log statement exceeded its rate limit"
            );
        }
        let dropped_count = self.queue.take_dropped_count();
        if dropped_count > 0 {
            tracing::warn!(
                dropped_count,
                "standard error was too slow, so log lines were dropped"
            );
        }
    }
}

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

/// Installs the global subscriber, and starts the thread that writes its lines. Call it once per process.
pub fn initialize_logging(config: &LogConfig) -> Result<(), ServiceError> {
    let filter = build_filter(&config.level).map_err(|reason| ServiceError::InvalidLogLevel {
        level: config.level.clone(),
        reason,
    })?;
    let (queue, receiver) = LogQueue::new();
    let log = Log {
        queue: Arc::new(queue),
        rate_limit: RateLimit::default(),
    };
    let thread_log = log.clone();
    let write_lines = move || loop {
        receiver.write_lines(&mut io::stderr(), Instant::now() + REPORT_INTERVAL);
        thread_log.report_omitted_lines();
    };
    let thread = std::thread::Builder::new().name("log".to_owned());
    thread
        .spawn::<_, ()>(write_lines)
        .map_err(ServiceError::LogThread)?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(log.queue.clone())
        .with_ansi(io::stderr().is_terminal());
    match config.format {
        LogFormat::Text => builder.finish().with(log.rate_limit.clone()).init(),
        LogFormat::Json => builder.json().finish().with(log.rate_limit.clone()).init(),
    }
    LOG.get_or_init(|| log);
    Ok(())
}

/// Waits until every line is written, or for `FLUSH_TIMEOUT`. Call it before the process exits.
pub fn flush_log() {
    if let Some(log) = LOG.get() {
        log.report_omitted_lines();
        log.queue.flush_lines(FLUSH_TIMEOUT);
    }
}

/// Queues a text whatever the filter and the rate limit. Returns false if there is no log.
pub(crate) fn push_unfiltered_text(format_text: impl FnOnce() -> String) -> bool {
    LOG.get()
        .inspect(|log| log.queue.push_line(format_text().into_bytes()))
        .is_some()
}

fn build_filter(directives: &str) -> Result<EnvFilter, String> {
    // `EnvFilter` reads a misspelled level as a target, which turns every other log off.
    for level in directives
        .split(',')
        .filter_map(|directive| directive.rsplit('=').next())
    {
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
