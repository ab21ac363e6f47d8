//! History, compact groups and receipts.

use crate::harness::{CALLER, DAY, Harness, OFFLINE_PEER};
use crate::operations::{CALLER_ID, PERIOD, SECOND, create_ack, create_text_send};
use listcast_directory::{Change, ClusterSettings, PeerState};
use listcast_group::protocol::ToMember;
use listcast_group::{CreateOptions, ErrorCode, GroupOrder, GroupSettings, Operation, Response, SendOptions, Sequence};
use listcast_shard::ShardOutput;
use listcast_wire::PeerId;
use std::collections::BTreeSet;
use std::time::Duration;

/// Returns every message that peer `number` can read, each of which must have its sequence as the payload.
fn read_all_messages(harness: &mut Harness, number: u8, name: &str) -> Vec<Sequence> {
    let (mut sequences, mut next_after) = (Vec::new(), Some(0));
    while let Some(after) = next_after {
        let result = harness.call_as_peer(number, name, Operation::ReadMessages { after, limit: 300 });
        let Ok(Response::Messages(page)) = result else { panic!("{result:?}") };
        assert!(page.messages.iter().all(|message| message.payload == message.sequence.to_string()));
        sequences.extend(page.messages.iter().map(|message| message.sequence));
        assert!(sequences.first().is_none_or(|&first| first == page.first_available_sequence));
        next_after = page.next_after;
    }
    sequences
}

#[test]
fn new_member_reads_the_history_but_not_the_backlog_of_another() {
    for (history_ms, first_readable) in [(60_000, 1), (0, 701)] {
        let mut harness = Harness::new(DAY);
        harness.admit_peer(2);
        harness.create_group("chat", &[CALLER_ID], GroupSettings { history_ms, ..GroupSettings::default() });
        (1..=700).for_each(|sequence| _ = harness.send_text("chat", &sequence.to_string()));
        let read = Operation::ReadMessages { after: 0, limit: 1 };
        assert_eq!(harness.call_as_peer(2, "chat", read), Err(ErrorCode::NotMember));
        harness.call_group("chat", Operation::Join { peer: Some(PeerId([2; 16])) }).unwrap();
        harness.restart_intact_host();
        harness.advance_time(30 * SECOND);
        harness.send_text("chat", "701");
        assert_eq!(read_all_messages(&mut harness, 2, "chat"), Vec::from_iter(first_readable..=701));
        [CALLER, 2].into_iter().for_each(|number| _ = harness.call_as_peer(number, "chat", create_ack(701)).unwrap());
        for expected_count in [701, 701, 0] {
            assert_eq!(
                read_all_messages(&mut harness, 2, "chat").len(),
                if history_ms > 0 { expected_count } else { 0 }
            );
            harness.advance_time(55 * SECOND);
        }
    }
}

#[test]
fn compact_group_retains_one_message_per_key_and_the_last_values_of_a_former_member() {
    let mut harness = Harness::new(DAY);
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    harness
        .call_group("list", Operation::CreateWithOptions { members: vec![CALLER_ID, OFFLINE_PEER], options })
        .unwrap();
    let create_update =
        |key: &str, text: &str| create_text_send(text, SendOptions { key: Some(key.into()), ..Default::default() });
    assert_eq!(harness.call_group("room", create_update("a", "x")), Err(ErrorCode::InvalidRequest));
    assert_eq!(
        harness.call_group("list", create_text_send("x", SendOptions::default())),
        Err(ErrorCode::InvalidRequest)
    );
    for sequence in 1..=600 {
        harness.call_group("list", create_update(["a", "b", "c"][sequence % 3], &sequence.to_string())).unwrap();
        (sequence == 300).then(|| harness.call_group("list", Operation::Leave { peer: Some(OFFLINE_PEER) }).unwrap());
        (sequence % 299 == 0).then(|| harness.restart_intact_host());
    }
    harness.call_group("list", create_update("c", "")).unwrap();
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "list").1, [298, 299, 300]);
    harness.call_as_peer(OFFLINE_PEER.0[0], "list", create_ack(300)).unwrap();
    assert_eq!(harness.fetch_backlog(CALLER, "list").1, [598, 600, 601]);
    harness.call_group("list", create_ack(601)).unwrap();
    assert_eq!(harness.describe_group("list").retained_message_count, 2);
    for (after, payload, next_after) in [(None, "600", Some("a")), (Some("a"), "598", None)] {
        let result = harness.call_group("list", Operation::ReadState { after: after.map(String::from), limit: 1 });
        let Ok(Response::State(page)) = result else { panic!("{result:?}") };
        assert_eq!(page.entries[0].payload, payload);
        assert_eq!((page.last_sequence, page.next_after.as_deref()), (601, next_after));
    }
    harness.call_group("list", Operation::Delete).unwrap();
    assert_eq!(harness.host.statistics().retained_messages, 0);
}

#[test]
fn receipts_count_exactly_the_peers_that_were_owed_the_message() {
    let mut harness = Harness::new(PERIOD);
    [2, 3].into_iter().for_each(|number| harness.admit_peer(number));
    harness.create_group("chat", &[CALLER_ID, PeerId([2; 16]), OFFLINE_PEER], GroupSettings::default());
    harness.send_text("chat", "x");
    harness.call_group("chat", Operation::Join { peer: Some(PeerId([3; 16])) }).unwrap();
    for peer in [PeerId([2; 16]), OFFLINE_PEER] {
        harness.call_group("chat", Operation::Leave { peer: Some(peer) }).unwrap();
    }
    harness.advance_time(2 * PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, 1);
    harness.call_as_peer(2, "chat", create_ack(1)).unwrap();
    let create_read = |sequence, after| Operation::GetReceipts { sequence, after, limit: 1, wait: Duration::ZERO };
    for (after, pending_peer, next_after) in [(None, CALLER_ID, Some(CALLER_ID)), (Some(CALLER_ID), OFFLINE_PEER, None)]
    {
        let Ok(Response::Receipts(receipts)) = harness.call_group("chat", create_read(1, after)) else { panic!() };
        assert_eq!((receipts.owed_count, receipts.acknowledged_count), (3, 1));
        assert_eq!((receipts.pending, receipts.next_after), (vec![pending_peer], next_after));
    }
    assert_eq!(harness.call_group("chat", create_read(2, None)), Err(ErrorCode::InvalidRequest));
}

#[test]
fn new_group_can_neither_read_nor_drop_what_a_deleted_one_of_its_name_owes() {
    for (creator, is_compact) in [(2, false), (2, true), (CALLER, false)] {
        let mut harness = Harness::new(DAY);
        harness.admit_peer(2);
        harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
        (1..=10).for_each(|sequence| _ = harness.send_text("chat", &sequence.to_string()));
        harness.call_group("chat", Operation::Delete).unwrap();
        for sequence in [11, 12] {
            let settings =
                GroupSettings { retention_ms: Some(100), max_bytes: Some(100), history_ms: 60_000, is_public: false };
            let options = CreateOptions { settings, is_compact, ..CreateOptions::default() }.into();
            harness
                .call_as_peer(creator, "chat", Operation::CreateWithOptions { members: Vec::new(), options })
                .unwrap();
            let options = SendOptions { key: is_compact.then(|| "key".into()), ..SendOptions::default() };
            harness.call_as_peer(creator, "chat", create_text_send(&sequence.to_string(), options)).unwrap();
            harness.advance_time(PERIOD);
            harness.restart_intact_host();
            assert!(read_all_messages(&mut harness, creator, "chat").iter().all(|&next| next == sequence));
            if creator != CALLER {
                harness.call_as_peer(creator, "chat", Operation::Purge).unwrap();
            }
            harness.call_as_peer(creator, "chat", Operation::Delete).unwrap();
        }
        harness.announce_arrival(OFFLINE_PEER.0[0]);
        assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "chat").1, Vec::from_iter(1..=10));

        let mut purge = harness.create_call("chat", Operation::Purge);
        purge.is_operator = creator != CALLER;
        harness.complete_call(CALLER, purge).unwrap();
        assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "chat").1, Vec::<Sequence>::new());
    }
}

#[test]
fn concurrent_pages_wait_for_the_disk_instead_of_being_repeated() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[CALLER_ID], GroupSettings::default());
    (1..=100).for_each(|sequence| _ = harness.send_text("chat", &sequence.to_string()));
    harness.restart_intact_host();
    harness.disk.set_reads_deferred(true);
    harness.outputs.clear();
    (0..100).for_each(|after| harness.submit_call("chat", Operation::ReadMessages { after, limit: 1 }));
    assert!(harness.disk.has_pending_reads());
    while harness.disk.has_pending_reads() {
        harness.disk.complete_reads();
        harness.call_host(|_, _| {});
    }
    let sequences = harness.outputs.iter().filter_map(|output| match output {
        ShardOutput::ToMember { message: ToMember::Reply { result: Ok(Response::Messages(page)), .. }, .. } => {
            Some(page.messages[0].sequence)
        }
        _ => None,
    });
    assert_eq!(sequences.collect::<BTreeSet<_>>(), BTreeSet::from_iter(1..=100));
}

/// Returns the `first_available_sequence`, the sequences and the `next_after` of a page.
fn read_page(harness: &mut Harness, number: u8, name: &str, after: u64) -> (u64, Vec<u64>, Option<u64>) {
    let result = harness.call_as_peer(number, name, Operation::ReadMessages { after, limit: 100 });
    let Ok(Response::Messages(page)) = result else { panic!("{result:?}") };
    (page.first_available_sequence, page.messages.iter().map(|message| message.sequence).collect(), page.next_after)
}

fn create_compact_group(harness: &mut Harness, members: &[PeerId], settings: GroupSettings) {
    let options = CreateOptions { is_compact: true, settings, ..CreateOptions::default() }.into();
    harness.call_group("list", Operation::CreateWithOptions { members: members.to_vec(), options }).unwrap();
}

fn set_value(harness: &mut Harness, key: &str, text: &str) {
    let options = SendOptions { key: Some(key.into()), ..SendOptions::default() };
    harness.call_group("list", create_text_send(text, options)).unwrap();
}

#[test]
fn pages_show_every_hole_after_their_cursor() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], GroupSettings::default());
    let peer = Some(OFFLINE_PEER);
    for operation in [Operation::Join { peer }, Operation::Leave { peer }].iter().cycle().take(4) {
        harness.call_group("chat", operation.clone()).unwrap();
        (0..2).for_each(|_| _ = harness.send_text("chat", "x"));
    }
    for (after, expected) in [
        (0, (1, vec![1, 2], Some(2))),
        (1, (1, vec![2], Some(2))),
        (2, (5, vec![5, 6], Some(6))),
        (6, (9, vec![], None)),
        (8, (9, vec![], None)),
        (u64::MAX, (9, vec![], None)),
    ] {
        assert_eq!(read_page(&mut harness, CALLER, "chat", after), expected, "after {after}");
    }
}

#[test]
fn new_member_of_a_compact_group_reads_no_value_that_was_replaced_before_its_join() {
    for (history_ms, expected) in [(0, vec![3, 5, 6]), (60_000, vec![3, 4, 5, 6])] {
        let mut harness = Harness::new(DAY);
        harness.admit_peer(2);
        let settings = GroupSettings { history_ms, ..GroupSettings::default() };
        create_compact_group(&mut harness, &[CALLER_ID, OFFLINE_PEER], settings);
        ["removed", "replaced", "kept"].into_iter().for_each(|key| set_value(&mut harness, key, "secret"));
        harness.call_group("list", Operation::Leave { peer: Some(OFFLINE_PEER) }).unwrap();
        set_value(&mut harness, "removed", "");
        set_value(&mut harness, "replaced", "public");
        harness.call_group("list", Operation::Join { peer: Some(PeerId([2; 16])) }).unwrap();
        set_value(&mut harness, "other", "");
        // The replaced values are still stored for the former member, so a member's page has to omit them.
        assert_eq!(harness.host.statistics().retained_messages, 6);
        assert_eq!(read_page(&mut harness, 2, "list", 0), (3, expected, None));
        assert_eq!(read_page(&mut harness, CALLER, "list", 0), (1, Vec::from_iter(1..=6), None));
    }
}

#[test]
fn state_page_starts_with_the_last_of_a_run_of_large_values() {
    let mut harness = Harness::with_settings(ClusterSettings { max_payload_bytes: 64 << 10, ..Default::default() });
    create_compact_group(&mut harness, &[], GroupSettings::default());
    (0..64).rev().for_each(|number| set_value(&mut harness, &format!("{number:02}"), &"x".repeat(64 << 10)));
    harness.restart_intact_host();
    let result = harness.call_group("list", Operation::ReadState { after: None, limit: 100 });
    let Ok(Response::State(page)) = result else { panic!("{result:?}") };
    assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| entry.sequence)), Vec::from_iter((49..=64).rev()));
}

#[test]
fn receipts_are_refused_for_a_message_of_a_predecessor() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    harness.send_text("chat", "x");
    [Operation::Delete, Operation::Purge].into_iter().for_each(|next| _ = harness.call_group("chat", next).unwrap());
    harness.advance_time(PERIOD);
    harness.create_group("chat", &[], GroupSettings::default());
    let read = Operation::GetReceipts { sequence: 1, after: None, limit: 1, wait: Duration::ZERO };
    assert_eq!(harness.call_group("chat", read), Err(ErrorCode::InvalidRequest));
}

#[test]
fn list_by_rate_counts_the_sends_since_the_previous_list() {
    let mut harness = Harness::new(DAY);
    harness.send_text("room", "x");
    harness.list_groups(GroupOrder::Rate);
    harness.create_group("new", &[], GroupSettings::default());
    (0..30).for_each(|number| _ = harness.send_text(if number < 10 { "new" } else { "room" }, "x"));
    harness.advance_time(2 * SECOND);
    let groups = harness.list_groups(GroupOrder::Rate);
    let rates = groups.iter().map(|group| (group.name.as_str(), group.send_rate));
    assert_eq!(rates.collect::<Vec<_>>(), [("room", Some(10)), ("new", Some(5))]);
}

#[test]
fn receipts_count_a_reader_that_is_removed_while_it_is_offline() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(2);
    harness.create_group("chat", &[PeerId([2; 16])], GroupSettings::default());
    harness.send_text("chat", "x");
    harness.call_as_peer(2, "chat", create_ack(1)).unwrap();
    harness.announce_change(Change::SetState { index: harness.get_endpoint(2).index, state: PeerState::Down });
    harness.call_group("chat", Operation::Leave { peer: Some(PeerId([2; 16])) }).unwrap();
    harness.advance_time(PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, 1);
    let read = Operation::GetReceipts { sequence: 1, after: None, limit: 1, wait: Duration::ZERO };
    let Ok(Response::Receipts(receipts)) = harness.call_group("chat", read) else { panic!() };
    assert_eq!((receipts.owed_count, receipts.acknowledged_count), (1, 1));
}

#[test]
fn backlog_of_a_deleted_group_names_its_archived_holders() {
    let mut harness = Harness::new(DAY);
    let members: Vec<_> = (0..300).map(crate::operations::create_absent_peer).collect();
    harness.create_group("chat", &members, GroupSettings::default());
    harness.send_text("chat", "x");
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.advance_time(2 * PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, 300);
    let Ok(Response::Group(info)) = harness.call_group("chat", Operation::DescribeBacklog) else { panic!("refused") };
    assert_eq!(Vec::from_iter(info.backlog_holders.iter().map(|holder| holder.owed_message_count)), [1; 16]);
    assert_eq!(harness.call_group("chat", Operation::Describe), Err(ErrorCode::GroupNotFound));
}

#[test]
fn page_omits_a_removed_value_that_a_former_member_is_owed() {
    let mut harness = Harness::new(DAY);
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    let members = vec![PeerId([2; 16]), OFFLINE_PEER];
    harness.admit_peer(2);
    harness.call_group("list", Operation::CreateWithOptions { members, options }).unwrap();
    let create_update =
        |key: &str, text: &str| create_text_send(text, SendOptions { key: Some(key.into()), ..Default::default() });
    let leave = Operation::Leave { peer: Some(OFFLINE_PEER) };
    for operation in [create_update("a", "1"), leave, create_update("a", ""), create_update("b", "3")] {
        harness.call_group("list", operation).unwrap();
    }
    harness.call_as_peer(2, "list", create_ack(3)).unwrap();
    assert_eq!(harness.host.statistics().retained_messages, 2);
    assert_eq!(read_all_messages(&mut harness, 2, "list"), [3]);
}
