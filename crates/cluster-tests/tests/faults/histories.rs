//! The short form of `scripts/test-long`.

use anyhow::Result;
use coravel_cluster_tests::nemesis::run_seed;
use futures::future::try_join_all;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn histories_under_seeded_faults_keep_every_promise() -> Result<()> {
    for summary in try_join_all((1..=4).map(run_seed)).await? {
        assert!(
            summary.acknowledged_count > 0 && summary.read_count > 0,
            "{summary:?}"
        );
    }
    Ok(())
}
