//! The promises about what one subscriber sees: no duplicates, and acks hold.

use std::collections::{BTreeMap, BTreeSet};

use listcast_group::{GapReason, Response, Sequence};
use listcast_wire::Time;

use super::index::{HistoryIndex, PeerHistory};
use super::membership::get_last_sequence;
use super::retention::find_drop_limit;
use super::{Promise, Violation};
use crate::history::{Action, Call, GroupNumber, History, Observation, Stamp, SubscriberRecord};

/// What one peer has seen of one group.
#[derive(Debug, Default)]
struct Stream {
    /// The sequences that ever arrived, as messages or in gap notices.
    received: BTreeSet<Sequence>,
    /// The subset of `received` that the application still has, each with the time of its last arrival. A subscription
    /// discards those above its resume point.
    retained: BTreeMap<Sequence, Time>,
    /// The highest sequence that the application has declared processed, by an ack or a cursor.
    declared_sequence: Sequence,
    /// The highest ack that the current process has been given.
    local_ack: Sequence,
    /// The highest ack that was confirmed before the current subscription.
    saved_ack: Sequence,
    /// The current subscription must deliver only above this sequence, by its cursor or by its own deliveries.
    position: Sequence,
    /// The current subscription must deliver only above this sequence, because it was acknowledged.
    ack_floor: Sequence,
}

/// One peer of one group, and what it has received.
pub(super) struct Receiver<'a> {
    pub history: &'a History,
    pub group_calls: &'a [&'a Call],
    pub own: PeerHistory<'a>,
    stream: Stream,
}

impl<'a> Receiver<'a> {
    /// Fails if a subscription repeats or reorders messages, or ignores an ack.
    pub fn replay_subscriptions(
        index: &HistoryIndex<'a>,
        group_calls: &'a [&'a Call],
        own: PeerHistory<'a>,
    ) -> Result<Self, Violation> {
        let (mut stream, mut acks) = (Stream::default(), own.acks.iter().peekable());
        for record in &own.records {
            while let Some(Call { action: Action::Ack { sequence }, .. }) =
                acks.next_if(|call| call.get_start() < record.stamp)
            {
                stream.declared_sequence = stream.declared_sequence.max(*sequence);
            }
            stream.apply_record(index, &own, record)?;
        }
        Ok(Self { history: index.history, group_calls, own, stream })
    }

    /// Returns the sequences that ever arrived, as messages or in gap notices.
    pub fn get_received(&self) -> &BTreeSet<Sequence> {
        &self.stream.received
    }

    /// Returns the time by which a membership must have ended if the peer lacks a part of it at `time`: seven retention
    /// periods earlier, and before a `long_absence`. An incomplete peer may have yet to read that notice.
    pub fn find_drop_limit(&self, time: Time) -> Option<Time> {
        let notice_time = if self.own.is_complete { self.own.notice_time? } else { time };
        Some(find_drop_limit(self.history, time)?.min(notice_time))
    }

    /// Returns an upper bound of the sequences in the memberships that can have been dropped by `time`.
    pub fn find_last_dropped(&self, time: Time) -> Option<Sequence> {
        let drop_limit = self.find_drop_limit(time)?;
        let is_old = |call: &&&Call| call.get_start().time <= drop_limit;
        let get_previous_sequence = |call: &&Call| match (&call.action, call.get_response()?) {
            (Action::Send { is_keyed: false, .. }, Response::Sent { sequence }) => Some(sequence - 1),
            _ => None,
        };
        let limit = self.group_calls.iter().skip_while(is_old).filter_map(get_previous_sequence).min();
        self.own
            .removals
            .iter()
            .filter(is_old)
            .map(|call| get_last_sequence(call).or(limit).unwrap_or(Sequence::MAX))
            .max()
    }

    /// Returns whether the peer has skipped `sequence` or is complete without it, and no `long_absence` stands for it.
    pub fn is_missing(&self, sequence: Sequence) -> bool {
        let time = match self.stream.retained.range(sequence..).next() {
            Some((&next, &time)) if next != sequence => time,
            None if self.own.is_complete => self.history.last_stamp.time,
            _ => return false,
        };
        self.find_last_dropped(time) < Some(sequence)
    }
}

impl Stream {
    fn apply_record(
        &mut self,
        index @ HistoryIndex { history, floors, .. }: &HistoryIndex,
        own: &PeerHistory,
        record: &SubscriberRecord,
    ) -> Result<(), Violation> {
        match record.observation {
            Observation::ProcessEnded => (self.local_ack, self.ack_floor) = (0, self.ack_floor.min(self.saved_ack)),
            Observation::Closed { ref acks } => {
                self.saved_ack = self.saved_ack.max(own.find_sequence(acks).unwrap_or(0))
            }
            Observation::Subscribed { ref cursors } => {
                let earlier_acks = own.iter_confirmed_acks().filter(|(_, end, _)| *end < record.stamp);
                let confirmed_ack = earlier_acks.map(|(_, _, sequence)| sequence).max().unwrap_or(0);
                self.start_subscription(own.find_sequence(cursors), confirmed_ack);
            }
            Observation::Acked { sequence, .. } => {
                self.declared_sequence = self.declared_sequence.max(sequence);
                self.local_ack = self.local_ack.max(sequence);
            }
            Observation::Message { sequence, .. } => self.receive_range(index, sequence, sequence, record)?,
            Observation::Gap { first_sequence, last_sequence, reason, .. } => {
                let limit = match reason {
                    GapReason::Acknowledged => self.declared_sequence,
                    GapReason::Expired | GapReason::Purged => {
                        floors.iter().fold(history.sequence_floor, Sequence::max) + history.calls.len() as Sequence
                    }
                    GapReason::Lost => 0,
                };
                if last_sequence > limit {
                    return Promise::GapOnlyIfExpired.fail(format!("expected no sequence above {limit}: {record:?}"));
                }
                self.receive_range(index, first_sequence, last_sequence, record)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn start_subscription(&mut self, cursor: Option<Sequence>, confirmed_ack: Sequence) {
        self.declared_sequence = self.declared_sequence.max(cursor.unwrap_or(0));
        self.position = cursor.unwrap_or(0);
        self.saved_ack = self.saved_ack.max(confirmed_ack);
        self.ack_floor = if cursor.is_some() { 0 } else { self.saved_ack.max(self.local_ack) };
        self.retained.split_off(&(self.declared_sequence + 1));
    }

    fn receive_range(
        &mut self,
        index: &HistoryIndex,
        first: Sequence,
        last: Sequence,
        record: &SubscriberRecord,
    ) -> Result<(), Violation> {
        if first <= self.position || last < first {
            return Promise::NoDuplicates.fail(format!("expected a sequence above {}, got {record:?}", self.position));
        }
        if first <= self.ack_floor {
            return Promise::AcksHold.fail(format!("sequence {} was acknowledged, got {record:?}", self.ack_floor));
        }
        if self
            .retained
            .range(first..)
            .next()
            .is_some_and(|(&next, _)| next != first && !(next <= last && index.floors.precedes(next)))
        {
            return Promise::NoDuplicates.fail(format!("a later sequence arrived before {record:?}"));
        }
        self.position = last;
        let iter_sequences = || index.floors.iter_possible(first, last, index.history.calls.len());
        self.received.extend(iter_sequences());
        self.retained.extend(iter_sequences().map(|sequence| (sequence, record.stamp.time)));
        Ok(())
    }
}

impl PeerHistory<'_> {
    /// Returns the start, end and sequence of each confirmed ack.
    pub fn iter_confirmed_acks(&self) -> impl Iterator<Item = (Stamp, Stamp, Sequence)> {
        self.acks.iter().filter_map(|call| {
            let Action::Ack { sequence } = call.action else { return None };
            call.get_response().and(call.get_end()).map(|end| (call.get_start(), end, sequence))
        })
    }

    /// Returns the sequence of this group in a list of cursors or acks.
    pub fn find_sequence(&self, sequences: &[(GroupNumber, Sequence)]) -> Option<Sequence> {
        sequences.iter().find(|(group, _)| *group == self.group).map(|(_, sequence)| *sequence)
    }
}
