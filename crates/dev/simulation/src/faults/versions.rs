//! The workload on versions and locks, in a bucket of its own.

use super::gateway::{Gateway, build_attributes, convert_error};
use super::{PlantedBug, Run};
use anyhow::{Result, bail};
use coravel_client::{
    Client, ClientError, CommitOptions, Deletion, DeletionOutcome, ListRange, ObjectName,
    Precondition, Refusal, Retention, RetentionMode, VersionChange, VersionLock, VersionName,
};
use coravel_history::generate_content;
use coravel_history::versions::{
    self as history, Change, ListedVersion, Lock, RETAIN_UNTIL_UNIX_MS, Request, Response,
    VersionClient, VersionWorkload, find_illegal_keys,
};
use coravel_s3_client::S3Error;
use md5::{Digest, Md5};
use std::sync::Arc;

const LOCKED_BUCKET: &str = "archive";

fn build_name(key: &str) -> ObjectName {
    ObjectName {
        bucket: LOCKED_BUCKET.into(),
        key: key.into(),
    }
}

fn parse_id(id: &str) -> VersionName {
    id.parse().expect("the workload uses only listed IDs")
}

fn format_id(name: Option<VersionName>) -> String {
    name.map(|name| name.to_string()).unwrap_or_default()
}

fn build_retention(mode: history::RetentionMode) -> Retention {
    Retention {
        mode: match mode {
            history::RetentionMode::Governance => RetentionMode::Governance,
            history::RetentionMode::Compliance => RetentionMode::Compliance,
        },
        until_unix_ms: RETAIN_UNTIL_UNIX_MS,
    }
}

async fn list_versions(
    client: &Client,
    name: &ObjectName,
) -> Result<Vec<coravel_client::ListedVersion>, ClientError> {
    let range = ListRange {
        prefix: name.key.clone(),
        max_count: 1000,
        ..ListRange::default()
    };
    Ok(client
        .list_versions(LOCKED_BUCKET, range, None)
        .await?
        .entries)
}

async fn delete_version(
    client: &Client,
    name: ObjectName,
    version: Option<VersionName>,
    bypasses_governance: bool,
) -> Result<Response, ClientError> {
    let deletion = Deletion {
        key: name.key,
        version,
        precondition: Precondition::None,
        bypasses_governance,
    };
    let outcome = client
        .delete_versions(LOCKED_BUCKET, vec![deletion])
        .await?;
    Ok(match (outcome.deletions[0], version) {
        (DeletionOutcome::Locked, _) => Response::Locked,
        (_, Some(_)) => Response::Changed,
        (_, None) => Response::Created(format_id(outcome.name)),
    })
}

async fn read_version(
    client: &Client,
    name: &ObjectName,
    version: Option<VersionName>,
) -> Result<Response, ClientError> {
    let object = client.lookup_version(name, version).await?;
    let (mut reader, mut md5) = (
        client.read_object(&object, 0..object.get_info().size)?,
        Md5::new(),
    );
    while let Some(chunk) = reader.read_chunk().await? {
        md5.update(&chunk);
    }
    let modes = [
        history::RetentionMode::Governance,
        history::RetentionMode::Compliance,
    ];
    let VersionLock {
        retention,
        legal_hold,
    } = object.get_lock();
    Ok(Response::Object {
        id: format_id(object.get_info().name),
        etag: build_attributes(md5.finalize(), None).etag.to_string(),
        lock: Lock {
            retention: modes
                .into_iter()
                .find(|&mode| Some(build_retention(mode)) == retention),
            has_legal_hold: legal_hold == Some(true),
        },
    })
}

async fn serve_request(
    client: Client,
    name: ObjectName,
    request: Request,
) -> Result<Response, ClientError> {
    match request {
        Request::Put { seed, size, lock } => {
            let content = generate_content(seed, size);
            let attributes = build_attributes(Md5::digest(&content), None);
            let mut writer = client
                .start_put(&name, size as u64, &Default::default())
                .await?;
            writer.write_chunk(content).await?;
            let options = CommitOptions {
                precondition: Precondition::None,
                lock: Some(VersionLock {
                    retention: lock.retention.map(build_retention),
                    legal_hold: Some(lock.has_legal_hold),
                }),
            };
            let info = writer.commit(&attributes, &Vec::new(), options).await?;
            Ok(Response::Created(format_id(info.name)))
        }
        Request::Delete => delete_version(&client, name, None, false).await,
        Request::Change {
            id,
            change,
            bypasses_governance,
        } => {
            let version = Some(parse_id(&id));
            let change = match change {
                Change::Remove => {
                    return delete_version(&client, name, version, bypasses_governance).await;
                }
                Change::SetRetention(mode) => VersionChange::SetRetention {
                    bypasses_governance,
                    retention: mode.map(build_retention),
                },
                Change::SetLegalHold(is_on) => VersionChange::SetLegalHold { is_on },
                Change::Promote => {
                    let versions = list_versions(&client, &name).await?;
                    let expected_position =
                        versions.first().ok_or(Refusal::NoSuchVersion)?.position;
                    VersionChange::Promote { expected_position }
                }
            };
            client.change_version(&name, version, change).await?;
            Ok(Response::Changed)
        }
        Request::Read(id) => read_version(&client, &name, id.as_deref().map(parse_id)).await,
        Request::List => {
            let versions = list_versions(&client, &name).await?.into_iter();
            let versions = versions.map(|version| ListedVersion {
                id: version.name.to_string(),
                etag: (!version.is_delete_marker)
                    .then(|| version.object.info.attributes.etag.to_string()),
                is_latest: version.is_latest,
            });
            Ok(Response::Listing(versions.collect()))
        }
    }
}

impl VersionClient for Gateway {
    async fn send_version_request(
        &self,
        key: &str,
        mut request: Request,
    ) -> Result<Response, S3Error> {
        if let Request::Change {
            bypasses_governance,
            ..
        } = &mut request
        {
            *bypasses_governance |= self.planted_bug == Some(PlantedBug::BypassedLocks);
        }
        let name = build_name(key);
        self.send_request(|client| async move {
            match serve_request(client, name, request).await {
                Err(ClientError::Refused(Refusal::VersionLocked)) => Ok(Response::Locked),
                Err(ClientError::Refused(
                    Refusal::NoSuchKey | Refusal::NoSuchVersion | Refusal::DeleteMarker { .. },
                )) => Ok(Response::Absent),
                // The latest version has changed between a promotion's listing and its commit.
                Err(ClientError::Refused(Refusal::PreconditionFailed)) => {
                    Err(convert_error(Refusal::Conflict.into()))
                }
                result => result.map_err(convert_error),
            }
        })
        .await
    }
}

impl Run {
    pub(super) fn start_version_workload(
        &mut self,
        gateways: Vec<Gateway>,
        seed: u64,
    ) -> Result<()> {
        self.cluster.create_bucket(LOCKED_BUCKET, true)?;
        let workload = Arc::new(VersionWorkload::new(gateways));
        self.version_workload = Some(workload.clone());
        let task = async move { workload.run_clients(seed).await };
        self.cluster
            .processes
            .spawn_task(self.cluster.admin_host, task);
        Ok(())
    }

    /// Reads every version, checks the history, and compares the projections of each version with
    /// a fresh encode. Returns the number of versions.
    pub(super) fn verify_all_versions(&mut self) -> Result<usize> {
        let Some(workload) = self.version_workload.clone() else {
            return Ok(0);
        };
        let reader = workload.clone();
        let versions = self.run_user_task(async move { reader.read_all_versions().await })?;
        let events = workload.list_events();
        // The checker's search uses threads and a timeout, so it needs the real clock.
        let keys = std::thread::scope(|scope| scope.spawn(|| find_illegal_keys(&events)).join());
        if let Some(&key) = keys.expect("the checker does not panic").first() {
            let key_events = events.iter().filter(|event| event.key == key);
            let lines = Vec::from_iter(key_events.map(|event| format!("{event:?}")));
            bail!(
                "the versions of key {key} are not linearizable:\n{}",
                lines.join("\n")
            );
        }
        self.wait_for_stable_placement()?;
        let names = versions
            .iter()
            .map(|(key, id)| (build_name(key), Some(parse_id(id))));
        self.cluster.verify_versions(names.collect())?;
        Ok(versions.len())
    }
}
