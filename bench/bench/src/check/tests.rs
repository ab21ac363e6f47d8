//! Plants each kind of fault in an otherwise correct history.

use super::*;
use CallOutcome::{Acknowledged, Refused, Unknown};
use listcast_group::{Event, GapReason, Sequence};
use listcast_wire::PeerId;
use listcast_workload::{PlannedSend, Workload, format_group_name};

/// A large group, because its size can be chosen.
const GROUP: u32 = 1;
/// Indexes into `History::ledgers`. The first three peers are the initial members.
const MEMBERS: [usize; 3] = [0, 1, 2];
const OUTSIDER: usize = 3;

#[derive(Clone)]
struct Message {
    sender: PeerId,
    payload: Vec<u8>,
}

struct History {
    workload: Workload,
    ledgers: Vec<Ledger>,
    has_consecutive_sequences: bool,
}

impl History {
    fn new() -> Self {
        let workload = Workload::new(1, 4, 1, vec![3]).unwrap();
        let roster = workload.get_roster(GROUP);
        let peers = roster.iter_members().chain(roster.iter_non_members());
        let ledgers = (0..).zip(peers).map(|(index, peer)| Ledger::new(peer, PeerId([index; 16]), false)).collect();
        Self { workload, ledgers, has_consecutive_sequences: true }
    }

    fn send_message(&mut self, sender: usize, outcome: CallOutcome) -> Message {
        let send = PlannedSend { group: GROUP, group_size: 3, sender: 0, payload_bytes: 100 };
        let (counter, payload) = self.ledgers[sender].begin_send(&send, 0, 0);
        self.ledgers[sender].finish_send(counter, outcome);
        Message { sender: PeerId([sender as u8; 16]), payload }
    }

    fn deliver_message(&mut self, receivers: &[usize], sequence: Sequence, message: &Message) {
        let (group, Message { sender, payload }) = (format_group_name(GROUP).parse().unwrap(), message.clone());
        let event = Event::Message {
            group,
            sequence,
            sender,
            key: None,
            payload: payload.into(),
            saved_at_ms: None,
            is_deleted: false,
        };
        for &receiver in receivers {
            self.ledgers[receiver].check_event(&self.workload, &event);
        }
    }

    /// Sends an acknowledged message from the first member.
    fn send_to(&mut self, receivers: &[usize], sequence: Sequence) -> Message {
        let message = self.send_message(0, Acknowledged(sequence));
        self.deliver_message(receivers, sequence, &message);
        message
    }

    /// Audits in two parts, as two machines would.
    fn audit_ledgers(&self) -> Audit {
        let (mut evidence, mut total) = (Evidence::default(), Audit::default());
        self.ledgers
            .iter()
            .for_each(|ledger| ledger.export_evidence(&self.workload, &mut evidence, &mut total.verdict));
        let Self { workload, has_consecutive_sequences, .. } = self;
        let auditor =
            Auditor { workload, has_consecutive_sequences: *has_consecutive_sequences, has_all_senders: true };
        evidence.partition(2).into_iter().for_each(|part| total.merge(&auditor.audit_evidence(part)));
        total
    }

    #[track_caller]
    fn assert_violation(&self, expected: Violation) {
        let verdict = self.audit_ledgers().verdict;
        assert!(verdict.violations.contains_key(&expected) && !verdict.is_correct(), "{verdict:?}");
    }

    #[track_caller]
    fn assert_undelivered(&self, expected_count: u64) {
        let verdict = self.audit_ledgers().verdict;
        assert!(verdict.violations.is_empty(), "{verdict:?}");
        assert_eq!((verdict.undelivered_count, verdict.audited_count), (expected_count, verdict.delivery_count));
    }
}

#[test]
fn correct_history_with_failed_sends_a_join_and_a_leave_passes() {
    let mut history = History::new();
    history.send_to(&MEMBERS, 1);
    history.send_message(1, Refused);
    history.send_message(1, Unknown);
    history.ledgers[OUTSIDER].record_join(GROUP, Acknowledged(2));
    let message = history.send_message(1, Unknown);
    history.deliver_message(&[0, 1, 2, OUTSIDER], 2, &message);
    history.ledgers[OUTSIDER].record_leave(GROUP, Acknowledged(2));
    history.send_to(&MEMBERS, 3);
    history.assert_undelivered(0);
}

#[test]
fn changed_payload_or_sender_is_caught() {
    for change in [|message: &mut Message| message.payload[50] ^= 1, |message: &mut Message| message.sender.0[0] = 9] {
        let mut history = History::new();
        let mut message = history.send_to(&[0, 1], 1);
        change(&mut message);
        history.deliver_message(&[2], 1, &message);
        history.assert_violation(Violation::WrongPayload);
    }
}

#[test]
fn delivery_outside_a_membership_is_caught() {
    let memberships =
        [(None, None), (Some(Refused), None), (Some(Acknowledged(2)), None), (Some(Acknowledged(1)), Some(1))];
    for (join, last_sequence) in memberships {
        let mut history = History::new();
        join.into_iter().for_each(|outcome| history.ledgers[OUTSIDER].record_join(GROUP, outcome));
        last_sequence.into_iter().for_each(|last| history.ledgers[OUTSIDER].record_leave(GROUP, Acknowledged(last)));
        history.send_to(&[0, 1, 2, OUTSIDER], 1);
        history.send_to(&[0, 1, 2, OUTSIDER], 2);
        history.assert_violation(Violation::NotMember);
    }
}

#[test]
fn duplicate_or_reordered_delivery_is_caught() {
    for first_receivers in [&MEMBERS[..], &[0, 1]] {
        let mut history = History::new();
        let message = history.send_to(first_receivers, 1);
        history.send_to(&MEMBERS, 2);
        history.deliver_message(&[2], 1, &message);
        history.assert_violation(Violation::RepeatedOrReordered);
    }
}

#[test]
fn send_that_is_saved_twice_is_caught() {
    let mut history = History::new();
    let message = history.send_to(&MEMBERS, 1);
    history.deliver_message(&MEMBERS, 2, &message);
    history.assert_violation(Violation::WrongSequence);
    history.assert_violation(Violation::UnexplainedMessage);
}

#[test]
fn skipped_message_is_caught_with_either_kind_of_sequence() {
    for (step, skipped_index) in [(1, 1), (1, 2), (7, 1), (7, 2)] {
        let mut history = History { has_consecutive_sequences: step == 1, ..History::new() };
        for index in 1..=3 {
            history.send_to(if index == skipped_index { &[0, 1] } else { &MEMBERS }, index * step);
        }
        assert_eq!(history.audit_ledgers().verdict.violations, [(Violation::Skipped, 1)].into());
    }
}

#[test]
fn member_with_another_order_is_caught() {
    let mut history = History::new();
    let first = history.send_to(&[0, 1], 1);
    let second = history.send_to(&[0, 1], 2);
    history.deliver_message(&[2], 1, &second);
    history.deliver_message(&[2], 2, &first);
    history.assert_violation(Violation::WrongMessages);
}

#[test]
fn order_that_differs_from_the_acknowledged_one_is_caught() {
    let mut history = History::new();
    let (first, second) = (history.send_message(0, Acknowledged(1)), history.send_message(1, Acknowledged(2)));
    history.deliver_message(&MEMBERS, 1, &second);
    history.deliver_message(&MEMBERS, 2, &first);
    history.assert_violation(Violation::WrongSequence);
    history.assert_violation(Violation::WrongMessages);
}

#[test]
fn sends_saved_against_call_order_are_caught() {
    for first_outcome in [Acknowledged(2), Unknown] {
        let mut history = History::new();
        let first = history.send_message(0, first_outcome);
        history.send_to(&MEMBERS, 1);
        history.deliver_message(&MEMBERS, 2, &first);
        history.assert_violation(Violation::CallOrder);
    }
}

#[test]
fn sequence_acknowledged_twice_is_caught() {
    let mut history = History::new();
    history.send_message(1, Acknowledged(1));
    history.send_to(&MEMBERS, 1);
    history.assert_violation(Violation::SequenceReused);
}

#[test]
fn delivery_of_a_refused_send_is_caught() {
    for (receivers, expected) in
        [(&MEMBERS[..], Violation::RefusedButDelivered), (&[1, 2], Violation::UnexplainedMessage)]
    {
        let mut history = History::new();
        let message = history.send_message(0, Refused);
        history.deliver_message(receivers, 1, &message);
        history.assert_violation(expected);
    }
}

#[test]
fn gap_notice_is_caught() {
    let mut history = History::new();
    let group = format_group_name(GROUP).parse().unwrap();
    let event = Event::Gap { group, first_sequence: 1, last_sequence: 1, reason: GapReason::Expired };
    history.ledgers[0].check_event(&history.workload, &event);
    history.assert_violation(Violation::GapNotice);
}

#[test]
fn undelivered_messages_have_infinite_latency() {
    let mut history = History::new();
    history.send_to(&[0, 1], 1);
    history.ledgers[OUTSIDER].record_join(GROUP, Acknowledged(2));
    history.send_to(&[], 2);
    history.assert_undelivered(5);
    let statistics = &history.audit_ledgers().measurements.phases[0];
    assert_eq!(statistics.merge_delivery_latencies().infinite_count(), 5);
    assert_eq!(statistics.last_member_latency.infinite_count(), 2);
}

#[test]
fn last_member_on_healthy_machines_omits_the_other_machines() {
    let (mut history, mut evidence) = (History::new(), Evidence::default());
    history.send_to(&[0, 1, 2], 1);
    history.ledgers[0].export_evidence(&history.workload, &mut evidence, &mut Verdict::default());
    for (is_machine_healthy, latency_us) in [(true, 1000), (false, 9_000_000), (true, 2000)] {
        let completion = Completion { group: GROUP, sequence: 1, is_undisturbed: true, is_machine_healthy, latency_us };
        evidence.completions.push(completion);
    }
    let auditor = Auditor { workload: &history.workload, has_consecutive_sequences: true, has_all_senders: true };
    let statistics = &auditor.audit_evidence(evidence).measurements.phases[0];
    let latencies = [&statistics.last_undisturbed_latency, &statistics.last_healthy_latency];
    assert_eq!(latencies.map(|latency| latency.get_quantile_ms(0.99).map(f64::round)), [Some(9000.0), Some(2.0)]);
}

#[test]
fn departed_member_may_lack_a_suffix_but_its_prefix_is_checked() {
    let mut history = History::new();
    history.send_to(&[0, 1], 1);
    let second = history.send_to(&[0], 2);
    history.ledgers[1].record_departure();
    history.ledgers[2].record_departure();
    history.assert_undelivered(0);
    history.deliver_message(&[2], 1, &second);
    history.assert_violation(Violation::WrongMessages);
}

#[test]
fn unknown_send_of_a_departed_sender_must_reach_every_member_identically() {
    for is_identical in [true, false] {
        let mut history = History::new();
        let (first, second) = (history.send_message(0, Unknown), history.send_message(0, Unknown));
        history.ledgers[0].record_departure();
        history.deliver_message(&[1], 1, &first);
        history.assert_undelivered(1);
        history.deliver_message(&[2], 1, if is_identical { &first } else { &second });
        assert_eq!(history.audit_ledgers().verdict.is_correct(), is_identical);
    }
}
