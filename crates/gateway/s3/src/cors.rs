//! A bucket's CORS rules: their stored form and their evaluation.

use crate::error::{IntoS3Result, create_custom_error};
use crate::http::get_header_text;
use crate::setting::read_setting;
use coravel_client::{Client, Direction, SettingName};
use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, StatusCode};
use s3s::dto::CORSRule;
use s3s::{S3ErrorCode, S3Result, s3_error};
use serde::{Deserialize, Serialize};

/// The admission queue that all unauthenticated requests share. No access key has this ID.
const UNAUTHENTICATED_KEY_ID: &str = "unauthenticated";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CorsRule {
    id: Option<String>,
    allowed_origins: Vec<String>,
    allowed_methods: Vec<String>,
    allowed_headers: Vec<String>,
    expose_headers: Vec<String>,
    max_age_seconds: Option<i32>,
}

impl CorsRule {
    pub fn from_dto(rule: CORSRule) -> S3Result<Self> {
        let rule = Self {
            id: rule.id,
            allowed_origins: rule.allowed_origins,
            allowed_methods: rule.allowed_methods,
            allowed_headers: rule.allowed_headers.unwrap_or_default(),
            expose_headers: rule.expose_headers.unwrap_or_default(),
            max_age_seconds: rule.max_age_seconds,
        };
        let texts = rule.id.iter().chain(&rule.allowed_origins);
        texts
            .chain(&rule.allowed_headers)
            .try_for_each(|text| crate::http::check_xml_text(text))?;
        let is_method = |name: &str| matches!(name, "GET" | "HEAD" | "PUT" | "POST" | "DELETE");
        if let Some(name) = rule.allowed_methods.iter().find(|name| !is_method(name)) {
            return Err(s3_error!(
                InvalidRequest,
                "AllowedMethod {name:?} is not supported"
            ));
        }
        let mut patterns = rule.allowed_origins.iter().chain(&rule.allowed_headers);
        if let Some(pattern) = patterns.find(|pattern| pattern.matches('*').count() > 1) {
            return Err(s3_error!(
                InvalidRequest,
                "{pattern:?} has more than one wildcard"
            ));
        }
        let mut names = rule.expose_headers.iter();
        if let Some(name) = names.find(|name| HeaderName::try_from(*name).is_err()) {
            return Err(s3_error!(
                InvalidRequest,
                "ExposeHeader {name:?} is not a header name"
            ));
        }
        Ok(rule)
    }

    pub fn into_dto(self) -> CORSRule {
        CORSRule {
            id: self.id,
            allowed_origins: self.allowed_origins,
            allowed_methods: self.allowed_methods,
            allowed_headers: Some(self.allowed_headers),
            expose_headers: Some(self.expose_headers),
            max_age_seconds: self.max_age_seconds,
        }
    }

    /// `header_names` is a comma-separated list.
    fn allow_request(&self, origin: &str, method: &str, header_names: &str) -> bool {
        let mut names = header_names
            .split(',')
            .map(str::trim)
            .filter(|name| !name.is_empty());
        match_patterns(&self.allowed_origins, origin)
            && self.allowed_methods.iter().any(|allowed| allowed == method)
            && names.all(|name| match_patterns(&self.allowed_headers, name))
    }

    fn create_headers(&self, origin: &str, header_names: &str) -> HeaderMap {
        let is_public = self.allowed_origins.iter().any(|pattern| pattern == "*");
        let (origin, credentials) = if is_public {
            ("*", "")
        } else {
            (origin, "true")
        };
        let max_age = self.max_age_seconds.map(|seconds| seconds.to_string());
        let values = [
            ("access-control-allow-origin", origin),
            ("access-control-allow-credentials", credentials),
            (
                "access-control-allow-methods",
                &self.allowed_methods.join(", "),
            ),
            ("access-control-allow-headers", header_names),
            (
                "access-control-expose-headers",
                &self.expose_headers.join(", "),
            ),
            ("access-control-max-age", &max_age.unwrap_or_default()),
            (
                "vary",
                "Origin, Access-Control-Request-Headers, Access-Control-Request-Method",
            ),
        ];
        let values = values.into_iter().filter(|(_, value)| !value.is_empty());
        values
            .filter_map(|(name, value)| {
                Some((
                    HeaderName::from_static(name),
                    HeaderValue::try_from(value).ok()?,
                ))
            })
            .collect()
    }
}

/// Each pattern has at most one `*`. Case is ignored.
fn match_patterns(patterns: &[String], text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    patterns.iter().any(
        |pattern| match pattern.to_ascii_lowercase().split_once('*') {
            Some((prefix, suffix)) => text
                .strip_prefix(prefix)
                .is_some_and(|rest| rest.ends_with(suffix)),
            None => pattern.eq_ignore_ascii_case(&text),
        },
    )
}

pub(crate) const SETTING_NAME: &str = "cors";

pub(crate) fn get_setting_name(bucket: &str) -> SettingName {
    SettingName {
        bucket: Some(bucket.to_owned()),
        name: SETTING_NAME.to_owned(),
    }
}

/// A missing bucket has no rules, so that a preflight does not reveal which buckets exist.
pub(crate) async fn find_rules(client: &Client, bucket: Option<&str>) -> S3Result<Vec<CorsRule>> {
    let Some(bucket) = bucket else {
        return Ok(Vec::new());
    };
    match read_setting(client, &get_setting_name(bucket))
        .await
        .into_s3()
    {
        Err(error) if *error.code() == S3ErrorCode::NoSuchBucket => Ok(Vec::new()),
        setting => Ok(setting?.map(|(_, rules)| rules).unwrap_or_default()),
    }
}

/// `find_rules` for a request that has not been admitted under an access key.
pub(crate) async fn find_rules_unauthenticated(
    client: &Client,
    bucket: Option<&str>,
) -> S3Result<Vec<CorsRule>> {
    let admission = client.admit_request(UNAUTHENTICATED_KEY_ID, Direction::Read);
    let _permit = admission.await.into_s3()?;
    find_rules(client, bucket).await
}

pub(crate) fn answer_preflight(rules: &[CorsRule], headers: &HeaderMap) -> S3Result<HeaderMap> {
    let origin = get_header_text(headers, "origin");
    let method = get_header_text(headers, "access-control-request-method");
    let (origin, method) = origin.zip(method).ok_or_else(|| {
        s3_error!(
            InvalidRequest,
            "OPTIONS needs Origin and Access-Control-Request-Method"
        )
    })?;
    let names = get_header_text(headers, "access-control-request-headers").unwrap_or_default();
    let rule = rules
        .iter()
        .find(|rule| rule.allow_request(origin, method, names));
    let message = "no CORS rule of the bucket allows the request";
    rule.map(|rule| rule.create_headers(origin, names))
        .ok_or_else(|| create_custom_error("AccessForbidden", StatusCode::FORBIDDEN, message))
}

pub(crate) fn get_response_headers(rules: &[CorsRule], origin: &str, method: &Method) -> HeaderMap {
    let rule = rules
        .iter()
        .find(|rule| rule.allow_request(origin, method.as_str(), ""));
    rule.map(|rule| rule.create_headers(origin, ""))
        .unwrap_or_default()
}
