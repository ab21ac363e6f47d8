//! The shares of the disk, `max_bytes` and purging.

use crate::harness::{DAY, Harness, OFFLINE_PEER, create_send};
use crate::operations::{SECOND, create_ack};
use listcast_group::{ErrorCode, GroupSettings, Operation};

const QUOTA_BYTES: u64 = 8 << 20;

/// Returns the number of sends of 4,000 bytes that `name` takes before one is refused.
fn fill_group(harness: &mut Harness, name: &str) -> u64 {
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
    assert_eq!((status.expired_through, status.purged_through, sequences), (last_sequence, last_sequence, Vec::new()));
}

#[test]
fn history_gives_way_before_a_send_is_refused_at_max_bytes() {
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
fn histories_and_deleted_names_do_not_fill_the_disk() {
    let mut harness = Harness::new(DAY);
    harness.disk.set_quota(Some(QUOTA_BYTES));
    let settings = GroupSettings { history_ms: 3_600_000, ..GroupSettings::default() };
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
