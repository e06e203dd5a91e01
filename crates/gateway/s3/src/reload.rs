//! Files that the gateway loads at startup and again when they change.

use crate::access::AccessKeyCache;
use crate::metrics::KeyringMetrics;
use crate::tls_files::load_tls_config;
use crate::{GatewayError, TlsConfig};
use arc_swap::ArcSwap;
use coravel_client::{Client, Keyring};
use rustls::ServerConfig;
use std::fmt::Display;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn create_file_error(
    key: &'static str,
    path: &Path,
    cause: impl Display,
) -> GatewayError {
    GatewayError::InvalidFile {
        key,
        path: path.to_owned(),
        reason: cause.to_string(),
    }
}

pub(crate) fn load_keyring(path: &Path) -> Result<Keyring, GatewayError> {
    Keyring::load(path).map_err(|error| create_file_error("keyring_file", path, error))
}

/// Refuses a keyring that has no backup. A later key cannot seal before it has one either.
pub(crate) fn check_keyring_backup(keyring: &Keyring, path: &Path) -> Result<(), GatewayError> {
    if keyring.get_unbacked_original().is_none() {
        return Ok(());
    }
    let reason = format!(
        "it has never been backed up; run `coravel keyring backup --file {} --output FILE`, with \
         FILE on another file system",
        path.display()
    );
    Err(create_file_error("keyring_file", path, reason))
}

pub(crate) async fn watch_keyring(
    path: PathBuf,
    access_keys: AccessKeyCache,
    client: Client,
    metrics: KeyringMetrics,
) {
    let paths = vec![path.clone()];
    let reload = || async {
        let keyring = load_keyring(&path)?;
        if !keyring.includes_keyring(&client.get_keyring()) {
            return Err(create_file_error(
                "keyring_file",
                &path,
                "it lacks a key that is in use",
            ));
        }
        // An upload in progress seals its next segment under the new key.
        access_keys.record_activation(&keyring).await?;
        client.replace_keyring(keyring);
        metrics.record_keyring(&client.get_keyring());
        Ok(())
    };
    // The catalog can activate a key too.
    let update_metrics = async {
        loop {
            metrics.record_keyring(&client.get_keyring());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::join!(watch_files(paths, reload), update_metrics);
}

pub(crate) async fn watch_tls_config(files: TlsConfig, current: Arc<ArcSwap<ServerConfig>>) {
    let paths = vec![
        files.certificate_file.clone(),
        files.private_key_file.clone(),
    ];
    watch_files(paths, || async {
        load_tls_config(&files).map(|config| current.store(config))
    })
    .await;
}

/// Calls `reload` at once, which covers a change since the first load, and after every change of
/// a file in `paths`. If it fails, the previous contents stay in use until a retry succeeds.
/// Never returns.
async fn watch_files<F>(paths: Vec<PathBuf>, mut reload: impl FnMut() -> F)
where
    F: Future<Output = Result<(), GatewayError>>,
{
    let (mut previous_versions, mut is_loaded) = (Vec::new(), false);
    loop {
        let mut versions = Vec::new();
        for path in &paths {
            let metadata = tokio::fs::metadata(path).await.ok();
            versions.push(
                metadata.map(|file| (file.ino(), file.size(), file.ctime(), file.ctime_nsec())),
            );
        }
        let has_changed = versions != previous_versions;
        if has_changed || !is_loaded {
            let result = reload().await;
            is_loaded = result.is_ok();
            match result {
                Ok(()) => tracing::info!(?paths, "loaded"),
                Err(error) if has_changed => {
                    tracing::error!(%error, "keeping the previous contents")
                }
                Err(_) => {}
            }
            previous_versions = versions;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[test]
fn keyring_needs_a_backup_under_any_path() {
    let (mut keyring, path) = (Keyring::generate(), Path::new("moved"));
    keyring.require_backup("original".into());
    assert!(check_keyring_backup(&keyring, path).is_err());
    keyring.confirm_backup();
    assert!(check_keyring_backup(&keyring, path).is_ok());
}

#[tokio::test(start_paused = true)]
async fn failed_reload_is_retried_until_it_succeeds() {
    let (file, mut attempt_count) = (tempfile::NamedTempFile::new().unwrap(), 0);
    let watching = watch_files(vec![file.path().into()], || {
        attempt_count += 1;
        std::future::ready(match attempt_count {
            ..3 => Err(create_file_error("keyring_file", file.path(), "EMFILE")),
            _ => Ok(()),
        })
    });
    tokio::time::timeout(10 * POLL_INTERVAL, watching)
        .await
        .unwrap_err();
    assert_eq!(attempt_count, 3);
}
