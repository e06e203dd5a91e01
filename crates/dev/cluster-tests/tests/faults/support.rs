//! Helpers that several test modules share.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coravel_cluster_tests::disk::list_projections;
use coravel_cluster_tests::history::{
    Recorder, RefusalCauses, Workload, WorkloadOptions, check_history, find_failure,
};
use coravel_cluster_tests::{
    Objects, RequestThreads, SEGMENT_SIZE, STRIPE_SIZE, StallProbe, TestCluster,
};
use coravel_protocol::status::{ClusterStatus, NodeStatus, OperatorStatus};
use coravel_s3_client::{RequestBody, S3Client, S3Error};
use coravel_types::Identity;
use futures::{FutureExt, StreamExt, stream};
use std::fmt::Debug;
use std::sync::Arc;
use tokio::{sync::oneshot, task::JoinHandle};

/// Stores objects of up to three segments, and waits until all have six projections.
pub async fn preload_objects(cluster: &TestCluster, prefix: &str, count: usize) -> Result<Objects> {
    let sizes = [1000, STRIPE_SIZE + 1, SEGMENT_SIZE, 2 * SEGMENT_SIZE + 1];
    let objects = cluster
        .put_objects(prefix, sizes.into_iter().cycle().take(count))
        .await?;
    cluster.wait_until_repaired().await?;
    Ok(objects)
}

/// Checks that the objects return to six correct projections, and removes the cluster.
pub async fn finish_with_objects(cluster: TestCluster, objects: &Objects) -> Result<()> {
    cluster.wait_until_repaired().await?;
    cluster.verify_objects(objects.keys()).await?;
    cluster.check_objects(objects).await?;
    cluster.finish()
}

pub fn count_projections(cluster: &TestCluster, names: &[impl AsRef<str>]) -> Result<usize> {
    let count_on_node =
        |name: &str| Ok(list_projections(&cluster.get_process(name)?.data_dir).len());
    names.iter().map(|name| count_on_node(name.as_ref())).sum()
}

pub fn find_operator<'a>(status: &'a ClusterStatus, name: &str) -> &'a OperatorStatus {
    let operator = status
        .operators
        .iter()
        .find(|operator| operator.name == name);
    operator.expect("the operator is enrolled")
}

pub async fn wait_for_node(
    cluster: &TestCluster,
    name: &str,
    condition: &str,
    is_satisfied: impl Fn(&NodeStatus) -> bool,
) -> Result<ClusterStatus> {
    let identity = cluster.get_process(name)?.identity;
    let waiting = cluster.wait_for(condition, |status| {
        status
            .nodes
            .iter()
            .any(|node| Identity::Node(node.id) == identity && is_satisfied(node))
    });
    waiting.await.with_context(|| name.to_owned())
}

pub fn check_refusal(result: Result<impl Debug, S3Error>) -> Result<()> {
    let is_refused = result
        .as_ref()
        .is_err_and(|error| error.get_status() == Some(503));
    ensure!(is_refused, "expected 503, got {result:?}");
    Ok(())
}

pub async fn check_absence(cluster: &TestCluster, key: &str) -> Result<()> {
    let result = cluster.s3[0].get_object(key).await.map(|body| body.len());
    let is_absent = result
        .as_ref()
        .is_err_and(|error| error.get_status() == Some(404));
    ensure!(is_absent, "expected 404 for {key}, got {result:?}");
    Ok(())
}

/// The history workload, for a change that must not fail any request.
pub struct Load {
    pub recorder: Arc<Recorder>,
    pub workload: Workload,
    stall_probe: Option<StallProbe>,
}

impl Load {
    pub fn start(cluster: &TestCluster) -> Self {
        let recorder = Arc::new(Recorder::new(cluster.s3.clone()));
        // Only parts have 1 MiB or more, and no two writes share a part.
        let stall_probe = Some(StallProbe::start(
            cluster,
            recorder.clone(),
            RequestThreads::Foreground,
        ));
        let workload = Workload::start(recorder.clone(), &WorkloadOptions::new(1));
        Self {
            recorder,
            workload,
            stall_probe,
        }
    }

    /// Checks that no request has failed so far. May be called once.
    pub fn check_availability(&mut self) -> Result<()> {
        let events = self.recorder.list_events();
        let stall_probe = self.stall_probe.take().context("the probe has ended")?;
        let causes = RefusalCauses {
            machine_stalls: stall_probe.collect_stalls()?,
        };
        let failure = find_failure(&events, &causes);
        ensure!(
            failure.is_none(),
            "a request failed: {failure:?}, with {causes:?}"
        );
        Ok(())
    }

    pub async fn stop_and_check(mut self, cluster: &TestCluster) -> Result<()> {
        self.workload.stop_clients().await;
        let keys = self.workload.read_all_keys().await?;
        assert_eq!(check_history(&self.recorder.list_events()), []);
        self.check_availability()?;
        cluster.wait_until_repaired().await?;
        cluster.verify_objects(&keys).await
    }
}

/// Starts a PUT that sends the last byte of `content` only once the returned sender is dropped.
pub fn start_partial_put(
    client: &S3Client,
    key: &str,
    content: Bytes,
) -> (oneshot::Sender<()>, JoinHandle<Result<String, S3Error>>) {
    let (sender, receiver) = oneshot::channel::<()>();
    let (size, mut head) = (content.len() as u64, content);
    let tail = head.split_off(head.len() - 1);
    let chunks = stream::iter([head]).chain(stream::once(receiver.map(|_| tail)));
    let (client, key) = (client.clone(), key.to_owned());
    let put = async move {
        client
            .put_object(&key, RequestBody::from_stream(size, chunks))
            .await
    };
    (sender, tokio::spawn(put))
}
