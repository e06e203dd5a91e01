//! Takes the reachable operators from six to three and back, and probes P5 at each count.

use super::Nemesis;
use super::plan::{FaultKind, Interruption};
use crate::history::{Action, Outcome, Upload};
use crate::{SEGMENT_SIZE, wait_until};
use anyhow::{Result, ensure};
use coravel_types::{SLOT_COUNT, Slot, WRITE_QUORUM};
use futures::future::try_join_all;
use rand::Rng;
use std::time::Duration;
use tokio::time::sleep;

/// Has six projections when the sequence starts.
const READ_PROBE_KEY: &str = "history/once/read-probe";
const WRITE_PROBE_KEY: &str = "history/write-probe";
const READ_QUORUM: usize = 4;
/// How long the workload runs at each count, in addition to the probes.
const STEP_DURATION: Duration = Duration::from_millis(200);

impl Nemesis<'_> {
    pub(super) async fn run_quorum_sequence(
        &mut self,
        steps: [(Slot, Interruption); 3],
    ) -> Result<()> {
        self.wait_for_write(READ_PROBE_KEY).await?;
        self.restore_redundancy(false).await?;
        let mut outage_start_us = 0;
        let mut operator_count = SLOT_COUNT;
        for (slot, interruption) in steps {
            let names = self.list_slot_nodes(slot)?;
            operator_count -= 1;
            self.log_step(format!(
                "{operator_count} operators: {interruption:?} on {names:?}"
            ));
            self.begin_fault(FaultKind::Interrupt(interruption), &names)?;
            if interruption == Interruption::Pause {
                self.cluster.wait_until_paused(&names).await?;
            }
            if operator_count == WRITE_QUORUM - 1 {
                outage_start_us = self.recorder.get_time_us();
            }
            self.probe_cluster(operator_count, true).await?;
        }
        for (slot, interruption) in steps.into_iter().rev() {
            let names = self.list_slot_nodes(slot)?;
            operator_count += 1;
            if operator_count == WRITE_QUORUM {
                self.recorder
                    .record_event(outage_start_us, "", Action::Outage, String::new());
            }
            self.log_step(format!("{operator_count} operators: {names:?} return"));
            self.end_fault(FaultKind::Interrupt(interruption), &names)?;
            self.probe_cluster(operator_count, false).await?;
        }
        Ok(self
            .cluster
            .wait_until_ready(&self.list_expected_processes()?)
            .await?)
    }

    /// While operators are being lost, a read must succeed at once. One that has just returned may
    /// need time to start.
    async fn probe_cluster(&mut self, operator_count: usize, is_descending: bool) -> Result<()> {
        if operator_count >= READ_QUORUM {
            let reads = (0..self.recorder.get_gateway_count()).map(async |gateway| {
                let read_probe = async || {
                    Ok(self
                        .recorder
                        .get_object(gateway, READ_PROBE_KEY, None)
                        .await
                        .is_some())
                };
                if !is_descending {
                    return wait_until(
                        &format!("a read with {operator_count} operators"),
                        read_probe,
                    )
                    .await;
                }
                let client = &self.cluster.s3[gateway];
                let result = client.get_object(READ_PROBE_KEY).await.map(drop);
                ensure!(
                    result.is_ok(),
                    "a read with {operator_count} operators: {result:?}"
                );
                read_probe().await.map(drop)
            });
            try_join_all(reads).await?;
        }
        if operator_count >= WRITE_QUORUM {
            self.wait_for_write(WRITE_PROBE_KEY).await?;
        } else if is_descending && operator_count == READ_QUORUM {
            self.check_refusals().await?;
        }
        sleep(STEP_DURATION).await;
        Ok(())
    }

    /// Uses clients with a long timeout, so that each request gets the gateway's own answer.
    async fn check_refusals(&self) -> Result<()> {
        let client = &self.cluster.s3[0];
        let (data, empty, delete) = tokio::join!(
            client.put_object(READ_PROBE_KEY, vec![1; 1000]),
            client.put_object(READ_PROBE_KEY, Vec::new()),
            client.delete_object(READ_PROBE_KEY),
        );
        for result in [data.map(drop), empty.map(drop), delete] {
            let is_refused = result
                .as_ref()
                .is_err_and(|error| error.get_status() == Some(503));
            ensure!(
                is_refused,
                "expected 503 with four operators, got {result:?}"
            );
        }
        Ok(())
    }

    async fn wait_for_write(&mut self, key: &str) -> Result<()> {
        wait_until(&format!("a write of {key}"), async || {
            let upload = Upload {
                seed: self.random.random(),
                size: SEGMENT_SIZE + 1000,
                is_multipart: false,
            };
            let gateway = self
                .random
                .random_range(0..self.recorder.get_gateway_count());
            Ok(self.recorder.put_object(gateway, key, upload, None).await == Outcome::Acknowledged)
        })
        .await
    }
}
