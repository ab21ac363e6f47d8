//! The acks of a team's token, which may have been revoked while the node was cut off.

use crate::acks::request_report;
use crate::harness::*;
use listcast_directory::{Change, ClusterToken, Right, Rights, TenancyChange};
use listcast_group::Sequence;
use listcast_group::protocol::Interval;
use listcast_member::AckSource;

const TOKEN_ID: u64 = 1;

/// Returns a member that has delivered ten messages.
fn create_member() -> Harness {
    let mut harness = Harness::new();
    let (prefix, rights) = ("group-".parse().unwrap(), Rights::from_slice(&[Right::Read]));
    let token = ClusterToken { prefix, rights, stored_key: [0; 32], created_at_ms: 0, expires_at_ms: None };
    let changes =
        vec![Change::ActivateVersion { version: 6 }, Change::Tenancy(TenancyChange::CreateToken(token).into())];
    harness.directory.apply_changes(changes).unwrap();
    harness.checks_invariants = true;
    harness.set_status(0, 10, &[Interval::open(1, 1)]);
    harness.push_statuses();
    harness.read_events();
    harness
}

fn ack_with_token(harness: &mut Harness, sequence: Sequence) {
    let source = AckSource { subscriber: SUBSCRIBER, token_id: TOKEN_ID.try_into().ok() };
    harness.call_member(|member, context, _| member.ack(context, source, get_group(0).as_str(), sequence, 0));
}

fn has_deferred_ack(harness: &Harness) -> bool {
    harness.member.list_unsaved_acks().iter().any(|(.., token_id)| token_id.is_some())
}

#[test]
fn ack_waits_for_the_directory_of_the_primary_and_is_refused_if_that_revokes_its_token() {
    let mut harness = create_member();
    harness.advance_time(10 * SECOND);
    harness.primary_tenancy = Some((TOKEN_ID + 1, harness.directory.version() + 1));
    harness.ack(0, 2, 0);
    ack_with_token(&mut harness, 10);
    harness.answer_fetches();
    assert!(has_deferred_ack(&harness) && harness.member.poll_needed_directory().is_some());
    harness.directory.apply_changes(vec![Change::Tenancy(TenancyChange::RevokeToken(TOKEN_ID).into())]).unwrap();
    harness.advance_time(SECOND);
    harness.answer_fetches();
    assert_eq!(harness.take_error_message(), "the token with the ID 1 has been revoked");
    harness.subscribe(None);
    assert_eq!(harness.read_events()[0], "3");
}

#[test]
fn answer_that_a_partition_has_delayed_authorizes_no_later_ack() {
    let mut harness = create_member();
    harness.advance_time(10 * SECOND);
    ack_with_token(&mut harness, 1);
    harness.advance_time(5 * SECOND);
    ack_with_token(&mut harness, 2);
    harness.answer_fetches();
    assert!(has_deferred_ack(&harness));
    harness.answer_fetches();
    assert!(!has_deferred_ack(&harness));
}

#[test]
fn only_the_first_of_steady_acks_waits_and_a_new_subscription_resumes_after_it() {
    let mut harness = create_member();
    harness.advance_time(10 * SECOND);
    ack_with_token(&mut harness, 1);
    assert!(has_deferred_ack(&harness) && harness.member.is_acknowledged(&get_group(0), 1, 0));
    harness.subscribe(None);
    assert_eq!(harness.read_events()[0], "2");
    for sequence in 2..=10 {
        harness.advance_time(SECOND);
        ack_with_token(&mut harness, sequence);
        assert!(!has_deferred_ack(&harness), "the ack {sequence} waits");
        harness.answer_fetches();
    }
}

#[test]
fn deferred_ack_of_a_further_message_is_progress_for_the_groups_that_wait_behind_it() {
    // The groups 0 and 2 have the same holder.
    let mut harness = create_member();
    harness.ack(0, 10, 0);
    for (number, last_sequence) in [(2, 10), (0, 11)] {
        harness.set_status(number, last_sequence, &[Interval::open(1, 1)]);
        harness.push_statuses();
        harness.answer_fetches();
        harness.read_events();
        harness.advance_time(10 * SECOND);
    }
    let source = AckSource { subscriber: SUBSCRIBER, token_id: TOKEN_ID.try_into().ok() };
    for (sequence, expected_is_stalled) in [(1, false), (3, false), (3, true), (2, true), (4, false)] {
        harness.advance_time(RETENTION);
        harness.call_member(|member, context, _| member.ack(context, source, get_group(2).as_str(), sequence, 0));
        let is_stalled = request_report(&mut harness, SECOND).is_stalled(RETENTION.as_millis() as u64);
        assert!(has_deferred_ack(&harness));
        assert_eq!(is_stalled, expected_is_stalled, "after the ack of {sequence}");
    }
}
