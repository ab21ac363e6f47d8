//! When a member is dormant, when an ended membership is dropped, and the notice that stands for it.

use crate::harness::{CALLER, DAY, Harness, OFFLINE_PEER, create_report};
use crate::operations::{PERIOD, SECOND, create_absent_peer};
use listcast_directory::{Change, PeerState};
use listcast_group::delivery::Report;
use listcast_group::protocol::{NoticeId, ToMember, ToShard};
use listcast_group::{GroupSettings, GroupUpdate, Operation, Position};
use listcast_shard::ShardOutput;
use listcast_wire::PeerIndex;
use std::time::Duration;

const OFFLINE: u8 = OFFLINE_PEER.0[0];

/// Returns a harness whose group `chat` owes one message to `OFFLINE_PEER` and to `other_count` further absent peers.
fn create_chat(other_count: u64, retention: Option<Duration>) -> Harness {
    let mut harness = Harness::new(PERIOD);
    let members: Vec<_> = (0..other_count).map(create_absent_peer).chain([OFFLINE_PEER]).collect();
    let retention_ms = retention.map(|period| period.as_millis() as u64);
    harness.create_group("chat", &members, GroupSettings { retention_ms, ..GroupSettings::default() });
    harness.send_text("chat", "x");
    harness
}

fn remove_members(harness: &mut Harness, other_count: u64) {
    for peer in [OFFLINE_PEER].into_iter().chain((0..other_count).map(create_absent_peer)) {
        harness.call_group("chat", Operation::Leave { peer: Some(peer) }).unwrap();
    }
}

fn set_retention(harness: &mut Harness, retention: Duration) {
    let update = GroupUpdate { retention_ms: Some(Some(retention.as_millis() as u64)), ..GroupUpdate::default() };
    harness.call_group("chat", Operation::Update(update)).unwrap();
}

fn mark_down(harness: &mut Harness) {
    harness.announce_change(Change::SetState { index: PeerIndex(OFFLINE.into()), state: PeerState::Down });
}

/// Lets `duration` pass, and returns the notices that were sent since the outputs were last taken.
fn take_notices(harness: &mut Harness, duration: Duration) -> Vec<NoticeId> {
    harness.advance_time(duration);
    let get_id = |output| match output {
        ShardOutput::ToMember { message: ToMember::AbsenceNotice { id, .. }, .. } => Some(id),
        _ => None,
    };
    harness.outputs.drain(..).filter_map(get_id).collect()
}

#[test]
fn dormancy_counts_from_when_the_node_went_down() {
    for (down_period_count, expected_sequences) in [(0, vec![2]), (6, vec![2]), (8, vec![])] {
        let mut harness = create_chat(0, None);
        harness.announce_arrival(OFFLINE);
        for _ in 0..10 * PERIOD.as_secs() {
            harness.advance_time(SECOND);
            let report = Report { idle_millis: None, ..create_report("chat".parse().unwrap(), Position::default()) };
            harness.send_as_peer(OFFLINE, ToShard::Reports(vec![report]));
        }
        mark_down(&mut harness);
        // A list restores the archived members, which must not restart their absence.
        for _ in 0..down_period_count {
            harness.advance_time(PERIOD);
            harness.call_group("chat", Operation::ListMembers { after: None, limit: 10 }).unwrap();
        }
        harness.advance_time(PERIOD / 3);
        harness.send_text("chat", "x");
        harness.advance_time(PERIOD / 2);
        harness.announce_arrival(OFFLINE);
        assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, expected_sequences, "{down_period_count} periods");
    }
}

#[test]
fn dormant_member_gets_a_message_that_was_saved_before_the_primary_knew_of_its_return() {
    let mut harness = create_chat(0, None);
    harness.advance_time(10 * PERIOD);
    harness.send_text("chat", "is dropped");
    harness.advance_time(PERIOD / 2);
    harness.send_text("chat", "is retained");
    harness.advance_time(PERIOD / 10);
    harness.announce_arrival(OFFLINE);
    let (status, sequences) = harness.fetch_backlog(OFFLINE, "chat");
    assert_eq!((status.expired_through, sequences), (2, vec![3]));
}

#[test]
fn nothing_expires_for_a_returned_member_while_its_row_is_being_read() {
    for absent_period_count in [2, 10] {
        let mut harness = create_chat(0, None);
        harness.advance_time(absent_period_count * PERIOD);
        harness.disk.set_reads_deferred(true);
        harness.announce_arrival(OFFLINE);
        harness.send_text("chat", "x");
        harness.advance_time(3 * PERIOD);
        assert_eq!(harness.host.statistics().archived_recipients, 1);
        harness.disk.set_reads_deferred(false);
        harness.disk.complete_reads();
        assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, [2]);
    }
}

#[test]
fn period_that_now_applies_protects_the_messages_of_archived_former_members() {
    for change in ["group", "cluster", "successor"] {
        let mut harness = create_chat(300, (change == "cluster").then_some(PERIOD));
        remove_members(&mut harness, 300);
        assert!(harness.host.statistics().archived_recipients >= 256);
        match change {
            "group" => set_retention(&mut harness, DAY),
            "cluster" => harness.announce_change(Change::SetRetention { retention: SECOND }),
            _ => {
                harness.call_group("chat", Operation::Delete).unwrap();
                let settings = GroupSettings { retention_ms: Some(DAY.as_millis() as u64), ..GroupSettings::default() };
                harness.create_group("chat", &[], settings);
            }
        }
        harness.advance_time(if change == "cluster" { PERIOD / 2 } else { 20 * PERIOD });
        harness.announce_arrival(OFFLINE);
        assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, [1], "{change}");
    }
}

#[test]
fn gap_of_a_former_member_stays_for_seven_periods_after_it_arose() {
    for (other_count, is_purged) in [(0, false), (0, true), (300, false)] {
        for (quarter_count, expected_interval_count) in [(27, 1), (36, 0)] {
            let retention = if other_count > 0 { PERIOD } else { 20 * PERIOD };
            let mut harness = create_chat(other_count, Some(retention));
            remove_members(&mut harness, other_count);
            harness.advance_time(if is_purged { retention / 2 } else { retention });
            if is_purged {
                harness.call_group("chat", Operation::Purge).unwrap();
            }
            while harness.host.statistics().retained_messages > 0 {
                harness.advance_time(SECOND);
            }
            harness.advance_time(quarter_count * PERIOD / 4);
            harness.announce_arrival(OFFLINE);
            let notice_count = take_notices(&mut harness, SECOND / 10).len();
            let interval_count = harness.fetch_backlog(OFFLINE, "chat").0.intervals.len();
            let expected = (expected_interval_count, 1 - expected_interval_count);
            assert_eq!((interval_count, notice_count), expected, "{other_count} {is_purged} {quarter_count}");
        }
    }
}

/// Returns a harness whose shard has dropped a membership of `OFFLINE_PEER`.
fn drop_membership() -> Harness {
    let mut harness = create_chat(0, None);
    remove_members(&mut harness, 0);
    harness.advance_time(10 * PERIOD);
    let statistics = harness.host.statistics();
    assert_eq!((statistics.owed_notices, statistics.archived_recipients), (1, 0));
    harness
}

#[test]
fn notice_is_repeated_through_restarts_until_its_last_drop_is_acknowledged() {
    let mut harness = drop_membership();
    harness.admit_peer(OFFLINE);
    harness.restart_intact_host();
    let first_ids = take_notices(&mut harness, 10 * SECOND);
    assert!(first_ids.len() > 1);
    for operation in [Operation::Join { peer: Some(OFFLINE_PEER) }, Operation::Leave { peer: Some(OFFLINE_PEER) }] {
        harness.call_as_peer(CALLER, "chat", operation).unwrap();
    }
    let last_id = *take_notices(&mut harness, 8 * PERIOD).last().unwrap();
    for (id, expected_count) in [(first_ids[0], 1), (last_id, 0)] {
        harness.send_as_peer(OFFLINE, ToShard::AckAbsence(id));
        let is_confirmation = |output: &ShardOutput| matches!(output, ShardOutput::ToMember { message, .. } if *message == ToMember::AbsenceAckSaved(id));
        assert!(harness.outputs.iter().any(is_confirmation));
        harness.restart_intact_host();
        assert_eq!(harness.host.statistics().owed_notices, expected_count);
        assert_eq!(take_notices(&mut harness, PERIOD).is_empty(), expected_count == 0);
    }
}

#[test]
fn decommission_removes_the_notice() {
    let mut harness = drop_membership();
    harness.announce_change(Change::Decommission { peer_id: OFFLINE_PEER });
    harness.advance_time(SECOND);
    assert_eq!(harness.host.statistics().owed_notices, 0);
}
