//! The promises about `Joined` and `Left` events: each has a cause, and each change of membership is announced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use listcast_group::{EventId, Sequence};

use super::membership::{get_added_peers, get_first_sequence, get_last_sequence, is_before, is_removal};
use super::subscriptions::Coverage;
use super::{Promise, Violation};
use crate::history::{Call, GroupNumber, History, Observation, PeerNumber, SubscriberRecord};

/// Fails on an event that no call explains: one that started before it, and whose response, if any, agrees with it.
pub(super) fn check_event_causes(history: &History) -> Result<(), Violation> {
    for record in &history.records {
        let iter_earlier_calls = |group| {
            history.iter_group_calls(group).filter(|call| !call.is_refused() && call.get_start() < record.stamp)
        };
        let has_cause = match record.observation {
            Observation::Joined { group, first_sequence, .. } => iter_earlier_calls(group)
                .filter(|call| get_added_peers(call).contains(&record.peer))
                .any(|call| get_first_sequence(call).is_none_or(|sequence| sequence == first_sequence)),
            Observation::Left { group, last_sequence, .. } => iter_earlier_calls(group)
                .filter(|call| is_removal(call, record.peer))
                .any(|call| get_last_sequence(call).is_none_or(|sequence| sequence == last_sequence)),
            _ => true,
        };
        if !has_cause {
            return Promise::MembershipEvents.fail(format!("no call explains {record:?}"));
        }
    }
    Ok(())
}

/// Fails if `peer`, which is complete, lacks the `Joined` of an acknowledged membership, or the `Left` of one that has
/// ended, unless a `long_absence` stands for that membership.
pub(super) fn check_event_arrival(
    history: &History,
    group: GroupNumber,
    peer: PeerNumber,
    coverage: &Coverage,
) -> Result<(), Violation> {
    let calls: Vec<&Call> = history.iter_group_calls(group).collect();
    let records: Vec<&SubscriberRecord> = history.records.iter().filter(|record| record.peer == peer).collect();
    let drop_limit = coverage.find_drop_limit(peer, history.last_stamp.time);
    let is_old = |call: &Call| Some(call.get_start().time) <= drop_limit;
    for join in calls.iter().filter(|call| get_added_peers(call).contains(&peer)) {
        let Some(first_sequence) = get_first_sequence(join) else { continue };
        if is_old(join) && calls.iter().any(|call| is_old(call) && is_removal(call, peer) && !is_before(call, join)) {
            continue;
        }
        let removals = calls.iter().filter(|call| is_removal(call, peer) && is_before(join, call));
        // A leave answers 0 once it has forgotten the membership, which bounds nothing.
        let last_sequence = (removals.filter_map(|call| get_last_sequence(call)))
            .map(|sequence| if sequence == 0 { Sequence::MAX } else { sequence })
            .min();
        let is_joined = |record: &&SubscriberRecord| {
            matches!(record.observation, Observation::Joined { group: other, first_sequence: first, .. }
                if (other, first) == (group, first_sequence))
        };
        let Some(index) = records.iter().position(is_joined) else {
            return Promise::MembershipEvents.fail(format!("peer {peer} lacks the Joined of {join}"));
        };
        if let Some(last_sequence) = last_sequence
            && !records[index..].iter().any(|record| is_left(record, group, first_sequence - 1..=last_sequence))
        {
            return Promise::MembershipEvents.fail(format!("peer {peer} lacks the Left that follows {join}"));
        }
    }
    Ok(())
}

/// Fails if `peer`, which is complete, has fewer events than the changes of its membership that certainly happened:
/// the longest series of acknowledged calls that alternately add and remove it.
pub(super) fn check_event_count(
    history: &History,
    group: GroupNumber,
    peer: PeerNumber,
    coverage: &Coverage,
) -> Result<(), Violation> {
    let mut calls: Vec<&Call> = history.iter_group_calls(group).filter(|call| call.get_response().is_some()).collect();
    if coverage.find_last_dropped(group, peer, history.last_stamp.time).is_some() {
        calls.retain(|call| Some(call.get_start().time) > coverage.find_drop_limit(peer, history.last_stamp.time));
    }
    calls.sort_by_key(|call| call.get_end());
    let mut changes: Vec<&Call> = Vec::new();
    for call in calls {
        let is_change = if changes.len().is_multiple_of(2) {
            get_added_peers(call).contains(&peer)
        } else {
            is_removal(call, peer)
        };
        if is_change && changes.last().is_none_or(|previous| is_before(previous, call)) {
            changes.push(call);
        }
    }
    let positions = history.records.iter().filter(|record| record.peer == peer).filter_map(get_position);
    let events: BTreeSet<_> = positions.filter(|&(other, (_, event_id))| other == group && event_id > 0).collect();
    match changes.last().filter(|_| events.len() < changes.len()) {
        Some(call) => Promise::MembershipEvents.fail(format!(
            "peer {peer} has {} events for {} changes, up to {call}",
            events.len(),
            changes.len()
        )),
        None => Ok(()),
    }
}

/// Fails on an event that its subscription has had before, that first arrives after something later, or that does not
/// change the membership which the earlier events describe.
pub(super) fn check_event_order(history: &History, coverage: &Coverage) -> Result<(), Violation> {
    #[derive(Default)]
    struct Stream {
        highest_position: (Sequence, EventId),
        is_member: bool,
        /// The subscription that last received each event.
        subscription_numbers: BTreeMap<(Sequence, EventId), usize>,
    }
    let (mut streams, mut subscription_counts) = (BTreeMap::<_, Stream>::new(), BTreeMap::<_, usize>::new());
    for record in &history.records {
        let number = subscription_counts.entry(record.peer).or_default();
        *number += usize::from(matches!(record.observation, Observation::Subscribed { .. }));
        let Some((group, position @ (_, event_id))) = get_position(record) else { continue };
        let stream = streams.entry((record.peer, group)).or_default();
        let is_join = matches!(record.observation, Observation::Joined { .. });
        let problem = match (event_id > 0).then(|| stream.subscription_numbers.insert(position, *number)) {
            Some(Some(previous_number)) if previous_number == *number => "a subscription repeated",
            Some(None) if position < stream.highest_position => "something later preceded",
            Some(None) => {
                let is_change = std::mem::replace(&mut stream.is_member, is_join) != is_join;
                let find_last_dropped = || coverage.find_last_dropped(group, record.peer, record.stamp.time);
                let is_explained = is_change || (is_join && find_last_dropped() >= Some(stream.highest_position.0));
                if is_explained { "" } else { "an event is missing before" }
            }
            _ => "",
        };
        if !problem.is_empty() {
            return Promise::MembershipEvents.fail(format!("{problem} {record:?}"));
        }
        stream.highest_position = stream.highest_position.max(position);
    }
    Ok(())
}

/// Returns the group of what `record` has received, and a pair that sorts it in that group's order.
fn get_position(record: &SubscriberRecord) -> Option<(GroupNumber, (Sequence, EventId))> {
    match record.observation {
        Observation::Message { group, sequence, .. } | Observation::Gap { group, last_sequence: sequence, .. } => {
            Some((group, (sequence, 0)))
        }
        Observation::Joined { group, first_sequence, event_id } => Some((group, (first_sequence - 1, event_id))),
        Observation::Left { group, last_sequence, event_id } => Some((group, (last_sequence, event_id))),
        _ => None,
    }
}

fn is_left(record: &SubscriberRecord, group: GroupNumber, sequences: RangeInclusive<Sequence>) -> bool {
    matches!(record.observation, Observation::Left { group: other, last_sequence, .. }
        if other == group && sequences.contains(&last_sequence))
}
