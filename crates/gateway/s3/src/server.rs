//! Startup and shutdown of the gateway.

use crate::access::{AccessKeyCache, AccessPolicy, KeyRevocations};
use crate::allocator::retain_freed_buffers;
use crate::audit::AuditLog;
use crate::cache_control::start_cache;
use crate::http::{
    ConnectionLimit, ConnectionShares, HostParser, HttpServer, RequestHandler, StallMonitor,
    bind_listener,
};
use crate::lifecycle::{RuleCache, Scheduler};
use crate::md5_pool::Md5Pool;
use crate::metrics::{GatewayMetrics, KeyringMetrics};
use crate::operations::Operations;
use crate::problems::track_problems;
use crate::reload::{check_keyring_backup, load_keyring, watch_keyring, watch_tls_config};
use crate::safety_record::SafetyRecord;
use crate::tls_files::load_tls_config;
use crate::{GatewayConfig, GatewayError};
use arc_swap::ArcSwap;
use coravel_client::Client;
use coravel_runtime::CpuClass;
use coravel_service::{ProblemKind, ServiceContext};
use s3s::service::{S3Service, S3ServiceBuilder};
use std::sync::Arc;
use tokio::task::JoinSet;

const NAME_INDEX_FILE: &str = "name-index";

/// Starts a client with the gateway's keyring, settings and recorded revocations.
pub async fn start_client(
    context: &ServiceContext,
    config: &GatewayConfig,
) -> Result<Client, GatewayError> {
    let keyring = load_keyring(&config.keyring_file)?;
    let sealed_history = SafetyRecord::apply_revocations(config, &context.endpoint).await?;
    let client = Client::start(context, config.client.clone(), keyring)?;
    client.merge_sealed_history(&sealed_history);
    Ok(client)
}

/// Adds a revoked access key to the gateway's record. The gateway then refuses the key, even if
/// it is stopped now or never gets the revocation from the catalog.
pub async fn record_revoked_access_key(
    client: &Client,
    config: &GatewayConfig,
    id: &str,
) -> Result<(), GatewayError> {
    let mut revocations = KeyRevocations::default();
    revocations.revoked_ids.insert(id.to_owned());
    SafetyRecord::record_key_revocations(config, client.get_endpoint(), &revocations).await
}

/// Serves S3 until `context.shutdown` is cancelled and the requests in flight have finished.
pub async fn run_gateway(
    context: ServiceContext,
    config: GatewayConfig,
) -> Result<(), GatewayError> {
    config.check_transport_security()?;
    let purpose = context
        .endpoint
        .get_credentials()
        .get_trust_anchor()
        .get_purpose();
    config.lifecycle.check_day_duration(purpose)?;
    let keyring = load_keyring(&config.keyring_file)?;
    check_keyring_backup(&keyring, &config.keyring_file)?;
    retain_freed_buffers();
    coravel_runtime::enable_huge_data_pages();
    let mut background_tasks = JoinSet::new();
    let mut tls_config = None;
    if let Some(files) = &config.tls {
        let current = tls_config.insert(Arc::new(ArcSwap::new(load_tls_config(files)?)));
        background_tasks.spawn(watch_tls_config(files.clone(), current.clone()));
    }
    let (audit_log, audit_writer) = AuditLog::open(&config.audit_log_file, None)?;
    background_tasks.spawn(audit_log.clone().detect_stalls());
    let listener = bind_listener(config.listen_address)?;
    let record = SafetyRecord::open(&config, &context.endpoint).await?;
    let client = Client::start(&context, config.client.clone(), keyring)?;
    record.record_acknowledgements(&client).await;
    record.exchange_sealed_history(&client);
    client.set_name_index_file(config.get_data_directory().join(NAME_INDEX_FILE));
    if let Some(cache_server) = start_cache(&config, &client, &audit_log)? {
        let executors = context.endpoint.get_executors();
        background_tasks.spawn_on(cache_server, executors.get_handle(CpuClass::Upload));
    }
    let access_keys =
        AccessKeyCache::new(client.clone(), record.clone(), config.keyring_file.clone());
    background_tasks.spawn(
        record
            .clone()
            .maintain_record(client.clone(), context.metrics.clone()),
    );
    let lifecycle_rules = Arc::<RuleCache>::default();
    let scheduler = Scheduler::new(
        &context,
        &config.lifecycle,
        client.clone(),
        audit_log.clone(),
        lifecycle_rules.clone(),
    );
    let upload_executor = context
        .endpoint
        .get_executors()
        .get_handle(CpuClass::Upload);
    background_tasks.spawn_on(scheduler.run_tasks(), upload_executor);
    let s3_service = build_s3_service(&config, &client, &access_keys, lifecycle_rules)?;

    let keyring_metrics = KeyringMetrics::register_metrics(&context.metrics);
    background_tasks.spawn(watch_keyring(
        config.keyring_file.clone(),
        access_keys.clone(),
        client.clone(),
        keyring_metrics,
    ));
    background_tasks.spawn(track_problems(
        client.clone(),
        audit_log.clone(),
        context.readiness.clone(),
    ));
    let (readiness, ready_client) = (context.readiness.clone(), client.clone());
    let shutdown = context.shutdown.clone();
    background_tasks.spawn(async move {
        let report_cause = |cause| readiness.set_problem(ProblemKind::Catalog, Some(cause));
        ready_client.wait_until_ready_with(report_cause).await;
        tokio::select! {
            () = access_keys.clone().run_refresh_loop() => {}
            () = ready_client.maintain_sealed_buckets() => {}
            () = access_keys.maintain_document() => {}
            () = access_keys.track_keyring(&readiness) => {}
            () = access_keys.track_readiness(&readiness) => {}
            () = shutdown.cancelled() => readiness.set_ready(false),
        }
    });

    let metrics = Arc::new(GatewayMetrics::new(&context.metrics));
    let handler = RequestHandler::new(&config, s3_service, client.clone(), audit_log, &metrics);
    let server = HttpServer {
        upload_stalls: Arc::new(StallMonitor::new()),
        handler,
        tls_config,
        connection_limit: ConnectionLimit::new(config.limits.max_connection_count.get()),
        limits: config.limits,
        metrics,
        shutdown: context.shutdown,
    };
    tracing::info!(address = %config.listen_address, "serving S3");
    let executors = context.endpoint.get_executors();
    server.serve_connections(listener, executors).await;
    background_tasks.shutdown().await;
    client.shut_down().await;
    let record_result = record.merge_state(None).await;
    audit_writer.wait_until_flushed().await?;
    record_result.map(drop)
}

fn build_s3_service(
    config: &GatewayConfig,
    client: &Client,
    access_keys: &AccessKeyCache,
    lifecycle_rules: Arc<RuleCache>,
) -> Result<S3Service, GatewayError> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = S3ServiceBuilder::new(Operations {
        client: client.clone(),
        md5_pool: Md5Pool::start(core_count.min(16)).map_err(GatewayError::Thread)?,
        region: config.region.clone(),
        lifecycle_rules,
        seal_new_buckets: config.seal_new_buckets,
    });
    builder.set_auth(access_keys.clone());
    builder.set_access(AccessPolicy {
        keys: access_keys.clone(),
        connections: ConnectionShares::new(config.limits.max_connection_count.get()),
        client: client.clone(),
    });
    builder.set_host(HostParser::new(&config.virtual_host_domains));
    Ok(builder.build())
}
