//! The floors to which shards have skipped their sequences, and the promise that each skip has a cause.

use std::collections::{BTreeMap, BTreeSet};

use listcast_group::{Event, Response, Sequence};

use super::{Promise, Violation};
use crate::history::{History, Observation, Stamp};

/// Every floor is a multiple of this, and two floors differ by more.
const FLOOR_ALIGNMENT: Sequence = 512;
/// No history reaches this without a skip.
const MIN_FLOOR: Sequence = 1 << 45;
const MAX_SEQUENCE: Sequence = 1 << 53;

/// The floors that results and events have shown. A send or a creation may get the sequence after one of them.
#[derive(Default)]
pub(super) struct SkipFloors(BTreeSet<Sequence>);

fn find_used_sequence(response: &Response) -> Option<Sequence> {
    match *response {
        Response::Sent { sequence: first_sequence }
        | Response::Created { first_sequence }
        | Response::Joined { first_sequence } => Some(first_sequence),
        Response::Deleted { last_sequence } | Response::Left { last_sequence } | Response::Purged { last_sequence } => {
            Some(last_sequence)
        }
        Response::Group(ref info) => Some(info.last_sequence),
        Response::Messages(ref page) => page.messages.last().map(|message| message.sequence),
        _ => None,
    }
}

fn iter_used_sequences(history: &History) -> impl Iterator<Item = (Stamp, Sequence)> {
    let results = history.calls.iter().filter_map(|call| call.get_end().zip(call.get_response()));
    let feature_results = history.features.calls.iter().filter_map(|call| call.get_response());
    let records = history.records.iter().filter_map(|record| match record.observation {
        Observation::Message { sequence, .. }
        | Observation::Joined { first_sequence: sequence, .. }
        | Observation::Gap { last_sequence: sequence, .. } => Some((record.stamp, sequence)),
        _ => None,
    });
    let feature_events = history.features.events.iter().filter_map(|(stamp, _, event)| match *event {
        Event::Message { sequence, .. } => Some((*stamp, sequence)),
        _ => None,
    });
    let results =
        results.chain(feature_results).filter_map(|(end, response)| Some((end, find_used_sequence(response)?)));
    results.chain(records).chain(feature_events)
}

fn precedes_marker_loss(history: &History, stamp: Stamp) -> bool {
    history.marker_loss_time.is_none_or(|time| stamp.time < time)
}

/// Fails if a group that may have started above a skip has skipped again without a cause.
fn check_first_skips(history: &History) -> Result<(), Violation> {
    let mut first_sequences = BTreeMap::new();
    for call in history.calls.iter().filter(|call| call.get_end().is_some_and(|end| precedes_marker_loss(history, end)))
    {
        if let Some(&Response::Sent { sequence }) = call.get_response()
            && first_sequences.entry(call.group).or_insert(sequence).abs_diff(sequence)
                > history.calls.len() as Sequence
        {
            return Promise::SkipOnlyIfUnproven.fail(format!("{call} skips before every power loss and disk fault"));
        }
    }
    Ok(())
}

impl SkipFloors {
    /// Fails on a skip that precedes every loss of a marker, and on a sequence that JavaScript cannot represent.
    pub fn collect(history: &History) -> Result<Self, Violation> {
        let max_unskipped = history.sequence_floor + (history.calls.len() + history.features.calls.len()) as Sequence;
        if history.has_interrupted_formation {
            check_first_skips(history)?;
        }
        let mut candidates = BTreeSet::new();
        for (stamp, sequence) in iter_used_sequences(history) {
            if sequence >= MAX_SEQUENCE {
                return Promise::OneSequence.fail(format!("sequence {sequence} is not below 2^53"));
            }
            if sequence > MIN_FLOOR && !(history.sequence_floor..=max_unskipped + 1).contains(&sequence) {
                if !history.has_interrupted_formation && precedes_marker_loss(history, stamp) {
                    let details = format!("sequence {sequence} at {stamp:?} precedes every power loss and disk fault");
                    return Promise::SkipOnlyIfUnproven.fail(details);
                }
                candidates.insert(sequence / FLOOR_ALIGNMENT * FLOOR_ALIGNMENT);
            }
        }
        let is_floor = |candidate: &&Sequence| !candidates.contains(&(**candidate - FLOOR_ALIGNMENT));
        Ok(Self(candidates.iter().filter(is_floor).copied().collect()))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Sequence> {
        self.0.iter().copied()
    }

    /// Returns whether `sequence` can be the first one after a skip.
    pub fn precedes(&self, sequence: Sequence) -> bool {
        self.0.contains(&sequence.wrapping_sub(1))
    }

    /// Returns whether `sequence` can be the next message after `previous`.
    pub fn can_follow(&self, previous: Sequence, sequence: Sequence) -> bool {
        sequence == previous + 1 || (previous < sequence && self.precedes(sequence))
    }

    /// Returns the sequences of `first..=last` that one of `send_count` sends can have.
    pub fn iter_possible(&self, first: Sequence, last: Sequence, send_count: usize) -> impl Iterator<Item = Sequence> {
        let starts = [first].into_iter().chain(self.0.range(first..).map(|floor| floor + 1));
        let has_skip = last - first >= MIN_FLOOR || self.0.range(first..last.max(first)).next().is_some();
        starts.flat_map(move |start| start..=if has_skip { last.min(start + send_count as Sequence) } else { last })
    }
}
