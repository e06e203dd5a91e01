//! A small cluster with one writer, and shorthands for its commands and queries.

use crate::fixture::*;
use coravel_catalog_state::{InternalCommand, StateMachine};
use coravel_protocol::command::*;
use coravel_protocol::query::*;
use coravel_types::*;
use std::ops::Deref;
use std::path::PathBuf;

pub const CALLER: Identity = Identity::Gateway(GATEWAY);
pub const GROUP_COUNT: u16 = 6;
pub const CACHE_SIZE_BYTES: usize = 8 << 20;

pub struct Harness {
    pub catalog: Catalog,
    pub writer: Writer,
    directory: tempfile::TempDir,
}

impl Deref for Harness {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.catalog
    }
}

impl Harness {
    pub fn new() -> Self {
        Self::with_size(3, GROUP_COUNT.into())
    }

    pub fn with_level(level: FeatureLevel) -> Self {
        let harness = Self::new();
        let command = InternalCommand::RaiseFeatureLevel(level);
        harness.apply_internal(command).unwrap();
        harness
    }

    pub fn with_size(nodes_per_operator: u32, group_count: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut catalog = Catalog::open(&directory.path().join("catalog"), CACHE_SIZE_BYTES);
        catalog.create_cluster(nodes_per_operator, group_count);
        let writer = catalog.open_lease(GATEWAY);
        Self {
            catalog,
            writer,
            directory,
        }
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn reopen_database(&mut self) {
        let open_file =
            |name| StateMachine::open(&self.directory.path().join(name), CACHE_SIZE_BYTES);
        self.catalog.machine = open_file("empty").unwrap();
        self.catalog.machine = open_file("catalog").unwrap();
    }

    pub fn export_snapshot(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.machine
            .open_snapshot()
            .unwrap()
            .export_to_writer(&mut bytes)
            .unwrap();
        bytes
    }

    pub fn restore_backup(&self, backup: &[u8], incarnation: u64) {
        self.machine.import_snapshot(backup).unwrap();
        let command = InternalCommand::StartRestoredIncarnation {
            incarnation: CatalogIncarnation(incarnation),
            restored_unix_ms: self.unix_ms,
        };
        self.apply_internal(command).unwrap();
    }

    pub fn rotate_lease(&mut self) {
        self.catalog.close_lease(&self.writer);
        self.writer = self.catalog.open_lease(GATEWAY);
    }

    pub fn trim_tables(&self) {
        let through_unix_ms = self.unix_ms;
        self.apply_internal(InternalCommand::Trim { through_unix_ms })
            .unwrap();
    }

    pub fn end_grace_periods(&self, through_unix_ms: u64) {
        self.apply_internal(InternalCommand::EndGracePeriods { through_unix_ms })
            .unwrap();
    }

    pub fn get_owner(&self, group: u16, slot: usize) -> NodeId {
        self.machine.get_map().groups[usize::from(group)][slot].owner
    }

    pub fn build_object(&mut self, groups: &[u16]) -> StoredManifest {
        self.writer
            .build_manifest(&self.catalog.machine.get_map(), groups, 1000)
    }

    pub fn mutate_from(&mut self, start: CatalogPosition, operation: Operation) -> Outcome {
        let command = self.writer.build_mutation(start, operation);
        self.apply_client(CALLER, command)
    }

    pub fn mutate_now(&mut self, operation: Operation) -> Outcome {
        self.catalog.apply_operation(&mut self.writer, operation)
    }

    /// Writes an object with one segment in group 0.
    pub fn put_object(&mut self, key: &str) -> StoredManifest {
        let object = self.build_object(&[0]);
        self.mutate_now(build_put(key, &object, Precondition::None))
            .unwrap();
        object
    }

    pub fn lookup_object(&self, key: &str) -> Result<Manifest, Refusal> {
        Ok(self.run_query(CALLER, build_lookup(key))?.manifest.unwrap())
    }

    pub fn get_verdict(&self, segment: SegmentId) -> Verdict {
        let query = GetVerdicts {
            segments: vec![segment],
        };
        self.run_query(Identity::Node(build_node_id(0, 0)), query)
            .unwrap()[0]
    }

    pub fn list_changes(
        &self,
        cursors: Vec<(GroupId, IndexCursor)>,
        max_count: u32,
    ) -> GroupChanges {
        let incarnation = self.machine.get_position().incarnation;
        let query = ListGroupChanges {
            incarnation,
            cursors,
            max_count,
        };
        // No test revokes this node.
        self.run_query(Identity::Node(build_node_id(9999, 0)), query)
            .unwrap()
    }

    /// Reads the whole index of every group, `max_count` entries at a time.
    pub fn list_index(&self, max_count: u32) -> Vec<IndexEntry> {
        let mut cursors: Vec<_> = (0..GROUP_COUNT)
            .map(|group| (GroupId(group), IndexCursor::default()))
            .collect();
        let mut entries = Vec::new();
        while !cursors.is_empty() {
            let pages = self.list_changes(cursors, max_count).pages;
            let page_entries: Vec<_> = pages.iter().flat_map(|page| &page.entries).collect();
            assert!(page_entries.len() <= max_count as usize);
            entries.extend(page_entries);
            cursors = pages
                .iter()
                .filter(|page| page.is_truncated)
                .map(|page| (page.group, page.next_cursor))
                .collect();
        }
        entries
    }
}

pub fn build_lookup(key: &str) -> LookupObject {
    LookupObject {
        name: build_name(key),
        cached_version: None,
        max_segment_count: None,
        version: None,
    }
}

pub fn build_delete(key: &str, precondition: Precondition) -> Operation {
    Operation::DeleteObjects {
        bucket: BUCKET.into(),
        keys: vec![key.into()],
        precondition,
    }
}

pub fn get_first_segment(object: &StoredManifest) -> SegmentId {
    object.manifest.segments[0].descriptor.id
}

pub fn list_segments(manifest: &Manifest) -> impl Iterator<Item = SegmentId> {
    manifest
        .segments
        .iter()
        .map(|segment| segment.descriptor.id)
}

#[track_caller]
pub fn assert_invalid(outcome: Outcome, expected_text: &str) {
    assert!(
        matches!(&outcome, Err(Refusal::InvalidRequest { reason }) if reason.contains(expected_text)),
        "outcome={outcome:?}"
    );
}
