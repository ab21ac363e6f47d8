//! Dead, paused, restarted and newly admitted neighbors.

use crate::network::{Network, SECRET, create_frame, get_address};
use listcast_directory::{Change, DirectoryUpdate, PeerState};
use listcast_transport::TransportEvent;
use listcast_wire::{Lane, PeerIndex};

/// Creates a network in which node 0 has exchanged a frame with node 1.
pub fn create_warm_network(node_count: usize, seed: u64) -> Network {
    let mut network = Network::new(node_count, seed);
    network.send_frame(0, 1, Lane::Data, "warm-up".into());
    network.run_for_millis(100);
    network.nodes[1].events.clear();
    network.capture.clear();
    network
}

#[test]
fn dead_neighbor_is_reported_then_abandoned_with_few_datagrams() {
    let mut network = create_warm_network(50, 0);
    network.nodes[1].is_paused = true;
    let start = network.now;
    network.send_frame(0, 1, Lane::Data, create_frame(0, 2000));
    network.run_for_millis(6000);
    let delays: Vec<_> = network.list_unresponsive_times(0).iter().map(|&time| (time - start).as_millis()).collect();
    assert_eq!(delays[..3], [168, 336, 672]);
    let expected =
        TransportEvent::Undelivered { endpoint: network.nodes[1].endpoint, frames: vec![create_frame(0, 2000)] };
    assert_eq!(network.list_events(0).last(), Some(&expected));
    assert!(network.capture.len() <= 60, "{} datagrams", network.capture.len());
    network.assert_quiescent();
}

#[test]
fn link_resynchronizes_after_giving_up_in_the_middle_of_a_frame() {
    let mut network = create_warm_network(2, 0);
    network.blocked.insert((1, 0));
    network.send_frame(0, 1, Lane::Data, create_frame(0, 100_000));
    network.run_for_millis(6000);
    network.blocked.clear();
    network.send_frame(0, 1, Lane::Data, create_frame(1, 5000));
    network.run_for_millis(1);
    assert_eq!(network.list_frames(1), [create_frame(1, 5000)]);
    network.run_for_millis(100);
    network.assert_quiescent();
}

#[test]
fn local_pause_does_not_make_the_neighbor_unresponsive() {
    for pause_start in [1, 40, 160] {
        let mut network = create_warm_network(2, 0);
        network.block_pair(0, 1);
        network.send_frame(0, 1, Lane::Data, "frame".into());
        network.run_for_millis(pause_start);
        network.nodes[0].is_paused = true;
        network.run_for_millis(8000);
        network.nodes[0].is_paused = false;
        network.blocked.clear();
        network.run_for_millis(1000);
        assert_eq!(network.list_events(0), []);
        assert_eq!(network.list_frames(1), ["frame"]);
    }
}

#[test]
fn retransmission_after_eviction_of_the_receiving_link_is_not_delivered_again() {
    let mut network = create_warm_network(3, 0);
    network.blocked.insert((1, 0));
    network.send_frame(0, 1, Lane::Data, "frame".into());
    network.run_for_millis(1);
    network.nodes[0].is_paused = true;
    network.run_for_millis(11_000);
    network.send_frame(1, 1, Lane::Data, "local".into());
    assert_eq!(network.get_statistics(1).link_count, 0);
    network.nodes[0].is_paused = false;
    network.blocked.clear();
    network.run_for_millis(100);
    assert_eq!(network.list_frames(1), ["frame", "local"]);
    assert_eq!(network.list_events(0), []);
    network.assert_quiescent();
}

#[test]
fn peer_marked_down_gets_no_retransmission_but_is_heard() {
    let mut network = create_warm_network(2, 0);
    network.run_for_millis(2000);
    network.block_pair(0, 1);
    network.send_frame(0, 1, Lane::Data, "before".into());
    network.run_for_millis(1);
    network.apply_change(Change::SetState { index: PeerIndex(1), state: PeerState::Down });
    network.nodes[0].directory = Some(network.directory.clone());
    let update = DirectoryUpdate { departed: vec![PeerIndex(1)], ..Default::default() };
    network.nodes[0].transport.handle_directory_update(network.now, &network.directory, &update);
    network.send_frame(0, 1, Lane::Data, "after".into());
    network.run_for_millis(1000);
    let endpoint = network.nodes[1].endpoint;
    let expected =
        ["before", "after"].map(|frame| TransportEvent::Undelivered { endpoint, frames: vec![frame.into()] });
    assert_eq!(network.list_events(0), expected);
    assert_eq!(network.capture.len(), 2);

    network.blocked.clear();
    network.send_frame(1, 0, Lane::Control, "alive".into());
    network.send_frame(0, 1, Lane::Control, "marked down".into());
    network.run_for_millis(100);
    assert_eq!(network.list_frames(0), ["alive"]);
    assert_eq!(network.list_frames(1), ["marked down"]);
    network.assert_quiescent();
}

#[test]
fn removed_peer_is_not_heard() {
    let mut network = create_warm_network(2, 0);
    network.apply_change(Change::Remove { index: PeerIndex(0) });
    network.publish_directory([1]);
    network.send_frame(0, 1, Lane::Data, "frame".into());
    network.run_for_millis(1000);
    assert_eq!(network.list_events(1), []);
    assert_eq!(network.get_statistics(1).datagrams_sent, 1);
}

#[test]
fn packet_from_a_newer_incarnation_waits_for_the_directory() {
    let mut network = create_warm_network(2, 0);
    network.restart_node(0, SECRET);
    network.admit_node(0);
    network.publish_directory([0]);
    network.send_frame(0, 1, Lane::Data, "frame".into());
    network.run_for_millis(5);
    assert_eq!(network.list_events(1), [TransportEvent::DirectoryBehind { address: get_address(0), version: 3 }]);
    network.publish_directory([1]);
    network.run_for_millis(0);
    assert_eq!(network.list_frames(1), ["frame"]);
}

#[test]
fn packet_waits_for_the_local_endpoint() {
    let mut network = create_warm_network(2, 0);
    let previous = network.nodes[1].endpoint;
    let (transport, directory) = (&network.nodes[1].transport, &network.directory);
    let record = directory.get_peer(previous.index).unwrap();
    network.apply_change(Change::Admit {
        index: previous.index,
        peer_id: transport.peer_id(),
        address: record.address,
        site_name: "site".into(),
        host: record.host,
        exchange_key: transport.exchange_key(),
        is_storage: true,
    });
    network.nodes[1].endpoint.incarnation = network.directory.version();
    network.publish_directory([0, 1]);
    network.send_frame(0, 1, Lane::Data, "frame".into());
    network.run_for_millis(5);
    let node = &mut network.nodes[1];
    assert_eq!(node.events, []);
    node.transport.set_local_endpoint(node.endpoint);
    network.run_for_millis(0);
    assert_eq!(network.list_frames(1), ["frame"]);
}

#[test]
fn silent_neighbor_is_reported_as_unresponsive_once_in_300_ms() {
    let mut network = create_warm_network(2, 0);
    network.block_pair(0, 1);
    network.send_frame(0, 1, Lane::Data, "frame".into());
    network.run_for_millis(300);
    let (endpoint, events) =
        (network.nodes[1].endpoint, network.nodes[0].events.iter().map(|(_, event)| event.clone()));
    assert_eq!(events.collect::<Vec<_>>(), [TransportEvent::Unresponsive { endpoint }]);
}

#[test]
fn silent_neighbor_gets_one_retransmission_and_the_next_when_it_answers_a_probe() {
    let mut network = create_warm_network(2, 0);
    network.nodes[1].is_paused = true;
    network.send_frame(0, 1, Lane::Data, create_frame(0, 1000));
    network.run_for_millis(3000);
    assert_eq!(network.capture.iter().filter(|datagram| datagram.bytes.len() > 1000).count(), 2);
    network.nodes[1].is_paused = false;
    network.run_for_millis(510);
    assert_eq!(network.list_frames(1), [create_frame(0, 1000)]);
}

#[test]
fn replies_to_all_probes_of_one_timeout_cause_one_retransmission() {
    let mut network = create_warm_network(10, 0);
    network.max_datagram_size = 500;
    network.send_frame(0, 1, Lane::Data, create_frame(0, 1000));
    let counts = Vec::from_iter((0..1000).map(|_| {
        network.run_for_millis(1);
        network.get_statistics(0).retransmissions
    }));
    // The timeout itself causes the other one.
    assert_eq!(counts.windows(10).map(|counts| counts[9] - counts[0]).max(), Some(2));
}

#[test]
fn stall_that_ends_with_the_prompt_ack_of_a_later_segment_does_not_stretch_the_timeout() {
    let mut network = create_warm_network(2, 0);
    let counts = [(); 5].map(|()| {
        let retransmission_count = network.get_statistics(0).retransmissions;
        network.blocked.insert((0, 1));
        network.send_frame(0, 1, Lane::Data, "lost".into());
        network.run_for_millis(80);
        let count = network.get_statistics(0).retransmissions - retransmission_count;
        network.blocked.clear();
        network.send_frame(0, 1, Lane::Data, "delivered".into());
        network.run_for_millis(20);
        network.assert_quiescent();
        count
    });
    assert!(counts.iter().all(|&count| count >= 2), "{counts:?}");
}
