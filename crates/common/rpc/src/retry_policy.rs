//! When a process repeats or hedges a catalog request. No I/O.
//!
//! A slow catalog is slow for all nodes at once, and a hedge can cost a TLS handshake. So their
//! delays grow with their number (journal/node-storms.md).

use coravel_types::Identity;
use std::time::Duration;

const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A replica with 200 watchers delays an update by up to 20 ms.
const VERSION_HEDGE_DELAY: Duration = Duration::from_millis(50);
const RETRY_DELAY_STEP: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(50);
/// No user waits for a node's requests.
const MAX_NODE_RETRY_DELAY: Duration = Duration::from_millis(300);
/// A node's delays are multiplied by the number of such sets of nodes, rounded up.
const NODES_PER_DELAY_FACTOR: usize = 250;
/// A node that leaves a silent leader after 3 s must reach the next within its `report_timeout`.
const MAX_DELAY_FACTOR: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct RetryPolicy {
    /// A request without an answer is also sent to the next replica after this delay.
    pub hedge_delay: Duration,
    /// After this wait for a map version, another replica is asked for it.
    pub version_hedge_delay: Duration,
    retry_delay_step: Duration,
    max_retry_delay: Duration,
}

impl RetryPolicy {
    pub fn new(caller: Identity, node_count: usize) -> Self {
        let (factor, max_retry_delay) = match caller {
            Identity::Node(_) => (
                node_count.div_ceil(NODES_PER_DELAY_FACTOR),
                MAX_NODE_RETRY_DELAY,
            ),
            _ => (1, MAX_RETRY_DELAY),
        };
        let factor = factor.clamp(1, MAX_DELAY_FACTOR) as u32;
        Self {
            hedge_delay: HEDGE_DELAY * factor,
            version_hedge_delay: VERSION_HEDGE_DELAY * factor,
            retry_delay_step: RETRY_DELAY_STEP * factor * factor,
            max_retry_delay: max_retry_delay * factor,
        }
    }

    /// `retry_count` omits the failures of the first pass over the replicas, which has no delay.
    pub fn compute_retry_delay(&self, retry_count: usize) -> Duration {
        (self.retry_delay_step * retry_count as u32)
            .min(self.max_retry_delay)
            .mul_f32(rand::random_range(0.5..1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{NodeId, OperatorId};

    const NODE: Identity = Identity::Node(NodeId {
        operator: OperatorId(0),
        index: 0,
    });

    /// Returns the attempts of all nodes in the first two seconds without a leader.
    fn count_attempts(node_count: usize) -> usize {
        let policy = RetryPolicy::new(NODE, node_count);
        let mut elapsed = Duration::ZERO;
        let retries = (1..).take_while(|&retry_count| {
            elapsed += policy.compute_retry_delay(retry_count);
            elapsed < Duration::from_secs(2)
        });
        node_count * retries.count()
    }

    #[test]
    fn thousand_nodes_retry_less_than_twice_as_often_as_a_quarter_of_them() {
        assert!(count_attempts(1000) < 2 * count_attempts(250));
    }

    #[test]
    fn only_nodes_of_a_large_cluster_delay_their_hedges() {
        let get_delay = |caller, node_count| RetryPolicy::new(caller, node_count).hedge_delay;
        assert_eq!(get_delay(Identity::Admin, 5000), HEDGE_DELAY);
        assert_eq!(get_delay(NODE, 0), HEDGE_DELAY);
        assert_eq!(get_delay(NODE, 5000), 4 * HEDGE_DELAY);
    }
}
