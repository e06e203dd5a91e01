//! One page of a listing, from the index and one read of the catalog.
//!
//! The index proposes keys. The catalog returns their state together with every key that has
//! changed since the index's cursor. The two determine the page at the time of that read. Proposed
//! keys may have been deleted meanwhile, so each repetition of a read proposes more of them.

use crate::index::IndexReader;
use coravel_protocol::names::{
    KeyBatch, KeyRow, KeyState, ListingKind, MAX_READ_KEY_COUNT, PageSelection,
};
use coravel_protocol::query::{ListPage, ListRange};
use std::collections::BTreeMap;
use std::ops::Bound;

/// Keys proposed beyond a page: one shows that it is truncated, and the start key may have no row.
const EXTRA_KEY_COUNT: usize = 2;
/// Each repetition of a read multiplies the extra keys, and the keys of each common prefix, by this.
const REPETITION_GROWTH_FACTOR: usize = 8;
/// Bounds the text of a plan's keys. It is twice that of S3's largest page.
const MAX_PLAN_SIZE: usize = 2 << 20;
/// Sorts after every byte of UTF-8.
const PREFIX_END: u8 = 0xff;

pub(crate) struct PageRequest {
    pub range: ListRange,
    pub kind: ListingKind,
}

/// The index's view of a page: one key for each entry, and at least one for each common prefix.
#[derive(Default)]
pub(crate) struct PagePlan {
    pub keys: Vec<String>,
    size: usize,
    /// The common prefixes under which the index may have more than `keys`, in ascending order.
    sampled_prefixes: Vec<String>,
    is_exhaustive: bool,
}

impl PagePlan {
    fn add_key(&mut self, key: String) {
        self.size += key.len();
        self.keys.push(key);
    }

    fn is_full(&self) -> bool {
        self.keys.len() >= MAX_READ_KEY_COUNT.into() || self.size >= MAX_PLAN_SIZE
    }
}

pub(crate) type Page = ListPage<(String, KeyRow)>;

pub(crate) struct MergedPage {
    pub page: Page,
    /// If false, `page` is right as far as it goes, but is short or may be the last.
    pub is_complete: bool,
}

impl PageRequest {
    fn includes_key(&self, key: &str) -> bool {
        let follows_start = |start: &str| match self.range.find_common_prefix(key) {
            Some(common_prefix) => common_prefix > start,
            None => key > start || (key == start && self.kind.resumes_start_key()),
        };
        key.starts_with(&self.range.prefix)
            && self.range.start_after.as_deref().is_none_or(follows_start)
    }

    fn is_listed(&self, state: &KeyState) -> bool {
        let kinds = self.kind.get_key_kinds();
        state.kinds.iter().any(|kind| kinds.contains(kind))
    }

    /// Returns the least bound above `key` and the other keys of its common prefix.
    fn build_next_start(&self, key: &str) -> Vec<u8> {
        match self.range.find_common_prefix(key) {
            Some(common_prefix) => [common_prefix.as_bytes(), &[PREFIX_END]].concat(),
            None => [key.as_bytes(), &[0]].concat(),
        }
    }

    /// `read_count` is the number of earlier reads that gave no complete page. Costs one seek for
    /// each proposed key.
    pub fn plan_page(&self, index: &IndexReader, read_count: u32) -> Result<PagePlan, redb::Error> {
        let (prefix, start_after) = (&self.range.prefix, self.range.start_after.as_ref());
        let mut start = start_after
            .map_or(prefix, |key| key.max(prefix))
            .clone()
            .into_bytes();
        let factor = REPETITION_GROWTH_FACTOR.saturating_pow(read_count);
        let extra_count = EXTRA_KEY_COUNT * factor.min(MAX_READ_KEY_COUNT.into());
        let sample_count = (extra_count / REPETITION_GROWTH_FACTOR).max(1);
        let mut free_count = usize::from(self.range.max_count) + extra_count;
        let mut plan = PagePlan::default();
        while free_count > 0 && !plan.is_full() {
            let key = index.find_next_key(&start, self.kind.get_key_kinds())?;
            let Some(key) = key.filter(|key| key.starts_with(prefix)) else {
                plan.is_exhaustive = true;
                break;
            };
            start = self.build_next_start(&key);
            if !self.includes_key(&key) {
                continue;
            }
            free_count -= 1;
            let common_prefix = self.range.find_common_prefix(&key).map(str::to_owned);
            plan.add_key(key);
            if let Some(common_prefix) = common_prefix
                && !self.sample_prefix(index, &mut plan, &start, sample_count)?
            {
                plan.sampled_prefixes.push(common_prefix);
            }
        }
        Ok(plan)
    }

    /// Extends the last key of `plan`, which is the first of its common prefix, to `sample_count`
    /// keys below `end`. They alternate between both ends, because a deletion proceeds from either.
    /// Returns whether `plan` then has all of the index's keys of that prefix.
    fn sample_prefix(
        &self,
        index: &IndexReader,
        plan: &mut PagePlan,
        end: &[u8],
        sample_count: usize,
    ) -> Result<bool, redb::Error> {
        let kinds = self.kind.get_key_kinds();
        let build_start = |key: &str| [key.as_bytes(), &[0]].concat();
        let first_key = plan.keys.last().expect("the caller has added a key");
        let mut remaining = build_start(first_key)..end.to_vec();
        for sample_index in 1..sample_count {
            if plan.is_full() {
                break;
            }
            let is_from_end = sample_index % 2 == 1;
            let key = if is_from_end {
                index.find_previous_key(&remaining.end, kinds)?
            } else {
                index.find_next_key(&remaining.start, kinds)?
            };
            let bounds = &remaining.start[..]..&remaining.end[..];
            let Some(key) = key.filter(|key| bounds.contains(&key.as_bytes())) else {
                return Ok(true);
            };
            if is_from_end {
                remaining.end = key.as_bytes().to_vec();
            } else {
                remaining.start = build_start(&key);
            }
            plan.add_key(key);
        }
        Ok(false)
    }

    pub fn build_selection(
        &self,
        plan: &PagePlan,
        seal_key: impl Fn(&str) -> String,
    ) -> PageSelection {
        let start_key = self.range.start_after.as_deref();
        let keys = plan.keys.iter();
        let keys = keys.map(|key| (seal_key(key), self.range.find_common_prefix(key).is_none()));
        PageSelection {
            kind: self.kind,
            start_key: start_key
                .filter(|_| self.kind.resumes_start_key())
                .map(&seal_key),
            keys: keys.collect(),
            max_row_count: self.range.max_count,
        }
    }

    /// `batch` must have plain keys, the state of the plan's, and every change since the plan's cursor.
    pub fn merge_page(&self, plan: &PagePlan, batch: KeyBatch) -> MergedPage {
        let mut states = BTreeMap::<String, KeyState>::new();
        for mut state in batch.selected.into_iter().chain(batch.changed) {
            if self.includes_key(&state.key) && self.is_listed(&state) {
                states
                    .entry(std::mem::take(&mut state.key))
                    .or_insert(state);
            }
        }
        let end = self.find_unknown_start(plan, &states);
        let mut page = Page {
            entries: Vec::new(),
            common_prefixes: Vec::new(),
            is_truncated: false,
        };
        let (mut free_count, mut has_more) = (usize::from(self.range.max_count), false);
        for (key, state) in states {
            if has_more || end.as_deref().is_some_and(|end| key.as_bytes() >= end) {
                break;
            }
            match self.range.find_common_prefix(&key) {
                Some(name) if page.common_prefixes.last().is_some_and(|last| last == name) => {}
                Some(_) if free_count == 0 => has_more = true,
                Some(name) => {
                    page.common_prefixes.push(name.to_owned());
                    free_count -= 1;
                }
                None => {
                    let row_count = state.rows.len().min(free_count);
                    has_more = state.rows.len() > row_count || state.is_truncated;
                    let rows = state.rows.into_iter().take(row_count);
                    page.entries.extend(rows.map(|row| (key.clone(), row)));
                    free_count -= row_count;
                }
            }
        }
        // As in S3, a page that may hold nothing is not truncated.
        page.is_truncated = self.range.max_count > 0 && (has_more || end.is_some());
        MergedPage {
            is_complete: !page.is_truncated || (has_more && free_count == 0),
            page,
        }
    }

    /// Returns the bound from which the bucket may have entries or common prefixes that no key in
    /// `states` stands for.
    fn find_unknown_start(
        &self,
        plan: &PagePlan,
        states: &BTreeMap<String, KeyState>,
    ) -> Option<Vec<u8>> {
        // Other keys may remain under a common prefix whose proposed keys are gone.
        let is_confirmed = |common_prefix: &str| {
            let bounds = (Bound::Included(common_prefix), Bound::Unbounded);
            let next_state = states.range::<str, _>(bounds).next();
            next_state.is_some_and(|(key, _)| key.starts_with(common_prefix))
        };
        let mut common_prefixes = plan.sampled_prefixes.iter();
        if let Some(common_prefix) = common_prefixes.find(|name| !is_confirmed(name)) {
            return Some(common_prefix.as_bytes().into());
        }
        let last_key = plan.keys.last().filter(|_| !plan.is_exhaustive)?;
        Some(self.build_next_start(last_key))
    }
}

#[cfg(test)]
mod tests;
