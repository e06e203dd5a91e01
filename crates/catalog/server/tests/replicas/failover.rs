//! How clients distribute themselves over the replicas.

use crate::cluster::{Cluster, GATEWAY, HOSTS, wait_until};
use coravel_rpc::{CatalogClient, ClusterView};

/// With this many, a random assignment is uneven with a probability below 1e-9.
const CLIENT_COUNT: usize = 200;

fn count_watchers(cluster: &Cluster) -> [usize; 5] {
    HOSTS.map(|host| cluster.get_metric(host, "map_watchers") as usize)
}

/// Waits until no replica has more than twice its share of the clients, or none.
async fn wait_for_spread(cluster: &Cluster) {
    wait_until("the watchers are spread over the replicas", async || {
        let counts = count_watchers(cluster);
        let is_fair = |count| (1..=2 * CLIENT_COUNT / HOSTS.len()).contains(count);
        (counts.iter().sum::<usize>() == CLIENT_COUNT && counts.iter().all(is_fair)).then_some(())
    })
    .await
}

#[tokio::test]
async fn clients_return_to_their_replicas_after_a_rolling_restart() {
    let mut cluster = Cluster::start().await;
    let endpoint = cluster.create_endpoint(GATEWAY);
    let start_view = |_| {
        ClusterView::start(CatalogClient::new(
            endpoint.clone(),
            cluster.addresses.clone(),
        ))
    };
    let _views: Vec<_> = (0..CLIENT_COUNT).map(start_view).collect();
    wait_for_spread(&cluster).await;
    for host in HOSTS {
        cluster.stop_host(host).await;
        cluster.start_hosts(&[host]).await;
    }
    wait_for_spread(&cluster).await;
}
