//! The acks that no member has yet.

use listcast_group::{EventId, GroupName, Sequence};
use rustc_hash::FxHashMap;

/// Equals the member's limit of unverified acks.
const MAX_GROUP_COUNT: usize = 1 << 22;
/// The capacity that an empty table keeps.
const IDLE_CAPACITY: usize = 1024;

/// A group, the last processed sequence, and the last processed membership event.
pub type Ack = (GroupName, Sequence, EventId);

/// The highest ack of each group. Any number of acks of one group take one entry, so no queue has to drop one.
#[derive(Default)]
pub struct AckTable {
    /// It has the two highest sequences, so that the refusal of one does not lose the ack before it.
    groups: FxHashMap<GroupName, ([Sequence; 2], EventId)>,
}

impl AckTable {
    /// Returns the number of groups.
    pub fn count_groups(&self) -> usize {
        self.groups.len()
    }

    /// Returns whether the table has no ack.
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Returns false, and loses the ack, if the table has 4,194,304 other groups.
    #[must_use]
    pub fn record_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: EventId) -> bool {
        if let Some((sequences, last_event_id)) = self.groups.get_mut(group) {
            if sequence != sequences[1] {
                *sequences = [sequences[0].max(sequence.min(sequences[1])), sequences[1].max(sequence)];
            }
            *last_event_id = event_id.max(*last_event_id);
            return true;
        }
        self.groups.len() < MAX_GROUP_COUNT && self.groups.insert(group.clone(), ([0, sequence], event_id)).is_none()
    }

    /// Removes all acks, and passes those of each group to `accept` in ascending order.
    pub fn drain_acks(&mut self, mut accept: impl FnMut(Ack)) {
        for (group, ([lower_sequence, sequence], event_id)) in self.groups.drain() {
            if lower_sequence > 0 {
                accept((group.clone(), lower_sequence, event_id));
            }
            accept((group, sequence, event_id));
        }
        self.groups.shrink_to(IDLE_CAPACITY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_keeps_the_two_highest_sequences_and_the_highest_event_id() {
        let (mut table, room, mut acks) = (AckTable::default(), "room".parse().unwrap(), Vec::new());
        for (sequence, event_id) in [(2, 0), (9, 0), (9, 7), (1, 3), (4, 0), (3, 0)] {
            assert!(table.record_ack(&room, sequence, event_id));
        }
        table.drain_acks(|ack| acks.push(ack));
        assert_eq!(acks, [(room.clone(), 4, 7), (room, 9, 7)]);
        assert!(table.is_empty());
    }
}
