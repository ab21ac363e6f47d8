//! The deletion of single messages.

use crate::harness::{CALLER, DAY, Harness, create_report};
use crate::operations::{CALLER_ID, CallResult, SECOND, create_absent_peer, create_ack, create_text_send};
use listcast_directory::ClusterSettings;
use listcast_group::delivery::Report;
use listcast_group::protocol::ToShard;
use listcast_group::{
    CreateOptions, ErrorCode, GroupSettings, MessageInfo, Operation, Position, Response, SendOptions, Sequence,
    get_head_position,
};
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

    /// `AUTHOR` and `READER` are the members of the compact group `chat`, which has room for `max_bytes`.
    fn create_compact_chat(&mut self, max_bytes: Option<u64>) {
        [AUTHOR, READER].into_iter().for_each(|number| self.admit_peer(number));
        let settings = GroupSettings { max_bytes, ..GroupSettings::default() };
        let options = CreateOptions { is_compact: true, settings, ..CreateOptions::default() }.into();
        let members = vec![PeerId([AUTHOR; 16]), PeerId([READER; 16])];
        self.call_group("chat", Operation::CreateWithOptions { members, options }).unwrap();
    }

    fn send_value(&mut self, key: &str) -> CallResult {
        let options = SendOptions { key: Some(key.into()), ..SendOptions::default() };
        self.call_as_peer(AUTHOR, "chat", create_text_send("value", options))
    }

    fn list_state_sequences(&mut self) -> (Vec<Sequence>, Sequence) {
        let result = self.call_as_peer(READER, "chat", Operation::ReadState { after: None, limit: 1000 });
        let Ok(Response::State(page)) = result else { panic!("{result:?}") };
        (page.entries.iter().map(|entry| entry.sequence).collect(), page.last_sequence)
    }

    /// Lets the peer `number` report that it has received every event of `chat` and the status `status_index`, and acknowledged nothing.
    fn report_receipt(&mut self, number: u8, received: Position, status_index: u64) {
        let report = create_report("chat".parse().unwrap(), Position::default());
        let report = Report { received: Some(received), status_index, ..report };
        self.send_as_peer(number, ToShard::Reports(vec![report]));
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

#[test]
fn deletion_of_a_current_value_appends_one_removal_even_to_a_full_group() {
    let mut harness = Harness::new(DAY);
    harness.create_compact_chat(Some(4096));
    let value_count = (1..).take_while(|index| harness.send_value(&format!("key-{index:04}")).is_ok()).count() as u64;
    for number in [CALLER, AUTHOR] {
        assert_eq!(harness.delete_message(number, 1, false), Ok(Response::MessageDeleted { sequence: 1 }));
        assert_eq!(harness.list_state_sequences(), (Vec::from_iter(2..=value_count), value_count + 1));
        harness.restart_intact_host();
    }
    let removal = harness.read_chat().pop().unwrap();
    assert_eq!((removal.sequence, removal.sender), (value_count + 1, CALLER_ID));
    assert_eq!((removal.key.as_deref(), removal.payload.len(), removal.is_deleted), (Some("key-0001"), 0, false));
    assert!(removal.saved_at_ms.is_some());
    // A removal is no value.
    harness.delete_message(CALLER, removal.sequence, true).unwrap();
    assert_eq!(harness.list_state_sequences().1, value_count + 1);
}

#[test]
fn deletion_appends_no_removal_before_protocol_version_6() {
    let mut harness = Harness::with_version(ClusterSettings { initial_shard_count: 1, ..Default::default() }, 5);
    harness.create_compact_chat(None);
    harness.send_value("key").unwrap();
    harness.delete_message(AUTHOR, 1, true).unwrap();
    assert_eq!(harness.list_state_sequences(), (vec![1], 1));
}

#[test]
fn status_lists_a_replaced_value_as_deleted_until_its_sequence_is_acknowledged() {
    let mut harness = Harness::new(DAY);
    harness.create_compact_chat(None);
    harness.send_value("key").unwrap();
    harness.delete_message(AUTHOR, 1, true).unwrap();
    let Ok(Response::Sent { sequence }) = harness.send_value("key") else { panic!("the send was refused") };
    harness.call_as_peer(AUTHOR, "chat", create_ack(sequence)).unwrap();
    harness.restart_intact_host();
    let (status, sequences) = harness.fetch_backlog(READER, "chat");
    assert_eq!((status.deletions.sequences, sequences), (vec![1], vec![sequence]));
    harness.call_as_peer(READER, "chat", create_ack(sequence)).unwrap();
    assert_eq!(harness.delete_message(AUTHOR, 1, true), Err(ErrorCode::InvalidRequest));
}

#[test]
fn notice_of_a_deletion_or_a_purge_is_repeated_until_it_is_confirmed_also_by_a_new_primary() {
    let deletion = Operation::DeleteMessage { sequence: 1, requires_sender: false };
    for (operation, has_failover) in
        [deletion, Operation::Purge].into_iter().flat_map(|next| [(next.clone(), false), (next, true)])
    {
        // Enough members are behind for a reminder to be a multicast of the head.
        let mut harness = Harness::new(DAY);
        let numbers = READER..READER + 70;
        numbers.clone().for_each(|number| harness.admit_peer(number));
        let members = Vec::from_iter(numbers.clone().map(|number| PeerId([number; 16])).chain([CALLER_ID]));
        harness.create_group("chat", &members, GroupSettings::default());
        harness.send_text("chat", "text");
        let old_status = harness.fetch_backlog(READER, "chat").0;
        let head = get_head_position(&old_status.intervals, 1);
        harness.call_group("chat", operation).unwrap();
        if has_failover {
            harness.restart_intact_host();
        }
        let mut take_reminder = |status_index| {
            numbers.clone().for_each(|number| harness.report_receipt(number, head, status_index));
            harness.outputs.clear();
            harness.advance_time(40 * SECOND);
            harness.take_statuses(READER).concat().pop()
        };
        assert!(take_reminder(old_status.log_index).is_some(), "has_failover is {has_failover}");
        let status = take_reminder(old_status.log_index).unwrap();
        assert!(status.deletions.sequences == [1] || status.expired_through == 1, "{status:?}");
        assert_eq!(take_reminder(status.log_index), None);
    }
}
