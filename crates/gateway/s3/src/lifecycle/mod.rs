//! Lifecycle rules: what expires when, and the tasks that delete it (journal/lifecycle.md).

mod metrics;
mod progress;
mod rule_cache;
mod rules;
mod scan;
mod scheduler;

pub(crate) use rule_cache::RuleCache;
pub(crate) use rules::{Expiration, Filter, NoncurrentExpiration, Rule, RuleDocument};
pub(crate) use scheduler::Scheduler;
