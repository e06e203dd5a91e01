//! A catalog of one host.

use crate::cluster::Cluster;
use coravel_catalog::initialize_data_dir;
use coravel_types::CatalogHostId;
use std::time::Duration;

#[tokio::test]
async fn single_host_stays_ready_while_idle_and_recovers_from_a_crash() {
    let mut cluster = Cluster::create();
    cluster.addresses.retain(|host, _| host.0 == 0);
    std::fs::remove_dir_all(cluster.get_data_dir(0)).unwrap();
    initialize_data_dir(
        &cluster.get_data_dir(0),
        CatalogHostId(0),
        &cluster.addresses,
    )
    .unwrap();
    let election_timeout = Duration::from_millis(400);
    cluster.adjust_config =
        Box::new(move |config| config.replication.election_timeout = election_timeout);
    for bucket in ["first", "second"] {
        cluster.start_hosts(&[0]).await;
        cluster.create_bucket(bucket).await;
        // A replica without contact is disconnected after four timeouts.
        tokio::time::sleep(6 * election_timeout).await;
        assert!(cluster.is_host_ready(0));
        cluster.crash_hosts(&[0]).await;
    }
    cluster.start_hosts(&[0]).await;
    cluster.assert_buckets(&["first", "second"]).await;
}
