//! Planted violations of conditional sends, histories, compact groups, purges, receipts and admin replacements.

use super::*;
use crate::history::{AdminMarker, Page, PageRange, Receipts};

impl History {
    fn read_page(&mut self, range: PageRange, sequences: &[u64]) {
        let create_message =
            |&sequence: &u64| Event::Message { sequence, sender: "a".into(), message: sequence, digest: 7 };
        let page = Page {
            call_time: self.time + 1,
            is_restored: false,
            messages: sequences.iter().map(create_message).collect(),
            range,
        };
        self.add("b", Entry::Page { group: GROUP, page });
    }

    pub(super) fn rename_group(mut self, name: &str) -> Self {
        for record in &mut self.records {
            if let Entry::Call { group, .. } | Entry::Event { group, .. } | Entry::Page { group, .. } =
                &mut record.entry
            {
                *group = name.into();
            }
        }
        self
    }
}

fn create_conditional_send(expected_sequence: u64) -> Operation {
    Operation::Send { message: 9, length: 8, digest: 7, has_key: true, expected_sequence: Some(expected_sequence) }
}

#[test]
fn catches_an_ignored_condition_and_a_false_conflict() {
    for (expected_sequence, is_saved) in [(2, true), (2, false), (1, true), (1, false)] {
        let (mut history, send) = (History::new(), create_conditional_send(expected_sequence));
        if is_saved {
            history.call("a", send, Outcome::Acknowledged(2));
            history.deliver(2, 9);
        } else {
            history.call("a", send, Outcome::Refused("sequence_conflict".into()));
            history.send_and_deliver(2);
        }
        history.recover_and_assert(if is_saved == (expected_sequence == 2) { &[] } else { &[Promise::Condition] });
    }
}

#[test]
fn catches_a_conflict_for_the_retry_of_a_saved_send() {
    let mut history = History::new();
    history.call("a", create_conditional_send(2), Outcome::Acknowledged(2));
    history.deliver(2, 9);
    history.call("a", create_conditional_send(2), Outcome::Refused("sequence_conflict".into()));
    history.recover_and_assert(&[Promise::Idempotency]);
}

#[test]
fn catches_a_history_that_lacks_or_invents_a_message() {
    for (first_available_sequence, sequences, next_after, expected) in [
        (1, &[1, 2, 3][..], None, &[][..]),
        (1, &[1, 2], Some(2), &[]),
        (2, &[2, 3], None, &[Promise::History]),
        (1, &[1, 3], None, &[Promise::History]),
        (1, &[1, 2], None, &[Promise::History]),
        (1, &[1], Some(2), &[Promise::History]),
        (1, &[1, 2, 3, 4], None, &[Promise::Integrity, Promise::OneOrder, Promise::Delivery]),
    ] {
        let mut history = History::new();
        (2..=3).for_each(|sequence| history.send_and_deliver(sequence));
        history.read_page(PageRange::History { after: 0, first_available_sequence, next_after }, sequences);
        history.recover_and_assert(expected);
    }
}

/// The messages 1 and 3 have the same key.
#[test]
fn catches_a_state_that_is_stale_or_lacks_a_last_value() {
    for (last_sequence, sequences, is_correct) in
        [(3, &[3, 2][..], true), (2, &[1, 2], false), (3, &[1, 2], false), (3, &[3], false), (3, &[1, 3, 2], false)]
    {
        let mut history = History::new();
        (2..=3).for_each(|sequence| history.send_and_deliver(sequence));
        history.read_page(PageRange::State { after: None, last_sequence, next_after: None }, sequences);
        history.rename_group("compact/0").recover_and_assert(if is_correct { &[] } else { &[Promise::CompactState] });
    }
}

/// The message 3 has the key 0, and the message 2 the key 1.
#[test]
fn state_page_has_exactly_the_keys_between_its_after_and_its_next_after() {
    for (after, next_after, sequences, is_correct) in [
        (None, Some(0), &[3][..], true),
        (None, Some(0), &[1], false),
        (None, Some(0), &[], false),
        (None, Some(0), &[3, 2], false),
        (None, Some(1), &[3], false),
        (Some(0), None, &[2], true),
        (Some(0), None, &[], false),
        (Some(0), None, &[3, 2], false),
    ] {
        let mut history = History::new();
        (2..=3).for_each(|sequence| history.send_and_deliver(sequence));
        history.read_page(PageRange::State { after, last_sequence: 3, next_after }, sequences);
        history.rename_group("compact/0").recover_and_assert(if is_correct { &[] } else { &[Promise::CompactState] });
    }
}

/// The messages 3 and 5 have the same key.
#[test]
fn compact_group_may_skip_only_a_value_that_was_replaced_within_the_membership() {
    for (name, has_left, expected) in [
        ("compact/0", false, &[][..]),
        ("compact/0", true, &[Promise::Delivery]),
        ("room", false, &[Promise::Delivery]),
    ] {
        let mut history = History::new();
        history.send(3, Outcome::Acknowledged(2));
        if has_left {
            history.leave(Outcome::Acknowledged(2));
        }
        history.send(5, Outcome::Acknowledged(3));
        if !has_left {
            history.deliver(3, 5);
        }
        history.rename_group(name).recover_and_assert(expected);
    }
}

#[test]
fn catches_a_backlog_that_an_upgrade_loses() {
    let mut history = History::new();
    history.send(2, Outcome::Acknowledged(2));
    history.add("", Entry::Upgrade);
    history.recover_and_assert(&[Promise::Delivery]);
}

#[test]
fn catches_a_repeat_after_the_release_of_a_group() {
    let mut history = History::new();
    history.add("b", Entry::Release);
    history.deliver(1, 1);
    history.recover_and_assert(&[Promise::ExactlyOnce]);
}

#[test]
fn catches_a_purge_that_drops_too_much_or_too_little() {
    for (last_in_gap, first_in_page, expected) in
        [(2, 3, &[][..]), (3, 3, &[Promise::Gap]), (2, 2, &[Promise::History]), (2, 4, &[Promise::History])]
    {
        let mut history = History::new();
        history.send(2, Outcome::Acknowledged(2));
        history.call("a", Operation::Purge, Outcome::Acknowledged(2));
        history.send(3, Outcome::Acknowledged(3));
        history.add_gap(2, last_in_gap, "purged");
        (last_in_gap + 1..=3).for_each(|sequence| history.deliver(sequence, sequence));
        let range = PageRange::History { after: 0, first_available_sequence: first_in_page, next_after: None };
        history.read_page(range, &Vec::from_iter(first_in_page..=3));
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_wrong_receipts() {
    for (is_acknowledged, pending, is_correct) in [
        (false, &["b"][..], true),
        (true, &[], true),
        (false, &[], false),
        (true, &["b"], false),
        (true, &["a"], false),
    ] {
        let mut history = History::new();
        if is_acknowledged {
            history.acknowledge(1);
        }
        let pending = pending.iter().copied().map(Name::from).collect();
        let receipts = Receipts { call_time: history.time + 1, sequence: 1, pending };
        history.add("a", Entry::Receipts { group: GROUP, receipts });
        history.recover_and_assert(if is_correct { &[] } else { &[Promise::Receipts] });
    }
}

#[test]
fn catches_an_admin_replacement_that_is_not_atomic() {
    let markers = [(0, 0), (1, 1), (1, 2)].map(|(version, nonce)| AdminMarker { version, nonce });
    for (saved_indexes, read_index, is_correct) in
        [(&[0, 1][..], 1, true), (&[0, 1, 2], 1, false), (&[0, 1], 0, false), (&[0, 1], 2, false), (&[0], 0, false)]
    {
        let mut history = History::new();
        for (index, marker) in markers.into_iter().enumerate() {
            let is_saved = saved_indexes.contains(&index);
            let outcome = if is_saved { Outcome::Acknowledged(0) } else { Outcome::Refused("admins_conflict".into()) };
            history.add("a", Entry::AdminCall { marker });
            history.add("a", Entry::AdminReturn { marker, outcome });
        }
        history.add("b", Entry::AdminRead { call_time: history.time + 1, marker: markers[read_index] });
        history.recover_and_assert(if is_correct { &[] } else { &[Promise::Admins] });
    }
}
