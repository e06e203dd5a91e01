//! The stripe layout of a segment.

use crate::{COLUMN_SIZE, SegmentFormat, Slot};
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Bytes of each sealed stripe that hold its authentication tag.
pub const STRIPE_TAG_SIZE: usize = 16;
/// Three projections determine a grid that has fewer columns.
pub const MIN_COLUMN_COUNT: usize = 8;
/// Bounds a stripe at 512 KiB.
pub const MAX_COLUMN_COUNT: usize = 2048;
pub const MAX_DATA_STRIPE_COUNT: usize = 1024;
pub const KEY_STRIPE_COLUMN_COUNT: usize = MIN_COLUMN_COUNT;

/// A segment's format version and the column counts of its stripes.
///
/// Stripe 0 is the key stripe, stripes `1..=data_stripe_count` hold the object's bytes, and the
/// last stripe holds the recovery record. A *block* is one slot's projection of one stripe.
/// Construction and deserialization both check the limits, so every value is valid.
///
/// The four counts alone, as in `from_bytes` and serde, stand for a geometry of version 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "[u16; 4]", into = "[u16; 4]")]
pub struct Geometry {
    format: SegmentFormat,
    full_column_count: u16,
    data_stripe_count: u16,
    last_column_count: u16,
    record_column_count: u16,
}

/// A geometry field outside its limits.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("geometry field {field} must be in {min}..={max}, got {value}")]
pub struct InvalidGeometry {
    pub field: &'static str,
    pub value: usize,
    pub min: usize,
    pub max: usize,
}

impl Geometry {
    pub const SIZE: usize = 8;

    /// Returns the geometry for `data_size` bytes and a recovery record of `record_size` bytes.
    /// `stripe_data_size`, the bytes per full data stripe, must be a multiple of `COLUMN_SIZE`.
    pub fn from_sizes(
        stripe_data_size: usize,
        data_size: usize,
        record_size: usize,
    ) -> Result<Self, InvalidGeometry> {
        assert_eq!(
            stripe_data_size % COLUMN_SIZE,
            0,
            "stripe_data_size={stripe_data_size}"
        );
        let count_columns = |size: usize| {
            (size + STRIPE_TAG_SIZE)
                .div_ceil(COLUMN_SIZE)
                .max(MIN_COLUMN_COUNT)
        };
        let full_column_count = count_columns(stripe_data_size);
        let stripe_data_size = (full_column_count - 1) * COLUMN_SIZE;
        let data_stripe_count = data_size.div_ceil(stripe_data_size).max(1);
        let last_size = data_size - (data_stripe_count - 1) * stripe_data_size;
        Self::from_counts([
            full_column_count,
            data_stripe_count,
            count_columns(last_size),
            count_columns(record_size),
        ])
    }

    fn from_counts([full, stripes, last, record]: [usize; 4]) -> Result<Self, InvalidGeometry> {
        let check_range = |field, value: usize, min, max| {
            if (min..=max).contains(&value) {
                Ok(value as u16)
            } else {
                Err(InvalidGeometry {
                    field,
                    value,
                    min,
                    max,
                })
            }
        };
        let check_columns = |field, value, max| check_range(field, value, MIN_COLUMN_COUNT, max);
        Ok(Self {
            format: SegmentFormat::Version1,
            full_column_count: check_columns("full_column_count", full, MAX_COLUMN_COUNT)?,
            data_stripe_count: check_range("data_stripe_count", stripes, 1, MAX_DATA_STRIPE_COUNT)?,
            last_column_count: check_columns("last_column_count", last, full)?,
            record_column_count: check_columns("record_column_count", record, MAX_COLUMN_COUNT)?,
        })
    }

    pub fn get_format(self) -> SegmentFormat {
        self.format
    }

    /// Returns the four counts in declaration order, big-endian.
    pub fn to_bytes(self) -> [u8; Self::SIZE] {
        let counts = <[u16; 4]>::from(self).map(u16::to_be_bytes);
        std::array::from_fn(|index| counts[index / 2][index % 2])
    }

    pub fn from_bytes(bytes: [u8; Self::SIZE]) -> Result<Self, InvalidGeometry> {
        Self::try_from(std::array::from_fn(|index| {
            u16::from_be_bytes([bytes[2 * index], bytes[2 * index + 1]])
        }))
    }

    /// Returns the object bytes in each data stripe but the last. The tag has its own column, so
    /// that aligned ranges do not straddle stripes.
    pub fn get_stripe_data_size(self) -> usize {
        (usize::from(self.full_column_count) - 1) * COLUMN_SIZE
    }

    /// Returns the number of stripes, including the key stripe and the record stripe.
    pub fn get_stripe_count(self) -> usize {
        usize::from(self.data_stripe_count) + 2
    }

    pub fn get_data_stripes(self) -> Range<usize> {
        1..self.get_record_stripe()
    }

    pub fn get_record_stripe(self) -> usize {
        usize::from(self.data_stripe_count) + 1
    }

    /// # Panics
    /// If `stripe_index` is not below the stripe count.
    pub fn get_column_count(self, stripe_index: usize) -> usize {
        let last_data_stripe = usize::from(self.data_stripe_count);
        match stripe_index {
            0 => KEY_STRIPE_COLUMN_COUNT,
            index if index < last_data_stripe => self.full_column_count.into(),
            index if index == last_data_stripe => self.last_column_count.into(),
            index if index == last_data_stripe + 1 => self.record_column_count.into(),
            index => panic!("stripe_index={index} is outside {self:?}"),
        }
    }

    pub fn get_block_size(self, slot: Slot, stripe_index: usize) -> usize {
        slot.get_block_size(self.get_column_count(stripe_index))
    }

    /// Returns the total size of the blocks before `stripe_index`, which may be the stripe count.
    pub fn get_block_offset(self, slot: Slot, stripe_index: usize) -> usize {
        if stripe_index == 0 {
            return 0;
        }
        let full_stripe_end = stripe_index.min(self.data_stripe_count.into());
        let tail = (full_stripe_end..stripe_index).map(|index| self.get_block_size(slot, index));
        self.get_block_size(slot, 0)
            + (full_stripe_end - 1) * slot.get_block_size(self.full_column_count.into())
            + tail.sum::<usize>()
    }

    /// Returns the total size of the blocks of `stripes`.
    pub fn get_range_size(self, slot: Slot, stripes: Range<usize>) -> usize {
        self.get_block_offset(slot, stripes.end) - self.get_block_offset(slot, stripes.start)
    }

    /// Returns the total size of the slot's blocks.
    pub fn get_projection_size(self, slot: Slot) -> usize {
        self.get_block_offset(slot, self.get_stripe_count())
    }

    /// Splits `stripes` into consecutive ranges whose blocks total at most `max_size` bytes. A
    /// larger block gets its own range.
    pub fn split_into_batches(
        self,
        slot: Slot,
        mut stripes: Range<usize>,
        max_size: usize,
    ) -> impl Iterator<Item = Range<usize>> + Send {
        std::iter::from_fn(move || {
            let start = stripes.next()?;
            while !stripes.is_empty()
                && self.get_range_size(slot, start..stripes.start + 1) <= max_size
            {
                stripes.start += 1;
            }
            Some(start..stripes.start)
        })
    }

    /// Returns the stripes from `first_stripe` whose blocks total exactly `size` bytes, or `None`
    /// if `size` is 0 or does not end at a block boundary.
    pub fn find_stripes(
        self,
        slot: Slot,
        first_stripe: usize,
        size: usize,
    ) -> Option<Range<usize>> {
        self.split_into_batches(slot, first_stripe..self.get_stripe_count(), size)
            .next()
            .filter(|stripes| self.get_range_size(slot, stripes.clone()) == size)
    }

    /// Yields each stripe index of `stripes` with its byte range in their concatenated blocks.
    pub fn locate_blocks(
        self,
        slot: Slot,
        stripes: Range<usize>,
    ) -> impl Iterator<Item = (usize, Range<usize>)> + Send {
        stripes.scan(0, move |offset, stripe_index| {
            let start = *offset;
            *offset += self.get_block_size(slot, stripe_index);
            Some((stripe_index, start..*offset))
        })
    }
}

impl TryFrom<[u16; 4]> for Geometry {
    type Error = InvalidGeometry;

    fn try_from(counts: [u16; 4]) -> Result<Self, InvalidGeometry> {
        Self::from_counts(counts.map(usize::from))
    }
}

/// The fields of a `Geometry` before their limits are checked.
#[derive(Encode, Decode)]
struct TaggedGeometry(
    #[n(0)] u16,
    #[n(1)] u16,
    #[n(2)] u16,
    #[n(3)] u16,
    #[cbor(n(4), default)] SegmentFormat,
);

impl<C> Encode<C> for Geometry {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let [full, stripes, last, record] = (*self).into();
        let tagged = TaggedGeometry(full, stripes, last, record, self.format);
        encoder.encode(tagged)?.ok()
    }
}

impl<C> Decode<'_, C> for Geometry {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let TaggedGeometry(full, stripes, last, record, SegmentFormat::Version1) =
            decoder.decode()?;
        Self::try_from([full, stripes, last, record]).map_err(decode::Error::custom)
    }
}

impl From<Geometry> for [u16; 4] {
    fn from(geometry: Geometry) -> Self {
        [
            geometry.full_column_count,
            geometry.data_stripe_count,
            geometry.last_column_count,
            geometry.record_column_count,
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tagged::{decode_value, encode_value};

    #[test]
    fn offsets_and_batches_agree_with_block_sizes() {
        for data_size in [0, 1, 4095, 4096, 4097, 8192, 40_000] {
            let geometry = Geometry::from_sizes(4096, data_size, 3000).unwrap();
            assert_eq!(Geometry::from_bytes(geometry.to_bytes()), Ok(geometry));
            assert_eq!(
                geometry.get_data_stripes().len(),
                data_size.div_ceil(4096).max(1)
            );
            let stripes = 0..geometry.get_stripe_count();
            for slot in Slot::ALL {
                for (index, range) in geometry.locate_blocks(slot, stripes.clone()) {
                    assert_eq!(geometry.get_block_offset(slot, index), range.start);
                    assert_eq!(
                        geometry.find_stripes(slot, 0, range.end),
                        Some(0..index + 1)
                    );
                    assert_eq!(geometry.find_stripes(slot, 0, range.end - 1), None);
                }
                let batches = geometry.split_into_batches(slot, stripes.clone(), 3000);
                assert!(batches.flatten().eq(stripes.clone()));
            }
        }
    }

    #[test]
    fn tagged_format_defaults_to_version_1_and_must_be_known() {
        let geometry = Geometry::try_from([9, 1, 9, 8]).unwrap();
        assert_eq!(encode_value(&geometry), encode_value(&[9, 1, 9, 8, 1]));
        let decode_counts = |counts: &[u16]| decode_value::<Geometry>(&encode_value(counts));
        assert_eq!(decode_counts(&[9, 1, 9, 8]).unwrap(), geometry);
        let error = decode_counts(&[9, 1, 9, 8, 2]).unwrap_err().to_string();
        assert!(
            error.contains("segment format version must be 1, got 2"),
            "error={error}"
        );
    }

    #[test]
    fn narrow_grids_are_refused() {
        for counts in [
            [7, 1, 7, 8],
            [8, 0, 8, 8],
            [9, 1, 7, 8],
            [9, 1, 10, 8],
            [9, 1, 9, 7],
        ] {
            assert!(Geometry::try_from(counts).is_err(), "counts={counts:?}");
        }
    }
}
