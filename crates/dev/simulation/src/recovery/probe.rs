//! Records when the replicas of a catalog answer queries.

use crate::cluster::Cluster;
use crate::engine::{HostId, get_elapsed_time};
use coravel_protocol::query::GetPosition;
use coravel_types::CatalogHostId;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// The start and the end of each answered query, in the order of their ends.
#[derive(Clone, Default)]
pub struct Probe(Arc<Mutex<Vec<Range<Duration>>>>);

impl Probe {
    /// Queries each of `hosts` until the simulation ends.
    pub fn start(cluster: &mut Cluster, hosts: &[HostId]) -> Self {
        let probe = Self::default();
        for &host in hosts {
            let (catalog, answers) = (cluster.create_catalog_client(hosts), probe.0.clone());
            let queries = async move {
                loop {
                    let start_time = get_elapsed_time();
                    let query =
                        catalog.run_query_on_host(CatalogHostId(host as u32), GetPosition {});
                    if let Ok(Ok(_)) = timeout(QUERY_TIMEOUT, query).await {
                        answers.lock().push(start_time..get_elapsed_time());
                    }
                    sleep(QUERY_INTERVAL).await;
                }
            };
            cluster
                .processes
                .spawn_task::<()>(cluster.admin_host, queries);
        }
        probe
    }

    pub fn get_first_answer_time(&self) -> Option<Duration> {
        self.0.lock().first().map(|answer| answer.end)
    }

    /// Returns the latest start of an answered query.
    pub fn get_last_query_time(&self) -> Option<Duration> {
        self.0.lock().iter().map(|answer| answer.start).max()
    }

    /// Returns the longest time without an answer since the first one.
    pub fn get_longest_outage(&self) -> Option<Duration> {
        let answers = self.0.lock();
        let times = Vec::from_iter(
            answers
                .iter()
                .map(|answer| answer.end)
                .chain([get_elapsed_time()]),
        );
        times.windows(2).map(|pair| pair[1] - pair[0]).max()
    }
}
