//! Stores known objects in a test cluster, and checks their bodies and projections.

use crate::disk::StoredProjection;
use crate::{BUCKET, TestCluster, generate_content, retry_until_ok};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coravel_admin::{ConfigFile, Role};
use coravel_client::Client;
use coravel_protocol::command::ObjectName;
use coravel_runtime::Executors;
use coravel_s3::GatewayConfig;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

const CONCURRENCY: usize = 8;

/// Bodies by key.
pub type Objects = BTreeMap<String, Bytes>;

impl TestCluster {
    /// Stores one object of each size, under `prefix` and its index. Retries refused requests.
    pub async fn put_objects(
        &self,
        prefix: &str,
        sizes: impl IntoIterator<Item = usize>,
    ) -> Result<Objects> {
        let puts = sizes.into_iter().enumerate().map(async |(index, size)| {
            let key = format!("{prefix}{index}");
            let seed = BuildHasherDefault::<DefaultHasher>::default().hash_one((&key, size));
            let content = generate_content(seed, size);
            retry_until_ok(&format!("PUT {key}"), async || {
                Ok(self.s3[0].put_object(&key, content.clone()).await?)
            })
            .await?;
            Ok((key, content))
        });
        stream::iter(puts)
            .buffer_unordered(CONCURRENCY)
            .try_collect()
            .await
    }

    /// Reads each object once, without retries, and compares it with its expected body.
    pub async fn check_objects(&self, objects: &Objects) -> Result<()> {
        let reads = objects.iter().map(async |(key, expected)| {
            let body = self.s3[0]
                .get_object(key)
                .await
                .with_context(|| format!("GET {key}"))?;
            ensure!(body == expected, "GET {key} returned other bytes");
            Ok(())
        });
        stream::iter(reads)
            .buffer_unordered(CONCURRENCY)
            .try_collect()
            .await
    }

    /// Checks, as `object verify` does, that all six projections of each key equal a fresh encode.
    pub async fn verify_objects(&self, keys: impl IntoIterator<Item = &String>) -> Result<()> {
        let client = self.start_client().await?;
        let checks = keys.into_iter().map(async |key| {
            let report = client.verify_object(&build_object_name(key)).await;
            let report = report.with_context(|| format!("cannot verify {key}"))?;
            ensure!(report.is_intact(), "{report}");
            Ok(())
        });
        let result = stream::iter(checks)
            .buffer_unordered(CONCURRENCY)
            .try_collect()
            .await;
        client.shut_down().await;
        result
    }

    /// Returns the projections of the segments of `key` on `node`, which exist if it owns them.
    pub async fn find_projections(&self, node: &str, key: &str) -> Result<Vec<StoredProjection>> {
        let client = self.start_client().await?;
        let report = client.inspect_object(&build_object_name(key)).await;
        client.shut_down().await;
        let data_dir = &self.get_process(node)?.data_dir;
        let segments = report?.segments.into_iter();
        segments
            .map(|segment| Ok(StoredProjection::new(data_dir, segment.id.parse()?)))
            .collect()
    }

    /// Returns a client with the identity and keyring of `gateway0`.
    pub async fn start_client(&self) -> Result<Client> {
        let file = ConfigFile::read(&self.get_process("gateway0")?.config_file)?;
        let (service, mut config) = file.parse_process::<GatewayConfig>(Role::Gateway)?;
        config.client.audit.segment_count = 0;
        let context = service.create_context(Role::Gateway, Executors::from_current_runtime())?;
        let client = coravel_s3::start_client(&context, &config).await?;
        tokio::time::timeout(crate::WAIT_TIMEOUT, client.wait_until_ready())
            .await
            .context("the client did not become ready")?;
        Ok(client)
    }
}

fn build_object_name(key: &str) -> ObjectName {
    ObjectName {
        bucket: BUCKET.to_owned(),
        key: key.to_owned(),
    }
}
