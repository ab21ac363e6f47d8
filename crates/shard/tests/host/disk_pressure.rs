//! A lack of disk space refuses sends, the largest names first, and drops no history.

use crate::harness::{DAY, Harness, OFFLINE_PEER, create_send};
use crate::operations::{SECOND, create_absent_peer, create_ack, create_text_send};
use crate::quotas::{QUOTA_BYTES, fill_group};
use listcast_group::{CreateOptions, ErrorCode, GroupSettings, GroupUpdate, Operation, SendOptions};
use listcast_storage::{CrashOutcome, MemoryStorage};

const HISTORY_MESSAGE_COUNT: u64 = 1040;

fn create_settings() -> GroupSettings {
    GroupSettings { history_ms: 36_000_000, ..GroupSettings::default() }
}

/// Returns a harness whose group `chat` has a history of half the quota.
fn create_history() -> Harness {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    harness.create_group("chat", &[], create_settings());
    (0..HISTORY_MESSAGE_COUNT).for_each(|_| _ = harness.call_group("chat", create_send()).unwrap());
    harness.advance_time(30 * SECOND);
    harness
}

/// Calls `add_data` with ascending numbers until it is refused for space, and returns the number of accepted calls.
fn fill_disk<T>(harness: &mut Harness, add_data: impl Fn(&mut Harness, u64) -> Result<T, ErrorCode>) -> u64 {
    let is_refused = |&number: &u64| {
        harness.advance_time(SECOND / 20);
        add_data(harness, number).inspect_err(|code| assert_eq!(*code, ErrorCode::StorageFull)).is_err()
    };
    (0..500_000).find(is_refused).expect("the disk is never full")
}

#[track_caller]
fn assert_retained_count(harness: &mut Harness, expected_count: u64) {
    harness.advance_time(300 * SECOND);
    assert_eq!(harness.describe_group("chat").retained_message_count, expected_count);
}

#[test]
fn largest_history_is_refused_and_kept_while_small_groups_continue() {
    let mut harness = create_history();
    let saved_count = HISTORY_MESSAGE_COUNT + fill_group(&mut harness, "chat");
    assert!((QUOTA_BYTES * 3 / 4..QUOTA_BYTES * 4 / 5).contains(&(saved_count * 4000)), "{saved_count}");
    for _ in 0..1000 {
        let sequence = harness.send_text("room", &"x".repeat(4000));
        harness.call_group("room", create_ack(sequence)).unwrap();
    }
    assert_retained_count(&mut harness, saved_count);
}

#[test]
fn purge_or_shorter_history_or_max_bytes_ends_the_refusals() {
    let updates = [
        GroupUpdate { history_ms: Some(1000), ..GroupUpdate::default() },
        GroupUpdate { max_bytes: Some(Some(QUOTA_BYTES / 8)), ..GroupUpdate::default() },
    ];
    for operation in updates.map(Operation::Update).into_iter().chain([Operation::Purge]) {
        let mut harness = create_history();
        fill_group(&mut harness, "chat");
        harness.call_group("chat", operation.clone()).unwrap();
        harness.advance_time(30 * SECOND);
        assert!(harness.call_group("chat", create_send()).is_ok(), "{operation:?}");
        harness.advance_time(30 * SECOND);
        assert!(fill_group(&mut harness, "room") * 4000 > QUOTA_BYTES / 2, "{operation:?}");
    }
}

#[test]
fn lower_max_bytes_frees_a_disk_that_is_completely_full() {
    let mut harness = create_history();
    harness.disk.set_quota(Some(QUOTA_BYTES * 3 / 8));
    assert_eq!(fill_group(&mut harness, "room"), 0);
    let update = GroupUpdate { max_bytes: Some(Some(QUOTA_BYTES / 8)), ..GroupUpdate::default() };
    harness.call_group("chat", Operation::Update(update)).unwrap();
    harness.advance_time(30 * SECOND);
    assert!(fill_group(&mut harness, "room") > 0);
    assert!(harness.describe_group("chat").retained_bytes > QUOTA_BYTES / 16);
}

#[test]
fn data_of_other_names_drops_no_history() {
    let fillers: [fn(&mut Harness, u64) -> Result<_, ErrorCode>; 4] = [
        |harness, _| harness.call_group("room", create_send()),
        |harness, number| {
            let name = &format!("{number:x<255}");
            harness.call_group(name, Operation::Create { members: vec![OFFLINE_PEER], is_open: false })?;
            harness.call_group(name, create_text_send("x", SendOptions::default()))
        },
        |harness, number| {
            let (name, members) = (&format!("{number:x<255}"), (0..500).map(create_absent_peer).collect());
            harness.call_group(name, Operation::Create { members, is_open: false })?;
            harness.call_group(name, Operation::Delete)
        },
        |harness, number| {
            let options = SendOptions { key: Some(format!("{number:x<200}")), ..SendOptions::default() };
            harness.call_group("list", create_text_send("x", options))
        },
    ];
    for add_data in fillers {
        let mut harness = create_history();
        let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
        harness.call_group("list", Operation::CreateWithOptions { members: Vec::new(), options }).unwrap();
        assert!(fill_disk(&mut harness, add_data) > 10);
        assert_retained_count(&mut harness, HISTORY_MESSAGE_COUNT);
    }
}

#[test]
fn many_small_histories_fill_the_disk_and_stay_whole() {
    for name_bytes in [8, 255] {
        let mut harness = Harness::new(DAY);
        harness.disk.set_quota(Some(QUOTA_BYTES / 2));
        let names = Vec::from_iter((0..1000).map(|number| format!("{number:x<name_bytes$}")));
        names.iter().for_each(|name| _ = harness.create_group(name, &[], create_settings()));
        let saved_count = fill_disk(&mut harness, |harness, number| {
            let send = create_text_send(&"x".repeat(100), SendOptions::default());
            harness.call_group(&names[number as usize % names.len()], send)
        });
        harness.advance_time(300 * SECOND);
        assert_eq!(harness.host.statistics().retained_messages, saved_count);
        assert!(harness.get_stored_bytes() > QUOTA_BYTES / 2 * 3 / 4, "{name_bytes}");
    }
}

#[test]
fn smaller_capacity_drops_no_history_also_after_a_restart() {
    for eighths in 1..8 {
        let (mut harness, quota_bytes) = (create_history(), QUOTA_BYTES * eighths / 8);
        harness.disk.set_unavailable_bytes(QUOTA_BYTES - quota_bytes);
        let mut saved_count = HISTORY_MESSAGE_COUNT + fill_group(&mut harness, "chat");
        assert_eq!(fill_group(&mut harness, "room") > 0, eighths > 4, "{eighths} eighths");
        assert_retained_count(&mut harness, saved_count);

        let storage = MemoryStorage::open(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
        storage.get_disk().set_quota(Some(quota_bytes));
        harness.restart_on_storage(storage);
        saved_count += fill_group(&mut harness, "chat");
        assert_retained_count(&mut harness, saved_count);
    }
}

#[test]
fn send_that_the_disk_refuses_evicts_nothing_at_max_bytes() {
    let mut harness = create_history();
    let update = GroupUpdate { max_bytes: Some(Some(HISTORY_MESSAGE_COUNT * 4032)), ..GroupUpdate::default() };
    harness.call_group("chat", Operation::Update(update)).unwrap();
    harness.disk.set_quota(Some(QUOTA_BYTES * 9 / 16));
    assert_eq!(harness.call_group("chat", create_send()), Err(ErrorCode::StorageFull));
    assert_retained_count(&mut harness, HISTORY_MESSAGE_COUNT);
}
