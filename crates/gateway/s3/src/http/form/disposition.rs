//! The `Content-Disposition` of a form's field, and the variable `${filename}` that it defines.

use super::FormFields;
use super::multipart::{MAX_FIELDS_SIZE, create_form_error};
use mailparse::parse_content_disposition;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::{S3Result, s3_error};

const FILE_NAME_VARIABLE: &str = "${filename}";

pub(super) struct FieldDisposition {
    /// In lower case.
    pub name: String,
    /// Without its directory. Empty if the field has none that can be decoded.
    pub file_name: String,
}

impl FieldDisposition {
    pub fn parse(header: &str) -> S3Result<Self> {
        // Browsers do not escape the backslashes of a path, so only `\"` is a quoted pair.
        let header = header.replace(r"\\", "/");
        let pieces = header.split(r#"\""#).map(|piece| piece.replace('\\', "/"));
        let header = Vec::from_iter(pieces).join(r#"\""#);
        let mut parameters = parse_content_disposition(&header).params;
        // RFC 6266 prefers `filename*`, which mailparse decodes only without `filename`.
        if let Some(value) = parameters.remove("filename*") {
            parameters.remove("filename");
            parameters.extend(parse_content_disposition(&format!("; filename*={value}")).params);
        }
        // The base64 of an RFC 2047 word can contain '/'.
        if let Some(path) = parameters
            .get_mut("filename")
            .filter(|path| path.starts_with("=?") && path.ends_with("?="))
        {
            let line = format!("name: {path}");
            let decoded =
                mailparse::parse_header(line.as_bytes()).map(|(header, _)| header.get_value());
            *path = decoded
                .ok()
                .filter(|decoded| decoded != path)
                .unwrap_or_default();
        }
        let name = parameters
            .get("name")
            .ok_or_else(|| create_form_error("a field has no Content-Disposition with a name"))?;
        // Decoding replaces all invalid bytes with one character, so different names would be equal.
        let is_decoded = |path: &&String| {
            header.contains(char::REPLACEMENT_CHARACTER)
                || !path.contains(char::REPLACEMENT_CHARACTER)
        };
        let path = parameters
            .get("filename")
            .filter(is_decoded)
            .map_or("", String::as_str);
        let file_name = path.rsplit(['/', '\\']).next().unwrap_or_default();
        Ok(Self {
            name: name.to_ascii_lowercase(),
            file_name: file_name.to_owned(),
        })
    }
}

/// Replaces `${filename}` in every field, escaped for the syntax of that field.
pub(super) fn expand_file_name(fields: &mut FormFields, file_name: &str) -> S3Result {
    let mut added_size = 0;
    for (name, value) in fields {
        let variable_count = value.matches(FILE_NAME_VARIABLE).count();
        if variable_count == 0 {
            continue;
        }
        let replacement = match name.as_str() {
            // All files without a name would overwrite one key.
            "key" if file_name.is_empty() => {
                return Err(s3_error!(
                    InvalidArgument,
                    "the key has {FILE_NAME_VARIABLE}, but the file has no readable filename"
                ));
            }
            "tagging" => quick_xml::escape::escape(file_name),
            "redirect" | "success_action_redirect" | "x-amz-tagging" => {
                utf8_percent_encode(file_name, NON_ALPHANUMERIC).into()
            }
            "content-disposition" => file_name.replace('"', "\\\"").into(),
            _ => file_name.into(),
        };
        added_size += variable_count * replacement.len();
        if added_size > MAX_FIELDS_SIZE {
            return Err(s3_error!(
                MaxPostPreDataLengthExceededError,
                "the values of {FILE_NAME_VARIABLE} exceed {MAX_FIELDS_SIZE} bytes"
            ));
        }
        *value = value.replace(FILE_NAME_VARIABLE, &replacement);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_notation_gives_the_whole_file_name() {
        for (parameters, expected) in [
            (r#"filename="knee \"left\".dcm""#, r#"knee "left".dcm"#),
            (r#"filename="knee %22left%22.dcm""#, "knee %22left%22.dcm"),
            (r#"filename="C:\ct\a;b.dcm""#, "a;b.dcm"),
            (r#"filename="C:\\ct\\a.dcm""#, "a.dcm"),
            ("FILENAME=a~1.dcm", "a~1.dcm"),
            ("filename*=utf-8''r%C3%B6.dcm", "rö.dcm"),
            ("filename*=iso-8859-1'de'ct%5Cr%F6.dcm", "rö.dcm"),
            (r#"filename="=?x?="; filename*=UTF-8''%C3%B6"#, "ö"),
            ("filename=a; filename*=unknown''b", ""),
            ("filename*=utf-8''%F6", ""),
            (r#"filename="=?utf-8?B?YWI/LmRjbQ==?=""#, "ab?.dcm"),
            (r#"filename="=?unknown?B?YWI/LmRjbQ==?=""#, ""),
        ] {
            let header = format!("form-data; {parameters}; name=File");
            let field = FieldDisposition::parse(&header).unwrap();
            assert_eq!((&*field.name, &*field.file_name), ("file", expected));
        }
    }

    #[test]
    fn expansion_has_a_limit() {
        let mut fields = FormFields::from([("key".to_owned(), FILE_NAME_VARIABLE.repeat(100))]);
        assert!(expand_file_name(&mut fields, &"a".repeat(1000)).is_err());
    }
}
