//! Names the causes for which the gateway fails requests, for its readiness and the cluster's status.

use crate::audit::AuditLog;
use coravel_client::Client;
use coravel_service::{ProblemKind, Readiness};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The catalog notices within this time that a node is down, which is not the gateway's problem.
const UNREACHABLE_DELAY: Duration = Duration::from_secs(5);
const MAX_NAMED_NODE_COUNT: usize = 6;

/// Never returns.
pub(crate) async fn track_problems(client: Client, audit_log: AuditLog, readiness: Readiness) {
    let mut all_reachable_at = Instant::now();
    loop {
        let problem = audit_log
            .reserve_record()
            .is_none()
            .then(|| "the audit log cannot be written, so every request is refused".to_owned());
        readiness.set_problem(ProblemKind::AuditLog, problem);

        let nodes = client.list_unreachable_nodes();
        if nodes.is_empty() {
            all_reachable_at = Instant::now();
        }
        let problem = (all_reachable_at.elapsed() > UNREACHABLE_DELAY).then(|| {
            let names = nodes.iter().take(MAX_NAMED_NODE_COUNT);
            let names: Vec<_> = names
                .map(|(id, address)| format!("{id} at {address}"))
                .collect();
            let (count, names) = (nodes.len(), names.join(", "));
            format!("cannot reach the advertised addresses of {count} nodes that are up: {names}")
        });
        readiness.set_problem(ProblemKind::UnreachableNodes, problem);
        sleep(POLL_INTERVAL).await;
    }
}
