//! Verifies tokens with the algorithm ES512, which the crate `jsonwebtoken` lacks.

use super::{AUDIENCE, CLOCK_TOLERANCE_SECONDS, Grant};
use aws_lc_rs::signature::{ECDSA_P521_SHA512_FIXED, ParsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::errors::{ErrorKind, Result};
use jsonwebtoken::jwk::EllipticCurveKeyParameters;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

pub(super) const ALGORITHM: &str = "ES512";
const COORDINATE_BYTES: usize = 66;
/// The first byte of an uncompressed point.
const POINT_TAG: u8 = 4;

#[derive(Deserialize)]
struct RegisteredClaims {
    aud: Value,
    nbf: Option<f64>,
}

/// Decodes the JSON in the part `index` of `token`.
pub(super) fn decode_part<T: DeserializeOwned>(token: &[u8], index: usize) -> Result<T> {
    let part = token.split(|&byte| byte == b'.').nth(index).ok_or(ErrorKind::InvalidToken)?;
    Ok(serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).map_err(|_| ErrorKind::InvalidToken)?)?)
}

pub(super) fn parse_key(parameters: &EllipticCurveKeyParameters) -> Result<ParsedPublicKey> {
    let mut point = vec![POINT_TAG];
    for text in [&parameters.x, &parameters.y] {
        let coordinate = BASE64_URL_SAFE_NO_PAD.decode(text).map_err(|_| ErrorKind::InvalidEcdsaKey)?;
        // Some libraries omit the leading zeros, which every second coordinate has.
        point.resize(point.len() + COORDINATE_BYTES.saturating_sub(coordinate.len()), 0);
        point.extend(coordinate);
    }
    Ok(ParsedPublicKey::new(&ECDSA_P521_SHA512_FIXED, point).map_err(|_| ErrorKind::InvalidEcdsaKey)?)
}

/// Checks the signature, the audience and `nbf`. The caller checks the other claims.
pub(super) fn verify_token(key: &ParsedPublicKey, token: &[u8], time_ms: u64) -> Result<Grant> {
    let index = token.iter().rposition(|&byte| byte == b'.').ok_or(ErrorKind::InvalidToken)?;
    let (message, signature) = (&token[..index], &token[index + 1..]);
    let signature = BASE64_URL_SAFE_NO_PAD.decode(signature).map_err(|_| ErrorKind::InvalidToken)?;
    key.verify_sig(message, &signature).map_err(|_| ErrorKind::InvalidSignature)?;
    let RegisteredClaims { aud, nbf } = decode_part(message, 1)?;
    if aud != AUDIENCE && !aud.as_array().is_some_and(|audiences| audiences.iter().any(|next| next == AUDIENCE)) {
        return Err(ErrorKind::InvalidAudience.into());
    }
    if nbf.is_some_and(|seconds| seconds > (time_ms / 1000 + CLOCK_TOLERANCE_SECONDS) as f64) {
        return Err(ErrorKind::ImmatureSignature.into());
    }
    decode_part(message, 1)
}
