//! The promises about what one subscriber sees: no duplicates, and acks hold.

use std::collections::{BTreeMap, BTreeSet};

use listcast_group::{GapReason, Response, Sequence};
use listcast_wire::Time;

use super::membership::{get_last_sequence, is_removal};
use super::retention::find_drop_limit;
use super::{Promise, Violation};
use crate::history::{Action, Call, GroupNumber, History, Observation, PeerNumber, Stamp, SubscriberRecord};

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

/// The sequences that each peer has received.
#[derive(Debug)]
pub(super) struct Coverage<'a> {
    history: &'a History,
    /// When each peer last read `long_absence`.
    notice_times: BTreeMap<PeerNumber, Time>,
    streams: BTreeMap<(GroupNumber, PeerNumber), Stream>,
    complete_peers: BTreeSet<PeerNumber>,
}

impl Coverage<'_> {
    /// Returns each peer that has received something of `group`, with the sequences.
    pub fn iter_receivers(&self, group: GroupNumber) -> impl Iterator<Item = (PeerNumber, &BTreeSet<Sequence>)> {
        self.streams.range((group, 0)..(group + 1, 0)).map(|((_, peer), stream)| (*peer, &stream.received))
    }

    /// Returns the time by which a membership must have ended if `peer` lacks a part of it at `time`: seven retention
    /// periods earlier, and before a `long_absence`. An incomplete peer may have yet to read that notice.
    pub fn find_drop_limit(&self, peer: PeerNumber, time: Time) -> Option<Time> {
        let notice_time = if self.complete_peers.contains(&peer) { *self.notice_times.get(&peer)? } else { time };
        Some(find_drop_limit(self.history, time)?.min(notice_time))
    }

    /// Returns an upper bound of the sequences in the memberships of `peer` that can have been dropped by `time`.
    pub fn find_last_dropped(&self, group: GroupNumber, peer: PeerNumber, time: Time) -> Option<Sequence> {
        let drop_limit = self.find_drop_limit(peer, time)?;
        let is_old = |call: &&Call| call.get_start().time <= drop_limit;
        let get_previous_sequence = |call: &Call| match (&call.action, call.get_response()?) {
            (Action::Send { is_keyed: false, .. }, Response::Sent { sequence }) => Some(sequence - 1),
            _ => None,
        };
        let limit = self.history.iter_group_calls(group).skip_while(is_old).filter_map(get_previous_sequence).min();
        let removals = self.history.iter_group_calls(group).take_while(is_old).filter(|call| is_removal(call, peer));
        removals.map(|call| get_last_sequence(call).or(limit).unwrap_or(Sequence::MAX)).max()
    }

    /// Returns whether `peer` has skipped `sequence` or is complete without it, and no `long_absence` stands for it.
    pub fn is_missing(&self, group: GroupNumber, peer: PeerNumber, sequence: Sequence) -> bool {
        let time = match self.streams.get(&(group, peer)).and_then(|stream| stream.retained.range(sequence..).next()) {
            Some((&next, &time)) if next != sequence => time,
            None if self.complete_peers.contains(&peer) => self.history.last_stamp.time,
            _ => return false,
        };
        self.find_last_dropped(group, peer, time) < Some(sequence)
    }
}

impl Stream {
    fn start_subscription(&mut self, cursor: Option<Sequence>, confirmed_ack: Sequence) {
        self.declared_sequence = self.declared_sequence.max(cursor.unwrap_or(0));
        self.position = cursor.unwrap_or(0);
        self.saved_ack = self.saved_ack.max(confirmed_ack);
        self.ack_floor = if cursor.is_some() { 0 } else { self.saved_ack.max(self.local_ack) };
        self.retained.split_off(&(self.declared_sequence + 1));
    }

    fn receive_range(&mut self, first: Sequence, last: Sequence, record: &SubscriberRecord) -> Result<(), Violation> {
        if first <= self.position || last < first {
            return Promise::NoDuplicates.fail(format!("expected a sequence above {}, got {record:?}", self.position));
        }
        if first <= self.ack_floor {
            return Promise::AcksHold.fail(format!("sequence {} was acknowledged, got {record:?}", self.ack_floor));
        }
        if self.retained.range(first..).next().is_some_and(|(next, _)| *next != first) {
            return Promise::NoDuplicates.fail(format!("a later sequence arrived before {record:?}"));
        }
        self.position = last;
        self.received.extend(first..=last);
        self.retained.extend((first..=last).map(|sequence| (sequence, record.stamp.time)));
        Ok(())
    }
}

/// Returns the start, end and sequence of each confirmed ack of `peer` in `group`.
pub(super) fn iter_confirmed_acks(
    history: &History,
    group: GroupNumber,
    peer: PeerNumber,
) -> impl Iterator<Item = (Stamp, Stamp, Sequence)> {
    history.iter_group_calls(group).filter(move |call| call.peer == peer).filter_map(|call| {
        let Action::Ack { sequence } = call.action else { return None };
        call.get_response().and(call.get_end()).map(|end| (call.get_start(), end, sequence))
    })
}

/// Replays every subscription, and returns what each peer has received.
pub(super) fn check_subscriptions<'a>(
    history: &'a History,
    complete_peers: &[PeerNumber],
) -> Result<Coverage<'a>, Violation> {
    let groups: BTreeSet<GroupNumber> = history.calls.iter().map(|call| call.group).collect();
    let mut streams = BTreeMap::<(GroupNumber, PeerNumber), Stream>::new();
    let mut notice_times = BTreeMap::new();
    let mut calls = history.calls.iter().peekable();
    for record in &history.records {
        while let Some(call) = calls.next_if(|call| call.get_start() < record.stamp) {
            if let Action::Ack { sequence } = call.action {
                let stream = streams.entry((call.group, call.peer)).or_default();
                stream.declared_sequence = stream.declared_sequence.max(sequence);
            }
        }
        let peer = record.peer;
        match &record.observation {
            Observation::ProcessEnded => {
                for &group in &groups {
                    let stream = streams.entry((group, peer)).or_default();
                    (stream.local_ack, stream.ack_floor) = (0, stream.ack_floor.min(stream.saved_ack));
                }
            }
            Observation::Closed { acks } => {
                for &(group, sequence) in acks {
                    let stream = streams.entry((group, peer)).or_default();
                    stream.saved_ack = stream.saved_ack.max(sequence);
                }
            }
            Observation::Subscribed { cursors } => {
                for &group in &groups {
                    let cursor = cursors.iter().find(|(other, _)| *other == group).map(|(_, cursor)| *cursor);
                    let earlier_acks =
                        iter_confirmed_acks(history, group, peer).filter(|(_, end, _)| *end < record.stamp);
                    let confirmed_ack = earlier_acks.map(|(_, _, sequence)| sequence).max().unwrap_or(0);
                    streams.entry((group, peer)).or_default().start_subscription(cursor, confirmed_ack);
                }
            }
            &Observation::Acked { group, sequence } => {
                let stream = streams.entry((group, peer)).or_default();
                stream.declared_sequence = stream.declared_sequence.max(sequence);
                stream.local_ack = stream.local_ack.max(sequence);
            }
            &Observation::Message { group, sequence, .. } => {
                streams.entry((group, peer)).or_default().receive_range(sequence, sequence, record)?;
            }
            &Observation::Gap { group, first_sequence, last_sequence, reason } => {
                let stream = streams.entry((group, peer)).or_default();
                let limit = match reason {
                    GapReason::Acknowledged => stream.declared_sequence,
                    GapReason::Expired | GapReason::Purged => history.calls.len() as Sequence,
                    GapReason::Lost => 0,
                };
                if last_sequence > limit {
                    return Promise::GapOnlyIfExpired.fail(format!("expected no sequence above {limit}: {record:?}"));
                }
                stream.receive_range(first_sequence, last_sequence, record)?;
            }
            Observation::LongAbsence => notice_times.extend([(peer, record.stamp.time)]),
            Observation::Joined { .. } | Observation::Left { .. } | Observation::DiskErased => {}
        }
    }
    Ok(Coverage { history, streams, notice_times, complete_peers: complete_peers.iter().copied().collect() })
}
