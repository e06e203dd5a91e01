//! Returns signed revocations to a catalog that has lost them, as after a restore.

use crate::CatalogClient;
use coravel_protocol::command::Command;
use coravel_types::ClusterMap;
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Never returns.
pub(crate) async fn return_lost_revocations(
    catalog: CatalogClient,
    mut maps: watch::Receiver<Arc<ClusterMap>>,
) {
    // The initial map is empty, and not the catalog's.
    drop(maps.changed().await);
    let mut changes = catalog.get_endpoint().subscribe_revocations();
    loop {
        let known = catalog.get_endpoint().get_permanent_revocations().signed;
        let mut lost: Vec<_> = known
            .difference(&maps.borrow().membership.signed_revocations)
            .cloned()
            .collect();
        if lost.is_empty() {
            tokio::select! {
                Ok(()) = changes.changed() => {}
                Ok(()) = maps.changed() => {}
            }
            continue;
        }
        // Every process does this at once, so each starts with another revocation.
        lost.shuffle(&mut rand::rng());
        for signed in lost {
            if maps
                .borrow()
                .membership
                .signed_revocations
                .contains(&signed)
            {
                continue;
            }
            let revocation = signed.revocation;
            let result = catalog.run_command(Command::Revoke(signed)).await;
            tracing::warn!(
                ?revocation,
                ?result,
                "resending a revocation that the catalog lacks"
            );
        }
        sleep(RETRY_DELAY).await;
    }
}
