//! Each test plants one violation in a correct history, and expects exactly the promise that it breaks.

mod deletions;
mod features;
mod homes;
mod reads;
mod skips;
mod transients;

use std::collections::BTreeSet;

use super::{Promise, check_history};
use crate::history::{Entry, Event, Microseconds, Name, Operation, Outcome, Record};

const SECOND: Microseconds = 1_000_000;
const RETENTION: Microseconds = 100 * SECOND;
const GROUP: Name = Name::const_new("room");

/// Builds a history of one group. Peer `a` is its admin and sends; peer `b` is its member and receives.
struct History {
    records: Vec<Record>,
    time: Microseconds,
    /// The peers whose last event was `joined`. With `None`, calls add no events.
    announced_members: Option<BTreeSet<Name>>,
}

impl History {
    /// Returns a history in which message 1 has sequence 1 and is delivered.
    fn new() -> Self {
        let mut history = Self { records: Vec::new(), time: 0, announced_members: Some(BTreeSet::new()) };
        history.add("", Entry::Anchor { version: 1, monotonic_time: 0, retention: RETENTION });
        history.add("a", Entry::Subscribe { cursors: Default::default() });
        history.subscribe(None);
        history.call("a", Operation::Create { members: vec!["b".into()], open: true }, Outcome::Acknowledged(1));
        history.send_and_deliver(1);
        history
    }

    fn add(&mut self, peer: &str, entry: Entry) {
        self.time += 1_000;
        self.records.push(Record { time: self.time, peer: peer.into(), entry });
    }

    fn begin_call(&mut self, peer: &str, connection: Option<u64>, group: Name, operation: Operation) -> u64 {
        let id = self.records.len() as u64;
        self.add(peer, Entry::Call { id, connection, group, operation });
        id
    }

    fn call(&mut self, peer: &str, operation: Operation, outcome: Outcome) {
        let id = self.begin_call(peer, None, GROUP, operation.clone());
        self.add(peer, Entry::Return { id, outcome: outcome.clone() });
        let Outcome::Acknowledged(sequence) = outcome else { return };
        let (peers, is_join) = match operation {
            Operation::Create { members, .. } => (members, true),
            Operation::Join { peer } => (vec![peer], true),
            Operation::Leave { peer } => (vec![peer], false),
            Operation::Delete => (vec!["a".into(), "b".into()], false),
            _ => return,
        };
        for peer in peers {
            let Some(members) = &mut self.announced_members else { return };
            let event = match is_join {
                true if members.insert(peer.clone()) => Event::Joined { first_sequence: sequence, event_id: id },
                // A leave that has forgotten the membership answers 0.
                false if members.remove(&peer) => Event::Left { last_sequence: sequence.max(1), event_id: id },
                _ => continue,
            };
            self.add(&peer, Entry::Event { group: GROUP, event });
        }
    }

    fn send(&mut self, message: u64, outcome: Outcome) {
        self.call("a", create_send(message), outcome);
    }

    fn deliver(&mut self, sequence: u64, message: u64) {
        self.add_event(Event::Message { sequence, sender: "a".into(), message, digest: 7 });
    }

    fn send_and_deliver(&mut self, sequence: u64) {
        self.send(sequence, Outcome::Acknowledged(sequence));
        self.deliver(sequence, sequence);
    }

    fn add_event(&mut self, event: Event) {
        self.add("b", Entry::Event { group: GROUP, event });
    }

    fn add_gap(&mut self, first_sequence: u64, last_sequence: u64, reason: &str) {
        self.add_event(Event::Gap { first_sequence, last_sequence, reason: reason.into() });
    }

    fn subscribe(&mut self, cursor: Option<u64>) {
        self.add("b", Entry::Subscribe { cursors: cursor.map(|cursor| (GROUP, cursor)).into_iter().collect() });
    }

    fn acknowledge(&mut self, sequence: u64) {
        self.call("b", Operation::Ack { sequence, has_id: true }, Outcome::Acknowledged(sequence));
    }

    fn leave(&mut self, outcome: Outcome) {
        self.call("b", Operation::Leave { peer: "b".into() }, outcome);
    }

    fn join(&mut self, first_sequence: u64) {
        self.call("b", Operation::Join { peer: "b".into() }, Outcome::Acknowledged(first_sequence));
    }

    fn recover(&mut self) {
        for peer in ["a", "b"] {
            self.add(peer, Entry::WorkloadEnd);
            for operation in [Operation::Create { members: Vec::new(), open: false }, create_send(0)] {
                let id = self.begin_call(peer, None, peer.into(), operation);
                self.add(peer, Entry::Return { id, outcome: Outcome::Acknowledged(1) });
            }
            self.add(peer, Entry::Health { unavailable_shard_count: 0, under_replicated_shard_count: 0 });
        }
    }

    #[track_caller]
    fn assert_violations(&self, clock_error: Microseconds, expected: &[Promise]) {
        let report = check_history(&self.records, clock_error);
        assert_eq!(report.violations.keys().copied().collect::<Vec<_>>(), expected, "{report}");
    }

    #[track_caller]
    fn recover_and_assert(mut self, expected: &[Promise]) {
        self.recover();
        self.assert_violations(0, expected);
    }
}

fn create_send(message: u64) -> Operation {
    Operation::Send { message, length: 8, digest: 7, has_key: false, expected_sequence: None }
}

fn create_unknown() -> Outcome {
    Outcome::Unknown("unavailable".into())
}

#[test]
fn accepts_retries_rejoins_and_resubscriptions() {
    let mut history = History::new();
    history.send(2, create_unknown());
    history.send_and_deliver(2);
    history.send(99, create_unknown());
    history.leave(Outcome::Acknowledged(2));
    history.send(3, Outcome::Acknowledged(3));
    history.leave(Outcome::Acknowledged(2));
    history.join(4);
    history.acknowledge(1);
    history.subscribe(None);
    history.deliver(2, 2);
    history.send_and_deliver(4);
    history.recover_and_assert(&[]);
}

#[test]
fn catches_a_changed_payload() {
    let mut history = History::new();
    history.send(2, Outcome::Acknowledged(2));
    history.add_event(Event::Message { sequence: 2, sender: "a".into(), message: 2, digest: 8 });
    history.recover_and_assert(&[Promise::Integrity]);
}

#[test]
fn catches_two_messages_with_one_sequence() {
    let mut history = History::new();
    history.send(2, create_unknown());
    history.subscribe(None);
    history.deliver(1, 2);
    history.recover_and_assert(&[Promise::OneOrder, Promise::RealTime]);
}

#[test]
fn catches_a_skipped_sequence_number() {
    let mut history = History::new();
    history.leave(Outcome::Acknowledged(1));
    history.send(2, Outcome::Acknowledged(3));
    history.recover_and_assert(&[Promise::OneOrder]);
}

#[test]
fn catches_a_retry_that_takes_effect_again() {
    let mut history = History::new();
    history.send(99, create_unknown());
    history.send(1, Outcome::Acknowledged(2));
    history.deliver(2, 1);
    history.recover_and_assert(&[Promise::Idempotency]);
}

#[test]
fn catches_a_denied_retry_of_a_saved_message() {
    let mut history = History::new();
    history.call("a", Operation::Delete, Outcome::Acknowledged(1));
    history.send(1, Outcome::Refused("group_not_found".into()));
    history.recover_and_assert(&[Promise::Idempotency]);
}

#[test]
fn catches_a_key_conflict_unless_the_group_was_created_again() {
    for is_recreated in [false, true] {
        let mut history = History::new();
        let send = Operation::Send { message: 2, length: 8, digest: 7, has_key: true, expected_sequence: None };
        history.call("a", send.clone(), Outcome::Acknowledged(2));
        history.deliver(2, 2);
        history.call("a", Operation::Delete, Outcome::Acknowledged(2));
        if is_recreated {
            history.call("a", Operation::Create { members: Vec::new(), open: true }, Outcome::Acknowledged(3));
        }
        history.call("a", send, Outcome::Refused("idempotency_conflict".into()));
        history.recover_and_assert(if is_recreated { &[] } else { &[Promise::Idempotency] });
    }
}

#[test]
fn catches_the_delivery_of_a_refused_send() {
    let mut history = History::new();
    history.send(99, create_unknown());
    history.send(2, Outcome::Refused("unavailable".into()));
    history.deliver(2, 2);
    history.recover_and_assert(&[Promise::Refusal]);
}

#[test]
fn catches_a_stale_read_only_beyond_the_clock_error() {
    let mut history = History::new();
    history.call("b", Operation::Show, Outcome::Acknowledged(0));
    history.recover();
    history.assert_violations(0, &[Promise::RealTime]);
    history.assert_violations(SECOND, &[]);
}

#[test]
fn catches_reordered_sends_only_on_one_connection() {
    for (second_connection, expected) in [(1, &[Promise::SendOrder][..]), (2, &[])] {
        let mut history = History::new();
        let first = history.begin_call("a", Some(1), GROUP, create_send(2));
        let second = history.begin_call("a", Some(second_connection), GROUP, create_send(3));
        history.add("a", Entry::Return { id: first, outcome: Outcome::Acknowledged(3) });
        history.add("a", Entry::Return { id: second, outcome: Outcome::Acknowledged(2) });
        history.deliver(2, 3);
        history.deliver(3, 2);
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_an_unknown_send_that_follows_a_later_one() {
    let mut history = History::new();
    history.send(3, create_unknown());
    history.send_and_deliver(2);
    history.deliver(3, 3);
    history.recover_and_assert(&[Promise::SendOrder]);
}

#[test]
fn catches_a_delivery_after_an_acknowledged_leave_only() {
    for (outcome, expected) in [(Outcome::Acknowledged(1), &[Promise::Membership][..]), (create_unknown(), &[])] {
        let mut history = History::new();
        history.leave(outcome);
        history.send_and_deliver(2);
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_a_delivery_after_a_leave_that_reports_zero() {
    for (is_delivered, expected) in [(true, &[Promise::Membership][..]), (false, &[])] {
        let mut history = History::new();
        history.leave(create_unknown());
        history.time += RETENTION;
        history.leave(Outcome::Acknowledged(0));
        history.send(2, Outcome::Acknowledged(2));
        if is_delivered {
            history.deliver(2, 2);
        }
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_a_leave_that_reports_zero_unless_the_group_was_deleted() {
    for (is_recreated, expected) in [(false, &[Promise::Membership][..]), (true, &[])] {
        let mut history = History::new();
        if is_recreated {
            history.call("a", Operation::Delete, Outcome::Acknowledged(1));
            history.call("a", Operation::Create { members: Vec::new(), open: true }, Outcome::Acknowledged(2));
        }
        history.leave(Outcome::Acknowledged(0));
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_a_send_by_a_former_member() {
    let mut history = History::new();
    history.leave(Outcome::Acknowledged(1));
    history.call("b", create_send(1), Outcome::Acknowledged(2));
    history.recover_and_assert(&[Promise::Membership]);
}

#[test]
fn catches_an_unexplained_membership_event() {
    let mut history = History::new();
    history.add_event(Event::Left { last_sequence: 1, event_id: 9 });
    history.recover_and_assert(&[Promise::Membership]);
}

#[test]
fn catches_missing_repeated_and_late_membership_events() {
    let (left, joined) =
        (Event::Left { last_sequence: 1, event_id: 8 }, Event::Joined { first_sequence: 2, event_id: 9 });
    let message = Event::Message { sequence: 2, sender: "a".into(), message: 2, digest: 7 };
    let orders = [
        vec![&left, &joined, &message],
        vec![&message],
        vec![&joined, &message],
        vec![&message, &left, &joined],
        vec![&left, &left, &joined, &message],
    ];
    for (index, events) in orders.into_iter().enumerate() {
        let mut history = History { announced_members: None, ..History::new() };
        history.leave(Outcome::Acknowledged(1));
        history.join(2);
        history.send(2, Outcome::Acknowledged(2));
        events.into_iter().for_each(|event| history.add_event(event.clone()));
        history.recover_and_assert(&[Promise::MembershipEvents][..index.min(1)]);
    }
}

#[test]
fn catches_false_answers_about_the_state() {
    let create = Operation::Create { members: Vec::new(), open: true };
    for (operation, outcome) in [
        (create_send(2), Outcome::Refused("not_member".into())),
        (Operation::Show, Outcome::Refused("group_not_found".into())),
        (create, Outcome::Acknowledged(2)),
    ] {
        let mut history = History::new();
        history.call("b", operation, outcome);
        history.recover_and_assert(&[Promise::Denial]);
    }
}

#[test]
fn catches_a_lost_last_message_that_is_owed_after_a_leave() {
    let mut history = History::new();
    history.send(2, Outcome::Acknowledged(2));
    history.leave(Outcome::Acknowledged(2));
    history.recover_and_assert(&[Promise::Delivery]);
}

#[test]
fn catches_a_lost_message_after_an_unknown_leave_and_a_rejoin() {
    let mut history = History::new();
    history.leave(create_unknown());
    history.call("b", create_send(1), Outcome::Acknowledged(2));
    history.add_event(Event::Message { sequence: 2, sender: "b".into(), message: 1, digest: 7 });
    history.join(1);
    history.send(3, Outcome::Acknowledged(3));
    history.recover_and_assert(&[Promise::Delivery]);
}

#[test]
fn catches_a_skip_that_a_later_subscription_repairs() {
    let mut history = History::new();
    history.send(2, Outcome::Acknowledged(2));
    history.send_and_deliver(3);
    history.subscribe(Some(1));
    history.deliver(2, 2);
    history.recover_and_assert(&[Promise::Delivery]);
}

#[test]
fn requires_a_gap_notice_for_an_old_cursor_of_the_current_membership() {
    for (has_rejoined, expected) in [(false, &[Promise::Delivery][..]), (true, &[])] {
        let mut history = History::new();
        history.acknowledge(1);
        if has_rejoined {
            history.leave(Outcome::Acknowledged(1));
            history.join(2);
        }
        history.subscribe(Some(0));
        history.send_and_deliver(2);
        history.recover_and_assert(expected);
    }
}

#[test]
fn requires_a_gap_notice_for_sequences_after_the_last_effect_of_an_unknown_leave() {
    let mut history = History::new();
    history.leave(create_unknown());
    history.join(1);
    history.call("b", create_send(1), Outcome::Acknowledged(2));
    history.add_event(Event::Message { sequence: 2, sender: "b".into(), message: 1, digest: 7 });
    history.join(1);
    history.send_and_deliver(3);
    history.acknowledge(3);
    history.subscribe(Some(2));
    history.send_and_deliver(4);
    history.recover_and_assert(&[Promise::Delivery]);
}

#[test]
fn catches_a_repeat_within_a_subscription_and_at_its_cursor() {
    for has_resubscribed in [false, true] {
        let mut history = History::new();
        if has_resubscribed {
            history.subscribe(Some(1));
        }
        history.deliver(1, 1);
        history.recover_and_assert(&[Promise::ExactlyOnce]);
    }
}

#[test]
fn catches_a_forgotten_ack() {
    let mut history = History::new();
    history.acknowledge(1);
    history.subscribe(None);
    history.deliver(1, 1);
    history.recover_and_assert(&[Promise::DurableAck]);
}

#[test]
fn catches_expiry_only_before_a_whole_retention_period_without_progress() {
    for (idle_period, expected) in [(RETENTION - SECOND, &[Promise::Gap][..]), (RETENTION + SECOND, &[])] {
        let mut history = History::new();
        history.send(2, Outcome::Acknowledged(2));
        history.time += RETENTION / 2;
        history.acknowledge(1);
        history.time += idle_period;
        history.add_gap(2, 2, "expired");
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_gap_notices_without_a_cause() {
    for (has_left, reason) in [(true, "expired"), (false, "acknowledged"), (false, "overloaded")] {
        let mut history = History::new();
        if has_left {
            history.leave(Outcome::Acknowledged(1));
        }
        history.send(2, Outcome::Acknowledged(2));
        history.time += 2 * RETENTION;
        history.add_gap(2, 2, reason);
        history.recover_and_assert(&[Promise::Gap]);
    }
}

#[test]
fn catches_a_call_that_hangs_unless_the_node_was_paused() {
    for (is_paused, expected) in [(false, &[Promise::Timeout][..]), (true, &[])] {
        let mut history = History::new();
        history.begin_call("a", Some(1), GROUP, Operation::Show);
        let start = history.time;
        history.time += 20 * SECOND;
        if is_paused {
            history.add("a", Entry::Pause { start });
        }
        history.recover_and_assert(expected);
    }
}

#[test]
fn catches_a_missing_recovery() {
    History::new().assert_violations(0, &[Promise::Recovery]);

    let mut history = History::new();
    history.recover();
    history.add("a", Entry::Health { unavailable_shard_count: 0, under_replicated_shard_count: 1 });
    history.assert_violations(0, &[Promise::Recovery]);

    let mut history = History::new();
    history.recover();
    history.call("a", Operation::Show, Outcome::Refused("unavailable".into()));
    history.assert_violations(0, &[Promise::Recovery]);
}

#[test]
fn reports_what_the_recorder_observed() {
    for promise in [Promise::SingleSubscriber, Promise::Process, Promise::Protocol] {
        let mut history = History::new();
        history.add("a", Entry::Anomaly { promise, description: "planted".into() });
        history.recover_and_assert(&[promise]);
    }
}

#[test]
fn only_the_admin_changes_other_peers_and_deletes() {
    let create_forbidden = || Outcome::Refused("forbidden".into());
    let (join, leave) = (Operation::Join { peer: "a".into() }, Operation::Leave { peer: "a".into() });
    for (operation, sequence) in [(join, 2), (leave, 0), (Operation::Delete, 1)] {
        let cases = [
            ("a", Outcome::Acknowledged(sequence), &[][..]),
            ("a", create_forbidden(), &[Promise::Permission]),
            ("b", Outcome::Acknowledged(sequence), &[Promise::Permission]),
            ("b", create_forbidden(), &[]),
        ];
        for (caller, outcome, expected) in cases {
            let mut history = History::new();
            history.call(caller, operation.clone(), outcome);
            history.recover_and_assert(expected);
        }
    }
}

#[test]
fn only_an_open_group_admits_any_peer() {
    for (open, is_admitted) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut history = History::new();
        history.call("a", Operation::Delete, Outcome::Acknowledged(1));
        history.call("a", Operation::Create { members: Vec::new(), open }, Outcome::Acknowledged(2));
        let outcome = if is_admitted { Outcome::Acknowledged(2) } else { Outcome::Refused("forbidden".into()) };
        history.call("b", Operation::Join { peer: "b".into() }, outcome);
        history.recover_and_assert(if open == is_admitted { &[] } else { &[Promise::Permission] });
    }
}
