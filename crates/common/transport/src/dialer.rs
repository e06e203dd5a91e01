//! Pools of dialed connections, one for each identity, address and CPU class.
//!
//! A pool starts with one connection. While it carries bulk data it grows until each bulk stream
//! has its own, whose consumer can then read the socket. No stream waits for that growth.

use crate::admission::get_descriptor_limit;
use crate::connection::{Connection, ConnectionOwner, MAX_TIMER_DELAY};
use crate::endpoint::{EndpointContext, HANDSHAKE_TIMEOUT};
use crate::socket::connect_socket;
use crate::stream::ConnectionClass;
use crate::tunnel::{TunnelOpener, create_tunnel_socket};
use crate::{ConnectionError, Stream, StreamOptions, TransportError, tls};
use coravel_types::{Identity, WorkClass};
use parking_lot::{Mutex, RwLock};
use rustls::AlertDescription;
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::Instant;

/// A pool that transfers this much within one `LOAD_INTERVAL` may grow.
const BUSY_TRANSFER_SIZE: u64 = 8 << 20;
const LOAD_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POOL_SIZE: usize = 32;
/// No pool grows while the endpoint has this many connections, or half of its open-file limit.
const MAX_CONNECTION_COUNT_FOR_GROWTH: usize = 4096;
/// How long a pool does not dial a peer that refused this process as revoked. It is finite because
/// the process can continue under a new key.
const REVOKED_REDIAL_DELAY: Duration = Duration::from_secs(10);
pub(crate) const REVOKED_ALERT: rustls::Error =
    rustls::Error::AlertReceived(AlertDescription::CertificateRevoked);

pub(crate) struct Dialer {
    context: Arc<EndpointContext>,
    pools: RwLock<BTreeMap<(Identity, ConnectionClass), PoolsByAddress>>,
}

type PoolsByAddress = Vec<Arc<Pool>>;

struct Pool {
    peer: Identity,
    class: ConnectionClass,
    address: String,
    state: Mutex<PoolState>,
    /// Notified when a dial ends or a suspect connection recovers.
    changes: Arc<Notify>,
}

struct PoolState {
    /// Oldest first. Streams prefer that order, so few connections stay warm and the rest expire.
    connections: Vec<Arc<Connection>>,
    is_dialing: bool,
    finished_dial_count: u64,
    last_dial_error: Option<ConnectionError>,
    /// When the peer last refused this process as revoked.
    refused_at: Option<Instant>,
    load_interval_start: Instant,
    /// Bytes transferred since `load_interval_start`.
    transferred_size: u64,
}

impl Dialer {
    pub fn new(context: Arc<EndpointContext>) -> Self {
        Self {
            context,
            pools: RwLock::default(),
        }
    }

    pub async fn open_stream(
        &self,
        peer: Identity,
        address: &str,
        tunnel: Option<&TunnelOpener>,
        options: StreamOptions,
    ) -> Result<Stream, TransportError> {
        let pool = self.get_pool(peer, address, options.select_connection_class());
        if let Some(stream) = pool.try_open_stream(&self.context, tunnel, options) {
            return Ok(stream);
        }
        if self.context.registry.is_revoked(peer, &[]) {
            return Err(TransportError::Revoked { peer });
        }
        // Boxed, because this rare path would otherwise enlarge every caller's future.
        let mut stream = Box::pin(pool.wait_for_stream(&self.context, tunnel, options));
        let timeout = options.silence_timeout;
        loop {
            let started_at = Instant::now();
            if let Ok(result) = tokio::time::timeout(timeout, &mut stream).await {
                return result;
            }
            // A late timer means that this process was paused, which says nothing of the peer.
            if started_at.elapsed() <= timeout.saturating_add(MAX_TIMER_DELAY) {
                return Err(TransportError::PeerSilent { peer, timeout });
            }
        }
    }

    /// Makes later streams dial anew. Each connection closes after its last stream.
    pub fn retire_pools(&self) {
        self.pools.write().clear();
    }

    fn get_pool(&self, peer: Identity, address: &str, class: ConnectionClass) -> Arc<Pool> {
        let find_pool = |pools: &PoolsByAddress| {
            let pool = pools.iter().find(|pool| pool.address == address);
            pool.cloned()
        };
        if let Some(pool) = self.pools.read().get(&(peer, class)).and_then(find_pool) {
            return pool;
        }
        let mut all_pools = self.pools.write();
        let pools = all_pools.entry((peer, class)).or_default();
        find_pool(pools).unwrap_or_else(|| {
            // Forgets the peer's former addresses.
            pools.retain(|pool| Arc::strong_count(pool) > 1 || pool.has_open_connection());
            let pool = Arc::new(Pool::new(peer, address, class));
            pools.push(pool.clone());
            pool
        })
    }
}

impl Pool {
    fn new(peer: Identity, address: &str, class: ConnectionClass) -> Self {
        Self {
            peer,
            class,
            address: address.to_owned(),
            state: Mutex::new(PoolState {
                connections: Vec::new(),
                is_dialing: false,
                finished_dial_count: 0,
                last_dial_error: None,
                refused_at: None,
                load_interval_start: Instant::now(),
                transferred_size: 0,
            }),
            changes: Arc::default(),
        }
    }

    fn has_open_connection(&self) -> bool {
        !self.state.lock().connections.is_empty()
    }

    /// Uses the least loaded connection that is responsive.
    fn try_open_stream(
        self: &Arc<Self>,
        context: &Arc<EndpointContext>,
        tunnel: Option<&TunnelOpener>,
        options: StreamOptions,
    ) -> Option<Stream> {
        let now = Instant::now();
        let mut state = self.state.lock();
        if state.connections.len() > 1
            && state
                .connections
                .iter()
                .any(|connection| connection.state.lock().is_suspect(now))
        {
            state.retire_idle_connections(now);
        }
        let mut candidates = state.rank_connections(options.is_bulk, now).into_iter();
        let (load, connection, stream) = candidates.find_map(|(load, index)| {
            let connection = &state.connections[index];
            Some((
                load,
                connection.clone(),
                connection.open_stream(options, now)?,
            ))
        })?;
        // A saturated link is shared by connection, so a slow pool of this class needs more of them.
        let needs_link_share = options.is_bulk && options.class == WorkClass::PriorityRepair;
        let should_grow = load > 0
            && tunnel.is_none()
            && (needs_link_share || state.transferred_size >= BUSY_TRANSFER_SIZE)
            && state.connections.len() < MAX_POOL_SIZE;
        let dial_count = state.finished_dial_count;
        drop(state);
        if options.is_bulk {
            connection.reserve_receive_buffer(options.receive_window);
        }
        if should_grow
            && context.registry.get_connection_count()
                < MAX_CONNECTION_COUNT_FOR_GROWTH.min(get_descriptor_limit() / 2)
        {
            self.start_dial(context, None, dial_count);
        }
        Some(stream)
    }

    /// Dials, and also uses a suspect connection as soon as it recovers.
    async fn wait_for_stream(
        self: &Arc<Self>,
        context: &Arc<EndpointContext>,
        tunnel: Option<&TunnelOpener>,
        options: StreamOptions,
    ) -> Result<Stream, TransportError> {
        let initial_dial_count = self.state.lock().finished_dial_count;
        loop {
            let change = self.changes.notified();
            let dial_count = self.state.lock().finished_dial_count;
            if let Some(stream) = self.try_open_stream(context, tunnel, options) {
                return Ok(stream);
            }
            let dial_error = {
                let state = self.state.lock();
                let has_finished_dial = state.finished_dial_count > initial_dial_count;
                state.last_dial_error.clone().filter(|_| has_finished_dial)
            };
            match dial_error {
                None | Some(ConnectionError::HandshakeTimeout(_)) => {}
                Some(ConnectionError::Revoked) => {
                    return Err(TransportError::Revoked { peer: self.peer });
                }
                Some(cause) => {
                    return Err(TransportError::Connect {
                        peer: self.peer,
                        address: self.address.clone(),
                        cause,
                    });
                }
            }
            self.start_dial(context, tunnel, dial_count);
            change.await;
        }
    }

    /// Dials in a task of its own, which outlives cancelled callers. Does nothing if a dial is
    /// running, or has finished since the caller saw `dial_count` and decided to dial.
    fn start_dial(
        self: &Arc<Self>,
        context: &Arc<EndpointContext>,
        tunnel: Option<&TunnelOpener>,
        dial_count: u64,
    ) {
        let mut state = self.state.lock();
        if state.is_dialing || state.finished_dial_count != dial_count {
            return;
        }
        state.is_dialing = true;
        drop(state);
        let (pool, task_context, tunnel) = (self.clone(), context.clone(), tunnel.cloned());
        context.executors.spawn(self.class, async move {
            let dial =
                tokio::time::timeout(HANDSHAKE_TIMEOUT, pool.dial_peer(&task_context, tunnel));
            let timeout_error = ConnectionError::HandshakeTimeout(HANDSHAKE_TIMEOUT);
            let result = dial.await.unwrap_or(Err(timeout_error));
            pool.state.lock().finish_dial(result);
            pool.changes.notify_waiters();
        });
    }

    async fn dial_peer(
        self: &Arc<Self>,
        context: &EndpointContext,
        tunnel: Option<TunnelOpener>,
    ) -> Result<Arc<Connection>, ConnectionError> {
        let refused_at = self.state.lock().refused_at;
        if refused_at.is_some_and(|time| time.elapsed() < REVOKED_REDIAL_DELAY) {
            return Err(REVOKED_ALERT.into());
        }
        let socket = match &tunnel {
            Some(open_tunnel) => create_tunnel_socket(open_tunnel().await?),
            None => connect_socket(&self.address).await?,
        };
        let config = context.get_tls_config();
        let session = tls::connect_session(socket, &config, self.class).await?;
        if session.peer != self.peer {
            return Err(ConnectionError::WrongPeer {
                actual: session.peer,
            });
        }
        let owner = ConnectionOwner::Pool(self.changes.clone());
        let (connection, driver) = Connection::new(session, owner, context.link.clone());
        let registration = context.registry.register_connection(&connection)?;
        if tunnel.is_some() {
            // Its stream to the relay is never idle, so it must close soon after its last use.
            connection.state.lock().mark_as_spare(Instant::now());
        }
        let keepalives = connection.start_keepalives(&context.executors);
        let pool = Arc::downgrade(self);
        tokio::spawn(async move {
            let cause = driver.await;
            drop((keepalives, registration));
            if let Some(pool) = pool.upgrade() {
                let mut state = pool.state.lock();
                state.remove_closed_connections();
                if matches!(cause, ConnectionError::Io(_)) {
                    state.retire_idle_connections(Instant::now());
                }
                if matches!(cause, ConnectionError::Tls(error) if error == REVOKED_ALERT) {
                    state.refused_at = Some(Instant::now());
                }
            }
        });
        Ok(connection)
    }
}

impl PoolState {
    /// Returns the load and the index of each connection, least loaded first. A small stream counts
    /// only bulk streams as load, so that small streams share a connection and its system calls.
    fn rank_connections(&mut self, is_bulk: bool, now: Instant) -> Vec<(usize, usize)> {
        if now > self.load_interval_start + LOAD_INTERVAL {
            (self.load_interval_start, self.transferred_size) = (now, 0);
        }
        let mut ranks = Vec::with_capacity(self.connections.len());
        for (index, connection) in self.connections.iter().enumerate() {
            let mut state = connection.state.lock();
            self.transferred_size += state.take_transferred_size();
            let load = if is_bulk {
                state.get_stream_count()
            } else {
                state.has_bulk_stream().into()
            };
            ranks.push((load, index));
        }
        ranks.sort_unstable();
        ranks
    }

    fn finish_dial(&mut self, result: Result<Arc<Connection>, ConnectionError>) {
        self.is_dialing = false;
        self.finished_dial_count += 1;
        self.last_dial_error = result.as_ref().err().cloned();
        let now = Instant::now();
        self.remove_closed_connections();
        let Ok(connection) = result else {
            // Limits the rate at which a pool retries to grow.
            self.transferred_size = 0;
            return;
        };
        // If the peer answers a new connection, a suspect one is in TCP's retransmission backoff.
        self.connections.retain(|connection| {
            let mut state = connection.state.lock();
            let is_replaced = state.is_suspect(now) || state.has_expired(now);
            if is_replaced {
                state.retire(now);
            }
            !is_replaced
        });
        if !self.connections.is_empty() {
            connection.state.lock().mark_as_spare(now);
        }
        self.connections.push(connection);
        self.remove_closed_connections();
    }

    /// Call when a connection is silent or has failed. A firewall that has lost its state has lost
    /// that of the idle ones too, and each would otherwise fail a request of its own.
    fn retire_idle_connections(&mut self, now: Instant) {
        self.connections.retain(|connection| {
            let mut state = connection.state.lock();
            let is_idle = state.get_stream_count() == 0 && !state.is_suspect(now);
            if is_idle {
                state.retire(now);
            }
            !is_idle
        });
    }

    /// Releases their file descriptors.
    fn remove_closed_connections(&mut self) {
        self.connections
            .retain(|connection| !connection.state.lock().is_closed());
    }
}

impl Drop for PoolState {
    fn drop(&mut self) {
        for connection in &self.connections {
            connection.state.lock().retire(Instant::now());
        }
    }
}
