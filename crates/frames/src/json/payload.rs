//! The base64 form of a payload.

use base64::{DecodeError, Engine, engine::general_purpose::PAD_INDIFFERENT};
use std::sync::LazyLock;

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static ENGINE: LazyLock<base64::engine::Simd> = LazyLock::new(|| base64::engine::Simd::standard(PAD_INDIFFERENT));
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
static ENGINE: LazyLock<base64::engine::GeneralPurpose> =
    LazyLock::new(|| base64::engine::GeneralPurpose::new(&base64::alphabet::STANDARD, PAD_INDIFFERENT));

/// Appends `payload` as standard base64 with padding, which needs no escaping in a JSON string.
pub(super) fn append_payload(payload: &[u8], text: &mut Vec<u8>) {
    let start = text.len();
    text.resize(start + payload.len().div_ceil(3) * 4, 0);
    ENGINE.encode_slice(payload, &mut text[start..]).expect("the text has room for the encoding");
}

pub(super) fn encode_payload(payload: &[u8]) -> String {
    ENGINE.encode(payload)
}

/// Decodes standard base64, with or without padding.
pub(super) fn decode_payload(text: &str) -> Result<Vec<u8>, DecodeError> {
    ENGINE.decode(text)
}
