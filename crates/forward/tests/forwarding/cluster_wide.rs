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
fn every_other_live_peer_gets_one_copy_with_a_header_of_ten_bytes_on_average() {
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
        assert!(network.get_max_hop_count() <= if peer_count <= 40 { 1 } else { 6 });
        let byte_count: usize = network.transmissions.iter().map(|transmission| transmission.frame.len()).sum();
        assert!(byte_count <= 310 * expected_peers.len());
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
fn one_copy_enters_each_host_and_churn_changes_few_hops() {
    for host_count in [50, 15_000] {
        let mut network = Network::new(15_000, 1, host_count);
        let list_hops = |network: &mut Network| -> BTreeSet<_> {
            send_to_all(network, 0);
            network.transmissions.drain(..).map(|transmission| (transmission.from, transmission.to)).collect()
        };
        let hops = list_hops(&mut network);
        let cross_host_hops = hops.iter().filter(|&&(from, to)| network.get_host(from) != network.get_host(to));
        assert_eq!(cross_host_hops.count(), host_count as usize - 1);
        let mark_down = |index| Change::SetState { index: PeerIndex(index), state: PeerState::Down };
        network.apply_changes((1..15_000).step_by(499).map(mark_down).collect());
        let new_hop_count = list_hops(&mut network).difference(&hops).count();
        assert!(new_hop_count < hops.len() / 20, "{new_hop_count} hops are new");
    }
}

#[test]
fn a_host_of_a_large_fleet_is_reached_one_branch_at_a_time() {
    let mut network = Network::new(30_000, 1, 100);
    let start = network.now;
    network.run_peer(0, |forwarder, context| forwarder.send_to_all(context, Lane::Control, vec![7; 300].into()));
    let counts = [0, 100, 250].map(|milliseconds| {
        network.run_peer(0, |forwarder, _| forwarder.handle_timeout(start + Duration::from_millis(milliseconds)));
        network.deliveries.keys().filter(|&&index| network.get_host(index) == 0).count()
    });
    assert!(matches!(counts, [1..=32, 143..=175, 299]), "{counts:?}");
}

#[test]
fn relay_that_is_behind_delivers_the_body_and_forwards_once_it_has_the_version() {
    let mut network = Network::new(2, 2, 2);
    network.stale_directories.insert(1, network.directory.clone());
    network.run_peer(0, |forwarder, context| forwarder.handle_directory_update(context));
    network.admit_peers(2..20);
    send_to_all(&mut network, 0);
    network.assert_delivered_once(&Vec::from_iter((1..20).filter(|index| *index == 1 || index % 2 == 0)));
    network.stale_directories.clear();
    network.run_peer(1, |forwarder, context| forwarder.handle_directory_update(context));
    network.assert_delivered_once(&Vec::from_iter(1..20));
}

#[test]
fn branches_are_rerouted_around_dead_peers() {
    let mut network = Network::new(5000, 3, 5000);
    network.is_link_broken = Box::new(|_, to| to % 10 == 9);
    send_to_all(&mut network, 0);
    network.assert_delivered_once(&(1..5000).filter(|index| index % 10 != 9).collect::<Vec<_>>());
    assert_eq!(network.transmissions.len(), 4999);
}
