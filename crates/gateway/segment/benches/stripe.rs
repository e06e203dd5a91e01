//! Single-core throughput of the kernels and of the stripe pipelines, on one cached 256 KiB stripe.
//!
//! Rates count grid bytes, except the term's, which counts the bytes of one block.

use coravel_mojette::{InstructionSet, decode_grid_with, encode_grid_with};
use coravel_reprojection::TermFilter;
use coravel_segment::{
    Keyring, ManifestContext, ObjectAttributes, SegmentDecoder, SegmentEncoder, open_manifest,
    seal_manifest,
};
use coravel_types::{COLUMN_SIZE, Geometry, SLOT_COUNT, SYMBOL_SIZE, SegmentId, Slot, VersionId};
use std::hint::black_box;
use std::time::Instant;

const STRIPE_DATA_SIZE: usize = 256 << 10;
const COLUMN_COUNT: usize = STRIPE_DATA_SIZE / COLUMN_SIZE + 1;
const GRID_SIZE: usize = COLUMN_COUNT * COLUMN_SIZE;
const SAMPLE_COUNT: usize = 41;
const CALLS_PER_SAMPLE: usize = 20;

type Blocks = [&'static mut [u8]; SLOT_COUNT];

fn allocate_aligned(size: usize) -> &'static mut [u8] {
    let buffer = vec![0x5a; size + SYMBOL_SIZE].leak();
    let start = buffer.as_ptr().align_offset(SYMBOL_SIZE);
    &mut buffer[start..][..size]
}

fn allocate_blocks(column_count: usize) -> Blocks {
    Slot::ALL.map(|slot| allocate_aligned(slot.get_block_size(column_count)))
}

fn borrow_blocks(blocks: &mut Blocks) -> [&mut [u8]; SLOT_COUNT] {
    black_box(blocks).each_mut().map(|block| &mut **block)
}

fn select_blocks(blocks: &Blocks, slots: [Slot; 4]) -> [(Slot, &[u8]); 4] {
    slots.map(|slot| (slot, &*blocks[slot.to_index()]))
}

/// Yields the 15 sets of four slots, each with the two slots outside it.
fn list_partitions() -> impl Iterator<Item = ([Slot; 4], [Slot; 2])> {
    (0..1 << SLOT_COUNT).filter_map(|mask| {
        let (inside, outside): (Vec<_>, Vec<_>) = Slot::ALL
            .into_iter()
            .partition(|slot| mask >> slot.to_index() & 1 == 1);
        Some((inside.try_into().ok()?, outside.try_into().ok()?))
    })
}

/// Returns the median rate of `operation` in GB/s.
fn measure_rate(size: usize, mut operation: impl FnMut()) -> f64 {
    let mut durations: [_; SAMPLE_COUNT] = std::array::from_fn(|_| {
        let start = Instant::now();
        (0..CALLS_PER_SAMPLE).for_each(|_| operation());
        start.elapsed()
    });
    durations.sort();
    (size * CALLS_PER_SAMPLE) as f64 / durations[SAMPLE_COUNT / 2].as_secs_f64() / 1e9
}

fn print_rates(name: &str, rates: impl IntoIterator<Item = f64>) {
    let mut rates: Vec<_> = rates.into_iter().collect();
    rates.sort_by(f64::total_cmp);
    print!("{name:<24}{:6.1} GB/s", rates[rates.len() / 2]);
    if let [min, .., max] = rates[..] {
        print!(
            "  (median of {} slot choices, {min:.1} to {max:.1})",
            rates.len()
        );
    }
    println!();
}

fn measure_kernels(instruction_set: InstructionSet) {
    let name = instruction_set.get_name();
    let grid = allocate_aligned(GRID_SIZE);
    let mut blocks = allocate_blocks(COLUMN_COUNT);
    let rate = measure_rate(GRID_SIZE, || {
        encode_grid_with(instruction_set, grid, borrow_blocks(&mut blocks))
    });
    print_rates(&format!("{name} encode"), [rate]);

    let rates = list_partitions().map(|(slots, _)| {
        let sources = select_blocks(&blocks, slots);
        measure_rate(GRID_SIZE, || {
            decode_grid_with(instruction_set, sources, black_box(grid)).unwrap()
        })
    });
    print_rates(&format!("{name} decode"), rates);

    let mut rates = Vec::new();
    for (mut helpers, targets) in list_partitions() {
        for target in targets.into_iter().flat_map(|target| [target; 4]) {
            helpers.rotate_left(1);
            let [helper, others @ ..] = helpers;
            let filter = TermFilter::new(helper, others, target)
                .unwrap()
                .with_instruction_set(instruction_set);
            let [block, sum] = blocks
                .get_disjoint_mut([helper.to_index(), target.to_index()])
                .unwrap();
            rates.push(measure_rate(sum.len(), || {
                filter.add_term(COLUMN_COUNT, block, black_box(sum))
            }));
        }
    }
    print_rates(&format!("{name} term"), rates);
}

fn measure_pipelines() {
    let keyring = Keyring::generate();
    let segment = SegmentId::from_bytes([0; SegmentId::SIZE]);
    let stripe_count = SAMPLE_COUNT * CALLS_PER_SAMPLE;
    let geometry =
        Geometry::from_sizes(STRIPE_DATA_SIZE, stripe_count * STRIPE_DATA_SIZE, 0).unwrap();
    let mut encoder = SegmentEncoder::new(&keyring, segment, geometry);
    let mut key_blocks = allocate_blocks(geometry.get_column_count(0));
    encoder.encode_key_stripe(borrow_blocks(&mut key_blocks));
    let plaintext = allocate_aligned(STRIPE_DATA_SIZE);
    let mut blocks = allocate_blocks(COLUMN_COUNT);
    let rate = measure_rate(STRIPE_DATA_SIZE, || {
        encoder
            .encode_stripe(plaintext, borrow_blocks(&mut blocks))
            .unwrap()
    });
    print_rates("seal + encode + hash", [rate]);

    let grid = allocate_aligned(GRID_SIZE);
    let rates = list_partitions().map(|(slots, _)| {
        let decoder = SegmentDecoder::new(
            &keyring,
            segment,
            geometry,
            &select_blocks(&key_blocks, slots),
        )
        .unwrap();
        measure_rate(STRIPE_DATA_SIZE, || {
            decoder
                .decode_stripe(stripe_count, select_blocks(&blocks, slots), grid)
                .unwrap();
        })
    });
    print_rates("decode + open", rates);
}

fn print_duration(name: &str, operation: impl FnMut()) {
    println!("{name:<24}{:6.1} us", 1e-3 / measure_rate(1, operation));
}

/// Measures the work per segment and per object, which does not depend on the data size.
fn measure_fixed_costs() {
    let keyring = Keyring::generate();
    let geometry = Geometry::from_sizes(STRIPE_DATA_SIZE, 0, 0).unwrap();
    let segment = SegmentId::from_bytes([0; SegmentId::SIZE]);
    let mut blocks = allocate_blocks(geometry.get_column_count(0));
    print_duration("encode key stripe", || {
        SegmentEncoder::new(&keyring, segment, geometry)
            .encode_key_stripe(borrow_blocks(&mut blocks));
    });
    let key_blocks = select_blocks(&blocks, list_partitions().next().unwrap().0);
    print_duration("decode key stripe", || {
        SegmentDecoder::new(&keyring, segment, geometry, &key_blocks).unwrap();
    });
    let context = ManifestContext {
        hospital: segment.hospital,
        bucket: "scans",
        key: "1.dcm",
        part: None,
    };
    let attributes = ObjectAttributes::default();
    let manifest = seal_manifest(
        &keyring,
        context,
        VersionId([0; 16]),
        0,
        &attributes,
        Vec::new(),
    );
    print_duration("open manifest", || {
        open_manifest(&keyring, context, &manifest).unwrap();
    });
}

fn main() {
    let (source, destination) = (allocate_aligned(GRID_SIZE), allocate_aligned(GRID_SIZE));
    let rate = measure_rate(GRID_SIZE, || {
        black_box(&mut *destination).copy_from_slice(source)
    });
    print_rates("memcpy", [rate]);
    InstructionSet::list_supported().for_each(measure_kernels);
    measure_pipelines();
    measure_fixed_costs();
}
