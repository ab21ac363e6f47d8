//! Checks that a transient message arrives at most once, in its sender's order, and only at members.

use std::collections::HashMap;

use super::model::{Call, Model, NEVER};
use super::{Promise, Report};
use crate::history::{Entry, Microseconds, Operation, Record};

#[derive(Clone, Copy)]
struct TransientSend<'a> {
    group: &'a str,
    message: u64,
    connection: u64,
    call_time: Microseconds,
    return_time: Microseconds,
    is_refused: bool,
}

impl TransientSend<'_> {
    /// Both have the same sender.
    fn is_before(&self, other: &Self) -> bool {
        self.return_time < other.call_time || (self.connection == other.connection && self.message < other.message)
    }
}

/// The calls that may have added one peer to one group, and those that have removed it.
struct MembershipChanges<'a> {
    additions: Vec<&'a Call<'a>>,
    removals: Vec<&'a Call<'a>>,
}

impl<'a> MembershipChanges<'a> {
    fn new(model: &'a Model, group: &str, peer: &str) -> Self {
        let calls = model.groups.get(group).into_iter().flat_map(|group| &group.calls);
        let is_addition = |call: &&Call| match call.operation {
            Operation::Create { members, .. } => members.iter().any(|member| member == peer),
            Operation::Join { peer: member } => member == peer,
            _ => false,
        };
        let is_removal = |call: &&Call| {
            *call.operation == Operation::Delete
                || matches!(call.operation, Operation::Leave { peer: member } if member == peer)
        };
        Self {
            additions: calls.clone().filter(is_addition).filter(|call| !call.is_refused()).collect(),
            removals: calls.filter(is_removal).filter(|call| call.get_result().is_some()).collect(),
        }
    }

    /// Returns whether the peer can have been a member at one instant of `send`, which had taken effect by `deadline`.
    fn may_be_member(&self, model: &Model, send: &TransientSend, deadline: Microseconds) -> bool {
        let removals = self.removals.iter().rev().filter(|call| call.return_time + model.clock_error < send.call_time);
        self.additions.iter().rev().any(|addition| {
            addition.call_time <= deadline + model.clock_error
                && !removals.clone().any(|removal| model.is_before(addition, removal))
        })
    }
}

pub fn check_transients(model: &Model, records: &[Record], report: &mut Report) {
    let mut sends = HashMap::new();
    for Record { time, peer, entry } in records {
        match *entry {
            Entry::TransientCall { message, connection, ref group } => {
                let send = TransientSend {
                    group,
                    message,
                    connection,
                    call_time: *time,
                    return_time: NEVER,
                    is_refused: false,
                };
                sends.insert((peer, message), send);
            }
            Entry::TransientReturn { message, is_refused } if let Some(send) = sends.get_mut(&(peer, message)) => {
                (send.return_time, send.is_refused) = (*time, is_refused);
            }
            _ => {}
        }
    }
    let mut streams = HashMap::<_, Vec<TransientSend>>::new();
    let mut memberships = HashMap::new();
    for Record { time, peer, entry } in records {
        let Entry::Transient { group, sender, message } = entry else { continue };
        report.add_count("transient deliveries", 1);
        let mut add_violation = |promise, problem: &str| {
            let time = model.format_time(*time);
            report.add_violation(
                promise,
                format!("{peer} at {time}: transient {message} of {sender} in {group:?} {problem}"),
            );
        };
        let Some(send) = sends.get(&(sender, *message)).filter(|send| send.group == group) else {
            add_violation(Promise::Integrity, "was not sent");
            continue;
        };
        let earlier_sends = streams.entry((peer, sender, group)).or_default();
        let changes = memberships.entry((group, peer)).or_insert_with(|| MembershipChanges::new(model, group, peer));
        if send.is_refused {
            add_violation(Promise::Refusal, "was refused");
        } else if earlier_sends.iter().any(|earlier| earlier.message == *message) {
            add_violation(Promise::ExactlyOnce, "is repeated");
        } else if earlier_sends.iter().any(|earlier| send.is_before(earlier)) {
            add_violation(Promise::SendOrder, "follows a later send");
        } else if !changes.may_be_member(model, send, send.return_time.min(*time)) {
            add_violation(Promise::Membership, "is outside the peer's memberships");
        }
        earlier_sends.push(*send);
    }
}
