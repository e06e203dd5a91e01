//! Sample values and a whole-segment encoder.

use coravel_segment::*;
use coravel_types::*;
use rand::{RngCore, SeedableRng, rngs::SmallRng};

pub const STRIPE_DATA_SIZE: usize = 4096;
pub const SEGMENT: SegmentId = SegmentId {
    group: GroupId(3),
    shard: 0,
    hospital: HospitalId(1),
    lease: LeaseId([7; 16]),
    counter: 9,
};

pub fn generate_data(size: usize) -> Vec<u8> {
    let mut data = vec![0; size];
    SmallRng::seed_from_u64(size as u64).fill_bytes(&mut data);
    data
}

/// Returns every set of `N` slots, each in ascending order.
pub fn list_subsets<const N: usize>() -> impl Iterator<Item = [Slot; N]> {
    (0..1 << SLOT_COUNT).filter_map(|mask| {
        let slots = Slot::ALL
            .into_iter()
            .filter(|slot| mask >> slot.to_index() & 1 == 1);
        slots.collect::<Vec<_>>().try_into().ok()
    })
}

pub fn build_record(data_size: usize) -> RecoveryRecord {
    let mut attributes = ObjectAttributes::default();
    attributes
        .metadata
        .user_metadata
        .push(("patient".into(), "PATIENT-MARKER".into()));
    RecoveryRecord {
        bucket: "scans".into(),
        key: "PATIENT-MARKER/1.dcm".into(),
        version: VersionId([5; 16]),
        role: SegmentRole::Object,
        size: data_size as u64,
        segment_index: 0,
        segment_count: 1,
        data_offset: 0,
        data_size: data_size as u32,
        modified_unix_ms: 0,
        start_incarnation: CatalogIncarnation(0),
        start_index: CommitIndex(0),
        attributes,
    }
}

#[derive(Clone, PartialEq)]
pub struct EncodedSegment {
    pub geometry: Geometry,
    /// Indexed by stripe, then by slot.
    pub stripes: Vec<[Vec<u8>; SLOT_COUNT]>,
    pub digests: ProjectionDigests,
}

impl EncodedSegment {
    pub fn new(keyring: &Keyring, data: &[u8], record: &RecoveryRecord) -> Self {
        let geometry =
            Geometry::from_sizes(STRIPE_DATA_SIZE, data.len(), record.compute_max_size()).unwrap();
        Self::from_encoder(
            SegmentEncoder::new(keyring, SEGMENT, geometry),
            data,
            record,
            0,
        )
    }

    /// `fill_byte` is the content of the block buffers before encoding.
    pub fn from_encoder(
        mut encoder: SegmentEncoder,
        data: &[u8],
        record: &RecoveryRecord,
        fill_byte: u8,
    ) -> Self {
        let geometry = encoder.get_geometry();
        let record = record.to_bytes();
        let mut chunks = data.chunks(STRIPE_DATA_SIZE);
        let stripes = (0..geometry.get_stripe_count()).map(|index| {
            let mut blocks =
                Slot::ALL.map(|slot| vec![fill_byte; geometry.get_block_size(slot, index)]);
            let outputs = blocks.each_mut().map(Vec::as_mut_slice);
            if index == 0 {
                encoder.encode_key_stripe(outputs);
            } else if index == geometry.get_record_stripe() {
                encoder.encode_stripe(&record, outputs).unwrap();
            } else {
                encoder
                    .encode_stripe(chunks.next().unwrap_or_default(), outputs)
                    .unwrap();
            }
            blocks
        });
        Self {
            geometry,
            stripes: stripes.collect(),
            digests: encoder.finish(),
        }
    }

    pub fn get_blocks<const N: usize>(
        &self,
        stripe_index: usize,
        slots: [Slot; N],
    ) -> [(Slot, &[u8]); N] {
        slots.map(|slot| (slot, &self.stripes[stripe_index][slot.to_index()][..]))
    }

    pub fn create_decoder<const N: usize>(
        &self,
        keyring: &Keyring,
        slots: [Slot; N],
    ) -> Result<SegmentDecoder, SegmentError> {
        SegmentDecoder::new(keyring, SEGMENT, self.geometry, &self.get_blocks(0, slots))
    }
}
