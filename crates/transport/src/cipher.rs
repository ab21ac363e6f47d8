//! AES-128-GCM-SIV (RFC 8452), the cipher of the packets.
//!
//! A virtual machine that is reverted with its memory repeats its keys and packet numbers for other payloads. With this
//! cipher, a repeated nonce reveals only whether two packets are equal. See `journal/nonce-reuse.md`.
#![allow(unsafe_code, reason = "aws-lc-rs allocates each expanded key, which adds 40% to the time of a small packet")]

use aws_lc_sys::{
    EVP_AEAD_CTX, EVP_AEAD_CTX_cleanup, EVP_AEAD_CTX_init, EVP_AEAD_CTX_open, EVP_AEAD_CTX_seal_scatter,
    EVP_aead_aes_128_gcm_siv,
};
use std::mem::MaybeUninit;
use std::ptr;

pub(crate) const TAG_SIZE: usize = 16;

pub(crate) type Key = [u8; 16];
pub(crate) type Nonce = [u8; 12];

/// Encrypts `payload` in place and returns the tag.
pub(crate) fn seal_in_place(key: &Key, nonce: &Nonce, header: &[u8], payload: &mut [u8]) -> [u8; TAG_SIZE] {
    let (mut tag, mut tag_size) = ([0; TAG_SIZE], 0);
    let (payload_size, payload) = (payload.len(), payload.as_mut_ptr());
    // SAFETY: Each pointer is valid for the size that is passed with it, and the input may equal the output.
    let status = call_with_context(key, |context| unsafe {
        EVP_AEAD_CTX_seal_scatter(
            context,
            payload,
            tag.as_mut_ptr(),
            &mut tag_size,
            TAG_SIZE,
            nonce.as_ptr(),
            nonce.len(),
            payload,
            payload_size,
            ptr::null(),
            0,
            header.as_ptr(),
            header.len(),
        )
    });
    assert!(status == 1 && tag_size == TAG_SIZE, "cannot encrypt a payload of {payload_size} bytes");
    tag
}

/// Decrypts `sealed`, which ends with the tag, in place. Returns `None` if it or `header` is not authentic.
pub(crate) fn open_in_place<'a>(key: &Key, nonce: &Nonce, header: &[u8], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
    let (mut payload_size, sealed_size, bytes) = (0, sealed.len(), sealed.as_mut_ptr());
    // SAFETY: Each pointer is valid for the size that is passed with it, and the input may equal the output.
    let status = call_with_context(key, |context| unsafe {
        EVP_AEAD_CTX_open(
            context,
            bytes,
            &mut payload_size,
            sealed_size,
            nonce.as_ptr(),
            nonce.len(),
            bytes,
            sealed_size,
            header.as_ptr(),
            header.len(),
        )
    });
    sealed.get(..payload_size).filter(|_| status == 1)
}

/// An expanded key has over 500 bytes, so it is computed on the stack for each packet.
#[inline]
fn call_with_context(key: &Key, function: impl FnOnce(*const EVP_AEAD_CTX) -> i32) -> i32 {
    let mut storage = MaybeUninit::<EVP_AEAD_CTX>::uninit();
    let context = storage.as_mut_ptr();
    // SAFETY: The call initializes `context` without reading it, and `storage` does not move before the cleanup.
    let status = unsafe {
        EVP_AEAD_CTX_init(context, EVP_aead_aes_128_gcm_siv(), key.as_ptr(), key.len(), TAG_SIZE, ptr::null_mut())
    };
    assert_eq!(status, 1, "AES-128-GCM-SIV takes a key of 16 bytes");
    let result = function(context);
    // SAFETY: `context` is initialized, and is not used again.
    unsafe { EVP_AEAD_CTX_cleanup(context) };
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use aws_lc_rs::aead::{self, AES_128_GCM_SIV, Aad, LessSafeKey, UnboundKey};

    const KEY: Key = [1; 16];
    const NONCE: Nonce = [2; 12];

    #[test]
    fn every_payload_size_matches_the_safe_interface() {
        let safe_key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM_SIV, &KEY).unwrap());
        for size in (0..300).chain([1400, 8192]) {
            let payload = Vec::from_iter((0..size).map(|index| index as u8));
            let (mut sealed, mut expected) = (payload.clone(), payload.clone());
            let nonce = aead::Nonce::assume_unique_for_key(NONCE);
            safe_key.seal_in_place_append_tag(nonce, Aad::from(b"header"), &mut expected).unwrap();
            let tag = seal_in_place(&KEY, &NONCE, b"header", &mut sealed);
            sealed.extend(tag);
            assert_eq!(sealed, expected);
            assert_eq!(open_in_place(&KEY, &NONCE, b"header", &mut sealed), Some(&payload[..]));
        }
    }

    #[test]
    fn changed_or_truncated_packet_is_rejected() {
        let mut sealed = vec![3; 40];
        let tag = seal_in_place(&KEY, &NONCE, b"header", &mut sealed);
        sealed.extend(tag);
        assert_eq!(open_in_place(&KEY, &NONCE, b"Header", &mut sealed.clone()), None);
        for index in 0..sealed.len() {
            let mut changed = sealed.clone();
            changed[index] ^= 1;
            assert_eq!(open_in_place(&KEY, &NONCE, b"header", &mut changed), None);
            assert_eq!(open_in_place(&KEY, &NONCE, b"header", &mut sealed.clone()[..index]), None);
        }
    }
}
