//! Duplicate detection for packets, on active links and after their eviction.

use listcast_wire::Endpoint;
use rustc_hash::FxHashMap;

/// Accepts each packet number at most once, and rejects those more than 128 below the highest.
pub(crate) struct ReplayWindow {
    next_number: u64,
    /// Bit `n` is set if `next_number - 1 - n` is used.
    bitmap: u128,
}

impl ReplayWindow {
    /// Creates a window that rejects every number below `next_number`.
    pub fn new(next_number: u64) -> Self {
        Self { next_number, bitmap: u128::MAX }
    }

    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Records `number`, and returns whether it is new.
    pub fn accept_number(&mut self, number: u64) -> bool {
        if number >= self.next_number {
            self.bitmap = shift_left(self.bitmap, number + 1 - self.next_number) | 1;
            self.next_number = number + 1;
            return true;
        }
        let bit = shift_left(1, self.next_number - 1 - number);
        let is_new = bit & !self.bitmap != 0;
        self.bitmap |= bit;
        is_new
    }
}

fn shift_left(value: u128, distance: u64) -> u128 {
    if distance < u128::BITS.into() { value << distance } else { 0 }
}

/// What a receiver must remember of a neighbor to deliver nothing twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct HighWaterMark {
    pub next_packet_number: u64,
    pub next_sequence: u64,
}

/// A mark in 18 bytes. The counters are 48-bit values on the wire.
struct StoredMark {
    index_in_page: u16,
    incarnation: [u8; 4],
    next_packet_number: [u8; 6],
    next_sequence: [u8; 6],
}

const PAGE_SIZE: u32 = 1024;

/// The marks of evicted links, at most one per peer index. Pages are sorted vectors, which makes the table small both
/// for a few neighbors and for the whole directory.
#[derive(Default)]
pub(crate) struct MarkTable {
    pages: FxHashMap<u32, Vec<StoredMark>>,
}

impl MarkTable {
    pub fn get_mark(&self, endpoint: Endpoint) -> Option<HighWaterMark> {
        let page = self.pages.get(&(endpoint.index.0 / PAGE_SIZE))?;
        let stored = &page[search_page(page, endpoint).ok()?];
        (stored.incarnation == pack_integer(endpoint.incarnation)).then(|| HighWaterMark {
            next_packet_number: unpack_integer(stored.next_packet_number),
            next_sequence: unpack_integer(stored.next_sequence),
        })
    }

    pub fn store_mark(&mut self, endpoint: Endpoint, mark: HighWaterMark) {
        let stored = StoredMark {
            index_in_page: (endpoint.index.0 % PAGE_SIZE) as u16,
            incarnation: pack_integer(endpoint.incarnation),
            next_packet_number: pack_integer(mark.next_packet_number),
            next_sequence: pack_integer(mark.next_sequence),
        };
        let page = self.pages.entry(endpoint.index.0 / PAGE_SIZE).or_default();
        match search_page(page, endpoint) {
            Ok(position) => page[position] = stored,
            Err(position) => page.insert(position, stored),
        }
    }
}

fn search_page(page: &[StoredMark], endpoint: Endpoint) -> Result<usize, usize> {
    page.binary_search_by_key(&(endpoint.index.0 % PAGE_SIZE), |stored| stored.index_in_page.into())
}

fn pack_integer<const N: usize>(value: u64) -> [u8; N] {
    std::array::from_fn(|index| value.to_le_bytes()[index])
}

fn unpack_integer(bytes: [u8; 6]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::PeerIndex;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn window_matches_a_set_of_seen_numbers(numbers in prop::collection::vec(0..400u64, 0..300)) {
            let mut window = ReplayWindow::new(10);
            let mut seen: BTreeSet<u64> = (0..10).collect();
            for number in numbers {
                let is_in_window = number + 128 > *seen.last().unwrap();
                prop_assert_eq!(window.accept_number(number), seen.insert(number) && is_in_window);
            }
        }
    }

    #[test]
    fn mark_belongs_to_one_incarnation() {
        let mut table = MarkTable::default();
        let endpoint = Endpoint { index: PeerIndex(149_999), incarnation: 7 };
        let mark = HighWaterMark { next_packet_number: (1 << 47) + 5, next_sequence: 1 << 40 };
        table.store_mark(endpoint, mark);
        assert_eq!(table.get_mark(endpoint), Some(mark));
        assert_eq!(table.get_mark(Endpoint { incarnation: 8, ..endpoint }), None);
    }
}
