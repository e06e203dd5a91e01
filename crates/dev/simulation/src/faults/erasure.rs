//! Erases keys during the faults, and searches the disk of each node that confirms.

use super::Run;
use super::gateway::build_attributes;
use crate::cluster::{format_operator_name, has_projection_bytes};
use anyhow::{Result, ensure};
use coravel_client::{Client, ErasureSelection, KeyFilter, ObjectName, Outstanding, Precondition};
use coravel_disk::SimulatedDisk;
use coravel_history::generate_content;
use coravel_types::SegmentId;
use md5::{Digest, Md5};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::sleep;

const ERASED_BUCKET: &str = "erased";
const OBJECT_SIZE: usize = 20_000;
/// Below the delay of a node's own overwriting, which would hide a premature confirmation.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_POLL_COUNT: usize = 15;

#[derive(Default)]
pub struct ErasureRecord {
    key_count: u64,
    checked_disk_count: usize,
    violations: Vec<String>,
}

struct ErasureWorkload {
    client: Client,
    /// By the node's name in a receipt. A disk that a fault has replaced is empty.
    disks: BTreeMap<String, SimulatedDisk>,
    record: Rc<RefCell<ErasureRecord>>,
}

impl ErasureWorkload {
    /// Writes two versions and deletes them. Returns their segments, from lookups and not from the removals.
    async fn write_and_delete(&self, name: &ObjectName) -> Result<Vec<SegmentId>> {
        let (client, mut segments) = (&self.client, Vec::new());
        for seed in 0..2 {
            let content = generate_content(seed, OBJECT_SIZE);
            let attributes = build_attributes(Md5::digest(&content), None);
            let mut writer = client
                .start_put(name, OBJECT_SIZE as u64, &Default::default())
                .await?;
            writer.write_chunk(content).await?;
            writer
                .commit(&attributes, &Vec::new(), Precondition::None)
                .await?;
            let object = client.lookup_object(name).await?;
            segments.extend(
                object
                    .get_segments()
                    .iter()
                    .map(|segment| segment.descriptor.id),
            );
        }
        client
            .delete_objects(ERASED_BUCKET, vec![name.key.clone()], Precondition::None)
            .await?;
        Ok(segments)
    }

    async fn erase_next_key(&self) -> Result<()> {
        self.record.borrow_mut().key_count += 1;
        let name = ObjectName {
            bucket: ERASED_BUCKET.into(),
            key: self.record.borrow().key_count.to_string(),
        };
        let segments = self.write_and_delete(&name).await?;
        let selection = ErasureSelection {
            bucket: name.bucket,
            filter: KeyFilter::Keys([name.key].into()),
        };
        for _ in 0..MAX_POLL_COUNT {
            let inventory = self.client.list_inventory(&selection).await?;
            let receipt = self
                .client
                .collect_erasure_receipt(&selection, &inventory)
                .await?;
            if receipt
                .outstanding
                .iter()
                .all(|item| matches!(item, Outstanding::UnconfirmedNode { .. }))
            {
                self.check_disks(&receipt.confirmed_nodes, &segments).await;
            }
            if receipt.outstanding.is_empty() {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Searches what each disk would hold after a power loss at this instant.
    async fn check_disks(&self, nodes: &[String], segments: &[SegmentId]) {
        let forks = nodes
            .iter()
            .filter_map(|node| Some((node, self.disks.get(node)?.fork_disk(0))));
        for (node, disk) in Vec::from_iter(forks) {
            disk.clear_faults();
            disk.set_timing(None);
            disk.lose_power();
            let result = has_projection_bytes(disk.open_disk(), segments).await;
            let mut record = self.record.borrow_mut();
            record.checked_disk_count += 1;
            if !matches!(result, Ok(false)) {
                record.violations.push(format!(
                    "node {node} has confirmed the erasure of {segments:?}; search: {result:?}"
                ));
            }
        }
    }
}

impl Run {
    pub(super) fn enable_erasures(&mut self) -> Result<()> {
        self.erasure_record = Some(Rc::default());
        let create_bucket = async |client: Client| Ok(client.create_bucket(ERASED_BUCKET).await?);
        self.cluster
            .run_client(self.cluster.gateways[0], create_bucket)
    }

    /// Returns a task that ends with its gateway's process, or `None` without `--erasure`.
    pub(super) fn start_erasures(&mut self) -> Option<JoinHandle<Result<()>>> {
        let (record, cluster) = (self.erasure_record.clone()?, &mut self.cluster);
        let disks = cluster.list_nodes().into_iter().filter_map(|host| {
            let node = cluster.get_node_id(host);
            let name = format!("{}.{}", format_operator_name(node.operator), node.index);
            Some((name, cluster.get_disk(host)?.clone()))
        });
        let disks = disks.collect();
        Some(
            cluster.spawn_client(cluster.gateways[0], async move |client| {
                let workload = ErasureWorkload {
                    client,
                    disks,
                    record,
                };
                loop {
                    if let Err(error) = workload.erase_next_key().await {
                        tracing::debug!("an erasure failed: {error:#}");
                        sleep(POLL_INTERVAL).await;
                    }
                }
            }),
        )
    }

    /// Returns the number of confirmations that were compared with a disk.
    pub(super) fn verify_erasures(&self) -> Result<usize> {
        let Some(record) = self.erasure_record.as_ref().map(|record| record.borrow()) else {
            return Ok(0);
        };
        ensure!(
            record.violations.is_empty(),
            "{}",
            record.violations.join("\n")
        );
        Ok(record.checked_disk_count)
    }
}
