//! `Content-MD5` and the `x-amz-checksum-*` family: parsing, computing and combining.

use crate::error::create_custom_error;
use crate::http::get_header_text;
use crate::md5_pool::Md5Digest;
use aws_lc_rs::digest;
use base64_simd::STANDARD as BASE64;
use coravel_segment::{Checksum, ChecksumAlgorithm};
use crc_fast::CrcAlgorithm;
use hyper::{HeaderMap, StatusCode};
use s3s::{S3Error, S3Result, s3_error};

/// Each algorithm, its name and its header, in the order of the enum.
const ALGORITHMS: [(ChecksumAlgorithm, &str, &str); 5] = [
    (ChecksumAlgorithm::Crc32, "CRC32", "x-amz-checksum-crc32"),
    (ChecksumAlgorithm::Crc32c, "CRC32C", "x-amz-checksum-crc32c"),
    (
        ChecksumAlgorithm::Crc64Nvme,
        "CRC64NVME",
        "x-amz-checksum-crc64nvme",
    ),
    (ChecksumAlgorithm::Sha1, "SHA1", "x-amz-checksum-sha1"),
    (ChecksumAlgorithm::Sha256, "SHA256", "x-amz-checksum-sha256"),
];

pub(crate) fn get_algorithm_name(algorithm: ChecksumAlgorithm) -> &'static str {
    ALGORITHMS[algorithm as usize].1
}

pub(crate) fn get_header_name(algorithm: ChecksumAlgorithm) -> &'static str {
    ALGORITHMS[algorithm as usize].2
}

pub(crate) fn get_type_name(checksum: &Checksum) -> &'static str {
    if checksum.is_composite {
        "COMPOSITE"
    } else {
        "FULL_OBJECT"
    }
}

pub(crate) fn parse_algorithm(name: &str) -> S3Result<ChecksumAlgorithm> {
    let entry = ALGORITHMS
        .iter()
        .find(|entry| entry.1.eq_ignore_ascii_case(name));
    entry.map(|entry| entry.0).ok_or_else(|| {
        s3_error!(
            NotImplemented,
            "checksum algorithm {name:?} is not supported"
        )
    })
}

/// Returns the base64 value, with the suffix `-PART_COUNT` if it is composite.
pub(crate) fn format_checksum(checksum: &Checksum, part_count: Option<u16>) -> String {
    let text = BASE64.encode_to_string(&checksum.value);
    match part_count {
        Some(count) if checksum.is_composite => format!("{text}-{count}"),
        _ => text,
    }
}

/// Returns the one checksum header of a request, if it has any.
pub(crate) fn find_checksum_header(
    headers: &HeaderMap,
) -> S3Result<Option<(ChecksumAlgorithm, &[u8])>> {
    let entries = ALGORITHMS.iter();
    let mut found = entries.filter_map(|entry| Some((entry.0, headers.get(entry.2)?.as_bytes())));
    match (found.next(), found.next()) {
        (header, None) => Ok(header),
        _ => Err(s3_error!(
            InvalidRequest,
            "a request may have only one checksum"
        )),
    }
}

#[expect(clippy::large_enum_variant, reason = "there is one per request")]
enum ChecksumHasher {
    Crc(crc_fast::Digest, usize),
    Sha(digest::Context),
}

/// Returns the parameters and the size in bytes of a CRC.
fn get_crc(algorithm: ChecksumAlgorithm) -> Option<(CrcAlgorithm, usize)> {
    match algorithm {
        ChecksumAlgorithm::Crc32 => Some((CrcAlgorithm::Crc32IsoHdlc, 4)),
        ChecksumAlgorithm::Crc32c => Some((CrcAlgorithm::Crc32Iscsi, 4)),
        ChecksumAlgorithm::Crc64Nvme => Some((CrcAlgorithm::Crc64Nvme, 8)),
        ChecksumAlgorithm::Sha1 | ChecksumAlgorithm::Sha256 => None,
    }
}

impl ChecksumHasher {
    fn new(algorithm: ChecksumAlgorithm) -> Self {
        match (get_crc(algorithm), algorithm) {
            (Some((crc, size)), _) => Self::Crc(crc_fast::Digest::new(crc), size),
            (None, ChecksumAlgorithm::Sha1) => {
                Self::Sha(digest::Context::new(&digest::SHA1_FOR_LEGACY_USE_ONLY))
            }
            (None, _) => Self::Sha(digest::Context::new(&digest::SHA256)),
        }
    }

    fn add_bytes(&mut self, bytes: &[u8]) {
        match self {
            Self::Crc(hasher, _) => hasher.update(bytes),
            Self::Sha(hasher) => hasher.update(bytes),
        }
    }

    fn compute_value(self) -> Vec<u8> {
        match self {
            Self::Crc(hasher, size) => hasher.finalize().to_be_bytes()[8 - size..].to_vec(),
            Self::Sha(hasher) => hasher.finish().as_ref().to_vec(),
        }
    }
}

/// Returns the checksum of a multipart upload, still without a value.
pub(crate) fn select_upload_checksum(
    algorithm_name: &str,
    type_name: Option<&str>,
) -> S3Result<Checksum> {
    let algorithm = parse_algorithm(algorithm_name)?;
    let allows_composite = algorithm != ChecksumAlgorithm::Crc64Nvme;
    let is_composite = match type_name {
        None => allows_composite,
        Some("COMPOSITE") if allows_composite => true,
        Some("FULL_OBJECT") if get_crc(algorithm).is_some() => false,
        Some(name) => {
            return Err(s3_error!(
                InvalidRequest,
                "checksum type {name:?} cannot be used with {algorithm_name}"
            ));
        }
    };
    Ok(Checksum {
        algorithm,
        is_composite,
        value: Vec::new(),
    })
}

/// Computes an upload's checksum from each part's checksum value and size.
pub(crate) fn combine_checksums(upload: &Checksum, parts: &[(&[u8], u64)]) -> Checksum {
    let value = match get_crc(upload.algorithm) {
        Some((crc, size)) if !upload.is_composite => {
            let combined = parts.iter().fold(0, |combined, (value, part_size)| {
                let value = value
                    .iter()
                    .fold(0, |high, &low| high << 8 | u64::from(low));
                crc_fast::checksum_combine(crc, combined, value, *part_size)
            });
            combined.to_be_bytes()[8 - size..].to_vec()
        }
        _ => {
            let mut hasher = ChecksumHasher::new(upload.algorithm);
            parts.iter().for_each(|(value, _)| hasher.add_bytes(value));
            hasher.compute_value()
        }
    };
    Checksum { value, ..*upload }
}

enum ExpectedValue {
    Known(Vec<u8>),
    InTrailer,
    /// The checksum is only computed and stored.
    Any,
}

/// Checks a body against everything that its request declares.
#[derive(Default)]
pub(crate) struct BodyVerifier {
    expected_md5: Option<Md5Digest>,
    checksum: Option<(ChecksumAlgorithm, ChecksumHasher, ExpectedValue)>,
    payload_hash: Option<(digest::Context, Vec<u8>)>,
}

impl BodyVerifier {
    /// Expects `Content-MD5` and a hash in `x-amz-content-sha256`.
    pub fn from_headers(headers: &HeaderMap) -> S3Result<Self> {
        let expected_md5 = headers.get("content-md5").map(|value| {
            let bytes = BASE64.decode_to_vec(value.as_bytes()).ok();
            let md5 = bytes.and_then(|bytes| Md5Digest::try_from(bytes).ok());
            md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 is not 16 bytes in base64"))
        });
        let payload_hash = get_header_text(headers, "x-amz-content-sha256")
            .and_then(|text| hex::decode(text).ok())
            .map(|expected| (digest::Context::new(&digest::SHA256), expected));
        Ok(Self {
            expected_md5: expected_md5.transpose()?,
            checksum: None,
            payload_hash,
        })
    }

    /// Also expects the checksum that a header gives, or that `x-amz-trailer` announces.
    pub fn expect_checksum(&mut self, headers: &HeaderMap) -> S3Result {
        let declared = match (find_checksum_header(headers)?, headers.get("x-amz-trailer")) {
            (None, None) => None,
            (Some((algorithm, text)), None) => Some((
                algorithm,
                ExpectedValue::Known(decode_value(algorithm, text)?),
            )),
            (None, Some(name)) => {
                let mut entries = ALGORITHMS.iter();
                let entry =
                    entries.find(|entry| entry.2.as_bytes().eq_ignore_ascii_case(name.as_bytes()));
                let entry = entry.ok_or_else(|| {
                    s3_error!(NotImplemented, "trailer {name:?} is not supported")
                })?;
                Some((entry.0, ExpectedValue::InTrailer))
            }
            (Some(_), Some(_)) => {
                return Err(s3_error!(
                    InvalidRequest,
                    "a request may have only one checksum"
                ));
            }
        };
        self.checksum =
            declared.map(|(algorithm, value)| (algorithm, ChecksumHasher::new(algorithm), value));
        for name in ["x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm"] {
            if let Some(algorithm_name) = get_header_text(headers, name) {
                self.require_algorithm(parse_algorithm(algorithm_name)?)?;
            }
        }
        Ok(())
    }

    /// Makes sure that the stored checksum uses `algorithm`.
    pub fn require_algorithm(&mut self, algorithm: ChecksumAlgorithm) -> S3Result {
        let create_default = || {
            (
                algorithm,
                ChecksumHasher::new(algorithm),
                ExpectedValue::Any,
            )
        };
        match self.checksum.get_or_insert_with(create_default).0 {
            declared if declared == algorithm => Ok(()),
            declared => Err(s3_error!(
                InvalidRequest,
                "expected a {} checksum, but the request has {}",
                get_algorithm_name(algorithm),
                get_algorithm_name(declared)
            )),
        }
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        if let Some((_, hasher, _)) = &mut self.checksum {
            hasher.add_bytes(bytes);
        }
        if let Some((hasher, _)) = &mut self.payload_hash {
            hasher.update(bytes);
        }
    }

    /// Returns the checksum to store.
    pub fn verify_body(self, md5: Md5Digest, trailers: &HeaderMap) -> S3Result<Option<Checksum>> {
        if let Some((hasher, expected)) = self.payload_hash
            && hasher.finish().as_ref() != expected
        {
            return Err(create_payload_error());
        }
        if self.expected_md5.is_some_and(|expected| expected != md5) {
            return Err(s3_error!(BadDigest, "Content-MD5 does not match the body"));
        }
        let expects_trailer = matches!(self.checksum, Some((_, _, ExpectedValue::InTrailer)));
        let create_trailer_error = || {
            let message = "the trailers are not those that x-amz-trailer announces";
            create_custom_error("MalformedTrailerError", StatusCode::BAD_REQUEST, message)
        };
        if trailers.len() != usize::from(expects_trailer) {
            return Err(create_trailer_error());
        }
        let Some((algorithm, hasher, expected)) = self.checksum else {
            return Ok(None);
        };
        let (name, value) = (get_header_name(algorithm), hasher.compute_value());
        let is_match = match expected {
            ExpectedValue::Known(expected) => expected == value,
            ExpectedValue::InTrailer => {
                let text = trailers.get(name).ok_or_else(create_trailer_error)?;
                decode_value(algorithm, text.as_bytes())? == value
            }
            ExpectedValue::Any => true,
        };
        if !is_match {
            return Err(s3_error!(BadDigest, "{name} does not match the body"));
        }
        Ok(Some(Checksum {
            algorithm,
            is_composite: false,
            value,
        }))
    }
}

fn decode_value(algorithm: ChecksumAlgorithm, text: &[u8]) -> S3Result<Vec<u8>> {
    let name = get_header_name(algorithm);
    BASE64
        .decode_to_vec(text)
        .map_err(|_| s3_error!(InvalidRequest, "{name} is not base64"))
}

fn create_payload_error() -> S3Error {
    let message = "x-amz-content-sha256 does not match the body";
    create_custom_error(
        "XAmzContentSHA256Mismatch",
        StatusCode::BAD_REQUEST,
        message,
    )
}

/// Verifies a whole XML body.
pub(crate) fn verify_document(
    headers: &HeaderMap,
    has_checksum: bool,
    document: &[u8],
) -> S3Result {
    let mut verifier = BodyVerifier::from_headers(headers)?;
    if has_checksum {
        verifier.expect_checksum(headers)?;
    }
    verifier.add_bytes(document);
    verifier
        .verify_body(md5_many::md5(document), &HeaderMap::new())
        .map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_checksum(algorithm: ChecksumAlgorithm, bytes: &[u8]) -> Vec<u8> {
        let mut hasher = ChecksumHasher::new(algorithm);
        hasher.add_bytes(bytes);
        hasher.compute_value()
    }

    #[test]
    fn crcs_have_their_published_check_values_and_combine() {
        for (name, expected) in [
            ("CRC32", "cbf43926"),
            ("CRC32C", "e3069283"),
            ("CRC64NVME", "ae8b14860a799888"),
        ] {
            let upload = select_upload_checksum(name, Some("FULL_OBJECT")).unwrap();
            assert_eq!(get_algorithm_name(upload.algorithm), name);
            assert_eq!(
                hex::encode(compute_checksum(upload.algorithm, b"123456789")),
                expected
            );
            let contents: [&[u8]; 3] = [b"1234", b"56789", b""];
            let values = contents.map(|content| compute_checksum(upload.algorithm, content));
            let parts: Vec<_> = (0..3)
                .map(|index| (&values[index][..], contents[index].len() as u64))
                .collect();
            assert_eq!(
                hex::encode(combine_checksums(&upload, &parts).value),
                expected
            );
        }
    }
}
