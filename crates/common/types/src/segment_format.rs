//! The version of a segment's format.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

/// Selects a segment's stripe layout, cipher and digests. Each segment records its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(u16)]
pub enum SegmentFormat {
    #[default]
    Version1 = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("segment format version must be 1, got {0}")]
pub struct UnknownSegmentFormat(pub u16);

impl From<SegmentFormat> for u16 {
    fn from(format: SegmentFormat) -> Self {
        format as Self
    }
}

impl TryFrom<u16> for SegmentFormat {
    type Error = UnknownSegmentFormat;

    fn try_from(version: u16) -> Result<Self, UnknownSegmentFormat> {
        match version {
            1 => Ok(Self::Version1),
            _ => Err(UnknownSegmentFormat(version)),
        }
    }
}

impl<C> Encode<C> for SegmentFormat {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.u16((*self).into())?.ok()
    }
}

impl<C> Decode<'_, C> for SegmentFormat {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        Self::try_from(decoder.u16()?).map_err(decode::Error::message)
    }
}
