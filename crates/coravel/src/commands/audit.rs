//! `coravel audit`.

use super::object::parse_object_url;
use crate::terminal::{print_diagnostic, print_line};
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use coravel_client::ObjectName;
use coravel_s3::{AuditFilter, AuditQuery, ObjectSelector};
use std::fs::File;
use std::io::{self, BufReader};
use std::path::PathBuf;
use std::time::SystemTime;

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Print the matching records of audit logs as lines of JSON, oldest first
    Query(QueryArguments),
}

#[derive(Args)]
pub struct QueryArguments {
    /// Only requests that name this object, also as the source of a copy
    #[arg(long, value_name = "s3://BUCKET/KEY", value_parser = parse_object_url)]
    object: Option<ObjectName>,
    /// Like --object, for every key with this prefix
    #[arg(long, value_name = "s3://BUCKET/PREFIX", value_parser = parse_prefix_url, conflicts_with = "object")]
    prefix: Option<ObjectName>,
    /// Only requests that may have disclosed an object's content or metadata
    #[arg(long)]
    reads: bool,
    /// Only requests that claim this access key, which may be revoked
    #[arg(long, value_name = "ID")]
    access_key: Option<String>,
    /// Only requests from this time on, such as 2030-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    since: Option<SystemTime>,
    /// Only requests before this time
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    until: Option<SystemTime>,
    /// The current and rotated audit logs of every gateway, oldest first; '-' is the standard input
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

fn parse_prefix_url(url: &str) -> Result<ObjectName, &'static str> {
    let path = url.strip_prefix("s3://").unwrap_or_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let name = ObjectName {
        bucket: bucket.into(),
        key: prefix.into(),
    };
    (!bucket.is_empty())
        .then_some(name)
        .ok_or("expected s3://BUCKET/PREFIX")
}

impl AuditCommand {
    pub fn run_command(self) -> Result<()> {
        let Self::Query(arguments) = self;
        let is_prefix = arguments.prefix.is_some();
        let name = arguments.object.or(arguments.prefix);
        let mut query = AuditQuery::new(AuditFilter {
            object: name.map(|ObjectName { bucket, key }| ObjectSelector {
                bucket,
                key,
                is_prefix,
            }),
            access_key: arguments.access_key,
            since: arguments.since,
            until: arguments.until,
            is_limited_to_reads: arguments.reads,
        });
        let mut is_complete = true;
        for path in &arguments.files {
            let result = if path.as_os_str() == "-" {
                query.add_log(io::stdin().lock())
            } else {
                File::open(path).and_then(|file| query.add_log(BufReader::new(file)))
            };
            let line_numbers = result.with_context(|| format!("cannot read {}", path.display()))?;
            if let Some(first) = line_numbers.first() {
                is_complete = false;
                print_diagnostic(format_args!(
                    "{}: {} lines are not audit records, the first of them line {first}",
                    path.display(),
                    line_numbers.len()
                ));
            }
        }
        query.into_records().into_iter().try_for_each(print_line)?;
        ensure!(
            is_complete,
            "the result may be incomplete; pipe a compressed log through `zcat -f`"
        );
        Ok(())
    }
}
