//! The promises about `Joined` and `Left` events: each has a cause, and each change of membership is announced.

use std::collections::{BTreeMap, BTreeSet};

use listcast_group::{EventId, Sequence};

use super::index::PeerHistory;
use super::membership::{get_added_peers, get_first_sequence, get_last_sequence, is_before};
use super::subscriptions::Receiver;
use super::{Promise, Violation};
use crate::history::{Call, Observation, SubscriberRecord};

pub(super) fn check_events(receiver: &Receiver) -> Result<(), Violation> {
    if receiver.own.is_complete {
        check_event_arrival(receiver)?;
        check_event_count(receiver)?;
    }
    check_event_order(receiver)?;
    check_event_causes(&receiver.own)
}

/// Fails on an event that no call explains: one that started before it, and whose response, if any, agrees with it.
fn check_event_causes(history: &PeerHistory) -> Result<(), Violation> {
    for record in &history.records {
        let (calls, sequence) = match record.observation {
            Observation::Joined { first_sequence, .. } => (&history.additions, first_sequence),
            Observation::Left { last_sequence, .. } => (&history.removals, last_sequence),
            _ => continue,
        };
        let is_cause = |call: &&Call| {
            call.get_start() < record.stamp
                && get_first_sequence(call).or(get_last_sequence(call)).is_none_or(|other| other == sequence)
        };
        if !calls.iter().any(is_cause) {
            return Promise::MembershipEvents.fail(format!("no call explains {record:?}"));
        }
    }
    Ok(())
}

/// Fails if the peer lacks the `Joined` of an acknowledged membership, or the `Left` of one that has ended, unless a
/// `long_absence` stands for that membership.
fn check_event_arrival(receiver: &Receiver) -> Result<(), Violation> {
    let PeerHistory { peer, records, additions, removals, .. } = &receiver.own;
    let drop_limit = receiver.find_drop_limit(receiver.history.last_stamp.time);
    let is_old = |call: &Call| Some(call.get_start().time) <= drop_limit;
    for join in additions {
        let Some(first_sequence) = get_first_sequence(join) else { continue };
        if is_old(join) && removals.iter().any(|call| is_old(call) && !is_before(call, join)) {
            continue;
        }
        // A leave answers 0 once it has forgotten the membership, which bounds nothing.
        let max_sequence =
            (removals.iter().filter(|call| is_before(join, call)).filter_map(|call| get_last_sequence(call)))
                .map(|sequence| if sequence == 0 { Sequence::MAX } else { sequence })
                .min();
        let mut observations = records.iter().map(|record| &record.observation);
        if !observations
            .any(|next| matches!(*next, Observation::Joined { first_sequence: first, .. } if first == first_sequence))
        {
            return Promise::MembershipEvents.fail(format!("peer {peer} lacks the Joined of {join}"));
        }
        if let Some(range) = max_sequence.map(|max_sequence| first_sequence - 1..=max_sequence)
            && !observations
                .any(|next| matches!(next, Observation::Left { last_sequence, .. } if range.contains(last_sequence)))
        {
            return Promise::MembershipEvents.fail(format!("peer {peer} lacks the Left that follows {join}"));
        }
    }
    Ok(())
}

/// Fails if the peer has fewer events than the changes of its membership that certainly happened: the longest series
/// of acknowledged calls that alternately add and remove it.
fn check_event_count(receiver: &Receiver) -> Result<(), Violation> {
    let (PeerHistory { peer, records, additions, removals, .. }, end_time) =
        (&receiver.own, receiver.history.last_stamp.time);
    let mut calls = Vec::from_iter(additions.iter().chain(removals).filter(|call| call.get_response().is_some()));
    if receiver.find_last_dropped(end_time).is_some() {
        calls.retain(|call| Some(call.get_start().time) > receiver.find_drop_limit(end_time));
    }
    calls.sort_by_key(|call| call.get_end());
    let mut changes: Vec<&Call> = Vec::new();
    for call in calls {
        let is_change = changes.len().is_multiple_of(2) != get_added_peers(call).is_empty();
        if is_change && changes.last().is_none_or(|previous| is_before(previous, call)) {
            changes.push(call);
        }
    }
    let positions = records.iter().filter_map(|record| get_position(record));
    let (event_count, change_count) =
        (BTreeSet::from_iter(positions.filter(|&(_, event_id)| event_id > 0)).len(), changes.len());
    match changes.last().filter(|_| event_count < change_count) {
        Some(call) => Promise::MembershipEvents
            .fail(format!("peer {peer} has {event_count} events for {change_count} changes, up to {call}")),
        None => Ok(()),
    }
}

/// Fails on an event that its subscription has had before, that first arrives after something later, or that does not
/// change the membership which the earlier events describe.
fn check_event_order(receiver: &Receiver) -> Result<(), Violation> {
    let (mut highest_position, mut is_member, mut subscription_number) = ((0, 0), false, 0);
    // The subscription that last received each event.
    let mut subscription_numbers = BTreeMap::new();
    for record in &receiver.own.records {
        subscription_number += usize::from(matches!(record.observation, Observation::Subscribed { .. }));
        let Some(position @ (_, event_id)) = get_position(record) else { continue };
        let is_join = matches!(record.observation, Observation::Joined { .. });
        let problem = match (event_id > 0).then(|| subscription_numbers.insert(position, subscription_number)) {
            Some(Some(previous_number)) if previous_number == subscription_number => "a subscription repeated",
            Some(None) if position < highest_position => "something later preceded",
            Some(None) => {
                let is_change = std::mem::replace(&mut is_member, is_join) != is_join;
                let may_follow_drop =
                    || is_join && receiver.find_last_dropped(record.stamp.time) >= Some(highest_position.0);
                if is_change || may_follow_drop() { "" } else { "an event is missing before" }
            }
            _ => "",
        };
        if !problem.is_empty() {
            return Promise::MembershipEvents.fail(format!("{problem} {record:?}"));
        }
        highest_position = highest_position.max(position);
    }
    Ok(())
}

/// Returns a pair that sorts what `record` has received in its group's order.
fn get_position(record: &SubscriberRecord) -> Option<(Sequence, EventId)> {
    match record.observation {
        Observation::Message { sequence, .. } | Observation::Gap { last_sequence: sequence, .. } => Some((sequence, 0)),
        Observation::Joined { first_sequence, event_id, .. } => Some((first_sequence - 1, event_id)),
        Observation::Left { last_sequence, event_id, .. } => Some((last_sequence, event_id)),
        _ => None,
    }
}
