//! A keyed permutation of `0..size` that needs no table.

const ROUND_COUNT: u64 = 4;

/// The SplitMix64 output function.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// A Feistel network over the next power of four, with cycle walking to stay below `size`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Permutation {
    key: u64,
    size: u32,
    half_bits: u32,
}

impl Permutation {
    pub(crate) fn new(key: u64, size: u32) -> Self {
        Self { key, size, half_bits: u64::from(size).next_power_of_two().ilog2().div_ceil(2) }
    }

    /// Returns the image of `value`, which must be below `size`.
    pub(crate) fn map_value(&self, value: u32) -> u32 {
        self.walk_cycle(value, 0..ROUND_COUNT)
    }

    /// Returns the value whose image is `image`, which must be below `size`.
    pub(crate) fn invert_value(&self, image: u32) -> u32 {
        self.walk_cycle(image, (0..ROUND_COUNT).rev())
    }

    fn walk_cycle(&self, mut value: u32, rounds: impl Iterator<Item = u64> + Clone) -> u32 {
        let mask = (1 << self.half_bits) - 1;
        loop {
            let (mut left, mut right) = (value >> self.half_bits, value & mask);
            for round in rounds.clone() {
                (left, right) = (right, left ^ (mix_bits(self.key ^ (round << 32) ^ u64::from(right)) as u32 & mask));
            }
            value = (right << self.half_bits) | left;
            if value < self.size {
                return value;
            }
        }
    }
}
