//! What the application has read and processed of each group. It outlives subscriptions, as their handlers do.

use hashbrown::HashMap;
use listcast_group::{EventId, GroupName, Sequence};
use rustc_hash::FxBuildHasher;
use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct GroupProgress {
    /// The last message or gap that the current subscription has read, or the cursor that it was given.
    pub cursor: Option<Sequence>,
    /// The last membership event that the current subscription has read.
    pub event_id: EventId,
    /// That event, while it is unacknowledged and no message has followed it.
    pub unprocessed_event_id: EventId,
    /// Whether the group has left a shared subscription, and has not returned.
    pub is_released: bool,
    /// The highest sequence that an event or a result has shown to exist.
    pub last_sequence: Sequence,
    /// The sorted ranges of the sequences that were read and are not processed.
    unprocessed: VecDeque<(Sequence, Sequence)>,
    /// The highest ack. Its event ID is always repeated, because a node saves that only with the messages before it.
    pub ack: (Sequence, EventId),
    is_unsent: bool,
}

impl GroupProgress {
    /// Returns the ack that ends the running handlers, or zeros.
    pub fn get_awaited_ack(&self) -> (Sequence, EventId) {
        (self.unprocessed.back().map_or(0, |range| range.1), self.unprocessed_event_id)
    }

    pub fn has_handlers(&self) -> bool {
        self.get_awaited_ack() != (0, 0)
    }

    pub fn record_delivery(&mut self, first_sequence: Sequence, last_sequence: Sequence) {
        // The subscription has passed these sequences, so a handler of an earlier one need not finish them.
        self.remove_range(self.cursor.map_or(0, |cursor| cursor.saturating_add(1)), last_sequence);
        (self.cursor, self.unprocessed_event_id) = (Some(last_sequence), 0);
        self.last_sequence = self.last_sequence.max(last_sequence);
        if last_sequence > self.ack.0 {
            let first_sequence = first_sequence.max(self.ack.0 + 1);
            let index = self.unprocessed.partition_point(|range| range.1 < first_sequence);
            match index.checked_sub(1).map(|previous_index| &mut self.unprocessed[previous_index]) {
                Some(previous) if previous.1 + 1 == first_sequence => previous.1 = last_sequence,
                _ => self.unprocessed.insert(index, (first_sequence, last_sequence)),
            }
        }
    }

    /// Marks a range as processed.
    pub fn remove_range(&mut self, first_sequence: Sequence, last_sequence: Sequence) {
        let mut index = self.unprocessed.partition_point(|range| range.1 < first_sequence);
        while let Some(&(first, last)) = self.unprocessed.get(index).filter(|range| range.0 <= last_sequence) {
            self.unprocessed.remove(index);
            if first < first_sequence {
                self.unprocessed.insert(index, (first, first_sequence - 1));
                index += 1;
            }
            if last > last_sequence {
                return self.unprocessed.insert(index, (last_sequence + 1, last));
            }
        }
    }

    /// Returns the highest sequence that no unprocessed message precedes.
    pub fn get_processed_sequence(&self) -> Sequence {
        self.unprocessed.front().map_or(self.last_sequence, |range| range.0 - 1)
    }
}

/// An ack is state: it only rises, and each connection gets it again until a flush has confirmed it.
#[derive(Default)]
pub(crate) struct AckTable {
    pub groups: HashMap<GroupName, GroupProgress, FxBuildHasher>,
    unsent_groups: Vec<GroupName>,
    /// The number of times that an ack has risen, and that number at the start of the last successful flush.
    pub version: u64,
    pub saved_version: u64,
}

impl AckTable {
    pub fn get_progress(&mut self, group: &GroupName) -> &mut GroupProgress {
        self.groups.entry_ref(group).or_default()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent_groups.is_empty()
    }

    pub fn raise_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: EventId) -> &GroupProgress {
        let progress = self.groups.entry_ref(group).or_default();
        if event_id >= progress.unprocessed_event_id {
            progress.unprocessed_event_id = 0;
        }
        if sequence > progress.ack.0 || event_id > progress.ack.1 {
            progress.ack = (sequence.max(progress.ack.0), event_id.max(progress.ack.1));
            if !std::mem::replace(&mut progress.is_unsent, true) {
                self.unsent_groups.push(group.clone());
            }
            self.version += 1;
        }
        progress
    }

    pub fn iter_acknowledged_groups(&self) -> impl Iterator<Item = &GroupName> {
        self.groups.iter().filter(|(_, progress)| progress.ack != (0, 0)).map(|(group, _)| group)
    }

    /// Returns the groups that have left a shared subscription and still have handlers.
    pub fn iter_held_groups(&self) -> impl Iterator<Item = &GroupName> {
        self.groups
            .iter()
            .filter(|(_, progress)| progress.is_released && progress.has_handlers())
            .map(|(group, _)| group)
    }

    pub fn mark_all_unsent(&mut self) {
        self.groups.values_mut().for_each(|progress| progress.is_unsent = progress.ack != (0, 0));
        self.unsent_groups = self.iter_acknowledged_groups().cloned().collect();
    }

    pub fn take_unsent_ack(&mut self) -> Option<(GroupName, Sequence, EventId)> {
        loop {
            let group = self.unsent_groups.pop()?;
            if let Some(progress) = self.groups.get_mut(&group) {
                progress.is_unsent = false;
                return Some((group, progress.ack.0, progress.ack.1));
            }
        }
    }

    /// Takes the success of a flush that started at `version`, and forgets the groups that nothing needs any more.
    pub fn confirm_flush(&mut self, version: u64) {
        self.saved_version = version;
        if version == self.version {
            self.groups
                .retain(|_, progress| progress.cursor.is_some() || progress.event_id > 0 || progress.has_handlers());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeSet;

    #[test]
    fn ranges_equal_a_set_of_sequences_and_stay_few() {
        let (mut rng, mut progress, mut expected) =
            (SmallRng::seed_from_u64(1), GroupProgress::default(), BTreeSet::new());
        for _ in 0..20_000 {
            let (cursor, length) = (progress.cursor.unwrap_or(0), rng.random_range(0..3));
            let first = if rng.random() { cursor + rng.random_range(1..3) } else { rng.random_range(1..=cursor + 1) };
            if first > cursor {
                progress.record_delivery(first, first + length);
                expected.retain(|sequence| !(cursor + 1..first).contains(sequence));
                expected.extend(first..=first + length);
            } else {
                progress.remove_range(first, first + length);
                expected.retain(|sequence| !(first..=first + length).contains(sequence));
            }
            progress.cursor = progress.cursor.filter(|&cursor| cursor < 100);
            assert!(progress.unprocessed.iter().flat_map(|range| range.0..=range.1).eq(expected.iter().copied()));
        }
        let mut progress = GroupProgress::default();
        (1..1000).for_each(|sequence| progress.record_delivery(sequence, sequence));
        assert_eq!(progress.unprocessed, [(1, 999)]);
    }
}
