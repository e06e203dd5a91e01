//! Sealed manifests and documents.

use crate::fixture::{SEGMENT, build_record};
use coravel_fuzzing::{generate_mutants, generate_values};
use coravel_segment::*;
use coravel_types::*;

const CONTEXT: ManifestContext<'_> = ManifestContext {
    hospital: HospitalId(1),
    bucket: "scans",
    key: "a/1.dcm",
    part: None,
};

fn build_attributes() -> ObjectAttributes {
    ObjectAttributes {
        metadata: ObjectMetadata::default(),
        etag: ETag {
            md5: [0xab; 16],
            part_count: Some(8),
        },
        checksum: Some(Checksum {
            algorithm: ChecksumAlgorithm::Crc32,
            is_composite: true,
            value: vec![1; 4],
        }),
        part_sizes: [&[8 << 20; 7][..], &[1_279_744]].concat(),
    }
}

fn build_manifest(keyring: &Keyring, attributes: &ObjectAttributes) -> Manifest {
    let segments = (0..3).map(|counter| ManifestSegment {
        descriptor: SegmentDescriptor {
            id: SegmentId { counter, ..SEGMENT },
            geometry: Geometry::from_sizes(4096, 100, 0).unwrap(),
            digest_root: Digest([2; 32]),
        },
        data_size: 100,
    });
    seal_manifest(
        keyring,
        CONTEXT,
        VersionId([4; 16]),
        1234,
        attributes,
        segments.collect(),
    )
}

#[test]
fn manifest_opens_and_is_compact() {
    let keyring = Keyring::generate();
    let manifest = build_manifest(&keyring, &build_attributes());
    assert_eq!(manifest.summary.size, 300);
    assert_eq!(manifest.summary.sealed_attributes.len(), 72);
    assert_eq!(
        open_manifest(&keyring, CONTEXT, &manifest),
        Ok(build_attributes())
    );
    assert_eq!(
        open_summary(&keyring, CONTEXT, &manifest.summary),
        Ok(build_attributes())
    );
    assert_eq!(build_attributes().etag.to_string(), "ab".repeat(16) + "-8");
}

#[test]
fn manifest_does_not_open_under_another_name() {
    let keyring = Keyring::generate();
    let manifest = build_manifest(&keyring, &build_attributes());
    for context in [
        ManifestContext {
            hospital: HospitalId(2),
            ..CONTEXT
        },
        ManifestContext {
            bucket: "other",
            ..CONTEXT
        },
        ManifestContext {
            key: "a/2.dcm",
            ..CONTEXT
        },
        ManifestContext {
            bucket: "scansa",
            key: "/1.dcm",
            ..CONTEXT
        },
        ManifestContext {
            part: Some((UploadId([0; 16]), 1)),
            ..CONTEXT
        },
    ] {
        assert_eq!(
            open_manifest(&keyring, context, &manifest),
            Err(SealError::Authentication),
            "{context:?}"
        );
    }
}

#[test]
fn every_modified_manifest_field_is_detected() {
    let keyring = Keyring::generate();
    let check_modification = |expected: SealError, modify_manifest: fn(&mut Manifest)| {
        let mut manifest = build_manifest(&keyring, &build_attributes());
        modify_manifest(&mut manifest);
        assert_eq!(
            open_manifest(&keyring, CONTEXT, &manifest),
            Err(expected),
            "{manifest:?}"
        );
    };
    check_modification(SealError::Authentication, |manifest| {
        manifest.summary.version.0[0] ^= 1
    });
    check_modification(SealError::Authentication, |manifest| {
        manifest.summary.size += 1
    });
    check_modification(SealError::Authentication, |manifest| {
        manifest.summary.modified_unix_ms += 1
    });
    check_modification(SealError::SegmentList, |manifest| {
        manifest.segments.swap(0, 1)
    });
    check_modification(SealError::SegmentList, |manifest| {
        manifest.segments.truncate(2)
    });
    check_modification(SealError::SegmentList, |manifest| {
        manifest.segments[1].data_size -= 1
    });
    check_modification(SealError::SegmentList, |manifest| {
        manifest.segments[2].descriptor.id.counter += 1
    });
    check_modification(SealError::SegmentList, |manifest| {
        manifest.segments[0].descriptor.digest_root.0[0] ^= 1
    });
}

#[test]
fn excess_part_count_is_refused() {
    let keyring = Keyring::generate();
    for (count, is_valid) in [(MAX_PART_COUNT, true), (MAX_PART_COUNT + 1, false)] {
        let attributes = ObjectAttributes {
            part_sizes: vec![1; count],
            ..ObjectAttributes::default()
        };
        assert_eq!(
            open_manifest(&keyring, CONTEXT, &build_manifest(&keyring, &attributes)).is_ok(),
            is_valid
        );
    }
}

#[test]
fn document_opens_only_with_its_label_context_and_key() {
    let old_keyring = Keyring::generate();
    let mut keyring = old_keyring.clone();
    let old_sealed = seal_document(&keyring, "tags", &"scans", b"old");
    let key_id = keyring.add_key();
    keyring.activate_key(key_id).unwrap();
    let sealed = seal_document(&keyring, "tags", &"scans", b"new");
    assert_ne!(sealed, seal_document(&keyring, "tags", &"scans", b"new"));
    assert_eq!(
        open_document(&keyring, "tags", &"scans", &old_sealed).unwrap(),
        b"old"
    );
    assert_eq!(
        open_document(&keyring, "tags", &"scans", &sealed).unwrap(),
        b"new"
    );
    assert_eq!(
        open_document(&old_keyring, "tags", &"scans", &sealed),
        Err(SealError::UnknownKey(key_id))
    );
    for (keyring, label, context) in [
        (&keyring, "cors", "scans"),
        (&keyring, "tags", "other"),
        (&Keyring::generate(), "tags", "scans"),
    ] {
        assert_eq!(
            open_document(keyring, label, &context, &old_sealed),
            Err(SealError::Authentication)
        );
    }
}

#[test]
fn every_truncation_and_bit_flip_of_a_document_is_refused() {
    let keyring = Keyring::generate();
    let sealed = seal_document(&keyring, "tags", &(), b"content");
    for index in 0..sealed.len() {
        assert!(
            open_document(&keyring, "tags", &(), &sealed[..index]).is_err(),
            "size={index}"
        );
        for bit in 0..8 {
            let mut modified = sealed.to_vec();
            modified[index] ^= 1 << bit;
            assert!(
                open_document(&keyring, "tags", &(), &modified).is_err(),
                "index={index} bit={bit}"
            );
        }
    }
}

#[test]
fn fuzzed_manifest_does_not_open() {
    let keyring = Keyring::generate();
    let manifest = build_manifest(&keyring, &build_attributes());
    for mutant in generate_values(&manifest).filter(|mutant| *mutant != manifest) {
        let result = open_manifest(&keyring, CONTEXT, &mutant);
        assert!(result.is_err(), "mutant={mutant:?}");
    }
}

#[test]
fn fuzzed_record_is_refused_or_encodes_to_itself() {
    let record = RecoveryRecord {
        attributes: build_attributes(),
        ..build_record(100)
    };
    for mutant in generate_mutants(&record.to_bytes()) {
        if let Ok(record) = RecoveryRecord::from_bytes(&mutant) {
            assert!(record.attributes.part_sizes.len() <= MAX_PART_COUNT);
            assert_eq!(
                RecoveryRecord::from_bytes(&record.to_bytes()).unwrap(),
                record
            );
        }
    }
}
