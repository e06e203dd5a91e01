//! Compares pages from an outdated index with those of a sorted model.

use super::*;
use crate::index::{IndexState, Indexes};
use coravel_protocol::names::KeyKind;
use coravel_protocol::query::UploadEntry;
use coravel_types::{NameKeyId, UploadId};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;

const ID: NameKeyId = NameKeyId([1; 16]);

/// The number of uploads of each key. Their IDs count from 0.
type Model = BTreeMap<String, u8>;
/// An entry, or without an upload a common prefix.
type Item = (String, Option<u8>);

fn draw_text(random: &mut StdRng, max_size: usize) -> String {
    let size = random.random_range(0..=max_size);
    let characters = ['\0', '/', 'a', '\u{10ffff}'];
    String::from_iter((0..size).map(|_| characters[random.random_range(0..4)]))
}

fn list_uploads(model: &Model, request: &PageRequest, key: &str) -> impl Iterator<Item = u8> {
    let is_start = request.range.start_after.as_deref() == Some(key);
    let first_upload = match request.kind {
        ListingKind::Uploads(Some(upload)) if is_start => upload.0[0] + 1,
        _ if is_start => u8::MAX,
        _ => 0,
    };
    first_upload..model.get(key).copied().unwrap_or(0)
}

fn list_expected_items(model: &Model, request: &PageRequest) -> Vec<Item> {
    let (range, mut items) = (&request.range, Vec::new());
    let start = range.start_after.as_deref();
    for key in model.keys().filter(|key| key.starts_with(&range.prefix)) {
        match range.find_common_prefix(key) {
            Some(name) if Some(name) > start => items.push((name.into(), None)),
            None if Some(&**key) >= start => {
                items.extend(list_uploads(model, request, key).map(|id| (key.clone(), Some(id))));
            }
            _ => {}
        }
    }
    items.dedup();
    items
}

/// Returns what the catalog would, and reduces `row_budget` by the rows.
fn read_state(model: &Model, request: &PageRequest, key: &str, row_budget: &mut usize) -> KeyState {
    let uploads = Vec::from_iter(list_uploads(model, request, key));
    let rows = Vec::from_iter(uploads.iter().take(*row_budget).map(|&id| {
        KeyRow::Upload(UploadEntry {
            key: String::new(),
            upload: UploadId([id; 16]),
            created_unix_ms: 0,
            sealed_attributes: Default::default(),
        })
    }));
    *row_budget -= rows.len();
    KeyState {
        key: key.into(),
        kinds: Vec::from_iter(model.get(key).map(|_| KeyKind::Upload)),
        is_truncated: rows.len() < uploads.len(),
        rows,
    }
}

fn list_items(page: &Page) -> Vec<Item> {
    let entries = page.entries.iter().map(|(key, row)| match row {
        KeyRow::Upload(entry) => (key.clone(), Some(entry.upload.0[0])),
        row => panic!("unexpected row {row:?}"),
    });
    let common_prefixes = page.common_prefixes.iter().map(|name| (name.clone(), None));
    Vec::from_iter(BTreeSet::from_iter(entries.chain(common_prefixes)))
}

fn build_index(model: &Model) -> (Indexes, IndexReader) {
    let indexes = Indexes::open(redb::backends::InMemoryBackend::new()).unwrap();
    let state = IndexState::create_complete(0);
    let rows = model.keys().map(|key| (&**key, KeyKind::Upload, true));
    assert!(indexes.update_index(ID, None, &state, rows).unwrap());
    let reader = indexes.open_reader(ID).unwrap().unwrap();
    (indexes, reader)
}

/// `changed_keys` are the feed's keys since the state of `reader`.
fn read_page(
    model: &Model,
    changed_keys: &BTreeSet<String>,
    reader: &IndexReader,
    request: &PageRequest,
    read_count: u32,
) -> MergedPage {
    let plan = request.plan_page(reader, read_count).unwrap();
    let selection = request.build_selection(&plan, str::to_owned);
    assert!(selection.keys.len() <= MAX_READ_KEY_COUNT.into());
    let mut row_budget = usize::from(selection.max_row_count);
    let selected = selection.keys.iter().map(|(key, needs_rows)| {
        let mut no_rows = 0;
        let budget = if *needs_rows {
            &mut row_budget
        } else {
            &mut no_rows
        };
        read_state(model, request, key, budget)
    });
    let changed = changed_keys
        .iter()
        .map(|key| read_state(model, request, key, &mut 2));
    let batch = KeyBatch {
        cursor: reader.state.cursor,
        has_more_changes: false,
        changed: changed.collect(),
        selected: selected.collect(),
    };
    request.merge_page(&plan, batch)
}

#[test]
fn repeated_read_gives_an_item_while_the_first_keys_are_deleted() {
    const KEY_COUNT: usize = 20_000;
    const MAX_READ_COUNT: u32 = 6;
    // A prefix of 1,500 keys ends within a read's deletions, and one of 20 lies among them.
    for (prefix_key_count, deletion_count) in [(KEY_COUNT, 1), (1500, 2000), (20, 50), (1, 1000)] {
        for (delimiter, max_count) in [(Some("/"), 1000), (Some("/"), 1), (None, 1)] {
            let build_key = |index| format!("{:05}/{index:05}", index / prefix_key_count);
            let mut model = Model::from_iter((0..KEY_COUNT).map(|index| (build_key(index), 1)));
            let request = PageRequest {
                kind: ListingKind::Uploads(None),
                range: ListRange {
                    prefix: String::new(),
                    delimiter: delimiter.map(Into::into),
                    start_after: None,
                    max_count,
                },
            };
            let has_item = (0..MAX_READ_COUNT).any(|read_count| {
                let (_indexes, reader) = build_index(&model);
                let deleted_keys = (0..deletion_count).map(|_| model.pop_first().unwrap().0);
                let deleted_keys = BTreeSet::from_iter(deleted_keys);
                let merged = read_page(&model, &deleted_keys, &reader, &request, read_count);
                let items = list_items(&merged.page);
                assert!(list_expected_items(&model, &request).starts_with(&items));
                !items.is_empty()
            });
            assert!(has_item, "{deletion_count} deletions, {:?}", request.range);
        }
    }
}

#[test]
fn page_is_a_prefix_of_the_model_and_complete_with_a_current_index() {
    let (mut complete_count, mut incomplete_count) = (0, 0);
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut model = Model::new();
        for _ in 0..40 {
            model.insert(draw_text(random, 3) + "a", random.random_range(1..4));
        }
        let (_indexes, reader) = build_index(&model);

        let (change_count, mut changed_keys) = (seed % 3 * 20, BTreeSet::new());
        for _ in 0..change_count {
            let key = draw_text(random, 3) + "a";
            if random.random_bool(0.4) {
                model.insert(key.clone(), random.random_range(1..4));
            } else if model.remove(&key).is_some() && random.random_bool(0.3) {
                // The catalog has aborted the uploads, which the feed omits.
                continue;
            }
            changed_keys.insert(key);
        }
        for _ in 0..50 {
            let start_after = random.random_bool(0.6).then(|| draw_text(random, 2) + "a");
            let after_upload = random.random_bool(0.5).then_some(UploadId([0; 16]));
            let request = PageRequest {
                kind: ListingKind::Uploads(after_upload),
                range: ListRange {
                    prefix: draw_text(random, 1),
                    delimiter: random.random_bool(0.6).then(|| draw_text(random, 2)),
                    start_after,
                    max_count: random.random_range(1..12),
                },
            };
            let read_count = random.random_range(0..3);
            let MergedPage { page, is_complete } =
                read_page(&model, &changed_keys, &reader, &request, read_count);
            let (items, expected) = (list_items(&page), list_expected_items(&model, &request));
            let context = format!("seed {seed}, {:?}", request.range);
            assert_eq!(items.len(), page.entries.len() + page.common_prefixes.len());
            assert!(expected.starts_with(&items), "{context}");
            assert!(page.is_truncated || items == expected, "{context}");
            assert!(is_complete || change_count > 0, "{context}");
            if is_complete {
                let max_count = usize::from(request.range.max_count);
                assert_eq!(items.len(), expected.len().min(max_count), "{context}");
                assert_eq!(page.is_truncated, expected.len() > max_count, "{context}");
            }
            complete_count += usize::from(is_complete);
            incomplete_count += usize::from(!is_complete);
        }
    }
    assert!(complete_count > 10_000 && incomplete_count > 100);
}
