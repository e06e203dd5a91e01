//! Obtains a process's next certificate from its party's issuer.

use crate::{ProblemKind, Readiness, ServiceError};
use coravel_issuance::{IssuerClient, read_issuer_address};
use coravel_pki::{Credentials, directory};
use coravel_transport::Endpoint;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tokio::time::sleep;

/// The last third of a certificate's life is the time in which a failed issuer can be repaired.
/// Each renewal of a node changes the cluster map, so those that joined together spread theirs.
const RENEWAL_FRACTIONS: Range<f64> = 0.6..2.0 / 3.0;
const ATTEMPTS_PER_LIFETIME: u32 = 30;
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(3600);
/// Bounds the delay after a step of the wall clock, or after a certificate was installed by hand.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Runs until the future is dropped. Does nothing while `directory` names no issuer.
pub async fn renew_automatically(endpoint: Endpoint, directory: PathBuf, readiness: Readiness) {
    let renewal_fraction = rand::random_range(RENEWAL_FRACTIONS);
    loop {
        let credentials = endpoint.get_credentials();
        let lifetime = compute_lifetime(&credentials);
        let due_time = credentials.get_issue_time() + lifetime.mul_f64(renewal_fraction);
        if let Ok(remaining) = due_time.duration_since(SystemTime::now()) {
            readiness.set_problem(ProblemKind::Renewal, None);
            sleep(remaining.min(MAX_CHECK_INTERVAL)).await;
            continue;
        }
        let problem = renew_certificate(&endpoint, &directory).await.err();
        let problem = problem.map(|error| format!("cannot renew its certificate: {error}"));
        readiness.set_problem(ProblemKind::Renewal, problem);
        let interval = compute_lifetime(&endpoint.get_credentials()) / ATTEMPTS_PER_LIFETIME;
        let interval = interval.clamp(MIN_ATTEMPT_INTERVAL, MAX_ATTEMPT_INTERVAL);
        sleep(interval.mul_f64(rand::random_range(0.5..1.0))).await;
    }
}

/// Ends with the authority's certificate if that expires first, so its renewal is picked up too.
fn compute_lifetime(credentials: &Credentials) -> Duration {
    let lifetime = credentials
        .get_expiry()
        .duration_since(credentials.get_issue_time());
    lifetime.unwrap_or_default()
}

async fn renew_certificate(endpoint: &Endpoint, directory: &Path) -> Result<(), ServiceError> {
    let Some(address) = read_issuer_address(directory)? else {
        return Ok(());
    };
    let credentials = endpoint.get_credentials();
    let client = IssuerClient::from_credentials(&address, &credentials)?;
    let bundle = client.renew_certificate(&credentials).await?;
    let directory = directory.to_owned();
    let renewed = coravel_runtime::run_blocking(move || {
        directory::install_certificates(&directory, &bundle)?;
        Credentials::load(&directory)
    });
    endpoint.replace_credentials(renewed.await??)?;
    tracing::info!("renewed the certificate");
    Ok(())
}
