//! Authorization by role (I2), and the bounds of a command's fields.

use crate::apply::structure::check_operation_structure;
use crate::error::ensure_valid;
use bytes::Bytes;
use coravel_protocol::command::{
    AdminCommand, Command, MAX_ABANDONED_SEGMENT_COUNT, MAX_MAINTENANCE_SECONDS, Mutation,
    ObjectName, Operation, Refusal, SettingName, StoredManifest,
};
use coravel_protocol::erasure::{ErasureCommand, MAX_CHUNK_SEGMENT_COUNT};
use coravel_protocol::names::{MAX_NAME_KEY_COPY_COUNT, SealedNameKey};
use coravel_protocol::process::{MAX_PROBLEM_COUNT, MAX_PROBLEM_SIZE};
use coravel_protocol::versions::{VersionChange, VersionOperation};
use coravel_types::{
    ClusterMap, FeatureLevel, GatewayId, Identity, MAX_DELETED_KEY_COUNT, MAX_OBJECT_KEY_SIZE,
    MAX_PART_COUNT, MAX_SEALED_KEY_SIZE, MAX_SEGMENTS_PER_OBJECT, NodeId, NodeRegistration,
    Revocation, SLOT_COUNT,
};
use std::ops::RangeInclusive;

const MAX_NAME_SIZE: usize = 255;
const MAX_NAME_KEY_COPY_SIZE: usize = 128;
const MAX_RELEASE_SIZE: usize = 64;
const MAX_SEALED_SIZE: usize = 64 << 10;
const MAX_SETTING_SIZE: usize = 1 << 20;
const MAX_CERTIFICATE_CHAIN_SIZE: usize = 16 << 10;
pub(crate) const MAX_GROUP_COUNT: usize = 1 << 16;

type Validation = Result<(), Refusal>;

/// Checks what does not depend on the tables. Only the leader calls this, before it logs or plans
/// `command`, so a release may change these bounds. Signatures are not verified here.
pub fn validate_command(map: &ClusterMap, caller: Identity, command: &Command) -> Validation {
    check_not_revoked(map, caller)?;
    check_feature_level(map, command.get_feature_level())?;
    match command {
        Command::RegisterSoftware(_) | Command::ReportHealth(_) if caller == Identity::Admin => {
            Err(build_denial(
                "an administrator is not a server process".into(),
            ))
        }
        Command::RegisterSoftware(software) => {
            check_range("release size", software.release.len(), 1..=MAX_RELEASE_SIZE)
        }
        Command::ReportHealth(health) => {
            check_range(
                "problem count",
                health.problems.len(),
                0..=MAX_PROBLEM_COUNT,
            )?;
            health.problems.iter().try_for_each(|problem| {
                check_range("problem size", problem.len(), 1..=MAX_PROBLEM_SIZE)
            })
        }
        Command::FinalizeUpgrade { .. } | Command::AcceptLoss(_) | Command::SetQuota { .. }
            if caller == Identity::Admin =>
        {
            Ok(())
        }
        Command::Erasure(ErasureCommand::AddSegments { segments, .. }) => {
            require_gateway(caller)?;
            check_range("segment count", segments.len(), 1..=MAX_CHUNK_SEGMENT_COUNT)
        }
        Command::RenewLease { .. }
        | Command::RenewOpenLease { .. }
        | Command::CloseLease { .. }
        | Command::ConfirmLocks { .. }
        | Command::Erasure(ErasureCommand::Announce { .. } | ErasureCommand::Submit { .. }) => {
            require_gateway(caller).map(drop)
        }
        Command::AbandonSegments { segments, .. } => {
            require_gateway(caller)?;
            check_range(
                "segment count",
                segments.len(),
                0..=MAX_ABANDONED_SEGMENT_COUNT,
            )
        }
        Command::Mutate(mutation) => {
            require_gateway(caller)?;
            validate_operation(&mutation.operation)?;
            validate_key_sizes(mutation)?;
            check_operation_structure(&mutation.operation)
        }
        Command::AddNameKeyCopies { bucket, name_key } => {
            require_gateway(caller)?;
            validate_bucket(bucket)?;
            validate_name_key(name_key)
        }
        Command::RegisterNode(registration) => {
            require_node(caller)?;
            validate_registration(registration)
        }
        Command::Revoke(_) => Ok(()),
        Command::Erasure(ErasureCommand::Approve { .. }) if caller == Identity::Admin => Ok(()),
        Command::SetMaintenance {
            host,
            duration_seconds,
        } => {
            if caller != Identity::Admin {
                require_node(caller)?;
            }
            validate_name("host size", host)?;
            let range = 0..=MAX_MAINTENANCE_SECONDS as usize;
            check_range("the duration in seconds", *duration_seconds as usize, range)
        }
        Command::Administer(command) if caller == Identity::Admin => {
            validate_admin_command(command)
        }
        Command::Administer(_)
        | Command::Erasure(ErasureCommand::Approve { .. })
        | Command::FinalizeUpgrade { .. }
        | Command::AcceptLoss(_)
        | Command::SetQuota { .. } => {
            Err(build_denial(format!("{caller} is not an administrator")))
        }
    }
}

pub fn validate_ticket_request(map: &ClusterMap, gateway: GatewayId) -> Validation {
    check_not_revoked(map, Identity::Gateway(gateway))?;
    check_feature_level(map, FeatureLevel::TICKETS_AND_LEASES)
}

pub(crate) fn check_feature_level(map: &ClusterMap, required: FeatureLevel) -> Validation {
    let level = map.membership.feature_level;
    ensure_valid!(
        required <= level,
        "the command needs feature level {required}, and the cluster is at level {level} until \
         `coravel upgrade finalize`"
    );
    Ok(())
}

pub fn build_denial(reason: String) -> Refusal {
    Refusal::PermissionDenied { reason }
}

pub fn check_not_revoked(map: &ClusterMap, caller: Identity) -> Validation {
    if map.is_revoked(caller) {
        return Err(build_denial(format!("{caller} is revoked")));
    }
    Ok(())
}

pub(crate) fn require_gateway(caller: Identity) -> Result<GatewayId, Refusal> {
    match caller {
        Identity::Gateway(gateway) => Ok(gateway),
        _ => Err(build_denial(format!("{caller} is not a gateway"))),
    }
}

pub fn require_node(caller: Identity) -> Result<NodeId, Refusal> {
    match caller {
        Identity::Node(node) => Ok(node),
        _ => Err(build_denial(format!("{caller} is not a node"))),
    }
}

pub(crate) fn check_range(field: &str, value: usize, range: RangeInclusive<usize>) -> Validation {
    ensure_valid!(
        range.contains(&value),
        "{field} must be in {range:?}, got {value}"
    );
    Ok(())
}

fn validate_name(field: &str, name: &str) -> Validation {
    check_range(field, name.len(), 1..=MAX_NAME_SIZE)
}

pub(crate) fn validate_bucket(bucket: &str) -> Validation {
    validate_name("bucket name size", bucket)
}

fn validate_key_sizes(mutation: &Mutation) -> Validation {
    let max_size = match mutation.name_key_id {
        Some(_) => MAX_SEALED_KEY_SIZE,
        None => MAX_OBJECT_KEY_SIZE,
    };
    let (_, keys) = mutation.operation.get_keys().unwrap_or_default();
    keys.iter()
        .try_for_each(|key| check_range("key size", key.len(), 1..=max_size))
}

fn validate_name_key(name_key: &SealedNameKey) -> Validation {
    let copies = &name_key.copies;
    check_range("copy count", copies.len(), 1..=MAX_NAME_KEY_COPY_COUNT)?;
    copies
        .iter()
        .try_for_each(|copy| check_range("copy size", copy.len(), 1..=MAX_NAME_KEY_COPY_SIZE))
}

fn validate_tags(sealed_tags: &Option<Bytes>) -> Validation {
    let size = sealed_tags.as_ref().map_or(0, Bytes::len);
    check_range("sealed_tags size", size, 0..=MAX_SEALED_SIZE)
}

fn validate_attributes(sealed: &Bytes) -> Validation {
    check_range("sealed_attributes size", sealed.len(), 0..=MAX_SEALED_SIZE)
}

pub(crate) fn validate_setting_name(name: &SettingName) -> Validation {
    name.bucket.as_deref().map_or(Ok(()), validate_bucket)?;
    validate_name("setting name size", &name.name)
}

fn validate_operation(operation: &Operation) -> Validation {
    match operation {
        Operation::CreateBucket { bucket, .. } | Operation::DeleteBucket { bucket } => {
            validate_bucket(bucket)
        }
        Operation::CreateSealedBucket {
            bucket, name_key, ..
        } => {
            validate_bucket(bucket)?;
            validate_name_key(name_key)
        }
        Operation::PutObject {
            name,
            object,
            sealed_tags,
            ..
        } => {
            validate_tags(sealed_tags)?;
            validate_manifest(name, object)
        }
        Operation::DeleteObjects { bucket, keys, .. } => {
            validate_bucket(bucket)?;
            check_range("key count", keys.len(), 0..=MAX_DELETED_KEY_COUNT)
        }
        Operation::SetTags {
            name, sealed_tags, ..
        } => {
            validate_bucket(&name.bucket)?;
            validate_tags(sealed_tags)
        }
        Operation::CreateUpload {
            name,
            sealed_attributes,
            ..
        } => {
            validate_bucket(&name.bucket)?;
            validate_attributes(sealed_attributes)
        }
        Operation::PutPart {
            name,
            part_number,
            part,
            ..
        } => {
            check_range("part_number", (*part_number).into(), 1..=MAX_PART_COUNT)?;
            validate_manifest(name, part)
        }
        Operation::CompleteUpload {
            name,
            parts,
            object,
            sealed_tags,
            ..
        } => {
            check_range("part count", parts.len(), 1..=MAX_PART_COUNT)?;
            validate_tags(sealed_tags)?;
            validate_manifest(name, object)
        }
        Operation::AbortUpload { name, .. } => validate_bucket(&name.bucket),
        Operation::SetSetting { name, sealed, .. } => {
            validate_setting_name(name)?;
            let size = sealed.as_ref().map_or(0, Bytes::len);
            check_range("setting size", size, 0..=MAX_SETTING_SIZE)
        }
        Operation::Versions(operation) => validate_version_operation(operation),
    }
}

fn validate_version_operation(operation: &VersionOperation) -> Validation {
    match operation {
        VersionOperation::ChangeBucket { bucket, .. } => validate_bucket(bucket),
        VersionOperation::DeleteVersions {
            bucket, deletions, ..
        } => {
            validate_bucket(bucket)?;
            check_range("key count", deletions.len(), 0..=MAX_DELETED_KEY_COUNT)
        }
        VersionOperation::Expire {
            bucket, expiries, ..
        } => {
            validate_bucket(bucket)?;
            check_range("key count", expiries.len(), 0..=MAX_DELETED_KEY_COUNT)
        }
        VersionOperation::ChangeVersion { name, change, .. } => {
            if let VersionChange::SetTags { sealed_tags, .. } = change {
                validate_tags(sealed_tags)?;
            }
            validate_bucket(&name.bucket)
        }
    }
}

fn validate_manifest(name: &ObjectName, stored: &StoredManifest) -> Validation {
    validate_bucket(&name.bucket)?;
    let (summary, segments) = (&stored.manifest.summary, &stored.manifest.segments);
    validate_attributes(&summary.sealed_attributes)?;
    check_range("segment count", segments.len(), 1..=MAX_SEGMENTS_PER_OBJECT)?;
    for list in &stored.acknowledgements {
        check_range("acknowledgement count", list.len(), 0..=2 * SLOT_COUNT)?;
    }
    Ok(())
}

fn validate_registration(registration: &NodeRegistration) -> Validation {
    validate_name("address size", &registration.address)?;
    validate_name("host size", &registration.host)?;
    if let Some(mount_point) = &registration.mount_point {
        validate_name("mount_point size", mount_point)?;
    }
    ensure_valid!(
        registration.capacity_bytes > 0,
        "capacity_bytes must be positive"
    );
    let certificates = &registration.certificate_chain.0;
    check_range("certificate count", certificates.len(), 0..=4)?;
    let size = certificates.iter().map(Bytes::len).sum();
    check_range(
        "certificate chain size",
        size,
        0..=MAX_CERTIFICATE_CHAIN_SIZE,
    )
}

fn validate_admin_command(command: &AdminCommand) -> Validation {
    match command {
        AdminCommand::EnrolOperator {
            operator,
            name,
            grant,
        } => {
            if let Some(grant) = grant {
                ensure_valid!(
                    grant.operator == *operator,
                    "the grant names operator {}, not operator {operator}",
                    grant.operator
                );
            }
            validate_name("operator name size", name)
        }
        AdminCommand::PlaceGroups { group_count, .. } => {
            check_range("group_count", *group_count as usize, 1..=MAX_GROUP_COUNT)
        }
        AdminCommand::Revoke(revocation) => {
            ensure_valid!(
                *revocation != Revocation::Identity(Identity::Admin),
                "revoking the administrator would leave the cluster without one"
            );
            Ok(())
        }
        _ => Ok(()),
    }
}
