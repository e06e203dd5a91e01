//! The task that writes the node's checkpoints.

use crate::context::NodeContext;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// Changes within this time of a checkpoint share the next one.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);

/// Writes periodically, and at once when a watermark decreases or the owned groups change.
pub async fn write_checkpoints(context: &NodeContext) -> Infallible {
    loop {
        let interval = CHECKPOINT_INTERVAL.mul_f32(rand::random_range(0.5..1.0));
        drop(timeout(interval, context.wakeups.checkpoint.notified()).await);
        context
            .checkpointer
            .record_watermarks(&context.planner, &context.store);
        context.write_checkpoint().await;
        sleep(MIN_CHECKPOINT_INTERVAL).await;
    }
}
