//! The deletion of single messages.

use crate::harness::{CALLER, DAY, Harness};
use crate::operations::{CALLER_ID, CallResult, SECOND, create_absent_peer, create_ack, create_text_send};
use listcast_group::{ErrorCode, GroupSettings, MessageInfo, Operation, Response, SendOptions, Sequence};
use listcast_storage::{CrashOutcome, KeyRange, MemoryStorage, Read, Storage};
use listcast_wire::{PeerId, decode, encode};

const AUTHOR: u8 = 9;
const READER: u8 = 10;

impl Harness {
    /// `CALLER` is the admin of `chat`, and `AUTHOR` has sent the messages 1 to `message_count`.
    fn with_authored_messages(message_count: Sequence) -> Self {
        let mut harness = Self::new(DAY);
        [AUTHOR, READER].into_iter().for_each(|number| harness.admit_peer(number));
        harness.create_group("chat", &[PeerId([AUTHOR; 16]), PeerId([READER; 16])], GroupSettings::default());
        for sequence in 1..=message_count {
            let send = create_text_send(&format!("payload {sequence}."), SendOptions::default());
            harness.call_as_peer(AUTHOR, "chat", send).unwrap();
        }
        harness
    }

    fn delete_message(&mut self, number: u8, sequence: Sequence, requires_sender: bool) -> CallResult {
        self.call_as_peer(number, "chat", Operation::DeleteMessage { sequence, requires_sender })
    }

    fn read_chat(&mut self) -> Vec<MessageInfo> {
        let result = self.call_as_peer(READER, "chat", Operation::ReadMessages { after: 0, limit: 1000 });
        let Ok(Response::Messages(page)) = result else { panic!("{result:?}") };
        page.messages
    }

    fn has_payload_row(&self, sequence: Sequence) -> bool {
        let mut storage = MemoryStorage::open(self.disk.capture_image(CrashOutcome::KEEP_ALL));
        storage.start_read(Read::Scan(KeyRange::all().into()), usize::MAX);
        let rows = storage.poll_read().unwrap().1.rows;
        rows.iter().any(|row| row.value.ends_with(format!("payload {sequence}.").as_bytes()))
    }
}

#[test]
fn only_the_sender_or_an_admin_deletes_a_message_in_memory_or_in_a_row() {
    let mut harness = Harness::with_authored_messages(6);
    let mut expected = harness.read_chat();
    // The erasure after the first round turns the other messages into rows.
    for [first, second] in [[1, 2], [4, 6]] {
        assert_eq!(harness.delete_message(READER, first, false), Err(ErrorCode::Forbidden));
        assert_eq!(harness.delete_message(CALLER, first, true), Err(ErrorCode::Forbidden));
        for (number, sequence, requires_sender) in
            [(AUTHOR, first, true), (CALLER, second, false), (AUTHOR, second, true)]
        {
            assert_eq!(
                harness.delete_message(number, sequence, requires_sender),
                Ok(Response::MessageDeleted { sequence })
            );
            let message = &mut expected[sequence as usize - 1];
            (message.payload, message.is_deleted) = (Default::default(), true);
            assert_eq!(harness.read_chat(), expected);
        }
        harness.advance_time(10 * SECOND);
        assert!(harness.has_payload_row(5) && !harness.has_payload_row(first) && !harness.has_payload_row(second));
        harness.restart_intact_host();
        assert_eq!(harness.read_chat(), expected);
    }
    let (status, sequences) = harness.fetch_backlog(READER, "chat");
    assert_eq!((&status.deletions.sequences[..], sequences), (&[1, 2, 4, 6][..], vec![1, 2, 3, 4, 5, 6]));
    assert_eq!(decode::<listcast_group::delivery::GroupStatus>(&encode(&status)).unwrap(), status);
    for sequence in [0, 7, Sequence::MAX] {
        assert_eq!(harness.delete_message(CALLER, sequence, false), Err(ErrorCode::InvalidRequest));
    }
}

#[test]
fn erasure_outlasts_a_restart_and_the_end_of_the_retention() {
    let mut harness = Harness::with_authored_messages(50);
    harness.delete_message(AUTHOR, 50, true).unwrap();
    harness.advance_time(10 * SECOND);
    harness.delete_message(AUTHOR, 1, true).unwrap();
    for number in [AUTHOR, READER] {
        harness.call_as_peer(number, "chat", create_ack(1)).unwrap();
    }
    harness.restart_intact_host();
    assert!(harness.has_payload_row(1));
    harness.advance_time(10 * SECOND);
    assert!(!harness.has_payload_row(1) && harness.has_payload_row(2));
}

#[test]
fn admin_of_a_new_group_cannot_delete_what_its_predecessor_owes() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(AUTHOR);
    harness.create_group("chat", &[create_absent_peer(0)], GroupSettings::default());
    let sequence = harness.send_text("chat", "text");
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.call_as_peer(AUTHOR, "chat", Operation::Create { members: vec![CALLER_ID], is_open: true }).unwrap();
    assert_eq!(harness.delete_message(AUTHOR, sequence, false), Err(ErrorCode::Forbidden));
    assert_eq!(harness.delete_message(CALLER, sequence, true), Ok(Response::MessageDeleted { sequence }));
}
