//! Golomb-Rice coding of a strictly ascending list of peer indexes.
//!
//! Bits fill each byte from the lowest. The stream has the bit width of the first index (6 bits), the first index, and,
//! if there are more, the Rice parameter `k` (5 bits) and one code per gap: `gap >> k` zeros, a one, and the low `k`
//! bits of `gap`. A gap is the number of indexes skipped. Zeros pad the last byte, and the empty list has no bytes.

use crate::PeerIndex;
use smallvec::{SmallVec, smallvec};

/// The lists of most groups, and their codes, need no allocation.
pub(crate) type Indexes = SmallVec<[PeerIndex; 10]>;
type Codes = SmallVec<[u8; 48]>;

const WIDTH_BITS: u32 = 6;
const PARAMETER_BITS: u32 = 5;

/// The longest list that [`decode_indexes`] accepts. It equals the directory's limit on peers.
const MAX_INDEX_COUNT: usize = 1 << 22;

/// Encodes `indexes`, which must be strictly ascending.
pub(crate) fn encode_indexes(indexes: &[PeerIndex]) -> Codes {
    let (Some(first), Some(last)) = (indexes.first(), indexes.last()) else { return Codes::new() };
    let gap_count = indexes.len() as u32 - 1;
    let mean_gap = (last.0 - first.0 - gap_count).checked_div(gap_count).unwrap_or(0);
    let parameter = mean_gap.checked_ilog2().unwrap_or(0);
    let mut writer = BitWriter::with_capacity(8 + indexes.len() * (parameter as usize + 3) / 8);
    let width = u32::BITS - first.0.leading_zeros();
    writer.write_bits(width.into(), WIDTH_BITS);
    writer.write_bits(first.0.into(), width);
    if gap_count > 0 {
        writer.write_bits(parameter.into(), PARAMETER_BITS);
    }
    for pair in indexes.windows(2) {
        let gap = pair[1].0 - pair[0].0 - 1;
        writer.write_zeros(gap >> parameter);
        writer.write_bits(u64::from(gap & ((1 << parameter) - 1)) << 1 | 1, parameter + 1);
    }
    writer.into_bytes()
}

/// Decodes a strictly ascending list of at most eight indexes per input byte, or returns `None` if `bytes` is invalid.
pub(crate) fn decode_indexes(bytes: &[u8]) -> Option<Indexes> {
    if bytes.is_empty() {
        return Some(Indexes::new());
    }
    let mut reader = BitReader { bytes, position: 0 };
    let width = reader.read_bits(WIDTH_BITS).filter(|&width| width <= u32::BITS)?;
    let mut index = reader.read_bits(width)?;
    let Some(parameter) = reader.read_bits(PARAMETER_BITS) else { return Some(smallvec![PeerIndex(index)]) };
    let max_code_count = reader.get_remaining_bits() / (parameter as usize + 1);
    let mut indexes = Indexes::with_capacity(MAX_INDEX_COUNT.min(1 + max_code_count));
    indexes.push(PeerIndex(index));
    while let Some(quotient) = reader.read_unary() {
        if indexes.len() == MAX_INDEX_COUNT {
            return None;
        }
        let gap = u32::try_from(quotient).ok()?.checked_mul(1 << parameter)? | reader.read_bits(parameter)?;
        index = index.checked_add(gap)?.checked_add(1)?;
        indexes.push(PeerIndex(index));
    }
    Some(indexes)
}

struct BitWriter {
    bytes: Codes,
    pending_bits: u64,
    /// Below 32 between calls.
    pending_count: u32,
}

impl BitWriter {
    fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Codes::with_capacity(byte_count), pending_bits: 0, pending_count: 0 }
    }

    /// Appends `value`, which fits `bit_count` bits, at most 32.
    fn write_bits(&mut self, value: u64, bit_count: u32) {
        self.pending_bits |= value << self.pending_count;
        self.pending_count += bit_count;
        if self.pending_count >= 32 {
            self.bytes.extend_from_slice(&(self.pending_bits as u32).to_le_bytes());
            self.pending_bits >>= 32;
            self.pending_count -= 32;
        }
    }

    fn write_zeros(&mut self, bit_count: u32) {
        (0..bit_count / 32).for_each(|_| self.write_bits(0, 32));
        self.write_bits(0, bit_count % 32);
    }

    fn into_bytes(mut self) -> Codes {
        self.bytes.extend_from_slice(&self.pending_bits.to_le_bytes()[..self.pending_count.div_ceil(8) as usize]);
        self.bytes
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    /// In bits.
    position: usize,
}

impl BitReader<'_> {
    /// The number of valid bits that [`Self::peek_bits`] returns at least.
    const PEEK_BITS: usize = 56;

    fn get_remaining_bits(&self) -> usize {
        (self.bytes.len() * 8).saturating_sub(self.position)
    }

    /// Returns the next bits, with zeros past the end.
    fn peek_bits(&self) -> u64 {
        let remainder = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match remainder.first_chunk() {
            Some(word) => u64::from_le_bytes(*word),
            None => remainder.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.position % 8)
    }

    /// Reads `bit_count` bits, at most 32.
    fn read_bits(&mut self, bit_count: u32) -> Option<u32> {
        if self.get_remaining_bits() < bit_count as usize {
            return None;
        }
        let value = self.peek_bits() & ((1 << bit_count) - 1);
        self.position += bit_count as usize;
        Some(value as u32)
    }

    /// Returns the number of zeros before the next one, or `None` if only zeros remain.
    fn read_unary(&mut self) -> Option<usize> {
        let start = self.position;
        while self.get_remaining_bits() > 0 {
            let word = self.peek_bits();
            if word != 0 {
                self.position += word.trailing_zeros() as usize + 1;
                return Some(self.position - start - 1);
            }
            self.position += Self::PEEK_BITS;
        }
        None
    }
}
