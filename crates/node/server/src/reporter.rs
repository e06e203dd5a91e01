//! The stream of reports to the catalog leader.

use crate::context::NodeContext;
use crate::planner::ReportedRanges;
use crate::registration::wait_until_registered;
use coravel_protocol::gaps::EditBudget;
use coravel_protocol::status::{NodeReport, RepairProgress};
use coravel_service::{ProblemKind, Readiness};
use coravel_transport::Stream;
use coravel_types::DiskHealth;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const REPORT_INTERVAL: Duration = Duration::from_millis(950);
/// Changes within this time of a report share the next report.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(20);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const RATE_WINDOW: Duration = Duration::from_secs(3);

/// The node is ready while it can report, unless its disk has failed.
pub async fn send_reports(context: &NodeContext, readiness: Readiness) -> Infallible {
    let mut rate = RateEstimator::default();
    let boot_id = rand::random();
    loop {
        wait_until_registered(context).await;
        let mut maps = context.view.subscribe_map();
        let incarnation = maps.borrow().version.incarnation;
        match context.view.get_catalog().open_report_stream().await {
            Ok(stream) => tokio::select! {
                () = stream.wait_until_closed() => {}
                // The leader of a superseded catalog accepts reports for as long as it runs.
                _ = maps.wait_for(|map| map.version.incarnation != incarnation) => {}
                () = report_on_stream(context, stream, boot_id, &readiness, &mut rate) => {}
            },
            Err(error) => {
                let problem = format!("cannot report to the catalog leader: {error}");
                tracing::warn!("{problem}");
                readiness.set_problem(ProblemKind::Catalog, Some(problem));
            }
        }
        sleep(RECONNECT_DELAY.mul_f32(rand::random_range(0.5..1.5))).await;
    }
}

/// Returns when a send fails or the node's certificate expires.
async fn report_on_stream(
    context: &NodeContext,
    mut stream: Stream,
    boot_id: u64,
    readiness: &Readiness,
    rate: &mut RateEstimator,
) {
    let endpoint = context.view.get_endpoint();
    let mut ranges = ReportedRanges::default();
    // This stream outlasts the certificate, without which nobody can connect to the node.
    while std::time::SystemTime::now() <= endpoint.get_credentials().get_expiry() {
        let report = build_report(context, boot_id, rate, &mut ranges);
        if !matches!(
            timeout(SEND_TIMEOUT, stream.send_message(&report)).await,
            Ok(Ok(()))
        ) {
            return;
        }
        for (kind, health, problem) in [
            (
                ProblemKind::FailedDisk,
                DiskHealth::Failed,
                "its disk has failed",
            ),
            (ProblemKind::FullDisk, DiskHealth::Full, "its disk is full"),
        ] {
            readiness.set_problem(kind, (report.disk_health == health).then(|| problem.into()));
        }
        readiness.set_problem(ProblemKind::Catalog, None);
        readiness.set_ready(true);
        let sent_at = Instant::now();
        drop(timeout(REPORT_INTERVAL, context.wakeups.report.notified()).await);
        if let Some(delay) = MIN_REPORT_INTERVAL.checked_sub(sent_at.elapsed()) {
            sleep(delay).await;
        }
    }
}

fn build_report(
    context: &NodeContext,
    boot_id: u64,
    rate: &mut RateEstimator,
    ranges: &mut ReportedRanges,
) -> NodeReport {
    let disk = context.get_disk_status();
    let repairer = &context.repairer;
    let planner = context.planner.lock();
    let backlog = planner.summarize_backlog();
    let offers = context.offers.lock().clone();
    NodeReport {
        boot_id,
        offered_group_count: offers.group_count,
        offered_bytes: offers.live_bytes,
        max_feature_level: context.safety_record.get_max_feature_level(),
        seen_indexes: context.checkpointer.state.lock().seen_indexes.clone(),
        map_version: planner.get_map_version(),
        disk_incarnation: context.store.get_disk_incarnation(),
        disk_health: disk.health,
        used_bytes: disk.used_bytes,
        free_bytes: disk.free_bytes,
        groups: match disk.health {
            DiskHealth::Failed => Vec::new(),
            DiskHealth::Healthy | DiskHealth::Full => planner.list_reconciled_groups().collect(),
        },
        repair: RepairProgress {
            in_flight_count: repairer.get_in_flight_count(),
            restored_bytes: repairer.get_restored_bytes(),
            // Concurrent repairs finish together, so an estimate needs the bytes before commit.
            pending_bytes: backlog
                .pending_bytes
                .saturating_sub(repairer.get_uncommitted_bytes())
                .max(backlog.pending_count),
            bytes_per_second: rate.estimate_rate(Instant::now(), repairer.get_received_bytes()),
            ..backlog
        },
        gaps: Some(planner.build_group_gaps(ranges, EditBudget::PER_REPORT)),
        unrecoverable_segments: Vec::new(),
        unattempted_segments: Vec::new(),
        incomplete_groups: Vec::new(),
        moving_groups: Vec::new(),
    }
}

/// The samples of a counter within `RATE_WINDOW`, and the last one before it.
#[derive(Default)]
struct RateEstimator(VecDeque<(Instant, u64)>);

impl RateEstimator {
    /// Adds a sample, and returns the counter's increase per second.
    fn estimate_rate(&mut self, now: Instant, total: u64) -> u64 {
        self.0.push_back((now, total));
        while self
            .0
            .get(1)
            .is_some_and(|&(time, _)| now - time > RATE_WINDOW)
        {
            self.0.pop_front();
        }
        let (start, start_total) = self.0[0];
        ((total - start_total) as f64 / (now - start).max(MIN_REPORT_INTERVAL).as_secs_f64()) as u64
    }
}
