//! Without `--force`, no sequence or race of revocations ends service.

use crate::support::*;
use anyhow::Result;
use coravel_admin::Role;
use coravel_cluster_tests::{TestCluster, TestOptions};

const NO_MAJORITY: &str = "only 2 of 5 catalog hosts would be voting";

fn assert_refusal(result: &Result<String>, expected_message: &str) {
    let message = format!("{result:?}");
    assert!(message.contains(expected_message), "{message}");
}

async fn list_followers(cluster: &TestCluster) -> Result<Vec<String>> {
    cluster.wait_for_catalog_voters().await?;
    let (leader, mut names) = (
        cluster.find_leader().await?,
        cluster.list_names(Role::Catalog),
    );
    names.retain(|name| *name != leader);
    Ok(names)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_of_six_concurrent_operator_revocations_are_accepted() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    cluster.wait_until_repaired().await?;
    let commands = (0..6).map(|index| format!("revoke operator op{index}"));
    let commands = commands.map(async |command| run_words(&cluster, &command).await);
    let mut results = futures::future::join_all(commands).await;
    results.retain(Result::is_err);
    assert_eq!(results.len(), 4, "{results:?}");
    for result in &results {
        assert_refusal(result, "fewer than 4 complete and reachable slots");
    }
    cluster.check_objects(&objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn party_whose_key_is_revoked_stops_counting_at_once() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    cluster.wait_until_repaired().await?;
    let nodes = cluster.list_names(Role::Node);
    for (names, expected_message) in [
        (list_followers(&cluster).await?, NO_MAJORITY),
        (nodes, "fewer than 4 complete and reachable slots"),
    ] {
        let revoke_key = async |name: &str| {
            let command = format!("revoke key DIR/{name}/credentials/certificates.pem");
            run_words(&cluster, &command).await
        };
        revoke_key(&names[0]).await?;
        revoke_key(&names[1]).await?;
        assert_refusal(&revoke_key(&names[2]).await, expected_message);
    }
    cluster.check_objects(&objects).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_host_is_not_revoked_while_the_quorum_needs_it() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let followers = list_followers(&cluster).await?;
    let old = followers[0].trim_start_matches("catalog");
    // The successor never starts, and this test holds its port.
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let command = format!(
        "catalog replace-host {old} --with 5 --address {}",
        listener.local_addr()?
    );
    run_words(&cluster, &command).await?;
    cluster.kill_processes(&followers[1..3])?;
    let result = run_words(&cluster, &format!("revoke catalog {old}")).await;
    assert_refusal(&result, NO_MAJORITY);
    cluster.put_objects("after", [1]).await?;
    cluster.finish()
}
