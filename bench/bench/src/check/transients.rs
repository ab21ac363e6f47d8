//! One peer's record of the transient messages that it sent and received. They have no sequences, so the audit compares totals.

use super::{Verdict, Violation};
use rustc_hash::FxHashMap;

/// A multiset of deliveries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Deliveries {
    count: u64,
    checksum_sum: u64,
}

impl Deliveries {
    fn add_deliveries(&mut self, count: u64, checksum_sum: u64) {
        self.count += count;
        self.checksum_sum = self.checksum_sum.wrapping_add(checksum_sum);
    }
}

#[derive(Debug, Default)]
pub struct TransientLedger {
    /// What this peer's acknowledged sends owe to all members.
    owed: Deliveries,
    received: Deliveries,
    /// The last counter that has arrived, by group and sender.
    last_counters: FxHashMap<(u32, u32), u32>,
}

impl TransientLedger {
    pub fn record_send(&mut self, checksum: u64, member_count: u32) {
        self.owed.add_deliveries(member_count.into(), checksum.wrapping_mul(member_count.into()));
    }

    /// Returns false if the message is repeated or reordered.
    pub fn record_delivery(&mut self, group: u32, sender: u32, counter: u32, checksum: u64) -> bool {
        self.received.add_deliveries(1, checksum);
        self.last_counters.insert((group, sender), counter) < Some(counter)
    }

    pub fn add_totals(&mut self, other: &Self) {
        self.owed.add_deliveries(other.owed.count, other.owed.checksum_sum);
        self.received.add_deliveries(other.received.count, other.received.checksum_sum);
    }

    /// Must have the totals of all peers.
    pub fn audit_totals(&self, verdict: &mut Verdict) {
        verdict.audited_count += self.received.count;
        if self.received.count < self.owed.count {
            verdict.undelivered_count += self.owed.count - self.received.count;
        } else if self.received != self.owed {
            let description = format_args!("transient messages: owed {:?}, received {:?}", self.owed, self.received);
            verdict.record_violation(Violation::WrongMessages, description);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn audit_finds_a_missing_and_a_wrong_delivery() {
        for (checksums, is_correct) in [(&[7, 7][..], true), (&[7], false), (&[7, 8], false), (&[7, 7, 7], false)] {
            let (mut ledger, mut verdict) = (TransientLedger::default(), Verdict::default());
            ledger.record_send(7, 2);
            assert!((0..).zip(checksums).all(|(counter, &checksum)| ledger.record_delivery(0, 0, counter, checksum)));
            ledger.audit_totals(&mut verdict);
            assert_eq!(verdict.is_correct(), is_correct, "{checksums:?}");
            assert!(!ledger.record_delivery(0, 0, 0, 7));
        }
    }
}
