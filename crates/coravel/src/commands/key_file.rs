//! A file with one object key per line.

use anyhow::{Result, ensure};
use coravel_admin::read_text_file;
use coravel_types::MAX_OBJECT_KEY_SIZE;
use std::path::Path;

/// Returns `prefix` followed by each line that is not blank. A line's spaces belong to its key.
pub fn read_key_file(path: &Path, prefix: &str) -> Result<Vec<String>> {
    let (text, name) = (read_text_file(path)?, path.display());
    ensure!(
        !text.contains('\0'),
        "{name} has NUL characters, as UTF-16 without a byte order mark does; save it as UTF-8"
    );
    // Files that were concatenated have a byte order mark at the start of each.
    let lines = text
        .split(['\r', '\n'])
        .map(|line| line.trim_start_matches('\u{feff}'));
    let lines = lines.filter(|line| !line.trim().is_empty());
    let keys = Vec::from_iter(lines.map(|line| format!("{prefix}{line}")));
    if let Some(key) = keys.iter().find(|key| key.len() > MAX_OBJECT_KEY_SIZE) {
        let size = key.len();
        anyhow::bail!("{name} has a key of {size} bytes, and the limit is {MAX_OBJECT_KEY_SIZE}");
    }
    ensure!(!keys.is_empty(), "{name} has no key");
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_bytes(bytes: &[u8]) -> Result<Vec<String>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        read_key_file(file.path(), "ct/")
    }

    #[test]
    fn every_common_encoding_gives_the_same_keys() {
        let text = "\u{feff}Müller 1\r\n\r\n \t\n\u{feff}b \rc";
        for bytes in [
            text.as_bytes().to_vec(),
            text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        ] {
            assert_eq!(
                read_bytes(&bytes).unwrap(),
                ["ct/Müller 1", "ct/b ", "ct/c"]
            );
        }
    }

    #[test]
    fn file_that_would_select_other_keys_is_refused() {
        for (bytes, expected) in [
            (&b"M\xfcller\n"[..], "not valid UTF-8"),
            (b"a\0\n\0", "NUL characters"),
            (b"\r\n \n", "has no key"),
            (&[b'a'; 2000], "2003 bytes"),
        ] {
            let message = read_bytes(bytes).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
