//! The structure of every XML document that the gateway accepts.
//!
//! s3s skips unknown elements, attributes and misplaced text, and reads `1.5` as 1. A misspelled
//! element would then omit a part, or remove a bucket's default retention. s3s itself refuses a
//! repeated or missing element.

use Content::{Elements, Integer, Text};
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};
use s3s::{S3Result, s3_error};

/// Bounds an error message. Every known name is shorter.
const MAX_NAME_SIZE: usize = 64;

#[derive(Clone, Copy)]
enum Content {
    Text,
    /// Decimal digits with an optional sign.
    Integer,
    Elements(&'static [(&'static str, Content)]),
}

const TAGS: Content = Elements(&[("Tag", Elements(&[("Key", Text), ("Value", Text)]))]);

#[rustfmt::skip]
const DOCUMENTS: Content = Elements(&[
    ("AccessControlPolicy", Elements(&[
        ("AccessControlList", Elements(&[("Grant", Elements(&[
            ("Grantee", Elements(&[
                ("DisplayName", Text), ("EmailAddress", Text), ("ID", Text), ("URI", Text),
            ])),
            ("Permission", Text),
        ]))])),
        ("Owner", Elements(&[("DisplayName", Text), ("ID", Text)])),
    ])),
    ("CompleteMultipartUpload", Elements(&[("Part", Elements(&[
        ("ChecksumCRC32", Text), ("ChecksumCRC32C", Text), ("ChecksumCRC64NVME", Text),
        ("ChecksumSHA1", Text), ("ChecksumSHA256", Text), ("ETag", Text), ("PartNumber", Integer),
    ]))])),
    ("CORSConfiguration", Elements(&[("CORSRule", Elements(&[
        ("AllowedHeader", Text), ("AllowedMethod", Text), ("AllowedOrigin", Text),
        ("ExposeHeader", Text), ("ID", Text), ("MaxAgeSeconds", Integer),
    ]))])),
    ("CreateBucketConfiguration", Elements(&[
        ("Bucket", Elements(&[("DataRedundancy", Text), ("Type", Text)])),
        ("Location", Elements(&[("Name", Text), ("Type", Text)])),
        ("LocationConstraint", Text),
        ("Tags", Elements(&[])),
    ])),
    ("Delete", Elements(&[
        ("Object", Elements(&[
            ("ETag", Text), ("Key", Text), ("LastModifiedTime", Text), ("Size", Integer),
            ("VersionId", Text),
        ])),
        ("Quiet", Text),
    ])),
    ("LegalHold", Elements(&[("Status", Text)])),
    ("ObjectLockConfiguration", Elements(&[
        ("ObjectLockEnabled", Text),
        ("Rule", Elements(&[("DefaultRetention", Elements(&[
            ("Days", Integer), ("Mode", Text), ("Years", Integer),
        ]))])),
    ])),
    ("PublicAccessBlockConfiguration", Elements(&[
        ("BlockPublicAcls", Text), ("BlockPublicPolicy", Text), ("IgnorePublicAcls", Text),
        ("RestrictPublicBuckets", Text),
    ])),
    ("Retention", Elements(&[("Mode", Text), ("RetainUntilDate", Text)])),
    ("ServerSideEncryptionConfiguration", Elements(&[("Rule", Elements(&[
        ("ApplyServerSideEncryptionByDefault", Elements(&[
            ("KMSMasterKeyID", Text), ("SSEAlgorithm", Text),
        ])),
        ("BucketKeyEnabled", Text),
    ]))])),
    ("Tagging", Elements(&[("TagSet", TAGS)])),
    ("VersioningConfiguration", Elements(&[("MfaDelete", Text), ("Status", Text)])),
]);

/// The open elements, outermost first.
#[derive(Default)]
struct ElementPath(Vec<(&'static str, Content)>);

impl ElementPath {
    fn get_content(&self) -> Content {
        self.0.last().map_or(DOCUMENTS, |element| element.1)
    }

    fn open_element(&mut self, start: &BytesStart<'_>) -> Result<(), String> {
        let name = start.name().into_inner();
        let element = match self.get_content() {
            Elements(children) => children.iter().find(|child| child.0.as_bytes() == name),
            Text | Integer => None,
        };
        let element = element.ok_or_else(|| format!("unknown element {}", quote_name(name)))?;
        self.0.push(*element);
        for attribute in start.attributes() {
            let name = attribute.map_err(|error| error.to_string())?.key;
            if name.as_namespace_binding().is_none() && name.prefix().is_none() {
                return Err(format!("unknown attribute {}", quote_name(name.0)));
            }
        }
        Ok(())
    }

    fn check_event(&mut self, event: &Event<'_>) -> Result<(), String> {
        match (event, self.get_content()) {
            (Event::Start(start), _) => self.open_element(start)?,
            (Event::End(_), _) => drop(self.0.pop()),
            (Event::DocType(_), _) => return Err("a document type declaration".to_owned()),
            (Event::Text(_) | Event::GeneralRef(_), Text) => {}
            // A body without a root element is an error only for an operation that parses it.
            (Event::Text(_), _) if self.0.is_empty() => {}
            (Event::Text(text), Integer) if is_integer(text) => {}
            (Event::Text(text), Elements(_)) if text.trim_ascii().is_empty() => {}
            (Event::Text(_) | Event::GeneralRef(_) | Event::Comment(_) | Event::PI(_), Integer) => {
                return Err("content that is not an integer".to_owned());
            }
            (Event::Text(_) | Event::GeneralRef(_), _) => {
                return Err("text where only elements are allowed".to_owned());
            }
            _ => {}
        }
        Ok(())
    }
}

fn is_integer(text: &[u8]) -> bool {
    str::from_utf8(text).is_ok_and(|text| text.parse::<i64>().is_ok())
}

fn quote_name(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_SIZE)]);
    format!("{name:?}")
}

/// Refuses a `document` of which s3s would ignore a part.
pub(super) fn check_document_structure(document: &[u8]) -> S3Result {
    let mut reader = Reader::from_reader(document);
    reader.config_mut().expand_empty_elements = true;
    let mut path = ElementPath::default();
    loop {
        let result = match reader.read_event() {
            Ok(Event::Eof) => return Ok(()),
            Ok(event) => path.check_event(&event),
            Err(error) => Err(error.to_string()),
        };
        if let Err(reason) = result {
            let path = Vec::from_iter(path.0.iter().map(|element| element.0)).join("/");
            if path == "CreateBucketConfiguration/Tags" {
                return Err(s3_error!(
                    NotImplemented,
                    "CreateBucket does not support tags; use PutBucketTagging"
                ));
            }
            return Err(s3_error!(MalformedXML, "{reason} at /{path}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_lock_document(content: &str) -> Result<(), String> {
        let document = format!(
            "<?xml version=\"1.0\"?>\n<ObjectLockConfiguration xmlns=\"s3\">\n {content}\n\
             </ObjectLockConfiguration>"
        );
        check_document_structure(document.as_bytes())
            .map_err(|error| error.message().unwrap().to_owned())
    }

    #[test]
    fn content_that_s3s_would_ignore_is_refused() {
        let create_rule =
            |text| format!("<Rule><DefaultRetention>{text}</DefaultRetention></Rule>");
        let valid = create_rule("<!-- c --><Mode>A&amp;B</Mode> <Days>30</Days>");
        assert_eq!(check_lock_document(&valid), Ok(()));
        for (content, expected) in [
            ("<rule/>".to_owned(), "unknown element \"rule\""),
            ("<DefaultRetention/>".to_owned(), "unknown element"),
            ("<Rule>8 years</Rule>".to_owned(), "text where only"),
            ("<Rule>&#56;</Rule>".to_owned(), "text where only"),
            ("<Rule Years=\"8\"/>".to_owned(), "unknown attribute"),
            (create_rule("<Mode><Mode/></Mode>"), "unknown element"),
            (create_rule("<Years>1.5</Years>"), "not an integer"),
            (create_rule("<Days>1e3</Days>"), "not an integer"),
            (create_rule("<Days>1<!-- -->-2</Days>"), "not an integer"),
        ] {
            let message = check_lock_document(&content).unwrap_err();
            assert!(message.contains(expected), "{content}: {message}");
        }
    }
}
