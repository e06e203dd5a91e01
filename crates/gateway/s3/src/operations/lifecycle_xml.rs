//! Converts lifecycle rules from and to the types of S3, and refuses invalid ones.

use super::attributes::convert_exact_time;
use super::tagging::{MAX_TAG_COUNT, format_tag_set, parse_tag_set};
use crate::http::check_xml_text;
use crate::lifecycle::{Expiration, Filter, NoncurrentExpiration, Rule};
use coravel_client::MAX_RETAINED_VERSION_COUNT;
use coravel_types::MAX_OBJECT_KEY_SIZE;
use s3s::dto::{
    AbortIncompleteMultipartUpload, ExpirationStatus, LifecycleExpiration, LifecycleRule,
    LifecycleRuleAndOperator, LifecycleRuleFilter, NoncurrentVersionExpiration,
};
use s3s::{S3Result, s3_error};
use std::collections::HashSet;

const MAX_RULE_COUNT: usize = 1000;
const MAX_RULES_SIZE: usize = 512 * 1024;
const MAX_ID_LENGTH: usize = 255;

fn parse_count(name: &str, value: Option<i32>) -> S3Result<u32> {
    match value {
        Some(count @ 1..) => Ok(count as u32),
        _ => Err(s3_error!(
            InvalidArgument,
            "{name} must be a positive integer"
        )),
    }
}

fn parse_size(value: Option<i64>) -> S3Result<Option<u64>> {
    let size = value.map(u64::try_from).transpose();
    size.map_err(|_| s3_error!(InvalidArgument, "an object size in a filter is negative"))
}

/// Conditions inside and outside of `And` all apply.
fn parse_filter(filter: LifecycleRuleFilter) -> S3Result<Filter> {
    if filter.and == Some(LifecycleRuleAndOperator::default()) {
        return Err(s3_error!(MalformedXML, "And needs at least one condition"));
    }
    let and = filter.and.unwrap_or_default();
    let mut prefixes = [filter.prefix, and.prefix].map(Option::unwrap_or_default);
    prefixes.sort_by_key(String::len);
    let [shorter, prefix] = prefixes;
    if !prefix.starts_with(&shorter) || prefix.len() > MAX_OBJECT_KEY_SIZE {
        return Err(s3_error!(
            InvalidArgument,
            "no key has the prefixes of a filter"
        ));
    }
    let tags = filter.tag.into_iter().chain(and.tags.into_iter().flatten());
    let upper_limits = [filter.object_size_less_than, and.object_size_less_than];
    let filter = Filter {
        prefix,
        tags: parse_tag_set(tags.collect(), MAX_TAG_COUNT)?,
        size_greater_than: parse_size(
            filter
                .object_size_greater_than
                .max(and.object_size_greater_than),
        )?,
        size_less_than: parse_size(upper_limits.into_iter().flatten().min())?,
    };
    if filter
        .size_less_than
        .is_some_and(|limit| limit <= filter.size_greater_than.unwrap_or(0))
    {
        return Err(s3_error!(
            InvalidArgument,
            "ObjectSizeLessThan must exceed 0 and ObjectSizeGreaterThan"
        ));
    }
    Ok(filter)
}

fn format_filter(filter: Filter) -> LifecycleRuleFilter {
    let has_only_prefix = filter.has_only_prefix();
    let prefix = Some(filter.prefix).filter(|prefix| has_only_prefix || !prefix.is_empty());
    let [object_size_greater_than, object_size_less_than] =
        [filter.size_greater_than, filter.size_less_than].map(|size| size.map(|size| size as i64));
    let mut tags = format_tag_set(&filter.tags);
    let sizes = object_size_greater_than
        .iter()
        .chain(&object_size_less_than);
    if prefix.iter().count() + sizes.count() + tags.len() == 1 {
        let (and, tag) = (None, tags.pop());
        return LifecycleRuleFilter {
            and,
            object_size_greater_than,
            object_size_less_than,
            prefix,
            tag,
        };
    }
    let tags = Some(tags);
    LifecycleRuleFilter {
        and: Some(LifecycleRuleAndOperator {
            object_size_greater_than,
            object_size_less_than,
            prefix,
            tags,
        }),
        ..Default::default()
    }
}

fn parse_expiration(expiration: LifecycleExpiration) -> S3Result<Expiration> {
    match (
        expiration.days,
        expiration.date,
        expiration.expired_object_delete_marker,
    ) {
        (days @ Some(_), None, None | Some(false)) => {
            Ok(Expiration::Days(parse_count("Days", days)?))
        }
        (None, Some(date), None | Some(false)) => {
            let date = time::OffsetDateTime::from(date);
            match u64::try_from(date.unix_timestamp()) {
                Ok(unix_s) if unix_s % 86_400 == 0 && date.nanosecond() == 0 => {
                    Ok(Expiration::DateUnixMs(unix_s * 1000))
                }
                _ => Err(s3_error!(
                    InvalidArgument,
                    "Date must be at midnight UTC, from 1970 on"
                )),
            }
        }
        (None, None, Some(is_on)) => Ok(Expiration::DeleteMarkers(is_on)),
        _ => Err(s3_error!(
            MalformedXML,
            "Expiration needs one of Days, Date and ExpiredObjectDeleteMarker"
        )),
    }
}

fn format_expiration(expiration: Expiration) -> LifecycleExpiration {
    let mut output = LifecycleExpiration::default();
    match expiration {
        Expiration::Days(days) => output.days = Some(days as i32),
        Expiration::DateUnixMs(date) => output.date = Some(convert_exact_time(date)),
        Expiration::DeleteMarkers(is_on) => output.expired_object_delete_marker = Some(is_on),
    }
    output
}

fn parse_noncurrent_expiration(
    input: NoncurrentVersionExpiration,
) -> S3Result<NoncurrentExpiration> {
    let count = input.newer_noncurrent_versions;
    if count.is_some_and(|count| !(0..=MAX_RETAINED_VERSION_COUNT as i32).contains(&count)) {
        return Err(s3_error!(
            InvalidArgument,
            "NewerNoncurrentVersions must be 0 to {MAX_RETAINED_VERSION_COUNT}"
        ));
    }
    Ok(NoncurrentExpiration {
        days: parse_count("NoncurrentDays", input.noncurrent_days)?,
        retained_count: count.map(i32::unsigned_abs),
    })
}

fn parse_rule(input: LifecycleRule) -> S3Result<Rule> {
    let is_enabled = match input.status.as_str() {
        ExpirationStatus::ENABLED => true,
        ExpirationStatus::DISABLED => false,
        _ => {
            return Err(s3_error!(
                MalformedXML,
                "Status must be Enabled or Disabled"
            ));
        }
    };
    if input.transitions.is_some() || input.noncurrent_version_transitions.is_some() {
        return Err(s3_error!(
            InvalidStorageClass,
            "transitions are not supported, because all objects are stored alike: remove each \
             Transition and NoncurrentVersionTransition"
        ));
    }
    let has_bare_prefix = input.prefix.is_some();
    let filter = match (input.filter, input.prefix) {
        (Some(filter), None) => filter,
        (None, prefix @ Some(_)) => LifecycleRuleFilter {
            prefix,
            ..Default::default()
        },
        _ => {
            return Err(s3_error!(
                MalformedXML,
                "a rule needs either Filter or Prefix"
            ));
        }
    };
    let upload_days = input.abort_incomplete_multipart_upload;
    let upload_days =
        upload_days.map(|action| parse_count("DaysAfterInitiation", action.days_after_initiation));
    let id = input.id.filter(|id| !id.is_empty());
    let rule = Rule {
        id: id.unwrap_or_else(|| format!("{:016x}", rand::random::<u64>())),
        is_enabled,
        filter: parse_filter(filter)?,
        has_bare_prefix,
        expiration: input.expiration.map(parse_expiration).transpose()?,
        noncurrent_expiration: input
            .noncurrent_version_expiration
            .map(parse_noncurrent_expiration)
            .transpose()?,
        upload_days: upload_days.transpose()?,
    };
    if rule.expiration.is_none()
        && rule.noncurrent_expiration.is_none()
        && rule.upload_days.is_none()
    {
        return Err(s3_error!(
            InvalidRequest,
            "a rule needs at least one action"
        ));
    }
    let has_keyless_action =
        rule.upload_days.is_some() || rule.expiration == Some(Expiration::DeleteMarkers(true));
    if has_keyless_action && !rule.filter.has_only_prefix() {
        return Err(s3_error!(
            InvalidRequest,
            "a rule for uploads or delete markers can filter only by prefix"
        ));
    }
    Ok(rule)
}

pub(super) fn format_rule(rule: Rule) -> LifecycleRule {
    let status = if rule.is_enabled {
        ExpirationStatus::ENABLED
    } else {
        ExpirationStatus::DISABLED
    };
    LifecycleRule {
        id: Some(rule.id),
        status: ExpirationStatus::from_static(status),
        prefix: rule.has_bare_prefix.then(|| rule.filter.prefix.clone()),
        filter: (!rule.has_bare_prefix).then(|| format_filter(rule.filter)),
        expiration: rule.expiration.map(format_expiration),
        noncurrent_version_expiration: rule.noncurrent_expiration.map(|action| {
            NoncurrentVersionExpiration {
                noncurrent_days: Some(action.days as i32),
                newer_noncurrent_versions: action.retained_count.map(|count| count as i32),
            }
        }),
        abort_incomplete_multipart_upload: rule.upload_days.map(|days| {
            AbortIncompleteMultipartUpload {
                days_after_initiation: Some(days as i32),
            }
        }),
        transitions: None,
        noncurrent_version_transitions: None,
    }
}

pub(super) fn parse_rules(input: Vec<LifecycleRule>) -> S3Result<Vec<Rule>> {
    let rules: Vec<_> = input.into_iter().map(parse_rule).collect::<S3Result<_>>()?;
    let is_small = serde_json::to_vec(&rules).is_ok_and(|json| json.len() <= MAX_RULES_SIZE);
    if !is_small || !(1..=MAX_RULE_COUNT).contains(&rules.len()) {
        return Err(s3_error!(
            InvalidRequest,
            "a bucket has 1 to {MAX_RULE_COUNT} lifecycle rules, of {MAX_RULES_SIZE} bytes at most"
        ));
    }
    for rule in &rules {
        check_xml_text(&rule.id)?;
        check_xml_text(&rule.filter.prefix)?;
    }
    let mut ids = HashSet::new();
    if !rules
        .iter()
        .all(|rule| rule.id.chars().count() <= MAX_ID_LENGTH && ids.insert(&rule.id))
    {
        return Err(s3_error!(
            InvalidArgument,
            "each rule's ID must be unique, and have at most {MAX_ID_LENGTH} characters"
        ));
    }
    Ok(rules)
}
