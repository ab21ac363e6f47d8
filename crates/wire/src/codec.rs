//! The positional encoding, which is postcard. It is the smallest and fastest, but a type can only gain variants.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The bytes are not a valid encoding of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// A positional value is malformed.
    #[error("malformed encoding: {0}")]
    Positional(#[from] postcard::Error),
    /// A tagged value is malformed.
    #[error("malformed tagged encoding: {0}")]
    Tagged(#[from] minicbor::decode::Error),
    /// A tagged value was expected.
    #[error("the value does not start with the magic bytes of the tagged encoding")]
    Untagged,
}

/// Unlike `postcard::to_io`, appends a single byte without a call of `memcpy`.
struct VecFlavor<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for VecFlavor<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VecFlavor(buffer))
        .expect("writing to a Vec cannot fail and every sequence has a known length");
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(get_encoded_length(value));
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
