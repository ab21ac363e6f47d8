//! On a full disk, the records grow only by a bounded amount, and a purge needs no space.

use crate::harness::{CALLER, DAY, Harness, OFFLINE_PEER, create_send};
use crate::operations::{CALLER_ID, PERIOD, SECOND, create_absent_peer, create_ack};
use crate::quotas::QUOTA_BYTES;
use listcast_directory::Change;
use listcast_group::{CreateOptions, ErrorCode, GroupSettings, Operation, Response, SendOptions};

const OFFLINE: u8 = OFFLINE_PEER.0[0];
const MEMBER_COUNT: u64 = 4096;

/// Returns a harness whose group `chat` has only archived members. Their first message has expired.
fn create_archived_members() -> Harness {
    let mut harness = Harness::new(PERIOD);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    let members = Vec::from_iter((1..MEMBER_COUNT).map(create_absent_peer).chain([OFFLINE_PEER]));
    harness.create_group("chat", &members, GroupSettings::default());
    harness.send_text("chat", "x");
    harness.advance_time(2 * PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, MEMBER_COUNT);
    harness
}

/// Has another program take the free space, and a little more.
fn take_free_space(harness: &mut Harness) {
    harness.restart_intact_host();
    harness.disk.set_quota(Some(harness.get_stored_bytes() / 8 * 7));
}

#[test]
fn tombstones_stop_growing_when_the_disk_is_full() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    (0..20_000).for_each(|_| _ = harness.send_text("chat", ""));
    harness.restart_intact_host();
    harness.advance_time(10 * SECOND);
    harness.disk.set_quota(Some(harness.get_stored_bytes() + 64_000));
    let mut delete_message =
        |sequence| harness.call_group("chat", Operation::DeleteMessage { sequence, requires_sender: false });
    let deleted_count = (1..=20_000).take_while(|&sequence| delete_message(sequence).is_ok()).count() as u64;
    assert!((500..1100).contains(&deleted_count), "{deleted_count} messages were deleted");
    assert_eq!([1, 20_000].map(|sequence| delete_message(sequence).err()), [None, Some(ErrorCode::StorageFull)]);
}

#[test]
fn purge_frees_a_full_disk_without_restoring_the_archived_members() {
    let mut harness = create_archived_members();
    for _ in 0..2 {
        (0..200).for_each(|_| _ = harness.call_group("chat", create_send()).unwrap());
        take_free_space(&mut harness);
        harness.call_group("chat", Operation::Purge).unwrap();
        assert_eq!(harness.host.statistics().archived_recipients, MEMBER_COUNT);
        harness.advance_time(5 * SECOND);
        assert!(harness.get_stored_bytes() < 200_000);
        harness.disk.set_quota(Some(QUOTA_BYTES));
    }
    harness.send_text("chat", "x");
    harness.advance_time(SECOND);
    harness.announce_arrival(OFFLINE);
    let (status, sequences) = harness.fetch_backlog(OFFLINE, "chat");
    assert_eq!((status.expired_through, status.purged_ranges, sequences), (401, vec![(2, 401)], vec![402]));
    harness.call_as_peer(OFFLINE, "chat", create_ack(402)).unwrap();
    assert_eq!(harness.describe_group("chat").retained_message_count, 1);
    harness.advance_time(2 * PERIOD);
    assert_eq!(harness.describe_group("chat").retained_message_count, 0);
}

#[test]
fn full_disk_refuses_the_calls_that_would_restore_a_whole_group() {
    let mut harness = create_archived_members();
    take_free_space(&mut harness);
    let receipts = Operation::GetReceipts { sequence: 1, after: None, limit: 10, wait: Default::default() };
    assert_eq!(
        harness.call_group("chat", Operation::ListMembers { after: None, limit: 10 }),
        Err(ErrorCode::StorageFull)
    );
    let Ok(Response::Receipts(receipts)) = harness.call_group("chat", receipts) else { panic!("expected receipts") };
    assert_eq!((receipts.owed_count, receipts.acknowledged_count), (MEMBER_COUNT as u32, 0));
    harness.call_group("chat", Operation::DescribeBacklog).unwrap();
    assert_eq!(harness.host.statistics().archived_recipients, MEMBER_COUNT);
    harness.announce_arrival(OFFLINE);
    assert_eq!(harness.fetch_backlog(OFFLINE, "chat").0.expired_through, 1);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    harness.call_group("chat", Operation::Delete).unwrap();
}

#[test]
fn removals_of_archived_members_take_a_bounded_part_of_a_full_disk() {
    let mut harness = create_archived_members();
    take_free_space(&mut harness);
    let remove_member = |harness: &mut Harness, number| {
        harness.call_group("chat", Operation::Leave { peer: Some(create_absent_peer(number)) })
    };
    let first_refused = (1..MEMBER_COUNT).find(|&number| remove_member(&mut harness, number).is_err()).unwrap();
    assert!((100..=257).contains(&first_refused), "{first_refused}");
    assert_eq!(remove_member(&mut harness, first_refused), Err(ErrorCode::StorageFull));
    harness.disk.set_quota(Some(QUOTA_BYTES));
    harness.advance_time(SECOND);
    remove_member(&mut harness, first_refused).unwrap();
}

/// Returns a harness with a full disk, and the names of its `group_count` groups whose only member is archived.
fn create_small_groups(group_count: u64) -> (Harness, Vec<String>) {
    let (mut harness, names) =
        (Harness::new(PERIOD), Vec::from_iter((0..group_count).map(|next| format!("chat-{next}"))));
    harness.disk.set_quota(Some(QUOTA_BYTES));
    for name in &names {
        harness.create_group(name, &[OFFLINE_PEER], GroupSettings::default());
        harness.send_text(name, "x");
    }
    harness.advance_time(2 * PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, group_count);
    take_free_space(&mut harness);
    (harness, names)
}

#[test]
fn decommission_on_a_full_disk_removes_more_archived_memberships_than_fit_into_the_overdraft() {
    let (mut harness, _) = create_small_groups(2000);
    for peer_id in [OFFLINE_PEER, CALLER_ID] {
        harness.announce_change(Change::Decommission { peer_id });
    }
    harness.advance_time(10 * SECOND);
    assert_eq!(harness.host.statistics().archived_recipients, 0);
    harness.announce_arrival(CALLER);
    assert_eq!(["room", "chat-0", "chat-1999"].map(|name| harness.describe_group(name).member_count), [0; 3]);
}

#[test]
fn decommission_on_a_full_disk_ends_although_a_returned_peer_has_taken_the_overdraft() {
    let (mut harness, removed_peer) = (Harness::new(PERIOD), create_absent_peer(1));
    harness.disk.set_quota(Some(QUOTA_BYTES));
    for name in (0..2000).map(|next| format!("chat-{next}")) {
        harness.create_group(&name, &[OFFLINE_PEER, removed_peer], GroupSettings::default());
        harness.send_text(&name, "x");
    }
    harness.advance_time(2 * PERIOD);
    take_free_space(&mut harness);
    harness.announce_arrival(OFFLINE);
    harness.advance_time(SECOND);
    let old = harness.host.statistics();
    assert!((3000..4000).contains(&old.archived_recipients), "{} are archived", old.archived_recipients);
    harness.announce_change(Change::Decommission { peer_id: removed_peer });
    harness.advance_time(10 * SECOND);
    let new = harness.host.statistics();
    assert_eq!((new.recipients, new.archived_recipients), (old.recipients, old.archived_recipients - 2000));
}

#[test]
fn group_with_few_archived_members_is_deleted_on_a_full_disk() {
    let (mut harness, names) = create_small_groups(2000);
    assert_eq!(harness.call_group(&names[0], create_send()), Err(ErrorCode::StorageFull));
    names[..100].iter().for_each(|name| _ = harness.call_group(name, Operation::Delete).unwrap());
}

#[test]
fn deletion_frees_the_values_of_a_compact_group_on_a_full_disk_without_restoring_its_members() {
    let mut harness = Harness::new(PERIOD);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    let members = Vec::from_iter((1..MEMBER_COUNT).map(create_absent_peer).chain([OFFLINE_PEER]));
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    harness.call_group("chat", Operation::CreateWithOptions { members, options }).unwrap();
    let set_value = |harness: &mut Harness, number: u64| {
        let options = SendOptions { key: Some(number.to_string()), ..SendOptions::default() }.into();
        harness.call_group("chat", Operation::SendWithOptions { payload: vec![1; 4000].into(), options }).unwrap();
    };
    (1..=200).for_each(|number| set_value(&mut harness, number));
    harness.advance_time(2 * PERIOD);
    set_value(&mut harness, 201);
    take_free_space(&mut harness);
    harness.disk.set_quota(Some(200_000));
    assert_eq!(harness.call_group("chat", Operation::Delete), Ok(Response::Deleted { last_sequence: 201 }));
    harness.advance_time(2 * SECOND);
    assert!(harness.get_stored_bytes() < 200_000, "{} bytes are stored", harness.get_stored_bytes());
    harness.restart_intact_host();
    harness.disk.set_quota(Some(200_000));
    assert_eq!(harness.host.statistics().archived_recipients, MEMBER_COUNT);

    harness.announce_arrival(OFFLINE);
    let (status, sequences) = harness.fetch_backlog(OFFLINE, "chat");
    assert_eq!((status.expired_through, sequences), (200, vec![201]));
    assert!(!status.intervals[0].is_open());
    let create = Operation::Create { members: Vec::new(), is_open: true };
    assert_eq!(harness.call_group("chat", create.clone()), Err(ErrorCode::StorageFull));
    harness.disk.set_quota(Some(8 * QUOTA_BYTES));
    harness.call_group("chat", create).unwrap();
    assert_eq!(harness.describe_group("chat").member_count, 0);
}

#[test]
fn deleted_group_restores_its_archived_members_afterwards_and_leaves_memory() {
    let mut harness = create_archived_members();
    harness.call_group("chat", Operation::Delete).unwrap();
    assert_eq!(harness.host.statistics().archived_recipients, MEMBER_COUNT);
    assert_eq!(harness.call_group("chat", Operation::Delete), Err(ErrorCode::GroupNotFound));
    harness.advance_time(16 * PERIOD);
    let statistics = harness.host.statistics();
    // The harness has one group of its own.
    assert_eq!((statistics.groups, statistics.archived_recipients), (1, 0));
}

#[test]
fn outdated_deletion_drops_its_archived_members_on_a_full_disk() {
    let mut harness = create_archived_members();
    take_free_space(&mut harness);
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.advance_time(6 * PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, MEMBER_COUNT);
    harness.restart_intact_host();
    harness.disk.set_quota(Some(harness.get_stored_bytes() / 8 * 7));
    harness.advance_time(4 * PERIOD);
    let statistics = harness.host.statistics();
    // The harness has one group of its own.
    assert_eq!((statistics.groups, statistics.archived_recipients), (1, 0));
}
