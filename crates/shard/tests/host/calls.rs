//! Repeated requests, conditions, admins, and calls that wait for the disk.

use crate::harness::{CALLER, DAY, Harness};
use crate::operations::{CALLER_ID, CallResult, PERIOD, create_absent_peer, create_ack, create_text_send};
use listcast_directory::testing::create_admission;
use listcast_directory::{Change, PeerState};
use listcast_group::protocol::{Call, ToShard};
use listcast_group::{CreateOptions, ErrorCode, Operation, Response, SendOptions, SessionId, SessionTag};
use listcast_wire::{PeerId, PeerIndex};
use std::time::Duration;

fn create_keyed_send(text: &str, idempotency_key: &str) -> Operation {
    create_text_send(text, SendOptions { idempotency_key: Some(idempotency_key.into()), ..SendOptions::default() })
}

#[test]
fn repeated_session_counter_gets_the_earlier_answer_only_for_the_same_request() {
    let mut harness = Harness::new(DAY);
    harness.create_group("other", &[CALLER_ID], Default::default());
    let create_send = |text| create_text_send(text, SendOptions::default());
    for is_retry in [false, true] {
        let session = Some(SessionTag { id: SessionId { incarnation: 1, number: 1 }, counter: 1, floor: 1, is_retry });
        let saved = Ok(Response::Sent { sequence: 1 });
        for (name, operation, expected) in [
            ("room", create_send("first"), saved.clone()),
            ("other", create_send("first"), Err(ErrorCode::InvalidRequest)),
            ("room", create_send("second"), Err(ErrorCode::InvalidRequest)),
            ("room", create_keyed_send("first", "key"), Err(ErrorCode::InvalidRequest)),
            ("room", Operation::Delete, Err(ErrorCode::InvalidRequest)),
            ("room", Operation::Send { payload: "first".into(), idempotency_key: None }, saved),
        ] {
            let call = Call { session, ..harness.create_call(name, operation) };
            assert_eq!(harness.complete_call(CALLER, call.clone()), expected, "{call:?}");
        }
        harness.restart_intact_host();
    }
    assert_eq!(["room", "other"].map(|name| harness.describe_group(name).last_sequence), [1, 0]);
}

#[test]
fn retry_expires_only_if_its_own_caller_was_forgotten() {
    let mut harness = Harness::new(DAY);
    [2, 3].into_iter().for_each(|number| harness.admit_peer(number));
    let [first_id, second_id] =
        [2, 3].map(|next| SessionId { incarnation: harness.get_endpoint(next).incarnation, number: 1 });
    let join = |harness: &mut Harness, number, id, is_retry| {
        let session = Some(SessionTag { id, counter: 1, floor: 1, is_retry });
        let call = Call { session, ..harness.create_call("room", Operation::Join { peer: None }) };
        harness.complete_call(number, call).map(drop)
    };
    join(&mut harness, 3, second_id, false).unwrap();
    harness.send_text("room", "keeps the clock running");
    let index = harness.get_endpoint(3).index;
    [Change::SetState { index, state: PeerState::Down }, Change::Remove { index }]
        .into_iter()
        .for_each(|next| harness.announce_change(next));
    harness.advance_time(DAY / 4);
    harness.restart_intact_host();
    [2, 3].into_iter().for_each(|number| harness.admit_peer(number));
    assert_eq!(join(&mut harness, 2, first_id, true), Ok(()));
    assert_eq!(join(&mut harness, 3, second_id, true), Err(ErrorCode::SessionExpired));
}

fn remove_peer(harness: &mut Harness, number: u8) {
    let index = harness.get_endpoint(number).index;
    harness.announce_change(Change::RememberPeer { index });
    harness.announce_change(Change::Remove { index });
}

#[test]
fn idle_session_lasts_for_two_hours_after_its_peer_is_removed() {
    for (step_count, expected) in [(8, Ok(Response::Sent { sequence: 1 })), (9, Err(ErrorCode::SessionExpired))] {
        let mut harness = Harness::new(DAY);
        harness.admit_peer(2);
        let id = SessionId { incarnation: harness.get_endpoint(2).incarnation, number: 1 };
        let send_message = |harness: &mut Harness, is_retry| {
            let session = Some(SessionTag { id, counter: 1, floor: 1, is_retry });
            let call = Call {
                session,
                is_operator: true,
                ..harness.create_call("room", create_text_send("x", SendOptions::default()))
            };
            harness.complete_call(2, call)
        };
        send_message(&mut harness, false).unwrap();
        harness.send_text("room", "keeps the clock running");
        harness.advance_time(DAY / 4);
        remove_peer(&mut harness, 2);
        (0..step_count).for_each(|_| harness.announce_change(Change::AgeRemovedPeers));
        harness.advance_time(DAY / 24);
        harness.admit_peer(2);
        assert_eq!(send_message(&mut harness, true), expected);
    }
}

/// Returns the result of a session's first request, which its peer retries after 5,000 departures and a restart.
fn retry_after_departures(is_peer_removed: bool) -> CallResult {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(2);
    let create_call = |harness: &mut Harness, incarnation, is_retry| {
        let session = Some(SessionTag { id: SessionId { incarnation, number: 1 }, counter: 1, floor: 1, is_retry });
        Call { session, ..harness.create_call("room", Operation::Join { peer: Some(CALLER_ID) }) }
    };
    let first_incarnation = harness.get_endpoint(2).incarnation;
    harness.admit_peer(3);
    let from = harness.get_endpoint(3);
    for number in 0..5000 {
        let call = ToShard::Call(create_call(&mut harness, from.incarnation, false));
        harness.call_host(|host, context| host.handle_member_message(context, from, create_absent_peer(number), call));
    }
    harness.send_text("room", "keeps the clock running");
    harness.advance_time(DAY / 4);
    if is_peer_removed {
        remove_peer(&mut harness, 2);
    }
    harness.admit_peer(2);
    let retry = Call { is_operator: true, ..create_call(&mut harness, first_incarnation, true) };
    harness.complete_call(2, retry)
}

#[test]
fn retry_of_a_peer_that_has_stayed_listed_outlasts_any_number_of_departures() {
    assert_eq!(retry_after_departures(false), Ok(Response::Joined { first_sequence: 1 }));
}

#[test]
fn retry_of_a_readmitted_peer_outlasts_any_number_of_departures() {
    assert_eq!(retry_after_departures(true), Ok(Response::Joined { first_sequence: 1 }));
}

#[test]
fn ack_beyond_the_last_sequence_is_refused_and_has_no_effect() {
    let mut harness = Harness::new(DAY);
    (0..3).for_each(|_| _ = harness.send_text("room", "x"));
    let ack = harness.create_call("room", create_ack(10));
    assert_eq!(harness.complete_call(CALLER, ack.clone()), Err(ErrorCode::InvalidRequest));
    for _ in 0..9 {
        let send = harness.create_call("room", create_text_send("x", SendOptions::default()));
        harness.complete_call(CALLER, Call { floor: ack.floor, ..send }).unwrap();
    }
    assert_eq!(harness.complete_call(CALLER, ack), Err(ErrorCode::InvalidRequest));
    assert_eq!(harness.fetch_backlog(CALLER, "room").1, Vec::from_iter(1..=12));
}

#[test]
fn calls_behind_a_disk_read_keep_their_order_and_delay_no_other_group() {
    let mut harness = Harness::new(DAY);
    harness.create_group("other", &[CALLER_ID], Default::default());
    harness.disk.set_reads_deferred(true);
    let (floor, plain_send) = (harness.call_count, create_text_send("x", SendOptions::default()));
    let keyed_sends = [("x", "a"), ("x", "a"), ("y", "a"), ("x", "b")].map(|(text, key)| create_keyed_send(text, key));
    let operations = keyed_sends.into_iter().chain([plain_send.clone()]).map(|operation| ("room", operation));
    for (name, operation) in operations.chain([("other", plain_send)]) {
        let call = Call { floor, ..harness.create_call(name, operation) };
        let repetition_count = if name == "room" { 2 } else { 1 };
        (0..repetition_count).for_each(|_| harness.send_message(ToShard::Call(call.clone())));
    }
    let get_sent = |sequence| Ok(Response::Sent { sequence });
    harness.advance_time(Duration::from_millis(50));
    assert_eq!(harness.take_results(), [get_sent(1)]);
    while harness.disk.has_pending_reads() {
        harness.disk.complete_reads();
        harness.call_host(|_, _| {});
    }
    harness.advance_time(Duration::from_millis(50));
    let expected = [get_sent(1), get_sent(1), Err(ErrorCode::IdempotencyConflict), get_sent(2), get_sent(3)];
    assert_eq!(harness.take_results(), expected);
}

#[test]
fn waiting_calls_of_a_removed_peer_have_no_effect() {
    let peer_id = PeerId([2; 16]);
    let cases = [
        (vec![Change::SetState { index: PeerIndex(2), state: PeerState::Down }], false),
        (vec![Change::Revoke { peer_id }], true),
        (vec![Change::Decommission { peer_id }], true),
        (vec![Change::Decommission { peer_id }, create_admission(2, "main", 2)], true),
    ];
    for (changes, is_removed) in cases {
        let mut harness = Harness::new(DAY);
        harness.admit_peer(2);
        harness.create_group("match", &[], Default::default());
        harness.send_text("match", "x");
        harness.call_group("match", Operation::Delete).unwrap();
        harness.disk.set_reads_deferred(true);
        let (floor, create) = (harness.call_count, Operation::Create { members: vec![peer_id], is_open: false });
        let join = Operation::Join { peer: None };
        for (name, operation) in [("match", create), ("room", create_keyed_send("x", "a")), ("room", join)] {
            let call = Call { floor, ..harness.create_call(name, operation) };
            harness.send_as_peer(2, ToShard::Call(call));
        }
        changes.iter().for_each(|change| harness.announce_change(change.clone()));
        harness.advance_time(Duration::from_millis(100));
        assert_eq!(harness.take_results(), []);
        harness.disk.set_reads_deferred(false);
        harness.disk.complete_reads();
        harness.call_host(|_, _| {});
        harness.advance_time(Duration::from_millis(50));
        let is_created = harness.call_group("match", Operation::Describe) != Err(ErrorCode::GroupNotFound);
        let member_count = harness.describe_group("room").member_count;
        assert_eq!((is_created, member_count), if is_removed { (false, 1) } else { (true, 2) }, "{changes:?}");
    }
}

#[test]
fn create_does_not_use_a_deleted_name_that_has_changed_since_its_read() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(2);
    let operations = [
        Operation::Create { members: Vec::new(), is_open: false },
        create_text_send("x", SendOptions::default()),
        Operation::Delete,
    ];
    operations.iter().for_each(|operation| _ = harness.call_group("match", operation.clone()).unwrap());
    harness.disk.set_reads_deferred(true);
    let floor = harness.call_count;
    for number in [CALLER, 2] {
        for operation in operations.clone() {
            let call = Call { floor, ..harness.create_call("match", operation) };
            harness.send_as_peer(number, ToShard::Call(call));
        }
    }
    harness.disk.set_reads_deferred(false);
    harness.disk.complete_reads();
    harness.call_host(|_, _| {});
    harness.advance_time(Duration::from_millis(50));
    assert_eq!(harness.create_group("match", &[], Default::default()), 4);
}

#[test]
fn create_does_not_use_a_read_that_another_create_of_the_name_has_overtaken() {
    let mut harness = Harness::new(PERIOD);
    harness.admit_peer(2);
    let create = Operation::Create { members: Vec::new(), is_open: false };
    let operations = [create.clone(), create_text_send("x", SendOptions::default()), Operation::Delete];
    operations.iter().for_each(|operation| _ = harness.call_group("other", operation.clone()).unwrap());
    harness.disk.set_reads_deferred(true);
    let call = harness.create_call("match", create);
    harness.send_as_peer(2, ToShard::Call(call));
    // Once the last deleted name is folded into the floor, a creation needs no row.
    harness.advance_time(8 * PERIOD);
    operations.into_iter().for_each(|operation| _ = harness.call_group("match", operation));
    while harness.disk.has_pending_reads() {
        harness.disk.complete_reads();
        harness.call_host(|_, _| {});
    }
    harness.disk.set_reads_deferred(false);
    harness.advance_time(Duration::from_millis(50));
    assert!(!harness.take_results().contains(&Ok(Response::Created { first_sequence: 2 })));
    assert_eq!(harness.create_group("match", &[], Default::default()), 3);
}

#[test]
fn one_of_several_contenders_wins_a_sequence_or_the_admin_role() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(2);
    let admins = vec![CALLER_ID, PeerId([2; 16])];
    let options = CreateOptions { admins: admins.clone(), ..CreateOptions::default() }.into();
    harness.call_group("match", Operation::CreateWithOptions { members: admins.clone(), options }).unwrap();
    let send = create_text_send("x", SendOptions { expected_sequence: Some(1), ..SendOptions::default() });
    let results = [2, CALLER].map(|number| harness.call_as_peer(number, "match", send.clone()));
    assert_eq!(results, [Ok(Response::Sent { sequence: 1 }), Err(ErrorCode::SequenceConflict)]);
    let results = [2, CALLER].map(|number| {
        let (admins, expected_admins) = (vec![PeerId([number; 16])], Some(admins.iter().rev().copied().collect()));
        harness.call_as_peer(number, "match", Operation::ReplaceAdmins { admins, expected_admins })
    });
    assert_eq!(results, [Ok(Response::AdminSet), Err(ErrorCode::AdminsConflict)]);
    for operation in [
        Operation::ReplaceAdmins { admins: vec![CALLER_ID], expected_admins: Some(vec![admins[1]]) },
        Operation::SetAdmin { peer: CALLER_ID, is_admin: true },
        Operation::Leave { peer: Some(admins[1]) },
        Operation::Update(Default::default()),
        Operation::Purge,
        Operation::Delete,
    ] {
        assert_eq!(harness.call_group("match", operation), Err(ErrorCode::Forbidden));
    }
    let call = Call { is_operator: true, ..harness.create_call("match", Operation::Delete) };
    assert_eq!(harness.complete_call(CALLER, call), Ok(Response::Deleted { last_sequence: 1 }));
}

#[test]
fn group_has_one_to_200_000_admins() {
    let mut harness = Harness::new(DAY);
    let mut set_admin = |peer, is_admin| harness.call_group("room", Operation::SetAdmin { peer, is_admin });
    assert_eq!(set_admin(CALLER_ID, false), Err(ErrorCode::InvalidRequest));
    let granted_count = (0..).take_while(|&number| set_admin(create_absent_peer(number), true).is_ok()).count();
    assert_eq!((granted_count, set_admin(CALLER_ID, false)), (199_999, Ok(Response::AdminSet)));
}
