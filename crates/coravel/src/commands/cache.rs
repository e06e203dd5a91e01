//! `coravel cache`.

use super::gateway::GatewayArguments;
use super::key_file::read_key_file;
use crate::terminal::{print_diagnostic, print_line};
use anyhow::{Context, Error, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use coravel_admin::{ConfigFile, Role};
use coravel_s3::{GatewayConfig, KeySelection, PrefetchCall, PrefetchReply, PrefetchRequest};
use std::path::PathBuf;

#[derive(Subcommand)]
pub enum CacheCommand {
    /// Make the running gateway read objects into its cache
    Prefetch(PrefetchArguments),
}

#[derive(Args)]
pub struct PrefetchArguments {
    /// The objects whose keys start with PREFIX
    #[arg(value_name = "s3://BUCKET[/PREFIX]", value_parser = parse_prefix_url)]
    location: (String, String),
    /// Only the keys in this file, one per line, each appended to PREFIX
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    #[command(flatten)]
    gateway: GatewayArguments,
}

pub(super) fn parse_prefix_url(url: &str) -> Result<(String, String), &'static str> {
    url.strip_prefix("s3://")
        .map(|path| path.split_once('/').unwrap_or((path, "")))
        .filter(|(bucket, _)| !bucket.is_empty())
        .map(|(bucket, prefix)| (bucket.into(), prefix.into()))
        .ok_or("expected s3://BUCKET or s3://BUCKET/PREFIX")
}

impl CacheCommand {
    pub async fn run_command(self) -> Result<()> {
        let Self::Prefetch(PrefetchArguments {
            location: (bucket, prefix),
            keys,
            gateway,
        }) = self;
        let (_, config): (_, GatewayConfig) =
            ConfigFile::read(&gateway.config)?.parse_process(Role::Gateway)?;
        ensure!(
            config.cache.is_enabled(),
            "{} sets neither gateway.cache.memory_bytes nor gateway.cache.disk_bytes",
            gateway.config.display()
        );
        let selection = match keys {
            Some(path) => KeySelection::Keys(read_key_file(&path, &prefix)?),
            None => KeySelection::Prefix(prefix),
        };
        let call = PrefetchCall::start(&config, &PrefetchRequest { bucket, selection }).await;
        let mut call = call.context(
            "cannot connect to cache.socket in the gateway's data directory: the gateway must run \
             with this cache configuration, and this command as its user",
        )?;
        let (mut object_count, mut total_size, mut failure_count) = (0_u64, 0, 0_u64);
        let mut evicted_count = 0;
        let capacity = loop {
            match call.receive_reply().await? {
                PrefetchReply::Object {
                    result: Ok(size), ..
                } => (object_count, total_size) = (object_count + 1, total_size + size),
                PrefetchReply::Object {
                    key,
                    result: Err(reason),
                } => {
                    failure_count += 1;
                    print_diagnostic(format_args!("cannot read {key:?}: {reason}"));
                }
                PrefetchReply::Evicted { segment_count } => evicted_count = segment_count,
                PrefetchReply::End(result) => break result.map_err(Error::msg)?,
            }
        };
        let (total_size, capacity) = (ByteSize(total_size), ByteSize(capacity));
        print_line(format_args!("objects read: {object_count} ({total_size})"))?;
        ensure!(failure_count == 0, "objects not read: {failure_count}");
        ensure!(object_count > 0, "no object matches");
        ensure!(
            total_size < capacity,
            "the objects exceed the cache's {capacity}, so the first ones have been evicted"
        );
        ensure!(
            evicted_count == 0,
            "{evicted_count} segments have been evicted: the cache's {capacity} must also hold \
             their padding and the objects of other reads"
        );
        Ok(())
    }
}
