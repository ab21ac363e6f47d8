//! The promises about the sequences that messages get.

use std::collections::BTreeMap;

use listcast_group::{Response, Sequence};
use rustc_hash::FxHashSet;

use super::index::GroupHistory;
use super::{Promise, Violation};
use crate::history::{Call, MessageNumber, Observation, Stamp};

/// The part of a group's log that acknowledgments and deliveries have revealed.
#[derive(Debug, Default)]
pub(super) struct GroupLog {
    /// Each known message, and when an application first learned its sequence.
    pub messages: BTreeMap<Sequence, (MessageNumber, Stamp)>,
    sequences: BTreeMap<MessageNumber, Sequence>,
    /// Each rise of the highest known sequence.
    known_sequences: Vec<(Stamp, Sequence)>,
}

impl GroupLog {
    fn insert_message(&mut self, sequence: Sequence, message: MessageNumber, stamp: Stamp) -> Result<(), String> {
        let (known_message, first_stamp) = self.messages.entry(sequence).or_insert((message, stamp));
        *first_stamp = stamp.min(*first_stamp);
        if *known_message != message {
            return Err(format!("sequence {sequence} names messages {known_message} and {message}"));
        }
        match *self.sequences.entry(message).or_insert(sequence) {
            known_sequence if known_sequence == sequence => Ok(()),
            known_sequence => Err(format!("message {message} has sequences {known_sequence} and {sequence}")),
        }
    }

    /// Returns the sequence of the message that `call` sends, if it is known.
    pub fn find_sequence(&self, call: &Call) -> Option<Sequence> {
        self.sequences.get(&call.get_message()?).copied()
    }

    /// Returns the highest sequence that an application knew of before `stamp`.
    pub fn get_last_known_sequence(&self, stamp: Stamp) -> Sequence {
        let known_count = self.known_sequences.partition_point(|(known, _)| *known < stamp);
        known_count.checked_sub(1).map_or(0, |index| self.known_sequences[index].1)
    }
}

/// Merges all acknowledgments and deliveries, and fails where they disagree.
pub(super) fn build_group_log(history: &GroupHistory) -> Result<GroupLog, Violation> {
    let mut log = GroupLog::default();
    let sent_messages: FxHashSet<_> = history.calls.iter().filter_map(|call| call.get_message()).collect();
    for call in &history.calls {
        if let (Some(message), Some(Response::Sent { sequence }), Some(end)) =
            (call.get_message(), call.get_response(), call.get_end())
        {
            log.insert_message(*sequence, message, end)
                .or_else(|conflict| Promise::OneSequence.fail(format!("{conflict}: {call}")))?;
        }
    }
    for record in &history.records {
        let Observation::Message { sequence, message, .. } = record.observation else { continue };
        let Some(message) = message.filter(|message| sent_messages.contains(message)) else {
            return Promise::OneSequence.fail(format!("nobody sent this message to this group: {record:?}"));
        };
        let inserted = log.insert_message(sequence, message, record.stamp);
        inserted.or_else(|conflict| Promise::OneSequence.fail(format!("{conflict}: {record:?}")))?;
    }
    for (&sequence, &(_, stamp)) in &log.messages {
        while log.known_sequences.pop_if(|(known, _)| stamp <= *known).is_some() {}
        log.known_sequences.push((stamp, sequence));
    }
    Ok(log)
}

/// Fails if a message has a sequence although every call that sent it was refused.
pub(super) fn check_refused_sends(calls: &[&Call], log: &GroupLog) -> Result<(), Violation> {
    for call in calls.iter().filter(|call| call.is_refused()) {
        let Some(sequence) = log.find_sequence(call) else { continue };
        if calls.iter().all(|other| other.get_message() != call.get_message() || other.is_refused()) {
            return Promise::RefusedHasNoEffect.fail(format!("{call} was delivered as sequence {sequence}"));
        }
    }
    Ok(())
}

/// Fails if a send precedes one that was known before it started, or an earlier send of the same peer.
pub(super) fn check_send_order(calls: &[&Call], log: &GroupLog) -> Result<(), Violation> {
    let mut call_counts = BTreeMap::<MessageNumber, usize>::new();
    for message in calls.iter().filter_map(|call| call.get_message()) {
        *call_counts.entry(message).or_default() += 1;
    }
    let mut previous_sends = BTreeMap::new();
    // Any of the calls that share an idempotency key may be the effective one, which `linearizability` resolves.
    for call in calls.iter().filter(|call| call.get_message().is_some_and(|message| call_counts[&message] == 1)) {
        let Some(sequence) = log.find_sequence(call) else { continue };
        let known_sequence = log.get_last_known_sequence(call.get_start());
        if sequence <= known_sequence {
            return Promise::SendOrder
                .fail(format!("{call} has sequence {sequence}, but {known_sequence} was known before it started"));
        }
        if let Some((previous_sequence, previous)) = previous_sends.insert(call.peer, (sequence, call))
            && previous_sequence > sequence
        {
            return Promise::SendOrder
                .fail(format!("{previous} has sequence {previous_sequence}, but the later {call} has {sequence}"));
        }
    }
    Ok(())
}
