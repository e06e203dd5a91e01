//! Stores the catalog's heads, promises and placement map, which grant it its lease and fence
//! every other catalog. It needs neither a cluster map nor a registration: a catalog without a
//! lease provides neither.

mod store;

pub use store::HeadStore;

use crate::context::NodeContext;
use coravel_protocol::head::{
    HEAD_INTERVAL, Head, HeadAction, HeadReport, HeadRequest, LeaseEpoch, PLACEMENT_CHUNK_SIZE,
    PlacementUpdate, Signed,
};
use coravel_runtime::{CpuClass, run_blocking};
use coravel_service::{ProblemKind, Readiness};
use coravel_transport::{Stream, TransportError};
use coravel_types::{CatalogHostId, CommitIndex};
use parking_lot::Mutex;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, error::Elapsed, sleep, timeout};

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// Bounds one message, which can be a whole placement map.
const MESSAGE_TIMEOUT: Duration = HEAD_INTERVAL.saturating_mul(20);
/// After one to two times this delay with a leader that has no lease, the node searches for another
/// one. An old or abandoned catalog would otherwise keep it from the current one.
const LEADER_SEARCH_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
enum ExchangeError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("the leader was silent for {MESSAGE_TIMEOUT:?}")]
    Timeout(#[from] Elapsed),
    #[error("the leader has no lease")]
    NoLease,
}

struct HeadExchange<'a> {
    context: &'a NodeContext,
    readiness: Readiness,
    /// Shared only with the blocking job that this task awaits.
    store: Arc<Mutex<HeadStore>>,
    /// The start of the process, or its last acknowledgement of a head.
    last_renewal: Instant,
    /// The epoch of the last head that this process has tried to store.
    last_epoch: Option<LeaseEpoch>,
    is_write_failing: bool,
}

pub async fn exchange_heads(
    context: &NodeContext,
    store: HeadStore,
    readiness: Readiness,
) -> Infallible {
    let mut exchange = HeadExchange {
        context,
        readiness,
        store: Arc::new(store.into()),
        last_renewal: Instant::now(),
        last_epoch: None,
        is_write_failing: false,
    };
    let catalog = context.view.get_catalog();
    let mut search_cursor = CatalogHostId(0);
    loop {
        match catalog.open_head_stream().await {
            Ok(stream) => {
                let Err(error) = exchange.serve_stream(stream).await;
                tracing::debug!(%error, "the stream of heads ended");
                if matches!(error, ExchangeError::NoLease | ExchangeError::Timeout(_)) {
                    search_cursor = catalog.redirect_leader_search(search_cursor);
                }
            }
            Err(error) => tracing::debug!(%error, "cannot open the stream of heads"),
        }
        sleep(RECONNECT_DELAY.mul_f32(rand::random_range(0.5..1.5))).await;
    }
}

impl HeadExchange<'_> {
    async fn serve_stream(&mut self, mut stream: Stream) -> Result<Infallible, ExchangeError> {
        let search_delay = LEADER_SEARCH_DELAY.mul_f32(rand::random_range(1.0..2.0));
        let mut last_lease = Instant::now();
        loop {
            timeout(MESSAGE_TIMEOUT, stream.send_message(&self.build_report())).await??;
            if last_lease.elapsed() > search_delay {
                return Err(ExchangeError::NoLease);
            }
            let request: HeadRequest = timeout(MESSAGE_TIMEOUT, stream.receive_message()).await??;
            match request.action {
                HeadAction::Report => {}
                HeadAction::StorePromise(promise) => {
                    self.write_store(CpuClass::Read, |store| store.store_promise(promise))
                        .await;
                }
                HeadAction::StoreHead(head, update) => self.store_head(head, update).await,
                HeadAction::SendPlacement => self.send_placement(&mut stream).await?,
            }
            if let Some(settled) = request.settled {
                self.store.lock().record_settled_head(settled);
            }
            if request.has_lease {
                last_lease = Instant::now();
            }
        }
    }

    fn build_report(&self) -> HeadReport {
        let store = self.store.lock();
        HeadReport {
            disk_incarnation: self.context.store.get_disk_incarnation(),
            record: store.get_record().clone(),
            idle_ms: self.last_renewal.elapsed().as_millis() as u64,
            placement: store.get_placement_digest(),
            placement_parts: store.get_placement_parts().to_vec(),
        }
    }

    async fn store_head(&mut self, head: Signed<Head>, update: Option<PlacementUpdate>) {
        let value = *head.get_value();
        if !self.store.lock().is_head_ignored(&value) {
            self.rewind_unsettled_watermarks(&value);
            // Every node of a machine hashes and writes the same megabytes, which no read awaits.
            let class = update.as_ref().map_or(CpuClass::Read, |_| CpuClass::Upload);
            self.write_store(class, |store| store.store_head(head, update))
                .await;
        }
        if self.store.lock().get_record().acknowledges_head(&value) {
            self.last_renewal = Instant::now();
        }
    }

    /// A catalog that starts an epoch may have lost unsettled commits, and reuses their indexes.
    fn rewind_unsettled_watermarks(&mut self, head: &Head) {
        let store = self.store.lock();
        let (previous, settled) = (store.get_record().get_head(), store.get_settled_position());
        drop(store);
        // A disk that refuses the head must not repeat the listing every second.
        let previous_epoch = self.last_epoch.replace(head.epoch);
        let previous_epoch = previous_epoch.or(previous.map(|previous| previous.epoch));
        if previous_epoch.is_none_or(|epoch| epoch == head.epoch) {
            return;
        }
        let settled = settled.filter(|settled| settled.incarnation == head.position.incarnation);
        let index = settled.map_or(CommitIndex(0), |settled| settled.index);
        self.context.update_planner(|planner| {
            planner.discard_commits(index);
            // The planner has no groups before the first map.
            self.context.checkpointer.limit_watermarks(index);
        });
        self.context.wakeups.checkpoint.notify_one();
    }

    /// After an error the next report has the previous record, which renews no lease.
    async fn write_store(
        &mut self,
        class: CpuClass,
        write: impl FnOnce(&mut HeadStore) -> io::Result<()> + Send + 'static,
    ) {
        let store = self.store.clone();
        let job = async move { run_blocking(move || write(&mut store.lock())).await };
        let executors = self.context.view.get_endpoint().get_executors();
        let result = executors.spawn(class, job).await.flatten();
        let result = result.map_err(io::Error::from).flatten();
        if let (Err(error), false) = (&result, self.is_write_failing) {
            tracing::error!(%error, "cannot store the catalog's head, so this node renews no lease");
        }
        self.is_write_failing = result.is_err();
        let problem = result
            .err()
            .map(|error| format!("cannot store the catalog's head: {error}"));
        self.readiness.set_problem(ProblemKind::HeadStore, problem);
    }

    async fn send_placement(&self, stream: &mut Stream) -> Result<(), ExchangeError> {
        let store = self.store.clone();
        let encoding = run_blocking(move || store.lock().read_placement()).await;
        let encoding = encoding.ok().flatten().unwrap_or_default();
        for chunk in encoding.chunks(PLACEMENT_CHUNK_SIZE).chain([&[][..]]) {
            timeout(MESSAGE_TIMEOUT, stream.send_bytes(chunk)).await??;
        }
        Ok(())
    }
}
