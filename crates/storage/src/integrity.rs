//! Seals bytes with a checksum, which detects damage, and a parity stripe, which corrects damage within one stripe.
//!
//! Sealed bytes are the data, its checksum, and the XOR of the at most 128 stripes of those two.

use xxhash_rust::xxh3::xxh3_64_with_seed;

const CHECKSUM_BYTES: usize = 8;
/// A stripe has `STRIPE_UNIT_BYTES` for each `DATA_UNIT_BYTES` of data and checksum.
const STRIPE_UNIT_BYTES: usize = 32;
const DATA_UNIT_BYTES: usize = 4096;

/// The outcome of [`unseal`].
pub struct Unsealed {
    /// The size of the data.
    pub data_bytes: usize,
    /// Whether damage to the data or to the parity has been corrected.
    pub is_corrected: bool,
}

/// Returns the size that `data_bytes` of data have once they are sealed.
pub const fn get_sealed_bytes(data_bytes: usize) -> usize {
    let checked_bytes = data_bytes + CHECKSUM_BYTES;
    checked_bytes + checked_bytes.div_ceil(DATA_UNIT_BYTES) * STRIPE_UNIT_BYTES
}

/// Seals `buffer[start..]`. `seed` names the location, so that bytes that were written for another one are invalid.
pub fn seal(buffer: &mut Vec<u8>, start: usize, seed: u64) {
    let end = start + get_sealed_bytes(buffer.len() - start);
    buffer.extend(xxh3_64_with_seed(&buffer[start..], seed).to_le_bytes());
    let checked_bytes = buffer.len() - start;
    buffer.resize(end, 0);
    let (checked, parity) = buffer[start..].split_at_mut(checked_bytes);
    checked.chunks(parity.len()).for_each(|stripe| xor_into(parity, stripe));
}

/// Returns the checksum that `bytes` start with, if they are those that follow sealed data.
pub(crate) fn find_checksum(bytes: &[u8]) -> Option<u64> {
    bytes.first_chunk::<CHECKSUM_BYTES>().map(|checksum| u64::from_le_bytes(*checksum))
}

/// Verifies `sealed`, whose start is then the data. Returns `None`, and changes nothing, if it cannot be corrected.
pub fn unseal(sealed: &mut [u8], seed: u64) -> Option<Unsealed> {
    let stripe_bytes = sealed.len().div_ceil(DATA_UNIT_BYTES + STRIPE_UNIT_BYTES) * STRIPE_UNIT_BYTES;
    let data_bytes = sealed.len().checked_sub(stripe_bytes + CHECKSUM_BYTES)?;
    let (checked, parity) = sealed.split_at_mut(data_bytes + CHECKSUM_BYTES);
    let is_intact = |bytes: &[u8]| bytes[data_bytes..] == xxh3_64_with_seed(&bytes[..data_bytes], seed).to_le_bytes();
    let mut syndrome = parity.to_vec();
    checked.chunks(stripe_bytes).for_each(|stripe| xor_into(&mut syndrome, stripe));
    if is_intact(checked) {
        // A damaged parity could correct nothing later.
        xor_into(parity, &syndrome);
        return Some(Unsealed { data_bytes, is_corrected: syndrome.iter().any(|&byte| byte != 0) });
    }
    // The syndrome is the error, and the checksum shows which stripe has it.
    for offset in (0..checked.len()).step_by(stripe_bytes) {
        xor_into(&mut checked[offset..], &syndrome);
        if is_intact(checked) {
            return Some(Unsealed { data_bytes, is_corrected: true });
        }
        xor_into(&mut checked[offset..], &syndrome);
    }
    None
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sealed(data_bytes: usize) -> (Vec<u8>, Vec<u8>) {
        let data: Vec<u8> = (0..data_bytes).map(|index| (index * 7) as u8).collect();
        let mut sealed = data.clone();
        seal(&mut sealed, 0, 5);
        (data, sealed)
    }

    #[test]
    fn a_flipped_bit_in_any_byte_is_corrected() {
        for data_bytes in [0, 1, 100, 4088, 4089] {
            let (data, sealed) = create_sealed(data_bytes);
            assert!(!unseal(&mut sealed.clone(), 5).unwrap().is_corrected);
            for offset in 0..sealed.len() {
                let mut damaged = sealed.clone();
                damaged[offset] ^= 1 << (offset % 8);
                let unsealed = unseal(&mut damaged, 5).unwrap();
                assert_eq!(damaged[..unsealed.data_bytes], data);
                assert!(unsealed.is_corrected && damaged == sealed, "offset {offset} of {data_bytes} data bytes");
            }
        }
    }

    #[test]
    fn another_seed_a_truncation_and_wider_damage_are_detected() {
        let (_, mut sealed) = create_sealed(1000);
        assert!(unseal(&mut sealed, 6).is_none());
        assert!((0..sealed.len()).all(|length| unseal(&mut sealed[..length], 5).is_none()));
        sealed[100..612].fill(0);
        assert!(unseal(&mut sealed, 5).is_none());
    }
}
