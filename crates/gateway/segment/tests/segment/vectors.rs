//! Known answers for format version 1, computed by a separate Python implementation of
//! `docs/reference/format.md`. A change that fails here makes stored data unreadable.

use crate::fixture::*;
use coravel_segment::*;
use coravel_types::*;

const KEYRING_TEXT: &str = r#"
format_version = 1

[[keys]]
id = 1
created_unix_ms = 0
secret = "1111111111111111111111111111111111111111111111111111111111111111"
checksum = "bec7f7c0"
"#;
const KEY_STRIPE_TAG: &str = "2bac91fd8b45c05011b2fe61a5b2dee9";
const DIGEST_ROOT: &str = "1249c01de69dfe6fd2e90822d4acc7699896f0ba4b936f10ed56aed6df738d9a";
const SEALED_ATTRIBUTES: &str = "\
    01014b828a8adb870358287ea0e2ac327715eee50e3b315c08ad28b81c055a0369e2f7119301d356\
    bef8b6755f56909c09d2976976fe988717b9eaf252112b6f58fade595bb379fcccb2f255ec9a";
const SEALED_DOCUMENT: &str =
    "010109090909090909090909090909090909d932b42cd462540f9c2e22f4ddbcc57b5423bbf5661f91";

fn load_keyring() -> Keyring {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, KEYRING_TEXT).unwrap();
    Keyring::load(file.path()).unwrap()
}

#[test]
fn segment_and_manifest_match_the_known_answers() {
    let keyring = load_keyring();
    let data: Vec<u8> = (0..5000).map(|index| (index % 251) as u8).collect();
    let record = build_record(data.len());
    let geometry =
        Geometry::from_sizes(STRIPE_DATA_SIZE, data.len(), record.compute_max_size()).unwrap();
    let key_stripe = [&data[..2032], &hex::decode(KEY_STRIPE_TAG).unwrap()].concat();
    let mut blocks = Slot::ALL.map(|slot| vec![0; geometry.get_block_size(slot, 0)]);
    coravel_mojette::encode_grid(&key_stripe, blocks.each_mut().map(Vec::as_mut_slice));
    let key_blocks = Slot::ALL.map(|slot| (slot, &blocks[slot.to_index()][..]));
    let decoder = SegmentDecoder::new(&keyring, SEGMENT, geometry, &key_blocks).unwrap();
    let segment =
        EncodedSegment::from_encoder(SegmentEncoder::from_decoder(&decoder), &data, &record, 0);
    let digest_root = segment.digests.compute_root();
    assert_eq!(digest_root.to_string(), DIGEST_ROOT);

    let context = ManifestContext {
        hospital: SEGMENT.hospital,
        bucket: "scans",
        key: "1.dcm",
        part: None,
    };
    let descriptor = SegmentDescriptor {
        id: SEGMENT,
        geometry,
        digest_root,
    };
    let segments = vec![ManifestSegment {
        descriptor,
        data_size: record.data_size,
    }];
    let manifest = seal_manifest(
        &keyring,
        context,
        record.version,
        1234,
        &record.attributes,
        segments,
    );
    assert_eq!(
        hex::encode(manifest.summary.sealed_attributes),
        SEALED_ATTRIBUTES
    );
}

#[test]
fn known_document_opens() {
    let sealed = hex::decode(SEALED_DOCUMENT).unwrap();
    assert_eq!(
        open_document(&load_keyring(), "tags", &"scans", &sealed).unwrap(),
        b"content"
    );
}
