//! The unacknowledged lanes.

use crate::network::{Network, create_frame, get_address};
use bytes::Bytes;
use listcast_transport::Destination;
use listcast_wire::Lane;
use std::time::Duration;

/// Sends one small frame each way between nodes 0 and 1 in every millisecond.
pub fn exchange_frames(network: &mut Network, millis: u64) {
    for _ in 0..millis {
        network.send_frame(0, 1, Lane::LastHop, "request".into());
        network.send_frame(1, 0, Lane::LastHop, "reply".into());
        network.run_for_millis(1);
    }
}

#[test]
fn frames_of_every_size_need_no_ack_link_or_timer() {
    let mut network = Network::new(2, 0);
    let expected: Vec<Bytes> = (0..5000).map(|size| create_frame(size as u64, size)).collect();
    for pair in expected.chunks(2) {
        let (to, node) = (Destination::Admitted(network.nodes[1].endpoint), &mut network.nodes[0]);
        let encode_frame = |buffer: &mut Vec<u8>| buffer.extend_from_slice(&pair[0]);
        node.transport.write_frame(network.now, node.directory.as_ref(), to, Lane::Recoverable, encode_frame).unwrap();
        network.send_frame(0, 1, Lane::Recoverable, pair[1].clone());
        network.run_for_millis(0);
        network.assert_quiescent();
        network.run_for_millis(10);
    }
    assert!(network.list_frames(1) == expected);
    assert_eq!([0, 1].map(|node| network.get_statistics(node).link_count), [0, 0]);
    assert_eq!(network.get_statistics(1).datagrams_sent, 0);
}

#[test]
fn idle_link_needs_no_poll_after_an_unacknowledged_frame() {
    let mut network = Network::new(2, 0);
    let needs_poll = [Lane::Data, Lane::LastHop, Lane::Data].map(|lane| {
        network.send_frame(0, 1, lane, "frame".into());
        let (now, [sender, receiver]) = (network.now, &mut network.nodes[..]) else { panic!("expected two nodes") };
        let mut datagram = Vec::new();
        sender.transport.poll_transmit(now, sender.directory.as_ref(), &mut datagram).unwrap();
        let received =
            receiver.transport.handle_datagram(now, receiver.directory.as_ref(), get_address(0), &mut datagram);
        let needs_poll = received.unwrap().needs_poll;
        network.run_for_millis(100);
        assert_eq!(network.get_statistics(1).link_count, 1);
        needs_poll
    });
    assert_eq!(needs_poll, [true, false, true]);
}

#[test]
fn small_frames_share_a_datagram_and_the_largest_message_takes_four() {
    for (frame_count, size, expected_count) in [(5, 200, 1), (1, 4096 + 400, 4)] {
        let mut network = Network::new(2, 0);
        (0..frame_count).for_each(|seed| network.send_frame(0, 1, Lane::Recoverable, create_frame(seed, size)));
        network.run_for_millis(100);
        assert_eq!(network.capture.len(), expected_count);
    }
}

#[test]
fn burst_to_one_neighbor_is_congestion_controlled_and_keeps_its_order() {
    let mut network = Network::new(2, 0);
    let expected: Vec<Bytes> = (0..1000).map(|seed| create_frame(seed, 10 + seed as usize % 2 * 3000)).collect();
    expected.iter().for_each(|frame| network.send_frame(0, 1, Lane::Recoverable, frame.clone()));
    network.run_for_millis(0);
    assert!(network.get_statistics(0).bytes_sent < 80_000);
    network.run_for_millis(100);
    assert!(network.list_frames(1) == expected);
}

#[test]
fn answers_measure_the_round_trip_and_distance_is_no_queueing_delay() {
    let mut network = Network::new(2, 0);
    network.delay_micros = 80_000;
    exchange_frames(&mut network, 1000);
    let conditions = *network.nodes[0].transport.poll_conditions().unwrap();
    assert_eq!(conditions.get_round_trip(Default::default()).smoothed_time(), Duration::from_millis(160));
    assert_eq!(conditions.queueing_delay, Duration::ZERO);
    network.delay_micros = 300_000;
    exchange_frames(&mut network, 1000);
    assert!(network.nodes[0].transport.poll_conditions().unwrap().queueing_delay > Duration::from_millis(200));
}

#[test]
fn pair_mac_is_valid_for_one_sender_receiver_and_content() {
    let mut network = Network::new(3, 0);
    let endpoints = [0, 1, 2].map(|node| network.nodes[node].endpoint);
    let mac = network.nodes[0].transport.compute_pair_mac(&network.directory, endpoints[1], b"report").unwrap();
    let results = [(0, 1, "report"), (0, 1, "other"), (2, 1, "report"), (0, 2, "report"), (1, 0, "report")].map(
        |(from, to, text)| {
            network.nodes[to].transport.verify_pair_mac(&network.directory, endpoints[from], text.as_bytes(), &mac)
        },
    );
    assert_eq!(results, [true, false, false, false, false]);
}
