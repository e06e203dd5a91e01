//! Reads of the processes' records.

use crate::error::StateResult;
use crate::keys::Key;
use crate::tables::{PROCESSES, Tables};
use crate::view::View;
use coravel_protocol::process::*;
use coravel_protocol::scope::StatusScope;
use coravel_types::{ClusterMap, GatewayId, Identity};
use std::collections::BTreeMap;

const GATEWAY_ROLE: u32 = 2;

/// Returns the role, the party and the index.
fn split_identity(identity: Identity) -> [u32; 3] {
    match identity {
        Identity::Admin => [0, 0, 0],
        Identity::Catalog(host) => [1, 0, host.0],
        Identity::Gateway(gateway) => [GATEWAY_ROLE, gateway.hospital.0.into(), gateway.index],
        Identity::Node(node) => [3, node.operator.0, node.index],
    }
}

pub(crate) fn build_party_key(identity: Identity) -> Key {
    let [role, party, _] = split_identity(identity);
    Key::from_integer(role).add_integer(party)
}

pub(crate) fn build_process_key(identity: Identity) -> Key {
    build_party_key(identity).add_integer(split_identity(identity)[2])
}

impl Tables {
    /// Returns every gateway that has started and is not revoked, in the order of their hospitals.
    pub fn list_gateways(&self, map: &ClusterMap) -> StateResult<Vec<GatewayId>> {
        let rows = self.list_rows(PROCESSES, &Key::from_integer(GATEWAY_ROLE), usize::MAX)?;
        let gateways = rows
            .into_iter()
            .filter_map(|(_, record)| match record.identity {
                Identity::Gateway(gateway) if !map.is_revoked(record.identity) => Some(gateway),
                _ => None,
            });
        Ok(gateways.collect())
    }

    /// Returns the processes that an upgrade waits for, whether they are up or down: the map's
    /// replicas and nodes, and every gateway that has started, unless they are revoked.
    pub fn list_processes(
        &self,
        map: &ClusterMap,
    ) -> StateResult<BTreeMap<Identity, Option<ProcessRecord>>> {
        let hosts = map.membership.catalog_addresses.keys().copied();
        let nodes = map.nodes.keys().copied().map(Identity::Node);
        let members = hosts.map(Identity::Catalog).chain(nodes);
        let mut processes: BTreeMap<_, _> = members.map(|identity| (identity, None)).collect();
        for (_, record) in self.list_all_rows(PROCESSES)? {
            let identity = record.identity;
            if matches!(identity, Identity::Gateway(_)) || processes.contains_key(&identity) {
                processes.insert(identity, Some(record));
            }
        }
        processes.retain(|&identity, _| !map.is_revoked(identity));
        Ok(processes)
    }
}

impl View {
    pub(super) fn get_process(&self, identity: Identity) -> StateResult<ProcessResponse> {
        Ok(ProcessResponse {
            feature_level: self.state.map.membership.feature_level,
            record: self.tables.get(PROCESSES, &build_process_key(identity))?,
        })
    }

    pub fn summarize_processes(
        &self,
        scope: StatusScope,
        wall_clock_ms: u64,
    ) -> StateResult<ProcessSummary> {
        let feature_level = self.state.map.membership.feature_level;
        let mut summary = ProcessSummary {
            feature_level,
            scope,
            ..ProcessSummary::default()
        };
        let mut releases = BTreeMap::<_, ReleaseStatus>::new();
        let processes = self.tables.list_processes(&self.state.map)?;
        let max_levels = processes.values().map(|record| {
            record
                .as_ref()
                .map_or(feature_level, |record| record.software.feature_levels.max)
        });
        summary.available_feature_level = max_levels.min().unwrap_or_default().max(feature_level);
        for (identity, record) in processes {
            if !scope.includes_process(identity) {
                continue;
            }
            let (software, health) = record
                .map(|record| (record.software, record.health))
                .unzip();
            let release = releases.entry(software).or_default();
            match identity {
                Identity::Node(_) => release.node_count += 1,
                Identity::Gateway(_) => release.gateway_count += 1,
                Identity::Catalog(_) | Identity::Admin => release.replica_count += 1,
            }
            let Some(mut health) = health.flatten() else {
                continue;
            };
            // A process cannot connect to report this.
            if health.certificate_expiry_unix_seconds < wall_clock_ms / 1000 {
                health.problems = vec!["its certificate has expired".to_owned()];
            }
            summary.health_report_count += 1;
            for description in health.problems {
                summary.add_problem(identity, description);
            }
        }
        summary.releases = releases
            .into_iter()
            .map(|(software, counts)| ReleaseStatus { software, ..counts })
            .collect();
        Ok(summary)
    }
}
