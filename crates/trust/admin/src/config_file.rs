//! Reads TOML files, with errors that name the file, the key and the value.

use crate::{DeploymentError, Role, ServiceConfig, read_text_file};
use bytesize::ByteSize;
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;
use std::path::{Path, PathBuf};
use std::time::Duration;
use toml::{Table, Value};

/// A string under a key whose last word is one of these is a path relative to the file.
const PATH_KEY_WORDS: [&str; 3] = ["dir", "directory", "file"];
/// A string under a key that has one of these words is a byte count with a unit.
const SIZE_KEY_WORDS: [&str; 2] = ["bytes", "size"];

/// A syntactically valid TOML file whose keys have not been checked yet.
#[derive(Clone, Debug)]
pub struct ConfigFile {
    pub path: PathBuf,
    pub table: Table,
}

impl ConfigFile {
    pub fn read(path: &Path) -> Result<Self, DeploymentError> {
        let (text, path) = (read_text_file(path)?, path.to_owned());
        match text.parse::<Table>() {
            Ok(table) => Ok(Self { path, table }),
            Err(error) => Err(DeploymentError::InvalidFile {
                path,
                reason: describe_syntax_error(&text, &error),
            }),
        }
    }

    /// Deserializes the whole file.
    pub fn parse_all<T: DeserializeOwned>(&self) -> Result<T, DeploymentError> {
        self.parse_value(None, Value::Table(self.table.clone()))
    }

    /// Deserializes the common keys, and the section that is named after `role`.
    pub fn parse_process<T: DeserializeOwned>(
        &self,
        role: Role,
    ) -> Result<(ServiceConfig, T), DeploymentError> {
        let mut table = self.table.clone();
        let Some(section) = table.remove(role.get_name()) else {
            return Err(DeploymentError::InvalidFile {
                path: self.path.clone(),
                reason: format!("expected a [{role}] section"),
            });
        };
        let service = self.parse_value(None, Value::Table(table))?;
        Ok((service, self.parse_value(Some(role.get_name()), section)?))
    }

    fn parse_value<T: DeserializeOwned>(
        &self,
        section: Option<&str>,
        value: Value,
    ) -> Result<T, DeploymentError> {
        let mut resolved = value.clone();
        let directory = self.path.parent().unwrap_or(Path::new(""));
        resolve_values(&mut resolved, directory).map_err(|(setting, reason)| {
            DeploymentError::InvalidSetting {
                path: self.path.clone(),
                setting: section.map_or(String::new(), |name| format!("{name}.")) + &setting,
                reason: reason.to_owned(),
            }
        })?;
        serde_path_to_error::deserialize(resolved).map_err(|error| {
            let mut keys: Vec<String> = section.into_iter().map(str::to_owned).collect();
            keys.extend(error.path().iter().map(Segment::to_string));
            let invalid_value = error.path().iter().try_fold(&value, get_child);
            let (path, reason) = (self.path.clone(), error.inner().message().to_owned());
            let setting = match invalid_value {
                _ if keys.is_empty() => return DeploymentError::InvalidFile { path, reason },
                None | Some(Value::Table(_)) => format!("[{}]", keys.join(".")),
                Some(value) => format!("{} = {value}", keys.join(".")),
            };
            DeploymentError::InvalidSetting {
                path,
                setting,
                reason,
            }
        })
    }
}

/// Names a non-ASCII space on the error's line, which the parser's excerpt shows as a plain one.
fn describe_syntax_error(text: &str, error: &toml::de::Error) -> String {
    let offset = error.span().map_or(0, |span| span.start);
    let line_index = text
        .bytes()
        .take(offset)
        .filter(|&byte| byte == b'\n')
        .count();
    let mut characters = text.lines().nth(line_index).unwrap_or_default().chars();
    if characters.as_str().contains("PRIVATE KEY--") {
        return format!("line {} is a private key, not TOML", line_index + 1);
    }
    let message = error.to_string().trim_end().to_owned();
    match characters.find(|character| character.is_whitespace() && !character.is_ascii()) {
        Some(space) => format!(
            "{message}; replace U+{:04X} with a plain space",
            space as u32
        ),
        None => message,
    }
}

fn get_child<'a>(value: &'a Value, segment: &Segment) -> Option<&'a Value> {
    match segment {
        Segment::Seq { index } => value.get(index),
        Segment::Map { key } | Segment::Enum { variant: key } => value.get(key),
        Segment::Unknown => None,
    }
}

/// Resolves paths against `directory`, and converts sizes with units to integers. On failure,
/// returns the setting, as its dotted key and value, and the reason.
fn resolve_values(value: &mut Value, directory: &Path) -> Result<(), (String, &'static str)> {
    for (key, child) in value.as_table_mut().into_iter().flatten() {
        let Value::String(text) = child else {
            resolve_values(child, directory)
                .map_err(|(setting, reason)| (format!("{key}.{setting}"), reason))?;
            continue;
        };
        let last_word = key.rsplit('_').next().unwrap_or_default();
        let resolved = if PATH_KEY_WORDS.contains(&last_word) {
            resolve_path(text, directory)
        } else if key.split('_').any(|word| SIZE_KEY_WORDS.contains(&word)) {
            parse_size(text).map(|size| Value::Integer(size as i64))
        } else if let (Ok(_), Err(reason)) =
            (humantime::parse_duration(text), check_decimal_point(text))
        {
            Err(reason)
        } else {
            continue;
        };
        *child = resolved.map_err(|reason| (format!("{key} = {child}"), reason))?;
    }
    Ok(())
}

/// Refuses an empty path, which would otherwise mean `directory` itself.
fn resolve_path(path: &str, directory: &Path) -> Result<Value, &'static str> {
    if path.is_empty() {
        return Err("expected a path");
    }
    Ok(directory.join(path).to_string_lossy().as_ref().into())
}

/// Refuses a number such as 1.500, whose point can be a decimal point or a thousands separator.
fn check_decimal_point(text: &str) -> Result<(), &'static str> {
    let mut numbers = text.split(|character: char| !character.is_ascii_digit() && character != '.');
    let is_ambiguous = |(whole, fraction): (&str, &str)| {
        (1..=3).contains(&whole.len()) && !whole.starts_with('0') && fraction.len() == 3
    };
    if numbers.any(|number| number.split_once('.').is_some_and(is_ambiguous)) {
        return Err(
            "the point can be a thousands separator; remove it, or write a fraction \
                    with more or fewer than three digits",
        );
    }
    Ok(())
}

/// Parses a duration such as `90d` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    check_decimal_point(text)?;
    Ok(duration)
}

/// Parses a byte count with an optional unit. The result is below 2^63.
pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    let text = text.trim();
    let unit = text.trim_start_matches(|character: char| !character.is_alphabetic());
    // No disk has thousands of terabytes, and tools print the size of one as "3.638 TiB".
    if !unit.starts_with(['t', 'T', 'p', 'P', 'e', 'E']) {
        check_decimal_point(text)?;
    }
    if text.contains('.') && ["", "b", "B"].contains(&unit) {
        return Err("expected a size in whole bytes, without a point");
    }
    match text.parse::<ByteSize>() {
        Ok(size) if i64::try_from(size.as_u64()).is_ok() => Ok(size.as_u64()),
        Ok(_) => Err("expected a size below 8 EiB"),
        Err(_) => Err(r#"expected a size such as 4096, "512MiB" or "1.5TB""#),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Section {
        data_dir: PathBuf,
        capacity_bytes: Option<u64>,
    }

    const VALID: &str = r#"
        credentials_dir = "/keys"
        catalog_addresses = { 0 = "catalog0:7000" }
        [node]
        data_dir = "data"
    "#;

    fn parse_text(text: &str) -> Result<(ServiceConfig, Section), DeploymentError> {
        let (path, table) = ("/etc/node.toml".into(), text.parse().unwrap());
        ConfigFile { path, table }.parse_process(Role::Node)
    }

    #[test]
    fn relative_paths_resolve_against_the_file() {
        let (service, section) = parse_text(&format!("\u{feff}{VALID}")).unwrap();
        assert_eq!(service.credentials_dir, Path::new("/keys"));
        assert_eq!(section.data_dir, Path::new("/etc/data"));
    }

    #[test]
    fn removed_thread_model_setting_is_ignored() {
        let text = "thread_model = 'sharded'\nforeground_thread_count = 3";
        let config: crate::config::RuntimeConfig = toml::from_str(text).unwrap();
        assert_eq!(config.foreground_thread_count.get(), 3);
    }

    #[test]
    fn syntax_error_names_a_no_break_space() {
        let text = VALID.replace("data_dir ", "data_dir\u{a0}");
        let message = describe_syntax_error(&text, &text.parse::<Table>().unwrap_err());
        assert!(
            message.contains("line 5") && message.contains("U+00A0"),
            "{message}"
        );
    }

    #[test]
    fn syntax_error_quotes_no_private_key() {
        let text = "-----BEGIN PRIVATE KEY----- SECRET -----END PRIVATE KEY-----";
        let message = describe_syntax_error(text, &text.parse::<Table>().unwrap_err());
        assert!(!message.contains("SECRET"), "{message}");
    }

    #[test]
    fn sizes_take_units() {
        let parse_capacity = |value: &str| {
            let result = parse_text(&format!("{VALID}capacity_bytes = {value}"));
            result.map(|(_, section)| section.capacity_bytes.unwrap())
        };
        for (value, expected) in [
            ("4096", 4096),
            ("'4096'", 4096),
            ("'4TB'", 4_000_000_000_000),
            ("'512MiB'", 512 << 20),
            ("' 1.5 gb '", 1_500_000_000),
        ] {
            assert_eq!(parse_capacity(value).unwrap(), expected, "{value}");
        }
        for value in [
            "",
            "TB",
            "-1GB",
            "1,5TB",
            "1 000 GB",
            "4 Tbit",
            "9000000TiB",
        ] {
            let message = parse_capacity(&format!("{value:?}"))
                .unwrap_err()
                .to_string();
            let expected = format!("node.capacity_bytes = {value:?}: expected a size");
            assert!(message.contains(&expected), "{message}");
        }
    }

    #[test]
    fn point_that_can_be_a_thousands_separator_is_refused() {
        for value in ["500.000", "500.000 MB", "1.500GB"] {
            let message = parse_size(value).unwrap_err();
            assert!(
                message.contains("thousands separator"),
                "{value}: {message}"
            );
        }
        for value in ["1.5", "4096.5 B", "1.000.000", "1.000.000 kB"] {
            parse_size(value).unwrap_err();
        }
        let error = parse_text(&format!("{VALID}sweep_interval = '1.000 ms'")).unwrap_err();
        assert!(error.to_string().contains("thousands separator"), "{error}");
        assert_eq!(parse_size("0.125GB"), Ok(125_000_000));
        assert_eq!(parse_size("1.125TB"), Ok(1_125_000_000_000));
        assert_eq!(parse_size("3.625 TiB"), Ok(29 << 37));
        assert_eq!(parse_size("1.1250GB"), Ok(1_125_000_000));
    }

    #[test]
    fn errors_name_file_key_and_value() {
        for (old, new, expected) in [
            ("\"data\"", "7", "node.data_dir = 7: invalid type"),
            ("\"data\"", "''", "node.data_dir = \"\": expected a path"),
            ("data_dir", "date_dir", "node.date_dir = \"data\": unknown"),
            (
                "data_dir = \"data\"",
                "",
                "[node]: missing field `data_dir`",
            ),
            ("[node]", "[gateway]", "expected a [node] section"),
            (":7000", "", "catalog_addresses.0 = \"catalog0\": expected"),
            ("{ 0", "{ a", "[catalog_addresses]: expected a host number"),
        ] {
            let message = parse_text(&VALID.replace(old, new)).unwrap_err();
            let expected = format!("/etc/node.toml: {expected}");
            assert!(message.to_string().starts_with(&expected), "{message}");
        }
    }
}
