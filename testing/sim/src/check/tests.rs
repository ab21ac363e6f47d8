//! Each checker rejects a history with a planted violation, and accepts its nearest correct neighbor.

use std::time::Duration;

use listcast_group::{ErrorCode, GapReason, GroupInfo, Response, Sequence};
use listcast_wire::Time;

use super::{Promise, check_history};
use crate::history::{
    Action, Attempt, Call, CallResult, History, MessageNumber, Observation, PeerNumber, RetentionSetting,
};

const RETENTION: Duration = Duration::from_secs(60);

/// Builds the history of one open group that peer 0 created with members 0 and 1.
#[derive(Clone)]
struct Builder {
    history: History,
    now: Time,
}

impl Builder {
    fn new() -> Self {
        let mut builder = Self {
            history: History {
                retention_settings: vec![RetentionSetting::new(RETENTION, Time(0))],
                ..History::default()
            },
            now: Time(0),
        };
        let create = Action::Create { members: vec![0, 1], is_open: true };
        builder.acknowledge_call(0, create, Response::Created { first_sequence: 1 });
        builder.announce_join(&[0, 1], 1);
        builder
    }

    fn start_call(&mut self, peer: PeerNumber, action: Action) -> usize {
        let start = self.history.create_stamp(self.now);
        let attempts = vec![Attempt { start, deadline: self.now + Duration::from_secs(10), end: None }];
        self.history.calls.push(Call { peer, group: 0, action, attempts });
        self.history.calls.len() - 1
    }

    fn end_call(&mut self, index: usize, result: CallResult) -> &mut Self {
        self.history.calls[index].attempts[0].end = Some((self.history.create_stamp(self.now), result));
        self
    }

    fn record_call(&mut self, peer: PeerNumber, action: Action, result: CallResult) -> &mut Self {
        let index = self.start_call(peer, action);
        self.end_call(index, result)
    }

    fn acknowledge_call(&mut self, peer: PeerNumber, action: Action, response: Response) -> &mut Self {
        self.record_call(peer, action, CallResult::Acknowledged(response))
    }

    fn save_message(&mut self, message: MessageNumber, sequence: Sequence) -> &mut Self {
        self.acknowledge_call(0, create_send(message), Response::Sent { sequence })
    }

    fn record_observation(&mut self, peer: PeerNumber, observation: Observation) -> &mut Self {
        self.history.record_observation(self.now, peer, observation);
        self
    }

    fn deliver_message(&mut self, peers: &[PeerNumber], message: MessageNumber, sequence: Sequence) -> &mut Self {
        for &peer in peers {
            self.record_observation(peer, Observation::Message { group: 0, sequence, message: Some(message) });
        }
        self
    }

    fn deliver_gap(&mut self, peer: PeerNumber, sequence: Sequence) -> &mut Self {
        let reason = GapReason::Expired;
        self.record_observation(
            peer,
            Observation::Gap { group: 0, first_sequence: sequence, last_sequence: sequence, reason },
        )
    }

    fn set_retention(&mut self, peer: PeerNumber, retention: Duration) -> &mut Self {
        let update = Action::Update { retention_ms: Some(Some(retention.as_millis() as u64)), max_bytes: None };
        self.acknowledge_call(peer, update, Response::Updated)
    }

    fn announce_join(&mut self, peers: &[PeerNumber], first_sequence: Sequence) -> &mut Self {
        for &peer in peers {
            self.record_observation(
                peer,
                Observation::Joined { group: 0, first_sequence, event_id: self.history.last_stamp.order },
            );
        }
        self
    }

    fn announce_leave(&mut self, peer: PeerNumber, last_sequence: Sequence) -> &mut Self {
        self.record_observation(
            peer,
            Observation::Left { group: 0, last_sequence, event_id: self.history.last_stamp.order },
        )
    }

    fn restart_subscriber(&mut self, peer: PeerNumber, cursor: Option<Sequence>) -> &mut Self {
        let cursors = cursor.map(|cursor| (0, cursor)).into_iter().collect();
        self.record_observation(peer, Observation::ProcessEnded)
            .record_observation(peer, Observation::Subscribed { cursors })
    }

    fn advance_time(&mut self, duration: Duration) -> &mut Self {
        self.now = self.now + duration;
        self
    }

    #[track_caller]
    fn assert_broken(&self, expected: Promise) {
        assert_eq!(check_history(&self.history, &[0, 1, 2]).map_err(|violation| violation.promise), Err(expected));
    }

    #[track_caller]
    fn assert_valid(&mut self) -> &mut Self {
        assert_eq!(check_history(&self.history, &[0, 1, 2]), Ok(()));
        self
    }
}

fn create_send(message: MessageNumber) -> Action {
    Action::Send { message, is_keyed: false }
}

fn create_summary(member_count: u32, last_sequence: Sequence) -> Response {
    let info = GroupInfo {
        member_count,
        last_sequence,
        is_open: true,
        admins: vec![Default::default()],
        ..GroupInfo::default()
    };
    Response::Group(Box::new(info))
}

#[test]
fn skip_is_accepted_only_upward_below_2_to_the_53_and_after_the_loss_of_a_marker() {
    let create_history = |has_lost_marker: bool, sequences: &[Sequence]| {
        let mut builder = Builder::new();
        builder.history.marker_loss_time = has_lost_marker.then_some(Time(0));
        for (message, &sequence) in (7..).zip(sequences) {
            builder.save_message(message, sequence).deliver_message(&[0, 1], message, sequence);
        }
        builder
    };
    let floor = 1 << 48;
    create_history(true, &[1, floor + 1, floor + 2]).assert_valid();
    create_history(false, &[1, floor + 1, floor + 2]).assert_broken(Promise::SkipOnlyIfUnproven);
    let mut builder = create_history(false, &[1, floor + 1, floor + 2]);
    builder.history.has_interrupted_formation = true;
    builder.assert_broken(Promise::SkipOnlyIfUnproven);
    create_history(true, &[1, (1 << 53) + 1]).assert_broken(Promise::OneSequence);
    for sequences in [[1, floor + 1, floor + 1], [1, floor + 1, floor + 3], [1, floor + 1, 2]] {
        assert!(check_history(&create_history(true, &sequences).history, &[0, 1, 2]).is_err(), "{sequences:?}");
    }
}

#[test]
fn late_completion_is_rejected() {
    let mut builder = Builder::new();
    let index = builder.start_call(0, create_send(7));
    builder.clone().advance_time(Duration::from_secs(10)).end_call(index, CallResult::Unknown).assert_valid();
    builder.advance_time(Duration::from_secs(11)).end_call(index, CallResult::Unknown).assert_broken(Promise::CallsEnd);
}

#[test]
fn reused_sequence_and_duplicated_message_are_rejected() {
    Builder::new().save_message(7, 1).save_message(8, 1).assert_broken(Promise::OneSequence);
    Builder::new().save_message(7, 1).deliver_message(&[0], 7, 2).assert_broken(Promise::OneSequence);
    Builder::new().deliver_message(&[0], 7, 1).assert_broken(Promise::OneSequence);
}

#[test]
fn delivery_of_refused_send_is_rejected() {
    let mut builder = Builder::new();
    builder.record_call(0, create_send(7), CallResult::Refused(ErrorCode::Unavailable)).assert_valid();
    builder.deliver_message(&[0, 1], 7, 1).assert_broken(Promise::RefusedHasNoEffect);
}

#[test]
fn unknown_send_after_later_send_is_rejected() {
    let mut builder = Builder::new();
    builder.record_call(0, create_send(7), CallResult::Unknown);
    builder.clone().save_message(8, 2).deliver_message(&[0, 1], 7, 1).deliver_message(&[0, 1], 8, 2).assert_valid();
    builder.save_message(8, 1).deliver_message(&[0, 1], 8, 1).assert_valid();
    builder.deliver_message(&[0, 1], 7, 2).assert_broken(Promise::SendOrder);
}

#[test]
fn order_against_real_time_is_rejected() {
    let mut builder = Builder::new();
    builder.save_message(7, 2).acknowledge_call(1, create_send(8), Response::Sent { sequence: 1 });
    builder.assert_broken(Promise::SendOrder);
}

#[test]
fn partly_delivered_unknown_send_is_rejected() {
    let mut builder = Builder::new();
    builder.record_call(0, create_send(7), CallResult::Unknown).deliver_message(&[0], 7, 1);
    builder.assert_broken(Promise::SavedIsDelivered);
    builder.deliver_message(&[1], 7, 1).assert_valid();
}

#[test]
fn repeated_delivery_is_rejected_unless_the_subscription_resumes_before_it() {
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0, 1], 7, 1);
    builder.clone().deliver_message(&[1], 7, 1).assert_broken(Promise::NoDuplicates);
    builder.clone().restart_subscriber(1, Some(1)).deliver_message(&[1], 7, 1).assert_broken(Promise::NoDuplicates);
    builder.restart_subscriber(1, None).assert_broken(Promise::SavedIsDelivered);
    builder.deliver_message(&[1], 7, 1).assert_valid();
}

#[test]
fn delivery_below_confirmed_ack_is_rejected() {
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0, 1], 7, 1);
    builder.record_observation(1, Observation::Acked { group: 0, sequence: 1 });
    builder.restart_subscriber(1, None).deliver_message(&[1], 7, 1).assert_valid();
    builder.acknowledge_call(1, Action::Ack { sequence: 1 }, Response::Acked { sequence: 1 });
    builder.restart_subscriber(1, None).deliver_message(&[1], 7, 1).assert_broken(Promise::AcksHold);
}

#[test]
fn gap_needs_a_retention_period_without_progress() {
    let mut builder = Builder::new();
    builder.save_message(7, 1).save_message(8, 2).deliver_message(&[0, 1], 7, 1).deliver_message(&[0], 8, 2);
    builder.advance_time(RETENTION / 2);
    builder.clone().deliver_gap(1, 2).assert_broken(Promise::GapOnlyIfExpired);
    builder.clone().advance_time(RETENTION / 2).deliver_gap(1, 2).assert_valid();
    builder.acknowledge_call(1, Action::Ack { sequence: 1 }, Response::Acked { sequence: 1 });
    builder.advance_time(RETENTION / 2).deliver_gap(1, 2).assert_broken(Promise::GapOnlyIfExpired);
}

#[test]
fn gap_across_a_skip_needs_a_retention_period_without_progress() {
    let (mut builder, last_sequence) = (Builder::new(), (1 << 47) + 1);
    builder.history.marker_loss_time = Some(Time(0));
    builder.advance_time(RETENTION).save_message(7, last_sequence).deliver_message(&[0], 7, last_sequence);
    let gap = Observation::Gap { group: 0, first_sequence: 1, last_sequence, reason: GapReason::Expired };
    builder.clone().record_observation(1, gap.clone()).assert_broken(Promise::GapOnlyIfExpired);
    builder.advance_time(RETENTION).record_observation(1, gap).assert_valid();
}

#[test]
fn skipped_message_is_rejected_even_for_an_incomplete_peer() {
    let mut builder = Builder::new();
    builder.save_message(7, 1).save_message(8, 2).assert_broken(Promise::SavedIsDelivered);
    assert_eq!(check_history(&builder.history, &[]), Ok(()));
    builder.deliver_message(&[1], 8, 2);
    assert_eq!(check_history(&builder.history, &[]).unwrap_err().promise, Promise::SavedIsDelivered);
}

#[test]
fn delivery_outside_membership_is_rejected() {
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0, 1], 7, 1);
    builder.acknowledge_call(2, Action::Join { peer: 2 }, Response::Joined { first_sequence: 2 });
    builder.clone().deliver_message(&[2], 7, 1).assert_broken(Promise::MembershipBoundaries);
    builder.acknowledge_call(1, Action::Leave { peer: 1 }, Response::Left { last_sequence: 1 });
    builder.announce_join(&[2], 2).announce_leave(1, 1);
    builder.save_message(8, 2).deliver_message(&[0, 2], 8, 2).assert_valid();
    builder.deliver_message(&[1], 8, 2).assert_broken(Promise::MembershipBoundaries);
}

#[test]
fn missing_membership_event_is_rejected() {
    let mut builder = Builder::new();
    builder.acknowledge_call(2, Action::Join { peer: 2 }, Response::Joined { first_sequence: 1 });
    builder.assert_broken(Promise::MembershipEvents);
    builder.save_message(7, 1).deliver_message(&[0, 1], 7, 1);
    builder.clone().deliver_message(&[2], 7, 1).assert_broken(Promise::MembershipEvents);
    builder.clone().deliver_message(&[2], 7, 1).announce_join(&[2], 1).assert_broken(Promise::MembershipEvents);
    builder.announce_join(&[2], 1).deliver_message(&[2], 7, 1).assert_valid();
    builder.acknowledge_call(0, Action::Delete, Response::Deleted { last_sequence: 1 });
    builder.announce_leave(0, 1).announce_leave(1, 1).assert_broken(Promise::MembershipEvents);
    builder.announce_leave(2, 1).assert_valid();
    builder.announce_join(&[2], 1).assert_broken(Promise::MembershipEvents);
}

#[test]
fn lost_empty_membership_is_rejected() {
    let mut builder = Builder::new();
    for _ in 0..2 {
        builder.acknowledge_call(2, Action::Join { peer: 2 }, Response::Joined { first_sequence: 1 });
        builder.acknowledge_call(2, Action::Leave { peer: 2 }, Response::Left { last_sequence: 0 });
    }
    builder.announce_join(&[2], 1).announce_leave(2, 0).assert_broken(Promise::MembershipEvents);
    builder.announce_join(&[2], 1).announce_leave(2, 0).assert_valid();
}

#[test]
fn membership_event_may_repeat_only_in_another_subscription() {
    let mut builder = Builder::new();
    let joined = builder.history.records[1].observation.clone();
    builder.clone().record_observation(1, joined.clone()).assert_broken(Promise::MembershipEvents);
    builder.restart_subscriber(1, None).record_observation(1, joined).assert_valid();
}

#[test]
fn message_that_a_closed_client_had_acknowledged_is_rejected() {
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0, 1], 7, 1);
    builder.clone().restart_subscriber(1, None).deliver_message(&[1], 7, 1).assert_valid();
    builder.record_observation(1, Observation::Closed { acks: vec![(0, 1)] });
    builder.restart_subscriber(1, None).deliver_message(&[1], 7, 1).assert_broken(Promise::AcksHold);
}

#[test]
fn membership_event_without_a_cause_is_rejected() {
    Builder::new().announce_join(&[2], 1).assert_broken(Promise::MembershipEvents);
    Builder::new().announce_join(&[1], 2).assert_broken(Promise::MembershipEvents);
    Builder::new().announce_leave(1, 0).assert_broken(Promise::MembershipEvents);
    Builder::new().record_call(1, Action::Leave { peer: 1 }, CallResult::Unknown).announce_leave(1, 0).assert_valid();
}

#[test]
fn stale_denial_is_rejected() {
    let mut builder = Builder::new();
    let denial = CallResult::Refused(ErrorCode::NotMember);
    let join = builder.start_call(0, Action::Join { peer: 2 });
    builder.record_call(2, create_send(7), denial.clone());
    builder.end_call(join, CallResult::Acknowledged(Response::Joined { first_sequence: 1 }));
    builder.announce_join(&[2], 1).assert_valid();
    builder.record_call(2, create_send(8), denial).assert_broken(Promise::Linearizable);
}

#[test]
fn stale_read_is_rejected() {
    let mut builder = Builder::new();
    builder.record_call(0, create_send(7), CallResult::Unknown).deliver_message(&[0, 1], 7, 1);
    builder.clone().acknowledge_call(2, Action::Describe, create_summary(2, 1)).assert_valid();
    builder.acknowledge_call(2, Action::Describe, create_summary(2, 0)).assert_broken(Promise::Linearizable);
}

#[test]
fn read_after_many_unknown_sends_is_decided() {
    let mut builder = Builder::new();
    for peer in 2..8 {
        builder.acknowledge_call(peer, Action::Join { peer }, Response::Joined { first_sequence: 1 });
    }
    for message in 0..160 {
        builder.record_call(message % 8, create_send(message), CallResult::Unknown);
    }
    builder.record_call(7, Action::Leave { peer: 7 }, CallResult::Unknown);
    let check_summary = |member_count| {
        let mut builder = builder.clone();
        builder.acknowledge_call(8, Action::Describe, create_summary(member_count, 1));
        check_history(&builder.history, &[]).map_err(|violation| violation.promise)
    };
    assert_eq!((check_summary(7), check_summary(6)), (Ok(()), Err(Promise::Linearizable)));
}

#[test]
fn unknown_joins_before_many_sends_are_decided() {
    let mut builder = Builder::new();
    for peer in 2..8 {
        builder.record_call(peer, Action::Join { peer }, CallResult::Unknown);
    }
    for message in 1..=60 {
        builder.save_message(message, message as Sequence);
    }
    let check_joins = |first_sequences: [Sequence; 2]| {
        let mut builder = builder.clone();
        for first_sequence in first_sequences {
            builder.acknowledge_call(0, Action::Join { peer: 7 }, Response::Joined { first_sequence });
        }
        check_history(&builder.history, &[])
    };
    assert_eq!(check_joins([2, 2]), Ok(()));
    for first_sequences in [[2, 3], [62, 62]] {
        let violation = check_joins(first_sequences).unwrap_err();
        assert!(violation.details.starts_with("group 0: no order continues"), "{violation}");
    }
}

#[test]
fn recreated_group_must_continue_its_sequences() {
    let create = Action::Create { members: vec![], is_open: false };
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0, 1], 7, 1).record_call(0, Action::Delete, CallResult::Unknown);
    builder.clone().acknowledge_call(1, create.clone(), Response::Created { first_sequence: 2 }).assert_valid();
    builder.acknowledge_call(1, create, Response::Created { first_sequence: 1 }).assert_broken(Promise::Linearizable);
}

#[test]
fn keyed_retry_returns_the_original_sequence() {
    let keyed_send = Action::Send { message: 7, is_keyed: true };
    let mut builder = Builder::new();
    builder.record_call(0, keyed_send.clone(), CallResult::Unknown).save_message(8, 2);
    builder.deliver_message(&[0, 1], 7, 1).deliver_message(&[0, 1], 8, 2);
    builder.clone().acknowledge_call(0, keyed_send.clone(), Response::Sent { sequence: 1 }).assert_valid();
    builder.acknowledge_call(0, keyed_send, Response::Sent { sequence: 3 }).assert_broken(Promise::OneSequence);
}

#[test]
fn repeated_attempt_may_follow_a_later_send_only_if_another_call_has_saved_its_key() {
    let keyed_send = Action::Send { message: 7, is_keyed: true };
    let build_history = |saving_call_start: Option<Sequence>| {
        let mut builder = Builder::new();
        let index = builder.start_call(0, keyed_send.clone());
        builder.end_call(index, CallResult::Unknown);
        let mut other_index = (saving_call_start == Some(0)).then(|| builder.start_call(0, keyed_send.clone()));
        builder.save_message(8, 1);
        other_index = other_index.or((saving_call_start == Some(1)).then(|| builder.start_call(0, keyed_send.clone())));
        other_index.into_iter().for_each(|index| _ = builder.end_call(index, CallResult::Unknown));
        builder.acknowledge_call(0, keyed_send.clone(), Response::Sent { sequence: 2 });
        let attempts = builder.history.calls.pop().unwrap().attempts;
        builder.history.calls[index].attempts.extend(attempts);
        builder.deliver_message(&[0, 1], 8, 1).deliver_message(&[0, 1], 7, 2);
        builder
    };
    build_history(Some(1)).assert_valid();
    for saving_call_start in [None, Some(0)] {
        assert!(check_history(&build_history(saving_call_start).history, &[0, 1, 2]).is_err(), "{saving_call_start:?}");
    }
}

#[test]
fn ended_membership_may_be_dropped_only_after_seven_periods_and_with_a_later_notice() {
    let mut builder = Builder::new();
    builder
        .record_observation(1, Observation::DiskErased)
        .record_observation(1, Observation::LongAbsence)
        .advance_time(RETENTION);
    builder.save_message(7, 1).deliver_message(&[0], 7, 1);
    builder.acknowledge_call(0, Action::Leave { peer: 1 }, Response::Left { last_sequence: 1 });
    builder.advance_time(RETENTION * 6);
    builder.clone().record_observation(1, Observation::LongAbsence).assert_broken(Promise::SavedIsDelivered);
    builder.advance_time(RETENTION).restart_subscriber(1, None).assert_broken(Promise::SavedIsDelivered);
    builder.record_observation(1, Observation::LongAbsence).assert_valid();
}

#[test]
fn absence_notice_needs_a_leave_seven_periods_earlier_or_an_erased_disk() {
    let mut builder = Builder::new();
    builder.advance_time(RETENTION * 10);
    builder.clone().record_observation(1, Observation::LongAbsence).assert_broken(Promise::NoticeOnlyIfAbsent);
    let mut removed = builder.clone();
    removed.acknowledge_call(0, Action::Leave { peer: 1 }, Response::Left { last_sequence: 0 });
    removed.advance_time(RETENTION * 13 / 2);
    removed.clone().record_observation(1, Observation::LongAbsence).assert_broken(Promise::NoticeOnlyIfAbsent);
    removed.advance_time(RETENTION).record_observation(1, Observation::LongAbsence).assert_valid();
    builder
        .record_observation(1, Observation::DiskErased)
        .record_observation(1, Observation::LongAbsence)
        .assert_valid();
}

#[test]
fn young_message_expires_only_for_a_dormant_member() {
    for (period_count, expected) in [(6, Err(Promise::GapOnlyIfExpired)), (7, Ok(()))] {
        let mut builder = Builder::new();
        builder.save_message(7, 1).advance_time(RETENTION * period_count).save_message(8, 2);
        builder.deliver_gap(1, 1).deliver_gap(1, 2);
        assert_eq!(check_history(&builder.history, &[]).map_err(|violation| violation.promise), expected);
    }
}

#[test]
fn group_retention_replaces_that_of_the_cluster() {
    let mut builder = Builder::new();
    builder.set_retention(0, RETENTION * 2).save_message(7, 1).deliver_message(&[0], 7, 1).advance_time(RETENTION);
    builder.clone().deliver_gap(1, 1).assert_broken(Promise::GapOnlyIfExpired);
    builder.set_retention(0, RETENTION).deliver_gap(1, 1).assert_valid();
}

#[test]
fn new_group_of_a_name_neither_expires_nor_purges_what_the_deleted_one_owes() {
    let gap = Observation::Gap { group: 0, first_sequence: 1, last_sequence: 1, reason: GapReason::Purged };
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0], 7, 1);
    builder.acknowledge_call(0, Action::Delete, Response::Deleted { last_sequence: 1 }).announce_leave(0, 1);
    let create = Action::Create { members: vec![], is_open: false };
    builder.acknowledge_call(2, create, Response::Created { first_sequence: 2 });
    builder.set_retention(2, RETENTION / 4).advance_time(RETENTION / 2);
    builder.clone().deliver_gap(1, 1).assert_broken(Promise::GapOnlyIfExpired);
    builder.acknowledge_call(2, Action::Purge { is_operator: false }, Response::Purged { last_sequence: 1 });
    builder.clone().record_observation(1, gap.clone()).assert_broken(Promise::GapOnlyIfPurged);
    builder.acknowledge_call(2, Action::Purge { is_operator: true }, Response::Purged { last_sequence: 1 });
    builder.record_observation(1, gap).announce_leave(1, 1).assert_valid();
}

#[test]
fn purged_message_does_not_expire_later() {
    let (purge, response) = (Action::Purge { is_operator: true }, Response::Purged { last_sequence: 1 });
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0], 7, 1);
    let mut late_purge = builder.clone();
    late_purge.advance_time(RETENTION).acknowledge_call(2, purge.clone(), response.clone());
    late_purge.deliver_gap(1, 1).assert_valid();
    builder.acknowledge_call(2, purge, response).advance_time(RETENTION);
    builder.deliver_gap(1, 1).assert_broken(Promise::GapOnlyIfExpired);
}

#[test]
fn storage_full_needs_max_bytes_and_a_message() {
    let refusal = CallResult::Refused(ErrorCode::StorageFull);
    let mut builder = Builder::new();
    builder.save_message(7, 1).deliver_message(&[0, 1], 7, 1);
    builder.clone().record_call(0, create_send(8), refusal.clone()).assert_broken(Promise::Linearizable);
    builder.acknowledge_call(0, Action::Update { retention_ms: None, max_bytes: Some(Some(1)) }, Response::Updated);
    builder.record_call(0, create_send(8), refusal.clone()).assert_valid();
    builder.acknowledge_call(0, Action::Purge { is_operator: false }, Response::Purged { last_sequence: 1 });
    builder.record_call(0, create_send(9), refusal).assert_broken(Promise::Linearizable);
}

#[test]
fn disk_shortage_explains_only_refusals_of_new_data_at_about_its_time() {
    let refusal = CallResult::Refused(ErrorCode::StorageFull);
    let mut builder = Builder::new();
    builder.history.disk_shortages.push((Time(0), Time(1)));
    builder.clone().record_call(0, create_send(8), refusal.clone()).assert_valid();
    builder.clone().record_call(0, Action::Leave { peer: 0 }, refusal.clone()).assert_broken(Promise::Linearizable);
    builder.advance_time(Duration::from_secs(6));
    builder.record_call(0, create_send(8), refusal).assert_broken(Promise::Linearizable);
}

#[test]
fn receipts_list_a_former_member_or_are_refused_once_it_can_have_been_dropped() {
    let request = Action::GetReceipts { sequence: 1, wait: Duration::ZERO };
    let refusal = CallResult::Refused(ErrorCode::InvalidRequest);
    let mut builder = Builder::new();
    builder.history.peer_ids = (0..3).map(|number| listcast_wire::PeerId([number; 16])).collect();
    builder.save_message(7, 1);
    for peer in [0, 1] {
        builder.acknowledge_call(peer, Action::Leave { peer }, Response::Left { last_sequence: 1 });
    }
    let check_result = |builder: &Builder, result: &CallResult| {
        let mut builder = builder.clone();
        builder.record_call(0, request.clone(), result.clone());
        check_history(&builder.history, &[]).map_err(|violation| violation.promise)
    };
    assert_eq!(check_result(&builder, &refusal), Err(Promise::ExactReads));
    builder.advance_time(8 * RETENTION);
    assert_eq!(check_result(&builder, &refusal), Ok(()));
    let receipts =
        listcast_group::Receipts { owed_count: 0, acknowledged_count: 0, pending: Vec::new(), next_after: None };
    let answer = CallResult::Acknowledged(Response::Receipts(receipts.into()));
    assert_eq!(check_result(&builder, &answer), Err(Promise::ExactReads));
}

#[test]
fn receipts_are_refused_for_a_skipped_sequence_but_not_for_the_messages_around_it() {
    let floor = 1 << 48;
    let mut builder = Builder::new();
    builder.history.marker_loss_time = Some(Time(0));
    builder.save_message(7, 1).save_message(8, floor + 1);
    for (sequence, is_skipped) in [(1, false), (2, true), (floor, true), (floor + 1, false)] {
        let (mut builder, request) = (builder.clone(), Action::GetReceipts { sequence, wait: Duration::ZERO });
        builder.record_call(0, request, CallResult::Refused(ErrorCode::InvalidRequest));
        let result = check_history(&builder.history, &[]).map_err(|violation| violation.promise);
        assert_eq!(result, if is_skipped { Ok(()) } else { Err(Promise::ExactReads) }, "sequence {sequence}");
    }
}
