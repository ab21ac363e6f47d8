//! The promises about what one subscriber sees: no duplicates, acks hold, and gap notices are justified.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use listcast_group::{GapReason, Response, Sequence};
use listcast_wire::Time;

use super::membership::{get_last_sequence, is_removal};
use super::messages::GroupLogs;
use super::{Promise, Violation};
use crate::history::{Action, Call, GroupNumber, History, Observation, PeerNumber, Stamp, SubscriberRecord};

/// What one peer has seen of one group.
#[derive(Debug, Default)]
struct Stream {
    /// The sequences that ever arrived, as messages or in gap notices.
    received: BTreeSet<Sequence>,
    /// The subset of `received` that the application still has. A subscription discards those above its resume point.
    retained: BTreeSet<Sequence>,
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
    /// Up to this sequence, what has arrived need not be repeated: its membership ended seven retention periods ago.
    forgotten_through: Sequence,
    /// These need not arrive at all: their membership ended, and the peer then read nothing for seven retention periods.
    dropped_ranges: Vec<RangeInclusive<Sequence>>,
}

/// The sequences that each peer has received.
#[derive(Debug)]
pub(super) struct Coverage {
    streams: BTreeMap<(GroupNumber, PeerNumber), Stream>,
    complete_peers: BTreeSet<PeerNumber>,
}

impl Coverage {
    /// Returns each peer that has received something of `group`, with the sequences.
    pub fn iter_receivers(&self, group: GroupNumber) -> impl Iterator<Item = (PeerNumber, &BTreeSet<Sequence>)> {
        self.streams.range((group, 0)..(group + 1, 0)).map(|((_, peer), stream)| (*peer, &stream.received))
    }

    /// Returns whether `peer` may have got a `long_absence` instead of the events of an ended membership.
    pub fn may_miss_events(&self, group: GroupNumber, peer: PeerNumber) -> bool {
        self.streams.get(&(group, peer)).is_some_and(|stream| !stream.dropped_ranges.is_empty())
    }

    /// Returns whether `peer` has skipped `sequence`, or is complete without it.
    pub fn is_missing(&self, group: GroupNumber, peer: PeerNumber, sequence: Sequence) -> bool {
        let stream = self.streams.get(&(group, peer));
        if stream.is_some_and(|stream| stream.dropped_ranges.iter().any(|range| range.contains(&sequence))) {
            return false;
        }
        let next = stream.and_then(|stream| {
            let sequences = if sequence <= stream.forgotten_through { &stream.received } else { &stream.retained };
            sequences.range(sequence..).next()
        });
        next.map_or(self.complete_peers.contains(&peer), |next| *next != sequence)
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
        if self.retained.last().is_some_and(|highest| first < *highest) && !self.retained.contains(&first) {
            return Promise::NoDuplicates.fail(format!("a later sequence arrived before {record:?}"));
        }
        self.position = last;
        self.received.extend(first..=last);
        self.retained.extend(first..=last);
        Ok(())
    }
}

/// Returns the start, end and sequence of each confirmed ack of `peer` in `group`.
fn iter_confirmed_acks(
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
pub(super) fn check_subscriptions(history: &History, complete_peers: &[PeerNumber]) -> Result<Coverage, Violation> {
    let groups: BTreeSet<GroupNumber> = history.calls.iter().map(|call| call.group).collect();
    let mut streams = BTreeMap::<(GroupNumber, PeerNumber), Stream>::new();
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
                    GapReason::Expired => history.calls.len() as Sequence,
                    GapReason::Purged | GapReason::Lost => 0,
                };
                if last_sequence > limit {
                    return Promise::GapOnlyIfExpired.fail(format!("expected no sequence above {limit}: {record:?}"));
                }
                stream.receive_range(first_sequence, last_sequence, record)?;
            }
            Observation::Joined { .. } | Observation::Left { .. } => {}
        }
    }
    for (&(group, peer), stream) in &mut streams {
        stream.forgotten_through = find_last_forgotten(history, group, peer, history.last_stamp.time).unwrap_or(0);
        stream.dropped_ranges = list_dropped_ranges(history, group, peer);
    }
    Ok(Coverage { streams, complete_peers: complete_peers.iter().copied().collect() })
}

/// Returns an upper bound of the sequences in the memberships of `peer` that ended seven retention periods before `time`.
fn find_last_forgotten(history: &History, group: GroupNumber, peer: PeerNumber, time: Time) -> Option<Sequence> {
    let is_old = |call: &&Call| call.get_start().time + history.retention * 7 <= time;
    let get_previous_sequence = |call: &Call| match (&call.action, call.get_response()?) {
        (Action::Send { is_keyed: false, .. }, Response::Sent { sequence }) => Some(sequence - 1),
        _ => None,
    };
    let limit = history.iter_group_calls(group).skip_while(is_old).filter_map(get_previous_sequence).min();
    let removals = history.iter_group_calls(group).take_while(is_old).filter(|call| is_removal(call, peer));
    removals.map(|call| get_last_sequence(call).or(limit).unwrap_or(Sequence::MAX)).max()
}

/// Returns, for each time that `peer` read no event for seven retention periods, the sequences that were forgotten meanwhile.
fn list_dropped_ranges(history: &History, group: GroupNumber, peer: PeerNumber) -> Vec<RangeInclusive<Sequence>> {
    let events =
        history.records.iter().filter(|record| record.peer == peer).filter_map(|record| match record.observation {
            Observation::Message { group: other, sequence, .. }
            | Observation::Gap { group: other, last_sequence: sequence, .. } => {
                Some((record.stamp.time, if other == group { sequence } else { 0 }))
            }
            Observation::Joined { .. } | Observation::Left { .. } => Some((record.stamp.time, 0)),
            _ => None,
        });
    let (mut ranges, mut previous_time, mut received) = (Vec::new(), Time(0), 0);
    for (time, sequence) in events.chain([(history.last_stamp.time, 0)]) {
        if previous_time + history.retention * 7 <= time {
            let last_forgotten = find_last_forgotten(history, group, peer, time).filter(|&last| last >= received);
            ranges.extend(last_forgotten.map(|last| received + 1..=last));
        }
        (previous_time, received) = (time, sequence.max(received));
    }
    ranges
}

/// Fails on an expiry notice unless a whole retention period without provable progress lies between the send of its
/// first message and the notice. A confirmed ack above all earlier ones proves progress.
pub(super) fn check_gaps(history: &History, logs: &GroupLogs) -> Result<(), Violation> {
    for record in &history.records {
        let Observation::Gap { group, first_sequence, reason: GapReason::Expired, .. } = record.observation else {
            continue;
        };
        // A message takes effect after the start of every send with a lower or equal sequence.
        let earlier_sends = history.iter_group_calls(group).filter(|call| {
            matches!(call.action, Action::Send { is_keyed: false, .. })
                && logs[&group].find_sequence(call).is_some_and(|sequence| sequence <= first_sequence)
        });
        let mut idle_since = earlier_sends.map(|call| call.get_start().time).max().unwrap_or(Time(0));
        let mut longest_idle_time = std::time::Duration::ZERO;
        for (start, end, sequence) in iter_confirmed_acks(history, group, record.peer) {
            if end < record.stamp && sequence > get_declared_sequence(history, group, record.peer, start, end) {
                longest_idle_time = longest_idle_time.max(end.time - idle_since);
                idle_since = idle_since.max(start.time);
            }
        }
        longest_idle_time = longest_idle_time.max(record.stamp.time - idle_since);
        if longest_idle_time < history.retention {
            return Promise::GapOnlyIfExpired.fail(format!(
                "at most {longest_idle_time:?} without progress, retention {:?}: {record:?}",
                history.retention
            ));
        }
    }
    Ok(())
}

/// Returns the highest sequence that `peer` declared processed before `end`, other than by the call at `call_start`.
fn get_declared_sequence(
    history: &History,
    group: GroupNumber,
    peer: PeerNumber,
    call_start: Stamp,
    end: Stamp,
) -> u64 {
    let records = history.records.iter().filter(|record| record.peer == peer && record.stamp < end);
    let recorded = records.filter_map(|record| match &record.observation {
        Observation::Acked { group: other, sequence } if *other == group => Some(*sequence),
        Observation::Subscribed { cursors } => cursors.iter().find(|(other, _)| *other == group).map(|entry| entry.1),
        _ => None,
    });
    let called = history.iter_group_calls(group).filter_map(|call| match call.action {
        Action::Ack { sequence } if call.peer == peer && call.get_start() < call_start => Some(sequence),
        _ => None,
    });
    recorded.chain(called).max().unwrap_or(0)
}
