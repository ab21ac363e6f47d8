//! Partial and one-way partitions.

use crate::failures::create_warm_network;
use crate::network::{Datagram, Network, SECRET, create_frame, get_address};
use listcast_directory::Change;
use listcast_transport::Destination;
use listcast_wire::{Lane, PeerIndex};

/// Sends `count` frames in each direction between nodes 0 and 1, and asserts that they arrive.
fn exchange_frames(network: &mut Network, count: u64) {
    network.nodes.iter_mut().for_each(|node| node.events.clear());
    let expected: Vec<_> = (0..count).map(|seed| create_frame(seed, 4000)).collect();
    for frame in &expected {
        network.send_frame(0, 1, Lane::Data, frame.clone());
        network.send_frame(1, 0, Lane::Data, frame.clone());
        network.run_for_millis(100);
    }
    network.run_for_millis(1000);
    assert!(network.list_frames(0) == expected && network.list_frames(1) == expected);
    network.assert_quiescent();
}

fn count_relayed(network: &Network) -> u64 {
    (0..network.nodes.len()).map(|node| network.get_statistics(node).datagrams_relayed).sum()
}

#[test]
fn detour_is_found_before_the_neighbor_is_reported() {
    let partitions: [&[(usize, usize)]; 5] =
        [&[(0, 1), (1, 0)], &[(0, 1)], &[(1, 0)], &[(0, 1), (2, 0)], &[(1, 0), (2, 1)]];
    for blocked in partitions {
        let mut network = create_warm_network(3, 0);
        network.blocked.extend(blocked);
        network.send_frame(0, 1, Lane::Data, "frame".into());
        network.run_for_millis(1000);
        assert_eq!(network.list_frames(1), ["frame"], "{blocked:?}");
        assert_eq!(network.list_events(0), [], "{blocked:?}");
        network.assert_quiescent();

        exchange_frames(&mut network, 5);
        let retransmissions = |network: &Network| [0, 1].map(|node| network.get_statistics(node).retransmissions);
        let expected = retransmissions(&network);
        exchange_frames(&mut network, 50);
        assert_eq!(retransmissions(&network), expected, "{blocked:?}");
        assert_eq!(network.get_statistics(2).link_count, 0);
    }
}

#[test]
fn sole_bridge_is_found() {
    for bridge in 2..14 {
        let mut network = create_warm_network(14, bridge as u64);
        let side = |parity| (0..14).filter(move |&node| node != bridge && node % 2 == parity);
        side(0).for_each(|even| side(1).for_each(|odd| network.block_pair(even, odd)));
        exchange_frames(&mut network, 3);
    }
}

#[test]
fn traffic_leaves_a_dead_relay_and_returns_to_the_direct_path() {
    let mut network = create_warm_network(4, 0);
    network.block_pair(0, 1);
    for (dead, alive) in [(2, 3), (3, 2)] {
        (network.nodes[dead].is_paused, network.nodes[alive].is_paused) = (true, false);
        exchange_frames(&mut network, 5);
    }
    network.blocked.clear();
    exchange_frames(&mut network, 25);
    let expected = count_relayed(&network);
    exchange_frames(&mut network, 5);
    assert_eq!(count_relayed(&network), expected);
}

#[test]
fn probes_are_rate_limited_when_many_neighbors_are_dead() {
    let mut network = create_warm_network(200, 0);
    for to in 100..200 {
        network.nodes[to].is_paused = true;
        network.send_frame(0, to, Lane::Data, "frame".into());
    }
    network.run_for_millis(1000);
    assert!(network.get_statistics(0).detour_probes_sent <= 150);
}

#[test]
fn unadmitted_peer_reaches_a_blocked_address_through_its_seed_until_the_direct_path_returns() {
    for blocked in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
        let mut network = Network::new_unadmitted(3, 0);
        network.blocked.extend(blocked);
        network.max_datagram_size = listcast_transport::BASE_DATAGRAM_SIZE;
        let exchange_frames = |network: &mut Network, pairs: &[(usize, usize)]| {
            for &(from, to) in pairs {
                for lane in [Lane::Bulk, Lane::Unreliable] {
                    network.nodes[to].events.clear();
                    network.send_to(from, Destination::Address(get_address(to)), lane, create_frame(0, 30_000));
                    network.run_for_millis(600);
                    assert!(network.list_frames(to) == [create_frame(0, 30_000)], "{blocked:?}, to {to}, {lane:?}");
                }
            }
            count_relayed(network)
        };
        assert!(exchange_frames(&mut network, &[(0, 2), (0, 1), (1, 0)]) > 100);
        network.blocked.clear();
        assert_eq!(exchange_frames(&mut network, &[(0, 1)]), exchange_frames(&mut network, &[(0, 1), (1, 0)]));
    }
}

#[test]
fn first_handshake_gives_the_unanswered_dials_a_relay() {
    let mut network = Network::new_unadmitted(3, 0);
    network.block_pair(0, 1);
    network.send_to(0, Destination::Address(get_address(1)), Lane::Control, "request".into());
    network.run_for_millis(3000);
    network.send_to(0, Destination::Address(get_address(2)), Lane::Control, "request".into());
    network.run_for_millis(10);
    assert_eq!(network.list_frames(1), ["request"]);
}

#[test]
fn ends_of_a_chain_of_six_relays_exchange_frames_at_the_smallest_mtu_until_the_direct_path_returns() {
    for is_by_address in [false, true] {
        let mut network = create_warm_network(8, 0);
        let chain = [0, 2, 3, 4, 5, 6, 7, 1];
        (0..8).for_each(|index| (index + 2..8).for_each(|other| network.block_pair(chain[index], chain[other])));
        network.max_datagram_size = listcast_transport::BASE_DATAGRAM_SIZE;
        let send_frame = |network: &mut Network, to: usize, lane, size| {
            network.nodes[to].events.clear();
            let endpoint = Destination::Admitted(network.nodes[to].endpoint);
            let destination = if is_by_address { Destination::Address(get_address(to)) } else { endpoint };
            network.send_to(1 - to, destination, lane, create_frame(0, size));
            network.run_for_millis(1000);
            network.list_frames(to).contains(&create_frame(0, size))
        };
        // Neighbors in the chain know their links from their own traffic.
        for pair in chain.windows(2) {
            network.send_frame(pair[0], pair[1], Lane::Data, "frame".into());
            network.send_frame(pair[1], pair[0], Lane::Data, "frame".into());
        }
        assert!((0..30).any(|_| send_frame(&mut network, 1, Lane::Data, 10)), "is_by_address: {is_by_address}");
        for (to, lane) in [(1, Lane::Bulk), (0, Lane::Bulk), (1, Lane::Unreliable), (0, Lane::Unreliable)] {
            assert!(send_frame(&mut network, to, lane, 30_000), "is_by_address: {is_by_address}, to {to}, {lane:?}");
        }
        network.blocked.clear();
        let relayed_counts = [(); 4].map(|()| {
            assert!([0, 1].into_iter().all(|to| send_frame(&mut network, to, Lane::Data, 10)));
            count_relayed(&network)
        });
        assert_eq!(relayed_counts[2], relayed_counts[3]);
    }
}

#[test]
fn unadmitted_peer_whose_links_are_all_one_way_exchanges_frames_with_every_peer() {
    let mut network = create_warm_network(5, 0);
    network.restart_node(4, SECRET);
    network.blocked.extend([(0, 4), (1, 4), (4, 2), (4, 3)]);
    for (from, to) in (0..4).flat_map(|other| [(4, other), (other, 4)]) {
        network.nodes[to].events.clear();
        network.send_to(from, Destination::Address(get_address(to)), Lane::Control, "frame".into());
        network.run_for_millis(4000);
        assert_eq!(network.list_frames(to), ["frame"], "from {from} to {to}");
    }
}

#[test]
fn every_peer_finds_the_sole_link_between_two_sites_once_a_controller_uses_it() {
    const NODE_COUNT: usize = 200;
    let (controller, near_end, far_end) = (0, 2, 3);
    let mut network = Network::new_unadmitted(NODE_COUNT, 0);
    let pairs = (0..NODE_COUNT).step_by(2).flat_map(|even| (1..NODE_COUNT).step_by(2).map(move |odd| (even, odd)));
    pairs.filter(|&pair| pair != (near_end, far_end)).for_each(|(even, odd)| network.block_pair(even, odd));
    // Returns the number of `senders` whose frame of the last second has arrived.
    let send_frames = |network: &mut Network, senders: &[usize], to: usize, second_count: u64| {
        for second in 1..=second_count {
            senders.iter().for_each(|&from| network.send_frame(from, to, Lane::Data, create_frame(second, 10)));
            network.nodes[to].events.clear();
            network.run_for_millis(1000);
        }
        network.list_frames(to).iter().filter(|&frame| *frame == create_frame(second_count, 10)).count()
    };
    // Among four peers, a random walk finds the link.
    (0..4).for_each(|node| network.admit_node(node));
    network.apply_change(Change::SetControllers { controllers: vec![PeerIndex(controller as u32)] });
    network.publish_directory(0..4);
    assert_eq!(send_frames(&mut network, &[controller], 1, 10), 1);

    (4..NODE_COUNT).for_each(|node| network.admit_node(node));
    network.publish_directory(0..NODE_COUNT);
    let members = Vec::from_iter((4..NODE_COUNT).step_by(2));
    assert_eq!(send_frames(&mut network, &members, 1, 12), members.len());
    let relayed_count = network.get_statistics(controller).datagrams_relayed;
    assert_eq!(send_frames(&mut network, &members, 1, 1), members.len());
    assert_eq!(network.get_statistics(controller).datagrams_relayed, relayed_count);
    assert_eq!(send_frames(&mut network, &members, 5, 2), members.len());
}

#[test]
fn route_works_although_its_relays_have_translated_source_addresses() {
    let mut network = create_warm_network(4, 0);
    [(0, 1), (0, 3), (2, 1)].into_iter().for_each(|(first, second)| network.block_pair(first, second));
    network.translated.extend([(0, 2), (2, 3), (3, 1)]);
    for _ in 0..8 {
        network.send_frame(0, 1, Lane::Data, "frame".into());
        network.run_for_millis(1000);
    }
    let retransmission_count = network.get_statistics(0).retransmissions;
    exchange_frames(&mut network, 50);
    assert_eq!(network.get_statistics(0).retransmissions, retransmission_count);
}

#[test]
fn hello_that_is_replayed_from_another_address_starts_no_search() {
    let mut network = Network::new(5, 0);
    network.send_to(0, Destination::Address(get_address(1)), Lane::Control, "frame".into());
    network.run_for_millis(100);
    let replay = Datagram { from: 2, ..std::mem::take(&mut network.capture).remove(0) };
    network.nodes[2].is_paused = true;
    for _ in 0..5 {
        network.deliver_datagram(replay.clone());
        network.run_for_millis(1000);
    }
    assert_eq!(network.capture.len(), 5);
}

#[test]
fn unadmitted_peer_finds_a_route_although_its_latest_handshake_was_with_a_leaf() {
    let (relay, destination, leaf) = (1, 2, 3);
    let mut network = Network::new_unadmitted(4, 0);
    for (first, second) in [(0, destination), (leaf, relay), (leaf, destination)] {
        network.block_pair(first, second);
    }
    for to in [relay, leaf].into_iter().chain([destination; 15]) {
        network.send_to(0, Destination::Address(get_address(to)), Lane::Control, "request".into());
        network.run_for_millis(1000);
    }
    assert!(!network.list_frames(destination).is_empty());
}

#[test]
fn single_hello_to_an_address_that_has_timed_out_searches_for_a_route() {
    let mut network = Network::new_unadmitted(3, 0);
    network.block_pair(0, 1);
    for to in [2, 1, 1] {
        network.send_to(0, Destination::Address(get_address(to)), Lane::Unreliable, "request".into());
        network.run_for_millis(20_000);
    }
    assert_eq!(network.list_frames(1), ["request"]);
}

/// Returns a network in which datagrams pass only from the first node of a pair of `links` to the second.
fn create_sparse_network(node_count: usize, links: &[(usize, usize)]) -> Network {
    let mut network = create_warm_network(node_count, 0);
    let pairs = (0..node_count).flat_map(|from| (0..node_count).map(move |to| (from, to)));
    network.blocked.extend(pairs.filter(|pair| !links.contains(pair)));
    network
}

#[test]
fn first_dial_finds_a_route_through_two_relays() {
    let mut network = create_sparse_network(4, &[(0, 2), (2, 3), (3, 1), (1, 3), (3, 2), (2, 0)]);
    network.send_to(0, Destination::Address(get_address(1)), Lane::Control, "request".into());
    network.run_for_millis(10_000);
    assert_eq!(network.list_frames(1), ["request"]);
}

#[test]
fn reply_to_a_routed_probe_finds_a_route_of_its_own() {
    let mut network = create_sparse_network(5, &[(0, 2), (2, 3), (3, 1), (1, 4), (4, 0)]);
    for _ in 0..30 {
        network.send_frame(0, 1, Lane::Data, "request".into());
        network.run_for_millis(1000);
    }
    assert!(network.list_frames(1).contains(&"request".into()));
}
