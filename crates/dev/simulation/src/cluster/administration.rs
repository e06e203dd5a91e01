//! What the Trust's administrator does and observes.

use super::{BUCKET, Cluster, Operator};
use crate::engine::{HostClock, HostId, get_address, run_with_clock};
use anyhow::{Result, bail, ensure};
use coravel_client::{ClientError, ObjectName, ObjectReport, ProjectionState, VersionName};
use coravel_history::{Action, ObjectClient, Recorder, retry_until_ok};
use coravel_protocol::command::{AdminCommand, Command, Refusal};
use coravel_protocol::node::{NodeRequest, ScrubSummary};
use coravel_protocol::status::{ClusterStatus, OperatorStatus};
use coravel_rpc::{CatalogError, receive_reply};
use coravel_types::{Identity, OperatorId, Slot, VersionId};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// In simulated time. It detects a cluster that does not recover.
const STATUS_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub fn build_object_name(key: &str) -> ObjectName {
    ObjectName {
        bucket: BUCKET.into(),
        key: key.into(),
    }
}

pub fn format_operator_name(id: OperatorId) -> String {
    format!("op{}", id.0)
}

pub fn find_operator(status: &ClusterStatus, id: OperatorId) -> Option<&OperatorStatus> {
    let name = format_operator_name(id);
    status
        .operators
        .iter()
        .find(|operator| operator.name == name)
}

fn describe_status(result: Result<ClusterStatus, CatalogError>) -> String {
    match result {
        Ok(ClusterStatus {
            repair,
            catalog,
            nodes,
            ..
        }) => format!("{repair:?}\n{catalog:?}\n{nodes:?}"),
        Err(error) => error.to_string(),
    }
}

/// Whether a node did not answer, and no projection is known to be absent or wrong.
fn is_inconclusive(report: &ObjectReport) -> bool {
    use ProjectionState::{Absent, Different, Unavailable};
    let mut states = report
        .segments
        .iter()
        .flat_map(|segment| &segment.projections)
        .map(|projection| &projection.state);
    states.clone().any(|state| matches!(state, Unavailable(_)))
        && !states.any(|state| matches!(state, Absent | Different(_)))
}

impl Cluster {
    pub fn wait_for_status(
        &mut self,
        condition: &'static str,
        is_expected: impl Fn(&ClusterStatus) -> bool + 'static,
    ) -> Result<ClusterStatus> {
        let catalog = self.catalog.clone();
        self.processes.run_task(self.admin_host, async move {
            let start_time = Instant::now();
            loop {
                match catalog.get_status().await {
                    Ok(status) if is_expected(&status) => return Ok(status),
                    result if start_time.elapsed() > STATUS_TIMEOUT => {
                        bail!(
                            "waited {STATUS_TIMEOUT:?} for {condition}; status: {}",
                            describe_status(result)
                        )
                    }
                    _ => sleep(POLL_INTERVAL.max(start_time.elapsed() / 200)).await,
                }
            }
        })
    }

    pub fn run_admin_command(&mut self, command: AdminCommand) -> Result<()> {
        self.wait_for_status("a catalog leader", |_| true)?;
        let catalog = self.catalog.clone();
        self.processes.run_task(self.admin_host, async move {
            Ok(catalog.run_command(Command::Administer(command)).await?)
        })
    }

    pub fn enrol_operator(&mut self, operator: OperatorId, slot: Option<Slot>) -> Result<()> {
        self.run_admin_command(AdminCommand::EnrolOperator {
            operator,
            name: format_operator_name(operator),
            grant: slot.map(|slot| self.pki.sign_slot_grant(operator, slot)),
        })
    }

    pub fn place_groups(&mut self) -> Result<()> {
        self.run_admin_command(AdminCommand::PlaceGroups {
            group_count: self.options.group_count,
            allow_shared_hosts: false,
        })
    }

    pub fn wait_until_up(&mut self, operator: &Operator) -> Result<()> {
        let (id, node_count) = (operator.id, operator.hosts.len() as u32);
        let is_up = move |status: &ClusterStatus| {
            find_operator(status, id).is_some_and(|operator| operator.up_node_count == node_count)
        };
        self.wait_for_status("an operator's nodes", is_up).map(drop)
    }

    pub fn wait_for_full_redundancy(&mut self) -> Result<()> {
        self.wait_for_status("full redundancy", |status| status.full_redundancy)
            .map(drop)
    }

    /// Signs `slot` over to `operator`, and returns its previous operator.
    pub fn replace_operator(&mut self, slot: Slot, operator: Operator) -> Result<Operator> {
        self.run_admin_command(AdminCommand::ReplaceOperator {
            old: self.operators[slot.to_index()].id,
            grant: self.pki.sign_slot_grant(operator.id, slot),
        })?;
        Ok(std::mem::replace(
            &mut self.operators[slot.to_index()],
            operator,
        ))
    }

    /// Returns once the node has read every projection, and has tried to restore the damaged ones.
    pub fn scrub_node(&mut self, host: HostId) -> Result<ScrubSummary> {
        let (endpoint, node) = (
            self.catalog.get_endpoint().clone(),
            Identity::Node(self.get_node_id(host)),
        );
        self.processes.run_task(self.admin_host, async move {
            retry_until_ok("a scrub", async || {
                let address = get_address(host).to_string();
                let mut stream = endpoint
                    .open_stream(node, &address, Default::default())
                    .await?;
                stream.send_message(&NodeRequest::Scrub).await?;
                receive_reply::<()>(&mut stream).await?;
                Ok(stream.receive_message().await?)
            })
            .await
        })
    }

    /// Returns the current version of each key, or `None` if it is absent. Reads no projection.
    /// Adds each answer to the history of `recorder`.
    pub fn lookup_versions(
        &mut self,
        keys: Vec<String>,
        recorder: Arc<Recorder<impl ObjectClient>>,
    ) -> Result<Vec<Option<VersionId>>> {
        self.run_client(self.gateways[0], async move |client| {
            let lookups = keys.iter().map(|key| {
                retry_until_ok("a lookup", async || {
                    // The history is in true time, from which this gateway's clock may have drifted.
                    let start_us = run_with_clock(HostClock::TRUE_TIME, || recorder.get_time_us());
                    let object = match client.lookup_object(&build_object_name(key)).await {
                        Err(ClientError::Refused(Refusal::NoSuchKey)) => None,
                        object => Some(object?),
                    };
                    let info = object.as_ref().map(|object| object.get_info());
                    let version = info.map(|info| info.attributes.etag.to_string());
                    let detail = "the final lookup".to_owned();
                    run_with_clock(HostClock::TRUE_TIME, || {
                        recorder.record_event(start_us, key, Action::Read { version }, detail)
                    });
                    Ok(info.map(|info| info.version))
                })
            });
            futures::future::try_join_all(lookups).await
        })
    }

    /// Checks that all six projections of every segment equal a fresh encode (P4).
    pub fn verify_objects(&mut self, keys: Vec<String>) -> Result<()> {
        self.verify_versions(
            keys.iter()
                .map(|key| (build_object_name(key), None))
                .collect(),
        )
    }

    /// Like `verify_objects`. `None` selects the current version.
    pub fn verify_versions(
        &mut self,
        versions: Vec<(ObjectName, Option<VersionName>)>,
    ) -> Result<()> {
        self.run_client(self.gateways[0], async move |client| {
            for (name, version) in versions {
                // The first request on a connection from before a power loss fails.
                let report = retry_until_ok("six reachable nodes", async || {
                    let report = client.examine_version(&name, version, true).await?;
                    ensure!(!is_inconclusive(&report), "{report}");
                    Ok(report)
                })
                .await?;
                ensure!(report.is_intact(), "an object is not intact: {report}");
            }
            Ok(())
        })
    }
}
