//! A Bloom filter whose bits are part of the disk format.

use serde::{Deserialize, Serialize};

/// About 0.3% of the absent hashes pass.
const BITS_PER_HASH: usize = 12;
const PROBE_COUNT: u64 = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Filter(bytes::Bytes);

impl Filter {
    pub fn from_hashes(hashes: &[u64]) -> Self {
        let mut bytes = vec![0; (hashes.len() * BITS_PER_HASH).div_ceil(8)];
        for &hash in hashes {
            iter_probes(hash, bytes.len()).for_each(|(offset, mask)| bytes[offset] |= mask);
        }
        Self(bytes.into())
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        !self.0.is_empty() && iter_probes(hash, self.0.len()).all(|(offset, mask)| self.0[offset] & mask != 0)
    }
}

/// Returns the byte offset and bit mask of each probe.
fn iter_probes(hash: u64, byte_count: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBE_COUNT).map(move |probe| {
        let probe_hash = hash.wrapping_add(hash.rotate_left(32).wrapping_mul(probe));
        let bit = ((u128::from(probe_hash) * (byte_count as u128 * 8)) >> 64) as usize;
        (bit / 8, 1 << (bit % 8))
    })
}
