//! Paths that silently drop large datagrams.

use crate::network::{Network, create_frame, get_address};
use listcast_transport::{BASE_DATAGRAM_SIZE, Destination, LOOPBACK_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE};
use listcast_wire::Lane;

/// The UDP payload at an MTU of 1,280 over IPv6.
const SMALLEST_PATH_SIZE: usize = 1280 - 40 - 8;

fn count_large_datagrams(network: &Network) -> usize {
    network.capture.iter().filter(|datagram| datagram.bytes.len() > BASE_DATAGRAM_SIZE).count()
}

#[test]
fn every_lane_works_without_retransmission_at_the_smallest_mtu() {
    let mut network = Network::new(2, 0);
    network.max_datagram_size = SMALLEST_PATH_SIZE;
    for destination in [Destination::Admitted(network.nodes[1].endpoint), Destination::Address(get_address(1))] {
        for (lane, size) in
            [(Lane::Bulk, 4 << 20), (Lane::Control, 2000), (Lane::Recoverable, 2000), (Lane::Unreliable, 2000)]
        {
            network.nodes[1].events.clear();
            network.send_to(0, destination, lane, create_frame(0, size));
            network.run_for_millis(300);
            assert!(network.list_frames(1) == [create_frame(0, size)], "{destination:?}, {lane:?}");
        }
    }
    assert_eq!((network.get_statistics(0).retransmissions, network.get_statistics(1).datagrams_lost), (0, 0));
    assert!(count_large_datagrams(&network) <= 16);
}

#[test]
fn detour_works_at_the_smallest_mtu() {
    let mut network = Network::new(3, 0);
    network.max_datagram_size = SMALLEST_PATH_SIZE;
    network.block_pair(0, 1);
    for lane in [Lane::Data, Lane::Recoverable, Lane::Unreliable] {
        network.send_frame(0, 1, lane, create_frame(0, 30_000));
        network.run_for_millis(1000);
    }
    assert!(network.list_frames(1) == vec![create_frame(0, 30_000); 3]);
}

#[test]
fn busy_link_uses_large_datagrams_and_survives_a_falling_mtu() {
    let mut network = Network::new(2, 0);
    network.delay_micros = 5000;
    network.send_frame(0, 1, Lane::Bulk, create_frame(0, 8 << 20));
    network.run_for_millis(70);
    assert!(count_large_datagrams(&network) > 1000 && network.list_frames(1).is_empty());
    network.max_datagram_size = SMALLEST_PATH_SIZE;
    network.run_for_millis(1000);
    assert!(network.list_frames(1) == [create_frame(0, 8 << 20)]);
    assert_eq!(network.list_events(0), []);
    network.assert_quiescent();
}

#[test]
fn acknowledgments_of_small_frames_do_not_hide_a_falling_mtu() {
    let mut network = Network::new(2, 0);
    network.send_frame(0, 1, Lane::Bulk, create_frame(0, 1 << 20));
    network.run_for_millis(100);
    network.max_datagram_size = SMALLEST_PATH_SIZE;
    for size in [2000].into_iter().chain([10; 50]) {
        network.send_frame(0, 1, Lane::Data, create_frame(0, size));
        network.run_for_millis(5);
    }
    assert_eq!(network.list_frames(1).len(), 52);
}

fn create_host_network(path_size: usize) -> Network {
    let mut network = Network::new(2, 0);
    (network.max_datagram_size, network.max_sent_size) = (path_size, LOOPBACK_DATAGRAM_SIZE);
    network.nodes[0].transport.set_local_ip(get_address(0).ip());
    network
}

#[test]
fn periodic_frames_to_the_same_ip_take_one_datagram_only_if_the_path_carries_it() {
    for (path_size, expected_count) in [(LOOPBACK_DATAGRAM_SIZE, 1), (MAX_DATAGRAM_SIZE, 6)] {
        let mut network = create_host_network(path_size);
        for _ in 0..20 {
            network.capture.clear();
            network.send_frame(0, 1, Lane::LastHop, create_frame(0, 6500));
            network.run_for_millis(2000);
        }
        assert_eq!((network.list_frames(1).len(), network.capture.len()), (20, expected_count));
    }
}

#[test]
fn link_to_the_same_ip_survives_the_loss_of_its_loopback_size() {
    let mut network = create_host_network(LOOPBACK_DATAGRAM_SIZE);
    network.delay_micros = 5000;
    network.send_frame(0, 1, Lane::Bulk, create_frame(0, 2 << 20));
    network.run_for_millis(40);
    let is_large = |size| size > MAX_DATAGRAM_SIZE;
    assert!(network.capture.iter().filter(|datagram| is_large(datagram.bytes.len())).count() > 20);
    network.max_datagram_size = SMALLEST_PATH_SIZE;
    network.run_for_millis(2000);
    assert!(network.list_frames(1) == [create_frame(0, 2 << 20)]);
}
