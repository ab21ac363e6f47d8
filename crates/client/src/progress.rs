//! How far the application has read and processed one group.

use listcast_group::{HistoryId, HistoryPosition, Sequence};
use std::{cmp::Reverse, collections::BinaryHeap};
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct GroupProgress {
    /// The last message or gap that the application has read, or the cursor that it gave.
    pub cursor: Option<Sequence>,
    /// Whether the node has confirmed the cursor that the application gave.
    pub is_cursor_confirmed: bool,
    /// The last membership event that it has read.
    pub event_id: u64,
    /// The last one that it has acknowledged. Each ack repeats it: a node saves it only with the messages before it.
    pub acked_event_id: u64,
    /// The last sequence before the last `joined` that it has read.
    pub join_sequence: Sequence,
    /// The highest sequence that an event has shown to exist.
    pub verified_sequence: Sequence,
    /// The history of the events that it has read, or in which it gave its cursor.
    pub history_id: Option<HistoryId>,
    /// The last sequence that it has read in a history which a restore has undone, and that history.
    pub undone_position: Option<(Sequence, HistoryId)>,
    /// No delivered message up to this sequence is unprocessed.
    pub processed_sequence: Sequence,
    /// The application has read only gaps after this sequence.
    pub message_sequence: Sequence,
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

    /// Returns the last sequence that a membership has passed. A cursor of a group without events may have any value.
    pub fn get_passed_sequence(&self) -> Sequence {
        if self.is_cursor_confirmed && self.event_id > 0 { self.get_read_sequence() } else { self.verified_sequence }
    }

    /// Returns the highest sequence that was delivered in any history, or that a confirmed cursor has skipped.
    pub fn get_known_sequence(&self) -> Sequence {
        let sequence = if self.is_cursor_confirmed { self.get_read_sequence() } else { self.verified_sequence };
        sequence.max(self.get_undone_sequence())
    }

    /// Returns whether only a confirmed cursor shows that `sequence` exists.
    pub fn is_skipped(&self, sequence: Sequence) -> bool {
        self.is_cursor_confirmed && self.verified_sequence < sequence && sequence <= self.get_read_sequence()
    }

    /// Returns whether an ack of `sequence` belongs to a message or gap that was delivered, in any history.
    pub fn has_delivered(&self, sequence: Sequence) -> bool {
        (1..=self.get_delivered_sequence().max(self.get_undone_sequence())).contains(&sequence)
    }

    /// After a restore, the node resumes at the start of an unacknowledged gap.
    pub fn is_gap_resumed(&self, first_sequence: Sequence) -> bool {
        self.history_id.is_some() && self.message_sequence < first_sequence && first_sequence <= self.verified_sequence
    }

    /// Must precede the first delivery. What `earlier` has delivered and the cursor skips still needs its ack.
    pub fn adopt_handlers(&mut self, earlier: Self) {
        (self.earlier_sequence, self.ranges) = (earlier.get_delivered_sequence(), earlier.ranges);
        self.verified_sequence = self.verified_sequence.max(self.get_read_sequence().min(self.earlier_sequence));
        self.mark_processed(0, earlier.processed_sequence);
    }

    fn get_undone_sequence(&self) -> Sequence {
        self.undone_position.as_ref().map_or(0, |position| position.0)
    }

    /// Moves from the history of `fork_point` to `history_id`, and forgets the events that followed that point.
    pub fn apply_fork_point(&mut self, fork_point: &HistoryPosition, history_id: Option<HistoryId>) {
        let Some(old_id) = self.history_id.take_if(|id| *id == fork_point.history_id) else { return };
        let HistoryPosition { sequence, event_id, .. } = *fork_point;
        self.history_id = history_id;
        if self.get_read_sequence() > sequence {
            if self.get_read_sequence() > self.get_undone_sequence() {
                self.undone_position = Some((self.get_read_sequence(), old_id));
            }
            if self.verified_sequence < sequence {
                // The application's cursor has skipped these sequences, so no handler marks them.
                self.mark_processed(self.verified_sequence + 1, sequence);
            }
            (self.cursor, self.verified_sequence) = (Some(sequence), sequence);
            self.message_sequence = sequence;
        }
        self.truncate_ranges(sequence);
        self.processed_sequence = self.processed_sequence.min(sequence);
        self.earlier_sequence = self.earlier_sequence.min(sequence);
        self.join_sequence = self.join_sequence.min(sequence);
        self.has_unprocessed_event &= self.event_id <= event_id;
        self.event_id = self.event_id.min(event_id);
        self.acked_event_id = self.acked_event_id.min(event_id);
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

    fn truncate_ranges(&mut self, sequence: Sequence) {
        let ranges = self.ranges.drain().filter(|Reverse((first, _))| *first <= sequence);
        self.ranges = ranges.map(|Reverse((first, last))| Reverse((first, last.min(sequence)))).collect();
    }
}
