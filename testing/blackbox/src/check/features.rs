//! Checks conditional sends, pages of a history, and the state of a compact group.

use std::collections::BTreeSet;

use super::model::{Call, Group, Model};
use super::order::Order;
use super::{Promise, Report};
use crate::history::{GroupKind, Operation, Page, PageRange, get_message_key};

pub fn check_features(model: &Model, group: &Group, order: &Order, report: &mut Report) {
    check_conditions(model, group, order, report);
    // A backup has no history of a plain group, but only what its members are owed.
    let is_plain = GroupKind::from_name(group.name) == GroupKind::Plain;
    for &(_, time, page) in group.pages.iter().filter(|(_, _, page)| !(is_plain && page.is_restored)) {
        let sequences: Vec<_> = page.messages.iter().map(|message| message.get_position().0).collect();
        let (promise, problem) = match page.range {
            PageRange::History { after, first_available_sequence: first, next_after } => {
                let (previous, observed) = (after.max(first.saturating_sub(1)), order.get_sequence_at(page.call_time));
                let last = previous + sequences.len() as u64;
                let purges = group.iter_purges().filter(|call| call.return_time + model.clock_error < page.call_time);
                let last_purged = purges.filter_map(Call::get_result).max().unwrap_or(0);
                let last_dropped = order.sends.range(..first).next_back().map_or(0, |(sequence, _)| *sequence);
                let problems = [
                    (previous < last_purged, "starts at a purged message"),
                    (!sequences.iter().copied().eq(previous + 1..=last), "skips a message"),
                    (next_after.map_or(last < observed, |next| next != last), "ends too early"),
                    (last_dropped > order.get_purge_bound(group, time), "starts too late"),
                ];
                (Promise::History, select_problem(problems))
            }
            PageRange::State { after, last_sequence, next_after } => {
                report.add_count("state pages that end early", next_after.is_some().into());
                (Promise::CompactState, find_state_problem(order, page, &sequences, last_sequence, [after, next_after]))
            }
        };
        if let Some(problem) = problem {
            let (name, range, time) = (group.name, page.range, model.format_time(page.call_time));
            let promise = if page.is_restored { Promise::Backup } else { promise };
            report.add_violation(promise, format!("{range:?} of {name:?} at {time} {problem}: {sequences:?}"));
        }
    }
}

fn select_problem<const N: usize>(problems: [(bool, &'static str); N]) -> Option<&'static str> {
    problems.into_iter().find_map(|(is_present, problem)| is_present.then_some(problem))
}

fn find_key(call: &Call) -> Option<u32> {
    if let Operation::Send { message, .. } = call.operation { Some(get_message_key(*message)) } else { None }
}

/// Returns the sequences in `first..=last` that no later one in that range can have replaced. A sequence that nobody
/// observed may have any key.
pub fn list_last_values(order: &Order, first: u64, last: u64) -> Vec<u64> {
    let mut later_keys = BTreeSet::new();
    let sequences = (first..=last.min(order.get_last_sequence())).rev();
    let keys = sequences.map_while(|sequence| Some((sequence, find_key(order.sends.get(&sequence)?)?)));
    keys.filter(|(_, key)| later_keys.insert(*key)).map(|(sequence, _)| sequence).collect()
}

/// The workload reads the state only of groups that it never deletes. A page has every key above the first of
/// `key_bounds` and up to the second, in the order of their texts.
fn find_state_problem(
    order: &Order,
    page: &Page,
    sequences: &[u64],
    last_sequence: u64,
    key_bounds: [Option<u32>; 2],
) -> Option<&'static str> {
    let mut later_keys = BTreeSet::new();
    let latest = order.sends.range(..=last_sequence).rev().filter(|(_, call)| later_keys.insert(find_key(call)));
    let [after, next_after] = key_bounds.map(|bound| bound.map(|key| key.to_string()));
    let is_in_page = |key: u32| {
        let key = Some(key.to_string());
        after < key && (next_after.is_none() || key <= next_after)
    };
    let latest = latest.filter(|(_, call)| find_key(call).is_none_or(is_in_page));
    let expected: BTreeSet<_> = latest.map(|(sequence, _)| sequence).collect();
    select_problem([
        (last_sequence < order.get_sequence_at(page.call_time), "is stale"),
        (expected.len() != sequences.len() || expected != sequences.iter().collect(), "lacks a key's last value"),
    ])
}

fn check_conditions(model: &Model, group: &Group, order: &Order, report: &mut Report) {
    for (sequence, call) in &order.sends {
        let Operation::Send { expected_sequence: Some(expected), .. } = call.operation else { continue };
        report.add_count("conditional sends saved", 1);
        if expected != sequence {
            report.add_violation(Promise::Condition, format!("{} has sequence {sequence}", model.format_call(call)));
        }
    }
    for call in group.calls.iter().filter(|call| call.outcome.get_denial() == Some("sequence_conflict")) {
        let bounds = [order.get_sequence_before(call), order.get_sequence_after(call)];
        let is_possible = matches!(call.operation, Operation::Send { expected_sequence: Some(expected), .. }
            if bounds != [expected - 1; 2]);
        if !is_possible {
            report.add_violation(Promise::Condition, format!("{}, but its condition held", model.format_call(call)));
        }
    }
}
