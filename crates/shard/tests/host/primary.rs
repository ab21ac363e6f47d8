//! Sessions, multicasts, commits, splits and draining at a primary.

use crate::harness::{CALLER, DAY, Harness, create_send};
use listcast_directory::{Change, ShardReport};
use listcast_group::delivery::Broadcast;
use listcast_group::protocol::ToMember;
use listcast_group::{Operation, Response, SessionId, SessionTag};
use listcast_shard::{MulticastSource, ShardOutput};
use listcast_wire::{PeerId, PeerIndex, ThresholdKind};
use std::time::Duration;

#[test]
fn draining_primary_activates_no_configuration_while_the_whole_cluster_stops() {
    let mut harness = Harness::new(DAY);
    let activation_count = harness.assignment.activation_count;
    harness.host.begin_drain();
    (harness.assignment.epoch, harness.assignment.target) = (harness.assignment.epoch + 1, Vec::new());
    harness.send_assignment();
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(harness.assignment.activation_count, activation_count);
    harness.assignment.target = vec![harness.get_endpoint(CALLER)];
    harness.send_assignment();
    assert_eq!(harness.assignment.activation_count, activation_count + 1);
}

#[test]
fn session_retry_is_recognized_after_a_short_retention_and_the_removal_of_its_peer() {
    let mut harness = Harness::new(Duration::from_secs(5));
    let tag = SessionTag { id: SessionId { incarnation: 1, number: 1 }, counter: 1, floor: 1, is_retry: false };
    assert_eq!(harness.run_call(create_send(), Some(tag)), Ok(Response::Sent { sequence: 1 }));
    harness.apply_change(Change::Remove { index: PeerIndex(CALLER.into()) });
    harness.advance_time(Duration::from_secs(900));
    harness.admit_peer(CALLER);
    let result = harness.run_call(create_send(), Some(SessionTag { is_retry: true, ..tag }));
    assert_eq!(result, Ok(Response::Sent { sequence: 1 }));
}

#[test]
fn primary_that_is_the_source_multicasts_and_gives_the_sender_no_destinations() {
    let mut harness = Harness::new(DAY);
    harness.host.set_multicast_source(MulticastSource::Primary);
    harness.outputs.clear();
    (0..3).for_each(|_| harness.submit_call("room", create_send()));
    harness.advance_time(Duration::from_millis(10));
    let (mut sequences, mut reply_count) = (Vec::new(), 0);
    for output in &harness.outputs {
        match output {
            ShardOutput::Multicast { body, .. } => {
                let Ok(Broadcast::Message(message)) = listcast_wire::decode(body) else { panic!("expected a message") };
                sequences.push(message.sequence)
            }
            ShardOutput::ToMember { message: ToMember::Reply { fan_out: None, .. }, .. } => reply_count += 1,
            _ => {}
        }
    }
    assert_eq!((sequences, reply_count), (vec![1, 2, 3], 3));
}

#[test]
fn primary_of_a_large_cluster_is_the_source_until_its_budget_is_exhausted() {
    /// Returns how many of 20 simultaneous sends the primary multicasts, and how many it leaves to the sender.
    fn count_sources(harness: &mut Harness) -> (usize, usize) {
        harness.advance_time(Duration::from_millis(200));
        harness.outputs.clear();
        (0..20).for_each(|_| harness.submit_call("room", create_send()));
        harness.advance_time(Duration::from_millis(10));
        let is_multicast = |output: &&ShardOutput| matches!(output, ShardOutput::Multicast { .. });
        let has_fan_out = |output: &&ShardOutput| {
            matches!(output, ShardOutput::ToMember { message: ToMember::Reply { fan_out: Some(_), .. }, .. })
        };
        (harness.outputs.iter().filter(is_multicast).count(), harness.outputs.iter().filter(has_fan_out).count())
    }
    ThresholdKind::set_lowered(&[ThresholdKind::Cluster]);
    let mut harness = Harness::new(DAY);
    assert_eq!(count_sources(&mut harness), (0, 20));
    (2..6).for_each(|number| harness.admit_peer(number));
    assert_eq!(count_sources(&mut harness), (0, 20), "a new primary lacks the keys of its members");
    harness.advance_time(Duration::from_secs(2));
    assert_eq!([(); 2].map(|()| count_sources(&mut harness)), [(10, 10); 2]);
    harness.advance_time(Duration::from_millis(100));
    harness.call_host(|host, context| host.record_key_agreements(context.now, 25_000));
    assert_eq!([(); 2].map(|()| count_sources(&mut harness)), [(0, 20), (10, 10)]);
    // The senders lack the members' keys, so leaving them the multicasts after a late commit would add to an overload.
    harness.is_disk_stalled = true;
    harness.submit_call("room", create_send());
    harness.advance_time(Duration::from_millis(100));
    harness.is_disk_stalled = false;
    harness.call_host(|_, _| {});
    assert_eq!(count_sources(&mut harness), (10, 10));
    ThresholdKind::set_lowered(&[]);
}

#[test]
fn primary_that_takes_a_large_multicast_from_its_sender_does_not_repeat_it() {
    let mut harness = Harness::create_large_group();
    // Until then, a new primary leaves the multicasts to the senders.
    harness.advance_time(Duration::from_secs(2));
    harness.outputs.clear();
    ThresholdKind::set_lowered(&[ThresholdKind::Cluster]);
    harness.submit_call("room", create_send());
    harness.advance_time(Duration::from_secs(1));
    ThresholdKind::set_lowered(&[]);
    let bodies = harness.outputs.iter().filter_map(|output| match output {
        ShardOutput::Multicast { body, .. } => listcast_wire::decode::<Broadcast>(body).ok(),
        _ => None,
    });
    let bodies = Vec::from_iter(bodies.filter(|body| !matches!(body, Broadcast::Head { .. })));
    assert!(matches!(bodies[..], [Broadcast::Message(_)]), "{bodies:?}");
}

#[test]
fn shard_asks_for_a_split_by_the_size_of_its_state() {
    let mut harness = Harness::new(DAY);
    let is_split_requested = |harness: &mut Harness| {
        harness.advance_time(Duration::from_secs(61));
        harness.outputs.iter().any(|output| matches!(output, ShardOutput::ToController(ShardReport::Oversized { .. })))
    };
    for number in 0..10_000 {
        harness.submit_call(&format!("small-{number}"), Operation::Create { members: Vec::new(), is_open: true });
    }
    assert!(!is_split_requested(&mut harness));
    let members: Vec<_> = (1..=40_000u128).map(|number| PeerId(number.to_be_bytes())).collect();
    for number in 0..64 {
        harness.submit_call(&format!("large-{number}"), Operation::Create { members: members.clone(), is_open: true });
    }
    assert!(is_split_requested(&mut harness));
}

#[test]
fn early_split_needs_a_longer_load_the_more_groups_the_shard_has() {
    for (group_count, expected_seconds) in [(100, 2..=4), (13_000, 8..=10)] {
        let mut harness = Harness::new(DAY);
        (2..20).for_each(|number| harness.admit_peer(number));
        for number in 0..group_count {
            harness.submit_call(&format!("room-{number}"), Operation::Create { members: Vec::new(), is_open: true });
        }
        harness.advance_time(Duration::from_secs(5));
        let request_index = (0..48_000).position(|index| {
            harness.outputs.clear();
            harness.advance_time(Duration::from_micros(250));
            harness.submit_call(&format!("room-{}", index % 100), Operation::Describe);
            harness
                .outputs
                .iter()
                .any(|output| matches!(output, ShardOutput::ToController(ShardReport::Oversized { .. })))
        });
        assert!(request_index.is_some_and(|index| expected_seconds.contains(&(index / 4000))), "{request_index:?}");
    }
}

#[test]
fn credit_is_shared_only_while_another_group_is_called() {
    let mut harness = Harness::new(DAY);
    let flags = [("room", 0), ("other", 0), ("room", 0), ("room", 400), ("room", 200)].map(|(name, delay_millis)| {
        harness.advance_time(Duration::from_millis(delay_millis));
        harness.submit_call(name, create_send());
        harness.outputs.drain(..).any(|output| {
            matches!(output, ShardOutput::ToMember { message: ToMember::Reply { credit, .. }, .. } if credit.is_shared)
        })
    });
    assert_eq!(flags, [false, true, true, true, false]);
}
