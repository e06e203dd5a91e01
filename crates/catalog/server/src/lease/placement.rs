//! The placement map that the leader's heads name, and the updates that bring a node to it.

use bytes::Bytes;
use coravel_protocol::head::{PlacementMap, PlacementUpdate};
use coravel_protocol::roster::Rosters;
use coravel_types::tagged::encode_value;
use coravel_types::{ClusterMap, Digest};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Every node rewrites the map, so a change that moves no data waits this long for others.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// A node that is more versions behind receives the whole map.
const MAX_BASE_COUNT: usize = 4;

pub struct PublishedPlacement {
    map: Arc<ClusterMap>,
    rosters: Rosters,
    encoding: Bytes,
    digest: Digest,
    /// The preceding placements, newest first, each with the update from it.
    bases: Vec<(Digest, Arc<ClusterMap>, PlacementUpdate)>,
    published_at: Instant,
}

impl PublishedPlacement {
    /// Visits every node and placement group.
    pub fn new(
        map: Arc<ClusterMap>,
        rosters: Rosters,
        allow_shared_hosts: bool,
        previous: Option<&Self>,
    ) -> Self {
        let encoding = encode_value(&PlacementMap {
            map: ClusterMap::clone(&map),
            rosters: rosters.clone(),
            allow_shared_hosts,
        });
        let bases = previous.into_iter().flat_map(|previous| {
            let earlier = previous.bases.iter().map(|(digest, map, _)| (*digest, map));
            std::iter::once((previous.digest, &previous.map)).chain(earlier)
        });
        let bases = bases.take(MAX_BASE_COUNT).map(|(digest, base)| {
            let update = PlacementUpdate::Delta {
                delta: Box::new(base.compute_delta(&map)),
                rosters: Box::new(rosters.clone()),
                allow_shared_hosts,
            };
            (digest, base.clone(), update)
        });
        Self {
            bases: bases.collect(),
            digest: PlacementMap::compute_digest(&encoding),
            encoding: encoding.into(),
            map,
            rosters,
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

    /// Returns the update for a node that stores the placement `base`.
    pub fn build_update(&self, base: Option<Digest>) -> PlacementUpdate {
        let found = (self.bases.iter()).find(|(digest, ..)| Some(*digest) == base);
        found.map_or_else(
            || PlacementUpdate::Whole(self.encoding.clone()),
            |(.., update)| update.clone(),
        )
    }
}

/// Only a change of `groups` adds a previous owner, and one that is released later does no harm.
fn has_same_placement(older: &ClusterMap, newer: &ClusterMap) -> bool {
    let [older_hosts, newer_hosts] = [older, newer].map(|map| {
        let nodes = map.nodes.iter();
        nodes.map(|(id, node)| (id, &node.registration.host))
    });
    older.membership == newer.membership
        && older.groups == newer.groups
        && older_hosts.eq(newer_hosts)
}
