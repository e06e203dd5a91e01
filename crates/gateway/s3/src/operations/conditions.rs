//! Conditional reads and writes.

use super::attributes::{convert_etag, convert_time};
use crate::error::{IntoS3Result, convert_client_error, create_conflict_error};
use crate::http::{get_header_text, parse_http_date};
use coravel_client::{
    Client, ClientError, DateStrength, ObjectInfo, ObjectName, Precondition, Refusal, StoredObject,
};
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};
use std::cmp::Ordering;

/// Whether the header `name`, a list of entity tags or `*`, matches. `None` if it is absent. An
/// empty list matches nothing. The raw header is used because s3s parses a list as one tag.
fn match_etag(
    headers: &HeaderMap,
    name: &str,
    info: &ObjectInfo,
    allows_weak: bool,
) -> Option<bool> {
    headers.get(name)?;
    let current = convert_etag(&info.attributes);
    let lists = headers.get_all(name).iter().map(HeaderValue::as_bytes);
    let tags = lists.flat_map(|list| list.split(|&byte| byte == b',').map(<[u8]>::trim_ascii));
    let mut conditions = tags.filter_map(|tag| ETagCondition::parse_http_header(tag).ok());
    Some(conditions.any(|condition| match condition {
        ETagCondition::Any => true,
        ETagCondition::ETag(ETag::Weak(_)) if !allows_weak => false,
        ETagCondition::ETag(etag) => etag.weak_cmp(&current),
    }))
}

/// A date that equals a weak `Last-Modified` may be that of an earlier version, and a later one up to
/// `lost_until_unix_ms` that of a lost version.
fn is_modified_since(
    headers: &HeaderMap,
    name: &str,
    info: &ObjectInfo,
    is_date_weak: bool,
    lost_until_unix_ms: Option<u64>,
) -> Option<bool> {
    let time = Timestamp::from(parse_http_date(get_header_text(headers, name)?)?);
    Some(match time.cmp(&convert_time(info.modified_unix_ms)) {
        Ordering::Less => true,
        Ordering::Equal => is_date_weak,
        Ordering::Greater => {
            lost_until_unix_ms.is_some_and(|unix_ms| time <= convert_time(unix_ms))
        }
    })
}

/// Evaluates the conditions whose header names start with `prefix`, in the order of RFC 9110.
/// Returns whether the caller's copy is still current.
///
/// A shared date confirms neither a cached copy nor a range, which could be of the earlier version.
/// A whole object still satisfies `If-Unmodified-Since` with it, so that a restarted download succeeds.
/// `object` is the lookup of `info`. Without it, the dates are assumed to be unambiguous.
pub(super) fn check_read_conditions(
    headers: &HeaderMap,
    prefix: &str,
    info: &ObjectInfo,
    object: Option<&StoredObject>,
    part_number: Option<i32>,
) -> S3Result<bool> {
    let get_name = |suffix| format!("{prefix}{suffix}");
    let strength = object.map_or(DateStrength::Unique, StoredObject::get_date_strength);
    let lost_until_unix_ms = object.and_then(StoredObject::get_lost_until_unix_ms);
    let is_date_shared = strength != DateStrength::Unique;
    let is_date_weak = strength == DateStrength::Weak
        || (is_date_shared && (part_number.is_some() || headers.contains_key(get_name("range"))));
    let has_changed = match_etag(headers, &get_name("if-match"), info, false)
        .map(|is_match| !is_match)
        .or_else(|| {
            is_modified_since(
                headers,
                &get_name("if-unmodified-since"),
                info,
                is_date_weak,
                lost_until_unix_ms,
            )
        });
    if has_changed == Some(true) {
        return Err(s3_error!(PreconditionFailed, "the object has changed"));
    }
    let is_current = match_etag(headers, &get_name("if-none-match"), info, true).or_else(|| {
        is_modified_since(
            headers,
            &get_name("if-modified-since"),
            info,
            is_date_shared,
            lost_until_unix_ms,
        )
        .map(|modified| !modified)
    });
    Ok(is_current == Some(true))
}

/// Whether `Range` applies. A date in `If-Range` cannot tell apart two writes in one second, so
/// only an ETag matches; the alternative is the whole object, which is always correct.
pub(super) fn allow_range(headers: &HeaderMap, info: &ObjectInfo) -> bool {
    match_etag(headers, "if-range", info, false) != Some(false)
}

/// Returns whether the request has `If-None-Match: *`.
fn requires_absence(headers: &HeaderMap) -> S3Result<bool> {
    match headers.get("if-none-match") {
        None => Ok(false),
        Some(value) if value == "*" && !headers.contains_key("if-match") => Ok(true),
        Some(_) => Err(s3_error!(
            NotImplemented,
            "a write supports If-None-Match only as * and without If-Match"
        )),
    }
}

/// Converts `If-Match` and `If-None-Match` to the condition that the catalog checks at commit.
pub(super) async fn resolve_precondition(
    client: &Client,
    name: &ObjectName,
    headers: &HeaderMap,
) -> S3Result<Precondition> {
    if requires_absence(headers)? {
        Ok(Precondition::Absent)
    } else if headers.contains_key("if-match") {
        require_version(
            headers,
            client
                .lookup_version(name, None)
                .await
                .into_s3()?
                .get_info(),
        )
    } else {
        Ok(Precondition::None)
    }
}

/// Evaluates a write's conditions against `current`, and returns the condition that it is still
/// the key's version at commit.
pub(super) fn require_version(headers: &HeaderMap, current: &ObjectInfo) -> S3Result<Precondition> {
    if requires_absence(headers)? {
        return Err(s3_error!(PreconditionFailed, "the object exists"));
    }
    if match_etag(headers, "if-match", current, false) == Some(false) {
        return Err(s3_error!(
            PreconditionFailed,
            "If-Match is not the object's ETag"
        ));
    }
    Ok(Precondition::Version(current.version))
}

/// Converts the result of a commit under `precondition`.
pub(super) fn convert_commit_result<T>(
    result: Result<T, ClientError>,
    precondition: Precondition,
) -> S3Result<T> {
    result.map_err(|error| match (error, precondition) {
        // The version that replaced the matching one may have the same ETag.
        (ClientError::Refused(Refusal::PreconditionFailed), Precondition::Version(_)) => {
            create_conflict_error()
        }
        // Without a condition the status is 503, because SDKs do not retry 409.
        (ClientError::Refused(Refusal::Conflict), _) if precondition != Precondition::None => {
            create_conflict_error()
        }
        (error, _) => convert_client_error(error),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conflict_is_409_only_for_a_conditional_request() {
        for (precondition, expected) in [(Precondition::None, 503), (Precondition::Absent, 409)] {
            let result = convert_commit_result::<()>(Err(Refusal::Conflict.into()), precondition);
            assert_eq!(result.unwrap_err().status_code().unwrap(), expected);
        }
    }
}
