//! Keeps a mistyped name, or that of a directory, from passing for an erasure.

use super::report::list_unmatched;
use anyhow::Result;
use coravel_client::{Client, ErasureReceipt, ErasureSelection, Inventory, KeyFilter};
use std::collections::BTreeSet;

/// What exported lists put around their values.
const ENCLOSING_CHARACTERS: [char; 4] = ['"', '\'', ',', ';'];

pub struct SelectionCheck<'a> {
    pub client: &'a Client,
    pub selection: &'a ErasureSelection,
    /// What precedes each line of a key file.
    pub key_start: &'a str,
    pub has_exact_names: bool,
}

/// Returns whether `name` ends with '/', while `keys` has no key under it.
fn is_bare_prefix(name: &String, keys: &BTreeSet<String>) -> bool {
    let next_key = keys.range::<String, _>(name..).nth(1);
    name.ends_with('/') && !next_key.is_some_and(|key| key.starts_with(name))
}

impl SelectionCheck<'_> {
    /// Returns why the selection may miss the intended data. `known_keys` are the selected keys of
    /// which the catalog or a node has had anything.
    pub async fn find_problem(
        &self,
        inventory: &Inventory,
        known_keys: &BTreeSet<String>,
        receipt: &ErasureReceipt,
    ) -> Result<Option<String>> {
        let ErasureSelection { bucket, filter } = self.selection;
        if !inventory.has_bucket && known_keys.is_empty() {
            return Ok(Some(format!(
                "bucket {bucket:?} does not exist, and no deleted bucket of that name has a record of these keys"
            )));
        }
        let unmatched = BTreeSet::from_iter(list_unmatched(filter, known_keys));
        if !self.has_exact_names && !unmatched.is_empty() {
            return Ok(Some(format!(
                "{} of the selected names match nothing: correct them, add --prefix for the keys under a \
                 name, or add --exact-names if their data was deleted earlier",
                unmatched.len()
            )));
        }
        if let Some(key) = self.find_similar_key(&unmatched).await? {
            return Ok(Some(format!(
                "a selected name matches nothing, but without its spaces, quotes or separators it matches {key:?}"
            )));
        }
        let KeyFilter::Keys(keys) = filter else {
            return Ok(None);
        };
        if let Some(name) = unmatched.iter().find(|name| is_bare_prefix(name, keys)) {
            return Ok(Some(format!(
                "{name:?} ends with '/' and matches nothing: add --prefix for the keys under it"
            )));
        }
        let (parents, alternative) = if self.has_exact_names {
            (&unmatched, "")
        } else {
            (keys, ", or add --exact-names to keep it")
        };
        let child = self
            .client
            .find_unselected_child(self.selection, parents, receipt);
        Ok(child.await?.map(|key| {
            format!(
                "{key:?} is under a selected name, and is not selected: end the name with '/' and add \
                 --prefix{alternative}"
            )
        }))
    }

    /// Returns an unselected key that one of `names` matches without its enclosing characters.
    async fn find_similar_key(&self, names: &BTreeSet<String>) -> Result<Option<String>> {
        let is_enclosing = |character: char| {
            character.is_whitespace() || ENCLOSING_CHARACTERS.contains(&character)
        };
        let trimmed = names.iter().filter_map(|name| {
            let line = name
                .strip_prefix(self.key_start)?
                .trim_matches(is_enclosing);
            let key = format!("{}{line}", self.key_start);
            (!line.is_empty() && !self.selection.filter.matches_key(&key)).then_some(key)
        });
        let mut trimmed = BTreeSet::from_iter(trimmed);
        let filter = match self.selection.filter {
            _ if trimmed.is_empty() => return Ok(None),
            KeyFilter::Prefix(_) => KeyFilter::Prefix(trimmed.pop_first().unwrap_or_default()),
            KeyFilter::Keys(_) => KeyFilter::Keys(trimmed),
        };
        let bucket = self.selection.bucket.clone();
        let selection = ErasureSelection { bucket, filter };
        let inventory = self.client.list_inventory(&selection).await?;
        Ok(inventory.keys.into_keys().next())
    }
}
