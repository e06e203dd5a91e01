//! What an access key may do, where, and until when.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The bucket name that stands for every bucket in a scope.
pub const ALL_BUCKETS: &str = "*";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// Get and list objects, their versions and tags, and the bucket's configuration.
    Read,
    /// Create objects under keys that have none.
    Append,
    /// Includes `Append`. Overwrite and delete objects, set legal holds and CORS rules, and delete
    /// a bucket that has no configuration. Does not imply `Read`.
    Write,
    /// Change the bucket's configuration, such as versioning and Object Lock.
    Configure,
    /// With `Write`: shorten or ignore a governance retention, and release a legal hold.
    BypassGovernance,
}

impl Right {
    pub const ALL: [Self; 5] = [
        Self::Read,
        Self::Append,
        Self::Write,
        Self::Configure,
        Self::BypassGovernance,
    ];

    /// Returns the name of the right's option in `coravel access-key create`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Append => "append",
            Self::Write => "write",
            Self::Configure => "configure",
            Self::BypassGovernance => "bypass-governance",
        }
    }
}

/// The part of a bucket that a request addresses.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Resource<'a> {
    /// The bucket itself and its configuration.
    Bucket,
    /// One key, or all keys with this prefix.
    Key(&'a str),
    /// Any part of the bucket.
    Any,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants {
    /// A scope is `BUCKET`, or `BUCKET/PREFIX` for the keys with that prefix and not the bucket.
    pub scopes: BTreeMap<Right, BTreeSet<String>>,
    pub expires_unix_seconds: Option<u64>,
    /// The longest retention that the key may give a version, or set as a bucket's default.
    pub max_retention_seconds: u64,
}

fn split_scope(scope: &str) -> (&str, Option<&str>) {
    let parts = scope.split_once('/');
    parts.map_or((scope, None), |(bucket, prefix)| (bucket, Some(prefix)))
}

impl Grants {
    pub fn allow_all() -> Self {
        const THOUSAND_YEARS_SECONDS: u64 = 1000 * 31_557_600;
        Self {
            max_retention_seconds: THOUSAND_YEARS_SECONDS,
            ..Self::from_iter(Right::ALL.map(|right| (right, ALL_BUCKETS.to_owned())))
        }
    }

    pub fn list_scopes(&self, right: Right) -> impl Iterator<Item = &String> {
        self.scopes.get(&right).into_iter().flatten()
    }

    pub(crate) fn has_right(&self, right: Right, bucket: &str, resource: Resource<'_>) -> bool {
        let covers_resource = |scope: &String| {
            let (scope_bucket, prefix) = split_scope(scope);
            [ALL_BUCKETS, bucket].contains(&scope_bucket)
                && match (prefix, resource) {
                    (None, _) | (_, Resource::Any) => true,
                    (Some(prefix), Resource::Key(key)) => key.starts_with(prefix),
                    (Some(_), Resource::Bucket) => false,
                }
        };
        (right == Right::Append && self.has_right(Right::Write, bucket, resource))
            || self.list_scopes(right).any(covers_resource)
    }

    pub(crate) fn has_any_right(&self, bucket: &str) -> bool {
        let mut rights = [Right::Read, Right::Append, Right::Configure].into_iter();
        rights.any(|right| self.has_right(right, bucket, Resource::Any))
    }

    pub(crate) fn has_expired(&self) -> bool {
        let expiry = self.expires_unix_seconds;
        expiry.is_some_and(|time| time <= coravel_runtime::read_wall_clock_ms() / 1000)
    }

    pub(super) fn check_validity(&self) -> Result<(), String> {
        if self.scopes.values().all(BTreeSet::is_empty) {
            return Err("it has no right on any bucket".to_owned());
        }
        if self.has_expired() {
            return Err("its expiry is not in the future".to_owned());
        }
        for (&right, scopes) in &self.scopes {
            scopes
                .iter()
                .try_for_each(|scope| check_scope(right, scope))?;
        }
        Ok(())
    }
}

fn check_scope(right: Right, scope: &str) -> Result<(), String> {
    match split_scope(scope) {
        (bucket, _) if bucket != ALL_BUCKETS && !s3s::path::check_bucket_name(bucket) => Err(
            format!("{bucket:?} is not a bucket name or {ALL_BUCKETS:?}"),
        ),
        (_, Some(_)) if right == Right::Configure => Err(format!(
            "{scope:?} has a prefix, but the configure right applies to a whole bucket"
        )),
        (_, Some(prefix)) if prefix.ends_with('*') => Err(format!(
            "prefix {prefix:?} ends with '*', but a prefix has no wildcards"
        )),
        (_, Some(prefix)) if prefix.len() > coravel_types::MAX_OBJECT_KEY_SIZE => Err(format!(
            "a prefix of {} bytes is longer than any key",
            prefix.len()
        )),
        _ => Ok(()),
    }
}

impl FromIterator<(Right, String)> for Grants {
    fn from_iter<I: IntoIterator<Item = (Right, String)>>(pairs: I) -> Self {
        let mut grants = Self::default();
        for (right, scope) in pairs {
            grants.scopes.entry(right).or_default().insert(scope);
        }
        grants
    }
}

/// The stored form: two lists of buckets, the only fields that releases before 0.8.0 apply and
/// write back.
///
/// The lists name a bucket only if the right on it has no limit. Grants that they cannot express
/// are added to `read_buckets` as one JSON text. That is no bucket's name, so an older gateway
/// grants nothing for it, and preserves it when it updates the document.
pub(super) mod stored {
    use super::*;
    use serde::{Deserializer, Serializer, de, ser};

    #[derive(Serialize, Deserialize)]
    struct BucketLists {
        read_buckets: Vec<String>,
        write_buckets: Vec<String>,
    }

    impl BucketLists {
        fn convert_to_grants(&self) -> Grants {
            [
                (Right::Read, &self.read_buckets),
                (Right::Write, &self.write_buckets),
            ]
            .into_iter()
            .flat_map(|(right, buckets)| buckets.iter().map(move |name| (right, name.clone())))
            .collect()
        }
    }

    pub fn serialize<S: Serializer>(grants: &Grants, serializer: S) -> Result<S::Ok, S::Error> {
        let is_unlimited =
            |scope: &&String| grants.expires_unix_seconds.is_none() && !scope.contains('/');
        let [read_buckets, write_buckets] = [Right::Read, Right::Write]
            .map(|right| Vec::from_iter(grants.list_scopes(right).filter(is_unlimited).cloned()));
        let mut lists = BucketLists {
            read_buckets,
            write_buckets,
        };
        if lists.convert_to_grants() != *grants {
            let text = serde_json::to_string(grants).map_err(ser::Error::custom)?;
            lists.read_buckets.push(text);
        }
        lists.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Grants, D::Error> {
        let lists = BucketLists::deserialize(deserializer)?;
        match lists.read_buckets.iter().find(|name| name.starts_with('{')) {
            Some(text) => serde_json::from_str(text).map_err(de::Error::custom),
            None => Ok(lists.convert_to_grants()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{json, value::Serializer};

    fn create_grants(right: Right, scope: &str) -> Grants {
        Grants::from_iter([(right, scope.to_owned())])
    }

    #[test]
    fn prefix_covers_its_keys_and_not_the_bucket() {
        let resources = [
            Resource::Bucket,
            Resource::Key("c"),
            Resource::Key("ct/1"),
            Resource::Any,
        ];
        for (scope, expected) in [
            ("scans", [true; 4]),
            ("scans/", [false, true, true, true]),
            ("*/ct/", [false, false, true, true]),
            ("scan", [false; 4]),
        ] {
            let grants = create_grants(Right::Write, scope);
            let actual =
                resources.map(|resource| grants.has_right(Right::Append, "scans", resource));
            assert_eq!(actual, expected, "{scope}");
            assert!(!grants.has_right(Right::Read, "scans", Resource::Any));
        }
    }

    #[test]
    fn older_release_preserves_a_limited_key_and_applies_only_its_unlimited_rights() {
        /// As in releases 0.6.0 and 0.7.0.
        #[derive(Serialize, Deserialize)]
        struct OldGrants {
            read_buckets: BTreeSet<String>,
            write_buckets: BTreeSet<String>,
        }
        let expiring = Grants {
            expires_unix_seconds: Some(1),
            ..Grants::allow_all()
        };
        for (grants, expected_buckets) in [
            (expiring, vec![]),
            (create_grants(Right::Write, "scans/ct"), vec![]),
            (create_grants(Right::Read, "*/"), vec![]),
            (create_grants(Right::Append, "scans"), vec![]),
            (create_grants(Right::Configure, "scans"), vec![]),
            (Grants::allow_all(), vec!["*", "*"]),
        ] {
            let value = stored::serialize(&grants, Serializer).unwrap();
            let old: OldGrants = serde_json::from_value(value).unwrap();
            let names = old.read_buckets.iter().chain(&old.write_buckets);
            let buckets = names.filter(|name| *name == "*" || s3s::path::check_bucket_name(name));
            assert_eq!(Vec::from_iter(buckets), expected_buckets);
            assert_eq!(stored::deserialize(json!(old)).unwrap(), grants);
        }
    }

    #[test]
    fn key_of_an_older_release_gains_no_right() {
        let value = json!({"read_buckets": [], "write_buckets": ["*"]});
        let grants = stored::deserialize(&value).unwrap();
        assert_eq!(grants, create_grants(Right::Write, "*"));
        assert!(!grants.has_right(Right::Configure, "scans", Resource::Any));
        assert_eq!(stored::serialize(&grants, Serializer).unwrap(), value);
    }
}
