//! Decides when a version or an upload expires. This module has no I/O.

use coravel_client::{
    ExpiredVersion, Expiry, ExpiryTarget, ListedVersion, ObjectInfo, Tags, UploadInfo,
};
use serde::{Deserialize, Serialize};

pub(super) const DAY_MS: u64 = 86_400_000;

/// The content of a bucket's setting. Unknown fields are refused, because a later release may
/// narrow a rule with them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RuleDocument {
    pub rules: Vec<Rule>,
    /// `x-amz-transition-default-minimum-object-size`. It has no effect, but Terraform reads it back.
    pub minimum_size_mode: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rule {
    pub id: String,
    pub is_enabled: bool,
    pub filter: Filter,
    /// Whether the request had `Prefix` instead of `Filter`. It is returned in the same form.
    pub has_bare_prefix: bool,
    pub expiration: Option<Expiration>,
    pub noncurrent_expiration: Option<NoncurrentExpiration>,
    pub upload_days: Option<u32>,
}

/// A version matches if it meets every condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Filter {
    pub prefix: String,
    pub tags: Tags,
    pub size_greater_than: Option<u64>,
    pub size_less_than: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Expiration {
    Days(u32),
    DateUnixMs(u64),
    /// Whether a delete marker that is its key's only version is removed.
    DeleteMarkers(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoncurrentExpiration {
    pub days: u32,
    /// This many of a key's noncurrent versions, the newest, never expire. Delete markers do.
    pub retained_count: Option<u32>,
}

/// A listed version, with what the listing shows of its key's other versions.
pub(super) struct Candidate<'a> {
    pub version: &'a ListedVersion,
    pub tags: &'a Tags,
    /// Delete markers do not count.
    pub newer_noncurrent_count: u32,
    pub has_older_version: bool,
}

/// As in S3, a period ends at the next midnight UTC. Days of another length are not rounded.
fn add_days(start_unix_ms: u64, days: u32, day_ms: u64) -> u64 {
    let end_unix_ms = start_unix_ms.saturating_add(u64::from(days).saturating_mul(day_ms));
    let unit_ms = if day_ms == DAY_MS { DAY_MS } else { 1 };
    end_unix_ms.div_ceil(unit_ms).saturating_mul(unit_ms)
}

impl Filter {
    pub fn has_only_prefix(&self) -> bool {
        self.tags.is_empty() && self.size_greater_than.is_none() && self.size_less_than.is_none()
    }
}

impl Expiration {
    /// Returns when a version with the date `start_unix_ms` expires.
    fn compute_due_date(self, start_unix_ms: u64, day_ms: u64) -> Option<u64> {
        match self {
            Self::Days(days) => Some(add_days(start_unix_ms, days, day_ms)),
            Self::DateUnixMs(date) if start_unix_ms < date => Some(date),
            // A version that is written or restored after the date does not vanish at once.
            Self::DateUnixMs(_) => Some(add_days(start_unix_ms, 1, day_ms)),
            Self::DeleteMarkers(_) => None,
        }
    }
}

impl Rule {
    fn matches_object(&self, key: &str, size: u64, tags: &Tags) -> bool {
        let filter = &self.filter;
        self.is_enabled
            && key.starts_with(&filter.prefix)
            && filter.tags.iter().all(|tag| tags.contains(tag))
            && filter.size_greater_than.is_none_or(|limit| size > limit)
            && filter.size_less_than.is_none_or(|limit| size < limit)
    }

    /// Returns when the rule expires a current version, for `x-amz-expiration`.
    pub(super) fn predict_expiry(&self, key: &str, info: &ObjectInfo, tags: &Tags) -> Option<u64> {
        let expiration = self
            .expiration
            .filter(|_| self.matches_object(key, info.size, tags))?;
        expiration.compute_due_date(info.modified_unix_ms, DAY_MS)
    }

    /// Returns what the rule does to `candidate`, which need not be due yet.
    pub(super) fn plan_version_expiry(&self, candidate: &Candidate, day_ms: u64) -> Option<Expiry> {
        let listed = candidate.version;
        let (key, info) = (&listed.object.key, &listed.object.info);
        if !listed.object.is_authentic
            || !self.matches_object(key, info.size, candidate.tags)
            || (listed.is_delete_marker && !self.filter.has_only_prefix())
        {
            return None;
        }
        let version = ExpiredVersion {
            name: listed.name,
            version: info.version,
            tags_revision: (!self.filter.tags.is_empty()).then_some(listed.tags_revision),
        };
        let mut start_unix_ms = info.modified_unix_ms;
        let (target, due_unix_ms) = if !listed.is_latest {
            let expiration = self.noncurrent_expiration?;
            let retained_count = expiration
                .retained_count
                .filter(|_| !listed.is_delete_marker)
                .unwrap_or(0);
            if candidate.newer_noncurrent_count < retained_count {
                return None;
            }
            start_unix_ms = listed.history.get_last_end()?;
            let due_unix_ms = add_days(start_unix_ms, expiration.days, day_ms);
            let target = ExpiryTarget::Noncurrent {
                version,
                retained_count,
            };
            (target, due_unix_ms.max(listed.locked_until_unix_ms))
        } else if !listed.is_delete_marker {
            let due_unix_ms = self.expiration?.compute_due_date(start_unix_ms, day_ms)?;
            (ExpiryTarget::Current(version), due_unix_ms)
        } else {
            let due_unix_ms = match self.expiration.filter(|_| !candidate.has_older_version)? {
                Expiration::DeleteMarkers(true) => start_unix_ms,
                expiration => expiration.compute_due_date(start_unix_ms, day_ms)?,
            };
            (ExpiryTarget::OnlyMarker(version), due_unix_ms)
        };
        Some(Expiry {
            key: key.clone(),
            target,
            start_unix_ms,
            due_unix_ms,
            retained_versions: None,
            late_write_age_ms: (self.expiration == Some(Expiration::DateUnixMs(due_unix_ms))
                && listed.is_latest)
                .then_some(day_ms),
        })
    }

    /// Like `plan_version_expiry`. A rule with this action filters only by prefix.
    pub(super) fn plan_upload_expiry(&self, upload: &UploadInfo, day_ms: u64) -> Option<Expiry> {
        let days = self.upload_days?;
        let is_match = upload.is_authentic && self.matches_object(&upload.key, 0, &Tags::new());
        is_match.then(|| Expiry {
            key: upload.key.clone(),
            target: ExpiryTarget::Upload(upload.upload),
            start_unix_ms: upload.created_unix_ms,
            due_unix_ms: add_days(upload.created_unix_ms, days, day_ms),
            retained_versions: None,
            late_write_age_ms: None,
        })
    }
}

impl RuleDocument {
    /// Returns sorted, disjoint prefixes that cover the enabled rules for which `has_action` holds.
    pub(super) fn list_prefixes(&self, has_action: fn(&Rule) -> bool) -> Vec<&str> {
        let rules = self
            .rules
            .iter()
            .filter(|rule| rule.is_enabled && has_action(rule));
        let mut prefixes = Vec::from_iter(rules.map(|rule| rule.filter.prefix.as_str()));
        prefixes.sort_unstable();
        prefixes.dedup_by(|later, earlier| later.starts_with(*earlier));
        prefixes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn period_ends_at_midnight_and_a_passed_date_leaves_a_day() {
        let noon_unix_ms = 100 * DAY_MS + DAY_MS / 2;
        for (expiration, expected_day) in [
            (Expiration::Days(1), Some(102)),
            (Expiration::Days(u32::MAX), Some(101 + u64::from(u32::MAX))),
            (Expiration::DateUnixMs(101 * DAY_MS), Some(101)),
            (Expiration::DateUnixMs(100 * DAY_MS), Some(102)),
            (Expiration::DeleteMarkers(true), None),
        ] {
            let actual = expiration.compute_due_date(noon_unix_ms, DAY_MS);
            assert_eq!(
                actual,
                expected_day.map(|day| day * DAY_MS),
                "{expiration:?}"
            );
        }
    }

    #[test]
    fn nested_and_disabled_prefixes_are_not_scanned() {
        let rules = [
            ("b/", true),
            ("a/x", true),
            ("", false),
            ("a/", true),
            ("b/", true),
        ];
        let rules = rules.map(|(prefix, is_enabled)| Rule {
            is_enabled,
            filter: Filter {
                prefix: prefix.into(),
                ..Filter::default()
            },
            ..Rule::default()
        });
        let document = RuleDocument {
            rules: rules.into(),
            ..RuleDocument::default()
        };
        assert_eq!(document.list_prefixes(|_| true), ["a/", "b/"]);
    }
}
