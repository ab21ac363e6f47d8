//! Derives the sequences that each peer must and may receive, and checks answers that depend on a group's state.

use std::collections::BTreeMap;

use super::features::list_last_values;
use super::model::{Call, Group, Model, PrefixMaximum};
use super::order::Order;
use super::{Promise, Report};
use crate::history::{Event, GroupKind, Microseconds, Operation};

/// A set of sequences, as sorted, disjoint, inclusive ranges.
#[derive(Default)]
pub struct SequenceSet(Vec<(u64, u64)>);

impl SequenceSet {
    pub fn new(ranges: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|(first, last)| first <= last).collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let is_adjacent = next.0 <= kept.1.saturating_add(1);
            if is_adjacent {
                kept.1 = kept.1.max(next.1);
            }
            is_adjacent
        });
        Self(ranges)
    }

    /// Returns the lowest element in `first..=last`.
    pub fn find_first(&self, first: u64, last: u64) -> Option<u64> {
        let range = self.0.get(self.0.partition_point(|range| range.1 < first))?;
        Some(range.0.max(first)).filter(|sequence| *sequence <= last)
    }

    pub fn contains(&self, sequence: u64) -> bool {
        self.find_first(sequence, sequence).is_some()
    }

    pub fn iter_sequences(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|(first, last)| *first..=*last)
    }
}

/// The unrefused calls that set and clear one boolean, which starts as false: a membership, or a group's existence.
#[derive(Default)]
struct Flag<'a> {
    setters: Vec<&'a Call<'a>>,
    clearers: Vec<&'a Call<'a>>,
}

impl Flag<'_> {
    /// Whether the flag can have had `value` at the instant of `call`.
    fn is_value_possible(&self, model: &Model, value: bool, call: &Call) -> bool {
        let (writers, overwriters) =
            if value { (&self.setters, &self.clearers) } else { (&self.clearers, &self.setters) };
        let completed = overwriters.iter().filter(|other| other.get_result().is_some() && model.is_before(other, call));
        let overwriter = completed.max_by_key(|other| other.call_time);
        let is_visible = |writer: &&Call| {
            !std::ptr::eq(*writer, call)
                && !model.is_before(call, writer)
                && overwriter.is_none_or(|overwriter| !model.is_before(writer, overwriter))
        };
        (!value && overwriter.is_none()) || writers.iter().any(is_visible)
    }

    /// Returns the sequences at which the peer was a member in every execution.
    fn find_required_sequences(&self, model: &Model, order: &Order) -> SequenceSet {
        SequenceSet::new(self.setters.iter().filter_map(|join| {
            let first = join.get_result()?;
            let reached = order.get_sequence_before(join).max(first.saturating_sub(1));
            let ends = self.clearers.iter().filter(|leave| !model.is_before(leave, join)).filter_map(|leave| {
                let earliest = order.get_sequence_before(leave).max(reached);
                // A leave that reports less than `earliest` repeated an earlier one, and ended nothing.
                leave.get_result().map_or(Some(earliest), |last| (last >= earliest).then_some(last))
            });
            Some((first, ends.min().unwrap_or(u64::MAX).min(order.get_last_sequence())))
        }))
    }

    /// Whether `leave` may report 0 in spite of `join`: a retention period or a deletion can lie between them.
    fn can_forget_membership(&self, model: &Model, join: &Call, leave: &Call) -> bool {
        let is_between = |call: &&Call| !model.is_before(call, join) && !model.is_before(leave, call);
        leave.return_time - join.call_time + model.clock_error >= model.retention
            || self.clearers.iter().copied().filter(is_between).any(|call| *call.operation == Operation::Delete)
    }

    /// Returns the sequences at which the peer was a member in some execution.
    fn find_allowed_sequences(&self, model: &Model, order: &Order) -> SequenceSet {
        SequenceSet::new(self.setters.iter().map(|join| {
            let ends = self.clearers.iter().filter_map(|leave| {
                let last = leave.get_result()?;
                let is_later_in_order = join.get_result().is_some_and(|first| first <= last);
                let is_forgotten = last == 0 && self.can_forget_membership(model, join, leave);
                let end = if is_forgotten { order.get_sequence_after(leave) } else { last };
                (is_later_in_order || model.is_before(join, leave)).then_some(end)
            });
            (join.get_result().unwrap_or_else(|| order.get_sequence_before(join) + 1), ends.min().unwrap_or(u64::MAX))
        }))
    }
}

/// The sequences of one group that one peer must and may receive.
pub struct Entitlement {
    pub required: SequenceSet,
    pub allowed: SequenceSet,
    /// The highest sequence at which one of the peer's memberships can have ended, at each time.
    pub membership_ends: PrefixMaximum<Microseconds, u64>,
}

/// The entitlement of every peer of the history.
pub struct Membership<'a>(pub BTreeMap<&'a str, Entitlement>);

impl<'a> Membership<'a> {
    pub fn check(model: &Model<'a>, group: &'a Group<'a>, order: &Order, report: &mut Report) -> Self {
        let is_change = |call: &&Call| {
            !call.is_refused()
                && !matches!(call.operation, Operation::Send { .. } | Operation::Ack { .. } | Operation::Show)
        };
        let changes: Vec<_> = group.calls.iter().filter(is_change).collect();
        check_existence(model, group, &changes, report);
        let mut entitlements = BTreeMap::new();
        for &peer in model.peers.keys() {
            let member = collect_flag(
                &changes,
                |operation| match operation {
                    Operation::Create { members, .. } => members.iter().any(|member| member == peer),
                    Operation::Join { peer: member } => member == peer,
                    _ => false,
                },
                |operation| matches!(operation, Operation::Leave { peer: member } if member == peer),
            );
            let mut required = member.find_required_sequences(model, order);
            let allowed = member.find_allowed_sequences(model, order);
            if GroupKind::from_name(group.name) == GroupKind::Compact {
                let last_values = allowed.0.iter().flat_map(|&(first, last)| list_last_values(order, first, last));
                let owed = last_values.filter(|sequence| required.contains(*sequence));
                required = SequenceSet::new(owed.map(|sequence| (sequence, sequence)));
            }
            let get_end = |call: &Call| call.get_result().unwrap_or_else(|| order.get_sequence_after(call));
            let ends = member.clearers.iter().map(|call| (call.call_time, get_end(call)));
            let entitlement = Entitlement { required, allowed, membership_ends: PrefixMaximum::new(ends) };
            check_denials(model, group, peer, &member, report);
            check_permissions(model, group, &changes, peer, &member, report);
            check_membership_events(model, group, order, peer, &member, report);
            super::events::check_events(model, group, peer, (&member.setters, &member.clearers), report);
            entitlements.insert(peer, entitlement);
        }
        let membership = Self(entitlements);
        membership.check_senders(model, order, &changes, report);
        membership
    }

    fn check_senders(&self, model: &Model, order: &Order, changes: &[&Call], report: &mut Report) {
        for (sequence, send) in &order.sends {
            let is_admin = |call: &&Call| call.peer == send.peer && matches!(call.operation, Operation::Create { .. });
            if !self.0[send.peer].allowed.contains(*sequence) && !changes.iter().any(is_admin) {
                let description = format!("{} of a non-member has sequence {sequence}", model.format_call(send));
                report.add_violation(Promise::Membership, description);
            }
        }
    }
}

/// Collects the flag that `is_setter` sets, and that `is_clearer` or a deletion clears.
fn collect_flag<'a>(
    changes: &[&'a Call<'a>],
    is_setter: impl Fn(&Operation) -> bool,
    is_clearer: impl Fn(&Operation) -> bool,
) -> Flag<'a> {
    let changes = || changes.iter().copied();
    Flag {
        setters: changes().filter(|call| is_setter(call.operation)).collect(),
        clearers: changes().filter(|call| *call.operation == Operation::Delete || is_clearer(call.operation)).collect(),
    }
}

fn check_existence(model: &Model, group: &Group, changes: &[&Call], report: &mut Report) {
    let existence = collect_flag(changes, |operation| matches!(operation, Operation::Create { .. }), |_| false);
    for call in &group.calls {
        let exists = match (call.operation, call.outcome.get_denial()) {
            _ if !call.outcome.is_definite() => continue,
            (Operation::Ack { .. }, _) => continue,
            // A deleted group can still retain the message.
            (Operation::DeleteMessage { .. }, None | Some("forbidden")) => continue,
            (_, Some("group_not_found")) | (Operation::Create { .. }, None) => false,
            // A repeated leave and a retried send succeed without the group.
            (Operation::Leave { .. } | Operation::Send { has_key: true, .. }, None) => continue,
            _ => true,
        };
        if !existence.is_value_possible(model, exists, call) {
            let state = if exists { "did not exist" } else { "existed" };
            report.add_violation(Promise::Denial, format!("{}, but the group {state}", model.format_call(call)));
        }
    }
}

fn check_denials(model: &Model, group: &Group, peer: &str, member: &Flag, report: &mut Report) {
    let is_denied_send = |call: &&Call| {
        call.peer == peer
            && matches!(call.operation, Operation::Send { .. })
            && call.outcome.get_denial() == Some("not_member")
    };
    for call in group.calls.iter().filter(is_denied_send) {
        if !member.is_value_possible(model, false, call) {
            report.add_violation(Promise::Denial, format!("{}, but the caller was a member", model.format_call(call)));
        }
    }
}

/// Checks the calls of `peer` that may need an admin. The workload changes no admins, so the creator is the only one.
fn check_permissions(model: &Model, group: &Group, changes: &[&Call], peer: &str, member: &Flag, report: &mut Report) {
    let collect_creations = |is_selected: &dyn Fn(bool, bool) -> bool| {
        let mut flag = collect_flag(changes, |operation| matches!(operation, Operation::Create { .. }), |_| false);
        let is_open = |call: &Call| matches!(call.operation, Operation::Create { open: true, .. });
        flag.setters.retain(|call| is_selected(call.peer == peer, is_open(call)));
        flag
    };
    let (own, foreign) = (collect_creations(&|is_own, _| is_own), collect_creations(&|is_own, _| !is_own));
    let joinable = collect_creations(&|is_own, is_open| is_own || is_open);
    let closed = collect_creations(&|is_own, is_open| !is_own && !is_open);
    for call in group.calls.iter().filter(|call| call.peer == peer) {
        let is_forbidden = call.outcome.get_denial() == Some("forbidden");
        if !is_forbidden && call.get_result().is_none() {
            continue;
        }
        let is_possible = |flag: &Flag, value| flag.is_value_possible(model, value, call);
        let is_explained = match call.operation {
            Operation::Join { peer: target } if target == peer => match is_forbidden {
                true => is_possible(&closed, true) && is_possible(member, false),
                false => is_possible(&joinable, true) || is_possible(member, true),
            },
            Operation::Leave { peer: target } if target == peer => !is_forbidden,
            Operation::Join { .. } | Operation::Leave { .. } | Operation::Delete | Operation::Purge if is_forbidden => {
                is_possible(&foreign, true)
            }
            Operation::Join { .. } | Operation::Leave { .. } | Operation::Delete | Operation::Purge => {
                is_possible(&own, true)
            }
            Operation::DeleteMessage { .. } => true,
            _ => !is_forbidden,
        };
        if !is_explained {
            let permission = if is_forbidden { "had" } else { "lacked" };
            let description = format!("{}, but the caller {permission} the permission", model.format_call(call));
            report.add_violation(Promise::Permission, description);
        }
    }
}

fn check_membership_events(
    model: &Model,
    group: &Group,
    order: &Order,
    peer: &str,
    member: &Flag,
    report: &mut Report,
) {
    for (time, event) in group.streams.get(peer).into_iter().flatten().flat_map(|stream| &stream.events) {
        let (causes, sequence) = match event {
            Event::Joined { first_sequence, .. } => (&member.setters, *first_sequence),
            Event::Left { last_sequence, .. } => (&member.clearers, *last_sequence),
            Event::Message { .. } | Event::DeletedMessage { .. } | Event::Gap { .. } => continue,
        };
        let is_cause = |call: &&Call| {
            call.call_time <= time + model.clock_error
                && call
                    .get_result()
                    .map_or_else(|| order.get_sequence_before(call) <= sequence, |result| result == sequence)
        };
        if !causes.iter().any(is_cause) {
            let (name, time) = (group.name, model.format_time(*time));
            report.add_violation(
                Promise::Membership,
                format!("no call explains {event:?} of {peer} in {name:?} at {time}"),
            );
        }
    }
}
