//! A pipelined read follows the earlier calls of its connection, and may see the later ones.

use super::{GROUP, History, Promise};
use crate::history::{Entry, Operation, Outcome};

const CONNECTION: Option<u64> = Some(1);

fn build_creation() -> Operation {
    Operation::Create { members: Vec::new(), open: true }
}

/// Returns a history whose group has no member, so that its deletion needs no event.
fn build_history_without_members() -> History {
    let mut history = History::new();
    history.leave(Outcome::Acknowledged(1));
    history
}

/// Makes all of `calls` on one connection, and only then returns their results.
fn pipeline_calls(history: &mut History, calls: Vec<(Operation, u64)>) {
    let begin_call = |(operation, result)| (history.begin_call("a", CONNECTION, GROUP, operation), result);
    for (id, result) in calls.into_iter().map(begin_call).collect::<Vec<_>>() {
        history.add("a", Entry::Return { id, outcome: Outcome::Acknowledged(result) });
    }
}

#[test]
fn accepts_a_pipelined_read_that_sees_a_later_creation() {
    let mut history = build_history_without_members();
    pipeline_calls(&mut history, vec![(Operation::Delete, 1), (Operation::Show, 1), (build_creation(), 2)]);
    history.recover_and_assert(&[]);
}

#[test]
fn catches_a_pipelined_read_that_misses_an_earlier_deletion() {
    let mut history = build_history_without_members();
    pipeline_calls(&mut history, vec![(Operation::Delete, 1), (Operation::Show, 1)]);
    history.recover_and_assert(&[Promise::Denial]);
}

#[test]
fn catches_a_read_that_sees_a_creation_which_was_called_after_its_answer() {
    let mut history = build_history_without_members();
    pipeline_calls(&mut history, vec![(Operation::Delete, 1), (Operation::Show, 1)]);
    pipeline_calls(&mut history, vec![(build_creation(), 2)]);
    history.recover_and_assert(&[Promise::Denial]);
}

#[test]
fn catches_a_pipelined_change_that_sees_a_later_creation() {
    let mut history = build_history_without_members();
    pipeline_calls(&mut history, vec![(Operation::Delete, 1), (Operation::Delete, 1), (build_creation(), 2)]);
    history.recover_and_assert(&[Promise::Denial, Promise::Permission]);
}
