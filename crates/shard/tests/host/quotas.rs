//! The shares of the disk, `max_bytes` and purging.

use crate::harness::{CALLER, DAY, Harness, OFFLINE_PEER, create_send};
use crate::operations::{CALLER_ID, SECOND, create_absent_peer, create_ack, create_text_send};
use listcast_group::{
    CreateOptions, ErrorCode, GroupOrder, GroupSettings, MAX_COMPACT_MESSAGES, MAX_GROUP_KEYS, Operation, Response,
    SendOptions,
};
use listcast_storage::StorageHealth;

pub const QUOTA_BYTES: u64 = 8 << 20;

/// Returns the number of sends of 4,000 bytes that `name` takes before one is refused.
pub fn fill_group(harness: &mut Harness, name: &str) -> u64 {
    let is_saved = |_: &u64| harness.call_group(name, create_send()) != Err(ErrorCode::StorageFull);
    (0..10_000).take_while(is_saved).count() as u64
}

#[test]
fn largest_backlog_is_refused_first_and_a_purge_frees_it_after_the_deletion() {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    for name in ["first", "second"] {
        harness.create_group(name, &[OFFLINE_PEER], GroupSettings::default());
        let saved_bytes = fill_group(&mut harness, name) * 4000;
        assert!((QUOTA_BYTES * 3 / 4..QUOTA_BYTES * 4 / 5).contains(&saved_bytes), "{name} took {saved_bytes} bytes");
        for _ in 0..1000 {
            let sequence = harness.send_text("room", &"x".repeat(4000));
            harness.call_group("room", create_ack(sequence)).unwrap();
        }
        harness.call_group(name, Operation::Delete).unwrap();
        harness.call_group(name, Operation::Purge).unwrap();
        harness.advance_time(30 * SECOND);
    }
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    let (status, sequences) = harness.fetch_backlog(OFFLINE_PEER.0[0], "first");
    let last_sequence = status.intervals[0].get_last_sequence();
    assert_eq!(
        (status.expired_through, status.purged_ranges, sequences),
        (last_sequence, vec![(1, last_sequence)], Vec::new())
    );
}

#[test]
fn history_is_evicted_before_a_send_is_refused_at_max_bytes() {
    let mut harness = Harness::new(DAY);
    let settings = GroupSettings { max_bytes: Some(10 * 4032), history_ms: 3_600_000, ..GroupSettings::default() };
    harness.create_group("chat", &[], settings);
    (0..100).for_each(|_| _ = harness.call_group("chat", create_send()).unwrap());
    assert_eq!(harness.describe_group("chat").retained_bytes, 10 * 4032);
    harness.call_group("chat", Operation::Join { peer: None }).unwrap();
    assert_eq!(fill_group(&mut harness, "chat"), 10);
    harness.call_group("chat", create_ack(103)).unwrap();
    assert_eq!(fill_group(&mut harness, "chat"), 3);
}

#[test]
fn deleted_names_and_bounded_histories_do_not_fill_the_disk() {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    let settings = GroupSettings { history_ms: 3_600_000, max_bytes: Some(20_000), ..GroupSettings::default() };
    (0..100).for_each(|number| _ = harness.create_group(&format!("chat-{number}"), &[], settings));
    for number in 0..50_000 {
        let name = &format!("{number:0200}");
        harness.create_group(name, &[], GroupSettings::default());
        harness.send_text(name, "x");
        harness.call_group(name, Operation::Delete).unwrap();
        harness.send_text(&format!("chat-{}", number % 100), name);
        harness.advance_time(SECOND / 1000);
    }
    assert!(harness.describe_group("chat-0").retained_message_count > 10);
    assert!(harness.create_group(&format!("{:0200}", 0), &[], GroupSettings::default()) > 1);
}

#[test]
fn history_after_an_owed_message_is_evicted_at_max_bytes() {
    let mut harness = Harness::new(DAY);
    let settings = GroupSettings { max_bytes: Some(1000), history_ms: 3_600_000, ..GroupSettings::default() };
    harness.create_group("chat", &[OFFLINE_PEER], settings);
    harness.send_text("chat", &"x".repeat(68));
    harness.call_group("chat", Operation::Leave { peer: Some(OFFLINE_PEER) }).unwrap();
    (0..30).for_each(|_| _ = harness.send_text("chat", &"x".repeat(68)));
    assert!(harness.describe_group("chat").retained_bytes <= 1000);
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "chat").1, [1]);
}

#[test]
fn replaced_value_counts_exactly_while_a_former_member_is_owed_it() {
    for max_bytes in [Some(10 * 4033), None] {
        let mut harness = Harness::new(DAY);
        harness.disk.set_quota(Some(QUOTA_BYTES));
        let settings = GroupSettings { max_bytes, ..GroupSettings::default() };
        let options = CreateOptions { is_compact: true, settings, ..CreateOptions::default() }.into();
        harness.call_group("list", Operation::CreateWithOptions { members: vec![OFFLINE_PEER], options }).unwrap();
        let create_update = |key: &str| {
            create_text_send(&"x".repeat(4000), SendOptions { key: Some(key.into()), ..Default::default() })
        };
        harness.call_group("list", create_update("a")).unwrap();
        let is_saved = |&number: &u64| {
            let peer = Some(create_absent_peer(number));
            harness.call_group("list", Operation::Join { peer }).unwrap();
            let is_saved = harness.call_group("list", create_update("b")).is_ok();
            harness.call_group("list", Operation::Leave { peer }).unwrap();
            is_saved
        };
        let saved_count = (0..3000).take_while(is_saved).count() as u64;
        // Nobody who has left is owed this value, so its replacement needs no room.
        for _ in 0..3 {
            harness.call_group("list", create_update("a")).unwrap();
            assert!(max_bytes.is_none_or(|max_bytes| harness.host.statistics().retained_bytes == max_bytes));
        }
        assert!(max_bytes.map_or(saved_count * 4033 < QUOTA_BYTES * 4 / 5, |_| saved_count == 9), "{saved_count}");
        harness.send_text("room", "x");
    }
}

#[test]
fn messages_of_a_predecessor_change_nothing_about_max_bytes() {
    for (old_bytes, new_bytes, expected_count) in [(4000, 68, 500), (0, 468, 100)] {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
        (0..1000).for_each(|_| _ = harness.send_text("chat", &"x".repeat(old_bytes)));
        harness.call_group("chat", Operation::Delete).unwrap();
        let settings = GroupSettings { max_bytes: Some(50_000), ..GroupSettings::default() };
        harness.create_group("chat", &[create_absent_peer(0)], settings);
        let is_saved = |_: &u64| {
            // Each update trims.
            let update = listcast_group::GroupUpdate { history_ms: Some(harness.call_count), ..Default::default() };
            harness.call_group("chat", Operation::Update(update)).unwrap();
            harness.call_group("chat", create_text_send(&"x".repeat(new_bytes), SendOptions::default())).is_ok()
        };
        assert_eq!((0..1000).take_while(is_saved).count(), expected_count);
    }
}

#[test]
fn list_by_backlog_counts_the_history() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], GroupSettings { history_ms: 3_600_000, ..GroupSettings::default() });
    for name in ["chat", "chat", "room"] {
        harness.send_text(name, &"x".repeat(68));
    }
    let groups = harness.list_groups(GroupOrder::Backlog);
    let sizes = groups.iter().map(|group| (group.name.as_str(), group.retained_bytes, group.history_bytes));
    assert_eq!(sizes.collect::<Vec<_>>(), [("chat", 200, 200), ("room", 100, 0)]);
}

#[test]
fn archived_former_members_retain_only_what_they_are_owed() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    (0..20).for_each(|_| _ = harness.send_text("chat", "x"));
    for number in 0..300 {
        let peer = Some(create_absent_peer(number));
        harness.call_group("chat", Operation::Join { peer }).unwrap();
        harness.send_text("chat", "x");
        harness.call_group("chat", Operation::Leave { peer }).unwrap();
        harness.send_text("chat", "x");
    }
    harness.call_group("chat", Operation::Leave { peer: Some(OFFLINE_PEER) }).unwrap();
    for number in 300..600 {
        let peer = Some(create_absent_peer(number));
        harness.call_group("chat", Operation::Join { peer }).unwrap();
        harness.call_group("chat", Operation::Leave { peer }).unwrap();
    }
    harness.advance_time(SECOND);
    harness.restart_intact_host();
    assert!(harness.host.statistics().archived_recipients >= 512);
    assert_eq!(harness.host.statistics().retained_messages, 620);
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "chat").1, Vec::from_iter(1..=620));
    harness.call_as_peer(OFFLINE_PEER.0[0], "chat", create_ack(620)).unwrap();
    let result = harness.call_group("chat", Operation::ReadMessages { after: 21, limit: 10 });
    assert!(matches!(result, Ok(Response::Messages(page)) if page.first_available_sequence == 23));
    assert_eq!(harness.describe_group("chat").retained_message_count, 300);
}

#[test]
fn removals_that_are_owed_do_not_count_as_keys() {
    let mut harness = Harness::new(DAY);
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    harness.call_group("list", Operation::CreateWithOptions { members: vec![OFFLINE_PEER], options }).unwrap();
    let set_value = |harness: &mut Harness, number: usize, text| {
        let options = SendOptions { key: Some(number.to_string()), ..SendOptions::default() };
        // A checkpoint stages the parts of the group in timed steps.
        harness.advance_time(std::time::Duration::from_micros(1));
        harness.call_group("list", create_text_send(text, options)).map(drop)
    };
    (0..10).for_each(|number| set_value(&mut harness, number, "").unwrap());
    harness.restart_intact_host();
    (5..5 + MAX_GROUP_KEYS).for_each(|number| set_value(&mut harness, number, "x").unwrap());
    let results = [(0, "x"), (5, "y"), (1, ""), (1, "x"), (5, ""), (1, "x"), (5, "x")]
        .map(|(number, text)| set_value(&mut harness, number, text).is_ok());
    assert_eq!(results, [false, true, true, false, true, true, false]);
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "list").1[..6], [1, 2, 3, 4, 5, 12]);

    let retained_count = harness.describe_group("list").retained_message_count as usize;
    let removal_count = (1 << 30..).take_while(|&number| set_value(&mut harness, number, "").is_ok()).count();
    assert_eq!(retained_count + removal_count, MAX_COMPACT_MESSAGES);
    set_value(&mut harness, 6, "y").unwrap();
}

#[test]
fn storage_is_full_only_until_the_refused_backlog_is_gone() {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    fill_group(&mut harness, "room");
    assert_eq!(harness.host.get_storage_health(), StorageHealth::Full);
    harness.call_group("room", Operation::Purge).unwrap();
    harness.advance_time(30 * SECOND);
    for name in ["first", "second"] {
        harness.create_group(name, &[OFFLINE_PEER], GroupSettings::default());
        (0..830).for_each(|_| _ = harness.call_group(name, create_send()).unwrap());
    }
    harness.advance_time(30 * SECOND);
    assert!(harness.get_stored_bytes() > QUOTA_BYTES / 4 * 3);
    assert_eq!(harness.host.get_storage_health(), StorageHealth::Healthy);
}

#[test]
fn deletions_and_purges_on_a_full_disk_neither_archive_nor_restore_former_members() {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    let (names, members) = (["a", "b", "c", "d"], Vec::from_iter((0..1000).map(create_absent_peer)));
    for name in names {
        harness.create_group(name, &members, GroupSettings::default());
        harness.call_group(name, create_send()).unwrap();
    }
    let count_archived_after = |harness: &mut Harness, names: &[&str], operation: Operation| {
        names.iter().for_each(|name| _ = harness.call_group(name, operation.clone()).unwrap());
        harness.advance_time(30 * SECOND);
        harness.host.statistics().archived_recipients
    };
    assert_eq!(count_archived_after(&mut harness, &names[..1], Operation::Delete), 1000);
    while names[1..].iter().all(|name| harness.call_group(name, create_send()).is_ok()) {}
    assert_eq!(count_archived_after(&mut harness, &names[1..], Operation::Delete), 1000);
    assert_eq!(count_archived_after(&mut harness, &names[..1], Operation::Purge), 1000);
    count_archived_after(&mut harness, &names[1..], Operation::Purge);
    harness.advance_time(DAY / 2);
    assert_eq!(harness.host.statistics().archived_recipients, 4000);
}

#[test]
fn full_disk_refuses_further_admins_but_no_replacement() {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    harness.create_group("backlog", &[OFFLINE_PEER], GroupSettings::default());
    let add_admin = |number| Operation::SetAdmin { peer: create_absent_peer(number), is_admin: true };
    let replace_admins = |other_count: u64| Operation::ReplaceAdmins {
        admins: (10..10 + other_count).map(create_absent_peer).chain([CALLER_ID]).collect(),
        expected_admins: None,
    };
    harness.call_group("backlog", add_admin(1)).unwrap();
    fill_group(&mut harness, "backlog");
    harness.disk.set_quota(Some(QUOTA_BYTES / 2));
    let errors = [add_admin(2), replace_admins(2), add_admin(1), replace_admins(1)]
        .map(|operation| harness.call_group("backlog", operation).err());
    assert_eq!(errors, [Some(ErrorCode::StorageFull), Some(ErrorCode::StorageFull), None, None]);
}

#[test]
fn deleted_groups_make_room_for_a_refused_backlog() {
    for members in [Vec::new(), vec![CALLER_ID]] {
        let mut harness = Harness::new(DAY);
        harness.disk.set_quota(Some(QUOTA_BYTES));
        let names: Vec<_> = (0..200).map(|number| format!("group-{number}")).collect();
        let admins: Vec<_> = (1..1000).map(create_absent_peer).collect();
        for name in &names {
            let options = CreateOptions { admins: admins.clone(), ..CreateOptions::default() }.into();
            harness.call_group(name, Operation::CreateWithOptions { members: members.clone(), options }).unwrap();
            // The records count once a checkpoint has staged them, which takes time.
            harness.advance_time(SECOND / 100);
        }
        harness.create_group("backlog", &[OFFLINE_PEER], GroupSettings::default());
        while fill_group(&mut harness, "backlog") > 0 {
            harness.advance_time(30 * SECOND);
        }
        for operation in [Operation::Delete].into_iter().chain(members.iter().map(|_| create_ack(0))) {
            for name in &names {
                harness.call_group(name, operation.clone()).unwrap();
            }
            harness.advance_time(30 * SECOND);
        }
        let saved_count = fill_group(&mut harness, "backlog");
        assert!(saved_count > 550, "{saved_count} sends were saved with {} members", members.len());
    }
}

#[test]
fn former_members_of_one_name_leave_space_for_other_groups() {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES / 4));
    harness.disk.set_size_shift(6);
    for round in 0..100 {
        let members = (round * 500..(round + 1) * 500).map(create_absent_peer).collect();
        if let Err(code) = harness.call_group("chat", Operation::Create { members, is_open: false }) {
            assert_eq!(code, ErrorCode::StorageFull);
            harness.advance_time(5 * SECOND);
            continue;
        }
        harness.call_group("chat", Operation::Delete).unwrap();
        harness.advance_time(5 * SECOND);
    }
    assert!(harness.host.statistics().archived_recipients > 10_000);
    assert!(fill_group(&mut harness, "room") * 4000 > QUOTA_BYTES / 4 / 10);
}

#[test]
fn replaced_removal_in_the_history_makes_room_only_once() {
    for (last_length, expected_result) in [(80, Ok(1000)), (81, Err(ErrorCode::StorageFull))] {
        let mut harness = Harness::new(DAY);
        let settings = GroupSettings { max_bytes: Some(1000), history_ms: 60_000, ..GroupSettings::default() };
        let options = CreateOptions { is_compact: true, settings, ..CreateOptions::default() }.into();
        harness.call_group("list", Operation::CreateWithOptions { members: Vec::new(), options }).unwrap();
        let long_key = "k".repeat(255);
        let results = [(&*long_key, 1), (&long_key, 0), ("a", 600), (&long_key, last_length)].map(|(key, length)| {
            let options = SendOptions { key: Some(key.into()), ..Default::default() };
            let result = harness.call_group("list", create_text_send(&"x".repeat(length), options));
            result.map(|_| harness.host.statistics().retained_bytes)
        });
        assert_eq!(results, [Ok(288), Ok(287), Ok(920), expected_result]);
    }
}

#[test]
fn full_namespace_replaces_values_that_former_members_are_owed_until_it_is_an_eighth_over() {
    let mut harness = Harness::new(DAY);
    let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
    harness.call_group("team/list", Operation::CreateWithOptions { members: Vec::new(), options }).unwrap();
    harness.set_team_quota(32 * 100);
    let replace_value = |harness: &mut Harness, number: u64, key: u64, length: usize| {
        let (peer, key) = (Some(create_absent_peer(number)), Some(format!("{key:02}")));
        harness.call_group("team/list", Operation::Join { peer }).unwrap();
        let send = create_text_send(&"x".repeat(length), SendOptions { key, ..SendOptions::default() });
        let is_saved = harness.call_group("team/list", send).is_ok();
        harness.call_group("team/list", Operation::Leave { peer }).unwrap();
        is_saved
    };
    assert_eq!((0..50).take_while(|&number| replace_value(&mut harness, number, number, 66)).count(), 32);
    assert!(!replace_value(&mut harness, 50, 0, 67));
    assert_eq!((51..99).take_while(|&number| replace_value(&mut harness, number, 0, 66)).count(), 4);
}

#[test]
fn empty_group_between_two_others_keeps_no_admin_of_both_from_purging() {
    const OTHER: u8 = 2;
    for (has_message, expected_count) in [(false, 0), (true, 2)] {
        let mut harness = Harness::new(DAY);
        harness.admit_peer(OTHER);
        for (number, is_sender) in [(CALLER, true), (OTHER, has_message)] {
            let creation = Operation::Create { members: vec![OFFLINE_PEER], is_open: false };
            for operation in [creation].into_iter().chain(is_sender.then(create_send)).chain([Operation::Delete]) {
                harness.call_as_peer(number, "chat", operation).unwrap();
            }
        }
        harness.create_group("chat", &[], GroupSettings::default());
        harness.call_group("chat", Operation::Purge).unwrap();
        assert_eq!(harness.host.statistics().retained_messages, expected_count);
    }
}
