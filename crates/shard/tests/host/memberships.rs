//! Ended memberships.

use crate::harness::{DAY, Harness, OFFLINE_PEER, create_send};
use crate::operations::{CALLER_ID, SECOND};
use listcast_directory::Change;
use listcast_group::{ErrorCode, Operation};
use listcast_wire::PeerId;
use std::time::Duration;

#[test]
fn ack_frees_the_messages_after_those_of_an_offline_former_member() {
    let mut harness = Harness::new(DAY);
    let peer = Some(OFFLINE_PEER);
    for operation in [
        Operation::Join { peer },
        create_send(),
        Operation::Ack { sequence: 1, event_id: 0 },
        Operation::Leave { peer },
    ] {
        harness.run_call(operation, None).unwrap();
    }
    for sequence in 2..5 {
        harness.run_call(create_send(), None).unwrap();
        harness.run_call(Operation::Ack { sequence, event_id: 0 }, None).unwrap();
        assert_eq!(harness.host.statistics().retained_messages, 1);
    }
}

#[test]
fn memberships_of_a_peer_that_confirms_nothing_are_bounded() {
    let run_membership = |harness: &mut Harness, has_message: bool| {
        harness.run_call(Operation::Join { peer: Some(OFFLINE_PEER) }, None)?;
        if has_message {
            harness.run_call(create_send(), None)?;
        }
        harness.run_call(Operation::Leave { peer: Some(OFFLINE_PEER) }, None)
    };
    let retention = Duration::from_secs(60);
    for has_message in [false, true] {
        let mut harness = Harness::new(retention);
        assert_eq!((0..1024).find_map(|_| run_membership(&mut harness, has_message).err()), None);
        // Their `joined` and `left` are owed until a `long_absence` stands for them.
        for (period_count, expected) in [(0, Some(ErrorCode::Overloaded)), (2, Some(ErrorCode::Overloaded)), (7, None)]
        {
            harness.advance_time(retention * period_count);
            assert_eq!(run_membership(&mut harness, has_message).err(), expected);
        }
        assert_eq!(harness.host.statistics().owed_notices, 1);
    }
}

#[test]
fn decommission_undoes_no_later_call() {
    let peer = OFFLINE_PEER;
    for (name, operation, expected) in [
        ("room", Operation::Join { peer: Some(peer) }, (2, vec![CALLER_ID])),
        ("room", Operation::SetAdmin { peer, is_admin: true }, (1, vec![CALLER_ID, peer])),
        ("chat", Operation::Create { members: vec![peer], is_open: false }, (1, vec![CALLER_ID])),
    ] {
        let mut harness = Harness::new(DAY);
        harness.announce_change(Change::Decommission { peer_id: peer });
        // A member repeats a call that has no answer.
        let call = harness.create_call(name, operation);
        assert!((0..2).any(|_| harness.complete_call(CALLER_ID.0[0], call.clone()).is_ok()));
        harness.advance_time(SECOND);
        let info = harness.describe_group(name);
        assert_eq!((info.member_count, info.admins), expected);
    }
}

#[test]
fn last_admin_can_join_its_closed_group_after_a_decommission() {
    const CREATOR: u8 = 2;
    let (mut harness, peer_id) = (Harness::new(DAY), PeerId([CREATOR; 16]));
    harness.admit_peer(CREATOR);
    harness.call_as_peer(CREATOR, "chat", Operation::Create { members: vec![peer_id], is_open: false }).unwrap();
    harness.announce_change(Change::Decommission { peer_id });
    harness.advance_time(SECOND);
    let info = harness.describe_group("chat");
    assert_eq!((info.member_count, info.admins), (0, vec![peer_id]));
    harness.announce_arrival(CREATOR);
    harness.call_as_peer(CREATOR, "chat", Operation::Join { peer: None }).unwrap();
}

#[test]
fn returned_peer_cannot_use_a_membership_whose_removal_is_pending() {
    const MEMBER: u8 = 2;
    let (mut harness, peer_id) = (Harness::new(DAY), PeerId([MEMBER; 16]));
    harness.admit_peer(MEMBER);
    harness.call_as_peer(CALLER_ID.0[0], "chat", Operation::Create { members: vec![peer_id], is_open: false }).unwrap();
    let read = Operation::ListMembers { after: None, limit: 10 };
    harness.call_as_peer(MEMBER, "chat", read.clone()).unwrap();
    harness.announce_change(Change::Decommission { peer_id });
    harness.announce_arrival(MEMBER);
    assert_eq!(harness.call_as_peer(MEMBER, "chat", read), Err(ErrorCode::Unavailable));
}

#[test]
fn join_waits_for_the_decommission_that_its_caller_knows_of() {
    let mut harness = Harness::new(DAY);
    let mut call = harness.create_call("room", Operation::Join { peer: Some(OFFLINE_PEER) });
    call.removal_version = harness.directory.version() + 1;
    assert_eq!(harness.complete_call(CALLER_ID.0[0], call.clone()), Err(ErrorCode::Unavailable));
    harness.announce_change(Change::Decommission { peer_id: OFFLINE_PEER });
    harness.advance_time(SECOND);
    harness.complete_call(CALLER_ID.0[0], call).unwrap();
    assert_eq!(harness.describe_group("room").member_count, 2);
}
