//! The argument of `--set`.

use crate::Role;
use serde::{Deserialize, Serialize};
use std::str::FromStr;
use toml::{Table, Value};

/// `KEY=VALUE` with a dotted key. A value that is not valid TOML is a string.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConfigOverride {
    key: String,
    value: String,
}

impl FromStr for ConfigOverride {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once('=') {
            Some((key, value)) if key.trim().split('.').all(|part| !part.is_empty()) => Ok(Self {
                key: key.trim().to_owned(),
                value: value.trim().to_owned(),
            }),
            _ => Err(format!("expected KEY=VALUE, got {text:?}")),
        }
    }
}

impl ConfigOverride {
    /// Sets the key in the configuration of a `role` process, unless it is in another role's section.
    pub fn apply_to_table(&self, role: Role, table: &mut Table) {
        let section = self.key.split('.').next().unwrap_or_default();
        let mut other_roles = Role::ALL.into_iter().filter(|other| *other != role);
        if other_roles.all(|other| other.get_name() != section) {
            self.set_key(table);
        }
    }

    pub fn set_key(&self, mut table: &mut Table) {
        let mut parts: Vec<&str> = self.key.split('.').collect();
        let last_part = parts.pop().expect("split yields at least one part");
        for part in parts {
            let child = table.entry(part).or_insert(Table::new().into());
            if !child.is_table() {
                *child = Table::new().into();
            }
            table = child.as_table_mut().expect("the child is a table");
        }
        let value = self
            .value
            .parse::<Value>()
            .unwrap_or_else(|_| self.value.as_str().into());
        table.insert(last_part.to_owned(), value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overrides_apply_to_common_keys_and_own_section() {
        let mut table = Table::new();
        for text in ["log.level=a=b", "node.a.b = 7", "node.c=5s", "gateway.d=1"] {
            let config_override: ConfigOverride = text.parse().unwrap();
            config_override.apply_to_table(Role::Node, &mut table);
        }
        let expected = "log.level = 'a=b'\nnode.a.b = 7\nnode.c = '5s'";
        assert_eq!(table, expected.parse().unwrap());
        assert!("node..a=1".parse::<ConfigOverride>().is_err());
        assert!("node.a".parse::<ConfigOverride>().is_err());
    }
}
