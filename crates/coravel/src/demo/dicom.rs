//! Writes synthetic scans as DICOM Part 10 files in explicit VR little endian.

use rand::{Rng, SeedableRng, rngs::SmallRng};

const PREAMBLE_SIZE: usize = 128;
const EXPLICIT_VR_LITTLE_ENDIAN: &str = "1.2.840.10008.1.2.1";
/// Multi-frame Grayscale Word Secondary Capture Image Storage.
const SOP_CLASS_UID: &str = "1.2.840.10008.5.1.4.1.1.7.3";
/// Derived from a UUID, which needs no registration.
const UID_ROOT: &str = "2.25.203914876650431287759043318270558142";
const FRAME_SIDE: u16 = 500;

/// One frame has 500,000 bytes.
pub struct SyntheticScan {
    pub series_number: u32,
    pub instance_number: u32,
    pub frame_count: u32,
}

/// Elements must be appended in ascending tag order.
#[derive(Default)]
struct DataSet(Vec<u8>);

impl DataSet {
    fn append_element(&mut self, (group, element): (u16, u16), vr: &str, value: &[u8]) {
        self.0.extend(group.to_le_bytes());
        self.0.extend(element.to_le_bytes());
        self.0.extend(vr.as_bytes());
        let padded_size = value.len().next_multiple_of(2);
        if matches!(vr, "OB" | "OW") {
            self.0.extend([0; 2]);
            self.0.extend((padded_size as u32).to_le_bytes());
        } else {
            self.0.extend((padded_size as u16).to_le_bytes());
        }
        self.0.extend_from_slice(value);
        if padded_size > value.len() {
            self.0.push(if vr == "UI" { 0 } else { b' ' });
        }
    }

    fn append_texts(&mut self, elements: &[((u16, u16), &str, &str)]) {
        for (tag, vr, text) in elements {
            self.append_element(*tag, vr, text.as_bytes());
        }
    }

    fn append_u16(&mut self, tag: (u16, u16), value: u16) {
        self.append_element(tag, "US", &value.to_le_bytes());
    }
}

impl SyntheticScan {
    pub fn encode_file(&self) -> Vec<u8> {
        let series_uid = format!("{UID_ROOT}.1.{}", self.series_number);
        let instance_uid = format!("{series_uid}.{}", self.instance_number);
        let mut file = encode_header(&instance_uid);
        file.append_texts(&[
            ((0x0008, 0x0016), "UI", SOP_CLASS_UID),
            ((0x0008, 0x0018), "UI", &instance_uid),
            ((0x0008, 0x0020), "DA", "20260101"),
            ((0x0008, 0x0060), "CS", "OT"),
            ((0x0008, 0x0064), "CS", "SYN"), // Conversion Type: synthetic
            ((0x0010, 0x0010), "PN", "Phantom^Synthetic"),
            ((0x0010, 0x0020), "LO", "CORAVEL-DEMO"),
            ((0x0020, 0x000D), "UI", &format!("{UID_ROOT}.1")),
            ((0x0020, 0x000E), "UI", &series_uid),
            ((0x0020, 0x0011), "IS", &self.series_number.to_string()),
            ((0x0020, 0x0013), "IS", &self.instance_number.to_string()),
        ]);
        file.append_u16((0x0028, 0x0002), 1); // Samples per Pixel
        file.append_texts(&[
            ((0x0028, 0x0004), "CS", "MONOCHROME2"),
            ((0x0028, 0x0008), "IS", &self.frame_count.to_string()),
        ]);
        file.append_u16((0x0028, 0x0010), FRAME_SIDE); // Rows
        file.append_u16((0x0028, 0x0011), FRAME_SIDE); // Columns
        file.append_u16((0x0028, 0x0100), 16); // Bits Allocated
        file.append_u16((0x0028, 0x0101), 12); // Bits Stored
        file.append_u16((0x0028, 0x0102), 11); // High Bit
        file.append_u16((0x0028, 0x0103), 0); // Pixel Representation: unsigned
        file.append_element((0x7FE0, 0x0010), "OW", &self.generate_pixels());
        file.0
    }

    /// Returns a bright disc with noise, so that no two frames are equal.
    fn generate_pixels(&self) -> Vec<u8> {
        let seed = u64::from(self.series_number) << 32 | u64::from(self.instance_number);
        let side = usize::from(FRAME_SIDE);
        let mut pixels = vec![0; self.frame_count as usize * side * side * 2];
        SmallRng::seed_from_u64(seed).fill(&mut pixels[..]);
        for (row_index, row) in (0..side).cycle().zip(pixels.chunks_exact_mut(side * 2)) {
            for (column_index, pixel) in row.chunks_exact_mut(2).enumerate() {
                let (x, y) = (
                    column_index.abs_diff(side / 2),
                    row_index.abs_diff(side / 2),
                );
                // The low byte stays random.
                pixel[1] = if x * x + y * y < side * side / 6 {
                    8
                } else {
                    0
                };
            }
        }
        pixels
    }
}

/// Returns the preamble and the file meta information.
fn encode_header(instance_uid: &str) -> DataSet {
    let mut meta = DataSet::default();
    meta.append_element((0x0002, 0x0001), "OB", &[0, 1]);
    meta.append_texts(&[
        ((0x0002, 0x0002), "UI", SOP_CLASS_UID),
        ((0x0002, 0x0003), "UI", instance_uid),
        ((0x0002, 0x0010), "UI", EXPLICIT_VR_LITTLE_ENDIAN),
        ((0x0002, 0x0012), "UI", UID_ROOT),
    ]);
    let mut header = DataSet([&[0; PREAMBLE_SIZE][..], b"DICM"].concat());
    header.append_element((0x0002, 0x0000), "UL", &(meta.0.len() as u32).to_le_bytes());
    header.0.extend(meta.0);
    header
}
