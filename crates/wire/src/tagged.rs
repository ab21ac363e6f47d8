//! The tagged encoding, which is CBOR with numbered fields. Unlike a positional value, a tagged one can gain and lose
//! fields: a decoder skips the numbers that it does not know. See `docs/changing-formats.md`.

use crate::{DecodeError, decode};
use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};
use serde::de::DeserializeOwned;

/// Starts a tagged value. The positional encoding never writes these bytes as an integer or a length, so they tell
/// a tagged value from one of an earlier format that starts with either.
const TAGGED_MAGIC: [u8; 2] = [0x80, 0];

/// A shorter result is copied out of its buffer, which takes fewer allocations.
const MIN_UNCOPIED_BYTES: usize = 64 << 10;

fn append_cbor<T: Encode<()> + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    minicbor::encode(value, buffer).expect("writing to a Vec cannot fail");
}

/// Appends the tagged encoding of `value` to `buffer`.
pub fn encode_tagged_into<T: Encode<()> + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    buffer.extend_from_slice(&TAGGED_MAGIC);
    append_cbor(value, buffer);
}

/// Returns the tagged encoding of `value`.
pub fn encode_tagged<T: Encode<()> + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(512);
    encode_tagged_into(value, &mut buffer);
    if buffer.len() < MIN_UNCOPIED_BYTES { Bytes::copy_from_slice(&buffer) } else { buffer.into_boxed_slice().into() }
}

/// Returns whether `bytes` start with a tagged value.
pub fn is_tagged(bytes: &[u8]) -> bool {
    bytes.starts_with(&TAGGED_MAGIC)
}

/// Decodes a tagged value from the start of `bytes`, and advances `bytes` past it.
pub fn take_tagged<'a, T: Decode<'a, ()>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let cbor = bytes.strip_prefix(&TAGGED_MAGIC).ok_or(DecodeError::Untagged)?;
    let mut decoder = Decoder::new(cbor);
    let value = decoder.decode()?;
    *bytes = &cbor[decoder.position()..];
    Ok(value)
}

/// Decodes a tagged value from the start of `bytes`.
pub fn decode_tagged<'a, T: Decode<'a, ()>>(mut bytes: &'a [u8]) -> Result<T, DecodeError> {
    take_tagged(&mut bytes)
}

/// Decodes a stored value. One of an earlier format, which is not tagged, passes through `convert_legacy` first.
pub fn decode_stored<T: for<'a> Decode<'a, ()>>(
    bytes: &[u8],
    convert_legacy: fn(&[u8]) -> Result<Bytes, DecodeError>,
) -> Result<T, DecodeError> {
    if is_tagged(bytes) { decode_tagged(bytes) } else { decode_tagged(&convert_legacy(bytes)?) }
}

/// Returns the tagged encoding of a value that has the positional layout `Frozen`.
pub fn transcode_to_tagged<Frozen: DeserializeOwned + Encode<()>>(bytes: &[u8]) -> Result<Bytes, DecodeError> {
    Ok(encode_tagged(&decode::<Frozen>(bytes)?))
}

/// A positional field of a tagged type: `#[cbor(n(0), with = "as_positional")]`. The field's type can then only gain
/// variants.
pub mod as_positional {
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};
    use serde::{Deserialize, Serialize};

    /// A longer value is encoded on the heap.
    const STACK_BUFFER_BYTES: usize = 256;

    /// Writes the positional encoding of `value` as a byte string.
    pub fn encode<T: Serialize, C, W: Write>(
        value: &T,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        if let Ok(bytes) = postcard::to_slice(value, &mut [0; STACK_BUFFER_BYTES]) {
            return encoder.bytes(bytes)?.ok();
        }
        let mut buffer = Vec::new();
        crate::encode_into(value, &mut buffer);
        encoder.bytes(&buffer)?.ok()
    }

    /// Reads what [`encode()`] has written.
    pub fn decode<'a, T: Deserialize<'a>, C>(
        decoder: &mut Decoder<'a>,
        _: &mut C,
    ) -> Result<T, minicbor::decode::Error> {
        postcard::from_bytes(decoder.bytes()?).map_err(minicbor::decode::Error::custom)
    }
}

/// A tagged field of a positional type: `#[serde(with = "as_tagged")]`.
pub mod as_tagged {
    use minicbor::{Decode, Encode};
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    /// Writes the CBOR of `value` as a byte string.
    pub fn serialize<T: Encode<()>, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        let mut buffer = Vec::new();
        super::append_cbor(value, &mut buffer);
        serializer.serialize_bytes(&buffer)
    }

    /// Reads what [`serialize`] has written.
    pub fn deserialize<'a, T: Decode<'a, ()>, D: Deserializer<'a>>(deserializer: D) -> Result<T, D::Error> {
        minicbor::decode(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

/// Makes every positional value hold this type in its tagged encoding, as [`as_tagged`] does for one field.
#[macro_export]
macro_rules! impl_serde_as_tagged {
    ($($type:ty),+) => {$(
        impl ::serde::Serialize for $type {
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::as_tagged::serialize(self, serializer)
            }
        }

        impl<'a> ::serde::Deserialize<'a> for $type {
            fn deserialize<D: ::serde::Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::as_tagged::deserialize(deserializer)
            }
        }
    )+};
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PeerId, encode};
    use proptest::prelude::*;

    #[derive(Debug, PartialEq, serde::Deserialize, Encode, Decode)]
    struct Earlier {
        #[n(0)]
        clock: u64,
        #[n(1)]
        removed_count: u32,
        #[cbor(n(2), with = "as_positional")]
        peers: Vec<PeerId>,
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Later {
        #[n(0)]
        clock: u64,
        #[cbor(n(2), with = "as_positional")]
        peers: Vec<PeerId>,
        #[cbor(n(3), default)]
        added_count: u32,
    }

    impl_serde_as_tagged!(Later);

    #[test]
    fn unknown_field_is_skipped_also_inside_a_positional_value() {
        #[derive(Decode)]
        struct Clock(#[n(0)] u64);
        #[derive(serde::Deserialize)]
        struct Pair(#[serde(with = "as_tagged")] Clock, u8);
        let bytes = encode(&(Later { clock: 7, peers: vec![PeerId([1; 16])], added_count: 3 }, 9u8));
        let Pair(Clock(clock), next_byte) = decode(&bytes).unwrap();
        assert_eq!((clock, next_byte), (7, 9));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn earlier_value_is_decoded_in_both_encodings_and_damage_causes_no_panic(
            clock in prop_oneof![Just(0), Just(128), Just(1 << 14), any::<u64>()],
            peers in prop::collection::vec(any::<[u8; 16]>().prop_map(PeerId), 0..20),
            offset: prop::sample::Index,
            byte: u8,
        ) {
            let tagged = encode_tagged(&Earlier { clock, removed_count: 5, peers: peers.clone() });
            for bytes in [encode(&(clock, 5u32, &peers)), tagged] {
                let decode_later = |bytes: &[u8]| decode_stored::<Later>(bytes, transcode_to_tagged::<Earlier>);
                prop_assert_eq!(decode_later(&bytes).unwrap(), Later { clock, peers: peers.clone(), added_count: 0 });
                prop_assert!(decode_later(&bytes[..bytes.len() - 1]).is_err());
                let mut damaged = bytes.to_vec();
                *offset.get_mut(&mut damaged) = byte;
                _ = decode_later(&damaged);
            }
        }
    }
}
