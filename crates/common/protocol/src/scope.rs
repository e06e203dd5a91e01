//! What each party may see of the status and of the event log.

use crate::events::{Action, Event, EventKind, Loss};
use crate::status::{ClusterStatus, OperatorStatus};
use coravel_types::{ClusterMap, FeatureLevel, HospitalId, Identity, OperatorId, Revocation};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The party of a caller's certificate.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[serde(rename_all = "snake_case")]
#[cbor(flat)]
pub enum StatusScope {
    #[default]
    #[n(0)]
    Trust,
    #[n(1)]
    Operator(#[n(0)] OperatorId),
    #[n(2)]
    Hospital(#[n(0)] HospitalId),
}

impl StatusScope {
    pub fn from_identity(identity: Identity) -> Self {
        match identity {
            Identity::Admin | Identity::Catalog(_) => Self::Trust,
            Identity::Node(node) => Self::Operator(node.operator),
            Identity::Gateway(gateway) => Self::Hospital(gateway.hospital),
        }
    }

    /// The catalog's replicas are in every scope, because every party depends on them.
    pub fn includes_process(self, identity: Identity) -> bool {
        let owner = Self::from_identity(identity);
        self == Self::Trust || owner == Self::Trust || owner == self
    }

    /// Returns the operators whose nodes an action of this party on `host` changes. `None` below the
    /// feature level whose events store them.
    pub fn list_host_operators(self, map: &ClusterMap, host: &str) -> Option<BTreeSet<OperatorId>> {
        let operators = map.nodes.iter().filter_map(|(&id, node)| {
            let identity = Identity::Node(id);
            let is_changed = self.includes_process(identity) && !map.is_revoked(identity);
            (is_changed && node.registration.host == host).then_some(id.operator)
        });
        let level = map.membership.feature_level;
        (level >= FeatureLevel::GUARDED_ERASURE).then(|| operators.collect())
    }

    fn includes_loss(self, loss: Loss) -> bool {
        match loss {
            Loss::Node { node } | Loss::Disk { node } => {
                self.includes_process(Identity::Node(node))
            }
            Loss::Operator { .. } | Loss::CatalogHost { .. } | Loss::UnreadableSegments => true,
        }
    }

    pub fn includes_event(self, event: &Event) -> bool {
        let action = match &event.kind {
            _ if self == Self::Trust => return true,
            EventKind::LossStarted(loss) | EventKind::LossEnded(loss) => {
                return self.includes_loss(*loss);
            }
            EventKind::Action(action) => action,
        };
        match *action {
            Action::AddNode { node }
            | Action::ReplaceDisk { node }
            | Action::DrainNode { node }
            | Action::MarkNodeIn { node }
            | Action::ApproveCapacity { node, .. } => self.includes_process(Identity::Node(node)),
            Action::DrainHost { ref operators, .. }
            | Action::SetMaintenance { ref operators, .. } => {
                let mut operators = operators.iter().flatten();
                Self::from_identity(event.actor) == self
                    || operators.any(|&operator| self == Self::Operator(operator))
            }
            Action::SetQuota { hospital, .. }
            | Action::StartErasure { hospital, .. }
            | Action::RequestErasure { hospital, .. }
            | Action::ApproveErasure { hospital, .. } => self == Self::Hospital(hospital),
            Action::Revoke { revocation } => match revocation {
                Revocation::Identity(identity) => self.includes_process(identity),
                Revocation::Operator(_) => true,
                Revocation::Hospital(_) | Revocation::Key(_) => false,
            },
            Action::EnrolOperator { .. }
            | Action::PlaceGroups { .. }
            | Action::ReplaceOperator { .. }
            | Action::FinalizeUpgrade { .. }
            | Action::ReplaceCatalogHost { .. }
            | Action::RestoreCatalog { .. }
            | Action::AcceptLoss { .. }
            | Action::ServeUnfenced => true,
        }
    }

    /// Returns false for a hospital, which could subtract its own usage from the cluster's totals.
    /// An operator stores a projection of every segment, so it knows them.
    pub fn includes_totals(self) -> bool {
        !matches!(self, Self::Hospital(_))
    }
}

impl ClusterStatus {
    /// Removes what is outside `processes.scope`. Every field is named, so that a new one is not
    /// disclosed by default.
    pub fn restrict_to_scope(self) -> Self {
        let scope = self.processes.scope;
        if scope == StatusScope::Trust {
            return self;
        }
        let includes_node = |node: &_| scope.includes_process(Identity::Node(*node));
        Self {
            writable: self.writable,
            readable: self.readable,
            lacks_lease: self.lacks_lease,
            full_redundancy: self.full_redundancy,
            redundancy_lag_seconds: self.redundancy_lag_seconds,
            catalog: self.catalog,
            processes: self.processes,
            operators: Vec::from_iter(
                self.operators
                    .into_iter()
                    .map(|operator| restrict_operator(operator, scope)),
            ),
            nodes: filter_items(self.nodes, |node| includes_node(&node.id)),
            repair_blocking_nodes: filter_items(self.repair_blocking_nodes, includes_node),
            repair_failing_nodes: filter_items(self.repair_failing_nodes, includes_node),
            losses: filter_items(self.losses, |status| scope.includes_loss(status.loss)),
            unrecoverable_objects: filter_items(self.unrecoverable_objects, |object| {
                scope == StatusScope::Hospital(object.hospital)
            }),
            usage: filter_items(self.usage, |usage| {
                scope == StatusScope::Hospital(usage.hospital)
            }),
            is_counting_usage: self.is_counting_usage,
            repair: restrict_total(self.repair, scope),
            object_count: restrict_total(self.object_count, scope),
            noncurrent_version_count: restrict_total(self.noncurrent_version_count, scope),
            segment_count: restrict_total(self.segment_count, scope),
            unreadable_segment_count: restrict_total(self.unreadable_segment_count, scope),
            unverified_segment_count: restrict_total(self.unverified_segment_count, scope),
            segments_by_reachable_projections: restrict_total(
                self.segments_by_reachable_projections,
                scope,
            ),
        }
    }
}

fn restrict_operator(operator: OperatorStatus, scope: StatusScope) -> OperatorStatus {
    if operator.id.map(StatusScope::Operator) == Some(scope) {
        return operator;
    }
    // The rest is in the cluster map and the hints, which every process receives.
    OperatorStatus {
        audit_failure_count: 0,
        full_disk_count: 0,
        failed_disk_count: 0,
        is_usable_standby: false,
        suggested_standby: None,
        ..operator
    }
}

fn filter_items<T>(mut items: Vec<T>, is_kept: impl FnMut(&T) -> bool) -> Vec<T> {
    items.retain(is_kept);
    items
}

fn restrict_total<T: Default>(total: T, scope: StatusScope) -> T {
    if scope.includes_totals() {
        total
    } else {
        T::default()
    }
}
