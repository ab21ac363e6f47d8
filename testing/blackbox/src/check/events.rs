//! Checks that a peer receives every `joined` and `left` of a group, in order.

use std::collections::BTreeMap;

use super::model::{Call, Group, Model};
use super::{Promise, Report};
use crate::history::Event;

/// After this many retention periods, a shard may drop a membership that has ended, with its events.
const NOTICE_PERIOD_COUNT: i64 = 7;

/// `joins` and `removals` are the calls that may have added and removed `peer`.
pub fn check_events(
    model: &Model,
    group: &Group,
    peer: &str,
    (joins, removals): (&[&Call], &[&Call]),
    report: &mut Report,
) {
    if model.has_upgrade {
        return;
    }
    let end_time = model.peers[peer].last_record_time;
    let may_be_dropped = removals.iter().any(|call| end_time - call.call_time >= NOTICE_PERIOD_COUNT * model.retention);
    let (mut subscription_indexes, mut highest_position, name) = (BTreeMap::new(), (0, None), group.name);
    for stream in group.streams.get(peer).into_iter().flatten() {
        for (time, event) in &stream.events {
            let (position, is_member) = (event.get_position(), subscription_indexes.len() % 2 == 1);
            let problem = match position.1.map(|_| subscription_indexes.insert(position, stream.subscription_index)) {
                Some(Some(index)) if index == stream.subscription_index => Some("twice"),
                Some(None) if position < highest_position => Some("after something later"),
                Some(None) if is_member == matches!(event, Event::Joined { .. }) && !may_be_dropped => {
                    Some("without the event before it")
                }
                _ => None,
            };
            if let Some(problem) = problem {
                let description =
                    format!("{peer} received {event:?} in {name:?} {problem}, at {}", model.format_time(*time));
                report.add_violation(Promise::MembershipEvents, description);
            }
            highest_position = highest_position.max(position);
        }
    }
    if model.peers[peer].is_retired || may_be_dropped {
        return;
    }
    let (event_count, change_count) = (subscription_indexes.len(), count_certain_changes(model, [joins, removals]));
    report.add_count("membership events required", change_count as u64);
    let is_announced = |first: u64| subscription_indexes.keys().step_by(2).any(|(sequence, _)| sequence + 1 == first);
    let problem = match joins.iter().find(|join| join.get_result().is_some_and(|first| !is_announced(first))) {
        Some(join) => format!("no joined event for {}", model.format_call(join)),
        None if event_count < change_count => format!("{event_count} events for {change_count} changes"),
        None => return,
    };
    report.add_violation(Promise::MembershipEvents, format!("{peer} has {problem} in {name:?}"));
    report.is_incomplete = true;
}

/// Returns the length of a series of acknowledged calls, each before the next, that alternate between the two `kinds`.
fn count_certain_changes<'a>(model: &Model, kinds: [&[&'a Call<'a>]; 2]) -> usize {
    let mut previous: Option<&Call> = None;
    let find_next = |calls: &&[&'a Call<'a>]| {
        let acknowledged = calls.iter().copied().filter(|call| call.get_result().is_some());
        let later = acknowledged.filter(|call| previous.is_none_or(|previous| model.is_before(previous, call)));
        previous = later.min_by_key(|call| call.return_time);
        previous.is_some()
    };
    kinds.into_iter().cycle().take_while(find_next).count()
}
