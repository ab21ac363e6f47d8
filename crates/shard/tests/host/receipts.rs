//! The receipts of messages whose recipients were removed with all that they were owed.

use crate::harness::{DAY, Harness};
use crate::operations::{DEVICE, SECOND, create_ack, create_device_call};
use listcast_directory::Change;
use listcast_group::device::{DeviceAck, DeviceAction};
use listcast_group::{ErrorCode, Operation, Response, Sequence};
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
