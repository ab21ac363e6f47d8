//! Checks the deletions of messages, and the deleted messages in subscriptions and pages.

use std::collections::BTreeMap;

use super::model::{Call, Group, Model};
use super::order::Order;
use super::{Promise, Report};
use crate::history::{Event, GroupKind, Operation, Outcome};

pub fn check_deletions(model: &Model, group: &Group, order: &Order, report: &mut Report) {
    let mut deletions = BTreeMap::<u64, Vec<&Call>>::new();
    let (creations, group_deletions) = group.list_creations_and_deletions();
    for call in &group.calls {
        let &Operation::DeleteMessage { sequence } = call.operation else { continue };
        report.add_count("messages deleted", call.get_result().is_some().into());
        let is_sender = order.sends.get(&sequence).map(|send| send.peer == call.peer);
        let is_own = |creation: &&Call| creation.peer == call.peer;
        let problem = match call.outcome {
            Outcome::Acknowledged(_) if is_sender == Some(false) && !creations.iter().any(is_own) => {
                Some("the caller is neither the sender nor an admin")
            }
            Outcome::Refused(code) if code == "forbidden" => {
                let is_admin = group_deletions.is_empty() && creations.iter().all(is_own);
                (is_admin || is_sender == Some(true)).then_some("the caller is the sender or an admin")
            }
            Outcome::Refused(code) if code == "invalid_request" => {
                let is_retained = order.get_purge_bound(group, call.return_time) < sequence
                    && sequence <= order.get_sequence_before(call);
                let has_history = GroupKind::from_name(group.name) == GroupKind::History;
                (has_history && is_retained).then_some("the history has the message")
            }
            _ => None,
        };
        if let Some(problem) = problem {
            report.add_violation(Promise::Deletion, format!("{}, but {problem}", model.format_call(call)));
        }
        deletions.entry(sequence).or_default().extend(Some(call).filter(|call| !call.is_refused()));
    }
    let iter_deletions = |sequence: &u64| deletions.get(sequence).into_iter().flatten();
    let mut add_violation = |peer: &str, time, event: &Event, problem: &str| {
        let (name, time) = (group.name, model.format_time(time));
        report.add_violation(Promise::Deletion, format!("{peer} got {event:?} of {name:?} at {time} {problem}"));
    };
    for (peer, time, event) in group.iter_events() {
        let Event::DeletedMessage { sequence, sender } = event else { continue };
        if !iter_deletions(sequence).any(|call| call.call_time <= time + model.clock_error) {
            add_violation(peer, time, event, "without a deletion");
        } else if order.sends.get(sequence).is_some_and(|send| send.peer != sender.as_str()) {
            add_violation(peer, time, event, "with another sender");
        }
    }
    for &(peer, time, page) in &group.pages {
        let has_ended =
            |call: &&Call| call.get_result().is_some() && call.return_time + model.clock_error < page.call_time;
        for event in &page.messages {
            if matches!(event, Event::Message { sequence, .. } if iter_deletions(sequence).any(has_ended)) {
                add_violation(peer, time, event, "in a read that started after its deletion");
            }
        }
    }
}
