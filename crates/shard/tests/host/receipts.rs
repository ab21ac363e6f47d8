//! The receipts of messages whose recipients change, or are removed with all that they were owed.

use crate::harness::{DAY, Harness};
use crate::operations::{CALLER_ID, DEVICE, SECOND, create_absent_peer, create_ack, create_device_call};
use listcast_directory::Change;
use listcast_group::device::{DeviceAck, DeviceAction};
use listcast_group::{ErrorCode, GroupSettings, Operation, Response, Sequence};
use listcast_wire::PeerId;

/// Returns `owed_count` and `acknowledged_count`.
fn count_receipts(harness: &mut Harness, sequence: Sequence) -> Result<(u32, u32), ErrorCode> {
    match harness
        .call_group("room", Operation::GetReceipts { sequence, after: None, limit: 10, wait: Default::default() })?
    {
        Response::Receipts(receipts) => Ok((receipts.owed_count, receipts.acknowledged_count)),
        response => panic!("expected receipts, got {response:?}"),
    }
}

#[test]
fn receipts_never_confirm_a_message_that_a_removed_recipient_has_missed() {
    for removal in ["decommission", "leave", "join"] {
        for (has_acknowledged, expected) in [(false, Err(ErrorCode::InvalidRequest)), (true, Ok((2, 2)))] {
            let mut harness = Harness::new(DAY);
            let join = create_device_call(DeviceAction::Join { creates_group: false });
            match removal {
                "decommission" => harness.add_member(2),
                _ => _ = harness.call_group("room", join.clone()).unwrap(),
            }
            let sequence = harness.send_text("room", "x");
            harness.call_group("room", create_ack(sequence)).unwrap();
            if has_acknowledged && removal == "decommission" {
                harness.call_as_peer(2, "room", create_ack(sequence)).unwrap();
            } else if has_acknowledged {
                let acks = vec![DeviceAck { device: DEVICE, epoch: 1, sequence }];
                harness.call_group("room", Operation::DeviceAcks(acks)).unwrap();
            }
            match removal {
                "decommission" => harness.announce_change(Change::Decommission { peer_id: PeerId([2; 16]) }),
                "leave" => _ = harness.call_group("room", create_device_call(DeviceAction::Leave)).unwrap(),
                _ => _ = harness.call_group("room", join).unwrap(),
            }
            harness.advance_time(30 * SECOND);
            assert_eq!(count_receipts(&mut harness, sequence), expected, "{removal}");
        }
    }
}

#[test]
fn pages_of_receipts_follow_each_change_of_the_recipients() {
    let mut harness = Harness::new(DAY);
    let mut expected = Vec::from_iter((0..1000).map(create_absent_peer).chain([CALLER_ID]));
    harness.create_group("chat", &expected, GroupSettings::default());
    harness.send_text("chat", "x");
    let leave = |number| Operation::Leave { peer: Some(create_absent_peer(number)) };
    for operation in [leave(3), leave(700), Operation::Join { peer: Some(create_absent_peer(2000)) }, create_ack(1)] {
        expected.retain(|&peer| peer != CALLER_ID || operation != create_ack(1));
        harness.call_group("chat", operation).unwrap();
        let (mut pending, mut after) = (Vec::new(), None);
        while pending.is_empty() || after.is_some() {
            let operation = Operation::GetReceipts { sequence: 1, after, limit: 300, wait: Default::default() };
            let Ok(Response::Receipts(page)) = harness.call_group("chat", operation) else {
                panic!("expected receipts")
            };
            assert_eq!((page.owed_count, page.acknowledged_count), (1001, 1001 - expected.len() as u32));
            pending.extend(page.pending);
            after = page.next_after;
        }
        assert_eq!(pending, expected);
    }
}
