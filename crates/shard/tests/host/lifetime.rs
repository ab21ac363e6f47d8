//! Expiry, the archive, dormant members, deleted names and decommissioned peers.

use crate::harness::{CALLER, DAY, Harness, OFFLINE_PEER, create_report, get_group};
use crate::operations::{CALLER_ID, PERIOD, SECOND, create_absent_peer, create_ack};
use listcast_directory::{Change, ClusterSettings, ProtocolVersion, ShardReport};
use listcast_group::delivery::Report;
use listcast_group::protocol::ToShard;
use listcast_group::{GroupSettings, GroupUpdate, Operation, Position, Response};
use listcast_shard::ShardOutput;
use listcast_storage::{CrashOutcome, KeyRange, LogItem, MemoryStorage, Storage};
use std::time::Duration;

const OFFLINE: u8 = OFFLINE_PEER.0[0];

/// Returns the numbers of groups and recipients in memory, and of archived recipients.
fn get_counts(harness: &Harness) -> [u64; 3] {
    let statistics = harness.host.statistics();
    [statistics.groups - 1, statistics.recipients - 1, statistics.archived_recipients]
}

/// Returns a harness whose group `chat` has only `OFFLINE_PEER`, and one message.
fn create_chat(retention: Duration, settings: GroupSettings) -> Harness {
    let mut harness = Harness::new(retention);
    harness.create_group("chat", &[OFFLINE_PEER], settings);
    harness.send_text("chat", "x");
    harness
}

#[test]
fn message_expires_after_its_groups_retention_period_and_never_before() {
    let short_settings = GroupSettings { retention_ms: Some(8000), ..GroupSettings::default() };
    let update = GroupUpdate { retention_ms: Some(short_settings.retention_ms), ..GroupUpdate::default() };
    for source in ["create", "update", "cluster"] {
        let settings = if source == "create" { short_settings } else { GroupSettings::default() };
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[OFFLINE_PEER], settings);
        harness.advance_time(50 * SECOND);
        harness.send_text("chat", "x");
        match source {
            "update" => _ = harness.call_group("chat", Operation::Update(update)).unwrap(),
            "cluster" => harness.announce_change(Change::SetRetention { retention: 8 * SECOND }),
            _ => {}
        }
        let retained_counts = [8 * SECOND, 3 * SECOND].map(|duration| {
            harness.advance_time(duration);
            harness.host.statistics().retained_messages
        });
        assert_eq!(retained_counts, [1, 0]);
    }
}

#[test]
fn stalled_member_leaves_memory_and_still_gets_the_messages_of_the_last_period() {
    let mut harness = create_chat(PERIOD, GroupSettings::default());
    harness.advance_time(2 * PERIOD);
    assert_eq!(get_counts(&harness), [1, 0, 1]);
    harness.send_text("chat", "x");
    harness.advance_time(2 * PERIOD);
    harness.send_text("chat", "x");
    harness.advance_time(PERIOD);
    let info = harness.describe_group("chat");
    assert_eq!((info.member_count, info.absent_member_count, info.retained_message_count), (1, 1, 1));
    // The new primary has not seen the arrival.
    harness.admit_peer(OFFLINE);
    harness.restart_intact_host();
    harness.advance_time(SECOND);
    assert_eq!(harness.take_statuses(OFFLINE)[0][0].expired_through, 2);
    assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, [3]);
    harness.call_as_peer(OFFLINE, "chat", create_ack(3)).unwrap();
    assert_eq!((get_counts(&harness), harness.host.statistics().retained_messages), ([1, 1, 0], 0));
}

#[test]
fn dormant_member_retains_a_message_only_briefly_and_gets_one_gap_up_to_the_head() {
    let mut harness = create_chat(PERIOD, GroupSettings::default());
    let retained_counts = (0..50).map(|_| {
        harness.advance_time(PERIOD * 2 / 3);
        harness.send_text("chat", "x");
        harness.advance_time(PERIOD / 3);
        harness.describe_group("chat").retained_message_count
    });
    let retained_counts: Vec<_> = retained_counts.collect();
    assert!(!retained_counts[..6].contains(&0) && retained_counts[8..] == [0; 42], "{retained_counts:?}");
    let members = harness.call_group("chat", Operation::ListMembers { after: None, limit: 10 });
    assert!(matches!(members, Ok(Response::Members(page)) if page.members[0].peer_id == OFFLINE_PEER));
    harness.advance_time(PERIOD);
    assert_eq!(get_counts(&harness), [1, 0, 1]);
    harness.announce_arrival(OFFLINE);
    harness.advance_time(SECOND);
    let status = &harness.take_statuses(OFFLINE)[0][0];
    assert_eq!((status.expired_through, status.intervals[0].first_sequence), (51, 1));
}

#[test]
fn idle_member_is_not_dormant_when_it_falls_behind() {
    let mut harness = Harness::new(PERIOD);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    for _ in 0..10 {
        harness.send_text("room", "keeps the clock running");
        harness.advance_time(PERIOD);
    }
    harness.send_text("chat", "x");
    harness.advance_time(3 * PERIOD);
    harness.send_text("chat", "x");
    harness.announce_arrival(OFFLINE);
    assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, [2]);
}

#[test]
fn archived_member_can_be_removed_and_is_told_so() {
    for operation in [Operation::Leave { peer: Some(OFFLINE_PEER) }, Operation::Delete] {
        let mut harness = create_chat(PERIOD, GroupSettings::default());
        harness.advance_time(2 * PERIOD);
        let join = Operation::Join { peer: Some(OFFLINE_PEER) };
        assert_eq!(harness.call_group("chat", join), Ok(Response::Joined { first_sequence: 1 }));
        harness.advance_time(PERIOD);
        harness.call_group("chat", operation.clone()).unwrap();
        harness.advance_time(6 * PERIOD);
        assert_eq!(get_counts(&harness), [u64::from(operation != Operation::Delete), 0, 1]);
        harness.admit_peer(OFFLINE);
        let (status, _) = harness.fetch_backlog(OFFLINE, "chat");
        assert_eq!((status.expired_through, status.intervals[0].get_last_sequence()), (1, 1));
    }
}

#[test]
fn replaced_members_of_a_roster_leave_memory_before_their_messages_expire() {
    let mut harness = create_chat(DAY, GroupSettings::default());
    harness.call_group("chat", Operation::Leave { peer: Some(OFFLINE_PEER) }).unwrap();
    for number in 0..5100 {
        harness.call_group("chat", Operation::Join { peer: Some(create_absent_peer(number)) }).unwrap();
        if number >= 100 {
            harness.send_text("chat", "x");
            harness.call_group("chat", Operation::Leave { peer: Some(create_absent_peer(number - 100)) }).unwrap();
        }
        assert!(get_counts(&harness)[1] <= 101 + 256);
    }
    harness.announce_arrival(OFFLINE);
    assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, [1]);
    harness.advance_time(9 * DAY);
    assert_eq!(get_counts(&harness)[2], 100);
}

#[test]
fn deleted_groups_leave_memory_and_then_the_disk_and_no_sequence_is_reused() {
    let mut harness = Harness::new(PERIOD);
    for number in 0..200 {
        let name = &format!("match-{number}");
        harness.create_group(name, &[create_absent_peer(number)], GroupSettings::default());
        (0..=number % 5).for_each(|_| _ = harness.send_text(name, "x"));
        harness.call_group(name, Operation::Delete).unwrap();
    }
    harness.advance_time(2 * PERIOD);
    harness.restart_intact_host();
    harness.advance_time(6 * PERIOD);
    assert_eq!(get_counts(&harness), [0, 0, 200]);
    assert_eq!(["match-1", "new-1"].map(|name| harness.create_group(name, &[], GroupSettings::default())), [3, 1]);
    harness.advance_time(PERIOD);
    assert_eq!(get_counts(&harness), [2, 0, 0]);
    assert_eq!(["match-4", "new-2"].map(|name| harness.create_group(name, &[], GroupSettings::default())), [6, 6]);
    harness.call_group("room", create_ack(0)).unwrap();
    harness.advance_time(PERIOD);
    assert_eq!(harness.host.poll_timeout(), None);
}

#[test]
fn live_peer_that_never_acknowledges_its_leave_is_told_when_that_is_forgotten() {
    let mut harness = Harness::new(PERIOD);
    harness.create_group("chat", &[CALLER_ID], GroupSettings::default());
    harness.call_group("chat", Operation::Delete).unwrap();
    for (period_count, interval_count) in [(7, 1), (1, 0)] {
        harness.advance_time(period_count * PERIOD);
        let status = harness.take_statuses(CALLER).concat().into_iter().rfind(|status| status.group.as_str() == "chat");
        assert_eq!((status.unwrap().intervals.len() as u64, get_counts(&harness)[0]), (interval_count, interval_count));
    }
}

/// Restarts the host after `change` has edited its storage and the records of its log.
pub fn rewrite_disk(harness: &mut Harness, change: impl FnOnce(&mut MemoryStorage, &mut [Vec<u8>])) {
    let mut storage = MemoryStorage::open_automatic(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    let mut records = Vec::new();
    storage
        .replay_log(&mut |_, item| {
            if let LogItem::Record(record) = item {
                records.push(record.to_vec())
            }
        })
        .unwrap();
    change(&mut storage, &mut records);
    storage.start_checkpoint();
    records.iter().for_each(|record| _ = storage.append_record(record));
    harness.restart_host(storage.get_disk().capture_image(CrashOutcome::KEEP_ALL));
}

/// Returns a harness with the protocol `version` that has archived `OFFLINE_PEER` and `other_count` more members.
fn create_archived_chat(version: ProtocolVersion, other_count: u64, quota_bytes: Option<u64>) -> Harness {
    let mut harness =
        Harness::with_version(ClusterSettings { retention: PERIOD, ..ClusterSettings::default() }, version);
    let members = Vec::from_iter((0..other_count).map(create_absent_peer).chain([OFFLINE_PEER]));
    harness.create_group("chat", &members, GroupSettings::default());
    harness.send_text("chat", "x");
    harness.disk.set_quota(quota_bytes);
    harness.advance_time(4 * PERIOD);
    assert_eq!(get_counts(&harness), [1, 0, other_count + 1]);
    harness
}

fn discard_all_rows(harness: &mut Harness) {
    harness.restart_intact_host();
    rewrite_disk(harness, |storage, _| storage.discard_rows(KeyRange::all().into()));
}

/// Returns a harness that has lost the row of the archived member `OFFLINE_PEER`, which has no record before version 6.
pub fn create_chat_without_rows() -> Harness {
    let mut harness = create_archived_chat(5, 0, None);
    discard_all_rows(&mut harness);
    harness
}

#[test]
fn archived_members_outlast_the_loss_of_all_rows() {
    for (version, quota_bytes) in [(6, None), (5, None), (6, Some(1))] {
        let mut harness = create_archived_chat(version, 299, quota_bytes);
        if version == 5 {
            harness.announce_change(Change::ActivateVersion { version: 6 });
        }
        harness.disk.set_quota(None);
        harness.advance_time(10 * SECOND);
        // A full disk starts a checkpoint, so that no replay of the log puts the rows again.
        harness.disk.set_quota(Some(1));
        harness.advance_time(10 * SECOND);
        discard_all_rows(&mut harness);
        harness.disk.set_quota(None);
        harness.announce_arrival(OFFLINE);
        assert_eq!(harness.fetch_backlog(OFFLINE, "chat").0.expired_through, 1, "{version}, {quota_bytes:?}");
        harness.call_group("chat", Operation::ListMembers { after: None, limit: 1000 }).unwrap();
        assert_eq!(harness.describe_group("chat").member_count, 300, "{version}, {quota_bytes:?}");
    }
}

#[test]
fn lost_row_of_an_archived_member_does_not_block_its_group() {
    let mut harness = create_chat_without_rows();
    assert_eq!(get_counts(&harness), [1, 0, 1]);
    assert_eq!(harness.call_group("chat", Operation::Delete), Ok(Response::Deleted { last_sequence: 1 }));
    assert_eq!(get_counts(&harness), [0, 0, 0]);
}

#[test]
fn restored_former_member_does_not_lower_the_sequence_of_a_deleted_name() {
    let mut harness = create_chat(PERIOD, GroupSettings::default());
    harness.call_group("chat", Operation::Leave { peer: Some(OFFLINE_PEER) }).unwrap();
    harness.send_text("chat", "x");
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.advance_time(2 * PERIOD);
    harness.announce_arrival(OFFLINE);
    assert_eq!(get_counts(&harness), [1, 1, 0]);
    assert_eq!(harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default()), 3);
    assert_eq!(harness.fetch_backlog(OFFLINE, "chat").0.intervals.len(), 2);
}

#[test]
fn decommissioned_peer_leaves_all_its_groups_and_frees_their_backlogs() {
    let mut harness = create_chat(PERIOD, GroupSettings::default());
    harness.advance_time(2 * PERIOD);
    for name in ["live", "deleted"] {
        harness.create_group(name, &[OFFLINE_PEER], GroupSettings::default());
        harness.call_group(name, Operation::SetAdmin { peer: OFFLINE_PEER, is_admin: true }).unwrap();
        harness.send_text(name, "x");
    }
    harness.call_as_peer(CALLER, "deleted", Operation::Delete).unwrap();
    assert_eq!(get_counts(&harness), [3, 2, 1]);
    harness.announce_change(Change::Decommission { peer_id: OFFLINE_PEER });
    harness.advance_time(SECOND);
    assert!(harness.outputs.iter().any(|output| matches!(output,
        ShardOutput::ToController(ShardReport::Decommissioned { version, .. }) if *version == harness.directory.version())));
    assert_eq!((get_counts(&harness), harness.host.statistics().retained_messages), ([2, 0, 0], 0));
    for info in ["chat", "live"].map(|name| harness.describe_group(name)) {
        assert_eq!((info.member_count, info.admins), (0, vec![CALLER_ID]));
    }
}

/// Returns the size of the segments after a checkpoint and the compactions that follow it.
pub fn measure_stored_bytes(harness: &mut Harness) -> u64 {
    harness.disk.set_quota(Some(1));
    harness.describe_group("room");
    harness.advance_time(10 * SECOND);
    harness.disk.set_quota(None);
    harness.get_stored_bytes()
}

#[test]
fn dormant_member_takes_at_most_32_bytes_of_disk_until_it_is_decommissioned() {
    const MEMBER_COUNT: u64 = 10_000;
    let mut harness = create_chat(PERIOD, GroupSettings::default());
    for number in 0..MEMBER_COUNT {
        harness.call_group("chat", Operation::Join { peer: Some(create_absent_peer(number)) }).unwrap();
        harness.send_text("chat", "x");
        harness.advance_time(PERIOD / 200);
    }
    harness.advance_time(10 * PERIOD);
    let stored_bytes = measure_stored_bytes(&mut harness);
    assert!((16 * MEMBER_COUNT..=32 * MEMBER_COUNT).contains(&stored_bytes), "{stored_bytes}");
    harness.restart_intact_host();
    for number in (0..MEMBER_COUNT).filter(|number| number % 10 > 0) {
        harness.announce_change(Change::Decommission { peer_id: create_absent_peer(number) });
    }
    harness.advance_time(2 * PERIOD);
    assert_eq!(get_counts(&harness), [1, 0, 1 + MEMBER_COUNT / 10]);
    assert!(measure_stored_bytes(&mut harness) < stored_bytes / 4);
    for number in (0..MEMBER_COUNT).step_by(10) {
        let result = harness.call_group("chat", Operation::Join { peer: Some(create_absent_peer(number)) });
        assert_eq!(result, Ok(Response::Joined { first_sequence: number + 2 }));
    }
}

#[test]
fn longer_retention_period_ends_the_dormancy_that_a_shorter_one_has_caused() {
    let mut harness = create_chat(PERIOD, GroupSettings::default());
    harness.advance_time(9 * PERIOD);
    harness.send_text("chat", "is not retained");
    harness.announce_change(Change::SetRetention { retention: DAY });
    harness.send_text("chat", "is retained");
    harness.advance_time(DAY / 2);
    harness.announce_arrival(OFFLINE);
    let (status, sequences) = harness.fetch_backlog(OFFLINE, "chat");
    assert_eq!((status.expired_through, sequences), (2, vec![3]));
}

#[test]
fn repeated_ack_is_no_progress() {
    let mut harness = Harness::new(PERIOD);
    (0..2).for_each(|_| _ = harness.send_text("room", "x"));
    for _ in 0..2 * PERIOD.as_secs() {
        harness.call_group("room", create_ack(1)).unwrap();
        let report = Report { idle_millis: None, ..create_report(get_group(), Position::default()) };
        harness.send_message(ToShard::Reports(vec![report]));
        harness.advance_time(SECOND);
    }
    assert_eq!(harness.host.statistics().retained_messages, 0);
}

#[test]
fn status_of_a_restored_former_member_covers_the_sequences_of_a_lost_history() {
    const INDEX_FLOOR: u64 = 1 << 40;
    let mut harness = create_chat(PERIOD, GroupSettings::default());
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.advance_time(2 * PERIOD);
    assert_eq!(get_counts(&harness), [0, 0, 1]);
    harness.assignment.active.as_mut().unwrap().index_floor = INDEX_FLOOR;
    harness.restart_intact_host();
    // The controllers keep the floor through an activation.
    harness.assignment.active.as_mut().unwrap().index_floor = INDEX_FLOOR;
    harness.send_assignment();
    harness.announce_arrival(OFFLINE);
    let (status, _) = harness.fetch_backlog(OFFLINE, "chat");
    assert_eq!((status.intervals.len(), status.last_sequence), (1, INDEX_FLOOR));
    assert!(harness.create_group("chat", &[], GroupSettings::default()) > INDEX_FLOOR);
}
