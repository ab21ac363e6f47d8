//! Calls across the skip that follows a start without a proof of continuity.

use crate::harness::{CALLER, DAY, HOST, Harness, OFFLINE_PEER};
use crate::operations::{CALLER_ID, CallResult, PERIOD, SECOND, create_ack, create_text_send};
use listcast_group::{CreateOptions, ErrorCode, GroupSettings, Operation, Response, SendOptions, Sequence};
use listcast_shard::{Continuity, ShardHost};
use listcast_storage::{CrashOutcome, DiskImage, MemoryStorage};
use std::sync::Arc;
use std::time::Duration;

/// A Unix time in 2027.
const WALL_TIME: Duration = Duration::from_secs(1_800_000_000);
const HISTORY: GroupSettings =
    GroupSettings { retention_ms: None, max_bytes: None, history_ms: 3_600_000, is_public: false };

impl Harness {
    fn start_without_marker(&mut self, image: DiskImage) {
        self.advance_time(SECOND);
        let storage = MemoryStorage::open(image);
        self.disk = storage.get_disk();
        self.host = ShardHost::open(Box::new(storage)).unwrap();
        let read_wall_clock = Arc::new(|time: listcast_wire::Time| WALL_TIME + (time - listcast_wire::Time(0)));
        self.host.set_continuity(Continuity { first_incarnation: None, read_wall_clock });
        self.admit_peer(HOST);
        let primary = self.get_endpoint(HOST);
        (self.assignment.primary, self.assignment.target) = (primary, vec![primary]);
        self.assignment.epoch += 1;
        self.send_assignment();
    }

    fn restart_without_marker(&mut self) {
        self.start_without_marker(self.disk.capture_image(CrashOutcome::KEEP_ALL));
    }

    fn send_texts<const COUNT: usize>(&mut self, name: &str) -> [Sequence; COUNT] {
        [(); COUNT].map(|()| self.send_text(name, "text"))
    }

    fn send_conditionally(&mut self, key: &str, expected_sequence: Sequence) -> CallResult {
        let (idempotency_key, expected_sequence) = (Some(key.into()), Some(expected_sequence));
        self.call_group("room", create_text_send("text", SendOptions { idempotency_key, expected_sequence, key: None }))
    }

    /// Returns the `first_available_sequence`, the sequences and the `next_after` of a page.
    fn read_page(&mut self, name: &str, after: Sequence, limit: u32) -> (Sequence, Vec<Sequence>, Option<Sequence>) {
        let result = self.call_group(name, Operation::ReadMessages { after, limit });
        let Ok(Response::Messages(page)) = result else { panic!("{result:?}") };
        (page.first_available_sequence, page.messages.iter().map(|message| message.sequence).collect(), page.next_after)
    }

    /// Checks that the pages in both directions and the unread count of peer `number` have the sequences `expected`.
    fn assert_readable(&mut self, number: u8, name: &str, after: Sequence, expected: &[Sequence]) {
        for (is_backward, limit) in [(false, 2), (true, 2), (true, 100)] {
            let (mut cursor, mut sequences) = (Some(if is_backward { Sequence::MAX } else { after }), Vec::new());
            while let Some(sequence) = cursor {
                let operation = match is_backward {
                    true => Operation::ReadMessagesBefore { after, before: sequence, limit },
                    false => Operation::ReadMessages { after: sequence, limit },
                };
                let result = self.call_as_peer(number, name, operation);
                let Ok(Response::Messages(page)) = result else { panic!("{result:?}") };
                let index = if is_backward { 0 } else { sequences.len() };
                sequences.splice(index..index, page.messages.iter().map(|message| message.sequence));
                assert_eq!(page.remaining_count, Some((expected.len() - sequences.len()) as u64), "{page:?}");
                cursor = page.next_after.or(page.next_before);
            }
            assert_eq!(sequences, expected, "is_backward is {is_backward}");
        }
        let result =
            self.call_as_peer(number, name, Operation::CountUnread(vec![(name.parse().unwrap(), Some(after))]));
        let Ok(Response::UnreadCounts(counts)) = result else { panic!("{result:?}") };
        assert_eq!(counts[0].unread_count, expected.len() as u64);
    }

    fn count_pending_receipts(&mut self, sequence: Sequence) -> Result<usize, ErrorCode> {
        match self
            .call_group("room", Operation::GetReceipts { sequence, after: None, limit: 9, wait: Duration::ZERO })?
        {
            Response::Receipts(receipts) => Ok(receipts.pending.len()),
            response => panic!("{response:?}"),
        }
    }
}

#[test]
fn group_skips_once_at_its_next_send_and_only_without_a_marker() {
    let mut harness = Harness::new(DAY);
    assert_eq!(harness.send_texts("room"), [1, 2]);
    harness.restart_intact_host();
    assert_eq!(harness.send_texts("room"), [3]);
    harness.restart_without_marker();
    harness.restart_intact_host();
    assert_eq!(harness.describe_group("room").last_sequence, 3);
    let [first, second] = harness.send_texts("room");
    assert!((1 << 45..1 << 53).contains(&first), "the sequence is {first}");
    harness.restart_intact_host();
    assert_eq!([second, harness.send_text("room", "text")], [first + 1, first + 2]);
    assert_eq!(harness.fetch_backlog(CALLER, "room").1, [1, 2, 3, first, first + 1, first + 2]);
}

#[test]
fn each_start_from_one_image_continues_above_the_earlier_ones() {
    let mut harness = Harness::new(DAY);
    let (image, assignment) = (harness.disk.capture_image(CrashOutcome::KEEP_ALL), harness.assignment.active.clone());
    let mut sequences = Vec::from(harness.send_texts::<3>("room"));
    let mut first_sequences = vec![harness.create_group("new", &[], HISTORY)];
    for _ in 0..3 {
        harness.assignment.active = assignment.clone();
        harness.start_without_marker(image.clone());
        sequences.extend(harness.send_texts::<3>("room"));
        first_sequences.push(harness.create_group("new", &[], HISTORY));
        assert_eq!(first_sequences.last(), Some(&harness.send_text("new", "text")));
    }
    assert!(sequences.is_sorted_by(|earlier, later| earlier < later), "{sequences:?}");
    assert!(first_sequences.is_sorted_by(|earlier, later| earlier < later), "{first_sequences:?}");
}

#[test]
fn expected_sequence_tests_the_previous_message_also_in_a_retry() {
    let mut harness = Harness::new(DAY);
    assert_eq!(harness.send_texts("room"), [1, 2]);
    harness.restart_without_marker();
    assert_eq!(harness.send_conditionally("stale", 2), Err(ErrorCode::SequenceConflict));
    assert_eq!(harness.send_conditionally("undone", 4), Err(ErrorCode::SequenceConflict));
    let result = harness.send_conditionally("winner", 3);
    let Ok(Response::Sent { sequence: sequence @ 4.. }) = result else { panic!("{result:?}") };
    assert_eq!(harness.send_conditionally("loser", 3), Err(ErrorCode::SequenceConflict));
    assert_eq!(harness.send_conditionally("winner", 3), result);
    assert_eq!(harness.send_conditionally("winner", 2), Err(ErrorCode::IdempotencyConflict));
    assert_eq!(harness.send_conditionally("next", sequence + 1), Ok(Response::Sent { sequence: sequence + 1 }));
}

#[test]
fn page_shows_a_hole_at_a_skip_only_to_the_reader_of_an_undone_message() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], HISTORY);
    assert_eq!(harness.send_texts("chat"), [1, 2]);
    harness.restart_without_marker();
    let [first, second] = harness.send_texts("chat");
    assert_eq!(harness.read_page("chat", 0, 9), (1, vec![1, 2, first, second], None));
    assert_eq!(harness.read_page("chat", 0, 2), (1, vec![1, 2], Some(2)));
    assert_eq!(harness.read_page("chat", 2, 9), (1, vec![first, second], None));
    assert_eq!(harness.read_page("chat", 3, 9), (first, vec![first, second], None));
    assert_eq!(harness.describe_group("chat").retained_message_count, 4);
    harness.call_group("chat", Operation::Purge).unwrap();
    harness.restart_without_marker();
    let [third] = harness.send_texts("chat");
    assert_eq!(harness.read_page("chat", second, 9), (second + 1, vec![third], None));
    assert_eq!(harness.read_page("chat", first, 9), (second + 1, vec![third], None));
}

#[test]
fn acks_receipts_and_lag_count_no_skipped_sequence() {
    let mut harness = Harness::new(DAY);
    assert_eq!(harness.send_texts("room"), [1, 2]);
    harness.restart_without_marker();
    let [first, second] = harness.send_texts("room");
    let count_owed = |harness: &mut Harness| harness.describe_group("room").backlog_holders[0].owed_message_count;
    assert_eq!(count_owed(&mut harness), 4);
    assert_eq!(harness.call_group("room", create_ack(7)), Ok(Response::Acked { sequence: 2 }));
    assert_eq!(count_owed(&mut harness), 2);
    let pending_counts = [2, 7, first].map(|sequence| harness.count_pending_receipts(sequence));
    assert_eq!(pending_counts, [Ok(0), Err(ErrorCode::InvalidRequest), Ok(1)]);
    harness.call_group("room", create_ack(second)).unwrap();
    assert_eq!(harness.count_pending_receipts(first), Ok(0));
    assert_eq!(harness.describe_group("room").retained_message_count, 0);
}

#[test]
fn compact_group_replaces_values_across_a_skip() {
    let mut harness = Harness::new(DAY);
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    harness.call_group("list", Operation::CreateWithOptions { members: vec![CALLER_ID], options }).unwrap();
    let set_key = |harness: &mut Harness, key: &str| {
        let send = create_text_send("text", SendOptions { key: Some(key.into()), ..Default::default() });
        let Ok(Response::Sent { sequence }) = harness.call_group("list", send) else { panic!("{key} was not set") };
        sequence
    };
    assert_eq!(["a", "b"].map(|key| set_key(&mut harness, key)), [1, 2]);
    harness.restart_without_marker();
    let [_, replaced, last] = ["c", "b", "c"].map(|key| set_key(&mut harness, key));
    assert_eq!(harness.fetch_backlog(CALLER, "list").1, [1, replaced, last]);
    assert_eq!(harness.read_page("list", 0, 9), (1, vec![1, replaced, last], None));
    let result = harness.call_group("list", Operation::ReadState { after: None, limit: 9 });
    let Ok(Response::State(page)) = result else { panic!("{result:?}") };
    assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| entry.sequence)), [1, replaced, last]);
}

#[test]
fn expiry_ends_at_a_message_and_never_within_a_skip() {
    for old_message_count in [0, 2] {
        let mut harness = Harness::new(PERIOD);
        harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
        (0..old_message_count).for_each(|_| _ = harness.send_text("chat", "text"));
        harness.restart_without_marker();
        harness.advance_time(PERIOD * 3 / 4);
        let [sequence] = harness.send_texts("chat");
        harness.advance_time(PERIOD * 3 / 4);
        harness.announce_arrival(OFFLINE_PEER.0[0]);
        let (status, sequences) = harness.fetch_backlog(OFFLINE_PEER.0[0], "chat");
        assert_eq!((status.expired_through, sequences), (old_message_count, vec![sequence]));
    }
}

#[test]
fn pages_and_counts_cover_exactly_the_readable_messages() {
    let (mut harness, late_number) = (Harness::new(DAY), 9);
    let (late_id, former_id) = (listcast_wire::PeerId([late_number; 16]), crate::operations::create_absent_peer(0));
    harness.admit_peer(late_number);
    harness.create_group("chat", &[former_id], GroupSettings::default());
    let mut sequences = Vec::from(harness.send_texts::<3>("chat"));
    harness.call_group("chat", Operation::Leave { peer: Some(former_id) }).unwrap();
    // Nobody is owed these two.
    harness.send_texts::<2>("chat");
    harness.call_group("chat", Operation::Join { peer: Some(late_id) }).unwrap();
    for _ in 0..2 {
        sequences.extend(harness.send_texts::<3>("chat"));
        harness.restart_without_marker();
    }
    assert!(sequences[6] > sequences[5] + 1, "the group has not skipped: {sequences:?}");
    for after in [0, 2, 4, sequences[4], sequences[5] + 1, sequences[8], Sequence::MAX] {
        let expected = Vec::from_iter(sequences.iter().copied().filter(|&sequence| sequence > after));
        harness.assert_readable(crate::harness::CALLER, "chat", after, &expected);
        harness.assert_readable(late_number, "chat", after, &expected[expected.len().saturating_sub(6)..]);
    }
    harness.call_group("chat", Operation::Purge).unwrap();
    let expected = harness.send_texts::<1>("chat");
    harness.assert_readable(late_number, "chat", 0, &expected);

    let options = listcast_group::CreateOptions { is_compact: true, ..Default::default() }.into();
    harness.call_group("state", Operation::CreateWithOptions { members: Vec::new(), options }).unwrap();
    let sequences = ["a", "b", "c", "a", "d", "c"].map(|key| {
        let options = SendOptions { key: Some(key.into()), ..SendOptions::default() };
        let Ok(Response::Sent { sequence }) = harness.call_group("state", create_text_send("text", options)) else {
            panic!("the send to key {key} has failed")
        };
        sequence
    });
    harness.assert_readable(crate::harness::CALLER, "state", 0, &[1, 3, 4, 5].map(|index| sequences[index]));
}

#[test]
fn retry_of_a_conditional_send_gets_its_sequence_after_many_skips() {
    let mut harness = Harness::new(DAY);
    let expected_sequence = harness.send_text("room", "text") + 1;
    harness.restart_without_marker();
    let result = harness.send_conditionally("winner", expected_sequence);
    assert!(matches!(result, Ok(Response::Sent { sequence }) if sequence > expected_sequence), "{result:?}");
    for _ in 0..10 {
        harness.restart_without_marker();
        let sequence = harness.send_text("room", "text");
        harness.call_group("room", create_ack(sequence)).unwrap();
    }
    assert_eq!(harness.send_conditionally("winner", expected_sequence), result);
}
