//! Keys that are removed when their sender's membership ends.

use crate::harness::{CALLER, DAY, Harness};
use crate::operations::{CALLER_ID, CallResult, SECOND, create_text_send};
use crate::quotas::QUOTA_BYTES;
use listcast_directory::Change;
use listcast_group::{CreateOptions, ErrorCode, GroupSettings, Operation, Response, SendOptions};
use listcast_wire::PeerId;

const OWNER: u8 = 9;
const OWNER_ID: PeerId = PeerId([OWNER; 16]);

fn create_options(key: &str) -> SendOptions {
    SendOptions { key: Some(key.into()), ..SendOptions::default() }
}

impl Harness {
    fn with_presence_group() -> Self {
        let mut harness = Self::new(DAY);
        harness.admit_peer(OWNER);
        let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
        let operation = Operation::CreateWithOptions { members: vec![CALLER_ID, OWNER_ID], options };
        harness.call_group("presence", operation).unwrap();
        harness
    }

    fn send_leased(&mut self, number: u8, name: &str, key: &str) -> CallResult {
        let operation = Operation::SendLeased { payload: "online".into(), options: create_options(key).into() };
        self.call_as_peer(number, name, operation)
    }

    fn list_present_keys(&mut self) -> Vec<String> {
        let result = self.call_group("presence", Operation::ReadState { after: None, limit: 1000 });
        let Ok(Response::State(page)) = result else { panic!("{result:?}") };
        page.entries.into_iter().filter_map(|entry| entry.key).collect()
    }
}

#[test]
fn end_of_a_membership_removes_only_the_keys_that_it_still_leases() {
    for is_decommissioned in [false, true] {
        let mut harness = Harness::with_presence_group();
        for key in ["leased", "replaced", "taken"] {
            harness.send_leased(OWNER, "presence", key).unwrap();
        }
        harness.call_as_peer(OWNER, "presence", create_text_send("x", create_options("replaced"))).unwrap();
        harness.send_leased(CALLER, "presence", "taken").unwrap();
        harness.restart_intact_host();
        if is_decommissioned {
            harness.announce_change(Change::Decommission { peer_id: OWNER_ID });
            harness.advance_time(SECOND);
        } else {
            let result = harness.call_as_peer(OWNER, "presence", Operation::Leave { peer: None });
            assert_eq!(result, Ok(Response::Left { last_sequence: 5 }));
        }
        assert_eq!(harness.list_present_keys(), ["replaced", "taken"]);
        assert_eq!(harness.fetch_backlog(CALLER, "presence").1.last(), Some(&6));
    }
}

#[test]
fn removal_of_many_keys_outlasts_a_restart_and_a_rejoin() {
    let mut harness = Harness::with_presence_group();
    for number in 0..900 {
        harness.send_leased(OWNER, "presence", &number.to_string()).unwrap();
    }
    harness.call_group("presence", Operation::Leave { peer: Some(OWNER_ID) }).unwrap();
    harness.restart_intact_host();
    harness.call_group("presence", Operation::Join { peer: Some(OWNER_ID) }).unwrap();
    harness.send_leased(OWNER, "presence", "899").unwrap();
    harness.advance_time(SECOND);
    assert_eq!(harness.list_present_keys(), ["899"]);
}

#[test]
fn leased_send_needs_a_membership_of_a_compact_group() {
    let mut harness = Harness::with_presence_group();
    harness.create_group("plain", &[CALLER_ID], GroupSettings::default());
    assert_eq!(harness.send_leased(CALLER, "plain", "key"), Err(ErrorCode::InvalidRequest));
    harness.call_group("presence", Operation::Leave { peer: None }).unwrap();
    assert_eq!(harness.send_leased(CALLER, "presence", "key"), Err(ErrorCode::NotMember));
}

#[test]
fn idempotency_key_tells_a_leased_send_from_a_plain_one() {
    let mut harness = Harness::with_presence_group();
    for (idempotency_key, is_first_leased) in [("first", true), ("second", false)] {
        let options = SendOptions { idempotency_key: Some(idempotency_key.into()), ..create_options("key") };
        let mut send = |is_leased| {
            let (payload, options) = ("online".into(), options.clone().into());
            let operation = match is_leased {
                true => Operation::SendLeased { payload, options },
                false => Operation::SendWithOptions { payload, options },
            };
            harness.call_group("presence", operation)
        };
        let response = send(is_first_leased).unwrap();
        assert_eq!(send(!is_first_leased), Err(ErrorCode::IdempotencyConflict));
        assert_eq!(send(is_first_leased), Ok(response));
    }
}

#[test]
fn calls_after_a_leave_follow_the_removal_of_all_its_keys() {
    for is_read_first in [true, false] {
        let mut harness = Harness::with_presence_group();
        (0..2000).for_each(|number| _ = harness.send_leased(OWNER, "presence", &number.to_string()).unwrap());
        harness.call_as_peer(OWNER, "presence", Operation::Leave { peer: None }).unwrap();
        assert!(!is_read_first || harness.list_present_keys().is_empty());
        assert_eq!(harness.send_leased(CALLER, "presence", "next"), Ok(Response::Sent { sequence: 4001 }));
    }
}

fn create_long_key(number: u64) -> String {
    format!("{number:0250}")
}

/// Returns a harness with the `key_count` long keys of `OWNER`, or as many as fit into `quota_bytes`, and their count.
fn create_long_leases(quota_bytes: u64, key_count: u64) -> (Harness, u64) {
    let mut harness = Harness::with_presence_group();
    harness.disk.set_quota(Some(quota_bytes));
    let is_saved = |number: &u64| harness.send_leased(OWNER, "presence", &create_long_key(*number)).is_ok();
    let saved_count = (0..key_count).take_while(is_saved).count() as u64;
    (harness, saved_count)
}

#[test]
fn end_of_leases_at_the_storage_limit_removes_all_keys_within_the_quota() {
    for is_decommissioned in [false, true] {
        let (mut harness, mut key_count) = create_long_leases(QUOTA_BYTES, 0);
        // The growth of the records counts twice until a checkpoint, so the limit is reached in rounds.
        for _ in 0..10 {
            while harness.send_leased(OWNER, "presence", &create_long_key(key_count)).is_ok() {
                key_count += 1;
            }
            harness.advance_time(20 * SECOND);
        }
        if is_decommissioned {
            harness.announce_change(Change::Decommission { peer_id: OWNER_ID });
        } else {
            harness.call_as_peer(OWNER, "presence", Operation::Leave { peer: None }).unwrap();
        }
        harness.advance_time(20 * SECOND);
        assert_eq!(harness.describe_group("presence").last_sequence, 2 * key_count);
        assert!(harness.get_stored_bytes() <= QUOTA_BYTES, "{} bytes are stored", harness.get_stored_bytes());
    }
}

#[test]
fn leased_keys_wait_for_space_that_another_program_has_taken() {
    for (key_count, is_deleted) in [(1000, false), (2000, false), (2000, true)] {
        let (mut harness, _) = create_long_leases(u64::MAX, key_count);
        harness.disk.set_quota(Some(100_000));
        harness.advance_time(10 * SECOND);
        let old_bytes = harness.get_stored_bytes();
        harness.call_as_peer(OWNER, "presence", Operation::Leave { peer: None }).unwrap();
        harness.advance_time(10 * SECOND);
        let new_bytes = harness.get_stored_bytes();
        assert!(new_bytes < old_bytes + 64_000, "{old_bytes} bytes have grown to {new_bytes}");
        assert_eq!(harness.call_group("presence", Operation::Describe), Err(ErrorCode::StorageFull));
        if is_deleted {
            harness.call_group("presence", Operation::Delete).unwrap();
            continue;
        }
        harness.restart_intact_host();
        harness.disk.set_quota(None);
        harness.advance_time(SECOND);
        assert_eq!(harness.describe_group("presence").last_sequence, 2 * key_count);
        harness.restart_intact_host();
        assert!(harness.list_present_keys().is_empty());
    }
}

#[test]
fn full_disk_takes_a_bounded_size_of_removals_by_calls() {
    let (mut harness, key_count) = create_long_leases(u64::MAX, 1000);
    harness.disk.set_quota(Some(100_000));
    let mut remove_key = |number: u64| {
        let options =
            SendOptions { idempotency_key: Some(number.to_string()), ..create_options(&create_long_key(number)) };
        harness.call_group("presence", create_text_send("", options))
    };
    assert_eq!(remove_key(key_count), Err(ErrorCode::StorageFull));
    let removed_count = (0..key_count).take_while(|&number| remove_key(number).is_ok()).count();
    assert!((20..100).contains(&removed_count), "{removed_count} keys were removed");
}
