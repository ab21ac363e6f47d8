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
