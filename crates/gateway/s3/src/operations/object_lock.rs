//! Object Lock. The catalog enforces the locks; the gateway decides who may ask to lift one.
//! `AccessPolicy` has checked the right to send `x-amz-bypass-governance-retention`.

use super::attributes::{convert_exact_time, create_name};
use super::versioning::{convert_version_error, lookup_version, parse_version_id};
use super::{Operations, Reply};
use crate::access::{Caller, Resource, Right};
use crate::error::{IntoS3Result, create_custom_error};
use crate::http::{RequestState, get_header_text};
use coravel_client::{
    BucketChange, BucketVersioning, Client, ClientError, ObjectName, Refusal, Retention,
    RetentionMode, RetentionPeriod, VersionChange, VersionLock,
};
use coravel_runtime::read_wall_clock_ms;
use hyper::StatusCode;
use hyper::http::Extensions;
use s3s::dto::*;
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};
use std::time::Duration;

const MODE_HEADER: &str = "x-amz-object-lock-mode";
const DATE_HEADER: &str = "x-amz-object-lock-retain-until-date";
const LEGAL_HOLD_HEADER: &str = "x-amz-object-lock-legal-hold";
const YEAR: Duration = Duration::from_hours(365 * 24 + 6);
const MAX_RETENTION_YEARS: i32 = 100;
const MAX_RETENTION_DAYS: i32 = 36_500;

fn parse_mode(text: &str) -> Option<RetentionMode> {
    let modes = [RetentionMode::Governance, RetentionMode::Compliance];
    modes.into_iter().find(|&mode| format_mode(mode) == text)
}

fn format_mode(mode: RetentionMode) -> &'static str {
    match mode {
        RetentionMode::Governance => ObjectLockRetentionMode::GOVERNANCE,
        RetentionMode::Compliance => ObjectLockRetentionMode::COMPLIANCE,
    }
}

fn parse_legal_hold(text: &str) -> Option<bool> {
    [true, false]
        .into_iter()
        .find(|&is_on| format_legal_hold(is_on) == text)
}

fn format_legal_hold(is_on: bool) -> &'static str {
    if is_on {
        ObjectLockLegalHoldStatus::ON
    } else {
        ObjectLockLegalHoldStatus::OFF
    }
}

/// Rounds up to a millisecond, so that a retention never ends before `date`.
fn parse_retention_date(date: Timestamp) -> u64 {
    let nanoseconds = time::OffsetDateTime::from(date).unix_timestamp_nanos();
    u128::try_from(nanoseconds).unwrap_or(0).div_ceil(1_000_000) as u64
}

fn format_retention_date(unix_ms: u64) -> String {
    let mut text = Vec::new();
    let result = convert_exact_time(unix_ms).format(TimestampFormat::DateTime, &mut text);
    result.expect("a time up to the year 9999 can be written to a vector");
    String::from_utf8_lossy(&text).into_owned()
}

fn check_retention(caller: &Caller, retention: Retention) -> S3Result {
    match retention.until_unix_ms.saturating_sub(read_wall_clock_ms()) {
        0 => Err(s3_error!(
            InvalidArgument,
            "the retain-until date must be in the future"
        )),
        duration_ms => caller.check_retention(Duration::from_millis(duration_ms)),
    }
}

fn parse_lock<'a>(get_value: impl Fn(&str) -> Option<&'a str>) -> S3Result<Option<VersionLock>> {
    let retention = match (get_value(MODE_HEADER), get_value(DATE_HEADER)) {
        (None, None) => None,
        (mode, date) => {
            let date = date.and_then(|text| Timestamp::parse(TimestampFormat::DateTime, text).ok());
            let (mode, date) = mode.and_then(parse_mode).zip(date).ok_or_else(|| {
                s3_error!(
                    InvalidArgument,
                    "a retention needs {MODE_HEADER}, as GOVERNANCE or COMPLIANCE, and {DATE_HEADER}"
                )
            })?;
            let until_unix_ms = parse_retention_date(date);
            Some(Retention {
                mode,
                until_unix_ms,
            })
        }
    };
    let legal_hold = get_value(LEGAL_HOLD_HEADER).map(|text| {
        parse_legal_hold(text)
            .ok_or_else(|| s3_error!(InvalidArgument, "{LEGAL_HOLD_HEADER} must be ON or OFF"))
    });
    let lock = VersionLock {
        retention,
        legal_hold: legal_hold.transpose()?,
    };
    Ok((lock != VersionLock::default()).then_some(lock))
}

/// Adds `fields` to the request's audit record, without the prefix of a header's name.
fn record_lock(extensions: &Extensions, fields: Vec<(&'static str, String)>) -> S3Result {
    let fields = fields
        .into_iter()
        .map(|(name, value)| (name.trim_start_matches("x-amz-object-lock-"), value));
    RequestState::from_extensions(extensions)?.update_record(|record| record.lock.extend(fields));
    Ok(())
}

pub(super) fn record_bucket_lock(extensions: &Extensions) -> S3Result {
    record_lock(
        extensions,
        vec![("bucket", ObjectLockEnabled::ENABLED.to_owned())],
    )
}

/// Returns the lock that a write to `bucket` requests. It is checked before the body is read.
pub(super) async fn resolve_lock<T>(
    client: &Client,
    request: &S3Request<T>,
    bucket: &str,
) -> S3Result<Option<VersionLock>> {
    let get_value =
        |name: &str| get_header_text(&request.headers, name).filter(|text| !text.is_empty());
    let Some(lock) = parse_lock(get_value)? else {
        return Ok(None);
    };
    record_lock(&request.extensions, format_lock(lock))?;
    if let Some(retention) = lock.retention {
        check_retention(&Caller::from_request(request)?, retention)?;
    }
    require_object_lock(client, bucket).await?;
    Ok(Some(lock))
}

/// Returns the headers that describe `lock`. An upload stores them until it is completed.
pub(super) fn format_lock(lock: VersionLock) -> Vec<(&'static str, String)> {
    let mut headers = Vec::new();
    if let Some(Retention {
        mode,
        until_unix_ms,
    }) = lock.retention
    {
        headers.push((MODE_HEADER, format_mode(mode).to_owned()));
        headers.push((DATE_HEADER, format_retention_date(until_unix_ms)));
    }
    headers.extend(
        lock.legal_hold
            .map(|hold| (LEGAL_HOLD_HEADER, format_legal_hold(hold).to_owned())),
    );
    headers
}

/// Removes what `format_lock` gave from an upload's stored headers.
pub(super) fn take_stored_lock(
    headers: &mut Vec<(String, String)>,
) -> S3Result<Option<VersionLock>> {
    let names = [MODE_HEADER, DATE_HEADER, LEGAL_HOLD_HEADER];
    let stored = Vec::from_iter(headers.extract_if(.., |(name, _)| names.contains(&name.as_str())));
    parse_lock(|name| Some(stored.iter().find(|header| header.0 == name)?.1.as_str()))
}

/// Returns `None` if the bucket does not have Object Lock.
async fn find_lock_settings(client: &Client, bucket: &str) -> S3Result<Option<BucketVersioning>> {
    let versioning = client.get_bucket(bucket).await.into_s3()?.versioning;
    Ok(versioning.filter(|versioning| versioning.is_lock_enabled))
}

async fn require_object_lock(client: &Client, bucket: &str) -> S3Result {
    let settings = find_lock_settings(client, bucket).await?;
    settings
        .map(drop)
        .ok_or(ClientError::Refused(Refusal::LockNotEnabled))
        .into_s3()
}

pub(super) async fn get_object_lock_configuration(
    operations: &Operations,
    request: S3Request<GetObjectLockConfigurationInput>,
) -> Reply<GetObjectLockConfigurationOutput> {
    let Some(versioning) = find_lock_settings(&operations.client, &request.input.bucket).await?
    else {
        return Err(s3_error!(
            ObjectLockConfigurationNotFoundError,
            "the bucket does not have Object Lock"
        ));
    };
    let rule = versioning.default_retention.map(|retention| {
        let (days, years) = match retention.period {
            RetentionPeriod::Days(count) => (Some(count as i32), None),
            RetentionPeriod::Years(count) => (None, Some(count as i32)),
        };
        let mode = Some(ObjectLockRetentionMode::from_static(format_mode(
            retention.mode,
        )));
        ObjectLockRule {
            default_retention: Some(DefaultRetention { days, mode, years }),
        }
    });
    let object_lock_enabled = Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED));
    Ok(S3Response::new(GetObjectLockConfigurationOutput {
        object_lock_configuration: Some(ObjectLockConfiguration {
            object_lock_enabled,
            rule,
        }),
    }))
}

fn parse_mode_element(mode: Option<ObjectLockRetentionMode>) -> S3Result<RetentionMode> {
    let mode = mode.and_then(|mode| parse_mode(mode.as_str()));
    mode.ok_or_else(|| s3_error!(MalformedXML, "Mode must be GOVERNANCE or COMPLIANCE"))
}

fn parse_default_retention(rule: ObjectLockRule) -> S3Result<coravel_client::DefaultRetention> {
    let DefaultRetention { days, mode, years } = rule.default_retention.unwrap_or_default();
    let mode = parse_mode_element(mode)?;
    let period = match (days, years) {
        (Some(count @ 1..=MAX_RETENTION_DAYS), None) => RetentionPeriod::Days(count as u32),
        (None, Some(count @ 1..=MAX_RETENTION_YEARS)) => RetentionPeriod::Years(count as u32),
        (Some(_), None) | (None, Some(_)) => {
            let message = "the default retention must be between 1 day and 100 years";
            let status = StatusCode::BAD_REQUEST;
            return Err(create_custom_error(
                "InvalidRetentionPeriod",
                status,
                message,
            ));
        }
        _ => {
            return Err(s3_error!(
                MalformedXML,
                "DefaultRetention needs either Days or Years"
            ));
        }
    };
    Ok(coravel_client::DefaultRetention { mode, period })
}

pub(super) async fn put_object_lock_configuration(
    operations: &Operations,
    request: S3Request<PutObjectLockConfigurationInput>,
) -> Reply<PutObjectLockConfigurationOutput> {
    let caller = Caller::from_request(&request)?;
    let ObjectLockConfiguration {
        object_lock_enabled,
        rule,
    } = request.input.object_lock_configuration.unwrap_or_default();
    if object_lock_enabled.is_none_or(|value| value.as_str() != ObjectLockEnabled::ENABLED) {
        return Err(s3_error!(MalformedXML, "ObjectLockEnabled must be Enabled"));
    }
    let retention = rule.map(parse_default_retention).transpose()?;
    record_bucket_lock(&request.extensions)?;
    if let Some(retention) = retention {
        let period = match retention.period {
            RetentionPeriod::Days(count) => ("days", count.to_string()),
            RetentionPeriod::Years(count) => ("years", count.to_string()),
        };
        let mode = (MODE_HEADER, format_mode(retention.mode).to_owned());
        record_lock(&request.extensions, vec![mode, period])?;
        caller.check_retention(match retention.period {
            // `--max-retention` does not round years up to whole days.
            RetentionPeriod::Years(count) => YEAR * count,
            period => Duration::from_millis(period.to_milliseconds()),
        })?;
    }
    let (client, change) = (&operations.client, BucketChange::SetObjectLock(retention));
    client
        .change_bucket(&request.input.bucket, change)
        .await
        .into_s3()?;
    Ok(S3Response::new(PutObjectLockConfigurationOutput::default()))
}

async fn lookup_lock(
    client: &Client,
    name: &ObjectName,
    version_id: Option<&str>,
) -> S3Result<VersionLock> {
    require_object_lock(client, &name.bucket).await?;
    Ok(lookup_version(client, name, version_id).await?.get_lock())
}

async fn change_lock(
    client: &Client,
    name: &ObjectName,
    version_id: Option<&str>,
    change: VersionChange,
) -> S3Result {
    let selector = parse_version_id(version_id)?;
    let result = client.change_version(name, selector, change).await;
    result.map_err(|error| convert_version_error(error, selector))
}

fn create_absence_error(subject: &str) -> S3Error {
    s3_error!(
        NoSuchObjectLockConfiguration,
        "the version has no {subject}"
    )
}

pub(super) async fn get_object_retention(
    operations: &Operations,
    request: S3Request<GetObjectRetentionInput>,
) -> Reply<GetObjectRetentionOutput> {
    let input = request.input;
    let name = create_name(&input.bucket, &input.key);
    let lock = lookup_lock(&operations.client, &name, input.version_id.as_deref()).await?;
    let retention = lock
        .retention
        .ok_or_else(|| create_absence_error("retention"))?;
    Ok(S3Response::new(GetObjectRetentionOutput {
        retention: Some(ObjectLockRetention {
            mode: Some(ObjectLockRetentionMode::from_static(format_mode(
                retention.mode,
            ))),
            retain_until_date: Some(convert_exact_time(retention.until_unix_ms)),
        }),
    }))
}

pub(super) async fn put_object_retention(
    operations: &Operations,
    request: S3Request<PutObjectRetentionInput>,
) -> Reply<PutObjectRetentionOutput> {
    let (caller, input) = (Caller::from_request(&request)?, request.input);
    let name = create_name(&input.bucket, &input.key);
    let ObjectLockRetention {
        mode,
        retain_until_date,
    } = input
        .retention
        .ok_or_else(|| s3_error!(MalformedXML, "the body has no Retention"))?;
    let retention = match (mode, retain_until_date) {
        (None, None) => None,
        (Some(_), None) => return Err(s3_error!(MalformedXML, "Mode needs RetainUntilDate")),
        (mode, Some(date)) => Some(Retention {
            mode: parse_mode_element(mode)?,
            until_unix_ms: parse_retention_date(date),
        }),
    };
    let lock = VersionLock {
        retention,
        ..VersionLock::default()
    };
    record_lock(&request.extensions, format_lock(lock))?;
    if let Some(retention) = retention {
        check_retention(&caller, retention)?;
    }
    let change = VersionChange::SetRetention {
        bypasses_governance: input.bypass_governance_retention == Some(true),
        retention,
    };
    change_lock(
        &operations.client,
        &name,
        input.version_id.as_deref(),
        change,
    )
    .await?;
    Ok(S3Response::new(PutObjectRetentionOutput::default()))
}

pub(super) async fn get_object_legal_hold(
    operations: &Operations,
    request: S3Request<GetObjectLegalHoldInput>,
) -> Reply<GetObjectLegalHoldOutput> {
    let input = request.input;
    let name = create_name(&input.bucket, &input.key);
    let lock = lookup_lock(&operations.client, &name, input.version_id.as_deref()).await?;
    let status = format_legal_hold(
        lock.legal_hold
            .ok_or_else(|| create_absence_error("legal hold"))?,
    );
    Ok(S3Response::new(GetObjectLegalHoldOutput {
        legal_hold: Some(ObjectLockLegalHold {
            status: Some(ObjectLockLegalHoldStatus::from_static(status)),
        }),
    }))
}

pub(super) async fn put_object_legal_hold(
    operations: &Operations,
    request: S3Request<PutObjectLegalHoldInput>,
) -> Reply<PutObjectLegalHoldOutput> {
    let (caller, input) = (Caller::from_request(&request)?, request.input);
    let name = create_name(&input.bucket, &input.key);
    let is_on = input
        .legal_hold
        .and_then(|hold| parse_legal_hold(hold.status?.as_str()));
    let is_on = is_on.ok_or_else(|| s3_error!(MalformedXML, "Status must be ON or OFF"))?;
    let hold = (LEGAL_HOLD_HEADER, format_legal_hold(is_on).to_owned());
    record_lock(&request.extensions, vec![hold])?;
    if !is_on {
        // Otherwise a stolen key could release the hold and then delete the version.
        caller.check_right(
            Right::BypassGovernance,
            &name.bucket,
            Resource::Key(&name.key),
        )?;
    }
    let change = VersionChange::SetLegalHold { is_on };
    change_lock(
        &operations.client,
        &name,
        input.version_id.as_deref(),
        change,
    )
    .await?;
    Ok(S3Response::new(PutObjectLegalHoldOutput::default()))
}
