//! The encoding of messages and catalog rows: CBOR in which each field and variant has a number.
//!
//! - A reader skips a field that it does not know. It gives a missing field its default if the
//!   field is an `Option` or has `#[cbor(default)]`. A released number never changes its meaning.
//! - **A new field takes a number above the highest one in use.** A writer fills unused lower
//!   numbers with `null`, which `#[cbor(default)]` rejects; only an `Option` can take one of those.
//! - An unknown variant is an error, so a new variant needs a feature level. minicbor makes an
//!   exception for `Option` fields, so **one that contains an enum at any depth uses [`decode_strictly`]**.

pub use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};

/// A type that owns its data and has a tagged encoding.
pub trait Tagged: Encode<()> + for<'bytes> Decode<'bytes, ()> {}

impl<T: Encode<()> + for<'bytes> Decode<'bytes, ()>> Tagged for T {}

/// Appends the encoding of `value` to `output`.
pub fn append_value(value: &(impl Encode<()> + ?Sized), output: &mut Vec<u8>) {
    minicbor::encode(value, output).expect("every tagged type can be written to a vector");
}

pub fn encode_value(value: &(impl Encode<()> + ?Sized)) -> Vec<u8> {
    let mut output = Vec::with_capacity(256);
    append_value(value, &mut output);
    output
}

/// Decodes the one value that `bytes` holds.
pub fn decode_value<T: Tagged>(bytes: &[u8]) -> Result<T, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let value = decoder.decode()?;
    if decoder.position() < bytes.len() {
        return Err(DecodeError::message("bytes follow the value").at(decoder.position()));
    }
    Ok(value)
}

/// For an `Option` field that contains an enum. Without it, an unknown variant makes the field
/// `None` and leaves the decoder in the middle of the value.
pub fn decode_strictly<'bytes, C, T: Decode<'bytes, C>>(
    decoder: &mut Decoder<'bytes>,
    context: &mut C,
) -> Result<Option<T>, DecodeError> {
    decoder.decode_with(context).map_err(DecodeError::message)
}

/// For a field of type `Bytes`.
pub mod bytes {
    use super::*;
    use ::bytes::Bytes;

    pub fn encode<C, W: Write>(
        value: &Bytes,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        encoder.bytes(value)?.ok()
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, DecodeError> {
        decoder.bytes().map(Bytes::copy_from_slice)
    }
}

/// For a field of type `Option<Bytes>`, together with `has_nil`.
pub mod optional_bytes {
    use super::*;
    use ::bytes::Bytes;
    use minicbor::bytes::ByteSlice;

    pub fn encode<C, W: Write>(
        value: &Option<Bytes>,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        encoder
            .encode(value.as_deref().map(<&ByteSlice>::from))?
            .ok()
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Option<Bytes>, DecodeError> {
        let value: Option<&ByteSlice> = decoder.decode()?;
        Ok(value.map(|bytes| Bytes::copy_from_slice(bytes)))
    }

    pub fn nil() -> Option<Option<Bytes>> {
        Some(None)
    }

    pub fn is_nil(value: &Option<Bytes>) -> bool {
        value.is_none()
    }
}

/// For a field whose type belongs to another library and has only a serde encoding. Its own
/// fields are tagged by name.
pub mod named {
    use super::*;
    use serde::{Serialize, de::DeserializeOwned};

    pub fn encode<C, W: Write>(
        value: &impl Serialize,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        let bytes = minicbor_serde::to_vec(value).map_err(EncodeError::message)?;
        encoder.bytes(&bytes)?.ok()
    }

    pub fn decode<C, T: DeserializeOwned>(
        decoder: &mut Decoder<'_>,
        _: &mut C,
    ) -> Result<T, DecodeError> {
        minicbor_serde::from_slice(decoder.bytes()?).map_err(DecodeError::message)
    }
}

/// A whole message in the encoding of [`named`].
#[derive(Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct Named<T: serde::Serialize + serde::de::DeserializeOwned>(
    #[cbor(n(0), with = "named")] pub T,
);

#[cfg(test)]
mod tests {
    use super::*;
    use ::bytes::Bytes;

    #[derive(Debug, PartialEq, Encode, Decode)]
    #[cbor(flat)]
    enum OlderMessage {
        #[n(0)]
        Read(#[n(0)] u32),
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    #[cbor(flat)]
    enum NewerMessage {
        #[n(0)]
        Read(
            #[n(0)] u32,
            #[cbor(n(1), default)] u64,
            #[cbor(n(2), with = "optional_bytes", has_nil)] Option<Bytes>,
        ),
        #[n(1)]
        Write,
    }

    #[test]
    fn added_fields_are_compatible_in_both_directions() {
        let newer = encode_value(&NewerMessage::Read(1, 2, Some("3".into())));
        assert_eq!(
            decode_value::<OlderMessage>(&newer).unwrap(),
            OlderMessage::Read(1)
        );
        let older = encode_value(&OlderMessage::Read(1));
        assert_eq!(
            decode_value::<NewerMessage>(&older).unwrap(),
            NewerMessage::Read(1, 0, None)
        );
    }

    #[test]
    fn unknown_variants_and_trailing_bytes_are_errors() {
        let error = decode_value::<OlderMessage>(&encode_value(&NewerMessage::Write)).unwrap_err();
        assert!(error.is_unknown_variant());
        assert!(decode_value::<u8>(&[1, 2]).is_err());
    }

    #[test]
    fn unknown_variant_in_an_option_is_an_error_only_if_decoded_strictly() {
        #[derive(Debug, PartialEq, Encode, Decode)]
        struct Lenient(#[n(0)] Option<OlderMessage>);
        #[derive(Debug, PartialEq, Encode, Decode)]
        struct Strict(#[cbor(n(0), decode_with = "decode_strictly")] Option<OlderMessage>);

        // The lenient decoder skips the variant's first field in place of the whole value.
        let unknown = encode_value(&[(1, 0)]);
        assert_eq!(
            minicbor::decode::<Lenient>(&unknown).unwrap(),
            Lenient(None)
        );
        let error = decode_value::<Strict>(&unknown).unwrap_err().to_string();
        assert!(error.contains("unknown enum variant 1"), "{error}");
        let decode_fields = |fields: &[Option<OlderMessage>]| {
            decode_value::<Strict>(&encode_value(fields)).unwrap().0
        };
        assert_eq!(decode_fields(&[]), None);
        assert_eq!(decode_fields(&[None]), None);
        let known = [Some(OlderMessage::Read(1))];
        assert_eq!(decode_fields(&known), known[0]);
    }

    #[test]
    fn only_an_option_can_take_a_skipped_field_number() {
        #[derive(Encode)]
        struct Released(#[n(0)] u8, #[n(2)] u8);
        #[derive(Debug, PartialEq, Encode, Decode)]
        struct WithDefault(#[n(0)] u8, #[cbor(n(1), default)] u8);
        #[derive(Debug, PartialEq, Encode, Decode)]
        struct WithOption(#[n(0)] u8, #[n(1)] Option<u8>, #[n(2)] u8);

        let bytes = encode_value(&Released(1, 2));
        assert!(decode_value::<WithDefault>(&bytes).is_err());
        assert_eq!(
            decode_value::<WithOption>(&bytes).unwrap(),
            WithOption(1, None, 2)
        );
    }
}
