//! Accepts connections, and exports the issuer's metrics.

use crate::decisions::Issuer;
use crate::{IssuerConfig, IssuerError};
use coravel_issuance::{IssuerFailure, IssuerReply};
use coravel_issuance::{create_acceptor, get_caller_chain, receive_message, send_message};
use coravel_pki::Authority;
use coravel_service::{MetricsRegistry, Readiness, register_certificate_expiry};
use prometheus_client::metrics::{counter::Counter, family::Family};
use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

const MAX_CONNECTION_COUNT: usize = 256;
/// Bounds the handshake and the request, which an unauthenticated caller controls.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const OWN_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const LEVEL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type RequestCounters = Family<[(&'static str, &'static str); 1], Counter>;

/// Serves until the future is dropped, or the cluster's feature level is unsupported. Every reply
/// follows its durable record.
pub async fn run_issuer(
    config: IssuerConfig,
    metrics: MetricsRegistry,
    readiness: Readiness,
) -> Result<Infallible, IssuerError> {
    let (address, directory) = (config.issuer.listen_address, &config.issuer.authority_dir);
    let authority = Authority::load(directory)?;
    let issuer = Arc::new(Issuer::new(config, &authority)?);
    let listener = TcpListener::bind(address).await;
    let listener = listener.map_err(|error| IssuerError::Listen { address, error })?;
    let counters = register_metrics(&metrics, issuer.clone());
    tracing::info!(authority = %authority.get_subject(), %address, "issuing certificates");
    readiness.set_ready(true);

    let mut connections = JoinSet::new();
    let mut renewals = interval(OWN_RENEWAL_INTERVAL);
    let mut level_checks = interval(LEVEL_CHECK_INTERVAL);
    loop {
        tokio::select! {
            _ = level_checks.tick() => issuer.check_feature_level()?,
            Some(_) = connections.join_next() => {}
            _ = renewals.tick() => {
                if let Err(error) = issuer.renew_own_certificate() {
                    tracing::error!(%error, "cannot renew the issuer's own certificate");
                }
            }
            accepted = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => {
                let Ok((socket, caller)) = accepted else {
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                let serving = serve_connection(issuer.clone(), counters.clone(), socket, caller);
                connections.spawn(async move {
                    if let Ok(Err(error)) = timeout(CONNECTION_TIMEOUT, serving).await {
                        tracing::debug!(%caller, %error, "a connection failed");
                    }
                });
            }
        }
    }
}

fn register_metrics(metrics: &MetricsRegistry, issuer: Arc<Issuer>) -> RequestCounters {
    register_certificate_expiry(metrics, move || {
        issuer
            .load_authority()
            .map_or(UNIX_EPOCH, |authority| authority.get_expiry())
    });
    let counters = RequestCounters::default();
    metrics.register(
        "issuer_requests",
        "Joins and renewals, by outcome",
        counters.clone(),
    );
    counters
}

async fn serve_connection(
    issuer: Arc<Issuer>,
    counters: RequestCounters,
    socket: TcpStream,
    caller: SocketAddr,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let authority = issuer
        .load_authority()
        .inspect_err(|error| tracing::error!(%error, "cannot load the authority"))?;
    let acceptor = create_acceptor(&authority)?;
    let receiving = async {
        let mut stream = acceptor.accept(socket).await?;
        receive_message(&mut stream)
            .await
            .map(|request| (stream, request))
    };
    let (mut stream, request) = timeout(RECEIVE_TIMEOUT, receiving).await??;
    let chain = get_caller_chain(&stream);
    let result = issuer.decide_request(&authority, &chain, request).await;
    let reply: IssuerReply = result.map_err(IssuerFailure::from);
    let outcome = match &reply {
        Ok(_) => "issued",
        Err(IssuerFailure::Refused(_)) => "refused",
        Err(IssuerFailure::Unavailable(_)) => "unavailable",
    };
    counters.get_or_create(&[("outcome", outcome)]).inc();
    if let Err(failure) = &reply {
        tracing::warn!(%caller, %failure, "issued no certificate");
    }
    Ok(send_message(&mut stream, &reply).await?)
}
