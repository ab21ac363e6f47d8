//! An operation costs what it changes, whatever the size of its group. The tests compare the CPU times of their thread.

use crate::harness::{CALLER, DAY, HOST, Harness, LARGE_GROUP_PEERS, OFFLINE_PEER, create_send};
use crate::operations::{CALLER_ID, SECOND, create_absent_peer, create_ack, create_text_send};
use listcast_group::delivery::Broadcast;
use listcast_group::protocol::{Call, ToMember, ToShard};
use listcast_group::{
    CreateOptions, ErrorCode, GroupSettings, GroupUpdate, MAX_DELETED_MESSAGES, Operation, SendOptions,
};
use listcast_shard::ShardOutput;
use listcast_wire::{PeerId, PeerIndex, decode};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

const SMALL_COUNT: u64 = 300;
/// The measured work takes over 50 times as long in a large group if it visits all of that.
const MAX_TIME_RATIO: u32 = 10;

fn measure_cpu_time(run: impl FnOnce()) -> Duration {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start_time = read_clock();
    run();
    read_clock() - start_time
}

/// Asserts that `measure` returns a similar time for a group of `large_count` items as for a small one.
fn assert_time_is_independent(large_count: u64, measure: impl Fn(u64) -> Duration) {
    let [small_time, large_time] = [SMALL_COUNT, large_count].map(measure);
    assert!(
        large_time < MAX_TIME_RATIO * small_time,
        "{large_time:?} with {large_count} items, {small_time:?} without"
    );
}

fn create_compact_group(members: Vec<PeerId>) -> Harness {
    let (mut harness, options) = (Harness::new(DAY), CreateOptions { is_compact: true, ..CreateOptions::default() });
    harness.call_group("chat", Operation::CreateWithOptions { members, options: options.into() }).unwrap();
    harness
}

fn create_key_options(number: u64) -> SendOptions {
    SendOptions { key: Some(number.to_string()), ..SendOptions::default() }
}

fn create_group_with_offline_members(member_count: u64) -> Harness {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &Vec::from_iter((0..member_count).map(create_absent_peer)), GroupSettings::default());
    (0..500).for_each(|_| _ = harness.send_text("chat", "x"));
    harness
}

#[test]
fn ack_visits_no_removal_that_an_offline_member_is_owed() {
    assert_time_is_independent(100_000, |removal_count| {
        let mut harness = create_compact_group(vec![CALLER_ID, OFFLINE_PEER]);
        for number in 0..removal_count {
            harness.call_group("chat", create_text_send("", create_key_options(number))).unwrap();
        }
        measure_cpu_time(|| {
            (1..=SMALL_COUNT).for_each(|next| _ = harness.call_group("chat", create_ack(next)).unwrap())
        })
    });
}

#[test]
fn send_visits_no_value_that_a_deleted_group_still_owes() {
    assert_time_is_independent(100_000, |key_count| {
        let mut harness = create_compact_group(vec![OFFLINE_PEER]);
        let set_keys = |harness: &mut Harness, count| {
            for options in (0..count).map(create_key_options) {
                harness.call_group("chat", create_text_send("x", options)).unwrap();
            }
        };
        set_keys(&mut harness, key_count);
        harness.call_group("chat", Operation::Delete).unwrap();
        let options = CreateOptions { is_compact: true, ..CreateOptions::default() }.into();
        harness.call_group("chat", Operation::CreateWithOptions { members: Vec::new(), options }).unwrap();
        set_keys(&mut harness, 1);
        harness.advance_time(20 * SECOND);
        measure_cpu_time(|| set_keys(&mut harness, SMALL_COUNT))
    });
}

#[test]
fn deletion_at_the_limit_visits_no_retained_tombstone() {
    let max_count = MAX_DELETED_MESSAGES as u64;
    assert_time_is_independent(max_count, |deleted_count| {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
        (0..deleted_count).for_each(|_| _ = harness.send_text("chat", "x"));
        let delete_message = |harness: &mut Harness, sequence| {
            harness.call_group("chat", Operation::DeleteMessage { sequence, requires_sender: false }).is_ok()
        };
        (1..=deleted_count).for_each(|sequence| assert!(delete_message(&mut harness, sequence)));
        harness.advance_time(20 * SECOND);
        let sequences = Vec::from_iter((0..SMALL_COUNT).map(|_| harness.send_text("chat", "x")));
        measure_cpu_time(|| {
            sequences
                .into_iter()
                .for_each(|next| assert_eq!(delete_message(&mut harness, next), deleted_count < max_count))
        })
    });
}

#[test]
fn deletion_visits_no_offline_member() {
    assert_time_is_independent(50_000, |member_count| {
        let mut harness = create_group_with_offline_members(member_count);
        let mut delete_message = |sequence| {
            harness.call_group("chat", Operation::DeleteMessage { sequence, requires_sender: false }).unwrap();
        };
        delete_message(1);
        measure_cpu_time(|| (2..=500).for_each(delete_message))
    });
}

#[test]
fn deletion_in_a_large_group_notifies_each_live_recipient_at_once() {
    let mut harness = Harness::create_large_group();
    for peer in (0..1000).map(create_absent_peer).map(Some) {
        harness.run_call(Operation::Join { peer }, None).unwrap();
    }
    let mut expected = Vec::from_iter([CALLER].into_iter().chain(LARGE_GROUP_PEERS).map(u32::from));
    let change_membership = |harness: &mut Harness, number, is_member| {
        let peer = Some(PeerId([number; 16]));
        harness.run_call(if is_member { Operation::Join { peer } } else { Operation::Leave { peer } }, None).unwrap();
    };
    for sequence in 1..=5 {
        match sequence {
            2 => change_membership(&mut harness, 50, false),
            3 => change_membership(&mut harness, 50, true),
            4 => {
                harness.add_member(LARGE_GROUP_PEERS.end);
                expected.push(LARGE_GROUP_PEERS.end.into());
            }
            5 => harness.admit_peer(60),
            _ => {}
        }
        harness.advance_time(Duration::from_millis(20));
        harness.run_call(Operation::DeleteMessage { sequence, requires_sender: false }, None).unwrap();
        let mut notified = Vec::new();
        for output in &harness.outputs {
            match output {
                ShardOutput::ToMember { to, message: ToMember::Statuses(statuses), .. } => {
                    notified.extend(statuses.iter().map(|_| to.index.0));
                }
                ShardOutput::Multicast { destinations, body, .. } => {
                    let Ok(Broadcast::Status(status, _)) = decode(body) else { panic!("the multicast is no status") };
                    assert_eq!(status.deletions.sequences, Vec::from_iter(1..=sequence));
                    notified.extend(destinations.indexes().iter().map(|index| index.0));
                }
                _ => {}
            }
        }
        notified.sort_unstable();
        assert_eq!(notified, expected, "sequence is {sequence}");
    }
}

fn list_reply_destinations(harness: &Harness) -> Vec<PeerIndex> {
    let fan_outs = harness.outputs.iter().filter_map(|output| match output {
        ShardOutput::ToMember { message: ToMember::Reply { fan_out, .. }, .. } => fan_out.as_ref(),
        _ => None,
    });
    fan_outs.flat_map(|fan_out| fan_out.destinations.indexes()).copied().collect()
}

#[test]
fn retransmitted_send_visits_no_offline_member() {
    assert_time_is_independent(50_000, |member_count| {
        let mut harness = create_group_with_offline_members(member_count);
        harness.admit_peer(10);
        harness.call_group("chat", Operation::Join { peer: Some(PeerId([10; 16])) }).unwrap();
        let call = harness.create_call("chat", create_text_send("x", SendOptions::default()));
        harness.send_message(ToShard::Call(call.clone()));
        // Only the former member is owed the message.
        harness.admit_peer(11);
        for operation in
            [Operation::Leave { peer: Some(PeerId([10; 16])) }, Operation::Join { peer: Some(PeerId([11; 16])) }]
        {
            let later_call = Call { floor: call.counter, ..harness.create_call("chat", operation) };
            harness.send_message(ToShard::Call(later_call));
        }
        let mut repeat_send = || {
            harness.outputs.clear();
            harness.send_message(ToShard::Call(call.clone()));
            assert_eq!(list_reply_destinations(&harness), [harness.directory.find_index(&PeerId([10; 16])).unwrap()]);
        };
        repeat_send();
        measure_cpu_time(|| (0..1000).for_each(|_| repeat_send()))
    });
}

#[test]
fn last_leave_removes_its_leased_keys_in_linear_time() {
    const KEY_COUNT: u64 = 50_000;
    let mut harness = create_compact_group(vec![CALLER_ID]);
    let send_time = measure_cpu_time(|| {
        for options in (0..KEY_COUNT).map(create_key_options) {
            harness.call_group("chat", Operation::SendLeased { payload: "x".into(), options: options.into() }).unwrap();
        }
    });
    let removal_time = measure_cpu_time(|| {
        harness.call_group("chat", Operation::Leave { peer: None }).unwrap();
        harness.advance_time(10 * SECOND);
    });
    assert_eq!(harness.describe_group("chat").last_sequence, 2 * KEY_COUNT);
    assert!(removal_time < 3 * send_time, "the sends took {send_time:?}, and their removals {removal_time:?}");
}

#[test]
fn poll_of_receipts_visits_no_unchanged_member() {
    assert_time_is_independent(50_000, |member_count| {
        let mut harness = create_group_with_offline_members(member_count);
        let mut poll_receipts = |sequence| {
            let operation = Operation::GetReceipts { sequence, after: None, limit: 10, wait: Default::default() };
            harness.call_group("chat", operation).unwrap();
        };
        poll_receipts(1);
        measure_cpu_time(|| (1..=500).for_each(poll_receipts))
    });
}

#[test]
fn send_after_a_join_looks_up_no_other_member() {
    assert_time_is_independent(100_000, |member_count| {
        let mut harness = create_group_with_offline_members(member_count);
        measure_cpu_time(|| {
            for operation in (0..250).flat_map(|_| [Operation::Join { peer: None }, Operation::Leave { peer: None }]) {
                harness.call_group("chat", operation).unwrap();
                harness.send_text("chat", "x");
            }
        })
    });
}

#[test]
fn destinations_of_a_large_group_follow_joins_and_leaves() {
    let mut harness = Harness::create_large_group();
    harness.admit_peer(LARGE_GROUP_PEERS.end);
    let mut expected = Vec::from_iter([CALLER].into_iter().chain(LARGE_GROUP_PEERS).map(u32::from));
    for (number, is_member) in [(10, true), (LARGE_GROUP_PEERS.end, true), (50, false), (LARGE_GROUP_PEERS.end, false)]
    {
        let peer = Some(PeerId([number; 16]));
        harness.run_call(if is_member { Operation::Join { peer } } else { Operation::Leave { peer } }, None).unwrap();
        expected.retain(|&index| index != number.into());
        expected.extend(is_member.then_some(u32::from(number)));
        expected.sort_unstable();
        harness.run_call(create_send(), None).unwrap();
        let destinations = harness.outputs.iter().find_map(|output| match output {
            ShardOutput::ToMember { message: ToMember::Reply { fan_out, .. }, .. } => {
                Some(&fan_out.as_ref()?.destinations)
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(destinations.unwrap().indexes().iter().map(|index| index.0)), expected);
    }
}

#[test]
fn sends_at_max_bytes_share_one_scan_of_the_former_members() {
    assert_time_is_independent(30_000, |former_count| {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[], GroupSettings { history_ms: 3_600_000, ..GroupSettings::default() });
        for peer in (0..former_count).map(create_absent_peer).map(Some) {
            for operation in [Operation::Join { peer }, Operation::Leave { peer }] {
                harness.call_group("chat", operation).unwrap();
                harness.send_text("chat", "x");
            }
        }
        let max_bytes = Some(Some(harness.describe_group("chat").retained_bytes));
        harness.call_group("chat", Operation::Update(GroupUpdate { max_bytes, ..GroupUpdate::default() })).unwrap();
        measure_cpu_time(|| (0..2000).for_each(|_| _ = harness.send_text("chat", "x")))
    });
}

/// Limits `chat` to the bytes that it retains.
fn set_max_bytes(harness: &mut Harness, history_ms: u64) {
    let max_bytes = Some(Some(harness.describe_group("chat").retained_bytes));
    let update = GroupUpdate { max_bytes, history_ms: Some(history_ms), ..GroupUpdate::default() };
    harness.call_group("chat", Operation::Update(update)).unwrap();
}

fn assert_send_is_refused(harness: &mut Harness) {
    assert_eq!(harness.call_group("chat", create_text_send("x", SendOptions::default())), Err(ErrorCode::StorageFull));
}

#[test]
fn refused_send_visits_no_member() {
    assert_time_is_independent(100_000, |member_count| {
        let mut harness = create_group_with_offline_members(member_count);
        set_max_bytes(&mut harness, 3_600_000);
        measure_cpu_time(|| (0..1000).for_each(|_| assert_send_is_refused(&mut harness)))
    });
}

#[test]
fn refused_send_visits_no_range_of_a_former_member() {
    assert_time_is_independent(30_000, |former_count| {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[], GroupSettings::default());
        for peer in (0..former_count).map(create_absent_peer).map(Some) {
            for operation in [Operation::Join { peer }, Operation::Leave { peer }] {
                harness.call_group("chat", operation).unwrap();
                harness.send_text("chat", "x");
            }
        }
        harness.advance_time(20 * SECOND);
        set_max_bytes(&mut harness, 3_600_000);
        measure_cpu_time(|| (0..1000).for_each(|_| assert_send_is_refused(&mut harness)))
    });
}

#[test]
fn send_after_an_ack_at_max_bytes_visits_no_unchanged_member() {
    assert_time_is_independent(50_000, |member_count| {
        let mut harness = Harness::new(DAY);
        let members = Vec::from_iter((0..member_count).map(create_absent_peer).chain([CALLER_ID]));
        harness.create_group("chat", &members, GroupSettings::default());
        (0..1000).for_each(|_| _ = harness.send_text("chat", "x"));
        set_max_bytes(&mut harness, 0);
        measure_cpu_time(|| {
            for sequence in 1..=1000 {
                harness.call_group("chat", create_ack(sequence)).unwrap();
                assert_send_is_refused(&mut harness);
            }
        })
    });
}

#[test]
fn archived_former_members_of_a_compact_group_keep_only_their_own_replaced_values() {
    const FORMER_COUNT: u64 = 1024;
    let mut harness = create_compact_group(vec![create_absent_peer(FORMER_COUNT)]);
    let send_value = |harness: &mut Harness, number| {
        harness.call_group("chat", create_text_send("x", create_key_options(number))).unwrap();
    };
    // The open range of an archived member covers all later messages.
    send_value(&mut harness, 0);
    harness.advance_time(2 * DAY);
    assert_eq!(harness.host.statistics().archived_recipients, 1);
    for number in 0..FORMER_COUNT {
        let peer = Some(if number == 5 { OFFLINE_PEER } else { create_absent_peer(number) });
        send_value(&mut harness, 0);
        harness.call_group("chat", Operation::Join { peer }).unwrap();
        send_value(&mut harness, 1);
        harness.call_group("chat", Operation::Leave { peer }).unwrap();
    }
    harness.advance_time(SECOND);
    harness.restart_intact_host();
    let statistics = harness.host.statistics();
    assert_eq!((statistics.archived_recipients, statistics.retained_messages), (FORMER_COUNT + 1, FORMER_COUNT + 1));
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], "chat").1, [13]);
    harness.call_as_peer(OFFLINE_PEER.0[0], "chat", create_ack(13)).unwrap();
    harness.advance_time(SECOND);
    assert_eq!(harness.host.statistics().retained_messages, FORMER_COUNT);
    harness.advance_time(2 * DAY);
    assert_eq!(harness.host.statistics().retained_messages, 2);
}

#[test]
fn purge_of_former_members_with_adjacent_messages_takes_linear_time() {
    const FORMER_COUNT: u64 = 60_000;
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], GroupSettings::default());
    let visit_time = measure_cpu_time(|| {
        for peer in (0..FORMER_COUNT).map(create_absent_peer).map(Some) {
            harness.call_group("chat", Operation::Join { peer }).unwrap();
            harness.send_text("chat", "x");
            harness.call_group("chat", Operation::Leave { peer }).unwrap();
        }
    });
    let purge_time = measure_cpu_time(|| _ = harness.call_group("chat", Operation::Purge).unwrap());
    assert!(4 * purge_time < visit_time, "the visits took {visit_time:?}, and the purge {purge_time:?}");
}

#[test]
fn summary_visits_no_unchanged_offline_member() {
    assert_time_is_independent(20_000, |member_count| {
        let mut harness = create_group_with_offline_members(member_count);
        for peer in [CALLER_ID, PeerId([HOST; 16])].map(Some) {
            harness.call_group("chat", Operation::Join { peer }).unwrap();
        }
        let mut poll_summary = || {
            harness.send_text("chat", "x");
            assert_eq!(u64::from(harness.describe_group("chat").absent_member_count), member_count);
        };
        poll_summary();
        measure_cpu_time(|| (0..500).for_each(|_| poll_summary()))
    });
}

#[test]
fn summary_visits_no_span_per_member() {
    let measure_summary = |span_count: u64| {
        let mut harness = create_group_with_offline_members(10_000);
        for peer in (0..span_count).map(create_absent_peer).map(Some) {
            harness.call_group("chat", Operation::Leave { peer }).unwrap();
            harness.send_text("chat", "x");
        }
        measure_cpu_time(|| _ = harness.describe_group("chat"))
    };
    let [small_time, large_time] = [2, 3000].map(measure_summary);
    assert!(large_time < 3 * MAX_TIME_RATIO * small_time, "{large_time:?} with many spans, {small_time:?} without");
}

#[test]
fn pipelined_leaves_of_archived_members_share_their_restores() {
    const LEAVE_COUNT: u64 = 100;
    let mut harness = create_group_with_offline_members(64 * LEAVE_COUNT);
    harness.advance_time(2 * DAY);
    harness.restart_intact_host();
    let old = harness.host.statistics();
    assert_eq!(old.archived_recipients, 64 * LEAVE_COUNT);
    harness.disk.set_reads_deferred(true);
    harness.outputs.clear();
    for number in 0..LEAVE_COUNT {
        let call = harness.create_call("chat", Operation::Leave { peer: Some(create_absent_peer(64 * number)) });
        harness.send_message(ToShard::Call(call));
    }
    for _ in 0..2 {
        harness.disk.complete_reads();
        harness.call_host(|_, _| {});
    }
    harness.advance_time(Duration::from_millis(50));
    assert_eq!(harness.take_results().iter().flatten().count() as u64, LEAVE_COUNT);
}
