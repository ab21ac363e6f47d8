//! Multicast to a list, without failures.

use crate::network::{CHANNEL_TAG, Network};
use bytes::Bytes;
use listcast_directory::{Change, PeerState};
use listcast_forward::TooManyTraces;
use listcast_wire::{PeerIndex, RelaySeed, Time};
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;
use std::time::Duration;

#[test]
fn forty_thousand_members_get_one_copy_each_and_one_per_remote_site() {
    let mut network = Network::new(150_000, 3, 150_000);
    let members = network.choose_members(40_000);
    network.send_multicast(&network.create_set(&members), 4096);
    network.assert_delivered_once(&members);
    assert_eq!(network.transmissions.len(), 40_000);
    assert_eq!(network.count_cross_site_copies(), 2);
    assert!(network.get_statistics(0).sent_bytes <= 110_000, "{:?}", network.get_statistics(0));
    assert!(network.get_max_hop_count() <= 5);
}

#[test]
fn a_large_group_enters_each_host_about_once() {
    let mut network = Network::new(15_000, 3, 99);
    let members = network.choose_members(6000);
    network.send_multicast(&network.create_set(&members), 4096);
    network.assert_delivered_once(&members);
    assert_eq!(network.count_transmissions(|from, to| network.get_host(from) != network.get_host(to)), 98);
}

#[test]
fn every_topology_delivers_exactly_once_within_the_fan_out_limit() {
    for (site_count, host_count, member_count) in [(1, 1, 500), (1, 2, 33), (3, 6, 200), (100, 100, 300), (2, 600, 599)]
    {
        for max_fan_out in [2, 3, 32] {
            let mut network = Network::new(600, site_count, host_count);
            (network.options.max_fan_out, network.options.max_flat_fan_out) = (max_fan_out, max_fan_out);
            let members = network.choose_members(member_count);
            network.send_multicast(&network.create_set(&members), 100);
            network.assert_delivered_once(&members);
            let get_sent_count = |&index: &u32| network.get_statistics(index).sent_frame_count as usize;
            let max_sent_count = members.iter().chain(&[0]).map(get_sent_count).max().unwrap();
            assert!(max_sent_count <= max_fan_out * site_count.min(2) as usize);
        }
    }
}

#[test]
fn a_small_group_takes_one_hop_with_three_bytes_of_header() {
    let mut network = Network::new(100, 1, 2);
    let members: Vec<_> = (0..30).collect();
    network.send_multicast(&network.create_set(&members), 200);
    network.assert_delivered_once(&members);
    assert_eq!(network.get_max_hop_count(), 1);
    assert!(network.transmissions.iter().all(|transmission| transmission.frame.len() == 203));
}

#[test]
fn next_hops_are_stable_within_a_rotation_interval_and_vary_between_intervals() {
    let mut network = Network::new(100, 2, 100);
    let destinations = network.create_set(&[1, 3, 5, 7, 9, 11]);
    let mut get_next_hop = |now| {
        network.now = now;
        network.send_multicast(&destinations, 10);
        network.transmissions[0].to
    };
    assert_eq!((0..20).map(|step| get_next_hop(Time(step * 1000))).collect::<BTreeSet<_>>().len(), 1);
    assert_eq!((0..60).map(|step| get_next_hop(Time(step * 5_000_000))).collect::<BTreeSet<_>>().len(), 6);
}

#[test]
fn down_removed_and_newer_processes_are_skipped() {
    let mut network = Network::new(10, 1, 10);
    let destinations = network.create_set(&[1, 2, 3, 4]);
    let mark_down = Change::SetState { index: PeerIndex(1), state: PeerState::Down };
    network.apply_changes(vec![mark_down, Change::Remove { index: PeerIndex(2) }]);
    network.admit_peers([3]);
    network.send_multicast(&destinations, 10);
    network.assert_delivered_once(&[4]);
    assert_eq!(network.transmissions.len(), 1);
    assert_eq!(network.get_statistics(0).skipped_destination_count, 3);
}

/// Peer 1 is the next hop for peers 1 and 3, and has not seen peer 3's restart.
fn create_network_with_stale_relay() -> Network {
    let mut network = Network::new(4, 2, 4);
    network.stale_directories.insert(1, network.directory.clone());
    network.admit_peers([3]);
    network.apply_changes(vec![Change::SetState { index: PeerIndex(3), state: PeerState::Draining }]);
    network
}

#[test]
fn a_relay_that_is_behind_delivers_at_once_and_forwards_after_it_catches_up() {
    let mut network = create_network_with_stale_relay();
    network.send_multicast(&network.create_set(&[1, 3]), 10);
    network.assert_delivered_once(&[1]);
    assert_eq!(network.directory_requests, [(1, Some(network.get_endpoint(0)), 2)]);
    network.stale_directories.clear();
    network.run_peer(1, |forwarder, context| {
        forwarder.handle_directory_update(context);
        assert_eq!(forwarder.poll_timeout(), None);
    });
    network.assert_delivered_once(&[1, 3]);
}

#[test]
fn held_frames_are_bounded_in_bytes_and_time() {
    let mut network = create_network_with_stale_relay();
    network.options.max_held_bytes = 10_000;
    (0..5).for_each(|_| network.send_multicast(&network.create_set(&[1, 3]), 4000));
    assert_eq!(network.directory_requests.len(), 1);
    assert_eq!(network.get_statistics(1).stale_directory_drop_count, 3);
    network.run_peer(1, |forwarder, _| forwarder.handle_timeout(forwarder.poll_timeout().unwrap()));
    assert_eq!(network.get_statistics(1).stale_directory_drop_count, 5);
}

#[test]
fn the_hop_limit_ends_forwarding() {
    let mut network = Network::new(1000, 1, 1000);
    network.options.max_fan_out = 2;
    network.options.hop_limit = 3;
    network.send_multicast(&network.create_set(&network.choose_members(999)), 10);
    assert_eq!(network.deliveries.len(), 2 + 4 + 8);
}

#[test]
fn a_trace_returns_the_tree_and_delivers_nothing() {
    let mut network = Network::new(1000, 3, 1000);
    let members = network.choose_members(300);
    let destinations = network.create_set(&members);
    network.run_peer(0, |forwarder, context| assert!(forwarder.start_trace(context, &destinations, 200).is_ok()));
    assert!(network.deliveries.is_empty());
    let trace = network.traces.pop().unwrap();
    assert_eq!((trace.hops.len(), trace.missing_destinations.len()), (300, 0));
    for hop in &trace.hops {
        let children = trace.hops.iter().filter(|child| child.parent == hop.peer);
        assert!(hop.is_destination && children.clone().all(|child| child.hop_count == hop.hop_count + 1));
        assert_eq!(hop.destination_count, 1 + children.map(|child| child.destination_count).sum::<u32>());
    }
}

#[test]
fn traces_are_limited_and_name_the_missing_destinations_at_their_timeout() {
    let mut network = Network::new(3, 1, 3);
    network.is_link_broken = Box::new(|_, to| to == 2);
    let destinations = network.create_set(&[1, 2]);
    network.run_peer(0, |forwarder, context| {
        (0..4).for_each(|_| assert!(forwarder.start_trace(context, &destinations, 0).is_ok()));
        assert_eq!(forwarder.start_trace(context, &destinations, 0), Err(TooManyTraces));
    });
    network.run_peer(0, |forwarder, context| forwarder.handle_timeout(context.now + Duration::from_secs(3)));
    assert_eq!(network.traces.len(), 4);
    assert!(network.traces.iter().all(|trace| trace.missing_destinations == [network.get_endpoint(2)]));
}

#[test]
fn arbitrary_frames_cause_no_panic() {
    let mut network = Network::new(200, 3, 20);
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let from = network.get_endpoint(1);
    network.run_peer(0, |forwarder, context| {
        for _ in 0..100_000 {
            let mut frame = vec![CHANNEL_TAG, random.random_range(64..128), random.random()];
            frame.extend((0..random.random_range(0..24)).map(|_| random.random::<u8>() >> random.random_range(0..8)));
            let frame = Bytes::from(frame);
            forwarder.handle_frame(context, from, &frame);
            forwarder.handle_undelivered(context, from, [frame]);
            while forwarder.poll_output().is_some() {}
        }
    });
    assert!(network.get_statistics(0).malformed_frame_count > 0);
}

#[test]
fn senders_with_one_relay_seed_use_nearly_the_same_links() {
    let count_new_links = |relay_seed| {
        let mut network = Network::new(6000, 1, 40);
        let members = network.choose_members(5000);
        let destinations = network.create_set(&members).with_relay_seed(relay_seed);
        let mut links = BTreeSet::new();
        for &sender in members.iter().step_by(250) {
            network.deliveries.clear();
            network.send_from_peer(sender, &destinations, 4096);
            network.assert_delivered_once(&members);
            links.extend(network.transmissions.drain(..).map(|transmission| (transmission.from, transmission.to)));
        }
        links.len()
    };
    let (shared_count, separate_count) = (count_new_links(RelaySeed::new(1)), count_new_links(None));
    assert!(shared_count <= 4 * 5000 && separate_count >= 10 * 5000, "{shared_count} and {separate_count} links");
}

#[test]
fn a_new_process_is_no_relay_until_it_is_established() {
    let mut network = Network::new(100, 2, 100);
    let members: Vec<_> = (1..100).step_by(2).collect();
    let find_relay = |network: &mut Network| {
        network.run_peer(0, |forwarder, context| forwarder.handle_directory_update(context));
        network.send_multicast(&network.create_set(&members).with_relay_seed(RelaySeed::new(1)), 100);
        network.assert_delivered_once(&members);
        network.transmissions[0].to
    };
    let relay = find_relay(&mut network);
    network.admit_peers([relay]);
    assert_ne!(find_relay(&mut network), relay);
    network.now = network.now + Duration::from_secs(10);
    assert_eq!(find_relay(&mut network), relay);
}
