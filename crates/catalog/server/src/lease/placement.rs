//! The placement map that the leader's heads name, and the updates that bring a node to it.

use coravel_protocol::head::{HeadReport, PlacementMap, PlacementUpdate};
use coravel_protocol::placement_parts::PlacementParts;
use coravel_protocol::roster::Rosters;
use coravel_types::{ClusterMap, Digest};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Every node rewrites the map, so a change that moves no data waits this long for others.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);

pub struct PublishedPlacement {
    map: Arc<ClusterMap>,
    rosters: Rosters,
    digest: Digest,
    parts: PlacementParts,
    published_at: Instant,
}

impl PublishedPlacement {
    /// Visits every node and placement group.
    pub fn new(map: Arc<ClusterMap>, rosters: Rosters, allow_shared_hosts: bool) -> Self {
        let parts = PlacementParts::new(&map, &rosters, allow_shared_hosts);
        let digest = PlacementMap::compute_digest(&parts.to_encoding());
        Self {
            map,
            rosters,
            digest,
            parts,
            published_at: Instant::now(),
        }
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns whether a head of a state with `map` and `rosters` needs another placement.
    pub fn is_outdated(&self, map: &ClusterMap, rosters: &Rosters) -> bool {
        self.rosters != *rosters
            || (map.version != self.map.version
                && (self.published_at.elapsed() > REFRESH_INTERVAL
                    || !has_same_placement(&self.map, map)))
    }

    /// Returns the update for the node that has sent `report`. Without one, it needs no base.
    pub fn build_update(&self, report: Option<&HeadReport>) -> PlacementUpdate {
        let known = report.map_or(&[][..], |report| &report.placement_parts);
        PlacementUpdate::Parts(self.parts.build_update(known))
    }
}

/// Only a change of `groups` adds a previous owner, and one that is released later does no harm.
/// The nodes of an operator without a slot store nothing, and register again after a restore.
fn has_same_placement(older: &ClusterMap, newer: &ClusterMap) -> bool {
    let [older_hosts, newer_hosts] = [older, newer].map(|map| {
        let nodes = map
            .nodes
            .iter()
            .filter(|(id, _)| map.get_grant(id.operator).is_some());
        nodes.map(|(id, node)| (id, &node.registration.host))
    });
    older.membership == newer.membership
        && older.groups == newer.groups
        && older_hosts.eq(newer_hosts)
}
