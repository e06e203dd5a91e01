//! Format version 1, which release 0.1 stored: frozen copies of its types in their positional
//! postcard encoding, and the step from each to the live type.
//!
//! The copies never change. They share only identifiers, `Slot` and `Geometry` with the live
//! types, and the sealed formats freeze the encoding of those.

#[macro_use]
mod upgrade;

pub(crate) mod cluster;
mod cluster_map;
#[cfg(test)]
mod cluster_tests;
pub(crate) mod commands;
pub(crate) mod database;
mod placement;
pub(crate) mod rows;

pub(crate) use upgrade::Upgrade;

use coravel_types::tagged::DecodeError;
use minicbor::{Decode, Decoder, Encode, Encoder, encode};

pub(crate) const VERSION: u32 = 1;

/// A command from a version 1 log. It is replicated in its original encoding and has its original
/// effect, because other replicas may have applied it before they were upgraded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Format1Command(pub(crate) Box<commands::LogCommand>);

impl Format1Command {
    /// Decodes the concatenated commands of a version 1 log entry.
    pub fn decode_batch(mut bytes: &[u8]) -> postcard::Result<Vec<Self>> {
        let mut commands = Vec::new();
        while !bytes.is_empty() {
            let command;
            (command, bytes) = postcard::take_from_bytes(bytes)?;
            commands.push(Self(command));
        }
        Ok(commands)
    }
}

impl<C> Encode<C> for Format1Command {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let bytes = postcard::to_stdvec(&self.0).map_err(encode::Error::message)?;
        encoder.bytes(&bytes)?.ok()
    }
}

impl<C> Decode<'_, C> for Format1Command {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, DecodeError> {
        let command = postcard::from_bytes(decoder.bytes()?).map_err(DecodeError::message)?;
        Ok(Self(command))
    }
}
