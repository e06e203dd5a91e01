//! The S3 operations.

use crate::http::HttpClient;
use crate::{RequestBody, S3Error, S3Response};
use bytes::Bytes;
use hyper::Request;
use rusty_s3::actions::{CreateMultipartUpload, ListObjectsV2};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;
use url::Url;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const SIGNATURE_VALIDITY: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct S3Config {
    /// Such as `http://127.0.0.1:9000`.
    pub endpoint: String,
    pub access_key: String,
    pub secret_key: String,
    pub region: String,
    /// The only trusted root for HTTPS, in PEM.
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedObject {
    pub key: String,
    pub size: u64,
    pub etag: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectPage {
    pub objects: Vec<ListedObject>,
    /// `None` on the last page.
    pub continuation_token: Option<String>,
}

/// A client for one bucket at one endpoint. Clones share a connection pool.
#[derive(Clone)]
pub struct S3Client {
    http: HttpClient,
    bucket: Bucket,
    credentials: Credentials,
    timeout: Duration,
    headers: Vec<(String, String)>,
}

impl S3Client {
    pub fn new(config: &S3Config, bucket: &str) -> Result<Self, S3Error> {
        let endpoint = Url::parse(&config.endpoint).map_err(S3Error::from_config_error)?;
        let region = config.region.clone();
        Ok(Self {
            http: HttpClient::new(config.ca_file.as_deref())?,
            bucket: Bucket::new(endpoint, UrlStyle::Path, bucket.to_owned(), region)
                .map_err(S3Error::from_config_error)?,
            credentials: Credentials::new(&config.access_key, &config.secret_key),
            timeout: DEFAULT_TIMEOUT,
            headers: Vec::new(),
        })
    }

    /// Returns a client whose requests fail unless they complete within `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// Returns a client that signs and sends one more header, such as `if-none-match`.
    pub fn with_header(&self, name: &str, value: &str) -> Self {
        let mut client = self.clone();
        client.headers.push((name.to_lowercase(), value.to_owned()));
        client
    }

    pub async fn create_bucket(&self) -> Result<(), S3Error> {
        let action = self.bucket.create_bucket(&self.credentials);
        self.run_action(action).await.map(drop)
    }

    pub async fn delete_bucket(&self) -> Result<(), S3Error> {
        let action = self.bucket.delete_bucket(&self.credentials);
        self.run_action(action).await.map(drop)
    }

    /// Returns the ETag.
    pub async fn put_object(
        &self,
        key: &str,
        body: impl Into<RequestBody>,
    ) -> Result<String, S3Error> {
        let action = self.bucket.put_object(Some(&self.credentials), key);
        get_etag(&self.send_action(action, body.into()).await?)
    }

    /// Returns after the response headers, for a caller that streams the body.
    pub async fn open_object(&self, key: &str) -> Result<S3Response, S3Error> {
        let action = self.bucket.get_object(Some(&self.credentials), key);
        self.run_action(action).await
    }

    pub async fn get_object(&self, key: &str) -> Result<Bytes, S3Error> {
        self.open_object(key).await?.read_body().await
    }

    pub async fn get_version(&self, key: &str, version_id: &str) -> Result<Bytes, S3Error> {
        let mut action = self.bucket.get_object(Some(&self.credentials), key);
        action.query_mut().insert("versionId", version_id);
        self.run_action(action).await?.read_body().await
    }

    pub async fn delete_version(&self, key: &str, version_id: &str) -> Result<(), S3Error> {
        let mut action = self.bucket.delete_object(Some(&self.credentials), key);
        action.query_mut().insert("versionId", version_id);
        self.run_action(action).await.map(drop)
    }

    pub async fn get_range(&self, key: &str, range: RangeInclusive<u64>) -> Result<Bytes, S3Error> {
        let value = format!("bytes={}-{}", range.start(), range.end());
        self.with_header("range", &value).get_object(key).await
    }

    pub async fn head_object(&self, key: &str) -> Result<S3Response, S3Error> {
        let action = self.bucket.head_object(Some(&self.credentials), key);
        self.run_action(action).await
    }

    pub async fn delete_object(&self, key: &str) -> Result<(), S3Error> {
        let action = self.bucket.delete_object(Some(&self.credentials), key);
        self.run_action(action).await.map(drop)
    }

    /// Returns one page of ListObjectsV2.
    pub async fn list_objects(
        &self,
        prefix: &str,
        continuation_token: Option<&str>,
    ) -> Result<ObjectPage, S3Error> {
        let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(prefix);
        if let Some(token) = continuation_token {
            action.with_continuation_token(token);
        }
        let document = self.run_action(action).await?.read_text().await?;
        let page =
            ListObjectsV2::parse_response(&document).map_err(S3Error::from_response_error)?;
        let objects = page.contents.into_iter().map(|entry| ListedObject {
            key: entry.key,
            size: entry.size.unwrap_or_default(),
            etag: entry.etag.unwrap_or_default(),
        });
        Ok(ObjectPage {
            objects: objects.collect(),
            continuation_token: page.next_continuation_token,
        })
    }

    /// Returns the upload ID.
    pub async fn create_upload(&self, key: &str) -> Result<String, S3Error> {
        let action = self
            .bucket
            .create_multipart_upload(Some(&self.credentials), key);
        let document = self.run_action(action).await?.read_text().await?;
        let response = CreateMultipartUpload::parse_response(&document)
            .map_err(S3Error::from_response_error)?;
        Ok(response.upload_id().to_owned())
    }

    /// Returns the part's ETag.
    pub async fn upload_part(
        &self,
        key: &str,
        upload_id: &str,
        part_number: u16,
        body: impl Into<RequestBody>,
    ) -> Result<String, S3Error> {
        let credentials = Some(&self.credentials);
        let action = self
            .bucket
            .upload_part(credentials, key, part_number, upload_id);
        get_etag(&self.send_action(action, body.into()).await?)
    }

    /// `etags` are those of parts 1, 2, 3 and so on.
    pub async fn complete_upload(
        &self,
        key: &str,
        upload_id: &str,
        etags: &[String],
    ) -> Result<(), S3Error> {
        let etags: Vec<&str> = etags.iter().map(String::as_str).collect();
        let credentials = Some(&self.credentials);
        let action =
            self.bucket
                .complete_multipart_upload(credentials, key, upload_id, etags.into_iter());
        let body = action.clone().body().map_err(S3Error::from_config_error)?;
        let response = self.send_action(action, body.into()).await?;
        let status = response.get_status();
        // S3 may report a failure of this operation in the body of a 200 response.
        match response.read_text().await? {
            document if document.contains("<Error>") => {
                Err(S3Error::from_error_document(status, &document))
            }
            _ => Ok(()),
        }
    }

    pub async fn abort_upload(&self, key: &str, upload_id: &str) -> Result<(), S3Error> {
        let action = self
            .bucket
            .abort_multipart_upload(Some(&self.credentials), key, upload_id);
        self.run_action(action).await.map(drop)
    }

    async fn run_action<'a>(&'a self, action: impl S3Action<'a>) -> Result<S3Response, S3Error> {
        self.send_action(action, Bytes::new().into()).await
    }

    async fn send_action<'a, A: S3Action<'a>>(
        &'a self,
        mut action: A,
        body: RequestBody,
    ) -> Result<S3Response, S3Error> {
        let mut request = Request::builder().method(A::METHOD.to_str());
        for (name, value) in &self.headers {
            action.headers_mut().insert(name, value);
            request = request.header(name, value);
        }
        let request = request.uri(action.sign(SIGNATURE_VALIDITY).as_str());
        self.http.send_request(request, body, self.timeout).await
    }
}

fn get_etag(response: &S3Response) -> Result<String, S3Error> {
    let etag = response.get_header("etag").map(str::to_owned);
    etag.ok_or_else(|| S3Error::InvalidResponse {
        reason: "the ETag header is absent".to_owned(),
    })
}
