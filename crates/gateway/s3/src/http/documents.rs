//! Corrections to the XML that s3s reads and writes.

use super::schema::normalize_document;
use s3s::{HttpResponse, S3Result, s3_error};

/// Returns a document of the same size and meaning that s3s parses correctly.
pub(super) fn prepare_request_document(document: &[u8]) -> S3Result<Vec<u8>> {
    // s3s skips the section's text, so DeleteObjects would delete another key.
    if document.array_windows().any(|bytes| bytes == b"<![CDATA[") {
        return Err(s3_error!(
            NotImplemented,
            "CDATA sections are not supported; use character references"
        ));
    }
    let mut output = Vec::with_capacity(document.len());
    for piece in document.split_inclusive(|&byte| byte == b';') {
        let start = piece.iter().rposition(|&byte| byte == b'&').unwrap_or(0);
        // s3s refuses most references above U+FFFF.
        match parse_character_reference(&piece[start..]).filter(|&character| character > '\u{ffff}')
        {
            Some(character) => {
                output.extend(&piece[..start]);
                output.extend(character.encode_utf8(&mut [0; 4]).bytes());
            }
            None => output.extend(piece),
        }
    }
    // s3s compares the size with Content-Length.
    output.resize(document.len(), b' ');
    normalize_document(&mut output)?;
    Ok(output)
}

fn parse_character_reference(text: &[u8]) -> Option<char> {
    let digits = str::from_utf8(text.strip_prefix(b"&#")?.strip_suffix(b";")?).ok()?;
    let (digits, radix) = digits
        .strip_prefix('x')
        .map_or((digits, 10), |digits| (digits, 16));
    char::from_u32(u32::from_str_radix(digits, radix).ok()?)
}

/// s3s writes control characters into XML literally, and a parser would read a key's CR as LF.
/// Only XML bodies are in memory; objects are streams.
pub(super) fn escape_control_characters(body: &mut s3s::Body) {
    let needs_escape = |byte: &u8| *byte < b' ' && !b"\t\n".contains(byte);
    let Some(document) = body.bytes().filter(|bytes| bytes.iter().any(needs_escape)) else {
        return;
    };
    let mut escaped = Vec::with_capacity(document.len());
    for byte in document {
        if needs_escape(&byte) {
            escaped.extend_from_slice(format!("&#{byte};").as_bytes())
        } else {
            escaped.push(byte)
        }
    }
    *body = escaped.into();
}

/// Unlike every other operation, GetObjectAttributes gives the ETag without quotes.
pub(super) fn unquote_etag(body: &mut s3s::Body) {
    edit_document(body, |text| {
        text.replace("<ETag>\"", "<ETag>")
            .replace("\"</ETag>", "</ETag>")
    });
}

/// An unauthentic object has no ETag, but s3cmd requires the element in a listing.
pub(super) fn clear_empty_etags(body: &mut s3s::Body) {
    edit_document(body, |text| {
        text.replace("<ETag>\"\"</ETag>", "<ETag></ETag>")
    });
}

/// s3s would write all delete markers before all versions, and clients such as mc depend on their
/// common order. So ListObjectVersions gives it each marker as a `Version` without a `Size`.
pub(super) fn rename_delete_markers(body: &mut s3s::Body) {
    edit_document(body, |text| {
        let pieces = text.split_inclusive("</Version>").map(|piece| {
            if piece.contains("<Size>") {
                return piece.to_owned();
            }
            let piece = piece.replace("<Version>", "<DeleteMarker>");
            piece.replace("</Version>", "</DeleteMarker>")
        });
        pieces.collect()
    });
}

pub(super) fn add_request_id(error_body: &mut s3s::Body, request_id: &str) {
    let ending = format!("<RequestId>{request_id}</RequestId></Error>");
    edit_document(error_body, |text| text.replace("</Error>", &ending));
}

fn edit_document(body: &mut s3s::Body, edit: impl FnOnce(&str) -> String) {
    if let Some(document) = body.bytes() {
        *body = edit(&String::from_utf8_lossy(&document)).into();
    }
}

/// Whether XML 1.0 can represent `text`.
pub(crate) fn is_xml_text(text: &str) -> bool {
    let is_allowed =
        |character| matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..);
    text.chars().all(is_allowed)
}

/// Refuses a setting's `text` if a client could not read it back.
pub(crate) fn check_xml_text(text: &str) -> S3Result {
    let create_error = || {
        s3_error!(
            InvalidArgument,
            "{text:?} has a character that XML 1.0 forbids"
        )
    };
    is_xml_text(text).then_some(()).ok_or_else(create_error)
}

/// Returns the `Code` of an error document, the only form in which s3s reports its own errors.
pub(super) fn find_error_code(response: &HttpResponse) -> Option<String> {
    if response.status().as_u16() < 400 {
        return None;
    }
    let document = response.body().bytes()?;
    let (_, text) = str::from_utf8(&document).ok()?.split_once("<Code>")?;
    Some(text.split_once('<')?.0.to_owned())
}
