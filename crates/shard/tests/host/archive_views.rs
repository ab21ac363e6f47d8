//! Receipts and summaries cover archived recipients without restoring them.

use crate::harness::{DAY, Harness, OFFLINE_PEER};
use crate::operations::{PERIOD, SECOND, create_absent_peer, create_ack};
use listcast_group::{GroupSettings, Operation, Receipts, Response, Sequence};
use listcast_wire::PeerId;

const OFFLINE: u8 = OFFLINE_PEER.0[0];

fn get_receipts(harness: &mut Harness, sequence: Sequence) -> Receipts {
    let operation = Operation::GetReceipts { sequence, after: None, limit: 1000, wait: Default::default() };
    match harness.call_group("chat", operation) {
        Ok(Response::Receipts(receipts)) => *receipts,
        result => panic!("expected the receipts of {sequence}, got {result:?}"),
    }
}

fn list_holders(harness: &mut Harness) -> Vec<(PeerId, u64)> {
    let holders = harness.describe_group("chat").backlog_holders;
    holders.iter().map(|holder| (holder.peer_id, holder.owed_message_count)).collect()
}

/// Lets `peer` join, miss `message_count` messages, and leave.
fn add_former_member(harness: &mut Harness, peer: PeerId, message_count: u64) {
    harness.call_group("chat", Operation::Join { peer: Some(peer) }).unwrap();
    (0..message_count).for_each(|_| _ = harness.send_text("chat", "x"));
    harness.call_group("chat", Operation::Leave { peer: Some(peer) }).unwrap();
}

fn create_former_members(numbers: std::ops::Range<u64>) -> Harness {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], GroupSettings::default());
    numbers.for_each(|number| add_former_member(&mut harness, create_absent_peer(number), 1));
    harness.advance_time(SECOND);
    harness
}

#[test]
fn receipts_of_more_former_members_than_a_view_holds_restore_nobody() {
    const FORMER_COUNT: u64 = 70_000;
    let mut harness = create_former_members(0..FORMER_COUNT);
    harness.restart_intact_host();
    let old = harness.host.statistics();
    assert!(old.archived_recipients > 66_000, "{} are archived", old.archived_recipients);
    for sequence in [1, 2, FORMER_COUNT, 60_000, 5] {
        let receipts = get_receipts(&mut harness, sequence);
        assert_eq!((receipts.owed_count, receipts.pending), (1, vec![create_absent_peer(sequence - 1)]));
    }
    assert_eq!(harness.host.statistics().archived_recipients, old.archived_recipients);
}

#[test]
fn view_follows_the_archiving_and_the_return_of_recipients() {
    let mut harness = create_former_members(0..600);
    assert_eq!(get_receipts(&mut harness, 1).pending, [create_absent_peer(0)]);
    add_former_member(&mut harness, OFFLINE_PEER, 3);
    (600..1200).for_each(|number| add_former_member(&mut harness, create_absent_peer(number), 1));
    harness.advance_time(SECOND);
    assert!(harness.host.statistics().archived_recipients > 1000);
    assert_eq!(get_receipts(&mut harness, 602).pending, [OFFLINE_PEER]);
    assert_eq!(list_holders(&mut harness)[..2], [(OFFLINE_PEER, 3), (create_absent_peer(0), 1)]);
    harness.announce_arrival(OFFLINE);
    assert_eq!(get_receipts(&mut harness, 602).owed_count, 1);
    harness.call_as_peer(OFFLINE, "chat", create_ack(603)).unwrap();
    let receipts = get_receipts(&mut harness, 602);
    assert_eq!((receipts.owed_count, receipts.acknowledged_count), (1, 1));
    assert_eq!(list_holders(&mut harness)[0], (create_absent_peer(0), 1));
}

#[test]
fn summary_names_the_archived_holders_that_are_left_after_a_purge() {
    let mut harness = create_former_members(0..5000);
    let list_expected = |first| Vec::from_iter((first..first + 16).map(|number| (create_absent_peer(number), 1)));
    assert_eq!(list_holders(&mut harness), list_expected(0));
    harness.call_group("chat", Operation::Purge).unwrap();
    assert_eq!(list_holders(&mut harness), []);
    (5000..5600).for_each(|number| add_former_member(&mut harness, create_absent_peer(number), 1));
    harness.advance_time(SECOND);
    assert_eq!(list_holders(&mut harness), list_expected(5000));
}

#[test]
fn summary_names_the_holders_among_many_archived_members() {
    let (mut harness, members) = (Harness::new(PERIOD), Vec::from_iter((0..5120).map(create_absent_peer)));
    harness.create_group("chat", &members, GroupSettings::default());
    harness.send_text("chat", "x");
    harness.advance_time(2 * PERIOD);
    (0..2).for_each(|_| _ = harness.send_text("chat", "x"));
    assert_eq!(list_holders(&mut harness), Vec::from_iter(members[..16].iter().map(|&peer| (peer, 2))));
    assert_eq!(harness.host.statistics().archived_recipients, 5120);
}

#[test]
fn summary_names_an_archived_member_whose_backlog_has_grown_since_the_view_started() {
    let mut harness = Harness::new(PERIOD);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    harness.send_text("chat", "x");
    harness.advance_time(2 * PERIOD);
    harness.send_text("chat", "x");
    assert_eq!(harness.host.statistics().archived_recipients, 1);
    assert_eq!(list_holders(&mut harness), [(OFFLINE_PEER, 1)]);
    (0..100).for_each(|_| _ = harness.send_text("chat", "x"));
    let peers = Vec::from_iter((0..600).map(create_absent_peer).map(Some));
    peers.iter().for_each(|&peer| _ = harness.call_group("chat", Operation::Join { peer }).unwrap());
    (0..2).for_each(|_| _ = harness.send_text("chat", "x"));
    peers.iter().for_each(|&peer| _ = harness.call_group("chat", Operation::Leave { peer }).unwrap());
    harness.advance_time(SECOND);
    assert!(harness.host.statistics().archived_recipients > 500);
    assert_eq!(list_holders(&mut harness)[..2], [(OFFLINE_PEER, 103), (create_absent_peer(0), 2)]);
}

#[test]
fn backlog_names_a_dormant_member_that_is_owed_messages_of_the_history() {
    let mut harness = Harness::new(PERIOD);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings { history_ms: 36_000_000, ..GroupSettings::default() });
    for _ in 0..12 {
        harness.send_text("chat", "x");
        harness.advance_time(PERIOD);
    }
    harness.send_text("chat", "x");
    assert_eq!(harness.host.statistics().archived_recipients, 1);
    let Ok(Response::Group(info)) = harness.call_group("chat", Operation::DescribeBacklog) else { panic!("refused") };
    let holders = Vec::from_iter(info.backlog_holders.iter().map(|holder| (holder.peer_id, holder.owed_message_count)));
    let result = harness.call_group("chat", Operation::ListMembers { after: None, limit: 10 });
    let Ok(Response::Members(page)) = result else { panic!("expected a page of members, got {result:?}") };
    assert_eq!(holders, [(OFFLINE_PEER, page.members[0].owed_message_count)]);
}
