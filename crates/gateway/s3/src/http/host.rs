//! Path-style and virtual-host addressing.

use super::get_header_text;
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;
use s3s::S3Result;
use s3s::host::{S3Host, VirtualHost};
use s3s::path::{S3Path, parse_virtual_hosted_style};

/// Unlike the parsers of s3s, treats a host outside the configured domains as path-style, so that
/// the gateway works under any name.
pub(crate) struct HostParser {
    /// Lower case, longest first.
    domains: Vec<String>,
}

impl HostParser {
    pub fn new(domains: &[String]) -> Self {
        let mut domains: Vec<_> = domains
            .iter()
            .map(|name| name.to_ascii_lowercase())
            .collect();
        domains.sort_by_key(|name| std::cmp::Reverse(name.len()));
        Self { domains }
    }

    fn find_bucket(&self, host: &str) -> Option<String> {
        let name = host.split(':').next()?.to_ascii_lowercase();
        if self.domains.contains(&name) {
            return None;
        }
        let mut domains = self.domains.iter();
        let bucket = domains.find_map(|domain| name.strip_suffix(domain)?.strip_suffix('.'));
        bucket.map(str::to_owned)
    }

    /// Returns the bucket of a virtual-host request.
    pub fn find_host_bucket(&self, request: &Parts) -> Option<String> {
        self.find_bucket(get_header_text(&request.headers, "host")?)
    }

    /// Returns the bucket and key that s3s will address, or `None` if it will refuse them.
    pub fn parse_target(&self, request: &Parts) -> Option<S3Path> {
        let bucket = self.find_host_bucket(request);
        let path = percent_decode_str(request.uri.path()).decode_utf8().ok()?;
        parse_virtual_hosted_style(bucket.as_deref(), &path).ok()
    }
}

impl S3Host for HostParser {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match self.find_bucket(host) {
            Some(bucket) => VirtualHost::new(host).with_bucket(bucket),
            None => VirtualHost::new(host),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_domain_selects_the_bucket() {
        let parser = HostParser::new(&["example.org".into(), "S3.example.org".into()]);
        for (host, expected) in [
            ("scans.s3.example.org:9000", Some("scans")),
            ("A.b.example.org", Some("a.b")),
            ("s3.example.org", None),
            ("notexample.org", None),
            ("[::1]:9000", None),
        ] {
            assert_eq!(parser.find_bucket(host).as_deref(), expected, "{host}");
        }
    }
}
