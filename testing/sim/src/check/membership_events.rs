//! The promises about `Joined` and `Left` events: each has a cause, and each change of membership is announced.

use std::ops::RangeInclusive;

use listcast_group::Sequence;

use super::membership::{get_added_peers, get_first_sequence, get_last_sequence, is_before, is_removal};
use super::{Promise, Violation};
use crate::history::{Call, GroupNumber, History, Observation, PeerNumber, SubscriberRecord};

/// Fails on an event that no call explains: one that started before it, and whose response, if any, agrees with it.
pub(super) fn check_event_causes(history: &History) -> Result<(), Violation> {
    for record in &history.records {
        let iter_earlier_calls = |group| {
            history.iter_group_calls(group).filter(|call| !call.is_refused() && call.get_start() < record.stamp)
        };
        let has_cause = match record.observation {
            Observation::Joined { group, first_sequence } => iter_earlier_calls(group)
                .filter(|call| get_added_peers(call).contains(&record.peer))
                .any(|call| get_first_sequence(call).is_none_or(|sequence| sequence == first_sequence)),
            Observation::Left { group, last_sequence } => iter_earlier_calls(group)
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
/// ended.
pub(super) fn check_event_arrival(history: &History, group: GroupNumber, peer: PeerNumber) -> Result<(), Violation> {
    let calls: Vec<&Call> = history.iter_group_calls(group).collect();
    let records: Vec<&SubscriberRecord> = history.records.iter().filter(|record| record.peer == peer).collect();
    for join in calls.iter().filter(|call| get_added_peers(call).contains(&peer)) {
        let Some(first_sequence) = get_first_sequence(join) else { continue };
        let removals = calls.iter().filter(|call| is_removal(call, peer) && is_before(join, call));
        // A leave answers 0 once it has forgotten the membership, which bounds nothing.
        let last_sequence = (removals.filter_map(|call| get_last_sequence(call)))
            .map(|sequence| if sequence == 0 { Sequence::MAX } else { sequence })
            .min();
        let joined = Observation::Joined { group, first_sequence };
        let Some(index) = records.iter().position(|record| record.observation == joined) else {
            return Promise::MembershipEvents.fail(format!("peer {peer} lacks {joined:?}, after {join}"));
        };
        if let Some(last_sequence) = last_sequence
            && !records[index..].iter().any(|record| is_left(record, group, first_sequence - 1..=last_sequence))
        {
            return Promise::MembershipEvents.fail(format!("peer {peer} lacks the Left that follows {join}"));
        }
    }
    Ok(())
}

/// Fails if the last event of `peer`, which is complete, is a `Joined` although a removal follows all of its joins.
pub(super) fn check_last_event(history: &History, group: GroupNumber, peer: PeerNumber) -> Result<(), Violation> {
    let iter_joins =
        || history.iter_group_calls(group).filter(|call| !call.is_refused() && get_added_peers(call).contains(&peer));
    let is_removed = history.iter_group_calls(group).any(|call| {
        is_removal(call, peer) && call.get_response().is_some() && iter_joins().all(|join| is_before(join, call))
    });
    let last_event = history.records.iter().rfind(|record| {
        record.peer == peer
            && matches!(record.observation, Observation::Joined { group: other, .. }
                | Observation::Left { group: other, .. } if other == group)
    });
    match last_event {
        Some(record @ SubscriberRecord { observation: Observation::Joined { .. }, .. }) if is_removed => {
            Promise::MembershipEvents.fail(format!("the last event of a former member is {record:?}"))
        }
        _ => Ok(()),
    }
}

fn is_left(record: &SubscriberRecord, group: GroupNumber, sequences: RangeInclusive<Sequence>) -> bool {
    matches!(record.observation, Observation::Left { group: other, last_sequence }
        if other == group && sequences.contains(&last_sequence))
}
