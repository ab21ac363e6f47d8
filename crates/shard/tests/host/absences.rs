//! When a member is dormant, when an ended membership is dropped, and the notice that stands for it.

use crate::harness::{CALLER, DAY, Harness, OFFLINE_PEER, create_report, create_send};
use crate::lifetime::{create_chat_without_rows, measure_stored_bytes};
use crate::operations::{PERIOD, SECOND, create_absent_peer, create_ack};
use listcast_directory::{Change, PeerState};
use listcast_group::delivery::Report;
use listcast_group::protocol::{NoticeId, ToMember, ToShard};
use listcast_group::{ErrorCode, GroupSettings, GroupUpdate, Operation, Position, Response};
use listcast_shard::ShardOutput;
use listcast_wire::{PeerId, PeerIndex};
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
fn message_that_a_longer_period_retained_for_a_dormant_member_is_freed_with_its_last_recipient() {
    let mut harness = create_chat(0, None);
    harness.advance_time(10 * PERIOD);
    set_retention(&mut harness, DAY);
    harness.send_text("chat", "is owed to the dormant member");
    let peers = Vec::from_iter((0..300).map(create_absent_peer).map(Some));
    peers.iter().for_each(|&peer| _ = harness.call_group("chat", Operation::Join { peer }).unwrap());
    harness.send_text("chat", "is owed to the former members too");
    peers.iter().for_each(|&peer| _ = harness.call_group("chat", Operation::Leave { peer }).unwrap());
    assert!(harness.host.statistics().archived_recipients > 256);
    harness.restart_intact_host();
    harness.announce_arrival(OFFLINE);
    assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, [2, 3]);
    harness.call_as_peer(OFFLINE, "chat", create_ack(3)).unwrap();
    harness.advance_time(PERIOD);
    assert_eq!(harness.host.statistics().retained_messages, 1);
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
fn failed_read_of_an_archived_member_leaves_no_due_timer_while_another_read_is_pending() {
    let mut harness = create_chat(0, None);
    harness.create_group("news", &[OFFLINE_PEER], GroupSettings::default());
    harness.send_text("news", "x");
    harness.advance_time(2 * PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, 2);
    // Only the read of a segment can fail.
    assert!(harness.get_stored_bytes() < measure_stored_bytes(&mut harness));
    harness.disk.set_reads_deferred(true);
    harness.announce_arrival(OFFLINE);
    harness.disk.set_reads_failing(true);
    harness.disk.complete_first_read();
    harness.call_host(|_, _| {});
    harness.now = harness.now + SECOND;
    harness.call_host(|_, _| {});
    assert!(harness.host.poll_timeout().is_none_or(|deadline| deadline > harness.now));

    harness.disk.set_reads_failing(false);
    harness.disk.set_reads_deferred(false);
    harness.disk.complete_reads();
    harness.call_host(|_, _| {});
    harness.advance_time(SECOND);
    assert_eq!(harness.host.statistics().archived_recipients, 0);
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

#[test]
fn predecessor_keeps_the_period_of_the_cluster_and_not_its_value() {
    for (retention, expected_sequences) in [(None, vec![1]), (Some(PERIOD), vec![])] {
        let mut harness = create_chat(0, retention);
        harness.call_group("chat", Operation::Delete).unwrap();
        harness.create_group("chat", &[], GroupSettings { retention_ms: Some(1000), ..GroupSettings::default() });
        harness.announce_change(Change::SetRetention { retention: DAY });
        harness.advance_time(3 * PERIOD);
        harness.announce_arrival(OFFLINE);
        assert_eq!(harness.fetch_backlog(OFFLINE, "chat").1, expected_sequences);
    }
}

/// Returns the last sequence of the gap of `OFFLINE_PEER` after its return, and its purged ranges.
fn fetch_gap(harness: &mut Harness) -> (u64, Vec<(u64, u64)>) {
    harness.announce_arrival(OFFLINE);
    let (status, _) = harness.fetch_backlog(OFFLINE, "chat");
    (status.expired_through, status.purged_ranges)
}

#[test]
fn gap_reasons_of_a_deleted_group_do_not_depend_on_the_archive() {
    for other_count in [0, 300] {
        let mut harness = create_chat(other_count, None);
        harness.advance_time(2 * PERIOD);
        harness.send_text("chat", "x");
        harness.call_group("chat", Operation::Delete).unwrap();
        harness.advance_time(10 * SECOND);
        harness.call_group("chat", Operation::Purge).unwrap();
        harness.advance_time(PERIOD);
        assert_eq!(harness.host.statistics().archived_recipients, other_count + 1);
        harness.restart_intact_host();
        assert_eq!(fetch_gap(&mut harness), (2, vec![(2, 2)]), "other_count: {other_count}");
    }
}

#[test]
fn purge_of_a_successor_affects_only_the_peers_that_it_does_not_spare() {
    const ADMIN: u8 = 2;
    let create_successor = |first_member, second_members: Vec<_>| {
        let mut harness = Harness::new(PERIOD);
        harness.admit_peer(ADMIN);
        harness.create_group("chat", &[first_member], GroupSettings::default());
        harness.send_text("chat", "x");
        harness.call_group("chat", Operation::Delete).unwrap();
        let members = [second_members.clone(), vec![first_member]].concat();
        let leaves = second_members.into_iter().map(|peer| Operation::Leave { peer: Some(peer) });
        for operation in [Operation::Create { members, is_open: false }, create_send()].into_iter().chain(leaves) {
            harness.call_as_peer(ADMIN, "chat", operation).unwrap();
        }
        harness.call_as_peer(ADMIN, "chat", Operation::Purge).unwrap();
        harness
    };
    let former_members = [OFFLINE_PEER].into_iter().chain((1..300).map(create_absent_peer)).collect();
    assert_eq!(fetch_gap(&mut create_successor(create_absent_peer(0), former_members)), (2, vec![(2, 2)]));
    let mut harness = create_successor(OFFLINE_PEER, Vec::new());
    harness.advance_time(2 * PERIOD);
    assert_eq!(fetch_gap(&mut harness), (2, vec![(2, 2)]));
}

#[test]
fn gap_that_arose_late_in_the_archive_stays_although_its_period_is_no_longer_known() {
    for is_deleted in [true, false] {
        let mut harness = create_chat(300, Some(5 * PERIOD));
        if is_deleted {
            harness.call_group("chat", Operation::Delete).unwrap();
        } else {
            remove_members(&mut harness, 300);
            harness.advance_time(4 * PERIOD);
            set_retention(&mut harness, SECOND);
        }
        while harness.host.statistics().retained_messages > 0 {
            harness.advance_time(SECOND);
        }
        let notice_counts = [27 * PERIOD / 4, 2 * PERIOD].map(|duration| {
            harness.advance_time(duration);
            harness.host.statistics().owed_notices
        });
        assert_eq!(notice_counts, [0, 301], "is_deleted: {is_deleted}");
    }
}

#[test]
fn member_whose_archived_row_is_lost_gets_a_notice_and_is_no_longer_counted() {
    for is_found_lost_earlier in [false, true] {
        let mut harness = create_chat_without_rows();
        if is_found_lost_earlier {
            harness.call_group("chat", Operation::ListMembers { after: None, limit: 10 }).unwrap();
            harness.restart_intact_host();
        }
        harness.announce_arrival(OFFLINE);
        let id = *take_notices(&mut harness, SECOND).first().expect("the peer gets a notice");
        harness.send_as_peer(OFFLINE, ToShard::AckAbsence(id));
        assert_eq!(take_notices(&mut harness, PERIOD), []);
        assert_eq!(harness.describe_group("chat").member_count, 0);
    }
}

#[test]
fn new_gaps_do_not_keep_old_memberships_until_a_name_cannot_be_created() {
    let mut harness = create_chat(0, None);
    for _ in 0..1200 {
        harness.call_group("chat", Operation::Delete).unwrap();
        harness.advance_time(PERIOD / 10);
        harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
        harness.send_text("chat", "x");
    }
    assert_eq!(harness.host.statistics().owed_notices, 1);
}

#[test]
fn notices_of_departed_peers_give_way_to_a_full_disk_and_still_arrive_once() {
    let mut harness = create_chat(3000, None);
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.advance_time(10 * PERIOD);
    assert_eq!(harness.host.statistics().owed_notices, 3001);
    harness.disk.set_quota(Some(1));
    for _ in 0..10 {
        harness.describe_group("room");
        harness.advance_time(10 * SECOND);
    }
    assert_eq!(harness.host.statistics().owed_notices, 0);
    harness.disk.set_quota(None);
    harness.announce_arrival(2);
    assert_eq!(take_notices(&mut harness, SECOND), []);
    harness.admit_peer(OFFLINE);
    harness.restart_intact_host();
    let id = take_notices(&mut harness, SECOND)[0];
    harness.send_as_peer(OFFLINE, ToShard::AckAbsence(id));
    harness.restart_intact_host();
    harness.announce_arrival(OFFLINE);
    assert_eq!(take_notices(&mut harness, PERIOD), []);
}

#[test]
fn expiry_between_two_purges_is_not_reported_as_purged() {
    for is_member in [true, false] {
        let mut harness = create_chat(0, None);
        for delay in [Duration::ZERO, 2 * PERIOD] {
            harness.call_group("chat", Operation::Purge).unwrap();
            harness.send_text("chat", "x");
            harness.advance_time(delay);
        }
        harness.send_text("chat", "x");
        harness.call_group("chat", Operation::Purge).unwrap();
        if !is_member {
            harness.call_group("chat", Operation::Delete).unwrap();
        }
        harness.advance_time(2 * PERIOD);
        assert_eq!(harness.host.statistics().archived_recipients, 1);
        harness.restart_intact_host();
        assert_eq!(fetch_gap(&mut harness), (4, vec![(1, 2), (4, 4)]));
    }
}

#[test]
fn gaps_of_many_memberships_stay_for_seven_periods_after_they_arose() {
    let mut harness = create_chat(0, Some(20 * PERIOD));
    for _ in 1..1000 {
        remove_members(&mut harness, 0);
        harness.call_group("chat", Operation::Join { peer: Some(OFFLINE_PEER) }).unwrap();
        harness.send_text("chat", "x");
    }
    while harness.host.statistics().retained_messages > 0 {
        harness.advance_time(SECOND);
    }
    harness.advance_time(27 * PERIOD / 4);
    harness.announce_arrival(OFFLINE);
    assert_eq!(take_notices(&mut harness, PERIOD / 8), []);
    assert_eq!(harness.fetch_backlog(OFFLINE, "chat").0.intervals.len(), 1000);
}

#[test]
fn gap_of_a_rejoined_member_stays_for_seven_periods_after_the_period_has_shrunk() {
    for (quarter_count, expected_counts) in [(27, (0, 2)), (40, (1, 1))] {
        let mut harness = create_chat(0, Some(20 * PERIOD));
        remove_members(&mut harness, 0);
        harness.call_group("chat", Operation::Join { peer: Some(OFFLINE_PEER) }).unwrap();
        while harness.host.statistics().retained_messages > 0 {
            harness.advance_time(SECOND);
        }
        set_retention(&mut harness, PERIOD);
        harness.advance_time(quarter_count * PERIOD / 4);
        harness.announce_arrival(OFFLINE);
        let notice_count = take_notices(&mut harness, PERIOD / 8).len().min(1);
        assert_eq!((notice_count, harness.fetch_backlog(OFFLINE, "chat").0.intervals.len()), expected_counts);
    }
}

#[test]
fn purge_leaves_many_former_members_archived_and_gives_each_its_gap_for_seven_periods() {
    let mut harness = create_chat(1500, Some(5 * PERIOD));
    harness.advance_time(4 * PERIOD);
    let last_sequence = harness.send_text("chat", "x");
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.advance_time(4 * PERIOD);
    assert_eq!(harness.host.statistics().retained_messages, 1);
    harness.disk.set_reads_deferred(true);
    harness.call_group("chat", Operation::Purge).unwrap();
    harness.restart_intact_host();
    let statistics = harness.host.statistics();
    assert_eq!((statistics.retained_messages, statistics.archived_recipients), (0, 1501));
    harness.advance_time(27 * PERIOD / 4);
    assert_eq!(harness.host.statistics().owed_notices, 0);
    assert_eq!(fetch_gap(&mut harness), (last_sequence, vec![(last_sequence, last_sequence)]));
    harness.advance_time(2 * PERIOD);
    let statistics = harness.host.statistics();
    assert_eq!((statistics.owed_notices, statistics.groups), (1501, 1));
}

#[test]
fn purge_that_spares_many_archived_former_members_reads_none_of_them() {
    const ADMIN: u8 = 2;
    let [earlier_member, later_member, common_member] = [3, 4, 5].map(|number| PeerId([number; 16]));
    let mut harness = Harness::new(PERIOD);
    harness.admit_peer(ADMIN);
    let members: Vec<_> = (0..1500).map(create_absent_peer).chain([earlier_member, common_member]).collect();
    harness.create_group("chat", &members, GroupSettings::default());
    harness.send_text("chat", "x");
    harness.call_group("chat", Operation::Delete).unwrap();
    let creation = Operation::Create { members: vec![later_member, common_member], is_open: false };
    let [first_leave, second_leave] = [common_member, later_member].map(|peer| Operation::Leave { peer: Some(peer) });
    for operation in [creation, create_send(), first_leave, create_send(), second_leave] {
        harness.call_as_peer(ADMIN, "chat", operation).unwrap();
    }
    harness.advance_time(SECOND);
    harness.disk.set_reads_deferred(true);
    harness.call_as_peer(ADMIN, "chat", Operation::Purge).unwrap();
    harness.restart_intact_host();
    let statistics = harness.host.statistics();
    assert_eq!((statistics.retained_messages, statistics.archived_recipients), (1, 1502));
    for (number, expected) in [(4, (vec![(2, 3)], vec![])), (3, (vec![], vec![1])), (5, (vec![(2, 3)], vec![1]))] {
        harness.announce_arrival(number);
        let (status, sequences) = harness.fetch_backlog(number, "chat");
        assert_eq!((status.purged_ranges, sequences), expected, "peer {number}");
    }
    harness.call_as_peer(5, "chat", create_ack(1)).unwrap();
    let (status, sequences) = harness.fetch_backlog(5, "chat");
    assert_eq!((status.expired_through, status.purged_ranges, sequences), (3, vec![(2, 3)], vec![]));
}

#[test]
fn former_member_of_two_groups_keeps_its_spared_message_and_its_gap_if_it_is_archived_after_a_purge() {
    const ADMIN: u8 = 2;
    let mut harness = create_chat(1500, None);
    harness.admit_peer(ADMIN);
    harness.call_group("chat", Operation::Delete).unwrap();
    let creation = Operation::Create { members: vec![OFFLINE_PEER, create_absent_peer(2000)], is_open: false };
    for operation in [creation, create_send(), Operation::Delete] {
        harness.call_as_peer(ADMIN, "chat", operation).unwrap();
    }
    harness.advance_time(SECOND);
    harness.call_as_peer(ADMIN, "chat", Operation::Purge).unwrap();
    for (acknowledged, expected_sequences) in [(0, vec![1]), (1, vec![])] {
        harness.announce_arrival(OFFLINE);
        harness.call_as_peer(OFFLINE, "chat", create_ack(acknowledged)).unwrap();
        mark_down(&mut harness);
        harness.advance_time(PERIOD / 4);
        harness.announce_arrival(OFFLINE);
        let (status, sequences) = harness.fetch_backlog(OFFLINE, "chat");
        assert_eq!((status.purged_ranges, sequences), (vec![(2, 2)], expected_sequences));
    }
}

#[test]
fn purges_of_successors_leave_a_member_only_the_messages_that_each_must_spare() {
    let mut harness = Harness::new(DAY);
    [2, 3].into_iter().for_each(|number| harness.admit_peer(number));
    let create = || Operation::Create { members: vec![OFFLINE_PEER], is_open: false };
    let (send, purge) = (create_send, || Operation::Purge);
    for (number, operations) in [
        (1, vec![create(), send(), Operation::Delete]),
        (2, vec![create(), send(), purge(), send(), purge(), send(), Operation::Delete]),
        (3, vec![create(), send(), purge(), send()]),
    ] {
        operations.into_iter().for_each(|operation| _ = harness.call_as_peer(number, "chat", operation).unwrap());
    }
    harness.restart_intact_host();
    harness.announce_arrival(OFFLINE);
    assert_eq!(harness.host.statistics().retained_messages, 3);
    for (sequence, expired_through, purged_ranges) in
        [(1, 0, vec![(2, 3), (5, 5)]), (4, 3, vec![(2, 3), (5, 5)]), (6, 5, vec![(5, 5)])]
    {
        let (status, sequences) = harness.fetch_backlog(OFFLINE, "chat");
        assert_eq!(
            (status.expired_through, status.purged_ranges, sequences),
            (expired_through, purged_ranges, vec![sequence])
        );
        harness.call_as_peer(OFFLINE, "chat", create_ack(sequence)).unwrap();
    }
}

#[test]
fn former_members_of_deleted_groups_do_not_block_the_receipts_of_their_successor() {
    let mut harness = Harness::new(DAY);
    for numbers in [0..100_000, 100_000..202_000] {
        harness.create_group("chat", &Vec::from_iter(numbers.map(create_absent_peer)), GroupSettings::default());
        harness.call_group("chat", Operation::Delete).unwrap();
    }
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings { retention_ms: Some(1000), ..Default::default() });
    let sequence = harness.send_text("chat", "x");
    remove_members(&mut harness, 0);
    harness.advance_time(40 * SECOND);
    assert!(harness.host.statistics().archived_recipients > 200_000);
    let operation = Operation::GetReceipts { sequence, after: None, limit: 10, wait: Duration::ZERO };
    let Response::Receipts(receipts) = harness.call_group("chat", operation).unwrap() else { panic!("no receipts") };
    assert_eq!(receipts.pending, [OFFLINE_PEER]);
}

#[test]
fn receipts_are_refused_once_a_pending_membership_is_dropped() {
    for (other_count, is_acknowledged) in [(0, false), (300, false), (0, true)] {
        let mut harness = create_chat(other_count, None);
        if is_acknowledged {
            harness.announce_arrival(OFFLINE);
            harness.call_as_peer(OFFLINE, "chat", create_ack(1)).unwrap();
            mark_down(&mut harness);
        }
        remove_members(&mut harness, other_count);
        harness.send_text("chat", "x");
        harness.advance_time(10 * PERIOD);
        harness.restart_intact_host();
        assert_eq!(harness.host.statistics().owed_notices, 1 + other_count);
        let pending_counts = [1, 2].map(|sequence| {
            let operation = Operation::GetReceipts { sequence, after: None, limit: 10, wait: Duration::ZERO };
            let Response::Receipts(receipts) = harness.call_group("chat", operation)? else { panic!("no receipts") };
            Ok(receipts.pending.len())
        });
        assert_eq!(pending_counts, [if is_acknowledged { Ok(0) } else { Err(ErrorCode::InvalidRequest) }, Ok(0)]);
    }
}
