//! The postcard encoding of protocol messages and stored records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The bytes are not a valid encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(#[from] postcard::Error);

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("writing to a Vec cannot fail and every sequence has a known length");
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(64);
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Returns the length of the encoding of `value`, without writing it.
pub fn get_encoded_length<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every sequence has a known length")
}

/// Decodes a value from the start of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes a value from the start of `bytes`, and advances `bytes` past it.
pub fn take_decoded<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}
