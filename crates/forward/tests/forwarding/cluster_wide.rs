//! Multicast to all live peers.

use crate::network::Network;
use listcast_directory::{Change, PeerState};
use listcast_wire::{Lane, PeerIndex};
use std::collections::BTreeSet;
use std::time::Duration;

fn send_to_all(network: &mut Network, origin: u32) {
    network.is_pacing_skipped = true;
    network.run_peer(origin, |forwarder, context| forwarder.send_to_all(context, Lane::Control, vec![7; 300].into()));
}

#[test]
fn every_other_live_peer_gets_one_copy_with_a_constant_header() {
    for (peer_count, site_count) in [(1, 1), (2, 1), (33, 1), (34, 1), (40, 40), (1000, 7), (150_000, 3)] {
        let mut network = Network::new(peer_count, site_count, peer_count);
        let origin = peer_count / 2;
        let is_down = |index: &u32| *index != origin && (index % 10 == 9 || (100..400).contains(index));
        let mark_down = |index| Change::SetState { index: PeerIndex(index), state: PeerState::Down };
        network.apply_changes((0..peer_count).filter(is_down).map(mark_down).collect());
        send_to_all(&mut network, origin);
        let expected_peers: Vec<_> = (0..peer_count).filter(|index| *index != origin && !is_down(index)).collect();
        network.assert_delivered_once(&expected_peers);
        assert_eq!(network.transmissions.len(), expected_peers.len());
        assert!(network.count_cross_site_copies() < site_count as usize);
        assert!(network.get_max_hop_count() <= if peer_count <= 40 { 1 } else { 5 });
        assert!(network.transmissions.iter().all(|transmission| transmission.frame.len() <= 310));
    }
}

#[test]
fn fewer_than_one_peer_in_ten_relays() {
    for (peer_count, site_count) in [(1500, 1), (15_000, 3), (150_000, 1), (150_000, 3)] {
        let mut network = Network::new(peer_count, site_count, peer_count);
        send_to_all(&mut network, 0);
        let relays: BTreeSet<_> = network.transmissions.iter().map(|transmission| transmission.from).collect();
        assert!(relays.len() < peer_count as usize / 10, "{} of {peer_count} peers relay", relays.len());
    }
}

#[test]
fn a_large_fleet_is_reached_one_branch_at_a_time() {
    let mut network = Network::new(31_000, 1, 100);
    let start = network.now;
    network.run_peer(0, |forwarder, context| forwarder.send_to_all(context, Lane::Control, vec![7; 300].into()));
    let counts = [0, 125, 250].map(|milliseconds| {
        network.run_peer(0, |forwarder, _| forwarder.handle_timeout(start + Duration::from_millis(milliseconds)));
        network.deliveries.len()
    });
    assert_eq!(counts, [999, 15_999, 30_999]);
}

#[test]
fn relays_that_are_behind_still_reach_every_peer_that_they_know() {
    let mut network = Network::new(3000, 3, 3000);
    network.stale_directories = (1..3000).map(|index| (index, network.directory.clone())).collect();
    network.admit_peers(3000..3010);
    send_to_all(&mut network, 0);
    network.deliveries.retain(|&index, _| index < 3000);
    network.assert_delivered_once(&(1..3000).collect::<Vec<_>>());
    assert!(network.directory_requests.is_empty());
}

#[test]
fn ranges_are_rerouted_around_dead_peers() {
    let mut network = Network::new(5000, 3, 5000);
    network.is_link_broken = Box::new(|_, to| to % 10 == 9);
    send_to_all(&mut network, 0);
    network.assert_delivered_once(&(1..5000).filter(|index| index % 10 != 9).collect::<Vec<_>>());
    assert_eq!(network.transmissions.len(), 4999);
}
