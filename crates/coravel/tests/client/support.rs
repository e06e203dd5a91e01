//! A cluster, and a client with small stripes and segments.

use bytes::Bytes;
use coravel_admin::{ConfigFile, Role};
use coravel_client::{
    Client, ClientConfig, ClientError, ObjectName, ObjectWriter, Precondition, Refusal, Result,
};
use coravel_devcluster::{ClusterOptions, DevCluster};
use coravel_runtime::Executors;
use coravel_s3::GatewayConfig;
use coravel_service::ServiceContext;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

pub const BINARY: &str = env!("CARGO_BIN_EXE_coravel");
pub const BUCKET: &str = "scans";
pub const STRIPE_SIZE: usize = 64 << 10;
pub const SEGMENT_SIZE: usize = 16 * STRIPE_SIZE;
pub const CONDITION_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub cluster: DevCluster,
    pub client: Client,
    pub context: ServiceContext,
    pub gateway: GatewayConfig,
}

pub fn build_name(key: &str) -> ObjectName {
    ObjectName {
        bucket: BUCKET.into(),
        key: key.into(),
    }
}

pub fn generate_content(size: usize, seed: u64) -> Bytes {
    let mut content = vec![0; size];
    StdRng::seed_from_u64(seed).fill_bytes(&mut content);
    content.into()
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(CONDITION_TIMEOUT, polling).await;
    result.unwrap_or_else(|_| panic!("timeout waiting for {description}"));
}

pub async fn commit_object(writer: ObjectWriter) -> Result<()> {
    writer
        .commit(&Default::default(), &Vec::new(), Precondition::None)
        .await
        .map(drop)
}

pub async fn assert_absent(fixture: &Fixture, key: &str) {
    let result = fixture.client.lookup_object(&build_name(key)).await;
    assert!(
        matches!(result, Err(ClientError::Refused(Refusal::NoSuchKey))),
        "{result:?}"
    );
}

impl Fixture {
    pub async fn start(nodes_per_operator: u16, configure: impl FnOnce(&mut ClientConfig)) -> Self {
        let mut options = ClusterOptions::new(BINARY);
        options.nodes_per_operator = NonZeroU16::new(nodes_per_operator);
        Self::start_with_options(&options, configure).await
    }

    pub async fn start_with_options(
        options: &ClusterOptions,
        configure: impl FnOnce(&mut ClientConfig),
    ) -> Self {
        let cluster = DevCluster::start_temporary(&std::env::temp_dir(), options)
            .await
            .unwrap();
        let config_file = &cluster
            .get_description()
            .get_process("gateway0")
            .unwrap()
            .config_file;
        let (service, mut gateway): (_, GatewayConfig) = ConfigFile::read(config_file)
            .unwrap()
            .parse_process(Role::Gateway)
            .unwrap();
        (gateway.client.stripe_data_size, gateway.client.segment_size) =
            (STRIPE_SIZE, SEGMENT_SIZE);
        configure(&mut gateway.client);
        let context = service
            .create_context(Role::Gateway, Executors::from_current_runtime())
            .unwrap();
        let client = coravel_s3::start_client(&context, &gateway).await.unwrap();
        client.create_bucket(BUCKET).await.unwrap();
        Self {
            cluster,
            client,
            context,
            gateway,
        }
    }

    pub fn list_nodes(&self, operator_indexes: &[usize]) -> Vec<String> {
        let list_names = |index| self.cluster.list_node_names(&format!("op{index}")).unwrap();
        operator_indexes.iter().flat_map(list_names).collect()
    }

    /// Writes `content` in chunks that are not aligned to stripes, and does not commit.
    pub async fn start_object(&self, key: &str, content: &Bytes) -> Result<ObjectWriter> {
        let size = content.len() as u64;
        let mut writer = self
            .client
            .start_put(&build_name(key), size, &Default::default())
            .await?;
        for chunk in content.chunks(100_003) {
            writer.write_chunk(content.slice_ref(chunk)).await?;
        }
        Ok(writer)
    }

    pub async fn put_object(&self, key: &str, content: &Bytes) -> Result<()> {
        commit_object(self.start_object(key, content).await?).await
    }

    pub async fn read_range(&self, key: &str, range: Range<usize>) -> Result<Vec<u8>> {
        let object = self.client.lookup_object(&build_name(key)).await?;
        let mut reader = self
            .client
            .read_object(&object, range.start as u64..range.end as u64)?;
        let mut content = Vec::new();
        while let Some(chunk) = reader.read_chunk().await? {
            content.extend_from_slice(&chunk);
        }
        Ok(content)
    }

    pub async fn assert_content(&self, key: &str, expected: &[u8]) {
        let actual = self.read_range(key, 0..expected.len()).await.unwrap();
        assert!(actual == expected, "the content of {key} differs");
    }

    pub async fn wait_until_intact(&self, key: &str) {
        let is_intact = async || {
            self.client
                .verify_object(&build_name(key))
                .await
                .unwrap()
                .is_intact()
        };
        wait_until("six projections that equal a fresh encode", is_intact).await;
    }

    pub fn get_counter(&self, name: &str) -> u64 {
        let (text, prefix) = (
            self.context.metrics.encode_text(),
            format!("coravel_client_{name}_total "),
        );
        text.lines()
            .find_map(|line| line.strip_prefix(&prefix))
            .unwrap()
            .parse()
            .unwrap()
    }
}
