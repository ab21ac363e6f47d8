//! The promises about the sequences that messages get.

use std::collections::BTreeMap;

use listcast_group::{Response, Sequence};

use super::{Promise, Violation};
use crate::history::{Call, GroupNumber, History, MessageNumber, Observation, Stamp};

/// The part of a group's log that acknowledgments and deliveries have revealed.
#[derive(Debug, Default)]
pub(super) struct GroupLog {
    /// Each known message, and when an application first learned its sequence.
    pub messages: BTreeMap<Sequence, (MessageNumber, Stamp)>,
    pub sequences: BTreeMap<MessageNumber, Sequence>,
}

pub(super) type GroupLogs = BTreeMap<GroupNumber, GroupLog>;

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
        self.messages.iter().rev().find(|(_, (_, known))| *known < stamp).map_or(0, |(sequence, _)| *sequence)
    }
}

/// Merges all acknowledgments and deliveries, and fails where they disagree.
pub(super) fn build_group_logs(history: &History) -> Result<GroupLogs, Violation> {
    let mut logs = GroupLogs::new();
    let mut message_groups = BTreeMap::new();
    for call in &history.calls {
        let log = logs.entry(call.group).or_default();
        let Some(message) = call.get_message() else { continue };
        message_groups.insert(message, call.group);
        if let (Some(Response::Sent { sequence }), Some(end)) = (call.get_response(), call.get_end()) {
            log.insert_message(*sequence, message, end)
                .or_else(|conflict| Promise::OneSequence.fail(format!("{conflict}: {call}")))?;
        }
    }
    for record in &history.records {
        let Observation::Message { group, sequence, message } = record.observation else { continue };
        let Some(message) = message.filter(|message| message_groups.get(message) == Some(&group)) else {
            return Promise::OneSequence.fail(format!("nobody sent this message to this group: {record:?}"));
        };
        let inserted = logs.entry(group).or_default().insert_message(sequence, message, record.stamp);
        inserted.or_else(|conflict| Promise::OneSequence.fail(format!("{conflict}: {record:?}")))?;
    }
    Ok(logs)
}

/// Fails if a message has a sequence although every call that sent it was refused.
pub(super) fn check_refused_sends(history: &History, logs: &GroupLogs) -> Result<(), Violation> {
    for call in history.calls.iter().filter(|call| call.is_refused()) {
        let Some(sequence) = logs[&call.group].find_sequence(call) else { continue };
        if history.calls.iter().filter(|other| other.get_message() == call.get_message()).all(Call::is_refused) {
            return Promise::RefusedHasNoEffect.fail(format!("{call} was delivered as sequence {sequence}"));
        }
    }
    Ok(())
}

/// Fails if a send precedes one that was known before it started, or an earlier send of the same peer.
pub(super) fn check_send_order(history: &History, logs: &GroupLogs) -> Result<(), Violation> {
    let mut call_counts = BTreeMap::<MessageNumber, usize>::new();
    for message in history.calls.iter().filter_map(Call::get_message) {
        *call_counts.entry(message).or_default() += 1;
    }
    let mut previous_sends = BTreeMap::new();
    // Any of the calls that share an idempotency key may be the effective one, which `linearizability` resolves.
    for call in history.calls.iter().filter(|call| call.get_message().is_some_and(|message| call_counts[&message] == 1))
    {
        let log = &logs[&call.group];
        let Some(sequence) = log.find_sequence(call) else { continue };
        let known_sequence = log.get_last_known_sequence(call.get_start());
        if sequence <= known_sequence {
            return Promise::SendOrder
                .fail(format!("{call} has sequence {sequence}, but {known_sequence} was known before it started"));
        }
        if let Some((previous_sequence, previous)) = previous_sends.insert((call.peer, call.group), (sequence, call))
            && previous_sequence > sequence
        {
            return Promise::SendOrder
                .fail(format!("{previous} has sequence {previous_sequence}, but the later {call} has {sequence}"));
        }
    }
    Ok(())
}
