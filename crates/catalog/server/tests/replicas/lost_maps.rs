//! A rollback that loses a change of the cluster map, which a running process has received.

use crate::cluster::{Cluster, GATEWAY, HOSTS, wait_until};
use crate::registrations::enrol_operator;
use coravel_rpc::ClusterView;
use coravel_types::OperatorId;
use std::time::Duration;
use tokio::time::timeout;

#[tokio::test]
#[should_panic = "known issue"]
async fn running_process_discards_a_map_that_a_rollback_has_lost() {
    let mut cluster = Cluster::start().await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.save_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    enrol_operator(&cluster, OperatorId(0), None).await;
    let view = ClusterView::start(cluster.create_client(GATEWAY));
    let wait_for_operators = async |expected| {
        let has_count =
            async || (view.get_map().membership.operators.len() == expected).then_some(());
        wait_until("the map has the expected operators", has_count).await
    };
    wait_for_operators(1).await;
    cluster.crash_hosts(&HOSTS).await;
    for host in HOSTS {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    cluster.start_hosts(&HOSTS).await;
    let result = timeout(Duration::from_secs(3), wait_for_operators(0)).await;
    assert!(
        result.is_ok(),
        "known issue: the lost map has a greater version"
    );
}
