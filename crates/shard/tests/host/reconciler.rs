//! Notifications, reports and the expiry of a live member's messages.

use crate::harness::{CALLER, DAY, Harness, LARGE_GROUP_PEERS, create_report, create_send, get_group};
use listcast_directory::testing::create_admission;
use listcast_directory::{Change, DirectoryUpdate, PeerState};
use listcast_group::delivery::{FanOut, Report};
use listcast_group::protocol::{ToMember, ToShard};
use listcast_group::{GroupUpdate, Operation, Position, get_head_position};
use listcast_shard::ShardOutput;
use listcast_storage::CrashOutcome;
use listcast_wire::{PeerId, PeerIndex};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const MEMBER: u8 = 2;
const SECOND: Duration = Duration::from_secs(1);

fn create_groups(harness: &mut Harness, group_count: usize) {
    for number in 0..group_count {
        let operation = Operation::Create { members: vec![PeerId([MEMBER; 16])], is_open: true };
        harness.submit_call(&format!("room-{number}"), operation);
    }
}

/// Reports the statuses for peer `number` as received and, if `is_acknowledged`, as processed. Returns their count.
fn report_statuses(harness: &mut Harness, number: u8, is_acknowledged: bool, is_stalled: bool) -> usize {
    let statuses = harness.take_statuses(number).concat();
    let reports = statuses.iter().map(|status| {
        let head = get_head_position(&status.intervals, status.last_sequence);
        let acknowledged = if is_acknowledged { head } else { status.acknowledged };
        Report {
            group: status.group.clone(),
            acknowledged,
            received: Some(head),
            idle_millis: (!is_stalled).then_some(0),
            is_ignored: false,
            wait_millis: None,
            declines_multicasts: false,
            status_index: 0,
            awaited_sequence: 0,
        }
    });
    harness.send_as_peer(number, ToShard::Reports(reports.collect()));
    statuses.len()
}

fn save_message(harness: &mut Harness) -> Option<FanOut> {
    harness.run_call(create_send(), None).unwrap();
    harness.outputs.iter().find_map(|output| match output {
        ShardOutput::ToMember { message: ToMember::Reply { fan_out, .. }, .. } => fan_out.clone(),
        _ => None,
    })
}

#[test]
fn statuses_of_a_burst_share_frames_and_are_repeated_with_backoff_until_they_are_received() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(MEMBER);
    create_groups(&mut harness, 1000);
    harness.advance_time(SECOND / 10);
    let frames = harness.take_statuses(MEMBER);
    assert!(frames.len() < 150 && frames.concat().len() == 1000, "{} frames", frames.len());
    harness.advance_time(SECOND * 60);
    assert_eq!(report_statuses(&mut harness, MEMBER, false, false), 7 * 1000);
    harness.advance_time(SECOND * 600);
    assert_eq!(harness.take_statuses(MEMBER).len(), 0);
}

#[test]
fn new_primary_notifies_only_of_the_events_that_are_not_acknowledged() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(MEMBER);
    create_groups(&mut harness, 10_000);
    harness.advance_time(SECOND / 2);
    assert_eq!(report_statuses(&mut harness, MEMBER, true, false), 10_000);
    harness.advance_time(SECOND * 5);
    harness.submit_call("room-7", Operation::Delete);
    harness.outputs.clear();
    harness.restart_host(harness.disk.capture_image(CrashOutcome::KEEP_ALL));
    harness.advance_time(SECOND * 3 / 4);
    let statuses = harness.take_statuses(MEMBER).concat();
    assert_eq!(statuses.iter().map(|status| status.group.as_str()).collect::<Vec<_>>(), ["room-7"]);
}

#[test]
fn arrival_is_told_at_once_of_the_groups_in_which_it_is_behind() {
    let mut harness = Harness::new(DAY);
    create_groups(&mut harness, 100);
    for (is_acknowledged, expected_count) in [(false, 100), (true, 100), (true, 0)] {
        harness.advance_time(SECOND * 60);
        harness.admit_peer(MEMBER);
        let update = DirectoryUpdate { arrived: vec![PeerIndex(MEMBER.into())], ..DirectoryUpdate::default() };
        harness.call_host(|host, context| host.handle_directory_update(context, &update));
        assert_eq!(report_statuses(&mut harness, MEMBER, is_acknowledged, false), expected_count);
    }
}

#[test]
fn member_that_never_reports_does_not_delay_the_notification_of_a_new_message() {
    let mut harness = Harness::new(DAY);
    for sequence in 1..6 {
        harness.advance_time(Duration::from_secs(300 + sequence));
        save_message(&mut harness);
        harness.advance_time(SECOND);
        assert!(harness.take_statuses(CALLER).concat().iter().any(|status| status.last_sequence == sequence));
    }
}

#[test]
fn member_whose_ack_report_may_be_lost_is_asked_again() {
    let mut harness = Harness::new(DAY);
    save_message(&mut harness);
    harness.advance_time(SECOND);
    report_statuses(&mut harness, CALLER, false, false);
    harness.advance_time(SECOND * 3);
    assert_eq!(report_statuses(&mut harness, CALLER, true, false), 1);
    harness.advance_time(SECOND);
    assert_eq!(harness.host.statistics().retained_messages, 0);
}

#[test]
fn reports_of_all_members_share_one_entry() {
    let mut harness = Harness::create_large_group();
    let entry_count = harness.host.statistics().entry_count;
    for number in LARGE_GROUP_PEERS.chain([CALLER]) {
        harness.send_as_peer(number, ToShard::Reports(vec![create_report(get_group(), Position::from_sequence(20))]));
    }
    harness.advance_time(SECOND * 10);
    let statistics = harness.host.statistics();
    // The other entry is the tick that gives it its time.
    assert_eq!((statistics.entry_count - entry_count, statistics.notification_count), (2, 0));
}

#[test]
fn peer_that_has_rejoined_is_listed_only_once_it_knows_of_its_leave() {
    let (mut harness, index) = (Harness::new(DAY), PeerIndex(CALLER.into()));
    harness.run_call(Operation::Leave { peer: None }, None).unwrap();
    harness.run_call(Operation::Join { peer: None }, None).unwrap();
    assert_eq!(save_message(&mut harness), None);
    assert_eq!(report_statuses(&mut harness, CALLER, false, false), 1);
    assert!(save_message(&mut harness).unwrap().behind_mask.contains(index));
    harness.advance_time(SECOND);
    report_statuses(&mut harness, CALLER, true, false);
    harness.advance_time(SECOND);
    assert!(!save_message(&mut harness).unwrap().behind_mask.contains(index));
}

#[test]
fn messages_of_a_live_member_expire_only_once_it_reports_a_stall() {
    let retention = SECOND * 60;
    let mut harness = Harness::new(retention);
    save_message(&mut harness);
    for (is_stalled, retained_count) in [(None, 1), (Some(false), 1), (Some(true), 0)] {
        for _ in 0..3 * retention.as_secs() {
            harness.advance_time(SECOND);
            is_stalled.inspect(|&is_stalled| _ = report_statuses(&mut harness, CALLER, false, is_stalled));
        }
        assert_eq!(harness.host.statistics().retained_messages, retained_count, "{is_stalled:?}");
    }
}

#[test]
fn overloaded_primary_defers_most_reminders_but_not_forever() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(MEMBER);
    create_groups(&mut harness, 2000);
    harness.advance_time(SECOND / 10);
    harness.take_statuses(MEMBER);
    let mut reminded_groups = std::collections::BTreeSet::new();
    for expected_counts in [50..=500, 2000..=2000] {
        for _ in 0..35 {
            harness.call_host(|host, context| host.record_overload(context.now));
            harness.advance_time(SECOND / 10);
        }
        reminded_groups.extend(harness.take_statuses(MEMBER).concat().into_iter().map(|status| status.group));
        assert!(expected_counts.contains(&reminded_groups.len()), "{}", reminded_groups.len());
    }
}

#[test]
fn each_status_waits_for_a_new_entry_which_a_deposed_primary_cannot_commit() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(MEMBER);
    create_groups(&mut harness, 1);
    harness.advance_time(SECOND * 10);
    let log_indexes: Vec<u64> = harness.take_statuses(MEMBER).concat().iter().map(|status| status.log_index).collect();
    assert!(log_indexes.len() > 3 && log_indexes.is_sorted_by(|earlier, later| earlier < later), "{log_indexes:?}");
}

#[test]
fn reported_wait_counts_as_progress_after_the_node_has_gone_down() {
    let retention = SECOND * 64;
    for (wait_millis, retained_count) in [(30_000, 1), (1000, 0)] {
        let mut harness = Harness::new(retention);
        save_message(&mut harness);
        harness.advance_time(retention);
        let report = create_report(get_group(), Position::default());
        harness.send_message(ToShard::Reports(vec![Report {
            idle_millis: None,
            wait_millis: Some(wait_millis),
            ..report
        }]));
        harness.advance_time(SECOND);
        harness.announce_change(Change::SetState { index: PeerIndex(CALLER.into()), state: PeerState::Down });
        harness.advance_time(retention * 3 / 4);
        assert_eq!(harness.host.statistics().retained_messages, retained_count, "wait_millis: {wait_millis}");
    }
}

#[test]
fn old_confirmation_of_a_stall_expires_no_later_message() {
    let retention = SECOND * 64;
    let mut harness = Harness::new(retention);
    save_message(&mut harness);
    for _ in 0..2 * retention.as_secs() {
        harness.advance_time(SECOND);
        report_statuses(&mut harness, CALLER, false, true);
    }
    save_message(&mut harness);
    // The application has subscribed since, but nothing reaches the primary.
    harness.advance_time(retention * 3);
    assert_eq!(harness.host.statistics().retained_messages, 1);
}

#[test]
fn returning_member_is_notified_after_a_peer_with_the_same_hash_prefix_has_arrived() {
    let mut peers_by_prefix = std::collections::HashMap::new();
    let mut peers = (0u128..).map(|number| PeerId((number << 8).to_be_bytes()));
    let find_twin = |peer: PeerId| Some((peers_by_prefix.insert(xxh3_64(&peer.0) >> 36, peer)?, peer));
    let (twin, member) = peers.find_map(find_twin).unwrap();
    let mut harness = Harness::new(DAY);
    harness.run_call(Operation::Join { peer: Some(member) }, None).unwrap();
    save_message(&mut harness);
    harness.advance_time(SECOND * 60);
    for (number, peer) in [(MEMBER, twin), (MEMBER + 1, member)] {
        let mut admission = create_admission(number, "main", number);
        if let Change::Admit { peer_id, .. } = &mut admission {
            *peer_id = peer;
        }
        harness.announce_change(admission);
        harness.advance_time(SECOND);
    }
    assert_eq!(harness.take_statuses(MEMBER + 1).concat().first().map(|status| status.last_sequence), Some(1));
}

#[test]
fn delay_of_acks_in_a_client_library_is_no_stall() {
    for (idle_millis, retained_count) in [(700, 1), (800, 0)] {
        let mut harness = Harness::new(SECOND / 5);
        save_message(&mut harness);
        for _ in 0..50 {
            harness.advance_time(SECOND / 10);
            let report = create_report(get_group(), Position::default());
            harness.send_message(ToShard::Reports(vec![Report { idle_millis: Some(idle_millis), ..report }]));
        }
        assert_eq!(harness.host.statistics().retained_messages, retained_count, "idle_millis: {idle_millis}");
    }
}

/// Returns the second at which the message of a member expires whose node restarts every `lifetime_seconds`, if any.
fn find_expiry_second(lifetime_seconds: u64, is_ignored: bool, does_host_restart: bool) -> Option<u64> {
    let mut harness = Harness::new(SECOND * 64);
    save_message(&mut harness);
    (1..640).find(|second| {
        harness.advance_time(SECOND);
        if second % lifetime_seconds == 0 {
            harness.announce_arrival(CALLER);
            if does_host_restart {
                harness.restart_intact_host();
            }
        }
        for status in harness.take_statuses(CALLER).concat() {
            let (received, idle_millis) = (Some(Position::from_sequence(1)), Some(second % lifetime_seconds * 1000));
            let report =
                Report { received, idle_millis, is_ignored, ..create_report(get_group(), status.acknowledged) };
            harness.send_message(ToShard::Reports(vec![report]));
        }
        harness.host.statistics().retained_messages == 0
    })
}

#[test]
fn time_without_an_ack_adds_up_across_restarts_unless_the_group_waits_for_its_turn() {
    for (lifetime_seconds, does_host_restart) in [(50, false), (50, true), (20, false), (20, true)] {
        let second = find_expiry_second(lifetime_seconds, true, does_host_restart);
        assert!((Some(64)..Some(4 * 64)).contains(&second), "{lifetime_seconds}, {does_host_restart}: {second:?}");
        assert_eq!(find_expiry_second(lifetime_seconds, false, does_host_restart), None);
    }
}

#[test]
fn wait_for_a_turn_counts_as_progress_after_the_node_has_gone_down() {
    for (is_acknowledging, busy_seconds, retained_count) in [(true, 70, 1), (true, 230, 1), (false, 70, 0)] {
        let mut harness = Harness::new(DAY);
        let update = GroupUpdate { retention_ms: Some(Some(64_000)), ..GroupUpdate::default() };
        harness.run_call(Operation::Update(update), None).unwrap();
        save_message(&mut harness);
        for second in 1..=busy_seconds {
            harness.advance_time(SECOND);
            for status in harness.take_statuses(CALLER).concat() {
                let idle_millis = Some(if is_acknowledging { 40 } else { second * 1000 });
                let received = Some(Position::from_sequence(1));
                let report = Report { received, idle_millis, ..create_report(get_group(), status.acknowledged) };
                harness.send_message(ToShard::Reports(vec![report]));
            }
        }
        harness.announce_change(Change::SetState { index: PeerIndex(CALLER.into()), state: PeerState::Down });
        harness.advance_time(SECOND * 63);
        assert_eq!(harness.host.statistics().retained_messages, retained_count, "{is_acknowledging}, {busy_seconds}");
        harness.advance_time(SECOND * 23);
        assert_eq!(harness.host.statistics().retained_messages, 0);
    }
}
