//! The one order of a group's messages and of a peer's joins and leaves.

use crate::Sequence;
use crate::protocol::Interval;
use serde::{Deserialize, Serialize};

/// Identifies a join or a leave: the index of its entry in the shard's log. It grows within a group. 0 means none.
pub type EventId = u64;

/// A point in the events of one peer in one group. The derived order is the order of delivery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The last message at or before the point.
    pub sequence: Sequence,
    /// The last membership event between that message and the point, or 0.
    pub event_id: EventId,
}

impl Position {
    /// Returns the position of the message `sequence`.
    pub fn from_sequence(sequence: Sequence) -> Self {
        Self { sequence, event_id: 0 }
    }

    /// Returns the position after an ack of the messages up to `sequence` and the membership events up to `event_id`.
    ///
    /// The ack of a message covers the events before it. The ack of an event covers no message, so it has no effect
    /// while a message before that event is unacknowledged.
    #[must_use]
    pub fn advance(mut self, intervals: &[Interval], sequence: Sequence, event_id: EventId) -> Self {
        if let Some((_, last)) = intervals.iter().rev().find_map(|next| next.get_overlap(self.sequence, sequence)) {
            self = Self::from_sequence(last);
        }
        for interval in intervals.iter().take_while(|interval| interval.join_index <= event_id) {
            self = self.max(interval.get_join_position());
            match interval.get_leave_position() {
                Some(leave) if leave.event_id <= event_id && leave.sequence <= self.sequence => self = self.max(leave),
                _ => break,
            }
        }
        self
    }

    /// Returns the position of the next event of a peer with `intervals`. If that is a message, it may not exist yet.
    pub fn find_next(self, intervals: &[Interval]) -> Option<Self> {
        intervals.iter().find_map(|interval| {
            let message =
                interval.get_overlap(self.sequence, Sequence::MAX).map(|(first, _)| Self::from_sequence(first));
            let positions = [Some(interval.get_join_position()), message, interval.get_leave_position()];
            positions.into_iter().flatten().find(|&position| position > self)
        })
    }
}

impl Interval {
    /// Returns the position of the `Joined` event.
    pub fn get_join_position(&self) -> Position {
        Position { sequence: self.first_sequence.saturating_sub(1), event_id: self.join_index }
    }

    /// Returns the position of the `Left` event, unless the interval is open.
    pub fn get_leave_position(&self) -> Option<Position> {
        (!self.is_open()).then(|| Position { sequence: self.get_last_sequence(), event_id: self.leave_index })
    }
}

/// Returns the position of the last event of a peer with `intervals`, in a group whose newest message is `last_sequence`.
pub fn get_head_position(intervals: &[Interval], last_sequence: Sequence) -> Position {
    intervals.last().map_or(Position::default(), |interval| {
        interval
            .get_leave_position()
            .unwrap_or(interval.get_join_position().max(Position::from_sequence(last_sequence)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Messages 1 to 5, an empty membership after message 7, and the messages from 9 on.
    fn create_intervals() -> [Interval; 3] {
        let mut intervals = [Interval::open(1, 10), Interval::open(8, 30), Interval::open(9, 50)];
        intervals[0].close(5, 20);
        intervals[1].close(7, 40);
        intervals
    }

    fn apply_ack(sequence: Sequence, event_id: EventId) -> (Sequence, EventId) {
        let position = Position::default().advance(&create_intervals(), sequence, event_id);
        (position.sequence, position.event_id)
    }

    #[test]
    fn event_ack_covers_no_message() {
        assert_eq!(apply_ack(0, 50), (0, 10));
        assert_eq!(apply_ack(4, 50), (4, 0));
        assert_eq!(apply_ack(5, 30), (7, 30));
        assert_eq!(apply_ack(5, 50), (8, 50));
    }

    #[test]
    fn message_ack_covers_only_the_events_before_an_owed_message() {
        assert_eq!(apply_ack(5, 0), (5, 0));
        assert_eq!(apply_ack(8, 0), (5, 0));
        assert_eq!(apply_ack(9, 0), (9, 0));
    }

    #[test]
    fn head_is_the_last_event() {
        let intervals = create_intervals();
        assert_eq!(get_head_position(&intervals[..1], 7), Position { sequence: 5, event_id: 20 });
        assert_eq!(get_head_position(&intervals, 8), Position { sequence: 8, event_id: 50 });
        assert_eq!(get_head_position(&intervals, 9), Position::from_sequence(9));
    }
}
