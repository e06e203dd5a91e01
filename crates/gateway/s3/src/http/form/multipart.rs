//! The `multipart/form-data` framing of a form (RFC 7578).
//!
//! A write needs its size before its first byte. So the file must be the last field, and its size is
//! what `Content-Length` leaves between its header and the closing delimiter.

use super::FormFields;
use super::disposition::FieldDisposition;
use crate::http::get_header_text;
use bytes::{Buf, Bytes, BytesMut};
use hyper::HeaderMap;
use memchr::memmem::{self, Finder};
use s3s::{S3Error, S3Result, s3_error};

/// Bounds the memory of a request that is not authenticated yet.
pub(super) const MAX_FIELDS_SIZE: usize = 32 << 10;
const MAX_BOUNDARY_SIZE: usize = 70;
const MAX_FIELD_HEADER_COUNT: usize = 8;
/// Follows the last delimiter.
const FORM_END: &[u8] = b"--\r\n";

pub(super) fn create_form_error(reason: &str) -> S3Error {
    s3_error!(MalformedPOSTRequest, "{reason}")
}

fn create_ending_error() -> S3Error {
    create_form_error(
        "the file must be the form's last field, followed only by the closing boundary and CRLF",
    )
}

pub(super) struct FormFile {
    /// Without its directory.
    pub name: String,
    pub size: u64,
    pub decoder: FileDecoder,
}

/// Parses a form up to the first byte of its file.
pub(super) struct FormParser {
    /// CRLF, two hyphens and the boundary.
    delimiter: Finder<'static>,
    /// The received bytes from the last delimiter on.
    input: BytesMut,
    parsed_size: usize,
    /// Like `parsed_size`, includes the CRLF that `input` has before the body.
    total_size: u64,
    fields: FormFields,
}

impl FormParser {
    pub fn new(headers: &HeaderMap) -> S3Result<Self> {
        let boundary = get_header_text(headers, "content-type")
            .and_then(|text| {
                mailparse::parse_content_type(text)
                    .params
                    .remove("boundary")
            })
            .filter(|text| (1..=MAX_BOUNDARY_SIZE).contains(&text.len()))
            .ok_or_else(|| create_form_error("Content-Type has no valid boundary"))?;
        let body_size: u64 = get_header_text(headers, "content-length")
            .and_then(|text| text.parse().ok())
            .ok_or_else(|| s3_error!(MissingContentLength, "Content-Length is required"))?;
        Ok(Self {
            delimiter: Finder::new(format!("\r\n--{boundary}").as_bytes()).into_owned(),
            input: BytesMut::from("\r\n"),
            parsed_size: 0,
            total_size: body_size.saturating_add(2),
            fields: FormFields::new(),
        })
    }

    /// Returns the form once its file begins. `chunk` is `None` at the end of the body.
    pub fn add_input(&mut self, chunk: Option<Bytes>) -> S3Result<Option<(FormFields, FormFile)>> {
        let chunk = chunk.ok_or_else(|| create_form_error("the form has no field named file"))?;
        self.input.extend_from_slice(&chunk);
        let file = self.parse_fields()?;
        if self.parsed_size + self.input.len() > MAX_FIELDS_SIZE {
            return Err(s3_error!(
                MaxPostPreDataLengthExceededError,
                "the fields before the file exceed {MAX_FIELDS_SIZE} bytes"
            ));
        }
        Ok(file.map(|file| (std::mem::take(&mut self.fields), file)))
    }

    fn parse_fields(&mut self) -> S3Result<Option<FormFile>> {
        while self.parsed_size <= MAX_FIELDS_SIZE
            && let Some(start) = self.delimiter.find(&self.input)
        {
            let field = &self.input[start + self.delimiter.needle().len()..];
            let Some(header_size) = memmem::find(field, b"\r\n\r\n").map(|index| index + 4) else {
                break;
            };
            let FieldDisposition { name, file_name } = parse_field_header(&field[..header_size])?;
            let value_start = self.input.len() - field.len() + header_size;
            if name == "file" {
                self.consume_input(value_start);
                return self.start_file(file_name).map(Some);
            }
            let Some(size) = self.delimiter.find(&self.input[value_start..]) else {
                break;
            };
            let value = String::from_utf8(self.input[value_start..][..size].to_vec())
                .map_err(|_| s3_error!(InvalidArgument, "field {name:?} is not UTF-8"))?;
            if self.fields.insert(name.clone(), value).is_some() {
                return Err(s3_error!(InvalidArgument, "field {name:?} is repeated"));
            }
            self.consume_input(value_start + size);
        }
        Ok(None)
    }

    fn consume_input(&mut self, size: usize) {
        self.input.advance(size);
        self.parsed_size += size;
    }

    fn start_file(&mut self, name: String) -> S3Result<FormFile> {
        let framing_size = self.parsed_size + self.delimiter.needle().len() + FORM_END.len();
        let size = self.total_size.checked_sub(framing_size as u64);
        let size = size.ok_or_else(create_ending_error)?;
        let decoder = FileDecoder {
            delimiter: self.delimiter.clone(),
            first_input: Some(std::mem::take(&mut self.input).freeze()),
            remaining_size: size,
            overlap: Vec::new(),
            ending: Vec::new(),
        };
        Ok(FormFile {
            name,
            size,
            decoder,
        })
    }
}

/// `text` follows a delimiter.
fn parse_field_header(text: &[u8]) -> S3Result<FieldDisposition> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_FIELD_HEADER_COUNT];
    let disposition = text
        .strip_prefix(b"\r\n")
        .and_then(|text| httparse::parse_headers(text, &mut headers).ok())
        .and_then(|status| status.is_complete().then(|| status.unwrap().1))
        .into_iter()
        .flatten()
        .find(|header| header.name.eq_ignore_ascii_case("content-disposition"))
        .map_or(Ok(""), |header| str::from_utf8(header.value))
        .map_err(|_| create_form_error("a field's Content-Disposition is not UTF-8"))?;
    FieldDisposition::parse(disposition)
}

/// Separates the file from the form's end, and checks that no other field follows it.
pub(in crate::http) struct FileDecoder {
    delimiter: Finder<'static>,
    /// What arrived with the file's header.
    pub first_input: Option<Bytes>,
    remaining_size: u64,
    /// The file's last bytes, in which a delimiter may start.
    overlap: Vec<u8>,
    /// The bytes after the file. `Content-Length` bounds them.
    ending: Vec<u8>,
}

impl FileDecoder {
    /// Returns the part of `input` that belongs to the file.
    pub fn decode_chunk(&mut self, mut input: Bytes) -> S3Result<Bytes> {
        let output = input.split_to(self.remaining_size.min(input.len() as u64) as usize);
        self.remaining_size -= output.len() as u64;
        self.ending.extend_from_slice(&input);
        let overlap_size = self.delimiter.needle().len() - 1;
        let (head, tail) = output.split_at(output.len().min(overlap_size));
        self.overlap.extend_from_slice(head);
        if self.delimiter.find(&self.overlap).is_some() || self.delimiter.find(&output).is_some() {
            return Err(create_ending_error());
        }
        self.overlap
            .extend_from_slice(&tail[tail.len().saturating_sub(overlap_size)..]);
        self.overlap
            .drain(..self.overlap.len().saturating_sub(overlap_size));
        Ok(output)
    }

    pub fn check_ending(&self) -> S3Result {
        let is_closed = self.ending.strip_prefix(self.delimiter.needle()) == Some(FORM_END);
        is_closed.then_some(()).ok_or_else(create_ending_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_form(body: &str, chunk_size: usize) -> S3Result<(FormFields, String, Vec<u8>)> {
        let mut headers = HeaderMap::new();
        headers.insert("content-length", body.len().into());
        let content_type = "multipart/form-data; charset=utf-8; boundary=\"B\"";
        headers.insert("content-type", content_type.parse().unwrap());
        let mut chunks = body
            .as_bytes()
            .chunks(chunk_size)
            .map(Bytes::copy_from_slice);
        let mut parser = FormParser::new(&headers)?;
        let (fields, mut file) = loop {
            if let Some(form) = parser.add_input(chunks.next())? {
                break form;
            }
        };
        let mut content = Vec::new();
        for chunk in file.decoder.first_input.take().into_iter().chain(chunks) {
            content.extend(file.decoder.decode_chunk(chunk)?);
        }
        file.decoder.check_ending()?;
        assert_eq!(content.len() as u64, file.size);
        Ok((fields, file.name, content))
    }

    #[test]
    fn result_does_not_depend_on_the_chunks() {
        let key = "--B\r\nContent-Disposition: form-data; name=\"Key\"\r\n\r\nk\r\n";
        let file =
            "--B\r\ncontent-disposition: form-data; filename=\"C:\\a;name=b\"; name=file\r\n\r\n";
        for chunk_size in 1..200 {
            for content in ["", "\r\n--\r\n-B--B\r\n--"] {
                let body = format!("{key}{file}{content}\r\n--B--\r\n");
                let fields = FormFields::from([("key".to_owned(), "k".to_owned())]);
                let expected = (fields, "a;name=b".to_owned(), content.into());
                assert_eq!(parse_form(&body, chunk_size).unwrap(), expected);
            }
            for body in [
                format!("{file}scan\r\n{key}--B--\r\n"),
                format!("{key}{key}{file}scan\r\n--B--\r\n"),
                format!("{key}--B--\r\n"),
                format!("{file}scan\r\n--B--"),
                format!("{file}a scan without an end"),
            ] {
                assert!(parse_form(&body, chunk_size).is_err(), "{body:?}");
            }
        }
        let large_key = key.replace("\nk", &format!("\n{}", "k".repeat(MAX_FIELDS_SIZE)));
        assert!(parse_form(&format!("{large_key}{file}\r\n--B--\r\n"), 1 << 20).is_err());
    }
}
