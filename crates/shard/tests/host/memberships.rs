//! Ended memberships.

use crate::harness::{DAY, Harness, OFFLINE_PEER, create_send};
use listcast_group::{ErrorCode, Operation};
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
    let mut harness = Harness::new(retention);
    assert_eq!((0..5000).find_map(|_| run_membership(&mut harness, false).err()), None);
    assert_eq!((0..5000).find_map(|_| run_membership(&mut harness, true).err()), Some(ErrorCode::Overloaded));
    harness.advance_time(retention * 2);
    assert_eq!((0..100).find_map(|_| run_membership(&mut harness, true).err()), None);
}
