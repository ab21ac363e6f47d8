//! Planted violations of message deletions and of backups.

use super::*;
use crate::history::{Page, PageRange};

const DELETION: Operation = Operation::DeleteMessage { sequence: 1 };

fn create_refusal(code: &str) -> Outcome {
    Outcome::Refused(code.into())
}

fn create_message(sequence: u64) -> Event {
    Event::Message { sequence, sender: "a".into(), message: sequence, digest: 7 }
}

fn create_deleted_message(sender: &str) -> Event {
    Event::DeletedMessage { sequence: 1, sender: sender.into() }
}

impl History {
    fn read_whole_history(&mut self, call_time: Microseconds, is_restored: bool, messages: Vec<Event>) {
        let range = PageRange::History { after: 0, first_available_sequence: 1, next_after: None };
        self.add("b", Entry::Page { group: GROUP, page: Page { call_time, is_restored, messages, range } });
    }
}

#[test]
fn catches_a_payload_in_a_read_that_starts_after_its_deletion() {
    for (outcome, is_concurrent, message, expected) in [
        (Outcome::Acknowledged(1), false, create_deleted_message("a"), &[][..]),
        (Outcome::Acknowledged(1), true, create_message(1), &[]),
        (create_unknown(), false, create_message(1), &[]),
        (Outcome::Acknowledged(1), false, create_message(1), &[Promise::Deletion]),
    ] {
        let mut history = History::new();
        history.call("a", DELETION, outcome);
        history.read_whole_history(
            if is_concurrent { history.time - 1 } else { history.time + 1 },
            false,
            vec![message],
        );
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_a_deleted_message_without_a_deletion_or_with_another_sender() {
    for (outcome, sender, expected) in [
        (create_unknown(), "a", &[][..]),
        (create_refusal("unavailable"), "a", &[Promise::Deletion]),
        (Outcome::Acknowledged(1), "b", &[Promise::Deletion]),
    ] {
        let mut history = History::new();
        history.call("a", DELETION, outcome);
        history.subscribe(None);
        history.add_event(create_deleted_message(sender));
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_a_wrong_answer_to_a_deletion() {
    for (caller, sequence, outcome, expected) in [
        ("a", 2, Outcome::Acknowledged(2), &[][..]),
        ("b", 2, Outcome::Acknowledged(2), &[]),
        ("b", 1, create_refusal("forbidden"), &[]),
        ("a", 3, create_refusal("invalid_request"), &[]),
        ("b", 1, Outcome::Acknowledged(1), &[Promise::Deletion]),
        ("a", 2, create_refusal("forbidden"), &[Promise::Deletion]),
        ("b", 2, create_refusal("forbidden"), &[Promise::Deletion]),
        ("a", 1, create_refusal("invalid_request"), &[Promise::Deletion]),
        ("a", 1, create_refusal("group_not_found"), &[Promise::Denial]),
    ] {
        let mut history = History::new();
        history.call("b", create_send(2), Outcome::Acknowledged(2));
        history.add_event(Event::Message { sequence: 2, sender: "b".into(), message: 2, digest: 7 });
        history.call(caller, Operation::DeleteMessage { sequence }, outcome);
        history.rename_group("history/0").recover_and_assert(expected);
    }
}

#[test]
fn accepts_a_refused_deletion_after_a_purge_of_unknown_outcome() {
    let mut history = History::new();
    history.call("a", Operation::Purge, create_unknown());
    history.call("a", DELETION, create_refusal("invalid_request"));
    history.rename_group("history/0").recover_and_assert(&[]);
}

#[test]
fn catches_a_backup_that_lacks_a_message_from_before_its_start() {
    for (message_count, expected) in [(3, &[][..]), (2, &[]), (1, &[Promise::Backup]), (0, &[Promise::Backup])] {
        let mut history = History::new();
        history.send_and_deliver(2);
        let start_time = history.time + 1;
        history.send_and_deliver(3);
        history.read_whole_history(start_time, true, (1..=message_count).map(create_message).collect());
        history.rename_group("history/0").recover_and_assert(expected);
    }
}

#[test]
fn catches_a_backup_that_lacks_a_message_which_a_member_is_owed() {
    for (cursor, sequences, expected) in [(2, &[][..], &[][..]), (1, &[2], &[]), (1, &[1], &[Promise::Backup])] {
        let mut history = History::new();
        history.send_and_deliver(2);
        let start_time = history.time + 1;
        history.acknowledge(cursor);
        history.read_whole_history(start_time, true, sequences.iter().copied().map(create_message).collect());
        history.recover_and_assert(expected);
    }
}
