//! The structure of every XML document that the gateway accepts.
//!
//! s3s skips unknown elements, attributes and misplaced text, and reads `1.5` as 1. A misspelled
//! element would then omit a part, or remove a bucket's default retention. s3s itself refuses a
//! repeated or missing element.

use Content::{Condition, Elements, Integer, Text};
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};
use s3s::{S3Result, s3_error};
use std::ops::Range;

/// Bounds an error message. Every known name is shorter.
const MAX_NAME_SIZE: usize = 64;
const WHITESPACE: [char; 4] = [' ', '\t', '\n', '\r'];

#[derive(Clone, Copy)]
enum Content {
    Text,
    /// Decimal digits with an optional sign, and optional whitespace around them.
    Integer,
    /// An ETag, or `*` for any. s3s would read the quoted ETag `"*"` as `*` too.
    Condition,
    Elements(&'static [(&'static str, Content)]),
}

const TAG: Content = Elements(&[("Key", Text), ("Value", Text)]);
const TAGS: Content = Elements(&[("Tag", TAG)]);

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
            ("ETag", Condition), ("Key", Text), ("LastModifiedTime", Text), ("Size", Integer),
            ("VersionId", Text),
        ])),
        ("Quiet", Text),
    ])),
    ("LegalHold", Elements(&[("Status", Text)])),
    ("LifecycleConfiguration", Elements(&[("Rule", Elements(&[
        ("AbortIncompleteMultipartUpload", Elements(&[("DaysAfterInitiation", Integer)])),
        ("Expiration", Elements(&[
            ("Date", Text), ("Days", Integer), ("ExpiredObjectDeleteMarker", Text),
        ])),
        ("Filter", Elements(&[
            ("And", Elements(&[
                ("ObjectSizeGreaterThan", Integer), ("ObjectSizeLessThan", Integer),
                ("Prefix", Text), ("Tag", TAG),
            ])),
            ("ObjectSizeGreaterThan", Integer), ("ObjectSizeLessThan", Integer), ("Prefix", Text),
            ("Tag", TAG),
        ])),
        ("ID", Text),
        ("NoncurrentVersionExpiration", Elements(&[
            ("NewerNoncurrentVersions", Integer), ("NoncurrentDays", Integer),
        ])),
        ("NoncurrentVersionTransition", Elements(&[
            ("NewerNoncurrentVersions", Integer), ("NoncurrentDays", Integer), ("StorageClass", Text),
        ])),
        ("Prefix", Text),
        ("Status", Text),
        ("Transition", Elements(&[("Date", Text), ("Days", Integer), ("StorageClass", Text)])),
    ]))])),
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

#[derive(Default)]
struct StructureChecker {
    /// The open elements, outermost first.
    path: Vec<(&'static str, Content)>,
    /// The offset of the content of the last opened element.
    content_start: usize,
    /// The text so far of the open `Integer` or `Condition` element.
    text: String,
    /// The offsets of each content that s3s would misread, and a replacement that is no longer.
    replacements: Vec<(Range<usize>, String)>,
}

impl StructureChecker {
    fn get_content(&self) -> Content {
        self.path.last().map_or(DOCUMENTS, |element| element.1)
    }

    fn open_element(&mut self, start: &BytesStart<'_>) -> Result<(), String> {
        let name = start.name().into_inner();
        let element = match self.get_content() {
            Elements(children) => children.iter().find(|child| child.0.as_bytes() == name),
            Text | Integer | Condition => None,
        };
        let element = element.ok_or_else(|| format!("unknown element {}", quote_name(name)))?;
        self.path.push(*element);
        for attribute in start.attributes() {
            let name = attribute.map_err(|error| error.to_string())?.key;
            if name.as_namespace_binding().is_none() && name.prefix().is_none() {
                return Err(format!("unknown attribute {}", quote_name(name.0)));
            }
        }
        Ok(())
    }

    fn close_element(&mut self, content_end: usize) -> Result<(), String> {
        let (text, offsets) = (
            std::mem::take(&mut self.text),
            self.content_start..content_end,
        );
        match self.get_content() {
            Integer => {
                let value = text.trim_matches(WHITESPACE).parse::<i64>();
                let value = value.map_err(|_| "content that is not an integer")?;
                self.replacements.push((offsets, value.to_string()));
            }
            // No object has either ETag.
            Condition if text == "\"*\"" => self.replacements.push((offsets, "\"?\"".to_owned())),
            _ => {}
        }
        self.path.pop();
        Ok(())
    }

    fn check_text(&mut self, text: &str) -> Result<(), String> {
        match self.get_content() {
            Text => {}
            Integer | Condition => self.text.push_str(text),
            // A body without a root element is an error only for an operation that parses it.
            Elements(_) if self.path.is_empty() || text.trim_matches(WHITESPACE).is_empty() => {}
            Elements(_) => return Err("text where only elements are allowed".to_owned()),
        }
        Ok(())
    }

    /// `offsets` are those of `event` in the document.
    fn check_event(&mut self, event: &Event<'_>, offsets: Range<usize>) -> Result<(), String> {
        match event {
            Event::Start(start) => {
                self.content_start = offsets.end;
                self.open_element(start)
            }
            Event::End(_) => self.close_element(offsets.start),
            Event::DocType(_) => Err("a document type declaration".to_owned()),
            Event::Text(text) => self.check_text(&String::from_utf8_lossy(text)),
            Event::GeneralRef(reference) if &**reference == b"quot" => self.check_text("\""),
            Event::GeneralRef(reference) => {
                // No named entity is whitespace or a digit.
                let character = reference.resolve_char_ref().ok().flatten().unwrap_or('&');
                self.check_text(character.encode_utf8(&mut [0; 4]))
            }
            _ => Ok(()),
        }
    }
}

fn quote_name(name: &[u8]) -> String {
    let name = String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_SIZE)]);
    format!("{name:?}")
}

/// Refuses a `document` of which s3s would ignore a part. Moves each integer to the start of its
/// element, because s3s accepts whitespace only after one.
pub(super) fn normalize_document(document: &mut [u8]) -> S3Result {
    for (offsets, value) in check_document_structure(document)? {
        let text = format!("{value:<width$}", width = offsets.len());
        document[offsets].copy_from_slice(text.as_bytes());
    }
    Ok(())
}

/// Returns `StructureChecker::replacements`.
fn check_document_structure(document: &[u8]) -> S3Result<Vec<(Range<usize>, String)>> {
    let mut reader = Reader::from_reader(document);
    reader.config_mut().expand_empty_elements = true;
    // Unlike `buffer_position`, this counts a byte order mark.
    let get_offset = |reader: &Reader<&[u8]>| document.len() - reader.get_ref().len();
    let mut checker = StructureChecker::default();
    loop {
        let start = get_offset(&reader);
        let result = match reader.read_event() {
            Ok(Event::Eof) => return Ok(checker.replacements),
            Ok(event) => checker.check_event(&event, start..get_offset(&reader)),
            Err(error) => Err(error.to_string()),
        };
        if let Err(reason) = result {
            let path = Vec::from_iter(checker.path.iter().map(|element| element.0)).join("/");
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
        normalize_document(&mut document.into_bytes())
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
            (create_rule("<Days>1 2</Days>"), "not an integer"),
            (create_rule("<Days>1&#xA;2</Days>"), "not an integer"),
            (create_rule("<Days> </Days>"), "not an integer"),
            (create_rule("&#xA;x"), "text where only"),
            (create_rule("&amp;"), "text where only"),
            (create_rule("&#xA0;"), "text where only"),
            (create_rule("<Days>1e3</Days>"), "not an integer"),
            (create_rule("<Days>1<!-- -->-2</Days>"), "not an integer"),
        ] {
            let message = check_lock_document(&content).unwrap_err();
            assert!(message.contains(expected), "{content}: {message}");
        }
    }

    #[test]
    fn whitespace_is_accepted_between_elements_and_around_integers() {
        let build_document = |days| {
            format!(
                "\u{feff}<ObjectLockConfiguration>&#xA;<Rule>&#32;<DefaultRetention>\
                 <Days>{days}</Days>&#9;</DefaultRetention></Rule></ObjectLockConfiguration>"
            )
        };
        for (days, expected) in [
            ("1\n", "1 "),
            ("\r\n -30\t", "-30    "),
            ("&#xA;1&#50;", "12         "),
        ] {
            let mut document = build_document(days).into_bytes();
            normalize_document(&mut document).unwrap();
            assert_eq!(str::from_utf8(&document), Ok(&*build_document(expected)));
        }
    }
}
