//! Duplicate detection for packets.

/// How a new packet's number relates to the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PacketOrder {
    /// It is the highest, and `gap` numbers were skipped.
    Newest {
        gap: u64,
    },
    Late,
}

/// Accepts each packet number at most once, and rejects those more than 127 below the highest.
pub(crate) struct ReplayWindow {
    next_number: u64,
    /// A 128-bit integer without its alignment. Bit `n` is set if `next_number - 1 - n` is used.
    bitmap: [u8; 16],
}

impl ReplayWindow {
    /// Creates a window that rejects every number below `next_number`.
    pub fn new(next_number: u64) -> Self {
        Self { next_number, bitmap: u128::MAX.to_ne_bytes() }
    }

    /// Returns whether `number` is the highest that has been accepted.
    pub fn is_newest(&self, number: u64) -> bool {
        number + 1 == self.next_number
    }

    /// Records `number`, or returns `None` if it is not new.
    pub fn accept_number(&mut self, number: u64) -> Option<PacketOrder> {
        let bitmap = u128::from_ne_bytes(self.bitmap);
        if let Some(gap) = number.checked_sub(self.next_number) {
            (self.next_number, self.bitmap) = (number + 1, (shift_left(bitmap, gap + 1) | 1).to_ne_bytes());
            return Some(PacketOrder::Newest { gap });
        }
        let bit = shift_left(1, self.next_number - 1 - number);
        self.bitmap = (bitmap | bit).to_ne_bytes();
        (bit & !bitmap != 0).then_some(PacketOrder::Late)
    }
}

fn shift_left(value: u128, distance: u64) -> u128 {
    if distance < u128::BITS.into() { value << distance } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn window_matches_a_set_of_seen_numbers(numbers in prop::collection::vec(0..400u64, 0..300)) {
            let mut window = ReplayWindow::new(10);
            let mut seen: BTreeSet<u64> = (0..10).collect();
            for number in numbers {
                let is_in_window = number + 128 > *seen.last().unwrap();
                prop_assert_eq!(window.accept_number(number).is_some(), seen.insert(number) && is_in_window);
            }
        }
    }
}
