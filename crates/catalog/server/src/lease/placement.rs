//! The placement map that the leader's heads name, and the updates that bring a node to it.

use bytes::Bytes;
use coravel_protocol::head::{HeadReport, PlacementMap, PlacementUpdate};
use coravel_protocol::placement_parts::PlacementParts;
use coravel_protocol::roster::Rosters;
use coravel_types::tagged::encode_value;
use coravel_types::{ClusterMap, Digest, FeatureLevel};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Every node rewrites the map, so a change that moves no data waits this long for others.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// A node that is more versions behind receives the whole map.
const MAX_BASE_COUNT: usize = 4;

pub struct PublishedPlacement {
    map: Arc<ClusterMap>,
    rosters: Rosters,
    digest: Digest,
    encoding: Encoding,
    published_at: Instant,
}

enum Encoding {
    Parts(PlacementParts),
    /// Below `FeatureLevel::VERSIONS_AND_NODE_MAPS`.
    Whole {
        encoding: Bytes,
        /// The preceding placements, newest first, each with the update from it.
        bases: Vec<(Digest, Arc<ClusterMap>, PlacementUpdate)>,
    },
}

impl PublishedPlacement {
    /// Visits every node and placement group.
    pub fn new(
        map: Arc<ClusterMap>,
        rosters: Rosters,
        allow_shared_hosts: bool,
        previous: Option<&Self>,
    ) -> Self {
        let (digest, encoding) =
            if map.membership.feature_level >= FeatureLevel::VERSIONS_AND_NODE_MAPS {
                let parts = PlacementParts::new(&map, &rosters, allow_shared_hosts);
                (
                    PlacementMap::compute_digest(&parts.to_encoding()),
                    Encoding::Parts(parts),
                )
            } else {
                encode_whole_placement(&map, &rosters, allow_shared_hosts, previous)
            };
        Self {
            map,
            rosters,
            digest,
            encoding,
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
        match &self.encoding {
            Encoding::Parts(parts) => {
                let known = report.map_or(&[][..], |report| &report.placement_parts);
                PlacementUpdate::Parts(parts.build_update(known))
            }
            Encoding::Whole { encoding, bases } => {
                let base = report.and_then(|report| report.placement);
                let found = bases.iter().find(|(digest, ..)| Some(*digest) == base);
                found.map_or_else(
                    || PlacementUpdate::Whole(encoding.clone()),
                    |(.., update)| update.clone(),
                )
            }
        }
    }
}

fn encode_whole_placement(
    map: &ClusterMap,
    rosters: &Rosters,
    allow_shared_hosts: bool,
    previous: Option<&PublishedPlacement>,
) -> (Digest, Encoding) {
    let encoding = Bytes::from(encode_value(&PlacementMap {
        map: map.clone(),
        rosters: rosters.clone(),
        allow_shared_hosts,
    }));
    let mut bases = Vec::new();
    if let Some(previous) = previous
        && let Encoding::Whole { bases: earlier, .. } = &previous.encoding
    {
        bases.push((previous.digest, &previous.map));
        bases.extend(earlier.iter().map(|(digest, map, _)| (*digest, map)));
    }
    let bases = bases
        .into_iter()
        .take(MAX_BASE_COUNT)
        .map(|(digest, base)| {
            let update = PlacementUpdate::Delta {
                delta: Box::new(base.compute_delta(map)),
                rosters: Box::new(rosters.clone()),
                allow_shared_hosts,
            };
            (digest, base.clone(), update)
        });
    let bases = bases.collect();
    (
        PlacementMap::compute_digest(&encoding),
        Encoding::Whole { encoding, bases },
    )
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
