//! Reads TOML files, with errors that name the file, the key and the value.

use crate::{DeploymentError, Role, ServiceConfig, read_text_file};
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;
use std::path::{Path, PathBuf};
use toml::{Table, Value};

/// A string under a key whose last word is one of these is a path relative to the file.
const PATH_KEY_WORDS: [&str; 3] = ["dir", "directory", "file"];

/// A syntactically valid TOML file whose keys have not been checked yet.
#[derive(Clone, Debug)]
pub struct ConfigFile {
    pub path: PathBuf,
    pub table: Table,
}

impl ConfigFile {
    pub fn read(path: &Path) -> Result<Self, DeploymentError> {
        let table = read_text_file(path)?.parse::<Table>();
        let path = path.to_owned();
        match table {
            Ok(table) => Ok(Self { path, table }),
            Err(error) => Err(DeploymentError::InvalidFile {
                path,
                reason: error.to_string().trim_end().to_owned(),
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
        resolve_paths(&mut resolved, directory).map_err(|key| DeploymentError::InvalidSetting {
            path: self.path.clone(),
            setting: format!(
                "{}{key} = \"\"",
                section.map_or(String::new(), |name| format!("{name}."))
            ),
            reason: "expected a path".to_owned(),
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

fn get_child<'a>(value: &'a Value, segment: &Segment) -> Option<&'a Value> {
    match segment {
        Segment::Seq { index } => value.get(index),
        Segment::Map { key } | Segment::Enum { variant: key } => value.get(key),
        Segment::Unknown => None,
    }
}

/// Fails with the dotted key of an empty path, which would otherwise mean `directory` itself.
fn resolve_paths(value: &mut Value, directory: &Path) -> Result<(), String> {
    for (key, child) in value.as_table_mut().into_iter().flatten() {
        let last_word = key.rsplit('_').next().unwrap_or_default();
        match child {
            Value::String(path) if PATH_KEY_WORDS.contains(&last_word) => {
                if path.is_empty() {
                    return Err(key.clone());
                }
                *path = directory.join(&*path).to_string_lossy().into_owned();
            }
            _ => {
                resolve_paths(child, directory).map_err(|child_key| format!("{key}.{child_key}"))?
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Section {
        data_dir: PathBuf,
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
