//! What the application has read and processed of one group. It outlives subscriptions, as their handlers do.

use listcast_group::{EventId, Position, Sequence};
use std::collections::VecDeque;

type Ranges = VecDeque<(Sequence, Sequence)>;

fn remove_range(ranges: &mut Ranges, first_sequence: Sequence, last_sequence: Sequence) {
    let mut index = ranges.partition_point(|range| range.1 < first_sequence);
    while let Some(&(first, last)) = ranges.get(index).filter(|range| range.0 <= last_sequence) {
        ranges.remove(index);
        if first < first_sequence {
            ranges.insert(index, (first, first_sequence - 1));
            index += 1;
        }
        if last > last_sequence {
            return ranges.insert(index, (last_sequence + 1, last));
        }
    }
}

struct PendingEvent {
    /// The ack of a higher sequence would cover the event.
    position: Position,
    is_processed: bool,
}

#[derive(Default)]
pub(crate) struct GroupProgress {
    /// The last message or gap that the current subscription has read, or the cursor that it was given.
    pub cursor: Option<Sequence>,
    /// The last membership event that the current subscription has read.
    pub event_id: EventId,
    /// Whether the group has left a shared subscription, and has not returned.
    pub is_released: bool,
    /// The highest sequence that an event or a result has shown to exist, and the sequence of the latest delivery.
    pub last_sequence: Sequence,
    delivered_sequence: Sequence,
    /// The sorted ranges of the sequences that were read and are not processed.
    unprocessed: Ranges,
    /// Those that a cursor has skipped. An ack passes one only with a later message, and not after a rewind.
    unread: Ranges,
    /// The membership events from the first unprocessed one on, by ID.
    pending_events: VecDeque<PendingEvent>,
    /// The highest ack. Its event ID is always repeated, because a node saves that only with the messages before it.
    pub ack: (Sequence, EventId),
    pub is_unsent: bool,
}

impl GroupProgress {
    /// Returns the ack that ends the running handlers, or zeros.
    pub fn get_awaited_ack(&self) -> (Sequence, EventId) {
        let event_id = self.pending_events.back().map_or(0, |event| event.position.event_id);
        (self.unprocessed.back().map_or(0, |range| range.1), event_id)
    }

    pub fn has_handlers(&self) -> bool {
        self.get_awaited_ack() != (0, 0)
    }

    /// Must follow the start of a subscription. A delivery after its cursor no longer lets an ack pass `unread`.
    pub fn apply_rewind(&mut self) {
        self.delivered_sequence = self.delivered_sequence.min(self.cursor.unwrap_or(0));
    }

    pub fn record_delivery(&mut self, first_sequence: Sequence, last_sequence: Sequence) {
        // The subscription has passed these sequences, so a handler of an earlier one need not finish them.
        remove_range(&mut self.unprocessed, self.cursor.map_or(0, |cursor| cursor.saturating_add(1)), last_sequence);
        remove_range(&mut self.unread, first_sequence, last_sequence);
        if self.cursor > Some(self.last_sequence) {
            self.unread.push_back((self.last_sequence + 1, first_sequence - 1));
        }
        self.drop_passed_events(Position::from_sequence(last_sequence));
        (self.cursor, self.delivered_sequence) = (Some(last_sequence), last_sequence);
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

    /// Records the delivery of a membership event.
    pub fn record_event(&mut self, position: Position) {
        self.drop_passed_events(position);
        self.event_id = position.event_id;
        let index = self.pending_events.binary_search_by_key(&position.event_id, |event| event.position.event_id);
        if let Some(index) = index.err().filter(|_| position.event_id > self.ack.1) {
            self.pending_events.insert(index, PendingEvent { position, is_processed: false });
        }
    }

    /// Drops the events of earlier subscriptions that the current one passes on its way to `end`.
    fn drop_passed_events(&mut self, end: Position) {
        let passed = Position::from_sequence(self.cursor.unwrap_or(0))..end;
        self.pending_events
            .retain(|event| event.position.event_id <= self.event_id || !passed.contains(&event.position));
    }

    /// Marks a range as processed. One from 0 includes the unread messages and the membership events in it.
    pub fn mark_range(&mut self, first_sequence: Sequence, last_sequence: Sequence) {
        remove_range(&mut self.unprocessed, first_sequence, last_sequence);
        if first_sequence == 0 {
            remove_range(&mut self.unread, 0, last_sequence);
            self.mark_events(|position| position.sequence < last_sequence);
        }
    }

    pub fn mark_events(&mut self, is_selected: impl Fn(Position) -> bool) {
        self.pending_events.iter_mut().for_each(|event| event.is_processed |= is_selected(event.position));
    }

    /// Returns the ack of what is processed. Its sequence is 0 if it would be below `min_sequence`, and follow no event.
    pub fn take_processed_ack(&mut self, mut min_sequence: Sequence) -> (Sequence, EventId) {
        let mut event_id = 0;
        while let Some(PendingEvent { position, .. }) = self.pending_events.pop_front_if(|event| event.is_processed) {
            (event_id, min_sequence) = (position.event_id, min_sequence.min(position.sequence + 1));
        }
        let sequence = self.unprocessed.front().map_or(self.last_sequence, |range| range.0 - 1);
        let sequence = self.pending_events.front().map_or(sequence, |event| sequence.min(event.position.sequence));
        while self.unread.pop_front_if(|range| range.1 < sequence.min(self.delivered_sequence)).is_some() {}
        let sequence = self.unread.front().map_or(sequence, |range| sequence.min(range.0 - 1));
        (if sequence >= min_sequence { sequence } else { 0 }, event_id)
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
                progress.mark_range(first, first + length);
                expected.retain(|sequence| !(first..=first + length).contains(sequence));
            }
            progress.cursor = progress.cursor.filter(|&cursor| cursor < 100);
            assert!(progress.unprocessed.iter().flat_map(|range| range.0..=range.1).eq(expected.iter().copied()));
        }
        let mut progress = GroupProgress::default();
        (1..1000).for_each(|sequence| progress.record_delivery(sequence, sequence));
        assert_eq!(progress.unprocessed, [(1, 999)]);
    }

    /// Subscriptions start at random cursors, and handlers end in any order, also those of earlier subscriptions.
    #[test]
    fn ack_passes_only_what_is_processed_or_below_the_cursor_of_a_processed_message() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (mut progress, mut handlers, mut processed) = (GroupProgress::default(), Vec::new(), BTreeSet::new());
            let (mut read, mut cursor_limit) = (BTreeSet::new(), 0);
            for _ in 0..40 {
                let cursor = progress.cursor.unwrap_or(progress.ack.0);
                match rng.random_range(0..8) {
                    0 => progress.cursor = rng.random::<bool>().then(|| progress.ack.0 + rng.random_range(0..6)),
                    1..4 => {
                        progress.record_delivery(cursor + 1, cursor + 1);
                        read.insert(cursor + 1);
                        handlers.push(cursor + 1);
                        cursor_limit = cursor + 1;
                    }
                    _ if handlers.is_empty() => {}
                    _ => {
                        let sequence = handlers.swap_remove(rng.random_range(0..handlers.len()));
                        processed.insert(sequence);
                        progress.mark_range(sequence, sequence);
                        let ack = progress.take_processed_ack(sequence).0;
                        for passed in (progress.ack.0 + 1..=ack).filter(|passed| !processed.contains(passed)) {
                            assert!(!read.contains(&passed) && passed < ack.min(cursor_limit), "{ack} passes {passed}");
                        }
                        progress.ack.0 = progress.ack.0.max(ack);
                    }
                }
            }
        }
    }
}
