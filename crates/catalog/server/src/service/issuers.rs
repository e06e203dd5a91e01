//! Keeps an upgrade from being finalized beside an issuer that would then certify nothing.
//!
//! An issuer has no process record, and a party may run any number of them under one identity. Each
//! follows the cluster map on some replica, and its request states the levels that it supports.

use crate::consensus::list_hosts;
use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_protocol::catalog::CommandOutcome;
use coravel_protocol::command::Refusal;
use coravel_types::{AUTHORITY_INDEX, FeatureLevel, FeatureRange, Identity};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

pub struct IssuerStream {
    issuer: Identity,
    feature_levels: Option<FeatureRange>,
}

/// The open map streams of issuers on one replica.
#[derive(Default)]
pub struct IssuerStreams(Mutex<Vec<Weak<IssuerStream>>>);

impl IssuerStreams {
    /// If `caller` is an issuer, records its stream until the result is dropped.
    pub fn record_stream(
        &self,
        caller: Identity,
        feature_levels: Option<FeatureRange>,
    ) -> Option<Arc<IssuerStream>> {
        let index = match caller {
            Identity::Node(id) => id.index,
            Identity::Gateway(id) => id.index,
            Identity::Admin | Identity::Catalog(_) => return None,
        };
        if index != AUTHORITY_INDEX {
            return None;
        }
        let stream = Arc::new(IssuerStream {
            issuer: caller,
            feature_levels,
        });
        let mut streams = self.0.lock();
        streams.retain(|stream| stream.strong_count() > 0);
        streams.push(Arc::downgrade(&stream));
        Some(stream)
    }

    /// Returns the issuers that do not support `level`.
    pub fn list_outdated_issuers(&self, level: FeatureLevel) -> Vec<Identity> {
        let streams = self.0.lock();
        let outdated = streams.iter().filter_map(Weak::upgrade).filter(|stream| {
            !(stream.feature_levels).is_some_and(|range| range.contains_level(level))
        });
        outdated.map(|stream| stream.issuer).collect()
    }
}

/// Precedes a finalization. A host that does not answer either serves no issuer, or runs an older
/// release and blocks the finalization itself.
pub async fn check_issuers(replica: &Replica) -> CommandOutcome {
    let level = FeatureRange::SERVED.max;
    let map = replica.state.get_map();
    if map.membership.feature_level >= level {
        return Ok(());
    }
    let mut hosts = list_hosts(replica);
    hosts.remove(&replica.id.host);
    let poll_host =
        |host| replica.poll_host::<Vec<Identity>>(host, PeerRequest::ListOutdatedIssuers(level));
    let replies = join_all(hosts.into_iter().map(poll_host)).await;
    let mut issuers = BTreeSet::from_iter(replies.into_iter().flatten().flatten());
    issuers.extend(replica.feed.issuer_streams.list_outdated_issuers(level));
    if issuers.is_empty() {
        return Ok(());
    }
    let format_party = |issuer| match issuer {
        Identity::Node(id) if let Some(record) = map.membership.operators.get(&id.operator) => {
            format!("operator {}", record.name)
        }
        Identity::Gateway(id) => format!("hospital {}", id.hospital),
        issuer => issuer.to_string(),
    };
    let parties = Vec::from_iter(issuers.into_iter().map(format_party)).join(", ");
    let processes = vec![format!("an older release: the issuer of {parties}")];
    Err(Refusal::OutdatedProcesses { level, processes })
}
