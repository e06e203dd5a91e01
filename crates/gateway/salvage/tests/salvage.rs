//! Salvages objects from data directories that the projection store has written.

use coravel_runtime::Buffer;
use coravel_salvage::{REPORT_FILE_NAME, SalvageError, SalvageSummary, salvage_objects};
use coravel_segment::{Keyring, RecoveryRecord, SegmentEncoder, SegmentRole};
use coravel_store::testing::StoredProjection;
use coravel_store::{OfflineLocation, OfflineProjection, ProjectionStore, StoreConfig};
use coravel_types::*;
use serde_json::Value;
use std::fs;
use std::path::PathBuf;
use tempfile::TempDir;

const STRIPE_SIZE: usize = 4096;
const SEGMENT_SIZE: usize = 3 * STRIPE_SIZE;

/// A line of the report, with the restored file's content.
type ReportLine = (Value, Option<Vec<u8>>);

struct Fixture {
    directory: TempDir,
    keyring: Keyring,
    hospital: HospitalId,
    stores: Vec<ProjectionStore>,
    segment_count: u32,
    /// Also the start index of each write, up to `max_start_index`.
    version_count: u8,
    max_start_index: u8,
    clock_offset_ms: u64,
}

fn generate_content(size: usize, seed: u8) -> Vec<u8> {
    let mut content = vec![0; size];
    blake3::Hasher::new()
        .update(&[seed])
        .finalize_xof()
        .fill(&mut content);
    content
}

fn encode_segment(
    keyring: &Keyring,
    segment: SegmentId,
    geometry: Geometry,
    data: &[u8],
    record: &[u8],
) -> ([Vec<u8>; SLOT_COUNT], ProjectionDigests) {
    let mut encoder = SegmentEncoder::new(keyring, segment, geometry);
    let mut projections = Slot::ALL.map(|_| Vec::new());
    for index in 0..geometry.get_stripe_count() {
        let mut blocks = Slot::ALL.map(|slot| vec![0; geometry.get_block_size(slot, index)]);
        let outputs = blocks.each_mut().map(Vec::as_mut_slice);
        if index == 0 {
            encoder.encode_key_stripe(outputs);
        } else if index == geometry.get_record_stripe() {
            encoder.encode_stripe(record, outputs).unwrap();
        } else {
            let plaintext = data.chunks(STRIPE_SIZE).nth(index - 1).unwrap_or_default();
            encoder.encode_stripe(plaintext, outputs).unwrap();
        }
        projections
            .iter_mut()
            .zip(blocks)
            .for_each(|(projection, block)| projection.extend(block));
    }
    (projections, encoder.finish())
}

async fn store_projection(
    store: &ProjectionStore,
    header: ProjectionHeader,
    projection: &[u8],
    digests: ProjectionDigests,
) {
    let mut writer = store.create_projection(header).await.unwrap();
    writer
        .append_blocks(Buffer::copy_from_bytes(projection))
        .await
        .unwrap();
    writer.commit_if_absent(digests).await.unwrap();
}

impl Fixture {
    async fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let mut stores = Vec::new();
        for slot in 0..6 {
            let node = NodeId {
                operator: OperatorId(slot),
                index: 0,
            };
            let path = directory.path().join(slot.to_string());
            let config = StoreConfig::new(path, ClusterId([0; 16]), node);
            stores.push(ProjectionStore::open(&config).await.unwrap());
        }
        Self {
            directory,
            keyring: Keyring::generate(),
            hospital: HospitalId(1),
            stores,
            segment_count: 0,
            version_count: 0,
            max_start_index: u8::MAX,
            clock_offset_ms: 0,
        }
    }

    /// The clock runs backwards, so only the start index can order the versions.
    async fn write_version(
        &mut self,
        key: &str,
        role: SegmentRole,
        size: usize,
        content: &[u8],
    ) -> (VersionId, Vec<SegmentId>) {
        self.version_count += 1;
        let version = VersionId([self.version_count.reverse_bits(); 16]);
        let segment_count = content.len().div_ceil(SEGMENT_SIZE).max(1);
        let mut segments = Vec::new();
        for index in 0..segment_count {
            let data = content.chunks(SEGMENT_SIZE).nth(index).unwrap_or_default();
            let record = RecoveryRecord {
                bucket: "scans".into(),
                key: key.into(),
                version,
                role: role.clone(),
                size: size as u64,
                segment_index: index as u32,
                segment_count: segment_count as u32,
                data_offset: (index * SEGMENT_SIZE) as u64,
                data_size: data.len() as u32,
                modified_unix_ms: self.clock_offset_ms + 1000 - u64::from(self.version_count),
                start_incarnation: CatalogIncarnation(1),
                start_index: CommitIndex(self.version_count.min(self.max_start_index).into()),
                attributes: Default::default(),
            };
            segments.push(self.write_segment(data, &record.to_bytes()).await);
        }
        (version, segments)
    }

    async fn write_object(&mut self, key: &str, content: &[u8]) -> Vec<SegmentId> {
        self.write_version(key, SegmentRole::Object, content.len(), content)
            .await
            .1
    }

    async fn write_segment(&mut self, data: &[u8], record: &[u8]) -> SegmentId {
        self.segment_count += 1;
        let segment = SegmentId {
            counter: self.segment_count,
            hospital: self.hospital,
            ..SegmentId::from_bytes([0; _])
        };
        let geometry = Geometry::from_sizes(STRIPE_SIZE, data.len(), record.len()).unwrap();
        let (projections, digests) = encode_segment(&self.keyring, segment, geometry, data, record);
        for ((slot, store), projection) in Slot::ALL.into_iter().zip(&self.stores).zip(projections)
        {
            let header = ProjectionHeader {
                segment,
                slot,
                geometry,
            };
            store_projection(store, header, &projection, digests).await;
        }
        segment
    }

    fn get_path(&self, name: impl ToString) -> PathBuf {
        self.directory.path().join(name.to_string())
    }

    fn salvage_slots(&self, slots: &[u8]) -> (SalvageSummary, Vec<ReportLine>) {
        let output = TempDir::new().unwrap();
        let inputs: Vec<_> = slots.iter().map(|slot| self.get_path(slot)).collect();
        let summary = salvage_objects(&self.keyring, &inputs, output.path()).unwrap();
        let report = fs::read_to_string(output.path().join(REPORT_FILE_NAME)).unwrap();
        let read_line = |line| {
            let line: Value = serde_json::from_str(line).unwrap();
            let content = line["path"]
                .as_str()
                .map(|path| fs::read(output.path().join(path)).unwrap());
            (line, content)
        };
        (summary, report.lines().map(read_line).collect())
    }
}

#[tokio::test]
async fn every_four_operators_restore_every_size_and_three_restore_nothing() {
    let mut fixture = Fixture::new().await;
    let sizes = [
        0,
        1,
        STRIPE_SIZE,
        STRIPE_SIZE + 1,
        SEGMENT_SIZE,
        2 * SEGMENT_SIZE + 5,
    ];
    for (index, size) in sizes.into_iter().enumerate() {
        fixture
            .write_object(&format!("study/{index}"), &generate_content(size, 1))
            .await;
    }
    for mask in (0..64_u8).filter(|mask| mask.count_ones() == 4) {
        let slots: Vec<_> = (0..6).filter(|slot| mask >> slot & 1 == 1).collect();
        let (_, lines) = fixture.salvage_slots(&slots);
        assert_eq!(lines[5].0["path"], "objects/scans/study/5");
        let contents: Vec<_> = lines.into_iter().map(|(_, content)| content).collect();
        assert_eq!(
            contents,
            sizes.map(|size| Some(generate_content(size, 1))),
            "slots={slots:?}"
        );
    }
    let (summary, _) = fixture.salvage_slots(&[0, 1, 2, 2]);
    assert_eq!(
        (summary.restored_count, summary.insufficient_segment_count),
        (0, 8)
    );
    fixture.keyring = Keyring::generate();
    let (summary, _) = fixture.salvage_slots(&[0, 1, 2, 3]);
    assert_eq!(
        (
            summary.restored_count,
            summary.unauthenticated_segment_count
        ),
        (0, 8)
    );
}

#[tokio::test]
async fn every_complete_version_is_a_candidate_and_a_damaged_one_is_reported() {
    let mut fixture = Fixture::new().await;
    let contents = [1, 2, 3].map(|seed| generate_content(2 * SEGMENT_SIZE, seed));
    fixture.write_object("key", &contents[0]).await;
    fixture.write_object("key", &contents[1]).await;
    let newest = fixture.write_object("key", &contents[2]).await;
    StoredProjection::new(&fixture.get_path(0), newest[0])
        .flip_bit()
        .unwrap();

    let (summary, lines) = fixture.salvage_slots(&[0, 1, 2, 3]);
    assert_eq!((summary.restored_count, summary.incomplete_count), (0, 1));
    assert!(
        lines[0].0["reason"]
            .as_str()
            .unwrap()
            .contains("projections of 3 slots")
    );
    assert_eq!(lines[1].1.as_ref(), Some(&contents[1]));
    assert_eq!(lines[2].1.as_ref(), Some(&contents[0]));
    assert_eq!(
        fixture.salvage_slots(&[0, 1, 2, 3, 4]).1[0].1.as_ref(),
        Some(&contents[2])
    );
}

#[tokio::test]
async fn unnamed_newer_version_is_an_error_and_another_hospitals_segment_is_not() {
    let mut fixture = Fixture::new().await;
    let old_keyring = fixture.keyring.clone();
    fixture.write_object("key", b"old").await;
    let id = fixture.keyring.add_key();
    fixture.keyring.activate_key(id).unwrap();
    let newest = fixture.write_object("key", b"new").await;
    StoredProjection::new(&fixture.get_path(0), newest[0])
        .remove()
        .unwrap();
    let keyring = std::mem::replace(&mut fixture.keyring, Keyring::generate());
    fixture.hospital = HospitalId(2);
    fixture.write_object("key", b"foreign").await;

    for (keyring, slots, expected) in [
        (&keyring, [1, 2, 3, 4], b"new"),
        (&keyring, [0, 1, 2, 3], b"old"),
        (&old_keyring, [1, 2, 3, 4], b"old"),
    ] {
        fixture.keyring = keyring.clone();
        let (summary, lines) = fixture.salvage_slots(&slots);
        assert_eq!(lines[0].1.as_deref(), Some(&expected[..]));
        assert_eq!(summary.foreign_segment_count, 1);
        assert!(summary.check_completeness().is_err());
        let unnamed_count =
            summary.insufficient_segment_count + summary.unauthenticated_segment_count;
        assert_eq!(unnamed_count == 0, expected == b"new");
    }
}

#[tokio::test]
async fn multipart_object_has_exactly_the_completed_parts() {
    let (mut fixture, upload) = (Fixture::new().await, UploadId([7; 16]));
    let (mut versions, mut contents) = (Vec::new(), Vec::new());
    for (seed, part_number) in (0..).zip([5, 1, 1, 3]) {
        let (content, role) = (
            generate_content(SEGMENT_SIZE + 9, seed),
            SegmentRole::Part {
                upload,
                part_number,
            },
        );
        versions.push(
            fixture
                .write_version("key", role, content.len(), &content)
                .await
                .0,
        );
        contents.push(content);
    }
    let (summary, _) = fixture.salvage_slots(&[2, 3, 4, 5]);
    assert_eq!((summary.restored_count, summary.incomplete_count), (0, 1));

    let expected = [&contents[1][..], &contents[0]].concat();
    let role = SegmentRole::Completion {
        upload,
        parts: vec![(1, versions[1]), (5, versions[0])],
    };
    fixture
        .write_version("key", role, expected.len(), &[])
        .await;
    let (summary, lines) = fixture.salvage_slots(&[2, 3, 4, 5]);
    assert_eq!(
        (summary.incomplete_count, lines[0].1.as_ref()),
        (0, Some(&expected))
    );
}

#[tokio::test]
async fn keys_that_are_not_paths_are_renamed_inside_the_output_directory() {
    let mut fixture = Fixture::new().await;
    let long_key = "x".repeat(300);
    let keys = [
        "../../../escape",
        "/absolute",
        "a//b",
        "line\nbreak",
        "nul\0",
        "series",
        "trailing/",
        &long_key,
        "series/1",
    ];
    for key in keys {
        fixture.write_object(key, key.as_bytes()).await;
    }
    let (_, lines) = fixture.salvage_slots(&[0, 1, 4, 5]);
    assert_eq!(lines.len(), keys.len());
    for (line, content) in lines {
        let (key, path) = (
            line["key"].as_str().unwrap(),
            line["path"].as_str().unwrap(),
        );
        assert_eq!(content.as_deref(), Some(key.as_bytes()));
        assert_eq!(
            path.starts_with("renamed/"),
            key != "series/1",
            "key={key:?}"
        );
    }
    let result = salvage_objects(
        &fixture.keyring,
        &[fixture.get_path(0)],
        &fixture.get_path(1),
    );
    assert!(matches!(result, Err(SalvageError::OutputNotEmpty(_))));
}

#[tokio::test]
async fn version_whose_commit_may_have_been_refused_is_not_reported_as_restored() {
    let mut fixture = Fixture::new().await;
    fixture.write_object("other", b"only").await;
    assert!(
        fixture
            .salvage_slots(&[0, 1, 2, 3])
            .0
            .check_completeness()
            .is_ok()
    );
    fixture.write_object("key", b"committed").await;
    fixture.write_object("key", b"refused").await;
    let (summary, lines) = fixture.salvage_slots(&[0, 1, 2, 3]);
    let expected = [
        ("ambiguous", "candidates/1/objects/scans/key", "refused"),
        ("ambiguous", "candidates/2/objects/scans/key", "committed"),
        ("restored", "objects/scans/other", "only"),
    ];
    assert_eq!(lines.len(), expected.len());
    for ((line, content), (status, path, body)) in lines.into_iter().zip(expected) {
        assert_eq!(
            (&line["status"], &line["path"]),
            (&status.into(), &path.into())
        );
        assert_eq!(content, Some(body.into()));
    }
    let error = summary.check_completeness().unwrap_err();
    assert!(
        error.to_string().contains("1 keys are ambiguous"),
        "{error}"
    );
}

#[tokio::test]
async fn corrupt_block_in_an_extent_costs_one_record_and_no_index_is_needed() {
    let mut fixture = Fixture::new().await;
    let content = generate_content(SEGMENT_SIZE, 1);
    let lost = fixture.write_object("a", &content).await;
    for key in ["b", "c"] {
        fixture.write_object(key, &content).await;
    }
    let projection = StoredProjection::new(&fixture.get_path(0), lost[0]);
    let path = projection.find_file().unwrap();
    assert!(!path.with_file_name("index").exists());
    let mut bytes = fs::read(&path).unwrap();
    bytes[..4096].fill(0xff);
    fs::write(&path, bytes).unwrap();

    let (summary, lines) = fixture.salvage_slots(&[0, 1, 2, 3]);
    assert_eq!(summary.insufficient_segment_count, 1);
    let contents: Vec<_> = lines.into_iter().map(|line| line.1).collect();
    assert_eq!(contents, [Some(content.clone()), Some(content)]);
}

#[tokio::test]
async fn versions_with_equal_positions_share_a_rank() {
    let mut fixture = Fixture::new().await;
    fixture.max_start_index = 2;
    for content in [b"a", b"b", b"c"] {
        fixture.write_object("key", content).await;
    }
    let (_, lines) = fixture.salvage_slots(&[0, 1, 2, 3]);
    assert_eq!(lines.len(), 3);
    for (line, content) in lines {
        let (rank, prefix) = match &content.unwrap()[..] {
            b"a" => (2, "candidates/2/objects/"),
            _ => (1, "candidates/1/renamed/"),
        };
        assert_eq!(line["rank"], rank, "{line}");
        assert!(line["path"].as_str().unwrap().starts_with(prefix), "{line}");
    }
}

#[tokio::test]
async fn version_from_after_a_rollback_shares_its_rank_with_the_lost_ones() {
    let mut fixture = Fixture::new().await;
    for content in ["first", "kept", "lost", "lost too"] {
        fixture.clock_offset_ms += 5000;
        fixture.write_object("key", content.as_bytes()).await;
        fixture.write_object("other", b"").await;
    }
    (fixture.max_start_index, fixture.clock_offset_ms) = (4, 25_000);
    fixture.write_object("key", b"current").await;
    let (_, mut lines) = fixture.salvage_slots(&[0, 1, 2, 3]);
    lines.retain(|(line, _)| line["key"] == "key");
    assert_eq!(lines.len(), 5);
    for (line, content) in lines {
        let prefix = match &content.unwrap()[..] {
            b"first" => "candidates/3/objects/",
            b"kept" => "candidates/2/objects/",
            _ => "candidates/1/renamed/",
        };
        assert!(line["path"].as_str().unwrap().starts_with(prefix), "{line}");
    }
}

/// Creates input `input_index` with a projection of `header` that has valid checksums and false data.
async fn forge_projection(fixture: &Fixture, input_index: u8, header: ProjectionHeader) {
    let node = NodeId {
        operator: OperatorId(0),
        index: input_index.into(),
    };
    let config = StoreConfig::new(fixture.get_path(input_index), ClusterId([0; 16]), node);
    let store = ProjectionStore::open(&config).await.unwrap();
    let keyring = Keyring::generate();
    let (projections, digests) = encode_segment(
        &keyring,
        header.segment,
        header.geometry,
        &[0; SEGMENT_SIZE],
        b"",
    );
    store_projection(
        &store,
        header,
        &projections[header.slot.to_index()],
        digests,
    )
    .await;
}

#[tokio::test]
async fn false_slots_and_geometries_do_not_hide_four_intact_projections() {
    for has_false_geometry in [false, true] {
        let mut fixture = Fixture::new().await;
        let content = generate_content(SEGMENT_SIZE, 1);
        let segment = fixture.write_object("key", &content).await[0];
        let path = StoredProjection::new(&fixture.get_path(0), segment).find_file();
        let locations = OfflineLocation::find_in_file(&path.unwrap()).unwrap();
        let mut header = OfflineProjection::open(&locations[0]).unwrap().get_header();
        if has_false_geometry {
            header.geometry = Geometry::from_sizes(STRIPE_SIZE, STRIPE_SIZE, 1).unwrap();
        }
        for (input_index, slot) in (10..).zip(Slot::ALL) {
            forge_projection(&fixture, input_index, ProjectionHeader { slot, ..header }).await;
        }
        let (summary, lines) = fixture.salvage_slots(&[10, 11, 12, 13, 14, 15, 2, 3, 4, 5]);
        summary.check_completeness().unwrap();
        assert_eq!(lines[0].1, Some(content));
    }
}
