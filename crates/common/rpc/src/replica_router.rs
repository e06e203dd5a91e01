//! Chooses the catalog replica for each attempt. No I/O.

use coravel_types::{CatalogHostId, Identity};
use std::collections::BTreeMap;

/// Which replicas can answer a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Leader,
    /// Any replica can answer, and the leader does so with one round trip fewer.
    PreferLeader,
    /// Any replica. Each process keeps to its own, which spreads the load.
    Any,
    /// Any replica, starting with the process's own even if another has taken its requests over.
    Home,
    /// Any replica but this one.
    Except(CatalogHostId),
}

impl Route {
    pub fn get_excluded_host(self) -> Option<CatalogHostId> {
        match self {
            Self::Except(host) => Some(host),
            _ => None,
        }
    }
}

/// A follower that has named `leader`, and so can relay a connection to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Relay {
    pub leader: CatalogHostId,
    pub follower: CatalogHostId,
    /// Whether the last stream to `leader` went through `follower`, and none has failed since.
    pub is_in_use: bool,
}

pub(crate) struct ReplicaRouter {
    addresses: BTreeMap<CatalogHostId, String>,
    configured_addresses: BTreeMap<CatalogHostId, String>,
    leader: Option<CatalogHostId>,
    relay: Option<Relay>,
    random_value: usize,
    /// The replica that `random_value` assigns to this process.
    home: CatalogHostId,
    /// The replica that last answered a request of `Route::Any` or `Route::Home`.
    preferred: CatalogHostId,
    /// The replica that last answered a request of `Route::Except`.
    alternate: Option<CatalogHostId>,
    /// The size of the cluster, or 0 until this client has a map.
    pub node_count: usize,
}

fn select_host(
    addresses: &BTreeMap<CatalogHostId, String>,
    random_value: usize,
) -> Option<CatalogHostId> {
    let index = random_value.checked_rem(addresses.len())?;
    addresses.keys().nth(index).copied()
}

impl ReplicaRouter {
    pub fn new(addresses: BTreeMap<CatalogHostId, String>, random_value: usize) -> Self {
        let home = select_host(&addresses, random_value).unwrap_or_default();
        Self {
            random_value,
            home,
            preferred: home,
            alternate: None,
            node_count: 0,
            configured_addresses: addresses.clone(),
            addresses,
            leader: None,
            relay: None,
        }
    }

    pub fn get_address(&self, host: CatalogHostId) -> Option<String> {
        self.addresses.get(&host).cloned()
    }

    pub fn count_replicas(&self) -> usize {
        self.addresses.len()
    }

    /// Adds the hosts of the cluster map. A configured address stays, because the route to a host
    /// can differ between sites.
    pub fn add_addresses(&mut self, addresses: &BTreeMap<CatalogHostId, String>) {
        self.home = select_host(addresses, self.random_value).unwrap_or(self.home);
        for (host, address) in addresses.iter().chain(&self.configured_addresses) {
            self.addresses.insert(*host, address.clone());
        }
    }

    pub fn get_first_host(&self, route: Route) -> CatalogHostId {
        match route {
            Route::Leader | Route::PreferLeader => self.leader.unwrap_or(self.preferred),
            Route::Home => self.home,
            Route::Any => self.preferred,
            Route::Except(host) if host != self.preferred => self.preferred,
            Route::Except(_) => self.alternate.unwrap_or(self.preferred),
        }
    }

    /// Returns whether queries, and the map stream from `watched_peer`, use the home replica.
    pub fn is_using_home(&self, watched_peer: Identity) -> bool {
        self.preferred == self.home && watched_peer == Identity::Catalog(self.home)
    }

    /// Returns the first host at or after `start`, cyclically, that is not in `excluded`.
    pub fn find_host(
        &self,
        start: CatalogHostId,
        excluded: &[CatalogHostId],
    ) -> Option<(CatalogHostId, String)> {
        self.addresses
            .range(start..)
            .chain(self.addresses.range(..start))
            .find(|(host, _)| !excluded.contains(host))
            .map(|(host, address)| (*host, address.clone()))
    }

    pub fn record_answer(&mut self, route: Route, host: CatalogHostId) {
        self.relay
            .take_if(|relay| route == Route::Leader && relay.leader != host);
        match route {
            Route::Leader => self.leader = Some(host),
            Route::PreferLeader if self.leader == Some(host) => {}
            Route::PreferLeader => (self.leader, self.preferred) = (None, host),
            Route::Any | Route::Home => self.preferred = host,
            Route::Except(_) => self.alternate = Some(host),
        }
    }

    pub fn find_relay(&self, host: CatalogHostId) -> Option<Relay> {
        self.relay.filter(|relay| relay.leader == host)
    }

    /// Keeps a relay to the same leader that is in use.
    pub fn record_relay(&mut self, relay: Relay) {
        if !self
            .find_relay(relay.leader)
            .is_some_and(|known| known.is_in_use)
        {
            self.relay = Some(relay);
        }
    }

    /// Lets the next redirect replace the relay to `host`.
    pub fn release_relay(&mut self, host: CatalogHostId) {
        if let Some(relay) = self.relay.as_mut().filter(|relay| relay.leader == host) {
            relay.is_in_use = false;
        }
    }

    /// Moves requests of `Route::Any` to the next replica.
    pub fn rotate_preferred(&mut self) {
        if let Some((host, _)) = self.find_host(self.preferred, &[self.preferred]) {
            self.preferred = host;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_router() -> ReplicaRouter {
        ReplicaRouter::new(
            [1, 2, 5]
                .map(|host| (CatalogHostId(host), String::new()))
                .into(),
            1,
        )
    }

    #[test]
    fn search_wraps_and_skips_hosts_in_flight() {
        let router = build_router();
        let find_host = |start, excluded: &[u32]| {
            let excluded: Vec<_> = excluded.iter().copied().map(CatalogHostId).collect();
            router
                .find_host(CatalogHostId(start), &excluded)
                .map(|(host, _)| host.0)
        };
        assert_eq!(find_host(3, &[]), Some(5));
        assert_eq!(find_host(5, &[5, 1]), Some(2));
        assert_eq!(find_host(1, &[1, 2, 5]), None);
    }

    #[test]
    fn second_query_starts_at_the_replica_that_answered_the_last_one() {
        let mut router = build_router();
        let route = Route::Except(router.get_first_host(Route::Any));
        router.record_answer(route, CatalogHostId(1));
        assert_eq!(router.get_first_host(route), CatalogHostId(1));
        assert_eq!(router.get_first_host(Route::Any), CatalogHostId(2));
    }

    #[test]
    fn map_corrects_a_learned_address_and_no_configured_one() {
        let mut router = build_router();
        for address in ["mistyped", "corrected"] {
            router.add_addresses(
                &[5, 7]
                    .map(|host| (CatalogHostId(host), address.into()))
                    .into(),
            );
        }
        assert_eq!(router.get_address(CatalogHostId(5)).unwrap(), "");
        assert_eq!(router.get_address(CatalogHostId(7)).unwrap(), "corrected");
    }

    #[test]
    fn home_moves_off_a_replaced_host() {
        let mut router = build_router();
        assert_eq!(router.get_first_host(Route::Home), CatalogHostId(2));
        let addresses = [1, 5, 7].map(|host| (CatalogHostId(host), String::new()));
        router.add_addresses(&addresses.into());
        assert_eq!(router.get_first_host(Route::Home), CatalogHostId(5));
    }

    #[test]
    fn leader_is_forgotten_when_another_replica_answers_first() {
        let mut router = build_router();
        router.record_answer(Route::Leader, CatalogHostId(5));
        assert_eq!(router.get_first_host(Route::PreferLeader), CatalogHostId(5));
        assert_eq!(router.get_first_host(Route::Any), CatalogHostId(2));
        router.record_answer(Route::PreferLeader, CatalogHostId(1));
        assert_eq!(router.get_first_host(Route::Leader), CatalogHostId(1));
    }
}
