//! Checks that a group has one order, which agrees with real time and with each sender's call order.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::model::{Call, Group, Model, NEVER, PrefixMaximum};
use super::{Promise, Report};
use crate::history::{Event, HOME_PREFIX, Microseconds, Operation, Outcome};

/// A sender and its message number.
type MessageId<'a> = (&'a str, u64);

/// All attempts to send one message, and what was observed of it.
struct Message<'a> {
    attempts: Vec<&'a Call<'a>>,
    sequence: Option<u64>,
    first_observation_time: Microseconds,
}

impl<'a> Message<'a> {
    /// Returns the first and the last attempt that can have been the one that took effect.
    fn find_effective_attempts(&self, clock_error: Microseconds) -> Option<(&'a Call<'a>, &'a Call<'a>)> {
        let deadline = self.first_observation_time + clock_error;
        let mut attempts = self.attempts.iter().filter(|call| !call.is_refused() && call.call_time <= deadline);
        let first = attempts.next()?;
        Some((first, attempts.next_back().unwrap_or(first)))
    }
}

/// What the history proves about a group's order.
pub struct Order<'a> {
    /// The first attempt that can have saved each observed sequence.
    pub sends: BTreeMap<u64, &'a Call<'a>>,
    observations: PrefixMaximum<Microseconds, u64>,
    later_sends: PrefixMaximum<Reverse<Microseconds>, Reverse<u64>>,
    clock_error: Microseconds,
}

impl<'a> Order<'a> {
    pub fn check(model: &Model, group: &'a Group<'a>, report: &mut Report) -> Self {
        let messages = collect_messages(model, group, report);
        let sends = assign_sequences(model, &messages, report);
        let later_sends =
            PrefixMaximum::new(sends.iter().map(|(sequence, call)| (Reverse(call.call_time), Reverse(*sequence))));
        let observations = PrefixMaximum::new(iter_observations(group));
        let order = Self { sends, observations, later_sends, clock_error: model.clock_error };
        report.add_count("messages saved", order.sends.len() as u64);
        order.check_consecutive_sequences(model, group, &messages, report);
        order.check_real_time(model, group, report);
        check_send_order(model, &messages, report);
        check_retries(model, &messages, report);
        check_key_conflicts(model, group, &messages, report);
        order
    }

    /// Returns a lower bound of the group's last sequence when `call` was made.
    pub fn get_sequence_before(&self, call: &Call) -> u64 {
        self.get_sequence_at(call.call_time)
    }

    /// Returns a lower bound of the group's last sequence at `time`.
    pub fn get_sequence_at(&self, time: Microseconds) -> u64 {
        self.observations.find_maximum_below(time - self.clock_error).unwrap_or(0)
    }

    /// Returns an upper bound of the group's last sequence when `call` took effect.
    pub fn get_sequence_after(&self, call: &Call) -> u64 {
        let next = self.later_sends.find_maximum_below(Reverse(call.effect_deadline + self.clock_error));
        next.map_or(u64::MAX, |Reverse(sequence)| sequence.saturating_sub(1))
    }

    /// Returns an upper bound of the last sequence that a purge of `group` has dropped at `time`.
    pub fn get_purge_bound(&self, group: &Group, time: Microseconds) -> u64 {
        let purges = group.iter_purges().filter(|call| call.call_time <= time + self.clock_error);
        purges.map(|call| call.get_result().unwrap_or_else(|| self.get_sequence_after(call))).max().unwrap_or(0)
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.observations.find_maximum_below(NEVER).unwrap_or(0)
    }

    fn check_consecutive_sequences(
        &self,
        model: &Model,
        group: &Group,
        messages: &BTreeMap<MessageId, Message>,
        report: &mut Report,
    ) {
        let possible_count =
            messages.values().filter(|message| message.attempts.iter().any(|call| !call.is_refused())).count();
        let last_sequence = self.get_last_sequence();
        if last_sequence > possible_count as u64 + compute_floor_bound(model, group) {
            let name = group.name;
            let description =
                format!("{name:?} reached sequence {last_sequence} with {possible_count} unrefused messages");
            report.add_violation(Promise::OneOrder, description);
        }
    }

    fn check_real_time(&self, model: &Model, group: &Group, report: &mut Report) {
        let mut report_stale = |call: &Call, previous_sequence: u64| {
            let observed = self.get_sequence_before(call);
            if previous_sequence < observed {
                let call = model.format_call(call);
                let description =
                    format!("{call} follows sequence {previous_sequence}, but {observed} was observed before it");
                report.add_violation(Promise::RealTime, description);
            }
        };
        for (sequence, call) in &self.sends {
            report_stale(call, sequence.saturating_sub(1));
        }
        for call in &group.calls {
            if matches!(
                call.operation,
                Operation::Create { .. } | Operation::Delete | Operation::Purge | Operation::Show
            ) && let Some(sequence) = get_reached_sequence(call)
            {
                report_stale(call, sequence);
            }
        }
    }
}

/// Returns an upper bound of the sequences that `group` may have skipped: a create starts above those of the groups that
/// were deleted seven retention periods earlier, or at any earlier time if its prefix may have a home site.
fn compute_floor_bound(model: &Model, group: &Group) -> u64 {
    let min_age = if group.name.starts_with(HOME_PREFIX) { 0 } else { 7 * model.retention };
    let creates =
        group.calls.iter().filter(|call| matches!(call.operation, Operation::Create { .. }) && !call.is_refused());
    let Some(create_time) = creates
        .map(|call| call.effect_deadline)
        .max()
        .min(model.peers.values().map(|peer| peer.last_record_time).max())
        .filter(|time| model.start_time + min_age - model.clock_error <= *time)
    else {
        return 0;
    };
    let is_old_deletion = |call: &Call| {
        matches!(call.operation, Operation::Delete)
            && !call.is_refused()
            && call.call_time + min_age - model.clock_error <= create_time
    };
    let folded_groups =
        model.groups.values().filter(|other| other.name != group.name && other.calls.iter().any(is_old_deletion));
    let calls = folded_groups.flat_map(|other| &other.calls);
    calls.filter(|call| matches!(call.operation, Operation::Send { .. }) && !call.is_refused()).count() as u64
}

/// Returns each time at which a result or an event showed that `group` had reached a sequence, and that sequence.
pub fn iter_observations(group: &Group) -> impl Iterator<Item = (Microseconds, u64)> {
    let results = group.calls.iter().filter_map(|call| Some((call.return_time, get_reached_sequence(call)?)));
    results.chain(group.iter_events().filter_map(|(_, time, event)| Some((time, event.get_range()?.1))))
}

/// Returns a sequence that the group had reached when `call` returned.
fn get_reached_sequence(call: &Call) -> Option<u64> {
    match call.operation {
        Operation::Create { .. } | Operation::Join { .. } => Some(call.get_result()?.saturating_sub(1)),
        Operation::Ack { .. } => None,
        _ => call.get_result(),
    }
}

fn collect_messages<'a>(
    model: &Model,
    group: &'a Group<'a>,
    report: &mut Report,
) -> BTreeMap<MessageId<'a>, Message<'a>> {
    let mut messages = BTreeMap::new();
    for call in &group.calls {
        let Operation::Send { message, .. } = call.operation else { continue };
        let empty = Message { attempts: Vec::new(), sequence: None, first_observation_time: NEVER };
        let message = messages.entry((call.peer, *message)).or_insert(empty);
        message.attempts.push(call);
        if let Some(sequence) = call.get_result() {
            observe_sequence(model, message, sequence, call.return_time, report);
        }
    }
    for (peer, time, event) in group.iter_events() {
        let Event::Message { sequence, sender, message, digest } = event else { continue };
        let is_matching = |message: &&mut Message| {
            let call = message.attempts[0];
            matches!(call.operation, Operation::Send { digest: expected, .. } if expected == digest)
                && call.call_time <= time + model.clock_error
        };
        match messages.get_mut(&(sender.as_str(), *message)).filter(is_matching) {
            Some(message) => observe_sequence(model, message, *sequence, time, report),
            None => report.add_violation(
                Promise::Integrity,
                format!(
                    "{peer} received {event:?} in {:?} at {}, which nobody sent",
                    group.name,
                    model.format_time(time)
                ),
            ),
        }
    }
    messages
}

fn observe_sequence(model: &Model, message: &mut Message, sequence: u64, time: Microseconds, report: &mut Report) {
    message.first_observation_time = message.first_observation_time.min(time);
    let previous = *message.sequence.get_or_insert(sequence);
    if previous != sequence {
        let attempts: String = message.attempts.iter().map(|call| model.format_call(call)).collect();
        report.add_violation(Promise::Idempotency, format!("sequences {previous} and {sequence} both hold {attempts}"));
    }
}

fn assign_sequences<'a>(
    model: &Model,
    messages: &BTreeMap<MessageId, Message<'a>>,
    report: &mut Report,
) -> BTreeMap<u64, &'a Call<'a>> {
    let mut sends = BTreeMap::new();
    for message in messages.values() {
        let Some(sequence) = message.sequence else { continue };
        let Some((call, _)) = message.find_effective_attempts(model.clock_error) else {
            let call = model.format_call(message.attempts[0]);
            report.add_violation(Promise::Refusal, format!("{call} was delivered with sequence {sequence}"));
            continue;
        };
        if let Some(other) = sends.insert(sequence, call) {
            let (call, other) = (model.format_call(call), model.format_call(other));
            report.add_violation(Promise::OneOrder, format!("sequence {sequence} holds both {other} and {call}"));
        }
    }
    sends
}

fn check_send_order(model: &Model, messages: &BTreeMap<MessageId, Message>, report: &mut Report) {
    let saved: Vec<_> = messages
        .values()
        .filter_map(|message| Some((message.sequence?, message.find_effective_attempts(model.clock_error)?, message)))
        .collect();
    for sends in saved.chunk_by(|left, right| left.1.0.peer == right.1.0.peer) {
        let indexed = || sends.iter().enumerate();
        // Connection numbers increase, so sorting by connection first keeps each connection's sends together.
        let pipelined = PrefixMaximum::new(indexed().filter_map(|(index, (sequence, (first, last), _))| {
            let connection = last.connection.filter(|_| first.connection == last.connection)?;
            Some(((connection, last.id), (connection, *sequence, index)))
        }));
        let ended = PrefixMaximum::new(indexed().filter_map(|(index, (sequence, (_, last), message))| {
            message.attempts.iter().all(|call| call.has_ended()).then_some((last.return_time, (*sequence, index)))
        }));
        for (sequence, (first, last), _) in sends {
            let on_connection =
                first.connection.filter(|_| first.connection == last.connection).and_then(|connection| {
                    let (found, sequence, index) = pipelined.find_maximum_below((connection, first.id))?;
                    (found == connection).then_some((sequence, index))
                });
            if let Some((earlier_sequence, index)) = on_connection.max(ended.find_maximum_below(first.call_time))
                && earlier_sequence > *sequence
            {
                let (earlier, later) = (model.format_call(sends[index].1.1), model.format_call(first));
                let description =
                    format!("{earlier} has sequence {earlier_sequence}, but the later {later} has {sequence}");
                report.add_violation(Promise::SendOrder, description);
            }
        }
    }
}

fn check_retries(model: &Model, messages: &BTreeMap<MessageId, Message>, report: &mut Report) {
    for message in messages.values() {
        report.add_count("idempotency-key retries", message.attempts.len() as u64 - 1);
        for retry in &message.attempts[1..] {
            if retry.outcome.get_denial().is_some()
                && message.first_observation_time + model.clock_error < retry.call_time
            {
                let description =
                    format!("{} retries the saved sequence {:?}", model.format_call(retry), message.sequence);
                report.add_violation(Promise::Idempotency, description);
            }
        }
    }
}

/// An equal send is refused as `idempotency_conflict` only if it was saved, and its group was deleted and created again since.
fn check_key_conflicts(model: &Model, group: &Group, messages: &BTreeMap<MessageId, Message>, report: &mut Report) {
    let (creates, deletes) = group.list_creations_and_deletions();
    let may_precede = |first: &Call, second: &Call| !model.is_before(second, first);
    let is_conflict = |call: &&Call| matches!(call.outcome, Outcome::Refused(code) if code == "idempotency_conflict");
    for call in group.calls.iter().filter(is_conflict) {
        let attempts = match call.operation {
            Operation::Send { message, has_key: true, .. } => &messages[&(call.peer, *message)].attempts[..],
            _ => &[],
        };
        let is_justified = attempts.iter().filter(|attempt| !attempt.is_refused()).any(|attempt| {
            deletes
                .iter()
                .filter(|delete| may_precede(attempt, delete))
                .any(|delete| creates.iter().any(|create| may_precede(delete, create) && may_precede(create, call)))
        });
        if !is_justified {
            let description = format!("{} retries no send of a deleted group", model.format_call(call));
            report.add_violation(Promise::Idempotency, description);
        }
    }
}
