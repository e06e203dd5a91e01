//! Encoding, decoding and authentication of stripes.

use crate::fixture::*;
use coravel_segment::*;
use coravel_types::*;

const FIRST_SLOTS: [Slot; 4] = [Slot::ALL[0], Slot::ALL[1], Slot::ALL[2], Slot::ALL[3]];

/// Sizes around the tag, column, minimum-grid and stripe boundaries.
fn list_boundary_sizes() -> impl Iterator<Item = usize> {
    let boundaries = [
        1,
        240,
        256,
        2032,
        2048,
        2288,
        4080,
        4096,
        4096 + 2032,
        8192,
        5 * 4096,
    ];
    boundaries.into_iter().flat_map(|size| size - 1..=size + 1)
}

fn encode_sample(keyring: &Keyring) -> (Vec<u8>, EncodedSegment) {
    let data = generate_data(2 * STRIPE_DATA_SIZE);
    let segment = EncodedSegment::new(keyring, &data, &build_record(data.len()));
    (data, segment)
}

#[test]
fn boundary_sizes_decode_from_all_15_subsets() {
    let keyring = Keyring::generate();
    assert_eq!(list_subsets::<4>().count(), 15);
    for size in list_boundary_sizes() {
        let (data, record) = (generate_data(size), build_record(size));
        let segment = EncodedSegment::new(&keyring, &data, &record);
        for slots in list_subsets::<4>() {
            let decoder = segment.create_decoder(&keyring, slots).unwrap();
            let mut decoded = Vec::<u8>::new();
            for index in segment.geometry.get_data_stripes() {
                let mut grid = vec![0xff; 2 * STRIPE_DATA_SIZE];
                let padded_size = decoder
                    .decode_stripe(index, segment.get_blocks(index, slots), &mut grid)
                    .unwrap();
                let data_size = (size - decoded.len()).min(STRIPE_DATA_SIZE);
                assert!(
                    grid[data_size..padded_size].iter().all(|&byte| byte == 0),
                    "size={size}"
                );
                decoded.extend(&grid[..data_size]);
            }
            assert!(decoded == data, "size={size} slots={slots:?}");
            let blocks = segment.get_blocks(segment.geometry.get_record_stripe(), slots);
            assert_eq!(decoder.decode_record(&blocks).as_ref(), Ok(&record));
        }
    }
}

#[test]
fn second_encode_into_dirty_buffers_is_identical() {
    let keyring = Keyring::generate();
    for size in list_boundary_sizes() {
        let (data, record) = (generate_data(size), build_record(size));
        let segment = EncodedSegment::new(&keyring, &data, &record);
        // Overwrites this thread's grid buffer.
        encode_sample(&keyring);
        let encoder =
            SegmentEncoder::from_decoder(&segment.create_decoder(&keyring, FIRST_SLOTS).unwrap());
        assert!(
            EncodedSegment::from_encoder(encoder, &data, &record, 0xa5) == segment,
            "size={size}"
        );
    }
}

#[test]
fn digests_cover_the_header_and_every_block() {
    let (_, segment) = encode_sample(&Keyring::generate());
    for slot in Slot::ALL {
        let mut hasher = ProjectionHasher::new(ProjectionHeader {
            segment: SEGMENT,
            slot,
            geometry: segment.geometry,
        });
        segment
            .stripes
            .iter()
            .for_each(|blocks| hasher.add_block(&blocks[slot.to_index()]));
        assert_eq!(hasher.compute_digest(), segment.digests.get_digest(slot));
    }
}

#[test]
fn corrupt_byte_never_yields_wrong_plaintext() {
    let keyring = Keyring::generate();
    let (data, mut segment) = encode_sample(&keyring);
    let decoder = segment.create_decoder(&keyring, FIRST_SLOTS).unwrap();
    let mut grid = vec![0; decoder.get_grid_size(1)];
    let mut failure_count = 0;
    for slot_index in 0..ROW_COUNT {
        for offset in (0..segment.stripes[1][slot_index].len()).step_by(SYMBOL_SIZE) {
            segment.stripes[1][slot_index][offset] ^= 1;
            match decoder.decode_stripe(1, segment.get_blocks(1, FIRST_SLOTS), &mut grid) {
                Ok(_) => assert!(grid[..STRIPE_DATA_SIZE] == data[..STRIPE_DATA_SIZE]),
                Err(error) => {
                    assert_eq!(
                        error,
                        SegmentError::StripeAuthentication {
                            segment: SEGMENT,
                            stripe_index: 1
                        }
                    );
                    failure_count += 1;
                }
            }
            segment.stripes[1][slot_index][offset] ^= 1;
        }
    }
    // The decoder reads one bin per grid symbol; the other bins are redundant.
    assert_eq!(failure_count, grid.len() / SYMBOL_SIZE);
}

#[test]
fn two_wrong_slots_are_bypassed_and_identified() {
    let keyring = Keyring::generate();
    let (data, original) = encode_sample(&keyring);
    for wrong_slots in list_subsets::<2>() {
        let mut segment = original.clone();
        for blocks in &mut segment.stripes {
            for slot in wrong_slots {
                blocks[slot.to_index()].reverse();
            }
        }
        for slots in list_subsets::<4>() {
            let has_wrong_slot = slots.iter().any(|slot| wrong_slots.contains(slot));
            let expected = has_wrong_slot
                .then_some(SegmentError::KeyStripeAuthentication { segment: SEGMENT });
            assert_eq!(segment.create_decoder(&keyring, slots).err(), expected);
        }
        let decoder = segment.create_decoder(&keyring, Slot::ALL).unwrap();
        let expected = SlotSet::from_iter(wrong_slots);
        assert_eq!(decoder.get_wrong_key_slots(), expected);
        let mut grid = vec![0; decoder.get_grid_size(2)];
        assert_eq!(
            decoder.recover_stripe(2, &segment.get_blocks(2, Slot::ALL), &mut grid),
            Ok(expected)
        );
        assert!(grid[..STRIPE_DATA_SIZE] == data[STRIPE_DATA_SIZE..]);
        assert_eq!(
            decoder.decode_record(&segment.get_blocks(3, Slot::ALL)),
            Ok(build_record(data.len()))
        );
    }
}

#[test]
fn blocks_of_another_stripe_or_version_fail_authentication() {
    let keyring = Keyring::generate();
    let (_, segment) = encode_sample(&keyring);
    let (_, other_version) = encode_sample(&keyring);
    let decoder = segment.create_decoder(&keyring, FIRST_SLOTS).unwrap();
    let mut grid = vec![0; decoder.get_grid_size(1)];
    for blocks in [
        segment.get_blocks(2, FIRST_SLOTS),
        other_version.get_blocks(1, FIRST_SLOTS),
    ] {
        assert!(
            decoder
                .decode_stripe(1, blocks, &mut grid)
                .unwrap_err()
                .is_authentication_failure()
        );
    }
}

#[test]
fn wrong_keyring_segment_or_geometry_fails_authentication() {
    let keyring = Keyring::generate();
    let (_, segment) = encode_sample(&keyring);
    for (keyring, id, geometry) in [
        (&Keyring::generate(), SEGMENT, segment.geometry),
        (
            &keyring,
            SegmentId {
                counter: 10,
                ..SEGMENT
            },
            segment.geometry,
        ),
        (
            &keyring,
            SEGMENT,
            Geometry::from_sizes(STRIPE_DATA_SIZE, STRIPE_DATA_SIZE, 0).unwrap(),
        ),
    ] {
        let result = SegmentDecoder::new(keyring, id, geometry, &segment.get_blocks(0, Slot::ALL));
        assert_eq!(
            result.err(),
            Some(SegmentError::KeyStripeAuthentication { segment: id })
        );
    }
}

#[test]
fn newest_key_seals_and_older_keys_open() {
    let old_keyring = Keyring::generate();
    let mut keyring = old_keyring.clone();
    let key_id = keyring.add_key();
    keyring.activate_key(key_id).unwrap();
    assert!(
        encode_sample(&old_keyring)
            .1
            .create_decoder(&keyring, FIRST_SLOTS)
            .is_ok()
    );
    assert!(
        encode_sample(&keyring)
            .1
            .create_decoder(&old_keyring, FIRST_SLOTS)
            .is_err()
    );
}

#[test]
fn wrong_sizes_are_refused() {
    let keyring = Keyring::generate();
    let (data, segment) = encode_sample(&keyring);
    let three_slots = [Slot::ALL[0], Slot::ALL[1], Slot::ALL[5]];
    assert_eq!(
        segment.create_decoder(&keyring, three_slots).err(),
        Some(SegmentError::BlockCount(3))
    );

    let mut encoder = SegmentEncoder::new(&keyring, SEGMENT, segment.geometry);
    let mut stripes = segment.stripes;
    encoder.encode_key_stripe(stripes[0].each_mut().map(Vec::as_mut_slice));
    for size in [STRIPE_DATA_SIZE - 1, STRIPE_DATA_SIZE + 241] {
        let result =
            encoder.encode_stripe(&data[..size], stripes[1].each_mut().map(Vec::as_mut_slice));
        assert!(
            matches!(result, Err(SegmentError::PlaintextSize { .. })),
            "size={size}"
        );
        assert_eq!(encoder.get_next_stripe(), 1);
    }
}

#[test]
fn record_fits_after_its_late_fields_are_set() {
    let mut record = build_record(0);
    let max_size = record.compute_max_size();
    record.modified_unix_ms = u64::MAX;
    record.start_incarnation = CatalogIncarnation(u64::MAX);
    record.start_index = CommitIndex(u64::MAX);
    record.attributes.etag = ETag {
        md5: [0xff; 16],
        part_count: Some(u16::MAX),
    };
    record.attributes.checksum = Some(Checksum {
        algorithm: ChecksumAlgorithm::Sha256,
        is_composite: true,
        value: vec![0xff; 64],
    });
    assert!(record.to_bytes().len() <= max_size);
}

#[test]
fn largest_completion_record_and_a_much_shorter_one_share_a_geometry() {
    let keyring = Keyring::generate();
    let mut record = build_record(0);
    let part_numbers = 1..=MAX_PART_COUNT as u16;
    let parts = part_numbers
        .clone()
        .map(|number| (number, VersionId([0xff; 16])))
        .collect();
    record.role = SegmentRole::Completion {
        upload: UploadId([1; 16]),
        parts,
    };
    record.attributes.part_sizes = part_numbers
        .map(|number| (5 << 30) - u64::from(number))
        .collect();
    let geometry = Geometry::from_sizes(STRIPE_DATA_SIZE, 0, record.compute_max_size()).unwrap();
    for record in [record, build_record(0)] {
        let encoder = SegmentEncoder::new(&keyring, SEGMENT, geometry);
        let segment = EncodedSegment::from_encoder(encoder, &[], &record, 0);
        let decoder = segment.create_decoder(&keyring, FIRST_SLOTS).unwrap();
        assert!(decoder.decode_record(&segment.get_blocks(2, FIRST_SLOTS)) == Ok(record));
    }
}

#[test]
fn truncated_or_future_records_are_refused() {
    let mut bytes = build_record(1).to_bytes();
    for size in 0..bytes.len() {
        assert!(matches!(
            RecoveryRecord::from_bytes(&bytes[..size]),
            Err(SegmentError::MalformedRecord(_))
        ));
    }
    bytes[0] = 2;
    assert_eq!(
        RecoveryRecord::from_bytes(&bytes),
        Err(SegmentError::RecordVersion(2))
    );
}

#[test]
fn only_the_authentic_plaintext_is_sealed_again() {
    let keyring = Keyring::generate();
    let (data, segment) = encode_sample(&keyring);
    let decoder = segment.create_decoder(&keyring, FIRST_SLOTS).unwrap();
    let mut grid = vec![0; decoder.get_grid_size(1)];
    let blocks = segment.get_blocks(1, FIRST_SLOTS);
    decoder.decode_stripe(1, blocks, &mut grid).unwrap();
    let mut sealed = decoder.reseal_stripe(1, &grid).unwrap();
    assert_eq!(decoder.reseal_stripe(2, &grid), None);
    grid[0] ^= 1;
    assert_eq!(decoder.reseal_stripe(1, &grid), None);

    let key_stripe = decoder.get_key_stripe();
    let open_key =
        |keyring, bytes| SegmentDecoder::from_key_stripe(keyring, SEGMENT, segment.geometry, bytes);
    assert!(open_key(&keyring, &key_stripe[1..]).is_err());
    let other_keyring = Keyring::generate();
    assert!(open_key(&other_keyring, key_stripe).is_err());
    let decoder = open_key(&keyring, key_stripe).unwrap();
    decoder.open_stripe(1, &mut sealed).unwrap();
    assert_eq!(sealed[..STRIPE_DATA_SIZE], data[..STRIPE_DATA_SIZE]);
}
