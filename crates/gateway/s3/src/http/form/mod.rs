//! POST form uploads. A form is converted to a PutObject that its policy's signature authenticates,
//! so both share every check of rights and content (journal/form-uploads.md).

mod disposition;
mod multipart;
mod policy;

pub(super) use multipart::FileDecoder;

use super::headers::check_headers;
use super::request_state::RequestHead;
use super::{ESCAPED_PATH_BYTES, HostParser, RequestState, get_header_text};
use crate::access::{SignedRequest, check_form_headers};
use crate::operations::STORED_HEADERS;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, HeaderName, HeaderValue, LOCATION};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode, Uri};
use multipart::FormParser;
use percent_encoding::utf8_percent_encode;
use quick_xml::escape::escape;
use s3s::xml::{Deserialize, Deserializer};
use s3s::{HttpResponse, S3Result, s3_error};
use std::collections::BTreeMap;
use time::OffsetDateTime;

/// A form's fields before its file, by lowercase name.
pub(crate) type FormFields = BTreeMap<String, String>;

const SIGNATURE_FIELDS: [&str; 4] = [
    "x-amz-algorithm",
    "x-amz-credential",
    "x-amz-date",
    "x-amz-signature",
];
/// The `x-amz-*` fields that become headers. None of them selects another operation.
const HEADER_PREFIXES: [&str; 7] = [
    "x-amz-acl",
    "x-amz-checksum-",
    "x-amz-meta-",
    "x-amz-object-lock-",
    "x-amz-server-side-encryption",
    "x-amz-storage-class",
    "x-amz-tagging",
];

/// What the PutObject of a form needs beside its headers.
pub(super) struct FormUpload {
    bucket: String,
    key: String,
    target: Uri,
    success_status: StatusCode,
    redirect_url: Option<String>,
}

pub(super) fn is_form_upload(request: &Parts) -> bool {
    request.method == Method::POST
        && request.uri.query().is_none_or(str::is_empty)
        && get_header_text(&request.headers, "content-type")
            .and_then(|text| text.split(';').next())
            .is_some_and(|name| name.trim().eq_ignore_ascii_case("multipart/form-data"))
}

/// Reads the form up to its file, checks its policy, and replaces `state.head`.
pub(super) async fn convert_form(
    request: &Parts,
    host_parser: &HostParser,
    state: &mut RequestState,
) -> S3Result {
    let record = state.record.get_mut();
    record.operation = Some("PostObject".into());
    let (Some(bucket), None) = (record.bucket.clone(), &record.key) else {
        return Err(s3_error!(MethodNotAllowed, "a form is posted to a bucket"));
    };
    if state.head.signature.is_some() {
        return Err(s3_error!(
            InvalidArgument,
            "a form is signed by its policy, not by Authorization"
        ));
    }
    check_form_headers(&request.headers)?;
    let body = state.body.get_mut();
    let mut parser = FormParser::new(&request.headers)?;
    let (mut fields, file) = loop {
        if let Some(form) = parser.add_input(body.read_chunk().await?)? {
            break form;
        }
    };
    disposition::expand_file_name(&mut fields, &file.name)?;
    let key = fields.get("key").filter(|key| !key.is_empty());
    let key =
        key.ok_or_else(|| s3_error!(InvalidArgument, "the form needs a key before its file"))?;
    let key = key.clone();
    if key.len() > coravel_types::MAX_OBJECT_KEY_SIZE {
        return Err(s3_error!(
            KeyTooLongError,
            "the key has {} bytes",
            key.len()
        ));
    }
    record.key = Some(key.clone());
    let signature = SignedRequest::from_form(&fields)?;
    record.set_access_key(&signature.access_key_id);
    if *fields.entry("bucket".to_owned()).or_insert(bucket.clone()) != bucket {
        return Err(s3_error!(AccessDenied, "field bucket differs from the URL"));
    }
    policy::check_policy(&fields, file.size, OffsetDateTime::now_utc())?;
    let mut headers = convert_fields(&fields)?;
    headers.insert(CONTENT_LENGTH, file.size.into());
    headers.extend(request.headers.get(HOST).map(|host| (HOST, host.clone())));
    check_headers(&headers)?;
    body.start_form_file(file.decoder);
    let is_virtual_host = host_parser.find_host_bucket(request).is_some();
    state.head = RequestHead {
        headers,
        signature: Some(signature),
        form: Some(Box::new(FormUpload::new(
            is_virtual_host,
            bucket,
            key,
            &fields,
        )?)),
        ..RequestHead::default()
    };
    Ok(())
}

fn convert_fields(fields: &FormFields) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for (name, value) in fields {
        let (header_name, value) = match name.as_str() {
            "acl" => ("x-amz-acl", value.clone()),
            "tagging" => ("x-amz-tagging", convert_tag_document(value)?),
            name if STORED_HEADERS.contains(&name)
                || name == "content-md5"
                || HEADER_PREFIXES.iter().any(|start| name.starts_with(start)) =>
            {
                (name, value.clone())
            }
            name if (name.starts_with("x-amz-") && !SIGNATURE_FIELDS.contains(&name))
                || name.starts_with("if-") =>
            {
                return Err(s3_error!(
                    NotImplemented,
                    "PostObject does not support the field {name:?}"
                ));
            }
            _ => continue,
        };
        let (Ok(header_name), Ok(value)) = (
            HeaderName::try_from(header_name),
            HeaderValue::from_bytes(value.as_bytes()),
        ) else {
            return Err(s3_error!(
                InvalidArgument,
                "field {name:?} is not a valid header"
            ));
        };
        headers.append(header_name, value);
    }
    Ok(headers)
}

/// Returns the value of `x-amz-tagging` for a `Tagging` document.
fn convert_tag_document(document: &str) -> S3Result<String> {
    let document = super::documents::prepare_request_document(document.as_bytes())?;
    let mut parser = Deserializer::new(&document);
    let tagging = s3s::dto::Tagging::deserialize(&mut parser)
        .and_then(|tagging| parser.expect_eof().map(|()| tagging))
        .map_err(|error| s3_error!(MalformedXML, "field tagging: {error}"))?;
    let tags = tagging.tag_set.into_iter();
    let pairs = tags.map(|tag| (tag.key.unwrap_or_default(), tag.value.unwrap_or_default()));
    Ok(form_urlencoded::Serializer::new(String::new())
        .extend_pairs(pairs)
        .finish())
}

impl FormUpload {
    /// The target consists of the checked `bucket` and `key`, and nothing of the request's path.
    fn new(
        is_virtual_host: bool,
        bucket: String,
        key: String,
        fields: &FormFields,
    ) -> S3Result<Self> {
        let path = if is_virtual_host {
            format!("/{key}")
        } else {
            format!("/{bucket}/{key}")
        };
        let target = utf8_percent_encode(&path, ESCAPED_PATH_BYTES).to_string();
        let redirect_url = fields
            .get("success_action_redirect")
            .or(fields.get("redirect"));
        Ok(Self {
            target: target.parse().map_err(|_| s3_error!(InvalidURI))?,
            success_status: match fields.get("success_action_status").map(String::as_str) {
                Some("200") => StatusCode::OK,
                Some("201") => StatusCode::CREATED,
                _ => StatusCode::NO_CONTENT,
            },
            // Like Amazon S3, ignores a URL that it cannot interpret.
            redirect_url: redirect_url
                .filter(|url| url.parse::<Uri>().is_ok_and(|url| url.scheme().is_some()))
                .cloned(),
            bucket,
            key,
        })
    }

    pub fn convert_request(&self, request: &mut Parts, headers: &HeaderMap) {
        request.method = Method::PUT;
        request.uri = self.target.clone();
        request.headers.clone_from(headers);
    }

    /// Converts the response of a PutObject that has succeeded.
    pub fn convert_response(&self, response: &mut HttpResponse) {
        let etag = get_header_text(response.headers(), "etag").unwrap_or_default();
        let (bucket, key, etag) = (&self.bucket, &self.key, etag.to_owned());
        let mut location = self.target.to_string();
        *response.status_mut() = self.success_status;
        response.headers_mut().remove(CONTENT_LENGTH);
        if let Some(url) = &self.redirect_url {
            let query = form_urlencoded::Serializer::new(String::new())
                .extend_pairs([("bucket", bucket), ("key", key), ("etag", &etag)])
                .finish();
            let (url, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
            let separator = if url.contains('?') { '&' } else { '?' };
            location = format!("{url}{separator}{query}{fragment}");
            *response.status_mut() = StatusCode::SEE_OTHER;
        } else if self.success_status == StatusCode::CREATED {
            let document = format!(
                "<?xml version=\"1.0\" encoding=\"UTF-8\"?><PostResponse><Location>{location}\
                 </Location><Bucket>{bucket}</Bucket><Key>{}</Key><ETag>{etag}</ETag></PostResponse>",
                escape(key)
            );
            *response.body_mut() = document.into();
            let content_type = HeaderValue::from_static("application/xml");
            response.headers_mut().insert(CONTENT_TYPE, content_type);
        }
        if let Ok(location) = HeaderValue::try_from(location) {
            response.headers_mut().insert(LOCATION, location);
        }
    }
}
