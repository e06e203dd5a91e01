//! The catalog leader's policy: it observes the nodes and decides which commands to log.
//!
//! Nothing here is replicated. The crate reads the state through [`coravel_catalog_state::View`]
//! and returns commands, so a release may change any rule without making replicas diverge. It has
//! no socket and no clock. Its integration tests share the fixtures of `catalog/state/tests`.

mod monitor;
mod placement;
mod planner;

pub use monitor::{MissingLease, Monitor, MonitorConfig, ReportStreamId};
pub use planner::{
    ClusterHealth, PlanOutcome, RegistrationPlan, is_planned_command, plan_adoption, plan_command,
    plan_host_replacement, plan_maintenance, plan_registrations,
};
