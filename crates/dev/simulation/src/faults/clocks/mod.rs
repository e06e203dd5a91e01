//! Rounds of clock faults, which alternate with the ordinary rounds.

mod checker;
mod plan;
mod workload;

use super::gateway::Gateway;
use super::plan::{Fault, FaultKind, generate_round};
use super::{PlantedBug, Run};
use crate::cluster::REPLICA_COUNT;
use crate::engine::{HostId, get_true_unix_ms, wake_process, with_world};
use anyhow::{Context, Result, ensure};
use checker::{ClockChecker, ErrorBounds, ErrorPeriod, Observation};
use plan::{ClockPlan, DAY_MS, Disruption, generate_clock_plan};
use rand::Rng;
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use workload::ClockWorkload;

/// Exceeds every step, so that a slow host accepts its peers.
pub const CERTIFICATE_AGE: Duration = Duration::from_hours(60 * 24);
const NANOSECONDS_PER_MS: i64 = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);
/// A slew lasts this long before the disruption, so that its error reaches 5 s.
const SLEW_DURATION: Duration = Duration::from_secs(60);
/// Covers several readings of the hosts' clocks by each replica.
const SAMPLING_DURATION: Duration = Duration::from_secs(3);
/// Covers the abandoned writes that may still commit after their faults have ended.
const QUIESCENCE_DURATION: Duration = Duration::from_secs(20);

/// The number of observations that were compared with the true time.
#[derive(Debug, Default, Serialize)]
pub struct ClockSummary {
    verified_date_count: usize,
    verified_retention_count: usize,
    verified_expiry_count: usize,
    verified_overwrite_count: usize,
}

pub struct ClockRun {
    workload: Arc<ClockWorkload>,
    pub summary: ClockSummary,
    checker: ClockChecker,
    /// The errors while no clock has a fault.
    baseline: ErrorPeriod,
    plans: Vec<ClockPlan>,
    planted_bug: Option<PlantedBug>,
}

fn get_wall_error_ns(host: HostId) -> i64 {
    with_world(|world| world.hosts[host].clock.get_wall_error_ns())
}

fn step_wall_clock(host: HostId, step_ns: i64) {
    with_world(|world| world.hosts[host].clock.step_wall_clock(step_ns));
}

fn set_slews(hosts: &[HostId], slew_ppm: i64) {
    for &host in hosts {
        with_world(|world| world.hosts[host].clock.set_slew(slew_ppm));
        wake_process(host);
    }
}

impl ClockRun {
    /// Records the errors that `plan` has permitted from `start_unix_ms` until now.
    fn record_errors(&mut self, plan: &ClockPlan, gateways: &[HostId], start_unix_ms: i64) {
        let get_step_ms = |host: &HostId| plan.steps_ms.get(host).copied().unwrap_or(0);
        let slew_ms = (get_true_unix_ms() - start_unix_ms) * plan.slew_ppm / 1_000_000;
        let find_slew_bounds = |hosts: &[HostId]| {
            let is_slewed = hosts.iter().any(|host| plan.slewed_hosts.contains(host));
            ErrorBounds::from_error(if is_slewed { slew_ms } else { 0 })
        };
        let mut steps_ms = Vec::from_iter(plan.replicas.iter().map(get_step_ms));
        steps_ms.sort_unstable();
        let median_step = ErrorBounds::from_error(steps_ms[REPLICA_COUNT / 2]);
        // Without a majority of right readings, the dates follow the leader's monotonic clock.
        let catalog_slew = find_slew_bounds(&plan.replicas);
        let gateway_steps = gateways.iter().map(get_step_ms);
        let gateway_step = gateway_steps
            .map(ErrorBounds::from_error)
            .fold(ErrorBounds::default(), ErrorBounds::merge_bounds);
        let baseline = &mut self.baseline;
        let skew = baseline.gateways;
        let period = ErrorPeriod {
            start_unix_ms,
            catalog: skew
                .add_bounds(median_step)
                .merge_bounds(baseline.catalog)
                .add_bounds(catalog_slew),
            gateways: skew
                .add_bounds(gateway_step)
                .add_bounds(find_slew_bounds(gateways)),
        };
        // Dates step back only from a lead of over a day.
        if median_step.lead_ms <= DAY_MS {
            baseline.catalog.lead_ms = period.catalog.lead_ms;
        }
        baseline.start_unix_ms = get_true_unix_ms();
        self.checker.periods.extend([period, *baseline]);
        self.checker.slew_lead_ms += catalog_slew.lead_ms;
    }

    /// Fails with the first violation of each kind.
    fn check_observations(&mut self) -> Result<()> {
        let observations = std::mem::take(&mut *self.workload.observations.lock());
        let mut violations = Vec::new();
        for (subject, observation) in observations {
            *match observation {
                Observation::Date { .. } => &mut self.summary.verified_date_count,
                Observation::RetentionEnd { .. } => &mut self.summary.verified_retention_count,
                Observation::Expiry { .. } => &mut self.summary.verified_expiry_count,
                Observation::Overwrite { .. } => &mut self.summary.verified_overwrite_count,
            } += 1;
            let kind = std::mem::discriminant(&observation);
            if violations.iter().all(|(other, _)| *other != kind)
                && let Some(violation) = self.checker.find_violation(&observation)
            {
                violations.push((kind, format!("{violation}: {subject}, {observation:?}")));
            }
        }
        let lines = Vec::from_iter(violations.into_iter().map(|(_, line)| line));
        ensure!(lines.is_empty(), "{}", lines.join("\n"));
        Ok(())
    }
}

impl Run {
    pub(super) fn start_clock_workload(
        &mut self,
        gateways: Vec<Gateway>,
        planted_bug: Option<PlantedBug>,
    ) -> Result<()> {
        self.cluster.create_bucket(workload::PLAIN_BUCKET, false)?;
        self.cluster.create_bucket(workload::LOCKED_BUCKET, true)?;
        let workload = Arc::new(ClockWorkload::new(gateways));
        let skew = ErrorBounds::from_error(self.cluster.options.max_clock_skew.as_millis() as i64);
        let baseline = ErrorPeriod {
            start_unix_ms: 0,
            catalog: skew,
            gateways: skew,
        };
        self.clock_run = Some(ClockRun {
            workload: workload.clone(),
            summary: ClockSummary::default(),
            checker: ClockChecker {
                periods: vec![baseline],
                slew_lead_ms: 0,
            },
            baseline,
            plans: Vec::new(),
            planted_bug,
        });
        let seed = self.random.random();
        let task = async move { workload.run_clients(seed).await };
        self.cluster
            .processes
            .spawn_task(self.cluster.admin_host, task);
        Ok(())
    }

    pub(super) fn get_clock_workload(&self) -> Option<Arc<ClockWorkload>> {
        Some(self.clock_run.as_ref()?.workload.clone())
    }

    fn get_clock_run(&mut self) -> &mut ClockRun {
        let clock_run = self.clock_run.as_mut();
        clock_run.expect("start_clock_workload was called")
    }

    /// Does nothing without `--clocks`. All clocks are right afterwards.
    pub(super) fn run_clock_round(&mut self) -> Result<()> {
        if self.clock_run.is_none() {
            return Ok(());
        }
        let leader = self.wait_for_catalog_voters()?;
        let plan = generate_clock_plan(&self.cluster, leader, &mut self.random);
        self.log_step(format!("begin {plan:?}, under leader {leader}"));
        self.get_clock_run().plans.push(plan.clone());
        let (start_unix_ms, gateways) = (get_true_unix_ms(), self.cluster.gateways.clone());
        let result = self.run_clock_faults(&plan);
        self.get_clock_run()
            .record_errors(&plan, &gateways, start_unix_ms);
        result.with_context(|| format!("the round of {plan:?} failed"))?;
        self.cluster.processes.advance_time(SAMPLING_DURATION);
        self.verify_clock_promises()
    }

    fn run_clock_faults(&mut self, plan: &ClockPlan) -> Result<()> {
        let mut steps_ms = plan.steps_ms.clone();
        if self.get_clock_run().planted_bug == Some(PlantedBug::SharedClockSteps)
            && let Some(&step_ms) = steps_ms.get(&plan.replicas[REPLICA_COUNT / 2])
        {
            steps_ms.extend(self.cluster.gateways.iter().map(|&host| (host, step_ms)));
        }
        let hosts = steps_ms.keys().chain(&plan.slewed_hosts);
        let skews_ns = BTreeMap::from_iter(hosts.map(|&host| (host, get_wall_error_ns(host))));
        if !plan.slewed_hosts.is_empty() {
            set_slews(&plan.slewed_hosts, plan.slew_ppm);
            self.run_without_workloads(|run| {
                run.cluster.processes.advance_time(SLEW_DURATION);
                Ok(())
            })?;
        }
        for (&host, step_ms) in &steps_ms {
            step_wall_clock(host, step_ms * NANOSECONDS_PER_MS);
        }
        let delay = SAMPLING_DURATION.mul_f64(self.random.random());
        self.cluster.processes.advance_time(delay);
        self.run_disruption(plan)?;
        self.cluster.processes.advance_time(SAMPLING_DURATION);
        self.log_step("correct the clocks".to_owned());
        set_slews(&plan.slewed_hosts, 0);
        for (host, skew_ns) in skews_ns {
            step_wall_clock(host, skew_ns - get_wall_error_ns(host));
        }
        self.wait_for_catalog_voters()?;
        self.cluster.processes.advance_time(SAMPLING_DURATION);
        Ok(())
    }

    fn run_disruption(&mut self, plan: &ClockPlan) -> Result<()> {
        let build_fault = |kind, hosts: &[HostId], begin_time, end_time| Fault {
            kind,
            hosts: hosts.to_vec(),
            begin_time,
            end_time,
        };
        let leader = self.cluster.wait_for_status("a leader", |_| true)?;
        let leader = leader.catalog.leader.0 as HostId;
        let faults = match plan.disruption {
            Disruption::None => Vec::new(),
            Disruption::Restart => {
                // The catalog serves once the fourth replica runs. Until then, the others read
                // only each other's clocks.
                let mut end_time = (5 * SECOND).mul_f64(self.random.random());
                let mut faults = Vec::new();
                let last_delay = if self.random.random_bool(0.7) {
                    10 * SECOND
                } else {
                    Duration::ZERO
                };
                for (indexes, max_delay) in
                    [(0..3, Duration::ZERO), (3..4, SECOND), (4..5, last_delay)]
                {
                    end_time += max_delay.mul_f64(self.random.random());
                    let hosts = &plan.replicas[indexes];
                    faults.push(build_fault(
                        FaultKind::Kill,
                        hosts,
                        Duration::ZERO,
                        end_time,
                    ));
                }
                faults
            }
            Disruption::Handover => {
                let index = self.random.random_range(0..self.cluster.gateways.len());
                let gateway = &self.cluster.gateways[index..=index];
                let pause = 2 * SECOND + (10 * SECOND).mul_f64(self.random.random());
                vec![
                    build_fault(FaultKind::Pause, gateway, Duration::ZERO, pause),
                    build_fault(FaultKind::Stop, &[leader], SECOND, 2 * SECOND),
                ]
            }
            Disruption::Restore => {
                return self.run_without_workloads(|run| run.restore_catalog(&plan.replicas));
            }
            Disruption::Faults => {
                let mut faults = generate_round(&self.cluster, leader, &mut self.random);
                faults.retain(|fault| !fault.is_storage_loss());
                faults
            }
        };
        self.run_faults(&faults)
    }

    /// The first of `replicas` restores the backup.
    fn restore_catalog(&mut self, replicas: &[HostId]) -> Result<()> {
        self.cluster.processes.advance_time(QUIESCENCE_DURATION);
        let name = format!("backup-{}", self.get_clock_run().plans.len());
        let backup = self.cluster.write_backup(&name)?;
        self.log_step(format!("restore {name}"));
        self.cluster.start_restored_catalog(replicas, &backup)?;
        // The commits after the backup are the catalog's own, and none is a request of a workload.
        self.cluster.accept_losses()
    }

    /// Does nothing without `--clocks`.
    pub(super) fn verify_clock_promises(&mut self) -> Result<()> {
        let Some(workload) = self.get_clock_workload() else {
            return Ok(());
        };
        self.run_user_task(async move { workload.observe_all_keys().await })?;
        let clock_run = self.get_clock_run();
        let result = clock_run.check_observations();
        result.with_context(|| format!("after {:?}", clock_run.plans))
    }
}
