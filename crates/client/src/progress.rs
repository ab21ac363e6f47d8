//! How far the application has read and processed one group.

use listcast_group::Sequence;
use std::{cmp::Reverse, collections::BinaryHeap};
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct GroupProgress {
    /// The last message or gap that the application has read, or the cursor that it gave.
    pub cursor: Option<Sequence>,
    /// The last membership event that it has read.
    pub event_id: u64,
    /// The last one that it has acknowledged. Each ack repeats it: a node saves it only with the messages before it.
    pub acked_event_id: u64,
    /// The highest sequence that an event has shown to exist.
    pub verified_sequence: Sequence,
    /// No delivered message up to this sequence is unprocessed.
    pub processed_sequence: Sequence,
    /// The last sequence that an earlier subscription has delivered, if it was unprocessed when this one first delivered.
    earlier_sequence: Sequence,
    /// Whether the last event that it has read is a membership event, and is unacknowledged.
    pub has_unprocessed_event: bool,
    /// Whether it is that of an earlier shared subscription's running handlers, which only delay the group's release.
    pub is_inherited: bool,
    /// When a release or an `unsubscribe` stops waiting for the handlers. Later subscriptions inherit it.
    pub handover_deadline: Option<Instant>,
    /// The processed ranges behind an unprocessed message.
    ranges: BinaryHeap<Reverse<(Sequence, Sequence)>>,
}

impl GroupProgress {
    pub fn with_cursor(cursor: Sequence) -> Self {
        Self { cursor: Some(cursor), ..Self::default() }
    }

    pub fn has_handlers(&self) -> bool {
        self.processed_sequence < self.verified_sequence
    }

    /// Unlike [`Self::has_handlers`], includes those of earlier subscriptions.
    pub fn has_unprocessed_messages(&self) -> bool {
        self.processed_sequence < self.get_delivered_sequence()
    }

    pub fn get_delivered_sequence(&self) -> Sequence {
        self.verified_sequence.max(self.earlier_sequence)
    }

    pub fn is_processed(&self) -> bool {
        !self.has_handlers() && !self.has_unprocessed_event
    }

    /// Exceeds `verified_sequence` only for a cursor that the application gave.
    pub fn get_read_sequence(&self) -> Sequence {
        self.cursor.unwrap_or(0)
    }

    /// Returns whether an ack of `sequence` belongs to a message or gap that was delivered.
    pub fn has_delivered(&self, sequence: Sequence) -> bool {
        (1..=self.get_delivered_sequence()).contains(&sequence)
    }

    /// Must precede the first delivery. What `earlier` has delivered and the cursor skips still needs its ack.
    pub fn adopt_handlers(&mut self, earlier: Self) {
        (self.earlier_sequence, self.ranges) = (earlier.get_delivered_sequence(), earlier.ranges);
        self.verified_sequence = self.verified_sequence.max(self.get_read_sequence().min(self.earlier_sequence));
        self.mark_processed(0, earlier.processed_sequence);
    }

    pub fn record_delivery(&mut self, first_sequence: Sequence, last_sequence: Sequence) {
        if first_sequence.saturating_sub(1) > self.verified_sequence {
            // The subscription does not deliver these sequences, so no handler marks them.
            self.mark_processed(self.verified_sequence + 1, first_sequence - 1);
        }
        // The ack of a message covers the earlier membership events.
        self.has_unprocessed_event = false;
        self.cursor = Some(last_sequence);
        self.verified_sequence = last_sequence;
    }

    /// Returns the sequence to acknowledge, unless an earlier message is unprocessed.
    pub fn mark_processed(&mut self, first_sequence: Sequence, last_sequence: Sequence) -> Option<Sequence> {
        if first_sequence.saturating_sub(1) > self.processed_sequence {
            self.ranges.push(Reverse((first_sequence, last_sequence)));
            return None;
        }
        self.processed_sequence = self.processed_sequence.max(last_sequence);
        while let Some(&Reverse((start, end))) = self.ranges.peek()
            && start - 1 <= self.processed_sequence
        {
            self.processed_sequence = self.processed_sequence.max(end);
            self.ranges.pop();
        }
        Some(self.processed_sequence)
    }
}
